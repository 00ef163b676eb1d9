//! One table's joint lookups, from the first trainer's prefetch until the last has taken its rows.
//!
//! A joint lookup is served whole as soon as one trainer wants its part, so the others may find their rows
//! waiting. Each copies them out of the caches as they are just then, and so with all its updates in them and no
//! older than any that it has seen. Only the check against the read bound ages: see [`Lookups::is_still_good`].

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_planted::planted;
use embank_rows::Batch;
use embank_wire::{Error, Time};

use crate::joint::{JointBatch, Output, is_same};
use crate::partitions::Partitions;
use crate::threads::Spread;
use crate::{Handle, TrainerId};

/// Callers may skip a lookup that they prefetched. Beyond this many, the oldest are forgotten.
const MAX_UNCLAIMED: usize = 64;

/// A row counts its pins in 16 bits, and each lookup under way takes a few.
pub(crate) const MAX_LOOKUPS: usize = 4096;

/// The tables that were prefetched together, and so will probably be looked up together.
pub(crate) type Round = Arc<Vec<Handle>>;

/// Orders a table's events, and names its joint lookups.
pub(crate) type Tick = u64;

#[derive(Default)]
pub(crate) struct Lookups {
    joints: VecDeque<JointLookup>,
    clock: Tick,
    updated_at: Tick,
}

struct JointLookup {
    id: Tick,
    /// Those that have not been taken or given up yet.
    parts: Vec<Part>,
    /// Whether it waits for the parts of the rest of the group.
    is_joinable: bool,
    /// Set when the caches first get it.
    batch: Option<Arc<JointBatch>>,
    /// Set if it was prefetched.
    round: Option<Round>,
    stage: Stage,
}

struct Part {
    trainer: TrainerId,
    batch: Arc<Batch>,
    /// Whether a call is waiting for it.
    is_claimed: bool,
}

enum Stage {
    ToPrefetch,
    Prefetched,
    ToServe,
    /// With the lookup of each partition.
    Serving(Began, Vec<embank_cache::Lookup>),
    Served(Began, Vec<embank_cache::Lookup>),
    Failed(Error),
}

#[derive(Clone, Copy)]
struct Began(Time, Tick);

/// Which of the joint lookups that are still gathering parts may go ahead.
#[derive(Clone, Copy)]
pub(crate) struct Start<'a> {
    /// A joint lookup of one of these trainers waits for the rest of them.
    pub group: &'a BTreeSet<TrainerId>,
    /// The round that prefetches belong to, if they are to start at all.
    pub round: Option<&'a Round>,
}

impl Lookups {
    /// Whether the trainer has prefetched a batch that it has not looked up yet.
    pub fn has_prefetched(&self, trainer: TrainerId) -> bool {
        self.joints.iter().flat_map(|joint| &joint.parts).any(|it| it.trainer == trainer && !it.is_claimed)
    }

    /// Whether it can take no more lookups until some have ended.
    pub fn is_full(&self) -> bool {
        self.joints.len() >= MAX_LOOKUPS
    }

    pub fn prefetch(&mut self, trainer: TrainerId, batch: &Arc<Batch>, group: &BTreeSet<TrainerId>) {
        self.add(Part { trainer, batch: batch.clone(), is_claimed: false }, Stage::ToPrefetch, group);
    }

    /// Finds or makes the joint lookup that will serve a call that `began` then. Rows may be `early` by so long.
    /// If this is the first call on a prefetch, also returns its round.
    pub fn claim(
        &mut self,
        (trainer, batch): (TrainerId, &Arc<Batch>),
        (began, early): (Time, Duration),
        group: &BTreeSet<TrainerId>,
        partitions: &mut Partitions,
    ) -> (Tick, Option<Round>) {
        let is_mine = |it: &Part| it.trainer == trainer && !it.is_claimed && is_same(&it.batch, batch);
        let part = Part { trainer, batch: batch.clone(), is_claimed: true };
        let Some(i) = self.joints.iter().position(|joint| joint.parts.iter().any(is_mine)) else {
            return (self.add(part, Stage::ToServe, group), None);
        };
        self.joints[i].renew_if_older(began, early, partitions);
        let is_good = self.is_still_good(&self.joints[i].stage, began, early);
        let joint = &mut self.joints[i];
        joint.parts.retain(|it| it.trainer != trainer);
        if !is_good {
            // The others have their rows already, so there is nobody to wait for.
            return (self.add(part, Stage::ToServe, &BTreeSet::new()), None);
        }
        joint.parts.push(part);
        let is_first = matches!(joint.stage, Stage::ToPrefetch | Stage::Prefetched);
        if is_first {
            joint.stage = Stage::ToServe;
        }
        (joint.id, joint.round.clone().filter(|_| is_first))
    }

