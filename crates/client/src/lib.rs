//! What a worker uses to talk to a cluster. Every call blocks.
//!
//! A [`Client`] makes its calls on a [`Session`]. That is a [`Trainer`] of a [`RunningHost`], either in this process
//! or, through `embank-agent`, in one that a host's workers share. The host's state machine is behind one lock, and
//! callers run it on their own thread, so a small lookup that the cache can serve wakes nobody. One background
//! thread, the router, owns every socket: it writes what the host asks, one frame to each server, hands it the
//! replies, runs its timers and follows the routes.
//!
//! ```no_run
//! # use std::sync::Arc;
//! # use embank_client::{Client, CacheConfig, Options};
//! # use embank_rows::{Batch, Init, Optimizer, RowId, TableSpec};
//! # use embank_wire::Staleness;
//! let client = Client::connect("127.0.0.1:7400", Options::default(), CacheConfig::default())?;
//! let spec = TableSpec { dim: 2, optimizer: Optimizer::Sgd { lr: 0.1 }, init: Init::Zeros };
//! let table = client.table("ads", spec, Staleness::default())?;
//! let batch = Arc::new(Batch::new(&[RowId(7), RowId(9), RowId(7)]));
//! let mut values = [0.0; 4];
//! table.lookup(&batch, &mut values, None)?;
//! table.update(&batch, &[1.0, 2.0, 3.0, 4.0], None)?;
//! client.close()?;
//! # Ok::<(), embank_client::Error>(())
//! ```

mod client;
mod connection;
mod control;
mod error;
mod event;
mod options;
mod report;
mod route_watch;
mod router;
mod running;
mod session;
mod shared;
mod state;
mod table;
mod trainer;

pub use client::Client;
pub use connection::NetworkStats;
pub use control::ControlClient;
pub use embank_cache::{CacheConfig, Histogram, Lost, Stats};
pub use embank_host::Signal;
pub use error::{Error, Result};
pub use options::{INTERRUPT_CHECK_INTERVAL, Options};
pub use running::RunningHost;
pub use session::{Counts, HostStats, Session, Source, Wanted};
pub use table::{Lookup, Table, Update, flush_many, lookup_many, prefetch_many, read_many, update_many};
pub use trainer::Trainer;
