//! The time that a primary logs, the rows that it removes by it, and deletions that come late.

use std::ops::Range;
use std::time::Duration;

use embank_replica::ReplicaConfig;
use embank_rows::RowId;
use embank_shard::{Deletion, Loader, LogEntry, SaveConfig, ShardConfig, WriterState};
use embank_wire::control::DeletionId;
use embank_wire::{JobId, Part, Push, PushedRow, ReadKind, Refusal, Retention, Sequence, Staleness};

use crate::{Cluster, Host, SPEC, TABLE, gradients, member, row_in};

const SECOND: Duration = Duration::from_secs(1);

impl Cluster {
    pub fn update(&mut self, ids: Range<u64>, occurrences: u32) {
        let (host, mut rows) = (self.open(JobId(0), 0, 1), gradients(&SPEC));
        ids.for_each(|id| rows.add(PushedRow { id: RowId(id), updates: 1, occurrences }, &[1.0], 0));
        let rows = rows.finish();
        self.push(host, Push { writer: host.writer, sequence: Sequence(1), rows, ..Push::default() });
        assert_eq!(self.shard().writer(host.writer), WriterState::Open { applied: Sequence(1) });
    }

    pub fn set_retention(&mut self, ttl: Option<f64>, max_rows: Option<u64>) {
        self.change_catalog(|catalog| {
            catalog.tables[0].retention = Retention { min_count: None, ttl, max_rows }
        });
    }

    pub fn rows(&self) -> u64 {
        self.shard().table_stats(TABLE).unwrap().rows
    }

    /// A synchronous job's step in which no row is due. One with no `rate` is part of a drain.
    fn empty_step(&mut self, hosts: [Host; 2], step: u64, rate: Option<f32>) {
        for (sequence, part) in [(2 * step + 1, Part::First), (2 * step + 2, Part::Last)] {
            for host in hosts {
                let mut push = Push { rows: Default::default(), ..host.part(sequence, step, part, 0.0) };
                let tag = push.tag.as_mut().unwrap();
                (tag.rates, tag.steps_to_drain) = (rate.map(crate::rate).unwrap_or_default(), 62);
                self.push(host, push);
            }
        }
        assert_eq!(
            self.shard().writer(hosts[0].writer),
            WriterState::Open { applied: Sequence(2 * step + 2) }
        );
    }

    /// It has a `ttl` of 200 s, and one row from 190 s ago. The job may hold an update that it has made just now.
    fn with_held_update() -> (Self, [Host; 2]) {
        let fixed = Staleness { slack: Some(1.0), adaptive: false, ..Staleness::default() };
        let mut cluster = Self::with(SPEC, fixed, ReplicaConfig::default()).in_training();
        cluster.set_retention(Some(200.0), None);
        cluster.update(7..8, 1);
        let hosts = cluster.job(1);
        for step in 0..190 {
            cluster.empty_step(hosts, step, Some(1.0));
            cluster.wait(SECOND);
        }
        (cluster, hosts)
    }

    pub fn submit(&mut self, entry: LogEntry) -> Option<Result<(), Refusal>> {
        let now = self.now;
        self.replica().submit(now, 0, entry);
        self.settle();
        self.submitted.pop()
    }

    /// A new call to delete row 7.
    pub fn deletion(&self, id: u64) -> Deletion {
        let ticket = self.shard().deletion_ticket(DeletionId(id));
        Deletion { table: TABLE, ids: vec![RowId(7)], ticket, ..Default::default() }
    }

    fn delete(&mut self, deletion: &Deletion) -> Option<Result<(), Refusal>> {
        self.submit(LogEntry::Delete(deletion.clone()))
    }
}

#[test]
fn a_first_ttl_goes_by_the_ages_that_the_rows_have_even_after_a_failover() {
    let mut cluster = Cluster::new().in_training();
    cluster.update(0..100, 1);
    cluster.wait(50 * SECOND);
    cluster.fail_over();
    cluster.update(100..110, 1);
    cluster.set_retention(Some(40.0), None);
    cluster.wait(15 * SECOND);
    assert_eq!(cluster.rows(), 10);
}

