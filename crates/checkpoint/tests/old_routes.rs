//! A call may follow old routes to a former primary, although its job was begun on the successor.

use std::sync::Arc;
use std::time::Duration;

use embank_checkpoint::{CheckpointRoots, PrimaryReplica, TransferService};
use embank_rows::{ShardId, TableId};
use embank_shard::{LogEntry, Shard};
use embank_wire::control::ServerAnswer;
use embank_wire::transfer::{JobId, TransferReply, TransferRequest};
use embank_wire::{LogIndex, Refusal};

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
