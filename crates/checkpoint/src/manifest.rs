//! The manifest: one JSON file that makes a checkpoint exist.
//!
//! It is written last and atomically, and never changed. It names every file that its checkpoint needs, those
//! inherited from earlier ones too, so no manifest depends on another and any of them can be deleted.
//!
//! Nothing can stop a writer that has stalled from adding its manifest late. So an empty file marks each manifest as
//! unconfirmed, from before its writer last checks the lock until that writer has settled it.
//!
//! A writer that has lost the lock takes its manifest back, unless that is whole and still the latest. If a prune began
//! before such a late manifest came, no checkpoint builds on it, no prune counts it, and it is listed only while it has
//! all its files.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use embank_rows::{ShardSalt, TableId, TableSpec};
use embank_wire::transfer::{RoundHistory, RowFile, TableStats, TimeLags};
use embank_wire::{
    Cause, ClusterId, FileFault, History, LogIndex, Mark, Moment, Namespace, Retention, RetentionCounts,
    SlackWatch, Staleness, frame,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::export::version::Padding;
use crate::location::Location;
use crate::moment::{TableMoment, hash};
use crate::{Error, Result, WriteLock, row_file};

/// The folder that holds all row files.
pub const ROWS: &str = "rows";

const FORMAT: u32 = 3;
/// The same, with a table whose optimizer a release that reads only [`FORMAT`] would take for another.
const FORMAT_OF_EXACT_ADAM: u32 = 4;
/// The same, for a release that reads only up to [`FORMAT_OF_EXACT_ADAM`].
const FORMAT_OF_UNCORRECTED_ADAM: u32 = 5;
/// Such a release would also take a [partial](Checkpoint::is_partial) checkpoint for a whole one, and prune for its sake.
const FORMAT_OF_PARTIAL: u32 = 5;

/// A file that no manifest names may belong to a checkpoint that is still being taken, until it is this old.
pub const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);

const UNCONFIRMED: &str = "unconfirmed-";
/// Ends a second note, by which a prune says that the manifest was not there yet.
const LATE: &str = ".late";

/// What one checkpoint holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Its number in its location, from 1.
    pub id: u64,
    /// When it began, in seconds since 1970.
    pub created: u64,
    /// The cluster that it was taken from.
    pub cluster: ClusterId,
    /// The history that its log positions belong to.
    pub history: History,
    /// The bytes that it added to those of earlier checkpoints.
    pub bytes_written: u64,
    /// Its tables.
    pub tables: Vec<SavedTable>,
    /// One for each of the cluster's shards.
    pub shards: Vec<SavedShard>,
    /// Whether it says nothing of the tables that it lacks: it has only one job's, or some could not be read.
    #[serde(rename = "is_of_job", default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
    /// The teams' tokens that its cluster had revoked.
    #[serde(default, skip_serializing_if = "embank_wire::Revocations::is_empty")]
    pub revocations: embank_wire::Revocations,
    /// The namespace whose names its tables have. Release 0.5 and earlier did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub namespace: Option<Namespace>,
}

/// A table in a checkpoint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedTable {
    /// What the row files call it.
    pub id: TableId,
    /// What people call it.
    pub name: String,
    /// Its width, optimizer and initialiser.
    pub spec: TableSpec,
    /// Its limits on staleness.
    pub staleness: Staleness,
    /// How many rows it has.
    pub rows: u64,
    /// The sum of their versions.
    pub versions: u64,
    /// How many updates it had taken.
    pub updates: u64,
    /// Its recent learning rates, and what else its leases follow from. See also [`SavedShard::rounds`].
    pub round_history: RoundHistory,
    /// Which rows it keeps. With a `min_count`, the files also hold its [candidates](TableId::candidates).
    #[serde(default)]
    pub retention: Retention,
    /// What it had admitted and removed.
    #[serde(default)]
    pub retention_counts: RetentionCounts,
    /// The time against which the ages of its rows are measured. Shards differ by the time that each was out of
    /// service. This is the latest: see [`SavedShard::lags_ms`].
    #[serde(default)]
    pub time_ms: u64,
    /// The state of its rows. Earlier releases saved none: see [`Checkpoint::moment_of`].
    #[serde(default)]
    pub moment: Option<TableMoment>,
    /// See [`TableInfo::salt`]. A release that ignores it finds too few rows, and fails its restore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub salt: Option<ShardSalt>,
    /// How many candidates it has. Earlier releases did not say.
    #[serde(default)]
    pub candidates: u64,
    /// The id with which its model pads.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub padding: Option<Padding>,
    /// If its model gives row 0 for the ids from this one on, as TorchRec does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub num_embeddings: Option<u64>,
    /// The runs that had last trained it, and how far each had come.
    #[serde(default, skip_serializing_if = "embank_wire::TrainingRuns::is_empty")]
    pub runs: embank_wire::TrainingRuns,
    /// What its rows' ages mean for eviction, over all shards.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub past: embank_wire::transfer::PastTraining,
}

