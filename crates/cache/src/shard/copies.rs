//! One shard's rows in the cache, of all tables, and which of them stay after their use.
//!
//! Every row in use has an entry, whether or not it is worth keeping. So there is one path through the code, and a
//! cache of no bytes is the uncached baseline. An entry lasts while something *pins* it, or while it is kept.
//!
//! A job of several hosts keeps a row until its lease ends, and so evicts nothing. A solo cache lets a row in on its
//! second sighting, since most rows of a large table never have one, and a scan then displaces nothing. The CLOCK
//! algorithm finds the row to go. `journal/cache-policy.md` has the other policies that were tried.

use std::ops::{Index, IndexMut};

use embank_rows::{HeldSteps, RowId, Version, mix, prefetch};

use super::buffers::Buffers;
use super::index::{self, Slot, Tag};
use super::reports::Reports;
use crate::config::{Handle, Table};

/// How many rows ahead a loop asks for what it will need.
pub(super) const AHEAD: usize = 8;
const MAX_USES: u8 = 4;
/// A solo cache keeps rows at first sight while they take under one part in so many of it, as all of a small table do.
const TRIAL_SHARE: u64 = 16;
const SIGHTINGS_A_SET: usize = 8;

#[derive(Default)]
pub(super) struct Entry {
    pub id: RowId,
    pub table: Handle,
    /// The row's values, and perhaps its optimizer's state. It is empty if the row has not been read.
    pub copy: Box<[f32]>,
    /// The copy's version on its shard: as it was read, plus the host's own steps that are acknowledged since.
    pub version: Version,
    /// The [table's clock](super::state::TableState::clock) when the copy was read.
    pub clock: u64,
    /// The copy may be served in the steps before this one.
    pub expires: u64,
    pub held: Option<Box<Held>>,

    /// The row's lease, in a job of several hosts.
    pub due: u64,
    pub max_occurrences: u32,
    pub is_urgent: bool,

    /// A read is under way that will replace the copy as soon as it is answered.
    pub is_asked: bool,
    /// A solo host has updated the row since it asked.
    pub is_answer_late: bool,
    /// How many of a solo host's unacknowledged pushes have the row.
    pub pushes: u32,
    /// Where the row was last put in a list that is to have no duplicates. Only the list can confirm it.
    pub place: u32,
    pub pins: u32,
    /// CLOCK's count. It is 0 unless a solo cache keeps the row.
    uses: u8,
    bytes: u32,
}

/// The gradients of a row that have not been pushed.
pub(super) struct Held {
    /// A solo host's steps in the form that [`HeldSteps`] describes, or else the plain sum.
    pub floats: Box<[f32]>,
    pub steps: HeldSteps,
    pub updates: u32,
    pub occurrences: u32,
    /// The step in which a job of several hosts pushes them.
    pub due: u64,
}

impl Entry {
    /// Whether a solo cache keeps it.
    #[inline]
    pub fn is_kept(&self) -> bool {
        self.uses > 0
    }

    /// Whether the copy may be served in `step`, by a lookup that allows none from before the `oldest_clock`.
    #[inline]
    pub fn is_good(&self, step: u64, oldest_clock: u64) -> bool {
        step < self.expires && self.clock >= oldest_clock
    }
}

pub(super) struct Copies {
    entries: Vec<Entry>,
    pub buffers: Buffers,
    free: Vec<Slot>,
    index: index::Index,
    seed: u64,
    budget: u64,
    /// What all entries cost, and what those cost that stay after their use.
    bytes: u64,
    kept_bytes: u64,
    hand: usize,
    /// Fingerprints of rows that were turned away. Each replaces any one of its set: with a fixed
    /// victim, rows that come in turn could wipe each other out for ever.
    sightings: Vec<[u16; SIGHTINGS_A_SET]>,
    turned_away: u64,
}

impl Copies {
    pub fn new(budget: u64, seed: u64) -> Self {
        Self {
            entries: Vec::new(),
            buffers: Buffers::default(),
            free: Vec::new(),
            index: index::Index::new(),
            seed,
            budget,
            bytes: 0,
            kept_bytes: 0,
            hand: 0,
            sightings: Vec::new(),
            turned_away: 0,
        }
    }

    /// One more than the highest slot.
    pub fn slots(&self) -> Slot {
        self.entries.len() as Slot
    }

