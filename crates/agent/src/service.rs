//! The agent's side of one trainer's calls. It trusts nothing that the trainer sends.
//!
//! The trainer may write to the shared memory at any moment, whatever the protocol says. So ids and gradients are
//! copied out first and checked afterwards, and nothing is ever read back from the memory that rows are written to.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use embank_client::{Session, Wanted};
use embank_host::{Gradients, Handle};
use embank_rows::Batch;
use embank_wire::{Error, Result};
use parking_lot::Mutex;

use crate::protocol::{Arrays, Outcome, Part, Request, Response};

/// A batch comes with its prefetch, its lookup and its update. So many are kept, to be checked only once.
const RECENT_BATCHES: usize = 4;

/// One trainer, as its connections' threads share it.
pub struct Service<S> {
    session: S,
    tables: Mutex<BTreeMap<Handle, OpenTable>>,
}

struct OpenTable {
    dim: usize,
    recent: VecDeque<Arc<Batch>>,
}

impl<S: Session> Service<S> {
    /// Serves the trainer whose calls `session` makes.
    pub fn new(session: S) -> Self {
        Self { session, tables: Mutex::default() }
    }

    /// Makes the call, with its arrays in `memory`.
    pub fn respond(&self, request: &Request, memory: &mut [u8]) -> Response {
        let result = self.call(request, memory);
        let concerned = match request {
            Request::Update { parts, .. } => parts.iter().map(|part| part.table).collect(),
            Request::Flush(Some(tables)) => tables.clone(),
            Request::Flush(None)
            | Request::Dropped(_)
            | Request::ForgetIfSuperseded { .. }
            | Request::Close(_) => self.tables.lock().keys().copied().collect(),
            _ => Vec::new(),
        };
        Response {
            result,
            settled: concerned.into_iter().map(|it| (it, self.session.updates_settled(it))).collect(),
        }
    }

    fn call(&self, request: &Request, memory: &mut [u8]) -> Result<Outcome> {
        let session = &self.session;
        match *request {
            Request::Resize(_) | Request::Cancel => {}
            Request::Open { ref name, spec, ref staleness } => {
                let (handle, table) = session.open(name, spec, **staleness)?;
                self.tables.lock().insert(handle, OpenTable { dim: table.spec.dim, recent: VecDeque::new() });
                return Ok(Outcome::Opened(handle, table.into()));
            }
            Request::Signal(ref signal) => return session.signal(signal.clone()).map(Outcome::InexactSteps),
            Request::Prefetch(ref parts) => {
                session.prefetch(&self.decode(parts, memory, |part, batch, _| (part.table, batch))?)?;
            }
            Request::Fetch(source, ref parts) => {
                let mut wanted =
                    self.decode(parts, memory, |part, batch, Arrays { floats, versions, .. }| Wanted {
                        table: part.table,
                        batch,
                        values: floats,
                        versions: Some(versions),
                    })?;
                session.fetch(source, &mut wanted)?;
            }
            Request::Update { ref parts, loss, step } => {
                let gradients = self.decode(parts, memory, |&Part { table, lr, .. }, batch, arrays| {
                    Gradients { table, batch, values: arrays.floats.to_vec().into(), lr }
                })?;
                session.update(gradients, loss, step)?;
            }
            Request::Flush(ref tables) => session.flush(tables.clone())?,
            Request::Dropped(table) => session.handle_dropped(table)?,
            Request::ForgetIfSuperseded { table, successor } => {
                session.forget_if_superseded(table, successor)
            }
            Request::Counts(table) => return Ok(Outcome::Counts(session.counts(table).into())),
            Request::Close(timeout) => session.close(timeout)?,
        }
        Ok(Outcome::Done)
    }

    /// Finds each part's arrays, and checks its batch.
    fn decode<'a, T>(
        &self,
        parts: &[Part],
        mut memory: &'a mut [u8],
        make: impl Fn(&Part, Arc<Batch>, Arrays<'a>) -> T,
    ) -> Result<Vec<T>> {
        let malformed =
            || Error::Invalid("the call does not fit its shared memory, or its batch is damaged".into());
        let mut tables = self.tables.lock();
        let decoded = parts.iter().map(|part| {
            let table = tables.get_mut(&part.table).ok_or(Error::Closed)?;
            let arrays = Arrays::take(&mut memory, part.rows as usize, table.dim).ok_or_else(malformed)?;
            Ok(make(part, table.batch(&arrays).ok_or_else(malformed)?, arrays))
        });
        decoded.collect()
    }
}

impl OpenTable {
    fn batch(&mut self, arrays: &Arrays<'_>) -> Option<Arc<Batch>> {
        let is_this = |batch: &&Arc<Batch>| batch.distinct() == arrays.ids && batch.counts() == arrays.counts;
        if let Some(batch) = self.recent.iter().find(is_this) {
            return Some(batch.clone());
        }
        let (ids, counts) = (arrays.ids.to_vec(), arrays.counts.to_vec());
        let batch = Arc::new(Batch::from_counts(&ids, counts)?);
        self.recent.truncate(RECENT_BATCHES - 1);
        self.recent.push_front(batch.clone());
        Some(batch)
    }
}
