//! One host of a synchronous job whose steps take many pushes, or are too large for a round.

use std::time::Duration;

use embank_cache::{CacheConfig, Call, Control, Gradients, Outcome};
use embank_rows::{Format, RowId, TableId};
use embank_wire::{
    Error, History, OversizedStep, Part, Push, Refusal, ReplyBody, RequestBody, Step, Subject, TableInfo,
};

use crate::rig::{Message, Rig, TABLE, batch, fixed, tally};

const ROWS: u64 = 1000;
const OVERSIZED: OversizedStep = OversizedStep { step: Step(0), bytes: 2, limit: 1, full: None };

fn host_of(hosts: u32) -> Rig {
    Rig::in_job_of(
        hosts,
        true,
        fixed(4, 4),
        CacheConfig { wire: Some(Format::F32), ..CacheConfig::default() },
    )
}

fn open(rig: &mut Rig, id: u32) -> Result<Outcome, Error> {
    let table = TableInfo { id: TableId(id), ..rig.table.clone() };
    rig.call(0, Call::Control(Control::Open { table, history: History(0) })).unwrap()
}

/// A host that has taken one step, whose pushes are still in the network.
fn after_a_large_step() -> Rig {
    let (mut rig, ids) = (Rig::with_pushes_of(2048, true), batch(0..ROWS));
    rig.holds_pushes = true;
    rig.call(0, Call::Step(vec![Gradients::new(TABLE, ids.clone(), tally(0, &ids), 1.0).unwrap()]))
        .unwrap()
        .unwrap();
    rig.wait(Duration::from_millis(100));
    rig
}

fn pushes_to(rig: &Rig, shard: u32) -> Vec<&Push> {
    let packets = rig.network.iter().filter(|packet| packet.shard.0 == shard);
    Vec::from_iter(packets.filter_map(|packet| match &packet.message {
        Message::Request(RequestBody::Push(push, _)) => Some(push),
        _ => None,
    }))
}

#[test]
fn all_rows_of_a_step_go_in_its_round_in_as_many_pushes_as_they_need() {
    let rig = after_a_large_step();
    let pushes = [0, 1].map(|shard| pushes_to(&rig, shard));
    assert_eq!(pushes.iter().flatten().map(|push| push.rows.count() as u64).sum::<u64>(), ROWS);
    for pushes in pushes {
        assert!(pushes.len() > 5 && pushes.iter().all(|push| push.row_bytes() <= 2048));
        let tags =
            pushes.iter().map(|push| push.tag.as_ref().map(|tag| (tag.part, tag.is_continued)).unwrap());
        let continued = std::iter::repeat_n((Part::Last, true), pushes.len() - 2);
        assert!(tags.eq([(Part::First, false)].into_iter().chain(continued).chain([(Part::Last, false)])));
    }
}

#[test]
fn the_pushes_of_a_step_do_not_multiply_on_a_slow_link_while_their_shard_refuses_them() {
    let mut rig = after_a_large_step();
    rig.network.retain(|packet| packet.shard.0 == 0);
    let pushes = pushes_to(&rig, 0).len();
    for _ in 0..3 * pushes {
        let mut packet = rig.network.pop_front().unwrap();
        let Message::Request(RequestBody::Push(push, _)) = &packet.message else { continue };
        let refusal = if push.sequence.0 == 1 { Refusal::Busy } else { Refusal::Gap };
        let subject = Subject::Push(push.writer, push.sequence);
        packet.message = Message::Reply(ReplyBody::Refused { subject, refusal }, Default::default());
        rig.deliver(packet);
        // The refusals come further apart than a host ever pauses.
        rig.now = rig.now + Duration::from_millis(70);
        rig.collect();
        rig.network.retain(|packet| packet.shard.0 == 0);
        assert!(pushes_to(&rig, 0).len() < 2 * pushes, "{} on the way", rig.network.len());
    }
}

