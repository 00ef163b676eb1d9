//! A shard says when someone else last wrote, a host warns of that, and whole rows never replace another's write.

use std::collections::{BTreeMap, BTreeSet};

use embank_cache::Stats;
use embank_rows::{RowId, ShardId, TableId};
use embank_shard::Listener;
use embank_wire::{Contents, LogIndex, Read, Refusal, Reply, ReplyBody, Sequence, WriterId};

use super::CacheId;
use super::log::Committed;
use crate::env::{Counters, Env, count};
use crate::plan::{Plan, Training};

#[derive(Default)]
pub(super) struct Authors {
    /// The entries that wrote to each table, with whose pushes they were.
    writes: BTreeMap<(ShardId, TableId), Vec<(LogIndex, Party)>>,
    /// The same for each row, where a removal counts as a stranger's write. Only the last two parties are kept.
    row_writes: BTreeMap<(TableId, RowId), Vec<(LogIndex, Party)>>,
    /// The latest answer about each row that each solo cache has had.
    row_reads: BTreeMap<(CacheId, TableId, RowId), LogIndex>,
    /// The latest answer that each cache has had from a shard, and the latest when it first used that shard's rows of a table.
    last_answers: BTreeMap<(CacheId, ShardId), LogIndex>,
    first_reads: BTreeMap<(CacheId, ShardId, TableId), LogIndex>,
    /// Each writer's first push to a table that came after an outside write since that answer.
    late_pushes: BTreeMap<(ShardId, WriterId), BTreeMap<TableId, Sequence>>,
    /// The caches that have had the acknowledgement of such a push.
    must_warn: BTreeSet<(CacheId, TableId)>,
    /// Those that have handed a table over to another cache, and so expect its writes.
    pub evicted: BTreeSet<(CacheId, TableId)>,
}

/// Those whose writes are no outside writes to each other.
#[derive(Clone, Copy, PartialEq)]
enum Party {
    Solo(CacheId),
    Job(u64),
    Stranger,
}

impl Party {
    fn of(cache: CacheId, plan: &Plan) -> Self {
        match plan.training {
            Training::Undeclared | Training::OneHostJobs => Self::Solo(cache),
            Training::Synchronous if !plan.has_launcher => Self::Job(cache.attempt),
            Training::Synchronous | Training::FreeRunning => Self::Job(0),
        }
    }

    /// The latest of these `writes` by someone else, `up_to` some entry.
    fn outside_write(self, writes: Option<&Vec<(LogIndex, Self)>>, up_to: LogIndex) -> LogIndex {
        let mut writes = writes.into_iter().flatten();
        writes.rfind(|&&(index, by)| index <= up_to && by != self).map_or(LogIndex(0), |it| it.0)
    }
}

impl Authors {
    pub fn apply(&mut self, committed: &Committed, plan: &Plan, counters: &mut Counters) {
        let Committed { shard, index, .. } = *committed;
        for (table, ids, _) in committed.entry.removals() {
            ids.iter().for_each(|&id| self.note_row_write(table, id, index, Party::Stranger));
        }
        for (cache, push) in committed.pushes() {
            let party = cache.map_or(Party::Stranger, |cache| Party::of(cache, plan));
            let runs =
                push.rows.blocks().flat_map(|block| block.runs().map(move |run| (block.contents, run)));
            for (contents, run) in runs.filter(|(_, run)| run.count() > 0) {
                let table = run.table;
                if let Some(&first) = cache.and_then(|cache| self.first_reads.get(&(cache, shard, table)))
                    && party.outside_write(self.writes.get(&(shard, table)), index) > first
                {
                    self.late_pushes
                        .entry((shard, push.writer))
                        .or_default()
                        .entry(table)
                        .or_insert(push.sequence);
                }
                self.writes.entry((shard, table)).or_default().push((index, party));
                for id in run.ids() {
                    if let Some(cache) = cache.filter(|_| contents == Contents::WholeRows) {
                        count(counters, "whole rows applied", 1);
                        let written = party.outside_write(self.row_writes.get(&(table, id)), index);
                        let read = self.row_reads.get(&(cache, table, id)).copied().unwrap_or_default();
                        assert!(
                            written <= read,
                            "replaced: {cache:?} read row {id} at entry {read}, and entry {index} undoes {written}"
                        );
                    }
                    self.note_row_write(table, id, index, party);
                }
            }
        }
    }

