//! A safetensors header and, after a zero byte, its data: an import refuses the file, or reads a whole row for each id.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/admin/src/import/weights_file.rs"]
mod weights_file;

// What that file takes from its crate.
use embank_admin::{self as state, Error, Location, Result};
use weights_file::{IdSource, WeightsFile};

mod parts {
    pub const STATE: &str = "state.";
}

#[derive(Default)]
struct ImportOptions {
    tensor: Option<String>,
    ids: IdSource,
    no_state: bool,
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some(end) = data.iter().position(|&byte| byte == 0) else { return };
    let bytes = [&(end as u64).to_le_bytes(), &data[..end], &data[end + 1..]].concat();
    if embank_checkpoint::safetensors::Tensors::of_file(&bytes).is_err() {
        return;
    }
    let location = Location::open(embank_fuzz::folder_with(&[("file", &bytes)]).to_str().unwrap()).unwrap();
    let options = ImportOptions { no_state: data.len() % 2 == 1, ..ImportOptions::default() };
    let Ok(file) = WeightsFile::open(&location, "file".into(), &options) else { return };
    // An import reads no file whose width is not that of a table.
    if file.rows() > 0 && file.dim() > 0 {
        let rows = file.read(&location, 0, 0..file.rows()).unwrap();
        assert_eq!((rows.ids.len() as u64, rows.weights.len()), (file.rows(), rows.ids.len() * file.dim()));
    }
});
