//! The pushes that one shard has yet to acknowledge, and the writer that they are sent under.
//!
//! A push keeps its writer and sequence number through every retry, so the shard applies it once.
//! It takes new ones only when the shard has said for good that the old ones will never be applied.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embank_rows::TableId;
use embank_wire::{
    Error, Forecast, JobId, LogIndex, Part, Push, Refusal, RequestBody, RequestId, RoundTag, Sequence,
    Subject, TablePush, Time, UnsentIds, WriterId,
};

use super::backoff::Backoff;
use super::heard::Heard;
use crate::config::Handle;

/// A writer idle for this long may have been forgotten, which would leave the outcome of its next
/// push in doubt. A new one costs a round trip.
const LONGEST_IDLE: Duration = Duration::from_secs(20);

/// A late refusal may tell of a gap before the oldest push. This many in a row are a reason to ask the shard.
const MAX_GAPS: u32 = 4;

/// A push before it has a writer and a sequence number.
#[derive(Default)]
pub(crate) struct Outgoing {
    pub tag: Option<RoundTag>,
    pub blocks: Vec<Block>,
    /// The write bound allows no step after this one while the push is unacknowledged.
    pub last_step: u64,
    /// The memory that it holds on to.
    pub bytes: usize,
    /// Why the shard has said that rows of its updates have expired.
    pub outlived: Option<Error>,
    pub added_at: Time,
}

impl Outgoing {
    fn is_synchronous(&self) -> bool {
        self.tag.as_ref().is_some_and(|tag| tag.part != Part::Free)
    }
}

/// One table's rows in a push, and what the cache has to know once their fate is.
pub(crate) struct Block {
    pub handle: Handle,
    pub push: TablePush,
    pub updates: u64,
    /// When the oldest of those was made, if the push has a date.
    pub made_at: Time,
    /// The entries that wait for the acknowledgement, each with the steps by which its copy's version then rises.
    pub entries: Vec<(u32, u16)>,
}

/// What became of a block.
#[derive(Clone)]
pub(crate) enum Fate {
    Acknowledged,
    Refused(Error),
    Unknown(Error),
}

/// Which writer a read was made under, if any.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Incarnation {
    ended: u64,
    pub writer: Option<WriterId>,
}

#[derive(Default)]
pub(crate) struct Pushes {
    state: WriterState,
    /// How many writers came before this one.
    ended: u64,
    acknowledged: Sequence,
    /// In order of sequence, from the one after `acknowledged`.
    queue: VecDeque<Outgoing>,
    /// How many of `queue` are on their way now, and how many ever were under this writer.
    sent: usize,
    ever_sent: usize,
    /// How many pushes have met their fate.
    settled: u64,
    fates: Vec<(Block, Fate)>,
    /// Why a part of a round was given up, until that is reported. The part may have had no rows.
    pub lost_part: Option<Error>,
    /// Whether to repeat an open round's first part, which a shard answers with whom it waits for.
    pub asks_who_is_missing: bool,
    /// Whether that has been done since the parts were last sent.
    has_repeated_part: bool,
    /// Whether that part has [`RoundTag::unsent`] ids with which it has not been sent.
    owes_unsent: bool,
    /// An earlier writer that the shard may still take for open, and whether it has been asked to close it.
    retired: Option<(WriterId, bool)>,
    /// How many of that writer's pushes were acknowledged.
    retired_acknowledged: Sequence,
    /// The last writer that was opened. The next is named by a later entry of the log.
    last_writer: Option<WriterId>,
    /// How often in a row the shard has said that it lacks a push which it has acknowledged.
    gaps: u32,
    /// The shard has shown that it lacks some of what it had committed, until that is reported.
    pub(super) has_gone_back: bool,
    pub heard: Heard,
    /// The [`RoundTag::arrivals`] of the round under way, and whether the shard has answered them.
    arrivals: Vec<(TableId, LogIndex)>,
    has_met: bool,
    /// The dates that came of those, until that is noted.
    pub dates: Option<Vec<(TableId, LogIndex)>>,
    /// A synchronous round has closed, until that is noted.
    pub has_closed_round: bool,
    /// The latest acknowledgement is from no sooner than this, until that is noted.
    pub acknowledged_as_of: Option<Time>,
    /// How many pushes had been added when the host was last [cut off](RoundTag::was_cut_off), until a later one's round
    /// has closed. The acknowledgement of an earlier one may tell of a round from before the cut.
    cut_off_at: Option<u64>,
    /// The host's synchronous job, once it has had a round here. Until then the shard only knows earlier jobs of that name.
    job: Option<JobId>,
    /// How many pushes had been added when the host left that job.
    left_at: Option<u64>,
    /// Why the shard has said that the job was taken for dead.
    taken_for_dead: Option<Error>,
    backoff: Backoff,
    /// A refused push takes all those behind it along. If they were all sent again at once, an overloaded shard would
    /// spend its time refusing them. So after a loss only this many go, and one more for each acknowledgement.
    window: Option<usize>,
    full_since: Option<Time>,
    last_answer: Time,
}

