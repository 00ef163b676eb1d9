//! What a host and a shard say about tables, so that neither pays for a table in which nothing has happened.
//!
//! A request names all of its host's [tables](OpenTables), and the position up to which it has [heard](crate::Request::heard)
//! of them. An answer counts the [rounds](crate::Rows::rounds) of the host's job, and lists as *exceptions* the tables that
//! anything else has changed since. So every answer renews the clocks of all the host's tables on that shard.

use embank_rows::{TableId, Version};
use serde::{Deserialize, Serialize};

use crate::cluster::{Fingerprint, LogIndex, TableInfo};
use crate::generation::Generation;
use crate::retention::Retention;
use crate::table_map::TableSet;

/// The tables that a host has open. They include all that its requests have rows or rates of, except perhaps in a retry.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OpenTables {
    /// Which they are.
    pub ids: TableSet,
    /// The highest [`TableInfo::revision`] among them. A shard whose catalog is older is busy.
    pub revision: u64,
    /// Of all of them together, as the host knows them.
    pub fingerprint: Fingerprint,
}

impl OpenTables {
    /// From each table's id, [`TableInfo::revision`] and [`TableInfo::fingerprint`]. A table may come more than once.
    pub fn new(tables: impl IntoIterator<Item = (TableId, u64, Fingerprint)>) -> Self {
        let mut tables = Vec::from_iter(tables);
        let revision = tables.iter().map(|&(_, revision, _)| revision).max().unwrap_or(0);
        tables.sort_by_key(|&(id, ..)| id);
        tables.dedup_by_key(|&mut (id, ..)| id);
        let fingerprint = Fingerprint::of(tables.iter().map(|&(.., it)| Some(it))).unwrap_or_default();
        Self { ids: tables.iter().map(|&(id, ..)| id).collect(), revision, fingerprint }
    }

    /// These tables.
    pub fn of<'a>(tables: impl IntoIterator<Item = &'a TableInfo>) -> Self {
        Self::new(tables.into_iter().map(|it| (it.id, it.revision, it.fingerprint())))
    }
}

/// How one table stands on a shard, as of an answer's position. It holds until a later answer lists the table again.
///
/// All of it follows from the log and from who asks. So it does no harm to be told again, even by a new primary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableNews {
    /// Which table.
    pub table: TableId,
    /// If so, the other fields say nothing.
    pub is_dropped: bool,
    /// Its [`TableInfo::revision`]. If that is above the host's, the bounds were changed: the host must open the table
    /// again, and takes none of its rows from this answer or a later one until then.
    pub revision: u64,
    /// With [`crate::Rows::rounds`] it adds up to the table's *clock* on this shard, for this author. It never falls.
    ///
    /// Between two answers the clock rises at least as much as any row's version, not counting the asker's own
    /// [solo](crate::Push::is_solo) updates. An overwrite adds the read bound to that. A removal of rows, or a reset of the
    /// optimizer's state, adds one more than the read bound. What happens to other tables never moves this number.
    pub outside_clock: u64,
    /// The version of every row that is not stored. It is 0 until the table first loses rows, and rises each time
    /// that it does.
    pub first_version: Version,
    /// It may change at any time. A host must not hold a row's gradients back for so long that the row is taken for idle.
    pub retention: Retention,
    /// See [`crate::transfer::RoundHistory::has_short_leases`].
    pub has_short_leases: bool,
    /// The generation that a new trainer takes.
    pub announced: Generation,
    /// The position of its latest push by another [`crate::Author`], or 0.
    pub outside_write: LogIndex,
}
