//! Calls that are off the data path: to a coordinator, and an operator's to a server.
//!
//! Each call gets one answer, in order, and is safe to repeat.

use embank_rows::{RowId, ShardId, TableId, TableSpec, number};

use serde::{Deserialize, Serialize};

use crate::retention::Retention;
use crate::staleness::Staleness;

use crate::Step;
use crate::activity::WorkerReport;
use crate::cluster::{
    Catalog, ClusterId, Fingerprint, History, JobId, LogIndex, Routes, ServerId, TableInfo, ThirdRole,
};
use crate::error::{Cause, Error};
use crate::generation::{Fence, Generation};
use crate::position::{Attempt, RunId, TrainingRun};
use crate::status::Status;
pub use crate::transfer::TableStats;
use crate::transfer::{TransferReply, TransferRequest};

/// To a coordinator, from a worker or an operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Call {
    /// Turns the connection into a stream: [`Answer::Routes`] at once and whenever they change, and
    /// [`Answer::Alive`] twice a second for as long as this coordinator can read the map.
    /// The caller may then send [`WorkerReport`]s.
    Watch,
    /// Creates the table unless it exists with this `spec`, and sets whichever other settings are given:
    /// [`Answer::Table`].
    OpenTable {
        name: String,
        #[serde(deserialize_with = "crate::strict")]
        spec: TableSpec,
        #[serde(deserialize_with = "crate::strict")]
        staleness: Option<Staleness>,
        #[serde(deserialize_with = "crate::strict")]
        retention: Option<Retention>,
        /// The caller has taken some of these from the table that it found, so none may be made of them.
        must_exist: bool,
    },
    /// For [`Answer::Status`].
    Status,
    /// For [`Answer::Workers`].
    Workers,
    /// Deletes a table and its rows. It goes by id, so that a repeat cannot hit a successor.
    DropTable { table: TableId },
    /// Starts moving all shards off a server or, if not `drained`, lets it hold shards again.
    Drain { server: ServerId, drained: bool },
    /// Stops waiting for a dead server that will never return.
    Forget { server: ServerId },
    /// Restarts a shard that has no eligible primary from its best remaining copy, in a new history:
    /// [`Answer::LossAccepted`]. A repeat has the same random `token`, and gets the same answer.
    /// The operator knows that the servers in `without` are stopped.
    AcceptLoss { shard: ShardId, token: u64, without: Vec<ServerId> },
    /// For [`Answer::Catalog`].
    Catalog,
    /// Stores the catalog's next revision, unless another change came first.
    ReplaceCatalog(#[serde(deserialize_with = "crate::strict")] Catalog),
    /// Writes the servers' newest map into a store that has lost it, or has an older one: [`Answer::MapRewritten`].
    /// It waits to hear from every server but those in `without`. A repeat has the same `token`, and the same answer.
    RewriteMap { without: Vec<ServerId>, token: u64 },
    /// For the [`Answer::Table`] of this name. That there is none is said only once servers have confirmed the map.
    FindTable { name: String },
    /// Places the shards of a new cluster. It names the cluster, so that a late copy cannot create another.
    /// With `by_size`, the number of its machines decides on the `third_holder` instead.
    Init { cluster: ClusterId, third_holder: Option<ThirdRole>, by_size: bool },
    /// Does nothing but need a token that owns the namespace, as the operator's does: [`Answer::Done`].
    ProveOperator,
    /// For [`Answer::Listing`].
    ListTables,
    /// Gives a table the `eps` and `weight_decay` of a `spec` that is otherwise its own.
    SetSpec {
        name: String,
        #[serde(deserialize_with = "crate::strict")]
        spec: TableSpec,
    },
    /// A worker has long failed to connect to the server at `address`. [`Answer::Done`] if one runs there.
    CannotReach { cluster: ClusterId, address: String },
    /// Sets [`TableInfo::padding`] and [`TableInfo::num_embeddings`] for those of these tables that still exist.
    SetSpecialIds { tables: Vec<(TableId, Option<u64>, Option<u64>)> },
    /// All tables, hidden ones too, of a map that was just read from the store and that servers have confirmed:
    /// [`Answer::Listing`].
    AllTables,
    /// Has every shard take on a third holder in this `role`, or give its third holder up.
    SetThirdHolder { role: Option<ThirdRole> },
    /// For [`Answer::Grant`]. So `embank serve` learns what a caller's token is good for.
    Grant,
    /// Has all nodes refuse a signed token from now on.
    Revoke { token: crate::TokenId },
    /// Limits the bytes of the rows in a namespace, or lifts that limit.
    LimitBytes { namespace: crate::Namespace, bytes: Option<u64> },
    /// For [`Answer::Revocations`].
    Revocations,
    /// Revokes the tokens of a checkpoint's list, if one of the cluster's signers has vouched for it.
    RevokeAgain(crate::Revocations),
}

