//! What must hold between any two calls. The simulator checks it after every event.

use crate::cache::Cache;
use crate::directory::Slot;

impl Cache {
    /// Panics unless every accepted update is in exactly one place. It looks at every row.
    pub fn check_invariants(&self) {
        let mut in_flight = vec![0; self.core.directory.slots()];
        for row in self.writes.streams().flat_map(|stream| stream.row_refs()) {
            in_flight[row.slot as usize] += row.updates;
        }
        let (mut pending, mut cached, mut dirty) = (0, 0, Vec::new());
        for (slot, in_flight) in (0 as Slot..).zip(in_flight) {
            let entry = &self.core.directory[slot];
            assert_eq!(entry.in_flight, in_flight, "row {} miscounts its updates in flight", entry.id);
            assert_eq!(entry.buffered > 0, entry.held.steps() > 0, "row {} miscounts its buffer", entry.id);
            pending += u64::from(in_flight) + u64::from(entry.buffered);
            cached += usize::from(entry.is_cached());
            dirty.extend((entry.buffered > 0).then_some(slot));
        }
        assert_eq!(pending, self.core.stats.updates_pending(), "an update is in no place, or in two");
        assert_eq!(
            dirty,
            self.core.directory.dirty_slots(0, 1),
            "the flush timer would miss a buffered update"
        );
        assert_eq!(cached, self.eviction.cached_rows(), "the cached rows are miscounted");
    }
}
