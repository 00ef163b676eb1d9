# A hold expired while its table was still closed

A review of 0.5 found it.

## How it showed

It was only read. Release 0.3 may have left a table closed by a failed restore. After a day, a prune could take the older checkpoint that this restore wanted.

## The cause

Nothing renewed the failed restore's hold.

## The fix

While a table is closed, each attempt at a checkpoint renews the location's holds. A prune has no cluster, so one that runs for a day with no such attempt can still take that checkpoint.

## What it cost

No hold in that location expires meanwhile.

## The test

`test_a_timer_keeps_the_checkpoint_that_a_closed_tables_restore_wanted` in `tests/cluster/test_earlier_restores.py`.
