//! Clusters whose shards have a third holder, and so tolerate the loss of any two machines.

use std::panic::catch_unwind;

use embank_placement::Change;
use embank_planted::Bug;
use embank_replica::Headroom;
use embank_sim::Host::{Coordinator, Server, Worker};
use embank_sim::{DiskFault, Fault, Mode, Plan, Stop, TierPlan, World};
use embank_wire::ThirdRole;

use crate::seeds::{all_seeds, assert_caught_in, map_seeds};
use crate::staging::{SEEDS, as_is, seconds, slow_copy, stage, trains, wait};

/// Every way to choose two of a shard's primary, backup and third holder, in order.
const TWO_OF_THREE: [[usize; 2]; 6] = [[0, 1], [1, 0], [0, 2], [2, 0], [1, 2], [2, 1]];

fn three_copies(plan: &mut Plan) {
    plan.settings.third_holder = Some(ThirdRole::Copy);
}

fn tolerate_two(world: &mut World) {
    world.inject(Fault::Change(Change::SetThirdHolder(Some(ThirdRole::Copy))));
}

#[test]
fn random_faults_with_two_lost_disks_break_no_promise() {
    let counters = all_seeds(Mode::ThreeCopies, 60);
    assert!(counters["second disks harmed"] > 20 && counters["third holders added"] > 100);
}

#[test]
fn a_commit_without_the_third_holder_is_caught() {
    assert_caught_in(Mode::ThreeCopies, Bug::NoWaitForThird, &["lost:", "forked:"]);
}

/// Worker 0 stays with a primary and a backup that hear nothing of the third holder's taking over.
fn strand_the_pair(seed: u64) {
    let mut world = World::new(Plan::calm(seed, 5, 1).with_third_holder(ThirdRole::Copy));
    wait(&mut world, |world| world.has_three_copies() && world.steps().iter().all(|&it| it > 10));
    let holders = world.holders(0);
    // A write could not commit there, and would keep the worker from reading on.
    world.inject(Fault::HangTrainers(0, true));
    world.run_for(seconds(1.0));
    world.inject(Fault::Cut(world.links_around(&[Server(holders[0]), Server(holders[1]), Worker(0)])));
    wait(&mut world, |world| world.holders(0)[0] == holders[2] && world.map().shards[0].is_settled());
    world.run_for(seconds(1.0));
    world.inject(Fault::HangTrainers(0, false));
    world.run_for(seconds(3.0));
    world.finish();
}

#[test]
fn a_third_holder_that_grants_no_lease_is_caught() {
    let is_caught = map_seeds(SEEDS, |seed| {
        strand_the_pair(seed);
        let result = embank_planted::with(Bug::ThirdGrantsNoLease, || catch_unwind(|| strand_the_pair(seed)));
        result.is_err_and(|why| why.downcast_ref::<String>().is_some_and(|it| it.contains("lost:")))
    });
    assert!(is_caught.contains(&true));
}

#[test]
fn any_two_holders_are_destroyed_at_once_or_in_a_row_and_no_operator_is_needed() {
    for (places, gap_s) in TWO_OF_THREE.into_iter().flat_map(|it| [0.0, 1.05, 2.0].map(|gap| (it, gap))) {
        let adjust = |plan: &mut Plan| {
            three_copies(plan);
            // The second loss comes before the first one's copy is whole.
            plan.replica.copy_bytes_per_s = 2000;
        };
        let counters = stage(6, adjust, |world, _, _| {
            let holders = world.holders(0);
            world.inject(Fault::Harm(holders[places[0]], DiskFault::Replace));
            world.run_for(seconds(gap_s));
            world.inject(Fault::Harm(holders[places[1]], DiskFault::Replace));
            world.run_for(seconds(2.0));
            assert!(trains(world, 2.0) && world.updates_lost() == (0, 0));
            wait(world, World::has_three_copies);
        });
        assert!(!counters.contains_key("losses accepted"));
    }
}

#[test]
fn a_power_cut_is_survived_with_two_disks_that_are_old_empty_or_corrupt() {
    use DiskFault::{Corrupt, CorruptRows, RollBack, Wipe};
    for (places, how) in
        TWO_OF_THREE.into_iter().zip([RollBack, Wipe, Corrupt, RollBack, CorruptRows, RollBack])
    {
        let counters = stage(3, three_copies, |world, _, _| {
            let holders = world.holders(0);
            holders.iter().for_each(|&server| world.inject(Fault::CopyDisk(server)));
            world.run_for(seconds(2.0));
            holders.iter().for_each(|&server| world.inject(Fault::Stop(server, Stop::PowerCut)));
            world.inject(Fault::Kill(Coordinator(0)));
            world.inject(Fault::Start(Coordinator(0)));
            for place in places {
                world.inject(Fault::Harm(holders[place], how));
                world.inject(Fault::Start(Server(holders[place])));
            }
            assert!(!trains(world, 8.0), "the two that are back prove nothing");
            holders.iter().for_each(|&server| world.inject(Fault::Start(Server(server))));
            wait(world, World::has_three_copies);
            assert!(trains(world, 3.0));
        });
        assert!(!counters.contains_key("losses accepted"));
    }
}

