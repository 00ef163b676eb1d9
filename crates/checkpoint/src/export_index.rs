//! The layout of an export: a table's ids and weights as safetensors, without optimizer state or versions.
//!
//! An export is a folder of parts, each with the tensors `ids` (int64) and `weights` (float32), and then
//! `index.json`, which is written last. All rows pass through the caller, a few megabytes at a time.

use embank_rows::TableSpec;
use embank_wire::Staleness;
use serde::{Deserialize, Serialize};

/// The file that lists an export's parts.
pub const INDEX: &str = "index.json";
/// The tensor of row ids in each part.
pub const IDS: &str = "ids";
/// The tensor of weights in each part.
pub const WEIGHTS: &str = "weights";

/// What an export holds: the contents of its `index.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportIndex {
    /// The table's name.
    pub table: String,
    /// Its width, its optimizer, and the initialiser of the rows that were never written.
    pub spec: TableSpec,
    /// Its limits on staleness.
    pub staleness: Staleness,
    /// The rows in all parts.
    pub rows: u64,
    /// Its files.
    pub parts: Vec<ExportPart>,
}

/// One safetensors file of an export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportPart {
    /// Its name in the folder.
    pub name: String,
    /// How many rows it has.
    pub rows: u64,
    /// The sum of each row's checksum, since safetensors has none of its own.
    pub checksum: u64,
}

/// A checksum of one row that can be summed in any order.
pub fn row_checksum(id: u64, weights: &[u8]) -> u64 {
    embank_rows::mix(embank_rows::mix(id) ^ u64::from(embank_wire::frame::checksum(weights)))
}
