# A rank that had had no data under `Join` wrote over a load

**How it showed.** Suspected by the developer of [the fix for idle hosts](idle-host-writes-over-a-load.md), and shown by another. One of two hosts had no batch under `Join`. Another process then loaded a state dict, and that host's first gradient landed on its rows.

**The cause.** The empty steps under `Join` bypass the optimizer, which dates the tables that other hosts may be training.

**The fix.** The hook dates them too.

**What it cost.** What that fix costs any other rank.

**The test.** `test_and_one_that_has_had_no_data_under_join` in `tests/pytorch/test_shutting_out.py`.
