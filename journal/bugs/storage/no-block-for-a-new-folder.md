# A server with no free block exited when it was given a shard

## How it showed

Found by an independent tester of the servers. Another program filled an ext4 disk to its last block, and a failover made that server a backup. It logged
`the disk failed` and exited, so its shards waited even after there was room again.

## The cause

Writes waited for room, but making the folder `shard-N` did not. Nor did making a file or renaming one, which can also need a block or an inode. On tmpfs, which the tests used, none of them does.

## The fix

All three wait for room (`wait_for_room` in `store/src/fs/real.rs`), as do the renames of replicas' folders. Files that a replica can do without are made with `create_if_room`, which never waits.

A sync that fails still stops the server, for any reason. Nobody knows then what the disk holds.

## What it cost

Nothing.

## The test

`tests/cluster/test_no_block.py`.
