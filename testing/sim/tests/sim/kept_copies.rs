//! A slow or full disk costs time or refused writes, and never a copy.

use embank_placement::{Change, RowsHeld};
use embank_planted::Bug;
use embank_replica::Headroom;
use embank_sim::Host::Server;
use embank_sim::{DiskFault, Fault, Mode, Plan, Stop, World};
use embank_wire::ThirdRole;

use crate::seeds::{assert_caught_in, map_seeds};
use crate::staging::{seconds, slow_copy, stage, trains, wait};

const FULL_DISK: Headroom = Headroom { memory: true, disk: false };

fn never_whole(plan: &mut Plan) {
    slow_copy(plan);
    plan.checksums = 256;
}

/// Kills the backup `away`, and trains for a while with a new one that has no rows yet. Returns that one.
fn begin_rebuild(world: &mut World, away: usize) -> usize {
    world.inject(Fault::Stop(away, Stop::Kill));
    wait(world, |world| !world.holders(0).contains(&away));
    world.run_for(seconds(5.0));
    world.holders(0)[1]
}

fn log_base(world: &World, server: usize) -> u64 {
    world.replica(server, 0).unwrap().report().base.index.0
}

#[test]
fn a_full_primary_keeps_the_log_with_which_its_old_backup_catches_up() {
    stage(3, never_whole, |world, primary, away| {
        let backup = begin_rebuild(world, away);
        world.inject(Fault::Stop(backup, Stop::Kill));
        world.inject(Fault::SetHeadroom(primary, FULL_DISK));
        world.run_for(seconds(20.0));
        world.inject(Fault::Start(Server(away)));
        world.run_for(seconds(1.0));
        assert_ne!(world.replica(away, 0).unwrap().report().rows, RowsHeld::Missing);
        world.inject(Fault::Harm(primary, DiskFault::Wipe));
    });
}

#[test]
fn old_rows_and_a_new_backups_log_outlive_the_primary_whichever_disk_was_full() {
    for full in [None, Some(0), Some(1)] {
        stage(3, never_whole, |world, primary, away| {
            let backup = begin_rebuild(world, away);
            let base = log_base(world, backup);
            full.inspect(|&at| world.inject(Fault::SetHeadroom([primary, backup][at], FULL_DISK)));
            world.run_for(seconds(7.0));
            assert_eq!(world.replica(backup, 0).unwrap().report().rows, RowsHeld::Missing);
            assert_eq!(log_base(world, backup), base);
            world.inject(Fault::Harm(primary, DiskFault::Wipe));
        });
    }
}

#[test]
fn that_log_gives_its_room_to_writes_once_the_old_backup_is_forgotten() {
    for at in [0, 1] {
        stage(3, never_whole, |world, primary, away| {
            let full = [primary, begin_rebuild(world, away)][at];
            world.inject(Fault::SetHeadroom(full, FULL_DISK));
            world.run_for(seconds(1.0));
            let base = log_base(world, full);
            world.inject(Fault::Change(Change::Forget { server: world.id(away) }));
            assert!(world.run_until(seconds(3.0), |world| log_base(world, full) > base));
        });
    }
}

#[test]
fn giving_up_that_log_unasked_is_caught() {
    assert_caught_in(Mode::Undeclared, Bug::GivesUpKeptLog, &["spent:"]);
}

/// Has the holder at `place` of a shard ail until it has been replaced, and counts the whole copies all along.
fn replace_ailing_holder(seed: u64, third: Option<ThirdRole>, place: usize, ail: fn(usize) -> Fault) {
    let mut plan = Plan::calm(seed, 5, 5);
    (plan.settings.third_holder, plan.replica.copy_bytes_per_s) = (third, 1000);
    let target = plan.settings.holders() as usize;
    let mut world = World::new(plan);
    world.run_for(seconds(8.0));
    let ailing = world.holders(0)[place];
    world.inject(ail(ailing));
    wait(&mut world, |world| {
        for shard in 0..5 {
            let holders = world.map().shards[shard as usize].newest().unwrap().members();
            let reports = holders.filter_map(|it| Some(world.replica(it.server.0 as usize, shard)?.report()));
            let whole = reports.filter(|it| it.rows != RowsHeld::Missing).count();
            assert_eq!(whole, target, "spent: shard {shard}\n{}", world.describe());
        }
        (0..5).all(|shard| !world.holders(shard).contains(&ailing))
    });
    world.run_for(seconds(1.0));
    // At this pace an archive's base is slower than the log, so writes wait for it.
    assert!(third == Some(ThirdRole::Archive) || trains(&mut world, 3.0));
    // Or its back-off would outlast the wait for an even cluster.
    world.inject(Fault::Stop(ailing, Stop::Kill));
    world.finish();
}

const AILMENTS: [fn(usize) -> Fault; 2] =
    [|server| Fault::SlowDisk(server, seconds(0.3)), |server| Fault::SetHeadroom(server, FULL_DISK)];

#[test]
fn a_slow_or_full_holder_stays_until_another_server_has_its_rows() {
    for third in [None, Some(ThirdRole::Copy), Some(ThirdRole::Archive)] {
        for ail in AILMENTS {
            map_seeds(2 + u64::from(third.is_some()), |seed| {
                replace_ailing_holder(seed, third, seed as usize, ail)
            });
        }
    }
}

#[test]
#[should_panic(expected = "sound copies")]
fn dropping_it_sooner_is_caught() {
    embank_planted::with(Bug::SpendsCopies, || replace_ailing_holder(0, None, 1, AILMENTS[0]));
}

#[test]
fn a_primary_whose_kept_log_is_damaged_keeps_its_rows_and_sends_those() {
    let unscrubbed = |plan: &mut Plan| {
        never_whole(plan);
        plan.replica.scrub_period = seconds(1e6);
    };
    stage(3, unscrubbed, |world, primary, away| {
        begin_rebuild(world, away);
        world.inject(Fault::Rot(primary, "log"));
        world.inject(Fault::Start(Server(away)));
        wait(world, |world| {
            assert!(world.is_running(primary), "the only whole copy's server stopped");
            world.is_fully_replicated()
        });
    });
}
