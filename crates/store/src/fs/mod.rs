//! The few file operations that a replica needs, so that the same recovery code runs on a real disk
//! and on a simulated one that tears writes.

mod folders;
mod read_only;
mod real;
mod simulated;

use std::io::{self, IoSlice};

pub use folders::{close_to_others, create_folder, sync_folder, sync_folder_and_parents};
pub use read_only::ReadOnlyFs;
pub(crate) use real::with_handle;
pub use real::{Lender, RealFs, wait_for_room};
pub use simulated::SimFs;

/// One flat folder of files.
///
/// Contents are durable only after [`Fs::sync`], and names only after [`Fs::sync_names`]. A power cut
/// keeps any mix of what was not.
pub trait Fs {
    /// The names of all files, sorted.
    fn list(&mut self) -> io::Result<Vec<String>>;

    /// Makes an empty file, in place of any that has this name. On a full disk it may wait for room.
    fn create(&mut self, name: &str) -> io::Result<()>;

    /// The same, but it never waits for room. Returns false if there was none.
    fn create_if_room(&mut self, name: &str) -> io::Result<bool> {
        found_room(self.create(name))
    }

    /// The length of a file in bytes.
    fn size(&mut self, name: &str) -> io::Result<u64>;

    /// Reads up to `length` bytes; fewer only where the file ends.
    ///
    /// Bytes that the disk cannot give back, as from a bad sector, are [`io::ErrorKind::InvalidData`]. They are
    /// as lost as those that fail a checksum, and are repaired in the same way.
    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Writes `parts` one after the other, starting at `offset`. On a full disk it may wait for room.
    fn write(&mut self, name: &str, offset: u64, parts: &mut [IoSlice<'_>]) -> io::Result<()>;

    /// Writes `bytes` at `offset`, and never waits for room. Returns false if there was none for some of them.
    fn write_if_room(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<bool>;

    /// Cuts a file to `length` bytes.
    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()>;

    /// Makes a file's contents durable.
    ///
    /// If it fails, what was written since the last one may still be read, even by another process. But no later
    /// sync makes it durable.
    fn sync(&mut self, name: &str) -> io::Result<()>;

    /// Starts writing a file out without waiting, and forgets what is written. It promises nothing.
    fn write_behind(&mut self, name: &str) -> io::Result<()>;

    /// Renames a file, atomically replacing `to`. On a full disk it may wait for room.
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file, if it exists.
    fn remove(&mut self, name: &str) -> io::Result<()>;

    /// Makes every creation, renaming and removal so far durable.
    fn sync_names(&mut self) -> io::Result<()>;

    /// How many more bytes the disk would take.
    fn free_bytes(&mut self) -> io::Result<u64>;

    /// A number that changes with each boot of the machine or mounting of the disk, and in a copy of the folder, if the system tells.
    fn boot_id(&mut self) -> Option<u64>;

    /// Makes the finished file `draft` durable under the name `to`. A crash leaves the old file or the new.
    fn publish(&mut self, draft: &str, to: &str) -> io::Result<()> {
        self.sync(draft)?;
        self.rename(draft, to)?;
        self.sync_names()
    }
}

/// Lets the files outlive a disk that fails to open.
impl<F: Fs> Fs for &mut F {
    fn list(&mut self) -> io::Result<Vec<String>> {
        (**self).list()
    }

    fn create(&mut self, name: &str) -> io::Result<()> {
        (**self).create(name)
    }

    fn create_if_room(&mut self, name: &str) -> io::Result<bool> {
        (**self).create_if_room(name)
    }

    fn size(&mut self, name: &str) -> io::Result<u64> {
        (**self).size(name)
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        (**self).read(name, offset, length)
    }

    fn write(&mut self, name: &str, offset: u64, parts: &mut [IoSlice<'_>]) -> io::Result<()> {
        (**self).write(name, offset, parts)
    }

    fn write_if_room(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        (**self).write_if_room(name, offset, bytes)
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        (**self).truncate(name, length)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        (**self).sync(name)
    }

    fn write_behind(&mut self, name: &str) -> io::Result<()> {
        (**self).write_behind(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        (**self).rename(from, to)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        (**self).remove(name)
    }

    fn sync_names(&mut self) -> io::Result<()> {
        (**self).sync_names()
    }

    fn free_bytes(&mut self) -> io::Result<u64> {
        (**self).free_bytes()
    }

    fn boot_id(&mut self) -> Option<u64> {
        (**self).boot_id()
    }
}

/// Whether a write found room, unless it failed for another reason.
fn found_room(written: io::Result<()>) -> io::Result<bool> {
    match written {
        Err(error) if is_full(&error) => Ok(false),
        written => written.map(|()| true),
    }
}

/// Whether a write failed for lack of room.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