    /// Has the trainer's oldest prefetch of this `round` served, before any call asks for it.
    pub fn anticipate(
        &mut self,
        now: Time,
        trainer: TrainerId,
        round: &Round,
        early: Duration,
        partitions: &mut Partitions,
    ) {
        let is_of_round = |it: &JointLookup| it.round.as_ref().is_some_and(|of| Arc::ptr_eq(of, round));
        if let Some(joint) = self.joints.iter_mut().find(|it| is_of_round(it) && it.has(trainer)) {
            joint.renew_if_older(now, early / 2, partitions);
            if matches!(joint.stage, Stage::Prefetched) {
                joint.stage = Stage::ToServe;
            }
        }
    }

    /// Has the trainer's oldest prefetch served now. Says whether there is one.
    pub fn look_ahead(&mut self, trainer: TrainerId) -> bool {
        let oldest = self.joints.iter_mut().find(|it| it.has(trainer));
        let Some(joint) = oldest.filter(|it| matches!(it.stage, Stage::Prefetched)) else { return false };
        joint.stage = Stage::ToServe;
        true
    }

    /// How many rows wait to be prefetched or looked up. `None` if no batch does.
    pub fn rows_to_start(&self) -> Option<usize> {
        let waiting = self.joints.iter().filter(|it| matches!(it.stage, Stage::ToPrefetch | Stage::ToServe));
        waiting.flat_map(|joint| &joint.parts).map(|part| part.batch.distinct().len()).reduce(|a, b| a + b)
    }

    /// Whether a lookup, rather than a prefetch, has yet to be handed to the caches.
    pub fn is_holding_a_lookup(&self) -> bool {
        self.joints.iter().any(|joint| matches!(joint.stage, Stage::ToServe))
    }

    /// How many rows are being looked up.
    pub fn rows_being_served(&self) -> usize {
        let serving = self.joints.iter().filter(|it| matches!(it.stage, Stage::Serving(..)));
        serving.flat_map(|joint| &joint.parts).map(|part| part.batch.distinct().len()).sum()
    }

    /// Hands the caches the batches that may go ahead.
    pub fn start(&mut self, now: Time, start: Start<'_>, partitions: &mut Partitions, spread: Spread) {
        for joint in self.joints.iter_mut().filter(|joint| joint.is_complete(start.group)) {
            match (&joint.stage, start.round) {
                (Stage::ToPrefetch, Some(round)) => {
                    let batch = joint.seal(partitions, spread);
                    // If a cache has failed, the lookup will say so.
                    spread.map(partitions.caches().zip(batch.pieces()), |(cache, it)| {
                        cache.prefetch(now, it).ok()
                    });
                    (joint.stage, joint.round) = (Stage::Prefetched, Some(round.clone()));
                }
                (Stage::ToServe, _) => {
                    let batch = joint.seal(partitions, spread);
                    let pieces = partitions.caches().zip(batch.pieces());
                    let pieces = spread.map(pieces, |(cache, piece)| cache.begin_lookup(now, piece));
                    self.clock += 1;
                    joint.stage = Stage::Serving(Began(now, self.clock), pieces);
                }
                _ => {}
            }
        }
    }

    /// Moves on the lookups that are under way. Returns the batches of those that have ended.
    pub fn advance(
        &mut self,
        now: Time,
        partitions: &mut Partitions,
        spread: Spread,
    ) -> Vec<Arc<JointBatch>> {
        let mut ended = Vec::new();
        for joint in &mut self.joints {
            let Stage::Serving(began, pieces) = &mut joint.stage else { continue };
            let polled = spread
                .map(partitions.caches().zip(&*pieces), |(cache, lookup)| cache.poll_served(now, lookup));
            let is_ready = polled.iter().all(Poll::is_ready);
            if let Some(Poll::Ready(Err(error))) =
                polled.into_iter().find(|it| matches!(it, Poll::Ready(Err(_))))
            {
                joint.end(partitions);
                joint.stage = Stage::Failed(error);
            } else if is_ready {
                joint.stage = Stage::Served(*began, std::mem::take(pieces));
            } else {
                continue;
            }
            ended.extend(joint.batch.clone());
        }
        ended
    }

    /// Whether a joint lookup that was claimed has ended, and how.
    pub fn poll(&self, id: Tick) -> Poll<Result<(), Error>> {
        match self.joints.iter().find(|joint| joint.id == id).map(|joint| &joint.stage) {
            Some(Stage::Served(..)) => Poll::Ready(Ok(())),
            Some(Stage::Failed(error)) => Poll::Ready(Err(error.clone())),
            Some(_) => Poll::Pending,
            None => Poll::Ready(Err(Error::Closed)),
        }
    }

