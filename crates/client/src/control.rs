//! Calls that are off the data path: to any coordinator that answers, or to a shard's primary.
//!
//! All of them are safe to repeat, so each is retried until it is answered or the timeout ends.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use embank_link::Link;
use embank_rows::{RowId, ShardId, TableId, TableSpec};
use embank_wire::control::{Answer, Call, DeletionId, ServerAnswer, ServerCall};
use embank_wire::status::Status;
use embank_wire::{Cause, ClusterId, Outage, Retention, Role, Routes, Staleness, TableInfo};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use crate::error::{Error, Result, link_error, timed_out};
use crate::options::{self, INTERRUPT_CHECK_INTERVAL, Options, backoff};

/// How long the first attempt may take. Each later one gets this much more, so that a silent node is
/// passed over quickly and a slow one still gets to answer in the end.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(2);
/// A server may have real work to do before it answers.
const SERVER_TIMEOUT: Duration = Duration::from_secs(10);

/// Makes blocking control calls on a cluster. Any number of threads may share one.
pub struct ControlClient {
    coordinators: Vec<String>,
    /// The index in `coordinators`, modulo their number, of the one to try next.
    preferred: AtomicUsize,
    options: Options,
    /// Forgotten whenever a call on a server fails.
    known_routes: Mutex<Option<Routes>>,
    /// Connections to servers, by address, between calls.
    idle: Mutex<HashMap<String, Vec<Link>>>,
    /// Deletions that ended without an answer, oldest first. A copy of one may still be on its way.
    abandoned: Mutex<HashMap<(ShardId, TableId), Vec<DeletionId>>>,
    runtime: Runtime,
}

impl ControlClient {
    /// Checks `address`, a coordinator's `host:port` or several with commas, but connects to nothing.
    pub fn new(address: &str, options: Options) -> Result<Self> {
        Ok(Self {
            coordinators: options::coordinators(address)?,
            preferred: AtomicUsize::new(0),
            options,
            known_routes: Mutex::default(),
            idle: Mutex::default(),
            abandoned: Mutex::default(),
            runtime: new_runtime()?,
        })
    }

    /// Another client of the same cluster, whose calls give up when `interrupted` says so.
    pub fn interrupted_by(&self, interrupted: fn() -> bool) -> Result<Self> {
        Self::new(&self.coordinators.join(","), Options { interrupted, ..self.options.clone() })
    }

    /// Another client of the same cluster, whose calls take at most so long. It starts with the same coordinator.
    pub fn with_timeout(&self, timeout: Duration) -> Result<Self> {
        Self::new(&self.coordinators().join(","), Options { timeout, ..self.options.clone() })
    }

    /// The options that it was made with.
    pub fn options(&self) -> &Options {
        &self.options
    }

    /// Makes any call on a coordinator. The answers that say no come back as errors.
    pub fn call(&self, call: Call) -> Result<Answer> {
        self.retry(None, async || self.try_coordinator(&call).await)
    }

    /// Makes any call on the primary of `shard`. The answers that say no come back as errors.
    pub fn call_primary(&self, shard: ShardId, call: ServerCall) -> Result<ServerAnswer> {
        self.retry(Some(shard), async || self.try_primary(shard, &call).await)
    }

    /// The cluster as a coordinator sees it.
    pub fn status(&self) -> Result<Status> {
        match self.call(Call::Status)? {
            Answer::Status(status) => Ok(*status),
            other => Err(unexpected(other)),
        }
    }

    /// Where the shards are served now.
    pub fn routes(&self) -> Result<Routes> {
        self.retry(None, async || self.try_routes().await)
    }

    /// Creates the table unless it exists with this `spec`, and sets whichever other settings are given.
    pub fn open_table(
        &self,
        name: &str,
        spec: TableSpec,
        staleness: Option<Staleness>,
        retention: Option<Retention>,
    ) -> Result<(TableInfo, Routes)> {
        TableInfo::check_name(name)?;
        spec.check()?;
        staleness.iter().try_for_each(Staleness::check)?;
        retention.iter().try_for_each(Retention::check)?;
        match self.call(Call::OpenTable { name: name.into(), spec, staleness, retention })? {
            Answer::Table(table, routes) => Ok((*table, routes)),
            other => Err(unexpected(other)),
        }
    }

    /// The table called `name`.
    pub fn table(&self, name: &str) -> Result<TableInfo> {
        match self.call(Call::FindTable { name: name.into() })? {
            Answer::Table(table, _) => Ok(*table),
            other => Err(unexpected(other)),
        }
    }

    /// Deletes the table called `name`, and returns what it was.
    pub fn drop_table(&self, name: &str) -> Result<TableInfo> {
        let table = self.table(name)?;
        self.call(Call::DropTable { table: table.id })?;
        Ok(table)
    }

    /// Removes these rows of `table` from their shards, one shard after another.
    pub(crate) fn delete_rows(&self, table: &TableInfo, routes: &Routes, ids: &[RowId]) -> Result<()> {
        let (salt, shards) = (table.shard_salt(), routes.primaries.len());
        let mut by_shard = vec![Vec::new(); shards];
        ids.iter().for_each(|&id| by_shard[id.shard(salt, shards as u32).0 as usize].push(id));
        for (shard, ids) in (0..).map(ShardId).zip(by_shard) {
            for ids in ids.chunks(ServerCall::MAX_DELETED_IDS) {
                self.delete_once(routes.cluster, shard, table.id, ids)?;
            }
        }
        Ok(())
    }

