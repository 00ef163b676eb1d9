//! One host of a synchronous job, whose round does not close.

use embank_cache::{Call, PendingCall, Rank};
use embank_rows::ShardId;
use embank_wire::{Reply, ReplyBody, RequestBody};

use crate::rig::{Rig, SHARDS, fixed};

/// What a timeout would say of a wait for the open round.
fn explain_wait(rig: &mut Rig) -> String {
    let (mut pending, group) = (PendingCall::new(rig.now, Rank(0), Call::Settle), &mut rig.workers[0].group);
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
    rig.workers[0].partition.handle_link(ShardId(SHARDS - 1), true);
    rig.workers[0].group.ask_who_is_missing();
    rig.settle();

    // A primary stages a part in silence, and answers a second copy with whom it waits for.
    for (i, request) in rig.sent.iter().enumerate() {
        if let RequestBody::Push(push) = request
            && rig.sent[..i].contains(request)
        {
            let body = ReplyBody::Waiting { writer: push.writer, staged: push.sequence, hosts: vec![1] };
            rig.workers[0].partition.handle_reply(rig.now, Reply { shard: ShardId(SHARDS - 1), body });
        }
    }
    rig.settle();
    let said = explain_wait(&mut rig);
    assert!(said.contains("step 0 still waits for host 1"), "{said:?}");
}
