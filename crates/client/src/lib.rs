//! What a trainer uses to talk to a cluster. Every call blocks.
//!
//! A [`Client`] opens [`Table`]s, and trains them through a cache of its own. A [`Job`] trains some of them through
//! the job's cache instead, which lives in an [`agent`] if the host has several trainers. Each cache is the state
//! machines of `embank-cache`, with a thread for each lane and one that follows the routes.
//!
//! ```no_run
//! # use std::sync::Arc;
//! # use embank_client::{Client, CacheConfig, Options};
//! # use embank_rows::{Batch, Init, Optimizer, RowId, TableSpec};
//! # use embank_wire::Staleness;
//! let client = Client::connect("127.0.0.1:7400", Options::default(), CacheConfig::default())?;
//! let spec = TableSpec::new(2, Optimizer::sgd(0.1), Init::Zeros);
//! let table = client.table("ads", spec, Staleness::default())?;
//! let batch = Arc::new(Batch::new(&[RowId(7), RowId(9), RowId(7)]));
//! let mut values = [0.0; 4];
//! table.lookup(&batch, &mut values, None)?;
//! table.update(&batch, &[1.0, 2.0, 3.0, 4.0], None)?;
//! client.close()?;
//! # Ok::<(), embank_client::Error>(())
//! ```

pub mod agent;
mod caches;
mod calls;
mod client;
mod control;
mod errands;
mod error;
mod host;
mod job;
mod options;
pub mod session;
mod side_by_side;
mod table;
mod windowed;

pub use calls::{
    Fetch, Update, fetch_many, flush_many, harmed, hold_expiry, prefetch_later, prefetch_many, stamp_now,
    update_many,
};
pub use client::Client;
pub use control::ControlClient;
pub use embank_cache::{
    Arena, Buffer, CacheConfig, Carried, JobSpec, Objection, Rank, Stamp, Stats, Term, Values, WhyOut,
    WindowOptions, WindowStats,
};
pub use embank_wire::{Histogram, Lost};
pub use error::{Error, Result};
pub use host::label_process;
pub use job::Job;
pub use options::{INTERRUPT_CHECK_INTERVAL, Options};
pub use session::{AgentStats, Counts, Departure, NetworkStats, Rows};
pub use table::Table;
pub use windowed::{AllReduce, OwningAllReduce};
