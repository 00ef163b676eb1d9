//! However an update is delayed, its host's watermark covers it, and the host is told if an expiry did not wait for that.

use std::task::Poll;
use std::time::Duration;

use embank_cache::{CacheConfig, Call, Control, JobSpec, Objection, Outcome, PendingCall, Rank, Stamp};
use embank_rows::{RowId, ShardId};
use embank_shard::LogEntry;
use embank_wire::{Catalog, Error, LogIndex, Refusal, RemovalCause, RequestBody, Retention, Staleness, Step};

use crate::rig::{Rig, SGD, SHARDS, TABLE, batch, fixed, shard_of, uncached};

const ROW: RowId = RowId(7);
const MOMENT: Duration = Duration::from_millis(100);

/// Another id on the shard of [`ROW`].
fn neighbour() -> u64 {
    (8..).find(|&id| shard_of(RowId(id)) == shard_of(ROW)).unwrap()
}

impl Rig {
    fn set_ttl(&mut self, ttl: Option<f64>) {
        self.table.retention = Retention { ttl, ..Retention::default() };
        let (tables, revision) = (vec![self.table.clone()], self.shards[0].catalog().revision + 1);
        let catalog = Catalog { revision, last_table: self.table.id, tables, ..Catalog::default() };
        (0..SHARDS).for_each(|it| self.commit(ShardId(it), LogEntry::Catalog(catalog.clone())).unwrap());
    }

    /// The worker has trained the table, which has this `ttl`.
    fn with_ttl(mut self, ttl: f64) -> Self {
        self.set_ttl(Some(ttl));
        self.step(0, &batch([neighbour()]));
        self.pass(1);
        self.flush(0);
        self.lookup(0, &batch([ROW.0]));
        self
    }

    fn tick(&mut self) {
        self.commit(shard_of(ROW), LogEntry::Tick { elapsed_ms: 1000, idle: Default::default() }).unwrap();
    }

    fn pass(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.wait(Duration::from_secs(1));
            self.tick();
        }
    }

    fn position(&self) -> LogIndex {
        self.shards[shard_of(ROW).0 as usize].applied()
    }

    fn watermark(&self) -> LogIndex {
        self.watermarks[&(0, shard_of(ROW))]
    }

    fn remove(&mut self, cause: RemovalCause, cutoff: LogIndex) {
        let entry = LogEntry::Remove { table: self.table.id, ids: vec![ROW], cause, cutoff };
        self.commit(shard_of(ROW), entry).unwrap();
    }

    fn link(&mut self, is_connected: bool) {
        self.workers[0].lane.handle_link(shard_of(ROW), is_connected);
    }

    fn begin_step(&mut self, rank: u32, id: u64) -> Option<PendingCall> {
        let mut step = PendingCall::new(self.now, Rank(rank), self.tally_step(0, &batch([id])));
        self.workers[0].group.poll(self.now, &mut step).map(Result::unwrap).is_pending().then_some(step)
    }

    /// Looks an id up, and returns the date for its gradient.
    fn date_of(&mut self, id: u64) -> Option<Stamp> {
        match self.call(0, Call::Lookup(vec![(TABLE, batch([id]))])).unwrap().unwrap() {
            Outcome::Rows(rows) => rows[0].looked_up,
            other => panic!("{other:?}"),
        }
    }

    /// Steps [`ROW`] with a gradient of this date, and says what the trainer hears of that.
    fn step_dated(mut self, looked_up: Option<Stamp>) -> Told {
        let Call::Step(mut gradients) = self.tally_step(0, &batch([ROW.0])) else { unreachable!() };
        gradients[0].looked_up = looked_up;
        self.holds_pushes = true;
        self.call(0, Call::Step(gradients)).unwrap().unwrap();
        Delayed::new(self).deliver(Control::Flush(None).into())
    }

    /// Lets so many `seconds` pass, and ages rows as far as the host's watermark allows, or else regardless of it.
    fn expire_after(&mut self, seconds: u64, is_waited_for: bool) {
        self.pass(seconds - 13);
        let latest = self.position();
        self.pass(13);
        self.remove(RemovalCause::Expired, if is_waited_for { self.watermark().min(latest) } else { latest });
    }

    fn finish(&mut self, mut call: PendingCall) -> Result<(), Error> {
        for _ in 0..100 {
            match self.workers[0].group.poll(self.now, &mut call) {
                Poll::Pending => self.wait(MOMENT),
                Poll::Ready(outcome) => return outcome.map(drop),
            }
        }
        panic!("the call blocked")
    }
}

