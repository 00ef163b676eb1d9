# `salvage` was silent about a log whose end was missing

## Who found it

A model that reproduced the known issues.

## How it showed

Without the newest log file, or with that cut short, it gave fewer rows and named no damage.

## The cause

Only the `tip` of a clean stop said where the log ends.

## The fix

The end needs a witness, or a doubt is printed. After a kill that is the note `unsynced`, whose last sync must end at a record of the newest file.

## What it cost

After a power cut the note may be old, and the doubt needless. No format changed. A lost file whose last sync ended at the very length of the file before it would go unnoticed.

## The test

`tests/cluster/test_salvage_of_logs.py`.
