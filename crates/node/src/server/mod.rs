//! The server: replicas of shards, and all that carries their messages.
//!
//! ```text
//! workers, operators, peers  -- data threads --\
//!                                               [ lock: Replica ] -> mailboxes, disk queue
//! one disk thread a replica  ------------------/        |
//!                                                    summary
//! coordinators, metrics      -- control thread ---------/
//! ```
//!
//! Whoever has an input for a replica takes its lock and runs it, so a read is answered on the thread
//! that took it off the socket. The control thread takes none of those locks and never waits for a
//! disk: a server that is merely busy is not taken for dead.

mod capacity;
mod connections;
mod control;
pub(crate) mod data_dir;
mod metrics;
mod replica;
mod startup;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use embank_checkpoint::{CheckpointRoots, TransferService};
use embank_link::Security;
use embank_placement::{ClusterMap, CommitMark, Member};
use embank_replica::ReplicaConfig;
use embank_rows::ShardId;
use embank_store::{SharedReserve, SpareFiles};
use embank_wire::ServerId;
use parking_lot::RwLock;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};

use self::capacity::Capacity;
use self::connections::buffers::Buffers;
use self::connections::replies::ReplyQueues;
use self::data_dir::DataDir;
use self::metrics::ServerMetrics;
use self::replica::HostedReplica;
pub use self::startup::run;
use crate::connection_slots::ConnectionSlots;
use crate::listeners::Addresses;
use crate::messages::{CoordinatorMessage, Identity};
use crate::open_files::OpenFiles;

const LAST_SYNC_TIMEOUT: Duration = Duration::from_secs(15);

/// Besides its files, a replica may have a folder open, and links to and from its partner and one that is catching up.
const MORE_FILES_A_REPLICA: usize = 5;

/// How to run a server.
pub struct ServerConfig {
    /// Its data folder.
    pub data: PathBuf,
    /// Every coordinator's `host:port`.
    pub coordinators: Vec<String>,
    /// What fails together with it. By default what it was last told, or else its host.
    pub machine: Option<String>,
    /// It leaves rows on disk, or else refuses writes, rather than let the process take more than this.
    pub memory_budget_bytes: u64,
    /// See [`ReplicaConfig::min_in_memory`].
    pub min_in_memory: f64,
    /// It refuses writes while its disk has less than this free.
    pub disk_reserve_bytes: u64,
    // None by default: see `checkpoint_root` in crates/cli/src/server.rs.
    /// Where it may write and read checkpoints.
    pub checkpoint_roots: CheckpointRoots,
    /// How long a checkpoint's or a restore's caller may be silent.
    pub transfer_timeout: Duration,
    /// How fast one shard's rows are copied to another server, at most.
    pub copy_bytes_per_s: u64,
    /// About how often all files are read back, to find damage.
    pub scrub_period: Duration,
    /// See [`ReplicaConfig::log_share`].
    pub log_share: f64,
    /// See [`ReplicaConfig::max_replay`].
    pub max_replay: Duration,
    /// How many data threads.
    pub threads: usize,
    /// How long a handover and the last flush may take before the server stops regardless.
    pub handover_timeout: Duration,
    /// Where to listen.
    pub addresses: Addresses,
    /// Tokens and certificates.
    pub security: Security,
}

