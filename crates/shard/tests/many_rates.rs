//! What a worker can make a shard remember must not keep it from being copied.

use embank_rows::{Init, Optimizer, ShardId, TableId, TableSpec};
use embank_shard::{LogEntry, Round, Shard, ShardConfig};
use embank_wire::transfer::{ResumedTable, RoundHistory};
use embank_wire::{Catalog, Staleness, Step, TableInfo, frame};

#[test]
fn every_block_of_a_copy_fits_a_frame_however_many_rates_its_tables_have_had() {
    let ids = || (1..=4096).map(TableId);
    let table = |id| TableInfo {
        staleness: Staleness { read_bound: 1024, write_bound: 2048, adaptive: false, ..Staleness::default() },
        ..TableInfo::new(id, format!("{id}"), TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros))
    };
    let catalog = |revision, loading| {
        let tables = ids().map(|id| TableInfo { loading, ..table(id) }).collect();
        LogEntry::Catalog(Catalog { revision, tables, ..Catalog::default() })
    };
    // A thousand rounds, each with a new rate for every table, leave the same as this restore. They take long.
    let step = |number| Step((1 << 63) + u64::from(number));
    let rates = (0..Staleness::MAX_LEASE_STEPS).map(|it| (step(it), 1.0 / (2 + it) as f32)).collect();
    let next_step = step(Staleness::MAX_LEASE_STEPS);
    let history = RoundHistory { rates, next_step, ..RoundHistory::default() };
    let resumed = ids().map(|table| ResumedTable { table, history: history.clone(), ..Default::default() });
    let rates = ids().map(|id| (id, 1.0)).collect();
    let round =
        LogEntry::Round(Round { rates, ..Round::new(Some(next_step), 1, Vec::new(), &Catalog::default()) });
    let mut shard = Shard::new(ShardConfig::new(ShardId(0), 1, 0));
    for entry in [catalog(1, true), LogEntry::Resume(resumed.collect()), catalog(2, false), round] {
        shard.apply(shard.applied().next(), &entry);
    }
    assert_eq!(shard.round_history(TableId(1)).unwrap().rates.last(), Some(&(next_step, 1.0)));
    let mut scan = shard.scan();
    while let Some(block) = shard.next_block(&mut scan, 1 << 20) {
        assert!(block.len() < frame::MAX_BODY_BYTES, "a block has {} bytes", block.len());
    }
}
