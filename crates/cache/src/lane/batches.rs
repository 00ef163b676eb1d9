//! The batches whose rows one shard's cache holds on to, from their announcement or lookup until their step.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::index::Slot;
use super::joint::Joint;
use super::state::State;
use crate::batch::{BatchId, SplitBatch};
use crate::command::TableGradients;
use crate::config::{Handle, Mode};
use crate::stream::ReadNumber;

#[derive(Default)]
pub(super) struct Batches {
    pub all: BTreeMap<BatchId, Pinned>,
    /// Each is good until its table has another batch, which may turn more of its rows hot.
    joints: BTreeMap<Handle, Joint>,
}

/// A batch's entries, which it pins.
pub(super) struct Pinned {
    pub slots: Vec<Slot>,
    /// The last read that was made for it.
    pub awaits: ReadNumber,
}

impl Batches {
    /// Finds or makes the entries of a batch, unless it has no rows here or its table cannot be read.
    pub fn pin(&mut self, batch: &SplitBatch, state: &mut State) -> Option<&Pinned> {
        let known = state.tables.get(&batch.table).filter(|it| !it.is_unreadable)?;
        (!batch.positions(state.shard).is_empty()).then_some(())?;
        Some(self.all.entry(batch.id).or_insert_with(|| {
            self.joints.remove(&batch.table);
            let slots = state.copies.pin_all(&known.table, batch.ids(state.shard));
            if state.mode == Mode::Solo && state.step >= known.shared_until {
                state.copies.record_uses(&slots, &mut state.reports);
            }
            Pinned { slots, awaits: ReadNumber::default() }
        }))
    }

    pub fn release(&mut self, batches: &[BatchId], state: &mut State) {
        batches.iter().filter_map(|id| self.all.remove(id)).for_each(|it| state.copies.unpin_all(&it.slots));
    }

    /// Joins the batches that the `next` step will probably have gradients for. They are in order of table and rank.
    pub fn join_ahead(&mut self, next: &[Arc<SplitBatch>], state: &mut State) {
        self.joints.clear();
        for batches in next.chunk_by(|a, b| a.table == b.table) {
            let parts = batches.iter().map(|batch| match self.all.get(&batch.id) {
                Some(pinned) => Some((&**batch, &pinned.slots[..])),
                None => batch.positions(state.shard).is_empty().then_some((&**batch, &[][..])),
            });
            if let Some(parts) = parts.collect::<Option<Vec<_>>>() {
                self.joints.insert(batches[0].table, Joint::new(&parts, state));
            }
        }
    }

    /// Joins a table's batches in a step, unless that was done ahead, and adds a pin on each of their rows to `pinned`:
    /// the batch's own, if it is among the `finished`.
    pub fn take_joint(
        &mut self,
        TableGradients { table, parts, .. }: &TableGradients,
        finished: &[BatchId],
        pinned: &mut Vec<Vec<Slot>>,
        state: &mut State,
    ) -> Joint {
        let (first, is_finished) = (pinned.len(), |id: &BatchId| finished.binary_search(id).is_ok());
        for (batch, _) in parts {
            let own = is_finished(&batch.id).then(|| self.all.remove(&batch.id)).flatten();
            pinned
                .push(own.map_or_else(|| state.copies.pin_all(table, batch.ids(state.shard)), |it| it.slots));
        }
        let is_of_these = |joint: &Joint| {
            joint.batches.iter().eq(parts.iter().map(|it| &it.0.id)) && joint.batches.iter().all(is_finished)
        };
        self.joints.remove(&table.handle).filter(is_of_these).unwrap_or_else(|| {
            let parts = parts.iter().zip(&pinned[first..]).map(|((batch, _), slots)| (&**batch, &slots[..]));
            Joint::new(&Vec::from_iter(parts), state)
        })
    }
}
