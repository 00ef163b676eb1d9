//! A worker's client: connecting, opening tables, and closing without losing anything in silence.

use std::sync::Arc;
use std::time::Duration;

use embank_cache::CacheConfig;
use embank_host::Signal;
use embank_rows::TableSpec;
use embank_wire::Staleness;

use crate::connection::NetworkStats;
use crate::control::ControlClient;
use crate::error::Result;
use crate::options::Options;
use crate::running::RunningHost;
use crate::session::{HostStats, Session};
use crate::table::Table;
use crate::trainer::Trainer;

/// One worker's connections to a cluster. Any number of threads may share it.
///
/// Dropping it closes it, but only [`Self::close`] can return what was lost.
pub struct Client {
    session: Arc<dyn Session>,
    control: Arc<ControlClient>,
}

impl Client {
    /// Connects through `address`: a coordinator's `host:port`, or several with commas. The `cache` is for all
    /// of the client's tables, and is its own.
    pub fn connect(address: &str, options: Options, cache: CacheConfig) -> Result<Self> {
        let control = Arc::new(ControlClient::new(address, options)?);
        let host = RunningHost::start(control.clone(), cache, false)?;
        Ok(Self::with_session(control, Arc::new(Trainer::alone(host))))
    }

    /// A client whose cache is behind `session`.
    pub fn with_session(control: Arc<ControlClient>, session: Arc<dyn Session>) -> Self {
        Self { session, control }
    }

    /// Opens the table called `name`, creating it if need be, and sets its bounds.
    /// With no `staleness`, a table keeps the bounds that it has, and a new one gets the defaults.
    ///
    /// Opening a table again with the same settings gives the same cache.
    pub fn table(
        &self,
        name: &str,
        spec: TableSpec,
        staleness: impl Into<Option<Staleness>>,
    ) -> Result<Table> {
        let (handle, description) = self.session.open(name, spec, staleness.into())?;
        Ok(Table { session: self.session.clone(), handle, description })
    }

    /// Tells a shared cache about this worker's numbered steps. Returns how many of its group's have been inexact.
    pub fn signal(&self, signal: Signal) -> Result<u64> {
        self.session.signal(signal)
    }

    /// Takes part in a numbered step without any gradients, so that nobody waits for them.
    pub fn skip_step(&self, number: u64) -> Result<()> {
        self.session.update(Vec::new(), None, Some(number))
    }

    /// Deletes a table from the cluster, and with it any updates to it that this worker still holds.
    pub fn drop_table(&self, name: &str) -> Result<()> {
        self.session.handle_dropped(self.control.drop_table(name)?.id)
    }

    /// Calls that are off the data path, made with this client's address and token.
    pub fn control(&self) -> &Arc<ControlClient> {
        &self.control
    }

    /// What has crossed the connections to servers. With a shared cache, this worker's share of it.
    pub fn traffic(&self) -> NetworkStats {
        self.session.counts(None).traffic
    }

    /// The cache that this worker shares with others on its host, if it does.
    pub fn host(&self) -> Option<HostStats> {
        self.session.counts(None).host
    }

    /// Flushes every open table. Of one that was dropped or whose history is over, it reports the loss once.
    pub fn flush(&self) -> Result<()> {
        self.session.flush(None)
    }

    /// Frees the cache of `table` if a restore or an import has replaced it with `successor`, and gives up its
    /// updates without a word. That is what a caller wants who carries on with the new rows.
    pub fn forget_if_superseded(&self, table: &Table, successor: &Table) {
        self.session.forget_if_superseded(table.handle, successor.handle);
    }

    /// Flushes every table and disconnects. If updates are lost, the error counts them.
    pub fn close(&self) -> Result<()> {
        self.close_within(Duration::MAX)
    }

    /// Closes, but gives up on unacknowledged updates after `timeout`, if that is sooner than usual.
    pub fn close_within(&self, timeout: Duration) -> Result<()> {
        self.session.close(timeout.min(self.control.options().timeout))
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if let Err(error) = self.close() {
            tracing::error!(%error, "a client was dropped before its updates were acknowledged");
        }
    }
}
