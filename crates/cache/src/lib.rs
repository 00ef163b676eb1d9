//! A host's cache: the copies of rows that its trainers share, the gradients that it holds back, and its
//! conversation with each shard. `docs/internals/rounds.md` follows one step through it.
//!
//! ```text
//! trainers --Call--> Group --Command--> Lane --Request--> shards
//!          <-Outcome-      <--Event---       <--Reply---
//! ```
//!
//! The [`Group`] is where trainers meet. It counts their steps, decides when a call is accepted, and touches no row.
//! It turns the calls into one ordered stream of [`Command`]s, which every [`Lane`] gets. A lane owns the
//! rows of some shards, for all tables, and shares nothing with the others, so each can have a thread of its own.
//!
//! A cache serves one job, or one client that has declared none. Neither part does I/O or reads a clock, so the
//! simulator drives the same entry points as a real trainer.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod ahead;
mod arena;
mod batch;
mod call;
mod command;
mod config;
mod date;
mod group;
mod lane;
mod stats;
mod stream;
mod windows;

pub use arena::{Arena, Buffer, Values};
pub use call::{Call, Control, FetchedRows, Gradients, Outcome, PendingCall};
pub use command::{Command, Event, Objection};
pub use config::{CacheConfig, Handle, HostConfig, JobSpec, Rank, Term};
pub use date::{Carried, Stamp};
pub use group::Group;
pub use lane::Lane;
pub use stats::{Count, Counter, Stats};
pub use windows::{
    HotWindow, Purpose, Task, TrainerCall, WhyOut, WindowOptions, WindowStats, WindowStep, Windows,
};
