//! The conversation between a host and a shard's primary. `docs/internals/rounds.md` follows one step through it.
//!
//! Requests may be lost or repeated, and a host repeats one until it is answered. Some answers wait for the log or
//! for other hosts, so they may be overtaken.
//!
//! A request or a reply is one *segment* of a [frame](crate::HostEnd). A segment is what is numbered, logged, refused and
//! retried, and a frame promises nothing. Cloning one copies neither rows nor lists of tables.

use std::sync::Arc;

use embank_rows::{ShardId, TableId, number};
use serde::{Deserialize, Serialize};

use crate::cluster::{ClusterId, History, JobId, LogIndex, Routes};
use crate::error::{Cause, Error, Full};
use crate::forecast::{InForecast, RowMarks};
use crate::generation::{Claim, Generation};
use crate::lineage::Landmark;
use crate::malformed::Malformed;
use crate::per_table::PerTable;
use crate::position::{Attempt, RunId};
use crate::push::{Author, Part, Push, PushAttempt};
use crate::read::{FoundRows, OpenTables, TableNews, WantedRows};
use crate::table_map::{TableMap, TableSet};
use crate::watermark::Progress;
use crate::window::{Stride, TableAge, WindowAnswer};

number! {
    /// One host's stream of pushes to one shard, for all of its tables. It is the index of the log entry
    /// that opened it, so a writer that was closed can never be taken for a new one.
    WriterId(u64)
}

impl WriterId {
    /// A host in a namespace knows its writers only by numbers that have this bit, and are in no order.
    pub const ALIAS: u64 = 1 << 63;

    /// Whether it is such a number.
    pub fn is_alias(self) -> bool {
        self.0 & Self::ALIAS != 0
    }
}

number! {
    /// A push's place in its writer's stream, from 1.
    Sequence(u64)
}

number! {
    /// Chosen by a worker, to match an answer with its question.
    RequestId(u64)
}

number! {
    /// One of a job's steps, counted by its calls of `step()`.
    Step(u64)
}

/// From a worker to a primary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// Whom it is for.
    pub shard: ShardId,
    /// The cluster that the worker joined: another may since have started at the same address.
    pub cluster: ClusterId,
    /// The history that the worker's copies and retries belong to.
    pub history: History,
    /// What it wants.
    pub body: RequestBody,
    /// The latest [`Reply::at`] that the worker has had from this shard, in this history.
    pub seen: Landmark,
    /// The tables that the host has open.
    pub tables: OpenTables,
    /// The [`Rows::position`] of the latest answer from this shard whose [exceptions](Rows::changed) the host has taken,
    /// in this history. 0 if there is none.
    pub heard: LogIndex,
}

/// What a worker can ask of a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "nearly all are pushes and reads, and a box would cost an allocation"
)]
pub enum RequestBody {
    /// For a new writer: [`ReplyBody::Opened`]. A repeat opens one more, which expires unused.
    Open(RequestId),
    /// To apply gradients: [`ReplyBody::Acknowledged`], or [`ReplyBody::Closed`] if the writer is.
    Push(Push, PushAttempt),
    /// To settle for good which of a writer's pushes count: [`ReplyBody::Closed`].
    Close(WriterId),
    /// For rows: [`ReplyBody::Rows`].
    Read(Read),
}

/// A read of any number of rows. With none, it only asks for the clocks of the host's tables.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// Echoed in the answer.
    pub id: RequestId,
    /// The writer to report on in [`Rows::applied`].
    pub writer: Option<WriterId>,
    /// Hold the answer until that writer's pushes up to this one are in it. 0 does not wait.
    pub after: Sequence,
    /// Ask the backup whether this is still the primary, instead of trusting the lease and clocks.
    pub confirm: bool,
    /// What the rows are for.
    pub kind: ReadKind,
    /// The rows. Their answer must fit in [`crate::MAX_ROWS_BYTES`].
    pub rows: WantedRows,
    /// The answer lists these tables whether or not they have changed. They are the open ones of which the host has had
    /// no news from this shard yet, or none that holds up to [`Request::heard`].
    pub unheard: TableSet,
    /// Who asks, for [`Rows::rounds`] and for what counts as outside.
    pub author: Author,
    /// How far `writer` has delivered its updates. An idle host reports that in a read of no rows.
    pub progress: Progress,
}

