# Salvage gave rows values that they never had

## Who found it

A model that tested the latest fixes.

## How it showed

A server was killed in a flush, and one log record was damaged. Rows that were deleted, restored or dropped after it came out as 1, though they had only been 100 or 101.

## The cause

[An earlier fix](salvage-drops-the-log-before-damage.md) replayed a log that ended before the extents' moment. A later removal had taken a row's saved copy, so an update made the row anew.

## The fix

Such a log counts only for tables whose whole life it has. Others come out as they were flushed, and salvage names them. Heeding tombstones would not do: an extent can go before its tombstones are written.

## What it cost

The earlier bug was open again for tables older than the last whole flush, [until manifests told of removals](salvage-drops-the-log-of-older-tables.md).

## The test

`tests/cluster/test_salvage_of_logs.py`, `test_no_update_is_replayed_on_a_row_that_a_lost_record_has_deleted`.
