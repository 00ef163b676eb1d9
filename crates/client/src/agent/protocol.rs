//! What a trainer and its agent say to each other, and where the bulk of it lies in their shared memory.
//!
//! A connection opens with the trainer's [`BUILD`], which comes with a file that tells of its process's end, and a
//! [`Hello`], each of which is answered. Then each [`Request`] gets one [`Reply`], in turn.
//! That names the parts of the memory which are the trainer's until its next request.
//! Both sides are the same build, so only the first message and its answer have to stay compatible.

use std::ops::Range;
use std::time::Duration;

use embank_cache::{CacheConfig, Handle, JobSpec, Rank};
use embank_rows::{RowId, TableId, Version};
use embank_wire::{ClusterId, History};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes, KnownLayout};

use super::Credentials;
use crate::error::Result;
use crate::session::{Answer, Operation};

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
    /// The host's place when it joined. Another may have that number in a later term.
    pub term: u64,
    pub host: u32,
}

/// What all trainers of a host must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Declaration {
    pub job: JobSpec,
    pub cache: CacheConfig,
    pub tables: Vec<(TableId, History)>,
}

/// A trainer's second message, which comes with the file of its offers of steps. The answer is the agent's process
/// id with the file of their memory, or an error.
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
    pub payload: Payload,
}

/// The array that a [`Part`] has after its ids and their counts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Payload {
    /// Rows' values need none, since a [`Reply`] says where they lie.
    None,
    /// With their learning rate.
    Gradients(f32),
    /// The agent fills them in.
    Versions,
}

/// From a trainer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are the arguments of `Session::call`")]
pub enum Request {
    /// Asks for an area of so many bytes.
    Resize(usize),
    /// Ends the wait of the call before it, if that is still under way. It gets no answer.
    Cancel,
    Call {
        operation: Operation,
        parts: Vec<Part>,
        timeout: Duration,
    },
    /// See [`crate::Job::confirm`]. It gets no answer, so a trainer always knows whether it has come.
    Confirm,
}

/// From the agent. Places in the shared memory are in floats.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    /// How the request ended.
    pub answer: Result<Answer>,
    /// The values of each batch of a lookup or a read.
    pub(super) rows: Vec<Range<usize>>,
    /// Where the arrays of the next call go. A step's gradients stay where they are, so it moves with each step.
    pub(super) area: Range<usize>,
}

/// One [`Part`]'s arrays.
pub(super) struct Arrays<'a> {
    pub ids: &'a mut [RowId],
    pub counts: &'a mut [u32],
    pub gradients: &'a mut [f32],
    pub versions: &'a mut [Version],
}

impl Part {
    /// How many bytes its arrays take, if its rows have so many floats.
    pub(super) fn bytes(&self, dim: usize) -> usize {
        let (rows, (floats, versions)) = (self.rows as usize, self.payload_lengths(dim));
        let sizes = [
            rows * size_of::<RowId>(),
            rows * size_of::<u32>(),
            floats * size_of::<f32>(),
            versions * size_of::<Version>(),
        ];
        sizes.iter().map(|size| size.next_multiple_of(ALIGNMENT)).sum()
    }

    /// Takes its arrays from the front of `memory`, if they fit.
    pub(super) fn take<'a>(&self, dim: usize, memory: &mut &'a mut [u8]) -> Option<Arrays<'a>> {
        let (rows, (floats, versions)) = (self.rows as usize, self.payload_lengths(dim));
        Some(Arrays {
            ids: take_array(memory, rows)?,
            counts: take_array(memory, rows)?,
            gradients: take_array(memory, floats)?,
            versions: take_array(memory, versions)?,
        })
    }

    fn payload_lengths(&self, dim: usize) -> (usize, usize) {
        match self.payload {
            Payload::None => (0, 0),
            Payload::Gradients(_) => (self.rows as usize * dim, 0),
            Payload::Versions => (0, self.rows as usize),
        }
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
