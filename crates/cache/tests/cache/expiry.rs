//! Whether a worker is told that a row has expired while its update was on its way, and only then.

use std::task::Poll;
use std::time::Duration;

use embank_cache::{CacheConfig, Call, PendingCall, Rank};
use embank_rows::{RowId, ShardId};
use embank_shard::{GivenUpJob, LogEntry};
use embank_wire::{Catalog, Error, Push, RemovalCause, Reply, ReplyBody, RequestBody, Retention, Staleness};

use crate::outages::{flush_after_cut, workers_that_go_by_the_clock};
use crate::rig::{Message, Rig, SGD, SHARDS, TABLE, batch, fixed, shard_of, uncached};

const ROW: RowId = RowId(7);
const MOMENT: Duration = Duration::from_millis(100);

/// Another id on the shard of [`ROW`].
fn neighbour() -> u64 {
    (8..).find(|&id| shard_of(RowId(id)) == shard_of(ROW)).unwrap()
}

impl Rig {
    fn set_ttl(&mut self, ttl: f64) {
        self.table.retention = Retention { ttl: Some(ttl), ..Retention::default() };
        let (tables, revision) = (vec![self.table.clone()], self.shards[0].catalog().revision + 1);
        let catalog = Catalog { revision, last_table: self.table.id, tables, ..Catalog::default() };
        (0..SHARDS).for_each(|it| self.commit(ShardId(it), LogEntry::Catalog(catalog.clone())).unwrap());
    }

    /// The worker trains a table with this `ttl`. Another has made the rows of [`ROW`] and its neighbour.
    fn with_ttl(mut self, ttl: f64) -> Self {
        self.set_ttl(ttl);
        self.add_worker(uncached(), None);
        self.update(1, &batch([ROW.0, neighbour()]));
        self.flush(1);
        self
    }

    /// The first update that a worker holds under a `ttl` is sent at once.
    fn warmed_up(mut self) -> Self {
        self.step(0, &batch([ROW.0]));
        self.pass(1);
        self.flush(0);
        self
    }

    fn tick(&mut self, seconds: u32) {
        self.commit(shard_of(ROW), LogEntry::Tick { elapsed_ms: 1000 * seconds }).unwrap();
    }

    fn pass(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.wait(Duration::from_secs(1));
            self.tick(1);
        }
    }

    /// The workers do not run meanwhile.
    fn pause(&mut self, seconds: u32) {
        self.now = self.now + Duration::from_secs(seconds.into());
        (0..seconds).for_each(|_| self.tick(1));
    }

    fn remove(&mut self, ids: impl IntoIterator<Item = u64>, cause: RemovalCause) {
        let (table, ids) = (self.table.id, ids.into_iter().map(RowId).collect());
        self.commit(shard_of(ROW), LogEntry::Remove { table, ids, cause }).unwrap();
    }

    /// So many rows go that the shard forgets which have gone before.
    fn flood(&mut self) {
        self.remove(1000..70_000, RemovalCause::Evicted);
    }

    /// Ends any cut, and says whether the worker's `call` tells of an expiry.
    fn is_told_by(&mut self, call: Call) -> bool {
        let mut pending = PendingCall::new(self.now, Rank(0), call);
        self.stalled.clear();
        self.wait(10 * MOMENT);
        for _ in 0..100 {
            match self.workers[0].group.poll(self.now, &mut pending) {
                Poll::Pending => self.wait(MOMENT),
                Poll::Ready(Ok(_)) => return false,
                Poll::Ready(Err(error)) => return tells_of_expiry(&error),
            }
        }
        panic!("the call blocked")
    }

    fn is_told(&mut self) -> bool {
        self.is_told_by(Call::Flush(None))
    }
}

fn tells_of_expiry(error: &Error) -> bool {
    assert!(
        matches!(error, Error::UpdatesLost(lost) if lost.reason.to_string().contains("expired")),
        "{error}"
    );
    true
}

fn lone_worker(ttl: f64) -> Rig {
    Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]).with_ttl(ttl).warmed_up()
}

