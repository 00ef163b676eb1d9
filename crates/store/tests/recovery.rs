//! What a disk holds after power cuts, torn writes, flipped bits and cut files.

use std::io;

use bytes::Bytes;
use embank_store::{
    Command, Completion, Disk, DiskConfig, ExtentId, Fs, Manifest, RealFs, Record, Recovered, Save,
    SharedReserve, SimFs,
};
use embank_wire::{Epoch, LogIndex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SMALL: DiskConfig = DiskConfig { log_file_bytes: 300, reserve_bytes: 0 };

fn record(epoch: u64, index: u64) -> Record {
    let payload = format!("{epoch}/{index} ").repeat((index * 7 % 9) as usize).into();
    Record { epoch: Epoch(epoch), index: LogIndex(index), payload }
}

fn append(epoch: u64, indices: impl IntoIterator<Item = u64>, committed: u64) -> Command {
    let records = indices.into_iter().map(|index| record(epoch, index)).collect();
    Command::Append { records, committed: LogIndex(committed) }
}

/// A manifest, and the blocks of its extents.
type Rows = (Manifest, Vec<(ExtentId, Bytes)>);

/// The commands that write two extents beside those of `kept`, and what the disk then holds.
fn save(position: u64, consistent_at: u64, kept: Vec<(ExtentId, Bytes)>) -> (Vec<Command>, Rows) {
    let ids: Vec<_> = ExtentId::all().filter(|id| kept.iter().all(|(used, _)| used != id)).take(2).collect();
    let text = |block| format!("rows {block} at {position}/{}", kept.len()).repeat(block);
    let new = [0, 1, 2].map(|block| (ids[block / 2], Bytes::from(text(block))));
    let blocks = [kept, new.to_vec()].concat();
    let mut extents: Vec<_> = blocks.iter().map(|(id, _)| *id).collect();
    extents.dedup();
    let header = format!("at {position}").into();
    let manifest =
        Manifest { position: LogIndex(position), consistent_at: LogIndex(consistent_at), header, extents };
    let first = Save { blocks: new[..1].to_vec(), manifest: None };
    let last = Save { blocks: new[1..].to_vec(), manifest: Some(manifest.clone()) };
    (vec![Command::Save(first), Command::Save(last)], (manifest, blocks))
}

fn replace_rows(position: u64, consistent_at: u64) -> Vec<Command> {
    save(position, consistent_at, Vec::new()).0
}

const SYNC: Command = Command::Sync { ticket: 0 };

/// All that a restarted replica can learn from a disk.
#[derive(Debug, PartialEq)]
struct Found {
    recovered: Recovered,
    records: Vec<Record>,
    /// `None` if the manifest or an extent is missing or damaged.
    blocks: Option<Vec<(ExtentId, Bytes)>>,
}

fn reopen<F: Fs>(fs: F) -> (Disk<F>, Found) {
    let (mut disk, recovered) = Disk::open(fs, SMALL).unwrap();
    let mut records: Vec<Record> = Vec::new();
    loop {
        let from = records.last().map_or(recovered.base.1, |last| last.index).next();
        match disk.run(Command::Read { from, max_bytes: 150 }).unwrap() {
            Some(Completion::Records { records: more, .. }) if !more.is_empty() => records.extend(more),
            _ => break,
        }
    }
    let mut blocks = recovered.manifest.as_ref().map(|_| Vec::new());
    while let Some(so_far) = &mut blocks {
        match disk.run(Command::Load { bytes: 1 }).unwrap().unwrap() {
            Completion::Loaded(more) if more.is_empty() => break,
            Completion::Loaded(more) => {
                more.into_iter().for_each(|(place, block)| so_far.insert(0, (place.extent(), block)))
            }
            _ => blocks = None,
        }
    }
    assert_eq!(records.last().map_or(recovered.base, |last| (last.epoch, last.index)), recovered.last);
    (disk, Found { recovered, records, blocks })
}

/// Three log files in two epochs, all synced, and two extents.
fn fill<F: Fs>(fs: F) -> F {
    let (mut disk, _) = Disk::open(fs, SMALL).unwrap();
    for index in 1..=11 {
        disk.run_batch([append(1 + index / 6, [index], index - 1), SYNC]).unwrap();
    }
    disk.run_batch(replace_rows(2, 4)).unwrap();
    disk.into_fs()
}

#[test]
fn a_real_folder_gives_back_what_a_simulated_one_does() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("new/shard");
    drop(fill(RealFs::open(&path).unwrap()));
    let (_, found) = reopen(RealFs::open(&path).unwrap());
    assert_eq!(found, reopen(fill(SimFs::default())).1);
    assert_eq!(found.records, (1..=11).map(|index| record(1 + index / 6, index)).collect::<Vec<_>>());
    assert_eq!(found.recovered.epochs, [(Epoch(1), LogIndex(1)), (Epoch(2), LogIndex(6))]);
    assert_eq!(found.recovered.committed, LogIndex(10));
    assert_eq!(found.recovered.manifest.zip(found.blocks), Some(save(2, 4, Vec::new()).1));
}

