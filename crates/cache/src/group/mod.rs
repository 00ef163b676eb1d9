//! Where a host's trainers meet. The group orders their calls, and touches no row.
//!
//! A step is accepted only when its shards have said that they are ready for one, and is then taken without
//! further conditions. That one gate keeps the write bound, and makes a call accept all of its rows or none.

mod absences;
mod batches;
mod dates;
mod fetches;
mod generations;
mod steps;
mod tables;
mod terms;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::{Poll, ready};

use embank_planted::planted;
use embank_rows::{Batch, ShardId};
use embank_wire::{Cause, Claim, Error, Generation, History, Lost, Outage, Result, Time};

use self::absences::Absences;
use self::batches::Batches;
use self::dates::Dates;
use self::fetches::Fetches;
use self::generations::Generations;
use self::steps::{Handover, Steps};
use self::tables::Tables;
use self::terms::Terms;
use self::turns::Turns;
use crate::arena::Arena;
use crate::batch::Pack;
use crate::call::{Call, Control, Gradients, Outcome, PendingCall, Progress};
use crate::command::{Command, Event, Order, Report, Ticket};
use crate::config::{Handle, HostConfig, Mode, Rank};
use crate::stats::Stats;

/// The trainers of one host, and their calls.
pub struct Group {
    config: HostConfig,
    tables: Tables,
    steps: Steps,
    terms: Terms,
    absences: Absences,
    /// See [`Control::StepsAllRows`].
    all_rows: BTreeMap<Handle, u64>,
    dates: Dates,
    generations: Generations,
    turns: Turns,
    batches: Batches,
    fetches: Fetches,
    /// For each flush under way, the shards that are not done with it.
    unfinished: BTreeMap<Ticket, BTreeSet<ShardId>>,
    out: Orders,
    has_news: bool,
}

/// The commands that the driver has yet to take.
#[derive(Default)]
struct Orders {
    commands: Vec<Command>,
    last_ticket: Ticket,
}

impl Orders {
    fn send(&mut self, order: Order) {
        self.commands.push(Command(Arc::new(order)));
    }

    fn ticket(&mut self) -> Ticket {
        self.last_ticket = self.last_ticket.next();
        self.last_ticket
    }
}

impl Group {
    /// A host that has opened no table yet.
    pub fn new(config: HostConfig) -> Self {
        Self {
            tables: Tables::default(),
            steps: Steps::new(&config),
            terms: Terms::new(config.trainers()),
            absences: Absences::default(),
            all_rows: BTreeMap::new(),
            dates: Dates::default(),
            generations: Generations::new(config.trainers()),
            turns: Turns::new(config.shards),
            batches: Batches::new(&config),
            fetches: Fetches::default(),
            unfinished: BTreeMap::new(),
            out: Orders::default(),
            has_news: false,
            config,
        }
    }

    /// Has a trainer's rows written to this `arena` from now on.
    pub fn set_arena(&mut self, rank: Rank, arena: Arc<Arena>) {
        self.fetches.arenas.insert(rank, arena);
    }

    /// Gets on with a call. If it is still pending, poll it again whenever there is [news](Self::take_news). A step
    /// or an overwrite must also be polled now and then, since its turn may come with time.
    pub fn poll(&mut self, now: Time, pending: &mut PendingCall) -> Poll<Result<Outcome>> {
        let polled = self.advance(now, pending);
        if polled.is_ready() {
            self.end(pending);
        }
        polled
    }

    /// Gives up on a pending call, and says what it was waiting for.
    pub fn cancel(&mut self, mut pending: PendingCall) -> Outage {
        let shards = self.awaited_shards(&pending);
        let detail = match pending.progress {
            Progress::Regrouping => self.terms.describe_wait(),
            _ => self.steps.describe_wait(pending.rank, &shards),
        };
        if let Progress::Fetching(fetches) = &pending.progress {
            fetches.iter().for_each(|(_, batch)| self.batches.undo_lookup(pending.rank, batch));
        }
        self.end(&mut pending);
        Outage { detail, shards: shards.into_iter().collect() }
    }

