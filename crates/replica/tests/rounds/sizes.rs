//! Rounds and pushes at the limits of a frame, of memory and of a writer's patience.

use std::ops::Range;
use std::time::Duration;

use embank_replica::{MemoryShare, ReplicaConfig};
use embank_rows::{Optimizer, RowId, TableId, TableSpec};
use embank_wire::{Full, Part, Push, PushedRow, Refusal, ReplyBody, RequestBody, ServerId, Staleness};

use crate::{Cluster, EXPIRY, Host, SPEC, gradients, refusals};

pub const WIDE: TableSpec = TableSpec { dim: 64, ..SPEC };

pub fn with_rows(part: Push, dim: usize, ids: Range<u64>) -> Push {
    with_rows_of(part, &TableSpec { dim, ..SPEC }, ids)
}

fn with_rows_of(part: Push, spec: &TableSpec, ids: Range<u64>) -> Push {
    let (mut rows, gradient) = (gradients(spec), vec![1.0; spec.dim]);
    ids.for_each(|id| rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 1 }, &gradient, 0));
    Push { rows: rows.finish(), ..part }
}

fn plain(host: Host, sequence: u64) -> Push {
    Push { tag: None, ..host.part(sequence, 0, Part::Free, 1.0) }
}

/// Sends each host's part until it is acknowledged. The cluster sees to it that every message fits in a frame.
fn push_until_acknowledged(cluster: &mut Cluster, mut parts: Vec<(Host, Push)>) {
    for _ in 0..5 {
        parts.retain(|(host, part)| !cluster.push(*host, part.clone()).contains(&host.acknowledged(1)));
        cluster.wait(Duration::from_secs(1));
    }
    assert_eq!(parts.len(), 0);
    // The time has just been logged, and the backup hears of that commit with the next heartbeat.
    cluster.wait(Duration::from_millis(500));
    assert_eq!(cluster.replicas[1].0.shard().unwrap().digest(), cluster.shard().digest());
}

#[test]
fn a_round_of_narrow_rows_reaches_the_backup_with_its_verdicts() {
    let adagrad = Optimizer::Adagrad { lr: 1.0, eps: 1e-8, initial_accumulator: 0.0, weight_decay: 0.0 };
    let spec = TableSpec { optimizer: adagrad, ..SPEC };
    let mut cluster = Cluster::with(spec, Staleness::default(), ReplicaConfig::default());
    cluster.change_catalog(|catalog| catalog.tables[0].retention.min_count = Some(100));
    let hosts: [_; 40] = cluster.job(1);
    let parts = hosts.map(|host| (host, with_rows_of(host.part(1, 0, Part::Free, 1.0), &spec, 0..90_000)));
    push_until_acknowledged(&mut cluster, parts.into());
}

#[test]
fn a_free_round_of_the_widest_rows_closes_before_it_has_to_refuse_one() {
    let spec = TableSpec { dim: embank_rows::MAX_DIM, ..SPEC };
    let mut cluster = Cluster::with(spec, Staleness::default(), ReplicaConfig::default());
    let host = Host { hosts: 4096, ..cluster.job::<1>(1)[0] };
    for sequence in 1..=250 {
        let part = with_rows(host.part(sequence, sequence, Part::Free, 1.0), spec.dim, 7..8);
        assert_eq!(refusals(cluster.push(host, part)), [], "part {sequence}");
    }
    assert!(cluster.updates() > 200);
}

#[test]
fn a_round_of_nothing_but_rates_reaches_the_backup() {
    let mut cluster = Cluster::new();
    let parts = cluster.job::<176>(1).map(|host| {
        let mut part = host.part(1, 0, Part::Free, 1.0);
        let first = (1 << 28) + (host.number << 15);
        // No two neighbours have the same rate, so each takes a run.
        part.tag.as_mut().unwrap().rates =
            (first..first + (1 << 15)).map(|it| (TableId(it), 0.1 + (it % 2) as f32)).collect();
        (host, part)
    });
    push_until_acknowledged(&mut cluster, parts.into());
}

/// A shard with 5,000 rows, which take 1.5 MB, and room for a little less than that.
pub fn with_little_room() -> Cluster {
    let mut cluster = Cluster::with(WIDE, Staleness::default(), ReplicaConfig::default());
    let [host] = cluster.job(9);
    assert_eq!(cluster.push(host, with_rows(plain(host, 1), WIDE.dim, 0..5000)), [host.acknowledged(1)]);
    cluster.wait(Duration::from_secs(1));
    let rows_bytes = cluster.shard().memory_bytes() + (400 << 10);
    cluster.replica().set_memory_share(MemoryShare { rows_bytes, queue_bytes: usize::MAX });
    cluster
}

