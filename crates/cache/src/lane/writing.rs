//! Pushes: sending a plan's rows or whatever else is held, and taking in what became of them.

use embank_rows::{Basis, Format};
use embank_wire::{
    Cause, Claim, Contents, Error, Generation, Lost, Part, PerTable, Push, PushedRow, PushedRowsBuilder,
    Rates, RoundTag, Shape, Step, Stride, WindowPart,
};

use super::answers;
use super::blocks::sort_by_table;
use super::common::Common;
use super::directory::{Flags, Slot};
use super::encoding::{Taken, encode};
use super::joint::Row;
use super::policy::Plan;
use super::shard::{Shard, Verdict};
use super::values::kernels::Summands;
use crate::batch::Pack;
use crate::command::Report;
use crate::config::{Handle, Mode, Rank};
use crate::stream::{Fate, Outgoing, PushedRun, Receipt};

/// A host takes no further step while its unacknowledged pushes hold on to more than this, for all shards together.
const MAX_UNACKNOWLEDGED_BYTES: usize = 64 << 20;

/// What the parts of a host's round have in common.
#[derive(Clone, Copy)]
pub(crate) struct Round<'a> {
    pub summands: Summands<'a>,
    pub rates: Option<&'a Rates>,
    pub steps_to_drain: u32,
    pub is_skipped: bool,
}

/// Makes the first part of a round. Urgent rows that do not fit go with the last.
pub(crate) fn first_part(
    lane: &mut Common,
    shard: &mut Shard,
    round: Round<'_>,
    plan: &mut Plan,
) -> (Outgoing, Taken) {
    let (mut part, taken) = encode(lane, shard, round.summands, &mut plan.first);
    let breaks_forecast =
        plan.breaks_forecast || plan.first.iter().any(|row| lane.tables[row.table].is_exact);
    part.tag = Some(RoundTag { breaks_forecast, ..tag(lane, shard, round, Part::First) });
    if !plan.first.is_empty() {
        plan.first.append(&mut plan.last);
        std::mem::swap(&mut plan.first, &mut plan.last);
        sort_by_table(&mut plan.last, |row| row.table);
    }
    (part, taken)
}

/// Sends any `part` of a round but the first, in as many pushes as its `rows` need.
pub(crate) fn push_part(
    lane: &mut Common,
    shard: &mut Shard,
    mut round: Round<'_>,
    mut rows: Vec<Row>,
    part: Part,
) {
    loop {
        let (mut push, taken) = encode(lane, shard, round.summands, &mut rows);
        taken.release(lane, shard);
        push.tag = Some(RoundTag { is_continued: !rows.is_empty(), ..tag(lane, shard, round, part) });
        shard.stream.pushes.add(push);
        if rows.is_empty() {
            return;
        }
        round.rates = None;
    }
}

/// Sends the part that ends a window. What it has besides its `rows` goes in its final push.
pub(crate) fn push_window(
    lane: &mut Common,
    shard: &mut Shard,
    round: Round<'_>,
    rows: Vec<Row>,
    stride: Stride,
    window: WindowPart,
) {
    let part = Part::Window { stride };
    push_part(lane, shard, round, rows, part);
    // A part that continues an oversized step is refused as it is added.
    let Some(last) = shard.stream.pushes.last_unsent() else { return };
    if !last.rows.is_empty() && last.rows.bytes() + window.bytes() > lane.config.push_bytes {
        last.tag.as_mut().expect("it is a part").is_continued = true;
        push_part(lane, shard, Round { rates: None, ..round }, Vec::new(), part);
    }
    let Some(last) = shard.stream.pushes.last_unsent() else { return };
    last.bytes += window.bytes();
    last.tag.as_mut().expect("it is a part").window = Some(Box::new(window));
}

pub(crate) fn push_plainly(lane: &mut Common, shard: &mut Shard, summands: Summands<'_>, mut rows: Vec<Row>) {
    while !rows.is_empty() {
        let (push, taken) = encode(lane, shard, summands, &mut rows);
        taken.release(lane, shard);
        shard.stream.pushes.add(push);
    }
}

/// Sends a plain push without rows, which only tells the shard how many updates the host holds.
pub(crate) fn push_nothing(lane: &mut Common, shard: &mut Shard) {
    let (push, taken) = encode(lane, shard, Summands::default(), &mut Vec::new());
    taken.release(lane, shard);
    shard.stream.pushes.add(push);
}

/// Sends what these rows hold, outside any round.
pub(crate) fn push_held(lane: &mut Common, shard: &mut Shard, slots: impl IntoIterator<Item = Slot>) {
    let dirty = slots.into_iter().filter(|&slot| lane.directory[slot].held.exists());
    let mut rows = Vec::from_iter(dirty.map(|slot| Row::without_gradients(slot, lane.directory[slot].table)));
    sort_by_table(&mut rows, |row| row.table);
    shard.changes += u64::from(!rows.is_empty());
    push_plainly(lane, shard, Summands::default(), rows);
}

