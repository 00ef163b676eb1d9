//! What a trainer can ask of its host's cache.

use std::sync::Arc;

use embank_rows::{Batch, Invalid, TableId, Version, check_gradients, check_lr, require};
use embank_wire::{Claim, Error, History, Positions, TableAge, TableInfo, Time};
use serde::{Deserialize, Serialize};

use crate::arena::{Buffer, PackRows, Values};
use crate::batch::Pack;
use crate::command::{Objection, Ticket};
use crate::config::{Handle, Rank, Term};
use crate::date::{Carried, Stamp};
use crate::windows::{HotWindow, WindowStep};

/// One call of one trainer. A call that fails, or is cancelled before it is ready, has accepted no gradient.
#[derive(Debug)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Call {
    /// Announces batches. In a job they are for the step that is `steps_ahead` of the trainer's current one, and go
    /// out with its next [`Call::Step`]. Otherwise they are for the next lookups, and go out at once.
    Prefetch {
        batches: Vec<(Handle, Arc<Batch>)>,
        steps_ahead: u32,
    },
    /// For rows to train on, within the read bound: [`Outcome::Rows`]. It holds their tables' expiry back until
    /// their next step, for one `ttl` at most.
    Lookup(Vec<(Handle, Arc<Batch>)>),
    /// For rows exactly as their shards have them: [`Outcome::Rows`].
    Read(Vec<(Handle, Arc<Batch>)>),
    /// Hands over the trainer's gradients for its current step, if it has any: [`Outcome::Accepted`]. The host takes
    /// the step once all of its trainers have. A table's first step waits for a shard to name its generation.
    Step(Vec<Gradients>),
    /// Hands over all [empty steps](crate::Group::steps_to_drain) that end a synchronous job's leases, as one:
    /// [`Outcome::Accepted`]. All trainers must do so in the same step. A job without leases takes one step.
    Drain,
    /// Sends what is held of a table, gives these rows the "gradients" as their values, and waits until that is
    /// acknowledged. Each row counts as an update. Once begun, it goes on even if it is cancelled.
    Overwrite(Gradients),
    Control(Control),
    /// Gives up on all that is unacknowledged, for this reason, and waits until the shards know that the host has gone.
    Stop(Error),
}

/// A call that has no rows or ids, and so reaches the group as its trainer has made it, even from another process.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Control {
    /// Opens a table as a coordinator has just described it, or takes up its new bounds: [`Outcome::Opened`].
    Open { table: TableInfo, history: History },
    /// Sends all that is held of these tables, or else of all, and waits until it is acknowledged.
    Flush(Option<Vec<Handle>>),
    /// Drops the copies of these tables, which another cache is about to train.
    Evict(Vec<Handle>),
    /// Replaces the generations that the trainer's later updates of these tables go under. Unless a claim is settled,
    /// the next update asks the shards, and takes the highest that the host has heard of, the claim's included.
    Claim(Vec<(Handle, Claim)>),
    /// Waits until all that was sent is acknowledged, and changes nothing.
    Settle,
    /// Forgets a table that was dropped or replaced, and gives up its updates. Unless that `is_intended`, they are a
    /// loss, which calls on its `successor` report too. That handle is spared, since a restore may keep a table's id.
    Abandon { table: TableId, successor: Option<Handle>, is_intended: bool },
    /// Ends the trainer's part in its job, and so the job, and then flushes. No more of its updates are accepted.
    Leave,
    /// Has the host stop waiting for the job's other hosts, and send its open parts as plain pushes. Each trainer may
    /// then hand over one more step, and gets no lookup until it has regrouped. [`Self::Leave`] then waits for nobody.
    LeaveRounds,
    /// The same, and begins a term once every trainer of the host has asked for it and all is acknowledged.
    Regroup(Term),
    /// Waits until it is known whether anybody has objected to the trainer's latest step: [`Outcome::Verdict`].
    /// It confirms a [tentative](Objection::Tentative) step, and then waits for the host's other trainers to do so too.
    Verdict,
    /// The same, but a tentative step is withdrawn. That ends the job, so the call fails. None of this host's
    /// gradients in that step counts.
    Withdraw,
    /// Flushes a table, but leaves any loss for a later call to report.
    Deliver(Handle),
    /// Gives the cluster's history, as a coordinator has just told it.
    History(History),
    /// Says that the trainer has been given gradients for these tables, which its next step will hand over. Expiry waits
    /// for them from now on.
    DateStep(Vec<Handle>),
    /// Says that the trainer trains these tables, and holds their expiry back as a lookup does. Until this or their
    /// first step, shards take its lookups for those of a mere reader. Unless it `has_read_rows` just now, its
    /// gradients may come from an earlier lookup, which therefore keeps its place.
    HoldExpiry { tables: Vec<Handle>, has_read_rows: bool },
    /// In windows: waits for the hot rows of each shard whose present window has begun after the step `since`, in which
    /// the trainer last asked: [`Outcome::HotRows`]. There are none in the first two windows' steps, or in closing ones.
    HotRows { since: Option<u64> },
    /// Asks how old a synchronous job's tables are after this host's last round: [`Outcome::Ages`]. All hosts that ask in
    /// the same step get the same answer.
    Ages,
}

