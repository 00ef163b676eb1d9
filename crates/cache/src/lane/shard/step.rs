//! One shard's step, from top to bottom. In a synchronous job:
//!
//! 1. [`Shard::prepare`], while the model computes: plan the step, and write the next one's rows to the trainers' arenas.
//! 2. [`Shard::begin_step`], which the trainers wait for: push the urgent rows, and peek. It changes no entry for good,
//!    so the step can be taken back if another host objects to it.
//! 3. [`Shard::finish_step`], while the model computes again: record the step, push all else, and read ahead.
//!
//! Each shard begins as soon as its own last round is over, which keeps the links busy while the others' are replicated.
//! Once the round's peek is answered, `step()` does not wait for that: the step is queued. A lookup that was not
//! announced is read after the host's last round, and lacks nothing. A free-running host reads its urgent rows just
//! before their step. [`super::windows`] has both halves of a step in windows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use embank_planted::planted;
use embank_wire::{Error, Lost, Part, Rates, ReadKind, TableSet, Time};

use super::{Shard, claims};
use crate::batch::BatchId;
use crate::command::{JointStep, Objection, Report, StepVerdict};
use crate::config::Mode;
use crate::date::Date;
use crate::lane::asking::{Occasion, Wanted};
use crate::lane::blocks::sort_by_table;
use crate::lane::cohorts::{Cohort, CohortId};
use crate::lane::common::Common;
use crate::lane::directory::Slot;
use crate::lane::encoding::Taken;
use crate::lane::joint::Joint;
use crate::lane::lookups::{self, Filled};
use crate::lane::policy::forecast::ExpectedPushes;
use crate::lane::policy::{Plan, leased, solo};
use crate::lane::values::Buffer;
use crate::lane::values::kernels::{Summands, hold};
use crate::lane::writing::{self, Round};
use crate::stream::{Fate, Outgoing, Receipt};

/// How long a solo step waits for news, before it does without its copies.
const NEWS_PATIENCE: Duration = Duration::from_secs(1);
/// How long after its beginning the second half of a step waits for the trainers to take their next rows. If it began at once, it
/// would keep the cores on which they are about to wake, and share the link with their dense gradients.
const RIGHT_OF_WAY: Duration = Duration::from_millis(40);
/// The same where the trainers have had to wait for the last round, so that its links have no time to spare, and where there
/// are no rounds. `journal/design/lanes.md` has the runs.
const SHORT_RIGHT_OF_WAY: Duration = Duration::from_millis(4);

/// A step as all of a lane's shards see it.
pub(crate) struct Step {
    pub joint: Arc<JointStep>,
    pub number: u64,
    /// The packs that it has gradients for.
    pub cohort: Arc<Cohort>,
    /// The other cohorts that end with it: those that have only such packs, and the rest.
    pub replaced: Vec<CohortId>,
    pub finished: Vec<CohortId>,
    /// The cohorts whose rows are now to be read, in order of the step that will use them.
    pub announced: Vec<(u64, Arc<Cohort>)>,
    pub rates: Rates,
    /// The tables that it has gradients for, of at least one row.
    pub tables: TableSet,
    /// Whether the job had ended before it was complete.
    pub is_after_leaving: bool,
}

/// A step that is begun and not finished.
pub(crate) struct Stepping {
    step: Arc<Step>,
    joint: Joint,
    plan: Plan,
    /// When its updates were made.
    date: Date,
    /// Whether it is taken without its gradients.
    is_skipped: bool,
    /// What the rows in a synchronous step's first part had held, and what has become of that part. Until the step is
    /// recorded, both can be undone.
    taken: Option<Taken>,
    pub lost: Vec<(Receipt, Fate)>,
    /// The rows whose leases have ended. It pins them.
    due: Vec<Slot>,
    /// When its second half stops giving way to the trainers.
    goes_on_at: Time,
}

/// What was done ahead for the next step. It holds for as long as the shard has had so many `changes`.
pub(crate) struct Prepared {
    changes: u64,
    plan: Option<(CohortId, Plan)>,
    filled: Vec<(BatchId, Filled)>,
}

/// Work that no trainer waits for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Chore {
    Finish,
    Prepare,
}