impl SavedTable {
    /// What decides, with a row's id, which shard's files hold the row.
    pub fn shard_salt(&self) -> ShardSalt {
        self.salt.unwrap_or_else(|| ShardSalt::of_table(&self.name))
    }
}

/// A shard in a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedShard {
    /// The last log entry that its rows contain.
    pub position: LogIndex,
    /// All its rows as of some earlier position, and then the rows that changed or went, oldest first.
    pub files: Vec<RowFile>,
    /// What tells the log that `position` is of from that of a copy of the cluster.
    #[serde(default)]
    pub mark: Mark,
    /// How far its times are behind [`SavedTable::time_ms`]. Earlier releases saved none, and left most rows undated.
    #[serde(default)]
    pub lags_ms: Option<TimeLags>,
    /// By table id, its [`RoundHistory::rounds`] where that differs from the table's. Synchronous jobs leave all shards
    /// the same, but a free-running one or an accepted loss does not.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub rounds: BTreeMap<u32, u64>,
    /// The same for [`RoundHistory::peak_rate`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peak_rates: BTreeMap<u32, f32>,
    /// The same for [`RoundHistory::has_short_leases`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub short_leases: BTreeMap<u32, bool>,
    /// The same for [`RoundHistory::rate_sum`]. In windows, each shard hears the rates of other steps.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub rate_sums: BTreeMap<u32, u64>,
    /// Its [`RoundHistory::watch`]. Each holds from its table on, since tables that are trained together have the same.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub watches: BTreeMap<u32, SlackWatch>,
}

impl SavedShard {
    /// Notes what of its `own` history of a table's rounds the `table` does not have. Tables must come in order of id.
    pub fn set_round_history(&mut self, table: &SavedTable, own: &RoundHistory) {
        let (id, common) = (table.id.0, &table.round_history);
        self.rounds.extend((own.rounds != common.rounds).then_some((id, own.rounds)));
        self.peak_rates.extend((own.peak_rate != common.peak_rate).then_some((id, own.peak_rate)));
        self.rate_sums.extend((own.rate_sum != common.rate_sum).then_some((id, own.rate_sum)));
        self.watches.extend((own.watch != self.watch(id)).then_some((id, own.watch)));
        let are_short = own.has_short_leases;
        self.short_leases.extend((are_short != common.has_short_leases).then_some((id, are_short)));
    }

    /// What its leases of a table's rows followed from.
    pub fn round_history(&self, table: &SavedTable) -> RoundHistory {
        let (id, common) = (table.id.0, &table.round_history);
        RoundHistory {
            rounds: self.rounds.get(&id).copied().unwrap_or(common.rounds),
            peak_rate: self.peak_rates.get(&id).copied().unwrap_or(common.peak_rate),
            has_short_leases: self.short_leases.get(&id).copied().unwrap_or(common.has_short_leases),
            rate_sum: self.rate_sums.get(&id).copied().unwrap_or(common.rate_sum),
            watch: self.watch(id),
            ..common.clone()
        }
    }

    fn watch(&self, table: u32) -> SlackWatch {
        self.watches.range(..=table).next_back().map(|(_, &watch)| watch).unwrap_or_default()
    }
}

