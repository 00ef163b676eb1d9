//! Which file holds each extent, and what each *page* of 4 KiB in it must contain.
//!
//! On disk, a checksum covers a whole block. A page's own is worked out when its block is written, or has been loaded and found
//! sound, and is kept only in memory. So it also catches a disk that answers with old bytes, or with another place's.
//!
//! A page that fails its checksum three times is unreadable. If it has only garbage, or rows that are in memory, the
//! scrub replaces its extent.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use crc_fast::crc32_iscsi;
use embank_planted::planted;
use parking_lot::Mutex;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::direct::KeptFile;
use super::{Fetch, Outcome, Purpose};
use crate::{ExtentId, ExtentPlace, Fs, SimFs};

const PAGE_BYTES: u64 = 4096;
/// Neighbouring spans share a read of up to this size.
const MAX_JOINED_BYTES: u64 = 256 << 10;
/// So many reads, or about so many bytes, are given to the device at once.
pub(super) const WAVE_READS: usize = 256;
const WAVE_BYTES: usize = 2 << 20;
/// How often a page is read by itself before it counts as unreadable.
const RETRIES: usize = 2;

/// Reads files, many places at once.
pub trait Device {
    /// Fills each read's buffer as far as it can. It reports no errors, since whatever it brings is checked.
    fn read_pages(&mut self, reads: &mut [PageRead<'_>]);
}

/// Whole pages of a file, into memory that is aligned like them. The file may end before they do.
pub struct PageRead<'a> {
    pub(super) file: &'a ExtentFile,
    pub(super) offset: u64,
    /// Where they go.
    pub buffer: &'a mut [u8],
}

pub(super) struct ExtentFile {
    pub name: String,
    /// It is closed when the extent goes.
    pub kept: OnceLock<KeptFile>,
}

/// What was asked of a device.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadCounts {
    /// How many reads.
    pub reads: u64,
    /// Their size.
    pub bytes: u64,
}

/// A [`crate::Disk`] keeps it up to date, and clones read through it from other threads.
#[derive(Clone, Default)]
pub struct ExtentDirectory(Arc<Mutex<BTreeMap<ExtentId, Blocks>>>);

/// By their offsets.
type Blocks = BTreeMap<u64, Arc<Block>>;

struct Block {
    file: Arc<ExtentFile>,
    range: Range<u64>,
    /// Of its part of each page.
    checksums: Box<[u32]>,
}

/// A span that has to come from the disk.
struct Wanted {
    place: ExtentPlace,
    bytes: usize,
    block: Arc<Block>,
    /// Its fetch, and where it goes in the outcome.
    to: (usize, usize),
}

#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; PAGE_BYTES as usize]);

thread_local! {
    static PAGES: std::cell::RefCell<Vec<Page>> = const { std::cell::RefCell::new(Vec::new()) };
}

impl ExtentDirectory {
    /// Carries out those of the `fetches` that have this `purpose`, all together.
    pub fn fetch(&self, fetches: &[Fetch], purpose: Purpose, device: &mut impl Device) -> ReadCounts {
        let fetches = Vec::from_iter(fetches.iter().filter(|fetch| fetch.purpose() == purpose));
        let mut outcomes = Vec::from_iter(fetches.iter().map(|fetch| fetch.begin()));
        let wanted = self.look_up(&fetches, &mut outcomes);
        let (mut rest, mut counts) = (&wanted[..], ReadCounts::default());
        while !rest.is_empty() {
            let (mut wave, mut bytes) = (Vec::new(), 0);
            while !rest.is_empty() && wave.len() < WAVE_READS && bytes < WAVE_BYTES {
                let (joined, pages) = take_neighbours(&mut rest);
                bytes += (pages.end - pages.start) as usize;
                wave.push((joined, pages));
            }
            PAGES.with_borrow_mut(|pages| {
                pages.resize(pages.len().max(bytes / size_of::<Page>()), Page::new_zeroed());
                read_wave(&wave, pages.as_mut_bytes(), device, &mut outcomes);
            });
            (counts.reads, counts.bytes) = (counts.reads + wave.len() as u64, counts.bytes + bytes as u64);
        }
        fetches.iter().zip(outcomes).for_each(|(fetch, outcome)| fetch.finish(outcome));
        counts
    }

    /// Notes that the file `name` has this `block` at `place`. That replaces any other file of its extent.
    pub(crate) fn add(&self, name: String, place: ExtentPlace, block: &[u8]) {
        let range = place.offset()..place.offset() + block.len() as u64;
        let checksums =
            pieces_of(range.clone()).map(|piece| crc32_iscsi(&block[within(&piece, range.start)]));
        let (checksums, extents) = (checksums.collect(), &mut *self.0.lock());
        let blocks = extents.entry(place.extent()).or_default();
        let file = blocks.values().next().map(|block| block.file.clone()).filter(|file| file.name == name);
        let file = file.unwrap_or_else(|| {
            blocks.clear();
            Arc::new(ExtentFile { name, kept: OnceLock::new() })
        });
        blocks.insert(range.start, Arc::new(Block { file, range, checksums }));
    }

