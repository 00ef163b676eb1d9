//! What a coordinator tells of the cluster: its status, its metrics, and a log of the map's changes.

use std::collections::BTreeMap;
use std::fmt;

use embank_placement::{
    ClusterMap, Culprit, FullDisk, Member, Placement, RowsHeld, ServerEntry, ServerState, Standing,
};
use embank_rows::ShardId;
use embank_wire::ServerId;
use embank_wire::status::{ExpiryLag, ServerCondition, ServerStatus, ShardCondition, ShardStatus, Status};
use prometheus_client::metrics::MetricType::{Counter, Gauge};

use super::workers::public_name;
use super::{Coordinator, map_store};
use crate::metrics::{MetricsPage, Observable};
use embank_wire::size;

/// No shard is called healthy if one of its holders has been silent for this many failure timeouts.
const MISSED_TIMEOUTS: u32 = 2;
/// With so many members, etcd has a majority after two are lost.
const VOTERS_FOR_TWO_LOSSES: u32 = 5;
pub(super) const STORE_IS_SILENT: &str = "the store that holds the map does not answer";

impl Coordinator {
    pub(super) fn status(&self) -> Status {
        let (map, mut shards, missed) = {
            let placement = self.placement.lock();
            let map = placement.map().clone();
            let missed = placement.missed_servers(MISSED_TIMEOUTS);
            let shards = map.placements().map(|(shard, _)| shard_status(&placement, shard, &missed));
            let shards: Vec<_> = shards.collect();
            (map, shards, missed)
        };
        for shard in &mut shards {
            shard.expiry_lag = self.expiry_lag(&map, shard.id);
        }
        for (server, registration) in self.registrations.lock().iter() {
            // All holders count the same, once they have their rows.
            for &(id, count) in &registration.figures.updates_abandoned {
                let is_holder = |it: &&mut ShardStatus| map.names(it.id, *server);
                if let Some(shard) = shards.get_mut(id.0 as usize).filter(is_holder) {
                    shard.updates_abandoned = count.max(shard.updates_abandoned);
                }
            }
        }
        let missed = missed.iter().map(|server| {
            format!("This coordinator does not hear server {server}, which has not been declared dead yet.")
        });
        Status {
            cluster: map.cluster,
            revision: map.revision,
            history: map.catalog.history,
            durability: map_store::durability(&map.settings),
            redundant: shards.iter().all(|shard| shard.state <= ShardCondition::Moving) && map.is_redundant(),
            trouble: self.readiness().err(),
            warnings: [
                Vec::from_iter(loss_warnings(&map)),
                self.refusals.recent(),
                self.full_disk_warnings(),
                Vec::from_iter(self.room_warning()),
                Vec::from_iter(self.files_warning()),
                Vec::from_iter(self.third_holder_warning()),
                Vec::from_iter(self.small_etcd_warning(&map)),
                Vec::from_iter(few_shards_warning(&map)),
                self.slow_warnings(),
                self.hang_warnings(&map),
                self.unreadable_row_warnings(&map),
                self.paused_rebuild_warnings(&map),
                self.dial_warnings(&map),
                self.crowding_warnings(&map),
                missed.collect(),
            ]
            .concat(),
            servers: map.servers.iter().map(|(&id, entry)| self.server_status(&map, id, entry)).collect(),
            updates_abandoned: shards.iter().map(|it| it.updates_abandoned).fold(0, u64::saturating_add),
            tolerate: map.settings.holders() - 1,
            tolerates_now: shards.iter().map(|it| it.tolerates_now).min().unwrap_or(0),
            third_holder: map.settings.third_holder,
            byte_limits: map.byte_limits.clone(),
            shards,
            tables: map.catalog.tables.clone(),
            initialized: !map.is_blank(),
        }
    }

    fn full_disk_warnings(&self) -> Vec<String> {
        let warning = |FullDisk { server, keeps_log_for }| {
            let full = format!(
                "The disk of server {server} is full, so its shards refuse writes until it has room or they have been \
                 copied elsewhere: free some disk, or add a server."
            );
            match Vec::from_iter(keeps_log_for.iter().map(ToString::to_string)).join(", ") {
                dead if dead.is_empty() => full,
                dead => format!(
                    "{full} It keeps a log that is a second copy together with the disk of server {dead}: bring that \
                     server back or, if it is gone for good, run `embank forget`."
                ),
            }
        };
        self.placement.lock().full_disks().into_iter().map(warning).collect()
    }

