//! One connection to one server, from dialling to its first failure. The router then makes another.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use embank_link::{Error, Receiver, SendProgress, Sender};
use embank_wire::{IdShortener, MAX_ROWS_BYTES, Reply, ReplyBody, Request, RingSize, Role, Routes};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use super::doubt::Doubt;
use super::event::{ConnectionId, Event};
use super::queues::{Message, Outbox};
use super::shared::Shared;

/// A server that owes an answer, and neither sends nor takes any bytes for this long, is dialled again. After a partition
/// TCP would recover too, but only when its retransmission timer, by then very long, next fires.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// The silence allowed is longer by the time that what was sent would take at this speed, as long as the
/// server can be reached.
const SLOWEST_BYTES_PER_SECOND: f64 = 250_000.0;
/// How often a connection that gets replies looks whether other requests have yet to leave.
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What all of a client's connections have in common.
pub(super) struct Connector {
    pub shared: Arc<Shared>,
    pub events: mpsc::Sender<Event>,
}

/// The router's end of a connection. Dropping it closes the socket.
pub(super) struct Connection {
    pub outbox: Outbox,
    task: AbortHandle,
}

impl Connection {
    /// Dials `address`, one of so many `servers`, after `pause`, and reports what happens as [`Event`]s.
    pub fn open(connector: &Arc<Connector>, address: &str, servers: usize, pause: Duration) -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        let id = ConnectionId(NEXT.fetch_add(1, Relaxed));
        let (queue, requests) = mpsc::unbounded_channel();
        let task = Task {
            id,
            connector: connector.clone(),
            reply_due: Mutex::default(),
            servers,
            ring_size: OnceLock::new(),
            doubt: Doubt::default(),
        };
        let address = address.to_owned();
        let task = tokio::spawn(async move {
            sleep(pause).await;
            let Err(error) = task.run(&address, requests).await;
            task.report(Event::Disconnected(id, crate::error::link_error(&address, error).to_string())).await;
        });
        Self { outbox: Outbox { id, queue }, task: task.abort_handle() }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Task {
    id: ConnectionId,
    connector: Arc<Connector>,
    /// When the server must have sent something, if anything was sent since it last did.
    reply_due: Mutex<Option<Instant>>,
    servers: usize,
    /// Known once the server has said how many ids it will remember.
    ring_size: OnceLock<RingSize>,
    doubt: Doubt,
}

impl Task {
    async fn run(
        &self,
        address: &str,
        requests: mpsc::UnboundedReceiver<Vec<Request>>,
    ) -> Result<Infallible, Error> {
        let link =
            embank_link::connect(address, &self.connector.shared.options.security, Role::Worker).await?;
        self.report(Event::Connected(self.id)).await;
        // Both at once: a server that cannot write to us may stop reading.
        tokio::select! {
            biased;
            failed = self.write(link.sender, requests) => failed,
            failed = self.read(link.receiver, link.progress, link.peer) => failed,
            failed = self.doubt.until_misled(address, link.peer) => failed,
        }
    }

