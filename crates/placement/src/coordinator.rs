//! One coordinator: it hears every server, and acts if it is the leader.
//!
//! Compare-and-swap makes any number of coordinators safe. The leader exists only so that two with
//! different views of the network do not undo each other's work. The servers elect it, in effect: a
//! standby takes over when most of them say that the leader no longer answers, or cannot reach the store.
//!
//! The store may have been restored from a backup, which only the servers can tell. So a coordinator that has just
//! started changes no shard and no table until it has heard from them:
//! until every holder has reported or been declared dead, none has a newer map, and some shard has an eligible
//! primary.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embank_planted::planted;
use embank_rows::ShardId;
use embank_wire::control::AcceptedLoss;
use embank_wire::{Cause, Error, Retention, ServerId, TableInfo, Time};

use crate::abandoned_restores::AbandonedRestores;
use crate::change::{self, Change};
use crate::free_space::FreeSpace;
use crate::intents::KnownIntents;
use crate::lateness::Evidence;
use crate::lineage::Relation;
use crate::map::{ClusterMap, CoordinatorId, Incarnation, Intent, Member, Pair, Placement, ServerState};
use crate::marks::CommitMark;
use crate::monitor::{Dial, Monitor};
use crate::planted_bugs::create_cluster;
use crate::report::{HeartbeatAck, ReplicaReport, Report, RowsHeld, SomeTables};
use crate::slow_servers::Standing;
use crate::spare_copies::SpareCopies;
use crate::{balance, cold_starts, kept_copies, lost_epochs, repair, third_holder};

/// How many failure timeouts a standby waits before it takes over on the word of a minority.
const MINORITY_TIMEOUTS: u32 = 10;

/// Skipped wherever workers may have seen a few revisions that neither the store nor any server has.
const REVISIONS_SKIPPED: u64 = 1000;

/// How many failure timeouts may pass before the map's record of what is committed is brought up to date.
const COMMITTED_TIMEOUTS: u32 = 60;
/// However long they are, no more than this may pass.
const MAX_COMMITTED_AGE: Duration = Duration::from_secs(60);

/// A calm cluster's shards are reviewed once in each heartbeat, and at least this often.
const MAX_CALM_REVIEW_GAP: Duration = Duration::from_millis(100);

/// How many accepted losses the map remembers, for calls that are repeated.
const MAX_ACCEPTED_LOSSES: usize = 64;

/// What to do about a call.
#[derive(Debug, PartialEq)]
pub struct Decision {
    /// The map to store first, if any.
    pub next: Option<ClusterMap>,
    /// Whether the change then holds. If not, only its [`Intent`] does, and the caller has to ask again.
    pub is_made: bool,
}

/// A server that refuses writes for its disk.
#[derive(Debug, PartialEq)]
pub struct FullDisk {
    /// Which one.
    pub server: ServerId,
    /// The dead servers for which it keeps a log, until they return or are forgotten.
    pub keeps_log_for: BTreeSet<ServerId>,
}

/// Turns servers' reports and operators' changes into the next map.
#[derive(Debug)]
pub struct Coordinator {
    id: CoordinatorId,
    run: Incarnation,
    map: Arc<ClusterMap>,
    store_reached: Time,
    monitor: Monitor,
    spare_copies: SpareCopies,
    abandoned_restores: AbandonedRestores,
    /// When we first had a map with the present [`ClusterMap::amended`].
    amended_at: Time,
    intents: KnownIntents,
    /// When that record is next worth a change of the map by itself.
    committed_due: Time,
    /// While nothing happens, the shards are not looked at again before this.
    calm_review_due: Time,
    /// Enough servers have reported, none with a newer map, that ours is taken for the newest.
    is_confirmed: bool,
    /// Since when every server that we hear has found the leader silent.
    unanimous_since: Option<Time>,
    /// While a change of retention is pending: the primaries that have left, each with when we found that, and
    /// whether it is [`Retention::NOTICE`] ago.
    left: BTreeMap<ShardId, (Member, Time, bool)>,
}

impl Coordinator {
    /// A coordinator that has just loaded `map`. No other may have the same `run`.
    pub fn new(id: CoordinatorId, run: Incarnation, map: Arc<ClusterMap>, now: Time) -> Self {
        let mut intents = KnownIntents::new(id);
        intents.handle_map(now, &map);
        Self {
            id,
            run,
            intents,
            monitor: Monitor::new(map.settings.failure_timeout, now),
            committed_due: now + (map.settings.failure_timeout * COMMITTED_TIMEOUTS).min(MAX_COMMITTED_AGE),
            map,
            spare_copies: SpareCopies::default(),
            abandoned_restores: AbandonedRestores::default(),
            amended_at: now,
            store_reached: now,
            calm_review_due: now,
            is_confirmed: false,
            unanimous_since: None,
            left: BTreeMap::new(),
        }
    }

