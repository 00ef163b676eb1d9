//! A trainer's side of its calls on the agent, and what it must know by itself in case the agent dies.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use embank_cache::Stats;
use embank_client::{Counts, NetworkStats, Options, Session, Source, Wanted};
use embank_host::{Gradients, Handle, Signal};
use embank_rows::{Batch, TableId, TableSpec};
use embank_wire::{Cause, Error, Lost, Result, Staleness, TableInfo};
use parking_lot::Mutex;

use crate::connection::{Connection, Patience};
use crate::process::note_path;
use crate::protocol::{Arrays, Hello, Identity, MAX_MEMORY_BYTES, Outcome, Part, Request};
use crate::{Sharing, discovery};

/// An agent may be on its way out.
const ATTEMPTS: u32 = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(5);

pub(crate) struct AgentSession {
    hello: Hello,
    patience: Patience,
    pid: u32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The connections that no call is using.
    idle: Vec<Connection>,
    tables: BTreeMap<Handle, TableRecord>,
    traffic: NetworkStats,
    /// What every call fails with, once the agent is lost or the session closed.
    ended: Option<Error>,
    /// A loss that was found by a call which cannot fail.
    unreported: Option<Lost>,
}

#[derive(Default)]
struct TableRecord {
    dim: usize,
    /// The updates that the agent may have accepted, and how many of them are no longer in doubt.
    sent: u64,
    settled: u64,
    /// As the agent last told them.
    stats: Stats,
}