/// A [`Checkpoint`] without its list of files, as commands print it and Python gets it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CheckpointSummary {
    id: u64,
    created: u64,
    /// The rows of each table.
    tables: BTreeMap<String, u64>,
    shards: usize,
    bytes: u64,
    bytes_written: u64,
    /// The moment of each table.
    moments: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct Envelope<'a> {
    format: u32,
    /// CRC-32C of the text of `checkpoint`.
    checksum: u32,
    #[serde(borrow)]
    checkpoint: &'a RawValue,
}

impl Checkpoint {
    /// Reads the manifest of checkpoint `id`, or with none that of the latest.
    pub fn load(location: &Location, id: Option<u64>) -> Result<Self> {
        Ok(Self::load_in_force(location, id, Some(&[]))?.swap_remove(0))
    }

    /// As [`Self::load`], but with no `id` a [partial](Self::is_partial) one is followed by those that have the latest rows of
    /// other tables, back to the last of the whole cluster or until all the `wanted` are found. Each keeps only such tables.
    pub fn load_in_force(location: &Location, id: Option<u64>, wanted: Option<&[&str]>) -> Result<Vec<Self>> {
        with_listing(location, |ids, notes| {
            let chosen = ids.iter().rev().filter(|&&found| id.is_none_or(|id| id == found));
            let read = chosen.filter_map(|&id| Self::read_unless_void(location, id, notes).transpose());
            let found = Self::in_force(read, wanted)?;
            if found.is_empty() {
                let latest = ids.iter().copied().rfind(|&it| id.is_some_and(|id| id != it));
                let url = location.to_string();
                return Err(Cause::CheckpointNotFound { url, checkpoint: id, latest }.into());
            }
            Ok(found)
        })
    }

    /// Reads the checkpoints one by one, the latest first.
    pub fn each(location: &Location) -> Result<impl Iterator<Item = Result<Self>>> {
        let (ids, notes) = (ids(location)?, unconfirmed(location)?);
        Ok(ids
            .into_iter()
            .rev()
            .filter_map(move |id| Self::read_unless_void(location, id, &notes).transpose()))
    }

    fn read_unless_void(location: &Location, id: u64, notes: &[String]) -> Result<Option<Self>> {
        if is_void(location, id, notes)? {
            tracing::warn!("passing over {}, which was never confirmed and lacks files", name(id));
            return Ok(None);
        }
        Self::read(location, id).map(Some)
    }

    /// Takes from `latest_first` what [`Self::load_in_force`] describes.
    pub fn in_force(
        latest_first: impl Iterator<Item = Result<Self>>,
        wanted: Option<&[&str]>,
    ) -> Result<Vec<Self>> {
        let (mut found, mut names) = (Vec::<Self>::new(), BTreeSet::new());
        for checkpoint in latest_first {
            let mut checkpoint = checkpoint?;
            // Another namespace's save has failed before this location had an owner.
            if let Some(owner) = found.first().and_then(|it| it.namespace.as_ref())
                && checkpoint.namespace.as_ref().is_some_and(|it| it != owner)
            {
                continue;
            }
            checkpoint.tables.retain(|table| names.insert(table.name.clone()));
            let is_partial = checkpoint.is_partial;
            if found.is_empty() || !checkpoint.tables.is_empty() {
                found.push(checkpoint);
            }
            if !is_partial || wanted.is_some_and(|wanted| wanted.iter().all(|&name| names.contains(name))) {
                break;
            }
        }
        Ok(found)
    }

    /// Checks and reads the text of a manifest.
    pub fn parse(text: &[u8]) -> Result<Self, String> {
        let envelope: Envelope =
            serde_json::from_slice(text).map_err(|why| format!("it is truncated or corrupt ({why})"))?;
        if !(FORMAT..=FORMAT_OF_UNCORRECTED_ADAM).contains(&envelope.format) {
            let found = envelope.format;
            return Err(format!(
                "it has format {found}, and this release reads {FORMAT} to {FORMAT_OF_UNCORRECTED_ADAM}"
            ));
        }
        if frame::checksum(envelope.checkpoint.get().as_bytes()) != envelope.checksum {
            return Err(
                "it is corrupt and fails its checksum, which even a change of layout or line endings breaks"
                    .into(),
            );
        }
        let checkpoint: Self =
            serde_json::from_str(envelope.checkpoint.get()).map_err(|why| why.to_string())?;
        let (mut names, mut ids) = (BTreeSet::new(), BTreeSet::new());
        for SavedTable { id, name, spec, .. } in &checkpoint.tables {
            Namespace::check_path(name)
                .and(spec.check())
                .map_err(|why| format!("table {name:?}: {}", why.0))?;
            if !(names.insert(name) && ids.insert(id)) {
                return Err(format!("it has the table {name:?} twice"));
            }
        }
        if checkpoint.shards.is_empty() { Err("it has no shards".into()) } else { Ok(checkpoint) }
    }

