//! Takes a round's optimizer steps, on a shard's rows or on copies of them.
//!
//! A row's lease, rate and step are long chains of operations on single numbers. So rows are first only found, and what
//! those chains need of them is put in columns. The chains are then taken for a few dozen rows at once, a row in each
//! lane of a vector. Rows of different tables go together as long as their tables have the same [`StepRule`].

use std::ops::Range;

use embank_planted::planted;
use embank_rows::{Optimizer, ROWS_AT_ONCE, Rounding, StepColumns, SteppedRows, Storage, Uses, vectorised};
use embank_store::Slot;
use embank_wire::Step;
use embank_wire::transfer::RoundHistory;
use zerocopy::transmute;

use crate::apply::histories::RoundTerms;
use crate::apply::lease::{Calendar, RowUsage, UsageLayout};
use crate::apply::mentions::SummedRow;
use crate::apply::rates;
use crate::apply::sums::Finisher;
use crate::apply::watch::Sample;
use crate::persist::copy_on_write::CopyOnWrite;
use crate::table::{ApplyContext, RowBatch, ShardTable};
use crate::windows::moves::Moves;

/// Rows in the widest vector.
const LANES: usize = 16;
/// For fewer rows, a vector's divisions take longer than their own.
const LEAST_ROWS_IN_LANES: usize = 3;

/// Takes one round's steps on one table's rows, or on copies of them.
pub(crate) struct Stepper<'a> {
    rule: StepRule,
    history: &'a RoundHistory,
    /// The rows whose steps are sketched, if any are.
    sample: Option<Sample>,
}

/// All that a row's step and new usage follow from, besides the row, its sum and its rate.
#[derive(Clone, Copy, PartialEq)]
struct StepRule {
    optimizer: Optimizer,
    step: Step,
    is_exact: bool,
    /// The table's calendar as it is after the round.
    calendar: Calendar,
}

impl<'a> Stepper<'a> {
    /// The table's `history` must have the round in it.
    #[inline]
    pub fn new(table: &ShardTable, history: &'a RoundHistory, terms: RoundTerms) -> Self {
        let calendar =
            match (Calendar::new(&table.spec, &table.staleness, history, terms.stride), terms.rules) {
                (calendar, 0) => calendar.with_limit(false),
                (calendar, 1) => calendar.with_limit(table.retention.max_rows.is_some()),
                (calendar, _) => calendar,
            };
        let sample = terms.step.and_then(|_| Sample::of(table, history, terms.pushed_rows));
        let (layout, sample) = match (terms.rules, sample) {
            (..5, _) => (UsageLayout::EARLIER, None),
            (_, None) => (UsageLayout::PLAIN, None),
            (_, sample) => (UsageLayout::SKETCHED, sample),
        };
        let calendar = calendar.with_layout(layout);
        let step = Step(history.next_step.0.wrapping_sub(1));
        Self {
            rule: StepRule { optimizer: table.spec.optimizer, step, is_exact: terms.is_exact, calendar },
            history,
            sample,
        }
    }

    /// Changes one row's `floats`, and returns its new usage.
    #[inline]
    pub fn step(
        &self,
        floats: &mut [f32],
        usage: RowUsage,
        sum: &SummedRow,
        gradient: &[f32],
        scratch: &mut Vec<f32>,
    ) -> RowUsage {
        let (rate, usage) = self.rule.rate_and_usage(self.rate(usage, sum), usage, sum.occurrences);
        planted!(Bug::RoundIgnoresSchedule, let rate = self.rule.optimizer.lr());
        let gradient = self.rule.optimizer.decayed(gradient, floats, sum.uses, scratch);
        self.rule.optimizer.step(floats, gradient, rate);
        usage
    }

    /// The mean rate of a row's gradients.
    #[inline(always)]
    fn rate(&self, usage: RowUsage, sum: &SummedRow) -> f32 {
        sum.rate().unwrap_or_else(|| rates::mean_of_last(self.history, self.rule.steps_held(usage)))
    }
}

impl StepRule {
    #[inline(always)]
    fn steps_held(&self, usage: RowUsage) -> u32 {
        if self.is_exact { 1 } else { self.calendar.steps_held(usage, self.step) }
    }

