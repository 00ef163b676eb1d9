//! An export's index and, after a zero byte, its only part: as a reader's full export, and as a delta to it.
#![no_main]

use embank_checkpoint::export::{ExportIndex, Part};
use embank_fuzz::folder_with;
use embank_rows::RowId;
use embank_serving::Export;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    // Files are slow, so only what both decoders accept goes on to a reader.
    let (Ok(index), part) = (ExportIndex::parse(split(data).0), split(data).1.to_vec().into()) else {
        return;
    };
    if index.parts.iter().any(|listed| Part::parse(&part, &index, listed).is_err()) {
        return;
    }
    let folder_of = |(index, part), name| folder_with(&[(name, index), ("part", part)]).to_str().unwrap();
    let serve = |reader: Export| {
        reader.table().lookup(&[0, 1, 2].map(RowId), &mut vec![0.0; 3 * reader.table().dim()]).unwrap()
    };
    let open = |folder| Export::open(folder, folder, &Default::default(), || false);
    let _ = open(folder_of(split(data), "index.json")).map(serve);

    // This one has no part, so it maps no file that is about to be rewritten.
    let folder = folder_of(split(include_bytes!("../seeds/export/empty")), "index.json");
    let reader = open(folder).expect("the seed is a sound export");
    folder_of(split(data), "delta-000001.json");
    let _ = reader.refresh(|| false);
    serve(reader);
});

fn split(data: &[u8]) -> (&[u8], &[u8]) {
    data.iter().position(|&byte| byte == 0).map_or((data, &[]), |at| (&data[..at], &data[at + 1..]))
}
