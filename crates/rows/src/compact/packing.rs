//! Codes of 1 to 8 bits, packed without gaps and lowest bit first. Eight codes of `bits` fill `bits` bytes.

/// The bytes that so many `codes` take.
#[inline(always)]
pub(super) fn packed_bytes(codes: usize, bits: u32) -> usize {
    (codes * bits as usize).div_ceil(8)
}

/// Appends groups of eight codes, each code in its own byte and below `1 << bits`.
#[inline(always)]
pub(super) fn pack(groups: &[[u8; 8]], bits: u32, out: &mut Vec<u8>) {
    let start = out.len();
    // Each group is stored as a whole word, whose spare bytes the next one overwrites.
    out.resize(start + groups.len() * bits as usize + 8, 0);
    for (i, &group) in groups.iter().enumerate() {
        let x = u64::from_le_bytes(group);
        let x = (x & 0x00ff_00ff_00ff_00ff) | (x & 0xff00_ff00_ff00_ff00) >> (8 - bits);
        let x = (x & 0x0000_ffff_0000_ffff) | (x & 0xffff_0000_ffff_0000) >> (16 - 2 * bits);
        let x = (x & 0x0000_0000_ffff_ffff) | (x & 0xffff_ffff_0000_0000) >> (32 - 4 * bits);
        out[start + i * bits as usize..][..8].copy_from_slice(&x.to_le_bytes());
    }
    out.truncate(out.len() - 8);
}

/// Undoes [`pack`]. Whatever `packed` lacks of the last group is read as zeros.
#[inline(always)]
pub(super) fn unpack(packed: &[u8], bits: u32, groups: &mut [[u8; 8]]) {
    let ones = |count: u32| u64::MAX >> (64 - count);
    let (quads, pairs, singles) =
        (ones(4 * bits), ones(2 * bits) * 0x1_0000_0001, ones(bits) * 0x1_0001_0001_0001);
    for (i, group) in groups.iter_mut().enumerate() {
        let x = word_at(packed, i * bits as usize);
        let x = (x & quads) | (x >> (4 * bits) & quads) << 32;
        let x = (x & pairs) | (x >> (2 * bits) & pairs) << 16;
        *group = ((x & singles) | (x >> bits & singles) << 8).to_le_bytes();
    }
}

/// The eight bytes from `start`, with zeros past the end.
#[inline(always)]
fn word_at(bytes: &[u8], start: usize) -> u64 {
    match (bytes[start..].first_chunk(), bytes.last_chunk()) {
        (Some(&word), _) => u64::from_le_bytes(word),
        (None, Some(&last)) => u64::from_le_bytes(last) >> (8 * (start + 8 - bytes.len())),
        (None, None) => bytes[start..].iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn codes_come_back_from_as_few_bytes_as_they_need(
            mut codes in prop::collection::vec(any::<u8>(), 1..70), bits in 1..=8u32,
        ) {
            codes.iter_mut().for_each(|code| *code >>= 8 - bits);
            let (bytes, mut packed) = (packed_bytes(codes.len(), bits), Vec::new());
            codes.resize(codes.len().next_multiple_of(8), 0);
            pack(codes.as_chunks().0, bits, &mut packed);
            let mut unpacked = vec![[0xff; 8]; codes.len() / 8];
            unpack(&packed[..bytes], bits, &mut unpacked);
            prop_assert_eq!(unpacked.concat(), codes);
        }
    }
}
