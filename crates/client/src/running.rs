//! A host's cache at work: its state machine, and the thread that connects it to the servers.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::Duration;

use embank_cache::CacheConfig;
use embank_host::{Host, HostConfig, Threads};
use parking_lot::Mutex;

use crate::control::{ControlClient, new_runtime};
use crate::error::{Error, Result};
use crate::router;
use crate::shared::Shared;
use crate::state::ClientState;

/// Telling shards that a writer is done is a courtesy, since it would expire anyway.
const CLOSE_WRITERS_TIMEOUT: Duration = Duration::from_millis(500);
/// Long enough for a full server to trim its log, so that a passing shortage costs no updates.
const FULL_TIMEOUT: Duration = Duration::from_secs(10);
/// The most threads that a cache takes unless told otherwise. The trainers need the other cores.
const MAX_THREADS: usize = 8;

/// One cache with its connections, for any number of [`crate::Trainer`]s. It runs until it is closed.
pub struct RunningHost {
    pub(crate) shared: Arc<Shared>,
    pub(crate) control: Arc<ControlClient>,
    pub(crate) config: CacheConfig,
    pub(crate) threads: Arc<Threads>,
    router: Mutex<Option<JoinHandle<()>>>,
}

impl RunningHost {
    /// Starts a cache of the cluster that `control` calls. It `is_shared` if it is for several trainers.
    pub fn start(control: Arc<ControlClient>, cache: CacheConfig, is_shared: bool) -> Result<Arc<Self>> {
        let (options, routes) = (control.options().clone(), control.routes()?);
        let cores = || std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let threads = options.cache_threads.unwrap_or_else(cores);
        let threads =
            Arc::new(if is_shared { Threads::for_joint_steps(threads) } else { Threads::new(threads) });
        // Both within the timeout, so that a caller goes on or hears the reason, rather than that time ran out.
        let step_timeout = options.timeout / 2;
        let config = HostConfig { cache, step_timeout, full_timeout: FULL_TIMEOUT.min(step_timeout) };
        let host = Host::new(config, routes.primaries.len() as u32, threads.clone(), rand::random());
        let shared = Arc::new(Shared::new(options, ClientState::new(host, &routes)));
        let (runtime, coordinators, routers) = (new_runtime()?, control.coordinators(), shared.clone());
        let thread = std::thread::Builder::new().name("embank-router".into()).spawn(move || {
            let route = || runtime.block_on(router::run(routers.clone(), coordinators, routes));
            let has_panicked = catch_unwind(AssertUnwindSafe(route)).is_err();
            routers.state.lock().is_broken = has_panicked;
            // Without waiting for a name server that may never answer.
            runtime.shutdown_background();
        });
        let thread = thread.map_err(|error| Error::unavailable(format!("cannot start a thread: {error}")))?;
        Ok(Arc::new(Self { shared, control, config: cache, threads, router: Mutex::new(Some(thread)) }))
    }

    /// At most so many updates were refused, or had an unknown outcome, whose trainer had gone without closing.
    pub fn updates_lost_untold(&self) -> u64 {
        let state = self.shared.state.lock();
        let lost = state.host.totals().map(|table| table.updates_refused + table.updates_unknown);
        if state.has_orphans { lost.sum() } else { 0 }
    }

    /// Refuses all further calls, delivers every update within `timeout`, and disconnects.
    pub fn close(&self, timeout: Duration) -> Result<()> {
        let shared = &self.shared;
        let mut state = shared.state.lock();
        state.begin_closing(shared.now());
        let mut wait_until = |is_done: fn(&mut ClientState) -> bool, timeout| {
            shared.wait(&mut state, timeout, |state, _| match state.is_stopped || is_done(state) {
                true => Poll::Ready(Ok(())),
                false => Poll::Pending,
            })
        };
        let delivered =
            wait_until(|state| state.host.poll_closed(), timeout).and_then(|()| {
                match wait_until(ClientState::poll_writers_closed, CLOSE_WRITERS_TIMEOUT) {
                    Err(Error::Unavailable(_)) => Ok(()),
                    ended => ended,
                }
            });
        state.is_stopped = true;
        drop(state);
        shared.wake_router.notify_one();
        if let Some(router) = self.router.lock().take() {
            let _ = router.join();
        }
        delivered
    }
}
