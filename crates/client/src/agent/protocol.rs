//! What a trainer and its agent say to each other, and where the bulk of it lies in their shared memory.
//!
//! A connection opens with the trainer's [`BUILD`], which comes with a file that tells of its process's end, and a
//! [`Hello`], each of which is answered. Then each [`Request`] gets one [`Reply`], in turn.
//! Arrays travel in the [buffers that those lend](super::loans).
//! Both sides are the same build, so only the first message and its answer have to stay compatible.

use std::time::Duration;

use embank_cache::{CacheConfig, Carried, Handle, JobSpec, Rank, Stamp};
use embank_rows::{RowId, TableId};
use embank_wire::{ClusterId, History};
use serde::{Deserialize, Serialize};

use super::Credentials;
pub use super::hot_rows::LentRows;
use super::loans::{Place, Transfer};
use crate::error::Result;
use crate::session::{Answer, Operation};

/// The release, and a hash of the sources that both sides run. The agent answers with its own.
pub const BUILD: &str = concat!(env!("CARGO_PKG_VERSION"), "+", env!("EMBANK_BUILD"));
/// The most shared memory that one call may need. It bounds what a trainer can make the agent allocate.
pub const MAX_MEMORY_BYTES: usize = 2 << 30;
/// A row's id and its count take the room of so many floats.
pub(super) const FLOATS_FOR_AN_ID: usize = (size_of::<RowId>() + size_of::<u32>()) / size_of::<f32>();

/// Which agent a trainer wants. The agent's name is a hash of it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Identity {
    pub cluster: ClusterId,
    pub namespace: embank_wire::Namespace,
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

/// One table's batch in a call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are arguments of the trainer's call")]
pub struct Part {
    pub table: Handle,
    pub rows: u32,
    pub payload: Payload,
}

/// What a [`Part`] has besides its ids and their counts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are described in `embank_cache::Gradients`")]
pub enum Payload {
    None,
    Gradients {
        at: Place,
        lr: f32,
        scale: f32,
        looked_up: Option<Stamp>,
        carried: Option<Carried>,
    },
    /// The wish for its rows' versions.
    Versions,
}

/// From a trainer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the others are the arguments of `Session::call`")]
#[allow(clippy::large_enum_variant, reason = "nearly every request is a call")]
pub enum Request {
    /// Ends the wait of the call before it, if that is still under way. It gets no answer.
    Cancel,
    Call {
        operation: Operation,
        parts: Vec<Part>,
        /// The ids of all parts, and then their counts.
        ids: Place,
        /// Those of a step in windows.
        moves: Vec<LentRows>,
        transfer: Transfer,
        timeout: Duration,
    },
    /// See [`crate::Job::confirm`]. It gets no answer, so a trainer always knows whether it has come.
    Confirm,
}

/// From the agent.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    /// How the request ended.
    pub answer: Result<Answer>,
    /// The values of each batch of a lookup or a read.
    pub(super) rows: Vec<Place>,
    /// The versions that were asked for, one batch's after another.
    pub(super) versions: Place,
    /// The date of a lookup.
    pub(super) looked_up: Option<Stamp>,
    /// The oldest news that its rows were checked against.
    pub(super) as_of: Stamp,
    /// Those of an [`Answer::HotRows`].
    pub(super) hot_rows: Vec<LentRows>,
    pub(super) transfer: Transfer,
}
