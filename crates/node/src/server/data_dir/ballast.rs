//! Room on the disk that the server holds, so that a table can be dropped even after something else has taken the rest.
//! [`embank_replica::HeldRoom`] says how much, and when it is lent to the server's own writes.
//!
//! The room is a file with no contents, and nothing is ever read from it. It outlives the process, since a disk may fill
//! while its server is down.
//!
//! On a file system without `fallocate` the room is only counted, and the server's log says so. A copy of a data folder
//! may leave the file out. A coordinator with `--data` holds room for its next map likewise, in `.spare`.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use embank_store::Lender;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::host;

pub(super) const FILE: &str = "room";
/// Lent on top of each request, for whole blocks and the file system's own records.
const EXTRA_BYTES: u64 = 64 << 10;

#[derive(Debug)]
pub(crate) struct Ballast {
    folder: PathBuf,
    room: Mutex<Room>,
}

#[derive(Debug)]
struct Room {
    /// `None` until it is first needed.
    file: Option<File>,
    bytes: u64,
    is_lent: bool,
    /// If not, the room is only counted.
    is_supported: bool,
}

impl Ballast {
    /// Finds the room that the last run held, and changes nothing. It is lent until the first [`Self::adjust`].
    pub fn find(folder: &Path) -> Self {
        let file = File::options().write(true).open(folder.join(FILE)).ok();
        // A copy of the folder may have a hole in its place.
        let found =
            file.as_ref().and_then(|it| it.metadata().ok()).filter(|it| it.blocks() * 512 >= it.len());
        let room = Room { file, bytes: found.map_or(0, |it| it.len()), is_lent: true, is_supported: true };
        Self { folder: folder.to_owned(), room: Mutex::new(room) }
    }

    /// Has `decide` turn what is held, and what would be free without it, into how much to hold and whether to lend it.
    pub fn adjust(&self, decide: impl FnOnce(u64, u64) -> (u64, bool)) {
        let mut room = self.room.lock();
        let free_bytes =
            host::free_disk_bytes(&self.folder).unwrap_or(0).saturating_add(room.allocated_bytes());
        let bytes;
        (bytes, room.is_lent) = decide(room.bytes, free_bytes);
        self.resize(&mut room, bytes);
    }

    fn resize(&self, room: &mut Room, bytes: u64) {
        // A longer file would end the process.
        let bytes = bytes.min(getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX));
        if bytes == room.bytes || !room.is_supported {
            return;
        }
        let create = || File::options().write(true).create(true).truncate(false).open(self.folder.join(FILE));
        room.file = room.file.take().or_else(|| create().ok());
        let Some(file) = &room.file else { return };
        let grown = bytes.checked_sub(room.bytes).map_or(Ok(()), |more| {
            rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), room.bytes, more)
        });
        match grown.map_err(io::Error::from).and_then(|()| file.set_len(bytes)) {
            Ok(()) => room.bytes = bytes,
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                tracing::warn!(%error, "cannot hold room on this disk: if something else fills it, dropping a table may not help");
                let _ = std::fs::remove_file(self.folder.join(FILE));
                (room.file, room.bytes, room.is_supported) = (None, 0, false);
            }
            // Someone else came first, and a part may have been allocated.
            Err(_) => drop(file.set_len(room.bytes)),
        }
    }
}

impl Lender for Ballast {
    fn add_lent(&self, free_bytes: &dyn Fn() -> io::Result<u64>) -> io::Result<u64> {
        let room = self.room.lock();
        Ok(free_bytes()?.saturating_add(if room.is_lent { room.allocated_bytes() } else { 0 }))
    }

    fn lend(&self, bytes: u64) -> bool {
        let mut room = self.room.lock();
        let before = room.bytes;
        if room.is_lent {
            self.resize(&mut room, before.saturating_sub(bytes + EXTRA_BYTES));
        }
        room.bytes < before
    }
}

impl Room {
    /// What giving it up would free. Some file systems only pretend to allocate.
    fn allocated_bytes(&self) -> u64 {
        let file = self.file.as_ref().and_then(|it| it.metadata().ok());
        file.map_or(0, |it| it.blocks() * 512).min(self.bytes)
    }
}
