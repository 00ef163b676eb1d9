//! One trainer's blocking calls on a cache in this process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use embank_cache::Lost;
use embank_host::{Flush, Gradients, Handle, Host, Lookup, Output, Signal, Step, TrainerId};
use embank_rows::{Batch, TableId, TableSpec};
use embank_wire::{Staleness, TableInfo, Time};
use rustix::time::{ClockId, clock_gettime};

use crate::error::{Error, Result};
use crate::running::RunningHost;
use crate::session::{Counts, HostStats, Session, Source, Wanted};
use crate::state::ClientState;

/// A trainer of a [`RunningHost`]. If it is dropped without being closed, its updates are still delivered.
pub struct Trainer {
    host: Arc<RunningHost>,
    id: TrainerId,
    timeout: Duration,
    owns_host: bool,
    is_closed: AtomicBool,
}

impl Trainer {
    /// Adds a trainer to `host`, whose calls wait for `timeout` at most.
    pub fn join(host: Arc<RunningHost>, timeout: Duration) -> Self {
        Self::new(host, timeout, false)
    }

    /// The trainer of a cache that is not shared. Closing it closes the cache.
    pub(crate) fn alone(host: Arc<RunningHost>) -> Self {
        let timeout = host.shared.options.timeout;
        Self::new(host, timeout, true)
    }

    fn new(host: Arc<RunningHost>, timeout: Duration, owns_host: bool) -> Self {
        let id = host.shared.state.lock().add_trainer();
        Self { host, id, timeout, owns_host, is_closed: AtomicBool::new(false) }
    }

    /// Makes a call that does not wait.
    fn call<T>(&self, call: impl FnOnce(&mut Host, Time) -> Result<T>) -> Result<T> {
        let shared = &self.host.shared;
        let mut state = shared.state.lock();
        let result = call(state.usable_host()?, shared.now());
        shared.finish_call(&mut state);
        result
    }

    /// Gives back what a call holds, which other calls may be waiting for.
    fn end(&self, cancel: impl FnOnce(&mut Host)) {
        let _ = self.call(|host, _| {
            cancel(host);
            Ok(())
        });
    }

    fn wait<T>(
        &self,
        timeout: Duration,
        mut poll: impl FnMut(&mut Host, Time) -> Poll<Result<T>>,
    ) -> Result<T> {
        let shared = &self.host.shared;
        shared.wait(&mut shared.state.lock(), timeout, |state, now| poll(state.usable_host()?, now))
    }

