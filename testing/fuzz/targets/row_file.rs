//! The row file of a checkpoint or a save, under a manifest that is right about its length: verified, and served.
#![no_main]

use embank_admin::{Checkpoint, Location, TaskPool, verify};
use embank_fuzz::folder_with;
use embank_rows::RowId;
use embank_serving::read_checkpoint;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let file = [b"embank rows 1\n", data].concat();
    let manifest = include_str!("../seeds/manifest/checkpoint.json").replace("66", &file.len().to_string());
    let checkpoint = Checkpoint::parse(manifest.as_bytes()).expect("the seed is a sound manifest");
    let folder = folder_with(&[("checkpoint-000001.json", manifest.as_bytes()), ("rows/only.rows", &file)]);
    let location = Location::open(folder.to_str().unwrap()).unwrap();
    let _ = verify(&location, None, TaskPool { show_progress: false, interrupted: || false });
    for table in read_checkpoint(&location, &checkpoint, &Default::default()).unwrap_or_default() {
        table.lookup(&[0, 7].map(RowId), &mut [0.0; 2]).unwrap();
    }
});
