//! The buffers in which rows and gradients pass between a trainer and the lanes, without being copied on the way.
//!
//! A trainer has an [`Arena`]. The cache writes its rows straight into a [`Buffer`] there, where the model reads them, and
//! reads its gradients from the one that the backward pass has written. Buffers are used again, the latest first, so a
//! job goes round a few of them: it faults no pages in, and a GPU can keep them pinned.
//!
//! A trainer and its agent each have an arena that the other maps too, and [borrow](Arena::borrow) each other's buffers.
//!
//! # Why it is sound
//!
//! - A buffer's floats lie in a range of the mapping that no other buffer has, or in a vector that it owns. It keeps
//!   the mapping alive. Any bits are valid floats.
//! - [`PackRows`] lets each shard write only its own rows, through one writer at a time. It lends the floats out
//!   only after every shard has given up its right to write.
//! - Another process can write to a shared arena at any time, or lend a range twice, which Rust's rules cannot describe.
//!   But no length or index comes from these floats, and gradients are made safe as they are read.

#![allow(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut, Range};
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};

use embank_rows::{ShardId, Version, prefetch_at};
use memmap2::{MmapOptions, MmapRaw, UncheckedAdvice};

use crate::batch::{Pack, PackRow, Section};

/// A buffer starts on a cache line.
const LEAST_FLOATS: usize = 16;
/// One of this size or more starts on a page, and so shares none with another.
const PAGE_FLOATS: usize = 1024;
/// A larger buffer gives its pages back after each use, since it may be for one large read.
const MOST_KEPT_FLOATS: usize = 64 << 20;
/// A buffer that has been used so often serves a job's steps, and keeps its pages too.
const USES_BEFORE_KEPT: usize = 8;

/// A lane reads or writes only a row or two on each small page of a buffer, and finding the page then takes longer than
/// that. So a buffer of at least this size gets huge pages.
const LEAST_HUGE_FLOATS: usize = 32 << 10;
const HUGE_PAGE_FLOATS: usize = 512 << 10;

/// Where one trainer's buffers come from. The default has no mapping, and takes each from the allocator.
#[derive(Debug, Default)]
pub struct Arena {
    map: Option<MmapRaw>,
    is_shared: bool,
    free: Mutex<Free>,
    /// The loans whose buffers have been dropped.
    returned: Mutex<Vec<u64>>,
    borrowed_floats: AtomicUsize,
}

/// In floats from the start of the mapping.
#[derive(Debug, Default)]
struct Free {
    /// For each size, which is a power of two, the buffers that were given back.
    by_size: BTreeMap<usize, Vec<usize>>,
    never_used: usize,
    /// By offset, how often each buffer that gives its pages back has been used, unless it was cut from another.
    uses: BTreeMap<usize, usize>,
    /// The numbers of a shared mapping's huge pages that have been asked for.
    huge_pages: BTreeSet<usize>,
}

impl Free {
    /// Only once all the `floats` have been used does it cut up a larger buffer, since that is never whole again.
    fn take(&mut self, size: usize, floats: usize) -> Option<usize> {
        let is_large = size > MOST_KEPT_FLOATS;
        let fresh = match is_large {
            true => self.never_used.next_multiple_of(HUGE_PAGE_FLOATS) + PAGE_FLOATS,
            false => self.never_used.next_multiple_of(size.min(PAGE_FLOATS)),
        };
        if let Some(offset) = self.by_size.get_mut(&size).and_then(Vec::pop) {
            return Some(self.use_again(offset));
        } else if size <= floats.saturating_sub(fresh) {
            self.never_used = fresh + size;
            self.uses.extend(is_large.then_some((fresh, 1)));
            return Some(fresh);
        }
        let (larger, offset) =
            self.by_size.range_mut(size..).find_map(|(&it, all)| Some((it, all.pop()?)))?;
        self.uses.remove(&offset);
        for part in (size.ilog2()..larger.ilog2()).map(|bits| 1 << bits) {
            self.by_size.entry(part).or_default().push(offset + part);
        }
        Some(offset)
    }

