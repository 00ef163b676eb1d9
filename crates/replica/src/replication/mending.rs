//! What the two holders of a shard do for each other when one cannot read a row.
//!
//! That one asks its partner to proofread all of its rows. Only if the partner can read them all does it give up its own, for
//! a new copy. Otherwise both keep their rows, and each takes from the other those that it lacks.
//! A follower asks the same before its server deletes the shard's [older rows](embank_placement::FormerRows) for their room.
//! `journal/design/two-damaged-copies.md` has the reasons.

use embank_placement::RowsHeld;
use embank_shard::{Findings, Proofreading, Shard, WantedRows};
use embank_wire::{Epoch, ServerId, Time};

use crate::Core;
use crate::replication::message::Message;

/// Both sides of that, with one partner in one epoch.
#[derive(Default)]
pub(crate) struct Mender {
    /// Why we ask. An answer counts only for the reason that it was asked for.
    reason: Option<Reason>,
    /// Our request that awaits an answer, by its number.
    asked: Option<(u64, WantedRows)>,
    /// When a request is next sent. Either it or its answer may get lost.
    ask_at: Time,
    /// The latest answer since we came to need one, and the shard's `fetch_progress` when it was last used.
    findings: Option<(Findings, Option<u64>)>,
    /// The number of the partner's latest request, and the work on it.
    answering: (u64, Option<Proofreading>),
    owes_answer: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Reason {
    UnreadableRows,
    RoomOfFormer,
}

impl Mender {
    pub fn is_partner_whole(&self) -> bool {
        self.findings.as_ref().is_some_and(|(findings, _)| findings.is_whole)
    }

    pub fn handle_request(&mut self, number: u64, wanted: WantedRows, core: &Core) {
        let Some(shard) = core.state.shard().filter(|shard| shard.is_consistent()) else { return };
        if number > self.answering.0 || self.answering.1.is_none() {
            self.answering = (number, Some(shard.begin_proofreading(wanted)));
        }
        self.owes_answer = true;
    }

    pub fn handle_findings(&mut self, number: u64, findings: Findings) {
        if self.asked.take_if(|asked| asked.0 == number).is_some() {
            self.findings = Some((findings, None));
        }
    }

    pub fn advance(&mut self, partner: ServerId, epoch: Epoch, core: &mut Core) {
        for message in [self.ask(core), self.answer(core)].into_iter().flatten() {
            core.out.send(partner, epoch, message);
        }
    }

    fn ask(&mut self, core: &mut Core) -> Option<Message> {
        let is_damaged = core.state.has_unreadable_rows() && core.state.shard().is_some();
        let reason = match is_damaged {
            true => Some(Reason::UnreadableRows),
            false => core.may_need_former_room.then_some(Reason::RoomOfFormer),
        };
        if std::mem::replace(&mut self.reason, reason) != reason {
            (self.asked, self.findings) = (None, None);
        }
        if reason? == Reason::RoomOfFormer && self.is_partner_whole() {
            return None;
        }
        if let Some(shard) = core.state.shard_mut().filter(|shard| is_damaged && shard.is_consistent())
            && let Some((findings, used_at)) = &mut self.findings
            && used_at.replace(shard.fetch_progress()) != *used_at
            && shard.mend(findings) > 0
        {
            core.wake_by(core.now);
            return None;
        }
        if core.now < self.ask_at {
            return None;
        }
        self.ask_at = core.now + core.settings.failure_timeout;
        if self.asked.is_none() {
            // Naming the rows takes long, and is of no use if the partner can give a whole copy.
            let is_partner_damaged = self.findings.as_ref().is_some_and(|(findings, _)| !findings.is_whole);
            let wanted = core.state.shard().filter(|_| is_partner_damaged).map(Shard::wanted_rows);
            self.asked = Some((core.next_serial(), wanted.unwrap_or_default()));
        }
        self.asked.clone().map(|(number, wanted)| Message::Proofread(number, wanted))
    }

    fn answer(&mut self, core: &mut Core) -> Option<Message> {
        let (number, work) = &mut self.answering;
        work.take_if(|_| core.state.held() == RowsHeld::Missing);
        let (shard, work) = (core.state.shard_mut()?, work.as_mut()?);
        shard.proofread(work);
        if work.findings().is_none() && !work.is_waiting() {
            core.wake_by(core.now);
        }
        let findings = work.findings().filter(|_| std::mem::take(&mut self.owes_answer))?;
        Some(Message::Findings(*number, findings.clone()))
    }
}
