//! Which servers have the memory, the disk and the open files for another copy of a shard.
//!
//! Room is reserved before a copy starts, so a rebuild never fills a server and stops its other shards. A shard
//! that fits nowhere still gets a backup, since writes need one. That backup takes the log and no rows.
//! Even that takes open files, and a server that ran out of those would stop. So the shard waits if no server has them.

use std::collections::BTreeMap;

use embank_planted::planted;
use embank_rows::ShardId;
use embank_wire::ServerId;

use crate::map::{ClusterMap, Member, Placement};
use crate::monitor::Monitor;
use crate::report::{RowsHeld, Space};

/// A copy must leave one part in this many of a server's memory free, for its shards to grow into.
/// One that is under way is stopped at half of that, so that it does not start and stop by turns.
const SLACK_DIVISOR: u64 = 20;
/// A copy takes its size on disk for the rows, and up to as much again for the log.
const DISK_PER_BYTE: i128 = 2;
/// An archive takes as much once more, since it keeps its base until the next is whole.
const ARCHIVE_DISK_PER_BYTE: i128 = 3;

/// What each server will have left once the copies under way have ended.
pub(crate) struct FreeSpace<'a> {
    monitor: &'a Monitor,
    /// The memory that a whole copy of each shard takes.
    sizes: Vec<u64>,
    /// The size of its rows, which is more than that if some may stay on disk.
    rows_sizes: Vec<u64>,
    left: BTreeMap<ServerId, Left>,
}

/// In bytes, but for the replicas. Less than nothing is left if shards have grown since their room was reserved.
#[derive(Clone, Copy)]
struct Left {
    memory: i128,
    disk: i128,
    slack: i128,
    replicas: i128,
}

impl<'a> FreeSpace<'a> {
    pub fn of(map: &ClusterMap, monitor: &'a Monitor) -> Self {
        let sizes = map.placements().map(|(shard, _)| monitor.known_size(shard)).collect();
        let mut space = Self { monitor, sizes, rows_sizes: vec![0; map.shards.len()], left: BTreeMap::new() };
        for report in monitor.reports() {
            let Space { memory_budget_bytes, memory_bytes, disk_bytes, max_replicas } = report.free;
            let replicas = i128::from(max_replicas.unwrap_or(u32::MAX)) - report.replicas.len() as i128;
            let slack = (memory_budget_bytes / SLACK_DIVISOR).into();
            space.left.insert(
                report.member.server,
                Left { memory: memory_bytes.into(), disk: disk_bytes.into(), slack, replicas },
            );
            for replica in &report.replicas {
                let size = &mut space.sizes[replica.shard.0 as usize];
                *size = replica.memory_bytes.max(*size);
                let size = &mut space.rows_sizes[replica.shard.0 as usize];
                *size = replica.rows_bytes.max(*size);
            }
        }
        map.placements().for_each(|(shard, placement)| space.count(shard, placement, 1));
        space
    }

    /// Reserves the room for all of a shard's copies or, if `sign` is -1, gives it back.
    pub fn count(&mut self, shard: ShardId, placement: &Placement, sign: i128) {
        for member in placement.members().filter(|&member| Some(member) != placement.log_only_backup()) {
            self.reserve_in_role(shard, member, placement.is_archive(member), sign);
        }
        for member in placement.members().filter(|&member| self.monitor.replica(member, shard).is_none()) {
            self.left.entry(member.server).and_modify(|left| left.replicas -= sign);
        }
    }

    /// The memory that a whole copy of `shard` takes.
    pub fn size(&self, shard: ShardId) -> u64 {
        self.sizes[shard.0 as usize]
    }

    /// Whether `member` has too little memory or disk left for its shards to grow into.
    pub fn is_full(&self, member: Member) -> bool {
        self.left.get(&member.server).is_some_and(|left| left.memory < left.slack || left.disk <= 0)
    }

    /// Whether it is short of memory, by more than a copy that it has just been given could explain.
    pub fn lacks_memory(&self, member: Member) -> bool {
        self.left.get(&member.server).is_some_and(|left| left.memory < left.slack / 2)
    }

    /// Whether `member` has the rows of `shard`, or room that is reserved for them, or room to reserve.
    pub fn has_room(&self, map: &ClusterMap, shard: ShardId, member: Member) -> bool {
        planted!(Bug::IgnoresFreeSpace, return true);
        let (placement, needed) = (map.placement(shard), self.needed(shard, member));
        let is_reserved = placement.members().any(|it| it == member)
            && placement.log_only_backup() != Some(member)
            && !placement.is_archive(member);
        // An archive that leads only to pass its log on is a member too, though it was never asked for the memory.
        if self.monitor.is_archived(member, shard) && !self.needs_copy(shard, member) {
            let unreserved = if is_reserved { 0 } else { needed };
            return self.left.get(&member.server).is_some_and(|left| left.memory - unreserved >= left.slack);
        }
        let fits = |left: &Left| {
            left.memory - needed >= left.slack && left.disk >= self.disk_needed(shard, member) * DISK_PER_BYTE
        };
        is_reserved
            || !self.needs_copy(shard, member)
            || (self.left.get(&member.server).is_some_and(fits) && self.has_files(map, shard, member))
    }

