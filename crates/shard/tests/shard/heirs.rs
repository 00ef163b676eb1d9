//! What a restore in place means for those who still read the table that it has replaced.

use embank_rows::Version;
use embank_shard::{RowBlockBuilder, RowHeader, SnapshotError};
use embank_wire::RemovalCause;

use super::*;

#[test]
fn a_snapshot_does_not_pass_for_whole_once_an_heir_has_removed_its_rows() {
    let (mut logged, heir, id) = (Logged::new(config(), SGD, Staleness::default()), TableId(2), RowId(7));
    let mut rows = RowBlockBuilder::default();
    rows.add(&RowHeader { id, version: Version(1), ..RowHeader::default() }, &[0; 8]);
    logged.change_catalog(|catalog| catalog.tables[0].loading = true);
    logged.apply(LogEntry::Load { table: TABLE, rows: rows.finish() });
    logged.change_catalog(|catalog| catalog.tables[0].loading = false);
    let snapshot = logged.shard.snapshot(&[(TABLE, LogIndex(0))]).unwrap();

    logged.change_catalog(|catalog| {
        catalog.tables[0] =
            TableInfo { id: heir, loading: true, inherits: Some(TABLE), ..catalog.tables[0].clone() }
    });
    assert_eq!(logged.counts(heir).unwrap().rows, 1);
    logged.apply(LogEntry::Remove {
        table: heir,
        ids: vec![id],
        cause: RemovalCause::Undone,
        cut: LogIndex(0),
    });
    assert_eq!(logged.shard.next_rows(&snapshot), Err(SnapshotError::Dropped));
    assert_eq!(snapshot.leave_out_dropped(&logged.shard), [TABLE]);
}
