//! The group's part in announcements, lookups and reads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, ready};

use embank_planted::planted;
use embank_rows::Batch;
use embank_wire::{Result, Time};

use super::Group;
use super::batches::Released;
use crate::batch::BatchId;
use crate::call::{Outcome, Progress, Sources};
use crate::command::{JointStep, Order, Ticket};
use crate::config::{Handle, Mode, Rank};

type Wanted = [(Handle, Arc<Batch>)];

impl Group {
    pub(super) fn prefetch(&mut self, rank: Rank, batches: &Wanted, steps_ahead: u32) -> Result<()> {
        let (batches, when) =
            (self.tables.all_for_reading(batches)?, (self.steps.current(rank), steps_ahead));
        let packs =
            self.batches[rank.0 as usize].announce(&batches, when, self.config.mode(), &mut self.packer);
        self.release_batches(rank);
        if self.config.job.is_none() {
            self.out.send(Order::Prefetch(packs));
        }
        Ok(())
    }

    pub(super) fn look_up(
        &mut self,
        now: Time,
        rank: Rank,
        (began, wants_versions): (Time, bool),
        batches: &Wanted,
        progress: &mut Progress,
    ) -> Poll<Result<Outcome>> {
        self.tables.check_readable(batches)?;
        self.check_term(rank, false)?;
        let horizon = self.horizon(began);
        // Rows that were gathered in advance are judged when they are used.
        if let Progress::Fetching(sources) = progress
            && (!sources.fetches.iter().all(|it| self.is_good(it.0, horizon))
                || self.may_be_cut_short(sources))
        {
            self.undo_lookup(rank, sources);
            self.end_fetching(rank, sources);
            *sources = self.begin_lookup(rank, batches, horizon)?;
        } else if let Progress::NotBegun = progress {
            let is_waiting = self.steps.is_waiting(rank);
            planted!(Bug::LookupOvertakesStep, let is_waiting = false);
            if is_waiting {
                return Poll::Pending;
            }
            *progress = Progress::Fetching(self.begin_lookup(rank, batches, horizon)?);
        }
        let Progress::Fetching(sources) = progress else { unreachable!("a lookup only fetches") };
        let mut rows = ready!(self.fetches.rows(sources));
        if wants_versions {
            ready!(self.await_commit(sources));
        }
        if let Err(lost) = self.check_no_loss(rank, batches) {
            if self.config.job.is_some() {
                self.undo_lookup(rank, sources);
            }
            return Poll::Ready(Err(lost));
        }
        self.end_fetching(rank, sources);
        let stamp = self.lookup_dates.look_up(now, rank, batches, &mut self.out);
        rows.iter_mut().for_each(|it| it.looked_up = Some(stamp));
        if self.fetches.is_empty() && self.config.job.is_some() {
            self.out.send(Order::RowsTaken);
        }
        // As when gradients are accumulated. If another thread has handed over a step, the rows must have that first.
        if !self.steps.is_waiting(rank)
            && let Some(next) = self.batches[rank.0 as usize].next_in_step(self.steps.current(rank), batches)
        {
            self.gather_early(now, rank, next);
        }
        batches.iter().for_each(|(table, batch)| self.tables.count_lookup(*table, batch, now - began));
        Poll::Ready(Ok(Outcome::Rows(rows)))
    }

    /// Fails a lookup that promises every update which was accepted, and would lack one.
    fn check_no_loss(&mut self, rank: Rank, batches: &Wanted) -> Result<()> {
        let mut checked = Ok(());
        for &(table, _) in batches {
            let shows_every_update = match self.config.mode() {
                Mode::Solo => true,
                Mode::Synchronous => self.tables.get(table)?.longest_lease == 0,
                Mode::FreeRunning => false,
            };
            // One error stands for all of the call's tables.
            if shows_every_update {
                checked = checked.and(self.tables.check_no_loss(rank, table));
            }
        }
        checked
    }

    pub(super) fn read(
        &mut self,
        rank: Rank,
        batches: &Wanted,
        progress: &mut Progress,
    ) -> Poll<Result<Outcome>> {
        self.tables.check_readable(batches)?;
        let must_begin = match progress {
            Progress::Fetching(sources) => {
                !sources.fetches.iter().all(|it| self.fetches.is_good(it.0, Time::default()))
            }
            _ if self.steps.is_waiting(rank) => return Poll::Pending,
            _ => true,
        };
        if must_begin {
            if let Progress::Fetching(sources) = progress {
                self.end_fetching(rank, sources);
            }
            let (packs, layers) = self.packer.pack(&self.tables.all_for_reading(batches)?);
            let section = |(&(table, _), layer): (&(Handle, _), usize)| {
                (layer, packs[layer].section_of(table).expect("it was packed"))
            };
            let places = batches.iter().zip(layers).map(section).collect();
            let fetches = packs.into_iter().map(|pack| {
                let rows = self.fetches.room_for(rank, &pack);
                (self.fetches.read(rows, &mut self.out), pack)
            });
            *progress = Progress::Fetching(Sources { fetches: fetches.collect(), places, commit: None });
        }
        let Progress::Fetching(sources) = progress else { unreachable!("a read only fetches") };
        self.fetches.rows(sources).map(|rows| Ok(Outcome::Rows(rows)))
    }

