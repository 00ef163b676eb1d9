//! The creation of a cluster, which only an operator asks for.
//!
//! A store that has lost its map, with empty servers around it, looks just like a new cluster. So a coordinator never
//! decides that it has one: its map stays blank, and gives way to any that a server brings.

use embank_wire::{Cause, ClusterId, Error};

use crate::map::{ClusterMap, Member};
use crate::monitor::{Dial, Monitor};

/// Places every shard of `cluster`, unless an earlier copy of the call has.
pub(crate) fn init(map: &mut ClusterMap, monitor: &Monitor, cluster: ClusterId) -> Result<(), Error> {
    if map.cluster != cluster {
        return Err(Cause::Other("the coordinator has another map by now: see `embank status`".into()).into());
    }
    if map.is_blank() {
        let servers = first_servers(map, monitor)?;
        place_shards(map, &servers);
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
    if map.settings.min_copies > 1
        && !servers.iter().any(|other| map.are_apart(servers[0].server, other.server))
    {
        return Err(Error::unavailable(
            "shards need servers on two machines: start more, or name them apart with --machine",
        ));
    }
    Ok(servers)
}

fn place_shards(map: &mut ClusterMap, servers: &[Member]) {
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
}
