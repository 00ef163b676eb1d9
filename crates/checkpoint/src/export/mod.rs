//! The files of exports: a table's ids and weights as safetensors, without optimizer state or versions.
//!
//! A *full export* has every row. A *delta* has the rows that changed after an earlier export, of either kind, and
//! the ids that were removed. Each consists of parts, and of an index that lists them and is written last:
//!
//! ```text
//! index.json
//! part-3fa2c1d0-00003-0000.safetensors                the first part of shard 3
//! delta-000001.json
//! delta-000001/part-9be01c44-00003-0000.safetensors
//! ```

mod index;
mod part;
pub mod pin;
pub mod version;

pub use embank_rows::{Dtype, StoredRow};
pub use index::{
    Cursor, ExportIndex, ExportPart, INDEX, Since, delta_index, delta_numbers, delta_numbers_among, seal,
    split_index_url, unseal,
};
pub use part::{IDS, Part, PartWriter, REMOVED, SCALES, WEIGHTS, row_checksum, weights_block};
