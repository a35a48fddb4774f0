# Some callbacks into `tx` aborted after an upgrade

**Found by** an independent check of the refusal of surplus arguments, which caused it.

**How it showed.** A helper called `options.load(key, index)`, where `load` was `tx.get.bind(tx)` or a collection's `get`. That threw a `TypeError`, and so did `Array.from(set, (...all) => tx.get(...all))`. All three committed on `09bb36ff`.

**Cause.** The interpreter took any method call whose `this` was `tx` for one that was written out, and a bound function supplies that `this`. Collections did not look at `this` at all.

**Fix.** A call counts as written out only if its arguments lie on the caller's own stack, which a bound function's do not. Collections look at `this`. A spread whose second item is a number passes an index on.

**Cost.** `tx.get(...[key, 0])` is not refused.

**Open.** A spread with a surplus string, as from `replace`, still aborts. It looks just like `tx.delete(...keys)`, which would delete only the first. `a_callback_may_spread_a_surplus_string_into_tx` is expected to fail.

**Test.** `a_method_of_tx_may_be_called_back_by_anything`.

**Tried and undone** (`aac6773e`). Any spread that ended in a number and a text was taken for a callback's. An independent check found that `tx.delete(...['a', 'b', 3, 'c'])` then committed. A needless abort is the lesser fault.

**Since.** The stack tells the two apart where a built-in is the caller. If `replace` or `forEach` has called a function, and the call ends with that function's own rest parameter or `arguments`, the user wrote none of them. `call`, `apply` and `Reflect.apply` do not count, since they pass the user's own. The test now passes. A callback of a function in JavaScript still throws, since it is exactly `drop(...keys)`.
