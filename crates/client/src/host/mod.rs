//! A host's cache at work: its state machines, and the threads that drive them.
//!
//! Callers run the group under one lock, which is held for no row's arithmetic. Each partition has a thread that owns
//! it. One more thread, the router, owns every socket and follows the routes.

mod connection;
mod doubt;
mod event;
mod partitions;
mod queues;
mod report;
mod route_watch;
mod router;
mod shared;
mod step_clocks;
mod trainer;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use embank_cache::{CacheConfig, Call, Control, Group, HostConfig, JobSpec, Partition, Rank};
use embank_rows::ShardId;
use embank_wire::Routes;
use parking_lot::Mutex;

use self::queues::{Message, Partitions};
use self::shared::Shared;
pub(crate) use self::trainer::Trainer;
use crate::control::{ControlClient, new_runtime};
use crate::error::{Error, Result};

/// The only trainer of a cache in its own process.
const ONLY_RANK: Rank = Rank(0);
/// Telling shards that a writer is done is a courtesy, since it would expire anyway.
const CLOSE_WRITERS_TIMEOUT: Duration = Duration::from_millis(500);
/// Long enough for a full server to trim its log, so that a passing shortage costs no updates.
const FULL_TIMEOUT: Duration = Duration::from_secs(10);
/// The most threads that a cache takes unless told otherwise. The trainers need the other cores.
const MAX_PARTITIONS: usize = 8;
/// Even one trainer can have enough rows for so many. With one thread, a model of 400 tables took a third longer.
const MIN_PARTITIONS: usize = 4;

/// One cache with its connections. It runs until it is stopped or dropped.
pub(crate) struct RunningHost {
    shared: Arc<Shared>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl RunningHost {
    /// Starts a cache of the cluster that `control` calls, for a `job` or for a client that has declared none.
    pub fn start(
        control: &ControlClient,
        routes: Routes,
        cache: CacheConfig,
        job: Option<JobSpec>,
    ) -> Result<Self> {
        let options = control.options().clone();
        // Both within the timeout, so that a caller hears the reason, rather than that time ran out.
        let (leave_timeout, full_timeout) = (options.timeout / 2, FULL_TIMEOUT.min(options.timeout / 2));
        let shards = routes.primaries.len() as u32;
        let config =
            HostConfig { cache, job, shards, leave_timeout, full_timeout, seed: embank_link::random() };
        let trainers = config.job.as_ref().map_or(1, |job| job.trainers);
        let owned = deal_shards(&routes, options.cache_threads.unwrap_or_else(|| usual_partitions(trainers)));

        let (senders, inboxes): (Vec<_>, Vec<_>) = owned.iter().map(|_| mpsc::channel()).unzip();
        let (group, partitions) = (Group::new(config.clone()), Partitions::new(senders, &owned));
        let shared = Arc::new(Shared::new(options, &config, routes.cluster, group, partitions));
        let host = Self { shared, threads: Mutex::default() };
        for (shards, inbox) in owned.into_iter().zip(inboxes) {
            let partition = Partition::new(&config, shards);
            host.spawn("embank-cache", move |shared| partitions::run(shared, partition, &inbox))?;
        }
        let (runtime, coordinators) = (new_runtime()?, control.coordinators());
        host.spawn("embank-router", move |shared| {
            runtime.block_on(router::run(shared.clone(), coordinators, routes));
            // Without waiting for a name server that may never answer.
            runtime.shutdown_background();
        })?;
        Ok(host)
    }

    /// Waits until every update is acknowledged or lost, and returns how many were lost meanwhile.
    #[cfg(target_os = "linux")]
    pub fn deliver(&self, timeout: Duration) -> Result<u64> {
        // The open step may lack a trainer that never came, and none can come now.
        let (shared, trainers) =
            (&self.shared, self.shared.config.job.as_ref().map_or(1, |job| job.trainers));
        for rank in (0..trainers).map(embank_cache::Rank) {
            shared.change(|state| state.group.handle_departure(shared.now(), rank));
        }
        match self.shared.call(ONLY_RANK, Call::Control(Control::Leave), timeout) {
            Err(Error::UpdatesLost(lost)) => Ok(lost.refused + lost.unknown),
            ended => ended.map(|_| 0),
        }
    }

    /// Whether every update that it has ever accepted is acknowledged.
    #[cfg(target_os = "linux")]
    pub fn has_delivered_all(&self) -> bool {
        self.shared.state.lock().group.all_stats().all(|it| it.updates_acknowledged == it.updates_accepted)
    }

    /// Gives up on all that is still unacknowledged, for this `reason`, and disconnects.
    pub fn stop(&self, reason: Error) {
        let threads = std::mem::take(&mut *self.threads.lock());
        if !threads.is_empty() {
            let _ = self.shared.call(ONLY_RANK, Call::Stop(reason), CLOSE_WRITERS_TIMEOUT);
            self.shared.stop();
            threads.into_iter().for_each(|thread| drop(thread.join()));
        }
    }

    fn spawn(&self, name: &str, run: impl FnOnce(&Arc<Shared>) + Send + 'static) -> Result<()> {
        let shared = self.shared.clone();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            if catch_unwind(AssertUnwindSafe(|| run(&shared))).is_err() {
                shared.change(|state| state.is_broken = true);
            }
        });
        let thread = thread.map_err(|error| Error::unavailable(format!("cannot start a thread: {error}")))?;
        self.threads.lock().push(thread);
        Ok(())
    }
}

impl Drop for RunningHost {
    fn drop(&mut self) {
        self.stop(Error::Closed);
    }
}

/// One for each trainer, as far as there are cores to spare.
fn usual_partitions(trainers: u32) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (trainers as usize).clamp(MIN_PARTITIONS, MAX_PARTITIONS).min(cores / 2).max(1)
}

/// Shards that have the same primary now stay together where they can.
fn deal_shards(routes: &Routes, partitions: usize) -> Vec<Vec<ShardId>> {
    let mut shards = Vec::from_iter((0..routes.primaries.len() as u32).map(ShardId));
    shards.sort_by_key(|shard| routes.primaries[shard.0 as usize]);
    shards.chunks(shards.len().div_ceil(partitions.max(1)).max(1)).map(<[_]>::to_vec).collect()
}

impl Shared {
    fn stop(&self) {
        self.change(|state| state.is_stopped = true);
        self.partitions.tell_all(|| Message::Stop);
        self.stop_router.notify_one();
    }
}