    fn awaited_shards(&self, pending: &PendingCall) -> BTreeSet<ShardId> {
        let mut shards: BTreeSet<_> = match &pending.progress {
            Progress::NotBegun => BTreeSet::new(),
            Progress::Split(ticket, _) | Progress::Asking(ticket) if self.generations.is_asking(*ticket) => {
                (0..self.config.shards).map(ShardId).collect()
            }
            Progress::Asking(_) => BTreeSet::new(),
            Progress::Split(ticket, batches) => match BTreeSet::from_iter(self.steps.unready_shards(batches))
            {
                own if own.is_empty() => self.turns.awaited_by_rivals(*ticket).collect(),
                own => own,
            },
            Progress::Fetching(all) => all.iter().flat_map(|it| self.fetches.missing_shards(it.0)).collect(),
            Progress::Awaiting(ticket) => self.unfinished[ticket].clone(),
            Progress::Regrouping => {
                self.terms.flush.map(|it| self.unfinished[&it].clone()).unwrap_or_default()
            }
        };
        if self.steps.is_waiting(pending.rank) {
            // The trainers that it waits for may be held up themselves.
            let flushed = self.unfinished.values().flatten().copied();
            shards.extend(self.fetches.awaited_shards().chain(flushed).chain(self.steps.open_rounds()));
        }
        shards
    }

    /// Has the shards say at once whom the host's open round waits for, so that [`Self::cancel`] can name them. Unasked,
    /// they say so only once a round is a second old. Call it at every poll of a call that is running out of time.
    pub fn ask_who_is_missing(&mut self) {
        if self.config.mode() == Mode::Synchronous && self.steps.take_unexplained_wait() {
            self.out.send(Order::AskWhoIsMissing);
        }
    }

    /// Notes that a trainer has gone for good. What it had handed over is still delivered, and its job ends.
    pub fn handle_departure(&mut self, now: Time, rank: Rank) {
        self.has_news |= self.steps.depart(rank);
        self.take_step_if_due(now);
    }

    /// Stops waiting for the other trainers and hosts, on behalf of a trainer that is leaving and has no more time.
    /// What was handed over is still delivered, though not as part of a joint step or a round.
    pub fn leave_now(&mut self, now: Time, rank: Rank) {
        self.end_job(now, format!("trainer {rank} left it without waiting any longer for the others"));
        self.out.send(Order::LeaveNow);
    }

    /// Takes the cluster's current history, which ends all tables of an older one.
    pub fn handle_history(&mut self, history: History) {
        if history > self.tables.history {
            self.end_history(Error::HistoryChanged);
            self.tables.history = history;
        }
    }

    /// Takes what a partition has reported.
    pub fn handle_event(&mut self, now: Time, Event(shard, report): Event) {
        match report {
            Report::Ready => {
                self.turns.handle_ready(now, shard);
                self.has_news |= self.steps.handle_ready(shard);
            }
            Report::Rows { ticket, rows, as_of } => self.has_news |= self.fetches.add(ticket, rows, as_of),
            Report::Done(ticket) => {
                let shards = self.unfinished.get_mut(&ticket);
                self.has_news |= shards.is_some_and(|shards| shards.remove(&shard) && shards.is_empty());
            }
            Report::Outdated(table) => self.discard_early_rows(table),
            Report::Counting(table, counts) => self.tables.add_lane(table, counts),
            Report::Counted { acknowledged, moved } => self.tables.count(acknowledged, &moved),
            Report::Verdict { .. } => {}
            Report::Announced(table, generation) => self.generations.hear(table, generation),
            Report::Answered(ticket) => self.has_news |= self.generations.handle_answer(ticket),
            Report::Adopted { table, generation, step } => {
                if self.generations.adopt(table, generation, step) {
                    self.out.send(Order::Adopt(table, generation));
                }
            }
            Report::Lost(table, lost) => {
                // A partition that has forgotten the table no longer knows why.
                let reason = self.tables.for_writing(table).err().unwrap_or(*lost.reason.clone());
                let is_dropped = matches!(reason, Error::Refused(Cause::TableDropped { .. }));
                if self.config.mode() != Mode::Solo && !is_dropped {
                    self.end_job(now, lost.reason.to_string());
                }
                self.tables.lose(table, lost);
                self.has_news = true;
            }
            Report::Dropped(table) => self.drop_table(table),
            Report::BoundsChanged(table, revision) => {
                self.tables.change_bounds(table, revision);
                self.discard_early_rows(table);
                self.has_news = true;
            }
            Report::HistoryOver(history) if history == self.tables.history => {
                self.end_history(Error::HistoryChanged)
            }
            Report::GoneBack(history) if history == self.tables.history => {
                let why = format!(
                    "shard {shard} has lost updates that it had acknowledged, as when both of its disks are put back to \
                     an earlier state: restore a checkpoint, or connect again to go on without them"
                );
                self.end_history(Cause::Other(why).into());
            }
            Report::HistoryOver(_) | Report::GoneBack(_) => {}
            Report::Waiting(wait) => {
                self.steps.handle_waiting(shard, wait.as_ref().map(|it| (it.step, it.hosts.clone())));
                self.absences.handle_waiting(now, shard, wait);
            }
            Report::Link(is_connected) => self.absences.handle_link(now, shard, is_connected),
            Report::Full(full) => self.steps.handle_full(shard, full),
            Report::Broken(why) => self.end_job(now, why),
        }
    }

