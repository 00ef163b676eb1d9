//! A fence and the parts that were staged before it.

use embank_shard::LogEntry;
use embank_wire::LogIndex;

use super::*;

/// The part of a host that has heard of the log up to `heard`, and only sends what it still holds.
fn held(host: Host, sequence: u64, part: Part, heard: LogIndex) -> Push {
    let mut push = host.part(sequence, 0, part, 1.0);
    push.tag.as_mut().unwrap().rates.clear();
    push.tables[0].rows.heard = heard;
    push
}

fn without_rows(push: Push) -> Push {
    Push { tables: Vec::new(), ..push }
}

fn fence(cluster: &mut Cluster) -> LogIndex {
    let now = cluster.now;
    cluster.replica().submit(now, 0, LogEntry::Fence(TABLE));
    cluster.settle();
    assert_eq!(cluster.submitted.pop(), Some(Ok(())));
    cluster.shard().applied()
}

#[test]
fn a_survivors_part_that_was_staged_before_a_fence_does_not_land_after_it() {
    let mut cluster = Cluster::new();
    let ([early, late], heard) = (cluster.job(1), cluster.shard().applied());
    let parts = |host| [held(host, 1, Part::First, heard), held(host, 2, Part::Last, heard)];
    parts(early).into_iter().for_each(|part| drop(cluster.push(early, part)));
    assert_eq!(cluster.replica().is_held(TABLE, None), Some(false), "so a load does not wait");
    fence(&mut cluster);

    let give_up_table = |cluster: &mut Cluster, host| {
        let refused = refusals(cluster.push(host, held(host, 1, Part::First, heard)));
        assert!(matches!(refused[..], [.., Refusal::Fenced { .. }]), "{refused:?}");
        parts(host).into_iter().flat_map(|part| cluster.push(host, without_rows(part))).last()
    };
    give_up_table(&mut cluster, late);
    assert_eq!(cluster.row(), (0, 0.0));

    // Both are asked for their parts again, and the round closes without that table.
    assert_eq!(refusals(cluster.told(early)), [Refusal::Busy, Refusal::Busy]);
    parts(late).into_iter().for_each(|part| drop(cluster.push(late, without_rows(part))));
    assert_eq!(give_up_table(&mut cluster, early), Some(early.acknowledged(2)));
    assert_eq!(cluster.row(), (0, 0.0));
}

#[test]
fn a_free_running_part_that_waits_for_its_timer_passes_a_fence_only_if_its_host_has_heard_of_it() {
    let mut cluster = Cluster::new();
    let ([host, _], heard) = (cluster.job(1), cluster.shard().applied());
    cluster.push(host, held(host, 1, Part::Free, heard));
    let fenced_at = fence(&mut cluster);
    cluster.wait(Duration::from_secs(2));
    assert_eq!(cluster.row(), (0, 0.0));

    assert_eq!(refusals(cluster.told(host)), [Refusal::Busy]);
    cluster.push(host, held(host, 1, Part::Free, fenced_at));
    cluster.wait(Duration::from_secs(2));
    assert_eq!((cluster.told(host).pop(), cluster.row()), (Some(host.acknowledged(1)), (1, -1.0)));
}

fn shut_out(cluster: &mut Cluster) -> LogIndex {
    let (before, now) = (fence(cluster), cluster.now);
    cluster.replica().submit(now, 0, LogEntry::ShutOut(TABLE));
    cluster.settle();
    assert_eq!(cluster.submitted.pop(), Some(Ok(())));
    before
}

