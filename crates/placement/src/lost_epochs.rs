//! Puts back into the map an epoch that only logs remember.
//!
//! A failover does not wait for servers to save its map. If the power goes just then, and the store's copy is lost,
//! the newest map that is left names an earlier pair. Nobody is eligible under it.
//!
//! Once every server has reported or is forgotten, the two best logs are taken for that epoch's holders.

use embank_rows::ShardId;

use crate::map::{ClusterMap, Incarnation, Member, Pair, Placement};
use crate::monitor::{Monitor, is_replaced};

/// Takes the servers with the two best logs for the holders of such an epoch, both of which have restarted since.
///
/// That needs the word of every server, since any may have had a part in it or in a later one. None has a newer map,
/// so no run that took part is left. And the best log has all that was committed, as after any power cut.
/// A third holder is left out, and joins again as a learner. Returns whether there was such an epoch.
pub(crate) fn recall(map: &mut ClusterMap, monitor: &Monitor) -> bool {
    let is_unknown = |map: &ClusterMap, shard, epoch| map.placement(shard).epoch() < epoch;
    let replicas = monitor.reports().flat_map(|report| &report.replicas);
    let shards: Vec<ShardId> =
        replicas.filter(|it| is_unknown(map, it.shard, it.tip.epoch)).map(|it| it.shard).collect();
    let is_heard = |server| monitor.reports().any(|report| report.member.server == server);
    if shards.is_empty()
        || map.is_blank()
        || !map
            .servers
            .iter()
            .all(|(&id, it)| it.forgotten || is_heard(id) || (it.drained && is_replaced(map, id, it)))
    {
        return false;
    }
    let mut has_recalled = false;
    for shard in shards {
        let tip = |member| monitor.replica(member, shard).map(|it| it.tip).unwrap_or_default();
        let mut members: Vec<Member> = monitor.reports().map(|report| report.member).collect();
        members.sort_by_key(|&member| std::cmp::Reverse(tip(member)));
        let earlier_run = |it: &Member| Member { incarnation: Incarnation(!it.incarnation.0), ..*it };
        let (primary, backup) = (earlier_run(&members[0]), members.get(1).map(earlier_run));
        if backup.is_some() || map.settings.min_copies < 2 {
            let active = Some(Pair { epoch: tip(members[0]).epoch, primary, backup, third: None });
            map.shards[shard.0 as usize] = Placement { active, ..Placement::default() };
            has_recalled = true;
        }
    }
    has_recalled
}
