//! Where callers, lanes and the router meet: the group under its lock, one clock, and ways to wake each other.

use std::fmt::Write;
use std::sync::Arc;
use std::task::Poll;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use embank_cache::{Call, Control, Group, HostConfig, Outcome, PendingCall, Rank};
use embank_rows::ShardId;
use embank_wire::{Cause, ClusterId, JobId, Outage, Routes, Time};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc, watch};

use super::event::Event;
use super::queues::{Lanes, Message};
use super::report::Reporter;
use super::step_clocks::StepClocks;
use crate::error::{Error, Result, timed_out};
use crate::options::{INTERRUPT_CHECK_INTERVAL, Options};
use crate::session::NetworkStats;
use crate::side_by_side::is_interrupted;

/// A timeout's message names this many shards at most.
const MAX_SHARDS_NAMED: usize = 3;

pub(super) struct Shared {
    pub options: Options,
    pub config: HostConfig,
    pub cluster: ClusterId,
    pub state: Mutex<State>,
    pub lanes: Lanes,
    pub router: mpsc::Sender<Event>,
    pub traffic: Mutex<NetworkStats>,
    pub step_clocks: Mutex<StepClocks>,
    pub reporter: Mutex<Reporter>,
    pub stop_router: Notify,
    /// Told when a shard cannot be reached.
    pub link_failed: Notify,
    /// The host's place in a job whose other hosts wait for it.
    pub seat: watch::Sender<Option<(JobId, u32)>>,
    origin: Instant,
    /// What the machine's monotonic clock read then.
    pub origin_ns: i64,
}

pub(super) struct State {
    pub group: Group,
    /// For each shard, why it cannot be reached, if it cannot.
    pub link_trouble: Vec<Option<String>>,
    pub coordinator_trouble: Option<String>,
    /// Whether another cluster's coordinator has answered, and none of ours since.
    pub is_replaced: bool,
    pub routes: Option<Routes>,
    /// When a shard last said that a table is closed.
    pub heard_closed: Option<std::time::Instant>,
    pub is_stopped: bool,
    /// A thread found an invariant broken, so the cache cannot be trusted.
    pub is_broken: bool,
    /// The callers that wait for news. A condition variable would wake them one after another, as each lets go of the lock.
    sleepers: Vec<Thread>,
}

impl Shared {
    pub fn new(
        options: Options,
        config: &HostConfig,
        cluster: ClusterId,
        group: Group,
        lanes: Lanes,
        router: mpsc::Sender<Event>,
    ) -> Self {
        Self {
            options,
            config: config.clone(),
            cluster,
            state: Mutex::new(State::new(group, config.shards)),
            lanes,
            router,
            traffic: Mutex::default(),
            step_clocks: Mutex::default(),
            reporter: Mutex::default(),
            stop_router: Notify::new(),
            link_failed: Notify::new(),
            seat: watch::Sender::new(None),
            origin: Instant::now(),
            origin_ns: crate::stamp_now().0,
        }
    }

    pub fn now(&self) -> Time {
        Time(0) + self.origin.elapsed()
    }

    /// If its queue is full, the server that this `event` is from will say the same again.
    pub fn tell_router(&self, event: Event) {
        let _ = self.router.try_send(event);
    }

