//! When to stop waiting for another host of the job.
//!
//! Only the shards' word counts: a call gives up once every shard that it waits for says that its round lacks another
//! host, and that host has either gone or been waited for during the job's `host_timeout`. So a server that is slow or
//! down is never taken for a missing host.
//!
//! A new primary has not seen the connections of a dead host end. So in the first round after a new connection, a
//! coordinator's word that the host's watch has broken off counts for that. No primary hears of a host that regroups
//! between two rounds and then waits, so a coordinator's word of a regroup counts in any round.
//!
//! Both times count from this host's own last new connection at the earliest. A planned handover does not restart
//! `host_timeout`. A notice that is older than the deadline proves nothing, so the host asks again then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_rows::ShardId;
use embank_wire::control::Departure;
use embank_wire::timings::TIME_TO_REDIAL;
use embank_wire::{Absence, Error, JobId, Time};

use super::Group;
use super::steps::name;
use crate::call::{Call, Control, PendingCall};
use crate::command::{Order, Wait};
use crate::config::Mode;

/// A question about a round repeats its first part, so it is asked no more often than this.
const QUESTION_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Absences {
    /// Each shard's latest notice about the host's open round, and when it came.
    notices: BTreeMap<ShardId, (Wait, Time)>,
    unlinked: BTreeSet<ShardId>,
    /// Until a shard was last reached anew, the other hosts may have been waiting for its server.
    relinked_at: Time,
    /// A connection may be made long before anything gets through on it.
    pub reached_at: Time,
    next_question: Time,
    /// This host's next step at `relinked_at`. A shard that is past it has heard from every host.
    relinked_before: u64,
    /// For each coordinator, the hosts that it has lost: how, when it said so, and this host's next step then.
    departed: BTreeMap<usize, BTreeMap<u32, (Departure, Time, u64)>>,
    /// The hosts that a trainer was last told are missing, until the round that lacked them closes.
    pub reported: Vec<u32>,
}

impl Absences {
    pub fn handle_waiting(&mut self, now: Time, shard: ShardId, wait: Option<Wait>) {
        match wait {
            Some(wait) => self.notices.insert(shard, (wait, now)),
            None => self.notices.remove(&shard),
        };
    }

    pub fn handle_link(&mut self, now: Time, shard: ShardId, is_connected: bool, next_step: u64) {
        self.notices.remove(&shard);
        (self.relinked_at, self.relinked_before) = (now, next_step);
        _ = if is_connected { self.unlinked.remove(&shard) } else { self.unlinked.insert(shard) };
    }

    pub fn begin_term(&mut self) {
        self.relinked_before = 0;
        self.departed.clear();
        self.reported.clear();
    }

    /// Those of the hosts in a notice that have gone.
    fn gone(&self, (wait, came_at): &(Wait, Time), first_step: u64) -> Vec<u32> {
        // In a term's first step a host may have yet to start.
        let have_all_started = first_step < wait.step;
        let is_final = |&(how, at, step): &(Departure, Time, u64)| {
            // A dead host can have left parts for one step. One that took more has only lost its coordinator.
            let has_died_unseen = wait.step <= self.relinked_before.min(step + 1);
            at + TIME_TO_REDIAL <= *came_at && (how == Departure::Regrouped || has_died_unseen)
        };
        let has_gone = |host: &u32| {
            wait.gone.contains(host)
                || (have_all_started
                    && self.departed.values().any(|hosts| hosts.get(host).is_some_and(is_final)))
        };
        wait.hosts.iter().copied().filter(has_gone).collect()
    }

    /// From when the wait in a notice that came at this time counts.
    fn since(&self, (wait, came_at): &(Wait, Time)) -> Time {
        Time(came_at.0.saturating_sub(wait.waited.as_nanos() as u64)).max(self.relinked_at)
    }

