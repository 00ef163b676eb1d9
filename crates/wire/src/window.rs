//! Long rounds: what hosts and shards say to each other while a job trains in *windows*.
//!
//! A shard then has a round only in every few steps, which are its *turns*. The steps after one turn, up to and including
//! the next, are a window. The answer to the round that ends window j is first needed in window j + 2, so no step waits
//! for it. The few *hot* rows that could not bear that lag are stepped by the trainers themselves, and the shard adds
//! their *moves*. `docs/internals/windows.md` follows a window from end to end.

use bytes::Bytes;
use embank_rows::{Optimizer, RowId, ShardId, TableId};
use serde::{Deserialize, Serialize};

use crate::columns::{self, ensure};
use crate::forecast::RowList;
use crate::hot_rows::HotRows;
use crate::malformed::Malformed;
use crate::staleness::Staleness;

/// How many steps a window has: 2, 4, 8 or 16.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Stride(u32);

/// What the final push of a [`crate::Part::Window`] has besides its rows. Call the window that it ends j.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WindowPart {
    /// In how many of the window's steps the host had gradients.
    pub trained_steps: u32,
    /// The rows that the host will train in window j + 2. All hosts' together elect its hot rows.
    pub nominees: Nominees,
    /// How each hot row has changed in window j, with its optimizer's state. One host of the job sends them.
    pub moves: HotRows,
    /// Whether this part has all of the host's gradients for those rows, and the moves have them too. Unless that holds
    /// for every host, the shard ignores the moves and applies the sums, so that each gradient counts once.
    pub has_all_sums: bool,
    /// A checksum of what the host's own moves were made from. Hosts that disagree about it no longer step the hot rows
    /// alike.
    pub checksum: u64,
}

/// Distinct rows, each with its occurrences on one host in one window.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Nominees {
    pub(crate) rows: RowList,
    /// A number of variable length for each row.
    #[serde(with = "crate::zero_copy")]
    pub(crate) counts: Bytes,
    /// Whether the ids may get short names, as those of compact rows do.
    pub(crate) is_compact: bool,
}

/// What a shard says of its hot rows after the round that ends window j.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WindowAnswer {
    /// The rows that are hot in window j + 1 or j + 2, in an order that is the same for all hosts and in every run.
    pub hot: HotRows,
    /// Whether the round that ends window j + 2 might be too large for one log entry, so that the job must leave windows.
    pub is_too_large: bool,
    /// The lag that is expected in window j + 2.
    pub lag: Lag,
    /// Whether a host of the job has flushed since that round. The rows may then have some of window j + 1's updates
    /// already, so that adding its moves would count those twice.
    pub is_after_flush: bool,
}

/// How much a window's lookups of cold rows will miss. It is high where many uses fall on rows that come and go within
/// a few windows, and a job whose shards together keep finding more than is allowed leaves windows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    /// What the shard expects from the nominees' counts and pasts.
    pub expected: u64,
    /// What so many uses can bear without harm to the model.
    pub allowed: u64,
}

/// How far a table has been trained, which decides how long a stride it can bear.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableAge {
    /// The steps that have trained it since its optimizer's state was last reset.
    pub steps: u64,
    /// The sum of their learning rates.
    pub rate_sum: f64,
}

impl Stride {
    /// From the shortest to the longest.
    pub const ALL: [Self; 4] = [Self(2), Self(4), Self(8), Self(16)];

    /// How many steps a window has.
    #[inline]
    pub fn steps(self) -> u64 {
        self.0.into()
    }

    /// The last step of the window in which one `shard` of so many `shards` is at `step`.
    ///
    /// Shards that follow each other share a turn. A cluster deals them out to its servers one by one, so each server's
    /// shards are spread evenly over the turns, however many servers there are.
    #[inline]
    pub fn turn(self, shard: ShardId, shards: u32, step: u64) -> u64 {
        let phase = u64::from(shard.0) * self.steps() / u64::from(shards.max(self.0));
        step + (step.wrapping_add(phase).wrapping_neg() & (self.steps() - 1))
    }

