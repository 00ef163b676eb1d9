//! A version: all of a model's tables and its dense weights at one step.
//!
//! ```text
//! version-1800000060000.json                     the manifest, which is written last
//! number-1800000000001.taken                     its id: only one version may follow 1800000000000
//! pin-0-1800000000000                            if readers are to stay at an earlier version
//! pruning-1799999940000-1799999940000-7c01e5aa   while these versions are being removed
//! files/1800000060000-9be01c44-00003-5d1f.rows   shard 3's rows that changed, and the ids that it removed
//! files/1800000060000-9be01c44-dense.safetensors
//! ```
//!
//! A shard's file is a [row file](crate::row_file) of [weights alone](super::weights_block), which calls each table by
//! its place in [`Version::tables`]. A manifest names every file that its version needs, so a reader can start at any.
//!
//! When a shard's chain of files is full, the next is taken since an earlier position, and stands for several.

use std::collections::BTreeSet;
use std::ops::Range;

use embank_rows::{Init, MAX_DIM, ShardSalt, TableId, mix};
use embank_wire::transfer::RowFile;
use embank_wire::{ClusterId, History, LogIndex, Mark, Namespace};
use serde::{Deserialize, Serialize};

use super::Dtype;
use super::index::{seal, unseal};
use super::pin::{PruneNotice, spared_among};
use crate::{FileInfo, INVITATION, Location, Result};

/// The folder that holds all but the manifests.
pub const FILES: &str = "files";
/// The most files that a shard has in one version.
pub const MAX_CHAIN: usize = 32;

const FORMAT: u32 = 1;
/// A version's number is its time in milliseconds plus a multiple of this, which is over 300 years.
const ERA_MS: u64 = 10_000_000_000_000;

/// What one version holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// See [`Self::number_after`]. Before 0.5, versions counted from 1.
    pub number: u64,
    /// The number of the version that was the latest when it began. Before 0.5 this was left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous: Option<u64>,
    /// Drawn at random. It tells the version from one of the same number in another location.
    pub id: u64,
    /// Versions of one series have the same tables, and their positions are of the same logs.
    pub series: u64,
    /// When it began, in seconds since 1970.
    pub created: f64,
    /// How many steps its job had taken, if that is known.
    pub step: Option<u64>,
    /// The cluster that it was taken from.
    pub cluster: ClusterId,
    /// The history that its positions belong to.
    pub history: History,
    /// The type of the rows' weights.
    pub dtype: Dtype,
    /// In the order of their names.
    pub tables: Vec<ServedTable>,
    /// The dense weights, as safetensors. The checksum is of the whole file.
    pub dense: Option<RowFile>,
    /// Each shard's chain: a file of all its rows, and then files of the changes since the one before.
    pub shards: Vec<Vec<ChainFile>>,
    /// The namespace whose names its tables have. Release 0.5 and earlier did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub namespace: Option<Namespace>,
}

/// What a reader has to know of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServedTable {
    /// What people call it.
    pub name: String,
    /// What the cluster calls its rows.
    pub id: TableId,
    /// The values in a row.
    pub dim: usize,
    /// The values of the ids that have no row.
    pub init: Init,
    /// What places its rows.
    pub salt: ShardSalt,
    /// How many rows it has.
    pub rows: u64,
    /// An id for which the model gives zeros.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub padding: Option<u64>,
    /// See [`Padding::yields_to_row`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub padding_yields_to_row: bool,
    /// If its model gives row 0 for the ids from this one on, as TorchRec does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub num_embeddings: Option<u64>,
}

/// An id for which readers give zeros, as the model does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Padding {
    /// The id.
    pub id: u64,
    /// Whether they give its row instead, if it has one.
    pub yields_to_row: bool,
}

/// One file of a shard's chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainFile {
    /// The file itself.
    pub file: RowFile,
    /// The last log entry that it includes. It fits a reader that stands anywhere from the file before up to there.
    pub position: LogIndex,
    /// The mark of the log there.
    pub mark: Mark,
}

