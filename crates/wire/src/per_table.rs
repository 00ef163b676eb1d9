//! A value for each table, whose size does not grow with the number of tables that are alike.

use std::ops::RangeInclusive;

use embank_rows::TableId;
use serde::{Deserialize, Serialize};

use crate::columns;

/// The most that one exception takes in a frame: two ids and a number, with their tags.
const EXCEPTION_BYTES: usize = 32;

/// One usual value, with exceptions. Tables with consecutive ids and equal values share an exception.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound(deserialize = "T: Deserialize<'de>"))]
pub struct PerTable<T> {
    usual: T,
    /// The first and the last table of each, in order.
    #[serde(deserialize_with = "columns::short_list")]
    exceptions: Vec<(TableId, TableId, T)>,
}

impl<T: Copy + PartialEq> PerTable<T> {
    /// The same value for every table.
    pub fn all(usual: T) -> Self {
        Self { usual, exceptions: Vec::new() }
    }

    /// These `values`, in any order, and the `usual` one for all other tables. Of two for one table the first counts.
    pub fn new(usual: T, values: impl IntoIterator<Item = (TableId, T)>) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_by_key(|&(table, _)| table);
        values.dedup_by_key(|&mut (table, _)| table);
        let mut exceptions: Vec<(TableId, TableId, T)> = Vec::new();
        for (table, value) in values.into_iter().filter(|&(_, value)| value != usual) {
            match exceptions.last_mut() {
                Some((_, last, shared)) if last.next() == table && *shared == value => *last = table,
                _ => exceptions.push((table, table, value)),
            }
        }
        Self { usual, exceptions }
    }

    /// One table's value.
    pub fn get(&self, table: TableId) -> T {
        let place = self.exceptions.partition_point(|&(_, last, _)| last < table);
        match self.exceptions.get(place) {
            Some(&(first, _, value)) if first <= table => value,
            _ => self.usual,
        }
    }

    /// Every value that some table has, perhaps more than once.
    pub fn values(&self) -> impl Iterator<Item = T> {
        self.exceptions.iter().map(|&(.., value)| value).chain([self.usual])
    }

    /// The most that its exceptions take in a frame.
    pub fn max_bytes(&self) -> usize {
        self.exceptions.len() * EXCEPTION_BYTES
    }
}

impl<T> PerTable<Option<T>> {
    /// No table outside this range has a value.
    pub fn span(&self) -> RangeInclusive<TableId> {
        if self.usual.is_some() {
            return TableId(0)..=TableId(u32::MAX);
        }
        let first = self.exceptions.first().map_or(TableId(0), |&(first, ..)| first);
        first..=self.exceptions.last().map_or(first, |&(_, last, _)| last.max(first))
    }
}

/// For a receiver that asks only about these tables. Any other has the value of the first.
impl<T: Copy + PartialEq + Default> FromIterator<(TableId, T)> for PerTable<T> {
    fn from_iter<I: IntoIterator<Item = (TableId, T)>>(values: I) -> Self {
        let mut values = values.into_iter().peekable();
        Self::new(values.peek().map(|&(_, value)| value).unwrap_or_default(), values)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame;

    #[test]
    fn many_tables_that_are_alike_take_a_few_bytes_and_each_keeps_its_value() {
        let value = |id| (10..810).contains(&id).then_some(if id == 400 { 0u64 } else { 7 });
        let sent = PerTable::new(None, (0..1000).rev().map(|id| (TableId(id), value(id))));
        let mut bytes = Vec::new();
        frame::serialize(&sent, &mut bytes);
        assert!(bytes.len() < 40, "{} bytes", bytes.len());
        let received: PerTable<Option<u64>> = frame::deserialize(&bytes).unwrap();
        assert!((0..2000).all(|id| received.get(TableId(id)) == value(id)));
    }
}
