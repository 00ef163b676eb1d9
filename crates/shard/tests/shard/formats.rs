//! The bytes of the log. Fields are numbered by their order, so moving one would make old logs mean something else.

use std::time::Duration;

use embank_rows::{
    Format, Init, KeptGradient, Optimizer, Precision, RowId, RowUpdate, TableId, TableSpec, Uses, Version,
};
use embank_shard::{Deletion, Loader, LogEntry, Round, RowBlockBuilder, RowHeader, ShardConfig};
use embank_wire::control::{DeletionId, DeletionTicket};
use embank_wire::transfer::{ResumedTable, RoundHistory};
use embank_wire::{
    Author, Catalog, CatalogChange, Contents, FenceStage, Forecast, History, JobId, LogIndex, Moment, Part,
    Push, PushedRow, PushedRowsBuilder, RemovalCause, Retention, RetentionCounts, RoundTag, Sequence, Shape,
    Staleness, Step, TableInfo, Verdict, WriterId,
};

/// One entry of each kind, in which no two neighbouring fields are equal.
fn entries() -> Vec<LogEntry> {
    let optimizer = Optimizer::Adam {
        lr: 0.5,
        beta1: 0.25,
        beta2: 0.125,
        eps: 1.0,
        weight_decay: 0.0625,
        corrects_eps: false,
        decays_first: false,
        skips_correction: false,
    };
    let spec = TableSpec::new(2, optimizer, Init::Normal { mean: 2.0, std: 4.0, seed: 3 });
    let staleness =
        Staleness { slack: Some(8.0), read_bound: 4, write_bound: 5, adaptive: true, stride: None };
    let tables = vec![TableInfo {
        id: TableId(6),
        name: "t".into(),
        spec,
        staleness,
        revision: 7,
        loading: true,
        retention: Default::default(),
        is_imported: false,
        starts_with_short_leases: false,
        inherits: None,
        salt: None,
        closed_by: 0,
        cursor_id: None,
        branch_history: None,
        heartbeats: 0,
        imported_over: None,
        is_operators: None,
        num_embeddings: None,
        padding: None,
    }];
    let catalog =
        Catalog { revision: 8, history: History(9), last_table: TableId(10), tables, last_loss: History(0) };

    let mut block = RowBlockBuilder::default();
    let header = RowHeader { id: RowId(23), version: Version(24), usage: [25; 12], changed_at: LogIndex(26) };
    block.add(&header, &1f32.to_le_bytes());
    let history = RoundHistory {
        rounds_before_reset: 0,
        rate_sum: 0,
        watch: Default::default(),
        rounds: 27,
        next_step: Step(28),
        hosts: 29,
        peak_rate: 4.0,
        rates: vec![(Step(30), 2.0)],
        has_short_leases: false,
    };
    let entries = vec![
        LogEntry::Epoch,
        LogEntry::Catalog(catalog),
        LogEntry::Open,
        LogEntry::Close { writer: WriterId(31) },
        LogEntry::Load { table: TableId(32), rows: block.finish() },
        LogEntry::Remove {
            table: TableId(33),
            ids: vec![RowId(34), RowId(35)],
            cause: Default::default(),
            cutoff: Default::default(),
        },
        LogEntry::Resume(vec![ResumedTable {
            table: TableId(36),
            updates: 37,
            history,
            ..Default::default()
        }]),
    ];
    [entries, entries_of_retention()].concat()
}

