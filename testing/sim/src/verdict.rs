//! The end of a run: every fault is healed, and then the cluster has to recover by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_placement::{Change, Pair, ReplicaReport, ServerState};
use embank_replica::Headroom;
use embank_rows::ShardId;
use embank_shard::Shard;
use embank_wire::{RetentionCounts, ServerId, TableInfo, ThirdRole};

use crate::coordinator::summary;
use crate::counting;
use crate::env::Counters;
use crate::fault::Fault;
use crate::hosts::Host;
use crate::oracle::read_row;
use crate::plan::Training;
use crate::transcript::{Rows, Transcript};
use crate::worker::Worker;
use crate::workload::row;
use crate::world::World;

/// Generous, since some plans copy rows at a kilobyte a second.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// A recovery may instead take as long as so many copies of the largest shard: a server gets one after another.
const COPIES_IN_A_RECOVERY: u32 = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long the map must stand still. Longer than a new server waits for its first shard.
const QUIET_PERIOD: Duration = Duration::from_secs(3);

impl World {
    /// Heals everything, and checks that the cluster becomes whole and even, under load or idle.
    /// Then flushes the workers, and checks every row of every copy.
    pub fn finish(self) -> Counters {
        self.finish_with_transcript().0
    }

    pub(crate) fn finish_with_transcript(mut self) -> (Counters, Transcript) {
        let is_idle = self.env.chance(0.3);
        self.workers.iter_mut().for_each(|worker| worker.attempt.is_finishing |= is_idle);
        self.recover();
        let has_loaded = self.run_until(RECOVERY_TIMEOUT, |world| crate::loader::are_done(&world.env));
        assert!(has_loaded, "stuck: a load cannot finish on a healthy cluster");
        self.check_progress(is_idle);
        self.workers.iter_mut().for_each(|worker| worker.attempt.is_finishing = true);
        let has_flushed =
            self.run_until(RECOVERY_TIMEOUT, |world| world.workers.iter().all(|worker| worker.is_done()));
        assert!(has_flushed, "stuck: a worker cannot flush to a healthy cluster");
        let has_rolled_back = |world: &Self| {
            let primaries =
                world.pairs().filter_map(|(shard, pair)| world.replica_of(pair.primary, shard)?.shard());
            let mut catalogs = primaries.map(|state| state.catalog()).chain([&world.map.catalog]);
            catalogs.all(|catalog| crate::roll_backs::twin_in(catalog).is_none())
        };
        assert!(
            self.run_until(RECOVERY_TIMEOUT, has_rolled_back),
            "stuck: a roll-back cannot finish on a healthy cluster"
        );
        self.load_archives();
        assert!(
            self.run_until(RECOVERY_TIMEOUT, Self::are_replicas_caught_up),
            "stuck: the backups do not catch up"
        );
        self.check_rows();
        self.env.oracle.check_final_catalog(&self.map.catalog);
        for process in self.servers.iter().flat_map(|server| &server.process) {
            process.replicas.values().for_each(|hosted| hosted.add_counters(&mut self.env));
        }
        self.env.count("steps", self.workers.iter().map(|worker| worker.attempt.steps).sum());
        self.env.transcript.hot.after_round = self.env.oracle.after_round.unwrap_or_default();
        (self.env.counters, self.env.transcript)
    }

    /// Makes full copies of the archives, so that their rows are compared too. None may need a new copy for that.
    fn load_archives(&mut self) {
        if self.map.settings.third_holder != Some(ThirdRole::Archive) {
            return;
        }
        let deadline = self.now() + RECOVERY_TIMEOUT;
        let has_loaded = |world: &Self| {
            let has_thirds = world.map.shards.iter().all(|it| it.has_third());
            assert!(has_thirds || world.env.oracle.expects_rot, "lost: an archive cannot be loaded");
            world.has_three_copies() && world.pairs().all(|(_, pair)| pair.archive().is_none())
        };
        while !has_loaded(self) || self.map.settings.third_holder != Some(ThirdRole::Copy) {
            assert!(self.now() < deadline, "stuck: the archives do not load\n{}", self.describe());
            self.inject(Fault::Change(Change::SetThirdHolder(Some(ThirdRole::Copy))));
            self.run_until(CHECK_INTERVAL, |world| world.map.shards.iter().any(|it| !it.has_third()));
            self.run_for(Duration::from_millis(10));
        }
        self.env.count("runs whose archives were loaded and compared", 1);
    }

