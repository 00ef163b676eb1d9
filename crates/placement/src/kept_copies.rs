//! The cluster never gives up a copy by itself. Only a failure or an operator takes one away.
//!
//! A slow disk, a slow link and a full disk are no failures. Such a holder stays, and commits wait for it, until a
//! [learner](crate::balance) has all that it has. A holder whose log cannot be written at all has failed.
//!
//! While a backup has no rows, the second copy is its log together with the rows of a former holder. So both holders keep
//! that log for as long as such a server may come back, even if a full disk then refuses writes.

use embank_rows::ShardId;
use embank_wire::ServerId;

use crate::map::{ClusterMap, Member, Pair, Placement};
use crate::monitor::Monitor;
use crate::report::{ReplicaReport, RowsHeld};

/// The holders of `shard` that no decision may drop before another has the rows. `map` says which servers run.
pub(crate) fn sound_holders(
    map: &ClusterMap,
    monitor: &Monitor,
    shard: ShardId,
    placement: &Placement,
) -> Vec<Member> {
    let Some((active, newest)) = placement.active.zip(placement.newest()) else { return Vec::new() };
    let is_cut_off = |holder: Member| match holder == newest.primary {
        true => newest.followers().any(|it| monitor.is_link_broken(holder, it)),
        false => monitor.is_link_broken(newest.primary, holder),
    };
    let has_rows = |it: &ReplicaReport| it.rows != RowsHeld::Missing && !it.has_unreadable_rows;
    let is_sound = |&holder: &Member| {
        active.members().any(|it| it == holder)
            && map.is_running(holder)
            && monitor.last_replica(holder, shard).is_some_and(has_rows)
            && !monitor.is_failing(holder)
            && !monitor.waits_for_room(holder)
            && !is_cut_off(holder)
    };
    newest.members().filter(is_sound).collect()
}

/// Sets [`Placement::keeps_log`] for every shard.
pub(crate) fn review_logs(map: &mut ClusterMap, monitor: &Monitor) {
    for shard in (0..map.settings.shards).map(ShardId) {
        map.shards[shard.0 as usize].keeps_log =
            !map.placement(shard).fully_replicated && log_claimants(map, monitor, shard).next().is_some();
    }
}

/// The servers that are no holders of `shard`, and have rows to go with its backup's log or may come back with some.
pub(crate) fn log_claimants<'a>(
    map: &'a ClusterMap,
    monitor: &'a Monitor,
    shard: ShardId,
) -> impl Iterator<Item = ServerId> + 'a {
    let pair = map.placement(shard).newest();
    let log = pair.and_then(|pair| monitor.replica(pair.backup?, shard));
    let fits = move |kept: &ReplicaReport| log.is_none_or(|log| kept.has_rows_for(log, map));
    map.servers.iter().filter_map(move |(&server, entry)| {
        let other = Member { server, incarnation: entry.incarnation };
        let may_have_rows =
            monitor.report(other).is_none() || monitor.replica(other, shard).is_some_and(fits);
        (may_have_rows && !entry.forgotten && pair?.members().all(|it| it.server != server)).then_some(server)
    })
}

/// Panics if `next` leaves a shard with its rows on fewer machines than its sound holders were on in `before`, and than
/// it is to have.
pub(crate) fn check(before: &ClusterMap, next: &ClusterMap, monitor: &Monitor) {
    for ((shard, was), is) in before.placements().zip(&next.shards).filter(|((_, was), is)| was != is) {
        let Some(pair) = is.newest() else { continue };
        let mut sound = sound_holders(next, monitor, shard, was);
        // A broken link between two followers matters once either has to lead.
        sound.retain(|&it| !monitor.is_link_broken(pair.primary, it));
        let had = next.count_machines(sound.iter().map(|it| it.server)).min(next.settings.holders());
        let log = monitor.replica(pair.primary, shard);
        let has_rows = |member: &Member| {
            let fits =
                |(copy, log): (&ReplicaReport, _)| copy.tip.index.0 > 0 && copy.has_rows_for(log, next);
            // Its own report may be older than its primary's word that it has caught up.
            let has_caught_up = was.learner.is_some_and(|it| it.member == *member && it.is_awaited);
            sound.contains(member)
                || has_caught_up
                || monitor.replica(*member, shard).zip(log).is_some_and(fits)
        };
        let has = next.count_machines(Pair::members(&pair).filter(has_rows).map(|it| it.server));
        assert!(has >= had, "spent: shard {shard} goes from {had} sound copies to {has}: {was:?} to {is:?}");
    }
}
