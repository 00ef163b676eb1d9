//! A table's generations on one shard. [`embank_wire::Fence`] has the stages by which a load raises them.
//!
//! A reset of the optimizer's state touches no row, or a large shard would stand still for minutes. A row that has not
//! changed since the reset gets its first state whenever it is next stepped, read or put in a snapshot.
//!
//! A reset happens once for each generation, and the next checkpoint or delta has all of the table's rows. Generations
//! start at 0 in each history.

use embank_planted::planted;
use embank_rows::TableId;
use embank_wire::{Claim, Fence, FenceStage, Generation, PerTable, Push, Refusal};
use serde::{Deserialize, Serialize};

use crate::shard::Shard;
use crate::table::ShardTable;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Generations {
    pub announced: Generation,
    pub enforced: Generation,
    /// The latest under which the optimizer's state was reset.
    reset: Generation,
}

impl Shard {
    /// The generation that a new trainer of a table takes.
    pub fn announced(&self, table: TableId) -> Generation {
        self.generations(table).announced
    }

    /// Refuses a push that has rows or a rate for a table whose enforced generation is above the host's claim, or rows of
    /// an attempt that has been superseded.
    pub fn check_claims(&self, push: &Push, claims: &PerTable<Claim>) -> Result<(), Refusal> {
        self.check_final_claims(push, claims, |_| true)
    }

    /// The same, but only for each claim that `is_final`.
    pub fn check_final_claims(
        &self,
        push: &Push,
        claims: &PerTable<Claim>,
        is_final: impl Fn(Claim) -> bool,
    ) -> Result<(), Refusal> {
        self.check_attempts(push)?;
        let outdated = claims.zip(&self.overview.enforced, |claim, enforced| {
            let generation = claim.generation().unwrap_or_default();
            (is_final(claim) && generation < enforced).then_some(generation)
        });
        if outdated.is_empty() {
            return Ok(());
        }
        let with_rows = push.rows.runs().find_map(|run| Some((run.table, outdated.get(run.table)?)));
        let with_rate = || outdated.zip(&push.tag.as_ref()?.rates, |claimed, rate| rate.and(claimed)).first();
        with_rows.or_else(with_rate).map_or(Ok(()), |(table, claimed)| self.check_generation(table, claimed))
    }

    /// Refuses a write to `table` under a lower `generation` than the enforced one.
    pub fn check_generation(&self, table: TableId, generation: Generation) -> Result<(), Refusal> {
        planted!(Bug::AdmitsOldGeneration, return Ok(()));
        let enforced = self.generations(table).enforced;
        if generation < enforced { Err(Refusal::ShutOut { table, enforced }) } else { Ok(()) }
    }

    /// Whether a fence is valid and would change nothing, so that it need not be logged.
    pub fn is_repeated_fence(&self, fence: &Fence) -> bool {
        let reached = |generations: Generations| match fence.stage {
            FenceStage::Draw | FenceStage::Announce => generations.announced,
            FenceStage::Enforce => generations.enforced,
            FenceStage::ResetState => generations.reset,
        };
        self.check_fence(fence).is_ok()
            && fence.tables.iter().all(|&table| reached(self.generations(table)) >= fence.generation)
    }

    /// No other fence may be logged and not yet applied.
    pub(crate) fn check_fence(&self, fence: &Fence) -> Result<(), Refusal> {
        self.check_history(fence.history)?;
        for &table in &fence.tables {
            self.listed(table, false)?;
            match fence.stage {
                FenceStage::Draw if fence.generation <= self.announced(table) => return Err(Refusal::Busy),
                FenceStage::Draw | FenceStage::Announce => {}
                FenceStage::Enforce | FenceStage::ResetState => {
                    self.check_generation(table, fence.generation)?
                }
            }
        }
        Ok(())
    }

    pub(crate) fn fence(&mut self, fence @ Fence { tables, generation, stage, renews_usage, .. }: &Fence) {
        let entry_name = self.entry_name();
        for id in tables {
            if self.forgets_candidates(fence, *id)
                && let Some(ShardTable { push_stats: stats, .. }) = self.tables.get_mut(&id.candidates())
            {
                (stats.state_reset_at, stats.usage_reset_at) = (self.applied, self.applied);
            }
            let Some(table) = self.tables.get_mut(id) else { continue };
            let stats = &mut table.push_stats;
            stats.news_at = self.applied;
            let Generations { announced, enforced, reset } = &mut stats.generations;
            *announced = *generation.max(announced);
            if *stage >= FenceStage::Enforce {
                *enforced = *generation.max(enforced);
            }
            if *stage == FenceStage::ResetState && *reset < *generation {
                *reset = *generation;
                stats.move_moment(entry_name);
                // So every copy of the table's rows is checked before its next use.
                stats.raise_clock(u64::from(table.staleness.read_bound) + 1, None, self.applied);
                planted!(Bug::ResetKeepsState, continue);
                stats.state_reset_at = self.applied;
                if *renews_usage {
                    stats.usage_reset_at = self.applied;
                    self.histories.change(*id, |it| {
                        (it.rounds_before_reset, it.peak_rate, it.rate_sum) = (it.rounds, 0.0, 0);
                        it.watch = Default::default();
                    });
                }
            }
        }
        self.renew_overview();
    }

    /// Whether applying a `fence` now would make one of its tables forget its candidates' counts and gradients.
    pub(crate) fn forgets_candidates(&self, fence: &Fence, table: TableId) -> bool {
        let reached = match fence.stage {
            FenceStage::Draw | FenceStage::Announce => return false,
            FenceStage::Enforce => self.generations(table).enforced,
            FenceStage::ResetState => self.generations(table).reset,
        };
        fence.renews_usage && reached < fence.generation && self.admitting_tables().contains(table)
    }

    /// After an accepted loss the shards may disagree on the numbers, and no writer of the old history is left to fence.
    pub(crate) fn restart_generations(&mut self) {
        for listed in &self.catalog.tables {
            let table = self.tables.get_mut(&listed.id).expect("a listed table exists");
            (table.push_stats.generations, table.push_stats.news_at) = (Generations::default(), self.applied);
        }
    }

    fn generations(&self, table: TableId) -> Generations {
        self.tables.get(&table).map(|table| table.push_stats.generations).unwrap_or_default()
    }
}