#[test]
fn a_row_waits_for_an_update_that_may_be_held_and_is_still_only_about_an_eighth_late() {
    for start in 0..10 {
        let mut cluster = Cluster::new().in_training();
        cluster.set_retention(Some(320.0), None);
        cluster.update(100..101, 1);
        cluster.wait(start * 4 * SECOND);
        cluster.update(7..8, 1);
        cluster.wait(339 * SECOND);
        assert_eq!(cluster.row().1, -1.0);
        cluster.wait(23 * SECOND);
        assert_eq!(cluster.rows(), 0);
    }
}

#[test]
fn workers_have_time_to_hear_of_a_first_limit_and_to_send_what_they_hold() {
    let mut cluster = Cluster::new();
    cluster.update(0..10, 1);
    cluster.wait(5 * SECOND);
    cluster.update(100..200, 1);
    cluster.set_retention(None, Some(64));
    cluster.wait(3 * SECOND / 2);
    cluster.update(0..10, 50);
    cluster.wait(2 * SECOND);
    assert_eq!((cluster.rows(), cluster.row().1), (60, -2.0));
}

#[test]
fn a_primary_confirms_itself_by_its_backups_word_and_logs_nothing() {
    let mut cluster = Cluster::new();
    let (tip, now) = (cluster.replica().report().tip, cluster.now);
    cluster.replica().confirm(now, 0);
    cluster.settle();
    assert_eq!(cluster.submitted.pop(), Some(Ok(())));
    cluster.is_cut = true;
    cluster.replica().confirm(now, 0);
    cluster.wait(10 * SECOND);
    assert_eq!((cluster.submitted.pop(), cluster.replica().report().tip), (Some(Err(Refusal::Busy)), tip));
}

#[test]
fn a_first_limit_evicts_rows_that_are_long_unused_before_rarer_ones_that_are_in_use() {
    let mut cluster = Cluster::new().in_training();
    cluster.update(0..1000, 8);
    cluster.wait(20 * SECOND);
    cluster.update(1000..2000, 4);
    cluster.set_retention(None, Some(1200));
    cluster.wait(3 * SECOND);
    let kept = cluster.rows();
    cluster.update(1000..2000, 1);
    assert_eq!((kept, cluster.rows()), (1125, 1125));
}

#[test]
fn which_ids_are_admitted_depends_on_no_timing_and_no_failover_while_counts_are_forgotten() {
    let admitted = |pause: Duration, fails_over: bool| {
        let mut cluster = Cluster::new();
        cluster.change_catalog(|catalog| catalog.tables[0].retention.min_count = Some(2));
        let [host] = cluster.job(1);
        for step in 0..24 {
            let mut rows = gradients(&SPEC);
            let ids = (0..8000).map(|it| RowId(embank_rows::mix(step << 32 | it) % 2_000_000));
            for id in std::collections::BTreeSet::from_iter(ids) {
                rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &[1.0], 0);
            }
            let parts = [(1, Part::First, rows.finish()), (2, Part::Last, Default::default())];
            for (number, part, rows) in parts {
                cluster.push(host, Push { rows, ..host.part(2 * step + number, step, part, 0.0) });
            }
            for _ in 0..1000 {
                if cluster.shard().writer(host.writer)
                    != (WriterState::Open { applied: Sequence(2 * step + 2) })
                {
                    cluster.wait(SECOND / 1000);
                }
            }
            cluster.wait(pause);
            (fails_over && step % 5 == 0).then(|| cluster.fail_over());
        }
        cluster.wait(SECOND);
        let stats = cluster.shard().table_stats(TABLE).unwrap();
        assert!(stats.candidates <= 1 << 16 && stats.updates > 190_000);
        (stats.rows, stats.candidates)
    };
    let hurried = admitted(Duration::ZERO, false);
    assert_eq!([admitted(SECOND / 10, false), admitted(SECOND / 100, true)], [hurried; 2]);
}

