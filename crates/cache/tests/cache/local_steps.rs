//! One cache is exact, and with several a copy lasts only as long as its row's present budget.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use embank_cache::{CacheConfig, StepLoss, share_bytes};
use embank_rows::{Batch, Optimizer, RowId, ShardId, Version};
use embank_staleness::{Staleness, Tuning};
use rand::prelude::*;

use crate::rig::{DIM, Message, Packet, Rig, SHARDS, batch, fixed};

const ROWWISE: Optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8, initial_accumulator: 0.0 };
const OPTIMIZERS: [Optimizer; 4] = [
    Optimizer::Sgd { lr: 0.05 },
    Optimizer::Adagrad { lr: 0.05, eps: 1e-8, initial_accumulator: 0.0 },
    ROWWISE,
    Optimizer::Adam { lr: 0.05, beta1: 0.9, beta2: 0.999, eps: 1e-8 },
];

/// The rows as one process would have them.
struct Plain(Optimizer, BTreeMap<RowId, Vec<f32>>);

impl Plain {
    fn row(&mut self, id: RowId) -> &mut [f32] {
        self.1.entry(id).or_insert_with(|| vec![0.0; DIM + self.0.state_floats(DIM)])
    }

    fn step(&mut self, batch: &Batch, gradients: &[f32], lr: f32) {
        let optimizer = self.0;
        for (&id, gradient) in batch.distinct().iter().zip(gradients.chunks(DIM)) {
            optimizer.step(self.row(id), gradient, lr);
        }
    }

    #[track_caller]
    fn assert_has(&mut self, batch: &Batch, values: &[f32], context: &str) {
        for (&id, found) in batch.distinct().iter().zip(values.chunks(DIM)) {
            let wanted = &self.row(id)[..DIM];
            let is_close = found.iter().zip(wanted).all(|(a, b)| (a - b).abs() < 2e-5);
            assert!(is_close, "{context}: row {id} is {found:?}, not {wanted:?}");
        }
    }
}

/// Repeats a call that is blocked by the pushes held back, after letting them through.
fn unblocked<T>(rig: &mut Rig, mut call: impl FnMut(&mut Rig) -> Option<T>) -> T {
    call(rig).unwrap_or_else(|| {
        rig.holds_pushes = false;
        call(rig).expect("nothing is held back")
    })
}

fn update(rig: &mut Rig, worker: usize, batch: &Arc<Batch>, gradients: &[f32], lr: f32) {
    unblocked(rig, |rig| rig.drive(worker, |cache, now| cache.poll_update(now, batch, gradients, Some(lr))))
        .unwrap();
}

/// Ends the first worker's writers, or loses what is on its way between that worker and a shard.
fn disturb(rig: &mut Rig, rng: &mut StdRng) {
    let shard = ShardId(rng.random_range(0..SHARDS));
    rig.holds_pushes = false;
    rig.settle();
    if rng.random_bool(0.2) {
        return rig.expire_writers(shard);
    }
    // The cache lets a writer go that has been idle for this long.
    rig.now = rig.now + Duration::from_secs(25);
    rig.workers[0].handle_timer(rig.now);
    rig.collect();
    rig.network.retain(|packet| packet.shard != shard);
    rig.workers[0].handle_reset(shard);
    rig.workers[0].handle_connected(shard);
}