    /// The commands that every partition must now get, all at once.
    pub fn take_commands(&mut self) -> Vec<Command> {
        std::mem::take(&mut self.out.commands)
    }

    /// Whether a pending call may have become ready since this was last asked.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// The losses of all tables that this trainer has not been told of, which it now has.
    pub fn take_lost(&mut self, rank: Rank) -> Option<Lost> {
        self.tables.take_lost(rank, &self.tables.handles())
    }

    /// The counts of one table.
    pub fn stats(&self, table: Handle) -> Option<Stats> {
        self.tables.stats_of(table)
    }

    /// The latest generation of a table that the host has heard of. No trainer will take a lower one.
    pub fn heard_generation(&self, table: Handle) -> Generation {
        self.generations.heard(table)
    }

    /// The generation that a trainer's updates of a table go under. It is settled from the first of them on.
    pub fn claim(&self, rank: Rank, table: Handle) -> Claim {
        self.generations.claim(rank, table)
    }

    /// The counts of every table that was ever opened.
    pub fn all_stats(&self) -> impl Iterator<Item = Stats> {
        self.tables.stats()
    }

    /// The same, each with its table's id.
    pub fn stats_by_table(&self) -> impl Iterator<Item = (embank_rows::TableId, Stats)> {
        self.tables.ids().zip(self.all_stats())
    }

    /// How many empty steps it takes until every row lease has ended. Only a synchronous job needs any.
    /// The number is fixed once the job's tables are open.
    pub fn steps_to_drain(&self) -> Option<u32> {
        (self.config.mode() == Mode::Synchronous).then(|| self.tables.steps_to_drain())
    }

    fn advance(&mut self, now: Time, pending: &mut PendingCall) -> Poll<Result<Outcome>> {
        let PendingCall { rank, call, began, progress, consent, earlier_reports } = pending;
        let (rank, earlier_reports) = (*rank, *earlier_reports.get_or_insert(self.tables.reports()));
        match call {
            Call::Prefetch { batches, steps_ahead } => self.prefetch(rank, batches, *steps_ahead)?,
            Call::Lookup(batches) => return self.look_up(now, rank, *began, batches, progress),
            Call::Read(batches) => return self.read(rank, batches, progress),
            Call::Step(gradients) => return self.hand_over(now, rank, *began, gradients, progress, *consent),
            Call::Overwrite(rows) => ready!(self.overwrite(now, rank, rows, progress, earlier_reports))?,
            Call::Control(control) => return self.control(now, rank, control, progress, earlier_reports),
            Call::Stop(reason) => {
                self.end_job(now, reason.to_string());
                self.steps.end(Error::Closed);
                ready!(
                    self.await_shards(rank, progress, |ticket| Order::Stop {
                        ticket,
                        reason: reason.clone()
                    })
                );
            }
        }
        Poll::Ready(Ok(Outcome::Done))
    }

