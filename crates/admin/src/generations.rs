//! Gives tables a new generation, which shuts out whoever trained them before, and reads their moments.
//!
//! The workers' token is enough for all of it.

use embank_checkpoint::TableMoment;
use embank_rows::{ShardId, TableId, mix};
use embank_wire::control::{ServerAnswer, ServerCall, TableStats};
use embank_wire::{
    Attempt, Cause, Fence, FenceStage, Generation, History, Moment, RunId, TableInfo, TrainingRun,
};

use crate::transfers::unexpected;
use crate::{Error, Operator, Result};

/// How often tables are looked up, while restores keep replacing them.
const ATTEMPTS: usize = 8;

/// A live table, as its shards have it.
#[derive(Clone, Debug)]
pub struct TableState {
    /// Its settings.
    pub info: TableInfo,
    /// The counts of all its shards.
    pub stats: TableStats,
    /// The state of its rows.
    pub moment: TableMoment,
}

impl Operator {
    /// Draws a generation for these `tables`, and announces it on every shard. That shuts nobody out yet.
    pub fn announce_generation(&self, history: History, tables: &[TableId]) -> Result<Generation> {
        let draw = ServerCall::Draw { cluster: self.control.cluster()?, history, tables: tables.into() };
        let generation = match self.control.call_primary(ShardId(0), draw)? {
            ServerAnswer::Drawn(generation) => generation,
            other => return Err(unexpected(other)),
        };
        self.fence(&Fence {
            history,
            tables: tables.into(),
            generation,
            stage: FenceStage::Announce,
            renews_usage: true,
        })?;
        Ok(generation)
    }

    /// Takes every shard to a stage. All must have reached the stage before it.
    ///
    /// The error is [`Cause::Conflict`] if a later generation has been enforced.
    pub fn fence(&self, fence: &Fence) -> Result<()> {
        self.ask_all_shards(|cluster, shard| ServerCall::Fence { cluster, shard, fence: fence.clone() })
            .map(drop)
    }

    /// Has every shard refuse the earlier attempts of a `run` in these `tables`. A roll-back also `forgets` their positions.
    pub fn supersede(&self, tables: &[TableId], run: RunId, attempt: Attempt, forgets: bool) -> Result<()> {
        self.ask_all_shards(|cluster, shard| ServerCall::Supersede {
            cluster,
            shard,
            tables: tables.into(),
            run,
            attempt,
            forgets,
        })
        .map(drop)
    }

    /// What these `tables` together know of a run, and whether any may have forgotten it.
    pub fn run(&self, tables: &[TableId], id: RunId) -> Result<(TrainingRun, bool)> {
        let (mut all, mut may_be_forgotten) = (TrainingRun { id, ..TrainingRun::default() }, false);
        for answer in self.ask_all_shards(|cluster, shard| ServerCall::Run {
            cluster,
            shard,
            tables: tables.into(),
            run: id,
        })? {
            let ServerAnswer::Run(run, is_doubtful) = answer else { return Err(unexpected(answer)) };
            all.merge(&run);
            may_be_forgotten |= is_doubtful;
        }
        Ok((all, may_be_forgotten))
    }

    /// The tables that now have these `names`. While one is being written, it gets a moment that it may never have had.
    pub fn table_states(&self, names: &[impl AsRef<str>]) -> Result<Vec<TableState>> {
        for _ in 1..ATTEMPTS {
            match self.try_table_states(names) {
                Err(Error::Refused(Cause::TableDropped { .. })) => {}
                outcome => return outcome,
            }
        }
        self.try_table_states(names)
    }

    fn try_table_states(&self, names: &[impl AsRef<str>]) -> Result<Vec<TableState>> {
        names.iter().try_for_each(|name| embank_wire::Namespace::check_is_own(name.as_ref()))?;
        let status = self.status()?;
        let find = |name: &str| match status.tables.iter().find(|it| it.name == name && !it.is_hidden()) {
            Some(info) => Ok(info.clone()),
            // The status may be of an old map. This call says that there is no such table only once that is sure.
            None => self.table(name),
        };
        let infos = names.iter().map(|name| find(name.as_ref())).collect::<Result<Vec<_>>>()?;
        let stats = self.stats_of(&Vec::from_iter(infos.iter().map(|info| info.id)))?;
        let states = infos.into_iter().zip(stats).map(|(info, mut stats)| {
            if info.is_closed() {
                // Its rows are in no state that anybody has saved, and it follows none.
                let (moment, origin) = (Moment(mix(info.id.0.into())), stats.origin);
                stats = TableStats { moment, origin, overwrites: 1, ..TableStats::default() };
            }
            TableState {
                moment: TableMoment::new(
                    status.cluster,
                    info.history_in_moments(status.history),
                    info.id,
                    &stats,
                ),
                info,
                stats,
            }
        });
        Ok(states.collect())
    }
}
