//! Where a host's trainers meet. The group orders their calls, and touches no row.
//!
//! A step is accepted only when its shards have said that they are ready for one, and is then taken without
//! further conditions. That one gate keeps the write bound, and makes a call accept all of its rows or none.

mod absences;
mod batches;
mod by_table;
mod dates;
mod fetches;
mod generations;
mod lookup_dates;
mod packer;
mod planted_bugs;
mod reading;
mod room;
mod stepping;
mod steps;
mod tables;
mod terms;
mod turns;
mod verdicts;
mod windows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::{Poll, ready};

use embank_rows::ShardId;
use embank_wire::{Cause, Claim, Error, Generation, History, Lost, Outage, Result, Time};

use self::absences::Absences;
use self::batches::Batches;
use self::dates::Dates;
use self::fetches::Fetches;
use self::generations::Generations;
use self::lookup_dates::LookupDates;
use self::packer::Packer;
use self::steps::Steps;
use self::tables::Tables;
use self::terms::Terms;
use self::turns::Turns;
use self::verdicts::Verdicts;
use self::windows::Windows;
use crate::arena::Arena;
use crate::call::{Call, Control, Outcome, PendingCall, Progress, Sources};
use crate::command::{Command, Event, Objection, Order, Report, Ticket};
use crate::config::{Handle, HostConfig, Mode, Rank};
use crate::stats::Stats;

