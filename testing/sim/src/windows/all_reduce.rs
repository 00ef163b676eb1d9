//! Stands for a job's collective: every trainer gives a buffer, and gets the sum once all have.
//!
//! It needs no server, so it goes on through their faults. It stops for a trainer that is paused or dead.

use std::collections::{BTreeMap, BTreeSet};

use embank_cache::Rank;
use embank_rows::accumulate;

use crate::plan::Plan;

#[derive(Default)]
pub(crate) struct AllReduces {
    /// The last two of each company, by the number of its trainers' own steps.
    sums: BTreeMap<(u64, u64), Sum>,
    /// The workers that have yet to notice that one is complete.
    to_wake: BTreeSet<usize>,
}

#[derive(Default)]
struct Sum {
    missing: BTreeSet<(usize, Rank)>,
    buffers: BTreeMap<(usize, Rank), Vec<f32>>,
}

impl AllReduces {
    /// Gives a trainer's `buffer` to the sum of these `workers`' trainers, unless it has given one before. Returns whether that has
    /// completed it.
    pub fn join(
        &mut self,
        key: (u64, u64),
        trainer: (usize, Rank),
        buffer: Vec<f32>,
        workers: &[usize],
        plan: &Plan,
    ) -> bool {
        let trainers =
            workers.iter().flat_map(|&it| (0..plan.trainers(it)).map(move |rank| (it, Rank(rank))));
        let sum =
            self.sums.entry(key).or_insert_with(|| Sum { missing: trainers.collect(), ..Sum::default() });
        sum.buffers.entry(trainer).or_insert(buffer);
        if !sum.missing.remove(&trainer) || !sum.missing.is_empty() {
            return false;
        }
        self.sums.retain(|&(company, step), _| company != key.0 || step >= key.1);
        self.to_wake.extend(workers);
        true
    }

    /// The workers of which a trainer has yet to join.
    pub fn missing(&self, key: (u64, u64)) -> BTreeSet<usize> {
        self.sums[&key].missing.iter().map(|it| it.0).collect()
    }

    /// The sum, once all have joined. There is none if their buffers differ in length.
    pub fn sum(&self, key: (u64, u64), plan: &Plan) -> Option<Vec<f32>> {
        let buffers = self.sums[&key].buffers.values();
        let length = buffers.clone().next()?.len();
        buffers.clone().all(|it| it.len() == length).then(|| add_up(buffers.map(|it| &it[..]), length, plan))
    }

    pub fn take_news(&mut self, worker: usize) -> bool {
        self.to_wake.remove(&worker)
    }
}

/// The sum of `terms` of this `length`, which are in order of worker and rank.
pub(super) fn add_up<'a>(terms: impl Iterator<Item = &'a [f32]>, length: usize, plan: &Plan) -> Vec<f32> {
    let mut sum = vec![0.0; length];
    terms.for_each(|term| accumulate(&mut sum, term, 1.0));
    if plan.windows.is_some_and(|it| it.rounds_sums) {
        sum.iter_mut().for_each(|it| *it = f32::from_bits((it.to_bits() + 0x8000) & 0xffff_0000));
    }
    sum
}
