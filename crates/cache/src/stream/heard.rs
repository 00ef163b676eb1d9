//! How far a host has heard of a shard's log, which its pushes say so that a fence can stop those of a dead job.
//!
//! Whoever loads a state dict first logs a fence, and the shard then refuses rows that name an earlier position. A host
//! that is training only has to say that it has heard. A *survivor* stays at where it was when it last trained, however many
//! writers, connections and primaries it goes through before it can deliver what it holds. That is a host whose job is
//! over, and which has had to wait since: for other hosts, for the shard, or for its own turn to run.

use std::time::Duration;

use embank_wire::{LogIndex, Time};

/// A timer that is this late shows that the process was paused.
const PAUSE: Duration = Duration::from_secs(2);

/// How long a host that wakes from a pause may take to notice that its trainers have gone.
const WAKING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Heard {
    latest: LogIndex,
    at_last_step: LogIndex,
    /// The same for the step whose synchronous round is under way. A survivor's parts say this.
    at_round: LogIndex,
    /// What a survivor's other pushes say.
    while_training: LogIndex,
    is_job_over: bool,
    /// If not, the last step may well have come after a fence, though on copies from before it.
    may_be_late: bool,
    next_timer: Option<Time>,
    is_waking_until: Option<Time>,
}

impl Heard {
    /// What a push says that is sent now, and that may be a part of a synchronous round.
    pub fn position(&self, is_part: bool) -> LogIndex {
        match (self.is_survivor() || self.is_waking_until.is_some(), is_part) {
            (false, _) => self.latest,
            (true, true) => self.at_round,
            (true, false) => self.while_training,
        }
    }

    /// Whether such a push will never pass this fence. A refusal alone does not tell, since it may be of an earlier copy.
    pub fn is_shut_out_by(&self, fence: LogIndex, is_part: bool) -> bool {
        self.is_survivor() && (1..fence.0).contains(&self.position(is_part).0)
    }

    pub fn note(&mut self, position: LogIndex) {
        self.latest = self.latest.max(position);
    }

    /// Notes that trainers have given gradients. A synchronous host can take a step after the others have died, so only
    /// the closing of its round shows that the job was still alive. A step on waking may have been begun before the pause.
    pub fn note_step(&mut self, is_synchronous: bool) {
        if !self.is_job_over {
            self.may_be_late = is_synchronous || self.is_waking_until.is_some();
            if !self.may_be_late || self.at_last_step == LogIndex::default() {
                self.while_training = self.latest;
            }
            self.at_last_step = self.latest;
        }
    }

    pub fn note_round_begun(&mut self) {
        self.at_round = self.at_last_step;
    }

    pub fn note_round_closed(&mut self) {
        self.while_training = self.while_training.max(self.at_round);
    }

    /// Notes that the connection has changed, or that a push has had no answer.
    pub fn note_outage(&mut self) {
        self.may_be_late = true;
    }

    /// A host that holds any updates has a timer.
    pub fn note_timer(&mut self, now: Time, due: Option<Time>) {
        self.next_timer = due.map(|due| due.max(now));
    }

    pub fn note_time(&mut self, now: Time) {
        self.is_waking_until.take_if(|until| *until <= now);
        if self.next_timer.take_if(|due| *due + PAUSE <= now).is_some() {
            (self.may_be_late, self.is_waking_until) = (true, Some(now + WAKING));
        }
    }

    /// The fence before an overwrite may be this job's own, and must not stop the steps that follow it.
    pub fn note_overwrite(&mut self) {
        (self.latest, self.at_last_step, self.is_waking_until) = Default::default();
    }

    pub fn end_job(&mut self) {
        self.is_job_over = true;
    }

    fn is_survivor(&self) -> bool {
        self.is_job_over && self.may_be_late
    }
}
