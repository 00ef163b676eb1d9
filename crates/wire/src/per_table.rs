//! A value for every table, as one default with exceptions.

use embank_rows::TableId;
use serde::{Deserialize, Serialize};

use crate::table_map::TableMap;

/// One usual value, with exceptions. A clone allocates nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerTable<T> {
    usual: T,
    exceptions: TableMap<T>,
}

impl<T: Copy + PartialEq> PerTable<T> {
    /// The same value for every table.
    pub fn all(usual: T) -> Self {
        Self { usual, exceptions: TableMap::default() }
    }

    /// These `values`, in any order and each table once, and the `usual` one for all other tables.
    pub fn new(usual: T, values: impl IntoIterator<Item = (TableId, T)>) -> Self {
        Self { usual, exceptions: values.into_iter().filter(|&(_, value)| value != usual).collect() }
    }

    /// The `usual` value for all tables that have none among the `exceptions`.
    pub fn with_exceptions(usual: T, exceptions: TableMap<T>) -> Self {
        Self { usual, exceptions }
    }

    /// What `combine` makes of the value here and that in `other`, for the tables that have one there.
    pub fn zip<U: Copy, V: Copy + PartialEq>(
        &self,
        other: &TableMap<U>,
        combine: impl Fn(T, U) -> Option<V>,
    ) -> TableMap<V> {
        self.exceptions.zip(other, |own, other| combine(own.unwrap_or(self.usual), other?))
    }

    /// One table's value.
    #[inline]
    pub fn get(&self, table: TableId) -> T {
        self.exceptions.get(table).unwrap_or(self.usual)
    }

    /// The values that differ from the usual one.
    pub fn exceptions(&self) -> &TableMap<T> {
        &self.exceptions
    }

    /// Every value that some table has, perhaps more than once.
    pub fn values(&self) -> impl Iterator<Item = T> {
        self.exceptions.runs().map(|(_, value)| value).chain([self.usual])
    }

    /// The most that its exceptions take in a frame.
    pub fn max_bytes(&self) -> usize {
        self.exceptions.max_bytes()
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
