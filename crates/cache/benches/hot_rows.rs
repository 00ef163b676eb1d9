//! What hot rows cost a trainer's thread in each step, apart from the all-reduce itself.
//!
//! `cargo bench -p embank-cache --bench hot_rows` prints the median of each part in microseconds. The cache is a stand-in
//! that answers at once. Every hot row has a sum in every step, which is the most that a step can cost.

#![allow(clippy::disallowed_methods, reason = "it measures time")]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use embank_cache::{
    CacheConfig, Control, Gradients, Handle, HotWindow, JobSpec, Objection, Outcome, Purpose, Rank, Task,
    TrainerCall, WindowOptions, Windows,
};
use embank_rows::{Batch, Init, Optimizer, RowId, ShardId, TableId, TableSpec, Version, mix};
use embank_wire::{HotRow, Step, Stride, TableInfo, WindowAnswer};

const DIM: usize = 64;
const SHARDS: u32 = 32;
const STEPS: u64 = 400;
/// A trainer's distinct rows in a step, as 2,048 samples of 26 ids have. A quarter of them are hot, if so many rows are.
const BATCH_ROWS: u64 = 16_384;
const TABLE: Handle = Handle(0);

fn main() {
    for optimizer in [Optimizer::rowwise_adagrad(0.02), Optimizer::adagrad(0.02)] {
        for hot_rows in [1024, 4096, 16_384] {
            let times = run(optimizer, hot_rows);
            let total = times.values().sum::<u128>();
            println!(
                "{} floats of state, {hot_rows} hot rows: {total} us, of which {times:?}",
                optimizer.state_floats(DIM)
            );
        }
    }
}

fn run(optimizer: Optimizer, hot_rows: u64) -> BTreeMap<&'static str, u128> {
    let (stride, mut info) =
        (Stride::ALL[1], TableInfo::new(TableId(1), "t".into(), TableSpec::new(DIM, optimizer, Init::Zeros)));
    info.staleness.stride = Some(stride.into());
    let job = JobSpec {
        name: "job".into(),
        host: 0,
        hosts: 8,
        trainers: 1,
        is_synchronous: true,
        first_step: Step(0),
        term: None,
        host_timeout: None,
    };
    let mut windows =
        Windows::new(&job, Rank(0), SHARDS, CacheConfig::default(), WindowOptions { skips_ramp: true });
    windows.open(TABLE, &info);
    let (answers, batches) =
        (answers(&info, hot_rows), Vec::from_iter((0..16).map(|it| batch(it, hot_rows))));
    let batch_of = |step: u64| batches[step as usize % batches.len()].clone();
    let (mut values, mut versions) =
        (vec![0.0; BATCH_ROWS as usize * DIM], vec![Version(0); BATCH_ROWS as usize]);
    let mut all = BTreeMap::<_, Vec<u128>>::new();
    (1..8).for_each(|ahead| windows.note_announcement(&[(TABLE, batch_of(ahead))], ahead as u32));
    for step in 0..STEPS {
        let mut times = BTreeMap::<_, u128>::new();
        let mut note = |part, began: Instant| *times.entry(part).or_default() += began.elapsed().as_nanos();
        windows.note_announcement(&[(TABLE, batch_of(step + 8))], 8);
        for purpose in [Purpose::Lookup, Purpose::Step] {
            if purpose == Purpose::Step {
                values.fill(0.0);
                let began = Instant::now();
                windows.patch(TABLE, &batch_of(step), &mut values, &mut versions);
                note("patch", began);
                let gradients =
                    Gradients::new(TABLE, batch_of(step), vec![0.01; values.len()], 0.02).unwrap();
                windows.begin_step(vec![gradients], Objection::None).unwrap();
            }
            while let (began, Some(task)) = (Instant::now(), windows.next(purpose)) {
                match task {
                    Task::AllReduce(mut buffer) => {
                        note("fill", began);
                        let sums = windows.stats().hot_rows as usize * DIM;
                        buffer[..sums].iter_mut().for_each(|it| *it += 0.01);
                        buffer[sums] *= 8.0;
                        let began = Instant::now();
                        windows.finish_sum(buffer).unwrap();
                        note("step", began);
                    }
                    Task::Call(TrainerCall::Control(Control::HotRows { since })) => {
                        let is_new = |it: &&HotWindow| {
                            since.is_none_or(|since| stride.turn(it.shard, SHARDS, since) == since)
                        };
                        let (told, began) =
                            (answers.iter().filter(is_new).cloned().collect(), Instant::now());
                        windows.finish_call(Outcome::HotRows(told), 0).unwrap();
                        note("anchor", began);
                    }
                    Task::Call(_call) => {
                        windows.finish_call(Outcome::Done, 62).unwrap();
                        note("moves", began);
                    }
                }
            }
        }
        times.into_iter().for_each(|(part, time)| all.entry(part).or_default().push(time));
    }
    assert_eq!((windows.stats().steps_in_windows, windows.stats().hot_rows), (STEPS - 1, hot_rows));
    // A window's steps differ in which shards have their turn.
    let median = |times: Vec<u128>| {
        let mut means = Vec::from_iter(times.chunks_exact(4).map(|window| window.iter().sum::<u128>() / 4));
        means.sort();
        means[means.len() / 2] / 1000
    };
    all.into_iter().map(|(part, times)| (part, median(times))).collect()
}

/// The rows with the lowest ids are hot.
fn answers(info: &TableInfo, hot_rows: u64) -> Vec<HotWindow> {
    let mut answers = vec![WindowAnswer::default(); SHARDS as usize];
    for id in (0..hot_rows).map(RowId) {
        let row = HotRow { table: info.id, id, version: Version(1), is_hot: true };
        answers[id.shard(info.shard_salt(), SHARDS).0 as usize]
            .hot
            .push(row, &vec![0.1; info.spec.row_floats()]);
    }
    (0..)
        .map(ShardId)
        .zip(answers)
        .map(|(shard, answer)| HotWindow { shard, answer: answer.into() })
        .collect()
}

fn batch(seed: u64, hot_rows: u64) -> Arc<Batch> {
    let mut hot = Vec::from_iter(0..hot_rows);
    hot.sort_by_key(|id| mix(id ^ seed << 32));
    let mut ids = Vec::from_iter(hot.into_iter().take(BATCH_ROWS as usize / 4));
    ids.extend((ids.len() as u64..BATCH_ROWS).map(|it| mix(it ^ seed << 32)));
    ids.sort_by_key(|id| mix(!id));
    Arc::new(Batch::new(&Vec::from_iter(ids.into_iter().map(RowId))))
}
