//! What a reader tells its metrics and probes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embank_wire::Histogram;
use tonic::Code;

use super::Reader;
use crate::Versions;

/// A view of a running reader.
pub struct Monitor(pub(super) Arc<Reader>);

/// The calls for rows or dense weights so far. Those that other readers have passed on are left out.
#[derive(Clone, Default)]
pub struct CallCounts {
    /// How many calls have ended, by the number of their gRPC status.
    by_code: BTreeMap<i32, u64>,
    /// The ids in those that were answered.
    pub ids: u64,
    /// How long each took, until its answer was ready to be sent.
    pub microseconds: Histogram,
}

impl Monitor {
    /// The versions of its own part.
    pub fn versions(&self) -> &Versions {
        &self.0.versions
    }

    /// What its answers say as `is_stale`.
    pub fn is_stale(&self) -> bool {
        self.0.is_stale()
    }

    /// A copy of its counts.
    pub fn calls(&self) -> CallCounts {
        self.0.calls.lock().clone()
    }
}

impl CallCounts {
    /// How many have ended with each status.
    pub fn by_status(&self) -> impl Iterator<Item = (String, u64)> {
        self.by_code.iter().map(|(&code, &count)| (format!("{:?}", Code::from(code)), count))
    }

    pub(super) fn count(&mut self, status: Code, time: Duration) {
        *self.by_code.entry(status.into()).or_default() += 1;
        self.microseconds.record(time.as_micros() as u64);
    }
}