#[derive(Default)]
enum WriterState {
    #[default]
    Absent,
    Opening,
    Open(WriterId),
    /// The pushes that the shard turns out not to have will be reported as refused, or with no `reason` sent again.
    Closing {
        id: WriterId,
        reason: Option<Error>,
        is_sent: bool,
    },
}

impl Pushes {
    pub fn add(&mut self, now: Time, push: Outgoing) {
        if now - self.last_answer > LONGEST_IDLE {
            self.retire();
        }
        self.queue.push_back(Outgoing { added_at: now, ..push });
    }

    /// Has the parts of the next round name these [`RoundTag::arrivals`].
    pub fn name_arrivals(&mut self, arrivals: Vec<(TableId, LogIndex)>) {
        (self.arrivals, self.has_met) = (arrivals, false);
    }

    /// Gives these `dates` to the gradients that have waited for the answer to the host's arrivals.
    fn meet(&mut self, dates: Vec<(TableId, LogIndex)>) {
        if std::mem::replace(&mut self.has_met, true) {
            return;
        }
        let of_table = BTreeMap::from_iter(dates.iter().copied());
        for Block { push, .. } in self.queue.iter_mut().flat_map(|it| &mut it.blocks) {
            if push.rows.trains_since == LogIndex::default() && !push.rows.is_overwrite() {
                push.rows.trains_since = of_table.get(&push.table).copied().unwrap_or_default();
            }
        }
        self.dates = Some(dates);
    }

    /// Adds a `forecast` to the last part that was just added.
    pub fn add_forecast(&mut self, forecast: Forecast) {
        if let Some(tag) = self.queue.iter_mut().rev().find_map(|push| push.tag.as_mut()) {
            tag.forecast = Some(forecast);
        }
    }

    /// Has an open round's first part sent again with the ids of the last, unless it has some or there are none.
    pub fn name_unsent(&mut self, unsent: impl FnOnce() -> Vec<UnsentIds>) {
        let tag = self.queue.front_mut().and_then(|push| push.tag.as_mut());
        if let Some(tag) = tag.filter(|tag| tag.part == Part::First && tag.unsent.is_empty()) {
            tag.unsent = unsent();
            self.owes_unsent = !tag.unsent.is_empty();
        }
    }

    /// Says that the part which was just added only continues the one before it, by naming no rates.
    pub fn mark_continuation(&mut self) {
        if let Some(tag) = self.queue.back_mut().and_then(|push| push.tag.as_mut()) {
            tag.rates = Vec::new();
        }
    }

    /// The pushes that have not met their fate, oldest first.
    pub fn pending(&self) -> impl DoubleEndedIterator<Item = &Outgoing> + ExactSizeIterator {
        self.queue.iter()
    }

    /// How many pushes have met their fate.
    pub fn settled(&self) -> u64 {
        self.settled
    }

    /// How many pushes were ever added.
    pub fn count(&self) -> u64 {
        self.settled + self.queue.len() as u64
    }

    /// The blocks whose fate has become known since this was last asked.
    pub fn take_fates(&mut self) -> Vec<(Block, Fate)> {
        std::mem::take(&mut self.fates)
    }

    /// Sends the parts of rounds again as plain pushes, under the same sequence numbers.
    pub fn leave_rounds(&mut self) {
        self.left_at = Some(self.count());
        // It will never hear of a host that came later.
        self.meet(self.arrivals.clone());
        if self.queue.iter_mut().filter_map(|push| push.tag.take()).count() > 0 {
            self.handle_reset();
        }
    }