#[test]
fn no_flipped_bit_loses_or_alters_a_synced_record_in_silence() {
    let mut intact = fill(SimFs::default());
    let (_, whole) = reopen(intact.clone());
    let names = intact.list().unwrap();
    assert!(names.len() >= 4, "{names:?}");
    for name in names {
        for bit in 0..intact.size(&name).unwrap() as usize * 8 {
            let mut fs = intact.clone();
            fs.flip_bit(&name, bit).unwrap();
            let (_, found) = reopen(fs);
            if name == "unsynced" {
                assert_eq!(found, whole);
            } else if !name.starts_with("log") {
                assert_eq!((found.blocks, &found.records), (None, &whole.records), "bit {bit}");
            } else if found.recovered.damage.is_none() {
                // Only a seal can be hit without harm.
                assert_eq!((found.records, found.blocks), (whole.records.clone(), whole.blocks.clone()));
            }
        }
    }
}

#[test]
fn a_file_cut_at_any_offset_is_noticed_or_leaves_a_true_prefix_of_the_log() {
    let mut intact = fill(SimFs::default());
    let (_, whole) = reopen(intact.clone());
    let names = intact.list().unwrap();
    let newest = names.iter().filter(|name| name.starts_with("log")).max().unwrap();
    for name in &names {
        for length in 0..intact.size(name).unwrap() {
            let mut fs = intact.clone();
            fs.truncate(name, length).unwrap();
            let (_, found) = reopen(fs);
            if name == "unsynced" {
                assert_eq!(found, whole);
            } else if !name.starts_with("log") {
                assert_eq!(found.blocks, None);
            } else if found.recovered.damage.is_none() {
                // A shorter newest file is a disk rolled back, which only a peer can expose.
                assert!(whole.records.starts_with(&found.records));
                assert!(name == newest || found.records == whole.records, "{name} cut to {length}");
            }
        }
    }
}

#[test]
fn a_flip_in_records_that_were_never_synced_is_a_torn_tail() {
    let (mut disk, _) = Disk::open(SimFs::default(), DiskConfig::default()).unwrap();
    disk.run_batch([append(1, 1..=2, 0), SYNC]).unwrap();
    let name = disk.fs_mut().list().unwrap().remove(0);
    let synced_bytes = disk.fs_mut().size(&name).unwrap() as usize;
    disk.run(append(1, 3..=6, 0)).unwrap();
    let mut intact = disk.into_fs();
    for byte in synced_bytes..intact.size(&name).unwrap() as usize {
        let mut fs = intact.clone();
        fs.flip_bit(&name, byte * 8).unwrap();
        let (_, found) = reopen(fs);
        assert_eq!(found.recovered.damage, None);
        assert!((2..6).contains(&found.records.len()));
    }
}

#[test]
fn a_damaged_disk_keeps_its_files_until_it_is_written_and_is_then_as_new() {
    let mut fs = fill(SimFs::default());
    let names = fs.list().unwrap();
    let oldest = names.iter().find(|name| name.starts_with("log")).unwrap();
    fs.flip_bit(oldest, 800).unwrap();
    let (mut disk, found) = reopen(fs);
    assert!(found.recovered.damage.unwrap().contains(oldest));
    assert_eq!(disk.fs_mut().list().unwrap(), names);

    disk.run_batch([append(3, [1], 0), SYNC]).unwrap();
    let (_, found) = reopen(disk.into_fs());
    assert_eq!((found.recovered.damage, found.records, found.blocks), (None, vec![record(3, 1)], None));
}

