//! Synchronous rounds, one event at a time.

use std::time::Duration;

use embank_planted::Bug;
use embank_replica::{Headroom, MemoryShare, ReplicaConfig};
use embank_rows::{Format, RowId, TableId, TableSpec};
use embank_wire::{
    Full, History, JobId, Part, Push, PushedRow, ReadKind, Refusal, ReplyBody, RequestBody, Sequence,
    ServerId, Shape, Staleness, Step,
};

use crate::{Cluster, EXPIRY, Host, SPEC, gradients, refusals, row_in, table};

/// A shard may first hear of a job at any step.
const STEP: u64 = 500;
const PEEK: ReadKind = ReadKind::Peek { step: Step(STEP + 1) };
const NEXT: ReadKind = ReadKind::Current { step: Step(STEP + 1) };
const SECOND: Duration = Duration::from_secs(1);

fn first(host: Host) -> Push {
    host.part(1, STEP, Part::First, 1.0)
}

fn last(host: Host) -> Push {
    host.part(2, STEP, Part::Last, 10.0)
}

fn plain(part: Push) -> Push {
    Push { tag: None, ..part }
}

fn send_both(cluster: &mut Cluster, host: Host) -> Vec<ReplyBody> {
    [cluster.push(host, first(host)), cluster.push(host, last(host))].concat()
}

#[test]
fn a_step_is_peeked_at_without_the_log_and_then_logged_as_one_entry() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    let tip = cluster.replica().report().tip;
    cluster.is_cut = true;
    assert_eq!((cluster.push(a, first(a)), cluster.read(a, PEEK, 1)), (vec![], vec![]));
    assert_eq!(cluster.push(b, first(b)), []);
    assert_eq!([row_in(&cluster.told(a)), row_in(&cluster.read(b, PEEK, 1))], [(0, -2.0); 2]);
    cluster.is_cut = false;
    assert_eq!((cluster.push(a, last(a)), cluster.read(a, NEXT, 2)), (vec![], vec![]));
    assert_eq!(
        (cluster.replica().report().tip, row_in(&cluster.read(b, ReadKind::Plain, 0))),
        (tip, (0, 0.0))
    );

    assert_eq!(cluster.push(b, last(b)), [b.acknowledged(2)]);
    let told = cluster.told(a);
    assert_eq!((&told[0], row_in(&told)), (&a.acknowledged(2), (1, -22.0)));
    assert_eq!((cluster.replica().report().tip.index, cluster.updates()), (tip.index.next(), 4));
    assert_eq!(cluster.replica().stats().held_bytes, 0);
}

#[test]
fn a_peek_sees_no_last_part() {
    let peeked = || {
        let mut cluster = Cluster::new();
        let [a, b] = cluster.job(1);
        send_both(&mut cluster, a);
        cluster.push(b, first(b));
        row_in(&cluster.read(b, PEEK, 1))
    };
    assert_eq!(peeked(), (0, -2.0));
    assert_ne!(embank_planted::with(Bug::PeekSeesLastParts, peeked), (0, -2.0));
}

#[test]
fn a_cold_row_is_fetched_when_its_first_part_comes_so_that_no_peek_waits_for_the_disk() {
    let delayed_peeks = || {
        let config = ReplicaConfig { min_in_memory: 0.0, ..ReplicaConfig::default() };
        let mut cluster = Cluster::with(SPEC, Staleness::default(), config);
        let [earlier] = cluster.job(2);
        cluster.push(earlier, plain(first(earlier)));
        for rows_bytes in [0, u64::MAX] {
            cluster.replica().set_memory_share(MemoryShare { rows_bytes, queue_bytes: usize::MAX });
            cluster.settle();
        }
        assert_eq!(cluster.replica().stats().cold_rows, 1);
        let [a, b] = cluster.job(1);
        cluster.push(a, first(a));
        cluster.push(b, first(b));
        assert_eq!(row_in(&cluster.read(b, PEEK, 1)), (1, -3.0));
        cluster.replica().stats().peeks_delayed
    };
    assert_eq!(delayed_peeks(), 0);
    assert_eq!(embank_planted::with(Bug::FetchesOnlyWhenDue, delayed_peeks), 1);
}

