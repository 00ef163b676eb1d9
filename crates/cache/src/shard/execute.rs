//! The arithmetic of a step: what a [`Plan`] says is done to floats. There is no policy here.

use embank_planted::planted;
use embank_rows::{
    BlockBuilder, Format, Optimizer, Precision, RowUpdate, Uses, mean_rate, mean_square, mix, prefetch,
    prefetch_at, sum_gradients,
};
use embank_wire::{PushedRow, PushedRowsBuilder, TablePush};

use super::copies::{Copies, Flags};
use super::index::Slot;
use super::joint::{Joint, Row};
use super::plan::Plan;
use super::room::Room;
use super::state::State;
use crate::ahead::{AHEAD, ahead};
use crate::arena::BatchRows;
use crate::batch::Piece;
use crate::command::TableGradients;
use crate::config::{Handle, Mode};
use crate::date::Date;
use crate::stream::{Block, Outgoing, WholeRows};

/// One table's gradients in a step, if it has any.
struct Summands<'a> {
    gradients: Option<(&'a TableGradients, &'a Joint)>,
    /// Each trainer's floats.
    parts: Vec<&'a [f32]>,
    sum: Vec<f32>,
}

impl<'a> Summands<'a> {
    fn new(plan: &'a Plan, table: Handle, dim: usize) -> Self {
        let found = plan.step.tables.binary_search_by_key(&table, |it| it.table.handle);
        let gradients = found.ok().map(|i| (&plan.step.tables[i], &plan.joints[i]));
        let parts = gradients.iter().flat_map(|it| &it.0.parts).map(|(_, values)| values.get()).collect();
        Self { gradients, parts, sum: vec![0.0; dim] }
    }

    /// The sum of the gradients of the row at `i`, in order of rank, after what it had `earlier`.
    #[inline]
    fn sum(&mut self, rows: &[Row], i: usize, earlier: Option<&[f32]>) -> &[f32] {
        let (Some((_, joint)), dim) = (self.gradients, self.sum.len()) else {
            self.sum.copy_from_slice(earlier.expect("a listed row has a gradient"));
            return &self.sum;
        };
        let terms = |row| {
            joint.sources_of(row).map(|it| &self.parts[it.part as usize][it.position as usize * dim..][..dim])
        };
        for later in ahead(rows, i, AHEAD / 2) {
            terms(later).for_each(|term| prefetch_at(term.as_ptr().cast(), size_of_val(term)));
        }
        sum_gradients(&mut self.sum, earlier, terms(&rows[i]));
        &self.sum
    }
}

