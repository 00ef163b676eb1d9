//! Which rows a read ahead defers, once hosts have said what they will push and read.

use embank_rows::{Format, RowId};
use embank_shard::{JobOverlaps, Loader, LogEntry, Round, Shard};
use embank_wire::{Forecast, Found, InForecast, JobId, Part, ReadKind, RoundTag, Staleness, Step, WriterId};

use crate::{ADAGRAD, Logged, config, read};

/// The rows that a host will push, and those that it reads. No row was ever written, so all are urgent.
type Plans<'a> = Option<(&'a [u64], &'a [u64])>;

fn round(logged: &mut Logged, hosts: [(WriterId, Plans<'_>); 2]) {
    let list = |ids: &[u64]| ids.iter().map(|&id| (crate::TABLE, RowId(id))).collect();
    let parts = hosts.map(|(writer, plans)| {
        let forecast = plans.map(|(pushes, reads)| Forecast {
            pushes: list(pushes),
            reads: list(reads),
            is_compact: false,
        });
        let mut push = logged.part(writer, None, Vec::new());
        push.tag = push.tag.map(|tag| RoundTag { part: Part::Last, forecast, ..tag });
        push
    });
    logged.apply(LogEntry::Round(crate::round(Some(Step(0)), 2, parts.into())));
}

/// The rows that are deferred, and which of the host's first two pushes will be peeked at.
fn read_ahead(shard: &Shard, host: u32, place: u32, ids: &[u64]) -> (Vec<u64>, [bool; 2]) {
    let kind = ReadKind::Ahead { step: Step(2), forecast: Some(InForecast { job: JobId(1), host, place }) };
    let read = read(shard, kind, Format::F32, ids.iter().copied().map(crate::wanted));
    let answer = shard.read(&read, &Default::default(), None).unwrap();
    let found = ids.iter().zip(answer.found.blocks(&read.rows).flat_map(|(_, block)| block.iter()));
    let deferred = found.filter(|(_, found)| *found == Found::Deferred).map(|(&id, _)| id).collect();
    (deferred, [0, 1].map(|place| answer.peeked.has(place)))
}

fn after_a_round_with_forecasts() -> (Logged, [WriterId; 2]) {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness::default());
    let [a, b] = [logged.open(), logged.open()];
    round(&mut logged, [(a, Some((&[1, 2], &[2, 3, 4]))), (b, Some((&[5, 4], &[6, 7])))]);
    (logged, [a, b])
}

#[test]
fn only_rows_that_some_host_pushes_and_some_host_reads_are_peeked_at() {
    let (logged, _) = after_a_round_with_forecasts();
    assert_eq!(read_ahead(&logged.shard, 0, 0, &[2, 3, 4]), (vec![2, 4], [false, true]));
    assert_eq!(read_ahead(&logged.shard, 1, 0, &[6, 7]), (vec![], [false, true]));
    assert_eq!(read_ahead(&logged.shard, 0, 1, &[3, 4]).0, [4], "a large read comes in several");
}

#[test]
fn if_one_host_makes_no_forecast_all_urgent_rows_are_peeked_at() {
    let (mut logged, [a, b]) = after_a_round_with_forecasts();
    round(&mut logged, [(a, Some((&[1, 2], &[2, 3, 4]))), (b, None)]);
    assert_eq!(read_ahead(&logged.shard, 0, 0, &[2, 3, 4]), (vec![2, 3, 4], [true, true]));
}

#[test]
fn the_answer_outlasts_the_hosts_writer_and_a_copy_to_a_new_replica() {
    let (mut logged, [writer, _]) = after_a_round_with_forecasts();
    logged.apply(LogEntry::Close { writer });
    let header = logged.shard.next_block(&mut logged.shard.scan(), 300).unwrap();
    let loader = Loader::new(config(), Default::default(), header).unwrap();
    let (copy, _) = loader.finish(logged.shard.applied()).unwrap();
    assert_eq!(read_ahead(&copy, 0, 0, &[2, 3, 4]), (vec![2, 4], [false, true]));
}

#[test]
fn a_job_whose_forecasts_other_jobs_have_crowded_out_is_told_so() {
    let (mut logged, writers) = after_a_round_with_forecasts();
    let is_told = |shard: &Shard| {
        let kind = ReadKind::Ahead {
            step: Step(2),
            forecast: Some(InForecast { job: JobId(1), host: 0, place: 0 }),
        };
        shard
            .read(&read(shard, kind, Format::F32, []), &Default::default(), None)
            .unwrap()
            .has_forgotten_forecast
    };
    let rows = || (0..1 << 20).map(|id| (crate::TABLE, RowId(id))).collect();
    let large = Forecast::overlaps(&[&Forecast { pushes: rows(), reads: rows(), is_compact: false }], |_| {
        embank_rows::ShardSalt(0)
    });
    for job in 2..10 {
        assert!(!is_told(&logged.shard));
        let overlaps = JobOverlaps { job: JobId(job), hosts: large.clone() };
        logged.apply(LogEntry::Round(Round { overlaps, ..crate::round(Some(Step(0)), 2, Vec::new()) }));
    }
    assert!(is_told(&logged.shard));
    assert_eq!(read_ahead(&logged.shard, 0, 0, &[2, 3, 4]), (vec![2, 3, 4], [true, true]));
    round(&mut logged, writers.map(|writer| (writer, None)));
    assert!(!is_told(&logged.shard), "a round without forecasts is the same in every run");
}

#[test]
fn an_exact_tables_rows_are_read_ahead_only_if_the_forecasts_show_that_nobody_pushes_them() {
    let mut logged = Logged::new(config(), crate::SGD, Staleness::default());
    let [a, b] = [logged.open(), logged.open()];
    assert_eq!(read_ahead(&logged.shard, 0, 0, &[2, 3, 4]).0, [2, 3, 4]);
    round(&mut logged, [(a, Some((&[1, 2], &[2, 3, 4]))), (b, Some((&[5, 4], &[6, 7])))]);
    assert_eq!(read_ahead(&logged.shard, 0, 0, &[2, 3, 4]).0, [2, 4]);
}

#[test]
fn a_peek_says_if_any_host_has_broken_its_forecast_or_an_exact_row_may_yet_be_admitted() {
    for (breaks_forecast, min_count) in [(false, None), (true, None), (false, Some(2))] {
        let mut logged = Logged::new(config(), crate::SGD, Staleness::default());
        logged.change_catalog(|catalog| catalog.tables[0].retention.min_count = min_count);
        let (writer, mut preview) = (logged.open(), embank_shard::Preview::new(Some(Step(0)), 2));
        let mut part = logged.part(writer, None, vec![crate::block(crate::TABLE, 1, &[(7, 1.0)])]);
        part.tag.as_mut().unwrap().breaks_forecast = breaks_forecast;
        preview.add(&logged.shard, &part);
        preview.add(&logged.shard, &logged.part(writer, None, Vec::new()));
        let peek = logged.read(ReadKind::Peek { step: Step(1) }, Format::F32, [crate::wanted(7)]);
        let answer = logged.shard.read(&peek, &Default::default(), Some(&mut preview)).unwrap();
        assert_eq!(answer.is_forecast_broken, breaks_forecast || min_count.is_some());
    }
}
