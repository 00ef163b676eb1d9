//! What the worker knows about each row that it uses, and where that lies in memory.
//!
//! A row has a *slot*: an [`CacheEntry`], the values and a row for its buffered gradient. The slot
//! lasts while the row is cached, pinned or has an unacknowledged update. Freed slots are reused last
//! in, first out, so rows that only pass through stay within the processor's caches.

use embank_rows::{RowId, Version, mix, prefetch};
use embank_staleness::RowBudget;
use embank_wire::Time;

pub(crate) use crate::index::Slot;
use crate::index::{self, Index, Tag};
use crate::pages::{Pages, RowArray};

/// How many rows ahead a loop over slots prefetches.
pub(crate) const AHEAD: usize = 8;
/// How many ids are probed together: enough to overlap their misses, few enough to stay in L1.
const GROUP: usize = 64;
/// Room for so many slots beyond the capacity, so that a large batch does not move the whole cache.
const SPARE_SLOTS: usize = 1 << 17;

/// What a gradient that was computed on no copy is said to have read: it has missed nothing.
pub(crate) const READ_NOTHING: Version = Version(u64::MAX);

/// One row's bookkeeping, in one cache line.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(crate) struct CacheEntry {
    pub id: RowId,
    /// The shard's version of the copy.
    pub version: Version,
    /// The copy was within the read bound of all that its shard had acknowledged by this time.
    pub checked_at: Time,
    /// What the row's next push says that it read.
    pub read_at: Version,
    /// The parts of its [`RowBudget`], which would not pack as tightly.
    pub budget: u32,
    pub watched: bool,
    pub late: bool,
    /// For previews: see [`embank_rows::Optimizer::squares`].
    pub squares: f32,
    /// Updates that were pushed and not yet acknowledged.
    pub in_flight: u32,
    /// The number of the row's newest row among its shard's pushes.
    pub last_pushed: u32,
    /// Occurrences behind the buffered gradient, up to the largest number that fits.
    pub samples: u32,
    /// Updates in the buffered gradient.
    pub buffered: u16,
    /// The worker's own updates that the values show and `version` does not count.
    pub previewed: u16,
    /// Steps, reads and queues that name this slot.
    pub pins: u16,
    pub copy: CopyState,
    /// Whether the row is cached, and how often it was used lately: see [`crate::eviction`].
    pub uses: u8,
    /// Whether a read of the row is on its way.
    pub asked: bool,
    /// Whether the buffered gradient is queued to be pushed.
    pub due: bool,
}

/// What a slot's values are good for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum CopyState {
    /// Nothing.
    #[default]
    Missing,
    /// The feed has not announced the row since the copy was read.
    Valid,
    /// It has. Only [`CacheEntry::checked_at`] guarantees the copy now.
    Invalidated,
}

impl CacheEntry {
    pub fn is_cached(&self) -> bool {
        self.uses > 0
    }

    pub fn budget(&self) -> RowBudget {
        RowBudget { updates: self.budget, watched: self.watched, late: self.late }
    }

    /// The version that a gradient computed on this copy is said to have read. It counts the worker's
    /// own pushes that the copy previews, but not the updates that will travel with that gradient.
    #[inline]
    pub fn version_seen(&self) -> Version {
        Version(self.version.0.saturating_add(u64::from(self.previewed.saturating_sub(self.buffered))))
    }

    pub fn allow(&mut self, budget: RowBudget) {
        RowBudget { updates: self.budget, watched: self.watched, late: self.late } = budget;
    }

    /// The version of the copy, if there is one.
    pub fn held(&self) -> Option<Version> {
        (self.copy != CopyState::Missing).then_some(self.version)
    }
}

/// All slots, and the index from ids to them.
pub(crate) struct Entries {
    entries: Pages<CacheEntry>,
    values: RowArray,
    gradients: RowArray,
    index: Index,
    free: Vec<Slot>,
    /// Slots that are free but still in the index, which they leave together.
    idle: Vec<(Tag, Slot)>,
    /// A bit for each slot with a buffered gradient.
    dirty: Vec<u64>,
    dirty_rows: usize,
    seed: u64,
}

impl Entries {
    /// The most memory that one slot costs, here and in the queues that name it.
    pub fn bytes_per_row(dim: usize) -> usize {
        let queues = 3 * size_of::<Slot>();
        size_of::<CacheEntry>() + 2 * dim * size_of::<f32>() + index::BYTES_PER_ROW + queues
    }

    /// No slots yet. There will be about `capacity`, and with none no gradient is ever buffered.
    pub fn new(dim: usize, capacity: usize, seed: u64) -> Self {
        Self {
            entries: Pages::new(capacity + SPARE_SLOTS),
            values: RowArray::new(dim, capacity + SPARE_SLOTS),
            gradients: RowArray::new(if capacity > 0 { dim } else { 0 }, capacity + SPARE_SLOTS),
            index: Index::new(),
            free: Vec::new(),
            idle: Vec::new(),
            dirty: Vec::new(),
            dirty_rows: 0,
            seed,
        }
    }

    /// How many slots there are, free ones included.
    pub fn slots(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        let row_refs = self.values.bytes() + self.gradients.bytes();
        size_of_val(&*self.entries) + row_refs + self.index.bytes() + self.free.capacity() * size_of::<Slot>()
    }