#[test]
fn one_cache_serves_and_leaves_the_rows_of_plain_training_whatever_it_is_asked() {
    let mut merged_pushes = 0;
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let optimizer = OPTIMIZERS[seed as usize % 4];
        let staleness = *[Staleness::default(), fixed(1000, 64), fixed(3, 5)].choose(rng).unwrap();
        let config =
            CacheConfig { bytes: *[0, 8 << 10, 1 << 20].choose(rng).unwrap(), ..CacheConfig::default() };
        let (mut rig, mut plain) =
            (Rig::new(optimizer, staleness, &[config]), Plain(optimizer, BTreeMap::new()));
        let (mut prefetched, mut served, mut lr) = (VecDeque::new(), VecDeque::new(), 0.05);
        for action in 0..600 {
            if seed >= 200 && rng.random_bool(0.02) {
                disturb(&mut rig, rng);
            }
            let new =
                batch((0..rng.random_range(0..8)).map(|_| (rng.random::<f64>().powi(4) * 100.0) as u64));
            match rng.random_range(0..100) {
                0..2 => lr = *[0.0, 0.001, 0.05].choose(rng).unwrap(),
                2..8 => rig.holds_pushes = rng.random(),
                8 => rig.wait(Duration::from_secs(rng.random_range(0..40))),
                9 => drop(rig.read(0, &new)),
                10 => {
                    let shard = ShardId(rng.random_range(0..SHARDS));
                    rig.workers[0].handle_reset(shard);
                    rig.workers[0].handle_connected(shard);
                }
                11..14 => share_bytes(rng.random_range(0..16 << 10), &mut [&mut rig.workers[0]]),
                14..30 if prefetched.len() < 3 => {
                    rig.workers[0].prefetch(rig.now, &new).unwrap();
                    prefetched.push_back(new);
                }
                14..65 => {
                    let batch = prefetched.pop_front().unwrap_or(new);
                    let values = unblocked(&mut rig, |rig| rig.try_lookup(0, &batch)).unwrap().values;
                    plain.assert_has(&batch, &values, &format!("seed {seed}, action {action}"));
                    served.push_back(batch);
                }
                _ => {
                    let batch = served.pop_back().unwrap_or(new);
                    let gradients: Vec<_> =
                        (0..batch.distinct().len() * DIM).map(|_| rng.random_range(-1.0..1.0)).collect();
                    update(&mut rig, 0, &batch, &gradients, lr);
                    plain.step(&batch, &gradients, lr);
                }
            }
            rig.workers[0].check_invariants();
        }
        rig.holds_pushes = false;
        rig.flush(0);
        let all = batch(0..100);
        plain.assert_has(&all, &rig.read(0, &all).values, &format!("seed {seed}, at the end"));
        let stats = rig.workers[0].stats();
        merged_pushes += stats.updates_accepted - stats.rows_pushed;
    }
    assert!(merged_pushes > 40_000, "only {merged_pushes} updates were held back");
}

#[test]
fn every_buffered_update_keeps_its_own_rate_however_many_rows_are_buffered() {
    for optimizer in OPTIMIZERS {
        for (first, then) in [(0.05, 0.0), (0.0, 0.05), (0.05, 0.04)] {
            let mut rig = Rig::new(optimizer, fixed(1000, 64), &[CacheConfig::default()]);
            let mut plain = Plain(optimizer, BTreeMap::new());
            let mut batches: Vec<_> = (0..40).map(|i| (batch(i * 1000..(i + 1) * 1000), first)).collect();
            batches.push((batch(0..1000), then));
            for (rows, lr) in &batches {
                rig.lookup(0, rows);
                update(&mut rig, 0, rows, &[1.0; 1000 * DIM], *lr);
                plain.step(rows, &[1.0; 1000 * DIM], *lr);
            }
            assert!(rig.workers[0].stats().dirty_rows > 39_000);
            rig.flush(0);
            let all = batch(0..40_000);
            plain.assert_has(&all, &rig.read(0, &all).values, &format!("{optimizer:?}, {first} then {then}"));
        }
    }
}

#[test]
fn a_copy_of_a_row_that_turns_hot_is_refreshed_by_its_smaller_budget() {
    let staleness = Staleness { staleness_scale: Some(7.0), ..Staleness::default() };
    let uncached = CacheConfig { bytes: 0, ..CacheConfig::default() };
    let mut rig = Rig::new(ROWWISE, staleness, &[CacheConfig::default(), uncached]);
    let (rare, hot) = (batch([1]), batch([1; 4096]));
    (0..50).for_each(|_| drop(rig.step(1, &rare)));
    (0..3).for_each(|_| drop(rig.lookup(0, &rare)));
    assert!(rig.workers[0].stats().hits > 0, "the feed does not watch the row");
    for _ in 0..300 {
        rig.step(1, &hot);
        rig.wait(Duration::from_secs(1));
        let (version, budget) = rig.budget_of(RowId(1));
        assert!(budget < 7 && version.0 - rig.lookup(0, &rare).versions[0].0 <= budget.into());
    }
}

