//! A server's side of checkpoints, restores, exports and imports.
//!
//! Files are written and read on a job's own thread. It keeps the shard from its other work only while it
//! copies a few megabytes of rows.
//!
//! No answer rests on the applied state until a commit has shown that this replica is the primary, and is not behind.

mod cuts;
mod fetching;
mod job;
mod turns;
mod weights;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use embank_rows::{ShardId, TableId};
use embank_shard::{LogEntry, RowBlock, Shard, Snapshot, SnapshotError};
use embank_wire::control::ServerAnswer;
use embank_wire::transfer::{JobId, SnapshotInfo, TableStats, TransferReply, TransferRequest};
use embank_wire::{Cause, Full, History, LogIndex, Mark, Namespace, Refusal};
use parking_lot::Mutex;

use self::cuts::{Held, PendingCuts};
use self::job::{Job, Pacer, SnapshotReader};
use self::turns::Turns;
use self::weights::WeightsOnly;
use crate::location::CheckpointRoots;
use crate::row_file;
use crate::{Error, Result};

const MAX_JOBS: usize = 1024;
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

/// How long a load waits for a busy shard before the caller hears of it.
const BUSY_TIMEOUT: Duration = Duration::from_secs(5);

/// One shard's replica on this server, as seen from another thread.
pub trait PrimaryReplica: Send + Sync + 'static {
    /// Calls `visit` while the replica does nothing else; or not at all, if it has no exact state.
    fn visit(&self, visit: &mut dyn FnMut(&mut Shard));

    /// Logs `entry`, and blocks until it is committed and applied, or it has waited too long for that.
    fn submit(&self, entry: LogEntry) -> Result<(), Refusal>;

    /// For each of `tables`, how far back the updates may go that hosts still hold. `None` if the replica has stopped.
    fn undelivered_times(&self, tables: &[TableId]) -> Option<Vec<Duration>>;
}

/// Answers [`TransferRequest`] calls for all of a server's shards.
pub struct TransferService {
    roots: CheckpointRoots,
    caller_timeout: Duration,
    jobs: Mutex<HashMap<JobId, Arc<Job>>>,
    cuts: PendingCuts,
    turns: Arc<Turns>,
}

impl TransferService {
    /// Starts a service that uses files only under `roots`, and ends a job whose caller is silent for `caller_timeout`.
    pub fn start(roots: CheckpointRoots, caller_timeout: Duration) -> std::io::Result<Arc<Self>> {
        let service = Arc::new(Self {
            roots,
            caller_timeout,
            jobs: Mutex::default(),
            cuts: PendingCuts::default(),
            turns: Arc::default(),
        });
        let watched = Arc::downgrade(&service);
        std::thread::Builder::new().name("transfer-watch".into()).spawn(move || watch(&watched))?;
        Ok(service)
    }

    /// Answers one call. It blocks, for a few seconds at most unless the shard cannot commit.
    pub fn answer(
        &self,
        shard: ShardId,
        primary: Arc<dyn PrimaryReplica>,
        transfer: TransferRequest,
    ) -> ServerAnswer {
        self.answer_within(None, shard, primary, transfer)
    }

    /// The same for a caller who may use only the `folders` of some namespaces.
    pub fn answer_within(
        &self,
        folders: Option<Vec<Namespace>>,
        shard: ShardId,
        primary: Arc<dyn PrimaryReplica>,
        transfer: TransferRequest,
    ) -> ServerAnswer {
        // Old routes may lead here although the job was begun on a successor, so only the primary may say that it is gone.
        let is_unknown = match &transfer {
            TransferRequest::Take { job, .. }
            | TransferRequest::Save { job, .. }
            | TransferRequest::KeepAlive { job } => !self.jobs.lock().contains_key(job),
            _ => false,
        };
        if is_unknown && primary.submit(LogEntry::Epoch) == Err(Refusal::NotPrimary) {
            return refused(Refusal::NotPrimary).into();
        }
        let needs_snapshot = matches!(transfer, TransferRequest::Take { .. } | TransferRequest::Save { .. });
        match self.carry_out(self.roots.within(folders), shard, primary, transfer) {
            Ok(answer) => ServerAnswer::Transfer(answer),
            // Repeating such a call is no use, here or on another server: the snapshot is gone.
            Err(Error::Unavailable(outage)) if needs_snapshot => {
                ServerAnswer::Transfer(TransferReply::Lost(outage.detail))
            }
            Err(error) => error.into(),
        }
    }

