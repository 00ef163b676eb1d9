//! What the fuzzers share.

use std::path::Path;
use std::sync::LazyLock;

use embank_rows::{Bounds, Init, Optimizer, TableId, TableSpec};
use embank_wire::{Catalog, Table};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

/// The values at the start of `data`, one after the other, for as long as they decode.
pub fn values<T: DeserializeOwned>(mut data: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, data) = postcard::take_from_bytes(data).ok()?;
        Some(value)
    })
}

/// One narrow table for each optimizer, so that short inputs can be whole rows. The last is being loaded.
pub fn catalog() -> Catalog {
    let optimizers = [
        Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0 },
        Optimizer::Adagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0 },
        Optimizer::Adam { lr: 0.1, beta1: 0.9, beta2: 0.999, eps: 1e-8 },
        Optimizer::Sgd { lr: 0.1 },
        Optimizer::Sgd { lr: 0.1 },
    ];
    let tables = (0..).zip(optimizers).map(|(id, optimizer)| Table {
        id: TableId(id),
        name: format!("table-{id}"),
        spec: TableSpec { dim: 1, optimizer, init: Init::Zeros },
        bounds: Bounds { window_rows: 4, ..Bounds::default() },
        revision: 0,
        loading: id == 4,
    });
    Catalog { revision: 1, last_table: TableId(4), tables: tables.collect(), ..Catalog::default() }
}

/// A folder that now holds these files.
pub fn folder_with(files: &[(&str, &[u8])]) -> &'static Path {
    static FOLDER: LazyLock<TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
    for (name, contents) in files {
        let path = FOLDER.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
    }
    FOLDER.path()
}
