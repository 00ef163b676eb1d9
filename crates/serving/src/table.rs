//! One table in a reader, whatever files its rows come from.
//!
//! Each shard has a lock of its own, so several are changed at once, and a lookup holds up only the one that it is reading.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use embank_checkpoint::export::version::{Padding, ServedTable};
use embank_checkpoint::export::{Dtype, Part, StoredRow};
use embank_planted::planted;
use embank_rows::{RowId, ShardSalt};
use embank_wire::{Error, Result};
use hashbrown::HashSet;
use parking_lot::RwLock;

use crate::rows::{Layer, Rows, Shape};
use crate::selection::{Ids, Selection, TablePart, some_of};
use crate::turns::Turns;

/// A change lets the lookups that wait go first after this many rows, which take about 20 microseconds.
const ROWS_PER_TURN: usize = 256;
/// Lookups wait while a hash table grows, so a reader's tables and shards have at least this many small ones between them.
const STRIPES: usize = 1024;
const ROWS_PER_STRIPE: usize = 1 << 13;
/// A manifest's count of rows is believed only so far.
const MAX_EXPECTED_ROWS: u64 = 1 << 27;

/// The chosen rows of one table. Any number of threads may look them up while another changes them.
///
/// A clone shares them.
#[derive(Clone)]
pub struct Table {
    name: String,
    pub(crate) shape: Shape,
    pub(crate) salt: ShardSalt,
    part: TablePart,
    ids: Option<Ids>,
    /// How many shards the whole table has.
    shard_count: usize,
    /// The rows of the shards in this reader's part.
    shards: Arc<[Turns<Rows>]>,
    /// For [`Self::lookup`]. Each version has its own.
    pub(crate) special_ids: Arc<RwLock<SpecialIds>>,
}

/// The ids for which a model gives something else than their own rows.
#[derive(Clone, Copy, Default)]
pub(crate) struct SpecialIds {
    pub padding: Option<Padding>,
    /// See [`ServedTable::num_embeddings`].
    pub num_embeddings: Option<u64>,
}

impl SpecialIds {
    pub fn of(table: &ServedTable) -> Self {
        Self { padding: table.padding(), num_embeddings: table.num_embeddings }
    }

    /// The id whose row the model takes for `id`.
    pub fn row_for(self, id: RowId) -> RowId {
        if self.num_embeddings.is_some_and(|end| id.0 >= end) { RowId(0) } else { id }
    }
}

/// One batch of a [scan](Table::scan).
#[derive(Default)]
pub struct Scanned {
    /// In no order.
    pub ids: Vec<RowId>,
    /// A row for each id.
    pub values: Vec<f32>,
    /// Where the next batch begins, if there is one.
    pub next: Option<usize>,
}

impl Table {
    /// One of a reader's so many `tables`, with no rows yet.
    pub(crate) fn new(
        table: &ServedTable,
        dtype: Dtype,
        shard_count: usize,
        selection: &Selection,
        tables: usize,
    ) -> Self {
        let (part, ids) = (selection.part, selection.ids_of(&table.name));
        let (shape, shards) =
            (Shape { dim: table.dim, init: table.init, dtype }, part.shards(shard_count).len());
        let rows = table.rows.min(ids.as_ref().map_or(u64::MAX, |ids| ids.len() as u64));
        let room = (rows / u64::from(part.count) / shards as u64).min(MAX_EXPECTED_ROWS) as usize;
        let stripes = STRIPES.div_ceil(shards * tables).max(room / ROWS_PER_STRIPE).next_power_of_two();
        let shards = (0..shards).map(|_| Turns::new(Rows::new(shape, stripes, room))).collect();
        let special_ids = Arc::new(SpecialIds::of(table).into());
        Self {
            name: table.name.clone(),
            shape,
            salt: table.salt,
            part,
            ids,
            shard_count,
            shards,
            special_ids,
        }
    }

