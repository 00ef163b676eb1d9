//! A round is one log entry, in however many pushes and fragments it travels, or else it is refused for all of its hosts.

use std::time::Duration;

use embank_placement::FollowerStatus;
use embank_replica::{MemoryShare, ReplicaConfig};
use embank_wire::{
    Full, MAX_ROUND_BYTES, OversizedStep, Part, Push, ReadKind, Refusal, ReplyBody, RequestBody, Sequence,
    ServerId, Staleness, Step,
};

use crate::synchronous::{WIDE, large};
use crate::{Cluster, Host, SPEC, member, refusals};

const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

fn continued(mut part: Push) -> Push {
    part.tag.as_mut().unwrap().is_continued = true;
    part
}

/// Its rounds have room for three pushes of one row, and not for four.
fn with_small_rounds() -> Cluster {
    let push_bytes = Cluster::new().job::<1>(1)[0].part(1, 0, Part::First, 1.0).round_bytes();
    Cluster::with(
        SPEC,
        Staleness::default(),
        ReplicaConfig { round_bytes: 3 * push_bytes, ..Default::default() },
    )
}

/// Whether a host has been `told` that none of its pushes counts, because of their size.
fn is_too_large(told: &[ReplyBody]) -> bool {
    told.iter().any(|it| {
        matches!(
            it,
            ReplyBody::Closed {
                applied: Sequence(0),
                oversized: Some(OversizedStep { step: Step(0), .. }),
                ..
            }
        )
    })
}

fn assert_backup_agrees(cluster: &mut Cluster) {
    // The time is logged after a second, and the backup hears of that commit with the next heartbeat.
    cluster.wait(SECOND * 3 / 2);
    assert_eq!(cluster.replicas[1 - cluster.primary].0.shard().unwrap().digest(), cluster.shard().digest());
}

#[test]
fn a_round_waits_for_the_last_push_of_a_part_and_takes_one_step() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    for (host, part) in [
        (a, a.part(1, 0, Part::First, 1.0)),
        (a, continued(a.part(2, 0, Part::Last, 2.0))),
        (a, continued(a.part(3, 0, Part::Last, 4.0))),
        (b, b.part(1, 0, Part::First, 8.0)),
        (b, b.part(2, 0, Part::Last, 16.0)),
    ] {
        assert_eq!(cluster.push(host, part), []);
    }
    cluster.wait(SECOND);
    assert_eq!(cluster.told(b), [b.waiting(2, &[0])]);
    assert_eq!(cluster.push(a, a.part(4, 0, Part::Last, 32.0)).last(), Some(&a.acknowledged(4)));
    assert_eq!(cluster.row(), (1, -63.0));
}

#[test]
fn a_step_of_a_drain_is_logged_once_every_host_has_finished_it() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    let (early, late) = (Part::Drain { steps_left: 1 }, Part::Drain { steps_left: 0 });
    assert_eq!(cluster.push(a, continued(a.part(1, 0, early, 1.0))), []);
    assert_eq!(cluster.push(b, continued(b.part(1, 1, late, 2.0))), []);
    assert_eq!(cluster.push(a, a.part(2, 0, early, 4.0)), [a.acknowledged(2)]);
    assert_eq!(cluster.push(a, a.part(3, 1, late, 8.0)), []);
    assert_eq!(cluster.row(), (1, -5.0));
    assert_eq!(cluster.push(b, b.part(2, 1, late, 16.0)), [b.acknowledged(2)]);
    assert_eq!(cluster.row(), (2, -31.0));
}

#[test]
fn a_round_that_is_too_large_keeps_no_rows_and_is_refused_to_a_late_host_too() {
    let mut cluster = with_small_rounds();
    let [a, b, late] = cluster.job(1);
    for host in [a, b] {
        assert_eq!(cluster.push(host, host.part(1, 0, Part::First, 1.0)), []);
        assert_eq!(cluster.push(host, host.part(2, 0, Part::Last, 1.0)), []);
    }
    assert_eq!(cluster.replica().stats().rows_set_aside, 4);
    assert_eq!(cluster.push(late, late.part(1, 0, Part::First, 1.0)), []);
    assert!(is_too_large(&cluster.push(late, late.part(2, 0, Part::Last, 1.0))));
    assert!([a, b].iter().all(|&host| is_too_large(&cluster.told(host))));
    assert_eq!((cluster.updates(), cluster.replica().stats().held_bytes), (0, 0));
}

