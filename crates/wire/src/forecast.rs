//! How a shard learns which rows really have to pass through it between two steps.
//!
//! An urgent row matters to the next step only if one host trains it in this step, and some host uses it in the next.
//! Most urgent rows of a young table are rare, and are in just one of the two. Hosts know their batches ahead, so each
//! sends a [`Forecast`] with its last part. When the round closes, the primary intersects them, and logs each host's
//! [`Overlap`] with the round. So a read that is asked again, even of another replica, gets the same answer.

use bytes::Bytes;
use embank_rows::{Format, RowId, ShardSalt, TableId, mix};
use serde::{Deserialize, Serialize};

use crate::block::{Run, Shape};
use crate::cluster::JobId;
use crate::read::{WantedRows, WantedRowsBuilder};

/// A set of rows takes at least so many bits for each. At most one row in as many is then wrongly found in it, which
/// costs only a peek.
const BITS_FOR_A_ROW: usize = 32;
/// The shape of the blocks of a list that no read asks for.
const ANY_SHAPE: Shape = Shape { format: Format::F32, dim: 1, state_floats: 0 };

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
pub struct RowList(pub(crate) WantedRows);

/// Collects a [`RowList`]. Keep one builder for all lists, since it reuses its buffers.
#[derive(Debug, Default)]
pub struct RowListBuilder {
    rows: WantedRowsBuilder,
    /// A list of just one read shares that read's memory, and its place in a frame.
    only_read: Option<WantedRows>,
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
    pub pushes: RowMarks,
    pub reads: RowMarks,
}

/// A bit for each row of a list. A row that it says nothing about counts as marked, which is always safe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowMarks(#[serde(with = "crate::zero_copy")] pub(crate) Bytes);

impl Forecast {
    /// The size of its lists.
    pub fn bytes(&self) -> usize {
        self.pushes.0.bytes() + self.reads.0.bytes()
    }

    /// The overlap of each of a job's `forecasts` with all of them. A row is known by its table's
    /// [salt](crate::TableInfo::shard_salt), which is the same in every run, as the table's id is not.
    pub fn overlaps(forecasts: &[&Self], mut salt_of: impl FnMut(TableId) -> ShardSalt) -> Vec<Overlap> {
        let mut hashes = |list: fn(&Self) -> &RowList| {
            let mut all = Vec::with_capacity(forecasts.iter().map(|it| list(it).count()).sum());
            forecasts.iter().for_each(|it| list(it).add_hashes(&mut salt_of, &mut all));
            all
        };
        let (pushes, reads) = (hashes(|it| &it.pushes), hashes(|it| &it.reads));
        let (pushed, read) = (RowSet::of(&pushes), RowSet::of(&reads));
        let (mut marks, mut ends) = (Vec::new(), Vec::with_capacity(forecasts.len()));
        let (mut pushes, mut reads) = (&pushes[..], &reads[..]);
        for forecast in forecasts {
            read.mark(pushes.split_off(..forecast.pushes.count()).expect("each row has a hash"), &mut marks);
            let middle = marks.len();
            pushed.mark(reads.split_off(..forecast.reads.count()).expect("each row has a hash"), &mut marks);
            ends.push((middle, marks.len()));
        }
        Overlap::cut(marks, ends)
    }
}

impl RowList {
    /// How many rows it has.
    pub fn count(&self) -> usize {
        self.0.count()
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }

    /// Each row. Stops early where malformed.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (TableId, RowId)> {
        self.runs().flat_map(|run| run.ids().map(move |id| (run.table, id)))
    }

    /// Whose they are.
    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> {
        self.0.runs()
    }

    /// Appends one for each row, even if the runs are malformed.
    fn add_hashes(&self, salt_of: &mut impl FnMut(TableId) -> ShardSalt, hashes: &mut Vec<u64>) {
        let end = hashes.len() + self.count();
        self.runs().for_each(|run| {
            let salt = mix(salt_of(run.table).0);
            hashes.extend(run.ids().map(|id| mix(id.0 ^ salt)));
        });
        hashes.resize(end, 0);
    }
}

impl RowListBuilder {
    /// Adds a row.
    #[inline]
    pub fn add(&mut self, table: TableId, id: RowId) {
        if !self.rows.is_in_block() {
            self.only_read.take().inspect(|first| self.rows.copy(first));
            self.rows.begin_block(ANY_SHAPE);
        }
        self.rows.add_id(table, id);
    }