    /// The one of `tables` with this `name`, which are in the order of their names. With none, the only one.
    pub fn find<'a>(tables: &'a [Self], name: Option<&str>) -> Result<&'a Self> {
        let names = || some_of(&Vec::from_iter(tables.iter().map(Self::name)));
        match (name, tables) {
            (None, [only]) => Ok(only),
            (None, _) => Err(Error::Invalid(format!("name a table: there are {}", names()))),
            (Some(name), _) => match tables.binary_search_by_key(&name, Self::name) {
                Ok(place) => Ok(&tables[place]),
                Err(_) => Err(Error::Invalid(format!("there is no table \"{name:.200}\", but {}", names()))),
            },
        }
    }

    /// The table's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The values in a row.
    pub fn dim(&self) -> usize {
        self.shape.dim
    }

    /// How many rows it holds.
    pub fn count(&self) -> u64 {
        self.shards.iter().map(|rows| rows.read().count()).sum()
    }

    /// Whether `id` is among the chosen, whether or not it has a row.
    #[inline]
    pub fn covers(&self, id: RowId) -> bool {
        self.part.holder_of(id, self.salt) == self.part.number
            && self.ids.as_ref().is_none_or(|ids| ids.contains(&id))
    }

    /// Writes a row of `values` for each id. One that has no row gets its first values, as from the cluster.
    pub fn lookup(&self, ids: &[RowId], values: &mut [f32]) -> Result<()> {
        let special_ids = *self.special_ids.read();
        self.lookup_as_of(Layer::PRESENT, special_ids, ids, values)
    }

    /// Whether it holds a row for each id.
    pub fn contains(&self, ids: &[RowId]) -> Result<Vec<bool>> {
        self.contains_as_of(Layer::PRESENT, ids)
    }

    /// The next batch of all the rows that a lookup can give. The first begins `from` 0.
    ///
    /// It has at most so many `rows`, unless it is a single stripe of the index, which has some thousands.
    pub fn scan(&self, from: usize, rows: usize) -> Scanned {
        let special_ids = *self.special_ids.read();
        self.scan_as_of(Layer::PRESENT, special_ids, from, rows)
    }

    pub(crate) fn scan_as_of(&self, layer: Layer, special: SpecialIds, from: usize, most: usize) -> Scanned {
        let is_padding = |id: RowId| special.padding.is_some_and(|it| it.id == id.0 && !it.yields_to_row);
        let (mut batch, stripes) = (Scanned::default(), self.shards[0].read().stripes());
        for place in from..stripes * self.shards.len() {
            let rows = self.shards[place / stripes].read();
            let mut ids = rows.ids_in(place % stripes, layer);
            ids.retain(|&id| special.row_for(id) == id && !is_padding(id));
            let (start, end) = (batch.ids.len(), batch.ids.len() + ids.len());
            if start > 0 && end > most {
                return Scanned { next: Some(place), ..batch };
            }
            batch.ids.extend(ids);
            batch.values.resize(end * self.dim(), 0.0);
            rows.read(&batch.ids, &Vec::from_iter(start..end), &mut batch.values, layer);
        }
        batch
    }

    pub(crate) fn lookup_as_of(
        &self,
        layer: Layer,
        special_ids: SpecialIds,
        ids: &[RowId],
        values: &mut [f32],
    ) -> Result<()> {
        if values.len() != ids.len() * self.dim() {
            return Err(Error::Invalid(format!(
                "the rows of table {:?} have {} values",
                self.name,
                self.dim()
            )));
        }
        let ids = &*self.within_range(special_ids, ids)?;
        self.by_shard(ids, |rows, places| {
            rows.read(ids, places, values, layer);
            let Some(Padding { id, yields_to_row }) = special_ids.padding else { return };
            for &place in places.iter().filter(|&&it| ids[it].0 == id) {
                if !(yields_to_row && rows.contains(ids[place], layer)) {
                    values[place * self.dim()..][..self.dim()].fill(0.0);
                }
            }
        })
    }

    /// The ids whose rows the model would take for these.
    fn within_range<'a>(&self, special_ids: SpecialIds, ids: &'a [RowId]) -> Result<Cow<'a, [RowId]>> {
        let Some(beyond) = ids.iter().find(|&&id| special_ids.row_for(id) != id) else {
            return Ok(ids.into());
        };
        if !self.covers(RowId(0)) {
            return Err(Error::Invalid(format!(
                "id {} is beyond the num_embeddings of table {:?}, so its model takes row 0, which this reader \
                 does not hold. Ask for id 0 instead",
                beyond.0 as i64, self.name
            )));
        }
        Ok(ids.iter().map(|&id| special_ids.row_for(id)).collect())
    }

    pub(crate) fn contains_as_of(&self, layer: Layer, ids: &[RowId]) -> Result<Vec<bool>> {
        let mut is_held = vec![false; ids.len()];
        self.by_shard(ids, |rows, places| {
            places.iter().for_each(|&it| is_held[it] = rows.contains(ids[it], layer))
        })?;
        Ok(is_held)
    }

    /// Whether the files of that `table` can be applied to its rows.
    pub(crate) fn fits(&self, table: &ServedTable, dtype: Dtype, shard_count: usize) -> bool {
        let shape = Shape { dim: table.dim, init: table.init, dtype };
        (&self.name, self.shape, self.salt, self.shard_count) == (&table.name, shape, table.salt, shard_count)
    }

    /// Whether one of `tables`, which are in the order of their names, shares its rows.
    pub(crate) fn is_among(&self, tables: &[Self]) -> bool {
        let place = tables.binary_search_by_key(&self.name(), Self::name);
        place.is_ok_and(|it| Arc::ptr_eq(&tables[it].shards, &self.shards))
    }

    pub(crate) fn shards(&self) -> Range<usize> {
        self.part.shards(self.shard_count)
    }

    pub(crate) fn add_exported(&self, shard: usize, part: Part) {
        match self.ids {
            // A few copies are worth less than the file, which may be in memory.
            Some(_) => _ = self.change(shard, false).set_part(&part, None),
            None => self.rows(shard).write().add_exported(part, |id| self.covers(id)),
        }
    }

    /// Begins to apply a delta to one shard. If that `is_whole`, the rows that it lacks have gone.
    pub(crate) fn change(&self, shard: usize, is_whole: bool) -> Change<'_> {
        let rows = self.rows(shard);
        Change {
            table: self,
            rows,
            removed: if is_whole { rows.read().ids().collect() } else { HashSet::new() },
            settled: HashSet::new(),
        }
    }

    /// About the memory that its layers take.
    pub(crate) fn replaced_bytes(&self) -> u64 {
        self.shards.iter().map(|rows| rows.read().count_replaced()).sum::<u64>() * self.shape.row_bytes()
    }

    /// Frees what the layers before the `oldest` keep.
    pub(crate) fn forget_before(&self, oldest: Layer) {
        for rows in &*self.shards {
            while rows.write().forget_some_before(oldest) {}
        }
    }

    fn rows(&self, shard: usize) -> &Turns<Rows> {
        &self.shards[shard - self.shards().start]
    }

    /// Calls `visit` with each shard's rows in turn, and the places in `ids` of those that belong there.
    fn by_shard(&self, ids: &[RowId], mut visit: impl FnMut(&Rows, &[usize])) -> Result<()> {
        if (self.part.count > 1 || self.ids.is_some())
            && let Some(id) = ids.iter().find(|&&id| !self.covers(id))
        {
            return Err(Error::Invalid(format!(
                "id {} of table {:?} is outside the ids or the part that this reader was opened for",
                id.0 as i64, self.name
            )));
        }
        let (mut places, first) = (vec![Vec::new(); self.shards.len()], self.shards().start);
        let shard_of = |id: &RowId| id.shard(self.salt, self.shard_count as u32).0 as usize - first;
        ids.iter().enumerate().for_each(|(place, id)| places[shard_of(id)].push(place));
        for (rows, places) in self.shards.iter().zip(places).filter(|(_, places)| !places.is_empty()) {
            visit(&rows.read(), &places);
        }
        Ok(())
    }
}