/// Pushes and rounds as format 7 has them, and a change of the catalog.
fn flat_entries() -> Vec<LogEntry> {
    let mut rows = PushedRowsBuilder::default();
    rows.begin_block(
        Shape { format: Format::Int8, dim: 1, state_floats: 1 },
        Contents::Moves,
        1,
        &Default::default(),
    );
    for table in [15, 13].map(TableId) {
        rows.begin_table(table, 0.5, 39);
        let update = RowUpdate { lr: 0.25, steps: 11, gradient: &[1.0], state: &[2.0], uses: Uses(38) };
        rows.add_update(
            PushedRow { id: RowId(12), updates: 13, occurrences: 14 },
            update,
            Precision::FINEST,
            0,
        );
    }
    let mut rows = rows.finish();
    rows.set_verdicts(vec![(0, Verdict::Admit(KeptGradient(63))), (1, Verdict::Count(KeptGradient(0)))]);
    let (writer, sequence, author) = (WriterId(16), Sequence(17), Author(5));
    let push = Push { writer, sequence, tag: None, rows, author, is_solo: true, held: 6, ..Push::default() };
    let part = |host, pushes: &[(u32, u64)], reads: &[(u32, u64)]| {
        let [pushes, reads] =
            [pushes, reads].map(|rows| rows.iter().map(|it| (TableId(it.0), RowId(it.1))).collect());
        let (rates, forecast) =
            ([18, 19].map(|id| (TableId(id), 2.0)), Forecast { pushes, reads, is_compact: true });
        let (job, rates, forecast) = (JobId(52), rates.into_iter().collect(), Some(forecast));
        let tag =
            RoundTag { job, host, part: Part::Last, rates, is_exact: true, forecast, ..RoundTag::default() };
        Push { tag: Some(tag), ..push.clone() }
    };
    // Among so many the filter makes a few mistakes, and those pin its hash.
    let many = Vec::from_iter((0..128).map(|id| (57, id)));
    let parts =
        vec![part(0, &[(57, 58), (57, 59), (60, 58)], &[(57, 61), (60, 62)]), part(1, &[(60, 62)], &many)];
    let tables = [57, 60].map(|id| crate::table(TableId(id), crate::SGD, Staleness::default())).into();
    let catalog =
        Catalog { revision: 2, history: History(3), last_table: TableId(61), tables, last_loss: History(4) };
    let before = Catalog {
        revision: 1,
        tables: vec![crate::table(TableId(7), crate::SGD, Staleness::default())],
        ..Catalog::default()
    };
    vec![
        LogEntry::Round(Round { rules: 3, ..Round::new(Some(Step(53)), 2, parts, &catalog) }),
        LogEntry::Push(push),
        LogEntry::CatalogChange(CatalogChange::between(&before, &catalog)),
    ]
}

fn entries_of_retention() -> Vec<LogEntry> {
    let retention = Retention { min_count: Some(40), ttl: Some(0.5), max_rows: Some(41) };
    let tables = vec![TableInfo { retention, ..crate::table(TableId(42), crate::SGD, Staleness::default()) }];
    let retention = RetentionCounts {
        rows_admitted: 44,
        updates_not_admitted: 45,
        rows_expired: 46,
        rows_evicted: 47,
        rows_deleted: 48,
    };
    let remove = |cause| LogEntry::Remove {
        table: TableId(50).candidates(),
        ids: Vec::new(),
        cause,
        cutoff: Default::default(),
    };
    vec![
        LogEntry::Catalog(Catalog { tables, ..Catalog::default() }),
        LogEntry::Resume(vec![ResumedTable { retention, time_ms: 49, ..Default::default() }]),
        remove(RemovalCause::Expired),
        remove(RemovalCause::Evicted),
        LogEntry::Tick { elapsed_ms: 51, idle: Default::default() },
    ]
}

#[test]
fn each_kind_of_entry_keeps_its_bytes() {
    let pinned = include_str!("entries.hex").lines().map(|line| LogEntry::decode(&unhex(line)).unwrap());
    assert_eq!(Vec::from_iter(pinned.filter(|entry| !is_earlier(entry))), entries());
    let written = Vec::from_iter(entries().iter().map(hex));
    assert!(written.iter().all(|line| include_str!("entries.hex").lines().any(|pinned| pinned == line)));
    assert_eq!(
        Vec::from_iter(flat_entries().iter().map(hex)),
        Vec::from_iter(include_str!("entries-7.hex").lines())
    );
    flat_entries().iter().for_each(|entry| assert_eq!(LogEntry::decode(&entry.encode()).as_ref(), Ok(entry)));
}