    fn control(
        &mut self,
        now: Time,
        rank: Rank,
        control: &mut Control,
        progress: &mut Progress,
        earlier_reports: u64,
    ) -> Poll<Result<Outcome>> {
        match control {
            Control::Open { table, history } => {
                self.handle_history(*history);
                let (handle, opened) = self.tables.open(table, *history, &self.config)?;
                if let Some(table) = opened {
                    self.generations.open(handle);
                    self.out.send(Order::Open(table));
                    self.has_news = true;
                }
                self.discard_early_rows(handle);
                return Poll::Ready(Ok(Outcome::Opened(handle)));
            }
            Control::Flush(named) => {
                let tables = named.clone().unwrap_or_else(|| self.tables.handles());
                tables.iter().try_for_each(|&table| self.tables.get(table).map(drop))?;
                ready!(
                    self.await_shards(rank, progress, |ticket| Order::Flush {
                        ticket,
                        tables: tables.clone()
                    })
                );
                // Rows that were gathered earlier lack the versions that these pushes have brought.
                tables.iter().for_each(|&table| self.discard_early_rows(table));
                named.iter().flatten().try_for_each(|&table| self.tables.for_writing(table).map(drop))?;
                self.tables.check_flushed(rank, &tables, earlier_reports)?;
            }
            Control::Evict(tables) => {
                tables.sort();
                tables.iter().try_for_each(|&table| self.tables.get(table).map(drop))?;
                tables.iter().for_each(|&table| self.forget_batches(table));
                self.out.send(Order::Evict(tables.clone()));
            }
            // What the trainer has handed over was accepted under its old claims.
            Control::Claim(_) if self.steps.is_waiting(rank) => return Poll::Pending,
            Control::Claim(claims) => {
                claims.iter().try_for_each(|&(table, _)| self.tables.get(table).map(drop))?;
                let step = self.steps.current(rank);
                claims.iter().for_each(|&(table, claim)| self.generations.replace(rank, table, claim, step));
            }
            Control::StepsAllRows(tables) => {
                tables.iter().try_for_each(|&(table, _)| self.tables.get(table).map(drop))?;
                self.all_rows.extend(tables.iter().copied());
            }
            Control::Settle => {
                ready!(self.await_shards(rank, progress, Order::Settle));
                self.tables.check_flushed(rank, &self.tables.handles(), earlier_reports)?;
            }
            Control::Abandon { table, successor } => {
                for handle in self.tables.abandon(*table, *successor) {
                    self.drop_table(handle);
                }
            }
            Control::LeaveRounds => self.leave_rounds(),
            Control::Regroup(term) => ready!(self.regroup(now, rank, *term, progress))?,
            Control::Leave => {
                self.handle_departure(now, rank);
                if self.terms.has_left {
                    self.end_job(now, format!("trainer {rank} left it"));
                }
                let tables = self.tables.handles();
                ready!(self.await_shards(rank, progress, |ticket| Order::Flush { ticket, tables }));
                self.tables.check_flushed(rank, &self.tables.handles(), earlier_reports)?;
            }
        }
        Poll::Ready(Ok(Outcome::Done))
    }

    fn prefetch(&mut self, rank: Rank, batches: &[(Handle, Arc<Batch>)], steps_ahead: u32) -> Result<()> {
        let tables = self.tables.all_for_reading(batches)?;
        let step = self.steps.current(rank);
        let announced = tables
            .iter()
            .zip(batches)
            .filter_map(|(table, (_, batch))| self.batches.announce(rank, table, batch, step, steps_ahead));
        let mut announced = Vec::from_iter(announced);
        self.release_batches();
        if self.config.job.is_none() {
            // Later ones may have taken a batch's place, and nothing would unpin its rows again.
            announced.retain(|batch| self.batches.has(rank, batch));
            self.out.send(Order::Prefetch(announced));
        }
        Ok(())
    }