/// From a coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Where the shards are served. Servers may hear of the same change a moment later.
    Routes(Routes),
    /// The last routes still hold.
    Alive,
    /// The table, and routes from the same map, whose history it belongs to.
    Table(#[serde(deserialize_with = "crate::strict")] Box<TableInfo>, Routes),
    /// The cluster as this coordinator sees it.
    Status(Box<Status>),
    /// The sum of the workers' reports to this coordinator, since it started.
    Workers(Box<WorkerReport>),
    /// All tables, as the map has them now.
    Catalog(#[serde(deserialize_with = "crate::strict")] Catalog),
    /// What the shard starts again from.
    LossAccepted(AcceptedLoss),
    /// Whether the store needed it. If not, it was left as it was.
    MapRewritten(bool),
    /// The change is stored in the map. If it is to a table, the shards that run go by it.
    Done,
    /// The call cannot succeed as it stands, and changed nothing.
    Refused(Cause),
    /// The caller's role does not allow the call.
    Denied(String),
    /// Try again, with another coordinator if there is one. The change may have been stored.
    Unavailable(String),
    /// As [`Self::Table`], from a coordinator that cannot read the map. Take it only if no other can.
    OldTable(#[serde(deserialize_with = "crate::strict")] Box<TableInfo>, Routes),
    /// The change is not made until it is asked for once more, which shows that its caller is still waiting.
    AskAgain,
    /// The tables that can be opened without another call.
    Listing(Listing),
    /// In a watch, whenever they change: the hosts of the watcher's job whose own watches have broken off or moved on.
    Departed {
        /// The rounds of one term.
        job: crate::JobId,
        /// Their numbers in it, and how each has left.
        hosts: Vec<(u32, Departure)>,
    },
    /// What the caller's token grants, if it is a signed one.
    Grant(Option<crate::Grant>),
    /// The tokens that are revoked.
    Revocations(crate::Revocations),
}

impl Answer {
    /// Its routes, if it has any.
    pub fn routes_mut(&mut self) -> Option<&mut Routes> {
        match self {
            Self::Routes(routes)
            | Self::Table(_, routes)
            | Self::OldTable(_, routes)
            | Self::Listing(Listing { routes, .. }) => Some(routes),
            _ => None,
        }
    }
}

/// How a host has left its seat at a coordinator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Departure {
    /// It may be dead, or only cut off from the coordinator.
    #[default]
    BrokeOff,
    /// It has said that it is in another term.
    Regrouped,
}

/// Tables as [`Call::OpenTable`] would have confirmed them at once, given the settings that they have. One that is missing
/// may still exist: a coordinator lists none while it is unsure of its map, or a change of settings is under way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// In order of name.
    #[serde(deserialize_with = "crate::strict")]
    pub tables: Vec<TableInfo>,
    /// From the same map.
    pub routes: Routes,
}

impl Listing {
    /// Where it has the table of this `name`.
    pub fn place_of(&self, name: &str) -> Option<usize> {
        self.tables.binary_search_by_key(&name, |table| &table.name).ok()
    }
}

/// What a lost shard starts again from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    /// The server whose copy is used, and the last entry in its log. With none, the shard starts empty.
    pub copy: Option<(ServerId, LogIndex)>,
    /// The last entry that the coordinator knows to have been committed. There may have been later ones.
    pub known_committed: LogIndex,
}

