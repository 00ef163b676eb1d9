//! Expiry and the hosts that it waits for: a timely update finds its row, or its host can tell that it was overtaken.

use std::collections::BTreeSet;

use embank_wire::{LogIndex, Progress};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
/// So a silent host is waited for during 25 s, and no cutoff is younger than 12.5 s.
const TTL: f64 = 200.0;

/// A host that has made an update of row 7, and has not sent it.
struct Holder {
    host: Host,
    date: LogIndex,
}

impl Holder {
    /// It makes the update when the row is so many seconds old.
    fn at_age(seconds: u32) -> (Cluster, Self) {
        let mut cluster = Cluster::new().in_training();
        cluster.set_retention(Some(TTL), None);
        cluster.update(7..8, 1);
        cluster.wait(seconds * SECOND);
        let holder = Self { host: cluster.open(JobId(1), 0, 2), date: cluster.shard().applied() };
        holder.report(&mut cluster, holder.date, 1);
        (cluster, holder)
    }

    fn report(&self, cluster: &mut Cluster, watermark: LogIndex, calls: u64) -> Vec<ReplyBody> {
        let trained = [TABLE].into_iter().collect();
        self.send(
            cluster,
            Progress {
                serial: cluster.now.0,
                trained,
                watermark,
                calls,
                name: Some("trainer".into()),
                ..Progress::default()
            },
        )
    }

    fn send(&self, cluster: &mut Cluster, progress: Progress) -> Vec<ReplyBody> {
        let read = Read { progress, ..self.host.read(ReadKind::Plain, 0, Format::F32, []) };
        cluster.deliver(self.host.connection, RequestBody::Read(read));
        cluster.told(self.host)
    }

    /// Makes no call for so many `seconds`, but goes on reporting.
    fn pause(&self, cluster: &mut Cluster, seconds: u32) {
        for _ in 0..seconds / 5 {
            cluster.wait(5 * SECOND);
            self.report(cluster, self.date, 1);
        }
    }

    /// Pushes the update under a new writer, and returns whether the acknowledgement says that it was overtaken.
    fn deliver(&self, cluster: &mut Cluster, meanwhile: impl FnOnce(&mut Cluster)) -> bool {
        let host = cluster.open(JobId(0), 0, 1);
        meanwhile(cluster);
        let push = Push { tag: None, ..host.part(1, 0, Part::Last, 1.0) };
        cluster.deliver(host.connection, RequestBody::Push(push, PushAttempt::default()));
        for (at, command) in cluster.stalled_disk.take().into_iter().flatten() {
            cluster.run_on_disk(at, command);
        }
        cluster.wait(SECOND);
        assert_eq!(cluster.told(host), [host.acknowledged(1)]);
        cluster.news[&host.connection].cutoffs.get(TABLE) > self.date
    }
}

#[test]
fn a_pause_shorter_than_the_ttl_takes_no_row_whatever_fails_in_it_and_a_hung_host_is_given_up() {
    let faults: [fn(&mut Cluster, Host); 3] =
        [|_, _| {}, |cluster, _| cluster.fail_over(), |cluster, host| cluster.disconnect(host.connection)];
    for (number, fault) in faults.into_iter().enumerate() {
        let (mut cluster, holder) = Holder::at_age(190);
        holder.pause(&mut cluster, 100);
        fault(&mut cluster, holder.host);
        cluster.wait(15 * SECOND);
        holder.pause(&mut cluster, 75);
        assert_eq!(cluster.rows(), 1, "fault {number}");
        // A new primary has seen only the last 90 s of the pause.
        holder.pause(&mut cluster, if number == 1 { 150 } else { 30 });
        assert_eq!(cluster.rows(), 0, "fault {number}");
        assert!(holder.deliver(&mut cluster, |_| {}));
    }
}

#[test]
fn a_slow_job_may_hold_an_update_for_longer_than_the_ttl_and_the_status_names_it() {
    let (mut cluster, holder) = Holder::at_age(190);
    for calls in 0..100 {
        cluster.wait(5 * SECOND);
        holder.report(&mut cluster, holder.date, calls);
    }
    let lag = cluster.replica().expiry_lag().unwrap();
    assert_eq!((&lag.table[..], &lag.host[..]), ("table-1", "trainer"));
    assert!((470_000..510_000).contains(&lag.lag_ms), "{lag:?}");
    assert!((485..515).contains(&cluster.replica().undelivered_time(TABLE).as_secs()));
    assert_eq!(cluster.news[&holder.host.connection].ttls_ms.get(TABLE), 200_000);
    assert_eq!((holder.deliver(&mut cluster, |_| {}), cluster.row().1), (false, -2.0));
}

