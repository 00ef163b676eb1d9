//! Holds a connection's replies back until one frame can carry those of all shards.
//!
//! A server's shards finish a synchronous round at about the same moment, and a host needs all of them before it goes on.
//! A write and a wake-up for each would cost both ends more than the rows do. So the answers to one frame's segments go
//! together, except that none waits for a less urgent one. Whatever is not part of a synchronous step goes at once, as refusals do, and takes along all that waits.

use std::collections::VecDeque;
use std::time::Duration;

use embank_rows::ShardId;

use crate::worker::{ReadKind, Reply, ReplyBody, Request, RequestBody, RequestId, Sequence};

/// So many bytes are worth a write of their own, and a slow link should be busy with them while other shards work.
const WORTH_A_FRAME_BYTES: usize = 16 << 10;
/// Replies to any further requests are not gathered.
const MAX_AWAITED: usize = 256;
/// An answer is not waited for beyond so many ticks. It may never come, as when a repeated read gets only one.
const MAX_TICKS: u8 = 40;
/// A queue that a burst has stretched shrinks back to this many replies.
const KEPT_REPLIES: usize = 32;

/// One connection's replies, in order.
#[derive(Debug, Default)]
pub struct Gatherer {
    replies: VecDeque<(Reply, usize)>,
    bytes: usize,
    is_due: bool,
    awaited: Vec<Awaited>,
    /// The number of the frame whose requests are being noted.
    frame: u32,
    /// The frames that have just had answers, and how urgent those were.
    answered: Vec<(u32, Urgency)>,
}

#[derive(Clone, Copy, Debug)]
struct Awaited {
    shard: ShardId,
    answer: Answer,
    frame: u32,
    urgency: Urgency,
    ticks: u8,
}

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Urgency {
    /// The host sends its last part only after this answer, so the others may depend on it.
    Peek,
    /// A trainer waits.
    Current,
    Bulk,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Rows(RequestId),
    Acknowledgement(Sequence),
}

impl Gatherer {
    /// How often to [tick](Self::handle_tick). A shard that lags holds up the others' replies for at most this long.
    pub const TICK: Duration = Duration::from_millis(50);

    /// What a reply counts for in [`Self::bytes`].
    pub fn bytes_of(reply: &Reply) -> usize {
        let rows = if let ReplyBody::Rows(rows) = &reply.body { rows.row_bytes() } else { 0 };
        rows + size_of::<(Reply, usize)>()
    }

    /// Notes one of a frame's requests, before its shard gets it.
    pub fn expect(&mut self, request: &Request) {
        let (answer, urgency) = match &request.body {
            RequestBody::Push(push, _) if push.tag.as_ref().is_some_and(|tag| tag.is_last()) => {
                (Answer::Acknowledgement(push.sequence), Urgency::Bulk)
            }
            RequestBody::Read(read) => match read.kind {
                ReadKind::Peek { .. } => (Answer::Rows(read.id), Urgency::Peek),
                ReadKind::Current { .. } | ReadKind::Window { is_ahead: false, .. } => {
                    (Answer::Rows(read.id), Urgency::Current)
                }
                ReadKind::Ahead { .. } | ReadKind::Window { .. } => (Answer::Rows(read.id), Urgency::Bulk),
                ReadKind::Plain | ReadKind::Free { .. } | ReadKind::Ages => return,
            },
            _ => return,
        };
        if self.awaited.len() < MAX_AWAITED {
            self.awaited.push(Awaited { shard: request.shard, answer, frame: self.frame, urgency, ticks: 0 });
        }
    }

    /// Notes that the frame has no more requests.
    pub fn end_frame(&mut self) {
        self.frame = self.frame.wrapping_add(1);
        self.review_answers();
    }

    /// Adds a reply.
    pub fn post(&mut self, reply: Reply) {
        let (rows, applied) = match &reply.body {
            ReplyBody::Rows(rows) => (Some(Answer::Rows(rows.id)), Some(rows.applied)),
            ReplyBody::Acknowledged { applied, .. } => (None, Some(*applied)),
            _ => (None, None),
        };
        let awaited = self.awaited.len();
        self.awaited.retain(|it| {
            let is_over = it.shard == reply.shard
                && match (it.answer, applied) {
                    // The shard has trouble, or its round has.
                    (_, None) => true,
                    (Answer::Acknowledgement(sequence), Some(applied)) => sequence <= applied,
                    (answer, _) => Some(answer) == rows,
                };
            if is_over && !self.answered.contains(&(it.frame, it.urgency)) {
                self.answered.push((it.frame, it.urgency));
            }
            !is_over
        });
        self.review_answers();
        self.is_due |= match (self.awaited.len() < awaited, &reply.body) {
            (true, _) => applied.is_none(),
            // It repeats what an answer has said, or is for a first part.
            (false, ReplyBody::Acknowledged { .. }) => self.replies.is_empty(),
            (false, _) => true,
        };
        let bytes = Self::bytes_of(&reply);
        self.replies.push_back((reply, bytes));
        self.bytes += bytes;
        self.is_due |= self.bytes >= WORTH_A_FRAME_BYTES;
    }

    /// Whether [`Self::handle_tick`] has to be called. Only [`Self::expect`] makes it so.
    pub fn needs_ticks(&self) -> bool {
        !self.awaited.is_empty() || !self.replies.is_empty()
    }

    /// Lets go of the replies that wait.
    pub fn handle_tick(&mut self) {
        self.is_due |= !self.replies.is_empty();
        self.awaited.retain_mut(|it| {
            it.ticks += 1;
            it.ticks < MAX_TICKS
        });
    }

    /// Whether there are replies to send.
    pub fn is_due(&self) -> bool {
        self.is_due && !self.replies.is_empty()
    }

    /// The size of all its replies.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// If any are due, moves the oldest replies to `frame`: as many as have `max_bytes`, and at least one. Returns their size.
    pub fn take_frame(&mut self, max_bytes: usize, frame: &mut Vec<Reply>) -> usize {
        let mut taken = 0;
        while self.is_due
            && let Some((reply, bytes)) =
                self.replies.pop_front_if(|it| taken == 0 || taken + it.1 <= max_bytes)
        {
            frame.push(reply);
            taken += bytes;
        }
        self.bytes -= taken;
        if self.replies.is_empty() {
            self.is_due = false;
            self.replies.shrink_to(KEPT_REPLIES);
        }
        taken
    }

    /// Lets the replies go if a frame that has ended lacks no answer as urgent as one that it has just had.
    fn review_answers(&mut self) {
        for (frame, urgency) in self.answered.extract_if(.., |it| it.0 != self.frame) {
            self.is_due |= !self.awaited.iter().any(|it| it.frame == frame && it.urgency <= urgency);
        }
    }
}
