//! Finds the weights and their ids in a safetensors file. Where it would have to guess either, it asks instead.

use std::collections::BTreeMap;
use std::ops::Range;

use embank_checkpoint::Location;
use embank_checkpoint::export::{Dtype, IDS, REMOVED, SCALES, StoredRow, WEIGHTS};
use embank_checkpoint::safetensors::{Tensor, Tensors};
use embank_rows::RowId;

use crate::parts::STATE;
use crate::state::Rows;
use crate::{Error, ImportOptions, Result};

/// Where the rows of a file get their ids.
#[derive(Clone, Debug, Default)]
pub enum IdSource {
    /// From the tensor `ids`, or from their positions if no tensor could hold ids.
    #[default]
    Usual,
    /// From the tensor of this name.
    Tensor(String),
    /// From their positions in the table: 0, 1, 2 and so on.
    Positions,
}

/// One file's weights, and its ids and optimizer's state if it has any.
pub(crate) struct WeightsFile {
    pub name: String,
    /// What it calls the weights.
    pub tensor: String,
    /// Where its rows begin in the whole table, if it is a shard that PyTorch wrote.
    pub first_row: Option<u64>,
    tensors: Tensors,
    weights: Tensor,
    ids: Option<Tensor>,
    state: BTreeMap<String, Tensor>,
    /// Its state is then read only for the checksum.
    no_state: bool,
}

impl WeightsFile {
    pub fn open(location: &Location, name: String, options: &ImportOptions) -> Result<Self> {
        let mut tensors = Tensors::read(location, &name)?;
        let invalid = |why| Error::Invalid(format!("{name} {why}"));
        let is_state = |key: &String| {
            key.strip_prefix(STATE)
                .is_some_and(|rest| !rest.contains('.') && !["weight", "bias"].contains(&rest))
                && options.tensor.as_ref() != Some(key)
        };
        let state = tensors.by_name.extract_if(.., |key, _| is_state(key));
        let state = BTreeMap::from_iter(state.map(|(key, tensor)| (key[STATE.len()..].to_owned(), tensor)));
        if let Some((key, odd)) =
            state.iter().find(|(_, it)| as_floats(it, &[]).is_none() && !options.no_state)
        {
            return Err(invalid(format!("has {STATE}{key} as {}, where float32 is needed", odd.dtype)));
        }
        let weights = find_weights(&tensors, options.tensor.as_deref()).map_err(invalid)?;
        let is_guessing = matches!(options.ids, IdSource::Usual) && !tensors.by_name.contains_key(IDS);
        let floats = if is_guessing { find_whole_floats(location, &name, &tensors, weights)? } else { None };
        let ids = find_ids(&tensors, weights, &options.ids, floats).map_err(invalid)?.cloned();
        Ok(Self {
            weights: tensors.by_name[weights].clone(),
            tensor: weights.into(),
            first_row: find_first_row(&tensors, weights).map_err(invalid)?,
            ids,
            name,
            tensors,
            state,
            no_state: options.no_state,
        })
    }

    pub fn rows(&self) -> u64 {
        self.weights.shape[0]
    }

    pub fn dim(&self) -> usize {
        self.weights.shape[1] as usize
    }

    pub fn has_ids(&self) -> bool {
        self.ids.is_some()
    }

    /// The shapes of the optimizer state's arrays that are to be imported.
    pub fn state_shapes(&self) -> BTreeMap<&str, Vec<u64>> {
        self.state.iter().filter(|_| !self.no_state).map(|(name, it)| (&**name, it.shape.clone())).collect()
    }

