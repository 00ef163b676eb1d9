//! The loops over rows' floats that need no wire. They take lists of rows, and decide nothing.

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

    /// Sets `sum` to what a row had `earlier`, plus its gradients in order of rank.
    #[inline]
    pub fn sum(&self, row: &Row, earlier: Option<&[f32]>, sum: &mut [f32]) {
        let dim = sum.len();
        sum_scaled_gradients(sum, earlier, self.terms(row, dim));
    }

    /// In a loop over `rows`, at `i`: asks for a later one's gradients.
    #[inline]
    pub fn prefetch<T>(&self, rows: &[T], i: usize, row_of: impl Fn(&T) -> &Row, tables: &Tables) {
        ahead(rows, i, 2 * AHEAD)
            .for_each(|it| prefetch_at(row_of(it).sources(self.sources).as_ptr().cast(), 1));
        for later in ahead(rows, i, AHEAD / 2).map(row_of) {
            let terms = self.terms(later, tables[later.table].shape.dim);
            terms.for_each(|(term, _)| prefetch_at(term.as_ptr().cast(), size_of_val(term)));
        }
    }

    #[inline]
    fn terms(&self, row: &Row, dim: usize) -> impl Iterator<Item = (&'a [f32], f32)> + use<'a> {
        let parts = self.step.map_or(&[][..], |step| &step.parts);
        let sources = row.sources(self.sources);
        planted!(Bug::JointStepDropsGradient, let sources = &sources[..sources.len().min(1)]);
        sources.iter().map(move |source| {
            let part = &parts[source.pack as usize];
            let all = part.gradients[source.section as usize].get();
            (&all[source.position as usize * dim..][..dim], part.scale)
        })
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
    for of_table in rows.chunk_by(|a, b| a.row.table == b.row.table) {
        let known = &tables[of_table[0].row.table];
        let (spec, mut newly_dirty, mut updates) = (known.table.spec(), 0, 0);
        gradient.resize(spec.dim, 0.0);
        for &HeldRow { row, due } in of_table {
            prefetch_floats(directory, copies, buffers, rows, i, |it| &it.row, IS_SOLO.then_some(true));
            summands.prefetch(rows, i, |it| &it.row, tables);
            summands.sum(&row, None, &mut gradient);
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

/// Copies rows out for a trainer. Each of the `found` has the number of a row, and its copy.
pub(crate) fn gather(copies: &Buffers<f32>, found: &[(u32, Buffer, Version)], into: &mut RowWriter<'_>) {
    for (i, &(number, copy, version)) in found.iter().enumerate() {
        for &(number, copy, _) in ahead(found, i, AHEAD / 2) {
            copies.prefetch(copy);
            into.prefetch(number as usize);
        }
        into.put(number as usize, copies.floats(copy), version);
    }
}

/// The same for those of a pack's `rows` that were `found` to be unwritten.
pub(crate) fn write_first_values(
    tables: &Tables,
    rows: &[PackRow],
    found: &[(u32, Buffer, Version)],
    into: &mut RowWriter<'_>,
) {
    for (i, &(number, _, version)) in found.iter().enumerate() {
        ahead(found, i, AHEAD / 2).for_each(|later| into.prefetch(later.0 as usize));
        let PackRow { id, table, .. } = rows[number as usize];
        tables[table].table.spec().init.fill(id, into.row_mut(number as usize));
        into.set_version(number as usize, version);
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
