//! The blocks of a segment or of a copy from a peer: they are refused, or make a shard that can be scanned.
#![no_main]

use embank_fuzz::{catalog, values};
use embank_rows::ShardId;
use embank_shard::{Entry, Loader, Settings, Shard};
use embank_wire::LogIndex;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((&has_sound_head, data)) = data.split_first() else { return };
    let settings = Settings::new(ShardId(0), 1, 0);
    let mut loader = Loader::new(settings);
    if has_sound_head % 2 == 1 {
        let mut shard = Shard::new(settings);
        shard.apply(LogIndex(1), &Entry::Catalog(catalog()));
        loader.add(&shard.next_block(&mut shard.scan(), 0).unwrap()).unwrap();
    }
    if values::<Vec<u8>>(data).any(|block| loader.add(&block).is_err()) {
        return;
    }
    let Ok(shard) = loader.finish(LogIndex(1)) else { return };
    shard.digest();
    if shard.is_settled() {
        let mut scan = shard.scan();
        while shard.next_block(&mut scan, 100).is_some() {}
    }
});
