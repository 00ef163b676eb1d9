//! Serving lookups: writing one shard's rows of a pack to its trainer's arena.
//!
//! A synchronous host does that a step early, from the answers that are parked for that step. Only the rows that they defer
//! are *late*, and are written once the peek is answered. Nothing else of a lookup lies between two steps.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use embank_planted::planted;
use embank_rows::{ShardId, prefetch};
use embank_wire::Time;

use super::answers::{Arrived, Destination, Outcome};
use super::asking::{Occasion, Wanted};
use super::cohorts::Cohort;
use super::common::{Common, recycle};
use super::directory::Flags;
use super::shard::{Clocks, Shard};
use super::values::kernels::{FoundRow, gather, write_first_values};
use crate::ahead::AHEAD;
use crate::arena::{PackRows, RowWriter};
use crate::batch::BatchId;
use crate::command::{Report, Ticket};
use crate::config::Mode;
use crate::stream::{Question, ReadNumber};

/// Once so many rows are found they are written, while their list is still in the processor's cache.
const WRITTEN_TOGETHER: usize = 1024;

/// A lookup or a read, for all of a lane's shards. Only that lane's thread touches it.
pub(crate) struct Fetch {
    pub ticket: Ticket,
    pub rows: Arc<PackRows>,
    /// How many rows the lane has of it, and how many of its shards have yet to finish theirs.
    count: usize,
    unfinished: AtomicUsize,
    as_of: AtomicU64,
}

/// One shard's share of a lookup.
pub(crate) struct Lookup {
    pub fetch: Arc<Fetch>,
    cohort: Arc<Cohort>,
    /// The number of its pack in that.
    pack: usize,
    pub step: u64,
    pub horizon: Time,
    /// The first clocks that were heard since the horizon, and when. Later ones would be a moving target.
    bound: Option<(Clocks, Time)>,
    awaits: ReadNumber,
    filled: Option<Filled>,
    /// The shard's [changes](Shard::changes) when the rows could not be written ahead of its peek.
    lacked_at: Option<u64>,
}

/// The buffer of a lookup that will be ordered with the next step.
pub(crate) struct Early {
    pub step: u64,
    pub cohort: Arc<Cohort>,
    pub pack: usize,
    pub rows: Arc<PackRows>,
}

/// What is known of one shard's rows that have been written.
pub(crate) struct Filled {
    /// They are what the shard would serve for as long as it has had so many [changes](Shard::changes).
    changes: u64,
    /// The numbers of those that are still to be written.
    late: Vec<u32>,
    /// Beyond this [pace](super::shard::News::pace), one of them may be past the read bound.
    outdated_at: u64,
}

/// Which rows are to be written, and what they must be good for.
#[derive(Clone, Copy)]
struct Target<'a> {
    cohort: &'a Cohort,
    pack: usize,
    rows: &'a PackRows,
    step: u64,
    clocks: &'a Clocks,
}

impl Fetch {
    /// For so many `shards`, which have so many rows of it in all.
    pub fn new(ticket: Ticket, rows: Arc<PackRows>, shards: usize, count: usize) -> Arc<Self> {
        Arc::new(Self { ticket, rows, count, unfinished: shards.into(), as_of: u64::MAX.into() })
    }

    /// Notes that a shard's rows are written, and were within the read bound by its word from `as_of` or later.
    pub fn finish(&self, lane: &mut Common, shard: ShardId, as_of: Time) {
        self.rows.writer(shard).finish();
        let as_of = Time(self.as_of.fetch_min(as_of.0, Relaxed).min(as_of.0));
        if self.unfinished.fetch_sub(1, Relaxed) == 1 {
            lane.reports.add(shard, Report::Rows { ticket: self.ticket, rows: self.count, as_of });
        }
    }
}

impl Lookup {
    pub fn new(
        fetch: Arc<Fetch>,
        (cohort, pack): (Arc<Cohort>, usize),
        step: u64,
        horizon: Time,
        filled: Option<Filled>,
    ) -> Self {
        Self {
            fetch,
            cohort,
            pack,
            step,
            horizon,
            bound: None,
            awaits: ReadNumber::default(),
            filled,
            lacked_at: None,
        }
    }

    /// Has it begin anew, for this `step`.
    pub fn move_to(&mut self, step: u64) {
        (self.step, self.bound, self.filled) = (step, None, None);
    }

