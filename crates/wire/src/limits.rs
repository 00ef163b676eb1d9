//! How large a request can get on its way to the backup's log. Hosts, connections and shards all count by these, so
//! that none accepts what the next would refuse.

use crate::push::Push;
use crate::worker::RequestBody;

/// The most bytes of rows in one round. Each of a job's hosts may send an equal share of them.
pub const MAX_ROUND_BYTES: usize = 32 << 20;
/// The most that a round's parts may come to by [`Push::max_bytes`], which hosts share in the same way. A frame to the
/// backup holds that, after a batch of earlier entries.
pub const MAX_ROUND_ENTRY_BYTES: usize = 60 << 20;

/// What surrounds a request, a push in the log, or one table's rows in either.
const ENVELOPE_BYTES: usize = 48;
/// The address of a request, and a part's tag and attempt or a read's terms, without their lists.
const REQUEST_BYTES: usize = 256;
/// A table's learning rate in a tag.
const RATE_BYTES: usize = 13;
/// What a row may gain after it has left the cache: its verdict, the gradient that a candidate keeps, and the flags
/// of a short name.
const ADDED_ROW_BYTES: usize = 9;

impl Push {
    /// The most that it takes in a log entry, and about the memory that it takes until then.
    pub fn max_bytes(&self) -> usize {
        let blocks = self.tables.iter().map(|it| Self::max_block_bytes(it.rows.ids().len(), it.rows.bytes()));
        Self::max_empty_bytes(self.tag.as_ref().map_or(0, |tag| tag.rates.len()))
            + blocks.sum::<usize>()
            + self.forecast().map_or(0, |it| it.bytes())
    }

    /// The same for a push with so many `rates` in its tag, and no rows.
    pub fn max_empty_bytes(rates: usize) -> usize {
        ENVELOPE_BYTES + rates * RATE_BYTES
    }

    /// What so many `rows` of one table add to that, if their columns have so many `bytes`.
    #[inline]
    pub fn max_block_bytes(rows: usize, bytes: usize) -> usize {
        ENVELOPE_BYTES + bytes + rows * ADDED_ROW_BYTES
    }
}

impl RequestBody {
    /// The most that the request takes in a frame.
    pub fn max_bytes(&self) -> usize {
        REQUEST_BYTES
            + match self {
                Self::Push(push, attempt) => push.max_bytes() + attempt.max_bytes(),
                Self::Read(read) => {
                    read.row_bytes()
                        + read.row_count()
                        + read.tables.len() * ENVELOPE_BYTES
                        + read.progress.max_bytes()
                }
                Self::Open(_) | Self::Close(_) => 0,
            }
    }
}