    /// The newest map known to be stored.
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// Lets time pass. Call it every heartbeat at least: a longer gap is taken for a pause of this
    /// process, during which the servers' silence was not their fault.
    pub fn tick(&mut self, now: Time) {
        self.monitor.tick(now);
        let placements = self.map.placements().take_while(|_| self.map.retention_change.is_pending);
        let left = placements.filter_map(|(shard, placement)| {
            let pair =
                placement.active.filter(|&it| self.monitor.has_left(&self.map, shard, it, it.primary))?;
            let since = self.left.get(&shard).filter(|it| it.0 == pair.primary).map_or(now, |it| it.1);
            Some((shard, (pair.primary, since, now >= since + Retention::NOTICE)))
        });
        self.left = left.collect();
    }

    /// Fails for a new server that the map has no room to name. No change could be stored while that one reports, so its
    /// `report` must not be [handled](Self::handle_report).
    pub fn check_room_for(&self, report: &Report) -> Result<(), Cause> {
        let is_new = |it: &&Report| !self.map.servers.contains_key(&it.member.server);
        if !is_new(&report) || self.monitor.report(report.member).is_some() {
            return Ok(());
        }
        let newcomers = self.monitor.reports().filter(is_new).chain([report]).map(|it| &it.contact);
        match change::has_room_for_servers(&self.map, &Vec::from_iter(newcomers)) {
            true => Ok(()),
            false => Err(Cause::Other(
                "the map has no room for another server: forget dead servers, or drop some tables".into(),
            )),
        }
    }

    /// Takes a server's report. Answer it with [`Self::heartbeat_ack`], and with the map if that is newer.
    pub fn handle_report(&mut self, now: Time, report: Report) {
        self.tick(now);
        self.monitor.handle_report(&self.map, report);
    }

    /// Notes that a server has started with copies of these `shards`, and cannot report until it has read them.
    /// The `marks` that it has saved cannot wait for that. Returns whether it should go on saying so, several times a second.
    pub fn handle_starting(
        &mut self,
        now: Time,
        member: Member,
        shards: Vec<ShardId>,
        marks: &[CommitMark],
    ) -> bool {
        self.tick(now);
        self.monitor.handle_marks(marks);
        self.monitor.handle_starting(member, shards)
    }

    /// Takes a server's ping, and returns whether to answer it. Pings keep a server whose reports are held up
    /// by a congested link from being taken for dead, if it hears the answers.
    pub fn handle_ping(&mut self, now: Time, from: Member, hears_answers: bool) -> bool {
        self.tick(now);
        self.monitor.handle_ping(from, hears_answers)
    }

    /// Notes that a server's connection ended, and that a new one to its address was refused.
    ///
    /// It has most likely crashed, so its shards fail over at once. That proves nothing, since firewalls
    /// refuse too: the next primary still waits for the lease to run out.
    pub fn handle_refused(&mut self, now: Time, member: Member) {
        self.tick(now);
        self.monitor.handle_refused(member);
    }

    /// Notes whether a run that has reported answered at its advertised address.
    ///
    /// Until it has, it is the last choice for a new copy. It keeps those that it has, so congestion causes no failover.
    pub fn handle_dialled(&mut self, member: Member, is_reached: bool) {
        self.monitor.handle_dialled(member, if is_reached { Dial::Reached } else { Dial::Failed });
    }

    /// Notes that a worker has long failed to connect to `address`. Returns whether a server runs there.
    pub fn handle_out_of_reach(&mut self, address: &str) -> bool {
        self.monitor.handle_out_of_reach(address)
    }

    /// The servers that run, and that some worker has lately been unable to reach.
    pub fn servers_out_of_reach(&self) -> Vec<ServerId> {
        let members = self.monitor.reports().map(|report| report.member);
        members.filter(|&member| self.monitor.is_out_of_reach(member)).map(|member| member.server).collect()
    }

    /// Notes that the operating system says that this run's process has ended.
    pub fn handle_exited(&mut self, member: Member) {
        self.monitor.handle_exited(&self.map, member);
    }

    /// Whether that run neither reports nor is known to have ended.
    pub fn may_run_unheard(&self, member: Member) -> bool {
        self.monitor.report(member).is_none() && !self.monitor.has_exited(member)
    }

