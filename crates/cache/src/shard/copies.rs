//! One shard's rows in the cache, of all tables, and which of them stay after their use.
//!
//! Every row in use has an entry, whether or not it is worth keeping. So there is one path through the code, and a
//! cache of no bytes is the uncached baseline. An entry lasts while something *pins* it, or while it is kept.
//!
//! A job of several hosts keeps a row until its lease ends, and so evicts nothing. A solo cache lets a row in on its
//! second sighting, since most rows of a large table never have one, and a scan then displaces nothing. The CLOCK
//! algorithm finds the row to go. `journal/design/cache-policy.md` has the other policies that were tried.

use std::ops::{Index, IndexMut};

use embank_rows::{HeldSteps, RowId, Uses, Version, mix, prefetch};

use super::buffers::{Buffer, Buffers};
use super::index::{self, Slot, Tag};
use super::pages::Pages;
use super::reports::Reports;
use crate::ahead::{AHEAD, ahead};
use crate::config::{Handle, Table};
use crate::date::Date;

const MAX_USES: u8 = 4;
/// A solo cache keeps rows at first sight while they take under one part in so many of it, as all of a small table do.
const TRIAL_SHARE: u64 = 16;
const SIGHTINGS_A_SET: usize = 8;
/// What a row leaves behind for good: its entry, and its places in the index and the list of free slots.
const SLOT_BYTES: u64 = 96;

/// One cache line.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct Entry {
    pub id: RowId,
    pub table: Handle,
    /// The row's values, and perhaps its optimizer's state, if it has been read.
    pub copy: Buffer,
    /// The copy's version on its shard: as it was read, plus the host's own steps that are acknowledged since.
    pub version: Version,
    /// The [table's clock](super::state::TableState::clock) when the copy was read.
    pub clock: u64,
    /// The copy may be served in the steps before this one.
    pub expires: u64,
    /// The gradients that have not been pushed: a solo host's steps in the form that [`HeldSteps`] describes, or else
    /// their plain sum.
    pub held: Buffer,
    /// In a job of several hosts: how many steps the row's lease outlasts its copy, and what it allows a host to hold.
    pub lease_beyond_copy: u16,
    /// A solo host has no leases, and keeps its [`Self::least_square`] here.
    pub max_occurrences: u32,
    /// Where the row was last put in a list that is to have no duplicates. Only the list can confirm it.
    pub place: u32,
    pub pins: u32,
    pub flags: Flags,
    /// CLOCK's count. It is 0 unless a solo cache keeps the row.
    uses: u8,
}

const _: () = assert!(size_of::<Entry>() == 64);

bitflags::bitflags! {
    #[derive(Clone, Copy, Default)]
    pub(super) struct Flags: u8 {
        /// Its gradients go in the first part of a round. A solo host pushes them at once: the row may not be admitted yet.
        const URGENT = 1;
        /// A read is under way that will replace the copy as soon as it is answered.
        const ASKED = 2;
        /// A solo host has updated the row since it asked.
        const ANSWER_IS_LATE = 4;
        /// A solo host has pushed the row, perhaps in a push that is still on its way.
        const PUSHED = 8;
        /// A solo host's steps have made the copy too short for its rounding error, so the row is read exactly next.
        const HAS_SHRUNK = 16;
        /// A solo host steps its copy, although the id may have no row yet.
        const ROWLESS = 32;
        /// Its row decays, and its lease may be from before a round that changes the row's period.
        const LEASE_IN_DOUBT = 64;
    }
}

/// What a row's held gradients stand for.
#[derive(Clone, Copy, Default)]
pub(super) struct Held {
    pub steps: HeldSteps,
    pub updates: u32,
    pub occurrences: u32,
    /// The mean of the updates' learning rates. A solo host notes none, since its steps have their own.
    pub mean_rate: f32,
    /// The step in which a job of several hosts pushes them.
    pub due: u64,
    /// The steps that they came from, as seen from step 0. A solo host notes none, since it decays the row itself.
    pub uses: Uses,
    /// When the first was made.
    pub date: Date,
}

