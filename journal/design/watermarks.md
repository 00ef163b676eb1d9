# Rows age against a watermark

[Late and competing writers](../../docs/internals/writers.md#expiry-waits-for-watermarks) has the rule.

## The problem

Expiry removed rows by the clock, and then worked out from timers who had been harmed. A wrong guess was a silent loss or a
false alarm that ended a healthy job. The entries in `bugs/retention/` show each fix trading one for the other, and five known
issues were left. By then a block of gradients had seven fields about dates and fences, and a server asked other servers and the
coordinators whether a job was alive.

## Options

A randomised model ran two lone workers and a synchronous job through pauses, cuts, crashes, failovers and restarts. *Bounded*
faults stay within the rule's limits, and *wild* ones do not. Cells count runs: 3,000 of each kind for the first line, and 300
for the others.

| Design | Bounded: row lost | Bounded: false alarm | Wild: loss untold | Wild: rows never go |
|---|--:|--:|--:|--:|
| **Watermarks** | **0** | **0** | **0** | **0** |
| A fixed grace that trusts forgotten ids, as before | 104 | 9 | 170 | 0 |
| A fixed grace that blames them, as before after a cut | 104 | 96 | 0 | 0 |
| Pushes name the life of each row | 104 | 123 | 23 | 0 |
| Rows age only during training | 97 | 8 | 101 | 300 |
| Watermarks, but a new primary forgets writers | 85 | 112 | 0 | 0 |
| ... the cut trails the clock by `ttl` at most | 79 | 113 | 0 | 0 |
| ... the cut is not logged | 0 | 0 | 81 | 0 |
| ... no limit for a silent host | 0 | 0 | 0 | 297 |
| ... no limit for a hung host | 0 | 0 | 0 | 233 |

The price is later expiry. The model's slowest job, whose lease is 1.5 `ttl`, delayed rows by 2.4 `ttl`. Under wild faults, 805
runs told a host that had lost nothing. So the status shows the lag, and who causes it.

## What the model did not show

It has one table and a short `ttl`. These points were settled by argument and by tests.

- **Failovers could keep a dead host alive for ever.** The plan kept watermarks in memory only. Under a `ttl` of a week a
  silent host gets 21 hours, and a shard that fails over daily would never get there. So a silence of over two minutes is
  logged once, and so is its end. Logging watermarks themselves would cost an entry for each heartbeat. A hung host's time
  still restarts, but the status names it and it can be stopped.
- **A writer that has never reported is not waited for,** unless it was inherited. The model waited from the moment of
  opening. But a repeated request opens a spare writer, which would then have held all expiry for 21 hours.
- **The cut is a logged tick, not a time.** Rounding a time up to a position would make a cut that a host has heard unfit
  to date a later update.
- **Cuts differ by table, and would make each reply grow with the tables.** While none is beyond the writer's lowest watermark,
  a reply has just the highest. Otherwise it lists all. Listing only the tables in the writer's last report was the first idea,
  but a late request could then hide a cut.
- **A checkpoint goes back to the lowest watermark, and not to the cut,** or each restore would make all rows `ttl / 16` younger.

## A bug on the way

A short lapse of the primary's lease counts as service. It was timed from when the primary noticed it. In the simulator's
retention seed 9101613, a paused primary so had a break of 1.23 s excused, and rows aged by 0.71 s of an outage. It is now timed
from the last turn in service.