    /// Takes a table's rows out of all pushes.
    pub fn remove_table(&mut self, table: TableId, reason: &Error) {
        self.remove_blocks(|it| it.table == table, reason);
        for tag in self.queue.iter_mut().filter_map(|push| push.tag.as_mut()) {
            tag.rates.retain(|rate| rate.0 != table);
        }
    }

    fn remove_blocks(&mut self, is_meant: impl Fn(&TablePush) -> bool, reason: &Error) {
        for (i, push) in self.queue.iter_mut().enumerate() {
            let fate = if i < self.ever_sent {
                Fate::Unknown(reason.clone())
            } else {
                Fate::Refused(reason.clone())
            };
            self.fates
                .extend(push.blocks.extract_if(.., |it| is_meant(&it.push)).map(|it| (it, fate.clone())));
        }
    }

    /// Stops trying, and settles every push as far as can be known without the shard.
    pub fn give_up(&mut self, reason: &Error) {
        self.settle(self.ever_sent, &Fate::Unknown(reason.clone()));
        self.settle(self.queue.len(), &Fate::Refused(reason.clone()));
        self.retire();
        self.end();
    }

    /// Gives up on a shard that has forgotten all writers.
    pub fn end_history(&mut self) {
        self.give_up(&Error::HistoryChanged);
        (self.retired, self.last_writer, self.heard, self.cut_off_at) = Default::default();
        (self.job, self.taken_for_dead) = Default::default();
    }

    /// Notes that the connection has ended or been replaced, and whether the host `holds_updates` besides its pushes.
    pub fn note_new_link(&mut self, holds_updates: bool) {
        let has_updates = holds_updates || self.queue.iter().any(|push| !push.blocks.is_empty());
        if self.last_writer.is_some() && (has_updates || self.cut_off_at.is_some()) {
            self.cut_off_at = Some(self.count());
        }
        // A row that a wait has spared may go at once now, which that wait must not excuse.
        self.queue.iter_mut().flat_map(|it| &mut it.blocks).for_each(|it| it.push.rows.waited_ms = 0);
    }

    /// Forgets a cut once the shard has taken all that was held then, so that no later expiry is laid to it.
    pub fn forget_cut_unless(&mut self, holds_updates: impl FnOnce() -> bool) {
        let is_delivered = || self.queue.iter().all(|push| push.blocks.is_empty()) && !holds_updates();
        self.cut_off_at.take_if(|_| self.taken_for_dead.is_none() && is_delivered());
    }

    /// The job whose updates the plain push at this `place` may have, which were held while the host was cut off.
    fn held_by(&self, place: usize) -> Option<JobId> {
        let Outgoing { tag, blocks, .. } = &self.queue[place];
        let is_of_job = self.left_at.is_none_or(|at| self.settled + (place as u64) < at);
        let has_gradients = || blocks.iter().all(|it| !it.push.rows.is_overwrite());
        self.job.filter(|_| self.cut_off_at.is_some() && tag.is_none() && is_of_job && has_gradients())
    }

    /// Whether the shard may still take a writer of this host's for open.
    pub fn has_writer(&self) -> bool {
        self.id().is_some() || self.retired.is_some()
    }

    pub(super) fn incarnation(&self) -> Incarnation {
        Incarnation { ended: self.ended, writer: self.id() }
    }

    /// How many of the present writer's pushes are acknowledged.
    pub(super) fn acknowledged(&self) -> Sequence {
        self.acknowledged
    }

    /// The sequence number that a read names to be answered after the first `count` pushes, once those are sent.
    pub(super) fn sequence_of(&self, count: u64) -> Option<Sequence> {
        match count.saturating_sub(self.settled) {
            0 => Some(Sequence(0)),
            pending => (self.sent as u64 >= pending).then_some(Sequence(self.acknowledged.0 + pending)),
        }
    }

    /// Whether rows that were read under `then`, and hold the pushes up to `applied`, hold just those that are settled.
    pub(super) fn are_settled_in(&self, then: Incarnation, applied: Sequence) -> bool {
        let knows_what_it_holds = then.writer.is_some() || self.ever_sent == 0;
        then.ended == self.ended && knows_what_it_holds && applied == self.acknowledged
    }

