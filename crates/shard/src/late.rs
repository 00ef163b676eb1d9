//! Updates that were made while their rows were there, and that come after those have expired.
//!
//! No shard can keep such a row, since it has not heard of the update. But the worker must not train on in silence.
//!
//! A row stays for [`Retention::longest_hold`] beyond its `ttl`. So if an update was made in time, its row can only
//! expire more than that long after the update. A worker is told of every such expiry.
//!
//! A shard's time stands still in an outage, and a worker's does not. So counting on from the last answer before an
//! update gives a date that is never too early, and counting back from one after it gives one that is never too late.
//! The second costs a round trip, and is asked for only if it matters.

use std::collections::BTreeSet;
use std::time::Duration;

use embank_rows::{RowId, Version};
use embank_wire::{LogIndex, PushedRows, Refusal, Retention, TablePush};
use serde::{Deserialize, Serialize};

use crate::shard::Shard;
use crate::table::ShardTable;

/// A row that expires within this time after an update may have lost an ordinary race with it, however short its `ttl`.
const RACE_MS: u64 = 2000;
/// The error ends a job. Under a `ttl` of seconds some row expires in any hitch, which must not do that.
const HITCH_MS: u64 = 60_000;
/// An update is dated to within one part in this many of the longest hold.
const DATING_PART: u32 = 4;
/// A table remembers so many spells of expiries.
const MAX_SPELLS: usize = 32;

fn millis(span: Duration) -> u64 {
    span.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Whether an update that has waited so long may be late.
fn is_long(waited_ms: u64, retention: &Retention) -> bool {
    retention.longest_hold().is_some_and(|hold| waited_ms > millis(hold))
        && (retention.outlasts_hitches() || waited_ms > HITCH_MS)
}

/// When a table has lost rows to its `ttl`, oldest first. Unlike their ids, this outlasts a restart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Expiries(Vec<Spell>);

/// A stretch of the log that begins and ends with an expiry.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Spell {
    first: LogIndex,
    last: LogIndex,
    /// Rows that were made after the first have at least this version, and no others have.
    first_version: Version,
    /// The shortest under which its rows have expired. The table may have another by now, or none.
    ttl: f64,
}

impl Expiries {
    /// The older a stretch of the log is, the fewer spells it keeps apart.
    pub fn add(&mut self, index: LogIndex, first_version: Version, ttl: f64) {
        self.0.push(Spell { first: index, last: index, first_version, ttl });
        if self.0.len() > MAX_SPELLS {
            let length_for_its_age = |&i: &usize| {
                let (first, last) = (self.0[i - 1].first.0, self.0[i].last.0);
                (u128::from(last.saturating_sub(first)) << 32)
                    / (u128::from(index.0.saturating_sub(last)) + 1)
            };
            let later = (1..self.0.len()).min_by_key(length_for_its_age).expect("there are many");
            let (Spell { last, ttl, .. }, merged) = (self.0.remove(later), &mut self.0[later - 1]);
            (merged.last, merged.ttl) = (last, ttl.min(merged.ttl));
        }
    }
}

/// Which end to go by, of the times at which some updates can have been made.
#[derive(Clone, Copy)]
enum Bound {
    Earliest,
    Latest,
}

impl Shard {
    /// The shard's time when some updates were made, plus the `excused_ms`, if they have since taken longer than a row
    /// waits under a `retention`.
    fn made_long_ago(
        &self,
        rows: &PushedRows,
        bound: Bound,
        excused_ms: u32,
        retention: &Retention,
    ) -> Option<u64> {
        let (position, later_ms) = rows.made_by?;
        // To err on the early side misses nothing. Workers send so soon that this much of an error does no harm.
        let (earliest, latest) = self.timeline.span_ms(LogIndex(position.0.saturating_add(1)));
        let heard_ms = earliest.max(latest.saturating_sub(millis(retention.longest_hold()? / DATING_PART)));
        let by_ms = if position.0 > 0 { heard_ms.saturating_add(later_ms.into()) } else { u64::MAX };
        let made_ms = match bound {
            Bound::Earliest => rows.made_since_ms.unwrap_or(0).clamp(heard_ms, by_ms),
            Bound::Latest => by_ms,
        };
        let made_ms = made_ms.saturating_add(excused_ms.into());
        is_long(self.timeline.now_ms().saturating_sub(made_ms), retention).then_some(made_ms)
    }

    /// Whether some updates may have taken longer than a row waits for them.
    pub fn is_late(&self, TablePush { table, rows }: &TablePush) -> bool {
        self.tables
            .get(table)
            .is_some_and(|it| self.made_long_ago(rows, Bound::Earliest, 0, &it.retention).is_some())
    }

