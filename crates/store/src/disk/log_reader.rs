//! The one reader of a log's files, for a restart and for a salvage. They differ only in what they do [at damage](AtDamage).

use std::io;

use embank_wire::LogIndex;

use super::checked::{damage, is_damage};
use super::log_file::{LogFile, Watermarks};
use super::unsynced::PAGE_BYTES;
use crate::Fs;

/// What a reader does when it meets bytes that are unreadable or wrong.
pub(super) enum AtDamage<'a> {
    /// It fails. A server must not go on without a record that may have been acknowledged.
    Stop,
    /// It adds the damage to this list, and goes on at the next sound record.
    ReadOn(&'a mut Vec<String>),
}

/// The sound records of a log. A torn write at the end of a file is no damage, and is left out.
#[derive(Default)]
pub(super) struct SoundLog {
    /// Oldest first. Within a run each file takes up where the one before left off. What follows a damaged record counts as
    /// a file of its own, and so begins a new run. A reader that stops at damage finds one run at most.
    pub runs: Vec<Vec<LogFile>>,
    /// The highest watermarks that any file mentions before its first damage.
    pub marks: Watermarks,
}

impl AtDamage<'_> {
    /// The outcome of a `read` of the file `name`, or `None` if that is damaged and the reader goes on.
    pub fn check<T>(&mut self, read: io::Result<T>, name: &str) -> io::Result<Option<T>> {
        match (read, self) {
            (Err(error), Self::ReadOn(found))
                if is_damage(&error) || error.kind() == io::ErrorKind::NotFound =>
            {
                found.push(format!("cannot read all of {name} ({error})"));
                Ok(None)
            }
            (read, _) => read.map(Some),
        }
    }
}

impl SoundLog {
    /// Checks every record in the files with these `serials`, and changes none.
    pub fn read(fs: &mut impl Fs, serials: &[u64], mut at_damage: AtDamage<'_>) -> io::Result<Self> {
        let mut log = Self::default();
        for &serial in serials {
            let end = log.runs.iter().flatten().next_back().map_or(LogIndex(0), |it| it.last().1);
            for file in read_file(fs, serial, end, &mut log.marks, &mut at_damage)? {
                match log.runs.last_mut().and_then(|run| Some((run.last()?.last(), run))) {
                    Some((end, run)) if end == file.base() => run.push(file),
                    Some(_) if matches!(at_damage, AtDamage::Stop) => {
                        let before = LogFile::name(serial - 1);
                        return Err(damage(format_args!("{before} ends before {} begins", file.name)));
                    }
                    _ => log.runs.push(vec![file]),
                }
            }
        }
        Ok(log)
    }
}

/// The stretches of sound records in one file. Those of the files before it reach `end`.
fn read_file(
    fs: &mut impl Fs,
    serial: u64,
    end: LogIndex,
    marks: &mut Watermarks,
    at_damage: &mut AtDamage<'_>,
) -> io::Result<Vec<LogFile>> {
    let name = LogFile::name(serial);
    let bytes = match at_damage.check(fs.read(&name, 0, usize::MAX), &name)? {
        Some(bytes) => bytes,
        None => readable_pages(fs, &name)?,
    };
    let first = at_damage.check(LogFile::parse_start(serial, &bytes, marks), &name)?;
    // A file that was a spare still has the records of its earlier life, which only its header disowns.
    let headless = || LogFile::after_damaged_header(serial, &bytes).filter(|it| it.base().1 >= end);
    let Some(first) = first.or_else(headless) else {
        return Ok(Vec::new());
    };
    if at_damage.check(first.check_end(&bytes), &name)?.is_some() {
        return Ok(vec![first]);
    }
    Ok(std::iter::successors(Some(first), |it| it.after_damage(&bytes)).collect())
}

/// A file's bytes, with zeros for its bad sectors.
fn readable_pages(fs: &mut impl Fs, name: &str) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for offset in (0..fs.size(name)?).step_by(PAGE_BYTES as usize) {
        match fs.read(name, offset, PAGE_BYTES as usize) {
            Ok(page) => {
                bytes.resize(offset as usize, 0);
                bytes.extend(page);
            }
            Err(error) if is_damage(&error) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(bytes)
}
