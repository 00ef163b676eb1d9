//! What all stages of one shard's step work on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embank_rows::{RowId, ShardId, TypicalGradient, Version};
use embank_wire::{Claim, FoundRows, Generation, LogIndex, News, PerTable, Retention, Time};

use super::copies::{Copies, Flags};
use super::reports::Reports;
use super::solitude::Solitude;
use super::watermark::{Cut, Watermark};
use crate::command::{JointStep, Report};
use crate::config::{Handle, HostConfig, Mode, Table};
use crate::stream::{ReadNumber, Stream};

pub(super) struct State {
    pub shard: ShardId,
    pub config: Arc<HostConfig>,
    /// It turns solo when the host leaves its job.
    pub mode: Mode,
    /// The step that lookups are now for: one more than the last that was taken.
    pub step: u64,
    /// The pushes that a host made before it left its job, of which no entry knows.
    pub left_after: u64,
    /// How many updates all rows hold.
    pub held_updates: u64,
    pub now: Time,
    pub watermark: Watermark,
    /// Every table's [`TableState::claim`], as a push names them.
    pub claims: PerTable<Claim>,
    pub tables: BTreeMap<Handle, TableState>,
    pub copies: Copies,
    pub stream: Stream,
    pub reports: Reports,
}

/// What the host knows of one table on this shard.
pub(super) struct TableState {
    pub table: Arc<Table>,
    /// The table's clock, less what a solo host's own pushes have added to it. A copy lacks at most as many steps of
    /// others as this has risen since it was read.
    pub clock: u64,
    pub own_clock: u64,
    /// The version of the ids that have no row. When it rises, rows were removed, which makes the clock jump.
    first_version: Version,
    /// As the shard last told it.
    pub retention: Retention,
    /// The same, or as an acknowledgement has told it since.
    pub ttl: Option<f64>,
    has_short_leases: bool,
    /// Whether rows may hold more steps than a `max_rows` allows, since that is new.
    pub holds_too_much: bool,
    /// Whether any entry may be [`Flags::ROWLESS`].
    pub has_rowless: bool,
    /// The ids of such entries whose first push has been acknowledged since the latest answer.
    pub first_pushed: Vec<RowId>,
    /// The time as of which the clock is known, and the host's step when it was told.
    pub heard: Option<(Time, u64)>,
    /// The clock as it was known before the latest removal, as of when, and the step in which that was heard of.
    pub before_removal: Option<(u64, Time, u64)>,
    /// The latest read that asked for the clock alone.
    pub clock_read: ReadNumber,
    /// The shard's clock at which the oldest copy that was gathered in this step, or may yet be, was current. The group
    /// may be keeping it for a lookup that has not begun.
    pub oldest_gathered: Option<u64>,
    /// Answers to reads up to this one are for copies that have since been dropped.
    pub void_reads: ReadNumber,
    /// Whether the shard has stopped answering for it, because it was dropped or its bounds were changed.
    pub is_unreadable: bool,
    /// A solo host that has seen someone else's writes holds nothing back before this step.
    pub shared_until: u64,
    /// The latest learning rate, and under the compact format what the latest gradients were like.
    pub lr: f32,
    pub typical: Arc<TypicalGradient>,
    /// How many rows hold gradients.
    pub dirty_rows: usize,
    /// The generation that the shard last named, and the one that the host's updates go under.
    pub announced: Option<Generation>,
    pub claim: Claim,
    pub solitude: Solitude,
    pub cut: Cut,
    /// How many of a solo host's steps have had gradients for it since its last push.
    pub untold_steps: u32,
}

impl State {
    pub fn new(shard: ShardId, config: Arc<HostConfig>) -> Self {
        Self {
            shard,
            mode: config.mode(),
            step: config.first_step(),
            left_after: 0,
            held_updates: 0,
            now: Time::default(),
            watermark: Watermark::default(),
            claims: PerTable::default(),
            tables: BTreeMap::new(),
            copies: Copies::new(config.cache.row_budget() / u64::from(config.shards), config.seed),
            stream: Stream::default(),
            reports: Reports::default(),
            config,
        }
    }

