//! A plain push, whose updates are applied as they are and in their order.

use embank_planted::planted;
use embank_rows::{Rounding, RowUpdate, TableSpec, Uses};
use embank_store::RowHeader;
use embank_wire::{Contents, Push, PushedBlock, PushedRow, UpdateAt, UpdateReader, Verdict};

use crate::apply::lease::RowUsage;
use crate::shard::Shard;
use crate::table::ApplyContext;
use crate::writers::authors::EntryWrites;

#[derive(Default)]
struct Scratch {
    update: Vec<f32>,
    with_kept: Vec<f32>,
    decayed: Vec<f32>,
    /// Whether the next row has had the weight decay of this push's step. See [`Contents::Excess`].
    has_decayed: bool,
}

impl Shard {
    pub(crate) fn push(&mut self, at: ApplyContext, push: &Push) {
        if !self.writers.take(push) {
            return;
        }
        planted!(Bug::AcknowledgedButDropped if at.index.0.is_multiple_of(64), return);
        self.apply_verdicts(at, &[push]);
        self.count_push(at, push);
        self.count_training(at.index, &[push]);
        if push.rows.blocks().any(|block| block.contents != Contents::Excess) {
            self.writers.latest_rounds.remove(&push.writer);
            self.hot_lists.note_flush(push.author);
        }
        let round = self.writers.latest_rounds.get(&push.writer).copied();

        let Self { tables, snapshots, batch, .. } = self;
        // A table may have been dropped since the push was logged.
        let places = Vec::from_iter(push.rows.runs().map(|run| tables.place(run.table)));
        let runs = push.rows.runs().zip(&places).filter_map(|(run, &place)| Some((run, tables.at(place?))));
        let rows = runs.flat_map(|(run, table)| run.ids().map(move |id| (table, id)));
        batch.for_changing(rows.clone());
        // Decided for all rows before any changes, so an id that the push names twice is treated alike in both.
        let replayed = rows.enumerate().take_while(|_| at.is_replay);
        let done = Vec::from_iter(replayed.map(|(i, (table, id))| table.has_applied(at, batch.at(i, id))));

        let (mut verdicts, mut numbers, mut scratch) = (push.rows.verdicts(), 0.., Scratch::default());
        tables.change(&Vec::from_iter(places.iter().flatten().copied()), |tables| {
            snapshots.guard(|guard| {
                let mut places = places.iter();
                for block in push.rows.blocks() {
                    let (mut rows, mut reader) = (block.iter().zip(&mut verdicts), block.reader());
                    for (run, &place) in block.runs().zip(&mut places) {
                        for ((pushed, update), verdict) in rows.by_ref().take(run.count()) {
                            let Some((table, i)) =
                                place.and_then(|it| Some(&mut tables[it]).zip(numbers.next()))
                            else {
                                continue;
                            };
                            if matches!(verdict, Verdict::Count(_)) || done.get(i) == Some(&true) {
                                continue;
                            }
                            let spec = table.spec;
                            scratch.has_decayed = round.is_some_and(|round| {
                                table
                                    .find(batch.at(i, pushed.id))
                                    .is_some_and(|(_, row)| row.header.last_entry() >= round)
                            });
                            table.change(
                                at,
                                batch.at(i, pushed.id),
                                update.steps(),
                                guard,
                                |header, floats| {
                                    let row = (&spec, header, floats);
                                    scratch.apply(at, row, (&block, &mut reader), (pushed, update, verdict))
                                },
                            );
                        }
                    }
                }
            });
        });
    }

    /// Moves the counts and clocks of its tables, which follow from the log alone.
    fn count_push(&mut self, at: ApplyContext, push: &Push) {
        let (mut verdicts, name) = (push.rows.verdicts(), EntryWrites::name(self.entry_name(), push.author));
        for block in push.rows.blocks() {
            let is_overwrite = block.contents == Contents::Values;
            let own = (push.is_solo && !is_overwrite).then_some(push.author);
            self.news.note_write(own, at.index);
            let mut rows = block.iter().zip(&mut verdicts);
            for run in block.runs() {
                let (mut most_steps, mut steps, mut updates) = (0, 0, 0);
                for ((pushed, update), verdict) in rows.by_ref().take(run.count()) {
                    most_steps = update.steps().max(most_steps);
                    if !matches!(verdict, Verdict::Count(_)) {
                        steps += u64::from(update.steps());
                        updates += u64::from(pushed.updates);
                    }
                }
                let Some(place) = self.tables.place(run.table) else { continue };
                // So every copy of the table's rows is checked before its next use.
                let jump = if is_overwrite { self.tables.at(place).staleness.read_bound } else { 0 };
                let stats = self.tables.stats_at(place);
                if run.count() > 0 {
                    let mut writes = EntryWrites::default();
                    writes.add(push.author, name);
                    stats.note_writes(writes, at.index);
                    push.positions.iter().for_each(|it| stats.runs.note(it));
                    if !is_overwrite {
                        stats.trained_at = at.index;
                    }
                }
                stats.updates = stats.updates.wrapping_add(updates);
                stats.overwrites = stats.overwrites.wrapping_add(if is_overwrite { updates } else { 0 });
                stats.plain_steps = stats.plain_steps.saturating_add(run.new_steps.into());
                stats.raise_version_bound(steps);
                stats.raise_clock(u64::from(most_steps) + u64::from(jump), own, at.index);
            }
        }
    }
}

impl Scratch {
    #[inline(always)]
    fn apply(
        &mut self,
        _at: ApplyContext,
        (spec, header, floats): (&TableSpec, &mut RowHeader, &mut [f32]),
        (block, reader): (&PushedBlock<'_>, &mut UpdateReader<'_>),
        (pushed, update_at, verdict): (PushedRow, UpdateAt, Verdict),
    ) -> Rounding {
        if block.contents == Contents::Values {
            reader.decode_gradient(update_at, &mut floats[..spec.dim]);
            return Rounding::Nearest;
        }
        let rounding = Rounding::Random(header.id, header.version);
        self.update.resize(floats.len(), 0.0);
        let mut update = reader.decode(update_at, &mut self.update);
        header.usage = RowUsage::of(header).after_plain_push(pushed.occurrences).into();
        if block.contents == Contents::WholeRows {
            let (values, state) = floats.split_at_mut(spec.dim);
            values.copy_from_slice(update.gradient);
            state.copy_from_slice(update.state);
            return rounding;
        }
        if let Verdict::Admit(kept) = verdict {
            update.gradient.clone_into(&mut self.with_kept);
            kept.add_to(&mut self.with_kept);
            update.gradient = &self.with_kept;
        }
        if self.has_decayed {
            update.uses.0 &= !Uses::NOW.0;
        }
        planted!(Bug::HalfAppliedPush, let update = crate::planted_bugs::blunted(update, _at.index));
        let gradient = spec.optimizer.decayed(update.gradient, floats, update.uses, &mut self.decayed);
        match block.is_move(update_at) {
            true => spec.optimizer.apply_move(floats, RowUpdate { gradient, ..update }),
            false => spec.optimizer.apply(floats, RowUpdate { gradient, ..update }),
        }
        rounding
    }
}
