//! Every interleaving of failover and reconfiguration for one shard on three or four servers, within bounds.
//!
//! The choice of a primary and the changes to the map are the real code. The replicas are reduced to
//! their logs and leases. Any eligible pair may be proposed at any time, so no failure detector is
//! trusted; servers hear of maps late or never; and one report may be arbitrarily old. So may any planned switch.
//! Where shards are to have a third holder, any epoch may have one or lack it.
//!
//! No state may lose a commit or serve a stale read, and no planned move may cost a copy. The model has no rows, and so no retiring replicas, and only
//! learners that are awaited.

use embank_placement::eligibility::{Candidate, eligible};
use embank_placement::{Durability, Incarnation, Learner, Member, Pair, Placement, Position, Third};
use embank_wire::{Epoch, LogIndex, ServerId, ThirdRole};
use stateright::{Checker, Model, Property};

const MOST_SERVERS: usize = 4;
/// A primary's followers, in the order in which it keeps what it knows of them.
const BACKUP: usize = 0;
const THIRD: usize = 1;
const LEARNER: usize = 2;

#[derive(Clone, Copy)]
struct Protocol {
    servers: usize,
    has_thirds: bool,
    epochs: u64,
    pushes: u8,
    restarts: u8,
    /// Where shards are to have a third holder, the first is harmed while this one has it.
    harmed_disks: u8,
    has_planned_moves: bool,
    /// The safeguards, which the tests remove one at a time.
    fences: bool,
    waits_out_leases: bool,
    admits_only_level_learners: bool,
    /// The follower that commits do not wait for, and the one whose lease reads do not need.
    commits_without: Option<usize>,
    reads_without: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    placement: Placement,
    servers: [Server; MOST_SERVERS],
    /// The longest log that has been committed.
    committed: Vec<u8>,
    is_forked: bool,
    /// A step that neither a failure nor an operator called for has left fewer holders with all that is committed.
    has_spent_copy: bool,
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
    /// As a primary: how much it has committed, how much each follower has saved, and whether it has each one's lease.
    committed: usize,
    acknowledged: [usize; 3],
    has_lease: [bool; 3],
    /// The learner that it knows to be awaited.
    learner: Option<Member>,
    /// As a follower: in which epoch it last gave each server a lease.
    grants: [Option<Epoch>; MOST_SERVERS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Form {
        primary: Member,
        backup: Member,
        third: Option<Member>,
    },
    Activate,
    AwaitLearner(usize),
    ReportLevel,
    DropLearner,
    /// These three name a follower by its place.
    HandOver(usize),
    /// The learner takes that place, whether or not it is empty.
    AdmitLearner(usize),
    GiveUp(usize),
    HearMap(usize),
    /// Log the epoch's first entry, or after that a push.
    Log(usize),
    Replicate {
        from: usize,
        place: usize,
    },
    Commit(usize),
    LeaseEnds {
        of: usize,
        place: usize,
    },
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

    fn candidates(&self, servers: usize, old: Option<Candidate>) -> Vec<Candidate> {
        let of = |at| old.filter(|old| old.member.server.0 as usize == at).unwrap_or(self.report(at));
        (0..servers).map(of).collect()
    }

    /// Forgets what can no longer matter, so that states that differ only in that count as one.
    fn simplify(&mut self, map_changed: bool, is_last_epoch: bool) {
        self.old_report = self.old_report.filter(|_| !is_last_epoch);
        if let Some(old) = &mut self.old_report {
            old.has_seen_map &= !map_changed;
        }
        self.is_learner_level &= !map_changed && !is_last_epoch;
        for at in 0..MOST_SERVERS {
            // A grant outlasts the lease that it gave, which is all that is assumed of clocks.
            let is_held = |holder: usize, epoch: Epoch| {
                let has_lease = self.servers[holder].has_lease;
                self.followers(holder).any(|(place, it)| it.server.0 as usize == at && has_lease[place])
                    && self.led_by(holder).is_some_and(|pair| pair.epoch == epoch)
            };
            let grants = self.servers[at].grants;
            self.servers[at].grants =
                std::array::from_fn(|to| grants[to].filter(|&epoch| is_held(to, epoch)));
            self.servers[at].has_seen_map &=
                !map_changed && !is_last_epoch && self.servers[at].incarnation > 0;
        }
    }

    /// The pair that `server` believes that it leads.
    fn led_by(&self, server: usize) -> Option<Pair> {
        self.servers[server].pair.filter(|pair| pair.primary == self.member(server))
    }

    /// The followers that `server` believes that it has, each with its place.
    fn followers(&self, server: usize) -> impl Iterator<Item = (usize, Member)> + use<> {
        let learner = self.servers[server].learner;
        let all = self.led_by(server).map(|pair| [pair.backup, pair.third.map(|it| it.member), learner]);
        all.into_iter().flatten().enumerate().filter_map(|(place, it)| Some((place, it?)))
    }

    /// Whether all holders of the epoch that `server` leads have its first entry.
    fn has_opened(&self, server: usize) -> bool {
        let mut holders = self.followers(server).filter(|&(place, _)| place != LEARNER);
        self.led_by(server).is_some()
            && holders.all(|(place, _)| self.reaches_epoch(server, self.servers[server].acknowledged[place]))
    }

    /// Whether the first `length` entries of a primary's log include its epoch's first.
    fn reaches_epoch(&self, server: usize, length: usize) -> bool {
        let last = self.servers[server].log[..length].last();
        self.led_by(server).is_some_and(|pair| last == Some(&(pair.epoch.0 as u8)))
    }

    /// How many of the newest epoch's members have all that is committed, or lack it only because they have failed.
    fn kept_copies(&self) -> usize {
        let is_kept = |it: &Member| {
            let at = it.server.0 as usize;
            self.member(at) != *it || self.servers[at].log.starts_with(&self.committed)
        };
        self.placement.newest().iter().flat_map(Pair::members).filter(is_kept).count()
    }

    fn serves_reads(&self, server: usize, without: Option<usize>) -> bool {
        let Server { has_lease, committed, .. } = self.servers[server];
        self.followers(server).all(|(place, _)| has_lease[place] || Some(place) == without)
            && self.reaches_epoch(server, committed)
    }
}

fn as_third(member: Member) -> Third {
    Third { member, role: ThirdRole::Copy }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let start = |has_third: bool| {
            let mut state = State::default();
            let (primary, backup, third) = (state.member(0), state.member(1), as_third(state.member(2)));
            state.placement.form_with_third(primary, Some(backup), has_third.then_some(third));
            state
        };
        let may_gain_third = self.has_thirds && self.has_planned_moves;
        [start(self.has_thirds)].into_iter().chain(may_gain_third.then(|| start(false))).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_epochs_left = state.placement.epoch().0 < self.epochs;
        for old in [None, state.old_report].into_iter().filter(|_| has_epochs_left) {
            let candidates = state.candidates(self.servers, old);
            for primary in eligible(&state.placement, Durability::Disk, Position::default(), &candidates) {
                let others =
                    || candidates.iter().map(|it| it.member).filter(|it| it.server != primary.server);
                for backup in others() {
                    // The two followers are alike, so one order of them will do.
                    let thirds = others().filter(|&it| self.has_thirds && it > backup).map(Some);
                    actions.extend(thirds.chain([None]).map(|third| Action::Form { primary, backup, third }));
                }
            }
        }
        actions.push(Action::Activate);
        if self.has_planned_moves && has_epochs_left && state.placement.is_settled() {
            actions.extend([Action::ReportLevel, Action::DropLearner]);
            actions.extend((0..self.servers).map(Action::AwaitLearner));
            for place in [BACKUP].into_iter().chain(self.has_thirds.then_some(THIRD)) {
                actions.extend([Action::HandOver(place), Action::AdmitLearner(place), Action::GiveUp(place)]);
            }
        }
        let mut epochs = state.placement.active.iter().chain(&state.placement.forming);
        let has_all_holders = epochs.all(|pair| pair.third.is_some() == self.has_thirds);
        let may_harm = state.harmed_disks < self.harmed_disks && (has_all_holders || state.harmed_disks > 0);
        for server in 0..self.servers {
            actions.extend([Action::HearMap, Action::Log, Action::Commit].map(|step| step(server)));
            for (place, _) in state.followers(server) {
                actions.extend([
                    Action::Replicate { from: server, place },
                    Action::LeaseEnds { of: server, place },
                ]);
            }
            if state.restarts < self.restarts && has_epochs_left {
                let length = state.servers[server].log.len();
                let least = if may_harm { 0 } else { length };
                actions.extend((least..=length).map(|keeps| Action::Restart { server, keeps }));
                actions.extend(state.old_report.is_none().then_some(Action::DelayReport(server)));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Form { primary, backup, third } => {
                next.placement.form_with_third(primary, Some(backup), third.map(as_third));
            }
            Action::Activate => {
                let pair = state.placement.newest()?;
                let primary = pair.primary.server.0 as usize;
                (state.led_by(primary) == Some(pair) && state.has_opened(primary))
                    .then(|| next.placement.activate())?;
            }
            Action::AwaitLearner(at) => {
                let pair = state.placement.active.filter(|_| state.placement.learner.is_none())?;
                pair.members().all(|it| it.server.0 as usize != at).then_some(())?;
                let learner = Learner::new(state.member(at), pair.backup?.server);
                next.placement.learner = Some(Learner { is_awaited: true, ..learner });
            }
            Action::ReportLevel => {
                let pair = state.placement.active?;
                let at = pair.primary.server.0 as usize;
                let Server { acknowledged, committed, .. } = state.servers[at];
                next.is_learner_level |= state.led_by(at) == Some(pair)
                    && state.reaches_epoch(at, acknowledged[LEARNER])
                    && acknowledged[LEARNER] >= committed;
            }
            Action::DropLearner => next.placement.drop_learner(),
            Action::HandOver(place) => {
                let pair = state.placement.active?;
                next.placement.switch(pair.led_by(pair.followers().nth(place)?));
            }
            Action::AdmitLearner(place) => {
                let learner = state
                    .placement
                    .learner
                    .filter(|_| state.is_learner_level || !self.admits_only_level_learners)?
                    .member;
                let pair = state.placement.active?;
                next.placement.switch(match pair.followers().nth(place) {
                    Some(leaves) => pair.replacing(leaves.server, learner),
                    None => Pair { third: Some(as_third(learner)), ..pair },
                });
            }
            Action::GiveUp(place) => {
                // That is an operator's wish to tolerate only one loss, which must not come between two.
                let pair =
                    state.placement.active.filter(|it| it.third.is_some() && state.harmed_disks == 0)?;
                next.placement.switch(pair.without(pair.followers().nth(place)?));
            }
            Action::HearMap(at) => {
                let (server, me) = (&mut next.servers[at], state.member(at));
                let pair = state.placement.newest().filter(|_| state.placement.members().any(|it| it == me));
                let learner = state.placement.learner.map(|it| it.member);
                server.learner =
                    learner.filter(|_| pair.is_some_and(|pair| pair.followers().all(|it| it != me)));
                if std::mem::replace(&mut server.pair, pair) != pair {
                    (server.acknowledged, server.committed, server.has_lease) = Default::default();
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
                } else if server.grants.iter().any(Option::is_some) && self.waits_out_leases {
                    return None;
                }
                next.servers[at].log.push(pair.epoch.0 as u8);
            }
            Action::Replicate { from, place } => {
                let (pair, (_, to)) = (state.led_by(from)?, state.followers(from).find(|it| it.0 == place)?);
                (to == state.member(to.server.0 as usize)).then_some(())?;
                let follower = &mut next.servers[to.server.0 as usize];
                if follower.pair == Some(pair) {
                    follower.log.clone_from(&state.servers[from].log);
                    follower.grants[from] = Some(pair.epoch);
                } else if self.fences || follower.pair?.epoch < pair.epoch {
                    return None;
                }
                let primary = &mut next.servers[from];
                (primary.acknowledged[place], primary.has_lease[place]) = (primary.log.len(), true);
            }
            Action::Commit(at) => {
                let server = &state.servers[at];
                (server.is_active && state.has_opened(at)).then_some(())?;
                let awaited = state.followers(at).filter(|&(place, _)| Some(place) != self.commits_without);
                let saved =
                    awaited.map(|(place, _)| server.acknowledged[place]).fold(server.log.len(), usize::min);
                let log = &server.log[..saved];
                (log.len() > server.committed).then_some(())?;
                next.servers[at].committed = log.len();
                next.is_forked |= log.iter().zip(&state.committed).any(|(new, old)| new != old);
                if log.len() > state.committed.len() {
                    next.committed = log.to_vec();
                }
            }
            Action::LeaseEnds { of, place } => next.servers[of].has_lease[place] = false,
            Action::DelayReport(at) => next.old_report = Some(state.report(at)),
            Action::Restart { server, keeps } => {
                let Server { incarnation, log, .. } = &state.servers[server];
                next.restarts += 1;
                next.harmed_disks += u8::from(keeps < log.len());
                next.servers[server] =
                    Server { incarnation: incarnation + 1, log: log[..keeps].to_vec(), ..Server::default() };
            }
        }
        let is_planned =
            matches!(action, Action::DropLearner | Action::HandOver(_) | Action::AdmitLearner(_));
        next.has_spent_copy |= is_planned && next.kept_copies() < state.kept_copies();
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
                !state.is_forked && (0..MOST_SERVERS).all(|server| !is_current(server) || has_all(server))
            }),
            Property::always(FRESH, |protocol: &Self, state: &State| {
                (0..MOST_SERVERS).all(|at| {
                    !state.serves_reads(at, protocol.reads_without)
                        || state.servers[at].committed >= state.committed.len()
                })
            }),
            Property::always(KEPT, |_, state: &State| !state.has_spent_copy),
            // Without this those above could hold because nothing ever happens.
            Property::sometimes(RECOVERS, |protocol: &Self, state: &State| {
                let restarted = |server: usize| {
                    state.servers[server].incarnation > 0 || server >= protocol.restarts.into()
                };
                let has_moved_on = state.committed.starts_with(&[1, 1]) && state.committed.last() > Some(&1);
                (0..MOST_SERVERS).all(restarted)
                    && state.harmed_disks == protocol.harmed_disks
                    && has_moved_on
            }),
        ]
    }
}

