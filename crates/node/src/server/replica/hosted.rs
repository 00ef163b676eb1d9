//! One replica in a server: its lock, its timer, and the carrying out of what it asks.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, UNIX_EPOCH};

use embank_placement::{ClusterMap, ReplicaReport};
use embank_replica::{MemoryShare, Output, Replica, ReplicaConfig, ReplicaStats};
use embank_rows::ShardId;
use embank_shard::LogEntry;
use embank_store::{ExtentDirectory, Recovered};
use embank_wire::status::ExpiryLag;
use embank_wire::{Full, Refusal, ReplyBody, Time};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};

use super::disk_queue::{DiskQueue, Ending, Shutdown, Synced};
use super::fetcher::Fetcher;
use crate::host;
use crate::server::Server;
use crate::server::capacity::POLL_INTERVAL;
use crate::server::connections::peers::Peers;

/// How long an operator's call waits for a commit. In an outage none comes, and its caller has long hung up.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// Requests of fewer bytes than this take less time than waking another thread for them.
const WORTH_A_WAKE_UP_BYTES: u64 = 8 << 10;
/// Nor is it worth a wake-up to have the sockets watched during a shorter turn than this.
const LONG_TURN: Duration = Duration::from_micros(200);

pub(in crate::server) struct HostedReplica {
    pub shard: ShardId,
    server: Arc<Server>,
    itself: Weak<Self>,
    /// `None` once the replica has retired, or the server is stopping.
    running: Mutex<Option<Running>>,
    summary: Mutex<Summary>,
    /// Notified when the replica wants waking sooner than its timer is set for.
    sooner: Notify,
}

/// A replica as it was when it last ran, for those who must not wait for its lock.
#[derive(Clone)]
pub(in crate::server) struct Summary {
    pub report: ReplicaReport,
    pub stats: ReplicaStats,
    pub is_serving: bool,
    pub expiry_lag: Option<Arc<ExpiryLag>>,
    pub memory_bytes: u64,
    owed_bytes: u64,
    spillable_bytes: u64,
    unsaved_bytes: u64,
    compaction_bytes: u64,
}

struct Running {
    replica: Replica,
    maps: watch::Receiver<Option<Arc<ClusterMap>>>,
    disk: DiskQueue,
    extents: ExtentDirectory,
    fetcher: Option<Fetcher>,
    peers: Peers,
    timer_set_for: Time,
    /// A bit for each of its last turns, which is set if that was long.
    long_turns: u8,
    /// Operators' entries that are not yet committed, by ticket.
    submitted: HashMap<u64, oneshot::Sender<Result<(), Refusal>>>,
    last_ticket: u64,
}

impl HostedReplica {
    /// Starts the replica that `found` describes.
    pub(super) fn start(
        server: Arc<Server>,
        shard: ShardId,
        found: Recovered,
        disk: DiskQueue,
        extents: ExtentDirectory,
    ) -> Arc<HostedReplica> {
        let settings = embank_shard::ShardConfig::new(shard, server.shards, embank_link::random());
        let config = ReplicaConfig { mark_seed: embank_link::random(), ..server.config.clone() };
        let mut replica = Replica::new(settings, server.member, config, found, host::now());
        if let Some(newest) = server.map().or(server.saved_map.clone()) {
            replica.resume_role(&newest);
        }
        let summary = Mutex::new(Summary {
            memory_bytes: 0,
            unsaved_bytes: 0,
            compaction_bytes: 0,
            ..Summary::of(&replica)
        });
        let mut maps = server.map.subscribe();
        maps.mark_changed();
        let running = Running {
            replica,
            maps,
            disk,
            extents,
            fetcher: None,
            peers: Peers::default(),
            timer_set_for: Time::default(),
            long_turns: 0,
            submitted: HashMap::new(),
            last_ticket: 0,
        };
        let running = Mutex::new(Some(running));
        server.capacity.add_replica();
        let hosted = Arc::new_cyclic(|itself| HostedReplica {
            shard,
            server,
            itself: itself.clone(),
            running,
            summary,
            sooner: Notify::new(),
        });
        hosted.server.data_threads.spawn(hosted.clone().run_timer());
        hosted
    }

    /// Gives the replica some input, lets it do all that it can, and sends what it has to say.
    /// Returns `None`, without calling `input`, if the replica is gone.
    pub fn drive<T>(&self, input: impl FnOnce(&mut Replica, Time) -> T) -> Option<T> {
        self.run(|running, now| input(&mut running.replica, now))
    }

    /// Gives the replica some input, and leaves the work to its own task. A server's shards then work side by side,
    /// though their input came on one connection. A replica that only waits for more is not woken, and
    /// one that has little to do does it here.
    pub fn wake_with(&self, input: impl FnOnce(&mut Replica, Time)) {
        let (mut has_output, mut is_due, mut is_little) = (false, false, false);
        if let Some(running) = self.running.lock().as_mut() {
            running.follow_map();
            let now = host::now();
            input(&mut running.replica, now);
            (has_output, is_due) = (running.replica.has_output(), running.replica.next_wake() <= now);
            is_little = is_due && running.replica.stats().held_bytes < WORTH_A_WAKE_UP_BYTES;
        }
        // A refusal must reach its connection's queue at once, since only that holds back a flood of requests.
        if has_output || is_little {
            self.drive(|_, _| ());
        } else if is_due {
            self.sooner.notify_one();
        }
    }

