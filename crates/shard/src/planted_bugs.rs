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

/// The hidden table that has followed a dropped `id`, or else that itself.
pub(crate) fn next_twin(shard: &crate::Shard, id: embank_rows::TableId) -> embank_rows::TableId {
    let twin = shard.catalog.tables.iter().find(|it| it.is_hidden() && it.id > id);
    twin.filter(|_| shard.catalog.table(id).is_none()).map_or(id, |twin| twin.id)
}

pub(crate) fn is_hidden(shard: &crate::Shard, id: embank_rows::TableId) -> bool {
    shard.catalog.table(id).is_some_and(|table| table.is_hidden())
}

/// The table that a restore has put in the place of `id`, or else that itself.
pub(crate) fn successor(shard: &crate::Shard, id: embank_rows::TableId) -> embank_rows::TableId {
    let twin = shard.catalog.tables.iter().find(|it| (it.id_in_cursors()..it.id).contains(&id));
    twin.filter(|_| shard.catalog.table(id).is_none()).map_or(id, |twin| twin.id)
}
