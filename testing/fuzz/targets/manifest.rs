//! A checkpoint's manifest.
#![no_main]

use embank_checkpoint::Checkpoint;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok(checkpoint) = Checkpoint::parse(data) {
        checkpoint.summary();
    }
});
