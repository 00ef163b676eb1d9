//! A host's cache of one shard. It carries out the group's orders one after another, and what it then does follows
//! from those and from the shard's answers alone.
//!
//! [`ShardCache::begin_step`] and [`ShardCache::finish_step`] show a step from top to bottom. The first half is what
//! trainers wait for. The second is done while they compute.

mod asking;
mod batches;
mod buffers;
mod claims;
mod copies;
mod execute;
mod flush_timer;
mod forecast;
mod index;
mod joint;
mod pages;
mod plan;
mod planted_bugs;
mod reading;
mod replies;
mod reports;
pub(crate) mod room;
mod solitude;
mod state;
mod terms;
mod watermark;
mod writing;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use embank_planted::planted;
use embank_rows::{ShardId, TableId};
use embank_wire::{Cause, Error, Fingerprint, Landmark, LogIndex, ReadKind, RequestBody, Retention, Time};

use self::asking::{Occasion, Wanted};
use self::flush_timer::FlushTimer;
use self::forecast::ExpectedPushes;
use self::plan::{Calendar, Plan};
use self::reading::Reader;
use self::state::{State, TableState};
use crate::command::{Event, JointStep, Order, Report, Ticket};
use crate::config::{Handle, HostConfig, Mode};
use crate::date::Date;
use crate::stream::{Destination, Stream};

/// How long after its beginning the second half of a step waits for the trainers to take their next rows. If it began at once, it
/// would keep the cores on which they are about to wake.
const RIGHT_OF_WAY: Duration = Duration::from_millis(4);
/// A host that holds a table's updates asks for news of it after so long without any, whatever its `max_read_delay` is.
/// A new `max_rows` comes into force after twice this at the soonest.
const NEWS_INTERVAL: Duration = Duration::from_secs(1);
/// A solo flush sends the rows of a full cache in so many waves, two at a time, so that its pushes take little memory.
const FLUSH_WAVES: u64 = 16;
/// A smaller wave would not be worth its round trip.
const LEAST_WAVE_ROWS: usize = 1024;

struct UnsentFlush {
    ticket: Ticket,
    tables: Vec<Handle>,
    slots: Vec<index::Slot>,
    wave_rows: usize,
}

pub(crate) struct ShardCache {
    state: State,
    reader: Reader,
    calendar: Calendar,
    expected: ExpectedPushes,
    flush_timer: FlushTimer,
    /// When it last asked about the tables whose updates it holds.
    asked_at: Time,
    /// The orders that wait for the step under way to be finished.
    orders: VecDeque<Arc<Order>>,
    /// The step that is begun and not finished.
    plan: Option<Plan>,
    /// Until when its second half gives way to the trainers, unless they need it or another order comes.
    gives_way_until: Option<Time>,
    /// Whether the group waits to hear that it may give another step.
    owes_ready: bool,
    /// Whether the latest step has a peek, whose answer shows that every host has taken that step.
    has_peeked: bool,
    /// Whether the group has been told that the open round waits, for other hosts or for room.
    has_reported_wait: bool,
    /// Tickets that are done once so many pushes have met their fate, or else once the writer is closed.
    flushes: Vec<(Ticket, Option<u64>)>,
    /// The flush that has rows left to send.
    unsent: Option<UnsentFlush>,
    /// When the host leaves its job, even if its round is still open.
    leaves_at: Option<Time>,
    /// The tables whose copies may be wrong. They are dropped once no step is under way.
    spoiled: Vec<Handle>,
    /// The last position that the shard could not vouch for.
    unvouched: Option<LogIndex>,
    fingerprints: BTreeMap<TableId, Fingerprint>,
    requests: Vec<(RequestBody, bool)>,
    /// When there is next something to do.
    wakes_at: Option<Time>,
}

impl ShardCache {
    pub fn new(shard: ShardId, config: Arc<HostConfig>) -> Self {
        Self {
            flush_timer: FlushTimer::new(config.cache.flush_interval),
            asked_at: Time::default(),
            state: State::new(shard, config),
            reader: Reader::default(),
            calendar: Calendar::new(),
            expected: ExpectedPushes::default(),
            orders: VecDeque::new(),
            plan: None,
            gives_way_until: None,
            owes_ready: false,
            has_peeked: false,
            has_reported_wait: false,
            flushes: Vec::new(),
            unsent: None,
            leaves_at: None,
            spoiled: Vec::new(),
            unvouched: None,
            fingerprints: BTreeMap::new(),
            requests: Vec::new(),
            wakes_at: None,
        }
    }

