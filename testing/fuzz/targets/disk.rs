//! A replica's files, overwritten and cut anywhere: the disk opens, gives what it claims to hold, and takes more.
#![no_main]

use std::io::{ErrorKind, IoSlice};

use embank_fuzz::values;
use embank_store::{Command, Completion, Disk, DiskConfig, ExtentId, Fs, Manifest, Record, Save, SimFs};
use embank_wire::{Epoch, LogIndex};

const SETTINGS: DiskConfig = DiskConfig { log_file_bytes: 120, reserve_bytes: 0 };

#[derive(serde::Deserialize)]
enum Harm {
    Write(u8, Vec<u8>),
    Cut(u8),
    Remove,
    RenameOver(u8),
}

fn append(epoch: Epoch, index: LogIndex) -> [Command; 2] {
    let records = vec![Record { epoch, index, payload: "an entry".into() }];
    [Command::Append { records, committed: index }, Command::Sync { ticket: 0 }]
}

fn save(position: LogIndex, consistent_at: LogIndex) -> Command {
    let extents: Vec<_> = ExtentId::all().take(2).collect();
    let blocks = [0, 0, 1].map(|extent| (extents[extent], "rows".into())).into();
    let manifest = Some(Manifest { position, consistent_at, header: "header".into(), extents });
    Command::Save(Save { blocks, manifest })
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (mut disk, _) = Disk::open(SimFs::default(), SETTINGS).unwrap();
    for index in 1..7 {
        disk.run_batch(append(Epoch(index / 3), LogIndex(index))).unwrap();
    }
    disk.run(save(LogIndex(1), LogIndex(2))).unwrap();

    let mut fs = disk.into_fs();
    let names = fs.list().unwrap();
    let name = |file: u8| &names[usize::from(file) % names.len()];
    for (file, harm) in values(data) {
        let _ = match harm {
            Harm::Write(offset, bytes) => fs.write(name(file), offset.into(), &mut [IoSlice::new(&bytes)]),
            Harm::Cut(length) => fs.truncate(name(file), length.into()),
            Harm::Remove => fs.remove(name(file)),
            Harm::RenameOver(other) => fs.rename(name(file), name(other)),
        };
    }

    let (mut disk, found) = match Disk::open(fs, SETTINGS) {
        Ok(opened) => opened,
        Err(error) => return assert_eq!(error.kind(), ErrorKind::Unsupported),
    };
    assert!(found.base.1 <= found.committed && found.committed <= found.last.1);
    for from in (found.base.1.0 + 1..=found.last.1.0).map(LogIndex) {
        let read = disk.run(Command::Read { from, max_bytes: 100 }).unwrap();
        assert!(matches!(read, Some(Completion::Records { records, .. }) if records[0].index == from));
    }
    disk.run(Command::Load { bytes: usize::MAX }).unwrap();
    disk.run_batch(append(found.last.0, found.last.1.next())).unwrap();
    disk.run(save(found.last.1, found.last.1.next())).unwrap();
});
