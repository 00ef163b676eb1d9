//! What operators do, at any moment: no copy may be deleted or given up while it could be the best one.

use embank_placement::{Change, RowsHeld};
use embank_rows::ShardId;
use embank_sim::Host::{Coordinator, Server};
use embank_sim::{DiskFault, Fault, Mode, Stop, World};
use embank_wire::Retention;

use crate::seeds::all_seeds;
use crate::staging::{as_is, seconds, slow_copy, stage, trains, wait};

const ACCEPT_LOSS: Fault = Fault::Change(Change::AcceptLoss { shard: ShardId(0) });

/// Has the shard rebuilt without `former`, which is down.
fn replace(world: &mut World, former: usize) {
    wait(world, |world| world.is_fully_replicated() && !world.holders(0).contains(&former));
}

fn restart_coordinator(world: &mut World) {
    world.inject(Fault::Kill(Coordinator(0)));
    world.inject(Fault::Start(Coordinator(0)));
}

#[test]
fn a_former_holder_keeps_its_copy_until_both_holders_vouch_for_theirs() {
    for (outage_s, is_power_cut) in [(0.0, false), (0.5, false), (8.0, false), (0.0, true)] {
        stage(3, as_is, |world, _, former| {
            world.inject(Fault::Stop(former, Stop::Kill));
            replace(world, former);
            let holders = world.holders(0);
            holders.iter().for_each(|&server| world.inject(Fault::Stop(server, Stop::PowerCut)));
            if is_power_cut {
                restart_coordinator(world);
            }
            world.run_for(seconds(outage_s));
            world.inject(Fault::Start(Server(former)));
            assert!(!world.run_until(seconds(10.0), |world| world.replica(former, 0).is_none()));
        });
    }
}

#[test]
fn a_former_holder_that_was_only_cut_off_keeps_its_copy_too() {
    stage(3, as_is, |world, _, former| {
        let links = world.links_around(&[Server(former)]);
        world.inject(Fault::Cut(links.clone()));
        replace(world, former);
        world.holders(0).into_iter().for_each(|server| world.inject(Fault::Stop(server, Stop::PowerCut)));
        world.inject(Fault::Mend(links));
        assert!(!world.run_until(seconds(10.0), |world| world.replica(former, 0).is_none()));
    });
}

#[test]
fn a_backup_that_has_given_up_its_old_rows_still_completes_the_shard_with_the_last_one() {
    let counters = stage(3, slow_copy, |world, _, former| {
        world.inject(Fault::Stop(former, Stop::Kill));
        replace(world, former);
        world.run_for(seconds(20.0));
        let [primary, backup] = world.holders(0)[..] else { panic!("no pair") };
        world.inject(Fault::Stop(backup, Stop::PowerCut));
        world.inject(Fault::Start(Server(former)));
        let has_no_rows =
            |world: &World| world.replica(former, 0).unwrap().report().rows == RowsHeld::Missing;
        wait(world, has_no_rows);
        assert!(trains(world, 1.0) && has_no_rows(world));
        world.inject(Fault::Harm(primary, DiskFault::Replace));
        world.inject(Fault::Start(Server(backup)));
        world.run_for(seconds(3.0));
        assert!(trains(world, 3.0));
    });
    assert!(!counters.contains_key("losses accepted"));
}

#[test]
fn a_cluster_that_grew_from_one_server_acknowledges_nothing_with_one_copy() {
    stage(
        1,
        |plan| plan.spare_servers = 1,
        |world, first, _| {
            assert!(world.map().is_redundant());
            world.inject(Fault::Start(Server(1)));
            wait(world, |world| world.is_fully_replicated() && world.holders(0).len() == 2);
            world.inject(Fault::Leave(1));
            wait(world, |world| !world.is_running(1));
            assert!(!trains(world, 8.0) && !world.map().is_redundant());
            world.inject(Fault::Harm(first, DiskFault::Replace));
            world.inject(Fault::Start(Server(1)));
            assert!(!world.run_until(seconds(10.0), |world| world.replica(1, 0).is_none()));
        },
    );
}

#[test]
fn no_loss_is_accepted_and_no_holder_forgotten_while_it_reads_its_disk() {
    for is_coordinator_new in [false, true] {
        let counters = stage(4, as_is, |world, primary, backup| {
            [primary, backup]
                .into_iter()
                .for_each(|server| world.inject(Fault::Stop(server, Stop::PowerCut)));
            wait(world, |world| world.is_lost(0));
            world.inject(Fault::StartSlowly(primary, seconds(20.0)));
            world.inject(Fault::StartSlowly(backup, seconds(30.0)));
            world.run_for(seconds(0.05));
            assert!(!world.is_lost(0));
            if is_coordinator_new {
                restart_coordinator(world);
            }
            let server = world.id(backup);
            for call in [ACCEPT_LOSS, Fault::Change(Change::Forget { server })].iter().cycle().take(320) {
                world.inject(call.clone());
                world.run_for(seconds(0.1));
                assert!(!world.map().servers[&server].drained);
            }
            assert!(trains(world, 3.0));
        });
        assert!(!counters.contains_key("losses accepted"));
    }
}

#[test]
fn a_late_duplicate_undoes_no_later_change() {
    stage(3, as_is, |world, _, backup| {
        let (server, table) = (world.id(backup), world.map().catalog.tables[0].clone());
        let open = |max_rows| Change::OpenTable {
            name: "other".into(),
            spec: table.spec,
            staleness: None,
            retention: Some(Retention { max_rows, ..Retention::default() }),
            by_operator: false,
        };
        let drain = |drained| Change::Drain { server, drained };
        let drop = Change::DropTable { name: "other".into() };
        for calls in [[drain(true), drain(false)], [open(Some(100)), open(None)], [open(None), drop]] {
            for call in calls {
                world.inject(Fault::Change(call));
                world.run_for(seconds(1.0));
            }
            let catalog = world.map().catalog.clone();
            world.inject(Fault::RepeatCall(1));
            world.run_for(seconds(1.0));
            assert!(!world.map().servers[&server].drained && world.map().catalog == catalog);
        }
    });
}

#[test]
fn a_primary_that_has_heard_of_a_new_retention_writes_nothing_under_the_old_one() {
    stage(3, as_is, |world, primary, _| {
        let table = world.map().catalog.tables[0].clone();
        world.inject(Fault::SlowDisk(primary, seconds(0.2)));
        world.inject(Fault::Change(Change::OpenTable {
            name: table.name,
            spec: table.spec,
            staleness: None,
            retention: Some(Retention { max_rows: Some(1 << 30), ..Retention::default() }),
            by_operator: false,
        }));
        wait(world, |world| world.map().retention_change.is_pending);
        wait(world, |world| !world.map().retention_change.is_pending);
        // It has yet to save that map. Whatever it logs next is the catalog.
        let tip = world.replica(primary, 0).unwrap().report().tip.index;
        let state = |world: &World| {
            let shard = world.replica(primary, 0).unwrap().shard().unwrap();
            (shard.applied(), shard.catalog().revision)
        };
        wait(world, |world| state(world).0 > tip);
        assert_eq!(state(world).1, world.map().catalog.revision);
    });
}

#[test]
fn random_seeds_with_an_operator_keep_the_promises() {
    all_seeds(Mode::Operator, 30);
}
