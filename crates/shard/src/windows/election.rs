//! The election of a window's hot rows, from all hosts' nominees and each row's past. The same counts tell
//! how much the rows that stay cold will miss.
//!
//! The result depends on neither the ids of tables, nor the order of nominees, nor the hash seed, so it is the same in
//! every run. Its caller has [fetched](Shard::fetch_pushes) the nominees, so it does not depend on what was on disk.

use std::hint::select_unpredictable;

use embank_rows::{RowId, TableId};
use embank_wire::{Lag, Nominees, Rates, RowList, Step, Stride};

use super::{moves, rule};
use crate::apply::lease::{RowUsage, UsageLayout};
use crate::apply::mentions::hash_of_row;
use crate::apply::watch;
use crate::shard::Shard;
use crate::table::{RowBatch, ShardTable, fetch_headers};

/// A row, and its occurrences on all hosts.
type Votes = (TableId, RowId, u32);

/// A shard estimates a window's [`Lag`] from at least so many of its rows, and from fewer than twice as many.
const SAMPLED_ROWS: usize = 1024;

/// What the rule makes of a table whose rows may be hot, at its latest rate.
#[derive(Clone, Copy)]
struct TableRule<'a> {
    table: &'a ShardTable,
    reach: f32,
    threshold: f32,
    /// What each use is allowed, and what it has whatever the counts say.
    lag: Lag,
}

/// A row whose past is needed, because it would be hot if it were new or because it is in the sample.
struct Contender<'a> {
    rule: TableRule<'a>,
    id: RowId,
    occurrences: f32,
    /// For how many rows it stands in the estimate of the lag, which is 0 unless it is in the sample.
    weight: u64,
}

impl Shard {
    /// The hot rows among the `nominees` of the round at `turn`, in order of their tables' salts and their ids, and the
    /// lag of the others.
    pub(crate) fn elect(
        &self,
        nominees: &[Nominees],
        rates: &Rates,
        turn: Step,
        stride: Stride,
    ) -> (RowList, Lag) {
        let (contenders, Lag { mut expected, allowed }) = self.contenders(nominees, rates, turn, stride);
        let batches = contenders.chunks(RowBatch::BEST_IDS);
        let headers = batches.flat_map(|rows| fetch_headers(rows.iter().map(|it| (it.rule.table, it.id))));
        let mut hot = Vec::new();
        for (row, header) in contenders.iter().zip(headers) {
            let TableRule { table, reach, threshold, .. } = row.rule;
            let usage = match header {
                Some(header) => table.usage(header),
                // The shard may not apply its gradients, so hosts must not either.
                None if table.retention.has_admission() => continue,
                None => RowUsage::default(),
            };
            let (past, latest) =
                (usage.occurrences(), usage.in_window_before(turn, stride.into(), UsageLayout::PLAIN));
            let lag = rule::lag(row.occurrences, latest, past).saturating_mul(row.weight);
            match rule::heat(row.occurrences, past, reach, threshold) {
                Some(heat) => hot.push((heat, row, lag)),
                None => expected = expected.saturating_add(lag),
            }
        }

        let name = |row: &Contender<'_>| self.catalog.table(row.rule.table.id).map(|it| &it.name);
        let in_order = |a: &Contender<'_>, b: &Contender<'_>| {
            (a.rule.table.salt.0, a.id).cmp(&(b.rule.table.salt.0, b.id)).then_with(|| name(a).cmp(&name(b)))
        };
        hot.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then_with(|| in_order(a.1, b.1)));
        let mut floats_left = rule::HOT_FLOATS.div_ceil(self.config.shards as usize);
        hot.retain(|&(_, row, lag)| {
            let has_room = floats_left > 0;
            floats_left = floats_left.saturating_sub(row.rule.table.spec.dim.max(rule::LEAST_HOT_WIDTH));
            expected = expected.saturating_add(if has_room { 0 } else { lag });
            has_room
        });
        hot.sort_unstable_by(|a, b| in_order(a.1, b.1));
        (hot.iter().map(|(_, row, _)| (row.rule.table.id, row.id)).collect(), Lag { expected, allowed })
    }

    /// Most nominees are too rare to be hot whatever their past, and so their rows need not be looked at. It also returns
    /// the sum of [`TableRule::lag`] over all nominees' uses.
    fn contenders(
        &self,
        nominees: &[Nominees],
        rates: &Rates,
        turn: Step,
        stride: Stride,
    ) -> (Vec<Contender<'_>>, Lag) {
        let votes = count_votes(nominees, self.config.hash_seed);
        let one_in = 1 << (votes.len() / SAMPLED_ROWS).max(1).ilog2();
        let (mut last_table, mut lag) = (None, Lag::default());
        let contender = |(table_id, id, occurrences): Votes| {
            last_table.take_if(|&mut (last, _)| last != table_id);
            let rule =
                last_table.get_or_insert_with(|| (table_id, self.rule_of(table_id, rates, stride))).1?;
            lag = lag.plus(rule.lag.times(occurrences.into()));
            let weight = if id.salted(turn.0) & (one_in - 1) == 0 { one_in } else { 0 };
            let occurrences = occurrences as f32;
            let may_be_hot = rule::heat(occurrences, 0.0, rule.reach, rule.threshold).is_some();
            (may_be_hot || weight > 0).then_some(Contender { rule, id, occurrences, weight })
        };
        (votes.into_iter().filter_map(contender).collect(), lag)
    }

    fn rule_of(&self, id: TableId, rates: &Rates, stride: Stride) -> Option<TableRule<'_>> {
        let table = self.table(id).ok().filter(|it| moves::add_up_under(&it.spec.optimizer))?;
        let earlier = || Some(self.histories.get(id)?.rates.last()?.1);
        let rate = rates.get(id).or_else(earlier).unwrap_or(table.spec.optimizer.lr());
        let slack = self.catalog.table(id)?.staleness.slack;
        let is_suspended = slack.is_none() && watch::is_suspended(self.histories.get(id)?);
        Some(TableRule {
            table,
            reach: rule::reach(rate, table.spec.dim),
            threshold: rule::threshold(stride, slack),
            lag: rule::lag_of_a_use(slack, is_suspended),
        })
    }
}

/// Each nominated row with its occurrences on all hosts, in order of first mention.
///
/// Whether a mention is its row's first cannot be predicted, and a general hash table branches on that. This one takes
/// both cases alike, and is so sparse that it seldom has to probe further.
fn count_votes(nominees: &[Nominees], hash_seed: u64) -> Vec<Votes> {
    const SLOTS_FOR_A_MENTION: usize = 2;
    const EMPTY: u32 = u32::MAX;
    let mentions = nominees.iter().map(Nominees::count).sum::<usize>();
    let mut numbers = vec![EMPTY; (mentions * SLOTS_FOR_A_MENTION).next_power_of_two()];
    let (mut votes, mut rows, last_slot) = (vec![Votes::default(); mentions], 0, numbers.len() - 1);
    for nominees in nominees {
        nominees.for_each(|table, id, count| {
            votes[rows as usize] = (table, id, 0);
            let mut slot = hash_of_row(hash_seed, table, id) as usize & last_slot;
            loop {
                let number = select_unpredictable(numbers[slot] == EMPTY, rows, numbers[slot]);
                let row = &mut votes[number as usize];
                if (row.0, row.1) == (table, id) {
                    (row.2, numbers[slot]) = (row.2.saturating_add(count), number);
                    rows += u32::from(number == rows);
                    break;
                }
                slot = (slot + 1) & last_slot;
            }
        });
    }
    votes.truncate(rows as usize);
    votes
}
