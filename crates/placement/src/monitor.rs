//! What one coordinator has heard lately, and so whom it takes for dead. None of it is stored.
//!
//! The times here are for the default failure timeout of 1 s. `journal/design/failure-detection.md` has the reasons.
//!
//! - A server's connection ends and a new one is refused, or it has a new incarnation: it has crashed, and its shards
//!   get new pairs at once. Linux frees a process's memory before it closes its sockets, so a server of tens of
//!   gigabytes is more likely found by its silence.
//! - It sends neither reports nor pings for 1 s: it is dead or paused, and its shards get new pairs.
//! - Its connection is silent, but its pings arrive: the link is congested, and nothing is done for 30 s.
//! - More than half are silent or refuse at once: the coordinator suspects itself, and waits 5 s.
//! - A backup answers neither its primary nor its pings for 1.25 s: the two are kept apart for 10 s. If the next backup
//!   fails too, within 45 s, the primary goes.
//! - It answers pings, but no new connection carries a full packet for 8 s: the same.
//! - A worker cannot connect to a server for 8 s: its backups lead instead, until 30 s after the last such word.
//! - A learner gets nowhere for 8 s: its move is given up, and tried again later.
//! - A replica has not run for 4 s, a sync takes 8 s, maps do not reach a server, or it gets SIGTERM: its shards go to
//!   servers that are well, if there are any. After SIGTERM a primary serves on while its backup replays. A sync gets its
//!   8 s for each 64 MiB, and a server that was only slow gets longer than 4 s the next time.
//! - A disk is full for 2 s: its shards are copied to servers that have room, and it [keeps](crate::kept_copies) each until then.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_planted::planted;
use embank_rows::ShardId;
use embank_wire::{ServerId, Time};

use crate::eligibility::{self, Candidate};
use crate::lateness::{Evidence, Sample};
use crate::map::{
    ClusterMap, Contact, Incarnation, Member, Pair, Placement, Position, ServerEntry, ServerState,
};
use crate::marks::{CommitMark, CommitMarks};
use crate::overflows::Overflows;
use crate::reachability::EXCUSED_TIMEOUTS;
use crate::report::{FollowerStatus, ReplicaReport, Report, RowsHeld};
use crate::slow_servers::{SlowServers, Standing};

const MAX_RETIRED: usize = 256;
/// A dead server stays in the map for this long, so that an operator can see which it was.
const DEAD_SERVER_SHOWN: Duration = Duration::from_secs(3600);

/// A server that refuses connections is dead after this fraction of a failure timeout. The wait costs little, since
/// its lease has to run out anyway, and it shows whether the whole cluster is being stopped.
const CRASH_DELAY_SHARE: u32 = 20;

/// A server that said it was starting is waited for this long, or for a failure timeout if that is longer.
const STARTING_SILENCE: Duration = Duration::from_secs(2);

/// A worker's word that it cannot reach a server is about this much of the past.
const WORKERS_PATIENCE: Duration = Duration::from_secs(8);
/// It counts for this long. The worker repeats it every few seconds.
const OUT_OF_REACH: Duration = Duration::from_secs(30);

// The rest are in failure timeouts.
/// When most servers fall silent at once, the fault is more likely ours: wait this long instead.
const MASS_SILENCE_TIMEOUTS: u32 = 5;
/// How long a server must have been reporting before shards are moved to it by choice.
const PROBATION_TIMEOUTS: u32 = 2;
/// How long a disk may be full before its shards are taken elsewhere.
const DISK_FULL_TIMEOUTS: u32 = 2;
/// How long two servers are kept apart after one could not replicate to the other.
const BROKEN_LINK_TIMEOUTS: u32 = 10;
/// How long that counts against both. It must outlast the excuses of the next follower, whose pings may pass too.
const BLAME_TIMEOUTS: u32 = EXCUSED_TIMEOUTS * 3 / 2;

#[derive(Debug)]
pub(crate) struct Monitor {
    timeout: Duration,
    servers: BTreeMap<ServerId, LastReport>,
    /// The runs that are reading their disks and cannot report yet: when each last said so, and of which shards.
    starting: BTreeMap<Member, (Time, Vec<ShardId>)>,
    /// Each server's first run since it last served in a cluster with all its copies.
    first_returns: BTreeMap<ServerId, Incarnation>,
    /// The runs that are known to have ended, by better proof than a network can give.
    exited: BTreeSet<Member>,
    /// When a worker last said that it cannot reach each of these.
    out_of_reach: BTreeMap<Member, Time>,
    /// When a primary last complained of a follower that we could hear. The lower member comes first.
    broken_links: BTreeMap<(Member, Member), Time>,
    /// The highest commit reported for each shard.
    known_committed: BTreeMap<ShardId, Position>,
    /// And the highest that a witness has passed on.
    marks: CommitMarks,
    /// And what holders last reported before they restarted. A leader that is younger than we are has not heard that.
    last_words: CommitMarks,
    /// The memory that each shard's rows took when a primary last had them all.
    known_sizes: BTreeMap<ShardId, u64>,
    slow_servers: SlowServers,
    overflows: Overflows,
    /// Silence counts only from here: before it, we were not running ourselves.
    listening_since: Time,
    /// When another coordinator was last the leader.
    stood_by: Time,
    /// When most servers were last silent at once.
    suspected: Time,
    /// When something last happened that may call for a decision.
    news_at: Time,
    now: Time,
}

