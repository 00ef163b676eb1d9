# Rows that Python keeps

The PyTorch layer keeps rows in two places: a small table's snapshot during an evaluation, and the rows of a model's later modules, which its first one fetches.
Neither obeyed `max_read_delay`. The rule is now that a kept row is dated when it is asked for, and checked when it is served.

## Dating by the call is not enough

A lookup is served on news that may be almost a whole delay old. Keeping its rows for another delay would double the bound.
So each lookup returns the time of the oldest news that its rows were checked against, and the layer counts from there. Like the cache, it takes 15/16 of the delay, for a clock that runs slow.

## Timing must change no bit

| Option | Why it lost or won |
|---|---|
| Drop old rows, and let the module fetch and gather by itself | It then gets an autograd node of its own. With three uses of a table, a pause would change the order in which gradients are added up |
| Fetch the whole group again | With a short delay every module would fetch for all, which is quadratic |
| Look up only that call again, and keep its output if the rows are the same | Chosen. They differ only after another's write or a removal, which are not repeatable anyway |

A second lookup took a place among the trainer's recent batches, and so could push another out of the cache. A batch that a job repeats in its step now takes none.

With a delay of 0 nothing is fetched together, since the check belongs to each call.