/// Where a `min_count` may be in force, sends what is held for ids that may have no row, and has their later updates sent
/// one by one. A shard admits merged steps all together.
pub(crate) fn stop_merging_rowless(lane: &mut Common, shard: &mut Shard) {
    if !shard.news.take_doubt_of_rowless(lane.now) {
        return;
    }
    let mut rowless = lane.directory.select(&shard.share, |entry| entry.is(Flags::ROWLESS));
    let count = rowless.len();
    rowless.retain(|&slot| !shard.news.admits_all(lane.directory[slot].table, lane.now));
    shard.news.has_rowless = rowless.len() < count;
    for &slot in &rowless {
        lane.directory[slot].flags = (lane.directory[slot].flags - Flags::ROWLESS) | Flags::URGENT;
    }
    push_held(lane, shard, rowless);
}

/// Sends what these `tables` hold, and drops their copies and the answers that are on their way. They are in order.
pub(crate) fn drop_copies(lane: &mut Common, shard: &mut Shard, tables: &[Handle]) {
    let is_meant = |table: Handle| tables.binary_search(&table).is_ok();
    let slots = lane.directory.select(&shard.share, |entry| is_meant(entry.table));
    push_held(lane, shard, slots.iter().copied());
    let_go_of(lane, shard, &slots);
    answers::void(lane, shard, is_meant);
    // A row that is read now may lack an overwrite that is on its way.
    let is_overwriting =
        shard.stream.pushes.pending().any(|push| push.receipt.runs.iter().any(|it| it.overwriter.is_some()));
    for &table in tables {
        if !is_overwriting {
            shard.news.solitude(table).drop_copies();
        }
        lane.reports.recall(table);
    }
}

/// Sends what a table holds, and then the new `values` of a pack's rows, exactly whatever the table's wire is.
pub(crate) fn overwrite(
    lane: &mut Common,
    shard: &mut Shard,
    caller: Rank,
    pack: &Pack,
    values: &[f32],
    generation: Generation,
) {
    let handle = pack.sections[0].table;
    if lane.tables[handle].is_forgotten {
        return;
    }
    if !shard.dirty_tables(lane, &[handle]).is_empty() {
        shard.count_unrepeatable(lane, handle);
    }
    drop_copies(lane, shard, &[handle]);
    let (table, shape) = (lane.tables[handle].id, Shape { format: Format::F32, ..lane.tables[handle].shape });
    for rows in pack.rows_of(shard.id).chunks(PushedRowsBuilder::max_rows(shape)) {
        lane.pushed.begin_block(shape, Contents::Values, rows.len(), &Basis::default());
        lane.pushed.begin_table(table, 0.0, 0);
        for row in rows {
            let values = &values[row.position as usize * shape.dim..][..shape.dim];
            lane.pushed.add(PushedRow { id: row.id, updates: 1, occurrences: 0 }, values, 0);
        }
        let runs = vec![PushedRun {
            new_steps: 0,
            handle,
            table,
            updates: rows.len() as u64,
            date: None,
            overwriter: Some(caller),
        }];
        let rows = lane.pushed.finish();
        shard.stream.pushes.add(Outgoing {
            bytes: rows.bytes(),
            rows,
            receipt: Receipt { runs, entries: Vec::new() },
            claims: PerTable::all(Claim::Settled(generation)),
            held: shard.watermark.held_updates,
            last_step: u64::MAX,
            ..Outgoing::default()
        });
        shard.news.solitude(handle).fall_behind();
    }
}

/// Gives up on all updates of these `tables`, which are in order and have just been forgotten.
pub(crate) fn forget(lane: &mut Common, shard: &mut Shard, tables: &[Handle], reason: &Error) {
    let is_meant = |table: Handle| tables.binary_search(&table).is_ok();
    tables.iter().for_each(|&table| shard.stream.pushes.remove_table(lane.tables[table].id, reason));
    let (slots, mut refused) = (lane.directory.select(&shard.share, |it| is_meant(it.table)), Vec::new());
    for &slot in &slots {
        let (table, buffer) = (lane.directory[slot].table, std::mem::take(&mut lane.directory[slot].held));
        if buffer.exists() {
            let held = lane.held.note(buffer);
            shard.watermark.release(held.date);
            shard.watermark.held_updates -= u64::from(held.updates);
            refused.push((table, u64::from(held.updates)));
            lane.held.give_back(buffer);
            lane.reports.counts(table).dirty_rows.sub(1);
        }
    }
    let_go_of(lane, shard, &slots);
    answers::void(lane, shard, is_meant);
    sort_by_table(&mut refused, |it| it.0);
    for of_table in refused.chunk_by(|a, b| a.0 == b.0) {
        let (refused, reason) = (of_table.iter().map(|it| it.1).sum(), reason.clone().into());
        lane.reports.add(shard.id, Report::Lost(of_table[0].0, Lost { refused, unknown: 0, reason }));
    }
}

