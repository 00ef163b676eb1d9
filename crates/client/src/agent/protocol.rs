//! What a trainer and its agent say to each other, and where the bulk of it lies in their shared memory.
//!
//! A connection opens with the trainer's [`BUILD`] and a [`Hello`], each of which is answered. Then each [`Request`]
//! gets one answer, in turn. The memory is the trainer's until it sends a request, and the agent's until it has
//! answered. Both sides are the same build, so only the first message and its answer have to stay compatible.

use std::time::Duration;

use embank_cache::{CacheConfig, Handle, JobSpec, Rank};
use embank_rows::{RowId, TableId, Version};
use embank_wire::{ClusterId, History};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes, KnownLayout};

use super::Credentials;
use crate::session::Operation;

/// The release, and a hash of the sources that both sides run. The agent answers with its own.
pub const BUILD: &str = concat!(env!("CARGO_PKG_VERSION"), "+", env!("EMBANK_BUILD"));
/// The most shared memory that one call may need. It bounds what a trainer can make the agent allocate.
pub const MAX_MEMORY_BYTES: usize = 2 << 30;
/// Each array starts on a cache line.
const ALIGNMENT: usize = 64;

/// Which agent a trainer wants. The agent's name is a hash of it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Identity {
    pub cluster: ClusterId,
    pub job: String,
    pub host: u32,
}

/// What all trainers of a host must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Declaration {
    pub job: JobSpec,
    pub cache: CacheConfig,
    pub tables: Vec<(TableId, History)>,
}

/// A trainer's second message. The answer is the agent's process id, or an error.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    pub(super) identity: Identity,
    pub(super) declaration: Declaration,
    pub(super) rank: Rank,
    pub(super) address: String,
    pub(super) credentials: Credentials,
    pub(super) timeout: Duration,
    pub(super) cache_threads: Option<usize>,
    /// Random. A trainer whose threads make calls at the same time has several connections, with the same one.
    pub(super) secret: u128,
}

/// One table's batch in a call. Its arrays lie in the shared memory, after those of the parts before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are arguments of the trainer's call")]
pub struct Part {
    pub table: Handle,
    pub rows: u32,
    /// Only gradients have one.
    pub lr: Option<f32>,
}

/// From a trainer. The answer is a `Result` of [`crate::session::Answer`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are the arguments of `Session::call`")]
pub enum Request {
    /// Replaces the connection's memory with so many bytes, whose file comes with the answer.
    Resize(usize),
    /// Ends the wait of the call before it, if that is still under way. It gets no answer.
    Cancel,
    Call {
        operation: Operation,
        parts: Vec<Part>,
        timeout: Duration,
    },
}

/// One [`Part`]'s arrays.
pub(super) struct Arrays<'a> {
    pub ids: &'a mut [RowId],
    pub counts: &'a mut [u32],
    /// Rows or gradients.
    pub floats: &'a mut [f32],
    pub versions: &'a mut [Version],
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
