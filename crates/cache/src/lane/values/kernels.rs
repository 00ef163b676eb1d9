//! The loops over rows' floats that need no wire. They take lists of rows, and decide nothing.

use std::hint::select_unpredictable;

use embank_planted::planted;
use embank_rows::{
    TypicalGradient, Uses, Version, mean_rate, mean_square, prefetch_at, sum_scaled_gradients,
};

use super::{Buffer, Buffers, Held};
use crate::ahead::{AHEAD, ahead};
use crate::arena::RowWriter;
use crate::batch::PackRow;
use crate::command::JointStep;
use crate::date::Date;
use crate::lane::common::Common;
use crate::lane::directory::{Directory, Flags};
use crate::lane::joint::{Row, Source};
use crate::lane::shard::Watermark;
use crate::lane::tables::{Known, Tables};

/// A step's gradients for one shard's rows, if there are any.
#[derive(Clone, Copy, Default)]
pub(crate) struct Summands<'a> {
    step: Option<&'a JointStep>,
    sources: &'a [Source],
    /// When they were made.
    pub date: Date,
}

/// A row that holds its gradients. In a job of several hosts it does so until the step in which it is `due`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct HeldRow {
    pub row: Row,
    pub due: u64,
}

impl<'a> Summands<'a> {
    pub fn new(step: &'a JointStep, sources: &'a [Source], date: Date) -> Self {
        Self { step: Some(step), sources, date }
    }

    /// What a table's gradients are like: this step's, or else the last that it had.
    pub fn typical<'b>(&'b self, known: &'b Known) -> &'b TypicalGradient {
        match self.step.zip(known.place_in_step) {
            Some((step, place)) => step.tables[place as usize].typical(),
            None => &known.typical,
        }
    }

    /// Lists the gradients of these `rows`.
    pub fn terms<'r>(
        &self,
        rows: impl ExactSizeIterator<Item = &'r Row> + Clone,
        tables: &Tables,
    ) -> Terms<'a> {
        let Some(step) = self.step else { return Terms::default() };
        // First each row marks where its terms begin. A loop over each row's own would end unforeseeably.
        let (mut starts, mut count) = (Vec::with_capacity(rows.len() + 1), 0);
        let mut marks = vec![(0, 0); rows.clone().map(|row| row.updates as usize).sum::<usize>() + 1];
        for row in rows {
            prefetch_at(self.sources.as_ptr().wrapping_add(row.first as usize).cast(), 1);
            starts.push(count as u32);
            marks[count] = (row.first, tables[row.table].shape.dim as u32);
            count += row.updates as usize;
        }
        starts.push(count as u32);
        let mut place = (0, 0);
        let terms = Vec::from_iter(marks[..count].iter().map(|&mark| {
            place = select_unpredictable(mark.1 > 0, mark, (place.0 + 1, place.1));
            let (source, dim) = (self.sources[place.0 as usize], place.1 as usize);
            let part = &step.parts[source.pack as usize];
            (
                &part.gradients[source.section as usize].get()[source.position as usize * dim..][..dim],
                part.scale,
            )
        }));
        terms
            .iter()
            .take(TERMS_AHEAD)
            .for_each(|(term, _)| prefetch_at(term.as_ptr().cast(), size_of_val(*term)));
        Terms { terms, starts }
    }
}

/// How many gradients ahead of the one that is added they are asked for.
const TERMS_AHEAD: usize = 12;

/// The gradients of a list of rows, row by row and in order of rank, each with its factor.
#[derive(Default)]
pub(crate) struct Terms<'a> {
    terms: Vec<(&'a [f32], f32)>,
    /// Where each row's begin, and where the last one's end.
    starts: Vec<u32>,
}

impl Terms<'_> {
    /// Sets `sum` to what the row with this `number` had `earlier`, plus its gradients.
    #[inline]
    pub fn sum(&self, number: usize, earlier: Option<&[f32]>, sum: &mut [f32]) {
        let own = self.starts.get(number..number + 2).map_or(0..0, |it| it[0] as usize..it[1] as usize);
        planted!(Bug::JointStepDropsGradient, let own = own.start..own.end.min(own.start + 1));
        let term = |i: usize| {
            let (later, _) = self.terms[(i + TERMS_AHEAD).min(self.terms.len() - 1)];
            prefetch_at(later.as_ptr().cast(), size_of_val(later));
            self.terms[i]
        };
        sum_scaled_gradients(sum, earlier, own.map(term));
    }
}

