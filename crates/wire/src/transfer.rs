//! An operator's calls that move whole rows out of a shard or into it: for checkpoints, restores, exports
//! and imports.
//!
//! Each is safe to repeat. Work that outlasts a call is a *job*, which ends soon after its caller falls silent.

use std::collections::BTreeMap;

use bytes::Bytes;
use embank_rows::{Dtype, RowId, ShardSalt, TableId, TableSpec, mix, number};
use serde::{Deserialize, Serialize};

use crate::cluster::{History, LogIndex};
use crate::generation::{Generation, Moment};
use crate::lineage::{Lineage, Mark};
use crate::position::TrainingRuns;
use crate::retention::RetentionCounts;
use crate::slack_watch::SlackWatch;
use crate::window::TableAge;
use crate::worker::Step;

number! {
    /// Drawn at random by whoever starts a job.
    JobId(u64)
}

/// To a shard's primary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum TransferRequest {
    /// Whether the server would use this location itself: [`TransferReply::Direct`].
    CheckLocation { url: String },
    /// Starts a snapshot of each table's rows that changed after the position given with it:
    /// [`TransferReply::Begun`]. It takes all rows unless the shard's log has this `mark` at those positions.
    /// With `weights`, its blocks hold only ids and weights of that type, as a version's files do.
    Begin {
        job: JobId,
        history: History,
        tables: Vec<(TableId, LogIndex)>,
        pace: Pace,
        mark: Mark,
        weights: Option<Dtype>,
        /// The snapshot is that of this [cut](crate::control::ServerCall::Cut), if the primary still has it.
        cut: Option<JobId>,
    },
    /// For the snapshot's next rows, counting calls from 0: [`TransferReply::Rows`]. The `position` is the one that
    /// the caller was told, since a `Begin` that comes very late can start another snapshot under the same id.
    Take { job: JobId, call: u64, position: LogIndex },
    /// Writes the snapshot to a file: [`TransferReply::Working`] until [`TransferReply::Saved`]. The `position` is
    /// as for `Take`.
    Save { job: JobId, url: String, name: String, position: LogIndex },
    /// Loads the shard's rows from files: [`TransferReply::Working`] until [`TransferReply::Done`].
    Restore { job: JobId, url: String, plan: RestorePlan },
    /// Sets rows of a table that is being loaded: [`TransferReply::Done`] once they are committed.
    Load {
        table: TableId,
        #[serde(with = "crate::zero_copy")]
        rows: Bytes,
    },
    /// Ends a job, finished or not: [`TransferReply::Done`].
    End { job: JobId },
    /// Sets what tables that are being loaded had besides their rows: [`TransferReply::Done`] once it is committed.
    Resume(Vec<ResumedTable>),
    /// Says that a job's caller is still there, though its destination takes nothing: [`TransferReply::Done`].
    KeepAlive { job: JobId },
    /// Reads and checks files that a checkpoint would build on: [`TransferReply::Working`] until [`TransferReply::Done`].
    Verify { job: JobId, url: String, files: Vec<RowFile> },
    /// Release 0.3 restored tables in place with this. It is refused.
    RetiredUndo(crate::Retired),
    /// For these rows with their optimizer's state, in this order: [`TransferReply::Fetched`].
    Fetch { history: History, table: TableId, ids: Vec<RowId> },
}

/// The largest frame that a server takes from a saver: a call that names all tables, their candidates and their positions.
pub const MAX_SAVER_FRAME_BYTES: usize = 256 << 10;
/// So many ids of a [`TransferRequest::Fetch`] fit in that, at up to 12 bytes each.
pub const MAX_FETCHED_IDS: usize = MAX_SAVER_FRAME_BYTES / 16;

/// How fast a snapshot is read while its shard is being trained.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// With long rests, so that training is never much slower.
    #[default]
    Gentle,
    /// With none, which costs training less in all. It suits work that is short and comes often.
    Full,
}

/// From a shard's primary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TransferReply {
    /// Whether the server reads and writes there itself. If not, rows go through the caller.
    Direct(bool),
    /// The snapshot holds all that was acknowledged before the call.
    Begun(SnapshotInfo),
    /// More of the snapshot.
    Rows(RowChunk),
    /// Ask again.
    Working(Progress),
    /// The file is whole and durable.
    Saved(RowFile),
    /// The call has had its effect.
    Done,
    /// The job is gone, for this reason. A new one may succeed.
    Lost(String),
    /// As `Saved`, but the file may lack rows of these tables, which were dropped meanwhile.
    SavedWithout(RowFile, Vec<TableId>),
    /// An id that has no row has a new one's floats, at version 0.
    Fetched(TableBlock),
}

