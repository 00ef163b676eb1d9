//! embank's two kinds of process: the sockets, disks, threads and clocks around its state machines.
//!
//! A [`server`] drives replicas, and a [`coordinator`] drives placement. Neither decides anything
//! that safety depends on: they carry messages, which may always be lost, and tell the time.

mod connection_slots;
pub mod coordinator;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod guard;
pub mod host;
pub mod http;
mod listeners;
mod locked_dir;
mod messages;
pub mod metrics;
mod open_files;
mod pings;
mod planted_bugs;
pub mod server;

pub use listeners::Addresses;
pub use locked_dir::LockedDir;

/// The state that a node has been asked to reach. It only ever moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RunState {
    /// Go on.
    Run,
    /// Let other servers take over, then stop.
    HandOver,
    /// Sync the logs and stop, as when the whole cluster is stopping.
    Stop,
}

/// Tells a node when it has been asked to hand over or to stop.
pub type RunStateReceiver = tokio::sync::watch::Receiver<RunState>;

/// Returns once `run_state` has come to `target`, or gone past it.
pub async fn run_state_reaches(run_state: &RunStateReceiver, target: RunState) {
    let _ = run_state.clone().wait_for(|now| *now >= target).await;
}