#[test]
fn a_full_disk_refuses_rows_and_loses_nothing() {
    let mut fs = fill(SimFs::default());
    let (_, before) = reopen(fs.clone());
    fs.set_capacity(Some(fs.used_bytes() + 60));
    let (mut disk, _) = reopen(fs);
    assert_eq!(disk.run_batch(replace_rows(9, 10)).unwrap().last(), Some(&Completion::NoRoom));
    disk.fs_mut().set_capacity(Some(0));
    assert_eq!(reopen(disk.into_fs()).1, before);
}

#[test]
fn rows_that_were_refused_are_taken_once_there_is_room() {
    let (mut disk, _) = reopen(fill(SimFs::default()));
    let (commands, rows) = save(9, 10, Vec::new());
    for command in commands {
        disk.fs_mut().set_capacity(Some(0));
        assert_eq!(disk.run(command.clone()).unwrap(), Some(Completion::NoRoom));
        disk.fs_mut().set_capacity(None);
        assert_eq!(disk.run(command).unwrap(), Some(Completion::Saved));
    }
    let (_, found) = reopen(disk.into_fs());
    assert_eq!(found.recovered.manifest.zip(found.blocks), Some(rows));
}

#[test]
fn replicas_take_turns_with_the_reserve_and_the_log_does_not_stop_the_one_that_has_begun() {
    let (reserve, config) = (SharedReserve::default(), DiskConfig { reserve_bytes: 80_000, ..SMALL });
    let mut disks = [(); 2].map(|()| Disk::open(fill(SimFs::default()), config).unwrap().0.sharing(&reserve));
    let saves = replace_rows(9, 10);
    let mut is_saved = |at: usize, part: usize, free_bytes: u64| {
        let (disk, Command::Save(save)) = (&mut disks[at], saves[part].clone()) else { unreachable!() };
        let capacity_bytes = disk.fs_mut().used_bytes() + free_bytes;
        disk.fs_mut().set_capacity(Some(capacity_bytes));
        assert_eq!(disk.run(saves[part].clone()).unwrap(), Some(Completion::NoRoom));
        disk.run(Command::SaveToMakeRoom { save, more_bytes: 5000 }).unwrap() == Some(Completion::Saved)
    };
    assert!(!is_saved(1, 0, 12_000), "an eighth is for the log");
    assert!(is_saved(0, 0, 20_000));
    assert!(!is_saved(1, 0, 20_000));
    assert!(is_saved(0, 1, 12_000));
    assert!(is_saved(1, 0, 20_000), "a manifest ends a turn");
    assert!(!is_saved(1, 1, 0));
    assert!(is_saved(0, 0, 20_000), "and so does a refusal");
}

#[test]
fn an_extent_that_is_missing_or_is_another_is_noticed_and_the_rest_are_kept() {
    let mut intact = fill(SimFs::default());
    let names = intact.list().unwrap();
    let mut other = reopen(SimFs::default()).0;
    other.run_batch([vec![append(1, 1..=4, 4)], replace_rows(3, 4)].concat()).unwrap();
    for name in names.iter().filter(|name| name.starts_with("extent")) {
        let mut fs = intact.clone();
        fs.remove(name).unwrap();
        let (mut disk, found) = reopen(fs);
        assert_eq!((found.blocks, disk.fs_mut().list().unwrap().len()), (None, names.len() - 1));

        // Sound in itself, and with the right name and length.
        let (mut fs, bytes) = (intact.clone(), other.fs_mut().read(name, 0, usize::MAX).unwrap());
        assert_eq!(fs.size(name).unwrap(), bytes.len() as u64);
        fs.write(name, 0, &mut [io::IoSlice::new(&bytes)]).unwrap();
        assert_eq!(reopen(fs).1.blocks, None);
    }
}

#[test]
fn trimming_bounds_the_disk_however_long_the_log_runs() {
    let (mut disk, _) = Disk::open(SimFs::default(), SMALL).unwrap();
    for index in 1..2000 {
        disk.run_batch([append(1, [index], index), SYNC]).unwrap();
        if index % 20 == 0 {
            disk.run_batch(replace_rows(index, index)).unwrap();
            disk.run(Command::Trim { through: LogIndex(index) }).unwrap();
        }
        let fs = disk.fs_mut();
        assert!(fs.size("unsynced").unwrap() <= 40);
        let (rows, log): (Vec<_>, Vec<_>) = fs
            .list()
            .unwrap()
            .into_iter()
            .filter(|name| name != "unsynced")
            .partition(|name| name == "manifest" || name.starts_with("extent"));
        let mut bytes_of = |names: &[String]| names.iter().map(|name| fs.size(name).unwrap()).sum::<u64>();
        // 3000, less the 102 bytes that the rows took as one segment.
        assert!(bytes_of(&log) < 2898);
        // The size of one manifest and its two extents.
        assert!(bytes_of(&rows) <= 195);
    }
}

