//! The rates that restores bring must not keep a shard from being copied, even if no job trains afterwards.

use std::sync::Arc;
use std::time::Duration;

use embank_checkpoint::{CheckpointRoots, PrimaryReplica, TransferService};
use embank_rows::{Init, Optimizer, ShardId, TableId, TableSpec};
use embank_shard::{LogEntry, Shard, ShardConfig};
use embank_wire::control::ServerAnswer;
use embank_wire::transfer::{ResumedTable, RoundHistory, TransferReply, TransferRequest};
use embank_wire::{Catalog, Refusal, Staleness, Step, TableInfo, frame};
use parking_lot::Mutex;

struct Alone(Mutex<Shard>);

impl PrimaryReplica for Alone {
    fn visit(&self, visit: &mut dyn FnMut(&mut Shard)) {
        visit(&mut self.0.lock());
    }

    fn submit(&self, entry: LogEntry) -> Result<(), Refusal> {
        let mut shard = self.0.lock();
        let index = shard.applied().next();
        shard.check(&entry).map(|()| _ = shard.apply(index, &entry))
    }

    fn undelivered_times(&self, tables: &[TableId]) -> Option<Vec<Duration>> {
        Some(vec![Duration::ZERO; tables.len()])
    }
}

#[test]
fn every_block_of_a_copy_fits_a_frame_after_restores_of_tables_with_many_rates() {
    let ids = Vec::from_iter((1..=4096).map(TableId));
    let table = |&id: &TableId| TableInfo {
        loading: true,
        ..TableInfo::new(id, format!("{id}"), TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros))
    };
    let primary = Arc::new(Alone(Mutex::new(Shard::new(ShardConfig::new(ShardId(0), 1, 0)))));
    let catalog = Catalog { revision: 1, tables: ids.iter().map(table).collect(), ..Catalog::default() };
    primary.submit(LogEntry::Catalog(catalog)).unwrap();

    let step = |number| Step((1 << 63) + u64::from(number));
    let rates = (0..Staleness::MAX_LEASE_STEPS).map(|it| (step(it), 1.0 / (2 + it) as f32)).collect();
    let history = RoundHistory { rates, next_step: step(Staleness::MAX_LEASE_STEPS), ..Default::default() };
    let service = TransferService::start(CheckpointRoots::default(), Duration::from_secs(60)).unwrap();
    for tables in ids.chunks(512) {
        let resumed = |&table| ResumedTable { table, history: history.clone(), ..Default::default() };
        let request = TransferRequest::Resume(tables.iter().map(resumed).collect());
        let answer = service.answer(ShardId(0), primary.clone(), request);
        assert!(matches!(answer, ServerAnswer::Transfer(TransferReply::Done)), "{answer:?}");
    }
    let shard = primary.0.lock();
    let mut scan = shard.scan();
    while let Some(block) = shard.next_block(&mut scan, 1 << 20) {
        assert!(block.len() < frame::MAX_BODY_BYTES, "a block has {} bytes", block.len());
    }
}