/// Takes in the fate of some pushed rows.
pub(crate) fn settle(lane: &mut Common, shard: &mut Shard, Receipt { runs, entries }: Receipt, fate: &Fate) {
    if matches!(fate, Fate::Acknowledged) {
        let mut rise = u64::from(!entries.is_empty());
        for (i, pushed) in entries.iter().enumerate() {
            lane.directory.prefetch_ahead(&entries, i, |it| it.slot);
            let entry = &mut lane.directory[pushed.slot];
            if pushed.steps > 0 && entry.is(Flags::ROWLESS) && entry.version.age() == 0 {
                shard.news.first_pushed.push((entry.table, entry.id));
            }
            entry.version.0 = entry.version.0.saturating_add(pushed.steps.into());
            rise = rise.max(pushed.steps.into());
        }
        shard.news.pace += rise;
    }
    lane.unpin_all(&mut shard.share, &entries, |it| it.slot);
    for PushedRun { handle, updates, new_steps, date, overwriter, .. } in runs {
        if !matches!(fate, Fate::Acknowledged) {
            shard.news.tell_steps_again(handle, new_steps);
        }
        let lost = match fate {
            Fate::Acknowledged => {
                let judge = |date| shard.news.judge(handle, date, lane.now);
                let verdict = date.map_or(Verdict::InTime, |date| {
                    shard.watermark.judge(lane.tables[handle].id, date, judge)
                });
                if verdict != Verdict::InTime {
                    lane.reports.add(shard.id, Report::Overtaken(handle, updates));
                }
                if verdict != Verdict::Lost {
                    lane.reports.count_acknowledged(handle, updates);
                    continue;
                }
                let why = format!(
                    "this host was paused or cut off for so long that shard {} stopped waiting for it, and rows have expired \
                     meanwhile. Its updates are applied, but some may have started a new row. Restore a checkpoint to get \
                     those rows back, and use a longer ttl",
                    shard.id
                );
                Lost { refused: 0, unknown: updates, reason: Error::from(Cause::Other(why)).into() }
            }
            Fate::Refused(reason) => Lost { refused: updates, unknown: 0, reason: reason.clone().into() },
            Fate::Unknown(reason) => Lost { refused: 0, unknown: updates, reason: reason.clone().into() },
        };
        let report = match overwriter {
            Some(caller) => Report::OverwriteLost(caller, handle, lost),
            None => Report::Lost(handle, lost),
        };
        lane.reports.add(shard.id, report);
        // The copies have the lost updates in them.
        shard.news.solitude(handle).fall_behind();
        shard.spoiled.push(handle);
    }
}

/// Whether the shard could take another step within the write bound.
pub(crate) fn has_room(lane: &Common, shard: &Shard) -> bool {
    let pending = || shard.stream.pushes.pending();
    let most_bytes = MAX_UNACKNOWLEDGED_BYTES / lane.config.shards as usize;
    // Nothing else keeps a free-running host from getting so far ahead that its close times out behind its own steps.
    let bytes_of = |push: &Outgoing| match shard.mode {
        Mode::FreeRunning => push.bytes.max(Push::least_round_bytes(push.rows.count())),
        Mode::Solo | Mode::Synchronous => push.bytes,
    };
    let is_backlog_small = pending().len() <= 1 || pending().map(bytes_of).sum::<usize>() <= most_bytes;
    is_backlog_small && pending().all(|push| shard.step <= push.last_step)
}

fn let_go_of(lane: &mut Common, shard: &mut Shard, slots: &[Slot]) {
    for &slot in slots {
        lane.directory.pin_and_let_go(&mut shard.share, slot, &lane.reports);
        lane.drop_copy(slot);
        lane.unpin(&mut shard.share, slot);
    }
}

fn tag(lane: &Common, shard: &Shard, round: Round<'_>, part: Part) -> RoundTag {
    let job = lane.job();
    RoundTag {
        job: lane.signature.job,
        step: Step(shard.step - 1),
        host: job.host,
        hosts: job.hosts,
        part,
        rates: round.rates.cloned().unwrap_or_default(),
        is_exact: lane.config.cache.max_read_delay.is_zero() || job.hosts == 1,
        steps_to_drain: round.steps_to_drain,
        is_skipped: round.is_skipped,
        is_newcomer: !shard.has_closed_round,
        ..RoundTag::default()
    }
}
