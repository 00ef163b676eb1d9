//! The lookups and reads whose rows are coming in from the partitions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;

use embank_rows::ShardId;
use embank_wire::Time;

use super::Orders;
use crate::batch::{FetchedRows, Piece, SplitBatch};
use crate::command::{Order, Ticket};

#[derive(Default)]
pub(super) struct Fetches(BTreeMap<Ticket, Fetch>);

struct Fetch {
    rows: FetchedRows,
    missing: usize,
    /// The oldest news that any of the rows was checked against.
    as_of: Time,
}

impl Fetches {
    pub fn look_up(&mut self, batch: &Arc<SplitBatch>, horizon: Time, out: &mut Orders) -> Ticket {
        self.begin(batch, out, |ticket| Order::Lookup { ticket, batch: batch.clone(), horizon })
    }

    pub fn read(&mut self, batch: &Arc<SplitBatch>, out: &mut Orders) -> Ticket {
        self.begin(batch, out, |ticket| Order::Read { ticket, batch: batch.clone() })
    }

    /// Returns whether that completes the fetch.
    pub fn add(&mut self, ticket: Ticket, piece: Piece, as_of: Time) -> bool {
        let Some(fetch) = self.0.get_mut(&ticket) else { return false };
        (fetch.missing, fetch.as_of) = (fetch.missing - piece.versions.len(), fetch.as_of.min(as_of));
        fetch.rows.pieces.push(piece);
        fetch.missing == 0
    }

    pub fn is_older_than(&self, ticket: Ticket, horizon: Time) -> bool {
        self.0[&ticket].as_of < horizon
    }

    /// The rows of all these fetches, once every one is complete.
    pub fn take_all(&mut self, fetches: &[(Ticket, Arc<SplitBatch>)]) -> Poll<Vec<FetchedRows>> {
        if fetches.iter().any(|(ticket, _)| self.0[ticket].missing > 0) {
            return Poll::Pending;
        }
        Poll::Ready(
            fetches.iter().filter_map(|(ticket, _)| self.0.remove(ticket)).map(|it| it.rows).collect(),
        )
    }

    pub fn cancel(&mut self, ticket: Ticket, out: &mut Orders) {
        if self.0.remove(&ticket).is_some_and(|fetch| fetch.missing > 0) {
            out.send(Order::Cancel(ticket));
        }
    }

    pub fn missing_shards(&self, ticket: Ticket) -> impl Iterator<Item = ShardId> {
        self.0[&ticket].rows.missing_shards()
    }

    fn begin(
        &mut self,
        batch: &Arc<SplitBatch>,
        out: &mut Orders,
        order: impl FnOnce(Ticket) -> Order,
    ) -> Ticket {
        let (ticket, rows) = (out.ticket(), FetchedRows { batch: batch.clone(), pieces: Vec::new() });
        self.0.insert(ticket, Fetch { rows, missing: batch.rows(), as_of: Time(u64::MAX) });
        out.send(order(ticket));
        ticket
    }
}
