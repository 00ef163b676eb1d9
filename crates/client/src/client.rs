//! A worker's session: connecting, opening tables, and closing without losing anything in silence.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::Duration;

use embank_cache::{CacheConfig, Lost};
use embank_rows::TableSpec;
use embank_wire::Staleness;
use parking_lot::Mutex;

use crate::connection::NetworkStats;
use crate::control::{ControlClient, new_runtime};
use crate::error::{Error, Result};
use crate::exchange::{FlushCall, exchange};
use crate::options::Options;
use crate::router;
use crate::shared::Shared;
use crate::state::ClientState;
use crate::table::Table;

/// Telling shards that a writer is done is a courtesy, since it would expire anyway.
const CLOSE_WRITERS_TIMEOUT: Duration = Duration::from_millis(500);
/// Long enough for a full server to trim its log, so that a passing shortage costs no updates.
const FULL_TIMEOUT: Duration = Duration::from_secs(10);

/// One worker's connections to a cluster. Any number of threads may share it.
///
/// Dropping it closes it, but only [`Self::close`] can return what was lost.
pub struct Client {
    shared: Arc<Shared>,
    control: Arc<ControlClient>,
    router: Mutex<Option<JoinHandle<()>>>,
}

impl Client {
    /// Connects through `address`: a coordinator's `host:port`, or several with commas.
    pub fn connect(address: &str, options: Options) -> Result<Self> {
        let control = Arc::new(ControlClient::new(address, options.clone())?);
        let routes = control.routes()?;
        let shared = Arc::new(Shared::new(options, &routes));
        let (runtime, coordinators, routers) = (new_runtime()?, control.coordinators(), shared.clone());
        let thread = std::thread::Builder::new().name("embank-router".into()).spawn(move || {
            let route = || runtime.block_on(router::run(routers.clone(), coordinators, routes));
            let has_panicked = catch_unwind(AssertUnwindSafe(route)).is_err();
            routers.state.lock().is_broken = has_panicked;
            // Without waiting for a name server that may never answer.
            runtime.shutdown_background();
        });
        let thread = thread.map_err(|error| Error::unavailable(format!("cannot start a thread: {error}")))?;
        Ok(Self { shared, control, router: Mutex::new(Some(thread)) })
    }

    /// Opens the table called `name`, creating it if need be, and sets its bounds.
    ///
    /// Opening a table again with the same settings gives the same cache.
    pub fn table(
        &self,
        name: &str,
        spec: TableSpec,
        staleness: Staleness,
        config: CacheConfig,
    ) -> Result<Table> {
        spec.check()?;
        config.check(&spec)?;
        let (description, routes) = self.control.open_table(name, spec, staleness)?;
        let mut state = self.shared.state.lock();
        let handle = state.open(&description, &routes, config)?;
        // Within the timeout, so that a caller hears the reason rather than that time ran out.
        state.cache(handle)?.set_full_timeout(FULL_TIMEOUT.min(self.shared.options.timeout / 2));
        Ok(Table { shared: self.shared.clone(), handle, description })
    }

    /// Deletes a table from the cluster, and with it any updates to it that this worker still holds.
    pub fn drop_table(&self, name: &str) -> Result<()> {
        let dropped = self.control.drop_table(name)?;
        let mut state = self.shared.state.lock();
        state.handles_of(dropped.id).into_iter().for_each(|handle| drop(state.abandon(handle)));
        Ok(())
    }

    /// Calls that are off the data path, made with this client's address and token.
    pub fn control(&self) -> &Arc<ControlClient> {
        &self.control
    }

    /// What has crossed the connections to servers.
    pub fn traffic(&self) -> NetworkStats {
        *self.shared.traffic.lock()
    }

    /// Flushes every open table. Of one that was dropped or whose history is over, it reports the loss once.
    pub fn flush(&self) -> Result<()> {
        let mut state = self.shared.state.lock();
        let has_failed = |&handle: &_| state.has_failed(handle);
        let (failed, live): (Vec<_>, Vec<_>) = state.handles().into_iter().partition(has_failed);
        failed.into_iter().try_for_each(|handle| Ok::<_, Error>(state.cache(handle)?.report_lost()?))?;
        exchange(&self.shared, &mut state, live.into_iter().map(|handle| (handle, FlushCall)).collect())
    }

    /// Frees the cache of `table` if a restore or an import has replaced it with `successor`, and gives up its
    /// updates without a word. That is what a caller wants who carries on with the new rows.
    pub fn forget_if_superseded(&self, table: &Table, successor: &Table) {
        let mut state = self.shared.state.lock();
        let was_replaced = table.description().id != successor.description().id;
        if was_replaced || state.current().all(|handle| handle != table.handle) {
            let _ = state.abandon(table.handle);
        }
    }

    /// Flushes every table and disconnects. If updates are lost, the error counts them.
    pub fn close(&self) -> Result<()> {
        self.close_within(self.shared.options.timeout)
    }

    /// Closes, but gives up on unacknowledged updates after `timeout`, if that is sooner than usual.
    pub fn close_within(&self, timeout: Duration) -> Result<()> {
        let result = self.close_tables(timeout.min(self.shared.options.timeout));
        self.shared.wake_router.notify_one();
        if let Some(router) = self.router.lock().take() {
            let _ = router.join();
        }
        result
    }

    fn close_tables(&self, timeout: Duration) -> Result<()> {
        let shared = &self.shared;
        let mut state = shared.state.lock();
        state.begin_closing(shared.now());
        shared.send(&mut state);
        let mut wait_until =
            |is_done: fn(&ClientState) -> bool, timeout| {
                shared.wait(&mut state, timeout, |state, _| {
                    if is_done(state) { Poll::Ready(Ok(())) } else { Poll::Pending }
                })
            };
        let delivered = wait_until(ClientState::is_settled, timeout).and_then(|()| {
            match wait_until(ClientState::has_no_writers, CLOSE_WRITERS_TIMEOUT) {
                Err(Error::Unavailable(_)) => Ok(()),
                ended => ended,
            }
        });
        let handles = state.handles();
        let losses = handles.iter().filter_map(|&handle| state.abandon(handle).err());
        let lost = losses.reduce(|a, b| Lost {
            refused: a.refused + b.refused,
            unknown: a.unknown + b.unknown,
            ..a
        });
        state.is_stopped = true;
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

impl Drop for Client {
    fn drop(&mut self) {
        if let Err(error) = self.close() {
            tracing::error!(%error, "a client was dropped before its updates were acknowledged");
        }
    }
}