/// What a read's rows are for, which decides when it is answered and with what leases.
///
/// The answer to a synchronous job's read follows from the read and the log alone, so a retry gets the same bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ReadKind {
    /// The committed rows, with no leases.
    #[default]
    Plain,
    /// For a synchronous job's `step`, once the round before it is applied.
    Current { step: Step },
    /// For a synchronous job's `step`, one round earlier than that. An urgent row that is due in the round between
    /// is answered with [`crate::Found::Deferred`], unless the hosts' forecasts show that nobody pushes it.
    Ahead { step: Step, forecast: Option<InForecast> },
    /// For the deferred rows of `step`. It is answered once the round that holds the writer's push `after` has every
    /// host's first part, with the values that those parts give the rows. So a peek at no rows tells whether any host
    /// has [objected](crate::RoundTag::is_skipped).
    Peek { step: Step },
    /// For a free-running host, so many `steps_ahead` of its next one. The rows have in them what the open round
    /// holds so far, which is enough for `after`. For a later step, an urgent row that is due before it is deferred.
    Free { steps_ahead: u32 },
    /// For the window that ends at `turn`. A read that `is_ahead` follows the round of two windows earlier, and any other
    /// that of the window before. The leases count windows. With `hot_of`, the answer has that job's [`Rows::window`].
    Window { turn: Step, stride: Stride, is_ahead: bool, hot_of: Option<JobId> },
    /// For no rows, but for the [`Rows::ages`] of the host's open tables.
    Ages,
}

/// From a primary to a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// As in the request.
    pub shard: ShardId,
    /// What the shard says.
    pub body: ReplyBody,
    /// From a primary: the last entry that it has applied.
    pub at: Landmark,
    /// What else the host should know, as of that entry.
    pub news: News,
}

/// What a primary tells a host with its replies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    /// With every reply about a writer, a read that names one included: the highest cutoff under which each table has
    /// lost rows to its `ttl`. While no cutoff is beyond the writer's watermark, all tables get the highest of any.
    pub cutoffs: PerTable<LogIndex>,
    /// With `cutoffs`: the `ttl` of each table that the writer trains, or that has a cutoff beyond its watermark. 0 is none.
    /// If such a cutoff was made under a shorter `ttl`, it is that.
    pub ttls_ms: PerTable<u64>,
    /// With an acknowledgement: the position of the latest push by another [`Author`], for at least those tables that the
    /// writer trains in which that is beyond [`Request::heard`]. An answer says the same in its exceptions.
    pub outside_writes: TableMap<LogIndex>,
    /// The position of [`Request::seen`], if the shard no longer has that entry's checksum. The host's copies may then
    /// be from another log, in which an equal version was another row. So it must drop them.
    pub unvouched: Option<LogIndex>,
    /// With every reply: the position of each table's latest eviction, if that is beyond [`Request::seen`].
    pub evictions: TableMap<LogIndex>,
}

/// What a shard can tell a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ReplyBody {
    /// The writer is committed, and may push.
    Opened { id: RequestId, writer: WriterId },
    /// All the writer's pushes up to `applied` are saved and applied.
    Acknowledged { writer: WriterId, applied: Sequence },
    /// The writer's pushes up to `applied` are saved and applied, and no later one ever will be. If it was closed for
    /// an `oversized` step, its host must give up on the later ones, and not send them under another writer.
    Closed { writer: WriterId, applied: Sequence, oversized: Option<OversizedStep> },
    /// The answer to a read.
    Rows(Rows),
    /// This request had no effect. An earlier copy of it may have.
    Refused { subject: Subject, refusal: Refusal },
    /// Said every second while a round is open: the writer's pushes up to `staged` are kept for it, and it waits
    /// for these `hosts`. Some of those may have `gone`: their connections ended a while ago. The round has been open
    /// on this primary for `waited_ms`.
    Waiting { writer: WriterId, staged: Sequence, hosts: Vec<u32>, gone: Vec<u32>, waited_ms: u32 },
    /// For the connection itself, with a [`Refusal::NotPrimary`]: the routes as the server knows them. No coordinator
    /// may be left to tell the worker.
    Routes(Box<Routes>),
}