#[test]
fn a_checkpoint_of_an_idle_shard_finds_its_time_up_to_date() {
    let mut cluster = Cluster::new().in_training();
    cluster.update(0..10, 1);
    cluster.wait(300 * SECOND);
    cluster.submit(LogEntry::Epoch);
    assert_eq!(cluster.shard().time_ms(TABLE), 300_000);
}

#[test]
fn no_kind_of_outage_ages_rows() {
    let outages: [fn(&mut Cluster); 3] = [
        |cluster| {
            cluster.is_cut = true;
            cluster.wait(60 * SECOND);
            cluster.is_cut = false;
        },
        |cluster| {
            cluster.form_epoch();
            cluster.wait(60 * SECOND);
            cluster.activate();
        },
        // Both processes are stopped.
        |cluster| cluster.now = cluster.now + 60 * SECOND,
    ];
    for (number, outage) in outages.into_iter().enumerate() {
        let mut cluster = Cluster::new().in_training();
        cluster.set_retention(Some(10.0), None);
        cluster.update(0..100, 1);
        cluster.wait(4 * SECOND);
        outage(&mut cluster);
        cluster.wait(4 * SECOND);
        assert_eq!(cluster.rows(), 100, "outage {number}");
        cluster.wait(6 * SECOND);
        assert_eq!(cluster.rows(), 0, "outage {number}");
    }
}

#[test]
fn short_lapses_of_the_lease_do_not_stop_rows_from_ageing() {
    for (cut_ms, between_ms) in [(250, 650), (500, 200)] {
        let mut cluster = Cluster::new().in_training();
        cluster.set_retention(Some(10.0), None);
        cluster.update(0..100, 1);
        let start = cluster.now;
        while cluster.rows() > 0 {
            assert!(cluster.now - start < 14 * SECOND, "cuts of {cut_ms} ms");
            cluster.is_cut = true;
            cluster.wait(Duration::from_millis(cut_ms));
            cluster.is_cut = false;
            cluster.wait(Duration::from_millis(between_ms));
        }
        assert!(cluster.now - start >= 10 * SECOND, "cuts of {cut_ms} ms");
    }
}

#[test]
fn cuts_that_outlast_the_failure_timeout_do_not_age_rows_however_often_they_come() {
    let mut cluster = Cluster::new().in_training();
    cluster.set_retention(Some(10.0), None);
    cluster.update(0..100, 1);
    for _ in 0..20 {
        cluster.is_cut = true;
        cluster.wait(cluster.map.settings.failure_timeout + SECOND / 10);
        cluster.is_cut = false;
        cluster.wait(SECOND / 4);
    }
    assert_eq!(cluster.rows(), 100);
}

#[test]
fn an_outage_that_is_shorter_than_the_failure_timeout_does_not_age_rows() {
    let outages: [fn(&mut Cluster); 2] = [
        |cluster| {
            cluster.stalled_disk = Some(Vec::new());
            cluster.wait(30 * SECOND);
            for (at, command) in cluster.stalled_disk.take().unwrap() {
                cluster.run_on_disk(at, command);
            }
        },
        // A server that has no backup, and so no lease to lose, is stopped.
        |cluster| {
            cluster.map.shards[0].form(member(cluster.primary), None);
            cluster.obey();
            cluster.activate();
            cluster.now = cluster.now + 30 * SECOND;
        },
    ];
    for (number, outage) in outages.into_iter().enumerate() {
        let mut cluster = Cluster::new().in_training();
        cluster.map.settings.failure_timeout = 60 * SECOND;
        cluster.set_retention(Some(20.0), None);
        cluster.update(0..100, 1);
        cluster.wait(8 * SECOND);
        outage(&mut cluster);
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.rows(), 100, "outage {number}");
        cluster.wait(16 * SECOND);
        assert_eq!(cluster.rows(), 0, "outage {number}");
    }
}