#[test]
fn a_row_that_one_of_several_caches_uses_alone_is_neither_pulled_again_nor_often_pushed() {
    let mut rig = Rig::new(ROWWISE, Staleness::default(), &[CacheConfig::default(); 4]);
    for step in 0..4000 {
        rig.step(step % 4, &batch([step as u64 % 4]));
    }
    let stats = rig.workers[0].stats();
    assert!(stats.rows_pulled <= 3 && stats.rows_pushed < 80, "{stats:?}");
}

#[test]
fn a_shared_table_pulls_one_float_of_optimizer_state_for_a_row_however_much_it_has() {
    let [rowwise, elementwise, adam] = [2, 1, 3].map(|i| {
        let staleness = Staleness { staleness_scale: Some(0.0), ..Staleness::default() };
        let mut rig = Rig::new(OPTIMIZERS[i], staleness, &[CacheConfig::default(); 2]);
        (0..8).for_each(|step| drop(rig.step(step % 2, &batch(0..100))));
        let _lookup = rig.workers[0].begin_lookup(rig.now, &batch(0..100));
        rig.collect();
        for _ in 0..SHARDS {
            let request = rig.network.pop_front().unwrap();
            rig.deliver(request);
        }
        let bytes = |packet: &Packet| match &packet.message {
            Message::Reply(embank_wire::ReplyBody::Rows(rows)) => rows.rows.bytes(),
            _ => 0,
        };
        rig.network.iter().map(bytes).sum::<usize>()
    });
    assert!(
        rowwise > 100 * 4 * DIM && [elementwise, adam] == [rowwise; 2],
        "{rowwise}, {elementwise}, {adam}"
    );
}

#[test]
fn a_shared_table_is_not_prefetched_in_its_first_rounds() {
    let mut rig = Rig::new(ROWWISE, Staleness::default(), &[CacheConfig::default(); 2]);
    for round in 0..40 {
        let (own, next) = (batch([2 * round]), batch([2 * round + 1]));
        rig.step(0, &own);
        rig.workers[0].prefetch(rig.now, &next).unwrap();
        rig.settle();
        rig.step(1, &next);
        let is_early = round + 1 < Tuning::default().rounds_without_prefetch.into();
        assert_eq!(rig.lookup(0, &next).versions, [Version(is_early.into())], "round {round}");
    }
}

#[test]
fn a_second_step_reads_after_the_first_steps_push_though_no_other_cache_has_shown_itself() {
    let mut rig = Rig::new(ROWWISE, Staleness::default(), &[CacheConfig::default(); 2]);
    let rows = batch([1]);
    rig.holds_pushes = true;
    (0..2).for_each(|worker| drop(rig.step(worker, &rows)));
    assert!(rig.try_lookup(0, &rows).is_none(), "it would train on a row with only its own step in it");
    rig.holds_pushes = false;
    assert_eq!(rig.lookup(0, &rows).versions, [Version(2)]);
}

#[test]
fn caches_that_read_a_hot_row_together_take_one_step_a_round_however_many_trainers_they_have() {
    let staleness = Staleness { staleness_scale: Some(0.0), ..Staleness::default() };
    let mut rig = Rig::new(ROWWISE, staleness, &[CacheConfig::default(); 3]);
    let (mut plain, row) = (Plain(ROWWISE, BTreeMap::new()), batch([1, 1]));
    let joint = Arc::new(Batch::join(&[&*row; 8]));
    // The second round's gradient is far larger than the first's, as after an overshoot.
    for gradient in [1.0, -10.0, 5.0] {
        (0..3).for_each(|worker| drop(rig.lookup(worker, &joint)));
        for worker in 0..3 {
            update(&mut rig, worker, &joint, &[gradient; DIM], 0.05);
            rig.flush(worker);
        }
        plain.step(&row, &[3.0 * gradient; DIM], 0.05);
        let (found, wanted) = (rig.truth(RowId(1)).0[0], plain.row(RowId(1))[0]);
        assert!((found - wanted).abs() < 1e-6, "the row moved to {found}, not {wanted}");
    }
}