impl Version {
    /// The numbers of the versions in `location`, oldest first, with their manifests.
    pub fn list(location: &Location) -> Result<Vec<(u64, FileInfo)>> {
        Ok(Self::among(location.list("")?))
    }

    /// The same, given the `files` at the top of the location.
    pub fn among(files: Vec<FileInfo>) -> Vec<(u64, FileInfo)> {
        let numbered = |file: FileInfo| {
            let number = file.name.strip_prefix("version-")?.strip_suffix(".json")?.parse().ok()?;
            (file.name == Self::name(number) && number < u64::MAX).then_some((number, file))
        };
        let mut found = Vec::from_iter(files.into_iter().filter_map(numbered));
        found.sort_unstable_by_key(|&(number, _)| number);
        found
    }

    /// The name of the manifest of the version with this `number`.
    pub fn name(number: u64) -> String {
        format!("version-{number:08}.json")
    }

    /// The number after which the next version has to come. A commit that was cut short counts too.
    pub fn last_number(location: &Location) -> Result<u64> {
        let listed = Self::list(location)?.pop().map_or(0, |(number, _)| number);
        Ok(taken_numbers(location)?.into_iter().fold(listed, u64::max))
    }

    /// The highest number that any file has, be it of an attempt that was killed. A prune removes such files only once a
    /// version has passed their number.
    pub fn last_attempt(location: &Location) -> Result<u64> {
        Ok(location.list(FILES)?.iter().filter_map(|it| number_of_file(&it.name)).max().unwrap_or(0))
    }

    /// The least number above `last` whose last 13 digits are `now_ms`, the time since 1970. That is the time itself, until
    /// a clock goes back. Versions of different times never share a number, whatever the location has forgotten.
    pub fn number_after(last: u64, now_ms: u64) -> Option<u64> {
        let in_same_era = (last - last % ERA_MS).checked_add(now_ms % ERA_MS)?;
        if in_same_era > last { Some(in_same_era) } else { in_same_era.checked_add(ERA_MS) }
    }

    /// Writes its manifest, unless another version has followed the [`Self::last_number`], which was `last` when this one
    /// began. Returns whether it did.
    pub fn commit(&self, location: &Location, last: u64) -> Result<bool> {
        // Rivals differ in their numbers, so they compete for a file that is named after their predecessor.
        // It holds the id, since a file with the same contents counts as one's own.
        // A prune removes that file in time, and by then the listing shows that a rival has won.
        let is_next = location.publish(&taken_name(last + 1), self.id.to_string().into())?
            && Self::list(location)?.pop().map(|(number, _)| number) == self.previous;
        Ok(is_next && location.publish(&Self::name(self.number), self.text().into())?)
    }

    /// When it began, in milliseconds since 1970. From 0.5 on, its number ends in that.
    pub fn created_ms(&self) -> u64 {
        ((self.created * 1e3) as u64).max(self.number % ERA_MS)
    }

    /// Whether it is the very next version after the one with this `number`.
    pub fn follows(&self, number: u64) -> bool {
        self.previous.unwrap_or(self.number.saturating_sub(1)) == number
    }

    /// How the paths of the files that it adds begin.
    pub fn prefix(&self) -> String {
        format!("{FILES}/{:08}-{:08x}-", self.number, self.id as u32)
    }

    /// Reads the manifest of the version with this `number`.
    pub fn read(location: &Location, number: u64) -> Result<Self> {
        let name = Self::name(number);
        let version =
            Self::parse(&location.read_small(&name)?).map_err(|why| location.damaged(&name, why))?;
        Ok(Self { number, ..version })
    }

    /// Checks and reads what [`Self::text`] wrote.
    pub fn parse(text: &[u8]) -> Result<Self, String> {
        let version: Self = unseal(text, FORMAT)?;
        let is_sound = !version.shards.is_empty()
            && version.shards.iter().all(|it| !it.is_empty() && it.is_sorted_by_key(|file| file.position))
            && version.tables.is_sorted_by(|one, next| one.name < next.name)
            && version.tables.iter().all(|table| (1..=MAX_DIM).contains(&table.dim));
        if is_sound { Ok(version) } else { Err("it contradicts itself".into()) }
    }