    /// Finds or makes the entry of each row, and pins it.
    pub fn pin_all(&mut self, table: &Table, ids: impl Iterator<Item = RowId> + Clone) -> Vec<Slot> {
        let tags = Vec::from_iter(ids.clone().map(|id| self.tag(table.handle, id)));
        let pinned = ids.enumerate().map(|(i, id)| {
            tags.get(i + 2 * AHEAD).inspect(|&&tag| self.index.prefetch(tag));
            tags.get(i + AHEAD).inspect(|&&tag| self.prefetch_entry(self.index.guess(tag)));
            let slot =
                self.search(tags[i], table.handle, id).unwrap_or_else(|| self.insert(tags[i], table, id));
            self[slot].pins += 1;
            slot
        });
        pinned.collect()
    }

    pub fn find(&self, table: Handle, id: RowId) -> Option<Slot> {
        self.search(self.tag(table, id), table, id)
    }

    /// Takes a pin off each of these entries, and frees those that nothing needs any more.
    pub fn unpin_all(&mut self, slots: &[Slot]) {
        for (i, &slot) in slots.iter().enumerate() {
            slots.get(i + AHEAD).inspect(|&&slot| self.prefetch_entry(slot));
            self.unpin(slot);
        }
    }

    #[inline]
    pub fn unpin(&mut self, slot: Slot) {
        let entry = &mut self[slot];
        entry.pins -= 1;
        if entry.pins == 0 && !entry.is_kept() {
            let Entry { id, table, bytes, held, copy, .. } = std::mem::take(entry);
            self.buffers.give_back(copy);
            assert!(held.is_none(), "no gradient is dropped with its entry");
            self.index.remove(self.tag(table, id), slot);
            self.free.push(slot);
            self.bytes -= u64::from(bytes);
        }
    }

    /// An entry, and where its buffers come from.
    #[inline]
    pub fn with_buffers(&mut self, slot: Slot) -> (&mut Entry, &mut Buffers) {
        (&mut self.entries[slot as usize], &mut self.buffers)
    }

    #[inline]
    pub fn drop_copy(&mut self, slot: Slot) {
        let (entry, buffers) = self.with_buffers(slot);
        buffers.give_back(std::mem::take(&mut entry.copy));
        entry.expires = 0;
    }

    /// Whether this row could stay without the cache going over its budget.
    #[inline]
    pub fn has_room_for(&self, slot: Slot) -> bool {
        self.kept_bytes + u64::from(self[slot].bytes) <= self.room()
    }

    /// Counts a row's memory as staying in the cache, or as no longer staying.
    pub fn count_as_kept(&mut self, slot: Slot, is_kept: bool, reports: &mut Reports) {
        let Entry { table, bytes, .. } = self[slot];
        let (rows, bytes) = if is_kept { (1, i64::from(bytes)) } else { (-1, -i64::from(bytes)) };
        self.kept_bytes = self.kept_bytes.wrapping_add_signed(bytes);
        let counts = reports.counts(table);
        counts.cached_rows = counts.cached_rows.wrapping_add_signed(rows);
        counts.bytes = counts.bytes.wrapping_add_signed(bytes);
    }

    /// Counts a solo host's use of these rows, and lets in those that are worth keeping.
    pub fn record_uses(&mut self, slots: &[Slot], reports: &mut Reports) {
        for &slot in slots {
            if self[slot].is_kept() {
                self[slot].uses = MAX_USES.min(self[slot].uses + 1);
            } else if self.kept_bytes + u64::from(self[slot].bytes) <= self.budget / TRIAL_SHARE
                || self.was_seen(slot)
            {
                self[slot].uses = 1;
                self.count_as_kept(slot, true, reports);
            }
        }
    }

    /// Takes rows out of a solo cache until it is within its budget. They are pinned, so that what they hold can be pushed.
    pub fn evict(&mut self, reports: &mut Reports) -> Vec<Slot> {
        let (mut evicted, room) = (Vec::new(), self.room());
        while self.kept_bytes > room {
            self.hand = if self.hand + 1 < self.entries.len() { self.hand + 1 } else { 0 };
            match self.entries[self.hand].uses {
                0 => {}
                1 => {
                    reports.counts(self.entries[self.hand].table).evictions += 1;
                    self.pin_and_let_go(self.hand as Slot, reports);
                    evicted.push(self.hand as Slot);
                }
                _ => self.entries[self.hand].uses -= 1,
            }
        }
        evicted
    }

