//! Whether a step counts. One objection makes it void for all trainers of all hosts.
//!
//! A synchronous job's hosts learn that in the step's round. In any other, the host's own trainers decide it.
//!
//! The objector's host sends first parts without gradients, marked as skipped. A shard then refuses the other hosts'
//! first parts, and those take the step back. A host learns that nobody has objected from any answered peek, and adds
//! nothing to its sums before that. So the rows get the bits of a step that all skipped.
//!
//! A *tentative* step is handed over before its trainer knows whether it wants it. The first parts and the peeks go out
//! at once, since they change no row. The step goes on only when all of the host's trainers have confirmed it, and no
//! shard logs a round without every host's last part. If a trainer withdraws the step instead, the host leaves its
//! rounds without a verdict, which takes the step back. That ends the job, since other hosts may have gone on already.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Poll;

use embank_wire::{Error, Result, Time};

use super::Group;
use super::steps::name;
use crate::call::{Outcome, Progress};
use crate::command::{JointStep, Objection, Order, StepVerdict};
use crate::config::{Handle, Mode, Rank};

const CALL_STEP_FIRST: &str = "Under in_backward, step() must follow backward() before the tables are read, flushed, \
                               drained or saved";

#[derive(Default)]
pub(super) struct Verdicts {
    /// The step that awaits its verdict, and how many updates it has for each table.
    open: Option<(u64, Vec<(Handle, u64)>)>,
    was_void: bool,
    tentative: Option<Tentative>,
    /// The trainers that have neither confirmed nor withdrawn their latest step.
    undecided: BTreeSet<Rank>,
    /// Whether a trainer has withdrawn a step, and so ended the job.
    is_withdrawn: bool,
}

/// The open step, if that is tentative.
struct Tentative {
    step: Arc<JointStep>,
    /// Whether a shard has said that no host objects to it.
    is_unopposed: bool,
}

impl Verdicts {
    pub fn note_handover(&mut self, rank: Rank, objection: Objection) {
        self.undecided.extend((objection == Objection::Tentative).then_some(rank));
    }

    /// Notes that the lanes are given a `step`.
    pub fn note_order(&mut self, step: &Arc<JointStep>) {
        let is_tentative = step.objection == Objection::Tentative;
        self.tentative = is_tentative.then(|| Tentative { step: step.clone(), is_unopposed: false });
    }

    /// Names the trainers whose word is all that the open step lacks, if there are any.
    pub fn describe_wait(&self) -> Option<String> {
        self.tentative.as_ref().filter(|it| it.is_unopposed)?;
        let (step, _) = self.open.as_ref()?;
        let who = name("trainer", self.undecided.iter().map(|it| it.0).collect())?;
        Some(format!("step {step} still waits for {who} of this host to call step(). {CALL_STEP_FIRST}"))
    }
}

impl Group {
    /// Settles the step of this `number`, which has these `updates`, as far as the host can.
    pub(super) fn judge(&mut self, number: u64, step: &mut JointStep, updates: Vec<(Handle, u64)>) {
        // A step is accepted only once the lanes are done with the last.
        assert!(self.verdicts.open.is_none(), "the last step has had its verdict");
        let is_in_rounds = self.config.mode() == Mode::Synchronous
            && !self.terms.has_left
            && self.steps.check_open().is_ok();
        self.verdicts.open = Some((number, updates));
        let has_others = self.config.mode() == Mode::Synchronous
            && self.config.job.as_ref().is_some_and(|it| it.hosts > 1);
        let is_void = match step.objection {
            Objection::None => Some(false),
            Objection::Possible | Objection::Tentative if is_in_rounds => None,
            // A host that has left its rounds cannot hear whether another has objected.
            Objection::Possible => Some(has_others),
            Objection::Tentative | Objection::Raised => Some(true),
        };
        if is_void == Some(true) {
            (step.parts, step.tables) = Default::default();
        }
        is_void.into_iter().for_each(|is_void| self.handle_verdict(number, is_void));
        // In windows all hosts know the verdict already, and a void step is simply one without gradients.
        if !is_in_rounds || step.window.is_some() {
            step.objection = Objection::None;
        }
    }

    pub(super) fn handle_verdict(&mut self, step: u64, is_void: bool) {
        if let Some((_, updates)) = self.verdicts.open.take_if(|open| open.0 == step) {
            if is_void {
                updates.into_iter().for_each(|(table, count)| self.tables.take_back(table, count));
            }
            (self.verdicts.was_void, self.verdicts.tentative, self.has_news) = (is_void, None, true);
        }
    }

    /// Refuses a handover that would wait for the trainer's own word, or for a round that the host does not have.
    pub(super) fn check_tentative(&self, rank: Rank, objection: Objection) -> Result<()> {
        if self.verdicts.undecided.contains(&rank) {
            Err(Error::Invalid(format!("trainer {rank} has yet to confirm its last step. {CALL_STEP_FIRST}")))
        } else if objection == Objection::Tentative && self.config.mode() != Mode::Synchronous {
            Err(Error::Invalid("only a synchronous job of several hosts has tentative steps".into()))
        } else {
            Ok(())
        }
    }

    pub(super) fn confirm(&mut self, rank: Rank) {
        self.verdicts.undecided.remove(&rank);
        self.go_if_confirmed();
    }

    /// Ends the job if the trainer has a tentative step that it has not confirmed.
    pub(super) fn withdraw(&mut self, now: Time, rank: Rank) {
        if self.verdicts.undecided.remove(&rank) {
            (self.verdicts.tentative, self.verdicts.is_withdrawn) = (None, true);
            let step = self.steps.current(rank) - 1;
            let why = format!(
                "trainer {rank} withdrew step {step}, which in_backward had handed over. Call step() right after \
                 backward(), or turn in_backward off"
            );
            self.end_job(now, why);
            self.out.send(Order::LeaveNow);
            // The rows that were gathered for the next step show this one.
            self.tables.handles().into_iter().for_each(|table| self.abandon_fetches(table));
        }
    }

    pub(super) fn handle_unopposed(&mut self, step: u64) {
        let Verdicts { open, tentative, .. } = &mut self.verdicts;
        if let Some(tentative) = tentative.as_mut().filter(|_| open.as_ref().is_some_and(|it| it.0 == step)) {
            tentative.is_unopposed = true;
            self.go_if_confirmed();
        }
    }

    fn go_if_confirmed(&mut self) {
        let Verdicts { open: Some((number, _)), tentative, undecided, .. } = &mut self.verdicts else {
            return;
        };
        let (number, confirmed) = (*number, tentative.take_if(|it| it.is_unopposed && undecided.is_empty()));
        // A lane that has left the rounds meanwhile has fixed another verdict, and reports that.
        if confirmed.is_some_and(|it| it.step.heard_verdict.set(StepVerdict::Go).is_ok()) {
            self.handle_verdict(number, false);
            self.out.send(Order::Judged);
        }
    }

    pub(super) fn await_verdict(&self, rank: Rank, progress: &mut Progress) -> Poll<Result<Outcome>> {
        if self.steps.is_waiting(rank) {
            return Poll::Pending;
        } else if self.verdicts.open.is_some() {
            *progress = Progress::Judging;
            return Poll::Pending;
        } else if self.verdicts.is_withdrawn {
            self.steps.check_open()?;
        }
        Poll::Ready(Ok(Outcome::Verdict { is_void: self.verdicts.was_void }))
    }
}
