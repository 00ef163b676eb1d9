//! The log: a run of files with consecutive serial numbers, each taking up where the last left off.
//!
//! A file is synced before the next is made, so only the newest can be torn. Files before a gap in the
//! serial numbers were being removed when the process died; a reset leaves such a gap on purpose.
//!
//! Some trimmed files are kept as spares and written over. That needs no new pages and no change to the file
//! system's journal, which are most of the cost of an append.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use embank_wire::{Epoch, LogIndex};
use zerocopy::IntoBytes;

use super::checked::DRAFT_SUFFIX;
use super::log_file::{LogFile, Watermarks};
use super::log_reader::{AtDamage, SoundLog};
use super::unsynced::{self, UnsyncedNote};
use super::{Manifest, Record, Recovered, tip};
use crate::Fs;

/// The most that spare files may hold. They are kept only while the disk has this much free, too.
const MAX_SPARE_BYTES: u64 = 1 << 30;
/// No more are of use than the log grows by from one flush to the next: this much, or that part of the rows.
const FEW_SPARE_BYTES: u64 = 160 << 20;
const SPARE_PART: u64 = 5;

pub(super) struct DiskLog {
    /// Synced and full, oldest first.
    closed: VecDeque<LogFile>,
    newest: LogFile,
    /// The name and length of each spare file. They are named like drafts, so a restart removes them.
    spares: Vec<(String, u64)>,
    watermarks: Watermarks,
    /// The records up to here have been let go, though their file may still be there.
    trimmed: LogIndex,
    unsynced: UnsyncedNote,
}

impl DiskLog {
    /// Checks every record, cuts off a torn tail and makes the rest durable.
    pub fn open(fs: &mut impl Fs) -> io::Result<(Self, Recovered)> {
        let serials = serials(fs)?;
        let run_start = serials.windows(2).rposition(|pair| pair[0] + 1 != pair[1]).map_or(0, |gap| gap + 1);
        let (leftovers, run) = serials.split_at(run_start);

        if let Some(&newest) = run.last() {
            unsynced::cut_if_unreadable(fs, newest)?;
        }
        let SoundLog { mut runs, marks: found } = SoundLog::read(fs, run, AtDamage::Stop)?;
        let mut closed = VecDeque::from(runs.pop().unwrap_or_default());
        // Before anything is written, so that a log which is put back does not meet one that was made meanwhile.
        tip::check(fs, closed.back().map(|newest| newest.last().1).unwrap_or_default())?;
        let newest = match closed.pop_back() {
            Some(newest) => newest.write_again(fs, found.synced)?,
            None => LogFile::create(fs, 0, Default::default(), None)?,
        };
        let (spares, watermarks, trimmed, unsynced) = Default::default();
        let mut log = Self { closed, newest, spares, watermarks, trimmed, unsynced };
        let (base, last) = (log.base(), log.newest.last());
        log.watermarks.committed = found.committed.clamp(base.1, last.1);
        log.cut_newest(fs)?;
        remove_all(fs, leftovers)?;

        let mut epochs: Vec<_> = Vec::new();
        for record in log.files().flat_map(LogFile::records) {
            if epochs.last().is_none_or(|&(epoch, _)| epoch != record.0) {
                epochs.push(record);
            }
        }
        let (committed, log_bytes) = (log.watermarks.committed, log.files().map(LogFile::bytes).sum());
        Ok((log, Recovered { base, last, epochs, committed, log_bytes, ..Recovered::default() }))
    }

    /// Replaces whatever log there is with an empty one that follows `base`.
    pub fn start_anew(fs: &mut impl Fs, base: (Epoch, LogIndex)) -> io::Result<Self> {
        let old = serials(fs)?;
        let newest = LogFile::create(fs, old.last().map_or(0, |serial| serial + 2), base, None)?;
        remove_all(fs, &old)?;
        let mut unsynced = UnsyncedNote::default();
        unsynced.note_sync(fs, &newest)?;
        Ok(Self {
            closed: VecDeque::new(),
            spares: Vec::new(),
            newest,
            watermarks: Watermarks { synced: base.1, committed: base.1 },
            trimmed: base.1,
            unsynced,
        })
    }

    pub fn covers(&self, manifest: &Manifest) -> bool {
        self.base().1 <= manifest.position
            && manifest.position <= manifest.consistent_at
            && manifest.consistent_at <= self.last()
    }

    pub fn append(
        &mut self,
        fs: &mut impl Fs,
        records: &[Record],
        committed: LogIndex,
        file_bytes: u64,
    ) -> io::Result<()> {
        if self.newest.bytes() >= file_bytes {
            self.end_file(fs)?;
        }
        self.free_spares_if_disk_is_low(fs)?;
        let offset = self.newest.bytes();
        let mut headers = Vec::with_capacity(records.len());
        for record in records {
            // A replica that is catching up may hear of commits beyond what it has.
            self.watermarks.committed = self.watermarks.committed.max(committed.min(record.index));
            headers.push(self.newest.add(record, self.watermarks));
        }
        self.watermarks.committed = self.watermarks.committed.max(committed.min(self.last()));
        self.unsynced.note_append(fs, &self.newest)?;
        let parts =
            headers.iter().zip(records).flat_map(|(header, record)| [header.as_bytes(), &record.payload]);
        fs.write(&self.newest.name, offset, &mut parts.map(IoSlice::new).collect::<Vec<_>>())
    }

    pub fn sync(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        if self.watermarks.synced == self.last() {
            return Ok(());
        }
        self.sync_and_seal(fs).inspect_err(|_| {
            // Once the kernel forgets the pages that it could not write, reading them may fail, which is damage.
            self.newest.cut(self.watermarks.synced);
            let _ = fs.truncate(&self.newest.name, self.newest.bytes());
        })
    }