    /// Tells it from all other checkpoints, wherever its files are copied to.
    pub fn identity(&self) -> u64 {
        hash(&(self.cluster, Vec::from_iter(self.files())))
    }

    /// The moment of one of its tables. One that was saved without a moment gets the same new one every time.
    pub fn moment_of(&self, table: &SavedTable) -> TableMoment {
        table.moment.unwrap_or_else(|| {
            let ends = Vec::from_iter(self.shards.iter().map(|shard| (shard.position, shard.mark)));
            let moment = Moment(hash(&(self.cluster, self.created, ends, table.id)));
            let stats = TableStats { moment, updates: table.updates, ..Default::default() };
            TableMoment::new(self.cluster, self.history, table.id, &stats)
        })
    }

    /// The rows of all its tables.
    pub fn rows(&self) -> u64 {
        self.tables.iter().map(|table| table.rows).fold(0, u64::saturating_add)
    }

    /// The size of all the files that it needs.
    pub fn bytes(&self) -> u64 {
        self.files().map(|file| file.bytes).fold(0, u64::saturating_add)
    }

    /// The little about it that people want to know.
    pub fn summary(&self) -> CheckpointSummary {
        CheckpointSummary {
            id: self.id,
            created: self.created,
            tables: self.tables.iter().map(|table| (table.name.clone(), table.rows)).collect(),
            shards: self.shards.len(),
            bytes: self.bytes(),
            bytes_written: self.bytes_written,
            moments: self
                .tables
                .iter()
                .map(|it| (it.name.clone(), self.moment_of(it).text(&it.spec)))
                .collect(),
        }
    }

    /// Reads the manifest of checkpoint `id`.
    pub fn read(location: &Location, id: u64) -> Result<Self> {
        let name = name(id);
        let checkpoint =
            Self::parse(&location.read_small(&name)?).map_err(|why| location.damaged(&name, why))?;
        Ok(Self { id, ..checkpoint })
    }

    /// All the row files that it needs.
    pub fn files(&self) -> impl Iterator<Item = &RowFile> {
        self.shards.iter().flat_map(|shard| &shard.files)
    }

    /// Makes sure, without reading them, that all its files are there and of the right length.
    pub fn check_present(&self, location: &Location) -> Result<()> {
        let sizes: BTreeMap<_, _> =
            location.list(ROWS)?.into_iter().map(|file| (file.name, file.bytes)).collect();
        self.files().try_for_each(|file| {
            let found = sizes.get(&file.name).map_or_else(|| location.size(&file.name), |&size| Ok(size))?;
            row_file::check_size(location, file, found)
        })
    }

    /// Makes the checkpoint exist, unless its number is taken. The caller has held `lock` since it chose that number.
    ///
    /// The number must follow that of the latest checkpoint when the files were chosen. Under a later one, the checkpoint
    /// in between would let a prune take the files that this one inherits.
    pub fn publish(&self, location: &Location, lock: &WriteLock<'_>) -> Result<bool> {
        let text = self.text();
        Self::parse(text.as_bytes())
            .map_err(|why| Cause::Internal(format!("the manifest could not be read back: {why}")))?;
        if self.id > u32::MAX.into() {
            return Err(Cause::Other(format!("{location} has used up its numbers: use another URL")).into());
        }
        let note = note(self.id, text.as_bytes());
        location.publish(&note, Default::default())?;
        lock.renew().inspect_err(|_| drop(location.remove(&note)))?;
        let mut outcome = Ok(location.publish(&name(self.id), text.into())?);
        if outcome == Ok(true)
            && let Err(lost) = lock.renew()
        {
            if self.may_stay(location)? {
                // A prune that began before the manifest came may yet take its files. The notes then make it void.
                if unconfirmed(location)?.contains(&format!("{note}{LATE}")) && !self.is_recent(location)? {
                    return Err(lost);
                }
                return location.remove(&note).and(outcome);
            }
            // The last number stays taken, by a void manifest. Or a removal that S3 acts on late could hit its next owner.
            if ids(location)?.last() == Some(&self.id) && is_void(location, self.id, &unconfirmed(location)?)?
            {
                return Err(lost);
            }
            location.remove(&name(self.id))?;
            outcome = Err(lost);
        }
        location.remove(&note).and(outcome)
    }

