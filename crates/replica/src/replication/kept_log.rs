//! When a holder gives up the log that it keeps for an absent server.
//!
//! While the backup has no rows, both holders keep the log since another server last had them: with that server's disk
//! it is a second copy. It grows without end, so it goes once writes need its room. A disk that is full for a moment,
//! while nobody writes, is no reason.

use std::cell::Cell;
use std::time::Duration;

use embank_wire::Time;

/// Other shards may be the ones whose writes are refused, and a worker tries those for 10 s.
const PATIENCE: Duration = Duration::from_secs(5);

/// The primary's view of one holder's log.
#[derive(Default)]
pub(crate) struct KeptLog {
    full_since: Option<Time>,
    is_given_up: Cell<bool>,
}

impl KeptLog {
    pub fn note_disk(&mut self, now: Time, has_room: bool) {
        self.full_since = (!has_room).then(|| self.full_since.unwrap_or(now));
        if self.full_since.is_some_and(|since| now >= since + PATIENCE) {
            self.give_up();
        }
    }

    /// It lasts, since the rest is of no use without the beginning.
    pub fn give_up(&self) {
        self.is_given_up.set(true);
    }

    pub fn is_given_up(&self) -> bool {
        self.is_given_up.get()
    }
}
