//! The control thread's loop, which drives the server's [`Reporter`].

pub(super) mod coordinators;
mod map_file;
mod marks_file;
mod path_checks;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use embank_placement::{ClusterMap, CommitMark, Member, Reporter};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::coordinators::keep_link;
use self::map_file::MapFile;
use self::marks_file::MarksFile;
use self::path_checks::PathChecks;
use super::Server;
use super::connections::peers::pass_on;
use super::replica::Summary;
use crate::messages::{CoordinatorMessage, Figures, Purpose, ServerMessage};
use crate::pings::{Pinger, Target};
use crate::{RunState, RunStateReceiver, host, run_state_reaches};

const ROUND_TIMES_INTERVAL: Duration = Duration::from_millis(400);

/// Reports, and passes maps on to the replicas. Returns once a handover was asked for and is done, and the last flush too.
pub(super) async fn run(
    server: &Arc<Server>,
    reporter: &mut Reporter,
    mut pinger: Pinger,
    mut told: mpsc::Receiver<CoordinatorMessage>,
    mut marks: mpsc::Receiver<Vec<CommitMark>>,
    run_state: &RunStateReceiver,
) -> Result<()> {
    let coordinators = &server.coordinators;
    let mut map_file = MapFile::start(server.clone(), reporter.newest_map().cloned())?;
    let marks_file = MarksFile::start(server.clone())?;
    // Only the latest heartbeat matters, so a slow coordinator misses some and delays no other.
    let heartbeats = watch::Sender::new(None);
    let mut links = JoinSet::new();
    for address in coordinators {
        links.spawn(keep_link(
            server.clone(),
            address.clone(),
            heartbeats.subscribe(),
            map_file.newest(),
            server.from_coordinators.clone(),
        ));
    }

    let (mut is_leaving, mut has_flushed, mut round_times_due) = (false, false, Instant::now());
    let mut last_flush = std::pin::pin!(server.prepare_to_stop());
    let mut paths = PathChecks::default();
    loop {
        let summaries = Vec::from_iter(server.all_replicas().iter().map(|hosted| hosted.summary()));
        let replicas = Vec::from_iter(summaries.iter().map(|it| it.report));
        paths.advance(server, &replicas);
        for (from, at) in pinger.answers() {
            if !server.denied_peers.read().contains(&from.server) && !paths.is_broken(from) {
                reporter.handle_pong(at, from);
            }
        }
        let max_copies = server.open_files.max_copies(server.replica_files, true);
        reporter.set_free_space(server.capacity.free_space(max_copies as u32));
        reporter.set_map_saves(map_file.saves());
        if let Some(report) = reporter.poll_report(host::now(), replicas) {
            let sends_times = Instant::now() >= round_times_due;
            if sends_times {
                round_times_due = Instant::now() + ROUND_TIMES_INTERVAL;
            }
            let figures = figures(server, &summaries, sends_times);
            heartbeats.send_replace(Some(Arc::new(ServerMessage::Heartbeat(report.into(), figures.into()))));
            tell_peers(server, reporter);
        }
        if has_flushed && server.map().is_none_or(|map| map.may_stop(server.member.server)) {
            return Ok(());
        }
        tokio::select! {
            () = sleep(reporter.next_wake() - host::now()) => {}
            () = server.report_due.notified() => {}
            Some(message) = told.recv() => handle_message(server, reporter, message)?,
            Some(marks) = marks.recv() => {
                if reporter.handle_marks(&marks) {
                    marks_file.save(reporter.marks());
                }
            }
            Ok(()) = map_file.saved.changed() => {
                map_file.saved.borrow_and_update().iter().for_each(|map| reporter.handle_map_saved(map));
            }
            () = run_state_reaches(run_state, RunState::HandOver), if !is_leaving => {
                tracing::info!("handing over");
                is_leaving = true;
                server.metrics.note_leaving();
                reporter.leave();
            }
            () = &mut last_flush, if is_leaving && !has_flushed => has_flushed = true,
        }
        if let Some(map) = reporter.poll_map_to_save() {
            map_file.save(map);
        }
        if let Some(map) = reporter.poll_map_to_obey() {
            pinger.set_targets(ping_targets(&map, coordinators, reporter), map.settings.ping_interval());
            server.metrics.note_map(&map, server.member);
            server.security.add_revoked(map.revoked.iter().copied());
            server.security.know_all_revoked();
            server.map.send_replace(Some(map));
            server.open_all_in_map();
        }
    }
}

fn figures(server: &Server, replicas: &[Summary], with_round_times: bool) -> Figures {
    let mut usage = server.capacity.usage();
    usage.least_memory_bytes = server.capacity.least_memory_bytes();
    usage.min_in_memory_ppm = (server.config.min_in_memory * 1e6) as u32;
    usage.rows_on_disk = replicas.iter().map(|it| it.stats.cold_rows).sum();
    usage.rows_fetched = replicas.iter().map(|it| it.stats.rows_fetched).sum();
    usage.retention = replicas.iter().fold(usage.retention, |sum, it| sum.plus(it.stats.retention));
    let lag = |it: &Summary| Some((it.report.shard, it.expiry_lag.as_deref()?.clone()));
    let abandoned = replicas.iter().map(|it| (it.report.shard, it.stats.updates_abandoned));
    Figures {
        usage,
        round_times: with_round_times.then(|| server.metrics.round_times()),
        expiry_lags: replicas.iter().filter_map(lag).collect(),
        updates_abandoned: abandoned.filter(|&(_, count)| count > 0).collect(),
        refuses_workers: server.metrics.refuses_workers(),
    }
}

/// Sends the map to the servers that may have missed it, and marks to the witnesses.
fn tell_peers(server: &Arc<Server>, reporter: &mut Reporter) {
    let Some(map) = reporter.newest_map().cloned() else { return };
    let tell = |to, purpose| server.data_threads.spawn(pass_on(server.clone(), map.clone(), to, purpose));
    for to in reporter.poll_peers_to_tell(host::now()) {
        tell(to, Purpose::RelayMap(map.clone()));
    }
    for (to, marks) in reporter.poll_marks_to_send(host::now()) {
        tell(to, Purpose::StoreMarks { marks });
    }
}

fn ping_targets(map: &ClusterMap, coordinators: &[String], reporter: &Reporter) -> HashMap<Target, String> {
    let address = |member: Member| Some(map.servers.get(&member.server)?.contact.address.clone());
    let followers =
        reporter.followers().filter_map(|member| Some((Target::Server(member), address(member)?)));
    (0..).map(Target::Coordinator).zip(coordinators.iter().cloned()).chain(followers).collect()
}

fn handle_message(server: &Server, reporter: &mut Reporter, message: CoordinatorMessage) -> Result<()> {
    match message {
        CoordinatorMessage::HeartbeatAck(heartbeat_ack) => {
            reporter.handle_heartbeat_ack(host::now(), heartbeat_ack)
        }
        CoordinatorMessage::Map(map) if map.cluster == server.identity.cluster => {
            reporter.handle_map(host::now(), map)
        }
        CoordinatorMessage::Refused(_) => {
            let has_no_shard =
                server.replicas.read().is_empty() && reporter.newest_map().is_none_or(|map| map.is_blank());
            ensure!(
                !has_no_shard,
                "the coordinator no longer takes this server, which has no rows, as when a lost map has been found \
                 again, or a new cluster's settings were changed: start this server again on the same folder, and \
                 it joins as a new one"
            );
        }
        CoordinatorMessage::Dialled { by, failure } => server.metrics.note_dialled(by, failure),
        _ => {}
    }
    Ok(())
}
