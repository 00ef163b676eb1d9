//! One cache serves and leaves the rows that one plain process would have.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use embank_cache::{CacheConfig, Call, Control, Gradients};
use embank_rows::{Batch, Format, Optimizer, RowId, ShardId};
use embank_shard::LogEntry;
use embank_wire::{RemovalCause, Staleness};
use rand::prelude::*;

use crate::rig::{DIM, ROWWISE, Rig, SHARDS, TABLE, batch, fixed, shard_of};

const OPTIMIZERS: [Optimizer; 4] = [
    Optimizer::sgd(0.05),
    Optimizer::Adagrad { lr: 0.05, eps: 1e-8, initial_accumulator: 0.0, weight_decay: 0.0 },
    ROWWISE,
    Optimizer::Adam {
        lr: 0.05,
        beta1: 0.9,
        beta2: 0.999,
        eps: 1e-8,
        weight_decay: 0.0,
        corrects_eps: false,
        decays_first: false,
        skips_correction: false,
    },
];

/// The rows as one process would have them.
struct Plain(Optimizer, BTreeMap<RowId, Vec<f32>>);

impl Plain {
    fn row(&mut self, id: RowId) -> &mut [f32] {
        self.1.entry(id).or_insert_with(|| vec![0.0; DIM + self.0.state_floats(DIM)])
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
        // A read that finds its writer closed is repeated after a short pause.
        rig.wait(Duration::from_millis(5));
        call(rig).expect("nothing is held back")
    })
}

/// Gives the cache and the plain process the same gradients.
fn update(rig: &mut Rig, plain: &mut Plain, batch: &Arc<Batch>, gradients: &[f32], lr: f32) {
    let step = || Call::Step(vec![Gradients::new(TABLE, batch.clone(), gradients.to_vec(), lr).unwrap()]);
    unblocked(rig, |rig| rig.call(0, step())).unwrap();
    let optimizer = plain.0;
    for (&id, gradient) in batch.distinct().iter().zip(gradients.chunks(DIM)) {
        optimizer.step(plain.row(id), gradient, lr);
    }
}

/// Ends the cache's writer on a shard, or loses what is on its way there after a long pause.
fn disturb(rig: &mut Rig, rng: &mut StdRng) {
    let shard = ShardId(rng.random_range(0..SHARDS));
    rig.holds_pushes = false;
    rig.settle();
    if rng.random_bool(0.2) {
        return rig.expire_writers(shard);
    }
    rig.now = rig.now + Duration::from_secs(25);
    rig.collect();
    rig.network.retain(|packet| packet.shard != shard);
    rig.workers[0].lane.handle_link(shard, true);
}

#[test]
fn one_cache_serves_and_leaves_the_rows_of_plain_training_whatever_it_is_asked() {
    let mut held_back = 0;
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let optimizer = OPTIMIZERS[seed as usize % 4];
        let staleness = *[Staleness::default(), fixed(1000, 64), fixed(3, 5)].choose(rng).unwrap();
        let bytes = *[0, 8 << 10, 1 << 20].choose(rng).unwrap();
        let mut rig = Rig::new(optimizer, staleness, &[CacheConfig { bytes, ..CacheConfig::default() }]);
        let plain = &mut Plain(optimizer, BTreeMap::new());
        let (mut prefetched, mut served, mut lr) = (VecDeque::new(), Vec::new(), 0.05);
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
                9 => drop(unblocked(&mut rig, |rig| rig.try_read(0, &new))),
                10 => rig.workers[0].lane.handle_link(ShardId(rng.random_range(0..SHARDS)), true),
                11..14 => drop(rig.call(0, Call::Control(Control::Evict(vec![TABLE])))),
                14..30 if prefetched.len() < 3 => {
                    rig.prefetch(0, &new);
                    prefetched.push_back(new);
                }
                14..65 => {
                    let batch = prefetched.pop_front().unwrap_or(new);
                    let values = unblocked(&mut rig, |rig| rig.try_lookup(0, &batch)).unwrap().values;
                    plain.assert_has(&batch, &values, &format!("seed {seed}, action {action}"));
                    served.push(batch);
                }
                _ => {
                    let batch = served.pop().unwrap_or(new);
                    let gradients = (0..batch.distinct().len() * DIM).map(|_| rng.random_range(-1.0..1.0));
                    update(&mut rig, plain, &batch, &Vec::from_iter(gradients), lr);
                }
            }
        }
        rig.holds_pushes = false;
        rig.flush(0);
        let all = batch(0..100);
        let values = unblocked(&mut rig, |rig| rig.try_read(0, &all)).values;
        plain.assert_has(&all, &values, &format!("seed {seed}, at the end"));
        let exact = Vec::from_iter((0..100).flat_map(|id| plain.row(RowId(id))[..DIM].to_vec()));
        assert_eq!(values, exact, "seed {seed}: the bits depend on which steps shared a push");
        let stats = rig.workers[0].stats();
        held_back += stats.updates_accepted - stats.rows_pushed;
    }
    assert!(held_back > 40_000, "only {held_back} updates were held back");
}

