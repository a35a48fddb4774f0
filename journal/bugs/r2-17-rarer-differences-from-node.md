# Seven rarer differences from Node

**Found by** two independent checks of the runtime.

**How it showed.** A getter behind a proxy became `undefined`. A spread copied a property that a getter had deleted. A refused item made an array longer. A decimal of over 38 digits was rounded down. A loop with two labels did not load. Garbage passed a lowered memory limit. Chinese names were sorted otherwise.

**Cause.** The first five were short cuts in QuickJS. Cycles were collected at sizes that took no account of the limit. ICU4X has the ideographs that a locale does not place by code point, has a later CLDR's Chinese orders, and guesses a script from a region, which also changed `sr-ME`, `kk-CN` and `az-Cyrl`.

**Fix.** `semantics.patch` and `digits.patch` mend the five. The next collection comes once half of the room that is left is used, but after no more than a quarter of the limit and no less than a sixteenth. A comparison that two ideographs decide is made from tables of Node's three orders, and a locale keeps its script or region only where that has an order of its own. To refuse ideographs would have been less code, but would abort every sort that met a Chinese name. An earlier ICU4X cannot be had, since oxc needs this one.

**Cost.** The tables are 490 KB. A run that keeps over 25 MiB of 32 collects about twice more.

**Tests.** `generated_copies_of_objects_are_as_in_node`, `every_digit_of_a_long_number_counts`, those of `tests/runtime/garbage.rs`, and `ideographs_are_in_nodes_order_and_a_script_or_region_changes_only_what_it_does_there`.
