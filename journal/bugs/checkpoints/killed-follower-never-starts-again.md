# A follower that was killed in its first export never started again

## How it showed

Every later start exited with "already has part-...", until someone emptied the folder.

## The cause

Any part counted as an export, though only an index makes one exist.

## The fix

Parts with names of embank's own making are not in the way. Once an export or a delta has published its index it removes the others in its folder, whose
writers are dead or will find that name taken. Parts of other programs are still refused, and never removed.

## What it cost

One more listing for each export.

## The test

The first two tests in `tests/checkpoints/test_followers.py`.
