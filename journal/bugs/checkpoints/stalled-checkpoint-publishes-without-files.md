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

That holds only if no other checkpoint lies between it and the one that it builds on. A review showed a success without files: one
writer's manifest came late, the next took the number after it and stalled too, and a prune removed their common base. So the number is
now chosen together with the base, and a writer that finds it taken starts again. If the same number is taken twice, by something that is
not listed as a checkpoint, the writer fails and names it. At first it started again for ever.

A writer that was killed between its late manifest and the withdrawal still left a broken checkpoint, which blocked prunes. After a stall of a
day it was even the latest, and a restore failed on it. Neither a folder nor S3 can refuse the late write. So before its last look at the lock a writer adds
an empty `unconfirmed-NUMBER-CHECKSUM`, which it removes once it has settled the manifest. A manifest that has such a note and lacks a file is not listed or loaded.
Its number stays taken until a later checkpoint exists, and a prune then removes both.

A later review found three more holes:

- A writer that stalled *after* its manifest took it back for the sake of a later one that was void. If a prune had removed the others meanwhile, the URL was left with no checkpoint. A void manifest no longer counts as later.
- S3 may take a repeat of the note after its removal. A checkpoint that had been returned, and then lost a file, was passed over, and a restore loaded the one before with only a warning. A manifest is now void only if a prune
  has also seen its note without it, and said so in `unconfirmed-NUMBER-CHECKSUM.late`.
- A writer that took back the last manifest freed its number, so a removal that S3 repeated late could have hit the next checkpoint. It now leaves that manifest, void.

The next review found a success without files. A writer woke *during* a prune that had taken its day-old files for abandoned but not yet removed them. It found them all and confirmed its manifest, and the latest
checkpoint could then not be restored. A writer that has lost its lock and finds a prune's `.late` note now fails if one of its files is over half a day old, and leaves the manifest with its notes, so that it counts only while it is whole.
The prune writes that note before it lists the manifests, and the writer looks for it after its manifest, so one of them sees the other. The prune judges the files' age before it lists the manifests.

That left such a manifest counting while the prune itself stalled. The next checkpoint built on its files and was returned, or another prune removed all others for its sake. The first prune then woke and took
those files, which left a checkpoint that could not be restored, or none at all. So a manifest that has both notes is never built on, and a prune keeps it without counting it.

## What it cost

Two more small requests for each checkpoint, and two listings for each prune. A writer that dies before its manifest leaves the empty note for good, since it may only have stalled. A writer
during whose work a late manifest appears does that work again. The checkpoint after one that was late and never confirmed is a full one.

## The test

The tests of a writer that stalls, wakes or is killed, of a late manifest's number, of a checkpoint that was returned and of a name that is taken, in `tests/checkpoints/test_nothing_sound_is_lost.py`, and
`test_a_writer_that_stalls_after_another_was_late_keeps_its_files` in `tests/checkpoints/test_s3_faults.py`.
