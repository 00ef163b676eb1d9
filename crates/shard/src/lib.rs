//! One shard's applied state: its tables and its writers.
//!
//! A [`Shard`] is a deterministic function of the committed log. Every replica [applies](Shard::apply) the same
//! [`LogEntry`]s and reaches the same bits. It has no clock and does no I/O.
//!
//! Gradients come as plain pushes, which are applied as they are, or in a [`Round`], which adds up all hosts'
//! gradients of a step. `apply/lease.rs` decides for how many steps a host may keep a row.
//!
//! A table with a retention stays bounded. Its primary decides which ids get a row ([`Admission`]) and which rows
//! go ([`Sweep`]), and writes both decisions into the log.
//!
//! Two ways lead out of it while pushes go on, and neither copies the table:
//! a [`Scan`] is fuzzy and needs the log to make it exact; a [`Snapshot`] is exact by itself.
//! A [`Saver`] scans just the rows that its disk lacks. When memory is full, rows stay on that disk until they are [fetched](Shard::fetch).
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod apply;
mod catalog;
mod config;
mod footprint;
mod heirs;
mod persist;
mod planted_bugs;
mod read;
mod retention;
mod shard;
mod table;
mod tables;
mod tier;
mod windows;
mod writers;

pub use apply::earlier::EarlierRound;
pub use apply::entry::LogEntry;
pub use apply::overlaps::JobOverlaps;
pub use apply::preview::Preview;
pub use apply::rates::RoundRates;
pub use apply::round::Round;
pub use apply::sizes::Growth;
pub use config::{SaveConfig, ShardConfig};
pub use embank_store::RowHeader;
pub use persist::block::{BlockRow, RowBlock, RowBlockBuilder};
pub use persist::loader::Loader;
pub use persist::salvage::salvage;
pub use persist::salvager::{SalvagedRows, Salvager};
pub use persist::saver::{SaveStep, Saver};
pub use persist::scan::Scan;
pub use persist::snapshot::{Snapshot, SnapshotError};
pub use read::news::Listener;
pub use retention::admission::Admission;
pub use retention::cutoffs::LoggedCutoff;
pub use retention::deletion::Deletion;
pub use retention::forgetting::Recency;
pub use retention::sweep::{ExpiryBasis, Sweep, SweepState};
pub use shard::Shard;
pub use tier::fetching::FetchWait;
pub use tier::mending::{Findings, Proofreading, WantedRows};
pub use windows::WindowRound;
pub use writers::authors::LastWrites;
pub use writers::seats::Loss;
pub use writers::{WriterState, is_repeated_push};
