//! A shard that saves its rows on a simulated disk while they change, go and come back, and then restarts.

use bytes::Bytes;
use embank_planted::Bug;
use embank_rows::RowId;
use embank_shard::{
    Loader, LogEntry, SalvagedRows, Salvager, SaveConfig, SaveStep, Saver, Shard, ShardConfig,
};
use embank_store::{
    Command, Completion, Damaged, Disk, DiskConfig, ExtentId, Fs, Manifest, Record, Save, SimFs,
};
use embank_wire::{Epoch, LogIndex, Staleness, WriterId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::retention::churn_with_retention;
use crate::scans::{Churn, churn, staleness};
use crate::{ADAGRAD, Logged, SGD, TABLE, config, push};

const DISK: DiskConfig = DiskConfig { log_file_bytes: 1 << 20, reserve_bytes: 0 };

/// A shard, its saver and their disk. The test keeps the real log, so the disk's has empty records.
struct Saved {
    logged: Logged,
    config: SaveConfig,
    saver: Saver,
    disk: Disk<SimFs>,
    records: u64,
    bytes_written: u64,
    peak_bytes: u64,
}

impl Saved {
    fn new(logged: Logged, config: SaveConfig) -> Self {
        let saver = Saver::new(config, &Shard::new(crate::config()));
        let disk = Disk::open(SimFs::default(), DISK).unwrap().0;
        Self { logged, config, saver, disk, records: 0, bytes_written: 0, peak_bytes: 0 }
    }

    /// Takes one step, if there is any, and says whether there was.
    fn step(&mut self, is_disk_low: bool) -> std::io::Result<bool> {
        let save = match self.saver.step(&mut self.logged.shard, is_disk_low) {
            None => return Ok(false),
            Some(SaveStep::Nothing | SaveStep::Waiting) => return Ok(true),
            Some(SaveStep::Block(extent, block)) => {
                self.bytes_written += block.len() as u64;
                Save { blocks: vec![(extent, block)], manifest: None }
            }
            Some(SaveStep::Manifest(manifest)) => Save { blocks: Vec::new(), manifest: Some(manifest) },
        };
        let committed = self.logged.shard.applied();
        let record = |index| Record { epoch: Epoch(1), index: LogIndex(index), payload: Default::default() };
        let records =
            (std::mem::replace(&mut self.records, committed.0) + 1..=committed.0).map(record).collect();
        let done = self.disk.run_batch([Command::Append { records, committed }, Command::Save(save)])?;
        assert_eq!(done, [Completion::Saved]);
        self.peak_bytes = self.peak_bytes.max(self.extent_bytes());
        Ok(true)
    }

    fn flush(&mut self, is_disk_low: bool) {
        self.saver.begin_flush(&self.logged.shard);
        while self.step(is_disk_low).unwrap() {}
    }

    fn extent_bytes(&mut self) -> u64 {
        let fs = self.disk.fs_mut();
        let names = fs.list().unwrap();
        names.iter().filter(|name| name.starts_with("extent")).map(|name| fs.size(name).unwrap()).sum()
    }

    /// Cuts the power, and goes on with what the disk and the log give. Returns whether that is the same state.
    fn restart(&mut self, seed: u64) -> bool {
        let mut fs = self.disk.fs_mut().clone();
        fs.crash(seed);
        let found;
        (self.disk, found) = Disk::open(fs, DISK).unwrap();
        self.records = found.last.1.0;
        let shard_config = ShardConfig { hash_seed: seed, ..config() };
        let mut shard = Shard::new(shard_config);
        self.saver = Saver::new(self.config, &shard);
        if let Some(manifest) = found.manifest {
            let mut loader = Loader::new(shard_config, self.config, manifest.header).unwrap();
            let loaded = self.disk.run(Command::Load { bytes: usize::MAX }).unwrap();
            let Some(Completion::Loaded(blocks)) = loaded else { return false };
            blocks.iter().for_each(|(extent, block)| loader.add_saved(*extent, block).unwrap());
            (shard, self.saver) = loader.finish(manifest.consistent_at).unwrap();
        }
        for entry in &self.logged.log[shard.applied().0 as usize..] {
            shard.apply(shard.applied().next(), entry);
        }
        shard.check_invariants();
        std::mem::replace(&mut self.logged.shard, shard).digest() == self.logged.shard.digest()
    }

    fn update(&mut self, writer: WriterId, sequence: u64, ids: impl Iterator<Item = u64>) {
        self.logged.apply(push(TABLE, writer, sequence, &Vec::from_iter(ids.map(|id| (id, 1.0)))));
    }
}

/// Whether thirty restarts, each in the middle of something, all give the same bits.
fn survives_power_cuts(seed: u64, churn: Churn) -> bool {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let save_config = SaveConfig {
        block_bytes: rng.random_range(1..600),
        min_extent_bytes: rng.random_range(1..3000),
        garbage_share: [0.1, 0.4, 5.0][rng.random_range(0..3)],
    };
    let (ids, busy) = (rng.random_range(8..300), rng.random_range(0.02..0.6));
    let mut saved = Saved::new(Logged::new(config(), ADAGRAD, staleness()), save_config);
    (0..30).all(|_| {
        saved.disk.fs_mut().fail_after(rng.random_range(0..400));
        while saved.step(rng.random_bool(0.1)).is_ok() {
            while rng.random_bool(busy) {
                // Mostly the same few rows, so that the others stay in old extents.
                let ids = if rng.random_bool(0.2) { ids } else { 8.max(ids / 8) };
                churn(&mut saved.logged, rng, ids);
            }
            if saved.saver.flush_progress().is_none() && rng.random_bool(0.2) {
                saved.saver.begin_flush(&saved.logged.shard);
            }
        }
        saved.restart(rng.random())
    })
}

#[test]
fn a_power_cut_at_any_step_gives_the_same_bits_and_revives_no_removed_row() {
    (0..300).for_each(|seed| assert!(survives_power_cuts(seed, churn), "seed {seed}"));
}

#[test]
fn so_does_one_while_rows_are_admitted_and_swept() {
    (0..300).for_each(|seed| assert!(survives_power_cuts(seed, churn_with_retention), "seed {seed}"));
}

#[test]
fn that_test_catches_a_removed_row_that_returns_and_an_entry_that_is_replayed_twice() {
    for bug in [Bug::RemovedRowReturns, Bug::ReplaysOverNewerRows] {
        let fails = |seed| {
            std::panic::catch_unwind(|| embank_planted::with(bug, || survives_power_cuts(seed, churn)))
        };
        assert!((0..20).any(|seed| !fails(seed).unwrap_or(false)), "{bug:?}");
    }
}

/// What a saver has written, as its latest manifest lists it.
struct Files {
    shard: Shard,
    saver: Saver,
    written: Vec<(ExtentId, Bytes)>,
    manifest: Option<Manifest>,
    listed: Vec<Bytes>,
    is_disk_low: bool,
}

impl Files {
    fn new(rng: &mut SmallRng, is_disk_low: bool) -> Self {
        let save_config = SaveConfig {
            block_bytes: rng.random_range(1..600),
            min_extent_bytes: rng.random_range(1..1500),
            garbage_share: [0.1, 0.4, 5.0][rng.random_range(0..3)],
        };
        let shard = Shard::new(ShardConfig { hash_seed: rng.random(), ..config() });
        let saver = Saver::new(save_config, &shard);
        Self { shard, saver, written: Vec::new(), manifest: None, listed: Vec::new(), is_disk_low }
    }

    fn follow(&mut self, entry: &LogEntry, rng: &mut SmallRng) {
        self.shard.apply(self.shard.applied().next(), entry);
        if self.saver.flush_progress().is_none() && rng.random_bool(0.05) {
            self.saver.begin_flush(&self.shard);
        }
        while rng.random_bool(0.5) {
            match self.saver.step(&mut self.shard, self.is_disk_low) {
                Some(SaveStep::Block(extent, block)) => self.written.push((extent, block)),
                Some(SaveStep::Manifest(manifest)) => {
                    self.written.retain(|it| manifest.extents.contains(&it.0));
                    self.listed = self.written.iter().map(|it| it.1.clone()).collect();
                    self.manifest = Some(manifest);
                }
                _ => {}
            }
        }
    }
}

const SALVAGED_IDS: u64 = 60;

/// A random log, and the files of two replicas that have saved at their own pace.
fn two_copies(rng: &mut SmallRng, is_disk_low: bool) -> (Logged, [Files; 2]) {
    let mut logged = Logged::new(config(), ADAGRAD, staleness());
    let churn: Churn = if rng.random() { churn } else { churn_with_retention };
    (0..rng.random_range(20..400)).for_each(|_| churn(&mut logged, rng, SALVAGED_IDS));
    let copies = [(); 2].map(|()| {
        let mut files = Files::new(rng, is_disk_low);
        logged.log.iter().for_each(|entry| files.follow(entry, rng));
        files
    });
    (logged, copies)
}

fn salvage(copies: &[Files], log: &[LogEntry]) -> SalvagedRows {
    let manifests = Vec::from_iter(copies.iter().map(|it| it.manifest.clone()));
    let mut salvager = Salvager::new(config(), &manifests, LogIndex(log.len() as u64)).unwrap();
    copies.iter().flat_map(|it| &it.listed).for_each(|block| salvager.add(block).unwrap());
    log[salvager.applied().0 as usize..].iter().for_each(|entry| salvager.apply(entry).unwrap());
    salvager.finish().unwrap()
}

#[test]
fn a_salvage_of_two_copies_is_exact_whichever_blocks_of_rows_one_has_lost() {
    for seed in 0..500 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (logged, mut copies) = two_copies(rng, false);
        assert_eq!(
            salvage(&copies[..1], &logged.log).replayed.digest(),
            logged.shard.digest(),
            "seed {seed}"
        );
        let mut scan = logged.shard.scan();
        let Some(rows) = std::iter::from_fn(|| logged.shard.next_block(&mut scan, 1)).nth(1) else {
            continue;
        };
        // A block's second byte says whether it has rows or tombstones.
        copies[seed as usize % 2].listed.retain(|block| block[1] != rows[1] || rng.random());
        assert_eq!(salvage(&copies, &logged.log).replayed.digest(), logged.shard.digest(), "seed {seed}");
    }
}

