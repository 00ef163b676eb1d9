//! One transfer that outlasts a call: its snapshot, its pace, and its thread.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use embank_shard::{Shard, Snapshot};
use embank_wire::LogIndex;
use embank_wire::transfer::{Pace, Progress, RowChunk, SnapshotInfo, TableBlock, TransferReply};
use parking_lot::{Condvar, Mutex};

use super::weights::WeightsOnly;
use super::{PrimaryReplica, WATCH_INTERVAL, snapshot_error, visit};
use crate::row_file::OnProgress;
use crate::{Error, Result};

const BLOCKS_PER_CHUNK: usize = 4;
/// So many removed ids count as one block, however many log entries have removed them.
const REMOVED_PER_BLOCK: usize = 16 << 10;

/// While its shard is being trained, a gentle job rests this many times as long as it works. Whatever it shares with
/// training, be that the disk, the link or the processors, it then takes only a small part of.
pub(super) const REST_PER_WORK: u32 = 11;
/// A shard counts as being trained for this long after its last push.
const TRAINED_FOR: Duration = Duration::from_secs(1);
pub(super) const LONGEST_REST: Duration = Duration::from_millis(500);
/// A job stops resting once its snapshot's saved rows fill this share of their bound. It looks this often.
const URGENT_BACKLOG: f32 = 0.5;
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// How often a snapshot that waits for cold rows looks whether they have come.
pub(super) const DISK_POLL_INTERVAL: Duration = Duration::from_micros(200);
/// How long a call waits for its job to finish before it reports progress instead.
const LONG_POLL: Duration = Duration::from_millis(100);
/// A snapshot that holds up pushes is dropped when no rows have been taken from it for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A version's is dropped too once shorter waits add up to that. Each second of them is forgiven after so many without.
const FREE_PER_STALL: u32 = 8;

pub(super) struct Job {
    /// Where its snapshot cuts the log, if it was begun with one.
    pub info: Option<SnapshotInfo>,
    /// Gone once the job has ended, or if it never had one.
    reader: Mutex<Option<SnapshotReader>>,
    weights: Option<WeightsOnly>,
    /// The latest call for rows and its answer, in case that is lost.
    last_chunk: Mutex<Option<(u64, RowChunk)>>,
    state: Mutex<JobState>,
    finished: Condvar,
}

/// A snapshot that is being read.
pub(super) struct SnapshotReader {
    snapshot: Snapshot,
    rows: u64,
    pace: Pace,
    /// When rows were last taken, and the position up to which all pushes had been noticed then.
    taken_at: Instant,
    position: LogIndex,
    trained_until: Instant,
    /// For how long pushes have lately waited for its destination.
    held_up: Duration,
    /// Whether it had better fail than slow training down.
    pub gives_way: bool,
}

/// Keeps work that has no snapshot as gentle as that which has.
pub(super) struct Pacer<'a> {
    primary: &'a dyn PrimaryReplica,
    /// When it last rested, and which push was the last then.
    last: Cell<(Instant, Option<LogIndex>)>,
    trained_until: Cell<Instant>,
}

impl<'a> Pacer<'a> {
    pub fn new(primary: &'a dyn PrimaryReplica) -> Self {
        let (now, position) = (Instant::now(), visit(primary, |shard| Ok(shard.last_trained())).ok());
        Self { primary, last: Cell::new((now, position)), trained_until: Cell::new(now) }
    }

    pub fn rest(&self) {
        let (rested_at, before) = self.last.get();
        let (now, position) = (Instant::now(), visit(self.primary, |shard| Ok(shard.last_trained())).ok());
        if position != before {
            self.trained_until.set(now + TRAINED_FOR);
        }
        if now < self.trained_until.get() {
            std::thread::sleep(((now - rested_at) * REST_PER_WORK).min(LONGEST_REST));
        }
        self.last.set((Instant::now(), position));
    }
}

struct JobState {
    heard_at: Instant,
    has_thread: bool,
    is_ended: bool,
    progress: Progress,
    outcome: Option<Result<TransferReply>>,
}

impl Job {
    pub fn new(snapshot: Option<(SnapshotReader, SnapshotInfo)>) -> Self {
        let (reader, info) = snapshot.unzip();
        let (heard_at, progress) = (Instant::now(), Progress::default());
        let state =
            Mutex::new(JobState { heard_at, has_thread: false, is_ended: false, progress, outcome: None });
        Self {
            info,
            reader: Mutex::new(reader),
            weights: None,
            last_chunk: Mutex::default(),
            state,
            finished: Condvar::new(),
        }
    }

    /// Gives only the `weights` of its rows, if that is what is wanted.
    pub fn of_weights(self, weights: Option<WeightsOnly>) -> Self {
        Self { weights, ..self }
    }

