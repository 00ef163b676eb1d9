//! Every interleaving of failover and reconfiguration for one shard on three servers, within bounds.
//!
//! The choice of a primary and the changes to the map are the real code. The replicas are reduced to
//! their logs and leases. Any eligible pair may be proposed at any time, so no failure detector is
//! trusted; servers hear of maps late or never; and one report may be arbitrarily old. So may any planned switch.
//!
//! No state may lose a commit or serve a stale read. The model has no rows, and so no retiring replicas, and only
//! learners that are awaited.

use embank_placement::eligibility::{Candidate, eligible};
use embank_placement::{Durability, Incarnation, Learner, Member, Pair, Placement, Position};
use embank_wire::{Epoch, LogIndex, ServerId};
use stateright::{Checker, Model, Property};

const SERVERS: usize = 3;

#[derive(Clone, Copy)]
struct Protocol {
    epochs: u64,
    pushes: u8,
    restarts: u8,
    harmed_disks: u8,
    has_planned_moves: bool,
    /// The safeguards, which the tests remove one at a time.
    fences: bool,
    waits_for_backup: bool,
    waits_out_leases: bool,
    waits_for_learner: bool,
    needs_learners_lease: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    placement: Placement,
    servers: [Server; SERVERS],
    /// The longest log that has been committed.
    committed: Vec<u8>,
    is_forked: bool,
    /// A report that is still on its way.
    old_report: Option<Candidate>,
    /// The primary has reported, however long ago, that its awaited learner is level.
    is_learner_level: bool,
    pushes: u8,
    restarts: u8,
    harmed_disks: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    incarnation: u8,
    /// The epoch of each entry.
    log: Vec<u8>,
    has_seen_map: bool,
    /// The newest pair that it knows of, if it is a member.
    pair: Option<Pair>,
    is_active: bool,
    /// As a primary: how much its backup has saved, how much it has committed, and whether it has a lease.
    acknowledged: usize,
    committed: usize,
    has_lease: bool,
    /// The learner that it knows to be awaited, and as a primary how much that has saved, and whether it has its lease.
    learner: Option<Member>,
    learner_acknowledged: usize,
    has_learners_lease: bool,
    /// As a follower: whom it last gave a lease, and in which epoch.
    grant: Option<(usize, Epoch)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Form {
        primary: Member,
        backup: Member,
    },
    Activate,
    AwaitLearner,
    ReportLevel,
    DropLearner,
    HandOver,
    ReplaceBackup,
    ReplicateToLearner(usize),
    LearnersLeaseEnds(usize),
    HearMap(usize),
    /// Log the epoch's first entry, or after that a push.
    Log(usize),
    Replicate(usize),
    Commit(usize),
    LeaseEnds(usize),
    DelayReport(usize),
    Restart {
        server: usize,
        keeps: usize,
    },
}

impl State {
    fn member(&self, server: usize) -> Member {
        Member {
            server: ServerId(server as u32),
            incarnation: Incarnation(self.servers[server].incarnation.into()),
        }
    }

    fn report(&self, server: usize) -> Candidate {
        let Server { ref log, has_seen_map, .. } = self.servers[server];
        let tip = Position {
            epoch: Epoch(log.last().copied().unwrap_or(0).into()),
            index: LogIndex(log.len() as u64),
        };
        Candidate { member: self.member(server), tip, clean_start: false, has_seen_map }
    }

    fn candidates(&self, old: Option<Candidate>) -> [Candidate; SERVERS] {
        std::array::from_fn(|at| {
            old.filter(|old| old.member.server.0 as usize == at).unwrap_or(self.report(at))
        })
    }

