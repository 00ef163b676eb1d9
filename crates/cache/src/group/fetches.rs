//! The lookups and reads whose rows are coming in from the partitions.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::task::Poll;

use embank_rows::ShardId;
use embank_wire::Time;

use super::Orders;
use crate::arena::{Arena, PackRows};
use crate::batch::Pack;
use crate::call::FetchedRows;
use crate::command::{Order, Ticket};
use crate::config::{Rank, Table};

#[derive(Default)]
pub(super) struct Fetches {
    all: BTreeMap<Ticket, Fetch>,
    pub arenas: BTreeMap<Rank, Arc<Arena>>,
}

struct Fetch {
    rows: FetchedRows,
    missing: usize,
    /// The oldest news that any of the rows was checked against.
    as_of: Time,
    /// For a read, the revision of the table's bounds that it names.
    revision: Option<u64>,
}

impl Fetches {
    pub fn look_up(&mut self, rank: Rank, batch: &Arc<Pack>, horizon: Time, out: &mut Orders) -> Ticket {
        self.begin(rank, batch, None, out, |ticket, rows| Order::Lookup { ticket, rows, horizon })
    }

    pub fn read(&mut self, rank: Rank, table: &Table, batch: &Arc<Pack>, out: &mut Orders) -> Ticket {
        self.begin(rank, batch, Some(table.info.revision), out, |ticket, rows| Order::Read { ticket, rows })
    }

    /// Whether a read may never be complete, because shards give no rows to one that names earlier bounds.
    pub fn is_superseded(&self, ticket: Ticket, table: &Table) -> bool {
        self.all[&ticket].missing > 0 && self.all[&ticket].revision != Some(table.info.revision)
    }

    /// Returns whether that completes the fetch.
    pub fn add(&mut self, ticket: Ticket, rows: usize, as_of: Time) -> bool {
        let Some(fetch) = self.all.get_mut(&ticket) else { return false };
        (fetch.missing, fetch.as_of) = (fetch.missing - rows, fetch.as_of.min(as_of));
        fetch.missing == 0
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_older_than(&self, ticket: Ticket, horizon: Time) -> bool {
        self.all[&ticket].as_of < horizon
    }

    /// The rows of all these fetches, once every one is complete.
    pub fn take_all(&mut self, fetches: &[(Ticket, Arc<Pack>)]) -> Poll<Vec<FetchedRows>> {
        if fetches.iter().any(|(ticket, _)| self.all[ticket].missing > 0) {
            return Poll::Pending;
        }
        Poll::Ready(
            fetches.iter().filter_map(|(ticket, _)| self.all.remove(ticket)).map(|it| it.rows).collect(),
        )
    }

    pub fn cancel(&mut self, ticket: Ticket, out: &mut Orders) {
        if self.all.remove(&ticket).is_some_and(|fetch| fetch.missing > 0) {
            out.send(Order::Cancel(ticket));
        }
    }

    pub fn missing_shards(&self, ticket: Ticket) -> impl Iterator<Item = ShardId> {
        self.all[&ticket].rows.missing_shards()
    }

    /// The shards that any trainer's fetch still waits for.
    pub fn awaited_shards(&self) -> impl Iterator<Item = ShardId> {
        self.all.values().flat_map(|fetch| fetch.rows.missing_shards())
    }

    fn begin(
        &mut self,
        rank: Rank,
        batch: &Arc<Pack>,
        revision: Option<u64>,
        out: &mut Orders,
        order: impl FnOnce(Ticket, Weak<PackRows>) -> Order,
    ) -> Ticket {
        let rows = Arc::new(PackRows::new(batch.clone(), self.arenas.entry(rank).or_default()));
        let ticket = out.ticket();
        out.send(order(ticket, Arc::downgrade(&rows)));
        let rows = FetchedRows { rows };
        self.all.insert(ticket, Fetch { rows, missing: batch.rows(), as_of: Time(u64::MAX), revision });
        ticket
    }
}
