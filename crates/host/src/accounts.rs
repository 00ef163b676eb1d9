//! What each trainer is told about a cache that it may share: its own counts, and its own losses.
//!
//! A push does not say whose updates it holds. So a trainer of a shared cache gets a safe bound: an update
//! counts as pending until the trainer has flushed, or the whole cache has fewer pending than that.

use std::collections::BTreeMap;

use embank_cache::{Combine, Stats};
use embank_wire::{Error, Histogram, Lost};

use crate::TrainerId;

/// Deals a host's rising counts out to its trainers, so that their shares add up to the host's.
#[derive(Default)]
pub struct Shares<T> {
    dealt: T,
    shares: BTreeMap<TrainerId, T>,
}

/// The trainers of one table.
#[derive(Default)]
pub(crate) struct Accounts {
    accounts: BTreeMap<TrainerId, Account>,
    shares: Shares<Stats>,
    /// Whether more than one trainer has ever had the table open.
    is_shared: bool,
    /// Updates that were accepted, and wait for the rest of their step.
    pub staged: u64,
}

#[derive(Default)]
pub(crate) struct Account {
    pub is_closed: bool,
    pub lookups: u64,
    pub distinct_rows: u64,
    pub wait_us: Histogram,
    pub accepted: u64,
    acknowledged: u64,
    refused: u64,
    unknown: u64,
    /// What has not been reported yet.
    pub lost: Option<Lost>,
}

impl<T: Combine + Clone + Default> Shares<T> {
    /// Deals to the trainer too, from now on.
    pub fn add(&mut self, trainer: TrainerId) {
        self.shares.entry(trainer).or_default();
    }

    /// The trainer's share of `total`. What is new in that is divided evenly.
    pub fn of(&mut self, trainer: TrainerId, total: &T) -> T {
        self.add(trainer);
        let trainers = self.shares.len() as u64;
        let new = total.combine(&std::mem::replace(&mut self.dealt, total.clone()), &u64::saturating_sub);
        for (&id, share) in &mut self.shares {
            let remainder = |new| if id == trainer { new % trainers } else { 0 };
            *share = share.combine(&new, &|old, new| old.saturating_add(new / trainers + remainder(new)));
        }
        self.shares[&trainer].clone()
    }

    /// Deals nothing more to the trainer.
    pub fn remove(&mut self, trainer: TrainerId) {
        self.shares.remove(&trainer);
    }
}

impl Accounts {
    pub fn open(&mut self, trainer: TrainerId) {
        self.is_shared |= self.accounts.keys().any(|&other| other != trainer);
        self.accounts.entry(trainer).or_default().is_closed = false;
        self.shares.add(trainer);
    }

    /// Forgets a trainer that has left. Its updates stay in the cache.
    pub fn remove(&mut self, trainer: TrainerId) {
        self.is_shared |= self.accounts.remove(&trainer).is_some();
        self.shares.remove(trainer);
    }

    /// The account of a trainer that has the table open.
    pub fn get(&mut self, trainer: TrainerId) -> Result<&mut Account, Error> {
        self.accounts.get_mut(&trainer).filter(|account| !account.is_closed).ok_or(Error::Closed)
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// How many trainers have the table open.
    pub fn trainers(&self) -> usize {
        self.accounts.values().filter(|account| !account.is_closed).count()
    }

    /// Tells every trainer whose updates may be among those that a cache has lost.
    pub fn lose(&mut self, lost: &Lost) {
        for account in self.accounts.values_mut() {
            let unknown = account.pending().min(lost.refused + lost.unknown);
            account.lose(if self.is_shared {
                Lost { refused: 0, unknown, ..lost.clone() }
            } else {
                lost.clone()
            });
        }
    }

    /// How many of the trainer's updates it need not hear of again, given how many the caches have `pending`.
    pub fn updates_settled(&mut self, trainer: TrainerId, pending: u64) -> u64 {
        let Some(account) = self.accounts.get_mut(&trainer) else { return 0 };
        account.settle(account.accepted.saturating_sub(pending + self.staged));
        let unreported = account.lost.as_ref().map_or(0, |lost| lost.refused + lost.unknown);
        account.accepted - account.pending() - unreported
    }

    /// The trainer's counts, given the table's. Call [`Self::lose`] first for all that these count as lost.
    pub fn stats(&mut self, trainer: TrainerId, total: Stats) -> Result<Stats, Error> {
        self.updates_settled(trainer, total.updates_pending());
        let account = self.accounts.get(&trainer).ok_or(Error::Closed)?;
        Ok(Stats {
            lookups: account.lookups,
            distinct_rows: account.distinct_rows,
            lookup_wait_us: account.wait_us.clone(),
            updates_accepted: account.accepted,
            updates_acknowledged: account.acknowledged,
            updates_refused: account.refused,
            updates_unknown: account.unknown,
            staleness_cost: total.staleness_cost,
            staleness_scale: total.staleness_scale,
            cached_rows: total.cached_rows,
            dirty_rows: total.dirty_rows,
            bytes: total.bytes,
            ..self.shares.of(trainer, &total)
        })
    }
}

impl Account {
    /// At most so many of the trainer's updates have had no outcome.
    pub fn pending(&self) -> u64 {
        self.accepted - self.acknowledged - self.refused - self.unknown
    }

    /// Notes that at least so many `updates` have had their outcome.
    pub fn settle(&mut self, updates: u64) {
        self.acknowledged = self.acknowledged.max(updates.saturating_sub(self.refused + self.unknown));
    }

    pub fn lose(&mut self, lost: Lost) {
        let refused = lost.refused.min(self.pending());
        let unknown = lost.unknown.min(self.pending() - refused);
        if refused + unknown > 0 {
            (self.refused, self.unknown) = (self.refused + refused, self.unknown + unknown);
            let unreported = self.lost.get_or_insert(Lost { refused: 0, unknown: 0, ..lost });
            unreported.refused += refused;
            unreported.unknown += unknown;
        }
    }
}
