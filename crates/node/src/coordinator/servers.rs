//! A server's connection to the coordinator: it joins, then reports and is sent every map.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::ErrorKind::ConnectionRefused;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Result, ensure};
use embank_link::Link;
use embank_placement::{ClusterMap, Incarnation, Member, Relation};
use embank_wire::{Cause, Error};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::Coordinator;
use super::dialling::keep_dialling;
use crate::host;
use crate::messages::{CoordinatorMessage, Figures, Identity, Join, Joined, ServerMessage};

/// A connection is closed after this many failure timeouts of silence, which frees its server's id.
const SILENCE_TIMEOUTS: u32 = 3;
const FIRST_DIAL_PAUSE: Duration = Duration::from_millis(5);
const REFUSAL_SHOWN_FOR: Duration = Duration::from_secs(60);

/// A server id is used by one process at a time. Two would mean that a data folder was copied.
pub(super) struct Registration {
    incarnation: Incarnation,
    /// Alive while that process has a connection open.
    connections: Weak<()>,
    pub figures: Figures,
    /// How the last attempt to dial it went, if there has been one.
    pub dialled: Option<Result<(), String>>,
}

/// Why servers were lately turned away. Their data is out of use, which an operator must hear of.
#[derive(Default)]
pub(super) struct Refusals(Mutex<BTreeMap<String, Instant>>);

impl Refusals {
    pub fn recent(&self) -> Vec<String> {
        let mut refusals = self.0.lock();
        refusals.retain(|_, at| at.elapsed() < REFUSAL_SHOWN_FOR);
        refusals.keys().cloned().collect()
    }

    fn add(&self, server: Identity, why: &Cause) {
        self.recent();
        self.0.lock().insert(
            format!("Server {} of cluster {} was refused: {why}.", server.server, server.cluster),
            Instant::now(),
        );
    }
}

pub(super) async fn serve_connection(coordinator: &Coordinator, mut link: Link) -> Result<()> {
    let silence_timeout = coordinator.map().settings.failure_timeout * SILENCE_TIMEOUTS;
    let join: Join = timeout(silence_timeout, link.receiver.receive()).await??;
    if !join.opening.is_empty() {
        return follow_start(coordinator, link, join, silence_timeout).await;
    }
    let (identity, connection) = match admit(coordinator, &join).await {
        Ok(admitted) => admitted,
        Err(Error::Refused(why)) => {
            tracing::warn!(peer = %link.peer, %why, "refused a server");
            let has_data = !join.newest_map.as_ref().is_some_and(|map| map.is_blank());
            join.identity.filter(|_| has_data).inspect(|&server| coordinator.refusals.add(server, &why));
            return Ok(link.sender.send(&CoordinatorMessage::Refused(why.to_string())).await?);
        }
        Err(error) => return Err(error.into()),
    };
    coordinator.routes.send_if_modified(|routes| Arc::make_mut(routes).coordinators.add(&join.coordinators));
    link.sender.send(&CoordinatorMessage::Joined(joined(&coordinator.map(), identity))).await?;

    let member = Member { server: identity.server, incarnation: join.incarnation };
    let Err(error) = exchange_messages(coordinator, link, identity, member, silence_timeout).await;
    drop(connection);
    check_for_crash(coordinator, member).await;
    Err(error)
}

/// Hears a server say that it is reading its disk, until it has reported.
async fn follow_start(
    coordinator: &Coordinator,
    mut link: Link,
    mut join: Join,
    silence_timeout: Duration,
) -> Result<()> {
    loop {
        let ours = join.identity.filter(|identity| identity.cluster == coordinator.map().cluster);
        let goes_on = ours.is_none_or(|Identity { server, .. }| {
            let member = Member { server, incarnation: join.incarnation };
            coordinator.placement.lock().handle_starting(host::now(), member, join.opening, &join.marks)
        });
        timeout(silence_timeout, link.sender.send(&goes_on)).await??;
        join = timeout(silence_timeout, link.receiver.receive()).await??;
    }
}

