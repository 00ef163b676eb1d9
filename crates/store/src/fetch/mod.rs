//! Reading cold rows back from their extents, apart from the disk's other work and in any order.
//!
//! A shard asks through its [`ExtentReads`], and its driver has each [`Fetch`] carried out by the [`ExtentDirectory`]. Nothing
//! keeps an extent in place meanwhile. It goes only once its rows have moved, and whoever asked then ignores the outcome.

mod direct;
mod directory;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use embank_planted::planted;
use parking_lot::Mutex;
use zerocopy::IntoBytes;

pub use self::direct::{DirectReader, SpareFiles};
pub use self::directory::{Device, ExtentDirectory, PageRead, ReadCounts};
use crate::ExtentPlace;

/// Counts the blocks that a shard has loaded or made. No two have the same, though they may have had one place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockNumber(u64);

/// Some rows that lie together in one block.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    /// That block.
    pub block: BlockNumber,
    /// Where they begin.
    pub place: ExtentPlace,
    /// Their size.
    pub bytes: usize,
}

/// What rows are read for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A request or an entry names them, and they return to memory.
    Use,
    /// A walk has come to them.
    Walk,
}

/// Spans that are to be read. A clone sees the outcome too.
#[derive(Clone, Debug)]
pub struct Fetch(Arc<Request>);

#[derive(Debug)]
struct Request {
    purpose: Purpose,
    parts: Vec<Part>,
    outcome: OnceLock<Outcome>,
}

#[derive(Debug)]
struct Part {
    span: Span,
    /// Where it goes in the outcome.
    start: usize,
    /// Its bytes, if its block is still in memory.
    known: Option<Bytes>,
}

#[derive(Debug)]
struct Outcome {
    /// Words, so that the rows are aligned.
    words: Vec<u32>,
    unreadable: Vec<Range<usize>>,
}

impl Fetch {
    /// What it is for.
    pub fn purpose(&self) -> Purpose {
        self.0.purpose
    }

    /// Its spans.
    pub fn spans(&self) -> impl ExactSizeIterator<Item = Span> {
        self.0.parts.iter().map(|part| part.span)
    }

    /// Their size.
    pub fn bytes(&self) -> usize {
        self.0.parts.last().map_or(0, |last| last.start + last.span.bytes)
    }

    /// Whether it has been carried out.
    pub fn is_done(&self) -> bool {
        self.0.outcome.get().is_some()
    }

    /// Whether it has yet to be carried out, and anyone else still has it.
    pub fn is_pending(&self) -> bool {
        !self.is_done() && Arc::strong_count(&self.0) > 1
    }

    /// One `row` of one `span`, unless it could not be read. The fetch must be done.
    pub fn row(&self, span: usize, row: u32, row_bytes: usize) -> Option<&[u8]> {
        let outcome = self.0.outcome.get().expect("it is done");
        let start = self.0.parts[span].start + row as usize * row_bytes;
        let is_sound =
            outcome.unreadable.iter().all(|bad| bad.end <= start || start + row_bytes <= bad.start);
        is_sound.then(|| &outcome.words.as_bytes()[start..start + row_bytes])
    }

    /// The outcome, with only the parts that need no disk.
    fn begin(&self) -> Outcome {
        let mut words = vec![0u32; self.bytes().div_ceil(size_of::<u32>())];
        for Part { start, known, .. } in &self.0.parts {
            let known = known.as_deref().unwrap_or_default();
            words.as_mut_bytes()[*start..][..known.len()].copy_from_slice(known);
        }
        Outcome { words, unreadable: Vec::new() }
    }

    fn finish(&self, outcome: Outcome) {
        self.0.outcome.set(outcome).expect("a fetch is carried out once");
    }
}

/// One shard's reads of its extents. Its tables have clones.
///
/// A block is read from memory until the disk has it. So a row may become cold as soon as it is in a block.
#[derive(Clone, Default)]
pub struct ExtentReads(Arc<Mutex<Reads>>);

