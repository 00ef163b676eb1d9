//! A copy of the rows whose receiver is paused or cut off goes on where it stopped.

use std::panic::catch_unwind;

use embank_planted::Bug;
use embank_sim::Host::Server;
use embank_sim::{Counters, DiskFault, Fault, Plan, Stop, World};
use embank_wire::ThirdRole;

use crate::seeds::{map_seeds, total};
use crate::staging::{seconds, wait};

const SEEDS: u64 = 2;
const SERVERS: usize = 5;
const THIRD_HOLDERS: [Option<ThirdRole>; 3] = [None, Some(ThirdRole::Copy), Some(ThirdRole::Archive)];

/// A shard that is being rebuilt, and whose copy takes about 12 s.
struct Rebuild {
    world: World,
    primary: usize,
    receiver: usize,
    /// What a whole copy takes, and what the primary had sent before this one.
    rows_bytes: u64,
    sent_before: u64,
}

impl Rebuild {
    /// Destroys the last holder, and returns once two thirds of the rows have been sent to its successor.
    fn under_way(seed: u64, third_holder: Option<ThirdRole>) -> Self {
        let mut plan = Plan { rows: 200, checksums: 16, ..Plan::calm(seed, SERVERS as u32, 1) };
        plan.settings.third_holder = third_holder;
        (plan.think, plan.most_ids) = (seconds(0.25), 20);
        (plan.replica.copy_bytes_per_s, plan.replica.min_log_bytes) = (1500, 64 << 10);
        let mut world = World::new(plan);
        world.run_for(seconds(8.0));
        let (primary, lost) = (world.holders(0)[0], *world.holders(0).last().unwrap());
        world.inject(Fault::Stop(lost, Stop::Kill));
        world.run_for(seconds(1.5));
        let rows_bytes = world.replica(primary, 0).unwrap().report().rows_bytes;
        let sent_before = sent(&world, primary);
        wait(&mut world, |world| sent(world, primary) > sent_before + rows_bytes * 2 / 3);
        let last = world.map().shards[0].members().last().unwrap().server;
        let receiver = (0..SERVERS).find(|&it| world.id(it) == last).unwrap();
        assert!(!world.map().is_redundant());
        Self { world, primary, receiver, rows_bytes, sent_before }
    }

    fn pause_receiver(&mut self, span_s: f64) {
        self.world.inject(Fault::Pause(Server(self.receiver)));
        self.world.run_for(seconds(span_s));
        assert!(!self.has_receiver(), "it has not lost its place");
        self.world.inject(Fault::Resume(Server(self.receiver)));
    }

    fn has_receiver(&self) -> bool {
        self.world.map().names(embank_rows::ShardId(0), self.world.id(self.receiver))
    }

    /// Waits until the shard is whole. Returns how many times its rows were sent.
    fn copies_sent(&mut self) -> f64 {
        wait(&mut self.world, |world| world.map().is_redundant());
        (sent(&self.world, self.primary) - self.sent_before) as f64 / self.rows_bytes as f64
    }

    fn finish(mut self) -> Counters {
        wait(&mut self.world, |world| world.map().is_redundant());
        let before = self.world.steps();
        wait(&mut self.world, |world| {
            world.steps().iter().zip(&before).all(|(now, before)| *now > before + 10)
        });
        assert_eq!(self.world.updates_lost(), (0, 0));
        self.world.finish()
    }
}

fn sent(world: &World, primary: usize) -> u64 {
    world.replica(primary, 0).unwrap().stats().bytes_copied
}

/// Stages the `interruption` with each kind of holder. Returns how many copies went on, of how many runs.
fn interrupt(interruption: impl Fn(&mut Rebuild) + Sync) -> (u64, u64) {
    let runs = SEEDS * THIRD_HOLDERS.len() as u64;
    let counters = total(map_seeds(runs, |seed| {
        let mut rebuild = Rebuild::under_way(seed, THIRD_HOLDERS[(seed / SEEDS) as usize]);
        interruption(&mut rebuild);
        rebuild.finish()
    }));
    (counters.get("copies resumed").copied().unwrap_or(0), runs)
}

#[test]
fn a_receiver_that_was_paused_takes_only_the_rest() {
    let (resumed, runs) = interrupt(|rebuild| {
        rebuild.pause_receiver(2.0);
        let copies = rebuild.copies_sent();
        assert!(rebuild.has_receiver() && copies < 1.4, "{copies}");
    });
    assert_eq!(resumed, runs);
}