    /// One shard's part in a [cut](embank_wire::control::ServerCall::Cut), which does not block. The `primary` must just
    /// have confirmed that it is one.
    pub fn cut(
        &self,
        cut: Option<JobId>,
        shard: ShardId,
        primary: &dyn PrimaryReplica,
        history: History,
        tables: &[TableId],
    ) -> Result<Vec<TableStats>> {
        let Some(cut) = cut else {
            self.turns.note_standstill();
            return visit(primary, |shard| {
                check_has_tables(shard, history, tables.iter().copied())?;
                let stats = tables.iter().map(|&id| shard.table_stats(id));
                stats.collect::<Option<_>>().ok_or(Cause::TableDropped { table: None }.into())
            });
        };
        let all_rows = tables.iter().map(|&id| (id, LogIndex(0))).collect();
        let (snapshot, info) = begin(primary, history, all_rows, Mark::default())?;
        // The job goes on at once, but files may be asked for before its next push.
        self.turns.note_training();
        self.cuts.add(cut, shard, Held { tables: tables.into(), snapshot, info })
    }

    /// Says that one of the server's shards has taken a push, to which gentle jobs give way.
    pub fn note_training(&self) {
        self.turns.note_training();
    }

    /// See [`embank_wire::control::ServerCall::KeepCut`].
    pub fn keep_cut(&self, cut: JobId, has_ended: bool) {
        self.cuts.keep(cut, has_ended);
    }

    fn carry_out(
        &self,
        roots: CheckpointRoots,
        shard: ShardId,
        primary: Arc<dyn PrimaryReplica>,
        transfer: TransferRequest,
    ) -> Result<TransferReply> {
        match transfer {
            TransferRequest::CheckLocation { .. } if roots.is_empty() => Ok(TransferReply::Direct(false)),
            TransferRequest::CheckLocation { url } => {
                roots.open(&url, []).map(|_| TransferReply::Direct(true))
            }
            TransferRequest::Begin { job, history, tables, pace, mark, weights, cut } => {
                let weights = weights.map(|dtype| WeightsOnly::new(dtype, &tables, primary.clone()));
                let (snapshot, info) = match cut.and_then(|cut| self.cuts.take(cut, shard)) {
                    mut held @ Some(_) => visit(&*primary, |shard| {
                        shard.check_history(history).map_err(refused)?;
                        held.take().expect("a shard is visited once").narrow(shard, &tables, mark)
                    })?,
                    None => {
                        // Only the true primary can commit, and by then it has applied all that was ever acknowledged.
                        primary.submit(LogEntry::Epoch).map_err(refused)?;
                        begin(&*primary, history, tables, mark)?
                    }
                };
                // Of two copies of this call the first snapshot stays, and both are told of that one.
                let mut reader = SnapshotReader::new(snapshot, info.position, pace);
                // A job's next version makes up for this one, whereas a save may be needed.
                reader.gives_way = cut.is_some() && weights.is_some();
                let info = self.add(job, Job::new(Some((reader, info))).of_weights(weights))?.info.clone();
                info.map(TransferReply::Begun).ok_or_else(|| Error::Invalid("that job is a restore".into()))
            }
            TransferRequest::Take { job, call, position } => {
                self.find(job, position)?.take_once(&*primary, call).map(TransferReply::Rows)
            }
            TransferRequest::Save { job, url, name, position } => {
                let job = self.find(job, position)?;
                let turns = self.turns.clone();
                job.clone().in_background(move |on_progress| {
                    let _turn = turns.take(|| !job.may_wait());
                    let location = roots.open(&url, [name.as_str()])?;
                    // Workers may ask for this, and S3 would replace whatever has the name.
                    if !name.ends_with(".rows") || location.exists(&name)? {
                        return Err(Error::Invalid(format!("{name:?} is not the name of a new row file")));
                    }
                    let most_bytes = job.info.as_ref().map_or(0, |info| info.most_bytes);
                    let (file, dropped) =
                        row_file::write(&location, &name, most_bytes, || job.take(&*primary), on_progress)?;
                    Ok(match dropped.is_empty() {
                        true => TransferReply::Saved(file),
                        false => TransferReply::SavedWithout(file, dropped),
                    })
                })
            }
            TransferRequest::Restore { job: id, url, plan } => {
                // `Working` starts the caller's timeout anew, so only a shard that can commit may say it.
                primary.submit(LogEntry::Epoch).map_err(refused)?;
                let job = self.add(id, Job::new(None))?;
                let outcome = job.in_background(move |on_progress| {
                    let location = roots.open(&url, plan.files.iter().map(|file| file.name.as_str()))?;
                    let load = |table, rows| submit(&*primary, LogEntry::Load { table, rows });
                    let count = |table| {
                        primary.submit(LogEntry::Epoch).map_err(refused)?;
                        visit(&*primary, |shard| {
                            Ok(shard.table_stats(table).ok_or(Cause::TableDropped { table: None })?.rows)
                        })
                    };
                    row_file::restore(&location, &plan, shard, (&load, &count), on_progress)
                        .map(|()| TransferReply::Done)
                });
                outcome.inspect_err(|_| self.end(id))
            }
            TransferRequest::Verify { job: id, url, files } => {
                let job = self.add(id, Job::new(None))?;
                let turns = self.turns.clone();
                let outcome = job.in_background(move |on_progress| {
                    let _turn = turns.take(|| on_progress(Default::default()).is_err());
                    let location = roots.open(&url, files.iter().map(|file| file.name.as_str()))?;
                    let pacer = Pacer::new(&*primary);
                    row_file::verify(&location, &files, &|progress| {
                        on_progress(progress).map(|()| pacer.rest())
                    })
                    .map(|()| TransferReply::Done)
                });
                outcome.inspect_err(|_| self.end(id))
            }
            TransferRequest::Load { table, rows } => {
                submit(&*primary, LogEntry::Load { table, rows: RowBlock::from_bytes(rows) })
                    .map(|()| TransferReply::Done)
            }
            TransferRequest::RetiredUndo(_) => {
                Err(Error::Invalid("tables are no longer restored in place".into()))
            }
            TransferRequest::Fetch { history, table, ids } => {
                fetching::fetch(&*primary, history, table, &ids).map(TransferReply::Fetched)
            }
            TransferRequest::Resume(tables) => {
                submit(&*primary, LogEntry::Resume(tables))?;
                if let Some(round) = visit(&*primary, |shard| Ok(shard.round_to_bound_rates()))? {
                    submit(&*primary, LogEntry::Round(round))?;
                }
                Ok(TransferReply::Done)
            }
            TransferRequest::KeepAlive { job } => {
                self.jobs.lock().get(&job).inspect(|job| job.keep_alive());
                Ok(TransferReply::Done)
            }
            TransferRequest::End { job } => {
                self.end(job);
                Ok(TransferReply::Done)
            }
        }
    }

