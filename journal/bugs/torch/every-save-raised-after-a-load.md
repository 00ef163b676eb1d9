# After a load every `save` raised, even with a new optimizer

**How it showed.** Found by an independent tester of [the fix that caused it](idle-rank-writes-over-a-load-after-a-save.md). Two ranks of a host trained a table through `embank.torch.Embedding`, and saved. Another process, which had it as a small converted table, loaded it.
Each later `save` raised `Conflict`, however many optimizers the ranks made.

**The cause.** A save kept dates for all tables, but a new optimizer forgets only those of small converted ones.

**The fix.** [The optimizer notes which tables need dates](idle-trainer-forgets-its-jobs-dates.md), so they are the same ones. It cost nothing.

**The test.** `test_ranks_save_after_a_load_and_a_new_optimizer_also_if_their_module_is_not_converted` in `tests/pytorch/test_shutting_out.py`.
