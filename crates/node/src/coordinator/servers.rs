//! A server's connection to the coordinator: it joins, then reports and is sent every map.

use std::sync::{Arc, Weak};

use anyhow::{Result, bail, ensure};
use embank_link::Link;
use embank_placement::{Incarnation, Member};
use embank_wire::status::Usage;
use tokio::time::{Instant, sleep, timeout};

use super::Coordinator;
use super::keeper::Failure;
use crate::host;
use crate::messages::{Identity, Join, Joined, News, Word};

/// A connection is closed after this many failure timeouts of silence, which frees its seat.
const SILENCE_ALLOWED: u32 = 3;

/// A server id is used by one process at a time. Two would mean that a data folder was copied.
pub(super) struct Seat {
    incarnation: Incarnation,
    /// Alive while that process has a connection open.
    connections: Weak<()>,
    pub usage: Usage,
}

impl Seat {
    pub fn is_taken_by(&self, incarnation: Incarnation) -> bool {
        self.incarnation == incarnation && self.connections.strong_count() > 0
    }
}

pub(super) async fn attend(coordinator: &Coordinator, mut link: Link) -> Result<()> {
    let patience = coordinator.map().settings.failure_timeout * SILENCE_ALLOWED;
    let join: Join = timeout(patience, link.receiver.receive()).await??;
    let (identity, _seated) = match admit(coordinator, &join).await {
        Ok(admitted) => admitted,
        Err(Failure::Unavailable(why)) => bail!(why),
        Err(Failure::Refused(why)) => {
            tracing::warn!(peer = %link.peer, why, "refused a server");
            return Ok(link.sender.send(&News::Refused(why)).await?);
        }
    };
    link.sender.send(&News::Joined(Joined { identity, shards: coordinator.map().settings.shards })).await?;

    let member = Member { server: identity.server, incarnation: join.incarnation };
    let mut maps = coordinator.map.subscribe();
    maps.mark_changed();
    let mut heard = Instant::now();
    loop {
        let news = tokio::select! {
            biased;
            _ = maps.changed() => News::Map(maps.borrow_and_update().clone()),
            word = tokio::time::timeout_at(heard + patience, link.receiver.receive()) => {
                let (report, usage) = match word?? {
                    Word::Heartbeat(report, usage) => (*report, usage),
                    Word::NewerMap(map) => {
                        coordinator.jobs.offer(map);
                        continue;
                    }
                };
                ensure!(report.member == member, "a server reported under another's name");
                heard = Instant::now();
                coordinator.seats.lock().entry(member.server).and_modify(|seat| seat.usage = usage);
                let mut placement = coordinator.placement.lock();
                placement.handle_report(host::now(), report);
                News::Beacon(placement.beacon(host::now()))
            }
        };
        timeout(patience, link.sender.send(&news)).await??;
    }
}

async fn admit(coordinator: &Coordinator, join: &Join) -> Result<(Identity, Arc<()>), Failure> {
    let map = coordinator.map();
    let identity = match join.identity {
        None => Identity { cluster: map.cluster, server: coordinator.jobs.enrol().await? },
        Some(identity) if identity.cluster == map.cluster => identity,
        Some(Identity { cluster, .. }) => {
            return Err(Failure::Refused(format!(
                "the data folder belongs to another cluster ({cluster}) than the coordinator ({}): \
                 check --coordinator, or start this server on an empty folder",
                map.cluster
            )));
        }
    };
    // An earlier run on a machine that lost power keeps its seat until its silence is noticed.
    let deadline = Instant::now() + map.settings.failure_timeout * (SILENCE_ALLOWED + 1);
    while Instant::now() < deadline {
        if let Some(seated) = take_seat(coordinator, identity, join.incarnation) {
            return Ok((identity, seated));
        }
        sleep(map.settings.heartbeat() / 4).await;
    }
    Err(Failure::Refused(format!(
        "server {} is already running on a copy of this data folder: start this one on an empty folder",
        identity.server
    )))
}

fn take_seat(coordinator: &Coordinator, identity: Identity, incarnation: Incarnation) -> Option<Arc<()>> {
    let mut seats = coordinator.seats.lock();
    if let Some(seat) = seats.get(&identity.server)
        && let Some(connections) = seat.connections.upgrade()
    {
        return (seat.incarnation == incarnation).then_some(connections);
    }
    let seated = Arc::new(());
    let seat = Seat { incarnation, connections: Arc::downgrade(&seated), usage: Usage::default() };
    seats.insert(identity.server, seat);
    Some(seated)
}