/// The trainers of one host, and their calls.
pub struct Group {
    config: HostConfig,
    tables: Tables,
    steps: Steps,
    terms: Terms,
    absences: Absences,
    dates: Dates,
    lookup_dates: LookupDates,
    generations: Generations,
    turns: Turns,
    verdicts: Verdicts,
    windows: Windows,
    packer: Packer,
    /// For each trainer.
    batches: Vec<Batches>,
    fetches: Fetches,
    /// For each flush under way, the shards that are not done with it.
    unfinished: BTreeMap<Ticket, BTreeSet<ShardId>>,
    /// Why the job's acknowledged steps may be gone, once its history is over.
    undone: Option<Error>,
    /// Whether a round has failed since the host's latest drain began, which may then have met no other host.
    is_drain_broken: bool,
    /// Which trainers know of which tables that their rows are gone.
    told_of_end: BTreeSet<(Rank, Handle)>,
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
            dates: Dates::new(config.shards),
            lookup_dates: LookupDates::new(config.trainers()),
            generations: Generations::new(config.trainers()),
            turns: Turns::new(config.shards),
            verdicts: Verdicts::default(),
            windows: Windows::default(),
            packer: Packer::new(config.shards),
            batches: (0..config.trainers()).map(|_| Batches::new(&config)).collect(),
            fetches: Fetches::default(),
            unfinished: BTreeMap::new(),
            undone: None,
            is_drain_broken: false,
            told_of_end: BTreeSet::new(),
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
        let told = match (&polled, &pending.call) {
            (Poll::Ready(Err(Error::UpdatesLost(lost))), _) => Some(&*lost.reason),
            // These may be made on the way to a close, by code that can do without their tables.
            (_, Call::Prefetch { .. } | Call::Read(_) | Call::Control(Control::Flush(_))) => None,
            (Poll::Ready(Err(error)), _) => Some(error),
            _ => None,
        };
        if let Some(reason) = told {
            let is_of_all = self.undone.as_ref() == Some(reason);
            let is_meant =
                |it: &Handle| is_of_all || self.tables.for_writing(*it).is_err_and(|why| why == *reason);
            let tables = self.tables.handles().into_iter().filter(is_meant);
            self.told_of_end.extend(tables.map(|table| (pending.rank, table)));
        }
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
            _ => (self.verdicts.describe_wait())
                .unwrap_or_else(|| self.steps.describe_wait(pending.rank, &shards)),
        };
        if let (Progress::Fetching(sources), Some(_)) = (&pending.progress, &self.config.job) {
            self.undo_lookup(pending.rank, sources);
        }
        self.end(&mut pending);
        Outage { detail, shards: shards.into_iter().collect() }
    }

    fn awaited_shards(&self, pending: &PendingCall) -> BTreeSet<ShardId> {
        let mut shards: BTreeSet<_> = match &pending.progress {
            Progress::NotBegun => BTreeSet::new(),
            Progress::Packed(ticket, _) | Progress::Asking(ticket) if self.generations.is_asking(*ticket) => {
                (0..self.config.shards).map(ShardId).collect()
            }
            Progress::Asking(_) => BTreeSet::new(),
            Progress::Packed(ticket, batches) => {
                match BTreeSet::from_iter(self.steps.unready_shards(batches)) {
                    own if own.is_empty() => self.turns.awaited_by_rivals(*ticket).collect(),
                    own => own,
                }
            }
            Progress::Judging => self.steps.judges(),
            Progress::Fetching(Sources { commit: Some(ticket), .. }) => self.unfinished[ticket].clone(),
            Progress::Fetching(all) => {
                all.fetches.iter().flat_map(|it| self.fetches.missing_shards(it.0)).collect()
            }
            Progress::Awaiting(ticket) => self.unfinished[ticket].clone(),
            Progress::AwaitingHotRows { since } => self.shards_lacking_hot_rows(*since),
            Progress::AwaitingAges(_) => BTreeSet::from([ShardId(0)]),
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
        self.withdraw(now, rank);
        self.take_step_if_due(now);
    }

    /// The same for one that waits for nobody. The job ends in the same instant as its rounds, so no other trainer
    /// takes the host for one that is between two terms.
    pub fn depart_at_once(&mut self, now: Time, rank: Rank) {
        self.leave_rounds();
        self.handle_departure(now, rank);
        self.end_job(now, format!("trainer {rank} left it"));
    }

    /// Stops waiting for the other trainers and hosts, on behalf of a trainer that is leaving and has no more time.
    /// What was handed over is still delivered, though not as part of a joint step or a round.
    pub fn leave_now(&mut self, now: Time, rank: Rank) {
        self.end_job(now, format!("trainer {rank} left it without waiting any longer for the others"));
        self.out.send(Order::StopWaiting);
    }

    /// Takes the cluster's current history, which ends all tables of an older one.
    pub fn handle_history(&mut self, history: History) {
        if history > self.tables.history {
            self.end_history(Error::HistoryChanged);
            self.tables.history = history;
        }
    }

    /// Takes what a lane has reported.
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
            Report::Verdict { step, is_void } => self.handle_verdict(step, is_void),
            Report::Unopposed { step } => self.handle_unopposed(step),
            Report::Announced(table, generation) => self.generations.hear(table, generation),
            Report::Answered(ticket) => self.has_news |= self.generations.handle_answer(ticket),
            Report::Ages(ticket, ages) => {
                self.windows.handle_ages(ticket, ages);
                self.has_news = true;
            }
            Report::HotRows { turn, answer } => {
                self.windows.handle_hot_rows(shard, turn, answer);
                self.has_news = true;
            }
            Report::Adopted { table, generation, step } => {
                if self.generations.adopt(table, generation, step) {
                    self.out.send(Order::Adopt(table, generation));
                }
            }
            Report::Overtaken(table, updates) => self.tables.count_overtaken(table, updates),
            Report::Lost(table, lost) => {
                // A lane that has forgotten the table no longer knows why.
                let reason = self.tables.for_writing(table).err().unwrap_or(*lost.reason.clone());
                let is_dropped = matches!(reason, Error::Refused(Cause::TableDropped { .. }));
                if self.config.mode() != Mode::Solo && !is_dropped {
                    self.end_job(now, lost.reason.to_string());
                }
                self.tables.lose(table, lost, (0..self.config.trainers()).map(Rank));
                self.has_news = true;
            }
            Report::OverwriteLost(caller, table, lost) => {
                self.tables.lose(table, lost, [caller]);
                self.has_news = true;
            }
            Report::Ttl(table, ttl) => self.lookup_dates.set_ttl(table, ttl, &mut self.out),
            Report::Dropped(table) => self.drop_table(table),
            Report::BoundsChanged(table, revision) => {
                if self.tables.change_bounds(table, revision) {
                    self.abandon_fetches(table);
                }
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
                if wait.is_none() {
                    self.note_round_went_on();
                }
                self.absences.handle_waiting(now, shard, wait);
            }
            Report::Link(is_connected) => {
                self.absences.handle_link(now, shard, is_connected, self.steps.next)
            }
            Report::Reached => self.absences.reached_at = now,
            Report::Full(full) => self.steps.handle_full(shard, full),
            Report::Broken(why) => {
                self.is_drain_broken |= self.steps.is_drain;
                self.end_job(now, why);
            }
        }
    }

    /// The commands that every lane must now get, all at once.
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

    /// The host's job, with its place in the present term.
    pub fn job(&self) -> Option<&crate::JobSpec> {
        self.config.job.as_ref()
    }

    /// See [`Stats::rows_moved`], which the tables' own counts leave empty.
    pub fn rows_moved(&self) -> &[u64] {
        &self.tables.rows_moved
    }

    /// The latest generation of a table that the host has heard of. No trainer will take a lower one.
    pub fn heard_generation(&self, table: Handle) -> Generation {
        self.generations.heard(table)
    }

    /// The generation that a trainer's updates of a table go under. It is settled from the first of them on.
    pub fn claim(&self, rank: Rank, table: Handle) -> Claim {
        self.generations.claim(rank, table)
    }

    /// Whether updates of a table were acknowledged, and the trainer has not been told that its rows are gone.
    pub fn counts_on(&self, rank: Rank, table: Handle) -> bool {
        !self.told_of_end.contains(&(rank, table))
            && self.stats(table).is_some_and(|it| it.updates_acknowledged > 0)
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
        let PendingCall {
            rank,
            call,
            began,
            progress,
            consent,
            objection,
            wants_versions,
            window,
            positions,
            earlier_reports,
        } = pending;
        let (rank, earlier_reports) = (*rank, *earlier_reports.get_or_insert(self.tables.reports()));
        match call {
            Call::Prefetch { .. } if !consent() => return Poll::Ready(Err(Error::Interrupted)),
            Call::Prefetch { batches, steps_ahead } => self.prefetch(rank, batches, *steps_ahead)?,
            Call::Lookup(batches) => {
                return self.look_up(now, rank, (*began, *wants_versions), batches, progress);
            }
            Call::Read(batches) => return self.read(rank, batches, progress),
            Call::Step(gradients) => {
                let terms = (*consent, *objection, false);
                return self.hand_over(now, rank, *began, (gradients, window, positions), progress, terms);
            }
            Call::Drain => {
                let terms = (*consent, Objection::None, self.steps_to_drain().is_some());
                return self.hand_over(
                    now,
                    rank,
                    *began,
                    (&mut Vec::new(), window, positions),
                    progress,
                    terms,
                );
            }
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
                    self.note_dropped_copies(handle);
                    self.generations.open(handle);
                    self.lookup_dates.open(&table);
                    self.out.send(Order::Open(table));
                    self.abandon_fetches(handle);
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
            Control::Deliver(table) => {
                let tables = vec![self.tables.get(*table)?.handle];
                ready!(self.await_shards(rank, progress, |ticket| Order::Flush { ticket, tables }));
                self.discard_early_rows(*table);
            }
            Control::Evict(tables) => {
                tables.sort();
                tables.iter().try_for_each(|&table| self.tables.get(table).map(drop))?;
                tables.iter().for_each(|&table| self.note_dropped_copies(table));
                self.forget_batches(tables);
                self.out.send(Order::Evict(tables.clone()));
            }
            // What the trainer has handed over was accepted under its old claims.
            Control::Claim(_) if self.steps.is_waiting(rank) => return Poll::Pending,
            Control::Claim(claims) => {
                claims.iter().try_for_each(|&(table, _)| self.tables.get(table).map(drop))?;
                let step = self.steps.current(rank);
                claims.iter().for_each(|&(table, claim)| self.generations.replace(rank, table, claim, step));
            }
            Control::Settle => {
                ready!(self.await_shards(rank, progress, Order::Settle));
                self.tables.check_flushed(rank, &self.tables.handles(), earlier_reports)?;
                if let Some(reason) = &self.undone {
                    return Poll::Ready(Err(reason.clone()));
                } else if self.is_drain_broken {
                    self.steps.check_open()?;
                }
            }
            Control::Abandon { table, successor, is_intended } => {
                for handle in self.tables.abandon(*table, *successor, *is_intended) {
                    self.told_of_end.insert((rank, handle));
                    self.drop_table(handle);
                }
            }
            Control::DateStep(tables) => {
                self.train(now, tables)?;
                self.dates.date_next_step(now, rank, &mut self.out);
            }
            Control::HoldExpiry { tables, has_read_rows } => {
                let mut held = tables.clone();
                held.retain(|&table| *has_read_rows || !self.lookup_dates.has_lookups(table));
                self.train(now, tables)?;
                self.lookup_dates.hold(now, held.into_iter(), &mut self.out);
            }
            Control::Verdict => {
                self.confirm(rank);
                return self.await_verdict(rank, progress);
            }
            Control::Withdraw => {
                self.withdraw(now, rank);
                return self.await_verdict(rank, progress);
            }
            Control::HotRows { since } => return self.await_hot_rows(rank, *since, progress),
            Control::Ages => return self.await_ages(rank, progress),
            Control::History(history) => self.handle_history(*history),
            Control::LeaveRounds => {
                self.leave_rounds();
                self.terms.allow_step(rank);
            }
            Control::Regroup(term) => ready!(self.regroup(now, rank, *term, progress))?,
            Control::Leave => {
                self.handle_departure(now, rank);
                if self.terms.has_left {
                    self.depart_at_once(now, rank);
                }
                let tables = self.tables.handles();
                ready!(self.await_shards(rank, progress, |ticket| Order::Flush { ticket, tables }));
                self.tables.check_flushed(rank, &self.tables.handles(), earlier_reports)?;
                if let Some(reason) = &self.undone
                    && self.tables.handles().into_iter().any(|table| self.counts_on(rank, table))
                {
                    return Poll::Ready(Err(reason.clone()));
                }
            }
        }
        Poll::Ready(Ok(Outcome::Done))
    }

    fn train(&mut self, now: Time, tables: &[Handle]) -> Result<()> {
        tables.iter().try_for_each(|&table| self.tables.get(table).map(drop))?;
        self.lookup_dates.train(now, tables.iter().copied(), &mut self.out);
        Ok(())
    }

    /// Ending leases outside a round makes a synchronous job depend on timing. After a drain there are none.
    fn note_dropped_copies(&mut self, table: Handle) {
        if self.config.mode() == Mode::Synchronous && self.steps.may_have_leases {
            self.tables.count_broken_leases(table);
        }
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
        tables.iter().for_each(|&table| self.lookup_dates.set_ttl(table, None, &mut self.out));
        self.out.send(Order::EndHistory);
        tables.iter().for_each(|&table| self.abandon_fetches(table));
        if self.config.job.is_some() {
            self.undone.get_or_insert(reason.clone());
            self.end_job_with(Time::default(), reason);
        }
        self.forget_batches(&tables);
    }

    fn drop_table(&mut self, table: Handle) {
        if self.tables.drop_table(table) {
            self.lookup_dates.set_ttl(table, None, &mut self.out);
            self.out.send(Order::Forget(table));
            self.abandon_fetches(table);
            self.forget_batches(&[table]);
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
            Progress::NotBegun | Progress::Judging | Progress::AwaitingHotRows { .. } => {}
            Progress::AwaitingAges(ticket) => {
                if self.windows.end_question(ticket) {
                    self.out.send(Order::Cancel(ticket));
                }
            }
            Progress::Packed(ticket, _) => {
                self.has_news |= self.turns.end(ticket);
                self.dates.end(pending.rank, ticket);
                self.generations.end_call(ticket, &mut self.out);
            }
            Progress::Asking(ticket) => self.generations.end_call(ticket, &mut self.out),
            Progress::Regrouping => self.end_regroup(pending.rank),
            Progress::Fetching(mut sources) => self.end_fetching(pending.rank, &mut sources),
            Progress::Awaiting(ticket) => {
                if self.unfinished.remove(&ticket).is_some_and(|shards| !shards.is_empty()) {
                    self.out.send(Order::Cancel(ticket));
                }
            }
        }
    }
}
