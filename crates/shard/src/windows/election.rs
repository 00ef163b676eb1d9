//! The election of a window's hot rows, from all hosts' nominees and each row's past.
//!
//! The result depends on neither the ids of tables, nor the order of nominees, nor the hash seed, so it is the same in
//! every run. Its caller has [fetched](Shard::fetch_pushes) the nominees, so it does not depend on what was on disk.

use std::hint::select_unpredictable;

use embank_rows::{RowId, TableId};
use embank_wire::{Nominees, Rates, RowList, Stride};

use super::{moves, rule};
use crate::apply::mentions::hash_of_row;
use crate::shard::Shard;
use crate::table::{RowBatch, ShardTable, fetch_headers};

/// A row, and its occurrences on all hosts.
type Votes = (TableId, RowId, u32);

/// A row that would be hot if it were new.
struct Contender<'a> {
    table: &'a ShardTable,
    id: RowId,
    occurrences: f32,
    reach: f32,
    threshold: f32,
}

impl Shard {
    /// The hot rows among the `nominees` of a round with these `rates`, in order of their tables' salts and their ids.
    pub(crate) fn elect(&self, nominees: &[Nominees], rates: &Rates, stride: Stride) -> RowList {
        let contenders = self.contenders(nominees, rates, stride);
        let batches = contenders.chunks(RowBatch::BEST_IDS);
        let headers = batches.flat_map(|rows| fetch_headers(rows.iter().map(|it| (it.table, it.id))));
        let mut hot = Vec::from_iter(contenders.iter().zip(headers).filter_map(|(row, header)| {
            let past = match header {
                Some(header) => row.table.usage(header).occurrences(),
                // The shard may not apply its gradients, so hosts must not either.
                None if row.table.retention.has_admission() => return None,
                None => 0.0,
            };
            Some((rule::heat(row.occurrences, past, row.reach, row.threshold)?, row))
        }));

        let name = |row: &Contender<'_>| self.catalog.table(row.table.id).map(|it| &it.name);
        let in_order = |a: &Contender<'_>, b: &Contender<'_>| {
            (a.table.salt.0, a.id).cmp(&(b.table.salt.0, b.id)).then_with(|| name(a).cmp(&name(b)))
        };
        hot.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then_with(|| in_order(a.1, b.1)));
        let mut floats_left = rule::HOT_FLOATS.div_ceil(self.config.shards as usize);
        hot.retain(|(_, row)| {
            let has_room = floats_left > 0;
            floats_left = floats_left.saturating_sub(row.table.spec.dim.max(rule::LEAST_HOT_WIDTH));
            has_room
        });
        hot.sort_unstable_by(|a, b| in_order(a.1, b.1));
        hot.iter().map(|(_, row)| (row.table.id, row.id)).collect()
    }

    /// Most nominees are too rare to be hot whatever their past, and so their rows need not be looked at.
    fn contenders(&self, nominees: &[Nominees], rates: &Rates, stride: Stride) -> Vec<Contender<'_>> {
        let mut last_table = None;
        let contender = |(table_id, id, occurrences): Votes| {
            last_table.take_if(|&mut (last, _)| last != table_id);
            let (table, reach, threshold) =
                last_table.get_or_insert_with(|| (table_id, self.rule_of(table_id, rates, stride))).1?;
            let occurrences = occurrences as f32;
            rule::heat(occurrences, 0.0, reach, threshold).map(|_| Contender {
                table,
                id,
                occurrences,
                reach,
                threshold,
            })
        };
        count_votes(nominees, self.config.hash_seed).into_iter().filter_map(contender).collect()
    }

    /// A table whose rows may be hot, its [`rule::reach`] at its latest rate, and its [`rule::threshold`].
    fn rule_of(&self, id: TableId, rates: &Rates, stride: Stride) -> Option<(&ShardTable, f32, f32)> {
        let table = self.table(id).ok().filter(|it| moves::add_up_under(&it.spec.optimizer))?;
        let earlier = || Some(self.histories.get(id)?.rates.last()?.1);
        let rate = rates.get(id).or_else(earlier).unwrap_or(table.spec.optimizer.lr());
        let slack = self.catalog.table(id)?.staleness.slack;
        Some((table, rule::reach(rate, table.spec.dim), rule::threshold(stride, slack)))
    }
}

/// In order of first mention.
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
