//! Turning a list of rows into one push: their gradients, with all that they hold.

use embank_planted::planted;
use embank_rows::{Basis, Format, HeldSteps, Optimizer, Precision, RowUpdate, Uses, mean_rate, mix};
use embank_wire::{Contents, PushedRow, PushedRows, PushedRowsBuilder, UpdateAt};

use super::blocks::{Block, sort_into_blocks};
use super::common::Common;
use super::directory::{Flags, Slot};
use super::joint::Row;
use super::shard::Shard;
use super::values::Buffer;
use super::values::kernels::{Summands, Terms, prefetch_floats};
use crate::config::{Handle, Mode};
use crate::date::Date;
use crate::stream::{Outgoing, PushedEntry, PushedRun, WholeRows};

/// What the rows in a push had held, and how many each table has in it. Until that is [released](Self::release) the push
/// can be taken back.
#[derive(Default)]
#[must_use]
pub(crate) struct Taken {
    pub held: Vec<(Slot, Handle, Buffer)>,
    rows: Vec<(Handle, u32)>,
}

/// A push that is being built.
struct Encoder<'a> {
    summands: Summands<'a>,
    terms: Terms<'a>,
    /// In the order of their blocks.
    rows: &'a [Row],
    push: Outgoing,
    taken: Taken,
    sum: Vec<f32>,
    rounded: Vec<Rounded>,
    /// How much larger the push may be with [whole rows](whole_rows), which must fit too.
    growth_bytes: usize,
}

/// A solo host's held steps on a lossy wire. Its copy must follow their rounding.
struct Rounded {
    block: usize,
    at: UpdateAt,
    table: Handle,
    copy: Buffer,
    held: Buffer,
    steps: HeldSteps,
}

/// Takes as many of the `rows` as fit in one push. They are in order of table, and so are those that are left.
pub(crate) fn encode(
    lane: &mut Common,
    shard: &mut Shard,
    summands: Summands<'_>,
    rows: &mut Vec<Row>,
) -> (Outgoing, Taken) {
    let (claims, positions) = (shard.claims.published(), shard.positions.clone());
    let push = Outgoing { last_step: u64::MAX, claims, positions, ..Outgoing::default() };
    if rows.is_empty() {
        return (Outgoing { held: shard.watermark.held_updates, ..push }, Taken::default());
    }
    // A block has whole rows or updates, and not both. Only a solo host's stepped copies have no gradients.
    let is_solo = shard.mode == Mode::Solo;
    let goes_whole = |row: &Row| {
        is_solo
            && row.updates == 0
            && shard.news.standing(row.table).alone_since(&lane.tables[row.table]).is_some()
    };
    let blocks = sort_into_blocks(rows, &lane.tables, |row| row.table, goes_whole);
    let (taken, sum, rounded) = Default::default();
    let terms = summands.terms(rows.iter(), &lane.tables);
    let mut encoder = Encoder { summands, terms, rows, push, taken, sum, rounded, growth_bytes: 0 };
    for (number, block) in blocks.iter().enumerate() {
        let has_all = match is_solo {
            true => encoder.add_block::<true>(lane, shard, number, block),
            false => encoder.add_block::<false>(lane, shard, number, block),
        };
        if !has_all {
            break;
        }
    }
    let Encoder { mut push, taken, rounded, .. } = encoder;
    push.rows = lane.pushed.finish();
    amend_copies(lane, &push.rows, &rounded);
    if blocks.iter().any(|block| block.is_apart) {
        push.whole = whole_rows(lane, shard, &push, rows, &blocks).map(Box::new);
    }
    push.bytes += push.rows.bytes() + push.whole.as_ref().map_or(0, |whole| whole.rows.bytes());
    push.held = shard.watermark.held_updates;
    rows.drain(..push.rows.count());
    super::blocks::sort_by_table(rows, |row| row.table);
    (push, taken)
}

impl Taken {
    /// Notes for good that the rows are pushed.
    pub fn release(self, lane: &mut Common, shard: &mut Shard) {
        for &(_, table, buffer) in &self.held {
            shard.watermark.release(lane.held.note(buffer).date);
            lane.held.give_back(buffer);
            lane.reports.counts(table).dirty_rows.sub(1);
        }
        for &(table, rows) in &self.rows {
            lane.reports.counts(table).rows_pushed.add(rows.into());
        }
        lane.reports.count_moved(shard.id, self.rows.iter().map(|it| u64::from(it.1)).sum());
    }

    /// Has the rows hold again what they did. They must not have been given anything since.
    pub fn put_back(self, lane: &mut Common, shard: &mut Shard) {
        for (slot, _, buffer) in self.held {
            assert!(!std::mem::replace(&mut lane.directory[slot].held, buffer).exists());
            shard.watermark.held_updates += u64::from(lane.held.note(buffer).updates);
        }
    }
}

