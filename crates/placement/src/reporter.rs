//! A server's side of its exchange with the coordinators.

use std::sync::Arc;

use embank_wire::{ServerId, Time};

use crate::hang_limit::HangLimit;
use crate::lineage::MapVersion;
use crate::map::{ClusterMap, ClusterSettings, Contact, CoordinatorId, Member, Pair};
use crate::map_relay::MapRelay;
use crate::marks::{CommitMark, CommitMarks, MarkSender};
use crate::reachability::Reachability;
use crate::report::{HeartbeatAck, ReplicaReport, Report, Space, summary};
use crate::server_maps::ServerMaps;

/// How a server's saves of the map have lately gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MapSaves {
    /// Any failure was a passing one.
    Work,
    /// Every one has failed for a while.
    Fail,
    /// They failed, and too few have succeeded in a row since.
    OnTrial,
}

/// Decides when a server reports, and which maps it obeys.
#[derive(Debug)]
pub struct Reporter {
    last: Report,
    maps: ServerMaps,
    map_saves: MapSaves,
    /// It could not save a catalog, and its saves have not come to work since.
    is_stuck: bool,
    relay: MapRelay,
    /// The commit marks of the shards that this server is a witness for.
    marks: CommitMarks,
    mark_sender: MarkSender,
    reachability: Reachability,
    settings: ClusterSettings,
    leader: Option<CoordinatorId>,
    leader_heard: Time,
    /// No shard depends on an earlier run of this server any more.
    has_succeeded: bool,
    /// Since when this process has run without a pause, and when it last did.
    awake: (Time, Time),
    hang_limit: HangLimit,
    /// `None` if a report is due at once.
    sent: Option<Time>,
}

impl Reporter {
    /// The reporter of a process that has just started, and found the map `saved` on its disk.
    pub fn new(member: Member, contact: Contact, clean_start: bool, saved: Option<Arc<ClusterMap>>) -> Self {
        let last = Report {
            member,
            sequence: 0,
            contact,
            revision: 0,
            newest_map: MapVersion::default(),
            silent_leader: None,
            leaving: false,
            disk_full: false,
            free: Space::AMPLE,
            hung: false,
            clean_start,
            replicas: Vec::new(),
            marks: Vec::new(),
        };
        Self {
            last,
            maps: ServerMaps::new(saved),
            map_saves: MapSaves::Work,
            is_stuck: false,
            relay: MapRelay::default(),
            marks: CommitMarks::default(),
            mark_sender: MarkSender::default(),
            reachability: Reachability::default(),
            settings: ClusterSettings::new(0, 0),
            leader: None,
            leader_heard: Time::default(),
            has_succeeded: false,
            awake: Default::default(),
            hang_limit: HangLimit::default(),
            sent: None,
        }
    }

    /// Notes that a coordinator answered.
    pub fn handle_heartbeat_ack(&mut self, now: Time, heartbeat_ack: HeartbeatAck) {
        if heartbeat_ack.reaches_store && self.leader == Some(heartbeat_ack.coordinator) {
            self.leader_heard = now;
        }
    }

    /// The servers to ping, besides the coordinators.
    pub fn followers(&self) -> impl Iterator<Item = Member> {
        self.reachability.followers()
    }

    /// Notes that a follower answered a ping.
    pub fn handle_pong(&mut self, at: Time, from: Member) {
        self.reachability.handle_pong(at, from);
    }

    /// Takes a coordinator's map, or one that a peer passes on. Call [`Self::poll_map_to_save`] and [`Self::poll_map_to_obey`] afterwards.
    ///
    /// Replicas obey it if it is the newest so far and knows of this run. The second condition proves
    /// that it is no older than the process, which a revision read from disk could not.
    pub fn handle_map(&mut self, now: Time, map: Arc<ClusterMap>) {
        if !self.maps.accept(&map) || map.revision <= self.last.revision {
            return;
        }
        self.last.revision = map.revision;
        self.settings = map.settings;
        if self.leader != map.leader {
            self.leader = map.leader;
            self.leader_heard = now;
        }
        let me = self.last.member;
        self.reachability.handle_map(&map, me);
        let pairs = map.shards.iter().flat_map(|placement| placement.active.iter().chain(&placement.forming));
        self.has_succeeded = pairs.flat_map(Pair::members).all(|run| run.server != me.server || run == me);
        if map.servers.get(&me.server).is_some_and(|entry| entry.incarnation == me.incarnation) {
            self.maps.obey(map);
        }
    }

    /// The newest map that this server has. Offer it to any coordinator that sends an older one.
    pub fn newest_map(&self) -> Option<&Arc<ClusterMap>> {
        self.maps.newest()
    }

