//! The columns that rows travel in: ids of eight bytes, and counts of as few as they need.

use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use embank_rows::RowId;
use serde::de::{Deserialize, Deserializer, Error, SeqAccess, Visitor};
use smallvec::SmallVec;

use crate::malformed::Malformed;

/// The most bytes of rows in one push or one answer to a read. Workers split what is larger.
pub const MAX_ROWS_BYTES: usize = 16 << 20;
/// The largest frame that a server takes from a worker: that many bytes of rows, and their envelopes.
pub const MAX_REQUEST_FRAME_BYTES: usize = MAX_ROWS_BYTES + (1 << 20);
/// The most tables that one request may name, repeats included.
pub const MAX_TABLES_NAMED: usize = 1 << 15;

/// Reads a request's list of tables. An empty item takes two bytes in a frame and a hundred times that in memory.
pub(crate) fn short_list<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    small_list(from).map(SmallVec::into_vec)
}

/// The same for a list that mostly has one item.
pub(crate) fn small_list<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<SmallVec<[T; 1]>, D::Error> {
    struct ShortList<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for ShortList<T> {
        type Value = SmallVec<[T; 1]>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "at most {MAX_TABLES_NAMED} tables")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
            let mut list = SmallVec::new();
            while let Some(item) = items.next_element()? {
                if list.len() == MAX_TABLES_NAMED {
                    return Err(A::Error::invalid_length(list.len() + 1, &self));
                }
                // A list that is not tiny mostly has hundreds.
                if list.len() == 4 {
                    list.reserve(252);
                }
                list.push(item);
            }
            Ok(list)
        }
    }

    from.deserialize_seq(ShortList(PhantomData))
}

#[inline]
pub(crate) fn put(column: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        column.push(number as u8 | 0x80);
        number >>= 7;
    }
    column.push(number as u8);
}

#[inline]
pub(crate) fn take(column: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *column.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[inline]
pub(crate) fn ids(column: &[u8]) -> impl ExactSizeIterator<Item = RowId> + Clone + '_ {
    column.as_chunks().0.iter().map(|&id| RowId(u64::from_le_bytes(id)))
}

pub(crate) fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed::Content(otherwise)) }
}

/// Appends a column after its length.
pub(crate) fn put_column(out: &mut Vec<u8>, column: &[u8]) {
    put(out, column.len() as u64);
    out.extend_from_slice(column);
}

#[inline]
pub(crate) fn take_column<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take(bytes)?.try_into().ok()?;
    bytes.split_off(..length)
}

/// Takes a count of rows from `bytes`, and so many from the `ids`.
#[inline]
pub(crate) fn take_ids<'a>(bytes: &mut &[u8], ids: &mut &'a [u8]) -> Option<&'a [u8]> {
    ids.split_off(..u32::try_from(take(bytes)?).ok()? as usize * size_of::<RowId>())
}

/// Moves what two buffers hold into one new allocation, and leaves them for the next message.
pub(crate) fn freeze(ids: &mut Vec<u8>, rest: &mut Vec<u8>) -> (Bytes, Bytes) {
    let mut both = Bytes::from([&ids[..], &rest[..]].concat());
    let frozen = (both.split_to(ids.len()), both);
    recycle(ids);
    recycle(rest);
    frozen
}

/// Empties a builder's buffer, and gives back what one huge message has stretched it by.
pub(crate) fn recycle(buffer: &mut Vec<u8>) {
    const KEPT_BYTES: usize = 1 << 20;
    buffer.clear();
    buffer.shrink_to(KEPT_BYTES);
}
