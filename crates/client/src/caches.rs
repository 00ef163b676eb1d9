//! A client's caches, and which of them each of its tables is trained through.
//!
//! A table is in the client's own cache unless it is in an open job. The client's own cache starts at its first use,
//! so a trainer that only takes part in jobs has no threads or sockets for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use embank_cache::{CacheConfig, Control, Count, Handle, Stats};
use embank_rows::TableId;
use embank_wire::control::CatalogOutline;
use embank_wire::{Cause, Claim, Generation, History, Outage, Routes, TableInfo};
use hashbrown::HashMap;
use parking_lot::Mutex;

use crate::control::ControlClient;
use crate::errands::Errands;
use crate::error::{Error, Result, timed_out, worse};
use crate::host::{RunningHost, Trainer};
use crate::session::{Answer, Counts, Departure, Operation, Session};
use crate::side_by_side;

/// How long a close that can do without it waits for a server's word on its job's tables.
const BRIEF_TIMEOUT: Duration = Duration::from_secs(1);

/// A restore may keep a table's id, but never its history.
pub(crate) type TableKey = (TableId, History);

/// A cache, and a table's name in it.
pub(crate) type Route = (Arc<dyn Session>, Handle);

/// The routes of many tables.
pub(crate) struct Routed {
    /// Their caches, each with its job if it has one.
    pub sessions: Vec<(Arc<dyn Session>, Option<String>)>,
    /// For each table, which of those it is in, and its name there.
    pub tables: Vec<(usize, Handle)>,
}

pub(crate) struct Caches {
    pub control: Arc<ControlClient>,
    pub config: CacheConfig,
    pub errands: Errands,
    /// See [`crate::Client::set_positions`].
    pub positions: Mutex<embank_wire::Positions>,
    /// Any other cluster whose nodes all refuse connections may be restarting.
    is_local: bool,
    state: Mutex<State>,
}

struct State {
    /// The latest that a coordinator has given.
    routes: Routes,
    own: Option<Arc<dyn Session>>,
    /// The open jobs, by name.
    jobs: BTreeMap<String, Arc<dyn Session>>,
    /// Those that have taken no step since a drain succeeded.
    drained: BTreeSet<String>,
    tables: HashMap<TableKey, Box<OpenTable>>,
    /// Of the jobs that are over.
    past: Counts,
    is_closed: bool,
}

struct OpenTable {
    info: TableInfo,
    own: Option<Handle>,
    job: Option<(String, Handle)>,
    past: Counts,
    /// Its generation, as it was last given or handed from one cache to another. The cache in use may have taken one since.
    claim: Claim,
    /// Whether this client has itself put another table in its place.
    is_replaced_on_purpose: bool,
}

impl Caches {
    pub fn new(control: Arc<ControlClient>, config: CacheConfig) -> Result<Self> {
        let (routes, (own, jobs, drained, tables, past, is_closed)) = (control.routes()?, Default::default());
        Ok(Self {
            control,
            config,
            errands: Errands::default(),
            positions: Mutex::default(),
            is_local: routes.is_local,
            state: Mutex::new(State { routes, own, jobs, drained, tables, past, is_closed }),
        })
    }

    pub fn timeout(&self) -> Duration {
        self.control.options().timeout
    }

    /// Waits until the batches that were announced in the background have reached their caches.
    pub fn catch_up(&self) -> Result<()> {
        self.errands.wait(self.control.options().interrupted)
    }

    pub fn routes(&self) -> Routes {
        self.state.lock().routes.clone()
    }

