//! Chooses the files of a folder that an import reads. Any other that may be a part is an error, and the rest are named.

use std::collections::{BTreeMap, BTreeSet};

use embank_checkpoint::Location;
use embank_checkpoint::export::{ExportIndex, INDEX, delta_numbers};
use embank_rows::TableId;
use embank_wire::TableInfo;

use super::numbering::Naming;
use crate::export::is_part;
use crate::parts::{PartIndex, parts_in};
use crate::{Error, Result};

const ENDING: &str = ".safetensors";
/// Files with these endings describe rows, and hold none.
const NOTES: [&str; 9] = [".crc", ".dvc", ".json", ".log", ".md", ".md5", ".sha256", ".txt", ".yaml"];

/// What is to be read in a folder.
#[derive(Default)]
pub(super) struct Listing {
    /// The table, if embank wrote the files.
    pub exported: Option<TableInfo>,
    pub names: Vec<String>,
    /// One for each file, if they have an index.
    pub checksums: Vec<u64>,
    /// Whether only their names can show that one is missing.
    pub may_have_gaps: bool,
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
    /// The files in `location` that hold the rows of `tensor`, or of the only table.
    pub fn of_folder(location: &Location, tensor: Option<&str>) -> Result<Self> {
        let advice = "An import takes the folder of a full export, a file whose name ends in .safetensors, or a folder of such files";
        let with_advice = |error: Error| error.reword_file_error(|why| format!("{why}. {advice}"));
        let all = location.names_at_any_depth().map_err(with_advice)?;
        if all.iter().any(|name| name == crate::salvage::UNFINISHED) {
            return Err(Error::Invalid(format!(
                "{location} is from a salvage that has not finished: let it end, or salvage again to an empty folder"
            )));
        }
        let has_index = all.iter().any(|name| name == INDEX);
        let is_foreign_part = |name: &String| is_safetensors(name) && !name.contains('/');
        let (table, files): (_, Vec<_>) = match PartIndex::read_all(location, &all)? {
            Some(_) if has_index => {
                return Err(Error::Invalid(format!(
                    "{location} has two exports, of {INDEX} and of rows-*.json: move away the files of one"
                )));
            }
            Some(parts) => (parts[0].table.clone(), parts.into_iter().flat_map(|part| part.files).collect()),
            None if !has_index
                && !all.iter().any(|name| is_part(name))
                && all.iter().any(is_foreign_part) =>
            {
                let (names, others): (_, Vec<_>) = all.into_iter().partition(is_foreign_part);
                return choose_foreign(location, names, &others, tensor);
            }
            None => {
                let exported = ExportIndex::read(location, INDEX).map_err(with_advice)?;
                if !delta_numbers(location)?.is_empty() {
                    tracing::warn!(
                        "the deltas in {location} are not imported, so the rows are as old as its full export"
                    );
                }
                let table = TableInfo::new(TableId(0), exported.table, exported.spec);
                let files = exported.parts.into_iter().map(|part| (part.name, part.checksum)).collect();
                (
                    TableInfo {
                        staleness: exported.staleness,
                        padding: exported.padding.map(|it| it.id),
                        ..table
                    },
                    files,
                )
            }
        };
        let is_ours = |name: &str| is_part(name) || parts_in(name).is_some() || name.starts_with("delta-");
        warn_of_unread(location, all.iter().filter(|name| !is_ours(name)));
        let (names, checksums) = files.into_iter().unzip();
        Ok(Self { exported: Some(table), names, checksums, may_have_gaps: false })
    }
}

/// Which of the `names` to read, and in what order, where no index of embank's says that the `others` are no parts.
fn choose_foreign(
    location: &Location,
    mut names: Vec<String>,
    others: &[String],
    tensor: Option<&str>,
) -> Result<Listing> {
    let indexes =
        others.iter().filter(|name| name.ends_with(".safetensors.index.json") && !name.contains('/'));
    if let (Some(tensor), &[index]) = (tensor, &Vec::from_iter(indexes)[..]) {
        let ModelIndex { weight_map } = serde_json::from_slice(&location.read_small(index)?)
            .map_err(|why| location.damaged(index, why))?;
        let unknown =
            || format!("{index} has no tensor {tensor:?}; it has {:?}", Vec::from_iter(weight_map.keys()));
        return weight_map
            .get(tensor)
            .map(|file| Listing { names: vec![file.clone()], ..Listing::default() })
            .ok_or_else(|| Error::Invalid(unknown()));
    }
    let patterns = BTreeSet::from_iter(names.iter().filter_map(|name| numbered_pattern(name)));
    let may_be_part = |name: &&String| {
        name.to_ascii_lowercase().contains(".safetensor")
            || numbered_pattern(name).is_some_and(|it| patterns.contains(&it))
    };
    if let Some(stray) = others.iter().filter(|name| !is_note(name)).find(may_be_part) {
        return Err(Error::Invalid(format!(
            "{stray} may be a part, but only the {ENDING} files at the top of {location} are read: make it one of \
             those, move it away, or import a single file by its name"
        )));
    }
    warn_of_unread(location, others.iter());
    let naming = Naming::of(names.iter().map(String::as_str));
    names.sort_by_cached_key(|name| naming.key(name));
    Ok(Listing { names, may_have_gaps: true, ..Listing::default() })
}

/// A file's name without its folder, its endings and its digits, if it has any digits.
fn numbered_pattern(name: &str) -> Option<String> {
    let stem = name.rsplit('/').next()?.split('.').next()?;
    Some(stem.replace(|it: char| it.is_ascii_digit(), "")).filter(|rest| rest != stem)
}

fn is_note(name: &str) -> bool {
    name == "_SUCCESS" || NOTES.iter().any(|ending| name.to_ascii_lowercase().ends_with(ending))
}

fn warn_of_unread<'a>(location: &Location, names: impl Iterator<Item = &'a String>) {
    let unread = Vec::from_iter(names.filter(|name| !is_note(name)));
    if !unread.is_empty() {
        let (count, some) = (unread.len(), &unread[..unread.len().min(10)]);
        tracing::warn!("the import does not read {count} of the files in {location}, such as {some:?}");
    }
}