#[test]
fn two_copies_that_cannot_read_their_rows_heal_from_the_third() {
    map_seeds(TWO_OF_THREE.len() as u64, |seed| {
        let tier = TierPlan { percents: &[5], latency: seconds(0.001), flakiness: 0.0, hash_bits: 64 };
        let mut plan = Plan { rows: 600, ..Plan::calm(seed, 3, 1) }.with_tier(tier);
        three_copies(&mut plan);
        plan.replica.copy_bytes_per_s = 1 << 20;
        let mut world = World::new(plan);
        world.run_for(seconds(8.0));
        let holders = world.holders(0);
        TWO_OF_THREE[seed as usize].iter().for_each(|&at| world.inject(Fault::Rot(holders[at], "extent")));
        wait(&mut world, |world| !world.has_three_copies());
        world.run_for(seconds(20.0));
        assert!(world.has_three_copies() && trains(&mut world, 3.0));
        let counters = world.finish();
        assert!(counters["unreadable rows met"] >= 2 && !counters.contains_key("losses accepted"));
    });
}

#[test]
fn on_three_machines_a_shard_goes_on_with_two_and_takes_back_the_third_without_a_copy() {
    for place in 0..3 {
        let adjust = |plan: &mut Plan| {
            three_copies(plan);
            plan.replica.min_log_bytes = 1 << 30;
        };
        stage(3, adjust, |world, _, _| {
            let away = world.holders(0)[place];
            world.inject(Fault::Stop(away, Stop::Kill));
            world.run_for(seconds(2.0));
            assert!(trains(world, 3.0) && world.holders(0).len() == 2 && !world.map().is_redundant());
            world.inject(Fault::Start(Server(away)));
            wait(world, World::has_three_copies);
            assert!((0..3).all(|server| world.replica(server, 0).unwrap().stats().bytes_copied == 0));
        });
    }
}

#[test]
fn a_running_cluster_gains_and_gives_up_its_third_holders_without_a_stall() {
    stage(4, as_is, |world, _, _| {
        tolerate_two(world);
        wait(world, World::has_three_copies);
        world.inject(Fault::Change(Change::SetThirdHolder(None)));
        wait(world, |world| (0..4).filter(|&server| world.replica(server, 0).is_some()).count() == 2);
        assert!(world.map().is_redundant() && world.take_longest_wait() < seconds(0.2));
    });
}

#[test]
fn a_drain_never_leaves_a_shard_with_fewer_than_three_whole_copies() {
    for place in 0..3 {
        stage(4, three_copies, |world, _, _| {
            let drained = world.holders(0)[place];
            world.inject(Fault::Change(Change::Drain { server: world.id(drained), drained: true }));
            wait(world, |world| {
                let has_rows = |&it: &usize| world.replica(it, 0).is_some_and(|it| it.shard().is_some());
                assert!(world.map().shards[0].has_third() && world.holders(0)[..3].iter().all(has_rows));
                world.replica(drained, 0).is_none()
            });
            assert!(world.take_longest_wait() < seconds(0.2));
        });
    }
}

#[test]
fn a_full_third_holder_is_kept_unless_another_server_has_room() {
    for servers in [3, 4] {
        stage(servers, three_copies, |world, _, _| {
            let third = world.holders(0)[2];
            world.inject(Fault::SetHeadroom(third, Headroom { memory: true, disk: false }));
            world.run_for(seconds(15.0));
            assert!(world.has_three_copies() && world.holders(0).contains(&third) == (servers == 3));
        });
    }
}

#[test]
fn a_would_be_third_holder_whose_disk_fills_gives_up_its_files_and_tries_again() {
    for role in [ThirdRole::Copy, ThirdRole::Archive] {
        stage(3, slow_copy, |world, primary, backup| {
            let third = 3 - primary - backup;
            world.run_for(seconds(5.0));
            world.inject(Fault::Change(Change::SetThirdHolder(Some(role))));
            wait(world, |world| world.replica(primary, 0).unwrap().stats().bytes_copied > 0);
            world.inject(Fault::SetHeadroom(third, Headroom { memory: true, disk: false }));
            assert!(world.run_until(seconds(1.0), |world| world.replica(third, 0).is_none()));
            world.inject(Fault::SetHeadroom(third, Headroom::AMPLE));
            wait(world, World::has_three_copies);
        });
    }
}

#[test]
fn a_cluster_that_is_stopped_as_a_whole_keeps_three_holders() {
    stage(3, three_copies, |world, _, _| {
        let before = world.map().shards[0].active;
        (0..3).for_each(|server| world.inject(Fault::Leave(server)));
        world.run_for(seconds(10.0));
        assert_eq!(world.map().shards[0].newest(), before);
    });
}