    /// The rate of a row's step, given that of its gradients, and its usage afterwards. The compiler vectorises this
    /// only while it has no calls, loops or casts from floats to integers.
    #[inline(always)]
    fn rate_and_usage(&self, rate: f32, usage: RowUsage, occurrences: u32) -> (f32, RowUsage) {
        let rate = self.calendar.damped(rate, usage, self.step, self.steps_held(usage), occurrences);
        (rate, self.calendar.after_round(usage, self.step, occurrences))
    }
}

/// One of a round's tables.
pub(super) struct SteppedTable<'a> {
    /// The table's position among the shard's tables.
    place: usize,
    stepper: Stepper<'a>,
    /// The number of a table of the round that has the same rule, which may be this one.
    rule_number: usize,
}

impl<'a> SteppedTable<'a> {
    /// For the tables at these places. A push has those of one width side by side, so each is compared with the last
    /// few rules and not with all.
    pub fn all(steppers: impl ExactSizeIterator<Item = (usize, Stepper<'a>)>) -> Vec<Self> {
        const RULES_COMPARED: usize = 8;
        let (mut tables, mut firsts) = (Vec::<Self>::with_capacity(steppers.len()), Vec::<usize>::new());
        for (place, stepper) in steppers {
            let mut latest = firsts.iter().copied().rev().take(RULES_COMPARED);
            let rule_number =
                latest.find(|&it| tables[it].stepper.rule == stepper.rule).unwrap_or_else(|| {
                    firsts.push(tables.len());
                    tables.len()
                });
            tables.push(Self { place, stepper, rule_number });
        }
        tables
    }
}

/// Takes a round's steps on a shard's rows.
pub(super) struct Steps<'a, 'g> {
    pub at: ApplyContext,
    pub tables: &'a mut [ShardTable],
    pub stepped: &'a [SteppedTable<'a>],
    pub moves: &'a Moves<'a>,
    pub guard: &'a mut CopyOnWrite<'g>,
    pub batch: &'a mut RowBatch,
    /// How many of the batch's rows have been found.
    pub taken: usize,
    pub waiting: Columns,
    pub scratch: Vec<f32>,
}

/// Rows that have been found and have yet to take their step, all by one rule.
#[derive(Default)]
pub(super) struct Columns {
    count: usize,
    rule_number: usize,
    /// Each row's table, its slot there, and its number among the sums that are being finished.
    rows: [(usize, Slot, u32); ROWS_AT_ONCE],
    steps: StepColumns,
    occurrences: [u32; ROWS_AT_ONCE],
    /// A column for each word of a [`RowUsage`].
    usages: [[u32; ROWS_AT_ONCE]; 3],
}

impl Finisher for Steps<'_, '_> {
    fn expect(&mut self, rows: &[SummedRow]) {
        let table = |row: &SummedRow| &self.tables[self.stepped[row.table as usize].place];
        self.batch.for_changing(rows.iter().map(|row| (table(row), row.id)));
        self.taken = 0;
    }

    fn finish(&mut self, sums: &[SummedRow], gradients: &[f32], dim: usize) {
        for (number, sum) in sums.iter().enumerate() {
            let rule_number = self.stepped[sum.table as usize].rule_number;
            if rule_number != self.waiting.rule_number {
                self.step_waiting(sums, gradients, dim);
                self.waiting.rule_number = rule_number;
            }
            self.take(number, sum, &gradients[number * dim..][..dim]);
        }
        self.step_waiting(sums, gradients, dim);
    }
}