    /// Whether some updates may have been made in time for rows that a `spell`'s `entry` has removed.
    fn was_before(
        &self,
        rows: &PushedRows,
        bound: Bound,
        excused_ms: u32,
        spell: &Spell,
        entry: LogIndex,
    ) -> bool {
        let retention = Retention { ttl: Some(spell.ttl), ..Retention::default() };
        let hold_ms = retention.longest_hold().map_or(0, millis).max(RACE_MS);
        let made_ms = self.made_long_ago(rows, bound, excused_ms, &retention);
        made_ms.is_some_and(|made_ms| self.timeline.span_ms(entry).0 > made_ms.saturating_add(hold_ms))
    }

    /// The time must be logged this often, for updates to be dated closely enough.
    pub fn longest_tick(&self) -> Option<Duration> {
        let retentions = self.tables.values().map(|it| &it.retention).filter(|it| it.outlasts_hitches());
        retentions.filter_map(Retention::longest_hold).min().map(|hold| hold / DATING_PART)
    }

    /// Whether rows have gone so lately that an update from before that would not count as late yet. The shard's time
    /// must then go on, even if it has no row left.
    pub fn awaits_late_updates(&self) -> bool {
        self.tables.values().filter(|it| it.push_stats.retention.rows_expired > 0).any(|table| {
            let removed_ms = self.timeline.span_ms(table.push_stats.removed_at).0;
            let since_ms = self.timeline.now_ms().saturating_sub(removed_ms);
            table.retention.longest_hold().is_some() && !is_long(since_ms, &table.retention)
        })
    }

    pub(crate) fn check_in_time(&self, block: &TablePush) -> Result<(), Refusal> {
        let Err(refusal) = self.check_made_at(block, Bound::Earliest) else { return Ok(()) };
        self.check_made_at(block, Bound::Latest)?;
        Err(match block.rows.made_since_ms {
            None => Refusal::Undated { now_ms: self.timeline.now_ms() },
            Some(_) => refusal,
        })
    }

    fn check_made_at(&self, block: &TablePush, bound: Bound) -> Result<(), Refusal> {
        let Some((position, _)) = block.rows.made_by else { return Ok(()) };
        let (listed, table) = self.table(block.table)?;
        let was_before =
            |excused_ms, spell, entry| self.was_before(&block.rows, bound, excused_ms, spell, entry);
        let recent = table.push_stats.expiries.0.iter().rev().take_while(|it| it.last > position);
        let spells = Vec::from_iter(recent.filter(|it| was_before(0, it, it.last)));
        if spells.is_empty() {
            return Ok(());
        }
        let is_since = |excused_ms, entry| {
            Some(entry) > block.rows.spared_through
                && spells
                    .iter()
                    .any(|it| (it.first..=it.last).contains(&entry) && was_before(excused_ms, it, entry))
        };
        let ids = BTreeSet::from_iter(block.rows.ids());
        let mut expired = table.removed.expired().filter(|(entry, _)| is_since(0, *entry));
        let (known_after, waited_ms) = (table.removed.complete_after(), block.rows.waited_ms);
        // This is only a suspicion, for which a late host must not end its job.
        let forgotten = spells
            .iter()
            .rfind(|it| it.first <= known_after && is_since(waited_ms, it.last.min(known_after)));
        let (shard, name) = (self.config.shard, &listed.name);
        let finding = if expired.any(|(_, gone)| gone.iter().any(|id| ids.contains(id))) {
            ". They were applied, but some may have started new rows"
        } else if forgotten.is_some_and(|it| !has_older_rows(table, &ids, it.first_version)) {
            ", and the shard no longer knows which. The updates were applied. Some were for ids that are new, or \
             else have lost their rows"
        } else {
            return Ok(());
        };
        let doubt = match bound {
            Bound::Earliest => ", unless the delay was an outage of the shard",
            Bound::Latest => "",
        };
        Err(Refusal::Outlived(format!(
            "updates took so long to reach shard {shard} that rows of table {name:?} expired meanwhile{doubt}{finding}. \
             Restore a checkpoint to get the old rows back, or go on without them"
        )))
    }
}

/// Whether each id has a row that was made before this version was given out. Another worker may have made a later one.
fn has_older_rows(ShardTable { rows, .. }: &ShardTable, ids: &BTreeSet<RowId>, version: Version) -> bool {
    let probe = rows.probe(ids.iter().copied());
    let mut slots = ids.iter().enumerate().map(|(i, &id)| rows.find(&probe, i, id));
    slots.all(|slot| slot.is_some_and(|slot| version > { rows.row(slot).header.version }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_spells_cover_all_expiries_and_keep_the_recent_ones_apart() {
        let mut expiries = Expiries::default();
        (1..=10_000).for_each(|it| expiries.add(LogIndex(10 * it), Version(it), 1.0));
        assert_eq!(expiries.0.len(), MAX_SPELLS);
        assert!(expiries.0.windows(2).all(|it| it[0].last.0 + 10 == it[1].first.0));
        for Spell { first, last, first_version, .. } in expiries.0 {
            assert!(first.0 == 10 * first_version.0 && last.0 - first.0 <= 100_000 - last.0);
        }
    }
}
