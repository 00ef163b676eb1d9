# A whole restore from the wrong URL left no hold on the last good checkpoint

A review of 0.5 found it.

## How it showed

It was only read. After such a restore, the timer's next `checkpoint --keep 1` removed the last checkpoint with the right rows.

## The cause

A checkpoint held the one before if a table had been replaced, but not if a restore of all tables had done that.

## The fix

That exception now needs the tables' origin to be a checkpoint in the same location. A tester found the same loss after a restore of some tables, if another had used up the day's one hold. Restores from elsewhere now have one a day of their own. One for each would let a job's restarts keep all of a day's backups.

## What it cost

One more checkpoint stays for a day after such a restore.

## The test

`test_a_whole_restore_from_the_wrong_url_leaves_the_last_good_checkpoint` in `tests/checkpoints/test_holds.py`.
