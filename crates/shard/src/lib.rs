//! One shard's applied state: its tables, its writers and its feed.
//!
//! A [`Shard`] is a deterministic function of the committed log. Every replica [applies](Shard::apply) the same
//! [`Entry`]s and reaches the same bits. It has no clock and does no I/O.
//!
//! Two ways lead out of it while pushes go on, and neither copies the table:
//! a [`Scan`] is fuzzy and needs the log to make it exact; a [`Snapshot`] is exact by itself.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod block;
mod entry;
mod feed;
mod guard;
mod scan;
mod settings;
mod shard;
mod snapshot;
mod table;
mod writers;

pub use block::{BlockRow, RowBlock, RowBlockBuilder};
pub use embank_store::RowHeader;
pub use entry::{Applied, Entry, Outcome};
pub use scan::{Loader, Scan};
pub use settings::Settings;
pub use shard::{Census, Shard};
pub use snapshot::{Snapshot, SnapshotError};
pub use writers::WriterState;
