//! The servers whose disks a learner's copy has filled.
//!
//! A copy keeps all the log since it began, and nobody knows beforehand how much that will be. Once its files are deleted
//! the disk has as much room as before, so the same copy would begin again without end. The second try comes at once,
//! since the load may have passed. Later ones wait longer and longer. A restart clears the record.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_rows::ShardId;
use embank_wire::{ServerId, Time};

use crate::map::ClusterMap;
use crate::report::{ReplicaReport, Report, RowsHeld};

// Times are in failure timeouts.
/// The first wait, how it grows, and the longest. A record lasts for that long after its wait.
const FIRST_WAIT: u32 = 60;
const GROWTH: u32 = 4;
const LONGEST_WAIT: u32 = 3600;
/// The copy is to blame if the disk has room so soon after its deletion. Otherwise something else has filled it.
const DELETION: u32 = 2;

#[derive(Debug, Default)]
pub(crate) struct Overflows {
    /// The copy that each full server was taking, and when it last had the files.
    suspects: BTreeMap<ServerId, (ShardId, Time)>,
    /// Each server's present wait, and when that ends.
    waits: BTreeMap<ServerId, (Duration, Time)>,
}

impl Overflows {
    pub fn handle_report(&mut self, now: Time, map: &ClusterMap, report: &Report) {
        let (server, timeout) = (report.member.server, map.settings.failure_timeout);
        if report.disk_full {
            let is_suspect = |it: &&ReplicaReport| {
                let is_learner = map.placement(it.shard).learner.is_some_and(|it| it.member == report.member);
                let was_suspect = self.suspects.get(&server).is_some_and(|suspect| suspect.0 == it.shard);
                it.rows == RowsHeld::Missing && (is_learner || was_suspect)
            };
            let copy = report.replicas.iter().find(is_suspect);
            self.suspects.extend(copy.map(|it| (server, (it.shard, now))));
        } else if let Some((shard, seen)) = self.suspects.remove(&server)
            && report.replica(shard).is_none()
            && now < seen + timeout * DELETION
        {
            let longest = timeout * LONGEST_WAIT;
            self.waits.retain(|_, &mut (_, until)| now < until + longest);
            let grown = |&(wait, _): &(Duration, Time)| (wait * GROWTH).clamp(timeout * FIRST_WAIT, longest);
            let wait = self.waits.get(&server).map_or(Duration::ZERO, grown);
            self.waits.insert(server, (wait, now + wait));
        }
    }

    pub fn handle_restart(&mut self, server: ServerId) {
        self.suspects.remove(&server);
        self.waits.remove(&server);
    }

    /// Whether `server` should be given no copy that could wait.
    pub fn is_waiting(&self, now: Time, server: ServerId) -> bool {
        self.waits.get(&server).is_some_and(|&(_, until)| now < until)
    }
}
