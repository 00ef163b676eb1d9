# Word of old disks was ignored if it came late

**How it showed.** By reading [the fix for old disks](old-disks-hide-more-than-a-minute.md), whose author listed both cases, and then in the simulator and on real processes.
Both holders came back with disks from an outage, and the shard served. A witness that returned afterwards knew better, or a standby coordinator that had outlived the leader did. Nobody was told.

**The cause.** A mark was compared only with the shard's latest position, and a later epoch is beyond every mark. A standby's knowledge counted only if it led.

**The fix.** When a shard goes on from a disk, the map notes the pair that had ended and where that disk's log ended (`placement/src/cold_starts.rs`). A witness goes on reporting a mark of that pair which is beyond it.
Every coordinator also keeps what a holder last reported before it restarted. Whichever coordinator finds such a mark, leader or not, starts a new history, as an accepted loss does.
Trainers get `HistoryChanged`, the status names the shard and the entries, and the right disks are set aside and not overwritten if they turn up.

The old rows are still served until then. For a witness that cannot be helped: until it returns, the run is that of a power failure. For a standby it is about a heartbeat.
The leader could wait for every standby, but the map does not list them, and a dead one would delay every restart.

**Why it raises no false alarm.** The mark passes the same test as one that comes in time, against the same log. Had it come in time, the shard would have stayed down.

**What it cost.** The map has a new field, of about 60 bytes for each such start and 15 KiB at most. It is empty until both holders of a shard restart.

**What stays.** The map remembers the last 256 such starts, so in a cluster of more shards only some. It forgets them at a restore or an accepted loss, after which the alarm could be about updates that were given up on purpose.
A loss that is known by then [keeps its warning](way-back-from-old-disks-left-shards-behind.md) through the accepted loss of another shard.

**The tests.** `a_witness_that_returns_late_reports_old_disks_and_no_sound_ones` and `a_standby_that_outlived_the_leader_reports_old_disks_and_no_sound_ones` in `testing/sim/tests/scenarios.rs`.
On real processes, `test_a_witness_that_returns_after_the_shard_has_gone_on_reports_the_loss` in `tests/cluster/test_lost_map.py`.