    /// The snapshot's next rows.
    pub fn take(&self, primary: &dyn PrimaryReplica) -> Result<RowChunk> {
        self.rest();
        let began = Instant::now();
        while self
            .reader
            .lock()
            .as_ref()
            .is_some_and(|it| it.snapshot.is_waiting() && it.snapshot.backlog() < URGENT_BACKLOG)
            && began.elapsed() < LONG_POLL
        {
            std::thread::sleep(DISK_POLL_INTERVAL);
        }
        let dropped = "the destination stalled, and the snapshot was dropped so that training could go on";
        let mut chunk = visit(primary, |shard| {
            self.reader.lock().as_mut().ok_or_else(|| Error::unavailable(dropped))?.take(shard)
        })?;
        self.weights.iter().try_for_each(|weights| weights.convert(&mut chunk))?;
        Ok(chunk)
    }

    /// As [`Self::take`], but a repeat of the latest `call` gets the same rows again.
    pub fn take_once(&self, primary: &dyn PrimaryReplica, call: u64) -> Result<RowChunk> {
        self.keep_alive();
        let mut last = self.last_chunk.lock();
        match &*last {
            Some((answered, chunk)) if *answered == call => Ok(chunk.clone()),
            _ if call == last.as_ref().map_or(0, |(answered, _)| answered + 1) => {
                Ok(last.insert((call, self.take(primary)?)).1.clone())
            }
            _ => Err(Error::unavailable("rows were asked for out of turn")),
        }
    }

    /// Starts `work` unless an earlier call has, and says how it stands.
    pub fn in_background(
        self: Arc<Self>,
        work: impl FnOnce(OnProgress<'_>) -> Result<TransferReply> + Send + 'static,
    ) -> Result<TransferReply> {
        let mut state = self.state.lock();
        state.heard_at = Instant::now();
        if !state.has_thread {
            let job = self.clone();
            let thread = std::thread::Builder::new().name("transfer".into()).spawn(move || {
                let outcome = work(&|progress| {
                    let mut state = job.state.lock();
                    state.progress = progress;
                    if state.is_ended { Err(Error::Interrupted) } else { Ok(()) }
                });
                *job.reader.lock() = None;
                job.state.lock().outcome = Some(outcome);
                job.finished.notify_all();
            });
            thread.map_err(|error| Error::unavailable(format!("cannot start a thread: {error}")))?;
            state.has_thread = true;
        }
        self.finished.wait_while_for(&mut state, |state| state.outcome.is_none(), LONG_POLL);
        state.outcome.clone().unwrap_or(Ok(TransferReply::Working(state.progress)))
    }

    /// Whether its snapshot can bear not being read for a while.
    pub fn may_wait(&self) -> bool {
        let is_patient =
            |it: &SnapshotReader| it.pace == Pace::Gentle && it.snapshot.backlog() < URGENT_BACKLOG;
        self.reader.lock().as_ref().is_some_and(is_patient)
    }

    pub fn keep_alive(&self) {
        self.state.lock().heard_at = Instant::now();
    }

    pub fn is_abandoned(&self, caller_timeout: Duration) -> bool {
        self.state.lock().heard_at.elapsed() > caller_timeout
    }

    /// Keeps a caller or a destination that has gone quiet from holding up training.
    pub fn drop_snapshot_if_stalled(&self) {
        let is_stalled = |reader: &mut SnapshotReader| {
            let quiet = reader.taken_at.elapsed();
            if quiet < WATCH_INTERVAL || reader.snapshot.backlog() <= 1.0 {
                reader.held_up = reader.held_up.saturating_sub(WATCH_INTERVAL / FREE_PER_STALL);
                return false;
            }
            reader.held_up += WATCH_INTERVAL;
            quiet > STALL_TIMEOUT || reader.gives_way && reader.held_up > STALL_TIMEOUT
        };
        if self.reader.lock().take_if(is_stalled).is_some() {
            tracing::warn!("dropped a snapshot whose reader had stalled");
        }
    }

    pub fn end(&self) {
        self.state.lock().is_ended = true;
        *self.reader.lock() = None;
    }

    fn rest(&self) {
        let began = Instant::now();
        let rest_left = |reader: &SnapshotReader| {
            let may_rest = reader.pace == Pace::Gentle
                && began < reader.trained_until
                && reader.snapshot.backlog() < URGENT_BACKLOG;
            let rest = ((began - reader.taken_at) * REST_PER_WORK).min(LONGEST_REST);
            rest.checked_sub(began.elapsed()).filter(|_| may_rest)
        };
        loop {
            let Some(left) = self.reader.lock().as_ref().and_then(rest_left) else { return };
            std::thread::sleep(left.min(BACKLOG_CHECK_INTERVAL));
        }
    }
}

impl SnapshotReader {
    /// Reads `snapshot`, which was taken at `position`.
    pub fn new(snapshot: Snapshot, position: LogIndex, pace: Pace) -> Self {
        let now = Instant::now();
        Self {
            rows: snapshot.rows_left(),
            snapshot,
            pace,
            taken_at: now,
            position,
            trained_until: now,
            held_up: Duration::ZERO,
            gives_way: false,
        }
    }