#[test]
fn a_worker_is_told_after_a_cut_of_under_a_minute_too() {
    for seconds in [13, 50] {
        for rig in workers_that_go_by_the_clock() {
            let told = flush_after_cut(rig, seconds, &[(vec![ROW], RemovalCause::Expired)]);
            assert!(told.as_ref().is_err_and(tells_of_expiry), "{seconds} s");
        }
    }
}

#[test]
#[should_panic(
    expected = "known issue: Other workers are not always told that a row expired while they were cut off"
)]
fn it_is_told_under_a_ttl_of_under_64_s_too() {
    let mut rig = lone_worker(32.0);
    rig.lookup(0, &batch([ROW.0]));
    rig.stalled.insert(shard_of(ROW));
    rig.update(0, &batch([ROW.0]));
    rig.pass(10);
    rig.remove([ROW.0], RemovalCause::Expired);
    assert!(
        rig.is_told(),
        "known issue: Other workers are not always told that a row expired while they were cut off"
    );
}

/// The call has returned, and the cache's thread has yet to take the step.
#[test]
fn a_worker_that_is_paused_as_its_step_returns_is_told_of_an_expiry_in_the_pause_and_of_no_other() {
    let job =
        || Rig::in_job_of(1, false, fixed(1000, 64), CacheConfig::default()).with_ttl(200.0).warmed_up();
    for expired in [ROW.0, neighbour()] {
        for mut rig in [lone_worker(200.0), job()] {
            rig.lookup(0, &batch([ROW.0]));
            let mut step = PendingCall::new(rig.now, Rank(0), rig.tally_step(0, &batch([ROW.0])));
            assert!(matches!(rig.workers[0].group.poll(rig.now, &mut step), Poll::Ready(Ok(_))));
            rig.pause(20);
            rig.remove([expired], RemovalCause::Expired);
            assert_eq!(rig.is_told(), expired == ROW.0);
        }
    }
}

/// It steps before its timer runs, as a process may that wakes from a pause.
#[test]
fn a_later_step_does_not_make_held_updates_pass_for_new_nor_they_its_own_for_old() {
    for (expired, is_harmed) in [(ROW.0, true), (neighbour(), false)] {
        for rig in workers_that_go_by_the_clock().into_iter().step_by(2) {
            let mut rig = rig.with_ttl(200.0).warmed_up();
            rig.lookup(0, &batch([ROW.0, neighbour()]));
            rig.step(0, &batch([ROW.0]));
            rig.wait(MOMENT);
            assert_eq!(rig.workers[0].stats().dirty_rows, 1);
            rig.pause(100);
            rig.remove([expired], RemovalCause::Expired);
            rig.update(0, &batch([neighbour()]));
            assert_eq!(rig.is_told(), is_harmed);
        }
    }
}

#[test]
fn an_update_is_dated_by_its_own_step_and_not_by_the_last_before_its_push() {
    for phase in 0..6 {
        let mut rig = lone_worker(200.0);
        rig.pass(phase);
        rig.lookup(0, &batch([ROW.0, neighbour()]));
        rig.stalled.insert(shard_of(ROW));
        rig.update(0, &batch([ROW.0]));
        for _ in 0..13 {
            rig.pass(1);
            rig.update(0, &batch([neighbour()]));
        }
        rig.remove([ROW.0], RemovalCause::Expired);
        assert!(rig.is_told(), "phase {phase}");
    }
}

#[test]
fn a_worker_that_never_reads_is_told_even_after_an_outage_of_the_shard() {
    for outage_s in [0, 1000] {
        let mut rig = Rig::new(SGD, fixed(1000, 64), &[]);
        rig.set_ttl(200.0);
        rig.add_worker(CacheConfig::default(), None);
        let mut rig = rig.with_ttl(200.0);
        if outage_s > 0 {
            rig.wait(Duration::from_secs(outage_s));
            rig.update(0, &batch([neighbour()]));
            rig.pass(1);
        }
        rig.stalled.insert(shard_of(ROW));
        rig.update(0, &batch([ROW.0]));
        rig.pass(100);
        rig.remove([ROW.0], RemovalCause::Expired);
        assert!(rig.is_told(), "{outage_s} s");
    }
}

