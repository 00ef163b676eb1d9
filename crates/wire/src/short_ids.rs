//! Short names for the ids that a connection has carried lately.
//!
//! Beside a compact row, its eight-byte id is large, and it travels in the read and again in the push.
//! So both ends of a host's connection keep the last ids in a ring of fixed size, and an id that is there is named by its place.
//! A push lists its rows in about the order in which they were read, and then a name takes two bits.
//!
//! A connection delivers everything in order or breaks, so the two rings never differ. A new one starts with
//! empty rings, and what is sent again on it has its ids in full. Nothing beyond the connection sees a short name.
//!
//! ```text
//! log2 of the ring's size x 8, plus the bytes of the largest id less one | number of ids | two bits for each | their bytes
//! ```

use std::hint::select_unpredictable;

use embank_rows::{RowId, prefetch_at};

use crate::columns::{self, MAX_ROWS_BYTES, ensure};
use crate::malformed::Malformed;

/// The id is at the cursor, which moves past it.
const NEXT: u8 = 0;
/// It is so many places after the cursor as one byte says, or else at the place that follows [`JUMP`]. The cursor moves past it.
const AHEAD: u8 = 1;
/// Its place follows, and the cursor stays.
const ELSEWHERE: u8 = 2;
/// It follows in full.
const NEW: u8 = 3;
const JUMP: u8 = u8::MAX;
const NOWHERE: u32 = u32::MAX;

/// An id that was sent twice is in the ring twice. The index knows only the later place, so these are searched first.
const NEARBY: usize = 8;
/// The same while a column is in order. A first part or a peek has only some of a read's rows.
const SKIPPED: usize = 64;

/// How many ids ahead the sender asks memory for what it will need.
const LOOK_AHEAD: usize = 16;

const DAMAGED: Malformed = Malformed::Content("short names of ids that are cut short or too many");

/// How many ids a ring holds: a power of two. Its sender needs 12 bytes for each, and its receiver 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RingSize {
    log2: u8,
}

impl RingSize {
    /// Several steps of the largest batches. More would only miss the processor's caches.
    const MAX_IDS: usize = 1 << 19;

    /// The largest that holds at most so many `ids`, but at least one.
    pub const fn at_most(ids: usize) -> Self {
        Self { log2: (if ids < Self::MAX_IDS { ids | 1 } else { Self::MAX_IDS }).ilog2() as u8 }
    }

    /// How many ids it holds.
    pub fn ids(self) -> usize {
        1 << self.log2
    }

    fn place_bytes(self) -> usize {
        usize::from(self.log2).div_ceil(8)
    }
}

/// What both ends keep. It starts full of zeros.
#[derive(Default)]
struct Ring {
    ids: Vec<u64>,
    /// The place of the oldest id.
    oldest: usize,
}

impl Ring {
    #[inline]
    fn wrap(&self, place: usize) -> usize {
        place & (self.ids.len() - 1)
    }

    #[inline]
    fn get(&self, place: usize) -> u64 {
        self.ids[self.wrap(place)]
    }

    #[inline]
    fn prefetch(&self, place: usize) {
        prefetch_at(std::ptr::from_ref(&self.ids[self.wrap(place)]).cast(), 1);
    }

    /// Returns the id's place.
    #[inline]
    fn add(&mut self, id: u64) -> usize {
        let place = self.oldest;
        (self.ids[place], self.oldest) = (id, self.wrap(place + 1));
        place
    }

    /// How far after `place` the `id` is, if that is less than `reach`.
    #[inline]
    fn distance_to(&self, id: u64, place: usize, reach: usize) -> Option<usize> {
        (0..reach).find(|distance| self.get(place + distance) == id)
    }
}

/// Whether a column's ids enter the ring. Both ends must say the same.
#[derive(Clone, Copy, PartialEq)]
pub enum Remember {
    /// They may be named later.
    Yes,
    /// They are there already, or will not come again soon.
    No,
}

/// The sending end.
pub struct IdShortener {
    size: RingSize,
    ring: Ring,
    /// By the low bits of an id's hash, the last one that had them: the rest of its hash, and in those bits its place.
    index: Vec<u32>,
    /// Room for the place of each id of a column.
    found: Vec<u32>,
}

impl IdShortener {
    /// For a new connection.
    pub fn new(size: RingSize) -> Self {
        Self {
            size,
            ring: Ring { ids: vec![0; size.ids()], oldest: 0 },
            index: vec![0; size.ids()],
            found: Vec::new(),
        }
    }

