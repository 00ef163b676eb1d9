//! An equal version stands for an unchanged row only within one log. So a shard that cannot tell its log from the one
//! that a host has seen must say so, and the host must then name none of its earlier copies.
//!
//! No replica's memory is put back here, so the log never really forks. Each side is held to its part instead.

use std::collections::{BTreeMap, BTreeSet};

use embank_replica::ConnectionId;
use embank_rows::{RowId, ShardId, TableId};
use embank_shard::Shard;
use embank_wire::{Landmark, LogIndex, Read, Reply, ReplyBody, Request, RequestBody, RequestId, WantedRow};

use super::CacheId;
use crate::env::{Counters, count};

#[derive(Default)]
pub(crate) struct Vouching {
    /// What the host had seen at each read that is not answered yet.
    reads: BTreeMap<(ConnectionId, ShardId, RequestId), Landmark>,
    copies: BTreeMap<(CacheId, ShardId), Copies>,
}

#[derive(Default)]
struct Copies {
    /// The latest entry that the host has heard of.
    heard: LogIndex,
    /// The latest that it has been warned of.
    warned: Option<LogIndex>,
    /// The latest that it had heard of before that warning, and the rows that have been read since with no copy named.
    unvouched: Option<(LogIndex, BTreeSet<(TableId, RowId)>)>,
}

impl Vouching {
    pub(super) fn send(&mut self, cache: CacheId, via: ConnectionId, request: &Request) {
        let RequestBody::Read(read) = &request.body else { return };
        self.reads.insert((via, request.shard, read.id), request.seen);
        let unvouched = self.copies.get(&(cache, request.shard)).and_then(|it| it.unvouched.as_ref());
        // Until the host shows a later entry, it may not have got round to the warning.
        let Some((_, fresh)) = unvouched.filter(|(at, _)| *at < request.seen.position) else { return };
        for WantedRow { table, id, .. } in rows_of(read).filter(|row| row.held.is_some()) {
            assert!(fresh.contains(&(table, id)), "unvouched: {cache:?} keeps its copy of row {id}");
        }
    }

    /// Checks a reply as it leaves a replica with this `state`.
    pub fn check_reply(&mut self, via: ConnectionId, reply: &Reply, state: &Shard) {
        let ReplyBody::Rows(rows) = &reply.body else { return };
        let Some(seen) = self.reads.remove(&(via, reply.shard, rows.id)) else { return };
        // The low half is the entry's own checksum, in which 0 stands for none.
        let other = Landmark { checksums: seen.checksums ^ 1, ..seen };
        let could_be_other = seen.checksums as u32 > 1 && state.check_seen(other, true).is_ok();
        assert!(
            !could_be_other || reply.news.unvouched.is_some(),
            "unvouched: shard {} would pass any checksum of entry {}, and does not say so",
            reply.shard,
            seen.position
        );
    }

    pub(super) fn hear(
        &mut self,
        cache: CacheId,
        reply: &Reply,
        read: Option<&Read>,
        counters: &mut Counters,
    ) {
        let copies = self.copies.entry((cache, reply.shard)).or_default();
        let is_news = reply.news.unvouched > copies.warned;
        copies.warned = copies.warned.max(reply.news.unvouched);
        if is_news && reply.at.position > copies.heard {
            count(counters, "positions that were not vouched for", 1);
            copies.unvouched = Some((copies.heard, BTreeSet::new()));
        }
        copies.heard = copies.heard.max(reply.at.position);
        if let (Some((_, fresh)), Some(read)) = (&mut copies.unvouched, read) {
            fresh.extend(rows_of(read).filter(|row| row.held.is_none()).map(|row| (row.table, row.id)));
        }
    }
}

fn rows_of(read: &Read) -> impl Iterator<Item = WantedRow> {
    read.rows.blocks().flat_map(|block| block.iter())
}
