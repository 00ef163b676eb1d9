//! Whatever a server answers, a worker that is in the middle of its steps does not crash or hang.
#![no_main]

use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Scope, Cache, CacheConfig};
use embank_fuzz::{catalog, values};
use embank_rows::{Batch, RowId, ShardId};
use embank_wire::{ReplyBody, Time};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let settings = CacheConfig { bytes: 1 << 20, ..CacheConfig::default() };
    let mut cache = Cache::new(&catalog().tables[0], 1, settings, 0).unwrap();
    let batch = Arc::new(Batch::new(&[RowId(0), RowId(1)]));
    let mut now = Time(0);
    let mut lookup = cache.begin_lookup(now, &batch);
    for (milliseconds, answer) in values::<(u8, ReplyBody)>(data) {
        cache.poll_requests(now, Scope::All);
        now = now + Duration::from_millis(milliseconds.into());
        cache.handle_reply(now, ShardId(0), answer);
        cache.handle_timer(now);
        if cache.poll_lookup(now, &mut lookup, &mut [0.0; 2], None).is_ready() {
            let _ = cache.poll_update(now, &batch, &[1.0; 2], None);
            lookup = cache.begin_lookup(now, &batch);
        }
    }
});
