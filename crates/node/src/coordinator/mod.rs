//! The coordinator: it hears the servers, changes the map, and tells everyone.
//!
//! Connections are tasks on one thread, and never wait for the register. `map_sync` has a thread
//! of its own for that, so an outage of etcd stops changes to the map and nothing else.

mod callers;
mod dialling;
pub(crate) mod etcd;
mod expiry_hosts;
mod map_feed;
mod map_format;
pub(crate) mod map_store;
mod map_sync;
mod neighbours;
mod register;
mod removal;
mod servers;
mod status;
mod workers;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use embank_link::Security;
use embank_placement::{ClusterMap, CoordinatorId, Durability, Incarnation};
use embank_wire::{Role, Routes, ServerId, frame};
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::sync::{oneshot, watch};

pub use self::etcd::EtcdConfig;
use self::map_feed::MapFeed;
use self::map_store::MapStore;
use self::map_sync::Jobs;
use self::register::{FileRegister, Register};
use crate::connection_slots::{ConnectionSlots, Use};
use crate::listeners::{Addresses, Listeners};
use crate::pings::{self, Ping, Target};
use crate::{RunState, RunStateReceiver, host, http, run_state_reaches};

/// The most connections of workers and operators, whatever the limit on open files. It bounds their memory.
const MAX_CALLERS: usize = 16_384;
/// A server has a link for its reports, one while it starts, and one while it is dialled.
const FILES_A_SERVER: usize = 3;

/// How to run a coordinator.
pub struct CoordinatorConfig {
    /// Where the map is kept.
    pub map_location: MapLocation,
    /// What the cluster should be like.
    pub new_cluster: NewClusterConfig,
    /// Where to listen.
    pub addresses: Addresses,
    /// Tokens and certificates.
    pub security: Security,
    /// See [`Routes::is_local`].
    pub is_local: bool,
}

/// Where a cluster's map is kept.
pub enum MapLocation {
    /// In this folder, for the only coordinator.
    Folder(PathBuf),
    /// In etcd, for any number.
    Etcd(EtcdConfig),
}

/// The settings for a new cluster. One that exists must agree with those that are given.
#[derive(Clone, Copy, Debug)]
pub struct NewClusterConfig {
    /// How many servers `embank init` waits for, by default two. An existing cluster ignores it.
    pub servers: Option<u32>,
    /// By default, four for each of those servers.
    pub shards: Option<u32>,
    /// What an acknowledgement waits for.
    pub durability: Option<Durability>,
    /// How long a server may be silent before it is replaced.
    pub failure_timeout: Option<Duration>,
}

/// What the tasks and the map-sync thread share.
struct Coordinator {
    id: CoordinatorId,
    placement: Mutex<embank_placement::Coordinator>,
    map: Mutex<Arc<ClusterMap>>,
    /// It may lack the newest tables for a moment.
    for_servers: MapFeed,
    /// Changes less often than the map, and goes to many more.
    routes: watch::Sender<Arc<Routes>>,
    jobs: Jobs,
    /// Why the register cannot be used, if it cannot.
    trouble: Mutex<Option<String>>,
    /// Why the last write to it failed, if it did. A full register can still be read.
    write_trouble: Mutex<Option<String>>,
    /// How many members of etcd vote. It is asked only while the cluster is to tolerate two losses.
    etcd_voters: Mutex<Option<u32>>,
    registrations: Mutex<HashMap<ServerId, servers::Registration>>,
    refusals: servers::Refusals,
    expiry_hosts: Mutex<expiry_hosts::ExpiryHosts>,
    workers: workers::Workers,
    security: Security,
    trained: removal::Trained,
}

/// Runs a coordinator until it is asked to stop. `ready` is told its address once it answers there.
pub async fn run(
    settings: CoordinatorConfig,
    run_state: RunStateReceiver,
    ready: impl FnOnce(&str),
) -> Result<()> {
    tokio::select! {
        result = serve(settings, ready) => result,
        () = run_state_reaches(&run_state, RunState::HandOver) => Ok(()),
    }
}

