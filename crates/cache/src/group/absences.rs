//! When to stop waiting for another host of the job.
//!
//! Only the shards' word counts: a call gives up once every shard that it waits for says that its round lacks another
//! host, and that host has either gone or been waited for during the job's `host_timeout`. So a server that is slow or
//! down is never taken for a missing host.
//!
//! Both times count from this host's own last new connection at the earliest. A planned handover does not restart
//! `host_timeout`. A notice that is older than the deadline proves nothing, so the host asks again then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_rows::ShardId;
use embank_wire::timings::TIME_TO_REDIAL;
use embank_wire::{Absence, Error, Time};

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
}

impl Absences {
    pub fn handle_waiting(&mut self, now: Time, shard: ShardId, wait: Option<Wait>) {
        match wait {
            Some(wait) => self.notices.insert(shard, (wait, now)),
            None => self.notices.remove(&shard),
        };
    }

    pub fn handle_link(&mut self, now: Time, shard: ShardId, is_connected: bool) {
        self.notices.remove(&shard);
        self.relinked_at = now;
        _ = if is_connected { self.unlinked.remove(&shard) } else { self.unlinked.insert(shard) };
    }

    /// From when the wait in a notice that came at this time counts.
    fn since(&self, (wait, came_at): &(Wait, Time)) -> Time {
        Time(came_at.0.saturating_sub(wait.waited.as_nanos() as u64)).max(self.relinked_at)
    }

    /// Why this `host` should wait no longer for these `shards`, if it should not.
    fn judge(&self, host: u32, shards: &BTreeSet<ShardId>, timeout: Option<Duration>) -> Option<Absence> {
        let others = |hosts: &[u32]| Vec::from_iter(hosts.iter().copied().filter(|&other| other != host));
        let naming = |shard| self.notices.get(shard).filter(|it| !others(&it.0.hosts).is_empty());
        let notices = shards.iter().map(naming).collect::<Option<Vec<_>>>()?;
        // Later rounds may be waiting only because the earliest is.
        let step = notices.iter().map(|it| it.0.step).min()?;
        // What has ended this host's connection may have ended the others' too, and they get as long as ever to come back.
        let settled =
            notices.iter().filter(|it| self.relinked_at.max(self.reached_at) + TIME_TO_REDIAL <= it.1);
        let mut hosts = BTreeSet::from_iter(settled.flat_map(|it| others(&it.0.gone)));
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
    /// Looks whether a `pending` call waits for a missing host. Call it every few hundredths of a second, and if it
    /// gives an error, [cancel](Self::cancel) the call and return that. A trainer that is leaving just stops waiting.
    pub fn check_hosts(&mut self, now: Time, pending: &PendingCall) -> Result<(), Error> {
        let Some(job) = self.config.job.as_ref().filter(|_| self.config.mode() == Mode::Synchronous) else {
            return Ok(());
        };
        let Some(absence) = self.absences.judge(job.host, &self.awaited_shards(pending), job.host_timeout)
        else {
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
            _ => return Err(Error::HostMissing(absence)),
        }
        Ok(())
    }
}
