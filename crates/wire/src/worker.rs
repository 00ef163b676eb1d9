//! The conversation between a worker and a shard's primary.
//!
//! Requests may be lost or repeated, and a worker repeats one until it is answered. Reads are answered
//! at once; the answers to the others wait for the log, so they may be overtaken.

use embank_rows::{Format, RowId, ShardId, TableId, number};
use embank_staleness::{CacheReport, ShardReport};
use serde::{Deserialize, Serialize};

use crate::cluster::{ClusterId, History, LogIndex};
use crate::error::{Cause, Error, Full};
use crate::pulled::{FoundRows, WantedRows};
use crate::pushed::PushedRows;

number! {
    /// One worker's stream of pushes to one table on one shard. It is the index of the log entry
    /// that opened it, so a writer that was closed can never be taken for a new one.
    WriterId(u64)
}

number! {
    /// A push's place in its writer's stream, from 1.
    Sequence(u64)
}

number! {
    /// Chosen by a worker, to match an answer with its question.
    RequestId(u64)
}

/// The part of a table that a message is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Target {
    /// Which shard.
    pub shard: ShardId,
    /// Which table.
    pub table: TableId,
    /// Tells apart several handles on one table that share a connection. Only echoed.
    pub handle: u32,
}

/// From a worker to a primary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// Whom it is for.
    pub target: Target,
    /// The cluster that the worker joined: another may since have started at the same address.
    pub cluster: ClusterId,
    /// The history that the worker's copies and retries belong to.
    pub history: History,
    /// What it wants.
    pub body: RequestBody,
}

/// What a worker can ask of a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RequestBody {
    /// For a new writer: [`ReplyBody::Opened`]. A repeat opens one more, which expires unused.
    Open(RequestId),
    /// To apply gradients: [`ReplyBody::Acknowledged`], or [`ReplyBody::Closed`] if the writer is.
    Push(Push),
    /// To settle for good which of a writer's pushes count: [`ReplyBody::Closed`].
    Close(WriterId),
    /// For rows and the feed: [`ReplyBody::Rows`].
    Read(Read),
}

impl RequestBody {
    /// The size of its block of rows, if it has one.
    pub fn row_bytes(&self) -> usize {
        match self {
            Self::Push(push) => push.rows.bytes(),
            Self::Read(read) => read.rows.bytes(),
            Self::Open(_) | Self::Close(_) => 0,
        }
    }
}

/// Gradients that a shard applies together or not at all. The log holds them in this form.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Push {
    /// Whose they are.
    pub writer: WriterId,
    /// Only the writer's next push is applied. An earlier one is acknowledged again.
    pub sequence: Sequence,
    /// How far the cache's training has come, and what staleness costs it.
    pub report: CacheReport,
    /// The rows and their updates.
    pub rows: PushedRows,
}

/// A read of any number of rows. With none, it only asks for the feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// Echoed in the answer.
    pub id: RequestId,
    /// The [`crate::TableInfo::revision`] whose bounds the worker keeps.
    pub revision: u64,
    /// The writer to report on in [`Rows::applied`].
    pub writer: Option<WriterId>,
    /// Hold the answer until that writer's pushes up to this one are applied. 0 does not wait.
    pub after: Sequence,
    /// The position up to which the worker has heard the feed, if it wants the rest.
    pub cursor: Option<LogIndex>,
    /// Ask the backup whether this is still the primary, instead of trusting the lease and clocks.
    pub confirm: bool,
    /// The rows, and the versions of them that the worker holds.
    pub rows: WantedRows,
}

/// From a primary to a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// As in the request.
    pub target: Target,
    /// What the shard says.
    pub body: ReplyBody,
}

