# News in windows

## The problem

A lookup may be served only on a shard's word from within `max_read_delay`, which is 1 s. [On 62 hosts](where-the-time-goes.md), some host's lookup took 200 to 700 ms in half of the steps, and none did with a delay of 30 s.

## The causes

1. **A lookup that lacked only news waited for every earlier read.** One of those is the turn's read for the window after the next. That waits for the open round, and so for the slowest host, a commit and a large answer.
2. **The turn's read also held back further requests for news.** A host asks only once its last request is answered, but it tested whether all reads *up to* that one were.
3. **News was renewed only at the end of a step that was no turn,** and only once it was half a second old. A step of 480 ms misses that by a little, and one of a second outlasts any news.

The server was not at fault. It answers a read of news at once, whatever else it holds.

## The options

| Option | Verdict |
|---|---|
| A longer delay in windows | Not built. It would narrow promise 4 |
| Date the turn's answer by its arrival | Not built. The host cannot know how long the answer was on its way |
| A lookup waits for no read of a later step, and a request for news only for the last such request | **Built.** A lookup with old news then costs one round trip |
| A timer for each shard, at half the delay (`08f7a029`) | It ends the stalls, but each shard's request takes a frame and a wake-up of its own. On 480 shards and very crowded cores, three runs had 16% to 57% more bytes than one without it |
| All shards go by the same ticks, four in each delay, and ask once their news is a tick and a half old | **Built.** A server's shards share frames, and windows under 375 ms ask for nothing |

News is now at most 625 ms old when it is renewed, which leaves 310 ms for the round trip. Beyond that a lookup waits, as the promise demands.
A host that rests in windows asks each shard twice a second, where one that held updates already asked once.

No result depends on when news comes. What a turn asks for goes by the clocks after the last round, and the next round cannot close without this host.

## The figures

Two hosts train at stride 4 on four servers, each behind `benchmarks/relay.py` with a round trip of 200 ms. These are a lookup's mean and longest time in ms, over 20 steps of one run each, on crowded cores.

| The model | Before | After |
|--:|--:|--:|
| 300 ms | 1.0, 5 | 1.7, 6 |
| 480 ms | 145, 416 | 1.0, 14 |
| 1,000 ms | 309, 426 | 1.5, 10 |

So a slow window alone is not enough, as had been guessed. The news must be missed at a step's end, or the turn's answer must be late. `crates/cache/tests/cache/windows.rs` holds a round open to show both.
