//! The rounds of a job that is in windows: one part from each host, and the hot rows in the answer.

use embank_planted::Bug;
use embank_replica::MemoryShare;
use embank_rows::Version;
use embank_wire::{HotRow, HotRows, Nominees, Stride, WindowAnswer, WindowPart};

use super::*;

const STRIDE: Stride = Stride::ALL[1];
const SECOND: Duration = Duration::from_secs(1);

impl Host {
    /// The part that ends its `number`th window, with a gradient of 1 for row 7.
    fn window(self, number: u64, window: WindowPart) -> Push {
        let part = self.part(number, 4 * number, Part::Window { stride: STRIDE }, 1.0);
        retagged(part, |tag| tag.window = Some(Box::new(window)))
    }

    fn ahead(self) -> ReadKind {
        ReadKind::Window { turn: Step(0), stride: STRIDE, is_ahead: true, hot_of: Some(self.job) }
    }
}

impl Cluster {
    fn end_window(&mut self, hosts: [Host; 2], number: u64, window: WindowPart) {
        assert_eq!(self.push(hosts[0], hosts[0].window(number, window.clone())), []);
        assert_eq!(self.push(hosts[1], hosts[1].window(number, window)), [hosts[1].acknowledged(number)]);
        assert_eq!(self.told(hosts[0]), [hosts[0].acknowledged(number)]);
    }

    /// What a read without rows is told after the push `after`.
    fn hot_rows(&mut self, host: Host, after: u64) -> WindowAnswer {
        self.deliver(host.connection, RequestBody::Read(host.read(host.ahead(), after, Format::F32, [])));
        let Some(ReplyBody::Rows(rows)) = self.told(host).pop() else { panic!("it has no answer") };
        rows.window.as_deref().unwrap().clone()
    }

    fn spill(&mut self) {
        for rows_bytes in [0, u64::MAX] {
            self.replica().set_memory_share(MemoryShare { rows_bytes, queue_bytes: usize::MAX });
            self.settle();
        }
        assert!(self.replica().stats().cold_rows > 0);
    }
}

fn retagged(mut part: Push, change: impl FnOnce(&mut RoundTag)) -> Push {
    change(part.tag.as_mut().unwrap());
    part
}

fn continued(part: Push) -> Push {
    retagged(part, |tag| (tag.is_continued, tag.window) = (true, None))
}

fn quiet() -> WindowPart {
    WindowPart { trained_steps: 4, has_all_sums: true, ..WindowPart::default() }
}

fn nominating(ids: impl Iterator<Item = u64> + Clone, count: u32) -> WindowPart {
    let rows = ids.clone().map(|id| (TABLE, RowId(id))).collect();
    WindowPart { nominees: Nominees::new(rows, ids.map(|_| count), false), ..quiet() }
}

fn row_7(version: u64, value: f32) -> HotRows {
    let mut rows = HotRows::default();
    rows.push(HotRow { table: TABLE, id: RowId(7), version: Version(version), is_hot: true }, &[value]);
    rows
}

#[test]
fn a_round_closes_with_one_part_from_each_host_whatever_their_rates_and_then_answers_the_reads() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    let final_push = Push { sequence: Sequence(2), ..a.window(1, nominating(7..8, 5)) };
    assert_eq!(cluster.push(a, continued(a.window(1, quiet()))), []);
    assert_eq!(cluster.push(b, retagged(b.window(1, quiet()), |tag| tag.rates = rate(0.5))), []);
    assert_eq!(cluster.read(b, b.ahead(), 1), []);
    cluster.wait(SECOND);
    assert_eq!((cluster.told(a), cluster.told(b)), (vec![a.waiting(1, &[0])], vec![b.waiting(1, &[0])]));
    assert_eq!(cluster.push(a, final_push), [a.acknowledged(2)]);
    assert_eq!(row_in(&cluster.told(b)), (1, -3.0));
    let answer = cluster.hot_rows(a, 2);
    assert_eq!((answer.hot, answer.is_too_large), (row_7(1, -3.0), false));
}

#[test]
fn hosts_that_disagree_about_the_stride_the_path_or_the_hot_rows_are_told_so() {
    let changes: [(fn(&mut RoundTag), _); 4] = [
        (
            |tag| tag.part = Part::Window { stride: Stride::ALL[2] },
            "host 1 has a stride of 8, but host 0 of its job has a stride of 4",
        ),
        (|tag| (tag.part, tag.window) = (Part::First, None), "host 1 has a round in every step, but host 0"),
        (|tag| (tag.part, tag.window) = (Part::Drain { steps_left: 0 }, None), "host 1 drains"),
        (
            |tag| tag.window.as_mut().unwrap().checksum = 1,
            "hosts 1 and 0 have stepped the hot rows differently",
        ),
    ];
    for (change, expected) in changes {
        let mut cluster = Cluster::new();
        let [a, b] = cluster.job(1);
        cluster.push(a, a.window(1, quiet()));
        let told = refusals(cluster.push(b, retagged(b.window(1, quiet()), change)));
        assert!(matches!(&told[..], [Refusal::Invalid(why)] if why.contains(expected)), "{told:?}");
        assert_eq!(cluster.updates(), 0);
    }
}

#[test]
fn a_move_is_added_to_its_row_in_place_of_the_sums() {
    let row = || {
        let mut cluster = Cluster::new();
        let hosts = cluster.job(1);
        cluster.end_window(hosts, 1, quiet());
        cluster.end_window(hosts, 2, WindowPart { moves: row_7(0, 10.0), ..quiet() });
        cluster.row()
    };
    assert_eq!(row(), (2, 8.0));
    let wrong = [Bug::MoveReplacesRow, Bug::SumsBesideMove].map(|bug| embank_planted::with(bug, row).1);
    assert_eq!(wrong, [10.0, 6.0]);
}