/// Salvages random logs that are cut short, and checks that a verified table has only values that its rows had at the log's
/// end or later. Returns how many tables were verified, how many others were not dropped, and how many of their rows are wrong.
fn salvage_short_logs(is_disk_low: bool) -> (u32, u32, usize) {
    let (mut verified, mut doubted, mut invented) = (0, 0, 0);
    for seed in 0..1000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (logged, copies) = two_copies(rng, is_disk_low);
        let Some(manifest) = copies[0].manifest.as_ref().filter(|it| it.position < it.consistent_at) else {
            continue;
        };
        let end = rng.random_range(manifest.position.0..manifest.consistent_at.0);
        let SalvagedRows { replayed, unverified, dropped, .. } =
            salvage(&copies[..1], &logged.log[..end as usize]);
        for table in replayed.catalog().tables.iter().map(|it| it.id) {
            let (mut original, mut unseen) =
                (Shard::new(config()), Vec::from_iter((0..SALVAGED_IDS).map(RowId)));
            for entry in &logged.log {
                original.apply(original.applied().next(), entry);
                if original.applied().0 >= end && original.catalog().table(table).is_some() {
                    // An id with no row is not salvaged, so the version that it would start from does not matter.
                    let row = |shard: &Shard, id| shard.inspect_row(table, id).filter(|it| it.0.age() > 0);
                    unseen.retain(|&id| row(&original, id) != row(&replayed, id));
                }
            }
            assert!(unseen.is_empty() || unverified.contains(&table), "seed {seed}: {unseen:?}");
            verified += u32::from(!unverified.contains(&table) && manifest.position.0 > 0);
            if dropped.contains(&table) {
                assert!(logged.shard.catalog().table(table).is_none(), "seed {seed}");
            } else if unverified.contains(&table) {
                (doubted, invented) = (doubted + 1, invented + unseen.len());
            }
        }
    }
    (verified, doubted, invented)
}