    async fn write(
        &self,
        mut sender: Sender,
        mut outbox: mpsc::UnboundedReceiver<Vec<Request>>,
    ) -> Result<Infallible, Error> {
        let mut shortener = None;
        while let Some(mut requests) = outbox.recv().await {
            let mut rest = &mut requests[..];
            while !rest.is_empty() {
                let frame = take_frame(&mut rest);
                if let Some(&size) = self.ring_size.get() {
                    let shortener = shortener.get_or_insert_with(|| IdShortener::new(size));
                    frame.iter_mut().for_each(|request| shortener.shorten_request(&mut request.body));
                }
                sender.queue(frame)?;
                self.count_sent(frame.len(), sender.queued_bytes());
                sender.flush().await?;
            }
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
        let mut has_answered = false;
        // Whether `progress` was last asked in this same silence, and so speaks of nothing earlier.
        let mut was_silent = false;
        let mut next_backlog_check = Instant::now();
        loop {
            let before = receiver.bytes_received();
            let patience = async {
                let probe = async { !is_in_doubt || can_reach(peer).await };
                tokio::join!(probe, sleep(SILENCE_TIMEOUT / 2)).0
            };
            let received = tokio::select! {
                biased;
                replies = receiver.receive() => Ok(replies),
                is_reachable = patience => Err(is_reachable),
            };
            let bytes = receiver.bytes_received() - before;
            self.connector.shared.traffic.lock().bytes_received += bytes;
            is_in_doubt = false;
            let is_moving = received.is_err() && ((progress.is_under_way() && was_silent) || bytes > 0);
            was_silent = received.is_err();
            // One shard's replies may keep coming while another's request waits to leave.
            let is_checked = next_backlog_check <= Instant::now();
            if is_checked {
                next_backlog_check = Instant::now() + BACKLOG_CHECK_INTERVAL;
            }
            if is_moving || (is_checked && progress.has_backlog()) {
                self.connector.shared.partitions.tell_all(|| Message::Slow(self.id));
            }
            match received {
                Ok(replies) => {
                    *self.reply_due.lock() = None;
                    self.connector.shared.traffic.lock().frames_received += 1;
                    let (replies, routes) = self.take_own(replies?);
                    let refused = BTreeSet::from_iter(
                        replies.iter().filter(|it| it.is_not_primary()).map(|it| it.shard),
                    );
                    replies.iter().for_each(|reply| self.doubt.handle_reply(&reply.body));
                    self.connector.shared.partitions.deliver(self.id, replies);
                    if !std::mem::replace(&mut has_answered, true) {
                        self.report(Event::Answered(self.id)).await;
                    }
                    if let Some(routes) = routes.filter(|it| it.cluster == self.connector.shared.cluster) {
                        self.report(Event::Routes(routes)).await;
                    }
                    if !refused.is_empty() {
                        self.report(Event::NotPrimary(self.id, refused)).await;
                    }
                }
                // However slow the link is, starting again would only lose what has crossed it.
                Err(_) if is_moving => {
                    if let Some(due) = &mut *self.reply_due.lock() {
                        *due = (*due).max(Instant::now() + SILENCE_TIMEOUT);
                    }
                }
                Err(is_reachable) => {
                    let Some(due) = *self.reply_due.lock() else { continue };
                    if due < Instant::now() || !is_reachable {
                        return Err(Error::Io(std::io::ErrorKind::TimedOut.into()));
                    }
                    is_in_doubt = due > Instant::now() + SILENCE_TIMEOUT;
                }
            }
        }
    }

    /// Takes out the replies that are for the connection itself.
    fn take_own(&self, mut replies: Vec<Reply>) -> (Vec<Reply>, Option<Routes>) {
        let mut routes = None;
        replies.retain_mut(|reply| {
            match &mut reply.body {
                ReplyBody::Remembers { ids } => {
                    let share = self.connector.shared.config.cache.named_ids() / self.servers.max(1);
                    self.ring_size.get_or_init(|| RingSize::at_most(share.min(*ids as usize)));
                }
                ReplyBody::Routes(told) => routes = Some(std::mem::take(&mut **told)),
                _ => return true,
            }
            false
        });
        (replies, routes)
    }

    fn count_sent(&self, requests: usize, bytes: usize) {
        let mut traffic = self.connector.shared.traffic.lock();
        traffic.requests += requests as u64;
        traffic.frames_sent += 1;
        traffic.bytes_sent += bytes as u64;
        let mut reply_due = self.reply_due.lock();
        *reply_due.get_or_insert_with(|| Instant::now() + SILENCE_TIMEOUT) +=
            Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
    }

    async fn report(&self, event: Event) {
        // The router is gone only when the runtime is about to go too.
        let _ = self.connector.events.send(event).await;
    }
}

/// Whether a new connection gets through. The server's kernel accepts one however busy its process is.
async fn can_reach(server: SocketAddr) -> bool {
    matches!(timeout(SILENCE_TIMEOUT, TcpStream::connect(server)).await, Ok(Ok(_)))
}

/// Takes from the front as many requests as surely fit in a frame, and at least one.
fn take_frame<'a>(requests: &mut &'a mut [Request]) -> &'a mut [Request] {
    let mut bytes = 0;
    let fitting = requests.iter().take_while(|request| {
        bytes += request.body.max_bytes();
        bytes <= MAX_ROWS_BYTES
    });
    let count = fitting.count().max(1);
    requests.split_off_mut(..count).expect("no more than there are")
}

#[cfg(test)]
mod tests {
    use embank_rows::{Format, RowId, ShardId, TableId};
    use embank_wire::{
        ClusterId, History, JobId, MAX_REQUEST_FRAME_BYTES, Part, Push, PushedRow, PushedRowsBuilder, Read,
        RequestBody, RequestId, RoundTag, Sequence, Step, TablePush, TableRead, WantedRowsBuilder, WriterId,
        frame,
    };

    use super::*;

    fn assert_frames_fit(body: RequestBody) {
        let request = Request {
            fingerprint: Default::default(),
            seen: Default::default(),
            shard: ShardId(4000),
            cluster: ClusterId(!0),
            history: History(9),
            body,
        };
        let mut requests = vec![request; 1500];
        let mut rest = &mut requests[..];
        while !rest.is_empty() {
            let mut encoded = Vec::new();
            frame::serialize(take_frame(&mut rest), &mut encoded);
            assert!(encoded.len() <= MAX_REQUEST_FRAME_BYTES, "a frame of {} bytes", encoded.len());
        }
    }

    fn tables() -> impl Iterator<Item = TableId> {
        (1..=1000).map(|it| TableId(TableId::MAX.0 - it))
    }

    #[test]
    fn a_backlog_of_pushes_to_many_tables_goes_in_frames_that_a_server_takes() {
        let mut rows = PushedRowsBuilder::new(Format::F32, 4, 1.0, 1);
        rows.add(PushedRow { id: RowId(7), updates: 1, occurrences: 1 }, &[1.0; 4], 0);
        let rows = rows.finish();
        let tag = RoundTag {
            job: JobId(!0),
            step: Step(1 << 40),
            host: 499,
            hosts: 500,
            part: Part::Free,
            rates: tables().map(|table| (table, 0.1)).collect(),
            is_exact: true,
            steps_to_drain: 62,
            forecast: None,
        };
        let tables = tables().map(|table| TablePush { table, rows: rows.clone() }).collect();
        let push = Push {
            writer: WriterId(1 << 40),
            sequence: Sequence(1 << 40),
            tag: Some(tag),
            tables,
            author: Default::default(),
            held: 0,
        };
        assert_frames_fit(RequestBody::Push(Push { tables: Vec::new(), ..push.clone() }, Default::default()));
        assert_frames_fit(RequestBody::Push(push, Default::default()));
    }

    #[test]
    fn so_does_a_backlog_of_reads() {
        let mut rows = WantedRowsBuilder::new(1);
        rows.add_id(RowId(7));
        let rows = rows.finish(Format::Int8);
        assert_frames_fit(RequestBody::Read(Read {
            id: RequestId(1 << 40),
            writer: Some(WriterId(1 << 40)),
            after: Sequence(1 << 40),
            confirm: true,
            tables: tables()
                .map(|table| TableRead { table, revision: 1 << 20, rows: rows.clone() })
                .collect(),
            ..Read::default()
        }));
    }
}