    /// Forgets what can no longer matter, so that states that differ only in that count as one.
    fn simplify(&mut self, map_changed: bool, is_last_epoch: bool) {
        self.old_report = self.old_report.filter(|_| !is_last_epoch);
        if let Some(old) = &mut self.old_report {
            old.has_seen_map &= !map_changed;
        }
        self.is_learner_level &= !map_changed && !is_last_epoch;
        for at in 0..SERVERS {
            // A grant outlasts the lease that it gave, which is all that is assumed of clocks.
            let is_held = |&(holder, epoch): &(usize, Epoch)| {
                let Server { has_lease, has_learners_lease, learner, .. } = self.servers[holder];
                let is_learner = learner.is_some_and(|it| it.server.0 as usize == at);
                (if is_learner { has_learners_lease } else { has_lease })
                    && self.led_by(holder).is_some_and(|pair| pair.epoch == epoch)
            };
            self.servers[at].grant = self.servers[at].grant.filter(is_held);
            self.servers[at].has_seen_map &=
                !map_changed && !is_last_epoch && self.servers[at].incarnation > 0;
        }
    }

    /// The pair that `server` believes that it leads.
    fn led_by(&self, server: usize) -> Option<Pair> {
        self.servers[server].pair.filter(|pair| pair.primary == self.member(server))
    }

    /// Whether the first `length` entries of a primary's log include its epoch's first.
    fn reaches_epoch(&self, server: usize, length: usize) -> bool {
        let last = self.servers[server].log[..length].last();
        self.led_by(server).is_some_and(|pair| last == Some(&(pair.epoch.0 as u8)))
    }

