//! What a host's group tells its partitions, and what they tell it. A driver only passes these on, in order.

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use embank_rows::{ShardId, TypicalGradient, number};
use embank_wire::{Claim, Error, Full, Generation, History, Lost, Time};

use crate::arena::{BatchRows, Values};
use crate::batch::{BatchId, Piece, SplitBatch};
use crate::config::{Handle, HostConfig, Table};
use crate::stats::Stats;

number! {
    /// Matches events with the order that asked for them.
    Ticket(u64)
}

/// From a [`crate::Group`] to every [`crate::Partition`].
#[derive(Clone, Debug)]
pub struct Command(pub(crate) Arc<Order>);

/// From a [`crate::Partition`] to its [`crate::Group`].
#[derive(Debug)]
pub struct Event(pub(crate) ShardId, pub(crate) Report);

#[derive(Debug)]
pub(crate) enum Order {
    /// Starts on a table, or takes up its new bounds.
    Open(Arc<Table>),
    /// Forgets a table, and reports its pending updates as lost.
    Forget(Handle),
    /// Forgets every table and the writer, of which the next history knows nothing.
    EndHistory,
    /// Reads the rows that these batches lack.
    Prefetch(Vec<Arc<SplitBatch>>),
    /// These batches will not be named again.
    Release(Vec<BatchId>),
    /// Fills in a batch's rows, checked against news from `horizon` or later. An order can wait through a whole
    /// outage, so it does not keep the buffer of a call that is given up.
    Lookup { ticket: Ticket, rows: Weak<BatchRows>, horizon: Time },
    /// Fills in a batch's rows as the shard has them.
    Read { ticket: Ticket, rows: Weak<BatchRows> },
    /// Nobody waits for this ticket any more.
    Cancel(Ticket),
    /// A shard gets no other step until it has reported [`Report::Ready`]. It begins this one once its last round is over.
    Step(Arc<JointStep>),
    /// The trainers have all the rows that were gathered for them in advance.
    RowsTaken,
    /// Pushes what is held of these tables, and reports when that is acknowledged.
    Flush { ticket: Ticket, tables: Vec<Handle> },
    /// Pushes what is held of a table and then new values for a batch's rows, and reports when that is acknowledged.
    Overwrite { ticket: Ticket, batch: Arc<SplitBatch>, values: Values, generation: Generation },
    /// Pushes what is held of these tables, which are in order, and drops their copies.
    Evict(Vec<Handle>),
    /// The host trains these tables from now on, so their expiry must wait for it.
    Train(Vec<Handle>),
    /// A trainer has called with updates `at` this time. They are dated by what the shard has said so far.
    Date { call: Ticket, at: Time },
    /// Asks for the generations of these tables: [`Report::Answered`].
    AskGenerations { ticket: Ticket, tables: Vec<Handle> },
    /// One shard has told of the generation on which the job's hosts agree. Another may be down until the job has ended.
    Adopt(Handle, Generation),
    /// Reports when all pushes so far are acknowledged.
    Settle(Ticket),
    /// Has the shard say whom the open round waits for, which comes as [`Report::Waiting`].
    AskWhoIsMissing,
    /// Ends the job once its open round is over, or has had its time. The host is solo from then on.
    Leave,
    /// The same without waiting.
    LeaveNow,
    /// Begins a term, after [`Self::LeaveNow`] and a flush. The `tables` are as the host trains them in that.
    Regroup { config: Arc<HostConfig>, tables: Vec<Arc<Table>> },
    /// Gives up on all that is pending, and reports when the writer is closed.
    Stop { ticket: Ticket, reason: Error },
}

/// One step of all of a host's trainers.
#[derive(Debug, Default)]
pub(crate) struct JointStep {
    /// In order of handle.
    pub tables: Vec<TableGradients>,
    /// The batches that will not be named again, in order.
    pub finished: Vec<BatchId>,
    /// Batches whose rows are now to be read, with the step that will use them. In order of step, table and rank.
    pub announced: Vec<(u64, Arc<SplitBatch>)>,
    /// In a job, each trainer's first batch of each table in the next step. In order of table and rank.
    pub next: Vec<Arc<SplitBatch>>,
    /// For the shards to check that all hosts agree on it.
    pub steps_to_drain: u32,
    /// From the [call](Order::Date) that dates it, to the first one that a later step may need.
    pub calls: Range<Ticket>,
    /// The claims that change with it, in order of handle.
    pub claims: Vec<(Handle, Claim)>,
}

/// All trainers' gradients for one table.
#[derive(Debug)]
pub(crate) struct TableGradients {
    pub table: Arc<Table>,
    pub lr: f32,
    /// In order of rank, which is the order in which they are added up.
    pub parts: Vec<(Arc<SplitBatch>, Values)>,
    /// Measured by whichever partition needs it first.
    pub typical: OnceLock<Arc<TypicalGradient>>,
}

impl JointStep {
    /// Whether it has a gradient for any of a shard's rows.
    pub fn touches(&self, shard: ShardId) -> bool {
        self.tables.iter().flat_map(|it| &it.parts).any(|(batch, _)| !batch.positions(shard).is_empty())
    }
}

impl TableGradients {
    pub fn typical(&self) -> &Arc<TypicalGradient> {
        self.typical.get_or_init(|| {
            let (batch, values) =
                self.parts.iter().max_by_key(|it| it.0.rows()).expect("a trainer had gradients");
            TypicalGradient::of(batch.batch.counts(), values.get(), self.table.spec().dim).into()
        })
    }
}

/// What a shard has said of an open round.
#[derive(Clone, Debug)]
pub(crate) struct Wait {
    pub step: u64,
    /// The hosts that it lacks, and those of them whose connections have ended.
    pub hosts: Vec<u32>,
    pub gone: Vec<u32>,
    /// How long it has been open.
    pub waited: Duration,
}

#[derive(Debug)]
pub(crate) enum Report {
    /// The shard can take another step within the write bound.
    Ready,
    /// Rows of a lookup or a read. They were within the read bound by the shard's word from `as_of` or later.
    Rows { ticket: Ticket, piece: Piece, as_of: Time },
    /// A flush or a stop is complete on this shard.
    Done(Ticket),
    /// Rows of this table that were reported earlier may since have been overtaken.
    Outdated(Handle),
    /// What has happened to a table since the last such report.
    Counted(Handle, Box<Stats>),
    /// The shard has named this generation of a table.
    Announced(Handle, Generation),
    /// The shard has named all generations that were asked for with this ticket.
    Answered(Ticket),
    /// The job's hosts have agreed on this generation in the round of this step.
    Adopted { table: Handle, generation: Generation, step: u64 },
    /// Updates that will never be acknowledged.
    Lost(Handle, Lost),
    /// The shard says that the table was dropped.
    Dropped(Handle),
    /// The shard says that the table's bounds are no longer those of this revision.
    BoundsChanged(Handle, u64),
    /// The shard says that this history is over.
    HistoryOver(History),
    /// The open round waits for other hosts. With `None`, the round that was last said to wait is over.
    Waiting(Option<Wait>),
    /// The shard has a new connection, or none.
    Link(bool),
    /// The open round has been refused for lack of room, and so waits too.
    Full(Full),
    /// The job cannot go on, for this reason.
    Broken(String),
    /// Within this history, the shard has lost updates that it had acknowledged.
    GoneBack(History),
}