    /// Plain JSON, whose first line has the format, and a checksum of the second.
    pub fn text(&self) -> String {
        seal(FORMAT, &serde_json::to_string(self).expect("a manifest is plain data")[1..])
    }

    /// All the files that it needs.
    pub fn files(&self) -> impl Iterator<Item = &RowFile> {
        self.shards.iter().flatten().map(|it| &it.file).chain(&self.dense)
    }

    /// Removes all but the last `keep` versions and the pinned one, and the files that only they, or the `failed` attempts
    /// after them, needed.
    pub fn prune(location: &Location, keep: u64, failed: Range<u64>) -> Result<()> {
        let files = location.list("")?;
        let listed = Self::among(files.clone());
        let (earlier, kept) = listed.split_at(listed.len().saturating_sub(keep.max(1) as usize));
        // A later version has inherited its older files by way of this one.
        let oldest = kept.first().map(|&(number, _)| Self::read(location, number)).transpose()?;
        let earlier = earlier.iter().map(|it| it.0).collect();
        let spared = remove_unless_pinned(location, files, earlier)?;
        let spared = spared.into_iter().map(|it| Self::read(location, it)).collect::<Result<Vec<_>>>()?;
        let needed =
            BTreeSet::from_iter(oldest.iter().chain(&spared).flat_map(Self::files).map(|file| &file.name));
        let taken = taken_numbers(location)?;
        let is_outside_kept = |number: u64| {
            kept.first().is_some_and(|it| number <= it.0)
                || failed.contains(&number) && kept.last().is_none_or(|it| number > it.0)
        };
        for FileInfo { name, .. } in location.list(FILES)? {
            if number_of_file(&name).is_some_and(is_outside_kept) && !needed.contains(&name) {
                location.remove(&name)?;
            }
        }
        let mut outdated = taken.into_iter().filter(|&number| kept.last().is_some_and(|it| number < it.0));
        outdated.try_for_each(|number| location.remove(&taken_name(number)))
    }
}

/// Removes the manifests with these `numbers` among the location's `files`, and returns those that stay.
///
/// All stay if the store refuses the notice, since it may yet take a pin.
fn remove_unless_pinned(
    location: &Location,
    mut files: Vec<FileInfo>,
    numbers: BTreeSet<u64>,
) -> Result<BTreeSet<u64>> {
    let mut unwanted = &numbers - &spared_among(&files);
    let own = unwanted.first().zip(unwanted.last()).map(|(&first, &last)| PruneNotice::new(first, last));
    if let Some(notice) = &own {
        if let Err(why) = location.publish(&notice.name, Default::default()) {
            tracing::warn!(
                "old versions stay in {location} for now: {why}. If it is full, delete the version-*.json of \
                 those that are not needed, and the next publication removes their files"
            );
            return Ok(numbers);
        }
        files = location.list("")?;
        unwanted = &unwanted - &spared_among(&files);
    }
    unwanted.iter().try_for_each(|&it| location.remove(&Version::name(it)))?;

    // Another prune's notice goes only with all its versions, since that prune may have stalled and not died.
    let left = &Version::among(files.clone()).into_iter().map(|it| it.0).collect::<BTreeSet<_>>() - &unwanted;
    for PruneNotice { name, numbers } in PruneNotice::among(&files) {
        if own.as_ref().is_some_and(|it| it.name == name) || !left.iter().any(|it| numbers.contains(it)) {
            location.remove(&name)?;
        }
    }
    Ok(&numbers - &unwanted)
}

/// The number of the version or attempt that wrote this file in [`FILES`], unless the file is a stranger's.
fn number_of_file(name: &str) -> Option<u64> {
    let is_ours = [".rows", "-dense.safetensors", INVITATION].iter().any(|it| name.ends_with(it));
    name[FILES.len() + 1..].split_once('-')?.0.parse().ok().filter(|_| is_ours)
}

