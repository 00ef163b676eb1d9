//! Finds the files that an import reads: one file, the files of an index, or those that the caller lists.
//!
//! Files' names cannot prove that a folder has every part, or which part comes first. So a folder is never read by its names.

use std::collections::BTreeMap;

use embank_checkpoint::Location;
use embank_checkpoint::export::{ExportIndex, INDEX, delta_numbers};
use embank_rows::TableId;
use embank_wire::TableInfo;

use crate::export::is_part;
use crate::parts::{PartIndex, parts_in};
use crate::{Error, Result};

const ENDING: &str = ".safetensors";
const MODEL_INDEX_ENDING: &str = ".safetensors.index.json";
/// How many files a message names.
const SHOWN: usize = 10;

/// The files to read, in order.
#[derive(Default)]
pub(super) struct Listing {
    /// The table, if embank wrote the files.
    pub exported: Option<TableInfo>,
    pub names: Vec<String>,
    /// A checksum for each file, if embank wrote them.
    pub checksums: Vec<u64>,
}

/// Hugging Face's `model.safetensors.index.json`, whose files hold different tensors, and not parts of one.
#[derive(serde::Deserialize)]
struct ModelIndex {
    weight_map: BTreeMap<String, String>,
}

pub(super) fn is_safetensors(name: &str) -> bool {
    name.to_ascii_lowercase().ends_with(ENDING)
}

impl Listing {
    pub fn of_names(names: Vec<String>) -> Self {
        Self { names, ..Self::default() }
    }

    /// The files that the index in `location` names for `tensor`, or for its only table.
    pub fn of_index(location: &Location, tensor: Option<&str>) -> Result<Self> {
        let advice = "An import takes the folder of a full export, a file whose name ends in .safetensors, or a folder with a list of its parts";
        let with_advice = |error: Error| error.reword_file_error(|why| format!("{why}. {advice}"));
        let all = location.names_at_any_depth().map_err(with_advice)?;
        let listing = match PartIndex::read_all(location, &all)? {
            Some(_) if all.iter().any(|name| name == INDEX) => {
                return Err(Error::Invalid(format!(
                    "{location} has two exports, of {INDEX} and of rows-*.json: move away the files of one"
                )));
            }
            Some(parts) => Self::of_export(parts[0].table.clone(), parts.into_iter().flat_map(|it| it.files)),
            None => match Self::of_full_export(location) {
                Ok(listing) => listing,
                // Other programs call their files `index.json` too.
                Err(_) if all.iter().any(|it| is_safetensors(it)) && !all.iter().any(|it| is_part(it)) => {
                    return Self::of_model(location, &all, tensor);
                }
                Err(error) => return Err(with_advice(error)),
            },
        };
        let is_ours = |name: &str| is_part(name) || parts_in(name).is_some() || name.starts_with("delta-");
        let unread = Vec::from_iter(all.iter().filter(|name| is_safetensors(name) && !is_ours(name)));
        if !unread.is_empty() {
            tracing::warn!("the import does not read {} in {location}", some_of(&unread));
        }
        Ok(listing)
    }

    fn of_export(table: TableInfo, files: impl Iterator<Item = (String, u64)>) -> Self {
        let (names, checksums) = files.unzip();
        Self { exported: Some(table), names, checksums }
    }

    fn of_full_export(location: &Location) -> Result<Self> {
        let index = ExportIndex::read(location, INDEX)?;
        if !delta_numbers(location)?.is_empty() {
            tracing::warn!(
                "the deltas in {location} are not imported, so the rows are as old as its full export"
            );
        }
        let table = TableInfo {
            staleness: index.staleness,
            padding: index.padding.map(|it| it.id),
            num_embeddings: index.num_embeddings,
            ..TableInfo::new(TableId(0), index.table, index.spec)
        };
        Ok(Self::of_export(table, index.parts.into_iter().map(|part| (part.name, part.checksum))))
    }

    /// The file that holds `tensor`, by the Hugging Face index among `all` the files of a folder.
    fn of_model(location: &Location, all: &[String], tensor: Option<&str>) -> Result<Self> {
        let indexes = all.iter().filter(|name| name.ends_with(MODEL_INDEX_ENDING) && !name.contains('/'));
        let [index] = Vec::from_iter(indexes)[..] else {
            let mut files = Vec::from_iter(all.iter().filter(|name| is_safetensors(name)));
            files.sort();
            return Err(Error::Invalid(format!(
                "{location} has no index that says which files make up the table. It holds {}. Import one file by \
                 its name, or list the parts in the order of their rows, as in --parts 'part-{{0..63}}.safetensors' \
                 (parts=\"...\" in Python)",
                some_of(&files)
            )));
        };
        let ModelIndex { weight_map } = serde_json::from_slice(&location.read_small(index)?)
            .map_err(|why| location.damaged(index, why))?;
        let file = match tensor {
            Some(tensor) => weight_map.get(tensor),
            None => weight_map.values().next().filter(|_| weight_map.len() == 1),
        };
        file.map(|file| Self::of_names(vec![file.clone()])).ok_or_else(|| {
            let tensors = Vec::from_iter(weight_map.keys());
            Error::Invalid(match tensor {
                Some(tensor) => format!("{index} has no tensor {tensor:?}; it has {tensors:?}"),
                None => {
                    format!("{index} has the tensors {tensors:?}: name one with --tensor (tensor= in Python)")
                }
            })
        })
    }
}

fn some_of(files: &[&String]) -> String {
    match files.split_at_checked(SHOWN) {
        Some((first, [.., last])) => format!("{} files, from {first:?} to {last:?}", files.len()),
        _ => format!("{files:?}"),
    }
}
