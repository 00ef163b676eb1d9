//! What a round's hosts are told of one that has gone, and what is counted of the updates that it held.

use std::time::Duration;

use embank_wire::{Part, Push, ReadKind, ReplyBody, RequestBody};

use crate::{Cluster, EXPIRY, Host};

const SECOND: Duration = Duration::from_secs(1);

/// Three hosts that have taken step 0, each with `held` updates left. The first has begun step 1.
fn job_in_its_second_step(held: u64) -> (Cluster, [Host; 3]) {
    let mut cluster = Cluster::new();
    let hosts = cluster.job(1);
    for host in hosts {
        cluster.push(host, host.part(1, 0, Part::First, 1.0));
        cluster.push(host, Push { held, ..host.part(2, 0, Part::Last, 1.0) });
    }
    cluster.push(hosts[0], hosts[0].part(3, 1, Part::First, 1.0));
    (cluster, hosts)
}

fn said_to_have_gone(cluster: &mut Cluster, host: Host) -> Vec<u32> {
    match cluster.told(host).pop() {
        Some(ReplyBody::Waiting { gone, .. }) => gone,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_host_has_gone_once_its_connection_has_stayed_closed_and_a_silent_one_has_not() {
    let (mut cluster, [a, _, c]) = job_in_its_second_step(0);
    cluster.disconnect(c.connection);
    cluster.wait(4 * SECOND + SECOND / 2);
    assert_eq!(said_to_have_gone(&mut cluster, a), []);
    cluster.wait(SECOND);
    assert_eq!(said_to_have_gone(&mut cluster, a), [2]);
    assert_eq!(cluster.last_waited_ms, 5000);
}

#[test]
fn a_primary_without_its_lease_names_no_host_even_when_it_is_asked() {
    let (mut cluster, [a, _, c]) = job_in_its_second_step(0);
    cluster.is_cut = true;
    cluster.disconnect(c.connection);
    cluster.wait(6 * SECOND);
    cluster.told(a);
    let told = cluster.push(a, a.part(3, 1, Part::First, 1.0));
    assert!(!told.iter().any(|it| matches!(it, ReplyBody::Waiting { .. })), "{told:?}");
}

#[test]
fn a_slow_host_that_has_reconnected_has_not_gone_whichever_is_heard_of_first() {
    let (mut cluster, [a, b, c]) = job_in_its_second_step(0);
    cluster.disconnect(b.connection);
    [b, c].iter().for_each(|host| drop(cluster.read(host.reconnected(), ReadKind::Plain, 0)));
    cluster.disconnect(c.connection);
    cluster.wait(7 * SECOND);
    assert_eq!(said_to_have_gone(&mut cluster, a), []);
}

#[test]
fn only_what_a_writer_held_at_its_last_push_counts_as_abandoned() {
    let (mut cluster, [a, b, _]) = job_in_its_second_step(7);
    cluster.push(b, Push { tag: None, ..b.part(3, 1, Part::First, 1.0) });
    cluster.deliver(b.connection, RequestBody::Close(b.writer));
    assert_eq!(cluster.shard().updates_abandoned(), 0);
    cluster.wait(2 * EXPIRY);
    assert_eq!(cluster.shard().updates_abandoned(), 7, "a host in an open round has not expired");
    cluster.disconnect(a.connection);
    cluster.wait(2 * EXPIRY);
    assert_eq!(cluster.shard().updates_abandoned(), 14);
}