    fn take(&mut self, shard: &Shard) -> Result<RowChunk> {
        self.taken_at = Instant::now();
        if shard.last_trained() > self.position {
            self.position = shard.last_trained();
            self.trained_until = self.taken_at + TRAINED_FOR;
        }
        let mut chunk = RowChunk { dropped: self.snapshot.leave_out_dropped(shard), ..RowChunk::default() };
        for _ in 0..BLOCKS_PER_CHUNK {
            let mut removed = 0;
            while removed < REMOVED_PER_BLOCK
                && let Some((table, ids)) = self.snapshot.next_removed()
            {
                removed += ids.len().max(1);
                chunk.removed.push((table, ids));
            }
            if removed > 0 {
                continue;
            }
            match shard.next_rows(&self.snapshot).map_err(snapshot_error)? {
                Some((table, block)) if block.bytes() > 0 => {
                    chunk.blocks.push(TableBlock(table, block.into_bytes()))
                }
                Some(_) => {}
                None => chunk.is_last = true,
            }
        }
        chunk.share = 1.0 - self.snapshot.rows_left() as f32 / self.rows.max(1) as f32;
        Ok(chunk)
    }
}

#[cfg(test)]
mod tests {

    use embank_rows::{Init, Optimizer, RowId, ShardId, TableId, TableSpec};
    use embank_shard::{LogEntry, Round, ShardConfig};
    use embank_wire::{Catalog, Refusal, TableInfo};

    use super::*;

    impl PrimaryReplica for Mutex<Shard> {
        fn visit(&self, visit: &mut dyn FnMut(&mut Shard)) {
            visit(&mut self.lock());
        }

        fn submit(&self, entry: LogEntry) -> Result<(), Refusal> {
            let shard = &mut *self.lock();
            shard.apply(shard.applied().next(), &entry);
            Ok(())
        }

        fn undelivered_times(&self, tables: &[TableId]) -> Option<Vec<Duration>> {
            Some(vec![Duration::ZERO; tables.len()])
        }
    }

    #[test]
    fn the_removals_of_many_log_entries_come_in_one_chunk() {
        let (primary, id) = (Mutex::new(Shard::new(ShardConfig::new(ShardId(0), 1, 0))), TableId(1));
        let table = TableInfo::new(id, "ads".into(), TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros));
        let catalog = Catalog { revision: 1, last_table: id, tables: vec![table], ..Default::default() };
        primary.submit(LogEntry::Catalog(catalog)).unwrap();
        let since = primary.lock().applied();
        for row in (0..1000).map(RowId) {
            let (cause, cutoff) = Default::default();
            primary.submit(LogEntry::Remove { table: id, ids: vec![row], cause, cutoff }).unwrap();
        }
        let snapshot = primary.lock().snapshot(&[(id, since)]).unwrap();
        let mut reader = SnapshotReader::new(snapshot, primary.lock().applied(), Pace::Gentle);
        assert_eq!(reader.take(&primary.lock()).unwrap().removed.len(), 1000);
    }

    #[test]
    fn a_job_rests_for_training_and_not_because_time_is_logged() {
        let primary = Mutex::new(Shard::new(ShardConfig::new(ShardId(0), 1, 0)));
        let round = LogEntry::Round(Round {
            step: None,
            hosts: 1,
            rates: Default::default(),
            pushes: Vec::new(),
            is_exact: true,
            overlaps: Default::default(),
            window: None,
            echo: None,
            newcomers: Vec::new(),
            rules: Round::RULES,
        });
        primary.submit(round.clone()).unwrap();
        primary.submit(LogEntry::Epoch).unwrap();
        let snapshot = primary.lock().snapshot(&[]).unwrap();
        let mut reader = SnapshotReader::new(snapshot, primary.lock().applied(), Pace::Gentle);
        let pacer = Pacer::new(&primary);
        for (entry, rests) in
            [(LogEntry::Tick { elapsed_ms: 1000, idle: Default::default() }, false), (round, true)]
        {
            let before = [reader.trained_until, pacer.trained_until.get()];
            primary.submit(entry).unwrap();
            reader.take(&primary.lock()).unwrap();
            pacer.rest();
            assert_eq!([reader.trained_until > before[0], pacer.trained_until.get() > before[1]], [rests; 2]);
        }
    }
}
