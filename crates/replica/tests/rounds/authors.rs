//! What a host is told of others' writes, and when its whole rows are taken.

use embank_shard::LogEntry;
use embank_wire::{Author, FenceStage, Landmark, LogIndex, PerTable, Progress};

use super::*;

/// A plain push for row 7 of a host that trains the table, and knows of no other's write after `alone_since`.
fn send(
    cluster: &mut Cluster,
    host: Host,
    sequence: u64,
    float: f32,
    alone_since: Option<LogIndex>,
) -> Vec<Refusal> {
    let mut push =
        Push { tag: None, author: Author(host.job.0), ..host.part(sequence, 0, Part::Free, float) };
    if alone_since.is_some() {
        push.rows = one_row(TABLE, Contents::WholeRows, float);
    }
    let attempt = PushAttempt {
        alone_since: PerTable::all(alone_since.unwrap_or_default()),
        progress: Progress { serial: 1, trained: [TABLE].into_iter().collect(), ..Progress::default() },
        ..PushAttempt::default()
    };
    cluster.deliver(host.connection, RequestBody::Push(push, attempt));
    refusals(cluster.told(host))
}

#[test]
fn acknowledgements_name_the_last_write_of_another_author_even_after_a_failover() {
    let mut cluster = Cluster::new();
    let ([first, second], [stranger]) = (cluster.job(1), cluster.job(2));
    let told = |cluster: &Cluster, host: Host| {
        cluster.news[&host.connection].outside_writes.get(TABLE).unwrap_or_default()
    };
    send(&mut cluster, first, 1, 1.0, None);
    send(&mut cluster, second, 1, 1.0, None);
    let of_job = cluster.shard().applied();
    send(&mut cluster, stranger, 1, 1.0, None);
    let of_stranger = cluster.shard().applied();
    assert_eq!([second, stranger].map(|host| told(&cluster, host)), [LogIndex(0), of_job]);
    for sequence in [2, 3, 3] {
        send(&mut cluster, first, sequence, 1.0, None);
        assert_eq!(told(&cluster, first), of_stranger);
        cluster.fail_over();
    }
}

#[test]
fn whole_rows_are_refused_after_any_change_that_their_host_has_missed_applied_or_not() {
    let changes: [fn(&mut Cluster, Host); 4] = [
        |cluster, stranger| _ = send(cluster, stranger, 1, 1.0, None),
        |cluster, _| _ = cluster.submit(LogEntry::Delete(cluster.deletion(1))),
        |cluster, _| _ = cluster.fence(1, FenceStage::ResetState),
        |cluster, _| cluster.set_retention(Some(100.0), None),
    ];
    for (number, is_slow) in (0..4).flat_map(|number| [(number, false), (number, true)]) {
        let mut cluster = Cluster::new();
        let ([host], [stranger], since) = (cluster.job(1), cluster.job(2), cluster.shard().applied());
        (1..=2).for_each(|sequence| assert_eq!(send(&mut cluster, host, sequence, 5.0, Some(since)), []));
        assert_eq!(cluster.row(), (2, 5.0));

        cluster.stalled_disk = is_slow.then(Vec::new);
        changes[number](&mut cluster, stranger);
        let mut refused = send(&mut cluster, host, 3, 9.0, Some(since));
        for (at, command) in cluster.stalled_disk.take().into_iter().flatten() {
            cluster.run_on_disk(at, command);
        }
        cluster.settle();
        refused.extend(refusals(cluster.told(host)));
        assert!(
            matches!(refused[..], [Refusal::NotAlone(TABLE) | Refusal::ShutOut { .. }]),
            "{number}: {refused:?}"
        );
        assert_eq!(cluster.row().1, [4.0, 0.0, 5.0, 5.0][number]);
    }
}

#[test]
fn a_primary_says_so_when_it_cannot_vouch_for_what_a_host_has_seen() {
    let mut cluster = Cluster::new();
    let ([host], seen) = (cluster.job(1), cluster.shard().landmark());
    cluster.fail_over();
    for (seen, unvouched) in [(seen, None), (Landmark { checksums: 0, ..seen }, Some(seen.position))] {
        cluster.seen = seen;
        cluster.read(host, ReadKind::Plain, 0);
        assert_eq!(cluster.news[&host.connection].unvouched, unvouched);
    }
}

#[test]
fn a_writer_of_which_the_primary_has_no_report_still_hears_of_outside_writes() {
    let mut cluster = Cluster::new();
    let ([host], [stranger]) = (cluster.job(1), cluster.job(2));
    send(&mut cluster, stranger, 1, 1.0, None);
    let of_stranger = cluster.shard().applied();
    let push = Push { tag: None, author: Author(host.job.0), ..host.part(1, 0, Part::Free, 1.0) };
    cluster.deliver(host.connection, RequestBody::Push(push, PushAttempt::default()));
    assert_eq!(refusals(cluster.told(host)), []);
    assert_eq!(cluster.news[&host.connection].outside_writes.get(TABLE), Some(of_stranger));
}
