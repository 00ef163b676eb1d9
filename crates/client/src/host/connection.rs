//! One connection to one server, from dialling to its first failure. Its lane then makes another.
//!
//! A server takes a host for gone when its connection ends. So one that has only timed out stays open, unused, until the
//! next has spoken: the host may be paused in between.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use embank_link::{Error, Receiver, SendProgress, Sender};
use embank_wire::frame::MAX_BODY_BYTES;
use embank_wire::{HostEnd, Request, Role};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use super::doubt::Doubt;
use super::event::{ConnectionId, ConnectionNews};
use super::queues::Message;
use super::shared::Shared;

/// A server that owes an answer, and neither sends nor takes any bytes for this long, is dialled again. After a partition
/// TCP would recover too, but only when its retransmission timer, by then very long, next fires.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// The silence allowed is longer by the time that what was sent would take at this speed, as long as the
/// server can be reached.
const SLOWEST_BYTES_PER_SECOND: f64 = 250_000.0;
/// How often a path that has lost full packets is tried with them again.
const PATH_CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// The lane's end of a connection. Dropping it closes the socket.
pub(super) struct Connection {
    pub id: ConnectionId,
    /// Unbounded here because a lane bounds what it has in flight.
    outbox: mpsc::UnboundedSender<Vec<Request>>,
    task: AbortHandle,
}

/// What a connection that has timed out leaves to the next.
pub(super) struct TimedOut(Option<Box<Sender>>);