#[test]
fn a_host_that_waits_for_its_peek_at_such_a_round_is_refused_too() {
    let mut cluster = with_small_rounds();
    let hosts: [_; 4] = cluster.job(1);
    hosts.iter().for_each(|&host| assert_eq!(cluster.push(host, host.part(1, 0, Part::First, 1.0)), []));
    let mut told = cluster.read(hosts[0], ReadKind::Peek { step: Step(1) }, 1);
    cluster.wait(SECOND / 2);
    told.extend(cluster.told(hosts[0]));
    assert!(is_too_large(&told));
    assert!(hosts[1..].iter().all(|&host| is_too_large(&cluster.told(host))));
}

#[test]
fn the_bound_is_on_each_step_of_a_drain_and_not_on_all() {
    let mut cluster = with_small_rounds();
    let hosts: [_; 2] = cluster.job(1);
    for host in hosts {
        for step in 0..5 {
            let part = host.part(step + 1, step, Part::Drain { steps_left: 4 - step as u32 }, 1.0);
            assert_eq!(refusals(cluster.push(host, part)), []);
        }
    }
    assert_eq!(cluster.row(), (5, -10.0));
}

/// Both hosts send all of a step that is too large.
fn overstep(cluster: &mut Cluster, hosts: [Host; 2]) {
    for (sequence, part) in [(1, Part::First), (2, Part::Last)] {
        for host in hosts {
            cluster.deliver(
                host.connection,
                RequestBody::Push(host.part(sequence, 0, part, 1.0), Default::default()),
            );
        }
    }
}

#[test]
fn a_host_that_has_missed_the_refusal_hears_it_from_the_next_primary() {
    let mut cluster = with_small_rounds();
    let [a, b] = cluster.job(1);
    overstep(&mut cluster, [a, b]);
    assert!(is_too_large(&cluster.told(a)));
    drop(cluster.told(b));
    cluster.fail_over();
    let part = b.part(1, 0, Part::First, 1.0);
    assert!(is_too_large(&cluster.push(b, part.clone())));
    // It may also have given up on the other host meanwhile.
    assert!(is_too_large(&cluster.push(b, Push { tag: None, ..part })));
    assert_eq!(cluster.updates(), 0);
    assert_backup_agrees(&mut cluster);
}

#[test]
fn no_host_hears_of_a_refusal_that_the_backup_lacks() {
    let mut cluster = with_small_rounds();
    let hosts = cluster.job(1);
    cluster.is_cut = true;
    overstep(&mut cluster, hosts);
    assert_eq!(hosts.map(|host| cluster.told(host)), [[], []]);
    cluster.is_cut = false;
    cluster.wait(SECOND);
    assert!(hosts.iter().all(|&host| is_too_large(&cluster.told(host))));
}

#[test]
fn a_drain_keeps_the_steps_that_were_logged_before_one_that_is_too_large() {
    let mut cluster = with_small_rounds();
    let hosts: [_; 2] = cluster.job(1);
    let (early, late) = (Part::Drain { steps_left: 1 }, Part::Drain { steps_left: 0 });
    for host in hosts {
        cluster.push(host, host.part(1, 0, early, 1.0));
        cluster.push(host, continued(host.part(2, 1, late, 1.0)));
    }
    for host in hosts {
        cluster.deliver(host.connection, RequestBody::Push(host.part(3, 1, late, 1.0), Default::default()));
    }
    for host in hosts {
        assert!(matches!(
            cluster.told(host)[..],
            [
                ..,
                ReplyBody::Closed {
                    applied: Sequence(1),
                    oversized: Some(OversizedStep { step: Step(1), .. }),
                    ..
                }
            ]
        ));
    }
    assert_eq!(cluster.row(), (1, -2.0));
}

/// A lone host's step of so many pushes, which have so many `bytes` of rows each. Returns what it is told.
fn step_in_pushes(cluster: &mut Cluster, pushes: u64, bytes: usize) -> Vec<ReplyBody> {
    let [host] = cluster.job(1);
    push_step(cluster, host, pushes, bytes)
}

fn push_step(cluster: &mut Cluster, host: Host, pushes: u64, bytes: usize) -> Vec<ReplyBody> {
    let rows = large(Push::default(), bytes).rows;
    let push = |sequence| match sequence {
        1 => host.part(1, 0, Part::First, 0.0),
        _ if sequence < pushes => continued(host.part(sequence, 0, Part::Last, 0.0)),
        _ => host.part(sequence, 0, Part::Last, 0.0),
    };
    let told = (1..=pushes).flat_map(|it| cluster.push(host, Push { rows: rows.clone(), ..push(it) }));
    told.collect()
}

