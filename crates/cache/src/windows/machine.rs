//! The order of a trainer's calls on its way into windows, through them and out again.
//!
//! ```text
//!          a vote                                  a flag, a longer stride or drain()
//! Outside --------> Draining -> Settling -> Opening -> Inside --------> Closing
//!    ^                 ^           |                                       |
//!    +-----------------|-----------+                                       |
//!                      +---------------------------------------------------+
//! ```
//!
//! Every decision follows from the trainers' calls and from the summed flags, so all trainers take the same path at the
//! same step, whatever their timing. The state changes only when a task has succeeded, so a failed one can be repeated.

use std::sync::Arc;

use embank_planted::planted;
use embank_rows::{Batch, ShardId, Version, mix};
use embank_wire::{Cause, Error, Result, Stride, TableInfo};

use super::announced::Announced;
use super::hot::HotCopies;
use super::readiness::Readiness;
use super::step::WindowStep;
use super::tables::{JobTables, why_never_trained};
use super::task::{Purpose, Task, TrainerCall};
use super::vote::{Flags, WhyOut};
use crate::call::{Control, Gradients, Outcome};
use crate::command::Objection;
use crate::config::{CacheConfig, Handle, JobSpec, Rank};

/// How a job enters windows. All of its trainers give the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WindowOptions {
    // Off by default. Gain: the job is in windows from its second step, and not from its 512th. Why off: a young table's
    // rows change too fast for that, which harms the model. Turn on: in tests, and to time windows in a short run.
    // Journal: journal/design/hot-rows.md.
    /// Whether the job ignores its tables' ages, its lag and its past announcements, and votes in every step outside windows.
    pub skips_ramp: bool,
}

/// What a trainer has done in windows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WindowStats {
    /// The present stride, if the job is in windows.
    pub stride: Option<Stride>,
    /// How many of the trainer's own steps it has taken in windows.
    pub steps_in_windows: u64,
    /// How many rows are hot now.
    pub hot_rows: u64,
    /// The [lag](embank_wire::Lag) of its latest stay in windows, in percent of what is allowed.
    pub lag_percent: u64,
    /// How often the job has entered windows.
    pub entries: u64,
    /// The length of all buffers that it has summed.
    pub floats_summed: u64,
    /// Why the job last left windows or stayed out.
    pub why_out: Option<WhyOut>,
}

/// One trainer's side of a job that may train in windows. It does no I/O: its driver asks for the [next](Self::next)
/// task until there is none, before each lookup, in each step and before each drain.
pub struct Windows {
    job: JobSpec,
    rank: Rank,
    shards: u32,
    phase: Phase,
    /// The number of the job's next step, and how many of the trainer's own it has taken, which leaves out empty ones.
    step: u64,
    taken: u64,
    empty_steps: u64,
    tables: JobTables,
    announced: Announced,
    readiness: Readiness,
    hot: HotCopies,
    /// Whether the hot rows have taken every step since the job entered windows.
    has_moves: bool,
    /// The step in which the trainer last took hot rows, since the job entered windows.
    hot_rows_taken_in: Option<u64>,
    /// For each table, whether the last vote has found it to be trained.
    is_trained: Vec<bool>,
    open: Option<OpenStep>,
    /// What the call that was last given out is for.
    asked: Option<Asked>,
    /// The buffer for the next all-reduce, which is all zeros.
    buffer: Vec<f32>,
    verdict: Option<bool>,
    stats: WindowStats,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    /// Every step has a round.
    Outside,
    /// The job is about to drain, and then waits for that. Afterwards it enters windows, if it has a stride.
    Draining(Option<Stride>),
    Settling(Option<Stride>),
    /// It has so many empty steps `left`, in which its first two windows are announced.
    Opening {
        stride: Stride,
        left: u64,
    },
    Inside(Stride),
    /// It has so many empty steps `left`, in which the shards get their last moves.
    Closing {
        stride: Stride,
        left: u64,
        then: AfterClosing,
    },
    /// The trainer's own drain must come next.
    Closed,
    /// The job will not use windows again.
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum AfterClosing {
    Drain(Option<Stride>),
    AwaitDrain,
}

/// The trainer's own step, until the cache has accepted it.
struct OpenStep {
    gradients: Vec<Gradients>,
    objection: Objection,
    has_ages: bool,
    /// Whether its buffer has been given out. Other trainers may have it from then on, so the step must not change.
    is_offered: bool,
    decision: Option<Decision>,
}

/// What all trainers have learned from a step's all-reduce.
#[derive(Clone, Copy)]
struct Decision {
    is_void: bool,
    /// The stride of the steps after it, if they are in windows.
    stride: Option<Stride>,
}

#[derive(Clone, Copy)]
enum Asked {
    Announcement(usize),
    HotRows,
    Ages,
    OwnStep,
    /// The present phase's own call.
    Passage,
}

impl Windows {
    /// How far ahead a job announces its batches if it never uses windows.
    pub const USUAL_STEPS_AHEAD: u32 = 2;

