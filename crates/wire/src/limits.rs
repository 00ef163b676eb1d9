//! How large a request can get on its way to the backup's log. Hosts, connections and shards all count by these, so
//! that none accepts what the next would refuse.

use embank_rows::{Format, RowId, TableId};

use crate::push::{Push, Rates};
use crate::window::Nominees;
use crate::worker::{Request, RequestBody};

/// The most that all hosts' parts of one step may come to on one shard, by [`Push::round_bytes`]. A round is one record
/// of the log, which holds 256 MiB.
pub const MAX_ROUND_BYTES: usize = 240 << 20;
/// A shard's work on a narrow row is about the same whatever its size. This keeps a round to 4 million rows, and so
/// within the time after which a busy server counts as hung. `journal/design/one-entry-a-round.md` has the runs.
const LEAST_ROW_BYTES: usize = 60;

/// What surrounds a push's rows in the log, unless its numbers are in the trillions.
const ENVELOPE_BYTES: usize = 48;
/// The address of a request, and a part's tag and attempt or a read's terms, without their lists.
const REQUEST_BYTES: usize = 256;
/// A run of a tag's rates, in memory. A round logs those of all its parts as one list, for which its record has room to spare.
const RATE_BYTES: usize = 13;
/// What a row may gain after it has left the cache: its verdict, the gradient that a candidate keeps, and the flags
/// of a short name.
const ADDED_ROW_BYTES: usize = 12;

impl Push {
    /// The most that it takes in a log entry, and about the memory that it takes until then.
    pub fn max_bytes(&self) -> usize {
        self.tag.as_ref().map_or(ENVELOPE_BYTES, |tag| Self::max_empty_bytes(&tag.rates))
            + Self::max_rows_bytes(self.rows.count(), self.rows.bytes())
            + self.list_bytes()
            + self.positions.len() * crate::Position::MAX_BYTES
    }

    /// What it counts for in a round: the same, or more if it has many narrow rows.
    pub fn round_bytes(&self) -> usize {
        self.max_bytes().max(Self::least_round_bytes(self.rows.count()))
    }

    /// The least that so many `rows` count for there.
    pub fn least_round_bytes(rows: usize) -> usize {
        rows * LEAST_ROW_BYTES
    }

    /// [`Self::max_bytes`] of a push with these `rates` in its tag, and no rows.
    pub fn max_empty_bytes(rates: &Rates) -> usize {
        ENVELOPE_BYTES + rates.runs().len() * RATE_BYTES
    }

    /// What so many `rows` add to that, if their columns have so many `bytes`.
    #[inline]
    pub fn max_rows_bytes(rows: usize, bytes: usize) -> usize {
        bytes + rows * ADDED_ROW_BYTES
    }
}

impl Nominees {
    /// About the [`Push::round_bytes`] of a part that pushes them all, and nominates as many. Tables that have no
    /// [`dim`](embank_rows::TableSpec::dim) do not count.
    pub fn round_bytes(&self, dim_of: impl Fn(TableId) -> Option<usize>) -> usize {
        let format = if self.is_compact { Format::Compact } else { Format::F32 };
        let row_bytes = |dim| {
            (Push::max_rows_bytes(1, format.corrected_row_bytes(dim)) + 2 * size_of::<RowId>())
                .max(LEAST_ROW_BYTES)
        };
        self.rows.runs().map(|run| run.count() * dim_of(run.table).map_or(0, row_bytes)).sum()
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
