//! A folder on a real disk.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Fs, close_to_others, create_folder, found_room, is_full};

/// Freeing a file of this size takes long enough to delay the log's next sync noticeably.
const SLOW_TO_FREE_BYTES: u64 = 16 << 20;

const FULL_DISK_RETRY_DELAY: Duration = Duration::from_millis(100);

/// How long to wait if the process has no open file to spare. Many replicas may each want one more for a moment.
const NO_HANDLE_TIMEOUT: Duration = Duration::from_secs(5);
const NO_HANDLE_RETRY_DELAY: Duration = Duration::from_millis(5);

/// Holds room on a disk, and at times lets our writes have it. It frees only what each needs, since what is free is anyone's.
pub trait Lender: std::fmt::Debug + Send + Sync {
    /// The sum of `free_bytes` and all that it would lend, at one moment.
    fn add_lent(&self, free_bytes: &dyn Fn() -> io::Result<u64>) -> io::Result<u64>;

    /// Frees room for a write of so many `bytes`, which has found none. Returns false if it has nothing to lend.
    fn lend(&self, bytes: u64) -> bool;
}

/// A folder on a real disk. A write that finds the disk full waits for room.
#[derive(Debug)]
pub struct RealFs {
    folder: PathBuf,
    boot_id: Option<u64>,
    open: BTreeMap<String, File>,
    max_open: usize,
    /// The open files whose writes have yet to be synced. The error of such a write could go with its handle.
    unsynced: BTreeSet<String>,
    lender: Option<Arc<dyn Lender>>,
}

impl RealFs {
    /// A replica has a log file and an extent open for writing, and reads a few more at most.
    pub const USUAL_OPEN_FILES: usize = 4;
    /// With these it opens and closes files more often, but never closes the log file that it is writing.
    pub const FEWEST_OPEN_FILES: usize = 2;

