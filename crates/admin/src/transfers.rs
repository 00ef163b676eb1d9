//! What checkpoints, restores, exports and imports share: the cluster's catalog, and jobs on its shards.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use embank_checkpoint::export::version::Padding;
use embank_checkpoint::row_file::{self, OnProgress};
use embank_checkpoint::{Location, interrupt};
use embank_client::ControlClient;
use embank_rows::{ShardId, TableId};
use embank_shard::RowBlock;
use embank_wire::control::{Answer, Call, ServerAnswer, ServerCall, TableStats};
use embank_wire::transfer::{JobId, Pace, RowChunk, RowFile, SnapshotInfo, TransferReply, TransferRequest};
use embank_wire::{Catalog, Cause, ClusterId, CoordinatorNames, History, LogIndex, Mark, Outage};

use parking_lot::Mutex;

use crate::cut::{Cut, by_primary};
use crate::task_pool::TaskPool;
use crate::{Error, Result};

/// How many shards' rows pass through the caller at once. Each has up to some tens of megabytes in flight.
pub(crate) const MAX_RELAYED_SHARDS: usize = 16;

/// How many shards the caller directs at once when no rows pass through it.
pub(crate) const MAX_DIRECT_SHARDS: usize = 256;

/// How often a shard's snapshot is started, if its primary keeps failing over.
const ATTEMPTS: usize = 4;

/// A server ends a job after a minute without a call, and one write to a slow destination can take longer.
pub(crate) const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(3);

/// Checkpoints, restores, exports and imports one cluster's tables. It needs the operator's token.
pub struct Transfers {
    /// For the caller's own thread.
    pub(crate) control: Arc<ControlClient>,
    /// For the threads of the task pool, whose calls give up when it stops.
    pub(crate) pool_control: ControlClient,
    keep_alive_control: OnceLock<Result<ControlClient>>,
    /// What snapshots are taken from, if not from the shards as they are.
    pub(crate) cut: Mutex<Option<Cut>>,
    pub(crate) pool: TaskPool,
    pub(crate) id: ClusterId,
    pub(crate) shards: u32,
    coordinators: CoordinatorNames,
    paddings: BTreeMap<String, Option<Padding>>,
    saves_model: bool,
    num_embeddings: BTreeMap<String, u64>,
}

impl Transfers {
    pub(crate) fn new(control: Arc<ControlClient>, show_progress: bool) -> Result<Self> {
        let pool = TaskPool { show_progress, interrupted: control.options().interrupted };
        let pool_control = control.interrupted_by(interrupt::is_stopped)?;
        // A map that stands in for a lost one has another id, but gives no catalog.
        let routes = loop {
            let before = control.routes()?.cluster;
            control.call(Call::Catalog)?;
            let routes = control.routes()?;
            if routes.cluster == before {
                break routes;
            }
        };
        let (keep_alive_control, cut) = Default::default();
        Ok(Self {
            control,
            pool_control,
            keep_alive_control,
            cut,
            pool,
            id: routes.cluster,
            shards: routes.primaries.len() as u32,
            coordinators: if routes.is_local { Default::default() } else { routes.coordinators.clone() },
            paddings: BTreeMap::new(),
            saves_model: false,
            num_embeddings: BTreeMap::new(),
        })
    }

    /// Has its files name the paddings of the caller's own model for these tables, and not those of their trainers.
    /// Unless it `saves_model`, they hide no row that those trainers may use.
    pub fn with_paddings(mut self, paddings: BTreeMap<String, Option<Padding>>, saves_model: bool) -> Self {
        (self.paddings, self.saves_model) = (paddings, saves_model);
        self
    }

    /// Has its files say that the caller's model gives row 0 for these tables' ids from the given one on.
    pub fn with_num_embeddings(mut self, num_embeddings: BTreeMap<String, u64>) -> Self {
        self.num_embeddings = num_embeddings;
        self
    }

