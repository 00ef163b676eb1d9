//! How a shard learns which rows really have to pass through it between two steps.
//!
//! An urgent row matters to the next step only if one host trains it in this step, and some host uses it in the next.
//! Most urgent rows of a young table are rare, and are in just one of the two. Hosts know their batches ahead, so each
//! sends a [`Forecast`] with its last part. When the round closes, the primary intersects them, and logs each host's
//! [`Overlap`] with the round. So a read that is asked again, even of another replica, gets the same answer.

use bytes::Bytes;
use embank_rows::{RowId, mix};
use serde::{Deserialize, Serialize};

use crate::cluster::JobId;
use crate::columns;

/// A set of rows takes at least so many bits for each. At most one row in as many is then wrongly found in it, which
/// costs only a peek.
const BITS_FOR_A_ROW: usize = 32;

/// What a host will do with one shard's rows in the two steps after a round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// The urgent rows that it expects to push in the next round.
    pub pushes: RowList,
    /// The rows that it reads [ahead](crate::ReadKind::Ahead), for the step after that.
    pub reads: RowList,
    /// Whether the ids may get short names, as those of compact rows do.
    pub is_compact: bool,
}

/// Rows of any tables, in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowList {
    /// Whose the ids are: so many of one table, then so many of the next. A table is given by its
    /// [salt](crate::TableInfo::shard_salt), which is the same in every run, as its id is not.
    #[serde(deserialize_with = "columns::short_list")]
    tables: Vec<(u64, u32)>,
    #[serde(with = "crate::zero_copy")]
    pub(crate) ids: Bytes,
    /// Stands for `ids` on a connection, and is empty everywhere else.
    pub(crate) short_ids: Bytes,
}

/// Says that a read's rows are some of the [`Forecast::reads`] that a host made in its job's last round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the first two are as in the round's tag")]
pub struct InForecast {
    pub job: JobId,
    pub host: u32,
    /// How many rows of the list come before them.
    pub place: u32,
}

/// Which rows of one host's [`Forecast`] are both pushed by some host in the next round, and read by some for the step
/// after it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "one for each list of the forecast")]
pub struct Overlap {
    pub pushes: Marks,
    pub reads: Marks,
}

/// A bit for each row of a list. A row that it says nothing about counts as marked, which is always safe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(Bytes);

impl Forecast {
    /// The size of its lists.
    pub fn bytes(&self) -> usize {
        let bytes = |list: &RowList| list.ids.len() + list.short_ids.len() + size_of_val(&list.tables[..]);
        bytes(&self.pushes) + bytes(&self.reads)
    }

    /// The overlap of each of a job's `forecasts` with all of them.
    pub fn overlaps(forecasts: &[&Self]) -> Vec<Overlap> {
        let pushed = RowSet::of(forecasts.iter().map(|it| &it.pushes));
        let read = RowSet::of(forecasts.iter().map(|it| &it.reads));
        let overlap = |it: &&Self| Overlap { pushes: read.mark(&it.pushes), reads: pushed.mark(&it.reads) };
        forecasts.iter().map(overlap).collect()
    }
}

impl RowList {
    /// How many rows it has.
    pub fn count(&self) -> usize {
        self.ids.len() / size_of::<RowId>()
    }

    /// Calls `visit` with the place and a hash of each row.
    #[inline]
    fn for_each_hash(&self, mut visit: impl FnMut(usize, u64)) {
        let mut ids = columns::ids(&self.ids).enumerate();
        for &(table, count) in &self.tables {
            let salt = mix(table);
            ids.by_ref().take(count as usize).for_each(|(place, id)| visit(place, mix(id.0 ^ salt)));
        }
    }
}

impl FromIterator<(u64, RowId)> for RowList {
    fn from_iter<I: IntoIterator<Item = (u64, RowId)>>(rows: I) -> Self {
        let (mut tables, mut ids) = (Vec::<(u64, u32)>::new(), Vec::new());
        rows.into_iter().for_each(|(table, id)| {
            match tables.last_mut() {
                Some((last, count)) if *last == table => *count += 1,
                _ => tables.push((table, 1)),
            }
            ids.extend_from_slice(&id.0.to_le_bytes());
        });
        Self { tables, ids: ids.into(), short_ids: Bytes::new() }
    }
}

impl Overlap {
    /// The size of its marks.
    pub fn bytes(&self) -> usize {
        self.pushes.bytes() + self.reads.bytes()
    }
}

impl Marks {
    /// Their size.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Whether the row at this `place` in the list is marked.
    #[inline]
    pub fn has(&self, place: usize) -> bool {
        self.0.get(place / 8).is_none_or(|byte| byte >> (place % 8) & 1 == 1)
    }
}

/// A Bloom filter with one hash. It has no seed, since its mistakes must be the same in every run.
struct RowSet(Vec<u8>);

impl RowSet {
    fn of<'a>(lists: impl Iterator<Item = &'a RowList> + Clone) -> Self {
        let rows: usize = lists.clone().map(RowList::count).sum();
        let mut set = Self(vec![0; (rows * BITS_FOR_A_ROW / 8).next_power_of_two()]);
        for list in lists {
            list.for_each_hash(|_, hash| {
                let byte = set.byte_of(hash);
                set.0[byte] |= 1 << (hash % 8);
            });
        }
        set
    }

    fn mark(&self, list: &RowList) -> Marks {
        let mut marks = vec![0; list.count().div_ceil(8)];
        list.for_each_hash(|place, hash| {
            marks[place / 8] |= (self.0[self.byte_of(hash)] >> (hash % 8) & 1) << (place % 8);
        });
        Marks(marks.into())
    }

    #[inline]
    fn byte_of(&self, hash: u64) -> usize {
        (hash >> 3) as usize & (self.0.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn list(table: u64, ids: Range<u64>) -> RowList {
        ids.map(|id| (table, RowId(id))).collect()
    }

    fn marked(marks: &Marks, places: Range<usize>) -> usize {
        places.filter(|&place| marks.has(place)).count()
    }

    #[test]
    fn rows_that_one_host_pushes_and_another_reads_are_marked_for_both_and_few_others_are() {
        let pusher = Forecast { pushes: list(1, 0..2000), ..Forecast::default() };
        let reader = Forecast { reads: list(1, 1000..3000), ..Forecast::default() };
        let other_table = Forecast { reads: list(2, 0..1000), ..Forecast::default() };
        let [pusher, reader, other_table] =
            Forecast::overlaps(&[&pusher, &reader, &other_table]).try_into().unwrap();
        assert_eq!((marked(&pusher.pushes, 1000..2000), marked(&reader.reads, 0..1000)), (1000, 1000));
        let mistakes =
            [(&pusher.pushes, 0..1000), (&reader.reads, 1000..2000), (&other_table.reads, 0..1000)];
        for (marks, places) in mistakes {
            assert!(marked(marks, places) < 50);
        }
    }

    #[test]
    fn without_marks_every_row_counts_as_marked() {
        assert_eq!(marked(&Marks::default(), 0..20), 20);
    }
}