/// An update of [`ROW`] that has just been made, and that does not reach its shard until it is let through.
struct Delayed {
    rig: Rig,
    is_paused: bool,
    /// What the trainers do then.
    sequel: Box<dyn FnOnce(&mut Rig)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Told {
    Nothing,
    Warning,
    Error,
}

impl Delayed {
    fn new(rig: Rig) -> Self {
        Self::until(rig, |_| {})
    }

    fn until(rig: Rig, sequel: impl FnOnce(&mut Rig) + 'static) -> Self {
        Self { rig, is_paused: false, sequel: Box::new(sequel) }
    }

    fn paused(self) -> Self {
        Self { is_paused: true, ..self }
    }

    fn pass(&mut self, seconds: u64) {
        if self.is_paused {
            self.rig.now = self.rig.now + Duration::from_secs(seconds);
            (0..seconds).for_each(|_| self.rig.tick());
        } else {
            self.rig.pass(seconds);
        }
    }

    /// After so many `seconds` the shard, which waits for nobody, ages rows up to one second after the update.
    fn overtaken_after(mut self, seconds: u64) -> Self {
        self.pass(1);
        let cutoff = self.rig.position();
        self.pass(seconds - 1);
        self.rig.remove(RemovalCause::Expired, cutoff);
        self
    }

    /// Lets the update through, and has the first trainer make its `last` call.
    fn deliver(self, last: Call) -> Told {
        let Self { mut rig, sequel, .. } = self;
        assert_eq!(rig.truth(ROW).0[0], 0.0, "the update was not delayed");
        (rig.stalled, rig.holds_pushes) = Default::default();
        sequel(&mut rig);
        rig.wait(10 * MOMENT);
        let outcome = rig.finish(PendingCall::new(rig.now, Rank(0), last));
        assert_eq!(rig.truth(ROW).0[0].round(), 1.0, "the update is applied once");
        let stats = rig.workers[0].stats();
        assert_eq!(stats.updates_pending(), 0);
        match outcome {
            Ok(()) if stats.updates_overtaken == 0 => Told::Nothing,
            Ok(()) => Told::Warning,
            Err(Error::UpdatesLost(lost)) if lost.reason.to_string().contains("expired meanwhile") => {
                assert!(lost.refused == 0 && (1..=stats.updates_overtaken).contains(&lost.unknown));
                Told::Error
            }
            Err(error) => panic!("{error}"),
        }
    }
}

fn lone_worker(ttl: f64) -> Rig {
    Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]).with_ttl(ttl)
}

fn host_of(hosts: u32, is_synchronous: bool, write_bound: u32, ttl: f64) -> Rig {
    Rig::in_job_of(hosts, is_synchronous, fixed(1000, write_bound), CacheConfig::default()).with_ttl(ttl)
}

fn cut_off(mut rig: Rig) -> Delayed {
    rig.stalled.insert(shard_of(ROW));
    rig.update(0, &batch([ROW.0]));
    Delayed::new(rig)
}

/// The call has returned, and the cache's thread has yet to take the step.
fn paused_as_its_call_returns(mut rig: Rig) -> Delayed {
    assert!(rig.begin_step(0, ROW.0).is_none());
    Delayed::new(rig).paused()
}

