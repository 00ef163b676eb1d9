//! A server's connection to the coordinator: it joins, then reports and is sent every map.

use std::sync::{Arc, Weak};

use anyhow::{Result, bail, ensure};
use embank_link::Link;
use embank_placement::{Incarnation, Member};
use embank_wire::Cause;
use embank_wire::status::Usage;
use tokio::time::{Instant, sleep, timeout};

use super::Coordinator;
use super::map_sync::Failure;
use crate::host;
use crate::messages::{CoordinatorMessage, Identity, Join, Joined, ServerMessage};

/// A connection is closed after this many failure timeouts of silence, which frees its server's id.
const SILENCE_TIMEOUTS: u32 = 3;

/// A server id is used by one process at a time. Two would mean that a data folder was copied.
pub(super) struct Registration {
    incarnation: Incarnation,
    /// Alive while that process has a connection open.
    connections: Weak<()>,
    pub usage: Usage,
}

impl Registration {
    pub fn is_taken_by(&self, incarnation: Incarnation) -> bool {
        self.incarnation == incarnation && self.connections.strong_count() > 0
    }
}

pub(super) async fn serve_connection(coordinator: &Coordinator, mut link: Link) -> Result<()> {
    let silence_timeout = coordinator.map().settings.failure_timeout * SILENCE_TIMEOUTS;
    let join: Join = timeout(silence_timeout, link.receiver.receive()).await??;
    let (identity, _connection) = match admit(coordinator, &join).await {
        Ok(admitted) => admitted,
        Err(Failure::Unavailable(why)) => bail!(why),
        Err(Failure::Refused(why)) => {
            tracing::warn!(peer = %link.peer, %why, "refused a server");
            return Ok(link.sender.send(&CoordinatorMessage::Refused(why.to_string())).await?);
        }
    };
    link.sender
        .send(&CoordinatorMessage::Joined(Joined { identity, shards: coordinator.map().settings.shards }))
        .await?;

    let member = Member { server: identity.server, incarnation: join.incarnation };
    let mut maps = coordinator.map.subscribe();
    maps.mark_changed();
    let mut heard = Instant::now();
    loop {
        let message = tokio::select! {
            biased;
            _ = maps.changed() => CoordinatorMessage::Map(maps.borrow_and_update().clone()),
            received = tokio::time::timeout_at(heard + silence_timeout, link.receiver.receive()) => {
                let (report, usage) = match received?? {
                    ServerMessage::Heartbeat(report, usage) => (*report, usage),
                    ServerMessage::NewerMap(map) => {
                        coordinator.jobs.offer(map);
                        continue;
                    }
                };
                ensure!(report.member == member, "a server reported under another's name");
                heard = Instant::now();
                coordinator.registrations.lock().entry(member.server).and_modify(|registration| registration.usage = usage);
                let mut placement = coordinator.placement.lock();
                placement.handle_report(host::now(), report);
                CoordinatorMessage::HeartbeatAck(placement.heartbeat_ack(host::now()))
            }
        };
        timeout(silence_timeout, link.sender.send(&message)).await??;
    }
}

async fn admit(coordinator: &Coordinator, join: &Join) -> Result<(Identity, Arc<()>), Failure> {
    let map = coordinator.map();
    let identity = match join.identity {
        None => Identity { cluster: map.cluster, server: coordinator.jobs.assign_server_id().await? },
        Some(identity) if identity.cluster == map.cluster => identity,
        Some(Identity { cluster, .. }) => {
            return Err(Failure::Refused(Cause::Other(format!(
                "the data folder belongs to another cluster ({cluster}) than the coordinator ({}): \
                 check --coordinator, or start this server on an empty folder",
                map.cluster
            ))));
        }
    };
    // An earlier run on a machine that lost power keeps its registration until its silence is noticed.
    let deadline = Instant::now() + map.settings.failure_timeout * (SILENCE_TIMEOUTS + 1);
    while Instant::now() < deadline {
        if let Some(connection) = register_server(coordinator, identity, join.incarnation) {
            return Ok((identity, connection));
        }
        sleep(map.settings.heartbeat() / 4).await;
    }
    Err(Failure::Refused(Cause::Other(format!(
        "server {} is already running on a copy of this data folder: start this one on an empty folder",
        identity.server
    ))))
}

fn register_server(
    coordinator: &Coordinator,
    identity: Identity,
    incarnation: Incarnation,
) -> Option<Arc<()>> {
    let mut registrations = coordinator.registrations.lock();
    if let Some(registration) = registrations.get(&identity.server)
        && let Some(connections) = registration.connections.upgrade()
    {
        return (registration.incarnation == incarnation).then_some(connections);
    }
    let connection = Arc::new(());
    let registration =
        Registration { incarnation, connections: Arc::downgrade(&connection), usage: Usage::default() };
    registrations.insert(identity.server, registration);
    Some(connection)
}
