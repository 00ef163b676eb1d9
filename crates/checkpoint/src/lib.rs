//! Moves whole tables out of a cluster and into it: checkpoints and restores, exports and imports.
//!
//! The caller's side is [`Cluster`], which directs all shards in parallel and writes the manifest last. A
//! server's side is [`Service`]. Each shard's file is written or read by the same code on either side: by its
//! server if that was given [`Roots`] to use, and otherwise by the caller, with the rows relayed.
//!
//! Rows come in through the log, into hidden tables that one change of the map then puts in place. So a
//! restore or an import that fails leaves the cluster as it was.

mod cluster;
mod crew;
mod manifest;
mod place;
mod restore;
mod row_file;
mod save;
mod service;
mod serving;
mod staging;
mod upkeep;

pub use cluster::Cluster;
pub use crew::Audience;
pub use embank_client::{Error, Result};
pub use manifest::{Checkpoint, SavedShard, SavedTable, Summary};
pub use place::{Place, Roots};
pub use restore::RestoreOptions;
pub use save::SaveOptions;
pub use service::{Primary, Service};
pub use serving::{Exported, ImportOptions, Imported, Part, Tensors};
pub use upkeep::{Pruned, list, prune, verify};
