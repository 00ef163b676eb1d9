# `resume` left out the steps that its own process held

**How it showed.** One process saved, took 20 steps, and called `resume(tables="skip ahead")`, as a script that catches an error might. `steps_ahead` was 0.
After a drain, a second call gave 22. So the script would have trained the rows on those 20 batches twice.

**The cause.** The count compares the servers' moments with the save's, and a solo cache holds steps back. After a crash those steps are gone, but here they were delivered later.
The test passed for a module that was built from a table, and for two hosts. It failed for a converted table on one host.

**The fix.** Each rank first flushes the tables that have pending updates. A restarted job has none, and pays nothing.

**A second fault.** The result is a dictionary of the save's plain values. With none, it was false, so the manual's own `if saved:` took a resumed job for a new one. It is now always true.

**The test** of both is `tests/pytorch/test_resuming_in_one_process.py`.