    /// Why a job of these `tables` can never use windows, if it cannot. It then needs none of this.
    pub fn why_never(job: &JobSpec, tables: &[TableInfo]) -> Option<WhyOut> {
        if !has_fixed_rounds(job) {
            return Some(WhyOut::NoRounds);
        }
        let reasons = tables.iter().map(why_never_trained).collect::<Option<Vec<_>>>()?;
        Some(reasons.into_iter().find(|&it| it != WhyOut::NoStride).unwrap_or(WhyOut::NoStride))
    }

    /// For the trainer of this `rank` in a job that has taken no step yet, on a cluster of so many `shards`.
    pub fn new(job: &JobSpec, rank: Rank, shards: u32, cache: CacheConfig, options: WindowOptions) -> Self {
        let has_rounds = has_fixed_rounds(job);
        let why_out = Some(if has_rounds { WhyOut::NoVoteYet } else { WhyOut::NoRounds });
        Self {
            job: job.clone(),
            rank,
            shards,
            phase: if has_rounds { Phase::Outside } else { Phase::Over },
            step: job.first_step.0,
            taken: 0,
            empty_steps: 0,
            tables: JobTables::default(),
            announced: Announced::new(cache.bytes),
            readiness: Readiness::new(cache, options),
            hot: HotCopies::default(),
            has_moves: true,
            hot_rows_taken_in: None,
            is_trained: Vec::new(),
            open: None,
            asked: None,
            buffer: Vec::new(),
            verdict: None,
            stats: WindowStats { why_out, ..WindowStats::default() },
        }
    }

    /// Notes one of the job's tables, or its new settings. All trainers open the same tables before their first step.
    pub fn open(&mut self, table: Handle, info: &TableInfo) {
        if self.taken == 0 || self.tables.place_of_id(info.id).is_some() {
            self.tables.open(table, info);
        }
    }

    /// How far ahead the trainer should announce its batches. It stays the same while the stride grows.
    pub fn steps_ahead(&self) -> u32 {
        let stride = self.tables.stride().filter(|_| self.phase != Phase::Over);
        stride.map_or(Self::USUAL_STEPS_AHEAD, |it| 2 * u32::from(it))
    }

    /// Whether the job may yet call its all-reduce.
    pub fn may_enter(&self) -> bool {
        self.phase != Phase::Over
    }

    /// Whether the trainer's next step may call the all-reduce, and so should not be [tentative](Objection::Tentative).
    pub fn sums_next_step(&self) -> bool {
        !matches!(self.phase, Phase::Outside | Phase::Over) || self.is_vote()
    }

    /// Whether the job is on its way into or out of windows. The driver then leaves announcing to the tasks.
    pub fn is_changing_path(&self) -> bool {
        !matches!(self.phase, Phase::Outside | Phase::Inside(_) | Phase::Over)
    }

    /// Whether the trainer has made this very announcement before. One that a signal has cut short cannot know that, and a
    /// second one would count towards making its rows hot, so the driver drops it.
    pub fn is_announced(&self, batches: &[(Handle, Arc<Batch>)], steps_ahead: u32) -> bool {
        self.announced.has_call(batches, self.taken + u64::from(steps_ahead))
    }

