# A load ends in a generation under which it has written nothing

## The problem

On a crowded machine, `test_a_load_amid_a_trainers_arrival_counts_on_all_shards_or_none` once found rows of 60 and of 62, after a load of 60 and a step that adds 2. No trainer was told.

A load announces a generation, enforces it, reads the rows and writes those that differ. Whoever begins to train after the announcement takes that generation, on purpose, so that a loader that dies half-way shuts no later trainer out.
But such a trainer then passes the fence *while the load is still writing*. Its first step is written over on the shards that the load has yet to reach, and stays on the others.

My first guess was the one of [the earlier bug](../bugs/torch/load-amid-an-arrival.md): that the shards disagreed on the job's generation. They cannot, since a host proposes one number to all of them, and a round takes the highest.
Stopping the load between two shards' rows, and stepping there, gives the mixed rows. A step at an earlier stage after the announcement was wiped on all shards, and its trainer was not told either.

## The options

| Option | Why not |
|---|---|
| Announce only after the write | A loader that dies leaves an enforced generation that nobody can take |
| Have shards hold pushes back until the load is over | They would have to guess that a loader is dead, and trainers would wait for another job |
| Write the rows in the fence's own log entry | A load may have 256 MiB, and the step could still come between two shards' fences |
| Allow the outcome, since no step is promised to be atomic across shards | An acknowledged update is lost in silence, against promises 2 and 8 |
| **Fence again after the write** | Chosen. It needs no change of the protocol |

## The rule

After it has written any row, a load draws and enforces another generation. If the table has then had more updates than the load's own, it compares and writes again, and fences again.
So whoever holds the last generation began after the last write, and whoever holds an earlier one is shut out, with none of its steps left in the rows. Each repeat shuts out the trainers that caused it.
A load that finds a later one enforced stops, so that a loader that wakes from a pause cannot undo its successor.

It costs one more fence, and three counts of the table, in a load that changes rows. The rows are read again only after such a race.

## The tests

`tests/pytorch/test_loads_amid_first_steps.py` stops a load at each of eight stages, and takes the step at one and the drain at the same or a later one, for separate hosts, one shared cache and no job.
The test that found the bug is unchanged.

## The attack

A model that had not written it ran the gap that was left open: `reset_state()` had no second fence. A first step between its announcement and its last shard kept its rows and lost its optimizer state, and nobody was told.
A reset now counts the table's updates before and after, and repeats itself under a new generation if any landed, which shuts that trainer out. The count begins before the announcement,
since a step may land on one shard right after that, and on the others only when the reset is over. Unlike a load it needs no fence when nothing has landed, since a later step finds every shard reset.
The tests are in `tests/pytorch/test_resets_amid_first_steps.py`.
