//! One trainer's blocking calls on a cache in this process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use embank_cache::{Arena, Buffer, Call, Control, FetchedRows, Handle, Rank, Stamp};
use embank_wire::Lost;
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

use super::step_clocks::StepClocks;
use super::{ONLY_RANK, RunningHost};
use crate::error::{Error, Result, worse};
use crate::session::{
    AgentStats, Answer, Calls, Counts, Departure, Floats, Given, Operand, Operation, Rows, Session,
};

/// A trainer of a [`RunningHost`]. If it is dropped without being closed, its job ends, but a shared cache still
/// delivers its updates.
pub(crate) struct Trainer {
    host: Arc<RunningHost>,
    rank: Rank,
    arena: Arc<Arena>,
    /// See [`embank_cache::PendingCall::with_consent`].
    consent: fn() -> bool,
    /// See [`crate::Job::confirm`].
    is_confirmed: Arc<AtomicBool>,
    is_closed: AtomicBool,
}

impl Trainer {
    /// One of the trainers of a shared cache.
    pub fn new(
        host: Arc<RunningHost>,
        rank: Rank,
        arena: Arc<Arena>,
        consent: fn() -> bool,
        is_confirmed: Arc<AtomicBool>,
    ) -> Self {
        host.shared.state.lock().group.set_arena(rank, arena.clone());
        Self { host, rank, arena, consent, is_confirmed, is_closed: AtomicBool::new(false) }
    }

    /// The trainer of a cache that is not shared. Closing it stops the cache.
    pub fn alone(host: RunningHost) -> Self {
        Self::new(Arc::new(host), ONLY_RANK, Arc::new(private_arena()), || true, Arc::new(true.into()))
    }

    fn trainers(&self) -> u32 {
        self.host.shared.config.job.as_ref().map_or(1, |job| job.trainers)
    }

    fn counts(&self, table: Option<Handle>) -> Counts {
        let mut counts = self.common_counts();
        if let Some(table) = table {
            let group = &self.host.shared.state.lock().group;
            (counts.heard, counts.claim) = (group.heard_generation(table), group.claim(self.rank, table));
            counts.is_counted_on = group.counts_on(self.rank, table);
            counts.table = group.stats(table).unwrap_or_default();
            counts.table.rows_moved = group.rows_moved().to_vec();
        } else {
            let state = self.host.shared.state.lock();
            counts.routes.clone_from(&state.routes);
            counts.missing_hosts = state.group.missing_hosts();
        }
        counts
    }

    fn all_counts(&self) -> Vec<Counts> {
        let (common, state) = (self.common_counts(), self.host.shared.state.lock());
        let all = (0..).map(Handle).zip(state.group.all_stats()).map(|(table, stats)| Counts {
            table: stats,
            heard: state.group.heard_generation(table),
            claim: state.group.claim(self.rank, table),
            is_counted_on: state.group.counts_on(self.rank, table),
            ..common.clone()
        });
        all.collect()
    }

    /// Those that are of no table.
    fn common_counts(&self) -> Counts {
        let trainers = self.trainers();
        let agent = (trainers > 1).then(|| {
            let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
            AgentStats { pid: std::process::id(), trainers, cpu_us: cpu.as_micros() as u64 }
        });
        Counts { traffic: *self.host.shared.traffic.lock(), agent, ..Counts::default() }
    }

    /// Makes a call, and counts its time if it belongs to a step.
    fn timed<T>(&self, operation: &Operation, call: impl FnOnce() -> Result<T>) -> Result<T> {
        if !StepClocks::times(operation) {
            return call();
        }
        let shared = &self.host.shared;
        shared.step_clocks.lock().begin_call(self.rank, shared.now());
        let outcome = call();
        shared.step_clocks.lock().end_call(self.rank, shared.now(), operation, outcome.is_ok());
        outcome
    }

    fn close(&self, departure: Departure, timeout: Duration) -> Result<()> {
        let (shared, is_alone) = (&self.host.shared, self.trainers() == 1);
        if departure == Departure::AtOnce {
            shared.change(|state| state.group.depart_at_once(shared.now(), self.rank));
        }
        let failure = shared.call(self.rank, Call::Control(Control::Leave), timeout).err();
        if is_alone {
            self.host.stop(failure.clone().unwrap_or(Error::Closed));
        }
        let group = &mut shared.state.lock().group;
        // A shared cache goes on trying, but this trainer will not hear how that ends.
        let unknown = group.all_stats().map(|stats| stats.updates_pending()).sum();
        let in_doubt =
            failure.clone().filter(|failure| unknown > 0 && !matches!(failure, Error::UpdatesLost(_)));
        let in_doubt = in_doubt.map(|reason| Lost { refused: 0, unknown, reason: reason.into() });
        let lost = group.take_lost(self.rank).into_iter().chain(in_doubt).map(Error::from);
        failure.into_iter().chain(lost).reduce(worse).map_or(Ok(()), Err)
    }
}