    pub fn truncate(&mut self, fs: &mut impl Fs, after: LogIndex) -> io::Result<()> {
        if after >= self.last() {
            return Ok(());
        }
        assert!(after >= self.watermarks.committed, "committed records are never truncated");
        while self.newest.base().1 > after {
            // One at a time, or a crash could leave a gap with the wrong files after it.
            fs.remove(&self.newest.name)?;
            fs.sync_names()?;
            self.newest = self.closed.pop_back().expect("the log's base is committed");
        }
        self.newest.cut(after);
        self.cut_newest(fs)
    }

    /// Keeps as many spare files as are of use to a replica whose extents take `rows_bytes`.
    pub fn trim(&mut self, fs: &mut impl Fs, through: LogIndex, rows_bytes: u64) -> io::Result<()> {
        self.trimmed = through;
        let max_bytes = (rows_bytes / SPARE_PART).clamp(FEW_SPARE_BYTES, MAX_SPARE_BYTES);
        while self.spare_bytes() > max_bytes
            && let Some((name, _)) = self.spares.pop()
        {
            fs.remove(&name)?;
        }
        if self.closed.front().is_none_or(|oldest| oldest.last().1 > through) {
            return Ok(());
        }
        while let Some(oldest) = self.closed.pop_front_if(|oldest| oldest.last().1 <= through) {
            if self.spare_bytes() + oldest.bytes() > max_bytes {
                fs.remove(&oldest.name)?;
                continue;
            }
            let name = format!("spare-{}{DRAFT_SUFFIX}", oldest.serial);
            fs.rename(&oldest.name, &name)?;
            self.spares.push((name, oldest.bytes()));
        }
        // A spare's old name must not come back once it has been written over.
        fs.sync_names()?;
        self.free_spares_if_disk_is_low(fs)
    }

    /// Removes the spare files if the disk is getting full.
    pub fn free_spares_if_disk_is_low(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        if !self.spares.is_empty() && fs.free_bytes()? < MAX_SPARE_BYTES {
            self.remove_spares(fs)?;
        }
        Ok(())
    }

    pub fn remove_spares(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        self.spares.drain(..).try_for_each(|(name, _)| fs.remove(&name))
    }

    pub fn read(&self, fs: &mut impl Fs, from: LogIndex, max_bytes: usize) -> io::Result<Vec<Record>> {
        if from <= self.base().1 || from > self.last() {
            return Ok(Vec::new());
        }
        self.file_of(from).read(fs, from, max_bytes)
    }

    /// Reads records back from the disk, from `from` or the first that there is. Returns their size, and the last.
    pub fn check(&self, fs: &mut impl Fs, from: LogIndex, max_bytes: usize) -> io::Result<(usize, LogIndex)> {
        let from = from.max(self.base().1.next());
        self.file_of(from).check_header(fs)?;
        let records = self.read(fs, from, max_bytes)?;
        let bytes = records.iter().map(|record| record.payload.len()).sum();
        Ok((bytes, records.last().map_or(self.last(), |record| record.index)))
    }

    /// Goes on in a new file, so that all files so far can be trimmed, and trims those that are not needed.
    pub fn leave_damaged_file(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        if self.newest.last() != self.newest.base() || self.newest.check_header(fs).is_err() {
            self.start_file(fs)?;
        }
        self.trim(fs, self.trimmed.max(self.base().1), 0)
    }

    /// Goes on in a new file, unless the newest has no records.
    pub fn end_file(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        if self.newest.last() == self.newest.base() { Ok(()) } else { self.start_file(fs) }
    }

    pub fn last(&self) -> LogIndex {
        self.newest.last().1
    }

    fn spare_bytes(&self) -> u64 {
        self.spares.iter().map(|(_, bytes)| bytes).sum()
    }

    fn start_file(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        self.sync(fs)?;
        let spare = self.spares.pop().map(|(name, _)| name);
        let next = LogFile::create(fs, self.newest.serial + 1, self.newest.last(), spare)?;
        self.closed.push_back(std::mem::replace(&mut self.newest, next));
        self.unsynced.note_sync(fs, &self.newest)
    }

    fn file_of(&self, index: LogIndex) -> &LogFile {
        self.closed.get(self.closed.partition_point(|file| file.last().1 < index)).unwrap_or(&self.newest)
    }

    fn files(&self) -> impl Iterator<Item = &LogFile> {
        self.closed.iter().chain([&self.newest])
    }

    fn base(&self) -> (Epoch, LogIndex) {
        self.closed.front().unwrap_or(&self.newest).base()
    }

    /// Removes whatever follows the last record, durably, so that none of it can come back to life.
    fn cut_newest(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        fs.truncate(&self.newest.name, self.newest.bytes())?;
        self.sync_and_seal(fs)
    }

    fn sync_and_seal(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        fs.sync(&self.newest.name)?;
        self.watermarks.synced = self.last();
        self.unsynced.note_sync(fs, &self.newest)?;
        let seal = self.newest.seal(self.watermarks);
        // A server must be able to start on a full disk, and nothing rests on a seal being there.
        fs.write_if_room(&self.newest.name, self.newest.bytes(), seal.as_bytes()).map(drop)
    }
}

pub(super) fn serials(fs: &mut impl Fs) -> io::Result<Vec<u64>> {
    let mut serials: Vec<u64> = fs.list()?.iter().filter_map(|name| LogFile::serial_of(name)).collect();
    serials.sort_unstable();
    Ok(serials)
}

fn remove_all(fs: &mut impl Fs, serials: &[u64]) -> io::Result<()> {
    serials.iter().try_for_each(|&serial| fs.remove(&LogFile::name(serial)))
}