    /// Notes the batches of the trainer's own [`crate::Call::Prefetch`].
    pub fn note_announcement(&mut self, batches: &[(Handle, Arc<Batch>)], steps_ahead: u32) {
        if steps_ahead > 0 && self.phase != Phase::Over {
            let ahead = u64::from(steps_ahead);
            self.announced.add(batches, self.taken + ahead, ahead, !self.is_changing_path());
        }
    }

    /// Notes that the trainer has dropped its cache's copies of a table, as it does after overwriting or deleting rows.
    pub fn note_eviction(&mut self, table: Handle) {
        if let Some(place) = self.tables.place_of(table) {
            self.tables[place].is_evicted = true;
        }
    }

    /// Whether a lookup must be [patched](Self::patch), for which it needs its rows' versions.
    pub fn has_hot_rows(&self) -> bool {
        !self.hot.is_empty()
    }

    /// Writes the trainer's copies of hot rows over those that a lookup has returned.
    pub fn patch(&mut self, table: Handle, batch: &Arc<Batch>, values: &mut [f32], versions: &mut [Version]) {
        let is_served = |&place: &usize| self.has_hot_rows() && !self.tables[place].is_evicted;
        if let Some(place) = self.tables.place_of(table).filter(is_served) {
            let has_summed = self.open.as_ref().is_some_and(|it| it.decision.is_some());
            let is_accepted = self.hot_rows_taken_in == Some(self.step) && !has_summed;
            self.hot.patch(&self.tables, place, batch, values, versions, is_accepted);
        }
    }

    /// Begins the trainer's own step, or repeats one that has failed. It is accepted once [`Self::steps_taken`] has risen.
    pub fn begin_step(&mut self, gradients: Vec<Gradients>, objection: Objection) -> Result<()> {
        if let Some(open) = self.open.as_ref().filter(|it| it.is_offered) {
            let is_same = open.objection == objection && are_same(&open.gradients, &gradients);
            return if is_same { Ok(()) } else { Err(self.must_repeat_step()) };
        }
        self.open = None;
        if matches!(self.phase, Phase::Closed | Phase::Closing { then: AfterClosing::AwaitDrain, .. }) {
            return Err(Error::Invalid(
                "the job's drain() has failed: repeat it before the next step".into(),
            ));
        } else if objection == Objection::Tentative && !matches!(self.phase, Phase::Outside | Phase::Over) {
            return Err(Error::Invalid("a job that is in windows takes no tentative steps".into()));
        } else if self.phase != Phase::Over {
            self.tables.check(&gradients)?;
        }
        self.open =
            Some(OpenStep { gradients, objection, has_ages: false, is_offered: false, decision: None });
        Ok(())
    }

    /// Begins or repeats the trainer's own drain. Once no task is left, the driver makes its [`crate::Call::Drain`].
    pub fn begin_drain(&mut self) -> Result<()> {
        if self.open.as_ref().is_some_and(|it| it.is_offered) {
            return Err(self.must_repeat_step());
        }
        self.open = None;
        Ok(())
    }

    /// Notes that the trainer's own drain, of so many `steps`, was accepted. From here on it acts as one that has resumed
    /// at this step, so it forgets all that came before.
    pub fn note_drain(&mut self, steps: u32) {
        self.verdict = None;
        if self.phase != Phase::Over {
            self.step += u64::from(steps.max(1));
            planted!(Bug::HotCopiesOutliveDrain, return self.phase = Phase::Outside);
            (self.phase, self.hot) = (Phase::Outside, HotCopies::default());
            self.announced.forget_before(u64::MAX);
            self.readiness.start_again();
            self.tables.iter_mut().for_each(|it| it.last_trained = None);
            self.stats.why_out = Some(WhyOut::Drained);
        }
    }

    /// Gives up windows for good, as when the host leaves its rounds. The shards then apply the sums in place of the moves.
    pub fn end(&mut self) {
        self.end_because(WhyOut::NoRounds);
    }

