//! A host's calls that read: prefetches, lookups and exact reads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::{Poll, ready};

use embank_cache::ExactRead;
use embank_planted::planted;
use embank_rows::{Batch, Version};
use embank_wire::{Error, Time};

use crate::host::Host;
use crate::joint::{JointBatch, Output, PieceRows};
use crate::lookups::{MAX_LOOKUPS, Round, Start, Tick};
use crate::table::Table;
use crate::threads::ROWS_WORTH_A_THREAD;
use crate::{Handle, TrainerId};

/// A lookup in several tables, until it has succeeded or been given to [`Host::cancel_lookup`].
#[must_use]
pub struct Lookup {
    trainer: TrainerId,
    began: Time,
    wanted: Vec<(Handle, Arc<Batch>)>,
    /// The joint lookup that serves each of those, once the trainer's last step is complete.
    claims: Vec<(Handle, Tick)>,
    /// How many of them are known to be served.
    served: usize,
}

/// An exact read from several tables, until it is ready or given to [`Host::cancel_read`].
#[must_use]
pub struct Read {
    trainer: TrainerId,
    tables: Vec<TableRead>,
}

struct TableRead {
    handle: Handle,
    batch: Arc<JointBatch>,
    pieces: Vec<PieceRead>,
}

struct PieceRead {
    /// Until its rows have come.
    read: Option<ExactRead>,
    values: Vec<f32>,
    versions: Vec<Version>,
    dim: usize,
}

impl PieceRows for PieceRead {
    fn get(&self, row: usize) -> Option<(&[f32], Version)> {
        Some((&self.values[row * self.dim..][..self.dim], self.versions[row]))
    }
}

impl Lookup {
    /// A lookup that begins `now`. Nothing happens until it is polled.
    pub fn new(now: Time, trainer: TrainerId, wanted: Vec<(Handle, Arc<Batch>)>) -> Self {
        Self { trainer, began: now, wanted, claims: Vec::new(), served: 0 }
    }
}

impl Host {
    /// Asks for the rows that a later lookup of the same batches will need.
    pub fn prefetch(
        &mut self,
        now: Time,
        trainer: TrainerId,
        wanted: &[(Handle, Arc<Batch>)],
    ) -> Result<(), Error> {
        self.prepare(trainer, wanted)?;
        let is_lookup_next = wanted.iter().any(|(it, _)| self.tables[*it].lookups.has_prefetched(trainer));
        for (handle, batch) in wanted {
            let table = &mut self.tables[*handle];
            table.lookups.prefetch(trainer, batch, self.lockstep.group());
            table.lookups.tidy(&mut table.partitions);
            self.gathering.insert(*handle);
        }
        // That lookup goes first, so that the prefetch is worked on beside the model's arithmetic.
        if self.lockstep.is_waiting(trainer) {
            // The hold begins when the step is complete.
        } else if is_lookup_next {
            self.hold(now, trainer);
        } else {
            self.start_batches(now, true);
            self.release(now, trainer);
        }
        Ok(())
    }

