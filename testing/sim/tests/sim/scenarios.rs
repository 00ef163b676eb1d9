//! The known ways in which primary and backup replication goes wrong, each staged on purpose.
//!
//! The oracle runs throughout, and every scenario ends with [`World::finish`], so each also shows that
//! all acknowledged updates are there once and that the cluster becomes whole again.
//!
//! These are the traps, each with what prevents it. Tests marked (pair) are in `crates/replica/tests/pair.rs`, and
//! `tests/cluster/` repeats most on real processes.
//!
//! - **A paused primary commits after it was replaced.** Every message and log record has an epoch, and the promoted
//!   backup ignores older ones. An epoch names incarnations, so no restart can rejoin one, and no promise has to be
//!   stored. See `a_paused_primary_that_returns_is_fenced`; planted `no-fencing`.
//! - **A deposed primary serves reads.** The backup's lease, timed from sending, and checked after the read arrived. A
//!   restarted backup need not wait, as it is eligible only once the old primary's process or lease is known to be
//!   gone. See `a_deposed_primary_stops_reading_before_its_successor_starts_writing`; planted `no-lease`,
//!   `no-lease-wait`.
//! - **The in-sync set changes on a swap of unknown outcome.** Servers propose nothing, and obey only stored maps. A
//!   pair names incarnations, so a backup that restarted empty is not in it. See
//!   `a_swap_whose_reply_is_lost_takes_effect_all_the_same`.
//! - **Tails diverge.** Logs are cut at the last shared (epoch, index). A primary keeps its whole log. Only committed
//!   entries are applied. See `tails_that_diverge_in_two_quick_failovers_are_cut`.
//! - **The last replica standing returns with less.** One copy commits nothing, and one restarted holder is not
//!   eligible. See `the_last_replica_standing_commits_nothing_and_is_not_trusted_after_a_restart`; planted
//!   `no-wait-for-backup`.
//! - **An old or empty disk passes for current.** Every restart is a new incarnation, and has to prove that it is
//!   eligible. See `a_disk_that_is_old_empty_or_corrupt_is_repaired_from_its_peer`; planted `trusts-own-disk`.
//! - **A retry outlives the record of its writer.** Writers are replicated state, travel with the rows, and expire
//!   through the log. An unknown one is refused. The number of shards changes only by a restore, which starts a new
//!   history. See `a_worker_that_outsleeps_its_writer_and_a_failover_loses_and_repeats_nothing`;
//!   `a_retry_is_never_taken_for_new_however_late_it_comes` (pair); planted `no-dedup`.
//! - **A failed sync is retried, and seems to succeed.** Any disk error ends the process, and recovery writes again
//!   whatever is not known to have been synced. A full disk is refused early, against a reserve. See
//!   `a_failed_sync_stops_the_server_and_its_peer_takes_over`,
//!   `a_full_holder_refuses_writes_clearly_and_keeps_what_it_has`; `crates/store/tests/recovery.rs`.
//! - **Corruption is taken for a torn write.** Chained checksums. Where the two cannot be told apart, the disk is
//!   merely old, as above. See `crates/store/tests/recovery.rs` flips every bit and cuts at every offset.
//! - **All power is lost.** Two named durabilities. A cold start waits for both holders, and takes the better log. See
//!   `a_power_cut_of_everything_is_survived_even_with_one_disk_from_an_earlier_epoch`,
//!   `without_syncs_two_crashes_vouch_for_nothing_but_a_clean_stop_does`.
//! - **Replicas' arithmetic drifts.** A fixed order of operations, and nothing that is not finite in the log. The
//!   backup compares digests of sampled pushes and rounds, and takes a new copy if one differs. See
//!   `a_backup_whose_arithmetic_drifts_notices_and_takes_a_new_copy` (pair); every seed compares whole states under
//!   Adagrad with windows.
//! - **etcd is down, or goes back in time.** Leases come from backups, not from etcd. Mass silence is suspect. Neither
//!   servers nor coordinators follow an older map, even after a restart. See
//!   `training_goes_on_while_etcd_is_down_and_only_failover_waits`,
//!   `training_goes_on_if_etcd_fails_in_the_middle_of_a_planned_move`,
//!   `a_coordinator_that_is_paused_or_hears_nobody_moves_nothing`; `testing/sim/tests/sim/old_map.rs`;
//!   `tests/cluster/test_etcd.py` and `test_lost_map.py`.
//! - **Catch-up never ends.** Writes slow down for a follower that stays behind. The log is kept for it unless it
//!   stalls. Hung disks are detected. See `a_follower_that_is_slower_than_the_load_catches_up_because_writes_wait`,
//!   `a_server_whose_disk_hangs_is_relieved`.
//! - **Users assume more than is promised.** Gradients that a worker holds die with it; a step's pushes to different
//!   shards are not atomic together; a batch that a restarted trainer repeats is a new update. See
//!   `docs/reference/guarantees.md`.