#[test]
fn a_salvage_of_a_short_log_verifies_every_table_whatever_rows_the_lost_records_removed() {
    let (verified, doubted, _) = salvage_short_logs(false);
    assert!(verified > 200 && doubted == 0, "{verified} tables, and {doubted} others");
}

#[test]
fn a_low_disk_writes_no_early_tombstones_and_its_manifest_says_so() {
    let (verified, _, invented) = salvage_short_logs(true);
    assert!(verified > 50 && invented > 0, "{verified} tables, and {invented} rows of others");
}

#[test]
fn that_check_catches_rows_that_go_before_their_tombstones() {
    let check = || embank_planted::with(Bug::RowsGoBeforeTheirTombstones, || salvage_short_logs(false));
    assert!(std::panic::catch_unwind(check).is_err());
}

#[test]
fn early_tombstones_go_with_the_next_flush() {
    let (mut saved, _) = filled();
    let count_extents = |saved: &mut Saved| {
        Disk::open(saved.disk.fs_mut().clone(), DISK).unwrap().1.manifest.unwrap().extents.len()
    };
    let mut with_lasting_ones_only = Vec::new();
    for is_disk_low in [false, true] {
        // Each removal empties an extent, and so is followed by a manifest.
        for first in (0..ROWS / 2).step_by(1000) {
            saved.logged.apply(crate::removal(TABLE, (first..first + 1000).map(RowId).collect()));
            while saved.step(is_disk_low).unwrap() {}
        }
        let before = count_extents(&mut saved);
        saved.flush(false);
        with_lasting_ones_only.push((before, count_extents(&mut saved)));
        assert!(saved.restart(0));
        saved = filled().0;
    }
    let [early, none] = with_lasting_ones_only[..] else { unreachable!() };
    assert!(early.0 > none.0 + 20 && early.1 <= none.1 + 2, "{early:?} and {none:?}");
}

