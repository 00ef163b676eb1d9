//! What the replicas of a shard say to each other.
//!
//! A primary talks to each follower in *sessions*. One starts with a [`LogProbe`], at which the follower
//! cuts its log back to what the two share. After any loss the primary simply starts another.

use std::time::Duration;

use bytes::Bytes;
use embank_placement::{Position, RowsHeld};
use embank_rows::ShardId;
use embank_shard::{Findings, WantedRows};
use embank_store::Record;
use embank_wire::{Epoch, LogIndex, Time};
use serde::{Deserialize, Serialize};

use crate::replication::fragments::Fragment;
use crate::replication::outline::LogOutline;

/// From one replica of a shard to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerMessage {
    /// Which shard.
    pub shard: ShardId,
    /// Messages of any epoch but the receiver's own are ignored. This is the fence.
    pub epoch: Epoch,
    pub(crate) message: Message,
}

impl PeerMessage {
    /// Whether it is a piece of a large log entry.
    pub fn is_fragment(&self) -> bool {
        matches!(self.message, Message::Fragment(_))
    }

    /// About how large it is.
    pub fn bytes(&self) -> usize {
        match &self.message {
            Message::Fragment(fragment) => fragment.bytes.len(),
            Message::Append(append) | Message::AppendAfterFragments(append) => {
                append.records.iter().map(|record| record.payload.len()).sum()
            }
            Message::Chunk(chunk) => chunk.block.len(),
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Message {
    LogProbe(LogProbe),
    Append(Append),
    Chunk(Chunk),
    Ack(Ack),
    /// From a follower: something of this session went missing.
    Lost(u64),
    /// From a primary that has left this epoch: its lease need not be waited out.
    Release,
    /// From a holder that cannot read a row: a request, with a rising number, that its partner read all of its own.
    Proofread(u64, WantedRows),
    /// The answer to the request with this number.
    Findings(u64, Findings),
    Fragment(Fragment),
    /// An [`Append`] whose last record has no payload, since that has gone ahead in fragments.
    AppendAfterFragments(Append),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogProbe {
    pub session: u64,
    pub outline: LogOutline,
    /// Where a follower with no usable log starts one. Absent if the primary has no rows to give it.
    pub anchor: Option<Position>,
    /// The copy that the primary goes on with. The follower gives up any other.
    pub copy: Option<CopyId>,
}

/// Log entries. With none, a heartbeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Append {
    pub session: u64,
    pub stamp: LeaseStamp,
    /// The entry before `records`.
    pub after: LogIndex,
    pub records: Vec<Record>,
    pub committed: LogIndex,
    pub has_rows: bool,
    /// Its disk has lately failed to give a row, so nobody may count on it for a copy.
    pub has_unreadable_rows: bool,
    /// The result of a recent entry on the primary.
    pub digest: Option<(LogIndex, u64)>,
    /// For a follower that lags, or lately did: the least memory of the primary's rows, which its own will come to. Otherwise 0.
    pub memory_bytes: u64,
    /// A follower without rows may trim its log up to here, because nobody needs that log.
    pub released: LogIndex,
}

/// Echoed by the backup, which thereby says that it was still in the epoch after this moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LeaseStamp {
    /// By the primary's clock. Its lease runs from here.
    pub sent: Time,
    /// How many reads the primary had received. These need no clock.
    pub reads: u64,
    /// How long a lease the primary asks for.
    pub lease: Duration,
}

/// Names one scan of a shard's rows. A later scan has a higher one, whichever server makes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CopyId {
    /// The epoch in which it began.
    pub epoch: Epoch,
    pub serial: u64,
}

/// Part of a copy of the rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub copy: CopyId,
    /// From 0.
    pub number: u64,
    /// The last entry that the primary had applied when it made this chunk.
    pub position: LogIndex,
    /// The next block of the scan. An empty one says that the scan has ended.
    #[serde(with = "embank_wire::zero_copy")]
    pub block: Bytes,
}

/// A follower's whole state, so that any one of them may be lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub session: u64,
    pub stamp: Option<LeaseStamp>,
    pub received: LogIndex,
    /// As far as the cluster's durability asks.
    pub saved: LogIndex,
    /// What it has applied, or with no rows in memory, received.
    pub reached: LogIndex,
    pub rows: RowsHeld,
    /// As in an [`Append`].
    pub has_unreadable_rows: bool,
    pub headroom: Headroom,
    /// How much more its rows may take, beyond those as of `reached`.
    pub spare_bytes: u64,
    /// The latest copy that it has heard of.
    pub copy: CopyId,
    /// How many of that one's chunks it has taken, unless it gave up. It counts fewer while its disk is behind.
    pub chunks: Option<u64>,
    /// It does not save its rows as fast as the log grows, or as they have to leave memory.
    pub is_flush_overdue: bool,
    /// It knows that commits wait for it, so no older map can yet make it delete its copy.
    pub is_awaited: bool,
    /// See [`crate::Replica::pause_loads`].
    #[serde(default)]
    pub pauses_loads: bool,
    /// How much it has of an entry that is arriving in fragments. On a slow link, nothing else shows that it gets on.
    pub joined_bytes: u64,
    /// It keeps only files. Its `rows` are then `Loading` for as long as it has a base.
    pub is_archive: bool,
    /// From an archive: the size of its base, and of its log since.
    pub base_bytes: u64,
    pub log_bytes: u64,
}

impl Ack {
    /// Whether it has the rows in the form that it is to keep them in.
    pub fn is_whole(&self) -> bool {
        self.rows.is_whole(self.is_archive)
    }
}

/// Whether the server can take more. A shard refuses writes while either holder is short of memory or disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headroom {
    /// It is within its memory budget.
    pub memory: bool,
    /// Its disk has more than the reserve free.
    pub disk: bool,
}

impl Headroom {
    /// Enough of both.
    pub const AMPLE: Self = Self { memory: true, disk: true };
}
