//! A part: one safetensors file with some of a shard's rows.
//!
//! | Tensor | Type | Shape | In |
//! |---|---|---|---|
//! | `weights` | float32, float16 or int8 | rows, dim | every part |
//! | `scales` | float32 | rows | parts of `int8` |
//! | `ids` | int64 | rows | every part |
//! | `removed` | int64 | removed ids | parts of deltas |

use bytes::Bytes;
use embank_rows::{RowId, ShardId, TableSpec, largest_magnitude, mix};
use embank_shard::RowBlock;
use embank_wire::frame;
use zerocopy::IntoBytes;

use super::{Dtype, ExportIndex, ExportPart, StoredRow};
use crate::safetensors::{self, Tensors};
use crate::{Error, Location, Result, Upload};

/// The tensor of row ids.
pub const IDS: &str = "ids";
/// The tensor of weights.
pub const WEIGHTS: &str = "weights";
/// The tensor with each row's scale.
pub const SCALES: &str = "scales";
/// The tensor with the ids that a delta removes.
pub const REMOVED: &str = "removed";

/// A part that streams out keeps its ids in memory meanwhile, so its rows are bounded as well as its size.
const MAX_STREAMED_ROWS: u64 = 1 << 22;
const MAX_STREAMED_BYTES: u64 = 1 << 30;
const WRITE_BYTES: usize = 1 << 20;
/// The header comes first and counts the rows. A delta learns that count last, so its parts wait in memory.
const MAX_DELTA_PART_BYTES: usize = 32 << 20;

/// A checksum of a row's values as a reader gets them, which can be summed in any order. A removed id has no values.
pub fn row_checksum(id: RowId, values: &[f32]) -> u64 {
    mix(mix(id.0) ^ u64::from(frame::checksum(values.as_bytes())))
}

/// A part that has been checked, in memory or mapped.
pub struct Part {
    weight_bytes: usize,
    weights: Bytes,
    scales: Bytes,
    ids: Bytes,
    removed: Bytes,
}

impl Part {
    /// Checks every row of `file` against what `index` has `listed` for it.
    pub fn parse(file: &Bytes, index: &ExportIndex, listed: &ExportPart) -> Result<Self, String> {
        let (tensors, dtype, dim) = (Tensors::of_file(file)?, index.dtype, index.spec.dim);
        let mut part = [const { Bytes::new() }; 4];
        let layout = layout(dtype, dim, listed.rows, index.since.as_ref().map(|_| listed.removed));
        for (bytes, (name, wanted)) in part.iter_mut().zip(layout) {
            let Some((tensor_type, shape)) = wanted else { continue };
            let tensor = tensors.by_name.get(name).filter(|it| it.dtype == tensor_type && it.shape == shape);
            let tensor =
                tensor.ok_or_else(|| format!("it has no tensor {name:?} of {tensor_type} {shape:?}"))?;
            let range = tensors.range(tensor);
            *bytes = file.slice(range.start as usize..range.end as usize);
        }
        let [weights, scales, ids, removed] = part;
        let part = Self { weight_bytes: dim * dtype.bytes(), weights, scales, ids, removed };

        let mut values = vec![0.0; dim];
        let rows = part.ids().enumerate().map(|(number, id)| {
            dtype.decode(part.row(number), &mut values);
            row_checksum(id, &values)
        });
        let checksum = rows.chain(part.removed().map(|id| row_checksum(id, &[]))).fold(0, u64::wrapping_add);
        if checksum == listed.checksum {
            Ok(part)
        } else {
            Err("it is corrupt and fails its checksum".into())
        }
    }

    /// Takes apart what [`weights_block`] made. The file that it comes from has checked it.
    pub fn of_block(mut block: Bytes, dtype: Dtype, dim: usize) -> Result<Self, String> {
        let (weight_bytes, scale_bytes) = (dim * dtype.bytes(), if dtype == Dtype::Int8 { 4 } else { 0 });
        let row_bytes = weight_bytes + scale_bytes + size_of::<RowId>();
        if !block.len().is_multiple_of(row_bytes) {
            return Err(format!("it has a block that is not of rows of {dim} {dtype}"));
        }
        let rows = block.len() / row_bytes;
        let (weights, scales) = (block.split_to(rows * weight_bytes), block.split_to(rows * scale_bytes));
        Ok(Self { weight_bytes, weights, scales, ids: block, removed: Bytes::new() })
    }