impl Step {
    fn verdict(&self) -> Option<StepVerdict> {
        self.joint.verdict()
    }

    /// Fixes the verdict unless some lane has, and returns the one that holds.
    fn decide(&self, lane: &mut Common, verdict: StepVerdict) -> StepVerdict {
        if self.verdict().is_none() && self.joint.heard_verdict.set(verdict).is_ok() {
            lane.reports
                .add_for_lane(Report::Verdict { step: self.number, is_void: verdict != StepVerdict::Go });
        }
        self.verdict().expect("it was just fixed")
    }
}

impl Stepping {
    pub fn is_unrecorded(&self) -> bool {
        self.taken.is_some()
    }

    pub fn pinned(&self) -> impl Iterator<Item = Slot> {
        self.joint.rows.iter().map(|row| row.slot).chain(self.due.iter().copied())
    }

    pub fn taken_rows(&self) -> usize {
        self.taken.as_ref().map_or(0, |taken| taken.held.len())
    }

    pub fn taken_buffers(&mut self) -> impl Iterator<Item = &mut Buffer> {
        self.taken.iter_mut().flat_map(|taken| &mut taken.held).map(|it| &mut it.2)
    }
}

/// The round of a step with gradients for this `joint`, made at this `date`.
fn round<'a>(step: &'a Step, joint: &'a Joint, date: Date, is_skipped: bool) -> Round<'a> {
    let summands =
        if is_skipped { Summands::default() } else { Summands::new(&step.joint, &joint.sources, date) };
    let rates = (!is_skipped).then_some(&step.rates);
    Round { summands, rates, steps_to_drain: step.joint.steps_to_drain, is_skipped }
}

impl Shard {
    /// Takes a step, which it begins once it can.
    pub fn queue_step(&mut self, lane: &mut Common, step: &Arc<Step>) {
        self.stream.pushes.ask_who_is_missing(false);
        if lane.config.job.is_some() || step.joint.touches(self.id) {
            self.queued = Some(step.clone());
            self.has_time = self.mode == Mode::Synchronous && self.is_ready_for_step();
            lane.unfinished_shards += 1;
            return;
        }
        claims::begin_step(lane, self, &step.joint);
        self.watermark.note_step(&step.joint);
        self.watermark.note_training(&step.tables);
        self.watermark.finish_calls_of(&step.joint);
        for &cohort in step.replaced.iter().chain(&step.finished).chain([&step.cohort.id]) {
            self.release(lane, cohort);
        }
    }

    /// The step that a lookup is for which is ordered now, and its rows if they have been written to the pack's early buffer.
    pub fn begin_lookup(&mut self, early: Option<BatchId>) -> (u64, Option<Filled>) {
        let filled = early.zip(self.prepared.as_mut()).and_then(|(pack, prepared)| {
            Some(prepared.filled.swap_remove(prepared.filled.iter().position(|it| it.0 == pack)?).1)
        });
        (self.step + self.queued.as_ref().map_or(0, |it| it.joint.steps()), filled)
    }

    pub fn has_queued_step(&self) -> bool {
        self.queued.is_some()
    }

    pub fn is_step_unrecorded(&self) -> bool {
        self.stepping.as_ref().is_some_and(Stepping::is_unrecorded)
    }

    /// The chore that it has now.
    pub fn chore(&self, lane: &Common) -> Option<Chore> {
        match &self.stepping {
            Some(stepping) => {
                let is_due = !self.is_peeking() && stepping.step.verdict().is_some();
                (is_due && self.gives_way_until(lane).is_none()).then_some(Chore::Finish)
            }
            None => {
                let is_prepared = self.prepared.as_ref().is_some_and(|it| it.changes == self.changes);
                let is_due = self.mode == Mode::Synchronous && self.queued.is_none() && !is_prepared;
                let has_rows = || self.joints.iter().any(|joint| !joint.rows.is_empty());
                (is_due && self.lookups.is_empty() && self.is_ready_for_step() && has_rows())
                    .then_some(Chore::Prepare)
            }
        }
    }

