//! The server's side of its links to the coordinators: reports go to all, and maps come from any.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use embank_link::{Error, Link, Security};
use embank_placement::{ClusterMap, ClusterSettings, Relation};
use embank_wire::timings::DENIAL_GRACE;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::messages::{CoordinatorMessage, Join, Joined, ServerMessage};
use crate::server::Server;
use crate::server::connections::peers::dial;

const RETRY_DELAY: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Joining may take a write to etcd, or a wait for an earlier run's connection to time out.
const JOIN_TIMEOUT: Duration = Duration::from_secs(30);
/// A link is dialled anew after this many failure timeouts of silence.
const SILENCE_TIMEOUTS: u32 = 2;
/// How long a start waits for the coordinators to hear of it.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(500);

/// Tells every coordinator, until it has had this run's first report, that the folder's copies are on their way.
/// Reading them can take minutes, in which nobody must give those shards up.
///
/// That runs on other `threads`, since this one waits for the disk meanwhile.
pub(in crate::server) async fn say_starting(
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
pub(in crate::server) async fn first_contact(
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

type NewestMap = watch::Receiver<Option<Arc<ClusterMap>>>;
type Heartbeats = watch::Receiver<Option<Arc<ServerMessage>>>;

/// Even a refusal does not stop a server of a cluster with tables: those work on without coordinators.
pub(super) async fn keep_link(
    server: Arc<Server>,
    address: String,
    mut heartbeats: Heartbeats,
    newest_map: NewestMap,
    tell: mpsc::Sender<CoordinatorMessage>,
) {
    let mut warnings = Warnings::after(Duration::ZERO);
    loop {
        let mut held = None;
        let Err(error) =
            exchange_messages(&server, &address, &mut heartbeats, &newest_map, &tell, &mut held).await;
        // Trainers have been given its tables, and the coordinator may never say that it is due.
        if let Some(map) = held {
            let _ = tell.send(CoordinatorMessage::Map(map)).await;
        }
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
    held: &mut Option<Arc<ClusterMap>>,
) -> Result<std::convert::Infallible> {
    let newest = || newest_map.borrow().clone();
    let join = Join {
        identity: Some(server.identity),
        incarnation: server.member.incarnation,
        newest_map: newest(),
        opening: Vec::new(),
        is_empty: false,
        marks: Vec::new(),
        coordinators: embank_wire::CoordinatorNames::of(&server.coordinators),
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
                match timeout(silence_timeout, link.sender.send(&heartbeat)).await? {
                    // The coordinator's last map may still be unread. The read after it fails too.
                    Err(Error::Io(_)) => {}
                    sent => sent?,
                }
            }
            message = timeout_at(heard + silence_timeout, link.receiver.receive()) => {
                let message = message.map_err(|_| anyhow!("it has fallen silent"))??;
                let is_held = matches!(message, CoordinatorMessage::HeldMapChange(_));
                let message = whole(message, last_map.as_deref())?;
                if let CoordinatorMessage::Map(map) = &message {
                    (last_map, *held) = (Some(map.clone()), is_held.then(|| map.clone()));
                    silence_timeout = map.settings.failure_timeout * SILENCE_TIMEOUTS;
                    let is_news = |ours: &Arc<_>| matches!(map.relation_to(ours), Relation::Older | Relation::Conflicting);
                    if let Some(ours) = newest().filter(is_news) {
                        timeout(silence_timeout, link.sender.send(&ServerMessage::OwnMap(ours))).await??;
                    }
                }
                heard = Instant::now();
                if !is_held {
                    tell.send(message).await?;
                }
            }
        }
    }
}

/// Puts the new map in the place of a change to the `last` one on a link.
fn whole(message: CoordinatorMessage, last: Option<&ClusterMap>) -> Result<CoordinatorMessage> {
    let (CoordinatorMessage::MapChange(change) | CoordinatorMessage::HeldMapChange(change)) = message else {
        return Ok(message);
    };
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