/// It steps again before its timer runs, as a process may that wakes from a pause.
fn paused_while_it_holds_the_update(mut rig: Rig) -> Delayed {
    rig.update(0, &batch([ROW.0]));
    assert_eq!(rig.workers[0].stats().dirty_rows, 1);
    Delayed::until(rig, |rig| rig.update(0, &batch([neighbour()]))).paused()
}

fn held_under_a_lease(ttl: f64) -> Delayed {
    let mut rig = host_of(2, true, 64, ttl);
    rig.update(0, &batch([ROW.0]));
    Delayed::new(rig)
}

/// The host's last part waits for a peek, which needs the other host's first part. Or the host is paused before it.
fn waiting_to_be_sent(ttl: f64, is_paused: bool) -> Delayed {
    let mut rig = Rig::in_job(Staleness { slack: Some(1.0), ..Staleness::default() });
    rig.set_ttl(Some(ttl));
    let batches = [(); 5].map(|()| batch([neighbour()]));
    for step in 0..3 {
        rig.wait(MOMENT);
        let ahead = Call::Prefetch { batches: vec![(TABLE, batches[step + 2].clone())], steps_ahead: 2 };
        rig.call(0, ahead).unwrap().unwrap();
        rig.lookup(0, &batches[step]);
        rig.holds_pushes = step == 2 && !is_paused;
        // No host has read this row, so it goes in the last part.
        rig.update(0, &if step == 2 { batch([ROW.0]) } else { batches[step].clone() });
    }
    Delayed { is_paused, ..Delayed::new(rig) }
}

/// The round of the step before is still open.
fn in_a_blocked_call(ttl: f64, times_out: bool) -> Delayed {
    let mut rig = host_of(2, true, 1, ttl);
    rig.holds_pushes = true;
    rig.call(0, Call::Step(Vec::new())).unwrap().unwrap();
    let blocked = rig.begin_step(0, ROW.0).unwrap();
    if times_out {
        rig.workers[0].group.cancel(blocked);
        return Delayed::until(rig, |rig| rig.update(0, &batch([ROW.0])));
    }
    Delayed::until(rig, |rig| rig.finish(blocked).unwrap())
}

fn host_of_two_trainers(ttl: f64) -> Rig {
    let job = JobSpec {
        name: "job".into(),
        host: 0,
        hosts: 2,
        trainers: 2,
        is_synchronous: true,
        first_step: Step(0),
        host_timeout: None,
        term: None,
    };
    let mut rig = Rig::as_host_of(job, fixed(1000, 1), CacheConfig::default());
    rig.set_ttl(Some(ttl));
    rig
}

fn waiting_for_another_trainer(ttl: f64) -> Delayed {
    let mut rig = host_of_two_trainers(ttl);
    rig.update(0, &batch([ROW.0]));
    Delayed::until(rig, |rig| drop(rig.call_as(0, Rank(1), Call::Step(Vec::new())).unwrap().unwrap()))
}

/// The other trainer has handed its step over, with no update for the shard of [`ROW`].
fn after_a_step_elsewhere(ttl: f64) -> Rig {
    let mut rig = host_of_two_trainers(ttl);
    let elsewhere = (8..).find(|&id| shard_of(RowId(id)) != shard_of(ROW)).unwrap();
    assert!(rig.begin_step(1, elsewhere).is_none());
    rig.pass(1);
    rig
}

