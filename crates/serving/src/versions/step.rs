//! The way from the rows as they stand to one version.

use embank_checkpoint::Location;
use embank_checkpoint::export::Part;
use embank_checkpoint::export::version::{ChainFile, Version};
use embank_checkpoint::row_file::{self, Block};
use embank_wire::transfer::RowFile;
use embank_wire::{Cause, Error, Result};
use parking_lot::Mutex;

use super::{MAX_SUSPECTS, Versions};
use crate::Table;
use crate::rows::Layer;
use crate::table::Change;
use crate::threads::guarded;

pub(super) struct Step<'a> {
    versions: &'a Versions,
    location: &'a Location,
    version: &'a Version,
    tables: &'a [Table],
    /// What the files call them, which is in order too.
    chosen: &'a [usize],
    /// About the memory of those that no held version has.
    new_bytes: u64,
    /// That, and what it takes to answer for the earlier versions as well.
    extra_bytes: Mutex<u64>,
    max_extra_bytes: u64,
}

impl<'a> Step<'a> {
    pub fn new(
        versions: &'a Versions,
        location: &'a Location,
        version: &'a Version,
        chosen: &'a [usize],
        tables: &'a [Table],
    ) -> Self {
        let held = versions.newest_tables();
        let new = chosen.iter().zip(tables).filter(|(_, table)| !table.is_among(&held));
        let bytes =
            new.map(|(&place, table)| version.tables[place].rows as f64 * table.shape.row_bytes() as f64);
        let new_bytes = (bytes.sum::<f64>() as i64 / i64::from(versions.selection.part.count)) as u64;
        let (extra_bytes, max_extra_bytes) =
            ((new_bytes + versions.replaced_bytes()).into(), versions.spare_bytes());
        Self { versions, location, version, tables, chosen, new_bytes, extra_bytes, max_extra_bytes }
    }

    /// Brings one shard to the version.
    pub fn take(&self, shard: usize) -> Result<()> {
        let chain = &self.version.shards[shard];
        // Only an equal mark proves that a later position is of the same log, and not of a copy that was put back.
        let is_on_the_way = |(last, series): &(ChainFile, u64)| {
            let goes_on = |it: &ChainFile| it.position >= last.position && it.mark == last.mark;
            chain.contains(last) || *series == self.version.series && chain.iter().any(goes_on)
        };
        let last = self.versions.with_rows(|rows| rows.positions.get(&shard).cloned());
        let Some((last, _)) = last.filter(is_on_the_way) else { return self.apply(shard, chain, true) };
        let mut due = (0..chain.len()).filter(|&place| chain[place].position > last.position);
        due.try_for_each(|place| self.apply(shard, &chain[place..=place], place == 0))
    }

    /// Applies some `files` of a chain as one change.
    fn apply(&self, shard: usize, files: &[ChainFile], is_whole: bool) -> Result<()> {
        let begin = || Vec::from_iter(self.tables.iter().map(|it| it.change(shard, is_whole)));
        let mut changes = guarded(self.versions.guard, begin);
        for (place, ChainFile { file, .. }) in files.iter().enumerate().rev() {
            let outcome = self.read(shard, file, &mut changes, place > 0);
            if let Err(Error::Refused(Cause::File { .. })) = outcome {
                self.versions.with_rows(|rows| {
                    rows.suspects.push_front(file.clone());
                    rows.suspects.truncate(MAX_SUSPECTS);
                });
            }
            outcome?;
        }
        for (table, change) in self.tables.iter().zip(&mut changes) {
            self.change(shard, table, |keep_in| change.finish(keep_in));
        }
        let reached = files.last().map(|last| (shard, (last.clone(), self.version.series)));
        self.versions.with_rows(|rows| rows.positions.extend(reached.clone()));
        Ok(())
    }

    fn read(
        &self,
        shard: usize,
        file: &RowFile,
        changes: &mut [Change<'_>],
        older_follow: bool,
    ) -> Result<()> {
        let mut named = vec![Vec::new(); changes.len()];
        row_file::read_blocks(self.location, file, |table, block| {
            self.location.check_interrupt()?;
            let Ok(place) = self.chosen.binary_search(&(table.0 as usize)) else { return Ok(()) };
            let (table, change) = (&self.tables[place], &mut changes[place]);
            match block {
                // The change is of a whole chain, so all rows go that no file sets.
                Block::Removed(ids) if older_follow => named[place].extend(ids),
                Block::Removed(ids) => change.remove(ids),
                Block::Rows(bytes) => {
                    let part = Part::of_block(bytes, table.shape.dtype, table.shape.dim);
                    let part = part.map_err(|why| self.location.damaged(&file.name, why))?;
                    self.change(shard, table, |keep_in| change.set_part(&part, keep_in));
                    named[place].extend(part.ids().take_while(|_| older_follow));
                }
            }
            Ok(())
        })?;
        changes.iter_mut().zip(named).for_each(|(change, ids)| change.settle(ids));
        Ok(())
    }

    /// Makes a `change` that the held versions do not see, and gives up the oldest of those that no longer fit.
    fn change(&self, shard: usize, table: &Table, mut change: impl FnMut(Option<Layer>) -> u64) {
        let versions = self.versions;
        versions.with_rows(|rows| rows.positions.remove(&shard));
        guarded(versions.guard, || {
            let keep_in =
                versions.held.read().back().filter(|it| table.is_among(&it.tables)).map(|it| it.layer);
            let bytes = change(keep_in);
            let mut extra_bytes = self.extra_bytes.lock();
            *extra_bytes += bytes;
            while *extra_bytes > self.max_extra_bytes {
                let oldest = versions.held.read().front().map(|it| (it.layer, it.version.number));
                let Some((layer, number)) = oldest else { break };
                tracing::warn!(
                    "the next version does not fit in memory beside version {number}: giving that up"
                );
                versions.release_unguarded(|it| it.layer == layer);
                *extra_bytes = self.new_bytes + versions.replaced_bytes();
            }
        });
    }
}