#[test]
fn the_largest_round_reaches_the_backup_and_survives_a_failover_and_a_larger_one_is_refused() {
    let mut cluster = Cluster::with(WIDE, Staleness::default(), ReplicaConfig::default());
    assert_eq!(refusals(step_in_pushes(&mut cluster, 16, MAX_ROUND_BYTES / 16 * 98 / 100)), []);
    assert_backup_agrees(&mut cluster);
    cluster.fail_over();
    let updates = cluster.updates();
    assert!(updates > (MAX_ROUND_BYTES / 4096 * 9 / 10) as u64);

    assert!(is_too_large(&step_in_pushes(&mut cluster, 16, MAX_ROUND_BYTES / 16)));
    assert_eq!(cluster.updates(), updates);
}

#[test]
fn a_large_round_needs_memory_for_its_entry_even_if_its_rows_need_little() {
    let config = ReplicaConfig::default();
    let mut cluster = Cluster::with(WIDE, Staleness::default(), config);
    cluster.replica().set_memory_share(MemoryShare { rows_bytes: 32 * MIB as u64, queue_bytes: usize::MAX });
    assert_eq!(
        refusals(step_in_pushes(&mut cluster, 100, MIB)).first(),
        Some(&Refusal::Full(Full::Memory(ServerId(0))))
    );
    assert_eq!(cluster.updates(), 0);
}

/// For how many whole seconds the primary waits for a disk that does nothing, before it says that the disk has stalled.
fn patience_with_disk(cluster: &mut Cluster) -> Option<u32> {
    (0..60).find(|_| {
        let is_stalled = cluster.replica().report().disk_stalled;
        cluster.wait(SECOND);
        is_stalled
    })
}

#[test]
fn the_primarys_own_work_on_a_round_does_not_count_against_its_disk() {
    let mut cluster = Cluster::with(WIDE, Staleness::default(), ReplicaConfig::default());
    let [host] = cluster.job(1);
    cluster.stalled_disk = Some(Vec::new());
    for (sequence, part) in [(1, Part::First), (2, Part::Last)] {
        cluster.push(host, large(host.part(sequence, 0, part, 0.0), MIB));
    }
    // The turn that logged the round took so long.
    cluster.now = cluster.now + 7 * SECOND;
    cluster.settle();
    assert_eq!(patience_with_disk(&mut cluster), Some(8));
}

#[test]
fn a_disk_gets_longer_to_sync_a_large_round() {
    let mut cluster = Cluster::with(WIDE, Staleness::default(), ReplicaConfig::default());
    let [host] = cluster.job(1);
    cluster.stalled_disk = Some(Vec::new());
    push_step(&mut cluster, host, 7, 10 * MIB);
    assert_eq!(patience_with_disk(&mut cluster), Some(16));
}

/// A round of 2 MiB, whose 32 fragments wait on the link.
fn with_fragments_on_the_way() -> Cluster {
    let config = ReplicaConfig { batch_bytes: 64 << 10, whole_entry_bytes: MIB, ..Default::default() };
    let mut cluster = Cluster::with(WIDE, Staleness::default(), config);
    let [host] = cluster.job(1);
    cluster.slow_link = Some(Default::default());
    for (sequence, part) in [(1, Part::First), (2, Part::Last)] {
        assert_eq!(cluster.push(host, large(host.part(sequence, 0, part, 0.0), MIB)), []);
    }
    cluster
}

/// Delivers the next message on the slow link, unless it `is_lost`.
fn pass_one(cluster: &mut Cluster, is_lost: bool) {
    let (message, from) = (cluster.slow_link.as_mut().unwrap().pop_front().unwrap(), cluster.primary);
    if !is_lost {
        cluster.replicas[1 - from].0.handle_peer(cluster.now, member(from).server, message);
    }
    cluster.settle();
}

#[test]
fn a_backup_that_gets_fragments_slowly_has_not_stalled() {
    let mut cluster = with_fragments_on_the_way();
    let began = cluster.now;
    while cluster.updates() == 0 {
        cluster.wait(SECOND / 2);
        pass_one(&mut cluster, false);
        assert_ne!(cluster.replica().report().backup, Some(FollowerStatus::Stalled));
    }
    assert!(cluster.now - began > 15 * SECOND);
}

#[test]
fn an_entry_that_has_lost_a_fragment_is_not_logged_but_sent_again() {
    let mut cluster = with_fragments_on_the_way();
    let on_the_way = cluster.slow_link.as_ref().unwrap().len();
    (0..on_the_way).for_each(|place| pass_one(&mut cluster, place == 20));
    assert_eq!(cluster.updates(), 0);
    cluster.slow_link = None;
    assert_backup_agrees(&mut cluster);
    assert!(cluster.updates() > 500);
}