/// Whether the machine at `address` says that nothing listens there.
async fn refuses_connections(address: &str) -> bool {
    TcpStream::connect(address).await.is_err_and(|error| error.kind() == ConnectionRefused)
}

/// Dials a server whose connection has ended. A process that is dying may go on listening for a moment.
async fn check_for_crash(coordinator: &Coordinator, member: Member) {
    let map = coordinator.map();
    let Some(entry) = map.servers.get(&member.server).filter(|_| map.is_running(member)) else { return };
    let until_refused = async {
        let mut pause = FIRST_DIAL_PAUSE;
        while !refuses_connections(&entry.contact.address).await {
            sleep(pause).await;
            pause *= 2;
        }
    };
    if timeout(map.settings.failure_timeout / 2, until_refused).await.is_ok() {
        coordinator.placement.lock().handle_refused(host::now(), member);
    }
}

async fn exchange_messages(
    coordinator: &Coordinator,
    mut link: Link,
    identity: Identity,
    member: Member,
    silence_timeout: Duration,
) -> Result<Infallible> {
    let mut maps = coordinator.for_servers.newest.subscribe();
    maps.mark_changed();
    let (mut heard, mut asked_for_map, mut feed) =
        (Instant::now(), None, coordinator.for_servers.open_link());
    let (tell_dialled, mut dialled) = mpsc::channel(1);
    // Taken by the first report, which has the address.
    let mut tell_dialled = Some(tell_dialled);
    loop {
        let message = tokio::select! {
            biased;
            _ = maps.changed() => {
                let offer = maps.borrow_and_update().clone();
                feed.message(offer)
            }
            Some(failure) = dialled.recv() => note_dialled(coordinator, member, failure),
            received = tokio::time::timeout_at(heard + silence_timeout, link.receiver.receive()) => {
                let (report, mut figures) = match received?? {
                    ServerMessage::Heartbeat(report, figures) => (*report, *figures),
                    ServerMessage::OwnMap(map) => {
                        compare_maps(coordinator, &coordinator.map(), &map)?;
                        continue;
                    }
                };
                ensure!(report.member == member, "a server reported under another's name");
                heard = Instant::now();
                if let Some(tell) = tell_dialled.take() {
                    let (address, security) = (report.contact.address.clone(), coordinator.security.clone());
                    tokio::spawn(keep_dialling(identity, address, security, tell));
                }
                figures.expiry_lags.iter_mut().for_each(|(shard, lag)| coordinator.expiry_hosts.lock().name(*shard, lag));
                if let Some(registration) = coordinator.registrations.lock().get_mut(&member.server) {
                    let round_times = figures.round_times.or(registration.figures.round_times.take());
                    registration.figures = Figures { round_times, ..figures };
                }
                let mut placement = coordinator.placement.lock();
                ensure!(placement.map().cluster == identity.cluster, "the cluster that it joined was replaced");
                placement.check_room_for(&report).inspect_err(|why| coordinator.refusals.add(identity, why)).map_err(Error::from)?;
                let theirs = report.newest_map;
                placement.handle_report(host::now(), report);
                let ack = placement.heartbeat_ack(host::now());
                // Without the store we can catch up only through the servers, which answer an old map with their own.
                let is_behind = !ack.reaches_store && theirs > placement.map().version();
                if is_behind && asked_for_map.replace(theirs) != Some(theirs) {
                    maps.mark_changed();
                }
                CoordinatorMessage::HeartbeatAck(ack)
            }
        };
        timeout(silence_timeout, link.sender.send(&message)).await??;
        feed.note_written();
    }
}

/// Records how an attempt to dial a server went, and returns what to tell that server.
fn note_dialled(coordinator: &Coordinator, member: Member, failure: Option<String>) -> CoordinatorMessage {
    coordinator.placement.lock().handle_dialled(member, failure.is_none());
    if let Some(registration) = coordinator.registrations.lock().get_mut(&member.server) {
        let had_failed = matches!(registration.dialled, Some(Err(_)));
        match &failure {
            Some(error) if !had_failed => {
                tracing::warn!(server = member.server.0, error, "cannot dial a server")
            }
            None if had_failed => tracing::info!(server = member.server.0, "can dial a server again"),
            _ => {}
        }
        registration.dialled = Some(failure.clone().map_or(Ok(()), Err));
    }
    CoordinatorMessage::Dialled { by: coordinator.id, failure }
}

