# An outage longer than `ttl` emptied shards

**How it showed.** One of two servers was down for longer than `ttl`. When it came back, every shard that the other had led was empty.

**The cause.** The primary logged all the time since its last tick, whether or not anything could be committed meanwhile.

**The fix.** `ServiceTime` adds up only the time between two turns in both of which the shard was open, had its lease, and had not waited two failure timeouts for a commit. A longer gap between
turns means that the process was stopped, and is left out too. An outage shows late, so the time just before it shows is taken back, and no tick is logged while another is not yet applied.

With a long `--failure-timeout`, a stalled disk or a stop of a server that has no backup could still count for minutes. So at most 2 s of any wait for a commit, or of any gap between turns, count.

A stop of a server that has no backup still counted in full if it was shorter than two failure timeouts, though the cluster takes a server for down after one, and a pair loses its lease by then.
The simulator's seed 7200080 of `late-retention` showed it with a stop of 1.96 s, and twenty stops of 1.05 s emptied a table whose `ttl` was 10 s. A gap between turns is now left out once it is longer than one failure timeout.

**The cost.** Each outage makes rows up to two failure timeouts younger. Up to about 2 s of it may still be counted, since so short a wait cannot be told from a busy machine.

**The tests.** `no_kind_of_outage_ages_rows`, `an_outage_that_is_shorter_...`, `stops_of_a_server_without_a_backup_...` and `the_time_in_which_a_disk_saves_nothing_...` in `crates/replica/tests/rounds/retention.rs`.
The simulator holds each shard's time to its true time in service, and catches the planted bug `outage-ages-rows`. `testing/sim/tests/storage.rs` pins that seed.

That seed also showed a gap in the checker, which did not see the last turn of a server that stops cleanly, and so took a short pause before it for an outage (`a_short_pause_before_a_clean_stop_...`).
It sees that turn now, and credits a break of up to 1.1 failure timeouts, where it used to credit 2.2.