    /// The most windows that a row's lease covers, which is at least 1. Its gradients stay unacknowledged for one more.
    pub fn longest_lease(self, staleness: &Staleness, optimizer: &Optimizer) -> u32 {
        let within_write_bound = (staleness.write_bound / self.0).saturating_sub(1);
        within_write_bound.min(staleness.longest_lease(optimizer) / self.0).max(1)
    }
}

impl TryFrom<u32> for Stride {
    type Error = String;

    fn try_from(steps: u32) -> Result<Self, String> {
        let found = Self::ALL.into_iter().find(|it| it.0 == steps);
        found.ok_or_else(|| format!("a stride must be 2, 4, 8 or 16; got {steps}"))
    }
}

impl From<Stride> for u32 {
    fn from(stride: Stride) -> Self {
        stride.0
    }
}

impl Lag {
    /// The lag of one use that misses all that its row has ever learned. Sums of whole numbers do not depend on their order.
    pub const WHOLE_USE: u64 = 1 << 20;

    /// Both together.
    pub fn plus(self, other: Self) -> Self {
        Self {
            expected: self.expected.saturating_add(other.expected),
            allowed: self.allowed.saturating_add(other.allowed),
        }
    }

    /// So many `times` itself.
    pub fn times(self, times: u64) -> Self {
        Self { expected: self.expected.saturating_mul(times), allowed: self.allowed.saturating_mul(times) }
    }
}

impl Nominees {
    /// A host nominates at most so many rows to one shard.
    pub const MAX_ROWS: usize = 1 << 19;

    /// There must be one of the `counts` for each of the `rows`.
    pub fn new(rows: RowList, counts: impl Iterator<Item = u32>, is_compact: bool) -> Self {
        let mut bytes = Vec::with_capacity(rows.count());
        counts.for_each(|count| columns::put(&mut bytes, count.into()));
        Self { rows, counts: bytes.into(), is_compact }
    }

    /// Which rows they are.
    pub fn rows(&self) -> &RowList {
        &self.rows
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.rows.count()
    }

    /// Visits each row with its count. Stops early where malformed.
    #[inline]
    pub fn for_each(&self, mut visit: impl FnMut(TableId, RowId, u32)) {
        let mut counts = &self.counts[..];
        for run in self.rows.runs() {
            for id in run.ids() {
                let Some(count) = columns::take(&mut counts) else { return };
                visit(run.table, id, count.try_into().unwrap_or(u32::MAX));
            }
        }
    }

    /// Their size.
    pub fn bytes(&self) -> usize {
        self.rows.bytes() + self.counts.len()
    }
}

impl WindowPart {
    /// The size of its lists.
    pub fn bytes(&self) -> usize {
        self.nominees.bytes() + self.moves.bytes()
    }

    /// Refuses what no host sends after a window of this `stride`. Only a shard can check the moves' floats.
    pub fn check(&self, stride: Stride) -> Result<(), Malformed> {
        let Nominees { rows, counts, .. } = &self.nominees;
        ensure(self.trained_steps <= stride.0, "more trained steps than a window has")?;
        ensure(rows.count() <= Nominees::MAX_ROWS, "too many nominees")?;
        let (listed, counted) = (rows.runs().map(|run| run.count()), counts.iter().filter(|&&it| it < 0x80));
        let are_whole = listed.sum::<usize>() == rows.count() && counted.count() == rows.count();
        ensure(are_whole, "the nominees are cut short")?;
        ensure(self.moves.bytes() <= HotRows::MAX_LIST_BYTES, "too many moves")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_that_are_dealt_to_any_number_of_servers_give_each_server_even_turns() {
        for (stride, servers) in
            Stride::ALL.into_iter().flat_map(|it| (1..=240).map(move |servers| (it, servers)))
        {
            for (shards, server) in (1..=8).flat_map(|each| (0..servers).map(move |it| (each * servers, it)))
            {
                let mut rounds = vec![0; stride.steps() as usize];
                for shard in (server..shards).step_by(servers as usize) {
                    rounds[stride.turn(ShardId(shard), shards, 0) as usize] += 1;
                }
                let (least, most) = (rounds.iter().min().unwrap(), rounds.iter().max().unwrap());
                assert!(most - least <= 1, "{shards} shards on {servers} servers: {rounds:?}");
            }
        }
    }
}