    fn serves_reads(&self, server: usize, needs_learners_lease: bool) -> bool {
        let Server { has_lease, has_learners_lease, learner, committed, .. } = self.servers[server];
        has_lease
            && (has_learners_lease || learner.is_none() || !needs_learners_lease)
            && self.reaches_epoch(server, committed)
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        let (primary, backup) = (state.member(0), state.member(1));
        state.placement.form(primary, Some(backup));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.placement.epoch().0 < self.epochs {
            for candidates in [state.candidates(None), state.candidates(state.old_report)] {
                for primary in eligible(&state.placement, Durability::Disk, Position::default(), &candidates)
                {
                    let backups =
                        candidates.iter().map(|w| w.member).filter(|other| other.server != primary.server);
                    actions.extend(backups.map(|backup| Action::Form { primary, backup }));
                }
            }
        }
        actions.push(Action::Activate);
        if self.has_planned_moves && state.placement.epoch().0 < self.epochs && state.placement.is_settled() {
            use Action::{AwaitLearner, DropLearner, HandOver, ReplaceBackup, ReportLevel};
            actions.extend([AwaitLearner, ReportLevel, DropLearner, HandOver, ReplaceBackup]);
        }
        for server in 0..SERVERS {
            let steps = [Action::HearMap, Action::Log, Action::Replicate, Action::Commit, Action::LeaseEnds];
            actions.extend(steps.map(|step| step(server)));
            if state.servers[server].learner.is_some() {
                actions.extend([Action::ReplicateToLearner(server), Action::LearnersLeaseEnds(server)]);
            }
            if state.restarts < self.restarts && state.placement.epoch().0 < self.epochs {
                let length = state.servers[server].log.len();
                let least = if state.harmed_disks < self.harmed_disks { 0 } else { length };
                actions.extend((least..=length).map(|keeps| Action::Restart { server, keeps }));
                actions.extend(state.old_report.is_none().then_some(Action::DelayReport(server)));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Form { primary, backup } => next.placement.form(primary, Some(backup)),
            Action::Activate => {
                let pair = state.placement.newest()?;
                let primary = pair.primary.server.0 as usize;
                let is_level = state.reaches_epoch(primary, state.servers[primary].acknowledged);
                (state.led_by(primary) == Some(pair) && is_level).then(|| next.placement.activate())?;
            }
            Action::AwaitLearner => {
                let pair = state.placement.active.filter(|_| state.placement.learner.is_none())?;
                let third = (0..SERVERS).find(|&at| pair.members().all(|it| it.server.0 as usize != at))?;
                let learner = Learner::new(state.member(third), pair.backup?.server);
                next.placement.learner = Some(Learner { is_awaited: true, ..learner });
            }
            Action::ReportLevel => {
                let pair = state.placement.active?;
                let at = pair.primary.server.0 as usize;
                let Server { learner_acknowledged, committed, .. } = state.servers[at];
                next.is_learner_level |= state.led_by(at) == Some(pair)
                    && state.reaches_epoch(at, learner_acknowledged)
                    && learner_acknowledged >= committed;
            }
            Action::DropLearner => next.placement.drop_learner(),
            Action::HandOver => {
                let pair = state.placement.active?;
                next.placement.switch(pair.backup?, Some(pair.primary));
            }
            Action::ReplaceBackup => {
                let learner = state.placement.learner.filter(|_| state.is_learner_level)?;
                next.placement.switch(state.placement.active?.primary, Some(learner.member));
            }
            Action::ReplicateToLearner(at) => {
                let (pair, learner) = (state.led_by(at)?, state.servers[at].learner?);
                let follower = &mut next.servers[learner.server.0 as usize];
                (follower.pair == Some(pair) && follower.learner == Some(learner)).then_some(())?;
                follower.log.clone_from(&state.servers[at].log);
                follower.grant = Some((at, pair.epoch));
                (next.servers[at].learner_acknowledged, next.servers[at].has_learners_lease) =
                    (state.servers[at].log.len(), true);
            }
            Action::LearnersLeaseEnds(at) => next.servers[at].has_learners_lease = false,
            Action::HearMap(at) => {
                let (server, me) = (&mut next.servers[at], state.member(at));
                let pair = state.placement.newest().filter(|_| state.placement.members().any(|it| it == me));
                let learner = state.placement.learner.map(|it| it.member);
                server.learner = learner.filter(|_| pair.is_some_and(|pair| pair.backup != Some(me)));
                if std::mem::replace(&mut server.pair, pair) != pair {
                    (server.acknowledged, server.committed, server.has_lease) = (0, 0, false);
                    (server.learner_acknowledged, server.has_learners_lease) = (0, false);
                }
                server.is_active =
                    state.placement.forming.is_none() && pair.is_some_and(|p| p.primary == state.member(at));
                server.has_seen_map = true;
            }
            Action::Log(at) => {
                let (pair, server) = (state.led_by(at)?, &state.servers[at]);
                if state.reaches_epoch(at, server.log.len()) {
                    (state.reaches_epoch(at, server.committed) && state.pushes < self.pushes).then_some(())?;
                    next.pushes += 1;
                } else if server.grant.is_some() && self.waits_out_leases {
                    return None;
                }
                next.servers[at].log.push(pair.epoch.0 as u8);
            }
            Action::Replicate(at) => {
                let pair = state.led_by(at)?;
                let backup =
                    pair.backup.filter(|&backup| backup == state.member(backup.server.0 as usize))?;
                let follower = &mut next.servers[backup.server.0 as usize];
                if follower.pair == Some(pair) {
                    follower.log.clone_from(&state.servers[at].log);
                    follower.grant = Some((at, pair.epoch));
                } else if self.fences || follower.pair?.epoch < pair.epoch {
                    return None;
                }
                (next.servers[at].acknowledged, next.servers[at].has_lease) =
                    (state.servers[at].log.len(), true);
            }
            Action::Commit(at) => {
                let server = &state.servers[at];
                (server.is_active && state.reaches_epoch(at, server.acknowledged)).then_some(())?;
                let log =
                    if self.waits_for_backup { &server.log[..server.acknowledged] } else { &server.log };
                let is_awaited = server.learner.is_some() && self.waits_for_learner;
                let log = if is_awaited { &log[..log.len().min(server.learner_acknowledged)] } else { log };
                (log.len() > server.committed).then_some(())?;
                next.servers[at].committed = log.len();
                next.is_forked |= log.iter().zip(&state.committed).any(|(new, old)| new != old);
                if log.len() > state.committed.len() {
                    next.committed = log.to_vec();
                }
            }
            Action::LeaseEnds(at) => next.servers[at].has_lease = false,
            Action::DelayReport(at) => next.old_report = Some(state.report(at)),
            Action::Restart { server, keeps } => {
                let Server { incarnation, log, .. } = &state.servers[server];
                next.restarts += 1;
                next.harmed_disks += u8::from(keeps < log.len());
                next.servers[server] =
                    Server { incarnation: incarnation + 1, log: log[..keeps].to_vec(), ..Server::default() };
            }
        }
        next.simplify(next.placement != state.placement, next.placement.epoch().0 == self.epochs);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAVED, |_, state: &State| {
                let has_all = |server: usize| state.servers[server].log.starts_with(&state.committed);
                let is_current = |server: usize| {
                    state.led_by(server).is_some_and(|pair| Some(pair) == state.placement.newest())
                };
                !state.is_forked && (0..SERVERS).all(|server| !is_current(server) || has_all(server))
            }),
            Property::always(FRESH, |protocol: &Self, state: &State| {
                (0..SERVERS).all(|at| {
                    !state.serves_reads(at, protocol.needs_learners_lease)
                        || state.servers[at].committed >= state.committed.len()
                })
            }),
            // Without this the two above could hold because nothing ever happens.
            Property::sometimes(RECOVERS, |protocol: &Self, state: &State| {
                let restarted = |server: usize| {
                    state.servers[server].incarnation > 0 || server >= protocol.restarts.into()
                };
                let has_moved_on = state.committed.starts_with(&[1, 1]) && state.committed.last() > Some(&1);
                restarted(0) && restarted(1) && state.harmed_disks > 0 && has_moved_on
            }),
        ]
    }
}

