//! The thread that talks to the register: it follows the map, stores decisions, and makes callers' changes.
//!
//! Only a map that was read from the register, or whose swap was confirmed, is ever published:
//! by this coordinator, or by another to the server that hands it on.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::Result;
use embank_placement::{Change, ClusterMap, Decision, MapPace, Standing};
use embank_rows::ShardId;
use embank_wire::control::AcceptedLoss;
use embank_wire::{Cause, Error, Routes, ServerId, Time};
use tokio::sync::oneshot;

use super::Coordinator;
use super::map_store::MapStore;
use super::status::log_changes;
use crate::host;

/// A failover takes two or three decisions, each of which waits for up to this long.
const DECISION_INTERVAL: Duration = Duration::from_millis(10);
/// Beyond this, callers are told to come back later.
const MAX_JOBS: usize = 4096;
/// A change is not made this long after it was asked for. Its caller has been told that it failed, or has asked again.
const MAX_CALL_AGE: Duration = Duration::from_secs(15);
/// While writes to the register fail, one is tried this often.
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A failover that has not come after this many failure timeouts is a reason to try a write, at most once a minute.
const OVERDUE_TIMEOUTS: u32 = 2;
const WRITE_TRIAL_INTERVAL: Duration = Duration::from_secs(60);
/// So is a register that says that it is full. It is asked this often.
const ROOM_CHECK_INTERVAL: Duration = Duration::from_secs(5);

type Job = Box<dyn FnOnce(&mut MapSync) + Send>;

/// The way to ask things of the map-sync thread.
pub(super) struct Jobs(SyncSender<Job>);

impl Jobs {
    pub fn new() -> (Jobs, Receiver<Job>) {
        let (jobs, queue) = sync_channel(MAX_JOBS);
        (Jobs(jobs), queue)
    }

    /// The map, as the register had it at some moment after this call began.
    pub async fn read(&self) -> Result<Arc<ClusterMap>, Error> {
        self.submit(|map_sync| Ok(Some(map_sync.if_usable()?.store.map().clone()))).await
    }

    /// Makes the change that `plan` finds for the newest map, if any, and returns a map that has it.
    /// The caller is known to have been waiting at the time `asked`. With `None`, it has to ask again.
    pub async fn change(
        &self,
        asked: Time,
        plan: impl Fn(&ClusterMap) -> Option<Change> + Send + 'static,
    ) -> Result<Option<Arc<ClusterMap>>, Error> {
        self.submit(move |map_sync| map_sync.if_usable()?.change(asked, &plan)).await
    }

    /// Takes an id for a new server.
    pub async fn assign_server_id(&self) -> Result<ServerId, Error> {
        self.submit(|map_sync| map_sync.if_usable()?.write(MapStore::assign_server_id)).await
    }

    /// Restarts a lost shard from its best remaining copy.
    pub async fn accept_loss(&self, asked: Time, shard: ShardId, token: u64) -> Result<AcceptedLoss, Error> {
        self.submit(move |map_sync| map_sync.if_usable()?.accept_loss(asked, shard, token)).await
    }

    /// Writes the newest map known into a store that has lost it, and returns whether that was needed.
    pub async fn rewrite(&self, without: Vec<ServerId>, token: u64) -> Result<bool, Error> {
        self.submit(move |map_sync| map_sync.rewrite(&without, token).map(Some)).await
    }

    /// Passes on a map that a server had. With it, workers get true routes even while the store is away
    /// or has gone back in time.
    pub fn offer(&self, map: Arc<ClusterMap>) {
        let _ = self.0.try_send(Box::new(|map_sync| map_sync.adopt(map)));
    }

    /// Repeats `attempt` for as long as it loses races with other coordinators, and someone waits for it.
    async fn submit<T: Send + 'static>(
        &self,
        attempt: impl Fn(&mut MapSync) -> Result<Option<T>, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let busy = || Error::unavailable("the coordinator has too many calls waiting");
        let (done, outcome) = oneshot::channel();
        let job: Job = Box::new(move |map_sync| {
            while !done.is_closed() {
                if let Some(outcome) = attempt(map_sync).transpose() {
                    return drop(done.send(outcome));
                }
            }
        });
        self.0.try_send(job).map_err(|_| busy())?;
        outcome.await.map_err(|_| busy())?
    }
}

pub(super) struct MapSync {
    coordinator: Arc<Coordinator>,
    store: MapStore,
    pace: MapPace,
    /// When a write was last made only to see whether it succeeds.
    last_trial: Option<Instant>,
    last_room_check: Instant,
    /// The slow servers that are giving up their shards, as last logged.
    relieved: Vec<ServerId>,
}

