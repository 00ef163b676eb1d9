//! Adds a version: a file of changed rows from every shard, the dense weights, and then the manifest.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use embank_checkpoint::Location;
use embank_checkpoint::export::version::{ChainFile, FILES, ServedTable, Version, worth_keeping};
use embank_checkpoint::export::{Dtype, INDEX};
use embank_checkpoint::row_file::{self, OnProgress};
use embank_rows::{ShardId, TableId};
use embank_wire::transfer::{Pace, RowFile, SnapshotInfo};
use embank_wire::{Cause, FileFault, frame};

use crate::export::discard;
use crate::transfers::Transfers;
use crate::{Error, Needed, Result, TableState};

/// What a shard's file may take beyond its even share of the rows: headers, and a few more rows.
const SLACK_BYTES: u64 = 16 << 10;

/// What goes into a version besides the rows, and how it is kept.
#[derive(Clone, Debug)]
pub struct PublishOptions {
    /// The type of the rows' weights.
    pub dtype: Dtype,
    /// How many versions stay in the location, this one included.
    pub keep: u64,
    // Off by default. Gain: a version that needs no older file. Not measured.
    // Why off: it writes every row, and readers read every row.
    // Turn on: once, to replace a damaged file, or with a `keep` of 1 to erase deleted rows.
    // Journal: journal/design/versions.md.
    /// Write every row.
    pub full: bool,
    /// How many steps the job has taken.
    pub step: Option<u64>,
    /// The dense weights, as the contents of a safetensors file.
    pub dense: Option<Bytes>,
    /// The model's own [`ServedTable::padding`] and [`ServedTable::num_embeddings`], by the table's name. A table that no
    /// model speaks for has those of its trainers.
    pub special_ids: BTreeMap<String, (Option<u64>, Option<u64>)>,
}

impl Transfers {
    /// Adds a version of the `needed` tables to `location`. If that fails, the one before stays the latest.
    pub fn publish(&self, location: &Location, needed: &Needed, options: PublishOptions) -> Result<Version> {
        let (is_direct, catalog) = (self.is_direct(location)?, self.catalog_for(Some(needed))?);
        let tables = BTreeMap::from_iter(catalog.tables.iter().map(|table| (&table.name, table)));
        let told = |table: &embank_wire::TableInfo| options.special_ids.get(&table.name);
        let served = tables.values().map(|table| ServedTable {
            name: table.name.clone(),
            id: table.id_in_cursors(),
            dim: table.spec.dim,
            init: table.spec.init,
            salt: table.shard_salt(),
            rows: 0,
            padding: told(table).map_or(self.padding_of(table).map(|it| it.id), |it| it.0),
            padding_yields_to_row: told(table).is_none()
                && self.padding_of(table).is_some_and(|it| it.yields_to_row),
            num_embeddings: told(table).map_or(self.num_embeddings_of(table), |it| it.1),
        });
        // In this order, a version that another job adds meanwhile is met as a conflict.
        let last = Version::last_number(location)?;
        let latest = Version::list(location)?.pop().map(|(latest, _)| latest);
        if latest.is_none() && location.exists(INDEX)? {
            return Err(Error::Invalid(format!(
                "{location} has an export, whose readers would never see a version: publish to another URL"
            )));
        }
        let before = latest.map(|it| read_if_sound(location, it)).transpose()?.flatten();
        if before.as_ref().is_none_or(|it| it.namespace.as_ref() != Some(self.namespace())) {
            let latest_first = Version::list(location)?.into_iter().rev();
            let sound = latest_first.filter_map(|(number, _)| read_if_sound(location, number).transpose());
            self.check_may_publish(location, sound)?;
        }
        let highest = last.max(Version::last_attempt(location)?);
        // However quick the last version was, this one begins in another millisecond.
        std::thread::sleep(Duration::from_millis(1));
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let number = Version::number_after(highest, now_ms).ok_or_else(|| {
            Error::Invalid(format!(
                "{location} has no version number left after {highest}: publish to another URL"
            ))
        })?;
        let mut version = Version {
            number,
            previous: latest,
            id: embank_link::random(),
            series: embank_link::random(),
            created: now_ms as f64 / 1e3,
            step: options.step,
            cluster: self.id,
            history: catalog.history,
            dtype: options.dtype,
            tables: served.collect(),
            dense: None,
            shards: vec![Vec::new(); self.shards as usize],
            namespace: Some(self.namespace().clone()),
        };
        let base = match before {
            Some(before) if !options.full => as_base(location, before, &version)?,
            _ => None,
        };
        let ids = tables.values().map(|table| table.id).collect();
        let bytes = |it: &TableState| it.stats.rows * (12 + it.info.spec.dim * options.dtype.bytes()) as u64;
        let shard_bytes =
            self.states(needed)?.iter().map(bytes).sum::<u64>() / u64::from(self.shards) + SLACK_BYTES;
        let writer =
            Writer { transfers: self, location, is_direct, ids, base, shard_bytes, prefix: version.prefix() };
        // On a full volume no version would ever succeed, and so none would prune.
        let make_room = |error: &Error, end| {
            if let Error::Refused(Cause::File { fault: FileFault::Inaccessible, .. }) = error {
                let _ = Version::prune(location, options.keep, latest.map_or(0, |it| it + 1)..end);
            }
        };
        writer.write(&mut version, options.dense).inspect_err(|error| {
            location.note_interrupt(error);
            discard(location, &writer.prefix);
            make_room(error, number + 1);
        })?;

        // A manifest that seems to have failed may still appear.
        if !version.commit(location, last).inspect_err(|error| make_room(error, number))? {
            discard(location, &writer.prefix);
            return Err(Cause::Conflict(format!("another job is publishing to {location}")).into());
        }
        if let Err(why) = Version::prune(location, options.keep, 0..0) {
            tracing::warn!("old versions stay in {location} for now: {why}");
        }
        Ok(version)
    }
}

