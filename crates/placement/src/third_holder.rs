//! Who a shard's third holder is, in a cluster that tolerates the loss of two machines.
//!
//! One rule keeps this apart from the pair's own troubles: a third holder always has the rows. A repair chooses the pair
//! as if there were no third, and keeps a further holder unless that one has failed. Otherwise the shard goes on with two,
//! and a learner joins as the third once it is whole. The same learners give a running cluster its first third holders.
//!
//! A holder changes between a full copy and an archive in place, by freeing its memory or by loading its files. So an archive
//! that takes over as the backup costs no copy, and neither does a change of the cluster's setting.

use std::cell::OnceCell;

use embank_rows::ShardId;
use embank_wire::ThirdRole;

use crate::free_space::FreeSpace;
use crate::kept_copies;
use crate::map::{ClusterMap, Learner, Member, Pair, Placement, Third};
use crate::monitor::Monitor;
use crate::report::{ReplicaReport, RowsHeld};

pub(crate) const NEEDS_THREE_MACHINES: &str = "to tolerate two losses, shards need servers on three machines: start more, or name them apart with --machine";

/// The holder of `current` that stays on beside the pair `next`, if one is fit to. It may have restarted.
pub(crate) fn beside(
    map: &ClusterMap,
    monitor: &Monitor,
    space: &FreeSpace<'_>,
    shard: ShardId,
    current: Pair,
    next: Pair,
) -> Option<Third> {
    let third = current.third.filter(|_| next.backup.is_some())?;
    let log = monitor.replica(next.primary, shard);
    let is_same_pair = (next.primary, next.backup) == (current.primary, current.backup);
    let has_rows = |member: Member| {
        let copy = monitor.replica(member, shard);
        if current.members().any(|it| it == member) {
            // A report from before this epoch may be from when it was still a learner.
            copy.is_none_or(|copy| copy.rows != RowsHeld::Missing || copy.epoch < current.epoch)
        } else {
            copy.zip(log).is_some_and(|(copy, log)| copy.tip.index.0 > 0 && copy.has_rows_for(log, map))
        }
    };
    let is_same_epoch = is_same_pair && map.placement(shard).is_settled();
    let is_fit = |&member: &Member| {
        let pair_is_failing = next.members().any(|it| monitor.is_failing(it));
        map.is_running(member)
            && map.is_apart_from(member, next.members())
            && has_rows(member)
            && !monitor.is_link_broken(next.primary, member)
            // When the whole cluster is being stopped, all three copies must stay whole.
            && (pair_is_failing || !monitor.is_failing(member))
            // A log that waits for room does not take a new epoch's first entry.
            && ((is_same_epoch && member == third.member) || !monitor.waits_for_room(member))
    };
    let runs = current.members().map(|it| Member { incarnation: map.servers[&it.server].incarnation, ..it });
    let sound = || kept_copies::sound_holders(map, monitor, shard, map.placement(shard));
    let is_better = |other, first| sound().contains(&other) && !sound().contains(&first);
    let member =
        runs.filter(is_fit).reduce(|first, other| if is_better(other, first) { other } else { first })?;
    let is_archive = match member.server == third.member.server {
        true => third.role == ThirdRole::Archive,
        false => monitor.is_archived(member, shard),
    };
    // Two damaged copies can heal from an archive only once it has loaded its rows.
    let is_needed =
        next.members().all(|it| monitor.replica(it, shard).is_some_and(|it| it.has_unreadable_rows))
            && space.has_room(map, shard, member);
    Some(Third { member, role: if is_archive && !is_needed { ThirdRole::Archive } else { ThirdRole::Copy } })
}

/// The pair of a shard that is ready to be given a third holder. The backup's rows come first.
pub(crate) fn pair_awaiting(map: &ClusterMap, placement: &Placement) -> Option<Pair> {
    placement.active.filter(|_| map.lacks_third(placement) && placement.has_had_two_copies())
}

