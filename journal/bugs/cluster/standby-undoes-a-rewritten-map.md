# After etcd is restored from a recent backup, `rewrite-map` reports success, but a standby undoes it, and failover stays off

## Who found it

A model that tested failover.

## How it showed

The backup lacks only the last write. The coordinators are left running, as the runbook says. The leader rewrites the map. The standby does not see that write, takes over, and stores its own older map on top. From then on neither decides anything, as the status says if anyone looks again. The next server that dies is never replaced, and its shards stay down until someone runs `rewrite-map` again.

## The cause

`EtcdRegister::read` and `put` (crates/node/src/coordinator/etcd.rs) know the map only by its `mod_revision`, which a restored etcd gives out again. `MapStore::refresh` (map_store.rs) keeps its old number after it has seen the store go back. So the rewritten map passes for `Unchanged`, and the swap succeeds. The standby then `is_behind` for good, since it asks the servers for their map only while it cannot reach the store (`exchange_messages` in servers.rs). The standby has to read etcd before the servers' next reports. To make that certain, the script holds the servers still for a moment. With `--no-pause` it does not.

## The fix

A coordinator forgets its revision as soon as the store shows another, whether or not it takes that value.

## What it cost

Nothing.

## The test

`a_revision_that_a_restored_store_gives_out_again_is_not_taken_for_the_old_one`.