/// Its shard is cut off from the start, or else it is idle through an outage of the shard, whose time stands still.
fn worker_without_news(has_heard: bool) -> Rig {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[]);
    rig.set_ttl(200.0);
    rig.stalled.extend((!has_heard).then(|| shard_of(ROW)));
    rig.add_worker(CacheConfig::default(), None);
    let unheard = std::mem::take(&mut rig.network);
    rig.stalled.clear();
    let mut rig = rig.with_ttl(200.0);
    rig.stalled.insert(shard_of(ROW));
    rig.network = unheard;
    rig.wait(Duration::from_secs(1000));
    rig
}

#[test]
fn a_worker_is_told_that_has_not_heard_from_the_shard_at_all_or_since_an_outage() {
    for (has_heard, outage_s) in [(false, 0), (true, 0), (false, 1000), (true, 1000)] {
        let mut rig = worker_without_news(has_heard);
        rig.update(0, &batch([ROW.0]));
        rig.pass(13);
        rig.remove([ROW.0], RemovalCause::Expired);
        rig.wait(Duration::from_secs(outage_s));
        assert!(rig.is_told(), "{has_heard}, a second outage of {outage_s} s");
        assert_eq!(rig.truth(ROW).0[0].round(), 1.0);
    }
}

#[test]
fn such_a_worker_is_not_told_of_a_row_that_had_expired_before_its_update() {
    for (has_heard, cut_s, outage_s) in [(false, 0, 0), (true, 0, 0), (false, 100, 10), (true, 100, 10)] {
        let mut rig = worker_without_news(has_heard);
        rig.pass(100);
        rig.remove([ROW.0], RemovalCause::Expired);
        rig.flood();
        rig.update(0, &batch([ROW.0]));
        rig.pass(cut_s);
        rig.wait(Duration::from_secs(outage_s));
        assert!(!rig.is_told(), "{has_heard}, {cut_s} s");
        assert_eq!(rig.truth(ROW).0[0].round(), 1.0);
    }
}

#[test]
fn nor_is_one_that_has_looked_the_row_up_however_long_an_outage_follows() {
    let mut rig = lone_worker(200.0);
    rig.pass(100);
    rig.remove([ROW.0], RemovalCause::Expired);
    rig.lookup(0, &batch([ROW.0]));
    rig.stalled.insert(shard_of(ROW));
    rig.update(0, &batch([ROW.0]));
    rig.wait(Duration::from_secs(1000));
    assert!(!rig.is_told());
}

#[test]
fn a_worker_is_told_that_has_not_heard_of_the_ttl() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
    rig.step(0, &batch([ROW.0]));
    rig.flush(0);
    rig.stalled.insert(shard_of(ROW));
    rig.update(0, &batch([ROW.0]));
    rig.set_ttl(200.0);
    rig.pass(100);
    rig.remove([ROW.0], RemovalCause::Expired);
    assert!(rig.is_told());
}

#[test]
fn an_expiry_is_judged_by_the_ttl_of_its_time() {
    for (before, after, is_harmed) in [(200.0, 1e6, true), (1e6, 200.0, false)] {
        let mut rig = lone_worker(before);
        rig.lookup(0, &batch([ROW.0]));
        rig.stalled.insert(shard_of(ROW));
        rig.update(0, &batch([ROW.0]));
        rig.pass(100);
        rig.remove([ROW.0], RemovalCause::Expired);
        rig.set_ttl(after);
        assert_eq!(rig.is_told(), is_harmed);
    }
}

#[test]
fn a_shard_that_logs_its_time_seldom_misses_no_expiry() {
    let mut rig = lone_worker(3200.0);
    rig.read(0, &batch([ROW.0]));
    rig.stalled.insert(shard_of(ROW));
    rig.update(0, &batch([ROW.0]));
    for seconds in [50, 50, 50, 51] {
        rig.wait(Duration::from_secs(seconds.into()));
        rig.tick(seconds);
    }
    rig.remove([ROW.0], RemovalCause::Expired);
    assert!(rig.is_told());
}