    fn look_up(
        &mut self,
        now: Time,
        rank: Rank,
        began: Time,
        batches: &[(Handle, Arc<Batch>)],
        progress: &mut Progress,
    ) -> Poll<Result<Outcome>> {
        let tables = self.tables.all_for_reading(batches)?;
        self.check_term(rank, false)?;
        let horizon = self.horizon(began);
        if let Progress::NotBegun = progress {
            let is_waiting = self.steps.is_waiting(rank);
            planted!(Bug::LookupOvertakesStep, let is_waiting = false);
            if is_waiting {
                return Poll::Pending;
            }
            let step = self.steps.current(rank);
            let found =
                tables.iter().zip(batches).map(|(table, it)| self.batches.look_up(rank, table, &it.1, step));
            let found = Vec::from_iter(found);
            self.release_batches();
            let begin = |(batch, early): (Arc<Pack>, Option<Ticket>)| {
                (early.unwrap_or_else(|| self.fetches.look_up(rank, &batch, horizon, &mut self.out)), batch)
            };
            *progress = Progress::Fetching(found.into_iter().map(begin).collect());
        }
        let Progress::Fetching(fetches) = progress else { unreachable!("a lookup only fetches") };
        // Rows that were gathered in advance are judged when they are used.
        for (ticket, batch) in fetches.iter_mut() {
            planted!(Bug::ServesEarlyRows, continue);
            if self.fetches.is_older_than(*ticket, horizon) {
                self.fetches.cancel(*ticket, &mut self.out);
                *ticket = self.fetches.look_up(rank, batch, horizon, &mut self.out);
            }
        }
        let rows = ready!(self.fetches.take_all(fetches));
        if self.fetches.is_empty() && self.config.job.is_some() {
            self.out.send(Order::RowsTaken);
        }
        batches.iter().for_each(|(table, batch)| self.tables.count_lookup(*table, batch, now - began));
        Poll::Ready(Ok(Outcome::Rows(rows)))
    }

    fn read(
        &mut self,
        rank: Rank,
        batches: &[(Handle, Arc<Batch>)],
        progress: &mut Progress,
    ) -> Poll<Result<Outcome>> {
        let tables = self.tables.all_for_reading(batches)?;
        if let Progress::NotBegun = progress {
            if self.steps.is_waiting(rank) {
                return Poll::Pending;
            }
            let begun = tables.iter().zip(batches).map(|(table, (_, batch))| {
                let batch = self.batches.split(table, batch);
                (self.fetches.read(rank, table, &batch, &mut self.out), batch)
            });
            *progress = Progress::Fetching(begun.collect());
        }
        let Progress::Fetching(fetches) = progress else { unreachable!("a read only fetches") };
        for (table, (ticket, batch)) in tables.iter().zip(fetches.iter_mut()) {
            if self.fetches.is_superseded(*ticket, table) {
                self.fetches.cancel(*ticket, &mut self.out);
                *ticket = self.fetches.read(rank, table, batch, &mut self.out);
            }
        }
        self.fetches.take_all(fetches).map(|rows| Ok(Outcome::Rows(rows)))
    }

