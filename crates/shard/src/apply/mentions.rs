//! Finds the distinct rows of a round, for all tables at once, and adds up their counts.
//!
//! Each row of each push is a *mention*. Whether it is its row's first cannot be predicted, and a wrong guess costs the
//! processor more than the rest of the mention does. So mentions are merged by a loop that treats both cases alike.

use std::num::NonZero;

use embank_rows::{KeptGradient, RowId, TableId, Uses, mean_rate, mix, prefetch, prefetch_at, room};
use embank_wire::{Contents, Push, PushedRow, Verdict};
use hashbrown::HashTable;

use crate::tables::{Tables, hash_of};
use crate::writers::authors::EntryWrites;

/// So many mentions are parsed before they are merged, which gives their places in the index time to be loaded.
const PARSED_AT_ONCE: usize = 64;
/// The index has at least so many places for each row, so that few searches take a second step.
const PLACES_A_ROW: usize = 3;
const VACANT: u32 = u32::MAX;
pub(super) const NO_FLOATS: usize = usize::MAX;

#[derive(Default)]
pub(crate) struct Mentions {
    /// The seed changes no result, and keeps anybody from choosing ids that collide.
    pub(super) hash_seed: u64,
    pub(super) tables: Vec<SummedTable>,
    table_numbers: HashTable<(TableId, u32)>,
    /// The distinct rows, in order of first mention, and then room for more.
    pub(super) rows: Vec<SummedRow>,
    pub(super) row_count: usize,
    /// The rows' numbers, in a hash table with linear probing. Its length is 0 or a power of two.
    index: Vec<u32>,
    /// The mentions that have been counted and not yet added up.
    pub(super) all: Vec<Mention>,
    /// How many of those there were after each block.
    pub(super) block_ends: Vec<usize>,
    /// The mentions that admit their row, by number.
    pub(super) admissions: Vec<(usize, KeptGradient)>,
    parsed: Vec<Parsed>,
}

/// What a round brings one table.
pub(crate) struct SummedTable {
    pub id: TableId,
    /// The table's position among the shard's tables, when it was first counted.
    pub place: usize,
    pub dim: usize,
    /// How many updates its admitted rows get.
    pub updates: u64,
    pub writes: EntryWrites,
}

#[derive(Clone, Copy)]
pub(super) struct Mention {
    /// Its number in its block.
    pub gradient: u32,
    pub row: u32,
}

/// What a round brings one row, besides its floats.
#[derive(Clone, Copy, Default)]
pub(crate) struct SummedRow {
    pub id: RowId,
    /// Its table's place in [`Mentions::tables`].
    pub table: u32,
    pub occurrences: u32,
    pub uses: Uses,
    /// The mean rate of the updates that named one, and their count.
    rate: (f32, u32),
    /// Which of the round's [moves](crate::windows::moves::Moves) it has, counted from 1.
    pub own_move: Option<NonZero<u32>>,
    pub(super) last_mention: u32,
    /// Where its sum begins, or [`NO_FLOATS`].
    pub(super) start: usize,
}

/// A mention that has yet to be merged.
#[derive(Clone, Copy)]
struct Parsed {
    id: RowId,
    hash: u64,
    uses: Uses,
    table: u32,
    occurrences: u32,
    rate: (f32, u32),
    gradient: u32,
}

impl Mentions {
    /// Counts the admitted rows of a `push` that has passed its check, as far as they are of one of these `tables`.
    pub fn count(&mut self, tables: &Tables, push: &Push, entry_name: u64) {
        let name = EntryWrites::name(entry_name, push.author);
        if push.rows.has_verdicts() {
            self.count_rows(tables, push, name, push.rows.verdicts());
        } else {
            self.count_rows(tables, push, name, std::iter::repeat(Verdict::Apply));
        }
    }

    /// The tables that the pushes have rows of, admitted or not.
    pub fn tables(&self) -> &[SummedTable] {
        &self.tables
    }

    pub fn has_table(&self, id: TableId) -> bool {
        self.table_numbers.find(hash_of(id), |it| it.0 == id).is_some()
    }

    /// The number of distinct rows.
    pub fn distinct_rows(&self) -> usize {
        self.row_count
    }

    /// The number of a row among the distinct ones.
    #[inline]
    pub(super) fn find(&self, table: TableId, id: RowId) -> Option<usize> {
        let mut place = hash_of_row(self.hash_seed, table, id) as usize;
        loop {
            let number = *self.index.get(place & self.index.len().wrapping_sub(1))? as usize;
            let row = self.rows[..self.row_count].get(number)?;
            if row.id == id && self.tables[row.table as usize].id == table {
                return Some(number);
            }
            place = place.wrapping_add(1);
        }
    }

    pub fn row_mut(&mut self, table: TableId, id: RowId) -> Option<&mut SummedRow> {
        self.find(table, id).map(|number| &mut self.rows[number])
    }

    pub(super) fn clear(&mut self) {
        self.tables.clear();
        self.table_numbers.clear();
        // The next round is probably as large, and would have to clear whatever it does not need.
        self.index.truncate(2 * places_for(std::mem::take(&mut self.row_count) + PARSED_AT_ONCE));
        self.index.fill(VACANT);
    }

    /// About what so many `rows` take.
    pub(super) fn bytes_for(rows: usize) -> usize {
        rows * (size_of::<SummedRow>() + size_of::<Mention>() + PLACES_A_ROW * size_of::<u32>())
    }

