//! Jobs share a shard's memory, and one that waits for a host holds nothing that the others need.

use std::time::Duration;

use embank_replica::ReplicaConfig;
use embank_rows::Format;
use embank_wire::{Part, Push, ReadKind, Refusal, ReplyBody, RequestBody, RequestId, Staleness, Step};

use crate::sizes::{WIDE, with_little_room, with_rows};
use crate::{Cluster, EXPIRY, Host, refusals};

const SECOND: Duration = Duration::from_secs(1);
const PEEK: ReadKind = ReadKind::Peek { step: Step(1) };
/// [`with_little_room`] has room for one round of so many rows, and not for two.
const ROWS: u64 = 2000;

fn first(host: Host, step: u64, rows: u64) -> Push {
    with_rows(host.part(2 * step + 1, step, Part::First, 1.0), WIDE.dim, 0..rows)
}

fn last(host: Host, step: u64) -> Push {
    with_rows(host.part(2 * step + 2, step, Part::Last, 1.0), WIDE.dim, 0..0)
}

#[track_caller]
fn step_alone(cluster: &mut Cluster, host: Host, step: u64) {
    assert_eq!(cluster.push(host, first(host, step, ROWS)), []);
    assert_eq!(cluster.push(host, last(host, step)), [host.acknowledged(2 * step + 2)]);
}

#[test]
fn with_memory_to_spare_stalled_jobs_hold_up_nobody() {
    let mut cluster = Cluster::with(WIDE, Staleness::default(), ReplicaConfig::default());
    for job in 1..=6 {
        let [host, _] = cluster.job(job);
        assert_eq!(cluster.push(host, first(host, 0, 55_000)), []);
    }
    let [healthy] = cluster.job(7);
    step_alone(&mut cluster, healthy, 0);
}

#[test]
fn open_rounds_share_the_spare_memory_and_the_oldest_goes_first() {
    let mut cluster = with_little_room();
    let ([older], [newer]) = (cluster.job(2), cluster.job(1));
    assert_eq!(cluster.push(older, first(older, 0, ROWS)), []);
    cluster.wait(SECOND / 10);
    assert_eq!(refusals(cluster.push(newer, first(newer, 0, ROWS))), [Refusal::Busy]);
    assert_eq!(cluster.push(older, last(older, 0)), [older.acknowledged(2)]);
    cluster.wait(SECOND);
    step_alone(&mut cluster, newer, 0);
}

#[test]
fn a_stalled_round_gives_up_its_room_and_is_applied_once_when_its_host_comes() {
    let mut cluster = with_little_room();
    let ([early, _], [healthy]) = (cluster.job(1), cluster.job(2));
    let send = |cluster: &mut Cluster, host, rows| {
        for part in [first(host, 0, rows), last(host, 0)] {
            cluster.deliver(host.connection, RequestBody::Push(part, Default::default()));
        }
    };
    send(&mut cluster, early, ROWS);
    for step in 0..3 {
        cluster.wait(EXPIRY / 2);
        step_alone(&mut cluster, healthy, step);
        let told = cluster.told(early);
        assert!(!told.is_empty() && told.iter().all(|it| *it == early.waiting(2, &[1])), "{told:?}");
        assert!(cluster.replica().stats().rows_set_aside > 0);
    }
    assert!(cluster.replica().stats().held_bytes < 1000);
    cluster.wait(SECOND);
    cluster.told(early);

    let (late, before) = (cluster.open(early.job, 1, 2), cluster.updates());
    send(&mut cluster, late, 1);
    assert_eq!(cluster.updates(), before);
    for (host, rows) in [(early, ROWS), (late, 1)] {
        assert_eq!(refusals(cluster.told(host)), [Refusal::Busy, Refusal::Busy]);
        send(&mut cluster, host, rows);
    }
    assert_eq!([early, late].map(|it| cluster.told(it)), [early, late].map(|it| [it.acknowledged(2)]));
    assert_eq!(cluster.updates(), before + ROWS + 1);
}

/// A server's resident memory counts against its budget, so those rows may be all that the other round lacks.
#[test]
fn a_stalled_round_gives_up_its_room_when_another_is_refused_as_full() {
    let mut cluster = with_little_room();
    let ([stalled, _], [healthy]) = (cluster.job(1), cluster.job(2));
    assert_eq!(cluster.push(stalled, first(stalled, 0, ROWS)), []);
    cluster.wait(SECOND);
    assert!(matches!(refusals(cluster.push(healthy, first(healthy, 0, 5000)))[..], [Refusal::Full(_)]));
    assert!(cluster.replica().stats().held_bytes < 1000);
}