    /// Takes the result of every load or swap that succeeded. An older map than ours is ignored.
    pub fn handle_stored(&mut self, now: Time, map: Arc<ClusterMap>) {
        if self.map.is_blank() && map.cluster != self.map.cluster {
            // Another coordinator was started with other settings for the new cluster.
            *self = Self::new(self.id, self.run, map, now);
        } else if Arc::ptr_eq(&map, &self.map) || map == self.map || self.handle_offered(now, map) {
            self.store_reached = now;
        }
    }

    /// Takes a map that a server has, and returns whether it is newer than ours. It was once stored.
    pub fn handle_offered(&mut self, now: Time, map: Arc<ClusterMap>) -> bool {
        let is_newer = map.relation_to(&self.map) == Relation::Newer;
        if is_newer && map.cluster != self.map.cluster {
            *self = Self::new(self.id, self.run, map, now);
        } else if is_newer {
            if map.amended != self.map.amended {
                self.amended_at = now;
            }
            self.intents.handle_map(now, &map);
            if !map.only_adds_tables_to(&self.map) {
                self.monitor.note_news();
            }
            self.map = map;
        }
        is_newer
    }

    /// The answer to a report.
    pub fn heartbeat_ack(&self, now: Time) -> HeartbeatAck {
        HeartbeatAck {
            coordinator: self.id,
            reaches_store: now < self.store_reached + self.map.settings.failure_timeout,
        }
    }

    /// Whether a server has seen a newer map than ours. If it lasts, the store has gone back in time.
    pub fn is_behind(&self) -> bool {
        self.monitor.reports().any(|report| report.newest_map > self.map.version())
    }

    /// The map that should replace [`Self::map`], if any.
    pub fn decide(&mut self, now: Time) -> Option<ClusterMap> {
        self.tick(now);
        let is_calm = self.monitor.is_calm();
        if is_calm && now < self.calm_review_due {
            return None;
        }
        let gap = self.map.settings.heartbeat().min(MAX_CALM_REVIEW_GAP);
        self.calm_review_due = if is_calm { now + gap } else { now };
        if self.is_behind() {
            return None;
        }
        // A standby does this too, since it may be the only one that knows.
        if let Some(next) = cold_starts::own_up(&self.map, &self.monitor)
            && self.confirm(&next)
        {
            return self.propose(next);
        }
        if !self.should_lead(now) {
            return None;
        }
        let mut next = ClusterMap::clone(&self.map);
        next.leader = Some(self.id);
        next.intents.retain(|noted| !self.intents.is_abandoned(now, noted));
        self.monitor.update_servers(&mut next);
        planted!(Bug::CreatesClusterUnasked, create_cluster(&mut next, &self.monitor));
        // Workers follow only rising revisions, and may have outlived maps that neither the store nor a server has.
        let mut may_have_lost_maps = lost_epochs::recall(&mut next, &self.monitor);
        if self.confirm(&next) {
            let runs = |placement: &Placement| placement.members().any(|member| next.is_running(member));
            let is_cold_start = !next.shards.iter().any(runs);
            repair::repair(&mut next, &self.monitor);
            balance::balance(&mut next, &self.monitor);
            self.spare_copies.review(now, &self.map, &mut next, &self.monitor);
            if self.heartbeat_ack(now).reaches_store {
                self.abandoned_restores.review(now, &mut next.catalog);
            }
            if self.shard_with_old_retention().is_none() {
                next.retention_change.is_pending = false;
            }
            self.record_committed(now, &mut next);
            may_have_lost_maps |= is_cold_start && next.shards != self.map.shards;
        }
        next.revision += if may_have_lost_maps { REVISIONS_SKIPPED } else { 0 };
        self.propose(next)
    }

    /// Panics if `next`, which [`Self::decide`] has just returned, drops a holder that has not failed before another has the rows.
    pub fn check_copies_kept(&self, next: &ClusterMap) {
        kept_copies::check(&self.map, next, &self.monitor);
    }

    /// The map with an operator's or worker's change made, or `None` if it holds already.
    /// Any coordinator may make one.
    pub fn change(&mut self, now: Time, change: &Change) -> Result<Option<ClusterMap>, Error> {
        self.tick(now);
        if change::is_plain_opening(&self.map, change) {
            return Ok(None);
        }
        let mut next = ClusterMap::clone(&self.map);
        change::apply(&mut next, &self.map, &self.monitor, change)?;
        if next.alias_key == 0 && next.catalog.tables.iter().any(|table| table.name.contains('/')) {
            // It is random, and only nodes know it.
            next.alias_key = self.run.0.max(1);
        }
        let is_creation = match change {
            Change::Init { .. } => true,
            Change::OpenTable { name, .. } => self.map.catalog.named(name).is_none(),
            _ => false,
        };
        if next != *self.map && !is_creation {
            next.amended = self.map.revision + 1;
        }
        next.intents.retain(|noted| !noted.intent.is_settled_by(change, &self.map));
        if next.changes_shards_or_tables_of(&self.map) {
            // These are asked for exactly when there are no holders to confirm the map.
            let is_forced = matches!(change, Change::Init { .. } | Change::AcceptLoss { .. });
            self.check_not_behind()?;
            if !is_forced {
                self.check_confirmed()?;
            }
        }
        Ok(self.propose(next))
    }

