//! Whatever workers and operators ask of a shard: what passes its checks applies, poisons no row, and scans.
#![no_main]

use embank_fuzz::{Row, catalog, push, round, rows_of, seed, settings, values};
use embank_rows::{Format, Precision, RowId, RowUpdate, TableId};
use embank_shard::{Admission, Listener, Loader, LogEntry, Preview, RowBlock, Shard, SweepState};
use embank_wire::{
    Contents, Forecast, HotRow, HotRows, InForecast, JobId, LogIndex, Nominees, OpenTables, Part, Push,
    PushedRow, Read, ReadKind, RoundTag, RowListBuilder, Shape, Stride, WantedRowsBuilder, WindowPart,
};

/// Raw bytes almost never make whole rows, so most of the steps help them along.
#[derive(serde::Serialize, serde::Deserialize)]
enum Step {
    Push(Row, f32, f32),
    Round(Option<embank_wire::Step>, Vec<(Row, f32)>, f32),
    /// Adds a part to the round that reads see.
    Stage(RoundTag, Row, f32),
    Load([[u8; 20]; 2]),
    Write(LogEntry),
    Read(Read, OpenTables, LogIndex),
    /// With a cutoff that is so many entries behind.
    Sweep(u8),
    /// A round of last parts with these forecasts, and a read ahead that this host makes at this place.
    Forecasts(Vec<Forecast>, (u8, u8), Row),
    /// A lone writer's row, with this value and this in all of its state.
    WholeRow(Row, f32, f32),
    /// A round of parts that end a window with these, and a read of its hot rows.
    Window(Stride, Vec<WindowPart>, Row),
}

fn write(shard: &mut Shard, entry: &LogEntry) {
    // Only the coordinator, which checks it, can change the catalog.
    if !matches!(entry, LogEntry::Catalog(_) | LogEntry::CatalogChange(_)) && shard.check(entry).is_ok() {
        let mut entry = entry.clone();
        Admission::default().decide(shard, shard.applied().next(), &mut entry);
        shard.apply(shard.applied().next(), &LogEntry::decode(&entry.encode()).unwrap());
    }
}

fn read_ahead(shard: &Shard, kind: ReadKind) {
    let mut rows = WantedRowsBuilder::default();
    rows.begin_block(Shape::of(Format::F32, &shard.catalog().tables[0].spec));
    (0..16).for_each(|id| rows.add_id(TableId(0), RowId(id)));
    let (read, listener) = (Read { kind, rows: rows.finish(), ..Read::default() }, Listener::default());
    assert!(shard.read(&read, &listener, None).unwrap().row_bytes() <= shard.max_reply_bytes(&read));
}

