//! Writes a live table as safetensors: all of it, or what has changed since an earlier export.
//!
//! A full export gives way to training, as a checkpoint does, and a delta runs at full speed. All rows pass through the
//! one exporter with their optimizer's state, whatever the `--dtype`. The parts of a killed export go once the next one
//! is complete. `journal/design/deltas.md` has the costs.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use embank_checkpoint::Location;
use embank_checkpoint::export::{
    Cursor, Dtype, ExportIndex, ExportPart, INDEX, PartWriter, Since, delta_index, delta_numbers,
    split_index_url,
};
use embank_checkpoint::interrupt::INTERRUPT_CHECK_INTERVAL;
use embank_checkpoint::row_file::OnProgress;
use embank_planted::planted;
use embank_rows::{ShardId, ShardSalt, TableId};
use embank_shard::RowBlock;
use embank_wire::transfer::{Pace, Progress, SnapshotInfo, TableBlock};
use embank_wire::{Cause, FileFault, LogIndex, TableInfo};

use crate::transfers::{MAX_RELAYED_SHARDS, RemoteJob, Transfers, unexpected};
use crate::{Error, Operator, Result};

/// What to export.
#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    // Off by default. Gain: only changed rows are written. With 20 million rows of 64 floats on an idle
    // cluster, a full export took 4.0 s, and a delta of 100,000 rows 67 ms (docs/guide/exports.md).
    // Why off: a delta needs an earlier export, and a new reader has to apply them all.
    // Turn on: to refresh a table that is being served.
    // Journal: journal/design/deltas.md.
    /// Write a delta that follows this export: the URL of its index, or of a folder for the latest one there.
    pub since: Option<String>,
    // `f16` and `int8` are off by default. Gain: a row of 64 floats with its id takes 136 or 76 bytes in
    // place of 264 (docs/guide/exports.md).
    // Why off: they round. `f16` errs by up to 0.05% of a weight or 3e-8, and `int8` by 0.4% of the row's
    // largest or 1.2e-38. What that costs a model is not measured.
    // Turn on: if the files' size or a reader's memory is the limit.
    // Journal: no entry covers the types. journal/design/deltas.md covers serving.
    /// The type of the weights. A delta has that of the export which it follows, and the default is `f32`.
    pub dtype: Option<Dtype>,
}

/// What a delta does about a shard that cannot name the rows which it has removed since the cursor.
#[derive(Clone, Copy)]
enum IfTooOld {
    Fail,
    /// For a follower. Its cursor is recent, but a replica that was rebuilt a moment ago finds even that too old.
    SendWholeShard,
}

impl Operator {
    /// Adds a delta to `location` at every `interval`, and shows each to `on_export` with the time that it took.
    ///
    /// It carries on from the latest export there, or else starts at `since` or with a full one. It waits out an
    /// outage of the cluster, even from the start, and one of `location` once it has written there. It ends with any
    /// other error, such as [`Error::Interrupted`].
    pub fn follow(
        &self,
        name: &str,
        location: &Location,
        options: &ExportOptions,
        interval: Duration,
        mut on_export: impl FnMut(&ExportIndex, Duration),
    ) -> Result<std::convert::Infallible> {
        let interrupted = self.control.options().interrupted;
        let mut previous = options.first_followed(location, interrupted)?;
        // An index that could not be written may appear all the same, at any time until another has its name.
        let (mut has_written, mut is_in_doubt) = (false, false);
        loop {
            let began = Instant::now();
            // Each round asks anew which cluster this is, since another may have taken the address.
            let exported = self.transfers(true).and_then(|transfers| {
                transfers.export_after(
                    name,
                    location,
                    options.dtype,
                    previous.as_ref(),
                    IfTooOld::SendWholeShard,
                )
            });
            let exported = exported.or_else(|error| match (&error, &previous) {
                (Error::Refused(Cause::Conflict(_) | Cause::Other(_)), Some(previous)) if is_in_doubt => {
                    let name = delta_index(next_number(previous));
                    if location.exists(&name)? { ExportIndex::read(location, &name) } else { Err(error) }
                }
                _ => Err(error),
            });
            match exported {
                Ok(exported) => {
                    (has_written, is_in_doubt) = (true, false);
                    on_export(previous.insert(exported), began.elapsed());
                }
                Err(Error::Unavailable(why)) => {
                    tracing::warn!(%why, "the next delta will make up for this one")
                }
                Err(why @ Error::Refused(Cause::File { fault: FileFault::Inaccessible, .. }))
                    if has_written =>
                {
                    is_in_doubt = true;
                    tracing::warn!(%why, "the next delta will make up for this one")
                }
                Err(error) => return Err(error),
            }
            location.check_interrupt()?;
            while let Some(left) = interval.checked_sub(began.elapsed()) {
                if interrupted() {
                    return Err(Error::Interrupted);
                }
                std::thread::sleep(left.min(INTERRUPT_CHECK_INTERVAL));
            }
        }
    }
}

