//! What a host is told when it starts, and what follows from that for each of its tables.

use std::time::Duration;

use embank_planted::planted;
use embank_rows::{Format, Init, Invalid, TableSpec, mix, number, require};
use embank_wire::{Author, History, JobId, Step, TableInfo};
use serde::{Deserialize, Serialize};

/// Held gradients are sent by a timer, which cannot be trusted with less.
const MIN_FLUSH_INTERVAL: Duration = Duration::from_millis(10);
/// What a cached row takes besides its floats: its entry, its share of the index, and its place in lists.
const ROW_OVERHEAD_BYTES: usize = 192;
/// What a cache takes with no row in it: its threads, its sockets' buffers and the state of some hundred tables.
const FIXED_BYTES: u64 = 10 << 20;
/// What the sender of short names spends on each id that it remembers.
const NAME_BYTES: u64 = 12;
/// Several steps of the largest batches.
const MAX_NAMED_IDS: u64 = 1 << 21;

number! {
    /// One of a host's open tables. A table gets a new one in each history.
    Handle(u32)
}

number! {
    /// A trainer's number on its host, from 0.
    Rank(u32)
}

/// How a client caches its tables. A table's own settings are [`embank_wire::Staleness`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheConfig {
    /// D: how old the news may be on which a copy is served. With zero, every lookup asks.
    pub max_read_delay: Duration,
    /// The longest that a gradient waits before it is sent, except in a synchronous job.
    pub flush_interval: Duration,
    /// The most memory for copies, gradients and their bookkeeping. With 0, nothing is kept.
    ///
    /// The rows of batches in use and of pushes in flight are held in any case. They count against
    /// this up to half of it, and come on top beyond that.
    pub bytes: u64,
    // `int8` is never the default. Gain: the last few hundredths of a percent of log loss over `compact`
    // (docs/guide/tuning.md), and speed on uncapped links: 412 against 365 thousand samples/s on `clicks`
    // (journal/design/performance-of-0.2.md, at efe876e, before `int8` rows got corrections). Why off: a row of 64 floats
    // takes 66 bytes, or twice that with a correction, against about 20 (docs/internals/rounds.md). Turn on: where
    // bytes are free.
    // Both lossy wires are off where training is meant to be exact, since they round. Gain: those bytes in
    // place of 256. Turn on: if the network is the limit even there.
    // Journal: journal/design/predicted-rows.md, journal/design/passing-the-gate.md,
    // journal/bugs/jobs/int8-errs-on-a-dominant-column.md.
    /// How rows and gradients travel. By default `f32` where training is meant to be exact, and otherwise `compact`.
    pub wire: Option<Format>,
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self {
            max_read_delay: Duration::from_secs(1),
            flush_interval: Duration::from_secs(30),
            bytes: 1 << 30,
            wire: None,
        }
    }
}

impl CacheConfig {
    /// Refuses settings that could not be kept on such a table.
    pub fn check(&self, spec: &TableSpec) -> Result<(), Invalid> {
        let is_exact = self.wire.is_none_or(|wire| wire == Format::F32);
        let (bytes, row_bytes, interval) =
            (self.bytes, row_bytes(spec.row_floats(), is_exact), self.flush_interval);
        require!(
            !(1..row_bytes.into()).contains(&bytes),
            "a cache with bytes={bytes} cannot hold one row, which takes {row_bytes} bytes with its buffer and \
             bookkeeping; 0 turns the cache off"
        );
        require!(
            bytes == 0 || interval.is_zero() || interval >= MIN_FLUSH_INTERVAL,
            "flush_interval={interval:?} is too short to keep: give at least {MIN_FLUSH_INTERVAL:?}, or 0 to send \
             every update at once"
        );
        Ok(())
    }

    /// How many ids all connections together may remember for their short names. They get an eighth of `bytes` at
    /// most, unless the cache is off.
    pub fn named_ids(&self) -> usize {
        (if self.bytes == 0 { MAX_NAMED_IDS } else { MAX_NAMED_IDS.min(self.bytes / 8 / NAME_BYTES) })
            as usize
    }

    /// The part of `bytes` that is left for rows.
    pub(crate) fn row_budget(&self) -> u64 {
        let not_rows = self.named_ids() as u64 * NAME_BYTES + FIXED_BYTES.min(self.bytes / 8);
        self.bytes.saturating_sub(not_rows)
    }
}

