//! Whether a restore's rows will fit on the servers, beside the tables that they are to replace.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use embank_checkpoint::{Checkpoint, Location, row_file};
use embank_rows::{RowId, TableId, TableSpec};
use embank_shard::RowBlock;
use embank_wire::status::{ServerStatus, ShardStatus, Status, Usage};
use embank_wire::{Cause, Full, TableInfo, size};

use crate::transfers::{MAX_DIRECT_SHARDS, totals};
use crate::{Error, Result, Transfers};

/// What the index and its lists take for a row in memory, and for one on disk.
const HOT_OVERHEAD_BYTES: f64 = 24.0;
const COLD_OVERHEAD_BYTES: f64 = 16.0;
/// A server's report may be from before a drop that has made room.
const REPORT_DELAY: Duration = Duration::from_secs(2);
/// Compactions go on after the writes have stopped, and each takes disk before it gives back more.
const COMPACTION_DELAY: Duration = Duration::from_secs(15);
/// So much more room is worth waiting on for, however large the restore is.
const PROGRESS_BYTES: u64 = 16 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A table, or one shard's part of it.
struct Load {
    spec: TableSpec,
    rows: f64,
    candidates: f64,
}

impl Load {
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
    /// Refuses to load the tables of the `sources`, if some server has no room for them once those `leaving` have gone.
    pub(crate) fn check_room(
        &self,
        location: &Location,
        sources: &[Checkpoint],
        min_updates: u64,
        replaced: &[&TableInfo],
        leaving: &[&TableInfo],
    ) -> Result<()> {
        let judge = |loads: &[Load]| -> Result<_> {
            let status = self.control.status()?;
            if shortage(&status, loads, &[], &[]).is_none() {
                return Ok(None);
            }
            Ok(shortage(&status, loads, &self.loads_of(replaced)?, &self.loads_of(leaving)?))
        };
        let saved = || sources.iter().flat_map(|it| &it.tables);
        let mut loads = Vec::from_iter(saved().map(|it| Load {
            spec: it.spec,
            rows: it.rows as f64,
            candidates: it.candidates as f64,
        }));
        if judge(&loads)?.is_none() {
            return Ok(());
        }
        if min_updates > 1 {
            loads.clear();
            for source in sources {
                loads.extend(sample_frequent_rows(location, source, min_updates)?);
            }
        }
        let (mut wait, began) = (Wait::default(), Instant::now());
        while let Some(shortage) = judge(&loads)? {
            if wait.is_in_vain(began.elapsed(), &shortage) {
                return Err(refusal(shortage.full, shortage.needed, shortage.free).into());
            }
            // The job's other ranks must not take this one for stuck.
            crate::advances().fetch_add(1, Relaxed);
            location.check_interrupt()?;
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// What those of the `tables` that still exist hold now, on each shard.
    fn loads_of(&self, tables: &[&TableInfo]) -> Result<Vec<Vec<Load>>> {
        let mut tables = tables.to_vec();
        while !tables.is_empty() {
            let ids = Vec::from_iter(tables.iter().map(|it| it.id));
            let loads = self.for_each_shard("counting", MAX_DIRECT_SHARDS, |shard, _| {
                let stats = totals(vec![self.shard_stats(shard, &ids)?], ids.len())?;
                let loads = tables.iter().zip(stats).map(|(table, it)| Load {
                    spec: table.spec,
                    rows: it.rows as f64,
                    candidates: it.candidates as f64,
                });
                Ok(loads.collect())
            });
            match loads {
                Err(Error::Refused(Cause::TableDropped { .. })) => {
                    let catalog = self.catalog()?;
                    if tables.extract_if(.., |it| catalog.table(it.id).is_none()).count() == 0 {
                        break;
                    }
                }
                loads => return loads,
            }
        }
        Ok(Vec::new())
    }
}

struct Shortage {
    full: Full,
    needed: u64,
    free: u64,
}

/// A restore waits for as long as room keeps coming free.
#[derive(Default)]
struct Wait {
    /// Lacking less than this is progress.
    goal_bytes: Option<u64>,
    shrunk_at: Duration,
}

impl Wait {
    fn is_in_vain(&mut self, now: Duration, &Shortage { full, needed, free }: &Shortage) -> bool {
        let lacking = needed - free;
        if self.goal_bytes.is_none_or(|goal| lacking < goal) {
            self.goal_bytes = Some(lacking.saturating_sub((needed / 16).min(PROGRESS_BYTES)));
            self.shrunk_at = now;
        }
        now - self.shrunk_at > if matches!(full, Full::Disk(_)) { COMPACTION_DELAY } else { REPORT_DELAY }
    }
}

fn refusal(full: Full, needed: u64, free: u64) -> Cause {
    let (what, remedy) = match full {
        Full::Memory(id) => (format!("server {id}'s memory"), "Raise --memory, lower --min-in-memory"),
        Full::Disk(id) => (format!("server {id}'s disk"), "Free some of the disk"),
        _ => return Cause::Full(full),
    };
    let (needed, free) = (size::show(needed), size::show(free));
    let detail = format!(
        "it needs {needed} of {what} beside the live tables, and {free} is free. {remedy}, add servers, restore one \
         table at a time, or verify the checkpoint and drop the tables that it replaces"
    );
    Cause::NoRoom { full, detail }
}

fn shortage(
    status: &Status,
    loads: &[Load],
    replaced: &[Vec<Load>],
    leaving: &[Vec<Load>],
) -> Option<Shortage> {
    status.servers.iter().find_map(|&ServerStatus { id, usage, .. }| {
        // A backup that takes only the log is not in sync, and an archive takes no memory.
        let has_rows = |it: &&ShardStatus| {
            it.primary == Some(id) || (it.in_sync.contains(&id) && it.archive != Some(id))
        };
        let part = status.shards.iter().filter(has_rows).count() as f64 / status.shards.len() as f64;
        let held = |shards: &[Vec<Load>], bytes: &dyn Fn(&Load) -> f64| {
            let own = status.shards.iter().zip(shards).filter(|(it, _)| has_rows(it));
            own.flat_map(|(_, loads)| loads).map(bytes).sum::<f64>()
        };
        let coming = |bytes: &dyn Fn(&Load) -> f64| part * loads.iter().map(bytes).sum::<f64>();
        let (usage, growth) = (usage?, |bytes: &dyn Fn(&Load) -> f64| coming(bytes) - held(leaving, bytes));
        let share = f64::from(usage.min_in_memory_ppm) / 1e6;
        // The estimate is on the high side. Where the tables to be replaced are seen to take less, so will as much of their twins.
        let estimated = held(replaced, &|it| it.memory_bytes(share));
        let least = usage.least_memory_bytes as f64;
        let scale = if estimated > least { least / estimated } else { 1.0 };
        // As much as is to be replaced may wait on disk, whatever the share.
        let pinned = |it: &Load| it.memory_bytes(share) - it.memory_bytes(0.0);
        let waived = |twins: f64| twins.min(held(replaced, &pinned));
        let waived = waived(coming(&pinned)) - waived(held(leaving, &pinned));
        let memory = growth(&|it| it.memory_bytes(share));
        let free_bytes = usage.memory_budget_bytes.saturating_sub(usage.least_memory_bytes);
        let disk_bytes =
            usage.disk_free_bytes.saturating_sub(Usage::reserve_against_loads(usage.disk_reserve_bytes));
        let needs = [
            Shortage {
                full: Full::Memory(id),
                needed: (memory - (1.0 - scale) * memory.min(estimated) - scale * waived) as u64,
                free: free_bytes,
            },
            Shortage {
                full: Full::Disk(id),
                needed: growth(&|it| it.rows * it.row_bytes()) as u64,
                free: disk_bytes,
            },
        ];
        needs.into_iter().find(|it| it.needed > it.free)
    })
}

/// The rows that have taken `min_updates` steps, going by those of one shard.
fn sample_frequent_rows(location: &Location, source: &Checkpoint, min_updates: u64) -> Result<Vec<Load>> {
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
    let load = |(spec, ids): (_, HashSet<RowId>)| Load {
        spec,
        rows: (ids.len() * source.shards.len()) as f64,
        candidates: 0.0,
    };
    Ok(found.into_values().map(load).collect())
}

#[cfg(test)]
mod tests {
    use embank_wire::ServerId;

    use super::*;

    #[test]
    fn a_restore_waits_out_compactions_but_not_a_disk_that_stays_full() {
        let mut wait = Wait::default();
        let mut is_in_vain = |(second, free_mib): (u64, u64)| {
            let shortage =
                Shortage { full: Full::Disk(ServerId(1)), needed: 1000 << 20, free: free_mib << 20 };
            wait.is_in_vain(Duration::from_secs(second), &shortage)
        };
        // A server's free disk in the seconds after training.
        assert!(!(0..).zip([804, 786, 771, 753, 819, 801, 784, 768, 918]).any(&mut is_in_vain));
        assert!(!is_in_vain((20, 918)));
        assert!(is_in_vain((24, 918)));
    }
}
