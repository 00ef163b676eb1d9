//! Where shards went on from their disks, so that word of later progress still counts if it comes too late.
//!
//! Two old disks pass for sound while nobody who knows better is heard. But a [witness](crate::marks) may return
//! afterwards, or a standby coordinator may have outlived the leader. The old rows have been served by then, so all that
//! is left is to say so: a new history begins, as after an accepted loss.
//!
//! A mark counts here only if it would have kept the shard down, had it come in time. So it raises no false alarm.

use embank_rows::ShardId;

use crate::map::{ClusterMap, ColdStart, Member};
use crate::marks::CommitMark;
use crate::monitor::Monitor;

/// How many the map remembers. Each takes about 60 bytes.
const MAX_COLD_STARTS: usize = 256;

/// Call it before `primary` is given the next epoch of `shard`. It notes that, if only its disk made it eligible.
pub(crate) fn note(map: &mut ClusterMap, monitor: &Monitor, shard: ShardId, primary: Member) {
    let (placement, history) = (map.placement(shard), map.catalog.history);
    let (Some(ended), Some(log)) = (placement.active, monitor.replica(primary, shard)) else { return };
    let is_chosen_already = placement.forming.is_some_and(|pair| pair.primary == primary);
    if is_chosen_already || ended.members().any(|it| it == primary) || log.tip.epoch > ended.epoch {
        return;
    }
    map.cold_starts.retain(|it| it.history == history && (it.shard, it.ended) != (shard, ended));
    map.cold_starts.insert(0, ColdStart { shard, ended, tip: log.tip, history, lost_through: None });
    // Known losses stay.
    map.cold_starts.sort_by_key(|it| it.lost_through.is_none());
    map.cold_starts.truncate(MAX_COLD_STARTS);
}

/// The map with a new history, if some shard is now known to have gone on from old disks.
pub(crate) fn own_up(map: &ClusterMap, monitor: &Monitor) -> Option<ClusterMap> {
    // Nearly all marks are of the active epochs.
    let is_late = |mark: &&CommitMark| {
        let active = map.shards.get(mark.shard.0 as usize).and_then(|placement| placement.active);
        active.is_some_and(|active| mark.committed.epoch < active.epoch)
    };
    let late = Vec::from_iter(monitor.reports().flat_map(|report| &report.marks).filter(is_late));
    let history = map.catalog.history.next();
    let refuted = |start: &ColdStart| {
        let marks = late.iter().copied().chain(monitor.last_word(start.shard));
        let last = marks.filter(|mark| mark.refutes(start, map)).map(|mark| mark.committed).max()?;
        Some(ColdStart { history, lost_through: Some(last.index), ..*start })
    };
    let lost = Vec::from_iter(map.cold_starts.iter().filter_map(refuted));
    if lost.is_empty() {
        return None;
    }
    let mut next = map.clone();
    for start in &lost {
        next.give_up(start.shard, start.tip, start.ended.epoch.next());
    }
    next.begin_history_after_loss();
    next.cold_starts.splice(..0, lost);
    Some(next)
}
