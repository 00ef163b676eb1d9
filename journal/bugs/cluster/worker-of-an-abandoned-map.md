# A worker of an abandoned map read and wrote another table

## How it showed

Each side of two conflicting maps had made a table with id 2. A worker had opened one and not yet used it, and the operator kept the other map, as the runbook says. The worker then read the other table's rows, and
its updates changed them. Found by an independent tester of the operator's tools.

## The cause

A request named a table by cluster, history and id, and all three can be the same on both sides. A shard's marks stop only a worker that has heard from it before.

## The fix

Reads, pushes and deletions carry a fingerprint of the ids, names and specs of their tables. A primary that has other tables under those ids answers `HistoryChanged`.
A client also refuses to open a second table under an id that it has open. The runbook now says to stop the trainers too.

If both tables have the same name and spec, such a worker goes on with the kept one, just as if it had opened it again.
Raising the history in `rewrite-map --without` would have ended healthy trainers. A random number in each table would have changed the map and the log.

The cost: up to 6 bytes in a request, and a small checksum on the primary for each table that it names. That was not measured. Nothing on disk changes.

## The test

`test_a_worker_of_an_abandoned_map_touches_no_table_that_has_its_tables_id` in `tests/cluster/test_lost_map.py`.
