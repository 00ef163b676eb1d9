//! How much longer the shards' logs wait for each server than for its peers, whatever the cause.
//!
//! Every replica times its waits for its own disk, and every primary those for its followers. The part of a wait that
//! is far beyond the cluster's usual one is *late*. Lateness between two servers may be the fault of either, so it
//! counts against a server only if it has some with several partners, or with its own disk. The followers of one shard
//! are one partner, since they all wait for the same entries.
//!
//! The usual wait is the cluster's lower quartile, so load that all share is not late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_planted::planted;
use embank_rows::ShardId;
use embank_wire::ServerId;

use crate::report::Waits;

/// A wait is late once it has lasted so many usual ones, and this fraction of a failure timeout on top.
/// When all links are full, the busiest server's waits are twice the usual ones on average, and its longest far more.
const USUAL_WAITS: f64 = 6.0;
const SLACK_SHARE: f64 = 100.0;
/// A copy of rows may queue this fraction of a failure timeout ahead of the log, on a sound link or disk.
const COPY_SHARE: f64 = 4.0;
/// A disk whose syncs take this fraction of a failure timeout is slow, even if all others are too.
const SLOW_DISK_SHARE: f64 = 4.0;
/// A server's disk is the cause if it is this much as late as the partner that waits for it most.
const DISK_SHARE: f64 = 0.75;
/// Over about so many periods servers are compared with each other.
const COMPARED_PERIODS: f64 = 10.0;
/// Over about so many the time that each has cost adds up. It spans several freezes of one that keeps freezing.
const COST_PERIODS: f64 = 40.0;

/// The waits of one replica, between two reports of its server.
pub(crate) struct Sample {
    pub shard: ShardId,
    pub waiter: ServerId,
    /// The waiter itself, for its own disk.
    pub awaited: ServerId,
    pub before: Waits,
    pub after: Waits,
    /// Either of the two is sending or taking a copy.
    pub is_copying: bool,
}

/// What speaks against one server. Times are in failure timeouts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// How long it has held up logs, over the last forty periods or so.
    pub cost: f64,
    /// The recent lateness that no single partner explains.
    pub blame: f64,
    /// How many times as late its ties are as those of the rest of the cluster, both recently and in the long run.
    pub ratio: f64,
    /// The recent waits for its own disk.
    pub disk: MeanWaits,
    /// Those between it and its partners.
    pub partners: MeanWaits,
    /// One partner's word was enough.
    pub is_suspect: bool,
    /// Its own disk was late about as much as its partners found it to be.
    pub is_disk: bool,
}

/// A server's mean wait of one kind, beside that of the rest of the cluster.
#[derive(Clone, Copy, Debug, Default)]
pub struct MeanWaits {
    /// The mean of its ties.
    pub own: f64,
    /// The median of those that it has no part in, or 0 if there are none.
    pub peers: f64,
}

/// All that has lately been timed. A *period* is one failure timeout, and all times are counted in those.
#[derive(Debug)]
pub(crate) struct Lateness {
    timeout: Duration,
    /// By waiter and awaited.
    ties: BTreeMap<(ServerId, ServerId), Tie>,
    servers: BTreeMap<ServerId, Account>,
    usual_for_disk: Option<f64>,
    usual_for_follower: Option<f64>,
    /// What the median server has cost.
    pub usual_cost: f64,
}

/// One server's waits for another, or for its own disk. The sums fade.
#[derive(Debug, Default)]
struct Tie {
    count: f64,
    waited: f64,
    late: f64,
    long_run_late: f64,
    /// In the last period.
    last_late: f64,
    /// In the present period. `None` if nothing has been reported.
    late_now: Option<f64>,
    /// The shards whose logs have waited late.
    late_shards: BTreeSet<ShardId>,
}

#[derive(Debug, Default)]
struct Account {
    /// The lateness that was likelier its own than its partners'. It fades.
    cost: f64,
    held_up: Duration,
}

impl Lateness {
    pub fn new(timeout: Duration) -> Self {
        let (ties, servers, usual_for_disk, usual_for_follower, usual_cost) = Default::default();
        Self { timeout, ties, servers, usual_for_disk, usual_for_follower, usual_cost }
    }

