//! Room on the disk that the server holds, so that a table can be dropped even after something else has taken the rest.
//!
//! A drop has to be stored and logged, and its table's log goes only once the other tables' rows in it are saved. So the
//! room grows with the rows that the disk has yet to take, and shrinks as it takes them.
//!
//! The room is a file with no name and no contents. Nothing is ever read from it, and it ends with the process.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// For the map, a manifest and a few entries of the log, however small the disk's reserve is.
const MIN_BYTES: u64 = 1 << 20;
/// No room is taken unless this much stays free, or half of the reserve if that is more.
const MIN_LEFT_BYTES: u64 = 4 << 20;

pub(super) struct Ballast {
    /// `None` on a file system that has no such files. The room is then only counted.
    file: Option<File>,
    bytes: u64,
    reserve_bytes: u64,
    /// Rows have been removed, and the disk has been too full for writes ever since.
    is_given_up: bool,
}

impl Ballast {
    pub fn new(folder: &Path, reserve_bytes: u64) -> Self {
        Self {
            file: nameless_file(folder).inspect_err(warn).ok(),
            bytes: 0,
            reserve_bytes,
            is_given_up: false,
        }
    }

    /// How much to hold for rows that take `rows_bytes`, of which the disk has yet to take `unsaved_bytes`.
    pub fn wanted_bytes(&self, rows_bytes: u64, unsaved_bytes: u64) -> u64 {
        // For the log's entries that wait ahead of a drop, and for the part of the reserve that rows may not use.
        MIN_BYTES + (self.reserve_bytes / 16 + rows_bytes).min(self.reserve_bytes / 4) + unsaved_bytes
    }

    /// Holds `wanted_bytes` if they fit. If not, it keeps what it has. Once that `is_needed` on a disk that is too full
    /// for writes, it holds nothing until there is room for them, since making room may take many steps.
    /// Returns what is free besides the wanted room, given what the file system says is free.
    pub fn adjust(&mut self, free_bytes: u64, wanted_bytes: u64, is_needed: bool) -> u64 {
        // Some file systems only pretend to allocate.
        let held_bytes =
            self.file.as_ref().and_then(|it| it.metadata().ok()).map_or(0, |it| it.blocks() * 512);
        let left_bytes = free_bytes.saturating_add(held_bytes.min(self.bytes)).saturating_sub(wanted_bytes);
        // So that a disk with room to spare sees few changes.
        let slack = (left_bytes.saturating_sub(self.reserve_bytes) / 8).min(wanted_bytes / 4);
        self.is_given_up = (self.is_given_up || is_needed) && left_bytes <= self.reserve_bytes;
        let bytes = match left_bytes >= MIN_LEFT_BYTES.max(self.reserve_bytes / 2) {
            _ if self.is_given_up => 0,
            true if (wanted_bytes..=wanted_bytes + 2 * slack).contains(&self.bytes) => self.bytes,
            true => wanted_bytes + slack,
            false if is_needed => 0,
            false => self.bytes.min(wanted_bytes),
        };
        // A longer file would end the process.
        self.resize(bytes.min(getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX)));
        left_bytes
    }

    fn resize(&mut self, bytes: u64) {
        let Some(file) = self.file.as_ref().filter(|_| bytes != self.bytes) else { return };
        let resized = match bytes.checked_sub(self.bytes) {
            Some(more) => rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), self.bytes, more)
                .map_err(io::Error::from),
            None => file.set_len(bytes),
        };
        match resized {
            Ok(()) => self.bytes = bytes,
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                warn(&error);
                (self.file, self.bytes) = (None, 0);
            }
            // Someone else came first, and a part may have been allocated.
            Err(_) => drop(file.set_len(self.bytes)),
        }
    }
}

fn warn(error: &io::Error) {
    tracing::warn!(%error, "cannot hold room on this disk: if something else fills it, dropping a table may not help");
}

#[cfg(target_os = "linux")]
fn nameless_file(folder: &Path) -> io::Result<File> {
    use rustix::fs::{Mode, OFlags};
    Ok(rustix::fs::open(folder, OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::WUSR)?.into())
}

#[cfg(not(target_os = "linux"))]
fn nameless_file(_folder: &Path) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_room_is_given_up_from_a_removal_until_writes_are_taken_again() {
        const MIB: u64 = 1 << 20;
        let folder = tempfile::tempdir().unwrap();
        let mut ballast = Ballast::new(folder.path(), 8 * MIB);
        let mut held_with = |left_mib: u64, is_needed| {
            ballast.adjust((left_mib + 1) * MIB - ballast.bytes, MIB, is_needed);
            ballast.bytes
        };
        assert_eq!(held_with(5, false), MIB);
        // A compaction starts only if all that it will write is free.
        assert_eq!([held_with(5, true), held_with(2, false), held_with(8, false)], [0; 3]);
        assert!(held_with(9, false) >= MIB);
        assert_eq!(held_with(5, false), MIB);
    }
}
