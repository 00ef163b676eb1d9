//! Which host of a synchronous job each writer is, and which hosts' writers were closed while they held gradients.
//!
//! A save that lacks such gradients has to say so, however long after and whichever server is then the primary. So this
//! is replicated state. The shard cannot know who has yet to be told, and keeps a loss until its seat is taken again.

use std::collections::{BTreeMap, VecDeque};

use embank_wire::{JobId, TableSet, WriterId};
use serde::{Deserialize, Serialize};

/// Beyond this the oldest losses are forgotten. The largest job has a quarter as many hosts.
const MOST_ABANDONED: usize = 1024;

/// A host's place in a synchronous job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The id of the job's name, which all of its terms share.
    pub job: JobId,
    /// The [`embank_wire::RoundTag::job`] of its term.
    pub term: JobId,
    /// Its number among that term's hosts.
    pub host: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seats {
    /// Each open writer's seat in its latest round. No two have the same.
    taken: BTreeMap<WriterId, Seat>,
    /// The seats that were left with gradients held, each with the tables that it had trained. The oldest is first.
    abandoned: VecDeque<(Seat, TableSet)>,
}

impl Seats {
    /// Gives `writer` the seat. Whoever had it before has come back as this writer, or was of an earlier job of the same
    /// name.
    pub fn take(&mut self, writer: WriterId, seat: Seat) {
        if self.taken.insert(writer, seat) != Some(seat) {
            let is_another = |it: &Seat| (it.term, it.host) != (seat.term, seat.host);
            self.taken.retain(|&other, its| other == writer || is_another(its));
            self.abandoned.retain(|(left, _)| is_another(left));
        }
    }

    /// Frees the seat of a closed `writer`. If it still held gradients, they were for some of the `lacking` tables.
    pub fn leave(&mut self, writer: WriterId, lacking: Option<TableSet>) {
        self.abandoned.extend(self.taken.remove(&writer).zip(lacking));
        if self.abandoned.len() > MOST_ABANDONED {
            self.abandoned.pop_front();
        }
    }

    pub fn abandoned(&self) -> impl Iterator<Item = &(Seat, TableSet)> {
        self.abandoned.iter()
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::TableId;
    use embank_wire::frame;

    use super::*;

    #[test]
    fn seats_and_the_latest_losses_are_stored() {
        let seat = |host| Seat { job: JobId(7), term: JobId(8), host };
        let (mut seats, last) = (Seats::default(), MOST_ABANDONED as u32);
        let trained = TableSet::from_iter([TableId(3)]);
        (0..=last).for_each(|host| seats.take(WriterId(host.into()), seat(host)));
        (0..last).for_each(|host| seats.leave(WriterId(host.into()), Some(trained.clone())));
        let mut stored = Vec::new();
        frame::serialize(&seats, &mut stored);

        let mut seats: Seats = frame::deserialize_shared(&stored.into()).unwrap();
        seats.leave(WriterId(last.into()), Some(trained.clone()));
        assert!(seats.abandoned().cloned().eq((1..=last).map(|host| (seat(host), trained.clone()))));
    }
}
