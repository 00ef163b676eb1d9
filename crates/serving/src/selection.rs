//! Which rows a reader holds.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use embank_rows::{RowId, ShardSalt};
use embank_wire::{Error, Result};
use hashbrown::HashSet;

/// Some of a table's ids.
pub type Ids = Arc<HashSet<RowId>>;

/// Which rows a reader holds. The default is all rows of all tables.
#[derive(Clone, Default)]
pub struct Selection {
    /// Only these tables, and of each only the ids given with it, if any are.
    pub tables: Option<BTreeMap<String, Option<Ids>>>,
    /// Only these ids, in the tables that have none of their own.
    pub ids: Option<Ids>,
    /// Only this part of each table.
    pub part: TablePart,
}

impl Selection {
    /// Those of the tables at `url` that are wanted, given all their `names`: for each its place among those.
    pub(crate) fn choose(&self, names: &[&str], url: impl fmt::Display) -> Result<Vec<usize>> {
        let Some(wanted) = &self.tables else { return Ok((0..names.len()).collect()) };
        let missing = |name| Error::Invalid(format!("{url} has no table {name:?}, but {}", some_of(names)));
        wanted
            .keys()
            .map(|name| names.iter().position(|it| it == name).ok_or_else(|| missing(name)))
            .collect()
    }

    pub(crate) fn ids_of(&self, table: &str) -> Option<Ids> {
        self.tables.as_ref().and_then(|tables| tables.get(table)?.clone()).or(self.ids.clone())
    }
}

/// The first few `names`, for a message.
pub(crate) fn some_of(names: &[&str]) -> String {
    match names.split_at(names.len().min(8)) {
        (all, []) => format!("{all:?}"),
        (first, rest) => format!("{first:?} and {} more", rest.len()),
    }
}

/// One of so many equal parts of a table, counted from 0.
///
/// It is a range of the hash that picks a row's shard. So it is a range of shards, with a piece of one at either end if
/// the numbers do not divide.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TablePart {
    pub(crate) number: u32,
    pub(crate) count: u32,
}

impl TablePart {
    const MAX_COUNT: i64 = 4096;

    /// Checks that there is such a part.
    pub fn new(number: i64, count: i64) -> Result<Self> {
        if (0..count).contains(&number) && count <= Self::MAX_COUNT {
            return Ok(Self { number: number as u32, count: count as u32 });
        }
        Err(Error::Invalid(format!(
            "there is no part {number} of {count}: parts are counted from 0, and there are at most {}",
            Self::MAX_COUNT
        )))
    }

    /// Which one it is.
    pub fn number(self) -> u32 {
        self.number
    }

    /// The number of the part that has this `id`, of a table with that `salt`.
    #[inline]
    pub(crate) fn holder_of(self, id: RowId, salt: ShardSalt) -> u32 {
        id.shard(salt, self.count).0
    }

    /// Those of so many `shards` that have any of its rows.
    pub(crate) fn shards(self, shards: usize) -> Range<usize> {
        let (number, count) = (self.number as usize, self.count as usize);
        number * shards / count..((number + 1) * shards).div_ceil(count)
    }
}

impl Default for TablePart {
    fn default() -> Self {
        Self { number: 0, count: 1 }
    }
}

impl fmt::Display for TablePart {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.number, self.count)
    }
}

impl FromStr for TablePart {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once('/').map(|(number, count)| (number.parse(), count.parse())) {
            Some((Ok(number), Ok(count))) => Self::new(number, count),
            _ => Err(Error::Invalid("expected a part such as 3/16".into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_has_an_equal_share_of_the_ids_and_finds_them_in_its_shards() {
        for (shards, count) in [(1, 4), (6, 4), (8, 4), (7, 16), (480, 16), (480, 7)] {
            let (salt, mut rows) = (ShardSalt(shards.into()), vec![0; count]);
            for id in (0..2000 * count as u64).map(RowId) {
                let number = TablePart::new(0, count as i64).unwrap().holder_of(id, salt);
                let part = TablePart::new(number.into(), count as i64).unwrap();
                assert!(part.shards(shards as usize).contains(&(id.shard(salt, shards).0 as usize)));
                rows[number as usize] += 1;
            }
            assert!(rows.iter().all(|rows| (1800..2200).contains(rows)), "{rows:?}");
        }
    }
}
