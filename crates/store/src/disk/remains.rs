//! Reads what is left of a replica's files, past any damage. No server does: a row in a lost block would pass for an
//! older copy of itself, or for a new row.

use std::io;

use bytes::Bytes;
use embank_wire::{Epoch, LogIndex};

use super::checked::damage;
use super::extent::{ExtentFile, ExtentReader};
use super::log_reader::AtDamage;
use super::log_remains::LogRemains;
use crate::{Fs, Manifest, Record};

/// The files of a replica that no server has open.
pub struct Remains<F> {
    fs: F,
    /// Without one, the log has all that there is.
    pub manifest: Option<Manifest>,
    /// What has been passed over so far.
    damage: Vec<String>,
    log: LogRemains,
    unread: Vec<ExtentFile>,
    reader: Option<(String, ExtentReader)>,
}

impl<F: Fs> Remains<F> {
    /// Changes no file. The manifest must be sound.
    pub fn open(mut fs: F) -> io::Result<Self> {
        if !fs.list()?.iter().any(|name| name.starts_with("log-") || name.starts_with("extent-")) {
            return Err(damage("it has no log, so it is not the folder of a shard"));
        }
        let (manifest, files) = Manifest::read(&mut fs)?.unzip();
        let (unread, mut damage) = (files.unwrap_or_default(), Vec::new());
        let start = manifest.as_ref().map_or(LogIndex(0), |it| it.position);
        let log = LogRemains::open(&mut fs, start, &mut damage)?;
        Ok(Self { fs, manifest, damage, log, unread, reader: None })
    }

    /// The next sound block of the extents, newest first.
    pub fn next_block(&mut self) -> io::Result<Option<Bytes>> {
        let mut at_damage = AtDamage::ReadOn(&mut self.damage);
        loop {
            let Some((name, reader)) = &mut self.reader else {
                let Some(file) = self.unread.pop() else { return Ok(None) };
                let reader = at_damage.check(ExtentReader::open(&mut self.fs, file), &file.name())?;
                self.reader = reader.map(|reader| (file.name(), reader));
                continue;
            };
            match at_damage.check(reader.next_block(&mut self.fs), name)? {
                Some(Some((_, block))) => return Ok(Some(block)),
                None if reader.skip_block() => {}
                _ => self.reader = None,
            }
        }
    }

    /// Where the sound log ends. The epoch is 0 if none of it is left.
    pub fn log_end(&self) -> (Epoch, LogIndex) {
        let start = self.manifest.as_ref().map_or(LogIndex(0), |it| it.position);
        self.log.last().unwrap_or((Epoch(0), start))
    }

    /// Has the log go on past its damage, if another copy has it up to an `end` beyond that. Returns whether it is longer now.
    pub fn take_up_log_after(&mut self, end: (Epoch, LogIndex)) -> bool {
        self.log.take_up_after(end)
    }

    /// Where this log, past its damage, leaves the `other`'s and overrules the rest of it. It can be taken up there.
    pub fn fork_from(&self, other: &Self) -> Option<(Epoch, LogIndex)> {
        self.log.fork_from(&other.log)
    }

    /// The epoch of a sound record. Two logs of a shard that agree on it agree on all earlier records too.
    pub fn epoch_at(&self, index: LogIndex) -> Option<Epoch> {
        self.log.epoch_at(index)
    }

    /// How far the sound log is known to have been committed.
    pub fn committed(&self) -> LogIndex {
        self.log.committed().max(self.consistent_at()).min(self.log_end().1)
    }

    /// What has been passed over so far, and last, any reason to doubt that the log ended where its sound part does.
    pub fn damage(&mut self) -> io::Result<Vec<String>> {
        let least_end = self.consistent_at();
        let doubt = self.log.doubt(&mut self.fs, least_end)?;
        Ok(self.damage.iter().cloned().chain(doubt).collect())
    }

    /// Some of the log's records `from` there on. There are none after a damaged one, until the log is taken up again.
    pub fn records(&mut self, from: LogIndex) -> io::Result<Vec<Record>> {
        self.log.read(&mut self.fs, from)
    }

    fn consistent_at(&self) -> LogIndex {
        self.manifest.as_ref().map_or(LogIndex(0), |it| it.consistent_at)
    }
}
