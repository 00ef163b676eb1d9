//! All of a replica's extents: those that the manifest lists, and those written for the next one.
//!
//! An extent is durable before a manifest lists it, and is removed only after a manifest without it is durable.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;

use super::checked::{damage, is_damage};
use super::extent::{self, ExtentFile, ExtentReader, ExtentWriter};
use super::manifest::Manifest;
use crate::{ExtentDirectory, ExtentId, ExtentPlace, Fs};

#[derive(Default)]
pub(super) struct ExtentSet {
    pub directory: ExtentDirectory,
    pub was_found_damaged: bool,
    has_manifest: bool,
    /// As in the manifest.
    listed: Vec<(ExtentId, ExtentFile)>,
    /// Finished since the manifest. Their ids take precedence.
    unlisted: BTreeMap<ExtentId, ExtentFile>,
    writer: Option<(ExtentId, ExtentWriter)>,
    /// Files from this serial number on were made since the manifest, by this process.
    first_unlisted: u64,
    next_serial: u64,
    /// How many of the listed extents have been loaded, and the one being loaded.
    loaded: usize,
    reader: Option<ExtentReader>,
}

impl ExtentSet {
    /// Finds the manifest, if it is sound and its extents are there, and removes the files that it does not list.
    /// A damaged set keeps its files, for an operator to look at, until a new manifest replaces it.
    pub fn open(fs: &mut impl Fs) -> io::Result<(Self, Option<Manifest>)> {
        let next_serial = extent::serials(fs)?.into_iter().max().map_or(0, |last| last + 1);
        let mut set = Self { first_unlisted: next_serial, next_serial, ..Self::default() };
        let found = match Manifest::read(fs).and_then(|found| check_sizes(fs, found)) {
            Err(error) if is_damage(&error) => return Ok((Self { was_found_damaged: true, ..set }, None)),
            result => result?,
        };
        let (manifest, files) = found.unzip();
        set.has_manifest = manifest.is_some();
        let ids = manifest.iter().flat_map(|manifest| manifest.extents.iter().copied());
        set.listed = ids.zip(files.unwrap_or_default()).collect();
        set.remove_all_but_listed(fs)?;
        Ok((set, manifest))
    }

    /// The same, in a process that has used the set.
    pub fn reopen(&mut self, fs: &mut impl Fs) -> io::Result<Option<Manifest>> {
        self.abandon(fs)?;
        self.directory.retain(|_| false);
        let (found, manifest) = Self::open(fs)?;
        let (directory, next_serial) = (self.directory.clone(), self.next_serial);
        *self = Self { directory, first_unlisted: next_serial, next_serial, ..found };
        Ok(manifest)
    }

    /// Adds a block to the extent that is being written, or finishes that one and starts the extent `id`.
    pub fn write(&mut self, fs: &mut impl Fs, id: ExtentId, block: &[u8]) -> io::Result<()> {
        if self.writer.as_ref().is_none_or(|(open, _)| *open != id) {
            self.finish_extent(fs)?;
            self.writer = Some((id, ExtentWriter::create(fs, self.next_serial)?));
            self.next_serial += 1;
        }
        let file = self.writer.as_mut().expect("just made sure").1.write(fs, block)?;
        self.list_last_block(id, file, block);
        Ok(())
    }

    /// Puts `manifest` in the old one's place, durably, and removes the extents that it does not list.
    pub fn commit(&mut self, fs: &mut impl Fs, manifest: &Manifest) -> io::Result<()> {
        self.finish_extent(fs)?;
        fs.sync_names()?;
        let mut known = BTreeMap::from_iter(self.listed.drain(..));
        known.append(&mut self.unlisted);
        let files: Vec<_> = manifest.extents.iter().map(|id| known[id]).collect();
        manifest.publish(fs, &files)?;
        self.has_manifest = true;
        self.listed = manifest.extents.iter().copied().zip(files).collect();
        (self.first_unlisted, self.loaded, self.reader) = (self.next_serial, 0, None);
        self.remove_all_but_listed(fs)
    }