/// Adds the gradients to what these `rows` hold. A solo host also takes the optimizer's step on their copies. The host's
/// `next_step` is the one after that of the gradients.
pub(crate) fn hold<const IS_SOLO: bool>(
    lane: &mut Common,
    watermark: &mut Watermark,
    rows: &[HeldRow],
    summands: Summands<'_>,
    next_step: u64,
) {
    if rows.is_empty() {
        return;
    }
    let Common { tables, directory, copies, held: buffers, reports, .. } = lane;
    let (today, this_step) = (watermark.open_date(summands.date), Uses::NOW.before(next_step));
    let (mut gradient, mut decayed, mut i) = (Vec::new(), Vec::new(), 0);
    let terms = summands.terms(rows.iter().map(|it| &it.row), tables);
    for of_table in rows.chunk_by(|a, b| a.row.table == b.row.table) {
        let known = &tables[of_table[0].row.table];
        let (spec, mut newly_dirty, mut updates) = (known.table.spec(), 0, 0);
        gradient.resize(spec.dim, 0.0);
        for &HeldRow { row, due } in of_table {
            prefetch_floats(directory, copies, buffers, rows, i, |it| &it.row, IS_SOLO.then_some(true));
            terms.sum(i, None, &mut gradient);
            i += 1;
            let entry = &mut directory[row.slot];
            if !entry.held.exists() {
                entry.held = buffers.take(if IS_SOLO { spec.row_floats() } else { spec.dim });
                buffers.get_mut(entry.held).1.date = today;
                newly_dirty += 1;
            }
            let (floats, held) = buffers.get_mut(entry.held);
            // Another thread's call may have been blocked since before the row's first update.
            if watermark.is_backdated && summands.date < watermark.date(held.date) {
                watermark.release(std::mem::replace(&mut held.date, today));
                watermark.hold(today, 1);
            }
            let earlier = (held.mean_rate, held.updates);
            (held.updates, held.due, updates) = (held.updates + row.updates, due, updates + row.updates);
            held.occurrences = held.occurrences.saturating_add(row.occurrences);
            if IS_SOLO {
                let copy = copies.get_mut(entry.copy).0;
                planted!(Bug::OwnGradientTwice if entry.is(Flags::PUSHED), spec.optimizer.step(copy, &gradient, known.lr));
                let gradient = spec.optimizer.decayed(&gradient, copy, Uses::NOW, &mut decayed);
                held.steps.step(&spec.optimizer, copy, floats, gradient, known.lr);
                if entry.least_square() > 0.0 && mean_square(&copy[..spec.dim]) < entry.least_square() {
                    // Lookups that began before this step may still have the copy.
                    entry.expires = entry.expires.min(next_step);
                    entry.flags |= Flags::HAS_SHRUNK;
                }
            } else {
                held.steps.add_gradient(floats, &gradient, 1.0);
                held.uses |= this_step;
                held.mean_rate = mean_rate(earlier, (known.lr, row.updates));
            }
        }
        watermark.hold(today, newly_dirty);
        watermark.held_updates += u64::from(updates);
        reports.counts(known.table.handle).dirty_rows.add(newly_dirty.into());
    }
    watermark.close_date(today);
}

/// A row that a lookup is about to be given.
#[derive(Clone, Copy)]
pub(crate) struct FoundRow {
    /// Which of several writers it is for, and its number there.
    pub writer: u32,
    pub number: u32,
    pub copy: Buffer,
    pub version: Version,
}

/// Copies rows out for the trainers.
pub(crate) fn gather(copies: &Buffers<f32>, found: &[FoundRow], writers: &mut [RowWriter<'_>]) {
    for (i, row) in found.iter().enumerate() {
        for later in ahead(found, i, AHEAD / 2) {
            copies.prefetch(later.copy);
            writers[later.writer as usize].prefetch(later.number as usize);
        }
        writers[row.writer as usize].put(row.number as usize, copies.floats(row.copy), row.version);
    }
}

/// The same for rows that were `found` to be unwritten.
pub(crate) fn write_first_values(tables: &Tables, found: &[FoundRow], writers: &mut [RowWriter<'_>]) {
    for (i, row) in found.iter().enumerate() {
        ahead(found, i, AHEAD / 2).for_each(|it| writers[it.writer as usize].prefetch(it.number as usize));
        let (into, number) = (&mut writers[row.writer as usize], row.number as usize);
        let PackRow { id, table, .. } = into.pack_row(number);
        tables[table].table.spec().init.fill(id, into.row_mut(number));
        into.set_version(number, row.version);
    }
}

/// In a loop over `rows`, at `i`: asks for what a later row holds. Unless `with_copy` is `None`, it also asks for that
/// row's copy, or else just for its note.
#[inline]
pub(crate) fn prefetch_floats<T>(
    directory: &Directory,
    copies: &Buffers<f32>,
    held: &Buffers<Held>,
    rows: &[T],
    i: usize,
    row_of: impl Fn(&T) -> &Row,
    with_copy: Option<bool>,
) {
    for later in directory.look_ahead(rows, i, |it| row_of(it).slot) {
        held.prefetch_note(later.held);
        held.prefetch(later.held);
        match with_copy {
            Some(true) if later.held.exists() || later.is_kept() => copies.prefetch(later.copy),
            Some(_) => copies.prefetch_note(later.copy),
            None => {}
        }
    }
}
