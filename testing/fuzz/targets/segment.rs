//! The blocks of a segment or of a copy from a peer: they are refused, or make a shard that can be scanned.
#![no_main]

use std::sync::LazyLock;

use embank_fuzz::{push, settings, values};
use embank_shard::Loader;
use embank_wire::LogIndex;

/// The sound blocks of a shard with writers, rows and windows.
static BLOCKS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let mut shard = embank_fuzz::shard();
    for step in 0..24 {
        shard.apply(shard.applied().next(), &push(&shard, step, (step / 12, 1, 1, 0), 1.0, 0.1));
    }
    let mut scan = shard.scan();
    std::iter::from_fn(|| shard.next_block(&mut scan, 1000)).map(Vec::from).collect()
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut blocks = BLOCKS.clone();
    for (block, start, length, bytes) in values::<(usize, usize, u8, Vec<u8>)>(data) {
        let block = &mut blocks[block % BLOCKS.len()];
        let start = start % (block.len() + 1);
        block.splice(start..block.len().min(start + usize::from(length)), bytes);
    }
    let mut loader = Loader::new(settings());
    if blocks.iter().any(|block| loader.add(block).is_err()) {
        return;
    }
    let Ok(shard) = loader.finish(LogIndex(29)) else { return };
    shard.digest();
    if shard.is_consistent() {
        let mut scan = shard.scan();
        while shard.next_block(&mut scan, 100).is_some() {}
    }
});