const ROWS: u64 = 50_000;

/// A shard whose [`ROWS`] rows are all saved, and a writer that has made one push.
fn filled() -> (Saved, WriterId) {
    let save_config = SaveConfig { block_bytes: 4096, min_extent_bytes: 0, ..SaveConfig::default() };
    let mut saved = Saved::new(Logged::new(config(), SGD, Staleness::default()), save_config);
    let writer = saved.logged.open();
    saved.update(writer, 1, 0..ROWS);
    saved.flush(false);
    saved.bytes_written = 0;
    (saved, writer)
}

#[test]
fn rows_that_do_not_change_are_not_written_again() {
    let (mut saved, writer) = filled();
    for sequence in 2..102 {
        saved.update(writer, sequence, (0..ROWS).step_by(100));
        saved.flush(false);
    }
    assert!(saved.bytes_written <= saved.logged.shard.rows_bytes() * 21 / 20);
}

#[test]
fn even_traffic_keeps_the_extents_within_one_and_a_half_times_the_rows() {
    let ((mut saved, writer), mut rng) = (filled(), SmallRng::seed_from_u64(0));
    for sequence in 2..42 {
        saved.update(writer, sequence, (0..ROWS / 5).map(|_| rng.random_range(0..ROWS)));
        saved.flush(false);
    }
    let rows_bytes = saved.logged.shard.rows_bytes();
    assert!(saved.peak_bytes <= rows_bytes * 3 / 2, "{} of {rows_bytes}", saved.peak_bytes);
    assert!(saved.bytes_written <= 2 * 8 * rows_bytes, "{} of {rows_bytes}", saved.bytes_written);
    assert!(saved.restart(0));
}

#[test]
fn a_flush_of_half_the_rows_needs_only_a_twentieth_of_their_size_free() {
    let (mut saved, writer) = filled();
    for sequence in 2..6 {
        saved.update(writer, sequence, (sequence..ROWS).step_by(9));
        saved.flush(false);
    }
    saved.update(writer, 6, (0..ROWS).step_by(2));
    let capacity_bytes = saved.disk.fs_mut().used_bytes() + saved.logged.shard.rows_bytes() / 20;
    saved.disk.fs_mut().set_capacity(Some(capacity_bytes));
    saved.flush(true);
    let found = Disk::open(saved.disk.fs_mut().clone(), DISK).unwrap().1;
    assert_eq!(found.manifest.unwrap().position, saved.logged.shard.applied());
}