    /// Whoever is told of an error calls again. The first call must not then be applied after the second has returned.
    fn delete_once(&self, cluster: ClusterId, shard: ShardId, table: TableId, ids: &[RowId]) -> Result<()> {
        let ticket = match self.call_primary(shard, ServerCall::BeginDelete { cluster, shard })? {
            ServerAnswer::Ticket(ticket) => ticket,
            other => return Err(unexpected(other)),
        };
        let named = self.abandoned.lock().get(&(shard, table)).cloned().unwrap_or_default();
        let (ids, abandoned) = (ids.into(), named.clone());
        let outcome =
            self.call_primary(shard, ServerCall::Delete { cluster, shard, table, ids, ticket, abandoned });
        let mut all = self.abandoned.lock();
        let abandoned = all.entry((shard, table)).or_default();
        match outcome {
            Ok(_) => abandoned.retain(|id| !named.contains(id)),
            Err(_) => abandoned.push(ticket.id),
        }
        abandoned.drain(..abandoned.len().saturating_sub(ServerCall::MAX_ABANDONED));
        all.retain(|_, abandoned| !abandoned.is_empty());
        outcome.map(drop)
    }

    /// All the coordinators, from the one that last answered.
    pub(crate) fn coordinators(&self) -> Vec<String> {
        let from_preferred = self.coordinators.iter().cycle().skip(self.preferred.load(Relaxed));
        from_preferred.take(self.coordinators.len()).cloned().collect()
    }

    /// Repeats `attempt`, on `shard` or else on a coordinator, for as long as it is unavailable.
    fn retry<T>(&self, shard: Option<ShardId>, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
        let attempt_timeout = if shard.is_some() { SERVER_TIMEOUT } else { COORDINATOR_TIMEOUT };
        let mut trouble = format!("no answer from {}", self.coordinators.join(", "));
        let attempts = async {
            let mut failures = 0;
            loop {
                let tried = self.preferred.load(Relaxed);
                match timeout(attempt_timeout * (failures + 1), attempt()).await {
                    Ok(Err(Error::Unavailable(outage))) => trouble = outage.detail,
                    Ok(settled) => return settled,
                    Err(_silence) => {}
                }
                self.preferred.store(tried + 1, Relaxed);
                *self.known_routes.lock() = None;
                failures += 1;
                sleep(backoff(failures)).await;
            }
        };
        let ended = {
            let mut attempts = std::pin::pin!(attempts);
            let began = std::time::Instant::now();
            loop {
                // Outside the runtime, since a signal handler may well make calls of its own.
                let slice = async { timeout(INTERRUPT_CHECK_INTERVAL, &mut attempts).await };
                match self.runtime.block_on(slice) {
                    Ok(settled) => break Some(settled),
                    Err(_) if (self.options.interrupted)() => break Some(Err(Error::Interrupted)),
                    Err(_) if began.elapsed() >= self.options.timeout => break None,
                    Err(_) => {}
                }
            }
        };
        ended.unwrap_or_else(|| {
            Err(timed_out(self.options.timeout, Outage { shards: Vec::from_iter(shard), detail: trouble }))
        })
    }

    async fn try_coordinator(&self, call: &Call) -> Result<Answer> {
        let address = &self.coordinators[self.preferred.load(Relaxed) % self.coordinators.len()];
        let role = if call.is_open_to_workers() { Role::Worker } else { Role::Operator };
        match exchange(address, &mut self.connect(address, role).await?, call).await? {
            Answer::Refused(why) => Err(Error::Refused(why)),
            Answer::Denied(why) => Err(Error::Denied(why)),
            Answer::Unavailable(why) => Err(Error::unavailable(format!("{address}: {why}"))),
            answer => Ok(answer),
        }
    }

    async fn try_routes(&self) -> Result<Routes> {
        match self.try_coordinator(&Call::Watch).await? {
            Answer::Routes(routes) => Ok(self.known_routes.lock().insert(routes).clone()),
            other => Err(unexpected(other)),
        }
    }

    async fn try_primary(&self, shard: ShardId, call: &ServerCall) -> Result<ServerAnswer> {
        let known = self.known_routes.lock().clone();
        let routes = match known {
            Some(routes) => routes,
            None => self.try_routes().await?,
        };
        let address = routes
            .address(shard)
            .ok_or_else(|| Error::unavailable(format!("shard {shard} has no primary")))?;
        let role = call.role();
        let idle = self.idle.lock().get_mut(address).and_then(|links| {
            links.iter().rposition(|link| link.role == role).map(|place| links.remove(place))
        });
        let mut link = match idle {
            Some(link) => link,
            None => self.connect(address, role).await?,
        };
        let answer = exchange(address, &mut link, call).await?;
        self.idle.lock().entry(address.into()).or_default().push(link);
        match answer {
            ServerAnswer::Refused(why) => Err(Error::Refused(why)),
            ServerAnswer::Unavailable(why) => Err(Error::unavailable(format!("shard {shard}: {why}"))),
            answer => Ok(answer),
        }
    }

    async fn connect(&self, address: &str, role: Role) -> Result<Link> {
        embank_link::connect(address, &self.options.security, role)
            .await
            .map_err(|error| link_error(address, error))
    }
}

pub(crate) fn new_runtime() -> Result<Runtime> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(|error| Error::unavailable(format!("cannot set up sockets: {error}")))
}

async fn exchange<A: DeserializeOwned>(address: &str, link: &mut Link, call: &impl Serialize) -> Result<A> {
    link.sender.send(call).await.map_err(|error| link_error(address, error))?;
    link.receiver.receive().await.map_err(|error| link_error(address, error))
}

fn unexpected(answer: impl Debug) -> Error {
    Cause::Internal(format!("the cluster's answer makes no sense: {answer:?}")).into()
}