/// A host's place in a job. All of its trainers declare the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    /// The same on all hosts, and new for each attempt.
    pub name: String,
    /// This host's number, from 0.
    pub host: u32,
    /// How many hosts the job has.
    pub hosts: u32,
    /// How many trainers this host has.
    pub trainers: u32,
    // Running freely, with `false`, is off by default in Python. Gain: no host waits for a slow or dead one.
    // With a tenth of 500 workers paused and a tenth killed, the others' p99 wait was 0.90 times an
    // undisturbed run's, against 106 times with a barrier (journal/design/performance-of-0.2.md; one run, at 0b39f17). With no
    // faults, 4 hosts ran at 296 thousand samples/s against 311.
    // Why off: results depend on timing, and above 64 hosts it is not reliable.
    // Turn on: for trainers that never wait for each other, and so do not use DDP.
    // Journal: journal/design/leases.md, and journal/design/speed-after-the-fixes.md for the 4 hosts.
    /// Whether the hosts wait for each other in every step.
    pub is_synchronous: bool,
    /// The number of the first step: 0, unless the job resumes.
    pub first_step: Step,
    /// The number of its term, if the job's members may change. It then has rounds even with one host, since a host
    /// of an earlier term may still be writing.
    pub term: Option<u64>,
    /// How long a round may wait for a host that is silent or slow. With `None`, only a call's timeout ends that wait.
    pub host_timeout: Option<Duration>,
}

/// A host's place in a stretch of a job with fixed members, as the job's launcher has given it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are as in `JobSpec`")]
pub struct Term {
    /// The same on all of its hosts, and new for each term.
    pub number: u64,
    pub host: u32,
    pub hosts: u32,
    pub first_step: Step,
}

impl std::fmt::Display for Term {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { number, host, hosts, first_step } = self;
        write!(out, "term={number}, host={host}, hosts={hosts}, first_step={first_step}")
    }
}

impl JobSpec {
    /// The most trainers on one host, and the most hosts in one job.
    const MAX_MEMBERS: u32 = 4096;

    /// Refuses a job in which the trainer of this `rank` could not take part.
    pub fn check(&self, rank: Rank) -> Result<(), Invalid> {
        let &Self { host, hosts, trainers, .. } = self;
        require!(!self.name.is_empty(), "a job needs a name");
        require!(
            hosts.max(trainers) <= Self::MAX_MEMBERS,
            "hosts and trainers must be at most {}",
            Self::MAX_MEMBERS
        );
        require!(host < hosts, "host must be from 0 to hosts - 1; got host {host} of {hosts}");
        require!(
            rank.0 < trainers,
            "trainer must be from 0 to trainers - 1; got trainer {rank} of {trainers}"
        );
        require!(self.first_step.0 < 1 << 62, "first_step is too large: {}", self.first_step);
        require!(self.host_timeout != Some(Duration::ZERO), "host_timeout must be above 0");
        Ok(())
    }

    /// The term that it describes. A job that has declared none is in term 0.
    pub fn term(&self) -> Term {
        let &Self { host, hosts, first_step, .. } = self;
        Term { number: self.term.unwrap_or(0), host, hosts, first_step }
    }

    /// The same job in its next term, if that is possible.
    pub fn next(&self, Term { number, host, hosts, first_step }: Term) -> Result<Self, Invalid> {
        require!(
            number != self.term().number,
            "this host has been in term {number} already: each change of members needs a new number"
        );
        let next = Self { term: Some(number), host, hosts, first_step, ..self.clone() };
        next.check(Rank(0)).map(|()| next)
    }

    /// What the shards call the job of this name.
    pub fn id_of(name: &str) -> JobId {
        JobId(Init::default_seed(name))
    }

    /// What the shards call the rounds of this term.
    pub fn id(&self) -> JobId {
        let of_name = Self::id_of(&self.name);
        planted!(Bug::RoundMixesTerms, return of_name);
        self.term.filter(|&term| term > 0).map_or(of_name, |term| JobId(mix(of_name.0 ^ mix(term))))
    }

    fn has_rounds(&self) -> bool {
        self.hosts > 1 || self.term.is_some()
    }
}

/// All that a host's [`crate::Group`] and [`crate::Lane`]s are made from.
#[derive(Clone, Debug)]
pub struct HostConfig {
    /// The user's settings.
    pub cache: CacheConfig,
    /// `None` for a client that has declared no job. It is one trainer, and each of its updates is a step.
    pub job: Option<JobSpec>,
    /// How many shards the cluster has.
    pub shards: u32,
    /// How long a leaving host waits for its open round.
    pub leave_timeout: Duration,
    /// How long a server may refuse a push for being full before that is taken as final.
    pub full_timeout: Duration,
    /// The most bytes of rows in one push, which has at least one row. A server takes [`embank_wire::MAX_ROWS_BYTES`].
    pub push_bytes: usize,
    /// Random. No result of a declared job depends on it.
    pub seed: u64,
}

/// How a host trains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    /// It runs the optimizer on its own copies, and sends plain pushes.
    Solo,
    /// It adds up gradients under row leases, and sends two parts of a round in each step.
    Synchronous,
    /// The same, but it sends one part and waits for no other host.
    FreeRunning,
}

impl HostConfig {
    pub(crate) fn mode(&self) -> Mode {
        match &self.job {
            Some(job) if job.has_rounds() && job.is_synchronous => Mode::Synchronous,
            Some(job) if job.has_rounds() => Mode::FreeRunning,
            _ => Mode::Solo,
        }
    }

