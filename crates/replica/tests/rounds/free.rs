//! Free-running rounds, which close by a count or a timer.

use std::time::Duration;

use embank_wire::{Part, Push, ReadKind, Refusal, ReplyBody};

use crate::{Cluster, Host, refusals, row_in};

const FREE: ReadKind = ReadKind::Free { steps_ahead: 0 };
const STEP_TIME: Duration = Duration::from_millis(20);
const MILLISECOND: Duration = Duration::from_millis(1);

/// The hosts' steps have nothing to do with each other.
fn part(host: Host, sequence: u64) -> Push {
    host.part(sequence, sequence * u64::from(host.number), Part::Free, 1.0)
}

/// Three hosts that have taken ten steps, which leave row 7 at -30.
fn warmed_up() -> (Cluster, [Host; 3]) {
    let mut cluster = Cluster::new();
    let hosts = cluster.job(1);
    for sequence in 1..=10 {
        hosts.iter().for_each(|&host| drop(cluster.push(host, part(host, sequence))));
        cluster.wait(STEP_TIME);
    }
    assert_eq!(cluster.row(), (10, -30.0));
    cluster.replies.clear();
    (cluster, hosts)
}

fn time_until_told(cluster: &mut Cluster, host: Host) -> Duration {
    let began = cluster.now;
    while !cluster.told(host).iter().any(|reply| matches!(reply, ReplyBody::Acknowledged { .. })) {
        assert!(cluster.now - began < Duration::from_secs(5), "the round never closes");
        cluster.wait(MILLISECOND);
    }
    cluster.now - began
}

#[test]
fn a_round_closes_at_as_many_parts_as_there_are_hosts_whoever_sent_them() {
    let (mut cluster, [a, b, c]) = warmed_up();
    assert_eq!([11, 12].map(|sequence| cluster.push(a, part(a, sequence))), [[], []]);
    assert_eq!(refusals(cluster.push(a, part(a, 14))), [Refusal::Gap]);
    assert_eq!(cluster.push(a, part(a, 11)), [a.waiting(12, &[1, 2])]);
    assert_eq!(
        (cluster.push(b, part(b, 11)), cluster.told(a)),
        (vec![b.acknowledged(11)], vec![a.acknowledged(12)])
    );
    assert_eq!((cluster.push(c, part(c, 11)), cluster.row(), cluster.updates()), (vec![], (11, -33.0), 33));
}

#[test]
fn the_pushes_of_a_continued_part_count_as_one_towards_the_round_and_its_timer() {
    let (mut cluster, [a, b, c]) = warmed_up();
    let push_step = |cluster: &mut Cluster, first: u64| {
        for sequence in first..first + 5 {
            let mut part = a.part(sequence, first, Part::Free, 1.0);
            part.tag.iter_mut().filter(|_| sequence > first).for_each(|tag| tag.rates = Default::default());
            part.tag.iter_mut().for_each(|tag| tag.is_continued = sequence < first + 4);
            assert_eq!(cluster.push(a, part), []);
        }
    };
    push_step(&mut cluster, 11);
    [b, c].iter().for_each(|&host| drop(cluster.push(host, part(host, 11))));
    assert_eq!((cluster.told(a), cluster.row()), (vec![a.acknowledged(15)], (11, -37.0)));
    cluster.wait(STEP_TIME);
    push_step(&mut cluster, 16);
    let waited = time_until_told(&mut cluster, a);
    assert!((2 * STEP_TIME..3 * STEP_TIME).contains(&waited), "{waited:?}");
}

#[test]
fn a_host_may_have_parts_in_several_rounds_that_are_not_yet_committed() {
    let (mut cluster, [a, ..]) = warmed_up();
    cluster.is_cut = true;
    (11..=17)
        .chain(11..=17)
        .for_each(|sequence| assert_eq!(refusals(cluster.push(a, part(a, sequence))), []));
    cluster.is_cut = false;
    cluster.wait(Duration::from_secs(2));
    assert_eq!((cluster.told(a).last(), cluster.row()), (Some(&a.acknowledged(17)), (13, -37.0)));
}

