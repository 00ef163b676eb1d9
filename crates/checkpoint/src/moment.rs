//! What callers know a state of a table by: its name, and enough of its past to tell whether it follows another.
//!
//! A *branch* is a stretch of one table's life in which only training has moved its rows. A restore, an overwrite and
//! a new history each begin another. Within a branch, the count of updates puts moments in order, and then the edits.

use embank_rows::{TableId, TableSpec, mix};
use embank_wire::transfer::TableStats;
use embank_wire::{ClusterId, History, Moment, frame};
use serde::{Deserialize, Serialize};

/// One state of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableMoment {
    /// What its shards call it.
    pub moment: Moment,
    /// The branch that it is on.
    pub branch: u64,
    /// How many updates the table had taken.
    pub updates: u64,
    /// How many steps had trained it.
    pub steps: u64,
    /// Rises with each deletion of rows and each reset of the optimizer's state.
    #[serde(default)]
    pub edits: u64,
    /// How many restores have changed the storage of its rows since those were last trained. Earlier releases did not count them.
    #[serde(default)]
    pub roundings: u32,
}

impl TableMoment {
    /// That of a `table` whose shards together have these `stats`.
    pub fn new(cluster: ClusterId, history: History, table: TableId, stats: &TableStats) -> Self {
        let TableStats { moment, updates, steps, overwrites, .. } = *stats;
        let edits = stats.retention.rows_deleted.saturating_add(stats.state_reset_at.0);
        let roundings = if updates == stats.origin.updates { stats.origin.roundings } else { 0 };
        Self {
            moment,
            branch: hash(&(cluster, history, table, overwrites)),
            updates,
            steps,
            edits,
            roundings,
        }
    }

    /// The text that state dicts keep, and that `embank.Moment` reads. Its first part names the rows.
    pub fn text(&self, spec: &TableSpec) -> String {
        // The shards give all untouched tables one moment, but their rows are alike only if they start alike.
        let name = hash(&(self.moment, spec.dim, spec.init));
        let edits = if self.edits > 0 { format!("-{}", self.edits) } else { String::new() };
        format!("{name:016x}-{:016x}-{}-{}{edits}", self.branch, self.updates, self.steps)
    }
}

/// Stored moments depend on it, so it must never change.
pub(crate) fn hash(value: &impl Serialize) -> u64 {
    let mut bytes = Vec::new();
    frame::serialize(value, &mut bytes);
    bytes.into_iter().fold(0, |hash, byte| mix(hash ^ u64::from(byte)))
}
