//! Tables that inherit the rows of those that they replace.

use embank_rows::Version;
use embank_shard::{RowBlockBuilder, RowHeader, SnapshotError};
use embank_wire::RemovalCause;
use embank_wire::transfer::{Origin, ResumedTable};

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
        cutoff: LogIndex(0),
    });
    assert_eq!(logged.shard.next_rows(&snapshot), Err(SnapshotError::Dropped));
    assert_eq!(snapshot.leave_out_dropped(&logged.shard), [TABLE]);
}

#[test]
fn a_shard_gives_up_a_replaced_table_only_if_it_has_the_whole_load() {
    let load = |table, ids: std::ops::Range<u64>| {
        let mut rows = RowBlockBuilder::default();
        for id in ids.map(RowId) {
            rows.add(&RowHeader { id, version: Version(1), ..RowHeader::default() }, &[0; 8]);
        }
        LogEntry::Load { table, rows: rows.finish() }
    };
    let origin = Origin { checkpoint: 1, ..Origin::default() };
    let resume =
        |table, origin| LogEntry::Resume(vec![ResumedTable { table, origin, ..ResumedTable::default() }]);
    for (is_restore, entries_seen) in
        [true, false].into_iter().flat_map(|it| (0..=4).map(move |seen| (it, seen)))
    {
        let (mut logged, twin) = (Logged::new(config(), SGD, Staleness::default()), TableId(2));
        logged.change_catalog(|catalog| catalog.tables[0].loading = true);
        logged.apply(load(TABLE, 0..5));
        logged.apply(resume(TABLE, origin));
        logged.change_catalog(|catalog| catalog.tables[0].loading = false);
        let mut cluster = logged.shard.catalog().clone();
        let live = cluster.tables[0].clone();

        let name = format!("{} 1", live.name);
        cluster.tables.push(TableInfo {
            id: twin,
            name,
            loading: true,
            heartbeats: is_restore.into(),
            ..live.clone()
        });
        (cluster.revision, cluster.last_table) = (cluster.revision + 1, twin);
        let last = if is_restore { origin } else { Origin::default() };
        let late_copy_of_first = resume(twin, Origin::default());
        let entries =
            [LogEntry::Catalog(cluster.clone()), load(twin, 0..2), resume(twin, last), late_copy_of_first];
        for entry in entries.into_iter().take(entries_seen) {
            logged.apply(entry);
        }

        cluster.tables = vec![TableInfo { id: twin, cursor_id: Some(TABLE), ..live }];
        for changed in [1, 0] {
            cluster.revision += 1;
            let change = logged.shard.change_to(&cluster);
            assert_eq!(change.changed.len(), changed);
            logged.apply(LogEntry::CatalogChange(change));
            let found = logged.shard.table_stats(twin).unwrap();
            assert_eq!(
                (found.rows, found.origin),
                if entries_seen >= 3 { (2, last) } else { (5, Origin::default()) }
            );
        }
    }
}

#[test]
fn a_missed_load_of_release_0_3_strands_the_rows_of_its_namesake() {
    let mut logged = Logged::new(config(), SGD, Staleness::default());
    let mut rows = RowBlockBuilder::default();
    rows.add(&RowHeader { id: RowId(7), version: Version(1), ..RowHeader::default() }, &[0; 8]);
    logged.change_catalog(|catalog| catalog.tables[0].loading = true);
    logged.apply(LogEntry::Load { table: TABLE, rows: rows.finish() });
    logged.change_catalog(|catalog| catalog.tables[0].loading = false);
    let strands = |table: &TableInfo| {
        let mut cluster = logged.shard.catalog().clone();
        (cluster.revision, cluster.last_table) = (cluster.revision + 1, table.id);
        cluster.tables = vec![table.clone()];
        logged.shard.would_strand_rows(&logged.shard.change_to(&cluster))
    };
    let loaded = TableInfo { id: TableId(2), is_imported: true, ..logged.shard.catalog().tables[0].clone() };
    assert!(strands(&loaded));
    assert!(!strands(&TableInfo { name: "other".into(), ..loaded.clone() }));
    assert!(
        !strands(&TableInfo { is_imported: false, ..loaded.clone() }),
        "it was dropped and declared anew"
    );
    assert!(!strands(&TableInfo { inherits: Some(TABLE), ..loaded }), "an heir keeps them");
}
