//! The job's table on an embank cluster, as workers train it and as the collector examines it.

use std::sync::Arc;

use anyhow::{Result, bail};
use embank_admin::Operator;
use embank_agent::Sharing;
use embank_client::{Client, Options, Table};
use embank_link::Security;
use embank_rows::{Batch, Version};
use serde_json::Value;

use crate::interface::Store;
use crate::job::Job;
use crate::protocol::{Counters, RowsMoved, StalenessGauges};

/// The client's figures that are not counts of events, and so cannot be subtracted or added up.
const GAUGES: [&str; 3] = ["cached_rows", "dirty_rows", "bytes"];

/// A client with the job's table open.
pub(crate) struct EmbankStore {
    table: Table,
    client: Client,
    operator: Operator,
    name: String,
    dim: usize,
    values: Vec<f32>,
    /// The number of the latest step, if the cache joins steps.
    step: Option<u64>,
}

impl EmbankStore {
    /// Opens the table with a cache of its own, or else with the one that `sharing` names.
    pub(crate) fn open(job: &Job, sharing: Option<&Sharing>, security: &Security) -> Result<Self> {
        let options = Options { security: security.clone(), ..Options::default() };
        let (address, cache) = (&job.address, job.cache.settings());
        let client =
            match sharing.map(|it| embank_agent::connect(address, options.clone(), cache, it)).transpose()? {
                Some((_, Some(why))) => bail!("the workers of a host cannot share a cache: {why}"),
                Some((client, None)) => client,
                None => Client::connect(address, options.clone(), cache)?,
            };
        let step = (sharing.is_some() && job.training.barrier).then_some(0);
        if step.is_some() {
            client.signal(embank_client::Signal::Join(String::new()))?;
        }
        let table = client.table(&job.table_name, job.spec(), job.table.staleness())?;
        let operator = Operator::new(&job.address, options)?;
        Ok(Self {
            table,
            client,
            operator,
            name: job.table_name.clone(),
            dim: job.table.dim,
            values: Vec::new(),
            step,
        })
    }

    /// The shards' own values and versions.
    pub(crate) fn read(&self, batch: &Arc<Batch>) -> Result<(Vec<f32>, Vec<Version>)> {
        let rows = batch.distinct().len();
        let (mut values, mut versions) = (vec![0.0; rows * self.dim], vec![Version(0); rows]);
        self.table.read(batch, &mut values, &mut versions)?;
        Ok((values, versions))
    }

    /// The table's rows, and the sum of their versions.
    pub(crate) fn table_stats(&self) -> Result<(u64, u64)> {
        let table_stats = self.operator.table_stats(&self.name)?;
        Ok((table_stats.rows, table_stats.versions))
    }

    pub(crate) fn servers(&self) -> Result<u32> {
        Ok(self.operator.status()?.servers.len() as u32)
    }

    pub(crate) fn drop_table(self) -> Result<()> {
        self.client.close()?;
        self.operator.drop_table(&self.name)?;
        Ok(())
    }
}

impl Store for EmbankStore {
    fn prefetch(&mut self, batch: &Arc<Batch>) -> Result<()> {
        Ok(self.table.prefetch(batch)?)
    }

    fn lookup(&mut self, batch: &Arc<Batch>) -> Result<&[f32]> {
        self.values.resize(batch.distinct().len() * self.dim, 0.0);
        self.table.lookup(batch, &mut self.values, None)?;
        Ok(&self.values)
    }

    fn update(&mut self, batch: &Arc<Batch>, gradients: &[f32], loss: Option<f64>) -> Result<()> {
        let update = embank_client::Update { table: &self.table, batch, gradients, lr: None };
        self.step = self.step.map(|step| step + 1);
        Ok(embank_client::update_many(&[update], loss.map(|loss| loss as f32), self.step)?)
    }

    fn flush(&mut self) -> Result<()> {
        Ok(self.table.flush()?)
    }

    fn read_values(&mut self, batch: &Arc<Batch>) -> Result<Vec<f32>> {
        Ok(self.read(batch)?.0)
    }

    fn updates_applied(&self) -> Result<u64> {
        Ok(self.table_stats()?.1)
    }

    fn counters(&self) -> Result<Counters> {
        let mut counters = Counters::new();
        add_integers("", &serde_json::to_value(self.table.stats())?, &mut counters);
        add_integers("", &serde_json::to_value(self.client.traffic())?, &mut counters);
        counters.retain(|name, _| !GAUGES.contains(&name.as_str()) && !name.ends_with(".max"));
        Ok(counters)
    }

    fn agent_cpu_s(&self) -> f64 {
        self.client.host().map_or(0.0, |host| host.cpu_share_us as f64 / 1e6)
    }

    fn moved(&self) -> RowsMoved {
        let stats = self.table.stats();
        RowsMoved { pulled: stats.rows_pulled, by_shard: stats.rows_moved }
    }

    fn staleness(&self) -> StalenessGauges {
        let stats = self.table.stats();
        StalenessGauges { cost: stats.staleness_cost, scale: stats.staleness_scale }
    }
}

/// Whatever the client counts reaches the report, with nested names joined by dots.
fn add_integers(name: &str, value: &Value, counters: &mut Counters) {
    for (key, inner) in value.as_object().into_iter().flatten() {
        add_integers(format!("{name}.{key}").trim_start_matches('.'), inner, counters);
    }
    let buckets = value.as_array().filter(|_| name == "late_read_us.buckets").into_iter().flatten();
    buckets
        .enumerate()
        .filter(|(_, it)| **it != 0)
        .for_each(|(i, it)| add_integers(&format!("{name}.{i}"), it, counters));
    counters.extend(value.as_u64().map(|count| (name.to_owned(), count)));
}
