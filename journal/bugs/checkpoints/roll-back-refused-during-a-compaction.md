# A roll-back was refused during a compaction

**Found by** a model that tested restores by hidden twin.

**How it showed.** With rows on disk and a disk sized by the guide, a roll-back right after training raised `Full`. A repeat 15 s later worked.

**Cause.** The check gave up once the free disk had not grown for 2 s. A compaction takes room for about 4 s before it frees more.

**Fix.** It gives up on the disk after 15 s without a gain. That alone still failed one run of five, so a replica that is short of disk now also flushes when a restore begins, to let its log go.

**Cost.** A disk that is really too small is reported after 15 s.

**Test.** `a_restore_waits_out_compactions_but_not_a_disk_that_stays_full`, in `crates/admin/src/room.rs`, replays a server's recorded figures.
`the_log_gives_its_room_to_a_restore_if_the_disk_is_short_of_it` is in `crates/replica/tests/pair.rs`.
