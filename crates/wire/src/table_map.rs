//! Sets of tables and values by table, whose size does not grow with the number of tables that are alike.

use std::ops::RangeInclusive;
use std::sync::Arc;

use embank_rows::TableId;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::columns;

/// The most that one run takes in a frame: two ids and a number, with their tags.
const RUN_BYTES: usize = 32;

const END_OF_IDS: u64 = 1 << u32::BITS;

/// The first and the last of some tables with consecutive ids, and the value that they share.
type Run<T> = (TableId, TableId, T);

/// Nearly every request has several maps of one run, which take no allocation.
type RunList<T> = SmallVec<[Run<T>; 1]>;

/// A value for each of some tables. Tables with consecutive ids and equal values share a *run*.
///
/// A clone allocates nothing. Two maps that were collected from the same values are equal.
#[derive(Clone, Debug)]
pub struct TableMap<T>(Runs<T>);

/// Some tables.
pub type TableSet = TableMap<()>;

/// In order, and without overlap.
#[derive(Clone, Debug)]
enum Runs<T> {
    None,
    One(Run<T>),
    Many(Arc<[Run<T>]>),
}

impl<T: Copy + PartialEq> TableMap<T> {
    /// The same value for every table that there may ever be.
    pub fn all(value: T) -> Self {
        Self(Runs::One((TableId(0), TableId(u32::MAX), value)))
    }

    /// One table's value.
    #[inline]
    pub fn get(&self, table: TableId) -> Option<T> {
        let runs = self.as_slice();
        let &(first, _, value) = runs.get(runs.partition_point(|&(_, last, _)| last < table))?;
        (first <= table).then_some(value)
    }

    /// Whether a table has a value.
    #[inline]
    pub fn contains(&self, table: TableId) -> bool {
        self.get(table).is_some()
    }

    /// Whether any table from `first` to `last` has one.
    #[inline]
    pub fn has_any_in(&self, first: TableId, last: TableId) -> bool {
        let runs = self.as_slice();
        runs.get(runs.partition_point(|run| run.1 < first)).is_some_and(|run| run.0 <= last)
    }

    /// Whether no table has one.
    pub fn is_empty(&self) -> bool {
        self.as_slice().is_empty()
    }

    /// Each run, in order. A peer may name billions of tables in one, so go by [`crate::Catalog::tables_in`].
    pub fn runs(&self) -> impl ExactSizeIterator<Item = (RangeInclusive<TableId>, T)> + Clone + '_ {
        self.as_slice().iter().map(|&(first, last, value)| (first..=last, value))
    }

    /// Each table and its value, in order. See [`Self::runs`] before using it on a peer's map.
    pub fn iter(&self) -> impl Iterator<Item = (TableId, T)> + '_ {
        let tables = |&(first, last, value): &Run<T>| (first.0..=last.0).map(move |id| (TableId(id), value));
        self.as_slice().iter().flat_map(tables)
    }

    /// How many tables have a value.
    pub fn count(&self) -> u64 {
        self.as_slice().iter().map(|(first, last, _)| u64::from(last.0 - first.0) + 1).sum()
    }

    /// The same, but with no value for `table`.
    #[must_use]
    pub fn without(&self, table: TableId) -> Self {
        let mut runs = RunList::new();
        for &(first, last, value) in self.as_slice() {
            if first < table {
                runs.push((first, last.min(TableId(table.0 - 1)), value));
            }
            if table < last {
                runs.push((first.max(table.next()), last, value));
            }
        }
        Self::of_runs(runs)
    }

    /// What `change` makes of each value. It is called once for many tables that are alike.
    pub fn filter_map<V: Copy + PartialEq>(&self, mut change: impl FnMut(T) -> Option<V>) -> TableMap<V> {
        self.zip(&TableSet::default(), |value, _| change(value?))
    }

    /// What `combine` makes of each table's values here and in `other`, for the tables that have a value in either.
    /// It is called once for many tables that are alike.
    pub fn zip<U: Copy, V: Copy + PartialEq>(
        &self,
        other: &TableMap<U>,
        mut combine: impl FnMut(Option<T>, Option<U>) -> Option<V>,
    ) -> TableMap<V> {
        let (mut ours, mut theirs) = (self.as_slice(), other.as_slice());
        let (mut runs, mut start) = (RunList::new(), 0);
        while start < END_OF_IDS {
            let ((our, our_end), (their, their_end)) =
                (stretch(&mut ours, start), stretch(&mut theirs, start));
            let end = our_end.min(their_end);
            if (our.is_some() || their.is_some())
                && let Some(value) = combine(our, their)
            {
                if runs.len() == 1 {
                    runs.reserve(ours.len().saturating_sub(1) + theirs.len().saturating_sub(1));
                }
                append(&mut runs, (TableId(start as u32), TableId((end - 1) as u32), value));
            }
            start = end;
        }
        TableMap::of_runs(runs)
    }

    /// Whether each table that has a value in `other` has one here that `agrees` with it. This allocates nothing.
    pub fn covers<U: Copy>(&self, other: &TableMap<U>, agrees: impl Fn(T, U) -> bool) -> bool {
        let mut ours = self.as_slice();
        other.as_slice().iter().all(|&(first, last, their)| {
            let mut next = u64::from(first.0);
            while next <= u64::from(last.0) {
                match stretch(&mut ours, next) {
                    (Some(our), end) if agrees(our, their) => next = end,
                    _ => return false,
                }
            }
            true
        })
    }

    /// The first table that has a value, and that value.
    pub fn first(&self) -> Option<(TableId, T)> {
        self.as_slice().first().map(|&(first, _, value)| (first, value))
    }

    /// The most that it takes in a frame.
    pub fn max_bytes(&self) -> usize {
        self.as_slice().len() * RUN_BYTES
    }
}