use embank_placement::{Change, Durability, RowsHeld};
use embank_replica::Headroom;
use embank_rows::ShardId;
use embank_sim::Host::{Coordinator, Etcd, Server, Worker};
use embank_sim::{DiskFault, Fault, Mode, Plan, Stop, World};

use crate::seeds::{all_seeds, map_seeds};
use crate::staging::{SEEDS, as_is, is_led_by, seconds, slow_copy, stage, trains, wait};

#[test]
fn a_dead_primary_stalls_workers_for_under_two_seconds() {
    stage(3, as_is, |world, primary, backup| {
        world.inject(Fault::Stop(primary, Stop::PowerCut));
        assert!(trains(world, 4.0) && is_led_by(world, backup));
        assert!(world.take_longest_wait() < seconds(2.0));
        assert_eq!(world.updates_lost(), (0, 0));
    });
}

#[test]
fn a_paused_primary_that_returns_is_fenced() {
    stage(3, as_is, |world, primary, backup| {
        let links = vec![(Coordinator(0), Server(primary)), (Coordinator(0), Worker(0))];
        world.inject(Fault::Cut(links));
        world.inject(Fault::Pause(Server(primary)));
        wait(world, |world| is_led_by(world, backup));
        let committed = |world: &World| world.replica(primary, 0).unwrap().report().committed;
        let tip = world.replica(primary, 0).unwrap().report().tip;
        world.inject(Fault::Resume(Server(primary)));
        world.run_for(seconds(3.0));
        assert!(committed(world) <= tip && !world.replica(primary, 0).unwrap().is_serving());
    });
}

#[test]
fn a_deposed_primary_stops_reading_before_its_successor_starts_writing() {
    stage(
        3,
        |plan| plan.drift = 0.045,
        |world, primary, backup| {
            // It goes on renewing its lease until the very moment that its backup is promoted.
            let stranded = [Server(primary), Worker(0)];
            let links =
                stranded.into_iter().flat_map(|host| [(host, Coordinator(0)), (Coordinator(0), host)]);
            world.inject(Fault::Cut(links.collect()));
            let serves = |world: &World, server| world.replica(server, 0).unwrap().is_serving();
            wait(world, |world| serves(world, backup));
            world.run_for(seconds(0.1));
            assert!(!serves(world, primary));
        },
    );
}

#[test]
fn a_swap_whose_reply_is_lost_takes_effect_all_the_same() {
    stage(4, as_is, |world, primary, backup| {
        world.inject(Fault::Stop(backup, Stop::Kill));
        world.run_for(seconds(0.8));
        let links = vec![(Etcd, Coordinator(0))];
        world.inject(Fault::Cut(links.clone()));
        wait(world, |world| world.map().shards[0].forming.is_some());
        // The stored map now names a backup that has not been told, and that restarts empty.
        let chosen = world.holders(0)[1];
        world.inject(Fault::Harm(chosen, DiskFault::Wipe));
        world.inject(Fault::Start(Server(chosen)));
        world.run_for(seconds(1.0));
        assert!(!trains(world, 2.0));
        world.inject(Fault::Mend(links));
        assert!(trains(world, 3.0) && is_led_by(world, primary));
    });
}

#[test]
fn tails_that_diverge_in_two_quick_failovers_are_cut() {
    let counters = stage(2, as_is, |world, first, second| {
        for (old, new) in [(first, second), (second, first)] {
            let links = vec![(Server(old), Server(new))];
            world.inject(Fault::Cut(links.clone()));
            world.run_for(seconds(0.3));
            world.inject(Fault::Stop(old, Stop::Kill));
            world.inject(Fault::Mend(links));
            world.inject(Fault::Start(Server(old)));
            wait(world, |world| is_led_by(world, new));
            world.run_for(seconds(0.3));
        }
    });
    assert!(counters["divergent tails cut"] >= SEEDS);
}

#[test]
fn the_last_replica_standing_commits_nothing_and_is_not_trusted_after_a_restart() {
    stage(3, as_is, |world, primary, backup| {
        let spare = 3 - primary - backup;
        world.inject(Fault::CopyDisk(primary));
        world.run_for(seconds(1.0));
        [spare, backup].into_iter().for_each(|server| world.inject(Fault::Pause(Server(server))));
        world.run_for(seconds(1.0));
        assert!(!trains(world, 6.0));
        world.inject(Fault::Harm(primary, DiskFault::RollBack));
        world.inject(Fault::Start(Server(primary)));
        world.inject(Fault::Resume(Server(spare)));
        assert!(!trains(world, 10.0) && world.is_lost(0));
        world.inject(Fault::Resume(Server(backup)));
        assert!(trains(world, 5.0) && is_led_by(world, backup));
    });
}