/// The rows are all past their `ttl` when they are updated, and the shard logs its time as seldom as it may.
#[test]
fn an_update_that_is_only_held_raises_nothing_whenever_its_row_expires() {
    for phase in 0..40 {
        let mut rig = lone_worker(320.0);
        rig.wait(Duration::from_millis(500 * phase + 4900));
        rig.tick(phase as u32 / 2);
        rig.step(0, &batch([ROW.0]));
        rig.holds_pushes = true;
        rig.tick(5);
        while rig.workers[0].stats().dirty_rows > 0 {
            rig.pass(1);
        }
        rig.pass(2);
        rig.remove([ROW.0], RemovalCause::Expired);
        rig.holds_pushes = false;
        assert!(!rig.is_told(), "phase {phase}");
    }
}

#[test]
fn a_shard_that_has_forgotten_which_rows_it_removed_raises_no_alarm_if_none_has_expired_in_the_cut() {
    let mut rig = lone_worker(200.0);
    rig.remove([neighbour()], RemovalCause::Expired);
    rig.lookup(0, &batch([ROW.0, neighbour()]));
    rig.stalled.insert(shard_of(ROW));
    rig.update(0, &batch([ROW.0, neighbour()]));
    rig.pass(100);
    rig.flood();
    assert!(!rig.is_told());
}

#[test]
fn such_a_shard_tells_a_row_that_has_lived_through_the_cut_from_one_that_was_made_again() {
    for (expired, is_harmed) in [(ROW.0, true), (neighbour(), false)] {
        let mut rig = lone_worker(200.0);
        rig.lookup(0, &batch([ROW.0]));
        rig.stalled.insert(shard_of(ROW));
        rig.update(0, &batch([ROW.0]));
        rig.pass(100);
        rig.remove([expired], RemovalCause::Expired);
        rig.flood();
        let cut_off = std::mem::take(&mut rig.network);
        rig.stalled.clear();
        rig.update(1, &batch([ROW.0, neighbour()]));
        rig.flush(1);
        rig.network = cut_off;
        assert_eq!(rig.is_told(), is_harmed);
    }
}

#[test]
fn a_synchronous_host_that_leaves_is_told_though_it_never_heard_that_its_first_round_had_closed() {
    let (mut rig, shard) = (Rig::in_job(fixed(1000, 64)).with_ttl(200.0), shard_of(ROW));
    rig.lookup(0, &batch([ROW.0]));
    rig.holds_pushes = true;
    rig.update(0, &batch([ROW.0]));
    rig.wait(MOMENT);
    assert_eq!(rig.workers[0].stats().dirty_rows, 1);
    rig.stalled.insert(shard);
    rig.holds_pushes = false;
    rig.settle();
    for packet in std::mem::take(&mut rig.network) {
        assert!(matches!(packet.message, Message::Request(_)));
        rig.deliver(packet);
    }
    rig.network.clear();
    rig.workers[0].partition.handle_link(shard, false);
    rig.pass(130);
    let job = GivenUpJob { job: embank_cache::JobSpec::id_of("job"), table: rig.table.id };
    rig.commit(shard, LogEntry::GiveUp(job)).unwrap();
    rig.remove([ROW.0], RemovalCause::Expired);

    let mut leaving = PendingCall::new(rig.now, Rank(0), Call::Leave);
    assert!(rig.workers[0].group.poll(rig.now, &mut leaving).is_pending());
    rig.pass(2);
    rig.stalled.clear();
    rig.workers[0].partition.handle_link(shard, true);
    rig.pass(2);
    let told = rig.workers[0].group.poll(rig.now, &mut leaving);
    assert!(matches!(&told, Poll::Ready(Err(error)) if tells_of_expiry(error)), "{told:?}");
    assert_eq!(rig.truth(ROW).0[0].round(), 1.0);
}

/// A shard does not keep rows for a job that could not have held their updates.
#[test]
fn a_synchronous_host_is_told_of_a_row_that_expired_while_its_step_was_cut_off() {
    let mut rig = Rig::in_job(fixed(1000, 1)).with_ttl(200.0);
    rig.step(0, &batch([neighbour()]));
    rig.wait(MOMENT);
    rig.lookup(0, &batch([ROW.0]));
    rig.stalled.insert(shard_of(ROW));
    rig.update(0, &batch([ROW.0]));
    rig.pass(100);
    rig.remove([ROW.0], RemovalCause::Expired);
    assert!(rig.is_told());
    assert_eq!(rig.truth(ROW).0[0].round(), 1.0);
}

