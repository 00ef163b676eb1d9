//! One trainer's calls on one cache, which is in its own process or in its host's agent.

use std::sync::Arc;
use std::time::Duration;

use embank_cache::{
    Buffer, Call, Carried, Control, Count, FetchedRows, Gradients, Handle, Objection, Outcome, Stamp, Stats,
    Values, WhyOut, WindowStep,
};
use embank_rows::{Batch, Version};
use embank_wire::activity::Activity;
use embank_wire::{Cause, Claim, Generation, Positions};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};

/// The way to a cache.
pub trait Session: Send + Sync {
    /// Makes a call on some batches, and waits for `timeout` at most.
    fn call(&self, operation: &Operation, operands: &mut [Operand], timeout: Duration) -> Result<Answer>;

    /// Room for so many floats of gradients, where the cache can read them.
    fn buffer(&self, floats: usize) -> Buffer;

    /// See [`crate::Job::confirm`]. It does not wait.
    fn confirm(&self) {}

    /// Whether the cache has ended, but only after its job had, and with all of this trainer's updates acknowledged.
    fn has_retired(&self) -> bool {
        false
    }
}

/// One trainer's calls on a cache in this process.
pub trait Calls {
    /// Makes a call whose arrays are the cache's own, and also returns the rows of a lookup or a read.
    fn make(
        &self,
        operation: &Operation,
        given: Given,
        timeout: Duration,
    ) -> Result<(Answer, Vec<FetchedRows>)>;
}

/// What a trainer gives with a call.
#[derive(Default)]
pub struct Given {
    /// The batches that come without gradients.
    pub batches: Vec<(Handle, Arc<Batch>)>,
    /// The others.
    pub gradients: Vec<Gradients>,
    /// See [`embank_cache::PendingCall::with_versions`].
    pub wants_versions: bool,
}

impl Given {
    pub(crate) fn of(operands: &[Operand]) -> Result<Self> {
        let mut given = Self::default();
        for Operand { table, batch, floats } in operands {
            if let Floats::Gradients { values, lr, scale, looked_up, carried } = floats {
                let gradients = Gradients::in_place(*table, batch.clone(), values.clone(), *lr, *scale)?;
                let gradients = given.gradients.push_mut(gradients);
                (gradients.looked_up, gradients.carried) = (*looked_up, *carried);
            } else {
                given.batches.push((*table, batch.clone()));
                given.wants_versions |= matches!(floats, Floats::Wanted { versions: true });
            }
        }
        Ok(given)
    }
}

/// A call without its arrays.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "those without a comment are described in `embank_cache::Call`")]
pub enum Operation {
    Prefetch {
        steps_ahead: u32,
    },
    Lookup,
    Read,
    /// With what a step in windows has, and why the job last stayed out of them, which is only for `embank top`.
    Step(Objection, Option<Box<WindowStep>>, Option<WhyOut>, Positions),
    Drain,
    Overwrite,
    Control(Control),
    /// For [`Answer::StepsToDrain`].
    StepsToDrain,
    /// For the [`Answer::Counts`] of the cache, and of one table if one is given. They can be had after closing too.
    Counts(Option<Handle>),
    /// For [`Answer::AllCounts`], likewise.
    AllCounts,
    /// Leaves the job, flushes, and reports all that is lost. The session takes no further calls.
    Close(Departure),
}

/// How a trainer leaves its job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Departure {
    /// It gives the other trainers and hosts time to take its last step too.
    Orderly,
    /// It waits for none of them, as after an error, when they may never come.
    AtOnce,
}

impl Operation {
    /// Whether a trainer that asks for it has taken its place in the job, and is no longer only declaring it.
    pub(crate) fn takes_part(&self) -> bool {
        let is_declaring = |it: &Control| matches!(it, Control::Open { .. } | Control::Claim(_));
        match self {
            Self::Control(control) => !is_declaring(control),
            other => !matches!(other, Self::Counts(_) | Self::AllCounts),
        }
    }

