//! A trainer's side of its calls on the agent, and what it must know by itself in case the agent dies.
//!
//! A call that is given up keeps its connection, since the agent takes the end of a trainer's last one for its death.
//! No later call is sent before the answer to it has come, so calls keep their order, and no loss goes untold.

use std::collections::BTreeMap;
use std::io;
use std::io::ErrorKind::{
    self, BrokenPipe, ConnectionAborted, ConnectionRefused, ConnectionReset, UnexpectedEof,
};
use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Buffer, Control, Handle, JobSpec, Rank};
use embank_wire::{Cause, Claim, Lost};
use hashbrown::{HashMap, HashSet};
use parking_lot::Mutex;

use super::connection::Connection;
use super::loans::Loans;
use super::memory::Memory;
use super::operands;
use super::protocol::{Declaration, Hello, Identity, Reply};
use super::service::check_size;
use super::wait::Wait;
use super::{AgentCommand, discovery, note};
use crate::caches::{Caches, TableKey};
use crate::error::{Error, Result, worse};
use crate::session::{Answer, Counts, Departure, Floats, Operand, Operation, Session};

/// An agent may be on its way out.
const ATTEMPTS: u32 = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const OVERDUE_CHECK_INTERVAL: Duration = Duration::from_millis(10);

struct AgentSession {
    hello: Hello,
    interrupted: fn() -> bool,
    pid: u32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The connections that no call is using.
    idle: Vec<Connection>,
    /// Until the session ends. It is unmapped once the trainer has dropped its rows and gradients too.
    memory: Option<Arc<(Memory, Loans)>>,
    /// The last receipt in that.
    receipt: Option<u64>,
    dims: HashMap<Handle, usize>,
    /// As the agent last told them.
    counts: BTreeMap<Option<Handle>, Counts>,
    rows_moved: Vec<u64>,
    /// The tables in this trainer's steps since it last gave a claim for them.
    stepped: HashSet<Handle>,
    /// How many of this trainer's updates the agent has accepted so far.
    accepted: u64,
    /// At least so many of those are acknowledged, or reported as lost. The others are in doubt.
    settled: u64,
    /// How many of its steps the agent has accepted.
    steps: u64,
    /// A write that is no step has failed, so it may be under way without any receipt's knowing.
    has_failed_write: bool,
    /// The losses that no call has returned: those told to calls which were given up, and that of the agent itself.
    untold: Option<Error>,
    /// What every call fails with, once the agent is lost or the session closed.
    ended: Option<Error>,
    /// See [`crate::Job::confirm`].
    is_confirmed: bool,
    /// The agent has yet to be told of that, because other calls had all connections.
    owes_confirmation: bool,
}

/// Joins the agent of a job's host, and starts it if need be.
pub(crate) fn join(
    caches: &Caches,
    job: &JobSpec,
    rank: Rank,
    tables: &[TableKey],
    agent: &AgentCommand,
) -> Result<Arc<dyn Session>> {
    let options = caches.control.options();
    let hello = Hello {
        identity: Identity {
            cluster: caches.routes().cluster,
            namespace: options.security.namespace().clone(),
            job: job.name.clone(),
            term: job.term().number,
            host: job.host,
        },
        declaration: Declaration { job: job.clone(), cache: caches.config, tables: tables.to_vec() },
        rank,
        address: caches.control.coordinators().join(","),
        credentials: agent.credentials.clone(),
        timeout: options.timeout,
        cache_threads: options.cache_threads,
        secret: embank_link::random(),
    };
    let (interrupted, mut attempts) = (options.interrupted, 0);
    loop {
        let found = discovery::find(&hello.identity).or_else(|error| match error.kind() {
            ConnectionRefused => discovery::start(&hello.identity, &agent.command),
            _ => Err(error),
        });
        let wait = &mut Wait::new(options.timeout, interrupted, &|| false);
        let trouble = match found.and_then(|channel| Connection::open(channel, &hello, wait)) {
            Ok(opened) => {
                let (connection, pid, file) = opened?;
                let memory = Memory::map(file)
                    .map_err(|why| Cause::CannotShare(format!("cannot map the agent's memory: {why}")))?;
                let loans = Loans::new(memory.trainers.clone(), memory.agents.clone());
                let memory = Some(Arc::new((memory, loans)));
                let state = Mutex::new(State { idle: vec![connection], memory, ..State::default() });
                return Ok(Arc::new(AgentSession { hello, interrupted, pid, state }));
            }
            Err(trouble) => trouble,
        };
        attempts += 1;
        if attempts == ATTEMPTS
            || !matches!(trouble.kind(), BrokenPipe | ConnectionRefused | ConnectionReset | UnexpectedEof)
        {
            return Err(Cause::CannotShare(trouble.to_string()).into());
        }
        std::thread::sleep(FIRST_PAUSE * (1 << attempts));
    }
}