fn every_delay(ttl: f64) -> impl Iterator<Item = (&'static str, Delayed)> {
    [
        ("a cut", cut_off(lone_worker(ttl))),
        ("a cut, with no cache", cut_off(Rig::new(SGD, fixed(1000, 64), &[uncached()]).with_ttl(ttl))),
        ("a free-running host's cut", cut_off(host_of(2, false, 64, ttl))),
        ("a synchronous host's cut", cut_off(host_of(2, true, 1, ttl))),
        ("a pause after a call", paused_as_its_call_returns(lone_worker(ttl))),
        ("a pause after a job's step", paused_as_its_call_returns(host_of(1, false, 64, ttl))),
        ("a pause with held updates", paused_while_it_holds_the_update(lone_worker(ttl))),
        ("a free-running host's pause", paused_while_it_holds_the_update(host_of(2, false, 64, ttl))),
        ("a lease", held_under_a_lease(ttl)),
        ("a late host", waiting_to_be_sent(ttl, false)),
        ("a pause within a step", waiting_to_be_sent(ttl, true)),
        ("a blocked call", in_a_blocked_call(ttl, false)),
        ("a repeated call", in_a_blocked_call(ttl, true)),
        ("a late trainer", waiting_for_another_trainer(ttl)),
        ("a cut after another trainer's step", cut_off(after_a_step_elsewhere(ttl))),
    ]
    .into_iter()
}

/// Hosts of each kind that have trained the table, and have looked nothing up since.
fn every_host() -> [Rig; 3] {
    [lone_worker(200.0), host_of(2, false, 64, 200.0), host_of(2, true, 1, 200.0)].map(|mut rig| {
        rig.update(0, &batch([neighbour()]));
        rig.pass(20);
        rig.flush(0);
        rig
    })
}

#[test]
fn a_lookup_holds_expiry_back_until_its_tables_next_step() {
    for mut rig in every_host() {
        let looked_up_at = (rig.date_of(ROW.0), rig.position()).1;
        rig.pass(190);
        assert!(rig.watermark() <= looked_up_at);
        rig.update(0, &batch([ROW.0]));
        rig.flush(0);
        rig.pass(20);
        assert!(rig.position().0 - rig.watermark().0 < 20);
    }
}

#[test]
fn lookups_that_no_step_follows_hold_expiry_back_by_one_ttl_at_most() {
    let [mut rig, ..] = every_host();
    for _ in 0..500 {
        rig.date_of(ROW.0);
        rig.pass(1);
    }
    assert!((200..230).contains(&(rig.position().0 - rig.watermark().0)));
    rig.pass(210);
    assert!(rig.position().0 - rig.watermark().0 < 20);
}

#[test]
fn a_gradient_is_judged_by_its_lookup_whether_or_not_it_names_that() {
    let cases = [(100, true, Told::Nothing), (100, false, Told::Error), (300, true, Told::Warning)];
    for ((seconds, is_waited_for, told), names_it) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for mut rig in every_host() {
            let date = rig.date_of(ROW.0);
            rig.expire_after(seconds, is_waited_for);
            assert_eq!(
                rig.step_dated(date.filter(|_| names_it)),
                told,
                "{seconds} s, {is_waited_for}, {names_it}"
            );
        }
    }
}

#[test]
fn a_lookup_whose_gradient_is_discarded_does_not_date_the_next() {
    for (seconds, names_it) in [(100, false), (100, true), (300, false), (300, true)] {
        for mut rig in every_host() {
            rig.date_of(neighbour());
            rig.expire_after(seconds, false);
            let date = rig.date_of(ROW.0);
            assert_eq!(rig.step_dated(date.filter(|_| names_it)), Told::Nothing, "{seconds} s, {names_it}");
        }
    }
}

#[test]
fn an_update_that_names_no_lookup_and_has_other_ids_than_the_last_is_as_old_as_the_first() {
    let [mut rig, ..] = every_host();
    rig.date_of(ROW.0);
    rig.expire_after(100, false);
    rig.date_of(neighbour());
    assert_eq!(rig.step_dated(None), Told::Error);
}

#[test]
fn a_gradient_that_is_carried_past_a_step_is_not_waited_for_and_brings_a_warning_if_it_is_overtaken() {
    for mut rig in every_host() {
        let date = rig.date_of(ROW.0);
        rig.update(0, &batch([neighbour()]));
        rig.flush(0);
        rig.expire_after(100, true);
        rig.date_of(neighbour());
        assert_eq!(rig.step_dated(date), Told::Warning);
    }
}

