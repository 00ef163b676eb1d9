# Short names for ids

A row that is pulled, used and pushed had its eight-byte id sent three times: in the read, in the push, and to the backup. Once
[its gradient took 12 to 16 bytes](predicted-rows.md), that was nearly half of all that entered a server.

## Whose memory?

The plan was for a push to name a row by its place in the pull. A shard would remember each worker's last pulls, up to a bound. A push that named a forgotten
pull, as after a failover, would be refused and sent again with its ids. That needs a new refusal, two forms of every push in the cache, and a rewrite before the log.

We let the *connection* remember instead, as HTTP/2 does for its headers. Both ends keep the last ids in a ring, and TCP keeps the two rings equal. A name can then never be unknown: a failover
makes a new connection, whose rings are empty, and the retry is the same push with its ids in full. The cache, the replica and the log never see a short name, so no promise
depends on them. The first design was therefore not built.

It also turned out to do more. The same ring names rows that are *read* again, and another on each link to a backup names rows that other hosts have pushed lately.

| Bytes for an id, in the scoreboard's job | `clicks` | `shop` | `standin` |
|---|--:|--:|--:|
| In a push | 0.5 | 0.5 | 0.3 |
| To the backup | 4.3 | 4.8 | 6.0 |

Ids in reads fell by 47%, 43% and 28%. Those workloads scatter their ids over 64 bits. Ids that count up from 0, as `nn.Embedding`'s do, lose their leading zero bytes even when they are new.

The ring on the link to a backup has since [been removed](rows-in-vectors.md), since it cost about as much CPU as it saved bytes.

## Memory

A server tells each connection how large its ring may be: up to 4 MiB, and less the more connections it has, so that all rings together stay under a 128th of its memory budget, or 64 MiB on a small one. A client
spends at most 24 MiB on all its servers. A ring that is too small for a step only costs bytes. A link between replicas takes 3 MiB at the primary and 2 at the follower. None of this exists until a compact request is sent.

## What we did not do

Sorting ids and sending their differences would save 1.2 bytes of a new id's 8, at 3,400 rows a push. But it would part the rows of a bag, whose shared gradient saves more.

`f32` and `int8` keep their full ids. By calculation they would gain 3% and 9%, and they are what one chooses when CPU is shorter than bandwidth: shortening first took 30 to 55 ns an id, on the thread that every step waits for.
