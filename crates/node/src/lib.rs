//! embank's two kinds of process: the sockets, disks, threads and clocks around its state machines.
//!
//! A [`server`] drives replicas, and a [`coordinator`] drives placement. Neither decides anything
//! that safety depends on: they carry messages, which may always be lost, and tell the time.

pub mod bytes;
pub mod coordinator;
mod doors;
mod folder;
pub mod host;
mod http;
mod messages;
mod metrics;
mod planted_bugs;
pub mod server;

pub use doors::Addresses;
pub use folder::Folder;

/// What whoever runs a node wants of it. Wishes only ever move down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wish {
    /// Go on.
    Run,
    /// Let other servers take over, then stop.
    HandOver,
    /// Sync the logs and stop, as when the whole cluster is stopping.
    Stop,
}

/// Where a node hears what is wanted of it.
pub type Wishes = tokio::sync::watch::Receiver<Wish>;

/// Returns once `wishes` has come to `wish`, or gone past it.
pub async fn wished(wishes: &Wishes, wish: Wish) {
    let _ = wishes.clone().wait_for(|now| *now >= wish).await;
}