    /// Writes the manifest again, for a prune that has just removed it and has yet to remove any of its files.
    pub fn put_back(&self, location: &Location, lock: &WriteLock<'_>) -> Result<()> {
        lock.renew()?;
        location.publish(&name(self.id), self.text().into()).map(drop)
    }

    /// Whether a manifest counts although it may have appeared after its writer had lost the lock.
    ///
    /// Only a later checkpoint lets a prune take this one's files. Without one it has to stay, since a prune may have
    /// removed all others for its sake. A void manifest is none.
    fn may_stay(&self, location: &Location) -> Result<bool> {
        if !self.has_its_files(location)? {
            return Ok(false);
        }
        let (ids, notes) = (ids(location)?, unconfirmed(location)?);
        for &later in ids.iter().filter(|&&id| id > self.id) {
            if !is_void(location, later, &notes)? {
                return Ok(false);
            }
        }
        Ok(ids.contains(&self.id))
    }

    /// Whether all its files are there, and too new to pass for abandoned even by a clock that is hours ahead.
    fn is_recent(&self, location: &Location) -> Result<bool> {
        let mut files = location.list(ROWS)?;
        files.retain(|file| file.modified.elapsed().unwrap_or_default() < ABANDONED_AFTER / 2);
        let recent = BTreeSet::from_iter(files.iter().map(|file| &file.name));
        Ok(self.files().all(|file| recent.contains(&file.name)))
    }

