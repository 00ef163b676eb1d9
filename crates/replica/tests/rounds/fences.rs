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