    /// If the file has no ids, its rows are numbered from `first_id`.
    pub fn read(&self, location: &Location, first_id: u64, rows: Range<u64>) -> Result<Rows> {
        let read_rows = |tensor: &Tensor| {
            let whole = self.tensors.range(tensor);
            if tensor.shape.is_empty() {
                return location.read(&self.name, whole);
            }
            let row_bytes = (whole.end - whole.start) / self.rows();
            location
                .read(&self.name, whole.start + rows.start * row_bytes..whole.start + rows.end * row_bytes)
        };
        let ids = match &self.ids {
            None => rows.clone().map(|row| RowId(first_id + row)).collect(),
            Some(ids) => match ids.dtype.as_str() {
                "I32" => decode(&read_rows(ids)?, |id| RowId(i64::from(i32::from_le_bytes(id)) as u64)),
                "U32" => decode(&read_rows(ids)?, |id| RowId(u32::from_le_bytes(id).into())),
                _ => decode(&read_rows(ids)?, |id| RowId(u64::from_le_bytes(id))),
            },
        };
        let bytes = read_rows(&self.weights)?;
        let weights = match self.weights.dtype.as_str() {
            "I8" => {
                let (scales, mut values) =
                    (read_rows(&self.tensors.by_name[SCALES])?, vec![0.0; bytes.len()]);
                let rows = bytes.chunks(self.dim()).zip(values.chunks_mut(self.dim()));
                for ((weights, values), scale) in rows.zip(decode(&scales, f32::from_le_bytes)) {
                    Dtype::Int8.decode(StoredRow { weights, scale }, values);
                }
                values
            }
            _ => as_floats(&self.weights, &bytes).expect("its type was checked"),
        };
        let state = self.state.iter().map(|(name, tensor)| {
            Ok((name.clone(), as_floats(tensor, &read_rows(tensor)?).unwrap_or_default()))
        });
        Ok(Rows { ids, weights, state: state.collect::<Result<_>>()? })
    }
}

/// Some `bytes` of a `tensor`, if that is of floats or of counts.
fn as_floats(tensor: &Tensor, bytes: &[u8]) -> Option<Vec<f32>> {
    Some(match tensor.dtype.as_str() {
        "F32" => decode(bytes, f32::from_le_bytes),
        "F16" => decode(bytes, |x| half::f16::from_le_bytes(x).to_f32()),
        "BF16" => decode(bytes, |x| half::bf16::from_le_bytes(x).to_f32()),
        "I32" => decode(bytes, |x| i32::from_le_bytes(x) as f32),
        "I64" => decode(bytes, |x| i64::from_le_bytes(x) as f32),
        _ => return None,
    })
}

/// The name of the tensor that holds the weights.
fn find_weights<'a>(tensors: &'a Tensors, named: Option<&'a str>) -> Result<&'a str, String> {
    let all = &tensors.by_name;
    // Other quantised files may have zero points too, or mean something else by their scales.
    let is_export = all.keys().all(|name| [IDS, WEIGHTS, SCALES, REMOVED].contains(&name.as_str()));
    let is_matrix = |tensor: &Tensor| match (tensor.dtype.as_str(), &tensor.shape[..]) {
        ("F32" | "F16" | "BF16", [_, _]) => true,
        ("I8", &[rows, _]) => {
            is_export && all.get(SCALES).is_some_and(|it| it.dtype == "F32" && it.shape == [rows])
        }
        _ => false,
    };
    let matrices = Vec::from_iter(all.iter().filter(|it| is_matrix(it.1)).map(|it| it.0.as_str()));
    // A matrix of weights that cannot be read still counts, or another would be taken in its place.
    let may_be_weights = |it: &Tensor| it.shape.len() == 2 && !has_type_of_ids(it) && it.dtype != "BOOL";
    let of_any_type = Vec::from_iter(all.iter().filter(|it| may_be_weights(it.1)));
    // Beside a tensor that is larger or of its shape, such as packed weights, a matrix may be no more than its scales.
    let stands_out = |it: &Tensor| {
        all.values().filter(|other| count(other) > count(it) || other.shape == it.shape).count() == 1
    };
    let chosen = named.unwrap_or(match of_any_type[..] {
        [(only, it)] if !all.contains_key(WEIGHTS) && stands_out(it) => only,
        _ => WEIGHTS,
    });
    if !matrices.contains(&chosen) {
        return Err(format!("has no float32, float16 or bfloat16 matrix {chosen:?}; it has {matrices:?}"));
    }
    Ok(chosen)
}

