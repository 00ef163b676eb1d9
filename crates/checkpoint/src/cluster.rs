//! The caller's hold on a cluster: its catalog, and jobs on its shards.

use std::fmt::Debug;

use embank_client::Operator;
use embank_rows::{ShardId, TableId};
use embank_shard::RowBlock;
use embank_wire::control::{Answer, Call, ServerAnswer, ServerCall, TableStats};
use embank_wire::transfer::{Cut, JobId, Taken, Transfer, Transferred};
use embank_wire::{Catalog, ClusterId, History, LogIndex};

use crate::crew::{self, Audience};
use crate::place::Place;
use crate::row_file::Report;
use crate::{Error, Result};

/// How many shards' rows pass through the caller at once. Each has up to some tens of megabytes in flight.
pub(crate) const RELAYED_AT_ONCE: usize = 16;

/// How many shards the caller directs at once when no rows pass through it.
pub(crate) const DIRECTED_AT_ONCE: usize = 256;

/// How often a shard's snapshot is started, if its primary keeps failing over.
const ATTEMPTS: usize = 4;

/// Checkpoints, restores, exports and imports one cluster's tables. It needs the operator's token.
pub struct Cluster {
    /// For the caller's own thread.
    operator: Operator,
    /// For the threads of a crew, whose calls give up when it stops.
    crew_operator: Operator,
    pub(crate) audience: Audience,
    pub(crate) id: ClusterId,
    pub(crate) shards: u32,
}

impl Cluster {
    /// Reaches the cluster as `operator` does. Long calls draw a progress bar if the caller `wants_progress`.
    pub fn new(operator: &Operator, wants_progress: bool) -> Result<Self> {
        let audience = Audience { wants_progress, interrupted: operator.options().interrupted };
        let crew_operator = operator.interrupted_by(crew::is_stopped)?;
        let operator = operator.interrupted_by(audience.interrupted)?;
        let routes = operator.routes()?;
        Ok(Self {
            operator,
            crew_operator,
            audience,
            id: routes.cluster,
            shards: routes.primaries.len() as u32,
        })
    }

    pub(crate) fn catalog(&self) -> Result<Catalog> {
        match self.operator.call(Call::Catalog)? {
            Answer::Catalog(catalog) => Ok(catalog),
            other => Err(unexpected(other)),
        }
    }

    /// Stores the catalog's next revision. It is refused if another change came first.
    pub(crate) fn replace_catalog(&self, next: Catalog) -> Result<()> {
        self.operator.call(Call::ReplaceCatalog(next)).map(drop)
    }

