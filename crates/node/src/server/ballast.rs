//! Room on the disk that the server holds, so that a table can be dropped even after something else has taken the rest.
//! [`embank_replica::HeldRoom`] says how much.
//!
//! The room is a file with no name and no contents. Nothing is ever read from it, and it ends with the process.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

pub(super) struct Ballast {
    /// `None` on a file system that has no such files. The room is then only counted.
    file: Option<File>,
    pub bytes: u64,
}

impl Ballast {
    pub fn new(folder: &Path) -> Self {
        Self { file: nameless_file(folder).inspect_err(warn).ok(), bytes: 0 }
    }

    /// What giving it up would free. Some file systems only pretend to allocate.
    pub fn allocated_bytes(&self) -> u64 {
        let file = self.file.as_ref().and_then(|it| it.metadata().ok());
        file.map_or(0, |it| it.blocks() * 512).min(self.bytes)
    }

    pub fn resize(&mut self, bytes: u64) {
        // A longer file would end the process.
        let bytes = bytes.min(getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX));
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