    /// Adds `job`, unless there is one by this `id`. Returns whichever it is.
    fn add(&self, id: JobId, job: Job) -> Result<Arc<Job>> {
        let mut jobs = self.jobs.lock();
        if jobs.len() >= MAX_JOBS && !jobs.contains_key(&id) {
            return Err(Error::unavailable("the server has too many transfers under way"));
        }
        Ok(jobs.entry(id).or_insert_with(|| Arc::new(job)).clone())
    }

    /// The job by this `id`, if its snapshot is the one at `position` that the caller knows of.
    fn find(&self, id: JobId, position: LogIndex) -> Result<Arc<Job>> {
        let job = self.jobs.lock().get(&id).cloned();
        job.filter(|job| job.info.as_ref().is_some_and(|info| info.position == position))
            .ok_or_else(|| Error::unavailable("its primary changed"))
    }

    fn end(&self, id: JobId) {
        let job = self.jobs.lock().remove(&id);
        if let Some(job) = job {
            job.end();
        }
    }
}

fn watch(service: &Weak<TransferService>) {
    while let Some(service) = service.upgrade() {
        let jobs = service.jobs.lock().clone();
        for (id, job) in jobs {
            job.drop_snapshot_if_stalled();
            if job.is_abandoned(service.caller_timeout) {
                service.end(id);
            }
        }
        service.turns.look();
        service.cuts.drop_stalled(service.caller_timeout);
        drop(service);
        std::thread::sleep(WATCH_INTERVAL);
    }
}

