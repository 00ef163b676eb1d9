//! The manifest of a checkpoint or a save.
#![no_main]

use embank_checkpoint::Checkpoint;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok(checkpoint) = Checkpoint::parse(data) {
        checkpoint.summary();
        checkpoint.tables.iter().for_each(|table| _ = checkpoint.moment_of(table));
    }
});
