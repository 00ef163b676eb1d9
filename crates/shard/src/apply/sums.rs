//! Adds up the gradients of a round, row by row and for all tables at once, in the order in which they are given.
//!
//! The ids are [counted](Sums::count) first, so that it is known which mention of each row is its last. The floats are then
//! [decoded](Sums::add_up) once, and each sum is handed on as soon as it is whole. Most rows come from one host, and go
//! straight from the decoder to the optimizer.

use embank_rows::{
    KeptGradient, MAX_PUSHED_GRADIENT, RowId, TableId, Uses, accumulate_within, mean_rate, mix,
};
use embank_wire::{Contents, Push, PushedRow, UpdateAt, Verdict};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::tables::{Tables, hash_of};
use crate::writers::authors::EntryWrites;

/// Buffers beyond this size are given back once rounds have stopped needing them.
const KEPT_BYTES: usize = 4 << 20;
const NO_FLOATS: usize = usize::MAX;

#[derive(Default)]
pub(crate) struct Sums {
    /// It changes no result, and keeps anybody from choosing ids that collide.
    hash_seed: u64,
    tables: Vec<SummedTable>,
    table_numbers: HashTable<(TableId, u32)>,
    /// The distinct rows, in order of first mention.
    rows: Vec<SummedRow>,
    row_numbers: HashTable<u32>,
    /// Those that have been counted and not yet added up, each with the number of its row.
    mentions: Vec<(UpdateAt, u32)>,
    /// How many of those there were after each block.
    block_ends: Vec<usize>,
    /// The mentions that admit their row, by number.
    admissions: Vec<(usize, KeptGradient)>,
    /// The sums, and then room for more. It is never cleared, since a row's first term overwrites its part.
    floats: Vec<f32>,
    floats_used: usize,
    scratch: Vec<f32>,
    /// The most that a round has needed since [`Self::trim`].
    peak_bytes: usize,
}

/// What a round brings one table.
pub(crate) struct SummedTable {
    pub id: TableId,
    /// Among the shard's tables, when it was first counted.
    pub place: usize,
    /// Of its admitted rows.
    pub updates: u64,
    pub writes: EntryWrites,
}

struct SummedRow {
    id: RowId,
    /// The number of its table among the round's.
    table: u32,
    occurrences: u32,
    uses: Uses,
    /// The mean rate of the updates that named one, and their count.
    rate: (f32, u32),
    last_mention: usize,
    /// Where its sum begins.
    start: usize,
}

/// What a round brings one row.
#[derive(Clone, Copy)]
pub(crate) struct RowSum<'a> {
    pub id: RowId,
    /// Its table's place in [`Sums::tables`].
    pub table: usize,
    pub occurrences: u32,
    pub uses: Uses,
    /// The mean of the rates that its gradients were made with, if the hosts said.
    pub rate: Option<f32>,
    pub gradient: &'a [f32],
}

impl Sums {
    pub fn new(hash_seed: u64) -> Self {
        Self { hash_seed, ..Self::default() }
    }

    /// Counts the admitted rows of a `push` that has passed its check, as far as they are of one of these `tables`.
    pub fn count(&mut self, tables: &Tables, push: &Push, entry_name: u64) {
        let (hash_seed, rows, summed) = (self.hash_seed, &self.rows, &self.tables);
        self.row_numbers.reserve(push.rows.count(), |&number| rows[number as usize].hash(hash_seed, summed));
        let (mut verdicts, name) = (push.rows.verdicts(), EntryWrites::name(entry_name, push.author));
        for block in push.rows.blocks() {
            let (has_own_rates, mut last_table) = (block.contents == Contents::OwnRates, None);
            for ((pushed, at), verdict) in block.iter().zip(&mut verdicts) {
                let table = match last_table {
                    Some((id, number)) if id == at.table() => number,
                    _ => {
                        let number = self.number_of(tables, at.table());
                        number.inspect(|&it| self.tables[it as usize].writes.add(push.author, name));
                        last_table.insert((at.table(), number)).1
                    }
                };
                match (table, verdict) {
                    (None, _) | (_, Verdict::Count(_)) => {}
                    (Some(table), Verdict::Apply) => self.mention(table, pushed, at, has_own_rates),
                    (Some(table), Verdict::Admit(kept)) => {
                        self.admissions.push((self.mentions.len(), kept));
                        self.mention(table, pushed, at, has_own_rates);
                    }
                }
            }
            self.block_ends.push(self.mentions.len());
        }
    }