    /// Leaving a job would hide that it is stuck. So a script has to reach its end, and other jobs must take more steps.
    fn check_progress(&mut self, is_idle: bool) {
        let is_scripted = self.env.plan.script.is_some();
        let mut has_to_go_on = is_scripted || !(is_idle || self.env.plan.training == Training::Undeclared);
        while has_to_go_on {
            let (before, enough) = (self.steps(), 3 * self.env.plan.most_trainers());
            let goes_on = |world: &Self| {
                world
                    .workers
                    .iter()
                    .zip(&before)
                    .all(|(it, before)| it.is_done() || it.attempt.steps > before + enough)
            };
            assert!(
                self.run_until(RECOVERY_TIMEOUT, goes_on),
                "stuck: a job takes no steps on a healthy cluster"
            );
            has_to_go_on = is_scripted && !self.workers.iter().all(Worker::is_done);
        }
    }

    pub(crate) fn recover(&mut self) {
        self.env.cancel_faults();
        self.env.cuts.clear();
        self.env.undiallable.clear();
        self.env.bad_links.clear();
        (self.env.mishaps, self.env.packet_loss) = (0.0, 0.0);
        for host in self.hosts() {
            self.inject(Fault::Resume(host));
        }
        for server in &mut self.servers {
            server.set_hung(false, &mut self.env);
            (server.headroom, server.disk_delay) = (Headroom::AMPLE, Duration::ZERO);
            (server.memory_budget_bytes, server.reads) = (u64::MAX, Default::default());
            let replicas = server.process.iter_mut().flat_map(|process| process.replicas.values_mut());
            replicas.for_each(|hosted| hosted.disk.fs_mut().fail_after(u64::MAX));
        }
        self.workers.iter_mut().for_each(|worker| worker.hang_trainers(false, &mut self.env));
        self.workers.iter_mut().for_each(|worker| worker.reconnect(&mut self.env, |_| true));

        let (began, mut timeout) = (self.now(), RECOVERY_TIMEOUT);
        // Until then a server that runs may be unheard, which no operator would take for a loss.
        let healed = self.env.last_arrival();
        let (mut revision, mut changed) = (0, self.now());
        while !(self.is_at_rest() && self.now() >= changed + QUIET_PERIOD) {
            if self.now() >= began + timeout {
                timeout = timeout.max(self.time_to_copy_a_shard() * COPIES_IN_A_RECOVERY);
            }
            assert!(
                self.now() < began + timeout,
                "stuck: the cluster does not come to rest\n{}",
                self.describe()
            );
            // A server may yet stop because it was asked to.
            for host in self.stopped_hosts() {
                self.inject(Fault::Start(host));
            }
            self.run_for(CHECK_INTERVAL);
            if self.map.revision != revision {
                (revision, changed) = (self.map.revision, self.now());
            } else if self.now() >= changed.max(healed) + QUIET_PERIOD {
                self.accept_losses();
            }
        }
        self.env.count("recoveries that needed longer for their bytes", (timeout > RECOVERY_TIMEOUT).into());
    }

    /// How long the header and the rows of the largest shard take at the plan's rate.
    fn time_to_copy_a_shard(&self) -> Duration {
        let bytes = |shard: &Shard| -> u64 {
            let of = |table: &TableInfo| {
                let rows = shard.table_stats(table.id).map_or(0, |stats| stats.rows);
                rows * (16 + 4 * table.spec.row_floats() as u64)
            };
            let header = shard.next_block(&mut shard.scan(), 0).expect("a scan begins with it");
            header.len() as u64 + shard.catalog().tables.iter().map(of).sum::<u64>()
        };
        let hosted = self.servers.iter().flat_map(|it| &it.process).flat_map(|it| it.replicas.values());
        let shards = hosted.filter_map(|it| it.replica.shard()).filter(|it| it.is_consistent());
        let most = shards.map(bytes).max().unwrap_or(0);
        Duration::from_secs(most / self.env.plan.replica.copy_bytes_per_s)
    }