pub(super) fn start(coordinator: Arc<Coordinator>, store: MapStore, queue: Receiver<Job>) -> Result<()> {
    std::thread::Builder::new().name("map-sync".into()).spawn(|| {
        let pace = MapPace::new(store.map().clone());
        MapSync {
            coordinator,
            store,
            pace,
            last_trial: None,
            last_room_check: Instant::now(),
            relieved: Vec::new(),
        }
        .run(queue)
    })?;
    Ok(())
}

impl MapSync {
    fn run(mut self, queue: Receiver<Job>) {
        let (mut last_read, mut next_decision) = (Instant::now(), host::now());
        loop {
            let wake = self.pace.next_wake().map_or(next_decision, |due| due.min(next_decision));
            let first = queue.recv_timeout(wake - host::now()).into_iter();
            let jobs: Vec<Job> = first.chain(queue.try_iter()).take(MAX_JOBS).collect();
            // A caller may have just made a change through another coordinator, so its job needs a read
            // that began after it came. One serves all the workers of a job that start together.
            if !jobs.is_empty() || last_read.elapsed() >= self.store.map().settings.heartbeat() {
                let _ = self.with_store(MapStore::refresh);
                last_read = Instant::now();
            }
            for job in jobs {
                job(&mut self);
            }
            if let Some(map) = self.pace.poll(host::now()) {
                self.coordinator.for_servers.release(map);
            }
            if host::now() >= next_decision {
                let _ = self.if_usable().and_then(Self::decide);
                next_decision = host::now() + DECISION_INTERVAL;
            }
        }
    }

    fn if_usable(&mut self) -> Result<&mut Self, Error> {
        let trouble = self.coordinator.trouble.lock().clone();
        trouble.map_or(Ok(self), |why| Err(Error::unavailable(why)))
    }

    fn decide(&mut self) -> Result<bool, Error> {
        let next = self.coordinator.placement.lock().decide(host::now());
        self.log_slow_servers();
        match next {
            Some(next) => self.write(|store| store.replace(next)),
            None if self.doubts_writes() => {
                self.last_trial = Some(Instant::now());
                self.write(MapStore::touch)
            }
            None => Ok(false),
        }
    }

    /// The map does not say why their shards move.
    fn log_slow_servers(&mut self) {
        let before = std::mem::take(&mut self.relieved);
        let slow = self.coordinator.placement.lock().slow_servers();
        for (server, standing) in slow {
            let Standing::Relieved(culprit, _) = standing else { continue };
            if !before.contains(&server) {
                let evidence = self.coordinator.placement.lock().evidence(server).unwrap_or_default();
                tracing::warn!(
                    server = server.0,
                    ?culprit,
                    ?evidence,
                    "a server is much slower than its peers, and gives up its shards"
                );
            }
            self.relieved.push(server);
        }
    }

    fn count_voters(&mut self) {
        if self.store.map().settings.third_holder.is_some()
            && let Some(voters) = self.store.count_voters()
        {
            *self.coordinator.etcd_voters.lock() = Some(voters);
        }
    }

    /// Only a write shows whether writes succeed, and a standby has none of its own to make.
    fn doubts_writes(&mut self) -> bool {
        let waited = self.last_trial.map_or(Duration::MAX, |at| at.elapsed());
        if self.coordinator.write_trouble.lock().is_some() {
            return waited >= WRITE_RETRY_INTERVAL;
        }
        if self.last_room_check.elapsed() >= ROOM_CHECK_INTERVAL {
            self.last_room_check = Instant::now();
            self.count_voters();
            return self.store.is_full();
        }
        waited >= WRITE_TRIAL_INTERVAL
            && self.coordinator.placement.lock().is_failover_overdue(OVERDUE_TIMEOUTS)
    }

    fn change(
        &mut self,
        asked: Time,
        plan: &impl Fn(&ClusterMap) -> Option<Change>,
    ) -> Result<Option<Option<Arc<ClusterMap>>>, Error> {
        // A store that is full can be read, but no intent can be removed from it.
        let is_full = self.coordinator.write_trouble.lock().is_some();
        let holds = |change: &Change| {
            is_full && self.coordinator.placement.lock().confirm_unchanged(host::now(), change)
        };
        let Decision { next, is_made } = match plan(self.store.map()).filter(|change| !holds(change)) {
            Some(change) => self.coordinator.placement.lock().change_asked_at(host::now(), asked, &change)?,
            None => Decision { next: None, is_made: true },
        };
        if next.as_ref().is_some_and(|next| !self.store.has_room_for(next)) {
            return Err(Error::unavailable(
                "the coordinator's disk has no space left for more tables or settings: free some, or drop a table",
            ));
        }
        Ok(self.store_change(asked, next)?.then(|| is_made.then(|| self.store.map().clone())))
    }

