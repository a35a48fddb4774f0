# Classes made in a loop shared a field's name

**Found by** an independent check of the language's fixes.

**How it showed.** Below ES2022, each class made in a loop without braces got the last turn's `[currency]`.

**Cause.** oxc keeps the name in a variable of the nearest block, which was outside the loop.

**Fix.** The deploy fails, with the line and what to write. So it does in a loop's head, a parameter's default and a field's value, which share the variable too.

**Cost.** These rare shapes are refused even if the name never changes, and some ran rightly in the last release. Braces, or a function around the class, mend each.

**Tests.** `classes_that_are_made_in_one_place_have_their_own_field_names_or_fail_to_compile`.
