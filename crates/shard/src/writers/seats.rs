//! Which host of a synchronous job each writer is, and which hosts' writers were closed while they held gradients.
//!
//! A save that lacks such gradients has to say so, however long after and whichever server is then the primary. So this
//! is replicated state. The shard cannot know who has yet to be told, so it keeps a loss unless that very host
//! comes back into its rounds. If there are too many it forgets whose they were, but never that they happened.

use std::collections::{BTreeMap, VecDeque};

use embank_wire::{JobId, TableSet, WriterId};
use serde::{Deserialize, Serialize};

/// Each list of losses has at most about so many. The largest job has a quarter as many hosts.
const MOST_LOSSES: usize = 1024;

/// A host's place in a synchronous job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seat {
    /// The id of the job's name, which all of its terms share.
    pub job: JobId,
    /// The [`embank_wire::RoundTag::job`] of its term.
    pub term: JobId,
    /// Its number among that term's hosts.
    pub host: u32,
}

/// Gradients that a host of a synchronous job still held when its writer was closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss<'a> {
    /// See [`Seat::job`]. It is missing if the shard has had no room to remember it.
    pub job: Option<JobId>,
    /// The term and the host's number in it, likewise.
    pub seat: Option<(JobId, u32)>,
    /// The gradients were for some of these.
    pub tables: &'a TableSet,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seats {
    /// Each open writer's seat in its latest round. No two have the same.
    taken: BTreeMap<WriterId, Seat>,
    /// The seats that were left with gradients held, each with the tables that it had trained. The oldest is first.
    abandoned: VecDeque<(Seat, TableSet)>,
    /// The same two, for the seats that another process has taken since. Their hosts cannot come back into the rounds.
    displaced: BTreeMap<WriterId, Seat>,
    replaced: VecDeque<(Seat, TableSet)>,
    /// The losses for which those lists had no room, by job, and those for which this had none either.
    of_jobs: BTreeMap<JobId, TableSet>,
    of_anybody: TableSet,
}

impl Seats {
    /// Gives `writer` the seat. Unless it `is_newcomer`, whoever had the seat last has come back as this writer.
    pub fn take(&mut self, writer: WriterId, seat: Seat, is_newcomer: bool) {
        if self.taken.insert(writer, seat) == Some(seat) {
            return;
        }
        self.displaced.remove(&writer);
        let is_same = |it: &Seat| (it.term, it.host) == (seat.term, seat.host);
        let earlier = self.taken.extract_if(.., |&other, its| other != writer && is_same(its));
        self.displaced.extend(earlier.filter(|_| is_newcomer));
        if is_newcomer {
            self.replaced.extend(self.abandoned.iter().filter(|(left, _)| is_same(left)).cloned());
        }
        self.abandoned.retain(|(left, _)| !is_same(left));
        self.bound();
    }

    /// Frees the seat of a closed `writer`. If it still held gradients, they were for some of the `lacking` tables.
    pub fn leave(&mut self, writer: WriterId, lacking: Option<TableSet>) {
        match self.displaced.remove(&writer) {
            Some(seat) => self.replaced.extend(lacking.map(|tables| (seat, tables))),
            None => self.abandoned.extend(self.taken.remove(&writer).zip(lacking)),
        }
        self.bound();
    }

    pub fn losses(&self) -> impl Iterator<Item = Loss<'_>> {
        let named = self.abandoned.iter().chain(&self.replaced).map(|(seat, tables)| Loss {
            job: Some(seat.job),
            seat: Some((seat.term, seat.host)),
            tables,
        });
        let of_jobs = self.of_jobs.iter().map(|(&job, tables)| Loss { job: Some(job), seat: None, tables });
        let of_anybody = Loss { job: None, seat: None, tables: &self.of_anybody };
        named.chain(of_jobs).chain(Some(of_anybody).filter(|it| !it.tables.is_empty()))
    }

    fn bound(&mut self) {
        for list in [&mut self.abandoned, &mut self.replaced] {
            for (Seat { job, .. }, tables) in list.drain(..list.len().saturating_sub(MOST_LOSSES)) {
                let has_room = self.of_jobs.len() < MOST_LOSSES || self.of_jobs.contains_key(&job);
                let known =
                    if has_room { self.of_jobs.entry(job).or_default() } else { &mut self.of_anybody };
                *known = known.union(&tables);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::TableId;
    use embank_wire::frame;

    use super::*;

    #[test]
    fn every_loss_is_stored_and_the_latest_with_their_seats() {
        let seat = |host: u32| Seat { job: JobId(host.into()), term: JobId(8), host };
        let (mut seats, last) = (Seats::default(), 2 * MOST_LOSSES as u32);
        let trained = |host| TableSet::from_iter([TableId(host)]);
        (0..=last).for_each(|host| seats.take(WriterId(host.into()), seat(host), true));
        (0..last).for_each(|host| seats.leave(WriterId(host.into()), Some(trained(host))));
        let mut stored = Vec::new();
        frame::serialize(&seats, &mut stored);

        let mut seats: Seats = frame::deserialize_shared(&stored.into()).unwrap();
        seats.leave(WriterId(last.into()), Some(trained(last)));
        for host in 0..=last {
            let loss = seats.losses().find(|it| it.tables.contains(TableId(host))).unwrap();
            assert_eq!(loss.seat, (host > last / 2).then_some((JobId(8), host)));
            assert_eq!(loss.job, (host != last / 2).then_some(JobId(host.into())));
        }
    }
}
