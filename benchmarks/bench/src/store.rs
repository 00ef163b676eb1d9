//! The job's table on an embank cluster, as workers train it and as the collector examines it.

use std::sync::Arc;

use anyhow::{Context, Result};
use embank_admin::Operator;
use embank_client::agent::AgentCommand;
use embank_client::{
    Buffer, Client, Counts, Error, Fetch, Options, Table, Update, Values, WindowOptions, fetch_many,
};
use embank_link::Security;
use embank_rows::{Batch, Version};
use embank_wire::transfer::TableStats;
use serde_json::Value;

use crate::all_reduce::SharedAllReduce;
use crate::interface::{Store, Window};
use crate::job::Job;
use crate::protocol::{Counters, RowsMoved};

/// The client's figures that are not counts of events, and so cannot be subtracted or added up.
const GAUGES: [&str; 3] = ["cached_rows", "dirty_rows", "bytes"];

/// A client with the job's table open.
pub(crate) struct EmbankStore {
    /// `None` for the collector, which only reads.
    training: Option<embank_client::Job>,
    /// All workers of a host see the same counts, so only the first reports them.
    is_first_on_host: bool,
    table: Table,
    client: Client,
    operator: Operator,
    name: String,
    dim: usize,
    /// The latest lookup's.
    rows: Option<Values>,
}

impl EmbankStore {
    /// Opens the table to read it.
    pub(crate) fn open(job: &Job, security: &Security) -> Result<Self> {
        let cache_threads = job.cache.cache_threads.map(|threads| threads as usize);
        let options = Options { security: security.clone(), cache_threads, ..Options::default() };
        let client = Client::connect(&job.address, options.clone(), job.cache.settings())?;
        Ok(Self {
            training: None,
            is_first_on_host: true,
            table: client.table_with_retention(
                &job.table_name,
                job.spec(),
                Some(job.table.staleness()),
                Some(job.table.retention()),
            )?,
            client,
            operator: Operator::new(&job.address, options)?,
            name: job.table_name.clone(),
            dim: job.table.dim,
            rows: None,
        })
    }

    /// Opens the table and takes a worker's part in the job.
    pub(crate) fn join(
        job: &Job,
        worker: u32,
        all_reduce: Option<SharedAllReduce>,
        agent: &AgentCommand,
        security: &Security,
    ) -> Result<Self> {
        let (store, (spec, rank)) = (Self::open(job, security)?, job.declaration(worker));
        let training = match all_reduce {
            None => store.client.job(spec, rank, &[&store.table], agent)?,
            Some(all_reduce) => {
                let sum = move |floats: &mut [f32]| {
                    all_reduce.lock().sum(floats).map_err(|error| Error::Invalid(format!("{error:#}")))
                };
                let options = WindowOptions { skips_ramp: job.table.no_ramp };
                store.client.job_in_windows(spec, rank, &[&store.table], agent, Box::new(sum), options)?
            }
        };
        Ok(Self { training: Some(training), is_first_on_host: rank.0 == 0, ..store })
    }

    /// Makes a table in somebody else's cluster, under the job's name for it or the next one that is free.
    pub(crate) fn create(job: &mut Job, security: &Security) -> Result<Self> {
        let options = Options { security: security.clone(), ..Options::default() };
        let tables = Operator::new(&job.address, options)?.status()?.tables;
        let (usual, mut number) = (job.table_name.clone(), 1);
        while tables.iter().any(|table| table.name == job.table_name) {
            number += 1;
            job.table_name = format!("{usual}-{number}");
        }
        Self::open(job, security)
    }

    /// The shards' own values and versions.
    pub(crate) fn read(&self, batch: &Arc<Batch>) -> Result<(Vec<f32>, Vec<Version>)> {
        let rows = batch.distinct().len();
        let (mut values, mut versions) = (vec![0.0; rows * self.dim], vec![Version(0); rows]);
        self.table.read(batch, &mut values, &mut versions)?;
        Ok((values, versions))
    }

