//! What servers and coordinators tell each other.

use std::time::Duration;

use embank_rows::{ShardId, TableId};
use embank_wire::status::Rebuild;
use embank_wire::{Epoch, Time};
use serde::{Deserialize, Serialize};

use crate::lineage::MapVersion;
use crate::map::{ClusterMap, Contact, CoordinatorId, Member, Pair, Position};
use crate::marks::CommitMark;

/// A server's heartbeat. Each is complete, so that a coordinator needs no memory of earlier ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Who reports.
    pub member: Member,
    /// Orders the reports of one run.
    pub sequence: u64,
    /// Where it is.
    pub contact: Contact,
    /// The newest map that this run has seen.
    pub revision: u64,
    /// The newest map that it has, counting the one that it found on its disk.
    pub newest_map: MapVersion,
    /// That map's leader, if it has stopped answering.
    pub silent_leader: Option<CoordinatorId>,
    /// It was asked to stop.
    pub leaving: bool,
    /// Its disk has no room for writes.
    pub disk_full: bool,
    /// The room that it has for more rows.
    pub free: Space,
    /// One of its replicas has not run for seconds, though the rest of the process does. Or they all wait for
    /// tables that it cannot save, or did until lately.
    pub hung: bool,
    /// Its previous run synced its logs before it stopped.
    pub clean_start: bool,
    /// Every replica that it has.
    pub replicas: Vec<ReplicaReport>,
    /// What it knows of other servers' shards, beyond the record in its map.
    pub marks: Vec<CommitMark>,
}

/// The room that a server has for more rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// All the memory that its rows may take.
    pub memory_budget_bytes: u64,
    /// What is left of that.
    pub memory_bytes: u64,
    /// What is left on its disk, above the reserve.
    pub disk_bytes: u64,
    /// How many replicas it has the open files for, if that is bounded.
    pub max_replicas: Option<u32>,
}

impl Space {
    /// Room for anything.
    pub const AMPLE: Self = Self {
        memory_budget_bytes: u64::MAX,
        memory_bytes: u64::MAX,
        disk_bytes: u64::MAX,
        max_replicas: None,
    };
}

/// The state of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// Its shard.
    pub shard: ShardId,
    /// The newest epoch that this run has been told of.
    pub epoch: Epoch,
    /// Its log holds the entries after this one.
    pub base: Position,
    /// Its log's last entry.
    pub tip: Position,
    /// The last entry that it knows to be committed.
    pub committed: Position,
    /// Whether it has the rows as well as the log.
    pub rows: RowsHeld,
    /// The memory that its rows need, those still arriving included, if as many as may stay on disk.
    pub memory_bytes: u64,
    /// A sync has been outstanding for too long.
    pub disk_stalled: bool,
    /// From a primary: how its backup is doing. It is caught up only once the third holder is too, and the primary's
    /// own log is ready.
    pub backup: Option<FollowerStatus>,
    /// From a primary: how its learner is doing.
    pub learner: Option<(Member, FollowerStatus)>,
    /// From a primary: what its backup, or else its third holder, has to do before it could take over at once.
    pub rebuild: Option<Rebuild>,
    /// When it last ran, by its server's clock. It runs at least once in each heartbeat.
    pub ran_at: Time,
    /// How long its oldest outstanding sync had been waited for by then.
    pub sync_wait: Duration,
    /// From a primary: it writes nothing more under a catalog that is older than this revision.
    pub catalog: u64,
    /// Where the log ends of the older rows that its server keeps until this copy is whole.
    pub former: Option<Position>,
    /// From a primary: the tables of that catalog whose `min_count` some host may still be ignoring.
    pub notices: SomeTables,
    /// How its log has waited for its own disk.
    pub disk_waits: Waits,
    /// From a primary: how it has waited for its backup, in this epoch.
    pub backup_waits: Waits,
    /// From a primary: the same for its learner.
    pub learner_waits: Waits,
    /// What its rows take in extents.
    pub rows_bytes: u64,
    /// It has lately failed to read a row from its disk, so it cannot give anyone a copy.
    pub has_unreadable_rows: bool,
    /// Its server needs the room of the shard's older rows, and keeps them until the primary has read its own whole.
    pub is_former_in_the_way: bool,
    /// From a primary: how its third holder is doing, if it has one.
    pub third: Option<FollowerStatus>,
    /// From a primary: how it has waited for that one, in this epoch.
    pub third_waits: Waits,
    /// It keeps only files. Its `rows` are then [`RowsHeld::Loading`] for as long as it has a base.
    pub is_archive: bool,
    /// From an archive: it has long been one, so it should load its files once to show that they give the rows.
    pub is_load_due: bool,
    /// From a primary: a former follower with part of a copy of the rows, which is further on than any present one.
    pub interrupted_copy: Option<Member>,
    /// It found its rows on its disk when it started, and has yet to read them all. They could still prove damaged.
    pub is_unread: bool,
    /// From an archive: how much of its next base is on its disk.
    pub next_base_bytes: u64,
}