    /// The ids of its rows, in order.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = RowId> {
        as_ids(&self.ids)
    }

    /// The ids that were removed.
    pub fn removed(&self) -> impl ExactSizeIterator<Item = RowId> {
        as_ids(&self.removed)
    }

    /// The row with this `number`, counted from 0.
    #[inline]
    pub fn row(&self, number: usize) -> StoredRow<'_> {
        let scale = self.scales.as_chunks().0.get(number).map_or(1.0, |&scale| f32::from_le_bytes(scale));
        StoredRow { weights: &self.weights[number * self.weight_bytes..][..self.weight_bytes], scale }
    }
}

/// Writes one shard's rows as parts.
pub struct PartWriter<'a> {
    location: &'a Location,
    /// How the parts' names start.
    prefix: &'a str,
    shard: ShardId,
    dtype: Dtype,
    /// In a full export, how many rows are in no finished part yet. A delta does not know.
    rows_left: Option<u64>,
    finished: Vec<ExportPart>,
    open: OpenPart,
    /// One row, as floats that are aligned.
    values: Vec<f32>,
}

#[derive(Default)]
struct OpenPart {
    /// There is one as soon as the header has been written.
    upload: Option<Upload>,
    /// Those that have not been written yet.
    weights: Vec<u8>,
    scales: Vec<f32>,
    ids: Vec<RowId>,
    removed: Vec<RowId>,
    checksum: u64,
}

impl OpenPart {
    /// Adds the row whose little-endian `floats` start with its weights, and leaves in `values` what a reader will get.
    fn add(&mut self, dtype: Dtype, id: RowId, floats: &[u8], values: &mut [f32]) -> Result<()> {
        Dtype::F32.decode(StoredRow { weights: &floats[..4 * values.len()], scale: 1.0 }, values);
        let start = self.weights.len();
        let scale = dtype.encode(values, &mut self.weights);
        if dtype != Dtype::F32 {
            dtype.decode(StoredRow { weights: &self.weights[start..], scale }, values);
            if !largest_magnitude(values).is_finite() {
                return Err(Error::Invalid(format!("row {id} is too large for {dtype}: export it as f32")));
            }
        }
        self.scales.extend((dtype == Dtype::Int8).then_some(scale));
        self.ids.push(id);
        Ok(())
    }
}

/// What a version's file keeps of a snapshot's `block`: a part's tensors, with no header. See [`Part::of_block`].
pub fn weights_block(block: &RowBlock, spec: &TableSpec, dtype: Dtype) -> Result<Bytes> {
    let (mut part, mut values) = (OpenPart::default(), vec![0.0; spec.dim]);
    for row in block.rows(spec.row_floats()).expect("a snapshot's blocks fit their table") {
        part.add(dtype, row.header.id, row.floats, &mut values)?;
    }
    Ok([&part.weights[..], part.scales.as_bytes(), part.ids.as_bytes()].concat().into())
}

impl<'a> PartWriter<'a> {
    /// A writer of a full export with so many `rows` in this shard, or with `None` of a delta.
    pub fn new(
        location: &'a Location,
        prefix: &'a str,
        shard: ShardId,
        (dtype, dim): (Dtype, usize),
        rows: Option<u64>,
    ) -> Self {
        let (finished, open, values) = (Vec::new(), OpenPart::default(), vec![0.0; dim]);
        Self { location, prefix, shard, dtype, rows_left: rows, finished, open, values }
    }

    /// Adds a row, given as little-endian `floats` that start with its weights.
    pub fn add_row(&mut self, id: RowId, floats: &[u8]) -> Result<()> {
        let Self { dtype, open, values, .. } = self;
        open.add(*dtype, id, floats, values)?;
        open.checksum = open.checksum.wrapping_add(row_checksum(id, values));
        self.write_what_is_due()
    }

