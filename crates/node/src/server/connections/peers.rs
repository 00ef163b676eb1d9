//! The links between the replicas of a shard.
//!
//! Each replica dials its own link to every peer that it writes to. So shards never queue behind each
//! other, and their entries are applied on as many threads as there are. Messages are dropped freely:
//! a replica notices, and starts again from what its peer has.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use embank_link::{Error, Link};
use embank_placement::{ClusterMap, CommitMark, Incarnation};
use embank_replica::PeerMessage;
use embank_rows::ShardId;
use embank_wire::{Epoch, MAX_ROUND_BYTES, Malformed, Role, ServerId};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::mailbox::Mailbox;
use crate::messages::{CoordinatorMessage, Identity, PeerHello, Purpose, Witness};
use crate::server::Server;

/// Well above what a replica has in flight, unless it is sending again to a peer that has stopped reading.
const MAX_QUEUED_BYTES: usize = MAX_ROUND_BYTES + (128 << 20);
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const REDIAL_DELAY: Duration = Duration::from_millis(50);
/// A link that carries nothing for this long is closed, until it is next needed.
const MAX_IDLE: Duration = Duration::from_secs(60);
/// How long messages wait for this server to get the map that their sender already has.
const MAP_TIMEOUT: Duration = Duration::from_millis(100);
/// More than an ordinary packet holds.
const ECHO_BYTES: usize = 2000;

/// One replica's outgoing links.
#[derive(Default)]
pub(in crate::server) struct Peers(HashMap<ServerId, Peer>);

struct Peer {
    incarnation: Incarnation,
    messages: Arc<Mailbox<PeerMessage>>,
    sender_task: AbortHandle,
}

impl Peers {
    pub fn post(&mut self, server: &Arc<Server>, to: ServerId, message: PeerMessage) {
        if !self.0.contains_key(&to) {
            self.0.extend(Peer::start(server, to, message.shard).map(|peer| (to, peer)));
        }
        if let Some(peer) = self.0.get(&to).filter(|peer| peer.messages.bytes() < MAX_QUEUED_BYTES) {
            let bytes = message.bytes();
            peer.messages.post(message, bytes);
        }
    }

    /// Drops the links to processes that have been replaced.
    pub fn follow(&mut self, map: &ClusterMap) {
        self.0.retain(|id, peer| {
            map.servers.get(id).is_some_and(|entry| entry.incarnation == peer.incarnation)
        });
    }
}

impl Peer {
    fn start(server: &Arc<Server>, to: ServerId, shard: ShardId) -> Option<Peer> {
        let entry = server.map()?.servers.get(&to)?.clone();
        let to = Identity { server: to, ..server.identity };
        let messages = Arc::new(Mailbox::new());
        let send_loop = send_loop(server.clone(), entry.contact.address, to, shard, messages.clone());
        Some(Peer {
            incarnation: entry.incarnation,
            messages,
            sender_task: server.data_threads.spawn(send_loop).abort_handle(),
        })
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.sender_task.abort();
    }
}

async fn send_loop(
    server: Arc<Server>,
    address: String,
    to: Identity,
    shard: ShardId,
    messages: Arc<Mailbox<PeerMessage>>,
) {
    let hello = PeerHello { to, purpose: Purpose::Replicate { from: server.identity.server, shard } };
    let mut has_warned = false;
    loop {
        messages.filled().await;
        let Err(error) = send_until_broken(&server, &address, &hello, &messages).await else { continue };
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(shard = shard.0, address, %error, "lost the link to a peer");
        }
        while messages.take_frame().is_some() {}
        sleep(REDIAL_DELAY).await;
    }
}

async fn send_until_broken(
    server: &Server,
    address: &str,
    hello: &PeerHello,
    messages: &Mailbox<PeerMessage>,
) -> Result<(), Error> {
    let link = dial(address, &server.security).await;
    match link {
        Ok(_) => _ = server.denied_peers.write().remove(&hello.to.server),
        Err(Error::Denied(_)) => _ = server.denied_peers.write().insert(hello.to.server),
        Err(_) => {}
    }
    let mut link = link?;
    link.sender.queue(hello)?;
    loop {
        while let Some((frame, _)) = messages.take_frame() {
            link.sender.queue(&frame)?;
            drop(frame);
            server.metrics.peers.count_sent(link.sender.queued_bytes());
            link.sender.flush().await?;
        }
        tokio::select! {
            biased;
            filled = timeout(MAX_IDLE, messages.filled()) => if filled.is_err() { return Ok(()) },
            ended = link.receiver.receive::<()>() => return ended,
        }
    }
}

