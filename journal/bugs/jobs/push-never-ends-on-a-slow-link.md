# A push on a slow link started again for ever

**How it showed.** A push of 2 MB over 1 Mbit/s, which TCP carries in 17 s, was given up after 13 s and sent again from its beginning, without end.

**The cause.** Three timers took a push that was still crossing the link for a lost one. The connection was dialled again unless it reached 250 kB/s. The cache
queued a second copy behind the first after at most 32 s. And the shard closed a writer after two minutes without a whole request.

**The fix.** Progress renews all three. A silent connection asks the kernel every two seconds whether the server has acknowledged more bytes while others are on
their way (`crates/link/src/progress.rs`). If so it stays, and tells the cache. A server that has been receiving one frame for ten seconds tells its shards that
the writers of that connection are alive.

**What it cost.** A second descriptor for each of a host's connections to a server. Other systems than Linux have only the old allowance.

**The tests.** `test_a_push_that_is_crossing_a_slow_link_is_not_started_again` in `tests/client/test_silent_server.py`,
`a_push_that_is_still_crossing_its_link_is_not_sent_again` in `crates/cache/tests/cache/outages.rs`, and
`a_writer_does_not_expire_while_a_frame_is_arriving_on_its_connection` in `crates/replica/tests/rounds/sizes.rs`.

**A sibling: many shards behind one link.** Each shard's push is a frame of its own. So replies kept coming, and no frame was slow, and neither end saw a slow
link. The later shards' pushes were sent again while they waited to leave, and nothing kept their writers alive. 2 MB for 24 shards at 110 kbit/s took 326 s and
twice the bytes, where one shard took 161 s. Now a connection also tells the cache whenever the kernel has bytes that it has not sent, and a server adds up the
time within frames over all of a connection's. It takes 161 s. The tests are `test_pushes_that_wait_behind_other_shards_on_a_slow_link_are_not_sent_again` and,
for the server's sum alone, `short_frames_without_a_pause_are_as_slow_as_one_long_frame` in `crates/node/src/server/buffers.rs`.
