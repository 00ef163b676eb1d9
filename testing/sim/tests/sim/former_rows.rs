//! Rows that were too old to catch up: they stay until their copy is whole, and an accepted loss may go back to them.

use embank_placement::{Change, Position, RowsHeld};
use embank_replica::Headroom;
use embank_rows::ShardId;
use embank_sim::Host::Server;
use embank_sim::{DiskFault, Fault, Plan, Stop, World};

use crate::staging::{SEEDS, is_led_by, seconds, slow_copy, stage, trains, wait};

const FULL_DISK: Headroom = Headroom { memory: true, disk: false };

fn keeping_former_rows(plan: &mut Plan) {
    slow_copy(plan);
    // A copy begins with these. At its pace, those of the whole log would take minutes.
    plan.checksums = 256;
    plan.keeps_former_rows = true;
}

fn former_tip(world: &World, server: usize) -> Option<Position> {
    world.replica(server, 0)?.report().former
}

/// Brings the backup `stale` back when it is too old to catch up. Returns where the log of its former rows ends.
fn begin_copy(world: &mut World, stale: usize) -> Position {
    world.inject(Fault::Stop(stale, Stop::Kill));
    wait(world, |world| world.is_fully_replicated() && !world.holders(0).contains(&stale));
    world.run_for(seconds(20.0));
    let backup = world.holders(0)[1];
    world.inject(Fault::Harm(backup, DiskFault::Replace));
    world.inject(Fault::Start(Server(stale)));
    wait(world, |world| former_tip(world, stale).is_some());
    assert!(trains(world, 1.0));
    former_tip(world, stale).expect("the copy is slow")
}

/// Destroys the only whole copy, and accepts that.
fn accept_loss_of(world: &mut World, primary: usize) {
    world.inject(Fault::Harm(primary, DiskFault::Replace));
    world.inject(Fault::Start(Server(primary)));
    accept_loss(world);
}

fn accept_loss(world: &mut World) {
    assert!(!trains(world, 8.0) && world.is_lost(0));
    let history = world.map().catalog.history;
    world.expect_loss();
    world.inject(Fault::Change(Change::AcceptLoss { shard: ShardId(0) }));
    wait(world, |world| world.map().catalog.history > history);
}

#[test]
fn they_go_when_their_copy_is_whole_and_no_sooner() {
    let counters = stage(3, keeping_former_rows, |world, _, stale| {
        begin_copy(world, stale);
        wait(world, |world| former_tip(world, stale).is_none());
        assert_eq!(world.replica(stale, 0).unwrap().report().rows, RowsHeld::Ready);
    });
    assert_eq!(counters["former rows deleted"], SEEDS);
}

#[test]
fn they_give_their_room_to_the_copy() {
    stage(3, keeping_former_rows, |world, _, stale| {
        begin_copy(world, stale);
        world.inject(Fault::SetHeadroom(stale, FULL_DISK));
        assert!(world.run_until(seconds(0.5), |world| former_tip(world, stale).is_none()));
    });
}

#[test]
fn they_keep_their_room_while_no_primary_has_read_its_own_rows() {
    let counters = stage(3, keeping_former_rows, |world, primary, stale| {
        let tip = begin_copy(world, stale);
        world.inject(Fault::Stop(primary, Stop::Kill));
        world.inject(Fault::SetHeadroom(stale, FULL_DISK));
        world.run_for(seconds(5.0));
        let report = world.replica(stale, 0).unwrap().report();
        assert_eq!((report.former, report.is_former_in_the_way), (Some(tip), true));
        world.inject(Fault::SetHeadroom(stale, Headroom::AMPLE));
        accept_loss_of(world, primary);
        assert!(trains(world, 5.0) && is_led_by(world, stale));
    });
    assert_eq!(counters["former rows taken back"], SEEDS);
}

#[test]
fn a_loss_in_mid_copy_goes_back_to_them() {
    let counters = stage(3, keeping_former_rows, |world, primary, stale| {
        let tip = begin_copy(world, stale);
        accept_loss_of(world, primary);
        assert_eq!(world.map().given_up[&ShardId(0)].after, tip);
        assert!(trains(world, 5.0) && is_led_by(world, stale));
    });
    assert_eq!(counters["former rows taken back"], SEEDS);
}

#[test]
fn once_chosen_they_outlast_a_power_cut_and_a_full_disk() {
    let counters = stage(3, keeping_former_rows, |world, primary, stale| {
        let tip = begin_copy(world, stale);
        accept_loss_of(world, primary);
        world.inject(Fault::Stop(stale, Stop::PowerCut));
        world.inject(Fault::SetHeadroom(stale, FULL_DISK));
        world.inject(Fault::Start(Server(stale)));
        world.run_for(seconds(5.0));
        assert_eq!(former_tip(world, stale), Some(tip));
        world.inject(Fault::SetHeadroom(stale, Headroom::AMPLE));
        accept_loss(world);
        assert!(trains(world, 5.0) && is_led_by(world, stale));
    });
    assert_eq!(counters["former rows taken back"], SEEDS);
}
