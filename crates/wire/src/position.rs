//! How far a training run has come in its data, which every push says and every table remembers.
//!
//! A *run* is a job together with all of its restarts. A restart that leaves the rows as they are must go on after every
//! batch that has reached them. So it first makes itself the run's next *attempt*, after which the shards refuse the earlier
//! ones, and then reads the highest position that any applied push has carried. Other runs are not disturbed.

use std::sync::Arc;

use embank_rows::number;
use serde::{Deserialize, Serialize};

number! {
    /// Drawn at random by a run's first save.
    RunId(u64)
}

number! {
    /// Rises with each restart that shuts the earlier ones out. A push of attempt 0 is never refused. That is for jobs whose
    /// hosts restart one by one.
    Attempt(u64)
}

/// What a trainer has counted, such as steps and batches. None falls within an attempt, and only Python knows their meanings.
pub type Counts = [u64; 7];

/// Where a host is in a run. None of the gradients that it has pushed is from later than this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Whose it is.
    pub run: RunId,
    /// Which of that run's restarts the host belongs to.
    pub attempt: Attempt,
    /// Ranks that may have different numbers of batches have one each, as far as there are enough. All others share the first.
    pub slot: u8,
    /// How far it has come.
    pub counts: Counts,
}

/// A host's position in each run that it trains. It has none until it has saved or resumed, and seldom more than one.
pub type Positions = Arc<[Position]>;

impl Position {
    /// The most that one push has.
    pub const MAX_IN_A_PUSH: usize = 32;
    /// The most that one takes in a frame or a log.
    pub const MAX_BYTES: usize = 112;

    /// Whether the two differ only in their counts.
    pub fn is_like(&self, other: &Self) -> bool {
        (self.run, self.attempt, self.slot) == (other.run, other.attempt, other.slot)
    }

    /// Each of `ours`, raised to the one of `theirs` that is like it, and then the rest of those. For the trainers of one host.
    pub fn highest(ours: &Positions, theirs: &Positions) -> Positions {
        if ours.is_empty() || ours == theirs {
            return theirs.clone();
        }
        let mut all = Vec::<Self>::new();
        let is_crowded = ours.len() + theirs.len() > Self::MAX_IN_A_PUSH;
        for position in ours.iter().chain(&**theirs) {
            // The first slot counts for every rank.
            let position = Self { slot: if is_crowded { 0 } else { position.slot }, ..*position };
            match all.iter_mut().find(|it| it.is_like(&position)) {
                Some(own) => raise(&mut own.counts, &position.counts),
                None => all.push(position),
            }
        }
        all.truncate(Self::MAX_IN_A_PUSH);
        all.into()
    }
}

/// What a table knows of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrainingRun {
    /// Which it is.
    pub id: RunId,
    /// The pushes of earlier attempts are refused.
    pub attempt: Attempt,
    /// Whether a push of attempt 0 has been applied, so that more of those may yet come.
    pub is_unfenced: bool,
    /// The highest counts of the applied pushes, by slot. It is empty until there has been one.
    pub slots: Vec<Counts>,
}

impl TrainingRun {
    /// Adds what another shard or table knows of the same run.
    pub fn merge(&mut self, other: &Self) {
        self.attempt = self.attempt.max(other.attempt);
        self.is_unfenced |= other.is_unfenced;
        other.slots.iter().enumerate().for_each(|(slot, counts)| self.raise(slot, counts));
    }

    fn raise(&mut self, slot: usize, counts: &Counts) {
        if self.slots.len() <= slot {
            self.slots.resize(slot + 1, Counts::default());
        }
        raise(&mut self.slots[slot], counts);
    }
}

/// The runs that have last trained a table, the latest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrainingRuns(Vec<TrainingRun>);

impl TrainingRuns {
    /// Beyond this the run that has been idle for longest is forgotten.
    pub const MAX: usize = 8;

    /// Whether no run has trained the table.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether some run may have been forgotten.
    pub fn is_full(&self) -> bool {
        self.0.len() >= Self::MAX
    }

    /// Whether it is within its bounds, as all are that these methods have made.
    pub fn is_bounded(&self) -> bool {
        self.0.len() <= Self::MAX && self.0.iter().all(|it| it.slots.len() <= 1 << u8::BITS)
    }

    /// The run with this `id`, if it is known.
    pub fn get(&self, id: RunId) -> Option<&TrainingRun> {
        self.0.iter().find(|it| it.id == id)
    }

    /// Notes that a push at this `position` has been applied. That too supersedes the attempts before it.
    pub fn note(&mut self, position: &Position) {
        let run = self.latest(position.run);
        run.attempt = run.attempt.max(position.attempt);
        run.is_unfenced |= position.attempt == Attempt(0);
        run.raise(position.slot.into(), &position.counts);
    }

    /// Refuses the attempts before this one from now on. One that has rolled back `forgets` how far those had come.
    pub fn supersede(&mut self, id: RunId, attempt: Attempt, forgets: bool) {
        let run = self.latest(id);
        if forgets && run.attempt < attempt {
            run.slots.clear();
        }
        run.attempt = run.attempt.max(attempt);
    }

    /// Adds what another shard knows of the same table.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().rev().for_each(|run| self.latest(run.id).merge(run));
    }

    fn latest(&mut self, id: RunId) -> &mut TrainingRun {
        match self.0.iter().position(|it| it.id == id) {
            Some(place) => self.0[..=place].rotate_right(1),
            None => {
                self.0.truncate(Self::MAX - 1);
                self.0.insert(0, TrainingRun { id, ..TrainingRun::default() });
            }
        }
        &mut self.0[0]
    }
}

fn raise(counts: &mut Counts, to: &Counts) {
    counts.iter_mut().zip(to).for_each(|(own, other)| *own = *other.max(own));
}