/// A log's waits for one disk or follower to save entries, or to answer at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// How many have ended.
    pub count: u64,
    /// How long those took together.
    pub total_us: u64,
    /// How long the one that has not ended has taken so far.
    pub open_us: u64,
}

/// A set of tables that may have too many: those whose ids are a multiple of 64 apart are one to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SomeTables(u64);

impl SomeTables {
    /// Whether it has any of the `others`.
    pub fn meets(self, others: Self) -> bool {
        self.0 & others.0 != 0
    }
}

impl FromIterator<TableId> for SomeTables {
    fn from_iter<I: IntoIterator<Item = TableId>>(tables: I) -> Self {
        Self(tables.into_iter().fold(0, |bits, table| bits | 1 << (table.0 % 64)))
    }
}

/// How much of a shard's rows a replica has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RowsHeld {
    /// It has only a log that starts in the middle, and waits for a copy.
    Missing,
    /// They are on its disk, and it is reading them or replaying the log, or is an archive that has yet to.
    Loading,
    /// It could serve.
    Ready,
}

impl RowsHeld {
    /// Whether a replica that has so much lacks nothing, given whether it `is_archive`.
    pub fn is_whole(self, is_archive: bool) -> bool {
        self >= if is_archive { Self::Loading } else { Self::Ready }
    }
}

/// A primary's opinion of another holder or of its learner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FollowerStatus {
    /// It is catching up.
    Behind,
    /// A holder has logged this epoch's first entry; a learner has the rows and keeps up with the log.
    CaughtUp,
    /// It does not answer, or does not get anywhere.
    Stalled,
    /// A learner that is caught up, has all that is committed, and is waited for until the epoch ends.
    Level,
}

/// A coordinator's answer to a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatAck {
    /// Who answers.
    pub coordinator: CoordinatorId,
    /// It has lately reached the store that holds the map.
    pub reaches_store: bool,
}

impl Report {
    /// Whether it may call for a decision, if `before` was the last of its run.
    pub(crate) fn is_news_since(&self, before: &Self) -> bool {
        let state = |it: &Self| (it.revision, it.silent_leader, it.leaving, it.disk_full, it.hung);
        state(self) != state(before)
            || !self.replicas.iter().map(summary).eq(before.replicas.iter().map(summary))
    }

    /// Its replica of `shard`. They must be in order, as the coordinator keeps them.
    pub(crate) fn replica(&self, shard: ShardId) -> Option<&ReplicaReport> {
        Some(&self.replicas[self.replicas.binary_search_by_key(&shard, |replica| replica.shard).ok()?])
    }
}

impl ReplicaReport {
    /// Its `rows`, if it is from this `member` of `pair`. An archive with a base is as ready as it has to be.
    pub fn rows_in_role(&self, pair: Pair, member: Member) -> RowsHeld {
        let is_whole = self.rows.is_whole(self.is_archive && pair.archive() == Some(member));
        if is_whole { RowsHeld::Ready } else { self.rows }
    }

    /// From the primary of `pair`: each of its followers, the learner included, with how it is doing.
    pub fn followers(&self, pair: Pair) -> impl Iterator<Item = (Member, FollowerStatus)> + use<> {
        let third = pair.third.map(|third| third.member).zip(self.third);
        pair.backup.zip(self.backup).into_iter().chain(third).chain(self.learner)
    }

    /// Whether this replica has rows that another's `log` carries on from.
    pub(crate) fn has_rows_for(&self, log: &ReplicaReport, map: &ClusterMap) -> bool {
        // It has applied entries that an accepted loss went on without, and that cannot be undone.
        let has_forked = map.given_up.get(&self.shard).is_some_and(|given_up| {
            given_up.includes(self.tip)
                && self.committed.index > given_up.after.index
                && log.tip.epoch >= given_up.before
                && map.placement(self.shard).active.is_some_and(|pair| pair.epoch >= given_up.before)
        });
        self.rows != RowsHeld::Missing && self.tip >= log.base && !has_forked
    }

    /// Whether it should go to the coordinators at once, if `before` was the last that did.
    pub fn is_news_since(&self, before: &Self) -> bool {
        summary(self) != summary(before)
    }
}

/// The part of a report that a coordinator may be waiting for: all but the log's steady growth.
pub(crate) fn summary(report: &ReplicaReport) -> impl PartialEq + use<> {
    let ReplicaReport { shard, epoch, tip, rows, disk_stalled, backup, learner, rebuild, catalog, .. } =
        *report;
    let (rows, followers) = (
        (rows, report.is_archive, report.is_unread),
        (backup, report.third, learner, report.interrupted_copy),
    );
    (shard, epoch, tip.epoch, rows, disk_stalled, followers, rebuild.is_some(), catalog, report.notices)
}
