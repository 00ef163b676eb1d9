# An import missed a later count if a part was missing from it

**Found by** a model that tested the clients and connectors.

**How it showed.** With `--no-ids`, the parts `rank0-rows-32-48`, `rank1-rows-0-16` and `rank2-rows-48-64` were taken in their ranks' order, so every row got a wrong id. With the fourth part they were refused. `worker2f0`, `worker0f1` and `worker1f2` were taken in their workers' order too.

**Cause.** A later number in the names could object to the first only if it had no gap. And `f0` passed for the end of a hash.

**Fix.** A later number also objects if it could be a count that lacks up to three quarters of its parts. Only a whole word of hexadecimal digits passes for a hash.

The first version of this fix refused about a third of the sets of a few large parts with UUIDs in their names, as a model that tested it found. So such a count must have a label, such as `rows-`, and its gaps must be whole parts.

**Cost.** Names with some other small number, in another order, are refused. The error says how to rename them.

**What stays.** Numbers with differing endings, as in `rank2-rows-0` and `rank0-rows-16k`, are not read as a count, nor are places with a gap among parts of unequal sizes. Such parts go by their first number, as the guide says.

**Test.** Four more sets of names in `tests/checkpoints/test_import_of_named_parts.py`, of which three failed before.