    fn look_up(&self, wanted: Vec<(Handle, Arc<Batch>)>, outputs: &mut [Output<'_>]) -> Result<()> {
        let mut lookup = Lookup::new(self.host.shared.now(), self.id, wanted);
        self.wait(self.timeout, |host, now| host.poll_lookup(now, &mut lookup, outputs)).inspect_err(|_| {
            self.end(|host| host.cancel_lookup(lookup));
        })
    }

    fn read(&self, wanted: &[(Handle, Arc<Batch>)], outputs: &mut [Output<'_>]) -> Result<()> {
        let mut read = None;
        let rows = self.wait(self.timeout, |host, now| match &mut read {
            Some(read) => host.poll_read(read, outputs),
            None => {
                let begun = host.begin_read(now, self.id, wanted)?;
                host.poll_read(read.insert(begun), outputs)
            }
        });
        read.into_iter().for_each(|read| self.end(|host| host.cancel_read(read)));
        rows
    }

    /// Waits until the trainer's updates have had their outcome, while the cache goes on for others.
    fn deliver(&self, timeout: Duration) -> Result<()> {
        let mut flush = self.call(|host, _| Ok(Flush::new(self.id, host.handles(self.id))))?;
        self.wait(timeout, |host, now| host.poll_delivered(now, &mut flush))
    }
}

impl Session for Trainer {
    fn open(&self, name: &str, spec: TableSpec, staleness: Option<Staleness>) -> Result<(Handle, TableInfo)> {
        spec.check()?;
        self.host.config.check(&spec)?;
        let (table, routes) = self.host.control.open_table(name, spec, staleness)?;
        self.host.shared.state.lock().check_cluster(&routes)?;
        if self.is_closed.load(Relaxed) {
            return Err(Error::Closed);
        }
        Ok((self.call(|host, now| host.open(now, self.id, &table, routes.history))?, table))
    }

    fn signal(&self, signal: Signal) -> Result<u64> {
        self.call(|host, now| Ok(host.signal(now, self.id, signal)))
    }

    fn prefetch(&self, wanted: &[(Handle, Arc<Batch>)]) -> Result<()> {
        self.call(|host, now| host.prefetch(now, self.id, wanted))
    }

    fn fetch(&self, source: Source, wanted: &mut [Wanted<'_>]) -> Result<()> {
        let batches = Vec::from_iter(wanted.iter().map(|it| (it.table, it.batch.clone())));
        let outputs =
            wanted.iter_mut().map(|it| Output { values: it.values, versions: it.versions.as_deref_mut() });
        let outputs = &mut Vec::from_iter(outputs);
        if source == Source::Cache { self.look_up(batches, outputs) } else { self.read(&batches, outputs) }
    }

    fn update(&self, gradients: Vec<Gradients<'_>>, loss: Option<f32>, step: Option<u64>) -> Result<()> {
        let mut step = Step::new(gradients, loss, step, &self.host.threads)?;
        self.wait(self.timeout, |host, now| host.poll_update(now, self.id, &mut step))
    }

    fn flush(&self, tables: Option<Vec<Handle>>) -> Result<()> {
        let tables = tables.map_or_else(|| self.call(|host, _| host.tables_to_flush(self.id)), Ok)?;
        let mut flush = Flush::new(self.id, tables);
        self.wait(self.timeout, |host, now| host.poll_flush(now, &mut flush))
    }

    fn handle_dropped(&self, table: TableId) -> Result<()> {
        self.call(|host, _| {
            host.handle_dropped(self.id, table);
            Ok(())
        })
    }

    fn forget_if_superseded(&self, table: Handle, successor: Handle) {
        let _ = self
            .call(|host, _| Ok(host.is_superseded(table, successor).then(|| host.abandon(self.id, table))));
    }

    fn updates_settled(&self, table: Handle) -> u64 {
        self.host.shared.state.lock().host.updates_settled(self.id, table)
    }

    fn counts(&self, table: Option<Handle>) -> Counts {
        let traffic = *self.host.shared.traffic.lock();
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let ClientState { host, traffic_shares, cpu_shares, .. } = &mut *self.host.shared.state.lock();
        Counts {
            table: table.and_then(|table| host.stats(self.id, table).ok()).unwrap_or_default(),
            traffic: traffic_shares.of(self.id, &traffic),
            host: (!self.owns_host).then(|| HostStats {
                pid: std::process::id(),
                trainers: host.trainers() as u64,
                overdue_steps: host.overdue_steps(),
                inexact_steps: host.inexact_steps(),
                cpu_share_us: cpu_shares.of(self.id, &(cpu.as_micros() as u64)),
                table: table.and_then(|table| host.total(table)).unwrap_or_default(),
                traffic,
            }),
        }
    }

    fn close(&self, timeout: Duration) -> Result<()> {
        self.is_closed.store(true, Relaxed);
        let delivered =
            if self.owns_host { self.host.close(timeout) } else { self.deliver(timeout.min(self.timeout)) };
        let shared = &self.host.shared;
        let mut state = shared.state.lock();
        let handles = state.host.handles(self.id).into_iter();
        let lost = handles.filter_map(|handle| state.host.abandon(self.id, handle)).reduce(|a, b| Lost {
            refused: a.refused + b.refused,
            unknown: a.unknown + b.unknown,
            ..a
        });
        shared.wake_callers.notify_all();
        match (lost, delivered) {
            (None, delivered) => delivered,
            // The timeout says more about the shards than a cache knows.
            (Some(lost), Err(why)) if matches!(*lost.reason, Error::Unavailable(_)) => {
                Err(Lost { reason: why.into(), ..lost }.into())
            }
            (Some(lost), _) => Err(lost.into()),
        }
    }
}

impl Drop for Trainer {
    fn drop(&mut self) {
        let shared = &self.host.shared;
        let mut state = shared.state.lock();
        state.has_orphans |= !self.is_closed.load(Relaxed);
        if !state.is_stopped && !state.is_broken {
            state.remove_trainer(shared.now(), self.id);
            shared.finish_call(&mut state);
        }
    }
}
