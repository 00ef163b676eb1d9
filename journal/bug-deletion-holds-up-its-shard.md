# A deletion that met a sweep held up every write of its shard

**How it showed.** `make chaos` refuted promise 9 with lookups and flushes that were seconds late. In a small case, one update of another table waited while 27,923 of 27,936 rows were evicted.

**The cause.** A deletion can be logged only when all of the log is applied, and other writes wait behind it. The sweep was asked first at every such moment, and logged its next batch.
So the deletion and all behind it waited for the whole sweep. Rounds that came fast enough starved it in the same way.

**The fix.** While a deletion waits for the log to drain, the sweep waits too, and the deletion is first when it has. The sweep and the rounds then have one turn before the log drains for the next deletion.

**What it cost.** A sweep pauses for one commit at each deletion.

**The tests.** `tests/cluster/test_deletion_in_a_sweep.py`, and `crates/replica/tests/rounds/turns.rs`.
