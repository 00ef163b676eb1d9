# A round that was refused for room landed for some hosts

**Found by** a review of 0.5.

**How it showed.** 32 hosts took one step that did not fit a server's memory. Most got `UpdatesLost`. The others' shares of that step were in the table afterwards.

**Cause.** Each host gave up by its own clock. The rest then had a round that could never be complete, and delivered their parts as plain pushes when they closed, which fitted.

**Fix.** No host gives a part up. When its time is over it marks its next attempt as the last. If that finds no room either, the round is set aside like one that is too large, and one entry closes all hosts' writers once all have come. A host that is closing waits for that verdict. The mark was first put in the round's tag, and the simulator rightly objected that a retry had changed.

**Cost.** The refusal waits for the slowest host. A host that cannot even open a writer on a full shard still gives up alone, and counts as missing for the others.

**Test.** `a_round_that_lacks_room_at_one_hosts_last_try_is_refused_for_good_to_all_however_late_they_come` in `crates/replica/tests/rounds/synchronous.rs`, and `a_host_neither_gives_up_a_part_that_lacks_room_nor_sends_it_alone_as_it_closes` in `crates/cache/tests/cache/rounds.rs`.