impl Steps<'_, '_> {
    /// Finds a row and queues its step. A row that has a move, or whose floats must be decoded, is changed at once.
    #[inline(always)]
    fn take(&mut self, number: usize, sum: &SummedRow, gradient: &[f32]) {
        let SteppedTable { place, ref stepper, .. } = self.stepped[sum.table as usize];
        let (at, table, row) = (self.at, &mut self.tables[place], self.batch.distinct_at(self.taken, sum.id));
        self.taken += 1;
        if table.has_applied(at, row) {
            return;
        }
        planted!(Bug::AcknowledgedButDropped if at.index.0.is_multiple_of(64), return);
        let (own_move, mut is_waiting) = (self.moves.of(sum), false);
        let may_wait = table.spec.storage == Storage::F32 && own_move.is_none();
        let slot = table.change(at, row, 1, self.guard, |header, floats| {
            planted!(Bug::HalfAppliedPush if at.index.0.is_multiple_of(64), return Rounding::Nearest);
            let mut usage = RowUsage::of(header);
            if let Some(sample) = stepper.sample {
                // The trainers have seen the steps of a row that has a move.
                let sketch = own_move.is_none().then(|| sample.sketch(sum.id, floats, gradient));
                usage = usage.with_sketch(sketch.unwrap_or_default());
            }
            if may_wait {
                let (i, waiting) = (self.waiting.count, &mut self.waiting);
                waiting.steps.set(i, floats, stepper.rate(usage, sum));
                waiting.set_usage(i, usage);
                (waiting.occurrences[i], is_waiting) = (sum.occurrences, true);
            } else if own_move.is_some_and(|it| it.add_to(floats, header.version)) {
                let StepRule { calendar, step, .. } = &stepper.rule;
                header.usage = calendar.after_round(usage, *step, sum.occurrences).into();
            } else {
                header.usage = stepper.step(floats, usage, sum, gradient, &mut self.scratch).into();
            }
            planted!(Bug::RoundsByLogPosition, return crate::planted_bugs::by_position(header.id, at.index));
            Rounding::Random(header.id, header.version)
        });
        if is_waiting {
            self.waiting.rows[self.waiting.count] = (place, slot, number as u32);
            self.waiting.count += 1;
        }
    }

    #[inline(never)]
    fn step_waiting(&mut self, sums: &[SummedRow], gradients: &[f32], dim: usize) {
        let rule = &self.stepped[self.waiting.rule_number].stepper.rule;
        let waiting = &mut self.waiting;
        waiting.work_out(rule);
        planted!(Bug::RoundIgnoresSchedule, waiting.steps.rates.fill(rule.optimizer.lr()));
        let mut rows = WaitingRows { tables: self.tables, waiting, sums, gradients, dim };
        rule.optimizer.step_many(&mut rows, dim, &waiting.steps, &mut self.scratch);
        waiting.count = 0;
    }
}

impl Columns {
    /// Replaces each row's rate and usage by [`StepRule::rate_and_usage`]. Lanes without a row get anything.
    fn work_out(&mut self, rule: &StepRule) {
        match self.count {
            ..LEAST_ROWS_IN_LANES => self.work_out_rows(rule, 0..self.count),
            LEAST_ROWS_IN_LANES..=LANES => vectorised!({ self.work_out_rows(rule, 0..LANES) }),
            _ => vectorised!({ self.work_out_rows(rule, 0..ROWS_AT_ONCE) }),
        }
    }

    #[inline(always)]
    fn work_out_rows(&mut self, rule: &StepRule, rows: Range<usize>) {
        // A copy, because the loop is not vectorised if its stores might overwrite the original.
        let rule = *rule;
        for i in rows {
            let (rate, usage) = rule.rate_and_usage(self.steps.rates[i], self.usage(i), self.occurrences[i]);
            self.set_usage(i, usage);
            self.steps.rates[i] = rate;
        }
    }

    #[inline(always)]
    fn usage(&self, i: usize) -> RowUsage {
        transmute!([self.usages[0][i], self.usages[1][i], self.usages[2][i]])
    }

    #[inline(always)]
    fn set_usage(&mut self, i: usize, usage: RowUsage) {
        let words: [u32; 3] = transmute!(usage);
        [self.usages[0][i], self.usages[1][i], self.usages[2][i]] = words;
    }
}

struct WaitingRows<'a> {
    tables: &'a mut [ShardTable],
    waiting: &'a Columns,
    sums: &'a [SummedRow],
    gradients: &'a [f32],
    dim: usize,
}

impl<'a> SteppedRows<'a> for WaitingRows<'a> {
    #[inline(always)]
    fn count(&self) -> usize {
        self.waiting.count
    }

    #[inline(always)]
    fn gradient(&self, i: usize) -> &'a [f32] {
        &self.gradients[self.waiting.rows[i].2 as usize * self.dim..][..self.dim]
    }

    #[inline(always)]
    fn uses(&self, i: usize) -> Uses {
        self.sums[self.waiting.rows[i].2 as usize].uses
    }

    /// Also stores the row's new usage, so that the row is looked up only once more.
    #[inline(always)]
    fn row(&mut self, i: usize) -> &mut [f32] {
        let (place, slot, _) = self.waiting.rows[i];
        let (header, floats) = self.tables[place].changed_row(slot);
        header.usage = self.waiting.usage(i).into();
        floats
    }
}