    pub(crate) fn num_embeddings_of(&self, table: &embank_wire::TableInfo) -> Option<u64> {
        // A model's save has that model's bound, even if that is none.
        let is_models = self.saves_model && self.paddings.contains_key(&table.name);
        self.num_embeddings.get(&table.name).copied().or(table.num_embeddings.filter(|_| !is_models))
    }

    pub(crate) fn padding_of(&self, table: &embank_wire::TableInfo) -> Option<Padding> {
        // Another job may train that id, and its row must not be hidden.
        let of_trainers = table.padding.map(|id| Padding { id, yields_to_row: true });
        let padding = self.paddings.get(&table.name).copied().unwrap_or(of_trainers)?;
        let may_hide = self.saves_model || table.padding == Some(padding.id);
        Some(Padding { yields_to_row: padding.yields_to_row || !may_hide, ..padding })
    }

    /// Which cluster this is.
    pub fn cluster(&self) -> ClusterId {
        self.id
    }

    /// What tells it from a copy of its disks, which has the same id. A local cluster has none, since its port varies.
    pub fn coordinators(&self) -> &CoordinatorNames {
        &self.coordinators
    }

    /// Opens a location whose waits end by the same interrupts as these transfers. Call it on their thread.
    pub fn open(&self, url: &str) -> Result<Location> {
        Ok(Location::open(url)?.interrupted_by(self.pool.interrupted))
    }

    pub(crate) fn catalog(&self) -> Result<Catalog> {
        read_catalog(&self.control)
    }

    /// Waits until every shard has committed this `revision` of the catalog. Servers hear of it in their own time, and
    /// until then they would serve the workers that it shuts out.
    pub(crate) fn await_catalog(&self, revision: u64) -> Result<()> {
        let ask = |shard| ServerCall::AwaitCatalog { cluster: self.id, shard, revision };
        let asked = self.for_each_shard("switching", MAX_DIRECT_SHARDS, |shard, _| {
            self.pool_control.call_primary(shard, ask(shard))
        });
        asked.map(drop)
    }

