//! A backup, a third holder or a learner: it takes the log, and the rows if it lacks them, from one epoch's primary.
//!
//! It compares digests of sampled pushes and rounds with the primary's, and takes a new copy if one differs.

use embank_placement::RowsHeld;
use embank_planted::planted;
use embank_shard::Shard;
use embank_wire::{Epoch, LogIndex, ServerId, Time};

use crate::Core;
use crate::replication::fragments::Joiner;
use crate::replication::mending::Mender;
use crate::replication::message::{Ack, Append, Chunk, Headroom, LeaseStamp, LogProbe, Message};

/// With less than this to a turn, an extra turn would cost more than it saves.
const HEAD_START_BYTES: u64 = 64 << 10;

pub(crate) struct Follower {
    pub epoch: Epoch,
    pub primary: ServerId,
    /// Whether commits wait for it, as they always do for a holder.
    pub is_awaited: bool,
    /// What the log had been given by the last turn, and whether that turn left its applying to the next.
    appended_bytes: u64,
    has_yielded: bool,
    /// 0 until the log has been matched with the primary's. From then on it is a prefix of that.
    session: u64,
    stamp: Option<LeaseStamp>,
    /// When the primary last said that it has the rows, unless it has said otherwise since.
    primary_had_rows: Option<Time>,
    /// `None` if the primary is owed an answer even though nothing changed.
    last_ack: Option<Ack>,
    joiner: Joiner,
    pub mender: Box<Mender>,
}

impl Follower {
    pub fn new(epoch: Epoch, primary: ServerId, is_awaited: bool) -> Self {
        Self {
            epoch,
            primary,
            is_awaited,
            appended_bytes: 0,
            has_yielded: false,
            session: 0,
            stamp: None,
            primary_had_rows: None,
            last_ack: None,
            joiner: Joiner::default(),
            mender: Box::default(),
        }
    }

    pub fn handle(&mut self, message: Message, core: &mut Core) {
        match message {
            Message::LogProbe(probe) => self.reconcile(probe, core),
            Message::Append(append) => self.append(append, core),
            Message::Fragment(fragment) => self.joiner.add(fragment, core.log.tip()),
            Message::AppendAfterFragments(append) if append.session == self.session => {
                let append = self.joiner.complete(append);
                self.append(append, core);
            }
            Message::Chunk(chunk) if self.session > 0 => self.take_chunk(chunk, core),
            Message::Proofread(number, wanted) => self.mender.handle_request(number, wanted, core),
            Message::Findings(number, findings) => self.mender.handle_findings(number, findings),
            _ => {}
        }
    }

    /// Whether the primary has the rows, and knows of none that it cannot read.
    pub fn has_other_copy(&self, core: &Core) -> bool {
        self.primary_had_rows.is_some_and(|at| core.now < at + core.settings.failure_timeout)
    }

    /// Whether applying should wait for the next turn, so that a large write can start now. The primary
    /// waits for our disk, and not for our rows.
    pub fn yields_to_disk(&mut self, core: &Core) -> bool {
        let before = std::mem::replace(&mut self.appended_bytes, core.log.appended_bytes);
        self.has_yielded = self.appended_bytes - before >= HEAD_START_BYTES && !self.has_yielded;
        self.has_yielded
    }

    pub fn advance(&mut self, core: &mut Core) {
        self.mender.advance(self.primary, self.epoch, core);
        if let Some(end) =
            core.incoming.end.take_if(|end| *end <= core.log.tip() && core.state.blocks_waiting() == 0)
        {
            core.state.finish_copy(end, &mut core.log);
        }
        // The primary sends no more of a copy while its chunks go unacknowledged.
        let chunks = if core.is_former_in_the_way { 0 } else { core.incoming.chunks };
        let (is_archive, (base_bytes, log_bytes)) =
            (core.state.is_archive(), core.state.archived_bytes(&core.log));
        let has_memory = is_archive || (core.headroom.memory && core.can_catch_up());
        let ack = Ack {
            session: self.session,
            stamp: self.stamp,
            received: core.log.tip(),
            saved: core.log.saved,
            reached: core.state.shard().map_or(core.log.tip(), Shard::applied),
            rows: core.state.held(),
            has_unreadable_rows: core.state.has_unreadable_rows(),
            headroom: Headroom { memory: has_memory, ..core.headroom },
            spare_bytes: if is_archive { u64::MAX } else { core.spare_bytes() },
            copy: core.incoming.id,
            chunks: core.state.copy_backlog(&core.config).map(|backlog| chunks.saturating_sub(backlog)),
            is_flush_overdue: core.state.is_flush_overdue(),
            is_awaited: self.is_awaited,
            pauses_loads: core.state.pauses_loads(),
            is_archive,
            base_bytes,
            log_bytes,
            joined_bytes: self.joiner.bytes(),
        };
        // News of entries received is of no use until they are saved, and would double the messages.
        let is_news = |last: &Ack| {
            let reached = if ack.rows == RowsHeld::Loading { last.reached } else { ack.reached };
            ack != Ack {
                received: ack.received,
                stamp: ack.stamp,
                spare_bytes: ack.spare_bytes,
                log_bytes,
                reached,
                ..last.clone()
            }
        };
        if self.session > 0 && self.last_ack.as_ref().is_none_or(is_news) {
            core.out.send(self.primary, self.epoch, Message::Ack(ack.clone()));
            self.last_ack = Some(ack);
        }
    }