    pub(super) fn poll(&mut self, now: Time) -> Option<(RequestBody, bool)> {
        if self.backoff.gives_up(now) {
            self.heard.note_outage();
            self.rewind();
            self.window = Some(1);
        }
        if !self.backoff.may_send(now) {
            return None;
        } else if let Some((id, is_sent @ false)) = &mut self.retired {
            *is_sent = true;
            return Some((RequestBody::Close(*id), false));
        }
        let (may_push, is_retry) = (self.may_push(), self.sent < self.ever_sent);
        let must_ask = (self.asks_who_is_missing && !self.has_repeated_part) || self.owes_unsent;
        let request = match &mut self.state {
            WriterState::Absent if !self.queue.is_empty() => {
                self.state = WriterState::Opening;
                RequestBody::Open(RequestId(self.ended))
            }
            &mut WriterState::Open(id) if may_push => {
                self.has_repeated_part = false;
                self.owes_unsent &= self.sent > 0;
                self.sent += 1;
                self.ever_sent = self.ever_sent.max(self.sent);
                self.request(id, self.sent - 1)
            }
            &mut WriterState::Open(id) if must_ask && self.sent > 0 && self.queue[0].tag.is_some() => {
                (self.has_repeated_part, self.owes_unsent) = (true, false);
                return Some((self.request(id, 0), true));
            }
            WriterState::Closing { id, is_sent: is_sent @ false, .. } => {
                *is_sent = true;
                RequestBody::Close(*id)
            }
            _ => return None,
        };
        self.backoff.sent(now, request.row_bytes());
        Some((request, is_retry))
    }

    pub(super) fn handle_opened(&mut self, now: Time, request: RequestId, id: WriterId) {
        // A late answer to an earlier request may name a writer that has been used already.
        if self.id().is_none() && request == RequestId(self.ended) {
            self.has_gone_back |= self.last_writer.replace(id).is_some_and(|last| id <= last);
            self.state = WriterState::Open(id);
            self.made_progress(now);
        }
    }

    pub(super) fn handle_applied(&mut self, now: Time, id: WriterId, applied: Sequence) {
        if self.id() != Some(id) || applied <= self.acknowledged {
            return;
        }
        let count = self.ever_sent.min((applied.0 - self.acknowledged.0) as usize);
        self.acknowledged.0 += count as u64;
        if let Some(last_part) = self.queue.iter().take(count).rposition(Outgoing::is_synchronous) {
            self.heard.note_round_closed();
            self.has_closed_round = true;
            self.arrivals.clear();
            self.job = self.queue[last_part].tag.as_ref().map(|tag| tag.job);
            self.cut_off_at.take_if(|at| *at <= self.settled + last_part as u64);
        }
        for _ in 0..count {
            self.acknowledged_as_of = Some(self.queue[0].added_at);
            // Nobody knows which of its updates have found their rows.
            let doubt = self.taken_for_dead.clone().filter(|_| self.held_by(0).is_some());
            let doubt = doubt.or_else(|| self.queue[0].outlived.take());
            self.settle(1, &doubt.map_or(Fate::Acknowledged, Fate::Unknown));
        }
        (self.window, self.full_since) = (self.window.map(|window| window + count), None);
        self.made_progress(now);
    }

    /// Waiting for other hosts is no reason to send anything again. Returns whether the news is about this writer.
    pub(super) fn handle_staged(&mut self, now: Time, id: WriterId, staged: Sequence) -> bool {
        let is_current = self.id() == Some(id) && staged > self.acknowledged;
        if is_current && staged.0 >= self.acknowledged.0 + self.sent as u64 && self.backoff.may_send(now) {
            self.made_progress(now);
        }
        is_current
    }

    /// Notes that an open round had the parts up to `staged` when the log ended at this `position`. They keep their
    /// dates, since a row that was spared may go as soon as the round is lost.
    pub fn note_spared(&mut self, id: WriterId, staged: Sequence, position: LogIndex) {
        let count = if self.id() == Some(id) { staged.0.saturating_sub(self.acknowledged.0) } else { 0 };
        for Block { push, .. } in self.queue.iter_mut().take(count as usize).flat_map(|it| &mut it.blocks) {
            push.rows.spared_through = push.rows.spared_through.max(Some(position));
        }
    }

