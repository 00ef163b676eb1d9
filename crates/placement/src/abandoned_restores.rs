//! Drops the hidden tables of a restore whose caller has gone, so that they hold no room for good.
//!
//! No live row is at stake. A caller that was only paused finds its tables gone, and fails with nothing changed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_wire::timings::RESTORE_EXPIRY;
use embank_wire::{Catalog, Time};

/// A longer gap between two reviews was a pause or an outage, in which no caller could be heard.
const LONGEST_GAP: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct AbandonedRestores {
    /// Each restore's heartbeats, and for how long they have stood still.
    silences: BTreeMap<String, (u64, Duration)>,
    reviewed_at: Time,
}

impl AbandonedRestores {
    /// Call it only while callers can change the catalog.
    pub fn review(&mut self, now: Time, catalog: &mut Catalog) {
        let passed = (now.max(self.reviewed_at) - self.reviewed_at).min(LONGEST_GAP);
        let (before, mut abandoned) = (std::mem::take(&mut self.silences), BTreeSet::new());
        self.reviewed_at = now;
        for (token, tables) in catalog.restores() {
            let heartbeats = tables.iter().map(|table| table.heartbeats).fold(0, u64::wrapping_add);
            let silence = match before.get(token) {
                Some(&(known, silence)) if known == heartbeats => silence + passed,
                _ => Duration::ZERO,
            };
            self.silences.insert(token.to_owned(), (heartbeats, silence));
            if silence >= RESTORE_EXPIRY {
                abandoned.extend(tables.iter().map(|table| table.id));
            }
        }
        if !abandoned.is_empty() {
            catalog.tables.retain(|table| !abandoned.contains(&table.id));
            catalog.revision += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::{Init, Optimizer, TableId, TableSpec};
    use embank_wire::TableInfo;

    use super::*;

    #[test]
    fn only_a_restore_that_could_have_been_heard_and_was_not_loses_its_tables() {
        let names = [("a", 0), ("a (lives)", 1), ("b (lives)", 1), ("c (dead)", 3), ("d (import)", 0)];
        let table = |((name, heartbeats), id): ((&str, u64), u32)| TableInfo {
            loading: name.contains(' '),
            heartbeats,
            ..TableInfo::new(TableId(id), name.into(), TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros))
        };
        let mut catalog =
            Catalog { tables: names.into_iter().zip(1..).map(table).collect(), ..Catalog::default() };
        let mut restores = AbandonedRestores::default();
        let mut ids_after = |seconds: std::ops::Range<u64>| {
            for second in seconds {
                catalog.tables[1].heartbeats += u64::from(second % 5 == 0);
                restores.review(Time(0) + Duration::from_secs(second), &mut catalog);
            }
            Vec::from_iter(catalog.tables.iter().map(|table| table.id.0))
        };
        assert_eq!(ids_after(0..20), [1, 2, 3, 4, 5]);
        assert_eq!(ids_after(500..505), [1, 2, 3, 4, 5]);
        assert_eq!(ids_after(505..600), [1, 2, 3, 5]);
    }
}