    /// Runs `task` for every shard.
    pub(crate) fn for_each_shard<T: Send>(
        &self,
        label: &'static str,
        threads: usize,
        task: impl Fn(ShardId, OnProgress<'_>) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        self.pool.run(label, self.shards as usize, threads, |shard, on_progress| {
            task(ShardId(shard as u32), on_progress)
        })
    }

    /// Whether every primary would use `location` itself. An error if one has roots and it is outside them.
    pub(crate) fn is_direct(&self, location: &Location) -> Result<bool> {
        let servers = by_primary(&self.control.routes()?, (0..self.shards).map(ShardId));
        let answers = self.pool.run("connecting", servers.len(), MAX_DIRECT_SHARDS, |server, _| {
            self.request(servers[server][0], TransferRequest::CheckLocation { url: location.to_string() })
        })?;
        Ok(answers.iter().all(|answer| *answer == TransferReply::Direct(true)))
    }

    /// What each of these tables holds, over all shards.
    pub(crate) fn table_stats(&self, tables: &[TableId]) -> Result<Vec<TableStats>> {
        let answers =
            self.for_each_shard("counting", MAX_DIRECT_SHARDS, |shard, _| self.shard_stats(shard, tables))?;
        totals(answers, tables.len())
    }

    pub(crate) fn shard_stats(&self, shard: ShardId, tables: &[TableId]) -> Result<ServerAnswer> {
        self.pool_control
            .call_primary(shard, ServerCall::TableStats { cluster: self.id, shard, tables: tables.into() })
    }

    /// Gives `read` a snapshot of `shard`, and another if the primary fails before it is done. The `mark` is that of the
    /// positions in `tables`.
    pub(crate) fn with_snapshot<T>(
        &self,
        shard: ShardId,
        history: History,
        (tables, mark): (&[(TableId, LogIndex)], Mark),
        (pace, weights): (Pace, Option<embank_rows::Dtype>),
        mut read: impl FnMut(&mut RemoteJob<'_>, SnapshotInfo) -> Result<T>,
    ) -> Result<T> {
        let mut attempts = 1;
        loop {
            let (mut job, cut) = (self.job(shard), self.cut.lock().as_ref().map(|cut| cut.id));
            let begin = TransferRequest::Begin {
                job: job.id,
                history,
                tables: tables.into(),
                pace,
                mark,
                weights,
                cut,
            };
            let snapshot_info = match self.request(shard, begin)? {
                TransferReply::Begun(snapshot_info) if snapshot_info.tables.len() == tables.len() => {
                    snapshot_info
                }
                other => return Err(unexpected(other)),
            };
            (job.is_begun, job.position, job.most_bytes) =
                (true, snapshot_info.position, snapshot_info.most_bytes);
            if let Some(cut) = &*self.cut.lock() {
                cut.check(shard, tables.iter().map(|it| it.0), &snapshot_info)?;
            }
            match self.keeping_alive(shard, job.id, || read(&mut job, snapshot_info)) {
                Err(Error::Unavailable(why)) if attempts < ATTEMPTS => {
                    tracing::warn!(%shard, %why, "starting again")
                }
                outcome => return outcome,
            }
            attempts += 1;
        }
    }

    /// Reads and checks some of a checkpoint's `files`, or if it `is_direct` has the primary of `shard` do so.
    pub(crate) fn verify_files(
        &self,
        shard: ShardId,
        location: &Location,
        files: &[RowFile],
        is_direct: bool,
        on_progress: OnProgress<'_>,
    ) -> Result<()> {
        if !is_direct || files.is_empty() {
            return row_file::verify(location, files, on_progress);
        }
        let (mut job, url) = (self.job(shard), location.to_string());
        job.run_on_server(&TransferRequest::Verify { job: job.id, url, files: files.into() }, on_progress)
            .map(drop)
    }

    pub(crate) fn keep_alive_control(&self) -> &Result<ControlClient> {
        self.keep_alive_control.get_or_init(|| self.pool_control.with_timeout(KEEP_ALIVE_TIMEOUT))
    }

    fn keeping_alive<T>(&self, shard: ShardId, job: JobId, work: impl FnOnce() -> T) -> T {
        std::thread::scope(|scope| {
            let (_until_done, done) = channel::<()>();
            scope.spawn(move || {
                while done.recv_timeout(KEEP_ALIVE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    let call = ServerCall::Transfer {
                        cluster: self.id,
                        shard,
                        transfer: TransferRequest::KeepAlive { job },
                    };
                    // A failure that lasts is met again by the work.
                    if let Ok(control) = self.keep_alive_control() {
                        let _ = control.call_primary(shard, call);
                    }
                }
            });
            work()
        })
    }

    pub(crate) fn job(&self, shard: ShardId) -> RemoteJob<'_> {
        RemoteJob {
            transfers: self,
            shard,
            id: JobId(embank_link::random()),
            position: LogIndex(0),
            most_bytes: 0,
            calls: 0,
            is_begun: false,
        }
    }

    /// Sets rows of a table that is being loaded, and waits until they are committed.
    pub(crate) fn load(&self, shard: ShardId, table: TableId, rows: RowBlock) -> Result<()> {
        self.request(shard, TransferRequest::Load { table, rows: rows.into_bytes() }).map(drop)
    }

    pub(crate) fn request(&self, shard: ShardId, transfer: TransferRequest) -> Result<TransferReply> {
        match self
            .pool_control
            .call_primary(shard, ServerCall::Transfer { cluster: self.id, shard, transfer })?
        {
            ServerAnswer::Transfer(TransferReply::Lost(why)) => {
                Err(Outage { shards: vec![shard], detail: format!("shard {shard}: {why}") }.into())
            }
            ServerAnswer::Transfer(answer) => Ok(answer),
            other => Err(unexpected(other)),
        }
    }
}