#[test]
fn so_does_one_that_was_cut_off_from_all_or_lost_some_packets_to_its_primary() {
    let (resumed, runs) = interrupt(|rebuild| {
        let (primary, receiver) = (Server(rebuild.primary), Server(rebuild.receiver));
        for (links, span_s) in
            [(vec![(primary, receiver)], 0.5), (rebuild.world.links_around(&[receiver]), 2.0)]
        {
            rebuild.world.inject(Fault::Cut(links.clone()));
            rebuild.world.run_for(seconds(span_s));
            rebuild.world.inject(Fault::Mend(links));
            rebuild.world.run_for(seconds(0.5));
        }
        let copies = rebuild.copies_sent();
        assert!(rebuild.has_receiver() && copies < 1.4, "{copies}");
    });
    assert_eq!(resumed, runs);
}

#[test]
fn one_that_returns_after_its_successor_has_overtaken_it_is_not_taken_back() {
    let (resumed, _) = interrupt(|rebuild| {
        let Rebuild { world, primary, receiver, .. } = rebuild;
        let is_offered =
            |world: &World| world.replica(*primary, 0).unwrap().report().interrupted_copy.is_some();
        world.inject(Fault::Pause(Server(*receiver)));
        wait(world, is_offered);
        wait(world, |world| !is_offered(world));
        assert!(!world.map().is_redundant());
        world.inject(Fault::Resume(Server(*receiver)));
        wait(world, |world| world.replica(*receiver, 0).is_none());
    });
    assert_eq!(resumed, 0);
}

#[test]
fn the_shard_is_rebuilt_if_the_receiver_fails_again_or_restarts() {
    for fault in [
        |it| Fault::Pause(Server(it)),
        |it| Fault::Harm(it, DiskFault::Wipe),
        |it| Fault::Stop(it, Stop::Kill),
    ] {
        interrupt(|rebuild| {
            rebuild.pause_receiver(2.0);
            rebuild.world.run_for(seconds(1.0));
            rebuild.world.inject(fault(rebuild.receiver));
            rebuild.world.inject(Fault::Start(Server(rebuild.receiver)));
            rebuild.copies_sent();
            rebuild.world.inject(Fault::Resume(Server(rebuild.receiver)));
        });
    }
}

#[test]
fn a_new_primary_starts_the_copy_again() {
    for seed in 0..SEEDS {
        let mut rebuild = Rebuild::under_way(seed, THIRD_HOLDERS[1 + seed as usize % 2]);
        rebuild.world.inject(Fault::Stop(rebuild.primary, Stop::Kill));
        rebuild.pause_receiver(2.0);
        assert_eq!(rebuild.finish().get("copies resumed").copied().unwrap_or(0), 0);
    }
}

#[test]
fn moves_to_a_new_server_make_way_for_a_rebuild_and_are_made_after_it() {
    for lost in 0..3 {
        let mut plan = Plan { spare_servers: 1, ..Plan::calm(0, 3, 6) };
        (plan.think, plan.most_ids, plan.checksums) = (seconds(0.25), 20, 16);
        (plan.replica.copy_bytes_per_s, plan.replica.min_log_bytes) = (500, 1024);
        let mut world = World::new(plan);
        world.run_for(seconds(10.0));
        world.inject(Fault::Start(Server(3)));
        let moves = |world: &World| world.map().shards.iter().filter(|it| it.learner.is_some()).count();
        wait(&mut world, |world| moves(world) == 2);
        world.inject(Fault::Stop(lost, Stop::Kill));
        world.run_for(seconds(1.5));
        assert!(!world.is_fully_replicated() && moves(&world) == 0, "{}", world.describe());
        let held = |world: &World| (0..6).filter(|&shard| world.holders(shard).contains(&3)).count();
        wait(&mut world, |world| world.is_fully_replicated() && moves(world) == 0 && held(world) == 4);
        world.finish();
    }
}

#[test]
fn chunks_that_were_on_their_way_and_are_not_sent_again_are_caught() {
    let run = || {
        let mut rebuild = Rebuild::under_way(0, None);
        let links = rebuild.world.links_around(&[Server(rebuild.receiver)]);
        rebuild.world.inject(Fault::Cut(links.clone()));
        rebuild.world.run_for(seconds(2.0));
        rebuild.world.inject(Fault::Mend(links));
        rebuild.finish();
    };
    let panic = embank_planted::with(Bug::ResumesWithoutChunksInFlight, || catch_unwind(run));
    let panic = panic.expect_err("the bug went unnoticed");
    let why = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    assert!(why.is_some_and(|why| why.contains("diverged")), "{why:?}");
}