#[test]
fn trimmed_files_are_kept_for_reuse_only_while_the_disk_has_room() {
    let (mut disk, _) = reopen(fill(SimFs::default()));
    let before = disk.fs_mut().list().unwrap().len();
    disk.run_batch([replace_rows(10, 10), vec![Command::Trim { through: LogIndex(10) }]].concat()).unwrap();
    assert_eq!(disk.fs_mut().list().unwrap().len(), before);

    disk.fs_mut().set_capacity(Some(1 << 20));
    disk.run(append(2, [12], 11)).unwrap();
    assert!(disk.fs_mut().list().unwrap().iter().all(|name| !name.starts_with("spare")));
}

#[test]
fn a_long_log_leaves_only_the_spare_files_that_a_short_one_can_use() {
    let folder = tempfile::tempdir().unwrap();
    let (mut disk, _) = Disk::open(RealFs::open(folder.path()).unwrap(), DiskConfig::default()).unwrap();
    let payload = Bytes::from(vec![7; 8 << 20]);
    for index in 1..=33 {
        let records = vec![Record { payload: payload.clone(), ..record(1, index) }];
        disk.run(Command::Append { records, committed: LogIndex(index) }).unwrap();
    }
    disk.run_batch([replace_rows(33, 33), vec![Command::Trim { through: LogIndex(33) }]].concat()).unwrap();
    let fs = disk.fs_mut();
    let spares = fs.list().unwrap().into_iter().filter(|name| name.starts_with("spare"));
    assert!(spares.map(|name| fs.size(&name).unwrap()).sum::<u64>() <= 160 << 20);
}

/// What a disk has been told, and how much of that it has promised to keep.
#[derive(Clone, Default)]
struct Model {
    /// Every record since the last reset, and first the one that the reset named.
    log: Vec<(Epoch, LogIndex)>,
    synced: u64,
    committed: u64,
    rows: Option<Rows>,
    epoch: u64,
}

impl Model {
    fn last(&self) -> u64 {
        self.log.last().unwrap().1.0
    }

    fn next_commands(&mut self, rng: &mut SmallRng) -> Vec<Command> {
        let last = self.last();
        match rng.random_range(0..20) {
            0..9 => {
                let indices = last + 1..=last + rng.random_range(1..4);
                self.log.extend(indices.clone().map(|index| (Epoch(self.epoch), LogIndex(index))));
                self.committed = rng.random_range(self.committed..=last);
                vec![append(self.epoch, indices, self.committed)]
            }
            9..14 => {
                self.synced = last;
                vec![SYNC]
            }
            14..16 => {
                let after = rng.random_range(self.committed..=last);
                self.log.retain(|record| record.1.0 <= after);
                (self.synced, self.epoch) = (self.synced.min(after), self.epoch + 1);
                vec![Command::Truncate { after: LogIndex(after) }]
            }
            16..19 => {
                let oldest = self.rows.as_ref().map_or(self.log[0].1, |(manifest, _)| manifest.position).0;
                let position = LogIndex(rng.random_range(oldest..=self.committed));
                let mut kept = self.rows.take().map(|(_, blocks)| blocks).unwrap_or_default();
                let keeps: u64 = rng.random();
                kept.retain(|(extent, _)| keeps >> (extent.number() % 64) & 1 == 1);
                let (commands, rows) = save(position.0, self.committed, kept);
                self.rows = Some(rows);
                let false_start = [commands[0].clone(), Command::AbandonExtents];
                let false_start = &false_start[..2 * usize::from(rng.random_bool(0.2))];
                [false_start, &commands, &[Command::Trim { through: position }]].concat()
            }
            _ => {
                let (epoch, index) = (self.epoch + 1, rng.random_range(0..100));
                let after = (Epoch(epoch), LogIndex(index));
                *self = Self { log: vec![after], synced: index, committed: index, rows: None, epoch };
                vec![Command::Reset { after }]
            }
        }
    }