    /// The same for a job that keeps its rounds. All trainers must call it between the same steps, and outside windows.
    pub fn forgo(&mut self, why: WhyOut) -> Result<()> {
        match self.phase {
            Phase::Outside if !self.open.as_ref().is_some_and(|it| it.is_offered) => self.end_because(why),
            Phase::Over => {}
            _ => {
                return Err(Error::Invalid(
                    "the job must finish its step and drain to give up windows".into(),
                ));
            }
        }
        Ok(())
    }

    fn end_because(&mut self, why: WhyOut) {
        (self.phase, self.hot, self.open, self.asked) = (Phase::Over, HotCopies::default(), None, None);
        self.announced.forget_before(u64::MAX);
        self.stats.why_out = Some(why);
    }

    /// How many of the trainer's own steps the cache has accepted.
    pub fn steps_taken(&self) -> u64 {
        self.taken
    }

    /// How many empty steps the tasks have taken.
    pub fn empty_steps(&self) -> u64 {
        self.empty_steps
    }

    /// Whether the trainer's latest step is void, if the all-reduce has settled that. Otherwise ask the cache.
    pub fn verdict(&self) -> Option<bool> {
        self.verdict
    }

    /// What the trainer has done in windows.
    pub fn stats(&self) -> WindowStats {
        let stride = self.stride();
        let hot_rows = stride.map_or(0, |_| self.hot.hot_rows() as u64);
        WindowStats { stride, hot_rows, lag_percent: self.readiness.lag.percent(), ..self.stats }
    }

    /// Whether there is a task that must come before a lookup.
    pub fn holds_up_lookups(&self) -> bool {
        self.passage().is_some() || self.ask_for_hot_rows().is_some()
    }

    /// What the driver must do next in the trainer's present call, if anything.
    pub fn next(&mut self, purpose: Purpose) -> Option<Task> {
        if let (Purpose::Drain, Phase::Inside(stride)) = (purpose, self.phase) {
            self.phase = Phase::Closing { stride, left: stride.steps(), then: AfterClosing::AwaitDrain };
        }
        let (asked, call) = match (self.passage(), purpose) {
            (Some(next), _) => next,
            (None, Purpose::Lookup) => self.ask_for_hot_rows()?,
            (None, Purpose::Drain) => return None,
            (None, Purpose::Step) => {
                let open = self.open.as_ref()?;
                let votes = self.is_vote();
                if let Some(next) = self.ask_for_hot_rows() {
                    next
                } else if votes && self.readiness.needs_ages() && !open.has_ages {
                    (Asked::Ages, TrainerCall::Control(Control::Ages))
                } else if open.decision.is_none() && (votes || self.stride().is_some()) {
                    return Some(Task::AllReduce(self.offer_buffer()));
                } else {
                    (Asked::OwnStep, self.own_step(open))
                }
            }
        };
        self.asked = Some(asked);
        Some(Task::Call(call))
    }

    /// Takes the summed `buffer` of a [`Task::AllReduce`]. It fails if that is no sum, and the task is then still to do.
    pub fn finish_sum(&mut self, mut buffer: Vec<f32>) -> Result<()> {
        let Some(open) = self.open.as_ref().filter(|it| it.is_offered && it.decision.is_none()) else {
            return Ok(());
        };
        if buffer.len() != self.hot.sums() + Flags::floats(self.tables.len()) {
            return Err(Error::Invalid("the all-reduce has changed the length of its buffer".into()));
        }
        let (sums, floats) = buffer.split_at_mut(self.hot.sums());
        let mut flags = Flags::read(floats)?;
        floats.fill(0.0);
        planted!(Bug::VoidStepMovesHotRows if flags.objects && self.stride().is_some(), _ = self.hot.step(&self.tables, &self.tables.rates(&open.gradients), sums));
        if flags.objects {
            sums.fill(0.0);
        } else if self.stride().is_some() {
            let mut rates = self.tables.rates(&open.gradients);
            rates
                .iter_mut()
                .zip(&flags.lacks_rate)
                .for_each(|(rate, &lacks)| *rate = rate.filter(|_| !lacks));
            if !self.hot.step(&self.tables, &rates, sums) {
                (self.has_moves, flags.why_out) = (false, flags.why_out.or(Some(WhyOut::NotStepped)));
            }
        }
        let elected = flags.elected().filter(|_| self.is_vote());
        let stride = self.stride().max(elected).filter(|_| flags.why_out.is_none());
        match (flags.why_out, self.stride()) {
            (Some(WhyOut::TooLarge), Some(stride)) => self.readiness.refuse_from(stride),
            (Some(WhyOut::Lag), Some(_)) => self.readiness.lag.leave(),
            _ => {}
        }
        self.stats.why_out = flags.why_out.or(self.stats.why_out);
        self.stats.floats_summed += buffer.len() as u64;
        (self.buffer, self.is_trained) = (buffer, flags.is_trained);
        self.open.as_mut().expect("it was just seen").decision =
            Some(Decision { is_void: flags.objects, stride });
        Ok(())
    }

