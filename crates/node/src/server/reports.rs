//! The server's side of its links to the coordinators: reports go to all, and maps come from any.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use embank_link::{Error, Link, Security};
use embank_placement::{ClusterMap, ClusterSettings, Mark, Member, Relation, Reporter};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Server;
use super::hosted::Summary;
use super::map_file::MapFile;
use super::marks_file::MarksFile;
use super::peers::{dial, pass_on};
use crate::messages::{CoordinatorMessage, Figures, Join, Joined, Purpose, ServerMessage};
use crate::pings::{Pinger, Target};
use crate::{RunState, RunStateReceiver, host, run_state_reaches};

const RETRY_DELAY: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Joining may take a write to etcd, or a wait for an earlier run's connection to time out.
const JOIN_TIMEOUT: Duration = Duration::from_secs(30);
/// A link is dialled anew after this many failure timeouts of silence.
const SILENCE_TIMEOUTS: u32 = 2;
const ROUND_TIMES_INTERVAL: Duration = Duration::from_millis(400);
/// How long a start waits for the coordinators to hear of it.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a server whose token was refused waits for the coordinators that do not answer.
const DENIAL_GRACE: Duration = Duration::from_secs(3);

/// Tells every coordinator, until it has had this run's first report, that the folder's copies are on their way.
/// Reading them can take minutes, in which nobody must give those shards up.
///
/// That runs on other `threads`, since this one waits for the disk meanwhile.
pub(super) async fn say_starting(
    threads: &Handle,
    coordinators: &[String],
    security: &Security,
    join: &watch::Sender<Join>,
) {
    if join.borrow().identity.is_none() || join.borrow().opening.is_empty() {
        return;
    }
    let (untold, mut all_told) = mpsc::channel::<()>(1);
    for address in coordinators {
        let (address, security, join) = (address.clone(), security.clone(), join.subscribe());
        let mut untold = Some(untold.clone());
        threads.spawn(async move {
            while repeat_start(&address, &security, &join, &mut untold).await.is_err() {
                untold = None;
                sleep(RETRY_DELAY).await;
            }
        });
    }
    drop(untold);
    let _ = timeout(ANNOUNCEMENT_TIMEOUT, all_told.recv()).await;
}