impl Entry {
    /// Whether a solo cache keeps it.
    #[inline]
    pub fn is_kept(&self) -> bool {
        self.uses > 0
    }

    #[inline]
    pub fn is(&self, flag: Flags) -> bool {
        self.flags.contains(flag)
    }

    /// Whether the copy may be served in `step`, by a lookup that allows none from before the `oldest_clock`.
    #[inline]
    pub fn is_good(&self, step: u64, oldest_clock: u64) -> bool {
        step < self.expires && self.clock >= oldest_clock
    }

    /// A solo host's copy keeps the error that it was read with. That is too large for it once the mean square of its
    /// values is below this, which is 0 for an exact copy.
    #[inline]
    pub fn least_square(&self) -> f32 {
        f32::from_bits(self.max_occurrences)
    }

    #[inline]
    pub fn set_least_square(&mut self, square: f32) {
        self.max_occurrences = square.to_bits();
    }

    /// The step in which its lease ends.
    #[inline]
    pub fn due(&self) -> u64 {
        (self.expires + u64::from(self.lease_beyond_copy)).saturating_sub(1)
    }

    #[inline]
    fn is_in_use(&self) -> bool {
        self.pins > 0 || self.is_kept()
    }
}

pub(super) struct Copies {
    pub entries: Pages<Entry>,
    pub values: Buffers<()>,
    pub held: Buffers<Held>,
    /// What a row of each table costs, by handle.
    row_bytes: Vec<u32>,
    free: Vec<Slot>,
    index: index::Index,
    seed: u64,
    budget: u64,
    /// What all entries cost, and what those cost that stay after their use.
    bytes: u64,
    kept_bytes: u64,
    /// How many rows stay, and the most that ever did within the budget.
    kept_rows: u64,
    most_kept_rows: u64,
    hand: usize,
    /// Fingerprints of rows that were turned away. Each replaces any one of its set: with a fixed
    /// victim, rows that come in turn could wipe each other out for ever.
    sightings: Vec<[u16; SIGHTINGS_A_SET]>,
    turned_away: u64,
}

