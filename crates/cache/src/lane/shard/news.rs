//! What one shard has said of the host's tables.
//!
//! An answer counts the job's rounds, and names only the tables that anything else has changed. So a step reads one number
//! here, and no list of tables. A table's [`Standing`] is touched when it is named, and by a solo host's rows.

use std::sync::Arc;
use std::time::Duration;

use embank_planted::planted;
use embank_rows::{RowId, Version};
use embank_wire::{LogIndex, PerTable, Retention, Rows, TableNews, Time};

use super::solitude::Solitude;
use super::watermark::{ExpiryCutoff, Verdict};
use crate::config::{Handle, Mode};
use crate::date::Date;
use crate::lane::tables::{Known, Tables};

/// However short `max_read_delay` is, a step may take this long and still use the copies of its lookup.
const SHORT_STEP: Duration = Duration::from_millis(250);

pub(crate) struct News {
    /// By handle.
    standings: Vec<Standing>,
    /// For each table, whether a read of its rows would tell its [`Solitude`] nothing new.
    is_watched: Vec<bool>,
    pub clocks: Clocks,
    /// Rises at least as fast as the version of any row on the shard, with the host's own updates.
    pub pace: u64,
    /// The time as of which the clocks are known.
    pub as_of: Option<Time>,
    /// The position of the latest answer, and the first table that it may have left out.
    pub position: LogIndex,
    pub tables_heard: Handle,
    /// The tables that have just lost rows.
    removals: Vec<Removal>,
    /// Whether any entry may be `ROWLESS`, and the rows of those whose first push was acknowledged since the latest answer.
    pub has_rowless: bool,
    pub first_pushed: Vec<(Handle, RowId)>,
    has_new_admission: bool,
    may_lack_min_count: bool,
    /// Whether cutoffs and `ttl`s were ever told, and the last that have been taken.
    has_cutoffs: bool,
    expiry: (PerTable<LogIndex>, PerTable<u64>),
    /// It is worked out when it is next needed.
    limits: Option<TrainedLimits>,
}

/// Each table's clock. A copy lacks at most as many steps of others as that has risen since it was read.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Clocks {
    rounds: u64,
    /// By handle, what else has raised it since the host first heard. It is empty while nothing has. The sum wraps.
    rises: Option<Arc<Vec<u64>>>,
}

#[derive(Default)]
pub(crate) struct Standing {
    solitude: Solitude,
    /// Its outside clock when the host first heard.
    first_clock: Option<u64>,
    /// A solo host that has seen someone else's writes holds nothing back before this step.
    pub shared_until: u64,
    /// Its [`Known::steps`] at a solo host's last push.
    told_steps: u32,
    /// Most tables have none.
    limits: Option<Box<Limits>>,
}

/// What is known of a table that may lose rows.
#[derive(Clone, Copy, Default, PartialEq)]
struct Limits {
    /// As the shard last told it.
    retention: Retention,
    /// The same, or as an acknowledgement has told it since.
    ttl: Option<f64>,
    /// The version of the ids that have no row. When it rises, rows were removed, which makes the clock jump.
    first_version: Version,
    has_short_leases: bool,
    cutoff: ExpiryCutoff,
}

/// The strictest limits among the tables that the host trains.
#[derive(Clone, Copy, Default)]
pub(crate) struct TrainedLimits {
    /// How often the shard must hear from the host so that rows expire.
    pub heartbeat: Option<Duration>,
    pub flush_interval: Option<Duration>,
}

/// A table's clock as it was known before it lost rows, `as_of` some time, and the step in which that was heard of.
struct Removal {
    table: Handle,
    clock: u64,
    as_of: Time,
    heard_in: u64,
}

/// What a table's news calls for.
#[derive(Default)]
pub(crate) struct Consequences {
    /// Whether rows may hold more steps than a `max_rows` allows, since that is new.
    pub holds_too_much: bool,
    pub is_unrepeatable: bool,
}

impl Clocks {
    #[inline]
    pub fn of(&self, table: Handle) -> u64 {
        let rise = self.rises.as_ref().and_then(|rises| rises.get(table.0 as usize));
        self.rounds.wrapping_add(rise.copied().unwrap_or(0))
    }

