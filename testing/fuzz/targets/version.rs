//! A version's manifest, dense weights and rows: a reader refuses or serves them, and its earlier version stays as it was.
#![no_main]

use embank_checkpoint::export::version::{ChainFile, ServedTable, Version};
use embank_checkpoint::{Location, safetensors};
use embank_fuzz::folder_with;
use embank_rows::{Dtype, Init, RowId, ShardSalt, TableId};
use embank_serving::{HeldVersion, Selection, Versions};
use embank_wire::transfer::RowFile;
use embank_wire::{ClusterId, History, LogIndex, Mark};

/// Between the three parts of an input.
const SEPARATOR: u8 = 0xFE;

libfuzzer_sys::fuzz_target!(init: embank_fuzz::seed::<()>("version", "delta", &sound(2), []), |data: &[u8]| {
    if split(data).is_none() {
        return;
    }
    let reader = Versions::new(Selection::default(), u64::MAX, |step| step());
    assert!(reader.advance(&publish(1, &sound(1))).expect("the seed is a sound version"));
    let before = rows(&reader.held()[0]);
    let _ = reader.advance(&publish(2, data));
    assert_eq!(Vec::from_iter(reader.held().iter().map(|held| rows(held)))[0], before);
});

/// The manifest is made right about its files' lengths.
fn split(data: &[u8]) -> Option<(Version, &[u8], Vec<u8>)> {
    let mut parts = data.splitn(3, |&byte| byte == SEPARATOR);
    let (mut version, dense) = (Version::parse(parts.next()?).ok()?, parts.next()?);
    let rows = [b"embank rows 1\n", parts.next()?].concat();
    version.dense = (!dense.is_empty()).then(|| file("dense", dense));
    version.shards.iter_mut().flatten().for_each(|it| it.file = file("rows", &rows));
    // A reader rightly makes room for gigabytes of them.
    version.tables.iter_mut().for_each(|table| table.rows %= 1000);
    Some((version, dense, rows))
}

fn publish(number: u64, data: &[u8]) -> Location {
    let (version, dense, rows) = split(data).unwrap();
    let folder = folder_with(&[
        (&Version::name(number), version.text().as_bytes()),
        ("dense", dense),
        ("rows", &rows),
    ]);
    let _ = std::fs::remove_file(folder.join(Version::name(number + 1)));
    Location::open(folder.to_str().unwrap()).unwrap()
}

fn rows(held: &HeldVersion) -> Vec<u32> {
    let of_table = held.tables.iter().flat_map(|table| {
        let mut values = vec![0.0; 3 * table.dim()];
        held.lookup(table, &[0, 1, 2].map(RowId), &mut values).unwrap();
        values
    });
    of_table.map(f32::to_bits).collect()
}

fn file(name: &str, contents: &[u8]) -> RowFile {
    RowFile { name: name.into(), bytes: contents.len() as u64, checksum: 0 }
}

/// An input whose chain has so many `files`. It removes one row and sets another.
fn sound(files: u64) -> Vec<u8> {
    let link = |position| ChainFile { file: file("", &[]), position: LogIndex(position), mark: Mark(0) };
    let init = Init::default_for("t");
    let version = Version {
        namespace: None,
        number: files,
        previous: None,
        id: files,
        series: 1,
        created: 0.0,
        step: Some(files),
        cluster: ClusterId(1),
        history: History::default(),
        dtype: Dtype::F32,
        tables: vec![ServedTable {
            name: "t".into(),
            id: TableId(1),
            dim: 1,
            init,
            salt: ShardSalt(0),
            rows: 1,
            padding: None,
            padding_yields_to_row: false,
            num_embeddings: None,
        }],
        dense: None,
        shards: vec![(1..=files).map(link).collect()],
    };
    let dense = [safetensors::header(&[("bias", "F32", &[1])]), vec![0; 4]].concat();
    let (removed, set) =
        ([8, TableId::MAX.0 + 1, 0, files as u32 - 1, 0], [12, 0, 0, 1 << 30, files as u32, 0]);
    let rows = removed.into_iter().chain(set).flat_map(u32::to_le_bytes).collect();
    [version.text().into_bytes(), dense, rows].join(&SEPARATOR)
}