    #[inline(always)]
    fn count_rows(
        &mut self,
        tables: &Tables,
        push: &Push,
        name: u64,
        mut verdicts: impl Iterator<Item = Verdict>,
    ) {
        for block in push.rows.blocks() {
            let (has_own_rates, mut last_table) = (block.contents == Contents::OwnRates, None);
            for (PushedRow { id, updates, occurrences }, at) in block.iter() {
                let table = match last_table {
                    Some((id, number)) if id == at.table() => number,
                    _ => {
                        let number = self.number_of(tables, at.table(), block.shape.dim);
                        number.inspect(|&it| self.tables[it as usize].writes.add(push.author, name));
                        last_table.insert((at.table(), number)).1
                    }
                };
                let table = match (table, verdicts.next().expect("they have no end")) {
                    (None, _) | (_, Verdict::Count(_)) => continue,
                    (Some(table), Verdict::Apply) => table,
                    (Some(table), Verdict::Admit(kept)) => {
                        self.admissions.push((self.all.len() + self.parsed.len(), kept));
                        table
                    }
                };
                self.tables[table as usize].updates += u64::from(updates);
                let hash = hash_of_row(self.hash_seed, at.table(), id);
                if let Some(place) = self.index.get(hash as usize & self.index.len().wrapping_sub(1)) {
                    prefetch_at(std::ptr::from_ref(place).cast(), 1);
                }
                let rate = (at.lr(), if has_own_rates { updates } else { 0 });
                let (uses, gradient) = (at.uses(), at.number());
                self.parsed.push(Parsed { id, hash, uses, table, occurrences, rate, gradient });
                if self.parsed.len() == PARSED_AT_ONCE {
                    self.merge();
                }
            }
            self.block_ends.push(self.all.len() + self.parsed.len());
        }
        self.merge();
    }

    #[inline]
    fn number_of(&mut self, tables: &Tables, id: TableId, dim: usize) -> Option<u32> {
        if let Some(&(_, number)) = self.table_numbers.find(hash_of(id), |it| it.0 == id) {
            return Some(number);
        }
        let (place, number) = (tables.place(id)?, self.tables.len() as u32);
        prefetch(std::slice::from_ref(tables.at(place)));
        self.tables.push(SummedTable { id, place, dim, updates: 0, writes: EntryWrites::default() });
        self.table_numbers.insert_unique(hash_of(id), (id, number), |it| hash_of(it.0));
        Some(number)
    }

    /// Adds the parsed mentions to their rows. Before each search, an empty row with the wanted id is put after the
    /// last one, and every vacant place stands for that. So each search finds a row, which is then added to.
    #[inline(never)]
    fn merge(&mut self) {
        let most_rows = self.row_count + self.parsed.len();
        if self.index.len() < places_for(most_rows) {
            self.grow_index(places_for(most_rows));
        }
        let (rows, index, mut count) = (room(&mut self.rows, most_rows), &mut self.index[..], self.row_count);
        let (mask, first) = (index.len() - 1, self.all.len());
        self.all.resize(first + self.parsed.len(), Mention { gradient: 0, row: 0 });
        for (i, (mention, parsed)) in self.all[first..].iter_mut().zip(&self.parsed).enumerate() {
            let Parsed { id, hash, uses, table, occurrences, rate, gradient } = *parsed;
            rows[count] =
                SummedRow { id, table, rate: (rate.0, 0), start: NO_FLOATS, ..SummedRow::default() };
            let mut place = hash as usize & mask;
            let number = loop {
                let number = count.min(index[place] as usize);
                if rows[number].id == id && rows[number].table == table {
                    break number;
                }
                place = (place + 1) & mask;
            };
            let row = &mut rows[number];
            row.occurrences = row.occurrences.saturating_add(occurrences);
            row.uses |= uses;
            let mean = if row.rate.0 == rate.0 { rate.0 } else { mean_rate(row.rate, rate) };
            (row.rate, row.last_mention) = ((mean, row.rate.1.saturating_add(rate.1)), (first + i) as u32);
            (index[place], *mention) = (number as u32, Mention { gradient, row: number as u32 });
            count += usize::from(number == count);
        }
        self.row_count = count;
        self.parsed.clear();
    }

    #[cold]
    fn grow_index(&mut self, places: usize) {
        self.index.clear();
        self.index.resize(places, VACANT);
        for (row, number) in self.rows[..self.row_count].iter().zip(0..) {
            let mut place = hash_of_row(self.hash_seed, self.tables[row.table as usize].id, row.id) as usize;
            while self.index[place & (places - 1)] != VACANT {
                place = place.wrapping_add(1);
            }
            self.index[place & (places - 1)] = number;
        }
    }
}

impl SummedRow {
    /// The mean of the rates that its gradients were made with, if the hosts said.
    #[inline]
    pub fn rate(&self) -> Option<f32> {
        (self.rate.1 > 0).then_some(self.rate.0)
    }
}

fn places_for(rows: usize) -> usize {
    (PLACES_A_ROW * rows).next_power_of_two()
}

#[inline]
pub(crate) fn hash_of_row(seed: u64, table: TableId, id: RowId) -> u64 {
    mix((id.0 ^ seed).wrapping_add(hash_of(table)))
}