    /// As [`Self::change`], for a call that its caller is known to have been waiting for at the time `asked`.
    ///
    /// It may since have given up, succeeded with another attempt, and had the change undone. So nothing is changed
    /// if anything was amended after that time. A caller that is still there just asks again. Nor is anything
    /// changed unless its [`Intent`] was in the map by then, since a later call may have confirmed the old state.
    pub fn change_asked_at(&mut self, now: Time, asked: Time, change: &Change) -> Result<Decision, Error> {
        let Some(next) = self.change(now, change)? else { return Ok(Decision { next: None, is_made: true }) };
        if next.amended == self.map.amended && next.catalog == self.map.catalog {
            let mut settled = self.map.intents.iter().filter(|it| it.intent.is_settled_by(change, &self.map));
            if settled.any(|noted| self.intents.is_fresh(now, noted)) {
                return Err(Error::unavailable("someone else is about to change that"));
            }
            return Ok(Decision { next: Some(next), is_made: true });
        }
        let intent = Intent::of(change, &self.map);
        match intent.map(|intent| (intent, self.intents.open_since(intent))) {
            Some((intent, None)) => {
                let mut next = ClusterMap::clone(&self.map);
                self.intents.note(intent, &mut next);
                Ok(Decision { next: self.propose(next), is_made: false })
            }
            Some((_, Some(noted))) if asked < noted => Ok(Decision { next: None, is_made: false }),
            _ if asked < self.amended_at => {
                Err(Error::unavailable("someone else changed the cluster while this call was on its way"))
            }
            _ => {
                intent.inspect(|&intent| self.intents.take_up(intent, &self.map));
                Ok(Decision { next: Some(next), is_made: true })
            }
        }
    }

    /// Whether `change` holds already, and can be confirmed with no write to the store. If so, no call that was made before
    /// this one will undo it through this coordinator or any whose intent we know.
    pub fn confirm_unchanged(&mut self, now: Time, change: &Change) -> bool {
        let is_unchanged = self.change(now, change).is_ok_and(|next| {
            next.is_none_or(|next| next.amended == self.map.amended && next.catalog == self.map.catalog)
        });
        is_unchanged && self.intents.withdraw(change, &self.map)
    }

    /// As [`Self::change_asked_at`], for an accepted loss. The map keeps the answer under the call's `token`.
    pub fn accept_loss(
        &mut self,
        now: Time,
        asked: Time,
        shard: ShardId,
        token: u64,
    ) -> Result<(Option<ClusterMap>, AcceptedLoss), Error> {
        if let Some(loss) = self.map.accepted_loss(token) {
            return Ok((None, loss));
        }
        let Decision { next, .. } = self.change_asked_at(now, asked, &Change::AcceptLoss { shard })?;
        let mut next = next.expect("an accepted loss starts a new history");
        let loss = self.describe_loss(&next, shard);
        next.accepted_losses.insert(0, (token, loss));
        next.accepted_losses.truncate(MAX_ACCEPTED_LOSSES);
        Ok((Some(next), loss))
    }

    /// Whether the call `token` would accept a loss now, or only repeats one that has. Fails if the shard is not lost.
    pub fn would_accept_loss(&mut self, now: Time, shard: ShardId, token: u64) -> Result<bool, Error> {
        if self.map.accepted_loss(token).is_some() {
            return Ok(false);
        }
        self.change(now, &Change::AcceptLoss { shard }).map(|_| true)
    }

    /// The servers that hold `shard` and do not report, unless they are forgotten or another has their place.
    /// They may be serving workers even now, or be starting with a whole copy.
    pub fn unheard_holders(&self, shard: ShardId) -> Vec<ServerId> {
        let is_unheard = |&server: &ServerId| {
            let entry = &self.map.servers[&server];
            self.monitor.reports().all(|report| report.member.server != server)
                && !entry.forgotten
                && !self.monitor.is_displaced(server, entry)
        };
        let holders = self.map.placement(shard).active.iter().flat_map(Pair::members);
        holders.map(|holder| holder.server).filter(is_unheard).collect()
    }

