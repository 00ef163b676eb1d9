# After a save, a rank that had not stepped a table wrote over a load that had shut out its host

**How it showed.** Suspected by the developer of [the fix for idle hosts](idle-host-writes-over-a-load.md), and shown by another. One of a host's two ranks trained a small table, and both saved.
Another process loaded a state dict, and the other rank's first gradient landed on its rows.

**The cause.** Ranks that share a cache have its date. A save gives them a new cache, and only a rank that has stepped the table could tell it the date.

**The fix.** At a save, the other ranks keep the old cache's date too. As for idle hosts, it counts from their first gradient. A table that no rank of the host has stepped gets none.
[A wider rule](idle-trainer-forgets-its-jobs-dates.md) has since taken the place of this one, and of its cost.

**What it cost.** One more meeting of the ranks in a save, and one call to a shard for each such table, once.

**The test.** `test_so_is_a_rank_of_the_same_host_also_after_a_save` in `tests/pytorch/test_shutting_out.py`.
