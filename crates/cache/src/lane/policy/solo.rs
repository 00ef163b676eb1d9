//! A solo host steps its copy of a row if that will be used again, and pushes the outcome when it has to.
//!
//! That is when the row has seven eighths of `write_bound` steps pending, when it is evicted, and at least every
//! `flush_interval`. It pushes the whole row, so the shard gets the same bits whichever steps share a push. On a lossy
//! wire, under a retention or beside another writer, it sends one merged update instead, and two runs then agree only
//! to rounding.
//!
//! If a shard says that someone else writes the table, the host holds nothing back for its next `write_bound` steps,
//! and warns that a job should be declared. With `adaptive=False` it goes on caching, within the two bounds.

use super::Plan;
use crate::lane::common::Common;
use crate::lane::directory::Flags;
use crate::lane::joint::Row;
use crate::lane::shard::News;
use crate::lane::values::kernels::HeldRow;

/// Plans the rows that something else pins too, since a lookup may wait for those, and sets the others aside.
pub(crate) fn plan_hot_rows(lane: &mut Common, news: &News, rows: &[Row], step: u64) -> Plan {
    let (mut plan, mut hot) = (Plan { cold: Vec::with_capacity(rows.len()), ..Plan::default() }, Vec::new());
    for (i, &row) in rows.iter().enumerate() {
        lane.directory.prefetch_ahead(rows, i, |row| row.slot);
        if lane.directory[row.slot].pins > 1 { &mut hot } else { &mut plan.cold }.push(row);
    }
    add(&mut plan, lane, news, &hot, step);
    plan
}

/// Plans those others.
pub(crate) fn plan_cold_rows(plan: &mut Plan, lane: &mut Common, news: &News, step: u64) {
    let cold = std::mem::take(&mut plan.cold);
    add(plan, lane, news, &cold, step);
}

fn add(plan: &mut Plan, lane: &mut Common, news: &News, rows: &[Row], step: u64) {
    let (Common { tables, directory, copies, held, config, now, .. }, mut start) = (lane, 0);
    let is_news_fresh = news.vouches_for_copies(*now, config.cache.max_read_delay);
    for of_table in rows.chunk_by(|a, b| a.table == b.table) {
        let (known, standing) = (&tables[of_table[0].table], news.standing(of_table[0].table));
        let (row_floats, can_step) = (known.table.spec().row_floats(), known.table.can_step_copies());
        let may_hold = step >= standing.shared_until;
        let shows_copy = known.table.updates_show_copies();
        let oldest_clock = news.clocks.of(of_table[0].table).saturating_sub(known.read_bound);
        for (i, &row) in (start..).zip(of_table).filter(|_| !known.is_forgotten) {
            directory.look_ahead(rows, i, |row| row.slot).for_each(|it| held.prefetch_note(it.held));
            let entry = &mut directory[row.slot];
            let (is_needed, stays) = (entry.pins > 1, entry.is_kept() && may_hold);
            let is_current = can_step
                && entry.expires == u64::MAX
                && (!shows_copy || (is_news_fresh && entry.clock >= oldest_clock))
                && !entry.flags.intersects(Flags::ASKED | Flags::URGENT)
                && copies.width(entry.copy) == row_floats;
            if entry.held.exists() || (is_current && (is_needed || stays)) {
                plan.held.push(HeldRow { row, due: 0 });
                let steps = held.note(entry.held).steps.steps() + 1;
                if !stays || u64::from(steps) >= standing.most_held_steps(known, entry.version) {
                    plan.last.push(Row::without_gradients(row.slot, row.table));
                }
            } else {
                // Lookups that began before this step may still have the copy.
                entry.expires = entry.expires.min(step + 1);
                entry.flags.set(Flags::ANSWER_IS_LATE, entry.is(Flags::ASKED));
                plan.last.push(row);
            }
        }
        start += of_table.len();
    }
}
