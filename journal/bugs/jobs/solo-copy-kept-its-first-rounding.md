# On a lossy wire a solo cache kept a row's first rounding error for ever

**How it showed.** Found by an independent tester of the clients. Rows that began as N(0, 1) and shrank in training were served 16% (`int8`) or 50% (`compact`) off the saved rows.
Training fitted the copies, so its loss looked fine, and the saved model kept the error.

**The cause.** A solo cache steps its own copy and never reads the row again. The copy keeps the error of its first read, which is 1% or 3% of the length that the row had then.

**The fix.** A rounded copy notes its length. Once a local step leaves it under four fifths of that, it expires, and the row is read again as `f32`. That copy has no error, so this happens once while a row stays in the cache.
Reading every kept row exactly would have cost the bytes also for rows that never shrink.

**What it cost.** A sum of squares in each local step on a rounded copy. A row that shrinks is pushed and read once more, and a lookup may wait for that. Jobs of several hosts, the `f32` wire and logs are untouched.

**The test.** `test_a_solo_copy_stays_near_a_row_that_shrinks` in `tests/client/test_compact_wire.py`.