    fn has_its_files(&self, location: &Location) -> Result<bool> {
        match self.check_present(location) {
            Err(Error::Refused(Cause::File { fault: FileFault::Missing, .. })) => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    fn text(&self) -> String {
        let checkpoint = serde_json::to_string_pretty(self).expect("a manifest is plain data");
        let checksum = frame::checksum(checkpoint.as_bytes());
        let formats = self.tables.iter().map(|table| match table.spec.optimizer {
            embank_rows::Optimizer::Adam { skips_correction: true, .. } => FORMAT_OF_UNCORRECTED_ADAM,
            optimizer if optimizer.is_exact_adam() => FORMAT_OF_EXACT_ADAM,
            _ => FORMAT,
        });
        let format = formats.fold(if self.is_partial { FORMAT_OF_PARTIAL } else { FORMAT }, u32::max);
        format!("{{\"format\": {format}, \"checksum\": {checksum}, \"checkpoint\": {checkpoint}}}\n")
    }
}

/// The numbers that are taken in `location`, oldest first. Some may be [void](is_void).
pub fn ids(location: &Location) -> Result<Vec<u64>> {
    let id_of = |found: &String| {
        let id: u32 = found.strip_prefix("checkpoint-")?.strip_suffix(".json")?.parse().ok()?;
        (*found == name(id.into())).then_some(u64::from(id))
    };
    let mut ids = Vec::from_iter(location.names()?.iter().filter_map(id_of));
    ids.sort_unstable();
    Ok(ids)
}

/// Gives `read` the [`ids`] and the [`unconfirmed`] notes. If it misses a manifest that has been pruned since, the listing
/// may lack the one that has replaced that, and so `read` gets another.
pub fn with_listing<T>(location: &Location, read: impl Fn(&[u64], &[String]) -> Result<T>) -> Result<T> {
    let mut listed = ids(location)?;
    loop {
        let outcome = read(&listed, &unconfirmed(location)?);
        let Err(Error::Refused(Cause::File { fault: FileFault::Missing, .. })) = outcome else {
            return outcome;
        };
        location.check_interrupt()?;
        let before = std::mem::replace(&mut listed, ids(location)?);
        if listed == before {
            return outcome;
        }
    }
}

/// Whether manifest `id` is what a writer left who stalled, came after a prune had taken its files, and then died.
///
/// No call has returned that checkpoint, and it does not count as one. Its number stays taken.
pub fn is_void(location: &Location, id: u64, notes: &[String]) -> Result<bool> {
    match late_text(location, id, notes)?.map(|text| Checkpoint::parse(&text)) {
        Some(Ok(checkpoint)) => Ok(!checkpoint.has_its_files(location)?),
        _ => Ok(false),
    }
}

/// Whether manifest `id` came after a prune had begun, and was never confirmed. That prune may have stalled, and may
/// take its files at any time. So no checkpoint builds on it, and none is removed for its sake.
pub fn is_late(location: &Location, id: u64, notes: &[String]) -> Result<bool> {
    late_text(location, id, notes).map(|text| text.is_some())
}

fn late_text(location: &Location, id: u64, notes: &[String]) -> Result<Option<Bytes>> {
    if !notes.iter().any(|note| is_note_of(note, id)) {
        return Ok(None);
    }
    let text = location.read_small(&name(id))?;
    // The writer's note alone proves nothing: S3 may take a repeat of it after its removal.
    let is_late = ["", LATE].iter().all(|ending| notes.contains(&(note(id, &text) + ending)));
    Ok(is_late.then_some(text))
}

/// Notes which manifests are yet to come, for a prune that holds the lock and has not listed the checkpoints yet.
///
/// A writer adds its own note before it last checks the lock, so none can be missed.
pub fn note_late_manifests(location: &Location) -> Result<()> {
    let (ids, notes) = (ids(location)?, unconfirmed(location)?);
    for found in &notes {
        if let Some(writers) = found.strip_suffix(LATE) {
            if !notes.iter().any(|it| it == writers) {
                location.remove(found)?;
            }
        } else if !found.contains('.') && !notes.contains(&format!("{found}{LATE}")) {
            let has_come = |&id: &u64| {
                is_note_of(found, id)
                    && location.read_small(&name(id)).is_ok_and(|text| note(id, &text) == *found)
            };
            if !ids.iter().any(has_come) {
                location.publish(&format!("{found}{LATE}"), Default::default())?;
            }
        }
    }
    Ok(())
}

/// The names of the empty files which say that a manifest's writer has not confirmed it, or may yet add it.
pub fn unconfirmed(location: &Location) -> Result<Vec<String>> {
    Ok(location.names()?.into_iter().filter(|it| it.starts_with(UNCONFIRMED)).collect())
}

/// Removes manifest `id`, and then its notes if they are among the `notes`. That of a manifest which is yet to come stays.
pub fn remove(location: &Location, id: u64, notes: &[String]) -> Result<()> {
    let text = notes.iter().any(|note| is_note_of(note, id)).then(|| location.read_small(&name(id)));
    location.remove(&name(id))?;
    let Some(Ok(text)) = text else { return Ok(()) };
    ["", LATE].iter().try_for_each(|ending| location.remove(&(note(id, &text) + ending)))
}

/// An empty file which says that checkpoint `id` has a damaged file. A save from a cut finds that out only after it has
/// built on that checkpoint, so it tells the next one.
pub fn damage_note(id: u64) -> String {
    format!("damaged-{id:06}")
}

fn note(id: u64, text: &[u8]) -> String {
    format!("{UNCONFIRMED}{id:06}-{:08x}", frame::checksum(text))
}

fn is_note_of(note: &str, id: u64) -> bool {
    note.starts_with(&format!("{UNCONFIRMED}{id:06}-"))
}

/// The file name of checkpoint `id`'s manifest.
pub fn name(id: u64) -> String {
    format!("checkpoint-{id:06}.json")
}

#[cfg(test)]
mod tests {
    use embank_rows::{Init, Optimizer};
    use embank_wire::Step;

    use super::*;

    fn with_tables(count: u32, rates: Vec<(Step, f32)>) -> Checkpoint {
        let table = |id| SavedTable {
            runs: Default::default(),
            padding: None,
            num_embeddings: None,
            salt: None,
            candidates: 0,
            id: TableId(id),
            name: format!("field-{id}"),
            spec: TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros),
            staleness: Staleness::default(),
            rows: 0,
            versions: 0,
            updates: 0,
            round_history: RoundHistory { rates: rates.clone(), ..Default::default() },
            retention: Retention::default(),
            retention_counts: RetentionCounts::default(),
            time_ms: 0,
            past: Vec::new(),
            moment: None,
        };
        Checkpoint {
            is_partial: false,
            revocations: Default::default(),
            namespace: None,
            id: 1,
            created: 0,
            cluster: ClusterId(1),
            history: History(0),
            bytes_written: 0,
            tables: (1..=count).map(table).collect(),
            shards: vec![SavedShard { position: LogIndex(1), ..Default::default() }],
        }
    }

    /// The fuzzers take every checksum for 0. One of them stops at once if it cannot parse this seed.
    #[test]
    fn the_fuzzers_seed_is_sound_but_for_its_checksum() {
        let seed = include_str!("../../../testing/fuzz/seeds/manifest/checkpoint.json");
        let envelope: Envelope = serde_json::from_str(seed).unwrap();
        let checksum = frame::checksum(envelope.checkpoint.get().as_bytes());
        let sealed = seed.replacen("\"checksum\": 0", &format!("\"checksum\": {checksum}"), 1);
        Checkpoint::parse(sealed.as_bytes()).unwrap();
    }

    #[test]
    fn a_manifest_is_published_only_if_it_can_be_read_and_the_largest_can() {
        let folder = tempfile::tempdir().unwrap();
        let location = Location::open(folder.path().to_str().unwrap()).unwrap();
        let publish =
            |it: &Checkpoint| location.with_write_lock(|| false, |lock| it.publish(&location, lock));
        assert!(publish(&with_tables(1, vec![(Step(0), f32::NAN)])).is_err());
        assert!(location.publish(&name(1), vec![0; (1 << 30) + 1].into()).is_err());
        assert_eq!(ids(&location), Ok(Vec::new()));

        let steps = 0..=u64::from(Staleness::MAX_LEASE_STEPS);
        let large = with_tables(1024, steps.map(|it| (Step(u64::MAX - it), 1.234_567_8e-5)).collect());
        assert_eq!(publish(&large), Ok(true));
        assert!(Checkpoint::load(&location, None).unwrap() == large);
        // A cluster can have four times as many tables.
        assert!((64 << 20..1 << 28).contains(&location.size(&name(1)).unwrap()));
    }

    #[test]
    fn a_shard_keeps_its_own_count_of_rounds_and_peak_rate_only_where_they_differ() {
        let table = with_tables(1, Vec::new()).tables.remove(0);
        let common = table.round_history.clone();
        for own in [
            common.clone(),
            RoundHistory { rounds: 7, peak_rate: 0.3, has_short_leases: true, rate_sum: 9, ..common.clone() },
        ] {
            let mut shard = SavedShard::default();
            shard.set_round_history(&table, &own);
            let text = serde_json::to_string(&shard).unwrap();
            assert_eq!(text.contains("rounds"), own != common);
            assert_eq!(serde_json::from_str::<SavedShard>(&text).unwrap().round_history(&table), own);
        }
    }

    #[test]
    fn a_shard_saves_one_watch_for_tables_that_share_it() {
        let watch = SlackWatch { measured_from: 5, spread: 1.234_567_8e-5, ..SlackWatch::default() };
        let own = [SlackWatch::default(), watch, watch, watch, SlackWatch::default()];
        let (tables, mut shard) = (with_tables(5, Vec::new()).tables, SavedShard::default());
        for (table, watch) in tables.iter().zip(own) {
            shard.set_round_history(table, &RoundHistory { watch, ..Default::default() });
        }
        let read: SavedShard = serde_json::from_str(&serde_json::to_string(&shard).unwrap()).unwrap();
        assert_eq!(read.watches.len(), 2);
        assert_eq!(Vec::from_iter(tables.iter().map(|it| read.round_history(it).watch)), own);
    }
}