impl Copies {
    pub fn new(budget: u64, seed: u64) -> Self {
        Self {
            entries: Pages::new((budget.min(1 << 36) / 256) as usize),
            values: Buffers::new(budget),
            held: Buffers::new(budget),
            row_bytes: Vec::new(),
            free: Vec::new(),
            index: index::Index::new(),
            seed,
            budget,
            bytes: 0,
            kept_bytes: 0,
            kept_rows: 0,
            most_kept_rows: 0,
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
        self.row_bytes.resize(self.row_bytes.len().max(table.handle.0 as usize + 1), 0);
        self.row_bytes[table.handle.0 as usize] = table.row_bytes;
        let tags = Vec::from_iter(ids.clone().map(|id| self.tag(table.handle, id)));
        let pinned = ids.enumerate().map(|(i, id)| {
            ahead(&tags, i, 2 * AHEAD).for_each(|&tag| self.index.prefetch(tag));
            ahead(&tags, i, AHEAD).for_each(|&tag| self.prefetch_entry(self.index.guess(tag)));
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
            for entry in self.look_ahead(slots, i, |&slot| slot).filter(|it| it.pins == 1 && !it.is_kept()) {
                self.index.prefetch(self.tag(entry.table, entry.id));
            }
            self.unpin(slot);
        }
    }

    #[inline]
    pub fn unpin(&mut self, slot: Slot) {
        self[slot].pins -= 1;
        if !self[slot].is_in_use() {
            self.bytes -= self.cost(slot);
            let Entry { id, table, held, copy, .. } = std::mem::take(&mut self[slot]);
            assert!(!held.exists(), "no gradient is dropped with its entry");
            self.values.give_back(copy);
            self.index.remove(self.tag(table, id), slot);
            self.free.push(slot);
        }
    }

    #[inline]
    pub fn drop_copy(&mut self, slot: Slot) {
        let entry = &mut self.entries[slot as usize];
        self.values.give_back(std::mem::take(&mut entry.copy));
        (entry.expires, entry.lease_beyond_copy) = (0, 0);
    }

    /// Lets go of what a row holds, and returns what that stood for.
    #[inline]
    pub fn drop_held(&mut self, slot: Slot) -> Held {
        let buffer = std::mem::take(&mut self[slot].held);
        self.held.give_back(buffer);
        *self.held.note(buffer)
    }

    /// The step in which a job of several hosts pushes what a row holds, or the end of time if it holds nothing.
    #[inline]
    pub fn held_until(&self, slot: Slot) -> u64 {
        let held = self[slot].held;
        if held.exists() { self.held.note(held).due } else { u64::MAX }
    }

    /// Whether this row could stay without the cache going over its budget.
    #[inline]
    pub fn has_room_for(&self, slot: Slot) -> bool {
        self.kept_bytes + self.cost(slot) <= self.room()
    }

    /// Counts a row's memory as staying in the cache, or as no longer staying.
    pub fn count_as_kept(&mut self, slot: Slot, is_kept: bool, reports: &mut Reports) {
        let (table, bytes) = (self[slot].table, self.cost(slot).cast_signed());
        let (rows, bytes) = if is_kept { (1, bytes) } else { (-1, -bytes) };
        self.kept_bytes = self.kept_bytes.wrapping_add_signed(bytes);
        self.kept_rows = self.kept_rows.wrapping_add_signed(rows);
        if self.kept_bytes <= self.budget {
            self.most_kept_rows = self.most_kept_rows.max(self.kept_rows);
        }
        let counts = reports.counts(table);
        counts.cached_rows = counts.cached_rows.wrapping_add_signed(rows);
        counts.bytes = counts.bytes.wrapping_add_signed(bytes);
    }

    /// Counts a solo host's use of these rows, and lets in those that are worth keeping.
    pub fn record_uses(&mut self, slots: &[Slot], reports: &mut Reports) {
        for (i, &slot) in slots.iter().enumerate() {
            for &later in ahead(slots, i, AHEAD).filter(|&&later| !self[later].is_kept()) {
                let set = self.sighting(later).0;
                prefetch(self.sightings.get(set..=set).unwrap_or_default());
            }
            if self[slot].is_kept() {
                self[slot].uses = MAX_USES.min(self[slot].uses + 1);
            } else if self.kept_bytes + self.cost(slot) <= self.budget / TRIAL_SHARE || self.was_seen(slot) {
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

    /// Frees the memory that rows of one width have left and those of another cannot use. The copies that are in no
    /// entry yet must be among the `others`.
    pub fn pack_if_wasteful<'a>(&'a mut self, others: impl Iterator<Item = &'a mut Buffer>) {
        if self.held.is_wasteful() {
            self.held.pack(self.entries.iter_mut().map(|entry| &mut entry.held));
        }
        if self.values.is_wasteful() {
            self.values.pack(self.entries.iter_mut().map(|entry| &mut entry.copy).chain(others));
        }
    }

    /// The slots of all entries that are in use and pass the test.
    pub fn select(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Slot> {
        (0..)
            .zip(self.entries.iter())
            .filter(|(_, it)| it.is_in_use() && is_wanted(it))
            .map(|(slot, _)| slot)
            .collect()
    }

    #[inline]
    pub fn prefetch_entry(&self, slot: Slot) {
        prefetch(self.entries.get(slot as usize..=slot as usize).unwrap_or_default());
    }

    /// In a loop over `items`, at `i`: asks for later entries, and returns those that were asked for earlier, whose
    /// floats are now to be asked for.
    #[inline]
    pub fn look_ahead<'a, T>(
        &'a self,
        items: &'a [T],
        i: usize,
        slot_of: impl Fn(&T) -> Slot + 'a,
    ) -> impl Iterator<Item = &'a Entry> {
        ahead(items, i, 2 * AHEAD).for_each(|item| self.prefetch_entry(slot_of(item)));
        ahead(items, i, AHEAD).map(move |item| &self[slot_of(item)])
    }

    /// `pinned` has each slot once for each thing that pins it. So many `other_copies` are in no entry yet.
    pub fn check_invariants(&self, pinned: impl Iterator<Item = Slot>, other_copies: usize) {
        let mut pins = vec![0; self.entries.len()];
        pinned.for_each(|slot| pins[slot as usize] += 1);
        for ((slot, entry), pins) in (0..).zip(self.entries.iter()).zip(pins) {
            assert_eq!(entry.pins, pins, "row {} knows what pins it", entry.id);
            assert!(
                !entry.is_in_use() || self.find(entry.table, entry.id) == Some(slot),
                "every entry is indexed"
            );
        }
        let in_use = self.select(|_| true);
        assert_eq!(in_use.len() + self.free.len(), self.entries.len(), "just the rows in use have entries");
        assert_eq!(self.bytes, in_use.iter().map(|&slot| self.cost(slot)).sum::<u64>());
        assert_eq!(self.held.count(), self.select(|entry| entry.held.exists()).len(), "no buffer is lost");
        let copies = self.select(|entry| entry.copy.exists()).len();
        assert_eq!(self.values.count(), copies + other_copies, "no copy is lost");
    }

    #[inline]
    fn cost(&self, slot: Slot) -> u64 {
        self.row_bytes[self[slot].table.0 as usize].into()
    }

    /// What the rows that stay may take. Those that only pass through count against it, up to half of the budget. So do
    /// the slots that are left over once few wide rows have taken the place of many narrow ones.
    #[inline]
    fn room(&self) -> u64 {
        let passing = self.bytes.saturating_sub(self.kept_bytes).min(self.budget / 2);
        let left_over = self.most_kept_rows.saturating_sub(self.kept_rows) * SLOT_BYTES;
        self.budget.saturating_sub(passing.max(left_over))
    }

    fn was_seen(&mut self, slot: Slot) -> bool {
        let bytes = self.cost(slot);
        if bytes > self.room() {
            return false;
        } else if self.sightings.is_empty() {
            let sets = ((self.budget / bytes) as usize).div_ceil(SIGHTINGS_A_SET);
            self.sightings = vec![[0; SIGHTINGS_A_SET]; sets];
        }
        let (set, fingerprint) = self.sighting(slot);
        let set = &mut self.sightings[set];
        let was_seen = set.contains(&fingerprint);
        if !was_seen {
            self.turned_away += 1;
            set[mix(self.turned_away) as usize % SIGHTINGS_A_SET] = fingerprint;
        }
        was_seen
    }

    /// A row's set among the sightings, and its fingerprint.
    #[inline]
    fn sighting(&self, slot: Slot) -> (usize, u16) {
        let hash = mix(self[slot].id.0 ^ self.seed ^ mix(self[slot].table.0.into()));
        ((((hash >> 32) * self.sightings.len() as u64) >> 32) as usize, (hash as u16).max(1))
    }

    #[inline]
    fn search(&self, tag: Tag, table: Handle, id: RowId) -> Option<Slot> {
        self.index.find(tag, |slot| (self[slot].id, self[slot].table) == (id, table))
    }

    #[inline]
    fn insert(&mut self, tag: Tag, table: &Table, id: RowId) -> Slot {
        self.free.len().checked_sub(AHEAD).inspect(|&later| self.prefetch_entry(self.free[later]));
        let slot = self.free.pop().unwrap_or_else(|| {
            self.entries.grow(self.entries.len() + 1, Entry::default());
            self.slots() - 1
        });
        let entry = &mut self[slot];
        (entry.id, entry.table) = (id, table.handle);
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
