//! Any bytes are refused as short names of ids or expanded, and any ids come back from their short names.
#![no_main]

use embank_fuzz::values;
use embank_wire::{IdExpander, IdShortener, Remember, RingSize};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((&log2, data)) = data.split_first() else { return };
    let size = RingSize::at_most(1 << (log2 % 11));
    let (mut shortener, mut expander, mut attacked) =
        (IdShortener::new(size), IdExpander::new(size), IdExpander::new(size));
    for (is_remembered, bytes, ids) in values::<(bool, Vec<u8>, Vec<u64>)>(data) {
        let remember = if is_remembered { Remember::Yes } else { Remember::No };
        let _ = attacked.expand(&bytes, remember, &mut Vec::new());

        let (column, mut found) = (Vec::from_iter(ids.into_iter().flat_map(u64::to_le_bytes)), Vec::new());
        expander.expand(&shortener.shorten(&column, remember), remember, &mut found).unwrap();
        assert_eq!(found, column);
    }
});
