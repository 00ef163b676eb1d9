# Another user could not prune what the servers wrote

## Who found it

A model that read the fixes of backups and serving.

## How it showed

In a folder of the trainer's user, `rows/` and `files/` belonged to the servers' user, with mode 0755.

## The cause

The servers make those folders, and the caller prunes them.

## The fix

While such a folder is empty, a server gives it the group, the rights and, as root, the owner of the folder above.

## What it cost

Folders that already have files stay as they are. A caller who shares neither a group nor world-wide rights with servers that are not root still cannot prune.

## The test

`tests/serving/test_versions.py`, `test_whoever_may_write_to_a_url_may_prune_what_the_servers_wrote`.
