//! Salvages of two logs that part at a failover.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use embank_checkpoint::Location;
use embank_rows::{Init, Optimizer, TableId, TableSpec};
use embank_shard::LogEntry;
use embank_store::{Command, Disk, DiskConfig, RealFs, Record};
use embank_wire::{Catalog, Epoch, LogIndex, TableInfo};

/// The last record that both logs have.
const FORK: u32 = 5;

/// Each record adds a table.
fn entry(index: u32) -> Bytes {
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    let tables = (1..=index).map(|id| TableInfo::new(TableId(id), format!("table-{id}"), spec)).collect();
    let catalog =
        Catalog { revision: index.into(), last_table: TableId(index), tables, ..Catalog::default() };
    LogEntry::Catalog(catalog).encode()
}

/// Writes the shared records and then a `tail` in `epoch`, and flips a bit of the record `damaged`.
fn copy(top: &Path, epoch: u8, tail: Vec<Bytes>, damaged: Option<u32>) -> PathBuf {
    let folder = top.join(format!("copy-{epoch}"));
    std::fs::create_dir(&folder).unwrap();
    let records = (1..=FORK).map(entry).chain(tail).zip(1..).map(|(payload, index): (_, u32)| Record {
        epoch: Epoch(if index > FORK { epoch.into() } else { 1 }),
        index: LogIndex(index.into()),
        payload,
    });
    let (mut disk, _) = Disk::open(RealFs::open(&folder).unwrap(), DiskConfig::default()).unwrap();
    for record in records {
        let committed = LogIndex((record.index.0 - 1).min(FORK.into()));
        disk.run(Command::Append { records: vec![record], committed }).unwrap();
        disk.run(Command::Sync { ticket: 0 }).unwrap();
    }
    disk.close().unwrap();
    if let Some(payload) = damaged.map(entry) {
        let mut files = std::fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
        let log = files.find(|it| it.file_name().unwrap().to_string_lossy().starts_with("log-")).unwrap();
        let mut bytes = std::fs::read(&log).unwrap();
        let at = bytes.windows(payload.len()).position(|it| it == payload).unwrap();
        bytes[at] ^= 1;
        std::fs::write(log, bytes).unwrap();
    }
    folder
}

#[test]
fn a_damaged_log_goes_on_past_the_others_overruled_tail() {
    for overruled in [0, 1, 3, 8] {
        for damaged in [
            (None, Some(2)),
            (None, Some(FORK - 1)),
            (None, Some(FORK)),
            (Some(4), Some(2)),
            (Some(2), Some(4)),
            (Some(2), None),
            (Some(2), Some(FORK)),
        ] {
            let top = tempfile::tempdir().unwrap();
            let old = copy(top.path(), 1, vec![Bytes::from("never to be applied"); overruled], damaged.0);
            let new = copy(top.path(), 2, (FORK + 1..=10).map(entry).collect(), damaged.1);
            for (out, folders) in [("a", [old.clone(), new.clone()]), ("b", [new, old])] {
                let out = Location::open(top.path().join(out).to_str().unwrap()).unwrap();
                let found = embank_admin::salvage(&folders, &out);
                let is_whole = found.as_ref().is_ok_and(|it| it.tables.len() == 10);
                assert!(is_whole, "{overruled} overruled, {damaged:?} damaged: {found:?}");
            }
        }
    }
}

fn salvaged_tables(top: &Path, folders: &[PathBuf]) -> usize {
    let out = tempfile::tempdir_in(top).unwrap();
    embank_admin::salvage(folders, &Location::open(out.path().to_str().unwrap()).unwrap())
        .unwrap()
        .tables
        .len()
}

#[test]
fn the_other_copy_makes_up_for_a_bad_byte_anywhere_before_the_failover() {
    let top = tempfile::tempdir().unwrap();
    let old = copy(top.path(), 1, vec![Bytes::from("never to be applied")], None);
    let new = copy(top.path(), 3, (FORK + 1..=7).map(entry).collect(), None);
    let log = new.join("log-000000000000");
    let (sound, last) = (std::fs::read(&log).unwrap(), entry(FORK));
    let end = sound.windows(last.len()).position(|it| it == last).unwrap() + last.len();
    for at in (0..end).step_by(4) {
        let mut bytes = sound.clone();
        bytes[at] ^= 1;
        std::fs::write(&log, bytes).unwrap();
        assert_eq!(salvaged_tables(top.path(), &[old.clone(), new.clone()]), 7, "byte {at}");
    }
}

#[test]
fn an_overruled_record_never_takes_the_place_of_the_damaged_first_one_after_a_failover() {
    let top = tempfile::tempdir().unwrap();
    let old = copy(top.path(), 1, vec![entry(FORK + 1)], None);
    let new = copy(top.path(), 2, (FORK + 1..=10).map(entry).collect(), Some(FORK + 1));
    assert!(salvaged_tables(top.path(), &[old, new]) <= FORK as usize + 1);
}
