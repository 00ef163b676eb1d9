//! Which hosts of a job have gone, as opposed to being slow: those whose connection has ended and stayed so.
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
    seats: BTreeMap<WriterId, Seat>,
}

/// A writer's place in its latest round.
struct Seat {
    job: JobId,
    host: u32,
    /// The newest that it was heard on.
    connection: ConnectionId,
    ended_at: Option<Time>,
}

impl Absences {
    /// Notes that a `writer` has sent a part as this `host` of a `job`.
    pub fn note_part(&mut self, writer: WriterId, job: JobId, host: u32, connection: ConnectionId) {
        let seat = self.seats.entry(writer).or_insert(Seat { job, host, connection, ended_at: None });
        (seat.job, seat.host) = (job, host);
    }

    /// Notes any request of a `writer`. A host reports on each new connection, even if it has no part to send.
    pub fn hear(&mut self, writer: WriterId, connection: ConnectionId) {
        if let Some(seat) = self.seats.get_mut(&writer).filter(|seat| connection > seat.connection) {
            (seat.connection, seat.ended_at) = (connection, None);
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId, now: Time) {
        for seat in self.seats.values_mut().filter(|seat| seat.connection == connection) {
            seat.ended_at.get_or_insert(now);
        }
        let ended = Vec::from_iter(self.seats.iter().filter(|it| it.1.ended_at.is_some()).map(|it| *it.0));
        ended[..ended.len().saturating_sub(MAX_ENDED)]
            .iter()
            .for_each(|writer| _ = self.seats.remove(writer));
    }

    /// Those of a job's `missing` hosts that have gone. A host that has had several writers is judged by its newest.
    pub fn gone(&self, job: JobId, missing: &[u32], now: Time) -> Vec<u32> {
        let of_job = self.seats.values().filter(|seat| seat.job == job && missing.contains(&seat.host));
        let newest = BTreeMap::from_iter(of_job.map(|seat| (seat.host, seat.ended_at)));
        let has_gone = |ended_at: Option<Time>| ended_at.is_some_and(|at| at + TIME_TO_REDIAL <= now);
        newest.into_iter().filter(|&(_, ended_at)| has_gone(ended_at)).map(|(host, _)| host).collect()
    }
}