impl Transfers {
    /// Writes the ids and weights of the table called `name` to `location`, while training goes on.
    ///
    /// As in a checkpoint, each shard's rows are those of one log position. A failure leaves no file behind, unless
    /// it is the index that could not be written: that may have appeared all the same, so the parts stay.
    pub fn export(&self, name: &str, location: &Location, options: &ExportOptions) -> Result<ExportIndex> {
        let previous = options.previous(self.pool.interrupted)?;
        self.export_after(name, location, options.dtype, previous.as_ref(), IfTooOld::Fail)
    }

    fn export_after(
        &self,
        name: &str,
        location: &Location,
        dtype: Option<Dtype>,
        previous: Option<&ExportIndex>,
        if_too_old: IfTooOld,
    ) -> Result<ExportIndex> {
        let created = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        embank_wire::Namespace::check_is_own(name)?;
        let catalog = self.open_catalog(|table| table.name == name)?;
        let table = catalog.named(name).ok_or_else(|| Cause::TableNotFound { table: name.into() })?;
        let positions = vec![LogIndex(0); self.shards as usize];
        let mut index = ExportIndex {
            table: name.into(),
            spec: table.spec,
            staleness: table.staleness,
            dtype: dtype.or(previous.map(|it| it.dtype)).unwrap_or_default(),
            created,
            since: None,
            cursor: Cursor {
                cluster: self.id,
                history: catalog.history,
                table: table.id_in_cursors(),
                positions,
                lineages: Vec::new(),
            },
            rows: 0,
            removed: 0,
            parts: Vec::new(),
            padding: self.padding_of(table),
            num_embeddings: self.num_embeddings_of(table),
            salt: Some(table.shard_salt()).filter(|&it| it != ShardSalt::of_table(name)),
        };
        index.since = previous.map(|previous| continuation(previous, &index)).transpose()?;
        check_vacant(location, &index)?;

        let folder = index.since.as_ref().map(|_| index.name().replace(".json", "/")).unwrap_or_default();
        let prefix = format!("{folder}part-{:08x}-", embank_link::random::<u32>());
        let export = Export {
            location,
            table: table.id,
            index: &index,
            previous: previous.map(|it| &it.cursor),
            prefix: &prefix,
            if_too_old,
        };
        let shards = self.for_each_shard("export", MAX_RELAYED_SHARDS, |shard, on_progress| {
            export.write_shard(self, shard, on_progress)
        });
        let shards = shards.inspect_err(|error| {
            location.note_interrupt(error);
            discard(location, &prefix);
        });
        // A roll-back puts a table of another id in its place.
        let is_successor = |it: &TableInfo| it.id != table.id && it.id_in_cursors() == table.id_in_cursors();
        if matches!(shards, Err(Error::Refused(Cause::TableDropped { .. })))
            && self.catalog()?.tables.iter().any(is_successor)
        {
            return self.export_after(name, location, dtype, previous, if_too_old);
        }
        for (shard, (snapshot, parts)) in shards?.into_iter().enumerate() {
            index.cursor.positions[shard] = snapshot.position;
            if let Some(since) = index.since.as_mut().filter(|_| snapshot.is_whole) {
                since.positions[shard] = LogIndex(0);
            }
            index.cursor.lineages.push(snapshot.lineage);
            index.parts.extend(parts);
        }
        index.rows = index.parts.iter().map(|part| part.rows).sum();
        index.removed = index.parts.iter().map(|part| part.removed).sum();
        let text = index.text();
        if let Err(why) = ExportIndex::parse(text.as_bytes()) {
            discard(location, &prefix);
            return Err(Cause::Internal(format!("the index could not be read back: {why}")).into());
        }
        if !location.publish(&index.name(), text.into())? {
            discard(location, &prefix);
            return Err(Cause::Conflict(format!("another export to {location} finished first")).into());
        }
        // Any other export that has written parts here was killed, or will find its index's name taken.
        let is_left_over =
            |name: &str| !name.starts_with(&prefix) && name.strip_prefix(&folder).is_some_and(is_part);
        remove_files(location, folder.trim_end_matches('/'), is_left_over);
        Ok(index)
    }
}