    /// Takes the `outcome` of a [`Task::Call`]. After a drain it needs the group's [`crate::Group::steps_to_drain`].
    pub fn finish_call(&mut self, outcome: Outcome, steps_to_drain: u32) -> Result<()> {
        match (self.asked.take(), outcome) {
            (None, _) => {}
            (Some(Asked::Announcement(number)), _) => self.announced.note_told(number),
            (Some(Asked::HotRows), Outcome::HotRows(told))
                if told.iter().map(|it| it.shard).eq(self.hot.due()) =>
            {
                self.hot_rows_taken_in = Some(self.step);
                self.readiness.is_too_large |= told.iter().any(|it| it.answer.is_too_large);
                self.readiness.lag.add(told.iter().map(|it| it.answer.lag));
                self.hot.anchor(told.iter().map(|it| (it.shard, &*it.answer)), &self.tables);
            }
            (Some(Asked::Ages), Outcome::Ages(ages)) => {
                self.tables.set_ages(&ages);
                self.open.iter_mut().for_each(|it| it.has_ages = true);
            }
            (Some(Asked::OwnStep), _) => self.finish_own_step(),
            (Some(Asked::Passage), _) => self.finish_passage(steps_to_drain),
            (Some(Asked::HotRows | Asked::Ages), _) => {
                return Err(Cause::Internal("the cache has left out some hot rows or ages".into()).into());
            }
        }
        Ok(())
    }

    /// Hears that a [`Task::Call`] has failed with this `error`. Returns whether the driver can go on all the same, as it
    /// can if the call only announced again the batch of a table that has since been dropped or changed.
    pub fn forgives(&mut self, error: &Error) -> bool {
        let is_of_table =
            matches!(error, Error::Refused(Cause::TableDropped { .. } | Cause::StalenessChanged { .. }));
        let Some(Asked::Announcement(number)) = self.asked.take().filter(|_| is_of_table) else {
            return false;
        };
        self.announced.note_told(number);
        true
    }

    /// The stride of the trainer's own steps, if they are in windows.
    fn stride(&self) -> Option<Stride> {
        if let Phase::Inside(stride) = self.phase { Some(stride) } else { None }
    }

    fn is_vote(&self) -> bool {
        self.phase != Phase::Over && self.readiness.is_vote(self.stride().is_some())
    }

    /// The next call on the way into or out of windows.
    fn passage(&self) -> Option<(Asked, TrainerCall)> {
        let empty_step = |stride, is_closing| TrainerCall::Step {
            gradients: None,
            objection: Objection::None,
            window: Some(self.window_step(stride, is_closing)),
        };
        let call = match self.phase {
            Phase::Outside | Phase::Inside(_) => return self.announce_again(0, u32::MAX.into()),
            Phase::Closed | Phase::Over => return None,
            Phase::Draining(_) => TrainerCall::Drain,
            // Until the host's other trainers have drained too, the cache would count steps from before the drain.
            Phase::Settling(_) => TrainerCall::Control(Control::Settle),
            Phase::Opening { stride, left } => match self.announce_again(left, 2 * stride.steps()) {
                Some(next) => return Some(next),
                None => empty_step(stride, false),
            },
            Phase::Closing { stride, .. } => empty_step(stride, true),
        };
        Some((Asked::Passage, call))
    }

