//! The writer that a host's pushes to one shard are sent under: opening it, closing it, and going on to the next.

use embank_wire::{Error, LogIndex, RequestBody, RequestId, Sequence, Subject, WriterId};

#[derive(Default)]
pub(super) struct Writer {
    state: State,
    /// How many writers came before this one.
    ended: u64,
    /// How many of this one's pushes are acknowledged.
    pub acknowledged: Sequence,
    /// Where the last writer was opened. The next is opened by a later entry of the log.
    last_opened: Option<LogIndex>,
    retired: Option<Retired>,
}

#[derive(Default)]
enum State {
    #[default]
    Absent,
    Opening,
    Open(WriterId),
    /// The pushes that the shard turns out not to have will be reported as refused, or with no `reason` sent again.
    Closing {
        id: WriterId,
        reason: Option<Error>,
        is_sent: bool,
    },
}

/// An earlier writer that the shard may still take for open.
struct Retired {
    id: WriterId,
    acknowledged: Sequence,
    is_close_sent: bool,
}

/// Which writer a read was made under, if any.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Incarnation {
    pub ended: u64,
    pub writer: Option<WriterId>,
}

impl Writer {
    pub fn id(&self) -> Option<WriterId> {
        match self.state {
            State::Open(id) | State::Closing { id, .. } => Some(id),
            State::Absent | State::Opening => None,
        }
    }

    /// Its id, if it may push.
    pub fn open_id(&self) -> Option<WriterId> {
        self.id().filter(|_| !self.is_closing())
    }

    pub fn is_closing(&self) -> bool {
        matches!(self.state, State::Closing { .. })
    }

    /// Whether the shard may still take this writer or an earlier one for open.
    pub fn may_be_open(&self) -> bool {
        self.id().is_some() || self.retired.is_some()
    }

    pub fn incarnation(&self) -> Incarnation {
        Incarnation { ended: self.ended, writer: self.id() }
    }

    /// The request that closes a retired writer, if that is due. Nothing waits for its answer.
    pub fn poll_retired(&mut self) -> Option<RequestBody> {
        let retired = self.retired.as_mut().filter(|retired| !retired.is_close_sent)?;
        retired.is_close_sent = true;
        Some(RequestBody::Close(retired.id))
    }

    /// The request that opens or closes the writer, if one is due.
    pub fn poll(&mut self, is_needed: bool) -> Option<RequestBody> {
        match &mut self.state {
            State::Absent if is_needed => {
                self.state = State::Opening;
                Some(RequestBody::Open(RequestId(self.ended)))
            }
            State::Closing { id, is_sent: is_sent @ false, .. } => {
                *is_sent = true;
                Some(RequestBody::Close(*id))
            }
            _ => None,
        }
    }

    /// Whether a reply about this `subject` is still news. A late answer to an earlier request to open may name a
    /// writer that has been used already.
    pub fn awaits(&self, subject: Subject) -> bool {
        match subject {
            Subject::Open(request) => self.id().is_none() && request == RequestId(self.ended),
            Subject::Push(id, sequence) => self.id() == Some(id) && sequence > self.acknowledged,
            Subject::Close(id) => self.id() == Some(id),
            Subject::Read(_) => false,
        }
    }

    /// Returns whether this `id`, told `at` that position, shows that the shard's log has gone back.
    pub fn open(&mut self, id: WriterId, at: LogIndex) -> bool {
        self.state = State::Open(id);
        let opened = if id.is_alias() { at } else { LogIndex(id.0) };
        self.last_opened.replace(opened).is_some_and(|last| opened <= last && opened > LogIndex(0))
    }

    /// Has the shard settle for good which of the pushes count.
    pub fn close(&mut self, reason: Option<Error>) {
        if let State::Open(id) = self.state {
            self.state = State::Closing { id, reason, is_sent: false };
        }
    }

    /// Forgets the retired writer if it has this `id`, and returns how many of its pushes were acknowledged.
    pub fn take_retired(&mut self, id: WriterId) -> Option<Sequence> {
        self.retired.take_if(|retired| retired.id == id).map(|retired| retired.acknowledged)
    }

    /// Ends the writer and tells the shard, which then need not wait for it to expire.
    pub fn retire(&mut self) {
        if let Some(id) = self.id() {
            self.retired = Some(Retired { id, acknowledged: self.acknowledged, is_close_sent: false });
        }
        self.end();
    }

    /// Makes way for the next writer. Returns the reason for which this one was being closed, if there was one.
    pub fn end(&mut self) -> Option<Error> {
        self.ended += 1;
        self.acknowledged = Sequence(0);
        match std::mem::take(&mut self.state) {
            State::Closing { reason, .. } => reason,
            _ => None,
        }
    }

    /// The next history knows none of the writers so far.
    pub fn end_history(&mut self) {
        *self = Self { ended: self.ended + 1, ..Self::default() };
    }

    /// Takes its unanswered requests for lost.
    pub fn rewind(&mut self) {
        if let Some(retired) = &mut self.retired {
            retired.is_close_sent = false;
        }
        match &mut self.state {
            State::Opening => self.state = State::Absent,
            State::Closing { is_sent, .. } => *is_sent = false,
            State::Absent | State::Open(_) => {}
        }
    }
}
