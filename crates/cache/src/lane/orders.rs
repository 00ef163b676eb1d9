//! Carrying out the group's orders, one after another.
//!
//! A lane has one step under way at a time, which each shard takes in its own time. Lookups and reads are handed to the
//! shards meanwhile. All other orders wait until every shard has finished the step.

use std::sync::{Arc, Weak};

use embank_rows::Format;
use embank_wire::{Cause, Error, Time};

use super::common::{Common, Signature};
use super::lookups::{Early, Fetch, Lookup};
use super::shard::{Shard, Step, claims};
use super::{Lane, asking, writing};
use crate::arena::PackRows;
use crate::batch::BatchId;
use crate::command::{JointStep, Order, Report, StepVerdict, Ticket};
use crate::config::{Handle, HostConfig, Mode, Table};
use crate::date::Date;

impl Lane {
    pub(super) fn handle_order(&mut self, order: &Arc<Order>) {
        let (now, leave_timeout) = (self.common.now, self.common.config.leave_timeout);
        // These must not queue behind a round that may never close.
        match **order {
            Order::Leave => self.for_each_shard(|_, shard| shard.leave_by(now + leave_timeout)),
            Order::StopWaiting => self.for_each_shard(|_, shard| shard.leave_by(now)),
            Order::LeaveNow | Order::EndHistory | Order::Stop { .. } => {
                self.for_each_shard(|_, shard| shard.leaves_at = Some(now))
            }
            // The lane finds the verdict in the step itself, as soon as it advances.
            Order::Judged => return,
            Order::AskWhoIsMissing => {
                return self.for_each_shard(|_, shard| shard.stream.pushes.ask_who_is_missing(true));
            }
            // It is carried out once more in its turn, since the step of that round may still be queued.
            Order::Adopt(table, generation) => {
                self.for_each_shard(|lane, shard| claims::follow(lane, shard, &[(table, generation)]))
            }
            Order::Date { call, at, ref except } => {
                for shard in &mut self.shards {
                    let date = Date { position: shard.stream.seen.position, time: at.into() };
                    shard.watermark.note_call(
                        call,
                        except.binary_search(&shard.id).is_err().then_some(date),
                        &shard.stream.pushes,
                        now,
                    );
                }
                return;
            }
            Order::Hold { ref holds, lookup } => {
                self.common.holds = holds.clone();
                let Some(time) = lookup else { return };
                for shard in &mut self.shards {
                    shard.watermark.note_lookup(
                        Date { position: shard.stream.seen.position, time },
                        holds,
                        now,
                    );
                }
                return;
            }
            Order::Backdate { ref calls, ref made } => {
                return self
                    .shards
                    .iter_mut()
                    .for_each(|shard| shard.watermark.backdate(&calls.on(shard.id), made));
            }
            // Nor must these, once their tables are open.
            Order::Train(ref tables) | Order::AskGenerations { ref tables, .. }
                if self.common.tables.sorted(tables).len() == tables.len() =>
            {
                return self.carry_out(order);
            }
            _ => {}
        }
        self.orders.push_back(order.clone());
    }

    /// Returns whether there was any that could be.
    pub(super) fn carry_out_orders(&mut self) -> bool {
        let mut has_worked = false;
        loop {
            if self.common.unfinished_shards == 0 && self.step.is_some() {
                self.end_step();
                has_worked = true;
            }
            let Some(order) = self.orders.front() else { return has_worked };
            let may_pass = matches!(
                **order,
                Order::Lookup { .. }
                    | Order::Read { .. }
                    | Order::Cancel(_)
                    | Order::RowsTaken
                    | Order::Leave
            ) || matches!(**order, Order::Adopt(..) if !self.shards.iter().any(Shard::has_queued_step));
            if self.step.is_some() && !may_pass {
                self.stop_giving_way();
                return has_worked;
            }
            // A shard that is due to leave does so before any later order.
            if !may_pass && self.shards.iter().any(|shard| shard.leaves_at.is_some()) {
                (0..self.shards.len()).for_each(|place| self.leave_if_due(place));
            }
            let order = self.orders.pop_front().expect("it was just looked at");
            if std::mem::take(&mut self.has_unsent_flush) {
                self.for_each_shard(|lane, shard| shard.continue_flush(lane, true));
            }
            self.carry_out(&order);
            has_worked = true;
        }
    }