#[test]
fn every_held_update_keeps_its_own_rate_however_many_rows_are_held() {
    for optimizer in OPTIMIZERS {
        for (first, then) in [(0.05, 0.0), (0.0, 0.05), (0.05, 0.04)] {
            let mut rig = Rig::new(optimizer, fixed(1000, 64), &[CacheConfig::default()]);
            let plain = &mut Plain(optimizer, BTreeMap::new());
            let batches = (0..40).map(|i| (batch(i * 1000..(i + 1) * 1000), first));
            for (rows, lr) in batches.chain([(batch(0..1000), then)]) {
                rig.lookup(0, &rows);
                update(&mut rig, plain, &rows, &[1.0; 1000 * DIM], lr);
            }
            assert!(rig.workers[0].stats().dirty_rows > 39_000);
            rig.flush(0);
            let all = batch(0..40_000);
            plain.assert_has(&all, &rig.read(0, &all).values, &format!("{optimizer:?}, {first} then {then}"));
        }
    }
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
            let gradients = Gradients::new(TABLE, row.clone(), vec![1.0; DIM], 0.05).unwrap();
            rig.call(worker, Call::Step(vec![gradients])).unwrap().unwrap();
            ROWWISE.step(plain.row(RowId(1)), &[1.0; DIM], 0.05);
        }
    }
    let (found, wanted) = (rig.truth(RowId(1)).0[0], plain.row(RowId(1))[0]);
    assert!((found / wanted - 1.0).abs() < 0.1, "the row moved to {found}, not {wanted}");
}

#[test]
fn a_float_that_a_trainer_spoils_after_its_check_counts_as_zero_on_every_wire() {
    for (wire, bytes) in
        [Format::F32, Format::Int8, Format::Compact].into_iter().flat_map(|it| [(it, 0), (it, 1 << 20)])
    {
        let config = CacheConfig { wire: Some(wire), bytes, ..CacheConfig::default() };
        let (mut rig, rows) = (Rig::new(Optimizer::sgd(1.0), fixed(1000, 64), &[config]), batch(0..600));
        let junk = [f32::NAN, f32::INFINITY, -3e38];
        let floats = (0..600).flat_map(|row| [junk.get(row % 6).copied().unwrap_or(-1.0); DIM]);
        let buffer = Arc::new(Vec::from_iter(floats).into());
        rig.lookup(0, &rows);
        let gradients =
            Gradients::in_place(TABLE, rows.clone(), embank_cache::Values(buffer, 0..600 * DIM), 1.0, 1.0)
                .unwrap();
        rig.call(0, Call::Step(vec![gradients])).unwrap().unwrap();
        rig.flush(0);
        for row in 0..600 {
            let ((values, version), wanted) = (rig.truth(RowId(row)), f32::from(row % 6 >= 3));
            assert!(
                version.0 == 1 && values.iter().all(|it| (it - wanted).abs() < 0.4),
                "{wire}: {values:?}"
            );
        }
    }
}

#[test]
fn adams_moments_go_with_their_own_rows_removal_alone_though_no_push_is_acknowledged() {
    let (adam, id, row) = (OPTIMIZERS[3], RowId(1), batch([1]));
    let shard = shard_of(id);
    let neighbour = (2..).map(RowId).find(|&it| shard_of(it) == shard).unwrap();
    for (removed, acknowledged) in [(id, 0), (neighbour, 0), (neighbour, 1)] {
        let mut rig = Rig::new(adam, fixed(1000, 64), &[CacheConfig::default()]);
        let plain = &mut Plain(adam, BTreeMap::new());
        let remove = |rig: &mut Rig| {
            let entry = LogEntry::Remove {
                cutoff: Default::default(),
                table: rig.table.id,
                ids: vec![removed],
                cause: RemovalCause::Deleted,
            };
            rig.commit(shard, entry).unwrap();
        };
        // This opens the writer.
        rig.step(0, &batch([neighbour.0]));
        rig.flush(0);
        rig.lookup(0, &row);
        if removed != id {
            remove(&mut rig);
        }
        for (push, gradient) in [1.0, if removed == id { 0.0 } else { 2.0 }, 0.0].into_iter().enumerate() {
            rig.holds_pushes = push >= acknowledged;
            (0..3).for_each(|_| update(&mut rig, plain, &row, &[gradient; DIM], 0.05));
            rig.try_flush(0);
        }
        assert!(rig.holds_pushes && rig.network.len() == 3 - acknowledged);
        if removed == id {
            let first = rig.network.pop_front().unwrap();
            rig.deliver(first);
            remove(&mut rig);
        }
        rig.holds_pushes = false;
        // After a removal whole rows are refused, and go again as merged updates.
        rig.wait(Duration::from_millis(100));
        rig.flush(0);

        let before = rig.truth(id).0;
        rig.call(0, Call::Control(Control::Evict(vec![TABLE])));
        update(&mut rig, plain, &row, &[0.0; DIM], 0.05);
        rig.flush(0);
        match removed == id {
            true => assert_eq!(rig.truth(id).0, before, "the new row has momentum"),
            false => plain.assert_has(&row, &rig.truth(id).0, &format!("{acknowledged} acknowledged")),
        }
    }
}
