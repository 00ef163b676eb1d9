//! Whatever workers and operators ask of a shard: what passes its checks applies, poisons no row, and scans.
#![no_main]

use embank_fuzz::{catalog, push, settings, values};
use embank_rows::{Format, TableId};
use embank_shard::{Loader, LogEntry, RowBlock, Shard};
use embank_wire::{LogIndex, Read};

/// Raw bytes almost never make whole rows, so two of the steps help them along.
#[derive(serde::Deserialize)]
enum Step {
    Push(u8, (u8, u32, u32, u64), f32, f32),
    Load([[u8; 20]; 2]),
    Write(LogEntry),
    Read(TableId, Read),
}

fn write(shard: &mut Shard, entry: &LogEntry) {
    // Only the coordinator, which checks it, can change the catalog.
    if !matches!(entry, LogEntry::Catalog(_)) && shard.check(entry).is_ok() {
        shard.apply(shard.applied().next(), &LogEntry::decode(&entry.encode()).unwrap());
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut shard = embank_fuzz::shard();
    for step in values(data) {
        match step {
            Step::Push(table, row, gradient, lr) => {
                let entry = push(&shard, table, row, gradient, lr);
                write(&mut shard, &entry);
            }
            Step::Load(row) => {
                write(
                    &mut shard,
                    &LogEntry::Load { table: TableId(4), rows: RowBlock::from_bytes(row.concat().into()) },
                );
            }
            Step::Write(entry) => write(&mut shard, &entry),
            Step::Read(table, read) => {
                if let Ok(rows) = shard.read(table, &read) {
                    let spec = shard.catalog().table(table).expect("it was read").spec;
                    assert_eq!(rows.rows.iter(read.rows.format(), &spec).count(), read.rows.ids().len());
                }
            }
        }
    }

    for table in catalog().tables.iter().filter(|table| !table.loading) {
        let snapshot = shard.snapshot(&[(table.id, LogIndex(0))]).unwrap();
        while let Some((_, block)) = shard.next_rows(&snapshot).unwrap() {
            let mut rows = block.rows(table.spec.row_floats()).unwrap();
            assert!(rows.all(|row| Format::F32.is_within(row.floats, 1, f32::MAX)));
        }
    }
    let mut scan = shard.scan();
    let header = shard.next_block(&mut scan, 100).unwrap();
    let mut loader = Loader::new(settings(), Default::default(), header).unwrap();
    while let Some(block) = shard.next_block(&mut scan, 100) {
        loader.add_copied(&block).unwrap();
    }
    assert_eq!(loader.finish(shard.applied()).unwrap().0.digest(), shard.digest());
});
