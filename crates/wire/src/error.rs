//! Why a call failed: a few kinds, sorted by what the caller should do next, each with its cause as data.
//!
//! Control answers carry a [`Cause`] as it is, so a program can act on what a server said without reading text.

use embank_rows::{Invalid, ShardId};
use serde::{Deserialize, Serialize};

use crate::cluster::ServerId;

/// The result of a call on a cluster.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. An update that fails has accepted none of its rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// Fix the argument. Nothing changed.
    #[error("{0}")]
    Invalid(String),
    /// Try again: the cluster did not answer within the timeout.
    #[error(transparent)]
    Unavailable(#[from] Outage),
    /// The cluster said no, and will again until the cause is fixed.
    #[error(transparent)]
    Refused(#[from] Cause),
    /// Fix the token, the certificate or the release.
    #[error("{0}")]
    Denied(String),
    /// Open the table again, and reload whatever was trained along with it.
    #[error(
        "the cluster has started a new history, by a restore or an accepted loss, or a job's table has been replaced: open the table again"
    )]
    HistoryChanged,
    /// Earlier updates will never be acknowledged. The next call may succeed.
    #[error(transparent)]
    UpdatesLost(#[from] Lost),
    /// The caller ended the wait, as with Ctrl-C.
    #[error("interrupted")]
    Interrupted,
    /// The call came after the client or the table was closed.
    #[error("the client or the table is closed")]
    Closed,
    /// Regroup the job, or close it: another of its hosts has gone, or is too late. Nothing has changed.
    #[error(transparent)]
    HostMissing(Absence),
}

/// Whom a job's step waits for in vain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{detail}")]
pub struct Absence {
    /// The numbers of the missing hosts. Empty if another trainer of this host has already stopped waiting.
    pub hosts: Vec<u32>,
    /// The shards whose rounds wait for them.
    pub shards: Vec<ShardId>,
    /// The same for a person.
    pub detail: String,
}

/// What did not answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{detail}")]
pub struct Outage {
    /// The shards that the call was waiting for. Empty if it was waiting for a coordinator.
    pub shards: Vec<ShardId>,
    /// What is known of the reason, for a person.
    pub detail: String,
}

/// Why a call was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message explains it and its fields")]
pub enum Cause {
    #[error("there is no table called {table:?}")]
    TableNotFound { table: String },
    #[error("table {table:?} exists: to replace it, pass --overwrite (overwrite=True in Python)")]
    TableExists { table: String },
    #[error(
        "table {table:?} was created with {stored} and cannot be opened with {requested}: \
         pass the same settings, use another name, or drop the table"
    )]
    TableMismatch { table: String, stored: String, requested: String },
    /// A server no longer knows the name of a table that was dropped, so only its caller can give one.
    #[error("{} was dropped", describe_table(.table))]
    TableDropped { table: Option<String> },
    #[error("the bounds, eps or weight decay of {} were changed: open it again", describe_table(.table))]
    StalenessChanged { table: Option<String> },
    #[error("the cluster is full: {0}")]
    Full(#[from] Full),
    #[error("another cluster has started at this address: connect again")]
    ClusterReplaced,
    #[error("this host's shared cache, in process {pid}, {detail}: connect again")]
    AgentLost { pid: u32, detail: String },
    /// Someone else changed the same thing at the same time. Starting over may succeed.
    #[error("{0}")]
    Conflict(String),
    /// `checkpoint` is the number asked for, if any.
    #[error("there is no checkpoint {}in {url}{}",
        .checkpoint.map(|id| format!("{id} ")).unwrap_or_default(),
        .latest.map(|id| format!("; the latest is {id}")).unwrap_or_default())]
    CheckpointNotFound { url: String, checkpoint: Option<u64>, latest: Option<u64> },
    #[error("another process is writing or pruning checkpoints in {url} (its host and process id: {holder})")]
    CheckpointLocked { url: String, holder: String },
    /// `detail` is a whole sentence that names the path.
    #[error("{detail}")]
    File { path: String, fault: FileFault, detail: String },
    /// A bug in embank, such as an answer that makes no sense.
    #[error("{0}")]
    Internal(String),
    /// Something that only a person can act on, such as a drain that would leave too few machines.
    #[error("{0}")]
    Other(String),
    #[error("the job {job:?} can take no more steps: {detail}")]
    JobEnded { job: String, detail: String },
    #[error("the trainers of this host cannot share a cache: {0}")]
    CannotShare(String),
    #[error("the cursor {0}: take a full export into an empty folder, and open the readers on that")]
    CursorExpired(String),
    /// `detail` is a whole sentence that names the path.
    #[error("{detail}")]
    Delta { path: String, fault: DeltaFault, detail: String },
    /// A restore would come to be `full`. The `detail` says by how much, and what would make it fit.
    #[error("the cluster is too full for this restore, so no table was changed: {detail}")]
    NoRoom { full: Full, detail: String },
}

