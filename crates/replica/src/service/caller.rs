//! Who waits for an answer, and how it reaches them.

use embank_wire::{
    Author, History, Landmark, LogIndex, Read, Refusal, Reply, ReplyBody, Rows, Subject, WriterId,
};

use crate::interface::{ConnectionId, Outbox, Output};
use crate::service::news::Recipient;

/// How many failure timeouts a request is held for.
pub(crate) const HOLD_TIMEOUTS: u32 = 2;

/// Whom an answer is for.
#[derive(Clone, Copy)]
pub(crate) enum Caller {
    Worker {
        connection: ConnectionId,
        history: History,
        seen: Landmark,
        heard: LogIndex,
        subject: Subject,
        author: Author,
    },
    Operator {
        ticket: u64,
    },
}

impl Caller {
    pub fn connection(self) -> Option<ConnectionId> {
        if let Self::Worker { connection, .. } = self { Some(connection) } else { None }
    }

    pub fn is_on(self, wanted: ConnectionId) -> bool {
        matches!(self, Self::Worker { connection, .. } if connection == wanted)
    }

    /// Whether it has sent one of this writer's pushes.
    pub fn is_about(self, wanted: WriterId) -> bool {
        matches!(self, Self::Worker { subject: Subject::Push(writer, _), .. } if writer == wanted)
    }

    pub fn answer(self, answer: ReplyBody, out: &mut Outbox) {
        let writer = match answer {
            ReplyBody::Opened { writer, .. }
            | ReplyBody::Acknowledged { writer, .. }
            | ReplyBody::Closed { writer, .. }
            | ReplyBody::Waiting { writer, .. } => Some(writer),
            _ => None,
        };
        self.reply(answer, writer, out);
    }

    pub fn answer_read(self, read: &Read, rows: Rows, out: &mut Outbox) {
        self.reply(ReplyBody::Rows(rows), read.writer, out);
    }

    fn reply(self, body: ReplyBody, writer: Option<WriterId>, out: &mut Outbox) {
        if let Self::Worker { connection, seen, heard, author, subject, .. } = self {
            let output = Output::Reply(connection, Reply::new(out.shard, body));
            let recipient = Recipient { seen, heard, author, subject: Some(subject), writer };
            out.outputs.push_back((output, Some(recipient)));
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