    /// Changes the state, and passes on whatever the group then has to say.
    pub fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        self.pass_on(&mut state);
        result
    }

    /// Makes a call on the group, and waits for `timeout` at most.
    pub fn call(&self, rank: Rank, call: Call, timeout: Duration) -> Result<Outcome> {
        self.call_with(rank, call, timeout, |it| it)
    }

    /// The same, with the further `settings` of a step.
    pub fn call_with(
        &self,
        rank: Rank,
        call: Call,
        timeout: Duration,
        settings: impl FnOnce(PendingCall) -> PendingCall,
    ) -> Result<Outcome> {
        let mut state = self.state.lock();
        let began = self.now();
        // A trainer that leaves keeps half of its own time for delivering what the others have held up.
        let mut stops_waiting_at = matches!(call, Call::Control(Control::Leave)).then(|| began + timeout / 2);
        let (mut pending, mut next_check) =
            (settings(PendingCall::new(began, rank, call)), began + INTERRUPT_CHECK_INTERVAL);
        loop {
            let now = self.now();
            if stops_waiting_at.take_if(|at| *at <= now).is_some() {
                state.group.leave_now(now, rank);
            }
            let polled = state
                .check()
                .map_or_else(|error| Poll::Ready(Err(error)), |()| state.group.poll(now, &mut pending));
            if polled.is_pending() && now >= began + timeout / 2 {
                state.group.ask_who_is_missing();
            }
            let has_news = self.pass_on(&mut state);
            let is_interrupted = match polled {
                Poll::Ready(result) => return result,
                // This thread was not waiting yet when the others were woken, and the news may be for it.
                Poll::Pending if has_news => continue,
                Poll::Pending if now >= began + timeout => false,
                Poll::Pending if now < next_check => {
                    let own = thread::current();
                    state.sleepers.push(own.clone());
                    MutexGuard::unlocked(&mut state, || {
                        thread::park_timeout(next_check.min(began + timeout) - now)
                    });
                    state.sleepers.retain(|it| it.id() != own.id());
                    continue;
                }
                Poll::Pending
                    if MutexGuard::unlocked(&mut state, || is_interrupted(self.options.interrupted)) =>
                {
                    true
                }
                Poll::Pending => {
                    if let Err(missing) = state.group.check_hosts(self.now(), &pending) {
                        state.group.cancel(pending);
                        self.pass_on(&mut state);
                        return Err(missing);
                    }
                    next_check = self.now() + INTERRUPT_CHECK_INTERVAL;
                    continue;
                }
            };
            let awaited = state.group.cancel(pending);
            self.pass_on(&mut state);
            return Err(if is_interrupted {
                Error::Interrupted
            } else if state.is_replaced && !awaited.shards.is_empty() {
                Cause::ClusterReplaced.into()
            } else if state.heard_closed.is_some_and(|at| at.elapsed() < timeout) {
                timed_out(timeout, Outage { detail: embank_wire::Refusal::Closed.to_string(), ..awaited })
            } else {
                timed_out(timeout, state.explain(awaited))
            });
        }
    }

    /// Commands go out under the lock, so that every lane gets them in the same order.
    fn pass_on(&self, state: &mut State) -> bool {
        let job = state.group.job().filter(|job| job.is_synchronous && job.hosts > 1);
        let seat = job.map(|job| (job.id(), job.host));
        self.seat.send_if_modified(|told| std::mem::replace(told, seat) != seat);
        let commands = state.group.take_commands();
        if !commands.is_empty() {
            let commands = Arc::<[_]>::from(commands);
            self.lanes.tell_all(|| Message::Commands(commands.clone()));
        }
        let has_news = state.group.take_news() || state.is_stopped || state.is_broken;
        if has_news {
            state.sleepers.drain(..).for_each(|caller| caller.unpark());
        }
        has_news
    }
}

impl State {
    fn new(group: Group, shards: u32) -> Self {
        Self {
            group,
            link_trouble: vec![Some("not dialled yet".into()); shards as usize],
            coordinator_trouble: None,
            is_replaced: false,
            routes: None,
            heard_closed: None,
            is_stopped: false,
            is_broken: false,
            sleepers: Vec::new(),
        }
    }

    fn check(&self) -> Result<()> {
        if self.is_broken {
            return Err(
                Cause::Internal("the client has hit a bug: please report what it printed".into()).into()
            );
        }
        if self.is_stopped { Err(Error::Closed) } else { Ok(()) }
    }

    /// Adds what is known of the shards that a call was waiting for, unless they wait for another member of the job.
    fn explain(&self, Outage { shards, detail }: Outage) -> Outage {
        let is_connected = |shard: &ShardId| self.link_trouble[shard.0 as usize].is_none();
        if !detail.is_empty() && shards.iter().all(is_connected) {
            return Outage { shards, detail };
        }
        let mut text = format!("{} of {} shards have not answered", shards.len(), self.link_trouble.len());
        let mut worst_first = shards.clone();
        worst_first.sort_by_key(is_connected);
        for shard in worst_first.iter().take(MAX_SHARDS_NAMED) {
            let why = self.link_trouble[shard.0 as usize].as_deref();
            let _ = write!(
                text,
                "; shard {shard}: {}",
                why.unwrap_or("its server is connected, but silent, busy or full")
            );
        }
        if let Some(why) = &self.coordinator_trouble {
            let _ = write!(text, "; nor has any coordinator: {why}");
        }
        // A shard that has just moved is out of reach for a moment, and may well not be the cause.
        if !detail.is_empty() {
            let _ = write!(text, ". Also, {detail}");
        }
        Outage { shards, detail: text + ". `embank status` may say more" }
    }
}

#[cfg(test)]
mod tests {
    use embank_cache::CacheConfig;

    use super::*;

    #[test]
    fn a_shard_that_is_being_dialled_does_not_hide_a_missing_host() {
        let (cache, timeout) = (CacheConfig::default(), Duration::ZERO);
        let config = HostConfig {
            cache,
            job: None,
            shards: 8,
            leave_timeout: timeout,
            full_timeout: timeout,
            push_bytes: 0,
            seed: 0,
        };
        let mut state = State::new(Group::new(config), 8);
        state.link_trouble.fill(None);
        state.link_trouble[4] = Some("no answer yet".into());
        let detail = "step 204 still waits for host 1".to_owned();
        let said =
            state.explain(Outage { shards: (0..8).map(ShardId).collect(), detail: detail.clone() }).detail;
        assert!(said.contains(&detail) && said.contains("shard 4: no answer yet"), "{said}");
    }
}