/// The host's last part waits for a peek, which needs the other host's first part. Or the host is paused before it.
/// That part has this `id`. Also returns an id whose row the job does not use.
fn before_wait_to_send(id: u64, is_paused: bool) -> (Rig, u64) {
    let other = (neighbour() + 1..).find(|&id| shard_of(RowId(id)) == shard_of(ROW)).unwrap();
    let mut rig = Rig::in_job(Staleness { slack: Some(1.0), ..Staleness::default() }).with_ttl(200.0);
    rig.update(1, &batch([other]));
    rig.flush(1);
    let batches = [(); 5].map(|()| batch([neighbour()]));
    for step in 0..3 {
        rig.wait(MOMENT);
        let ahead = Call::Prefetch { batches: vec![(TABLE, batches[step + 2].clone())], steps_ahead: 2 };
        rig.call(0, ahead).unwrap().unwrap();
        rig.lookup(0, &batches[step]);
        rig.holds_pushes = step == 2 && !is_paused;
        rig.take_ids_sent();
        // No host has read this row, so it goes in the last part.
        rig.update(0, &if step == 2 { batch([id]) } else { batches[step].clone() });
    }
    (rig, other)
}

/// The same, 100 s later.
fn after_wait_to_send(id: u64, is_paused: bool) -> (Rig, u64) {
    let (mut rig, other) = before_wait_to_send(id, is_paused);
    if is_paused {
        rig.pause(100)
    } else {
        rig.pass(100)
    }
    let has_row = |push: &Push| push.tables.iter().any(|it| it.rows.ids().any(|it| it.0 == id));
    assert!(!rig.sent.iter().any(|it| matches!(it, RequestBody::Push(push) if has_row(push))), "it was sent");
    (rig, other)
}

fn expect_told_of_expiry_before_sending(is_paused: bool) {
    let (mut rig, _) = after_wait_to_send(ROW.0, is_paused);
    rig.remove([ROW.0], RemovalCause::Expired);
    rig.holds_pushes = false;
    assert!(rig.is_told());
}

#[test]
fn a_synchronous_host_is_told_of_a_row_that_expired_while_its_step_waited_for_another() {
    expect_told_of_expiry_before_sending(false);
}

#[test]
fn a_synchronous_host_is_told_of_a_row_that_expired_while_it_was_paused_in_its_step() {
    expect_told_of_expiry_before_sending(true);
}

/// The shard then sees just what it sees of a new id, which must end no job.
#[test]
#[should_panic(expected = "known issue: A paused host is not told of an expiry that the shard has forgotten")]
fn it_is_told_even_if_the_shard_has_forgotten_which_rows_went_in_the_pause() {
    let (mut rig, _) = after_wait_to_send(ROW.0, true);
    rig.remove([ROW.0], RemovalCause::Expired);
    rig.flood();
    assert!(
        rig.is_told(),
        "known issue: A paused host is not told of an expiry that the shard has forgotten"
    );
}

#[test]
fn a_host_that_waits_names_its_unsent_ids_once_on_each_connection() {
    let (mut rig, shard) = (after_wait_to_send(ROW.0, false).0, shard_of(ROW));
    let first_part = rig.network.iter().find_map(|packet| match &packet.message {
        Message::Request(RequestBody::Push(push)) if packet.shard == shard => Some(push.clone()),
        _ => None,
    });
    let Push { writer, sequence: staged, .. } = first_part.unwrap();
    let named_after_notice = |rig: &mut Rig| {
        let body = ReplyBody::Waiting { writer, staged, hosts: vec![1], is_set_aside: false };
        let at = rig.shards[shard.0 as usize].landmark();
        rig.workers[0].partition.handle_reply(rig.now, Reply { shard, body, at });
        rig.sent.clear();
        rig.collect();
        let tags = rig
            .sent
            .iter()
            .filter_map(|it| if let RequestBody::Push(it) = it { it.tag.as_ref() } else { None });
        Vec::from_iter(tags.flat_map(|tag| &tag.unsent).flat_map(|it| it.ids()))
    };
    assert_eq!(named_after_notice(&mut rig), [ROW]);
    assert_eq!(named_after_notice(&mut rig), []);
    rig.workers[0].partition.handle_link(shard, true);
    assert_eq!(named_after_notice(&mut rig), [ROW]);
}