/// Where a snapshot cuts its shard's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    /// The last entry that it contains.
    pub position: LogIndex,
    /// What each whole table held there, in the order asked for.
    pub tables: Vec<TableStats>,
    /// It has all rows, whatever was asked for, and the files of earlier snapshots must not be read with it. That is
    /// so if the shard no longer knows which rows were removed after one of the positions, or if those are not of its log,
    /// or are before `loaded_at`.
    pub is_whole: bool,
    /// What each table remembered of its rounds there.
    pub histories: Vec<RoundHistory>,
    /// Each table's time there, in milliseconds, against which the ages of its rows are measured.
    pub times_ms: Vec<u64>,
    /// The log's marks, from the earliest position that was asked for, or else just that of `position`.
    pub lineage: Lineage,
    /// The tables that had been dropped already. It leaves them out, and has zeros for them in the lists above.
    pub dropped: Vec<TableId>,
    /// About the most that it can come to.
    pub most_bytes: u64,
    /// The latest entry that ended a restore or an import of one of the tables. No snapshot adds to one from before it.
    pub loaded_at: LogIndex,
    /// The runs that had last trained each table there.
    pub runs: Vec<TrainingRuns>,
    /// How each table had been trained on this shard. Only the first shard says, and stands for all.
    pub pasts: Vec<PastTraining>,
}

/// Some ages of a bounded table's rows, in milliseconds and rising, each with how many rows the table has been sent since
/// a row of that age last changed. Eviction goes by those counts, and a checkpoint's rows have only ages.
pub type PastTraining = Vec<(u64, u64)>;

/// Some of a snapshot's rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowChunk {
    /// Blocks of rows; perhaps none this time.
    pub blocks: Vec<TableBlock>,
    /// The share of the shard that has been swept.
    pub share: f32,
    /// Whether these are the last.
    pub is_last: bool,
    /// Ids whose rows were removed after the table's position. All of these come before any of the snapshot's rows,
    /// among which are those that have come back since.
    pub removed: Vec<(TableId, Vec<RowId>)>,
    /// Tables that have just been dropped, so that the rest of their rows will not come.
    pub dropped: Vec<TableId>,
}

/// Rows of one table, which are not copied into their frame or out of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableBlock(pub TableId, #[serde(with = "crate::zero_copy")] pub Bytes);

/// How far a job has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// From 0 to 1.
    pub share: f32,
    /// The bytes written or read.
    pub bytes: u64,
}

/// One shard's rows in a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowFile {
    /// Its path below the checkpoint's URL.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// The last of its chain of checksums.
    pub checksum: u32,
}

/// What one shard has to read in a restore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestorePlan {
    /// All that may hold rows of this shard.
    pub files: Vec<RowFile>,
    /// The tables to load. Other tables' rows are passed over.
    pub tables: Vec<RestoredTable>,
    /// How many shards the cluster has.
    pub shards: u32,
    /// By the name of a file, how far the times in it are behind those of its tables.
    pub lags: BTreeMap<String, TimeLags>,
    /// Rows that have taken fewer optimizer steps are passed over.
    pub min_updates: u64,
}

/// By how many milliseconds one shard's times were behind the latest shard's, as after an outage.
///
/// Each lag holds from its table on, since all tables that were made or restored together have the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeLags(Vec<(TableId, u64)>);

impl TimeLags {
    /// From each table's lag, in the order of their ids.
    pub fn new(mut lags_ms: Vec<(TableId, u64)>) -> Self {
        lags_ms.dedup_by_key(|(_, lag_ms)| *lag_ms);
        Self(lags_ms)
    }

    /// The lag of a table, or of its candidates.
    pub fn of(&self, table: TableId) -> u64 {
        self.0.iter().rfind(|(from, _)| *from <= table.owner()).map_or(0, |&(_, lag_ms)| lag_ms)
    }
}

/// Where one table's rows go in a restore.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoredTable {
    /// What the files call it.
    pub from: TableId,
    /// The table that is being loaded.
    pub to: TableId,
    /// What places its rows.
    pub salt: ShardSalt,
    /// The floats in a row, with its optimizer's state.
    pub floats: u32,
    /// If only the rows' values are wanted: the spec of the table that is being loaded. They then start as imported rows do.
    #[serde(deserialize_with = "crate::strict")]
    pub anew: Option<TableSpec>,
    /// Whether the rows start at age zero, in a table whose time does too.
    pub resets_ages: bool,
}

/// What a table holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableStats {
    /// Rows that have been written.
    pub rows: u64,
    /// The sum of their versions, which is the number of optimizer steps that they have taken.
    pub versions: u64,
    /// The number of updates ever taken, each counted once, whether it was applied or not admitted. A restore carries
    /// it over, and an import starts at 0.
    pub updates: u64,
    /// Ids that are being counted, and have no row yet.
    pub candidates: u64,
    /// What has been admitted and removed. A restore carries it over too.
    pub retention: RetentionCounts,
    /// How many of the `updates` have set a row's values. A restore starts it at 0.
    pub overwrites: u64,
    /// The table's moment, or one shard's part of it.
    pub moment: Moment,
    /// The generation that a new trainer takes.
    pub announced: Generation,
    /// Pushes under a lower generation are refused.
    pub enforced: Generation,
    /// The steps that have trained the table, as far as a shard has heard. The table's count is its shards' highest.
    pub steps: u64,
    /// Where its rows came from.
    pub origin: Origin,
    /// The shard's latest reset of the optimizer's state. That raises no version, so the rows of a snapshot from before
    /// it must not be restored together with later ones.
    pub state_reset_at: LogIndex,
}

