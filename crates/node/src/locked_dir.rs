//! A data folder that one process at a time may use, and the small files in it that are replaced whole.

use std::cmp::Reverse;
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::{Resource, getrlimit};

/// A process that was just killed holds its lock until the kernel has taken its memory back.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK: &str = "lock";
/// They hold room for the next replacements of a file, and are never read. The first replacement on a full disk leaves the old
/// file as a spare, which has no room to grow. So there are two.
const SPARES: [&str; 2] = [".spare", ".spare2"];
/// What a spare has beyond the latest file's size.
const GROWTH_BYTES: u64 = 128 << 10;
const BLOCK_BYTES: u64 = 4096;

/// Neither half of a file that was stored twice is intact.
#[derive(Debug, thiserror::Error)]
#[error("{0} is damaged")]
pub(crate) struct Damaged(PathBuf);

/// A folder that is ours until this is dropped or the process ends.
#[derive(Debug)]
pub struct LockedDir {
    path: PathBuf,
    _lock: File,
    has_spare: bool,
}

impl LockedDir {
    /// Creates the folder if need be, for this user alone, and locks it. One that exists stays open to its group.
    ///
    /// `mark` names the file by which this kind of owner knows its folders. One that has other files
    /// but not that one is refused untouched, since it is somebody else's.
    pub fn open(path: &Path, mark: &str) -> Result<LockedDir> {
        Self::open_knowing(path, mark, |_| false)
    }

    /// The same, for an owner that can tell its other files by name even if the mark is lost.
    pub(crate) fn open_knowing(path: &Path, mark: &str, is_ours: impl Fn(&str) -> bool) -> Result<LockedDir> {
        let context = || format!("cannot use {} as a data folder", path.display());
        path.parent().map_or(Ok(()), std::fs::create_dir_all).with_context(context)?;
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path).with_context(context)?;
        let path = path.canonicalize().with_context(context)?;
        if !path.join(mark).exists() {
            for entry in std::fs::read_dir(&path).with_context(context)? {
                let name = entry?.file_name().to_string_lossy().into_owned();
                ensure!(
                    [LOCK, "lost+found", mark, &draft_of(mark)].contains(&&*name)
                        || name.starts_with('.')
                        || is_ours(&name),
                    "{} holds {name:?} but no {mark:?}, so it is not this command's data folder; \
                     choose an empty one",
                    path.display()
                );
            }
        }
        embank_store::close_to_others(&path);
        let lock = File::options().create(true).truncate(false).write(true).open(path.join(LOCK));
        let lock = lock.with_context(context)?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match lock.try_lock() {
                Ok(()) => {
                    // The folder may be new, and its last owner may have been killed between a rename and its sync.
                    embank_store::sync_folder_and_parents(&path).with_context(context)?;
                    return Ok(LockedDir { path, _lock: lock, has_spare: false });
                }
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(20));
                }
                Err(TryLockError::WouldBlock) => {
                    bail!("{} is in use by another process; stop it or choose another folder", path.display())
                }
                Err(TryLockError::Error(error)) => return Err(error).with_context(context),
            }
        }
    }

    /// Has the folder hold room, so that its one file can be replaced on a disk that something else has filled.
    pub fn with_spare(self) -> Self {
        Self { has_spare: true, ..self }
    }

    /// Whether it is certain that no process has the folder at `path`.
    pub(crate) fn is_free(path: &Path) -> bool {
        match File::open(path.join(LOCK)) {
            Ok(lock) => lock.try_lock_shared().is_ok(),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }

    /// The folder's absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The contents of the file called `name`, if there is one.
    pub fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match std::fs::read(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot read {:?}", self.path.join(name))),
        }
    }

    /// The contents of a file that [`Self::replace_twice`] wrote, from whichever half is intact.
    pub(crate) fn read_either(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let Some(bytes) = self.read(name)? else { return Ok(None) };
        let (first, second) = bytes.split_at(bytes.len() / 2);
        let intact = |half: &[u8]| {
            let half = &half[..=half.iter().rposition(|&byte| byte != 0)?];
            let contents = half.get(..half.len().checked_sub(sealed(b"").len())?)?;
            (sealed(contents) == half).then(|| contents.to_vec())
        };
        let contents = intact(first).or_else(|| intact(second));
        Ok(Some(contents.ok_or_else(|| Damaged(self.path.join(name)))?))
    }

    /// Stores `contents` twice over, each with a checksum, for a file that no peer could make good.
    pub(crate) fn replace_twice(&self, name: &str, contents: &[u8]) -> Result<()> {
        let half = sealed(contents);
        // It fills a spare with zeros, since whatever fills the disk would take the room that a cut frees.
        self.replace_fitting(name, |room| {
            let mut bytes = vec![0; room.max(2 * half.len())];
            for start in [0, bytes.len() / 2] {
                bytes[start..][..half.len()].copy_from_slice(&half);
            }
            bytes
        })
    }

    /// Whether both halves of such a file are intact, and hold `contents`.
    pub(crate) fn holds_twice(&self, name: &str, contents: &[u8]) -> Result<bool> {
        Ok(self.read(name)? == Some(sealed_twice(contents)))
    }

    /// Makes the file called `name` durable as it is.
    pub(crate) fn sync(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        let synced = [&path, &self.path].into_iter().try_for_each(|it| File::open(it)?.sync_all());
        synced.with_context(|| format!("cannot sync {path:?}"))
    }

    /// Replaces the file called `name` so that a power cut leaves either the old contents or the new.
    pub fn replace(&self, name: &str, contents: &[u8]) -> Result<()> {
        self.replace_fitting(name, |_| contents.to_vec())
    }

    /// The same, with what `fit` gives for a file that has so many bytes already.
    fn replace_fitting(&self, name: &str, fit: impl Fn(usize) -> Vec<u8>) -> Result<()> {
        let (draft, contents) = (self.path.join(draft_of(name)), fit(0));
        let path = self.path.join(name);
        let write = |mut file: File, contents: &[u8]| {
            file.write_all(contents)?;
            file.set_len(contents.len() as u64)?;
            file.sync_all()
        };
        let sync_names = || File::open(&self.path)?.sync_all();
        let through_draft = || {
            write(File::create(&draft)?, &contents)?;
            std::fs::rename(&draft, &path)?;
            sync_names()
        };
        // In place, and the old file becomes the spare, since whatever fills the disk would take any room that was freed.
        let through_spare = || {
            let _ = std::fs::remove_file(&draft);
            let [spare, _] = &self.spares_largest_first();
            write(File::options().write(true).open(spare)?, &fit(self.held_bytes(name) as usize))?;
            if renameat_with(CWD, spare, CWD, &path, RenameFlags::EXCHANGE).is_err() {
                std::fs::rename(spare, &path)?;
            }
            // Until this is done a power cut may bring the old file back, so it must not be written over.
            sync_names().inspect_err(|_| drop(std::fs::remove_file(spare)))
        };
        let written = match through_draft() {
            Err(error)
                if self.has_spare
                    && embank_store::is_full(&error)
                    && self.spares_largest_first()[0].exists() =>
            {
                through_spare()
            }
            written => written,
        };
        written.with_context(|| format!("cannot write {path:?}"))?;
        if self.has_spare {
            let _ = self.grow_spares(contents.len() as u64 + GROWTH_BYTES);
        }
        Ok(())
    }

    /// Holds room for [`Self::replace_twice`] to store so many `bytes` again and again. Returns false if the disk is too full.
    pub(crate) fn hold_room_twice(&self, name: &str, bytes: usize) -> bool {
        let needed = 2 * (bytes + sealed(b"").len()) as u64;
        let is_held = || self.held_bytes(name) >= needed;
        // Some file systems cannot hold room at all.
        is_held() || !self.grow_spares(needed).is_err_and(|it| embank_store::is_full(&it)) || is_held()
    }

    /// How large the file called `name` can be on a full disk.
    fn held_bytes(&self, name: &str) -> u64 {
        let [spare, other] = &self.spares_largest_first();
        // Two files take turns, so the smaller limits the growth. This one gives the next half of what it has over it.
        let (own, next) = (length(spare), length(other).max(length(&self.path.join(name))));
        own.min(next.max(own.midpoint(next) / BLOCK_BYTES * BLOCK_BYTES))
    }

    /// A full disk stops this on the way, so the spare that is used next comes first.
    fn grow_spares(&self, bytes: u64) -> io::Result<()> {
        self.spares_largest_first().iter().try_for_each(|it| grow(it, bytes))
    }

    fn spares_largest_first(&self) -> [PathBuf; 2] {
        let mut spares = SPARES.map(|it| self.path.join(it));
        spares.sort_by_cached_key(|it| Reverse(length(it)));
        spares
    }
}

