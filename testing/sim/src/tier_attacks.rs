//! Attacks on the disks from which replicas read their cold rows.

use std::time::Duration;

use embank_store::Fs;

use crate::fault::Fault;
use crate::nemesis::{Attack, for_a_while, may_lose_data};
use crate::plan::pick;
use crate::world::World;

pub(crate) const ATTACKS: [Attack; 4] = [slow_reads, fail_reads, rot_extents, fill_disk];

fn slow_reads(world: &mut World, victim: usize) {
    let delay = Duration::from_millis(pick(&mut world.env.rng, &[100, 1000, 5000]));
    for_a_while(world, Fault::SlowReads(victim, delay), Fault::SlowReads(victim, Duration::ZERO));
}

/// A lone copy has to outlast this, and any other is given up.
fn fail_reads(world: &mut World, victim: usize) {
    if world.servers.len() == 1 || may_lose_data(world) {
        for_a_while(world, Fault::FailReads(victim, true), Fault::FailReads(victim, false));
    }
}

fn rot_extents(world: &mut World, victim: usize) {
    if may_lose_data(world) {
        world.inject(Fault::Rot(victim, "extent"));
    }
}

fn fill_disk(world: &mut World, victim: usize) {
    let with_disk = |disk| Fault::SetHeadroom(victim, embank_replica::Headroom { memory: true, disk });
    for_a_while(world, with_disk(false), with_disk(true));
}

impl World {
    /// Whether some disk has damage that its replica may not have met yet.
    pub(crate) fn has_hidden_damage(&mut self) -> bool {
        self.servers.iter_mut().any(|server| {
            let open = server.process.iter_mut().flat_map(|process| &mut process.replicas);
            let mut folders =
                open.map(|(shard, hosted)| (shard, hosted.disk.fs_mut())).chain(&mut server.folders);
            let rotten = &server.rotten;
            server.reads.do_fail
                || folders.any(|(shard, fs)| rotten.iter().any(|it| it.0 == *shard && fs.size(&it.1).is_ok()))
        })
    }
}