    /// Lets a lookup that has failed be made again as if for the first time, so that a timeout changes no result.
    pub(super) fn undo_lookup(&mut self, rank: Rank, Sources { fetches, places, .. }: &Sources) {
        let batches = &mut self.batches[rank.0 as usize];
        places.iter().for_each(|&(fetch, section)| batches.undo_lookup(fetches[fetch].1.id, section));
    }

    /// Lets go of what a lookup or a read holds.
    pub(super) fn end_fetching(&mut self, rank: Rank, sources: &mut Sources) {
        let (Sources { fetches, places, commit }, batches) =
            (std::mem::take(sources), &mut self.batches[rank.0 as usize]);
        if let Some(ticket) =
            commit.filter(|it| self.unfinished.remove(it).is_some_and(|shards| !shards.is_empty()))
        {
            self.out.send(Order::Cancel(ticket));
        }
        let mut is_lookup = false;
        for (ticket, pack) in &fetches {
            self.fetches.drop_user(*ticket, &mut self.out);
            if let Some(known) = batches.find(pack.id) {
                // A lookup that overtakes a step may find its pack made anew by that step.
                planted!(Bug::LookupOvertakesStep, known.lookups = known.lookups.max(1));
                (known.lookups, is_lookup) = (known.lookups - 1, true);
            }
        }
        if is_lookup {
            // It may have shown newer versions than rows that were gathered meanwhile, after another thread's step.
            for (fetch, section) in places {
                batches.outdate(fetches[fetch].1.sections[section].table, self.out.last_ticket);
            }
            self.release_batches(rank);
        }
    }

    /// Fills in which packs are finished, announced and expected with the step of this `number`.
    pub(super) fn move_batches_on(&mut self, number: u64, stepped: &[Handle], step: &mut JointStep) {
        let mut released = Released::default();
        let prepares = self.config.mode() == Mode::Synchronous && !self.config.cache.max_read_delay.is_zero();
        let lead = step.window.as_ref().map_or(0, |it| 2 * it.stride.steps());
        for (rank, batches) in (0..).map(Rank).zip(&mut self.batches) {
            // A drain ends all announcements, however short it is, so that a job goes on as one that resumes here would.
            batches.finish_step(if step.is_drain { u64::MAX } else { number }, stepped, self.out.last_ticket);
            batches.sweep(&mut released);
            if self.config.job.is_some() {
                step.announced.extend(batches.take_announced(number, lead, &mut self.packer));
                step.next.extend(
                    batches.first_expected(number + 1, stepped).into_iter().map(|it| it.pack.clone()),
                );
            }
            if prepares {
                for known in batches.first_expected(number + 2, stepped) {
                    let rows = known.prepared.insert(self.fetches.room_for(rank, &known.pack));
                    step.prepare.push((number + 2, Arc::downgrade(rows)));
                }
            }
        }
        step.announced.sort_by_key(|(step, _)| *step);
        released.fetches.into_iter().for_each(|it| self.fetches.drop_user(it, &mut self.out));
        step.finished = released.packs;
        step.finished.sort();
    }

    /// Has the rows of the step after this `number` gathered before anyone asks, so that their lookup only has to take them.
    pub(super) fn gather_next_rows(&mut self, now: Time, number: u64, stepped: &[Handle]) {
        for rank in (0..self.config.trainers()).map(Rank) {
            let next = self.batches[rank.0 as usize].first_expected(number + 1, stepped);
            Vec::from_iter(next.iter().map(|it| it.pack.id))
                .into_iter()
                .for_each(|it| self.gather_early(now, rank, it));
        }
    }

    fn gather_early(&mut self, now: Time, rank: Rank, pack: BatchId) {
        let horizon = self.horizon(now);
        let known = self.batches[rank.0 as usize].find(pack).expect("it is expected");
        known.early.take().into_iter().for_each(|it| self.fetches.drop_user(it, &mut self.out));
        let is_readable = known.pack.sections.iter().all(|it| self.tables.for_reading(it.table).is_ok());
        // Gathering a late pack would read its rows. If the trainer never looks it up, timing would decide whether that
        // read is sent, and so how the copies that later steps use are rounded.
        if is_readable && !known.is_late && !self.config.cache.max_read_delay.is_zero() {
            let rows = known.prepared.take().unwrap_or_else(|| self.fetches.room_for(rank, &known.pack));
            known.early = Some(self.fetches.look_up(rows, horizon, &mut self.out));
        }
    }

    /// Rows of this table that were gathered so far will not be used.
    pub(super) fn discard_early_rows(&mut self, table: Handle) {
        self.batches.iter_mut().for_each(|it| it.outdate(table, self.out.last_ticket));
    }

