//! An answer lists every table that has changed since its host last heard, and any primary would say the same.
//!
//! The truth is what the shard tells an asker who has heard nothing. Whether those clocks are right shows in the read bound.

use std::collections::BTreeMap;

use embank_replica::ConnectionId;
use embank_rows::{ShardId, TableId};
use embank_shard::{Listener, Shard};
use embank_wire::{
    Author, History, LogIndex, OpenTables, Read, Reply, ReplyBody, Request, RequestBody, RequestId,
    TableNews, TableSet,
};

use crate::env::{Counters, count};

#[derive(Default)]
pub(crate) struct Clocks {
    /// Each read, unless copies with its id have said different things.
    asked: BTreeMap<(ConnectionId, ShardId, RequestId), Option<Asked>>,
    /// All that was true for an author at the positions of its answers.
    truths: BTreeMap<(History, ShardId, Author, LogIndex), Truth>,
}

/// The count of rounds, and the news of each table.
type Truth = (u64, BTreeMap<TableId, TableNews>);

#[derive(Clone, PartialEq)]
struct Asked {
    tables: OpenTables,
    heard: LogIndex,
    unheard: TableSet,
    author: Author,
}

impl Clocks {
    pub(super) fn send(&mut self, via: ConnectionId, request: &Request) {
        let RequestBody::Read(Read { id, unheard, author, .. }) = &request.body else { return };
        let (tables, unheard) = (request.tables.clone(), unheard.clone());
        let asked = Asked { tables, heard: request.heard, unheard, author: *author };
        self.asked.entry((via, request.shard, *id)).or_insert(Some(asked.clone())).take_if(|it| *it != asked);
    }

    /// Checks a reply as it leaves a replica with this `state`.
    pub fn check_reply(&mut self, via: ConnectionId, reply: &Reply, state: &Shard, counters: &mut Counters) {
        let ReplyBody::Rows(answer) = &reply.body else { return };
        let Some(Some(asked)) = self.asked.get(&(via, reply.shard, answer.id)) else { return };
        if state.applied() != answer.position || !state.is_consistent() {
            return;
        }
        let ask_all = Read { unheard: asked.tables.ids.clone(), author: asked.author, ..Read::default() };
        let Ok(all) =
            state.read(&ask_all, &Listener { tables: asked.tables.clone(), heard: LogIndex(0) }, None)
        else {
            return;
        };
        let key = |position| (state.catalog().history, reply.shard, asked.author, position);
        let (rounds, truths) =
            self.truths.entry(key(answer.position)).or_insert((answer.rounds, BTreeMap::new()));
        assert_eq!(*rounds, answer.rounds, "clock: two counts of rounds at entry {}", answer.position);
        for news in answer.changed.iter().chain(&all.changed) {
            let known = *truths.entry(news.table).or_insert(*news);
            assert!(known == *news, "clock: {known:?} and {news:?} at entry {}", answer.position);
        }

        let before = self.truths.get(&key(asked.heard));
        let has_fallen = before.is_some_and(|it| asked.heard <= answer.position && it.0 > answer.rounds);
        assert!(!has_fallen, "clock: the count of rounds falls to {}", answer.rounds);
        for now in all.changed.iter().filter(|it| answer.changed.iter().all(|told| told.table != it.table)) {
            let then = before.and_then(|it| it.1.get(&now.table)).filter(|_| asked.heard <= answer.position);
            assert!(
                !asked.unheard.contains(now.table) && then.is_none_or(|then| then == now),
                "missed exception: an answer leaves out {now:?}, which was {then:?} at entry {}",
                asked.heard
            );
            count(counters, "tables rightly left out of an answer", then.is_some().into());
        }
    }
}
