//! What a host's group tells its lanes, and what they tell it. A driver only passes these on, in order.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use embank_rows::{Batch, ShardId, TableId, TypicalGradient, number};
use embank_wire::{
    Claim, Error, Full, Generation, History, Lost, Positions, TableAge, TableMap, Time, WindowAnswer,
};

use crate::arena::{PackRows, Values};
use crate::batch::{BatchId, Pack};
use crate::config::{Handle, HostConfig, Rank, Table};
use crate::date::{Holds, Made, Stamp};
use crate::stats::LaneCounts;
use crate::windows::WindowStep;

number! {
    /// Matches events with the order that asked for them.
    Ticket(u64)
}

/// The [calls](Order::Date) that date a step.
#[derive(Clone, Debug, Default)]
pub(crate) struct Calls {
    /// From the first that may date it on any shard, to the first that a later step may need.
    pub all: Range<Ticket>,
    /// The shards whose updates all have later dates than that, in order, each with the first that may date it there.
    pub later: Vec<(ShardId, Ticket)>,
}

impl Calls {
    pub fn on(&self, shard: ShardId) -> Range<Ticket> {
        let later = self.later.binary_search_by_key(&shard, |it| it.0);
        later.map_or(self.all.start, |place| self.later[place].1)..self.all.end
    }
}

/// From a [`crate::Group`] to every [`crate::Lane`].
#[derive(Clone, Debug)]
pub struct Command(pub(crate) Arc<Order>);

/// From a [`crate::Lane`] to its [`crate::Group`].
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
    Prefetch(Vec<Arc<Pack>>),
    /// These batches will not be named again.
    Release(Vec<BatchId>),
    /// Fills in a batch's rows, checked against news from `horizon` or later. An order can wait through a whole
    /// outage, so it does not keep the buffer of a call that is given up.
    Lookup { ticket: Ticket, rows: Weak<PackRows>, horizon: Time },
    /// Fills in a batch's rows as the shard has them.
    Read { ticket: Ticket, rows: Weak<PackRows> },
    /// Nobody waits for this ticket any more.
    Cancel(Ticket),
    /// A shard gets no other step until it has reported [`Report::Ready`]. It begins this one once its last round is over.
    Step(Arc<JointStep>),
    /// The trainers have all the rows that were gathered for them in advance.
    RowsTaken,
    /// Pushes what is held of these tables, and reports when that is acknowledged.
    Flush { ticket: Ticket, tables: Vec<Handle> },
    /// Pushes what is held of a table and then new values for a batch's rows, and reports when that is acknowledged.
    Overwrite { ticket: Ticket, caller: Rank, pack: Arc<Pack>, values: Values, generation: Generation },
    /// Pushes what is held of these tables, which are in order, and drops their copies.
    Evict(Vec<Handle>),
    /// The host trains these tables from now on, so their expiry must wait for it.
    Train(Vec<Handle>),
    /// A trainer has called with updates `at` this time. They are dated by what each shard has said so far, `except` for
    /// those that get none, which are in order.
    Date { call: Ticket, at: Time, except: Vec<ShardId> },
    /// Replaces the holds on tables' expiry. A `lookup` that has just returned is dated by what each shard has said so far.
    Hold { holds: Holds, lookup: Option<Stamp> },
    /// The gradients of some tables in the step that has these [`JointStep::calls`] were `made` before those.
    Backdate { calls: Calls, made: TableMap<Made<Stamp>> },
    /// Asks for the generations of these tables: [`Report::Answered`].
    AskGenerations { ticket: Ticket, tables: Vec<Handle> },
    /// Asks the first shard for the tables' ages: [`Report::Ages`].
    AskAges(Ticket),
    /// One shard has told of the generation on which the job's hosts agree. Another may be down until the job has ended.
    Adopt(Handle, Generation),
    /// Reports when all pushes so far are acknowledged.
    Settle(Ticket),
    /// Has the shard say whom the open round waits for, which comes as [`Report::Waiting`].
    AskWhoIsMissing,
    /// The group has fixed the verdict on a tentative step.
    Judged,
    /// Ends the job once its open round is over, or has had its time. The host is solo from then on.
    Leave,
    /// The same without waiting.
    LeaveNow,
    /// The same for a trainer that is closing and has no more time, except that a round which lacks room gets its verdict.
    StopWaiting,
    /// Begins a term, after [`Self::LeaveNow`] and a flush. The `tables` are as the host trains them in that.
    Regroup { config: Arc<HostConfig>, tables: Vec<Arc<Table>> },
    /// Gives up on all that is pending, and reports when the writer is closed.
    Stop { ticket: Ticket, reason: Error },
}

/// One step of all of a host's trainers.
#[derive(Debug, Default)]
pub(crate) struct JointStep {
    /// In order of rank, which is the order in which gradients are added up. A trainer has a table in only one.
    pub parts: Vec<Part>,
    /// The tables of those, in order of handle.
    pub tables: Vec<TableGradients>,
    /// The packs that will not be named again, in order.
    pub finished: Vec<BatchId>,
    /// Packs whose rows are now to be read, with the step that will use them. In order of step and rank.
    pub announced: Vec<(u64, Arc<Pack>)>,
    /// In a job, the packs that the next step will probably have as its parts.
    pub next: Vec<Arc<Pack>>,
    /// The buffers that lookups in the step after the next will name, with that step. They may be filled in early.
    pub prepare: Vec<(u64, Weak<PackRows>)>,
    /// For the shards to check that all hosts agree on it.
    pub steps_to_drain: u32,
    /// Whether it stands for that many empty steps, and at least one.
    pub is_drain: bool,
    /// If it is taken in windows.
    pub window: Option<WindowStep>,
    /// The highest of its trainers'. A drain has none, and leaves the host where it is.
    pub positions: Positions,
    pub calls: Calls,
    /// The claims that change with it, in order of handle.
    pub claims: Vec<(Handle, Claim)>,
    /// Only a synchronous job of several hosts has any. The group settles the others' by itself.
    pub objection: Objection,
    /// Where an objection is possible, the first lane that learns how the step ends fixes that for all. Only the group
    /// lets a tentative step go.
    pub heard_verdict: OnceLock<StepVerdict>,
    /// Whether any lane has sent [`Report::Unopposed`] for it.
    pub is_unopposed: AtomicBool,
}