    /// The next batch to announce again, if so many `empty_steps` come before the trainer's next one.
    fn announce_again(&self, empty_steps: u64, most_ahead: u64) -> Option<(Asked, TrainerCall)> {
        let first = self.taken + u64::from(empty_steps == 0);
        let (number, step, batches) = self.announced.untold(first..=self.taken + most_ahead - empty_steps)?;
        let steps_ahead = (step - self.taken + empty_steps) as u32;
        Some((Asked::Announcement(number), TrainerCall::Prefetch { batches: batches.to_vec(), steps_ahead }))
    }

    fn finish_passage(&mut self, steps_to_drain: u32) {
        self.phase = match self.phase {
            Phase::Draining(then) => {
                self.count_empty_steps(steps_to_drain.max(1).into());
                Phase::Settling(then)
            }
            Phase::Settling(None) => {
                self.hot = HotCopies::default();
                self.announced.shift(0);
                Phase::Outside
            }
            Phase::Settling(Some(stride)) => {
                (self.hot, self.has_moves, self.hot_rows_taken_in) =
                    (HotCopies::new(self.shards), true, None);
                self.announced.shift(2 * stride.steps());
                for (table, &is_trained) in self.tables.iter_mut().zip(&self.is_trained) {
                    (table.is_evicted, table.is_nominated) = (false, is_trained);
                }
                self.readiness.is_too_large = false;
                self.readiness.lag.enter();
                self.stats.entries += 1;
                Phase::Opening { stride, left: 2 * stride.steps() }
            }
            Phase::Opening { stride, left } => {
                self.count_empty_steps(1);
                if left > 1 { Phase::Opening { stride, left: left - 1 } } else { Phase::Inside(stride) }
            }
            Phase::Closing { stride, left, then } => {
                self.end_windows(stride);
                self.count_empty_steps(1);
                match then {
                    _ if left > 1 => Phase::Closing { stride, left: left - 1, then },
                    AfterClosing::Drain(then) => Phase::Draining(then),
                    AfterClosing::AwaitDrain => Phase::Closed,
                }
            }
            other => other,
        };
    }

    fn count_empty_steps(&mut self, steps: u64) {
        self.step += steps;
        self.empty_steps += steps;
    }

    /// It asks after every step, even if no shard has had its turn, since the answer also says that the host has accepted
    /// that step from all of its trainers.
    fn ask_for_hot_rows(&self) -> Option<(Asked, TrainerCall)> {
        let control = Control::HotRows { since: self.hot_rows_taken_in };
        (self.stride().is_some() && self.hot_rows_taken_in != Some(self.step))
            .then_some((Asked::HotRows, TrainerCall::Control(control)))
    }

    fn offer_buffer(&mut self) -> Vec<f32> {
        let (mut buffer, sums) = (std::mem::take(&mut self.buffer), self.hot.sums());
        buffer.resize(sums + Flags::floats(self.tables.len()), 0.0);
        let open = self.open.as_ref().expect("only a step sums");
        let rates = self.tables.rates(&open.gradients);
        let tentative = (open.objection == Objection::Tentative).then_some(WhyOut::TentativeStep);
        let view = self.readiness.view(&self.tables, &self.announced, self.taken, &open.gradients);
        let obstacles = Stride::ALL.map(|it| self.is_vote().then(|| tentative.or_else(|| view.obstacle(it))));
        let flags = Flags {
            objects: open.objection == Objection::Raised,
            why_out: match self.stride() {
                Some(stride) => view.reason_to_leave(stride),
                None => obstacles[0].flatten(),
            },
            refused: obstacles.map(|it| it != Some(None)),
            lacks_rate: rates
                .iter()
                .zip(&*self.tables)
                .map(|(lr, it)| lr.is_none() || !it.can_move())
                .collect(),
            is_trained: view.recent_rates().map(|it| it.is_some()).collect(),
        };
        flags.write(&mut buffer[sums..]);
        for gradients in open.gradients.iter().filter(|_| sums > 0) {
            let table = self.tables.place_of(gradients.table).expect("it was checked");
            self.hot.fill(&self.tables, table, gradients, &mut buffer);
        }
        self.open.as_mut().expect("it was just seen").is_offered = true;
        buffer
    }