    pub fn handle_order(&mut self, now: Time, order: &Arc<Order>) {
        let State { stream, watermark, .. } = &mut self.state;
        // These must not queue behind a round that may never close.
        match **order {
            Order::Leave => _ = self.leaves_at.get_or_insert(now + self.state.config.leave_timeout),
            Order::LeaveNow | Order::EndHistory | Order::Stop { .. } => self.leaves_at = Some(now),
            Order::AskWhoIsMissing => stream.pushes.ask_who_is_missing(true),
            Order::Step(_) => stream.pushes.ask_who_is_missing(false),
            // It is carried out once more in its turn, since the step of that round may still be queued.
            Order::Adopt(table, generation) => claims::follow(table, generation, &mut self.state),
            Order::Date { call, at } => {
                return watermark.note_call(call, Date { position: stream.seen.position, time: at });
            }
            // Nor must these, once their tables are open.
            Order::Train(ref tables) | Order::AskGenerations { ref tables, .. }
                if tables.iter().all(|table| self.state.tables.contains_key(table)) =>
            {
                self.carry_out(order);
                return self.wake();
            }
            _ => {}
        }
        self.orders.push_back(order.clone());
        self.wake();
    }

    pub fn handle_link(&mut self, is_connected: bool) {
        planted!(Bug::FailoverForgetsCopies, self.spoiled.extend(self.state.tables.keys()));
        self.state.stream.handle_link(is_connected);
        if self.state.config.job.is_some() {
            self.state.reports.add(Report::Link(is_connected));
        }
        self.wake();
    }

    pub fn handle_slow_link(&mut self, now: Time) {
        self.state.stream.handle_slow_link(now);
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.wakes_at.is_some_and(|at| at <= now)
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.wakes_at
    }

    /// Does all that can be done, except for the second half of a step.
    pub fn advance(&mut self, now: Time) {
        self.state.now = now;
        self.leave_if_due();
        self.drop_spoiled_copies();
        if self.has_reported_wait && !self.is_in_round() {
            self.has_reported_wait = false;
            self.state.reports.add(Report::Waiting(None));
        }
        while self.orders.front().is_some_and(|order| self.may_carry_out(order)) {
            let order = self.orders.pop_front().expect("it was just looked at");
            self.continue_flush(true);
            self.carry_out(&order);
        }
        self.continue_flush(false);
        self.heed_retentions();
        if self.spoiled.is_empty() {
            self.reader.serve(self.plan.is_none(), &mut self.state);
        }
        self.state.recall_overtaken_rows();
        let is_needed = self.reader.has_lookups() && !self.reader.is_peeking(&self.state);
        self.gives_way_until.take_if(|until| *until <= now || !self.orders.is_empty() || is_needed);
        if self.flush_deadline().is_some_and(|deadline| deadline <= now) {
            self.push_old_gradients();
        }
        self.report_progress();
        self.poll_requests();
        let timers = [self.flush_deadline(), self.news_deadline(), self.leaves_at, self.gives_way_until];
        self.wakes_at = timers.into_iter().flatten().chain(self.state.stream.deadline()).min();
        planted!(Bug::DefaultRowOnTimeout, planted_bugs::wake_soon(&mut self.wakes_at, &self.state));
    }

    /// Does the second half of a step, unless there is none or its peek is unanswered. Returns whether it did.
    pub fn finish_step_if_due(&mut self, now: Time) -> bool {
        let is_due =
            self.plan.is_some() && self.gives_way_until.is_none() && !self.reader.is_peeking(&self.state);
        if is_due {
            self.state.now = now;
            self.finish_step();
            self.advance(now);
        }
        is_due
    }

    /// Hands over what it has to say to its shard and to the group. Returns whether there were any requests.
    pub fn take_output(
        &mut self,
        requests: &mut Vec<(ShardId, Landmark, Fingerprint, RequestBody, bool)>,
        events: &mut Vec<Event>,
    ) -> bool {
        let (shard, has_requests) = (self.state.shard, !self.requests.is_empty());
        requests.extend(self.requests.drain(..).map(|(body, is_retry)| {
            let fingerprint = Fingerprint::of(body.table_ids().map(|id| self.fingerprints.get(&id).copied()));
            (shard, self.state.stream.seen, fingerprint.unwrap_or_default(), body, is_retry)
        }));
        events.extend(self.state.reports.take().map(|report| Event(shard, report)));
        has_requests
    }

