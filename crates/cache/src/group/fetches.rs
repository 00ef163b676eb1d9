//! The packs whose rows are coming in from the lanes, for lookups and reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::task::Poll;

use embank_rows::ShardId;
use embank_wire::Time;

use super::Orders;
use crate::arena::{Arena, PackRows};
use crate::batch::Pack;
use crate::call::{FetchedRows, Sources};
use crate::command::{Order, Ticket};
use crate::config::{Handle, Rank};

#[derive(Default)]
pub(super) struct Fetches {
    all: BTreeMap<Ticket, Fetch>,
    pub arenas: BTreeMap<Rank, Arc<Arena>>,
}

struct Fetch {
    rows: Arc<PackRows>,
    missing: usize,
    /// The oldest news that any of the rows was checked against.
    as_of: Time,
    /// The calls that wait for it, and the pack if it is that one's early fetch.
    users: u32,
}

impl Fetches {
    /// Room for a pack's rows in a trainer's arena.
    pub fn room_for(&mut self, rank: Rank, pack: &Arc<Pack>) -> Arc<PackRows> {
        PackRows::new(pack.clone(), self.arenas.entry(rank).or_default()).into()
    }

    /// It has one user.
    pub fn look_up(&mut self, rows: Arc<PackRows>, horizon: Time, out: &mut Orders) -> Ticket {
        self.begin(rows, out, |ticket, rows| Order::Lookup { ticket, rows, horizon })
    }

    pub fn read(&mut self, rows: Arc<PackRows>, out: &mut Orders) -> Ticket {
        self.begin(rows, out, |ticket, rows| Order::Read { ticket, rows })
    }

    pub fn add_user(&mut self, ticket: Ticket) {
        self.all.get_mut(&ticket).expect("it was found good").users += 1;
    }

    pub fn drop_user(&mut self, ticket: Ticket, out: &mut Orders) {
        let Some(fetch) = self.all.get_mut(&ticket) else { return };
        fetch.users -= 1;
        if fetch.users == 0 && self.all.remove(&ticket).is_some_and(|fetch| fetch.missing > 0) {
            out.send(Order::Cancel(ticket));
        }
    }

    /// Gives up on the fetches that may never be complete because a table has failed, or has other bounds now. A call
    /// that waits for one begins again.
    pub fn abandon(&mut self, table: Handle, out: &mut Orders) {
        let is_stuck =
            |_: &Ticket, it: &mut Fetch| it.missing > 0 && it.rows.pack().section_of(table).is_some();
        self.all.extract_if(.., is_stuck).for_each(|(ticket, _)| out.send(Order::Cancel(ticket)));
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

    /// Whether it was not abandoned, and all its rows so far were checked against news from `horizon` or later.
    pub fn is_good(&self, ticket: Ticket, horizon: Time) -> bool {
        self.all.get(&ticket).is_some_and(|it| it.as_of >= horizon)
    }

    pub fn is_complete(&self, ticket: Ticket) -> bool {
        self.all[&ticket].missing == 0
    }

    /// A call's rows, once all have come.
    pub fn rows(&self, Sources { fetches, places, commit }: &Sources) -> Poll<Vec<FetchedRows>> {
        if !fetches.iter().all(|it| self.is_complete(it.0)) {
            return Poll::Pending;
        }
        let rows = Vec::from_iter(fetches.iter().map(|it| &self.all[&it.0].rows));
        let as_of = fetches.iter().map(|it| self.all[&it.0].as_of).min().unwrap_or_default().into();
        Poll::Ready(
            places
                .iter()
                .map(|&(fetch, section)| FetchedRows {
                    rows: rows[fetch].clone(),
                    section,
                    is_committed: commit.is_some(),
                    looked_up: None,
                    as_of,
                })
                .collect(),
        )
    }

    /// The shards that have given a call previewed rows. All its rows must have come.
    pub fn previewing_shards(&self, Sources { fetches, places, .. }: &Sources) -> BTreeSet<ShardId> {
        let places = &BTreeSet::from_iter(places.iter().copied());
        let of_fetch = |(fetch, (ticket, _)): (usize, &(Ticket, _))| {
            self.all[ticket].rows.previewing_shards(move |section| places.contains(&(fetch, section)))
        };
        fetches.iter().enumerate().flat_map(of_fetch).collect()
    }

    pub fn missing_shards(&self, ticket: Ticket) -> impl Iterator<Item = ShardId> {
        self.all.get(&ticket).into_iter().flat_map(Fetch::missing_shards)
    }

    /// The shards that any trainer's fetch still waits for.
    pub fn awaited_shards(&self) -> impl Iterator<Item = ShardId> {
        self.all.values().flat_map(Fetch::missing_shards)
    }

    fn begin(
        &mut self,
        rows: Arc<PackRows>,
        out: &mut Orders,
        order: impl FnOnce(Ticket, Weak<PackRows>) -> Order,
    ) -> Ticket {
        let ticket = out.ticket();
        out.send(order(ticket, Arc::downgrade(&rows)));
        self.all.insert(ticket, Fetch { missing: rows.pack().rows(), rows, as_of: Time(u64::MAX), users: 1 });
        ticket
    }
}

impl Fetch {
    fn missing_shards(&self) -> impl Iterator<Item = ShardId> {
        self.rows.pack().shards().filter(|&shard| !self.rows.is_finished(shard))
    }
}