    /// Logs an operator's entry, and returns once it is committed and applied. After a refusal it may still be.
    pub async fn submit(&self, entry: LogEntry) -> Result<(), Refusal> {
        self.await_ticket(|replica, now, ticket| replica.submit(now, ticket, entry)).await
    }

    /// Waits until the rows are known to hold all that was acknowledged before now.
    pub async fn confirm(&self) -> Result<(), Refusal> {
        self.await_ticket(Replica::confirm).await
    }

    async fn await_ticket(&self, ask: impl FnOnce(&mut Replica, Time, u64)) -> Result<(), Refusal> {
        let (done, outcome) = oneshot::channel();
        self.run(|running, now| {
            running.last_ticket += 1;
            running.submitted.insert(running.last_ticket, done);
            ask(&mut running.replica, now, running.last_ticket);
        });
        let outcome = tokio::time::timeout(COMMIT_TIMEOUT, outcome).await.map_err(|_| Refusal::Busy)?;
        outcome.unwrap_or(Err(Refusal::NotPrimary))
    }

    pub fn summary(&self) -> Summary {
        self.summary.lock().clone()
    }

    /// See [`Replica::prepare_to_stop`]. It takes the lock, so it is not for the control thread.
    pub async fn prepare_to_stop(self: Arc<Self>) {
        self.drive(|replica, _| replica.prepare_to_stop());
        while self.drive(|replica, _| replica.is_preparing_to_stop()) == Some(true) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Takes no more input, and has the disk sync all that it was given.
    pub fn stop(&self) -> Option<Synced> {
        let Running { replica, disk, .. } = self.running.lock().take()?;
        // The process is about to end, which frees the rows much faster.
        std::mem::forget(replica);
        Some(disk.stop())
    }

    fn run<T>(&self, input: impl FnOnce(&mut Running, Time) -> T) -> Option<T> {
        let mut slot = self.running.lock();
        let running = slot.as_mut()?;
        if running.long_turns != 0 {
            hand_sockets_over();
        }
        running.follow_map();
        running.replica.set_headroom(self.server.capacity.headroom());
        running.replica.pause_loads(!self.server.capacity.has_disk_for_loads());
        running.replica.set_spare_disk(self.server.capacity.spare_disk_for_each());
        running.replica.set_memory_share(self.memory_share());
        let began = host::now();
        running.replica.note_wall_clock(began, UNIX_EPOCH.elapsed().unwrap_or_default());
        let result = input(running, began);
        let mut reservations = Vec::new();
        // The lease is judged by this reading, so it has to be taken after the input arrived.
        running.replica.advance(host::now(), &mut |connection, bytes| {
            self.server.workers.reserve(connection, bytes).map(|room| reservations.push(room)).is_some()
        });

        let ending = self.handle_outputs(running);
        drop(reservations);
        let mut summary = Summary::of(&running.replica);
        let turn = host::now() - began;
        running.long_turns = running.long_turns << 1 | u8::from(turn >= LONG_TURN);
        if summary.is_serving {
            self.server.metrics.count_work(turn);
        }
        running.replica.take_round_times().inspect(|times| self.server.metrics.count_rounds(times));
        if running.replica.next_wake() < running.timer_set_for || ending.is_some() {
            running.timer_set_for = running.replica.next_wake();
            self.sooner.notify_one();
        }
        if let Some(how) = ending
            && let Some(Running { replica, disk, .. }) = slot.take()
        {
            (summary.memory_bytes, summary.owed_bytes, summary.unsaved_bytes) = (0, 0, 0);
            (summary.compaction_bytes, summary.spillable_bytes) = (0, 0);
            self.server.capacity.remove_replica();
            disk.end(how, replica);
        }
        self.publish(summary);
        Some(result)
    }

    /// The server's replicas share equally what is left of its budget, and the room for their queues.
    fn memory_share(&self) -> MemoryShare {
        let (capacity, replicas) = (&self.server.capacity, self.server.capacity.replicas().max(1));
        let free_bytes = capacity.free_memory_bytes() / replicas as u64;
        let Summary { memory_bytes, owed_bytes, .. } = self.summary();
        MemoryShare {
            rows_bytes: memory_bytes + capacity.free_memory_for(owed_bytes),
            queue_bytes: (self.server.buffers.pool_bytes / replicas)
                .max(free_bytes as usize / 4)
                .max(MemoryShare::least_queue_bytes(replicas)),
        }
    }

    /// Returns how the replica has ended, if it has. Its outputs are queued under its lock, to keep their order.
    fn handle_outputs(&self, running: &mut Running) -> Option<Ending> {
        let mut ending: Option<Ending> = None;
        while let Some(output) = running.replica.poll_output() {
            match output {
                Output::Reply(to, reply) => {
                    if let ReplyBody::Refused { refusal: Refusal::Full(Full::Memory(server)), .. } =
                        reply.body
                        && server == self.server.member.server
                    {
                        self.server.capacity.note_refusal();
                    }
                    self.server.workers.post(to, reply);
                }
                Output::Peer(to, message) => running.peers.post(&self.server, to, message),
                // Its files are about to go, or have been set aside.
                Output::Disk(_) if ending.is_some() => {}
                Output::Disk(command) => running.disk.run(command),
                Output::Fetch(fetch) => {
                    let start =
                        || Fetcher::start(self.server.clone(), self.itself.clone(), running.extents.clone());
                    running.fetcher.get_or_insert_with(start).run(fetch);
                }
                Output::Submitted(ticket, outcome) => {
                    running.submitted.remove(&ticket).map(|caller| caller.send(outcome));
                }
                Output::SetAside => running.disk.set_aside(),
                Output::Supersede(tip) => running.disk.supersede(Some(tip)),
                Output::SupersedeRemains => running.disk.supersede(None),
                Output::CopyAside(revision) => running.disk.copy_aside(revision),
                Output::Retire => ending = Some(Shutdown::Retire),
                Output::GoBack => ending = Some(Shutdown::GoBack),
            }
        }
        running.disk.hand_over();
        ending
    }

    fn publish(&self, summary: Summary) {
        let before = std::mem::replace(&mut *self.summary.lock(), summary.clone());
        // Before the room that a drop frees shows.
        self.server.capacity.count_compaction(before.compaction_bytes, summary.compaction_bytes);
        self.server.capacity.count_memory(before.memory_bytes, summary.memory_bytes);
        self.server.capacity.count_spillable(before.spillable_bytes, summary.spillable_bytes);
        self.server.capacity.count_owed(before.owed_bytes, summary.owed_bytes);
        self.server.capacity.count_unsaved(before.unsaved_bytes, summary.unsaved_bytes);
        // A shard may come to a removal well after the map did, and after the others have eased the disk.
        if summary.stats.removals > before.stats.removals {
            self.server.capacity.make_way_for_removal();
        }
        if summary.stats.pushes > before.stats.pushes {
            self.server.transfers.note_training();
        }
        if summary.report.is_news_since(&before.report) {
            self.server.report_due.notify_one();
        }
        if summary.stats.files_damaged > before.stats.files_damaged {
            tracing::error!(
                shard = self.shard.0,
                "a file is damaged, and will be written anew: check the disk"
            );
        }
        if summary.stats.unreadable_rows > before.stats.unreadable_rows {
            tracing::error!(
                shard = self.shard.0,
                "a row cannot be read: check the disk. The shard is copied anew if another server has it"
            );
        }
        if summary.stats.digests_mismatched > before.stats.digests_mismatched {
            tracing::error!(
                shard = self.shard.0,
                "the rows differ from the primary's, and will be copied anew"
            );
        }
    }

    /// Runs the replica whenever it wants to be woken, and whenever there is a new map.
    async fn run_timer(self: Arc<Self>) {
        let mut maps = self.server.map.subscribe();
        while self.drive(|_, _| ()).is_some() {
            let Some(wake) = self.running.lock().as_mut().map(Running::set_timer) else { return };
            let wait = wake - host::now();
            if wait.is_zero() {
                tokio::task::yield_now().await;
                continue;
            }
            tokio::select! {
                () = tokio::time::sleep(wait) => {}
                () = self.sooner.notified() => {}
                _ = maps.changed() => {}
            }
        }
    }
}

/// Wakes an idle thread, which watches the sockets while this one computes.
///
/// Tokio has one idle thread watch them. When that takes a task, the others sleep on, so no other shard would get its input
/// until the task ends. A thread keeps its latest new task for itself, so it takes two to wake another.
fn hand_sockets_over() {
    if let Ok(threads) = tokio::runtime::Handle::try_current() {
        (0..2).for_each(|_| drop(threads.spawn(async {})));
    }
}

impl Running {
    fn follow_map(&mut self) {
        if self.maps.has_changed().unwrap_or(false) {
            let map = self.maps.borrow_and_update().clone();
            if let Some(map) = map {
                self.replica.handle_map(host::now(), &map);
                self.peers.follow(&map);
            }
        }
    }

    fn set_timer(&mut self) -> Time {
        self.timer_set_for = self.replica.next_wake();
        self.timer_set_for
    }
}

impl Summary {
    fn of(replica: &Replica) -> Summary {
        let (is_serving, memory_bytes) = (replica.is_serving(), replica.memory_bytes());
        let report = replica.report();
        Summary {
            report,
            spillable_bytes: memory_bytes - report.memory_bytes,
            stats: replica.stats(),
            is_serving,
            expiry_lag: replica.expiry_lag(),
            memory_bytes,
            owed_bytes: replica.owed_bytes(),
            unsaved_bytes: replica.unsaved_bytes(),
            compaction_bytes: replica.compaction_bytes(),
        }
    }
}
