//! Sending what rows hold outside any step: when a trainer asks for it, and when it has been held for too long.

use std::time::Duration;

use embank_wire::Time;
use embank_wire::timings::NEWS_INTERVAL;

use super::Shard;
use crate::command::Ticket;
use crate::config::{Handle, Mode};
use crate::lane::asking::{Occasion, Wanted};
use crate::lane::blocks::sort_by_table;
use crate::lane::common::Common;
use crate::lane::directory::Slot;
use crate::lane::writing::{drop_copies, push_held};
use crate::stream::{Outgoing, Pushes};

/// A solo flush sends the rows of a full cache in so many waves, two at a time, so that its pushes take little memory.
const FLUSH_WAVES: u64 = 16;
/// A smaller wave would not be worth its round trip.
const LEAST_WAVE_ROWS: usize = 1024;
/// In windows, news is renewed at every other tick, of which `max_read_delay` has four. Under a delay that would need
/// shorter ticks than this, lookups ask for news themselves.
const SHORTEST_TICK: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Flushes {
    /// Tickets that are done once so many pushes have met their fate, or else once the writer is closed.
    awaited: Vec<(Ticket, Option<u64>)>,
    /// Every flush waits for so many pushes, whatever its tables.
    least_awaited: u64,
    /// The flush that has rows left to send.
    unsent: Option<Unsent>,
    /// When the host last asked for news by the timer.
    asked_at: Time,
}

struct Unsent {
    ticket: Ticket,
    tables: Vec<Handle>,
    slots: Vec<Slot>,
    wave_rows: usize,
}

impl Flushes {
    /// Has a `ticket` done once so many `pushes` have met their fate, or with `None` once the writer is closed.
    pub fn add(&mut self, ticket: Ticket, pushes: Option<u64>) {
        self.awaited.push((ticket, pushes));
    }

    /// Has all later flushes wait for the first so many `pushes`.
    pub(super) fn always_await(&mut self, pushes: u64) {
        self.least_awaited = pushes;
    }

    pub(super) fn cancel(&mut self, ticket: Ticket) {
        self.awaited.retain(|flush| flush.0 != ticket);
    }

    pub(super) fn take_done(&mut self, pushes: &Pushes) -> impl Iterator<Item = Ticket> {
        let is_done =
            |count: Option<u64>| count.map_or(!pushes.has_writer(), |count| pushes.settled() >= count);
        self.awaited.extract_if(.., move |flush| is_done(flush.1)).map(|flush| flush.0)
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent.is_some()
    }
}

impl Shard {
    /// Sends what these `tables` hold, which are in order, and has the `ticket` done when that is acknowledged.
    pub fn flush(&mut self, lane: &mut Common, ticket: Ticket, tables: &[Handle]) {
        let (mut slots, mut wave_rows) = (Vec::new(), LEAST_WAVE_ROWS);
        if self.mode != Mode::Solo {
            // A host that leaves takes no step in which dropping its copies could matter.
            let changed =
                if self.leaves_at.is_some() { self.dirty_tables(lane, tables) } else { tables.to_vec() };
            changed.into_iter().for_each(|table| self.count_unrepeatable(lane, table));
            drop_copies(lane, self, tables);
            self.tell_of_empty_window(lane);
        } else if self.watermark.holds_any() {
            slots = lane
                .directory
                .select(&self.share, |it| it.held.exists() && tables.binary_search(&it.table).is_ok());
            sort_by_table(&mut slots, |&slot| lane.directory[slot].table);
            let row_bytes = slots.iter().map(|&slot| lane.directory.cost(lane.directory[slot].table)).max();
            let most_rows = lane.config.cache.bytes / u64::from(lane.config.shards) / row_bytes.unwrap_or(1);
            wave_rows = wave_rows.max((most_rows / FLUSH_WAVES) as usize);
        }
        self.flushes.unsent = Some(Unsent { ticket, tables: tables.to_vec(), slots, wave_rows });
        self.continue_flush(lane, false);
    }