#[test]
fn a_disk_that_is_old_empty_or_corrupt_is_repaired_from_its_peer() {
    use DiskFault::{Corrupt, CorruptRows, Replace, RollBack, Wipe};
    for damage_disk in [Wipe, Replace, RollBack, Corrupt, CorruptRows] {
        stage(2, as_is, |world, primary, backup| {
            world.inject(Fault::CopyDisk(primary));
            world.run_for(seconds(2.0));
            world.inject(Fault::Harm(primary, damage_disk));
            world.inject(Fault::Start(Server(primary)));
            assert!(trains(world, 4.0) && is_led_by(world, backup));
        });
    }
}

#[test]
fn a_primary_that_is_destroyed_while_its_paused_backup_is_being_replaced_loses_nothing() {
    let counters = stage(3, slow_copy, |world, primary, backup| {
        let spare = 3 - primary - backup;
        world.inject(Fault::Pause(Server(backup)));
        assert!(trains(world, 2.5));
        assert_eq!(world.replica(spare, 0).unwrap().report().rows, RowsHeld::Missing);
        world.inject(Fault::Harm(primary, DiskFault::Replace));
        world.run_for(seconds(1.0));
        assert!(!trains(world, 8.0));
        world.inject(Fault::Resume(Server(backup)));
        assert!(trains(world, 5.0) && is_led_by(world, backup));
    });
    assert!(
        counters["primaries without rows proposed"] >= SEEDS && !counters.contains_key("losses accepted")
    );
}

#[test]
fn a_worker_that_outsleeps_its_writer_and_a_failover_loses_and_repeats_nothing() {
    let counters = stage(
        3,
        |plan| plan.replica.writer_expiry = seconds(1.0),
        |world, primary, _| {
            let links = vec![(Server(primary), Worker(0))];
            world.inject(Fault::Cut(links));
            world.run_for(seconds(0.1));
            world.inject(Fault::Pause(Worker(0)));
            world.run_for(seconds(2.0));
            world.inject(Fault::Harm(primary, DiskFault::Replace));
            wait(world, World::is_fully_replicated);
            world.inject(Fault::Resume(Worker(0)));
            assert!(trains(world, 3.0));
            assert_eq!(world.updates_lost(), (0, 0));
        },
    );
    assert!(counters["writers expired"] >= SEEDS);
}

#[test]
fn writers_that_wait_their_turn_for_long_are_not_taken_for_silent() {
    let overload = |plan: &mut Plan| {
        (plan.workers, plan.disk_latency) = (40, seconds(0.05));
        (plan.replica.uncommitted_bytes, plan.replica.held_bytes) = (1, 1 << 16);
        plan.replica.writer_expiry = seconds(0.5);
    };
    stage(2, overload, |world, _, _| {
        world.run_for(seconds(10.0));
        let before = world.steps();
        world.run_for(seconds(30.0));
        assert!(world.steps().iter().zip(before).all(|(&now, before)| now > before));
    });
}

#[test]
fn a_failed_sync_stops_the_server_and_its_peer_takes_over() {
    stage(3, as_is, |world, primary, backup| {
        world.inject(Fault::FailDisk(primary, 1));
        assert!(trains(world, 3.0) && is_led_by(world, backup) && !world.is_running(primary));
    });
}

#[test]
fn a_full_holder_refuses_writes_clearly_and_keeps_what_it_has() {
    for headroom in [Headroom { memory: false, disk: true }, Headroom { memory: true, disk: false }] {
        stage(2, as_is, |world, primary, backup| {
            world.inject(Fault::SetHeadroom(if headroom.memory { backup } else { primary }, headroom));
            world.run_for(seconds(5.0));
            let (refused, unknown) = world.updates_lost();
            assert!(refused > 0 && unknown == 0 && world.is_fully_replicated());
        });
    }
}

#[test]
fn a_disk_that_stays_full_is_relieved_unless_all_are_full() {
    let full = Headroom { memory: true, disk: false };
    stage(3, as_is, |world, primary, _| {
        world.inject(Fault::SetHeadroom(primary, full));
        assert!(trains(world, 4.0) && !world.holders(0).contains(&primary));
    });
    stage(3, as_is, |world, primary, backup| {
        for server in [primary, backup, 3 - primary - backup] {
            world.inject(Fault::SetHeadroom(server, full));
            world.run_for(seconds(0.2));
        }
        world.run_for(seconds(10.0));
        assert_eq!(world.holders(0), [primary, backup]);
    });
}