/// What a shard can tell a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ReplyBody {
    /// The writer is committed, and may push.
    Opened { id: RequestId, writer: WriterId },
    /// All the writer's pushes up to `applied` are saved and applied.
    Acknowledged { writer: WriterId, applied: Sequence },
    /// The writer's pushes up to `applied` are saved and applied, and no later one ever will be.
    Closed { writer: WriterId, applied: Sequence },
    /// The answer to a read.
    Rows(Rows),
    /// This request had no effect. An earlier copy of it may have.
    Refused { subject: Subject, refusal: Refusal },
    /// For the connection itself, after its first compact request: it may use [short names](crate::IdShortener) for
    /// up to so many `ids`.
    Remembers { ids: u32 },
}

/// Rows, all read at one position of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    /// As in the request.
    pub id: RequestId,
    /// The last entry applied. It covers all that the shard had acknowledged to anyone.
    pub position: LogIndex,
    /// The rows contain the named writer's pushes up to this one. 0 if none was named.
    pub applied: Sequence,
    /// Who trains the table, for how long, and at what cost.
    pub report: ShardReport,
    /// The rows that passed a mark after the cursor, up to `position`.
    pub feed: Feed,
    /// In the order asked for.
    pub rows: FoundRows,
}

/// News about marks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Feed {
    /// The read had no cursor or too old a one, or the table has no feed. Any copy read before this
    /// position may have passed a mark.
    Lapsed,
    /// All the rows that passed a mark, eight bytes each. [`Feed::announced`] reads them.
    Marked(bytes::Bytes),
}

impl Feed {
    /// A feed of these ids.
    pub fn marked(ids: impl IntoIterator<Item = RowId>) -> Self {
        Self::Marked(ids.into_iter().flat_map(|id| id.0.to_le_bytes()).collect())
    }

    /// The ids in the feed, or `None` if it lapsed.
    pub fn announced(&self) -> Option<impl ExactSizeIterator<Item = RowId> + Clone + '_> {
        match self {
            Self::Lapsed => None,
            Self::Marked(ids) => Some(crate::columns::ids(ids)),
        }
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
    /// Whether it has rows in the compact format.
    pub fn is_compact(&self) -> bool {
        match self {
            Self::Push(push) => push.rows.format == Format::Compact,
            Self::Read(read) => read.rows.format() == Format::Compact,
            Self::Open(_) | Self::Close(_) => false,
        }
    }

    /// How a refusal names this request.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Open(id) => Subject::Open(*id),
            Self::Push(push) => Subject::Push(push.writer, push.sequence),
            Self::Close(writer) => Subject::Close(*writer),
            Self::Read(read) => Subject::Read(read.id),
        }
    }
}

impl Request {
    /// The reply that refuses this request.
    pub fn refuse(&self, refusal: Refusal) -> Reply {
        Reply { target: self.target, body: ReplyBody::Refused { subject: self.body.subject(), refusal } }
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
    /// Ask again, or close the writer to learn that the push is refused for good.
    #[error("the server is full: {0}")]
    Full(Full),
    /// The shard no longer knows the writer, so the outcome of its unacknowledged pushes is unknown.
    #[error("the writer expired long ago")]
    UnknownWriter,
    /// Open the table again.
    #[error("the table's bounds were changed")]
    BoundsChanged,
    /// Give up.
    #[error("the table was dropped")]
    Dropped,
    /// Give up: the cluster was restored, lost data or was replaced.
    #[error("the cluster has started a new history")]
    HistoryChanged,
    /// Give up: the request can never succeed.
    #[error("{0}")]
    Invalid(String),
}

impl Refusal {
    /// What this means for a call that will not ask again, about the `table` with that name.
    pub fn into_error(self, table: Option<&str>) -> Error {
        let table = table.map(String::from);
        match self {
            Self::NotPrimary | Self::Busy | Self::Gap | Self::UnknownWriter => {
                Error::unavailable(self.to_string())
            }
            Self::Full(full) => Cause::Full(full).into(),
            Self::BoundsChanged => Cause::StalenessChanged { table }.into(),
            Self::Dropped => Cause::TableDropped { table }.into(),
            Self::HistoryChanged => Error::HistoryChanged,
            Self::Invalid(why) => Cause::Other(why).into(),
        }
    }
}
