//! A step's critical path on each host: from when its last worker starts to hand over gradients until all of its
//! workers have their next rows. No model can compute in that time, however long it takes otherwise.

use std::collections::HashMap;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// One worker's way from one step to the next, on the clock that all processes of its machine share.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Handover {
    pub began: Duration,
    pub ended: Duration,
}

pub(crate) fn machine_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default()
}

/// Joins the handovers of each host's workers.
pub(crate) struct Handovers {
    /// For each worker, its host and how many workers that has.
    hosts: Vec<(u32, usize)>,
    /// For a host and a step, the latest times so far, and how many workers have reported.
    open: HashMap<(u32, usize), (Handover, usize)>,
}

impl Handovers {
    /// Takes each worker's host.
    pub(crate) fn new(hosts: &[u32]) -> Self {
        let size = |host| hosts.iter().filter(|&&other| other == host).count();
        Self { hosts: hosts.iter().map(|&host| (host, size(host))).collect(), open: HashMap::new() }
    }

    /// Returns the host's critical path into this step, once all of its workers have reported theirs.
    pub(crate) fn add(&mut self, worker: usize, step: usize, own: Handover) -> Option<Duration> {
        let (host, size) = self.hosts[worker];
        let (latest, reported) = self.open.remove(&(host, step)).unwrap_or_default();
        let latest = Handover { began: latest.began.max(own.began), ended: latest.ended.max(own.ended) };
        if reported + 1 < size {
            self.open.insert((host, step), (latest, reported + 1));
            return None;
        }
        Some(latest.ended - latest.began)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_path_runs_from_a_host_s_last_start_to_its_last_end() {
        let (mut handovers, ms) = (Handovers::new(&[0, 0, 1]), Duration::from_millis);
        let mut add =
            |worker, began, ended| handovers.add(worker, 1, Handover { began: ms(began), ended: ms(ended) });
        assert_eq!([add(0, 10, 30), add(2, 50, 90), add(1, 25, 28)], [None, Some(ms(40)), Some(ms(5))]);
    }
}