#[test]
fn a_power_cut_of_everything_is_survived_even_with_one_disk_from_an_earlier_epoch() {
    stage(2, as_is, |world, primary, backup| {
        world.inject(Fault::CopyDisk(primary));
        world.inject(Fault::Stop(backup, Stop::Kill));
        world.inject(Fault::Start(Server(backup)));
        assert!(trains(world, 2.0));
        world.inject(Fault::Harm(primary, DiskFault::RollBack));
        world.inject(Fault::Stop(backup, Stop::PowerCut));
        world.inject(Fault::Kill(Coordinator(0)));
        [Coordinator(0), Server(primary)].into_iter().for_each(|host| world.inject(Fault::Start(host)));
        assert!(!trains(world, 8.0));
        world.inject(Fault::Start(Server(backup)));
        assert!(trains(world, 5.0) && is_led_by(world, backup));
    });
}

#[test]
fn two_old_disks_keep_the_shard_down_until_the_loss_is_accepted() {
    let counters = stage(2, as_is, |world, primary, backup| {
        [primary, backup].into_iter().for_each(|server| world.inject(Fault::CopyDisk(server)));
        world.run_for(seconds(1.0));
        for server in [primary, backup] {
            world.inject(Fault::Harm(server, DiskFault::RollBack));
            world.inject(Fault::Start(Server(server)));
        }
        assert!(!trains(world, 10.0) && world.is_lost(0));
        world.expect_loss();
        world.inject(Fault::Change(Change::AcceptLoss { shard: ShardId(0) }));
        assert!(trains(world, 5.0));
    });
    assert_eq!(counters["losses accepted"], SEEDS);
}

/// Cuts all power, and starts all but `gone` again.
fn cut_power_and_lose(world: &mut World, gone: usize) {
    (0..3).for_each(|server| world.inject(Fault::Stop(server, Stop::PowerCut)));
    world.inject(Fault::Kill(Coordinator(0)));
    world.inject(Fault::Start(Coordinator(0)));
    (0..3).filter(|&server| server != gone).for_each(|server| world.inject(Fault::Start(Server(server))));
    assert!(!trains(world, 8.0) && world.is_lost(0));
}

#[test]
fn a_holder_that_never_returns_from_a_power_cut_is_forgotten_with_no_new_history() {
    for loses_primary in [true, false] {
        let counters = stage(3, as_is, |world, primary, backup| {
            let gone = if loses_primary { primary } else { backup };
            let server = world.id(gone);
            cut_power_and_lose(world, gone);
            world.inject(Fault::Change(Change::Forget { server }));
            assert!(trains(world, 3.0) && world.updates_lost() == (0, 0));
            wait(world, |world| world.is_fully_replicated() && !world.map().servers.contains_key(&server));
        });
        assert!(!counters.contains_key("losses accepted"));
    }
}

#[test]
fn disks_that_are_a_minute_old_are_noticed_by_a_new_coordinator_even_if_the_partner_is_forgotten() {
    stage(
        3,
        |plan| plan.think *= 4,
        |world, primary, backup| {
            [primary, backup].into_iter().for_each(|server| world.inject(Fault::CopyDisk(server)));
            world.run_for(seconds(61.0));
            [primary, backup]
                .into_iter()
                .for_each(|server| world.inject(Fault::Harm(server, DiskFault::RollBack)));
            cut_power_and_lose(world, primary);
            world.inject(Fault::Change(Change::Forget { server: world.id(primary) }));
            assert!(!trains(world, 3.0) && world.is_lost(0));
            world.inject(Fault::Start(Server(primary)));
            assert!(!trains(world, 3.0) && world.is_lost(0));
            world.expect_loss();
        },
    );
}

/// Trains for over a minute through an `outage`, and then puts both holders' disks back to its start, unless they
/// `are_sound`. `restart` brings the cluster back, given the other servers. Returns whether the shard stays down.
fn is_lost_after(
    mut plan: Plan,
    outage: Option<Fault>,
    are_sound: bool,
    restart: impl Fn(&mut World, &[usize]),
) -> bool {
    plan.think *= 4;
    let servers = plan.servers();
    let mut world = World::new(plan);
    wait(&mut world, World::is_fully_replicated);
    world.run_for(seconds(3.0));
    let holders = world.holders(0);
    holders.iter().for_each(|&server| world.inject(Fault::CopyDisk(server)));
    outage.into_iter().for_each(|fault| world.inject(fault));
    assert!(trains(&mut world, 65.0));
    world.expect_loss();
    // No trainer that has seen the lost updates is left.
    (0..world.steps().len()).for_each(|worker| world.inject(Fault::Pause(Worker(worker))));
    for &server in &holders {
        world.inject(match are_sound {
            true => Fault::Stop(server, Stop::PowerCut),
            false => Fault::Harm(server, DiskFault::RollBack),
        });
    }
    restart(&mut world, &Vec::from_iter((0..servers).filter(|it| !holders.contains(it))));
    holders.iter().for_each(|&server| world.inject(Fault::Start(Server(server))));
    let serves =
        |world: &World| (0..servers).any(|it| world.replica(it, 0).is_some_and(|it| it.is_serving()));
    !world.run_until(seconds(60.0), serves) && world.is_lost(0)
}