/// One table's batch in a call, with its gradients and their rate if it is an update.
struct Given<'a>(Handle, &'a Batch, Option<(&'a [f32], Option<f32>)>);

impl AgentSession {
    /// Joins the agent of this `identity`, and starts it if need be. The inner error says why there can be none.
    pub fn join(
        identity: Identity,
        address: &str,
        options: &Options,
        sharing: &Sharing,
    ) -> Result<Result<Self, String>> {
        let &Options { timeout, interrupted, cache_threads, .. } = options;
        let (address, credentials, secret) =
            (address.to_owned(), sharing.credentials.clone(), rand::random());
        let hello = Hello { identity, address, credentials, timeout, cache_threads, secret, is_first: true };
        let patience = Patience { timeout, interrupted };
        let mut trouble = io::Error::other("it was not tried");
        for attempt in 0..ATTEMPTS {
            let found = discovery::find(&hello.identity).or_else(|error| match error.kind() {
                ErrorKind::ConnectionRefused => discovery::start(&hello.identity, &sharing.command),
                _ => Err(error),
            });
            trouble = match found.and_then(|channel| Connection::open(channel, &hello, patience)) {
                Ok(Ok((connection, pid))) => {
                    let state = Mutex::new(State { idle: vec![connection], ..State::default() });
                    return Ok(Ok(Self { hello: Hello { is_first: false, ..hello }, patience, pid, state }));
                }
                Ok(Err(Error::Interrupted)) => return Err(Error::Interrupted),
                Ok(Err(refusal)) => return Ok(Err(refusal.to_string())),
                Err(error) => error,
            };
            use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
            if !matches!(trouble.kind(), BrokenPipe | ConnectionRefused | ConnectionReset | UnexpectedEof) {
                break;
            }
            std::thread::sleep(FIRST_PAUSE * (1 << attempt));
        }
        Ok(Err(trouble.to_string()))
    }

    fn call(&self, request: Request) -> Result<Outcome> {
        self.exchange(self.patience, &[], |_| request, |_| ())
    }

    /// A call that has no way to tell of Ctrl-C, and does not wait for servers.
    fn ask(&self, request: Request) -> Result<Outcome> {
        self.exchange(Patience { interrupted: || false, ..self.patience }, &[], |_| request, |_| ())
    }

    /// Puts the `given` batches in shared memory and makes the call. If it succeeds, `take` gets each one's arrays.
    fn exchange(
        &self,
        patience: Patience,
        given: &[Given<'_>],
        request: impl FnOnce(Vec<Part>) -> Request,
        mut take: impl FnMut(Arrays<'_>),
    ) -> Result<Outcome> {
        let shapes = self.shapes(given)?;
        let bytes = shapes.iter().map(|&(rows, dim)| Arrays::bytes(rows, dim)).sum();
        if bytes > MAX_MEMORY_BYTES {
            return Err(Error::Invalid("one call on a shared cache takes at most 2 GiB of rows".into()));
        }
        let mut connection = self.connection()?;
        let result =
            connection.reserve(bytes, patience).map_err(|error| self.lose_agent(&error))?.and_then(|()| {
                let parts =
                    given.iter().zip(connection.arrays(&shapes)).map(|(given, arrays)| given.write(arrays));
                let request = request(parts.collect());
                self.count_sent(given, u64::wrapping_add);
                let response =
                    connection.call(&request, patience).map_err(|error| self.lose_agent(&error))?;
                if response.result.is_err() {
                    self.count_sent(given, u64::wrapping_sub);
                }
                let tables = &mut self.state.lock().tables;
                for (handle, settled) in response.settled {
                    tables.entry(handle).and_modify(|table| table.settled = table.settled.max(settled));
                }
                response.result
            });
        if result.is_ok() {
            connection.arrays(&shapes).for_each(&mut take);
        }
        let mut state = self.state.lock();
        if state.ended.is_none() {
            state.idle.push(connection);
        }
        result
    }

    /// The rows of each batch, and their width.
    fn shapes(&self, given: &[Given<'_>]) -> Result<Vec<(usize, usize)>> {
        let mut state = self.state.lock();
        state.unreported.take().map_or(Ok(()), Err)?;
        state.ended.clone().map_or(Ok(()), Err)?;
        let shapes = given.iter().map(|Given(handle, batch, gradients)| {
            let (rows, dim) = (batch.distinct().len(), state.tables.get(handle).ok_or(Error::Closed)?.dim);
            match gradients.map(|(gradients, _)| gradients.len()).filter(|&floats| floats != rows * dim) {
                Some(got) => Err(Error::Invalid(format!(
                    "the batch needs {} floats of gradients; got {got}",
                    rows * dim
                ))),
                None => Ok((rows, dim)),
            }
        });
        shapes.collect()
    }

    fn connection(&self) -> Result<Connection> {
        if let Some(connection) = self.state.lock().idle.pop() {
            return Ok(connection);
        }
        let found = discovery::find(&self.hello.identity);
        match found.and_then(|channel| Connection::open(channel, &self.hello, self.patience)) {
            Ok(Ok((connection, _))) => Ok(connection),
            // Another agent has taken the name since, and does not know this trainer.
            Ok(Err(Error::Closed)) => Err(self.lose_agent(&ErrorKind::UnexpectedEof.into())),
            Ok(Err(error)) => Err(error),
            Err(error) => Err(self.lose_agent(&error)),
        }
    }

    fn count_sent(&self, given: &[Given<'_>], count: fn(u64, u64) -> u64) {
        let tables = &mut self.state.lock().tables;
        for Given(handle, batch, _) in given.iter().filter(|given| given.2.is_some()) {
            tables.entry(*handle).and_modify(|it| it.sent = count(it.sent, batch.distinct().len() as u64));
        }
    }

    /// Ends the session. The first call to find the agent gone reports the updates that are in doubt.
    fn lose_agent(&self, error: &io::Error) -> Error {
        let mut state = self.state.lock();
        if let Some(ended) = &state.ended {
            return ended.clone();
        }
        let mut unknown = 0;
        for TableRecord { sent, settled, stats, .. } in state.tables.values_mut() {
            let in_doubt = sent.saturating_sub(*settled);
            stats.updates_acknowledged =
                settled.saturating_sub(stats.updates_refused + stats.updates_unknown);
            stats.updates_unknown += in_doubt;
            stats.updates_accepted =
                stats.updates_acknowledged + stats.updates_refused + stats.updates_unknown;
            unknown += in_doubt;
        }
        let detail = match std::fs::read_to_string(note_path(self.pid)) {
            _ if error.kind() == ErrorKind::TimedOut => "has stopped answering".to_owned(),
            Ok(note) => format!("has failed: {}", note.trim()),
            Err(_) => "has died, perhaps for want of memory".to_owned(),
        };
        let reason = Error::from(Cause::AgentLost { pid: self.pid, detail });
        (state.ended, state.idle) = (Some(reason.clone()), Vec::new());
        Lost { refused: 0, unknown, reason: reason.into() }.into()
    }

    /// Keeps the report of a loss for the next call that can return it.
    fn keep(&self, error: &Error) {
        if let Error::UpdatesLost(lost) = error {
            self.state.lock().unreported = Some(lost.clone());
        }
    }
}

impl Given<'_> {
    fn write(&self, arrays: Arrays<'_>) -> Part {
        let &Self(table, batch, gradients) = self;
        arrays.ids.copy_from_slice(batch.distinct());
        arrays.counts.copy_from_slice(batch.counts());
        gradients.into_iter().for_each(|(gradients, _)| arrays.floats.copy_from_slice(gradients));
        Part { table, rows: batch.distinct().len() as u32, lr: gradients.and_then(|(_, lr)| lr) }
    }
}

impl Session for AgentSession {
    fn open(&self, name: &str, spec: TableSpec, staleness: Option<Staleness>) -> Result<(Handle, TableInfo)> {
        let request = Request::Open { name: name.into(), spec, staleness: staleness.into() };
        TableInfo::check_name(name)?;
        let Outcome::Opened(handle, table) = self.call(request)? else {
            return Err(Cause::Internal("the agent's answer makes no sense".into()).into());
        };
        self.state.lock().tables.entry(handle).or_default().dim = table.spec.dim;
        Ok((handle, *table))
    }

    fn signal(&self, signal: Signal) -> Result<u64> {
        // It may come from a thread that only watches, so a loss is kept for the trainer's next call.
        match self.ask(Request::Signal(signal)).inspect_err(|error| self.keep(error))? {
            Outcome::InexactSteps(count) => Ok(count),
            _ => Ok(0),
        }
    }

    fn prefetch(&self, wanted: &[(Handle, Arc<Batch>)]) -> Result<()> {
        let given = Vec::from_iter(wanted.iter().map(|(table, batch)| Given(*table, batch, None)));
        self.exchange(self.patience, &given, Request::Prefetch, |_| ()).map(drop)
    }

    fn fetch(&self, source: Source, wanted: &mut [Wanted<'_>]) -> Result<()> {
        let split = wanted
            .iter_mut()
            .map(|it| (Given(it.table, &it.batch, None), (&mut it.values, &mut it.versions)));
        let (given, outputs): (Vec<_>, Vec<_>) = split.unzip();
        let mut outputs = outputs.into_iter();
        let take = |arrays: Arrays<'_>| {
            let (values, versions) = outputs.next().expect("one for each batch");
            values.copy_from_slice(arrays.floats);
            versions.iter_mut().for_each(|versions| versions.copy_from_slice(arrays.versions));
        };
        self.exchange(self.patience, &given, |parts| Request::Fetch(source, parts), take).map(drop)
    }

    fn update(&self, gradients: Vec<Gradients<'_>>, loss: Option<f32>, step: Option<u64>) -> Result<()> {
        let given =
            Vec::from_iter(gradients.iter().map(|it| Given(it.table, &it.batch, Some((&it.values, it.lr)))));
        self.exchange(self.patience, &given, |parts| Request::Update { parts, loss, step }, |_| ()).map(drop)
    }

    fn flush(&self, tables: Option<Vec<Handle>>) -> Result<()> {
        self.call(Request::Flush(tables)).map(drop)
    }

    fn handle_dropped(&self, table: TableId) -> Result<()> {
        self.call(Request::Dropped(table)).map(drop)
    }

    fn forget_if_superseded(&self, table: Handle, successor: Handle) {
        let _ =
            self.ask(Request::ForgetIfSuperseded { table, successor }).inspect_err(|error| self.keep(error));
    }

    fn updates_settled(&self, table: Handle) -> u64 {
        self.state.lock().tables.get(&table).map_or(0, |table| table.settled)
    }

    fn counts(&self, table: Option<Handle>) -> Counts {
        let told = self.ask(Request::Counts(table)).inspect_err(|error| self.keep(error));
        let State { tables, traffic, .. } = &mut *self.state.lock();
        let record = table.and_then(|handle| tables.get_mut(&handle));
        let Ok(Outcome::Counts(counts)) = told else {
            return Counts {
                table: record.map(|it| it.stats.clone()).unwrap_or_default(),
                traffic: *traffic,
                host: None,
            };
        };
        *traffic = counts.traffic;
        record.into_iter().for_each(|record| record.stats = counts.table.clone());
        *counts
    }

    fn close(&self, timeout: Duration) -> Result<()> {
        let closed =
            self.exchange(Patience { timeout, ..self.patience }, &[], |_| Request::Close(timeout), |_| ());
        let handles = Vec::from_iter(self.state.lock().tables.keys().copied());
        handles.into_iter().for_each(|handle| drop(self.counts(Some(handle))));
        let mut state = self.state.lock();
        (state.ended, state.idle, state.unreported) = (Some(Error::Closed), Vec::new(), None);
        match closed {
            // A loss has been reported already, or there was none.
            Err(Error::Closed | Error::Refused(Cause::AgentLost { .. })) | Ok(_) => Ok(()),
            Err(Error::UpdatesLost(Lost { refused: 0, unknown: 0, .. })) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