    pub(super) fn handle_closed(&mut self, now: Time, id: WriterId, applied: Sequence) {
        let is_retired = self.retired.take_if(|retired| retired.0 == id).is_some();
        self.has_gone_back |= is_retired && applied < self.retired_acknowledged;
        if self.id() != Some(id) {
            return;
        }
        self.has_gone_back |= applied < self.acknowledged;
        self.handle_applied(now, id, applied);
        // A writer that merely expired loses nothing: its pushes go again under the next.
        if let WriterState::Closing { reason: Some(reason), .. } = std::mem::take(&mut self.state) {
            self.settle(self.queue.len(), &Fate::Refused(reason));
        }
        self.end();
    }

    /// Returns `None` if the refusal is out of date.
    pub(super) fn handle_refusal(
        &mut self,
        now: Time,
        subject: Subject,
        refusal: &Refusal,
        full_timeout: Duration,
    ) -> Option<()> {
        let is_current = match subject {
            Subject::Open(request) => self.id().is_none() && request == RequestId(self.ended),
            Subject::Push(id, sequence) => self.id() == Some(id) && sequence > self.acknowledged,
            Subject::Close(id) => self.retired.take_if(|it| it.0 == id).is_none() && self.id() == Some(id),
            Subject::Read(_) => false,
        };
        is_current.then_some(())?;
        let reason = refusal.clone().into_error(None);
        let is_final = match refusal {
            Refusal::UnknownWriter => {
                self.handle_forgotten(refusal);
                return Some(());
            }
            Refusal::Dropped(table) => {
                self.remove_table(*table, &reason);
                false
            }
            Refusal::Fenced { table, fence, position } => {
                self.heard.note(*position);
                if self.heard.is_shut_out_by(*fence, self.queue.front().is_some_and(Outgoing::is_synchronous))
                {
                    self.remove_table(*table, &reason);
                }
                false
            }
            Refusal::ShutOut { table, before } => {
                self.remove_blocks(
                    |it| it.table == *table && (1..before.0).contains(&it.rows.trains_since.0),
                    &reason,
                );
                false
            }
            Refusal::Met(dates) => {
                self.meet(dates.clone());
                false
            }
            Refusal::TakenForDead(_) => {
                self.taken_for_dead = Some(reason.clone());
                false
            }
            Refusal::Outlived(_) => {
                if let Subject::Push(_, sequence) = subject
                    && let Some(push) = self.queue.get_mut((sequence.0 - self.acknowledged.0 - 1) as usize)
                {
                    push.blocks.iter_mut().for_each(|it| it.push.rows.made_by = None);
                    push.outlived = Some(reason.clone());
                }
                false
            }
            // Nothing is amiss, so there is no reason to pause.
            Refusal::Undated { now_ms } if self.date_back(now, *now_ms) => {
                self.handle_reset();
                return Some(());
            }
            Refusal::Full(_) => {
                now - *self.full_since.get_or_insert(now) >= full_timeout && !self.has_only_empty_parts()
            }
            Refusal::Invalid(_) => true,
            _ => false,
        };
        let is_oldest = matches!(subject, Subject::Push(_, sequence) if sequence == self.acknowledged.next());
        self.gaps += u32::from(is_oldest && *refusal == Refusal::Gap);
        self.rewind();
        self.window = Some(1);
        self.backoff.refused(now);
        match self.state {
            // An earlier copy of the push may yet be applied. Only closing the writer rules that out.
            WriterState::Open(id) if is_final || self.gaps >= MAX_GAPS => {
                self.state = WriterState::Closing { id, reason: is_final.then_some(reason), is_sent: false }
            }
            WriterState::Absent if is_final => self.give_up(&reason),
            _ => {}
        }
        Some(())
    }

    /// Dates all pushes back from a time that the shard has reached by `now`. Returns whether any lacked such a date.
    fn date_back(&mut self, now: Time, shard_ms: u64) -> bool {
        let blocks = self.queue.iter_mut().flat_map(|push| &mut push.blocks);
        let mut is_news = false;
        for Block { push, made_at, .. } in blocks.filter(|it| it.push.rows.made_by.is_some()) {
            let since_ms = shard_ms.saturating_sub((now - *made_at).as_millis() as u64);
            is_news |= push.rows.made_since_ms.is_none();
            push.rows.made_since_ms = push.rows.made_since_ms.max(Some(since_ms));
        }
        is_news
    }

    /// The shard no longer knows the writer. The pushes that were never sent can go under the next.
    pub(super) fn handle_forgotten(&mut self, refusal: &Refusal) {
        self.settle(self.ever_sent, &Fate::Unknown(refusal.clone().into_error(None)));
        self.end();
    }