    /// Until when the second half of the step gives way to the trainers, unless they need it.
    pub(super) fn gives_way_until(&self, lane: &Common) -> Option<Time> {
        let until = self.stepping.as_ref()?.goes_on_at;
        let is_needed = !self.reads.is_empty() || (!self.lookups.is_empty() && !self.is_peeking());
        (lane.are_trainers_waiting && lane.now < until && !is_needed).then_some(until)
    }

    /// Plans the next step if its packs are known, and writes the rows of the step after it as far as they have come.
    pub fn prepare(&mut self, lane: &mut Common) {
        let (mut joints, mut plan) = (self.joints.of_step(self.step), None);
        if self.windows.is_none()
            && let (Some(joint), None) = (joints.next(), joints.next())
        {
            plan = Some((joint.cohort.id, self.plan(lane, Some(joint), self.step)));
        }
        drop(joints);
        let filled = lookups::fill_early(lane, self);
        self.prepared = Some(Prepared { changes: self.changes, plan, filled });
    }

    /// Does the first half of a step, if one is due: all that the next step's lookups need, and nothing else. Returns
    /// whether it did.
    pub fn begin_step(&mut self, lane: &mut Common) -> bool {
        let is_due = match self.mode {
            // An open round's hosts may still have to agree on the claims that it was sent under.
            Mode::Synchronous => {
                match self.queued.as_ref().is_some_and(|it| it.joint.is_drain || !it.joint.claims.is_empty())
                {
                    true => self.is_round_over(),
                    false => self.is_ready_for_step(),
                }
            }
            Mode::Solo => !self.await_news(lane),
            Mode::FreeRunning => true,
        };
        let Some(step) = self.queued.take_if(|_| is_due) else { return false };
        self.note_closed_rounds();
        self.watermark.note_step(&step.joint);
        self.drop_spoiled_copies(lane);
        if self.mode != Mode::Synchronous {
            // A host that has left its rounds can hear no verdict.
            step.decide(lane, StepVerdict::Abandoned);
            // A push has the date of its oldest update, which must not be taken for that of this step's.
            let may_expire =
                self.watermark.holds_any() && self.news.trained_limits(&lane.tables).heartbeat.is_some();
            if may_expire && self.flush_timer.is_overdue(lane.now) {
                self.push_old_gradients(lane);
            }
        }
        writing::stop_merging_rowless(lane, self);
        if !self.watermark.holds_any() {
            self.flush_timer.skip_to(lane.now);
        }
        claims::begin_step(lane, self, &step.joint);
        let date = self.watermark.first_date_from(step.joint.calls.on(self.id).start);
        assert!(date.is_some() || !step.joint.touches(self.id), "a call is dated until its step is over");
        planted!(Bug::DatesStepWhenTaken, let date = None);
        let date = date.unwrap_or(Date { position: self.stream.seen.position, time: lane.now.into() });
        let joint = self.joints.take(step.cohort.id).unwrap_or_else(|| {
            self.changes += 1;
            Joint::new(&step.cohort, self.id, lane, &mut self.share)
        });
        step.replaced.iter().for_each(|&cohort| self.release(lane, cohort));
        let (plan, taken, lost, due) = Default::default();
        let goes_on_at = lane.now + if self.has_time { RIGHT_OF_WAY } else { SHORT_RIGHT_OF_WAY };
        let is_skipped = step.verdict().is_some_and(|verdict| verdict != StepVerdict::Go);
        let mut stepping = Stepping { step, joint, plan, date, is_skipped, taken, lost, due, goes_on_at };
        match self.mode {
            Mode::Solo => self.begin_solo_step(lane, &mut stepping),
            Mode::FreeRunning => self.begin_free_step(lane, &mut stepping),
            Mode::Synchronous if stepping.step.verdict() == Some(StepVerdict::Abandoned) => {
                // Another lane has left the rounds. Skipped parts would make the other hosts skip a step that none objected to.
                (self.queued, self.leaves_at) = (Some(stepping.step), Some(lane.now));
                self.joints.add(stepping.joint);
                self.leave_if_due(lane, false);
                return self.begin_step(lane);
            }
            Mode::Synchronous if stepping.step.joint.is_drain => {
                let round = round(&stepping.step, &stepping.joint, date, false);
                self.drain(lane, round, stepping.step.joint.steps() as u32);
                (self.prepared, stepping.goes_on_at) = (None, lane.now);
            }
            Mode::Synchronous if let Some(window) = &stepping.step.joint.window => {
                self.begin_window_step(window, lane.config.shards)
            }
            Mode::Synchronous => {
                let prepared = self.prepared.take().filter(|it| it.changes == self.changes && !is_skipped);
                let plan = prepared.and_then(|it| it.plan).filter(|it| it.0 == stepping.joint.cohort.id);
                let gradients = (!is_skipped).then_some(&stepping.joint);
                stepping.plan = plan.map_or_else(|| self.plan(lane, gradients, self.step), |it| it.1);
                self.step += 1;
                let part = self.make_first_part(lane, &mut stepping);
                self.stream.pushes.add(part);
                self.peek(lane, stepping.step.verdict().is_none() && !lane.awaits_verdict);
            }
        }
        (self.stepping, self.owes_ready) = (Some(stepping), true);
        true
    }

