# Evaluation on several hosts lacks held gradients

Evaluation reads the servers, so it misses what the hosts' caches hold under leases. In [the case](../../tests/known_issues/cases/torch/evaluation_lacks_held_gradients.py),
a drain after 300 steps moves the outputs by 0.0028. The guide also promises that one rank may evaluate alone, and that evaluation does not change training.
Two fixes were built, each a few lines in `_fetch` of `torch/_lookup.py`. Both broke one of those promises, so the bug is open.

| Option | The case | What it breaks |
|---|---|---|
| The first lookup of an evaluation holds a `RollCall` for 1 s, and drains if all ranks come | No gap. With one rank 2 s late, 0.0028 again | A drain ends leases early, so both tests that evaluation changes no bit fail. The bits would also depend on timing |
| That lookup calls `refuse_stale_copy`, as a copy does | Raises | Every validation between steps raises, so the same two tests fail. A rank that evaluates alone cannot drain |
| Each host flushes before it reads | Not built | It brings none of the other hosts' gradients, and changes the bits |
| A preview of the drain | Not built | Nothing, but it is a new protocol |

Only the preview can keep all three promises. A shard would ask every host for its held gradients of the rows that are read, and step scratch copies in the order
of their leases. Hosts answer no requests today, no shard knows who caches what, and each batch of an evaluation would wait for all hosts.