    /// The peers to send [`Self::newest_map`] to, since they may have missed it. Call it after each report.
    pub fn poll_peers_to_tell(&mut self, now: Time) -> Vec<ServerId> {
        let Some(map) = self.maps.newest() else { return Vec::new() };
        let servers = self.relay.poll(now, map, &self.last.replicas);
        servers.into_iter().filter(|&server| server != self.last.member.server).collect()
    }

    /// The witnesses to tell how far this server's shards have got. Call it after each report.
    pub fn poll_marks_to_send(&mut self, now: Time) -> Vec<(ServerId, Vec<CommitMark>)> {
        let Some(map) = self.maps.newest() else { return Vec::new() };
        self.mark_sender.poll(now, map, self.last.member, &self.last.replicas)
    }

    /// Takes another server's marks, or those that an earlier run saved. Returns whether [`Self::marks`] should be saved.
    pub fn handle_marks(&mut self, marks: &[CommitMark]) -> bool {
        self.marks.add(marks)
    }

    /// What this server knows of others' shards, beyond the record in its map.
    pub fn marks(&self) -> Vec<CommitMark> {
        self.marks.beyond(self.maps.newest().map(Arc::as_ref))
    }

    /// A map to write to the disk, in place of the last. Call [`Self::handle_map_saved`] once it is synced.
    pub fn poll_map_to_save(&mut self) -> Option<Arc<ClusterMap>> {
        self.maps.poll_save()
    }

    /// Notes that `map` is on the disk. Call [`Self::poll_map_to_obey`] afterwards.
    pub fn handle_map_saved(&mut self, map: &ClusterMap) {
        self.maps.handle_saved(map);
    }

    /// The map to hand to the replicas, if there is a new one. It has only the tables that are saved.
    pub fn poll_map_to_obey(&mut self) -> Option<Arc<ClusterMap>> {
        self.maps.poll_obey()
    }

    /// Whether the next run may claim a clean start, if this one syncs its logs before it stops.
    /// That must not cover up a crash before this run, while a shard depends on the run that crashed.
    pub fn can_stop_cleanly(&self) -> bool {
        self.last.clean_start || self.has_succeeded
    }

    /// Asks for this server's shards to be handed over. [`ClusterMap::may_stop`] tells when they are.
    pub fn leave(&mut self) {
        self.last.leaving = true;
        self.sent = None;
    }

    /// Says how much room there is. If the disk stays full, the shards go to servers that have some.
    pub fn set_free_space(&mut self, free: Space) {
        (self.last.free, self.last.disk_full) = (free, free.disk_bytes == 0);
    }

    /// Says how the saves of the map go.
    pub fn set_map_saves(&mut self, saves: MapSaves) {
        self.map_saves = saves;
    }

    /// The report for every coordinator, if one is due or a replica has news.
    pub fn poll_report(&mut self, now: Time, mut replicas: Vec<ReplicaReport>) -> Option<Report> {
        self.is_stuck = match self.map_saves {
            // A full disk has its own rule.
            _ if self.last.disk_full => false,
            MapSaves::Work => false,
            MapSaves::Fail => self.is_stuck || self.maps.has_unsaved_catalog(),
            MapSaves::OnTrial => self.is_stuck,
        };
        self.last.hung = self.is_hung(now, &replicas) || self.is_stuck;
        self.reachability.excuse(&mut replicas, now, self.awake.0, self.settings.failure_timeout);
        let has_news = !replicas.iter().map(summary).eq(self.last.replicas.iter().map(summary));
        if !has_news && now < self.next_wake() {
            return None;
        }
        let is_silent = now >= self.leader_heard + self.settings.failure_timeout;
        self.last.silent_leader = self.leader.filter(|_| is_silent);
        (self.last.replicas, self.last.marks) = (replicas, self.marks());
        self.last.newest_map = self.newest_map().map(|map| map.version()).unwrap_or_default();
        self.last.sequence += 1;
        self.sent = Some(now);
        Some(self.last.clone())
    }

    /// When the next report is due.
    pub fn next_wake(&self) -> Time {
        self.sent.map_or(Time::default(), |sent| sent + self.settings.heartbeat())
    }

    /// Whether a replica stood still while we ran. If the whole process was paused, nothing is wrong with it now.
    fn is_hung(&mut self, now: Time, replicas: &[ReplicaReport]) -> bool {
        let (since, last) = self.awake;
        let since = if now > last + self.settings.failure_timeout / 2 { now } else { since };
        self.awake = (since, now);
        let stall = replicas.iter().map(|replica| now - replica.ran_at.max(since).min(now)).max();
        self.hang_limit.is_passed_by(stall.unwrap_or_default(), now, self.settings.failure_timeout)
    }
}
