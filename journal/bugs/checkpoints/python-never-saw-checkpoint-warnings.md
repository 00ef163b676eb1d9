# Python was never told that a checkpoint was damaged

## How it showed

`client.checkpoint` found a damaged file in the checkpoint before it, wrote that shard anew, and said nothing. The documents promise a warning. The same went for a save that
leaves out another job's table, a restore that passes over an unconfirmed manifest, and one that is interrupted when its tables may be in place.

## The cause

These warnings went to the log, which only the `embank` command sets up. A base that lacked a file was passed over with no warning at all.

## The fix

Python's calls collect them, and hand them to the logger `embank` when they end. Unless logging has been set up otherwise, that prints them on standard error.

## The test

`test_python_is_told_that_the_checkpoint_before_is_damaged` in `tests/checkpoints/test_nothing_sound_is_lost.py`.