/// Where a mapping counts even while it is untouched, a whole arena would take what the model needs.
fn private_arena() -> Arena {
    let is_strict = std::fs::read("/proc/sys/vm/overcommit_memory").is_ok_and(|mode| mode.starts_with(b"2"));
    let is_limited = [Resource::As, Resource::Data].into_iter().any(|it| getrlimit(it).current.is_some());
    if is_strict || is_limited { Arena::default() } else { Arena::private() }
}

impl Calls for Trainer {
    fn make(
        &self,
        operation: &Operation,
        mut given: Given,
        timeout: Duration,
    ) -> Result<(Answer, Vec<FetchedRows>)> {
        let (shared, wants_versions) = (&self.host.shared, given.wants_versions);
        // Trainers have dates by the machine's clock, since a gradient may go to another cache than its lookup did.
        let shift = |stamp: &mut Option<Stamp>, ns| *stamp = stamp.map(|it| Stamp(it.0.saturating_add(ns)));
        for it in &mut given.gradients {
            shift(&mut it.looked_up, -shared.origin_ns);
            for Stamp(ns) in it.carried.iter_mut().flat_map(|it| [&mut it.first, &mut it.latest]) {
                *ns = ns.saturating_sub(shared.origin_ns);
            }
        }
        let answer = match operation {
            Operation::Counts(table) => Answer::Counts(self.counts(*table).into()),
            Operation::AllCounts => Answer::AllCounts(self.all_counts()),
            Operation::Close(_) if self.is_closed.swap(true, Relaxed) => {
                // The first close may still be flushing, as when a signal handler makes this one.
                match shared.call(self.rank, Call::Control(Control::Leave), timeout) {
                    Ok(_) | Err(Error::Closed) => Answer::Done,
                    Err(error) => return Err(error),
                }
            }
            Operation::Close(departure) => self.close(*departure, timeout).map(|()| Answer::Done)?,
            _ if self.is_closed.load(Relaxed) => return Err(Error::Closed),
            _ => match operation.to_call(given)? {
                None => Answer::StepsToDrain(shared.state.lock().group.steps_to_drain()),
                Some(call) => {
                    let outcome = self.timed(operation, || {
                        shared.call_with(self.rank, call, timeout, |it| {
                            it.with_consent(self.consent)
                                .with_objection(operation.objection())
                                .with_versions(wants_versions)
                                .in_window(operation.window())
                                .at(operation.positions())
                        })
                    })?;
                    if let Operation::Control(Control::Settle) = operation {
                        // A trainer that loses its agent after a drain must know that nothing is in doubt.
                        let pending =
                            shared.state.lock().group.all_stats().map(|it| it.updates_pending()).sum();
                        return Ok((Answer::Accepted { pending }, Vec::new()));
                    }
                    let (answer, mut rows) = Answer::with_rows(outcome);
                    for it in &mut rows {
                        shift(&mut it.looked_up, shared.origin_ns);
                        it.as_of = Stamp(it.as_of.0.saturating_add(shared.origin_ns));
                    }
                    return Ok((answer, rows));
                }
            },
        };
        Ok((answer, Vec::new()))
    }
}

impl Session for Trainer {
    fn call(&self, operation: &Operation, operands: &mut [Operand], timeout: Duration) -> Result<Answer> {
        let (answer, fetched) = self.make(operation, Given::of(operands)?, timeout)?;
        for (rows, operand) in fetched.iter().zip(operands) {
            let wants_versions = matches!(operand.floats, Floats::Wanted { versions: true });
            let versions = if wants_versions { rows.versions().collect() } else { Vec::new() };
            operand.floats = Floats::Found(Rows {
                values: rows.in_place(),
                versions,
                looked_up: rows.looked_up,
                as_of: rows.as_of,
            });
        }
        Ok(answer)
    }

    fn buffer(&self, floats: usize) -> Buffer {
        self.arena.take(floats)
    }
}

impl Drop for Trainer {
    fn drop(&mut self) {
        let shared = &self.host.shared;
        if self.is_confirmed.load(Relaxed) {
            shared.change(|state| state.group.handle_departure(shared.now(), self.rank));
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::{Rlimit, setrlimit};

    use super::*;

    #[test]
    fn a_lone_trainer_reserves_none_of_a_limited_address_space() {
        // No other test of this process comes near it.
        let before = getrlimit(Resource::As);
        setrlimit(Resource::As, Rlimit { current: before.current.or(Some(1 << 46)), ..before }).unwrap();
        assert_eq!(Arc::new(private_arena()).take(1).place(), None);
    }
}