#[test]
fn trainers_that_run_freely_on_one_of_several_caches_take_one_step_on_what_they_read_together() {
    let staleness = Staleness { staleness_scale: Some(0.0), warmup_rounds: 5, ..Staleness::default() };
    let mut rig = Rig::new(ROWWISE, staleness, &[CacheConfig::default(); 2]);
    rig.step(1, &batch(100..200));
    rig.workers[0].set_trainers(3);
    rig.workers[0].set_active_trainers(3);
    let mut plain = Plain(ROWWISE, BTreeMap::new());
    let batches = [2, 3, 4].map(|own| batch([1, 1, own]));
    for (round, gradient) in [(1.0, 1.0), (2.0, -10.0), (3.0, 5.0)] {
        batches.iter().for_each(|rows| drop(rig.lookup(0, rows)));
        batches.iter().for_each(|rows| update(&mut rig, 0, rows, &[gradient; 2 * DIM], 0.05));
        rig.flush(0);
        plain.step(&batch([1]), &[3.0 * gradient; DIM], 0.05 * round / 5.0);
        let (found, wanted) = (rig.truth(RowId(1)).0[0], plain.row(RowId(1))[0]);
        assert!((found - wanted).abs() < 1e-6, "the row moved to {found}, not {wanted}");
    }
}

#[test]
fn a_step_of_several_trainers_counts_an_update_for_each_and_is_held_to_the_write_bound_once() {
    let mut rig = Rig::new(ROWWISE, fixed(1000, 5), &[CacheConfig::default()]);
    let joint = Arc::new(Batch::join(&[&batch([1, 2]), &batch([1]), &batch([1, 1])]));
    rig.holds_pushes = true;
    (0..5).for_each(|_| drop(rig.step(0, &joint)));
    assert_eq!(rig.try_update(0, &joint), None);
    rig.holds_pushes = false;
    rig.flush(0);
    assert_eq!(rig.read(0, &joint).versions, [15, 5].map(Version));
}

/// Two workers pull 64 rows towards a target that drifts, under a loss of half the squared distance. Returns
/// the mean share of the loss that staleness really added over the second half, and the first worker's stats.
fn chase(staleness: Staleness, passes_loss: bool) -> (f64, embank_cache::Stats) {
    let mut rig = Rig::new(Optimizer::Sgd { lr: 0.01 }, staleness, &[CacheConfig::default(); 2]);
    let (rows, mut added) = (batch(0..64), 0.0);
    for step in 0..6000 {
        let (worker, target) = (step % 2, 1.0 + step as f32 / 100.0);
        let loss_of = |values: &[f32]| values.iter().map(|value| (value - target).powi(2) / 2.0).sum::<f32>();
        let served = rig.lookup(worker, &rows).values;
        let gradients: Vec<_> = served.iter().map(|value| value - target).collect();
        if step >= 3000 {
            let fresh: Vec<_> = (0..64).flat_map(|id| rig.truth(RowId(id)).0).collect();
            added += f64::from(1.0 - loss_of(&fresh) / loss_of(&served)) / 3000.0;
        }
        rig.drive(worker, |cache, now| cache.poll_admit(now, &rows, &gradients, None)).unwrap().unwrap();
        let cache = &mut rig.workers[worker];
        let loss = passes_loss.then(|| StepLoss { loss: loss_of(&served), job_cost: cache.metered_cost() });
        cache.accept(rig.now, &rows, &Vec::from_iter(gradients.chunks(DIM)), None, loss);
        // So that the shards' rows are what a fresh copy would be.
        rig.flush(worker);
    }
    (added, rig.workers[0].stats())
}

#[test]
fn the_meter_reads_what_staleness_costs_and_the_budgets_are_steered_to_what_is_allowed() {
    let [tight, loose] = [0.01, 0.04].map(|max_cost| {
        let (added, stats) = chase(Staleness { max_cost, ..Staleness::default() }, true);
        assert!((0.7..1.4).contains(&(stats.staleness_cost.unwrap() / added)), "{added}: {stats:?}");
        assert!((0.5..1.5).contains(&(added / f64::from(max_cost))), "{added}: {stats:?}");
        stats
    });
    assert!(loose.rows_pulled < tight.rows_pulled / 2);
}

