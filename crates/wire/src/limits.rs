//! How large a request can get on its way to the backup's log. Hosts, connections and shards all count by these, so
//! that none accepts what the next would refuse.

use crate::push::{Push, Rates};
use crate::worker::{Request, RequestBody};

/// The most bytes of rows in one round. Each of a job's hosts may send an equal share of them.
pub const MAX_ROUND_BYTES: usize = 32 << 20;
/// The most that a round's parts may come to by [`Push::max_bytes`], which hosts share in the same way. A frame to the
/// backup holds that, after a batch of earlier entries.
pub const MAX_ROUND_ENTRY_BYTES: usize = 60 << 20;

/// What surrounds a push's rows in the log, unless its numbers are in the trillions.
const ENVELOPE_BYTES: usize = 48;
/// The address of a request, and a part's tag and attempt or a read's terms, without their lists.
const REQUEST_BYTES: usize = 256;
/// A run of a tag's rates, in memory. A round logs those of all its parts as one list, for which its frame has room to spare.
const RATE_BYTES: usize = 13;
/// What a row may gain after it has left the cache: its verdict, the gradient that a candidate keeps, and the flags
/// of a short name.
const ADDED_ROW_BYTES: usize = 12;

impl Push {
    /// The most that it takes in a log entry, and about the memory that it takes until then.
    pub fn max_bytes(&self) -> usize {
        self.tag.as_ref().map_or(ENVELOPE_BYTES, |tag| Self::max_empty_bytes(&tag.rates))
            + Self::max_rows_bytes(self.rows.count(), self.rows.bytes())
            + self.forecast().map_or(0, |it| it.bytes())
    }

    /// The same for a push with these `rates` in its tag, and no rows.
    pub fn max_empty_bytes(rates: &Rates) -> usize {
        ENVELOPE_BYTES + rates.runs().len() * RATE_BYTES
    }

    /// What so many `rows` add to that, if their columns have so many `bytes`.
    #[inline]
    pub fn max_rows_bytes(rows: usize, bytes: usize) -> usize {
        bytes + rows * ADDED_ROW_BYTES
    }
}

impl Request {
    /// The most that it takes in a frame.
    pub fn max_bytes(&self) -> usize {
        REQUEST_BYTES
            + self.tables.ids.max_bytes()
            + match &self.body {
                RequestBody::Push(push, attempt) => {
                    push.max_bytes()
                        + push.tag.as_ref().map_or(0, |tag| tag.rates.max_bytes())
                        + attempt.max_bytes()
                }
                RequestBody::Read(read) => {
                    read.rows.bytes()
                        + read.rows.count()
                        + read.unheard.max_bytes()
                        + read.progress.max_bytes()
                }
                RequestBody::Open(_) | RequestBody::Close(_) => 0,
            }
    }
}
