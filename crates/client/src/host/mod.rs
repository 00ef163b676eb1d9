//! A host's cache at work: its state machines, and the threads that drive them.
//!
//! Callers run the group under one lock, which is held for no row's arithmetic. Each lane has a thread that owns it
//! and its sockets. One more thread, the router, follows the routes.

mod bad_paths;
mod connection;
mod doubt;
mod event;
mod lanes;
mod queues;
mod report;
mod route_watch;
mod router;
mod seats;
mod servers;
mod shared;
mod step_clocks;
mod trainer;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use embank_cache::{CacheConfig, Call, Control, Group, HostConfig, JobSpec, Rank};
use embank_rows::ShardId;
use embank_wire::{MAX_ROWS_BYTES, Routes};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::queues::{Lanes, Message};
pub use self::report::label_process;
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
/// By default a lane has so many of the host's cores to itself and the trainers.
const CORES_FOR_A_LANE: usize = 4;
/// Even one trainer can have enough rows for so many. With one thread, a model of 400 tables took a third longer.
const LANES_FOR_A_TRAINER: usize = 4;
/// At this many unhandled events for the router, a coordinator's news waits.
const MAX_EVENTS: usize = 1024;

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
        let config = HostConfig {
            cache,
            job,
            shards,
            leave_timeout,
            full_timeout,
            push_bytes: MAX_ROWS_BYTES,
            seed: embank_link::random(),
        };
        let trainers = config.job.as_ref().map_or(1, |job| job.trainers);
        let owned = deal_shards(&routes, options.cache_threads.unwrap_or_else(|| usual_lanes(trainers)));

        let (senders, inboxes): (Vec<_>, Vec<_>) = owned.iter().map(|_| mpsc::unbounded_channel()).unzip();
        let (group, (router, events)) = (Group::new(config.clone()), mpsc::channel(MAX_EVENTS));
        let shared = Arc::new(Shared::new(options, &config, routes.cluster, group, Lanes(senders), router));
        let host = Self { shared, threads: Mutex::default() };
        for (number, (shards, inbox)) in owned.into_iter().zip(inboxes).enumerate() {
            host.spawn("embank-cache", lanes::run(host.shared.clone(), number, shards, inbox))?;
        }
        host.spawn(
            "embank-router",
            router::run(host.shared.clone(), control.coordinators(), routes, events),
        )?;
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

    /// Runs a `task` on a thread of its own.
    fn spawn(&self, name: &str, task: impl Future<Output = ()> + Send + 'static) -> Result<()> {
        let (shared, runtime) = (self.shared.clone(), new_runtime()?);
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            if catch_unwind(AssertUnwindSafe(|| runtime.block_on(task))).is_err() {
                shared.change(|state| state.is_broken = true);
            }
            // Without waiting for a name server that may never answer.
            runtime.shutdown_background();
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

/// A quarter of the cores, but a few even on a small host, as far as the trainers can keep them busy.
fn usual_lanes(trainers: u32) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let spare = (cores / CORES_FOR_A_LANE).max(LANES_FOR_A_TRAINER.min(cores / 2));
    spare.min(LANES_FOR_A_TRAINER * trainers as usize).max(1)
}

/// Deals the shards out to so many `lanes` at most. Those that have the same primary now stay together where they can.
fn deal_shards(routes: &Routes, lanes: usize) -> Vec<Vec<ShardId>> {
    let primary = |shard: &ShardId| routes.primaries[shard.0 as usize];
    let mut shards = Vec::from_iter((0..routes.primaries.len() as u32).map(ShardId));
    shards.sort_by_key(primary);
    let (lanes, servers) =
        (lanes.clamp(1, shards.len().max(1)), shards.chunk_by(|a, b| primary(a) == primary(b)).count());
    // With few servers for each lane, an even share of the rows matters more.
    let keeps_servers = servers >= 4 * lanes;
    let (mut dealt, mut before) = (vec![Vec::new(); lanes], 0);
    for together in shards.chunk_by(|a, b| keeps_servers && primary(a) == primary(b)) {
        dealt[(2 * before + together.len()) * lanes / (2 * shards.len())].extend(together);
        before += together.len();
    }
    dealt.retain(|shards| !shards.is_empty());
    dealt
}

impl Shared {
    fn stop(&self) {
        self.change(|state| state.is_stopped = true);
        self.lanes.tell_all(|| Message::Stop);
        self.stop_router.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shard_gets_one_lane_and_a_server_is_split_only_where_there_are_few() {
        for (servers, shards, lanes) in [(1, 1, 4), (1, 8, 4), (4, 16, 3), (120, 480, 16), (120, 481, 7)] {
            let primaries = Vec::from_iter((0..shards).map(|shard| Some(shard % servers)));
            let dealt = deal_shards(&Routes { primaries, ..Routes::default() }, lanes);
            let mut all = dealt.concat();
            all.sort();
            assert!(all.into_iter().eq((0..shards).map(ShardId)));
            assert_eq!(dealt.len(), lanes.min(shards as usize));
            assert!(dealt.iter().all(|own| own.len() <= shards as usize / lanes + 5), "{dealt:?}");
            let connections =
                dealt.iter().map(|own| own.chunk_by(|a, b| a.0 % servers == b.0 % servers).count());
            assert!(connections.sum::<usize>() <= if servers < 120 { servers as usize + lanes } else { 120 });
        }
    }
}