    /// Sends the next waves of a flush, or all of them `at_once`, so that no later order overtakes it.
    pub fn continue_flush(&mut self, lane: &mut Common, at_once: bool) {
        let Some(mut flush) = self.flushes.unsent.take() else { return };
        while flush.slots.len() > flush.wave_rows && !at_once {
            if self.stream.pushes.pending().len() >= 2 {
                self.flushes.unsent = Some(flush);
                return;
            }
            push_held(lane, self, flush.slots.drain(..flush.wave_rows));
        }
        push_held(lane, self, flush.slots);
        let is_awaited = |push: &Outgoing| {
            push.tag.is_some()
                || push.receipt.runs.iter().any(|run| flush.tables.binary_search(&run.handle).is_ok())
        };
        let awaited = self.stream.pushes.pending().rposition(is_awaited).map_or(0, |last| last as u64 + 1);
        self.flushes
            .add(flush.ticket, Some(self.flushes.least_awaited.max(self.stream.pushes.settled() + awaited)));
    }

    /// When the timer that keeps `flush_interval` must next run, if there is anything for it to do.
    pub(super) fn flush_deadline(&self) -> Option<Time> {
        // A plain push would wait for a free-running host's open round, and so would its next part and its reads.
        let is_needed = self.mode != Mode::Synchronous && self.watermark.holds_any() && !self.is_in_round();
        is_needed.then(|| self.flush_timer.deadline())
    }

    /// The entries that the timer has passed since it last ran.
    pub(super) fn sweep(&mut self, now: Time) -> Vec<Slot> {
        self.flush_timer.advance(now, self.share.len()).map(|number| self.share.slot(number)).collect()
    }

    pub(super) fn push_old_gradients(&mut self, lane: &mut Common) {
        let slots = self.sweep(lane.now);
        push_held(lane, self, slots);
    }

    /// When it must next ask for news.
    ///
    /// A row in use must not be removed because its updates are being held, so even a host that pauses hears of a new
    /// retention. And in windows a lookup must find news within `max_read_delay`, however long a step or a round takes.
    pub(super) fn news_deadline(&self, lane: &Common) -> Option<Time> {
        let since = self.news.as_of.unwrap_or_default().max(self.flushes.asked_at);
        match self.windows {
            _ if self.stepping.is_some() => None,
            Some(_) => {
                // All shards go by the same ticks, so that those of one server share a frame.
                let tick = (lane.config.cache.max_read_delay / 4).clamp(SHORTEST_TICK, NEWS_INTERVAL / 2);
                Some(Time((since + tick * 3 / 2).0.next_multiple_of(tick.as_nanos() as u64)))
            }
            None => self.watermark.holds_any().then(|| since + NEWS_INTERVAL),
        }
    }

    pub(super) fn heed_retentions(&mut self, lane: &mut Common) {
        self.drop_spoiled_copies(lane);
        if self.watermark.holds_any()
            && let Some(longest) = self.news.trained_limits(&lane.tables).flush_interval
        {
            self.flush_timer.shorten(longest);
        }
    }

    pub(super) fn renew_news(&mut self, lane: &mut Common) {
        if self.news_deadline(lane).is_some_and(|deadline| deadline <= lane.now) {
            let mut wanted = Wanted::new(self.step, self);
            wanted.add_news(self);
            wanted.ask(Occasion::Lookup, lane, self);
            self.flushes.asked_at = lane.now;
        }
    }

    pub(super) fn drop_spoiled_copies(&mut self, lane: &mut Common) {
        if self.stepping.is_some() || (self.spoiled.is_empty() && self.overfull.is_empty()) {
            return;
        }
        self.spoiled.append(&mut self.overfull);
        let tables = lane.tables.sorted(&std::mem::take(&mut self.spoiled));
        let is_meant = |id| lane.tables.find(id).is_some_and(|table| tables.binary_search(&table).is_ok());
        self.stream.reads.forget_versions(is_meant);
        drop_copies(lane, self, &tables);
    }
}