fn new_coordinator(world: &mut World, _: &[usize]) {
    [Fault::Kill(Coordinator(0)), Fault::Resume(Etcd), Fault::Start(Coordinator(0))]
        .into_iter()
        .for_each(|fault| world.inject(fault));
}

#[test]
fn disks_that_are_a_minute_old_are_noticed_whatever_the_failure_timeout() {
    let mut plan = Plan::calm(0, 2, 1);
    plan.settings.failure_timeout = seconds(3.0);
    assert!(is_lost_after(plan, None, false, new_coordinator));
}

#[test]
fn a_coordinator_that_stayed_up_without_etcd_notices_old_disks() {
    let outage = Some(Fault::Pause(Etcd));
    assert!(is_lost_after(Plan::calm(0, 2, 1), outage, false, |world, _| world.inject(Fault::Resume(Etcd))));
}

#[test]
fn a_third_server_tells_old_disks_from_sound_ones_after_an_outage_of_the_coordinator_or_etcd() {
    for outage in [Fault::Kill(Coordinator(0)), Fault::Pause(Etcd)] {
        for are_sound in [false, true] {
            let is_lost =
                is_lost_after(Plan::calm(0, 3, 1), Some(outage.clone()), are_sound, new_coordinator);
            assert_eq!(is_lost, !are_sound, "{outage:?}");
        }
    }
}

#[test]
fn and_so_it_does_if_it_lost_power_too_and_is_the_last_to_return() {
    for are_sound in [false, true] {
        let outage = Some(Fault::Kill(Coordinator(0)));
        let is_lost = is_lost_after(Plan::calm(0, 3, 1), outage, are_sound, |world, others| {
            world.inject(Fault::Stop(others[0], Stop::PowerCut));
            world.inject(Fault::Start(Coordinator(0)));
            world.holders(0).into_iter().for_each(|server| world.inject(Fault::Start(Server(server))));
            world.run_for(seconds(0.5));
            world.inject(Fault::StartSlowly(others[0], seconds(20.0)));
        });
        assert_eq!(is_lost, !are_sound);
    }
}

#[test]
fn and_if_the_holders_machines_have_many_servers_which_all_lose_their_marks() {
    let mut plan = Plan::calm(0, 15, 1);
    plan.servers_per_machine = 5;
    assert!(is_lost_after(plan, Some(Fault::Kill(Coordinator(0))), false, |world, others| {
        let machines = Vec::from_iter(world.holders(0).into_iter().map(|server| server / 5));
        for &server in others.iter().filter(|&it| machines.contains(&(it / 5))) {
            world.inject(Fault::Harm(server, DiskFault::Wipe));
            world.inject(Fault::Start(Server(server)));
        }
        world.inject(Fault::Start(Coordinator(0)));
    }));
}

/// Starts the holders, and lets the shard serve. Returns whether a loss is then reported, given what happens `next`.
fn is_loss_reported_late(world: &mut World, next: impl Fn(&mut World)) -> bool {
    let (history, epoch) = (world.map().catalog.history, world.map().shards[0].epoch());
    world.holders(0).into_iter().for_each(|server| world.inject(Fault::Start(Server(server))));
    wait(world, |world| world.map().shards[0].active.is_some_and(|pair| pair.epoch > epoch));
    next(world);
    world.run_for(seconds(15.0));
    let reported = world.map().late_losses().count() as u64;
    assert_eq!(world.map().catalog.history.0, history.0 + reported, "it is reported once");
    reported > 0
}

