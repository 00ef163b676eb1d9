# A test's rank could abort as it exited

**How it showed.** `test_ranks_load_a_shared_table_beside_a_rank_that_shares_none` failed once in about 90 runs, on a busy machine with PyTorch 2.6, after all ranks had saved the right results.
Its author found that. The output was lost, so what follows is a real fault with that symptom, but is not proven to be the cause of that failure.

**The cause.** A thread of gloo's frees a collective's tensors after the call has returned, and takes the GIL to do so. If Python is exiting by then, the process dies of SIGABRT: "terminate called without an active exception".
`destroy_process_group()` does not end those threads in a process that made its first optimizer after the group, since PyTorch then imports modules that keep the group.
It needs no embank: with gloo's threads under `SCHED_IDLE`, 16 of 60 ranks of plain PyTorch aborted after a gather and a barrier. With 0.2 s between the two, none of 18 did.

**What failed.** Letting the group really be destroyed. Ranks then hung instead, as they would if the destructor held the GIL while it waited for such a thread.

**The fix.** After its last barrier, each rank of `on_ranks` waits until no other thread is runnable (`tests/pytorch/ranks.py`). It then exits as before, and every check stays.

**What it cost.** 10 ms for each rank. The product is unchanged.

**The test.** None forces it, since that takes starving a thread. The experiment above, repeated with the wait, had no abort in 66 ranks.
