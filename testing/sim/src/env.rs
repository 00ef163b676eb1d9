//! What all simulated processes share: true time, their own clocks, the network, and chance.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;
use std::sync::Arc;
use std::time::Duration;

use embank_placement::{ClusterMap, CommitMark, HeartbeatAck, Member, Report};
use embank_replica::{ConnectionId, PeerMessage};
use embank_rows::ShardId;
use embank_wire::{ClusterId, Epoch, Reply, Request, ServerId, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fault::Fault;
use crate::frames::Connections;
use crate::hosts::Host;
use crate::launcher::Launcher;
use crate::loader::Loaders;
use crate::oracle::Oracle;
use crate::plan::{Objections, Plan, Trace, Training};
use crate::removals::Removals;
use crate::retention::RetentionWatch;
use crate::rival::Rival;
use crate::rules::Rules;
use crate::transcript::{Caller, Kind, Rows, Transcript};
use crate::windows::AllReduces;

const FIRST_RETRANSMISSION: Duration = Duration::from_millis(200);
/// By then, after 6 s, a new connection would have got through.
const MAX_RETRANSMISSIONS: u32 = 5;

/// How often each thing of note happened.
pub type Counters = BTreeMap<&'static str, u64>;

pub(crate) fn count(counters: &mut Counters, what: &'static str, times: u64) {
    if times > 0 {
        *counters.entry(what).or_default() += times;
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Message {
    /// One frame each.
    Requests(ConnectionId, Vec<Request>),
    Replies(ConnectionId, Vec<Reply>),
    Peer {
        from: ServerId,
        to: ServerId,
        message: PeerMessage,
    },
    /// A server is still reading its copies of these shards, and has found these marks.
    Starting(Member, Vec<ShardId>, Vec<CommitMark>),
    Marks(Vec<CommitMark>),
    Report(Box<Report>),
    HeartbeatAck(HeartbeatAck),
    Map(Arc<ClusterMap>),
    /// A datagram, and its answer.
    Ping(Member),
    Pong(Member),
    /// Tells a coordinator that its connection to this server broke, and that a new one is refused.
    Refused(Member),
    Load,
    Swap {
        expected: Arc<ClusterMap>,
        next: Arc<ClusterMap>,
    },
}

#[derive(Debug)]
pub(crate) enum Event {
    Input(Host, Input),
    Fault(Fault),
}

#[derive(Debug)]
pub(crate) enum Input {
    Message(Host, Message),
    Wake,
    /// A shard's disk has got round to its queue.
    Disk(ShardId),
    /// It gets round to a read of cold rows, which has been held up by a fault or not.
    Fetch(ShardId, embank_store::Fetch, bool),
    /// That run of a server has this map on its disk.
    MapSaved(Member, Arc<ClusterMap>),
    /// A worker notices that its connection to this server broke.
    Disconnected(usize),
    /// A server notices that a worker's connection has ended.
    Hangup(ConnectionId),
}

pub(crate) struct Env {
    pub plan: Plan,
    pub rng: SmallRng,
    /// The true time, which no process knows.
    pub now: Time,
    pub oracle: Oracle,
    pub rules: Rules,
    pub connections: Connections,
    pub loaders: Loaders,
    pub removals: Option<Removals>,
    pub roll_backs: Option<crate::roll_backs::RollBacks>,
    pub retention: Option<RetentionWatch>,
    pub rival: Option<Rival>,
    pub launcher: Option<Launcher>,
    pub all_reduces: AllReduces,
    pub counters: Counters,
    pub transcript: Transcript,
    /// The attempt at a synchronous job that a host joins when it starts again.
    pub next_attempt: u64,
    /// The epochs in which a stored map has said that no other server can have rows to go with a shard's log.
    pub unclaimed_logs: BTreeSet<(ShardId, Epoch)>,
    /// For each attempt at a synchronous job, the longest row leases under which its hosts have declared it.
    pub declared_leases: BTreeMap<u64, BTreeSet<u32>>,
    /// For each attempt at a synchronous job, and each step in which a drain began, the step in which it ended.
    pub drains: BTreeMap<(u64, u64), u64>,
    /// What the first sends to the second is lost.
    pub cuts: BTreeSet<(Host, Host)>,
    /// Nobody can connect to these. They still reach the coordinators, and hear their answers.
    pub undiallable: BTreeSet<Host>,
    /// Whether an operator is asking for the cluster to be created.
    pub calls_init: bool,
    pub mishaps: f64,
    /// The share of packets that the network drops. TCP sends them again, and holds up all behind them meanwhile.
    pub packet_loss: f64,
    /// The hosts whose own links drop a share of the packets on top of that, and delay the rest.
    pub bad_links: BTreeMap<Host, (f64, Duration)>,
    /// Boxed, since the tree moves its values about.
    events: BTreeMap<(Time, u64), Box<Event>>,
    scheduled: u64,
    wakes: BTreeMap<Host, Time>,
    /// When the last message on each link arrives. Later ones do not overtake it, barring mishaps.
    links: BTreeMap<(Host, Host), Time>,
    /// The connections whose workers have yet to notice that they broke.
    broken: BTreeSet<(Host, usize)>,
}

/// A process's monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: u64,
    rate: f64,
}

impl Clock {
    pub fn new(env: &mut Env) -> Self {
        let rate = 1.0 + env.plan.drift * f64::from(env.rng.random_range(-1..=1));
        Self { origin: env.rng.random_range(0..1 << 40), rate }
    }

    pub fn read(self, env: &Env) -> Time {
        Time(self.origin + (env.now.0 as f64 * self.rate) as u64)
    }

    /// How long, in truth, until it reads `time`.
    pub fn until(self, time: Time, env: &Env) -> Duration {
        (time - self.read(env)).div_f64(self.rate) + Duration::from_micros(20)
    }
}

impl Env {
    pub fn new(plan: Plan) -> Self {
        let mut oracle = Oracle::default();
        oracle.counts_versions = plan.training == Training::Undeclared;
        oracle.expects_objections = plan.objections == Objections::Raised;
        oracle.after_round = plan.windows.and(plan.script).map(|_| BTreeMap::new());
        Self {
            rng: SmallRng::seed_from_u64(plan.seed ^ plan.timing),
            now: Time(0),
            oracle,
            transcript: Transcript::default(),
            next_attempt: 0,
            unclaimed_logs: BTreeSet::new(),
            declared_leases: BTreeMap::new(),
            drains: BTreeMap::new(),
            rules: Rules::default(),
            connections: Connections::default(),
            loaders: Loaders::default(),
            undiallable: BTreeSet::new(),
            calls_init: true,
            removals: None,
            roll_backs: None,
            retention: None,
            rival: None,
            launcher: plan.has_launcher.then(|| Launcher::new(&plan)),
            all_reduces: AllReduces::default(),
            counters: Counters::new(),
            cuts: BTreeSet::new(),
            mishaps: plan.mishaps,
            packet_loss: 0.0,
            bad_links: BTreeMap::new(),
            events: BTreeMap::new(),
            scheduled: 0,
            wakes: BTreeMap::new(),
            links: BTreeMap::new(),
            broken: BTreeSet::new(),
            plan,
        }
    }

    /// The cluster that the servers and workers belong to.
    pub fn cluster(&self) -> ClusterId {
        ClusterId(self.plan.seed)
    }

    pub fn schedule(&mut self, delay: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + delay, self.scheduled), event.into());
    }

    /// Wakes `host` after `delay`, unless it is to wake sooner anyway.
    pub fn wake(&mut self, host: Host, delay: Duration) {
        if self.wakes.get(&host).is_none_or(|&at| self.now + delay < at) {
            self.wakes.insert(host, self.now + delay);
            self.schedule(delay, Event::Input(host, Input::Wake));
        }
    }

    /// Moves time on to the next event, or to `deadline` if there is none before.
    pub fn next_event(&mut self, deadline: Time) -> Option<Event> {
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= deadline) {
            self.now = entry.key().0;
            match *entry.remove() {
                Event::Input(host, Input::Wake) if self.wakes.get(&host) != Some(&self.now) => {}
                Event::Input(host, Input::Wake) => {
                    self.wakes.remove(&host);
                    return Some(Event::Input(host, Input::Wake));
                }
                Event::Input(host, Input::Disconnected(server)) => {
                    self.broken.remove(&(host, server));
                    return Some(Event::Input(host, Input::Disconnected(server)));
                }
                event => return Some(event),
            }
        }
        self.now = deadline;
        None
    }

    /// When all that has been sent will have arrived. A lost packet can hold up its link for seconds.
    pub fn last_arrival(&self) -> Time {
        self.links.values().copied().fold(self.now, Time::max)
    }

    pub fn cancel_faults(&mut self) {
        self.events.retain(|_, event| !matches!(**event, Event::Fault(_)));
    }

    pub fn send(&mut self, from: Host, to: Host, message: Message) {
        if self.undiallable.contains(&to) && !matches!(from, Host::Coordinator(_)) {
            return self.lose(from, to);
        }
        if let Message::Ping(_) | Message::Pong(_) = message {
            if !self.cuts.contains(&(from, to)) && !self.chance(self.mishaps + self.path(from, to).0) {
                let delay = self.up_to(self.plan.latency);
                self.schedule(delay, Event::Input(to, Input::Message(from, message)));
            }
            return;
        }
        if self.cuts.contains(&(from, to)) || self.chance(self.mishaps) {
            return self.lose(from, to);
        }
        if self.chance(self.mishaps) {
            let delay = self.up_to(Duration::from_secs(2));
            self.schedule(delay, Event::Input(to, Input::Message(from, message.clone())));
        }
        let delay = if self.chance(self.mishaps) {
            self.up_to(Duration::from_secs(1))
        } else {
            let arrival = self.now + self.up_to(self.plan.latency) + self.retransmission_delay(from, to);
            let last = self.links.entry((from, to)).or_default();
            *last = arrival.max(*last);
            *last - self.now
        };
        self.schedule(delay, Event::Input(to, Input::Message(from, message)));
    }

    /// The timer doubles with each loss. The store lies behind the coordinators, on a network of its own.
    fn retransmission_delay(&mut self, from: Host, to: Host) -> Duration {
        let (loss, delay) =
            if [from, to].contains(&Host::Etcd) { Default::default() } else { self.path(from, to) };
        let losses = (0..MAX_RETRANSMISSIONS).take_while(|_| self.chance(loss)).count();
        delay + FIRST_RETRANSMISSION * ((1 << losses) - 1)
    }

    /// The share of packets that is lost between two hosts, and the delay that their bad links add.
    fn path(&self, from: Host, to: Host) -> (f64, Duration) {
        let links = [from, to].into_iter().filter_map(|host| self.bad_links.get(&host));
        links.fold((self.packet_loss, Duration::ZERO), |sum, link| (sum.0.max(link.0), sum.1 + link.1))
    }

    /// A worker usually learns of a loss, by its connection breaking.
    pub fn lose(&mut self, from: Host, to: Host) {
        if let (worker @ Host::Worker(_), Host::Server(server))
        | (Host::Server(server), worker @ Host::Worker(_)) = (from, to)
            && self.chance(0.8)
            && self.broken.insert((worker, server))
        {
            let delay = Duration::from_millis(50) + self.up_to(Duration::from_millis(400));
            self.schedule(delay, Event::Input(worker, Input::Disconnected(server)));
        }
    }

    pub fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.random_bool(share)
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.rng.random_range(0..=most.as_nanos() as u64))
    }

    /// The true time at which a thread of a worker runs, if it is woken now.
    pub fn after_scheduling(&mut self) -> Time {
        if self.chance(0.5) { self.now } else { self.now + self.up_to(self.plan.thread_delay) }
    }

    /// Notes what a trainer of a scripted job gave or got.
    pub fn transcribe(&mut self, worker: usize, caller: Caller, kind: Kind, rows: Rows) {
        if self.plan.script.is_some() && !self.transcript.is_cut {
            self.transcript.calls.entry((caller.step, worker, caller.rank)).or_default().push((kind, rows));
        }
    }

    pub fn count(&mut self, what: &'static str, times: u64) {
        count(&mut self.counters, what, times);
    }

    pub fn trace(&self, line: Arguments) {
        self.trace_at(Trace::Faults, line);
    }

    pub fn trace_at(&self, level: Trace, line: Arguments) {
        if self.plan.trace >= level {
            eprintln!("{:9.4} {line}", self.now.0 as f64 / 1e9);
        }
    }
}
