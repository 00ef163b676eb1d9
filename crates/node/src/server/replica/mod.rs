//! What surrounds one replica: its lock and timer, and the threads that work on its files.

pub(super) mod disk;
mod disk_queue;
mod fetcher;
mod former_copy;
mod hosted;

pub(super) use self::hosted::{HostedReplica, Summary};
