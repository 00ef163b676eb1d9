//! How far shards have got, kept by servers that do not hold them.
//!
//! Two old disks are noticed only by comparing them with something later. The map's record is not renewed while the
//! coordinators or their store are down, and training goes on. So each primary also tells a few other servers, its
//! *witnesses*, what it has committed. They save that, and report it until the map has as much.
//!
//! A mark is no more than a holder's own report that comes late, so it cannot make a sound shard pass for lost.
//!
//! So that every mark is heard, a shard whose holders have both restarted waits until every other server has reported
//! or been declared dead.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_rows::ShardId;
use embank_wire::{ServerId, Time};
use serde::{Deserialize, Serialize};

use crate::map::{ClusterMap, ColdStart, Member, Pair, Position, ServerState};
use crate::report::ReplicaReport;

/// How many servers a primary tells. A shard's backup may be among them, and is then not told of that shard.
const WITNESSES: usize = 4;
/// They are told once in so many failure timeouts.
const INTERVAL_TIMEOUTS: u32 = 10;
/// However long those are, no more than this may pass.
const MAX_INTERVAL: Duration = Duration::from_secs(20);

/// A primary's word that a position was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitMark {
    /// Its shard.
    pub shard: ShardId,
    /// The run that said so.
    pub holder: Member,
    /// The last entry that it knew to be committed.
    pub committed: Position,
}

impl CommitMark {
    /// How often a witness is told.
    pub fn interval(map: &ClusterMap) -> Duration {
        (map.settings.failure_timeout * INTERVAL_TIMEOUTS).min(MAX_INTERVAL)
    }

    /// What a `holder` with these `replicas` has to tell a `witness`.
    pub fn for_witness(
        witness: ServerId,
        map: &ClusterMap,
        holder: Member,
        replicas: &[ReplicaReport],
    ) -> Vec<CommitMark> {
        let primaries = replicas.iter().filter(|replica| replica.backup.is_some());
        let marks = primaries.map(|it| CommitMark { shard: it.shard, holder, committed: it.committed });
        marks.filter(|mark| is_beyond(mark, map) && !map.names(mark.shard, witness)).collect()
    }

    /// The servers that tell `witness`.
    pub fn senders(witness: ServerId, map: &ClusterMap) -> impl Iterator<Item = ServerId> {
        map.servers.keys().copied().filter(move |&server| witnesses(map, server).any(|it| it == witness))
    }

    /// Only a holder is believed: after an old map was put back, another run may have been in an epoch whose number was
    /// given out again.
    pub fn is_from(&self, pair: Pair) -> bool {
        pair.members().any(|it| it == self.holder) && self.committed.epoch <= pair.epoch
    }

    /// Whether a witness that has only its `saved` map may take this mark when it has asked for it. If a shard has gone on
    /// without that witness, the mark that it has already may be the only proof that the shard's disks were old.
    pub fn may_be_fetched(&self, saved: &ClusterMap) -> bool {
        let newest = saved.shards.get(self.shard.0 as usize).and_then(|placement| placement.newest());
        newest.is_some_and(|pair| self.is_from(pair))
    }

    /// Whether this proves that the disk of that `start` was old.
    pub(crate) fn refutes(&self, start: &ColdStart, map: &ClusterMap) -> bool {
        (start.shard, start.history, start.lost_through) == (self.shard, map.catalog.history, None)
            && self.is_from(start.ended)
            && start.tip < self.committed
            // Until a later epoch is active, the shard may yet go on from a better disk.
            && map.placement(start.shard).active.is_some_and(|active| start.ended.epoch < active.epoch)
    }
}

/// The highest mark of each shard.
#[derive(Debug, Default)]
pub struct CommitMarks(BTreeMap<ShardId, CommitMark>);

impl CommitMarks {
    /// Returns whether any of them is news.
    pub fn add(&mut self, marks: &[CommitMark]) -> bool {
        let mut has_news = false;
        for mark in marks {
            if self.0.get(&mark.shard).is_none_or(|known| known.committed < mark.committed) {
                self.0.insert(mark.shard, *mark);
                has_news = true;
            }
        }
        has_news
    }

    /// The position that `shard` is known to have committed. Only a holder of the active epoch is believed.
    pub fn committed(&self, map: &ClusterMap, shard: ShardId) -> Option<Position> {
        let (mark, active) = (self.0.get(&shard)?, map.placement(shard).active?);
        mark.is_from(active).then_some(mark.committed)
    }

    pub(crate) fn of(&self, shard: ShardId) -> Option<&CommitMark> {
        self.0.get(&shard)
    }

    /// The marks that say more than `map` does.
    pub fn beyond(&self, map: Option<&ClusterMap>) -> Vec<CommitMark> {
        self.0.values().filter(|mark| map.is_none_or(|map| is_beyond(mark, map))).copied().collect()
    }
}

/// Decides when a server's primaries tell their witnesses, and who those are.
#[derive(Debug, Default)]
pub(crate) struct MarkSender {
    sent: Option<Time>,
}

impl MarkSender {
    pub fn poll(
        &mut self,
        now: Time,
        map: &ClusterMap,
        me: Member,
        replicas: &[ReplicaReport],
    ) -> Vec<(ServerId, Vec<CommitMark>)> {
        if now < *self.sent.get_or_insert(now) + CommitMark::interval(map) {
            return Vec::new();
        }
        self.sent = Some(now);
        let for_witness = |server| {
            let its = CommitMark::for_witness(server, map, me, replicas);
            (!its.is_empty()).then_some((server, its))
        };
        witnesses(map, me.server).filter_map(for_witness).collect()
    }
}

fn is_beyond(mark: &CommitMark, map: &ClusterMap) -> bool {
    map.committed.get(mark.shard.0 as usize).is_some_and(|&recorded| recorded < mark.committed)
        || map.cold_starts.iter().any(|start| mark.refutes(start, map))
}

/// The next servers by id, on as many machines as can be: the disks of one machine are put back together.
fn witnesses(map: &ClusterMap, me: ServerId) -> impl Iterator<Item = ServerId> {
    let mut on_machine = BTreeMap::<&str, usize>::new();
    let mut ranked = Vec::new();
    for (&server, entry) in map.servers.range(me..).chain(map.servers.range(..me)) {
        if server == me || entry.state != ServerState::Dead {
            let earlier = on_machine.entry(&entry.contact.machine).or_default();
            ranked.push((std::mem::replace(earlier, *earlier + 1), server));
        }
    }
    ranked.sort_by_key(|&(earlier, _)| earlier);
    ranked.into_iter().map(|(_, server)| server).filter(move |&server| server != me).take(WITNESSES)
}
