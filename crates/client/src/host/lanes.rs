//! The thread of one lane. It owns the lane's sockets too, so a step's requests and replies cross no other thread.

use std::sync::Arc;
use std::time::Duration;

use embank_cache::Lane;
use embank_rows::ShardId;
use embank_wire::Time;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::queues::Message;
use super::servers::Servers;
use super::shared::Shared;

/// A server acts on a frame only once it has all of it. So a frame goes once it has this many bytes of rows, and one
/// shard's answer is on its way back while the next shard's rows are still on their way there.
const FRAME_BYTES: usize = 16 << 10;
/// Between small chores, the sockets and the group get a turn only this often.
const TURN: Duration = Duration::from_micros(200);

/// Runs the lane with this `number`, which has these `shards`, until it is told to stop.
pub(super) async fn run(
    shared: Arc<Shared>,
    number: usize,
    shards: Vec<ShardId>,
    mut inbox: UnboundedReceiver<Message>,
) {
    let mut lane = Lane::new(&shared.config, shared.cluster, shards.iter().copied());
    let mut servers = Servers::new(&shared, number, shards);
    let (mut timer, mut timer_at) = (std::pin::pin!(sleep(Duration::ZERO)), None);
    let (mut awaited, mut last_turn) = (None, Time::default());
    loop {
        while let Some(message) = awaited.take().or_else(|| inbox.try_recv().ok()) {
            match message {
                Message::Commands(commands) => lane.handle_commands(shared.now(), &commands),
                Message::Routes(routes) => servers.follow(routes, &mut lane),
                Message::Connection(id, news) => servers.handle(id, news, &mut lane),
                Message::Stop => return,
            }
        }
        let now = shared.now();
        servers.find_slow_links(now, &mut lane);
        let is_urgent = lane.advance(now);
        let has_worked = is_urgent || lane.do_a_chore(now);
        servers.collect(&mut lane);
        let (is_turn_due, mut has_sent) = (last_turn + TURN <= now, false);
        if is_urgent || !has_worked {
            has_sent = servers.send(0);
            report(&shared, &mut lane);
        } else if is_turn_due || servers.unsent_bytes() >= FRAME_BYTES {
            // After a chore, the same server's next shard may add to the frame.
            has_sent = servers.send(FRAME_BYTES);
            report(&shared, &mut lane);
        }
        if has_worked {
            if has_sent || is_turn_due {
                yield_now().await;
                last_turn = now;
            }
            continue;
        }

        match lane.next_timer() {
            Some(due) if due <= now => continue,
            // A timer that has moved on is left to fire early, since most move with every reply.
            Some(due) if timer_at.is_none_or(|at| due < at) => {
                timer.as_mut().reset(Instant::now() + (due - now).min(Duration::from_secs(3600)));
                timer_at = Some(due);
            }
            _ => {}
        }
        tokio::select! {
            biased;
            message = inbox.recv() => awaited = Some(message.unwrap_or(Message::Stop)),
            () = &mut timer, if timer_at.is_some() => timer_at = None,
        }
        last_turn = shared.now();
    }
}

fn report(shared: &Shared, lane: &mut Lane) {
    let events = lane.take_events();
    if !events.is_empty() {
        shared.change(|state| {
            let now = shared.now();
            events.into_iter().for_each(|event| state.group.handle_event(now, event));
        });
    }
}
