//! The header of a safetensors file. The library wants whole tensors in memory, and these files are streamed.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Result;
use crate::location::Location;

const LENGTH_BYTES: u64 = 8;
const MAX_HEADER_BYTES: u64 = 100_000_000;
const METADATA: &str = "__metadata__";

/// The tensors in one file, by name.
#[derive(Debug, Default)]
pub struct Tensors {
    /// Each tensor's type and shape.
    pub by_name: BTreeMap<String, Tensor>,
    /// The writer's own notes, as an object of strings, or null.
    pub metadata: serde_json::Value,
    /// Where in the file their data starts.
    data_start: u64,
}

/// One tensor's entry in the header.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tensor {
    /// Such as `F32`.
    pub dtype: String,
    /// Its size in each dimension.
    pub shape: Vec<u64>,
    data_offsets: [u64; 2],
}

impl Tensors {
    /// Reads the JSON `header` of a file that is `file_bytes` long.
    pub fn parse(header: &[u8], file_bytes: u64) -> Result<Self, String> {
        let not_safetensors = |why| format!("its header is not that of a safetensors file ({why})");
        let mut fields: BTreeMap<String, serde_json::Value> =
            serde_json::from_slice(header).map_err(not_safetensors)?;
        let metadata = fields.remove(METADATA).unwrap_or_default();
        let mut tensors =
            Self { data_start: LENGTH_BYTES + header.len() as u64, metadata, ..Self::default() };
        for (name, field) in fields {
            let tensor: Tensor = serde_json::from_value(field).map_err(not_safetensors)?;
            let [start, end] = tensor.data_offsets;
            if end > file_bytes.saturating_sub(tensors.data_start) {
                return Err(format!("it is truncated: tensor {name:?} runs past its end"));
            }
            let expected = tensor
                .item_bytes()
                .map(|item| tensor.shape.iter().try_fold(item, |all, &n| all.checked_mul(n)));
            if start > end || expected.is_some_and(|bytes| bytes != Some(end - start)) {
                return Err(format!("tensor {name:?} does not have the size that its shape needs"));
            }
            tensors.by_name.insert(name, tensor);
        }
        Ok(tensors)
    }

    /// Reads the header of the file called `name`.
    pub fn read(location: &Location, name: &str) -> Result<Self> {
        let file_bytes = location.size(name)?;
        let mut file = location.download(name, 0..file_bytes);
        let length =
            u64::from_le_bytes(*file.take(LENGTH_BYTES as usize)?.first_chunk().expect("so many were taken"));
        if length > MAX_HEADER_BYTES {
            return Err(location.damaged(name, "it is not a safetensors file"));
        }
        let tensors = Self::parse(&file.take(length as usize)?, file_bytes);
        tensors
            .and_then(|it| it.check_fills(file_bytes).map(|()| it))
            .map_err(|why| location.damaged(name, why))
    }

    /// Reads the header of a whole `file` that is in memory.
    pub fn of_file(file: &[u8]) -> Result<Self, String> {
        let (length, rest) = file.split_first_chunk().ok_or("it is truncated")?;
        let length = Some(u64::from_le_bytes(*length)).filter(|&length| length <= MAX_HEADER_BYTES);
        let header = length.and_then(|length| rest.get(..length as usize));
        Self::parse(header.ok_or("it is truncated, or not a safetensors file")?, file.len() as u64)
    }

    /// Where in the file `tensor` lies.
    pub fn range(&self, tensor: &Tensor) -> Range<u64> {
        self.data_start + tensor.data_offsets[0]..self.data_start + tensor.data_offsets[1]
    }

    /// Each byte belongs to one tensor. Bytes to spare may have shifted the others, or be a second file.
    fn check_fills(&self, file_bytes: u64) -> Result<(), String> {
        let mut ranges = Vec::from_iter(self.by_name.values().map(|tensor| self.range(tensor)));
        ranges.sort_by_key(|range| (range.start, range.end));
        let follow = |end, range: Range<u64>| (range.start == end).then_some(range.end);
        match ranges.into_iter().filter(|range| !range.is_empty()).try_fold(self.data_start, follow) {
            Some(end) if end == file_bytes => Ok(()),
            Some(end) => Err(format!("it is {} bytes longer than its header says", file_bytes - end)),
            None => Err("its tensors overlap, or have bytes between them".into()),
        }
    }
}

impl Tensor {
    /// `None` for the types that no import reads.
    pub fn item_bytes(&self) -> Option<u64> {
        match self.dtype.as_str() {
            "I64" | "U64" => Some(8),
            "F32" | "I32" | "U32" => Some(4),
            "F16" | "BF16" => Some(2),
            "I8" => Some(1),
            _ => None,
        }
    }
}

/// All of a file that comes before the data of these `(name, dtype, shape)`, which follows in this order.
pub fn header(tensors: &[(&str, &str, &[u64])]) -> Vec<u8> {
    let (mut by_name, mut end) = (BTreeMap::new(), 0);
    for &(name, dtype, shape) in tensors {
        let mut tensor = Tensor { dtype: dtype.into(), shape: shape.into(), data_offsets: [end; 2] };
        end += tensor.item_bytes().expect("only known types are written") * shape.iter().product::<u64>();
        tensor.data_offsets[1] = end;
        by_name.insert(name, tensor);
    }
    let mut json = serde_json::to_vec(&by_name).expect("a header is plain data");
    // Padded so that the last tensor, and with it the widest type, is aligned when the file is mapped.
    let last_start = by_name.values().map(|tensor| tensor.data_offsets[0]).max().unwrap_or_default() as usize;
    json.resize((json.len() + last_start).next_multiple_of(8) - last_start, b' ');
    [&(json.len() as u64).to_le_bytes()[..], &json].concat()
}