/// To a shard's primary, from an operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ServerCall {
    /// Counts these tables' rows on one shard: [`ServerAnswer::TableStats`].
    TableStats { cluster: ClusterId, shard: ShardId, tables: Vec<TableId> },
    /// Moves rows out of one shard or into it: [`ServerAnswer::Transfer`].
    Transfer { cluster: ClusterId, shard: ShardId, transfer: TransferRequest },
    /// Removes whichever of these rows one shard has, once for each `ticket`: [`ServerAnswer::Deleted`].
    /// The `abandoned` deletions are never applied after it.
    Delete {
        cluster: ClusterId,
        shard: ShardId,
        table: TableId,
        ids: Vec<RowId>,
        ticket: DeletionTicket,
        abandoned: Vec<DeletionId>,
        fingerprint: Fingerprint,
    },
    /// Is unavailable until one shard has committed this revision of the catalog: [`ServerAnswer::HasCatalog`].
    AwaitCatalog { cluster: ClusterId, shard: ShardId, revision: u64 },
    /// Comes before each [`Self::Delete`], and changes nothing: [`ServerAnswer::Ticket`].
    BeginDelete { cluster: ClusterId, shard: ShardId },
    /// Whether a synchronous job other than `job` may still push gradients for a table: [`ServerAnswer::Held`].
    IsHeld { cluster: ClusterId, shard: ShardId, table: TableId, job: Option<JobId> },
    /// Whether one shard has taken a gradient for a table: [`ServerAnswer::Trained`].
    IsTrained { cluster: ClusterId, shard: ShardId, table: TableId },
    /// To shard 0, for a generation that is above any of these tables' and that no other load of them gets:
    /// [`ServerAnswer::Drawn`]. That shard has then announced it.
    Draw { cluster: ClusterId, history: History, tables: Vec<TableId> },
    /// Counts tables on those of the `shards` whose primary the server is: [`ServerAnswer::Cut`]. For a `cut`, each also
    /// holds a snapshot of them, until a [`TransferRequest::Begin`] takes that over. It puts nothing in the log.
    Cut {
        cluster: ClusterId,
        history: History,
        cut: Option<crate::transfer::JobId>,
        shards: Vec<ShardId>,
        tables: Vec<TableId>,
    },
    /// Says that a cut's caller is still there, or no longer needs it: [`TransferReply::Done`].
    KeepCut { cluster: ClusterId, cut: crate::transfer::JobId, has_ended: bool },
    /// Takes one shard to a stage of a load: [`ServerAnswer::Fenced`].
    Fence { cluster: ClusterId, shard: ShardId, fence: Fence },
    /// For the mark of each shard's log at a position, or else at its end: [`ServerAnswer::Marks`].
    Marks { cluster: ClusterId, shards: Vec<(ShardId, Option<LogIndex>)> },
    /// Has one shard refuse the earlier attempts of a `run` in these tables: [`ServerAnswer::Fenced`].
    Supersede {
        cluster: ClusterId,
        shard: ShardId,
        tables: Vec<TableId>,
        run: RunId,
        attempt: Attempt,
        forgets: bool,
    },
    /// For [`ServerAnswer::Tables`], from any shard whose primary the server is.
    Tables { cluster: ClusterId },
    /// For the hosts that hold gradients of any of these `tables` for one shard: [`ServerAnswer::Holders`].
    Holders { cluster: ClusterId, shard: ShardId, tables: Vec<TableId> },
    /// For [`ServerAnswer::Footprints`].
    Footprints { cluster: ClusterId, shard: ShardId, tables: Vec<TableId> },
    /// For [`ServerAnswer::Run`].
    Run { cluster: ClusterId, shard: ShardId, tables: Vec<TableId>, run: RunId },
}

impl ServerCall {
    /// The most ids in one [`Self::Delete`], during which the shard does nothing else: a few milliseconds' worth.
    pub const MAX_DELETED_IDS: usize = 1 << 14;
    /// The most abandoned deletions that one names.
    pub const MAX_ABANDONED: usize = 256;
}

number! {
    /// Drawn at random by a server.
    DeletionId(u64)
}

/// What lets a shard tell a deletion from a late copy of an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionTicket {
    /// Names the deletion.
    pub id: DeletionId,
    /// The history in which it may be applied.
    pub history: History,
    /// No entry up to this one has applied it.
    pub position: LogIndex,
}

