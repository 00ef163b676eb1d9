//! An operator's calls that finish at once: status, tables, drains and repairs.

use std::sync::Arc;

use embank_client::{Client, ControlClient, Options};
use embank_rows::{ShardId, TableId};
use embank_wire::activity::WorkerReport;
use embank_wire::control::{
    AcceptedLoss, Answer, Call, GradientHolder, ServerAnswer, ServerCall, TableStats,
};
use embank_wire::status::Status;
use embank_wire::{ClusterId, ServerId, TableInfo, ThirdRole};

use crate::Result;
use crate::transfers::{Transfers, read_catalog, totals, unexpected};

/// Inspects and manages a cluster. Calls block, and any number of threads may share one.
pub struct Operator {
    pub(crate) control: Arc<ControlClient>,
}

impl Operator {
    /// Checks `address`, a coordinator's `host:port` or several with commas, but connects to nothing.
    pub fn new(address: &str, options: Options) -> Result<Self> {
        Ok(Self { control: Arc::new(ControlClient::new(address, options)?) })
    }

    /// An operator with the address, token and timeout of `client`.
    pub fn of(client: &Client) -> Self {
        Self { control: client.control().clone() }
    }

    /// Another operator of the same cluster, whose calls give up when `interrupted` says so.
    pub fn interrupted_by(&self, interrupted: fn() -> bool) -> Result<Self> {
        Ok(Self { control: Arc::new(self.control.interrupted_by(interrupted)?) })
    }

    /// Another operator of the same cluster, whose calls each take at most so long.
    pub fn with_timeout(&self, timeout: std::time::Duration) -> Result<Self> {
        let timeout = timeout.min(self.control.options().timeout);
        Ok(Self { control: Arc::new(self.control.with_timeout(timeout)?) })
    }

    /// Prepares for checkpoints, restores, exports and imports, which may draw a progress bar.
    pub fn transfers(&self, show_progress: bool) -> Result<Transfers> {
        Transfers::new(self.control.clone(), show_progress)
    }

    /// The cluster as a coordinator sees it.
    pub fn status(&self) -> Result<Status> {
        self.control.status()
    }

    /// The sum of what workers have reported to a coordinator.
    pub fn workers(&self) -> Result<WorkerReport> {
        match self.control.call(Call::Workers)? {
            Answer::Workers(sum) => Ok(*sum),
            other => Err(unexpected(other)),
        }
    }

    /// All tables, hidden ones too. It waits while the map may be an old or a lost one.
    pub fn tables(&self) -> Result<Vec<TableInfo>> {
        self.control.tables()
    }

    /// The table called `name`.
    pub fn table(&self, name: &str) -> Result<TableInfo> {
        self.control.table(name)
    }

    /// Deletes the table called `name`, and returns what it was.
    pub fn drop_table(&self, name: &str) -> Result<TableInfo> {
        self.control.drop_table(name)
    }

    /// Counts the rows and the updates applied in the table called `name`, shard by shard.
    pub fn table_stats(&self, name: &str) -> Result<TableStats> {
        Ok(self.stats_of(&[self.table(name)?.id])?[0])
    }

    /// What each of these `tables` holds, over all shards.
    pub fn stats_of(&self, tables: &[TableId]) -> Result<Vec<TableStats>> {
        let ask = |cluster, shard| ServerCall::TableStats { cluster, shard, tables: tables.into() };
        totals(self.ask_all_shards(ask)?, tables.len())
    }

    /// Whether a synchronous job, other than the one called `own_job`, has a host that is still connected and may hold
    /// gradients for the table called `name`.
    pub fn is_held(&self, name: &str, own_job: Option<&str>) -> Result<bool> {
        let (table, routes) = (self.table(name)?.id, self.control.routes()?);
        let job = own_job.map(embank_client::JobSpec::id_of);
        for shard in (0..routes.primaries.len() as u32).map(ShardId) {
            let call = ServerCall::IsHeld { cluster: routes.cluster, shard, table, job };
            match self.control.call_primary(shard, call)? {
                ServerAnswer::Held(true) => return Ok(true),
                ServerAnswer::Held(false) => {}
                other => return Err(unexpected(other)),
            }
        }
        Ok(false)
    }

    /// The hosts of synchronous jobs that have gradients for these `tables` which a shard lacks.
    pub fn gradient_holders(&self, tables: &[TableId]) -> Result<Vec<GradientHolder>> {
        let ask = |cluster, shard| ServerCall::Holders { cluster, shard, tables: tables.into() };
        let mut all = std::collections::BTreeSet::new();
        for answer in self.ask_all_shards(ask)? {
            let ServerAnswer::Holders(holders) = answer else { return Err(unexpected(answer)) };
            all.extend(holders);
        }
        Ok(all.into_iter().collect())
    }

