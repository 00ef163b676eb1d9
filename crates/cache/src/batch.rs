//! A trainer's batches of many tables as one pack, and how the shards divide that.

use std::sync::{Arc, OnceLock};

use embank_rows::{Batch, RowId, ShardId, number, prefetch};

use crate::config::{Handle, Table};

number! {
    /// Names a pack from its announcement to its step, so that its rows are searched for only once.
    BatchId(u64)
}

/// Batches of one trainer, each of another table.
#[derive(Debug)]
pub(crate) struct Pack {
    pub id: BatchId,
    /// In order of handle.
    pub sections: Vec<Section>,
    rows: usize,
    floats: usize,
    shards: u32,
    /// The first lane that needs it makes it, so that no trainer waits for that.
    split: OnceLock<Split>,
}

/// One table's batch in a [`Pack`].
#[derive(Clone, Debug)]
pub(crate) struct Section {
    pub table: Handle,
    pub dim: usize,
    pub batch: Arc<Batch>,
    /// Where its first float lies among the pack's rows.
    pub at: usize,
    /// How many rows lie before that.
    pub first_row: usize,
    salt: embank_rows::ShardSalt,
}

/// One of a pack's distinct rows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PackRow {
    pub id: RowId,
    pub table: Handle,
    pub section: u32,
    /// Its place in its section's batch.
    pub position: u32,
    /// How often it occurs there.
    pub count: u32,
}

#[derive(Debug)]
struct Split {
    /// In order of shard, section and position.
    rows: Vec<PackRow>,
    /// Where each shard's rows start, and where the last one's end.
    starts: Vec<u32>,
}

impl Pack {
    /// The rows' floats will lie in the order in which the `batches` are given.
    pub fn new<'a>(id: BatchId, batches: impl Iterator<Item = (&'a Table, Arc<Batch>)>, shards: u32) -> Self {
        let section = |(table, batch): (&Table, _)| Section {
            table: table.handle,
            dim: table.spec().dim,
            batch,
            at: 0,
            first_row: 0,
            salt: table.salt,
        };
        Self::of_sections(id, batches.map(section).collect(), shards)
    }

    /// The same from sections of other packs.
    pub fn of_sections(id: BatchId, mut sections: Vec<Section>, shards: u32) -> Self {
        let (mut rows, mut floats) = (0, 0);
        for section in &mut sections {
            (section.at, section.first_row) = (floats, rows);
            rows += section.batch.distinct().len();
            floats += section.batch.distinct().len() * section.dim;
        }
        sections.sort_by_key(|it| it.table);
        assert!(sections.is_sorted_by(|a, b| a.table < b.table), "a pack has a table once");
        assert!(u32::try_from(rows).is_ok(), "a pack's rows can be numbered");
        Self { id, sections, rows, floats, shards, split: OnceLock::new() }
    }

    /// How many distinct rows it has.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// How many floats those have.
    pub fn floats(&self) -> usize {
        self.floats
    }

    pub fn shard_count(&self) -> usize {
        self.shards as usize
    }

    /// The number of a table's section.
    pub fn section_of(&self, table: Handle) -> Option<usize> {
        // Most packs have all of a job's tables.
        let likely = table.0.checked_sub(self.sections.first()?.table.0)? as usize;
        match self.sections.get(likely) {
            Some(section) if section.table == table => Some(likely),
            _ => self.sections.binary_search_by_key(&table, |it| it.table).ok(),
        }
    }

    /// One shard's rows, in order of section and position.
    #[inline]
    pub fn rows_of(&self, shard: ShardId) -> &[PackRow] {
        let Split { rows, starts } = self.split();
        &rows[starts[shard.0 as usize] as usize..starts[shard.0 as usize + 1] as usize]
    }

    /// How many rows the shards before this one have.
    #[inline]
    pub fn first_of(&self, shard: ShardId) -> usize {
        self.split().starts[shard.0 as usize] as usize
    }

    /// Asks memory for the first of a shard's rows.
    #[inline]
    pub fn prefetch(&self, shard: ShardId) {
        let rows = self.rows_of(shard);
        prefetch(&rows[..rows.len().min(16)]);
    }

    /// The shards that have any of its rows.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        (0..self.shards).map(ShardId).filter(|&shard| !self.rows_of(shard).is_empty())
    }

    #[inline]
    fn split(&self) -> &Split {
        self.split.get_or_init(|| Split::new(self))
    }
}

impl Section {
    /// Whether `batch` has the same rows, in the same order and as often.
    pub fn is_of(&self, batch: &Arc<Batch>) -> bool {
        let own = &self.batch;
        Arc::ptr_eq(own, batch) || (own.distinct() == batch.distinct() && own.counts() == batch.counts())
    }

    /// Where its floats lie among the pack's rows.
    pub fn floats(&self) -> std::ops::Range<usize> {
        self.at..self.at + self.batch.distinct().len() * self.dim
    }
}

impl Split {
    fn new(pack: &Pack) -> Self {
        let mut homes = Vec::with_capacity(pack.rows);
        for Section { batch, salt, .. } in &pack.sections {
            homes.extend(batch.distinct().iter().map(|id| id.shard(*salt, pack.shards).0));
        }
        let mut starts = vec![0; pack.shard_count() + 1];
        homes.iter().for_each(|&shard| starts[shard as usize + 1] += 1);
        (1..starts.len()).for_each(|shard| starts[shard] += starts[shard - 1]);
        let (mut rows, mut next) = (vec![PackRow::default(); pack.rows], starts.clone());
        let mut homes = homes.into_iter();
        for (section, &Section { table, ref batch, .. }) in (0..).zip(&pack.sections) {
            let own = (0..).zip(batch.distinct().iter().zip(batch.counts()));
            for ((position, (&id, &count)), shard) in own.zip(&mut homes) {
                let place = &mut next[shard as usize];
                rows[*place as usize] = PackRow { id, table, section, position, count };
                *place += 1;
            }
        }
        Self { rows, starts }
    }
}