    fn has_log_of(&self, found: &Found) -> bool {
        let from_base: Vec<_> =
            self.log.iter().skip_while(|&&record| record != found.recovered.base).collect();
        !from_base.is_empty()
            && found.records.len() < from_base.len()
            && found
                .records
                .iter()
                .zip(&from_base[1..])
                .all(|(found, told)| *found == record(told.0.0, told.1.0))
    }
}

#[test]
fn a_power_cut_at_any_step_keeps_all_that_was_synced_and_revives_nothing() {
    cut_the_power_at_any_step(|commands, _| commands);
}

#[test]
fn and_so_it_does_if_log_files_are_ended_early() {
    cut_the_power_at_any_step(|mut commands, rng| {
        commands.extend(rng.random_bool(0.3).then_some(Command::EndLogFile));
        commands
    });
}

fn cut_the_power_at_any_step(vary: fn(Vec<Command>, &mut SmallRng) -> Vec<Command>) {
    for seed in 0..300 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut model = Model { log: vec![Default::default()], ..Model::default() };
        let (mut disk, _) = reopen(SimFs::default());
        for _ in 0..30 {
            disk.fs_mut().fail_after(rng.random_range(0..40));
            let mut before;
            loop {
                before = model.clone();
                let outcome: io::Result<_> = disk.run_batch(vary(model.next_commands(&mut rng), &mut rng));
                if outcome.is_err() {
                    break;
                }
            }
            let mut fs = disk.into_fs();
            fs.crash(rng.random());
            // The power may fail again during recovery.
            fs.fail_after(rng.random_range(0..6));
            let _ = Disk::open(&mut fs, SMALL);
            fs.crash(rng.random());

            let found;
            (disk, found) = reopen(fs);
            let Recovered { base, last, committed, ref manifest, ref damage, .. } = found.recovered;
            assert_eq!(*damage, None, "seed {seed}");
            let is_reset = model.log[0] != before.log[0];
            let kept = if is_reset && !model.has_log_of(&found) {
                before.synced
            } else {
                model.synced.min(before.synced)
            };
            assert!(model.has_log_of(&found) || before.has_log_of(&found), "seed {seed}");
            assert!(last.1.0 >= kept && committed.0 <= model.committed.max(before.committed), "seed {seed}");
            let rows = manifest.clone().map(|manifest| (manifest, found.blocks.clone().unwrap()));
            assert!(rows == model.rows || rows == before.rows, "seed {seed}");
            let files = disk.fs_mut().list().unwrap().into_iter().filter(|name| name.starts_with("extent"));
            assert_eq!(files.count(), manifest.as_ref().map_or(0, |it| it.extents.len()), "seed {seed}");

            let log = [base].into_iter().chain(found.records.iter().map(|it| (it.epoch, it.index))).collect();
            model = Model { log, synced: last.1.0, committed: committed.0, rows, epoch: model.epoch + 1 };
        }
    }
}

#[test]
fn records_whose_sync_failed_are_durable_once_a_restart_has_found_them() {
    for is_full in [false, true] {
        let (mut disk, _) = reopen(fill(SimFs::default()));
        disk.run(append(2, 12..=14, 11)).unwrap();
        // The process ends in its failing sync, and the records stay in the page cache.
        disk.fs_mut().fail_after(0);
        assert!(disk.run(SYNC).is_err());
        let mut fs = disk.into_fs();
        fs.fail_after(u64::MAX);
        fs.set_capacity(is_full.then_some(0));

        let (mut disk, found) = reopen(fs);
        assert_eq!(found.recovered.last.1, LogIndex(14));
        disk.fs_mut().set_capacity(None);
        disk.run_batch([append(2, [15], 14), SYNC]).unwrap();
        for seed in 0..20 {
            let mut fs = disk.fs_mut().clone();
            fs.crash(seed);
            let Recovered { damage, last, .. } = reopen(fs).1.recovered;
            assert_eq!((damage, last.1), (None, LogIndex(15)));
        }
    }
}

#[test]
fn a_failed_sync_leaves_nothing_in_the_log_that_cannot_be_read() {
    let (mut disk, before) = reopen(fill(SimFs::default()));
    disk.run(append(2, 12..=14, 11)).unwrap();
    disk.fs_mut().fail_next_sync();
    assert!(disk.run(SYNC).is_err());
    disk.fs_mut().evict_pages();
    let (_, found) = reopen(disk.into_fs());
    assert_eq!((found.recovered.damage, found.records, found.blocks), (None, before.records, before.blocks));
}

