//! The names of rows, tables and shards, and the stable hash that places a row.

use std::fmt;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// Defines a newtype around an integer, printed and serialised as that integer.
#[macro_export]
macro_rules! number {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[repr(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            /// The one after this.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// How many updates a row's shard has applied to it. A row that was never written is at 0.
    #[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
    Version(u64)
}

number! {
    /// A table. Never reused, even after the table is dropped.
    TableId(u32)
}

number! {
    /// One of a cluster's shards, counted from 0.
    ShardId(u32)
}

/// A row's key. Every 64-bit value is allowed.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(transparent)]
pub struct RowId(pub u64);

impl RowId {
    /// The shard, out of `shards`, that holds this row. Data on disk depends on it never changing.
    #[inline]
    pub fn shard(self, shards: u32) -> ShardId {
        ShardId((((mix(self.0) >> 32) * u64::from(shards)) >> 32) as u32)
    }

    /// A hash of the id that is independent of its shard and of the hashes with other salts.
    #[inline]
    pub fn salted(self, salt: u64) -> u64 {
        mix(self.0 ^ mix(salt))
    }
}

impl fmt::Display for RowId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// SplitMix64: a bijection that scatters neighbouring numbers over all 64 bits.
#[inline]
pub const fn mix(number: u64) -> u64 {
    let z = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placement_never_changes() {
        assert_eq!(mix(0), 0xe220_a839_7b1d_cdaf);
        assert_eq!(RowId(0).shard(120), ShardId(105));
    }

    #[test]
    fn consecutive_ids_spread_evenly() {
        let mut rows = [0; 120];
        (0..1_200_000).for_each(|id| rows[RowId(id).shard(120).0 as usize] += 1);
        assert!(rows.iter().all(|count| (9_500..10_500).contains(count)), "{rows:?}");
    }
}
