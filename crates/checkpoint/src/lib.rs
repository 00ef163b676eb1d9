//! The files of checkpoints and exports, and a server's part in writing and reading them.
//!
//! `embank_admin` directs a checkpoint or a restore, and [`TransferService`] answers it on each server. A
//! shard's [`row_file`] is written or read by the same code on either side: by its server if that was given
//! [`CheckpointRoots`] to use, and otherwise by the caller, with the rows relayed.

pub mod export;
mod hold;
mod location;
mod lock;
pub mod manifest;
mod moment;
pub mod row_file;
pub mod safetensors;
mod service;
mod surplus;

use embank_wire::{Error, Result};
pub use location::{CheckpointRoots, FileInfo, INVITATION, Location, Upload, interrupt};
pub use lock::WriteLock;
pub use manifest::Checkpoint;
pub use moment::TableMoment;
pub use service::{PrimaryReplica, TransferService};
pub use surplus::{Census, Surplus};
