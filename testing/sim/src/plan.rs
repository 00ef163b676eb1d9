//! The shape of one run. Everything is tiny, so that seconds of it reach the bounds that take a real
//! cluster hours.

use std::time::Duration;

use embank_placement::{ClusterSettings, Durability};
use embank_replica::ReplicaConfig;
use embank_rows::{Format, Init, Optimizer, TableSpec};
use embank_wire::Staleness;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// What is fixed for a run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Decides all that is left to chance.
    pub seed: u64,
    /// Whether to print what happens.
    pub trace: bool,
    /// The cluster's settings. Its `initial_servers` start at once.
    pub settings: ClusterSettings,
    /// How many more servers there are, which may be started later.
    pub spare_servers: usize,
    /// Servers `2n` and `2n + 1` share a machine's name if this is 2.
    pub servers_per_machine: usize,
    /// How many coordinators run.
    pub coordinators: usize,
    /// Every third trains a table with Adagrad and windows; the others count with SGD.
    pub workers: usize,
    /// Whether each worker is a host on which several trainers share one cache.
    pub shares_caches: bool,
    /// The table that is trained, beside the one that counts.
    pub weights: TableSpec,
    /// The format in which half of that table's caches send their rows.
    pub lossy_wire: Format,
    /// How many rows each table has.
    pub rows: u64,
    /// The mean time that a worker spends between steps.
    pub think: Duration,
    /// The tables' bounds.
    pub staleness: Staleness,
    /// The workers' caches.
    pub cache: embank_cache::CacheConfig,
    /// The replicas' bounds and paces.
    pub replica: ReplicaConfig,
    /// How many closed writers a shard remembers.
    pub tombstones: usize,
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
            trace: false,
            settings: ClusterSettings::new(shards, servers),
            spare_servers: 0,
            servers_per_machine: 1,
            coordinators: 1,
            workers: 3,
            shares_caches: false,
            weights: TableSpec {
                dim: 3,
                optimizer: Optimizer::Adagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0 },
                init: Init::Uniform { low: -1.0, high: 1.0, seed },
            },
            lossy_wire: Format::Int8,
            rows: 24 * u64::from(shards),
            think: Duration::from_millis(30),
            staleness: Staleness {
                read_bound: 16,
                write_bound: 4,
                adaptive: false,
                staleness_scale: None,
                window_rows: 32,
                ..Staleness::default()
            },
            cache: embank_cache::CacheConfig {
                max_read_delay: Duration::from_millis(200),
                flush_interval: Duration::from_millis(500),
                bytes: 0,
                wire: Format::F32,
                feed: true,
            },
            replica: ReplicaConfig {
                uncommitted_bytes: 4096,
                group_commit_delay: Duration::from_millis(4),
                held_bytes: 8192,
                window_bytes: 2048,
                recent_bytes: 4096,
                batch_bytes: 256,
                min_log_bytes: 8192,
                log_share: 0.2,
                save_bytes_per_s: 8192,
                copy_bytes_per_s: 8192,
                scrub_period: Duration::from_secs(10),
                writer_expiry: Duration::from_secs(60),
            },
            tombstones: 1024,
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
        plan.staleness.window_rows = pick(rng, &[8, 64, 1024]);
        plan.cache.max_read_delay = millis(pick(rng, &[0, 50, 300, 1000]));
        plan.cache.bytes = pick(rng, &[0, 4 << 10, 64 << 10]);
        plan.replica.uncommitted_bytes = pick(rng, &[1, 1024, 1 << 16]);
        plan.replica.held_bytes = pick(rng, &[1024, 1 << 16]);
        plan.replica.window_bytes = pick(rng, &[1024, 4096, 1 << 16]);
        plan.replica.recent_bytes = pick(rng, &[0, 2048, 1 << 16]);
        plan.replica.batch_bytes = pick(rng, &[256, 512, 4096]);
        plan.replica.min_log_bytes = pick(rng, &[1024, 8192, 1 << 16]);
        plan.replica.copy_bytes_per_s = pick(rng, &[1024, 8192, 1 << 20]);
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
        // Within so short a run, budgets have to start large and move fast if the feed is to watch any row.
        let (scale, tuning) = (pick(rng, &[0.2, 4.0, 4.0]), &mut plan.staleness.tuning);
        (tuning.constant_lr_scale, tuning.adagrad_scale, tuning.adagrad_max_scale) = (scale, scale, scale);
        (tuning.steering_min_memory, tuning.steering_memory_share) = (4, 0.0);
        (tuning.steering_rise, tuning.steering_fall, tuning.steering_noise_floor) = (9.0, 9.0, 0.0);
        tuning.rounds_without_prefetch = pick(rng, &[0, 30]);
        plan
    }

    /// A random plan whose trained table uses the compact wire, at some width and under some optimizer.
    pub fn draw_compact(seed: u64) -> Self {
        let (mut plan, rng) = (Self::draw(seed), &mut SmallRng::seed_from_u64(seed));
        let (lr, eps) = (0.1, 1e-10);
        let row_wise = Optimizer::RowwiseAdagrad { lr, eps, initial_accumulator: 1.0 };
        let adam = Optimizer::Adam { lr, beta1: 0.9, beta2: 0.999, eps };
        plan.weights.optimizer = pick(rng, &[plan.weights.optimizer, row_wise, adam]);
        plan.weights.dim = pick(rng, &[1, 8, 11, 16]);
        (plan.lossy_wire, plan.shares_caches) = (Format::Compact, rng.random());
        plan.workers = plan.workers.max(3);
        plan
    }

    /// A random plan with shared caches, in which young rows are read late and the others' pushes give way.
    pub fn draw_late_reads(seed: u64) -> Self {
        let (mut plan, rng) = (Self::draw(seed), &mut SmallRng::seed_from_u64(seed));
        (plan.shares_caches, plan.staleness.adaptive) = (true, true);
        let tuning = &mut plan.staleness.tuning;
        (tuning.rounds_without_prefetch, tuning.cold_push_rows, tuning.late_read_occurrences) = (0, 0, 0.0);
        tuning.adagrad_late_read_factor = pick(rng, &[0.1, 0.5, 2.0]);
        plan
    }

    /// How many servers there are, spares included.
    pub fn servers(&self) -> usize {
        self.settings.initial_servers as usize + self.spare_servers
    }
}

pub(crate) fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}
