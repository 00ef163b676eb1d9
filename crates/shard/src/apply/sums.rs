//! Adds up the gradients of a round, row by row and for all tables at once, in the order in which they are given.
//!
//! The ids are [counted](Sums::count) first, so that it is known which mention of each row is its last. The floats are then
//! [decoded](Sums::add_up) once, and each sum is handed on as soon as it is whole. Most rows come from one host, and go
//! straight from the decoder to the optimizer.

use std::cell::RefCell;
use std::hint::select_unpredictable;

use embank_rows::{
    KeptGradient, MAX_PUSHED_GRADIENT, RowId, TableId, Uses, accumulate_within, mean_rate, mix, prefetch,
    prefetch_at,
};
use embank_wire::{Contents, Push, PushedRow, UpdateAt, Verdict};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::table::RowBatch;
use crate::tables::{Tables, hash_of};
use crate::writers::authors::EntryWrites;

/// Buffers beyond this size are given back once rounds have stopped needing them.
const KEPT_BYTES: usize = 4 << 20;
/// How many mentions ahead a sum is prefetched, and how much of it.
const SUMS_AHEAD: usize = 8;
const PREFETCHED_FLOATS: usize = 128;
const NO_FLOATS: usize = usize::MAX;

const MAX_SPARE: usize = 8;

thread_local! {
    /// Every round is peeked at, and for a small one new buffers would cost more than its rows.
    static SPARE: RefCell<Vec<Sums>> = RefCell::default();
}

#[derive(Default)]
pub(crate) struct Sums {
    /// It changes no result, and keeps anybody from choosing ids that collide.
    hash_seed: u64,
    tables: Vec<SummedTable>,
    table_numbers: HashTable<(TableId, u32)>,
    /// The distinct rows, in order of first mention.
    rows: Vec<SummedRow>,
    row_numbers: HashTable<u32>,
    /// Those that have been counted and not yet added up.
    mentions: Vec<Mention>,
    /// The rows that the next few mentions finish.
    finishing: Vec<(usize, RowId)>,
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

#[derive(Clone, Copy)]
struct Mention {
    /// Its number in its block.
    gradient: u32,
    row: u32,
}

/// Takes each row's sum once that is whole.
pub(crate) trait Finisher {
    /// These `rows` come next, in this order. Each has its table's place in [`Sums::tables`].
    fn expect(&mut self, rows: &[(usize, RowId)]);
    fn finish(&mut self, sum: RowSum<'_>);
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

    /// Decodes the `pushes` that have been counted, and shows the `finisher` the sum of each row. Nothing is kept.
    #[inline]
    pub fn add_up(&mut self, pushes: &[&Push], finisher: &mut impl Finisher) {
        self.decode(pushes, Some(finisher));
        self.peak_bytes = self.peak_bytes.max(self.bytes_for(self.floats_used, self.rows.len()));
        self.clear();
    }

    /// Empty ones, in the buffers of some that were [given back](Self::give_back) on this thread if there are any.
    pub fn borrow(hash_seed: u64) -> Self {
        Self { hash_seed, ..SPARE.with_borrow_mut(Vec::pop).unwrap_or_default() }
    }

    pub fn give_back(mut self) {
        if self.bytes_for(self.floats.len(), self.rows.capacity()) <= KEPT_BYTES / MAX_SPARE {
            self.clear();
            _ = SPARE.try_with(|spare| {
                let mut spare = spare.borrow_mut();
                spare.truncate(MAX_SPARE - 1);
                spare.push(self);
            });
        }
    }

    fn clear(&mut self) {
        self.tables.clear();
        self.table_numbers.clear();
        self.rows.clear();
        self.row_numbers.clear();
        self.floats_used = 0;
    }

    /// Decodes the `push` that has just been counted, and keeps the sums for [`Self::find`] and for further pushes.
    pub fn add_and_keep(&mut self, push: &Push) {
        self.decode(&[push], None::<&mut dyn Finisher>);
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
            for (pushed, at) in block.iter() {
                let table = match last_table {
                    Some((id, number)) if id == at.table() => number,
                    _ => {
                        let number = self.number_of(tables, at.table());
                        number.inspect(|&it| self.tables[it as usize].writes.add(push.author, name));
                        last_table.insert((at.table(), number)).1
                    }
                };
                match (table, verdicts.next().expect("they have no end")) {
                    (None, _) | (_, Verdict::Count(_)) => continue,
                    (_, Verdict::Admit(kept)) => self.admissions.push((self.mentions.len(), kept)),
                    (_, Verdict::Apply) => {}
                }
                table.inspect(|&table| self.mention(table, pushed, at, has_own_rates));
            }
            self.block_ends.push(self.mentions.len());
        }
    }