impl Connection {
    /// Dials `address` after `pause`, and tells the `lane` with this number what happens. The connection may give short
    /// names to so many ids. If the `last` one has timed out, it first finds out whether the path carries full packets.
    pub fn open(
        shared: &Arc<Shared>,
        lane: usize,
        address: &str,
        named_ids: usize,
        pause: Duration,
        last: Option<TimedOut>,
    ) -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        let id = ConnectionId(NEXT.fetch_add(1, Relaxed));
        let (outbox, requests) = mpsc::unbounded_channel();
        let (end, reply_due, doubt) =
            (Mutex::new(HostEnd::new(named_ids)), Mutex::default(), Doubt::default());
        let (doubts_path, kept) = (last.is_some(), Mutex::new(last.and_then(|it| it.0)));
        let (task, address) =
            (Task { id, shared: shared.clone(), lane, end, reply_due, doubt, kept }, address.to_owned());
        let task = tokio::spawn(async move {
            sleep(pause).await;
            let Err(error) = task.run(&address, doubts_path, requests).await;
            let timed_out = error.is_timeout().then(|| TimedOut(task.kept.lock().take()));
            let why = crate::error::link_error(&address, error).to_string();
            task.report(ConnectionNews::Disconnected { why, timed_out });
        });
        Self { id, outbox, task: task.abort_handle() }
    }

    /// Sends `requests`, in one frame unless they are large. If the connection has failed, its lane will be told.
    pub fn send(&self, requests: Vec<Request>) {
        let _ = self.outbox.send(requests);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Task {
    id: ConnectionId,
    shared: Arc<Shared>,
    lane: usize,
    end: Mutex<HostEnd>,
    /// When the server must have sent something, if anything was sent since it last did.
    reply_due: Mutex<Option<Instant>>,
    doubt: Doubt,
    /// The socket that the server last heard this host on, while no other stands for it.
    kept: Mutex<Option<Box<Sender>>>,
}

impl Task {
    async fn run(
        &self,
        address: &str,
        doubts_path: bool,
        requests: mpsc::UnboundedReceiver<Vec<Request>>,
    ) -> Result<Infallible, Error> {
        let security = &self.shared.options.security;
        let mut link = match doubts_path {
            true => embank_link::connect_with_fitting_packets(address, security, Role::Worker).await?,
            false => embank_link::connect(address, security, Role::Worker).await?,
        };
        self.report(ConnectionNews::Connected(link.progress.clone()));
        // Both at once: a server that cannot write to us may stop reading.
        let failed = tokio::select! {
            biased;
            failed = self.write(&mut link.sender, requests) => failed,
            failed = self.read(link.receiver, link.progress, link.peer) => failed,
            failed = self.doubt.until_misled(address, link.peer) => failed,
            failed = self.until_path_is_mended(address), if link.has_small_packets => failed,
        };
        self.kept.lock().get_or_insert(Box::new(link.sender));
        failed
    }

    /// Ends a connection with small packets once a new one could have full ones.
    async fn until_path_is_mended(&self, address: &str) -> Result<Infallible, Error> {
        tracing::warn!(
            address,
            "full packets do not reach this server, so small ones are used: check the MTU"
        );
        loop {
            sleep(PATH_CHECK_INTERVAL).await;
            if embank_link::carries_full_packets(address, &self.shared.options.security, Role::Worker).await {
                return Err(Error::Io(std::io::Error::other("the path carries full packets again")));
            }
        }
    }

    async fn write(
        &self,
        sender: &mut Sender,
        mut outbox: mpsc::UnboundedReceiver<Vec<Request>>,
    ) -> Result<Infallible, Error> {
        while let Some(mut requests) = outbox.recv().await {
            while let Ok(more) = outbox.try_recv() {
                requests.extend(more);
            }
            let frames = self.end.lock().write(&requests, sender.outgoing())?;
            self.count_sent(requests.len(), frames, sender.queued_bytes());
            drop(requests);
            sender.flush().await?;
            *self.kept.lock() = None;
        }
        Err(Error::Closed)
    }

    async fn read(
        &self,
        mut receiver: Receiver,
        mut progress: SendProgress,
        peer: SocketAddr,
    ) -> Result<Infallible, Error> {
        // Whether the silence is excused only by the size of what was sent. A slow link and a cut one then look alike.
        let mut is_in_doubt = false;
        // Whether `progress` was last asked in this same silence, and so speaks of nothing earlier.
        let mut was_silent = false;
        loop {
            let before = receiver.bytes_received();
            let patience = async {
                let probe = async { !is_in_doubt || can_reach(peer).await };
                tokio::join!(probe, sleep(SILENCE_TIMEOUT / 2)).0
            };
            let received = tokio::select! {
                biased;
                body = receiver.receive_body(MAX_BODY_BYTES) => Ok(body),
                is_reachable = patience => Err(is_reachable),
            };
            let bytes = receiver.bytes_received() - before;
            self.count_received(usize::from(received.is_ok()), bytes);
            is_in_doubt = false;
            let is_moving = received.is_err() && ((progress.is_under_way() && was_silent) || bytes > 0);
            was_silent = received.is_err();
            match received {
                Ok(body) => {
                    *self.reply_due.lock() = None;
                    let mut replies = Vec::new();
                    self.end.lock().read(&body?, &mut replies)?;
                    replies.iter().for_each(|reply| self.doubt.handle_reply(&reply.body));
                    self.report(ConnectionNews::Replies(replies));
                }
                // However slow the link is, starting again would only lose what has crossed it.
                Err(_) if is_moving => {
                    if let Some(due) = &mut *self.reply_due.lock() {
                        *due = (*due).max(Instant::now() + SILENCE_TIMEOUT);
                    }
                    self.report(ConnectionNews::Slow);
                }
                Err(is_reachable) => {
                    let (mut reply_due, now) = (self.reply_due.lock(), Instant::now());
                    if reply_due.is_some_and(|due| due < now) || !is_reachable {
                        return Err(Error::Io(std::io::ErrorKind::TimedOut.into()));
                    }
                    match *reply_due {
                        Some(due) => is_in_doubt = due > now + SILENCE_TIMEOUT,
                        // The last reply cannot have answered requests that have yet to arrive.
                        None if progress.has_backlog() => is_in_doubt = true,
                        None if progress.has_unacknowledged() => *reply_due = Some(now + SILENCE_TIMEOUT / 2),
                        None => {}
                    }
                }
            }
        }
    }

    fn count_received(&self, frames: usize, bytes: u64) {
        let mut traffic = self.shared.traffic.lock();
        traffic.frames_received += frames as u64;
        traffic.bytes_received += bytes;
    }

    fn count_sent(&self, requests: usize, frames: usize, bytes: usize) {
        let mut traffic = self.shared.traffic.lock();
        traffic.requests += requests as u64;
        traffic.frames_sent += frames as u64;
        traffic.bytes_sent += bytes as u64;
        let mut reply_due = self.reply_due.lock();
        *reply_due.get_or_insert_with(|| Instant::now() + SILENCE_TIMEOUT) +=
            Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
    }

    fn report(&self, news: ConnectionNews) {
        self.shared.lanes.tell(self.lane, Message::Connection(self.id, news));
    }
}

/// Whether a new connection gets through. The server's kernel accepts one however busy its process is.
async fn can_reach(server: SocketAddr) -> bool {
    matches!(timeout(SILENCE_TIMEOUT, TcpStream::connect(server)).await, Ok(Ok(_)))
}