async fn serve(settings: CoordinatorConfig, ready: impl FnOnce(&str)) -> Result<()> {
    let register: Box<dyn Register> = match settings.map_location {
        MapLocation::Folder(path) => Box::new(FileRegister::open(&path)?),
        MapLocation::Etcd(etcd) => Box::new(etcd::EtcdRegister::new(etcd)?),
    };
    let (mut listeners, probes) = Listeners::open(&settings.addresses, &settings.security).await?;
    let endpoints = http::start(probes, listeners.open_files.for_probes())?;
    let (opened, store) = oneshot::channel();
    std::thread::spawn(move || opened.send(MapStore::open(register, settings.new_cluster)).is_ok());
    // Callers are sent on at once. Left in the queue, they would wait out their timeouts.
    let hang_up = async {
        loop {
            drop(listeners.links.accept().await);
        }
    };
    let store = tokio::select! {
        store = store => store??,
        never = hang_up => never,
    };

    let map = store.map().clone();
    settings.security.add_revoked(map.revoked.iter().copied());
    // The same after a restart, so that a coordinator that comes straight back still leads.
    let id =
        CoordinatorId(frame::checksum(format!("{} {}", host::name(), listeners.address).as_bytes()).into());
    let run = Incarnation(embank_link::random());
    let (jobs, queue) = Jobs::new();
    let coordinator = Arc::new(Coordinator {
        id,
        placement: Mutex::new(embank_placement::Coordinator::new(id, run, map.clone(), host::now())),
        routes: watch::Sender::new(Arc::new(Routes { is_local: settings.is_local, ..map.routes() })),
        map: Mutex::new(map.clone()),
        for_servers: MapFeed::new(map.clone()),
        jobs,
        trouble: Mutex::default(),
        write_trouble: Mutex::default(),
        etcd_voters: Mutex::default(),
        registrations: Mutex::default(),
        refusals: servers::Refusals::default(),
        expiry_hosts: Mutex::default(),
        workers: workers::Workers::default(),
        security: settings.security,
        trained: removal::Trained::default(),
    });
    map_sync::start(coordinator.clone(), store, queue)?;
    let pinged = coordinator.clone();
    let is_for_us = move |ping: Ping| {
        matches!(ping.to, Target::Coordinator(_))
            && pinged.placement.lock().handle_ping(host::now(), ping.from, ping.hears_answers)
    };
    tokio::spawn(pings::listen(Arc::new(UdpSocket::from_std(listeners.pings)?), is_for_us, drop));
    endpoints.show(coordinator.clone());
    let (cluster, shards) = (map.cluster.0, map.settings.shards);
    tracing::info!(
        address = listeners.address,
        metrics = listeners.metrics_url,
        cluster,
        shards,
        "coordinating"
    );
    if map.is_blank() {
        tracing::info!(
            "no cluster yet: waiting for `embank init`, or for a server that has an existing one's map"
        );
    }
    ready(&listeners.address);

    let (slots, mut admits_teams) = (ConnectionSlots::new(0), false);
    loop {
        coordinator.placement.lock().tick(host::now());
        neighbours::note_exits(&coordinator);
        // The stored map may be from before a revocation.
        if !admits_teams && coordinator.placement.lock().knows_revoked_tokens() {
            admits_teams = true;
            coordinator.security.know_all_revoked();
        }
        tokio::select! {
            () = tokio::time::sleep(coordinator.map().settings.heartbeat() / 2) => {}
            link = listeners.links.accept() => {
                let servers = coordinator.map().servers.len().max(settings.new_cluster.servers() as usize);
                slots.set_room(listeners.open_files.for_callers(servers * FILES_A_SERVER).min(MAX_CALLERS));
                let slot = match link.role {
                    Role::Node => None,
                    Role::Worker | Role::Operator => slots.take(Use::calls_of(&link)),
                    // Only servers have rows to count.
                    Role::Counter | Role::Saver => continue,
                };
                let coordinator = coordinator.clone();
                tokio::spawn(async move {
                    let peer = link.peer;
                    let ended = match &slot {
                        Some(slot) => slot.while_held(callers::serve_connection(&coordinator, link, slot)).await,
                        None => Some(servers::serve_connection(&coordinator, link).await),
                    };
                    tracing::debug!(%peer, ?ended, "a connection ended");
                });
            }
        }
    }
}

impl Coordinator {
    fn map(&self) -> Arc<ClusterMap> {
        self.map.lock().clone()
    }

    /// Whether the map was read from the register a moment ago.
    fn is_current(&self) -> bool {
        self.placement.lock().heartbeat_ack(host::now()).reaches_store
    }
}
