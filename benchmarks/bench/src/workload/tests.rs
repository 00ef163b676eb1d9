use std::collections::HashSet;
use std::path::Path;

use zerocopy::IntoBytes;

use super::zipf::Zipf;
use super::*;

fn workload(kind: Kind) -> Workload {
    Workload { kind: Some(kind), ..Workload::default() }
}

fn first(workload: &Workload, worker: u32, count: usize, clock: u64) -> Samples {
    workload.open(Reader::Worker(worker)).unwrap().take(count, clock).unwrap()
}

fn distinct(samples: &Samples) -> HashSet<u64> {
    samples.ids.iter().copied().collect()
}

#[test]
fn zipf_ranks_have_the_law_s_frequencies() {
    const DRAWS: usize = 4_000_000;
    let (zipf, mut rng) = (Zipf::new(10_000, 1.1), Rng::new(1));
    let mut seen = vec![0.0; 10_000];
    (0..DRAWS).for_each(|_| seen[zipf.rank(rng.bits()) as usize] += 1.0 / DRAWS as f64);
    let mass = |ranks: std::ops::Range<usize>| ranks.map(|rank| (rank as f64 + 1.0).powf(-1.1)).sum::<f64>();
    for ranks in [0..1, 1..2, 2..10, 10..100, 100..1000, 1000..10_000] {
        let ratio = seen[ranks.clone()].iter().sum::<f64>() / (mass(ranks.clone()) / mass(0..10_000));
        assert!((0.97..1.03).contains(&ratio), "ranks {ranks:?} came {ratio} times as often as they should");
    }
}

#[test]
fn a_batch_has_the_share_of_distinct_rows_that_the_closed_form_gives() {
    for (kind, share) in [(Kind::Standin, 0.62), (Kind::Clicks, 0.34)] {
        let samples = first(&workload(kind), 0, 512, 0);
        let found = distinct(&samples).len() as f64 / samples.ids.len() as f64;
        assert!((found - share).abs() < 0.015, "{kind:?}: {found}");
        let foreseen = workload(kind).open(Reader::HeldOut).unwrap().expected_rows(512.0).unwrap();
        assert!((foreseen / samples.ids.len() as f64 - share).abs() < 0.015, "{kind:?}: {foreseen}");
    }
}

#[test]
fn streams_repeat_with_the_seed_and_differ_between_workers_and_seeds() {
    let clicks = workload(Kind::Clicks);
    assert_eq!(first(&clicks, 3, 100, 0), first(&clicks, 3, 100, 0));
    assert_ne!(first(&clicks, 3, 100, 0), first(&clicks, 4, 100, 0));
    let reseeded = Workload { seed: 1, ..clicks.clone() };
    assert!(distinct(&first(&clicks, 3, 100, 0)).is_disjoint(&distinct(&first(&reseeded, 3, 100, 0))));
}

#[test]
fn storm_is_standin_plus_the_same_ten_thousand_rows_for_everyone() {
    let extra = |worker| {
        let [storm, standin] =
            [Kind::Storm, Kind::Standin].map(|kind| first(&workload(kind), worker, 512, 0));
        assert!(distinct(&storm).is_superset(&distinct(&standin)));
        &distinct(&storm) - &distinct(&standin)
    };
    assert_eq!(extra(0).len(), 10_000);
    assert_eq!(extra(0), extra(1));
}

fn click_rate(samples: &Samples) -> f64 {
    f64::from(samples.labels.iter().sum::<f32>()) / samples.count() as f64
}

#[test]
fn every_workload_has_labels_of_both_kinds_and_the_same_ids_without_them() {
    for (&kind, seed) in Kind::value_variants().iter().flat_map(|kind| (0..8).map(move |seed| (kind, seed))) {
        let labelled = Workload { seed, ..workload(kind) };
        let samples = first(&labelled, 0, 1000, 0);
        assert!(
            (0.05..0.8).contains(&click_rate(&samples)),
            "{kind:?}, seed {seed}: {}",
            click_rate(&samples)
        );
        let bare = first(&Workload { no_labels: true, ..labelled }, 0, 1000, 0);
        assert_eq!(bare, Samples { labels: Vec::new(), ..samples });
    }
}