/// A former holder that can be the third again, if it is sent the log that it missed. It takes the place of a learner
/// that has no rows yet. One that had a full copy returns with it, and the archive that stood in then frees its rows again.
///
/// An archive without the memory for its rows stays one. If it lacks the disk for its next base too, it returns only
/// where no other server could take its place.
pub(crate) fn recall(
    map: &ClusterMap,
    monitor: &Monitor,
    space: &FreeSpace<'_>,
    shard: ShardId,
) -> Option<Learner> {
    let placement = map.placement(shard);
    let pair = pair_awaiting(map, placement)?;
    if monitor.has_useful_learner(shard, placement) {
        return None;
    }
    let log = monitor.replica(pair.primary, shard)?;
    let member = monitor
        .former_holder(map, shard, log, pair)
        .filter(|&it| monitor.may_displace_learner(placement, it))?;
    let wants_archive = map.settings.third_holder? == ThirdRole::Archive;
    if (!wants_archive || !monitor.was_archived(member, shard)) && space.has_room(map, shard, member) {
        return Some(Learner::third(member, ThirdRole::Copy));
    }
    let has_other_place = || places(map, monitor, space, shard, pair).any(|it| is_well(monitor, it));
    let is_due =
        space.has_room_for_next_base(shard, member) || (placement.learner.is_none() && !has_other_place());
    is_due.then(|| Learner::third(member, ThirdRole::Archive))
}

/// Whether a `copy` on a `member` that the map does not name should stay, because its shard lacks a third holder.
///
/// Rows on a third machine may be the quickest way to one, so they stay until another server has taken that place. But if
/// no other can, and they fill their disk, only their going lets the server take writes or a third copy again.
/// A log without rows stays only with part of a copy that may go on.
pub(crate) fn keeps_copy<'a>(
    map: &ClusterMap,
    monitor: &'a Monitor,
    space: &OnceCell<FreeSpace<'a>>,
    member: Member,
    copy: &ReplicaReport,
) -> bool {
    let Some(pair) = pair_awaiting(map, map.placement(copy.shard)) else { return false };
    let has_other_place = || {
        let space = space.get_or_init(|| FreeSpace::of(map, monitor));
        places(map, monitor, space, copy.shard, pair).any(|it| is_well(monitor, it))
    };
    let is_useful = match copy.rows {
        RowsHeld::Missing => {
            monitor.interrupted_copy(copy.shard, pair) == Some(member) && !monitor.is_disk_full(member)
        }
        _ => !monitor.stays_full(member) || has_other_place(),
    };
    is_useful && map.is_apart_from(member, pair.members())
}

/// The shards that wait for a third holder, and that no server could take.
pub(crate) fn shards_without_place(map: &ClusterMap, monitor: &Monitor) -> Vec<ShardId> {
    let space = FreeSpace::of(map, monitor);
    let is_stuck = |&(shard, placement): &(ShardId, &Placement)| {
        pair_awaiting(map, placement)
            .is_some_and(|pair| places(map, monitor, &space, shard, pair).next().is_none())
    };
    map.placements().filter(is_stuck).map(|(shard, _)| shard).collect()
}

/// The servers that could hold `shard` beside this `pair`.
fn places(
    map: &ClusterMap,
    monitor: &Monitor,
    space: &FreeSpace<'_>,
    shard: ShardId,
    pair: Pair,
) -> impl Iterator<Item = Member> {
    monitor.reports().map(|report| report.member).filter(move |&member| {
        map.is_running(member)
            && !map.servers[&member.server].drained
            && !monitor.keeps_overflowing(member)
            && map.is_apart_from(member, pair.members())
            && space.has_room_in_role(
                map,
                shard,
                member,
                map.settings.third_holder == Some(ThirdRole::Archive),
            )
    })
}

fn is_well(monitor: &Monitor, member: Member) -> bool {
    !monitor.is_unfit(member) && !monitor.is_slow(member)
}
