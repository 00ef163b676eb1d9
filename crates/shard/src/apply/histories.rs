//! What each table remembers of its rounds.
//!
//! A table notes a step's rate even if none of this shard's rows is due. But the tables of one job mostly have the same
//! past, so those with consecutive ids share one [`RoundHistory`], and a round costs as much for 800 tables as for one.

use embank_rows::{Optimizer, TableId};
use embank_wire::transfer::RoundHistory;
use embank_wire::{Echo, Rates, Staleness, Step, Stride};

use super::{rates, watch};

/// In order of id. Only tables that exist are covered, so there are never more stretches than tables.
#[derive(Clone, Default)]
pub(crate) struct Histories(Vec<Stretch>);

#[derive(Clone)]
struct Stretch {
    first: TableId,
    last: TableId,
    kind: TableKind,
    history: RoundHistory,
}

/// What a table's settings mean for its history.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct TableKind {
    /// For how many steps it remembers rates, which is its longest lease.
    steps_kept: u32,
    /// See [`watch::is_watched`].
    is_watched: bool,
}

impl TableKind {
    pub fn new(staleness: &Staleness, optimizer: &Optimizer) -> Self {
        Self {
            steps_kept: staleness.longest_lease(optimizer),
            is_watched: watch::is_watched(staleness, optimizer),
        }
    }
}

/// What a round says to all its tables, besides rates and gradients.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoundTerms {
    pub step: Option<Step>,
    pub hosts: u32,
    pub is_exact: bool,
    /// See [`crate::Round::rules`].
    pub rules: u32,
    /// If it ends a window.
    pub stride: Option<Stride>,
    /// For how many steps it counts in the tables that it has rates for.
    pub trained_steps: u32,
    /// See [`watch::count_rows`].
    pub pushed_rows: u64,
    /// It counts in the tables that it has rates for.
    pub echo: Option<Echo>,
}

impl Histories {
    #[inline]
    pub fn get(&self, table: TableId) -> Option<&RoundHistory> {
        self.find(table).ok().map(|at| &self.0[at].history)
    }

    /// Sets the history of a table, which may be new.
    pub fn set(&mut self, table: TableId, kind: TableKind, history: RoundHistory) {
        self.remove(table);
        let at = self.find(table).expect_err("it was just removed");
        self.0.insert(at, Stretch { first: table, last: table, kind, history });
    }

    pub fn remove(&mut self, table: TableId) -> Option<RoundHistory> {
        let at = self.isolate(table)?;
        Some(self.0.remove(at).history)
    }

    /// Changes the history of one table, if there is such.
    pub fn change(&mut self, table: TableId, change: impl FnOnce(&mut RoundHistory)) {
        if let Some(at) = self.isolate(table) {
            change(&mut self.0[at].history);
        }
    }

    /// Notes a round in the tables that it has `rates` for, and in those that it has rows of. Each of the latter comes
    /// with its default rate.
    pub fn note_round(
        &mut self,
        terms: RoundTerms,
        rates: &Rates,
        with_rows: impl Iterator<Item = (TableId, f32)>,
    ) {
        let mut at = 0;
        for (ids, rate) in rates.runs() {
            while let Some(stretch) = self.0.get(at).filter(|it| it.first <= *ids.end()) {
                if stretch.first < *ids.start() {
                    self.split(at, *ids.start());
                } else {
                    self.split(at, TableId(ids.end().0.saturating_add(1)));
                    // Every shard hears of a step that has a rate for the table.
                    self.0[at].note(terms, Some(rate), true);
                }
                at += 1;
            }
        }
        for (table, default_rate) in with_rows.filter(|&(table, _)| !rates.contains(table)) {
            let Some(at) = self.isolate(table) else { continue };
            let rate = self.0[at].history.rates.is_empty().then_some(default_rate);
            self.0[at].note(terms, rate, terms.rules == 0);
        }
        self.join_equal();
    }

    /// Has each table forget all but so many of its learning rates.
    pub fn keep_latest_rates(&mut self, most: usize) {
        for Stretch { history: RoundHistory { rates, .. }, .. } in &mut self.0 {
            rates.drain(..rates.len().saturating_sub(most));
        }
    }

    /// Over all tables, as they are saved.
    pub fn count_rates(&self) -> usize {
        self.0.iter().map(|it| it.history.rates.len() * (it.last.0 - it.first.0 + 1) as usize).sum()
    }

