//! A trainer cannot make its agent fill memory by asking for more than they share.
//!
//! This test has a file of its own because it measures its process.
#![cfg(target_os = "linux")]

use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Arena, FetchedRows};
use embank_client::Result;
use embank_client::agent::protocol::Request;
use embank_client::agent::service::Service;
use embank_client::session::{Answer, Calls, Given, Operation};
use memmap2::MmapOptions;

struct NoCalls;

impl Calls for NoCalls {
    fn make(&self, _: &Operation, _: Given, _: Duration) -> Result<(Answer, Vec<FetchedRows>)> {
        unreachable!("the test makes none")
    }
}

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

#[test]
fn an_area_that_is_refused_takes_no_memory() {
    let arena = Arena::shared(MmapOptions::new().len(8192).map_anon().unwrap().into());
    let service = Service::new(NoCalls, Arc::new(arena));
    let (mut lent, before) = (service.connect(), peak_mib());
    assert!(service.serve(&Request::Resize(256 << 20), &mut lent).unwrap().answer.is_err());
    let grown = peak_mib().saturating_sub(before);
    assert!(grown < 64, "it took {grown} MiB");
    service.serve(&Request::Resize(1024), &mut lent).unwrap().answer.unwrap();
}