    /// Renews news that is too old for the queued step to use its copies, so that a pause changes none of its bits.
    /// Returns whether the step has to wait. Only the first step of an outage does.
    fn await_news(&mut self, lane: &mut Common) -> bool {
        let needs_news = |step: &Arc<Step>| {
            !self.news.vouches_for_copies(lane.now, lane.config.cache.max_read_delay)
                && step.joint.touches(self.id)
                && step
                    .joint
                    .tables
                    .iter()
                    .any(|it| it.table.can_step_copies() && it.table.updates_show_copies())
        };
        if self.news.as_of.is_none() || !self.queued.as_ref().is_some_and(needs_news) {
            self.awaits_news_until = None;
        } else if self.stream.reads.is_done(self.news_read) && self.awaits_news_until.take().is_none() {
            let mut wanted = Wanted::new(self.step, self);
            wanted.add_news(self);
            wanted.ask(Occasion::Announcement, lane, self);
            self.awaits_news_until = Some(lane.now + NEWS_PATIENCE);
        }
        self.awaits_news_until.take_if(|until| *until <= lane.now);
        self.awaits_news_until.is_some()
    }

    /// Takes a shard's word that no host has objected to the step that is under way.
    pub(super) fn hear_of_no_objection(&mut self, lane: &mut Common) {
        let Some(Stepping { step, .. }) = &self.stepping else { return };
        if step.joint.objection != Objection::Tentative {
            step.decide(lane, StepVerdict::Go);
        } else if !step.joint.is_unopposed.swap(true, Relaxed) {
            lane.reports.add_for_lane(Report::Unopposed { step: step.number });
        }
    }

    /// Takes a `verdict` on the step that is under way, and returns whether it is the one that holds.
    pub(super) fn hear_verdict(&mut self, lane: &mut Common, verdict: StepVerdict) -> bool {
        let step = self
            .stepping
            .as_ref()
            .map(|it| &it.step)
            .or(self.queued.as_ref().filter(|_| verdict == StepVerdict::Abandoned));
        step.is_some_and(|step| {
            let is_void = |it| it != StepVerdict::Go;
            is_void(step.decide(lane, verdict)) == is_void(verdict)
        })
    }

    /// Takes the step back if it has turned out to be void, and takes it again without gradients.
    pub fn heed_verdict(&mut self, lane: &mut Common) {
        let verdict = self.stepping.as_ref().filter(|it| !it.is_skipped).and_then(|it| it.step.verdict());
        let Some(mut stepping) = self.stepping.take_if(|_| verdict.is_some_and(|it| it != StepVerdict::Go))
        else {
            return;
        };
        stepping.taken.take().expect("a step is recorded only after its verdict").put_back(lane, self);
        (stepping.is_skipped, stepping.lost) = (true, Vec::new());
        self.cancel_reads(lane, |_, question| matches!(question.kind, ReadKind::Peek { .. }));
        stepping.plan = self.plan(lane, None, self.step - 1);
        let is_abandoned = verdict == Some(StepVerdict::Abandoned);
        if is_abandoned {
            // The shard may have staged the earlier part, so no other rows may have its sequence number.
            stepping.plan.last.append(&mut stepping.plan.first);
            sort_by_table(&mut stepping.plan.last, |row| row.table);
            self.leaves_at = Some(lane.now);
        }
        let part = self.make_first_part(lane, &mut stepping);
        self.stream.pushes.replace_first_part(part);
        if !is_abandoned {
            self.peek(lane, false);
        }
        self.stepping = Some(stepping);
    }

