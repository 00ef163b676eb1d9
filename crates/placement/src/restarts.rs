//! Which shards wait for a server that is restarting, so that a rolling restart copies no rows.
//!
//! The server's shards fail over at once, as for any loss, so writes go on. Only the copy of the rows waits. If the
//! server comes back, it joins as a learner, and takes the log that it missed. None of this is needed for safety: its
//! log is compared with the primary's like any follower's, and its rows are replaced if they prove old or damaged.
//!
//! A machine that is being taken away stops its server in the same way, and never returns. So the wait for a silent
//! server is short unless the shard still has two whole copies, and a server that crashes on its way back is not waited for
//! again. `journal/design/restarts-copy-no-rows.md` has the numbers.

use embank_planted::planted;
use embank_rows::ShardId;

use crate::map::ClusterMap;
use crate::monitor::Monitor;

/// For how many failure timeouts a server that was asked to stop may be silent, if the shard has one other whole copy.
const SILENCE_BESIDE_ONE_COPY: u32 = 10;
/// The same, if it has two.
const SILENCE_BESIDE_TWO_COPIES: u32 = 60;

/// The value of [`Placement::awaits_return`](crate::Placement::awaits_return) for `shard`.
pub(crate) fn awaits_return(map: &ClusterMap, monitor: &Monitor, shard: ShardId) -> bool {
    planted!(Bug::CopiesDuringRestart, return false);
    let placement = map.placement(shard);
    let Some(pair) = placement.newest() else { return false };
    let Some((backup, log)) = pair.backup.zip(monitor.replica(pair.primary, shard)) else { return false };
    let (stay, timeouts) = match placement.has_had_two_copies() {
        false => (pair.without(backup), SILENCE_BESIDE_ONE_COPY),
        true => (pair, SILENCE_BESIDE_TWO_COPIES),
    };
    let is_short = !placement.has_had_two_copies() || map.lacks_third(placement);
    // A server that is back becomes the learner once the epoch is active, and a third holder once the backup is ready.
    // One that could be the learner by now, and is not, is of no use.
    let is_back = || {
        let is_too_early = placement.forming.is_some() || !monitor.last_lacked_rows(backup, shard);
        is_too_early
            && placement.learner.is_none()
            && monitor
                .former_holder(map, shard, log, pair)
                .is_some_and(|it| !monitor.has_failed_to_return(it))
    };
    is_short
        && pair.third.is_none()
        && (monitor.is_restarting_with_rows(map, shard, (log, stay), timeouts) || is_back())
}