/// Whether a step's gradients count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StepVerdict {
    Go,
    Objected,
    /// The host has left its rounds before it knew, and so cannot let them count.
    Abandoned,
}

/// Whether a step may be void. All trainers of a job must agree on whether it is [`Self::None`].
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum Objection {
    /// Nobody may object to it.
    #[default]
    None,
    /// Somebody else may.
    Possible,
    /// The same, and the step counts only once this trainer has confirmed it, by asking for its
    /// [verdict](crate::Control::Verdict). It is for synchronous jobs, and others may give [`Self::Possible`] beside it.
    Tentative,
    /// It is void: all trainers of all hosts take it, but none of their gradients counts.
    Raised,
}

/// One trainer's gradients for one pack.
#[derive(Debug)]
pub(crate) struct Part {
    pub pack: Arc<Pack>,
    /// One for each section.
    pub gradients: Vec<Values>,
    /// Each float is to be multiplied by this as it is read.
    pub scale: f32,
}

/// A table that has gradients in a step.
#[derive(Debug)]
pub(crate) struct TableGradients {
    pub table: Arc<Table>,
    pub lr: f32,
    /// Of the trainer that has the most rows of it, the last if several have: its batch, its gradients and their scale.
    pub largest: (Arc<Batch>, Values, f32),
    /// Measured by whichever lane needs it first.
    pub typical: OnceLock<Arc<TypicalGradient>>,
}

impl JointStep {
    /// By how much it raises the step's number.
    pub fn steps(&self) -> u64 {
        if self.is_drain { self.steps_to_drain.max(1).into() } else { 1 }
    }

    /// Its verdict, once that is known.
    pub fn verdict(&self) -> Option<StepVerdict> {
        match self.objection {
            Objection::None => Some(StepVerdict::Go),
            Objection::Possible | Objection::Tentative => self.heard_verdict.get().copied(),
            Objection::Raised => Some(StepVerdict::Objected),
        }
    }

    /// Whether it has a gradient for any of a shard's rows.
    pub fn touches(&self, shard: ShardId) -> bool {
        self.parts.iter().any(|part| !part.pack.rows_of(shard).is_empty())
    }
}

impl TableGradients {
    pub fn typical(&self) -> &Arc<TypicalGradient> {
        self.typical.get_or_init(|| {
            let (batch, values, scale) = &self.largest;
            TypicalGradient::of(batch.counts(), values.get(), self.table.spec().dim).scaled(*scale).into()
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
    /// So many rows of a lookup or a read are finished. They were within the read bound by their shards' word from
    /// `as_of` or later.
    Rows { ticket: Ticket, rows: usize, as_of: Time },
    /// Whether a step that might have been objected to is void. A host has one verdict for a step. The updates of a void
    /// one get no other outcome.
    Verdict { step: u64, is_void: bool },
    /// No host has objected to this tentative step, so only the host's own trainers can still stop it.
    Unopposed { step: u64 },
    /// A flush or a stop is complete on this shard.
    Done(Ticket),
    /// Rows of this table that were reported earlier may since have been overtaken.
    Outdated(Handle),
    /// A lane counts what happens to a table here from now on.
    Counting(Handle, Arc<LaneCounts>),
    /// Since the last such report: the updates of all tables that were acknowledged, and each shard's rows that were
    /// pulled or pushed.
    Counted { acknowledged: u64, moved: Vec<(ShardId, u64)> },
    /// The shard has named this generation of a table.
    Announced(Handle, Generation),
    /// The shard has named all generations that were asked for with this ticket.
    Answered(Ticket),
    /// The answer to [`Order::AskAges`].
    Ages(Ticket, Vec<(TableId, TableAge)>),
    /// The shard's hot rows in the window that ends at `turn`, and in the one before.
    HotRows { turn: u64, answer: Arc<WindowAnswer> },
    /// The job's hosts have agreed on this generation in the round of this step.
    Adopted { table: Handle, generation: Generation, step: u64 },
    /// Updates that came after an expiry. No mere count, so that it is never known before the loss that may go with it.
    Overtaken(Handle, u64),
    /// Updates that will never be acknowledged.
    Lost(Handle, Lost),
    /// The same for rows of this trainer's overwrite, which no step builds on.
    OverwriteLost(Rank, Handle, Lost),
    /// The shard says that the table was dropped.
    Dropped(Handle),
    /// The shard says that the table's bounds are no longer those of this revision.
    BoundsChanged(Handle, u64),
    /// The shard says that the table's `ttl` is now this.
    Ttl(Handle, Option<Duration>),
    /// The shard says that this history is over.
    HistoryOver(History),
    /// The open round waits for other hosts. With `None`, the round that was last said to wait is over.
    Waiting(Option<Wait>),
    /// The shard has a new connection, or none.
    Link(bool),
    /// The first reply has come on that connection.
    Reached,
    /// The open round has been refused for lack of room, and so waits too.
    Full(Full),
    /// The job cannot go on, for this reason.
    Broken(String),
    /// Within this history, the shard has lost updates that it had acknowledged.
    GoneBack(History),
}
