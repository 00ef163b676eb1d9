//! A step that one host objects to is taken by none, and a round wakes its primary only when there is work to do.

use super::*;

const PEEK: ReadKind = ReadKind::Peek { step: Step(1) };

fn skipped(host: Host, sequence: u64, part: Part, older_sum: f32) -> Push {
    let mut push = host.part(sequence, 0, part, older_sum);
    let tag = push.tag.as_mut().unwrap();
    (tag.is_skipped, tag.rates) = (true, Rates::default());
    push
}

/// The other two hosts take their step back, and all three end it. Each has an older sum of 1 in both parts.
fn finish_skipped(cluster: &mut Cluster, [objector, b, c]: [Host; 3]) {
    assert_eq!(cluster.read(objector, PEEK, 1), [], "nobody is shown a round that lacks a skipped part");
    [b, c]
        .iter()
        .for_each(|&host| assert_eq!(refusals(cluster.push(host, skipped(host, 1, Part::First, 1.0))), []));
    assert_eq!(row_in(&cluster.told(objector)), (0, -3.0));
    [objector, b, c].iter().for_each(|&host| drop(cluster.push(host, skipped(host, 2, Part::Last, 1.0))));
    assert_eq!((cluster.row(), cluster.updates()), ((1, -6.0), 6));
}

#[test]
fn parts_that_come_before_an_objection_or_after_it_are_refused_and_leave_no_trace() {
    let mut cluster = Cluster::new();
    let hosts @ [objector, early, late] = cluster.job(1);
    assert_eq!(cluster.push(early, early.part(1, 0, Part::First, 100.0)), []);
    assert_eq!(cluster.push(objector, skipped(objector, 1, Part::First, 1.0)), []);
    let told = [cluster.told(early), cluster.push(late, late.part(1, 0, Part::First, 100.0))];
    assert_eq!(told.map(refusals), [[Refusal::Objected { host: 0 }], [Refusal::Objected { host: 0 }]]);
    finish_skipped(&mut cluster, hosts);
}

#[test]
fn a_skipped_part_replaces_one_that_is_not_and_a_stale_copy_of_that_never_comes_back() {
    let mut cluster = Cluster::new();
    let hosts @ [objector, b, c] = cluster.job(1);
    let stale = b.part(1, 0, Part::First, 100.0);
    cluster.push(b, stale.clone());
    assert_eq!(refusals(cluster.push(b, skipped(b, 2, Part::Last, 1.0))), [Refusal::Gap]);
    assert_eq!(cluster.push(b, skipped(b, 1, Part::First, 1.0)), []);
    assert_eq!(cluster.push(b, stale.clone()), [b.waiting(1, &[0, 2])]);

    cluster.fail_over();
    hosts.iter().for_each(|&host| drop(cluster.told(host)));
    cluster.push(b, stale);
    cluster.push(objector, skipped(objector, 1, Part::First, 1.0));
    assert_eq!(refusals(cluster.told(b)), [Refusal::Objected { host: 0 }]);
    finish_skipped(&mut cluster, [objector, b, c]);
}

#[test]
fn only_the_last_hosts_requests_wake_the_primary() {
    let mut cluster = Cluster::new();
    let hosts: [_; 50] = cluster.job(1);
    let ahead = ReadKind::Ahead { step: Step(2), forecast: None };
    for (sequence, part, kind) in [(1, Part::First, PEEK), (2, Part::Last, ahead)] {
        cluster.turns = 0;
        for host in hosts {
            assert_eq!(cluster.turns, 0);
            cluster.deliver(
                host.connection,
                RequestBody::Push(host.part(sequence, 0, part, 1.0), PushAttempt::default()),
            );
            cluster.deliver(host.connection, RequestBody::Read(host.read(kind, sequence, Format::F32, [7])));
        }
        assert!(hosts.iter().all(|&host| matches!(cluster.told(host)[..], [.., ReplyBody::Rows(_)])));
    }
    assert_eq!(cluster.row(), (1, -100.0));
}