#[test]
fn no_error_in_a_restart_costs_a_synced_record_whose_seal_was_lost() {
    let mut intact = fill(SimFs::default());
    let (_, whole) = reopen(intact.clone());
    let newest = intact.list().unwrap().into_iter().filter(|name| name.starts_with("log")).max().unwrap();
    let unsealed_bytes = intact.size(&newest).unwrap() - 1;
    intact.truncate(&newest, unsealed_bytes).unwrap();
    for seed in 0..400 {
        let mut fs = intact.clone();
        fs.set_capacity((seed % 2 == 0).then_some(0));
        match seed / 2 % 20 {
            0 => fs.fail_next_sync(),
            changes => fs.fail_after(changes),
        }
        let _ = Disk::open(&mut fs, SMALL);
        fs.crash(seed);
        assert_eq!(reopen(fs).1.records, whole.records, "seed {seed}");
    }
}

#[test]
fn a_replica_that_had_no_log_yet_opens_on_a_full_disk() {
    let mut fs = SimFs::default();
    fs.set_capacity(Some(0));
    let (mut disk, found) = reopen(fs);
    assert_eq!(found.recovered, Recovered::default());
    disk.fs_mut().set_capacity(None);
    disk.run_batch([append(1, [1], 0), SYNC]).unwrap();
    assert_eq!(reopen(disk.into_fs()).1.records, [record(1, 1)]);
}

#[test]
fn no_record_is_cut_off_in_silence_after_a_clean_stop() {
    let (disk, whole) = reopen(fill(SimFs::default()));
    let mut intact = disk.close().unwrap();
    intact.crash(0);
    let newest = intact.list().unwrap().into_iter().filter(|name| name.starts_with("log")).max().unwrap();
    for length in 0..=intact.size(&newest).unwrap() {
        let mut fs = intact.clone();
        if length == 0 { fs.remove(&newest) } else { fs.truncate(&newest, length) }.unwrap();
        // A second start must not be taken in either.
        let (mut disk, found) = reopen(reopen(fs).0.into_fs());
        assert!(found.recovered.damage.is_some() || found.records == whole.records, "cut to {length}");

        // The note must not outlive the log that it is about.
        let last = found.recovered.committed.0;
        disk.run(Command::Truncate { after: LogIndex(last) }).unwrap();
        disk.run_batch([append(3, last + 1..=1, 0), SYNC]).unwrap();
        disk.fs_mut().crash(length);
        assert_eq!(reopen(disk.into_fs()).1.recovered.damage, None);
    }
}

#[test]
fn no_fault_in_a_clean_stop_or_after_it_makes_a_sound_folder_look_damaged() {
    let stopped = reopen(fill(SimFs::default())).0.close().unwrap();
    let next_lives = [
        vec![],
        vec![Command::Truncate { after: LogIndex(10) }],
        vec![Command::Reset { after: (Epoch(1), LogIndex(3)) }, append(3, [4], 3)],
        vec![append(2, 12..=20, 11), SYNC, Command::Truncate { after: LogIndex(11) }],
    ];
    for (commands, changes) in next_lives.iter().flat_map(|it| (0..40).map(move |changes| (it, changes))) {
        for seed in 0..8 {
            let mut fs = stopped.clone();
            fs.set_capacity((seed == 7).then(|| fs.used_bytes()));
            fs.fail_after(changes);
            let _ = Disk::open(&mut fs, SMALL).and_then(|(mut disk, _)| {
                disk.run_batch(commands.clone())?;
                disk.close().map(drop)
            });
            fs.fail_after(u64::MAX);
            for power_is_cut in [seed > 0, true] {
                power_is_cut.then(|| fs.crash(seed));
                let damage = Disk::open(&mut fs, SMALL).unwrap().1.damage;
                assert_eq!(damage, None, "{commands:?}, {changes} changes, seed {seed}");
            }
        }
    }
}

#[test]
fn a_log_that_is_put_back_after_a_start_without_it_is_sound() {
    let (mut disk, found) = reopen(fill(SimFs::default()));
    disk.run_batch(save(5, 5, found.blocks.unwrap()).0).unwrap();
    disk.run(Command::Trim { through: LogIndex(5) }).unwrap();
    let mut intact = disk.close().unwrap();
    let logs = Vec::from_iter(intact.list().unwrap().into_iter().filter(|name| name.starts_with("log")));
    assert!(logs[0].ends_with('1'), "{logs:?}");

    let mut fs = intact.clone();
    logs.iter().for_each(|name| fs.remove(name).unwrap());
    assert!(Disk::open(&mut fs, SMALL).unwrap().1.damage.is_some());
    for name in &logs {
        fs.create(name).unwrap();
        fs.write_if_room(name, 0, &intact.read(name, 0, usize::MAX).unwrap()).unwrap();
    }
    assert_eq!(reopen(fs).1, reopen(intact).1);
}

