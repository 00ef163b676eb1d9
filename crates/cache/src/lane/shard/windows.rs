//! One shard's step while the job is in windows.
//!
//! Entries, leases and the calendar work as in any synchronous job, but every copy ends and every row falls due at one of
//! the shard's turns. So most steps only add their gradients to the rows' sums. At the turn that ends window j the host
//!
//! 1. waits for round j - 1, whose answer has the rows of window j + 1;
//! 2. pushes all that is due, in one part;
//! 3. gives the entries their rows for window j + 1;
//! 4. nominates and reads the rows of window j + 2.
//!
//! What it asks for follows from its entries once round j - 1 is in them, and never from what else has come.

use std::sync::Arc;

use embank_planted::planted;
use embank_rows::{RowId, TableId};
use embank_wire::{Nominees, Rates, ReadKind, Stride, TableSet, WindowAnswer, WindowPart};

use super::{Shard, Step};
use crate::command::Report;
use crate::lane::asking::{Occasion, Wanted};
use crate::lane::blocks::sort_by_table;
use crate::lane::common::Common;
use crate::lane::directory::Slot;
use crate::lane::joint::{Joint, Row};
use crate::lane::policy::leased;
use crate::lane::values::kernels::hold;
use crate::lane::writing::{self, Round};
use crate::windows::WindowStep;

/// What a host keeps for one shard from entering windows until it drains or leaves its rounds.
pub(crate) struct Windows {
    pub stride: Stride,
    /// How many shards the cluster has.
    shards: u32,
    /// Each table's latest rate in the present window, and how many of its steps have had gradients.
    rates: Rates,
    trained_steps: u32,
    /// How many pushes the host had made when the window began. Any further push has taken gradients out of the window's
    /// sums.
    earlier_pushes: u64,
    /// The hot rows in the latest answer to a round.
    hot: Option<Arc<WindowAnswer>>,
}

impl Shard {
    /// The last step of the window that has this `step`, and the length of a window. Outside windows, each step is one.
    #[inline]
    pub fn window_of(&self, step: u64) -> (u64, u64) {
        self.windows
            .as_ref()
            .map_or((step, 1), |it| (it.stride.turn(self.id, it.shards, step), it.stride.steps()))
    }

    /// Whether the next step can begin, if it is a plain step of the same kind as the last.
    pub(super) fn is_ready_for_step(&self) -> bool {
        if self.window_of(self.step).0 == self.step {
            return self.is_round_over();
        }
        // Only a lookup that was given up can have left such a read. Its copies must not come in the middle of a step.
        !self.stream.reads.pending().any(|it| matches!(it.kind, ReadKind::Window { is_ahead: false, .. }))
    }

    /// The first half of a step in windows, which has nothing to send. The next step's rows do not depend on it.
    pub(super) fn begin_window_step(&mut self, window: &WindowStep, shards: u32) {
        let (stride, earlier_pushes) = (window.stride, self.stream.pushes.count());
        let (rates, hot) = Default::default();
        self.windows.get_or_insert(Windows { stride, shards, rates, trained_steps: 0, earlier_pushes, hot });
        (self.step, self.prepared) = (self.step + 1, None);
    }

    /// The second half of a `step` that has gradients for a `joint`.
    pub(super) fn finish_window_step(
        &mut self,
        lane: &mut Common,
        step: &Step,
        joint: &Joint,
        round: Round<'_>,
    ) {
        let (number, window) = (self.step - 1, step.joint.window.as_ref().expect("the step is in windows"));
        let is_turn = self.window_of(number).0 == number;
        let own = self.windows.as_mut().expect("its first half has entered them");
        let seems_drained = own.earlier_pushes != self.stream.pushes.count() && !self.watermark.holds_any();
        if !step.rates.is_empty() {
            own.trained_steps += 1;
            if own.rates != step.rates {
                own.rates = step.rates.zip(&own.rates, Option::or);
            }
        }
        if is_turn {
            self.end_leases_of_hot_rows(lane, number, true);
        }
        let plan = leased::plan(lane, self, &joint.rows, number);
        let due = leased::record(lane, self, &plan, number);
        hold::<false>(lane, &mut self.watermark, &plan.held, round.summands, self.step);
        let last = plan.take_last(&mut lane.spare);
        for (used_in, cohort) in &step.announced {
            if self.joints.get(cohort.id).is_none() {
                self.join(lane, cohort);
            }
            self.joints.get_mut(cohort.id).expect("it was just joined").step = Some(*used_in);
        }
        if is_turn {
            self.take_turn(lane, window, round, last);
        } else if seems_drained && self.watermark.holds_any() {
            // A flush has told the shard that the host holds nothing, and a save would go by that until the next turn.
            writing::push_nothing(lane, self);
        }
        lane.unpin_all(&mut self.share, &due, |&slot| slot);
    }

    /// A shard must assume that a host in windows holds gradients, until a push outside them says otherwise.
    pub(super) fn tell_of_empty_window(&mut self, lane: &mut Common) {
        let is_untold =
            self.windows.as_ref().is_some_and(|it| it.earlier_pushes == self.stream.pushes.count());
        if is_untold && !self.watermark.holds_any() {
            writing::push_nothing(lane, self);
            self.flushes.always_await(self.stream.pushes.count());
        }
    }

    /// Takes what the shard has said of the hot rows of the window that ends at `turn`.
    pub(super) fn hear_of_hot_rows(
        &mut self,
        lane: &mut Common,
        turn: u64,
        answer: Option<Arc<WindowAnswer>>,
    ) {
        let Some(windows) = &mut self.windows else { return };
        windows.hot = answer;
        let report = match windows.hot.clone() {
            Some(answer) => Report::HotRows { turn, answer },
            None => Report::Broken(format!(
                "shard {} has forgotten the job's hot rows, since too many jobs train in windows at once",
                self.id
            )),
        };
        lane.reports.add(self.id, report);
    }

