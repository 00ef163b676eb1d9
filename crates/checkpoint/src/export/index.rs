//! The index: one JSON file that makes an export exist, and says where it stands in the table's life.
//!
//! It is also a cursor: it has each shard's log position, and the mark of that log. A shard remembers the marks of its
//! last thousand changes of holder, and an older cursor has expired.

use embank_rows::{ShardId, ShardSalt, TableId, TableSpec};
use embank_wire::{ClusterId, History, Lineage, LogIndex, Staleness, frame};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Dtype;
use super::version::Padding;
use crate::{Location, Result};

/// The index of a full export.
pub const INDEX: &str = "index.json";

const FORMAT: u32 = 1;
/// The same, of a table whose optimizer a release that reads only [`FORMAT`] would take for another.
const FORMAT_OF_EXACT_ADAM: u32 = 2;
/// The same, of a table with a salt of its own, whose rows earlier releases would look for in the wrong shards.
/// Also of a table whose Adam skips its bias correction.
const FORMAT_OF_OWN_SALT: u32 = 3;

/// What a full export or a delta holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportIndex {
    /// The table's name.
    pub table: String,
    /// Its width, its optimizer, and the initialiser of the rows that it does not store.
    pub spec: TableSpec,
    /// Its limits on staleness.
    pub staleness: Staleness,
    /// The type of the weights.
    pub dtype: Dtype,
    /// When it began, in seconds since 1970. It reflects every update that had been acknowledged by then.
    pub created: f64,
    /// Where a delta starts. A full export has none.
    pub since: Option<Since>,
    /// Where it ends.
    pub cursor: Cursor,
    /// The rows in all parts.
    pub rows: u64,
    /// The removed ids in all parts.
    pub removed: u64,
    /// Its files.
    pub parts: Vec<ExportPart>,
    /// Its [`Self::shard_salt`], unless that follows from the table's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub salt: Option<ShardSalt>,
    /// The id with which its model pads.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub padding: Option<Padding>,
    /// If its model gives row 0 for the ids from this one on, as TorchRec does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub num_embeddings: Option<u64>,
}

/// A moment in the life of one table. It is all that the next delta needs, so the cluster remembers no consumer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The cluster.
    pub cluster: ClusterId,
    /// The history that the positions belong to.
    pub history: History,
    /// Unlike a name, it is never given to another table.
    pub table: TableId,
    /// For each shard, the last log entry that is included.
    pub positions: Vec<LogIndex>,
    /// For each shard, the marks of its log there, and in a delta of all that the delta covers. Older releases wrote none.
    #[serde(default)]
    pub lineages: Vec<Lineage>,
}

/// What a delta follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Since {
    /// The delta's number, which is 1 after a full export. It only names files: the positions decide what fits.
    pub number: u64,
    /// For each shard, the last log entry that is left out. At 0 the delta has the *whole* shard and names no removed
    /// ids: any row of that shard which it lacks has gone.
    pub positions: Vec<LogIndex>,
}

/// One safetensors file of an export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportPart {
    /// Its path from the index's folder.
    pub name: String,
    /// Where its rows come from.
    pub shard: ShardId,
    /// How many rows it has.
    pub rows: u64,
    /// How many removed ids it has.
    pub removed: u64,
    /// The sum of a checksum of each row and removed id, since safetensors has none of its own.
    pub checksum: u64,
}

impl ExportIndex {
    /// The name of its file.
    pub fn name(&self) -> String {
        self.since.as_ref().map_or(INDEX.into(), |since| delta_index(since.number))
    }

    /// What decides, with a row's id, which shard's parts hold the row.
    pub fn shard_salt(&self) -> ShardSalt {
        self.salt.unwrap_or_else(|| ShardSalt::of_table(&self.table))
    }

    /// Reads the index called `name`.
    pub fn read(location: &Location, name: &str) -> Result<Self> {
        Self::parse(&location.read_small(name)?).map_err(|why| location.damaged(name, why))
    }

    /// Reads the latest delta's index, or if there is no delta that of the full export.
    pub fn latest(location: &Location) -> Result<Self> {
        Self::read(location, &delta_numbers(location)?.last().map_or(INDEX.into(), |&it| delta_index(it)))
    }

    /// Checks and reads what [`Self::text`] wrote.
    pub fn parse(text: &[u8]) -> Result<Self, String> {
        let index: Self = unseal(text, FORMAT_OF_OWN_SALT)?;
        index.spec.check().map_err(|why| why.0)?;
        if index.is_consistent() { Ok(index) } else { Err("it contradicts itself".into()) }
    }

    /// Plain JSON, whose first line has the format, and a checksum of the other lines.
    pub fn text(&self) -> String {
        let json = serde_json::to_string_pretty(self).expect("an index is plain data");
        let fields = json.strip_prefix("{\n").expect("an index is an object");
        let format = if self.spec.optimizer.is_exact_adam() { FORMAT_OF_EXACT_ADAM } else { FORMAT };
        let is_uncorrected =
            matches!(self.spec.optimizer, embank_rows::Optimizer::Adam { skips_correction: true, .. });
        seal(if self.salt.is_some() || is_uncorrected { FORMAT_OF_OWN_SALT } else { format }, fields)
    }

