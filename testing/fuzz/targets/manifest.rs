//! A checkpoint's manifest, or a version's.
#![no_main]

use embank_checkpoint::Checkpoint;
use embank_checkpoint::export::version::Version;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = Version::parse(data);
    if let Ok(checkpoint) = Checkpoint::parse(data) {
        checkpoint.summary();
    }
});
