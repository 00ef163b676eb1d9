//! What a lane keeps for one shard: its conversation, how far it has come in the step, and the lists of its rows. What it
//! does follows from the group's orders and from the shard's answers alone.
//!
//! [`step`] shows a step from top to bottom.

pub(crate) mod claims;
mod drain;
mod evictions;
mod flush;
mod flush_timer;
mod news;
mod replies;
mod solitude;
mod step;
mod table_dates;
mod terms;
mod watermark;
mod windows;

use std::sync::Arc;
use std::time::Duration;

use embank_planted::planted;
use embank_rows::{ShardId, prefetch_at};
use embank_wire::{Error, LogIndex, Request, RequestBody, Retention, Time};

use self::claims::Claims;
use self::flush::Flushes;
use self::flush_timer::FlushTimer;
pub(crate) use self::news::{Clocks, News};
pub(crate) use self::step::{Chore, Step};
use self::step::{Prepared, Stepping};
pub(crate) use self::watermark::{DateNumber, Verdict, Watermark};
use self::windows::Windows;
use super::answers::{self, Arrived, Destination, Purpose};
use super::asking::{self, Occasion, Wanted};
use super::cohorts::{Cohort, CohortId};
use super::common::Common;
use super::directory::{Share, Slot};
use super::joint::{Joint, Joints};
use super::lookups::{self, Fetch, Lookup};
use super::policy::forecast::ExpectedPushes;
use super::policy::leased::Calendar;
use super::values::Buffer;
use super::writing;
use crate::ahead::prefetch_first;
use crate::command::{Report, Ticket};
use crate::config::{Handle, HostConfig, Mode};
use crate::stream::{Question, ReadNumber, Stream};

/// A shard that gets none of a step's rows hears of it this soon. It would take a longer silence for a break in
/// training, under a `ttl` that the host has yet to hear of.
const STEP_NOTICE: Duration = Duration::from_millis(500);

pub(crate) struct Shard {
    pub id: ShardId,
    /// It turns solo when the host leaves its job.
    pub mode: Mode,
    /// The step that lookups are now for: one more than the last that was begun.
    pub step: u64,
    pub stream: Stream<Destination>,
    pub news: News,
    pub claims: Claims,
    /// Those of the latest step that it has begun, which every push of gradients carries.
    pub positions: embank_wire::Positions,
    pub watermark: Watermark,

    pub share: Share,
    pub joints: Joints,
    pub calendar: Calendar,
    expected: ExpectedPushes,
    /// Whether a round of the present term has closed.
    pub has_closed_round: bool,
    /// If a synchronous job is in windows.
    pub windows: Option<Windows>,
    /// Answers that wait for their step to be recorded.
    pub parked: Vec<Arrived>,
    /// Counts what has happened to its entries, so that work which was done ahead can tell whether it still holds.
    pub changes: u64,

    /// The step that waits for the last round to end, the one that is begun, and what is ready for the next.
    queued: Option<Arc<Step>>,
    pub stepping: Option<Stepping>,
    prepared: Option<Prepared>,
    /// Whether the last round was over when that step came.
    has_time: bool,
    pub lookups: Vec<Lookup>,
    /// Exact reads that wait for that step to be finished.
    pub reads: Vec<Arc<Fetch>>,
    /// The latest peek, and the latest read of news alone.
    peek: ReadNumber,
    pub news_read: ReadNumber,
    /// Until when the queued step waits for that read.
    awaits_news_until: Option<Time>,
    /// Whether the latest step has a peek, whose answer shows that every host has taken that step.
    has_peeked: bool,
    /// Whether the group waits to hear that it may give another step.
    owes_ready: bool,
    /// Whether the group has been told that the open round waits, for other hosts or for room.
    has_reported_wait: bool,
    /// Whether the group has been told of a connection on which nothing has come yet.
    pub has_untried_link: bool,
    /// The lowest [`Joint::outdated_at`], or lower.
    outdated_at: u64,
    /// The highest [`news::Standing::shared_until`].
    shared_until: u64,