    fn stopped_hosts(&self) -> Vec<Host> {
        let is_stopped = |host: &Host| match *host {
            Host::Server(server) => !self.is_running(server),
            Host::Coordinator(number) => self.coordinators[number].is_none(),
            Host::Worker(_) | Host::Etcd => false,
        };
        self.hosts().filter(is_stopped).collect()
    }

    /// An operator is needed only if a disk lost data and its partner restarted before the repair. Even
    /// then the best remaining copy has all that was acknowledged, and the oracle goes on insisting on it.
    fn accept_losses(&mut self) {
        if let Some(shard) = (0..self.map.settings.shards).find(|&shard| self.is_lost(shard)) {
            assert!(
                self.has_harmed_disk,
                "shard {shard} is given up though no disk was harmed\n{}",
                self.describe()
            );
            self.env.trace(format_args!("{}", self.describe()));
            self.inject(Fault::Change(Change::AcceptLoss { shard: ShardId(shard) }));
        }
    }

    fn are_all_up(&self) -> bool {
        self.servers.iter().all(|server| {
            server.process.as_ref().is_some_and(|process| self.map.is_running(process.member))
                && self.map.servers[&server.id].state == ServerState::Up
        })
    }

    fn is_at_rest(&self) -> bool {
        let has_no_strays = self.servers.iter().flat_map(|server| &server.process).all(|process| {
            process.replicas.keys().all(|&shard| self.map.names(shard, process.member.server))
        });
        self.is_fully_replicated()
            && self.map.shards.iter().all(|it| {
                it.active.and_then(|pair| pair.third).map(|third| third.role)
                    == self.map.settings.third_holder
            })
            && self.are_all_up()
            && has_no_strays
            && self.map.shards.iter().all(|p| p.learner.is_none())
            && self.is_balanced()
    }

    /// Whether drained servers are empty, and the others within one copy and two primaries of each other.
    fn is_balanced(&self) -> bool {
        let serving =
            self.map.servers.iter().filter(|(_, entry)| entry.state == ServerState::Up && !entry.drained);
        let mut loads: BTreeMap<ServerId, [usize; 2]> = serving.map(|(&id, _)| (id, [0, 0])).collect();
        if loads.len() < 2 || self.env.plan.servers_per_machine > 1 {
            // With shared machines there may be no even placement at all.
            return true;
        }
        for pair in self.map.shards.iter().flat_map(|placement| placement.active) {
            for member in pair.members() {
                let Some([copies, primaries]) = loads.get_mut(&member.server) else { return false };
                *copies += usize::from(pair.archive() != Some(member));
                *primaries += usize::from(member == pair.primary);
            }
        }
        let spread = |of: usize| {
            let counts = || loads.values().map(|load| load[of]);
            counts().max().unwrap_or(0) - counts().min().unwrap_or(0)
        };
        spread(0) <= 1 && spread(1) <= 2
    }

    fn are_replicas_caught_up(&self) -> bool {
        self.is_fully_replicated()
            && self.pairs().all(|(shard, pair)| {
                let tip = self.replica_of(pair.primary, shard).map(|replica| replica.report().tip.index);
                let applied = |member| Some(self.replica_of(member, shard)?.shard()?.applied());
                pair.members().all(|member| applied(member) == tip)
            })
    }

    fn pairs(&self) -> impl Iterator<Item = (ShardId, Pair)> {
        self.map.placements().filter_map(|(shard, placement)| Some((shard, placement.active?)))
    }

