# Bugs

One entry for each: how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
