//! The blocks of extents or of a copy from a peer: they are refused, or make a shard that can be scanned and saved.
#![no_main]

use std::sync::LazyLock;

use embank_fuzz::{push, round, settings, values};
use embank_rows::{RowId, TableId};
use embank_shard::{Loader, LogEntry, SaveConfig, SaveStep, Saver};
use embank_wire::Step;

const CONFIG: SaveConfig = SaveConfig { block_bytes: 1000, min_extent_bytes: 2000, garbage_share: 0.4 };

/// The sound header and blocks of a shard with writers, rows, rounds and tombstones.
static BLOCKS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let mut shard = embank_fuzz::shard();
    for step in 0..24 {
        let push = push(&shard, step, (step, step / 12, 1, 1), 1.0, 0.1);
        let entry = if step % 3 == 0 {
            LogEntry::Push(push)
        } else {
            round(Some(Step(step.into())), vec![push], 0.1)
        };
        shard.apply(shard.applied().next(), &entry);
    }
    shard.apply(
        shard.applied().next(),
        &LogEntry::Remove {
            table: TableId(1),
            ids: vec![RowId(0)],
            cause: Default::default(),
            cutoff: Default::default(),
        },
    );
    let mut blocks = Vec::from_iter(shard.next_block(&mut shard.scan(), 0).map(Vec::from));
    let mut saver = Saver::new(CONFIG, &shard);
    saver.begin_flush(&shard);
    while let Some(step) = saver.step(&mut shard, false) {
        if let SaveStep::Block(_, block) = step {
            blocks.push(block.into());
        }
    }
    blocks
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut blocks = BLOCKS.clone();
    for (block, start, length, bytes) in values::<(usize, usize, u8, Vec<u8>)>(data) {
        let block = &mut blocks[block % BLOCKS.len()];
        let start = start % (block.len() + 1);
        block.splice(start..block.len().min(start + usize::from(length)), bytes);
    }
    let Ok(mut loader) = Loader::new(settings(), CONFIG, blocks.remove(0).into()) else { return };
    // Twice, so that tombstones find their rows and rows their earlier copies.
    if [blocks.clone(), blocks].into_iter().flatten().any(|block| loader.add_copied(&block.into()).is_err()) {
        return;
    }
    let position = loader.applied();
    let (mut shard, mut saver) = loader.finish(position).unwrap();
    shard.digest();
    let mut scan = shard.scan();
    while shard.next_block(&mut scan, 100).is_some() {}
    saver.begin_flush(&shard);
    while saver.step(&mut shard, true).is_some() {}
});
