//! Half-broken servers: the odd one out is relieved, whatever ails it, and nobody else is.

use std::time::Duration;

use embank_placement::{Change, Culprit, Standing};
use embank_planted::Bug;
use embank_sim::Host::Server;
use embank_sim::{Fault, Mode, Plan, Stop, Training, World};

use crate::seeds::{all_seeds, map_seeds};
use crate::staging::{seconds, wait};

const SEEDS: u64 = 4;

#[derive(Clone, Copy, Debug)]
enum Ailment {
    Disk(f64),
    Loss(f64),
    Delay(f64),
    /// It stands still for the first of these times, and then runs for the second.
    Freezes(f64, f64),
}

/// A synchronous job on a cluster with two shards for each server.
struct Job {
    world: World,
    shards: u32,
    freezing: Option<(usize, f64, f64)>,
}

impl Job {
    fn start(seed: u64, servers: u32) -> Self {
        Self::start_with(seed, servers, |_| {})
    }

    fn start_with(seed: u64, servers: u32, adjust: impl Fn(&mut Plan)) -> Self {
        let mut plan =
            Plan { training: Training::Synchronous, workers: 2, ..Plan::calm(seed, servers, 2 * servers) };
        (plan.think, plan.rows) = (seconds(0.06), 4 * u64::from(servers));
        adjust(&mut plan);
        let mut job = Self { shards: plan.settings.shards, world: World::new(plan), freezing: None };
        job.run(4.0);
        job
    }

    fn afflict(&mut self, server: usize, ailment: Ailment) {
        match ailment {
            Ailment::Disk(delay) => self.world.inject(Fault::SlowDisk(server, seconds(delay))),
            Ailment::Loss(share) => self.world.inject(Fault::BadLink(server, share, Duration::ZERO)),
            Ailment::Delay(delay) => self.world.inject(Fault::BadLink(server, 0.0, seconds(delay))),
            Ailment::Freezes(still, running) => self.freezing = Some((server, still, running)),
        }
    }

    /// Runs for at least `span` seconds, and returns the steps a second.
    fn run(&mut self, span: f64) -> f64 {
        let (began, before, world) = (self.world.now(), self.world.steps()[0], &mut self.world);
        while world.now() < began + seconds(span) {
            if let Some((server, still, running)) = self.freezing {
                world.inject(Fault::Pause(Server(server)));
                world.run_for(seconds(still));
                world.inject(Fault::Resume(Server(server)));
                world.run_for(seconds(running));
            } else {
                world.run_for(seconds(span));
            }
        }
        (world.steps()[0] - before) as f64 / (world.now() - began).as_secs_f64()
    }

    /// How many shards wait for `server`, and how many of them it leads.
    fn holds(&self, server: usize) -> (usize, usize) {
        let count = |places| {
            (0..self.shards).filter(|&it| self.world.holders(it)[..places].contains(&server)).count()
        };
        (count(2), count(1))
    }

    fn epochs(&self) -> Vec<u64> {
        self.world.map().shards.iter().map(|placement| placement.epoch().0).collect()
    }

    fn relieved(&self) -> Vec<usize> {
        let all = self.world.slow_servers().into_iter();
        all.filter(|(_, it)| !matches!(it, Standing::Kept(_))).map(|(server, _)| server).collect()
    }
}

fn relieve(servers: u32, ailment: Ailment, within: f64, culprit: Culprit) {
    map_seeds(SEEDS, |seed| {
        let (mut job, victim) = (Job::start(seed, servers), seed as usize % servers as usize);
        let calm = job.run(5.0);
        job.afflict(victim, ailment);
        job.run(within);
        assert_relieved(job, victim, calm, culprit);
    });
}

/// The verdict has fallen on `victim` alone, and the job returns to its `calm` speed once the copies have moved.
fn assert_relieved(mut job: Job, victim: usize, calm: f64, culprit: Culprit) {
    let standings = job.world.slow_servers();
    assert!(
        matches!(standings[..], [(it, Standing::Relieved(found, _))] if (it, found) == (victim, culprit)),
        "{culprit:?} on {victim}: {standings:?}"
    );
    let deadline = job.world.now() + seconds(10.0);
    while job.holds(victim) != (0, 0) {
        assert!(job.world.now() < deadline, "server {victim} keeps its copies");
        job.run(1.0);
    }
    // That spans its first trial, which must cost next to nothing.
    let speed = job.run(45.0);
    assert!(speed > 0.9 * calm, "{culprit:?}: {speed} steps a second, from {calm}");
    assert_eq!((job.holds(victim), job.relieved()), ((0, 0), vec![victim]), "{culprit:?}");
    // Or its back-off would outlast the wait for an even cluster.
    job.world.inject(Fault::Stop(victim, Stop::Kill));
    job.world.finish();
}

