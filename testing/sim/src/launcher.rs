//! Stands for torchft or any other launcher: it names the members of each term of the workers' job.
//!
//! It is as bad a launcher as is allowed. It expels hosts that are well, hosts hear of terms late or skip them, and each
//! term takes the step numbers of the last again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_cache::Term;
use embank_rows::ShardId;
use embank_wire::{JobId, RoundTag, Step};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::env::Env;
use crate::plan::Plan;

/// How often a trainer that waits looks whether a host is missing.
pub(crate) const WATCH_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Launcher {
    /// For each term, its first step and the worker that is each of its hosts.
    terms: Vec<(Step, Vec<usize>)>,
    /// Once it no longer does, the job has to go on with all its hosts.
    pub expels: bool,
    /// The workers of which a trainer has ever begun to leave its job.
    pub leavers: BTreeSet<usize>,
    /// The term in which each round has had a part.
    rounds: BTreeMap<(ShardId, JobId, Step), u64>,
}

/// Where one host stands.
pub(crate) struct Membership {
    /// The term that its trainers are in, or are regrouping for.
    pub term: Term,
    /// How many of them have yet to. It takes up no later term before they have.
    pub trainers_behind: u32,
    /// The number of the term that its cache is in.
    pub begun: u64,
}

impl Launcher {
    pub fn new(plan: &Plan) -> Self {
        let terms = vec![(Step(plan.first_step), (0..plan.workers).collect())];
        Self { terms, expels: true, leavers: BTreeSet::new(), rounds: BTreeMap::new() }
    }

    /// Checks a part as it leaves a cache that is in this `term`.
    pub fn check_part(&mut self, term: u64, shard: ShardId, tag: &RoundTag) {
        let first = *self.rounds.entry((shard, tag.job, tag.step)).or_insert(term);
        assert_eq!(first, term, "mixed: the round of step {} has parts of two terms", tag.step);
    }

    /// The latest term, unless it leaves this `worker` out.
    pub fn term_of(&self, worker: usize) -> Option<Term> {
        let (number, (first_step, workers)) = self.terms.iter().enumerate().next_back()?;
        let host = workers.iter().position(|&it| it == worker)? as u32;
        Some(Term { number: number as u64, host, hosts: workers.len() as u32, first_step: *first_step })
    }

    /// The worker that is each host of a `term`.
    pub fn workers_in(&self, term: u64) -> &[usize] {
        &self.terms[term as usize].1
    }

    /// Begins a term with this `worker`, which may have been in the last one in an earlier life.
    pub fn admit(&mut self, worker: usize, rng: &mut SmallRng) {
        let others = self.members().filter(|&it| it != worker);
        self.announce(others.chain([worker]).collect(), rng);
    }

    /// Whether all these `hosts` of some `term` are among the leavers.
    pub fn have_left(&self, term: Term, hosts: &[u32]) -> bool {
        let (_, workers) = &self.terms[term.number as usize];
        hosts.iter().all(|&host| self.leavers.contains(&workers[host as usize]))
    }

    /// Hears that a host of some `term` misses other `hosts`.
    pub fn expel(&mut self, term: Term, hosts: &[u32], rng: &mut SmallRng) {
        if self.expels && term.number as usize + 1 == self.terms.len() {
            let kept = (0..).zip(self.members()).filter(|(host, _)| !hosts.contains(host));
            self.announce(kept.map(|(_, worker)| worker).collect(), rng);
        }
    }

    pub fn announce(&mut self, mut workers: Vec<usize>, rng: &mut SmallRng) {
        workers.shuffle(rng);
        self.terms.push((Step(self.terms[0].0.0 + rng.random_range(0..3)), workers));
    }

    fn members(&self) -> impl Iterator<Item = usize> {
        self.terms.last().into_iter().flat_map(|(_, workers)| workers.iter().copied())
    }
}

impl Membership {
    /// Takes up the launcher's latest term. A host that is left out of it goes on in its old one for a while.
    pub fn update(&mut self, worker: usize, env: &mut Env) {
        let asks_to_return = env.chance(0.2);
        let Some(launcher) = env.launcher.as_mut().filter(|_| self.trainers_behind == 0) else { return };
        match launcher.term_of(worker) {
            Some(term) if term != self.term => {
                (self.term, self.trainers_behind) = (term, env.plan.trainers(worker));
            }
            None if asks_to_return => launcher.admit(worker, &mut env.rng),
            _ => {}
        }
    }
}

/// The checks number the steps of all terms in one rising sequence.
pub(crate) fn first_checked_step(term: u64, plan: &Plan) -> u64 {
    plan.first_step + (term << 20)
}