    #[inline]
    fn number_of(&mut self, tables: &Tables, id: TableId) -> Option<u32> {
        if let Some(&(_, number)) = self.table_numbers.find(hash_of(id), |it| it.0 == id) {
            return Some(number);
        }
        let (place, number) = (tables.place(id)?, self.tables.len() as u32);
        prefetch(std::slice::from_ref(tables.at(place)));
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
        self.mentions.push(Mention { gradient: at.number(), row: number });
    }

    /// With no `finisher`, all sums are kept.
    #[inline(always)]
    fn decode(&mut self, pushes: &[&Push], mut finisher: Option<&mut (impl Finisher + ?Sized)>) {
        let Self { rows, floats, floats_used, scratch, finishing, .. } = self;
        let (mut admissions, mut admitted, mut start) = (self.admissions.drain(..).peekable(), Vec::new(), 0);
        for (block, end) in pushes.iter().flat_map(|push| push.rows.blocks()).zip(self.block_ends.drain(..)) {
            let (dim, mut reader) = (block.shape.dim, block.reader());
            scratch.resize(scratch.len().max(dim), 0.0);
            let scratch = &mut scratch[..dim];
            for mention in std::mem::replace(&mut start, end)..end {
                if let Some(finisher) =
                    finisher.as_mut().filter(|_| mention.is_multiple_of(RowBatch::BEST_IDS))
                {
                    finisher.expect(finished_by(&self.mentions, mention, rows, finishing));
                }
                if let Some(later) = self.mentions.get(mention + SUMS_AHEAD) {
                    let start = rows[later.row as usize].start;
                    let start = select_unpredictable(start == NO_FLOATS, *floats_used, start);
                    prefetch_at(
                        floats.as_ptr().wrapping_add(start).cast(),
                        dim.min(PREFETCHED_FLOATS) * size_of::<f32>(),
                    );
                }
                let Mention { gradient, row } = self.mentions[mention];
                let term = match admissions.next_if(|it| it.0 == mention) {
                    None => reader.gradient(gradient, scratch),
                    Some((_, kept)) => {
                        reader.gradient(gradient, scratch).clone_into(&mut admitted);
                        kept.add_to(&mut admitted);
                        &admitted
                    }
                };
                let row = &mut rows[row as usize];
                let finisher = finisher.as_mut().filter(|_| row.last_mention == mention);
                let sum = if row.start != NO_FLOATS {
                    // The optimizers cannot overflow a row as long as no gradient is larger than one push may be.
                    accumulate_within(&mut floats[row.start..][..dim], term, MAX_PUSHED_GRADIENT);
                    &floats[row.start..][..dim]
                } else if finisher.is_some() {
                    term
                } else {
                    (row.start, *floats_used) = (*floats_used, *floats_used + dim);
                    floats.resize(floats.len().max(*floats_used), 0.0);
                    floats[row.start..][..dim].copy_from_slice(term);
                    continue;
                };
                if let Some(finisher) = finisher {
                    finisher.finish(row.with(sum));
                }
            }
        }
        self.mentions.clear();
    }

    /// About what so many `floats` and `rows` take.
    fn bytes_for(&self, floats: usize, rows: usize) -> usize {
        floats * size_of::<f32>() + rows * (size_of::<SummedRow>() + size_of::<Mention>())
    }
}

/// The rows that a batch of `mentions` finishes, from the one numbered `first`. Which they are cannot be predicted, so
/// this takes no branch on it.
fn finished_by<'a>(
    mentions: &[Mention],
    first: usize,
    rows: &[SummedRow],
    buffer: &'a mut Vec<(usize, RowId)>,
) -> &'a [(usize, RowId)] {
    let (batch, mut count) = (&mentions[first..mentions.len().min(first + RowBatch::BEST_IDS)], 0);
    buffer.resize(buffer.len().max(batch.len()), Default::default());
    for (mention, number) in batch.iter().zip(first..) {
        let row = &rows[mention.row as usize];
        buffer[count] = (row.table as usize, row.id);
        count += usize::from(row.last_mention == number);
    }
    &buffer[..count]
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