async fn repeat_start(
    address: &str,
    security: &Security,
    join: &watch::Receiver<Join>,
    untold: &mut Option<mpsc::Sender<()>>,
) -> Result<()> {
    let mut link = dial(address, security).await?;
    loop {
        link.sender.queue(&*join.borrow())?;
        link.sender.flush().await?;
        let goes_on: bool = timeout(Duration::from_secs(1), link.receiver.receive()).await??;
        *untold = None;
        if !goes_on {
            return Ok(());
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Waits for any coordinator to confirm the server's identity or to give it one. A refusal is an error.
///
/// A failed handshake is one address's word only: its certificate may have expired, or a stranger have its port.
pub(super) async fn first_contact(
    coordinators: &[String],
    security: &Security,
    join: &Join,
) -> Result<Joined> {
    ensure!(!coordinators.is_empty(), "a server needs at least one coordinator");
    let (mut warnings, began) = (Warnings::after(Duration::from_secs(2)), Instant::now());
    loop {
        let (mut denials, mut is_admitted) = (Vec::new(), false);
        // One at a time, or each would give out an id.
        for address in coordinators {
            match join_at(address, security, join).await {
                Ok(Ok((_, joined))) => return Ok(joined),
                Ok(Err(why)) => bail!(why),
                Err(error) => {
                    warnings.make(address, &error);
                    is_admitted |= matches!(error, Error::Closed);
                    denials.extend(matches!(error, Error::Denied(_)).then_some(error));
                }
            }
            sleep(RETRY_DELAY).await;
        }
        let is_token_wrong = !is_admitted && denials.iter().any(Error::is_token_refused);
        if denials.len() == coordinators.len() || (is_token_wrong && began.elapsed() >= DENIAL_GRACE) {
            bail!(denials.swap_remove(0));
        }
    }
}

/// Reports, and passes maps on to the replicas. Returns once a handover was asked for and is done, and the last flush too.
pub(super) async fn run(
    server: &Arc<Server>,
    reporter: &mut Reporter,
    mut pinger: Pinger,
    mut told: mpsc::Receiver<CoordinatorMessage>,
    mut marks: mpsc::Receiver<Vec<Mark>>,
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
    loop {
        let summaries = Vec::from_iter(server.all_replicas().iter().map(|hosted| hosted.summary()));
        let replicas = summaries.iter().map(|it| it.report).collect();
        for (from, at) in pinger.answers() {
            if !server.denied_peers.read().contains(&from.server) {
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

type NewestMap = watch::Receiver<Option<Arc<ClusterMap>>>;
type Heartbeats = watch::Receiver<Option<Arc<ServerMessage>>>;

/// Even a refusal does not stop a server of a cluster with tables: those work on without coordinators.
async fn keep_link(
    server: Arc<Server>,
    address: String,
    mut heartbeats: Heartbeats,
    newest_map: NewestMap,
    tell: mpsc::Sender<CoordinatorMessage>,
) {
    let mut warnings = Warnings::after(Duration::ZERO);
    loop {
        let Err(error) = exchange_messages(&server, &address, &mut heartbeats, &newest_map, &tell).await;
        warnings.make(&address, &error);
        sleep(RETRY_DELAY).await;
    }
}

async fn exchange_messages(
    server: &Server,
    address: &str,
    heartbeats: &mut Heartbeats,
    newest_map: &NewestMap,
    tell: &mpsc::Sender<CoordinatorMessage>,
) -> Result<std::convert::Infallible> {
    let newest = || newest_map.borrow().clone();
    let join = Join {
        identity: Some(server.identity),
        incarnation: server.member.incarnation,
        newest_map: newest(),
        opening: Vec::new(),
        is_empty: false,
        marks: Vec::new(),
    };
    let (mut link, _) = match join_at(address, &server.security, &join).await? {
        Ok(joined) => joined,
        Err(why) => {
            tell.send(CoordinatorMessage::Refused(why.clone())).await?;
            bail!(why)
        }
    };
    let mut silence_timeout = ClusterSettings::new(0, 0).failure_timeout * SILENCE_TIMEOUTS;
    let (mut heard, mut last_map) = (Instant::now(), None::<Arc<ClusterMap>>);
    heartbeats.mark_changed();
    loop {
        tokio::select! {
            biased;
            changed = heartbeats.changed() => {
                changed?;
                let Some(heartbeat) = heartbeats.borrow_and_update().clone() else { continue };
                timeout(silence_timeout, link.sender.send(&heartbeat)).await??;
            }
            message = timeout_at(heard + silence_timeout, link.receiver.receive()) => {
                let message = message.map_err(|_| anyhow!("it has fallen silent"))??;
                let message = whole(message, last_map.as_deref())?;
                if let CoordinatorMessage::Map(map) = &message {
                    last_map = Some(map.clone());
                    silence_timeout = map.settings.failure_timeout * SILENCE_TIMEOUTS;
                    let is_news = |ours: &Arc<_>| matches!(map.relation_to(ours), Relation::Older | Relation::Conflicting);
                    if let Some(ours) = newest().filter(is_news) {
                        timeout(silence_timeout, link.sender.send(&ServerMessage::OwnMap(ours))).await??;
                    }
                }
                heard = Instant::now();
                tell.send(message).await?;
            }
        }
    }
}

/// Puts the new map in the place of a change to the `last` one on a link.
fn whole(message: CoordinatorMessage, last: Option<&ClusterMap>) -> Result<CoordinatorMessage> {
    let CoordinatorMessage::MapChange(change) = message else { return Ok(message) };
    let map = last.and_then(|last| change.apply_to(last));
    Ok(CoordinatorMessage::Map(
        map.ok_or_else(|| anyhow!("it sent a change to another map than its last"))?.into(),
    ))
}

/// The inner error is a coordinator's reason for refusing this server.
async fn join_at(
    address: &str,
    security: &Security,
    join: &Join,
) -> Result<Result<(Link, Joined), String>, Error> {
    let mut link = dial(address, security).await?;
    link.sender.send(join).await?;
    match timeout(JOIN_TIMEOUT, link.receiver.receive()).await.map_err(std::io::Error::from)?? {
        CoordinatorMessage::Joined(joined) => Ok(Ok((link, joined))),
        CoordinatorMessage::Refused(why) => Ok(Err(why)),
        _ => Err(embank_wire::Malformed::Content("a message before the answer to a join").into()),
    }
}

/// Says now and then that a coordinator cannot be reached.
struct Warnings(Instant);

impl Warnings {
    fn after(grace: Duration) -> Self {
        Self(Instant::now() + grace)
    }

    fn make(&mut self, coordinator: &str, error: &dyn std::fmt::Display) {
        if Instant::now() >= self.0 {
            tracing::warn!(coordinator, %error, "cannot reach a coordinator");
            *self = Self::after(WARNING_INTERVAL);
        }
    }
}