    fn carry_out(&mut self, order: &Order) {
        match order {
            Order::Open(table) => self.open(table),
            Order::Forget(table) => {
                let (tables, reason) = (self.forget(&[*table]), Cause::TableDropped { table: None }.into());
                self.for_each_shard(|lane, shard| writing::forget(lane, shard, &tables, &reason));
                self.trim();
            }
            Order::EndHistory => {
                self.give_up(&Error::HistoryChanged);
                self.for_each_shard(|_, shard| {
                    shard.stream.pushes.end_history();
                    shard.stream.reads.end_history();
                    shard.stream.begin_history(shard.stream.seen.history);
                    shard.watermark.end_history();
                    shard.claims.end_history();
                    shard.news.forget_clocks();
                });
            }
            Order::Prefetch(packs) => {
                let cohorts = Vec::from_iter(packs.iter().map(|pack| self.cohorts.of(pack).0));
                self.for_each_shard(|lane, shard| {
                    let own = cohorts
                        .iter()
                        .filter(|it| it.packs.iter().any(|pack| !pack.rows_of(shard.id).is_empty()));
                    shard.prefetch(lane, shard.step, Vec::from_iter(own).into_iter());
                });
            }
            Order::Release(packs) => {
                let ended = self.release(packs);
                self.for_each_shard(|lane, shard| {
                    ended.iter().for_each(|cohort| shard.release(lane, cohort.id));
                    shard.cancel_unwanted_reads(lane);
                });
            }
            Order::Lookup { ticket, rows, horizon } => self.look_up(*ticket, rows, *horizon),
            Order::Read { ticket, rows } => {
                let Some((fetch, places)) = self.fetch(*ticket, rows) else { return };
                for place in places {
                    self.shards[place].reads.push(fetch.clone());
                    self.schedule.wake(place);
                }
            }
            Order::Cancel(ticket) => self.for_each_shard(|_, shard| shard.cancel(*ticket)),
            Order::Step(step) => self.begin_step(step),
            Order::RowsTaken => self.stop_giving_way(),
            Order::Flush { ticket, tables } => {
                let tables = self.common.tables.sorted(tables);
                self.for_each_shard(|lane, shard| shard.flush(lane, *ticket, &tables));
                self.has_unsent_flush = self.shards.iter().any(|shard| shard.flushes.has_unsent());
            }
            Order::Overwrite { ticket, caller, pack, values, generation } => {
                self.for_each_shard(|lane, shard| {
                    writing::overwrite(lane, shard, *caller, pack, values.get(), *generation);
                    shard.flushes.add(*ticket, Some(shard.stream.pushes.count()));
                })
            }
            Order::Evict(tables) => {
                let tables = self.common.tables.sorted(tables);
                self.for_each_shard(|lane, shard| {
                    writing::drop_copies(lane, shard, &tables);
                    tables.iter().for_each(|&table| shard.news.solitude(table).stop_watching());
                });
            }
            Order::Train(tables) => {
                let tables = self.common.tables.sorted(tables);
                tables.iter().for_each(|&table| self.common.tables.train(table));
                self.for_each_shard(|lane, shard| {
                    if !tables.is_empty() {
                        shard.stream.pushes.keep_writer();
                        shard.news.note_new_trained();
                        // If the job ends before its last trainer has come and asked, the step goes by this answer.
                        if lane.config.trainers() > 1 {
                            asking::ask_for_generations(lane, shard, None);
                        }
                    }
                });
            }
            Order::AskGenerations { ticket, .. } => {
                self.for_each_shard(|lane, shard| asking::ask_for_generations(lane, shard, Some(*ticket)))
            }
            Order::AskAges(ticket) => self.for_each_shard(|lane, shard| {
                if shard.id.0 == 0 {
                    asking::ask_for_ages(lane, shard, *ticket);
                }
            }),
            Order::Adopt(table, generation) => {
                self.for_each_shard(|lane, shard| claims::follow(lane, shard, &[(*table, *generation)]))
            }
            Order::Settle(ticket) => {
                self.for_each_shard(|_, shard| shard.flushes.add(*ticket, Some(shard.stream.pushes.count())))
            }
            Order::Leave => self.has_left = true,
            Order::Regroup { config, tables } => self.regroup(config, tables),
            Order::AskWhoIsMissing
            | Order::Judged
            | Order::LeaveNow
            | Order::StopWaiting
            | Order::Date { .. }
            | Order::Hold { .. }
            | Order::Backdate { .. } => {}
            Order::Stop { ticket, reason } => {
                self.give_up(reason);
                self.for_each_shard(|_, shard| shard.flushes.add(*ticket, None));
            }
        }
    }

