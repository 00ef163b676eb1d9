//! Who waits for an answer, and how it reaches them.

use embank_wire::{History, Landmark, Refusal, Reply, ReplyBody, Subject};

use crate::interface::{ConnectionId, Outbox, Output};

/// How many failure timeouts a request is held for.
pub(crate) const HOLD_TIMEOUTS: u32 = 2;

/// Whom an answer is for.
#[derive(Clone, Copy)]
pub(crate) enum Caller {
    Worker { connection: ConnectionId, history: History, seen: Landmark, subject: Subject },
    Operator { ticket: u64 },
}

impl Caller {
    pub fn connection(self) -> Option<ConnectionId> {
        if let Self::Worker { connection, .. } = self { Some(connection) } else { None }
    }

    pub fn is_on(self, wanted: ConnectionId) -> bool {
        matches!(self, Self::Worker { connection, .. } if connection == wanted)
    }

    pub fn answer(self, answer: ReplyBody, out: &mut Outbox) {
        if let Self::Worker { connection, .. } = self {
            out.push(Output::Reply(connection, Reply::new(out.shard, answer)));
        }
    }

    pub fn refuse(self, refusal: Refusal, out: &mut Outbox) {
        match refusal {
            Refusal::Busy => out.stats.refused_busy += 1,
            Refusal::Full(_) => out.stats.refused_full += 1,
            Refusal::Invalid(_) => out.stats.invalid += 1,
            _ => {}
        }
        match self {
            Self::Worker { subject, .. } => self.answer(ReplyBody::Refused { subject, refusal }, out),
            Self::Operator { ticket } => out.push(Output::Submitted(ticket, Err(refusal))),
        }
    }
}