    fn hand_over(
        &mut self,
        now: Time,
        rank: Rank,
        began: Time,
        gradients: &mut Vec<Gradients>,
        progress: &mut Progress,
        consent: fn() -> bool,
    ) -> Poll<Result<Outcome>> {
        self.steps.check_present(rank)?;
        let tables = self.tables.all_for_writing(gradients)?;
        let concerned = match self.config.job {
            Some(_) => self.tables.handles(),
            None => gradients.iter().map(|it| it.table).collect(),
        };
        self.tables.take_lost(rank, &concerned).map_or(Ok(()), Err)?;
        self.steps.check_open()?;
        self.check_term(rank, true)?;
        if let Progress::NotBegun = progress {
            let step = self.steps.current(rank);
            let split =
                |(table, it): (&Arc<_>, &Gradients)| self.batches.for_gradients(rank, table, &it.batch, step);
            let (batches, ticket) =
                (Vec::from_iter(tables.iter().zip(&*gradients).map(split)), self.out.ticket());
            if self.config.job.is_none() {
                let is_needed = |&shard: &ShardId| batches.iter().any(|it| !it.rows_of(shard).is_empty());
                self.turns.begin(now, ticket, (0..self.config.shards).map(ShardId).filter(is_needed));
            }
            self.dates.begin(began, rank, ticket, gradients.iter().map(|it| it.table), &mut self.out);
            *progress = Progress::Split(ticket, batches);
        }
        let Progress::Split(ticket, batches) = progress else { unreachable!("a step only splits") };
        let is_ready = self.steps.unready_shards(batches).next().is_none();
        planted!(Bug::JointStepIgnoresBound, let is_ready = is_ready || self.config.job.is_some());
        if self.steps.is_waiting(rank) || !is_ready || self.turns.must_give_way(now, *ticket) {
            return Poll::Pending;
        }
        self.steps.check_rates(rank, &tables, gradients)?;
        self.check_all_rows(gradients)?;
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
        let parts = tables.into_iter().zip(batches.drain(..)).zip(gradients.drain(..));
        let parts = parts.map(|((table, batch), it)| Handover { table, batch, values: it.values, lr: it.lr });
        let parts = Vec::from_iter(parts);
        parts.iter().for_each(|part| self.tables.count_accepted(part.table.handle, part.batch.rows()));
        self.turns.take(now, *ticket);
        self.batches.note_handover(rank, self.steps.current(rank));
        self.dates.accept(*ticket);
        self.steps.hand_over(rank, parts);
        self.terms.note_handover(rank);
        self.take_step_if_due(now);
        Poll::Ready(Ok(Outcome::Accepted { pending: self.tables.pending() }))
    }