    /// Returns false if another change came first.
    fn store_change(&mut self, asked: Time, next: Option<ClusterMap>) -> Result<bool, Error> {
        let Some(next) = next else { return Ok(true) };
        if host::now() - asked > MAX_CALL_AGE {
            return Err(Error::unavailable("the call took too long to reach the map"));
        }
        self.write(|store| store.replace(next))
    }

    fn adopt(&mut self, map: Arc<ClusterMap>) {
        if self.store.adopt(map) {
            self.publish();
        }
    }

    fn accept_loss(
        &mut self,
        asked: Time,
        shard: ShardId,
        token: u64,
    ) -> Result<Option<AcceptedLoss>, Error> {
        let (next, loss) = self.coordinator.placement.lock().accept_loss(host::now(), asked, shard, token)?;
        Ok(self.store_change(asked, next)?.then_some(loss))
    }

    fn rewrite(&mut self, without: &[ServerId], token: u64) -> Result<bool, Error> {
        let coordinator = self.coordinator.clone();
        coordinator.placement.lock().check_newest(host::now(), without)?;
        if self.with_store(MapStore::refresh).is_ok() {
            if token != 0 && self.store.map().rewritten_by == token {
                return Ok(true);
            }
            // The store has our map, which is good news only if there are servers to confirm it.
            coordinator.placement.lock().check_confirmed()?;
            return coordinator
                .refusals
                .recent()
                .pop()
                .map_or(Ok(false), |why| Err(Cause::Other(why).into()));
        }
        let renumber =
            |found| ClusterMap { rewritten_by: token, ..coordinator.placement.lock().map_to_rewrite(found) };
        self.write(|store| store.rewrite(renumber))
    }

    fn write<T>(&mut self, call: impl FnOnce(&mut MapStore) -> Result<T>) -> Result<T, Error> {
        let result = self.with_store(call);
        let trouble = result.as_ref().err().map(Error::to_string);
        if std::mem::replace(&mut *self.coordinator.write_trouble.lock(), trouble).is_some() && result.is_ok()
        {
            tracing::info!("can change the map again");
        }
        result
    }

    /// Uses the store, and then publishes either its map or its trouble.
    fn with_store<T>(&mut self, call: impl FnOnce(&mut MapStore) -> Result<T>) -> Result<T, Error> {
        let result = call(&mut self.store).map_err(|error| format!("{error:#}"));
        let trouble = result.as_ref().err().cloned();
        let writes_fail = self.coordinator.write_trouble.lock().is_some();
        match (std::mem::replace(&mut *self.coordinator.trouble.lock(), trouble.clone()), trouble) {
            // That has been logged, and only a write can show that it is over.
            _ if writes_fail => {}
            (None, Some(error)) => tracing::error!(error, "cannot change the map: failover has to wait"),
            (Some(_), None) => tracing::info!("can change the map again"),
            _ => {}
        }
        if result.is_ok() {
            self.publish();
        }
        result.map_err(Error::unavailable)
    }

    fn publish(&mut self) {
        let (map, before) = (self.store.map(), self.coordinator.map());
        // Before the map can be confirmed, which admits the other tokens.
        self.coordinator.security.add_revoked(map.revoked.iter().copied());
        self.coordinator.placement.lock().handle_stored(host::now(), map.clone());
        if (map.cluster, map.version()) == (before.cluster, before.version()) {
            return;
        }
        *self.coordinator.map.lock() = map.clone();
        match self.pace.handle_map(host::now(), map.clone()) {
            Some(due) => self.coordinator.for_servers.release(due),
            None => self.coordinator.for_servers.hold(map.clone()),
        }
        self.coordinator.routes.send_if_modified(|old| {
            let routes =
                Routes { is_local: old.is_local, coordinators: old.coordinators.clone(), ..map.routes() };
            let is_news = Routes { revision: routes.revision, ..Routes::clone(old) } != routes;
            *old = Arc::new(routes);
            is_news
        });
        log_changes(&before, map);
    }
}
