//! The threads that own a cache's partitions.
//!
//! For each shard a partition sees one ordered stream at a time. Whenever the connection behind a shard changes, it
//! sends again what is unanswered, and late replies on the old connection are dropped.

use std::collections::BTreeMap;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use embank_cache::Partition;
use embank_rows::ShardId;
use embank_wire::Request;

use super::event::ConnectionId;
use super::queues::{Message, Outbox};
use super::shared::Shared;

/// A server acts on a frame only once it has all of it. So a frame goes once it has this many bytes of rows, and one
/// shard's answer is on its way back while the next shard's rows are still on their way there.
const FRAME_BYTES: usize = 16 << 10;

/// Runs a partition until it is told to stop.
pub(super) fn run(shared: &Shared, mut partition: Partition, inbox: &Receiver<Message>) {
    let (mut links, mut frames) = (BTreeMap::<ShardId, Outbox>::new(), Frames::default());
    let mut awaited = None;
    loop {
        let mut is_stopped = false;
        for message in awaited.take().into_iter().chain(inbox.try_iter()) {
            match message {
                Message::Commands(commands) => partition.handle_commands(shared.now(), &commands),
                Message::Replies(via, replies) => {
                    let current = replies
                        .into_iter()
                        .filter(|it| links.get(&it.shard).is_some_and(|link| link.id == via));
                    current.for_each(|reply| partition.handle_reply(shared.now(), reply));
                }
                Message::Link(shard, outbox) => {
                    partition.handle_link(shard, outbox.is_some());
                    links.remove(&shard);
                    links.extend(outbox.map(|outbox| (shard, outbox)));
                }
                Message::Slow(via) => {
                    let shards = links.iter().filter(|(_, link)| link.id == via);
                    shards.for_each(|(&shard, _)| partition.handle_slow_link(shared.now(), shard));
                }
                Message::Stop => is_stopped = true,
            }
        }
        // Small requests wait for those of the server's other shards, to share a frame.
        let mut has_advanced = false;
        while partition.advance(shared.now()) {
            has_advanced = true;
            frames.collect(shared, &mut partition, &links);
            frames.send(FRAME_BYTES);
        }
        if has_advanced {
            frames.send(0);
            report(shared, &mut partition);
        }
        if partition.finish_a_step(shared.now()) {
            frames.collect(shared, &mut partition, &links);
            frames.send(FRAME_BYTES);
            report(shared, &mut partition);
        } else if is_stopped {
            return;
        } else {
            frames.send(0);
            let wait = partition.next_timer().map_or(Duration::MAX, |due| due - shared.now());
            awaited = inbox.recv_timeout(wait).ok();
        }
        awaited = if is_stopped { Some(Message::Stop) } else { awaited };
    }
}

fn report(shared: &Shared, partition: &mut Partition) {
    let events = partition.take_events();
    if !events.is_empty() {
        shared.change(|state| {
            let now = shared.now();
            events.into_iter().for_each(|event| state.group.handle_event(now, event));
        });
    }
}

/// The requests that are about to go out on each connection.
#[derive(Default)]
struct Frames(BTreeMap<ConnectionId, (Outbox, Vec<Request>)>);

impl Frames {
    fn collect(&mut self, shared: &Shared, partition: &mut Partition, links: &BTreeMap<ShardId, Outbox>) {
        partition.take_requests(|shard, seen, fingerprint, body, is_retry| {
            let Some(outbox) = links.get(&shard) else { return };
            let (_, requests) = self.0.entry(outbox.id).or_insert_with(|| (outbox.clone(), Vec::new()));
            requests.push(Request {
                shard,
                cluster: shared.cluster,
                history: seen.history,
                body,
                seen,
                fingerprint,
            });
            if is_retry {
                shared.traffic.lock().retries += 1;
            }
        });
    }

    /// Sends those that have at least so many `bytes` of rows.
    fn send(&mut self, bytes: usize) {
        let is_large =
            |requests: &[Request]| requests.iter().map(|it| it.body.row_bytes()).sum::<usize>() >= bytes;
        self.0
            .extract_if(.., |_, frame| is_large(&frame.1))
            .for_each(|(_, (outbox, requests))| outbox.send(requests));
    }
}