/// The shard's time stands still meanwhile, and its restart makes it forget which rows went in the wait.
#[test]
#[should_panic(
    expected = "known issue: A failover while one host waits for another can end a job that has lost nothing"
)]
fn a_long_outage_of_the_shard_in_such_a_wait_ends_no_job_with_a_new_id() {
    let new_id = (100_000..).find(|&id| shard_of(RowId(id)) == shard_of(ROW)).unwrap();
    let (mut rig, other) = after_wait_to_send(new_id, false);
    rig.remove([other], RemovalCause::Expired);
    rig.flood();
    rig.workers[0].partition.handle_link(shard_of(ROW), false);
    rig.wait(Duration::from_secs(60));
    rig.holds_pushes = false;
    rig.workers[0].partition.handle_link(shard_of(ROW), true);
    assert!(
        !rig.is_told(),
        "known issue: A failover while one host waits for another can end a job that has lost nothing"
    );
}

#[test]
fn a_synchronous_host_that_could_not_send_its_step_is_not_told_of_other_rows() {
    for is_paused in [true, false] {
        let (mut rig, other) = after_wait_to_send(ROW.0, is_paused);
        rig.remove([other], RemovalCause::Expired);
        rig.holds_pushes = false;
        assert!(!rig.is_told(), "paused: {is_paused}");
    }
}

#[test]
fn a_late_host_does_not_end_a_job_whose_step_has_a_new_id_while_very_many_other_rows_expire() {
    let new_id = (100_000..).find(|&id| shard_of(RowId(id)) == shard_of(ROW)).unwrap();
    for is_paused in [false, true] {
        let (mut rig, other) = after_wait_to_send(new_id, is_paused);
        rig.remove([other], RemovalCause::Expired);
        rig.remove(1000..70_000, RemovalCause::Expired);
        rig.holds_pushes = false;
        assert!(!rig.is_told(), "paused: {is_paused}");
    }
}

#[test]
#[should_panic(
    expected = "known issue: A failover while one host waits for another can end a job that has lost nothing"
)]
fn nor_does_it_if_the_primary_changes_in_that_wait() {
    let new_id = (100_000..).find(|&id| shard_of(RowId(id)) == shard_of(ROW)).unwrap();
    for cut_s in [0, 3] {
        let (mut rig, other) = after_wait_to_send(new_id, false);
        rig.remove([other], RemovalCause::Expired);
        rig.remove(1000..70_000, RemovalCause::Expired);
        if cut_s > 0 {
            rig.workers[0].partition.handle_link(shard_of(ROW), false);
            rig.pass(cut_s);
        }
        rig.holds_pushes = false;
        rig.workers[0].partition.handle_link(shard_of(ROW), true);
        assert!(
            !rig.is_told(),
            "known issue: A failover while one host waits for another can end a job that has lost nothing: {cut_s} s"
        );
    }
}

#[test]
fn a_long_cut_in_that_wait_is_still_told_though_the_shard_has_forgotten_which_rows_went() {
    let (mut rig, _) = after_wait_to_send(ROW.0, false);
    rig.workers[0].partition.handle_link(shard_of(ROW), false);
    rig.pass(20);
    rig.remove([ROW.0], RemovalCause::Expired);
    rig.flood();
    rig.holds_pushes = false;
    rig.workers[0].partition.handle_link(shard_of(ROW), true);
    assert!(rig.is_told());
}

/// A host's step has this `id`. It waits for another host for 20 s before each of these `turns`, and after the last.
fn is_told_after_a_wait_with(id: u64, turns: &[&dyn Fn(&mut Rig)]) -> bool {
    let mut rig = before_wait_to_send(id, false).0;
    for turn in turns {
        rig.pass(20);
        turn(&mut rig);
    }
    rig.pass(20);
    rig.holds_pushes = false;
    rig.is_told()
}

impl Rig {
    fn forget_expiry_of(&mut self, id: u64) {
        self.remove([id], RemovalCause::Expired);
        self.flood();
    }