#[test]
fn a_staged_part_of_an_earlier_trainer_is_shut_out_though_it_has_heard_of_the_fence() {
    let mut cluster = Cluster::new();
    let ([host, _], began) = (cluster.job(1), cluster.shard().applied());
    let part = |heard, since| {
        let mut push = held(host, 1, Part::Free, heard);
        push.tables[0].rows.trains_since = since;
        push
    };
    cluster.push(host, part(LogIndex(0), began));
    let before = shut_out(&mut cluster);
    cluster.wait(Duration::from_secs(2));
    assert_eq!((refusals(cluster.told(host)), cluster.row()), (vec![Refusal::Busy], (0, 0.0)));

    let refused = refusals(cluster.push(host, part(before, began)));
    assert_eq!(refused, [Refusal::ShutOut { table: TABLE, before }]);
    cluster.push(host, part(before, before));
    cluster.wait(Duration::from_secs(2));
    assert_eq!(cluster.row(), (1, -1.0));
}

#[test]
fn a_load_does_not_wait_for_a_job_whose_first_round_may_be_waiting_for_the_loader() {
    let mut cluster = Cluster::new();
    let [early, late] = cluster.job(1);
    let step = |cluster: &mut Cluster, host: Host, step| {
        for (sequence, part) in [(2 * step + 1, Part::First), (2 * step + 2, Part::Last)] {
            let mut push = host.part(sequence, step, part, 1.0);
            push.tag.as_mut().unwrap().steps_to_drain = 5;
            cluster.push(host, push);
        }
        cluster.replica().holds_up_load(TABLE, None)
    };
    assert_eq!(step(&mut cluster, early, 0), Some(false));
    assert_eq!(step(&mut cluster, late, 0), Some(true));
    assert_eq!(step(&mut cluster, early, 1), Some(true));
}

/// Both parts of a host that came to the table at `arrival`, and has been told its job's `date` or not.
fn arriving(
    cluster: &mut Cluster,
    host: Host,
    arrival: Option<LogIndex>,
    date: Option<LogIndex>,
) -> Vec<Refusal> {
    let mut replies = Vec::new();
    for (sequence, part) in [(1, Part::First), (2, Part::Last)] {
        let mut push = host.part(sequence, 0, part, 1.0);
        let tag = push.tag.as_mut().unwrap();
        (tag.arrivals, tag.has_met) = (Vec::from_iter(arrival.map(|at| (TABLE, at))), date.is_some());
        push.tables[0].rows.trains_since = date.unwrap_or_default();
        replies.extend(cluster.push(host, push));
    }
    let refusal = |reply| if let ReplyBody::Refused { refusal, .. } = reply { Some(refusal) } else { None };
    replies.into_iter().filter_map(refusal).collect()
}

#[test]
fn a_round_is_logged_only_once_every_host_has_heard_when_the_last_one_came() {
    let mut cluster = Cluster::new();
    let ([early, late], first) = (cluster.job(1), cluster.shard().applied());
    assert_eq!(arriving(&mut cluster, early, Some(first), None), []);
    let last = shut_out(&mut cluster);
    let met = vec![Refusal::Met(vec![(TABLE, last)]); 2];
    assert_eq!(arriving(&mut cluster, late, Some(last), None), met);
    assert_eq!(refusals(cluster.told(early)), met);

    // The early one has missed that.
    assert_eq!(arriving(&mut cluster, late, Some(last), Some(last)), []);
    assert_eq!(arriving(&mut cluster, early, Some(first), None), met);
    assert_eq!((refusals(cluster.told(late)), cluster.row()), (met, (0, 0.0)));

    assert_eq!(arriving(&mut cluster, early, Some(first), Some(last)), []);
    assert_eq!(arriving(&mut cluster, late, Some(last), Some(last)), []);
    assert_eq!(cluster.row(), (1, -4.0));
}

#[test]
fn a_table_gets_no_date_if_a_host_does_not_say_when_it_came() {
    let mut cluster = Cluster::new();
    let ([early, late], first) = (cluster.job(1), cluster.shard().applied());
    arriving(&mut cluster, early, Some(first), None);
    assert_eq!(arriving(&mut cluster, late, None, None), vec![Refusal::Met(Vec::new()); 2]);
}