/// How the last attempt to dial a server's advertised address went, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Dial {
    Reached,
    Untried,
    Failed,
}

#[derive(Debug)]
struct LastReport {
    report: Report,
    dial: Dial,
    at: Time,
    /// When it last pinged us, and had heard our answers.
    pinged: Time,
    /// When a connection to it was refused, if it has not been heard since.
    refused: Option<Time>,
    /// The start of its current unbroken run of reports.
    since: Time,
    /// When it last had our map, or at least a newer one than before.
    informed: Time,
    /// When its disk last had room.
    had_disk_space: Time,
    /// Whether any of its replicas says so. A failover asks that for every shard.
    disk_stalled: bool,
    /// Whether any of its logs has been waiting on a full disk.
    waits_for_room: bool,
    /// Whether it sends rows to another server, or any of its own are not ready.
    is_copying: bool,
    /// The shards of which its previous run kept only files.
    archives_before: Vec<ShardId>,
}

impl Monitor {
    pub fn new(timeout: Duration, now: Time) -> Self {
        let (servers, starting, exited, broken_links, known_committed) = Default::default();
        Self {
            timeout,
            servers,
            starting,
            exited,
            broken_links,
            known_committed,
            known_sizes: BTreeMap::new(),
            first_returns: BTreeMap::new(),
            out_of_reach: BTreeMap::new(),
            marks: CommitMarks::default(),
            last_words: CommitMarks::default(),
            slow_servers: SlowServers::new(timeout, now),
            overflows: Overflows::default(),
            listening_since: now,
            stood_by: now,
            suspected: now,
            news_at: now,
            now,
        }
    }

    pub fn tick(&mut self, now: Time) {
        if now > self.now + self.timeout / 2 {
            self.listening_since = now;
        }
        self.now = now;
        self.broken_links.retain(|_, at| now < *at + self.timeout * BLAME_TIMEOUTS);
        self.out_of_reach.retain(|_, at| now < *at + OUT_OF_REACH);
        let silence = self.timeout.max(STARTING_SILENCE);
        self.starting.retain(|_, (at, _)| now < self.listening_since.max(*at) + silence);
    }

    /// Returns whether that run has yet to report.
    pub fn handle_starting(&mut self, member: Member, shards: Vec<ShardId>) -> bool {
        let has_reported = self.servers.get(&member.server).is_some_and(|it| it.report.member == member);
        if !has_reported {
            self.starting.insert(member, (self.now, shards));
            self.first_returns.entry(member.server).or_insert(member.incarnation);
        }
        !has_reported
    }

    pub fn handle_marks(&mut self, marks: &[CommitMark]) {
        self.marks.add(marks);
    }

    pub fn note_news(&mut self) {
        self.news_at = self.now;
    }

    /// Whether nothing has just happened, and no server's silence is about to count.
    pub fn is_calm(&self) -> bool {
        let is_fading = |heard: &LastReport| {
            (heard.at + self.timeout / 2..heard.at + self.timeout * 2).contains(&self.now)
        };
        self.now >= self.news_at + self.timeout * 2 / CRASH_DELAY_SHARE
            && !self.servers.values().any(is_fading)
    }

    pub fn stand_by(&mut self) {
        self.stood_by = self.now;
    }