    /// Runs `task` for every shard.
    pub(crate) fn each_shard<T: Send>(
        &self,
        label: &'static str,
        at_once: usize,
        task: impl Fn(ShardId, Report<'_>) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        self.audience
            .run(label, self.shards as usize, at_once, |shard, report| task(ShardId(shard as u32), report))
    }

    /// Whether every primary would use `place` itself. An error if one has roots and it is outside them.
    pub(crate) fn is_direct(&self, place: &Place) -> Result<bool> {
        let answers = self.each_shard("connecting", DIRECTED_AT_ONCE, |shard, _| {
            self.ask(shard, Transfer::Reach { url: place.to_string() })
        })?;
        Ok(answers.iter().all(|answer| *answer == Transferred::Direct(true)))
    }

    /// What each of these tables holds, over all shards.
    pub(crate) fn table_stats(&self, tables: &[TableId]) -> Result<Vec<TableStats>> {
        let count = |shard, table| match self
            .crew_operator
            .call_primary(shard, ServerCall::TableStats { cluster: self.id, shard, table })?
        {
            ServerAnswer::TableStats(table_stats) => Ok(table_stats),
            other => Err(unexpected(other)),
        };
        let shards = self.each_shard("counting", DIRECTED_AT_ONCE, |shard, _| {
            tables.iter().map(|&table| count(shard, table)).collect::<Result<Vec<_>>>()
        })?;
        Ok((0..tables.len()).map(|place| total(shards.iter().map(|shard| &shard[place]))).collect())
    }

    /// Gives `read` a snapshot of `shard`, and another if the primary fails before it is done.
    pub(crate) fn with_snapshot<T>(
        &self,
        shard: ShardId,
        history: History,
        tables: &[(TableId, LogIndex)],
        mut read: impl FnMut(&mut Job<'_>, Cut) -> Result<T>,
    ) -> Result<T> {
        let mut attempts = 1;
        loop {
            let mut job = self.job(shard);
            let cut =
                match self.ask(shard, Transfer::Begin { job: job.id, history, tables: tables.into() })? {
                    Transferred::Begun(cut) if cut.tables.len() == tables.len() => cut,
                    other => return Err(unexpected(other)),
                };
            job.is_begun = true;
            match read(&mut job, cut) {
                Err(Error::Unavailable(why)) if attempts < ATTEMPTS => {
                    tracing::warn!(%shard, why, "starting again")
                }
                outcome => return outcome,
            }
            attempts += 1;
        }
    }

    pub(crate) fn job(&self, shard: ShardId) -> Job<'_> {
        Job { cluster: self, shard, id: JobId(rand::random()), calls: 0, is_begun: false }
    }

    /// Sets rows of a table that is being loaded, and waits until they are committed.
    pub(crate) fn load(&self, shard: ShardId, table: TableId, rows: RowBlock) -> Result<()> {
        self.ask(shard, Transfer::Load { table, rows: rows.into_bytes() }).map(drop)
    }

    fn ask(&self, shard: ShardId, transfer: Transfer) -> Result<Transferred> {
        match self
            .crew_operator
            .call_primary(shard, ServerCall::Transfer { cluster: self.id, shard, transfer })?
        {
            ServerAnswer::Transferred(Transferred::Lost(why)) => {
                Err(Error::Unavailable(format!("shard {shard}: {why}")))
            }
            ServerAnswer::Transferred(answer) => Ok(answer),
            other => Err(unexpected(other)),
        }
    }
}

/// Work on one shard's primary. Dropping it ends that work.
pub(crate) struct Job<'a> {
    cluster: &'a Cluster,
    shard: ShardId,
    pub id: JobId,
    calls: u64,
    /// Whether the primary is there to be told that the job has ended.
    is_begun: bool,
}

impl Job<'_> {
    /// The snapshot's next rows.
    pub fn take(&mut self) -> Result<Taken> {
        self.calls += 1;
        match self.ask(Transfer::Take { job: self.id, call: self.calls - 1 })? {
            Transferred::Rows(taken) => Ok(taken),
            other => Err(unexpected(other)),
        }
    }

    /// Repeats `transfer` for as long as the server is working on it.
    pub fn direct(&mut self, transfer: &Transfer, report: Report<'_>) -> Result<Transferred> {
        loop {
            match self.ask(transfer.clone())? {
                Transferred::Working(progress) => report(progress)?,
                outcome => return Ok(outcome),
            }
        }
    }

    fn ask(&mut self, transfer: Transfer) -> Result<Transferred> {
        let answer = self.cluster.ask(self.shard, transfer);
        self.is_begun = !matches!(answer, Err(Error::Unavailable(_)));
        answer
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        if self.is_begun {
            // If this is lost, the server ends the job when it has heard nothing for a while.
            let _ = self.cluster.ask(self.shard, Transfer::End { job: self.id });
        }
    }
}

pub(crate) fn total<'a>(parts: impl Iterator<Item = &'a TableStats>) -> TableStats {
    parts.fold(TableStats::default(), |sum, part| TableStats {
        rows: sum.rows + part.rows,
        versions: sum.versions.wrapping_add(part.versions),
    })
}

pub(crate) fn unexpected(answer: impl Debug) -> Error {
    Error::Refused(format!("the cluster's answer makes no sense: {:.200}", format!("{answer:?}")))
}
