//! A round: add up all hosts' gradients of a step, and take one optimizer step for each row, in one pass over all tables.
//!
//! The sum of floats depends on their order, so a round's pushes are logged in the order of their hosts, and never in
//! that of their arrival. A [`crate::Preview`] shows readers the step before it is logged, with the same arithmetic.

use embank_rows::{ShardSalt, TableId};
use embank_wire::{
    Author, Catalog, Echo, Forecast, JobId, Positions, Push, Rates, Step, TableInfo, WriterId,
};
use serde::{Deserialize, Serialize};

use crate::apply::histories::RoundTerms;
use crate::apply::mentions::SummedTable;
use crate::apply::overlaps::JobOverlaps;
use crate::apply::rates::{self, RoundRates};
use crate::apply::steps::{SteppedTable, Stepper, Steps};
use crate::apply::watch;
use crate::shard::Shard;
use crate::table::ApplyContext;
use crate::windows::WindowRound;
use crate::windows::moves::Moves;
use crate::writers::WriterState;
use crate::writers::seats::Seat;

/// What one job's hosts have pushed to a shard in one step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Round {
    /// The step of a synchronous job. A free-running job has none, and each table counts its own rounds instead.
    pub step: Option<Step>,
    /// How many hosts the job has.
    pub hosts: u32,
    /// The learning rates. A table that has none here keeps its last one.
    pub rates: Rates,
    /// In the order in which they are added up, and without their tags.
    pub pushes: Vec<Push>,
    /// Whether all of its gradients are of this very step, so that no row steps at a mean of earlier rates.
    pub is_exact: bool,
    /// What the hosts' forecasts have in common.
    pub overlaps: JobOverlaps,
    /// The rules by which it is applied, so that an earlier release's log is replayed to the bits that it gave.
    /// Under 0 it counts as one of a table's rounds even with no rate for it, and a `max_rows` shortens no lease.
    /// Nor are the rates bounded that all tables remember together, since its rows step at those.
    /// Under 1 fixed leases are short for just as long as the table has a `max_rows`.
    /// Under 2 it does not count among its author's rounds.
    /// Under 3 it adds nothing to its tables' sums of rates.
    /// Under 4 it sketches no row's step, and a row remembers more bits of the step's number instead.
    pub rules: u32,
    /// If it ends a window of a job that has long rounds.
    pub window: Option<Box<WindowRound>>,
    /// If the primary has measured it. See `watch.rs`.
    pub echo: Option<Echo>,
    /// The hosts of a synchronous round that are [new](embank_wire::RoundTag::is_newcomer) to it, in order.
    pub newcomers: Vec<u32>,
}

impl Round {
    /// The [`Self::rules`] of this release.
    pub const RULES: u32 = 5;

    /// The round of these tagged `pushes`, at the mean of the rates that they name. [`Shard::round_of`] is quicker,
    /// and also elects a window's hot rows and measures the echo.
    pub fn new(step: Option<Step>, hosts: u32, pushes: Vec<Push>, catalog: &Catalog) -> Self {
        Self::with_salts(step, hosts, pushes, catalog, |id| catalog.table(id).map(TableInfo::shard_salt))
    }

    fn with_salts(
        step: Option<Step>,
        hosts: u32,
        mut pushes: Vec<Push>,
        catalog: &Catalog,
        salt_of: impl Fn(TableId) -> Option<ShardSalt>,
    ) -> Self {
        let is_exact = pushes.iter().all(|push| push.tag.as_ref().is_some_and(|tag| tag.is_exact));
        let job = pushes.iter().find_map(|push| Some(push.tag.as_ref()?.job)).unwrap_or_default();
        // The pushes are in order of host, and only last parts have forecasts.
        let forecasts = Vec::from_iter(pushes.iter().filter_map(Push::forecast));
        let mut overlaps = JobOverlaps { job, hosts: Vec::new() };
        if forecasts.len() == hosts as usize {
            overlaps.hosts = Forecast::overlaps(&forecasts, |id| salt_of(id).unwrap_or(ShardSalt(0)));
        }
        let window = WindowRound::of(&pushes).map(Box::new);
        let (mut rates, mut newcomers) = (RoundRates::new(step), Vec::new());
        for tag in pushes.iter_mut().filter_map(|push| push.tag.take()) {
            if tag.is_newcomer && step.is_some() && newcomers.last() != Some(&tag.host) {
                newcomers.push(tag.host);
            }
            rates.add(&tag.rates);
            rates.bound_by(catalog);
        }
        let mut last = Positions::default();
        for push in &mut pushes {
            if std::mem::replace(&mut last, push.positions.clone()) == push.positions {
                push.positions = Positions::default();
            }
        }
        let (rates, rules) = (rates.means(), Self::RULES);
        Self { step, hosts, rates, pushes, is_exact, overlaps, rules, window, echo: None, newcomers }
    }

    /// The hosts of a synchronous round, whose parts are in their order. Only the earlier steps of a drain may lack some
    /// hosts, and their order then tells nothing.
    fn seats(&self) -> impl Iterator<Item = (WriterId, Seat)> {
        let by_host = || self.pushes.chunk_by(|a, b| a.writer == b.writer);
        let has_all = by_host().count() == self.hosts as usize;
        by_host().zip(0..).filter(move |_| has_all).map(|(parts, host)| {
            (parts[0].writer, Seat { job: JobId(parts[0].author.0), term: self.overlaps.job, host })
        })
    }

