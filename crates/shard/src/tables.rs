//! A shard's tables, and their total size.
//!
//! Every request asks for the totals, and there may be thousands of tables, so they are not added up each time.
//! Only the tables that were lent out for change are counted again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;

use embank_rows::TableId;
use embank_store::{SpareSlots, drop_in_background};

use hashbrown::HashTable;

use crate::table::{PushStats, ShardTable};

/// The size of one table, or of several together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Footprint {
    pub memory_bytes: u64,
    /// What the rows take in blocks.
    pub rows_bytes: u64,
    /// The same, of the rows that have a copy in any extent.
    pub saved_bytes: u64,
    /// The same, of the rows that are new or have changed since.
    pub unsaved_bytes: u64,
    /// The same, of the cold rows and of those that could become so.
    pub cold_bytes: u64,
    pub movable_bytes: u64,
    pub cold_rows: u64,
    /// The memory of the free slots.
    pub free_bytes: u64,
    /// The `rows_bytes` of each [`RestoreRole`].
    pub twin_bytes: u64,
    pub replaced_bytes: u64,
}

/// A table's part in a restore that is under way.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RestoreRole {
    Twin,
    Replaced,
}

impl Footprint {
    fn of(table: &ShardTable) -> Self {
        let (rows, cold_rows, row_bytes) = (table.row_count(), table.count_cold(), table.row_bytes());
        let bytes = |rows: u32| u64::from(rows) * row_bytes;
        let bytes_as = |role| if table.in_restore == Some(role) { bytes(rows) } else { 0 };
        Self {
            memory_bytes: table.bytes(),
            rows_bytes: bytes(rows),
            saved_bytes: bytes(table.count_saved()),
            unsaved_bytes: bytes(table.count_unsaved()),
            cold_bytes: bytes(cold_rows),
            movable_bytes: if table.is_movable() { bytes(rows - cold_rows) } else { 0 },
            cold_rows: cold_rows.into(),
            free_bytes: bytes(table.count_free()),
            twin_bytes: bytes_as(RestoreRole::Twin),
            replaced_bytes: bytes_as(RestoreRole::Replaced),
        }
    }

    fn sum<'a>(tables: impl Iterator<Item = &'a ShardTable>) -> Self {
        tables.fold(Self::default(), |sum, table| sum.replace(Self::default(), Self::of(table)))
    }

    /// The total with a `new` part in place of an `old` one.
    fn replace(self, old: Self, new: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes - old.memory_bytes + new.memory_bytes,
            rows_bytes: self.rows_bytes - old.rows_bytes + new.rows_bytes,
            saved_bytes: self.saved_bytes - old.saved_bytes + new.saved_bytes,
            unsaved_bytes: self.unsaved_bytes - old.unsaved_bytes + new.unsaved_bytes,
            cold_bytes: self.cold_bytes - old.cold_bytes + new.cold_bytes,
            movable_bytes: self.movable_bytes - old.movable_bytes + new.movable_bytes,
            cold_rows: self.cold_rows - old.cold_rows + new.cold_rows,
            free_bytes: self.free_bytes - old.free_bytes + new.free_bytes,
            twin_bytes: self.twin_bytes - old.twin_bytes + new.twin_bytes,
            replaced_bytes: self.replaced_bytes - old.replaced_bytes + new.replaced_bytes,
        }
    }
}

/// Reads like a map. Tables that leave it are freed in the background.
#[derive(Default)]
pub(crate) struct Tables {
    /// In order of id. A table's *place* here holds until one is added or dropped.
    tables: Vec<ShardTable>,
    places: HashTable<(TableId, u32)>,
    /// Each table's id, by its [`ShardTable::rows_id`].
    ids_of_rows: BTreeMap<TableId, TableId>,
    /// What each table counts for in the `total`.
    counted: Vec<Footprint>,
    total: Footprint,
    /// The one that may have changed since it was counted.
    lent: Option<usize>,
    /// Those that may have memory to give back.
    sparse: BTreeSet<TableId>,
    /// Those that may have some if memory is short.
    with_free_slots: BTreeSet<TableId>,
}