    /// Returns whether it is over. It may add to `wanted` only if that is given.
    fn serve(
        &mut self,
        lane: &mut Common,
        shard: &mut Shard,
        wanted: Option<&mut Wanted>,
        marks: &mut PlacesKnown,
    ) -> bool {
        if self.step > shard.step {
            return false;
        } else if shard.stepping.is_none() && shard.joints.get(self.cohort.id).is_none() {
            shard.join(lane, &self.cohort);
            *marks = PlacesKnown::default();
        }
        let Some(joint) = shard.joints.get(self.cohort.id) else { return false };
        // A read for a later step waits for the open round, and so for the slowest host. It has nothing for this one.
        let is_for_now = |it: &Question<Destination>| !it.destination.purpose.is_for_after(self.step);
        let is_waiting = !shard.stream.reads.are_done_through(joint.awaits)
            || !shard.stream.reads.are_some_done_through(self.awaits, is_for_now);
        let is_peeking = shard.is_peeking() && self.step == shard.step;
        planted!(Bug::DefaultRowOnTimeout if is_waiting, return super::planted_bugs::serve_zeroes(self, lane, shard.id));
        self.filled.take_if(|filled| filled.changes != shard.changes || filled.outdated_at < shard.news.pace);
        let (cohort, pack, rows, step) = (&*self.cohort, self.pack, &*self.fetch.rows, self.step);
        if is_waiting || is_peeking {
            // The peek's round trip hides the work on all other rows.
            let may_fill = !is_waiting && shard.is_step_unrecorded() && self.lacked_at != Some(shard.changes);
            if may_fill && self.filled.is_none() {
                let target = Target { cohort, pack, rows, step, clocks: &shard.news.clocks };
                self.filled = fill(lane, shard, target, None, &mut marks.all);
                self.lacked_at = self.filled.is_none().then_some(shard.changes);
            }
            return false;
        }

        if self.bound.is_none() {
            self.bound = shard.news.bound(shard.mode, step, self.horizon);
        }
        if let Some((clocks, as_of)) = &self.bound {
            let target = Target { cohort, pack, rows, step, clocks };
            let filled = match self.filled.take() {
                Some(earlier) if earlier.late.is_empty() => Some(earlier),
                Some(earlier) => {
                    let patched = fill(lane, shard, target, Some(&earlier.late), &mut marks.peeked);
                    patched.map(|it| Filled { outdated_at: it.outdated_at.min(earlier.outdated_at), ..it })
                }
                None => fill(lane, shard, target, None, &mut marks.all),
            };
            if let Some(filled) = filled.filter(|it| it.late.is_empty()) {
                shard.note_gathered(cohort.id, filled.outdated_at);
                self.fetch.finish(lane, shard.id, *as_of);
                return true;
            }
            // It keeps its bound while it waits. If no trainer has asked for it yet, later news must recall it.
            shard.note_gathered(cohort.id, if *clocks == shard.news.clocks { shard.news.pace } else { 0 });
        }
        if let Some(wanted) = wanted {
            let clocks = self.bound.as_ref().map_or(&shard.news.clocks, |(clocks, _)| clocks);
            let slots = shard.joints.get(cohort.id).expect("it was just looked at").slots_of(pack);
            planted!(Bug::IgnoresClock, let clocks = &Clocks::default());
            wanted.add_lacking(lane, slots, |&slot| slot, Some(clocks));
            *marks = PlacesKnown::default();
            if self.bound.is_none() {
                wanted.add_news(shard);
            }
            self.awaits = ReadNumber(u64::MAX);
        }
        false
    }
}

/// Whether the entries know their places in all parked answers, or at least in those to the peek.
#[derive(Default)]
struct PlacesKnown {
    all: bool,
    peeked: bool,
}

/// Serves every lookup that can be. The others ask for what they lack, unless a step is under way.
pub(crate) fn serve(lane: &mut Common, shard: &mut Shard) {
    let mut wanted = shard.stepping.is_none().then(|| Wanted::new(shard.step, shard));
    let (mut lookups, mut marks) = (std::mem::take(&mut shard.lookups), PlacesKnown::default());
    // A compact row's rounding depends on its neighbours, so timing must not decide which lookups share a read. One
    // trainer's lookups have an order, and ask in it. Those of several are rounded alone instead.
    let takes_turns = shard.mode == Mode::Synchronous && lane.config.trainers() == 1;
    let mut may_ask = true;
    lookups.retain_mut(|lookup| {
        let is_served = lookup.serve(lane, shard, wanted.as_mut().filter(|_| may_ask), &mut marks);
        may_ask &= is_served || !takes_turns || lookup.step > shard.step;
        !is_served
    });
    if let Some(wanted) = wanted {
        wanted.ask(Occasion::Lookup, lane, shard);
    }
    let last = shard.stream.reads.last_number();
    lookups.iter_mut().for_each(|lookup| lookup.awaits = lookup.awaits.min(last));
    shard.lookups = lookups;
}

/// Writes the rows of the step after the shard's present one that are not late, for each pack that lacks none.
///
/// With many shards a pack has only a few rows of each. So all packs' rows are found first and then written in one loop, whose
/// cache misses overlap.
pub(crate) fn fill_early(lane: &mut Common, shard: &Shard) -> Vec<(BatchId, Filled)> {
    let all = std::mem::take(&mut lane.early);
    let own =
        all.iter().filter(|it| it.step == shard.step + 1 && !it.rows.pack().rows_of(shard.id).is_empty());
    let slots_of = |it: &Early| shard.joints.get(it.cohort.id).map_or(&[][..], |own| own.slots_of(it.pack));
    for (early, slots) in own.clone().map(|it| (it, slots_of(it))) {
        early.rows.prefetch(shard.id);
        prefetch(&slots[..slots.len().min(AHEAD)]);
    }
    own.clone().for_each(|it| lane.directory.prefetch_ahead(slots_of(it), 0, |&slot| slot));
    let (mut filled, mut writers) = (Vec::with_capacity(all.len()), Vec::with_capacity(all.len()));
    let mut is_marked = false;
    for Early { step, cohort, pack, rows } in own.filter(|it| !it.rows.is_finished(shard.id)) {
        let target = Target { cohort, pack: *pack, rows, step: *step, clocks: &shard.news.clocks };
        if let Some(found) = find(lane, shard, target, None, &mut is_marked, writers.len() as u32) {
            filled.push((rows.pack().id, found));
            writers.push(rows.writer(shard.id));
        }
        if lane.found.iter().map(Vec::len).sum::<usize>() >= WRITTEN_TOGETHER {
            write_found(lane, &mut writers);
        }
    }
    write_found(lane, &mut writers);
    drop(writers);
    lane.early = all;
    filled
}