#[derive(Default)]
struct Reads {
    /// The latest blocks. The caller bounds those that wait for the disk.
    recent: VecDeque<(ExtentPlace, Bytes)>,
    /// How many came before them.
    earlier: u64,
    keeps_blocks: bool,
    is_inspecting: bool,
    written: u64,
    asked: VecDeque<Fetch>,
    has_unreadable: bool,
    retries: u64,
}

impl ExtentReads {
    /// If it `keeps_blocks`, they all stay in memory for [`Self::inspect`].
    pub fn new(keeps_blocks: bool) -> Self {
        Self(Arc::new(Mutex::new(Reads { keeps_blocks, ..Reads::default() })))
    }

    /// Numbers the next block, which is on its way to `place`.
    pub fn add_block(&self, place: ExtentPlace, block: Bytes) -> BlockNumber {
        let reads = &mut *self.0.lock();
        reads.recent.push_back((place, block));
        BlockNumber(reads.earlier + reads.recent.len() as u64 - 1)
    }

    /// Notes that the disk has so many more of the `blocks`.
    pub fn note_written(&self, blocks: usize) {
        let reads = &mut *self.0.lock();
        reads.written += blocks as u64;
        if !reads.keeps_blocks {
            reads.recent.drain(..blocks);
            reads.earlier = reads.written;
        }
    }

    /// Asks for some spans.
    pub fn ask(&self, purpose: Purpose, spans: Vec<Span>) -> Fetch {
        let (reads, mut end) = (&mut *self.0.lock(), 0);
        let first_known = if reads.is_inspecting { 0 } else { reads.written };
        planted!(Bug::ReadsUnwrittenBlock, let first_known = if reads.is_inspecting { 0 } else { u64::MAX });
        let part = |span: Span| {
            let known = (span.block.0 >= first_known).then(|| {
                let number = span.block.0.checked_sub(reads.earlier).expect("blocks are kept for inspection");
                let (place, block) = &reads.recent[number as usize];
                block.slice((span.place.offset() - place.offset()) as usize..).slice(..span.bytes)
            });
            end += span.bytes;
            Part { span, start: end - span.bytes, known }
        };
        let parts = spans.into_iter().map(part).collect();
        let fetch = Fetch(Arc::new(Request { purpose, parts, outcome: OnceLock::new() }));
        match reads.is_inspecting {
            true => fetch.finish(fetch.begin()),
            false => reads.asked.push_back(fetch.clone()),
        }
        fetch
    }

    /// Whatever `look` asks for is done at once, from the blocks that were kept. It is for tests and simulations.
    pub fn inspect<T>(&self, look: impl FnOnce() -> T) -> T {
        let was_inspecting = std::mem::replace(&mut self.0.lock().is_inspecting, true);
        let seen = look();
        self.0.lock().is_inspecting = was_inspecting;
        seen
    }

    pub(crate) fn is_inspecting(&self) -> bool {
        self.0.lock().is_inspecting
    }

    /// The next fetch for the driver to carry out.
    pub fn poll(&self) -> Option<Fetch> {
        self.0.lock().asked.pop_front()
    }

    /// Whether [`Self::poll`] has one.
    pub fn has_fetch(&self) -> bool {
        !self.0.lock().asked.is_empty()
    }

    /// Notes that a cold row could not be read. Returns [`Self::retries`].
    pub fn note_unreadable(&self) -> u64 {
        let reads = &mut *self.0.lock();
        reads.has_unreadable = true;
        reads.retries
    }

    /// Whether that has happened since the last [`Self::retry`].
    pub fn has_unreadable(&self) -> bool {
        self.0.lock().has_unreadable
    }

    /// Lets those who have met an unreadable row ask for it again.
    pub fn retry(&self) {
        let reads = &mut *self.0.lock();
        (reads.has_unreadable, reads.retries) = (false, reads.retries + 1);
    }

    /// How often that was called.
    pub fn retries(&self) -> u64 {
        self.0.lock().retries
    }
}
