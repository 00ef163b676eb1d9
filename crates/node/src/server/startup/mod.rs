//! A server's life: it opens its folder and its sockets, joins its cluster, starts its parts, and serves.

mod witness;

use std::sync::Arc;

use anyhow::Result;
use embank_checkpoint::TransferService;
use embank_placement::{ClusterMap, CommitMark, Contact, Incarnation, Member, Reporter};
use embank_replica::ReplicaConfig;
use embank_store::SharedReserve;
use parking_lot::RwLock;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::AbortHandle;

use super::capacity::{self, Capacity};
use super::connections::buffers::Buffers;
use super::connections::replies::ReplyQueues;
use super::control::coordinators::{first_contact, say_starting};
use super::data_dir::DataDir;
use super::metrics::ServerMetrics;
use super::{Server, ServerConfig, connections, control};
use crate::connection_slots::ConnectionSlots;
use crate::listeners::Listeners;
use crate::messages::{CoordinatorMessage, Join, Joined, Witness};
use crate::open_files::OpenFiles;
use crate::pings::Pinger;
use crate::{RunState, RunStateReceiver, host, http, run_state_reaches};

/// Each thread may keep this fraction of the memory budget in freed buffers.
const KEPT_BUFFERS_SHARE: u64 = 128;
/// The capacity of each channel to the control thread.
const MAX_QUEUED: usize = 16;
/// An archive is loaded once in so many scrub periods, which by default is once a week.
const SCRUBS_PER_ARCHIVE_LOAD: u32 = 7;

/// Runs a server until it is asked to stop. `ready` is told its address once it listens there.
///
/// The process should end when this returns. It ends by itself if a disk fails.
pub async fn run(
    settings: ServerConfig,
    run_state: RunStateReceiver,
    ready: impl FnOnce(&str),
) -> Result<()> {
    let handover_timeout = settings.handover_timeout;
    let mut opened = Opened::open(settings).await?;
    ready(&opened.listeners.address);
    let admission = tokio::select! {
        admission = opened.join() => admission?,
        () = run_state_reaches(&run_state, RunState::HandOver) => return Ok(()),
    };
    let Started { server, mut reporter, pinger, told, marks } = opened.start(admission)?;

    let work = async {
        // A report that left a replica out would pass for one of an empty disk.
        server.open_all_on_disk().await?;
        control::run(&server, &mut reporter, pinger, told, marks, &run_state).await
    };
    let overdue = async {
        run_state_reaches(&run_state, RunState::HandOver).await;
        tokio::time::sleep(handover_timeout).await;
    };
    tokio::select! {
        handed_over = work => handed_over?,
        () = overdue => tracing::warn!("stopping before the handover or the last flush has ended"),
        () = run_state_reaches(&run_state, RunState::Stop) => {}
    }
    server.stop()?;
    if reporter.can_stop_cleanly() {
        server.data_dir.end_run()?;
    }
    tracing::info!("stopped");
    Ok(())
}

/// A server that has its folder and listens. But for its marks, the folder stays as it is until a coordinator has
/// agreed that it is this cluster's.
struct Opened {
    settings: ServerConfig,
    data_threads: Handle,
    data_dir: DataDir,
    listeners: Listeners,
    endpoints: http::Endpoints,
    /// What it tells the coordinators until its first report.
    starting: watch::Sender<Join>,
}

/// What joining has brought.
struct Admission {
    joined: Joined,
    /// The folder's map, if that is of the cluster that it has joined.
    saved_map: Option<Arc<ClusterMap>>,
    marks: (mpsc::Sender<Vec<CommitMark>>, mpsc::Receiver<Vec<CommitMark>>),
    /// The task that asks the primaries for their marks.
    asking: Option<AbortHandle>,
}

/// A server that takes connections, and what its control thread needs.
struct Started {
    server: Arc<Server>,
    reporter: Reporter,
    pinger: Pinger,
    told: mpsc::Receiver<CoordinatorMessage>,
    marks: mpsc::Receiver<Vec<CommitMark>>,
}

impl Opened {
    async fn open(settings: ServerConfig) -> Result<Self> {
        host::keep_freed_buffers(settings.memory_budget_bytes / KEPT_BUFFERS_SHARE, settings.threads);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(settings.threads).thread_name("data").enable_all().build()?;
        // Nothing is gained by tearing the threads down, and dropping terabytes of rows takes long.
        let data_threads = Box::leak(Box::new(runtime)).handle().clone();
        let data_dir = DataDir::open(&settings.data, settings.machine.clone())?;
        settings.security.set_coordinators(&settings.coordinators);
        let (addresses, security) = (settings.addresses.clone(), settings.security.clone());
        let (listeners, probes) =
            data_threads.spawn(async move { Listeners::open(&addresses, &security).await }).await??;
        // It could join, since it dials the coordinators, and nothing would show until it is needed as a backup.
        settings.security.check_advertised(&listeners.address)?;
        let endpoints = http::start(probes, listeners.open_files.for_probes())?;
        let starting = watch::Sender::new(Join {
            identity: data_dir.identity(),
            incarnation: Incarnation(embank_link::random()),
            newest_map: None,
            opening: data_dir.shards()?,
            is_empty: false,
            marks: data_dir.saved_marks(),
            coordinators: embank_wire::CoordinatorNames::of(&settings.coordinators),
        });
        say_starting(&data_threads, &settings.coordinators, &settings.security, &starting).await;
        Ok(Self { settings, data_threads, data_dir, listeners, endpoints, starting })
    }