    pub fn handle_report(&mut self, map: &ClusterMap, mut report: Report) {
        let previous = self.servers.get(&report.member.server).filter(|h| h.report.member == report.member);
        if previous.is_some_and(|heard| heard.report.sequence >= report.sequence) {
            return;
        }
        self.starting.remove(&report.member);
        if let Some(ended) = self.servers.get(&report.member.server).filter(|_| previous.is_none()) {
            let Report { member: holder, ref replicas, .. } = ended.report;
            let marks =
                replicas.iter().map(|it| CommitMark { shard: it.shard, holder, committed: it.committed });
            let held = |mark: &CommitMark| {
                let active = map.shards.get(mark.shard.0 as usize).and_then(|placement| placement.active);
                active.is_some_and(|pair| mark.is_from(pair))
            };
            self.last_words.add(&Vec::from_iter(marks.filter(held)));
            self.slow_servers.handle_restart(holder.server);
            self.overflows.handle_restart(holder.server);
            self.first_returns.entry(holder.server).or_insert(report.member.incarnation);
        }
        if let Entry::Occupied(first) = self.first_returns.entry(report.member.server)
            && map.is_running(report.member)
            && map.is_redundant()
        {
            first.remove();
        }
        let archives_before = match (previous, self.servers.get(&report.member.server)) {
            (Some(heard), _) => heard.archives_before.clone(),
            (None, ended) => {
                let replicas = ended.into_iter().flat_map(|it| &it.report.replicas);
                replicas.filter(|it| it.is_archive).map(|it| it.shard).collect()
            }
        };
        let dial = previous.map_or(Dial::Untried, |heard| heard.dial);
        let pinged = previous.map(|heard| heard.pinged).unwrap_or_default();
        let since = previous.filter(|heard| self.is_fresh(heard)).map_or(self.now, |heard| heard.since);
        let is_stuck =
            |heard: &&LastReport| heard.report.revision == report.revision && report.revision < map.revision;
        let informed = previous.filter(is_stuck).map_or(self.now, |heard| heard.informed);
        let had_disk_space =
            previous.filter(|_| report.disk_full).map_or(self.now, |heard| heard.had_disk_space);
        report.replicas.retain(|replica| replica.shard.0 < map.settings.shards);
        report.replicas.sort_by_key(|replica| replica.shard);
        self.overflows.handle_report(self.now, map, &report);
        if previous.is_none_or(|heard| !self.is_fresh(heard) || report.is_news_since(&heard.report)) {
            self.note_news();
        }
        for replica in &report.replicas {
            let known_committed = self.known_committed.entry(replica.shard).or_default();
            *known_committed = replica.committed.max(*known_committed);
            if replica.backup.is_some() && replica.rows == RowsHeld::Ready {
                self.known_sizes.insert(replica.shard, replica.memory_bytes);
            }
            self.note_complaints(map, report.member, replica);
        }
        self.handle_marks(&report.marks);
        let is_copying = report.replicas.iter().any(|replica| {
            let learner_is_behind = replica.learner.is_some_and(|(_, it)| it == FollowerStatus::Behind);
            let is_rebuilt = !replica.rows.is_whole(replica.is_archive) || replica.rebuild.is_some();
            (is_rebuilt && !map.placement(replica.shard).lacks_room) || learner_is_behind
        });
        self.note_waits(map, &report, is_copying);
        // A log that waits for room is on a full disk, which has its own rule.
        let disk_stalled = !report.disk_full && report.replicas.iter().any(|replica| replica.disk_stalled);
        let waits_for_room =
            report.disk_full && report.replicas.iter().any(|it| it.sync_wait >= self.timeout);
        self.servers.insert(
            report.member.server,
            LastReport {
                report,
                dial,
                at: self.now,
                pinged,
                refused: None,
                since,
                informed,
                had_disk_space,
                disk_stalled,
                waits_for_room,
                is_copying,
                archives_before,
            },
        );
    }

    /// Returns whether that run has reported before. A ping does not stand in for its first report.
    pub fn handle_ping(&mut self, member: Member, hears_answers: bool) -> bool {
        let Some(heard) = self.servers.get_mut(&member.server).filter(|it| it.report.member == member) else {
            return false;
        };
        if hears_answers {
            (heard.pinged, heard.refused) = (self.now, None);
        }
        true
    }

    pub fn handle_refused(&mut self, member: Member) {
        if let Some(heard) = self.servers.get_mut(&member.server).filter(|it| it.report.member == member) {
            heard.refused.get_or_insert(self.now);
            self.note_news();
        }
    }

    pub fn handle_dialled(&mut self, member: Member, dial: Dial) {
        if let Some(heard) = self.servers.get_mut(&member.server).filter(|it| it.report.member == member) {
            heard.dial = dial;
        }
    }

    /// Returns whether a server runs at that `address`.
    pub fn handle_out_of_reach(&mut self, address: &str) -> bool {
        let is_there = |heard: &&LastReport| heard.report.contact.address == address && self.is_fresh(heard);
        let Some(heard) = self.servers.values().find(is_there) else { return false };
        // Otherwise it may just have been away.
        if self.now >= heard.since + WORKERS_PATIENCE {
            self.out_of_reach.insert(heard.report.member, self.now);
        }
        true
    }