    /// A shard that may still be taking updates under a retention that has been changed.
    ///
    /// One whose primary is gone for certain does not count, since the next needs a later map. It is not enough that
    /// the backup is gone: the primary would go on logging, and a later epoch would commit all of that.
    pub fn shard_with_old_retention(&self) -> Option<ShardId> {
        self.shard_with_old_retention_of(&self.map.catalog.tables)
    }

    /// The same, for a caller who has set that of these `tables`. Only if one of them has a `min_count` does it matter
    /// that hosts may act on a primary's earlier answers for a while yet, even if that primary is gone.
    pub fn shard_with_old_retention_of(&self, tables: &[TableInfo]) -> Option<ShardId> {
        let change = Some(self.map.retention_change).filter(|change| change.is_pending)?;
        // The same goes for one that is handing over, and has not heard of that.
        let has_outgoing_primary = |&(shard, placement): &(ShardId, &Placement)| {
            placement.active.is_some_and(|pair| {
                placement.outgoing_primary().is_some_and(|it| {
                    self.monitor.replica(it, shard).is_none_or(|report| report.epoch < pair.epoch)
                        && !self.monitor.has_left(&self.map, shard, pair, it)
                })
            })
        };
        let admitting =
            SomeTables::from_iter(tables.iter().filter(|it| it.retention.has_admission()).map(|it| it.id));
        let has_admission = admitting != SomeTables::default();
        self.shard_behind(change.catalog, admitting, |shard, pair| {
            !self.monitor.has_left(&self.map, shard, pair, pair.primary)
                || (has_admission && self.left.get(&shard).is_none_or(|&(.., is_long_ago)| !is_long_ago))
        })
        .or_else(|| self.map.placements().find(has_outgoing_primary).map(|(shard, _)| shard))
    }

    /// A shard that may be serving, or is about to, and whose active primary does not go by this `revision` of the
    /// catalog yet. The servers in `stopped` are known not to run.
    pub fn shard_without_catalog(&self, revision: u64, stopped: &[ServerId]) -> Option<ShardId> {
        self.shard_behind(revision, SomeTables::default(), |shard, pair| {
            let newest = self.map.placement(shard).newest();
            let runs = newest.iter().flat_map(Pair::members).all(|it| self.map.is_running(it));
            (runs || pair.members().all(|it| !stopped.contains(&it.server)))
                && self.monitor.pair_that_may_serve(&self.map, shard).is_some()
        })
    }

    /// A shard that may be serving, and whose primary has not said that it has this `revision` of the map.
    pub fn shard_without_map(&self, revision: u64) -> Option<ShardId> {
        let lacks_it = |pair: Pair| self.monitor.report(pair.primary).is_none_or(|it| it.revision < revision);
        let mut shards = self.map.placements().map(|(shard, _)| shard);
        shards.find(|&shard| self.monitor.pair_that_may_serve(&self.map, shard).is_some_and(lacks_it))
    }

    /// The silent holders of all pairs that may be serving workers under a primary that neither reports nor is about to
    /// be replaced, unless one of the holders is among the `stopped`.
    pub fn unheard_pairs(&self, stopped: &[ServerId]) -> Vec<ServerId> {
        let is_unheard = |it: &Member| self.monitor.report(*it).is_none();
        let of = |(shard, placement): (ShardId, &Placement)| {
            let pair = self.monitor.pair_that_may_serve(&self.map, shard)?;
            let stays = is_unheard(&pair.primary)
                && !self.map.is_running(pair.primary)
                && placement.forming.is_none();
            let counts = (stays || pair.members().all(|it| is_unheard(&it)))
                && pair.members().all(|it| !stopped.contains(&it.server));
            counts.then(|| Vec::from_iter(pair.members().filter(is_unheard).map(|it| it.server)))
        };
        BTreeSet::from_iter(self.map.placements().filter_map(of).flatten()).into_iter().collect()
    }

    /// Whether all holders of a shard have reported after `time`, and no server has a newer map than ours. Nobody can
    /// have replaced their primary then, and a primary has seen every change of retention that was confirmed. So this
    /// vouches for our map when the store cannot.
    pub fn is_vouched_for_since(&self, time: Time) -> bool {
        let mut pairs = self.map.shards.iter().flat_map(|placement| placement.active);
        !self.is_behind()
            && pairs.any(|pair| pair.members().all(|it| self.monitor.report_since(it, time).is_some()))
    }

    /// Whether our map has every token whose revocation was confirmed, which takes the word of each shard's primary.
    /// A server that has restarted counts, since it tells of the map that it had saved.
    pub fn knows_revoked_tokens(&mut self) -> bool {
        let is_heard = |it: Member| self.monitor.reports().any(|report| report.member.server == it.server);
        let mut pairs = self.map.shards.iter().flat_map(|placement| placement.active);
        !self.is_behind()
            && (pairs.any(|pair| pair.members().all(is_heard)) || self.check_confirmed().is_ok())
    }

