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
    /// How many optimizer steps a row has taken on its shard. A row that was never written is at 0.
    ///
    /// Once a table has lost rows, all ids that have no row are at the start of a later *era*, and new rows go
    /// on from there. So no id's version falls.
    #[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
    Version(u64)
}

impl Version {
    /// An era has this many versions. A row that outgrows it goes on into the next.
    const ERA: u64 = 1 << 36;

    /// How many steps the row has taken since it was made, if those are fewer than 68 billion.
    #[inline]
    pub fn age(self) -> u64 {
        self.0 % Self::ERA
    }

    /// Which era it is in, from 0.
    #[inline]
    pub fn era(self) -> u64 {
        self.0 / Self::ERA
    }

    /// The version of this `age` in that `era`.
    #[inline]
    pub fn new(era: u64, age: u64) -> Self {
        Self(era.wrapping_mul(Self::ERA).wrapping_add(age))
    }

    /// The start of the next era, unless this is the last of the 268 million.
    pub fn next_era(self) -> Option<Self> {
        (self.0 - self.age()).checked_add(Self::ERA).map(Self)
    }
}

number! {
    /// A table. Never reused, even after the table is dropped.
    TableId(u32)
}

impl TableId {
    /// The highest that a catalog may give out. The two bits above it mark candidates, and removed ids in a checkpoint.
    pub const MAX: Self = Self((1 << 30) - 1);
    const CANDIDATES: u32 = 1 << 31;

    /// The hidden table in which a shard counts the ids that this one has not admitted yet. No catalog lists it.
    #[must_use]
    pub fn candidates(self) -> Self {
        Self(self.0 | Self::CANDIDATES)
    }

    /// The table whose [candidates](Self::candidates) this one holds, or else itself.
    #[must_use]
    pub fn owner(self) -> Self {
        Self(self.0 & !Self::CANDIDATES)
    }

    /// Whether it holds another table's [candidates](Self::candidates).
    pub fn is_candidates(self) -> bool {
        self != self.owner()
    }
}

number! {
    /// One of a cluster's shards, counted from 0.
    ShardId(u32)
}

/// Makes each table spread its ids over the shards in its own way.
///
/// Many tables number their rows by popularity. Without a salt, the hottest row of each would be on the same shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSalt(pub u64);

impl ShardSalt {
    /// The salt of the table called `name`. A restore keeps a table's name, though not its id, and so keeps this.
    pub fn of_table(name: &str) -> Self {
        // It is the same in every namespace.
        let name = name.rsplit_once('/').map_or(name, |(_, own)| own);
        Self(name.bytes().fold(name.len() as u64, |hash, byte| mix(hash ^ u64::from(byte))))
    }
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
    /// The shard, out of `shards`, that holds this row of a table. Data on disk depends on it never changing.
    #[inline]
    pub fn shard(self, salt: ShardSalt, shards: u32) -> ShardId {
        ShardId((((mix(self.0 ^ salt.0) >> 32) * u64::from(shards)) >> 32) as u32)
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
        assert_eq!(RowId(0).shard(ShardSalt::of_table("ads"), 120), ShardId(44));
    }

    #[test]
    fn consecutive_ids_spread_evenly() {
        let (mut rows, salt) = ([0; 120], ShardSalt::of_table("ads"));
        (0..1_200_000).for_each(|id| rows[RowId(id).shard(salt, 120).0 as usize] += 1);
        assert!(rows.iter().all(|count| (9_500..10_500).contains(count)), "{rows:?}");
    }

    #[test]
    fn the_first_rows_of_many_tables_spread_evenly() {
        let mut rows = [0; 120];
        for salt in (0..6_000).map(|table| ShardSalt::of_table(&format!("field-{table}"))) {
            (0..20).for_each(|id| rows[RowId(id).shard(salt, 120).0 as usize] += 1);
        }
        assert!(rows.iter().all(|count| (880..1_120).contains(count)), "{rows:?}");
    }
}