    /// Notes, if it is one, that a synchronous job will not give the bits of another run.
    pub fn count_unrepeatable(&mut self, table: Handle) {
        if self.mode == Mode::Synchronous {
            self.reports.counts(table).unrepeatable_events += 1;
        }
    }

    /// Notes that a lookup has been given copies that were read at this `clock`, or may yet be.
    pub fn note_gathered(&mut self, table: Handle, clock: u64) {
        if let Some(known) = self.tables.get_mut(&table) {
            let current_at = clock.saturating_add(known.own_clock);
            known.oldest_gathered = Some(known.oldest_gathered.map_or(current_at, |it| it.min(current_at)));
        }
    }

    /// Recalls the rows that were gathered in advance, once a trainer could be shown a version more than R above theirs.
    pub fn recall_overtaken_rows(&mut self) {
        for (&table, known) in &mut self.tables {
            let oldest_good = known.oldest_good_clock(known.clock.saturating_add(known.own_clock));
            if known.oldest_gathered.take_if(|oldest| *oldest < oldest_good).is_some() {
                self.reports.add(Report::Outdated(table));
            }
        }
    }

    /// Takes a table's `clock` from an answer that holds `as_of` some time, and returns it without the host's own share.
    pub fn hear_clock(&mut self, table: Handle, clock: u64, rows: &FoundRows, as_of: Time) -> Option<u64> {
        let known = self.tables.get_mut(&table)?;
        let clock = clock.saturating_sub(known.own_clock).max(known.clock);
        let rise = clock - std::mem::replace(&mut known.clock, clock);
        let has_lost_rows = known.heard.is_some() && rows.first_version() > known.first_version;
        if has_lost_rows {
            known.before_removal = known.heard.map(|(then, _)| (clock - rise, then, self.step));
        }
        // A table's first eviction begins by shortening its fixed leases. Those that are earned are short enough.
        let is_eviction_due = known.heard.is_some() && rows.has_short_leases && !known.has_short_leases;
        let is_limit_new = rows.retention().max_rows.is_some() && known.retention.max_rows.is_none();
        known.holds_too_much |= match self.mode {
            Mode::Solo => known.heard.is_some() && is_limit_new,
            Mode::Synchronous | Mode::FreeRunning => is_eviction_due,
        };
        known.has_short_leases |= rows.has_short_leases;
        (known.first_version, known.retention) =
            (rows.first_version().max(known.first_version), rows.retention());
        // An acknowledgement does not say whether an update was admitted, but a later answer without a `min_count` does.
        for id in known.first_pushed.drain(..).filter(|_| !rows.retention().has_admission()) {
            if let Some(slot) = self.copies.find(table, id) {
                self.copies[slot].flags -= Flags::ROWLESS;
            }
        }
        known.ttl = known.retention.ttl;
        known.heard = Some((as_of, self.step));
        if has_lost_rows || is_eviction_due {
            self.count_unrepeatable(table);
        }
        Some(clock)
    }

    /// Counts a solo host's `step`, even if it has none of this shard's rows. A shard counts rounds by itself.
    pub fn count_step(&mut self, step: &JointStep) {
        for gradients in step.tables.iter().filter(|_| self.config.mode() == Mode::Solo) {
            if let Some(known) = self.tables.get_mut(&gradients.table.handle) {
                known.untold_steps = known.untold_steps.saturating_add(1);
            }
        }
    }

    /// Takes the cut and the `ttl` of each table that has one. A host that never reads learns of a `ttl` only this way.
    pub fn hear_of_expiry(&mut self, news: &News) {
        if news.ttls_ms.values().all(|ttl_ms| ttl_ms == 0) {
            return;
        }
        for known in self.tables.values_mut() {
            let ttl = Duration::from_millis(news.ttls_ms.get(known.table.info.id));
            if !ttl.is_zero() {
                known.cut = known.cut.renewed(news.cuts.get(known.table.info.id), ttl, self.now);
                known.ttl = Some(ttl.as_secs_f64());
            }
        }
    }

