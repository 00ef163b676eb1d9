# An import passed a gap in the places of its parts' rows

**Found by** a model that tested the clients and connectors.

**How it showed.** With `--no-ids`, the parts `rank0-rows-0-16`, `rank1-rows-32-48` and `rank2-rows-48-64` were taken, so two of them got wrong ids. So were `rank0-32-48`, `rank1-0-16` and `rank2-48-64`.

**Cause.** [A later number with a gap](import-misses-a-count-with-a-gap.md) objected only if it had a label, and gave another order.

**Fix.** Places of rows that skip a whole part always object, if the parts have 16 rows or more. Among smaller ones that could be chance.
A model that tested this found that ranges such as `rows-70-101` still passed if the gap was uneven, or came first. So ranges that are as long as their parts must now cover the rows from the start.
Another found that this took `part-0-1000rows` and `part-1-1000rows` for ranges, and that one small part turned it off. Ranges that overlap now count for nothing, and one large part is enough.
A third found that real overlaps then passed, and that a total passed for a last row's range. So the range must stand at one place in all names, and is discounted only if its starts repeat or merely count the parts. A fourth found that hashes in the names, two empty parts or a repeated range get past that version. That is a known issue.

**Cost.** Names whose other numbers happen to differ by small multiples of the parts' sizes are refused. The error says how to rename them.

**What stays.** Bare digits with a gap, as in `rank0-0`, `rank1-3` and `rank2-1`, cannot be told from a hash's. Such parts go by their first number, as the guide says.

**Test.** Ten more sets of names in `tests/checkpoints/test_import_of_named_parts.py`, which failed before.
