//! Brings cold rows back to memory for those who are about to use them.

use std::collections::{BTreeSet, VecDeque};

use embank_planted::planted;
use embank_rows::{RowId, TableId};
use embank_store::{Address, BlockNumber, Fetch, Purpose, Span};
use embank_wire::{Push, Read, RowList};

use super::Tier;
use super::hand::Hand;
use crate::apply::entry::LogEntry;
use crate::shard::Shard;
use crate::table::find_cold;

/// So many unreadable rows of a table are tried again at once, though nobody needs them.
const RETRIED_ROWS: usize = 256;

/// One caller's wait for its rows. Ask again with the same, which costs nothing until the disk has answered.
#[derive(Clone, Copy, Debug, Default)]
pub struct FetchWait {
    /// Asking is of no use until so many fetches have ended.
    until: u64,
    max_pending_bytes: Option<u64>,
}

impl FetchWait {
    /// For a caller of which there may be many. It starts no fetch while more than so many `bytes` of rows are on their way.
    pub fn yielding_beyond(bytes: u64) -> Self {
        Self { until: 0, max_pending_bytes: Some(bytes) }
    }

    /// Whether rows were missing when it was last used.
    pub fn has_waited(&self) -> bool {
        self.until > 0
    }
}

#[derive(Default)]
pub(super) struct Fetches {
    /// Their rows are taken in this order.
    pending: VecDeque<Pending>,
    pending_bytes: u64,
    ended: u64,
    /// The copies that are on their way, and those that could not be read since the last retry.
    asked: BTreeSet<(BlockNumber, Address)>,
}

struct Pending {
    fetch: Fetch,
    rows: Vec<(TableId, Address)>,
    asked_at: Hand,
}

impl Fetches {
    fn ask(&mut self, tier: &Tier, rows: Vec<(TableId, Address)>, spans: Vec<Span>) {
        if !rows.is_empty() {
            let fetch = tier.reads.ask(Purpose::Use, spans);
            self.pending_bytes += fetch.bytes() as u64;
            self.pending.push_back(Pending { fetch, rows, asked_at: tier.hand });
        }
    }

    /// Where the hand was when the oldest fetch began that somebody waits for.
    pub fn oldest(&self) -> Option<Hand> {
        self.pending.front().map(|oldest| oldest.asked_at)
    }
}

impl Shard {
    /// Whether these ids, by table, may be looked up now. If not, it asks for the rows that are missing.
    ///
    /// They stay resident until rows are next [spilled](crate::Saver::spill).
    #[inline]
    pub fn fetch<I: Iterator<Item = RowId>>(
        &self,
        runs: impl IntoIterator<Item = (TableId, I)>,
        wait: &mut FetchWait,
    ) -> bool {
        if self.cold_rows() == 0 {
            return true;
        }
        let fetches = &mut *self.tier.fetches.borrow_mut();
        let is_crowded = wait.max_pending_bytes.is_some_and(|most| fetches.pending_bytes > most);
        if !fetches.pending.is_empty() && (fetches.ended < wait.until || (is_crowded && wait.until == 0)) {
            return false;
        }
        let runs = runs.into_iter().filter_map(|(table, ids)| Some((self.tables.get(&table)?, ids)));
        let (mut rows, mut spans, mut is_resident) = (Vec::new(), Vec::new(), true);
        find_cold(runs.flat_map(|(table, ids)| ids.map(move |id| (table, id))), |table, address, span| {
            is_resident = false;
            if fetches.asked.insert((span.block, address)) {
                rows.push((table, address));
                spans.push(span);
            }
        });
        fetches.ask(&self.tier, rows, spans);
        wait.until = if is_resident { 0 } else { fetches.ended + fetches.pending.len() as u64 };
        is_resident
    }

    /// As [`Self::fetch`], for the rows that deciding on an `entry` or applying it looks up.
    pub fn fetch_entry(&self, entry: &LogEntry, wait: &mut FetchWait) -> bool {
        match entry {
            _ if self.cold_rows() == 0 => true,
            LogEntry::Push(_) | LogEntry::Round(_) => self.fetch_pushes(entry.pushes(), wait),
            LogEntry::EarlierPush(push) => self.fetch_pushes([&self.upgrade_push(push)], wait),
            LogEntry::EarlierRound(round) => self.fetch_pushes(&self.upgrade_round(round).pushes, wait),
            LogEntry::Load { table, rows } => {
                let rows = self.tables.get(table).and_then(|it| rows.rows(it.spec.row_floats()).ok());
                self.fetch(rows.map(|rows| (*table, rows.map(|row| row.header.id))), wait)
            }
            _ => self.fetch(entry.removals().map(|(table, ids, _)| (table, ids.iter().copied())), wait),
        }
    }

