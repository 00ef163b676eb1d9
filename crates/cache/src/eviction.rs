//! Which rows stay after their use.
//!
//! Once the cache is full, a row gets in only on its second sighting within a short memory of the
//! rows turned away. A scan shows no row twice, so it displaces nothing. The row to go is found by
//! the CLOCK algorithm's hand, which wears down each row's count of uses, so a hot set that has moved on is gone
//! after a few turns. `journal/cache-policy.md` has the other policies that were tried.

use embank_rows::{RowId, mix, prefetch};

use crate::directory::{Directory, Slot};
use crate::entry::CacheEntry;
use crate::pages::Pages;

/// What the memory of sightings spends for each row of the cache.
pub(crate) const BYTES_PER_ROW: usize = size_of::<u16>();

const MAX_USES: u8 = 4;
const WAYS: usize = 8;
const MAX_SIGHTINGS: usize = 1 << 24;

pub(crate) struct Eviction {
    /// Fingerprints of rows that were turned away. Each replaces any one of its set: with a fixed
    /// victim, rows that come in turn could wipe each other out for ever.
    sightings: Pages<Set>,
    turned_away: u64,
    hand: usize,
    cached: usize,
    seed: u64,
}

#[derive(Clone, Copy)]
#[repr(align(16))]
struct Set([u16; WAYS]);

impl Eviction {
    pub fn new(seed: u64) -> Self {
        Self { sightings: Pages::new(0), turned_away: 0, hand: 0, cached: 0, seed: mix(seed) }
    }

    /// Starts the memory of sightings, or starts it anew if it is too large for the `capacity` or far too small.
    pub fn fit_sightings(&mut self, capacity: usize) {
        if self.sightings.is_empty() {
            self.sightings = no_sightings(capacity);
        } else if !(sets(capacity / 4)..=sets(capacity)).contains(&self.sightings.len()) {
            self.sightings = no_sightings(capacity / 2);
        }
    }

    pub fn cached_rows(&self) -> usize {
        self.cached
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.sightings)
    }

    #[inline]
    pub fn prefetch(&self, id: RowId) {
        prefetch(&self.sightings[self.sighting(id).0..][..1]);
    }

    /// Counts a use of each of these rows that is cached, and returns the positions of the others.
    pub fn record_uses(&self, directory: &mut Directory, slots: &[Slot]) -> Vec<u32> {
        let (mut uncached, mut count) = (vec![0; slots.len()], 0);
        // No branch, since it could not be predicted.
        for (i, &slot) in (0..).zip(slots) {
            let entry = &mut directory[slot];
            uncached[count] = i;
            count += usize::from(!entry.is_cached());
            entry.uses = MAX_USES.min(entry.uses + u8::from(entry.is_cached()));
        }
        uncached.truncate(count);
        uncached
    }

    /// Sees a row that is not cached, and may admit it. A row that is to be admitted at once needs no earlier
    /// sighting while fewer than `target_rows` rows are cached. The caller evicts down to that afterwards.
    #[inline]
    pub fn consider(&mut self, entry: &mut CacheEntry, admit_at_once: bool, target_rows: usize) {
        if (admit_at_once && self.cached < target_rows) || self.was_seen(entry.id) {
            entry.uses = 1;
            self.cached += 1;
        }
    }

    /// Takes a row out of the cache, if there are more than `target_rows`.
    pub fn evict(&mut self, directory: &mut Directory, target_rows: usize) -> Option<Slot> {
        while self.cached > target_rows {
            self.hand = if self.hand + 1 < directory.slots() { self.hand + 1 } else { 0 };
            let slot = self.hand as Slot;
            let entry = &mut directory[slot];
            if entry.is_cached() {
                entry.uses -= 1;
                if !entry.is_cached() {
                    self.cached -= 1;
                    return Some(slot);
                }
            }
        }
        None
    }

    #[inline]
    fn was_seen(&mut self, id: RowId) -> bool {
        let (i, fingerprint) = self.sighting(id);
        let Set(set) = &mut self.sightings[i];
        let was_seen = set.contains(&fingerprint);
        if !was_seen {
            self.turned_away += 1;
            set[mix(self.turned_away) as usize % WAYS] = fingerprint;
        }
        was_seen
    }

    #[inline]
    fn sighting(&self, id: RowId) -> (usize, u16) {
        let hash = mix(id.0 ^ self.seed);
        ((((hash >> 32) * self.sightings.len() as u64) >> 32) as usize, (hash as u16).max(1))
    }
}

fn no_sightings(capacity: usize) -> Pages<Set> {
    Pages::filled(sets(capacity), Set([0; WAYS]))
}

fn sets(capacity: usize) -> usize {
    capacity.clamp(WAYS, MAX_SIGHTINGS) / WAYS
}