    pub fn is_out_of_reach(&self, member: Member) -> bool {
        self.out_of_reach.contains_key(&member)
    }

    pub fn dial(&self, member: Member) -> Dial {
        planted!(Bug::ChoosesUndialledServer, return Dial::Reached);
        let heard = self.servers.get(&member.server).filter(|it| it.report.member == member);
        heard.map_or(Dial::Untried, |heard| heard.dial)
    }

    pub fn handle_exited(&mut self, map: &ClusterMap, member: Member) {
        self.exited.retain(|it| {
            map.servers.get(&it.server).is_some_and(|entry| entry.incarnation == it.incarnation)
        });
        self.exited.insert(member);
    }

    pub fn has_exited(&self, member: Member) -> bool {
        self.exited.contains(&member)
    }

    fn note_complaints(&mut self, map: &ClusterMap, primary: Member, replica: &ReplicaReport) {
        let Some(pair) = map.placement(replica.shard).newest().filter(|pair| pair.epoch == replica.epoch)
        else {
            return;
        };
        for (follower, state) in replica.followers(pair) {
            // A follower that waits for room on its disk has no trouble with the link.
            if state == FollowerStatus::Stalled && self.report(follower).is_some_and(|it| !it.disk_full) {
                self.broken_links.insert((primary.min(follower), primary.max(follower)), self.now);
            }
        }
    }

    /// Passes on how the replicas have waited since their server's last report.
    fn note_waits(&mut self, map: &ClusterMap, report: &Report, is_copying: bool) {
        let me = report.member;
        let Some(last) = self.servers.get(&me.server).filter(|it| it.report.member == me) else { return };
        let mut samples = Vec::new();
        for after in &report.replicas {
            let Some(before) = last.report.replica(after.shard) else { continue };
            let (shard, pair) = (after.shard, map.placement(after.shard).newest());
            let leads = pair.filter(|it| it.primary == me && [before.epoch, after.epoch] == [it.epoch; 2]);
            let backup = leads.and_then(|pair| pair.backup);
            let third = leads.and_then(|pair| pair.third).map(|third| third.member);
            let [old_learner, learner] = [before, after].map(|it| it.learner.map(|(member, _)| member));
            let learner = learner.filter(|_| leads.is_some() && learner == old_learner);
            for (awaited, before, after) in [
                (Some(me), before.disk_waits, after.disk_waits),
                (backup, before.backup_waits, after.backup_waits),
                (third, before.third_waits, after.third_waits),
                (learner, before.learner_waits, after.learner_waits),
            ] {
                let Some(awaited) = awaited else { continue };
                let heard = self.servers.get(&awaited.server).filter(|it| it.report.member == awaited);
                // A full disk and a silent server have rules of their own.
                let Some(heard) = heard.filter(|it| !it.report.disk_full && !report.disk_full) else {
                    continue;
                };
                if !self.is_silent_for(awaited.server, self.timeout) && !self.has_crashed(heard) {
                    let is_copying = is_copying || heard.is_copying;
                    samples.push(Sample {
                        shard,
                        waiter: me.server,
                        awaited: awaited.server,
                        before,
                        after,
                        is_copying,
                    });
                }
            }
        }
        for sample in samples {
            if self.is_silent_for(sample.awaited, self.timeout / 2) {
                self.slow_servers.note_silent(self.now, sample.awaited);
            }
            self.slow_servers.add(sample);
        }
        if self.slow_servers.is_due(self.now) {
            let in_service = map.servers.values().filter(|it| it.state == ServerState::Up && !it.drained);
            self.slow_servers.judge(self.now, in_service.count());
        }
    }

