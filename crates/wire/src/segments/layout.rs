//! Requests and replies as they lie in a frame. A part that is `None` is the same as in the segment before.

use std::sync::Arc;

use bytes::Bytes;
use embank_rows::ShardId;
use serde::{Deserialize, Serialize};

use super::positions::Change;
use crate::cluster::{ClusterId, History, LogIndex};
use crate::generation::Claim;
use crate::hot_rows::HotRows;
use crate::lineage::Landmark;
use crate::per_table::PerTable;
use crate::push::{Author, RoundTag};
use crate::read::OpenTables;
use crate::table_map::{TableMap, TableSet};
use crate::worker::{News, ReadKind, ReplyBody, RequestId, Sequence, WriterId};

/// One request.
#[derive(Serialize, Deserialize)]
pub(super) struct RequestSegment {
    /// Only in a frame's first segment, for all of them.
    pub short_ids: Option<Box<ShortIds>>,
    pub host: Option<AboutHost>,
    pub pushes: Option<AboutPushes>,
    pub shard: Option<AboutShard>,
    pub body: Body,
}

/// The short names of a frame's ids, in the order of their columns.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ShortIds {
    /// The ids of reads and nominees. They enter the ring, before the others are looked up.
    #[serde(with = "crate::zero_copy")]
    pub new: Bytes,
    /// The ids that the connection has carried lately, and in about this order.
    #[serde(with = "crate::zero_copy")]
    pub known: Bytes,
}

/// What is usually the same for all of a host's requests.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AboutHost {
    pub cluster: ClusterId,
    pub history: History,
    pub tables: OpenTables,
    pub author: Author,
    pub trained: TableSet,
    pub name: Option<Arc<str>>,
    pub resting: TableSet,
    pub is_undrained: bool,
}

/// What is usually the same for a step's pushes to all shards.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AboutPushes {
    /// Without its forecast and its window.
    pub tag: Option<RoundTag>,
    pub claims: PerTable<Claim>,
    pub is_solo: bool,
}

/// What is usually the same for the requests that go to one shard together.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AboutShard {
    pub shard: ShardId,
    pub writer: Option<WriterId>,
    pub seen: Landmark,
    pub heard: LogIndex,
    pub serial: u64,
    pub watermark: LogIndex,
    pub calls: u64,
    pub kept: TableMap<LogIndex>,
    pub still_since: LogIndex,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Body {
    Open(RequestId),
    Push(PushBody),
    Close(WriterId),
    Read(ReadBody),
}

#[derive(Serialize, Deserialize)]
pub(super) struct PushBody {
    pub sequence: Sequence,
    pub held: u64,
    pub rows: Columns,
    pub forecast: Option<ForecastBody>,
    pub alone_since: PerTable<LogIndex>,
    pub window: Option<Box<WindowBody>>,
    pub is_last_try: bool,
    /// It counts from the last push of the connection, and not just of the frame.
    pub positions: Option<Change>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct WindowBody {
    pub trained_steps: u32,
    pub nominees: Columns,
    #[serde(with = "crate::zero_copy")]
    pub counts: Bytes,
    pub is_compact: bool,
    pub moves: HotRows,
    pub has_all_sums: bool,
    pub checksum: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ForecastBody {
    pub pushes: Columns,
    pub reads: Columns,
    pub is_compact: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadBody {
    pub id: RequestId,
    pub after: Sequence,
    pub confirm: bool,
    pub kind: ReadKind,
    /// Whether its rows are the last forecast's reads in the frame, and so left out.
    pub is_as_forecast: bool,
    pub rows: Columns,
    pub unheard: TableSet,
    /// Unless it is empty, its ids are left out, and are those of the frame's last nominees that have a bit here.
    #[serde(with = "crate::zero_copy")]
    pub nominated: Bytes,
}

/// Rows whose ids are here in full, or else so many of the frame's [`ShortIds`].
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Columns {
    #[serde(with = "crate::zero_copy")]
    pub ids: Bytes,
    pub new_ids: u32,
    pub known_ids: u32,
    #[serde(with = "crate::zero_copy")]
    pub blocks: Bytes,
}

/// One reply.
#[derive(Serialize, Deserialize)]
pub(super) struct ReplySegment {
    /// If not 0, the host may from now on use short names for up to so many ids.
    pub remembers: u32,
    pub shard: Option<(ShardId, Landmark)>,
    pub body: ReplyBody,
    pub news: News,
}

/// `value`, unless the `last` one was the same.
#[inline]
pub(super) fn if_new<T: Clone + PartialEq>(value: T, last: &mut T) -> Option<T> {
    (value != *last).then(|| {
        last.clone_from(&value);
        value
    })
}
