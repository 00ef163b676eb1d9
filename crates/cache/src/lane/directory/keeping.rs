//! Which rows stay after their use.
//!
//! A job of several hosts keeps a row until its lease ends, and so evicts nothing. A solo cache lets a row in on its
//! second sighting, since most rows of a large table never have one, and a scan then displaces nothing. The CLOCK
//! algorithm finds the row to go. `journal/design/cache-policy.md` has the other policies that were tried.

use embank_rows::{mix, prefetch};

use super::{Directory, Share, Slot};
use crate::ahead::{AHEAD, ahead};
use crate::lane::reports::Reports;

const MAX_USES: u8 = 4;
/// A solo cache keeps rows at first sight while they take under one part in so many of it, as all of a small table do.
const TRIAL_SHARE: u64 = 16;
const SIGHTINGS_A_SET: usize = 8;
/// What a row leaves behind for good: its entry, and its places in the index and the list of free slots.
const SLOT_BYTES: u64 = 96;

/// One shard's part of the cache's memory.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    limit: u64,
    /// What all entries cost, and what those cost that stay after their use.
    pub(super) bytes: u64,
    kept_bytes: u64,
    /// How many rows stay, and the most that ever did within the limit.
    kept_rows: u64,
    most_kept_rows: u64,
}

/// Fingerprints of rows that were turned away. Each replaces any one of its set: with a fixed victim, rows that come in
/// turn could wipe each other out for ever.
#[derive(Default)]
pub(super) struct Sightings {
    sets: Vec<[u16; SIGHTINGS_A_SET]>,
    turned_away: u64,
}

impl Budget {
    pub(super) fn new(limit: u64) -> Self {
        Self { limit, bytes: 0, kept_bytes: 0, kept_rows: 0, most_kept_rows: 0 }
    }

    /// Whether a row of this `cost` could stay.
    #[inline]
    pub fn has_room_for(&self, cost: u64) -> bool {
        self.kept_bytes + cost <= self.room()
    }

    #[inline]
    pub fn keep(&mut self, cost: u64) {
        (self.kept_bytes, self.kept_rows) = (self.kept_bytes + cost, self.kept_rows + 1);
        if self.kept_bytes <= self.limit {
            self.most_kept_rows = self.most_kept_rows.max(self.kept_rows);
        }
    }

    #[inline]
    fn let_go(&mut self, cost: u64) {
        (self.kept_bytes, self.kept_rows) = (self.kept_bytes - cost, self.kept_rows - 1);
        if self.kept_bytes <= self.limit {
            self.most_kept_rows = self.most_kept_rows.max(self.kept_rows);
        }
    }

    /// A job that resumes after a drain starts with a new cache, and must keep the same rows as one that goes on.
    pub fn forget_peak(&mut self) {
        self.most_kept_rows = self.kept_rows;
    }

    pub fn is_exceeded(&self) -> bool {
        self.kept_bytes > self.room()
    }

    /// What the rows that stay may take. Those that only pass through count against it, up to half of the limit. So do
    /// the slots that are left over once few wide rows have taken the place of many narrow ones.
    #[inline]
    fn room(&self) -> u64 {
        let passing = self.bytes.saturating_sub(self.kept_bytes).min(self.limit / 2);
        let left_over = self.most_kept_rows.saturating_sub(self.kept_rows) * SLOT_BYTES;
        self.limit.saturating_sub(passing.max(left_over))
    }
}

impl Directory {
    /// Counts a row's memory as staying in the cache.
    #[inline]
    pub fn count_as_kept(&self, share: &mut Share, slot: Slot, reports: &Reports) {
        let (table, cost) = (self[slot].table, self.cost(self[slot].table));
        share.budget.keep(cost);
        let counts = reports.counts(table);
        counts.cached_rows.add(1);
        counts.bytes.add(cost);
    }

    /// Undoes [`Self::count_as_kept`].
    #[inline]
    pub fn count_as_passing(&self, share: &mut Share, slot: Slot, reports: &Reports) {
        let (table, cost) = (self[slot].table, self.cost(self[slot].table));
        share.budget.let_go(cost);
        let counts = reports.counts(table);
        counts.cached_rows.sub(1);
        counts.bytes.sub(cost);
    }

    /// Counts a solo host's use of these rows, and lets in those that are worth keeping.
    pub fn record_uses(&mut self, share: &mut Share, slots: &[Slot], reports: &Reports) {
        for (i, &slot) in slots.iter().enumerate() {
            for &later in ahead(slots, i, AHEAD).filter(|&&later| !self[later].is_kept()) {
                let set = self.sighting(share, later).0;
                prefetch(share.sightings.sets.get(set..=set).unwrap_or_default());
            }
            let is_on_trial =
                || share.budget.kept_bytes + self.cost(self[slot].table) <= share.budget.limit / TRIAL_SHARE;
            if self[slot].is_kept() {
                self[slot].uses = MAX_USES.min(self[slot].uses + 1);
            } else if is_on_trial() || self.was_seen(share, slot) {
                self[slot].uses = 1;
                self.count_as_kept(share, slot, reports);
            }
        }
    }

    /// Takes rows out of a solo cache until it is within its budget. They are pinned, so that what they hold can be pushed.
    pub fn evict(&mut self, share: &mut Share, reports: &Reports) -> Vec<Slot> {
        let (mut evicted, room) = (Vec::new(), share.budget.room());
        while share.budget.kept_bytes > room {
            share.hand = if share.hand + 1 < share.len { share.hand + 1 } else { 0 };
            let slot = share.slot(share.hand);
            match self[slot].uses {
                0 => {}
                1 => {
                    reports.counts(self[slot].table).evictions.add(1);
                    self.pin_and_let_go(share, slot, reports);
                    evicted.push(slot);
                }
                _ => self[slot].uses -= 1,
            }
        }
        evicted
    }

    /// Pins an entry, and stops keeping it.
    pub fn pin_and_let_go(&mut self, share: &mut Share, slot: Slot, reports: &Reports) {
        self[slot].pins += 1;
        if std::mem::take(&mut self[slot].uses) > 0 {
            self.count_as_passing(share, slot, reports);
        }
    }

    fn was_seen(&self, share: &mut Share, slot: Slot) -> bool {
        let bytes = self.cost(self[slot].table);
        if bytes > share.budget.room() {
            return false;
        } else if share.sightings.sets.is_empty() {
            let sets = ((share.budget.limit / bytes) as usize).div_ceil(SIGHTINGS_A_SET);
            share.sightings.sets = vec![[0; SIGHTINGS_A_SET]; sets];
        }
        let (set, fingerprint) = self.sighting(share, slot);
        let Sightings { sets, turned_away } = &mut share.sightings;
        let was_seen = sets[set].contains(&fingerprint);
        if !was_seen {
            *turned_away += 1;
            sets[set][mix(*turned_away) as usize % SIGHTINGS_A_SET] = fingerprint;
        }
        was_seen
    }

    /// A row's set among the sightings, and its fingerprint.
    #[inline]
    fn sighting(&self, share: &Share, slot: Slot) -> (usize, u16) {
        let hash = mix(self[slot].id.0 ^ self.seed ^ mix(self[slot].table.0.into()));
        ((((hash >> 32) * share.sightings.sets.len() as u64) >> 32) as usize, (hash as u16).max(1))
    }
}
