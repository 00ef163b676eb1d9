# A restore that just fitted filled the disk, and ended another table's job

## Who found it

A model that tested restores beside other jobs.

## How it showed

It passed the check of room, stopped all writes for 5 s, and failed. A job with a short timeout got `UpdatesLost`.

## The cause

A loaded row takes room in the log as well as in an extent. Loads went on down to the reserve, at which everybody is refused.

## The fix

Loads pause while a quarter of the reserve is still left for others, and earlier by the unsaved rows, up to one reserve. Each holder then ends its log file and flushes at full speed, so that the load gets the log's room. The check of room leaves that quarter too.
Counting each row twice in that check would have refused restores that fit.

## What it cost

A restore or import needs a quarter of `--disk-reserve` more, and a backup's acknowledgement has a new flag. On a tight disk whose flushes free nothing for 5 s, the restore still raises `Full`, but stops nobody else.

## The test

`tests/cluster/test_full_shared_disk.py`, its last test.
