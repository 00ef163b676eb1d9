//! Names the ids of a read by a bit for each id of the list before it, from which they are picked in order.

use bytes::Bytes;

use crate::columns::ensure;
use crate::malformed::Malformed;

const ID_BYTES: usize = 8;
/// A smaller share of the list takes fewer bytes as short names.
const MOST_BITS_AN_ID: usize = 16;

/// Marks the `picked` ids among `all`, if they are in that order there and are enough to be worth it.
pub(super) fn mark(all: &[u8], picked: &[u8]) -> Option<Bytes> {
    let (all, (picked, rest)) = (all.as_chunks::<ID_BYTES>().0, picked.as_chunks::<ID_BYTES>());
    if picked.is_empty() || !rest.is_empty() || all.len() > MOST_BITS_AN_ID * picked.len() {
        return None;
    }
    let mut found = 0;
    let byte_of = |ids: &[[u8; ID_BYTES]]| {
        let mut byte = 0;
        for (bit, id) in ids.iter().enumerate() {
            let is_picked = picked.get(found) == Some(id);
            (byte, found) = (byte | u8::from(is_picked) << bit, found + usize::from(is_picked));
        }
        byte
    };
    let marks = Vec::from_iter(all.chunks(8).map(byte_of));
    (found == picked.len()).then(|| marks.into())
}

/// Undoes [`mark`].
pub(super) fn pick(all: &[u8], marks: &[u8]) -> Result<Bytes, Malformed> {
    let all = all.as_chunks::<ID_BYTES>().0;
    ensure(marks.len() == all.len().div_ceil(8), "marks for another number of nominees")?;
    let count = marks.iter().map(|byte| byte.count_ones() as usize).sum();
    let (mut picked, mut found) = (vec![[0; ID_BYTES]; count], 0);
    for (place, &id) in all.iter().enumerate() {
        // The next id takes the place of one that is not marked, so that no branch depends on the marks.
        let Some(next) = picked.get_mut(found) else { break };
        (*next, found) = (id, found + usize::from(marks[place / 8] >> (place % 8) & 1));
    }
    ensure(found == count, "marks beyond the last nominee")?;
    Ok(picked.into_flattened().into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn column(ids: impl IntoIterator<Item = u64>) -> Vec<u8> {
        ids.into_iter().flat_map(u64::to_le_bytes).collect()
    }

    #[test]
    fn ids_that_are_out_of_order_or_not_in_the_list_or_too_few_get_no_marks() {
        let marks = |picked: &[u64]| mark(&column(0..32), &column(picked.iter().copied()));
        assert_eq!(marks(&[1, 9]).unwrap(), [2, 2, 0, 0][..]);
        assert_eq!([&[9, 1][..], &[1, 32], &[1, 1], &[1], &[]].map(marks), [const { None }; 5]);
    }

    #[test]
    fn marks_that_do_not_fit_their_list_are_refused() {
        let fits = |marks: &[u8]| pick(&column(0..9), marks).is_ok();
        assert_eq!([&[1, 1][..], &[1], &[1, 1, 0], &[1, 2]].map(fits), [true, false, false, false]);
    }

    proptest! {
        #[test]
        fn picked_ids_come_back_even_if_the_list_repeats_them(ids in prop::collection::vec((0..20u64, any::<bool>()), 0..70)) {
            let (all, picked) = (column(ids.iter().map(|it| it.0)), column(ids.iter().filter(|it| it.1).map(|it| it.0)));
            match mark(&all, &picked) {
                Some(marks) => prop_assert_eq!(pick(&all, &marks).unwrap(), picked),
                None => prop_assert!(picked.len() * MOST_BITS_AN_ID < all.len().max(1)),
            }
        }
    }
}
