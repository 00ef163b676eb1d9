//! How far a host has heard of a shard's log, which its pushes say so that a fence can stop those of a dead job.
//!
//! Whoever loads a state dict first logs a fence, and the shard then refuses rows that name an earlier position. A host
//! that is training only has to say that it has heard. A *survivor* stays at where it was when it last trained, however many
//! writers, connections and primaries it goes through before it can deliver what it holds. That is a host whose job is
//! over, and which has had to wait since: for other hosts, or for the shard.

use embank_wire::LogIndex;

#[derive(Default)]
pub(crate) struct Heard {
    latest: LogIndex,
    at_last_step: LogIndex,
    /// What a survivor's pushes say.
    while_training: LogIndex,
    is_job_over: bool,
    /// If not, the last step may well have come after a fence, though on copies from before it.
    may_be_late: bool,
}

impl Heard {
    /// What a push says that is sent now.
    pub fn position(&self) -> LogIndex {
        if self.is_survivor() { self.while_training } else { self.latest }
    }

    /// Whether no push will ever pass this fence. A refusal alone does not tell, since it may be of an earlier copy.
    pub fn is_shut_out_by(&self, fence: LogIndex) -> bool {
        self.is_survivor() && (1..fence.0).contains(&self.while_training.0)
    }

    pub fn note(&mut self, position: LogIndex) {
        self.latest = self.latest.max(position);
    }

    /// Notes that trainers have given gradients. A synchronous host can take one step after the others have died, so if
    /// it `holds` gradients of earlier steps, only its next step shows that the job was still alive at this one.
    pub fn note_step(&mut self, is_synchronous: bool, holds: bool) {
        if !self.is_job_over {
            self.while_training = if is_synchronous && holds { self.at_last_step } else { self.latest };
            (self.at_last_step, self.may_be_late) = (self.latest, is_synchronous);
        }
    }

    /// Notes that the connection has changed, or that a push has had no answer.
    pub fn note_outage(&mut self) {
        self.may_be_late = true;
    }

    /// The fence before an overwrite may be this job's own, and must not stop the steps that follow it.
    pub fn note_overwrite(&mut self) {
        (self.latest, self.at_last_step) = Default::default();
    }

    pub fn end_job(&mut self) {
        self.is_job_over = true;
    }

    fn is_survivor(&self) -> bool {
        self.is_job_over && self.may_be_late
    }
}
