//! The batches that a trainer has announced for its coming steps.
//!
//! The empty steps by which a job enters or leaves windows shift all later steps' numbers, so the batches must then be
//! announced again. Here steps are therefore counted as the trainer sees them, with no empty ones.

use std::sync::Arc;

use embank_rows::{Batch, RowId};

use crate::config::Handle;

/// What remembering a batch costs besides its arrays.
const BATCH_OVERHEAD_BYTES: u64 = 256;

type Batches = [(Handle, Arc<Batch>)];

pub(super) struct Announced {
    /// The announcements, in the order of the trainer's calls.
    calls: Vec<Announcement>,
    /// The room that is left. Announcements beyond it are forgotten, which at worst keeps the job out of windows.
    free_bytes: u64,
}

struct Announcement {
    step: u64,
    /// How many steps before its own step the cache has heard of the announcement.
    lead: u64,
    batches: Vec<(Handle, Arc<Batch>)>,
    /// Whether the cache has it under its step's present number.
    is_told: bool,
}

impl Announced {
    pub fn new(free_bytes: u64) -> Self {
        Self { calls: Vec::new(), free_bytes }
    }

    pub fn add(&mut self, batches: &Batches, step: u64, lead: u64, is_told: bool) {
        let call = Announcement { step, lead, batches: batches.to_vec(), is_told };
        if let Some(left) = self.free_bytes.checked_sub(call.bytes()) {
            self.free_bytes = left;
            self.calls.push(call);
        }
    }

    pub fn forget_before(&mut self, step: u64) {
        self.free_bytes += self.calls.extract_if(.., |it| it.step < step).map(|it| it.bytes()).sum::<u64>();
    }

    /// Notes that the steps' numbers have shifted. The batches will be announced again at least so many steps ahead.
    pub fn shift(&mut self, lead: u64) {
        for call in &mut self.calls {
            (call.is_told, call.lead) = (false, call.lead.max(lead));
        }
    }

    /// The first announcement for these `steps` that the cache must be told again: its number, step and batches.
    pub fn untold(&self, steps: std::ops::RangeInclusive<u64>) -> Option<(usize, u64, &Batches)> {
        let mut all = self.calls.iter().enumerate();
        let (number, call) = all.find(|(_, it)| !it.is_told && steps.contains(&it.step))?;
        Some((number, call.step, &call.batches))
    }

    pub fn note_told(&mut self, number: usize) {
        self.calls[number].is_told = true;
    }

    /// Whether one call has announced just these `batches` for this `step`.
    pub fn has_call(&self, batches: &Batches, step: u64) -> bool {
        self.calls.iter().any(|it| it.step == step && it.batches == batches)
    }

    pub fn has_step(&self, step: u64) -> bool {
        self.calls.iter().any(|it| it.step == step)
    }

    /// How many steps ahead all rows of a `batch` were announced for `step`. It is 0 if some row was not.
    pub fn lead_of(&self, table: Handle, batch: &Arc<Batch>, step: u64) -> u64 {
        let announced = || self.batches_of(table, step..step + 1);
        let is_same = |it: &Arc<Batch>| Arc::ptr_eq(it, batch) || it.distinct() == batch.distinct();
        if batch.distinct().is_empty() {
            return u64::MAX;
        } else if let Some(lead) = announced().filter(|it| is_same(it.1)).map(|it| it.0).max() {
            return lead;
        }
        // A step may join several lookups' gradients, or leave some rows out.
        let batches = || announced().map(|it| &**it.1);
        let Some(lead) = announced().map(|it| it.0).min() else { return 0 };
        if count_distinct(batches().chain([&**batch])) == count_distinct(batches()) { lead } else { 0 }
    }

    /// The distinct rows of each of a table's batches for these `steps`, added up.
    pub fn rows(&self, table: Handle, steps: std::ops::Range<u64>) -> u64 {
        self.batches_of(table, steps).map(|it| it.1.distinct().len() as u64).sum()
    }

    /// A table's batches that were announced, each with how many steps ahead that was.
    fn batches_of(
        &self,
        table: Handle,
        steps: std::ops::Range<u64>,
    ) -> impl Iterator<Item = (u64, &Arc<Batch>)> {
        let calls = self.calls.iter().filter(move |it| steps.contains(&it.step));
        calls.flat_map(move |call| {
            call.batches.iter().filter(move |it| it.0 == table).map(|it| (call.lead, &it.1))
        })
    }
}

impl Announcement {
    fn bytes(&self) -> u64 {
        let bytes =
            |it: &Batch| size_of_val(it.distinct()) + size_of_val(it.counts()) + size_of_val(it.inverse());
        self.batches.iter().map(|it| BATCH_OVERHEAD_BYTES + bytes(&it.1) as u64).sum::<u64>()
            + BATCH_OVERHEAD_BYTES
    }
}

fn count_distinct<'a>(batches: impl Iterator<Item = &'a Batch>) -> usize {
    let ids = Vec::<RowId>::from_iter(batches.flat_map(Batch::distinct).copied().take(Batch::MAX_IDS));
    Batch::new(&ids).distinct().len()
}