    pub flushes: Flushes,
    flush_timer: FlushTimer,
    /// When the host leaves its job, even if its round is still open.
    pub leaves_at: Option<Time>,
    /// That time, as long as it may yet be put off.
    leaves_at_first: Option<Time>,
    /// The pushes that a host made before it left its job, of which no entry knows.
    pub left_after: u64,
    /// The tables whose copies may be wrong, and those that hold too much. They are dropped once no step is under way.
    pub spoiled: Vec<Handle>,
    overfull: Vec<Handle>,
    /// The last position that the shard could not vouch for.
    unvouched: Option<LogIndex>,
    /// When there is next something to do.
    pub wakes_at: Option<Time>,
}

impl Shard {
    pub fn new(id: ShardId, config: &HostConfig) -> Self {
        Self {
            id,
            mode: config.mode(),
            step: config.first_step(),
            stream: Stream::new(),
            news: News::new(),
            claims: Claims::default(),
            positions: Default::default(),
            watermark: Watermark::default(),
            share: Share::new(config.cache.row_budget() / u64::from(config.shards)),
            joints: Joints::default(),
            calendar: Calendar::new(config.first_step()),
            expected: ExpectedPushes::default(),
            has_closed_round: false,
            windows: None,
            parked: Vec::new(),
            changes: 0,
            queued: None,
            stepping: None,
            prepared: None,
            has_time: false,
            lookups: Vec::new(),
            reads: Vec::new(),
            peek: ReadNumber::default(),
            news_read: ReadNumber::default(),
            awaits_news_until: None,
            has_peeked: false,
            owes_ready: false,
            has_reported_wait: false,
            has_untried_link: false,
            outdated_at: u64::MAX,
            shared_until: 0,
            flushes: Flushes::default(),
            flush_timer: FlushTimer::new(config.cache.flush_interval),
            leaves_at: None,
            leaves_at_first: None,
            left_after: 0,
            spoiled: Vec::new(),
            overfull: Vec::new(),
            unvouched: None,
            wakes_at: None,
        }
    }

    /// Asks memory for the shard itself. With hundreds of shards and few rows, waiting for one part of it after another is
    /// most of a lane's work.
    pub fn prefetch_self(&self) {
        prefetch_at(std::ptr::from_ref(self).cast(), size_of::<Self>());
    }

    /// The same for its short lists.
    pub fn prefetch_lists(&self) {
        self.stream.prefetch();
        self.joints.prefetch();
        self.watermark.prefetch();
        prefetch_first(&self.lookups);
        prefetch_first(&self.parked);
    }

    /// Does all that can be done, apart from beginning a step and from [chores](Chore).
    pub fn advance(&mut self, lane: &mut Common) {
        if self.has_reported_wait && !self.is_in_round() {
            self.has_reported_wait = false;
            lane.reports.add(self.id, Report::Waiting(None));
        }
        if self.is_between_steps() {
            std::mem::take(&mut self.reads).iter().for_each(|fetch| asking::ask_exactly(lane, self, fetch));
        }
        self.continue_flush(lane, false);
        self.heed_retentions(lane);
        self.renew_news(lane);
        // A lookup that lacks some updates follows the report of their loss.
        let has_unreported_loss = self.stepping.as_ref().is_some_and(|it| !it.lost.is_empty());
        if self.spoiled.is_empty() && !has_unreported_loss && !self.lookups.is_empty() {
            lookups::serve(lane, self);
        }
        if self.mode == Mode::Solo && self.stepping.is_none() && self.share.budget.is_exceeded() {
            let evicted = lane.directory.evict(&mut self.share, &lane.reports);
            writing::push_held(lane, self, evicted.iter().copied());
            lane.unpin_all(&mut self.share, &evicted, |&slot| slot);
        }
        self.recall_overtaken_rows(lane);
        if self.flush_deadline().is_some_and(|deadline| deadline <= lane.now) {
            self.push_old_gradients(lane);
        }
        self.report_progress(lane);
        self.poll_requests(lane);
        let timers = [
            self.flush_deadline(),
            self.news_deadline(lane),
            self.leaves_at,
            self.gives_way_until(lane),
            self.awaits_news_until,
        ];
        self.wakes_at = timers.into_iter().flatten().chain(self.stream.deadline()).min();
        planted!(Bug::DefaultRowOnTimeout, super::planted_bugs::wake_soon(self, lane.now));
    }

