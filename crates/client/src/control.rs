//! Calls that are off the data path: to any coordinator that answers, or to a shard's primary.
//!
//! All of them are safe to repeat, so each is retried until it is answered or the timeout ends.
//! No one coordinator speaks for all: one that fails the handshake, or cannot read the map, is passed over.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::collections::HashMap;
use std::fmt::Debug;
use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use embank_link::Link;
use embank_rows::{RowId, ShardId, TableId, TableSpec};
use embank_wire::control::{
    Answer, Call, CatalogOutline, DeletionId, DeletionTicket, Listing, ServerAnswer, ServerCall,
};
use embank_wire::status::Status;
use embank_wire::timings::{COORDINATOR_TIMEOUT, DENIAL_GRACE, SERVER_TIMEOUT};
use embank_wire::{
    Cause, ClusterId, History, Namespace, Outage, Retention, Role, Routes, Staleness, TableInfo,
};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use crate::error::{Error, Result, link_error, timed_out};
use crate::options::{self, INTERRUPT_CHECK_INTERVAL, Options, backoff};

/// How often a call that waits for a primary looks whether that has been replaced.
const ROUTES_INTERVAL: Duration = Duration::from_millis(500);

/// Makes blocking control calls on a cluster. Any number of threads may share one.
pub struct ControlClient {
    coordinators: Vec<String>,
    /// The index in `coordinators`, modulo their number, of the one to try next.
    preferred: AtomicUsize,
    /// Whether any coordinator has ever let this client in, which shows that its token and its authority are right.
    was_admitted: AtomicBool,
    /// Whether any has ever answered a call. A server lets a client in too, but does not understand its calls.
    was_answered: AtomicBool,
    /// When a coordinator first refused its token.
    token_refused: Mutex<Option<Instant>>,
    options: Options,
    /// Forgotten whenever a call on a server fails.
    known_routes: Mutex<Option<Routes>>,
    /// When a call that waits for a primary last asked for them, on behalf of all such calls.
    routes_asked: Mutex<Option<Instant>>,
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
            was_admitted: AtomicBool::new(false),
            was_answered: AtomicBool::new(false),
            token_refused: Mutex::default(),
            options,
            known_routes: Mutex::default(),
            routes_asked: Mutex::default(),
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
        self.retry(None, async |attempt| self.try_coordinators(&call, attempt).await)
    }

    /// Makes any call on the primary of `shard`. The answers that say no come back as errors.
    pub fn call_primary(&self, shard: ShardId, call: ServerCall) -> Result<ServerAnswer> {
        self.retry(Some(shard), async |attempt| self.try_primary(shard, &call, attempt).await)
    }

    /// The cluster as a coordinator sees it.
    pub fn status(&self) -> Result<Status> {
        match self.call(Call::Status)? {
            Answer::Status(status) => Ok(*status),
            other => Err(unexpected(other)),
        }
    }

    /// All tables, hidden ones too. It waits while the map cannot be read from its store, may be an old one, or is blank.
    pub fn tables(&self) -> Result<Vec<TableInfo>> {
        match self.call(Call::AllTables)? {
            Answer::Listing(listing) => Ok(listing.tables),
            other => Err(unexpected(other)),
        }
    }

    /// Those of these tables that exist. A coordinator that has lost its store can still show that all of them do, so
    /// trainers can restart then. It can never show that one does not.
    pub fn tables_among(&self, names: &BTreeSet<String>) -> Result<Vec<TableInfo>> {
        let named =
            |tables: Vec<TableInfo>| Vec::from_iter(tables.into_iter().filter(|it| names.contains(&it.name)));
        let status = match self.call(Call::Status)? {
            Answer::Status(status) => *status,
            other => return Err(unexpected(other)),
        };
        let has_lost_store = status.trouble.is_some_and(|it| it != Status::IS_BEHIND);
        match named(status.tables) {
            found if has_lost_store && found.len() == names.len() => Ok(found),
            _ => self.tables().map(named),
        }
    }

    /// Which cluster this is. It asks a coordinator only if it knows no routes that lead anywhere.
    pub fn cluster(&self) -> Result<embank_wire::ClusterId> {
        let known =
            self.known_routes.lock().as_ref().filter(|it| !it.addresses.is_empty()).map(|it| it.cluster);
        known.map_or_else(|| Ok(self.routes()?.cluster), Ok)
    }

    /// Where the shards are served now.
    pub fn routes(&self) -> Result<Routes> {
        self.retry(None, async |attempt| self.try_routes(attempt).await)
    }

    /// Creates the table unless it exists with this `spec`, and sets whichever other settings are given.
    /// If it `must_exist`, the error is [`Cause::TableNotFound`] where it would be created.
    pub fn open_table(
        &self,
        name: &str,
        spec: TableSpec,
        staleness: Option<Staleness>,
        retention: Option<Retention>,
        must_exist: bool,
    ) -> Result<(TableInfo, Routes)> {
        TableInfo::check_name(name)?;
        spec.check()?;
        staleness.iter().try_for_each(Staleness::check)?;
        retention.iter().try_for_each(Retention::check)?;
        match self.call(Call::OpenTable { name: name.into(), spec, staleness, retention, must_exist })? {
            Answer::Table(table, routes) => Ok((*table, routes)),
            other => Err(unexpected(other)),
        }
    }

    /// The table called `name`.
    pub fn table(&self, name: &str) -> Result<TableInfo> {
        Namespace::check_is_own(name)?;
        match self.call(Call::FindTable { name: name.into() })? {
            Answer::Table(table, _) => Ok(*table),
            other => Err(unexpected(other)),
        }
    }

    /// The tables that [`crate::Client::open_listed`] can open.
    pub fn listing(&self) -> Result<Listing> {
        match self.call(Call::ListTables)? {
            Answer::Listing(listing) => Ok(listing),
            other => Err(unexpected(other)),
        }
    }

    /// The tables, from the first of these `servers` that is a primary, or else of those that a coordinator names. A
    /// primary has heard of every change that has returned, which a coordinator may not have.
    ///
    /// If it `may_have_stopped`, a cluster of which no node even listens gives `None`.
    pub(crate) fn outline(
        &self,
        cluster: ClusterId,
        mut servers: Vec<String>,
        may_have_stopped: bool,
    ) -> Result<Option<CatalogOutline>> {
        // All of a job's trainers ask at once.
        let first = embank_link::random::<u64>() as usize % servers.len().max(1);
        servers.rotate_left(first);
        let (servers, call) = (RefCell::new(servers), ServerCall::Tables { cluster });
        self.retry(None, async |so_far| {
            let (asked, patience) = (servers.borrow().clone(), so_far.patience(ROUTES_INTERVAL));
            for address in &asked {
                let ask =
                    async { exchange(address, &mut self.connect(address, call.role()).await?, &call).await };
                if let Ok(Ok(ServerAnswer::Tables(outline))) = timeout(patience, ask).await {
                    return Ok(Some(outline));
                }
            }
            let all = asked.iter().chain(&self.coordinators);
            if may_have_stopped && timeout(patience, self.are_all_stopped(all)).await == Ok(true) {
                return Ok(None);
            }
            match self.try_routes(&CallProgress::default()).await {
                Ok(routes) if routes.cluster == cluster => *servers.borrow_mut() = routes.addresses,
                Ok(_) => return Err(Cause::ClusterReplaced.into()),
                Err(_) => {}
            }
            Err(Error::unavailable("no shard's primary has answered"))
        })
    }

    async fn are_all_stopped(&self, addresses: impl Iterator<Item = &String>) -> bool {
        for address in addresses {
            match embank_link::connect(address, &self.options.security, Role::Counter).await {
                Err(embank_link::Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => {}
                _ => return false,
            }
        }
        true
    }

    /// Deletes the table called `name`, and returns what it was.
    pub fn drop_table(&self, name: &str) -> Result<TableInfo> {
        Namespace::check_is_own(name)?;
        // An old map would name a table that has been replaced, and dropping that does nothing.
        let table = match self.call(Call::Catalog)? {
            Answer::Catalog(catalog) => catalog.tables.into_iter().find(|table| table.name == name),
            other => return Err(unexpected(other)),
        };
        let table = table.ok_or_else(|| Cause::TableNotFound { table: name.into() })?;
        self.call(Call::DropTable { table: table.id })?;
        Ok(table)
    }

    /// Removes these rows of `table` from their shards, one shard after another, unless its `history` is over.
    pub(crate) fn delete_rows(
        &self,
        table: &TableInfo,
        history: History,
        routes: &Routes,
        ids: &[RowId],
    ) -> Result<()> {
        let (salt, shards) = (table.shard_salt(), routes.primaries.len());
        // A shard first reads the rows that are on disk into memory. This many numbers take 12 MiB with Adam's state.
        let at_once = ((1 << 20) / table.spec.dim).clamp(1, ServerCall::MAX_DELETED_IDS);
        let mut by_shard = vec![Vec::new(); shards];
        ids.iter().for_each(|&id| by_shard[id.shard(salt, shards as u32).0 as usize].push(id));
        for (shard, ids) in (0..).map(ShardId).zip(by_shard) {
            for ids in ids.chunks(at_once) {
                self.delete_once(routes.cluster, shard, table, history, ids)?;
            }
        }
        Ok(())
    }

    /// Whoever is told of an error calls again. The first call must not then be applied after the second has returned.
    fn delete_once(
        &self,
        cluster: ClusterId,
        shard: ShardId,
        table: &TableInfo,
        history: History,
        ids: &[RowId],
    ) -> Result<()> {
        let (table, fingerprint) = (table.id, table.fingerprint());
        let ticket = match self.call_primary(shard, ServerCall::BeginDelete { cluster, shard })? {
            // A table's id can outlast a history, whose end we may not have heard of.
            ServerAnswer::Ticket(ticket) if ticket.history > history => return Err(Error::HistoryChanged),
            ServerAnswer::Ticket(ticket) => DeletionTicket { history, ..ticket },
            other => return Err(unexpected(other)),
        };
        let named = self.abandoned.lock().get(&(shard, table)).cloned().unwrap_or_default();
        let (ids, abandoned) = (ids.into(), named.clone());
        let outcome = self.call_primary(
            shard,
            ServerCall::Delete { cluster, shard, table, ids, ticket, abandoned, fingerprint },
        );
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
    fn retry<T>(
        &self,
        shard: Option<ShardId>,
        attempt: impl AsyncFn(&CallProgress) -> Result<T>,
    ) -> Result<T> {
        let so_far = CallProgress::default();
        let attempts = async {
            loop {
                let patience = shard.map_or(Duration::MAX, |_| so_far.patience(SERVER_TIMEOUT));
                match timeout(patience, attempt(&so_far)).await {
                    Ok(Err(Error::Unavailable(outage))) => {
                        *so_far.trouble.borrow_mut() = Some(outage.detail);
                        so_far.awaited.take();
                    }
                    Ok(settled) => return settled,
                    Err(_silence) => {}
                }
                self.preferred.fetch_add(1, Relaxed);
                *self.known_routes.lock() = None;
                so_far.failures.set(so_far.failures.get() + 1);
                sleep(backoff(so_far.failures.get())).await;
            }
        };
        let ended = {
            let mut attempts = std::pin::pin!(attempts);
            let began = Instant::now();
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
            if let Some(why) = so_far.denial.take().filter(|_| !self.was_admitted.load(Relaxed)) {
                return Err(Error::Denied(why));
            }
            let silent = |address| format!("no answer from the shard's primary, {address}");
            let mut detail = match (so_far.trouble.take(), so_far.awaited.take()) {
                (Some(trouble), Some((address, since))) if since.elapsed() >= ROUTES_INTERVAL => {
                    format!("{trouble}; then {}", silent(address))
                }
                (None, Some((address, _))) => silent(address),
                (trouble, _) => trouble.unwrap_or_else(|| self.silence()),
            };
            if self.was_admitted.load(Relaxed) && !self.was_answered.load(Relaxed) {
                detail += "; check that the address is a coordinator's, and not a server's";
            }
            Err(timed_out(self.options.timeout, Outage { shards: Vec::from_iter(shard), detail }))
        })
    }

    /// Asks each coordinator in turn. An answer that may be out of date is taken only if none has a better one.
    async fn try_coordinators(&self, call: &Call, so_far: &CallProgress) -> Result<Answer> {
        let (first, count) = (self.preferred.load(Relaxed), self.coordinators.len());
        let (mut old, mut warnings) = (Vec::new(), Vec::new());
        let (mut denials, mut has_answer) = (0, false);
        for at in (first..first + count).map(|at| at % count) {
            let address = &self.coordinators[at];
            // With an answer in hand, the call must not end in a timeout.
            let spare =
                if old.is_empty() { Duration::MAX } else { self.options.timeout / (2 * count as u32) };
            let patience = so_far.patience(COORDINATOR_TIMEOUT).min(spare);
            let Ok(answer) = timeout(patience, self.try_coordinator(address, call)).await else { continue };
            let trouble = match answer {
                Ok(Answer::Refused(why)) => return Err(Error::Refused(why)),
                Ok(Answer::Denied(why)) => return Err(Error::Denied(why)),
                Ok(Answer::Unavailable(why)) => {
                    has_answer = true;
                    *so_far.trouble.borrow_mut() = Some(format!("{address}: {why}"));
                    continue;
                }
                Ok(mut answer) => {
                    if let Some((revision, why)) = doubt(&answer) {
                        warnings
                            .extend(why.map(|why| format!("Coordinator {address} is in trouble: {why}.")));
                        old.push((revision, answer));
                        continue;
                    }
                    if let Answer::Status(status) = &mut answer {
                        status.warnings.append(&mut warnings);
                    }
                    self.preferred.store(at, Relaxed);
                    return Ok(answer);
                }
                Err(Error::Denied(why)) => {
                    denials += 1;
                    so_far.denial.borrow_mut().insert(why).clone()
                }
                Err(Error::Unavailable(outage)) => outage.detail,
                Err(other) => return Err(other),
            };
            // What a coordinator has said tells more than that another one is dead.
            if !has_answer {
                *so_far.trouble.borrow_mut() = Some(trouble);
            }
        }
        let is_token_wrong = !self.was_admitted.load(Relaxed)
            && self.token_refused.lock().is_some_and(|at| at.elapsed() >= DENIAL_GRACE);
        match old.into_iter().max_by_key(|(revision, _)| *revision) {
            Some((_, Answer::OldTable(table, routes))) => Ok(Answer::Table(table, routes)),
            Some((_, answer)) => Ok(answer),
            None if denials == count || (denials > 0 && is_token_wrong) => {
                Err(Error::Denied(so_far.denial.take().unwrap_or_default()))
            }
            None => Err(Error::unavailable(so_far.trouble.take().unwrap_or_else(|| self.silence()))),
        }
    }

    async fn try_coordinator(&self, address: &str, call: &Call) -> Result<Answer> {
        let link = embank_link::connect(address, &self.options.security, call.role()).await;
        if link.as_ref().is_err_and(embank_link::Error::is_token_refused) {
            self.token_refused.lock().get_or_insert_with(Instant::now);
        }
        let mut link = link.map_err(|error| link_error(address, error))?;
        self.was_admitted.store(true, Relaxed);
        loop {
            let mut answer: Answer = exchange(address, &mut link, call).await?;
            self.was_answered.store(true, Relaxed);
            if let Some(routes) = answer.routes_mut() {
                self.options.security.note_routes(&routes.coordinators);
            }
            match answer {
                Answer::AskAgain => {}
                answer => return Ok(answer),
            }
        }
    }

    fn silence(&self) -> String {
        format!("no answer from {}", self.coordinators.join(", "))
    }

    async fn try_routes(&self, so_far: &CallProgress) -> Result<Routes> {
        match self.try_coordinators(&Call::Watch, so_far).await? {
            Answer::Routes(routes) => Ok(self.known_routes.lock().insert(routes).clone()),
            other => Err(unexpected(other)),
        }
    }

    async fn try_primary(
        &self,
        shard: ShardId,
        call: &ServerCall,
        so_far: &CallProgress,
    ) -> Result<ServerAnswer> {
        let known = self.known_routes.lock().clone();
        let mut routes = match known {
            Some(routes) => routes,
            None => self.try_routes(so_far).await?,
        };
        match self.try_route(&routes, shard, call, so_far).await {
            // The routes stay like this for as long as the map's store is down.
            Err(Error::Unavailable(_)) if routes.pass_to_successor(shard) => {
                let answer = self.try_route(&routes, shard, call, so_far).await?;
                // So that the next call, which may end what this one began, goes there too.
                if let Some(known) =
                    self.known_routes.lock().as_mut().filter(|it| it.revision == routes.revision)
                {
                    known.pass_to_successor(shard);
                }
                Ok(answer)
            }
            answer => answer,
        }
    }

    async fn try_route(
        &self,
        routes: &Routes,
        shard: ShardId,
        call: &ServerCall,
        so_far: &CallProgress,
    ) -> Result<ServerAnswer> {
        let address = routes
            .address(shard)
            .ok_or_else(|| Error::unavailable(format!("shard {shard} has no primary")))?;
        so_far.awaited.replace(Some((address.into(), Instant::now())));
        // A paused server's kernel takes connections and calls, so only the map can tell that waiting is useless.
        tokio::select! {
            biased;
            answer = self.call_server(address, shard, call) => answer,
            () = self.replaced(shard, routes) => {
                Err(Error::unavailable(format!("{address} did not answer, and is no longer the primary of shard {shard}")))
            }
        }
    }

    /// Returns once newer routes than `old` lead elsewhere for `shard`.
    async fn replaced(&self, shard: ShardId, old: &Routes) {
        loop {
            sleep(ROUTES_INTERVAL).await;
            let is_due = {
                let mut asked = self.routes_asked.lock();
                let is_due = asked.is_none_or(|at| at.elapsed() >= ROUTES_INTERVAL / 2);
                is_due.then(|| *asked = Some(Instant::now())).is_some()
            };
            if is_due {
                // The call needs no coordinator, so their troubles are not its own.
                let _ = self.try_routes(&CallProgress::default()).await;
            }
            let is_news =
                |new: &Routes| new.revision > old.revision && new.address(shard) != old.address(shard);
            if self.known_routes.lock().as_ref().is_some_and(is_news) {
                return;
            }
        }
    }

    async fn call_server(&self, address: &str, shard: ShardId, call: &ServerCall) -> Result<ServerAnswer> {
        let role = call.role();
        let idle = self.idle.lock().get_mut(address).and_then(|links| {
            links.iter().rposition(|link| link.role == role).map(|place| links.remove(place))
        });
        let mut link = match idle {
            Some(link) => link,
            None => self.connect(address, role).await?,
        };
        let answer = exchange(address, &mut link, call).await?;
        // A stale name may have led to another server, and only dialling looks it up again.
        if !matches!(answer, ServerAnswer::Unavailable(_)) {
            self.idle.lock().entry(address.into()).or_default().push(link);
        }
        match answer {
            ServerAnswer::Refused(why) => Err(Error::Refused(why)),
            ServerAnswer::Denied(why) => Err(Error::Denied(why)),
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

/// How one call has fared so far.
#[derive(Default)]
struct CallProgress {
    failures: Cell<u32>,
    /// Why the last attempt failed.
    trouble: RefCell<Option<String>>,
    /// Why the last handshake with a coordinator that failed did so.
    denial: RefCell<Option<String>>,
    /// The primary that owes an answer, and since when.
    awaited: RefCell<Option<(String, Instant)>>,
}

impl CallProgress {
    fn patience(&self, at_first: Duration) -> Duration {
        at_first * (self.failures.get() + 1)
    }
}

/// The revision of the map behind an answer that may be out of date, and why it may be.
fn doubt(answer: &Answer) -> Option<(u64, Option<&str>)> {
    match answer {
        Answer::OldTable(_, routes) => Some((routes.revision, None)),
        Answer::Status(status) => status.trouble.as_deref().map(|why| (status.revision, Some(why))),
        _ => None,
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