    pub fn add(&mut self, Sample { shard, waiter, awaited, before, after, is_copying }: Sample) {
        let (Some(count), Some(ended_us)) =
            (after.count.checked_sub(before.count), after.total_us.checked_sub(before.total_us))
        else {
            return;
        };
        let periods = |us: u64| Duration::from_micros(us).div_duration_f64(self.timeout);
        let (count, ended) = (count as f64, periods(ended_us));
        let (was_open, open) = (periods(before.open_us), periods(after.open_us));
        let usual = if waiter == awaited { self.usual_for_disk } else { self.usual_for_follower };
        planted!(Bug::JudgesServerAlone, let usual = Some(0.0));
        let late = usual.map_or(0.0, |usual| {
            let allowed = usual * USUAL_WAITS + 1.0 / SLACK_SHARE + f64::from(is_copying) / COPY_SHARE;
            let beyond = |waited: f64, count: f64| (waited - allowed * count).max(0.0);
            beyond(ended, count) + beyond(open, 1.0) - beyond(was_open, 1.0)
        });
        // One report does not speak for a long pause before it, which the whole cluster may have shared.
        let late = late.clamp(0.0, 1.0);
        let tie = self.ties.entry((waiter, awaited)).or_default();
        tie.count += count;
        tie.waited += (ended + open - was_open).clamp(0.0, 1.0);
        tie.late += late;
        tie.long_run_late += late;
        tie.late_shards.extend((late > 0.0).then_some(shard));
        *tie.late_now.get_or_insert(0.0) += late;
    }

    /// Closes a period: charges its lateness, finds the usual waits, and lets all that is older fade.
    pub fn end_period(&mut self) {
        let mut recent = BTreeMap::<ServerId, f64>::new();
        for (&(waiter, awaited), tie) in &self.ties {
            ends(waiter, awaited).for_each(|server| *recent.entry(server).or_default() += tie.late);
        }
        let mut charged = BTreeMap::<ServerId, f64>::new();
        for (&(waiter, awaited), tie) in &self.ties {
            let likelier = if recent[&waiter] > recent[&awaited] { waiter } else { awaited };
            *charged.entry(likelier).or_default() += tie.late_now.unwrap_or(0.0);
        }
        self.servers.values_mut().for_each(|account| account.cost *= 1.0 - 1.0 / COST_PERIODS);
        for &server in recent.keys() {
            // Waits for one server overlap, so together they cost no more than the period.
            let late = charged.get(&server).map_or(0.0, |late| late.min(1.0));
            let account = self.servers.entry(server).or_default();
            account.cost += late;
            account.held_up += self.timeout.mul_f64(late);
        }
        let mut costs = Vec::from_iter(recent.keys().map(|server| self.servers[server].cost));
        costs.sort_by(f64::total_cmp);
        planted!(Bug::JudgesServerAlone, costs.clear());
        self.usual_cost = costs.get(costs.len().saturating_sub(1) / 2).copied().unwrap_or(0.0);
        self.usual_for_disk = self.usual(true);
        self.usual_for_follower = self.usual(false);
        self.ties.retain(|_, tie| {
            for sum in [&mut tie.count, &mut tie.waited, &mut tie.late] {
                *sum *= 1.0 - 1.0 / COMPARED_PERIODS;
            }
            tie.long_run_late *= 1.0 - 1.0 / COST_PERIODS;
            if tie.long_run_late <= 1.0 / SLACK_SHARE {
                tie.late_shards.clear();
            }
            tie.last_late = tie.late_now.unwrap_or(0.0);
            tie.late_now.take().is_some() || tie.long_run_late > 1.0 / SLACK_SHARE
        });
    }

    /// The servers that had a part in any lateness of the last period, apart from that with a server whose lateness
    /// `is_explained`. Each comes with what it has cost.
    pub fn late_servers(&self, is_explained: impl Fn(ServerId) -> bool) -> Vec<(ServerId, f64)> {
        let late = self.ties.iter().filter(|(_, tie)| tie.last_late > 0.0).map(|(&both, _)| both);
        let unexplained = late.filter(|&(waiter, awaited)| !ends(waiter, awaited).any(&is_explained));
        let servers = BTreeSet::from_iter(unexplained.flat_map(|(waiter, awaited)| ends(waiter, awaited)));
        servers.into_iter().map(|server| (server, self.servers[&server].cost)).collect()
    }

    /// What speaks against `server`, leaving out all that concerns those whose lateness `is_explained`.
    /// One partner's word is enough against a server that `is_suspect` already.
    pub fn evidence(
        &self,
        server: ServerId,
        is_suspect: bool,
        is_explained: impl Fn(ServerId) -> bool,
    ) -> Evidence {
        let weigh = |late| self.weigh(server, is_suspect, &is_explained, late);
        let (recent, long_run) = (weigh(|tie| tie.late), weigh(|tie| tie.long_run_late));
        Evidence {
            cost: self.servers[&server].cost,
            ratio: recent.ratio.min(long_run.ratio),
            disk: self.mean_waits(server, true, &is_explained),
            partners: self.mean_waits(server, false, &is_explained),
            is_suspect,
            ..recent
        }
    }