fn write_seeds() {
    let row = |table| (table, 1, 1, 2);
    let list = |ids: [u64; 2]| {
        let mut list = RowListBuilder::default();
        ids.into_iter().for_each(|id| list.add(TableId(0), RowId(id)));
        list.finish()
    };
    let forecasts =
        [[1, 2], [2, 3]].map(|ids| Forecast { pushes: list(ids), reads: list(ids), ..Forecast::default() });
    seed("entries", "forecasts", &[], [Step::Forecasts(forecasts.into(), (0, 0), row(0))]);
    for table in 0..4 {
        let mut rows = WantedRowsBuilder::default();
        rows.begin_block(Shape::of(Format::Compact, &catalog().tables[usize::from(table)].spec));
        rows.add_id(TableId(table.into()), RowId(1));
        let step = embank_wire::Step(1);
        let peek = Read { kind: ReadKind::Peek { step }, rows: rows.finish(), ..Read::default() };
        let (mut moves, floats) =
            (HotRows::default(), catalog().tables[usize::from(table)].spec.row_floats());
        moves.push(
            HotRow { table: TableId(table.into()), id: RowId(1), ..HotRow::default() },
            &vec![0.5; floats],
        );
        let nominees = Nominees::new(list([1, 2]), [9, 300].into_iter(), false);
        let window = WindowPart { trained_steps: 1, nominees, moves, has_all_sums: true, checksum: 0 };
        let windows = [0, 1].map(|_| Step::Window(Stride::ALL[1], vec![window.clone(); 2], row(table)));
        seed("entries", &format!("windows-{table}"), &[], windows);
        let steps = [
            Step::Write(LogEntry::Push(push(&embank_fuzz::shard(), 0, row(table), 1.0, 0.1))),
            Step::Round(Some(embank_wire::Step(0)), vec![(row(table), 1.0); 2], 0.1),
            Step::Stage(RoundTag { step, hosts: 1, ..RoundTag::default() }, row(table), 1.0),
            Step::Read(peek, OpenTables::default(), LogIndex(0)),
            // A negative sum of squares would make the next step's values NaN.
            Step::WholeRow(row(table), 1.0, -1.0),
            Step::Push(row(table), 0.5, 0.1),
            Step::Load([[1; 20]; 2]),
            Step::Sweep(0),
        ];
        seed("entries", &format!("table-{table}"), &[], steps);
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |data: &[u8]| {
    let mut shard = embank_fuzz::shard();
    let mut preview = None;
    for step in values(data) {
        match step {
            Step::Push(row, gradient, lr) => {
                let entry = LogEntry::Push(push(&shard, 0, row, gradient, lr));
                write(&mut shard, &entry);
            }
            Step::Round(step, rows, lr) => {
                let pushes =
                    (0..4).zip(rows).map(|(host, (row, gradient))| push(&shard, host, row, gradient, 0.1));
                let entry = round(step, pushes.collect(), lr);
                write(&mut shard, &entry);
            }
            Step::Stage(tag, row, gradient) => {
                let (step, hosts) = (tag.step, tag.hosts);
                let part = Push { tag: Some(tag), ..push(&shard, 0, row, gradient, 0.1) };
                if shard.check_push(&part).is_ok() {
                    preview.get_or_insert_with(|| Preview::new(Some(step), hosts)).add(&shard, &part);
                }
            }
            Step::Forecasts(forecasts, (host, place), row) => {
                let (job, step, hosts) = (JobId(0), embank_wire::Step(0), forecasts.len() as u32);
                let parts = (0..4).zip(forecasts).map(|(host, forecast): (u8, _)| {
                    let tag = RoundTag {
                        job,
                        step,
                        host: host.into(),
                        hosts,
                        part: Part::Last,
                        forecast: Some(forecast),
                        ..RoundTag::default()
                    };
                    Push { tag: Some(tag), ..push(&shard, host, row, 1.0, 0.1) }
                });
                let entry = round(Some(step), parts.collect(), 0.1);
                write(&mut shard, &entry);
                let forecast = Some(InForecast { job, host: host.into(), place: place.into() });
                read_ahead(&shard, ReadKind::Ahead { step: embank_wire::Step(2), forecast });
            }
            Step::Window(stride, windows, row) => {
                let (turn, hosts) = (embank_wire::Step(shard.applied().0), windows.len() as u32);
                let parts = Vec::from_iter((0..4).zip(windows).map(|(host, window): (u8, _)| {
                    let (part, window) = (Part::Window { stride }, Some(Box::new(window)));
                    let tag = RoundTag { step: turn, host: host.into(), hosts, part, window, ..RoundTag::default() };
                    Push { tag: Some(tag), ..push(&shard, host, row, 1.0, 0.1) }
                }));
                if parts.iter().all(|part| shard.check_push(part).is_ok()) {
                    let entry = LogEntry::Round(shard.round_of(Some(turn), hosts, parts));
                    write(&mut shard, &entry);
                }
                read_ahead(&shard, ReadKind::Window { turn, stride, is_ahead: true, hot_of: Some(JobId(0)) });
            }
            Step::WholeRow(row @ (table, id, updates, occurrences), value, state) => {
                let mut whole = push(&shard, 0, row, 0.0, 0.1);
                let state = vec![state; catalog().tables[usize::from(table % 4)].spec.state_floats()];
                let (value, mut rows) = ([value], rows_of(table, Contents::WholeRows, 0.1));
                let update = RowUpdate { state: &state, ..RowUpdate::plain(&value, 0.1) };
                rows.add_update(
                    PushedRow { id: RowId(u64::from(id % 8)), updates, occurrences },
                    update,
                    Precision::FINEST,
                    0,
                );
                whole.rows = rows.finish();
                write(&mut shard, &LogEntry::Push(whole));
            }
            Step::Load(row) => {
                write(
                    &mut shard,
                    &LogEntry::Load { table: TableId(4), rows: RowBlock::from_bytes(row.concat().into()) },
                );
            }
            Step::Write(entry) => write(&mut shard, &entry),
            Step::Sweep(behind) => {
                let cutoff = LogIndex(shard.applied().0.saturating_sub(behind.into()));
                for table in Vec::from_iter(shard.swept_tables()) {
                    let mut sweep = shard.begin_sweep(table, cutoff);
                    while shard.advance_sweep(&mut sweep) != SweepState::Done {
                        shard.take_victims(&mut sweep, cutoff).iter().for_each(|entry| write(&mut shard, entry));
                    }
                }
            }
            Step::Read(read, tables, heard) => {
                if let Ok(answer) = shard.read(&read, &Listener { tables, heard }, preview.as_mut()) {
                    for (wanted, found) in answer.found.blocks(&read.rows) {
                        assert_eq!(found.iter().count(), wanted.iter().count());
                    }
                }
            }
        }
    }

    for table in catalog().tables.iter().filter(|table| !table.loading) {
        let snapshot = shard.snapshot(&[(table.id, LogIndex(0))]).unwrap();
        while let Some((_, block)) = shard.next_rows(&snapshot).unwrap() {
            let mut rows = block.rows(table.spec.row_floats()).unwrap();
            assert!(rows.all(|row| Format::F32.is_within(row.floats, 1, f32::MAX)));
        }
    }
    let mut scan = shard.scan();
    let header = shard.next_block(&mut scan, 100).unwrap();
    let mut loader = Loader::new(settings(), Default::default(), header).unwrap();
    while let Some(block) = shard.next_block(&mut scan, 100) {
        loader.add_copied(&block).unwrap();
    }
    assert_eq!(loader.finish(shard.applied()).unwrap().0.digest(), shard.digest());
});