    /// Brings the map's list of servers up to date.
    pub fn update_servers(&mut self, map: &mut ClusterMap) {
        map.servers.values_mut().for_each(|entry| entry.spare.clear());
        for report in self.reports() {
            let state = if report.leaving { ServerState::Leaving } else { ServerState::Up };
            let Member { server, incarnation } = report.member;
            // One that is started again after it was replaced is back in service, as is one that has retired.
            let stays_drained = |entry: &ServerEntry| {
                entry.drained && (entry.incarnation == incarnation || !is_replaced(map, server, entry))
            };
            let drained =
                map.servers.get(&server).is_some_and(stays_drained) || map.retired.contains(&report.member);
            map.retired.retain(|retired| retired.server != report.member.server);
            let contact = report.contact.clone();
            map.servers.insert(
                report.member.server,
                ServerEntry { incarnation, contact, state, drained, forgotten: false, spare: Vec::new() },
            );
        }

        let expected = || map.servers.iter().filter(|(_, entry)| entry.state != ServerState::Dead);
        // Servers cut off together cross the timeout up to a heartbeat apart, so count them early.
        let is_refusing = |id| self.servers.get(id).is_some_and(|heard| heard.refused.is_some());
        let quiet = expected()
            .filter(|(id, _)| self.is_silent_for(**id, self.timeout / 2) || is_refusing(id))
            .count();
        let is_suspect = 2 * quiet > expected().count();
        let (timeout, is_too_soon) = if is_suspect {
            self.suspected = self.now;
            (
                self.timeout * MASS_SILENCE_TIMEOUTS,
                self.now < self.stood_by + self.timeout * MASS_SILENCE_TIMEOUTS,
            )
        } else {
            // They come back a heartbeat apart, too.
            (self.timeout, self.now < self.suspected + self.timeout / 2)
        };
        for (id, entry) in &mut map.servers {
            let has_crashed =
                !is_suspect && self.servers.get(id).is_some_and(|heard| self.has_crashed(heard));
            if (has_crashed || self.is_silent_for(*id, timeout)) && !is_too_soon {
                entry.state = ServerState::Dead;
            }
        }
        self.retire_dead(map);
        forget_retired(map);
    }

    /// Drops the servers that have long been dead, at a moment when every shard is whole without them.
    fn retire_dead(&self, map: &mut ClusterMap) {
        let is_due = |&(&id, entry): &(&ServerId, &ServerEntry)| {
            entry.state == ServerState::Dead && self.is_silent_for(id, DEAD_SERVER_SHOWN)
        };
        let due = Vec::from_iter(map.servers.iter().filter(is_due).map(|(&id, _)| id));
        // The map's own word would not do, since it may have been restored from a backup.
        let is_whole = |(shard, placement): (ShardId, &Placement)| {
            let holds = |pair: Pair, it| self.replica(it, shard).is_some_and(|it| it.tip.epoch == pair.epoch);
            placement.is_settled()
                && placement.fully_replicated
                && placement.active.is_some_and(|pair| pair.members().all(|it| holds(pair, it)))
        };
        if due.is_empty() || !map.placements().all(is_whole) {
            return;
        }
        for server in due {
            if !map.servers[&server].drained && !map.placements().any(|(shard, _)| map.names(shard, server)) {
                map.servers.remove(&server);
                // No run has this number, so whichever comes back is in service.
                map.retired.push(Member { server, incarnation: Incarnation(0) });
            }
        }
    }

