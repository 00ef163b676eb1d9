//! Reads what is left of a replica's files, past any damage. No server does: a row in a lost block would pass for an
//! older copy of itself, or for a new row.

use std::io;

use bytes::Bytes;
use embank_wire::LogIndex;

use super::checked::{damage, is_damage};
use super::extent::{ExtentFile, ExtentReader};
use super::log_remains::LogRemains;
use crate::{ExtentId, ExtentPlace, Fs, Manifest, Record};

/// The files of a replica that no server has open.
pub struct Remains<F> {
    fs: F,
    /// Without one, the log has all that there is.
    pub manifest: Option<Manifest>,
    /// What has been passed over so far.
    pub damage: Vec<String>,
    log: LogRemains,
    unread: Vec<(ExtentId, ExtentFile)>,
    reader: Option<(ExtentId, String, ExtentReader)>,
}

impl<F: Fs> Remains<F> {
    /// Changes no file. The manifest must be sound.
    pub fn open(mut fs: F) -> io::Result<Self> {
        if !fs.list()?.iter().any(|name| name.starts_with("log-") || name.starts_with("extent-")) {
            return Err(damage("it has no log, so it is not the folder of a shard"));
        }
        let (manifest, files) = Manifest::read(&mut fs)?.unzip();
        let ids = manifest.iter().flat_map(|manifest| manifest.extents.iter().copied());
        let (unread, mut damage) = (ids.zip(files.unwrap_or_default()).collect(), Vec::new());
        let span = manifest.as_ref().map(|it| (it.position, it.consistent_at)).unwrap_or_default();
        let log = LogRemains::open(&mut fs, span, &mut damage)?;
        Ok(Self { fs, manifest, damage, log, unread, reader: None })
    }

    /// The next sound block of the extents, newest first.
    pub fn next_block(&mut self) -> io::Result<Option<(ExtentPlace, Bytes)>> {
        loop {
            let Some((id, name, reader)) = &mut self.reader else {
                let Some((id, file)) = self.unread.pop() else { return Ok(None) };
                let reader =
                    unless_damaged(ExtentReader::open(&mut self.fs, file), &file.name(), &mut self.damage)?;
                self.reader = reader.map(|reader| (id, file.name(), reader));
                continue;
            };
            match unless_damaged(reader.next_block(&mut self.fs), name, &mut self.damage)? {
                Some(Some((file, block))) => {
                    return Ok(Some((
                        ExtentPlace::start(*id).plus(file.bytes as usize - block.len()),
                        block,
                    )));
                }
                None if reader.skip_block() => {}
                _ => self.reader = None,
            }
        }
    }

    /// Some of the log's records `from` there on. There are none after a damaged one.
    pub fn records(&mut self, from: LogIndex) -> io::Result<Vec<Record>> {
        self.log.read(&mut self.fs, from)
    }
}

pub(super) fn unless_damaged<T>(
    read: io::Result<T>,
    name: &str,
    damage: &mut Vec<String>,
) -> io::Result<Option<T>> {
    match read {
        Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::NotFound => {
            damage.push(format!("cannot read all of {name} ({error})"));
            Ok(None)
        }
        read => read.map(Some),
    }
}