#[test]
fn a_witness_that_returns_late_reports_old_disks_and_no_sound_ones() {
    for (are_sound, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let outage = Some(Fault::Kill(Coordinator(0)));
        let is_lost = is_lost_after(Plan::calm(0, 3, 1), outage, are_sound, |world, others| {
            let (witness, host) = (others[0], Server(others[0]));
            world.inject(if restarts { Fault::Stop(witness, Stop::PowerCut) } else { Fault::Pause(host) });
            world.inject(Fault::Start(Coordinator(0)));
            let is_reported = is_loss_reported_late(world, |world| {
                // Neither a later restart of the holders nor a new coordinator makes it forgotten.
                world.run_for(seconds(3.0));
                let holders = world.holders(0);
                holders.iter().for_each(|&server| world.inject(Fault::Stop(server, Stop::PowerCut)));
                new_coordinator(world, &[]);
                assert!(!is_loss_reported_late(world, |_| ()));
                world.inject(if restarts { Fault::Start(host) } else { Fault::Resume(host) });
            });
            assert_eq!(is_reported, !are_sound);
        });
        assert!(!is_lost);
    }
}

#[test]
fn a_standby_that_outlived_the_leader_reports_old_disks_and_no_sound_ones() {
    for are_sound in [false, true] {
        let mut plan = Plan::calm(0, 2, 1);
        plan.coordinators = 2;
        let links = Vec::from_iter((0..2).map(|it| (Coordinator(it), Etcd)));
        let is_lost = is_lost_after(plan, Some(Fault::Cut(links.clone())), are_sound, |world, _| {
            // Until the servers' complaints are stale, the standby would take over and keep the shard down.
            world.run_for(seconds(3.0));
            let leader = world.map().leader.unwrap();
            let host = Coordinator(leader.0 as usize);
            [Fault::Kill(host), Fault::Mend(links.clone()), Fault::Start(host)]
                .into_iter()
                .for_each(|fault| world.inject(fault));
            assert_eq!(is_loss_reported_late(world, |_| ()), !are_sound);
            assert_eq!(world.map().leader, Some(leader));
        });
        assert!(!is_lost);
    }
}

/// A stated limit: with no witness, two old disks are just what a power cut at their moment leaves.
#[test]
fn two_servers_with_no_witness_go_on_from_their_disks_as_they_must_after_a_power_cut() {
    for are_sound in [true, false] {
        let outage = Some(Fault::Kill(Coordinator(0)));
        let is_lost = is_lost_after(Plan::calm(0, 2, 1), outage, are_sound, |world, others| {
            new_coordinator(world, others);
            assert!(!is_loss_reported_late(world, |_| ()));
            assert!(world.is_fully_replicated());
        });
        assert!(!is_lost);
    }
}

#[test]
fn a_loss_can_be_accepted_whatever_is_left_of_the_only_copy() {
    for damage_disk in [DiskFault::Wipe, DiskFault::CorruptRows] {
        stage(1, as_is, |world, primary, _| {
            world.run_for(seconds(5.0));
            world.inject(Fault::Harm(primary, damage_disk));
            world.inject(Fault::Start(Server(primary)));
            assert!(!trains(world, 2.0) && world.is_lost(0));
            world.expect_loss();
            world.inject(Fault::Change(Change::AcceptLoss { shard: ShardId(0) }));
            assert!(trains(world, 3.0));
        });
    }
}

#[test]
fn a_log_and_its_keeper_on_one_machine_recover_the_shard_but_do_not_serve_it() {
    let adjust = |plan: &mut Plan| {
        slow_copy(plan);
        (plan.servers_per_machine, plan.spare_servers) = (2, 1);
    };
    stage(3, adjust, |world, primary, backup| {
        assert_eq!([primary, backup], [0, 2]);
        world.inject(Fault::Start(Server(3)));
        world.inject(Fault::Pause(Server(backup)));
        assert!(trains(world, 2.5) && world.holders(0) == [primary, 3]);
        world.inject(Fault::Harm(primary, DiskFault::Replace));
        world.inject(Fault::Resume(Server(backup)));
        world.run_for(seconds(2.0));
        assert!(trains(world, 2.0) && world.holders(0) == [backup, 1]);
    });
}

#[test]
fn without_syncs_two_crashes_vouch_for_nothing_but_a_clean_stop_does() {
    for (how, recovers) in [(Stop::Clean, true), (Stop::PowerCut, false)] {
        stage(
            2,
            |plan| plan.settings.durability = Durability::Memory,
            |world, primary, backup| {
                world.inject(Fault::Stop(primary, Stop::PowerCut));
                world.inject(Fault::Stop(backup, how));
                [primary, backup].into_iter().for_each(|server| world.inject(Fault::Start(Server(server))));
                assert_eq!(trains(world, 5.0), recovers);
                if !recovers {
                    world.expect_loss();
                    world.inject(Fault::Change(Change::AcceptLoss { shard: ShardId(0) }));
                    assert!(trains(world, 5.0));
                }
            },
        );
    }
}