    /// A large buffer that recurs moves onto the spare page before it, and from there on it [`keeps_pages`].
    fn use_again(&mut self, offset: usize) -> usize {
        match self.uses.remove(&offset) {
            Some(USES_BEFORE_KEPT) => return offset - PAGE_FLOATS,
            uses => self.uses.extend(uses.map(|it| (offset, it + 1))),
        }
        offset
    }
}

impl Arena {
    /// The address space that an arena should have. Only the pages that are written take memory.
    pub const BYTES: usize = 16 << 30;

    /// For a trainer in the cache's own process.
    pub fn private() -> Self {
        let map = MmapOptions::new().len(Self::BYTES).no_reserve_swap().map_anon().ok();
        // Either kind of page works, so the advice may fail.
        #[cfg(target_os = "linux")]
        let _ = map.as_ref().map(|map| map.advise(memmap2::Advice::HugePage));
        Self { map: map.map(MmapRaw::from), ..Self::default() }
    }

    /// For a trainer that maps the same file, which must be unable to shrink.
    pub fn shared(map: MmapRaw) -> Self {
        Self { map: Some(map), is_shared: true, ..Self::default() }
    }

    /// A buffer of `len` floats, which hold whatever was left there. If the mapping is full, it lies elsewhere.
    pub fn take(self: &Arc<Self>, len: usize) -> Buffer {
        // A row that nobody wrote must not pass for one in a test.
        self.take_mapped(len).unwrap_or_else(|| vec![f32::NAN; len].into())
    }

    /// The same, but only if the mapping has room.
    pub fn take_mapped(self: &Arc<Self>, len: usize) -> Option<Buffer> {
        let (map, mut free) = (self.map.as_ref()?, self.free.lock().expect("it is held for no other code"));
        let offset = free.take(size_for(len), map.len() / size_of::<f32>())?;
        if self.is_shared && len >= LEAST_HUGE_FLOATS && keeps_pages(offset, size_for(len)) {
            let pages = offset / HUGE_PAGE_FLOATS..=(offset + len - 1) / HUGE_PAGE_FLOATS;
            pages.filter(|&page| free.huge_pages.insert(page)).for_each(|page| make_huge(map, page));
        }
        let start = NonNull::new(map.as_mut_ptr().cast::<f32>().wrapping_add(offset));
        Some(Buffer {
            start: start.expect("it is in the mapping"),
            len,
            home: Home::Arena(self.clone(), offset),
        })
    }

    /// The buffer that the arena's owner, in another process, has lent under this number, unless there is no such `place`.
    pub fn borrow(self: &Arc<Self>, loan: u64, place: Range<usize>) -> Option<Buffer> {
        let map = self.map.as_ref()?;
        if place.start > place.end || place.end > map.len() / size_of::<f32>() {
            return None;
        }
        self.borrowed_floats.fetch_add(place.len(), Relaxed);
        Some(Buffer {
            start: NonNull::new(map.as_mut_ptr().cast::<f32>().wrapping_add(place.start))?,
            len: place.len(),
            home: Home::Borrowed(self.clone(), loan),
        })
    }

    /// The loans that are over since this was last asked. Their lender must be told.
    pub fn take_returned(&self) -> Vec<u64> {
        std::mem::take(&mut self.returned.lock().expect("it is held for no other code"))
    }

    /// How much of it is borrowed now.
    pub fn borrowed_bytes(&self) -> usize {
        self.borrowed_floats.load(Relaxed) * size_of::<f32>()
    }

    fn give_back(&self, offset: usize, size: usize) {
        if let Some(map) = self.map.as_ref().filter(|_| !keeps_pages(offset, size)) {
            let advice = match self.is_shared {
                #[cfg(target_os = "linux")]
                true => UncheckedAdvice::Remove,
                _ => UncheckedAdvice::DontNeed,
            };
            // Other buffers may share its first and last page, of whatever size that is.
            let bytes = |floats: usize| (floats * size_of::<f32>()).next_multiple_of(2 << 20);
            let (start, end) = (bytes(offset), bytes(offset + size) - (2 << 20));
            // SAFETY: nothing refers to these pages any more. If the advice fails, they merely stay.
            let _ = unsafe { map.unchecked_advise_range(advice, start, end - start) };
        }
        self.free.lock().expect("it is held for no other code").by_size.entry(size).or_default().push(offset);
    }
}

