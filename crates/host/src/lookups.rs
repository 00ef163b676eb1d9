//! One table's joint lookups, from the first trainer's prefetch until the last has taken its rows.
//!
//! A joint lookup is served whole as soon as one trainer wants its part, so the others may find their rows
//! waiting. Such rows are handed out only if the trainer could have been served them just then: see
//! [`Lookups::is_still_good`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_planted::planted;
use embank_rows::Batch;
use embank_wire::{Error, Time};

use crate::joint::{JointBatch, PieceRows, ServedRows, is_same};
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
    /// When the newest rows that each trainer has been shown were served.
    shown: BTreeMap<TrainerId, Tick>,
    /// The rows of the latest lookups, whose memory is used again once every trainer has copied them.
    spare: VecDeque<Arc<Vec<PieceRows>>>,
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
    Serving(Began, Vec<(Option<embank_cache::Lookup>, PieceRows)>),
    Served(Began, Tick, Arc<Vec<PieceRows>>),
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
    ) -> (Tick, Option<Round>) {
        let is_mine = |it: &Part| it.trainer == trainer && !it.is_claimed && is_same(&it.batch, batch);
        let part = Part { trainer, batch: batch.clone(), is_claimed: true };
        let Some(i) = self.joints.iter().position(|joint| joint.parts.iter().any(is_mine)) else {
            return (self.add(part, Stage::ToServe, group), None);
        };
        self.joints[i].renew_if_older(began, early);
        let is_good = self.is_still_good(&self.joints[i].stage, trainer, began, early);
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
    pub fn anticipate(&mut self, now: Time, trainer: TrainerId, round: &Round, early: Duration) {
        let is_of_round = |it: &JointLookup| it.round.as_ref().is_some_and(|of| Arc::ptr_eq(of, round));
        if let Some(joint) = self.joints.iter_mut().find(|it| is_of_round(it) && it.has(trainer)) {
            joint.renew_if_older(now, early / 2);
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
        let dim = partitions.recipe.table.spec.dim;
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
                    let free = self.spare.iter().position(|rows| Arc::strong_count(rows) == 1);
                    let mut spare =
                        free.and_then(|i| Arc::into_inner(self.spare.remove(i)?)).unwrap_or_default();
                    spare.resize_with(partitions.all.len(), PieceRows::default);
                    let pieces = partitions.caches().zip(batch.pieces()).zip(spare);
                    let pieces = spread.map(pieces, |((cache, piece), rows)| {
                        (Some(cache.begin_lookup(now, piece)), rows.resized(piece.distinct().len(), dim))
                    });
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
            let failures = spread.map(partitions.caches().zip(&mut *pieces), |(cache, (lookup, rows))| {
                let polled =
                    cache.poll_lookup(now, lookup.as_mut()?, &mut rows.values, Some(&mut rows.versions));
                let Poll::Ready(result) = polled else { return None };
                *lookup = None;
                result.err()
            });
            if let Some(error) = failures.into_iter().flatten().next() {
                joint.cancel(partitions);
                joint.stage = Stage::Failed(error);
            } else if pieces.iter().all(|(lookup, _)| lookup.is_none()) {
                let rows = Arc::new(pieces.drain(..).map(|(_, rows)| rows).collect::<Vec<_>>());
                self.clock += 1;
                joint.stage = Stage::Served(*began, self.clock, rows.clone());
                self.spare.push_back(rows);
                self.spare.drain(..self.spare.len().saturating_sub(self.shown.len() + 1));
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

    /// Ends a claim, and returns the trainer's rows if they have been served.
    pub fn take(&mut self, id: Tick, trainer: TrainerId, partitions: &mut Partitions) -> Option<ServedRows> {
        let joint = self.joints.iter_mut().find(|joint| joint.id == id)?;
        joint.parts.retain(|part| part.trainer != trainer);
        let mut rows = None;
        if let (Stage::Served(_, at, pieces), Some(batch)) = (&joint.stage, &joint.batch) {
            let shown = self.shown.entry(trainer).or_default();
            *shown = (*shown).max(*at);
            let dim = partitions.recipe.table.spec.dim;
            rows = Some(ServedRows { batch: batch.clone(), pieces: pieces.clone(), trainer, dim });
        }
        self.tidy(partitions);
        rows
    }

    /// Notes that a trainer has been shown rows by an exact read.
    pub fn note_read(&mut self, trainer: TrainerId) {
        self.clock += 1;
        self.shown.insert(trainer, self.clock);
    }

    pub fn note_update(&mut self) {
        self.clock += 1;
        self.updated_at = self.clock;
    }

    /// Forgets a trainer's parts.
    pub fn remove(&mut self, trainer: TrainerId, partitions: &mut Partitions) {
        self.shown.remove(&trainer);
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
                joint.cancel(partitions);
            }
            is_wanted
        });
    }

    /// Whether rows that were looked up before the trainer asked keep every promise to it: they have all its
    /// updates, they are no older than any that it has seen, and they are within `max_read_delay` of its call.
    fn is_still_good(&self, stage: &Stage, trainer: TrainerId, asked: Time, early: Duration) -> bool {
        planted!(Bug::ServesEarlyRows, return true);
        let (Stage::Serving(Began(time, tick), _) | Stage::Served(Began(time, tick), ..)) = *stage else {
            return true;
        };
        let shown = self.shown.get(&trainer).copied().unwrap_or(0);
        tick > self.updated_at && tick > shown && asked - time <= early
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
    fn renew_if_older(&mut self, now: Time, age: Duration) {
        planted!(Bug::ServesEarlyRows, return);
        let is_old = matches!(self.stage, Stage::Served(Began(time, _), ..) if now - time > age);
        if is_old && !age.is_zero() && !self.parts.iter().any(|part| part.is_claimed) {
            self.stage = Stage::Prefetched;
        }
    }

    fn seal(&mut self, partitions: &Partitions, spread: Spread) -> Arc<JointBatch> {
        self.is_joinable = false;
        let parts = self.parts.iter().map(|part| (part.trainer, part.batch.clone()));
        self.batch.get_or_insert_with(|| partitions.join(parts.collect(), spread)).clone()
    }

    fn cancel(&mut self, partitions: &mut Partitions) {
        if let Stage::Serving(_, pieces) = &mut self.stage {
            for (cache, (lookup, _)) in partitions.caches().zip(pieces.drain(..)) {
                lookup.into_iter().for_each(|lookup| cache.cancel_lookup(lookup));
            }
        }
    }
}