impl Session for AgentSession {
    fn call(&self, operation: &Operation, operands: &mut [Operand], timeout: Duration) -> Result<Answer> {
        match operation {
            Operation::Counts(table) => Ok(Answer::Counts(self.last_counts(*table, timeout).into())),
            Operation::AllCounts => Ok(Answer::AllCounts(self.all_counts(timeout))),
            Operation::Close(departure) => self.close(*departure, timeout).map(|()| Answer::Done),
            Operation::Control(Control::Flush(_)) => match self.exchange(operation, operands, timeout) {
                Err(Error::Refused(Cause::AgentLost { .. })) if self.state.lock().has_receipt() => {
                    Ok(Answer::Done)
                }
                answer => answer,
            },
            Operation::Overwrite => {
                let answer = self.exchange(operation, operands, timeout);
                self.state.lock().has_failed_write |= answer.is_err();
                answer
            }
            Operation::Step(..) => {
                self.exchange(operation, operands, timeout).inspect(|_| self.learn_generations(timeout))
            }
            _ => self.exchange(operation, operands, timeout),
        }
    }

    fn buffer(&self, floats: usize) -> Buffer {
        let arena = self.state.lock().memory.as_ref().map(|it| it.1.own.clone());
        arena.unwrap_or_default().take(floats)
    }

    fn confirm(&self) {
        let mut state = self.state.lock();
        (state.is_confirmed, state.owes_confirmation) = (true, true);
        state.send_confirmation();
    }

    fn has_retired(&self) -> bool {
        let state = self.state.lock();
        state.loss_of_agent().is_some() && state.has_receipt()
    }
}

impl AgentSession {
    /// Makes a call, and keeps track of the updates that are in doubt.
    fn exchange(&self, operation: &Operation, operands: &mut [Operand], timeout: Duration) -> Result<Answer> {
        let updates = match operation {
            Operation::Step(..) | Operation::Overwrite => {
                operands.iter().map(|it| it.batch.distinct().len() as u64).sum()
            }
            _ => 0,
        };
        // The answer says nothing of what other threads hand over meanwhile.
        let earlier = {
            let mut state = self.state.lock();
            state.is_confirmed |= operation.takes_part();
            match operation {
                Operation::Step(..) => state.stepped.extend(operands.iter().map(|it| it.table)),
                Operation::Control(Control::Claim(claims)) => {
                    claims.iter().for_each(|(table, _)| _ = state.stepped.remove(table))
                }
                _ => {}
            }
            state.accepted
        };
        let sent = self.send(operation, operands, timeout);
        let answer = sent.unwrap_or_else(|error| Err(self.lose_agent(&error, updates)));
        let mut state = self.state.lock();
        if let Err(error) = &answer
            && let Some(reason) = state.loss_of_agent().cloned()
            && let Some(untold) = state.untold.take_if(|_| operation.reports_losses())
        {
            let has_counted = matches!(error, Error::UpdatesLost(_));
            return Err(worse(if has_counted { error.clone() } else { in_doubt(updates, reason) }, untold));
        }
        match (operation, &answer) {
            (Operation::Control(Control::Open { table, .. }), &Ok(Answer::Opened(handle))) => {
                _ = state.dims.insert(handle, table.spec.dim)
            }
            (_, &Ok(Answer::Accepted { pending })) => {
                if let Some(reason) = state.loss_of_agent().filter(|_| updates > 0) {
                    return Err(in_doubt(updates, reason.clone()));
                }
                state.accepted += updates;
                state.steps += u64::from(matches!(operation, Operation::Step(..)));
                state.settled = state.settled.max((earlier + updates).saturating_sub(pending));
            }
            (Operation::Control(Control::Flush(named)), Ok(_))
                if named.as_ref().is_none_or(|named| state.dims.keys().all(|it| named.contains(it))) =>
            {
                state.settled = state.settled.max(earlier)
            }
            _ => {}
        }
        answer
    }