    pub fn check_invariants(&self) {
        let stream = &self.state.stream;
        let asked = stream.reads.pending().flat_map(|it| &it.sections).flat_map(|it| match &it.destination {
            Destination::Copies(slots) | Destination::LaterCopies(slots) | Destination::Leases(slots) => {
                &slots[..]
            }
            Destination::Trainer { .. } | Destination::Generations(_) => &[],
        });
        let pushed =
            stream.pushes.pending().flat_map(|it| &it.blocks).flat_map(|it| &it.entries).map(|it| &it.0);
        let planned = self.plan.iter().flat_map(|plan| &plan.pinned).flatten().chain(&self.expected.slots);
        let planned = planned.chain(self.calendar.values().flatten());
        self.state.copies.check_invariants(
            asked.chain(pushed).chain(planned).copied().chain(self.reader.pinned()),
            self.reader.parked_copies(),
        );
        for (&table, known) in &self.state.tables {
            let dirty = self.state.copies.select(|entry| entry.table == table && entry.held.exists());
            assert_eq!(dirty.len(), known.dirty_rows, "a table's dirty rows are counted");
        }
        let dirty_rows = self.state.tables.values().map(|known| known.dirty_rows).sum::<usize>();
        let copies = &self.state.copies;
        let held =
            copies.select(|it| it.held.exists()).into_iter().map(|it| copies.held.note(copies[it].held));
        assert_eq!(self.state.held_updates, held.map(|it| u64::from(it.updates)).sum::<u64>());
        assert_eq!(self.state.watermark.held_rows(), dirty_rows, "the watermark covers every dirty row");
    }

    /// Takes the stream's requests, and has each say whose it is and how far the host has delivered its updates.
    fn poll_requests(&mut self) {
        let State { stream, watermark, tables, config, now, .. } = &mut self.state;
        // This runs often, and most tables have no `ttl`.
        let expiring = tables.values().filter(|it| it.ttl.is_some() && watermark.trains(it.table.info.id));
        let for_expiry =
            expiring.map(|known| Retention { ttl: known.ttl, ..known.retention }.heartbeat()).min();
        stream.set_heartbeat(for_expiry.or(watermark.trains_any().then(|| Retention::default().heartbeat())));
        let mut current = None;
        while let Some((mut request, is_retry)) = stream.poll(*now) {
            let signature = match &mut request {
                RequestBody::Push(push, attempt) => Some((&mut push.author, &mut attempt.progress)),
                RequestBody::Read(read) => Some((&mut read.author, &mut read.progress)),
                RequestBody::Open(_) | RequestBody::Close(_) => None,
            };
            if let Some((author, progress)) = signature {
                *author = config.author();
                progress.clone_from(current.get_or_insert_with(|| watermark.progress(stream)));
                if for_expiry.is_some() {
                    progress.name = config.name();
                }
            }
            self.requests.push((request, is_retry));
        }
    }

    /// The first half of a step: all that the next step's lookups need, and nothing else.
    fn begin_step(&mut self, step: Arc<JointStep>) {
        // A push has the date of its oldest update, which must not be taken for that of this step's.
        let may_expire = |known: &TableState| known.dirty_rows > 0 && known.retention.ttl.is_some();
        if self.state.mode != Mode::Synchronous
            && self.flush_timer.is_overdue(self.state.now)
            && self.state.tables.values().any(may_expire)
        {
            self.push_old_gradients();
        }
        let state = &mut self.state;
        writing::stop_merging_rowless(state);
        if state.tables.values().all(|known| known.dirty_rows == 0) {
            self.flush_timer.skip_to(state.now);
        }
        for gradients in &step.tables {
            if let Some(known) = state.tables.get_mut(&gradients.table.handle) {
                known.oldest_gathered = None;
            }
        }
        claims::begin_step(&step, state);
        state.count_step(&step);
        std::mem::take(&mut self.expected).settle(state);
        if state.mode == Mode::FreeRunning {
            plan::make_due(
                self.flush_timer.advance(state.now, state.copies.slots()),
                state,
                &mut self.calendar,
            );
        }
        let mut plan = Plan::new(step, state, &mut self.reader.batches, &mut self.calendar);
        state.step += 1;
        match state.mode {
            Mode::Solo => execute::hold(&mut plan, state),
            Mode::Synchronous => writing::push_first_part(&mut plan, state),
            // Its one part goes before the peek, which would otherwise lack this host's own gradients.
            Mode::FreeRunning => writing::push_rest(&plan, state),
        }
        self.has_peeked = self.reader.begin_step(state);
        self.gives_way_until = (!plan.step.next.is_empty()).then(|| state.now + RIGHT_OF_WAY);
        (self.plan, self.owes_ready) = (Some(plan), true);
    }