    /// The servers that the map takes for running, though we have not heard them for so many failure timeouts.
    pub fn missed_servers(&self, timeouts: u32) -> Vec<ServerId> {
        let runs =
            self.map.servers.iter().map(|(&server, it)| Member { server, incarnation: it.incarnation });
        let missed = runs.filter(|&run| self.map.is_running(run) && self.monitor.is_missed(run, timeouts));
        missed.map(|run| run.server).collect()
    }

    /// Whether the leader, which is another coordinator, has left a server in the map that we have missed for so
    /// many failure timeouts, or that restarted so long ago.
    pub fn is_failover_overdue(&self, timeouts: u32) -> bool {
        self.map.leader.is_some_and(|it| it != self.id)
            && (!self.missed_servers(timeouts).is_empty()
                || self.monitor.has_unrecorded_restart(&self.map, timeouts))
    }

    /// Whether `server` reports, and has no copy that is not proven spare.
    pub fn has_only_spare_copies(&self, server: ServerId) -> bool {
        let report = self.monitor.reports().find(|report| report.member.server == server);
        report.is_some_and(|it| it.replicas.iter().all(|replica| self.map.is_spare(replica.shard, it.member)))
    }

    /// Fails unless [`Self::map`] is the newest that any server has, those in `without` apart.
    pub fn check_newest(&mut self, now: Time, without: &[ServerId]) -> Result<(), Error> {
        self.tick(now);
        let is_heard = |id| self.monitor.reports().any(|report| report.member.server == id);
        let missing: Vec<String> = (self.map.servers.iter())
            .filter(|&(id, entry)| {
                entry.state != ServerState::Dead && !is_heard(*id) && !without.contains(id)
            })
            .map(|(id, _)| id.to_string())
            .collect();
        if !missing.is_empty() {
            return Err(Error::unavailable(format!(
                "server {0} may have a newer map, and has not reported: start it or, if it is gone for good, \
                 pass --without {0}",
                missing.join(",")
            )));
        }
        self.check_not_behind()
    }

    /// Fails until enough servers have reported to show that the map in the store is not an old one.
    pub fn check_confirmed(&mut self) -> Result<(), Error> {
        match self.confirm(&self.map.clone()) {
            true => Ok(()),
            false if self.map.is_blank() => Err(Error::unavailable(
                "no shard is placed, since the coordinator cannot tell whether its map was lost or the cluster is new: \
                 start the cluster's servers and, only if it is new, run `embank init`",
            )),
            false => Err(Error::unavailable(
                "no shard has its servers yet, so the coordinator cannot tell whether its map is the newest",
            )),
        }
    }

    /// [`Self::map`], as it should be written over an old one that has `stored_revision`. Servers and workers
    /// follow only rising revisions, and some may have seen that one's.
    pub fn map_to_rewrite(&self, stored_revision: u64) -> ClusterMap {
        let seen = self.monitor.reports().map(|report| report.revision).chain([stored_revision]);
        let revision = seen.fold(self.map.revision, u64::max) + REVISIONS_SKIPPED;
        ClusterMap { revision, ..ClusterMap::clone(&self.map) }
    }

    /// Whether `server` is reporting, but has restarted since the map last changed.
    pub fn has_restarted(&self, server: ServerId) -> bool {
        self.monitor
            .reports()
            .any(|report| report.member.server == server && !self.map.is_running(report.member))
    }

    /// Whether that run of a server reports, but its replicas do not run.
    pub fn is_hung(&self, member: Member) -> bool {
        self.monitor.report(member).is_some_and(|report| report.hung)
    }

    /// Whether `member` has lately failed to read a row of which it can get no other copy.
    pub fn has_unreadable_rows(&self, member: Member) -> bool {
        self.monitor.report(member).is_some_and(|it| it.replicas.iter().any(|it| it.has_unreadable_rows))
    }

    /// The shards whose older rows `member` keeps though it needs their room.
    pub fn formers_in_the_way(&self, member: Member) -> Vec<ShardId> {
        let replicas = self.monitor.report(member).into_iter().flat_map(|it| &it.replicas);
        replicas.filter(|it| it.is_former_in_the_way).map(|it| it.shard).collect()
    }

    /// What the servers that have reported lately say about their replicas of `shard`.
    pub fn shard_reports(&self, shard: ShardId) -> Vec<(ServerId, ReplicaReport)> {
        let of = |report: &Report| Some((report.member.server, *self.monitor.replica(report.member, shard)?));
        self.monitor.reports().filter_map(of).collect()
    }

