//! What a shard's replies mean for the host.

use std::time::Duration;

use embank_planted::planted;
use embank_wire::{InForecast, LogIndex, News, ReadKind, Reply, ReplyBody, Rows};

use super::{Shard, claims};
use crate::command::{Report, StepVerdict, Wait};
use crate::config::{Handle, Mode};
use crate::lane::answers::{self, Destination, Purpose};
use crate::lane::common::Common;
use crate::lane::directory::Flags;
use crate::lane::writing;
use crate::stream::{Answered, StreamEvent};

impl Shard {
    pub fn handle_reply(&mut self, lane: &mut Common, Reply { body, at, news, .. }: Reply) {
        if std::mem::take(&mut self.has_untried_link) {
            lane.reports.add(self.id, Report::Reached);
        }
        let is_ours = at.history == self.stream.seen.history;
        let news = if is_ours { news } else { News::default() };
        // An answer that is no longer wanted still acknowledges pushes, which may have followed these writes.
        let outside_writes = match &body {
            ReplyBody::Rows(rows) => {
                Vec::from_iter(rows.changed.iter().map(|it| (it.table, it.outside_write)))
            }
            _ => Vec::new(),
        };
        let host = lane.config.job.as_ref().map_or(0, |job| job.host);
        let answered = self.stream.handle_reply(lane.now, body, at, host, lane.config.full_timeout);
        self.news.hear_of_expiry(&news, &lane.tables, lane.now);
        self.watermark.hear_of_evictions(&news.evictions, &self.stream.pushes, lane.now);
        let answered = match news.unvouched {
            Some(position) => self.distrust_copies(lane, position, answered),
            None => answered,
        };
        self.handle_events(lane);
        let is_believed = is_ours || answered.is_some();
        if let Some(answered) = answered {
            self.handle_answer(lane, answered);
        }
        for (id, position) in outside_writes.into_iter().filter(|_| is_believed) {
            if let Some(table) = lane.tables.find(id) {
                self.hear_of_outside_write(lane, table, position);
            }
        }
        for (ids, position) in news.outside_writes.runs() {
            for table in lane.tables.find_all(ids) {
                self.hear_of_outside_write(lane, table, position);
            }
        }
    }

    /// Acts on all that the stream has to tell.
    pub fn handle_events(&mut self, lane: &mut Common) {
        while let Some(event) = self.stream.poll_event() {
            let is_synchronous = self.mode == Mode::Synchronous;
            let report = match event {
                StreamEvent::Settled(receipt, fate) => {
                    match self.stepping.as_mut().filter(|it| it.is_unrecorded()) {
                        // It is the first part, whose step may yet be void.
                        Some(stepping) => stepping.lost.push((receipt, fate)),
                        None => writing::settle(lane, self, receipt, &fate),
                    }
                    continue;
                }
                // The other hosts may have closed that round or not, so a step that is queued must not begin another.
                StreamEvent::PartLost(reason) if is_synchronous => {
                    self.leaves_at = Some(lane.now);
                    Report::Broken(reason.to_string())
                }
                StreamEvent::Agreed(agreed) if is_synchronous => {
                    claims::adopt(lane, self, agreed);
                    continue;
                }
                StreamEvent::Full(full) if is_synchronous => {
                    self.has_reported_wait = true;
                    Report::Full(full)
                }
                StreamEvent::PartLost(_) | StreamEvent::Agreed(_) | StreamEvent::Full(_) => continue,
                StreamEvent::Objected if self.hear_verdict(lane, StepVerdict::Objected) => continue,
                StreamEvent::Objected => Report::Broken(format!(
                    "another host objected to step {}, which this one took as a step that nobody may object to: all \
                     trainers of a job must agree on that",
                    self.step.saturating_sub(1)
                )),
                StreamEvent::RoundClosed => {
                    self.has_closed_round = true;
                    claims::close_round(lane, self);
                    continue;
                }
                StreamEvent::Waiting { hosts, gone, waited_ms } => {
                    self.has_reported_wait = true;
                    let (step, waited) =
                        (self.step.saturating_sub(1), Duration::from_millis(waited_ms.into()));
                    Report::Waiting(Some(Wait { step, hosts, gone, waited }))
                }
                StreamEvent::NotAlone(id) => {
                    lane.tables.find(id).inspect(|&table| self.news.solitude(table).fall_behind());
                    continue;
                }
                StreamEvent::Dropped(id) => match lane.tables.find(id) {
                    Some(table) => Report::Dropped(table),
                    None => continue,
                },
                StreamEvent::HistoryOver => Report::HistoryOver(self.stream.seen.history),
                StreamEvent::GoneBack => Report::GoneBack(self.stream.seen.history),
                StreamEvent::Invalid(why) => Report::Broken(why),
            };
            lane.reports.add(self.id, report);
        }
    }

