//! Which trainers take a step together, and who may be waited for.
//!
//! Trainers that wait for each other anyway, as under DDP, form a named group. Each has a *clock*, which counts
//! the times that the group has met, and a step's number is the clock at which it is handed over. A trainer that
//! has looked rows up has a *claim* on every later step, until it hands one over or skips it. The first to hand
//! over opens the step, and it is complete once all who have a claim on it have handed over too, or have left.
//!
//! Only those who have handed over wait for that, and never for a trainer whose clock is ahead of theirs, since
//! that one is waiting for them to meet it. So a group cannot deadlock, whatever its trainers leave out. What
//! they leave out can cost exactness, and every step in which it does is counted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_planted::planted;
use embank_wire::Time;
use serde::{Deserialize, Serialize};

use crate::{Handle, TrainerId};

/// How long a group's calls are held back so that they can be joined. Waiting for a trainer to begin its step costs
/// little, since the others will have to wait for it anyway. A later call may have no partner at all, so it waits
/// for a quarter of a step, within these bounds.
const MIN_HOLD: Duration = Duration::from_millis(5);
const MAX_HOLD: Duration = Duration::from_millis(100);

/// What a trainer says about its steps, apart from handing them over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signal {
    /// It steps together with the trainers that give the same name. One that gives none is in the group `""`.
    Join(String),
    /// It has gone as far as the meeting with this number, and may be waiting there.
    Reach(u64),
    /// Its next hand-over keeps its claim, since the rows that it has looked up may get more gradients.
    KeepClaim,
    /// It hands steps over before the group meets, perhaps before the others have looked up. So it claims them all.
    ClaimAlways,
    /// It has other work after each update, during which the step is to be taken and its next batch looked up.
    LookAhead,
}

/// The host's trainers. `U` is what one of them hands over in a step.
pub(crate) struct Lockstep<U> {
    members: BTreeMap<TrainerId, Member>,
    groups: BTreeMap<String, Group<U>>,
    /// How long a step stays open for a trainer that says nothing.
    patience: Duration,
    /// The trainers that took the latest joint step, if there is only one group. Their lookups are joined too.
    gathered: BTreeSet<TrainerId>,
    /// Those of them that have not been heard from since.
    expected: BTreeSet<TrainerId>,
    completed_at: Time,
    hold: Duration,
    /// How many steps were taken without a trainer that they waited for.
    pub overdue_steps: u64,
    /// How many steps differed from one step on their group's joint batch.
    pub inexact_steps: u64,
}

/// A clock that has not been told yet is `None`, which comes before every number.
type Clock = Option<u64>;

#[derive(Default)]
struct Member {
    group: Option<String>,
    clock: Clock,
    /// The clock at the first lookup whose gradients may still come.
    claim: Option<Clock>,
    keeps_claim: bool,
    claims_always: bool,
    looks_ahead: bool,
    /// Its group has taken a step without it since that lookup.
    is_stale: bool,
}

struct Group<U> {
    open: Option<OpenStep<U>>,
    /// The highest number under which each table has been stepped.
    stepped: BTreeMap<Handle, u64>,
    inexact_steps: u64,
}

struct OpenStep<U> {
    deadline: Time,
    /// The highest that a hand-over has had.
    number: u64,
    awaited: BTreeSet<TrainerId>,
    handed_over: BTreeMap<TrainerId, U>,
    /// The tables that get gradients, and the number and the learning rate that those came with.
    tables: BTreeMap<Handle, (u64, Option<f32>)>,
    is_exact: bool,
}

impl<U> Lockstep<U> {
    pub fn new(patience: Duration) -> Self {
        let (members, groups, gathered, expected) = Default::default();
        Self {
            members,
            groups,
            patience,
            gathered,
            expected,
            completed_at: Time(0),
            hold: MIN_HOLD,
            overdue_steps: 0,
            inexact_steps: 0,
        }
    }

    pub fn add(&mut self, trainer: TrainerId) {
        self.members.insert(trainer, Member::default());
    }

    /// Nobody waits for the trainer any more. What it has handed over stays.
    pub fn remove(&mut self, trainer: TrainerId) {
        planted!(Bug::WaitsForDeadTrainer, return);
        self.step_alone(trainer);
        self.members.remove(&trainer);
        self.forget_empty_groups();
    }