    fn room_warning(&self) -> Option<String> {
        let copies = self.placement.lock().copies_without_room();
        let largest = copies.iter().map(|&(_, bytes)| bytes).max()?;
        let shards: Vec<_> = copies.iter().map(|(shard, _)| shard.to_string()).collect();
        Some(format!(
            "No server has room for another copy of shard {}, which takes up to {} of memory and twice that of disk: \
             add a server, raise --memory, free some disk or drop a table.",
            shards.join(", "),
            size::show(largest)
        ))
    }

    fn files_warning(&self) -> Option<String> {
        let copies = self.placement.lock().copies_without_files();
        let shards = Vec::from_iter(copies.iter().map(|(shard, _)| shard.to_string()));
        let servers = std::collections::BTreeSet::from_iter(copies.iter().flat_map(|(_, servers)| servers));
        (!copies.is_empty()).then(|| {
            format!(
                "Shard {} waits for a second server, and server {} has too few open files for another copy: bring back \
                 or add a server, or raise the hard limit on open files and restart.",
                shards.join(", "),
                Vec::from_iter(servers.iter().map(ToString::to_string)).join(", ")
            )
        })
    }

    fn third_holder_warning(&self) -> Option<String> {
        let shards = self.placement.lock().shards_without_place_for_third();
        (!shards.is_empty()).then(|| {
            format!(
                "Shard {} has two holders and tolerates only one loss, since no server on a third machine has the \
                 memory, the disk and the open files for it: bring back or add a server.",
                Vec::from_iter(shards.iter().map(ToString::to_string)).join(", ")
            )
        })
    }

    fn small_etcd_warning(&self, map: &ClusterMap) -> Option<String> {
        let voters = map.settings.third_holder.and(*self.etcd_voters.lock())?;
        (voters < VOTERS_FOR_TWO_LOSSES).then(|| {
            format!(
                "The rows tolerate the loss of two machines, but etcd has only {voters} of the {VOTERS_FOR_TWO_LOSSES} \
                 members that this takes. No shard fails over while most of them are down: add members."
            )
        })
    }

    fn slow_warnings(&self) -> Vec<String> {
        let (mut warnings, mut disks) = (Vec::new(), Vec::new());
        for server in self.placement.lock().servers_out_of_reach() {
            warnings.push(format!(
                "Some workers cannot connect to server {server}, so its backups lead where they can. Check the firewall and the network."
            ));
        }
        for (server, standing) in self.placement.lock().slow_servers() {
            let fault = |culprit| match culprit {
                Culprit::Disk => format!("Server {server} has a slow disk: see embank_sync_seconds."),
                Culprit::Other => format!(
                    "Server {server} is much slower than its peers: check its link, its CPU and its swap."
                ),
            };
            match standing {
                Standing::Relieved(culprit, left) => warnings.push(format!(
                    "{} Other servers take its shards if they have room, and it is tried again in {} s. Training waits \
                     for it until they have been copied.",
                    fault(culprit),
                    left.as_secs()
                )),
                Standing::OnTrial => warnings.push(format!(
                    "Server {server} was slow, and is on trial. Unless it has been repaired, drain it."
                )),
                Standing::Kept(Culprit::Disk) => disks.push(server.to_string()),
                Standing::Kept(culprit) => warnings.push(format!(
                    "{} It keeps its shards, since too few sound servers would be left: repair it, or add one and drain it.",
                    fault(culprit)
                )),
            }
        }
        if !disks.is_empty() {
            warnings.push(format!(
                "Training waits for the slow disk of server {}, and too few servers are faster for shards to be \
                 moved: add servers or use faster disks. See embank_sync_seconds.",
                disks.join(", ")
            ));
        }
        warnings
    }

    fn hang_warnings(&self, map: &ClusterMap) -> Vec<String> {
        let placement = self.placement.lock();
        let runs = map.servers.iter().map(|(&server, it)| Member { server, incarnation: it.incarnation });
        let warning = |Member { server, .. }| {
            format!(
                "Server {server} is stuck, or cannot save the map in its data folder: see its log, and check its disk \
                 and free inodes."
            )
        };
        runs.filter(|&run| placement.is_hung(run)).map(warning).collect()
    }

    fn unreadable_row_warnings(&self, map: &ClusterMap) -> Vec<String> {
        let placement = self.placement.lock();
        let runs = map.servers.iter().map(|(&server, it)| Member { server, incarnation: it.incarnation });
        let warning = |Member { server, .. }| {
            format!(
                "Server {server} cannot read a row from its disk, and no other server has given it one yet. Do not \
                 restart it: see the runbook."
            )
        };
        runs.filter(|&run| placement.has_unreadable_rows(run)).map(warning).collect()
    }