#[test]
fn a_row_whose_update_waits_in_a_round_for_another_host_does_not_expire() {
    let (mut cluster, holder) = Holder::at_age(190);
    let step = |cluster: &mut Cluster, host: Host| {
        for (sequence, part) in [(1, Part::First), (2, Part::Last)] {
            assert_eq!(refusals(cluster.push(host, host.part(sequence, 0, part, 1.0))), []);
        }
    };
    step(&mut cluster, holder.host);
    holder.pause(&mut cluster, 50);
    let late = cluster.open(JobId(1), 1, 2);
    step(&mut cluster, late);
    assert_eq!(cluster.row(), (2, -5.0));
}

#[test]
fn an_eviction_waits_for_no_host_and_tells_each_whether_or_not_it_seems_paused() {
    for (is_paused, later_rows) in [(true, 400), (true, 20), (false, 400)] {
        let mut cluster = Cluster::new().in_training();
        cluster.set_retention(None, Some(100));
        cluster.update(1000..1090, 1);
        let holder = Holder { host: cluster.open(JobId(0), 0, 1), date: cluster.shard().applied() };
        holder.report(&mut cluster, holder.date, 1);
        cluster.wait(5 * SECOND);
        holder.report(&mut cluster, holder.date, if is_paused { 1 } else { 2 });
        cluster.update(2000..2000 + later_rows, 1);
        cluster.wait(SECOND);
        assert!(cluster.rows() <= 100);
        cluster.fail_over();
        cluster.wait(15 * SECOND);
        holder.report(&mut cluster, holder.date, 3);
        let is_told = cluster.news[&holder.host.connection].evictions.get(TABLE) > Some(holder.date);
        assert!(is_told, "{is_paused}, {later_rows}");
    }
}

#[test]
fn a_host_without_a_writer_hears_of_an_eviction_until_it_has_seen_the_log_up_to_there() {
    let mut cluster = Cluster::new().in_training();
    cluster.set_retention(None, Some(100));
    cluster.update(1000..1090, 1);
    cluster.wait(5 * SECOND);
    let host = cluster.open(JobId(0), 0, 1);
    let told_after = |cluster: &mut Cluster, seen| {
        let read = Read { writer: None, ..host.read(ReadKind::Plain, 0, Format::F32, []) };
        cluster.seen = seen;
        cluster.deliver(host.connection, RequestBody::Read(read));
        cluster.news[&host.connection].evictions.get(TABLE)
    };
    cluster.update(2000..2020, 1);
    let before = cluster.shard().landmark();
    assert_eq!(cluster.rows(), 110);
    cluster.wait(SECOND);
    assert!(cluster.rows() <= 100);
    assert!(told_after(&mut cluster, before) > Some(before.position));
    let after = cluster.shard().landmark();
    assert_eq!(told_after(&mut cluster, after), None);
}

#[test]
fn an_eviction_is_announced_though_the_paused_host_is_unheard_of_or_forgotten() {
    for way in ["heartbeat", "failover", "failover and heartbeat", "closed"] {
        let mut cluster = Cluster::new().in_training();
        cluster.set_retention(None, Some(100));
        cluster.update(1000..1090, 1);
        let holder = Holder { host: cluster.open(JobId(0), 0, 1), date: cluster.shard().applied() };
        holder.report(&mut cluster, holder.date, 1);
        cluster.wait(if way == "closed" { 200 } else { 5 } * SECOND);
        let before = cluster.shard().applied();
        if way.starts_with("failover") {
            cluster.fail_over();
        }
        if way.ends_with("heartbeat") {
            holder.report(&mut cluster, before, 1);
        }
        cluster.update(2000..2020, 1);
        cluster.wait(SECOND);
        assert!(cluster.rows() <= 100);
        assert!(cluster.shard().eviction_cutoffs().get(TABLE) > Some(before), "{way}");
    }
}

#[test]
fn a_new_ttl_takes_no_row_whose_update_a_host_holds() {
    let mut cluster = Cluster::new().in_training();
    cluster.update(100..200, 1);
    cluster.wait(20 * SECOND);
    cluster.update(7..8, 1);
    let holder = Holder { host: cluster.open(JobId(0), 0, 1), date: cluster.shard().applied() };
    for calls in 0..20 {
        (calls == 10).then(|| cluster.set_retention(Some(4.0), None));
        holder.report(&mut cluster, holder.date, calls);
        cluster.wait(SECOND);
    }
    assert_eq!((holder.deliver(&mut cluster, |_| {}), cluster.rows(), cluster.row().1), (false, 1, -2.0));
}

