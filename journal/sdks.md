# The SDKs and the testbed

These are reasons, not measurements. How the SDKs came to batch their calls, with figures, is [its own entry](sdk-batching.md).

## A wrong address, or a lost answer?

A wrong address should fail at once, and a lost answer must be retried and never called refused. From one failed POST they cannot be told apart: a port that speaks something else closes the connection, just as a dying worker does, and a proxy's error page may follow a commit.

Sorting failures by status code and `errno` would be guesswork, and a wrong guess says "no effects" about a payment. So a client sends nothing to a URL until that has answered `GET /v1/` with a worker's refusal. Any failure before then certainly had no effects. Any failure after it is unknown, except a refused connection. It costs one round trip for each worker in a client's life.

Once one copy of a request is in doubt, a later refusal is reported as unknown too. `unknown_workflow` from a worker that has switched deployments says nothing about the copy at one that has not. `id_reused` is the exception, since it speaks for every copy.

## Dependencies

- **TypeScript** is JavaScript with type declarations, checked by `tsc`. So it needs no build, and the program can carry it for `leaseflow init`. It is CommonJS, which Jest needs and `import` also loads. Shipping both kinds would need a build, and would give a program two `AbortedError` classes. It uses `node:http`, because `fetch` cannot take a CA file without a dependency, and turns the keys `.` and `..` into steps along the path.
- **Python** is an asyncio client, which the blocking one runs on a thread. `h11` parses HTTP. `httpx` would have done more for us, but its timeouts bound each read and not the call, and it too rewrites those keys.
- **Go** uses only the standard library, and nothing newer than Debian 12's Go 1.19. `net/http` silently resends a request that has an `Idempotency-Key`, so a refusal of the second copy would have passed for the answer to the first. The client switches that off, and a test fails without it.

Python's first pool kept idle connections after a failure. On review, a restarted worker would have left up to 256 dead ones, each costing an attempt and a pause. One failure now empties that worker's pool.

## Unit tests for workflows

| Way | Why not |
|---|---|
| Run the module in Node, on a `Map` | It would pass code that the cluster aborts: a caught `abort`, `NaN` in a value, state in a module variable, the 65th key. |
| `leaseflow dev` for each test | It needs a port and a disk, and a test cannot set the time. |
| **The engine in a child process, over JSON lines** | Chosen. |

The engine has no I/O or clock, so under 80 lines drive the real one, with the real runtime and the store's own state machines. A test of ours puts the same fifteen calls to a testbed and to a cluster, and requires the same answers to the letter.