    /// The latest report of every server that has reported lately.
    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.servers.values().filter(|heard| self.is_fresh(heard)).map(|heard| &heard.report)
    }

    /// The latest report of that run, if it is recent.
    pub fn report(&self, member: Member) -> Option<&Report> {
        let heard = self.servers.get(&member.server)?;
        (heard.report.member == member && self.is_fresh(heard)).then_some(&heard.report)
    }

    /// The same, if it came after `time`.
    pub fn report_since(&self, member: Member, time: Time) -> Option<&Report> {
        self.report(member).filter(|_| self.servers[&member.server].at > time)
    }

    /// The servers that are reading their disks, each with the shards that it has found there.
    pub fn starting(&self) -> impl Iterator<Item = (ServerId, &[ShardId])> {
        self.starting.iter().map(|(member, (_, shards))| (member.server, shards.as_slice()))
    }

    /// Whether we have run for long enough to have heard every server that tries to reach us.
    pub fn has_listened(&self) -> bool {
        self.now >= self.listening_since + self.timeout
    }

    /// Whether that run has crashed or fallen silent, whatever the map says.
    pub fn is_missed(&self, member: Member, timeouts: u32) -> bool {
        self.report(member).is_none() && self.is_silent_for(member.server, self.timeout * timeouts)
    }

    /// Whether some run has been reporting for so many `timeouts`, and `map` still has the one before it.
    pub fn has_unrecorded_restart(&self, map: &ClusterMap, timeouts: u32) -> bool {
        self.servers.iter().any(|(id, heard)| {
            self.is_fresh(heard)
                && self.now >= heard.since + self.timeout * timeouts
                && map.servers.get(id).is_some_and(|it| it.incarnation != heard.report.member.incarnation)
        })
    }

    /// The active pair of `shard`, unless something shows that it can commit no more. Neither silence nor a
    /// refused connection does: a pair that a firewall cuts off from the coordinators serves on.
    pub fn pair_that_may_serve(&self, map: &ClusterMap, shard: ShardId) -> Option<Pair> {
        let pair = map.placement(shard).active?;
        (!pair.members().any(|holder| self.has_left(map, shard, pair, holder))).then_some(pair)
    }

    /// Whether something shows that `holder` takes no more part in `pair`.
    pub fn has_left(&self, map: &ClusterMap, shard: ShardId, pair: Pair, holder: Member) -> bool {
        let entry = &map.servers[&holder.server];
        entry.forgotten
            || entry.incarnation != holder.incarnation
            || self.has_exited(holder)
            || self.replica(holder, shard).is_some_and(|it| it.epoch > pair.epoch)
            || self.is_displaced(holder.server, entry)
    }

    /// Whether `server` is dead, and another one runs at its address or in its folder.
    pub fn is_displaced(&self, server: ServerId, entry: &ServerEntry) -> bool {
        let Contact { address, data, host, .. } = &entry.contact;
        let has_its_place =
            |it: &Contact| it.address == *address || (*host != 0 && (it.host, &it.data) == (*host, data));
        let run = Member { server, incarnation: entry.incarnation };
        entry.state == ServerState::Dead
            && self.reports().any(|it| it.member != run && has_its_place(&it.contact))
    }

    /// Whether it is neither heard nor declared dead: we have just started, or the silence is suspect.
    pub fn is_overdue(&self, map: &ClusterMap, member: Member) -> bool {
        map.is_running(member) && self.report(member).is_none()
    }

    /// The same, for whichever run of `server` the map knows.
    pub fn is_server_overdue(&self, map: &ClusterMap, server: ServerId) -> bool {
        let run = map.servers.get(&server).map(|entry| Member { server, incarnation: entry.incarnation });
        run.is_some_and(|member| self.is_overdue(map, member))
    }

    pub fn replica(&self, member: Member, shard: ShardId) -> Option<&ReplicaReport> {
        self.report(member)?.replica(shard)
    }

    /// The same, however old that run's last report is.
    pub fn last_replica(&self, member: Member, shard: ShardId) -> Option<&ReplicaReport> {
        self.servers.get(&member.server).filter(|it| it.report.member == member)?.report.replica(shard)
    }

    /// Whether `member` keeps only files of `shard` at the moment, whatever the map has in store for it.
    pub fn is_archived(&self, member: Member, shard: ShardId) -> bool {
        self.replica(member, shard).is_some_and(|replica| replica.is_archive)
    }

    /// Whether it does, or did until it restarted.
    pub fn was_archived(&self, member: Member, shard: ShardId) -> bool {
        self.is_archived(member, shard)
            || self.servers.get(&member.server).is_some_and(|it| it.archives_before.contains(&shard))
    }

    /// The latest position of `shard` that is known to be committed.
    pub fn known_committed(&self, map: &ClusterMap, shard: ShardId) -> Position {
        let heard = self.known_committed.get(&shard).copied().into_iter();
        heard.chain(self.marks.committed(map, shard)).fold(map.committed[shard.0 as usize], Position::max)
    }

    /// The memory that a full copy of `shard` took when one last led. Those that are left may be archives, or still loading.
    pub fn known_size(&self, shard: ShardId) -> u64 {
        self.known_sizes.get(&shard).copied().unwrap_or(0)
    }

    /// The most that we have heard of `shard` from a holder that has restarted since.
    pub fn last_word(&self, shard: ShardId) -> Option<&CommitMark> {
        self.last_words.of(shard)
    }

    /// The servers that may be the next primary of `shard`.
    pub fn eligible(&self, map: &ClusterMap, shard: ShardId) -> Vec<Member> {
        let candidate = |report: &Report| Candidate {
            member: report.member,
            tip: self.replica(report.member, shard).map(|replica| replica.tip).unwrap_or_default(),
            clean_start: report.clean_start,
            has_seen_map: report.revision >= map.revision,
        };
        // A holder that will never return counts as one that has come back with an empty disk.
        let holders = map.placement(shard).active.into_iter().flat_map(|pair| pair.members());
        let forgotten =
            holders.filter(|holder| map.servers[&holder.server].forgotten).map(|holder| Candidate {
                member: Member { incarnation: Incarnation(!holder.incarnation.0), ..holder },
                tip: Position::default(),
                clean_start: false,
                has_seen_map: true,
            });
        let is_silent =
            |it: &Candidate| self.reports().all(|report| report.member.server != it.member.server);
        let candidates: Vec<Candidate> =
            self.reports().map(candidate).chain(forgotten.filter(is_silent)).collect();
        let known_committed = self.known_committed(map, shard);
        eligibility::eligible(map.placement(shard), map.settings.durability, known_committed, &candidates)
    }

    /// Whether it reports, but should be relieved: it is failing, or its disk stays full.
    pub fn is_unhealthy(&self, member: Member) -> bool {
        self.is_failing(member) || self.stays_full(member)
    }

    /// Whether it reports, and its disk has been full for more than a moment.
    pub fn stays_full(&self, member: Member) -> bool {
        let is_long =
            |heard: &LastReport| heard.at >= heard.had_disk_space + self.timeout * DISK_FULL_TIMEOUTS;
        self.report(member).is_some() && is_long(&self.servers[&member.server])
    }

    /// Whether it reports, but is leaving or hung, its disk has stalled, or maps do not reach it.
    pub fn is_failing(&self, member: Member) -> bool {
        self.report(member).is_some_and(|report| {
            let heard = &self.servers[&member.server];
            // If it hears the answers to its pings, the map is only slow in coming.
            let map_timeouts = if self.now < heard.pinged + self.timeout { EXCUSED_TIMEOUTS } else { 1 };
            report.leaving
                || report.hung
                || heard.disk_stalled
                || heard.at >= heard.informed + self.timeout * map_timeouts
        })
    }

    /// Whether its disk is too full even for the log.
    pub fn waits_for_room(&self, member: Member) -> bool {
        self.report(member).is_some() && self.servers[&member.server].waits_for_room
    }

    /// Whether it should be given nothing. Servers that share a disk fill up together, so this is
    /// true of them all well before any counts as ailing.
    pub fn is_unfit(&self, member: Member) -> bool {
        self.is_unhealthy(member) || self.is_disk_full(member)
    }

    /// Whether it reports, and refuses writes for its disk at this moment.
    pub fn is_disk_full(&self, member: Member) -> bool {
        self.report(member).is_some_and(|report| report.disk_full)
    }

    pub fn standing(&self, server: ServerId) -> Option<Standing> {
        self.slow_servers.standing(self.now, server)
    }

    pub fn evidence(&self, server: ServerId) -> Option<Evidence> {
        self.slow_servers.evidence(server)
    }

    pub fn held_up(&self, server: ServerId) -> Duration {
        self.slow_servers.held_up(server)
    }

    /// Whether it is so much slower than its peers that any of them is a better home for a shard.
    pub fn is_slow(&self, member: Member) -> bool {
        matches!(self.standing(member.server), Some(Standing::Relieved(..)))
    }

    /// A server that has rows of `shard` from which `log` carries on, and that could join the holders who stay.
    pub fn former_holder(
        &self,
        map: &ClusterMap,
        shard: ShardId,
        log: &ReplicaReport,
        stay: Pair,
    ) -> Option<Member> {
        self.reports().map(|report| report.member).find(|&member| {
            self.replica(member, shard).is_some_and(|kept| kept.has_rows_for(log, map))
                && self.may_rejoin(map, member, stay)
        })
    }

    /// Whether a server that has followed a shard before could join the holders who stay.
    pub fn may_rejoin(&self, map: &ClusterMap, member: Member, stay: Pair) -> bool {
        map.is_apart_from(member, stay.members())
            && !map.servers[&member.server].drained
            && !self.is_unfit(member)
            && !self.is_distrusted(member)
            && !self.is_link_broken(stay.primary, member)
    }

    /// The running server to which the primary of `pair` would like to go on copying the rows.
    pub fn interrupted_copy(&self, shard: ShardId, pair: Pair) -> Option<Member> {
        let receiver =
            self.replica(pair.primary, shard).filter(|it| it.epoch == pair.epoch)?.interrupted_copy;
        receiver.filter(|&it| self.replica(it, shard).is_some())
    }

    /// Whether a server that last had rows of `shard` from which `log` carries on is on its way back to the holders who stay.
    /// It is if it is stopping, if it stopped on request within so many `timeouts`, or if it says that it is starting with them.
    /// Only its first start counts, so that a server that keeps crashing holds no copy up.
    pub fn is_restarting_with_rows(
        &self,
        map: &ClusterMap,
        shard: ShardId,
        (log, stay): (&ReplicaReport, Pair),
        timeouts: u32,
    ) -> bool {
        self.servers.iter().any(|(&server, LastReport { report, at, .. })| {
            let is_stopping = report.leaving && self.now < *at + self.timeout * timeouts;
            let is_on_its_way = self.first_returns.get(&server).map_or(is_stopping, |&incarnation| {
                let starting = self.starting.get(&Member { server, incarnation });
                starting.is_some_and(|(_, shards)| shards.contains(&shard))
            });
            report.replica(shard).is_some_and(|kept| kept.tip.index.0 > 0 && kept.has_rows_for(log, map))
                && map.servers.get(&server).is_some_and(|entry| !entry.drained && !entry.forgotten)
                && map.is_apart_from(report.member, stay.members())
                && is_on_its_way
        })
    }

    /// Whether an earlier run of that server came back too, and ended before the cluster had all its copies.
    pub fn has_failed_to_return(&self, member: Member) -> bool {
        self.first_returns.get(&member.server).is_some_and(|&first| first != member.incarnation)
    }

    /// Whether its last report, however old, said that it has no rows of `shard`.
    pub fn last_lacked_rows(&self, member: Member, shard: ShardId) -> bool {
        let replica = self.servers.get(&member.server).and_then(|heard| heard.report.replica(shard));
        replica.is_none_or(|it| it.rows == RowsHeld::Missing)
    }

    /// Whether the shard has a learner that no other should displace: it has the rows, or commits wait for it.
    pub fn has_useful_learner(&self, shard: ShardId, placement: &Placement) -> bool {
        placement.learner.is_some_and(|it| it.is_awaited || !self.last_lacked_rows(it.member, shard))
    }

    /// Whether a former holder may take the place of any learner. One that cannot be dialled would most likely be given up
    /// again, and undo the other's copy each time.
    pub fn may_displace_learner(&self, placement: &Placement, member: Member) -> bool {
        placement.learner.is_none() || self.dial(member) != Dial::Failed
    }

    /// Whether it was slow, and has yet to show that it no longer is.
    pub fn is_on_trial(&self, member: Member) -> bool {
        self.standing(member.server) == Some(Standing::OnTrial)
    }

    /// Whether it is either of those.
    pub fn is_distrusted(&self, member: Member) -> bool {
        self.is_slow(member) || self.is_on_trial(member)
    }

    /// Whether it has been well for long enough to be given work that could wait.
    pub fn is_steady(&self, member: Member) -> bool {
        self.report(member).is_some()
            && !self.is_unfit(member)
            && !self.failed_partners(member).any(|other| self.is_link_broken(member, other))
            && self.now >= self.servers[&member.server].since + self.timeout * PROBATION_TIMEOUTS
    }

    /// Whether copies have lately filled its disk, more than once.
    pub fn keeps_overflowing(&self, member: Member) -> bool {
        self.overflows.is_waiting(self.now, member.server)
    }

    pub fn is_link_broken(&self, one: Member, other: Member) -> bool {
        let complained = self.broken_links.get(&(one.min(other), one.max(other)));
        complained.is_some_and(|&at| self.now < at + self.timeout * BROKEN_LINK_TIMEOUTS)
    }

    /// With how many running servers it has lately failed to replicate.
    pub fn broken_links_of(&self, member: Member) -> usize {
        self.failed_partners(member).count()
    }

    fn failed_partners(&self, member: Member) -> impl Iterator<Item = Member> {
        let others = self.broken_links.keys().filter_map(move |&(low, high)| {
            (low == member).then_some(high).or((high == member).then_some(low))
        });
        others.filter(|&other| self.report(other).is_some())
    }

    fn is_fresh(&self, heard: &LastReport) -> bool {
        self.now < heard.at + self.timeout && !self.has_crashed(heard)
    }

    fn has_crashed(&self, heard: &LastReport) -> bool {
        heard.refused.is_some_and(|at| self.now >= at + self.timeout / CRASH_DELAY_SHARE)
    }

    fn is_silent_for(&self, server: ServerId, span: Duration) -> bool {
        let heard = self
            .servers
            .get(&server)
            .map(|it| it.pinged.clamp(it.at, it.at + self.timeout * EXCUSED_TIMEOUTS));
        self.now >= heard.unwrap_or_default().max(self.listening_since) + span
    }
}

/// Whether a server is dead, and no longer named by any epoch.
pub(crate) fn is_replaced(map: &ClusterMap, server: ServerId, entry: &ServerEntry) -> bool {
    let pairs = map.shards.iter().flat_map(|placement| placement.active.iter().chain(&placement.forming));
    entry.state == ServerState::Dead && pairs.flat_map(Pair::members).all(|member| member.server != server)
}

/// Drops the drained servers that are replaced. One may have the only second copy of a shard's rows, so unless an
/// operator has given it up, it stays until all shards have two others.
fn forget_retired(map: &mut ClusterMap) {
    let is_replicated = map.shards.iter().all(|placement| placement.fully_replicated);
    let gone = (map.servers.iter())
        .filter(|(_, entry)| entry.drained && (is_replicated || entry.forgotten))
        .filter(|&(&server, entry)| is_replaced(map, server, entry))
        .map(|(&server, entry)| Member { server, incarnation: entry.incarnation });
    for member in Vec::from_iter(gone) {
        map.servers.remove(&member.server);
        map.retired.push(member);
    }
    map.retired.drain(..map.retired.len().saturating_sub(MAX_RETIRED));
}