    /// Once they are good to serve, writes each table's rows to its output. They include the trainer's own updates.
    ///
    /// # Panics
    /// If an output is of the wrong size.
    pub fn poll_lookup(
        &mut self,
        now: Time,
        lookup: &mut Lookup,
        outputs: &mut [Output<'_>],
    ) -> Poll<Result<(), Error>> {
        // It is repeated if a cache has dropped one of the rows since they were served, as after an exact read.
        loop {
            if lookup.claims.is_empty() {
                let is_waiting = self.must_wait(now, lookup.trainer);
                planted!(Bug::LookupOvertakesStep, let is_waiting = false);
                if is_waiting {
                    return Poll::Pending;
                }
                self.begin_lookup(now, lookup)?;
            }
            planted!(Bug::DefaultRowOnTimeout, self.gathering.extend(lookup.claims.iter().map(|it| it.0)));
            planted!(Bug::DefaultRowOnTimeout, self.start_batches(now, false));
            let is_copied = ready!(self.poll_claims(lookup)).map(|()| self.copy_out(lookup, outputs));
            self.end_claims(lookup);
            if is_copied? {
                break;
            }
        }
        for (handle, batch) in &lookup.wanted {
            let account = self.tables[*handle].accounts.get(lookup.trainer)?;
            account.lookups += batch.occurrences();
            account.distinct_rows += batch.distinct().len() as u64;
            account.wait_us.record((now - lookup.began).as_micros() as u64);
        }
        Poll::Ready(Ok(()))
    }

    /// Gives up on a lookup. Does nothing if it was ready.
    pub fn cancel_lookup(&mut self, mut lookup: Lookup) {
        self.end_claims(&mut lookup);
    }

    /// Starts to read rows from their shards. Buffered updates are not in them.
    pub fn begin_read(
        &mut self,
        now: Time,
        trainer: TrainerId,
        wanted: &[(Handle, Arc<Batch>)],
    ) -> Result<Read, Error> {
        wanted.iter().try_for_each(|(handle, _)| self.tables.of(trainer, *handle)?.check_readable())?;
        self.lockstep.note_call(trainer);
        let tables = wanted.iter().flat_map(|&(handle, ref batch)| {
            self.tables.each([(handle, batch.clone())], 0, |table, batch, spread| {
                let batch = table.partitions.join(vec![(trainer, batch)], spread);
                let dim = table.partitions.recipe.table.spec.dim;
                let pieces = table.partitions.caches().zip(batch.pieces()).map(|(cache, piece)| {
                    let rows = piece.distinct().len();
                    let (values, versions) = (vec![0.0; rows * dim], vec![Version(0); rows]);
                    PieceRead { read: Some(cache.begin_read(now, piece)), values, versions, dim }
                });
                table.reads += 1;
                TableRead { handle, pieces: pieces.collect(), batch }
            })
        });
        Ok(Read { trainer, tables: tables.collect() })
    }

    /// Once every row has come, writes each table's to its output. Afterwards, call [`Self::cancel_read`] in any case.
    pub fn poll_read(&mut self, read: &mut Read, outputs: &mut [Output<'_>]) -> Poll<Result<(), Error>> {
        let trainer = read.trainer;
        (self.is_urgent, self.wants_replies) = (true, true);
        for TableRead { handle, pieces, .. } in &mut read.tables {
            for (cache, piece) in self.tables.of(trainer, *handle)?.partitions.caches().zip(pieces) {
                if let Some(under_way) = &piece.read {
                    ready!(cache.poll_read(under_way, &mut piece.values, Some(&mut piece.versions)))?;
                    piece.read = None;
                }
            }
        }
        for (TableRead { batch, pieces, .. }, output) in read.tables.iter().zip(outputs) {
            let rows = pieces.iter().map(|piece| piece.versions.len()).sum();
            self.tables
                .threads
                .run(rows, |spread| batch.copy_out(trainer, pieces, pieces[0].dim, output, spread));
        }
        Poll::Ready(Ok(()))
    }

    /// Ends an exact read, whether or not it was ready.
    pub fn cancel_read(&mut self, read: Read) {
        for TableRead { handle, pieces, .. } in read.tables {
            let table = &mut self.tables[handle];
            table.reads -= 1;
            for (cache, piece) in table.partitions.caches().zip(pieces) {
                piece.read.into_iter().for_each(|read| cache.cancel_read(read));
            }
        }
    }

    /// Looks up the next prefetched batches of those who have asked for that, in the tables that they have just
    /// updated. The pushes and the late reads then travel while the trainers do their other work.
    pub(crate) fn look_ahead(&mut self, now: Time, updated: impl Iterator<Item = (TrainerId, Handle)>) {
        let mut has_any = false;
        for (trainer, handle) in updated.filter(|it| self.lockstep.looks_ahead(it.0) && !self.early.is_zero())
        {
            if self.tables[handle].lookups.look_ahead(trainer) {
                self.gathering.insert(handle);
                has_any = true;
            }
        }
        if has_any {
            self.start_batches(now, false);
            self.held_until.take_if(|_| self.gathering.is_empty());
            self.is_urgent = true;
        }
    }

    /// Hands the caches every batch that is not waiting for the rest of its group.
    pub(crate) fn start_batches(&mut self, now: Time, with_prefetches: bool) {
        let round: Round = Arc::new(self.gathering.iter().copied().collect());
        let start = Start { group: self.lockstep.group(), round: with_prefetches.then_some(&round) };
        let rows = self.rows_to_start();
        let ended = self.tables.each(round.iter().map(|&it| (it, ())), rows, |table, (), spread| {
            if !table.partitions.all.is_empty() {
                table.lookups.start(now, start, &mut table.partitions, spread);
            }
            table.advance(now, spread)
        });
        self.has_news |= ended.contains(&true);
        self.gathering.retain(|&handle| self.tables[handle].lookups.rows_to_start().is_some());
    }

    fn begin_lookup(&mut self, now: Time, lookup: &mut Lookup) -> Result<(), Error> {
        let trainer = lookup.trainer;
        self.prepare(trainer, &lookup.wanted)?;
        self.lockstep.note_lookup(trainer);
        let mut rounds = Vec::<Round>::new();
        for (handle, batch) in &lookup.wanted {
            let Table { lookups, partitions, .. } = &mut self.tables[*handle];
            if lookups.is_full() {
                return Err(Error::Invalid(format!("a table takes at most {MAX_LOOKUPS} lookups at a time")));
            }
            let (id, round) = lookups.claim(
                (trainer, batch),
                (lookup.began, self.early),
                self.lockstep.group(),
                partitions,
            );
            lookup.claims.push((*handle, id));
            rounds.extend(round.filter(|new| !rounds.iter().any(|old| Arc::ptr_eq(old, new))));
            self.gathering.insert(*handle);
        }
        // A model with many tables looks them up one by one. This way they still share one round trip.
        let claimed: BTreeSet<_> = lookup.claims.iter().map(|&(handle, _)| handle).collect();
        for round in rounds.iter().filter(|_| !self.early.is_zero()) {
            for &handle in round.iter().filter(|handle| !claimed.contains(handle)) {
                let Table { lookups, partitions, .. } = &mut self.tables[handle];
                lookups.anticipate(now, trainer, round, self.early, partitions);
                self.gathering.insert(handle);
            }
        }
        self.start_batches(now, false);
        if self.lockstep.is_expecting() && self.lockstep.group().contains(&trainer) {
            self.hold(now, trainer);
        } else if self.rows_to_start() >= ROWS_WORTH_A_THREAD && self.poll_claims(lookup).is_ready() {
            // The trainer need not wait while a large prefetch is worked on: the timer's thread does that.
            self.is_prefetch_due = true;
            self.hold(now, trainer);
        } else {
            // A prefetch that would be sent after the late reads anyway is worked on during their round trip.
            match self.rows_to_start() > 0 && self.tables.has_late_reads_to_send_first() {
                true => self.is_prefetch_due = true,
                false => self.start_batches(now, true),
            }
            self.release(now, trainer);
        }
        Ok(())
    }

    /// Lets the requests go, and holds back no more unless a batch still waits for its group.
    fn release(&mut self, now: Time, trainer: TrainerId) {
        let is_expecting = self.lockstep.is_expecting();
        self.is_urgent |= !(is_expecting && self.lockstep.group().contains(&trainer));
        if self.gathering.is_empty() && !is_expecting {
            self.held_until = None;
        } else {
            self.hold(now, trainer);
        }
    }

    fn poll_claims(&mut self, lookup: &mut Lookup) -> Poll<Result<(), Error>> {
        while let Some(&(handle, id)) = lookup.claims.get(lookup.served) {
            ready!(self.tables[handle].lookups.poll(id))?;
            lookup.served += 1;
        }
        Poll::Ready(Ok(()))
    }

    fn copy_out(&self, lookup: &Lookup, outputs: &mut [Output<'_>]) -> bool {
        assert_eq!(outputs.len(), lookup.claims.len(), "an output for each table");
        let rows = lookup.wanted.iter().map(|(_, batch)| batch.distinct().len()).sum();
        let copied = self.tables.threads.run(rows, |spread| {
            spread.map(lookup.claims.iter().zip(outputs), |(&(handle, id), output)| {
                let Table { lookups, partitions, .. } = &self.tables[handle];
                lookups.copy_out((id, lookup.trainer), output, partitions, spread)
            })
        });
        !copied.contains(&false)
    }

    fn end_claims(&mut self, lookup: &mut Lookup) {
        lookup.served = 0;
        for (handle, id) in lookup.claims.drain(..) {
            let Table { lookups, partitions, .. } = &mut self.tables[handle];
            lookups.end_claim(id, lookup.trainer, partitions);
        }
    }

    fn prepare(&mut self, trainer: TrainerId, wanted: &[(Handle, Arc<Batch>)]) -> Result<(), Error> {
        wanted.iter().try_for_each(|(handle, _)| self.tables.of(trainer, *handle)?.check_readable())?;
        wanted.iter().for_each(|(handle, batch)| self.tables.begin_use(*handle, batch.distinct().len()));
        Ok(())
    }

    fn rows_to_start(&self) -> usize {
        self.gathering.iter().filter_map(|&handle| self.tables[handle].lookups.rows_to_start()).sum()
    }
}