#[test]
fn a_silent_host_is_waited_for_only_so_long_and_is_then_told_by_any_primary() {
    for (silent_s, fails_over) in [(24, false), (60, false), (60, true), (400, true)] {
        let (mut cluster, holder) = Holder::at_age(190);
        holder.pause(&mut cluster, 50);
        cluster.wait(silent_s * SECOND);
        fails_over.then(|| cluster.fail_over());
        let is_given_up = silent_s > 25;
        let told = holder.report(&mut cluster, holder.date, 1);
        assert_eq!(matches!(told[..], [.., ReplyBody::Closed { .. }]), is_given_up, "{silent_s} s");
        assert_eq!(holder.deliver(&mut cluster, |_| {}), is_given_up);
        assert_eq!(cluster.row().1, if is_given_up { -1.0 } else { -2.0 });
    }
}

#[test]
fn failovers_do_not_make_expiry_wait_for_a_dead_host_for_ever() {
    let (mut cluster, _) = Holder::at_age(190);
    for _ in 0..6 {
        cluster.wait(20 * SECOND);
        cluster.fail_over();
    }
    assert_eq!(
        (cluster.rows(), Vec::from_iter(cluster.shard().writers())),
        (0, vec![cluster.trainer.unwrap().writer])
    );
}

#[test]
fn no_failover_restarts_the_wait_for_a_silent_host_however_soon_it_follows_the_last() {
    let (mut cluster, _) = Holder::at_age(215);
    for _ in 0..14 {
        assert!(cluster.rows() == 1 || cluster.now > Time::default() + 240 * SECOND, "it has its time");
        cluster.wait(3 * SECOND);
        cluster.fail_over();
    }
    assert_eq!(cluster.rows(), 0);
}

#[test]
fn a_host_that_a_new_primary_heard_late_has_its_whole_time_under_the_next() {
    let (mut cluster, holder) = Holder::at_age(190);
    holder.pause(&mut cluster, 50);
    cluster.fail_over();
    cluster.wait(20 * SECOND);
    holder.report(&mut cluster, holder.date, 1);
    cluster.fail_over();
    cluster.wait(24 * SECOND);
    assert_eq!(cluster.rows(), 1);
}

#[test]
fn no_failover_restarts_the_wait_for_a_hung_host() {
    let (mut cluster, holder) = Holder::at_age(190);
    for tens in 1..=23 {
        cluster.wait(10 * SECOND);
        cluster.fail_over();
        let (trained, watermark) = ([TABLE].into_iter().collect(), holder.date);
        let progress = Progress { serial: 2, trained, watermark, calls: 1, ..Progress::default() };
        holder.send(&mut cluster, Progress { still_since: holder.date, ..progress });
        assert!(cluster.rows() == 1 || tens >= 20, "after {tens}0 s");
    }
    assert_eq!(cluster.rows(), 0);
}

#[test]
fn steps_whose_updates_find_no_room_age_no_row() {
    let mut cluster = Cluster::new().in_training();
    cluster.set_retention(Some(TTL), None);
    cluster.update(0..10, 1);
    let host = cluster.trainer.unwrap();
    let push = Push { tag: None, ..host.part(1, 0, Part::Last, 1.0) };
    cluster.replica().set_headroom(embank_replica::Headroom { memory: false, disk: true });
    for _ in 0..60 {
        cluster.push(host, push.clone());
        cluster.wait(5 * SECOND);
    }
    assert_eq!(cluster.rows(), 10);
    cluster.replica().set_headroom(embank_replica::Headroom { memory: true, disk: true });
    cluster.push(host, push);
    cluster.wait(300 * SECOND);
    assert_eq!(cluster.rows(), 0);
}

#[test]
fn a_host_that_was_silent_once_has_its_whole_time_again_after_a_failover() {
    let (mut cluster, holder) = Holder::at_age(190);
    cluster.wait(15 * SECOND);
    holder.pause(&mut cluster, 60);
    cluster.fail_over();
    cluster.wait(20 * SECOND);
    assert_eq!(cluster.rows(), 1);
}

#[test]
fn an_outage_uses_up_no_hosts_time() {
    let (mut cluster, holder) = Holder::at_age(190);
    holder.pause(&mut cluster, 50);
    cluster.is_cut = true;
    cluster.wait(300 * SECOND);
    cluster.is_cut = false;
    cluster.wait(15 * SECOND);
    assert_eq!((holder.deliver(&mut cluster, |_| {}), cluster.row().1), (false, -2.0));
}

