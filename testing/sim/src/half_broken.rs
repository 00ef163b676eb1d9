//! Attacks a cluster while it replaces a server that is only slow, which goes on working as best it can.

use std::time::Duration;

use rand::Rng;

use crate::fault::Fault;
use crate::nemesis;
use crate::plan::pick;
use crate::world::World;

const START: Duration = Duration::from_secs(3);
const LONGEST_JUDGEMENT: Duration = Duration::from_secs(15);

pub(crate) fn attack(world: &mut World) {
    world.run_for(START);
    let rng = &mut world.env.rng;
    let victim = rng.random_range(0..world.env.plan.settings.initial_servers as usize);
    let delay = Duration::from_millis(pick(rng, &[300, 1000]));
    let ailment = match rng.random_range(0..3) {
        0 => Fault::SlowDisk(victim, delay),
        1 => Fault::BadLink(victim, 0.0, delay / 2),
        _ => Fault::BadLink(victim, pick(rng, &[0.2, 0.35]), Duration::ZERO),
    };
    world.inject(ailment);
    let is_relieved = world.run_until(LONGEST_JUDGEMENT, |world| !world.slow_servers().is_empty());
    world.env.count("slow servers relieved", is_relieved.into());
    nemesis::attack(world);
}
