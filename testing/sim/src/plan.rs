//! The shape of one run. Everything is tiny, so that seconds of it reach the bounds that take a real
//! cluster hours.

use std::time::Duration;

use embank_cache::CacheConfig;
use embank_placement::{ClusterSettings, Durability};
use embank_replica::ReplicaConfig;
use embank_rows::{Format, Init, Optimizer, Storage, TableSpec, mix};
use embank_wire::{
    MAX_ROUND_BYTES, MAX_ROWS_BYTES, PushedRowsBuilder, Retention, Staleness, TableInfo, ThirdRole,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::counting;
use crate::windows::{WindowPlan, use_adagrad};

/// How the workers train.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Training {
    /// Each is a client that has declared no job. Every third trains weights, and the others count.
    Undeclared,
    /// The same, but each is a job of its own, with up to four trainers.
    OneHostJobs,
    /// They are the hosts of one synchronous job, each with up to four trainers.
    Synchronous,
    /// They are the hosts of one free-running job.
    FreeRunning,
}

/// Whether a job's trainers object to some of its steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objections {
    /// They take every step.
    Never,
    /// Now and then one or two do, and the others learn of it from their caches.
    Raised,
    /// All know of those steps beforehand, and take them without gradients. That must give the same bits.
    Foreseen,
}

/// How much of what happens is printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Trace {
    /// Nothing.
    Off,
    /// Faults, and changes to the map.
    Faults,
    /// Those, and the trainers' calls.
    Calls,
    /// Those, and all that workers send and hear.
    Messages,
}

/// What is fixed for a run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Decides all that is left to chance.
    pub seed: u64,
    /// Runs that differ only in this make the same calls, under other delays and faults.
    pub timing: u64,
    /// What to print.
    pub trace: Trace,
    /// The cluster's settings. Its `initial_servers` start at once.
    pub settings: ClusterSettings,
    /// How many more servers there are, which may be started later.
    pub spare_servers: usize,
    /// Servers `2n` and `2n + 1` share a machine's name if this is 2.
    pub servers_per_machine: usize,
    /// How many coordinators run.
    pub coordinators: usize,
    /// How many hosts train.
    pub workers: usize,
    /// How they do.
    pub training: Training,
    /// With this, every trainer runs so many iterations, drains and closes. None dies or gives up.
    pub script: Option<u64>,
    /// Whether trainers take a drain's empty steps one by one.
    pub drains_step_by_step: bool,
    /// Whether they object to steps.
    pub objections: Objections,
    /// Whether a step whose trainer asks for its verdict is tentative until then.
    pub has_tentative_steps: bool,
    /// Whether a launcher changes the members of their synchronous job, where it would otherwise start it again.
    pub has_launcher: bool,
    /// How long its hosts then wait for one that is silent.
    pub host_timeout: Option<Duration>,
    /// With this, a synchronous job may train in windows.
    pub windows: Option<WindowPlan>,
    /// The number of a job's first step.
    pub first_step: u64,
    /// The tables that are trained, beside the one that counts.
    pub weights: Vec<TableSpec>,
    /// Whether their learning rate changes from step to step.
    pub varies_lr: bool,
    /// Whether each row's gradients lean one way for some steps, so that shards suspend the default slack.
    pub has_moods: bool,
    /// The format in which half of the solo caches of those tables send their rows.
    pub lossy_wire: Format,
    /// Whether each host's first trainer has a second thread, which looks rows up whatever the first is doing.
    pub has_readers: bool,
    /// The most ids in a batch.
    pub most_ids: usize,
    /// After this a trainer gives up on a call.
    pub call_timeout: Duration,
    /// The longest that a thread of a worker waits for a processor.
    pub thread_delay: Duration,
    /// How many rows each table has.
    pub rows: u64,
    /// The mean time that a worker spends between steps.
    pub think: Duration,
    /// The tables' bounds.
    pub staleness: Staleness,
    /// Which rows they keep at first.
    pub retention: Retention,
    /// The workers' caches.
    pub cache: CacheConfig,
    /// The most bytes of rows in one of their pushes.
    pub push_bytes: usize,
    /// The replicas' bounds and paces.
    pub replica: ReplicaConfig,
    /// With this, replicas have memory for only some of their rows.
    pub tier: Option<crate::TierPlan>,
    /// Whether a server keeps rows that are too old to catch up, until their copy is whole.
    pub keeps_former_rows: bool,
    /// How many closed writers a shard remembers.
    pub tombstones: usize,
    /// For how many entries a shard keeps the log's checksum.
    pub checksums: usize,
    /// The longest usual delay of a message.
    pub latency: Duration,
    /// The share of messages that is lost; as many are repeated, and as many delayed for long.
    pub mishaps: f64,
    /// The longest usual time that a disk takes.
    pub disk_latency: Duration,
    /// How far a clock's rate may be from the truth, either way.
    pub drift: f64,
}

