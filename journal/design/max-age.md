# How long a gradient may wait

**The problem.** A cached row that a worker seldom uses would hold its gradient for ever. Other workers would never see
it, and it would die with the worker. `max_age` bounds that, and every push that it forces is one that was not merged.

## The default

`embank bench --workers 16 --batch 128 --dim 16 --steps 4000 --warmup 2000 --step-ms 7 --max-age A`, at 417f57e: about 120
steps a second for 33 seconds. One run each. Pushes are for each id looked up, and include the final flush.

| `max_age` | `criteo`: pushed | of which for age | Bytes a sample | Log loss | `visits`: pushed | Log loss |
|--:|--:|--:|--:|--:|--:|--:|
| 0.3 s | 0.212 | 0.173 | 976 | 0.52597 | | |
| 1 s | 0.161 | 0.117 | 773 | 0.52611 | 0.125 | 0.52731 |
| 3 s | 0.127 | 0.074 | 642 | 0.52619 | | |
| 10 s | 0.108 | 0.037 | 565 | 0.52636 | 0.089 | 0.52763 |
| **30 s** | 0.101 | 0.014 | 536 | 0.52629 | 0.085 | 0.52775 |
| never | 0.097 | 0 | 520 | 0.52671 | 0.083 | 0.52754 |

Traffic falls steeply up to about a thousand steps of waiting, and then hardly at all. Quality drifts the other way, by 0.06%
from 0.3 s to 30 s, which single runs cannot tell from noise. What counts is steps, not seconds, and a trainer with a real model takes
10 or 20 a second. For it, 30 s is the 3 s or 5 s of this table, still on the slope. So 30 s stays: much less costs traffic, and much
more only adds to what a dead worker takes with it. These runs are too short to show what minutes would save on a mature table.

## A hand, not timers

The plan was a deadline for each row, dithered by a hash. That needs a time in every entry and a queue in which most items are
stale, because hot rows are pushed long before they are due. It would also be silent for the first half of `max_age` and then set in
on all workers together. It was not built.

Instead a hand goes round the slots once in 7/8 of `max_age`, and sends whatever is buffered where it passes. It needs one bit a
row and moves evenly from the first step. A gradient then waits for half a turn on average, not three quarters, but by calculation
that costs little: for a row used once a turn, 0.63 pushes a turn against 0.57, and nothing for rows used much more or less often.

**My first hand moved by whole words of the bitmap, in order.** The 5,000 rows of a small cache all lay in the first 4% of the turn, and
4,936 of them went out in one second. A test caught it. The hand now takes every 2,048th slot (510d729).