/// Shared memory gets small pages whatever it is advised, unless it is told to collapse them. If that fails, they stay.
#[cfg(target_os = "linux")]
fn make_huge(map: &MmapRaw, page: usize) {
    const MADV_COLLAPSE: libc::c_int = 25;
    let bytes = HUGE_PAGE_FLOATS * size_of::<f32>();
    // There must be a small page to begin with.
    if (page + 1) * bytes <= map.len()
        && map.advise_range(memmap2::Advice::PopulateWrite, page * bytes, 1).is_ok()
    {
        // SAFETY: the range is in the mapping, and keeps its contents.
        unsafe { libc::madvise(map.as_mut_ptr().add(page * bytes).cast(), bytes, MADV_COLLAPSE) };
    }
}

#[cfg(not(target_os = "linux"))]
fn make_huge(_: &MmapRaw, _: usize) {}

/// It follows from a buffer's place alone, so that a borrower knows it too. A GPU must pin no pages that may go.
fn keeps_pages(offset: usize, size: usize) -> bool {
    size <= MOST_KEPT_FLOATS || offset.is_multiple_of(HUGE_PAGE_FLOATS)
}

fn size_for(len: usize) -> usize {
    len.max(LEAST_FLOATS).next_power_of_two()
}

/// Floats that go back to their [`Arena`] when they are dropped.
#[derive(Debug)]
pub struct Buffer {
    start: NonNull<f32>,
    len: usize,
    home: Home,
}

#[derive(Debug)]
enum Home {
    Arena(Arc<Arena>, usize),
    Borrowed(Arc<Arena>, u64),
    Heap(#[allow(dead_code, reason = "it owns the floats")] Vec<f32>),
}

// SAFETY: it owns its floats, as a `Vec` does.
unsafe impl Send for Buffer {}
// SAFETY: the same.
unsafe impl Sync for Buffer {}

impl Buffer {
    /// Its place in its arena's mapping, in floats, if it lies there.
    pub fn place(&self) -> Option<Range<usize>> {
        match self.home {
            Home::Arena(_, offset) => Some(offset..offset + self.len),
            Home::Borrowed(..) | Home::Heap(_) => None,
        }
    }

    /// Whether it was taken from the mapping of this `arena`.
    pub fn is_in(&self, arena: &Arc<Arena>) -> bool {
        matches!(&self.home, Home::Arena(own, _) if Arc::ptr_eq(own, arena))
    }

    /// The addresses of the whole pages that it and its successors lie in, unless those may move or hold something else.
    /// They stay mapped for as long as the arena that comes with them.
    pub fn pages(&self) -> Option<(Arc<Arena>, Range<usize>)> {
        let (Home::Arena(arena, _) | Home::Borrowed(arena, _)) = &self.home else { return None };
        let (start, size) = (self.start.addr().get(), size_for(self.len));
        let offset = (start - arena.map.as_ref()?.as_ptr().addr()) / size_of::<f32>();
        let is_stable = size >= PAGE_FLOATS && keeps_pages(offset, size);
        is_stable.then(|| (arena.clone(), start..start + size * size_of::<f32>()))
    }

    /// Its first float, for code that shares it out as no reference could.
    pub fn as_raw(&self) -> *mut f32 {
        self.start.as_ptr()
    }
}

impl From<Vec<f32>> for Buffer {
    fn from(mut floats: Vec<f32>) -> Self {
        let start = NonNull::new(floats.as_mut_ptr()).expect("a vector's pointer is never null");
        Self { start, len: floats.len(), home: Home::Heap(floats) }
    }
}

impl Deref for Buffer {
    type Target = [f32];