    /// What `shard` starts again from in `next`, which accepts its loss and has not been published yet.
    fn describe_loss(&self, next: &ClusterMap, shard: ShardId) -> AcceptedLoss {
        let placement = next.placement(shard);
        let primary = placement.newest().filter(|_| !placement.from_scratch).map(|pair| pair.primary);
        let tip = |it: &ReplicaReport| it.former.filter(|_| placement.from_former).unwrap_or(it.tip);
        let copy = primary.and_then(|it| Some((it.server, tip(self.monitor.replica(it, shard)?).index)));
        let known_committed = self.monitor.known_committed(next, shard).index;
        AcceptedLoss { copy: copy.filter(|(_, last)| last.0 > 0), known_committed }
    }

    /// The copies that should be made and fit on no server: of a shard that lacks one, or to empty a drained
    /// server. Each comes with the memory that it would take.
    pub fn copies_without_room(&self) -> Vec<(ShardId, u64)> {
        let (map, space) = (&*self.map, FreeSpace::of(&self.map, &self.monitor));
        let is_drained = |member: Member| map.servers.get(&member.server).is_some_and(|entry| entry.drained);
        let is_stuck = |&(shard, placement): &(ShardId, &Placement)| {
            let others = self.monitor.reports().map(|report| report.member);
            let mut others = others.filter(|&other| !map.names(shard, other.server) && !is_drained(other));
            placement.learner.is_none()
                && (placement.lacks_room || placement.members().any(is_drained))
                && !others.any(|other| space.has_room(map, shard, other))
        };
        map.placements().filter(is_stuck).map(|(shard, _)| (shard, space.size(shard))).collect()
    }

    /// The shards that wait for a second server, each with those that could be it if they had the open files.
    pub fn copies_without_files(&self) -> Vec<(ShardId, Vec<ServerId>)> {
        let (map, space) = (&*self.map, FreeSpace::of(&self.map, &self.monitor));
        let is_gone = |member: Member| !map.is_running(member) || self.monitor.is_unhealthy(member);
        let declining = |(shard, placement): (ShardId, &Placement)| {
            placement.newest().filter(|pair| pair.members().any(is_gone))?;
            let others = self.monitor.reports().map(|report| report.member);
            let servers =
                Vec::from_iter(others.filter(|&it| !space.has_files(map, shard, it)).map(|it| it.server));
            (!servers.is_empty() && !self.is_lost(shard)).then_some((shard, servers))
        };
        map.placements().filter_map(declining).collect()
    }

    /// The servers that hold a shard, and whose disks stay full.
    pub fn full_disks(&self) -> Vec<FullDisk> {
        let (map, monitor) = (&*self.map, &self.monitor);
        let describe = |member: Member| {
            let held = || map.placements().filter(|(_, it)| it.members().any(|it| it == member));
            let keeps_log = |&(shard, placement): &(ShardId, &Placement)| {
                let backup = placement.newest().and_then(|pair| pair.backup);
                placement.awaits_return || backup.is_some_and(|it| monitor.last_lacked_rows(it, shard))
            };
            let claimants = held()
                .filter(keeps_log)
                .flat_map(|(shard, _)| kept_copies::log_claimants(map, monitor, shard));
            let keeps_log_for = claimants.filter(|it| map.servers[it].state == ServerState::Dead).collect();
            held().next().map(|_| FullDisk { server: member.server, keeps_log_for })
        };
        monitor
            .reports()
            .map(|it| it.member)
            .filter(|&it| monitor.stays_full(it))
            .filter_map(describe)
            .collect()
    }

    /// The shards that lack a third holder, and for which no server on a third machine has room.
    pub fn shards_without_place_for_third(&self) -> Vec<ShardId> {
        third_holder::shards_without_place(&self.map, &self.monitor)
    }

    /// How many more machines `shard` could lose now, and still have all that was committed on one that runs.
    pub fn losses_tolerated(&self, shard: ShardId) -> u32 {
        let placement = self.map.placement(shard);
        let Some(pair) = placement.active else { return 0 };
        // An older report may be of the empty replica that it was before it began to take a copy.
        let least_epoch = pair.epoch.0 - u64::from(placement.switched_from.is_some());
        let is_whole = |it: &ReplicaReport| {
            it.rows != RowsHeld::Missing
                && !it.is_unread
                && !it.has_unreadable_rows
                && it.tip.epoch.0 >= least_epoch
        };
        let whole = pair.members().filter(|&it| self.monitor.replica(it, shard).is_some_and(is_whole));
        self.map.count_machines(whole.map(|it| it.server)).saturating_sub(1)
    }