#[test]
fn a_log_is_sound_though_a_failed_syncs_pages_were_neither_cut_off_nor_kept() {
    let (mut disk, before) = reopen(fill(SimFs::default()));
    disk.run(append(2, [12], 11)).unwrap();
    disk.fs_mut().fail_after(0);
    assert!(disk.run(SYNC).is_err());
    let mut fs = disk.into_fs();
    fs.fail_after(u64::MAX);
    fs.evict_pages();

    let mut mounted_again = fs.clone();
    mounted_again.crash(0);
    assert_eq!(reopen(mounted_again).1.records, before.records);
    assert_eq!(reopen(fs).1.records, before.records);
}

#[test]
#[should_panic(
    expected = "known issue: A failed sync can pass for damage where the kernel does not tell one mounting of a disk from the next"
)]
fn and_so_it_is_on_a_system_that_does_not_tell_of_its_mounts() {
    let mut fs = fill(SimFs::default());
    fs.hide_boot_id();
    let (mut disk, before) = reopen(fs);
    disk.run(append(2, [12], 11)).unwrap();
    disk.fs_mut().fail_after(0);
    assert!(disk.run(SYNC).is_err());
    let mut fs = disk.into_fs();
    fs.fail_after(u64::MAX);
    fs.evict_pages();
    let (disk, found) = Disk::open(fs, SMALL).unwrap();

    let mut mounted_again = disk.into_fs();
    mounted_again.crash(0);
    assert_eq!(reopen(mounted_again).1.records, before.records, "nothing is lost");
    if found.damage.is_some() {
        panic!(
            "known issue: A failed sync can pass for damage where the kernel does not tell one mounting of a disk from the next"
        );
    }
}

#[test]
fn a_bad_sector_under_the_last_synced_records_is_still_damage() {
    for (is_note_old, records) in [(false, 1), (false, 200), (true, 200)] {
        let (mut disk, _) = Disk::open(fill(SimFs::default()), DiskConfig::default()).unwrap();
        let name = disk.fs_mut().list().unwrap().into_iter().rfind(|name| name.starts_with("log")).unwrap();
        let start = disk.fs_mut().size(&name).unwrap() as usize;
        disk.run(append(2, 12..12 + records, 11)).unwrap();
        let old_note = disk.fs_mut().read("unsynced", 0, usize::MAX).unwrap();
        disk.run(SYNC).unwrap();
        let mut fs = disk.into_fs();
        // As after a power cut. The seal, which is on a later page, then shows the sync.
        is_note_old.then(|| fs.write_if_room("unsynced", 0, &old_note).unwrap());
        fs.spoil(&name, start..if is_note_old { start + 1 } else { usize::MAX }).unwrap();
        assert!(Disk::open(fs, SMALL).unwrap().1.damage.is_some(), "{is_note_old}, {records}");
    }
}

#[test]
fn a_note_from_before_a_power_cut_excuses_no_bad_sector() {
    let (mut disk, _) = Disk::open(fill(SimFs::default()), DiskConfig::default()).unwrap();
    let name = disk.fs_mut().list().unwrap().into_iter().rfind(|name| name.starts_with("log")).unwrap();
    let start = disk.fs_mut().size(&name).unwrap() as usize;
    disk.run(append(2, [12], 11)).unwrap();
    // The kernel happens to write the note back now, and not again.
    disk.fs_mut().sync("unsynced").unwrap();
    disk.fs_mut().sync_names().unwrap();
    disk.run_batch([SYNC]).unwrap();
    disk.run_batch([append(2, [13], 12), SYNC]).unwrap();
    for seed in 0..16 {
        let mut fs = disk.fs_mut().clone();
        fs.crash(seed);
        fs.spoil(&name, start..usize::MAX).unwrap();
        let found = Disk::open(fs, SMALL).unwrap().1;
        assert!(found.damage.is_some(), "seed {seed}: the log ends at {:?}", found.last);
    }
}
