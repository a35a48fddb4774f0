import { createId } from "@paralleldrive/cuid2";
import { allowAtLoad, workflow } from "leaseflow";
import { nanoid } from "nanoid";
import { v4, v7 } from "uuid";
import { z } from "zod";
import { cases } from "./cases.js";

// Its generator of mixtures steps a seed.
allowAtLoad("cases.js", "cases.js#*");

export const tryCase = workflow({
  limits: { cpuMs: 500, resultBytes: 256 << 10 },
  run: (_, name: keyof typeof cases) => cases[name](),
});

export const makeIds = workflow({
  limits: { cpuMs: 500 },
  args: z.object({ id: z.string().default(() => createId()) }),
  run: (_, { id }) => [id, createId(), nanoid(), v4(), v7(), crypto.randomUUID()],
});
