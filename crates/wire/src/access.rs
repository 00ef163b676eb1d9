//! Who may send which message. [`Permit::check`] is the one place that decides it.
//!
//! A message needs some [`Access`], and whatever is not named here needs the operator's. A team's token has its access
//! only to some tables, so every table that a message names must be in the connection's [`Reach`].

use std::sync::Arc;

use embank_rows::TableId;

use crate::cluster::Catalog;
use crate::control::{Call, ServerCall};
use crate::forecast::Forecast;
use crate::grant::Grant;
use crate::hello::Role;
use crate::namespace::Namespace;
use crate::push::{Push, RoundTag};
use crate::table_map::{TableMap, TableSet};
use crate::transfer::TransferRequest;
use crate::watermark::Progress;
use crate::window::WindowPart;
use crate::worker::{Read, ReadKind, Request, RequestBody};
use crate::{Error, Refusal, Run};

/// What a token is good for. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// Reading and counting rows, which puts nothing in a log or in the map.
    Reader,
    /// Training, and having the servers save tables under their `--checkpoint-root`.
    Worker,
    /// All that can be done to tables.
    Owner,
    /// Everything.
    Operator,
}

/// What one connection may do.
#[derive(Clone, Debug)]
pub struct Permit {
    /// To the tables that it [sees](Self::sees).
    pub access: Access,
    /// The one whose names it uses.
    pub namespace: Namespace,
    /// What a team's token grants. The three plain tokens have no grant, and hold in every namespace.
    pub grant: Option<Arc<Grant>>,
}

/// Anything that a caller can send.
#[derive(Clone, Copy, Debug)]
pub enum Message<'a> {
    /// The start of a connection in this role. All that nodes say to each other follows one in [`Role::Node`].
    Hello(Role),
    /// To a coordinator.
    Call(&'a Call),
    /// To a server, off the data path.
    ServerCall(&'a ServerCall),
    /// To a server, on the data path.
    Request(&'a Request),
    /// To an `embank serve` whose model is of the permit's namespace.
    Lookup,
}

/// Why a message is not carried out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Denial {
    /// The token is not good for it.
    Forbidden(String),
    /// It names a table of which this node has yet to hear, and so does not know whose it is.
    TooEarly,
}

/// The ids that a permit may name, as of one catalog. A dropped table is nobody's, and the shards say that it is gone.
#[derive(Clone, Debug, Default)]
pub struct Reach {
    foreign: TableSet,
    last_table: TableId,
}

impl Permit {
    /// The permit of one of the three plain tokens.
    pub fn plain(access: Access, namespace: Namespace) -> Self {
        Self { access, namespace, grant: None }
    }

    /// The permit of a team's token.
    pub fn granted(grant: Grant, namespace: Namespace) -> Self {
        let is_owner = grant.owns.iter().any(|it| it.includes(&namespace));
        let access = if is_owner { Access::Owner } else { Access::Reader };
        Self { access, namespace, grant: Some(grant.into()) }
    }

    /// Whether it sees all that the map has, and under the same names.
    pub fn sees_all(&self) -> bool {
        self.grant.is_none() && self.namespace.is_root()
    }

    /// What it calls the table or the job that has this `path`, unless it may not know of that.
    pub fn sees<'a>(&self, path: &'a str) -> Option<&'a str> {
        let may_read = |grant: &Arc<Grant>| grant.readable().any(|it| it.relative(path).is_some());
        self.namespace.relative(path).filter(|_| self.grant.as_ref().is_none_or(may_read))
    }

    /// The tables that it may name.
    pub fn reach(&self, catalog: &Catalog) -> Reach {
        let foreign = catalog.tables.iter().filter(|table| self.sees(&table.name).is_none());
        Reach { foreign: foreign.map(|table| table.id).collect(), last_table: catalog.last_table }
    }

    /// The folders under a `--checkpoint-root` that a transfer may use, unless it may use all.
    pub fn folders_for(&self, transfer: &TransferRequest) -> Option<Vec<Namespace>> {
        use TransferRequest::{CheckLocation, Restore, Verify};
        let grant = self.grant.as_ref()?;
        let only_reads = matches!(transfer, CheckLocation { .. } | Restore { .. } | Verify { .. });
        Some(if only_reads { grant.readable().cloned().collect() } else { grant.owns.clone() })
    }

    /// Says why `message` must not be carried out, if it must not.
    #[inline]
    pub fn check(&self, message: Message<'_>, reach: &Reach) -> Result<(), Denial> {
        let needed = match message {
            Message::Hello(role) => role.access(),
            Message::Call(call) => call.access(),
            Message::ServerCall(call) => call.access(),
            Message::Request(request) => request.body.access(),
            Message::Lookup => Access::Reader,
        };
        if needed > self.access {
            return Err(self.lacks(needed));
        }
        let Some(grant) = &self.grant else { return Ok(()) };
        let reads_all = || grant.readable().any(|it| it.includes(&self.namespace));
        match message {
            // From further up, it can list all that it may read.
            Message::Hello(_) if reads_all() || grant.readable().any(|it| self.namespace.includes(it)) => {
                Ok(())
            }
            Message::Lookup if reads_all() => Ok(()),
            Message::Hello(_) | Message::Lookup => Err(self.lacks(Access::Reader)),
            Message::Call(call) => reach.check_call(call),
            Message::ServerCall(call) => reach.check_server_call(call),
            Message::Request(request) => reach.check_request(request),
        }
    }

    /// Why it cannot do what needs that access.
    #[cold]
    pub fn lacks(&self, needed: Access) -> Denial {
        Denial::Forbidden(match (&self.grant, needed) {
            (_, Access::Operator) => "this call needs the operator's token".into(),
            (None, Access::Owner) => {
                "this call needs the operator's token, or one that owns the namespace".into()
            }
            (None, _) => "this token may only read".into(),
            (Some(grant), _) if self.namespace.is_root() => {
                format!(
                    "this token may not do that: it {grant}. Name a namespace, or use the operator's token"
                )
            }
            (Some(grant), _) => format!(
                "this token may not {} the namespace {}: it {grant}",
                if needed == Access::Reader { "read" } else { "change" },
                self.namespace
            ),
        })
    }
}

