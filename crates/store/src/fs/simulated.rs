//! A folder in memory that forgets, tears and reorders whatever was not synced.
//!
//! A sync fails as it does on Linux: its bytes can still be read, and the next sync succeeds without writing them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSlice};
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Fs, found_room};

/// Far smaller than a real sector, so that the short records of a test are torn too.
const SECTOR_BYTES: usize = 32;

/// A simulated folder. A clone is an old copy of the disk, and `default()` an empty one.
#[derive(Clone, Debug, Default)]
pub struct SimFs {
    files: BTreeMap<u64, File>,
    files_made: u64,
    crashes: u64,
    hides_boot_id: bool,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    changes_until_failure: Option<u64>,
    fails_next_sync: bool,
    capacity_bytes: Option<u64>,
}

#[derive(Clone, Debug, Default)]
struct File {
    bytes: Vec<u8>,
    durable: Vec<u8>,
    /// A sync writes nothing below this offset.
    clean_bytes: usize,
    /// Where the bytes begin that a failed sync has left in memory alone.
    unwritten_from: Option<usize>,
    /// Those bytes have left the memory too.
    is_evicted: bool,
    bad_bytes: Range<usize>,
}

impl SimFs {
    /// Cuts the power. Each name and each sector that was not synced survives or not, by itself.
    pub fn crash(&mut self, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let survival = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let all: BTreeSet<String> = self.names.keys().chain(self.durable_names.keys()).cloned().collect();
        self.names = all
            .into_iter()
            .filter_map(|name| {
                let names = if rng.random_bool(survival) { &self.names } else { &self.durable_names };
                names.get(&name).map(|&file| (name, file))
            })
            .collect();
        self.settle_names();
        for file in self.files.values_mut() {
            file.tear(&mut rng, survival);
        }
        self.changes_until_failure = None;
        self.crashes += 1;
    }

    /// Lets `changes` more operations change the disk, and fails all later ones until the next crash.
    pub fn fail_after(&mut self, changes: u64) {
        self.changes_until_failure = Some(changes);
    }

    /// Fails the next sync of a file, and nothing else.
    pub fn fail_next_sync(&mut self) {
        self.fails_next_sync = true;
    }

    /// Empties the page cache. What a failed sync left there is then unreadable until the next crash, as on ext4.
    pub fn evict_pages(&mut self) {
        self.files.values_mut().for_each(|file| file.is_evicted = file.unwritten_from.is_some());
    }

    /// Has it give no [`Fs::boot_id`].
    pub fn hide_boot_id(&mut self) {
        self.hides_boot_id = true;
    }

    /// Makes the disk this large.
    pub fn set_capacity(&mut self, bytes: Option<u64>) {
        self.capacity_bytes = bytes;
    }

    /// Inverts one bit of a file for good, as a failing disk would.
    pub fn flip_bit(&mut self, name: &str, bit: usize) -> io::Result<()> {
        let file = self.file(name)?;
        for byte in [&mut file.bytes, &mut file.durable].into_iter().filter_map(|all| all.get_mut(bit / 8)) {
            *byte ^= 1 << (bit % 8);
        }
        Ok(())
    }

    /// Makes some bytes of a file unreadable for good, as a bad sector would.
    pub fn spoil(&mut self, name: &str, bytes: Range<usize>) -> io::Result<()> {
        self.file(name).map(|file| file.bad_bytes = bytes)
    }

    /// The total size of the files.
    pub fn used_bytes(&self) -> u64 {
        self.names.values().map(|file| self.files[file].bytes.len() as u64).sum()
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        let file = self.names.get(name).and_then(|file| self.files.get_mut(file));
        file.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, name))
    }

    fn begin_change(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.changes_until_failure {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the simulated disk failed"))?;
        }
        Ok(())
    }

    fn settle_names(&mut self) {
        self.durable_names.clone_from(&self.names);
        let named: BTreeSet<u64> = self.names.values().copied().collect();
        self.files.retain(|file, _| named.contains(file));
    }
}

