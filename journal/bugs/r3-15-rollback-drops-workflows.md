# A rollback dropped newer workflows in silence, so held money stayed held

**Found** by an independent check of how two teams share a cluster.

**How it showed.** One team added `hold` and `release`. Another rolled back to its own last good deployment, which dropped both, and named neither. The timer for `release` found no workflow, and `status --check` passed.

**Cause.** A rollback always set `allow_removing`, so that nothing would hold up the undoing of a bad deploy. But a deployment is everybody's code, and one flag is a short delay.
A deploy from an old branch undid a later one in silence too. The API could say what it replaced, but the command read the current number itself.

| Option | Verdict |
|---|---|
| Go ahead, and print what was dropped | A script reads nothing, and the timers have already failed. |
| Keep the dropped workflows from the newer code | Two bundles would serve at once, which nobody has tested together. |
| **Refuse, as a deploy does** | Chosen. It deletes the exception. |

**Fix.** A rollback heeds `allow_removing`. The dashboard shows the worker's list of names, and asks again. `deploy` and `rollback` take `--replaces`. That stays optional, since only the caller knows what its code is based on.

**Tests.** `crates/cli/tests/end_to_end/deploys.rs`, and the dashboard's `mistakes.test.js`.

**Cost.** A rollback now waits until its worker has loaded the current code. If none can, the refusal says to pass the flag.
