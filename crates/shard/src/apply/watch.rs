//! Suspends the default slack where gradients show that it harms the model. `journal/design/tagged-visits.md` has the runs.
//!
//! The calendar judges a row by its counts. They cannot show that samples which follow each other agree, as those of a
//! visit do, so that even old rows must learn within a few steps. Gradients do show it. A host that has not seen a row's
//! latest step asks for that step again, which is the [`Echo`]. Where samples are independent, its mean is about zero.
//!
//! Now and then a shard *measures* a table's rounds, until it is sure on which side of a limit the echo lies. Above it,
//! every row is urgent and due in every step, for some thousands of steps. A slack that the user has given is left alone.
//! So are the rounds of free-running jobs, whose models were no better with less slack.
//!
//! A sampled row keeps a [`StepSketch`] of its latest step in its header. The primary multiplies those with a round's
//! gradients and logs the sums, because a replay over a fuzzy scan could not see them. So the verdict follows from the log.
//! One sum covers all of a round's tables, since each may have only a few rows on a shard.

use embank_rows::{Optimizer, RowId, StepSketch, TableId, mix, project, projected_step};
use embank_wire::transfer::RoundHistory;
use embank_wire::{Echo, Push, SlackWatch, Staleness, Step};

use crate::apply::lease::Calendar;
use crate::apply::round::Round;
use crate::shard::Shard;
use crate::table::{RowBatch, ShardTable, current_floats};

/// The echo that is allowed, as a share of the progress.
const LIMIT: f64 = 0.007;
/// A verdict needs the echo to be so many standard errors from the limit, over at least so many rounds.
const CERTAINTY: f64 = 2.5;
const FEWEST_ROUNDS: u32 = 32;
/// An echo that is still too near to the limit to tell after so many counts as harmless.
const MOST_ROUNDS: u32 = 2048;
/// Gradients that hardly ever oppose a step do not depend on their rows, as in a test that sums its lookups. Fresher rows
/// would not change them. With real labels, the products against are over two thirds of those along.
const LEAST_OPPOSITION: f32 = 0.125;
/// After a harmless verdict a table is left for half of its age, within these bounds. A new one is left for the first.
const RESTS: [u64; 2] = [128, 1024];
/// A suspension lasts for the first of these steps, and twice as long if the next verdict is the same, up to the second.
const SUSPENSIONS: [u32; 2] = [4096, 32_768];
/// Rows are sketched from so many steps before they are measured.
const LEAD: u64 = 32;
/// A larger round is sampled, so that about this many of its pushed rows count.
const SAMPLED_ROWS: u64 = 4096;

/// Which of a table's rows are sampled in one round, and along which directions.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    salt: u64,
    highest_key: u64,
}

/// One host's gradient for a sampled row.
struct Projection {
    key: u64,
    /// Its table's place among the measured ones.
    table: u32,
    /// In the order of the hosts.
    number: u32,
    id: RowId,
    occurrences: u32,
    length: f32,
}

struct MeasuredTable<'a> {
    table: &'a ShardTable,
    sample: Sample,
    calendar: Calendar,
    step: Step,
}

/// Whether a table's rows earn leases under the default slack, which only the two Adagrads have.
#[inline]
pub(crate) fn is_watched(staleness: &Staleness, optimizer: &Optimizer) -> bool {
    staleness.slack.is_none() && staleness.adaptive && staleness.longest_lease(optimizer) > 0
}

/// Whether such a table's rounds are being measured, or will be within so many `steps`.
#[inline]
pub(crate) fn is_measured_within(history: &RoundHistory, steps: u64) -> bool {
    history.age().steps.saturating_add(steps) >= history.watch.measured_from.max(RESTS[0])
}

/// Whether a table with this `history` has no slack for now, unless the user has given it one.
#[inline]
pub(crate) fn is_suspended(history: &RoundHistory) -> bool {
    history.age().steps < history.watch.suspended_until
}