    /// Waits for a coordinator, and serves as a witness meanwhile.
    async fn join(&mut self) -> Result<Admission> {
        let Self { settings, data_threads, data_dir, listeners, starting, .. } = self;
        let ServerConfig { coordinators, security, addresses, .. } = &*settings;
        let saved_map = data_dir.saved_map().map(Arc::new);
        let has_replicas = !data_dir.shards()?.is_empty();
        // A blank map says nothing of replicas, which came with a later one.
        let newest_map = saved_map.clone().filter(|map| !(map.is_blank() && has_replicas));
        let join = Join {
            identity: data_dir.identity(),
            incarnation: starting.borrow().incarnation,
            is_empty: !has_replicas && newest_map.as_ref().is_none_or(|map| map.is_blank()),
            newest_map,
            opening: Vec::new(),
            marks: Vec::new(),
            coordinators: embank_wire::CoordinatorNames::of(coordinators),
        };
        let mut marks = mpsc::channel(MAX_QUEUED);
        let asking = join.identity.zip(saved_map.clone()).map(|(identity, saved)| {
            let me = Witness { server: identity.server, coordinators: coordinators.clone() };
            data_threads
                .spawn(witness::keep_asking(me, saved, security.clone(), marks.0.clone()))
                .abort_handle()
        });
        let witnessing = witness::take_marks(
            &mut listeners.links,
            &addresses.listen,
            security,
            data_dir,
            starting,
            &mut marks.1,
        );
        let joined = tokio::select! {
            joined = first_contact(coordinators, security, &join) => joined?,
            never = witnessing => match never {},
        };
        let saved_map = saved_map.filter(|map| map.cluster == joined.identity.cluster);
        Ok(Admission { joined, saved_map, marks, asking })
    }

    fn start(self, Admission { joined, saved_map, marks, asking }: Admission) -> Result<Started> {
        let Self { settings, data_threads, mut data_dir, listeners, endpoints, starting } = self;
        let Joined { identity, shards, .. } = joined;
        let replica_files = files_for_each_replica(listeners.open_files, data_dir.shards()?.len(), &joined)?;
        let clean_start = data_dir.begin_run(identity)?;
        let contact = Contact {
            machine: data_dir.machine(identity.server, &listeners.address),
            address: listeners.address,
            metrics: listeners.metrics_url,
            pid: std::process::id(),
            data: data_dir.path().display().to_string(),
            host: host::fingerprint(),
        };
        let Contact { address, machine, metrics, .. } = &contact;
        let (memory_budget, threads) = (settings.memory_budget_bytes, settings.threads);
        tracing::info!(
            server = identity.server.0,
            address,
            machine,
            metrics,
            memory_budget,
            threads,
            "serving"
        );

        let buffers = Arc::new(Buffers::new(memory_budget));
        let (from_coordinators, told) = mpsc::channel(MAX_QUEUED);
        let ServerConfig { copy_bytes_per_s, scrub_period, log_share, max_replay, .. } = settings;
        let server = Arc::new(Server {
            identity,
            member: Member { server: identity.server, incarnation: starting.borrow().incarnation },
            coordinators: settings.coordinators,
            capacity: Capacity::new(data_dir.path(), memory_budget, settings.disk_reserve_bytes)?,
            shards,
            config: ReplicaConfig {
                copy_bytes_per_s,
                scrub_period,
                archive_load_period: scrub_period.saturating_mul(SCRUBS_PER_ARCHIVE_LOAD),
                min_in_memory: settings.min_in_memory,
                log_share,
                max_replay,
                ..ReplicaConfig::default()
            },
            data_dir,
            security: settings.security,
            data_threads,
            map: watch::Sender::new(None),
            saved_map: saved_map.clone(),
            from_coordinators,
            from_primaries: marks.0,
            replicas: RwLock::default(),
            denied_peers: RwLock::default(),
            disk_batches: RwLock::default(),
            disk_reserve: SharedReserve::default(),
            opened: Notify::new(),
            report_due: Notify::new(),
            open_files: listeners.open_files,
            replica_files,
            spare_files: embank_store::SpareFiles::new(listeners.open_files.for_extents()),
            connection_slots: ConnectionSlots::new(0),
            workers: ReplyQueues::new(buffers.clone()),
            buffers,
            transfers: TransferService::start(settings.checkpoint_roots, settings.transfer_timeout)?,
            metrics: ServerMetrics::default(),
        });
        server.leave_files_for(0);
        endpoints.show(server.clone());
        capacity::watch(server.clone())?;
        server.data_threads.spawn(connections::accept(server.clone(), listeners.links));
        server.data_threads.spawn(stop_once_mapped(asking, server.map.subscribe()));

        let mut reporter = Reporter::new(server.member, contact, clean_start, saved_map);
        if starting.borrow().identity == Some(identity) {
            reporter.handle_marks(&starting.borrow().marks);
        }
        let pinger = Pinger::start(server.member, listeners.pings)?;
        Ok(Started { server, reporter, pinger, told, marks: marks.1 })
    }
}

/// How many files each replica may keep open. Fails if that is too few for the copies that are `found` or are coming.
fn files_for_each_replica(open_files: OpenFiles, found: usize, joined: &Joined) -> Result<usize> {
    let (held, after_a_death) = (found.max(joined.first_copies as usize), joined.copies as usize);
    let files = open_files.for_each_replica(held.max(after_a_death));
    open_files.check_room_for(held, files, joined.has_peers)?;
    if let Err(error) = open_files.check_room_for(after_a_death, files, joined.has_peers) {
        tracing::warn!(
            "if another server dies, some shards may wait, since this one declines its share: {error}"
        );
    }
    Ok(files)
}

/// A coordinator that cannot store the map admits this run, but tells nobody where it listens.
async fn stop_once_mapped(asking: Option<AbortHandle>, mut maps: watch::Receiver<Option<Arc<ClusterMap>>>) {
    let _ = maps.wait_for(Option::is_some).await;
    asking.inspect(|task| task.abort());
}