    /// Forgets the files whose names are not to be kept.
    pub(crate) fn retain(&self, keep: impl Fn(&str) -> bool) {
        self.0.lock().retain(|_, blocks| blocks.values().next().is_some_and(|block| keep(&block.file.name)));
    }

    /// In the order in which they lie. A span that is in no block is unreadable.
    fn look_up(&self, fetches: &[&Fetch], outcomes: &mut [Outcome]) -> Vec<Wanted> {
        let (extents, mut wanted) = (self.0.lock(), Vec::new());
        for (number, fetch) in fetches.iter().enumerate() {
            for part in fetch.0.parts.iter().filter(|part| part.known.is_none()) {
                let (place, bytes) = (part.span.place, part.span.bytes);
                let block =
                    extents.get(&place.extent()).and_then(|it| it.range(..=place.offset()).next_back());
                match block.filter(|(_, block)| place.offset() + bytes as u64 <= block.range.end) {
                    Some((_, block)) => {
                        wanted.push(Wanted { place, bytes, block: block.clone(), to: (number, part.start) })
                    }
                    None => outcomes[number].unreadable.push(part.start..part.start + bytes),
                }
            }
        }
        drop(extents);
        wanted.sort_unstable_by_key(|it| it.place);
        wanted
    }
}

impl Wanted {
    fn range(&self) -> Range<u64> {
        self.place.offset()..self.place.offset() + self.bytes as u64
    }
}

/// The first spans of the `rest` that one read can bring, and the pages that it reads.
fn take_neighbours<'a>(rest: &mut &'a [Wanted]) -> (&'a [Wanted], Range<u64>) {
    let (first, mut pages) = (&rest[0], pages_around(rest[0].range()));
    let joined = rest[1..].iter().take_while(|next| {
        let more = pages_around(next.range());
        let is_joined = Arc::ptr_eq(&first.block, &next.block)
            && more.start <= pages.end
            && more.end - pages.start <= MAX_JOINED_BYTES;
        pages.end = if is_joined { pages.end.max(more.end) } else { pages.end };
        is_joined
    });
    let count = 1 + joined.count();
    (rest.split_off(..count).expect("they were just counted"), pages)
}

fn read_wave(
    wave: &[(&[Wanted], Range<u64>)],
    mut memory: &mut [u8],
    device: &mut impl Device,
    outcomes: &mut [Outcome],
) {
    let mut reads = Vec::from_iter(wave.iter().map(|(joined, pages)| PageRead {
        file: &joined[0].block.file,
        offset: pages.start,
        buffer: memory.split_off_mut(..(pages.end - pages.start) as usize).expect("there is room for all"),
    }));
    device.read_pages(&mut reads);
    for (PageRead { file, buffer, .. }, (joined, pages)) in reads.into_iter().zip(wave) {
        let block = &joined[0].block;
        for piece in pieces_of(overlap(pages, &block.range)) {
            let checksum =
                block.checksums[(piece.start / PAGE_BYTES - block.range.start / PAGE_BYTES) as usize];
            let page = pages_around(piece.clone());
            let is_sound = (0..=RETRIES).any(|retry| {
                if retry > 0 {
                    let buffer = &mut buffer[within(&page, pages.start)];
                    device.read_pages(&mut [PageRead { file, offset: page.start, buffer }]);
                }
                planted!(Bug::TrustsWhatIsRead, return true);
                crc32_iscsi(&buffer[within(&piece, pages.start)]) == checksum
            });
            for wanted in joined.iter().take_while(|_| !is_sound) {
                let (lost, (fetch, start)) = (overlap(&piece, &wanted.range()), wanted.to);
                if !lost.is_empty() {
                    let lost = within(&lost, wanted.place.offset());
                    outcomes[fetch].unreadable.push(start + lost.start..start + lost.end);
                }
            }
        }
        for wanted @ &Wanted { bytes, to: (fetch, start), .. } in *joined {
            let rows = &buffer[within(&wanted.range(), pages.start)];
            outcomes[fetch].words.as_mut_bytes()[start..start + bytes].copy_from_slice(rows);
        }
    }
}

/// The parts of a `range` of a file that lie in one page each.
fn pieces_of(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = pages_around(range.clone()).step_by(PAGE_BYTES as usize);
    starts.map(move |start| overlap(&(start..start + PAGE_BYTES), &range))
}

fn pages_around(range: Range<u64>) -> Range<u64> {
    range.start / PAGE_BYTES * PAGE_BYTES..range.end.next_multiple_of(PAGE_BYTES)
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// Where a `range` of a file lies in a buffer that begins at the file's offset `start`.
fn within(range: &Range<u64>, start: u64) -> Range<usize> {
    (range.start - start) as usize..(range.end - start) as usize
}

impl Device for SimFs {
    fn read_pages(&mut self, reads: &mut [PageRead<'_>]) {
        for PageRead { file, offset, buffer } in reads {
            let bytes = self.read(&file.name, *offset, buffer.len()).unwrap_or_default();
            buffer.fill(0);
            buffer[..bytes.len()].copy_from_slice(&bytes);
        }
    }
}
