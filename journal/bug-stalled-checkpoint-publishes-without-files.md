# A stalled checkpoint succeeded, and published a manifest without its files

## How it showed

The command froze just before its manifest. Another took the expired lock and pruned the files that it built on. It woke,
published under the highest number, and exited with 0.

## The cause

The lock was checked only before the number was chosen, and a number that was taken led to the next.

## The fix

The number is chosen first, and the lock is checked before each attempt and once more after the manifest. So a stalled writer
never comes after its successor. If it has lost the lock it takes its manifest back and fails, unless that is whole and the
latest: a prune may have removed all others for its sake.

## What it cost

A writer that is killed between those last two steps can leave a broken manifest below the latest, until it is pruned.

## The test

The two tests of a writer that stalls, in `tests/checkpoints/test_nothing_sound_is_lost.py`.
