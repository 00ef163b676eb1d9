//! The group's part in accepting gradients, and in making one step of all trainers'.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::{Poll, ready};

use embank_planted::planted;
use embank_rows::ShardId;
use embank_wire::{Claim, Error, Position, Positions, Result, Time};

use super::Group;
use super::by_table::ByTable;
use crate::batch::Pack;
use crate::call::{Gradients, Outcome, Progress};
use crate::command::{Objection, Order};
use crate::config::{Handle, Mode, Rank};
use crate::windows::WindowStep;

impl Group {
    pub(super) fn hand_over(
        &mut self,
        now: Time,
        rank: Rank,
        began: Time,
        (gradients, window, positions): (&mut Vec<Gradients>, &mut Option<Box<WindowStep>>, &Positions),
        progress: &mut Progress,
        (consent, objection, is_drain): (fn() -> bool, Objection, bool),
    ) -> Poll<Result<Outcome>> {
        self.steps.check_present(rank)?;
        self.tables.check_writable(gradients)?;
        let concerned = match self.config.job {
            Some(_) => self.tables.handles(),
            None => gradients.iter().map(|it| it.table).collect(),
        };
        self.tables.take_lost(rank, &concerned).map_or(Ok(()), Err)?;
        self.steps.check_open()?;
        self.check_term(rank, true)?;
        self.check_tentative(rank, objection)?;
        if let Progress::NotBegun = progress {
            let (batches, ticket) = (self.pack_gradients(rank, gradients)?, self.out.ticket());
            if self.config.job.is_none() {
                let is_needed = |&shard: &ShardId| batches.iter().any(|it| !it.rows_of(shard).is_empty());
                self.turns.begin(now, ticket, (0..self.config.shards).map(ShardId).filter(is_needed));
            }
            self.lookup_dates.train(began, gradients.iter().map(|it| it.table), &mut self.out);
            self.dates.begin(
                began,
                rank,
                ticket,
                |shard| batches.iter().any(|it| !it.rows_of(shard).is_empty()),
                &mut self.out,
            );
            *progress = Progress::Packed(ticket, batches);
        }
        let Progress::Packed(ticket, batches) = progress else { unreachable!("a step only packs") };
        let is_ready = self.steps.unready_shards(batches).next().is_none();
        planted!(Bug::JointStepIgnoresBound, let is_ready = is_ready || self.config.job.is_some());
        if self.steps.is_waiting(rank) || !is_ready || self.turns.must_give_way(now, *ticket) {
            return Poll::Pending;
        }
        self.steps.check_rates(rank, gradients)?;
        self.steps.check_kind(rank, is_drain)?;
        self.check_window(rank, window.as_deref(), objection, is_drain)?;
        // A trainer that comes later may have loaded the table, so the last one asks for all of them.
        if self.steps.lacks_one() {
            let stepped = self.steps.tables().chain(gradients.iter().map(|it| it.table));
            // Other hosts may train those that it has no gradients for.
            let proposed = self.generations.replaced().filter(|_| self.config.mode() == Mode::Synchronous);
            let needs_one =
                |&table: &Handle| !self.generations.is_taken(table) && self.tables.for_writing(table).is_ok();
            let untaken = BTreeSet::from_iter(stepped.chain(proposed).filter(needs_one));
            if !untaken.is_empty()
                && !self.generations.ask(now, *ticket, &Vec::from_iter(untaken), &mut self.out)
            {
                return Poll::Pending;
            }
        }
        if !consent() {
            return Poll::Ready(Err(Error::Interrupted));
        }
        gradients.iter().for_each(|it| self.tables.count_accepted(it.table, it.batch.distinct().len()));
        self.turns.take(now, *ticket);
        self.batches[rank.0 as usize].note_handover(self.steps.current(rank));
        self.dates.accept(*ticket, |shard| batches.iter().any(|it| !it.rows_of(shard).is_empty()));
        self.lookup_dates.accept(began, rank, gradients);
        self.steps.is_drain = is_drain;
        self.steps.positions = Position::highest(&self.steps.positions, positions);
        self.steps.hand_over(
            rank,
            std::mem::take(batches),
            std::mem::take(gradients),
            objection,
            &self.tables,
        );
        self.terms.note_handover(rank);
        self.windows.note_handover(rank, window.take().map(|it| *it));
        self.verdicts.note_handover(rank, objection);
        self.take_step_if_due(now);
        Poll::Ready(Ok(Outcome::Accepted { pending: self.tables.pending() }))
    }

