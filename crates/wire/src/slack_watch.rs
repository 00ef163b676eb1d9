//! What a shard remembers of whether the default slack harms a table. `shard/src/apply/watch.rs` has the rule.

use serde::{Deserialize, Serialize};

/// One shard's watch over one table. Times are the table's [age](crate::TableAge::steps), and all zero is a new table's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlackWatch {
    /// The table has no slack before this age.
    pub suspended_until: u64,
    /// How long its latest suspension is, unless the slack has been found harmless since.
    pub suspension: u32,
    /// Rounds are measured from this age on, until there is a verdict.
    pub measured_from: u64,
    /// How many have been, and their sum.
    pub rounds: u32,
    #[allow(missing_docs, reason = "the comment above covers it")]
    pub sum: Echo,
    /// The root of the sum of the squares of what each had beyond the limit.
    pub spread: f32,
}

/// How much a round's gradients ask again for steps that their rows have taken, but that their hosts had not seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Echo {
    /// The products of gradients and such steps, summed over the rows in which they agree.
    pub along: f32,
    /// The same where they oppose each other, without the sign.
    pub against: f32,
    /// The products of all gradients and their own steps.
    pub progress: f32,
}

impl SlackWatch {
    /// Whether rounds can have left it.
    pub fn is_sound(&self) -> bool {
        self.sum.is_sound() && (0.0..=Echo::MAX).contains(&self.spread)
    }
}

impl Echo {
    /// Its sums stop growing here.
    pub const MAX: f32 = 1e37;

    /// Whether gradients can have given it.
    pub fn is_sound(&self) -> bool {
        [self.along, self.against, self.progress].iter().all(|it| (0.0..=Self::MAX).contains(it))
    }
}
