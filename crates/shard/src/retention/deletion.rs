//! Deletions, and what makes each count once however late a copy of it comes.
//!
//! A caller first gets a ticket, which has a random id and the shard's position. The shard remembers the ids of its latest
//! deletions, and refuses a ticket so old that it may have forgotten that one. A writer would do the same, but a full
//! server opens none, and many deletions would push the tombstones of workers out.

use std::collections::VecDeque;

use embank_planted::planted;
use embank_rows::{RowId, TableId};
use embank_wire::control::{DeletionId, DeletionTicket, ServerCall};
use embank_wire::{LogIndex, Refusal, RemovalCause};
use serde::{Deserialize, Serialize};

use crate::apply::checks::invalid;
use crate::shard::Shard;
use crate::table::ApplyContext;

/// A call fails if so many others are settled between its ticket and its answer.
const MAX_REMEMBERED: usize = 4096;

/// Removes rows and candidates that somebody has named.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deletion {
    /// Whose rows they are.
    pub table: TableId,
    /// The ids that were asked for. In the log, only those that have a row.
    pub ids: Vec<RowId>,
    /// In the log, those that are candidates.
    pub candidates: Vec<RowId>,
    /// What makes it count once.
    pub ticket: DeletionTicket,
    /// Earlier deletions that the same caller has given up on. Those that have not been applied now never are.
    pub abandoned: Vec<DeletionId>,
    /// In the log: whether it has found anything to remove. Earlier formats do not say.
    pub moves_moment: bool,
}

impl Deletion {
    pub(crate) fn removals(&self) -> impl Iterator<Item = (TableId, &[RowId], RemovalCause)> {
        let both = [(self.table, &self.ids[..]), (self.table.candidates(), &self.candidates[..])];
        both.into_iter().filter(|it| !it.1.is_empty()).map(|(table, ids)| (table, ids, RemovalCause::Deleted))
    }
}

/// The deletions that have been applied or abandoned.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SettledDeletions {
    /// Oldest first, each with the entry that settled it.
    recent: VecDeque<(LogIndex, DeletionId)>,
    /// None that a later entry settled is forgotten.
    forgotten_through: LogIndex,
}

impl Shard {
    /// The ticket for a deletion that is still to be sent. No other may have the same `id`.
    pub fn deletion_ticket(&self, id: DeletionId) -> DeletionTicket {
        DeletionTicket { id, history: self.catalog.history, position: self.applied }
    }

    /// Whether a deletion is known to have been applied or abandoned.
    pub fn has_settled(&self, deletion: &Deletion) -> bool {
        planted!(Bug::BlindDeletion, return false);
        self.writers.deletions.recent.iter().any(|&(_, id)| id == deletion.ticket.id)
    }

    /// Keeps those of a deletion's ids that are rows or candidates, so that its entry can be logged.
    ///
    /// No write may be logged and not yet applied, so that the counts are exact.
    pub fn find_deleted(&self, deletion: &mut Deletion) {
        deletion.ids.sort_unstable();
        deletion.ids.dedup();
        let tables = [deletion.table, deletion.table.candidates()];
        [deletion.ids, deletion.candidates] =
            tables.map(|table| self.unchanged_rows(table, &deletion.ids, self.applied));
        deletion.moves_moment = deletion.removals().count() > 0;
    }

    pub(crate) fn check_deletion(&self, deletion: &Deletion) -> Result<(), Refusal> {
        let Deletion { table, ids, ticket, abandoned, .. } = deletion;
        if ids.len() > ServerCall::MAX_DELETED_IDS || abandoned.len() > ServerCall::MAX_ABANDONED {
            return Err(invalid("too many ids for one call"));
        }
        self.check_removal(*table)?;
        self.check_history(ticket.history)?;
        if ticket.position < self.writers.deletions.forgotten_through {
            return Err(invalid(
                "the deletion took so long that its shard no longer knows whether it was applied: call it again",
            ));
        }
        Ok(())
    }

    pub(crate) fn delete(&mut self, at: ApplyContext, deletion: &Deletion) {
        deletion.removals().for_each(|(table, ids, cause)| self.remove(at, table, ids, cause));
        let entry_name = self.entry_name();
        if let Some(table) = self.tables.get_mut(&deletion.table).filter(|_| deletion.moves_moment) {
            table.push_stats.move_moment(entry_name);
        }
        let SettledDeletions { recent, forgotten_through } = &mut self.writers.deletions;
        recent.extend(deletion.abandoned.iter().chain([&deletion.ticket.id]).map(|&id| (at.index, id)));
        for (index, _) in recent.drain(..recent.len().saturating_sub(MAX_REMEMBERED)) {
            *forgotten_through = index;
        }
    }
}