    /// Why this `host` should wait no longer for these `shards`, if it should not.
    fn judge(
        &self,
        host: u32,
        first_step: u64,
        shards: &BTreeSet<ShardId>,
        timeout: Option<Duration>,
    ) -> Option<Absence> {
        let others = |hosts: &[u32]| Vec::from_iter(hosts.iter().copied().filter(|&other| other != host));
        let naming = |shard| self.notices.get(shard).filter(|it| !others(&it.0.hosts).is_empty());
        let notices = shards.iter().map(naming).collect::<Option<Vec<_>>>()?;
        // Later rounds may be waiting only because the earliest is.
        let step = notices.iter().map(|it| it.0.step).min()?;
        // What has ended this host's connection may have ended the others' too, and they get as long as ever to come back.
        let settled =
            notices.iter().filter(|it| self.relinked_at.max(self.reached_at) + TIME_TO_REDIAL <= it.1);
        let mut hosts = BTreeSet::from_iter(settled.flat_map(|it| others(&self.gone(it, first_step))));
        let mut why = "whose connections have ended or whose term is over".to_owned();
        if hosts.is_empty() {
            let timeout = timeout.filter(|_| self.unlinked.is_empty())?;
            let earliest = || notices.iter().filter(|it| it.0.step == step);
            earliest().any(|it| self.since(it) + timeout <= it.1).then_some(())?;
            hosts.extend(earliest().flat_map(|it| others(&it.0.hosts)));
            why = format!("and the host_timeout of {timeout:?} has passed");
        }
        let detail = format!(
            "step {step} still waits for {}, {why}. Regroup the job without it, or close it and start another",
            name("host", hosts.clone())?
        );
        Some(Absence { hosts: hosts.into_iter().collect(), shards: shards.iter().copied().collect(), detail })
    }

    /// Whether to have the shards say now what they would say within a second. An old notice proves nothing, since the
    /// host that it names may have come meanwhile.
    fn take_question(&mut self, now: Time, call_began: Time, timeout: Duration) -> bool {
        let since = self.notices.values().map(|it| self.since(it)).min();
        let since = since.unwrap_or(call_began.max(self.relinked_at));
        let is_due = self.unlinked.is_empty() && since + timeout <= now && self.next_question <= now;
        if is_due {
            self.next_question = now + QUESTION_INTERVAL;
        }
        is_due
    }
}

impl Group {
    /// Takes the word of the coordinator with this number that it has lost just these `hosts` of a `job`.
    pub fn handle_departed_hosts(
        &mut self,
        now: Time,
        coordinator: usize,
        job: JobId,
        hosts: &[(u32, Departure)],
    ) {
        if self.job().is_some_and(|own| own.id() == job) {
            let known = self.absences.departed.entry(coordinator).or_default();
            let heard = |host, how| {
                known.get(&host).copied().filter(|it| it.0 == how).unwrap_or((how, now, self.steps.next))
            };
            *known = hosts.iter().map(|&(host, how)| (host, heard(host, how))).collect();
        }
    }

    /// For when that coordinator can no longer say that they are back.
    pub fn forget_departed_hosts(&mut self, coordinator: usize) {
        self.absences.departed.remove(&coordinator);
    }

    /// The hosts that [`Error::HostMissing`] last named in this term, unless they have come back.
    pub fn missing_hosts(&self) -> Vec<u32> {
        self.absences.reported.clone()
    }

    /// The hosts that were missing have come, unless it is this one that has stopped waiting for them.
    pub(super) fn note_round_went_on(&mut self) {
        if !self.terms.has_left && self.steps.check_open().is_ok() {
            self.absences.reported.clear();
        }
    }

    /// Looks whether a `pending` call waits for a missing host. Call it every few hundredths of a second, and if it
    /// gives an error, [cancel](Self::cancel) the call and return that. A trainer that is leaving just stops waiting.
    pub fn check_hosts(&mut self, now: Time, pending: &PendingCall) -> Result<(), Error> {
        let Some(job) = self.config.job.as_ref().filter(|_| self.config.mode() == Mode::Synchronous) else {
            return Ok(());
        };
        let (first_step, shards) = (self.config.first_step(), self.awaited_shards(pending));
        let Some(absence) = self.absences.judge(job.host, first_step, &shards, job.host_timeout) else {
            if job
                .host_timeout
                .is_some_and(|timeout| self.absences.take_question(now, pending.began, timeout))
            {
                self.out.send(Order::AskWhoIsMissing);
            }
            return Ok(());
        };
        match pending.call {
            Call::Control(Control::Leave) => self.leave_now(now, pending.rank),
            // The host has left its rounds already, so the notices are about to be withdrawn.
            Call::Stop(_) => {}
            _ if self.terms.has_left => {}
            _ => {
                self.absences.reported.clone_from(&absence.hosts);
                return Err(Error::HostMissing(absence));
            }
        }
        Ok(())
    }
}