#[test]
fn training_goes_on_while_etcd_is_down_and_only_failover_waits() {
    stage(3, as_is, |world, primary, _| {
        world.inject(Fault::Pause(Etcd));
        assert!(trains(world, 10.0) && world.take_longest_wait() < seconds(0.1));
        world.inject(Fault::Stop(primary, Stop::Kill));
        assert!(!trains(world, 5.0));
        world.inject(Fault::Resume(Etcd));
        assert!(trains(world, 3.0));
    });
}

#[test]
fn training_goes_on_if_etcd_fails_in_the_middle_of_a_planned_move() {
    stage(3, as_is, |world, primary, _| {
        let epoch = world.map().shards[0].epoch();
        world.inject(Fault::Change(Change::Drain { server: world.id(primary), drained: true }));
        wait(world, |world| world.map().shards[0].epoch() > epoch);
        world.inject(Fault::Pause(Etcd));
        world.run_for(seconds(1.0));
        let has_trained = trains(world, 5.0);
        world.inject(Fault::Resume(Etcd));
        assert!(trains(world, 3.0));
        assert!(has_trained);
    });
}

#[test]
fn training_goes_on_whoever_is_told_of_a_step_of_a_planned_move_before_the_coordinator_dies() {
    map_seeds(3, |seed| {
        // A drain of a primary takes it through every kind of step.
        for (steps, told) in (1..=5).flat_map(|steps| (0..5).map(move |told| (steps, told))) {
            let mut world = World::new(Plan::calm(seed, 3, 1));
            world.run_for(seconds(3.0));
            world.inject(Fault::Change(Change::Drain {
                server: world.id(world.holders(0)[0]),
                drained: true,
            }));
            for _ in 0..steps {
                let before = world.map().shards.clone();
                wait(&mut world, |world| world.map().shards != before);
            }
            let told = [Server(0), Server(1), Server(2), Worker(0), Etcd][told];
            let mut links = world.links_around(&[Coordinator(0)]);
            links.retain(|&(from, to)| from == Coordinator(0) && to != told);
            world.inject(Fault::Cut(links.clone()));
            world.run_for(seconds(0.05));
            world.inject(Fault::Kill(Coordinator(0)));
            world.run_for(seconds(0.5));
            assert!(trains(&mut world, 2.0), "seed {seed}, step {steps}, {told:?}\n{}", world.describe());
            world.inject(Fault::Mend(links));
            world.finish();
        }
    });
}

#[test]
fn no_fault_in_the_middle_of_a_planned_move_breaks_a_promise() {
    let counters = all_seeds(Mode::Moves, 60);
    assert!(counters["moves attacked"] > 100 && counters["maps passed to peers"] > 20);
}

#[test]
fn a_coordinator_that_is_paused_or_hears_nobody_moves_nothing() {
    stage(3, as_is, |world, _, _| {
        let epoch = world.map().shards[0].epoch();
        let links = world.links_around(&[Coordinator(0), Etcd]);
        for (fault, repair) in [
            (Fault::Pause(Coordinator(0)), Fault::Resume(Coordinator(0))),
            (Fault::Cut(links.clone()), Fault::Mend(links)),
        ] {
            world.inject(fault);
            assert!(trains(world, 4.0));
            world.inject(repair);
            assert!(trains(world, 2.0));
        }
        assert_eq!(world.map().shards[0].epoch(), epoch);
    });
}

#[test]
fn coordinators_that_disagree_about_a_server_do_not_duel() {
    stage(
        4,
        |plan| plan.coordinators = 3,
        |world, primary, _| {
            let leader = Coordinator(world.map().leader.unwrap().0 as usize);
            world.inject(Fault::Cut(vec![(Server(primary), leader), (leader, Server(primary))]));
            world.run_for(seconds(5.0));
            let revision = world.map().revision;
            assert!(trains(world, 30.0));
            assert_eq!(world.map().revision, revision);
        },
    );
}

#[test]
fn a_standby_fails_over_when_the_leader_dies_with_a_primary() {
    stage(
        4,
        |plan| plan.coordinators = 2,
        |world, primary, _| {
            world.inject(Fault::Kill(Coordinator(world.map().leader.unwrap().0 as usize)));
            world.inject(Fault::Stop(primary, Stop::PowerCut));
            assert!(trains(world, 4.0) && world.take_longest_wait() < seconds(2.0));
        },
    );
}

#[test]
fn a_server_that_died_long_ago_does_not_delay_a_standby() {
    stage(
        4,
        |plan| plan.coordinators = 2,
        |world, _, backup| {
            world.inject(Fault::Stop(backup, Stop::PowerCut));
            assert!(trains(world, 10.0));
            world.take_longest_wait();
            world.inject(Fault::Kill(Coordinator(world.map().leader.unwrap().0 as usize)));
            world.inject(Fault::Stop(world.holders(0)[0], Stop::PowerCut));
            assert!(trains(world, 4.0) && world.take_longest_wait() < seconds(2.0));
        },
    );
}