    fn overwrite(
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
            let table = &self.tables.all_for_writing(std::slice::from_ref(rows))?[0];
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
                self.batches.split(table, &rows.batch),
                self.generations.for_overwrite(rank, rows.table),
            ));
        }
        ready!(self.await_shards(rank, progress, |ticket| {
            let (batch, generation) = accepted.expect("it is accepted just before the order is given");
            Order::Overwrite { ticket, pack: batch, values: rows.values.clone(), generation }
        }));
        self.tables.for_writing(rows.table)?;
        Poll::Ready(self.tables.check_flushed(rank, &[rows.table], earlier_reports))
    }

    /// Takes the step if every trainer has handed it over, and ends the job if one never will.
    fn take_step_if_due(&mut self, now: Time) {
        if self.steps.is_complete(|rank| self.terms.is_regrouping(rank)) {
            self.take_step(now);
        }
        planted!(Bug::WaitsForDeadTrainer, return);
        if let Some(why) = self.steps.describe_departure() {
            self.end_job(now, why);
        }
    }

    fn take_step(&mut self, now: Time) {
        let (number, mut step) = self.steps.take();
        step.steps_to_drain = self.steps_to_drain().unwrap_or(0);
        step.calls = self.dates.take_step(&mut self.out);
        let stepped = Vec::from_iter(step.tables.iter().map(|it| it.table.handle));
        step.claims = self.generations.take_step(&stepped);
        let next = self.batches.finish_step(number, &stepped, &mut step);
        self.batches.take_discarded().into_iter().for_each(|it| self.fetches.cancel(it, &mut self.out));
        self.out.send(Order::Step(Arc::new(step)));
        // The next step's rows are gathered before anyone asks, so that the lookup has only to copy them.
        if !self.config.cache.max_read_delay.is_zero() {
            let horizon = self.horizon(now);
            for (rank, batch) in
                next.into_iter().filter(|(_, it)| self.tables.for_reading(it.sections[0].table).is_ok())
            {
                self.batches.note_early(
                    rank,
                    &batch,
                    self.fetches.look_up(rank, &batch, horizon, &mut self.out),
                );
            }
        }
        self.has_news = true;
    }

    /// What was handed over of an incomplete step is delivered all the same.
    fn end_job(&mut self, now: Time, detail: String) {
        if let Some(job) = &self.config.job {
            self.end_job_with(now, Cause::JobEnded { job: job.name.clone(), detail }.into());
        }
    }

    fn end_job_with(&mut self, now: Time, reason: Error) {
        if self.steps.end(reason) {
            self.out.send(Order::Leave);
            if self.steps.has_handovers() {
                self.take_step(now);
            }
            self.has_news = true;
        }
    }

    fn end_history(&mut self, reason: Error) {
        let Some(tables) = self.tables.end_history(&reason) else { return };
        self.out.send(Order::EndHistory);
        if self.config.job.is_some() {
            self.end_job_with(Time::default(), reason);
        }
        tables.into_iter().for_each(|table| self.forget_batches(table));
    }

    fn check_all_rows(&self, gradients: &[Gradients]) -> Result<()> {
        let own = || gradients.iter().map(|it| it.table).filter(|it| self.all_rows.contains_key(it));
        if own().all(|table| self.steps.has_gradients_for(table)) {
            return Ok(());
        }
        let is_stepped = |table| own().any(|it| it == table) || self.steps.has_gradients_for(table);
        let tables = self.tables.handles().into_iter().map(|table| {
            let rows = self.all_rows.get(&table).filter(|_| is_stepped(table));
            Ok((&self.tables.get(table)?.info, rows.copied().unwrap_or(0)))
        });
        Ok(crate::check_dense_step(&self.config, &tables.collect::<Result<Vec<_>>>()?)?)
    }

    fn drop_table(&mut self, table: Handle) {
        if self.tables.drop_table(table) {
            self.out.send(Order::Forget(table));
            self.forget_batches(table);
        }
    }

    fn forget_batches(&mut self, table: Handle) {
        self.batches.forget(table);
        self.release_batches();
        self.has_news = true;
    }

    fn discard_early_rows(&mut self, table: Handle) {
        self.batches.discard_early(table);
        self.release_batches();
    }

    fn release_batches(&mut self) {
        self.batches.take_discarded().into_iter().for_each(|it| self.fetches.cancel(it, &mut self.out));
        let released = self.batches.take_released();
        if !released.is_empty() {
            self.out.send(Order::Release(released));
        }
    }

    /// Gives every shard an order, once the trainer's last step is taken, and is ready when all have carried it out.
    fn await_shards(
        &mut self,
        rank: Rank,
        progress: &mut Progress,
        order: impl FnOnce(Ticket) -> Order,
    ) -> Poll<()> {
        if let Progress::Awaiting(ticket) = progress {
            return if self.unfinished[ticket].is_empty() { Poll::Ready(()) } else { Poll::Pending };
        } else if !self.steps.is_waiting(rank) {
            let ticket = self.out.ticket();
            self.unfinished.insert(ticket, (0..self.config.shards).map(ShardId).collect());
            self.out.send(order(ticket));
            *progress = Progress::Awaiting(ticket);
        }
        Poll::Pending
    }

    /// Lets go of all that a call holds.
    fn end(&mut self, pending: &mut PendingCall) {
        match std::mem::take(&mut pending.progress) {
            Progress::NotBegun => {}
            Progress::Split(ticket, _) => {
                self.has_news |= self.turns.end(ticket);
                self.dates.end(pending.rank, ticket);
                self.generations.end_call(ticket, &mut self.out);
            }
            Progress::Asking(ticket) => self.generations.end_call(ticket, &mut self.out),
            Progress::Regrouping => self.end_regroup(pending.rank),
            Progress::Fetching(fetches) => {
                for (ticket, batch) in fetches {
                    self.fetches.cancel(ticket, &mut self.out);
                    self.batches.end_lookup(pending.rank, &batch);
                }
                self.release_batches();
            }
            Progress::Awaiting(ticket) => {
                if self.unfinished.remove(&ticket).is_some_and(|shards| !shards.is_empty()) {
                    self.out.send(Order::Cancel(ticket));
                }
            }
        }
    }

    /// The oldest news on which a lookup that began at this time may be served.
    fn horizon(&self, began: Time) -> Time {
        // The host's clock may run slow, by as much as the primaries' leases allow for.
        let delay = u64::try_from(self.config.cache.max_read_delay.as_nanos()).unwrap_or(u64::MAX) / 16 * 15;
        planted!(Bug::StaleAfterReadDelay, let delay = u64::MAX);
        Time(began.0.saturating_sub(delay))
    }
}
