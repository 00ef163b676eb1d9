//! Who may make which call. Whatever is not named here needs the operator's token.

use crate::control::{Call, ServerCall};
use crate::hello::Role;
use crate::transfer::TransferRequest;
use crate::worker::{Read, ReadKind, RequestBody};

/// What a token is good for. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// Reading and counting rows, which puts nothing in a log or in the map.
    Reader,
    /// Training, and having the servers save tables under their `--checkpoint-root`.
    Worker,
    /// Everything.
    Operator,
}

impl Access {
    /// Says why not, unless this includes what is `needed`.
    pub fn allows(self, needed: Self) -> Result<(), &'static str> {
        match needed {
            _ if needed <= self => Ok(()),
            Self::Operator => Err("this call needs the operator's token"),
            Self::Reader | Self::Worker => Err("this token may only read"),
        }
    }
}

impl Role {
    /// What a connection in this role needs. Each of its calls may need more.
    pub fn access(self) -> Access {
        match self {
            Self::Worker | Self::Counter => Access::Reader,
            Self::Saver => Access::Worker,
            Self::Operator | Self::Node => Access::Operator,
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
            | Self::Workers => Access::Reader,
            // The coordinator lets a reader open only a table that exists as it is asked for.
            Self::OpenTable { .. } => Access::Reader,
            Self::Catalog | Self::SetSpec { .. } | Self::SetSpecialIds { .. } | Self::CannotReach { .. } => {
                Access::Worker
            }
            _ => Access::Operator,
        }
    }

    /// The role in which to make it.
    pub fn role(&self) -> Role {
        if self.access() == Access::Operator { Role::Operator } else { Role::Worker }
    }
}

impl ServerCall {
    /// What this call needs.
    pub fn access(&self) -> Access {
        match self {
            Self::TableStats { .. } | Self::IsHeld { .. } | Self::Holders { .. } => Access::Reader,
            Self::Fence { .. } | Self::Draw { .. } | Self::IsTrained { .. } | Self::CountSteps { .. } => {
                Access::Worker
            }
            Self::Cut { .. } | Self::KeepCut { .. } => Access::Worker,
            Self::Marks { .. } | Self::Tables { .. } => Access::Reader,
            Self::Transfer { transfer, .. } => transfer.access(),
            _ => Access::Operator,
        }
    }

    /// The role in which to make it.
    pub fn role(&self) -> Role {
        match self.access() {
            Access::Reader => Role::Counter,
            Access::Worker => Role::Saver,
            Access::Operator => Role::Operator,
        }
    }
}

impl TransferRequest {
    /// `Take` is left out, since it would tell a worker all the ids that a table has.
    fn access(&self) -> Access {
        match self {
            Self::CheckLocation { .. }
            | Self::Begin { .. }
            | Self::Save { .. }
            | Self::Verify { .. }
            | Self::Fetch { .. }
            | Self::KeepAlive { .. }
            | Self::End { .. } => Access::Worker,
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