#[test]
fn a_server_with_a_slow_disk_is_relieved() {
    relieve(6, Ailment::Disk(0.1), 15.0, Culprit::Disk);
    relieve(3, Ailment::Disk(3.0), 15.0, Culprit::Disk);
}

#[test]
fn a_server_with_a_lossy_link_is_relieved() {
    relieve(6, Ailment::Loss(0.05), 25.0, Culprit::Other);
    relieve(4, Ailment::Loss(0.35), 15.0, Culprit::Other);
}

#[test]
fn a_server_with_a_full_link_is_relieved() {
    relieve(3, Ailment::Delay(0.05), 15.0, Culprit::Other);
}

/// It costs the job about a sixth of its speed, which is close to what is put up with. So the time to a verdict depends on
/// which shards the steps happen to use, and only its mean has a tight bound.
#[test]
fn a_server_that_lacks_processor_time_is_relieved() {
    let times = map_seeds(SEEDS, |seed| {
        let (mut job, victim) = (Job::start(seed, 6), seed as usize);
        let calm = job.run(5.0);
        job.afflict(victim, Ailment::Freezes(0.075, 0.025));
        let verdict = (1..=40).find(|_| {
            job.run(1.0);
            !job.relieved().is_empty()
        });
        assert_relieved(job, victim, calm, Culprit::Other);
        verdict.expect("it was relieved")
    });
    assert!(times.iter().sum::<u64>() <= 22 * SEEDS, "{times:?}");
}

#[test]
fn a_server_that_keeps_freezing_is_relieved() {
    relieve(4, Ailment::Freezes(2.0, 4.0), 48.0, Culprit::Other);
}

#[test]
fn so_is_one_that_freezes_as_the_backup_of_a_single_partner() {
    let mut job =
        Job::start_with(0, 4, |plan| (plan.settings.shards, plan.replica.copy_bytes_per_s) = (1, 30));
    let backup = job.world.holders(0)[1];
    job.afflict(backup, Ailment::Freezes(0.8, 1.0));
    job.run(20.0);
    assert_eq!(job.relieved(), [backup]);
}

#[test]
fn a_slow_server_that_is_repaired_gets_its_share_back() {
    map_seeds(SEEDS, |seed| {
        let mut job = Job::start(seed, 4);
        job.afflict(1, Ailment::Loss(0.2));
        job.run(20.0);
        assert_eq!(job.holds(1), (0, 0));
        job.afflict(1, Ailment::Loss(0.0));
        job.run(45.0);
        assert_eq!((job.holds(1), job.world.slow_servers()), ((4, 2), vec![]));
    });
}

#[test]
fn a_slow_server_that_restarts_is_trusted_at_once() {
    let mut job = Job::start(0, 4);
    job.afflict(1, Ailment::Disk(0.3));
    job.run(12.0);
    assert_eq!(job.holds(1), (0, 0));
    job.afflict(1, Ailment::Disk(0.0));
    job.world.inject(Fault::Stop(1, Stop::Kill));
    job.world.inject(Fault::Start(Server(1)));
    job.run(10.0);
    assert_eq!((job.holds(1), job.world.slow_servers()), ((4, 2), vec![]));
}

#[test]
fn no_update_is_lost_if_the_healthy_side_dies_before_the_slow_one_is_replaced() {
    map_seeds(SEEDS, |seed| {
        let mut job = Job::start_with(seed, 4, |plan| plan.replica.copy_bytes_per_s = 200);
        let [slow, healthy] = job.world.holders(0)[..] else { panic!("no pair") };
        job.afflict(slow, Ailment::Disk(0.3));
        wait(&mut job.world, |world| world.holders(0)[1] == slow && world.holders(0).len() == 3);
        assert!(job.run(1.0) > 0.0 && job.world.holders(0)[..2] == [healthy, slow]);
        job.world.inject(Fault::Harm(healthy, embank_sim::DiskFault::Replace));
        job.run(20.0);
        assert!(job.run(10.0) > 0.0);
        assert!(!job.world.finish().contains_key("losses accepted"));
    });
}