    /// Removes the extents written since the manifest.
    pub fn abandon(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        (self.writer, self.unlisted) = Default::default();
        let first = std::mem::replace(&mut self.first_unlisted, self.next_serial);
        self.remove(fs, first..self.next_serial)
    }

    /// Removes the manifest, durably, and all extents.
    pub fn clear(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        Manifest::remove(fs)?;
        let (directory, next_serial) = (self.directory.clone(), self.next_serial);
        *self = Self { directory, first_unlisted: next_serial, next_serial, ..Self::default() };
        self.remove_all_but_listed(fs)
    }

    /// The next blocks of the listed extents, newest first, until they reach so many `bytes`.
    pub fn next_blocks(&mut self, fs: &mut impl Fs, bytes: usize) -> io::Result<Vec<(ExtentPlace, Bytes)>> {
        let (mut blocks, mut read_bytes) = (Vec::new(), 0);
        while let Some(&(id, file)) = self.listed.iter().nth_back(self.loaded).filter(|_| read_bytes < bytes)
        {
            let mut reader = self.reader.take().map_or_else(|| ExtentReader::open(fs, file), Ok)?;
            match reader.next_block(fs)? {
                Some((file, block)) => {
                    read_bytes += block.len();
                    blocks.push((self.list_last_block(id, file, &block), block));
                    self.reader = Some(reader);
                }
                None => self.loaded += 1,
            }
        }
        Ok(blocks)
    }

    /// The size of the extents that the manifest lists.
    pub fn listed_bytes(&self) -> u64 {
        self.listed.iter().map(|(_, file)| file.bytes).sum()
    }

    /// The serial number that the next new file will get.
    pub fn next_serial(&self) -> u64 {
        self.next_serial
    }

    /// The oldest listed extent whose file has this serial number or a later one.
    pub fn listed_from(&self, serial: u64) -> Option<(ExtentId, ExtentFile)> {
        self.listed.iter().copied().filter(|(_, file)| file.serial >= serial).min_by_key(|(_, it)| it.serial)
    }

    /// Reads the manifest back from the disk, if there should be one, and returns its size.
    pub fn check_manifest(&self, fs: &mut impl Fs) -> io::Result<usize> {
        if !self.has_manifest {
            return Ok(0);
        }
        let (manifest, _) = Manifest::read(fs)?.ok_or_else(|| damage("the manifest is missing"))?;
        Ok(manifest.file_bytes())
    }

    fn finish_extent(&mut self, fs: &mut impl Fs) -> io::Result<()> {
        if let Some((id, writer)) = self.writer.take() {
            self.unlisted.insert(id, writer.finish(fs)?);
        }
        Ok(())
    }

    fn remove_all_but_listed(&self, fs: &mut impl Fs) -> io::Result<()> {
        let listed: BTreeSet<_> = self.listed.iter().map(|(_, file)| file.serial).collect();
        let others = extent::serials(fs)?.into_iter().filter(|serial| !listed.contains(serial));
        self.remove(fs, others)
    }

    fn remove(&self, fs: &mut impl Fs, serials: impl Iterator<Item = u64>) -> io::Result<()> {
        let names = BTreeSet::from_iter(serials.map(extent::name_of));
        self.directory.retain(|name| !names.contains(name));
        names.iter().try_for_each(|name| fs.remove(name))
    }

    /// Makes the `block` with which `file` ends known to the directory, and returns its place.
    fn list_last_block(&self, id: ExtentId, file: ExtentFile, block: &[u8]) -> ExtentPlace {
        let place = ExtentPlace::start(id).plus(file.bytes as usize - block.len());
        self.directory.add(file.name(), place, block);
        place
    }
}

type Found = Option<(Manifest, Vec<ExtentFile>)>;

fn check_sizes(fs: &mut impl Fs, found: Found) -> io::Result<Found> {
    for file in found.iter().flat_map(|(_, files)| files) {
        match fs.size(&file.name()) {
            Ok(bytes) if bytes == file.bytes => {}
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => return Err(damage(format_args!("{} is missing, or has the wrong length", file.name()))),
        }
    }
    Ok(found)
}