    fn mean_waits(
        &self,
        server: ServerId,
        for_disk: bool,
        is_explained: impl Fn(ServerId) -> bool,
    ) -> MeanWaits {
        let (mut own, mut peers) = (Vec::new(), Vec::new());
        for (&(waiter, awaited), tie) in &self.ties {
            if (waiter == awaited) == for_disk
                && tie.waited > 0.0
                && !ends(waiter, awaited).any(&is_explained)
            {
                let means = if waiter == server || awaited == server { &mut own } else { &mut peers };
                // A wait that has not ended counts as one.
                means.push(tie.waited / tie.count.max(1.0));
            }
        }
        peers.sort_by(f64::total_cmp);
        planted!(Bug::JudgesServerAlone, peers.clear());
        MeanWaits {
            own: own.iter().sum::<f64>() / own.len().max(1) as f64,
            peers: peers.get(peers.len().saturating_sub(1) / 2).copied().unwrap_or(0.0),
        }
    }

    fn weigh(
        &self,
        server: ServerId,
        is_suspect: bool,
        is_explained: impl Fn(ServerId) -> bool,
        late: fn(&Tie) -> f64,
    ) -> Evidence {
        let mut pairs = BTreeMap::<(ServerId, ServerId), f64>::new();
        for (&(waiter, awaited), tie) in &self.ties {
            if !ends(waiter, awaited).any(&is_explained) {
                *pairs.entry((waiter.min(awaited), waiter.max(awaited))).or_default() += late(tie);
            }
        }
        let disk = pairs.remove(&(server, server)).unwrap_or(0.0);
        let is_its_own = |&(low, high): &(ServerId, ServerId), _: &mut f64| low == server || high == server;
        let other_end = |(low, high): (ServerId, ServerId)| if low == server { high } else { low };
        let mut partners =
            Vec::from_iter(pairs.extract_if(.., is_its_own).map(|(both, late)| (other_end(both), late)));
        partners.sort_by(|one, other| one.1.total_cmp(&other.1));
        let worst = partners.last().map_or(0.0, |it| it.1);
        planted!(Bug::BlamesOnOnePartnersWord, let is_suspect = true);
        if let Some((left_out, _)) = partners.pop_if(|_| !is_suspect) {
            let shards = |partner| {
                let ties = [(server, partner), (partner, server)].map(|both| self.ties.get(&both));
                BTreeSet::from_iter(ties.into_iter().flatten().flat_map(|tie| &tie.late_shards))
            };
            let explained = shards(left_out);
            for (_, late) in partners.iter_mut().filter(|it| shards(it.0).is_subset(&explained)) {
                *late = 0.0;
            }
        }
        let blame = disk + partners.iter().map(|it| it.1).sum::<f64>();
        let mean = blame / (partners.len() + 1) as f64;
        let peers_mean = pairs.values().sum::<f64>() / pairs.len().max(1) as f64;
        planted!(Bug::JudgesServerAlone, let peers_mean = 0.0);
        Evidence {
            blame,
            ratio: mean / peers_mean.max(f64::EPSILON),
            is_disk: disk >= worst * DISK_SHARE,
            ..Evidence::default()
        }
    }

    /// The servers whose logs have lately spent most of their time waiting for slow syncs.
    pub fn slow_disks(&self) -> impl Iterator<Item = ServerId> {
        let is_slow = |tie: &Tie| tie.waited >= (tie.count / SLOW_DISK_SHARE).max(COMPARED_PERIODS / 2.0);
        let disks = self.ties.iter().filter(|((waiter, awaited), _)| waiter == awaited);
        disks.filter(move |(_, tie)| is_slow(tie)).map(|(&(server, _), _)| server)
    }

    /// All the lateness that has been put down to `server`, for people to see.
    pub fn held_up(&self, server: ServerId) -> Duration {
        self.servers.get(&server).map_or(Duration::ZERO, |account| account.held_up)
    }

    /// Starts afresh with `server`.
    pub fn forget(&mut self, server: ServerId) {
        self.ties.retain(|&(waiter, awaited), _| waiter != server && awaited != server);
        self.servers.entry(server).and_modify(|account| account.cost = 0.0);
    }

    /// The lower quartile of the mean waits. One slow server in three has a part in two thirds of all ties.
    fn usual(&self, for_disk: bool) -> Option<f64> {
        let of_kind = self.ties.iter().filter(|((waiter, awaited), _)| (waiter == awaited) == for_disk);
        let timed = of_kind.map(|(_, tie)| tie).filter(|tie| tie.late_now.is_some() && tie.count.is_normal());
        let mut means = Vec::from_iter(timed.map(|tie| tie.waited / tie.count));
        means.sort_by(f64::total_cmp);
        means.get(means.len() / 4).copied()
    }
}

fn ends(waiter: ServerId, awaited: ServerId) -> impl Iterator<Item = ServerId> {
    std::iter::once(waiter).chain((awaited != waiter).then_some(awaited))
}