    fn set(&mut self, table: Handle, clock: u64) {
        let rises = Arc::make_mut(self.rises.get_or_insert_default());
        rises.resize(rises.len().max(table.0 as usize + 1), 0);
        rises[table.0 as usize] = clock.wrapping_sub(self.rounds);
    }
}

impl Standing {
    /// How many steps a solo host may hold on a row of this `version`. Under a `max_rows` that is no more than the
    /// row has taken, since the shard allows for just so many when it judges how idle the row is.
    #[inline]
    pub fn most_held_steps(&self, known: &Known, version: Version) -> u64 {
        let most = u64::from(known.table.most_held_steps);
        if self.limits.as_ref().is_some_and(|it| it.retention.max_rows.is_some()) {
            most.min(version.age())
        } else {
            most
        }
    }

    /// If the host pushes its copies in place of merged updates: the position up to which they have all outside writes.
    #[inline]
    pub fn alone_since(&self, known: &Known) -> Option<LogIndex> {
        let keeps_all = self.limits.as_ref().is_none_or(|it| it.retention.keeps_all());
        self.solitude.alone_since().filter(|_| known.table.may_push_whole_rows && keeps_all)
    }

    fn limits(&self) -> Limits {
        self.limits.as_deref().copied().unwrap_or_default()
    }

    /// Returns whether they are new.
    fn set_limits(&mut self, limits: Limits) -> bool {
        let is_new = limits != self.limits();
        if is_new {
            **self.limits.get_or_insert_default() = limits;
        }
        is_new
    }
}

impl News {
    pub fn new() -> Self {
        Self {
            standings: Vec::new(),
            is_watched: Vec::new(),
            clocks: Clocks::default(),
            // So that 0 is before any.
            pace: 1,
            as_of: None,
            position: LogIndex(0),
            tables_heard: Handle(0),
            removals: Vec::new(),
            has_rowless: false,
            first_pushed: Vec::new(),
            has_new_admission: false,
            may_lack_min_count: false,
            has_cutoffs: false,
            expiry: Default::default(),
            limits: None,
        }
    }

    /// Starts on the table with the next handle.
    pub fn add_table(&mut self, retention: Retention) {
        let standing = self.standings.push_mut(Standing::default());
        standing.set_limits(Limits { retention, ttl: retention.ttl, ..Limits::default() });
        self.is_watched.push(false);
        self.expiry = Default::default();
    }

    /// Forgets all clocks, since those of the next answers may count from anywhere. No copy may be left.
    pub fn forget_clocks(&mut self) {
        self.standings.iter_mut().for_each(|it| (it.first_clock, it.shared_until) = (None, 0));
        (self.clocks, self.as_of, self.position, self.tables_heard) = Default::default();
        self.removals.clear();
    }

    #[inline]
    pub fn standing(&self, table: Handle) -> &Standing {
        &self.standings[table.0 as usize]
    }

    pub fn solitude(&mut self, table: Handle) -> &mut Solitude {
        self.is_watched[table.0 as usize] = false;
        &mut self.standings[table.0 as usize].solitude
    }

    /// Notes that the latest answer has rows of this `table`.
    #[inline]
    pub fn note_read(&mut self, table: Handle) {
        if !std::mem::replace(&mut self.is_watched[table.0 as usize], true) {
            self.standings[table.0 as usize].solitude.note_read(self.position);
        }
    }

    /// The same for rows that a trainer sees as they are. It may now know that one has gone, and no later lookup may show it.
    #[inline]
    pub fn note_exact_read(&mut self, table: Handle) {
        self.note_read(table);
        self.removals.retain(|it| it.table != table);
    }

    /// Takes the position of a table's latest write by somebody outside the host's job, and returns whether that is news.
    pub fn hear_of_outside_write(&mut self, table: Handle, position: LogIndex) -> bool {
        self.standings[table.0 as usize].solitude.hear_of_write(position)
    }

    pub fn share_until(&mut self, table: Handle, step: u64) {
        self.standings[table.0 as usize].shared_until = step;
    }

