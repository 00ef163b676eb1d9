# Long rounds on the shard

[Long rounds](long-rounds.md) need four things of a shard: to elect hot rows, to add their moves, to damp the other rows, and to count leases in windows.
The rule's numbers came from a simulation, and are in `crates/shard/src/windows/rule.rs`. This entry is about fitting them into a replicated state machine whose rows may be on disk, or ahead of the log.

## One kind of round

The round that ends a window is an ordinary `Round` with one more field. A variant of its own would have repeated admission, fetching, snapshots, digests and short names.
A move is looked up when its row's sum is whole, and replaces only the optimizer's step. So versions, counts of updates, usage and 16-bit rounding needed no new code, and a move without sums does nothing.

## The primary elects, and logs the result

Every copy could elect for itself if the nominees were logged. But a replay over a fuzzy scan finds rows missing or ahead, so their past would differ, and the log would grow by every nominee.

A row's past is taken from before the round that elects. The simulation also counted that round's occurrences. Leaving them out saves a pass over all pushed rows, and only ever makes a row hotter. What it adds in hot rows was not measured.
All nominees are fetched from disk before the round closes, and not only those that could be hot. Nearly all are about to be read anyway.

`cargo bench -p embank-shard --bench fan_in HOSTS TABLES ROWS 4` gives these ns for closing a round, for each nominee. The columns ran side by side on a crowded machine, twice each. Applying and reading a row took about 600 ns together, or 1,000 with 800 tables.

| Hosts, tables, rows of a host | No windows | Votes in `hashbrown` | Without a branch on new rows |
|---|--:|--:|--:|
| 125, 26, 400 | 15, 15 | 94, 89 | 48, 47 |
| 8, 26, 4,000 | 14, 13 | 98, 97 | 46, 44 |
| 250, 800, 48 | 20, 24 | 138, 153 | 94, 106 |

Whether a mention is its row's first is a coin toss, and a general hash table branches on it. With 800 tables nearly every row starts a run, which probably explains the last line. A first pass with approximate counters was considered, and not built: it removes only rows that occur once or twice.

## Nominees are the first mention of an id

They enter the connection's ring of short names, so the read that follows and the push two windows later take a few bits for each id. A read of exactly the nominees is left out of the frame.
A test bounds all three lists at 12.5 bytes for a new 64-bit id, when each row has a table of its own. A count takes a byte, which could be two bits.
The ring was not enlarged. It holds up to 2^19 ids for a connection and 2^21 for a host, and three windows of 4 steps with 65,000 rows each are 780,000. At stride 16 such a host overflows it, and then sends ids twice.

## When a move counts

The plan trusted each host's `has_all_sums`. That leaves a hole. A host that leaves its job sends a part's pushes again as plain ones. If a late copy of the final push arrives after the first has been logged, it closes the round, and that first push counts beside the move.
The shard already knew whether a writer's last push was plain, so it now checks that too.

A move must not land on a row that was removed meanwhile. A removal starts a new era of versions, and stored rows keep theirs, so the eras tell. But the version of a row that does not exist yet rises with every removal of any row.
Under steady eviction a new hot row would then lose its first two moves, just when it needs them. So a move from the initialiser counts in any era.

## Leases and damping in twelve bytes

The plan stored a period of at least one window. Then the busiest rows would have had leases of m steps when their job left windows. The floor is applied where the period is used, and a row stores what it has earned.

Damping needs a row's occurrences in the round just before, and its header has no room for them. `pace` is occurrences over the steps since the row last moved, which hides a burst after a long pause.
In windows it is taken over the steps that the row's lease covered. That gives the count back exactly for rows whose lease is one window, and understates it only for mature rows.

## A table's age

The sum of rates is an integer, so it does not depend on how steps are grouped, and survives JSON. It is raised only under new `Round::RULES`. Otherwise two copies that replay different tails of an old log would disagree on it for ever.
In windows each shard hears the rates of other steps, so a checkpoint keeps each shard's sum. A table counts all of a window's trained steps if it had a rate in any of them.

## Holders

A push says how many updates its host still holds. In windows that says nothing of the steps until the next turn. So a writer whose last push ended a window counts as a holder, also for a new primary, until its next push.
After a flush inside a window it was not named until its next turn, which [the attack](long-rounds.md#the-attack) mended.

## Size

A job is told to leave windows when its nominees, at the most that their rows can take, come to half of what a log entry holds. The other half is for leased rows that fall due then, which is a guess. A round that still passes the bound is refused like any other.