    /// Takes the stream's requests, and has each say whose it is and how far the host has delivered its updates.
    pub fn poll_requests(&mut self, lane: &mut Common) {
        self.note_closed_rounds();
        let for_expiry = self.news.trained_limits(&lane.tables).heartbeat;
        let trains_any = !lane.tables.summary().trained.is_empty();
        let idle = for_expiry.or(trains_any.then(|| Retention::default().heartbeat()));
        // Rounds reach every shard, and a host that holds updates asks for news.
        let is_quiet = self.mode == Mode::Solo && self.is_between_steps() && !self.watermark.holds_any();
        let owes_word = is_quiet && self.watermark.has_unreported_steps();
        self.stream.set_heartbeat(idle.map(|it| if owes_word { it.min(STEP_NOTICE) } else { it }));
        while let Some((mut body, is_retry)) = self.stream.poll(lane.now) {
            let (seen, author) = (self.stream.seen, lane.signature.author);
            let progress = match &mut body {
                RequestBody::Push(push, attempt) => {
                    (push.author, push.is_solo) = (author, lane.signature.is_solo);
                    Some(&mut attempt.progress)
                }
                RequestBody::Read(read) => {
                    (read.author, read.unheard) =
                        (author, lane.tables.opened_since(self.news.tables_heard.0));
                    Some(&mut read.progress)
                }
                RequestBody::Open(_) | RequestBody::Close(_) => None,
            };
            let summary = lane.tables.summary();
            if let Some(progress) = progress {
                *progress = self.watermark.progress(
                    &self.stream.pushes,
                    seen.position,
                    &summary.trained,
                    &lane.holds,
                    lane.now,
                );
                progress.name = for_expiry.map(|_| lane.signature.name.clone());
            }
            let (shard, cluster, tables, heard) =
                (self.id, lane.cluster, summary.open.clone(), self.news.position);
            lane.requests.push((
                Request { shard, cluster, history: seen.history, body, seen, tables, heard },
                is_retry,
            ));
        }
    }

    /// Finds or makes the entries of a cohort's rows.
    pub fn join(&mut self, lane: &mut Common, cohort: &Arc<Cohort>) {
        let joint = Joint::new(cohort, self.id, lane, &mut self.share);
        if self.mode == Mode::Solo {
            let mut used = Vec::new();
            if self.step < self.shared_until {
                let is_alone =
                    |&slot: &Slot| self.step >= self.news.standing(lane.directory[slot].table).shared_until;
                used.extend(joint.slots.iter().copied().filter(is_alone));
            }
            let used = if self.step < self.shared_until { &used } else { &joint.slots };
            lane.directory.record_uses(&mut self.share, used, &lane.reports);
        }
        self.joints.add(joint);
        self.changes += 1;
    }

    pub fn release(&mut self, lane: &mut Common, cohort: CohortId) {
        if let Some(joint) = self.joints.take(cohort) {
            joint.release(lane, &mut self.share);
            self.changes += 1;
        }
    }