    /// The second half: the other rows' gradients, and the reads for later steps.
    pub fn finish_step(&mut self, lane: &mut Common) {
        let Some(mut stepping) = self.stepping.take() else { return };
        if let Some(taken) = stepping.taken.take() {
            self.record_leases(lane, &mut stepping);
            taken.release(lane, self);
            stepping.lost.drain(..).for_each(|(receipt, fate)| writing::settle(lane, self, receipt, &fate));
        }
        let Stepping { step, joint, mut plan, date, is_skipped, due, .. } = stepping;
        let round = round(&step, &joint, date, is_skipped);
        let none = TableSet::default();
        self.watermark.note_training(if is_skipped { &none } else { &step.tables });
        match self.mode {
            Mode::Solo => {
                solo::plan_cold_rows(&mut plan, lane, &self.news, self.step - 1);
                hold::<true>(lane, &mut self.watermark, &plan.held, round.summands, self.step);
                sort_by_table(&mut plan.last, |row| row.table);
                writing::push_plainly(lane, self, round.summands, plan.last);
            }
            Mode::FreeRunning => {
                hold::<false>(lane, &mut self.watermark, &plan.held, round.summands, self.step)
            }
            Mode::Synchronous if step.joint.is_drain => {}
            Mode::Synchronous if self.windows.is_some() => {
                self.finish_window_step(lane, &step, &joint, round)
            }
            Mode::Synchronous => {
                hold::<false>(lane, &mut self.watermark, &plan.held, round.summands, self.step);
                let last = plan.take_last(&mut lane.spare);
                writing::push_part(lane, self, round, last, Part::Last);
            }
        }
        self.watermark.finish_calls_of(&step.joint);
        if self.windows.is_none() {
            self.read_ahead(lane, &step);
            if self.mode == Mode::Synchronous && !step.joint.is_drain {
                self.expected = ExpectedPushes::announce(lane, self);
            }
        }
        if !is_skipped {
            self.count_rows(lane, &joint);
        }
        step.finished.iter().for_each(|&cohort| self.release(lane, cohort));
        joint.release(lane, &mut self.share);
        lane.unpin_all(&mut self.share, &due, |&slot| slot);
        if self.flush_deadline().is_some() {
            self.push_old_gradients(lane);
        }
        self.changes += 1;
        lane.unfinished_shards -= 1;
    }

    /// Has requests say whether the host may hold gradients, which a primary cannot know that has seen none of its parts.
    pub(super) fn note_closed_rounds(&mut self) {
        let is_synchronous = self.mode == Mode::Synchronous;
        if !is_synchronous || (self.stepping.is_none() && self.stream.pushes.pending().len() == 0) {
            self.watermark.note_closed_rounds(is_synchronous);
        }
    }

    /// Nothing is ever more than one round ahead, so a read that is asked again finds the same rows.
    pub(super) fn is_round_over(&self) -> bool {
        planted!(Bug::TurnIgnoresReads if self.windows.is_some(), return self.stream.pushes.pending().len() == 0);
        self.stream.pushes.pending().len() == 0
            && self.stream.reads.pending().all(|it| it.kind == ReadKind::Plain)
    }

    /// Plans a synchronous `step` with gradients for a `joint`, or with none.
    fn plan(&self, lane: &mut Common, joint: Option<&Joint>, step: u64) -> Plan {
        self.expected.settle(lane, step);
        let breaks_forecast = joint.is_some_and(|joint| self.expected.is_broken_by(lane, joint));
        Plan { breaks_forecast, ..leased::plan(lane, self, joint.map_or(&[], |it| &it.rows), step) }
    }