    pub(super) fn handle_slow_link(&mut self, now: Time) {
        self.backoff.renew(now);
    }

    pub(super) fn handle_reset(&mut self) {
        self.rewind();
        (self.backoff, self.window) = Default::default();
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.backoff.deadline()
    }

    fn id(&self) -> Option<WriterId> {
        match self.state {
            WriterState::Open(id) | WriterState::Closing { id, .. } => Some(id),
            WriterState::Absent | WriterState::Opening => None,
        }
    }

    /// The push at this `place` in the queue.
    fn request(&self, writer: WriterId, place: usize) -> RequestBody {
        let Outgoing { tag, blocks, .. } = &self.queue[place];
        let sequence = Sequence(self.acknowledged.0 + place as u64 + 1);
        let mut tables = Vec::from_iter(blocks.iter().map(|block| block.push.clone()));
        let heard = self.heard.position(self.queue[place].is_synchronous());
        let held_by = self.held_by(place).filter(|_| self.taken_for_dead.is_none());
        tables.iter_mut().for_each(|it| (it.rows.heard, it.rows.held_by) = (heard, held_by));
        let was_cut_off = self.cut_off_at.and(self.job).is_some() && self.queue[place].is_synchronous();
        let tag = tag.clone().map(|tag| RoundTag {
            was_cut_off,
            arrivals: self.arrivals.clone(),
            has_met: self.has_met && !self.arrivals.is_empty(),
            ..tag
        });
        RequestBody::Push(Push { writer, sequence, tag, tables })
    }

    /// A shard stages the parts of a round and queues plain pushes, so one kind waits until the other is acknowledged.
    /// No window applies to parts, whose round would never close without all of them.
    fn may_push(&self) -> bool {
        self.queue.get(self.sent).is_some_and(|next| {
            let is_like_the_first = next.tag.is_some() == self.queue[0].tag.is_some();
            is_like_the_first && (next.tag.is_some() || self.window.is_none_or(|window| self.sent < window))
        })
    }

    /// Giving up on those would end a synchronous job, although it has lost nothing.
    fn has_only_empty_parts(&self) -> bool {
        !self.queue.is_empty()
            && self.queue.iter().all(|push| push.is_synchronous() && push.blocks.is_empty())
    }

    /// Lets the writer go if it has nothing to do, so that the shard need not wait for it to expire.
    fn retire(&mut self) {
        if let Some(id) = self.id().filter(|_| self.queue.is_empty()) {
            (self.retired, self.retired_acknowledged) = (Some((id, false)), self.acknowledged);
            self.end();
        }
    }

    fn made_progress(&mut self, now: Time) {
        (self.last_answer, self.gaps) = (now, 0);
        let is_awaiting = self.sent > 0 || matches!(self.state, WriterState::Closing { .. });
        let sent = self.queue.iter().take(self.sent).flat_map(|push| &push.blocks);
        self.backoff.answered(now, is_awaiting.then(|| sent.map(|block| block.push.rows.bytes()).sum()));
    }

    /// Takes everything unanswered for lost.
    fn rewind(&mut self) {
        self.sent = 0;
        self.retired.iter_mut().for_each(|(_, is_sent)| *is_sent = false);
        match &mut self.state {
            WriterState::Opening => self.state = WriterState::Absent,
            WriterState::Closing { is_sent, .. } => *is_sent = false,
            WriterState::Absent | WriterState::Open(_) => {}
        }
    }

    fn settle(&mut self, count: usize, fate: &Fate) {
        if let Fate::Refused(reason) | Fate::Unknown(reason) = fate
            && self.queue.iter().take(count).any(|push| push.tag.is_some())
        {
            self.lost_part = Some(reason.clone());
        }
        self.fates
            .extend(self.queue.drain(..count).flat_map(|push| push.blocks).map(|it| (it, fate.clone())));
        self.settled += count as u64;
        self.sent = self.sent.saturating_sub(count);
        self.ever_sent = self.ever_sent.saturating_sub(count);
    }

    fn end(&mut self) {
        self.state = WriterState::Absent;
        self.ended += 1;
        (self.acknowledged, self.sent, self.ever_sent) = (Sequence(0), 0, 0);
        (self.backoff, self.full_since, self.gaps) = Default::default();
    }
}