    #[inline]
    fn deref(&self) -> &[f32] {
        // SAFETY: see the top of this file.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [f32] {
        // SAFETY: see the top of this file.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        match &self.home {
            Home::Arena(arena, offset) => arena.give_back(*offset, size_for(self.len)),
            Home::Borrowed(arena, loan) => {
                arena.borrowed_floats.fetch_sub(self.len, Relaxed);
                arena.returned.lock().expect("it is held for no other code").push(*loan);
            }
            Home::Heap(_) => {}
        }
    }
}

/// Some of a buffer's floats.
#[derive(Clone, Debug)]
pub struct Values(pub Arc<Buffer>, pub Range<usize>);

impl Values {
    /// # Panics
    /// If they are not within the buffer.
    #[inline]
    pub fn get(&self) -> &[f32] {
        assert!(self.1.start <= self.1.end && self.1.end <= self.0.len, "the floats are within their buffer");
        // SAFETY: they are within the buffer. It refers to no others, which [`Self::get_mut`] may have lent out.
        unsafe { std::slice::from_raw_parts(self.0.as_raw().add(self.1.start), self.1.len()) }
    }

    /// The same floats, to be changed where they lie.
    ///
    /// # Safety
    /// Nobody else may use these floats meanwhile. That holds for the rows that a lookup has just returned, since the
    /// cache gives a section of a buffer to one lookup only, and does not read it again.
    pub unsafe fn get_mut(&mut self) -> &mut [f32] {
        assert!(self.1.start <= self.1.end && self.1.end <= self.0.len, "the floats are within their buffer");
        // SAFETY: they are within the buffer, and the caller has them to itself.
        unsafe { std::slice::from_raw_parts_mut(self.0.as_raw().add(self.1.start), self.1.len()) }
    }
}

impl From<Buffer> for Values {
    fn from(buffer: Buffer) -> Self {
        let all = 0..buffer.len();
        Self(buffer.into(), all)
    }
}

/// The values and versions of a pack's rows, which all shards fill in at the same time.
#[derive(Debug)]
pub(crate) struct PackRows {
    pack: Arc<Pack>,
    buffer: Arc<Buffer>,
    /// For each shard, its state and then the versions of its rows. The state is [`OPEN`], [`WRITING`] or [`FINISHED`].
    /// All states in one array would have the lanes take turns at the same cache lines.
    words: Box<[AtomicU64]>,
    /// The versions in the order of the floats, once somebody has asked, with whether each row is previewed.
    sorted_versions: OnceLock<Vec<(Version, bool)>>,
    /// Whether any shard has ever had previewed rows.
    has_previewed: AtomicBool,
    progress: Progress,
}

/// What all lanes change. It has a cache line to itself, since they read the rest for every row.
#[derive(Debug)]
#[repr(align(128))]
struct Progress {
    /// Each shard's rows that are [previewed](embank_wire::RowLease::is_previewed), if it has any.
    previewed: Mutex<BTreeMap<ShardId, Vec<u32>>>,
    /// How many rows the shards that have not finished have.
    unfinished: AtomicUsize,
}

const OPEN: u64 = 0;
const WRITING: u64 = 1;
const FINISHED: u64 = 2;

impl PackRows {
    pub fn new(pack: Arc<Pack>, arena: &Arc<Arena>) -> Self {
        Self {
            buffer: arena.take(pack.floats()).into(),
            words: (0..pack.rows() + pack.shard_count()).map(|_| AtomicU64::new(OPEN)).collect(),
            sorted_versions: OnceLock::new(),
            has_previewed: false.into(),
            progress: Progress { previewed: Mutex::default(), unfinished: pack.rows().into() },
            pack,
        }
    }

    pub fn pack(&self) -> &Arc<Pack> {
        &self.pack
    }

