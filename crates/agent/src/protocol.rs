//! What a trainer and its agent say to each other, and where the bulk of it lies in their shared memory.
//!
//! A connection opens with a [`Hello`]. Then each [`Request`] gets one [`Response`], in turn. The memory is the
//! trainer's until it sends a request, and the agent's until it has responded. Both sides are the same release,
//! since that is part of the agent's name, so nothing here has to stay compatible.

use std::time::Duration;

use embank_cache::CacheConfig;
use embank_client::{Counts, Source};
use embank_host::{Handle, Signal};
use embank_rows::{RowId, TableId, TableSpec, Version};
use embank_wire::{ClusterId, Error, Staleness, TableInfo};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes, KnownLayout};

use crate::Credentials;

/// The most shared memory that one call may need. It bounds what a trainer can make the agent allocate.
pub const MAX_MEMORY_BYTES: usize = 2 << 30;
/// Each array starts on a cache line.
const ALIGNMENT: usize = 64;

/// All that trainers must have in common to share a cache. The agent's name is a hash of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    release: String,
    job: String,
    pub(crate) cluster: ClusterId,
    pub(crate) cache: CacheConfig,
}

/// The first message on a connection. The answer is the agent's process id, or an [`Error`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    pub(crate) identity: Identity,
    pub(crate) address: String,
    pub(crate) credentials: Credentials,
    pub(crate) timeout: Duration,
    pub(crate) cache_threads: Option<usize>,
    /// Random. A trainer whose threads make calls at the same time has several connections, with the same one.
    pub(crate) secret: u128,
    pub(crate) is_first: bool,
}

/// One table's batch in a call. Its arrays lie in the shared memory, after those of the parts before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are arguments of the trainer's call")]
pub struct Part {
    pub table: Handle,
    pub rows: u32,
    pub lr: Option<f32>,
}

/// A trainer's call.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "apart from the first two, they are the methods of `embank_client::Session`")]
pub enum Request {
    /// Replaces the connection's memory with so many bytes, whose file comes with the response.
    Resize(usize),
    /// Ends the wait of the call before it, if that is still under way. It gets no response.
    Cancel,
    Open {
        name: String,
        spec: TableSpec,
        staleness: Box<Option<Staleness>>,
    },
    Signal(Signal),
    Prefetch(Vec<Part>),
    Fetch(Source, Vec<Part>),
    Update {
        parts: Vec<Part>,
        loss: Option<f32>,
        step: Option<u64>,
    },
    Flush(Option<Vec<Handle>>),
    Dropped(TableId),
    ForgetIfSuperseded {
        table: Handle,
        successor: Handle,
    },
    Counts(Option<Handle>),
    Close(Duration),
}

/// How a call went.
#[derive(Serialize, Deserialize)]
pub struct Response {
    /// What it returns.
    pub result: Result<Outcome, Error>,
    /// For the tables that it concerns: how many of the trainer's updates are no longer in doubt.
    pub settled: Vec<(Handle, u64)>,
}

/// What a call returns, apart from rows.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are what the methods of `embank_client::Session` return")]
pub enum Outcome {
    Done,
    Opened(Handle, Box<TableInfo>),
    Counts(Box<Counts>),
    InexactSteps(u64),
}

/// One [`Part`]'s arrays.
pub(crate) struct Arrays<'a> {
    pub ids: &'a mut [RowId],
    pub counts: &'a mut [u32],
    /// Rows or gradients.
    pub floats: &'a mut [f32],
    pub versions: &'a mut [Version],
}

impl Identity {
    pub(crate) fn new(job: &str, cluster: ClusterId, cache: CacheConfig) -> Self {
        Self { release: env!("CARGO_PKG_VERSION").into(), job: job.into(), cluster, cache }
    }
}

impl<'a> Arrays<'a> {
    /// How much memory a part of so many `rows` takes.
    pub fn bytes(rows: usize, dim: usize) -> usize {
        let sizes = [size_of::<RowId>(), size_of::<u32>(), size_of::<f32>() * dim, size_of::<Version>()];
        sizes.iter().map(|size| (rows * size).next_multiple_of(ALIGNMENT)).sum()
    }

    /// Takes a part's arrays from the front of `memory`, if they fit.
    pub fn take(memory: &mut &'a mut [u8], rows: usize, dim: usize) -> Option<Self> {
        Some(Self {
            ids: take_array(memory, rows)?,
            counts: take_array(memory, rows)?,
            floats: take_array(memory, rows * dim)?,
            versions: take_array(memory, rows)?,
        })
    }
}

fn take_array<'a, T: FromBytes + IntoBytes + KnownLayout>(
    memory: &mut &'a mut [u8],
    len: usize,
) -> Option<&'a mut [T]> {
    let bytes = len * size_of::<T>();
    let taken = memory.split_off_mut(..bytes.next_multiple_of(ALIGNMENT))?;
    if len == 0 { Some(&mut []) } else { <[T]>::mut_from_bytes(&mut taken[..bytes]).ok() }
}
