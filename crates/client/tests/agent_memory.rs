//! A trainer cannot make its agent fill memory by asking for more than they share.
//!
//! This test has a file of its own because it measures its process.
#![cfg(target_os = "linux")]

use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Arena, Control, FetchedRows, Handle};
use embank_client::Result;
use embank_client::agent::loans::{Loans, Place, Transfer};
use embank_client::agent::protocol::{Part, Payload, Request};
use embank_client::agent::service::Service;
use embank_client::session::{Answer, Calls, Given, Operation};
use embank_rows::{Init, Optimizer, TableSpec};
use embank_wire::{History, TableInfo};
use memmap2::MmapOptions;

struct OnlyOpens;

impl Calls for OnlyOpens {
    fn make(&self, _: &Operation, _: Given, _: Duration) -> Result<(Answer, Vec<FetchedRows>)> {
        Ok((Answer::Opened(Handle(0)), Vec::new()))
    }
}

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

#[test]
fn a_call_beyond_the_shared_memory_is_refused_and_takes_none() {
    let arena = || Arc::new(Arena::shared(MmapOptions::new().len(8192).map_anon().unwrap().into()));
    let service = Service::new(OnlyOpens, Loans::new(arena(), arena()));
    let call = |operation, parts, floats| {
        let transfer = Transfer { lent: vec![(1, 0..floats)], returned: Vec::new() };
        let request = Request::Call {
            operation,
            parts,
            ids: Place::default(),
            moves: Vec::new(),
            transfer,
            timeout: Duration::ZERO,
        };
        service.serve(&request).unwrap().answer
    };
    let spec = TableSpec::new(1, Optimizer::sgd(0.1), Init::Zeros);
    let table = TableInfo::new(Default::default(), "t".into(), spec);
    let open = Operation::Control(Control::Open { table, history: History(0) });
    call(open.clone(), Vec::new(), 0).unwrap();
    let (before, large) = (peak_mib(), Part { table: Handle(0), rows: 32 << 20, payload: Payload::None });
    assert!([2048, 96 << 20].into_iter().all(|floats| call(Operation::Lookup, vec![large], floats).is_err()));
    let grown = peak_mib().saturating_sub(before);
    assert!(grown < 64, "it took {grown} MiB");
    call(open, Vec::new(), 2048).unwrap();
}