    /// Whether it is a write, flush, drain or close. A loss is kept until one of those has returned it.
    pub(crate) fn reports_losses(&self) -> bool {
        matches!(
            self,
            Self::Step(..)
                | Self::Overwrite
                | Self::StepsToDrain
                | Self::Drain
                | Self::Control(
                    Control::Flush(_) | Control::Settle | Control::Regroup(_) | Control::History(_)
                )
                | Self::Close(_)
        )
    }

    /// That of a step.
    pub fn objection(&self) -> Objection {
        if let Self::Step(objection, ..) = self { *objection } else { Objection::None }
    }

    /// That of a step in windows.
    pub fn window(&self) -> Option<WindowStep> {
        if let Self::Step(_, window, ..) = self { window.as_deref().cloned() } else { None }
    }

    /// Those of a step.
    pub fn positions(&self) -> Positions {
        if let Self::Step(.., positions) = self { positions.clone() } else { Positions::default() }
    }

    /// What the cache's group is asked, if the operation is for the group to carry out.
    pub fn to_call(&self, Given { batches, mut gradients, .. }: Given) -> Result<Option<Call>> {
        if let Self::Control(Control::Open { table, .. }) = self {
            table.spec.check().and_then(|()| table.staleness.check())?;
        }
        Ok(Some(match *self {
            Self::Prefetch { steps_ahead } => Call::Prefetch { batches, steps_ahead },
            Self::Lookup => Call::Lookup(batches),
            Self::Read => Call::Read(batches),
            Self::Step(..) if batches.is_empty() => Call::Step(gradients),
            Self::Step(..) => return Err(Error::Invalid("a step's batches need gradients".into())),
            Self::Drain => Call::Drain,
            Self::Overwrite if gradients.len() == 1 => Call::Overwrite(gradients.remove(0)),
            Self::Overwrite => return Err(Error::Invalid("one call overwrites rows of one table".into())),
            Self::Control(ref control) => control.clone().into(),
            Self::Close(_) => Control::Leave.into(),
            Self::StepsToDrain | Self::Counts(_) | Self::AllCounts => return Ok(None),
        }))
    }
}

/// One table's part in a call.
pub struct Operand {
    /// Which table.
    pub table: Handle,
    /// Which rows.
    pub batch: Arc<Batch>,
    /// A vector for each of those.
    pub floats: Floats,
}

/// The array of an [`Operand`].
#[allow(missing_docs, reason = "they are described in `embank_cache::Gradients`")]
pub enum Floats {
    None,
    Gradients {
        values: Values,
        lr: f32,
        scale: f32,
        looked_up: Option<Stamp>,
        carried: Option<Carried>,
    },
    /// A lookup or a read replaces it with [`Self::Found`].
    Wanted {
        versions: bool,
    },
    Found(Rows),
}

/// A batch's distinct rows, where the cache has put them. They never change.
pub struct Rows {
    /// One row's after another.
    pub values: Values,
    /// Each row's, if they were asked for.
    pub versions: Vec<Version>,
    /// The date of gradients that are computed from them, unless they were only read. It is a reading of the machine's
    /// monotonic clock, so any of the machine's caches understands it.
    pub looked_up: Option<Stamp>,
    /// On the same clock: they are within the read bound of all that their shards had acknowledged by then.
    pub as_of: Stamp,
}

/// What a call returns, apart from rows.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the first four are described in `embank_cache::Outcome`")]
pub enum Answer {
    Done,
    Opened(Handle),
    Accepted {
        pending: u64,
    },
    Verdict {
        is_void: bool,
    },
    /// How many empty steps end every row lease, if the job is a synchronous one of several hosts.
    StepsToDrain(Option<u32>),
    Counts(Box<Counts>),
    /// Each table's by handle, but without [`Stats::rows_moved`].
    AllCounts(Vec<Counts>),
    HotRows(Vec<embank_cache::HotWindow>),
    Ages(Vec<(embank_rows::TableId, embank_wire::TableAge)>),
}