#[test]
fn a_gradient_that_each_step_says_it_carries_is_waited_for_until_it_is_a_ttl_old() {
    for (seconds, told) in [(100, Told::Nothing), (300, Told::Warning)] {
        for mut rig in every_host() {
            let date = rig.date_of(ROW.0);
            for _ in 0..seconds / 20 {
                let looked_up = rig.date_of(neighbour());
                let Call::Step(mut gradients) = rig.tally_step(0, &batch([neighbour()])) else {
                    unreachable!()
                };
                gradients[0].looked_up = looked_up;
                gradients[0].carried = date.map(|it| embank_cache::Carried { first: it, latest: it });
                rig.call(0, Call::Step(gradients)).unwrap().unwrap();
                rig.flush(0);
                rig.pass(20);
            }
            rig.expire_after(13, true);
            assert_eq!(rig.step_dated(date), told, "{seconds} s");
        }
    }
}

#[test]
fn a_step_that_is_objected_to_leaves_no_date_for_the_next() {
    let [mut rig, ..] = every_host();
    rig.date_of(neighbour());
    let mut void = PendingCall::new(rig.now, Rank(0), rig.tally_step(0, &batch([neighbour()])))
        .with_objection(Objection::Raised);
    assert!(rig.workers[0].group.poll(rig.now, &mut void).is_ready());
    rig.expire_after(300, true);
    let date = rig.date_of(ROW.0);
    assert_eq!(rig.step_dated(date), Told::Nothing);
}

#[test]
fn a_synchronous_step_is_reported_as_training_only_once_nobody_has_objected() {
    for is_void in [true, false] {
        let mut rig = Rig::in_job(fixed(0, 0));
        let names_table = |request: &RequestBody| {
            let progress = match request {
                RequestBody::Push(_, attempt) => &attempt.progress,
                RequestBody::Read(read) => &read.progress,
                RequestBody::Open(_) | RequestBody::Close(_) => return false,
            };
            !progress.trained.difference(&progress.resting).is_empty()
        };
        rig.refusal = is_void.then_some(Refusal::Objected { host: 1 });
        let step = PendingCall::new(rig.now, Rank(0), rig.tally_step(0, &batch(0..10)));
        rig.drive(0, step.with_objection(Objection::Possible));
        rig.wait(MOMENT);
        rig.refusal = None;
        rig.wait(Duration::from_secs(5));
        assert_eq!(rig.sent.iter().any(names_table), !is_void);
        assert_eq!(rig.workers[0].stats().updates_acknowledged, if is_void { 0 } else { 10 });
    }
}

#[test]
fn a_date_from_before_the_cache_began_counts_as_the_oldest_but_keeps_its_age() {
    for (age_s, told) in [(1, Told::Nothing), (100, Told::Warning)] {
        let mut rig = worker_without_news();
        (0..100).for_each(|_| rig.tick());
        rig.remove(RemovalCause::Expired, LogIndex(rig.position().0 - 13));
        let date = Stamp(Stamp::from(rig.now).0 - age_s * 1_000_000_000);
        assert_eq!(rig.step_dated(Some(date)), told, "{age_s} s");
    }
}

#[test]
fn a_lookup_keeps_its_exact_date_through_any_number_of_later_ones() {
    let [mut rig, ..] = every_host();
    for _ in 0..40 {
        rig.step(0, &batch([neighbour()]));
        rig.wait(MOMENT);
    }
    rig.flush(0);
    rig.tick();
    rig.wait(20 * MOMENT);
    let date = rig.date_of(ROW.0);
    rig.pass(14);
    let cutoff = rig.watermark();
    for _ in 0..150 {
        rig.pass(1);
        rig.date_of(neighbour() + 1);
        rig.date_of(neighbour());
    }
    assert_eq!(rig.watermark(), cutoff);
    rig.remove(RemovalCause::Expired, cutoff);
    assert_eq!(rig.step_dated(date), Told::Nothing);
}