impl ExportOptions {
    fn previous(&self, interrupted: fn() -> bool) -> Result<Option<ExportIndex>> {
        let read = |url| match split_index_url(url, interrupted)? {
            (location, Some(name)) => ExportIndex::read(&location, name),
            (location, None) => ExportIndex::latest(&location),
        };
        self.since.as_deref().map(read).transpose()
    }

    /// What a follower's first delta in `location` follows. One that is started again has moved on from `since`.
    fn first_followed(&self, location: &Location, interrupted: fn() -> bool) -> Result<Option<ExportIndex>> {
        let (named, deltas) = (self.previous(interrupted), delta_numbers(location)?);
        let has_deltas = !deltas.is_empty();
        match named {
            Ok(None) if has_deltas || location.exists(INDEX)? => ExportIndex::latest(location).map(Some),
            Err(Error::Refused(Cause::File { fault: FileFault::Missing, .. })) if has_deltas => {
                ExportIndex::latest(location).map(Some)
            }
            Ok(Some(named)) if has_deltas => {
                let is_alike =
                    |it: &ExportIndex| it.dtype == named.dtype && it.cursor.mismatch(&named.cursor).is_none();
                let is_out_of_reach = |number| {
                    let since =
                        ExportIndex::read(location, &delta_index(number)).ok().and_then(|it| it.since);
                    since.is_some_and(|since| {
                        since.positions.iter().zip(&named.cursor.positions).any(|(from, known)| from > known)
                    })
                };
                let latest = ExportIndex::latest(location).ok().filter(is_alike);
                // These deltas never followed `named`, so the export that does is refused.
                if latest.is_none() || is_out_of_reach(next_number(&named)) {
                    return Ok(Some(named));
                }
                // A lost delta and a pruned one leave the same folder, and mean the same for a reader of `named`.
                let unbroken = deltas.chunk_by(|earlier, later| earlier + 1 == *later).next_back();
                if unbroken.is_some_and(|numbers| is_out_of_reach(numbers[0])) {
                    let (table, cursor) = (&named.table, self.since.as_deref().unwrap_or_default());
                    tracing::warn!(
                        "{location} lacks a delta, so no reader at {cursor} can catch up there. If you still have \
                         such a reader, apply to it the delta from `embank export ADDRESS {table} NEW_FOLDER --since {cursor}`"
                    );
                }
                Ok(latest)
            }
            named => named,
        }
    }
}

/// Where `next` starts, if it can follow `previous`.
fn continuation(previous: &ExportIndex, next: &ExportIndex) -> Result<Since> {
    if let Some(why) = previous.cursor.mismatch(&next.cursor) {
        return Err(Cause::CursorExpired(why.into()).into());
    }
    if previous.dtype != next.dtype {
        return Err(Error::Invalid(format!(
            "a delta has the dtype of the export that it follows, which is {}, and not {}",
            previous.dtype, next.dtype
        )));
    }
    Ok(Since { number: next_number(previous), positions: previous.cursor.positions.clone() })
}

fn next_number(previous: &ExportIndex) -> u64 {
    previous.since.as_ref().map_or(0, |since| since.number) + 1
}

/// A folder holds one sequence of exports, so a new one must come after all that are there.
fn check_vacant(location: &Location, index: &ExportIndex) -> Result<()> {
    let (taken, advice) = match &index.since {
        Some(since) => (
            delta_numbers(location)?.pop().filter(|&last| last >= since.number).map(delta_index),
            "make the folder itself the cursor to carry on there, or write to another",
        ),
        None => {
            // Only its index makes an export exist. Parts that are not embank's could be mistaken for this one's.
            let is_in_the_way = |name: &String| {
                name == INDEX
                    || name.starts_with("delta-")
                    || name.starts_with("version-") && name.ends_with(".json")
                    || crate::parts::parts_in(name).is_some()
                    || name.starts_with("part-") && name.ends_with(".safetensors") && !is_part(name)
            };
            (
                location.list("")?.into_iter().map(|file| file.name).find(is_in_the_way),
                "export to an empty folder",
            )
        }
    };
    taken.map_or(Ok(()), |name| Err(Cause::Other(format!("{location} already has {name}: {advice}")).into()))
}

/// Removes the files whose paths start with `prefix`, as far as it can.
pub(crate) fn discard(location: &Location, prefix: &str) {
    let folder = prefix.rsplit_once('/').map_or("", |(folder, _)| folder);
    remove_files(location, folder, |name| name.starts_with(prefix));
}

fn remove_files(location: &Location, folder: &str, is_unwanted: impl Fn(&str) -> bool) {
    for file in location.list(folder).unwrap_or_default().iter().filter(|file| is_unwanted(&file.name)) {
        let _ = location.remove(&file.name);
    }
}

