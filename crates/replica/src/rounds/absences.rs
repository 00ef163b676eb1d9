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
    presences: BTreeMap<(WriterId, JobId), Presence>,
    /// The term of each writer's latest part.
    latest: BTreeMap<WriterId, JobId>,
}

/// A writer's place in one term's rounds.
struct Presence {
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
        if self
            .presences
            .get(&(writer, job))
            .is_none_or(|presence| presence.connection.is_none() || presence.host != host)
        {
            self.note_leaving(writer, now);
            self.latest.insert(writer, job);
            self.presences
                .insert((writer, job), Presence { host, connection: Some(connection), ended_at: None });
        }
    }

    /// Notes that a `writer` takes no more part in the rounds that it was in.
    pub fn note_leaving(&mut self, writer: WriterId, now: Time) {
        if let Some(presence) = self.presence_of(writer) {
            (presence.connection, presence.ended_at) = (None, presence.ended_at.or(Some(now)));
            self.forget_oldest();
        }
    }

    /// Notes any request of a `writer`. A host reports on each new connection, even if it has no part to send.
    pub fn hear(&mut self, writer: WriterId, connection: ConnectionId) {
        if let Some(presence) =
            self.presence_of(writer).filter(|presence| Some(connection) > presence.connection)
        {
            (presence.connection, presence.ended_at) = (Some(connection), None);
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId, now: Time) {
        for presence in self.presences.values_mut().filter(|presence| presence.connection == Some(connection))
        {
            presence.ended_at.get_or_insert(now);
        }
        self.forget_oldest();
    }

    /// Those of a job's sorted `missing` hosts that have gone. A host that has had several writers is judged by its newest.
    pub fn gone(&self, job: JobId, missing: &[u32], now: Time) -> Vec<u32> {
        let of_job = self
            .presences
            .iter()
            .filter(|(key, presence)| key.1 == job && missing.binary_search(&presence.host).is_ok());
        let newest = BTreeMap::from_iter(of_job.map(|(_, presence)| (presence.host, presence.ended_at)));
        let has_gone = |ended_at: Option<Time>| ended_at.is_some_and(|at| at + TIME_TO_REDIAL <= now);
        newest.into_iter().filter(|&(_, ended_at)| has_gone(ended_at)).map(|(host, _)| host).collect()
    }

    fn presence_of(&mut self, writer: WriterId) -> Option<&mut Presence> {
        self.presences
            .get_mut(&(writer, *self.latest.get(&writer)?))
            .filter(|presence| presence.connection.is_some())
    }

    fn forget_oldest(&mut self) {
        let ended =
            Vec::from_iter(self.presences.iter().filter(|it| it.1.ended_at.is_some()).map(|it| *it.0));
        ended[..ended.len().saturating_sub(MAX_ENDED)].iter().for_each(|key| _ = self.presences.remove(key));
        self.latest.retain(|&writer, &mut job| self.presences.contains_key(&(writer, job)));
    }
}
