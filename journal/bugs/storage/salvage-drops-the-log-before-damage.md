# Salvage dropped the sound log before a damaged record

## Who found it

A model that tested the operator's tools.

## How it showed

A server was killed in a flush, and one record of its log was damaged. Rows whose updates all lay before that record were missing.

## The cause

If the log ended before the extents' moment, salvage replayed only its catalogs, so that it could then load the saved rows of new tables.

## The fix

It replays every sound record. A new table's saved rows are loaded as soon as the replay has made the table, and the replay then skips what a row already contains.

## What it cost

Those blocks wait in memory. For older tables it [invented values](salvage-invents-values.md), and was undone.

## The test

`tests/cluster/test_salvage_of_logs.py`, `test_the_log_before_its_damage_counts_where_a_flush_has_not_saved_the_rows`.
