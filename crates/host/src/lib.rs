//! One cache for all of a host's trainers and tables. `docs/shared-cache.md` explains what it promises.
//!
//! A [`Host`] does no I/O and reads no clock. Its owner makes the trainers' calls, sends what
//! [`Host::poll_requests`] yields, hands back the replies, and polls a pending call again after news. A lone
//! trainer is simply a host of one.
//!
//! Each table is cached in one or more *partitions*, which are [`embank_cache::Cache`]s that each get the rows
//! of some of the shards. Trainers that step together are shown to a partition as one trainer with a *joint
//! batch*. Work on many rows is spread over [`Threads`] and joined again before the call returns, so results
//! never depend on how threads are scheduled.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod accounts;
mod host;
mod joint;
mod lockstep;
mod lookups;
mod partitions;
mod reading;
mod right_of_way;
mod step;
mod table;
mod tables;
mod threads;
mod writing;

pub use accounts::Shares;
pub use host::{Host, HostConfig};
pub use joint::Output;
pub use lockstep::Signal;
pub use reading::{Lookup, Read};
pub use step::{Gradients, Step};
pub use threads::Threads;
pub use writing::Flush;

embank_rows::number! {
    /// One of a host's trainers. Never reused.
    TrainerId(u32)
}

embank_rows::number! {
    /// One of the tables that a host has opened. Never reused.
    Handle(u32)
}
