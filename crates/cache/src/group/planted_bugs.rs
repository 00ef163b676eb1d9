//! The planted bugs that need more than one line.

use crate::command::TableGradients;

/// Batches are numbered as they come.
pub(super) fn sort_by_arrival<'a>(tables: impl Iterator<Item = &'a mut TableGradients>) {
    tables.for_each(|table| table.parts.sort_by_key(|(batch, _)| batch.id));
}
