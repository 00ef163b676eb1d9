//! What a push asks a shard to apply. Retries repeat it unchanged, unless a [`crate::Refusal`] says otherwise.

use embank_rows::{TableId, number};
use serde::{Deserialize, Serialize};

use super::rows::PushedRows;
use crate::cluster::JobId;
use crate::columns;
use crate::forecast::Forecast;
use crate::worker::{Sequence, Step, WriterId};

number! {
    /// Those whose writes are not *outside* writes to each other. The hosts of a job of several share one, and any other
    /// host draws its own at random. A push with 0 counts as its writer's alone.
    Author(u64)
}

/// Gradients that a shard applies together or not at all. The log holds them in this form.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Push {
    /// Whose they are.
    pub writer: WriterId,
    /// Only the writer's next push is applied. An earlier one is acknowledged again, whatever its tag.
    pub sequence: Sequence,
    /// The round that it is part of. A push without one is *plain*, and is applied on arrival.
    pub tag: Option<RoundTag>,
    /// The rows and their updates. A table may be named more than once.
    #[serde(deserialize_with = "columns::short_list")]
    pub tables: Vec<TablePush>,
    /// Whose writes these count as.
    pub author: Author,
    /// How many more updates its host held for this shard when it made the push. They count as abandoned if the
    /// writer is closed before another push.
    pub held: u64,
}

/// Which round a push is part of.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundTag {
    /// Whose round it is. Each term of a job has its own, so that a round never mixes two.
    pub job: JobId,
    /// The step that the host has taken.
    pub step: Step,
    /// The host's number, from 0.
    pub host: u32,
    /// How many hosts the job has.
    pub hosts: u32,
    /// Which of the host's parts this is.
    pub part: Part,
    /// The step's learning rate for each table for which the host had gradients. The rates inside the pushed rows
    /// do not count in a round, since a host also pushes rows that fall due in a step in which it had none.
    #[serde(deserialize_with = "columns::short_list")]
    pub rates: Vec<(TableId, f32)>,
    /// Whether the host holds no gradient back whatever the leases are, as with a `max_read_delay` of 0.
    pub is_exact: bool,
    /// How many empty steps the host takes in a drain. All hosts of a synchronous job must take as many.
    pub steps_to_drain: u32,
    /// In a last part: what the host will do next, if it knows. Unless all hosts do, every urgent row is peeked at.
    pub forecast: Option<Forecast>,
}

/// A host's part in a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// In a synchronous job: the urgent rows. Peeks are answered once every host's has come.
    #[default]
    First,
    /// In a synchronous job: all other rows, under the next sequence number. The round closes once every host's has come.
    Last,
    /// In a free-running job: all rows of the step. It joins whichever round is open.
    /// Rows beyond the host's share follow in further parts of the same step, which have no rates.
    Free,
}

/// One table's rows in a push.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct TablePush {
    pub table: TableId,
    pub rows: PushedRows,
}

impl Push {
    /// The forecast in its tag, if it has both.
    pub fn forecast(&self) -> Option<&Forecast> {
        self.tag.as_ref()?.forecast.as_ref()
    }

    /// The tables that it has rows or a rate for, as often as it names them.
    pub fn table_ids(&self) -> impl Iterator<Item = TableId> {
        let rates = self.tag.iter().flat_map(|tag| &tag.rates);
        self.tables.iter().map(|block| block.table).chain(rates.map(|&(table, _)| table))
    }

    /// The size of its rows.
    pub fn row_bytes(&self) -> usize {
        let forecast = self.forecast().map_or(0, Forecast::bytes);
        self.tables.iter().map(|it| it.rows.bytes()).sum::<usize>() + forecast
    }

    /// How many rows it has.
    pub fn row_count(&self) -> usize {
        self.tables.iter().map(|it| it.rows.ids().len()).sum()
    }
}