#[test]
fn a_primary_that_reaches_no_peer_is_replaced_though_it_reports() {
    stage(4, as_is, |world, primary, backup| {
        world.inject(Fault::Cut((0..4).map(|peer| (Server(primary), Server(peer))).collect()));
        assert!(trains(world, 6.0) && is_led_by(world, backup));
        assert!(world.take_longest_wait() < seconds(3.0));
    });
}

#[test]
fn a_server_whose_disk_hangs_is_relieved() {
    for place in [0, 1] {
        stage(3, as_is, |world, _, _| {
            let victim = world.holders(0)[place];
            world.inject(Fault::SlowDisk(victim, seconds(40.0)));
            assert!(trains(world, 12.0) && !world.holders(0).contains(&victim));
        });
    }
}

#[test]
fn a_follower_that_is_slower_than_the_load_catches_up_because_writes_wait() {
    stage(
        3,
        |plan| (plan.think, plan.replica.window_bytes) = (seconds(0.005), 1024),
        |world, primary, backup| {
            // Its disk takes about a third of what the workers push.
            world.inject(Fault::SlowDisk(3 - primary - backup, seconds(0.05)));
            world.inject(Fault::Change(Change::Drain { server: world.id(backup), drained: true }));
            wait(world, |world| !world.holders(0).contains(&backup));
        },
    );
}

#[test]
fn a_keeper_that_returns_is_waited_for_though_it_starts_slowly_and_no_rows_are_copied_meanwhile() {
    stage(3, slow_copy, |world, primary, backup| {
        world.inject(Fault::Leave(backup));
        wait(world, |world| !world.is_running(backup));
        let links = vec![(Server(backup), Server(primary))];
        // With a quick disk it might catch up before the cut.
        world.inject(Fault::SlowDisk(backup, seconds(0.05)));
        world.inject(Fault::Start(Server(backup)));
        wait(world, |world| world.holders(0).len() == 3);
        world.run_for(seconds(0.02));
        assert_eq!(world.holders(0).len(), 3);
        world.inject(Fault::SlowDisk(backup, seconds(0.0)));
        world.inject(Fault::Cut(links.clone()));
        let copied = |world: &World| world.replica(primary, 0).unwrap().stats().bytes_copied;
        let before = copied(world);
        assert!(trains(world, 3.0) && copied(world) == before);
        world.inject(Fault::Mend(links));
        assert!(trains(world, 1.0) && world.holders(0) == [primary, backup]);
    });
}

#[test]
fn an_idle_shard_moves() {
    stage(
        3,
        |plan| plan.think = seconds(40.0),
        |world, _, backup| {
            world.inject(Fault::Change(Change::Drain { server: world.id(backup), drained: true }));
            world.run_for(seconds(2.0));
            assert!(!world.holders(0).contains(&backup));
        },
    );
}

#[test]
fn a_cluster_grows_from_four_to_eight_shrinks_to_three_and_restarts_with_no_wait_to_speak_of() {
    let adjust = |plan: &mut Plan| (plan.spare_servers, plan.settings.shards, plan.rows) = (4, 8, 200);
    stage(4, adjust, |world, _, _| {
        let count = |world: &World, server, places| {
            (0..8)
                .filter(|&shard| world.holders(shard).into_iter().take(places).any(|at| at == server))
                .count()
        };
        (4..8).for_each(|server| world.inject(Fault::Start(Server(server))));
        wait(world, |world| {
            world.is_fully_replicated()
                && (0..8).all(|at| (count(world, at, 1), count(world, at, 3)) == (1, 2))
        });
        for server in 3..8 {
            world.inject(Fault::Change(Change::Drain { server: world.id(server), drained: true }));
            wait(world, |world| count(world, server, 3) == 0 && world.is_fully_replicated());
            world.inject(Fault::Stop(server, Stop::Clean));
        }
        for server in 0..3 {
            world.inject(Fault::Leave(server));
            wait(world, |world| !world.is_running(server));
            world.inject(Fault::Start(Server(server)));
            wait(world, World::is_fully_replicated);
        }
        assert!(world.take_longest_wait() < seconds(0.3));
        assert_eq!(world.updates_lost(), (0, 0));
    });
}

#[test]
fn a_seed_replays_exactly() {
    map_seeds(20, |seed| assert_eq!(Mode::Undeclared.run(seed), Mode::Undeclared.run(seed)));
}

#[test]
fn two_hundred_random_seeds_keep_the_promises() {
    all_seeds(Mode::Undeclared, 200);
}
