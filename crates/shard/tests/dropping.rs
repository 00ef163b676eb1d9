//! Dropping tables. This has a process to itself, because it watches that process's memory.
#![cfg(target_os = "linux")]

use std::sync::mpsc::{Receiver, Sender, channel};

use embank_rows::{Init, Optimizer, RowId, ShardId, TableId, TableSpec, Version};
use embank_shard::{LogEntry, RowBlockBuilder, RowHeader, Shard, ShardConfig};
use embank_store::drop_in_background;
use embank_wire::{Catalog, Staleness, TableInfo};

const DIM: usize = 1024;

/// What the process has in memory, with the kernel's tables for it.
fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let lines = status.lines().filter(|line| line.starts_with("RssAnon:") || line.starts_with("VmPTE:"));
    lines.map(|line| line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10).sum()
}

fn shard_of(tables: u32, rows: u64, dim: usize) -> Shard {
    let spec = TableSpec::new(dim, Optimizer::sgd(1.0), Init::Zeros);
    let staleness = Staleness::default();
    let table = |id| TableInfo { staleness, loading: true, ..TableInfo::new(id, format!("{id}"), spec) };
    let ids = || (1..=tables).map(TableId);
    let mut shard = Shard::new(ShardConfig::new(ShardId(0), 1, 0));
    let catalog = Catalog { revision: 1, tables: ids().map(table).collect(), ..Catalog::default() };
    shard.apply(shard.applied().next(), &LogEntry::Catalog(catalog));
    let mut block = RowBlockBuilder::default();
    for id in (0..rows).map(RowId) {
        block.add(&RowHeader { id, version: Version(1), ..RowHeader::default() }, &vec![0; 4 * dim]);
    }
    let block = block.finish();
    for table in ids() {
        shard.apply(shard.applied().next(), &LogEntry::Load { table, rows: block.clone() });
    }
    shard
}

/// Holds up the thread that frees memory, until its sender is dropped.
struct Obstacle(Receiver<()>);

impl Drop for Obstacle {
    fn drop(&mut self) {
        let _ = self.0.recv();
    }
}

fn wait_until_freed() {
    let (last, is_dropped): (Sender<()>, _) = channel();
    drop_in_background(last, u64::MAX);
    let _ = is_dropped.recv();
}

#[test]
fn small_tables_are_counted_in_full_and_whoever_drops_them_does_not_free_them() {
    let empty = resident_bytes();
    let tiny = shard_of(2000, 3000, 1);
    let (taken, counted) = (resident_bytes() - empty, tiny.memory_bytes());
    assert!((taken * 19 / 20..taken * 5 / 4).contains(&counted), "{counted} of {taken} bytes are counted");

    let drop_tables = |mut shard: Shard| {
        shard
            .apply(shard.applied().next(), &LogEntry::Catalog(Catalog { revision: 2, ..Catalog::default() }));
        assert_eq!(shard.memory_bytes(), 0);
    };
    for get_rid_of in [drop_tables, drop] {
        let shard = shard_of(100, 250, DIM);
        let (bytes, (release, obstacle)) = (shard.memory_bytes(), channel());
        drop_in_background(Obstacle(obstacle), u64::MAX);
        let before = resident_bytes();
        get_rid_of(shard);
        assert!(resident_bytes() > before - bytes / 10, "the caller freed the tables");
        drop(release);
        wait_until_freed();
        assert!(resident_bytes() < before - bytes * 3 / 4, "nobody freed the tables");
    }
}
