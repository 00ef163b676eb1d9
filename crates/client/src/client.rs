//! A trainer's client: connecting, opening tables, declaring jobs, and closing without losing anything in silence.

use std::sync::Arc;
use std::time::Duration;

use embank_cache::{CacheConfig, JobSpec, Rank, WhyOut, WindowOptions, Windows};
use embank_rows::TableSpec;
use embank_wire::control::Listing;
use embank_wire::{Retention, Staleness};

use crate::agent::{self, AgentCommand};
use crate::caches::Caches;
use crate::control::ControlClient;
use crate::error::{Error, Result};
use crate::host::{RunningHost, Trainer};
use crate::job::Job;
use crate::options::Options;
use crate::session::{Departure, Session};
use crate::table::Table;
use crate::windowed::{AllReduce, OwningAllReduce, Windowed};

/// One trainer's connections to a cluster. Any number of threads may share it.
///
/// Dropping it closes it, but only [`Self::close`] can return what was lost.
pub struct Client {
    caches: Arc<Caches>,
}

impl Client {
    /// Connects through `address`: a coordinator's `host:port`, or several with commas. The `cache` settings are for
    /// all of the client's tables.
    pub fn connect(address: &str, options: Options, cache: CacheConfig) -> Result<Self> {
        let control = Arc::new(ControlClient::new(address, options)?);
        Ok(Self { caches: Arc::new(Caches::new(control, cache)?) })
    }

    /// Opens the table called `name`, creating it if need be, and sets its bounds.
    /// With no `staleness`, a table keeps the bounds that it has, and a new one gets the defaults.
    ///
    /// Opening a table again gives the same cache.
    pub fn table(
        &self,
        name: &str,
        spec: TableSpec,
        staleness: impl Into<Option<Staleness>>,
    ) -> Result<Table> {
        self.table_with_retention(name, spec, staleness.into(), None)
    }

    /// As [`Self::table`], and also sets which rows the table keeps. With no `retention`, that stays as it is.
    pub fn table_with_retention(
        &self,
        name: &str,
        spec: TableSpec,
        staleness: Option<Staleness>,
        retention: Option<Retention>,
    ) -> Result<Table> {
        self.open_table(name, spec, staleness, retention, false)
    }

    /// As [`Self::table_with_retention`]. A table that `must_exist` is not created, even if it was dropped a moment ago.
    pub fn open_table(
        &self,
        name: &str,
        spec: TableSpec,
        staleness: Option<Staleness>,
        retention: Option<Retention>,
        must_exist: bool,
    ) -> Result<Table> {
        spec.check()?;
        self.caches.config.check(&spec)?;
        let (description, routes) =
            self.control().open_table(name, spec, staleness, retention, must_exist)?;
        Ok(Table { key: self.caches.open(&description, &routes)?, caches: self.caches.clone(), description })
    }

    /// Opens a table without a call, if the `listing` has it with these settings. Otherwise that forgets the table, which the
    /// caller is about to change with [`Self::open_table`].
    pub fn open_listed(
        &self,
        listing: &mut Listing,
        name: &str,
        spec: TableSpec,
        staleness: Option<Staleness>,
        retention: Option<Retention>,
    ) -> Result<Option<Table>> {
        let Some(place) = listing.place_of(name) else { return Ok(None) };
        let description = listing.tables[place].clone();
        let is_as_listed = description.spec == spec
            && staleness.is_none_or(|it| it == description.staleness)
            && retention.is_none_or(|it| it == description.retention);
        if !is_as_listed {
            listing.tables.remove(place);
            return Ok(None);
        }
        self.caches.config.check(&spec)?;
        let key = self.caches.open(&description, &listing.routes)?;
        Ok(Some(Table { key, caches: self.caches.clone(), description }))
    }

    /// Takes part in a job as the trainer of this `rank` on its host. Until the job is closed, all calls on these
    /// `tables` go to the job's cache, and their gradients to [`Job::step`].
    ///
    /// A host of several trainers shares its cache through an `agent`. If that cannot be had, the error is
    /// [`embank_wire::Cause::CannotShare`], and the trainers may declare another job as a host each. After any
    /// error this trainer counts as one that has yet to come, so the call can be repeated.
    pub fn job(&self, spec: JobSpec, rank: Rank, tables: &[&Table], agent: &AgentCommand) -> Result<Job> {
        self.unconfirmed_job(spec, rank, tables, agent, None).inspect(Job::confirm)
    }

    /// [`Self::job`], for a job that may train in windows, where a step waits for no server. It does so if its tables
    /// set a stride, and as long as it announces its batches [far enough ahead](Job::steps_ahead).
    ///
    /// Either all of a job's trainers make this call, or none.
    pub fn job_in_windows(
        &self,
        spec: JobSpec,
        rank: Rank,
        tables: &[&Table],
        agent: &AgentCommand,
        mut all_reduce: AllReduce,
        options: WindowOptions,
    ) -> Result<Job> {
        let all_reduce = Box::new(move |mut floats: Vec<f32>| all_reduce(&mut floats).map(|()| floats));
        self.unconfirmed_job(spec, rank, tables, agent, Some((all_reduce, options))).inspect(Job::confirm)
    }

