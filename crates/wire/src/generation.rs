//! A table's generation, which fences its writers, and its moment, which names the state of its rows.
//!
//! A host takes one generation for a table before its first update is accepted, and every push names it. A load
//! *draws* the next one from shard 0, *announces* it on all shards, *enforces* it on all, and only then compares and
//! writes rows. So no gradient from before the load lands on its rows, and whoever begins later passes on every shard.

use embank_rows::{ShardId, Storage, TableId, mix, number};
use serde::{Deserialize, Serialize};

use crate::cluster::History;
use crate::columns;

number! {
    /// A table's fencing token. It only rises within a [`History`], and each history begins at 0.
    Generation(u64)
}

/// The generation under which a host writes to a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// It has not opened the table. If it pushes to it all the same, that counts as 0.
    #[default]
    None,
    /// It has not trained under this one yet, and would adopt a higher one from a later host of its job.
    Proposed(Generation),
    /// It has trained under this one. A higher one would let its old gradients past a load.
    Settled(Generation),
    /// It has taken none, and this is the highest that it has heard of. It must take one once another host of its
    /// synchronous job trains the table, or a later load would shut out only a part of the job.
    Idle(Generation),
}

impl Claim {
    /// The generation, if it has one.
    pub fn generation(self) -> Option<Generation> {
        match self {
            Self::None => None,
            Self::Idle(generation) | Self::Proposed(generation) | Self::Settled(generation) => {
                Some(generation)
            }
        }
    }

    /// What two hosts of one job agree on: the lowest settled generation, or else the highest proposed one.
    /// Neither the order of claims nor a repeat changes the outcome.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        match (self, other) {
            (Self::Settled(own), Self::Settled(others)) => Self::Settled(own.min(others)),
            (Self::Idle(own), Self::Idle(others)) => Self::Idle(own.max(others)),
            (Self::Proposed(own) | Self::Idle(own), Self::Proposed(others) | Self::Idle(others)) => {
                Self::Proposed(own.max(others))
            }
            (Self::Settled(_), _) | (_, Self::None) => self,
            (_, Self::Settled(_)) | (Self::None, _) => other,
        }
    }
}

/// One stage of a load, on one shard. The log holds it in this form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The history in which the generation was drawn.
    pub history: History,
    /// The tables that get it.
    #[serde(deserialize_with = "columns::short_list")]
    pub tables: Vec<TableId>,
    /// The load's own.
    pub generation: Generation,
    /// How far the shard goes.
    pub stage: FenceStage,
    /// Whether enforcing it also forgets the table's candidates, and a reset what its rows' leases follow from.
    /// Only the logs of formats up to 8 have a fence without this.
    pub renews_usage: bool,
}

/// What a [`Fence`] does. Each stage includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FenceStage {
    /// As `Announce`, but refused as busy unless the generation is new. So no two loads get the same.
    Draw,
    /// Answers carry the generation from now on, unless they carry a higher one.
    Announce,
    /// Pushes under a lower one are refused from now on. So is this fence, if a higher one is enforced.
    Enforce,
    /// The optimizer's state of every row starts anew. That happens once for each generation.
    ResetState,
}

number! {
    /// Names a state of a table's rows. It is the [sum](std::iter::Sum) of its shards' parts.
    ///
    /// Each update, overwrite, deletion and reset of the optimizer's state moves it by a random amount, so two branches
    /// of one table never share a name. Expiry and eviction leave it alone, and a restore brings it back. A table that
    /// nobody has written to is at 0.
    Moment(u64)
}

impl Moment {
    /// Stored moments depend on it.
    const ROUNDING: u64 = 0x6c1f_93d7_48ab_e205;

    /// That of these rows once they are put in this `storage`, which may round them. A table that has none stays as it is.
    #[must_use]
    pub fn stored_as(self, storage: Storage) -> Self {
        if storage == Storage::F32 || self.0 == 0 { self } else { Self(self.0.wrapping_add(Self::ROUNDING)) }
    }

    /// That of the rows which were rounded to these, if any were. Otherwise it names none.
    #[must_use]
    pub fn unrounded(self) -> Self {
        Self(self.0.wrapping_sub(Self::ROUNDING))
    }

    /// One `shard`'s part of a moment that is given to a whole table. Each has some, so that the loss of any changes the sum.
    #[must_use]
    pub fn share(self, shard: ShardId, shards: u32) -> Self {
        let below = |shard: u32| match shard {
            0 => 0,
            _ if shard == shards || self.0 == 0 => self.0,
            _ => mix(self.0 ^ mix(shard.into())),
        };
        Self(below(shard.0 + 1).wrapping_sub(below(shard.0)))
    }
}

impl std::iter::Sum for Moment {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        Self(parts.fold(0, |sum, part| sum.wrapping_add(part.0)))
    }
}
