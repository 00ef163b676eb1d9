# The checkpoint before a day's second drop was pruned

## Who found it

A model that tested backups and restores.

## How it showed

A table was dropped and made anew twice in a day. The second time, two runs of `checkpoint --keep 2` removed the last checkpoint before the drop, in silence.

## The cause

Every replaced table got `hold_once`, which is meant for tables that are imported every hour.

## The fix

Only an imported or restored successor with at least half of the rows shares one hold a day. Any other replacement gets its own.

## What it cost

Room: each drop of a day keeps a checkpoint for that day.

## The test

`tests/checkpoints/test_holds.py`, `test_the_last_checkpoint_before_each_drop_of_a_day_stays`.