#[test]
fn the_click_rate_is_the_one_asked_for() {
    let rare = Workload { click_rate: Some(0.03), ..workload(Kind::Shop) };
    assert!((click_rate(&first(&rare, 5, 200_000, 0)) - 0.03).abs() < 0.003);
}

#[test]
fn a_shop_s_users_come_in_visits_that_stay_on_one_worker_and_decide_their_attributes() {
    let users_and_cities = |worker| -> HashSet<(u64, u64)> {
        let samples = first(&workload(Kind::Shop), worker, 80_000, 0);
        samples.ids.chunks(samples.width).map(|sample| (sample[0], sample[5])).collect()
    };
    let (ours, theirs) = (users_and_cities(0), users_and_cities(1));
    assert!((8000..10_300).contains(&ours.len()), "{} users in 10,000 visits", ours.len());
    assert!((&ours & &theirs).len() < ours.len() / 5);
    let all = &ours | &theirs;
    assert_eq!(all.iter().map(|(user, _)| user).collect::<HashSet<_>>().len(), all.len());
}

#[test]
fn drift_replaces_ids_gradually() {
    let drifting = Workload { drift_ids: Some(1000), ..workload(Kind::Standin) };
    let start = distinct(&first(&drifting, 0, 512, 0));
    for (clock, share) in [(250, 0.75), (1000, 0.0)] {
        let kept = (&start & &distinct(&first(&drifting, 0, 512, clock))).len() as f64 / start.len() as f64;
        assert!((kept - share).abs() < 0.03, "{kept} were kept at {clock}");
    }
}

#[test]
fn the_shares_of_a_fill_cover_every_id_once() {
    let small = Workload { rows: Some(1000), ..workload(Kind::Storm) };
    let all: Vec<u64> = (0..3).flat_map(|part| small.share_of_ids(part, 3).unwrap()).map(|id| id.0).collect();
    assert_eq!(all.len(), 11_000);
    assert!(all.into_iter().collect::<HashSet<_>>().is_superset(&distinct(&first(&small, 0, 4096, 0))));
}

fn write_npy(path: &Path, dtype: &str, shape: &str, data: &[u8]) {
    let header = format!("{{'descr': '{dtype}', 'fortran_order': False, 'shape': {shape}, }}\n");
    let parts = [b"\x93NUMPY\x01\x00", &(header.len() as u16).to_le_bytes()[..], header.as_bytes(), data];
    std::fs::write(path, parts.concat()).unwrap();
}

#[test]
fn a_trace_ends_with_a_short_batch_and_starts_again() {
    let folder = tempfile::tempdir().unwrap();
    write_npy(&folder.path().join("worker-00000.ids.npy"), "<u8", "(3, 2)", [1u64, 2, 3, 4, 5, 6].as_bytes());
    write_npy(&folder.path().join("worker-00000.labels.npy"), "<f4", "(3,)", [0f32, 1.0, 1.0].as_bytes());
    let trace = Workload { trace: Some(folder.path().to_owned()), ..Workload::default() };
    let mut stream = trace.open(Reader::Worker(0)).unwrap();
    let batches = [(); 3].map(|()| stream.take(2, 0).map(|batch| (batch.ids, batch.labels)).unwrap());
    assert_eq!(batches[0], (vec![1, 2, 3, 4], vec![0.0, 1.0]));
    assert_eq!(batches[1], (vec![5, 6], vec![1.0]));
    assert_eq!(batches[2], batches[0]);
}

#[test]
fn a_bad_trace_file_is_named_with_its_fault() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("worker-00000.ids.npy");
    let trace = Workload { trace: Some(folder.path().to_owned()), ..Workload::default() };
    let expect = |fault: &str| {
        let error = format!("{:#}", trace.open(Reader::Worker(0)).err().unwrap());
        assert!(error.contains("worker-00000.ids.npy") && error.contains(fault), "{error}");
    };
    expect("No such file");
    std::fs::write(&path, "1,2,3").unwrap();
    expect("not in NumPy's");
    write_npy(&path, "<f8", "(1, 1)", &[0; 8]);
    expect("must be uint64");
    write_npy(&path, "<u8", "(4, 2)", &[0; 24]);
    expect("cut short");
}
