//! The first frame each way on every connection.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What the connecting side wants to be allowed to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Open tables, read and push.
    Worker,
    /// Also restore, drop, drain and accept loss.
    Operator,
    /// Replicate, and report to coordinators.
    Node,
    /// Ask a server how many rows and updates a table has and whether more may come, and nothing else.
    Counter,
    /// Also have it fence a table, or save one.
    Saver,
}

/// A token. It does not print.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Sent by the side that connects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// Decides which messages follow.
    pub role: Role,
    /// Proves the right to that role. Empty if the cluster has no tokens.
    pub token: Secret,
    /// Whose names it uses.
    pub namespace: crate::Namespace,
    /// Once it is accepted it sends one large frame, and wants that back, to see whether the path carries full packets.
    pub wants_echo: bool,
    /// Those of the routes that have led it here, if any have. A server whose own are others hangs up.
    pub coordinators: Option<CoordinatorNames>,
}

/// Checksums of the coordinators' addresses, as servers spell them. They tell a cluster from a copy of its disks, whose
/// map has the same id and leads to the same servers until its own have reported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorNames {
    /// The newest last.
    checksums: Vec<u32>,
}

impl CoordinatorNames {
    /// Beyond this the oldest go.
    const MAX: usize = 64;

    /// Those of a server's `--coordinator`.
    pub fn of(addresses: &[String]) -> Self {
        Self { checksums: addresses.iter().map(|it| crate::frame::checksum(it.as_bytes())).collect() }
    }

    /// Returns whether any of the `others` was new.
    pub fn add(&mut self, others: &Self) -> bool {
        let new =
            Vec::from_iter(others.checksums.iter().take(Self::MAX).filter(|it| !self.checksums.contains(it)));
        self.checksums.extend(new.iter().copied());
        self.checksums.drain(..self.checksums.len().saturating_sub(Self::MAX));
        !new.is_empty()
    }

    /// One for each address.
    pub fn checksums(&self) -> &[u32] {
        &self.checksums
    }

    /// Whether the two have a coordinator in common.
    pub fn meet(&self, others: &Self) -> bool {
        self.checksums.iter().any(|it| others.checksums.contains(it))
    }

    /// Whether there are none, as at a coordinator that no server has joined.
    pub fn is_empty(&self) -> bool {
        self.checksums.is_empty()
    }
}

/// The answer to a [`Hello`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Welcome {
    /// Go on.
    Accepted,
    /// The connection closes, for this reason.
    Denied(String),
}