#[test]
fn an_update_is_not_dated_by_an_earlier_call_that_had_none_for_its_shard() {
    let Delayed { rig, .. } = Delayed::new(after_a_step_elsewhere(200.0)).overtaken_after(100);
    let update = Delayed::until(rig, |rig| {
        rig.lookup(0, &batch([ROW.0]));
        rig.update(0, &batch([ROW.0]));
    });
    assert_eq!(update.deliver(Control::Flush(None).into()), Told::Nothing);
}

#[test]
fn a_call_that_waits_for_the_last_step_passes_its_date_to_no_shard_that_it_has_nothing_for() {
    let mut rig = host_of_two_trainers(200.0);
    let elsewhere = (8..).find(|&id| shard_of(RowId(id)) != shard_of(ROW)).unwrap();
    assert!(rig.begin_step(1, neighbour()).is_none());
    let blocked = rig.begin_step(1, elsewhere).unwrap();
    rig.expire_after(20, false);
    rig.call(0, Call::Step(Vec::new())).unwrap().unwrap();
    rig.finish(blocked).unwrap();
    rig.wait(10 * MOMENT);
    assert_eq!(rig.workers[0].stats().updates_overtaken, 1);

    rig.lookup(0, &batch([ROW.0]));
    rig.update(0, &batch([ROW.0]));
    rig.wait(10 * MOMENT);
    let stats = rig.workers[0].stats();
    assert_eq!((stats.updates_pending(), stats.updates_overtaken), (0, 1));
}

#[test]
fn the_watermark_stays_before_an_update_and_an_expiry_up_to_there_raises_nothing() {
    for fails_over in [false, true] {
        for (delay, mut update) in every_delay(200.0) {
            let made_at = update.rig.position();
            update.pass(50);
            if fails_over {
                update.rig.link(false);
                update.pass(3);
                update.rig.link(true);
            }
            update.pass(50);
            assert!(update.rig.watermark() <= made_at, "{delay}");
            update.rig.remove(RemovalCause::Expired, update.rig.watermark());
            assert_eq!(update.deliver(Call::Control(Control::Flush(None))), Told::Nothing, "{delay}");
        }
    }
}

#[test]
fn an_overtaken_update_is_an_error_unless_it_is_under_a_minute_old_or_older_than_the_ttl() {
    let cases = [
        (200.0, 100, Told::Error),
        (3200.0, 201, Told::Error),
        (200.0, 14, Told::Warning),
        (200.0, 50, Told::Warning),
        (32.0, 10, Told::Warning),
        (200.0, 250, Told::Warning),
    ];
    for (ttl, seconds, told) in cases {
        for last in [|| Call::Control(Control::Flush(None)), || Call::Control(Control::Leave)] {
            for (delay, update) in every_delay(ttl) {
                assert_eq!(update.overtaken_after(seconds).deliver(last()), told, "{delay} of {seconds} s");
            }
        }
    }
}

#[test]
fn a_new_connection_before_or_after_the_expiry_does_not_hide_it() {
    for (delay, mut update) in every_delay(200.0) {
        update.rig.link(true);
        let mut update = update.overtaken_after(60);
        update.rig.link(false);
        update.rig.network.clear();
        update.pass(20);
        update.rig.link(true);
        update.pass(20);
        assert_eq!(update.deliver(Call::Control(Control::Flush(None))), Told::Error, "{delay}");
    }
}