    fn paused_rebuild_warnings(&self, map: &ClusterMap) -> Vec<String> {
        let placement = self.placement.lock();
        let warning = |(&server, entry): (&ServerId, &ServerEntry)| {
            let shards = placement.formers_in_the_way(Member { server, incarnation: entry.incarnation });
            let shards = Vec::from_iter(shards.iter().map(ToString::to_string)).join(", ");
            (!shards.is_empty()).then(|| {
                format!(
                    "The rebuild of shard {shards} on server {server} is paused: it needs the room of its old rows, which \
                     are kept until the primary has read all of its own. If this lasts, free some disk or move the \
                     server's former-N folders elsewhere."
                )
            })
        };
        map.servers.iter().filter_map(warning).collect()
    }

    fn dial_warnings(&self, map: &ClusterMap) -> Vec<String> {
        let warning = |(&server, entry): (&ServerId, &ServerEntry)| {
            let why = self.dialled(server, entry)?.err()?;
            Some(format!(
                "Server {server} cannot be dialled at {}, so it is the last choice for new copies: {why}. Check its \
                 --advertise, its certificate and the firewall.",
                entry.contact.address
            ))
        };
        map.servers.iter().filter_map(warning).collect()
    }

    fn crowding_warnings(&self, map: &ClusterMap) -> Vec<String> {
        let registrations = self.registrations.lock();
        let warning = |(server, entry): (&ServerId, &ServerEntry)| {
            let refuses =
                entry.state != ServerState::Dead && registrations.get(server)?.figures.refuses_workers;
            refuses.then(|| {
                format!(
                    "Server {server} has no room for more connections, and turns workers away: raise its hard limit on \
                     open files, or else its --memory."
                )
            })
        };
        map.servers.iter().filter_map(warning).collect()
    }

    /// How the last attempt to dial a server that is not dead went.
    fn dialled(&self, id: ServerId, entry: &ServerEntry) -> Option<Result<(), String>> {
        self.registrations.lock().get(&id).filter(|_| entry.state != ServerState::Dead)?.dialled.clone()
    }

    fn server_status(&self, map: &ClusterMap, id: ServerId, entry: &ServerEntry) -> ServerStatus {
        let count = |holds: &dyn Fn(ShardId, &Placement) -> bool| {
            map.placements().filter(|(shard, placement)| holds(*shard, placement)).count() as u32
        };
        let replicas = count(&|shard, _| map.names(shard, id));
        // An old copy may be the only whole one until its successor has all the rows.
        let is_needed = || {
            replicas > 0
                || count(&|_, placement| !placement.fully_replicated) > 0
                || !self.placement.lock().has_only_spare_copies(id)
        };
        let contact = entry.contact.clone();
        let (held_up, standing) = {
            let placement = self.placement.lock();
            (placement.held_up_by(id), placement.standing(id))
        };
        let (usage, round_times) = self
            .registrations
            .lock()
            .get(&id)
            .map(|it| (it.figures.usage, it.figures.round_times.clone()))
            .unzip();
        ServerStatus {
            id,
            address: contact.address,
            metrics: contact.metrics,
            pid: contact.pid,
            data: contact.data,
            machine: contact.machine,
            state: match entry.state {
                ServerState::Dead => ServerCondition::Dead,
                ServerState::Leaving => ServerCondition::Leaving,
                ServerState::Up if !entry.drained => ServerCondition::Up,
                ServerState::Up if is_needed() => ServerCondition::Draining,
                ServerState::Up => ServerCondition::Drained,
            },
            primaries: count(&|shard, _| map.primary(shard) == Some(id)),
            replicas,
            usage: usage.filter(|usage| entry.state != ServerState::Dead && usage.memory_budget_bytes > 0),
            round_times: round_times.flatten(),
            reachable: self.dialled(id, entry).map(|outcome| outcome.is_ok()),
            held_up_us: held_up.as_micros() as u64,
            slow: standing.is_some(),
        }
    }

    fn expiry_lag(&self, map: &ClusterMap, shard: ShardId) -> Option<ExpiryLag> {
        let registrations = self.registrations.lock();
        let lags = &registrations.get(&map.primary(shard)?)?.figures.expiry_lags;
        lags.iter().find(|(its, _)| *its == shard).map(|(_, lag)| lag.clone())
    }
}

