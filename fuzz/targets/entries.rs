//! Whatever workers and operators ask of a shard: what passes its checks applies, poisons no row, and scans.
#![no_main]

use embank_fuzz::{catalog, values};
use embank_rows::{Format, ShardId, TableId};
use embank_shard::{Entry, Loader, Settings, Shard};
use embank_wire::{LogIndex, Read};

#[derive(serde::Deserialize)]
enum Step {
    Write(Entry),
    Read(TableId, Read),
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let settings = Settings { feed_ids: 4, tombstones: 2, ..Settings::new(ShardId(0), 1, 0) };
    let mut shard = Shard::new(settings);
    let opens = (0..4).map(|table| Entry::Open { table: TableId(table) });
    for step in [Entry::Catalog(catalog())].into_iter().chain(opens).map(Step::Write).chain(values(data)) {
        match step {
            // Only the coordinator, which checks it, can change the catalog.
            Step::Write(Entry::Catalog(_)) if shard.applied() > LogIndex(0) => {}
            Step::Write(entry) if shard.check(&entry).is_ok() => {
                shard.apply(shard.applied().next(), &Entry::decode(&entry.encode()).unwrap());
            }
            Step::Write(_) => {}
            Step::Read(table, read) => {
                if let Ok(rows) = shard.read(table, &read) {
                    assert_eq!(rows.rows.iter(read.rows.format(), 1).count(), read.rows.ids().len());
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
    let (mut scan, mut loader) = (shard.scan(), Loader::new(settings));
    while let Some(block) = shard.next_block(&mut scan, 100) {
        loader.add(&block).unwrap();
    }
    assert_eq!(loader.finish(shard.applied()).unwrap().digest(), shard.digest());
});
