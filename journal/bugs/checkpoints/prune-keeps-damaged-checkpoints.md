# `--keep` deleted the sound checkpoints and kept those built on a damaged file

## How it showed

One bit of a shared file was flipped. Later checkpoints built on it, and pruning removed the last one that could be restored.

## The cause

A prune checked the files that it kept only for their length. A folder's listing also passed over a file that it could not look
at, so a prune could take a manifest's files for abandoned.

## The fix

Before it removes anything, a prune reads those files of the oldest and the latest kept checkpoint that any removed one does
without. It refuses if one is damaged, and leaves an empty `NAME.damaged` beside it, so that the next checkpoint is a full
one. A listing fails on any error but a file that has gone.

A review found three more ways to the same end:

- `embank.torch.save` replaced `dense.pt` before its prune read the new files. The sound rows stayed, but nothing could resume from
  them. It now reads those files first, and the prune does not read them again.
- Damage that `verify` or a restore had found was forgotten, so the next checkpoint built on the file and reported success. They
  leave the same note now.
- A file that the disk refused to read got no note, so every later checkpoint built on it.

The notes have since given way to [reading all that a checkpoint inherits](checkpoints-build-on-unseen-damage.md).

## What it cost

Reading, through the process that prunes: with `--keep 1` each new file once, and with `--keep N` up to N times, but never more
than two checkpoints' files in one prune. A read that fails only in passing makes the next checkpoint a full one too.

## The test

The first three tests in `tests/checkpoints/test_nothing_sound_is_lost.py`,
`test_no_checkpoint_builds_on_a_file_that_a_prune_could_not_read` in `tests/checkpoints/test_s3_faults.py`, and
`test_a_save_whose_rows_are_damaged_leaves_the_one_before_in_force` in `tests/pytorch/test_save.py`.