#[test]
fn gradients_are_added_in_the_order_of_their_hosts_however_they_arrive() {
    let sums = |order: [usize; 3]| {
        let mut cluster = Cluster::new();
        let hosts: [_; 3] = cluster.job(1);
        for (host, gradient) in order.map(|number| (hosts[number], [1e9, -1e9, 1.0][number])) {
            cluster.push(host, host.part(1, STEP, Part::First, gradient));
        }
        let peeked = row_in(&cluster.read(hosts[0], PEEK, 1)).1;
        hosts.iter().for_each(|&host| drop(cluster.push(host, host.part(2, STEP, Part::Last, 0.0))));
        [peeked, cluster.row().1]
    };
    assert_eq!([[0, 1, 2], [2, 1, 0], [0, 2, 1]].map(sums), [[-1.0; 2]; 3]);
    assert_eq!(embank_planted::with(Bug::RoundInArrivalOrder, || sums([2, 1, 0])), [-1.0, 0.0]);
}

#[test]
fn after_a_failover_a_half_staged_round_is_sent_again_and_counts_once() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    send_both(&mut cluster, a);
    cluster.read(a, NEXT, 2);
    cluster.push(b, first(b));
    let peeked = row_in(&cluster.read(b, PEEK, 1));
    cluster.fail_over();
    assert_eq!(refusals(cluster.told(a)), vec![Refusal::NotPrimary; 3]);
    assert_eq!(refusals(cluster.told(b)), [Refusal::NotPrimary]);

    assert_eq!(refusals(cluster.push(a, last(a))), [Refusal::Gap], "the first part is needed again");
    assert_eq!((cluster.push(b, first(b)), cluster.read(b, PEEK, 1)), (vec![], vec![]));
    send_both(&mut cluster, a);
    assert_eq!(row_in(&cluster.told(b)), peeked);
    assert_eq!(cluster.push(b, last(b)), [b.acknowledged(2)]);
    assert_eq!((cluster.row(), cluster.updates()), ((1, -22.0), 4));
}

#[test]
fn a_host_that_missed_its_acknowledgement_repeats_a_step_while_another_is_at_the_next() {
    for fails_over in [false, true] {
        let mut cluster = Cluster::new();
        let [a, b] = cluster.job(1);
        send_both(&mut cluster, a);
        send_both(&mut cluster, b);
        if fails_over {
            cluster.fail_over();
        }
        cluster.replies.clear();
        assert_eq!(cluster.push(a, a.part(3, STEP + 1, Part::First, 1.0)), []);
        assert_eq!(send_both(&mut cluster, b), vec![b.acknowledged(2); 2]);
        cluster.push(b, b.part(3, STEP + 1, Part::First, 1.0));
        assert_eq!((row_in(&cluster.read(a, PEEK, 3)), cluster.updates()), ((1, -24.0), 4));
    }
}

#[test]
fn a_round_stays_open_through_a_new_epoch_of_the_same_primary() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    send_both(&mut cluster, a);
    cluster.form_epoch();
    assert_eq!(send_both(&mut cluster, b), []);
    cluster.activate();
    assert_eq!([cluster.told(a), cluster.told(b)], [[a.acknowledged(2)], [b.acknowledged(2)]]);
}

#[test]
fn parts_are_held_only_for_a_while_by_a_shard_that_does_not_open() {
    let mut cluster = Cluster::new();
    let [a, _] = cluster.job(1);
    cluster.form_epoch();
    cluster.push(a, first(a));
    cluster.wait(5 * SECOND);
    assert_eq!((refusals(cluster.told(a)), cluster.replica().stats().held_bytes), (vec![Refusal::Busy], 0));
}

#[test]
fn a_host_that_leaves_is_out_of_the_round_and_its_late_parts_count_for_nothing() {
    let is_round_logged = || {
        let mut cluster = Cluster::new();
        let [a, b] = cluster.job(1);
        send_both(&mut cluster, a);
        assert_eq!(cluster.push(a, plain(first(a))), [a.acknowledged(1)]);
        assert_eq!(cluster.push(a, first(a)), [a.acknowledged(1)]);
        cluster.push(a, last(a));
        let is_logged = !send_both(&mut cluster, b).is_empty();
        assert_eq!(cluster.push(a, plain(last(a))).last(), Some(&a.acknowledged(2)));
        assert_eq!(cluster.push(a, last(a)), [a.acknowledged(2)]);
        is_logged || (cluster.row(), cluster.updates()) != ((2, -11.0), 2)
    };
    assert!(!is_round_logged());
    assert!(embank_planted::with(Bug::PlainPushLeavesTwin, is_round_logged));
}

