//! Which hosts of a job have gone, as opposed to being slow: those whose connection has ended and stayed so, and those
//! that have left its rounds.
//!
//! This is only the primary's memory of its own connections. A host that has never sent it a part is not known to be
//! gone. Nothing here ends a round: it only tells the other hosts that waiting is in vain.

use std::collections::BTreeMap;

use embank_wire::timings::TIME_TO_REDIAL;
use embank_wire::{JobId, Time, WriterId};

use crate::interface::ConnectionId;

/// So many ended connections are remembered. Those of the oldest writers are forgotten first.
const MAX_ENDED: usize = 4096;

#[derive(Default)]
pub(crate) struct Absences {
    seats: BTreeMap<(WriterId, JobId), Seat>,
    /// The term of each writer's latest part.
    latest: BTreeMap<WriterId, JobId>,
}

/// A writer's place in one term's rounds.
struct Seat {
    host: u32,
    /// The newest that it was heard on, unless it has left.
    connection: Option<ConnectionId>,
    ended_at: Option<Time>,
}

impl Absences {
    /// Notes that a `writer` has sent a part as this `host` of a `job`.
    pub fn note_part(
        &mut self,
        writer: WriterId,
        job: JobId,
        host: u32,
        connection: ConnectionId,
        now: Time,
    ) {
        if self.seats.get(&(writer, job)).is_none_or(|seat| seat.connection.is_none() || seat.host != host) {
            self.note_leaving(writer, now);
            self.latest.insert(writer, job);
            self.seats.insert((writer, job), Seat { host, connection: Some(connection), ended_at: None });
        }
    }

    /// Notes that a `writer` takes no more part in the rounds that it was in.
    pub fn note_leaving(&mut self, writer: WriterId, now: Time) {
        if let Some(seat) = self.seat_of(writer) {
            (seat.connection, seat.ended_at) = (None, seat.ended_at.or(Some(now)));
            self.forget_oldest();
        }
    }

    /// Notes any request of a `writer`. A host reports on each new connection, even if it has no part to send.
    pub fn hear(&mut self, writer: WriterId, connection: ConnectionId) {
        if let Some(seat) = self.seat_of(writer).filter(|seat| Some(connection) > seat.connection) {
            (seat.connection, seat.ended_at) = (Some(connection), None);
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId, now: Time) {
        for seat in self.seats.values_mut().filter(|seat| seat.connection == Some(connection)) {
            seat.ended_at.get_or_insert(now);
        }
        self.forget_oldest();
    }

    /// Those of a job's sorted `missing` hosts that have gone. A host that has had several writers is judged by its newest.
    pub fn gone(&self, job: JobId, missing: &[u32], now: Time) -> Vec<u32> {
        let of_job =
            self.seats.iter().filter(|(key, seat)| key.1 == job && missing.binary_search(&seat.host).is_ok());
        let newest = BTreeMap::from_iter(of_job.map(|(_, seat)| (seat.host, seat.ended_at)));
        let has_gone = |ended_at: Option<Time>| ended_at.is_some_and(|at| at + TIME_TO_REDIAL <= now);
        newest.into_iter().filter(|&(_, ended_at)| has_gone(ended_at)).map(|(host, _)| host).collect()
    }

    fn seat_of(&mut self, writer: WriterId) -> Option<&mut Seat> {
        self.seats.get_mut(&(writer, *self.latest.get(&writer)?)).filter(|seat| seat.connection.is_some())
    }

    fn forget_oldest(&mut self) {
        let ended = Vec::from_iter(self.seats.iter().filter(|it| it.1.ended_at.is_some()).map(|it| *it.0));
        ended[..ended.len().saturating_sub(MAX_ENDED)].iter().for_each(|key| _ = self.seats.remove(key));
        self.latest.retain(|&writer, &mut job| self.seats.contains_key(&(writer, job)));
    }
}
