# A map that is lost, or old

What happens when the store that holds the cluster map comes back empty, or from a backup.

## The problem

A reviewer who had not written the code cut the power, restored the map from a backup, and asked for row 7 of `ads`.
The answer was row 7 of `users`. The old map's next table id was 2, the shards already had a table 2, and the status
showed no trouble. A brand-new table came with another's rows. If a failover had happened since the backup, the shard
was called lost instead, and `accept-loss` gave a "healthy" shard whose reads timed out for ever.

With no map at all, a restarted coordinator created a new cluster and turned every server away, with all their rows.
`rewrite-map` then compared the new map with itself, and said that all was well.

Both have one cause. Version 0.1 did guard against an old map, but all that it knew was in the memory of running
processes. The defence lasted exactly as long as nothing restarted.

## Why the first tests missed it

- **They were written from the mechanism.** The tests of an old etcd kept the servers running, because that is what
  the guard needed. The runbook said "restart no server or coordinator", which a supervisor or a power cut will not heed.
- **No test crossed two faults.** There were power cuts, and there were restored stores, never one after the other.
  The simulator's store could be slow or unreachable, but could not forget.
- **They changed pairs between backup and restore, never tables.** An old epoch shows in the logs, and was caught.
  An old catalog shows nowhere. The simulator's oracle knew tables by id, so it could not have seen an id reused.
- **We knew half of it.** [control-plane](control-plane.md) ends with the lost map under "Not solved", as an
  inconvenience. Nobody asked what the *advice* there, to restore a backup, does after a power cut.

## The options

| Option | Tried? | Verdict |
|---|---|---|
| Random table ids | Reasoned only | No id is reused. But the old map still lacks the newer tables, and a shard drops every table that its catalog lacks: wrong rows become deleted rows |
| Rebuild the map from the shards' logs, which hold the catalog | Reasoned only | No new file. But the catalog is known only after a shard has loaded and committed its tail, which needs a map |
| Servers save the map, and the higher revision wins | Reasoned only | A coordinator on an old map soon counts past the true revision, just by noting who is dead |
| Servers save each map before they obey it | Reasoned only | Simplest to argue. But each step of a failover would wait for three syncs, and a server whose disk hangs could not be told to hand over |
| **Servers save maps in the background; only new tables wait; maps carry their ancestry** | Built | Below |

**Ancestry.** A map counts the changes to its shards and tables, and keeps a chain of checksums of the last 512, about
2.5 kB. Changes to the list of servers do not count, so a coordinator may do that bookkeeping on an old map and still
give way to the true one. If both sides have made real changes, the maps conflict and the server is refused.

**Tables wait for the save.** A replica is given each new map at once, but with the last catalog that is on its server's
disk. So a failover waits for nothing, and no log has a table that every saved map lacks.

**A new coordinator waits for the servers.** It changes no shard or table until each holder has reported or been
declared dead, and some shard has an eligible primary. I first wanted a majority of the servers. That would have kept
a shard down whose two servers are back, and would have stopped failover when half the cluster and the coordinator die together.

**Creating a cluster needs no flag.** Many systems ask for `--bootstrap`. It ends up in the unit file or the manifest,
and is still there on the day that the store is empty. Here a coordinator with no map makes a blank one, which can
hold no table, and which gives way as soon as a server shows one with shards.

**The repair stays a command.** Its condition can be checked by machine, so I meant to make it automatic. But an empty
store looks just like a mistyped `--etcd-prefix`, and repairing that would leave one cluster with two stores and two
leaders. `embank up` does repair by itself, since it owns the only store and every server.

## What checks it

`make sim SIM='--mode old-map'` ends each run with a power cut at the moment that a table is created, restores an old or a
blank map, and restarts the machines in any order while a trainer keeps creating tables. Each of the three defences is
also a planted bug:

| Switched off | First seed that fails | How |
|---|--:|---|
| Servers read their saved map | 0 | A table id is reused |
| Tables wait for the save | 1 | A table id is reused |
| A new coordinator waits for the servers | 23 | A table is stranded |

All ten tests of `tests/cluster/test_lost_map.py` fail on the old code. They include the neighbours that I looked for:
a restore and a dropped table between the backup and the power cut, with one disk as old as the map and back first;
a server that never returns; and two maps that conflict.

## Two writers to one checkpoint URL

A prune could delete the files on which a checkpoint in progress was building. A folder has `flock`, but S3 has not, and
`flock` on a network file system cannot be trusted. So the lock is a lease made of empty files, the same on both:
the holder adds one every second, and one that has added none for 15 s is taken for dead. Ages are measured against
the contender's own new file, so only the store's clock counts. A holder that was merely paused finds its files gone,
and fails before it writes a manifest or deletes anything.

## What is left

- An old map goes unnoticed while *every* server that saw a newer one is away, if some shard can serve without them.
  That needs both of its holders to have been away when the newer maps were made.
- A failover in the last milliseconds before the power cut may be in the logs and in no saved map. If the store is
  old as well, that shard needed `accept-loss`. [That is mended.](../bugs/cluster/shard-lost-after-rewrite-map.md)
- The lease has no fencing: a holder that is paused for 15 s between its last check and its write still makes that one write.