#[test]
fn a_host_that_leaves_just_after_its_round_has_closed_adds_nothing() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    send_both(&mut cluster, a);
    cluster.is_cut = true;
    send_both(&mut cluster, b);
    assert_eq!([first(a), last(a)].map(|part| cluster.push(a, plain(part))), [[], []]);
    cluster.is_cut = false;
    cluster.wait(SECOND);
    assert_eq!((cluster.told(a), cluster.row()), (vec![a.acknowledged(2); 3], (1, -22.0)));
}

#[test]
fn a_closed_writers_parts_are_gone_and_its_host_goes_on_with_a_new_one() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    send_both(&mut cluster, a);
    cluster.read(a, NEXT, 2);
    cluster.deliver(a.connection, RequestBody::Close(a.writer));
    let told = cluster.told(a);
    assert_eq!(told[0], ReplyBody::Closed { writer: a.writer, applied: Sequence(0), oversized: None });
    assert_eq!(refusals(told), [Refusal::Busy], "the read would have lacked its round");
    assert_eq!(refusals(cluster.read(a, PEEK, 1)), [Refusal::Busy]);
    assert_eq!((send_both(&mut cluster, b), refusals(send_both(&mut cluster, a))), (vec![], vec![]));
    let a = cluster.open(a.job, 0, 2);
    assert_eq!((send_both(&mut cluster, a), cluster.row()), (vec![a.acknowledged(2)], (1, -22.0)));
}

#[test]
fn a_round_waits_without_limit_says_whom_for_and_delays_nobody_else() {
    let mut cluster = Cluster::new();
    let ([a, b, c], [stranger]) = (cluster.job(1), cluster.job(2));
    send_both(&mut cluster, a);
    cluster.push(b, first(b));
    for _ in 0..3 {
        cluster.read(a, NEXT, 2);
        cluster.read(b, PEEK, 1);
    }
    assert_eq!(send_both(&mut cluster, stranger), [stranger.acknowledged(2)]);
    assert_eq!(
        cluster.push(stranger, plain(stranger.part(3, 0, Part::First, 0.0))),
        [stranger.acknowledged(3)]
    );
    cluster.wait(5 * EXPIRY);
    assert_eq!(
        [cluster.told(a), cluster.told(b)],
        [vec![a.waiting(2, &[2]); 40], vec![b.waiting(1, &[2]); 40]]
    );

    assert!(
        matches!(cluster.push(c, first(c))[..], [ReplyBody::Closed { .. }]),
        "it was silent, and has expired"
    );
    let c = cluster.open(c.job, 2, 3);
    send_both(&mut cluster, c);
    let told = cluster.told(b);
    assert_eq!((told.len(), row_in(&told)), (1, (2, -14.0)));
    cluster.wait(SECOND);
    assert_eq!(cluster.told(c), [c.waiting(2, &[1])]);
    cluster.push(b, last(b));
    assert_eq!(row_in(&cluster.told(a)), (3, -44.0));
    cluster.wait(EXPIRY / 2);
    assert_eq!(cluster.push(a, a.part(3, STEP + 1, Part::First, 0.0)), [], "the wait was no silence");
}

#[test]
fn a_primary_without_its_lease_neither_answers_a_peek_nor_blames_or_detains_a_host() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    cluster.push(a, first(a));
    cluster.is_cut = true;
    cluster.wait(3 * SECOND);
    assert_eq!(refusals(cluster.push(b, b.part(1, STEP + 1, Part::First, 1.0))), [Refusal::Busy]);
    assert_eq!((cluster.push(b, first(b)), cluster.read(a, PEEK, 1)), (vec![], vec![]));
}

#[test]
fn parts_go_when_their_connection_ends_unless_they_have_come_again_on_a_newer_one() {
    let mut cluster = Cluster::new();
    let [a, b, c] = cluster.job(1);
    [a, b, c].iter().for_each(|&host| drop(cluster.push(host, first(host))));
    assert_eq!(row_in(&cluster.read(c, PEEK, 1)), (0, -3.0));
    assert_eq!(cluster.push(a.reconnected(), first(a)), [a.waiting(1, &[0, 1, 2])]);
    cluster.push(a, first(a));
    cluster.push(a, last(a));
    cluster.read(b, NEXT, 2);
    [a, b].iter().for_each(|host| cluster.disconnect(host.connection));
    assert_eq!((cluster.read(c, PEEK, 1), cluster.push(c, last(c))), (vec![], vec![]));

    let (a, b) = (a.reconnected(), b.reconnected());
    cluster.push(b, first(b));
    assert_eq!(row_in(&cluster.told(c)), (0, -3.0));
    cluster.push(b, last(b));
    assert_eq!((cluster.told(a).last(), cluster.row()), (Some(&a.acknowledged(2)), (1, -33.0)));
    assert_eq!(cluster.replies, [(c.connection, c.acknowledged(2))]);
}

