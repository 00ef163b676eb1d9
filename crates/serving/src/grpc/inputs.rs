//! Checks the tensors of a lookup, and takes their ids out.

use std::collections::BTreeSet;

use bytes::Bytes;
use embank_rows::RowId;
use tonic::Status;

use super::messages::{InferRequest, Tensor};

/// The most ids in one request, over all of its tables.
pub(super) const MAX_IDS: usize = 1 << 18;
const MAX_DIMENSIONS: usize = 16;

/// The ids that a request wants of one table.
pub(super) struct Input {
    pub table: String,
    pub shape: Vec<i64>,
    pub ids: Vec<RowId>,
}

/// Those of the request's inputs whose outputs it wants.
pub(super) fn parse(request: &InferRequest) -> Result<Vec<Input>, Status> {
    let InferRequest { inputs, outputs, raw_inputs, .. } = request;
    if inputs.is_empty() {
        return Err(Status::invalid_argument(
            "give a tensor of ids for at least one table, named as the table is",
        ));
    }
    if ![0, inputs.len()].contains(&raw_inputs.len()) {
        return Err(Status::invalid_argument(
            "raw_input_contents must have one entry for each input, or none",
        ));
    }
    let (mut names, mut parsed, mut room) = (BTreeSet::new(), Vec::new(), MAX_IDS);
    for (place, tensor) in inputs.iter().enumerate() {
        let ids = if names.insert(&tensor.name) {
            ids_of(tensor, raw_inputs.get(place), room)
        } else {
            Err("comes twice".into())
        };
        let ids =
            ids.map_err(|why| Status::invalid_argument(format!("input \"{:.200}\" {why}", tensor.name)))?;
        room -= ids.len();
        parsed.push(Input { table: tensor.name.clone(), shape: tensor.shape.clone(), ids });
    }
    let wanted = BTreeSet::from_iter(outputs.iter().map(|output| &output.name));
    if let Some(name) = wanted.difference(&names).next() {
        return Err(Status::invalid_argument(format!("output \"{name:.200}\" needs an input of that name")));
    }
    parsed.retain(|input| wanted.is_empty() || wanted.contains(&input.table));
    Ok(parsed)
}

/// The error follows the tensor's name.
fn ids_of(tensor: &Tensor, raw: Option<&Bytes>, room: usize) -> Result<Vec<RowId>, String> {
    let Tensor { datatype, shape, contents, .. } = tensor;
    if shape.len() > MAX_DIMENSIONS || shape.iter().any(|&size| size < 0) {
        return Err(format!("needs a shape of at most {MAX_DIMENSIONS} sizes, none of them negative"));
    }
    let count = shape.iter().fold(1usize, |count, &size| count.saturating_mul(size as usize));
    if count > room {
        return Err(format!("takes the request past its limit of {MAX_IDS} ids"));
    }
    let none = Box::default();
    let listed = contents.as_ref().unwrap_or(&none);
    // A negative id stands for the same 64 bits as in training.
    let ids = match &**datatype {
        "INT64" => elements(raw, &listed.int64, i64::from_le_bytes, |id| id as u64),
        "UINT64" => elements(raw, &listed.uint64, u64::from_le_bytes, |id| id),
        "INT32" => elements(raw, &listed.int32, i32::from_le_bytes, |id| id as u64),
        "UINT32" => elements(raw, &listed.uint32, u32::from_le_bytes, u64::from),
        _ => return Err(format!("must be INT64, UINT64, INT32 or UINT32, and not \"{datatype:.20}\"")),
    };
    ids.filter(|ids| ids.len() == count).ok_or_else(|| {
        format!("must have {count} elements of {datatype} for its shape {shape:?}, either raw or listed")
    })
}

fn elements<T: Copy, const BYTES: usize>(
    raw: Option<&Bytes>,
    listed: &[T],
    read: impl Fn([u8; BYTES]) -> T,
    widen: impl Fn(T) -> u64,
) -> Option<Vec<RowId>> {
    let (raw, rest) = raw.map_or(&[][..], |raw| raw).as_chunks();
    let all = raw.iter().map(|&bytes| read(bytes)).chain(listed.iter().copied());
    (rest.is_empty() && (raw.is_empty() || listed.is_empty()))
        .then(|| all.map(|id| RowId(widen(id))).collect())
}
