//! The cluster map: who holds each shard, and in which epoch.

mod records;
mod servers;
mod settings;
mod shards;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use embank_rows::ShardId;
use embank_wire::control::AcceptedLoss;
use embank_wire::{Catalog, ClusterId, Epoch, LogIndex, Namespace, Routes, ServerId, ThirdRole, TokenId};
use serde::{Deserialize, Serialize};

pub use self::records::{ColdStart, GivenUp, Intent, NotedIntent, RetentionChange};
pub use self::servers::{Contact, CoordinatorId, Incarnation, Member, ServerEntry, ServerState};
pub use self::settings::{ClusterSettings, Durability};
pub use self::shards::{Learner, Pair, Placement, Position, Third};
use crate::lineage::{Lineage, MapVersion, Relation};

/// The most that a map may take when it is stored. etcd refuses requests of over 1.5 MiB unless told otherwise.
pub const MAX_MAP_BYTES: usize = (1 << 20) + TWINS_BYTES;
/// The part of that which only [twins](crate::Twin) may take: 96 bytes for each table that there can be.
pub(crate) const TWINS_BYTES: usize = 384 << 10;

/// The more machines there are, the likelier it is that a second is lost during the rebuild after the first.
const MACHINES_FOR_ARCHIVES: u32 = 12;

/// Everything that the cluster agrees on. It changes only by compare-and-swap on `revision`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Rises with every change.
    pub revision: u64,
    /// What shows whether another map is an ancestor of this one.
    pub lineage: Lineage,
    /// Drawn at random when the cluster is created, so that folders of another one are refused.
    pub cluster: ClusterId,
    /// Fixed when the cluster is created.
    pub settings: ClusterSettings,
    /// The one coordinator that acts on what it sees. The others stand by.
    pub leader: Option<CoordinatorId>,
    /// Every server that has reported and has not been forgotten.
    pub servers: BTreeMap<ServerId, ServerEntry>,
    /// The latest drained servers to be forgotten. One that was only silent is still drained when it returns.
    pub retired: Vec<Member>,
    /// Indexed by shard id.
    pub shards: Vec<Placement>,
    /// For each shard, a position that was committed. It is up to a minute old, and outlasts the coordinators, so
    /// that disks which are older than that are noticed even if no peer is left to compare them with.
    pub committed: Vec<Position>,
    /// The tables, and the number of the history.
    pub catalog: Catalog,
    /// The last revision in which a caller changed something that was there. Creating a table does not count.
    pub amended: u64,
    /// The last change to any table's retention.
    pub retention_change: RetentionChange,
    /// The latest losses to be accepted, each with its call's token, so that a repeat gets the same answer.
    pub accepted_losses: Vec<(u64, AcceptedLoss)>,
    /// The token of the last call that wrote this map back into its store, for the same reason.
    pub rewritten_by: u64,
    /// The shards whose loss has ever been accepted.
    pub given_up: BTreeMap<ShardId, GivenUp>,
    /// What callers are about to change, newest first.
    pub intents: Vec<NotedIntent>,
    /// Where shards have lately gone on from their disks, newest first.
    pub cold_starts: Vec<ColdStart>,
    /// The secret from which each namespace's numbers for jobs and writers follow. It is 0 until one has a table.
    pub alias_key: u64,
    /// The signed tokens that nodes refuse, although they may not have expired.
    pub revoked: BTreeSet<TokenId>,
    /// The most bytes of rows that each of these namespaces may have.
    pub byte_limits: BTreeMap<Namespace, u64>,
}

impl ClusterMap {
    /// The map of a cluster that has no servers yet.
    pub fn new(cluster: ClusterId, settings: ClusterSettings) -> Self {
        Self {
            revision: 1,
            lineage: Lineage::default(),
            cluster,
            settings,
            leader: None,
            servers: BTreeMap::new(),
            retired: Vec::new(),
            shards: vec![Placement::default(); settings.shards as usize],
            committed: vec![Position::default(); settings.shards as usize],
            catalog: Catalog::default(),
            amended: 0,
            retention_change: RetentionChange::default(),
            accepted_losses: Vec::new(),
            rewritten_by: 0,
            given_up: BTreeMap::new(),
            intents: Vec::new(),
            cold_starts: Vec::new(),
            alias_key: 0,
            revoked: BTreeSet::new(),
            byte_limits: BTreeMap::new(),
        }
    }

