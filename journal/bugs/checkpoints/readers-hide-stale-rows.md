# Readers served old rows in silence after their writer died

## Who found it

A model that listed the known issues.

## How it showed

With a dead publisher or exporter, or a damaged file in another part, answers looked as before.

## The cause

Readers kept no account of when files came, and told only their own log that they were stuck.

## The fix

Every answer has `is_stale`, as has a `Reader`. It is set while any part cannot load the next version, or the writer has been silent for three of its own intervals. [The options](../../design/names-and-age-of-versions.md).

## What it cost

A finished job's last version turns stale too, since it leaves the same files as a dead one. A writer that dies after its first file has shown no interval, and is not noticed.

## The test

`tests/serving/test_old_rows.py`, the last two tests.