/// What the last of so many hosts is told, if each pushes these rows in both parts of a step.
fn storm(cluster: &mut Cluster, ids: impl Fn(u64) -> Range<u64>) -> Vec<ReplyBody> {
    let hosts: [_; 50] = cluster.job(1);
    for (sequence, part) in [(1, Part::First), (2, Part::Last)] {
        for host in hosts {
            let part = with_rows(host.part(sequence, 0, part, 1.0), WIDE.dim, ids(host.number.into()));
            let told = cluster.push(host, part);
            if !told.is_empty() {
                return told;
            }
        }
    }
    Vec::new()
}

#[test]
fn a_row_that_every_host_pushes_counts_once_against_the_memory() {
    for ids in [0..1000, 5000..5500] {
        let mut cluster = with_little_room();
        assert_eq!(refusals(storm(&mut cluster, |_| ids.clone())), []);
        assert_eq!(cluster.updates(), 5000 + 100 * (ids.end - ids.start));
    }
}

#[test]
fn new_rows_of_different_hosts_add_up_against_the_memory() {
    let told = storm(&mut with_little_room(), |host| 5000 + 100 * host..5100 + 100 * host);
    assert_eq!(refusals(told), [Refusal::Full(Full::Memory(ServerId(0)))]);
}

fn with_min_count(min_count: u32) -> Cluster {
    let mut cluster = with_little_room();
    cluster.change_catalog(|catalog| catalog.tables[0].retention.min_count = Some(min_count));
    cluster
}

/// Each of 2,000 ids occurs twice. There is room for their counts and sums, but not for their rows too.
fn twice(host: u64) -> Range<u64> {
    5000 + 40 * host..5040 + 40 * host
}

#[test]
fn ids_that_will_not_be_admitted_need_no_room_for_rows() {
    assert_eq!(refusals(storm(&mut with_min_count(100), twice)), []);
}

#[test]
fn ids_that_a_round_admits_need_room_for_rows() {
    let full = Refusal::Full(Full::Memory(ServerId(0)));
    assert_eq!(refusals(storm(&mut with_min_count(2), twice)).first(), Some(&full));
}

#[test]
fn ids_that_are_counted_elsewhere_while_a_round_is_open_may_need_room_for_rows() {
    let mut cluster = with_min_count(2);
    let ([a, b], [other]) = (cluster.job(1), cluster.job(2));
    let rows = |part| with_rows(part, WIDE.dim, 5000..7500);
    assert_eq!(cluster.push(a, rows(a.part(1, 0, Part::First, 1.0))), []);
    assert_eq!(cluster.push(other, rows(plain(other, 1))), [other.acknowledged(1)]);
    for (host, sequence, part) in [(b, 1, Part::First), (b, 2, Part::Last), (a, 2, Part::Last)] {
        let part = with_rows(host.part(sequence, 0, part, 1.0), WIDE.dim, 0..0);
        cluster.deliver(host.connection, RequestBody::Push(part, Default::default()));
    }
    assert_eq!(refusals(cluster.told(a)).first(), Some(&Refusal::Full(Full::Memory(ServerId(0)))));
}

#[test]
fn a_plain_push_needs_no_room_for_the_rows_that_are_there() {
    let mut cluster = with_little_room();
    let [host] = cluster.job(1);
    assert_eq!(cluster.push(host, with_rows(plain(host, 1), WIDE.dim, 0..5500)), [host.acknowledged(1)]);
    cluster.wait(Duration::from_secs(1));
    let told = cluster.push(host, with_rows(plain(host, 2), WIDE.dim, 0..15_000));
    assert_eq!(refusals(told), [Refusal::Full(Full::Memory(ServerId(0)))]);
}

#[test]
fn a_writer_does_not_expire_while_a_frame_is_arriving_on_its_connection() {
    let mut cluster = Cluster::new();
    let [slow, silent] = cluster.job(1);
    for _ in 0..8 {
        cluster.wait(EXPIRY / 4);
        let now = cluster.now;
        cluster.replica().handle_slow_frame(now, slow.connection);
    }
    assert_eq!(cluster.push(slow, plain(slow, 1)), [slow.acknowledged(1)]);
    assert!(matches!(cluster.push(silent, plain(silent, 1))[..], [ReplyBody::Closed { .. }]));
}

#[test]
fn a_backup_applies_a_large_entry_at_once_but_a_small_one_costs_no_further_message() {
    let mut cluster = Cluster::with(WIDE, Staleness::default(), ReplicaConfig::default());
    let [host] = cluster.job(1);
    for (sequence, rows, lag) in [(1, 1000, 0), (2, 1, 1)] {
        cluster.push(host, with_rows(plain(host, sequence), WIDE.dim, 0..rows));
        let backup = cluster.replicas[1 - cluster.primary].0.shard().unwrap();
        assert_eq!(cluster.shard().applied().0 - backup.applied().0, lag);
    }
}