#[test]
fn a_round_waits_for_a_dead_host_for_a_few_steps_and_that_wait_does_not_grow() {
    let (mut cluster, [a, b, _]) = warmed_up();
    for sequence in 11..60 {
        [a, b].iter().for_each(|&host| drop(cluster.push(host, part(host, sequence))));
        let waited = time_until_told(&mut cluster, a);
        assert!((2 * STEP_TIME..3 * STEP_TIME).contains(&waited), "{waited:?}");
        cluster.wait(STEP_TIME);
    }
    assert_eq!(cluster.updates(), 30 + 2 * 49);
}

#[test]
fn a_round_waits_for_a_second_at_most_however_slow_or_unknown_its_hosts_are() {
    let mut cluster = Cluster::new();
    let [a, _] = cluster.job(1);
    for sequence in 1..4 {
        cluster.push(a, part(a, sequence));
        assert_eq!(time_until_told(&mut cluster, a), Duration::from_secs(1));
        cluster.wait(Duration::from_secs(3));
    }
}

#[test]
fn a_read_shows_the_open_round_as_it_grows_under_the_committed_version() {
    let (mut cluster, [a, b, c]) = warmed_up();
    assert_eq!(cluster.read(a, FREE, 11), [], "it has overtaken its push");
    assert_eq!(row_in(&cluster.push(a, part(a, 11))), (10, -31.0));
    cluster.push(b, part(b, 11));
    assert_eq!(
        [(a, 11), (c, 10)].map(|(host, after)| row_in(&cluster.read(host, FREE, after))),
        [(10, -32.0); 2]
    );
    assert_eq!(row_in(&cluster.read(c, ReadKind::Plain, 10)), (10, -30.0));
    cluster.disconnect(b.connection);
    assert_eq!(row_in(&cluster.read(a, FREE, 11)), (10, -31.0));
}

#[test]
fn a_read_waits_for_a_round_that_was_logged_before_it_came() {
    let (mut cluster, [a, b, _]) = warmed_up();
    cluster.is_cut = true;
    (11..=13).for_each(|sequence| drop(cluster.push(a, part(a, sequence))));
    assert_eq!((cluster.push(b, part(b, 11)), cluster.read(b, FREE, 11)), (vec![], vec![]));
    cluster.is_cut = false;
    cluster.wait(Duration::from_millis(500));
    let rows = cluster.told(b).into_iter().filter(|reply| matches!(reply, ReplyBody::Rows(_)));
    assert_eq!(row_in(&Vec::from_iter(rows)).1, -34.0);
}

#[test]
fn only_in_a_tables_first_ten_rounds_does_a_read_wait_for_the_open_one() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    for sequence in 1..=12 {
        cluster.push(a, part(a, sequence));
        let at_once = cluster.read(a, FREE, sequence);
        cluster.push(b, part(b, sequence));
        cluster.wait(STEP_TIME);
        let (later, sum) = (cluster.told(a), -2.0 * sequence as f32);
        match sequence {
            ..=10 => assert_eq!((at_once, row_in(&later)), (vec![], (sequence, sum))),
            _ => assert_eq!(row_in(&at_once), (sequence - 1, sum + 1.0)),
        }
    }
}

#[test]
fn a_part_that_comes_again_as_a_plain_push_or_after_a_failover_counts_once() {
    let (mut cluster, [a, b, _]) = warmed_up();
    [11, 12].iter().for_each(|&sequence| drop(cluster.push(a, part(a, sequence))));
    assert_eq!(cluster.push(a, Push { tag: None, ..part(a, 11) }), [a.acknowledged(11)]);
    // A late copy of the second part, and then the host's own.
    cluster.push(a, part(a, 12));
    assert_eq!(cluster.push(a, Push { tag: None, ..part(a, 12) }), [a.acknowledged(12)]);
    cluster.push(b, part(b, 11));
    cluster.wait(Duration::from_secs(2));
    cluster.push(b, part(b, 12));
    cluster.fail_over();
    [11, 12].iter().for_each(|&sequence| drop(cluster.push(b, part(b, sequence))));
    cluster.wait(Duration::from_secs(2));
    assert_eq!((cluster.row().1, cluster.updates()), (-34.0, 34));
}