    /// How many steps have had gradients for a table since this was last asked.
    #[inline]
    pub fn take_untold_steps(&mut self, known: &Known) -> u32 {
        let told = &mut self.standings[known.table.handle.0 as usize].told_steps;
        known.steps.wrapping_sub(std::mem::replace(told, known.steps))
    }

    /// For the `steps` of a push that is lost. A resume skips as many batches as the shards have counted, so a later step
    /// that reaches the rows must not count as an earlier one.
    pub fn tell_steps_again(&mut self, table: Handle, steps: u32) {
        let told = &mut self.standings[table.0 as usize].told_steps;
        *told = told.wrapping_sub(steps);
    }

    /// Takes an `answer` that holds `as_of` some time, and has news of the tables before `tables_open`. The shard is in `step`.
    /// `heed` is given each table that is named, with what follows from that.
    pub fn hear(
        &mut self,
        answer: &Rows,
        (as_of, tables_open): (Time, Handle),
        (mode, step): (Mode, u64),
        tables: &Tables,
        mut heed: impl FnMut(Handle, Consequences),
    ) {
        self.removals.retain(|it| step <= it.heard_in + 1);
        let new_rounds = answer.rounds.saturating_sub(self.clocks.rounds);
        let mut most_risen = 0;
        for news in answer.changed.iter().filter(|it| !it.is_dropped) {
            let Some(table) = tables.find(news.table) else { continue };
            let before = self.clocks.of(table);
            let (rise, has_lost_rows, consequences) = self.hear_of_table(table, news, mode);
            most_risen = most_risen.max(rise);
            // An exact table's rows are read again at once.
            if let Some(as_of) = self.as_of.filter(|_| has_lost_rows && !tables[table].is_exact) {
                self.removals.retain(|it| it.table != table);
                self.removals.push(Removal { table, clock: before, as_of, heard_in: step });
            }
            heed(table, consequences);
        }
        self.clocks.rounds += new_rounds;
        self.pace += new_rounds + most_risen;
        self.has_new_admission |= answer.may_lack_min_count;
        (self.as_of, self.position, self.tables_heard) = (Some(as_of), answer.position, tables_open);
        self.may_lack_min_count = answer.may_lack_min_count;
    }

    /// Takes the cutoff and the `ttl` of each table that has one. A host that never reads learns of a `ttl` only this way.
    pub fn hear_of_expiry(&mut self, news: &embank_wire::News, tables: &Tables, now: Time) {
        if news.ttls_ms.values().all(|ttl_ms| ttl_ms == 0)
            || (&news.cutoffs, &news.ttls_ms) == (&self.expiry.0, &self.expiry.1)
        {
            return;
        }
        (self.has_cutoffs, self.expiry) = (true, (news.cutoffs.clone(), news.ttls_ms.clone()));
        for table in tables.handles() {
            let (id, standing) = (tables[table].id, &mut self.standings[table.0 as usize]);
            let (ttl, old) = (Duration::from_millis(news.ttls_ms.get(id)), standing.limits());
            let (cutoff, seconds) =
                (old.cutoff.renewed(news.cutoffs.get(id), ttl, now), Some(ttl.as_secs_f64()));
            if !ttl.is_zero()
                && standing.set_limits(Limits { cutoff, ttl: seconds, ..old })
                && seconds != old.ttl
            {
                self.limits = None;
            }
        }
    }

    /// Judges an update of this `date` that is acknowledged `now`.
    #[inline]
    pub fn judge(&self, table: Handle, date: Date, now: Time) -> Verdict {
        if self.has_cutoffs { self.standing(table).limits().cutoff.judge(date, now) } else { Verdict::InTime }
    }

    /// The clocks that a lookup in `step` goes by, and as of when, unless all news is from before `horizon`.
    ///
    /// A removal has every copy checked. A job has already read its rows for this step and the next, and all of its
    /// hosts would wait while one read them again. So for those steps the earlier news will do, while it is recent enough.
    pub fn bound(&self, mode: Mode, step: u64, horizon: Time) -> Option<(Clocks, Time)> {
        let (mut clocks, mut as_of) = (self.clocks.clone(), self.as_of.filter(|&as_of| as_of >= horizon)?);
        for removal in self
            .removals
            .iter()
            .filter(|it| mode != Mode::Solo && step <= it.heard_in + 1 && it.as_of >= horizon)
        {
            clocks.set(removal.table, removal.clock);
            as_of = as_of.min(removal.as_of);
        }
        Some((clocks, as_of))
    }

