//! The entries that a shard's log holds.

use std::time::Duration;

use bytes::Bytes;
use embank_rows::{RowId, TableId};
use embank_wire::transfer::ResumedTable;
use embank_wire::{
    Attempt, Catalog, CatalogChange, EarlierPush, Fence, LogIndex, Malformed, Mark, OversizedStep, Push,
    RemovalCause, Retired, RunId, TableSet, WriterId, frame,
};
use serde::{Deserialize, Serialize};

use crate::apply::earlier::EarlierRound;
use crate::apply::round::Round;
use crate::persist::block::RowBlock;
use crate::retention::deletion::Deletion;
use crate::retention::forgetting::Recency;

/// Room for what surrounds an entry.
const ENVELOPE_BYTES: usize = 48;

/// One change to a shard. Logs on disk hold these, so new variants go at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum LogEntry {
    /// It changes nothing, but its commit proves who the primary is.
    Epoch,
    /// Makes, changes and drops tables to match. An older revision changes nothing.
    Catalog(Catalog),
    /// Opens a writer, which is named by this entry's index.
    Open,
    /// A [`Self::Push`] of formats 4 to 6.
    EarlierPush(EarlierPush),
    /// Settles for good which of the writer's pushes count.
    Close { writer: WriterId },
    /// Whole rows for a table that is being restored or imported. Of two copies of a row the higher version
    /// stays, so loads may be repeated or reordered.
    Load { table: TableId, rows: RowBlock },
    /// Removes rows, and frees their memory and disk. A row that is pushed to later starts anew, from the first
    /// version of a later era. Expired rows were older than their `ttl` at the position `cutoff`.
    /// An eviction's `cutoff` is its own position, or 0 up to format 9.
    Remove { table: TableId, ids: Vec<RowId>, cause: RemovalCause, cutoff: LogIndex },
    /// A [`Self::Round`] of formats 4 to 6.
    EarlierRound(EarlierRound),
    /// What restored tables had besides their rows. It may be repeated.
    Resume(Vec<ResumedTable>),
    /// So much time has passed since the last such entry, not counting any out of service. No host has said that it
    /// trained the `idle` tables meanwhile, so their rows do not age unless the log has a write to them.
    Tick { elapsed_ms: u32, idle: TableSet },
    /// Removes rows that a caller has named. Its primary has made sure that it is no repeat.
    Delete(Deletion),
    /// The first entry of an epoch, with the number that tells its entries from those of a copy of the cluster.
    Mark(Mark),
    /// Of format 5. It changes nothing.
    RetiredFence(Retired),
    /// A table with fixed leases has exceeded its `max_rows`. See [`embank_wire::transfer::RoundHistory::has_short_leases`].
    ShortenLeases(TableId),
    /// Of format 5. It changes nothing.
    RetiredGiveUp(Retired),
    /// Of format 5. It changes nothing.
    RetiredShutOut(Retired),
    /// A stage of a load. No write is logged behind it until it is applied.
    Fence(Fence),
    /// A writer that expiry may wait for has been silent for so long, or with 0 has been heard again. Without this, every
    /// failover would give a dead host its whole time again.
    Silence { writer: WriterId, lasted: Duration },
    /// A plain push, as it came off the wire.
    Push(Push),
    /// One optimizer step for each row, on the sum of many hosts' gradients.
    Round(Round),
    /// As [`Self::Catalog`], with only the tables that differ. It changes nothing unless it is for the shard's revision.
    CatalogChange(CatalogChange),
    /// Up to format 11: the tables' job has taken so many steps without a gradient, and could not note that beside its save.
    CountSteps { tables: Vec<TableId>, steps: u32 },
    /// Closes the writers of all hosts of a round that was too large, or found no room. Each hears why, from whichever primary it asks.
    RefuseRound { writers: Vec<WriterId>, oversized: OversizedStep },
    /// A restart has taken over a run in these tables. No write is logged behind it until it is applied.
    Supersede { tables: Vec<TableId>, run: RunId, attempt: Attempt, forgets: bool },
    /// The oldest in a table of candidates count as never seen from here on.
    ForgetCandidates { table: TableId, before: Recency },
}

impl LogEntry {
    /// Its pushes, in the order in which they count.
    pub fn pushes(&self) -> &[Push] {
        match self {
            Self::Push(push) => std::slice::from_ref(push),
            Self::Round(round) => &round.pushes,
            _ => &[],
        }
    }

    /// The writers that it closes.
    pub fn closed_writers(&self) -> &[WriterId] {
        match self {
            Self::Close { writer } => std::slice::from_ref(writer),
            Self::RefuseRound { writers, .. } => writers,
            _ => &[],
        }
    }

    /// The rows or candidates that it removes, by table.
    pub fn removals(&self) -> impl Iterator<Item = (TableId, &[RowId], RemovalCause)> {
        let (swept, deletion) = match self {
            Self::Remove { table, ids, cause, .. } => (Some((*table, &ids[..], *cause)), None),
            Self::Delete(deletion) => (None, Some(deletion)),
            _ => (None, None),
        };
        swept.into_iter().chain(deletion.into_iter().flat_map(Deletion::removals))
    }

    /// Whether it drops a table of this `catalog`, or gives one another retention.
    pub fn may_remove_rows_of(&self, catalog: &Catalog) -> bool {
        match self {
            Self::Catalog(new) => new.may_remove_rows_of(catalog),
            Self::CatalogChange(change) => change.may_remove_rows_of(catalog),
            _ => false,
        }
    }

    pub(crate) fn pushes_mut(&mut self) -> &mut [Push] {
        match self {
            Self::Push(push) => std::slice::from_mut(push),
            Self::Round(round) => &mut round.pushes,
            _ => &mut [],
        }
    }

    /// About the size of its payload, if that is mostly rows.
    pub fn bytes(&self) -> usize {
        let own = match self {
            Self::Load { rows, .. } => rows.bytes(),
            Self::Remove { ids, .. } => size_of_val(&ids[..]),
            Self::Delete(it) => {
                ENVELOPE_BYTES + 8 * (it.ids.len() + it.candidates.len() + it.abandoned.len())
            }
            Self::Fence(Fence { tables, .. })
            | Self::CountSteps { tables, .. }
            | Self::Supersede { tables, .. } => size_of_val(&tables[..]),
            Self::RefuseRound { writers, .. } => size_of_val(&writers[..]),
            Self::Round(round) => {
                round.overlaps.bytes()
                    + size_of_val(&round.newcomers[..])
                    + round.rates.max_bytes()
                    + round.window.as_ref().map_or(0, |it| it.bytes())
            }
            _ => 0,
        };
        ENVELOPE_BYTES + own + self.pushes().iter().map(Push::max_bytes).sum::<usize>()
    }

    /// The payload of its log record.
    pub fn encode(&self) -> Bytes {
        let mut payload = Vec::with_capacity(self.bytes());
        frame::serialize(self, &mut payload);
        payload.into()
    }

    /// Reads the payload of a log record.
    pub fn decode(payload: &Bytes) -> Result<Self, Malformed> {
        frame::deserialize_shared(payload)
    }
}
