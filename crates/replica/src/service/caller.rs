//! Who waits for an answer, and how it reaches them.

use embank_wire::{Author, History, Landmark, Read, Refusal, Reply, ReplyBody, Rows, Subject};

use crate::interface::{ConnectionId, Outbox, Output};
use crate::service::news::Recipient;

/// How many failure timeouts a request is held for.
pub(crate) const HOLD_TIMEOUTS: u32 = 2;

/// Whom an answer is for.
#[derive(Clone, Copy)]
pub(crate) enum Caller {
    Worker { connection: ConnectionId, history: History, seen: Landmark, subject: Subject, author: Author },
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
        let writer = match answer {
            ReplyBody::Opened { writer, .. }
            | ReplyBody::Acknowledged { writer, .. }
            | ReplyBody::Closed { writer, .. }
            | ReplyBody::Waiting { writer, .. } => Some(writer),
            _ => None,
        };
        self.reply(answer, Recipient { writer, ..Recipient::default() }, out);
    }

    pub fn answer_read(self, read: &Read, rows: Rows, out: &mut Outbox) {
        let tables_read = read.tables.iter().map(|wanted| wanted.table).collect();
        self.reply(
            ReplyBody::Rows(rows),
            Recipient { writer: read.writer, tables_read, ..Recipient::default() },
            out,
        );
    }

    fn reply(self, body: ReplyBody, recipient: Recipient, out: &mut Outbox) {
        if let Self::Worker { connection, seen, author, subject, .. } = self {
            let output = Output::Reply(connection, Reply::new(out.shard, body));
            let recipient = Recipient { seen, author, subject: Some(subject), ..recipient };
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