    /// Either of those, for a caller who may still fail, and calls [`Job::confirm`] once it no longer can.
    pub fn unconfirmed_job(
        &self,
        spec: JobSpec,
        rank: Rank,
        tables: &[&Table],
        agent: &AgentCommand,
        windows: Option<(OwningAllReduce, WindowOptions)>,
    ) -> Result<Job> {
        spec.check(rank)?;
        if !tables.iter().all(|table| Arc::ptr_eq(&table.caches, &self.caches)) {
            return Err(Error::Invalid("a job's tables must have been opened by its client".into()));
        }
        // In one order on all trainers, whichever order they were given in.
        let mut keys = Vec::from_iter(tables.iter().map(|table| (&table.description.name, table.key)));
        keys.sort();
        keys.dedup();
        let (keys, caches) = (Vec::from_iter(keys.into_iter().map(|(_, key)| key)), &self.caches);
        let start = || -> Result<Arc<dyn Session>> {
            if spec.trainers > 1 {
                return agent::join(caches, &spec, rank, &keys, agent);
            }
            let host =
                RunningHost::start(&caches.control, caches.routes(), caches.config, Some(spec.clone()))?;
            Ok(Arc::new(Trainer::alone(host)))
        };
        let mut windowed = Err(WhyOut::NoAllReduce);
        let session = caches.begin_job(&spec.name, &keys, |infos| {
            let cache = start()?;
            let Some((all_reduce, options)) = windows else { return Ok(cache) };
            windowed = Windows::why_never(&spec, infos).map_or(Ok(()), Err).map(|()| {
                let shards = caches.routes().primaries.len() as u32;
                let windows = Windows::new(&spec, rank, shards, caches.config, options);
                Arc::new(Windowed::new(
                    cache.clone(),
                    windows,
                    all_reduce,
                    caches.control.options().interrupted,
                ))
            });
            Ok(windowed.clone().map_or(cache, |it| it as Arc<dyn Session>))
        })?;
        Ok(Job::new(caches.clone(), session, windowed, spec))
    }

    /// Deletes a table from the cluster, and with it any updates to it that this client's caches still hold.
    pub fn drop_table(&self, name: &str) -> Result<()> {
        self.note_dropped(self.control().drop_table(name)?.id)
    }

    /// Gives up the updates that this client's caches hold for a `table` which it has itself had dropped.
    pub fn note_dropped(&self, table: embank_rows::TableId) -> Result<()> {
        self.caches.abandon(table, None, true)
    }

    /// Calls that are off the data path, made with this client's address and token.
    pub fn control(&self) -> &Arc<ControlClient> {
        &self.caches.control
    }

    /// Says where this trainer is in its runs. All updates that it hands over from now on carry that to the shards.
    pub fn set_positions(&self, positions: embank_wire::Positions) -> Result<()> {
        if positions.len() > embank_wire::Position::MAX_IN_A_PUSH {
            return Err(Error::Invalid(format!("a client cannot be in {} runs", positions.len())));
        }
        *self.caches.positions.lock() = positions;
        Ok(())
    }

    /// Flushes every open table. Of one that was dropped or whose history is over, it reports the loss once.
    pub fn flush(&self) -> Result<()> {
        self.caches.flush()
    }

    /// Notes that this client has itself replaced the tables of these `names`, which its jobs then need not be told.
    pub fn note_replaced(&self, names: &[String]) {
        self.caches.note_replaced(names);
    }

    /// Sends all that the caches hold, as far as that can be done, and leaves any failure for a later call to report.
    pub fn deliver(&self) {
        self.caches.deliver();
    }

    /// Frees the cache of `table` if a restore or an import has replaced it with `successor`. Unless this client has
    /// done that itself, so that it `is_intended`, the successor's next write or flush reports the updates given up.
    pub fn forget_if_superseded(&self, table: &Table, successor: &Table, is_intended: bool) -> Result<()> {
        if table.key == successor.key {
            return Ok(());
        }
        self.caches.route(successor.key)?;
        self.caches.abandon(table.key.0, Some(successor.key), is_intended)
    }

    /// Leaves every job, flushes every table and disconnects. If updates are lost, the error counts them.
    pub fn close(&self) -> Result<()> {
        self.close_within(Departure::Orderly, Duration::MAX)
    }

    /// Whether closing has begun.
    pub fn is_closed(&self) -> bool {
        self.caches.is_closed()
    }

    /// Closes, but gives up on unacknowledged updates after `timeout`, if that is sooner than usual.
    pub fn close_within(&self, departure: Departure, timeout: Duration) -> Result<()> {
        self.caches.close(departure, timeout.min(self.caches.timeout()))
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if let Err(error) = self.close() {
            tracing::error!(%error, "a client was dropped before its updates were acknowledged");
        }
    }
}