const SAVED: &str = "the newest primary has all that was committed";
const FRESH: &str = "whoever serves reads has applied all that was committed";
const RECOVERS: &str = "the shard commits again after both holders restarted, one with an old disk";

const SOUND: Protocol = Protocol {
    epochs: 3,
    pushes: 1,
    restarts: 2,
    harmed_disks: 1,
    has_planned_moves: false,
    fences: true,
    waits_for_backup: true,
    waits_out_leases: true,
    waits_for_learner: true,
    needs_learners_lease: true,
};

fn check(protocol: Protocol) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let checker = protocol.checker().threads(threads).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_breaks(protocol: Protocol, property: &'static str) {
    let finish = stateright::HasDiscoveries::AnyOf([property].into());
    protocol.checker().finish_when(finish).spawn_bfs().join().assert_any_discovery(property);
}

#[test]
fn no_interleaving_loses_a_commit_or_serves_a_stale_read() {
    check(SOUND);
}

#[test]
fn nor_does_any_with_planned_moves() {
    check(Protocol { restarts: 1, has_planned_moves: true, ..SOUND });
    check(Protocol { epochs: 2, has_planned_moves: true, ..SOUND });
}

#[test]
#[ignore = "takes minutes: make model"]
fn nor_does_any_within_wider_bounds() {
    check(Protocol { epochs: 4, ..SOUND });
    check(Protocol { has_planned_moves: true, ..SOUND });
    check(Protocol { epochs: 4, restarts: 1, has_planned_moves: true, ..SOUND });
}

#[test]
fn each_safeguard_is_needed() {
    let calm = Protocol { restarts: 0, ..SOUND };
    assert_breaks(Protocol { fences: false, ..calm }, SAVED);
    assert_breaks(Protocol { waits_for_backup: false, ..calm }, SAVED);
    assert_breaks(Protocol { waits_out_leases: false, ..calm }, FRESH);
    let moving = Protocol { has_planned_moves: true, ..calm };
    assert_breaks(Protocol { waits_for_learner: false, ..moving }, SAVED);
    assert_breaks(Protocol { needs_learners_lease: false, ..moving }, FRESH);
}

#[test]
fn two_old_disks_are_beyond_it() {
    assert_breaks(Protocol { harmed_disks: 2, epochs: 2, ..SOUND }, SAVED);
}