#[test]
fn a_synchronous_host_that_leaves_is_told_though_it_never_heard_that_its_first_round_had_closed() {
    let mut rig = Rig::in_job(fixed(1000, 64));
    rig.set_ttl(Some(200.0));
    rig.lookup(0, &batch([ROW.0]));
    rig.holds_pushes = true;
    rig.update(0, &batch([ROW.0]));
    rig.wait(MOMENT);
    assert_eq!(rig.workers[0].stats().dirty_rows, 1);
    rig.stalled.insert(shard_of(ROW));
    rig.holds_pushes = false;
    rig.settle();
    std::mem::take(&mut rig.network).into_iter().for_each(|packet| rig.deliver(packet));
    rig.network.clear();
    rig.link(false);
    let mut rig = Delayed::new(rig).overtaken_after(130).rig;

    let mut leaving = PendingCall::new(rig.now, Rank(0), Call::Control(Control::Leave));
    assert!(rig.workers[0].group.poll(rig.now, &mut leaving).is_pending());
    rig.pass(2);
    rig.stalled.clear();
    rig.link(true);
    rig.pass(2);
    let told = rig.finish(leaving);
    assert!(
        matches!(&told, Err(Error::UpdatesLost(lost)) if lost.reason.to_string().contains("expired")),
        "{told:?}"
    );
    assert_eq!(rig.truth(ROW).0[0].round(), 1.0);
}

#[test]
fn an_update_is_dated_by_its_own_step_and_not_by_the_last_before_its_push() {
    for phase in 0..6 {
        let mut rig = lone_worker(200.0);
        rig.pass(phase);
        rig.holds_pushes = true;
        rig.step(0, &batch([ROW.0, neighbour()]));
        rig.pass(1);
        let cutoff = rig.position();
        for _ in 0..13 {
            rig.pass(1);
            rig.update(0, &batch([neighbour()]));
        }
        rig.remove(RemovalCause::Expired, cutoff);
        assert_eq!(
            Delayed::new(rig).deliver(Call::Control(Control::Flush(None))),
            Told::Warning,
            "phase {phase}"
        );
    }
}

/// It never reads, and the `ttl` is set after it has opened the table.
fn worker_without_news() -> Rig {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    rig.set_ttl(Some(200.0));
    rig
}

#[test]
fn a_worker_is_told_that_has_never_heard_from_the_shard_whatever_outage_follows() {
    for (outage_s, told) in [(0, Told::Error), (1000, Told::Warning)] {
        let mut update = cut_off(worker_without_news()).overtaken_after(100);
        update.rig.wait(Duration::from_secs(outage_s));
        assert_eq!(update.deliver(Call::Control(Control::Flush(None))), told);
    }
}

#[test]
fn a_first_update_is_not_blamed_for_earlier_expiries_however_long_it_then_waits() {
    let mut rig = worker_without_news();
    rig.pass(100);
    rig.remove(RemovalCause::Expired, LogIndex(rig.position().0 - 13));
    rig.holds_pushes = true;
    rig.update(0, &batch([ROW.0]));
    rig.pass(100);
    assert_eq!(Delayed::new(rig).deliver(Call::Control(Control::Flush(None))), Told::Nothing);
}

#[test]
fn nor_is_one_whose_worker_has_looked_the_row_up_however_long_an_outage_follows() {
    let mut rig = lone_worker(200.0);
    rig.pass(100);
    rig.remove(RemovalCause::Expired, LogIndex(rig.position().0 - 13));
    rig.lookup(0, &batch([ROW.0]));
    let mut update = cut_off(rig);
    update.rig.wait(Duration::from_secs(1000));
    assert_eq!(update.deliver(Call::Control(Control::Flush(None))), Told::Nothing);
}

#[test]
fn an_expiry_is_judged_by_the_ttl_of_its_time_though_the_worker_never_heard_of_that() {
    for later in [Some(200.0), Some(1e6), None] {
        let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
        rig.step(0, &batch([neighbour()]));
        let mut update = cut_off(rig);
        update.rig.set_ttl(Some(200.0));
        let mut update = update.overtaken_after(100);
        update.rig.set_ttl(later);
        assert_eq!(update.deliver(Call::Control(Control::Flush(None))), Told::Error);
    }
}

#[test]
fn a_deletion_or_an_eviction_without_a_cutoff_overtakes_no_update() {
    for cause in [RemovalCause::Deleted, RemovalCause::Evicted] {
        for (delay, mut update) in every_delay(200.0) {
            update.pass(180);
            update.rig.remove(cause, LogIndex(0));
            assert_eq!(update.deliver(Call::Control(Control::Flush(None))), Told::Nothing, "{delay}");
        }
    }
}