fn taken_name(number: u64) -> String {
    format!("number-{number:08}.taken")
}

fn taken_numbers(location: &Location) -> Result<Vec<u64>> {
    let number = |file: FileInfo| file.name.strip_prefix("number-")?.strip_suffix(".taken")?.parse().ok();
    Ok(location.list("")?.into_iter().filter_map(number).filter(|&it| it < u64::MAX).collect())
}

impl ServedTable {
    /// Whether the two are the same table, at whatever times.
    pub fn is_same_as(&self, other: &Self) -> bool {
        *self
            == Self {
                rows: self.rows,
                padding: self.padding,
                padding_yields_to_row: self.padding_yields_to_row,
                num_embeddings: self.num_embeddings,
                ..other.clone()
            }
    }

    /// Both fields of its padding.
    pub fn padding(&self) -> Option<Padding> {
        self.padding.map(|id| Padding { id, yields_to_row: self.padding_yields_to_row })
    }
}

/// The start of a `shard`'s `chain` that its next file should follow. That file then stands for the rest as well.
///
/// Once the changes outweigh the first file, the shard starts afresh. Each shard waits for another factor between one
/// and two, so that they take turns. A chain that is merely long is cut at the file that its successors outweigh most.
/// If the shard has shrunk to `most_bytes` at most, that stands for the first file's size.
pub fn worth_keeping(chain: &[ChainFile], shard: u32, most_bytes: u64) -> &[ChainFile] {
    let outweighed = |&place: &usize| {
        chain[place + 1..].iter().map(|it| it.file.bytes as f64).sum::<f64>() / chain[place].file.bytes as f64
    };
    let bytes: f64 = chain.iter().map(|it| it.file.bytes as f64).sum();
    if chain.is_empty()
        || bytes / chain[0].file.bytes.min(most_bytes) as f64
            >= 2.0 + mix(shard.into()) as f64 / u64::MAX as f64
    {
        return &[];
    }
    let most = (1..chain.len()).max_by(|one, other| outweighed(one).total_cmp(&outweighed(other)));
    most.filter(|_| chain.len() >= MAX_CHAIN).map_or(chain, |place| &chain[..place])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_rises_and_ends_in_its_time_whatever_the_clock_does() {
        const NOW: u64 = 1_800_000_000_000;
        for (last, number) in [
            (0, NOW),
            (NOW - 1, NOW),
            (NOW, 11_800_000_000_000),
            (NOW + 86_400_000, 11_800_000_000_000),
            (11_799_999_999_999, 11_800_000_000_000),
            (11_800_000_000_001, 21_800_000_000_000),
        ] {
            assert_eq!(Version::number_after(last, NOW), Some(number));
        }
        assert_eq!(Version::number_after(u64::MAX - 1, NOW), None);
    }

    /// No row changes twice here, which is the worst case: a file is as large as all that it stands for.
    #[test]
    fn a_chain_stays_short_and_small_and_a_change_is_written_a_few_times() {
        const WHOLE: u64 = 1 << 30;
        let file = |bytes| ChainFile {
            file: RowFile { name: String::new(), bytes, checksum: 0 },
            position: LogIndex(0),
            mark: Mark(0),
        };
        let bytes = |chain: &[ChainFile]| chain.iter().map(|it| it.file.bytes).sum::<u64>();
        for (shard, change) in (0..).zip([WHOLE / 3, WHOLE / 25, WHOLE / 1000, WHOLE / 100_000]) {
            let (mut chain, mut written) = (vec![file(WHOLE)], 0);
            for _ in 0..300_000 {
                let kept = worth_keeping(&chain, shard, WHOLE).len();
                let next = if kept == 0 { WHOLE } else { bytes(&chain[kept..]) + change };
                chain.splice(kept.., [file(next)]);
                written += next;
                assert!(chain.len() <= MAX_CHAIN && bytes(&chain) <= 3 * WHOLE + change);
            }
            assert!(written < 7 * 300_000 * change, "{} times", written / 300_000 / change);
        }
    }
}