    /// As [`Self::fetch`], for the rows of some `pushes`, and those that they nominate.
    pub fn fetch_pushes<'a>(&self, pushes: impl IntoIterator<Item = &'a Push>, wait: &mut FetchWait) -> bool {
        let nominated = |push: &'a Push| push.window().into_iter().flat_map(|it| it.nominees.rows().runs());
        let runs = pushes.into_iter().flat_map(|push| push.rows.runs().chain(nominated(push)));
        self.fetch(runs.map(|run| (run.table, run.ids())), wait)
    }

    /// As [`Self::fetch`], for the rows of a `read`, with any hot rows. One that is going to be refused needs none.
    pub fn fetch_read(&self, read: &Read, wait: &mut FetchWait) -> bool {
        if self.cold_rows() == 0 || read.rows.check().is_err() {
            return true;
        }
        let hot = self.hot_lists.asked_by(read).into_iter().flat_map(|it| it.both()).flat_map(RowList::runs);
        self.fetch(read.rows.runs().chain(hot).map(|run| (run.table, run.ids())), wait)
    }

    /// Asks for any cold rows, until so many `bytes` are on their way.
    pub fn fetch_any(&self, bytes: u64) {
        let fetches = &mut *self.tier.fetches.borrow_mut();
        if fetches.pending_bytes >= bytes / 2 {
            return;
        }
        let mut asked_bytes = fetches.pending_bytes;
        let tables = self.tables.values().filter(|it| it.count_cold() > 0);
        let (rows, spans) = tables
            .flat_map(|it| it.cold_rows().map(|(address, span)| ((it.rows_id, address), span)))
            .take_while(|(_, span)| {
                asked_bytes += span.bytes as u64;
                asked_bytes <= bytes
            })
            .filter(|&((_, address), span)| fetches.asked.insert((span.block, address)))
            .unzip();
        fetches.ask(&self.tier, rows, spans);
    }

    /// The size of the rows that are on their way.
    pub fn fetching_bytes(&self) -> u64 {
        self.tier.fetches.borrow().pending_bytes
    }

    /// It rises whenever a [`Self::fetch`] that has failed may succeed.
    pub fn fetch_progress(&self) -> u64 {
        self.tier.fetches.borrow().ended
    }

    /// Puts the rows that have been read into memory.
    pub fn take_fetched(&mut self) {
        let fetches = self.tier.fetches.get_mut();
        while let Some(Pending { fetch, rows, .. }) = fetches.pending.pop_front_if(|it| it.fetch.is_done()) {
            fetches.pending_bytes -= fetch.bytes() as u64;
            fetches.ended += 1;
            for (i, ((table, address), span)) in rows.into_iter().zip(fetch.spans()).enumerate() {
                // A compaction may have moved the row meanwhile, and deleted its extent.
                if let Some(table) =
                    self.tables.of_rows_mut(table).filter(|it| it.is_cold(address, span.block))
                {
                    let Some(row) = fetch.row(i, 0, span.bytes) else {
                        planted!(Bug::UnreadableRowPassesForNew, table.lose(address));
                        planted!(Bug::UnreadableRowPassesForNew, continue);
                        table.note_unreadable(address);
                        self.tier.reads.note_unreadable();
                        continue;
                    };
                    table.bring_back(address, row);
                }
                fetches.asked.remove(&(span.block, address));
            }
        }
    }

    /// Asks again for rows that could not be read, whether anyone needs them or not.
    pub fn fetch_unreadable(&self) {
        let (fetches, mut rows, mut spans) = (&mut *self.tier.fetches.borrow_mut(), Vec::new(), Vec::new());
        for table in self.tables.values() {
            for (address, span) in table.unreadable_rows(RETRIED_ROWS) {
                if fetches.asked.insert((span.block, address)) {
                    rows.push((table.rows_id, address));
                    spans.push(span);
                }
            }
        }
        fetches.ask(&self.tier, rows, spans);
    }

    /// Lets the rows that could not be read be asked for again.
    pub fn retry_unreadable(&mut self) {
        let fetches = self.tier.fetches.get_mut();
        fetches.asked.clear();
        fetches.ended += 1;
        self.tier.reads.retry();
    }
}