    /// Who holds `shard`. Panics if there is no such shard.
    pub fn placement(&self, shard: ShardId) -> &Placement {
        &self.shards[shard.0 as usize]
    }

    /// Every shard, with who holds it.
    pub fn placements(&self) -> impl Iterator<Item = (ShardId, &Placement)> {
        (0..).map(ShardId).zip(&self.shards)
    }

    /// Whether `server` should have a replica of `shard`.
    pub fn names(&self, shard: ShardId, server: ServerId) -> bool {
        self.placement(shard).members().any(|member| member.server == server)
    }

    /// Whether that run of a server is to start `shard` again from its former rows.
    pub fn goes_back(&self, shard: ShardId, member: Member) -> bool {
        let placement = self.shards.get(shard.0 as usize);
        placement.is_some_and(|it| it.from_former && it.forming.is_some_and(|pair| pair.primary == member))
    }

    /// Whether that run of a server may delete its copy of `shard`.
    pub fn is_spare(&self, shard: ShardId, member: Member) -> bool {
        let entry = self.servers.get(&member.server).filter(|_| self.is_running(member));
        entry.is_some_and(|entry| entry.spare.contains(&shard))
            && self.placement(shard).fully_replicated
            && !self.names(shard, member.server)
    }

    /// What the call with this `token` was answered, if it has accepted a loss.
    pub fn accepted_loss(&self, token: u64) -> Option<AcceptedLoss> {
        self.accepted_losses.iter().find(|(its, _)| token != 0 && *its == token).map(|&(_, loss)| loss)
    }

    /// The shards that were found to have gone on from old disks, until a restore or their own accepted loss.
    pub fn late_losses(&self) -> impl Iterator<Item = (ColdStart, LogIndex)> {
        let starts = self.cold_starts.iter().filter(|start| start.history == self.catalog.history);
        starts.filter_map(|start| Some((*start, start.lost_through?)))
    }

    /// Whether that run of a server is still going, as far as the map knows.
    pub fn is_running(&self, member: Member) -> bool {
        let entry = self.servers.get(&member.server);
        entry.is_some_and(|entry| entry.incarnation == member.incarnation && entry.state != ServerState::Dead)
    }

    /// The server that workers should send to. A forming primary holds their requests meanwhile.
    pub fn primary(&self, shard: ShardId) -> Option<ServerId> {
        let primary = self.placement(shard).newest()?.primary;
        self.is_running(primary).then_some(primary.server)
    }

    /// The server that is handing `shard` over to its [primary](Self::primary). It serves until it hears of that,
    /// which may be never if the coordinators fail, so workers stay with it until it refuses them.
    pub fn outgoing_primary(&self, shard: ShardId) -> Option<ServerId> {
        let placement = self.placement(shard);
        let pair = placement.active.filter(|_| placement.forming.is_none())?;
        let outgoing = placement.outgoing_primary()?;
        pair.members().all(|member| self.is_running(member)).then_some(outgoing.server)
    }

    /// What workers need of the map. All but its `revision` stays the same until a primary changes.
    pub fn routes(&self) -> Routes {
        let shards = || self.placements().map(|(shard, _)| shard);
        let primaries = Vec::from_iter(shards().map(|it| self.outgoing_primary(it).or(self.primary(it))));
        let successors = Vec::from_iter(
            shards().filter_map(|it| Some((it, self.outgoing_primary(it).and(self.primary(it))?))),
        );
        let servers = primaries.iter().flatten().copied().chain(successors.iter().map(|&(_, id)| id));
        let servers = Vec::from_iter(BTreeSet::from_iter(servers));
        let place = |id: ServerId| servers.binary_search(&id).ok().map(|at| at as u32);
        Routes {
            cluster: self.cluster,
            revision: self.revision,
            history: self.catalog.history,
            last_loss: self.catalog.last_loss,
            is_local: false,
            coordinators: Default::default(),
            addresses: servers.iter().map(|id| self.servers[id].contact.address.clone()).collect(),
            primaries: primaries.iter().map(|&id| place(id?)).collect(),
            successors: successors.iter().filter_map(|&(shard, id)| Some((shard, place(id)?))).collect(),
        }
    }