    /// The same, for a server that is to keep only files if it `is_archive`.
    pub fn has_room_in_role(
        &self,
        map: &ClusterMap,
        shard: ShardId,
        member: Member,
        is_archive: bool,
    ) -> bool {
        if !is_archive {
            return self.has_room(map, shard, member);
        }
        if !self.needs_copy(shard, member) {
            return self.has_room_for_next_base(shard, member);
        }
        let fits = |left: &Left| left.disk >= self.base_size(shard) * ARCHIVE_DISK_PER_BYTE;
        map.placement(shard).is_archive(member)
            || (self.left.get(&member.server).is_some_and(fits) && self.has_files(map, shard, member))
    }

    /// Whether `member`, which has the rows of `shard`, has the disk for a new base beside them.
    pub fn has_room_for_next_base(&self, shard: ShardId, member: Member) -> bool {
        let arrived = self.monitor.replica(member, shard).map_or(0, |replica| replica.next_base_bytes);
        let to_come = self.base_size(shard) - i128::from(arrived);
        self.left.get(&member.server).is_some_and(|left| left.disk >= to_come)
    }

    /// Whether `member` has a replica of `shard`, or is about to open one, or has the open files for one more.
    pub fn has_files(&self, map: &ClusterMap, shard: ShardId, member: Member) -> bool {
        self.left.get(&member.server).is_none_or(|left| left.replicas > 0)
            || self.monitor.replica(member, shard).is_some()
            || map.placement(shard).members().any(|it| it == member)
    }

    /// Starts the copies that have come to fit, and stops those that no longer do.
    pub fn review(&mut self, map: &mut ClusterMap) {
        for shard in (0..map.settings.shards).map(ShardId) {
            let i = shard.0 as usize;
            // An archive needs no memory, and a learner whose disk fills is dropped in any case.
            if let Some(learner) =
                map.shards[i].learner.filter(|it| !it.is_archive && self.is_short(shard, it.member))
            {
                map.shards[i].drop_learner();
                self.reserve(shard, learner.member, -1);
            }
            let Some(backup) = map.shards[i].newest().and_then(|pair| pair.backup) else { continue };
            if !map.shards[i].lacks_room && !map.shards[i].fully_replicated && self.is_short(shard, backup) {
                map.shards[i].lacks_room = true;
                self.reserve(shard, backup, -1);
            } else if map.shards[i].lacks_room
                && map.shards[i].learner.is_none()
                && self.has_room(map, shard, backup)
            {
                map.shards[i].lacks_room = false;
                self.reserve(shard, backup, 1);
            }
        }
    }

    /// Whether `member` is waiting for rows that would take it past its room.
    fn is_short(&self, shard: ShardId, member: Member) -> bool {
        planted!(Bug::IgnoresFreeSpace, return false);
        self.needs_copy(shard, member)
            && self.left.get(&member.server).is_some_and(|left| left.memory < left.slack / 2 || left.disk < 0)
    }

    fn needs_copy(&self, shard: ShardId, member: Member) -> bool {
        self.monitor
            .replica(member, shard)
            .is_none_or(|it| it.rows == RowsHeld::Missing || it.tip.index.0 == 0)
    }

    /// How much more memory `member` will take for `shard`, as its rows arrive or are read from its disk.
    fn needed(&self, shard: ShardId, member: Member) -> i128 {
        match self.monitor.replica(member, shard) {
            Some(replica) if replica.rows == RowsHeld::Ready && replica.tip.index.0 > 0 => 0,
            replica => (self.size(shard) - replica.map_or(0, |replica| replica.memory_bytes)).into(),
        }
    }

    /// How much more of its disk `member` will take for a copy of `shard`.
    fn disk_needed(&self, shard: ShardId, member: Member) -> i128 {
        let arrived = self.monitor.replica(member, shard).map_or(0, |replica| replica.rows_bytes);
        self.needed(shard, member).max((self.rows_sizes[shard.0 as usize] - arrived).into())
    }

    fn base_size(&self, shard: ShardId) -> i128 {
        self.rows_sizes[shard.0 as usize].into()
    }

    fn reserve_in_role(&mut self, shard: ShardId, member: Member, is_archive: bool, sign: i128) {
        if !is_archive {
            self.reserve(shard, member, sign);
        } else if self.needs_copy(shard, member) {
            let bytes = self.base_size(shard) * sign;
            self.left.entry(member.server).and_modify(|left| left.disk -= bytes);
        }
    }

    /// Reserves the room for a copy or, if `sign` is -1, gives it back.
    fn reserve(&mut self, shard: ShardId, member: Member, sign: i128) {
        let needed = self.needed(shard, member) * sign;
        let disk_needed =
            if self.needs_copy(shard, member) { self.disk_needed(shard, member) * sign } else { 0 };
        if let Some(left) = self.left.get_mut(&member.server) {
            left.memory -= needed;
            left.disk -= disk_needed;
        }
    }
}
