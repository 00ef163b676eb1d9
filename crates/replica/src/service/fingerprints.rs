//! Refuses a worker of a conflicting map, which gave its ids to other tables.

use std::collections::VecDeque;

use embank_wire::{Catalog, OpenTables, Refusal};

/// A job's hosts all name the same tables, so this is about how many jobs share a shard at no cost.
const MAX_REMEMBERED: usize = 16;

/// The sets of tables that have lately agreed with some revision of the catalog.
#[derive(Default)]
pub(crate) struct Fingerprints(VecDeque<(u64, OpenTables)>);

impl Fingerprints {
    pub fn check(&mut self, catalog: &Catalog, tables: &OpenTables) -> Result<(), Refusal> {
        if self.0.iter().any(|(revision, agreed)| *revision == catalog.revision && agreed == tables) {
            return Ok(());
        }
        if catalog.contradicts(tables) {
            return Err(Refusal::HistoryChanged);
        }
        self.0.truncate(MAX_REMEMBERED - 1);
        self.0.push_front((catalog.revision, tables.clone()));
        Ok(())
    }
}