    /// Adds the id of a row that was removed, to a delta.
    pub fn add_removed(&mut self, id: RowId) -> Result<()> {
        self.open.removed.push(id);
        self.open.checksum = self.open.checksum.wrapping_add(row_checksum(id, &[]));
        self.write_what_is_due()
    }

    /// Makes all parts durable. A shard with nothing to say has none.
    pub fn finish(mut self) -> Result<Vec<ExportPart>> {
        if self.rows_left.is_some_and(|rows| rows > 0) {
            return Err(wrong_count());
        }
        if !(self.open.ids.is_empty() && self.open.removed.is_empty()) {
            self.finish_part()?;
        }
        Ok(self.finished)
    }

    fn write_what_is_due(&mut self) -> Result<()> {
        let Some(rows_left) = self.rows_left else {
            let OpenPart { weights, ids, removed, .. } = &self.open;
            let is_full = weights.len() + 8 * (ids.len() + removed.len()) >= MAX_DELTA_PART_BYTES;
            return if is_full { self.finish_part() } else { Ok(()) };
        };
        let row_bytes = (12 + self.values.len() * self.dtype.bytes()) as u64;
        let rows = rows_left.min(MAX_STREAMED_ROWS).min(MAX_STREAMED_BYTES / row_bytes);
        match self.open.ids.len() as u64 {
            added if added > rows => Err(wrong_count()),
            added if added == rows => self.finish_part(),
            _ if self.open.weights.len() >= WRITE_BYTES => self.write_weights(rows).map(drop),
            _ => Ok(()),
        }
    }

    /// Writes the weights that wait, and before the first of them the header of a part of so many `rows`.
    fn write_weights(&mut self, rows: u64) -> Result<&mut Upload> {
        if self.open.upload.is_none() {
            let removed = self.rows_left.is_none().then_some(self.open.removed.len() as u64);
            let layout = layout(self.dtype, self.values.len(), rows, removed);
            let tensors =
                layout.iter().filter_map(|(name, it)| it.as_ref().map(|it| (*name, it.0, &it.1[..])));
            let upload = self.open.upload.insert(self.location.create(&self.name())?);
            upload.write(safetensors::header(&Vec::from_iter(tensors)))?;
        }
        let upload = self.open.upload.as_mut().expect("just made sure");
        upload.write(std::mem::replace(&mut self.open.weights, Vec::with_capacity(2 * WRITE_BYTES)))?;
        Ok(upload)
    }

    fn finish_part(&mut self) -> Result<()> {
        let OpenPart { scales, ids, removed, .. } = &self.open;
        let rest = [scales.as_bytes(), ids.as_bytes(), removed.as_bytes()].concat();
        let (rows, removed) = (ids.len() as u64, removed.len() as u64);
        self.write_weights(rows)?.write(rest)?;
        let OpenPart { upload, checksum, .. } = std::mem::take(&mut self.open);
        upload.expect("it has been written to").finish()?;
        self.rows_left = self.rows_left.map(|left| left - rows);
        self.finished.push(ExportPart { name: self.name(), shard: self.shard, rows, removed, checksum });
        Ok(())
    }

    fn name(&self) -> String {
        format!("{}{:04}.safetensors", self.prefix, self.finished.len())
    }
}

/// A tensor's name, and its type and shape if a part has it.
type TensorLayout = (&'static str, Option<(&'static str, Vec<u64>)>);

/// In the order of the file, which puts the widest types last so that all are aligned.
fn layout(dtype: Dtype, dim: usize, rows: u64, removed: Option<u64>) -> [TensorLayout; 4] {
    [
        (WEIGHTS, Some((dtype.tensor_type(), vec![rows, dim as u64]))),
        (SCALES, (dtype == Dtype::Int8).then(|| ("F32", vec![rows]))),
        (IDS, Some(("I64", vec![rows]))),
        (REMOVED, removed.map(|removed| ("I64", vec![removed]))),
    ]
}

fn as_ids(bytes: &[u8]) -> impl ExactSizeIterator<Item = RowId> {
    bytes.as_chunks().0.iter().map(|&id| RowId(u64::from_le_bytes(id)))
}

fn wrong_count() -> Error {
    embank_wire::Cause::Internal("a shard's snapshot does not have the rows that it announced".into()).into()
}
