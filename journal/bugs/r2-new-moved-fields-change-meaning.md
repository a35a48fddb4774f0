# Fields that moved into the constructor changed their meaning

**Found by** an independent check of the language's fixes, before their release.

**How it showed.** With a target below ES2022, a field `[currency]` was named by the constructor's parameter `currency`. A constructor with `super()` in a `try` threw.

**Cause.** oxc copies a constant key into the constructor, and looks for `super()` only among the constructor's own statements.

**Fix.** Such a key is worked out once, with the class. The assignments are moved to just after `super()`.

**Cost.** None.

**Tests.** `fields_that_move_into_the_constructor_keep_their_meaning`.
