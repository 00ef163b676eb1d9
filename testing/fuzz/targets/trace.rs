//! The header of a benchmark's trace, which is a NumPy file.
#![no_main]

use embank_bench::workload::{Reader, Workload};
use embank_fuzz::folder_with;

libfuzzer_sys::fuzz_target!(|header: &[u8]| {
    let file = [b"\x93NUMPY\x01\x00", &(header.len() as u16).to_le_bytes()[..], header, &[7; 48]].concat();
    let trace = Some(folder_with(&[("worker-00000.ids.npy", &file)]).into());
    if let Ok(mut stream) = (Workload { trace, ..Workload::default() }).open(Reader::Worker(0)) {
        let _ = stream.take(4, 0);
    }
});
