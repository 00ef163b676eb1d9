//! The union of the trainers' batches of one table in one step. It follows from ids alone, so it is usually worked out
//! while the model computes, before there are any gradients.

use embank_planted::planted;

use super::copies::Entry;
use super::index::Slot;
use super::state::State;
use crate::ahead::{AHEAD, ahead};
use crate::batch::{BatchId, SplitBatch};
use crate::config::{Handle, Mode};

const NONE: u32 = u32::MAX;

/// Each of one shard's rows once, in order of the trainers' ranks and batches.
#[derive(Default)]
pub(super) struct Joint {
    pub batches: Vec<BatchId>,
    /// The rows that must be dealt with before the next lookups: on a solo host those that something else pins too.
    pub hot: Vec<Row>,
    pub cold: Vec<Row>,
    sources: Vec<Source>,
}

/// A row, and this step's gradients for it.
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub slot: Slot,
    pub table: Handle,
    /// How many batches have it, each of which pins it.
    pub updates: u32,
    pub occurrences: u32,
    /// The step until which a job of several hosts holds them.
    pub due: u64,
    /// The ends of its chain of [`Source`]s.
    first: u32,
    last: u32,
}

/// Where one trainer's gradient for a row lies.
#[derive(Clone, Copy)]
pub(super) struct Source {
    pub part: u32,
    pub position: u32,
    next: u32,
}

impl Row {
    /// A row that has only what it holds already.
    pub fn without_gradients(slot: Slot, entry: &Entry) -> Self {
        Self { slot, table: entry.table, updates: 0, occurrences: 0, due: 0, first: NONE, last: NONE }
    }

    pub fn held_until(self, due: u64) -> Self {
        Self { due, ..self }
    }
}

impl Joint {
    /// Joins these batches, each of which has pinned its rows' entries in the given slots.
    pub fn new(parts: &[(&SplitBatch, &[Slot])], state: &mut State) -> Self {
        let most = parts.iter().map(|(_, slots)| slots.len()).sum();
        let (mut rows, mut sources) = (Vec::<Row>::with_capacity(most), Vec::with_capacity(most));
        for (part, &(batch, slots)) in (0..).zip(parts) {
            let (table, counts) = (batch.table, batch.batch.counts());
            for (i, (&slot, &position)) in slots.iter().zip(batch.positions(state.shard)).enumerate() {
                ahead(slots, i, AHEAD).for_each(|&slot| state.copies.prefetch_entry(slot));
                let (entry, source) = (&mut state.copies[slot], sources.len() as u32);
                let occurrences = counts[position as usize];
                sources.push(Source { part, position, next: NONE });
                if let Some(row) = rows.get_mut(entry.place as usize).filter(|row| row.slot == slot) {
                    (row.updates, row.occurrences) =
                        (row.updates + 1, row.occurrences.saturating_add(occurrences));
                    planted!(Bug::JointStepDropsGradient, continue);
                    sources[std::mem::replace(&mut row.last, source) as usize].next = source;
                } else {
                    entry.place = rows.len() as u32;
                    rows.push(Row {
                        slot,
                        table,
                        updates: 1,
                        occurrences,
                        due: 0,
                        first: source,
                        last: source,
                    });
                }
            }
        }
        let batches = parts.iter().map(|(batch, _)| batch.id).collect();
        if state.mode != Mode::Solo {
            return Self { batches, hot: rows, cold: Vec::new(), sources };
        }
        let hot = rows.extract_if(.., |row| state.copies[row.slot].pins > row.updates).collect();
        Self { batches, hot, cold: rows, sources }
    }

    /// A row's gradients, in order of rank.
    #[inline]
    pub fn sources_of(&self, row: &Row) -> impl Iterator<Item = &Source> + use<'_> {
        std::iter::successors(self.sources.get(row.first as usize), |it| self.sources.get(it.next as usize))
    }
}
