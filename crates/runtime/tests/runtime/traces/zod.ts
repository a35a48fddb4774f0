import { workflow } from "leaseflow";
import { z } from "zod";

export const main = workflow({
  args: z.object({
    id: z.uuid(),
    to: z.email(),
    cents: z
      .int()
      .positive()
      .max(1_000_000)
      .refine((cents) => cents !== 13),
    currency: z.enum(["EUR", "USD"]),
    tags: z.array(z.string().trim().min(1)).max(4),
    note: z.string().nullable(),
    urgent: z.boolean().default(false),
    tip: z.number().optional(),
    by: z.discriminatedUnion("kind", [
      z.strictObject({ kind: z.literal("card"), last: z.string().length(4) }),
      z.object({ kind: z.literal("cash") }),
    ]),
    ref: z.union([z.string(), z.number().transform(String)]),
  }),
  run: (_, payment) => payment,
});
