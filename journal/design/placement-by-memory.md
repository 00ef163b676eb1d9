# Placement: spread rebuilds, weigh by memory, and let the dead leave

Three outages were shown on real processes at `6778d184`.

| Problem | Cause | Rule |
|---|---|---|
| A server that had just joined took all eight copies of a lost one, so shards had one copy 4 to 7 times as long | New backups were ranked by the copies that they would hold | They are ranked first by the copies that they are taking. A move that only evens the load waits while either end rebuilds |
| An added server relieved others, and the full one went on refusing writes | Moves went by counts alone | Copies go in proportion to `--memory`, and a server that is out of room gives first |
| Dead servers filled the map, and then no failover could be stored | Only `embank forget` removed one | One that has been dead for an hour leaves at a moment when all shards are whole. A newcomer that does not fit is refused, and the status says so |

## When a copy moves

A copy moves from a to b if `(copies of a − 0.75) / memory of a` is more than `(copies of b + 0.75) / memory of b`. With equal budgets that is the old rule, a difference of two.

| In place of 0.75 | Verdict |
|---|---|
| 0.5, which rounds shares to the nearest copy | With 7 and 6 copies, a budget that is one byte larger moves a copy. Default budgets differ a little between like machines |
| A margin of some percent | It would break "within one" for equal servers with many copies |

Every move lowers the sum of squared copies over memory, so balancing ends. The budget is the configured one, since what is left of it changes with every write.
`embank init` still deals copies evenly, and balancing then moves the empty shards.

## When a dead server leaves

The design said: once all shards have been whole for an hour. At the target, with a loss every ten minutes, that hour never comes. So the hour is the server's own, and the shards need only be whole at that moment.
Their holders' reports must show it, because a map from a backup could say so wrongly, and the dead server might then hold the newest log. The hour begins again when a coordinator restarts.

## Not measured

A rebuild beside a newcomer at 400 Mbit/s [now takes as long as one without](measuring-the-last-code.md#a-newcomer-was-blamed-for-our-benchmarks-mistake). The tests count who takes the copies.

## The attack

A model that had not written it read the change, and found nothing. On real processes, eight lost copies were rebuilt on eight servers, an added server relieved a full one, and a failover was stored after 35 dead servers.
A server's leaving after an hour was only read.