    /// The short form of a `column` of ids, which are eight bytes each.
    pub fn shorten(&mut self, column: &[u8], remember: Remember) -> Vec<u8> {
        let mut short = Vec::new();
        let mut names = Names::new(self.size, column, &mut short);
        match remember {
            Remember::Yes => self.name_and_remember(column, &mut names),
            Remember::No => self.name_in_order(column.as_chunks().0, &mut names),
        }
        names.bytes.truncate(names.len);
        short
    }

    /// For ids that are scattered over the ring, or new. No loop here branches on which, so their cache misses overlap.
    fn name_and_remember(&mut self, column: &[u8], names: &mut Names<'_>) {
        let mut found = std::mem::take(&mut self.found);
        found.extend(columns::ids(column).map(|id| self.probable_place(id.0) as u32));
        for (place, id) in found.iter_mut().zip(columns::ids(column)) {
            *place = select_unpredictable(self.ring.get(*place as usize) == id.0, *place, NOWHERE);
        }
        for (place, RowId(id)) in found.drain(..).zip(columns::ids(column)) {
            let (named, new) =
                ((ELSEWHERE, place.into(), self.size.place_bytes()), (NEW, id, names.id_bytes));
            let (kind, number, bytes) = select_unpredictable(place != NOWHERE, named, new);
            names.add(kind, number, bytes);
            let (slot, rest) = self.hash(id);
            self.index[slot] = rest | self.ring.add(id) as u32;
        }
        found.shrink_to(self.size.ids());
        self.found = found;
    }

    /// For ids that are mostly in the order in which they entered the ring.
    fn name_in_order(&self, ids: &[[u8; 8]], names: &mut Names<'_>) {
        let (place_bytes, mut cursor, mut looks_ahead_until) = (self.size.place_bytes(), 0, 0);
        for (i, id) in ids.iter().copied().map(u64::from_le_bytes).enumerate() {
            // Rows that were held for some steps are out of order, and each takes two cache misses to find.
            if let Some(&later) = ids.get(i + 2 * LOOK_AHEAD).filter(|_| i < looks_ahead_until) {
                prefetch_at(
                    std::ptr::from_ref(&self.index[self.hash(u64::from_le_bytes(later)).0]).cast(),
                    1,
                );
                self.ring.prefetch(self.probable_place(u64::from_le_bytes(ids[i + LOOK_AHEAD])));
            }
            let reach = if i < looks_ahead_until { NEARBY } else { SKIPPED };
            let place = match self.ring.distance_to(id, cursor, reach) {
                Some(distance) => cursor + distance,
                None => self.probable_place(id),
            };
            let distance = self.ring.wrap(place.wrapping_sub(cursor));
            if self.ring.get(place) != id {
                names.add(NEW, id, names.id_bytes);
                looks_ahead_until = i + LOOK_AHEAD;
            } else if distance < JUMP.into() {
                names.add(if distance == 0 { NEXT } else { AHEAD }, distance as u64, distance.min(1));
                cursor = place + 1;
            } else if ids.get(i + 1).is_some_and(|&next| {
                self.ring.distance_to(u64::from_le_bytes(next), place + 1, reach).is_some()
            }) {
                names.add(AHEAD, (place as u64) << 8 | u64::from(JUMP), 1 + place_bytes);
                cursor = place + 1;
            } else {
                names.add(ELSEWHERE, place as u64, place_bytes);
                looks_ahead_until = i + LOOK_AHEAD;
            }
        }
    }

    /// Most ids that are not in the ring are told by their hash. They get place 0, which costs no cache miss to check.
    #[inline]
    fn probable_place(&self, id: u64) -> usize {
        let (slot, rest) = self.hash(id);
        let place = (self.index[slot] ^ rest) as usize;
        select_unpredictable(place < self.index.len(), place, 0)
    }