fn begin(
    primary: &dyn PrimaryReplica,
    history: History,
    tables: Vec<(TableId, LogIndex)>,
    mark: Mark,
) -> Result<(Snapshot, SnapshotInfo)> {
    let undelivered = primary.undelivered_times(&Vec::from_iter(tables.iter().map(|&(id, _)| id)));
    let undelivered = undelivered.ok_or_else(|| refused(Refusal::NotPrimary))?;
    visit(primary, |shard| {
        check_has_tables(shard, history, tables.iter().map(|&(id, _)| id))?;
        let positions = || tables.iter().map(|&(_, since)| since).filter(|&since| since > LogIndex(0));
        let (mut wanted, dropped): (Vec<_>, Vec<_>) =
            tables.iter().partition(|(id, _)| shard.catalog().table(id.owner()).is_some());
        if !is_of_this_log(shard, shard.applied(), &tables, mark) {
            wanted.iter_mut().for_each(|(_, since): &mut (TableId, _)| *since = LogIndex(0));
        }
        let snapshot = shard.snapshot(&wanted).map_err(snapshot_error)?;
        let ids = || tables.iter().map(|&(id, _)| id);
        let time_ms = |(id, back): (_, &Duration)| shard.time_ms(id).saturating_sub(back.as_millis() as u64);
        let info = SnapshotInfo {
            position: shard.applied(),
            tables: ids().map(|id| shard.table_stats(id).unwrap_or_default()).collect(),
            is_whole: snapshot.is_whole(),
            most_bytes: snapshot.most_bytes_left(),
            histories: ids().map(|id| shard.round_history(id).cloned().unwrap_or_default()).collect(),
            runs: ids().map(|id| shard.runs(id).cloned().unwrap_or_default()).collect(),
            pasts: ids().map(|id| shard.past_training(id)).collect(),
            times_ms: ids().zip(&undelivered).map(time_ms).collect(),
            lineage: shard.lineage().since(positions().min().unwrap_or(shard.applied())),
            dropped: dropped.into_iter().map(|(id, _)| id).collect(),
            loaded_at: ids().map(|id| shard.loaded_at(id)).max().unwrap_or_default(),
        };
        Ok((snapshot, info))
    })
}

fn check_has_tables(
    shard: &Shard,
    history: History,
    mut tables: impl Iterator<Item = TableId>,
) -> Result<()> {
    shard.check_history(history).map_err(refused)?;
    let is_yet_to_come = |id: TableId| match shard.catalog().table(id.owner()) {
        Some(listed) => listed.loading || shard.table_stats(id).is_none(),
        None => id.owner() > shard.catalog().last_table,
    };
    if tables.any(is_yet_to_come) { Err(refused(Refusal::Busy)) } else { Ok(()) }
}

/// Whether the log, as far as `until`, has this `mark` at all of the `tables`' positions.
fn is_of_this_log(shard: &Shard, until: LogIndex, tables: &[(TableId, LogIndex)], mark: Mark) -> bool {
    let mut positions = tables.iter().map(|&(_, since)| since).filter(|&since| since > LogIndex(0));
    positions.all(|since| since <= until && shard.lineage().mark_at(since) == Some(mark))
}

fn submit(primary: &dyn PrimaryReplica, entry: LogEntry) -> Result<()> {
    let began = Instant::now();
    loop {
        match primary.submit(entry.clone()) {
            // A server is full for a moment while rows leave its memory, or while it compacts.
            Err(Refusal::Busy | Refusal::Full(Full::Memory(_) | Full::Disk(_)))
                if began.elapsed() < BUSY_TIMEOUT =>
            {
                std::thread::sleep(Duration::from_millis(5))
            }
            outcome => return outcome.map_err(refused),
        }
    }
}

fn visit<T>(primary: &dyn PrimaryReplica, mut visit: impl FnMut(&mut Shard) -> Result<T>) -> Result<T> {
    let mut outcome = None;
    primary.visit(&mut |shard| outcome = Some(visit(shard)));
    outcome.unwrap_or_else(|| Err(refused(Refusal::NotPrimary)))
}

fn refused(refusal: Refusal) -> Error {
    refusal.into_error(None)
}

fn snapshot_error(error: SnapshotError) -> Error {
    match error {
        SnapshotError::Dropped => Cause::TableDropped { table: None }.into(),
        SnapshotError::Reloaded | SnapshotError::Overrun => Error::unavailable(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use embank_wire::ServerId;

    use super::*;

    struct Refusing(Mutex<Vec<Full>>);

    impl PrimaryReplica for Refusing {
        fn visit(&self, _: &mut dyn FnMut(&mut Shard)) {}

        fn submit(&self, _: LogEntry) -> Result<(), Refusal> {
            self.0.lock().pop().map_or(Ok(()), |full| Err(Refusal::Full(full)))
        }

        fn undelivered_times(&self, _: &[TableId]) -> Option<Vec<Duration>> {
            None
        }
    }

    #[test]
    fn a_load_waits_for_a_server_that_is_full_for_a_moment() {
        let primary = Refusing(Mutex::new(vec![Full::Memory(ServerId(1)), Full::Disk(ServerId(2))]));
        assert!(submit(&primary, LogEntry::Epoch).is_ok());
    }
}