    /// The second half: the other rows' gradients, the reads for later steps, and joining the next step's batches.
    fn finish_step(&mut self) {
        let (Some(mut plan), state) = (self.plan.take(), &mut self.state) else { return };
        plan.add_cold_rows(state);
        execute::hold(&mut plan, state);
        if state.mode != Mode::FreeRunning {
            writing::push_rest(&plan, state);
        }
        state.watermark.finish_calls_before(plan.step.calls.end);
        self.reader.prefetch(&plan.step.announced, state);
        if let Some(batches) = self.reader.batches_of(state.step).filter(|_| state.mode == Mode::Synchronous)
        {
            let due = self.calendar.get(&state.step).map(Vec::as_slice);
            self.expected =
                ExpectedPushes::announce(batches.chain(due), writing::room_in_round(&plan, state), state);
        }
        if let Some(batches) = self.reader.batches_of(state.step) {
            asking::ask_for_leases(batches, state);
        }
        self.reader.batches.release(&plan.step.finished, state);
        plan.pinned.iter().for_each(|slots| state.copies.unpin_all(slots));
        self.reader.batches.join_ahead(&plan.step.next, state);

        if self.flush_deadline().is_some() {
            self.push_old_gradients();
        }
    }

    fn may_carry_out(&self, order: &Order) -> bool {
        let Stream { pushes, reads, .. } = &self.state.stream;
        match order {
            Order::Lookup { .. }
            | Order::Cancel(_)
            | Order::AskWhoIsMissing
            | Order::Leave
            | Order::Adopt(..) => true,
            _ if self.plan.is_some() => false,
            // Nothing is ever more than one round ahead, so a read that is asked again finds the same rows. Each shard
            // goes on as soon as its own round is over, which keeps the links busy while the others' are replicated.
            Order::Step(_) if self.state.mode == Mode::Synchronous => {
                pushes.pending().len() == 0 && reads.pending().all(|it| it.kind == ReadKind::Plain)
            }
            _ => true,
        }
    }

    fn is_in_round(&self) -> bool {
        self.plan.is_some() || self.state.stream.pushes.pending().any(|push| push.tag.is_some())
    }