/// From a server to an operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerAnswer {
    /// What was counted, in the order asked for.
    TableStats(Vec<TableStats>),
    /// How the transfer stands.
    Transfer(TransferReply),
    /// The call cannot succeed as it stands.
    Refused(Cause),
    /// Try again, wherever the routes then point.
    Unavailable(String),
    /// The rows are gone from both copies.
    Deleted,
    /// The shard serves nobody by an older catalog any more.
    HasCatalog,
    /// For one deletion.
    Ticket(DeletionTicket),
    /// Whether a host that is connected to the shard may.
    Held(bool),
    /// Whether it has, be it applied or not admitted.
    Trained(bool),
    /// The fence is committed, and all pushes that were logged ahead of it are applied.
    Fenced,
    /// The shards that were counted, each with its [`TableStats::fingerprint`], and each table's sum over them.
    Cut(Vec<(ShardId, u64)>, Vec<TableStats>),
    /// The load's generation.
    Drawn(Generation),
    /// The log marks of the shards whose primary the server is. A very old mark is no longer known.
    Marks(Vec<(ShardId, LogIndex, Option<crate::Mark>)>),
    /// What the shard goes by.
    Tables(CatalogOutline),
    /// One for each such host.
    Holders(Vec<GradientHolder>),
    /// In the order asked for.
    Footprints(Vec<Footprint>),
    /// The caller's token does not allow the call.
    Denied(String),
    /// What the tables together know of the run, and whether any may have forgotten it.
    Run(TrainingRun, bool),
}

/// What a table takes of a shard, or of all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// One copy of its rows and candidates, with their headers. A namespace's limit counts these.
    pub bytes: u64,
    /// For how long the shard has served since the table was last trained, if it ever was.
    pub idle_ms: Option<u64>,
}

/// A host of a synchronous job that has accepted gradients which a shard has yet to apply.
///
/// A new primary learns who its hosts are only from their requests. Until then it leaves out what it does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GradientHolder {
    /// The id of its job's name, which all terms of the job share.
    pub job: Option<JobId>,
    /// The [`crate::RoundTag::job`] of its term, and its number among that term's hosts.
    pub seat: Option<(JobId, u32)>,
    /// The step of its open round, if it has no gradients from any earlier one.
    pub only_step: Option<Step>,
    /// Whether it has been away or silent for so long that nobody should wait for it.
    pub is_dead: bool,
}

/// As much of a [`Catalog`] as tells whether a table's rows still stand.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are described in `Catalog`")]
pub struct CatalogOutline {
    pub history: History,
    pub last_loss: History,
    pub last_table: TableId,
    pub tables: Vec<(TableId, String)>,
}

impl CatalogOutline {
    /// The outline of a `catalog`.
    pub fn of(catalog: &Catalog) -> Self {
        let Catalog { history, last_loss, last_table, .. } = *catalog;
        let tables = catalog.tables.iter().map(|table| (table.id, table.name.clone())).collect();
        Self { history, last_loss, last_table, tables }
    }

    /// Fails if the table that had this `id` and `name` in a `history` has been replaced or dropped.
    pub fn check_stands(&self, (id, history): (TableId, History), name: &str) -> Result<(), Error> {
        if self.history > history {
            Err(Error::HistoryChanged)
        } else if id > self.last_table || self.tables.binary_search_by_key(&id, |it| it.0).is_ok() {
            Ok(())
        } else if self.tables.iter().any(|it| it.1 == name) {
            Err(Error::HistoryChanged)
        } else {
            Err(Cause::TableDropped { table: Some(name.into()) }.into())
        }
    }
}

impl From<Error> for Answer {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(outage) => Self::Unavailable(outage.detail),
            Error::Refused(cause) => Self::Refused(cause),
            Error::Denied(why) => Self::Denied(why),
            other => Self::Refused(Cause::Other(other.to_string())),
        }
    }
}

impl From<Error> for ServerAnswer {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(outage) => Self::Unavailable(outage.detail),
            Error::Refused(cause) => Self::Refused(cause),
            Error::Denied(why) => Self::Denied(why),
            Error::HistoryChanged => {
                Self::Refused(Cause::Conflict("the cluster has started a new history".into()))
            }
            other => Self::Refused(Cause::Other(other.to_string())),
        }
    }
}
