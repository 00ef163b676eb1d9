//! How rows leave a shard and come back: extents, copies to a new replica, and snapshots.

pub(crate) mod block;
pub(crate) mod copy_on_write;
pub(crate) mod extents;
pub(crate) mod loader;
pub(crate) mod salvage;
pub(crate) mod salvager;
pub(crate) mod saver;
pub(crate) mod scan;
pub(crate) mod snapshot;