impl TableStats {
    /// Changes whenever any of one shard's `tables` is written, and not when its rows expire.
    pub fn fingerprint<'a>(tables: impl Iterator<Item = (TableId, &'a Self)>) -> u64 {
        let of_table = |(id, it): (TableId, &Self)| {
            [it.moment.0, it.updates, it.steps, it.state_reset_at.0]
                .into_iter()
                .fold(id.0.into(), |hash, it| mix(mix(hash) ^ it))
        };
        tables.filter(|(id, _)| !id.is_candidates()).map(of_table).fold(0, u64::wrapping_add)
    }
}

/// Adds up the shards' parts of one table.
impl<'a> std::iter::Sum<&'a Self> for TableStats {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let add = |sum: TableStats, part: TableStats| TableStats {
            rows: sum.rows + part.rows,
            versions: sum.versions.wrapping_add(part.versions),
            updates: sum.updates.wrapping_add(part.updates),
            candidates: sum.candidates + part.candidates,
            retention: sum.retention.plus(part.retention),
            overwrites: sum.overwrites.wrapping_add(part.overwrites),
            moment: [sum.moment, part.moment].into_iter().sum(),
            announced: sum.announced.max(part.announced),
            enforced: sum.enforced.max(part.enforced),
            steps: sum.steps.max(part.steps),
            state_reset_at: sum.state_reset_at.max(part.state_reset_at),
            // A shard that an accepted loss has emptied has none.
            origin: if sum.origin == part.origin { sum.origin } else { Default::default() },
        };
        parts.copied().reduce(add).unwrap_or_default()
    }
}

/// What a restore has said about a table's source. Shards only keep it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Names the checkpoint that the table was restored from. 0 is none.
    pub checkpoint: u64,
    /// The saved table's branch.
    pub branch: u64,
    /// Its count of updates.
    pub updates: u64,
    /// What tells apart its states that have as many.
    pub edits: u64,
    /// How many restores have changed the storage of its rows since those were last trained.
    pub roundings: u32,
}

/// What a table remembers of its rounds. Leases and rates follow from it, so a job resumes exactly only with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundHistory {
    /// How many steps have trained the table in rounds. Only the round that ends a window counts for more than one.
    pub rounds: u64,
    /// The step after the latest of them.
    pub next_step: Step,
    /// How many hosts that one's job had.
    pub hosts: u32,
    /// The highest learning rate of any.
    pub peak_rate: f32,
    /// The latest learning rates, each with the step from which it held, oldest first.
    pub rates: Vec<(Step, f32)>,
    /// Whether no fixed lease covers more steps than its row has had occurrences, which eviction relies on. That is so for good
    /// once the table has exceeded a `max_rows`. Setting or lifting one changes no lease, since it comes at no particular step.
    #[serde(default)]
    pub has_short_leases: bool,
    /// How many of the `rounds` came before the latest reset of the optimizer's state.
    #[serde(default)]
    pub rounds_before_reset: u64,
    /// The sum of the learning rates of the steps since that reset, in units of [`Self::RATE_UNIT`]. Steps that
    /// were taken up to format 9 are not in it.
    #[serde(default)]
    pub rate_sum: u64,
    /// Whether this shard has found that the default slack harms the table.
    #[serde(default)]
    pub watch: SlackWatch,
}

impl RoundHistory {
    /// Sums of whole units do not depend on how steps are grouped into rounds, and survive a manifest's JSON.
    pub const RATE_UNIT: f64 = 1.0 / (1u64 << 32) as f64;

    /// How far the table has been trained.
    pub fn age(&self) -> TableAge {
        let steps = self.rounds.saturating_sub(self.rounds_before_reset);
        TableAge { steps, rate_sum: self.rate_sum as f64 * Self::RATE_UNIT }
    }

    /// Adds so many `steps` at this `rate` to [`Self::rate_sum`]. It rounds up, so that a table at a constant rate is never
    /// younger than its steps.
    pub fn add_rates(&mut self, rate: f32, steps: u32) {
        let units = (f64::from(rate) / Self::RATE_UNIT).ceil() as u64;
        self.rate_sum = self.rate_sum.saturating_add(units.saturating_mul(steps.into()));
    }
}

/// What a restore gives one table on one shard, besides its rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResumedTable {
    /// The table that is being loaded.
    pub table: TableId,
    /// This shard's part of [`TableStats::updates`].
    pub updates: u64,
    /// As it was saved.
    pub history: RoundHistory,
    /// This shard's part of [`TableStats::retention`].
    pub retention: RetentionCounts,
    /// See [`SnapshotInfo::times_ms`].
    pub time_ms: u64,
    /// This shard's part of [`TableStats::moment`]. Loading rows does not move it. With 0, as from a checkpoint that
    /// has none, it follows from the counts.
    pub moment: Moment,
    /// See [`TableStats::steps`].
    pub steps: u64,
    /// See [`TableStats::origin`].
    pub origin: Origin,
    /// As they were saved.
    pub runs: TrainingRuns,
    /// This shard's part of the saved counts.
    pub past: PastTraining,
}
