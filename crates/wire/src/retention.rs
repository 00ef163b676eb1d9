//! Which rows a table keeps, and the counts of those that it did not, as plain data.

use std::time::Duration;

use embank_rows::{Invalid, KeptGradient, require};
use serde::{Deserialize, Serialize};

use crate::timings::WRITER_HEARTBEAT;

/// Which rows a table keeps. The default keeps all of them for ever. It can be changed while the table trains.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Retention {
    // Off by default. Gain: with 2, a table of generated clicks stored 44% of the rows after 32 million
    // samples. With their candidates, those rows of 16 floats took 66% of the memory.
    // Why off: it costs log loss (+0.009% there, and +0.047% and +0.036% after 2 million samples), and 2% to
    // 4% of the speed for the kept gradients. Wider rows lose more.
    // Turn on: if most ids are seen once and never again. Try it on your own data first.
    // Journal: journal/design/retention.md, "The loss".
    /// A row is stored once its id has occurred this often in updates. `None` is 1.
    pub min_count: Option<u32>,
    // Off by default. Gain: rows that have gone out of use free their memory. Not measured, nor is the cost
    // in quality.
    // Why off: it removes trained rows at moments that depend on timing.
    // Turn on: if ids go out of use.
    // Journal: journal/design/retention.md.
    /// A row is removed once it has had no update for so many seconds of its table's training.
    pub ttl: Option<f64>,
    // Off by default. Gain: bounded memory. Under drifting ids, a limit of a tenth of the rows ended with 512
    // MB of tables in place of 3,641 (docs/guide/retention.md).
    // Why off: it removes trained rows at moments that depend on timing. On a quiet machine, three pairs of
    // runs kept 0.94, 0.97 and 0.95 of the speed. The cost in quality is not measured.
    // Turn on: if the table must fit its servers, whatever the traffic does.
    // Journal: journal/design/retention.md.
    /// The least useful rows are removed when the table has more than this. Each shard keeps an equal share.
    pub max_rows: Option<u64>,
}

impl Retention {
    /// Counts are floats on the shards, and exact well beyond this.
    const MAX_MIN_COUNT: u32 = 1_000_000;
    /// A shard looks through a table several times in each `ttl`.
    const MIN_TTL_SECONDS: f64 = 0.1;
    const HOLDS_A_TTL: u32 = 16;
    const HEARTBEATS_A_TTL: u32 = 32;
    const MIN_HEARTBEAT: Duration = Duration::from_millis(50);
    /// A busy machine or network may delay any update by this much.
    pub const HITCH: Duration = Duration::from_secs(2);

    /// Whether it keeps all rows for ever.
    pub fn keeps_all(&self) -> bool {
        !self.has_admission() && self.ttl.is_none() && self.max_rows.is_none()
    }

    /// Whether it may remove a row that `other` would keep. Admission removes none.
    pub fn removes_more_than(&self, other: &Self) -> bool {
        self.ttl.unwrap_or(f64::INFINITY) < other.ttl.unwrap_or(f64::INFINITY)
            || self.max_rows.unwrap_or(u64::MAX) < other.max_rows.unwrap_or(u64::MAX)
    }

    /// A solo host steps its copies of ids that have no row, and merges those steps, only for so long after it asked for
    /// an answer that had no `min_count`. A change that sets one does not return until then.
    pub const NOTICE: Duration = Duration::from_secs(3);

    /// Whether an id must be seen more than once before it gets a row.
    pub fn has_admission(&self) -> bool {
        self.min_count > Some(1)
    }

    /// The `ttl`, unless there is none or it is longer than any clock.
    pub fn time_to_live(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.ttl?).ok()
    }

    /// A host that trains the table reports its [`crate::Progress`] to every shard at least this often, even when idle.
    pub fn heartbeat(&self) -> Duration {
        let ttl = self.time_to_live().unwrap_or(Duration::MAX);
        (ttl / Self::HEARTBEATS_A_TTL).clamp(Self::MIN_HEARTBEAT, WRITER_HEARTBEAT)
    }

    /// Every cutoff is an entry that was logged at least this long ago. So no expiry has overtaken a younger update,
    /// whatever its date is.
    pub fn longest_hold(&self) -> Option<Duration> {
        self.time_to_live().map(|ttl| ttl / Self::HOLDS_A_TTL)
    }

    /// Such a worker sends what it holds within this time. The rest of [`Self::longest_hold`] is left for the way.
    pub fn flush_interval(&self) -> Option<Duration> {
        self.longest_hold().map(|hold| (hold / 2).max(hold.min(Self::HITCH)))
    }

    /// Refuses settings under which a table would keep nothing.
    pub fn check(&self) -> Result<(), Invalid> {
        let (min_count, most) = (self.min_count.unwrap_or(1), Self::MAX_MIN_COUNT);
        require!((1..=most).contains(&min_count), "min_count must be from 1 to {most}; got {min_count}");
        let (ttl, least) = (self.ttl.unwrap_or(f64::MAX), Self::MIN_TTL_SECONDS);
        require!(
            ttl.is_finite() && ttl >= least,
            "ttl must be at least {least} seconds, or None for rows that never expire; got {ttl}"
        );
        require!(self.max_rows != Some(0), "max_rows must be at least 1, or None for no limit");
        Ok(())
    }
}

/// Why rows are removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RemovalCause {
    /// Somebody asked for it.
    #[default]
    Deleted,
    /// They had no update for [`Retention::ttl`].
    Expired,
    /// The table had more than [`Retention::max_rows`].
    Evicted,
    /// They have changed since the checkpoint that is being restored.
    Undone,
    /// They are candidates whose counts had been forgotten already, so no host needs to hear of this.
    Forgotten,
}

/// What admission and removal have done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RetentionCounts {
    /// Rows that were stored on reaching a [`Retention::min_count`] above 1.
    pub rows_admitted: u64,
    /// Updates that made no row, because their id had not reached it.
    pub updates_not_admitted: u64,
    /// See [`RemovalCause::Expired`].
    pub rows_expired: u64,
    /// See [`RemovalCause::Evicted`].
    pub rows_evicted: u64,
    /// See [`RemovalCause::Deleted`].
    pub rows_deleted: u64,
}

impl RetentionCounts {
    /// Counts so many removed `rows`.
    pub fn add_removed(&mut self, cause: RemovalCause, rows: usize) {
        let count = match cause {
            RemovalCause::Deleted => &mut self.rows_deleted,
            RemovalCause::Expired => &mut self.rows_expired,
            RemovalCause::Evicted => &mut self.rows_evicted,
            RemovalCause::Undone | RemovalCause::Forgotten => return,
        };
        *count = count.wrapping_add(rows as u64);
    }

    /// Both together.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self {
            rows_admitted: self.rows_admitted.wrapping_add(other.rows_admitted),
            updates_not_admitted: self.updates_not_admitted.wrapping_add(other.updates_not_admitted),
            rows_expired: self.rows_expired.wrapping_add(other.rows_expired),
            rows_evicted: self.rows_evicted.wrapping_add(other.rows_evicted),
            rows_deleted: self.rows_deleted.wrapping_add(other.rows_deleted),
        }
    }
}

/// What a primary has decided about one row of a push. It goes into the log with the push.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The update is applied.
    Apply,
    /// The id has just reached [`Retention::min_count`]. The update is applied, with this added to its gradient.
    Admit(KeptGradient),
    /// The id has no row and gets none yet. Its occurrences are counted, and it keeps this of all its gradients so far.
    Count(KeptGradient),
}
