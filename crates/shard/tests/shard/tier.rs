//! A shard that leaves most rows on its disk, beside one that has the same log and keeps all in memory.

use embank_planted::Bug;
use embank_shard::{FetchWait, Loader, SaveConfig, SaveStep, Saver, Shard, ShardConfig};
use embank_store::{Command, Completion, Disk, DiskConfig, Fetch, Fs, Record, Save, SimFs};
use embank_wire::{Epoch, LogIndex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::retention::churn_with_retention;
use crate::scans::{churn, staleness};
use crate::{ADAGRAD, Logged, TABLE, config, push};

const DISK: DiskConfig = DiskConfig { log_file_bytes: 1 << 20, reserve_bytes: 0 };

struct Tiered {
    config: (ShardConfig, SaveConfig),
    shard: Shard,
    saver: Saver,
    disk: Disk<SimFs>,
    records: u64,
    /// What the disk has yet to do.
    saves: Vec<Save>,
    fetches: Vec<Fetch>,
    rows_fetched: usize,
}

impl Tiered {
    fn new(config: (ShardConfig, SaveConfig)) -> Self {
        let (shard, disk) = (Shard::new(config.0), Disk::open(SimFs::default(), DISK).unwrap().0);
        let (saver, saves, fetches) = (Saver::new(config.1, &shard), Vec::new(), Vec::new());
        Self { config, shard, saver, disk, records: 0, saves, fetches, rows_fetched: 0 }
    }

    /// Does any one of the things that a replica and its disk do.
    fn act(&mut self, logged: &Logged, rng: &mut SmallRng) {
        let Self { shard, saver, .. } = self;
        self.fetches.extend(std::iter::from_fn(|| shard.extent_reads().poll()));
        let mut step = None;
        match rng.random_range(0..10) {
            0 | 1 => step = Some(saver.spill(shard, rng.random_range(1..30_000), rng.random_bool(0.9))),
            2 | 3 if shard.is_consistent() => {
                if saver.flush_progress().is_none() && rng.random_bool(0.05) {
                    saver.begin_flush(shard);
                }
                step = saver.step(shard, false);
            }
            4 => _ = shard.shrink_fully(),
            5 => self.write(logged.shard.applied()),
            6 | 7 if !self.fetches.is_empty() => {
                let fetch = self.fetches.swap_remove(rng.random_range(0..self.fetches.len()));
                self.disk.directory().fetch(
                    std::slice::from_ref(&fetch),
                    fetch.purpose(),
                    self.disk.fs_mut(),
                );
            }
            _ => {
                shard.take_fetched();
                while let Some(entry) = logged.log.get(shard.applied().0 as usize)
                    && shard.fetch_entry(entry, &mut FetchWait::default())
                {
                    shard.apply(shard.applied().next(), entry);
                }
                self.rows_fetched += usize::from(shard.fetching_bytes() > 0);
            }
        }
        match step {
            Some(SaveStep::Block(extent, block)) => {
                self.saves.push(Save { blocks: vec![(extent, block)], manifest: None })
            }
            Some(SaveStep::Manifest(it)) => self.saves.push(Save { blocks: Vec::new(), manifest: Some(it) }),
            _ => {}
        }
        assert!(!self.shard.extent_reads().has_unreadable(), "the disk is sound");
    }

    fn write(&mut self, committed: LogIndex) {
        let record = |index| Record { epoch: Epoch(1), index: LogIndex(index), payload: Default::default() };
        let records =
            (std::mem::replace(&mut self.records, committed.0) + 1..=committed.0).map(record).collect();
        self.disk.run(Command::Append { records, committed }).unwrap();
        for save in self.saves.drain(..) {
            self.shard.extent_reads().note_written(save.blocks.len());
            assert_eq!(self.disk.run(Command::Save(save)).unwrap(), Some(Completion::Saved));
        }
    }

    fn cut_power(&mut self, rng: &mut SmallRng) {
        let mut fs = self.disk.fs_mut().clone();
        fs.crash(rng.random());
        self.config.0.hash_seed = rng.random();
        let (disk, found) = Disk::open(fs, DISK).unwrap();
        *self =
            Self { disk, records: found.last.1.0, rows_fetched: self.rows_fetched, ..Self::new(self.config) };
        let Some(manifest) = found.manifest else { return };
        let mut loader = Loader::new(self.config.0, self.config.1, manifest.header).unwrap();
        let Ok(Some(Completion::Loaded(blocks))) = self.disk.run(Command::Load { bytes: usize::MAX }) else {
            panic!()
        };
        for (place, block) in blocks {
            loader.set_memory_full(rng.random());
            loader.add_saved(place, &block).unwrap();
            let (shard, saver) = loader.shard_and_saver();
            assert!(matches!(saver.spill(shard, rng.random_range(0..2000), true), SaveStep::Nothing));
        }
        (self.shard, self.saver) = loader.finish(manifest.consistent_at).unwrap();
    }
}

/// Returns how often it had to wait for rows.
fn follows_the_log(seed: u64) -> usize {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (ids, hash_bits) = [(40, 3), (300, 6), (300, 64), (3000, 10)][seed as usize % 4];
    let saving = SaveConfig {
        block_bytes: rng.random_range(1..ids as usize * 10),
        min_extent_bytes: rng.random_range(1..ids * 20),
        garbage_share: [0.02, 0.4][rng.random_range(0..2)],
    };
    let mut tiered = Tiered::new((ShardConfig { hash_bits, is_inspected: true, ..config() }, saving));
    let mut logged = Logged::new(config(), ADAGRAD, staleness());
    let churn = if rng.random() { churn } else { churn_with_retention };
    for _ in 0..40 {
        (0..rng.random_range(1..10)).for_each(|_| churn(&mut logged, rng, ids));
        for turn in 0.. {
            tiered.act(&logged, rng);
            if turn < 20 && rng.random_bool(0.01) {
                tiered.cut_power(rng);
            } else if turn >= 20 && tiered.shard.applied() == logged.shard.applied() {
                break;
            }
            assert!(turn < 100_000, "it gets nowhere");
        }
        tiered.shard.check_invariants();
        assert_eq!(tiered.shard.digest(), logged.shard.digest(), "seed {seed}");
    }
    tiered.rows_fetched
}

#[test]
fn spills_fetches_compactions_and_power_cuts_in_any_order_change_no_bit() {
    assert!((0..40).map(follows_the_log).sum::<usize>() > 2000);
}

#[test]
fn that_test_catches_a_row_that_is_taken_from_a_read_which_a_compaction_has_overtaken() {
    let fails = |seed| {
        std::panic::catch_unwind(|| embank_planted::with(Bug::TakesOutdatedRead, || follows_the_log(seed)))
    };
    assert!((0..100).any(|seed| fails(seed).is_err()));
}

/// Saves rows that stay in memory, spoils their extents, and proofreads. The rows become cold during that or after it.
/// Returns whether they were found whole, whether a new copy then gets them all, and whether their extents are replaced.
fn proofread_over_spoilt_extents(become_cold_meanwhile: bool) -> (bool, bool, bool) {
    fn keep(tiered: &mut Tiered, step: SaveStep) {
        match step {
            SaveStep::Block(extent, it) => {
                tiered.saves.push(Save { blocks: vec![(extent, it)], manifest: None })
            }
            SaveStep::Manifest(it) => tiered.saves.push(Save { blocks: Vec::new(), manifest: Some(it) }),
            _ => {}
        }
        tiered.write(tiered.shard.applied());
    }
    fn spill_all(tiered: &mut Tiered) {
        while tiered.shard.cold_rows() < 100 {
            let step = tiered.saver.spill(&mut tiered.shard, u64::MAX, true);
            keep(tiered, step);
        }
    }
    fn answer(Tiered { shard, disk, .. }: &mut Tiered) {
        while let Some(fetch) = shard.extent_reads().poll() {
            disk.directory().fetch(std::slice::from_ref(&fetch), fetch.purpose(), disk.fs_mut());
        }
    }

    let mut logged = Logged::new(config(), ADAGRAD, staleness());
    let writer = logged.open();
    logged.apply(push(TABLE, writer, 1, &Vec::from_iter((0..100).map(|id| (id, 1.0)))));
    let tiered = &mut Tiered::new((config(), SaveConfig::default()));
    logged.log.iter().for_each(|entry| _ = tiered.shard.apply(tiered.shard.applied().next(), entry));
    tiered.saver.begin_flush(&tiered.shard);
    while let Some(step) = tiered.saver.step(&mut tiered.shard, false) {
        keep(tiered, step);
    }
    let fs = tiered.disk.fs_mut();
    let spoilt = Vec::from_iter(fs.list().unwrap().into_iter().filter(|it| it.starts_with("extent")));
    for name in &spoilt {
        fs.write(name, 100, &mut [std::io::IoSlice::new(b"junk")]).unwrap();
    }

    let mut proofreading = tiered.shard.begin_proofreading(Default::default());
    while proofreading.findings().is_none() {
        tiered.shard.proofread(&mut proofreading);
        if become_cold_meanwhile {
            spill_all(tiered);
        }
        answer(tiered);
    }
    spill_all(tiered);
    let mut scan = tiered.shard.scan();
    for _ in 0..100 {
        tiered.shard.next_block(&mut scan, 1 << 20);
        answer(tiered);
    }
    for _ in 0..100 {
        if let Some(step) = tiered.saver.step(&mut tiered.shard, false) {
            keep(tiered, step);
        }
        answer(tiered);
    }
    let is_repaired = tiered.disk.fs_mut().list().unwrap().iter().all(|it| !spoilt.contains(it));
    (proofreading.findings().unwrap().is_whole, scan.rows_left() == 0, is_repaired)
}

#[test]
fn rows_that_a_proofreading_finds_whole_can_be_copied_after_they_have_left_memory() {
    assert_eq!([false, true].map(proofread_over_spoilt_extents), [(true, true, true), (false, false, false)]);
}