    /// Takes the position of each table's `latest` write by somebody outside this host's job.
    pub fn hear_of_outside_writes(&mut self, latest: &PerTable<LogIndex>) {
        if latest.values().all(|position| position == LogIndex(0)) {
            return;
        }
        for (&table, known) in &mut self.tables {
            if !known.solitude.hear_of_write(latest.get(known.table.info.id)) {
                continue;
            }
            let staleness = known.table.info.staleness;
            // A client that only reads has nothing to hold back, and goes on caching.
            if staleness.adaptive && self.step > self.config.first_step() {
                known.shared_until = self.step + u64::from(staleness.write_bound);
            }
            let counts = self.reports.counts(table);
            counts.foreign_writes += 1;
            counts.unrepeatable_events += u64::from(self.mode == Mode::Synchronous);
        }
    }
}

impl TableState {
    pub fn new(table: Arc<Table>) -> Self {
        Self {
            clock: 0,
            own_clock: 0,
            first_version: Version(0),
            retention: table.info.retention,
            ttl: table.info.retention.ttl,
            has_short_leases: false,
            holds_too_much: false,
            has_rowless: false,
            first_pushed: Vec::new(),
            heard: None,
            before_removal: None,
            clock_read: ReadNumber::default(),
            oldest_gathered: None,
            void_reads: ReadNumber::default(),
            is_unreadable: false,
            shared_until: 0,
            lr: table.spec().optimizer.lr(),
            typical: Arc::default(),
            dirty_rows: 0,
            announced: None,
            claim: Claim::None,
            solitude: Solitude::default(),
            cut: Cut::default(),
            untold_steps: 0,
            table,
        }
    }

    /// How many steps a solo host may hold on a row of this `version`. Under a `max_rows` that is no more than the
    /// row has taken, since the shard allows for just so many when it judges how idle the row is.
    #[inline]
    pub fn most_held_steps(&self, version: Version) -> u64 {
        let most = u64::from(self.table.most_held_steps);
        if self.retention.max_rows.is_some() { most.min(version.age()) } else { most }
    }

    /// If the host pushes its copies in place of merged updates: the position up to which they have all outside writes.
    pub fn alone_since(&self) -> Option<LogIndex> {
        self.solitude.alone_since().filter(|_| self.table.may_push_whole_rows && self.retention.keeps_all())
    }

    /// Whether an update that has been accepted by `now` comes before the return of any change that sets a `min_count`.
    pub fn admits_all(&self, now: Time) -> bool {
        !self.retention.has_admission()
            && self.heard.is_some_and(|(as_of, _)| now < as_of + Retention::NOTICE)
    }

    /// The oldest clock at which a copy may have been read, once the shard's is known to be at `clock`.
    pub fn oldest_good_clock(&self, clock: u64) -> u64 {
        clock.saturating_sub(self.table.info.staleness.read_bound.into())
    }

    /// The clock that a lookup in `step` goes by, and as of when, unless all news is from before `horizon`.
    ///
    /// A removal has every copy checked. A job has already read its rows for this step and the next, and all of its
    /// hosts would wait while one read them again. So for those steps the earlier news will do, while it is recent enough.
    pub fn bound(&self, mode: Mode, step: u64, horizon: Time) -> Option<(u64, Time)> {
        let earlier =
            self.before_removal.filter(|&(.., heard_in)| mode != Mode::Solo && step <= heard_in + 1);
        let news = [
            earlier.map(|(clock, as_of, _)| (clock, as_of)),
            self.heard.map(|(as_of, _)| (self.clock, as_of)),
        ];
        news.into_iter().flatten().find(|&(_, as_of)| as_of >= horizon)
    }
}