#[test]
fn an_eviction_past_an_update_brings_a_warning() {
    for (has_passed, told) in [(false, Told::Nothing), (true, Told::Warning)] {
        for (delay, mut update) in every_delay(200.0) {
            update.pass(100);
            let cutoff = if has_passed { update.rig.position() } else { update.rig.watermark() };
            update.rig.remove(RemovalCause::Evicted, cutoff);
            assert_eq!(update.deliver(Call::Control(Control::Flush(None))), told, "{delay}");
        }
    }
}

impl Rig {
    /// Trains another row of the shard of [`ROW`] for so many `seconds`, with no pause.
    fn keep_training(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.pass(1);
            self.update(0, &batch([neighbour()]));
            self.flush(0);
        }
    }

    /// Evicts [`ROW`], and has the host hear of that at once.
    fn evict_and_tell(&mut self) {
        self.remove(RemovalCause::Evicted, self.position().next());
        self.call(0, Call::Read(vec![(TABLE, batch([neighbour()]))])).unwrap().unwrap();
    }
}

#[test]
fn an_eviction_at_any_moment_of_a_pause_brings_a_warning() {
    for (before_s, after_s) in [(0, 5), (1, 5), (2, 5), (5, 0), (1, 1)] {
        for mut rig in every_host() {
            rig.keep_training(5);
            let looked_up = rig.date_of(ROW.0);
            rig.pass(before_s);
            rig.evict_and_tell();
            rig.pass(after_s);
            assert_eq!(rig.step_dated(looked_up), Told::Warning, "{before_s} s and {after_s} s");
        }
    }
}

#[test]
fn an_eviction_brings_no_warning_once_the_pause_is_over_and_a_later_push_is_acknowledged() {
    for mut rig in every_host() {
        let looked_up = rig.date_of(ROW.0);
        rig.pass(10);
        rig.keep_training(1);
        rig.evict_and_tell();
        assert_eq!(rig.step_dated(looked_up), Told::Nothing);
    }
}

#[test]
fn an_eviction_in_another_hosts_pause_brings_no_warning_even_after_a_later_pause() {
    for pause in [0, 10] {
        let mut rig = lone_worker(200.0);
        let looked_up = rig.date_of(ROW.0);
        for second in 0..10 {
            rig.pass(1);
            rig.update(0, &batch([neighbour()]));
            rig.flush(0);
            if second == 6 {
                rig.remove(RemovalCause::Evicted, LogIndex(rig.position().0 + 1));
            }
        }
        rig.pass(pause);
        assert_eq!(rig.step_dated(looked_up), Told::Nothing, "{pause}");
    }
}

#[test]
fn an_idle_trainer_keeps_its_watermark_up_to_date_on_every_shard_with_32_reads_in_a_ttl() {
    let mut rig = lone_worker(320.0);
    rig.sent.clear();
    rig.pass(320);
    assert!(rig.position().0 - rig.watermark().0 <= 21);
    assert!(rig.sent.iter().all(|it| matches!(it, RequestBody::Read(read) if read.writer.is_some())));
    assert_eq!(rig.sent.len(), 32 * SHARDS as usize);
}

#[test]
fn a_shard_that_gets_no_rows_hears_of_steps_before_any_ttl_is_known() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let elsewhere = batch((8..).find(|&id| shard_of(RowId(id)) != shard_of(ROW)));
    let train = |rig: &mut Rig| {
        for _ in 0..15 {
            rig.step(0, &elsewhere);
            rig.flush(0);
            rig.wait(MOMENT);
        }
    };
    train(&mut rig);
    rig.tick();
    train(&mut rig);
    assert_eq!(rig.watermark(), rig.position());

    rig.wait(10 * MOMENT);
    let last = rig.position();
    rig.pass(5);
    assert_eq!(rig.watermark(), last, "an idle host keeps its slow heartbeat");
}