    /// Whether the clocks were heard within the last `delay`.
    pub fn vouches_for_copies(&self, now: Time, delay: Duration) -> bool {
        self.as_of.is_some_and(|at| now - at <= delay.max(SHORT_STEP))
    }

    /// Whether a `min_count` may be in force for a table, by the latest answer.
    pub fn has_admission(&self, table: Handle) -> bool {
        self.may_lack_min_count
            || self.standing(table).limits.as_ref().is_some_and(|it| it.retention.has_admission())
    }

    /// Whether an update that has been accepted by `now` comes before the return of any change that sets a `min_count`.
    pub fn admits_all(&self, table: Handle, now: Time) -> bool {
        !self.has_admission(table) && self.is_recent(now)
    }

    /// Whether [`Self::admits_all`] may have ceased to hold for a `ROWLESS` entry since this was last asked.
    pub fn take_doubt_of_rowless(&mut self, now: Time) -> bool {
        (std::mem::take(&mut self.has_new_admission) || !self.is_recent(now)) && self.has_rowless
    }

    /// Has [`Self::trained_limits`] worked out anew.
    pub fn note_new_trained(&mut self) {
        self.limits = None;
    }

    pub fn trained_limits(&mut self, tables: &Tables) -> TrainedLimits {
        *self.limits.get_or_insert_with(|| {
            let trained = || tables.handles().filter(|&table| tables[table].is_trained);
            let limits = || trained().filter_map(|table| self.standings[table.0 as usize].limits.as_deref());
            let expiring = limits().filter(|it| it.ttl.is_some());
            TrainedLimits {
                heartbeat: expiring.map(|it| Retention { ttl: it.ttl, ..it.retention }.heartbeat()).min(),
                flush_interval: limits().filter_map(|it| it.retention.flush_interval()).min(),
            }
        })
    }

    fn is_recent(&self, now: Time) -> bool {
        self.as_of.is_some_and(|as_of| now < as_of + Retention::NOTICE)
    }

    /// Returns how far the table's clock has risen by that, and whether it has lost rows.
    fn hear_of_table(&mut self, table: Handle, news: &TableNews, mode: Mode) -> (u64, bool, Consequences) {
        let standing = &mut self.standings[table.0 as usize];
        let (was_heard, old) = (standing.first_clock.is_some(), standing.limits());
        let risen =
            news.outside_clock.saturating_sub(*standing.first_clock.get_or_insert(news.outside_clock));
        let rise = (self.clocks.rounds + risen).saturating_sub(self.clocks.of(table));
        planted!(Bug::IgnoresException, let rise = 0);
        if rise > 0 {
            self.clocks.set(table, self.clocks.rounds + risen);
        }
        let new = Limits {
            retention: news.retention,
            ttl: news.retention.ttl,
            first_version: news.first_version.max(old.first_version),
            has_short_leases: news.has_short_leases || old.has_short_leases,
            cutoff: old.cutoff,
        };
        if standing.set_limits(new) && (new.retention, new.ttl) != (old.retention, old.ttl) {
            (self.limits, self.expiry) = Default::default();
            self.has_new_admission |= new.retention.has_admission();
        }
        let has_lost_rows = was_heard && new.first_version > old.first_version;
        // A table's first eviction begins by shortening its fixed leases. Those that are earned are short enough.
        let is_eviction_due = was_heard && new.has_short_leases && !old.has_short_leases;
        let holds_too_much = match mode {
            Mode::Solo => was_heard && new.retention.max_rows.is_some() && old.retention.max_rows.is_none(),
            Mode::Synchronous | Mode::FreeRunning => is_eviction_due,
        };
        (
            rise,
            has_lost_rows,
            Consequences { holds_too_much, is_unrepeatable: has_lost_rows || is_eviction_due },
        )
    }
}
