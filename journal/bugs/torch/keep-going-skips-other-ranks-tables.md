# `resume(tables="keep going")` checked only the tables that rank 0 loaded

**How it showed.** Found by an independent tester of the clients. Each rank had a table of its own. Rank 1's had been dropped or overwritten since the save, or was not in it. `resume` paired the trained dense weights with those rows, with no error.
So it did for an object that loads only the keys that it had listed before `resume`.

**The cause.** The check ran from `set_extra_state`, on rank 0, whose state dicts are the only ones saved. Any table that such a load did not reach went unchecked.

**The fix.** A save keeps a fingerprint of every rank's tables, under the new key `rows` of `dense.pt`. After the loads rank 0 checks each table that none has checked or was told to accept.
It leaves out a frozen table of its own that an object did not load, since that may be a teacher which is made anew each time.
At first only four fixed ids were sampled, and a second tester found that this refused the very rows after a restore on a new cluster. Each rank now names ids that it uses.

**What it cost.** A save reads a few dozen rows and the counts of each table once more. With the other fixes to saves, one of 400 tables took 12 s in place of 5.5. An earlier save has no such key, and is checked as before.

**The tests.** The first four in `tests/pytorch/test_resuming_parts.py`.
