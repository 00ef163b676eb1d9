//! Whether a restore's rows will fit on the servers, judged while the tables that it replaces are still whole.
//!
//! Only growth is refused, so a full cluster can always go back to fewer rows.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use embank_checkpoint::{Checkpoint, Location, row_file};
use embank_rows::{RowId, TableId, TableSpec};
use embank_shard::RowBlock;
use embank_wire::status::{ServerStatus, ShardCondition, ShardStatus, Status};
use embank_wire::{Cause, Full, TableInfo, size};

use crate::{Error, Result, Transfers};

/// What the index and its lists take for a row in memory, and for one on disk.
const HOT_OVERHEAD_BYTES: f64 = 24.0;
const COLD_OVERHEAD_BYTES: f64 = 16.0;
/// A server's report may be from before a drop that has made room.
const REPORT_DELAY: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A table over all shards. One that is to go has negative counts.
struct Change {
    spec: TableSpec,
    rows: f64,
    candidates: f64,
}

impl Change {
    fn row_bytes(&self) -> f64 {
        RowBlock::row_bytes(self.spec.stored_words()) as f64
    }

    /// On a server that keeps at least this `share` of its rows in memory.
    fn memory_bytes(&self, share: f64) -> f64 {
        let overhead = share * HOT_OVERHEAD_BYTES + (1.0 - share) * COLD_OVERHEAD_BYTES;
        self.rows * ((share * self.row_bytes()).max(size_of::<RowId>() as f64) + overhead)
            + self.candidates * (RowBlock::row_bytes(0) as f64 + HOT_OVERHEAD_BYTES)
    }
}

impl Transfers {
    /// Refuses to put the tables of the `sources` in the place of the `replaced`, if some server has no room for that.
    pub(crate) fn check_room(
        &self,
        location: &Location,
        sources: &[Checkpoint],
        min_updates: u64,
        replaced: &[TableInfo],
    ) -> Result<()> {
        let saved = || sources.iter().flat_map(|it| &it.tables);
        let mut changes = Vec::from_iter(saved().map(|it| Change {
            spec: it.spec,
            rows: it.rows as f64,
            candidates: it.candidates as f64,
        }));
        if shortage(&self.control.status()?, &changes).is_none() {
            return Ok(());
        }
        if min_updates > 1 {
            changes.clear();
            for source in sources {
                changes.extend(sample_frequent_rows(location, source, min_updates)?);
            }
        }
        let live = match self.table_stats(&Vec::from_iter(replaced.iter().map(|table| table.id))) {
            // Another restore has got in first, so there are no live rows to spare.
            Err(Error::Refused(Cause::TableDropped { .. })) => return Ok(()),
            live => live?,
        };
        for (table, it) in replaced.iter().zip(live) {
            changes.push(Change {
                spec: table.spec,
                rows: -(it.rows as f64),
                candidates: -(it.candidates as f64),
            });
        }
        let began = Instant::now();
        while let Some((full, why)) = shortage(&self.control.status()?, &changes) {
            if began.elapsed() > REPORT_DELAY {
                tracing::warn!("{why}. No table has been changed");
                return Err(Cause::Full(full).into());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}

fn shortage(status: &Status, changes: &[Change]) -> Option<(Full, String)> {
    status.servers.iter().find_map(|&ServerStatus { id, usage, .. }| {
        let has_rows = |it: &&ShardStatus| {
            it.primary == Some(id) || (it.in_sync.contains(&id) && it.state != ShardCondition::Degraded)
        };
        let part = status.shards.iter().filter(has_rows).count() as f64 / status.shards.len() as f64;
        let (usage, growth) =
            (usage?, |bytes: &dyn Fn(&Change) -> f64| part * changes.iter().map(bytes).sum::<f64>());
        let share = f64::from(usage.min_in_memory_ppm) / 1e6;
        let free_bytes = usage.memory_budget_bytes.saturating_sub(usage.least_memory_bytes);
        let needs = [
            (Full::Memory(id), "memory", growth(&|it| it.memory_bytes(share)) as u64, free_bytes),
            (Full::Disk(id), "disk", growth(&|it| it.rows * it.row_bytes()) as u64, usage.disk_free_bytes),
        ];
        let (full, what, needed, free) = needs.into_iter().find(|&(.., needed, free)| needed > free)?;
        let (needed, free) = (size::show(needed), size::show(free));
        Some((
            full,
            format!("the restore needs {needed} more of server {id}'s {what}, of which {free} is free"),
        ))
    })
}

/// The rows that have taken `min_updates` steps, going by those of one shard.
fn sample_frequent_rows(location: &Location, source: &Checkpoint, min_updates: u64) -> Result<Vec<Change>> {
    let mut found =
        HashMap::<TableId, _>::from_iter(source.tables.iter().map(|it| (it.id, (it.spec, HashSet::new()))));
    for file in &source.shards[0].files {
        row_file::read_blocks(location, file, |table, block| {
            let Some((spec, ids)) = found.get_mut(&table) else { return Ok(()) };
            match block {
                row_file::Block::Removed(gone) => gone.iter().for_each(|id| _ = ids.remove(id)),
                row_file::Block::Rows(bytes) => {
                    let block = RowBlock::from_bytes(bytes);
                    let rows =
                        block.rows(spec.row_floats()).map_err(|why| location.damaged(&file.name, why))?;
                    let frequent = rows.filter(|row| { row.header.version }.age() >= min_updates);
                    ids.extend(frequent.map(|row| row.header.id));
                }
            }
            location.check_interrupt()
        })?;
    }
    let change = |(spec, ids): (_, HashSet<RowId>)| Change {
        spec,
        rows: (ids.len() * source.shards.len()) as f64,
        candidates: 0.0,
    };
    Ok(found.into_values().map(change).collect())
}
