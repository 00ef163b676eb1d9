//! Asks other nodes about a synchronous job whose hosts have all hung up on this one.
//!
//! A crash looks like that, and so does a proxy that is down in front of one server. Every primary has the job's rounds,
//! so another may know that its hosts live. So may a coordinator, to which they report. The rows whose updates they hold are then kept.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use embank_link::{Error, Link};
use embank_rows::ShardId;
use embank_wire::control::{Answer, Call};
use embank_wire::{JobId, Role, ServerId};
use tokio::time::{sleep, timeout};

use super::Server;
use super::hosted::HostedReplica;
use super::peers::dial;
use crate::messages::{Identity, PeerHello, Purpose};

/// Many of these pass before a job is taken for dead.
const INTERVAL: Duration = Duration::from_secs(10);
/// So many servers are asked each time, in turn.
const SERVERS_ASKED: usize = 3;

/// Runs until the server is gone.
pub(super) async fn keep_asking(server: Weak<Server>, coordinators: Vec<String>) {
    for turn in (0..).step_by(SERVERS_ASKED) {
        sleep(INTERVAL).await;
        let Some(server) = server.upgrade() else { return };
        let has_absent =
            |hosted: &Arc<HostedReplica>| hosted.drive(|it, _| !it.absent_jobs().is_empty()) == Some(true);
        let Some(map) = server.map().filter(|_| server.all_replicas().iter().any(has_absent)) else {
            continue;
        };
        for address in &coordinators {
            tokio::spawn(timeout(INTERVAL, ask_coordinator(server.clone(), address.clone())));
        }
        let primaries =
            BTreeSet::from_iter((0..map.shards.len() as u32).filter_map(|it| map.primary(ShardId(it))));
        let others = Vec::from_iter(
            map.servers.iter().filter(|(id, _)| primaries.contains(id) && **id != server.identity.server),
        );
        let first = (server.identity.server.0 as usize + turn) % others.len().max(1);
        for &(&to, entry) in others.iter().cycle().skip(first).take(others.len().min(SERVERS_ASKED)) {
            tokio::spawn(timeout(INTERVAL, ask(server.clone(), to, entry.contact.address.clone())));
        }
    }
}

async fn ask(server: Arc<Server>, to: ServerId, address: String) -> Result<(), Error> {
    let hello = PeerHello { to: Identity { server: to, ..server.identity }, purpose: Purpose::ListLiveJobs };
    let mut link = dial(&address, &server.security).await?;
    link.sender.send(&hello).await?;
    let jobs: Vec<JobId> = link.receiver.receive().await?;
    note_alive(&server, &jobs);
    Ok(())
}

async fn ask_coordinator(server: Arc<Server>, address: String) -> Result<(), Error> {
    let mut link = embank_link::connect(&address, &server.security, Role::Operator).await?;
    link.sender.send(&Call::Workers).await?;
    if let Answer::Workers(sum) = link.receiver.receive().await? {
        note_alive(&server, &sum.jobs);
    }
    Ok(())
}

fn note_alive(server: &Server, jobs: &[JobId]) {
    for hosted in server.all_replicas() {
        hosted.drive(|replica, now| replica.handle_jobs_alive(now, jobs));
    }
}

pub(super) async fn answer(server: &Server, mut link: Link) -> Result<(), Error> {
    let replicas = server.all_replicas();
    let jobs = replicas.iter().filter_map(|hosted| hosted.drive(|replica, now| replica.present_jobs(now)));
    let jobs = Vec::from_iter(BTreeSet::from_iter(jobs.flatten()));
    link.sender.send(&jobs).await?;
    Ok(())
}
