# Private fields in a `WeakMap` were left out of a value

**Found by** an independent check of the clients and the language.

**How it showed.** An instance of a package that was compiled for an older target was stored with its currency and without its amount.

**Cause.** Only true private fields were looked for.

**Fix.** An instance is refused if some `WeakMap` has a value for it, and one of its constructors puts `this` in one. The first test alone would refuse any instance that is a key of a cache. Traces follow no `WeakMap`.

**Cost.** One more read of a pointer for each instance that is written.

**Tests.** `an_instance_is_not_written_without_the_fields_that_it_keeps_in_a_weak_map`.
