# A prune kept a failed save, and deleted that job's finished one

A review of 0.5 found it.

## How it showed

Two jobs shared a `tables_url`. One was killed during a save, and the other went on saving. After a prune the first could not resume.

## The cause

A prune spared the latest `keep` notes of finished saves, of all jobs together.

## The fix

Each table also keeps its latest checkpoint that has a note.

At first a folder also removed a save's note with the save. A tester showed that this lost the rows of a copy of the folder, and of a new save that had got the same number in an emptied `tables_url`. So notes stay.

## What it cost

A job that has ended keeps one checkpoint until somebody deletes its note.

## The test

`test_a_prune_keeps_each_tables_latest_finished_save` in `tests/checkpoints/test_namespaces.py`.