    /// The one author of all its pushes, whose hosts count it for themselves. To all others it is an outside write.
    fn author(&self) -> Option<Author> {
        let author = self.pushes.first()?.author;
        let is_one = self.pushes.iter().all(|push| push.author == author);
        (is_one && author != Author(0) && self.rules > 2).then_some(author)
    }
}

impl Shard {
    /// As [`Round::new`], with this shard's tables. The rows of the `pushes` must have been [fetched](Self::fetch_pushes).
    pub fn round_of(&self, step: Option<Step>, hosts: u32, mut pushes: Vec<Push>) -> Round {
        let windows = pushes.iter_mut().filter_map(|push| push.tag.as_mut()?.window.as_mut());
        let nominees = Vec::from_iter(windows.map(|it| std::mem::take(&mut it.nominees)));
        // A drain's rounds are closed several at a time, so the rows are not yet as each will find them.
        let is_drain = pushes.iter().any(|push| push.tag.as_ref().is_some_and(|tag| tag.part.is_drain()));
        let salt_of = |id| self.tables.get(&id).map(|table| table.salt);
        let mut round = Round::with_salts(step, hosts, pushes, &self.catalog, salt_of);
        if let Some(window) = &mut round.window {
            let turn = step.unwrap_or_default();
            (window.elected, window.lag) = self.elect(&nominees, &round.rates, turn, window.stride);
        }
        if step.is_some() && !is_drain && !round.is_exact {
            round.echo = self.echo_of(&round);
        }
        round
    }

    /// An empty round, if restores have brought far more rates than any round leaves. A restore cannot bound them
    /// itself, since those in an earlier release's log did not.
    pub fn round_to_bound_rates(&self) -> Option<Round> {
        (self.histories.count_rates() > 2 * rates::MAX_RATES).then(|| self.round_of(None, 1, Vec::new()))
    }

    pub(crate) fn take_round(&mut self, at: ApplyContext, round: &Round) {
        let pushes: Vec<_> = round.pushes.iter().filter(|push| self.writers.take(push)).collect();
        let window = round.window.as_deref();
        let moves = self.moves_that_count(round, &pushes);
        if round.step.is_some() {
            pushes.iter().for_each(|push| self.writers.note_step(push.writer, &round.rates, at.index));
            for (writer, seat) in round.seats() {
                if matches!(self.writers.state(writer), WriterState::Open { .. }) {
                    self.writers.seats.take(writer, seat, round.newcomers.binary_search(&seat.host).is_ok());
                }
            }
        }
        self.writers.in_windows.extend(pushes.iter().filter(|_| window.is_some()).map(|push| push.writer));
        self.overlaps.replace(&round.overlaps);
        self.hot_lists.note_round(round.overlaps.job, round.author().unwrap_or_default(), window);
        self.apply_verdicts(at, &pushes);
        let entry_name = self.entry_name();
        pushes.iter().for_each(|push| self.sums.mentions.count(&self.tables, push, entry_name));
        let moves = Moves::new(moves, &mut self.sums.mentions);

        let Round { step, hosts, is_exact, rules, echo, .. } = *round;
        let (stride, trained_steps) = window.map_or((None, 1), |it| (Some(it.stride), it.trained_steps));
        let pushed_rows = watch::count_rows(&round.pushes);
        let terms = RoundTerms { step, hosts, is_exact, rules, stride, trained_steps, pushed_rows, echo };
        let default_rate = |it: &SummedTable| (it.id, self.tables.at(it.place).spec.optimizer.lr());
        self.histories.note_round(terms, &round.rates, self.sums.mentions.tables().iter().map(default_rate));
        self.count_round(at, round);
        self.count_training(at.index, &pushes);
        self.step_rows(at, terms, &pushes, &moves);
        if let Some(most) = rates::most_kept(self.catalog.tables.len()).filter(|_| round.rules > 0) {
            self.histories.keep_latest_rates(most);
        }
    }

    /// Moves the counts and clocks of the tables that have rows in the round.
    fn count_round(&mut self, at: ApplyContext, round: &Round) {
        let (author, positions) =
            (round.author(), Vec::from_iter(round.pushes.iter().flat_map(|it| &*it.positions)));
        self.news.note_write(author, at.index);
        author.inspect(|&author| self.job_rounds.add(author, at.index));
        for summed in self.sums.mentions.tables() {
            let stats = self.tables.stats_at(summed.place);
            stats.note_writes(summed.writes, at.index);
            positions.iter().for_each(|it| stats.runs.note(it));
            stats.trained_at = at.index;
            // Rows that were not admitted take no step.
            let steps = u64::from(summed.updates > 0);
            stats.updates = stats.updates.wrapping_add(summed.updates);
            stats.raise_version_bound(steps);
            stats.raise_clock(steps, author, at.index);
        }
    }

    fn step_rows(&mut self, at: ApplyContext, terms: RoundTerms, pushes: &[&Push], moves: &Moves<'_>) {
        let Self { tables, sums, histories, snapshots, batch, .. } = self;
        let places = Vec::from_iter(sums.mentions.tables().iter().map(|it| it.place));
        places.iter().for_each(|&place| tables.at(place).prefetch());
        let stepper = |it: &SummedTable| {
            (
                it.place,
                Stepper::new(tables.at(it.place), histories.get(it.id).expect("each table has one"), terms),
            )
        };
        let stepped = &SteppedTable::all(sums.mentions.tables().iter().map(stepper));
        tables.change(&places, |tables| {
            snapshots.guard(|guard| {
                let (waiting, scratch) = Default::default();
                sums.add_up(
                    pushes,
                    &mut Steps { at, tables, stepped, moves, guard, batch, taken: 0, waiting, scratch },
                );
            });
        });
    }
}
