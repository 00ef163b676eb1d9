//! What a [`crate::Client`] needs of the cache behind it, which is in its own process or in the host's agent.

use std::sync::Arc;
use std::time::Duration;

use embank_cache::Stats;
use embank_host::{Gradients, Handle, Signal};
use embank_rows::{Batch, TableId, TableSpec, Version};
use embank_wire::{Staleness, TableInfo};
use serde::{Deserialize, Serialize};

use crate::connection::NetworkStats;
use crate::error::Result;

/// One trainer's calls on a cache. [`crate::Client`] and [`crate::Table`] say what each of them does.
#[allow(missing_docs, reason = "they are the methods of `Client` and `Table`")]
pub trait Session: Send + Sync {
    fn open(&self, name: &str, spec: TableSpec, staleness: Option<Staleness>) -> Result<(Handle, TableInfo)>;
    /// Returns how many of the steps of the trainer's group have been inexact.
    fn signal(&self, signal: Signal) -> Result<u64>;
    fn prefetch(&self, wanted: &[(Handle, Arc<Batch>)]) -> Result<()>;
    fn fetch(&self, source: Source, wanted: &mut [Wanted<'_>]) -> Result<()>;
    fn update(&self, gradients: Vec<Gradients<'_>>, loss: Option<f32>, step: Option<u64>) -> Result<()>;
    /// Flushes these tables, or else all.
    fn flush(&self, tables: Option<Vec<Handle>>) -> Result<()>;
    fn handle_dropped(&self, table: TableId) -> Result<()>;
    fn forget_if_superseded(&self, table: Handle, successor: Handle);
    /// How many of the trainer's updates to the table are acknowledged, reported as lost, or given up.
    fn updates_settled(&self, table: Handle) -> u64;
    /// The counts of the client, and of one table if one is given.
    fn counts(&self, table: Option<Handle>) -> Counts;
    fn close(&self, timeout: Duration) -> Result<()>;
}

/// Where rows are fetched from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// The cache: within the read bound, and with the trainer's own updates.
    Cache,
    /// The shards, exactly.
    Shards,
}

/// One table's part in a fetch. The outputs have room for exactly the batch's distinct rows.
#[allow(missing_docs, reason = "they are the arguments of `Table::lookup`")]
pub struct Wanted<'a> {
    pub table: Handle,
    pub batch: Arc<Batch>,
    pub values: &'a mut [f32],
    pub versions: Option<&'a mut [Version]>,
}

/// What a cache has done for one trainer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// For one table.
    pub table: Stats,
    /// What has crossed the connections to servers, for all tables. With a shared cache, the trainer's share.
    pub traffic: NetworkStats,
    /// If the cache is shared: what it has done for all of its trainers.
    pub host: Option<HostStats>,
}

/// A cache that a host's trainers share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostStats {
    /// The process that holds it.
    pub pid: u32,
    /// How many trainers use it now.
    pub trainers: u64,
    /// How many numbered steps were taken without a trainer, because it did not hand over in time.
    pub overdue_steps: u64,
    /// How many numbered steps differed from one step on their group's joint batch.
    pub inexact_steps: u64,
    /// This trainer's share of the processor time that the process has used.
    pub cpu_share_us: u64,
    /// All the trainers' counts for one table, if one was asked about.
    pub table: Stats,
    /// What has crossed its connections to servers.
    pub traffic: NetworkStats,
}