/// Rows, all read at one position of the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    /// As in the request.
    pub id: RequestId,
    /// The last entry applied. It covers all that the shard had acknowledged to anyone.
    pub position: LogIndex,
    /// The named writer's pushes up to this one are applied at that position. 0 if none was named.
    /// That acknowledges them, so a shard may leave out a [`ReplyBody::Acknowledged`] that would go with it.
    pub applied: Sequence,
    /// In the order asked for.
    pub found: FoundRows,
    /// For the first rows of a forecast: which of its [`Forecast::pushes`] some host will peek at.
    pub peeked: RowMarks,
    /// The shard had no room to keep the job's forecasts, so other rows are peeked at than in another run.
    pub has_forgotten_forecast: bool,
    /// For a peek: some host's first part [breaks its forecast](crate::RoundTag::breaks_forecast). Rows of exactly trained
    /// tables that were read ahead or peeked at may then lack this round's step, and must be read again after it.
    pub is_forecast_broken: bool,
    /// Rises by at least 1 with every round of the asker's job on this shard, and never falls, whoever is the primary.
    /// Other jobs' rounds do not move it. See [`TableNews::outside_clock`].
    pub rounds: u64,
    /// The *exceptions*, in order of id: at least the tables of [`Read::unheard`], and those of [`Request::tables`] whose
    /// news has changed after [`Request::heard`]. The news of all others is as the host last heard it.
    pub changed: Vec<TableNews>,
    /// The shard cannot tell yet whether some table has been given a `min_count`. Until an answer says otherwise, the host
    /// must act as if each had one.
    pub may_lack_min_count: bool,
    /// For a [`ReadKind::Window`] that asks for it. It is missing if the shard has had no room to remember the job.
    pub window: Option<Arc<WindowAnswer>>,
    /// For [`ReadKind::Ages`].
    pub ages: Vec<(TableId, TableAge)>,
    /// Whether the shard has [suspended](crate::SlackWatch) the slack of any of these rows' tables. It is only counted.
    pub is_slack_suspended: bool,
}

impl Rows {
    /// The size of its rows, marks and news.
    pub fn row_bytes(&self) -> usize {
        let news_bytes = size_of_val(&self.changed[..]) + size_of_val(&self.ages[..]);
        self.found.bytes()
            + self.peeked.bytes()
            + self.window.as_ref().map_or(0, |it| it.hot.bytes())
            + news_bytes
    }
}

/// Which request a refusal is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "one for each `Ask`")]
pub enum Subject {
    Open(RequestId),
    Push(WriterId, Sequence),
    Close(WriterId),
    Read(RequestId),
}

impl RequestBody {
    /// The size of its rows, if it has any.
    pub fn row_bytes(&self) -> usize {
        match self {
            Self::Push(push, _) => push.row_bytes(),
            Self::Read(read) => read.rows.bytes(),
            Self::Open(_) | Self::Close(_) => 0,
        }
    }

    /// Whether its answer waits for other hosts' parts of a synchronous round.
    pub fn awaits_round(&self) -> bool {
        match self {
            Self::Push(push, _) => push.tag.as_ref().is_some_and(|tag| tag.part != Part::Free),
            Self::Read(read) => matches!(
                read.kind,
                ReadKind::Peek { .. } | ReadKind::Ahead { .. } | ReadKind::Window { is_ahead: true, .. }
            ),
            Self::Open(_) | Self::Close(_) => false,
        }
    }

    /// Whether it has rows in the compact format.
    pub fn is_compact(&self) -> bool {
        match self {
            Self::Push(push, _) => {
                push.forecast().is_some_and(|it| it.is_compact)
                    || push.window().is_some_and(|it| it.nominees.is_compact)
                    || push.rows.has_compact_block()
            }
            Self::Read(read) => read.rows.is_compact(),
            Self::Open(_) | Self::Close(_) => false,
        }
    }

    /// How a refusal names this request.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Open(id) => Subject::Open(*id),
            Self::Push(push, _) => Subject::Push(push.writer, push.sequence),
            Self::Close(writer) => Subject::Close(*writer),
            Self::Read(read) => Subject::Read(read.id),
        }
    }
}

impl Reply {
    /// A reply that names no entry.
    pub fn new(shard: ShardId, body: ReplyBody) -> Self {
        Self { shard, body, at: Landmark::default(), news: News::default() }
    }

    /// Whether it sends the worker elsewhere.
    pub fn is_not_primary(&self) -> bool {
        matches!(self.body, ReplyBody::Refused { refusal: Refusal::NotPrimary, .. })
    }
}

impl Request {
    /// A request of a caller that has heard nothing from the shard, and names no open tables.
    pub fn new(shard: ShardId, cluster: ClusterId, history: History, body: RequestBody) -> Self {
        let (seen, tables, heard) = Default::default();
        Self { shard, cluster, history, body, seen, tables, heard }
    }

    /// The reply that refuses this request.
    pub fn refuse(&self, refusal: Refusal) -> Reply {
        Reply::new(self.shard, ReplyBody::Refused { subject: self.body.subject(), refusal })
    }
}

