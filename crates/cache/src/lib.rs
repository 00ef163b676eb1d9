//! One worker's view of one table: its copies of rows, the optimizer steps that it holds back, and its
//! conversation with each shard. `docs/coherence.md` explains the protocol.
//!
//! [`Cache`] does no I/O and reads no clock. Its owner makes the calls, sends what
//! [`Cache::poll_requests`] yields, hands back the replies, and polls a pending call again after each
//! of them. Giving up on a call that stays pending is the owner's business.
//!
//! Every row in use has an entry, whether or not it is worth keeping afterwards. So there is one
//! path through the code, and a cache of no bytes is the uncached baseline.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod backoff;
mod cache;
mod config;
mod core;
mod directory;
mod entry;
mod eviction;
mod index;
mod invariants;
mod lookup;
mod memory;
mod meter;
mod oscillation;
mod pages;
mod planted_bugs;
mod read;
mod stats;
mod steps;
mod traffic;
mod update;
mod values;
mod write;

pub use cache::{Cache, Scope};
pub use config::CacheConfig;
pub use embank_wire::Histogram;
pub use embank_wire::{Error, Lost};
pub use lookup::{ExactRead, Lookup, ServedRows};
pub use memory::share_bytes;
pub use stats::{Combine, Counter, Stats};
pub use update::{Flush, StepLoss};