    /// Opens `folder`, making it if need be.
    pub fn open(folder: impl AsRef<Path>) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        create_folder(&folder)?;
        // The data folder around it may be a volume of another user's, and open to all.
        close_to_others(&folder);
        let (boot_id, open, unsynced) =
            (boot_id(&folder, Path::new("/sys")), BTreeMap::new(), BTreeSet::new());
        Ok(Self { boot_id, folder, open, max_open: Self::USUAL_OPEN_FILES, unsynced, lender: None })
    }

    /// The same, but it keeps only so many `files` open.
    pub fn keeping_open(self, files: usize) -> Self {
        Self { max_open: files.max(Self::FEWEST_OPEN_FILES), ..self }
    }

    /// The same, but it asks `lender` when the disk is full.
    pub fn borrowing_from(self, lender: Arc<dyn Lender>) -> Self {
        Self { lender: Some(lender), ..self }
    }

    fn file(&mut self, name: &str) -> io::Result<&File> {
        if !self.open.contains_key(name) {
            if self.open.len() >= self.max_open {
                self.close_one()?;
            }
            let file = with_handle(|| File::options().read(true).write(true).open(self.folder.join(name)))?;
            self.open.insert(name.to_owned(), file);
        }
        Ok(&self.open[name])
    }

    fn create_now(&mut self, name: &str) -> io::Result<()> {
        self.remove(name)?;
        with_room(&self.lender, 0, || with_handle(|| File::create_new(self.folder.join(name)))).map(drop)
    }

    fn file_to_change(&mut self, name: &str) -> io::Result<&File> {
        self.file(name)?;
        if !self.unsynced.contains(name) {
            self.unsynced.insert(name.to_owned());
        }
        Ok(&self.open[name])
    }

    /// Closes a file that needs no sync if there is one. Extents come first by their names.
    fn close_one(&mut self) -> io::Result<()> {
        let name =
            self.open.keys().min_by_key(|&name| self.unsynced.contains(name)).cloned().unwrap_or_default();
        match self.open.remove(&name) {
            Some(file) if self.unsynced.remove(&name) => file.sync_data(),
            _ => Ok(()),
        }
    }

    /// Runs `unlink`, which takes the name `name` away from its file, and frees that file's blocks on
    /// another thread if there are many. They are freed by whoever closes the last handle.
    fn unlinking(&mut self, name: &str, unlink: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let path = self.folder.join(name);
        let handle = self.open.remove(name).or_else(|| File::open(&path).ok());
        self.unsynced.remove(name);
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
        list_folder(&self.folder)
    }

    fn create(&mut self, name: &str) -> io::Result<()> {
        wait_for_room(|| self.create_now(name))
    }

    fn create_if_room(&mut self, name: &str) -> io::Result<bool> {
        found_room(self.create_now(name))
    }

    fn size(&mut self, name: &str) -> io::Result<u64> {
        Ok(self.file(name)?.metadata()?.len())
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        read_file(self.file(name)?, name, offset, length)
    }

    fn write(&mut self, name: &str, mut offset: u64, mut parts: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.file_to_change(name)?;
        let file = &self.open[name];
        IoSlice::advance_slices(&mut parts, 0);
        while !parts.is_empty() {
            let bytes = parts.iter().map(|part| part.len()).sum();
            match with_room(&self.lender, bytes, || Ok(rustix::io::pwritev(file, parts, offset)?)) {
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
        self.file(name)?;
        found_room(with_room(&self.lender, bytes.len(), || self.open[name].write_all_at(bytes, offset)))
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.file_to_change(name)?.set_len(length)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.file(name)?.sync_data()?;
        self.unsynced.remove(name);
        Ok(())
    }

    fn write_behind(&mut self, name: &str) -> io::Result<()> {
        self.file(name).map(drop_pages)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.open.remove(from);
        self.unsynced.remove(from);
        let (from, lender) = (self.folder.join(from), self.lender.clone());
        self.unlinking(to, |to| wait_for_room(|| with_room(&lender, 0, || fs::rename(&from, to))))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        match self.unlinking(name, |path| fs::remove_file(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn sync_names(&mut self) -> io::Result<()> {
        with_handle(|| File::open(&self.folder))?.sync_all()
    }

    fn free_bytes(&mut self) -> io::Result<u64> {
        let free_bytes = || {
            let disk = rustix::fs::statvfs(&self.folder)?;
            Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
        };
        self.lender.as_ref().map_or_else(free_bytes, |lender| lender.add_lent(&free_bytes))
    }

    fn boot_id(&mut self) -> Option<u64> {
        self.boot_id
    }
}

pub(super) fn list_folder(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in with_handle(|| fs::read_dir(folder))? {
        names.extend(entry?.file_name().into_string().ok());
    }
    names.sort();
    Ok(names)
}

pub(super) fn read_file(mut file: &File, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let length = file.metadata()?.len().saturating_sub(offset).min(length as u64);
    file.seek(SeekFrom::Start(offset))?;
    let mut bytes = Vec::with_capacity(length as usize);
    // The file has opened, so what fails now is not a lack of permission or of handles, but its sectors.
    file.take(length).read_to_end(&mut bytes).map_err(|error| match error.kind() {
        io::ErrorKind::OutOfMemory => error,
        _ => io::Error::new(io::ErrorKind::InvalidData, format!("{name} cannot be read: {error}")),
    })?;
    Ok(bytes)
}

/// Repeats a `change` of names for as long as it finds the disk full. A new folder, file or name may need a block.
pub fn wait_for_room<T>(mut change: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match change() {
            Err(error) if is_full(&error) => std::thread::sleep(FULL_DISK_RETRY_DELAY),
            outcome => return outcome,
        }
    }
}

/// Repeats a `write` of so many `bytes` for as long as it finds the disk full, and there is room to borrow.
fn with_room<T>(
    lender: &Option<Arc<dyn Lender>>,
    bytes: usize,
    write: impl Fn() -> io::Result<T>,
) -> io::Result<T> {
    loop {
        match write() {
            Err(error) if is_full(&error) && lender.as_ref().is_some_and(|it| it.lend(bytes as u64)) => {}
            outcome => return outcome,
        }
    }
}

/// Repeats `open` for a while if the process has no open file to spare. That says nothing about the disk.
pub(crate) fn with_handle<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let mut began = None;
    loop {
        match open() {
            Err(error)
                if rustix::io::Errno::from_io_error(&error) == Some(rustix::io::Errno::MFILE)
                    && began.get_or_insert_with(Instant::now).elapsed() < NO_HANDLE_TIMEOUT =>
            {
                std::thread::sleep(NO_HANDLE_RETRY_DELAY)
            }
            outcome => return outcome,
        }
    }
}

fn boot_id(folder: &Path, sys: &Path) -> Option<u64> {
    let boot = fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|it| !it.is_empty())?;
    let found = folder.metadata().ok()?;
    let mounting = mounting(found.dev(), sys).or_else(|| mount_id(folder))?;
    let words = boot.into_iter().map(u64::from).chain([found.dev(), found.ino(), mounting]);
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

/// The id of the mount that `folder` is on, from a kernel that never gives one out twice: Linux 6.8 or later.
#[cfg(target_os = "linux")]
fn mount_id(folder: &Path) -> Option<u64> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    const MNT_ID_UNIQUE: u32 = 0x4000;
    let found = statx(CWD, folder, AtFlags::empty(), StatxFlags::from_bits_retain(MNT_ID_UNIQUE)).ok()?;
    (found.stx_mask & MNT_ID_UNIQUE != 0).then_some(found.stx_mnt_id)
}

#[cfg(not(target_os = "linux"))]
fn mount_id(_folder: &Path) -> Option<u64> {
    None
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
    fn with_the_fewest_handles_a_log_file_stays_open_until_it_is_synced() {
        let folder = tempfile::tempdir().unwrap();
        let mut fs = RealFs::open(folder.path()).unwrap().keeping_open(0);
        for name in ["log-1", "extent-1", "manifest", "unsynced", "extent-2"] {
            fs.create(name).unwrap();
            fs.write(name, 0, &mut [IoSlice::new(name.as_bytes())]).unwrap();
            if !name.starts_with(['l', 'e']) {
                fs.sync(name).unwrap();
            }
            assert!(fs.open.len() <= RealFs::FEWEST_OPEN_FILES && fs.open.contains_key("log-1"));
            assert!(fs.unsynced.iter().all(|name| fs.open.contains_key(name)));
        }
        assert_eq!(fs.read("extent-1", 0, 100).unwrap(), b"extent-1");
    }

    #[test]
    fn a_disk_that_is_mounted_again_counts_as_another_boot() {
        let (folder, sys) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (folder, sys) = (folder.path(), sys.path());
        let device = folder.metadata().unwrap().dev();
        let link = format!("dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        fs::create_dir_all(sys.join("dev/block")).unwrap();
        std::os::unix::fs::symlink("../../devices/virtual/block/dm-0", sys.join(link)).unwrap();
        let by_mount = boot_id(folder, sys);
        assert_eq!(by_mount.is_some(), mount_id(folder).is_some(), "nothing else tells of its mounts");
        assert_eq!(boot_id(folder, sys), by_mount);

        let entry = sys.join("fs/ext4/dm-0");
        fs::create_dir_all(&entry).unwrap();
        let first = boot_id(folder, sys).unwrap();
        assert_eq!(boot_id(folder, sys), Some(first));
        fs::rename(&entry, sys.join("unmounted")).unwrap();
        fs::create_dir(&entry).unwrap();
        assert_ne!(boot_id(folder, sys).unwrap(), first);
    }
}
