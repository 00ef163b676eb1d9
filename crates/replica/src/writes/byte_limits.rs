//! Refuses the writes of a namespace that has reached its limit of bytes, as a full server refuses everybody's.
//!
//! Rows spread evenly, so each shard allows an equal share of a limit, and needs to ask no other. A namespace can pass
//! its share by the writes that were logged, and not yet applied, when it reached it.

use embank_placement::ClusterMap;
use embank_rows::TableId;
use embank_shard::Shard;
use embank_wire::{Full, Refusal, TableSet};

#[derive(Default)]
pub(crate) struct ByteLimits {
    limits: Vec<Limit>,
    /// The tables that are under any limit.
    limited: TableSet,
}

struct Limit {
    /// The tables of the namespace and of all below it, hidden ones too, unless the root's restore is filling those.
    tables: TableSet,
    share_bytes: u64,
    /// Writes that can add this much need no new count, which takes a look at every table.
    uncounted_bytes: u64,
}

impl ByteLimits {
    pub fn new(map: &ClusterMap) -> Self {
        let limits = map.byte_limits.iter().map(|(namespace, bytes)| {
            let tables = map.catalog.tables.iter().filter(|table| namespace.relative(&table.name).is_some());
            let tables = tables.filter(|table| namespace.is_root() || table.loaders_depth() != Some(0));
            let share_bytes = bytes / u64::from(map.settings.shards);
            Limit { tables: tables.map(|table| table.id).collect(), share_bytes, uncounted_bytes: 0 }
        });
        let limits = Vec::from_iter(limits.filter(|limit| !limit.tables.is_empty()));
        Self { limited: limits.iter().fold(TableSet::default(), |all, it| all.union(&it.tables)), limits }
    }

    /// Whether a write to these `tables` may be logged, which adds at most `growth_bytes`.
    pub fn admit(
        &mut self,
        tables: impl Iterator<Item = TableId>,
        growth_bytes: u64,
        shard: &Shard,
    ) -> Result<(), Refusal> {
        if self.limits.is_empty() {
            return Ok(());
        }
        let written = TableSet::from_iter(tables.map(TableId::owner).filter(|&it| self.limited.contains(it)));
        let is_written = |limit: &&mut Limit| {
            written.runs().any(|(ids, ())| limit.tables.has_any_in(*ids.start(), *ids.end()))
        };
        for limit in self.limits.iter_mut().filter(is_written) {
            if growth_bytes >= limit.uncounted_bytes {
                let used: u64 = limit.tables.iter().map(|(table, ())| shard.footprint(table).bytes).sum();
                // The other half is for the writes that this count has missed.
                limit.uncounted_bytes = limit.share_bytes.saturating_sub(used) / 2;
                if used >= limit.share_bytes {
                    return Err(Refusal::Full(Full::Namespace));
                }
            }
            limit.uncounted_bytes = limit.uncounted_bytes.saturating_sub(growth_bytes);
        }
        Ok(())
    }
}
