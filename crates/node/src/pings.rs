//! Pings between nodes, as UDP datagrams to the port on which they listen for connections.
//!
//! They tell a congested link from a broken one, which TCP cannot do in less than many seconds. They are not
//! authenticated, since all that one can do is put off a failover for a bounded time. Where UDP is blocked,
//! a node is judged by its connections alone.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use embank_placement::Member;
use embank_wire::Time;
use embank_wire::frame::{self, Header};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::{UdpSocket, lookup_host};
use tokio::task::AbortHandle;
use tokio::time::sleep;

use crate::host;

const MAX_DATAGRAM_BYTES: usize = 128;
/// A name whose pings go unanswered is looked up again after this many.
const PINGS_PER_LOOKUP: u64 = 40;
/// An answer counts for this many pings, which is one failure timeout.
const PINGS_PER_TIMEOUT: u32 = 20;

/// Whom a ping is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Target {
    /// By its position in the sender's list of coordinators.
    Coordinator(usize),
    Server(Member),
}

/// A ping, or the same sent back as its answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ping {
    pub from: Member,
    pub to: Target,
    /// The sender has lately had an answer, so the path works both ways.
    pub hears_answers: bool,
    is_answer: bool,
}

/// Answers the pings that `is_for_us` accepts, and shows `answered` the answers to our own. It never returns.
pub(crate) async fn listen(
    socket: Arc<UdpSocket>,
    is_for_us: impl Fn(Ping) -> bool,
    answered: impl Fn(Ping),
) {
    let mut datagram = [0; MAX_DATAGRAM_BYTES];
    loop {
        let Ok((bytes, sender)) = socket.recv_from(&mut datagram).await else { continue };
        match decode(&datagram[..bytes]) {
            Some(ping) if ping.is_answer => answered(ping),
            Some(ping) if is_for_us(ping) => send(&socket, Ping { is_answer: true, ..ping }, sender),
            _ => {}
        }
    }
}

/// A server's pings to the coordinators and to its followers.
pub(crate) struct Pinger {
    me: Member,
    socket: Arc<UdpSocket>,
    listener: AbortHandle,
    senders: HashMap<Target, (AbortHandle, String, Duration)>,
    /// When each target last answered.
    answers: Arc<Mutex<HashMap<Target, Option<Time>>>>,
}

impl Pinger {
    /// Starts answering other servers' pings, on the current runtime.
    pub fn start(me: Member, socket: std::net::UdpSocket) -> std::io::Result<Self> {
        let socket = Arc::new(UdpSocket::from_std(socket)?);
        let answers = Arc::<Mutex<HashMap<_, _>>>::default();
        let noted = answers.clone();
        let note = move |ping: Ping| {
            if let Some(at) = noted.lock().get_mut(&ping.to).filter(|_| ping.from == me) {
                *at = Some(host::now());
            }
        };
        let listener = tokio::spawn(listen(socket.clone(), move |ping| ping.to == Target::Server(me), note));
        Ok(Self { me, socket, listener: listener.abort_handle(), senders: HashMap::new(), answers })
    }

    /// From now on pings these addresses, and no others, once in each `interval`.
    pub fn set_targets(&mut self, mut targets: HashMap<Target, String>, interval: Duration) {
        self.answers.lock().retain(|target, _| targets.contains_key(target));
        self.senders.retain(|target, (sender, address, old_interval)| {
            let is_unchanged = targets.get(target) == Some(address) && *old_interval == interval;
            if is_unchanged {
                drop(targets.remove(target))
            } else {
                sender.abort()
            }
            is_unchanged
        });
        for (target, address) in targets {
            self.answers.lock().entry(target).or_default();
            let sender = tokio::spawn(self.keep_pinging(target, address.clone(), interval));
            self.senders.insert(target, (sender.abort_handle(), address, interval));
        }
    }

    /// When each server that has answered last did.
    pub fn answers(&self) -> Vec<(Member, Time)> {
        let of_server = |(target, at): (&Target, &Option<Time>)| match *target {
            Target::Server(member) => Some((member, (*at)?)),
            Target::Coordinator(_) => None,
        };
        self.answers.lock().iter().filter_map(of_server).collect()
    }

    fn keep_pinging(
        &self,
        to: Target,
        address: String,
        interval: Duration,
    ) -> impl Future<Output = ()> + use<> {
        let (from, socket, answers) = (self.me, self.socket.clone(), self.answers.clone());
        async move {
            let mut resolved = Vec::new();
            for count in 0u64.. {
                let answered = answers.lock().get(&to).copied().flatten();
                let hears_answers =
                    answered.is_some_and(|at| host::now() < at + interval * PINGS_PER_TIMEOUT);
                // A lookup can take long, which must not silence a path that works.
                if !hears_answers && count.is_multiple_of(PINGS_PER_LOOKUP) {
                    resolved = lookup_host(&address).await.map_or(resolved, Iterator::collect);
                }
                for &address in &resolved {
                    send(&socket, Ping { from, to, hears_answers, is_answer: false }, address);
                }
                sleep(interval).await;
            }
        }
    }
}

impl Drop for Pinger {
    fn drop(&mut self) {
        self.listener.abort();
        self.senders.values().for_each(|(sender, ..)| sender.abort());
    }
}

fn send(socket: &UdpSocket, ping: Ping, to: SocketAddr) {
    let mut datagram = Vec::new();
    frame::encode(&ping, &mut datagram).expect("a ping is small");
    // A ping that cannot be sent is one more that was lost.
    let _ = socket.try_send_to(&datagram, to);
}

fn decode(datagram: &[u8]) -> Option<Ping> {
    let (header, body) = datagram.split_first_chunk()?;
    Header::parse(header, MAX_DATAGRAM_BYTES).ok()?.open(body).ok()
}
