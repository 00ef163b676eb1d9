# A host that had not yet stepped a table wrote over a load that had shut out the rest of its job

**How it showed.** Found by an independent tester of the PyTorch layer. One host of a synchronous job trained a small table, and the other had no gradient for it. Another process loaded a state dict.
The first host was shut out, but the second's gradients landed on the loaded rows, with no error. Ranks under a process group did the same.

**The cause.** A host dated its training of a table by its own first gradient for it, which came after the load.

**The fix.** In a synchronous job of several hosts, a step also dates the optimizer's small tables for which this host has no gradient, unless they are frozen or no other rank has them.
That date counts from the host's first gradient on, which is refused if a load has come since. A job that never steps the table saves as before.
In the first two steps of a declared job [the hosts' arrivals](paused-first-step-writes-over-a-load.md#declared-synchronous-jobs-of-several-hosts) do this.

**What it cost.** One call to shard 0 for each such table, once. A host cannot tell whether another had a gradient. So if no host had one, and another process loads a table that the job's optimizer could have trained,
the job is shut out of that table too. The error says how to go on. Hosts that run freely are still workers of their own, and trainers that share a cache have that cache's date. No format has changed.

**The tests.** `test_a_host_is_shut_out_of_a_table_that_only_another_host_of_its_job_has_trained` and the two after it in `tests/pytorch/test_shutting_out.py`.