    /// Tells a job's cache what has become of its tables, and fails if one that the job has trained is gone.
    /// A cache with nothing to send would not hear of that.
    ///
    /// A drop is no failure for a trainer that `has_peers`, since one of them may have finished and cleaned up.
    pub fn check_rows_stand(&self, job: &str, session: &dyn Session, has_peers: bool) -> Result<()> {
        let handles = BTreeMap::from_iter(
            self.state
                .lock()
                .tables
                .iter()
                .filter_map(|(&key, table)| Some((key, table.job.as_ref().filter(|it| it.0 == job)?.1))),
        );
        let routes = session.counts(None, self.timeout()).routes;
        let Some(outline) = self.outline(routes, self.timeout(), false)? else { return Ok(()) };
        let tell = |control| session.call(&Operation::Control(control), &mut [], self.timeout());
        tell(Control::History(outline.history))?;
        let (gone, mut checked) = (self.find_gone(&outline, handles.keys()), Ok(()));
        for (key, why) in gone.into_iter().filter(|it| !has_peers || it.1 == Error::HistoryChanged) {
            if session.counts(Some(handles[&key]), self.timeout()).is_counted_on {
                tell(Control::Abandon { table: key.0, successor: None, is_intended: false })?;
                checked = Err(why);
            }
        }
        checked
    }

    /// See [`ControlClient::outline`]. The `routes` are those that a job's cache knows, if that can still be asked.
    fn outline(
        &self,
        routes: Option<Routes>,
        timeout: Duration,
        may_have_stopped: bool,
    ) -> Result<Option<CatalogOutline>> {
        let known = self.routes();
        let servers = routes.map(|it| it.addresses).filter(|it| !it.is_empty()).unwrap_or(known.addresses);
        let may_have_stopped = may_have_stopped && self.is_local;
        match self.control.with_timeout(timeout)?.outline(known.cluster, servers, may_have_stopped) {
            Err(Error::Unavailable(outage)) => {
                let detail = "the job's updates were acknowledged, but no server has said whether a restore has undone them since";
                Err(timed_out(timeout, Outage { detail: detail.into(), ..outage }))
            }
            answer => answer,
        }
    }