impl Reach {
    fn check_call(&self, call: &Call) -> Result<(), Denial> {
        match call {
            Call::DropTable { table } => self.check([*table]),
            Call::SetSpecialIds { tables } => self.check(tables.iter().map(|it| it.0)),
            // A coordinator takes their names to be those of the connection's namespace.
            Call::OpenTable { .. }
            | Call::FindTable { .. }
            | Call::SetSpec { .. }
            | Call::ReplaceCatalog(_) => Ok(()),
            // It leaves out of their answers what the permit does not see.
            Call::Status | Call::Workers | Call::Catalog | Call::ListTables | Call::AllTables => Ok(()),
            Call::Watch | Call::ProveOperator | Call::Grant | Call::CannotReach { .. } => Ok(()),
            // Ids give nothing away, and only a list that the cluster has signed counts.
            Call::Revocations | Call::RevokeAgain(_) => Ok(()),
            _ => Err(unknown()),
        }
    }

    fn check_server_call(&self, call: &ServerCall) -> Result<(), Denial> {
        match call {
            ServerCall::Delete { table, .. }
            | ServerCall::IsHeld { table, .. }
            | ServerCall::IsTrained { table, .. } => self.check([*table]),
            ServerCall::TableStats { tables, .. }
            | ServerCall::Draw { tables, .. }
            | ServerCall::Cut { tables, .. }
            | ServerCall::Supersede { tables, .. }
            | ServerCall::Run { tables, .. }
            | ServerCall::Holders { tables, .. }
            | ServerCall::Footprints { tables, .. } => self.check(tables.iter().copied()),
            ServerCall::Fence { fence, .. } => self.check(fence.tables.iter().copied()),
            ServerCall::Transfer { transfer, .. } => self.check_transfer(transfer),
            ServerCall::AwaitCatalog { .. }
            | ServerCall::BeginDelete { .. }
            | ServerCall::KeepCut { .. }
            | ServerCall::Marks { .. }
            | ServerCall::Tables { .. } => Ok(()),
            #[allow(unreachable_patterns, reason = "a new kind is refused until it is named above")]
            _ => Err(unknown()),
        }
    }