#[test]
fn stops_of_a_server_without_a_backup_do_not_age_rows_once_they_outlast_the_failure_timeout() {
    for stop_ms in [1050, 1950] {
        let mut cluster = Cluster::new().in_training();
        cluster.map.shards[0].form(member(cluster.primary), None);
        cluster.obey();
        cluster.activate();
        cluster.set_retention(Some(10.0), None);
        cluster.update(0..100, 1);
        for _ in 0..20 {
            cluster.now = cluster.now + Duration::from_millis(stop_ms);
            cluster.wait(SECOND / 5);
        }
        assert_eq!(cluster.rows(), 100, "stops of {stop_ms} ms");
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.rows(), 0, "stops of {stop_ms} ms");
    }
}

/// Each commit takes longer than two failure timeouts, and yet every update is acknowledged.
#[test]
fn a_short_failure_timeout_does_not_keep_rows_from_ageing_on_a_slow_disk() {
    let mut cluster = Cluster::new().in_training();
    cluster.map.settings.failure_timeout = SECOND / 10;
    cluster.obey();
    cluster.set_retention(Some(10.0), None);
    cluster.update(100..200, 1);
    let [host, _] = cluster.job(1);
    for sequence in 1..=56 {
        cluster.stalled_disk = Some(Vec::new());
        cluster.push(host, Push { tag: None, ..host.part(sequence, 0, Part::Last, 1.0) });
        cluster.wait(SECOND / 4);
        for (at, command) in cluster.stalled_disk.take().unwrap() {
            cluster.run_on_disk(at, command);
        }
        cluster.settle();
    }
    assert_eq!((cluster.rows(), cluster.row().1), (1, -56.0));
}

#[test]
fn the_time_in_which_a_disk_saves_nothing_does_not_age_rows() {
    let mut cluster = Cluster::new().in_training();
    cluster.set_retention(Some(10.0), None);
    cluster.update(0..100, 1);
    cluster.stalled_disk = Some(Vec::new());
    cluster.wait(60 * SECOND);
    assert!(cluster.replica().is_serving(), "it keeps its lease");
    for (at, command) in cluster.stalled_disk.take().unwrap() {
        cluster.run_on_disk(at, command);
    }
    cluster.wait(6 * SECOND);
    assert_eq!(cluster.rows(), 100);
}

#[test]
fn a_late_copy_of_a_deletion_removes_nothing_even_at_another_primary() {
    let mut cluster = Cluster::new();
    let of_nothing = cluster.deletion(1);
    assert_eq!(cluster.delete(&of_nothing), Some(Ok(())));
    cluster.update(7..8, 1);
    let deletion = cluster.deletion(2);
    assert_eq!((cluster.delete(&deletion), cluster.rows()), (Some(Ok(())), 0));
    for updates in 1..=2 {
        cluster.update(7..8, 1);
        cluster.wait(200 * SECOND);
        assert_eq!([&of_nothing, &deletion].map(|it| cluster.delete(it)), [Some(Ok(())), Some(Ok(()))]);
        assert_eq!(cluster.row().1, -updates as f32);
        cluster.fail_over();
    }
}

#[test]
fn a_restart_or_a_copy_remembers_deletions() {
    let mut cluster = Cluster::new();
    let deletion = cluster.deletion(1);
    cluster.delete(&deletion);
    let shard = cluster.shard();
    let header = shard.next_block(&mut shard.scan(), 1024).unwrap();
    let loader = Loader::new(ShardConfig::new(Default::default(), 1, 0), SaveConfig::default(), header);
    assert!(loader.unwrap().finish(shard.applied()).unwrap().0.has_settled(&deletion));
}

#[test]
fn a_copy_that_comes_while_its_deletion_is_in_the_log_is_not_logged_too() {
    let mut cluster = Cluster::new();
    let deletion = cluster.deletion(1);
    cluster.is_cut = true;
    assert_eq!([0, 1].map(|_| cluster.delete(&deletion)), [None, None]);
    let tip = cluster.replica().report().tip;
    cluster.is_cut = false;
    cluster.wait(SECOND);
    assert_eq!((cluster.replica().report().tip, cluster.submitted.len()), (tip, 2));
}

