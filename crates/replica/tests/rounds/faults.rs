//! A synchronous job gets the same bytes whatever happens to its messages and its servers.

use std::time::Duration;

use embank_planted::Bug;
use embank_replica::{ConnectionId, ReplicaConfig};
use embank_rows::{Format, Init, Optimizer, RowId, TableSpec};
use embank_wire::{
    Contents, FoundRows, Part, Push, PushedRow, ReadKind, Refusal, ReplyBody, RequestBody, RequestId, Shape,
    Staleness, Step,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Cluster, Host, TABLE, builder};

const STEPS: u64 = 25;
const ROWS: u64 = 12;
const ROWS_PER_PART: u64 = 4;
const SPEC: TableSpec = TableSpec::new(
    8,
    Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8, initial_accumulator: 0.0, weight_decay: 0.0 },
    Init::Normal { mean: 0.0, std: 0.1, seed: 0 },
);

/// A host that keeps the protocol's rules.
struct Trainer {
    host: Host,
    step: u64,
    has_peeked: bool,
    has_read: bool,
    is_acknowledged: bool,
    /// The first answer to each of its reads.
    answers: Vec<FoundRows>,
}

impl Trainer {
    /// All that it has to have answered before it can go on.
    fn requests(&self) -> Vec<RequestBody> {
        let (step, first) = (self.step, 2 * self.step + 1);
        let read =
            |kind, after| RequestBody::Read(self.host.read_of(&SPEC, kind, after, Format::Compact, 0..ROWS));
        let requests = [
            (!self.is_acknowledged).then(|| self.part(first, Part::First)),
            (!self.has_peeked).then(|| read(ReadKind::Peek { step: Step(step + 1) }, first)),
            (self.has_peeked && !self.is_acknowledged).then(|| self.part(first + 1, Part::Last)),
            (self.has_peeked && !self.has_read)
                .then(|| read(ReadKind::Ahead { step: Step(step + 2), forecast: None }, first + 1)),
        ];
        requests.into_iter().flatten().filter(|_| step < STEPS).collect()
    }

    fn part(&self, sequence: u64, part: Part) -> RequestBody {
        let mut rng = SmallRng::seed_from_u64(sequence << 8 | u64::from(self.host.number));
        let mut rows = builder(TABLE, Shape::of(Format::Compact, &SPEC), Contents::Updates);
        for id in rand::seq::index::sample(&mut rng, ROWS as usize, ROWS_PER_PART as usize) {
            let gradient = [(); SPEC.dim].map(|()| rng.random_range(-1.0..1.0));
            rows.add(PushedRow { id: RowId(id as u64), updates: 1, occurrences: 2 }, &gradient, rng.random());
        }
        let mut push = self.host.part(sequence, self.step, part, 0.0);
        push.tag.as_mut().unwrap().rates = crate::rate(1.0 / (10 + self.step) as f32);
        RequestBody::Push(Push { rows: rows.finish(), ..push }, Default::default())
    }

    /// Returns whether it has something new to send.
    fn handle(&mut self, reply: ReplyBody) -> bool {
        let (first, had_peeked) = (2 * self.step + 1, self.has_peeked);
        match reply {
            ReplyBody::Rows(rows)
                if rows.id == RequestId(first + u64::from(had_peeked)) && !self.has_read =>
            {
                (self.has_peeked, self.has_read) = (true, had_peeked);
                self.answers.push(rows.found);
            }
            ReplyBody::Acknowledged { applied, .. } => self.is_acknowledged |= applied.0 > first,
            ReplyBody::Refused { refusal: Refusal::Invalid(why), .. } => panic!("{why}"),
            _ => {}
        }
        let has_ended_step = self.has_read && self.is_acknowledged;
        if has_ended_step {
            (self.step, self.has_peeked, self.has_read, self.is_acknowledged) =
                (self.step + 1, false, false, false);
        }
        has_ended_step || self.has_peeked != had_peeked
    }
}

/// Every answer that the hosts got, and then the rows to the bit. Without a seed nothing goes wrong.
fn train(seed: Option<u64>) -> Vec<FoundRows> {
    let staleness = Staleness { slack: Some(3.0), ..Staleness::default() };
    let mut cluster = Cluster::with(SPEC, staleness, ReplicaConfig::default());
    let (has_peeked, has_read, is_acknowledged) = Default::default();
    let mut trainers = cluster.job::<3>(1).map(|host| Trainer {
        host,
        step: 0,
        has_peeked,
        has_read,
        is_acknowledged,
        answers: vec![],
    });
    let mut rng = SmallRng::seed_from_u64(seed.unwrap_or(0));
    let mut chance = |probability| seed.is_some() && rng.random_bool(probability);
    let (mut network, mut is_due) = (Vec::<(ConnectionId, RequestBody)>::new(), [true; 3]);
    for turn in 0.. {
        assert!(turn < 100_000, "the job is stuck");
        if trainers.iter().all(|trainer| trainer.step == STEPS) {
            break;
        }
        for (trainer, is_due) in trainers.iter_mut().zip(&mut is_due) {
            if chance(0.01) {
                cluster.disconnect(trainer.host.connection);
                network.retain(|(from, _)| *from != trainer.host.connection);
                trainer.host = trainer.host.reconnected();
            }
            if std::mem::take(is_due) || chance(0.1) {
                network.extend(trainer.requests().into_iter().map(|it| (trainer.host.connection, it)));
            }
        }
        for (from, request) in std::mem::take(&mut network) {
            // A message is late, or is lost, or comes both now and later.
            if chance(0.4) {
                network.push((from, request.clone()));
            }
            if !chance(0.4) {
                cluster.deliver(from, request);
            }
        }
        for (trainer, is_due) in trainers.iter_mut().zip(&mut is_due) {
            cluster
                .told(trainer.host)
                .into_iter()
                .filter(|_| !chance(0.2))
                .for_each(|it| *is_due |= trainer.handle(it));
        }
        cluster.is_cut = chance(0.05);
        cluster.wait(Duration::from_millis(5));
        if chance(0.01) {
            cluster.is_cut = false;
            cluster.fail_over();
        }
    }
    assert_eq!(cluster.updates(), STEPS * 3 * 2 * ROWS_PER_PART);
    let rows = cluster.shard().read(
        &trainers[0].host.read_of(&SPEC, ReadKind::Plain, 0, Format::F32, 0..ROWS),
        &Default::default(),
        None,
    );
    trainers.into_iter().flat_map(|trainer| trainer.answers).chain([rows.unwrap().found]).collect()
}

#[test]
fn lost_repeated_and_late_messages_and_failovers_change_no_byte_that_a_host_gets() {
    let calm = train(None);
    (0..200).for_each(|seed| assert!(train(Some(seed)) == calm, "seed {seed}"));
}

#[test]
fn that_test_catches_whatever_depends_on_the_order_of_arrival() {
    for bug in [Bug::RoundInArrivalOrder, Bug::PeekSeesLastParts] {
        let differs = || (0..5).any(|seed| train(Some(seed)) != train(None));
        assert!(embank_planted::with(bug, differs), "{bug:?}");
    }
}
