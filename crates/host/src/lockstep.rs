//! Which trainers take a step together, and who may be waited for.
//!
//! Trainers that wait for each other anyway, as under DDP, number their steps. All of them have looked a step's
//! rows up before the first hands over its gradients. So the first one opens the step, and it is complete once
//! each trainer that was still computing has handed over too, or skipped it, or left. Only those who have handed
//! over wait for that. Nobody waits for a trainer whose last step had another number, so one that has fallen out
//! of step costs the others one wait at most.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_planted::planted;
use embank_wire::Time;

use crate::TrainerId;

/// How long a group's calls are held back so that they can be joined. Waiting for a trainer to begin its step costs
/// little, since the others will have to wait for it anyway. A later call may have no partner at all, so it waits
/// for a quarter of a step, within these bounds.
const MIN_HOLD: Duration = Duration::from_millis(5);
const MAX_HOLD: Duration = Duration::from_millis(100);

/// The host's trainers. `U` is what one of them hands over in a step.
pub(crate) struct Lockstep<U> {
    members: BTreeMap<TrainerId, Member>,
    open: BTreeMap<u64, OpenStep<U>>,
    /// How long a step stays open for a trainer that says nothing.
    patience: Duration,
    /// The trainers that took the latest joint step. Their prefetches and lookups are joined too.
    group: BTreeSet<TrainerId>,
    /// Those of them that have not been heard from since.
    expected: BTreeSet<TrainerId>,
    completed_at: Time,
    hold: Duration,
    /// How many steps were taken without a trainer that they waited for.
    pub overdue_steps: u64,
}

#[derive(Default)]
struct Member {
    numbers_its_steps: bool,
    last_step: Option<u64>,
    /// It has looked rows up since it last handed over.
    is_computing: bool,
}

struct OpenStep<U> {
    deadline: Time,
    awaited: BTreeSet<TrainerId>,
    handed_over: BTreeMap<TrainerId, U>,
}

impl<U> Lockstep<U> {
    pub fn new(patience: Duration) -> Self {
        let (members, open, group, expected) = Default::default();
        Self {
            members,
            open,
            patience,
            group,
            expected,
            completed_at: Time(0),
            hold: MIN_HOLD,
            overdue_steps: 0,
        }
    }

    pub fn add(&mut self, trainer: TrainerId) {
        self.members.insert(trainer, Member::default());
    }

    /// Nobody waits for the trainer any more. What it has handed over stays.
    pub fn remove(&mut self, trainer: TrainerId) {
        planted!(Bug::WaitsForDeadTrainer, return);
        self.step_alone(trainer, None);
        self.members.remove(&trainer);
    }

    pub fn trainers(&self) -> usize {
        self.members.len()
    }

    /// Notes that the trainer will number its steps, so that even its first is waited for.
    pub fn expect_numbers(&mut self, trainer: TrainerId) {
        self.members.entry(trainer).and_modify(|member| member.numbers_its_steps = true);
    }

    pub fn note_lookup(&mut self, trainer: TrainerId) {
        self.members.entry(trainer).and_modify(|member| member.is_computing = true);
        self.note_call(trainer);
    }

    pub fn note_call(&mut self, trainer: TrainerId) {
        self.expected.remove(&trainer);
    }

    /// Whether the trainer has handed over a step that is not complete yet.
    pub fn is_waiting(&self, trainer: TrainerId) -> bool {
        self.open.values().any(|step| step.handed_over.contains_key(&trainer))
    }

    /// Whether this step of the trainer's has to be joined with others.
    pub fn has_company(&self, trainer: TrainerId, number: u64) -> bool {
        let is_new = self.members.get(&trainer).is_some_and(|member| member.last_step < Some(number));
        is_new && (self.open.contains_key(&number) || self.peers(trainer).next().is_some())
    }

    /// Notes a step that is not joined with any other.
    pub fn step_alone(&mut self, trainer: TrainerId, number: Option<u64>) {
        self.note_step(trainer, number);
        self.group.remove(&trainer);
    }

    /// Keeps a trainer's part in a step that [`Self::has_company`].
    pub fn hand_over(&mut self, now: Time, trainer: TrainerId, number: u64, update: U) {
        let (deadline, awaited) = (now + self.patience, self.peers(trainer).collect());
        let step =
            self.open.entry(number).or_insert(OpenStep { deadline, awaited, handed_over: BTreeMap::new() });
        step.handed_over.insert(trainer, update);
        self.note_step(trainer, Some(number));
    }

    /// A step that is complete, or that has waited long enough.
    pub fn take_complete(&mut self, now: Time) -> Option<BTreeMap<TrainerId, U>> {
        let is_complete = |step: &OpenStep<U>| step.awaited.is_empty() || step.deadline <= now;
        let (_, step) = self.open.extract_if(.., |_, step| is_complete(step)).next()?;
        self.overdue_steps += u64::from(!step.awaited.is_empty());
        self.group = step.handed_over.keys().copied().filter(|it| self.members.contains_key(it)).collect();
        self.expected = self.group.clone();
        self.hold = ((now - self.completed_at) / 4).clamp(MIN_HOLD, MAX_HOLD);
        self.completed_at = now;
        Some(step.handed_over)
    }

    /// Lets every open step be taken as it is.
    pub fn stop_waiting(&mut self) {
        self.open.values_mut().for_each(|step| step.awaited.clear());
    }

    /// When an open step will have waited long enough.
    pub fn deadline(&self) -> Option<Time> {
        self.open.values().map(|step| step.deadline).min()
    }

    pub fn group(&self) -> &BTreeSet<TrainerId> {
        &self.group
    }

    /// Whether some of the group have yet to begin their next step.
    pub fn is_expecting(&self) -> bool {
        !self.expected.is_empty()
    }

    /// How long the group's calls may be held back.
    pub fn hold(&self) -> Duration {
        if self.is_expecting() { MAX_HOLD } else { self.hold }
    }

    /// Joins no more calls until the next step, so that one step's calls are held back once at most.
    pub fn disband(&mut self) {
        self.group.clear();
        self.expected.clear();
    }

    /// The others that are computing the same step as `trainer`.
    fn peers(&self, trainer: TrainerId) -> impl Iterator<Item = TrainerId> {
        let last_step = self.members.get(&trainer).and_then(|member| member.last_step);
        let is_peer = move |it: &Member| it.numbers_its_steps && it.is_computing && it.last_step == last_step;
        self.members.iter().filter(move |(id, it)| **id != trainer && is_peer(it)).map(|(&id, _)| id)
    }

    fn note_step(&mut self, trainer: TrainerId, number: Option<u64>) {
        self.note_call(trainer);
        self.open.values_mut().for_each(|step| _ = step.awaited.remove(&trainer));
        self.members.entry(trainer).and_modify(|member| {
            member.numbers_its_steps |= number.is_some();
            (member.last_step, member.is_computing) = (number.or(member.last_step), false);
        });
    }
}