    /// The tables that the pushes have rows of, admitted or not.
    pub fn tables(&self) -> &[SummedTable] {
        &self.tables
    }

    /// The rows in the order in which [`Self::add_up`] finishes them, each with its table's place in [`Self::tables`].
    pub fn finishing_order(&self) -> impl Iterator<Item = (usize, RowId)> {
        let rows = self.mentions.iter().map(|&(_, number)| &self.rows[number as usize]).enumerate();
        rows.filter(|(mention, row)| row.last_mention == *mention)
            .map(|(_, row)| (row.table as usize, row.id))
    }

    /// Decodes the `pushes` that have been counted, and shows `finish` the sum of each row. Nothing is kept.
    #[inline]
    pub fn add_up(&mut self, pushes: &[&Push], finish: impl FnMut(RowSum<'_>)) {
        self.decode::<false>(pushes, finish);
        self.peak_bytes = self.peak_bytes.max(self.bytes_for(self.floats_used, self.rows.len()));
        self.tables.clear();
        self.table_numbers.clear();
        self.rows.clear();
        self.row_numbers.clear();
        self.floats_used = 0;
    }

    /// Decodes the `push` that has just been counted, and keeps the sums for [`Self::find`] and for further pushes.
    pub fn add_and_keep(&mut self, push: &Push) {
        self.decode::<true>(&[push], |_| {});
    }

    /// Gives large buffers back, unless a round has needed them since the last call.
    pub fn trim(&mut self) {
        let needed_bytes = std::mem::take(&mut self.peak_bytes);
        if self.bytes_for(self.floats.len(), self.rows.capacity()) > KEPT_BYTES.max(4 * needed_bytes) {
            *self = Self::new(self.hash_seed);
        }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn has_table(&self, id: TableId) -> bool {
        self.table_numbers.find(hash_of(id), |it| it.0 == id).is_some()
    }

    /// The kept sum of a row of `dim` floats, and that row's number.
    #[inline]
    pub fn find(&self, table: TableId, id: RowId, dim: usize) -> Option<(usize, RowSum<'_>)> {
        let is_it = |row: &SummedRow| row.id == id && self.tables[row.table as usize].id == table;
        let hash = hash_of_row(self.hash_seed, table, id);
        let number = *self.row_numbers.find(hash, |&number| is_it(&self.rows[number as usize]))? as usize;
        let row = &self.rows[number];
        Some((number, row.with(&self.floats[row.start..][..dim])))
    }

    #[inline]
    fn number_of(&mut self, tables: &Tables, id: TableId) -> Option<u32> {
        if let Some(&(_, number)) = self.table_numbers.find(hash_of(id), |it| it.0 == id) {
            return Some(number);
        }
        let (place, number) = (tables.place(id)?, self.tables.len() as u32);
        self.tables.push(SummedTable { id, place, updates: 0, writes: EntryWrites::default() });
        self.table_numbers.insert_unique(hash_of(id), (id, number), |it| hash_of(it.0));
        Some(number)
    }

    #[inline(always)]
    fn mention(&mut self, table: u32, pushed: PushedRow, at: UpdateAt, has_own_rate: bool) {
        let Self { hash_seed, tables, rows, .. } = self;
        let PushedRow { id, updates, occurrences } = pushed;
        tables[table as usize].updates += u64::from(updates);
        let (rate, last_mention) = ((at.lr(), if has_own_rate { updates } else { 0 }), self.mentions.len());
        let is_it = |&number: &u32| rows[number as usize].id == id && rows[number as usize].table == table;
        let rehash = |&number: &u32| rows[number as usize].hash(*hash_seed, tables);
        let number = match self.row_numbers.entry(hash_of_row(*hash_seed, at.table(), id), is_it, rehash) {
            Entry::Vacant(entry) => {
                let (number, uses) = (*entry.insert(rows.len() as u32).get(), at.uses());
                rows.push(SummedRow { id, table, occurrences, uses, rate, last_mention, start: NO_FLOATS });
                number
            }
            Entry::Occupied(entry) => {
                let row = &mut rows[*entry.get() as usize];
                row.occurrences = row.occurrences.saturating_add(occurrences);
                row.uses |= at.uses();
                row.rate = (mean_rate(row.rate, rate), row.rate.1.saturating_add(rate.1));
                row.last_mention = last_mention;
                *entry.get()
            }
        };
        self.mentions.push((at, number));
    }

    #[inline(always)]
    fn decode<const KEEPS: bool>(&mut self, pushes: &[&Push], mut finish: impl FnMut(RowSum<'_>)) {
        let Self { rows, floats, floats_used, scratch, .. } = self;
        let (mut admissions, mut start) = (self.admissions.drain(..).peekable(), 0);
        for (block, end) in pushes.iter().flat_map(|push| push.rows.blocks()).zip(self.block_ends.drain(..)) {
            let (dim, mut reader) = (block.shape.dim, block.reader());
            scratch.resize(scratch.len().max(dim), 0.0);
            let scratch = &mut scratch[..dim];
            for mention in std::mem::replace(&mut start, end)..end {
                let (at, number) = self.mentions[mention];
                let term = match admissions.next_if(|it| it.0 == mention) {
                    None => reader.gradient(at, scratch),
                    Some((_, kept)) => {
                        reader.decode_gradient(at, scratch);
                        kept.add_to(scratch);
                        &*scratch
                    }
                };
                let row = &mut rows[number as usize];
                let is_whole = !KEEPS && row.last_mention == mention;
                let sum = if row.start != NO_FLOATS {
                    // The optimizers cannot overflow a row as long as no gradient is larger than one push may be.
                    accumulate_within(&mut floats[row.start..][..dim], term, MAX_PUSHED_GRADIENT);
                    &floats[row.start..][..dim]
                } else if is_whole {
                    term
                } else {
                    (row.start, *floats_used) = (*floats_used, *floats_used + dim);
                    floats.resize(floats.len().max(*floats_used), 0.0);
                    floats[row.start..][..dim].copy_from_slice(term);
                    continue;
                };
                if is_whole {
                    finish(row.with(sum));
                }
            }
        }
        self.mentions.clear();
    }

    /// About what so many `floats` and `rows` take.
    fn bytes_for(&self, floats: usize, rows: usize) -> usize {
        floats * size_of::<f32>() + rows * (size_of::<SummedRow>() + size_of::<(UpdateAt, u32)>())
    }
}

impl SummedRow {
    #[inline]
    fn hash(&self, seed: u64, tables: &[SummedTable]) -> u64 {
        hash_of_row(seed, tables[self.table as usize].id, self.id)
    }

    #[inline]
    fn with<'a>(&self, gradient: &'a [f32]) -> RowSum<'a> {
        let Self { id, table, occurrences, uses, rate: (rate, updates), .. } = *self;
        RowSum { id, table: table as usize, occurrences, uses, rate: (updates > 0).then_some(rate), gradient }
    }
}

#[inline]
pub(crate) fn hash_of_row(seed: u64, table: TableId, id: RowId) -> u64 {
    mix((id.0 ^ seed).wrapping_add(hash_of(table)))
}