    /// Lends the operands to the agent, makes the call, and borrows its rows. The outer error means that the
    /// agent is lost.
    fn send(
        &self,
        operation: &Operation,
        operands: &mut [Operand],
        timeout: Duration,
    ) -> io::Result<Result<Answer>> {
        let is_lost = || self.state.lock().loss_of_agent().is_some();
        let wait = &mut Wait::new(timeout, self.interrupted, &is_lost);
        // A close has no later call to leave the news of its updates to.
        let is_close = matches!(operation, Operation::Close(_));
        let memory = self.state.lock().memory.clone();
        let prepared = match self.dims(operands) {
            Ok(dims) => match self.connection(wait)? {
                Err(_) if is_close => return Err(ErrorKind::TimedOut.into()),
                found => found.map(|connection| (dims, connection)),
            },
            Err(error) => Err(error),
        };
        let Ok((dims, mut connection)) = prepared else { return Ok(prepared.map(|_| Answer::Done)) };
        let (_, loans) = memory.as_deref().expect("the session had not ended");
        let request = self
            .check_before_sending(operation, wait)
            .and_then(|()| operands::request(operation, operands, timeout, loans));
        let answer = match request {
            Ok(request) => operands::answer(connection.call(&request, wait)?, operands, &dims, loans)?,
            Err(error) => Err(error),
        };
        if is_close && connection.is_overdue() {
            return Err(ErrorKind::TimedOut.into());
        }
        let mut state = self.state.lock();
        if state.ended.is_none() {
            state.idle.push(connection);
            state.send_confirmation();
        }
        Ok(answer)
    }

    /// Fails a call that was cancelled before it began, or that the agent would have told of an untold loss.
    fn check_before_sending(&self, operation: &Operation, wait: &Wait<'_>) -> Result<()> {
        match operation {
            Operation::Close(_) => Ok(()),
            _ if wait.is_cancelled() => Err(wait.error()),
            _ if operation.reports_losses() => self.state.lock().untold.take().map_or(Ok(()), Err),
            _ => Ok(()),
        }
    }

    /// The width of each batch's rows.
    fn dims(&self, operands: &[Operand]) -> Result<Vec<usize>> {
        let state = self.state.lock();
        state.ended.clone().map_or(Ok(()), Err)?;
        let dims = operands.iter().map(|Operand { table, batch, floats }| {
            let (rows, dim) = (batch.distinct().len(), *state.dims.get(table).ok_or(Error::Closed)?);
            match floats {
                Floats::Gradients { values, .. } if values.1.len() != rows * dim => Err(Error::Invalid(
                    format!("the batch needs {} floats of gradients; got {}", rows * dim, values.1.len()),
                )),
                _ => Ok(dim),
            }
        });
        let dims = dims.collect::<Result<Vec<_>>>()?;
        check_size(operands.iter().map(|it| it.batch.distinct().len()).zip(dims.iter().copied()))?;
        Ok(dims)
    }

