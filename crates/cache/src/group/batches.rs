//! The batches whose rows the partitions hold on to, from a batch's announcement until its step.
//!
//! A lookup gives only ids, so this is the one place that recognises a batch by them. One that is not recognised is
//! simply a new batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use embank_rows::Batch;

use crate::batch::{BatchId, Pack};
use crate::command::{JointStep, Ticket};
use crate::config::{Handle, HostConfig, Mode, Rank, Table};

/// A trainer has at most so many batches of one table at a time. Beyond that the oldest is released.
///
/// That leaves out what a synchronous job has announced. Those rows are read ahead, so after an early release it would
/// depend on timing whether another trainer is served them or newer ones. It ignores further announcements instead.
const MAX_BATCHES: usize = 32;
/// However small they are, a trainer has room for no more further announcements than this, since each lookup searches them.
const MAX_FURTHER_BATCHES: u64 = 4096;

pub(super) struct Batches {
    /// Oldest first.
    known: BTreeMap<(Handle, Rank), Vec<Known>>,
    /// Without a job there are no step numbers, and a table's batches are taken to be used in order.
    has_job: bool,
    mode: Mode,
    shards: u32,
    last_id: BatchId,
    released: Vec<BatchId>,
    discarded: Vec<Ticket>,
    /// What each trainer's announcements beyond [`MAX_BATCHES`] of a table take, and may take.
    further_bytes: Vec<u64>,
    room_bytes: u64,
}

struct Known {
    batch: Arc<Pack>,
    /// The step that uses it.
    step: u64,
    /// The step with which the partitions are told of it, until they have been.
    announce_in: Option<u64>,
    /// The fetch that gathers its rows before they are asked for.
    early: Option<Ticket>,
    is_looked_up: bool,
    /// It is released as soon as no lookup needs it.
    is_over: bool,
    lookups: u32,
    /// It is not released before its step.
    is_promised: bool,
    /// Its share of its trainer's `further_bytes`.
    bytes: u64,
}

impl Batches {
    pub fn new(config: &HostConfig) -> Self {
        Self {
            known: BTreeMap::new(),
            has_job: config.job.is_some(),
            mode: config.mode(),
            shards: config.shards,
            last_id: BatchId::default(),
            released: Vec::new(),
            discarded: Vec::new(),
            further_bytes: vec![0; config.trainers() as usize],
            // Rows that only pass through may take half of a cache.
            room_bytes: config.cache.row_budget() / 2 / u64::from(config.trainers()),
        }
    }

    pub fn begin_term(&mut self, config: &HostConfig) {
        self.mode = config.mode();
    }

    /// A batch that the partitions do not hold on to.
    pub fn split(&mut self, table: &Table, batch: &Arc<Batch>) -> Arc<Pack> {
        self.last_id = self.last_id.next();
        Arc::new(Pack::new(self.last_id, [(table, batch.clone())].into_iter(), self.shards))
    }

    /// Notes a batch that a trainer in `step` will use so many `steps_ahead`, unless there is no time or room for that.
    pub fn announce(
        &mut self,
        rank: Rank,
        table: &Table,
        batch: &Arc<Batch>,
        step: u64,
        steps_ahead: u32,
    ) -> Option<Arc<Pack>> {
        if self.has_job && steps_ahead == 0 {
            return None;
        }
        // Rows are read a step before they are used, unless they have to be exact and other hosts change them.
        let lead = if self.mode != Mode::Solo && table.longest_lease == 0 { 1 } else { 2 };
        let used_in = step + u64::from(steps_ahead);
        let announce_in = self.has_job.then_some(step.max(used_in.saturating_sub(lead)));
        if self.mode != Mode::Synchronous {
            self.make_room(rank, table);
            return Some(self.add(rank, table, batch, used_in, announce_in).batch.clone());
        }
        let bytes = self.take_room(rank, table, batch, step)?;
        let it = self.add(rank, table, batch, used_in, announce_in);
        (it.is_promised, it.bytes) = (true, bytes);
        Some(it.batch.clone())
    }