    fn check_rows(&mut self) {
        for (shard, pair) in self.pairs() {
            let digest = |member| Some(self.replica_of(member, shard)?.shard()?.digest());
            assert!(
                pair.members().all(|member| digest(member) == digest(pair.primary)),
                "diverged: shard {shard}"
            );
        }
        for table in &self.map.clone().catalog.tables {
            let (now, mut accepted) = (self.now(), 0);
            let mut rows =
                Rows { table: table.id, ids: Vec::new(), values: Vec::new(), versions: Vec::new() };
            for id in (0..self.env.plan.rows).map(row) {
                let state = self.state_of(id.shard(table.shard_salt(), self.map.settings.shards));
                let (version, values) = read_row(state, table.id, id).expect("the shard has the table");
                self.env.oracle.check_row(table.id, id, version, &values, now);
                accepted += self.env.oracle.accepted(table.id, id, None);
                rows.ids.push(id);
                rows.values.extend(values);
                rows.versions.push(version);
            }
            if [crate::removals::TABLE, crate::roll_backs::TABLE].contains(&&*table.name) {
                continue;
            }
            let stats = self.pairs().filter_map(|(shard, _)| self.state_of(shard).table_stats(table.id));
            let (applied, counts) = stats.fold((0, RetentionCounts::default()), |sum, stats| {
                (sum.0 + stats.updates - stats.overwrites, sum.1.plus(stats.retention))
            });
            let (oracle, in_any_row) = (&self.env.oracle, applied - counts.updates_not_admitted);
            let has_lost_rows = counts.rows_expired + counts.rows_evicted + counts.rows_deleted > 0;
            assert!(
                counts == RetentionCounts::default()
                    || oracle.is_forgetful(table.id)
                    || !table.retention.keeps_all(),
                "lost: a table that keeps everything has {counts:?}"
            );
            let in_rows = match counting::cells(&table.spec, &rows.values) {
                Some(cells) => Some(cells.iter().sum()),
                None => {
                    oracle.counts_versions.then(|| rows.versions.iter().map(|version| version.age()).sum())
                }
            };
            assert!(
                in_rows.is_none_or(|it: u64| it == in_any_row || (it < in_any_row && has_lost_rows))
                    || oracle.expects_loss,
                "lost: the shards count {in_any_row} updates, but the rows have {in_rows:?}"
            );
            assert!(applied <= accepted, "repeated: {applied} updates are applied, of {accepted} accepted");
            let losses = self.workers.iter().flat_map(Worker::lost).filter(|(id, _)| *id == table.id);
            let (refused, unknown) =
                losses.fold((0, 0), |sum, (_, lost)| (sum.0 + lost.refused, sum.1 + lost.unknown));
            let missing = accepted - applied;
            assert!(
                (refused..=refused + unknown).contains(&missing) || oracle.expects_loss,
                "dropped: {missing} updates are missing, but {refused} were refused and {unknown} are unknown"
            );
            self.env.transcript.tables.push(rows);
        }
    }

    fn state_of(&self, shard: ShardId) -> &Shard {
        let primary = self.map.placement(shard).active.and_then(|pair| self.replica_of(pair.primary, shard));
        primary.and_then(|replica| replica.shard()).expect("the cluster is whole")
    }

    /// The map and every replica, for whoever has to find out why.
    pub fn describe(&self) -> String {
        let shards = self.map.placements().map(|(shard, placement)| summary(shard, placement));
        let servers = self
            .map
            .servers
            .iter()
            .map(|(id, entry)| format!("server {id} {:?} {}", entry.state, entry.drained));
        let replicas = self.servers.iter().flat_map(|server| &server.process).flat_map(|process| {
            process.replicas.values().map(|hosted| {
                let ReplicaReport { shard, base, tip, committed, rows, backup, learner, .. } = hosted.replica.report();
                let [base, committed, tip] = [base, committed, tip].map(|at| format!("{}.{}", at.epoch, at.index));
                let (server, learner) = (process.member.server, learner.map(|learner| learner.1));
                format!("shard {shard} on {server}: {base} to {committed} to {tip}, {rows:?}, {backup:?}, {learner:?}")
            })
        });
        shards.chain(servers).chain(replicas).collect::<Vec<_>>().join("\n")
    }
}
