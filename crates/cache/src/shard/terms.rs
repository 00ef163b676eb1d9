//! Leaving a job's rounds, and beginning those of its next term.

use std::sync::Arc;

use embank_wire::ReadKind;

use super::{ShardCache, writing};
use crate::command::Order;
use crate::config::{Handle, HostConfig, Mode, Table};

impl ShardCache {
    /// Turns the host solo once its last round has closed, or has had its time. All that it holds goes as plain pushes.
    pub(super) fn leave_if_due(&mut self) {
        // It is the term that has yet to begin which is being left.
        if self.leaves_at.is_none()
            || self.orders.iter().any(|order| matches!(**order, Order::Regroup { .. }))
        {
            return;
        }
        // A step that is still queued was complete before the job ended, and belongs in a round.
        let mut before_leaving = self.orders.iter().take_while(|order| !matches!(***order, Order::Leave));
        let is_in_round = self.is_in_round() || before_leaving.any(|order| matches!(**order, Order::Step(_)));
        if self.leaves_at.take_if(|at| !is_in_round || *at <= self.state.now).is_none()
            || self.state.mode == Mode::Solo
        {
            return;
        }
        self.finish_step();
        let state = &mut self.state;
        let tables = Vec::from_iter(state.tables.keys().copied());
        let is_abrupt = |table: &Handle| is_in_round || state.tables[table].dirty_rows > 0;
        for table in Vec::from_iter(tables.iter().copied().filter(is_abrupt)) {
            state.count_unrepeatable(table);
        }
        writing::drop_copies(&tables, state);
        std::mem::take(&mut self.expected).settle(state);
        for slot in std::mem::take(&mut self.calendar).into_values().flatten() {
            state.copies.count_as_kept(slot, false, &mut state.reports);
            state.copies.unpin(slot);
        }
        state.stream.pushes.leave_rounds();
        state.mode = Mode::Solo;
        self.reader.batches.join_ahead(&[], state);
        self.reader.begin_step(state);
        for question in state.stream.reads.cancel(|question| question.kind != ReadKind::Plain) {
            self.reader.handle_answer(question, &[], state.now, state);
        }
        state.left_after = state.stream.pushes.count();
    }

    /// No copy outlives its term, since it may hold a step that was peeked at and never taken.
    pub(super) fn begin_term(&mut self, config: &Arc<HostConfig>, tables: &[Arc<Table>]) {
        let state = &mut self.state;
        writing::drop_copies(&Vec::from_iter(state.tables.keys().copied()), state);
        let has_new_author = config.author() != state.config.author();
        (state.mode, state.step, state.config) = (config.mode(), config.first_step(), config.clone());
        for table in tables {
            let Some(known) = state.tables.get_mut(&table.handle) else { continue };
            (known.table, known.heard, known.before_removal) = (table.clone(), None, None);
            (known.shared_until, known.untold_steps) = (0, 0);
            if has_new_author {
                known.solitude.stop_watching();
            }
        }
        self.reader.begin_term(state);
    }
}