/// Adds the `echo` of a measured round that is about to be counted in a `history`, and reaches a verdict if that is enough.
pub(crate) fn note(history: &mut RoundHistory, echo: Echo) {
    let (age, watch) = (history.age().steps, &mut history.watch);
    let add = |sum: f32, more: f32| (sum + more).min(Echo::MAX);
    watch.sum = Echo {
        along: add(watch.sum.along, echo.along),
        against: add(watch.sum.against, echo.against),
        progress: add(watch.sum.progress, echo.progress),
    };
    let (spread, more) = (f64::from(watch.spread), excess(echo));
    watch.spread = ((spread * spread + more * more).sqrt() as f32).min(Echo::MAX);
    watch.rounds = watch.rounds.saturating_add(1);

    let is_sure = excess(watch.sum).abs() > CERTAINTY * f64::from(watch.spread);
    if watch.rounds < if is_sure { FEWEST_ROUNDS } else { MOST_ROUNDS } {
        return;
    }
    let is_steady = watch.sum.against < LEAST_OPPOSITION * watch.sum.along;
    *watch = if is_sure && excess(watch.sum) > 0.0 && !is_steady {
        let suspension = watch.suspension.saturating_mul(2).clamp(SUSPENSIONS[0], SUSPENSIONS[1]);
        let suspended_until = age.saturating_add(suspension.into());
        let measured_from = suspended_until.saturating_add(LEAD);
        SlackWatch { suspended_until, suspension, measured_from, ..SlackWatch::default() }
    } else {
        let measured_from = age.saturating_add((age / 2).clamp(RESTS[0], RESTS[1]));
        SlackWatch { measured_from, ..SlackWatch::default() }
    };
}

/// The rows that `pushes` have, each counted once for each host.
pub(crate) fn count_rows(pushes: &[Push]) -> u64 {
    pushes.iter().map(|push| push.rows.count() as u64).sum()
}

impl Sample {
    /// That of the rows which are sketched in a round of so many `pushed_rows`, if any of this `table` are.
    #[inline]
    pub fn of(table: &ShardTable, history: &RoundHistory, pushed_rows: u64) -> Option<Self> {
        (is_measured_within(history, LEAD) && is_watched(&table.staleness, &table.spec.optimizer)).then(
            || Self {
                // Each measurement has other rows.
                salt: mix(table.salt.0 ^ history.watch.measured_from),
                highest_key: (u64::MAX / pushed_rows.max(1)).saturating_mul(SAMPLED_ROWS),
            },
        )
    }

    /// Of the step that row `id`, with these `floats`, is about to take on a `gradient`. Only a sampled row has one.
    #[inline]
    pub fn sketch(self, id: RowId, floats: &[f32], gradient: &[f32]) -> StepSketch {
        let dim = gradient.len();
        let step = |key| projected_step(project(gradient, key as u8), &floats[dim..], dim).into();
        self.key(id).map_or_else(StepSketch::default, step)
    }

    #[inline]
    fn key(self, id: RowId) -> Option<u64> {
        Some(mix(id.0 ^ self.salt)).filter(|&key| key <= self.highest_key)
    }
}