    /// The right to write a shard's rows, which must not have [finished](RowWriter::finish). It can be had many times.
    #[inline]
    pub fn writer(&self, shard: ShardId) -> RowWriter<'_> {
        let ((state, versions), rows) = (self.words_of(shard), self.pack.rows_of(shard));
        let taken = state.compare_exchange(OPEN, WRITING, Acquire, Relaxed);
        assert!(taken.is_ok(), "a shard has one writer at a time, and none once it has finished");
        let (sections, floats) = (&self.pack.sections[..], self.buffer.start.as_ptr());
        RowWriter { all: self, sections, floats, rows, versions, state, state_afterwards: OPEN }
    }

    /// Asks memory for what a shard's [writer](Self::writer) needs first.
    #[inline]
    pub fn prefetch(&self, shard: ShardId) {
        let (state, versions) = self.words_of(shard);
        prefetch_at(std::ptr::from_ref(state).cast(), size_of_val(versions).min(256) + size_of_val(state));
        self.pack.prefetch(shard);
    }

    pub fn is_finished(&self, shard: ShardId) -> bool {
        self.words_of(shard).0.load(Acquire) == FINISHED
    }

    /// A shard's state and versions.
    #[inline]
    fn words_of(&self, shard: ShardId) -> (&AtomicU64, &[AtomicU64]) {
        let words = &self.words[self.pack.first_of(shard) + shard.0 as usize..];
        (&words[0], &words[1..=self.pack.rows_of(shard).len()])
    }

    /// All the floats.
    ///
    /// # Panics
    /// If a shard that has rows has not finished.
    pub fn buffer(&self) -> &Arc<Buffer> {
        assert_eq!(self.progress.unfinished.load(Acquire), 0, "rows are lent out only once all have come");
        &self.buffer
    }

    /// Says which of the rows that a shard has just written are previewed. It has written all, or `only_more`.
    pub fn note_previewed(&self, shard: ShardId, rows: Vec<u32>, only_more: bool) {
        // Only a shard's own lane can have listed it.
        if !self.has_previewed.load(Relaxed) {
            if rows.is_empty() {
                return;
            }
            self.has_previewed.store(true, Relaxed);
        }
        let mut all = self.progress.previewed.lock().expect("it is held for no other code");
        if !only_more {
            all.remove(&shard);
        }
        if !rows.is_empty() {
            all.entry(shard).or_default().extend(rows);
        }
    }

    /// The shards that have given a previewed row of a section that `is_meant`. All must have finished.
    pub fn previewing_shards(&self, is_meant: impl Fn(usize) -> bool) -> Vec<ShardId> {
        let has_one = |shard, rows: &[u32]| {
            rows.iter().any(|&i| is_meant(self.pack.rows_of(shard)[i as usize].section as usize))
        };
        let all = self.progress.previewed.lock().expect("it is held for no other code");
        all.iter().filter(|(shard, rows)| has_one(**shard, rows)).map(|(shard, _)| *shard).collect()
    }

    /// The versions of a section's rows by position, and whether each is previewed. All shards must have finished.
    pub fn versions(&self, section: usize) -> &[(Version, bool)] {
        let all = self.sorted_versions.get_or_init(|| {
            let place =
                |row: &PackRow| self.pack.sections[row.section as usize].first_row + row.position as usize;
            let mut sorted = vec![(Version(0), false); self.pack.rows()];
            for shard in self.pack.shards() {
                for (row, version) in self.pack.rows_of(shard).iter().zip(self.words_of(shard).1) {
                    sorted[place(row)].0 = Version(version.load(Relaxed));
                }
            }
            for (&shard, rows) in &*self.progress.previewed.lock().expect("it is held for no other code") {
                rows.iter().for_each(|&i| sorted[place(&self.pack.rows_of(shard)[i as usize])].1 = true);
            }
            sorted
        });
        let Section { first_row, batch, .. } = &self.pack.sections[section];
        &all[*first_row..][..batch.distinct().len()]
    }
}

/// Writes one shard's rows of a pack. They go by their numbers in [`Pack::rows_of`], and may be written repeatedly.
pub(crate) struct RowWriter<'a> {
    all: &'a PackRows,
    sections: &'a [Section],
    floats: *mut f32,
    rows: &'a [PackRow],
    versions: &'a [AtomicU64],
    state: &'a AtomicU64,
    state_afterwards: u64,
}

