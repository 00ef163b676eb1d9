# Only `embank init` creates a cluster

## The problem

A coordinator that found its store empty placed shards on the first `--servers` servers to report. If the store had lost
its map, and empty servers and a trainer came before the old servers, the trainer got tables with their first values and
no error. A test showed it: row 7 had been trained to 222, and read as 0.

[Earlier fixes](lost-map.md) let such a cluster give way to the old one if it "stood in" for it: it never had a table, and
either had the same leader or had an id whose upper bits hashed the same etcd flags. Each was a guess. A table, a renamed
coordinator or a respelt flag defeated them, and a wider guess would have let a stray server end a real new cluster.

No guess can work. An empty store with empty servers is exactly what a new cluster looks like, so someone has to say which it is.

## The options

| Option | Verdict |
|---|---|
| Wait for old servers before creating | Any wait can be outlasted, and every new cluster pays it |
| Create only if `--servers` is given, and advise removing it | Every manifest has that flag for ever, so the bug stays |
| Store nothing until `init`, and admit no server before | Cleanest on paper. But servers get their ids, and callers their status, from a map, so the coordinator would need a second way to run |
| **Keep the blank map, and let only `init` place its shards** | Chosen. One more `Change`, which the simulator runs too. No stored format changes |

## The rule

A map with no placed shard is *blank*. It is older than any other cluster's map that is not, so the first old server to
join replaces it, and `rewrite-map` does the rest as before. Two maps of different clusters that both have shards conflict.
That is all that is left of `stands_in_for`, `is_unused`, `in_store`, `shares_store_with` and three special refusals.

- **The call names the blank map's cluster id.** So a repeat after a lost reply succeeds, and a late copy cannot act on a
  later blank map. A token in the map, as `rewrite-map` has, would have changed the stored format for the same effect.
- **It is a change, not a wish that is remembered.** An `init` that timed out creates nothing when the servers come later.
- **A second `init` fails.** If it succeeded quietly, it would end up in start scripts, and bring the bug back.
- **A blank map's settings can be replaced.** With a wrong `--servers`, `init` would otherwise time out for ever, and the
  only way on would be to delete a key in etcd. Only flags that are given count, so a second coordinator may have none.
- **`embank up` calls it** once all of its own servers have reported under a blank map. "The folder is new" was the first
  idea, but it strands a folder whose first run was killed before `init`.

## What it costs

One more command when a cluster is first deployed. An empty server that joined a blank map still exits when the old map
returns, and has to be started again: its id and its number of shards are fixed for the life of the process.

An operator can still run `init` by mistake while all old servers are down. They are then refused with their folders
untouched, and the runbook has the way back. Before, such a cluster sometimes gave way by itself if it had no table yet.

The tests are `tests/cluster/test_init.py` and `test_lost_map.py`. The planted bug is `creates-cluster-unasked`.
