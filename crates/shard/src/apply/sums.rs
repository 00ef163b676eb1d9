//! Adds up the gradients of a round, row by row and for all tables at once, in the order in which they are given.
//!
//! The [`Mentions`] are counted first, so that it is known which of each row's is its last. The floats are then
//! [decoded](Sums::add_up) once. Every mention takes the same instructions: it adds its floats to a sum so far, which
//! for a row's first is all zeros, and stores the result, which for a row's last goes to the queue of whole sums. Those
//! are handed on a few dozen at a time, while they are in the processor's first cache.

use std::cell::{Cell, RefCell};
use std::hint::select_unpredictable;
use std::ops::Range;

use embank_rows::{
    AlignedFloats, KeptGradient, MAX_PUSHED_GRADIENT, ROWS_AT_ONCE, RowId, TableId, add_within, prefetch,
    prefetch_at, room, vectorised_row,
};
use embank_wire::{Push, UpdateReader};

use crate::apply::mentions::{Mentions, NO_FLOATS, SummedRow};
use crate::table::RowBatch;

/// Buffers beyond this size are given back once rounds have stopped needing them.
const KEPT_BYTES: usize = 4 << 20;
/// How many mentions ahead a sum is prefetched, and how much of it.
const SUMS_AHEAD: usize = 8;
const PREFETCHED_FLOATS: usize = 128;
/// The same for what is known of its row.
const ROWS_AHEAD: usize = 16;
/// Fewer wide rows wait in the queue, so that it stays in the processor's first cache.
const QUEUED_FLOATS: usize = 4096;

const MAX_SPARE: usize = 8;

thread_local! {
    /// Every round is peeked at, and for a small one new buffers would cost more than its rows.
    static SPARE: RefCell<Vec<Sums>> = RefCell::default();
}

#[derive(Default)]
pub(crate) struct Sums {
    pub mentions: Mentions,
    /// What is to be done with the next few mentions, and the rows that they finish.
    terms: Vec<Term>,
    finishing: Vec<SummedRow>,
    adder: Adder,
    /// The most that a round has needed since [`Self::trim`].
    peak_bytes: usize,
}

/// One mention's floats.
#[derive(Clone, Copy, Default)]
struct Term {
    /// Its number in its block.
    gradient: u32,
    is_first: bool,
    is_last: bool,
    /// Where its row's sum begins, unless it is both.
    start: usize,
}

#[derive(Default)]
struct Adder {
    /// The sums, and then room for more. It is never cleared, since a row's first term overwrites its part.
    sums: AlignedFloats,
    floats_used: usize,
    /// Negative zeros, which leave the bits of whatever is added to them.
    zeros: AlignedFloats,
    /// Whole sums of one width.
    queue: AlignedFloats,
    queued: usize,
    scratch: Vec<f32>,
}

/// Takes each row's sum once that is whole.
pub(crate) trait Finisher {
    /// These `rows` come next, in this order.
    fn expect(&mut self, rows: &[SummedRow]);

    /// The next of those, at most [`ROWS_AT_ONCE`], each with a gradient of `dim` floats.
    fn finish(&mut self, rows: &[SummedRow], gradients: &[f32], dim: usize);
}

impl Sums {
    pub fn new(hash_seed: u64) -> Self {
        Self::default().with_seed(hash_seed)
    }

    /// Decodes the `pushes` that have been counted, and shows the `finisher` the sum of each row. Nothing is kept.
    pub fn add_up(&mut self, pushes: &[&Push], finisher: &mut dyn Finisher) {
        self.decode(pushes, Some(finisher));
        self.peak_bytes = self.peak_bytes.max(bytes_for(self.adder.floats_used, self.mentions.row_count));
        self.clear();
    }

    /// Empty ones, in the buffers of some that were [given back](Self::give_back) on this thread if there are any.
    pub fn borrow(hash_seed: u64) -> Self {
        SPARE.with_borrow_mut(Vec::pop).unwrap_or_default().with_seed(hash_seed)
    }