/// Why a sound delta does not fit a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeltaFault {
    /// An earlier one has to come first.
    Gap,
    /// The reader has all that is in it, or newer rows.
    Repeated,
    /// It is of another cluster, history, table or type of weights.
    Foreign,
}

/// What is wrong with a file of a checkpoint or an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileFault {
    /// It does not exist.
    Missing,
    /// It is truncated or corrupt.
    Damaged,
    /// It cannot or may not be read or written.
    Inaccessible,
}

/// What has run out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Full {
    /// A server's memory budget.
    #[error("server {0} has reached its memory budget: raise it, add servers or drop a table")]
    Memory(ServerId),
    /// A server's disk.
    #[error(
        "the disk of server {0} is full: free some of it, or add a server. If `embank status` says that it keeps a log for a dead server, bring that back or run `embank forget`"
    )]
    Disk(ServerId),
    /// The rows that one shard can index for a table.
    #[error("the table has as many rows as one shard can index: use more shards")]
    Rows,
    /// The writers that one shard keeps open.
    #[error("a shard has as many writers as it can take")]
    Writers,
    /// The tables that the map can hold.
    #[error(
        "the cluster has as many tables as it can hold: drop one first. An import or a restore needs room beside the tables that it replaces, so drop those, or load a few at a time"
    )]
    Tables,
    /// The bytes that the operator allows a namespace.
    #[error(
        "the namespace has reached its limit of bytes: drop a table, or have the operator raise the limit"
    )]
    Namespace,
}

/// Updates that were accepted and will never be acknowledged. Each is reported once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{}: {reason}", self.describe())]
pub struct Lost {
    /// How many were certainly not applied.
    pub refused: u64,
    /// How many were applied once or not at all.
    pub unknown: u64,
    /// Why the first of them was lost.
    pub reason: Box<Error>,
}

impl Lost {
    /// Whether it only says that another call of the same trainer, made at the same time, has reported a loss.
    pub fn is_counted_elsewhere(&self) -> bool {
        (self.refused, self.unknown) == (0, 0)
            && !matches!(*self.reason, Error::Refused(Cause::AgentLost { .. }))
    }

    fn describe(&self) -> String {
        if self.is_counted_elsewhere() {
            return "updates were lost, and the error of another call counts them".into();
        }
        format!("{} updates were refused and {} are of unknown outcome", self.refused, self.unknown)
    }
}

impl Error {
    /// An outage that is no particular shard's.
    pub fn unavailable(detail: impl Into<String>) -> Self {
        Outage { shards: Vec::new(), detail: detail.into() }.into()
    }

    /// Rewords what a file's error says, and keeps its path and fault. Other errors stay as they are.
    pub fn reword_file_error(mut self, reword: impl FnOnce(&str) -> String) -> Self {
        if let Self::Refused(Cause::File { detail, .. }) = &mut self {
            *detail = reword(detail);
        }
        self
    }
}

impl From<Invalid> for Error {
    fn from(Invalid(why): Invalid) -> Self {
        Self::Invalid(why)
    }
}

fn describe_table(name: &Option<String>) -> String {
    name.as_ref().map_or("the table".into(), |name| format!("the table {name:?}"))
}