impl Encoder<'_> {
    /// Returns whether there was room for all of its rows.
    fn add_block<const IS_SOLO: bool>(
        &mut self,
        lane: &mut Common,
        shard: &mut Shard,
        number: usize,
        block: &Block,
    ) -> bool {
        let (rows, known) = (self.rows, &lane.tables[self.rows[block.rows.start].table]);
        let (shape, no_basis) = (known.shape, Basis::default());
        let most_for_a_row = PushedRowsBuilder::max_row_bytes(shape) + PushedRowsBuilder::MAX_BLOCK_BYTES;
        let contents = match IS_SOLO {
            true if known.table.spec().optimizer.sends_moves(shape.format) => Contents::Moves,
            true => Contents::Updates,
            false => Contents::OwnRates,
        };
        let basis = if block.is_own { &self.summands.typical(known).basis } else { &no_basis };
        lane.pushed.begin_block(shape, contents, block.rows.len(), basis);
        self.sum.resize(shape.dim, 0.0);
        let mut start = block.rows.start;
        for run in rows[block.rows.clone()].chunk_by(|a, b| a.table == b.table) {
            let end = start + run.len();
            start = self.add_run::<IS_SOLO>(lane, shard, number, start..end, most_for_a_row, block.is_apart);
            if start < end {
                return false;
            }
        }
        true
    }

    /// Adds rows of one table, and returns where it stopped for lack of room.
    #[inline]
    fn add_run<const IS_SOLO: bool>(
        &mut self,
        lane: &mut Common,
        shard: &mut Shard,
        block: usize,
        run: std::ops::Range<usize>,
        most_for_a_row: usize,
        goes_whole: bool,
    ) -> usize {
        let Common { config, tables, directory, copies, held: buffers, pushed: builder, .. } = lane;
        let Self { summands, terms, rows, push, taken, sum, rounded, growth_bytes, .. } = self;
        let has_room = |builder: &PushedRowsBuilder, growth: usize| {
            builder.rows() == 0 || builder.bytes() + growth + most_for_a_row <= config.push_bytes
        };
        if !has_room(builder, *growth_bytes) {
            return run.start;
        }
        let (handle, known) = (rows[run.start].table, &tables[rows[run.start].table]);
        let (spec, format, dim) = (known.table.spec(), known.shape.format, known.shape.dim);
        let new_steps = if IS_SOLO { shard.news.take_untold_steps(known) } else { 0 };
        builder.begin_table(known.id, known.lr, new_steps);
        let typical = (format == Format::Compact).then(|| summands.typical(known));
        let (noise, decays) = (mix(known.table.noise ^ mix(shard.step)), spec.optimizer.decays());
        planted!(Bug::BlockSpansShards, let noise = noise ^ (lane.requests.len() * usize::from(typical.is_some())) as u64);
        let has_moves = IS_SOLO && spec.optimizer.sends_moves(format);
        let with_copy = (format != Format::F32 && (IS_SOLO || typical.is_some())).then_some(IS_SOLO);
        let (mut i, mut all_updates, mut most_steps, mut date) = (run.start, 0, 0, None::<Date>);

        while i < run.end && (i == run.start || has_room(builder, *growth_bytes)) {
            prefetch_floats(directory, copies, buffers, rows, i, |row| row, with_copy);
            let (row, entry) = (&rows[i], &mut directory[rows[i].slot]);
            let buffer = std::mem::take(&mut entry.held);
            let held = *buffers.note(buffer);
            if has_moves && held.steps.has_state() {
                let floats = buffers.get_mut(buffer).0;
                held.steps.turn_into_move(&spec.optimizer, copies.floats(entry.copy), floats, dim);
            }
            let earlier = buffer.exists().then(|| buffers.floats(buffer));
            let lr = mean_rate((held.mean_rate, held.updates), (known.lr, row.updates));
            let mut update = match earlier {
                Some(floats) if IS_SOLO => held.steps.update(floats, dim),
                Some(floats) if row.updates == 0 => RowUpdate::plain(floats, lr),
                _ => {
                    terms.sum(i, earlier, sum);
                    RowUpdate::plain(sum, lr)
                }
            };
            update.uses = Uses::NOW;
            if decays {
                update.uses = held.uses.after(shard.step);
                update.uses |= if row.updates > 0 { Uses::NOW } else { Uses::default() };
            }
            let precision = typical.map_or(Precision::FINEST, |typical| {
                let optimizer_state = match IS_SOLO {
                    true => copies.floats(entry.copy).get(dim..).unwrap_or_default(),
                    false if entry.copy.exists() => std::slice::from_ref(copies.note(entry.copy)),
                    false => &[],
                };
                typical.push_precision(spec, update.steps, entry.version, optimizer_state)
            });
            let (updates, occurrences) =
                (held.updates + row.updates, held.occurrences.saturating_add(row.occurrences));
            let pushed = PushedRow { id: entry.id, updates, occurrences };
            let bytes_before = (IS_SOLO && goes_whole).then(|| builder.bytes());
            let at = builder.add_update(pushed, update, precision, mix(noise ^ entry.id.0));
            if let Some(before) = bytes_before {
                *growth_bytes +=
                    (before + PushedRowsBuilder::max_row_bytes(known.shape)).saturating_sub(builder.bytes());
            }

            if IS_SOLO {
                if buffer.exists() && format != Format::F32 {
                    let (copy, steps) = (entry.copy, held.steps);
                    rounded.push(Rounded { block, at, table: handle, copy, held: buffer, steps });
                }
                // An earlier lookup may still be served a copy that lacks this step, and its version must not count it.
                let steps = if buffer.exists() { update.steps } else { 0 };
                push.receipt.entries.push(PushedEntry { slot: row.slot, table: known.id, steps });
                // If only the step pins it, nobody will look at a copy that lacks this step.
                if !buffer.exists() && entry.pins == 1 {
                    copies.give_back(std::mem::take(&mut entry.copy));
                    entry.expires = 0;
                }
                (entry.pins, entry.flags) = (entry.pins + 1, entry.flags | Flags::PUSHED);
            }
            let mut made = summands.date;
            if buffer.exists() {
                made = shard.watermark.date(held.date);
                shard.watermark.held_updates -= u64::from(held.updates);
                taken.held.push((row.slot, handle, buffer));
            }
            date = Some(date.map_or(made, |oldest| oldest.min(made)));
            all_updates += u64::from(updates);
            most_steps = most_steps.max(u64::from(held.steps.steps()) + u64::from(row.updates > 0));
            i += 1;
        }

        // A row in this push has `most_steps` updates pending, and gets one more in each step from the shard's next on.
        planted!(Bug::InFlightUncounted, let most_steps = 0);
        let write_bound = u64::from(known.table.info.staleness.write_bound);
        push.last_step = push.last_step.min((shard.step + write_bound).saturating_sub(most_steps + 1));
        push.date = push.date.into_iter().chain(date).min();
        push.bytes += if IS_SOLO { (i - run.start) * known.table.row_bytes as usize } else { 0 };
        push.receipt.runs.push(PushedRun {
            handle,
            table: known.id,
            updates: all_updates,
            new_steps,
            date,
            overwriter: None,
        });
        taken.rows.push((handle, (i - run.start) as u32));
        i
    }
}