/// Why a request was refused, sorted by what the worker should do next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Ask again shortly, wherever the routes then point.
    #[error("the server is not the shard's primary")]
    NotPrimary,
    /// Ask again shortly: the shard is changing epoch, behind the catalog, or has too much queued.
    #[error("the shard is busy")]
    Busy,
    /// Send again from the last acknowledged push.
    #[error("an earlier push is missing")]
    Gap,
    /// Ask again, or close the writer to learn that the push is refused for good. A synchronous host makes a
    /// [last try](PushAttempt::is_last_try) instead.
    #[error("the server is full: {0}")]
    Full(Full),
    /// The shard no longer knows the writer, so the outcome of its unacknowledged pushes is unknown.
    #[error("the writer expired long ago")]
    UnknownWriter,
    /// Give up on that table, and send [the rest](crate::PushedRows::without_tables) again.
    #[error("the table was dropped")]
    Dropped(TableId),
    /// Give up: the cluster was restored, lost data or was replaced.
    #[error("the cluster has started a new history")]
    HistoryChanged,
    /// Give up: the request can never succeed.
    #[error("{0}")]
    Invalid(String),
    /// Give up: the shard's log lacks the entry in [`Request::seen`].
    #[error("the shard has lost updates that it had acknowledged")]
    GoneBack,
    /// Give up on that table's rows and rates of generations below the `enforced` one, and send the rest again.
    #[error(
        "another process has loaded a state dict into the table since this one began to train it. To train on from \
         those rows, make a new optimizer or call reopen() on the table"
    )]
    #[allow(missing_docs, reason = "the variant's comment covers its fields")]
    ShutOut { table: TableId, enforced: Generation },
    /// All parts of a synchronous round have come, and some host has yet to take the job's generation of these tables,
    /// which are being trained. [Merge](Claim::merge) each claim into the host's own, and send the parts again.
    #[error("the job's hosts have yet to agree on the generations of their tables")]
    Disagreed(Vec<(TableId, Claim)>),
    /// Send that table's whole rows again as merged updates, under the same sequence numbers. It has a retention, or after
    /// [`PushAttempt::alone_since`] it has had an outside write, a removal or a reset of its optimizer's state.
    #[error("somebody else has changed the table")]
    NotAlone(TableId),
    /// That host takes the round's step as [skipped](crate::RoundTag::is_skipped). Take the step back on all shards, and send
    /// skipped first parts under the same sequence numbers. It is about a first part that is not skipped, so a host that has
    /// already taken that step back ignores it.
    #[error("host {host} has objected to the step")]
    #[allow(missing_docs, reason = "the variant's comment covers its fields")]
    Objected { host: u32 },
    /// Ask again: the table is [closed](crate::TableInfo::is_closed).
    #[error(
        "a table is closed, since an earlier release left its restore unfinished: restore it again, or drop it"
    )]
    Closed,
    /// Give up on that table's rows in the pushes of this `run` before this `attempt`, and send the rest again.
    #[error(
        "another program has resumed this job with tables=\"skip ahead\", and has taken its place. End this one, or \
         resume it too"
    )]
    #[allow(missing_docs, reason = "the variant's comment covers its fields")]
    Superseded { table: TableId, run: RunId, attempt: Attempt },
}

/// A synchronous step whose parts were more than one log entry may hold, or than the shard had room for. Logs on disk
/// have these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OversizedStep {
    /// Which it was.
    pub step: Step,
    /// What its parts counted for.
    pub bytes: u64,
    /// The bound on that.
    pub limit: u64,
    /// What had run out, if that was the reason.
    pub full: Option<Full>,
}

impl From<OversizedStep> for Error {
    fn from(OversizedStep { step, bytes, limit, full }: OversizedStep) -> Self {
        let too_large = || {
            Cause::Other(format!(
                "in step {step} the job's hosts together had {} MiB of gradients for one shard, counting at least 60 \
                 bytes a row. It takes at most {} MiB in a step, and so applied none of them. Use more shards or \
                 smaller batches",
                bytes.div_ceil(1 << 20),
                limit >> 20
            ))
        };
        full.map_or_else(too_large, Cause::Full).into()
    }
}

impl From<Malformed> for Refusal {
    fn from(why: Malformed) -> Self {
        Self::Invalid(why.to_string())
    }
}

impl Refusal {
    /// What this means for a call that will not ask again, about the `table` with that name.
    pub fn into_error(self, table: Option<&str>) -> Error {
        let table = table.map(String::from);
        match self {
            Self::NotPrimary
            | Self::Busy
            | Self::Closed
            | Self::Gap
            | Self::UnknownWriter
            | Self::Disagreed(_)
            | Self::NotAlone(_)
            | Self::Objected { .. } => Error::unavailable(self.to_string()),
            Self::Full(full) => Cause::Full(full).into(),
            Self::Dropped(_) => Cause::TableDropped { table }.into(),
            Self::HistoryChanged => Error::HistoryChanged,
            Self::GoneBack => Cause::Other(self.to_string()).into(),
            Self::Invalid(why) => Cause::Other(why).into(),
            Self::ShutOut { .. } | Self::Superseded { .. } => Cause::Conflict(self.to_string()).into(),
        }
    }
}