    /// Writes a trainer's rows from a joint lookup that has been served. Says whether they were all still there.
    pub fn copy_out(
        &self,
        (id, trainer): (Tick, TrainerId),
        output: &mut Output<'_>,
        partitions: &Partitions,
        spread: Spread,
    ) -> bool {
        let joint = self.joints.iter().find(|joint| joint.id == id);
        let Some(JointLookup { stage: Stage::Served(_, lookups), batch: Some(batch), .. }) = joint else {
            return false;
        };
        let pieces =
            Vec::from_iter(partitions.all.iter().zip(lookups).map(|(it, lookup)| it.cache.rows(lookup)));
        batch.copy_out(trainer, &pieces, partitions.recipe.table.spec.dim, output, spread)
    }

    pub fn end_claim(&mut self, id: Tick, trainer: TrainerId, partitions: &mut Partitions) {
        if let Some(joint) = self.joints.iter_mut().find(|joint| joint.id == id) {
            joint.parts.retain(|part| part.trainer != trainer);
            self.tidy(partitions);
        }
    }

    pub fn note_update(&mut self) {
        self.clock += 1;
        self.updated_at = self.clock;
    }

    /// Forgets a trainer's parts.
    pub fn remove(&mut self, trainer: TrainerId, partitions: &mut Partitions) {
        self.joints.iter_mut().for_each(|joint| joint.parts.retain(|part| part.trainer != trainer));
        self.tidy(partitions);
    }

    /// Drops the joint lookups that nobody wants, and the oldest of those that nobody has asked for.
    pub fn tidy(&mut self, partitions: &mut Partitions) {
        let mut excess = self.joints.len().saturating_sub(MAX_UNCLAIMED);
        self.joints.retain_mut(|joint| {
            let is_outdated = matches!(joint.stage, Stage::Served(began, ..) if began.1 < self.updated_at);
            let is_wanted = joint.parts.iter().any(|part| part.is_claimed)
                || !(joint.parts.is_empty() || is_outdated || excess > 0);
            if !is_wanted {
                excess = excess.saturating_sub(1);
                joint.end(partitions);
            }
            is_wanted
        });
    }

    /// Whether rows that were looked up before the trainer asked are within `max_read_delay` of its call, and
    /// have had their late reads since the table's last step.
    fn is_still_good(&self, stage: &Stage, asked: Time, early: Duration) -> bool {
        planted!(Bug::ServesEarlyRows, return true);
        let (Stage::Serving(Began(time, tick), _) | Stage::Served(Began(time, tick), _)) = *stage else {
            return true;
        };
        tick > self.updated_at && asked - time <= early
    }

    /// Adds a part to the oldest joint lookup that is gathering the group's, or else to a new one.
    fn add(&mut self, part: Part, stage: Stage, group: &BTreeSet<TrainerId>) -> Tick {
        let can_join = |joint: &JointLookup| {
            let is_alike = std::mem::discriminant(&joint.stage) == std::mem::discriminant(&stage);
            is_alike && group.contains(&part.trainer) && !joint.is_complete(group) && !joint.has(part.trainer)
        };
        if let Some(joint) = self.joints.iter_mut().find(|joint| can_join(joint)) {
            joint.parts.push(part);
            return joint.id;
        }
        self.clock += 1;
        let is_joinable = group.contains(&part.trainer);
        self.joints.push_back(JointLookup {
            id: self.clock,
            parts: vec![part],
            is_joinable,
            batch: None,
            round: None,
            stage,
        });
        self.clock
    }
}

impl JointLookup {
    fn has(&self, trainer: TrainerId) -> bool {
        self.parts.iter().any(|part| part.trainer == trainer)
    }

    fn is_complete(&self, group: &BTreeSet<TrainerId>) -> bool {
        !self.is_joinable || group.iter().all(|&trainer| self.has(trainer))
    }

    /// Has rows that have waited for over `age` looked up again, for all who have yet to take them.
    fn renew_if_older(&mut self, now: Time, age: Duration, partitions: &mut Partitions) {
        planted!(Bug::ServesEarlyRows, return);
        let is_old = matches!(self.stage, Stage::Served(Began(time, _), ..) if now - time > age);
        if is_old && !age.is_zero() && !self.parts.iter().any(|part| part.is_claimed) {
            self.end(partitions);
            self.stage = Stage::Prefetched;
        }
    }

    fn seal(&mut self, partitions: &Partitions, spread: Spread) -> Arc<JointBatch> {
        self.is_joinable = false;
        let parts = self.parts.iter().map(|part| (part.trainer, part.batch.clone()));
        self.batch.get_or_insert_with(|| partitions.join(parts.collect(), spread)).clone()
    }

    fn end(&mut self, partitions: &mut Partitions) {
        if let Stage::Serving(_, lookups) | Stage::Served(_, lookups) = &mut self.stage {
            partitions.caches().zip(lookups.drain(..)).for_each(|(cache, lookup)| cache.end_lookup(lookup));
        }
    }
}