/// Only two of the pinned pushes have a tag, which no log holds.
#[test]
fn pushes_and_rounds_of_earlier_formats_are_read_without_losing_a_byte() {
    let more = [
        "0b430808100928013801440c",
        "0b430808100928013802440c",
        "0b2308021004230803134002a0010114242805240c",
        WITHOUT_OVERLAPS,
    ];
    let all = include_str!("entries.hex")
        .lines()
        .chain(more)
        .map(|line| (line, LogEntry::decode(&unhex(line)).unwrap()));
    let earlier = Vec::from_iter(all.filter(|(_, entry)| is_earlier(entry)));
    assert_eq!((earlier.len(), earlier.iter().filter(|(line, entry)| hex(entry) != *line).count()), (12, 2));
}

/// A round that was logged before there were overlaps.
const WITHOUT_OVERLAPS: &str = concat!(
    "0b43081410161b081215000000401c230810101123080f130801150000003f1a080c0000",
    "00000000002209770d00260b0000803e2a03023c7e3204000000401424242801440c"
);

fn is_earlier(entry: &LogEntry) -> bool {
    matches!(entry, LogEntry::EarlierPush(_) | LogEntry::EarlierRound(_))
}

fn hex(entry: &LogEntry) -> String {
    entry.encode().iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn a_deletion_and_a_shortening_of_leases_keep_their_bytes() {
    let ticket = DeletionTicket { id: DeletionId(4), history: History(5), position: LogIndex(6) };
    let (ids, candidates, abandoned) = (vec![RowId(2)], vec![RowId(3)], vec![DeletionId(7)]);
    let deletion = LogEntry::Delete(Deletion {
        table: TableId(1),
        ids,
        candidates,
        ticket,
        abandoned,
        moves_moment: Default::default(),
    });
    let entries = [deletion, LogEntry::ShortenLeases(TableId(10))];
    assert_eq!(entries.each_ref().map(hex), ["0b5b080110021803230804100518062428075c0c", "0b700a0c"]);
}

#[test]
fn no_push_adds_more_to_an_entry_than_is_counted_for_it() {
    let mut rows = crate::builder(
        TableId(u32::MAX),
        Shape { format: Format::Int8, ..crate::shape(1) },
        Contents::Updates,
    );
    (0..300_000)
        .for_each(|id| rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: u32::MAX }, &[1.0], 0));
    let rows = crate::joined(&vec![rows.finish(); 3]);
    let push = Push {
        positions: Default::default(),
        writer: WriterId(u64::MAX),
        sequence: Sequence(u64::MAX),
        tag: None,
        rows,
        author: Author(u64::MAX),
        is_solo: true,
        held: u64::MAX,
    };
    let entry = LogEntry::Round(crate::round(Some(Step(u64::MAX)), u32::MAX, vec![push; 2]));
    assert!(entry.encode().len() <= entry.bytes());
}

#[test]
fn the_mark_of_an_epoch_keeps_its_bytes() {
    assert_eq!(LogEntry::Mark(embank_wire::Mark(7)).encode()[..], [0x0b, 0x60, 7, 0x0c]);
}