/// Writes a pack's rows, or `only` those that were late, if each has a good copy or is still late.
fn fill(
    lane: &mut Common,
    shard: &Shard,
    target: Target<'_>,
    only: Option<&[u32]>,
    is_marked: &mut bool,
) -> Option<Filled> {
    let filled = find(lane, shard, target, only, is_marked, 0)?;
    write_found(lane, &mut [target.rows.writer(shard.id)]);
    Some(filled)
}

fn write_found(lane: &mut Common, writers: &mut [RowWriter<'_>]) {
    let [copied, unwritten] = &lane.found;
    gather(&lane.copies, copied, writers);
    write_first_values(&lane.tables, unwritten, writers);
    lane.found.iter_mut().filter(|it| !it.is_empty()).for_each(recycle);
}

/// Adds the rows that [`fill`] would write to those that the lane has found, for the `writer` with this number.
///
/// The answers that are parked for the step count as if they were in their entries. An entry finds its own by its `place`,
/// which is set here unless it `is_marked` already.
fn find(
    lane: &mut Common,
    shard: &Shard,
    target: Target<'_>,
    only: Option<&[u32]>,
    is_marked: &mut bool,
    writer: u32,
) -> Option<Filled> {
    let Target { cohort, pack, rows, step, clocks } = target;
    let Common { tables, directory, copies, found, .. } = lane;
    let is_parked = |it: &&Arrived| it.step <= step && (it.was_peek || only.is_none());
    let parked = Vec::from_iter(shard.parked.iter().filter(is_parked));
    for arrived in parked.iter().filter(|_| !*is_marked) {
        for (i, row) in arrived.rows.iter().enumerate() {
            directory.prefetch_ahead(&arrived.rows, i, |row| row.slot);
            directory[row.slot].place = i as u32;
        }
    }
    *is_marked = true;

    let all = shard.joints.get(cohort.id)?.slots_of(pack);
    let late_slots = only.map(|numbers| Vec::from_iter(numbers.iter().map(|&it| all[it as usize])));
    let slots = late_slots.as_deref().unwrap_or(all);
    let (mut late, mut previewed, mut margin) = (Vec::new(), Vec::new(), i64::MAX);
    let (earlier, mut is_lacking) = (found.each_ref().map(Vec::len), false);
    for (i, &slot) in slots.iter().enumerate() {
        directory.prefetch_ahead(slots, i, |&slot| slot);
        let (entry, number) = (&directory[slot], only.map_or(i as u32, |numbers| numbers[i]));
        let answer = parked.iter().rev().find_map(|arrived| {
            Some((arrived, arrived.rows.get(entry.place as usize).filter(|row| row.slot == slot)?))
        });
        let (copy, version, clock, is_previewed) = match answer {
            Some((arrived, row))
                if row.copy.exists() && !(arrived.was_for_later && row.version < entry.version) =>
            {
                (row.copy, row.version, arrived.clocks.of(entry.table), row.lease.is_previewed)
            }
            Some((arrived, row)) if row.outcome == Outcome::Unchanged && entry.copy.exists() => {
                (entry.copy, entry.version, arrived.clocks.of(entry.table), false)
            }
            _ if step < entry.expires => (entry.copy, entry.version, entry.clock, entry.is(Flags::PREVIEWED)),
            Some((_, row)) if row.outcome == Outcome::Deferred => {
                late.push(number);
                continue;
            }
            _ => {
                is_lacking = true;
                break;
            }
        };
        let good_until = clock.saturating_add(tables[entry.table].read_bound);
        planted!(Bug::IgnoresClock, let good_until = u64::MAX / 2);
        if good_until < clocks.of(entry.table) {
            is_lacking = true;
            break;
        }
        margin = margin.min(good_until.wrapping_sub(shard.news.clocks.of(entry.table)).cast_signed());
        found[usize::from(copies.width(copy) == 0)].push(FoundRow { writer, number, copy, version });
        if is_previewed {
            previewed.push(number);
        }
    }
    if is_lacking {
        found.iter_mut().zip(earlier).for_each(|(list, len)| list.truncate(len));
        return None;
    }
    rows.note_previewed(shard.id, previewed, only.is_some());
    Some(Filled { changes: shard.changes, late, outdated_at: shard.news.pace.saturating_add_signed(margin) })
}