    /// The id's slot in the index, and the rest of its hash.
    #[inline]
    fn hash(&self, id: u64) -> (usize, u32) {
        let hash = ((id ^ id >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        let slot = self.ring.wrap(hash as usize);
        (slot, hash ^ slot as u32)
    }
}

/// The short form of a column, while it is written.
struct Names<'a> {
    /// It has room for every id in full, and a word to spare.
    bytes: &'a mut Vec<u8>,
    id_bytes: usize,
    /// In units of two bits.
    next_kind: usize,
    len: usize,
}

impl<'a> Names<'a> {
    fn new(ring: RingSize, column: &[u8], bytes: &'a mut Vec<u8>) -> Self {
        let (ids, count) = (columns::ids(column), column.len() / 8);
        let id_bytes = ids.fold(1, |all, id| all | id.0).ilog2() as usize / 8 + 1;
        bytes.reserve(9 * count + 24);
        bytes.push(ring.log2 << 3 | (id_bytes - 1) as u8);
        columns::put(bytes, count as u64);
        let (next_kind, len) = (4 * bytes.len(), bytes.len() + count.div_ceil(4));
        bytes.resize(len + 8 * (count + 1), 0);
        Self { bytes, id_bytes, next_kind, len }
    }

    /// Adds a name of this `kind`, with the low `bytes` of a `number`.
    #[inline]
    fn add(&mut self, kind: u8, number: u64, bytes: usize) {
        self.bytes[self.next_kind / 4] |= kind << (2 * (self.next_kind % 4));
        self.bytes[self.len..][..8].copy_from_slice(&number.to_le_bytes());
        (self.next_kind, self.len) = (self.next_kind + 1, self.len + bytes);
    }
}

/// The receiving end. Its ring is made when the first short names come, in the size that they give.
pub struct IdExpander {
    largest: RingSize,
    ring: Ring,
}

impl IdExpander {
    /// For a new connection, whose sender may use a ring up to the `largest`.
    pub fn new(largest: RingSize) -> Self {
        Self { largest, ring: Ring::default() }
    }

    /// Appends to `column` the ids that [`IdShortener::shorten`] was given. After an error the connection must end.
    pub fn expand(
        &mut self,
        mut short: &[u8],
        remember: Remember,
        column: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let &header = short.split_off_first().ok_or(DAMAGED)?;
        let (size, id_bytes) = (RingSize { log2: header >> 3 }, usize::from(header & 7) + 1);
        if self.ring.ids.is_empty() && size <= self.largest {
            self.ring.ids = vec![0; size.ids()];
        }
        ensure(self.ring.ids.len() == size.ids(), "short names from a ring of the wrong size")?;
        let count =
            columns::take(&mut short).filter(|&count| count <= MAX_ROWS_BYTES as u64 / 8).ok_or(DAMAGED)?;
        let kinds = short.split_off(..(count as usize).div_ceil(4)).ok_or(DAMAGED)?;
        let (start, place_bytes, mut cursor) = (column.len(), size.place_bytes(), 0);
        column.resize(start + 8 * count as usize, 0);

        let ids = column[start..].as_chunks_mut().0;
        let kind = |i: usize| kinds[i / 4] >> (2 * (i % 4)) & 3;
        // First each new id or place, and then the ids at those places, so that their cache misses overlap. A name's
        // kind cannot be predicted, so only a jump takes a branch.
        let widths = [0, 1, place_bytes, id_bytes].map(Width::of);
        for (i, bytes) in ids.iter_mut().enumerate() {
            let kind = kind(i);
            let mut number = take(&mut short, widths[usize::from(kind)])?;
            if number << 2 | u64::from(kind) == u64::from(JUMP) << 2 | u64::from(AHEAD) {
                (cursor, number) = (take(&mut short, widths[usize::from(ELSEWHERE)])?, 0);
            }
            let is_from_cursor = kind <= AHEAD;
            number += select_unpredictable(is_from_cursor, cursor, 0);
            cursor = select_unpredictable(is_from_cursor, number.wrapping_add(1), cursor);
            self.ring.prefetch(select_unpredictable(kind == NEW, 0, number as usize));
            *bytes = number.to_le_bytes();
        }
        for (i, bytes) in ids.iter_mut().enumerate() {
            let (number, is_new) = (u64::from_le_bytes(*bytes), kind(i) == NEW);
            let named = self.ring.get(select_unpredictable(is_new, 0, number as usize));
            *bytes = select_unpredictable(is_new, number, named).to_le_bytes();
        }
        if remember == Remember::Yes {
            ids.iter().for_each(|&id| _ = self.ring.add(u64::from_le_bytes(id)));
        }
        if short.is_empty() { Ok(()) } else { Err(DAMAGED) }
    }
}

/// The size of a number.
#[derive(Clone, Copy)]
struct Width {
    bytes: usize,
    mask: u64,
}

impl Width {
    fn of(bytes: usize) -> Self {
        Self { bytes, mask: ((1u128 << (8 * bytes)) - 1) as u64 }
    }
}

#[inline(always)]
fn take(short: &mut &[u8], Width { bytes, mask }: Width) -> Result<u64, Malformed> {
    let word = short.first_chunk().map(|&word| u64::from_le_bytes(word) & mask);
    let taken = short.split_off(..bytes).ok_or(DAMAGED)?;
    Ok(word.unwrap_or_else(|| taken.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte))))
}

