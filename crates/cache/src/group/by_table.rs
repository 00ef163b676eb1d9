//! A value for each table, since a step looks some up for each of hundreds.

use std::ops::{Index, IndexMut};

use crate::config::Handle;

/// A table that was never written has the default. Only the handles of open tables may be written.
#[derive(Clone, Default)]
pub(super) struct ByTable<T> {
    values: Vec<T>,
    default: T,
}

impl<T> Index<Handle> for ByTable<T> {
    type Output = T;

    #[inline]
    fn index(&self, table: Handle) -> &T {
        self.values.get(table.0 as usize).unwrap_or(&self.default)
    }
}

impl<T: Default> IndexMut<Handle> for ByTable<T> {
    #[inline]
    fn index_mut(&mut self, table: Handle) -> &mut T {
        if self.values.len() <= table.0 as usize {
            self.values.resize_with(table.0 as usize + 1, T::default);
        }
        &mut self.values[table.0 as usize]
    }
}

impl<T> ByTable<T> {
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut()
    }
}