/// Adds this step's gradients to what the plan's held rows hold, and takes them off its list. A solo host also takes
/// the optimizer's step on their copies.
pub(super) fn hold(plan: &mut Plan, state: &mut State) {
    for rows in std::mem::take(&mut plan.held).chunk_by(|a, b| a.table == b.table) {
        let known = state.tables.get_mut(&rows[0].table).expect("a table outlasts the step that has it");
        let (spec, is_solo) = (known.table.spec(), state.mode == Mode::Solo);
        let (mut summands, mut newly_dirty) = (Summands::new(plan, rows[0].table, spec.dim), 0);
        let (this_step, mut decayed) = (Uses::NOW.before(state.step), Vec::new());
        for (i, row) in rows.iter().enumerate() {
            prefetch_floats(&state.copies, rows, i, is_solo);
            let Copies { entries, values, held, .. } = &mut state.copies;
            let (entry, gradient) = (&mut entries[row.slot as usize], summands.sum(rows, i, None));
            if !entry.held.exists() {
                entry.held = held.take(if is_solo { spec.row_floats() } else { spec.dim });
                held.get_mut(entry.held).1.date = plan.date;
                newly_dirty += 1;
            }
            let (floats, held) = held.get_mut(entry.held);
            // Another thread's call may have been blocked since before the row's first update.
            if plan.date < held.date {
                state.watermark.release(std::mem::replace(&mut held.date, plan.date));
                state.watermark.hold(plan.date, 1);
            }
            let earlier = (held.mean_rate, held.updates);
            (held.updates, held.due) = (held.updates + row.updates, row.due);
            state.held_updates += u64::from(row.updates);
            held.occurrences = held.occurrences.saturating_add(row.occurrences);
            if is_solo {
                let (copy, ()) = values.get_mut(entry.copy);
                planted!(Bug::OwnGradientTwice if entry.is(Flags::PUSHED), spec.optimizer.step(copy, gradient, known.lr));
                let gradient = spec.optimizer.decayed(gradient, copy, Uses::NOW, &mut decayed);
                held.steps.step(&spec.optimizer, copy, floats, gradient, known.lr);
                if entry.least_square() > 0.0 && mean_square(&copy[..spec.dim]) < entry.least_square() {
                    // Lookups that began before this step may still have the copy.
                    entry.expires = entry.expires.min(state.step);
                    entry.flags |= Flags::HAS_SHRUNK;
                }
            } else {
                held.steps.add_gradient(floats, gradient, 1.0);
                held.uses |= this_step;
                held.mean_rate = mean_rate(earlier, (known.lr, row.updates));
            }
        }
        known.dirty_rows += newly_dirty;
        state.watermark.hold(plan.date, newly_dirty);
        let counts = state.reports.counts(rows[0].table);
        counts.dirty_rows = counts.dirty_rows.wrapping_add(newly_dirty as u64);
    }
}

/// Takes from the front of `rows` as many as fit in one push with this `room`, with all that they hold.
pub(super) fn encode(plan: &Plan, rows: &mut &[Row], mut room: Room, state: &mut State) -> Outgoing {
    let mut push = Outgoing { last_step: u64::MAX, claims: state.claims.clone(), ..Outgoing::default() };
    while let Some(alike) = rows.chunk_by(|a, b| a.table == b.table).next() {
        let alike = match state.tables[&alike[0].table].alone_since() {
            // A block has whole rows or updates, and not both.
            Some(_) => alike.chunk_by(|a, b| holds(a, state) == holds(b, state)).next().unwrap_or(alike),
            None => alike,
        };
        let block = encode_block(plan, alike, room, &mut push, state);
        let count = block.push.rows.ids().len();
        (*rows, room) = (&rows[count..], room.without(&block));
        push.blocks.extend((count > 0).then_some(block));
        if count < alike.len() {
            break;
        }
    }
    push.held = state.held_updates;
    push
}

/// Whether a row holds updates, which a solo host has applied to its copy.
fn holds(row: &Row, state: &State) -> bool {
    state.copies[row.slot].held.exists()
}

