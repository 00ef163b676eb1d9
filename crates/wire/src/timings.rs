//! The durations on which two kinds of process rely together.
//!
//! A duration that depends on one of these is derived from it where it is used, or asserts the relation there. Those of
//! failover all follow from the cluster's failure timeout instead, and those of expiry from a [`crate::Retention`].

use std::time::Duration;

/// A host that holds updates asks a shard for news after so long without any, whatever its `max_read_delay` is.
pub const NEWS_INTERVAL: Duration = Duration::from_secs(1);

/// An idle host tells each shard at least this often that its writer lives.
pub const WRITER_HEARTBEAT: Duration = Duration::from_secs(30);

/// By default a shard closes a writer that has been silent for this long.
pub const WRITER_EXPIRY: Duration = WRITER_HEARTBEAT.saturating_mul(4);

/// A host whose connection was merely reset is back well within this time. After it, the host counts as gone.
pub const TIME_TO_REDIAL: Duration = Duration::from_secs(5);

/// A coordinator writes to every host at least this often, even if the routes have not changed.
pub const ROUTES_HEARTBEAT: Duration = Duration::from_millis(500);

/// How long the first attempt at a call to a coordinator may take. Each later one gets this much more, so that a silent
/// node is passed over quickly and a slow one still gets to answer in the end.
pub const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(2);

/// The same for a server, which may have real work to do before it answers.
pub const SERVER_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a client or a server whose token one coordinator has refused waits for those that do not answer.
pub const DENIAL_GRACE: Duration = Duration::from_secs(3);

/// A restore notes this often in the catalog that its caller lives.
pub const RESTORE_HEARTBEAT: Duration = Duration::from_secs(5);

/// A coordinator drops the hidden tables of a restore that has been silent for this long.
pub const RESTORE_EXPIRY: Duration = RESTORE_HEARTBEAT.saturating_mul(6);