    /// Adds all rows of a read, in their order.
    pub fn add_read(&mut self, rows: &WantedRows) {
        match self.only_read.take() {
            None if self.rows.rows() == 0 => self.only_read = Some(rows.clone()),
            first => first.iter().chain([rows]).for_each(|rows| self.rows.copy(rows)),
        }
    }

    /// The list. The builder is then empty.
    pub fn finish(&mut self) -> RowList {
        RowList(self.only_read.take().unwrap_or_else(|| self.rows.finish()))
    }
}

impl FromIterator<(TableId, RowId)> for RowList {
    fn from_iter<I: IntoIterator<Item = (TableId, RowId)>>(rows: I) -> Self {
        let mut builder = RowListBuilder::default();
        rows.into_iter().for_each(|(table, id)| builder.add(table, id));
        builder.finish()
    }
}

impl Overlap {
    /// Copies of some `overlaps`, which keep no log entry in memory.
    pub fn copies(overlaps: &[Self]) -> Vec<Self> {
        let mut marks = Vec::with_capacity(overlaps.iter().map(Self::bytes).sum());
        let mut add = |more: &RowMarks| {
            marks.extend_from_slice(&more.0);
            marks.len()
        };
        let ends = overlaps.iter().map(|it| (add(&it.pushes), add(&it.reads))).collect();
        Self::cut(marks, ends)
    }

    /// Those whose `marks` follow each other, and have these `ends`.
    fn cut(marks: Vec<u8>, ends: Vec<(usize, usize)>) -> Vec<Self> {
        let (marks, mut start) = (Bytes::from(marks), 0);
        let overlap = |(middle, end)| Self {
            pushes: RowMarks(marks.slice(std::mem::replace(&mut start, end)..middle)),
            reads: RowMarks(marks.slice(middle..end)),
        };
        ends.into_iter().map(overlap).collect()
    }

    /// The size of its marks.
    pub fn bytes(&self) -> usize {
        self.pushes.bytes() + self.reads.bytes()
    }
}

impl RowMarks {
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
    fn of(hashes: &[u64]) -> Self {
        let mut set = Self(vec![0; (hashes.len() * BITS_FOR_A_ROW / 8).next_power_of_two()]);
        for &hash in hashes {
            let byte = set.byte_of(hash);
            set.0[byte] |= 1 << (hash % 8);
        }
        set
    }

    /// Appends a bit for each of these rows, in whole bytes.
    fn mark(&self, hashes: &[u64], marks: &mut Vec<u8>) {
        let bit = |hash: u64| self.0[self.byte_of(hash)] >> (hash % 8) & 1;
        marks.extend(hashes.chunks(8).map(|rows| rows.iter().rfold(0, |byte, &hash| byte << 1 | bit(hash))));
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

    fn list(table: u32, ids: Range<u64>) -> RowList {
        ids.map(|id| (TableId(table), RowId(id))).collect()
    }

    fn marked(marks: &RowMarks, places: Range<usize>) -> usize {
        places.filter(|&place| marks.has(place)).count()
    }

    #[test]
    fn rows_that_one_host_pushes_and_another_reads_are_marked_for_both_and_few_others_are() {
        let pusher = Forecast { pushes: list(1, 0..2000), ..Forecast::default() };
        let reader = Forecast { reads: list(1, 1000..3000), ..Forecast::default() };
        let other_table = Forecast { reads: list(2, 0..1000), ..Forecast::default() };
        let [pusher, reader, other_table] =
            Forecast::overlaps(&[&pusher, &reader, &other_table], |table| ShardSalt(table.0.into()))
                .try_into()
                .unwrap();
        assert_eq!((marked(&pusher.pushes, 1000..2000), marked(&reader.reads, 0..1000)), (1000, 1000));
        let mistakes =
            [(&pusher.pushes, 0..1000), (&reader.reads, 1000..2000), (&other_table.reads, 0..1000)];
        for (marks, places) in mistakes {
            assert!(marked(marks, places) < 50);
        }
    }

    #[test]
    fn without_marks_every_row_counts_as_marked() {
        assert_eq!(marked(&RowMarks::default(), 0..20), 20);
    }
}
