//! The creation of a cluster, which only an operator asks for.
//!
//! A store that has lost its map, with empty servers around it, looks just like a new cluster. So a coordinator never
//! decides that it has one: its map stays blank, and gives way to any that a server brings.

use embank_wire::{Cause, ClusterId, Error, ThirdRole};

use crate::map::{ClusterMap, Member, Pair, Third};
use crate::monitor::{Dial, Monitor};
use crate::third_holder::NEEDS_THREE_MACHINES;

/// Places every shard of `cluster`, unless an earlier copy of the call has.
pub(crate) fn init(
    map: &mut ClusterMap,
    monitor: &Monitor,
    cluster: ClusterId,
    third_holder: Option<ThirdRole>,
) -> Result<(), Error> {
    if map.cluster != cluster {
        return Err(Cause::Other("the coordinator has another map by now: see `embank status`".into()).into());
    }
    if map.is_blank() {
        map.settings.third_holder = third_holder;
        let servers = first_servers(map, monitor)?;
        let copies = place_shards(map, &servers);
        if let Some(role) = third_holder {
            place_thirds(map, monitor, &servers, copies, role);
        }
    }
    Ok(())
}

/// The servers that can take shards, if there are enough.
fn first_servers(map: &ClusterMap, monitor: &Monitor) -> Result<Vec<Member>, Error> {
    let joined = || monitor.reports().filter(|report| !report.leaving && map.is_running(report.member));
    let with = |dial| joined().filter(move |report| monitor.dial(report.member) == dial);
    let servers = Vec::from_iter(with(Dial::Reached).map(|report| report.member));
    let wanted = map.settings.initial_servers.max(1) as usize;
    if servers.len() < wanted {
        let mut why = format!(
            "{} of the {wanted} servers that the coordinator's --servers names are ready",
            servers.len()
        );
        for report in with(Dial::Failed) {
            why +=
                &format!("; server {} cannot be dialled at {}", report.member.server, report.contact.address);
        }
        return Err(Error::unavailable(why));
    }
    if map.settings.third_holder.is_some() && map.count_machines(servers.iter().map(|it| it.server)) < 3 {
        return Err(Error::unavailable(NEEDS_THREE_MACHINES));
    }
    if map.settings.min_copies > 1
        && !servers.iter().any(|other| map.are_apart(servers[0].server, other.server))
    {
        return Err(Error::unavailable(
            "shards need servers on two machines: start more, or name them apart with --machine",
        ));
    }
    Ok(servers)
}

/// Gives each shard a primary and a backup. Returns how many copies each server then has.
fn place_shards(map: &mut ClusterMap, servers: &[Member]) -> Vec<usize> {
    let (shards, count) = (map.shards.len(), servers.len());
    let mut copies: Vec<usize> = (0..count).map(|at| (at..shards).step_by(count).len()).collect();
    for shard in 0..shards {
        let primary = servers[shard % count];
        // Each round starts its search further on, so that a dead server's load falls on many.
        let backup = (0..count)
            .map(|step| (shard + shard / count % (count - 1).max(1) + 1 + step) % count)
            .filter(|&at| map.are_apart(primary.server, servers[at].server))
            .min_by_key(|&at| copies[at]);
        if let Some(at) = backup {
            copies[at] += 1;
        }
        map.shards[shard].form(primary, backup.map(|at| servers[at]));
    }
    copies
}

/// A server starts only if it has the open files for its share of two copies. So a shard may have to go without a third.
fn place_thirds(
    map: &mut ClusterMap,
    monitor: &Monitor,
    servers: &[Member],
    mut copies: Vec<usize>,
    role: ThirdRole,
) {
    let count = servers.len();
    let most_copies = |at: usize| monitor.report(servers[at]).and_then(|report| report.free.max_replicas);
    for shard in 0..map.shards.len() {
        let pair = map.shards[shard].forming.expect("every shard has just been placed");
        // The search goes backward from the primary, since that for the backup went forward.
        let third = (0..count)
            .map(|step| (shard + count - 1 - (shard / count + step) % count) % count)
            .filter(|&at| map.is_apart_from(servers[at], pair.members()))
            .filter(|&at| most_copies(at).is_none_or(|most| copies[at] < most as usize))
            .min_by_key(|&at| copies[at]);
        if let Some(at) = third {
            copies[at] += 1;
            map.shards[shard].forming =
                Some(Pair { third: Some(Third { member: servers[at], role }), ..pair });
        }
    }
}