    /// Only whoever began a job knows its id. Files are kept to [`Permit::folders_for`].
    fn check_transfer(&self, transfer: &TransferRequest) -> Result<(), Denial> {
        match transfer {
            TransferRequest::Begin { tables, .. } => self.check(tables.iter().map(|it| it.0)),
            TransferRequest::Restore { plan, .. } => self.check(plan.tables.iter().map(|it| it.to)),
            TransferRequest::Resume(tables) => self.check(tables.iter().map(|it| it.table)),
            TransferRequest::Load { table, .. } | TransferRequest::Fetch { table, .. } => {
                self.check([*table])
            }
            TransferRequest::CheckLocation { .. }
            | TransferRequest::Take { .. }
            | TransferRequest::Save { .. }
            | TransferRequest::Verify { .. }
            | TransferRequest::KeepAlive { .. }
            | TransferRequest::End { .. } => Ok(()),
            _ => Err(unknown()),
        }
    }

    /// The patterns have no `..`, so that a new field which names tables cannot be overlooked.
    fn check_request(&self, request: &Request) -> Result<(), Denial> {
        let Request { shard: _, cluster: _, history: _, body, seen: _, tables, heard: _ } = request;
        self.check_map(&tables.ids)?;
        match body {
            RequestBody::Open(_) | RequestBody::Close(_) => Ok(()),
            // An attempt's other lists only decide whether this very push is refused.
            RequestBody::Push(push, attempt) => {
                self.check_progress(&attempt.progress).and(self.check_push(push))
            }
            RequestBody::Read(read) => {
                let Read {
                    id: _,
                    writer: _,
                    after: _,
                    confirm: _,
                    kind: _,
                    rows,
                    unheard,
                    author: _,
                    progress,
                } = read;
                self.check_progress(progress).and(self.check_map(unheard)).and(self.check_runs(rows.runs()))
            }
        }
    }

    fn check_push(&self, push: &Push) -> Result<(), Denial> {
        let Push { writer: _, sequence: _, tag, rows, author: _, is_solo: _, held: _, positions: _ } = push;
        self.check_runs(rows.runs())?;
        let Some(RoundTag {
            job: _,
            step: _,
            host: _,
            hosts: _,
            part: _,
            rates,
            is_exact: _,
            steps_to_drain: _,
            forecast,
            is_skipped: _,
            breaks_forecast: _,
            is_continued: _,
            window,
            is_newcomer: _,
        }) = tag
        else {
            return Ok(());
        };
        if let Some(Forecast { pushes, reads, is_compact: _ }) = forecast {
            self.check_runs(pushes.runs()).and(self.check_runs(reads.runs()))?;
        }
        if let Some(WindowPart { trained_steps: _, nominees, moves, has_all_sums: _, checksum: _ }) =
            window.as_deref()
        {
            self.check_runs(nominees.rows().runs())
                .and(self.check(moves.iter().map(|(row, _)| row.table)))?;
        }
        self.check_map(rates)
    }

    fn check_progress(&self, progress: &Progress) -> Result<(), Denial> {
        let Progress {
            serial: _,
            trained,
            watermark: _,
            calls: _,
            name: _,
            resting,
            is_undrained: _,
            kept,
            still_since: _,
        } = progress;
        self.check_map(trained).and(self.check_map(resting)).and(self.check_map(kept))
    }

    #[inline]
    fn check_runs<'a>(&self, runs: impl Iterator<Item = Run<'a>>) -> Result<(), Denial> {
        self.check(runs.map(|run| run.table))
    }

    #[inline]
    fn check(&self, tables: impl IntoIterator<Item = TableId>) -> Result<(), Denial> {
        tables.into_iter().try_for_each(|table| self.check_range(table.owner(), table.owner()))
    }

    #[inline]
    fn check_map<T: Copy + PartialEq>(&self, tables: &TableMap<T>) -> Result<(), Denial> {
        tables.runs().try_for_each(|(ids, _)| self.check_range(*ids.start(), *ids.end()))
    }

    #[inline]
    fn check_range(&self, first: TableId, last: TableId) -> Result<(), Denial> {
        if self.foreign.has_any_in(first, last) {
            Err(Denial::Forbidden("this token may not use another namespace's table".into()))
        } else if last > self.last_table {
            Err(Denial::TooEarly)
        } else {
            Ok(())
        }
    }
}