/// Tries once to pass a map or marks on to another server, at the address that it has in `map`.
pub(in crate::server) async fn pass_on(
    server: Arc<Server>,
    map: Arc<ClusterMap>,
    to: ServerId,
    purpose: Purpose,
) {
    let Some(entry) = map.servers.get(&to) else { return };
    let hello = PeerHello { to: Identity { server: to, ..server.identity }, purpose };
    let pass = async {
        let mut link = dial(&entry.contact.address, &server.security).await?;
        link.sender.send(&hello).await?;
        // It hangs up once it has read that.
        link.receiver.receive::<()>().await
    };
    let _ = timeout(DIAL_TIMEOUT * 2, pass).await;
}

/// Sends a full packet to another server and back, on a new connection.
pub(in crate::server) async fn echo(
    server: Arc<Server>,
    map: Arc<ClusterMap>,
    to: ServerId,
) -> Result<(), Error> {
    let address = &map.servers.get(&to).ok_or(Error::Closed)?.contact.address;
    let mut link = embank_link::connect(address, &server.security, Role::Node).await?;
    let to = Identity { server: to, ..server.identity };
    link.sender.send(&PeerHello { to, purpose: Purpose::Echo(vec![0; ECHO_BYTES]) }).await?;
    link.receiver.receive::<Vec<u8>>().await.map(drop)
}

/// Connects to another node. It gives up early, since a new attempt gets through a healed network sooner.
pub(in crate::server) async fn dial(address: &str, security: &embank_link::Security) -> Result<Link, Error> {
    timeout(DIAL_TIMEOUT, embank_link::connect(address, security, Role::Node))
        .await
        .map_err(std::io::Error::from)?
}

/// Serves a link that another node has opened.
pub(super) async fn serve_connection(server: &Server, mut link: Link) -> Result<(), Error> {
    let PeerHello { to, purpose } = link.receiver.receive().await?;
    if to != server.identity {
        return Err(Error::Denied("the peer meant another server".into()));
    }
    match purpose {
        Purpose::Replicate { from, shard } => take_messages(server, link, from, shard).await,
        Purpose::Probe => link.sender.send(&true).await,
        Purpose::Echo(bytes) => link.sender.send(&bytes).await,
        Purpose::RelayMap(map) => {
            server.from_coordinators.send(CoordinatorMessage::Map(map)).await.map_err(|_| Error::Closed)
        }
        Purpose::StoreMarks { marks } => server.from_primaries.try_send(marks).map_err(|_| Error::Closed),
        Purpose::FetchMarks(witness) => give_marks(server, witness, link).await,
    }
}

/// Gives a witness its marks. A copy of the cluster gets none, since they would prove that its disks are old.
async fn give_marks(server: &Server, witness: Witness, mut link: Link) -> Result<(), Error> {
    if !witness.coordinators.iter().any(|address| server.coordinators.contains(address)) {
        tracing::warn!(peer = %link.peer, ?witness, "gave no marks to a server that has other coordinators");
        return Ok(());
    }
    let replicas = Vec::from_iter(server.all_replicas().iter().map(|hosted| hosted.summary().report));
    let marks =
        server.map().map(|map| CommitMark::for_witness(witness.server, &map, server.member, &replicas));
    link.sender.send(&marks.unwrap_or_default()).await
}

/// Takes the messages of one peer's replica.
async fn take_messages(server: &Server, mut link: Link, from: ServerId, shard: ShardId) -> Result<(), Error> {
    let (mut awaited, mut bytes_counted) = (Epoch::default(), 0);
    loop {
        let messages: Vec<PeerMessage> = link.receiver.receive().await?;
        let bytes = link.receiver.bytes_received();
        server.metrics.peers.count_received(bytes - std::mem::replace(&mut bytes_counted, bytes));
        if messages.iter().any(|message| message.shard != shard) {
            return Err(Malformed::Content("a message about another shard").into());
        }
        // Dropping the first messages of a new epoch would cost a heartbeat at every failover.
        if let Some(epoch) = messages.last().map(|message| message.epoch).filter(|epoch| *epoch > awaited) {
            let _ = timeout(MAP_TIMEOUT, catch_up(server, shard, epoch)).await;
            awaited = epoch;
        }
        if let Some(hosted) = server.replica(shard) {
            hosted
                .drive(|replica, now| messages.into_iter().for_each(|it| replica.handle_peer(now, from, it)));
        }
    }
}

async fn catch_up(server: &Server, shard: ShardId, epoch: Epoch) {
    let is_new_enough = |map: &Option<Arc<ClusterMap>>| {
        map.as_ref().and_then(|map| map.shards.get(shard.0 as usize)).is_some_and(|it| it.epoch() >= epoch)
    };
    let _ = server.map.subscribe().wait_for(is_new_enough).await;
    server.replica_when_open(shard).await;
}
