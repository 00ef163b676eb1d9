//! Measures each part of reconfiguration against doing without it. Medians and maxima of 11 seeds.

use std::time::Duration;

use embank_placement::Change;
use embank_sim::{Fault, Host, Plan, Stop, World};

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn compare(what: &str, without: &'static str, plan: impl Fn(u64) -> Plan, measure: impl Fn(World) -> f64) {
    for variant in ["as built", without] {
        let run = |seed| {
            let mut world = World::new(plan(seed));
            world.run_for(seconds(20));
            world.take_longest_wait();
            measure(world)
        };
        let mut results: Vec<f64> = (0..11).map(|seed| embank_planted::with(variant, || run(seed))).collect();
        results.sort_by(f64::total_cmp);
        println!("{what}, {variant}: median {:.3}, most {:.3}", results[5], results[10]);
    }
}

/// A copy takes most of a minute.
fn large(seed: u64, servers: u32, shards: u32) -> Plan {
    let mut plan = Plan::calm(seed, servers, shards);
    (plan.rows, plan.think) = (300 * u64::from(shards), Duration::from_millis(20));
    plan.replica.copy_bytes_per_s = 600;
    plan
}

fn drain_backup(world: &mut World) -> usize {
    let backup = world.holders(0)[1];
    world.inject(Fault::Ask(Change::Drain { server: world.id(backup), drained: true }));
    backup
}

fn restart_each(world: &mut World) {
    for server in 0..4 {
        world.inject(Fault::Leave(server));
        world.run_until(seconds(60), |world| !world.is_running(server));
        world.run_for(seconds(2));
        world.inject(Fault::Start(Host::Server(server)));
        world.run_until(seconds(600), World::is_whole);
    }
}

fn main() {
    compare(
        "stall in s when the primary dies 30 s into a move",
        "move-without-learner",
        |seed| large(seed, 3, 1),
        |mut world| {
            drain_backup(&mut world);
            world.run_for(seconds(30));
            world.inject(Fault::Stop(world.holders(0)[0], Stop::Kill));
            world.run_for(seconds(60));
            world.take_longest_wait().as_secs_f64()
        },
    );
    compare(
        "s for a rolling restart",
        "no-keeper-recall",
        |seed| large(seed, 4, 2),
        |mut world| {
            let began = world.now();
            restart_each(&mut world);
            (world.now() - began).as_secs_f64()
        },
    );
    for without in ["no-release", "refuse-while-forming"] {
        let plan = |seed| Plan { disk_latency: Duration::from_millis(20), ..Plan::calm(seed, 4, 4) };
        compare("stall in s in a rolling restart", without, plan, |mut world| {
            restart_each(&mut world);
            world.take_longest_wait().as_secs_f64()
        });
    }
    let plan = |seed| Plan { think: Duration::from_millis(5), ..Plan::calm(seed, 3, 1) };
    compare("s to move to a slow disk, up to 300", "no-brake", plan, |mut world| {
        world.inject(Fault::SlowDisk(3 - world.holders(0).iter().sum::<usize>(), Duration::from_millis(50)));
        let (backup, began) = (drain_backup(&mut world), world.now());
        world.run_until(seconds(300), |world| !world.holders(0).contains(&backup));
        (world.now() - began).as_secs_f64()
    });
}