    /// A trainer whose threads make calls at the same time has a connection for each.
    fn connection(&self, wait: &mut Wait<'_>) -> io::Result<Result<Connection>> {
        loop {
            let mut state = self.state.lock();
            if state.catch_up()? {
                match (state.ended.clone(), state.idle.pop()) {
                    (Some(ended), _) => return Ok(Err(ended)),
                    (None, Some(connection)) => return Ok(Ok(connection)),
                    (None, None) => break,
                }
            }
            drop(state);
            std::thread::sleep(OVERDUE_CHECK_INTERVAL);
            if !wait.goes_on()? {
                return Ok(Err(wait.error()));
            }
        }
        match Connection::open(discovery::find(&self.hello.identity)?, &self.hello, wait)? {
            // Another agent has taken the name since.
            Ok((_, pid, _)) if pid != self.pid => Err(UnexpectedEof.into()),
            // The agent has taken the trainer for dead.
            Err(Error::Closed) => Err(ConnectionAborted.into()),
            opened => Ok(opened.map(|(connection, ..)| connection)),
        }
    }

    /// The counts can be asked for at any time, so a lost agent is left for another call to report.
    fn last_counts(&self, table: Option<Handle>, timeout: Duration) -> Counts {
        let told = self.send(&Operation::Counts(table), &mut [], timeout);
        let mut state = self.state.lock();
        if let Ok(Ok(Answer::Counts(mut counts))) = told {
            if table.is_some() {
                state.rows_moved = std::mem::take(&mut counts.table.rows_moved);
            }
            state.counts.insert(table, *counts);
        }
        let mut counts = state.last_counts(table);
        counts.table.rows_moved.clone_from(&state.rows_moved);
        counts
    }

    fn all_counts(&self, timeout: Duration) -> Vec<Counts> {
        let told = self.send(&Operation::AllCounts, &mut [], timeout);
        let mut state = self.state.lock();
        if let Ok(Ok(Answer::AllCounts(all))) = told {
            state.counts.extend((0..).map(|table| Some(Handle(table))).zip(all));
        }
        let tables = state.dims.keys().max().map_or(0, |last| last.0 + 1);
        (0..tables).map(|table| state.last_counts(Some(Handle(table)))).collect()
    }

    fn is_answering(&self) -> bool {
        !self.state.lock().idle.iter().any(Connection::is_overdue)
    }

    /// The generations that a trainer has taken must outlive the agent, or it would be shut out without a load. It asks
    /// ever more rarely, since a table may never be trained.
    fn learn_generations(&self, timeout: Duration) {
        let state = self.state.lock();
        if state.steps.is_power_of_two() {
            let is_known =
                |table| state.counts.get(&table).is_some_and(|it| matches!(it.claim, Claim::Settled(_)));
            let are_known = state.dims.keys().copied().map(Some).all(is_known);
            drop(state);
            if !are_known && self.is_answering() {
                self.all_counts(timeout);
            }
        }
    }

    fn close(&self, departure: Departure, timeout: Duration) -> Result<()> {
        let mut state = self.state.lock();
        if !state.is_confirmed {
            state.end(Error::Closed);
            return Ok(());
        }
        drop(state);
        let closed = match self.exchange(&Operation::Close(departure), &mut [], timeout) {
            // A loss has been reported already, or there was none.
            Err(Error::Closed | Error::Refused(Cause::AgentLost { .. })) | Ok(_) => None,
            Err(Error::UpdatesLost(lost @ Lost { refused: 0, unknown: 0, .. }))
                if !lost.is_counted_elsewhere() =>
            {
                None
            }
            Err(error) => Some(error),
        };
        let first = self.state.lock().dims.keys().min().copied();
        for table in [first, None].into_iter().take_while(|_| self.is_answering()) {
            self.last_counts(table, timeout);
        }
        if self.is_answering() {
            self.all_counts(timeout);
        }
        let mut state = self.state.lock();
        state.end(Error::Closed);
        closed.into_iter().chain(state.untold.take()).reduce(worse).map_or(Ok(()), Err)
    }

