//! When an update was made.

use std::time::Duration;

use embank_wire::{LogIndex, TableMap, Time};
use serde::{Deserialize, Serialize};

/// When a gradient's rows were looked up, in nanoseconds of the cache's [`Time`]. It is negative if that was before the
/// cache began, as when a gradient outlives its job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub i64);

impl Stamp {
    /// Stands for the date of a step's own call, which differs from shard to shard.
    pub(crate) const OF_CALL: Self = Self(i64::MAX);

    /// The time from then until `now`.
    pub(crate) fn age(self, now: Time) -> Duration {
        Duration::from_nanos(Self::from(now).0.saturating_sub(self.0).try_into().unwrap_or(0))
    }
}

impl From<Time> for Stamp {
    fn from(time: Time) -> Self {
        Self(time.0.try_into().unwrap_or(i64::MAX))
    }
}

/// The first and the latest of a table's lookups whose gradients a trainer keeps beyond a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the comment covers its fields")]
pub struct Carried {
    pub first: Stamp,
    pub latest: Stamp,
}

impl Carried {
    /// What covers both.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), latest: self.latest.max(other.latest) }
    }
}

/// The clocks of hosts and shards cannot be compared, so an update is dated by a position in its shard's log. Too early
/// a date is safe: it keeps rows longer, or brings a report of a loss that did not happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Date {
    /// The last that the host had heard from the shard when the update was made.
    pub position: LogIndex,
    /// The host's own time then.
    pub time: Stamp,
}

/// A table's lookups since its last step. Each holds the table's expiry back, for one `ttl` at most.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Hold {
    pub first: Stamp,
    pub latest: Stamp,
    pub ttl: Option<Duration>,
}

/// The holds of the tables that have a `ttl`.
pub(crate) type Holds = TableMap<Hold>;

impl Hold {
    /// The time that expiry may not pass, unless even the latest lookup is a `ttl` old.
    pub fn since(self, now: Time) -> Option<Stamp> {
        let Some(ttl) = self.ttl else { return Some(self.first) };
        (self.latest.age(now) < ttl).then(|| match self.first.age(now) < ttl {
            true => self.first,
            false => Stamp(Stamp::from(now).0 - ttl.as_nanos() as i64),
        })
    }
}

/// How old one table's gradients in one step are, as a [`Stamp`] or a [`Date`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Made<T> {
    /// Their oldest lookup. If a removal has passed that, the update counts as overtaken.
    pub looked_up: T,
    /// Expiry has waited for them since then, and goes on doing so until they are acknowledged. It is later for a
    /// gradient that was carried past a step, or a loop that always pushes a running mean would stop expiry for good.
    pub held: T,
}
