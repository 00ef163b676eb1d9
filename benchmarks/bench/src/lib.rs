//! `embank bench`: real servers, real worker processes, and figures that can be trusted.
//!
//! The process that a user starts is the *collector*. It starts servers or is given some, hands a
//! [`Job`] to every worker that joins, records what they report, and checks the table's count of updates at the
//! end. Workers are the same command with `--join`, on this machine or on others.

mod all_reduce;
mod cluster;
mod collector;
mod collector_link;
mod free_rows;
mod handover;
mod host_barrier;
mod interface;
mod job;
mod local_table;
mod memory;
mod model;
mod network;
mod options;
mod processes;
mod protocol;
mod record;
mod report;
mod rng;
mod run;
mod score;
mod store;
mod synchronous;
mod units;
mod update_counts;
mod usage;
mod verify;
mod wire;
mod worker;
pub mod workload;

pub use interface::{Store, Window};
pub use job::Job;
pub use local_table::LocalTable;
pub use model::{Input, Model};
pub use protocol::{Counters, RowsMoved};
pub use run::run;
pub use wire::Wire;
pub use worker::work;