#[test]
fn a_round_that_never_fits_cannot_keep_a_slow_job_from_its_step() {
    let mut cluster = with_little_room();
    let ([early, late], [large]) = (cluster.job(1), cluster.job(2));
    let before = cluster.updates();
    let is_applied_in_this_try = |_| {
        for (host, rows) in [(early, ROWS), (late, 1)] {
            for _ in 0..5 {
                cluster.wait(SECOND / 2);
                let told = refusals(cluster.push(large, first(large, 0, 5000)));
                assert!(matches!(told[..], [Refusal::Full(_)]), "{told:?}");
            }
            for part in [first(host, 0, rows), last(host, 0)] {
                cluster.deliver(host.connection, RequestBody::Push(part, Default::default()));
            }
        }
        cluster.updates() > before
    };
    assert_eq!((0..5).position(is_applied_in_this_try), Some(2), "its patience doubles until it is enough");
    assert_eq!(cluster.updates(), before + ROWS + 1);
}

#[test]
fn a_peek_at_a_round_that_was_set_aside_brings_its_parts_back_for_longer() {
    let mut cluster = with_little_room();
    let ([slow], [healthy]) = (cluster.job(1), cluster.job(2));
    cluster.push(slow, first(slow, 0, ROWS));
    cluster.wait(SECOND);
    step_alone(&mut cluster, healthy, 0);
    let mut told = cluster.read(slow, PEEK, 1);
    cluster.wait(SECOND);
    told.extend(cluster.told(slow));
    assert!(!told.iter().any(|it| matches!(it, ReplyBody::Rows(_))), "it has no rows to show");
    assert_eq!(refusals(told), [Refusal::Busy]);
    assert!(matches!(cluster.push(slow, first(slow, 0, ROWS))[..], [ReplyBody::Rows(_)]));

    cluster.wait(SECOND);
    assert_eq!(refusals(cluster.push(healthy, first(healthy, 1, ROWS))), [Refusal::Busy]);
    cluster.wait(SECOND);
    step_alone(&mut cluster, healthy, 1);
}

#[test]
fn the_reads_that_wait_for_a_stalled_round_leave_room_for_other_jobs() {
    for kind in [PEEK, ReadKind::Current { step: Step(1) }] {
        let config = ReplicaConfig { held_bytes: 1 << 16, ..ReplicaConfig::default() };
        let mut cluster = Cluster::with(WIDE, Staleness::default(), config);
        let ([stalled, _], [a, b]) = (cluster.job(1), cluster.job(2));
        cluster.push(stalled, first(stalled, 0, 1));
        for id in 0..6 {
            let read = stalled.read_of(&WIDE, kind, 1, Format::F32, 0..5000);
            cluster.deliver(
                stalled.connection,
                RequestBody::Read(embank_wire::Read { id: RequestId(id), ..read }),
            );
            cluster.wait(SECOND / 4);
        }
        cluster.push(a, first(a, 0, 1));
        assert_eq!(cluster.read(a, kind, 1), []);
        for (host, part) in [(b, first(b, 0, 1)), (a, last(a, 0)), (b, last(b, 0))] {
            cluster.deliver(host.connection, RequestBody::Push(part, Default::default()));
        }
        assert!(cluster.told(a).iter().any(|it| matches!(it, ReplyBody::Rows(_))));
    }
}

#[test]
fn the_reads_of_a_host_that_takes_no_replies_leave_room_for_other_jobs() {
    let config = ReplicaConfig { held_bytes: 1 << 16, ..ReplicaConfig::default() };
    let mut cluster = Cluster::with(WIDE, Staleness::default(), config);
    let ([slow], [healthy]) = (cluster.job(1), cluster.job(2));
    cluster.backed_up = Some(slow.connection);
    for _ in 0..6 {
        let read = slow.read_of(&WIDE, ReadKind::Plain, 0, Format::F32, 0..5000);
        cluster.deliver(slow.connection, RequestBody::Read(read));
    }
    assert!(matches!(cluster.read(healthy, ReadKind::Plain, 0)[..], [ReplyBody::Rows(_)]));
    assert_eq!(refusals(cluster.told(slow)), vec![Refusal::Busy; 4]);
    cluster.backed_up = None;
    cluster.wait(SECOND / 10);
    assert!(matches!(cluster.told(slow)[..], [ReplyBody::Rows(_), ReplyBody::Rows(_)]));
}