    /// The servers that hold up training or lately did, and what is done about each.
    pub fn slow_servers(&self) -> Vec<(ServerId, Standing)> {
        self.map.servers.keys().filter_map(|&server| Some((server, self.monitor.standing(server)?))).collect()
    }

    /// The same, for one server.
    pub fn standing(&self, server: ServerId) -> Option<Standing> {
        self.monitor.standing(server)
    }

    /// Why `server` was last relieved.
    pub fn evidence(&self, server: ServerId) -> Option<Evidence> {
        self.monitor.evidence(server)
    }

    /// For how long logs have waited for `server` beyond their usual waits, since this coordinator started.
    pub fn held_up_by(&self, server: ServerId) -> Duration {
        self.monitor.held_up(server)
    }

    /// Whether `shard` is down until a missing server returns, or an operator accepts the loss.
    pub fn is_lost(&self, shard: ShardId) -> bool {
        !self.is_behind() && change::is_lost(&self.map, &self.monitor, shard)
    }

    /// A shard that `counts`, given its active pair, and whose primary has not reported that `revision` of the catalog,
    /// or has yet to end its notice of one of these `tables`.
    fn shard_behind(
        &self,
        revision: u64,
        tables: SomeTables,
        counts: impl Fn(ShardId, Pair) -> bool,
    ) -> Option<ShardId> {
        self.map.placements().map(|(shard, _)| shard).find(|&shard| {
            let has_it = |pair: &Pair| {
                self.monitor
                    .replica(pair.primary, shard)
                    .is_some_and(|it| it.catalog >= revision && !it.notices.meets(tables))
            };
            self.map.placement(shard).active.is_some_and(|pair| !has_it(&pair) && counts(shard, pair))
        })
    }

    /// Under load every shard has moved on, so recording all with each change would make every change as large as the map.
    fn record_committed(&mut self, now: Time, next: &mut ClusterMap) {
        let runs =
            |map: &ClusterMap| Vec::from_iter(map.servers.values().map(|it| (it.incarnation, it.state)));
        let records_all = now >= self.committed_due || runs(next) != runs(&self.map);
        if records_all {
            self.committed_due =
                now + (next.settings.failure_timeout * COMMITTED_TIMEOUTS).min(MAX_COMMITTED_AGE);
        }
        for (shard, before) in self.map.placements() {
            if records_all || next.placement(shard) != before {
                next.committed[shard.0 as usize] = self.monitor.known_committed(next, shard);
            }
        }
    }

    /// Fails if [`Self::is_behind`].
    pub fn check_not_behind(&self) -> Result<(), Error> {
        if self.is_behind() {
            Err(Error::unavailable("a newer map is on its way from a server"))
        } else {
            Ok(())
        }
    }

    /// Every holder has reported or been declared dead, and some shard could serve with those that reported.
    /// That shard's holders would have been sent any later map, unless they were both away at the time.
    fn confirm(&mut self, map: &ClusterMap) -> bool {
        planted!(Bug::TrustsStoredMap, return true);
        let mut holders =
            map.shards.iter().flat_map(|placement| placement.active).flat_map(|pair| pair.members());
        self.is_confirmed = self.is_confirmed
            || !map.is_blank()
                && !self.is_behind()
                && !holders.any(|holder| self.monitor.is_overdue(map, holder))
                && map.placements().any(|(shard, _)| !self.monitor.eligible(map, shard).is_empty());
        self.is_confirmed
    }

    fn should_lead(&mut self, now: Time) -> bool {
        let Some(leader) = self.map.leader.filter(|&leader| leader != self.id) else { return true };
        self.monitor.stand_by();
        let against = self.monitor.reports().filter(|report| report.silent_leader == Some(leader)).count();
        let is_unanimous = against > 0 && against == self.monitor.reports().count();
        self.unanimous_since = is_unanimous.then(|| self.unanimous_since.unwrap_or(now));
        // The servers that we cannot hear may be content with the leader, or dead along with it.
        let timeout = self.map.settings.failure_timeout * MINORITY_TIMEOUTS;
        let is_heard = |server| self.monitor.reports().any(|report| report.member.server == server);
        let voters =
            self.map.servers.iter().filter(|&(&id, it)| it.state != ServerState::Dead || is_heard(id));
        2 * against > voters.count() || self.unanimous_since.is_some_and(|since| now >= since + timeout)
    }

    fn propose(&self, mut next: ClusterMap) -> Option<ClusterMap> {
        (next != *self.map).then(|| {
            next.succeed(&self.map, self.run);
            next
        })
    }
}
