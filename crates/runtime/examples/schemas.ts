import { workflow } from "leaseflow";
import { z } from "zod";

const ride = () =>
  z.object({
    id: z.string().min(1),
    riders: z.array(z.string()).max(4),
    driver: z.string(),
    city: z.string(),
    fare: z.number().int().positive(),
    promo: z.object({ code: z.string() }).optional(),
  });
const Ride = ride();
// Warming does not look inside an array.
const unwarmed = [ride()];

export const unchecked = workflow({ run() {} });
export const checked = workflow({ args: ride(), run() {} });
export const parses = workflow({ run: (_, args) => void Ride.parse(args) });
export const cold = workflow({ run: (_, args) => void unwarmed[0].parse(args) });
export const builds = workflow({ run: (_, args) => void ride().parse(args) });