#[test]
fn a_move_counts_once_through_a_failover_and_the_new_primary_gives_the_same_answer() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    cluster.end_window([a, b], 1, nominating(7..8, 5));
    let moving = WindowPart { moves: row_7(1, 10.0), ..nominating(8..9, 5) };
    cluster.push(a, a.window(2, moving.clone()));
    cluster.fail_over();
    cluster.told(a);
    cluster.end_window([a, b], 2, moving.clone());
    let answer = cluster.hot_rows(a, 2);
    cluster.fail_over();
    assert_eq!(cluster.push(a, a.window(2, moving)), [a.acknowledged(2)]);
    assert_eq!((answer.hot.count(), cluster.hot_rows(b, 2), cluster.row()), (2, answer, (2, 8.0)));
}

#[test]
fn a_late_copy_of_a_final_push_brings_no_move_once_the_rest_of_its_part_has_counted() {
    let mut cluster = Cluster::new();
    let [a, b] = cluster.job(1);
    cluster.end_window([a, b], 1, quiet());
    cluster.push(a, a.window(2, WindowPart { moves: row_7(1, -3.0), ..quiet() }));
    cluster.push(b.reconnected(), Push { tag: None, ..b.window(2, quiet()) });
    cluster.push(b, Push { sequence: Sequence(3), ..b.window(2, quiet()) });
    assert_eq!((cluster.updates(), cluster.row().1), (5, -5.0));
}

#[test]
fn rows_on_disk_are_elected_and_told_like_any_others() {
    let answers = [false, true].map(|spills| {
        let config = ReplicaConfig { min_in_memory: 0.0, ..ReplicaConfig::default() };
        let mut cluster = Cluster::with(SPEC, Staleness::default(), config);
        let ([earlier], hosts) = (cluster.job(2), cluster.job(1));
        let mut rows = gradients(&SPEC);
        for (id, occurrences) in [(1, 1), (2, 100_000)] {
            rows.add(PushedRow { id: RowId(id), updates: 1, occurrences }, &[1.0], 0);
        }
        cluster.push(earlier, Push { tag: None, rows: rows.finish(), ..earlier.window(1, quiet()) });
        spills.then(|| cluster.spill());
        cluster.end_window(hosts, 1, nominating(1..3, 5));
        spills.then(|| cluster.spill());
        cluster.hot_rows(hosts[0], 1).hot
    });
    assert_eq!(answers[0], answers[1]);
    assert_eq!(Vec::from_iter(answers[0].iter().map(|(row, floats)| (row.id.0, floats[0]))), [(1, -1.0)]);
}

#[test]
fn a_job_is_warned_two_windows_before_a_round_that_might_be_too_large_and_refused_if_one_is() {
    let config = ReplicaConfig { round_bytes: 24_000, ..ReplicaConfig::default() };
    let mut cluster = Cluster::with(SPEC, Staleness::default(), config);
    let hosts = cluster.job(1);
    for (number, rows, is_too_large) in [(1, 100, false), (2, 101, true), (3, 100, false)] {
        cluster.end_window(hosts, number, nominating(0..rows, 1));
        assert_eq!(cluster.hot_rows(hosts[0], number).is_too_large, is_too_large);
    }
    cluster.push(hosts[0], hosts[0].window(4, nominating(0..3000, 1)));
    assert!(cluster.replica().stats().held_bytes < 1000, "its nominees count, and have been dropped");
    let told = cluster.push(hosts[1], hosts[1].window(4, quiet()));
    assert!(
        matches!(told[..], [ReplyBody::Closed { applied: Sequence(3), oversized: Some(_), .. }]),
        "{told:?}"
    );
}

#[test]
fn a_host_holds_gradients_from_its_first_window_until_it_drains_or_flushes() {
    let staleness = Staleness { adaptive: false, ..Staleness::default() };
    let mut cluster = Cluster::with(SPEC, staleness, ReplicaConfig::default());
    let [host] = cluster.job(1);
    let part = |sequence, step, part| {
        let part = retagged(host.part(sequence, step, part, 1.0), |tag| tag.steps_to_drain = 2);
        if step == 0 {
            part
        } else {
            Push { rows: PushedRows::default(), ..retagged(part, |tag| tag.rates = Rates::default()) }
        }
    };
    let opening = |sequence, step| {
        retagged(part(sequence, step, Part::Window { stride: STRIDE }), |tag| {
            tag.window = Some(Box::default())
        })
    };
    let mut is_holder_after = |push| {
        cluster.push(host, push);
        let replica = cluster.replica();
        (!replica.gradient_holders(&[TABLE]).unwrap().is_empty(), replica.holds_up_load(TABLE, None).unwrap())
    };
    is_holder_after(part(1, 0, Part::First));
    is_holder_after(part(2, 0, Part::Last));
    assert_eq!(is_holder_after(part(3, 2, Part::Drain { steps_left: 0 })), (false, false));
    assert_eq!(is_holder_after(opening(4, 4)), (true, true));
    assert_eq!(is_holder_after(opening(5, 8)), (true, true));
    assert_eq!(is_holder_after(part(6, 10, Part::Drain { steps_left: 0 })), (false, false));
    assert_eq!(is_holder_after(opening(7, 12)), (true, true));
    assert!(!is_holder_after(Push { tag: None, ..opening(8, 12) }).0);

    is_holder_after(opening(9, 16));
    cluster.disconnect(host.connection);
    cluster.fail_over();
    cluster.wait(2 * EXPIRY);
    let dead = cluster.replica().gradient_holders(&[TABLE]).unwrap();
    assert!(matches!(&dead[..], [it] if it.is_dead && it.seat == Some((host.job, 0))), "{dead:?}");
}