fn afflict_all(seed: u64, servers: u32, ailment: Ailment, span: f64) {
    let mut job = Job::start(seed, servers);
    let before = job.epochs();
    (0..servers as usize).for_each(|server| job.afflict(server, ailment));
    job.run(span);
    assert_eq!(job.epochs(), before, "a shard moved though all are slow: {ailment:?} on {servers}");
}

#[test]
fn nothing_moves_when_all_servers_are_slow() {
    use Ailment::{Delay, Disk, Loss};
    for (servers, ailment) in
        [(3, Loss(0.05)), (6, Loss(0.05)), (4, Loss(0.2)), (4, Disk(0.5)), (6, Delay(0.1))]
    {
        map_seeds(SEEDS, |seed| afflict_all(seed, servers, ailment, 200.0));
    }
}

#[test]
#[should_panic(expected = "though all are slow")]
fn judging_a_server_without_its_peers_is_caught() {
    embank_planted::with(Bug::JudgesServerAlone, || afflict_all(0, 4, Ailment::Disk(0.5), 20.0));
}

fn afflict_one_after_another() {
    let mut job = Job::start(0, 6);
    for server in 0..3 {
        job.afflict(server, Ailment::Disk(0.1));
        job.run(10.0);
    }
    assert_eq!(job.relieved(), [0, 1], "too many are relieved");
    assert_eq!(job.world.slow_servers()[2], (2, Standing::Kept(Culprit::Disk)));
}

#[test]
fn no_more_than_a_few_servers_are_relieved() {
    afflict_one_after_another();
}

#[test]
#[should_panic(expected = "too many are relieved")]
fn relieving_more_is_caught() {
    embank_planted::with(Bug::RelievesAnyNumber, afflict_one_after_another);
}

/// Nothing tells which of the two has the bad link. It costs enough for a verdict in only about a third of the seeds.
fn afflict_a_lone_pair() {
    for seed in 0..24 {
        let mut job = Job::start_with(seed, 4, |plan| plan.settings.shards = 1);
        let backup = job.world.holders(0)[1];
        job.afflict(backup, Ailment::Loss(0.1));
        job.run(60.0);
        assert_eq!(job.relieved(), [], "a server is blamed on one word");
    }
}

#[test]
fn one_partners_word_relieves_nobody() {
    afflict_a_lone_pair();
}

#[test]
#[should_panic(expected = "on one word")]
fn taking_it_is_caught() {
    embank_planted::with(Bug::BlamesOnOnePartnersWord, afflict_a_lone_pair);
}

fn stay_slow() {
    let mut job = Job::start(0, 3);
    job.afflict(0, Ailment::Disk(0.2));
    let (mut trials, mut was_on_trial) = (0, false);
    for _ in 0..2 * 240 {
        job.run(0.5);
        let is_on_trial = job.world.slow_servers() == [(0, Standing::OnTrial)];
        trials += u32::from(is_on_trial && !was_on_trial);
        was_on_trial = is_on_trial;
    }
    assert_eq!(trials, 2, "the back-off does not grow");
}

#[test]
fn a_server_that_stays_slow_is_tried_more_and_more_seldom() {
    stay_slow();
}

#[test]
#[should_panic(expected = "does not grow")]
fn a_fixed_back_off_is_caught() {
    embank_planted::with(Bug::TrustsSlowServerAgain, stay_slow);
}

#[test]
fn random_seeds_with_a_half_broken_server_keep_the_promises() {
    assert!(all_seeds(Mode::HalfBroken, 30)["slow servers relieved"] > 10);
}

fn drain(seed: u64) {
    let mut job = Job::start_with(seed, 4, |plan| plan.replica.copy_bytes_per_s = 300);
    let (server, shards) = (job.world.id(1), job.shards);
    job.world.inject(Fault::Change(Change::Drain { server, drained: true }));
    wait(&mut job.world, |world| {
        let mut replicas = (0..shards).filter_map(|shard| world.replica(1, shard));
        assert!(replicas.all(|it| it.stats().bytes_copied == 0), "rows are copied from the drained server");
        (0..shards).all(|shard| !world.holders(shard).contains(&1))
    });
    job.world.finish();
}

#[test]
fn a_drain_hands_over_first_and_copies_from_the_side_that_stays() {
    map_seeds(SEEDS, drain);
}

#[test]
#[should_panic(expected = "from the drained server")]
fn copying_from_the_drained_side_is_caught() {
    embank_planted::with(Bug::CopiesFromDrainedServer, || drain(0));
}