impl Plan {
    /// A cluster in which nothing goes wrong unless a scenario says so.
    pub fn calm(seed: u64, servers: u32, shards: u32) -> Self {
        Self {
            seed,
            timing: 0,
            trace: Trace::Off,
            settings: ClusterSettings::new(shards, servers),
            spare_servers: 0,
            servers_per_machine: 1,
            coordinators: 1,
            workers: 3,
            training: Training::Undeclared,
            script: None,
            drains_step_by_step: false,
            objections: Objections::Never,
            has_tentative_steps: false,
            has_launcher: false,
            keeps_former_rows: false,
            host_timeout: None,
            windows: None,
            first_step: 0,
            varies_lr: false,
            has_moods: false,
            has_readers: false,
            most_ids: 5,
            call_timeout: Duration::from_secs(60),
            thread_delay: Duration::from_micros(100),
            weights: vec![TableSpec::new(
                3,
                Optimizer::Adagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0, weight_decay: 0.0 },
                Init::Uniform { low: -1.0, high: 1.0, seed },
            )],
            lossy_wire: Format::Int8,
            rows: 24 * u64::from(shards),
            think: Duration::from_millis(30),
            staleness: Staleness {
                read_bound: 16,
                write_bound: 4,
                adaptive: false,
                slack: None,
                stride: None,
            },
            retention: Retention::default(),
            cache: CacheConfig {
                max_read_delay: Duration::from_millis(200),
                flush_interval: Duration::from_millis(500),
                bytes: 0,
                wire: Some(Format::F32),
            },
            push_bytes: MAX_ROWS_BYTES,
            replica: ReplicaConfig {
                mark_seed: 0,
                round_bytes: MAX_ROUND_BYTES,
                whole_entry_bytes: usize::MAX,
                uncommitted_bytes: 4096,
                held_bytes: 8192,
                open_rounds_bytes: 8192,
                window_bytes: 2048,
                recent_bytes: 4096,
                batch_bytes: 256,
                min_log_bytes: 8192,
                log_share: 0.2,
                min_in_memory: 1.0,
                max_replay: Duration::from_secs(300),
                save_bytes_per_s: 8192,
                copy_bytes_per_s: 8192,
                scrub_period: Duration::from_secs(10),
                archive_load_period: Duration::from_secs(3600),
                writer_expiry: Duration::from_secs(60),
            },
            tier: None,
            tombstones: 1024,
            checksums: 1 << 16,
            latency: Duration::from_millis(1),
            mishaps: 0.0,
            disk_latency: Duration::from_millis(2),
            drift: 0.0,
        }
    }

    /// A random plan.
    pub fn draw(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let millis = Duration::from_millis;
        let servers = pick(rng, &[1, 2, 2, 3, 3, 3, 3, 4, 4, 5]);
        let mut plan = Self::calm(seed, servers, pick(rng, &[1, 1, 2, 3, 4]));
        plan.settings.durability = if rng.random_bool(0.1) { Durability::Memory } else { Durability::Disk };
        plan.spare_servers = rng.random_range(0..3);
        plan.servers_per_machine = if servers > 3 { pick(rng, &[1, 2]) } else { 1 };
        plan.coordinators = rng.random_range(1..=3);
        plan.workers = rng.random_range(2..=6);
        plan.think = millis(pick(rng, &[15, 40, 100, 200]));
        plan.staleness.read_bound = pick(rng, &[0, 3, 16, 64]);
        plan.staleness.write_bound = pick(rng, &[1, 2, 8]);
        plan.staleness.adaptive = rng.random_bool(0.3);
        // Within so short a run, rows earn leases only under a large slack.
        plan.staleness.slack = pick(rng, &[None, Some(1.0), Some(20.0)]);
        plan.cache.max_read_delay = millis(pick(rng, &[0, 50, 300, 1000]));
        plan.cache.bytes = pick(rng, &[0, 4 << 10, 64 << 10]);
        plan.replica.uncommitted_bytes = pick(rng, &[1, 1024, 1 << 16]);
        plan.replica.held_bytes = pick(rng, &[1024, 1 << 16]);
        plan.replica.open_rounds_bytes = plan.replica.held_bytes;
        plan.replica.window_bytes = pick(rng, &[1024, 4096, 1 << 16]);
        plan.replica.recent_bytes = pick(rng, &[0, 2048, 1 << 16]);
        plan.replica.batch_bytes = pick(rng, &[256, 512, 4096]);
        plan.replica.min_log_bytes = pick(rng, &[1024, 8192, 1 << 16]);
        plan.replica.copy_bytes_per_s = pick(rng, &[1024, 8192, 1 << 20]);
        if plan.replica.copy_bytes_per_s == 1024 {
            // A copy carries them, and the usual number would take minutes.
            plan.checksums = 4096;
        }
        plan.replica.writer_expiry = millis(pick(rng, &[500, 3000, 60_000]));
        plan.tombstones = pick(rng, &[1, 1024, 1024]);
        plan.latency = millis(pick(rng, &[1, 5, 20]));
        plan.mishaps = pick(rng, &[0.0, 0.002, 0.02]);
        plan.disk_latency = millis(pick(rng, &[1, 5, 20]));
        plan.drift = pick(rng, &[0.0, 0.045]);
        if rng.random_bool(0.03) {
            // Enough writers that primaries gather their pushes, and that they have to take turns.
            (plan.workers, plan.think, plan.replica.batch_bytes) = (40, millis(400), 4096);
            plan.replica.window_bytes = plan.replica.window_bytes.max(4096);
        }
        plan.thread_delay = Duration::from_micros(pick(rng, &[0, 200, 3000, 20_000]));
        plan.call_timeout = millis(pick(rng, &[200, 3000]));
        plan
    }

    /// A random plan whose trained table uses the compact wire, at some width and under some optimizer.
    pub fn draw_compact(seed: u64) -> Self {
        let (mut plan, rng) = (Self::draw(seed), &mut SmallRng::seed_from_u64(seed));
        plan.weights = vec![draw_table(plan.weights[0], rng)];
        plan.training = if rng.random() { Training::OneHostJobs } else { Training::Undeclared };
        (plan.lossy_wire, plan.workers) = (Format::Compact, plan.workers.max(3));
        plan
    }

    /// A random plan with several tables, larger batches and any wire.
    pub fn draw_job(seed: u64, training: Training) -> Self {
        let (mut plan, rng) = (Self::draw(seed), &mut SmallRng::seed_from_u64(seed));
        plan.training = training;
        plan.weights = (0..rng.random_range(1..=2)).map(|_| draw_table(plan.weights[0], rng)).collect();
        (plan.varies_lr, plan.most_ids) = (rng.random(), pick(rng, &[2, 5, 12]));
        plan.lossy_wire = pick(rng, &[Format::Int8, Format::Compact]);
        plan.first_step =
            if training == Training::Undeclared { 0 } else { pick(rng, &[0, 0, 1, (1 << 28) - 20]) };
        if plan.has_rounds() {
            plan.workers = plan.workers.min(6);
            plan.cache.wire = pick(rng, &[None, Some(Format::F32), Some(Format::F32), Some(plan.lossy_wire)]);
            plan.cache.max_read_delay =
                Duration::from_millis(pick(rng, &[0, 20, 50, 300, 300, 1000, 1000, 1000]));
            plan.cache.bytes = pick(rng, &[0, 4 << 10, 16 << 10, 1 << 20, 1 << 20]);
            plan.staleness = Staleness {
                slack: pick(rng, &[Some(0.0), None, None, Some(1.0), Some(20.0), Some(20.0)]),
                read_bound: pick(rng, &[0, 1, 3, 16, 16, 64, 64, 128]),
                write_bound: pick(rng, &[1, 2, 3, 4, 5, 8, 8, 8, 18, 18]),
                adaptive: rng.random_bool(0.6),
                stride: None,
            };
        }
        plan.has_readers = rng.random_bool(0.3);
        plan
    }

    /// A random plan for one job that follows a script. A solo job is alone in the cluster, on the `f32` wire.
    pub fn draw_scripted(seed: u64, training: Training) -> Self {
        let mut plan = Self::draw_job(seed, training);
        let step_time = plan.think * 3 / 2 + (plan.latency + plan.disk_latency + plan.thread_delay) * 4;
        plan.script = Some((Duration::from_secs(12).div_duration_f64(step_time) as u64).clamp(40, 150));
        // A writer that is forgotten leaves its updates in doubt, which no promise rules out.
        (plan.tombstones, plan.has_readers) = (1024, false);
        plan.workers = if plan.has_rounds() { plan.workers } else { 1 };
        plan
    }

    /// The same plan, except that each table of weights decays or is trained by FTRL.
    pub(crate) fn with_penalties(mut self) -> Self {
        let rng = &mut SmallRng::seed_from_u64(mix(self.seed));
        for TableSpec { optimizer, .. } in &mut self.weights {
            match optimizer {
                Optimizer::Adagrad { weight_decay, .. }
                | Optimizer::RowwiseAdagrad { weight_decay, .. }
                | Optimizer::Adam { weight_decay, .. }
                    if rng.random_bool(0.6) =>
                {
                    *weight_decay = 0.1
                }
                // So large an `l1` that many values are zero.
                _ => {
                    *optimizer =
                        Optimizer::Ftrl { lr: 0.1, l1: 2.0, l2: 0.1, beta: 1.0, initial_accumulator: 0.1 }
                }
            }
        }
        self
    }

    /// The same plan with up to 16 tables of weights, of which several share a block, and with more shards for each server.
    pub(crate) fn with_many_tables(mut self) -> Self {
        let rng = &mut SmallRng::seed_from_u64(mix(!self.seed));
        let kinds = Vec::from_iter((0..rng.random_range(1..=3)).map(|_| draw_table(self.weights[0], rng)));
        let draw =
            |seed| TableSpec { init: Init::Uniform { low: -1.0, high: 1.0, seed }, ..pick(rng, &kinds) };
        self.weights = (0..4 + mix(self.seed) % 13).map(draw).collect();
        self.settings.shards += rng.random_range(0..5);
        (self.workers, self.most_ids, self.rows) =
            (self.workers.min(3), self.most_ids.min(5), self.rows.min(24));
        self.script = self.script.map(|iterations| iterations.min(60));
        // At the slowest rate, a copy of so many rows would take minutes.
        self.replica.copy_bytes_per_s = self.replica.copy_bytes_per_s.max(1 << 15);
        self
    }

    /// The same plan with every other table of weights in 16 bits, under any optimizer, and with logs of any length.
    pub(crate) fn with_int16(mut self) -> Self {
        let rng = &mut SmallRng::seed_from_u64(mix(mix(self.seed)));
        self.weights.iter_mut().step_by(2).for_each(|spec| spec.storage = Storage::Int16);
        self.replica.log_share = pick(rng, &[0.2, 1.0, 5.0]);
        self.replica.max_replay = Duration::from_micros(pick(rng, &[100, 1_000_000]));
        if rng.random_bool(0.3) { self.with_penalties() } else { self }
    }

    /// The same plan with pushes and messages so small that most rounds need several. Without a script, some are too large.
    pub(crate) fn with_large_rounds(mut self) -> Self {
        let rng = &mut SmallRng::seed_from_u64(mix(mix(!self.seed)));
        // A push leaves room for the header of a block, and takes its first row in any case.
        self.push_bytes = pick(rng, &[0, 100, 300]) + PushedRowsBuilder::MAX_BLOCK_BYTES;
        (self.replica.batch_bytes, self.replica.whole_entry_bytes) = (256, 256);
        if self.script.is_none() {
            self.replica.round_bytes = self.workers * pick(rng, &[800, 1600, 3200]);
        }
        self
    }

    /// The same job with moods and the default slack. Its script is long enough for shards to reach a verdict.
    pub(crate) fn with_moods(mut self) -> Self {
        let rng = &mut SmallRng::seed_from_u64(mix(self.seed ^ 0x300d));
        self.weights.iter_mut().for_each(use_adagrad);
        self.staleness = Staleness { write_bound: pick(rng, &[3, 8, 18]), ..Staleness::default() };
        self.cache.max_read_delay = self.cache.max_read_delay.max(Duration::from_millis(20));
        (self.has_moods, self.workers, self.most_ids) = (true, self.workers.min(3), 12);
        (self.rows, self.script) = (40 * u64::from(self.settings.shards), self.script.map(|_| 240));
        // At the slowest rate, a copy of so many rows would take minutes.
        self.replica.copy_bytes_per_s = self.replica.copy_bytes_per_s.max(8192);
        self
    }

    /// The same plan with a `ttl`, and with so many rows that the rarest are updated about once in that time.
    pub(crate) fn with_ttl(mut self) -> Self {
        let ttl = pick(&mut SmallRng::seed_from_u64(mix(self.seed)), &[1.5, 3.0, 3.0, 6.0]);
        self.workers = self.workers.min(4);
        self.retention.ttl = Some(ttl);
        self.rows = ((ttl / self.think.as_secs_f64()) as u64 * self.most_ids as u64).clamp(24, 400);
        // At the slowest rate, a copy of so many rows would take minutes.
        self.replica.copy_bytes_per_s = self.replica.copy_bytes_per_s.max(8192);
        // A writer that is forgotten leaves its updates in doubt.
        self.tombstones = 1024;
        self
    }

    /// The same plan with a third holder for each shard, and at least the three machines that this takes.
    pub fn with_third_holder(mut self, role: ThirdRole) -> Self {
        let least = 2 * self.servers_per_machine as u32 + 1;
        let settings = &mut self.settings;
        settings.initial_servers = settings.initial_servers.max(least);
        (settings.min_copies, settings.third_holder) = (2, Some(role));
        self
    }

    /// The same job on a small, quick cluster with as many shards, in which nothing goes wrong.
    pub fn calmed(&self) -> Self {
        let calm = Self::calm(self.seed, 1, self.settings.shards);
        Self {
            timing: !self.timing,
            // A void step's batches still decide whether a job stays in windows.
            objections: if self.objections == Objections::Never || self.windows.is_some() {
                self.objections
            } else {
                Objections::Foreseen
            },
            settings: calm.settings,
            spare_servers: 0,
            servers_per_machine: 1,
            coordinators: 1,
            think: Duration::from_millis(1),
            call_timeout: calm.call_timeout,
            thread_delay: calm.thread_delay,
            replica: ReplicaConfig { min_log_bytes: 1 << 20, ..calm.replica },
            latency: calm.latency,
            mishaps: 0.0,
            disk_latency: calm.disk_latency,
            drift: 0.0,
            tier: None,
            // On the compact wire a push is rounded by the state that was last read, which single steps go on reading.
            drains_step_by_step: self.windows.is_none()
                && (self.lossy_wire != Format::Compact || self.is_lossless()),
            windows: self.windows.map(|it| WindowPlan { resumes: false, ..it }),
            ..self.clone()
        }
    }

    /// How many servers there are, spares included.
    pub fn servers(&self) -> usize {
        self.settings.initial_servers as usize + self.spare_servers
    }

    pub(crate) fn has_rounds(&self) -> bool {
        matches!(self.training, Training::Synchronous | Training::FreeRunning)
    }

    pub(crate) fn most_trainers(&self) -> u64 {
        if self.training == Training::Undeclared { 1 } else { 4 }
    }

    pub(crate) fn trainers(&self, worker: usize) -> u32 {
        1 + (mix(mix(self.seed) ^ worker as u64) % self.most_trainers()) as u32
    }

    /// The counting table, and then the others.
    pub(crate) fn tables(&self) -> impl Iterator<Item = (String, TableSpec)> {
        let counts = counting::spec(self.workers, self.windows.is_some());
        let names = ["counts", "weights", "more weights"].map(String::from);
        let names = names.into_iter().chain((3..).map(|number| format!("weights-{number}")));
        names.zip([counts].into_iter().chain(self.weights.iter().copied()))
    }

    /// The names of a worker's tables, and the settings of its next cache. Counting needs the `f32` wire.
    pub(crate) fn tables_and_cache(&self, worker: usize, rng: &mut SmallRng) -> (Vec<String>, CacheConfig) {
        let (names, mut cache) = (self.tables().map(|(name, _)| name), self.cache);
        if self.has_rounds() || self.script.is_some() {
            let counts = self.is_lossless() && self.windows.is_none_or(|it| it.counts);
            return (names.skip(usize::from(!counts)).collect(), cache);
        } else if worker % 3 < 2 {
            return (names.take(1).collect(), cache);
        } else if rng.random() {
            cache.wire = Some(self.lossy_wire);
        }
        (names.skip(1).collect(), cache)
    }

    /// Whether a job's rows travel as `f32`.
    pub(crate) fn is_lossless(&self) -> bool {
        self.cache.wire.map_or(self.staleness.slack == Some(0.0), |wire| wire == Format::F32)
    }

    /// Whether a synchronous job is documented to train this table exactly.
    pub(crate) fn is_exact(&self, TableInfo { spec, staleness, .. }: &TableInfo) -> bool {
        let has_no_room =
            staleness.write_bound <= 2 || staleness.read_bound == 0 || self.cache.max_read_delay.is_zero();
        let is_by_default = staleness.slack.is_none() && staleness.adaptive && !spec.optimizer.is_adagrad();
        staleness.slack == Some(0.0) || has_no_room || is_by_default
    }
}

fn draw_table(usual: TableSpec, rng: &mut SmallRng) -> TableSpec {
    let (lr, eps) = (0.1, 1e-10);
    let row_wise = Optimizer::RowwiseAdagrad { lr, eps, initial_accumulator: 1.0, weight_decay: 0.0 };
    let adam = Optimizer::Adam {
        lr,
        beta1: 0.9,
        beta2: 0.999,
        eps,
        weight_decay: 0.0,
        corrects_eps: false,
        decays_first: false,
        skips_correction: false,
    };
    let optimizer = pick(rng, &[usual.optimizer, row_wise, adam]);
    TableSpec { optimizer, dim: pick(rng, &[1, 8, 11, 16]), ..usual }
}

pub(crate) fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}