#[test]
fn a_deletion_that_its_caller_gave_up_on_is_not_applied_after_the_next() {
    let mut cluster = Cluster::new();
    let first = cluster.deletion(1);
    cluster.delete(&Deletion { abandoned: vec![first.ticket.id], ..cluster.deletion(2) });
    cluster.update(7..8, 1);
    cluster.delete(&first);
    assert_eq!(cluster.rows(), 1);
}

#[test]
fn a_deletion_that_may_have_been_forgotten_is_refused() {
    let mut cluster = Cluster::new();
    let first = cluster.deletion(0);
    cluster.delete(&first);
    for call in 1..=20 {
        let abandoned = (0..256).map(|id| DeletionId(1000 * call + id)).collect();
        assert_eq!(cluster.delete(&Deletion { abandoned, ..cluster.deletion(call) }), Some(Ok(())));
    }
    cluster.update(7..8, 1);
    assert!(matches!(cluster.delete(&first), Some(Err(Refusal::Invalid(_)))));

    let before_restore = cluster.deletion(99);
    cluster.change_catalog(|catalog| catalog.history = catalog.history.next());
    assert_eq!((cluster.delete(&before_restore), cluster.rows()), (Some(Err(Refusal::HistoryChanged)), 1));
}

/// Sends so many pushes of 20,000 new rows at once, and returns the most rows that the table has until all are applied.
fn flood(cluster: &mut Cluster, pushes: u64) -> u64 {
    let (host, first) = (cluster.open(JobId(0), 0, 1), cluster.updates());
    cluster.stalled_disk = Some(Vec::new());
    for push in 0..pushes {
        let mut rows = gradients(&SPEC);
        let ids = (0..20_000).map(|it| RowId(first + push * 20_000 + it));
        ids.for_each(|id| rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &[1.0], 0));
        let rows = rows.finish();
        cluster
            .push(host, Push { writer: host.writer, sequence: Sequence(push + 1), rows, ..Push::default() });
    }
    for (at, command) in cluster.stalled_disk.take().unwrap() {
        cluster.run_on_disk(at, command);
    }
    let (mut most, end) = (0, cluster.now + 10 * SECOND);
    while cluster.updates() < first + pushes * 20_000 {
        assert!(cluster.now < end, "the pushes are stuck");
        cluster.wait(Duration::from_millis(1));
        most = most.max(cluster.rows());
    }
    most
}

#[test]
fn pushes_wait_for_the_eviction_of_a_table_that_is_far_over_its_limit() {
    let mut cluster = Cluster::new();
    cluster.set_retention(None, Some(10_000));
    cluster.update(0..1, 1);
    cluster.wait(3 * SECOND);
    let most = flood(&mut cluster, 10);
    assert!(most < 100_000, "{most}");
}

#[test]
fn a_lowered_limit_does_not_stop_pushes_until_the_table_fits() {
    let mut cluster = Cluster::new();
    cluster.set_retention(None, Some(1_000_000));
    cluster.update(0..100_000, 1);
    cluster.wait(3 * SECOND);
    cluster.set_retention(None, Some(1000));
    (0..2).for_each(|_| cluster.update(0..10, 1));
    assert_eq!(cluster.rows(), 100_000);
}

#[test]
fn a_first_eviction_waits_for_a_host_with_fixed_leases_that_is_held_up_in_a_round() {
    let (mut cluster, [early, late]) = Cluster::with_held_update();
    cluster.update(100..200, 1);
    let parts = |host: Host| {
        [(381, Part::First), (382, Part::Last)]
            .map(|(sequence, part)| Push { rows: Default::default(), ..host.part(sequence, 190, part, 0.0) })
    };
    parts(early).into_iter().for_each(|part| _ = cluster.push(early, part));
    cluster.set_retention(None, Some(64));
    cluster.wait(5 * SECOND);
    parts(late).into_iter().for_each(|part| _ = cluster.push(late, part));
    cluster.wait(SECOND);
    assert_eq!(cluster.rows(), 101);
    cluster.update(7..8, 50);
    cluster.wait(2 * SECOND);
    assert_eq!((cluster.rows(), cluster.row().1), (60, -2.0));
}