#[test]
fn the_rest_of_a_step_whose_first_part_was_too_large_is_not_sent_by_itself() {
    let (mut rig, ids) = (Rig::with_pushes_of(2048, true), batch(0..ROWS));
    rig.refusal = Some(Refusal::Busy);
    rig.holds_chores = true;
    rig.call(0, Call::Step(vec![Gradients::new(TABLE, ids.clone(), tally(0, &ids), 1.0).unwrap()]))
        .unwrap()
        .unwrap();
    // The host hears that its first part was refused, and only then makes the last.
    rig.refuse_rounds(OVERSIZED);
    rig.refusal = None;
    rig.now = rig.now + Duration::from_millis(10);
    rig.settle();
    rig.holds_chores = false;
    rig.wait(Duration::from_secs(2));
    assert!(!rig.sent.iter().any(|it| matches!(it, RequestBody::Push(push, _) if push.tag.is_none())));
    assert_eq!(rig.workers[0].stats().updates_refused, ROWS);
    assert!((0..ROWS).all(|id| rig.truth(RowId(id)).0[0] == 0.0));
}

#[test]
fn a_host_that_has_left_its_rounds_does_not_deliver_a_step_that_was_refused_meanwhile() {
    let mut rig = after_a_large_step();
    rig.network.clear();
    rig.refuse_rounds(OVERSIZED);
    rig.call(0, Call::Control(Control::LeaveRounds)).unwrap().unwrap();
    rig.holds_pushes = false;
    rig.wait(Duration::from_secs(2));
    assert!(rig.sent.iter().any(|it| matches!(it, RequestBody::Push(push, _) if push.tag.is_none())));
    assert_eq!(rig.workers[0].stats().updates_refused, ROWS);
    assert!((0..ROWS).all(|id| rig.truth(RowId(id)).0[0] == 0.0));
}

#[test]
fn a_drain_loses_only_the_step_that_was_too_large() {
    let (mut rig, ids) = (Rig::in_job(fixed(64, 16)), batch(0..ROWS));
    for _ in 0..3 {
        rig.step(0, &ids);
    }
    rig.call(0, Call::Control(Control::Settle)).unwrap().unwrap();
    rig.holds_pushes = true;
    rig.call(0, Call::Drain).unwrap().unwrap();
    rig.wait(Duration::from_millis(100));
    let pushes = [0, 1].map(|shard| pushes_to(&rig, shard)).concat();
    let steps =
        Vec::from_iter(pushes.iter().map(|it| (it.tag.as_ref().unwrap().step, it.rows.count() as u64)));
    let step = steps[1].0;
    let updates = |push: &&Push| {
        push.rows.blocks().flat_map(|it| it.iter()).map(|it| u64::from(it.0.updates)).sum::<u64>()
    };
    let refused: u64 = pushes.iter().filter(|it| it.tag.as_ref().unwrap().step == step).map(updates).sum();
    assert!(refused > 0 && refused < pushes.iter().map(updates).sum(), "{steps:?}");

    rig.refuse_rounds(OversizedStep { step, ..OVERSIZED });
    rig.holds_pushes = false;
    rig.wait(Duration::from_secs(2));
    let stats = rig.workers[0].stats();
    assert_eq!((stats.updates_refused, stats.updates_acknowledged), (refused, 3 * ROWS - refused));
    let applied = rig.shards.iter().map(|it| it.table_stats(rig.table.id).unwrap().updates);
    assert_eq!(applied.sum::<u64>(), 3 * ROWS - refused);
}

#[test]
fn a_job_whose_rates_alone_would_not_fit_in_a_round_is_refused_before_its_first_step() {
    let mut rig = host_of(5000);
    let refusal = (2..4096).find_map(|id| open(&mut rig, id).err()).expect("all tables were opened");
    assert!(refusal.to_string().contains("5000 hosts has room for at most 1932 tables"), "{refusal}");
}