impl Answer {
    /// Divides what a group has returned into the answer and its rows.
    pub fn with_rows(outcome: Outcome) -> (Self, Vec<FetchedRows>) {
        match outcome {
            Outcome::Done => (Self::Done, Vec::new()),
            Outcome::Opened(handle) => (Self::Opened(handle), Vec::new()),
            Outcome::Accepted { pending } => (Self::Accepted { pending }, Vec::new()),
            Outcome::Verdict { is_void } => (Self::Verdict { is_void }, Vec::new()),
            Outcome::HotRows(windows) => (Self::HotRows(windows), Vec::new()),
            Outcome::Ages(ages) => (Self::Ages(ages), Vec::new()),
            Outcome::Rows(rows) => (Self::Done, rows),
        }
    }
}

/// What a cache has done, for all the trainers that share it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// For one table.
    pub table: Stats,
    /// What has crossed the connections to servers, for all tables.
    pub traffic: NetworkStats,
    /// The process that holds the cache, if it is shared.
    pub agent: Option<AgentStats>,
    /// The asking trainer's [generation](embank_cache::Group::claim) of the table. It is not added up.
    pub(crate) claim: Claim,
    /// The lowest that it can still take. Nor is this added up.
    pub(crate) heard: Generation,
    /// Whether that trainer [counts on](embank_cache::Group::counts_on) the table's rows. Nor this.
    pub(crate) is_counted_on: bool,
    /// The cache's latest routes, if no table was named. Nor these.
    pub(crate) routes: Option<embank_wire::Routes>,
    /// The job's [missing hosts](embank_cache::Group::missing_hosts), if no table was named. Nor these.
    pub(crate) missing_hosts: Vec<u32>,
}

/// The process that holds a shared cache.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AgentStats {
    /// Its process id.
    pub pid: u32,
    /// How many trainers its job has on this host.
    pub trainers: u32,
    /// The processor time that it has used.
    pub cpu_us: u64,
}

impl Counts {
    /// Adds those of a later cache.
    pub(crate) fn add(&mut self, later: Self) {
        self.table.add(&later.table);
        self.traffic.add(&later.traffic);
        self.agent = later.agent.or(self.agent.take());
    }
}

impl dyn Session + '_ {
    /// A cache that cannot be reached has no counts.
    pub(crate) fn counts(&self, table: Option<Handle>, timeout: Duration) -> Counts {
        match self.call(&Operation::Counts(table), &mut [], timeout) {
            Ok(Answer::Counts(counts)) => *counts,
            _ => Counts::default(),
        }
    }

    /// Waits for the rounds of a drain's steps. The `timeout` starts anew while updates are being acknowledged.
    pub(crate) fn await_drain(&self, timeout: Duration) -> Result<()> {
        // The first wait is short, or the sound shards' answers would give one that is down a second timeout.
        let (mut wait, mut pending) = (timeout / 50, u64::MAX);
        loop {
            let settled = self.call(&Operation::Control(Control::Settle), &mut [], wait).map(drop);
            // Both only say that the time is up.
            let Err(Error::Unavailable(_) | Error::Refused(Cause::ClusterReplaced)) = settled else {
                return settled;
            };
            let Ok(Answer::AllCounts(all)) = self.call(&Operation::AllCounts, &mut [], timeout) else {
                return settled;
            };
            let still_pending = all.iter().map(|it| it.table.updates_pending()).sum();
            if still_pending >= pending {
                return settled;
            }
            (wait, pending) = (timeout, still_pending);
        }
    }

    /// See [`Answer::AllCounts`].
    pub(crate) fn all_counts(&self, timeout: Duration) -> Vec<Counts> {
        match self.call(&Operation::AllCounts, &mut [], timeout) {
            Ok(Answer::AllCounts(all)) => all,
            _ => Vec::new(),
        }
    }
}

embank_cache::counters! {
    /// What has crossed a client's connections to servers.
    #[derive(Copy)]
    pub struct NetworkStats {
        /// Requests sent to servers, retries included.
        requests: u64,
        /// Requests sent again.
        retries: u64 => retries,
        /// Frames sent to servers, for all of the client's tables together.
        frames_sent: u64,
        /// Frames received from servers, for all of the client's tables together.
        frames_received: u64,
        /// Bytes in the frames sent, without the overhead of TCP and TLS.
        bytes_sent: u64 => bytes_sent,
        /// Bytes in the frames received, without the overhead of TCP and TLS.
        bytes_received: u64 => bytes_received,
    }
}