impl RowWriter<'_> {
    #[inline]
    pub fn pack_row(&self, i: usize) -> PackRow {
        self.rows[i]
    }

    /// Any floats beyond the row's width are left out.
    #[inline]
    pub fn put(&mut self, i: usize, floats: &[f32], version: Version) {
        let row = self.row_mut(i);
        row.copy_from_slice(&floats[..row.len()]);
        self.set_version(i, version);
    }

    #[inline]
    pub fn row_mut(&mut self, i: usize) -> &mut [f32] {
        let (start, dim) = self.place(i);
        // SAFETY: the buffer has a place for each row, and the shard's state makes those of this shard ours.
        unsafe { std::slice::from_raw_parts_mut(start, dim) }
    }

    #[inline]
    pub fn set_version(&mut self, i: usize, version: Version) {
        self.versions[i].store(version.0, Relaxed);
    }

    /// Asks memory for a row that is about to be written, if there is such a row.
    #[inline]
    pub fn prefetch(&self, i: usize) {
        if i < self.rows.len() {
            let (start, dim) = self.place(i);
            prefetch_at(start.cast(), dim * size_of::<f32>());
        }
    }

    /// Says that all of the shard's rows are as the trainer shall see them. Call it before reporting them.
    pub fn finish(mut self) {
        self.state_afterwards = FINISHED;
        self.all.progress.unfinished.fetch_sub(self.rows.len(), Release);
    }

    #[inline]
    fn place(&self, i: usize) -> (*mut f32, usize) {
        let row = &self.rows[i];
        let Section { at, dim, .. } = self.sections[row.section as usize];
        (self.floats.wrapping_add(at + row.position as usize * dim), dim)
    }
}

