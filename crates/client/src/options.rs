//! How to reach a cluster, and how long to wait for it.

use std::time::Duration;

use embank_link::Security;

use crate::error::{Result, link_error};

/// How often a blocked call asks [`Options::interrupted`].
pub const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// What a [`crate::Client`] or an [`crate::ControlClient`] needs besides an address.
#[derive(Clone, Debug)]
pub struct Options {
    /// How long any one call waits before it fails with [`crate::Error::Unavailable`].
    pub timeout: Duration,
    /// The token and the authority to trust.
    pub security: Security,
    /// Called now and then by a blocked call, on its own thread and with no lock held. If it
    /// returns true the call gives up with [`crate::Error::Interrupted`].
    pub interrupted: fn() -> bool,
    /// How many lanes a cache has, each with a thread. By default a quarter of the host's cores, but four where there
    /// are eight, and no more than four for each trainer.
    pub cache_threads: Option<usize>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(60),
            security: Security::default(),
            interrupted: || false,
            cache_threads: None,
        }
    }
}

/// Splits `host:port,host:port`, and starts the list at random so that workers spread out over it.
pub(crate) fn coordinators(address: &str) -> Result<Vec<String>> {
    let parse = |one| embank_link::parse_address(one).map_err(|error| link_error(one, error));
    let mut all = address.split(',').map(parse).collect::<Result<Vec<_>>>()?;
    let first = embank_link::random_range(0..all.len());
    all.rotate_left(first);
    Ok(all)
}

/// The pause after `failures` in a row. It is random, so that workers do not all return together,
/// and it stays short, because a failover waits on it.
pub(crate) fn backoff(failures: u32) -> Duration {
    let ceiling = (Duration::from_millis(10) * 2u32.pow(failures.min(6))).min(Duration::from_millis(500));
    if failures == 0 { Duration::ZERO } else { ceiling.mul_f64(embank_link::random_range(0.5..1.0)) }
}