    /// Frees the room of the batches of a step that a trainer has handed over. The others may hand it over at any time.
    pub fn note_handover(&mut self, rank: Rank, step: u64) {
        let taken = &mut self.further_bytes[rank.0 as usize];
        if *taken > 0 {
            let own = self.known.iter_mut().filter(|(key, _)| key.1 == rank).flat_map(|(_, known)| known);
            own.filter(|it| it.step <= step).for_each(|it| *taken -= std::mem::take(&mut it.bytes));
        }
    }

    /// Finds or adds the batch of a lookup, which must be [ended](Self::end_lookup). Also returns its early fetch.
    pub fn look_up(
        &mut self,
        rank: Rank,
        table: &Table,
        batch: &Arc<Batch>,
        step: u64,
    ) -> (Arc<Pack>, Option<Ticket>) {
        let (key, has_job) = ((table.handle, rank), self.has_job);
        let known = self.known.entry(key).or_default();
        let is_expected = |it: &Known| !it.is_looked_up && !it.is_over && (!has_job || it.step == step);
        let found = known.iter().position(|it| is_expected(it) && it.batch.sections[0].is_of(batch));
        if !has_job {
            let skipped = found.unwrap_or(0);
            known.iter_mut().enumerate().for_each(|(i, it)| it.is_over |= it.is_looked_up || i < skipped);
        }
        let it = match found {
            Some(i) => &mut known[i],
            None => {
                self.make_room(rank, table);
                self.add(rank, table, batch, step, None)
            }
        };
        (it.is_looked_up, it.lookups) = (true, it.lookups + 1);
        let found = (it.batch.clone(), it.early.take());
        // This lookup may show newer versions than rows that were gathered before it.
        self.discarded
            .extend(self.known.get_mut(&key).into_iter().flatten().filter_map(|it| it.early.take()));
        self.sweep(key);
        found
    }

    /// Lets a job's lookup that has failed be made again as if for the first time, so that a timeout changes no result.
    pub fn undo_lookup(&mut self, rank: Rank, batch: &Pack) {
        if self.has_job
            && let Some(it) = self.find(rank, batch)
        {
            it.is_looked_up = false;
        }
    }

    pub fn end_lookup(&mut self, rank: Rank, batch: &Pack) {
        if let Some(it) = self.find(rank, batch) {
            it.lookups -= 1;
            // Another thread may have taken a step meanwhile, and gathered older rows than this lookup has shown.
            let known = self.known.get_mut(&(batch.sections[0].table, rank)).into_iter().flatten();
            self.discarded.extend(known.filter_map(|it| it.early.take()));
            self.sweep((batch.sections[0].table, rank));
        }
    }

    /// The batch of a trainer's gradients in `step`: the one that it has looked up, if they are for just that.
    pub fn for_gradients(&mut self, rank: Rank, table: &Table, batch: &Arc<Batch>, step: u64) -> Arc<Pack> {
        let mut known = self.known.get(&(table.handle, rank)).into_iter().flatten();
        let found = known.find(|it| {
            it.is_looked_up && (!self.has_job || it.step == step) && it.batch.sections[0].is_of(batch)
        });
        found.map(|it| it.batch.clone()).unwrap_or_else(|| self.split(table, batch))
    }

    /// Fills in which batches are finished and announced with the step of this `number`, which has gradients for the
    /// `stepped` tables. Returns each trainer's next batch of each table.
    pub fn finish_step(
        &mut self,
        number: u64,
        stepped: &[Handle],
        step: &mut JointStep,
    ) -> Vec<(Rank, Arc<Pack>)> {
        let keys = match self.has_job {
            true => Vec::from_iter(self.known.keys().copied()),
            false => stepped.iter().map(|&table| (table, Rank(0))).collect(),
        };
        let mut next = Vec::<(Rank, Arc<Pack>)>::new();
        for key in keys {
            let mut is_first = true;
            for it in self.known.get_mut(&key).into_iter().flatten() {
                self.discarded.extend(it.early.take());
                it.is_over |= if self.has_job { it.step <= number } else { it.is_looked_up };
                if it.is_over {
                    continue;
                }
                if it.announce_in.take_if(|announce_in| *announce_in <= number).is_some() {
                    step.announced.push((it.step, it.batch.clone()));
                }
                if (!self.has_job || it.step == number + 1) && std::mem::take(&mut is_first) {
                    next.push((key.1, it.batch.clone()));
                }
            }
            self.sweep(key);
        }
        step.next.extend(next.iter().filter(|_| self.has_job).map(|(_, batch)| batch.clone()));
        step.announced.sort_by_key(|(step, _)| *step);
        step.finished = self.take_released();
        step.finished.sort();
        next
    }