fn read_if_sound(location: &Location, number: u64) -> Result<Option<Version>> {
    match Version::read(location, number) {
        Err(Error::Refused(Cause::File { fault: FileFault::Missing | FileFault::Damaged, .. })) => Ok(None),
        read => read.map(Some),
    }
}

/// The version before `next`, if that can build on it. Each of its chains ends before the first file that is lost.
fn as_base(location: &Location, mut base: Version, next: &Version) -> Result<Option<Version>> {
    let shape = |it: &Version| (it.cluster, it.history, it.dtype, it.shards.len(), it.tables.len());
    if shape(&base) != shape(next)
        || !base.tables.iter().zip(&next.tables).all(|(old, new)| old.is_same_as(new))
    {
        return Ok(None);
    }
    let sizes = sizes(location)?;
    for chain in &mut base.shards {
        if let Some(lost) = chain.iter().position(|it| sizes.get(&it.file.name) != Some(&it.file.bytes)) {
            tracing::warn!(
                "{} is lost, so its rows are written again",
                location.path(&chain[lost].file.name)
            );
            chain.truncate(lost);
            base.series = next.series;
        }
    }
    Ok(Some(base))
}

fn sizes(location: &Location) -> Result<BTreeMap<String, u64>> {
    Ok(location.list(FILES)?.into_iter().map(|file| (file.name, file.bytes)).collect())
}

struct Writer<'a> {
    transfers: &'a Transfers,
    location: &'a Location,
    is_direct: bool,
    /// What the shards call the version's tables.
    ids: Vec<TableId>,
    base: Option<Version>,
    /// About what a file of all of a shard's rows would take now.
    shard_bytes: u64,
    prefix: String,
}

impl Writer<'_> {
    /// Writes the files of `version`, and enters them in it.
    fn write(&self, version: &mut Version, dense: Option<Bytes>) -> Result<()> {
        let location = self.location;
        let _invitation = self.is_direct.then(|| location.invite(&self.prefix)).transpose()?;
        let threads = self.transfers.shards_at_once(self.is_direct);
        let written = self.transfers.for_each_shard("publish", threads, |shard, on_progress| {
            self.write_shard(version, shard, on_progress)
        })?;
        let snapshots: Vec<SnapshotInfo>;
        (version.shards, snapshots) = written.into_iter().unzip();
        for (place, table) in version.tables.iter_mut().enumerate() {
            table.rows = snapshots.iter().map(|it| it.tables[place].rows).sum();
        }
        // After data folders have been put back from a copy, readers hold rows that no later file would undo.
        let goes_on = |(chain, snapshot): (&Vec<ChainFile>, &SnapshotInfo)| {
            chain.last().is_some_and(|last| {
                last.position <= snapshot.position
                    && snapshot.lineage.mark_at(last.position) == Some(last.mark)
            })
        };
        if let Some(base) = self.base.as_ref().filter(|it| it.shards.iter().zip(&snapshots).all(goes_on)) {
            version.series = base.series;
        }
        if let Some(dense) = dense {
            let name = format!("{}dense.safetensors", self.prefix);
            let mut upload = self.location.create(&name)?;
            version.dense =
                Some(RowFile { name, bytes: dense.len() as u64, checksum: frame::checksum(&dense) });
            upload.write(dense)?;
            upload.finish()?;
        }
        let sizes = sizes(self.location)?;
        let check = |file: &RowFile| {
            let found =
                sizes.get(&file.name).map_or_else(|| self.location.size(&file.name), |&size| Ok(size))?;
            row_file::check_size(self.location, file, found)
        };
        version.files().try_for_each(check).map_err(|error| {
            error.reword_file_error(|why| {
                format!("{why}: do the servers and this machine share that location?")
            })
        })
    }

    /// Returns the shard's new chain, and where it was cut.
    fn write_shard(
        &self,
        version: &Version,
        shard: ShardId,
        on_progress: OnProgress<'_>,
    ) -> Result<(Vec<ChainFile>, SnapshotInfo)> {
        let kept = self
            .base
            .as_ref()
            .map_or(&[][..], |it| worth_keeping(&it.shards[shard.0 as usize], shard.0, self.shard_bytes));
        let (since, mark) = kept.last().map(|it| (it.position, it.mark)).unwrap_or_default();
        let wanted = Vec::from_iter(self.ids.iter().map(|&id| (id, since)));
        // The time between versions is their rest.
        let form = (if self.base.is_some() { Pace::Full } else { Pace::Gentle }, Some(version.dtype));
        self.transfers.with_snapshot(shard, version.history, (&wanted, mark), form, |job, snapshot| {
            let name = format!("{}{:05}-{:04x}.rows", self.prefix, shard.0, job.id.0 as u16);
            let (file, dropped) = job.write(self.location, name, self.is_direct, on_progress)?;
            if let Some(id) = dropped.iter().chain(&snapshot.dropped).next() {
                let table = self.ids.iter().position(|it| it == id).map(|it| version.tables[it].name.clone());
                return Err(Cause::TableDropped { table }.into());
            }
            let position = snapshot.position;
            let added =
                ChainFile { file, position, mark: snapshot.lineage.mark_at(position).unwrap_or_default() };
            let inherited = if snapshot.is_whole { &[] } else { kept };
            Ok(([inherited, &[added]].concat(), snapshot))
        })
    }
}