/// Whether an export would give a part this `name`, such as `part-3fa2c1d0-00003-0000.safetensors`.
pub(crate) fn is_part(name: &str) -> bool {
    let Some(words) = name.strip_prefix("part-").and_then(|it| it.strip_suffix(".safetensors")) else {
        return false;
    };
    let lengths = (words.split('-').filter(|word| !word.starts_with("retry")))
        .map(|word| word.bytes().all(|it| it.is_ascii_hexdigit()).then_some(word.len()));
    lengths.eq([Some(8), Some(5), Some(4)])
}

struct Export<'a> {
    location: &'a Location,
    /// What the shards call the table now.
    table: TableId,
    /// It has no parts or positions yet.
    index: &'a ExportIndex,
    /// What a delta follows.
    previous: Option<&'a Cursor>,
    /// How the paths of its parts start.
    prefix: &'a str,
    if_too_old: IfTooOld,
}

impl Export<'_> {
    /// Returns where the shard was cut, and its parts.
    fn write_shard(
        &self,
        transfers: &Transfers,
        shard: ShardId,
        on_progress: OnProgress<'_>,
    ) -> Result<(SnapshotInfo, Vec<ExportPart>)> {
        let ExportIndex { table, spec, dtype, cursor, .. } = self.index;
        let since = self.previous.map(|it| it.positions[shard.0 as usize]);
        let lineage = self.previous.map(|it| it.lineage(shard.0 as usize)).unwrap_or_default();
        let mark = lineage.mark_at(since.unwrap_or_default()).unwrap_or_default();
        let wanted = [(self.table, since.unwrap_or_default())];
        // The time between deltas is their rest, and whoever asks for them sets it.
        let pace = if since.is_some() { Pace::Full } else { Pace::Gentle };
        let mut prefixes = (0..).map(|attempt| match attempt {
            0 => format!("{}{:05}-", self.prefix, shard.0),
            // No name is used twice, since S3 may act on the removal of an earlier attempt's files very late.
            _ => format!("{}{:05}-retry{attempt}-", self.prefix, shard.0),
        });
        transfers.with_snapshot(shard, cursor.history, (&wanted, mark), (pace, None), |job, snapshot| {
            if !snapshot.dropped.is_empty() {
                return Err(Cause::TableDropped { table: Some(table.clone()) }.into());
            }
            if since.is_some_and(|it| it > snapshot.position || lineage.differs_at(&snapshot.lineage, it)) {
                return Err(Cause::CursorExpired(Cursor::OF_ANOTHER_COPY.into()).into());
            }
            // After a restore all rows are news, however recent the cursor is.
            if since.is_some_and(|it| it >= snapshot.loaded_at) && snapshot.is_whole {
                let why =
                    format!("is too old, as shard {shard} no longer knows all that it has removed since");
                match self.if_too_old {
                    IfTooOld::Fail => return Err(Cause::CursorExpired(why).into()),
                    IfTooOld::SendWholeShard => tracing::warn!("the cursor {why}: sending all of its rows"),
                }
            }
            let rows = since.is_none().then_some(snapshot.tables[0].rows);
            let prefix = prefixes.next().expect("they never end");
            let writer = PartWriter::new(self.location, &prefix, shard, (*dtype, spec.dim), rows);
            let parts =
                self.relay(job, writer, on_progress).inspect_err(|_| discard(self.location, &prefix))?;
            Ok((snapshot, parts))
        })
    }

    fn relay(
        &self,
        job: &mut RemoteJob<'_>,
        mut writer: PartWriter<'_>,
        on_progress: OnProgress<'_>,
    ) -> Result<Vec<ExportPart>> {
        let mut bytes = 0;
        loop {
            let chunk = job.take()?;
            if !chunk.dropped.is_empty() {
                return Err(Cause::TableDropped { table: Some(self.index.table.clone()) }.into());
            }
            chunk.removed.into_iter().flat_map(|(_, ids)| ids).try_for_each(|id| writer.add_removed(id))?;
            for TableBlock(_, block) in chunk.blocks {
                bytes += block.len() as u64;
                for row in
                    RowBlock::from_bytes(block).rows(self.index.spec.row_floats()).map_err(unexpected)?
                {
                    planted!(Bug::DeltaMissesRows if self.previous.is_some() && row.header.id.salted(0) % 8 == 0, continue);
                    writer.add_row(row.header.id, row.floats)?;
                }
            }
            on_progress(Progress { share: chunk.share, bytes })?;
            if chunk.is_last {
                return writer.finish();
            }
        }
    }
}