/// Only coordinators choose the ids that are filed under it.
#[inline(always)]
pub(crate) fn hash_of(id: TableId) -> u64 {
    u64::from(id.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl Tables {
    pub fn footprint(&self) -> Footprint {
        self.lent
            .map_or(self.total, |it| self.total.replace(self.counted[it], Footprint::of(&self.tables[it])))
    }

    #[inline]
    pub fn place(&self, id: TableId) -> Option<usize> {
        self.places.find(hash_of(id), |it| it.0 == id).map(|it| it.1 as usize)
    }

    #[inline]
    pub fn at(&self, place: usize) -> &ShardTable {
        &self.tables[place]
    }

    #[inline]
    pub fn stats_at(&mut self, place: usize) -> &mut PushStats {
        &mut self.tables[place].push_stats
    }

    #[inline]
    pub fn get(&self, id: &TableId) -> Option<&ShardTable> {
        self.place(*id).map(|place| self.at(place))
    }

    /// The table that has this [`ShardTable::rows_id`].
    pub fn id_of_rows(&self, rows_id: TableId) -> Option<TableId> {
        self.ids_of_rows.get(&rows_id).copied()
    }

    pub fn of_rows(&self, rows_id: TableId) -> Option<&ShardTable> {
        self.get(&self.id_of_rows(rows_id)?)
    }

    pub fn of_rows_mut(&mut self, rows_id: TableId) -> Option<&mut ShardTable> {
        self.get_mut(&self.id_of_rows(rows_id)?)
    }

    pub fn contains_key(&self, id: &TableId) -> bool {
        self.place(*id).is_some()
    }

    pub fn values(&self) -> impl Iterator<Item = &ShardTable> {
        self.tables.iter()
    }

    pub fn get_mut(&mut self, id: &TableId) -> Option<&mut ShardTable> {
        self.count_lent();
        self.lent = self.place(*id);
        self.lent.map(|place| &mut self.tables[place])
    }

    /// Lends all tables to `change`, which may change those at these `places`.
    #[inline]
    pub fn change(&mut self, places: &[usize], change: impl FnOnce(&mut [ShardTable])) {
        self.count_lent();
        change(&mut self.tables);
        places.iter().for_each(|&place| self.count(place));
    }

    /// Adds a table whose id is not in use.
    pub fn insert(&mut self, table: ShardTable) {
        self.count_lent();
        let (id, place) = (table.id, self.tables.partition_point(|it| it.id < table.id));
        assert!(!self.contains_key(&id), "table {id} is new");
        if place < self.tables.len() {
            self.places.iter_mut().filter(|it| it.0 > id).for_each(|it| it.1 += 1);
        }
        self.places.insert_unique(hash_of(id), (id, place as u32), |it| hash_of(it.0));
        self.ids_of_rows.insert(table.rows_id, id);
        self.tables.insert(place, table);
        self.counted.insert(place, Footprint::default());
        self.count(place);
    }

    /// Gives each table the id that `new_id` has for its present one, or drops it.
    pub fn renumber(&mut self, new_id: impl Fn(TableId) -> Option<TableId>) {
        let is_dropped = |table: &mut ShardTable| new_id(table.id).map(|id| table.id = id).is_none();
        let dropped = Vec::from_iter(self.tables.extract_if(.., is_dropped));
        self.tables.sort_by_key(|table| table.id);
        self.ids_of_rows = self.tables.iter().map(|table| (table.rows_id, table.id)).collect();
        for ids in [&mut self.sparse, &mut self.with_free_slots] {
            *ids = ids.iter().copied().filter_map(&new_id).collect();
        }
        self.places.clear();
        for (table, place) in self.tables.iter().zip(0..) {
            self.places.insert_unique(hash_of(table.id), (table.id, place), |it| hash_of(it.0));
        }
        self.counted = self.tables.iter().map(Footprint::of).collect();
        (self.lent, self.total) = (None, Footprint::sum(self.values()));
        let bytes = Footprint::sum(dropped.iter()).memory_bytes;
        drop_in_background(dropped, bytes);
    }

    /// Notes that a table has lost rows.
    pub fn note_removal(&mut self, id: TableId) {
        self.sparse.insert(id);
        self.with_free_slots.insert(id);
    }

    /// Gives back a little of the memory of removed rows. Returns whether there may be more to give at once.
    pub fn shrink(&mut self, spare: SpareSlots) -> bool {
        let Some(&id) = self.shrinkable(spare).first() else { return false };
        match self.get_mut(&id).filter(|table| table.is_sparse(spare)) {
            Some(table) => {
                table.shrink(spare);
                true
            }
            None => self.shrinkable(spare).remove(&id),
        }
    }

    fn shrinkable(&mut self, spare: SpareSlots) -> &mut BTreeSet<TableId> {
        match spare {
            SpareSlots::Usual => &mut self.sparse,
            SpareSlots::None => &mut self.with_free_slots,
        }
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.footprint(), Footprint::sum(self.values()), "the totals are those of the tables");
        assert!(self.values().enumerate().all(|(place, table)| self.place(table.id) == Some(place)));
    }

    fn count_lent(&mut self) {
        self.lent.take().inspect(|&place| self.count(place));
    }

    fn count(&mut self, place: usize) {
        let now = Footprint::of(&self.tables[place]);
        self.total = self.total.replace(std::mem::replace(&mut self.counted[place], now), now);
    }
}

impl Index<&TableId> for Tables {
    type Output = ShardTable;

    fn index(&self, id: &TableId) -> &ShardTable {
        self.get(id).expect("the table exists")
    }
}

impl Drop for Tables {
    fn drop(&mut self) {
        let bytes = self.footprint().memory_bytes;
        drop_in_background(std::mem::take(&mut self.tables), bytes);
    }
}