    /// Pins an entry, and stops keeping it.
    pub fn pin_and_let_go(&mut self, slot: Slot, reports: &mut Reports) {
        self[slot].pins += 1;
        if std::mem::take(&mut self[slot].uses) > 0 {
            self.count_as_kept(slot, false, reports);
        }
    }

    /// The slots of all entries that are in use and pass the test.
    pub fn select(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Slot> {
        (0..)
            .zip(&self.entries)
            .filter(|(_, it)| it.bytes > 0 && is_wanted(it))
            .map(|(slot, _)| slot)
            .collect()
    }

    #[inline]
    pub fn prefetch_entry(&self, slot: Slot) {
        prefetch(self.entries.get(slot as usize..=slot as usize).unwrap_or_default());
    }

    /// In a loop over `items`, at `i`: asks for a later entry, and for the floats of one that was asked for earlier.
    #[inline]
    pub fn prefetch_ahead<T>(&self, items: &[T], i: usize, slot_of: impl Fn(&T) -> Slot) {
        items.get(i + 2 * AHEAD).inspect(|item| self.prefetch_entry(slot_of(item)));
        if let Some(entry) = items.get(i + AHEAD).map(|item| &self[slot_of(item)]) {
            prefetch(&entry.copy[..entry.copy.len().min(128)]);
            entry.held.as_deref().inspect(|&held| prefetch(std::slice::from_ref(held)));
        }
    }

    /// `pinned` has each slot once for each thing that pins it.
    pub fn check_invariants(&self, pinned: impl Iterator<Item = Slot>) {
        let mut pins = vec![0; self.entries.len()];
        pinned.for_each(|slot| pins[slot as usize] += 1);
        for ((slot, entry), pins) in (0..).zip(&self.entries).zip(pins) {
            assert_eq!(entry.pins, pins, "row {} knows what pins it", entry.id);
            assert_eq!(entry.bytes > 0, pins > 0 || entry.is_kept(), "just the rows in use have entries");
            assert!(
                entry.bytes == 0 || self.find(entry.table, entry.id) == Some(slot),
                "every entry is indexed"
            );
        }
        assert_eq!(self.bytes, self.entries.iter().map(|entry| u64::from(entry.bytes)).sum::<u64>());
    }

    /// What the rows that stay may take. Those that only pass through count against it, up to half of the budget.
    #[inline]
    fn room(&self) -> u64 {
        self.budget - self.bytes.saturating_sub(self.kept_bytes).min(self.budget / 2)
    }

    fn was_seen(&mut self, slot: Slot) -> bool {
        let Entry { id, table, bytes, .. } = self[slot];
        if u64::from(bytes) > self.room() {
            return false;
        } else if self.sightings.is_empty() {
            self.sightings = vec![
                [0; SIGHTINGS_A_SET];
                ((self.budget / u64::from(bytes)) as usize).div_ceil(SIGHTINGS_A_SET)
            ];
        }
        let hash = mix(id.0 ^ self.seed ^ mix(table.0.into()));
        let (set, fingerprint) = (((hash >> 32) * self.sightings.len() as u64) >> 32, (hash as u16).max(1));
        let set = &mut self.sightings[set as usize];
        let was_seen = set.contains(&fingerprint);
        if !was_seen {
            self.turned_away += 1;
            set[mix(self.turned_away) as usize % SIGHTINGS_A_SET] = fingerprint;
        }
        was_seen
    }

    #[inline]
    fn search(&self, tag: Tag, table: Handle, id: RowId) -> Option<Slot> {
        self.index.find(tag, |slot| (self[slot].id, self[slot].table) == (id, table))
    }

    #[inline]
    fn insert(&mut self, tag: Tag, table: &Table, id: RowId) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.entries.push(Entry::default());
            self.slots() - 1
        });
        let entry = &mut self[slot];
        (entry.id, entry.table, entry.bytes) = (id, table.handle, table.row_bytes);
        self.index.insert(tag, slot);
        self.bytes += u64::from(table.row_bytes);
        slot
    }

    #[inline]
    fn tag(&self, table: Handle, id: RowId) -> Tag {
        Tag::new(mix(id.0 ^ self.seed.wrapping_add(u64::from(table.0) << 40)) as u32)
    }
}

impl Index<Slot> for Copies {
    type Output = Entry;

    #[inline]
    fn index(&self, slot: Slot) -> &Entry {
        &self.entries[slot as usize]
    }
}

impl IndexMut<Slot> for Copies {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Entry {
        &mut self.entries[slot as usize]
    }
}
