//! Chunks of zeroed memory, made ready on other threads and on whichever pages are worth their price.
//!
//! Huge pages make rows quicker to reach, and usually cost less to get, too. But where a virtual machine hands
//! its free huge pages back to its host, or the kernel must compact memory to make one, each takes up to 20 ms:
//! fifteen times as long as the same memory in small pages. So both kinds are timed as they are used.

use std::collections::VecDeque;
use std::mem::ManuallyDrop;
use std::ops::{Deref, DerefMut};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;

use memmap2::{MmapMut, MmapOptions};
use rustix::time::{ClockId, clock_gettime};

/// Two huge pages, and room for several of the widest slots.
pub(super) const CHUNK_BYTES: usize = 4 << 20;
pub(super) const SMALL_PAGE_BYTES: usize = 4096;
/// On any system.
const LARGEST_SMALL_PAGE_BYTES: usize = 64 << 10;

/// The most chunks that are made ready before they are needed.
const MAX_CHUNKS_AHEAD: usize = 4;

/// Huge pages are used unless they cost over this many times as much as small ones.
const HUGE_PAGES_WORTH: u64 = 2;
/// While they do, one chunk in this many tries them again.
const RETRY_EVERY: u64 = 32;

/// The processor time, in nanoseconds, that a chunk of each kind has lately taken. The machine's state is the
/// same for all slabs. Small pages start at what they cost on an ordinary one.
static HUGE_COST: AtomicU64 = AtomicU64::new(0);
static SMALL_COST: AtomicU64 = AtomicU64::new(2_000_000);
static CHUNKS_MADE: AtomicU64 = AtomicU64::new(0);

/// The mappings of dropped chunks, which hold no memory. Unmapping one would split the kernel's merged mapping in two,
/// and a process may have only some 65,000. There are never more here than were once in use together.
static UNUSED: Mutex<Vec<MmapMut>> = Mutex::new(Vec::new());

/// [`CHUNK_BYTES`] of memory, which start as zeroes.
pub(super) struct Chunk(ManuallyDrop<MmapMut>);

impl Deref for Chunk {
    type Target = MmapMut;

    #[inline(always)]
    fn deref(&self) -> &MmapMut {
        &self.0
    }
}

impl DerefMut for Chunk {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut MmapMut {
        &mut self.0
    }
}