    /// Only hosts that add up their gradients share one. Two solo jobs of one name are strangers to each other.
    pub(crate) fn author(&self) -> Author {
        let job = self.job.as_ref().filter(|job| job.has_rounds());
        Author(job.map_or(mix(self.seed), |job| JobSpec::id_of(&job.name).0).max(1))
    }

    /// What the status calls the host while it holds up a table's expiry.
    pub(crate) fn name(&self) -> String {
        match &self.job {
            Some(job) => format!("host {} of job {:.64}", job.host, job.name),
            None => "a client with no job".into(),
        }
    }

    pub(crate) fn first_step(&self) -> u64 {
        self.job.as_ref().map_or(0, |job| job.first_step.0)
    }

    pub(crate) fn trainers(&self) -> u32 {
        self.job.as_ref().map_or(1, |job| job.trainers)
    }
}

/// A table as one host trains it.
#[derive(Debug)]
pub(crate) struct Table {
    pub handle: Handle,
    pub info: TableInfo,
    pub history: History,
    pub format: Format,
    /// Whether its copies are exact, so that a lone writer can push them in place of merged updates.
    pub may_push_whole_rows: bool,
    /// The most steps that a row lease covers. With 0, a job of several hosts trains the table exactly.
    pub longest_lease: u32,
    /// Whether a job of several hosts reads its rows a whole step before they are used, even if they have no
    /// leases. Under `int8` that would round them otherwise, and change the bits of existing jobs.
    pub reads_ahead: bool,
    /// See [`TableInfo::shard_salt`].
    pub salt: embank_rows::ShardSalt,
    /// A solo host pushes a row once it holds so many steps of it.
    pub most_held_steps: u16,
    /// What one of its rows costs the cache. It is fixed when the table gets its handle.
    pub row_bytes: u32,
    /// Seeds the rounding of its gradients on this host.
    pub noise: u64,
}

impl Table {
    pub fn new(handle: Handle, info: TableInfo, history: History, config: &HostConfig) -> Self {
        let (cache, TableInfo { spec, staleness, .. }) = (&config.cache, &info);
        let is_solo = config.mode() == Mode::Solo;
        let is_alone_in_rounds = !is_solo && config.job.as_ref().is_some_and(|job| job.hosts == 1);
        // The shards know of neither, and would send rows ahead that lack a step.
        let declines_leases = cache.max_read_delay.is_zero()
            || (is_alone_in_rounds && staleness.longest_lease(&spec.optimizer) > 0);
        let is_meant_to_be_exact =
            is_solo || is_alone_in_rounds || declines_leases || staleness.forbids_slack();
        // The rest of the write bound lets a row take more updates while its push is on the way.
        let most_held_steps = staleness.write_bound - staleness.write_bound / 8;
        let host = config.job.as_ref().map_or(config.seed, |job| job.host.into());
        let format = cache.wire.unwrap_or(if is_meant_to_be_exact { Format::F32 } else { Format::Compact });
        let may_push_whole_rows = is_solo && format == Format::F32;
        Self {
            handle,
            history,
            format,
            may_push_whole_rows,
            longest_lease: if declines_leases { 0 } else { staleness.longest_lease(&spec.optimizer) },
            reads_ahead: !declines_leases && staleness.read_bound > 0 && format != Format::Int8,
            salt: info.shard_salt(),
            most_held_steps: if cache.flush_interval.is_zero() || !spec.optimizer.has_local_steps() {
                1
            } else {
                most_held_steps.min(1 << 15) as u16
            },
            row_bytes: row_bytes(if is_solo { spec.row_floats() } else { spec.dim + 1 }, may_push_whole_rows),
            noise: mix(Init::default_seed(&info.name) ^ mix(host)),
            info,
        }
    }

    /// The same table under new bounds, or in a new term.
    ///
    /// Rows that are in use outlast either change, and must be freed at the cost at which they were added.
    pub fn revised(&self, info: TableInfo, config: &HostConfig) -> Self {
        Self { row_bytes: self.row_bytes, ..Self::new(self.handle, info, self.history, config) }
    }

    /// Whether a solo host can keep its copies where the shard's rows are. If not, it reads a row again after each step.
    pub fn can_step_copies(&self) -> bool {
        self.format == Format::F32 || self.spec().optimizer.has_local_steps()
    }

    /// Whether a merged update has some of the copy in it, which must not outlive a deletion of the row.
    pub fn updates_show_copies(&self) -> bool {
        self.spec().optimizer.decays() || self.spec().optimizer.sends_moves(self.format)
    }

    #[inline]
    pub fn spec(&self) -> &TableSpec {
        &self.info.spec
    }
}

/// The most memory that a cached row costs: a copy of so many `floats`, as many for what it holds back, and as many
/// again for the push in which a flush sends that, since it sends all rows at once. A push that `has_whole_rows`
/// also keeps the merged updates, in case it is refused.
pub(crate) fn row_bytes(floats: usize, has_whole_rows: bool) -> u32 {
    (ROW_OVERHEAD_BYTES + (3 + usize::from(has_whole_rows)) * floats * size_of::<f32>()) as u32
}
