//! What a shard's replies mean for the host's cache of it.

use std::time::Duration;

use embank_planted::planted;
use embank_rows::TableId;
use embank_wire::{InForecast, LogIndex, News, ReadKind, Reply, Rows, TableRows, Time};

use super::state::TableState;
use super::{ShardCache, claims, writing};
use crate::command::{Report, Wait};
use crate::config::Mode;
use crate::stream::{Destination, Question, StreamEvent};

impl ShardCache {
    pub fn handle_reply(&mut self, now: Time, Reply { body, at, news, .. }: Reply) {
        let state = &mut self.state;
        state.now = now;
        let news = if at.history == state.stream.seen.history { news } else { News::default() };
        let host = state.config.job.as_ref().map_or(0, |job| job.host);
        state.stream.handle_reply(now, body, at, host, state.config.full_timeout);
        state.hear_of_expiry(&news);
        if let Some(position) = news.unvouched {
            self.distrust_copies(position);
        }
        self.handle_events();
        self.state.hear_of_outside_writes(&news.outside_writes);
        self.wake();
    }

    /// Acts on all that the stream has to tell.
    pub(super) fn handle_events(&mut self) {
        while let Some(event) = self.state.stream.poll_event() {
            let state = &mut self.state;
            let is_synchronous = state.mode == Mode::Synchronous;
            match event {
                StreamEvent::Answer(question, answer, as_of) => self.handle_answer(question, answer, as_of),
                StreamEvent::Settled(block, fate) => self.spoiled.extend(writing::settle(block, fate, state)),
                // The other hosts may have closed that round or not, so a step that is queued must not begin another.
                StreamEvent::PartLost(reason) if is_synchronous => {
                    self.leaves_at = Some(state.now);
                    state.reports.add(Report::Broken(reason.to_string()));
                }
                StreamEvent::Agreed(agreed) if is_synchronous => claims::adopt(agreed, state),
                StreamEvent::Full(full) if is_synchronous => {
                    self.has_reported_wait = true;
                    state.reports.add(Report::Full(full));
                }
                StreamEvent::PartLost(_) | StreamEvent::Agreed(_) | StreamEvent::Full(_) => {}
                StreamEvent::RoundClosed => claims::close_round(state),
                StreamEvent::Waiting { hosts, gone, waited_ms } => {
                    self.has_reported_wait = true;
                    let (step, waited) =
                        (state.step.saturating_sub(1), Duration::from_millis(waited_ms.into()));
                    state.reports.add(Report::Waiting(Some(Wait { step, hosts, gone, waited })));
                }
                StreamEvent::NotAlone(id) => {
                    self.table(id).into_iter().for_each(|known| known.solitude.fall_behind())
                }
                StreamEvent::Dropped(id) => {
                    if let Some(table) = self.table(id).map(|known| known.table.handle) {
                        self.state.reports.add(Report::Dropped(table));
                    }
                }
                StreamEvent::HistoryOver => state.reports.add(Report::HistoryOver(state.stream.seen.history)),
                StreamEvent::GoneBack => state.reports.add(Report::GoneBack(state.stream.seen.history)),
                StreamEvent::Invalid(why) => state.reports.add(Report::Broken(why)),
            }
        }
    }

    fn handle_answer(&mut self, question: Question, answer: Rows, as_of: Time) {
        let state = &mut self.state;
        for (section, found) in question.sections.iter().zip(&answer.tables) {
            let table = section.table.handle;
            let Some(known) = state.tables.get_mut(&table).filter(|_| *found != TableRows::Dropped) else {
                continue;
            };
            let announced = answer.generations.get(section.table.info.id);
            if known.announced.replace(announced) != Some(announced) {
                state.reports.add(Report::Announced(table, announced));
            }
            if section.rows.ids().len() > 0 && question.number > known.void_reads {
                known.solitude.note_read(answer.position);
            }
            if answer.has_forgotten_forecast {
                state.count_unrepeatable(table);
            }
        }
        if let Some(&Destination::Generations(Some(ticket))) =
            question.sections.last().map(|it| &it.destination)
        {
            state.reports.add(Report::Answered(ticket));
        }
        if matches!(question.kind, ReadKind::Ahead { forecast: Some(InForecast { place: 0, .. }), .. }) {
            self.expected.peeked = answer.peeked;
        }
        self.reader.handle_answer(question, &answer.tables, as_of, state);
    }

    /// The shard cannot tell whether its log is the one that the host saw at this `position`. In another log an equal
    /// version may be another row, so no copy is served again, and no answer that says that one is unchanged is taken.
    fn distrust_copies(&mut self, position: LogIndex) {
        planted!(Bug::KeepsUnvouchedCopies, return);
        let state = &mut self.state;
        // The requests that were sent along with that one bring the same news.
        if self.unvouched.replace(position) == Some(position) {
            return;
        }
        state.stream.pushes.merge_whole_rows();
        for (&table, known) in &mut state.tables {
            known.void_reads = state.stream.reads.last_number();
            known.solitude.fall_behind();
            self.spoiled.push(table);
        }
        state.stream.reads.forget_versions(&self.spoiled);
        self.spoiled.iter().for_each(|&table| state.count_unrepeatable(table));
    }

    fn table(&mut self, id: TableId) -> Option<&mut TableState> {
        self.state.tables.values_mut().find(|known| known.table.info.id == id)
    }
}