fn length(path: &Path) -> u64 {
    path.metadata().map_or(0, |it| it.len())
}

/// The bytes of a file that [`LockedDir::read_either`] reads as `contents`.
pub(crate) fn sealed_twice(contents: &[u8]) -> Vec<u8> {
    sealed(contents).repeat(2)
}

fn sealed(contents: &[u8]) -> Vec<u8> {
    [contents, format!("\n{:08x}\n", embank_wire::frame::checksum(contents)).as_bytes()].concat()
}

/// Holds `bytes` for a file, or else as many as the disk has.
fn grow(path: &Path, bytes: u64) -> io::Result<()> {
    allocate(path, bytes).inspect_err(|_| {
        let mut blocks = length(path) / BLOCK_BYTES + 1..=bytes / BLOCK_BYTES;
        let _ = blocks.try_for_each(|count| allocate(path, count * BLOCK_BYTES));
    })
}

fn allocate(path: &Path, bytes: u64) -> io::Result<()> {
    // A longer file would end the process.
    let bytes = bytes.min(getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX));
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, bytes)?)
}

fn draft_of(name: &str) -> String {
    format!("{name}.new")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_has_one_user_at_a_time() {
        let dir = tempfile::tempdir().unwrap();
        let first = LockedDir::open(dir.path(), "mark").unwrap();
        assert!(LockedDir::open(dir.path(), "mark").unwrap_err().to_string().contains("in use"));
        first.replace("mark", b"kept").unwrap();
        drop(first);
        assert_eq!(LockedDir::open(dir.path(), "mark").unwrap().read("mark").unwrap().unwrap(), b"kept");
    }

    #[test]
    fn a_file_stored_twice_survives_any_flipped_bit_and_notices_two() {
        let dir = tempfile::tempdir().unwrap();
        let folder = LockedDir::open(dir.path(), "mark").unwrap();
        folder.replace_twice("mark", b"7").unwrap();
        let whole = folder.read("mark").unwrap().unwrap();
        for bit in 0..whole.len() * 8 {
            let mut damaged = whole.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(dir.path().join("mark"), &damaged).unwrap();
            assert_eq!(folder.read_either("mark").unwrap().unwrap(), b"7");
            damaged[(bit / 8 + whole.len() / 2) % whole.len()] ^= 1;
            std::fs::write(dir.path().join("mark"), &damaged).unwrap();
            assert!(folder.read_either("mark").is_err());
        }
    }

    #[test]
    fn a_folder_of_other_files_is_left_untouched() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("thesis.tex"), "").unwrap();
        assert!(LockedDir::open(dir.path(), "mark").unwrap_err().to_string().contains("thesis.tex"));
        assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1);
    }
}
