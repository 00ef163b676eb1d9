//! Which rows a cache has in use, and the entry of each.
//!
//! A row has a *slot*, which names its [`CacheEntry`] here and its floats in [`crate::values`]. The slot lasts
//! while the row is cached, pinned or has an unacknowledged update. Freed slots are reused last in, first out,
//! so rows that only pass through stay within the processor's caches.

use embank_rows::{RowId, mix, prefetch};

use crate::entry::CacheEntry;
pub(crate) use crate::index::Slot;
use crate::index::{self, Index, Tag};
use crate::pages::Pages;

/// How many rows ahead a loop over slots prefetches.
pub(crate) const AHEAD: usize = 8;
/// Room for so many slots beyond the capacity, so that a large batch does not move the whole cache.
pub(crate) const SPARE_SLOTS: usize = 1 << 17;

/// All slots, and the index from ids to them.
pub(crate) struct Directory {
    entries: Pages<CacheEntry>,
    index: Index,
    free: Vec<Slot>,
    /// Slots that are free but still in the index, which they leave together.
    idle: Vec<(Tag, Slot)>,
    /// A bit for each slot with buffered updates.
    dirty: Vec<u64>,
    dirty_rows: usize,
    seed: u64,
}

impl Directory {
    /// The most memory that one slot costs, here and in the queues that name it.
    pub const BYTES_PER_ROW: usize = size_of::<CacheEntry>() + index::BYTES_PER_ROW + 3 * size_of::<Slot>();

    /// No slots yet. There will be about `capacity`.
    pub fn new(capacity: usize, seed: u64) -> Self {
        Self {
            entries: Pages::new(capacity + SPARE_SLOTS),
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

    /// How many of them hold a row.
    pub fn rows(&self) -> usize {
        self.slots() - self.free.len() - self.idle.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.entries) + self.index.bytes() + self.free.capacity() * size_of::<Slot>()
    }

    pub fn slack_bytes(&self) -> usize {
        self.entries.slack_bytes() + self.index.slack_bytes()
    }

    /// Pins each row, giving it an entry like `new` if it has none.
    pub fn pin_all(&mut self, ids: &[RowId], new: &CacheEntry) -> Vec<Slot> {
        self.reclaim_idle();
        let mut slots = Vec::with_capacity(ids.len());
        self.search(ids, |directory, id, tag, found| {
            let slot = found.unwrap_or_else(|| directory.insert(id, tag, new));
            directory[slot].pins += 1;
            slots.push(slot);
        });
        slots
    }

    /// Calls `visit` with the entry of each of these rows that has one.
    pub fn visit(&mut self, ids: &[RowId], mut visit: impl FnMut(&mut CacheEntry)) {
        self.search(ids, |directory, _, _, found| {
            found.into_iter().for_each(|slot| visit(&mut directory[slot]))
        });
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
        if is_idle(entry) {
            self.idle.push((self.tag(entry.id), slot));
        }
    }

    #[inline]
    pub fn prefetch_entry(&self, slot: Option<&Slot>) {
        if let Some(entry) = slot.and_then(|&slot| self.entries.get(slot as usize)) {
            prefetch(std::slice::from_ref(entry));
        }
    }

    /// Records that the row has come to have buffered updates, or no longer has one.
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

    /// Moves every row into the slots below `limit`, which must have room for them, and frees the others.
    /// Returns where the row of each slot from `limit` on has gone.
    pub fn compact(&mut self, limit: usize, mut move_floats: impl FnMut(Slot, Slot)) -> Vec<Slot> {
        self.reclaim_idle();
        self.free.retain(|&slot| (slot as usize) < limit);
        self.index = Index::new();
        let mut moved_to = vec![Slot::MAX; self.slots() - limit];
        for from in (0..self.slots() as Slot).filter(|&slot| !is_idle(&self[slot])).collect::<Vec<_>>() {
            let mut to = from;
            if let Some(beyond) = (from as usize).checked_sub(limit) {
                to = self.free.pop().expect("there is room below the limit");
                (self[to], moved_to[beyond]) = (self[from], to);
                move_floats(from, to);
                if self[to].buffered > 0 {
                    self.set_dirty(from, false);
                    self.set_dirty(to, true);
                }
            }
            self.index.insert(self.tag(self[to].id), to);
        }
        self.entries.truncate(limit);
        self.free.shrink_to_fit();
        moved_to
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

    /// Calls `visit` with each row and its slot, if it has one. Meanwhile it loads the buckets of the rows
    /// that are two leads further on, and the entries of those that are one lead further on.
    #[inline]
    fn search(&mut self, ids: &[RowId], mut visit: impl FnMut(&mut Self, RowId, Tag, Option<Slot>)) {
        const LEAD: usize = 2 * AHEAD;
        let tags = Vec::from_iter(ids.iter().map(|&id| self.tag(id)));
        tags.iter().take(2 * LEAD).for_each(|&tag| self.index.prefetch(tag));
        for (i, (&id, &tag)) in ids.iter().zip(&tags).enumerate() {
            tags.get(i + 2 * LEAD).into_iter().for_each(|&later| self.index.prefetch(later));
            self.prefetch_entry(tags.get(i + LEAD).map(|&later| self.index.guess(later)).as_ref());
            visit(self, id, tag, self.index.find(tag, |slot| self[slot].id == id));
        }
    }

    #[inline]
    fn insert(&mut self, id: RowId, tag: Tag, new: &CacheEntry) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| self.grow());
        self.prefetch_entry(self.free.iter().nth_back(AHEAD));
        self[slot] = *new;
        self[slot].id = id;
        self.index.insert(tag, slot);
        slot
    }

    fn grow(&mut self) -> Slot {
        self.entries.grow(self.slots() + 1, CacheEntry::default());
        self.dirty.resize(self.slots().div_ceil(64), 0);
        Slot::try_from(self.slots() - 1).expect("a worker uses fewer than 2^32 rows at once")
    }

    #[inline]
    fn tag(&self, id: RowId) -> Tag {
        Tag::new(mix(id.0 ^ self.seed) as u32)
    }
}

#[inline]
fn is_idle(entry: &CacheEntry) -> bool {
    entry.pins == 0 && !entry.has_pending() && !entry.is_cached()
}

impl std::ops::Index<Slot> for Directory {
    type Output = CacheEntry;

    #[inline]
    fn index(&self, slot: Slot) -> &CacheEntry {
        &self.entries[slot as usize]
    }
}

impl std::ops::IndexMut<Slot> for Directory {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut CacheEntry {
        &mut self.entries[slot as usize]
    }
}