impl From<Control> for Call {
    fn from(control: Control) -> Self {
        Self::Control(control)
    }
}

/// What a [`Call`] returns.
#[derive(Debug)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Outcome {
    Done,
    Opened(Handle),
    /// One for each batch, in order.
    Rows(Vec<FetchedRows>),
    /// The gradients are accepted. With them, the host has so many updates `pending` in all.
    Accepted {
        pending: u64,
    },
    /// The gradients of a void step count nowhere, not even as accepted.
    Verdict {
        is_void: bool,
    },
    /// In order of shard.
    HotRows(Vec<HotWindow>),
    Ages(Vec<(TableId, TableAge)>),
}

/// One trainer's gradients for one table in one step.
#[derive(Clone, Debug)]
pub struct Gradients {
    pub(crate) table: Handle,
    pub(crate) batch: Arc<Batch>,
    pub(crate) values: Values,
    pub(crate) lr: f32,
    pub(crate) scale: f32,
    /// The oldest [lookup](FetchedRows::looked_up) that they were computed from. Without one, they may come from any
    /// since their table's last step.
    pub looked_up: Option<Stamp>,
    /// The table's lookups whose gradients are still to come after this step. Expiry goes on waiting for them.
    pub carried: Option<Carried>,
}

impl Gradients {
    /// `values` has a gradient for each distinct row of `batch`. Refuses those that could harm a row.
    pub fn new(table: Handle, batch: Arc<Batch>, values: Vec<f32>, lr: f32) -> Result<Self, Invalid> {
        check_gradients(&values)?;
        Self::in_place(table, batch, Buffer::from(values).into(), lr, 1.0)
    }

    /// The same gradients, checked, in memory that nobody else can write.
    pub fn checked_copy(&self) -> Result<Self, Invalid> {
        Self::new(self.table, self.batch.clone(), self.values.get().to_vec(), self.lr)
    }

    /// Like [`Self::new`], for gradients that their trainer has checked, and that count `scale` times. If it has put a harmful
    /// float there all the same, that counts as zero.
    pub fn in_place(
        table: Handle,
        batch: Arc<Batch>,
        values: Values,
        lr: f32,
        scale: f32,
    ) -> Result<Self, Invalid> {
        check_lr(lr)?;
        require!(scale > 0.0 && scale.is_finite(), "gradients cannot be scaled by {scale}");
        Ok(Self { table, batch, values, lr, scale, looked_up: None, carried: None })
    }

    /// Refuses one call's gradients unless they fit their tables, whose widths `dim_of` gives, and each other.
    pub(crate) fn check_all(
        all: &[Self],
        dim_of: impl Fn(Handle) -> Result<usize, Error>,
    ) -> Result<(), Error> {
        for Self { table, batch, values, scale, .. } in all {
            let (needed, got) = (batch.distinct().len() * dim_of(*table)?, values.get().len());
            if got != needed {
                return Err(Error::Invalid(format!(
                    "the batch needs {needed} floats of gradients; got {got}"
                )));
            } else if *scale != all[0].scale {
                return Err(Error::Invalid("all gradients of one call have the same scale".into()));
            }
        }
        let mut tables = Vec::from_iter(all.iter().map(|it| it.table));
        tables.sort();
        match tables.is_sorted_by(|a, b| a < b) {
            true => Ok(()),
            false => Err(Error::Invalid("one call updates different tables of one client".into())),
        }
    }
}

/// The rows of one batch, as a lookup or a read returns them.
#[derive(Debug)]
pub struct FetchedRows {
    pub(crate) rows: Arc<PackRows>,
    pub(crate) section: usize,
    /// Whether the steps of its previewed rows are known to be committed.
    pub(crate) is_committed: bool,
    /// The date of gradients that are computed from them, unless they were only read.
    pub looked_up: Option<Stamp>,
    /// The oldest news that any of the call's rows was checked against. Whoever keeps them counts the read delay from here.
    pub as_of: Stamp,
}