fn encode_block(plan: &Plan, rows: &[Row], room: Room, push: &mut Outgoing, state: &mut State) -> Block {
    let has_stepped_copies = holds(&rows[0], state);
    let known = state.tables.get_mut(&rows[0].table).expect("a table outlasts what it holds");
    let (table, is_solo) = (&*known.table, state.mode == Mode::Solo);
    let (spec, format, dim) = (table.spec(), table.format, table.spec().dim);
    let mut summands = Summands::new(plan, table.handle, dim);
    if let Some((gradients, _)) = summands.gradients.filter(|_| format == Format::Compact) {
        known.typical = gradients.typical().clone();
    }
    let typical = &known.typical;
    let mut builder = PushedRowsBuilder::with_basis(format, dim, known.lr, rows.len(), &typical.basis);
    let most_for_a_row = PushedRowsBuilder::max_row_bytes(format, spec) + BlockBuilder::MAX_HEADER_BYTES;
    let (noise, mut to_amend) = (mix(table.noise ^ mix(state.step)), Vec::new());
    let has_moves = is_solo && spec.optimizer.sends_moves(format);
    let (mut entries, mut all_updates, mut most_steps, mut cleaned) = (Vec::new(), 0, 0, 0);
    let mut date = None::<Date>;

    for (i, row) in rows.iter().enumerate() {
        if !room.holds(i + 1, builder.bytes() + most_for_a_row) {
            break;
        }
        prefetch_floats(&state.copies, rows, i, is_solo && format != Format::F32);
        let (entry, held) = (state.copies[row.slot], state.copies.drop_held(row.slot));
        let Copies { entries: all_entries, values, held: buffers, .. } = &mut state.copies;
        if has_moves && held.steps.has_state() {
            held.steps.turn_into_move(
                &spec.optimizer,
                values.floats(entry.copy),
                buffers.get_mut(entry.held).0,
                dim,
            );
        }
        let earlier = entry.held.exists().then(|| buffers.floats(entry.held));
        let lr = mean_rate((held.mean_rate, held.updates), (known.lr, row.updates));
        let mut update = match earlier {
            Some(floats) if is_solo => held.steps.update(floats, dim),
            _ => RowUpdate::plain(summands.sum(rows, i, earlier), lr),
        };
        update.uses = Uses::NOW;
        if spec.optimizer.decays() {
            update.uses = held.uses.after(state.step);
            update.uses |= if row.updates > 0 { Uses::NOW } else { Uses::default() };
        }
        let (updates, occurrences) =
            (held.updates + row.updates, held.occurrences.saturating_add(row.occurrences));
        let precision = match format {
            Format::Compact => {
                let optimizer_state = values.floats(entry.copy).get(dim..).unwrap_or_default();
                typical.push_precision(spec, update.steps, entry.version, optimizer_state)
            }
            Format::F32 | Format::Int8 => Precision::FINEST,
        };
        let pushed = PushedRow { id: entry.id, updates, occurrences };
        let at = builder.add_update(pushed, update, precision, mix(noise ^ entry.id.0));
        if is_solo {
            if earlier.is_some() && format != Format::F32 {
                to_amend.push((at, entry.copy, entry.held, held.steps));
            }
            all_entries[row.slot as usize].pins += 1;
            all_entries[row.slot as usize].flags |= Flags::PUSHED;
            // An earlier lookup may still be served a copy that lacks this step, and its version must not count it.
            entries.push((row.slot, if earlier.is_some() { update.steps } else { 0 }));
            // If only the plan pins it, nobody will look at a copy that lacks this step.
            if earlier.is_none() && entry.pins == row.updates {
                state.copies.drop_copy(row.slot);
            }
        }
        let made = if entry.held.exists() { held.date } else { plan.date };
        date = Some(date.map_or(made, |oldest| oldest.min(made)));
        if entry.held.exists() {
            state.watermark.release(held.date);
            state.held_updates -= u64::from(held.updates);
        }
        all_updates += u64::from(updates);
        most_steps = most_steps.max(u64::from(held.steps.steps()) + u64::from(row.updates > 0));
        cleaned += usize::from(entry.held.exists());
    }

    known.dirty_rows -= cleaned;
    let counts = state.reports.counts(table.handle);
    counts.rows_pushed += builder.rows() as u64;
    counts.dirty_rows = counts.dirty_rows.wrapping_sub(cleaned as u64);
    // A row in this push has `most_steps` updates pending, and gets one more in each step from `state.step` on.
    planted!(Bug::InFlightUncounted, let most_steps = 0);
    push.last_step = push
        .last_step
        .min((state.step + u64::from(table.info.staleness.write_bound)).saturating_sub(most_steps + 1));
    let mut rows = match builder.finish() {
        rows if !is_solo => rows.with_own_rates(),
        rows if has_moves => rows.with_moves(),
        rows => rows,
    };
    if !entries.is_empty() {
        rows.new_steps = std::mem::take(&mut known.untold_steps);
    }
    if !to_amend.is_empty() {
        // The buffers have been given back, but nothing has taken them yet.
        let Copies { values, held: buffers, .. } = &mut state.copies;
        let (mut reader, mut rounded) = (rows.reader(dim), vec![0.0; dim]);
        for (at, copy, held, steps) in to_amend {
            reader.decode_gradient(at, &mut rounded);
            let (copy, update) = (values.get_mut(copy).0, steps.update(buffers.floats(held), dim));
            match has_moves && steps.has_state() {
                true => Optimizer::amend_move(copy, update, &rounded),
                false => spec.optimizer.amend(copy, update, &rounded),
            }
        }
    }
    push.bytes += rows.bytes() + entries.len() * table.row_bytes as usize;
    let (handle, table) = (table.handle, table.info.id);
    let mut block =
        Block { handle, push: TablePush { table, rows }, whole: None, updates: all_updates, date, entries };
    if has_stepped_copies {
        block.whole = whole_rows(&block, state).map(Box::new);
        push.bytes += block.whole.as_ref().map_or(0, |whole| whole.rows.bytes());
    }
    block
}