async fn admit(coordinator: &Coordinator, join: &Join) -> Result<(Identity, Arc<()>), Error> {
    if coordinator.map().is_blank() {
        // Another coordinator may have just replaced it, with other settings and under another cluster's id.
        let _ = timeout(coordinator.map().settings.failure_timeout, coordinator.jobs.read()).await;
    }
    let map = coordinator.map();
    join.newest_map.iter().try_for_each(|theirs| compare_maps(coordinator, &map, theirs))?;
    let identity = match join.identity {
        Some(identity) if identity.cluster == map.cluster => identity,
        Some(Identity { cluster, .. }) if !join.is_empty => {
            return Err(Cause::Other(format!(
                "the data folder belongs to another cluster ({cluster}) than the coordinator ({}): \
                 keep the folder, and check --coordinator. If that is right, `embank init` may have been run after \
                 the map was lost: see \"A server belongs to another cluster\" in the runbook",
                map.cluster
            ))
            .into());
        }
        _ => Identity { cluster: map.cluster, server: unused_server_id(coordinator).await? },
    };
    // An earlier run on a machine that lost power keeps its registration until its silence is noticed.
    let deadline = Instant::now() + map.settings.failure_timeout * (SILENCE_TIMEOUTS + 1);
    while Instant::now() < deadline {
        if let Some(connection) = register_server(coordinator, identity, join.incarnation) {
            return Ok((identity, connection));
        }
        sleep(map.settings.heartbeat() / 4).await;
    }
    Err(Cause::Other(format!(
        "server {} is already running, on a copy of this data folder or under an id that an old map gave out \
         again: stop whichever of the two holds no data of its own, and start it on an empty folder",
        identity.server
    ))
    .into())
}

/// Takes a server's map if it is newer than `ours`, and fails if the server may not report under `ours`.
fn compare_maps(coordinator: &Coordinator, ours: &ClusterMap, theirs: &Arc<ClusterMap>) -> Result<(), Error> {
    let relation = theirs.relation_to(ours);
    if relation == Relation::Newer {
        coordinator.jobs.offer(theirs.clone());
    }
    match (relation, theirs.cluster == ours.cluster) {
        (Relation::Newer, false) => Err(Error::unavailable("the coordinator is taking over the server's map")),
        (Relation::Conflicting, true) => Err(Cause::Other(
            "the cluster went on from an old map while this server was away with a newer one, so its tables may not \
             be the cluster's: keep its folder, and see \"Two maps conflict\" in the runbook"
                .into(),
        )
        .into()),
        _ => Ok(()),
    }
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
    let registration = Registration {
        incarnation,
        connections: Arc::downgrade(&connection),
        figures: Figures::default(),
        dialled: None,
    };
    registrations.insert(identity.server, registration);
    Some(connection)
}

fn joined(map: &ClusterMap, identity: Identity) -> Joined {
    let others = map.servers.keys().filter(|&&other| other != identity.server).count() as u32;
    let awaited = if map.is_blank() { map.settings.initial_servers.saturating_sub(1) } else { 0 };
    let (shards, others) = (map.settings.shards, others.max(awaited));
    let holders = map.settings.holders();
    let share_among = |servers: u32| (holders * shards).div_ceil(servers.max(holders));
    let first_copies = if map.is_blank() { share_among(awaited + 1) } else { 0 };
    Joined { identity, shards, copies: share_among(others), has_peers: others > 0, first_copies }
}

/// A map that was rewritten from an old copy does not know every id that has been given out.
async fn unused_server_id(coordinator: &Coordinator) -> Result<embank_wire::ServerId, Error> {
    loop {
        let server = coordinator.jobs.assign_server_id().await?;
        if !coordinator.registrations.lock().contains_key(&server) {
            return Ok(server);
        }
    }
}
