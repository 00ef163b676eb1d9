//! One version that a reader answers for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use embank_checkpoint::Location;
use embank_checkpoint::export::version::Version;
use embank_checkpoint::safetensors::Tensors;
use embank_rows::RowId;
use embank_wire::{Error, Result, frame};

use crate::Table;
use crate::rows::Layer;
use crate::table::{Scanned, SpecialIds};

/// One version that a reader answers for. It gives that version's rows or an error, whatever the reader does meanwhile.
pub struct HeldVersion {
    /// Its manifest.
    pub version: Version,
    /// The dense weights, by name.
    pub dense: BTreeMap<String, DenseTensor>,
    /// How its model uses the tables, as the dense file notes it for `load_version`.
    pub uses: Option<String>,
    /// Their own lookups give the rows as they are by now, perhaps halfway to a later version.
    pub tables: Arc<[Table]>,
    /// The layer that keeps what the next version replaces.
    pub(super) layer: Layer,
    /// Set before any of its rows is given up.
    pub(super) is_released: AtomicBool,
}

/// One of a version's dense weights.
pub struct DenseTensor {
    /// What safetensors calls its type.
    pub dtype: String,
    /// Its size in each dimension.
    pub shape: Vec<u64>,
    /// Little-endian.
    pub data: Bytes,
}

impl HeldVersion {
    /// Whether a caller who gives this `name` means this version.
    pub fn is_called(&self, name: u64) -> bool {
        name == self.version.number || name == self.version.created_ms()
    }

    pub(crate) fn key(&self) -> super::VersionKey {
        (self.version.number, self.version.id)
    }

    /// As [`Table::lookup`], in one of its tables.
    pub fn lookup(&self, table: &Table, ids: &[RowId], values: &mut [f32]) -> Result<()> {
        table.lookup_as_of(self.layer, self.special_ids(table), ids, values)?;
        self.check_still_held()
    }

    /// As [`Table::contains`], in one of its tables.
    pub fn contains(&self, table: &Table, ids: &[RowId]) -> Result<Vec<bool>> {
        let found = table.contains_as_of(self.layer, ids)?;
        self.check_still_held().map(|()| found)
    }

    /// As [`Table::scan`], in one of its tables.
    pub fn scan(&self, table: &Table, from: usize, rows: usize) -> Result<Scanned> {
        let scanned = table.scan_as_of(self.layer, self.special_ids(table), from, rows);
        self.check_still_held().map(|()| scanned)
    }

    pub(crate) fn special_ids(&self, table: &Table) -> SpecialIds {
        let place = self.version.tables.binary_search_by_key(&table.name(), |it| &it.name);
        place.map(|it| SpecialIds::of(&self.version.tables[it])).unwrap_or_default()
    }

    fn check_still_held(&self) -> Result<()> {
        match self.is_released.load(SeqCst) {
            true => Err(Error::unavailable(format!(
                "version {} has just made way for a later one",
                self.version.number
            ))),
            false => Ok(()),
        }
    }
}

pub(super) fn read_dense(
    location: &Location,
    version: &Version,
) -> Result<(BTreeMap<String, DenseTensor>, Option<String>)> {
    let Some(file) = &version.dense else { return Ok(Default::default()) };
    let bytes = location.read(&file.name, 0..location.size(&file.name)?.min(file.bytes))?;
    if frame::checksum(&bytes) != file.checksum {
        return Err(location.damaged(&file.name, "it is truncated or corrupt, and fails its checksum"));
    }
    let tensors = Tensors::of_file(&bytes).map_err(|why| location.damaged(&file.name, why))?;
    let named = tensors.by_name.iter().map(|(name, tensor)| {
        let range = tensors.range(tensor);
        let data = bytes.slice(range.start as usize..range.end as usize);
        (name.clone(), DenseTensor { dtype: tensor.dtype.clone(), shape: tensor.shape.clone(), data })
    });
    Ok((named.collect(), tensors.metadata["uses"].as_str().map(Into::into)))
}