impl Shard {
    /// That of a `round` which is about to be logged, if it has rows of tables that are being measured. It depends on
    /// neither the ids of tables nor the hash seed. The rows must have been [fetched](Self::fetch_pushes).
    pub(crate) fn echo_of(&self, round: &Round) -> Option<Echo> {
        let tables = self.measured_tables(round);
        if tables.is_empty() {
            return None;
        }
        let mut projections = project_rows(&round.pushes, &tables);
        projections.sort_unstable_by_key(|it| (it.key, it.table, it.number));
        let rows = Vec::from_iter(projections.chunk_by(|a, b| (a.key, a.table) == (b.key, b.table)));
        let (mut along, mut against, mut progress) = (0.0, 0.0, 0.0);
        let (mut batch, mut scratch) = (RowBatch::default(), Vec::new());
        for rows in rows.chunks(RowBatch::BEST_IDS) {
            batch.for_reading(rows.iter().map(|it| (tables[it[0].table as usize].table, it[0].id)));
            for (i, parts) in rows.iter().enumerate() {
                let MeasuredTable { table, calendar, step, .. } = &tables[parts[0].table as usize];
                let (spec, stats) = (&table.spec, &table.push_stats);
                let (floats, usage) = match table.find(batch.at(i, parts[0].id)) {
                    Some((_, row)) => (
                        current_floats(spec, stats.state_reset_at, row, &mut scratch),
                        table.usage(row.header),
                    ),
                    None if table.retention.has_admission() => continue,
                    None => {
                        scratch.resize(spec.row_floats(), 0.0);
                        spec.optimizer.reset(&mut scratch[spec.dim..]);
                        (&scratch[..], Default::default())
                    }
                };
                let length = parts.iter().map(|it| it.length).sum::<f32>();
                // Otherwise the noise of the few busiest rows would drown all others.
                let occurrences = parts.iter().map(|it| f64::from(it.occurrences)).sum::<f64>();
                let weighed = f64::from(length) / occurrences.max(1.0).sqrt();
                progress += weighed * f64::from(projected_step(length, &floats[spec.dim..], spec.dim));
                let product = weighed * f64::from(calendar.unseen_step(usage, *step));
                (along, against) = (along + product.max(0.0), against + (-product).max(0.0));
            }
        }
        let [along, against, progress] = [along, against, progress].map(|it: f64| (it as f32).min(Echo::MAX));
        (progress > 0.0).then_some(Echo { along, against, progress })
    }

    /// In order of id.
    fn measured_tables(&self, round: &Round) -> Vec<MeasuredTable<'_>> {
        let (pushed_rows, stride) = (count_rows(&round.pushes), round.window.as_ref().map(|it| it.stride));
        // At a rate of 0 rows take no step that a host could miss, and their gradients keep asking for one.
        let trained = self.histories.measured().filter(|&(id, _)| round.rates.get(id) > Some(0.0));
        let measure = |(id, history): (TableId, &RoundHistory)| {
            let table = self.table(id).ok()?;
            Some(MeasuredTable {
                table,
                sample: Sample::of(table, history, pushed_rows)?,
                calendar: Calendar::new(&table.spec, &table.staleness, history, stride),
                step: round.step.unwrap_or(history.next_step),
            })
        };
        trained.filter_map(measure).collect()
    }
}

/// Those of the sampled rows of these `tables`.
fn project_rows(pushes: &[Push], tables: &[MeasuredTable<'_>]) -> Vec<Projection> {
    let (mut projections, mut scratch, mut last_table) = (Vec::new(), Vec::new(), None);
    for block in pushes.iter().flat_map(|push| push.rows.blocks()) {
        let mut reader = block.reader();
        scratch.resize(block.shape.dim, 0.0);
        for (row, at) in block.iter() {
            last_table.take_if(|&mut (id, _)| id != at.table());
            let find = || (at.table(), tables.binary_search_by_key(&at.table(), |it| it.table.id).ok());
            let Some(table) = last_table.get_or_insert_with(find).1 else { continue };
            let Some(key) = tables[table].sample.key(row.id) else { continue };
            projections.push(Projection {
                key,
                table: table as u32,
                number: projections.len() as u32,
                id: row.id,
                occurrences: row.occurrences,
                length: project(&reader.gradient(at.number(), &mut scratch)[..block.shape.dim], key as u8),
            });
        }
    }
    projections
}

/// How far an `echo` is above the limit.
fn excess(Echo { along, against, progress }: Echo) -> f64 {
    f64::from(along) - f64::from(against) - LIMIT * f64::from(progress)
}
