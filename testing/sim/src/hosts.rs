//! Where simulated processes run, and how to tell that from the id of a server or of a connection.

use embank_replica::ConnectionId;
use embank_wire::ServerId;

/// A server's id is its host's number plus a multiple of this, raised when its disk is replaced.
pub(crate) const ID_STRIDE: u32 = 100;
/// A connection's id is its worker's number plus a multiple of this.
pub(crate) const CONNECTION_STRIDE: u64 = 1 << 16;

/// A place where a process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "numbered from 0")]
pub enum Host {
    Server(usize),
    Coordinator(usize),
    Worker(usize),
    /// The store that holds the map.
    Etcd,
}

/// The number of the host that a server runs on.
pub(crate) fn host_number(id: ServerId) -> usize {
    (id.0 % ID_STRIDE) as usize
}

pub(crate) fn host_of(id: ServerId) -> Host {
    Host::Server(host_number(id))
}

pub(crate) fn worker_number(connection: ConnectionId) -> usize {
    (connection.0 % CONNECTION_STRIDE) as usize
}

pub(crate) fn worker_of(connection: ConnectionId) -> Host {
    Host::Worker(worker_number(connection))
}
