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
        for damaged in
            [(None, Some(2)), (None, Some(FORK - 1)), (Some(4), Some(2)), (Some(2), Some(4)), (Some(2), None)]
        {
            let top = tempfile::tempdir().unwrap();
            let old = copy(top.path(), 1, vec![Bytes::from("never to be applied"); overruled], damaged.0);
            let new = copy(top.path(), 2, (FORK + 1..=10).map(entry).collect(), damaged.1);
            let out = Location::open(top.path().join("out").to_str().unwrap()).unwrap();
            for folders in [[old.clone(), new.clone()], [new, old]] {
                let found = embank_admin::salvage(&folders, &out);
                let is_whole = found.as_ref().is_ok_and(|it| it.tables.len() == 10);
                assert!(is_whole, "{overruled} overruled, {damaged:?} damaged: {found:?}");
            }
        }
    }
}