    pub fn join_equal(&mut self) {
        self.0.dedup_by(|next, kept| {
            let is_equal =
                kept.last.next() == next.first && kept.kind == next.kind && kept.history == next.history;
            if is_equal {
                kept.last = next.last;
            }
            is_equal
        });
    }

    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.iter().flat_map(Stretch::tables)
    }

    /// The tables whose next round is to be measured.
    pub fn measured(&self) -> impl Iterator<Item = (TableId, &RoundHistory)> {
        let measured = self.0.iter().filter(|it| it.is_measured());
        measured.flat_map(|it| it.tables().map(move |table| (table, &it.history)))
    }

    /// The place of a table's stretch, or else where one would belong.
    #[inline]
    fn find(&self, table: TableId) -> Result<usize, usize> {
        let at = self.0.partition_point(|it| it.last < table);
        if self.0.get(at).is_some_and(|it| it.first <= table) { Ok(at) } else { Err(at) }
    }

    /// Gives a table a stretch of its own, and returns the place of that.
    fn isolate(&mut self, table: TableId) -> Option<usize> {
        let at = self.find(table).ok()?;
        self.split(at, table.next());
        Some(at + usize::from(self.split(at, table)))
    }

    /// Lets a new stretch begin with `table`, if that is inside the one `at` this place. Returns whether it is.
    fn split(&mut self, at: usize, table: TableId) -> bool {
        let stretch = &mut self.0[at];
        let is_inside = stretch.first < table && table <= stretch.last;
        if is_inside {
            let rest = Stretch { first: table, ..stretch.clone() };
            stretch.last = TableId(table.0 - 1);
            self.0.insert(at + 1, rest);
        }
        is_inside
    }
}

impl Stretch {
    fn tables(&self) -> impl Iterator<Item = TableId> {
        (self.first.0..=self.last.0).map(TableId)
    }

    fn is_measured(&self) -> bool {
        self.kind.is_watched && watch::is_measured_within(&self.history, 0)
    }

    fn note(&mut self, terms: RoundTerms, rate: Option<f32>, is_counted: bool) {
        let step = terms.step.unwrap_or(self.history.next_step);
        rates::record(&mut self.history, step, terms.hosts, rate, self.kind.steps_kept);
        if let Some(echo) = terms.echo.filter(|_| is_counted && self.is_measured()) {
            watch::note(&mut self.history, echo);
        }
        let steps = if is_counted { terms.trained_steps } else { 0 };
        self.history.rounds = self.history.rounds.saturating_add(steps.into());
        if let Some(rate) = rate.filter(|_| terms.rules > 3) {
            self.history.add_rates(rate, steps);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const TERMS: RoundTerms = RoundTerms {
        step: None,
        hosts: 2,
        is_exact: false,
        rules: 2,
        stride: None,
        trained_steps: 1,
        pushed_rows: 0,
        echo: None,
    };

    fn keeping(steps_kept: u32) -> TableKind {
        TableKind { steps_kept, is_watched: true }
    }

    #[test]
    fn tables_that_share_stretches_remember_what_each_would_by_itself() {
        let mut random = StdRng::seed_from_u64(0);
        let (mut shared, mut apart) = (Histories::default(), vec![Histories::default(); 12]);
        for step in 0..5000 {
            let table = TableId(random.random_range(0..12));
            let (first, rate) = (random.random_range(0..6) / 5 * 4, (step / 3) as f32);
            let rates = Rates::from_iter((first..20).map(|id| (TableId(id), rate + (id / 9) as f32)));
            let (action, terms) =
                (random.random_range(0..20), RoundTerms { step: Some(Step(step % 70)), ..TERMS });
            for (number, histories) in apart.iter_mut().enumerate().chain([(table.0 as usize, &mut shared)]) {
                match action {
                    0 if number == table.0 as usize => _ = histories.remove(table),
                    1..4 if number == table.0 as usize => {
                        histories.set(table, keeping(table.0 / 6), RoundHistory::default())
                    }
                    0..4 => {}
                    _ => histories.note_round(terms, &rates, [(table, 0.5)].into_iter()),
                }
            }
            assert!((0..12).all(|id| shared.get(TableId(id)) == apart[id as usize].get(TableId(id))));
        }
    }

    #[test]
    fn tables_share_one_stretch_again_after_a_step_in_which_only_some_had_rows() {
        let (mut histories, all) = (Histories::default(), Rates::all(0.1));
        (1..=800).for_each(|id| histories.set(TableId(id), keeping(62), RoundHistory::default()));
        let steps = [(&all, 0), (&Rates::default(), 50), (&all, 0)];
        let lengths = [0, 1, 2].map(|step| {
            let (rates, with_rows) = (steps[step].0, (0..steps[step].1).map(|id| (TableId(2 + 2 * id), 0.5)));
            histories.note_round(RoundTerms { step: Some(Step(step as u64)), ..TERMS }, rates, with_rows);
            histories.0.len()
        });
        assert_eq!(lengths, [1, 101, 1]);
    }
}
