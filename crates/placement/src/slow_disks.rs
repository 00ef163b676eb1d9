//! Finds the disks that work, but so slowly that they hold up training.
//!
//! Every commit waits for a sync on two servers, and every step for a commit on each shard. So one slow disk sets the
//! pace of the whole job. Its shards are moved as in a drain, which costs them no copy if the judgement is wrong.
//! If half of the servers are as slow, the load is the likelier cause, and moving shards would only add to it.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_wire::{ServerId, Time};

use crate::map::{Incarnation, Member};
use crate::report::Report;

/// A sync is late once it has been waited for this fraction of a failure timeout.
const LATE_SHARE: u32 = 4;
/// A disk is slow once it has been late for so many failure timeouts longer than it has been on time.
const SLOW_TIMEOUTS: u32 = 10;
/// A server with no shards makes no syncs, so only shards can show that its disk has recovered. It gets them again
/// after as long as its trouble has lasted so far, but after no fewer and no more failure timeouts than these.
const MIN_AVOIDED_TIMEOUTS: u32 = 30;
const MAX_AVOIDED_TIMEOUTS: u32 = 600;

/// What is done about a server whose disk is slow, or lately was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlowDisk {
    /// Nothing, because half of the servers or more are late with their syncs.
    Common,
    /// Its shards move to other servers, where there is room.
    Relieved,
    /// It is no longer seen to be slow, but for so much longer it gets only the shards that have nowhere else to go.
    Avoided(Duration),
}

#[derive(Debug)]
pub(crate) struct SlowDisks {
    timeout: Duration,
    disks: BTreeMap<ServerId, Disk>,
}

#[derive(Debug)]
struct Disk {
    incarnation: Incarnation,
    reported: Time,
    /// Rises while a sync is late, and falls as fast otherwise.
    lateness: Duration,
    slow_at: Option<Time>,
    trouble: Option<Trouble>,
}

/// When a disk was first and last slow while most others were not. It spans the trials in between that failed.
#[derive(Clone, Copy, Debug)]
struct Trouble {
    first: Time,
    last: Time,
}

impl SlowDisks {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, disks: BTreeMap::new() }
    }

    pub fn handle_report(&mut self, now: Time, report: &Report) {
        let (Member { server, incarnation }, limit) = (report.member, self.timeout * SLOW_TIMEOUTS);
        let new = Disk { incarnation, reported: now, lateness: Duration::ZERO, slow_at: None, trouble: None };
        let mut disk = self.disks.remove(&server).filter(|it| it.incarnation == incarnation).unwrap_or(new);
        // A report does not speak for a long silence before it.
        let elapsed = (now - std::mem::replace(&mut disk.reported, now)).min(self.timeout);
        let is_late = report.replicas.iter().any(|replica| replica.sync_wait >= self.timeout / LATE_SHARE);
        disk.lateness = if is_late {
            (disk.lateness + elapsed).min(limit)
        } else {
            disk.lateness.saturating_sub(elapsed)
        };
        if disk.lateness == limit {
            let others = self.disks.values().filter(|other| now < other.reported + self.timeout);
            let late = others.clone().filter(|other| other.lateness >= limit / 2).count();
            disk.slow_at = Some(now);
            if 2 * (late + 1) < others.count() + 1 {
                let is_relapse = |trouble: &Trouble| now < trouble.last + self.avoided_for(*trouble) * 2;
                let first = disk.trouble.filter(is_relapse).map_or(now, |trouble| trouble.first);
                disk.trouble = Some(Trouble { first, last: now });
            }
        }
        self.disks.insert(server, disk);
    }

    pub fn verdict(&self, now: Time, member: Member) -> Option<SlowDisk> {
        let disk = self.disks.get(&member.server).filter(|it| it.incarnation == member.incarnation)?;
        let is_recent = |at: Time| now < at + self.timeout * SLOW_TIMEOUTS;
        if disk.trouble.is_some_and(|trouble| is_recent(trouble.last)) {
            return Some(SlowDisk::Relieved);
        }
        if disk.slow_at.is_some_and(is_recent) {
            return Some(SlowDisk::Common);
        }
        let until = disk.trouble.map(|trouble| trouble.last + self.avoided_for(trouble))?;
        (now < until).then_some(SlowDisk::Avoided(until - now))
    }

    fn avoided_for(&self, Trouble { first, last }: Trouble) -> Duration {
        (last - first).clamp(self.timeout * MIN_AVOIDED_TIMEOUTS, self.timeout * MAX_AVOIDED_TIMEOUTS)
    }
}
