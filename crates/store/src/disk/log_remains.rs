//! What a salvage can replay of a log.
//!
//! A replay gets every record up to the first that is missing or damaged, and later ones if another copy fills the gap.
//! Each reason to doubt that it got the last is named. The log's own files cannot show that none follows them, so its end needs
//! a witness: the `tip`, or else `unsynced`.

use std::io;

use embank_wire::{Epoch, LogIndex};

use super::log::serials;
use super::log_file::{LogFile, Watermarks};
use super::log_reader::{AtDamage, SoundLog};
use super::{Record, tip, unsynced};
use crate::Fs;

const READ_BYTES: usize = 16 << 20;

pub(super) struct LogRemains {
    start: LogIndex,
    /// What a replay can use, oldest first. Each takes up where the one before left off, or else another copy's log.
    run: Vec<LogFile>,
    /// Sound records that come after a gap, oldest first.
    stranded: Vec<LogFile>,
    marks: Watermarks,
}

impl LogRemains {
    /// Finds the records after `start`. What cannot be read is added to `damage`.
    pub fn open(fs: &mut impl Fs, start: LogIndex, damage: &mut Vec<String>) -> io::Result<Self> {
        let serials = serials(fs)?;
        let SoundLog { mut runs, marks } = SoundLog::read(fs, &serials, AtDamage::ReadOn(damage))?;
        let has_start = |file: &LogFile| (file.base().1..=file.last().1).contains(&start);
        // A log that has begun anew may still have the files of the old one before it.
        let run = runs.iter().rposition(|run| run.iter().any(has_start)).map(|at| runs.remove(at));
        let mut run = run.unwrap_or_default();
        run.drain(..run.iter().rposition(has_start).unwrap_or(0));
        let stranded = runs.into_iter().flatten().filter(|file| file.last().1 > start).collect();
        Ok(Self { start, run, stranded, marks })
    }

    /// Goes on after a record up to which another copy has the log, if it has that one too. Returns whether it did.
    pub fn take_up_after(&mut self, mut end: (Epoch, LogIndex)) -> bool {
        let before = self.run.len();
        while let Some(next) =
            self.stranded.iter().position(|it| it.epoch_at(end.1) == Some(end.0) && it.last().1 > end.1)
        {
            end = self.stranded[next].last();
            self.run.push(self.stranded.remove(next));
        }
        self.run.len() > before
    }

    /// The last record after a gap that the `other` log has too, if this one goes on from it to a later end.
    pub fn fork_from(&self, other: &Self) -> Option<(Epoch, LogIndex)> {
        let (own_end, other_end) = (self.last().map_or(self.start, |it| it.1), other.last()?);
        let shared = |file: &LogFile, index| {
            Some((file.epoch_at(index).filter(|&epoch| other.epoch_at(index) == Some(epoch))?, index))
        };
        self.stranded.iter().filter(|file| file.last() > other_end).find_map(|file| {
            (file.base().1.max(own_end).0..file.last().1.0).rev().find_map(|it| shared(file, LogIndex(it)))
        })
    }

    /// Why the last record that a replay gets may not have been the log's last. It should reach `least_end`.
    pub fn doubt(&self, fs: &mut impl Fs, least_end: LogIndex) -> io::Result<Option<String>> {
        let newest = self.run.last();
        let end = newest.map_or(self.start, |file| file.last().1);
        let is_unreached =
            |it: &&LogFile| it.last().1 > end && newest.is_none_or(|file| file.serial != it.serial);
        let mut unreached = Vec::from_iter(self.stranded.iter().filter(is_unreached).map(|it| &*it.name));
        unreached.dedup();
        if !unreached.is_empty() {
            let (lost, files) = (end.next(), unreached.join(", "));
            return Ok(Some(format!("the log lacks record {lost}, without which {files} cannot be used")));
        }
        let is_witnessed = match tip::read(fs)? {
            Some(tip) => tip <= end,
            None => newest.is_some_and(|file| unsynced::is_about(fs, file, self.marks.synced)),
        };
        Ok((!is_witnessed || end < least_end).then(|| {
            format!("the log may have gone on after record {end}, in a file that is missing or cut short")
        }))
    }

    /// The last record that a replay gets, unless no file is of use.
    pub fn last(&self) -> Option<(Epoch, LogIndex)> {
        self.run.last().map(LogFile::last)
    }

    /// The log was committed at least this far.
    pub fn committed(&self) -> LogIndex {
        self.marks.committed
    }

    pub fn epoch_at(&self, index: LogIndex) -> Option<Epoch> {
        self.run.iter().find_map(|file| file.epoch_at(index))
    }

    /// Some of the records `from` there on.
    pub fn read(&self, fs: &mut impl Fs, from: LogIndex) -> io::Result<Vec<Record>> {
        let file = self.run.iter().find(|file| file.base().1 < from && from <= file.last().1);
        file.map_or(Ok(Vec::new()), |file| file.read(fs, from, READ_BYTES))
    }
}

/// The latest sound record that the log of a replica has, whatever damage comes before it. The log has reached at least this.
pub fn latest_sound_record(fs: &mut impl Fs) -> io::Result<(Epoch, LogIndex)> {
    let serials = serials(fs)?;
    let log = SoundLog::read(fs, &serials, AtDamage::ReadOn(&mut Vec::new()))?;
    Ok(log.runs.iter().flatten().map(LogFile::last).max().unwrap_or_default())
}
