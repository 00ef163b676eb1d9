//! The header of a safetensors file that is to be imported.
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    for file_bytes in [0, 1000, u64::MAX] {
        let _ = embank_checkpoint::safetensors::Tensors::parse(data, file_bytes);
    }
});
