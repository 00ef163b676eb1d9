//! A folder on a real disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use super::{Fs, close_to_others, create_folder, found_room, is_full};

/// A replica has a log file and an extent open for writing, and reads a few more at most.
const MAX_OPEN_FILES: usize = 4;

/// Freeing a file of this size takes long enough to delay the log's next sync noticeably.
const SLOW_TO_FREE_BYTES: u64 = 16 << 20;

const FULL_DISK_RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(100);

/// A folder on a real disk. A write that finds the disk full waits for room.
#[derive(Debug)]
pub struct RealFs {
    folder: PathBuf,
    boot_id: Option<u64>,
    open: BTreeMap<String, File>,
}

impl RealFs {
    /// Opens `folder`, making it if need be.
    pub fn open(folder: impl AsRef<Path>) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        create_folder(&folder)?;
        // The data folder around it may be a volume of another user's, and open to all.
        close_to_others(&folder);
        Ok(Self { boot_id: boot_id(&folder, Path::new("/sys")), folder, open: BTreeMap::new() })
    }

    fn file(&mut self, name: &str) -> io::Result<&File> {
        if !self.open.contains_key(name) {
            if self.open.len() == MAX_OPEN_FILES {
                self.open.pop_first();
            }
            let file = File::options().read(true).write(true).open(self.folder.join(name))?;
            self.open.insert(name.to_owned(), file);
        }
        Ok(&self.open[name])
    }

    /// Runs `unlink`, which takes the name `name` away from its file, and frees that file's blocks on
    /// another thread if there are many. They are freed by whoever closes the last handle.
    fn unlinking(&mut self, name: &str, unlink: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let path = self.folder.join(name);
        let handle = self.open.remove(name).or_else(|| File::open(&path).ok());
        unlink(&path)?;
        if let Some(file) = handle
            && file.metadata()?.len() >= SLOW_TO_FREE_BYTES
        {
            // If no thread is to be had, the file is closed here instead.
            let _ = std::thread::Builder::new().name("free-file".into()).spawn(move || drop(file));
        }
        Ok(())
    }
}

impl Fs for RealFs {
    fn list(&mut self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            names.extend(entry?.file_name().into_string().ok());
        }
        names.sort();
        Ok(names)
    }

    fn create(&mut self, name: &str) -> io::Result<()> {
        self.remove(name)?;
        File::create_new(self.folder.join(name)).map(drop)
    }

    fn size(&mut self, name: &str) -> io::Result<u64> {
        Ok(self.file(name)?.metadata()?.len())
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let length = self.size(name)?.saturating_sub(offset).min(length as u64);
        let mut file = self.file(name)?;
        file.seek(SeekFrom::Start(offset))?;
        let mut bytes = Vec::with_capacity(length as usize);
        // The file has opened, so what fails now is not a lack of permission or of handles, but its sectors.
        file.take(length).read_to_end(&mut bytes).map_err(|error| match error.kind() {
            io::ErrorKind::OutOfMemory => error,
            _ => io::Error::new(io::ErrorKind::InvalidData, format!("{name} cannot be read: {error}")),
        })?;
        Ok(bytes)
    }

    fn write(&mut self, name: &str, mut offset: u64, mut parts: &mut [IoSlice<'_>]) -> io::Result<()> {
        let file = self.file(name)?;
        IoSlice::advance_slices(&mut parts, 0);
        while !parts.is_empty() {
            match rustix::io::pwritev(file, parts, offset).map_err(io::Error::from) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => {
                    IoSlice::advance_slices(&mut parts, written);
                    offset += written as u64;
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                // Unlike a failed sync, this leaves no doubt about the file, so it is safe to try again.
                Err(error) if is_full(&error) => std::thread::sleep(FULL_DISK_RETRY_DELAY),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn write_if_room(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        found_room(self.file(name)?.write_all_at(bytes, offset))
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.file(name)?.set_len(length)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.file(name)?.sync_data()
    }

    fn write_behind(&mut self, name: &str) -> io::Result<()> {
        self.file(name).map(drop_pages)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.open.remove(from);
        let from = self.folder.join(from);
        self.unlinking(to, |to| fs::rename(from, to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        match self.unlinking(name, |path| fs::remove_file(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn sync_names(&mut self) -> io::Result<()> {
        File::open(&self.folder)?.sync_all()
    }

    fn free_bytes(&mut self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.folder)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn boot_id(&mut self) -> Option<u64> {
        self.boot_id
    }
}

fn boot_id(folder: &Path, sys: &Path) -> Option<u64> {
    let boot = fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|it| !it.is_empty())?;
    let folder = folder.metadata().ok()?;
    let words =
        boot.into_iter().map(u64::from).chain([folder.dev(), folder.ino(), mounting(folder.dev(), sys)?]);
    Some(words.fold(0, |hash, word| embank_rows::mix(hash ^ word)))
}

/// A number that changes whenever the file system on `device` is mounted anew, which is when the kernel makes its
/// entry in `sys`. A mount's own id would also change with each restart of a container.
fn mounting(device: u64, sys: &Path) -> Option<u64> {
    let (major, minor) = (rustix::fs::major(device as _), rustix::fs::minor(device as _));
    let disk = fs::read_link(sys.join(format!("dev/block/{major}:{minor}"))).ok()?;
    let entry = |kind| sys.join(kind).join(disk.file_name()?).metadata().ok();
    Some(["fs/ext4", "fs/xfs"].into_iter().find_map(entry)?.ino())
}

/// Starts writing a file's dirty pages, and drops its clean ones from memory. It is only advice.
fn drop_pages(_file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed);
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_mounted_again_counts_as_another_boot() {
        let (folder, sys) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (folder, sys) = (folder.path(), sys.path());
        let device = folder.metadata().unwrap().dev();
        let link = format!("dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        fs::create_dir_all(sys.join("dev/block")).unwrap();
        std::os::unix::fs::symlink("../../devices/virtual/block/dm-0", sys.join(link)).unwrap();
        assert_eq!(boot_id(folder, sys), None, "nothing tells of its mounts");

        let entry = sys.join("fs/ext4/dm-0");
        fs::create_dir_all(&entry).unwrap();
        let first = boot_id(folder, sys).unwrap();
        assert_eq!(boot_id(folder, sys), Some(first));
        fs::rename(&entry, sys.join("unmounted")).unwrap();
        fs::create_dir(&entry).unwrap();
        assert_ne!(boot_id(folder, sys).unwrap(), first);
    }
}
