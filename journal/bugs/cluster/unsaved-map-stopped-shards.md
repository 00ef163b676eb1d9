# A server that could not save its map stopped its shards

## How it showed

One of three servers had free bytes but no free inode. After a change of retention its shards took no write for any table, while the status called them healthy.
Found by the independent tester of the promises.

## The cause

Replicas go by a catalog only once their server has saved it. The save was retried for ever, and no report told of that.

## The fix

After ten failed saves in a row, which take two seconds, a server with an unsaved catalog reports itself as hung. The coordinator moves its shards, or makes it their backup if there is no other server.
The status names every hung server. A disk that is out of bytes keeps its own rule.

The cost: while such a server stays a backup, its shards show as `waiting` although they serve.

## The test

`test_a_server_that_cannot_save_its_map_is_relieved_and_named` in `tests/cluster/test_lost_map.py`.