/// Work on one shard's primary. Dropping it ends that work.
pub(crate) struct RemoteJob<'a> {
    transfers: &'a Transfers,
    shard: ShardId,
    pub id: JobId,
    /// The log position of the job's snapshot.
    pub position: LogIndex,
    most_bytes: u64,
    calls: u64,
    /// Whether the primary is there to be told that the job has ended.
    is_begun: bool,
}

impl RemoteJob<'_> {
    /// The snapshot's next rows.
    pub fn take(&mut self) -> Result<RowChunk> {
        self.calls += 1;
        match self.request(TransferRequest::Take {
            job: self.id,
            call: self.calls - 1,
            position: self.position,
        })? {
            TransferReply::Rows(chunk) => Ok(chunk),
            other => Err(unexpected(other)),
        }
    }

    /// Writes the snapshot to a new file, or if it `is_direct` has the server do so. Also returns the tables that were
    /// dropped meanwhile.
    pub fn write(
        &mut self,
        location: &Location,
        name: String,
        is_direct: bool,
        on_progress: OnProgress<'_>,
    ) -> Result<(RowFile, Vec<TableId>)> {
        if !is_direct {
            return row_file::write(location, &name, self.most_bytes, || self.take(), on_progress).map_err(
                |error| match error {
                    Error::Denied(why) => Error::Denied(format!(
                        "{why}. That is enough only under a server's --checkpoint-root"
                    )),
                    other => other,
                },
            );
        }
        let save =
            TransferRequest::Save { job: self.id, url: location.to_string(), name, position: self.position };
        match self.run_on_server(&save, on_progress)? {
            TransferReply::Saved(file) => Ok((file, Vec::new())),
            TransferReply::SavedWithout(file, dropped) => Ok((file, dropped)),
            other => Err(unexpected(other)),
        }
    }

    /// Repeats `transfer` for as long as the server is working on it.
    pub fn run_on_server(
        &mut self,
        transfer: &TransferRequest,
        on_progress: OnProgress<'_>,
    ) -> Result<TransferReply> {
        loop {
            match self.request(transfer.clone())? {
                TransferReply::Working(progress) => on_progress(progress)?,
                outcome => return Ok(outcome),
            }
        }
    }

    fn request(&mut self, transfer: TransferRequest) -> Result<TransferReply> {
        let answer = self.transfers.request(self.shard, transfer);
        self.is_begun = !matches!(answer, Err(Error::Unavailable(_)));
        answer
    }
}

impl Drop for RemoteJob<'_> {
    fn drop(&mut self) {
        if self.is_begun {
            // If this is lost, the server ends the job when it has heard nothing for a while.
            let _ = self.transfers.request(self.shard, TransferRequest::End { job: self.id });
        }
    }
}

pub(crate) fn read_catalog(control: &ControlClient) -> Result<Catalog> {
    match control.call(Call::Catalog)? {
        Answer::Catalog(catalog) => Ok(catalog),
        other => Err(unexpected(other)),
    }
}

/// Adds up the shards' `answers` about so many `tables`.
pub(crate) fn totals(answers: Vec<ServerAnswer>, tables: usize) -> Result<Vec<TableStats>> {
    let shards = answers.into_iter().map(|answer| match answer {
        ServerAnswer::TableStats(stats) if stats.len() == tables => Ok(stats),
        other => Err(unexpected(other)),
    });
    let shards = shards.collect::<Result<Vec<_>>>()?;
    Ok((0..tables).map(|i| shards.iter().map(|shard| &shard[i]).sum()).collect())
}

pub(crate) fn unexpected(answer: impl Debug) -> Error {
    Cause::Internal(format!("the cluster's answer makes no sense: {:.200}", format!("{answer:?}"))).into()
}