    /// Sends the rows that are `due`, and asks for those of the window after the next.
    fn take_turn(&mut self, lane: &mut Common, window: &WindowStep, round: Round<'_>, due: Vec<Row>) {
        let (turn, stride) = (self.step - 1, window.stride.steps());
        let coming =
            if window.is_closing { Vec::new() } else { self.rows_of_window(lane, turn + 2 * stride) };
        let moves = window.moves.iter().find(|it| it.0 == self.id).map(|it| it.1.clone());
        let own = self.windows.as_mut().expect("only a shard in windows has turns");
        let rates = std::mem::take(&mut own.rates);
        planted!(Bug::MovesCountAfterFlush, own.earlier_pushes = self.stream.pushes.count());
        let part = WindowPart {
            trained_steps: std::mem::take(&mut own.trained_steps),
            nominees: nominate(lane, &coming, &window.tables),
            moves: moves.unwrap_or_default(),
            has_all_sums: window.has_moves && own.earlier_pushes == self.stream.pushes.count(),
            checksum: window.checksum,
        };
        writing::push_window(lane, self, Round { rates: Some(&rates), ..round }, due, window.stride, part);
        self.windows.as_mut().expect("it is still in them").earlier_pushes = self.stream.pushes.count();

        std::mem::take(&mut self.parked).into_iter().for_each(|arrived| arrived.install(lane, self));
        self.end_leases_of_hot_rows(lane, turn, false);
        if !window.is_closing {
            let mut wanted = Wanted::new(turn + stride + 1, self);
            planted!(Bug::TurnAsksByWhatHasCome, let coming = if self.has_ageing_news(lane) { Vec::new() } else { coming });
            wanted.add_lacking(lane, &coming, |row| row.slot, Some(&self.news.clocks));
            wanted.insist();
            wanted.ask(Occasion::Turn, lane, self);
        }
    }

    /// The rows that are announced for the window that ends at `turn`: each once, with its occurrences, in order of table.
    fn rows_of_window(&self, lane: &mut Common, turn: u64) -> Vec<Row> {
        let joints =
            self.joints.iter().filter(|it| it.step.is_some_and(|step| self.window_of(step).0 == turn));
        let joints = Vec::from_iter(joints);
        let mut rows = Vec::<Row>::with_capacity(joints.iter().map(|it| it.rows.len()).sum());
        for joint in joints {
            for (i, row) in joint.rows.iter().enumerate() {
                lane.directory.prefetch_ahead(&joint.rows, i, |row| row.slot);
                let entry = &mut lane.directory[row.slot];
                match rows.get_mut(entry.place as usize).filter(|it| it.slot == row.slot) {
                    Some(earlier) => {
                        earlier.occurrences = earlier.occurrences.saturating_add(row.occurrences)
                    }
                    None => {
                        entry.place = rows.len() as u32;
                        rows.push(*row);
                    }
                }
            }
        }
        sort_by_table(&mut rows, |row| row.table);
        rows
    }

    /// Has the copies of the rows that are hot in the window that ends at `turn`, or in the next, end with the next.
    /// If it `pushes`, this turn takes along all that they hold.
    ///
    /// A shard adds a hot row's move in place of the round's sums for it, so those must be of that one window. And the
    /// trainers serve a row that has cooled for just one more window, after which its copy must have all its moves.
    fn end_leases_of_hot_rows(&mut self, lane: &mut Common, turn: u64, pushes: bool) {
        let Some(Windows { stride, hot: Some(answer), .. }) = &self.windows else { return };
        let slots = find_all(lane, answer.hot.iter().map(|(row, _)| (row.table, row.id)));
        let end = turn + stride.steps() + 1;
        planted!(Bug::HotRowKeepsItsCopy, let end = u64::MAX);
        planted!(Bug::HotRowKeepsEarlierSums if pushes, return);
        for &slot in &slots {
            let entry = &mut lane.directory[slot];
            (entry.expires, entry.lease_beyond_copy, entry.max_occurrences) = (entry.expires.min(end), 0, 0);
        }
        if pushes {
            leased::make_due(lane, self, &slots, turn);
        }
    }
}

/// The entries of those of the `rows` that have one.
fn find_all(lane: &Common, rows: impl Iterator<Item = (TableId, RowId)>) -> Vec<Slot> {
    let Common { tables, directory, .. } = lane;
    let rows = rows.filter_map(|(table, id)| tables.find(table).map(|it| (it, id, directory.tag(it, id))));
    let rows = Vec::from_iter(rows);
    let find = |(i, &(table, id, tag))| {
        directory.prefetch_search(&rows, i, |it| it.2);
        directory.search(tag, table, id)
    };
    rows.iter().enumerate().filter_map(find).collect()
}

/// Lists those of a window's `rows` that belong to the `trained` tables.
fn nominate(lane: &mut Common, rows: &[Row], trained: &TableSet) -> Nominees {
    let is_compact = lane.tables.summary().has_compact;
    let (Common { tables, directory, listed, .. }, mut counts) = (lane, Vec::with_capacity(rows.len()));
    for of_table in rows.chunk_by(|a, b| a.table == b.table) {
        let known = &tables[of_table[0].table];
        if known.is_forgotten || !trained.contains(known.id) {
            continue;
        }
        for (i, row) in of_table.iter().enumerate().take(Nominees::MAX_ROWS - counts.len()) {
            directory.prefetch_ahead(of_table, i, |row| row.slot);
            listed.add(known.id, directory[row.slot].id);
            counts.push(row.occurrences);
        }
    }
    Nominees::new(listed.finish(), counts.into_iter(), is_compact)
}
