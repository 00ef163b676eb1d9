//! Passes large byte strings into and out of frames as views, instead of as copies.
//!
//! A gradient goes through a worker's frame, a log record and a peer's frame on its way to two rows.
//! Mark the fields that carry it with `#[serde(with = "zero_copy")]`; the bytes on the wire stay the same.
//! Serde passes only slices between a field and its format, so their owner waits in a thread-local.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serializer};

/// A view keeps its whole buffer alive, which is too high a price for saving a short copy.
pub const MIN_SHARED_BYTES: usize = 4 << 10;

thread_local! {
    /// The buffer that is being read or written, and the shortest part of it that is worth a view.
    static OWNER: RefCell<(Bytes, usize)> = const { RefCell::new((Bytes::new(), usize::MAX)) };
}

/// Reads a marked field: as a view if the decoder was lent its buffer, and otherwise as a copy.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let field = <&[u8]>::deserialize(deserializer)?;
    Ok(view(field).unwrap_or_else(|| Bytes::copy_from_slice(field)))
}

/// Writes a marked field, which [`crate::frame::Outgoing`] can then keep a view of.
pub fn serialize<S: Serializer>(field: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    lending(field, MIN_SHARED_BYTES, || serializer.serialize_bytes(field))
}

/// `part` as a view, if it is worth one and its owner is known.
#[inline]
pub(crate) fn view(part: &[u8]) -> Option<Bytes> {
    OWNER.with_borrow(|(owner, min_bytes)| {
        (part.len() >= *min_bytes && owner.as_ptr_range().contains(&part.as_ptr()))
            .then(|| owner.slice_ref(part))
    })
}

/// Runs `body`, in which the parts of `owner` that have at least `min_bytes` become views.
#[inline]
pub(crate) fn lending<T>(owner: &Bytes, min_bytes: usize, body: impl FnOnce() -> T) -> T {
    if owner.len() < min_bytes {
        return body();
    }
    let outer = OWNER.replace((owner.clone(), min_bytes));
    let result = body();
    OWNER.set(outer);
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame;

    #[derive(Debug, PartialEq, serde::Serialize, Deserialize)]
    struct Pair(#[serde(with = "super")] Bytes, #[serde(with = "super")] Bytes);

    fn pair() -> Pair {
        Pair(vec![2; 10_000].into(), vec![1; 10].into())
    }

    #[test]
    fn only_long_fields_of_a_message_are_views_and_nothing_else_holds_the_buffer() {
        let mut buffer = Vec::new();
        frame::serialize(&pair(), &mut buffer);
        let buffer = Bytes::from(buffer);
        let is_view = |field: &Bytes| buffer.as_ptr_range().contains(&field.as_ptr());

        let (shared, copied): (Pair, Pair) =
            (frame::read_message(&buffer).unwrap(), frame::deserialize(&buffer).unwrap());
        assert_eq!((&shared, &copied), (&pair(), &pair()));
        assert_eq!([&shared.0, &shared.1, &copied.0].map(is_view), [true, false, false]);
        assert!(is_view(&frame::deserialize_shared::<Pair>(&buffer).unwrap().1));
        drop(shared);
        assert!(buffer.is_unique());
    }

    #[test]
    fn frames_with_views_are_the_same_bytes_however_they_are_cut() {
        let (values, mut outgoing) = ([pair(), pair()], frame::Outgoing::default());
        let mut expected = Vec::new();
        for value in &values {
            outgoing.add(value).unwrap();
            assert!(!value.0.is_unique());
            let mut body = Vec::new();
            frame::serialize(value, &mut body);
            expected.push(body);
        }
        assert!(outgoing.add(&Pair(vec![0; frame::MAX_BODY_BYTES].into(), Bytes::new())).is_err());

        let mut written = Vec::new();
        while outgoing.bytes() > 0 {
            let some: Vec<u8> = outgoing.parts().flatten().copied().take(997).collect();
            outgoing.advance(some.len());
            written.extend(some);
        }
        let mut rest = &written[..];
        for body in expected {
            let header = frame::Header::parse(rest.first_chunk().unwrap(), usize::MAX).unwrap();
            let frame = rest.split_off(..frame::HEADER_BYTES + header.body_bytes).unwrap();
            assert_eq!((header.check(&body), &frame[frame::HEADER_BYTES..]), (Ok(()), &body[..]));
        }
        assert!(rest.is_empty() && values.iter().all(|value| value.0.is_unique()));
    }
}
