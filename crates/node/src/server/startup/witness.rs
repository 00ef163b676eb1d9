//! A server that starts while no coordinator answers cannot serve, but it is still a witness for the others' shards.
//! Until a map has its new address, it also asks for its marks.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use embank_link::{Error, Listener, Security};
use embank_placement::{ClusterMap, CommitMark, CommitMarks};
use embank_wire::{Role, ServerId};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::messages::{Identity, Join, PeerHello, Purpose, Witness};
use crate::server::connections::peers::dial;
use crate::server::data_dir::DataDir;

/// An ordinary start is over by then, and its callers have waited to be served.
const GRACE: Duration = Duration::from_secs(2);
const HELLO_TIMEOUT: Duration = Duration::from_secs(1);
/// Any connection of the host may have the former port for a while.
const BIND_INTERVAL: Duration = Duration::from_secs(1);
/// For handshakes on the former port.
const FILES: usize = 40;

/// Saves the marks that are sent to the folder's owner, and adds them to what the server says while it is `starting`.
/// It hangs up on all other callers, who dial again.
pub(super) async fn take_marks(
    listener: &mut Listener,
    listen: &str,
    security: &Security,
    data_dir: &DataDir,
    starting: &watch::Sender<Join>,
    answers: &mut mpsc::Receiver<Vec<CommitMark>>,
) -> Infallible {
    let Some(identity) = data_dir.identity() else { return std::future::pending().await };
    sleep(GRACE).await;
    let (address, mut former, mut has_warned) = (former_address(listen, data_dir), None, false);
    let mut known = CommitMarks::default();
    known.add(&starting.borrow().marks);
    loop {
        if let (Some(address), None) = (&address, &former) {
            match Listener::bind_within(address, security, FILES).await {
                Ok(bound) => former = Some(bound),
                Err(_) if std::mem::replace(&mut has_warned, true) => {}
                Err(error) => tracing::warn!(%error, "other servers may not find this one for now"),
            }
        }
        let caller = former.as_mut().unwrap_or(&mut *listener).accept();
        let marks = tokio::select! {
            mut link = caller => match link.role {
                Role::Node => match timeout(HELLO_TIMEOUT, link.receiver.receive()).await {
                    Ok(Ok(PeerHello { to, purpose: Purpose::StoreMarks { marks } })) if to == identity => marks,
                    _ => continue,
                },
                _ => continue,
            },
            Some(marks) = answers.recv() => marks,
            () = sleep(BIND_INTERVAL) => continue,
        };
        if known.add(&marks) {
            starting.send_modify(|join| join.marks = known.beyond(None));
            if let Err(error) = data_dir.save_marks(identity, known.beyond(None)) {
                tracing::debug!("cannot save the marks of other servers' shards: {error:#}");
            }
        }
    }
}

/// Asks for the marks that the servers of the `saved` map would send to its former address, as often as they would.
pub(super) async fn keep_asking(
    me: Witness,
    saved: Arc<ClusterMap>,
    security: Security,
    answers: mpsc::Sender<Vec<CommitMark>>,
) {
    let interval = CommitMark::interval(&saved);
    loop {
        sleep(interval).await;
        for server in CommitMark::senders(me.server, &saved) {
            let asking = ask(me.clone(), server, saved.clone(), security.clone(), answers.clone());
            tokio::spawn(timeout(interval, asking));
        }
    }
}

async fn ask(
    me: Witness,
    server: ServerId,
    saved: Arc<ClusterMap>,
    security: Security,
    answers: mpsc::Sender<Vec<CommitMark>>,
) -> Result<(), Error> {
    let hello =
        PeerHello { to: Identity { cluster: saved.cluster, server }, purpose: Purpose::FetchMarks(me) };
    let mut link = dial(&saved.servers[&server].contact.address, &security).await?;
    link.sender.send(&hello).await?;
    let mut marks: Vec<CommitMark> = link.receiver.receive().await?;
    marks.retain(|mark| mark.may_be_fetched(&saved));
    answers.send(marks).await.map_err(|_| Error::Closed)
}

/// A server that takes any free port has a new one now, and the others know only the one in the map.
fn former_address(listen: &str, data_dir: &DataDir) -> Option<String> {
    let (host, map) = (listen.strip_suffix(":0")?, data_dir.saved_map()?);
    let (_, port) = map.servers.get(&data_dir.identity()?.server)?.contact.address.rsplit_once(':')?;
    Some(format!("{host}:{port}"))
}