impl Drop for Chunk {
    #[allow(unsafe_code, reason = "an `Option` would be checked at each access to a row")]
    fn drop(&mut self) {
        // SAFETY: the field is not used again.
        let mut mapping = unsafe { ManuallyDrop::take(&mut self.0) };
        if give_back_pages(&mut mapping, 0)
            && let Ok(mut unused) = UNUSED.lock()
        {
            unused.push(mapping);
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Pages {
    Small,
    Huge,
}

/// Where one slab gets its chunks.
#[derive(Default)]
pub(super) struct ChunkAllocator {
    ahead: VecDeque<JoinHandle<Chunk>>,
    is_last_touched: bool,
    /// It makes no chunk ready ahead.
    is_frugal: bool,
}

impl ChunkAllocator {
    /// The next chunk of a slab whose `chunks` are full.
    ///
    /// Those that are made ready ahead add at most a quarter to the slab. So a small table pays only for the
    /// pages that it uses, and a hundred small tables take no more than one large one.
    pub fn next(&mut self, chunks: &[Chunk]) -> Chunk {
        if let Some(full) = chunks.last() {
            move_to_huge_pages(full, !self.is_last_touched && choose() == Pages::Huge);
        }
        // The lead grows while chunks are needed before they are ready, and shrinks back to one otherwise.
        let is_late = self.ahead.front().is_some_and(|next| !next.is_finished());
        let lead = if is_late { self.ahead.len() + 2 } else { self.ahead.len().saturating_sub(1) };
        let next = self.ahead.pop_front();
        for _ in self.ahead.len()..lead.clamp(1, MAX_CHUNKS_AHEAD).min(if self.is_frugal {
            0
        } else {
            chunks.len() / 4
        }) {
            // Mapped here, one after the other, so that the kernel can merge the mappings.
            let pages = choose();
            let chunk = map(pages);
            self.ahead.extend(
                std::thread::Builder::new().name("touch-pages".into()).spawn(move || touch(chunk, pages)),
            );
        }
        self.is_last_touched = next.is_some();
        next.and_then(|next| next.join().ok()).unwrap_or_else(|| map(Pages::Small))
    }

    /// Gives back the chunks that are ready, and all but the first `used_bytes` of the `last`. From now on it takes only the
    /// pages that are needed.
    pub fn give_back_spare(&mut self, last: Option<&mut Chunk>, used_bytes: usize) {
        *self = Self { is_frugal: true, ..Self::default() };
        last.map(|last| give_back_pages(last, used_bytes.next_multiple_of(LARGEST_SMALL_PAGE_BYTES)));
    }

    /// The memory that holds no slots yet but is taken already, if the last chunk has `unused_bytes`.
    pub fn spare_bytes(&self, unused_bytes: usize) -> usize {
        self.ahead.len() * CHUNK_BYTES + if self.is_last_touched { unused_bytes } else { 0 }
    }
}

fn choose() -> Pages {
    let is_too_slow = HUGE_COST.load(Relaxed) > HUGE_PAGES_WORTH * SMALL_COST.load(Relaxed);
    if is_too_slow && !CHUNKS_MADE.fetch_add(1, Relaxed).is_multiple_of(RETRY_EVERY) {
        Pages::Small
    } else {
        Pages::Huge
    }
}

fn map(_pages: Pages) -> Chunk {
    let unused = UNUSED.lock().ok().and_then(|mut unused| unused.pop());
    // Linux aligns a mapping to huge pages if its length is a multiple of them.
    let chunk = unused.unwrap_or_else(|| {
        MmapOptions::new().len(CHUNK_BYTES).no_reserve_swap().map_anon().expect("out of address space")
    });
    // Either kind of page works, so the advice may fail.
    #[cfg(target_os = "linux")]
    let _ = chunk.advise(if _pages == Pages::Huge {
        memmap2::Advice::HugePage
    } else {
        memmap2::Advice::NoHugePage
    });
    Chunk(ManuallyDrop::new(chunk))
}

/// Frees a mapping's memory from a page's `start` on, and returns whether that now reads as zeroes.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "this advice changes the mapping's bytes")]
fn give_back_pages(mapping: &mut MmapMut, start: usize) -> bool {
    let _ = mapping.advise(memmap2::Advice::NoHugePage);
    // SAFETY: the mapping is private and anonymous, and nothing else borrows it.
    unsafe { mapping.unchecked_advise_range(memmap2::UncheckedAdvice::DontNeed, start, CHUNK_BYTES - start) }
        .is_ok()
}

#[cfg(not(target_os = "linux"))]
fn give_back_pages(_mapping: &mut MmapMut, _start: usize) -> bool {
    false
}

/// Lets the kernel move a full chunk to huge pages at its leisure, or has it do so `at_once`, on another thread.
///
/// A slab starts on small pages, and its first slots are its hottest: the whole index, and the most common rows.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper has this advice")]
fn move_to_huge_pages(chunk: &MmapMut, at_once: bool) {
    const MADV_COLLAPSE: libc::c_int = 25;
    let _ = chunk.advise(memmap2::Advice::HugePage);
    if at_once {
        let start = chunk.as_ptr().addr();
        // SAFETY: this advice changes no byte of any mapping, so it does no harm even if the chunk has been freed.
        let collapse = move || unsafe { libc::madvise(start as *mut _, CHUNK_BYTES, MADV_COLLAPSE) } == 0;
        let timed = move || collapse().then(|| note_cost(Pages::Huge));
        let _ = std::thread::Builder::new().name("touch-pages".into()).spawn(timed);
    }
}

#[cfg(not(target_os = "linux"))]
fn move_to_huge_pages(_chunk: &MmapMut, _at_once: bool) {}

fn touch(mut chunk: Chunk, pages: Pages) -> Chunk {
    chunk.iter_mut().step_by(SMALL_PAGE_BYTES).for_each(|byte| *std::hint::black_box(byte) = 0);
    note_cost(pages);
    chunk
}

/// For a new thread, all of whose time is the cost of one chunk of these `pages`.
fn note_cost(pages: Pages) {
    let spent = clock_gettime(ClockId::ThreadCPUTime);
    let cost = if pages == Pages::Huge { &HUGE_COST } else { &SMALL_COST };
    cost.store(
        (3 * cost.load(Relaxed) + spent.tv_sec as u64 * 1_000_000_000 + spent.tv_nsec as u64) / 4,
        Relaxed,
    );
}