    /// The running servers that are known to hold all of `shard`, the primary first.
    pub fn in_sync(&self, shard: ShardId) -> Vec<ServerId> {
        let placement = self.placement(shard);
        let known = if placement.fully_replicated { usize::MAX } else { 1 };
        let holders = placement.active.iter().flat_map(Pair::members).take(known);
        holders.filter(|&member| self.is_running(member)).map(|member| member.server).collect()
    }

    /// Whether every shard serves, with all its copies whole. One copy will do only in a cluster of one machine.
    pub fn is_redundant(&self) -> bool {
        let mut machines = self.servers.values().map(|entry| &entry.contact.machine);
        let is_one_machine = machines.next().is_none_or(|first| machines.all(|other| other == first));
        self.shards.iter().all(|placement| {
            placement.fully_replicated
                && !self.lacks_third(placement)
                && (is_one_machine || placement.active.is_some_and(|pair| pair.backup.is_some()))
                && placement.active.iter().flat_map(Pair::members).all(|m| self.is_running(m))
        })
    }

    /// The third holder that a new cluster on this map's machines gets, unless its operator chooses.
    pub fn usual_third_holder(&self) -> Option<ThirdRole> {
        let running =
            self.servers.iter().filter(|(_, entry)| entry.state == ServerState::Up).map(|(&id, _)| id);
        (self.count_machines(running) >= MACHINES_FOR_ARCHIVES).then_some(ThirdRole::Archive)
    }

    /// Whether the shard with this `placement` is to have a third holder, and has none.
    pub fn lacks_third(&self, placement: &Placement) -> bool {
        self.settings.third_holder.is_some() && !placement.has_third()
    }

    /// Whether a server that is leaving has handed over all that anyone can take from it.
    pub fn may_stop(&self, server: ServerId) -> bool {
        let is_up = |id: ServerId| self.servers.get(&id).is_some_and(|entry| entry.state == ServerState::Up);
        let has_spare = |primary: ServerId| {
            self.servers.keys().any(|&other| is_up(other) && self.are_apart(primary, other))
        };
        let is_needed = |placement: &Placement| {
            let Some(newest) = placement.newest() else { return false };
            let primary = newest.primary.server;
            if primary == server {
                return self.is_running(newest.primary) && has_spare(server);
            }
            let is_holder = placement
                .active
                .iter()
                .flat_map(Pair::members)
                .any(|m| m.server == server && self.is_running(m));
            is_holder && is_up(primary) && (placement.forming.is_some() || has_spare(primary))
        };
        !is_up(server) && !self.shards.iter().any(is_needed)
    }

    /// Whether a pair's members are on different machines, as they must be for it to serve workers.
    pub fn is_spread(&self, pair: Pair) -> bool {
        pair.members().enumerate().all(|(at, member)| self.is_apart_from(member, pair.members().take(at)))
    }

    /// What to compare with the version of a map that is not at hand.
    pub fn version(&self) -> MapVersion {
        self.lineage.version(self.revision)
    }

    /// Whether the cluster has yet to be [created](crate::Change::Init), so that nothing is lost by replacing this map.
    pub fn is_blank(&self) -> bool {
        self.shards.iter().all(|placement| placement.newest().is_none())
    }

    /// How this map stands to `other`. A blank one, as a coordinator has after its store was lost, is older than
    /// that of any cluster that was created.
    pub fn relation_to(&self, other: &ClusterMap) -> Relation {
        if self.cluster != other.cluster {
            return match (self.is_blank(), other.is_blank()) {
                (true, false) => Relation::Older,
                (false, true) => Relation::Newer,
                _ => Relation::Conflicting,
            };
        }
        match self.version().cmp(&other.version()) {
            _ if self.lineage.conflicts_with(&other.lineage) => Relation::Conflicting,
            Ordering::Less => Relation::Older,
            Ordering::Equal => Relation::Same,
            Ordering::Greater => Relation::Newer,
        }
    }

