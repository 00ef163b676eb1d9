//! How much of a shard a table takes, and whether anybody still trains it.

use embank_rows::TableId;
use embank_wire::control::Footprint;

use crate::persist::block::RowBlock;
use crate::shard::Shard;

impl Shard {
    /// A table's footprint, which is empty if this shard lacks the table.
    pub fn footprint(&self, id: TableId) -> Footprint {
        let Some(table) = self.tables.get(&id) else { return Footprint::default() };
        let candidates = self.tables.get(&id.candidates()).map_or(0, |it| it.row_count());
        let bytes = u64::from(table.row_count()) * RowBlock::row_bytes(table.spec.stored_words()) as u64
            + u64::from(candidates) * RowBlock::row_bytes(0) as u64;
        // A shard without rows does not count time.
        let knows = bytes > 0 && self.is_trained(id) == Some(true);
        Footprint { bytes, idle_ms: knows.then(|| table.push_stats.pauses.idle_ms(self.timeline.now_ms())) }
    }
}
