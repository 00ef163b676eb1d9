# A follower exited when its folder was away for a few seconds

Found by an independent tester of the operator's tools.

**How it showed.** `export --follow` exited when its disk was full during one delta, or when S3 answered 503 for four seconds. Its readers then went stale with no error.

**The cause.** Only the cluster's outages were waited out.

**The fix.** Once it has written an export, a follower also waits out a location that cannot be read or written (`crates/admin/src/export.rs`). Before that it exits, since the URL or the rights are probably wrong.
An index whose write failed may appear all the same, and even later. A follower that then finds that number taken carries on from it, as a restarted one would.

**What it cost.** A follower whose rights are taken away warns in every round, and no longer exits. A coordinator's refusal, as with a wrong certificate, still ends it.

**The test.** `test_a_follower_waits_out_an_outage_of_s3` in `tests/checkpoints/test_s3_faults.py`, with an index that is lost, stored without an answer, or stored late.
