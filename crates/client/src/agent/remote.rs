//! A trainer's side of its calls on the agent, and what it must know by itself in case the agent dies.

use std::collections::BTreeMap;
use std::io;
use std::io::ErrorKind::{self, BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Handle, JobSpec, Rank};
use embank_wire::{Cause, Lost};
use parking_lot::Mutex;

use super::connection::{Connection, Deadline};
use super::process::note_path;
use super::protocol::{Arrays, Declaration, Hello, Identity, MAX_MEMORY_BYTES, Part, Request};
use super::{AgentCommand, discovery};
use crate::caches::{Caches, TableKey};
use crate::error::{Error, Result};
use crate::session::{Answer, Counts, Floats, Operand, Operation, Session};

/// An agent may be on its way out.
const ATTEMPTS: u32 = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(5);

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
    dims: BTreeMap<Handle, usize>,
    /// As the agent last told them.
    counts: BTreeMap<Option<Handle>, Counts>,
    /// At most so many of this trainer's updates are unacknowledged.
    in_doubt: u64,
    /// What every call fails with, once the agent is lost or the session closed.
    ended: Option<Error>,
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
        identity: Identity { cluster: caches.routes().cluster, job: job.name.clone(), host: job.host },
        declaration: Declaration { job: job.clone(), cache: caches.config, tables: tables.to_vec() },
        rank,
        address: caches.control.coordinators().join(","),
        credentials: agent.credentials.clone(),
        timeout: options.timeout,
        cache_threads: options.cache_threads,
        secret: rand::random(),
    };
    let (interrupted, mut attempts) = (options.interrupted, 0);
    loop {
        let found = discovery::find(&hello.identity).or_else(|error| match error.kind() {
            ConnectionRefused => discovery::start(&hello.identity, &agent.command),
            _ => Err(error),
        });
        let deadline = Deadline { timeout: options.timeout, interrupted };
        let trouble = match found.and_then(|channel| Connection::open(channel, &hello, deadline)) {
            Ok(opened) => {
                let (connection, pid) = opened?;
                let state = Mutex::new(State { idle: vec![connection], ..State::default() });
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
    fn call(&self, operation: &Operation, operands: &mut [Operand<'_>], timeout: Duration) -> Result<Answer> {
        match operation {
            Operation::Counts(table) => Ok(Answer::Counts(self.last_counts(*table, timeout).into())),
            Operation::Close => self.close(timeout).map(|()| Answer::Done),
            _ => self.exchange(operation, operands, Deadline { timeout, interrupted: self.interrupted }),
        }
    }
}

impl AgentSession {
    /// Makes a call, and keeps track of the updates that are in doubt.
    fn exchange(
        &self,
        operation: &Operation,
        operands: &mut [Operand<'_>],
        deadline: Deadline,
    ) -> Result<Answer> {
        let updates = match operation {
            Operation::Step | Operation::Overwrite => {
                operands.iter().map(|it| it.batch.distinct().len() as u64).sum()
            }
            _ => 0,
        };
        let answer = match self.send(operation, operands, deadline) {
            Ok(answer) => answer?,
            Err(error) => return Err(self.lose_agent(&error, updates)),
        };
        let mut state = self.state.lock();
        match (operation, &answer) {
            (Operation::Open { table, .. }, &Answer::Opened(handle)) => {
                _ = state.dims.insert(handle, table.spec.dim)
            }
            (_, &Answer::Accepted { pending }) => state.in_doubt = pending.min(state.in_doubt + updates),
            (Operation::Flush(None), _) => state.in_doubt = 0,
            (Operation::Flush(Some(named)), _) if state.dims.keys().all(|it| named.contains(it)) => {
                state.in_doubt = 0
            }
            _ => {}
        }
        Ok(answer)
    }

    /// Puts the operands in shared memory, makes the call, and copies its rows out. The outer error means that the
    /// agent is lost.
    fn send(
        &self,
        operation: &Operation,
        operands: &mut [Operand<'_>],
        deadline: Deadline,
    ) -> io::Result<Result<Answer>> {
        let prepared = match self.shapes(operands) {
            Ok(shapes) => self.connection(deadline)?.map(|connection| (shapes, connection)),
            Err(error) => Err(error),
        };
        let Ok((shapes, mut connection)) = prepared else { return Ok(prepared.map(|_| Answer::Done)) };
        let mut answer = connection.reserve(memory_bytes(&shapes), deadline)?.map(|()| Answer::Done);
        if answer.is_ok() {
            let parts = operands
                .iter()
                .zip(connection.arrays(&shapes))
                .map(|(operand, arrays)| write(operand, arrays));
            let request = Request::Call {
                operation: operation.clone(),
                parts: parts.collect(),
                timeout: deadline.timeout,
            };
            answer = connection.call(&request, deadline)?;
        }
        if answer.is_ok() {
            operands
                .iter_mut()
                .zip(connection.arrays(&shapes))
                .for_each(|(operand, arrays)| read(operand, &arrays));
        }
        let mut state = self.state.lock();
        if state.ended.is_none() {
            state.idle.push(connection);
        }
        Ok(answer)
    }

    /// The rows of each batch, and their width.
    fn shapes(&self, operands: &[Operand<'_>]) -> Result<Vec<(usize, usize)>> {
        let state = self.state.lock();
        state.ended.clone().map_or(Ok(()), Err)?;
        let shapes = operands.iter().map(|Operand { table, batch, floats }| {
            let (rows, dim) = (batch.distinct().len(), *state.dims.get(table).ok_or(Error::Closed)?);
            match floats {
                Floats::Gradients { values, .. } if values.len() != rows * dim => Err(Error::Invalid(
                    format!("the batch needs {} floats of gradients; got {}", rows * dim, values.len()),
                )),
                _ => Ok((rows, dim)),
            }
        });
        let shapes = shapes.collect::<Result<Vec<_>>>()?;
        if memory_bytes(&shapes) > MAX_MEMORY_BYTES {
            return Err(Error::Invalid("one call on a shared cache takes at most 2 GiB of rows".into()));
        }
        Ok(shapes)
    }

    /// A trainer whose threads make calls at the same time has a connection for each.
    fn connection(&self, deadline: Deadline) -> io::Result<Result<Connection>> {
        if let Some(connection) = self.state.lock().idle.pop() {
            return Ok(Ok(connection));
        }
        match Connection::open(discovery::find(&self.hello.identity)?, &self.hello, deadline)? {
            // Another agent has taken the name since.
            Ok((_, pid)) if pid != self.pid => Err(UnexpectedEof.into()),
            opened => Ok(opened.map(|(connection, _)| connection)),
        }
    }

    /// The counts can be asked for at any time, so a lost agent is left for another call to report.
    fn last_counts(&self, table: Option<Handle>, timeout: Duration) -> Counts {
        let told = self.send(&Operation::Counts(table), &mut [], Deadline { timeout, interrupted: || false });
        let mut state = self.state.lock();
        if let Ok(Ok(Answer::Counts(counts))) = told {
            state.counts.insert(table, *counts);
        }
        state.counts.get(&table).cloned().unwrap_or_default()
    }

    fn close(&self, timeout: Duration) -> Result<()> {
        let closed =
            self.exchange(&Operation::Close, &mut [], Deadline { timeout, interrupted: self.interrupted });
        let tables = Vec::from_iter(self.state.lock().dims.keys().copied().map(Some).chain([None]));
        tables.into_iter().for_each(|table| drop(self.last_counts(table, timeout)));
        let mut state = self.state.lock();
        (state.ended, state.idle) = (Some(Error::Closed), Vec::new());
        match closed {
            // A loss has been reported already, or there was none.
            Err(Error::Closed | Error::Refused(Cause::AgentLost { .. })) | Ok(_) => Ok(()),
            Err(Error::UpdatesLost(Lost { refused: 0, unknown: 0, .. })) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Ends the session. The first call to find the agent gone reports the updates in doubt, with its own `updates`.
    fn lose_agent(&self, error: &io::Error, updates: u64) -> Error {
        let mut state = self.state.lock();
        if let Some(ended) = &state.ended {
            return ended.clone();
        }
        let detail = match std::fs::read_to_string(note_path(self.pid)) {
            _ if error.kind() == ErrorKind::TimedOut => "has stopped answering".to_owned(),
            Ok(note) => format!("has failed: {}", note.trim()),
            Err(_) => "has died, perhaps for want of memory".to_owned(),
        };
        let reason = Error::from(Cause::AgentLost { pid: self.pid, detail });
        (state.ended, state.idle) = (Some(reason.clone()), Vec::new());
        for Counts { table, .. } in state.counts.values_mut() {
            table.updates_unknown += table.updates_pending();
        }
        Lost { refused: 0, unknown: state.in_doubt + updates, reason: reason.into() }.into()
    }
}

fn memory_bytes(shapes: &[(usize, usize)]) -> usize {
    shapes.iter().map(|&(rows, dim)| Arrays::bytes(rows, dim)).sum()
}

fn write(Operand { table, batch, floats }: &Operand<'_>, arrays: Arrays<'_>) -> Part {
    arrays.ids.copy_from_slice(batch.distinct());
    arrays.counts.copy_from_slice(batch.counts());
    let mut part = Part { table: *table, rows: batch.distinct().len() as u32, lr: None };
    if let Floats::Gradients { values, lr } = floats {
        arrays.floats.copy_from_slice(values);
        part.lr = Some(*lr);
    }
    part
}

fn read(operand: &mut Operand<'_>, arrays: &Arrays<'_>) {
    if let Floats::Rows { values, versions } = &mut operand.floats {
        values.copy_from_slice(arrays.floats);
        versions.iter_mut().for_each(|versions| versions.copy_from_slice(arrays.versions));
    }
}