/// The copies of a block's rows, if the host may push those. A merged update gives the same row only to rounding, so
/// the shard's bits would depend on which steps happened to share a push.
fn whole_rows(block: &Block, state: &State) -> Option<WholeRows> {
    let known = &state.tables[&block.handle];
    let (alone_since, spec) = (known.alone_since()?, known.table.spec());
    planted!(Bug::RowsAsIsAfterForeignWrite, let alone_since = state.stream.seen.position);
    let mut builder = PushedRowsBuilder::new(Format::F32, spec.dim, known.lr, block.entries.len());
    for ((row, _), &(slot, steps)) in block.push.rows.iter(spec).zip(&block.entries) {
        let (values, optimizer_state) =
            state.copies.values.floats(state.copies[slot].copy).split_at(spec.dim);
        let update = RowUpdate { steps, state: optimizer_state, ..RowUpdate::plain(values, known.lr) };
        builder.add_update(row, update, Precision::FINEST, 0);
    }
    let mut rows = builder.finish().into_whole_rows();
    rows.new_steps = block.push.rows.new_steps;
    // Training can take a row beyond what a push may carry.
    rows.check(spec).is_ok().then_some(WholeRows { rows, alone_since })
}

/// Copies the rows in these `slots` out, if each is good for `step` and was read at the `oldest_clock` or later. Also
/// returns the oldest clock that any was read at.
pub(super) fn gather(
    slots: &[Slot],
    into: &BatchRows,
    step: u64,
    oldest_clock: u64,
    state: &State,
) -> Option<(Piece, u64)> {
    let (mut oldest, mut versions) = (u64::MAX, Vec::with_capacity(slots.len()));
    into.write(state.shard, 0..slots.len(), |i, row| {
        state.copies.look_ahead(slots, i, |&slot| slot).for_each(|it| state.copies.values.prefetch(it.copy));
        let entry = Some(&state.copies[slots[i]]).filter(|entry| entry.is_good(step, oldest_clock))?;
        row.copy_from_slice(&state.copies.values.floats(entry.copy)[..row.len()]);
        versions.push(entry.version);
        oldest = oldest.min(entry.clock);
        Some(())
    })?;
    Some((Piece { shard: state.shard, offset: 0, versions }, oldest))
}

/// Asks for what a later row holds, and for its copy or else just for the optimizer's state at the end of that.
#[inline]
fn prefetch_floats(copies: &Copies, rows: &[Row], i: usize, with_copy: bool) {
    for later in copies.look_ahead(rows, i, |row| row.slot) {
        copies.held.prefetch_note(later.held);
        copies.held.prefetch(later.held);
        match with_copy && (later.held.exists() || later.is_kept()) {
            true => copies.values.prefetch(later.copy),
            false => {
                let floats = copies.values.floats(later.copy);
                prefetch(&floats[floats.len().saturating_sub(1)..]);
            }
        }
    }
}