    /// Makes the log a prefix of the primary's.
    fn reconcile(&mut self, probe: LogProbe, core: &mut Core) {
        // An older probe shows a shorter log than we may have acknowledged since.
        if probe.session > self.session {
            if probe.copy != Some(core.incoming.id) {
                core.state.abandon_copy(&mut core.out);
            }
            let shared = core.log.outline.last_shared(&probe.outline);
            // Applied entries cannot be undone. They are at stake only after an accepted loss.
            let shared = shared.filter(|shared| shared.index >= core.log.committed);
            planted!(Bug::KeepsUncommittedTail, let shared = crate::planted_bugs::shared_by_index(core, &probe).or(shared));
            let is_empty = core.log.tip() == LogIndex(0);
            match (shared, probe.anchor) {
                (Some(shared), anchor) if !is_empty || anchor.is_none_or(|anchor| anchor == shared) => {
                    if shared.index < core.log.tip() {
                        core.log.truncate(shared, &mut core.out);
                    } else if is_empty && core.damaged_in.is_some() {
                        // Or the first entry would take the place of its files.
                        core.start_after(shared);
                    }
                }
                (_, Some(anchor)) => {
                    core.start_after(anchor);
                    core.incoming.end = None;
                }
                // The primary could not replace our rows, so they are worth more than its log.
                (_, None) => return,
            }
            self.session = probe.session;
        }
        self.last_ack = None;
    }

    fn append(&mut self, append: Append, core: &mut Core) {
        if append.session < self.session {
            return;
        }
        if append.session > self.session || append.after > core.log.tip() {
            return core.out.send(self.primary, self.epoch, Message::Lost(append.session));
        }
        self.primary_had_rows = (append.has_rows && !append.has_unreadable_rows).then_some(core.now);
        if !self.is_awaited && !core.headroom.disk {
            // Nobody slows down for a learner, so it must protect its disk by falling silent.
            return;
        }
        // A learner grants one too, since its primary may be the first to hear that it is awaited.
        core.grants.grant(core.now, self.primary, self.epoch, core.now + append.stamp.lease);
        if append.records.is_empty() {
            self.last_ack = None;
        }
        self.stamp = self.stamp.max(Some(append.stamp));
        for record in append.records {
            let tip = core.log.outline.tip;
            if record.index == tip.index.next() && (tip.epoch..=self.epoch).contains(&record.epoch) {
                core.log.append(record);
            }
        }
        core.log.commit(append.committed);
        core.primary_memory_bytes = append.memory_bytes;
        if append.has_rows {
            core.log.anchor = core.log.anchor.max(append.committed.min(core.log.tip()));
        }
        if append.released > core.log.base() {
            if !core.headroom.disk {
                core.state.abandon_copy(&mut core.out);
            }
            // A copy that is arriving needs the log since it began.
            if core.state.has_nothing() {
                core.log.trim(append.released.min(core.log.saved), &mut core.out);
            }
        }
        if let Some(digest) = append.digest {
            core.state.expect_digest(digest);
        }
    }

    fn take_chunk(&mut self, chunk: Chunk, core: &mut Core) {
        let is_wanted = core.state.takes_copy(chunk.position) && chunk.position >= core.log.base();
        if chunk.copy > core.incoming.id && chunk.number == 0 && is_wanted {
            core.incoming.begin(chunk.copy, self.primary);
            core.state.begin_copy(&core.log, &mut core.out);
        }
        if !core.headroom.memory && !core.state.is_archive() {
            core.state.abandon_copy(&mut core.out);
        }
        if (chunk.copy, chunk.number) == (core.incoming.id, core.incoming.chunks) {
            core.incoming.chunks += 1;
            if chunk.block.is_empty() {
                core.incoming.end = Some(chunk.position);
            } else {
                core.state.add_block(chunk.block, chunk.position, &mut core.out);
            }
        }
    }
}
