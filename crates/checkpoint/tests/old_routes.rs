//! A call may follow old routes to a former primary, although its job was begun on the successor.

use std::sync::Arc;
use std::time::Duration;

use embank_checkpoint::{CheckpointRoots, PrimaryReplica, TransferService};
use embank_rows::{Init, Optimizer, ShardId, TableId, TableSpec};
use embank_shard::{LogEntry, Shard, ShardConfig};
use embank_wire::control::ServerAnswer;
use embank_wire::transfer::{JobId, TransferReply, TransferRequest};
use embank_wire::{Catalog, LogIndex, Refusal, TableInfo};
use parking_lot::Mutex;

/// A replica that answers each entry like this.
struct Answering(Result<(), Refusal>);

impl PrimaryReplica for Answering {
    fn visit(&self, _: &mut dyn FnMut(&mut Shard)) {}

    fn submit(&self, _: LogEntry) -> Result<(), Refusal> {
        self.0.clone()
    }

    fn undelivered_times(&self, tables: &[TableId]) -> Option<Vec<Duration>> {
        Some(vec![Duration::ZERO; tables.len()])
    }
}

#[test]
fn only_the_primary_says_that_a_job_is_gone() {
    let service = TransferService::start(CheckpointRoots::default(), Duration::from_secs(60)).unwrap();
    let ask = |role, request| service.answer(ShardId(0), Arc::new(Answering(role)), request);
    let (job, position) = (JobId(1), LogIndex(1));
    let take = TransferRequest::Take { job, call: 0, position };
    let save = TransferRequest::Save { job, url: String::new(), name: String::new(), position };
    for request in [take.clone(), save.clone(), TransferRequest::KeepAlive { job }] {
        let answer = ask(Err(Refusal::NotPrimary), request);
        assert!(matches!(answer, ServerAnswer::Unavailable(_)), "{answer:?}");
    }
    for request in [take, save] {
        let answer = ask(Ok(()), request);
        assert!(matches!(answer, ServerAnswer::Transfer(TransferReply::Lost(_))), "{answer:?}");
    }
}

/// A replica that has applied some of the log, and can commit nothing.
struct Unproven(Mutex<Shard>);

impl PrimaryReplica for Unproven {
    fn visit(&self, visit: &mut dyn FnMut(&mut Shard)) {
        visit(&mut self.0.lock());
    }

    fn submit(&self, _: LogEntry) -> Result<(), Refusal> {
        Err(Refusal::NotPrimary)
    }

    fn undelivered_times(&self, _: &[TableId]) -> Option<Vec<Duration>> {
        None
    }
}

#[test]
fn only_the_primary_says_that_a_block_is_loaded_even_if_it_would_add_no_row() {
    let (table, spec) = (TableId(2), TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros));
    let heir =
        TableInfo { loading: true, inherits: Some(TableId(1)), ..TableInfo::new(table, "ads".into(), spec) };
    let catalog = Catalog { revision: 1, last_table: table, tables: vec![heir], ..Catalog::default() };
    let mut shard = Shard::new(ShardConfig::new(ShardId(0), 1, 0));
    shard.apply(LogIndex(1), &LogEntry::Catalog(catalog));

    let service = TransferService::start(CheckpointRoots::default(), Duration::from_secs(60)).unwrap();
    let load = TransferRequest::Load { table, rows: Default::default() };
    let answer = service.answer(ShardId(0), Arc::new(Unproven(Mutex::new(shard))), load);
    assert!(matches!(answer, ServerAnswer::Unavailable(_)), "{answer:?}");
}
