//! A change of the job's members, which is a flush. `docs/internals/members.md` says why that is enough.
//!
//! The host leaves its rounds as soon as one trainer asks. Each trainer may then hand over the step that it is in, which
//! is applied without the other hosts. Once all have asked, and all is acknowledged, the next term begins.
//!
//! A term of one host still has rounds, since a host of an earlier term may yet flush. A step with no verdict yet goes
//! again as an empty push. Under torchft the rows get a step only after `should_commit()`. If that differs between
//! hosts, those that failed copy the dense weights from one that committed, and the rows lack their share of that step.

use std::sync::Arc;
use std::task::Poll;

use embank_planted::planted;
use embank_rows::ShardId;
use embank_wire::{Absence, Error, Result, Time};

use super::Group;
use super::steps::name;
use crate::call::Progress;
use crate::command::{Order, Ticket};
use crate::config::{HostConfig, JobSpec, Rank, Term};

pub(super) struct Terms {
    /// Whether the host has left the rounds of its term.
    pub has_left: bool,
    trainers: Vec<Trainer>,
    /// The flush that ends the term, once every trainer waits for the next.
    pub flush: Option<Ticket>,
}

#[derive(Clone, Default)]
struct Trainer {
    /// The term that its pending call asks for.
    awaits: Option<Term>,
    /// Whether it has handed over a step since the host left its rounds.
    has_taken_last_step: bool,
}

impl Terms {
    pub fn new(trainers: u32) -> Self {
        Self { has_left: false, trainers: vec![Trainer::default(); trainers as usize], flush: None }
    }

    pub fn note_handover(&mut self, rank: Rank) {
        self.trainers[rank.0 as usize].has_taken_last_step = self.has_left;
    }

    /// A trainer that leaves the rounds knows that they are over, and may have taken its last step before it did.
    pub fn allow_step(&mut self, rank: Rank) {
        self.trainers[rank.0 as usize].has_taken_last_step = false;
    }

    /// Whether a trainer waits for the next term, and so hands nothing over.
    pub fn is_regrouping(&self, rank: Rank) -> bool {
        self.trainers[rank.0 as usize].awaits.is_some()
    }

    /// Names the trainers that have yet to ask for the next term.
    pub fn describe_wait(&self) -> String {
        let late = (0..).zip(&self.trainers).filter(|(_, it)| it.awaits.is_none()).map(|(rank, _)| rank);
        name("trainer", late.collect()).map_or(String::new(), |who| {
            format!("the new term still waits for {who} of this host. Every trainer must call regroup()")
        })
    }
}

impl Group {
    /// Stops waiting for the other hosts. What the open rounds have of this one is sent again as plain pushes.
    pub(super) fn leave_rounds(&mut self) {
        if self.config.job.is_some() && !std::mem::replace(&mut self.terms.has_left, true) {
            self.out.send(Order::LeaveNow);
            self.has_news = true;
        }
    }

    /// Fails a lookup, or a step beyond the trainer's last, while the host is between two terms.
    pub(super) fn check_term(&self, rank: Rank, is_step: bool) -> Result<()> {
        let may_step = is_step && !self.terms.trainers[rank.0 as usize].has_taken_last_step;
        if !self.terms.has_left || may_step || self.steps.check_open().is_err() {
            return Ok(());
        }
        let detail =
            "this host has stopped waiting for the job's other hosts: regroup the job, or close it".into();
        Err(Error::HostMissing(Absence { hosts: Vec::new(), shards: Vec::new(), detail }))
    }

    pub(super) fn regroup(
        &mut self,
        now: Time,
        rank: Rank,
        term: Term,
        progress: &mut Progress,
    ) -> Poll<Result<()>> {
        let job = self.config.job.as_ref().ok_or(Error::Invalid("only a job can regroup".into()))?;
        // Another trainer's call has begun the term, or this one is repeated.
        if job.term() == term && (matches!(progress, Progress::Regrouping) || !self.terms.has_left) {
            return Poll::Ready(Ok(()));
        }
        let next = job.next(term)?;
        self.steps.check_present(rank)?;
        self.tables.take_lost(rank, &self.tables.handles()).map_or(Ok(()), Err)?;
        self.steps.check_open()?;
        if let Progress::NotBegun = progress {
            self.check_next_term(rank, &next)?;
            (self.terms.trainers[rank.0 as usize].awaits, *progress) = (Some(term), Progress::Regrouping);
            self.leave_rounds();
            self.take_step_if_due(now);
        }
        if self.terms.trainers.iter().any(|it| it.awaits.is_none()) {
            return Poll::Pending;
        }
        let flush = *self.terms.flush.get_or_insert_with(|| {
            let ticket = self.out.ticket();
            self.unfinished.insert(ticket, (0..self.config.shards).map(ShardId).collect());
            self.out.send(Order::Flush { ticket, tables: self.tables.handles() });
            ticket
        });
        let is_flushed = self.unfinished[&flush].is_empty();
        planted!(Bug::TermEndsUnflushed, let is_flushed = true);
        if !is_flushed {
            return Poll::Pending;
        }
        self.unfinished.remove(&flush);
        self.begin_term(next);
        Poll::Ready(Ok(()))
    }

    /// Notes that a trainer's call no longer waits for the next term.
    pub(super) fn end_regroup(&mut self, rank: Rank) {
        if self.terms.trainers[rank.0 as usize].awaits.take().is_some()
            && let Some(flush) = self.terms.flush.take()
        {
            self.unfinished.remove(&flush);
            self.out.send(Order::Cancel(flush));
        }
    }

    fn check_next_term(&self, rank: Rank, next: &JobSpec) -> Result<()> {
        self.tables.check_room(&HostConfig { job: Some(next.clone()), ..self.config.clone() })?;
        let term = next.term();
        let mut asked = (0..).zip(&self.terms.trainers).filter_map(|(other, it)| Some((other, it.awaits?)));
        match asked.find(|&(_, theirs)| theirs != term) {
            Some((other, theirs)) => Err(Error::Invalid(format!(
                "trainer {rank} regroups with {term}, but trainer {other} of the same host with {theirs}"
            ))),
            None => Ok(()),
        }
    }

    /// The host starts on the term like a new one, except that it keeps its connections, writers and generations.
    fn begin_term(&mut self, job: JobSpec) {
        self.config.job = Some(job);
        self.forget_batches(&self.tables.handles());
        self.steps.begin_term(&self.config);
        self.generations.begin_term();
        self.absences.begin_term();
        self.windows.begin_term();
        self.terms = Terms::new(self.config.trainers());
        let tables = self.tables.begin_term(&self.config);
        self.out.send(Order::Regroup { config: Arc::new(self.config.clone()), tables });
        self.has_news = true;
    }
}
