//! Finds the servers that work, but so much worse than their peers that they hold up training.
//!
//! Every step waits for every shard, so one bad disk, link or processor sets the pace of a whole job. The odd one out
//! stops leading at once, and [keeps](crate::kept_copies) each whole copy until a learner has another. After
//! a back-off it is tried as a learner, for which no commit waits. A restart clears its record.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_planted::planted;
use embank_wire::{ServerId, Time};

use crate::lateness::{Evidence, Lateness, Sample};

// Times are in failure timeouts.
/// A server is slow once it has cost this much more than the usual one. As the cost fades, that takes a tenth of the time at least.
const SLOW_COST: f64 = 4.0;
/// The same for one that has been slow before.
const RELAPSE_COST: f64 = 1.0;
/// No less of it must be recent, and its own.
const LEAST_BLAME: f64 = 1.0;
/// And it must be so many times as late as the rest of the cluster.
const ODD_RATIO: f64 = 6.0;
/// Lateness is what is left beyond a threshold, so one that is just over it has an endless ratio to peers that are just
/// under. So its whole waits must also be this many times theirs.
const WAIT_RATIO: f64 = 3.0;
/// The first back-off, how it grows with each relapse, and the longest.
const FIRST_BACK_OFF: u32 = 30;
const BACK_OFF_GROWTH: u32 = 4;
const LONGEST_BACK_OFF: u32 = 3600;
/// A trial is passed after so long as a follower that has caught up.
const TRIAL: u32 = 10;
/// It lapses after so long without a copy to be judged by.
const UNTRIED: u32 = 60;
/// One partner's word is enough for so long after we have missed a server ourselves.
const MISSED: u32 = 3;
/// For so long after that its disk is not blamed, since a freeze during a sync looks like a slow sync.
const FROZEN: u32 = 40;
/// A server that cannot be relieved is named for so long after it was last found slow.
const NAMED: u32 = 10;

/// What is done about a server that holds up training, or lately did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It leads nothing, and its copies move to any servers that can take them, for so much longer.
    Relieved(Culprit, Duration),
    /// It is given copies, but no commit waits for them until it has kept up for a while.
    OnTrial,
    /// Nothing, because too many others are slow as well.
    Kept(Culprit),
}

/// What is wrong with a slow server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Culprit {
    /// Its syncs are slow.
    Disk,
    /// Its link or its processor is, or it keeps freezing.
    Other,
}

#[derive(Debug)]
pub(crate) struct SlowServers {
    timeout: Duration,
    lateness: Lateness,
    period_ends: Time,
    /// The servers whose waits were timed in this period, and those of them that were busy with a copy.
    timed: BTreeSet<ServerId>,
    copying: BTreeSet<ServerId>,
    /// When we last missed each ourselves, while a partner waited for it. One that is frozen cannot report its own
    /// waits, and may be the backup of only one partner.
    silent_at: BTreeMap<ServerId, Time>,
    records: BTreeMap<ServerId, Record>,
    /// The slow servers about which nothing is done, each with until when it is named.
    kept: BTreeMap<ServerId, (Culprit, Time)>,
}

/// Of a server that has been relieved.
#[derive(Debug)]
struct Record {
    back_off: Duration,
    stage: Stage,
    evidence: Evidence,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Relieved { culprit: Culprit, until: Time },
    OnTrial { good_periods: u32, timed_at: Time },
    Trusted { since: Time },
}

impl SlowServers {
    pub fn new(timeout: Duration, now: Time) -> Self {
        let (timed, copying, silent_at, records, kept) = Default::default();
        let lateness = Lateness::new(timeout);
        Self { timeout, lateness, period_ends: now + timeout, timed, copying, silent_at, records, kept }
    }

    pub fn add(&mut self, sample: Sample) {
        self.timed.insert(sample.awaited);
        self.copying.extend(sample.is_copying.then_some(sample.awaited));
        self.lateness.add(sample);
    }

    pub fn note_silent(&mut self, now: Time, server: ServerId) {
        self.silent_at.insert(server, now);
    }

    pub fn handle_restart(&mut self, server: ServerId) {
        self.lateness.forget(server);
        self.records.remove(&server);
        self.kept.remove(&server);
    }