    /// The same, and nothing waits for those that have yet to come.
    pub(super) fn abandon_fetches(&mut self, table: Handle) {
        self.discard_early_rows(table);
        self.fetches.abandon(table, &mut self.out);
        self.has_news = true;
    }

    pub(super) fn forget_batches(&mut self, tables: &[Handle]) {
        for rank in (0..self.config.trainers()).map(Rank) {
            tables.iter().for_each(|&table| self.batches[rank.0 as usize].forget(table));
            self.release_batches(rank);
        }
        self.has_news = true;
    }

    /// A batch comes from its pack's early fetch if that is still good. Otherwise its pack is fetched if all of that is
    /// wanted. The other batches make new packs.
    fn begin_lookup(&mut self, rank: Rank, wanted: &Wanted, horizon: Time) -> Result<Sources> {
        let (step, own) = (self.steps.current(rank), rank.0 as usize);
        let mut places = Vec::from_iter(
            wanted.iter().map(|(table, batch)| self.batches[own].look_up(*table, batch, step)),
        );
        let mut by_pack = BTreeMap::<usize, Vec<usize>>::new();
        for (number, place) in places.iter().enumerate() {
            place.iter().for_each(|(known, _)| by_pack.entry(*known).or_default().push(number));
        }
        let mut early = BTreeMap::new();
        for (known, numbers) in by_pack {
            let found = self.batches[own].known(known);
            let (ticket, is_whole) = (found.early, numbers.len() == found.pack.sections.len());
            let serves = |&ticket: &Ticket| {
                let is_current =
                    numbers.iter().all(|&it| !self.batches[own].is_outdated(wanted[it].0, ticket));
                // Outside a job, a shard that is down must hold up no lookup that has none of its rows.
                let may_wait = || is_whole || self.config.job.is_some() || self.fetches.is_complete(ticket);
                is_current && self.is_good(ticket, horizon) && may_wait()
            };
            match ticket.filter(serves) {
                Some(ticket) => _ = early.insert(known, ticket),
                None if is_whole => {}
                None => numbers.into_iter().for_each(|it| places[it] = None),
            }
        }
        let (all, batches) = (self.tables.all_for_reading(wanted)?, &mut self.batches[own]);
        let new = Vec::from_iter(all.into_iter().zip(&places).filter(|it| it.1.is_none()).map(|it| it.0));
        let mut added = batches.add_looked_up(&new, step, &mut self.packer).into_iter();
        let (mut sources, mut fetch_of) = (Sources::default(), BTreeMap::new());
        for (number, section) in places.into_iter().filter_map(|place| place.or_else(|| added.next())) {
            let fetch = *fetch_of.entry(number).or_insert_with(|| {
                let known = batches.known(number);
                known.lookups += 1;
                let ticket =
                    early.get(&number).copied().inspect(|&it| self.fetches.add_user(it)).unwrap_or_else(
                        || {
                            known
                                .early
                                .take()
                                .into_iter()
                                .for_each(|it| self.fetches.drop_user(it, &mut self.out));
                            let rows = self.fetches.room_for(rank, &known.pack);
                            self.fetches.look_up(rows, horizon, &mut self.out)
                        },
                    );
                sources.fetches.push((ticket, known.pack.clone()));
                sources.fetches.len() - 1
            });
            sources.places.push((fetch, section));
        }
        // This lookup may show newer versions than rows that were gathered before it.
        wanted.iter().for_each(|(table, _)| batches.outdate(*table, self.out.last_ticket));
        self.release_batches(rank);
        Ok(sources)
    }

    /// Is ready once the step that any of a lookup's rows have previewed is acknowledged. All rows must have come.
    fn await_commit(&mut self, sources: &mut Sources) -> Poll<()> {
        if sources.commit.is_none() {
            let shards = self.fetches.previewing_shards(sources);
            if shards.is_empty() {
                return Poll::Ready(());
            }
            let ticket = *sources.commit.insert(self.out.ticket());
            self.unfinished.insert(ticket, shards);
            self.out.send(Order::Settle(ticket));
        }
        if self.is_settled(sources) { Poll::Ready(()) } else { Poll::Pending }
    }

    fn is_settled(&self, sources: &Sources) -> bool {
        sources.commit.is_some_and(|ticket| self.unfinished[&ticket].is_empty())
    }

    /// Whether the job has ended, so that the step which a lookup has waited for may not have been taken as it was previewed.
    fn may_be_cut_short(&self, sources: &Sources) -> bool {
        self.is_settled(sources) && self.steps.check_open().is_err()
    }

    fn is_good(&self, fetch: Ticket, horizon: Time) -> bool {
        planted!(Bug::ServesEarlyRows, let horizon = Time::default());
        self.fetches.is_good(fetch, horizon)
    }

    fn release_batches(&mut self, rank: Rank) {
        let mut released = Released::default();
        self.batches[rank.0 as usize].sweep(&mut released);
        released.fetches.into_iter().for_each(|it| self.fetches.drop_user(it, &mut self.out));
        if !released.packs.is_empty() {
            self.out.send(Order::Release(released.packs));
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