/// The meter's reading for two caches under a fixed scale. Each of their `trainers` looks its own rows up before
/// any updates, and pulls them towards `target(cache, step)`.
fn reading(trainers: u64, target: impl Fn(usize, u32) -> f32) -> f64 {
    let tuning = Tuning { probe_share: 1.0, max_probe_period: 1, ..Tuning::default() };
    let staleness = Staleness { staleness_scale: Some(1.0), tuning, ..Staleness::default() };
    let mut rig = Rig::new(Optimizer::Sgd { lr: 0.01 }, staleness, &[CacheConfig::default(); 2]);
    let batches = Vec::from_iter((0..trainers).map(|trainer| batch(64 * trainer..64 * (trainer + 1))));
    for step in 0..2000 {
        let worker = step as usize % 2;
        rig.workers[worker].set_trainers(batches.len());
        let served = Vec::from_iter(batches.iter().map(|rows| rig.lookup(worker, rows).values));
        rig.settle();
        for (rows, values) in batches.iter().zip(served) {
            let gradients = Vec::from_iter(values.iter().map(|value| value - target(worker, step)));
            let loss = gradients.iter().map(|error| error * error / 2.0).sum();
            rig.drive(worker, |cache, now| cache.poll_admit(now, rows, &gradients, None)).unwrap().unwrap();
            let cache = &mut rig.workers[worker];
            let loss = StepLoss { loss, job_cost: cache.metered_cost() };
            cache.accept(rig.now, rows, &Vec::from_iter(gradients.chunks(DIM)), None, Some(loss));
        }
    }
    rig.workers[0].stats().staleness_cost.unwrap()
}

#[test]
fn copies_that_drift_towards_their_own_workers_data_do_not_read_as_a_gain() {
    let cost = reading(1, |worker, _| [1.0, -1.0][worker]);
    assert!(cost > 0.0, "{cost}");
}

#[test]
fn the_meter_reads_the_same_if_a_caches_trainers_take_steps_of_their_own() {
    let [alone, four] = [1, 4].map(|trainers| reading(trainers, |_, step| 1.0 + step as f32 / 100.0));
    assert!((0.7..1.4).contains(&(four / alone)), "{four} against {alone}");
}

#[test]
fn steps_count_as_costly_only_if_the_meter_stays_far_above_what_is_allowed() {
    let costly_steps = |max_cost, staleness_scale| {
        chase(Staleness { max_cost, staleness_scale, ..Staleness::default() }, true).1.costly_steps
    };
    assert!(costly_steps(0.01, Some(2.0)) > 2000);
    assert_eq!([costly_steps(0.01, None), costly_steps(0.5, Some(2.0))], [0, 0]);
}

#[test]
fn without_the_loss_nothing_is_measured_and_the_budgets_stay_at_their_start() {
    let (_, stats) = chase(Staleness::default(), false);
    let first_scale = Tuning::default().constant_lr_scale.into();
    assert_eq!((stats.probes, stats.staleness_cost, stats.staleness_scale), (0, None, Some(first_scale)));
}

#[test]
fn the_steps_of_a_cache_whose_copy_lacks_anothers_updates_are_not_merged_with_each_other() {
    let config = CacheConfig { flush_interval: Duration::ZERO, ..CacheConfig::default() };
    let mut rig = Rig::new(ROWWISE, fixed(1000, 64), &[config; 2]);
    let (mut plain, row) = (Plain(ROWWISE, BTreeMap::new()), batch([1]));
    rig.lookup(0, &row);
    for (worker, steps) in [(1, 10), (0, 100)] {
        for _ in 0..steps {
            rig.lookup(worker, &row);
            update(&mut rig, worker, &row, &[1.0; DIM], 0.05);
            plain.step(&row, &[1.0; DIM], 0.05);
        }
    }
    let (found, wanted) = (rig.truth(RowId(1)).0[0], plain.row(RowId(1))[0]);
    assert!((found / wanted - 1.0).abs() < 0.1, "the row moved to {found}, not {wanted}");
}

#[test]
fn caches_that_join_a_table_which_one_has_trained_alone_do_not_each_take_it_for_their_own() {
    let mut rig = Rig::new(ROWWISE, Staleness::default(), &[CacheConfig::default(); 8]);
    let rows = batch(0..20);
    (0..5000).for_each(|_| drop(rig.step(0, &rows)));
    for round in 0..60 {
        (0..8).for_each(|worker| drop(rig.step(worker, &rows)));
        let held = rig.workers[1..].iter().map(|cache| cache.stats().updates_pending()).sum::<u64>() / 20;
        let (_, budget) = rig.budget_of(RowId(1));
        assert!(held <= 3 * u64::from(budget), "round {round}: {held} updates a row, against {budget}");
    }
}