    fn link(&mut self, is_connected: bool) {
        self.workers[0].partition.handle_link(shard_of(ROW), is_connected);
    }
}

#[test]
fn a_wait_after_a_cut_does_not_hide_a_forgotten_expiry_in_the_cut() {
    for unnoticed_s in [0, 4] {
        let cut = |rig: &mut Rig| {
            rig.pass(unnoticed_s);
            rig.link(false);
            rig.pass(14 - unnoticed_s);
            rig.forget_expiry_of(ROW.0);
            rig.link(true);
        };
        assert!(is_told_after_a_wait_with(ROW.0, &[&cut]), "unnoticed for {unnoticed_s} s");
    }
}

#[test]
fn nor_one_in_a_pause_that_has_cost_the_host_its_connection() {
    let pause = |rig: &mut Rig| {
        rig.pause(60);
        rig.forget_expiry_of(ROW.0);
        rig.pause(20);
        rig.link(true);
    };
    assert!(is_told_after_a_wait_with(ROW.0, &[&pause]));
}

/// A row that the wait has spared may be overdue, and go as soon as the connection does.
#[test]
fn nor_does_a_wait_before_a_cut_hide_one_at_its_very_start() {
    for unnoticed_s in [0, 10] {
        let cut = |rig: &mut Rig| {
            rig.forget_expiry_of(ROW.0);
            rig.pass(unnoticed_s);
            rig.link(true);
        };
        assert!(is_told_after_a_wait_with(ROW.0, &[&cut]), "unnoticed for {unnoticed_s} s");
    }
}

#[test]
fn nor_if_the_cut_takes_the_last_part_on_its_way() {
    let mut rig = after_wait_to_send(ROW.0, false).0;
    let has_row = |push: &Push| push.tables.iter().any(|it| it.rows.ids().any(|id| id == ROW));
    while !rig.sent.iter().any(|it| matches!(it, RequestBody::Push(push) if has_row(push))) {
        assert!(!rig.network.is_empty());
        std::mem::take(&mut rig.network).into_iter().for_each(|packet| rig.deliver(packet));
        rig.wait(MOMENT);
    }
    rig.network.clear();
    rig.forget_expiry_of(ROW.0);
    rig.holds_pushes = false;
    rig.link(true);
    assert!(rig.is_told());
}

/// The shard then sees just what it sees of a row that went in the cut.
#[test]
#[should_panic(
    expected = "known issue: A failover while one host waits for another can end a job that has lost nothing"
)]
fn a_failover_ends_no_job_though_very_many_other_rows_expire_later_in_the_wait() {
    let new_id = (100_000..).find(|&id| shard_of(RowId(id)) == shard_of(ROW)).unwrap();
    assert!(
        !is_told_after_a_wait_with(new_id, &[&|rig| rig.link(true), &|rig| rig.forget_expiry_of(ROW.0)]),
        "known issue: A failover while one host waits for another can end a job that has lost nothing"
    );
}

/// The call for a step with this `id` comes 30 s after the last, whose round is still open, and waits 100 s more.
fn is_told_after_a_blocked_call(id: u64, before: impl Fn(&mut Rig), meanwhile: impl Fn(&mut Rig)) -> bool {
    let mut rig = Rig::in_job(fixed(1000, 1)).with_ttl(200.0);
    rig.lookup(0, &batch([neighbour()]));
    rig.holds_pushes = true;
    rig.update(0, &batch([neighbour()]));
    rig.pass(30);
    before(&mut rig);
    let mut pending = PendingCall::new(rig.now, Rank(0), rig.tally_step(0, &batch([id])));
    assert!(rig.workers[0].group.poll(rig.now, &mut pending).is_pending());
    rig.pass(100);
    meanwhile(&mut rig);
    rig.holds_pushes = false;
    rig.wait(MOMENT);
    assert!(matches!(rig.workers[0].group.poll(rig.now, &mut pending), Poll::Ready(Ok(_))));
    rig.is_told()
}

#[test]
fn a_synchronous_host_is_told_of_a_row_that_expired_while_its_call_waited_for_the_step_before() {
    assert!(is_told_after_a_blocked_call(ROW.0, |_| {}, |rig| rig.remove([ROW.0], RemovalCause::Expired)));
}

