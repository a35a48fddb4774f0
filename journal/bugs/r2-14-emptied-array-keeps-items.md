# An emptied array kept half of its items

**Found by** an independent check of the runtime.

**How it showed.** An array that was indexed by account numbers was cleared with `length = 0`, and the next batch paid old items again.

**Cause.** The interpreter deleted items while it walked the table of properties, and a deletion may compact that table.

**Fix.** The walk starts again after each compaction. Generated programs then found that an append could pass a read-only length, which now throws.

**Cost.** None. Each compaction halves the table, so the walk stays linear.

**Tests.** `an_array_has_no_item_past_its_length_and_no_length_from_a_refused_item` and `generated_sparse_arrays_are_as_in_node`.