impl File {
    fn sync(&mut self) {
        self.durable.truncate(self.clean_bytes);
        self.durable.extend_from_slice(&self.bytes[self.clean_bytes..]);
        self.clean_bytes = self.bytes.len();
    }

    fn fail_sync(&mut self) {
        if self.clean_bytes < self.bytes.len() {
            self.unwritten_from.get_or_insert(self.clean_bytes);
            self.durable.resize(self.bytes.len(), 0);
            self.clean_bytes = self.bytes.len();
        }
    }

    fn change_from(&mut self, offset: usize) {
        self.clean_bytes = self.clean_bytes.min(offset);
        self.unwritten_from.take_if(|from| offset <= *from);
        self.is_evicted &= self.unwritten_from.is_some();
    }

    fn tear(&mut self, rng: &mut SmallRng, survival: f64) {
        let (old, new) = (self.durable.len(), self.bytes.len());
        let length =
            if rng.random_bool(survival) { new } else { rng.random_range(old.min(new)..=old.max(new)) };
        self.durable.resize(length, 0);
        let written = length.min(new);
        for start in (self.clean_bytes / SECTOR_BYTES * SECTOR_BYTES..written).step_by(SECTOR_BYTES) {
            if rng.random_bool(survival) {
                let sector = start..written.min(start + SECTOR_BYTES);
                self.durable[sector.clone()].copy_from_slice(&self.bytes[sector]);
            }
        }
        self.bytes.clone_from(&self.durable);
        (self.clean_bytes, self.unwritten_from, self.is_evicted) = (length, None, false);
    }
}

impl Fs for SimFs {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.names.keys().cloned().collect())
    }

    fn create(&mut self, name: &str) -> io::Result<()> {
        self.begin_change()?;
        self.files_made += 1;
        self.files.insert(self.files_made, File::default());
        self.names.insert(name.to_owned(), self.files_made);
        Ok(())
    }

    fn size(&mut self, name: &str) -> io::Result<u64> {
        Ok(self.file(name)?.bytes.len() as u64)
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let file = self.file(name)?;
        let end = length.saturating_add(offset as usize);
        let is_bad =
            file.bad_bytes.start.max(offset as usize) < file.bad_bytes.end.min(end).min(file.bytes.len());
        if is_bad || (file.is_evicted && file.unwritten_from.is_some_and(|from| from < end)) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("{name} cannot be read")));
        }
        let rest = file.bytes.get(offset as usize..).unwrap_or_default();
        Ok(rest[..length.min(rest.len())].to_vec())
    }

    fn write(&mut self, name: &str, offset: u64, parts: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.begin_change()?;
        let mut offset = offset as usize;
        let end = offset + parts.iter().map(|part| part.len()).sum::<usize>();
        if (end as u64).saturating_sub(self.size(name)?) > self.free_bytes()? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = self.file(name)?;
        file.change_from(offset);
        file.bytes.resize(end.max(file.bytes.len()), 0);
        for part in parts {
            file.bytes[offset..offset + part.len()].copy_from_slice(part);
            offset += part.len();
        }
        Ok(())
    }

    fn write_if_room(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        found_room(self.write(name, offset, &mut [IoSlice::new(bytes)]))
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.begin_change()?;
        let file = self.file(name)?;
        file.bytes.truncate(length as usize);
        file.change_from(length as usize);
        Ok(())
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        if std::mem::take(&mut self.fails_next_sync) || self.begin_change().is_err() {
            self.file(name)?.fail_sync();
            return Err(io::Error::other("the simulated disk failed"));
        }
        self.file(name).map(File::sync)
    }

    fn write_behind(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.begin_change()?;
        let file = self.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        self.names.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.begin_change()?;
        self.names.remove(name);
        Ok(())
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.begin_change()?;
        self.settle_names();
        Ok(())
    }

    fn free_bytes(&mut self) -> io::Result<u64> {
        Ok(self.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.used_bytes())))
    }

    fn boot_id(&mut self) -> Option<u64> {
        (!self.hides_boot_id).then(|| embank_rows::mix(self.crashes))
    }
}