fn loss_warnings(map: &ClusterMap) -> impl Iterator<Item = String> {
    map.late_losses().map(|(start, last)| {
        format!(
            "Shard {} went on from old disks, whose log ended at entry {}, though entry {last} had been acknowledged. \
             Those updates are lost, and other shards may have lost some too: see \"Old disks were noticed late\" in the runbook.",
            start.shard, start.tip.index
        )
    })
}

fn shard_status(
    coordinator: &embank_placement::Coordinator,
    id: ShardId,
    missed: &[ServerId],
) -> ShardStatus {
    let map = coordinator.map();
    let placement = map.placement(id);
    let reports = coordinator.shard_reports(id);
    let primary =
        reports.iter().find(|(server, _)| Some(*server) == map.primary(id)).map(|(_, report)| report);
    let rebuild = primary.and_then(|report| report.rebuild);
    let serves = placement.forming.is_none()
        && primary.is_none_or(|report| report.rows == RowsHeld::Ready)
        && placement.active.is_some_and(|pair| {
            pair.members().all(|member| {
                map.is_running(member)
                    && !missed.contains(&member.server)
                    && !coordinator.has_restarted(member.server)
                    && !coordinator.is_hung(member)
            })
        });
    let gets_third = placement.learner.is_some_and(|learner| learner.relieves().is_none());
    let state = match (serves, placement.fully_replicated && rebuild.is_none()) {
        (true, true) if gets_third => ShardCondition::Rebuilding,
        (true, true) if map.lacks_third(placement) => ShardCondition::Degraded,
        (true, true) if placement.learner.is_none() => ShardCondition::Healthy,
        (true, true) => ShardCondition::Moving,
        _ if coordinator.is_lost(id) => ShardCondition::Lost,
        (true, false) if placement.lacks_room && placement.learner.is_none() => ShardCondition::Degraded,
        (true, false) if !placement.is_settled() => ShardCondition::Moving,
        (true, false) => ShardCondition::Rebuilding,
        (false, _) => ShardCondition::Waiting,
    };
    let committed = reports.iter().map(|(_, report)| report.committed.index).max();
    let lags = reports.iter().filter(|(_, report)| report.backup.is_some());
    let lag = lags.map(|(_, report)| report.tip.index.0.saturating_sub(report.committed.index.0)).max();
    ShardStatus {
        id,
        primary: map.primary(id),
        in_sync: map.in_sync(id),
        state,
        epoch: placement.epoch(),
        committed: committed.unwrap_or_default(),
        lag: lag.unwrap_or(0),
        rebuild,
        expiry_lag: None,
        updates_abandoned: 0,
        tolerates_now: coordinator.losses_tolerated(id),
        archive: placement.newest().and_then(|pair| pair.archive()).map(|it| it.server),
    }
}

impl Observable for Coordinator {
    fn describe(&self, page: &mut MetricsPage) -> fmt::Result {
        use {ServerCondition::*, ShardCondition::*};
        let status = self.status();
        let name = |state: &dyn fmt::Debug| format!("{state:?}").to_lowercase();
        let servers = [Up, Draining, Drained, Leaving, Dead]
            .map(|state| (name(&state), status.servers.iter().filter(|it| it.state == state).count()));
        let shards = [Healthy, Moving, Rebuilding, Degraded, Waiting, Lost]
            .map(|state| (name(&state), status.shards.iter().filter(|it| it.state == state).count()));
        page.family(Gauge, ("embank_servers", "Servers in each state."), "state", servers)?;
        page.family(Gauge, ("embank_shards", "Shards in each state."), "state", shards)?;
        let help = "How many machines the cluster is set to lose without losing data.";
        page.gauge("embank_losses_to_tolerate", help, status.tolerate)?;
        page.gauge(
            "embank_losses_tolerated",
            "How many it could lose at this moment.",
            status.tolerates_now,
        )?;
        let unreachable = status.servers.iter().filter(|it| it.reachable == Some(false)).count();
        page.gauge("embank_unreachable_servers", "Servers that report, but cannot be dialled.", unreachable)?;
        let late_losses = self.map().late_losses().count();
        page.gauge(
            "embank_shards_from_old_disks",
            "Shards that serve without acknowledged updates.",
            late_losses,
        )?;
        page.gauge("embank_map_revision", "Rises with every change to the map.", status.revision)?;
        page.gauge(
            "embank_map_writable",
            "1 if this coordinator can change the map.",
            status.trouble.is_none(),
        )?;
        let help = "The voting members of etcd. It is 0 without etcd, and until the cluster is set to tolerate two losses.";
        page.gauge("embank_etcd_members", help, self.etcd_voters.lock().unwrap_or(0))?;
        page.gauge("embank_history", "Raised by a restore or an accepted loss.", status.history.0)?;
        page.gauge("embank_tables", "Tables in the cluster.", status.tables.len())?;
        let help = "Updates that hosts still held when their writers were closed.";
        page.gauge("embank_updates_abandoned", help, status.updates_abandoned)?;
        describe_expiry(&status, &self.map(), page)?;
        let held_up = status.servers.iter().map(|it| (it.id, it.held_up_us as f64 / 1e6));
        let help = "How long logs have waited for a server beyond their usual waits.";
        page.family(Counter, ("embank_server_held_up_seconds", help), "server", held_up)?;
        let slow = status.servers.iter().filter(|it| it.slow).count();
        page.gauge("embank_slow_servers", "Servers that were found much slower than their peers.", slow)?;
        self.workers.describe(&self.map(), page)
    }