impl TableSet {
    /// The tables that are in either.
    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        if self.covers(other, |(), ()| true) { self.clone() } else { self.zip(other, |_, _| Some(())) }
    }

    /// The tables that are not in `other`.
    #[must_use]
    pub fn difference(&self, other: &Self) -> Self {
        self.zip(other, |ours, theirs| ours.filter(|()| theirs.is_none()))
    }
}

impl<T> TableMap<T> {
    #[inline]
    fn as_slice(&self) -> &[Run<T>] {
        match &self.0 {
            Runs::None => &[],
            Runs::One(run) => std::slice::from_ref(run),
            Runs::Many(runs) => runs,
        }
    }

    fn of_runs(mut runs: RunList<T>) -> Self {
        Self(if runs.len() > 1 {
            Runs::Many(runs.into_vec().into())
        } else {
            runs.pop().map_or(Runs::None, Runs::One)
        })
    }
}

/// Adds a run that comes after all others.
fn append<T: PartialEq>(runs: &mut RunList<T>, (first, last, value): Run<T>) {
    match runs.last_mut() {
        Some((_, end, shared)) if end.next() == first && *shared == value => *end = last,
        _ => runs.push((first, last, value)),
    }
}

/// The value of the table `id`, and the next id whose value may differ. It passes over the `runs` before that table.
#[inline(always)]
fn stretch<T: Copy>(runs: &mut &[Run<T>], id: u64) -> (Option<T>, u64) {
    while let [(first, last, value), later @ ..] = *runs {
        match (u64::from(first.0), u64::from(last.0)) {
            (first, _) if id < first => return (None, first),
            (_, last) if id <= last => return (Some(*value), last + 1),
            _ => *runs = later,
        }
    }
    (None, END_OF_IDS)
}

impl<T> Default for TableMap<T> {
    fn default() -> Self {
        Self(Runs::None)
    }
}

impl<T: PartialEq> PartialEq for TableMap<T> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.as_slice(), other.as_slice()) || self.as_slice() == other.as_slice()
    }
}

impl<T: Eq> Eq for TableMap<T> {}

/// The values may come in any order. Of two for one table the first counts.
impl<T: Copy + PartialEq> FromIterator<(TableId, T)> for TableMap<T> {
    fn from_iter<I: IntoIterator<Item = (TableId, T)>>(values: I) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_by_key(|&(table, _)| table);
        values.dedup_by_key(|&mut (table, _)| table);
        let mut runs = RunList::new();
        for (table, value) in values {
            append(&mut runs, (table, table, value));
        }
        Self::of_runs(runs)
    }
}

impl FromIterator<TableId> for TableSet {
    fn from_iter<I: IntoIterator<Item = TableId>>(tables: I) -> Self {
        tables.into_iter().map(|table| (table, ())).collect()
    }
}

impl<T: Serialize> Serialize for TableMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.as_slice().serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for TableMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let runs: RunList<T> = columns::small_list(deserializer)?;
        let is_in_order = runs.iter().all(|run| run.0 <= run.1) && runs.is_sorted_by(|a, b| a.1 < b.0);
        if is_in_order { Ok(Self::of_runs(runs)) } else { Err(D::Error::custom("tables out of order")) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame;

    #[test]
    fn zip_and_covers_say_what_they_would_table_by_table() {
        let ids = || [0, 1, 2, 3, u32::MAX].map(TableId).into_iter().enumerate();
        let value = |number: u32, at: usize| (number / 3u32.pow(at as u32) % 3).checked_sub(1);
        let map = |number| TableMap::from_iter(ids().filter_map(|(at, id)| Some((id, value(number, at)?))));
        for (a, b) in (0..243).flat_map(|a| (0..243).map(move |b| (a, b))) {
            let larger = ids().filter_map(|(at, id)| Some((id, value(a, at).max(value(b, at))?)));
            assert_eq!(map(a).zip(&map(b), Option::max), larger.collect());
            let is_covered = ids().all(|(at, _)| value(b, at).is_none() || value(a, at) == value(b, at));
            assert_eq!(map(a).covers(&map(b), |a, b| a == b), is_covered);
        }
    }

    #[test]
    fn a_table_can_be_taken_out_of_any_place_in_a_run() {
        let ids = [0, 1, 2, 3, 7, 9, 10].map(TableId);
        for gone in (0..12).map(TableId) {
            let left = TableSet::from_iter(ids.into_iter().filter(|&id| id != gone));
            assert_eq!(TableSet::from_iter(ids).without(gone), left);
        }
    }

    #[test]
    fn runs_that_overlap_or_end_before_they_begin_are_refused() {
        for runs in [&[(3u32, 2u32, 1.0f32)][..], &[(1, 4, 1.0), (4, 5, 2.0)]] {
            let mut bytes = Vec::new();
            frame::serialize(runs, &mut bytes);
            assert!(frame::deserialize::<TableMap<f32>>(&bytes).is_err());
        }
    }
}