#[test]
fn fixed_leases_are_shortened_once_a_limit_is_exceeded_and_hosts_have_time_to_send_what_they_hold() {
    let (mut cluster, _) = Cluster::with_held_update();
    let are_leases_short = |cluster: &Cluster| cluster.shard().round_history(TABLE).unwrap().has_short_leases;
    cluster.set_retention(None, Some(64));
    cluster.wait(10 * SECOND);
    assert!(!are_leases_short(&cluster));
    cluster.update(100..200, 1);
    cluster.wait(3 * SECOND / 2);
    assert_eq!((are_leases_short(&cluster), cluster.rows()), (true, 101));
    cluster.update(7..8, 50);
    cluster.wait(2 * SECOND);
    assert_eq!((cluster.rows(), cluster.row().1), (60, -2.0));
    cluster.set_retention(None, None);
    cluster.wait(SECOND);
    assert!(are_leases_short(&cluster), "lifting it changes no lease either");
}

/// The call that lifts a limit returns once the primary has heard of it, before its server has saved the new catalog.
#[test]
fn no_row_that_is_read_after_a_limit_was_lifted_is_evicted_later() {
    let mut cluster = Cluster::new();
    cluster.update(7..8, 1);
    cluster.wait(20 * SECOND);
    cluster.update(100..200, 1);
    let reader = cluster.open(JobId(0), 0, 1);
    cluster.set_retention(None, Some(64));
    cluster.stalled_disk = Some(Vec::new());
    while cluster.replica().stats().retention.rows_evicted == 0 {
        cluster.let_disks_catch_up();
    }
    cluster.map.retention_change.catalog = cluster.map.catalog.revision + 1;
    cluster.obey();
    let mut replies = cluster.read(reader, ReadKind::Plain, 0);
    (0..3).for_each(|_| cluster.let_disks_catch_up());
    replies.extend(cluster.told(reader));
    assert_eq!(row_in(&replies), row_in(&cluster.read(reader, ReadKind::Plain, 0)));
}

#[test]
fn a_pause_in_training_ages_rows_by_a_sixteenth_of_their_ttl_whatever_fails_in_it() {
    let mut cluster = Cluster::new();
    let train = |cluster: &mut Cluster, seconds| {
        for _ in 0..seconds / 10 {
            cluster.wait(10 * SECOND);
            cluster.update(100..101, 1);
        }
    };
    cluster.set_retention(Some(160.0), None);
    cluster.update(0..100, 1);
    train(&mut cluster, 100);
    for _ in 0..2 {
        cluster.wait(500 * SECOND);
        cluster.fail_over();
    }
    train(&mut cluster, 50);
    assert_eq!(cluster.rows(), 101);
    train(&mut cluster, 50);
    assert_eq!(cluster.rows(), 1);
}

#[test]
fn one_tables_sweep_follows_anothers_without_a_rest() {
    let (mut cluster, tables) = (Cluster::new(), (2..202).map(embank_rows::TableId));
    cluster.change_catalog(|it| {
        it.tables.extend(tables.clone().map(|id| crate::table(id, SPEC, Staleness::default())))
    });
    for table in tables.clone() {
        let host = cluster.open(JobId(0), 0, 1);
        let mut rows = crate::builder(table, crate::Shape::of(crate::Format::F32, &SPEC), Default::default());
        (0..50).for_each(|id| rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 1 }, &[1.0], 0));
        cluster.push(
            host,
            Push { writer: host.writer, sequence: Sequence(1), rows: rows.finish(), ..Push::default() },
        );
    }
    let count_large = |cluster: &Cluster| {
        tables.clone().filter(|&it| cluster.shard().table_stats(it).unwrap().rows > 40).count()
    };
    assert_eq!(count_large(&cluster), 200);
    cluster.change_catalog(|it| it.tables.iter_mut().for_each(|it| it.retention.max_rows = Some(20)));
    cluster.wait(6 * SECOND);
    assert_eq!(count_large(&cluster), 0);
}
