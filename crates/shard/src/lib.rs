//! One shard's applied state: its tables and its writers.
//!
//! A [`Shard`] is a deterministic function of the committed log. Every replica [applies](Shard::apply) the same
//! [`LogEntry`]s and reaches the same bits. It has no clock and does no I/O.
//!
//! Gradients come as plain pushes, which are applied as they are, or in a [`Round`], which adds up all hosts'
//! gradients of a step. `lease.rs` decides for how many steps a host may keep a row.
//!
//! A table with a retention stays bounded. Its primary decides which ids get a row ([`Admission`]) and which rows
//! go ([`Sweep`]), and writes both decisions into the log.
//!
//! Two ways lead out of it while pushes go on, and neither copies the table:
//! a [`Scan`] is fuzzy and needs the log to make it exact; a [`Snapshot`] is exact by itself.
//! A [`Saver`] scans just the rows that its disk lacks.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod admission;
mod ages;
mod authors;
mod block;
mod checks;
mod config;
mod copy_on_write;
mod cuts;
mod deletion;
mod entry;
mod extents;
mod generations;
mod lease;
mod loader;
mod overlaps;
mod planted_bugs;
mod preview;
mod rates;
mod removed;
mod round;
mod saver;
mod scan;
mod shard;
mod sizes;
mod snapshot;
mod sums;
mod sweep;
mod table;
mod tables;
mod trail;
mod writers;

pub use admission::Admission;
pub use authors::LastWrites;
pub use block::{BlockRow, RowBlock, RowBlockBuilder};
pub use config::{SaveConfig, ShardConfig};
pub use cuts::LoggedCut;
pub use deletion::Deletion;
pub use embank_store::RowHeader;
pub use entry::LogEntry;
pub use loader::Loader;
pub use overlaps::JobOverlaps;
pub use preview::Preview;
pub use round::Round;
pub use saver::{SaveStep, Saver};
pub use scan::Scan;
pub use shard::Shard;
pub use sizes::Growth;
pub use snapshot::{Snapshot, SnapshotError};
pub use sweep::{Sweep, SweepState};
pub use writers::{WriterState, is_repeated_push};