impl Drop for RowWriter<'_> {
    fn drop(&mut self) {
        self.state.store(self.state_afterwards, Release);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn buffers_never_overlap_even_when_the_mapping_is_full(
            actions in prop::collection::vec((0..600usize, any::<prop::sample::Index>(), any::<bool>()), 0..60),
        ) {
            let arena = Arc::new(Arena::shared(MmapOptions::new().len(8192).map_anon().unwrap().into()));
            let mut held = Vec::<(f32, Buffer)>::new();
            for (mark, (len, victim, frees)) in (0u8..).map(f32::from).zip(actions) {
                if frees && !held.is_empty() {
                    held.swap_remove(victim.index(held.len()));
                }
                held.push_mut((mark, arena.take(len))).1.fill(mark);
                prop_assert!(held.iter().all(|(mark, buffer)| buffer.iter().all(|it| it == mark)));
                prop_assert!(held.iter().flat_map(|it| it.1.place()).all(|place| place.end <= 2048));
            }
        }
    }

    #[test]
    fn a_buffer_that_must_be_mapped_is_refused_without_taking_memory_elsewhere() {
        let arena = Arc::new(Arena::shared(MmapOptions::new().len(8192).map_anon().unwrap().into()));
        assert!(arena.take_mapped(1 << 50).is_none());
        assert_eq!(arena.take_mapped(2048).unwrap().place(), Some(0..2048));
    }

    #[test]
    fn a_loan_is_over_when_its_buffer_is_dropped_and_none_lies_outside_the_mapping() {
        let arena = Arc::new(Arena::shared(MmapOptions::new().len(8192).map_anon().unwrap().into()));
        assert!(arena.borrow(1, 2000..2049).is_none());
        let buffer = arena.borrow(2, 2000..2048).unwrap();
        assert_eq!((arena.take_returned(), arena.borrowed_bytes()), (vec![], 192));
        drop(buffer);
        assert_eq!((arena.take_returned(), arena.borrowed_bytes()), (vec![2], 0));
    }

    #[test]
    fn buffers_that_can_be_pinned_share_no_page() {
        let arena = Arc::new(Arena::private());
        let [small, first, _, second] = [20, 1000, 20, 5000].map(|len| arena.take(len));
        let [first, second] = [first, second].map(|it| it.pages().unwrap().1);
        assert!(small.pages().is_none() && first.end <= second.start);
        assert!([first.start, first.end, second.start, second.end].iter().all(|it| it % 4096 == 0));
    }

    #[test]
    fn large_buffers_that_once_filled_the_mapping_leave_room_for_small_ones() {
        let arena = Arc::new(Arena::shared(MmapOptions::new().len(8192).map_anon().unwrap().into()));
        drop([1024, 1024].map(|len| arena.take(len)));
        let small = Vec::from_iter((0..32).map(|_| arena.take(64)));
        assert!(small.iter().all(|it| it.place().is_some()));
    }

    #[test]
    fn a_buffer_is_used_again_and_a_huge_one_gives_back_only_its_own_pages() {
        let arena = Arc::new(Arena::private());
        let [mut before, mut huge, mut after] = [100, 2 * MOST_KEPT_FLOATS, 100].map(|len| arena.take(len));
        (before[99], huge[MOST_KEPT_FLOATS], after[0]) = (1.0, 2.0, 3.0);
        let place = huge.place();
        drop(huge);
        let again = arena.take(2 * MOST_KEPT_FLOATS);
        assert_eq!((again.place(), before[99], after[0]), (place, 1.0, 3.0));
        assert!(again[MOST_KEPT_FLOATS] == 0.0 || cfg!(not(target_os = "linux")));
    }

    #[test]
    fn a_huge_size_that_recurs_keeps_its_pages_and_only_then_may_anybody_pin_it() {
        let (arena, len) = (Arc::new(Arena::private()), MOST_KEPT_FLOATS + 1);
        for uses in 1..=USES_BEFORE_KEPT + 3 {
            let mut buffer = arena.take(len);
            let borrowed = arena.borrow(0, buffer.place().unwrap()).unwrap();
            let may_be_pinned = [&buffer, &borrowed].map(|it| it.pages().is_some());
            assert_eq!(may_be_pinned, [uses > USES_BEFORE_KEPT; 2]);
            let was_kept = std::mem::replace(&mut buffer[len / 2], 1.0) == 1.0;
            assert!(was_kept == (uses > USES_BEFORE_KEPT + 1) || cfg!(not(target_os = "linux")));
        }
    }

    #[test]
    fn huge_buffers_that_are_each_used_once_keep_no_pages_however_many_they_are() {
        let arena = Arc::new(Arena::private());
        let chunks = Vec::from_iter((0..2 * USES_BEFORE_KEPT).map(|_| arena.take(MOST_KEPT_FLOATS + 1)));
        assert!(chunks.iter().all(|it| it.place().is_some() && it.pages().is_none()));
    }

    #[test]
    fn a_huge_buffer_that_comes_to_keep_its_pages_takes_no_more_of_the_mapping() {
        let (mut free, size) = (Free::default(), 2 * MOST_KEPT_FLOATS);
        for _ in 0..2 * USES_BEFORE_KEPT {
            let offset = free.take(size, 4 * size).unwrap();
            free.by_size.entry(size).or_default().push(offset);
        }
        assert!(free.take(2 * size, 4 * size).is_some());
    }

    proptest! {
        #[test]
        fn huge_buffers_never_overlap_and_pages_that_may_be_pinned_never_go(
            actions in prop::collection::vec((0..5u32, any::<prop::sample::Index>(), 0..3), 0..200),
        ) {
            let (mut free, floats) = (Free::default(), 16 * MOST_KEPT_FLOATS);
            let (mut held, mut pinned) = (Vec::<Range<usize>>::new(), Vec::new());
            for (bits, victim, frees) in actions {
                if frees > 0 && !held.is_empty() {
                    let place = held.swap_remove(victim.index(held.len()));
                    free.by_size.entry(place.len()).or_default().push(place.start);
                }
                let size = (MOST_KEPT_FLOATS / 2) << bits;
                let Some(offset) = free.take(size, floats) else { continue };
                let is_apart = |it: &Range<usize>| it.end <= offset || offset + size <= it.start;
                prop_assert!(offset + size <= floats && held.iter().all(is_apart));
                if keeps_pages(offset, size) {
                    pinned.push(offset..offset + size);
                } else {
                    prop_assert!(pinned.iter().all(is_apart));
                }
                held.push(offset..offset + size);
            }
        }
    }
}