    /// The tables that were dropped, or that another client has replaced.
    fn find_gone<'a>(
        &self,
        outline: &CatalogOutline,
        keys: impl Iterator<Item = &'a TableKey>,
    ) -> Vec<(TableKey, Error)> {
        let tables = &self.state.lock().tables;
        keys.filter(|&key| !tables[key].is_replaced_on_purpose)
            .filter_map(|&key| Some((key, outline.check_stands(key, &tables[&key].info.name).err()?)))
            .collect()
    }

    /// Notes whether a drain has answered for all of a job's steps. Its tables may then be replaced, as after its close.
    pub fn note_drained(&self, job: &str, is_drained: bool) {
        let drained = &mut self.state.lock().drained;
        if is_drained {
            drained.insert(job.into());
        } else {
            drained.remove(job);
        }
    }

    /// See [`crate::Client::note_replaced`].
    pub fn note_replaced(&self, names: &[String]) {
        for table in self.state.lock().tables.values_mut() {
            table.is_replaced_on_purpose |= names.contains(&table.info.name);
        }
    }

    /// Notes a table as a coordinator has just described it, and tells the caches that have it of any new bounds.
    pub fn open(&self, info: &TableInfo, routes: &Routes) -> Result<TableKey> {
        let (key, mut state) = ((info.id, routes.history), self.state.lock());
        if state.is_closed {
            return Err(Error::Closed);
        } else if state.routes.addresses.is_empty() && state.tables.is_empty() && state.jobs.is_empty() {
            // Those may be of the blank cluster that a coordinator makes up when it has lost its map.
            state.routes = routes.clone();
        } else if routes.cluster != state.routes.cluster {
            return Err(Cause::ClusterReplaced.into());
        } else if routes.revision > state.routes.revision {
            state.routes = routes.clone();
        }
        let new = || OpenTable {
            info: info.clone(),
            own: None,
            job: None,
            past: Counts::default(),
            claim: Claim::None,
            is_replaced_on_purpose: false,
        };
        let table = state.tables.entry(key).or_insert_with(|| new().into());
        if info.fingerprint() != table.info.fingerprint() {
            return Err(Cause::ClusterReplaced.into());
        } else if info.revision > table.info.revision {
            table.info = info.clone();
        }
        let routes = state.all_routes(key);
        drop(state);
        routes.iter().try_for_each(|(session, _)| self.open_in(&**session, info, key).map(drop))?;
        Ok(key)
    }

    /// Where a table is trained now.
    pub fn route(&self, key: TableKey) -> Result<Route> {
        let mut routed = self.route_all([key].into_iter(), false)?;
        Ok((routed.sessions.remove(0).0, routed.tables[0].1))
    }

    /// The same for many. Those that are `only_read` do without the agent of a job that is over, which may have gone
    /// with the trainer that ended it.
    pub fn route_all(&self, keys: impl Iterator<Item = TableKey>, only_read: bool) -> Result<Routed> {
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(Error::Closed);
        }
        let is_retired =
            |(name, session): (&String, &Arc<dyn Session>)| session.has_retired().then(|| name.clone());
        let retired = Vec::from_iter(state.jobs.iter().filter(|_| only_read).filter_map(is_retired));
        let mut routed = Routed { sessions: Vec::new(), tables: Vec::with_capacity(keys.size_hint().0) };
        for key in keys {
            let mut table = &state.tables[&key];
            let is_in_job = table.job.as_ref().is_some_and(|(job, _)| !retired.contains(job));
            if !is_in_job && table.own.is_none() {
                self.own_route(&mut state, key)?;
                table = &state.tables[&key];
            }
            let (job, handle) = match &table.job {
                Some((job, handle)) if is_in_job => (Some(job), *handle),
                _ => (None, table.own.expect("it was just opened")),
            };
            let known = routed.sessions.iter().position(|it| it.1.as_ref() == job);
            routed.tables.push((known.unwrap_or(routed.sessions.len()), handle));
            if known.is_none() {
                let session = job.map_or(state.own.as_ref(), |job| state.jobs.get(job));
                routed.sessions.push((session.expect("a table's cache is open").clone(), job.cloned()));
            }
        }
        Ok(routed)
    }

    fn own_route(&self, state: &mut State, key: TableKey) -> Result<Route> {
        let own = match &state.own {
            _ if state.is_closed => return Err(Error::Closed),
            Some(own) => own.clone(),
            None => {
                let host = RunningHost::start(&self.control, state.routes.clone(), self.config, None)?;
                state.own.insert(Arc::new(Trainer::alone(host))).clone()
            }
        };
        let table = state.tables.get_mut(&key).expect("a table stays open");
        if let Some(handle) = table.own {
            return Ok((own, handle));
        }
        let handle = self.open_in(&*own, &table.info, key)?;
        self.give_claims(&*own, vec![(handle, table.claim)])?;
        Ok((own, *table.own.insert(handle)))
    }

    /// The client's own cache of a table that has moved to a job's. It may have accepted another thread's update
    /// just after the flush with which the job began.
    pub fn former_route(&self, key: TableKey) -> Option<Route> {
        let state = self.state.lock();
        let table = &state.tables[&key];
        state.own.clone().zip(table.own).filter(|_| table.job.is_some())
    }

    /// See [`crate::Table::set_generation`].
    pub fn set_generation(&self, key: TableKey, generation: Option<Generation>) -> Result<()> {
        let state = self.state.lock();
        let at_least = state.tables[&key].claim.generation().map_or(Claim::None, Claim::Proposed);
        let (claim, routes) = (generation.map_or(at_least, Claim::Settled), state.all_routes(key));
        drop(state);
        routes
            .iter()
            .rev()
            .try_for_each(|(session, handle)| self.give_claims(&**session, vec![(*handle, claim)]))?;
        self.state.lock().tables.get_mut(&key).expect("a table stays open").claim = claim;
        Ok(())
    }

    /// A table's generation in the cache that trains it now. A lost agent may not have told its latest.
    pub fn claim(&self, key: TableKey) -> Claim {
        let state = self.state.lock();
        let (given, route) = (state.tables[&key].claim, state.all_routes(key).pop());
        drop(state);
        route.map_or(given, |(session, handle)| {
            given.merge(session.counts(Some(handle), self.timeout()).claim)
        })
    }

    /// Moves tables to the cache of a job, which `start` makes once the client's own cache has flushed them.
    pub fn begin_job(
        &self,
        name: &str,
        keys: &[TableKey],
        start: impl FnOnce(&[TableInfo]) -> Result<Arc<dyn Session>>,
    ) -> Result<Arc<dyn Session>> {
        self.catch_up()?;
        let state = self.state.lock();
        state.check_free(name, keys)?;
        let infos = Vec::from_iter(keys.iter().map(|key| state.tables[key].info.clone()));
        let (own, used) =
            (state.own.clone(), Vec::from_iter(keys.iter().filter_map(|key| state.tables[key].own)));
        drop(state);
        if let Some(own) = own {
            own.call(&Operation::Control(Control::Flush(Some(used.clone()))), &mut [], self.timeout())?;
            own.call(&Operation::Control(Control::Evict(used)), &mut [], self.timeout())?;
        }
        let claims = Vec::from_iter(keys.iter().map(|&key| self.claim(key)));
        let session = start(&infos)?;
        let handles = infos.iter().zip(keys).map(|(info, &key)| self.open_in(&*session, info, key));
        let handles = handles.collect::<Result<Vec<_>>>()?;
        self.give_claims(&*session, handles.iter().copied().zip(claims.iter().copied()).collect())?;
        let mut state = self.state.lock();
        state.check_free(name, keys)?;
        for ((key, handle), claim) in keys.iter().zip(handles).zip(claims) {
            let table = state.tables.get_mut(key).expect("a table stays open");
            (table.job, table.claim) = (Some((name.into(), handle)), claim);
        }
        state.jobs.insert(name.into(), session.clone());
        Ok(session)
    }

    /// Closes a job's cache, unless that is done, and gives its tables back to the client's own.
    pub fn end_job(
        &self,
        name: &str,
        session: &Arc<dyn Session>,
        departure: Departure,
        timeout: Duration,
    ) -> Result<()> {
        let is_open = |state: &State| state.jobs.get(name).is_some_and(|open| Arc::ptr_eq(open, session));
        if !is_open(&self.state.lock()) {
            return Ok(());
        }
        let (began, untold) = (Instant::now(), self.errands.hurry().err());
        let closed = session.call(&Operation::Close(departure), &mut [], timeout).err();
        let closed = closed.into_iter().chain(untold).reduce(worse).map_or(Ok(()), Err);
        let mut state = self.state.lock();
        if !is_open(&state) {
            return closed;
        }
        state.jobs.remove(name);
        let is_drained = state.drained.remove(name);
        let mut common = Counts { agent: None, ..session.counts(None, timeout) };
        let (routes, mut history) = (common.routes.take(), state.routes.history);
        state.past.add(common);
        let (mut claims, mut trained, all) = (Vec::new(), Vec::new(), session.all_counts(timeout));
        let rows_moved = session.counts(Some(Handle(0)), timeout).table.rows_moved;
        for (&key, table) in &mut state.tables {
            if let Some((_, handle)) = table.job.take_if(|(job, _)| job == name) {
                let mut counts = all.get(handle.0 as usize).cloned().unwrap_or_default();
                counts.table.rows_moved.clone_from(&rows_moved);
                table.claim = table.claim.merge(counts.claim);
                claims.extend(table.own.map(|own| (own, table.claim)));
                trained.extend(counts.is_counted_on.then_some(key));
                history = history.min(key.1);
                table.past.add(counts);
            }
        }
        let handed_back = state.own.as_ref().filter(|_| !state.is_closed).map_or(Ok(()), |own| {
            // Another thread may have looked rows up there while the job was being declared.
            let evict = Operation::Control(Control::Evict(claims.iter().map(|it| it.0).collect()));
            own.call(&evict, &mut [], timeout).and(self.give_claims(&**own, claims))
        });
        drop(state);
        // The cache cannot tell a restore from an accepted loss, and only the latter matters after a drain.
        let may_be_excused = is_drained && closed == Err(Error::HistoryChanged);
        if may_be_excused {
            handed_back?
        } else {
            closed.clone().and(handed_back)?
        }
        if trained.is_empty() && !may_be_excused {
            return Ok(());
        }
        // The routes that told the cache of a new history also say whether a loss began it.
        let closed = match routes.as_ref().filter(|it| may_be_excused && it.history > history) {
            Some(routes) if routes.last_loss > history => return closed,
            Some(_) => Ok(()),
            None => closed,
        };
        let must_know = (!is_drained || closed.is_err()) && departure == Departure::Orderly;
        let left = if must_know { timeout.saturating_sub(began.elapsed()) } else { Duration::ZERO };
        let outline = match self.outline(routes, left.max(BRIEF_TIMEOUT), true) {
            Ok(Some(outline)) => outline,
            Err(error) if (must_know && !is_drained) || error == Error::Interrupted => return Err(error),
            Ok(None) | Err(_) => return closed,
        };
        let is_undone = match is_drained {
            true => outline.last_loss > history,
            false => self.find_gone(&outline, trained.iter()).iter().any(|it| it.1 == Error::HistoryChanged),
        };
        if is_undone { Err(Error::HistoryChanged) } else { Ok(()) }
    }

    /// See [`crate::Client::deliver`]. The client's own cache goes first, since a job may wait for other hosts.
    pub fn deliver(&self) {
        let state = self.state.lock();
        let mut keys = Vec::from_iter(state.tables.keys().copied());
        keys.sort_by_key(|key| state.tables[key].job.is_some());
        let routes = Vec::from_iter(keys.into_iter().flat_map(|key| state.all_routes(key)));
        drop(state);
        for (session, table) in routes {
            let delivered =
                session.call(&Operation::Control(Control::Deliver(table)), &mut [], self.timeout());
            if let Err(
                Error::Unavailable(_)
                | Error::Refused(Cause::ClusterReplaced)
                | Error::HostMissing(_)
                | Error::Interrupted,
            ) = delivered
            {
                return;
            }
        }
    }

    /// Forgets a table in every cache, with its updates. The table that has replaced it may have the same id.
    pub fn abandon(&self, table: TableId, successor: Option<TableKey>, is_intended: bool) -> Result<()> {
        let state = self.state.lock();
        let spared = successor.map(|key| state.all_routes(key)).unwrap_or_default();
        let sessions = state.sessions();
        drop(state);
        sessions.iter().try_for_each(|session| {
            let successor = spared.iter().find(|route| Arc::ptr_eq(&route.0, session)).map(|route| route.1);
            let abandon = Control::Abandon { table, successor, is_intended };
            match self.call_unless_closing(&**session, abandon, self.timeout()) {
                // That cache is gone already, and its session keeps the loss.
                Err(Error::Refused(Cause::AgentLost { .. })) => Ok(()),
                answer => answer,
            }
        })
    }

    pub fn flush(&self) -> Result<()> {
        self.catch_up()?;
        let state = self.state.lock();
        let sessions = if state.is_closed { return Err(Error::Closed) } else { state.sessions() };
        drop(state);
        let (began, mut left) = (Instant::now(), self.timeout());
        for session in sessions {
            self.call_unless_closing(&*session, Control::Flush(None), left)?;
            left = self.timeout().saturating_sub(began.elapsed());
        }
        Ok(())
    }

    /// The traffic of all caches so far, and their counts for one table.
    pub fn counts(&self, key: Option<TableKey>, timeout: Duration) -> Counts {
        let state = self.state.lock();
        let (sessions, routes) = (state.sessions(), key.map(|key| state.all_routes(key)).unwrap_or_default());
        let past = key.map(|key| state.tables[&key].past.clone()).unwrap_or_default();
        let mut total = Counts { traffic: state.past.traffic, ..past };
        drop(state);
        for session in sessions {
            match routes.iter().find(|route| Arc::ptr_eq(&route.0, &session)) {
                Some(&(_, handle)) => total.add(session.counts(Some(handle), timeout)),
                None if key.is_none() => total.add(session.counts(None, timeout)),
                None => total.traffic.add(&session.counts(None, timeout).traffic),
            }
        }
        total
    }

    /// Whether each table's counts meet a `test`, in any cache or in a job that is over. It waits for no agent.
    pub fn test_counts(&self, keys: &[TableKey], test: impl Fn(&Stats) -> bool) -> Vec<bool> {
        let sessions = self.state.lock().sessions();
        let all = Vec::from_iter(sessions.iter().map(|it| (it, it.all_counts(Duration::ZERO))));
        let meets = |(session, handle): Route| {
            let of_session = all.iter().find(|it| Arc::ptr_eq(it.0, &session));
            of_session.and_then(|it| it.1.get(handle.0 as usize)).is_some_and(|it| test(&it.table))
        };
        let state = self.state.lock();
        keys.iter()
            .map(|key| test(&state.tables[key].past.table) || state.all_routes(*key).into_iter().any(meets))
            .collect()
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Closes every cache, and waits for any that is being closed already. If updates are lost, the error counts them all.
    pub fn close(&self, departure: Departure, timeout: Duration) -> Result<()> {
        let mut state = self.state.lock();
        state.is_closed = true;
        self.errands.close();
        let jobs = state.jobs.iter().map(|(name, session)| (Some(name.clone()), session.clone()));
        let all = Vec::from_iter(jobs.chain(state.own.clone().map(|own| (None, own))));
        drop(state);
        side_by_side::for_each(&all, self.control.options().interrupted, |(job, session)| match job {
            Some(name) => self.end_job(name, session, departure, timeout),
            None => session.call(&Operation::Close(departure), &mut [], timeout).map(drop),
        })
    }

    /// For a call on all caches. If another thread is closing this one's job, which flushes it, it waits for that instead.
    fn call_unless_closing(&self, session: &dyn Session, control: Control, timeout: Duration) -> Result<()> {
        match session.call(&Operation::Control(control), &mut [], timeout) {
            Err(Error::Closed) if !self.is_closed() => {
                session.call(&Operation::Close(Departure::Orderly), &mut [], timeout).map(drop)
            }
            answer => answer.map(drop),
        }
    }

    fn give_claims(&self, session: &dyn Session, claims: Vec<(Handle, Claim)>) -> Result<()> {
        session.call(&Operation::Control(Control::Claim(claims)), &mut [], self.timeout()).map(drop)
    }

    fn open_in(&self, session: &dyn Session, info: &TableInfo, (_, history): TableKey) -> Result<Handle> {
        match session.call(
            &Operation::Control(Control::Open { table: info.clone(), history }),
            &mut [],
            self.timeout(),
        )? {
            Answer::Opened(handle) => Ok(handle),
            other => Err(Cause::Internal(format!("the cache's answer makes no sense: {other:?}")).into()),
        }
    }
}

impl State {
    fn sessions(&self) -> Vec<Arc<dyn Session>> {
        self.own.iter().chain(self.jobs.values()).cloned().collect()
    }

    /// Every cache that has the table.
    fn all_routes(&self, key: TableKey) -> Vec<Route> {
        let table = &self.tables[&key];
        let in_job = table.job.as_ref().map(|(job, handle)| (self.jobs[job].clone(), *handle));
        self.own.clone().zip(table.own).into_iter().chain(in_job).collect()
    }

    fn check_free(&self, name: &str, keys: &[TableKey]) -> Result<()> {
        let taken = keys
            .iter()
            .map(|key| &self.tables[key])
            .find_map(|it| Some((&it.info.name, &it.job.as_ref()?.0)));
        match taken {
            _ if self.is_closed => Err(Error::Closed),
            Some((table, job)) => {
                Err(Error::Invalid(format!("table {table:?} is in the job {job:?}: close that first")))
            }
            None if self.jobs.contains_key(name) => {
                Err(Error::Invalid(format!("this client has a job called {name:?} already")))
            }
            None => Ok(()),
        }
    }
}