    pub(crate) fn table_stats(&self) -> Result<TableStats> {
        Ok(self.operator.table_stats(&self.name)?)
    }

    /// How many there are, and how many losses they are set to tolerate.
    pub(crate) fn servers(&self) -> Result<(u32, Option<u32>)> {
        let status = self.operator.status()?;
        Ok((status.servers.len() as u32, Some(status.tolerate)))
    }

    pub(crate) fn drop_table(self) -> Result<()> {
        self.client.close()?;
        self.operator.drop_table(&self.name)?;
        Ok(())
    }

    fn training(&self) -> Result<&embank_client::Job> {
        self.training.as_ref().context("only a worker can train")
    }

    fn counts(&self) -> Counts {
        if self.is_first_on_host { self.table.counts() } else { Counts::default() }
    }
}

impl Store for EmbankStore {
    fn prefetch(&mut self, batch: &Arc<Batch>, steps_ahead: u32) -> Result<()> {
        if steps_ahead > 0 {
            self.table.prefetch(batch, steps_ahead)?;
        }
        Ok(())
    }

    fn lookup(&mut self, batch: &Arc<Batch>) -> Result<&[f32]> {
        self.rows = None;
        let found = fetch_many(Fetch::Lookup, &[(&self.table, batch)], false)?.remove(0);
        Ok(self.rows.insert(found.values).get())
    }

    fn update(&mut self, batch: &Arc<Batch>, gradients: &[f32], lr: f32) -> Result<()> {
        Ok(self.training()?.step(&[self.table.copy_update(batch, gradients, Some(lr))?])?)
    }

    fn buffer(&mut self, floats: usize) -> Result<Buffer> {
        Ok(self.table.buffer(floats)?)
    }

    fn update_in_place(&mut self, batch: &Arc<Batch>, gradients: Buffer, lr: f32) -> Result<()> {
        let (table, batch, gradients) = (&self.table, batch.clone(), gradients.into());
        Ok(self.training()?.step(&[Update {
            table,
            batch,
            gradients,
            lr: Some(lr),
            scale: 1.0,
            looked_up: None,
            carried: None,
        }])?)
    }

    fn skip_step(&mut self) -> Result<()> {
        Ok(self.training()?.step(&[])?)
    }

    fn window(&self) -> Option<Window> {
        let stats = self.training.as_ref()?.window_stats();
        stats.stride.map(|stride| Window {
            stride: stride.into(),
            hot_rows: stats.hot_rows,
            lag_percent: stats.lag_percent,
        })
    }

    fn drain(&mut self) -> Result<()> {
        Ok(self.training()?.drain()?)
    }

    fn read_values(&mut self, batch: &Arc<Batch>) -> Result<Vec<f32>> {
        Ok(self.read(batch)?.0)
    }

    fn updates_applied(&self) -> Result<u64> {
        Ok(self.table_stats()?.updates)
    }

    fn counters(&self) -> Result<Counters> {
        let (mut counters, counts) = (Counters::new(), self.counts());
        add_integers("", &serde_json::to_value(counts.table)?, &mut counters);
        add_integers("", &serde_json::to_value(counts.traffic)?, &mut counters);
        counters.retain(|name, _| !GAUGES.contains(&name.as_str()) && !name.ends_with(".max"));
        Ok(counters)
    }

    fn agent_cpu_s(&self) -> f64 {
        self.counts().agent.map_or(0.0, |agent| agent.cpu_us as f64 / 1e6)
    }

    fn moved(&self) -> RowsMoved {
        let stats = self.counts().table;
        RowsMoved { pulled: stats.rows_pulled, by_shard: stats.rows_moved }
    }
}

/// Whatever the client counts reaches the report, with nested names joined by dots.
fn add_integers(name: &str, value: &Value, counters: &mut Counters) {
    for (key, inner) in value.as_object().into_iter().flatten() {
        add_integers(format!("{name}.{key}").trim_start_matches('.'), inner, counters);
    }
    counters.extend(value.as_u64().map(|count| (name.to_owned(), count)));
}