    pub fn trainers(&self) -> usize {
        self.members.len()
    }

    /// Returns how many of the steps of the trainer's group have been inexact.
    pub fn signal(&mut self, trainer: TrainerId, signal: Signal) -> u64 {
        let Some(member) = self.members.get_mut(&trainer) else { return 0 };
        match signal {
            Signal::Join(name) if member.group.as_ref() != Some(&name) => {
                let claim = member.claim.map(|_| None);
                self.step_alone(trainer);
                self.members
                    .insert(trainer, Member { group: Some(name.clone()), claim, ..Member::default() });
                self.groups.entry(name).or_insert(Group {
                    open: None,
                    stepped: BTreeMap::new(),
                    inexact_steps: 0,
                });
                self.forget_empty_groups();
            }
            Signal::Join(_) => {}
            Signal::Reach(number) => member.clock = member.clock.max(Some(number)),
            Signal::KeepClaim => member.keeps_claim = true,
            Signal::ClaimAlways => (member.claims_always, member.claim) = (true, Some(None)),
            Signal::LookAhead => member.looks_ahead = true,
        }
        let name = self.members[&trainer].group.as_ref();
        name.map_or(0, |name| self.groups[name].inexact_steps)
    }

    pub fn looks_ahead(&self, trainer: TrainerId) -> bool {
        self.members.get(&trainer).is_some_and(|member| member.looks_ahead)
    }

    pub fn note_lookup(&mut self, trainer: TrainerId) {
        self.members.entry(trainer).and_modify(|member| _ = member.claim.get_or_insert(member.clock));
        self.note_call(trainer);
    }

    pub fn note_call(&mut self, trainer: TrainerId) {
        self.expected.remove(&trainer);
    }

    /// Whether the trainer has handed over a step that is not complete yet.
    pub fn is_waiting(&self, trainer: TrainerId) -> bool {
        self.groups.values().flat_map(|it| &it.open).any(|step| step.handed_over.contains_key(&trainer))
    }

    /// Notes that a call of the trainer's waits for its step, which therefore gives up on those who are ahead of it.
    pub fn note_blocked(&mut self, trainer: TrainerId) {
        let clock = |trainer: &TrainerId| self.members.get(trainer).and_then(|member| member.clock);
        for step in self.groups.values_mut().flat_map(|group| &mut group.open) {
            if step.handed_over.contains_key(&trainer) {
                step.awaited.retain(|other| clock(other) <= clock(&trainer));
            }
        }
    }

    /// Notes a step that has no number.
    pub fn step_alone(&mut self, trainer: TrainerId) {
        self.note_step(trainer);
        self.members.entry(trainer).and_modify(|member| member.claim = None);
        self.gathered.remove(&trainer);
    }

    /// Keeps a trainer's part in a numbered step, which has gradients for these `tables`, at these rates.
    pub fn hand_over(
        &mut self,
        now: Time,
        trainer: TrainerId,
        number: u64,
        tables: &[(Handle, Option<f32>)],
        update: U,
    ) {
        if self.members.get(&trainer).is_some_and(|member| member.group.is_none()) {
            self.signal(trainer, Signal::Join(String::new()));
        }
        self.signal(trainer, Signal::Reach(number));
        let Some(Member { group: Some(name), is_stale, .. }) = self.members.get(&trainer) else {
            unreachable!("a trainer that has left makes no calls");
        };
        let group = self.groups.get_mut(name).expect("a group lasts as long as its members");
        let step = group.open.get_or_insert_with(|| OpenStep::new(now + self.patience, number));
        if step.handed_over.is_empty() || number > step.number {
            let has_claim = |it: &Member| it.claim.is_some_and(|since| since < Some(number));
            let peers =
                self.members.iter().filter(|(_, it)| it.group.as_ref() == Some(name) && has_claim(it));
            step.awaited.extend(peers.map(|(&id, _)| id).filter(|id| !step.handed_over.contains_key(id)));
            step.number = number;
        }
        for &(table, lr) in tables {
            let is_late = group.stepped.get(&table) >= Some(&number);
            let is_of_this_step = *step.tables.entry(table).or_insert((number, lr)) == (number, lr);
            step.is_exact &= is_of_this_step && !is_late && !is_stale;
        }
        step.handed_over.insert(trainer, update);
        self.note_step(trainer);
    }

