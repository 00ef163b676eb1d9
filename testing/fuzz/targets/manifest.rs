//! A checkpoint's manifest, and an export's index.
#![no_main]

use embank_checkpoint::Checkpoint;
use embank_checkpoint::export_index::ExportIndex;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok(checkpoint) = Checkpoint::parse(data) {
        checkpoint.summary();
    }
    let _ = serde_json::from_slice::<ExportIndex>(data);
});