    fn carry_out(&mut self, order: &Order) {
        let state = &mut self.state;
        match order {
            Order::Open(table) => {
                if state.stream.seen.history != table.history {
                    state.stream.begin_history(table.history);
                }
                self.fingerprints.insert(table.info.id, table.info.fingerprint());
                if state.tables.contains_key(&table.handle) {
                    writing::drop_copies(&[table.handle], state);
                }
                let known =
                    state.tables.entry(table.handle).or_insert_with(|| TableState::new(table.clone()));
                (known.table, known.is_unreadable) = (table.clone(), false);
            }
            Order::Forget(table) => {
                if let Some(known) =
                    state.tables.get(table).filter(|it| it.table.history == state.stream.seen.history)
                {
                    self.fingerprints.remove(&known.table.info.id);
                }
                writing::forget(*table, &Cause::TableDropped { table: None }.into(), state)
            }
            Order::EndHistory => {
                self.give_up(&Error::HistoryChanged);
                self.state.stream.pushes.end_history();
                self.state.stream.reads.end_history();
                self.state.stream.begin_history(self.state.stream.seen.history);
                self.state.watermark.end_history();
            }
            Order::Prefetch(batches) => {
                self.reader
                    .prefetch(&Vec::from_iter(batches.iter().map(|it| (state.step, it.clone()))), state);
            }
            Order::Release(batches) => {
                self.reader.batches.release(batches, state);
                self.reader.cancel_unwanted_reads(state);
            }
            Order::Lookup { ticket, rows, horizon } => {
                rows.upgrade().inspect(|rows| self.reader.begin_lookup(*ticket, rows, *horizon, state));
            }
            Order::Read { ticket, rows } => {
                rows.upgrade().inspect(|rows| asking::ask_exactly(*ticket, rows, state));
            }
            Order::Cancel(ticket) => {
                self.reader.cancel(*ticket, state);
                self.flushes.retain(|flush| flush.0 != *ticket);
            }
            Order::Step(step) if state.config.job.is_some() || step.touches(state.shard) => {
                self.begin_step(step.clone())
            }
            Order::Step(step) => {
                claims::begin_step(step, state);
                state.count_step(step);
                state.watermark.finish_calls_before(step.calls.end);
                self.reader.batches.release(&step.finished, state)
            }
            Order::Flush { ticket, tables } => self.flush(*ticket, tables),
            Order::Overwrite { ticket, batch, values, generation } => {
                writing::overwrite(batch, values.get(), *generation, state);
                self.flushes.push((*ticket, Some(state.stream.pushes.count())));
            }
            Order::Evict(tables) => {
                writing::drop_copies(tables, state);
                for table in tables {
                    if let Some(known) = state.tables.get_mut(table) {
                        known.heard = None;
                        known.solitude.stop_watching();
                    }
                }
            }
            Order::Train(tables) => {
                for known in tables.iter().filter_map(|table| state.tables.get(table)) {
                    state.watermark.set_trained(known.table.info.id, true);
                    state.stream.pushes.keep_writer();
                }
                // If the job ends before its last trainer has come and asked, the step goes by this answer.
                if state.config.trainers() > 1 {
                    asking::ask_for_generations(None, tables, state);
                }
            }
            Order::AskGenerations { ticket, tables } => {
                asking::ask_for_generations(Some(*ticket), tables, state)
            }
            Order::Adopt(table, generation) => claims::follow(*table, *generation, state),
            Order::Regroup { config, tables } => self.begin_term(config, tables),
            Order::Settle(ticket) => self.flushes.push((*ticket, Some(state.stream.pushes.count()))),
            Order::AskWhoIsMissing
            | Order::Leave
            | Order::LeaveNow
            | Order::RowsTaken
            | Order::Date { .. } => {}
            Order::Stop { ticket, reason } => {
                self.give_up(reason);
                self.flushes.push((*ticket, None));
            }
        }
        self.handle_events();
    }

    fn flush(&mut self, ticket: Ticket, tables: &[Handle]) {
        let state = &mut self.state;
        let mut tables = Vec::from_iter(tables.iter().copied().filter(|it| state.tables.contains_key(it)));
        tables.sort();
        let dirty = Vec::from_iter(tables.iter().copied().filter(|table| state.tables[table].dirty_rows > 0));
        let (mut slots, mut wave_rows) = (Vec::new(), LEAST_WAVE_ROWS);
        if state.mode == Mode::Solo {
            if let Some(row_bytes) = dirty.iter().map(|table| state.tables[table].table.row_bytes).max() {
                slots = state.copies.select(|it| it.held.exists() && dirty.binary_search(&it.table).is_ok());
                slots.sort_by_key(|&slot| state.copies[slot].table);
                let most_rows = state.config.cache.bytes / state.config.shards as u64 / u64::from(row_bytes);
                wave_rows = wave_rows.max((most_rows / FLUSH_WAVES) as usize);
            }
        } else {
            // A host that leaves takes no step in which dropping its copies could matter.
            let changed = if self.leaves_at.is_some() { &dirty } else { &tables };
            changed.iter().for_each(|&table| state.count_unrepeatable(table));
            writing::drop_copies(&tables, state);
        }
        self.unsent = Some(UnsentFlush { ticket, tables, slots, wave_rows });
        self.continue_flush(false);
    }

    /// Sends the next waves of a flush, or all of them `at_once`, so that no later order overtakes it.
    fn continue_flush(&mut self, at_once: bool) {
        let (Some(flush), state) = (&mut self.unsent, &mut self.state) else { return };
        while flush.slots.len() > flush.wave_rows && !at_once {
            if state.stream.pushes.pending().len() >= 2 {
                return;
            }
            writing::push_held(flush.slots.drain(..flush.wave_rows).as_slice(), state);
        }
        let Some(UnsentFlush { ticket, tables, slots, .. }) = self.unsent.take() else { return };
        if !slots.is_empty() {
            writing::push_held(&slots, state);
        }
        let is_meant = |table: &Handle| tables.binary_search(table).is_ok();
        let pushes = &state.stream.pushes;
        let is_awaited = |push: &crate::stream::Outgoing| {
            push.tag.is_some() || push.blocks.iter().any(|it| is_meant(&it.handle))
        };
        let awaited = pushes.pending().rposition(is_awaited).map_or(0, |last| last as u64 + 1);
        self.flushes.push((ticket, Some(pushes.settled() + awaited)));
    }