/// It has lost rows to a `ttl` and forgotten a writer. Its files begin with this block.
#[test]
fn a_shards_header_keeps_its_bytes() {
    let config = ShardConfig { tombstones: 1, ..crate::config() };
    let mut logged = crate::Logged::new(config, crate::SGD, Staleness::default());
    logged.change_catalog(|catalog| catalog.tables[0].retention.ttl = Some(0.5));
    for writer in [logged.open(), logged.open()] {
        logged.apply(LogEntry::Close { writer });
    }
    logged.apply(LogEntry::Remove {
        table: crate::TABLE,
        ids: vec![RowId(9)],
        cause: RemovalCause::Expired,
        cutoff: LogIndex(3),
    });
    logged.apply(earlier_fence(4, FenceStage::ResetState));
    logged.apply(earlier_fence(5, FenceStage::Enforce));
    logged.apply(earlier_fence(6, FenceStage::Announce));
    let writer = logged.open();
    logged.apply(LogEntry::Silence { writer, lasted: Duration::from_secs(7) });
    for author in [20, 21].map(Author) {
        let mut rows = crate::builder(crate::TABLE, crate::shape(2), Contents::Updates);
        rows.begin_table(crate::TABLE, 1.0, 15);
        rows.add(PushedRow { id: RowId(1), updates: 1, occurrences: 1 }, &[1.0; 2], 0);
        let push = logged.part(writer, None, vec![rows.finish()]);
        logged.apply(LogEntry::Push(Push { tag: None, author, ..push }));
    }
    let header = |logged: &crate::Logged| {
        let bytes = logged.shard.next_block(&mut logged.shard.scan(), 0).unwrap();
        String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")))
    };
    // Format 9 adds the tables that writers have stepped and their latest rounds, at the end of theirs.
    let pinned = include_str!("header.hex").replace('\n', "");
    assert_eq!(header(&logged), pinned.replace("4c1c23", "4c68031c23"));
    // Format 7 adds each author's own rises and rounds.
    for (author, step) in [(22, 23), (24, 25)] {
        let part = logged.part(writer, Some(0.25), vec![crate::block(crate::TABLE, 1, &[(1, 1.0)])]);
        let round =
            crate::round(Some(Step(step)), 26, vec![Push { author: Author(author), held: 27, ..part }]);
        logged.apply(LogEntry::Round(Round { rules: 3, ..round }));
    }
    let pinned = include_str!("header-7.hex").replace('\n', "");
    assert_eq!(header(&logged), pinned.replace("541c23", "5463080b13080110011464680373080b1010741c23"));
    let earlier = Loader::new(crate::config(), Default::default(), unhex(&pinned)).unwrap();
    assert!(earlier.finish(logged.shard.applied()).unwrap().0.may_have_stepped(writer, TableId(99)));
    assert!(!logged.shard.may_have_stepped(writer, TableId(99)));
}

fn earlier_fence(generation: u64, stage: FenceStage) -> LogEntry {
    let LogEntry::Fence(fence) = crate::fence(generation, stage) else { unreachable!() };
    LogEntry::Fence(embank_wire::Fence { renews_usage: false, ..fence })
}

fn unhex(hex: &str) -> bytes::Bytes {
    (0..hex.len()).step_by(2).map(|i| u8::from_str_radix(&hex[i..i + 2], 16).unwrap()).collect()
}

#[test]
fn what_format_6_has_added_to_entries_keeps_its_bytes() {
    let (writer, table) = (WriterId(2), TableId(3));
    let entries = [
        LogEntry::Remove { table, ids: Vec::new(), cause: RemovalCause::Expired, cutoff: LogIndex(6) },
        LogEntry::Delete(Deletion { moves_moment: true, ..Deletion::default() }),
        LogEntry::Resume(vec![ResumedTable { moment: Moment(7), steps: 8, ..Default::default() }]),
        earlier_fence(9, FenceStage::ResetState),
        LogEntry::Silence { writer, lasted: Duration::from_secs(10) },
    ];
    let pinned = [
        "0b3b0803180120063c0c",
        "0b5b30015c0c",
        "0b4b0b300738080c4c0c",
        "0b8b011001180920038c010c",
        "0b9301080213080a1494010c",
    ];
    assert_eq!(entries.each_ref().map(LogEntry::encode), pinned.map(unhex));
}

/// That header is of a shard that has lost a row to its `ttl` 33 times, and forgotten one of two writers.
#[test]
fn a_header_of_format_5_is_read_and_its_fences_replay_as_nothing() {
    let header = unhex(&include_str!("header-5.hex").replace('\n', ""));
    let loader = Loader::new(crate::config(), Default::default(), header).unwrap();
    let (mut shard, _) = loader.finish(LogIndex(39)).unwrap();
    let stats = shard.table_stats(crate::TABLE).unwrap();
    assert_eq!(stats.retention.rows_expired, 33);
    assert_eq!(shard.writer(WriterId(4)), embank_shard::WriterState::Closed { applied: Sequence(0) });
    for entry in ["0b68010c", "0b7b080510017c0c", "0b8001010c"] {
        shard.apply(shard.applied().next(), &LogEntry::decode(&unhex(entry)).unwrap());
    }
    assert_eq!(shard.table_stats(crate::TABLE), Some(stats));
}