    /// Reads what these `cohorts` will lack in the `step` that uses them.
    pub fn prefetch<'a>(
        &mut self,
        lane: &mut Common,
        step: u64,
        cohorts: impl Iterator<Item = &'a Arc<Cohort>> + Clone,
    ) {
        for cohort in cohorts.clone().filter(|it| self.joints.get(it.id).is_none()).collect::<Vec<_>>() {
            self.join(lane, cohort);
        }
        let (mut wanted, mut has_rows) = (Wanted::announced(step, self), false);
        for cohort in cohorts.clone() {
            let joint = self.joints.get_mut(cohort.id).expect("it was just joined");
            joint.has_unread_rows =
                wanted.add_lacking(lane, &joint.rows, |row| row.slot, Some(&self.news.clocks));
            (joint.step, has_rows) = (Some(step), has_rows || !joint.rows.is_empty());
        }
        if has_rows && self.has_ageing_news(lane) {
            wanted.add_news(self);
        }
        wanted.ask(Occasion::Announcement, lane, self);
        for cohort in cohorts {
            self.joints.get_mut(cohort.id).expect("it was just joined").awaits =
                self.stream.reads.last_number();
        }
    }

    /// Notes that nobody waits for this `ticket` any more.
    pub fn cancel(&mut self, ticket: Ticket) {
        self.lookups.retain(|lookup| lookup.fetch.ticket != ticket);
        self.reads.retain(|fetch| fetch.ticket != ticket);
        self.flushes.cancel(ticket);
        self.stream.reads.cancel(|question| match &question.destination.purpose {
            Purpose::Trainer { fetch, .. } => fetch.ticket == ticket,
            Purpose::Generations(own) => *own == Some(ticket),
            Purpose::Ages(own) => *own == ticket,
            Purpose::Copies { .. } => false,
        });
    }

    /// Cancels the reads whose rows nobody wants any more. Otherwise each batch that a trainer gives up on during an
    /// outage would stay in memory until the shard is back.
    pub fn cancel_unwanted_reads(&mut self, lane: &mut Common) {
        self.cancel_reads(lane, |lane, question| match &question.destination.purpose {
            Purpose::Copies { is_for_later: false, rows, .. } => {
                !rows.is_empty() && rows.iter().all(|row| lane.directory[row.slot].pins == 1)
            }
            _ => false,
        });
    }

    /// Gives up on all updates of these `tables`, which are all that the host had, and on all that is unanswered.
    pub fn give_up(&mut self, lane: &mut Common, tables: &[Handle], reason: &Error) {
        writing::forget(lane, self, tables, reason);
        self.stream.pushes.give_up(reason);
        self.cancel_reads(lane, |_, _| true);
        // Their calls fail, and they must ask for nothing more.
        self.lookups.clear();
        self.reads.clear();
    }

    /// Those of these `tables`, which are in order, that have rows which hold updates.
    pub fn dirty_tables(&self, lane: &Common, tables: &[Handle]) -> Vec<Handle> {
        if !self.watermark.holds_any() {
            return Vec::new();
        }
        let mut is_dirty = vec![false; lane.tables.count() as usize];
        let slots = lane.directory.select(&self.share, |entry| entry.held.exists());
        slots.into_iter().for_each(|slot| is_dirty[lane.directory[slot].table.0 as usize] = true);
        tables.iter().copied().filter(|table| is_dirty[table.0 as usize]).collect()
    }

    /// Notes, if it is one, that a synchronous job will not give the bits of another run.
    pub fn count_unrepeatable(&self, lane: &Common, table: Handle) {
        if self.mode == Mode::Synchronous {
            lane.reports.counts(table).unrepeatable_events.add(1);
        }
    }

    /// Notes that a lookup has been given rows of a `cohort`, or may yet be, which may be past the read bound beyond this `pace`.
    /// The group may be keeping them for a lookup that has not begun.
    pub fn note_gathered(&mut self, cohort: CohortId, pace: u64) {
        if let Some(joint) = self.joints.get_mut(cohort) {
            (joint.outdated_at, self.outdated_at) = (joint.outdated_at.min(pace), self.outdated_at.min(pace));
        }
    }

    pub fn is_peeking(&self) -> bool {
        !self.stream.reads.are_done_through(self.peek)
    }

    /// The copies and held gradients that are in no entry.
    pub fn loose_buffers(
        &mut self,
    ) -> (impl Iterator<Item = &mut Buffer>, impl Iterator<Item = &mut Buffer>) {
        let copies = self.parked.iter_mut().flat_map(|it| &mut it.rows).map(|row| &mut row.copy);
        (copies, self.stepping.iter_mut().flat_map(Stepping::taken_buffers))
    }

    pub fn check_invariants(&self, lane: &Common) {
        let asked = self.stream.reads.pending().flat_map(|it| it.destination.purpose.rows());
        let answers = asked.chain(self.parked.iter().flat_map(|it| &it.rows)).map(|row| row.slot);
        let pushed = self.stream.pushes.pending().flat_map(|it| &it.receipt.entries).map(|it| it.slot);
        let joined = self.joints.iter().flat_map(|it| &it.rows).map(|row| row.slot);
        let planned =
            self.stepping.iter().flat_map(Stepping::pinned).chain(self.expected.rows.iter().map(|it| it.0));
        lane.directory.check_invariants(
            &self.share,
            answers.chain(pushed).chain(joined).chain(planned).chain(self.calendar.all()),
        );
        let dirty = lane.directory.select(&self.share, |entry| entry.held.exists());
        let taken = self.stepping.as_ref().map_or(0, Stepping::taken_rows);
        assert_eq!(self.watermark.held_rows(), dirty.len() + taken, "the watermark covers every dirty row");
        let held = dirty.iter().map(|&slot| u64::from(lane.held.note(lane.directory[slot].held).updates));
        assert_eq!(self.watermark.held_updates, held.sum::<u64>(), "the held updates are counted");
    }

    /// How many copies and held gradients are in no entry.
    pub fn count_loose_buffers(&self) -> (usize, usize) {
        let copies = self.parked.iter().flat_map(|it| &it.rows).filter(|row| row.copy.exists()).count();
        (copies, self.stepping.as_ref().map_or(0, Stepping::taken_rows))
    }

    /// Whether its news may be too old by the time of the next lookup, and so should be renewed now.
    fn has_ageing_news(&self, lane: &Common) -> bool {
        let half_delay = lane.config.cache.max_read_delay / 2;
        !half_delay.is_zero() && self.news.as_of.is_none_or(|as_of| as_of + half_delay < lane.now)
    }

    fn is_between_steps(&self) -> bool {
        self.queued.is_none() && self.stepping.is_none()
    }

    fn is_in_round(&self) -> bool {
        self.stepping.is_some() || self.stream.pushes.pending().any(|push| push.tag.is_some())
    }

    fn cancel_reads(
        &mut self,
        lane: &mut Common,
        is_unwanted: impl Fn(&Common, &Question<Destination>) -> bool,
    ) {
        for question in self.stream.reads.cancel(|question| is_unwanted(lane, question)) {
            answers::take(lane, self, question, None);
        }
    }

    /// Recalls the rows that were gathered in advance, once a trainer could be shown a version more than R above theirs.
    fn recall_overtaken_rows(&mut self, lane: &mut Common) {
        if self.news.pace <= self.outdated_at {
            return;
        }
        for joint in self.joints.iter_mut().filter(|it| it.outdated_at < self.news.pace) {
            joint.outdated_at = u64::MAX;
            joint
                .cohort
                .packs
                .iter()
                .flat_map(|pack| &pack.sections)
                .for_each(|it| lane.reports.recall(it.table));
        }
        self.outdated_at = self.joints.iter().map(|it| it.outdated_at).min().unwrap_or(u64::MAX);
    }

    fn report_progress(&mut self, lane: &mut Common) {
        for ticket in self.flushes.take_done(&self.stream.pushes) {
            lane.reports.add(self.id, Report::Done(ticket));
        }
        // No host of a synchronous job gets more than one step ahead of another. In windows their all-reduce sees to that.
        let have_all_stepped = || {
            self.mode != Mode::Synchronous || self.windows.is_some() || self.has_peeked || !self.is_in_round()
        };
        if self.owes_ready && self.stepping.is_none() && have_all_stepped() && writing::has_room(lane, self) {
            self.owes_ready = false;
            lane.reports.add(self.id, Report::Ready);
        }
    }
}
