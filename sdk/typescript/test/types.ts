// Never run. `tsc` fails if any line that is marked as an error is accepted.

import { query } from "leaseflow";
import { Client } from "leaseflow/client";
import { Testbed } from "leaseflow/testing";
import type * as workflows from "./workflows.ts";

const client = new Client<typeof workflows>();

(await client.run("increment", { keys: ["a"] })) satisfies number[];
(await client.run("put", { key: "a", value: 1 })) satisfies null;
// @ts-expect-error: there is no such workflow.
await client.run("absent", {});
// @ts-expect-error: this export is not a workflow.
await client.run("notAWorkflow", {});
// @ts-expect-error: these are another workflow's arguments.
await client.run("increment", { key: "a" });
// @ts-expect-error: the result is not `any`.
(await client.run("increment", { keys: [] })) satisfies string[];
// @ts-expect-error: a testbed is typed in the same way.
await new Testbed<typeof workflows>("workflows.ts").run("misbehave", "politely");

(await new Client().run("anything", { at: "all" })).goes;

(await client.run("look", [["get", "a"]])) satisfies unknown[];
// @ts-expect-error: a query cannot write.
query({ run: (tx) => tx.put("a", 1) });
// @ts-expect-error: nor to a collection.
query({ run: (tx) => tx.sorted("a").delete([1]) });
// @ts-expect-error: a sort key is an array.
query({ run: (tx) => tx.sorted("a").range({ from: 1 }) });
