//! What a step does with each of one shard's rows, by kind of job. There are no floats here.
//!
//! A plan follows from ids, leases and step numbers alone. Its lists are in the order of the tables, the trainers' ranks
//! and their batches, and never in that of slots or of arrival. So a synchronous job builds the same pushes on every run.

pub(crate) mod forecast;
pub(crate) mod leased;
pub(crate) mod solo;

use super::directory::Slot;
use super::joint::Row;
use super::spare::SpareLists;
use super::values::kernels::HeldRow;
use crate::config::Handle;

/// The lists are in order of table.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Plan {
    /// The rows that take a step on their copy, on a solo host, or else add to a sum.
    pub held: Vec<HeldRow>,
    /// The rows that are pushed in a round's first part.
    pub first: Vec<Row>,
    /// All other rows that are pushed.
    pub last: Vec<Row>,
    /// On a solo host: the rows that no lookup waits for, which are planned later.
    pub cold: Vec<Row>,
    /// In a job of several hosts: the held rows that the calendar must list, and for which step.
    pub listed: Vec<(Slot, u64)>,
    /// The rows that are pushed before they are due, each with whether that is because it has turned hot.
    pub early: Vec<(Slot, Handle, bool)>,
    /// Whether it pushes rows of exact tables that the shard was not told to expect.
    pub breaks_forecast: bool,
}

impl Plan {
    /// Once all else is done: returns [`Self::last`], and leaves the other lists to the next plan.
    pub fn take_last(self, spare: &mut SpareLists) -> Vec<Row> {
        spare.held.keep(self.held);
        spare.listed.keep(self.listed);
        self.last
    }
}