fn amend_copies(lane: &mut Common, pushed: &PushedRows, rounded: &[Rounded]) {
    let (mut blocks, mut gradient) = (pushed.blocks().enumerate(), Vec::new());
    for of_block in rounded.chunk_by(|a, b| a.block == b.block) {
        let (_, block) = blocks.find(|(number, _)| *number == of_block[0].block).expect("it has rows");
        let mut reader = block.reader();
        gradient.resize(block.shape.dim, 0.0);
        for &Rounded { at, table, copy, held, steps, .. } in of_block {
            reader.decode_gradient(at, &mut gradient);
            let update = steps.update(lane.held.floats(held), block.shape.dim);
            match block.is_move(at) {
                true => Optimizer::amend_move(lane.copies.get_mut(copy).0, update, &gradient),
                false => lane.tables[table].table.spec().optimizer.amend(
                    lane.copies.get_mut(copy).0,
                    update,
                    &gradient,
                ),
            }
        }
    }
}

/// The same `push` with the copies of the `rows` in the `blocks` that are set apart. A merged update gives the same row only
/// to rounding, so the shard's bits would depend on which steps happened to share a push.
fn whole_rows(
    lane: &mut Common,
    shard: &Shard,
    push: &Outgoing,
    rows: &[Row],
    blocks: &[Block],
) -> Option<WholeRows> {
    let Common { tables, directory, copies, pushed: builder, .. } = lane;
    let mut alone_since = Vec::new();
    for (merged, block) in push.rows.blocks().zip(blocks) {
        if !block.is_apart {
            builder.copy_block(merged, |_| true);
            continue;
        }
        builder.begin_block(merged.shape, Contents::WholeRows, merged.count(), &Basis::default());
        let mut updates = merged.iter();
        for run in merged.runs() {
            let known = &tables[rows[run.place].table];
            let since = shard.news.standing(rows[run.place].table).alone_since(known);
            planted!(Bug::RowsAsIsAfterForeignWrite, let since = Some(shard.stream.seen.position));
            alone_since.push((run.table, since.expect("only such rows are set apart")));
            builder.begin_table(run.table, run.lr, run.new_steps);
            for (i, (pushed, at)) in (run.place..).zip(updates.by_ref().take(run.count())) {
                directory.look_ahead(rows, i, |row| row.slot).for_each(|it| copies.prefetch(it.copy));
                let (values, state) = copies.floats(directory[rows[i].slot].copy).split_at(merged.shape.dim);
                let update = RowUpdate { steps: at.steps(), state, ..RowUpdate::plain(values, run.lr) };
                builder.add_update(pushed, update, Precision::FINEST, 0);
            }
        }
    }
    let rows = builder.finish();
    // Training can take a row beyond what a push may carry.
    let checked = rows.check(|run| Ok(tables[tables.find(run.table).expect("it has rows")].table.spec()));
    checked.is_ok().then(|| WholeRows { rows, alone_since: alone_since.into_iter().collect() })
}