#[test]
fn a_compaction_on_a_low_disk_needs_no_room_for_an_extent_without_garbage() {
    let mut saved = Saved::new(
        Logged::new(config(), SGD, Staleness::default()),
        SaveConfig { block_bytes: 4096, ..SaveConfig::default() },
    );
    let writer = saved.logged.open();
    for (sequence, ids) in [(1, 0..10_000), (2, 10_000..15_000)] {
        saved.update(writer, sequence, ids);
        saved.flush(false);
    }
    let ids = (0..9000).map(RowId).collect();
    saved.logged.apply(crate::removal(TABLE, ids));
    let row_bytes = saved.logged.shard.rows_bytes() / 6000;
    saved.saver.begin_flush(&saved.logged.shard);
    assert_eq!(saved.saver.make_room(&saved.logged.shard, 0), Some(1000 * row_bytes));
}

#[test]
fn a_manifest_that_only_ends_an_extent_does_not_pass_for_room_that_comes_back() {
    let mut saved = Saved::new(
        Logged::new(config(), SGD, Staleness::default()),
        SaveConfig { block_bytes: 4096, ..SaveConfig::default() },
    );
    let writer = saved.logged.open();
    saved.update(writer, 1, 0..10_000);
    saved.flush(false);
    saved.update(writer, 2, 10_000..15_000);
    let Saved { saver, logged, .. } = &mut saved;
    saver.begin_flush(&logged.shard);
    while !matches!(saver.step(&mut logged.shard, true), Some(SaveStep::Block(..))) {}
    logged.apply(crate::removal(TABLE, (0..9000).map(RowId).collect()));
    let row_bytes = logged.shard.rows_bytes() / 6000;
    assert_eq!([(); 2].map(|()| saver.make_room(&logged.shard, 0)), [Some(1000 * row_bytes); 2]);
    for frees in [false, true] {
        while !matches!(saver.step(&mut logged.shard, true), Some(SaveStep::Manifest(_))) {}
        assert_eq!(saver.has_freed(), frees);
    }
}

#[test]
fn a_long_compaction_that_finds_no_room_gives_way_to_short_ones() {
    const EXTENT_BYTES: u64 = 4096;
    let mut saved = Saved::new(
        Logged::new(config(), SGD, Staleness::default()),
        SaveConfig { block_bytes: 512, min_extent_bytes: EXTENT_BYTES, ..SaveConfig::default() },
    );
    let writer = saved.logged.open();
    saved.update(writer, 1, 0..20_000);
    saved.flush(false);
    let ids = (0..20_000).step_by(2).map(RowId).collect();
    saved.logged.apply(crate::removal(TABLE, ids));
    let written_bytes = saved.bytes_written;
    while saved.bytes_written == written_bytes {
        saved.step(false).unwrap();
    }
    assert!(saved.saver.batch_bytes(&saved.logged.shard, false) > 2 * EXTENT_BYTES);

    let more_bytes = saved.saver.make_room(&saved.logged.shard, 0).unwrap();
    assert!(more_bytes <= EXTENT_BYTES, "{more_bytes}");
    let disk_bytes = saved.extent_bytes();
    saved.peak_bytes = 0;
    while saved.step(true).unwrap() {}
    assert!(
        saved.peak_bytes < disk_bytes + EXTENT_BYTES * 3 / 2 && saved.extent_bytes() < disk_bytes * 2 / 3
    );
    assert!(saved.restart(0));
}

#[test]
fn memory_and_disk_stay_flat_while_ids_drift() {
    let ((mut saved, writer), step) = (filled(), ROWS / 10);
    let mut early_memory_bytes = 0;
    for round in 0..100 {
        // A tenth of the rows stay for good, and keep the oldest extents alive.
        let oldest = (round + 1) * step..(round + 2) * step;
        saved.logged.apply(crate::removal(TABLE, oldest.map(RowId).collect()));
        saved.update(writer, round + 2, ROWS + round * step..ROWS + (round + 1) * step);
        saved.flush(false);
        early_memory_bytes = if round == 10 { saved.logged.shard.memory_bytes() } else { early_memory_bytes };
    }
    assert!(saved.logged.shard.memory_bytes() <= early_memory_bytes * 21 / 20);
    assert!(saved.peak_bytes <= saved.logged.shard.rows_bytes() * 3 / 2);
    assert!(saved.restart(0));
    assert_eq!(saved.logged.shard.table_stats(TABLE).unwrap().rows, ROWS);
}