impl FetchedRows {
    /// The values of each of the batch's distinct rows.
    pub fn values(&self) -> &[f32] {
        &self.rows.buffer()[self.rows.pack().sections[self.section].floats()]
    }

    /// The same, in the trainer's [`crate::Arena`] unless that had no room. They never change.
    pub fn in_place(&self) -> Values {
        Values(self.rows.buffer().clone(), self.rows.pack().sections[self.section].floats())
    }

    /// The version of each of those. It counts a step that was peeked at only in a call [with versions](PendingCall::with_versions).
    pub fn versions(&self) -> impl Iterator<Item = Version> {
        let versions = self.rows.versions(self.section).iter().copied();
        versions.map(|(version, is_previewed)| {
            Version(version.0.saturating_add((is_previewed && self.is_committed).into()))
        })
    }

    /// Writes those.
    ///
    /// # Panics
    /// If there is no room for them.
    pub fn copy_versions_to(&self, versions: &mut [Version]) {
        self.versions().enumerate().for_each(|(i, version)| versions[i] = version);
    }
}

/// A call under way. Poll it with [`crate::Group::poll`] until it is ready, or else [`crate::Group::cancel`] it.
#[derive(Debug)]
#[must_use]
pub struct PendingCall {
    pub(crate) rank: Rank,
    pub(crate) call: Call,
    pub(crate) began: Time,
    pub(crate) progress: Progress,
    pub(crate) consent: fn() -> bool,
    pub(crate) objection: Objection,
    pub(crate) wants_versions: bool,
    pub(crate) window: Option<Box<WindowStep>>,
    pub(crate) positions: Positions,
    /// How many reports of losses the group had made when it first saw this call.
    pub(crate) earlier_reports: Option<u64>,
}

/// How far a call has come.
#[derive(Debug, Default)]
pub(crate) enum Progress {
    #[default]
    NotBegun,
    /// The gradients' batches are packed, and wait for their turn to be accepted.
    Packed(Ticket, Vec<Arc<Pack>>),
    /// An overwrite waits to hear its table's generation.
    Asking(Ticket),
    /// Each batch's rows are being fetched.
    Fetching(Sources),
    /// A trainer's latest step has no verdict yet.
    Judging,
    /// Every shard has to say that it is done.
    Awaiting(Ticket),
    /// It waits for the next term to begin.
    Regrouping,
    /// See [`Control::HotRows`].
    AwaitingHotRows { since: Option<u64> },
    /// The first shard has been asked for the tables' ages.
    AwaitingAges(Ticket),
}

/// Where the rows of a lookup or a read come from.
#[derive(Debug, Default)]
pub(crate) struct Sources {
    pub fetches: Vec<(Ticket, Arc<Pack>)>,
    /// For each of the call's batches, which of those has it, and in which section.
    pub places: Vec<(usize, usize)>,
    /// Once the rows have come, it may wait for some shards to commit the step that they have previewed.
    pub commit: Option<Ticket>,
}

impl PendingCall {
    /// A `call` that the trainer of this `rank` begins `now`.
    pub fn new(now: Time, rank: Rank, call: Call) -> Self {
        Self {
            rank,
            call,
            began: now,
            progress: Progress::NotBegun,
            consent: || true,
            objection: Objection::None,
            wants_versions: false,
            window: None,
            positions: Positions::default(),
            earlier_reports: None,
        }
    }

    /// Has a step make this `objection`, or allow for another's.
    pub fn with_objection(self, objection: Objection) -> Self {
        Self { objection, ..self }
    }

    /// Has a step's gradients, and all that the host pushes after them, carry these `positions`.
    pub fn at(self, positions: Positions) -> Self {
        Self { positions, ..self }
    }

    /// Has a step taken in windows.
    pub fn in_window(self, window: Option<WindowStep>) -> Self {
        Self { window: window.map(Box::new), ..self }
    }

    /// Has a lookup in an exact table give each row's exact version. It then waits until the step that it has peeked at is
    /// committed, since a version must not fall if that step's round is cut short.
    pub fn with_versions(self, wants_versions: bool) -> Self {
        Self { wants_versions, ..self }
    }

    /// Has a step or an announcement ask for `consent` once nothing else can keep it from being accepted. Without that it fails with
    /// [`Error::Interrupted`]. This way a trainer in another process can take either back without an answer.
    pub fn with_consent(self, consent: fn() -> bool) -> Self {
        Self { consent, ..self }
    }
}
