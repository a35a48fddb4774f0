# Packages, schemas and limits

A trial user had to bundle zod by hand, and then paid 450 µs a call for it. A malformed request ran, threw, and used up its id. And the limits that the documents called defaults could not be set.

## Packages

We took only oxc's resolver, not a bundler. Files stay separate modules that QuickJS links, so each keeps its own table of lines, and an error names the user's file with no second source map to compose. The price is that nothing unused is shaken out: all of zod loads in about 80 ms for each sandbox. A package's own source maps are not read.

QuickJS has no CommonJS, so each such file is wrapped in a module. Node finds a file's named exports by its syntax, which fails for lodash. We go by what the importer asks for instead.

Tried by hand: zod 3 and 4, Valibot, ArkType, lodash, date-fns, decimal.js and ms.

The resolver turns on `serde_json`'s `preserve_order` for the whole program. Fingerprints sort members themselves, so no id changes its meaning.

## Where arguments are checked

| Where | Verdict |
|---|---|
| Where the request enters | The cheapest refusal, and wrong. After a deploy with a stricter schema, the retry of a payment that had committed would be told that it never will. |
| In the run, as an abort | Right, but a typing mistake uses up the id. |
| **In the run, after the id is looked up, as a refusal** | Chosen. A bad request costs a claim and an append, as a read does. |

A refusal leaves the id free, so another copy must not be able to pass where this one failed. There are three ways that it could:

- **The check reads the clock or a random number.** The sandbox notices, and aborts instead.
- **It is at a worker with older code.** While the view shows such a worker, the answer is `unknown`.
- **A later deploy accepts it.** That cannot be ruled out without using up the id, and is the same for `unknown_workflow`. Workers and SDKs already answer `unknown` if they have sent a second copy. A client of plain HTTP must do the same.

## Why zod was slow

It compiles a parser for each object on first use, and the heap's rollback undid that after every call. Now each schema is used at load. A sample for the outer one is not enough, since it never reaches an optional member or a union's other arms. So we walk the schema's own properties, and try whatever has `~standard`. That needs no knowledge of any library.

Schemas that check values, not arguments, are in variables that the sandbox cannot see. So the compiler passes it each file's top-level constants.

Medians of the thread's CPU time on a busy machine, from `examples/cost.rs`, for an object of six fields:

| | µs a call |
|---|---|
| No schema | 1.4 |
| As `args` | 12.4 |
| A top-level constant, parsed in `run` | 13.1 |
| Not warmed | 424 |
| Built inside `run` | 702 |

That is still more than the 8 µs of a whole settle, and a call of `keys` pays it again.

## Limits

They are in the workflow's definition, not in a worker's flags. With flags, one request could commit at one worker and abort for good at the next. In the code they are deployed, rolled back, backed up and unit-tested with it, and one large workflow loosens nothing for the rest.

The ceilings come from the store's largest message, 96 MiB: 16 MiB of writes, with 256 before-images of 256 KiB during a backup, make an entry of 80. That committed in 0.9 s on our store, and 1.6 s on PostgreSQL. Names and arguments can only be lowered, since they are checked before the workflow is known.

A backup must restore whatever was once allowed, so workers take imported values up to the ceiling, and it is `leaseflow import` that keeps to the default.
