//! What the named scenarios share.

use std::time::Duration;

use embank_sim::{Counters, Plan, World};

use crate::seeds::{map_seeds, total};

pub const SEEDS: u64 = 10;

pub fn seconds(count: f64) -> Duration {
    Duration::from_secs_f64(count)
}

/// Stages `scenario` on a running cluster with one shard, for several seeds. Returns what happened in all.
pub fn stage(
    servers: u32,
    adjust: impl Fn(&mut Plan) + Sync,
    scenario: impl Fn(&mut World, usize, usize) + Sync,
) -> Counters {
    total(map_seeds(SEEDS, |seed| {
        let mut plan = Plan::calm(seed, servers, 1);
        adjust(&mut plan);
        let mut world = World::new(plan);
        world.run_for(seconds(3.0));
        assert!(world.is_fully_replicated());
        world.take_longest_wait();
        let holders = world.holders(0);
        scenario(&mut world, holders[0], holders[holders.len() - 1]);
        world.finish()
    }))
}

pub fn as_is(_: &mut Plan) {}

pub fn slow_copy(plan: &mut Plan) {
    plan.replica.copy_bytes_per_s = 300;
}

#[track_caller]
pub fn wait(world: &mut World, holds: impl FnMut(&World) -> bool) {
    assert!(world.run_until(seconds(60.0), holds), "it never happened\n{}", world.describe());
}

/// Whether every worker takes some steps in the next `span` seconds. If not, whether none does.
#[track_caller]
pub fn trains(world: &mut World, span: f64) -> bool {
    let before = world.steps();
    world.run_for(seconds(span));
    let steps: Vec<u64> = world.steps().iter().zip(before).map(|(now, before)| now - before).collect();
    assert!(steps.iter().all(|&steps| steps > 10) || steps.iter().all(|&steps| steps <= 10), "{steps:?}");
    steps[0] > 10
}

pub fn is_led_by(world: &World, server: usize) -> bool {
    world.holders(0)[0] == server && world.map().shards[0].forming.is_none()
}