#[cfg(test)]
mod tests {
    use embank_rows::mix;
    use proptest::prelude::*;

    use super::*;

    struct Connection(IdShortener, IdExpander);

    impl Connection {
        fn new(ids: usize) -> Self {
            Self(IdShortener::new(RingSize::at_most(ids)), IdExpander::new(RingSize::at_most(usize::MAX)))
        }

        /// Returns the bytes that an id took.
        fn send(&mut self, ids: impl IntoIterator<Item = u64>, remember: Remember) -> f32 {
            let (column, mut found): (Vec<_>, _) =
                (ids.into_iter().flat_map(u64::to_le_bytes).collect(), Vec::new());
            let short = self.0.shorten(&column, remember);
            self.1.expand(&short, remember, &mut found).unwrap();
            assert_eq!(found, column);
            8.0 * short.len() as f32 / column.len() as f32
        }
    }

    #[test]
    fn a_push_names_the_rows_of_an_earlier_read_in_two_bits_each() {
        let mut connection = Connection::new(1 << 16);
        assert!(connection.send((0..1000).map(mix), Remember::Yes) < 8.26);
        // The next read asks for every tenth of them again.
        connection.send((0..1000).map(|i| mix(if i % 10 == 9 { i } else { 1000 + i })), Remember::Yes);
        assert!(connection.send((0..1000).map(mix), Remember::No) < 0.27);
        assert!(connection.send((0..1000).step_by(3).map(mix), Remember::No) < 1.3);
        assert!(connection.send((0..1000).rev().map(mix), Remember::No) < 2.5);
    }

    #[test]
    fn small_ids_take_few_bytes_and_forgotten_ones_come_in_full() {
        let mut connection = Connection::new(1000);
        assert!(connection.send((0..512).map(|i| mix(i) >> 40), Remember::Yes) < 3.26);
        connection.send((0..1024).map(mix), Remember::Yes);
        assert!(connection.send((0..512).map(mix), Remember::No) > 8.0);
    }

    #[test]
    fn a_sender_cannot_make_the_receiver_take_more_memory_than_it_offered() {
        let short = |ids| IdShortener::new(RingSize::at_most(ids)).shorten(&[0; 8], Remember::Yes);
        let mut expander = IdExpander::new(RingSize::at_most(100));
        let mut expand = |short: &[u8]| expander.expand(short, Remember::Yes, &mut Vec::new()).is_ok();
        assert_eq!([128, 32, 64].map(|ids| expand(&short(ids))), [false, true, false]);
        assert!(!expand(
            &IdShortener::new(RingSize::at_most(32)).shorten(&vec![0; MAX_ROWS_BYTES + 8], Remember::No)
        ));
    }

    proptest! {
        #[test]
        fn ids_come_back_through_a_ring_of_any_size(
            ring in 0..2000usize,
            columns in prop::collection::vec(
                (prop::collection::vec((0..600u64, 1..20u64, 1..4usize), 0..20), 0..64u32, any::<bool>()), 1..12,
            ),
        ) {
            let mut connection = Connection::new(ring);
            for (runs, shift, is_remembered) in columns {
                let ids = runs.into_iter().flat_map(|(first, count, step)| (first..first + count).step_by(step));
                let shift = if shift < 40 { 0 } else { shift };
                connection.send(ids.map(|id| mix(id) >> shift), if is_remembered { Remember::Yes } else { Remember::No });
            }
        }

        #[test]
        fn any_bytes_are_refused_or_expanded(header in 0..100u8, count in 0..20u8, rest: Vec<u8>) {
            let short = [&[header, count], &rest[..]].concat();
            let _ = IdExpander::new(RingSize::at_most(1 << 10)).expand(&short, Remember::Yes, &mut Vec::new());
        }
    }
}