    pub fn give_back(mut self) {
        if self.bytes() <= KEPT_BYTES / MAX_SPARE {
            self.clear();
            _ = SPARE.try_with(|spare| {
                let mut spare = spare.borrow_mut();
                spare.truncate(MAX_SPARE - 1);
                spare.push(self);
            });
        }
    }

    /// Decodes the `push` that has just been counted, and keeps the sums for [`Self::find`] and for further pushes.
    pub fn add_and_keep(&mut self, push: &Push) {
        self.decode(&[push], None);
    }

    /// Gives large buffers back, unless a round has needed them since the last call.
    pub fn trim(&mut self) {
        let needed_bytes = std::mem::take(&mut self.peak_bytes);
        if self.bytes() > KEPT_BYTES.max(4 * needed_bytes) {
            *self = Self::new(self.mentions.hash_seed);
        }
    }

    /// The number, the counts and the kept sum of a row of `dim` floats.
    #[inline]
    pub fn find(&self, table: TableId, id: RowId, dim: usize) -> Option<(usize, &SummedRow, &[f32])> {
        let number = self.mentions.find(table, id)?;
        let row = &self.mentions.rows[number];
        Some((number, row, &self.adder.sums.all()[row.start..][..dim]))
    }

    fn with_seed(mut self, hash_seed: u64) -> Self {
        self.mentions.hash_seed = hash_seed;
        self
    }

    fn clear(&mut self) {
        self.mentions.clear();
        self.adder.floats_used = 0;
    }

    fn bytes(&self) -> usize {
        let Adder { sums, zeros, queue, .. } = &self.adder;
        bytes_for(sums.all().len() + zeros.all().len() + queue.all().len(), self.mentions.rows.capacity())
    }

    /// With no `finisher`, all sums are kept.
    fn decode(&mut self, pushes: &[&Push], mut finisher: Option<&mut dyn Finisher>) {
        // These are the mentions that have `terms`, the rows of `finishing` that are not handed on yet, and their width.
        let (mut planned, mut finished, mut queued_dim) = (0..0, 0, 0);
        let (mut next, mut admitted) = (0, 0);
        for (number, block) in pushes.iter().flat_map(|push| push.rows.blocks()).enumerate() {
            let (dim, end, mut reader) = (block.shape.dim, self.mentions.block_ends[number], block.reader());
            while next < end {
                if next == planned.end || dim != queued_dim || self.adder.queued == most_queued(dim) {
                    finished += self.hand_on(finished, queued_dim, &mut finisher);
                    queued_dim = dim;
                }
                if next == planned.end {
                    (planned, finished) = (next..self.mentions.all.len().min(next + RowBatch::BEST_IDS), 0);
                    let count = self.plan(planned.clone(), finisher.is_some());
                    finisher.iter_mut().for_each(|it| it.expect(&self.finishing[..count]));
                }
                // A mention that admits its row is added by itself.
                let (kept, stop) = match self.mentions.admissions.get(admitted) {
                    Some(&(mention, kept)) if mention == next => (Some(kept), next + 1),
                    Some(&(mention, _)) => (None, mention),
                    None => (None, end),
                };
                admitted += usize::from(kept.is_some());
                let terms = &self.terms[next - planned.start..planned.len()];
                next += self.adder.add(&mut reader, dim, terms, stop.min(end).min(planned.end) - next, kept);
            }
        }
        self.hand_on(finished, queued_dim, &mut finisher);
        self.mentions.all.clear();
        self.mentions.block_ends.clear();
        self.mentions.admissions.clear();
    }

