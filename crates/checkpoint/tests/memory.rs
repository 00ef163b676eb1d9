//! A server checks the files of every checkpoint that it builds on, with memory that its budget does not count.
//!
//! This test has a file of its own because it measures its process.
#![cfg(target_os = "linux")]

use embank_checkpoint::{Location, row_file};
use embank_rows::{RowId, TableId};
use embank_wire::transfer::RowChunk;

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

#[test]
fn checking_a_file_takes_no_memory_for_the_rows_that_it_removes() {
    let folder = tempfile::tempdir().unwrap();
    let location = Location::open(folder.path().to_str().unwrap()).unwrap();
    let mut blocks = 0..32u64;
    let take = || {
        let first = blocks.next().unwrap() << 16;
        let removed = vec![(TableId(1), (first..first + (1 << 16)).map(RowId).collect())];
        Ok(RowChunk { removed, is_last: blocks.is_empty(), ..RowChunk::default() })
    };
    let (file, _) = row_file::write(&location, "changes.rows", 0, take, &|_| Ok(())).unwrap();
    let before = peak_mib();
    row_file::verify(&location, &[file], &|_| Ok(())).unwrap();
    let grown = peak_mib().saturating_sub(before);
    assert!(grown < 16, "it took {grown} MiB");
}
