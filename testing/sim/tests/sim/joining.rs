//! Only an operator creates a cluster, and a server is chosen only once it has been dialled.

use embank_placement::ClusterMap;
use embank_planted::Bug;
use embank_sim::Host::{Coordinator, Server, Worker};
use embank_sim::{Fault, Plan, Stop, World};

use crate::seeds::map_seeds;
use crate::staging::{SEEDS, seconds, stage, trains, wait};

/// An empty store with empty servers is just what a new cluster looks like.
fn lose_the_map_and_start_empty_servers(seed: u64) {
    let mut world = World::new(Plan { spare_servers: 2, ..Plan::calm(seed, 2, 2) });
    assert!(trains(&mut world, 3.0));
    world.inject(Fault::CallInit(false));
    (0..3).for_each(|worker| world.inject(Fault::Pause(Worker(worker))));
    (0..2).for_each(|server| world.inject(Fault::Stop(server, Stop::PowerCut)));
    world.inject(Fault::Kill(Coordinator(0)));
    world.inject(Fault::SetMap(ClusterMap::new(world.map().cluster, world.map().settings).into()));
    [Coordinator(0), Server(2), Server(3)].into_iter().for_each(|host| world.inject(Fault::Start(host)));
    assert!(!world.run_until(seconds(60.0), |world| !world.map().is_blank()));
    assert_eq!(world.counters()["clusters created"], 1);

    // Nothing but the call was missing.
    world.expect_loss();
    world.inject(Fault::CallInit(true));
    wait(&mut world, World::is_fully_replicated);
}

#[test]
fn empty_servers_begin_no_cluster_after_the_map_is_lost() {
    map_seeds(SEEDS, lose_the_map_and_start_empty_servers);
}

#[test]
#[should_panic(expected = "created:")]
fn a_coordinator_that_creates_a_cluster_by_itself_is_caught() {
    embank_planted::with(Bug::CreatesClusterUnasked, || lose_the_map_and_start_empty_servers(0));
}

/// Of the two other servers, first one cannot be dialled and then the other.
fn replace_a_backup(seed: u64) {
    for place in 0..2 {
        let mut world = World::new(Plan::calm(seed, 4, 1));
        assert!(trains(&mut world, 3.0));
        let holders = world.holders(0);
        let misaddressed = (0..4).filter(|server| !holders.contains(server)).nth(place).unwrap();
        world.inject(Fault::Misaddress(misaddressed, true));
        world.run_for(seconds(1.0));
        world.inject(Fault::Stop(holders[1], Stop::Kill));
        let is_chosen = world.run_until(seconds(10.0), |world| world.holders(0).contains(&misaddressed));
        assert!(!is_chosen, "a server is chosen that nobody can dial");
        assert!(world.is_fully_replicated() && world.finish()["dials that failed"] > 0);
    }
}

#[test]
fn a_server_that_cannot_be_dialled_is_not_chosen_as_a_backup() {
    map_seeds(SEEDS, replace_a_backup);
}

#[test]
#[should_panic(expected = "nobody can dial")]
fn choosing_it_is_caught() {
    embank_planted::with(Bug::ChoosesUndialledServer, || replace_a_backup(0));
}

#[test]
fn a_new_server_gets_its_share_only_once_it_has_been_dialled() {
    let adjust = |plan: &mut Plan| (plan.spare_servers, plan.settings.shards) = (1, 4);
    stage(2, adjust, |world, _, _| {
        let has_a_shard = |world: &World| (0..4).any(|shard| world.holders(shard).contains(&2));
        world.inject(Fault::Misaddress(2, true));
        world.inject(Fault::Start(Server(2)));
        assert!(!world.run_until(seconds(15.0), has_a_shard));
        world.inject(Fault::Misaddress(2, false));
        assert!(world.run_until(seconds(15.0), has_a_shard));
    });
}
