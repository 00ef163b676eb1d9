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
}

/// The answer to a [`Hello`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Welcome {
    /// Go on.
    Accepted,
    /// The connection closes, for this reason.
    Denied(String),
}