    /// Whether [`Self::judge`] is due.
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.period_ends
    }

    /// Ends a period, in a cluster of so many `servers` in service.
    pub fn judge(&mut self, now: Time, servers: usize) {
        self.period_ends = now + self.timeout;
        self.lateness.end_period();
        self.silent_at.retain(|_, at| now < *at + self.timeout * FROZEN);
        self.kept.retain(|_, (_, until)| now < *until);
        let named_until = now + self.timeout * NAMED;
        self.kept
            .extend(self.lateness.slow_disks().map(|server| (server, (Culprit::Disk, now + self.timeout))));
        // One at a time, since its partners look late too until its part is left out.
        if let Some((server, evidence)) = self.odd_one_out(now) {
            let is_disk = evidence.is_disk && !self.silent_at.contains_key(&server);
            let culprit = if is_disk { Culprit::Disk } else { Culprit::Other };
            let others = self.records.iter().filter(|&(&other, it)| other != server && it.is_out()).count();
            planted!(Bug::RelievesAnyNumber, let others = 0);
            if others < most_relieved(servers) {
                self.relieve(now, server, culprit, evidence);
            } else {
                self.kept.insert(server, (culprit, named_until));
            }
        }
        self.advance_records(now);
        self.timed.clear();
        self.copying.clear();
    }

    pub fn standing(&self, now: Time, server: ServerId) -> Option<Standing> {
        match self.records.get(&server).map(|record| record.stage) {
            Some(Stage::Relieved { culprit, until }) => Some(Standing::Relieved(culprit, until - now)),
            Some(Stage::OnTrial { .. }) => Some(Standing::OnTrial),
            Some(Stage::Trusted { .. }) | None => self.kept.get(&server).map(|it| Standing::Kept(it.0)),
        }
    }

    pub fn evidence(&self, server: ServerId) -> Option<Evidence> {
        self.records.get(&server).map(|record| record.evidence)
    }

    pub fn held_up(&self, server: ServerId) -> Duration {
        self.lateness.held_up(server)
    }

    fn odd_one_out(&self, now: Time) -> Option<(ServerId, Evidence)> {
        let stage = |server| self.records.get(&server).map(|record| record.stage);
        let is_relieved = |server| matches!(stage(server), Some(Stage::Relieved { .. }));
        let limit = |server| {
            if self.is_on_trial(server) { RELAPSE_COST } else { SLOW_COST + self.lateness.usual_cost }
        };
        let costly = self
            .lateness
            .late_servers(is_relieved)
            .into_iter()
            .filter(|&(server, cost)| cost >= limit(server));
        let is_missed =
            |server| self.silent_at.get(&server).is_some_and(|&at| now < at + self.timeout * MISSED);
        let is_suspect = |server| self.is_on_trial(server) || is_missed(server);
        let weigh = |server| (server, self.lateness.evidence(server, is_suspect(server), is_relieved));
        let (server, evidence) =
            costly.map(|(server, _)| weigh(server)).max_by(|a, b| a.1.blame.total_cmp(&b.1.blame))?;
        // A freeze is one long wait among many short ones, and barely moves their mean.
        let stands_out = self.silent_at.contains_key(&server)
            || [evidence.disk, evidence.partners].iter().any(|it| it.own > it.peers * WAIT_RATIO);
        (evidence.blame >= LEAST_BLAME && evidence.ratio >= ODD_RATIO && stands_out)
            .then_some((server, evidence))
    }

    fn is_on_trial(&self, server: ServerId) -> bool {
        self.records.get(&server).is_some_and(|record| matches!(record.stage, Stage::OnTrial { .. }))
    }

    fn relieve(&mut self, now: Time, server: ServerId, culprit: Culprit, evidence: Evidence) {
        let grown = self.records.get(&server).map(|record| record.back_off * BACK_OFF_GROWTH);
        planted!(Bug::TrustsSlowServerAgain, let grown = None);
        let back_off = grown.unwrap_or(self.timeout * FIRST_BACK_OFF).min(self.timeout * LONGEST_BACK_OFF);
        let stage = Stage::Relieved { culprit, until: now + back_off };
        self.records.insert(server, Record { back_off, stage, evidence });
    }

    fn advance_records(&mut self, now: Time) {
        // A verdict may be about to fall.
        let late = self.lateness.late_servers(|_| false);
        let is_late = |server| late.iter().any(|&(it, cost)| it == server && cost >= RELAPSE_COST / 2.0);
        for (&server, Record { stage, .. }) in &mut self.records {
            match stage {
                Stage::Relieved { until, .. } if now >= *until => {
                    self.lateness.forget(server);
                    *stage = Stage::OnTrial { good_periods: 0, timed_at: now };
                }
                Stage::OnTrial { good_periods, timed_at } => {
                    let is_timed = self.timed.contains(&server);
                    let is_good = is_timed && !self.copying.contains(&server) && !is_late(server);
                    *good_periods += u32::from(is_good);
                    *timed_at = if is_timed { now } else { *timed_at };
                    if *good_periods >= TRIAL || now >= *timed_at + self.timeout * UNTRIED {
                        *stage = Stage::Trusted { since: now };
                    }
                }
                Stage::Relieved { .. } | Stage::Trusted { .. } => {}
            }
        }
        let longest = self.timeout * LONGEST_BACK_OFF;
        self.records.retain(|_, it| !matches!(it.stage, Stage::Trusted { since } if now >= since + longest));
    }
}

impl Record {
    fn is_out(&self) -> bool {
        !matches!(self.stage, Stage::Trusted { .. })
    }
}

/// How many of so many `servers` may be relieved or on trial at once: a third of up to twelve, and a sixteenth of many.
fn most_relieved(servers: usize) -> usize {
    (servers / 3).min((servers / 16).max(4))
}
