# Every user of a machine could read its data folders

## How it showed

Under the usual umask, logs, extents and the map were readable by all, whatever the token.

## The cause

Folders were made with the default mode.

## The fix

A new data folder has mode 0700. One that exists loses the rights of other users and keeps those of its group, which Kubernetes and shared folders rely on. So does each shard's folder, since a volume's own mode may not be ours to change.

Checkpoints and exports still follow the umask. Servers, operators and serving jobs write and read one folder under different users, so any fixed mode would break a documented use. The security guide says how to keep them private.

## What it cost

A backup job that read data folders as an unrelated user now needs their group, or their user.

## The test

`tests/cluster/test_folder_modes.py`.
