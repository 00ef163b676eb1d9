//! Open bugs of the README's known issues. Each test asserts the right behaviour, and so panics.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use embank_placement::{Change, FollowerStatus};
use embank_rows::{Init, Optimizer, ShardId, TableSpec};
use embank_wire::{Retention, Staleness, frame};

use crate::Cluster;

#[test]
#[should_panic(expected = "known issue: With thousands of shards one crash freezes the coordinator")]
fn a_failover_of_the_most_shards_is_decided_before_callers_give_up() {
    let mut cluster = Cluster::new(4096, 3, 1);
    let (decided, is_decided) = mpsc::channel();
    cluster.servers.remove(&0);
    std::thread::spawn(move || {
        while cluster.copies_on(0) > 0 {
            cluster.run(1);
            let _ = decided.send(());
        }
    });
    let outcome =
        std::iter::repeat_with(|| is_decided.recv_timeout(Duration::from_secs(3))).find_map(Result::err);
    assert!(
        outcome == Some(mpsc::RecvTimeoutError::Disconnected),
        "known issue: With thousands of shards one crash freezes the coordinator"
    );
}

#[test]
#[should_panic(expected = "known issue: A primary whose TCP port alone is blocked is never replaced")]
fn a_primary_that_fails_one_backup_after_another_is_replaced() {
    let mut cluster = Cluster::new(1, 3, 1);
    let (blocked, timeout) = (cluster.map().primary(ShardId(0)), cluster.map().settings.failure_timeout);
    let first_backup = cluster.map().shards[0].active.unwrap().backup.unwrap().server.0;
    let its_copy = cluster.report(first_backup).replicas;
    let (began, mut paired) = (cluster.now, (cluster.map().shards[0].epoch(), cluster.now));
    while cluster.map().primary(ShardId(0)) == blocked {
        assert!(
            cluster.now < began + timeout * 160,
            "known issue: A primary whose TCP port alone is blocked is never replaced"
        );
        cluster.now = cluster.now + timeout / 10;
        // Its backups answer pings, so it complains of each only after 30 failure timeouts.
        let is_overdue = cluster.now > paired.1 + timeout * 30;
        let status = if is_overdue { FollowerStatus::Stalled } else { FollowerStatus::Behind };
        for server in 0..3 {
            let mut report = cluster.report(server);
            // No entry reaches anybody, so the first backup keeps the copy that it had, and the spare gets none.
            match report.replicas.first_mut().and_then(|replica| replica.backup.as_mut()) {
                Some(backup) => *backup = status,
                None if server == first_backup => report.replicas.clone_from(&its_copy),
                None => report.replicas.clear(),
            }
            cluster.coordinator.handle_report(cluster.now, report);
        }
        if let Some(next) = cluster.coordinator.decide(cluster.now) {
            if next.shards[0].epoch() != paired.0 {
                paired = (next.shards[0].epoch(), cluster.now);
            }
            cluster.coordinator.handle_stored(cluster.now, Arc::new(next));
        }
    }
}

#[test]
#[should_panic(expected = "known issue: Workers' tables can fill the cluster map")]
fn tables_are_refused_while_the_map_still_has_room_for_a_failover() {
    /// What a coordinator stores at most. A map that has reached it cannot name a new pair.
    const MAX_STORED_BYTES: usize = 1 << 20;

    let mut cluster = Cluster::new(4096, 120, 1);
    let optimizer = Optimizer::Adam {
        lr: 0.1,
        beta1: 0.9,
        beta2: 0.99,
        eps: 0.1,
        weight_decay: 0.1,
        corrects_eps: false,
        decays_first: false,
    };
    let spec = TableSpec { dim: 1, optimizer, init: Init::Normal { mean: 0.1, std: 0.1, seed: u64::MAX } };
    let staleness = Some(Staleness { slack: Some(0.5), read_bound: 1000, write_bound: 1000, adaptive: true });
    let retention = Some(Retention { ttl: Some(1e9), max_rows: Some(1 << 63), ..Retention::default() });
    let open = |number| Change::OpenTable { name: format!("{number:x>128}"), spec, staleness, retention };
    let opened = (0..).take_while(|&number| cluster.change(open(number)).is_ok()).count();
    assert!(opened > 1000);
    let mut stored = Vec::new();
    frame::serialize(cluster.map(), &mut stored);
    assert!(stored.len() < MAX_STORED_BYTES, "known issue: Workers' tables can fill the cluster map");
}