/// What all of a server's threads share.
struct Server {
    identity: Identity,
    member: Member,
    /// Every coordinator's `host:port`.
    coordinators: Vec<String>,
    shards: u32,
    config: ReplicaConfig,
    data_dir: DataDir,
    security: Security,
    data_threads: Handle,
    /// The newest map that replicas may obey: none until one names this run of the server.
    map: watch::Sender<Option<Arc<ClusterMap>>>,
    /// The one that the last run saved.
    saved_map: Option<Arc<ClusterMap>>,
    /// What the coordinators say, on their own links or by way of a peer.
    from_coordinators: mpsc::Sender<CoordinatorMessage>,
    /// What other servers' primaries have committed.
    from_primaries: mpsc::Sender<Vec<CommitMark>>,
    /// `None` for a replica whose disk is being opened.
    replicas: RwLock<BTreeMap<ShardId, Option<Arc<HostedReplica>>>>,
    /// The peers whose last handshake with us was denied. Their silence is no congestion, so pings do not excuse it.
    denied_peers: RwLock<BTreeSet<ServerId>>,
    /// Shared by the disk threads while they write, and taken by one that is about to end the process.
    disk_batches: RwLock<()>,
    disk_reserve: SharedReserve,
    /// Notified when a replica has been opened.
    opened: Notify,
    /// Notified when a replica has something new to tell the coordinators.
    report_due: Notify,
    buffers: Arc<Buffers>,
    open_files: OpenFiles,
    /// How many files each replica keeps open.
    replica_files: usize,
    spare_files: SpareFiles,
    connection_slots: ConnectionSlots,
    workers: ReplyQueues,
    transfers: Arc<TransferService>,
    capacity: Capacity,
    metrics: ServerMetrics,
}

impl Server {
    fn map(&self) -> Option<Arc<ClusterMap>> {
        self.map.borrow().clone()
    }

    fn replica(&self, shard: ShardId) -> Option<Arc<HostedReplica>> {
        self.replicas.read().get(&shard)?.clone()
    }

    fn all_replicas(&self) -> Vec<Arc<HostedReplica>> {
        self.replicas.read().values().flatten().cloned().collect()
    }

    /// The replica of `shard`, once there is one.
    async fn replica_when_open(&self, shard: ShardId) -> Arc<HostedReplica> {
        loop {
            let opened = self.opened.notified();
            match self.replica(shard) {
                Some(hosted) => return hosted,
                None => opened.await,
            }
        }
    }

    async fn open_all_on_disk(self: &Arc<Self>) -> Result<()> {
        let shards = self.data_dir.shards()?;
        shards.iter().for_each(|&shard| self.open(shard));
        for shard in shards {
            self.replica_when_open(shard).await;
        }
        self.capacity.note_all_opened();
        Ok(())
    }

    /// Opens a replica for every shard that the map gives this server.
    fn open_all_in_map(self: &Arc<Self>) {
        let Some(map) = self.map() else { return };
        for (shard, _) in map.placements().filter(|(shard, _)| map.names(*shard, self.member.server)) {
            self.open(shard);
        }
    }

    fn open(self: &Arc<Self>, shard: ShardId) {
        let mut replicas = self.replicas.write();
        if let Entry::Vacant(place) = replicas.entry(shard) {
            place.insert(None);
            self.leave_files_for(replicas.len());
            let has_peers = self.map().is_some_and(|map| map.servers.len() > 1);
            if let Err(error) = self.open_files.check_room_for(replicas.len(), self.replica_files, has_peers)
            {
                tracing::error!("{error}");
            }
            replica::disk::start(self.clone(), shard);
        }
    }

    /// Gives callers the open files that so many `replicas` do not need, as far as memory allows.
    fn leave_files_for(&self, replicas: usize) {
        let files = self.open_files.for_callers(replicas * (self.replica_files + MORE_FILES_A_REPLICA));
        // Connections for calls take little memory.
        self.connection_slots.set_room(files.min(2 * self.buffers.max_connections));
    }

    /// Has all replicas save their changed rows, and returns once they have.
    async fn prepare_to_stop(&self) {
        let start = |hosted: Arc<HostedReplica>| self.data_threads.spawn(hosted.prepare_to_stop());
        for task in Vec::from_iter(self.all_replicas().into_iter().map(start)) {
            let _ = task.await;
        }
    }

    /// Takes no more input, and syncs every log, so that the next run can trust them.
    fn stop(&self) -> Result<()> {
        // Keeping this lock keeps any further replica from opening.
        let replicas = self.replicas.write();
        let syncs: Vec<_> = replicas.values().flatten().filter_map(|hosted| hosted.stop()).collect();
        std::mem::forget(replicas);
        let deadline = Instant::now() + LAST_SYNC_TIMEOUT;
        ensure!(
            syncs.iter().all(|sync| sync.ends_by(deadline)),
            "stopped while the disk still had logs to sync"
        );
        Ok(())
    }
}
