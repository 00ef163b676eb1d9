//! The planted bugs that need more than one line.

use embank_rows::{Rounding, RowId, RowUpdate, Version};
use embank_wire::LogIndex;

/// Now and then, an update that moves nothing.
pub(crate) fn blunted(update: RowUpdate<'_>, index: LogIndex) -> RowUpdate<'_> {
    if !index.0.is_multiple_of(64) {
        return update;
    }
    RowUpdate::plain(update.gradient, 0.0)
}

pub(crate) fn by_position(id: RowId, index: LogIndex) -> Rounding {
    Rounding::Random(id, Version(index.0))
}

/// The table that has inherited the rows of `id`, or else that itself.
pub(crate) fn heir_of(shard: &crate::Shard, id: embank_rows::TableId) -> embank_rows::TableId {
    let mut heirs = shard.catalog.tables.iter().filter(|it| (it.rows_id()..it.id).contains(&id));
    heirs.next().filter(|_| shard.catalog.table(id).is_none()).map_or(id, |heir| heir.id)
}

pub(crate) fn is_closed(shard: &crate::Shard, id: embank_rows::TableId) -> bool {
    shard.catalog.table(id).is_some_and(|table| table.is_closed())
}