    fn open(&mut self, table: &Arc<Table>) {
        let Common { tables, directory, reports, config, .. } = &mut self.common;
        let is_new = table.handle.0 == tables.count();
        tables.open(table, config.mode());
        if is_new {
            directory.add_table(table.row_bytes);
            reports.add_table();
        } else if tables[table.handle].latest_revision > table.info.revision {
            reports.add_for_lane(Report::BoundsChanged(table.handle, table.info.revision));
        }
        for shard in &mut self.shards {
            if shard.stream.seen.history != table.history {
                shard.stream.begin_history(table.history);
            }
            if is_new {
                shard.news.add_table(table.info.retention);
            }
        }
        if !is_new {
            self.for_each_shard(|lane, shard| writing::drop_copies(lane, shard, &[table.handle]));
        }
    }

    /// Returns those of the `tables` that were not forgotten yet.
    fn forget(&mut self, tables: &[Handle]) -> Vec<Handle> {
        let tables = self.common.tables.sorted(tables);
        tables.iter().for_each(|&table| self.common.tables.forget(table));
        self.shards.iter_mut().for_each(|shard| shard.news.note_new_trained());
        tables
    }

    fn give_up(&mut self, reason: &Error) {
        let tables = self.forget(&Vec::from_iter(self.common.tables.handles()));
        self.for_each_shard(|lane, shard| shard.give_up(lane, &tables, reason));
        self.trim();
    }

    fn trim(&mut self) {
        self.common.copies.trim();
        self.common.held.trim();
    }

    fn regroup(&mut self, config: &Arc<HostConfig>, tables: &[Arc<Table>]) {
        self.for_each_shard(|lane, shard| shard.end_term(lane));
        let (lane, signature) = (&mut self.common, Signature::of(config));
        let has_new_author = signature.author != lane.signature.author;
        (lane.config, lane.signature, lane.early) = (config.clone(), signature, Vec::new());
        tables.iter().for_each(|table| lane.tables.open(table, config.mode()));
        (self.next_step, self.has_left) = (config.first_step(), false);
        self.for_each_shard(|lane, shard| shard.begin_term(lane, has_new_author));
    }

