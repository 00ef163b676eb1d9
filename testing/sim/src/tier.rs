//! Replicas that have memory for only some of their rows, each for another share, on disks that read slowly or wrongly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_replica::{MemoryShare, Replica};
use embank_rows::{RowId, TableId, Version, mix};
use embank_shard::{Shard, Snapshot};
use embank_store::{Device, Disk, Fetch, PageRead, SimFs};
use embank_wire::LogIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::env::Env;
use crate::plan::{Plan, pick};

/// How a run's replicas leave rows on disk.
#[derive(Clone, Copy, Debug)]
pub struct TierPlan {
    /// Each replica has memory for one of these shares of its rows.
    pub percents: &'static [u64],
    /// The longest usual time that a fetch takes.
    pub latency: Duration,
    /// The share of reads that fail or bring a wrong bit, and then succeed if they are repeated.
    pub flakiness: f64,
    /// See [`embank_shard::ShardConfig::hash_bits`].
    pub hash_bits: u32,
}

impl Plan {
    /// The same plan, on replicas with little memory.
    pub fn with_tier(mut self, tier: TierPlan) -> Self {
        (self.tier, self.replica.min_in_memory) = (Some(tier), 0.0);
        self
    }

    pub(crate) fn with_any_tier(self) -> Self {
        let rng = &mut SmallRng::seed_from_u64(mix(self.seed) ^ 3);
        self.with_tier(TierPlan {
            percents: pick(rng, &[&[5, 25, 100][..], &[5, 25, 100], &[5], &[25, 60]]),
            latency: Duration::from_millis(pick(rng, &[1, 5, 30])),
            flakiness: pick(rng, &[0.0, 0.02, 0.3]),
            hash_bits: pick(rng, &[4, 6, 64]),
        })
    }
}

/// What is wrong with a server's reads of cold rows.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadFaults {
    pub delay: Duration,
    pub do_fail: bool,
}

struct FaultyDevice<'a> {
    fs: &'a mut SimFs,
    env: &'a mut Env,
    fails: bool,
    /// Few enough that no page is given up.
    flakes_left: u32,
}

impl Device for FaultyDevice<'_> {
    fn read_pages(&mut self, reads: &mut [PageRead<'_>]) {
        self.fs.read_pages(reads);
        let flakiness = self.env.plan.tier.map_or(0.0, |tier| tier.flakiness);
        for PageRead { buffer, .. } in reads {
            if self.fails {
                self.env.count("reads failed", 1);
                buffer.fill(0);
            } else if self.flakes_left > 0 && self.env.chance(flakiness) {
                self.flakes_left -= 1;
                self.env.count("reads spoilt", 1);
                let first = self.env.rng.random_range(0..100);
                buffer.iter_mut().skip(first).step_by(100).for_each(|byte| *byte ^= 64);
            }
        }
    }
}

pub(crate) fn carry_out(fetch: Fetch, disk: &mut Disk<SimFs>, faults: ReadFaults, env: &mut Env) {
    let (directory, purpose) = (disk.directory(), fetch.purpose());
    let mut device = FaultyDevice { fs: disk.fs_mut(), env, fails: faults.do_fail, flakes_left: 2 };
    directory.fetch(&[fetch], purpose, &mut device);
}

type SavedRows = BTreeMap<RowId, (Version, Vec<u8>)>;

/// One replica's share of memory, and the checkpoints that are read from it while it runs.
pub(crate) struct TieredReplica {
    percent: u64,
    /// The latest checkpoint of each table: its position, and all rows as of that.
    saved: BTreeMap<TableId, (LogIndex, SavedRows)>,
    reading: Option<Checkpoint>,
}

struct Checkpoint {
    table: (TableId, usize),
    snapshot: Snapshot,
    position: LogIndex,
    expected: SavedRows,
    restored: SavedRows,
    seen: BTreeSet<RowId>,
}

impl TieredReplica {
    pub fn new(env: &mut Env) -> Option<Self> {
        let percent = pick(&mut env.rng, env.plan.tier?.percents);
        Some(Self { percent, saved: BTreeMap::new(), reading: None })
    }

    /// Comes before each of the replica's turns.
    pub fn take_turn(&mut self, replica: &mut Replica, env: &mut Env) {
        let report = replica.report();
        // An eighth of a share is kept free.
        let bytes = (report.memory_bytes + report.rows_bytes * self.percent / 100) * 8 / 7;
        let rows_bytes = if self.percent < 100 { bytes + replica.owed_bytes() } else { u64::MAX };
        replica.set_memory_share(MemoryShare { rows_bytes, queue_bytes: usize::MAX });
        let Some(state) = replica.shard_mut().filter(|state| state.is_consistent()) else {
            return self.saved.clear();
        };
        self.reading = match self.reading.take() {
            Some(checkpoint) if env.chance(0.2) => self.read_on(checkpoint, state, env),
            None if env.chance(0.05) => self.begin(state, env),
            resting => resting,
        };
    }

    fn begin(&mut self, state: &mut Shard, env: &mut Env) -> Option<Checkpoint> {
        let tables = &state.catalog().tables;
        let listed = tables.get(env.rng.random_range(0..tables.len().max(1)))?;
        let (table, position) = ((listed.id, listed.spec.row_floats()), state.applied());
        let (since, mut restored) =
            self.saved.remove(&table.0).filter(|_| env.chance(0.7)).unwrap_or_default();
        let snapshot = state.snapshot(&[(table.0, since)]).ok()?;
        restored.retain(|_, _| !snapshot.is_whole());
        std::iter::from_fn(|| snapshot.next_removed())
            .flat_map(|it| it.1)
            .for_each(|id| _ = restored.remove(&id));
        let mut expected = SavedRows::new();
        crate::retention::restore(state, table, LogIndex(0), &mut expected);
        Some(Checkpoint { table, snapshot, position, expected, restored, seen: BTreeSet::new() })
    }

    fn read_on(&mut self, mut it: Checkpoint, state: &Shard, env: &mut Env) -> Option<Checkpoint> {
        let Some((_, block)) = state.next_rows(&it.snapshot).ok()? else {
            assert!(it.restored == it.expected, "checkpoint: it does not have the rows of its position");
            env.count("checkpoints read while rows moved", 1);
            self.saved.insert(it.table.0, (it.position, it.restored));
            return None;
        };
        for row in block.rows(it.table.1).expect("they are the table's") {
            assert!(it.seen.insert(row.header.id), "checkpoint: a row comes twice");
            it.restored.insert(row.header.id, (row.header.version, row.floats.to_vec()));
        }
        Some(it)
    }
}