#[test]
fn hosts_that_disagree_are_told_who_and_about_what_and_the_round_goes_on() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    cluster.push(a, first(a));
    let mut other_rate = first(b);
    other_rate.tag.as_mut().unwrap().rates = crate::rate(0.5);
    let mut other_drain = first(b);
    other_drain.tag.as_mut().unwrap().steps_to_drain = 8;
    for (part, expected) in [
        (other_drain, "host 1 drains in 8 steps, but host 0 in 0"),
        (other_rate, r#"host 1 trains table "table-1" at a learning rate of 0.5, but host 0 at 1"#),
        (first(Host { hosts: 3, ..b }), "host 1 says that its job has 3 hosts, but host 0 says 2"),
        (first(Host { number: 2, ..b }), "no host 2 in a job of 2 hosts"),
        (first(Host { number: 0, ..b }), "two hosts of one job have the number 0"),
        (
            b.part(1, STEP + 1, Part::First, 1.0),
            "host 1 is at step 501, but host 0 of its job is at step 500",
        ),
        (b.part(1, STEP, Part::Free, 1.0), "host 1 runs freely, but host 0 of its job is synchronous"),
        (b.part(1, STEP, Part::First, f32::NAN), "not finite"),
    ] {
        let told = refusals(cluster.push(b, part));
        assert!(matches!(&told[..], [Refusal::Invalid(why)] if why.contains(expected)), "{told:?}");
    }
    send_both(&mut cluster, b);
    assert_eq!((cluster.push(a, last(a)), cluster.row()), (vec![a.acknowledged(2)], (1, -22.0)));
}

#[test]
fn a_host_is_never_more_than_one_round_ahead() {
    let mut cluster = Cluster::new();
    let [a, _] = cluster.job(1);
    cluster.push(a, first(a));
    assert_eq!(refusals(cluster.push(a, a.part(2, STEP, Part::First, 1.0))), [Refusal::Busy]);
    assert_eq!(refusals(cluster.push(a, last(Host { job: JobId(2), ..a }))), [Refusal::Busy]);
    assert_eq!(refusals(cluster.push(a, plain(last(a)))), [Refusal::Gap]);
    cluster.push(a, last(a));
    assert_eq!(refusals(cluster.push(a, a.part(3, STEP + 1, Part::First, 1.0))), [Refusal::Busy]);
    assert_eq!(refusals(cluster.push(a, a.part(3, STEP, Part::Last, 1.0))), [Refusal::Busy]);
}

#[test]
fn a_dropped_table_refuses_a_new_part_and_voids_only_its_own_rows_of_a_staged_one() {
    let (mut cluster, dropped) = (Cluster::new(), TableId(2));
    cluster.change_catalog(|catalog| catalog.tables.push(table(dropped, SPEC, Staleness::default())));
    let [a, b] = cluster.job(1);
    let of_both = |mut part: Push| {
        let mut rows = crate::builder(dropped, Shape::of(Format::F32, &SPEC), Default::default());
        rows.add(PushedRow { id: RowId(7), updates: 1, occurrences: 1 }, &[1.0], 0);
        part.rows.blocks().for_each(|block| rows.copy_block(block, |_| true));
        part.rows = rows.finish();
        part
    };
    cluster.push(a, of_both(first(a)));
    cluster.change_catalog(|catalog| drop(catalog.tables.pop()));
    assert_eq!(refusals(cluster.push(b, of_both(first(b)))), [Refusal::Dropped(dropped)]);
    assert_eq!(cluster.push(a, of_both(first(a))), [a.waiting(1, &[1])]);
    send_both(&mut cluster, b);
    assert_eq!(row_in(&cluster.read(a, PEEK, 1)), (0, -2.0));
    cluster.push(a, last(a));
    assert_eq!((cluster.push(a, of_both(first(a))), cluster.row()), (vec![a.acknowledged(2)], (1, -22.0)));
}