fn unknown() -> Denial {
    Denial::Forbidden("this call needs the operator's token".into())
}

impl From<Denial> for Error {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Forbidden(why) => Self::Denied(why),
            Denial::TooEarly => Self::unavailable("the node has yet to hear of that table"),
        }
    }
}

impl From<Denial> for Refusal {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Forbidden(why) => Self::Invalid(why),
            Denial::TooEarly => Self::Busy,
        }
    }
}

impl Role {
    /// What a connection in this role needs. Each of its calls may need more.
    pub fn access(self) -> Access {
        match self {
            Self::Worker | Self::Counter => Access::Reader,
            Self::Saver => Access::Worker,
            Self::Operator => Access::Owner,
            Self::Node => Access::Operator,
        }
    }
}

impl Call {
    /// What this call needs.
    pub fn access(&self) -> Access {
        match self {
            Self::Watch
            | Self::FindTable { .. }
            | Self::ListTables
            | Self::AllTables
            | Self::Status
            | Self::Workers
            | Self::Grant => Access::Reader,
            // The coordinator lets a reader open only a table that exists as it is asked for.
            Self::OpenTable { .. } => Access::Reader,
            Self::Catalog | Self::SetSpec { .. } | Self::SetSpecialIds { .. } | Self::CannotReach { .. } => {
                Access::Worker
            }
            Self::Revocations => Access::Worker,
            Self::DropTable { .. } | Self::ReplaceCatalog(_) | Self::ProveOperator => Access::Owner,
            Self::RevokeAgain(_) => Access::Owner,
            _ => Access::Operator,
        }
    }

    /// The role in which to make it.
    pub fn role(&self) -> Role {
        if self.access() >= Access::Owner { Role::Operator } else { Role::Worker }
    }
}

impl ServerCall {
    /// What this call needs.
    pub fn access(&self) -> Access {
        match self {
            Self::TableStats { .. } | Self::Run { .. } | Self::IsHeld { .. } | Self::Holders { .. } => {
                Access::Reader
            }
            Self::Marks { .. } | Self::Tables { .. } | Self::Footprints { .. } => Access::Reader,
            Self::Fence { .. } | Self::Draw { .. } | Self::IsTrained { .. } | Self::Supersede { .. } => {
                Access::Worker
            }
            Self::Cut { .. } | Self::KeepCut { .. } => Access::Worker,
            Self::Delete { .. } | Self::BeginDelete { .. } | Self::AwaitCatalog { .. } => Access::Owner,
            Self::Transfer { transfer, .. } => transfer.access(),
            #[allow(unreachable_patterns, reason = "a new kind is the operator's until it is named above")]
            _ => Access::Operator,
        }
    }

    /// The role in which to make it.
    pub fn role(&self) -> Role {
        match self.access() {
            Access::Reader => Role::Counter,
            Access::Worker => Role::Saver,
            Access::Owner | Access::Operator => Role::Operator,
        }
    }
}

impl TransferRequest {
    /// `Take` is not a worker's, since it would tell all the ids that a table has.
    fn access(&self) -> Access {
        match self {
            Self::CheckLocation { .. }
            | Self::Begin { .. }
            | Self::Save { .. }
            | Self::Verify { .. }
            | Self::Fetch { .. }
            | Self::KeepAlive { .. }
            | Self::End { .. } => Access::Worker,
            Self::Take { .. } | Self::Restore { .. } | Self::Load { .. } | Self::Resume(_) => Access::Owner,
            _ => Access::Operator,
        }
    }
}

impl RequestBody {
    /// What this request needs. A read that names a writer moves its watermark, and one ahead has a say in a round.
    pub fn access(&self) -> Access {
        match self {
            Self::Read(Read { writer: None, kind: ReadKind::Plain | ReadKind::Free { .. }, .. }) => {
                Access::Reader
            }
            _ => Access::Worker,
        }
    }
}
