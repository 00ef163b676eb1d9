//! Gives each saved copy of a row an *address* of 31 bits, and knows where on the disk that is.
//!
//! The rows of a block are cut into *groups* of up to 256. An address is a group's number and a row's place in it. The number is
//! used again once no row has its latest copy in the group. All this takes under a third of a byte for a copy.

use std::ops::Range;

use embank_wire::LogIndex;

use super::RowHeader;
use crate::{BlockNumber, ExtentPlace};

pub(super) const GROUP_ROWS: u32 = 256;

/// This leaves a few numbers of 31 bits that are no address.
const MAX_GROUPS: usize = (1 << 23) - 256;

/// Where a copy of a row lies in the extents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address(pub(super) u32);

impl Address {
    #[inline(always)]
    pub(super) fn group(self) -> usize {
        (self.0 / GROUP_ROWS) as usize
    }
}

#[derive(Clone, Copy)]
pub(super) struct Group {
    /// It also tells the group from others that have had its number.
    pub block: BlockNumber,
    /// Of its first row.
    pub place: ExtentPlace,
    /// How many rows have their latest copy in it.
    pub live_rows: u16,
    /// The range of its rows' [`RowHeader::changed_at`]. Times come before log positions.
    pub oldest: LogIndex,
    pub newest: LogIndex,
}

#[derive(Default)]
pub(super) struct Groups {
    all: Vec<Group>,
    unused: Vec<u32>,
}

impl Groups {
    /// Returns the address of the first of these `rows`, unless addresses have run out. The group stays until it is released.
    pub fn add<'a>(
        &mut self,
        block: BlockNumber,
        place: ExtentPlace,
        rows: impl Iterator<Item = &'a [u8]>,
    ) -> Option<Address> {
        let (oldest, newest) =
            rows.map(RowHeader::of).fold((i64::MAX, LogIndex(0)), |(oldest, newest), it| {
                (oldest.min(it.earliest_change()), newest.max(it.last_entry()))
            });
        let oldest = LogIndex(oldest.cast_unsigned());
        let group = Group { block, place, live_rows: 1, oldest, newest };
        let number = self.unused.pop().map_or(self.all.len(), |number| number as usize);
        match self.all.get_mut(number) {
            Some(unused) => *unused = group,
            None if number < MAX_GROUPS => self.all.push(group),
            None => return None,
        }
        Some(Address(number as u32 * GROUP_ROWS))
    }

    #[inline(always)]
    pub fn all(&self) -> &[Group] {
        &self.all
    }

    #[inline(always)]
    pub fn of(&self, address: Address) -> &Group {
        &self.all[address.group()]
    }

    #[inline(always)]
    pub fn hold(&mut self, address: Address) {
        self.all[address.group()].live_rows += 1;
    }

    #[inline(always)]
    pub fn release(&mut self, address: Address) {
        let group = &mut self.all[address.group()];
        group.live_rows -= 1;
        if group.live_rows == 0 {
            self.unused.push(address.group() as u32);
        }
    }

    pub fn bytes(&self) -> u64 {
        (size_of_val(&self.all[..]) + size_of_val(&self.unused[..])) as u64
    }
}

/// The words that a group has in a set of addresses.
pub(super) fn words_of(group: usize) -> Range<usize> {
    const WORDS: usize = GROUP_ROWS as usize / 64;
    group * WORDS..(group + 1) * WORDS
}