#[test]
fn a_restore_ends_the_open_rounds() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    send_both(&mut cluster, a);
    cluster.read(a, NEXT, 2);
    cluster.change_catalog(|catalog| catalog.history = History(1));
    assert_eq!(refusals(cluster.told(a)), vec![Refusal::HistoryChanged; 3]);
    assert_eq!(refusals(send_both(&mut cluster, b)), vec![Refusal::HistoryChanged; 2]);
    assert_eq!((cluster.updates(), cluster.replica().stats().held_bytes), (0, 0));
}

pub const WIDE: TableSpec = TableSpec { dim: 1022, ..SPEC };

/// A `part` with about so many `bytes` of wide rows.
pub fn large(part: Push, bytes: usize) -> Push {
    let mut rows = gradients(&WIDE);
    for id in (0..(bytes / (4 * WIDE.dim + 9)) as u64).map(RowId) {
        rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &[1.0; WIDE.dim], 0);
    }
    Push { rows: rows.finish(), ..part }
}

#[test]
fn a_full_server_opens_no_round_but_takes_every_part_of_an_open_one() {
    let config = ReplicaConfig { open_rounds_bytes: 1 << 20, ..ReplicaConfig::default() };
    let mut cluster = Cluster::with(WIDE, Staleness::default(), config);
    let ([a, b], [c, _]) = (cluster.job(1), cluster.job(2));
    cluster.push(a, large(first(a), 4 << 20));
    assert_eq!(refusals(cluster.push(c, large(first(c), 0))), [Refusal::Busy]);
    cluster.replica().set_headroom(Headroom { memory: false, disk: true });
    assert_eq!(
        [(b, first(b)), (b, last(b))].map(|(host, part)| cluster.push(host, large(part, 4 << 20))),
        [[], []]
    );
    assert_eq!(cluster.push(a, large(last(a), 0)), [a.acknowledged(2)]);
    assert_eq!(refusals(cluster.push(c, large(first(c), 0))), [Refusal::Full(Full::Memory(ServerId(0)))]);
}

#[test]
fn a_round_that_lacks_room_at_one_hosts_last_try_is_refused_for_good_to_all_however_late_they_come() {
    for has_headroom in [true, false] {
        let mut cluster = Cluster::with(WIDE, Staleness::default(), ReplicaConfig::default());
        let [a, b] = cluster.job(1);
        cluster.replica().set_memory_share(MemoryShare { rows_bytes: 4 << 20, queue_bytes: usize::MAX });
        cluster.replica().set_headroom(Headroom { memory: has_headroom, disk: true });
        let last_try = embank_wire::PushAttempt { is_last_try: true, ..Default::default() };
        cluster.deliver(a.connection, RequestBody::Push(large(first(a), 8 << 20), last_try));
        assert_eq!(cluster.told(a), []);
        cluster.replica().set_headroom(Headroom { memory: true, disk: true });
        for (host, part) in [(a, last(a)), (b, first(b)), (b, last(b))] {
            cluster.deliver(host.connection, RequestBody::Push(large(part, 4096), Default::default()));
        }
        cluster.fail_over();
        for host in [a, b] {
            let told = cluster.push(host, Push { tag: None, ..large(first(host), 4096) });
            let [.., ReplyBody::Closed { applied: Sequence(0), oversized: Some(why), .. }] = told[..] else {
                panic!("{told:?}")
            };
            assert_eq!(why.full, Some(Full::Memory(ServerId(0))));
        }
        assert_eq!(cluster.updates(), 0);
    }
}

#[test]
fn a_round_whose_rows_might_not_fit_is_refused_to_all_of_its_hosts() {
    let mut cluster = Cluster::with(WIDE, Staleness::default(), ReplicaConfig::default());
    let [a, b] = cluster.job(1);
    cluster.replica().set_memory_share(MemoryShare { rows_bytes: 4 << 20, queue_bytes: usize::MAX });
    assert_eq!(cluster.push(a, large(first(a), 1 << 20)), []);
    let full = Refusal::Full(Full::Memory(ServerId(0)));
    assert_eq!(
        [cluster.push(b, large(first(b), 8 << 20)), cluster.told(a)].map(refusals),
        [[full.clone()], [full]]
    );
    assert_eq!((cluster.updates(), cluster.replica().stats().held_bytes), (0, 0));
}