    fn is_consistent(&self) -> bool {
        let until = &self.cursor.positions;
        let total =
            |count: fn(&ExportPart) -> u64| self.parts.iter().map(count).try_fold(0, u64::checked_add);
        let starts_well = |since: &Since| {
            (1..u64::MAX).contains(&since.number)
                && since.positions.len() == until.len()
                && since.positions.iter().zip(until).all(|(since, until)| since <= until)
        };
        (total(|part| part.rows), total(|part| part.removed)) == (Some(self.rows), Some(self.removed))
            && !until.is_empty()
            && self.parts.iter().all(|part| (part.shard.0 as usize) < until.len())
            && self.since.as_ref().map_or(self.removed == 0, starts_well)
    }
}

impl Cursor {
    /// Why a cursor does not fit a log that has other entries at its positions.
    pub const OF_ANOTHER_COPY: &str =
        "is from another copy of the cluster, as when a data folder is put back from a backup";

    /// Why its positions cannot be compared with those of `other`, if they cannot.
    pub fn mismatch(&self, other: &Self) -> Option<&'static str> {
        if (self.cluster, self.positions.len()) != (other.cluster, other.positions.len()) {
            Some("is from another cluster")
        } else if self.history != other.history {
            Some("is from another history, since the cluster was restored or accepted a loss in between")
        } else if self.table != other.table {
            Some("is of another table, or the table was dropped or replaced in between")
        } else if (0..self.positions.len()).any(|shard| {
            let reached_by_both = self.positions[shard].min(other.positions[shard]);
            self.lineage(shard).differs_at(&other.lineage(shard), reached_by_both)
        }) {
            Some(Self::OF_ANOTHER_COPY)
        } else {
            None
        }
    }

    /// The marks that it has of a shard's log.
    pub fn lineage(&self, shard: usize) -> Lineage {
        self.lineages.get(shard).cloned().unwrap_or_default()
    }

    /// Moves each shard on to where `later` is, unless it is past that.
    pub fn advance_to(&mut self, later: &Self) {
        self.lineages.resize(self.positions.len(), Lineage::default());
        for (shard, position) in self.positions.iter_mut().enumerate() {
            if later.positions[shard] > *position {
                (*position, self.lineages[shard]) = (later.positions[shard], later.lineage(shard));
            }
        }
    }
}

/// A JSON object whose first line has the `format`, and a checksum of its other `fields` and its closing brace.
pub fn seal(format: u32, fields: &str) -> String {
    format!("{{\"format\": {format}, \"checksum\": {},\n{fields}", frame::checksum(fields.as_bytes()))
}

/// Checks and reads what [`seal`] wrote, in any format up to the `newest`.
pub fn unseal<T: DeserializeOwned>(text: &[u8], newest: u32) -> Result<T, String> {
    #[derive(Deserialize)]
    struct Seal {
        format: u32,
        checksum: u32,
    }
    let corrupt = |why| format!("it is truncated or corrupt ({why})");
    let Seal { format, checksum } = serde_json::from_slice(text).map_err(corrupt)?;
    if !(1..=newest).contains(&format) {
        return Err(format!("it has format {format}, and this release reads 1 to {newest}"));
    }
    if text.splitn(2, |&byte| byte == b'\n').nth(1).map(frame::checksum) != Some(checksum) {
        return Err(
            "it is corrupt and fails its checksum, which even a change of layout or line endings breaks"
                .into(),
        );
    }
    serde_json::from_slice(text).map_err(corrupt)
}

/// The name of the index of the delta with this `number`.
pub fn delta_index(number: u64) -> String {
    format!("delta-{number:06}.json")
}

/// The numbers of the deltas in `location`, oldest first.
pub fn delta_numbers(location: &Location) -> Result<Vec<u64>> {
    Ok(delta_numbers_among(&location.list("")?))
}

/// The same, in a listing.
pub fn delta_numbers_among(files: &[crate::FileInfo]) -> Vec<u64> {
    let number_of = |name: &str| {
        let number = name.strip_prefix("delta-")?.strip_suffix(".json")?.parse().ok()?;
        (name == delta_index(number)).then_some(number)
    };
    let mut numbers: Vec<u64> = files.iter().filter_map(|file| number_of(&file.name)).collect();
    numbers.sort_unstable();
    numbers
}

/// The folder and the name of an index's `url`. Any other URL is taken for a folder.
pub fn split_index_url(url: &str, interrupted: fn() -> bool) -> Result<(Location, Option<&str>)> {
    if !url.ends_with(".json") {
        return Ok((Location::open(url)?.interrupted_by(interrupted), None));
    }
    let (folder, name) = url.rsplit_once('/').unwrap_or((".", url));
    Ok((Location::open(&format!("{folder}/"))?.interrupted_by(interrupted), Some(name)))
}