const SAVED: &str = "the newest primary has all that was committed";
const FRESH: &str = "whoever serves reads has applied all that was committed";
const KEPT: &str = "only a failure or an operator takes a copy away";
const RECOVERS: &str = "the shard commits again after its holders restarted, some with old disks";

const SOUND: Protocol = Protocol {
    servers: 3,
    has_thirds: false,
    epochs: 3,
    pushes: 1,
    restarts: 2,
    harmed_disks: 1,
    has_planned_moves: false,
    fences: true,
    waits_out_leases: true,
    admits_only_level_learners: true,
    commits_without: None,
    reads_without: None,
};

/// All three holders restart, and two of them with old disks.
const THREE_HOLDERS: Protocol =
    Protocol { has_thirds: true, epochs: 2, restarts: 3, harmed_disks: 2, ..SOUND };
const THREE_MOVING: Protocol = Protocol { has_planned_moves: true, restarts: 2, ..THREE_HOLDERS };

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
fn nor_does_any_with_three_holders_and_two_old_disks() {
    check(THREE_HOLDERS);
    check(THREE_MOVING);
    check(Protocol { epochs: 3, restarts: 0, harmed_disks: 0, ..THREE_MOVING });
}

#[test]
#[ignore = "takes minutes: make model"]
fn nor_does_any_with_three_holders_within_wider_bounds() {
    check(Protocol { servers: 4, ..THREE_MOVING });
    check(Protocol { epochs: 3, restarts: 2, ..THREE_HOLDERS });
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
    assert_breaks(Protocol { commits_without: Some(BACKUP), ..calm }, SAVED);
    assert_breaks(Protocol { waits_out_leases: false, ..calm }, FRESH);
    let moving = Protocol { has_planned_moves: true, ..calm };
    assert_breaks(Protocol { commits_without: Some(LEARNER), ..moving }, SAVED);
    assert_breaks(Protocol { reads_without: Some(LEARNER), ..moving }, FRESH);
    assert_breaks(Protocol { admits_only_level_learners: false, ..moving }, KEPT);
    let three = Protocol { restarts: 0, ..THREE_HOLDERS };
    assert_breaks(Protocol { commits_without: Some(THIRD), ..three }, SAVED);
    assert_breaks(Protocol { reads_without: Some(THIRD), ..three }, FRESH);
}

#[test]
fn old_disks_on_all_holders_are_beyond_it() {
    assert_breaks(Protocol { harmed_disks: 2, epochs: 2, ..SOUND }, SAVED);
    assert_breaks(Protocol { harmed_disks: 3, ..THREE_HOLDERS }, SAVED);
}
