# A shard stayed lost after `rewrite-map`

## How it showed

The power went just after a failover, and the coordinator's disk with it. Every server came back sound and the map was written back, but the shard
stayed `lost`.

## The cause

A failover does not wait for servers to save its map. So the logs had an epoch that no map had, and nobody is eligible under a map that is older than a log.

## The fix

Once every server has reported or is forgotten, and none has a newer map, the leader enters that epoch as the active one. Its holders are the servers with
the two best logs, both taken as restarted, so the usual rule for a power cut picks the primary (`placement/src/lost_epochs.rs`).

The simulator then found that running trainers may have seen the lost maps, and ignore routes with a lower revision. So revisions are skipped here, as
`rewrite-map` skips them, and also whenever all holders have restarted.

## The test

`test_rewrite_map_mends_a_shard_whose_last_epoch_no_server_had_saved` in `tests/cluster/test_control_calls.py`, and the simulator's `lost-epochs` mode.
