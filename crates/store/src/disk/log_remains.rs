//! Reads what is left of a log, and changes none of it.
//!
//! A replay gets every record up to the first that is missing or damaged. Each reason to doubt that this was the last is
//! named. The log's own files cannot show that none follows them, so its end needs a witness: the `tip`, or else `unsynced`.

use std::io;

use embank_wire::LogIndex;

use super::checked::is_damage;
use super::log::serials;
use super::log_file::{LogFile, Watermarks};
use super::remains::unless_damaged;
use super::unsynced::PAGE_BYTES;
use super::{Record, tip, unsynced};
use crate::Fs;

const READ_BYTES: usize = 16 << 20;

/// The files that a replay can use, oldest first. Each takes up where the one before left off.
pub(super) struct LogRemains(Vec<LogFile>);

impl LogRemains {
    /// Finds the records after `start`, which should reach `least_end`. What is amiss is added to `damage`.
    pub fn open(
        fs: &mut impl Fs,
        (start, least_end): (LogIndex, LogIndex),
        damage: &mut Vec<String>,
    ) -> io::Result<Self> {
        let (mut run, mut unreached, mut marks) = (Vec::<LogFile>::new(), Vec::new(), Watermarks::default());
        for serial in serials(fs)? {
            let name = LogFile::name(serial);
            let bytes = readable_start(fs, &name, damage)?;
            let parsed = LogFile::parse_start(serial, &bytes, &mut marks);
            let Some(file) = unless_damaged(parsed, &name, damage)? else { continue };
            unless_damaged(file.check_end(&bytes), &name, damage)?;
            match run.last() {
                _ if (file.base().1..=file.last().1).contains(&start) => run = vec![file],
                Some(before) if before.last() == file.base() => run.push(file),
                _ if file.last().1 > start => unreached.push(name),
                _ => {}
            }
        }
        let end = run.last().map_or(start, |file| file.last().1);
        let is_witnessed = match tip::read(fs)? {
            Some(tip) => tip <= end,
            None => run.last().is_some_and(|file| unsynced::is_about(fs, file, marks.synced)),
        };
        if !unreached.is_empty() {
            let (lost, files) = (end.next(), unreached.join(", "));
            damage.push(format!("the log lacks record {lost}, without which {files} cannot be used"));
        } else if !is_witnessed || end < least_end {
            damage.push(format!(
                "the log may have gone on after record {end}, in a file that is missing or cut short"
            ));
        }
        Ok(Self(run))
    }

    /// Some of the records `from` there on.
    pub fn read(&self, fs: &mut impl Fs, from: LogIndex) -> io::Result<Vec<Record>> {
        let file = self.0.iter().find(|file| file.base().1 < from && from <= file.last().1);
        file.map_or(Ok(Vec::new()), |file| file.read(fs, from, READ_BYTES))
    }
}

/// A file's bytes up to its first bad sector.
fn readable_start(fs: &mut impl Fs, name: &str, damage: &mut Vec<String>) -> io::Result<Vec<u8>> {
    if let Some(whole) = unless_damaged(fs.read(name, 0, usize::MAX), name, damage)? {
        return Ok(whole);
    }
    let mut bytes = Vec::new();
    loop {
        match fs.read(name, bytes.len() as u64, PAGE_BYTES as usize) {
            Ok(page) if !page.is_empty() => bytes.extend(page),
            Err(error) if !is_damage(&error) => return Err(error),
            _ => return Ok(bytes),
        }
    }
}