/// The row offset that `torch.distributed.checkpoint` notes in the header of a shard of the tensor `weights`.
fn find_first_row(tensors: &Tensors, weights: &str) -> Result<Option<u64>, String> {
    const KEY: &str = "DCP_SHARDING_INFO";
    #[derive(serde::Deserialize)]
    struct Place {
        saved_offsets: Vec<u64>,
    }
    let Some(text) = tensors.metadata.get(KEY).and_then(|it| it.as_str()) else { return Ok(None) };
    let places: BTreeMap<String, Place> =
        serde_json::from_str(text).map_err(|why| format!("has a {KEY} that cannot be read ({why})"))?;
    match places.get(weights).map(|it| &it.saved_offsets[..]) {
        None => Ok(None),
        Some(&[row, 0]) if i64::try_from(row).is_ok() => Ok(Some(row)),
        Some(offsets) => Err(format!(
            "holds a shard of {weights:?} at {offsets:?}, and only shards of whole rows can be imported: join them \
             first, as with PyTorch's enable_consolidation=True"
        )),
    }
}

/// A tensor of floats, one for each row of `weights`, that begins as ids would: with whole numbers, not all 0 or 1.
fn find_whole_floats<'a>(
    location: &Location,
    file: &str,
    tensors: &'a Tensors,
    weights: &str,
) -> Result<Option<&'a str>> {
    const SAMPLE_BYTES: u64 = 4096;
    let rows = tensors.by_name[weights].shape[0];
    let is_candidate = |name: &str, it: &Tensor| ![weights, SCALES].contains(&name) && count(it) == rows;
    for (name, tensor) in tensors.by_name.iter().filter(|(name, it)| is_candidate(name, it)) {
        let Range { start, end } = tensors.range(tensor);
        let sample = as_floats(tensor, &location.read(file, start..end.min(start + SAMPLE_BYTES))?)
            .unwrap_or_default();
        // Large ids are infinite as float16.
        if sample.iter().all(|&it| it == it.trunc() || it.is_nan()) && sample.iter().any(|it| it.abs() > 1.0)
        {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

/// The tensor that holds the ids of the tensor called `weights`, unless their positions do.
fn find_ids<'a>(
    tensors: &'a Tensors,
    weights: &str,
    source: &IdSource,
    whole_floats: Option<&str>,
) -> Result<Option<&'a Tensor>, String> {
    const ADVICE: &str = "Name the tensor of ids with --ids NAME, or give --no-ids for rows 0, 1, 2 and so on. In \
                          Python that is ids=\"NAME\" or ids=False";
    let (all, rows) = (&tensors.by_name, tensors.by_name[weights].shape[0]);
    let name = match source {
        IdSource::Positions => return Ok(None),
        IdSource::Tensor(name) => name,
        IdSource::Usual if all.contains_key(IDS) => IDS,
        IdSource::Usual => {
            // Ids that cannot be read count too, such as those that pandas has turned into float64.
            let may_be_ids = |it: &Tensor| {
                (it.dtype.starts_with(['I', 'U']) || it.dtype == "F64")
                    && (count(it) == rows || it.shape.first() == Some(&rows))
            };
            return match all
                .iter()
                .find(|(name, it)| *name != weights && may_be_ids(it) || whole_floats == Some(name))
            {
                Some((name, _)) => {
                    Err(format!("has a tensor {name:?}, which may hold the ids of {weights:?}. {ADVICE}"))
                }
                None => Ok(None),
            };
        }
    };
    match all.get(name) {
        Some(ids) if has_type_of_ids(ids) && count(ids) == rows => Ok(Some(ids)),
        Some(Tensor { dtype, shape, .. }) => Err(format!(
            "must have one 32-bit or 64-bit id for each row of {weights:?}, which has {rows}, but {name:?} is \
             {dtype} of shape {shape:?}. {ADVICE}"
        )),
        None => Err(format!("has no tensor {name:?}; it has {:?}", Vec::from_iter(all.keys()))),
    }
}

fn has_type_of_ids(tensor: &Tensor) -> bool {
    matches!(tensor.dtype.as_str(), "I64" | "U64" | "I32" | "U32")
}

fn count(tensor: &Tensor) -> u64 {
    tensor.shape.iter().copied().fold(1, u64::saturating_mul)
}

fn decode<const BYTES: usize, T>(bytes: &[u8], one: impl Fn([u8; BYTES]) -> T) -> Vec<T> {
    bytes.as_chunks().0.iter().copied().map(one).collect()
}