    fn readiness(&self) -> Result<(), String> {
        if let Some(trouble) = self.trouble.lock().clone() {
            Err(trouble)
        } else if !self.is_current() {
            Err(STORE_IS_SILENT.into())
        } else if let Some(trouble) = self.write_trouble.lock().clone() {
            Err(trouble)
        } else if self.placement.lock().is_behind() {
            Err(Status::IS_BEHIND.into())
        } else {
            Ok(())
        }
    }
}

/// Tables are not named, since anyone may read the metrics.
fn describe_expiry(status: &Status, map: &ClusterMap, page: &mut MetricsPage) -> fmt::Result {
    let mut by_host = BTreeMap::<String, f64>::new();
    for lag in status.shards.iter().filter_map(|shard| shard.expiry_lag.as_ref()) {
        let longest = by_host.entry(public_name(&lag.host, map)).or_default();
        *longest = longest.max(lag.lag_ms as f64 / 1e3);
    }
    let longest = by_host.values().copied().fold(0.0, f64::max);
    page.gauge("embank_expiry_lag_seconds", "The most that any table's expiry waits for a host.", longest)?;
    page.family(
        Gauge,
        ("embank_expiry_host_lag_seconds", "That wait, by the host that causes it."),
        "host",
        by_host,
    )
}

fn few_shards_warning(map: &ClusterMap) -> Option<String> {
    let servers = map.servers.values().filter(|it| it.state == ServerState::Up && !it.drained).count() as u32;
    let shards = map.settings.shards;
    (servers > shards.max(map.settings.holders())).then(|| {
        format!(
            "There are {servers} servers and only {shards} shards, so some servers answer no trainer. To use them, \
             restore a checkpoint into a new cluster with 4 to 8 shards for each server."
        )
    })
}

/// Logs what an operator would want to find after an incident.
pub(super) fn log_changes(before: &ClusterMap, map: &ClusterMap) {
    let revision = map.revision;
    if before.leader != map.leader {
        tracing::info!(revision, leader = map.leader.map(|leader| leader.0), "another coordinator leads");
    }
    for (id, entry) in map.servers.iter().filter(|(id, entry)| before.servers.get(id) != Some(entry)) {
        let (server, address, drained) = (id.0, &entry.contact.address, entry.drained);
        match entry.state {
            ServerState::Dead => tracing::warn!(revision, server, address, "a server is dead"),
            state => tracing::info!(revision, server, address, ?state, drained, "a server changed"),
        }
    }
    for ((shard, new), _) in map.placements().zip(&before.shards).filter(|((_, new), old)| new != old) {
        let Some(pair) = new.newest() else { continue };
        tracing::info!(
            revision,
            shard = shard.0,
            epoch = pair.epoch.0,
            primary = pair.primary.server.0,
            backup = pair.backup.map(|backup| backup.server.0),
            third = pair.third.map(|third| third.member.server.0),
            learner = new.learner.map(|learner| learner.member.server.0),
            active = new.is_settled(),
            fully_replicated = new.fully_replicated,
            "a shard changed"
        );
    }
    if before.catalog.history != map.catalog.history {
        loss_warnings(map).for_each(|warning| tracing::error!(revision, "{warning}"));
    }
    if before.catalog != map.catalog {
        let (tables, history) = (map.catalog.tables.len(), map.catalog.history.0);
        tracing::info!(revision, tables, history, "the tables changed");
    }
}
