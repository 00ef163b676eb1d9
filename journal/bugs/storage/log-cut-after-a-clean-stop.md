# A log that was cut in half after a clean stop opened in silence

**How it showed.** The log of an `embank.local(path)` was cut short, as by a copy that was interrupted. The folder opened with 2,000 of 5,000 updates, and no error.

**The cause.** A log that ends early looks like one that a power cut has torn. With two copies the other one exposes that. With one, nothing did.

**The fix.** A clean stop writes the log's last position to a file, `tip`. A log that ends before it is damaged: it is copied anew from the other server, or else its shard stays
down, and the server's log says what to do. The next start removes the file, since the log may then be truncated. After a crash there is no such file, and no such check.

The check comes before the start writes anything. At first it came after, and a start with no log at all made an empty one, which then spoiled the log that was put back.

**What it cost.** Two more syncs for each replica at a clean stop, and one at the next start.

**The test.** `no_record_is_cut_off_in_silence_after_a_clean_stop` in `crates/store/tests/recovery.rs`, and
`test_a_log_that_was_cut_short_after_a_clean_stop_is_not_served` in `tests/cluster/test_power_cuts.py`.