    fn handle_answer(
        &mut self,
        lane: &mut Common,
        Answered { question, mut answer, as_of }: Answered<Destination>,
    ) {
        self.hear_of_tables(lane, &answer);
        let (heard, state, mut unrepeatable) =
            ((as_of, question.destination.tables_open), (self.mode, self.step), Vec::new());
        self.news.hear(&answer, heard, state, &lane.tables, |table, consequences| {
            self.overfull.extend(consequences.holds_too_much.then_some(table));
            unrepeatable.extend(consequences.is_unrepeatable.then_some(table));
        });
        // An acknowledgement does not say whether an update was admitted, but a later answer without a `min_count` does.
        for (table, id) in std::mem::take(&mut self.news.first_pushed) {
            if let Some(slot) = lane.directory.find(table, id).filter(|_| !self.news.has_admission(table)) {
                lane.directory[slot].flags -= Flags::ROWLESS;
            }
        }
        if answer.has_forgotten_forecast {
            let rows = question.destination.purpose.rows();
            unrepeatable.extend(rows.chunk_by(|a, b| a.table == b.table).map(|rows| rows[0].table));
        }
        unrepeatable.into_iter().for_each(|table| self.count_unrepeatable(lane, table));
        if answer.is_slack_suspended {
            for rows in question.destination.purpose.rows().chunk_by(|a, b| a.table == b.table) {
                let known = &lane.tables[rows[0].table];
                if !known.is_exact && known.table.info.staleness.slack.is_none() {
                    lane.reports.counts(rows[0].table).rows_without_slack.add(rows.len() as u64);
                }
            }
        }
        if matches!(question.kind, ReadKind::Ahead { forecast: Some(InForecast { place: 0, .. }), .. }) {
            self.expected.peeked = std::mem::take(&mut answer.peeked);
        }
        if let ReadKind::Window { turn, hot_of: Some(_), .. } = question.kind {
            self.hear_of_hot_rows(lane, turn.0, answer.window.take());
        } else if let Purpose::Ages(ticket) = question.destination.purpose {
            lane.reports.add(self.id, Report::Ages(ticket, std::mem::take(&mut answer.ages)));
        }
        let is_peek = matches!(question.kind, ReadKind::Peek { .. });
        answers::take(lane, self, question, Some((&answer.found, as_of)));
        if is_peek {
            self.hear_of_no_objection(lane);
        }
        let has_exact_rows = || self.parked.iter().any(|arrived| arrived.has_exact_rows);
        if (answer.is_forecast_broken || answer.has_forgotten_forecast) && has_exact_rows() {
            // Some host may push such a row unforeseen, or in its last part. It is read again after the round.
            let is_exact =
                Vec::from_iter((0..lane.tables.count()).map(|table| lane.tables[Handle(table)].is_exact));
            answers::void(lane, self, |table| is_exact[table.0 as usize]);
            // If the lookups asked for them, it would depend on timing which rows share a block.
            self.joints.iter_mut().for_each(|joint| joint.has_unread_rows = true);
        }
    }

    /// Takes what an `answer` says of tables that is the same for all shards.
    fn hear_of_tables(&self, lane: &mut Common, answer: &Rows) {
        for news in &answer.changed {
            let Some(table) = lane.tables.find(news.table) else { continue };
            let known = &mut lane.tables[table];
            if news.is_dropped {
                if !std::mem::replace(&mut known.is_dropped, true) {
                    lane.reports.add(self.id, Report::Dropped(table));
                }
                continue;
            }
            if news.revision > known.latest_revision {
                known.latest_revision = news.revision;
                if news.revision > known.table.info.revision {
                    lane.reports.add(self.id, Report::BoundsChanged(table, known.table.info.revision));
                }
            }
            if known.ttl != news.retention.time_to_live() {
                known.ttl = news.retention.time_to_live();
                lane.reports.add(self.id, Report::Ttl(table, known.ttl));
            }
            if known.announced < Some(news.announced) {
                known.announced = Some(news.announced);
                lane.reports.add(self.id, Report::Announced(table, news.announced));
            }
        }
    }

    /// Takes the `position` of a table's latest write by somebody outside this host's job.
    fn hear_of_outside_write(&mut self, lane: &Common, table: Handle, position: LogIndex) {
        if !self.news.hear_of_outside_write(table, position) {
            return;
        }
        let staleness = lane.tables[table].table.info.staleness;
        // A client that only reads has nothing to hold back, and goes on caching.
        if staleness.adaptive && self.step > lane.config.first_step() {
            let until = self.step + u64::from(staleness.write_bound);
            self.news.share_until(table, until);
            self.shared_until = self.shared_until.max(until);
        }
        lane.reports.counts(table).foreign_writes.add(1);
        self.count_unrepeatable(lane, table);
    }

    /// The shard cannot tell whether its log is the one that the host saw at this `position`. In another log an equal
    /// version may be another row, so no copy is served again, and no answer that says that one is unchanged is taken.
    fn distrust_copies(
        &mut self,
        lane: &mut Common,
        position: LogIndex,
        mut answered: Option<Answered<Destination>>,
    ) -> Option<Answered<Destination>> {
        planted!(Bug::KeepsUnvouchedCopies, return answered);
        // The requests that were sent along with that one bring the same news.
        if self.unvouched.replace(position) == Some(position) {
            return answered;
        }
        self.stream.pushes.merge_whole_rows();
        self.stream.reads.forget_versions(|_| true);
        answers::void(lane, self, |_| true);
        answered.iter_mut().for_each(|it| it.question.destination.purpose.void());
        // What has changed in that log cannot be told from the position either.
        self.news.forget_clocks();
        self.lookups.iter_mut().for_each(|lookup| lookup.move_to(lookup.step));
        answered.iter_mut().for_each(|it| it.question.destination.tables_open = Handle(0));
        self.stream.reads.destinations().for_each(|it| it.tables_open = Handle(0));
        for table in lane.tables.handles() {
            self.news.solitude(table).fall_behind();
            self.spoiled.push(table);
            self.count_unrepeatable(lane, table);
        }
        answered
    }
}