#[test]
fn a_host_that_has_drained_or_closed_or_trains_another_table_keeps_no_row_from_expiring() {
    let reports: [fn(&mut Cluster, &Holder); 3] = [
        |cluster, holder| _ = holder.report(cluster, cluster.shard().applied(), 1),
        |cluster, holder| cluster.deliver(holder.host.connection, RequestBody::Close(holder.host.writer)),
        |cluster, holder| {
            let (trained, watermark) = ([TableId(2)].into_iter().collect(), holder.date);
            holder
                .send(cluster, Progress { serial: cluster.now.0, trained, watermark, ..Progress::default() });
        },
    ];
    for (number, fails_over) in (0..3).flat_map(|number| [(number, false), (number, true)]) {
        let (mut cluster, holder) = Holder::at_age(190);
        fails_over.then(|| cluster.fail_over());
        for _ in 0..12 {
            cluster.wait(5 * SECOND);
            reports[number](&mut cluster, &holder);
        }
        assert_eq!((cluster.rows(), cluster.replica().expiry_lag()), (0, None), "{number}, {fails_over}");
    }
}

#[test]
fn a_late_copy_of_an_earlier_report_releases_nothing() {
    let (mut cluster, holder) = Holder::at_age(190);
    holder.pause(&mut cluster, 50);
    holder.send(&mut cluster, Progress { serial: 1, ..Progress::default() });
    cluster.wait(20 * SECOND);
    assert_eq!(cluster.rows(), 1);
}

#[test]
fn a_host_that_comes_back_in_the_middle_of_the_sweep_finds_its_row_or_is_told() {
    let (mut probe, mut outcomes) = (Holder::at_age(100).0, BTreeSet::new());
    while probe.rows() > 0 {
        probe.wait(SECOND / 10);
    }
    for (early_ms, is_slow) in (0..110).step_by(2).flat_map(|it| [(it, false), (it, true)]) {
        let ((mut cluster, holder), early) = (Holder::at_age(100), SECOND / 1000 * early_ms);
        cluster.wait(probe.now - cluster.now - early);
        let is_told = holder.deliver(&mut cluster, |cluster| {
            // The removal may then be logged, and not yet applied.
            if is_slow {
                cluster.stalled_disk = Some(Vec::new());
                cluster.wait(early);
            }
        });
        assert_eq!(cluster.row().1, if is_told { -1.0 } else { -2.0 }, "{early:?}, {is_slow}");
        outcomes.insert(is_told);
    }
    assert_eq!(outcomes.len(), 2);
}

/// It makes its update a second before the row's `ttl` is over, on a shard that has long been idle.
#[test]
fn a_host_that_the_shard_has_never_heard_from_finds_its_row_or_is_told() {
    let mut outcomes = BTreeSet::new();
    for (phase_s, cut_s) in (0..12).flat_map(|phase| [10, 14, 20, 26, 59].map(|cut| (phase, cut))) {
        let mut cluster = Cluster::new().in_training();
        cluster.set_retention(Some(TTL), None);
        cluster.update(100..101, 1);
        cluster.wait(phase_s * SECOND);
        cluster.update(7..101, 1);
        let host = cluster.open(JobId(0), 0, 1);
        cluster.wait(199 * SECOND);
        let holder = Holder { host, date: cluster.shard().applied() };
        cluster.wait(cut_s * SECOND);
        let is_told = holder.deliver(&mut cluster, |_| {});
        assert_eq!(cluster.row().1, if is_told { -1.0 } else { -2.0 }, "phase {phase_s}, {cut_s} s");
        assert!(!is_told || cut_s > 12, "phase {phase_s}");
        outcomes.insert(is_told);
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn a_host_that_is_heard_in_a_lapse_of_the_lease_is_not_taken_for_silent() {
    for cut_tenths in 2..10 {
        let mut cluster = Cluster::new().in_training();
        cluster.set_retention(Some(0.6), None);
        cluster.update(7..8, 1);
        let holder = Holder { host: cluster.open(JobId(0), 0, 1), date: cluster.shard().applied() };
        for calls in 0..170 {
            cluster.is_cut = calls % 17 >= 17 - cut_tenths;
            holder.report(&mut cluster, holder.date, calls);
            cluster.wait(SECOND / 10);
        }
        assert_eq!(cluster.rows(), 1, "cuts of {cut_tenths} tenths of a second");
    }
}
