//! One worker's view of one table: its copies of rows, the gradients that it holds back, and its
//! conversation with each shard. `docs/coherence.md` explains the protocol.
//!
//! [`Cache`] does no I/O and reads no clock. Its owner makes the calls, sends what
//! [`Cache::poll_request`] yields, hands back the replies, and polls a pending call again after each
//! of them. Giving up on a call that stays pending is the owner's business.
//!
//! Every row in use has an entry, whether or not it is worth keeping afterwards. So there is one
//! path through the code, and a cache of no bytes is the uncached baseline.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod backoff;
mod cache;
mod config;
mod entry;
mod eviction;
mod exact_read;
mod flush;
mod flush_timer;
mod index;
mod invariants;
mod lookup;
mod oscillation;
mod pages;
mod planted_bugs;
mod reader;
mod refresh;
mod stats;
mod steps;
mod update;
mod writer;

pub use cache::Cache;
pub use config::CacheConfig;
pub use embank_wire::Histogram;
pub use embank_wire::{Error, Lost};
pub use exact_read::ExactRead;
pub use flush::Flush;
pub use lookup::{AwaitedReply, Lookup};
pub use stats::{Counter, Stats};
pub use update::ReservedUpdate;