#[test]
fn a_dropped_table_gives_its_disk_back_without_a_flush() {
    let (mut saved, _) = filled();
    saved.logged.change_catalog(|catalog| catalog.tables.clear());
    while saved.step(false).unwrap() {}
    assert_eq!(saved.extent_bytes(), 0);
    assert!(saved.restart(0));
}

#[test]
fn any_damaged_extent_is_replaced_from_memory_even_one_of_tombstones() {
    let save_config = SaveConfig { block_bytes: 200, min_extent_bytes: 500, garbage_share: 5.0 };
    for victim in 0.. {
        let mut saved = Saved::new(Logged::new(config(), SGD, Staleness::default()), save_config);
        let writer = saved.logged.open();
        saved.update(writer, 1, 0..600);
        saved.flush(false);
        saved.logged.apply(crate::removal(TABLE, [3, 100].map(RowId).into()));
        saved.update(writer, 2, 50..60);
        saved.flush(false);

        let fs = saved.disk.fs_mut();
        let names = fs.list().unwrap();
        let Some(name) = names.iter().filter(|name| name.starts_with("extent")).nth(victim) else {
            return assert!(victim > 10);
        };
        let bits = 8 * fs.size(name).unwrap() as usize;
        fs.flip_bit(name, bits - 1).unwrap();
        let found = (0..1000).find_map(|_| match saved.disk.run(Command::Scrub).unwrap() {
            Some(Completion::Scrubbed(Err(file @ Damaged::Extent(_)))) => Some(file),
            _ => None,
        });
        saved.saver.repair(found.expect("the scrub finds it"));
        while saved.step(false).unwrap() {}
        assert!(!saved.disk.fs_mut().list().unwrap().contains(name));
        assert!(saved.restart(0));
    }
}

#[test]
fn memory_and_disk_are_given_back_when_most_rows_are_removed() {
    let (mut saved, writer) = filled();
    let (memory_bytes, disk_bytes) = (saved.logged.shard.memory_bytes(), saved.extent_bytes());
    let ids = (0..ROWS).filter(|id| id % 10 > 0).map(RowId).collect();
    saved.logged.apply(crate::removal(TABLE, ids));
    saved.flush(false);
    while saved.logged.shard.shrink() {}
    // The index keeps its size, which is a quarter of what these narrow rows took.
    assert!(saved.logged.shard.memory_bytes() < memory_bytes / 2);
    assert!(saved.extent_bytes() < disk_bytes / 5);

    saved.update(writer, 2, 0..ROWS);
    assert_eq!(saved.logged.shard.table_stats(TABLE).unwrap().versions, ROWS + ROWS / 10);
    assert!(saved.restart(0));
}

#[test]
fn the_tombstones_that_a_restart_keeps_count_as_memory_until_it_ends() {
    let (mut saved, _) = filled();
    saved.logged.apply(crate::removal(TABLE, (0..ROWS / 100).map(RowId).collect()));
    saved.flush(false);
    let (mut disk, found) = Disk::open(saved.disk.fs_mut().clone(), DISK).unwrap();
    let manifest = found.manifest.unwrap();
    let mut loader = Loader::new(config(), saved.config, manifest.header).unwrap();
    let Ok(Some(Completion::Loaded(blocks))) = disk.run(Command::Load { bytes: usize::MAX }) else {
        panic!()
    };
    blocks.iter().for_each(|(extent, block)| loader.add_saved(*extent, block).unwrap());
    let loading_bytes = loader.shard().memory_bytes();
    let (shard, _) = loader.finish(manifest.consistent_at).unwrap();
    assert!(loading_bytes >= shard.memory_bytes() + ROWS / 100 * 16);
}