    /// Pins each row, giving it an entry like `new` if it has none.
    pub fn pin_all(&mut self, ids: &[RowId], new: CacheEntry) -> Vec<Slot> {
        self.reclaim_idle();
        let mut slots = Vec::with_capacity(ids.len());
        for group in ids.chunks(GROUP) {
            self.warm(group);
            self.free.iter().rev().take(GROUP).for_each(|slot| self.prefetch_entry(Some(slot)));
            slots.extend(group.iter().map(|&id| {
                let Some(slot) = self.find(id) else { return self.insert(CacheEntry { id, pins: 1, ..new }) };
                self[slot].pins += 1;
                slot
            }));
        }
        slots
    }

    /// Calls `visit` with the entry of each of these rows that has one.
    pub fn visit(&mut self, mut ids: impl Iterator<Item = RowId>, mut visit: impl FnMut(&mut CacheEntry)) {
        let mut group = [RowId(0); GROUP];
        loop {
            let filled = group.iter_mut().zip(&mut ids).map(|(i, id)| *i = id).count();
            if filled == 0 {
                return;
            }
            self.warm(&group[..filled]);
            for &id in &group[..filled] {
                if let Some(slot) = self.find(id) {
                    visit(&mut self[slot]);
                }
            }
        }
    }

    #[inline]
    pub fn find(&self, id: RowId) -> Option<Slot> {
        self.index.find(self.tag(id), |slot| self[slot].id == id)
    }

    #[inline]
    pub fn unpin(&mut self, slot: Slot) {
        self[slot].pins -= 1;
        self.free_if_idle(slot);
    }

    pub fn unpin_all(&mut self, slots: &[Slot]) {
        for (i, &slot) in slots.iter().enumerate() {
            self.prefetch_entry(slots.get(i + AHEAD));
            self.unpin(slot);
        }
    }

    /// To be called whenever one of the reasons for keeping a slot ends.
    #[inline]
    pub fn free_if_idle(&mut self, slot: Slot) {
        let entry = &self[slot];
        if entry.pins == 0 && entry.in_flight == 0 && entry.buffered == 0 && !entry.is_cached() {
            self.idle.push((self.tag(entry.id), slot));
        }
    }

    #[inline]
    pub fn values(&self, slot: Slot) -> &[f32] {
        self.values.get(slot)
    }

    #[inline]
    pub fn gradient(&self, slot: Slot) -> &[f32] {
        self.gradients.get(slot)
    }

    /// A slot's entry, values and buffered gradient. The last means nothing unless the row is dirty.
    #[inline]
    pub fn row_mut(&mut self, slot: Slot) -> (&mut CacheEntry, &mut [f32], &mut [f32]) {
        (&mut self.entries[slot as usize], self.values.get_mut(slot), self.gradients.get_mut(slot))
    }

    #[inline]
    pub fn prefetch_entry(&self, slot: Option<&Slot>) {
        if let Some(&slot) = slot {
            prefetch(std::slice::from_ref(&self[slot]));
        }
    }

    #[inline]
    pub fn prefetch_values(&self, slot: Option<&Slot>) {
        if let Some(&slot) = slot {
            prefetch(self.values(slot));
        }
    }

    /// Records that the row has come to have a buffered gradient, or no longer has one.
    #[inline]
    pub fn set_dirty(&mut self, slot: Slot, dirty: bool) {
        let (word, bit) = (&mut self.dirty[slot as usize / 64], 1 << (slot % 64));
        debug_assert_eq!(*word & bit == 0, dirty);
        *word ^= bit;
        self.dirty_rows = if dirty { self.dirty_rows + 1 } else { self.dirty_rows - 1 };
    }

    pub fn dirty_rows(&self) -> usize {
        self.dirty_rows
    }

    /// The dirty slots among every `step`th from `first`.
    pub fn dirty_slots(&self, first: usize, step: usize) -> Vec<Slot> {
        let slots = if self.dirty_rows > 0 { self.slots() } else { 0 };
        let is_dirty = |slot: &usize| self.dirty[slot / 64] >> (slot % 64) & 1 == 1;
        (first..slots).step_by(step).filter(is_dirty).map(|slot| slot as Slot).collect()
    }

    fn reclaim_idle(&mut self) {
        for (i, &(tag, slot)) in self.idle.iter().enumerate() {
            if let Some(&(later, _)) = self.idle.get(i + 2 * AHEAD) {
                self.index.prefetch(later);
            }
            self.index.remove(tag, slot);
            self.free.push(slot);
        }
        self.idle.clear();
    }

    /// Starts loading what finding these rows will touch.
    fn warm(&self, ids: &[RowId]) {
        ids.iter().for_each(|&id| self.index.prefetch(self.tag(id)));
        ids.iter().for_each(|&id| self.prefetch_entry(self.index.find(self.tag(id), |_| true).as_ref()));
    }

    #[inline]
    fn insert(&mut self, entry: CacheEntry) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| self.grow());
        self[slot] = entry;
        self.index.insert(self.tag(entry.id), slot);
        slot
    }

    fn grow(&mut self) -> Slot {
        self.entries.grow(self.slots() + 1, CacheEntry::default());
        self.values.grow(self.slots());
        self.gradients.grow(self.slots());
        self.dirty.resize(self.slots().div_ceil(64), 0);
        Slot::try_from(self.slots() - 1).expect("a worker uses fewer than 2^32 rows at once")
    }

    #[inline]
    fn tag(&self, id: RowId) -> Tag {
        Tag(mix(id.0 ^ self.seed) as u32)
    }
}

impl std::ops::Index<Slot> for Entries {
    type Output = CacheEntry;

    #[inline]
    fn index(&self, slot: Slot) -> &CacheEntry {
        &self.entries[slot as usize]
    }
}

impl std::ops::IndexMut<Slot> for Entries {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut CacheEntry {
        &mut self.entries[slot as usize]
    }
}

const _: () = assert!(size_of::<CacheEntry>() == 64);