    pub fn note_early(&mut self, rank: Rank, batch: &Pack, ticket: Ticket) {
        self.find(rank, batch).expect("it was just listed").early = Some(ticket);
    }

    pub fn discard_early(&mut self, table: Handle) {
        let known =
            self.known.range_mut((table, Rank(0))..(table.next(), Rank(0))).flat_map(|(_, known)| known);
        self.discarded.extend(known.filter_map(|it| it.early.take()));
    }

    pub fn forget(&mut self, table: Handle) {
        for key in Vec::from_iter(self.known.keys().copied().filter(|key| key.0 == table)) {
            self.known.get_mut(&key).into_iter().flatten().for_each(|it| it.is_over = true);
            self.sweep(key);
        }
    }

    /// The batches that the partitions must be told to let go of.
    pub fn take_released(&mut self) -> Vec<BatchId> {
        std::mem::take(&mut self.released)
    }

    /// The early fetches that nobody will use.
    pub fn take_discarded(&mut self) -> Vec<Ticket> {
        std::mem::take(&mut self.discarded)
    }

    /// Whether a batch has not been released.
    pub fn has(&mut self, rank: Rank, batch: &Pack) -> bool {
        self.find(rank, batch).is_some()
    }

    fn add(
        &mut self,
        rank: Rank,
        table: &Table,
        batch: &Arc<Batch>,
        step: u64,
        announce_in: Option<u64>,
    ) -> &mut Known {
        let (key, batch) = ((table.handle, rank), self.split(table, batch));
        let new = Known {
            batch,
            step,
            announce_in,
            early: None,
            is_looked_up: false,
            is_over: false,
            lookups: 0,
            is_promised: false,
            bytes: 0,
        };
        self.known.entry(key).or_default().push_mut(new)
    }

    /// Releases as many of a trainer's oldest batches of a table as it takes for another.
    fn make_room(&mut self, rank: Rank, table: &Table) {
        let known = self.known.entry((table.handle, rank)).or_default().iter_mut();
        known.rev().filter(|it| !it.is_promised).skip(MAX_BATCHES - 1).for_each(|it| it.is_over = true);
        self.sweep((table.handle, rank));
    }

    /// The bytes that a trainer in `step` takes for an announcement, if it has room. That follows from its own calls alone.
    fn take_room(&mut self, rank: Rank, table: &Table, batch: &Batch, step: u64) -> Option<u64> {
        let known = self.known.get(&(table.handle, rank)).into_iter().flatten();
        if known.filter(|it| it.is_promised && it.bytes == 0 && it.step >= step).count() < MAX_BATCHES {
            return Some(0);
        }
        let bytes = batch.distinct().len() as u64 * u64::from(table.row_bytes);
        let bytes = bytes.max(self.room_bytes / MAX_FURTHER_BATCHES + 1);
        let taken = &mut self.further_bytes[rank.0 as usize];
        *taken = Some(*taken + bytes).filter(|&all| all <= self.room_bytes)?;
        Some(bytes)
    }

    fn find(&mut self, rank: Rank, batch: &Pack) -> Option<&mut Known> {
        self.known.get_mut(&(batch.sections[0].table, rank))?.iter_mut().find(|it| it.batch.id == batch.id)
    }

    fn sweep(&mut self, key: (Handle, Rank)) {
        let known = self.known.get_mut(&key).into_iter();
        for it in known.flat_map(|known| known.extract_if(.., |it| it.is_over && it.lookups == 0)) {
            self.further_bytes[key.1.0 as usize] -= it.bytes;
            self.released.push(it.batch.id);
            self.discarded.extend(it.early);
        }
    }
}