    fn make_first_part(&mut self, lane: &mut Common, stepping: &mut Stepping) -> Outgoing {
        let round = round(&stepping.step, &stepping.joint, stepping.date, stepping.is_skipped);
        let (part, taken) = writing::first_part(lane, self, round, &mut stepping.plan);
        stepping.taken = Some(taken);
        part
    }

    /// Asks for the rows that the parked answers have deferred. It asks even for none if it `needs_verdict`, or has rows
    /// that are good only if no forecast is broken.
    fn peek(&mut self, lane: &mut Common, needs_verdict: bool) {
        let mut wanted = Wanted::new(self.step, self);
        for arrived in &self.parked {
            wanted.add_lacking(lane, &arrived.deferred, |&slot| slot, None);
        }
        if needs_verdict || self.parked.iter().any(|arrived| arrived.has_exact_rows) {
            wanted.insist();
        }
        self.has_peeked = wanted.ask(Occasion::Peek, lane, self);
        if self.has_peeked {
            (self.peek, lane.awaits_verdict) = (self.stream.reads.last_number(), true);
        }
    }

    fn begin_solo_step(&mut self, lane: &mut Common, stepping: &mut Stepping) {
        let rows = if stepping.is_skipped { &[][..] } else { &stepping.joint.rows };
        stepping.plan = solo::plan_hot_rows(lane, &self.news, rows, self.step);
        self.step += stepping.step.joint.steps();
        let summands = round(&stepping.step, &stepping.joint, stepping.date, stepping.is_skipped).summands;
        hold::<true>(
            lane,
            &mut self.watermark,
            &std::mem::take(&mut stepping.plan.held),
            summands,
            self.step,
        );
    }

    /// Its one part goes before the peek, which would otherwise lack this host's own gradients.
    fn begin_free_step(&mut self, lane: &mut Common, stepping: &mut Stepping) {
        let old = self.sweep(lane.now);
        leased::make_due(lane, self, &old, self.step);
        stepping.plan = leased::plan(lane, self, &stepping.joint.rows, self.step);
        stepping.due = leased::record(lane, self, &stepping.plan, self.step);
        self.step += 1;
        let round = round(&stepping.step, &stepping.joint, stepping.date, false);
        writing::push_part(lane, self, round, std::mem::take(&mut stepping.plan.last), Part::Free);
        self.peek(lane, false);
        std::mem::take(&mut self.parked).into_iter().for_each(|arrived| arrived.install(lane, self));
    }

    /// Notes in the entries that a synchronous step is taken as planned, and gives them the rows for the next.
    fn record_leases(&mut self, lane: &mut Common, stepping: &mut Stepping) {
        std::mem::take(&mut self.expected).release(lane, &mut self.share);
        stepping.due = leased::record(lane, self, &stepping.plan, self.step - 1);
        std::mem::take(&mut self.parked).into_iter().for_each(|arrived| arrived.install(lane, self));
    }

    /// Reads what is announced with a `step`, and what could not be read when it was announced.
    fn read_ahead(&mut self, lane: &mut Common, step: &Step) {
        let unread = self.joints.of_step(self.step).filter(|it| it.has_unread_rows);
        let unread = Vec::from_iter(unread.map(|it| it.cohort.clone()));
        if !unread.is_empty() {
            self.prefetch(lane, self.step, unread.iter());
        }
        for of_step in step.announced.chunk_by(|a, b| a.0 == b.0) {
            self.prefetch(lane, of_step[0].0, of_step.iter().map(|it| &it.1));
        }
    }

    /// Counts the rows that a step had gradients for. Those of a table that has failed meanwhile are lost.
    fn count_rows(&self, lane: &mut Common, joint: &Joint) {
        for rows in joint.rows.chunk_by(|a, b| a.table == b.table) {
            if lane.tables[rows[0].table].is_forgotten {
                // The group knows why.
                let refused = rows.iter().map(|row| u64::from(row.updates)).sum();
                let lost = Lost { refused, unknown: 0, reason: Error::Closed.into() };
                lane.reports.add(self.id, Report::Lost(rows[0].table, lost));
            } else {
                lane.reports.counts(rows[0].table).host_rows.add(rows.len() as u64);
            }
        }
    }
}