#[test]
fn such_a_wait_ends_no_job_for_a_new_id_or_for_a_row_that_had_gone_before_the_call() {
    let new_id = (100_000..).find(|&id| shard_of(RowId(id)) == shard_of(ROW)).unwrap();
    assert!(!is_told_after_a_blocked_call(new_id, |_| {}, |rig| rig.forget_expiry_of(ROW.0)));
    assert!(!is_told_after_a_blocked_call(ROW.0, |rig| rig.remove([ROW.0], RemovalCause::Expired), |_| {}));
}

#[test]
#[should_panic(expected = "known issue: A row can expire untold before its host has taken the step")]
fn that_host_is_told_even_if_the_shard_has_forgotten_which_rows_went() {
    assert!(
        is_told_after_a_blocked_call(ROW.0, |_| {}, |rig| rig.forget_expiry_of(ROW.0)),
        "known issue: A row can expire untold before its host has taken the step"
    );
}

#[test]
#[should_panic(expected = "known issue: A row can expire untold before its host has taken the step")]
fn a_trainer_is_told_of_a_row_that_expired_while_it_waited_for_another_of_its_host() {
    let (name, first_step) = ("job".into(), embank_wire::Step(0));
    let job =
        embank_cache::JobSpec { name, host: 0, hosts: 2, trainers: 2, is_synchronous: true, first_step };
    let mut rig = Rig::as_host_of(job, fixed(1000, 1), CacheConfig::default()).with_ttl(200.0);
    rig.update(0, &batch([ROW.0]));
    rig.pass(100);
    rig.remove([ROW.0], RemovalCause::Expired);
    let mut late = PendingCall::new(rig.now, Rank(1), rig.tally_step(0, &batch([neighbour()])));
    assert!(matches!(rig.workers[0].group.poll(rig.now, &mut late), Poll::Ready(Ok(_))));
    assert!(rig.is_told(), "known issue: A row can expire untold before its host has taken the step");
}

#[test]
fn a_synchronous_job_that_pauses_for_longer_than_the_ttl_is_not_ended_for_what_it_holds() {
    for call in [Call::Flush(None), Call::Leave] {
        let mut rig = Rig::in_job(fixed(1000, 64)).with_ttl(200.0);
        rig.step(0, &batch([ROW.0]));
        rig.pass(250);
        assert_eq!(rig.workers[0].stats().dirty_rows, 1);
        rig.remove([ROW.0], RemovalCause::Expired);
        assert!(!rig.is_told_by(call));
    }
}

/// Its step has a new id. It waits for 20 s, in which the shard forgets which rows have expired.
fn after_wait_in_round(is_set_aside: bool) -> Rig {
    let (mut rig, shard) = (Rig::in_job(fixed(1000, 1)).with_ttl(200.0), shard_of(ROW));
    let ids = batch([ROW.0, (100_000..).find(|&id| shard_of(RowId(id)) == shard).unwrap()]);
    rig.step(0, &batch([ROW.0]));
    rig.wait(MOMENT);
    rig.lookup(0, &ids);
    rig.stalled.insert(shard);
    rig.update(0, &ids);
    rig.pass(20);
    rig.remove([neighbour()], RemovalCause::Expired);
    rig.flood();
    for packet in std::mem::take(&mut rig.network) {
        if let Message::Request(RequestBody::Push(push)) = packet.message {
            let (writer, staged) = (push.writer, push.sequence);
            let body = ReplyBody::Waiting { writer, staged, hosts: vec![1], is_set_aside };
            let at = rig.shards[shard.0 as usize].landmark();
            rig.workers[0].partition.handle_reply(rig.now, Reply { shard, body, at });
        }
    }
    rig
}

#[test]
fn a_step_that_is_sent_again_answers_only_for_expiries_since_a_round_last_spared_its_rows() {
    for (is_set_aside, expires_later) in [(false, false), (false, true), (true, false)] {
        let mut rig = after_wait_in_round(is_set_aside);
        if expires_later {
            rig.remove([ROW.0], RemovalCause::Expired);
        }
        rig.workers[0].partition.handle_link(shard_of(ROW), true);
        assert_eq!(rig.is_told(), is_set_aside || expires_later);
    }
}