/// One delta being applied to one shard of a table.
///
/// Given a layer to `keep_in`, its steps keep there what they replace, and return about how many bytes that took.
pub(crate) struct Change<'a> {
    table: &'a Table,
    rows: &'a Turns<Rows>,
    /// They go last. Those that come again among the new rows are only changed, so that no lookup finds them missing.
    removed: HashSet<RowId>,
    settled: HashSet<RowId>,
}

impl Change<'_> {
    pub fn remove(&mut self, ids: impl IntoIterator<Item = RowId>) {
        self.removed
            .extend(ids.into_iter().filter(|&id| self.table.covers(id) && !self.settled.contains(&id)));
    }

    /// Later rows for these ids are passed over.
    pub fn settle(&mut self, ids: Vec<RowId>) {
        self.settled.extend(ids.into_iter().filter(|&id| self.table.covers(id)));
    }

    pub fn set<'r>(
        &mut self,
        rows: impl Iterator<Item = (RowId, StoredRow<'r>)>,
        keep_in: Option<Layer>,
    ) -> u64 {
        let chosen = rows
            .filter(|&(id, _)| self.table.covers(id) && !self.settled.contains(&id))
            .inspect(|(id, _)| _ = self.removed.remove(id));
        apply(self.rows, chosen.map(|(id, row)| (id, Some(row))), keep_in) * self.table.shape.row_bytes()
    }

    pub fn set_part(&mut self, part: &Part, keep_in: Option<Layer>) -> u64 {
        self.set(part.ids().zip((0..).map(|number| part.row(number))), keep_in)
    }

    pub fn finish(&mut self, keep_in: Option<Layer>) -> u64 {
        planted!(Bug::ReaderKeepsRemovedRows, return 0);
        apply(self.rows, self.removed.drain().map(|id| (id, None)), keep_in) * self.table.shape.row_bytes()
    }
}

fn apply<'r>(
    rows: &Turns<Rows>,
    mut changes: impl Iterator<Item = (RowId, Option<StoredRow<'r>>)>,
    keep_in: Option<Layer>,
) -> u64 {
    let (mut turn, mut kept) = (Vec::new(), 0);
    loop {
        turn.splice(.., changes.by_ref().take(ROWS_PER_TURN));
        if turn.is_empty() {
            return kept;
        }
        rows.read().drop_needless(&mut turn);
        if !turn.is_empty() {
            kept += rows.write().change(&turn, keep_in);
        }
    }
}