    /// Whether an open step is void, if the cache will not be asked. It cannot be once empty steps have followed.
    fn settled_verdict(&self, open: &OpenStep) -> Option<bool> {
        open.decision.filter(|it| it.stride.or(self.stride()).is_some()).map(|it| it.is_void)
    }

    fn own_step(&self, open: &OpenStep) -> TrainerCall {
        TrainerCall::Step {
            gradients: Some(open.gradients.clone()),
            objection: match self.settled_verdict(open) {
                Some(true) => Objection::Raised,
                Some(false) => Objection::None,
                None => open.objection,
            },
            window: self.stride().map(|stride| self.window_step(stride, false)),
        }
    }

    fn finish_own_step(&mut self) {
        let Some(open) = self.open.take() else { return };
        self.verdict = self.settled_verdict(&open);
        if self.phase != Phase::Over {
            self.readiness.note_step(&mut self.tables, &self.announced, self.taken, &open.gradients);
        }
        if let Some(stride) = self.stride() {
            self.end_windows(stride);
            self.stats.steps_in_windows += 1;
        }
        (self.step, self.taken) = (self.step + 1, self.taken + 1);
        self.announced.forget_before(self.taken);
        if let Some(Decision { stride: then, .. }) = open.decision.filter(|it| it.stride != self.stride()) {
            self.phase = match self.stride() {
                Some(stride) => {
                    Phase::Closing { stride, left: stride.steps(), then: AfterClosing::Drain(then) }
                }
                None => Phase::Draining(then),
            };
        }
    }

    /// The shards whose turn the job's next step is.
    fn turning(&self, stride: Stride) -> impl Iterator<Item = ShardId> + use<> {
        let (shards, step) = (self.shards, self.step);
        (0..shards).map(ShardId).filter(move |&shard| stride.turn(shard, shards, step) == step)
    }

    fn window_step(&self, stride: Stride, is_closing: bool) -> WindowStep {
        let is_sender = |shard: &ShardId| {
            planted!(Bug::ClosingSendsNoMoves if is_closing, return false);
            self.has_moves && self.rank == Rank(0) && shard.0 % self.job.hosts == self.job.host
        };
        let moves = self.turning(stride).filter(is_sender).map(|it| (it, self.hot.moves(it, &self.tables)));
        WindowStep {
            stride,
            tables: self.tables.iter().filter(|it| it.is_nominated).map(|it| it.info.id).collect(),
            is_closing,
            has_moves: self.has_moves,
            checksum: self.turning(stride).fold(0, |all, shard| mix(all ^ self.hot.checksum(shard))),
            moves: moves.filter(|it| it.1.count() > 0).collect(),
        }
    }

    fn end_windows(&mut self, stride: Stride) {
        self.turning(stride).for_each(|shard| self.hot.end_window(shard));
    }

    fn must_repeat_step(&self) -> Error {
        Error::Invalid(format!(
            "step {} has failed after its all-reduce began, so other trainers may have its gradients: repeat it \
             with the same gradients and rates, or close the job",
            self.step
        ))
    }
}

fn has_fixed_rounds(job: &JobSpec) -> bool {
    job.is_synchronous && job.hosts > 1 && job.term.is_none()
}

fn are_same(first: &[Gradients], second: &[Gradients]) -> bool {
    let scaled = |it: &'_ Gradients| Vec::from_iter(it.values.get().iter().map(|x| (x * it.scale).to_bits()));
    let is_same = |a: &Gradients, b: &Gradients| {
        (a.table, a.lr, a.batch.distinct()) == (b.table, b.lr, b.batch.distinct()) && scaled(a) == scaled(b)
    };
    first.len() == second.len() && first.iter().all(|a| second.iter().any(|b| is_same(a, b)))
}