    fn give_up(&mut self, reason: &Error) {
        let state = &mut self.state;
        for table in Vec::from_iter(state.tables.keys().copied()) {
            writing::forget(table, reason, state);
        }
        state.stream.pushes.give_up(reason);
        for question in state.stream.reads.cancel(|_| true) {
            self.reader.handle_answer(question, &[], state.now, state);
        }
    }

    fn drop_spoiled_copies(&mut self) {
        if self.plan.is_none() && !self.spoiled.is_empty() {
            self.spoiled.sort();
            self.state.stream.reads.forget_versions(&self.spoiled);
            writing::drop_copies(&std::mem::take(&mut self.spoiled), &mut self.state);
        }
    }

    /// When the timer that keeps `flush_interval` must next run, if there is anything for it to do.
    fn flush_deadline(&self) -> Option<Time> {
        let State { mode, tables, .. } = &self.state;
        // A plain push would wait for a free-running host's open round, and so would its next part and its reads.
        let is_needed = *mode != Mode::Synchronous && !self.is_in_round();
        (is_needed && tables.values().any(|known| known.dirty_rows > 0)).then(|| self.flush_timer.deadline())
    }

    /// When it must next ask about the tables whose updates it holds, if there are any.
    fn news_deadline(&self) -> Option<Time> {
        let held = self.state.tables.values().filter(|known| known.dirty_rows > 0 && self.plan.is_none());
        let oldest = held.map(|known| known.heard.map(|(as_of, _)| as_of).unwrap_or_default()).min()?;
        Some(oldest.max(self.asked_at) + NEWS_INTERVAL)
    }

    /// A row in use must not be removed because its updates are being held. So even a host that pauses hears of a new
    /// retention.
    fn heed_retentions(&mut self) {
        if self.plan.is_none() {
            let tables = self.state.tables.iter_mut();
            let limited =
                tables.filter_map(|(&it, known)| std::mem::take(&mut known.holds_too_much).then_some(it));
            self.spoiled.extend(limited);
            self.drop_spoiled_copies();
        }
        let is_due = self.news_deadline().is_some_and(|deadline| deadline <= self.state.now);
        let mut wanted = is_due.then(|| Wanted::new(self.state.step, &self.state));
        for (&table, known) in self.state.tables.iter().filter(|(_, known)| known.dirty_rows > 0) {
            known
                .retention
                .flush_interval()
                .into_iter()
                .for_each(|longest| self.flush_timer.shorten(longest));
            if let Some(wanted) = wanted.as_mut().filter(|_| !known.is_unreadable) {
                wanted.add_table(table, &self.state);
            }
        }
        wanted.into_iter().for_each(|wanted| wanted.ask(Occasion::Lookup, &mut self.state));
        if is_due {
            self.asked_at = self.state.now;
        }
    }

    fn push_old_gradients(&mut self) {
        let slots = Vec::from_iter(self.flush_timer.advance(self.state.now, self.state.copies.slots()));
        writing::push_held(&slots, &mut self.state);
    }

    fn report_progress(&mut self) {
        // No host of a synchronous job gets more than one step ahead of another.
        let have_all_stepped = self.state.mode != Mode::Synchronous || self.has_peeked || !self.is_in_round();
        let state = &mut self.state;
        let pushes = &state.stream.pushes;
        let is_ready = self.owes_ready && self.plan.is_none() && have_all_stepped && writing::has_room(state);
        let is_done =
            |count: Option<u64>| count.map_or(!pushes.has_writer(), |count| pushes.settled() >= count);
        for (ticket, _) in self.flushes.extract_if(.., |flush| is_done(flush.1)) {
            state.reports.add(Report::Done(ticket));
        }
        if is_ready {
            self.owes_ready = false;
            state.reports.add(Report::Ready);
        }
    }

    fn wake(&mut self) {
        self.wakes_at = Some(Time::default());
    }
}