    /// Panics if the map contradicts itself.
    pub fn check_invariants(&self) {
        assert_eq!(self.shards.len(), self.settings.shards as usize, "every shard has a placement");
        assert!(
            self.retired.iter().all(|it| !self.servers.contains_key(&it.server)),
            "a retired server is gone"
        );
        let tables = self.catalog.tables.iter().map(|table| table.id);
        assert!(tables.clone().is_sorted_by(|one, next| one < next), "tables are listed once, by id");
        assert!(tables.max() <= Some(self.catalog.last_table), "no table's id is given out again");
        for (shard, placement) in self.placements() {
            let Placement { active, forming, learner, fully_replicated, from_scratch, .. } = *placement;
            for pair in active.iter().chain(&forming) {
                assert!(
                    pair.members().all(|it| self.servers.contains_key(&it.server)),
                    "shard {shard}'s holders are known"
                );
                let servers = BTreeSet::from_iter(pair.members().map(|it| it.server));
                assert_eq!(servers.len(), pair.members().count(), "shard {shard}'s servers differ");
                assert!(pair.third.is_none() || pair.backup.is_some(), "shard {shard} gets its backup first");
                assert!(pair.backup.is_some() || self.settings.min_copies < 2, "shard {shard} has a backup");
            }
            assert!(
                placement.is_settled() || !fully_replicated && learner.is_none_or(|it| !it.is_awaited),
                "shard {shard} changes its pair once at a time"
            );
            match forming {
                Some(forming) => {
                    assert!(
                        active.is_none_or(|active| active.epoch < forming.epoch),
                        "shard {shard}'s epochs rise"
                    );
                    assert!(
                        learner.is_none() && !fully_replicated,
                        "shard {shard} does nothing else while it forms"
                    );
                }
                None => assert!(!from_scratch, "only a forming primary starts shard {shard} from scratch"),
            }
        }
    }

    /// Notes that `shard` goes on without what was logged `after` that position and `before` that epoch.
    pub(crate) fn give_up(&mut self, shard: ShardId, after: Position, before: Epoch) {
        let all = self.given_up.entry(shard).or_insert(GivenUp { after, before });
        (all.after, all.before) = (all.after.min(after), all.before.max(before));
    }

    /// Makes workers drop their caches, and tell their trainers. The [late losses](Self::late_losses) stay known.
    pub(crate) fn begin_history_after_loss(&mut self) {
        let history = self.catalog.history.next();
        self.cold_starts = self.late_losses().map(|(start, _)| ColdStart { history, ..start }).collect();
        self.catalog.history = history;
        self.catalog.last_loss = self.catalog.history;
        self.catalog.tables.iter_mut().for_each(|table| table.branch_history = None);
        self.catalog.revision += 1;
    }

    /// Whether servers would find nothing new in this map but tables, if they had the `earlier` one.
    pub(crate) fn only_adds_tables_to(&self, earlier: &ClusterMap) -> bool {
        // A caller's every other change counts as an amendment.
        let rest = |map: &Self| (map.cluster, map.amended, map.leader, map.catalog.history, map.rewritten_by);
        self.catalog.tables.len() > earlier.catalog.tables.len()
            && rest(self) == rest(earlier)
            && self.shards == earlier.shards
            && self.servers == earlier.servers
    }

    /// Whether the two differ in anything that rows depend on.
    pub(crate) fn changes_shards_or_tables_of(&self, previous: &ClusterMap) -> bool {
        self.shards != previous.shards
            || self.catalog != previous.catalog
            || (&self.revoked, &self.byte_limits) != (&previous.revoked, &previous.byte_limits)
            || self.settings.third_holder != previous.settings.third_holder
    }

    /// Makes this edited copy of `previous` its next revision. The `author` is the coordinator's run.
    pub(crate) fn succeed(&mut self, previous: &ClusterMap, author: Incarnation) {
        self.revision += 1;
        if self.changes_shards_or_tables_of(previous) {
            self.lineage.record(author, &(&self.shards, &self.catalog));
        }
    }

    /// Whether two servers are on different machines.
    pub(crate) fn are_apart(&self, one: ServerId, other: ServerId) -> bool {
        let machine = |id| self.servers.get(&id).map(|entry| &entry.contact.machine);
        machine(one) != machine(other)
    }

    /// Whether `member` shares its machine with none of the `others`.
    pub(crate) fn is_apart_from(&self, member: Member, others: impl IntoIterator<Item = Member>) -> bool {
        others.into_iter().all(|other| self.are_apart(member.server, other.server))
    }

    /// On how many different machines these `servers` are.
    pub(crate) fn count_machines(&self, servers: impl IntoIterator<Item = ServerId>) -> u32 {
        let machines = servers.into_iter().map(|server| &self.servers[&server].contact.machine);
        BTreeSet::from_iter(machines).len() as u32
    }
}