    fn begin_step(&mut self, joint: &Arc<JointStep>) {
        let (number, is_solo) = (self.next_step, self.common.signature.is_solo);
        self.next_step += joint.steps();
        for (place, gradients) in (0..).zip(&joint.tables) {
            let known = &mut self.common.tables[gradients.table.handle];
            (known.lr, known.place_in_step) = (gradients.lr, Some(place));
            known.steps = known.steps.wrapping_add(is_solo.into());
        }
        let known = joint.tables.iter().filter(|it| !self.common.tables[it.table.handle].is_forgotten);
        let tables = known
            .clone()
            .filter(|it| !it.largest.0.distinct().is_empty())
            .map(|it| it.table.info.id)
            .collect();
        let rates =
            if is_solo { Default::default() } else { known.map(|it| (it.table.info.id, it.lr)).collect() };

        let mut ended = self.release(&joint.finished);
        let stepped = || joint.parts.iter().map(|part| &part.pack);
        let own =
            ended.iter().position(|it| it.packs.iter().map(|pack| pack.id).eq(stepped().map(|pack| pack.id)));
        let cohort =
            own.map_or_else(|| self.cohorts.passing(stepped().cloned().collect()), |it| ended.remove(it));
        let (replaced, finished): (Vec<_>, Vec<_>) =
            ended.iter().partition(|it| it.packs.iter().all(|pack| stepped().any(|it| it.id == pack.id)));
        let (replaced, finished) =
            (replaced.iter().map(|it| it.id).collect(), finished.iter().map(|it| it.id).collect());
        let mut announced = Vec::new();
        for of_step in joint.announced.chunk_by(|a, b| a.0 == b.0) {
            let cohorts = self.cohorts.of_all(of_step.iter().map(|it| &it.1));
            announced.extend(cohorts.into_iter().map(|cohort| (of_step[0].0, cohort)));
        }
        self.common.early.retain(|it| it.step >= self.next_step);
        for (step, rows) in joint.prepare.iter().filter(|_| self.common.config.mode() == Mode::Synchronous) {
            let Some(rows) = rows.upgrade() else { continue };
            if let Some((cohort, pack)) = self.cohorts.get(rows.pack().id) {
                self.common.early.push(Early { step: *step, cohort, pack, rows });
            }
        }

        let (joint, is_after_leaving) = (joint.clone(), self.has_left);
        let step = Arc::new(Step {
            joint,
            number,
            cohort,
            replaced,
            finished,
            announced,
            rates,
            tables,
            is_after_leaving,
        });
        (self.common.are_trainers_waiting, self.common.awaits_verdict) = (!step.joint.next.is_empty(), false);
        self.has_told_verdict = step.joint.verdict().is_some();
        self.for_each_shard(|lane, shard| shard.queue_step(lane, &step));
        self.step = Some(step);
    }

    /// Keeps what later pushes need to know of the step that all shards have finished.
    fn end_step(&mut self) {
        let Some(step) = self.step.take() else { return };
        for gradients in &step.joint.tables {
            let known = &mut self.common.tables[gradients.table.handle];
            known.place_in_step = None;
            if known.shape.format == Format::Compact && step.joint.verdict() == Some(StepVerdict::Go) {
                known.typical = gradients.typical().clone();
            }
        }
    }

    fn look_up(&mut self, ticket: Ticket, rows: &Weak<PackRows>, horizon: Time) {
        let Some((fetch, places)) = self.fetch(ticket, rows) else { return };
        let (pack, early) = (fetch.rows.pack(), &mut self.common.early);
        let is_early = early.extract_if(.., |it| Arc::ptr_eq(&it.rows, &fetch.rows)).count() > 0;
        let member = self.cohorts.of(pack);
        for place in places {
            let shard = &mut self.shards[place];
            let (step, filled) = shard.begin_lookup(is_early.then_some(pack.id));
            shard.lookups.push(Lookup::new(fetch.clone(), member.clone(), step, horizon, filled));
            self.schedule.wake(place);
        }
    }

    /// With the places of the shards that have rows of it, unless none has or its call is given up.
    fn fetch(&self, ticket: Ticket, rows: &Weak<PackRows>) -> Option<(Arc<Fetch>, Vec<usize>)> {
        let rows = rows.upgrade()?;
        let count_of = |&place: &usize| rows.pack().rows_of(self.shards[place].id).len();
        let places = Vec::from_iter((0..self.shards.len()).filter(|place| count_of(place) > 0));
        let count = places.iter().map(count_of).sum();
        (count > 0).then(|| (Fetch::new(ticket, rows, places.len(), count), places))
    }

    fn release(&mut self, packs: &[BatchId]) -> Vec<Arc<super::cohorts::Cohort>> {
        self.common.early.retain(|it| !packs.contains(&it.rows.pack().id));
        self.cohorts.release(packs)
    }

    fn stop_giving_way(&mut self) {
        if std::mem::take(&mut self.common.are_trainers_waiting) {
            let stepping = self.shards.iter().enumerate().filter(|(_, shard)| shard.stepping.is_some());
            stepping.for_each(|(place, _)| self.schedule.wake(place));
        }
    }

    /// Does something to every shard, and wakes it.
    fn for_each_shard(&mut self, mut act: impl FnMut(&mut Common, &mut Shard)) {
        for shard in &mut self.shards {
            act(&mut self.common, shard);
            shard.handle_events(&mut self.common);
        }
        self.schedule.wake_all();
    }
}
