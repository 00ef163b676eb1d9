//! Counts what a restore would make of a checkpoint's files, and finds the files that it has to pass over.
//!
//! In release 0.5, a checkpoint could inherit files with rows of a table that its base did not list, if two namespaces shared
//! a location. It then wrote all of that table's rows anew, but no removals, so the older files have surplus rows.
//!
//! Each checkpoint adds one file to every shard, so a file's *depth*, its place from the end, says which one wrote it. More
//! files can only add ids. So the depth at which a table comes to the rows and versions in the manifest has just the right rows.

use std::collections::{BTreeMap, HashMap};

use embank_rows::{RowId, TableId, Version};
use embank_shard::RowBlock;
use embank_wire::transfer::RowFile;

use crate::manifest::{self, Checkpoint};
use crate::row_file::{self, OnProgress, Removed};
use crate::{Location, Result};

/// About what a count takes for each row that has changed since a shard's first file.
const BYTES_PER_CHANGED_ROW: u64 = 64;
/// Shards are counted in turn if those rows would take more.
const MEMORY_BYTES: u64 = 4 << 30;

/// What the files at one depth add to those after them.
#[derive(Clone, Copy, Default, PartialEq)]
struct Count {
    rows: u64,
    versions: u64,
}

impl Count {
    fn add(&mut self, other: Self) {
        self.rows += other.rows;
        self.versions = self.versions.wrapping_add(other.versions);
    }
}

/// What one shard's files hold, by table and depth.
pub struct Census(BTreeMap<(TableId, usize), Count>);

impl Census {
    /// Reads and checks every byte of a `shard` of the `checkpoint`.
    pub fn take(
        location: &Location,
        checkpoint: &Checkpoint,
        shard: usize,
        on_progress: OnProgress<'_>,
    ) -> Result<Self> {
        let files = &checkpoint.shards[shard].files;
        let tables = checkpoint.tables.iter();
        let floats = BTreeMap::from_iter(
            tables.flat_map(|it| [(it.id, it.spec.row_floats()), (it.id.candidates(), 0)]),
        );
        let (mut counts, mut newer) =
            (BTreeMap::<_, Count>::new(), HashMap::<(TableId, RowId), Version>::new());
        let count = |file: &RowFile, table, block: RowBlock, removed: &Removed| {
            let Some(&floats) = floats.get(&table) else { return Ok(()) };
            let depth = files.iter().rev().position(|it| it == file).expect("it is one of them");
            let count = counts.entry((table, depth)).or_default();
            for row in block.rows(floats).map_err(|why| location.damaged(&file.name, why))? {
                let (key, version) = ((table, row.header.id), row.header.version);
                let before = newer.get(&key).copied();
                // As in a restore, the higher version stays.
                if removed.contains(&key) || before.is_some_and(|it| it >= version) {
                    continue;
                }
                let versions = version.age().wrapping_sub(before.map_or(0, Version::age));
                count.add(Count { rows: before.is_none().into(), versions });
                if depth + 1 < files.len() {
                    newer.insert(key, version);
                }
            }
            Ok(())
        };
        row_file::read(location, files, count, on_progress)?;
        Ok(Self(counts))
    }

    /// How many of the `checkpoint`'s shards to count at once, up to `most`.
    pub fn shards_at_once(checkpoint: &Checkpoint, most: usize) -> usize {
        let narrowest = checkpoint.tables.iter().map(|it| it.spec.row_floats()).min().unwrap_or(0);
        let changes = checkpoint.shards.iter().map(|it| it.files.iter().skip(1).map(|file| file.bytes).sum());
        let rows = changes.max().unwrap_or(0u64) / RowBlock::row_bytes(narrowest) as u64;
        ((MEMORY_BYTES / (rows * BYTES_PER_CHANGED_ROW).max(1)) as usize).clamp(1, most)
    }
}

/// The tables whose older files have surplus rows, each with how many of a shard's latest files count.
#[derive(Clone, Debug, Default)]
pub struct Surplus(BTreeMap<TableId, usize>);

impl Surplus {
    /// Whether the `checkpoint` may have any. That takes three in a row, of which the second lacked a table.
    pub fn is_possible(checkpoint: &Checkpoint) -> bool {
        checkpoint.namespace.is_none() && checkpoint.shards.iter().any(|it| it.files.len() >= 3)
    }

    /// Finds it from the census of all `shards`. It fails if no choice of files gives a table the rows in the manifest.
    pub fn find(location: &Location, checkpoint: &Checkpoint, shards: &[Census]) -> Result<Self> {
        let depths = checkpoint.shards.iter().map(|it| it.files.len()).max().unwrap_or(0);
        // What none, one and so on up to all of each shard's latest files come to.
        let totals = |table: TableId| {
            let mut totals = vec![Count::default()];
            for depth in 0..depths {
                let mut total = totals[depth];
                shards.iter().filter_map(|it| it.0.get(&(table, depth))).for_each(|&it| total.add(it));
                totals.push(total);
            }
            totals
        };
        let mut surplus = Self::default();
        for table in &checkpoint.tables {
            let (found, saved) = (totals(table.id), Count { rows: table.rows, versions: table.versions });
            let counted = found.iter().rposition(|&it| it == saved);
            let Some(mut counted) = counted.filter(|&it| it == depths || Self::is_possible(checkpoint))
            else {
                let (Count { rows, versions }, name) = (found[depths], &table.name);
                let why = format!(
                    "its files give the table {name:?} {rows} rows and {versions} optimizer steps, but it records {} and \
                     {}. It cannot be restored, so take a new checkpoint with --full",
                    saved.rows, saved.versions
                );
                return Err(location.damaged(&manifest::name(checkpoint.id), why));
            };
            // Only candidates may have gone. Early releases did not count those.
            if Self::is_possible(checkpoint) && table.candidates > 0 {
                let candidates = totals(table.id.candidates());
                let fits = |&it: &usize| found[it] == saved && candidates[it].rows == table.candidates;
                counted = (0..=counted).rfind(fits).unwrap_or(counted);
            }
            surplus.0.extend((counted < depths).then_some((table.id, counted)));
        }
        Ok(surplus)
    }

    /// Whether all files count for all tables.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many of each shard's latest files count for a `table` or its candidates, unless all do.
    pub fn counted_files(&self, table: TableId) -> Option<usize> {
        self.0.get(&table.owner()).copied()
    }
}