    pub(super) fn overwrite(
        &mut self,
        now: Time,
        rank: Rank,
        rows: &mut Gradients,
        progress: &mut Progress,
        earlier_reports: u64,
    ) -> Poll<Result<()>> {
        let mut accepted = None;
        if !matches!(progress, Progress::Awaiting(_)) && !self.steps.is_waiting(rank) {
            self.steps.check_present(rank)?;
            self.tables.check_writable(std::slice::from_ref(rows))?;
            let is_taken = matches!(self.generations.claim(rank, rows.table), Claim::Settled(_));
            if !is_taken && !rows.batch.distinct().is_empty() {
                let ticket =
                    if let Progress::Asking(ticket) = progress { *ticket } else { self.out.ticket() };
                *progress = Progress::Asking(ticket);
                if !self.generations.ask(now, ticket, &[rows.table], &mut self.out) {
                    return Poll::Pending;
                }
            }
            if let Progress::Asking(ticket) = progress {
                self.generations.end_call(*ticket, &mut self.out);
            }
            self.tables.count_accepted(rows.table, rows.batch.distinct().len());
            accepted = Some((
                self.packer.pack(&[(self.tables.get(rows.table)?, &rows.batch)]).0.remove(0),
                self.generations.for_overwrite(rank, rows.table),
            ));
        }
        ready!(self.await_shards(rank, progress, |ticket| {
            let (batch, generation) = accepted.expect("it is accepted just before the order is given");
            Order::Overwrite { ticket, caller: rank, pack: batch, values: rows.values.clone(), generation }
        }));
        self.tables.for_writing(rows.table)?;
        Poll::Ready(self.tables.check_flushed(rank, &[rows.table], earlier_reports))
    }

    /// Takes the step if every trainer has handed it over, and ends the job if one never will.
    pub(super) fn take_step_if_due(&mut self, now: Time) {
        if self.steps.is_complete(|rank| self.terms.is_regrouping(rank)) {
            self.take_step(now);
        }
        planted!(Bug::WaitsForDeadTrainer, return);
        if let Some(why) = self.steps.describe_departure() {
            self.end_job(now, why);
        }
    }

    pub(super) fn take_step(&mut self, now: Time) {
        let (number, mut step, updates) = self.steps.take(self.steps_to_drain().unwrap_or(0));
        step.window = self.windows.take_step(number);
        self.judge(number, &mut step, updates);
        self.steps.give(&step);
        self.note_round_went_on();
        step.calls = self.dates.take_step(&mut self.out);
        self.lookup_dates.take_step(now, &step, &mut self.out);
        let stepped = Vec::from_iter(step.tables.iter().map(|it| it.table.handle));
        step.claims = self.generations.take_step(&stepped);
        let last = number + step.steps() - 1;
        self.move_batches_on(last, &stepped, &mut step);
        let step = Arc::new(step);
        self.verdicts.note_order(&step);
        self.out.send(Order::Step(step));
        self.gather_next_rows(now, last, &stepped);
        self.has_news = true;
    }

    /// The packs of a trainer's gradients: those that it has looked up as far as they fit, and a new one for the rest.
    fn pack_gradients(&mut self, rank: Rank, gradients: &[Gradients]) -> Result<Vec<Arc<Pack>>> {
        let mut unpacked = ByTable::default();
        gradients.iter().for_each(|it| unpacked[it.table] = Some(it.batch.clone()));
        let mut packs = self.batches[rank.0 as usize].for_gradients(&mut unpacked, self.steps.current(rank));
        let rest =
            gradients.iter().filter(|it| unpacked[it.table].is_some() && !it.batch.distinct().is_empty());
        let rest =
            rest.map(|it| Ok((&**self.tables.get(it.table)?, &it.batch))).collect::<Result<Vec<_>>>()?;
        packs.extend(self.packer.pack(&rest).0);
        Ok(packs)
    }
}