    /// Ends the session, and keeps the loss of the updates in doubt. The error counts only the call's own `updates`.
    fn lose_agent(&self, error: &io::Error, updates: u64) -> Error {
        let detail = match note::read(&discovery::name_of(&self.hello.identity), self.pid) {
            _ if error.kind() == ErrorKind::TimedOut => "has stopped answering".to_owned(),
            _ if error.kind() == ConnectionAborted => "has lost its connection to this trainer".to_owned(),
            Some(note) => format!("has failed: {note}"),
            None if self.state.lock().has_receipt() => {
                "has ended, perhaps with the container of a trainer that closed the job, after it had delivered this \
                 trainer's steps: close the job here too"
                    .to_owned()
            }
            None => "has died, perhaps for want of memory".to_owned(),
        };
        let reason = Error::from(Cause::AgentLost { pid: self.pid, detail });
        let mut state = self.state.lock();
        if let Some(ended) = &state.ended {
            return if updates == 0 { ended.clone() } else { in_doubt(updates, reason) };
        }
        state.end(reason.clone());
        if state.has_receipt() && state.untold.is_none() {
            for Counts { table, .. } in state.counts.values_mut() {
                table.updates_acknowledged += table.updates_pending();
            }
        } else {
            for Counts { table, .. } in state.counts.values_mut() {
                table.updates_unknown += table.updates_pending();
            }
            let lost = in_doubt(state.accepted - state.settled, reason.clone());
            state.untold = Some(state.untold.take().into_iter().fold(lost, worse));
        }
        if updates == 0 { reason } else { in_doubt(updates, reason) }
    }
}

impl State {
    fn send_confirmation(&mut self) {
        if let Some(connection) = self.idle.last()
            && std::mem::take(&mut self.owes_confirmation)
        {
            connection.confirm();
        }
    }

    fn last_counts(&self, table: Option<Handle>) -> Counts {
        let mut counts = self.counts.get(&table).cloned().unwrap_or_default();
        if self.loss_of_agent().is_some()
            && table.is_some_and(|it| self.stepped.contains(&it))
            && !matches!(counts.claim, Claim::Settled(_))
        {
            // It may have taken one unbeknown. One that is too low gets it refused, and never past a load.
            counts.claim = Claim::Settled(counts.heard);
        }
        counts
    }

    /// Has every call fail for this `reason`, unless there is one already.
    fn end(&mut self, reason: Error) {
        (self.receipt, self.memory) = (self.latest_receipt(), None);
        self.ended.get_or_insert(reason);
        self.idle.clear();
    }

    fn latest_receipt(&self) -> Option<u64> {
        self.memory.as_ref().map_or(self.receipt, |it| it.0.read_receipt())
    }

    /// Whether the agent has left word that all of this trainer's updates are acknowledged.
    fn has_receipt(&self) -> bool {
        !self.has_failed_write && self.latest_receipt() == Some(self.steps)
    }

    fn loss_of_agent(&self) -> Option<&Error> {
        self.ended.as_ref().filter(|ended| matches!(ended, Error::Refused(Cause::AgentLost { .. })))
    }

    /// Takes the answers that have come for calls that were given up, and returns whether all have.
    fn catch_up(&mut self) -> io::Result<bool> {
        for connection in &mut self.idle {
            let Some(Reply { answer, transfer, .. }) = connection.late_answer()? else { continue };
            self.memory.iter().for_each(|it| drop(it.1.receive(&transfer)));
            if let Err(Error::UpdatesLost(lost)) = answer
                && !lost.is_counted_elsewhere()
            {
                self.untold = self.untold.take().into_iter().chain([lost.into()]).reduce(worse);
            }
        }
        Ok(!self.idle.iter().any(Connection::is_overdue))
    }
}

fn in_doubt(updates: u64, reason: Error) -> Error {
    Lost { refused: 0, unknown: updates, reason: reason.into() }.into()
}
