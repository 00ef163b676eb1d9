//! Another job that competes with the workers' for the room of open rounds.
//!
//! It has one host, which sits beside whichever replica serves, and trains no table. With no room for two rounds, the
//! workers' is refused while the rival's is older, and is set aside if it has stalled.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_replica::{ConnectionId, Replica};
use embank_rows::{ShardId, mix};
use embank_shard::WriterState;
use embank_wire::{
    ClusterId, JobId, Part, Push, PushAttempt, Reply, ReplyBody, Request, RequestBody, RequestId, RoundTag,
    Sequence, Step, Time, WriterId,
};

pub(crate) const CONNECTION: ConnectionId = ConnectionId(u64::MAX - 1);
const PAUSE: Duration = Duration::from_millis(100);
/// In one of a few spans of this length, its own rounds stall.
const SPAN_NANOS: u64 = 2_000_000_000;

pub(crate) struct Rival {
    cluster: ClusterId,
    /// It acts until then, so that the cluster can come to rest.
    until: Time,
    next_turn: BTreeMap<ShardId, Time>,
    writers: BTreeMap<ShardId, WriterId>,
}

impl Rival {
    pub fn new(cluster: ClusterId, until: Time) -> Self {
        Self { cluster, until, next_turn: BTreeMap::new(), writers: BTreeMap::new() }
    }

    /// Opens a round on a replica whose clock reads `now`, if it serves, and usually completes it too.
    pub fn take_turn(&mut self, time: Time, now: Time, shard: ShardId, replica: &mut Replica) {
        if time >= self.until {
            return replica.handle_disconnect(now, CONNECTION);
        }
        let is_due = self.next_turn.get(&shard).is_none_or(|&at| time >= at);
        let Some(state) = replica.shard().filter(|_| replica.is_serving() && is_due) else { return };
        self.next_turn.insert(shard, time + PAUSE);
        let bodies = match self.writers.get(&shard).map(|&writer| (writer, state.writer(writer))) {
            Some((writer, WriterState::Open { applied })) => {
                let span = (time.0 / SPAN_NANOS) ^ mix(self.cluster.0 ^ u64::from(shard.0));
                let stalls = mix(span).is_multiple_of(8) || mix(time.0).is_multiple_of(4);
                let parts = &[Part::First, Part::Last][..if stalls { 1 } else { 2 }];
                (applied.0 + 1..).zip(parts).map(|(at, &it)| part(writer, Sequence(at), it)).collect()
            }
            _ => vec![RequestBody::Open(RequestId(0))],
        };
        let (cluster, history) = (self.cluster, state.catalog().history);
        for body in bodies {
            replica.handle_request(now, CONNECTION, Request::new(shard, cluster, history, body));
        }
    }

    pub fn handle_reply(&mut self, reply: &Reply) {
        if let ReplyBody::Opened { writer, .. } = reply.body {
            self.writers.insert(reply.shard, writer);
        }
    }
}

fn part(writer: WriterId, sequence: Sequence, part: Part) -> RequestBody {
    let tag = RoundTag {
        job: JobId(mix(writer.0)),
        step: Step((sequence.0 - 1) / 2),
        host: 0,
        hosts: 1,
        part,
        is_exact: true,
        ..RoundTag::default()
    };
    let push = Push { writer, sequence, tag: Some(tag), ..Push::default() };
    RequestBody::Push(push, PushAttempt::default())
}