    /// A step that is complete, or that has waited long enough.
    pub fn take_complete(&mut self, now: Time) -> Option<BTreeMap<TrainerId, U>> {
        let (step, name, group) = self.groups.iter_mut().find_map(|(name, group)| {
            Some((group.open.take_if(|it| it.awaited.is_empty() || it.deadline <= now)?, name, group))
        })?;
        self.overdue_steps += u64::from(!step.awaited.is_empty());
        self.inexact_steps += u64::from(!step.is_exact);
        group.inexact_steps += u64::from(!step.is_exact);
        for (&table, &(number, _)) in &step.tables {
            group.stepped.entry(table).and_modify(|it| *it = number.max(*it)).or_insert(number);
        }
        for (id, member) in self.members.iter_mut().filter(|(_, it)| it.group.as_ref() == Some(name)) {
            let is_left_out = member.claim.is_some() && !step.handed_over.contains_key(id);
            member.is_stale |= is_left_out && !step.tables.is_empty();
            if step.awaited.contains(id) {
                member.claim = None; // So a silent trainer costs the others one wait only.
            }
        }
        self.forget_empty_groups();
        if step.handed_over.len() > 1 || !step.tables.is_empty() {
            self.gather(now, step.handed_over.keys());
        }
        Some(step.handed_over)
    }

    /// Lets every open step be taken as it is.
    pub fn stop_waiting(&mut self) {
        self.groups.values_mut().flat_map(|group| &mut group.open).for_each(|step| step.awaited.clear());
    }

    /// When an open step is to be taken.
    pub fn deadline(&self) -> Option<Time> {
        let due = |step: &OpenStep<U>| if step.awaited.is_empty() { Time(0) } else { step.deadline };
        self.groups.values().flat_map(|group| &group.open).map(due).min()
    }

    /// The trainers whose prefetches and lookups are joined.
    pub fn group(&self) -> &BTreeSet<TrainerId> {
        &self.gathered
    }

    /// Whether some of those have yet to begin their next step.
    pub fn is_expecting(&self) -> bool {
        !self.expected.is_empty()
    }

    /// How long their calls may be held back.
    pub fn hold(&self) -> Duration {
        if self.is_expecting() { MAX_HOLD } else { self.hold }
    }

    /// Joins no more calls until the next step, so that one step's calls are held back once at most.
    pub fn disband(&mut self) {
        self.gathered.clear();
        self.expected.clear();
    }

    fn gather<'a>(&mut self, now: Time, trainers: impl Iterator<Item = &'a TrainerId>) {
        self.gathered = trainers.copied().filter(|it| self.members.contains_key(it)).collect();
        // Requests are held for the whole host, and one group must not be held for another.
        if self.groups.len() > 1 || self.gathered.len() == 1 {
            self.gathered.clear();
        }
        self.expected = self.gathered.clone();
        self.hold = ((now - self.completed_at) / 4).clamp(MIN_HOLD, MAX_HOLD);
        self.completed_at = now;
    }

    fn note_step(&mut self, trainer: TrainerId) {
        self.note_call(trainer);
        self.groups
            .values_mut()
            .flat_map(|it| &mut it.open)
            .for_each(|step| _ = step.awaited.remove(&trainer));
        if let Some(member) = self.members.get_mut(&trainer) {
            let keeps_claim = std::mem::take(&mut member.keeps_claim) || member.claims_always;
            (member.claim, member.is_stale) = (member.claim.filter(|_| keeps_claim), false);
        }
    }

    fn forget_empty_groups(&mut self) {
        let has_members = |name: &String| self.members.values().any(|it| it.group.as_ref() == Some(name));
        self.groups.retain(|name, group| group.open.is_some() || has_members(name));
    }
}

impl<U> OpenStep<U> {
    fn new(deadline: Time, number: u64) -> Self {
        let (awaited, handed_over, tables) = Default::default();
        Self { deadline, number, awaited, handed_over, tables, is_exact: true }
    }
}