    pub fn hear(
        &mut self,
        cache: CacheId,
        reply: &Reply,
        read: Option<(&Read, &Listener)>,
        plan: &Plan,
        counters: &mut Counters,
    ) {
        let (shard, at) = (reply.shard, reply.at.position);
        match (&reply.body, read) {
            (ReplyBody::Refused { refusal: Refusal::NotAlone(_), .. }, _) => {
                count(counters, "pushes of whole rows refused", 1);
            }
            (&ReplyBody::Acknowledged { writer, applied }, _) => {
                self.note_applied(cache, shard, writer, applied)
            }
            (ReplyBody::Rows(answer), Some((read, listener))) => {
                read.writer.inspect(|&writer| self.note_applied(cache, shard, writer, answer.applied));
                // A primary that is deposed as it answers names no entry in its reply.
                let at = at.max(answer.position);
                let last = self.last_answers.entry((cache, shard)).or_default();
                *last = at.max(*last);
                let party = Party::of(cache, plan);
                let truth = |table| party.outside_write(self.writes.get(&(shard, table)), answer.position);
                for news in answer.changed.iter().filter(|news| !news.is_dropped) {
                    let (told, truth) = (news.outside_write, truth(news.table));
                    assert!(
                        told >= truth,
                        "unwarned: {cache:?} hears of an outside write at {told}, not {truth}"
                    );
                    assert!(
                        told <= truth,
                        "blamed: {cache:?} hears of an outside write at {told}, not {truth}"
                    );
                    count(counters, "answers that tell of an outside write", (truth.0 > 0).into());
                }
                for run in read.rows.runs() {
                    let (table, news) =
                        (run.table, answer.changed.iter().find(|news| news.table == run.table));
                    let is_told = news.is_some()
                        || truth(table) <= listener.heard
                        || !listener.tables.ids.contains(table);
                    assert!(
                        is_told,
                        "unwarned: {cache:?} does not hear of an outside write at {}",
                        truth(table)
                    );
                    for id in run.ids().filter(|_| !plan.has_rounds()) {
                        let read = self.row_reads.entry((cache, table, id)).or_default();
                        *read = at.max(*read);
                    }
                }
            }
            _ => {}
        }
    }

    pub fn note_use(&mut self, cache: CacheId, shard: ShardId, table: TableId) {
        if let Some(&answer) = self.last_answers.get(&(cache, shard)) {
            self.first_reads.entry((cache, shard, table)).or_insert(answer);
        }
    }

    pub fn check_warnings(
        &self,
        cache: CacheId,
        table: TableId,
        stats: &Stats,
        has_flushed: bool,
        env: &Env,
    ) {
        let (party, has_warned) = (Party::of(cache, &env.plan), stats.foreign_writes > 0);
        if !has_flushed || stats.updates_pending() > 0 {
            return;
        }
        let mut writes = (0..env.plan.settings.shards).map(|shard| self.writes.get(&(ShardId(shard), table)));
        let has_cause = writes.any(|writes| party.outside_write(writes, LogIndex(u64::MAX)).0 > 0);
        assert!(has_cause || !has_warned, "blamed: {cache:?} counts an outside write, and there is none");
        // A table that is opened anew starts from nothing, and a free-running job does not count these.
        let counts =
            !env.oracle.expects_drops && !env.transcript.is_cut && env.plan.training != Training::FreeRunning;
        assert!(
            has_warned
                || !counts
                || self.evicted.contains(&(cache, table))
                || !self.must_warn.contains(&(cache, table)),
            "unwarned: {cache:?} has trained table {table} after an outside write, and counts none"
        );
    }

    fn note_applied(&mut self, cache: CacheId, shard: ShardId, writer: WriterId, applied: Sequence) {
        let late = self.late_pushes.get(&(shard, writer)).into_iter().flatten();
        self.must_warn.extend(late.filter(|(_, first)| **first <= applied).map(|(&table, _)| (cache, table)));
    }

    fn note_row_write(&mut self, table: TableId, id: RowId, index: LogIndex, party: Party) {
        let writes = self.row_writes.entry((table, id)).or_default();
        writes.retain(|&(_, by)| by != party);
        writes.drain(..writes.len().saturating_sub(1));
        writes.push((index, party));
    }
}