    /// Whether the table called `name` has had any update but those that set rows. A restore brings its updates along.
    pub fn is_trained(&self, name: &str) -> Result<bool> {
        let (table, routes) = (self.table(name)?.id, self.control.routes()?);
        for shard in (0..routes.primaries.len() as u32).map(ShardId) {
            match self
                .control
                .call_primary(shard, ServerCall::IsTrained { cluster: routes.cluster, shard, table })?
            {
                ServerAnswer::Trained(true) => return Ok(true),
                ServerAnswer::Trained(false) => {}
                other => return Err(unexpected(other)),
            }
        }
        Ok(false)
    }

    /// Makes a `call` on each shard in turn, up to the first error.
    pub(crate) fn ask_all_shards(
        &self,
        call: impl Fn(ClusterId, ShardId) -> ServerCall,
    ) -> Result<Vec<ServerAnswer>> {
        let routes = self.control.routes()?;
        let shards = (0..routes.primaries.len() as u32).map(ShardId);
        shards.map(|shard| self.control.call_primary(shard, call(routes.cluster, shard))).collect()
    }

    /// Creates the cluster, once the servers that the coordinator expects have joined. Fails if it exists.
    pub fn init(&self, third_holder: Option<ThirdRole>) -> Result<()> {
        self.create(third_holder, false)
    }

    /// The same, with the third holder that is usual for a cluster of its size.
    pub fn init_by_size(&self) -> Result<()> {
        self.create(None, true)
    }

    fn create(&self, third_holder: Option<ThirdRole>, by_size: bool) -> Result<()> {
        let Status { cluster, initialized, trouble, .. } = self.status()?;
        if initialized {
            let trouble = trouble.map_or(String::new(), |why| format!(": {why}"));
            let why = format!("cluster {cluster} exists already, so nothing was changed{trouble}");
            return Err(embank_wire::Cause::Other(why).into());
        }
        self.control.call(Call::Init { cluster, third_holder, by_size }).map(drop)
    }

    /// Has every shard begin to take on a third holder in this `role`, or to give its third holder up.
    pub fn set_third_holder(&self, role: Option<ThirdRole>) -> Result<()> {
        self.control.call(Call::SetThirdHolder { role }).map(drop)
    }

    /// Starts moving all shards off `server` or, if not `drained`, lets it hold shards again.
    pub fn drain(&self, server: ServerId, drained: bool) -> Result<()> {
        self.control.call(Call::Drain { server, drained }).map(drop)
    }

    /// Stops waiting for a dead `server` that will never return. Its partners' disks are then taken as they are.
    pub fn forget(&self, server: ServerId) -> Result<()> {
        self.control.call(Call::Forget { server }).map(drop)
    }

    /// Restarts a lost shard from its best remaining copy, in a new history. Each of its holders must report, be
    /// known to have stopped, or be named in `without`.
    pub fn accept_loss(&self, shard: ShardId, without: Vec<ServerId>) -> Result<AcceptedLoss> {
        match self.control.call(Call::AcceptLoss { shard, token: embank_link::random(), without })? {
            Answer::LossAccepted(loss) => Ok(loss),
            other => Err(unexpected(other)),
        }
    }

    /// The tables that were loaded, or have taken another's place. A copy of a shard that has missed
    /// that may be unable to serve its rows.
    pub fn replaced_tables(&self) -> Result<Vec<TableInfo>> {
        let mut tables = read_catalog(&self.control)?.tables;
        tables.retain(|table| (table.is_imported || table.imported_over.is_some()) && !table.loading);
        Ok(tables)
    }

    /// Those of the `tables` of which `shard` has no row.
    pub fn empty_on<'a>(&self, shard: ShardId, tables: &'a [TableInfo]) -> Result<Vec<&'a TableInfo>> {
        let (cluster, ids) = (self.control.cluster()?, tables.iter().map(|table| table.id).collect());
        let answer =
            self.control.call_primary(shard, ServerCall::TableStats { cluster, shard, tables: ids })?;
        let stats = totals(vec![answer], tables.len())?;
        Ok(tables.iter().zip(stats).filter(|(_, stats)| stats.rows == 0).map(|(table, _)| table).collect())
    }

    /// Writes the servers' map back into a store that has lost it, or has an older one, and returns whether that was
    /// needed. Every server that may have a newer map must be running, or be named in `without`.
    pub fn rewrite_map(&self, without: Vec<ServerId>) -> Result<bool> {
        match self.control.call(Call::RewriteMap { without, token: embank_link::random() })? {
            Answer::MapRewritten(was_needed) => Ok(was_needed),
            other => Err(unexpected(other)),
        }
    }
}
