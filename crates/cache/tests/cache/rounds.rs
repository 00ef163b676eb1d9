//! One host of a synchronous job, whose round does not close.

use std::time::Duration;

use embank_cache::{CacheConfig, Call, Control, JobSpec, PendingCall, Rank};
use embank_rows::ShardId;
use embank_wire::{Error, Full, Refusal, Reply, ReplyBody, RequestBody, ServerId, Step};

use crate::rig::{Rig, SHARDS, TABLE, batch, fixed};

/// What a timeout would say of a wait for the open round.
fn explain_wait(rig: &mut Rig) -> String {
    let (mut pending, group) =
        (PendingCall::new(rig.now, Rank(0), Call::Control(Control::Settle)), &mut rig.workers[0].group);
    assert!(group.poll(rig.now, &mut pending).is_pending());
    group.cancel(pending).detail
}

#[test]
fn a_new_primary_is_asked_again_who_is_missing() {
    let mut rig = Rig::in_job(fixed(4, 4));
    rig.holds_pushes = true;
    rig.call(0, Call::Step(Vec::new())).unwrap().unwrap();
    rig.workers[0].group.ask_who_is_missing();
    rig.settle();

    // The question is lost with the connection.
    rig.network.clear();
    rig.sent.clear();
    rig.workers[0].lane.handle_link(ShardId(SHARDS - 1), true);
    rig.workers[0].group.ask_who_is_missing();
    rig.settle();

    // A primary stages a part in silence, and answers a second copy with whom it waits for.
    for (i, request) in rig.sent.iter().enumerate() {
        if let RequestBody::Push(push, _) = request
            && rig.sent[..i].contains(request)
        {
            let body = ReplyBody::Waiting {
                writer: push.writer,
                staged: push.sequence,
                hosts: vec![1],
                gone: Vec::new(),
                waited_ms: 0,
            };
            rig.workers[0].lane.handle_reply(rig.now, Reply::new(ShardId(SHARDS - 1), body));
        }
    }
    rig.settle();
    let said = explain_wait(&mut rig);
    assert!(said.contains("step 0 still waits for host 1"), "{said:?}");
}

#[test]
fn a_wait_for_a_trainer_also_names_the_shard_that_holds_that_trainer_up() {
    let (name, first_step) = ("job".into(), Step(0));
    let job = JobSpec {
        name,
        host: 0,
        hosts: 1,
        trainers: 2,
        is_synchronous: true,
        first_step,
        host_timeout: None,
        term: None,
    };
    let mut rig = Rig::as_host_of(job, fixed(4, 4), CacheConfig::default());
    let lookup = || Call::Lookup(vec![(TABLE, batch(0..100))]);
    rig.call(0, Call::Step(Vec::new())).unwrap().unwrap();
    assert!(rig.call(0, lookup()).is_none());
    assert_eq!(rig.workers[0].awaited, []);

    rig.stalled.insert(ShardId(1));
    let mut others = PendingCall::new(rig.now, Rank(1), lookup());
    assert!(rig.workers[0].group.poll(rig.now, &mut others).is_pending());
    assert!(rig.call(0, lookup()).is_none());
    assert_eq!(rig.workers[0].awaited, [ShardId(1)]);
}

/// Takes a step with so many rows, which a full disk refuses for longer than the host's patience.
fn step_onto_full_disk(rows: u64) -> Rig {
    let mut rig = Rig::in_job(fixed(0, 0));
    rig.refusal = Some(Refusal::Full(Full::Disk(ServerId(3))));
    rig.update(0, &batch(0..rows));
    rig.wait(Duration::from_secs(3));
    rig
}

#[test]
fn a_round_without_rows_waits_out_a_full_disk() {
    let mut rig = step_onto_full_disk(0);
    let blocked = rig.call(0, Call::Step(Vec::new()));
    assert!(blocked.is_none(), "{blocked:?}");
    let said = explain_wait(&mut rig);
    assert!(said.contains("the disk of server 3 is full"), "{said:?}");

    rig.refusal = None;
    rig.wait(Duration::from_secs(1));
    rig.call(0, Call::Step(Vec::new())).unwrap().unwrap();
    rig.call(0, Call::Control(Control::Settle)).unwrap().unwrap();
    rig.holds_pushes = true;
    rig.call(0, Call::Step(Vec::new())).unwrap().unwrap();
    assert_eq!(explain_wait(&mut rig), "");
}

#[test]
fn a_round_with_rows_that_a_full_disk_refuses_is_reported_as_lost() {
    let mut rig = step_onto_full_disk(50);
    let Some(Err(Error::UpdatesLost(lost))) = rig.call(0, Call::Step(Vec::new())) else {
        panic!("the loss went unreported")
    };
    assert_eq!((lost.refused, lost.unknown), (50, 0));
    assert_eq!(*lost.reason, Error::Refused(Full::Disk(ServerId(3)).into()));
}

#[test]
fn a_host_neither_gives_up_a_part_that_lacks_room_nor_sends_it_alone_as_it_closes() {
    for closes in [false, true] {
        let mut rig = Rig::in_job(fixed(0, 0));
        rig.refusal = Some(Refusal::Full(Full::Disk(ServerId(3))));
        rig.update(0, &batch(0..50));
        if closes {
            rig.call(0, Call::Control(Control::Leave));
            rig.wait(Duration::from_millis(900));
            rig.workers[0].group.leave_now(rig.now, Rank(0));
        }
        rig.wait(Duration::from_secs(3));
        let is_last_try = |request: &RequestBody| match request {
            RequestBody::Push(push, attempt) => {
                assert!(push.tag.is_some(), "it stays in its round");
                attempt.is_last_try
            }
            RequestBody::Close(_) => panic!("the other hosts would not hear of this"),
            _ => false,
        };
        assert!(rig.sent.iter().filter(|it| is_last_try(it)).count() > 0);
        assert_eq!(rig.workers[0].stats().updates_refused, 50);
    }
}

#[test]
fn a_host_can_leave_while_its_round_waits_out_a_full_disk() {
    let mut rig = step_onto_full_disk(0);
    rig.workers[0].group.leave_now(rig.now, Rank(0));
    rig.wait(Duration::from_millis(100));
    rig.call(0, Call::Control(Control::Leave)).unwrap().unwrap();
}