    /// Works out the terms of the mentions with these `numbers`, and returns how many rows they finish.
    #[inline(never)]
    fn plan(&mut self, numbers: Range<usize>, finishes: bool) -> usize {
        let Mentions { all, rows, tables, .. } = &mut self.mentions;
        let (terms, finishing) =
            (room(&mut self.terms, numbers.len()), room(&mut self.finishing, numbers.len()));
        let (mut count, mut used) = (0, self.adder.floats_used);
        for ((term, mention), number) in terms.iter_mut().zip(&all[numbers.clone()]).zip(numbers) {
            prefetch(std::slice::from_ref(&rows[all[(number + ROWS_AHEAD).min(all.len() - 1)].row as usize]));
            let row = &mut rows[mention.row as usize];
            let (is_first, is_last) =
                (row.start == NO_FLOATS, finishes & (row.last_mention as usize == number));
            finishing[count] = *row;
            row.start = select_unpredictable(is_first, used, row.start);
            *term = Term { gradient: mention.gradient, is_first, is_last, start: row.start };
            used += select_unpredictable(is_first & !is_last, tables[row.table as usize].dim, 0);
            count += usize::from(is_last);
        }
        self.adder.floats_used = used;
        count
    }

    /// Empties the queue, whose sums are those of `finishing` from the `first` on. Returns how many there were.
    fn hand_on(&mut self, first: usize, dim: usize, finisher: &mut Option<&mut dyn Finisher>) -> usize {
        let count = std::mem::take(&mut self.adder.queued);
        if let Some(finisher) = finisher.as_mut().filter(|_| count > 0) {
            finisher.finish(&self.finishing[first..][..count], &self.adder.queue.all()[..count * dim], dim);
        }
        count
    }
}

impl Adder {
    /// Adds the first `count` of these `terms`, or fewer if the queue fills, and returns how many. Each gets what was
    /// `kept` of its row's earlier gradients.
    #[inline(never)]
    fn add(
        &mut self,
        reader: &mut UpdateReader<'_>,
        dim: usize,
        terms: &[Term],
        count: usize,
        kept: Option<KeptGradient>,
    ) -> usize {
        if self.zeros.all().len() < dim {
            self.zeros.first(dim.next_multiple_of(16)).fill(-0.0);
        }
        vectorised_row!(dim, |dim| {
            let [sums, queue, zeros] = [
                cells(self.sums.first(self.floats_used + dim)),
                cells(self.queue.first(most_queued(dim) * dim)),
                cells(self.zeros.first(dim)),
            ];
            let (scratch, mut queued, mut added) = (room(&mut self.scratch, dim), self.queued, 0);
            while added < count && queued < most_queued(dim) {
                let later = terms[(added + SUMS_AHEAD).min(terms.len() - 1)].start;
                prefetch_at(
                    sums.as_ptr().wrapping_add(later).cast(),
                    dim.min(PREFETCHED_FLOATS) * size_of::<f32>(),
                );
                let Term { gradient, is_first, is_last, start } = terms[added];
                let floats = match kept {
                    None => reader.gradient(gradient, scratch),
                    Some(kept) => with_kept(reader, gradient, kept, scratch),
                };
                let sum = &sums[start..][..dim];
                let from = select_unpredictable(is_first, zeros, sum);
                let to = select_unpredictable(is_last, &queue[queued * dim..][..dim], sum);
                // The optimizers cannot overflow a row as long as no gradient is larger than one push may be.
                add_within(to, from, &floats[..dim], MAX_PUSHED_GRADIENT);
                (queued, added) = (queued + usize::from(is_last), added + 1);
            }
            self.queued = queued;
            added
        })
    }
}

#[cold]
fn with_kept<'a>(
    reader: &mut UpdateReader<'_>,
    gradient: u32,
    kept: KeptGradient,
    scratch: &'a mut [f32],
) -> &'a [f32] {
    let floats = reader.gradient(gradient, scratch).to_vec();
    scratch.copy_from_slice(&floats);
    kept.add_to(scratch);
    scratch
}

#[inline(always)]
fn cells(floats: &mut [f32]) -> &[Cell<f32>] {
    Cell::from_mut(floats).as_slice_of_cells()
}

#[inline(always)]
fn most_queued(dim: usize) -> usize {
    (QUEUED_FLOATS / dim).clamp(1, ROWS_AT_ONCE)
}

/// About what so many `floats` and `rows` take.
fn bytes_for(floats: usize, rows: usize) -> usize {
    floats * size_of::<f32>() + Mentions::bytes_for(rows)
}
