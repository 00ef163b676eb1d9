//! A folder. `object_store` has one too, but it never syncs, and a checkpoint must survive a power cut.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use bytes::Bytes;
use embank_store::{create_folder, sync_folder, sync_folder_and_parents};

use super::{Backend, CheckpointRoots, FileInfo, FileWriter, no_links};

/// Syncing as it goes keeps a log on the same disk from waiting behind gigabytes of dirty pages.
const SYNC_EVERY_BYTES: usize = 8 << 20;

/// On a slow mount, the renewals of a lock would make every pass over a folder differ from the one before.
const MAX_PASSES: usize = 4;

pub(super) struct Folder {
    pub path: PathBuf,
    /// A server's, which every file that it creates or reads must lie under at that moment.
    pub roots: Option<CheckpointRoots>,
}

impl Folder {
    fn open(&self, name: &str) -> io::Result<File> {
        match &self.roots {
            Some(roots) => no_links::open(&roots.resolve(&self.path.join(name))?),
            None => File::open(self.path.join(name)),
        }
    }

    fn read_names(&self, folder: &str) -> io::Result<BTreeSet<String>> {
        let entries = match fs::read_dir(self.path.join(folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(BTreeSet::new()),
            entries => entries?,
        };
        let mut names = BTreeSet::new();
        for entry in entries {
            let entry = entry?;
            let is_file = match entry.file_type() {
                Ok(kind) if kind.is_symlink() => {
                    metadata_if_there(&entry.path())?.is_some_and(|it| it.is_file())
                }
                Err(error) if has_gone(&error) => true,
                kind => kind?.is_file(),
            };
            if is_file && let Some(name) = Path::new(folder).join(entry.file_name()).to_str() {
                names.insert(name.into());
            }
        }
        Ok(names)
    }
}

/// Were a manifest passed over for any other error, a prune would take its files for abandoned.
fn metadata_if_there(path: &Path) -> io::Result<Option<fs::Metadata>> {
    match fs::metadata(path) {
        Err(error) if has_gone(&error) => Ok(None),
        found => found.map(Some),
    }
}

fn has_gone(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle)
}

impl Backend for Folder {
    fn create(&self, name: &str, _most_bytes: u64) -> io::Result<Box<dyn FileWriter>> {
        Ok(Box::new(match &self.roots {
            Some(roots) => NewFile::create_resolved(roots.resolve(&self.path.join(name))?)?,
            None => NewFile::create(self.path.join(name))?,
        }))
    }

    fn publish(&self, name: &str, contents: Bytes) -> io::Result<()> {
        let path = self.path.join(name);
        let mut draft =
            NewFile::create(self.path.join(format!("{name}.{:016x}.draft", embank_link::random::<u64>())))?;
        draft.write(contents)?;
        draft.file.sync_all()?;
        // A link, unlike a rename, refuses to replace a file. Not every file system has them.
        match fs::hard_link(&draft.path, &path) {
            // It may be this very file, if the link was made and its answer lost.
            Err(_) if path.try_exists()? => {
                return sync_name(&path).and(Err(io::ErrorKind::AlreadyExists.into()));
            }
            Err(_) => fs::rename(&draft.path, &path)?,
            Ok(()) => {}
        }
        drop(draft);
        path.parent().map_or(Ok(()), sync_folder_and_parents)
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        let found = if self.roots.is_some() {
            self.open(name)?.metadata()
        } else {
            fs::metadata(self.path.join(name))
        };
        Ok(found?.len())
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let mut file = self.open(name)?;
        file.seek(SeekFrom::Start(range.start))?;
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        file.take(range.end - range.start).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    #[allow(unsafe_code, reason = "an export can be larger than memory, and processes share its pages")]
    fn map(&self, name: &str) -> io::Result<Bytes> {
        let file = self.open(name)?;
        if !is_local(&file) {
            return self.read(name, 0..file.metadata()?.len());
        }
        // SAFETY: embank never changes a file that it has finished, and deleting a local one leaves its mapping intact. As
        // with any mapped model, users are told not to write to it.
        unsafe { memmap2::Mmap::map(&file) }.map(Bytes::from_owner)
    }

    /// POSIX promises no snapshot: one pass may miss both a file and the one that replaces it. So this passes over the
    /// folder until it finds nothing new, and keeps the names from all passes.
    fn names(&self, folder: &str) -> io::Result<Vec<String>> {
        let mut names = self.read_names(folder)?;
        for _ in 1..MAX_PASSES {
            let count = names.len();
            names.extend(self.read_names(folder)?);
            if names.len() == count {
                break;
            }
        }
        Ok(Vec::from_iter(names))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<FileInfo>> {
        let describe = |name: String| match metadata_if_there(&self.path.join(&name))? {
            Some(found) => {
                Ok(FileInfo { name, bytes: found.len(), modified: found.modified()?, has_gone: false })
            }
            None => Ok(FileInfo { name, bytes: 0, modified: SystemTime::now(), has_gone: true }),
        };
        self.names(folder)?.into_iter().map(describe).collect()
    }

    fn walk(&self) -> io::Result<Vec<String>> {
        let (mut names, mut seen) = (Vec::new(), BTreeSet::new());
        let mut folders = Vec::from_iter(self.path.try_exists()?.then(PathBuf::new));
        while let Some(folder) = folders.pop() {
            let path = self.path.join(&folder);
            // Links may lead in a circle.
            if !seen.insert(path.canonicalize()?) {
                continue;
            }
            let named = |why: io::Error| io::Error::new(why.kind(), format!("{}: {why}", path.display()));
            for entry in fs::read_dir(&path).map_err(named)? {
                let name = entry?.file_name();
                match folder.join(&name) {
                    _ if name.as_encoded_bytes().starts_with(b".") || name == "lost+found" => {}
                    inner if path.join(&name).is_dir() => folders.push(inner),
                    file => names.push(file.to_string_lossy().into()),
                }
            }
        }
        Ok(names)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        fs::remove_file(&path)?;
        // Or a power cut could bring back a manifest, and not the files that were removed after it.
        sync_name(&path)
    }

    fn read_ahead_bytes(&self) -> u64 {
        0
    }
}

struct NewFile {
    path: PathBuf,
    file: File,
    unsynced_bytes: usize,
    is_finished: bool,
    remove: fn(&Path) -> io::Result<()>,
}

impl NewFile {
    /// Never replaces a file, nor follows a link that is in its place.
    fn create(path: PathBuf) -> io::Result<Self> {
        path.parent().filter(|folder| !folder.exists()).map_or(Ok(()), create_folder)?;
        let file = File::create_new(&path)?;
        Ok(Self { file, path, unsynced_bytes: 0, is_finished: false, remove: |path| fs::remove_file(path) })
    }

    /// Follows no link on the way to it either.
    fn create_resolved(path: PathBuf) -> io::Result<Self> {
        let new_folder = path.parent().filter(|folder| !folder.exists()).map(Path::to_owned);
        let file = no_links::create(&path)?;
        let file = Self { file, path, unsynced_bytes: 0, is_finished: false, remove: no_links::remove };
        new_folder.map_or(Ok(()), |folder| sync_folder_and_parents(&folder))?;
        Ok(file)
    }
}

impl FileWriter for NewFile {
    fn write(&mut self, bytes: Bytes) -> io::Result<()> {
        self.file.write_all(&bytes)?;
        self.unsynced_bytes += bytes.len();
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.file.sync_data()?;
            self.unsynced_bytes = 0;
        }
        Ok(())
    }

    fn finish(&mut self) -> io::Result<()> {
        self.file.sync_all()?;
        sync_name(&self.path)?;
        self.is_finished = true;
        Ok(())
    }
}

impl Drop for NewFile {
    fn drop(&mut self) {
        if !self.is_finished {
            let _ = (self.remove)(&self.path);
        }
    }
}

/// Whether `file` is known to outlive its name. On NFS or FUSE another machine can delete it for good, and the next use
/// of a page of its mapping would end the process with SIGBUS.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "the standard library does not tell a file system's type")]
fn is_local(file: &File) -> bool {
    use std::os::fd::AsRawFd;
    const LOCAL: [(&str, u32); 11] = [
        ("bcachefs", 0xca45_1a4e),
        ("btrfs", 0x9123_683e),
        ("erofs", 0xe0f5_e1e2),
        ("ext4", 0xef53),
        ("f2fs", 0xf2f5_2010),
        ("overlay", 0x794c_7630),
        ("ramfs", 0x8584_58f6),
        ("squashfs", 0x7371_7368),
        ("tmpfs", 0x0102_1994),
        ("xfs", 0x5846_5342),
        ("zfs", 0x2fc1_2fc1),
    ];
    // SAFETY: zeros are a valid `statfs`, and the call writes only to that.
    let (status, found) = unsafe {
        let mut found: libc::statfs = std::mem::zeroed();
        (libc::fstatfs(file.as_raw_fd(), &raw mut found), found)
    };
    status == 0 && LOCAL.iter().any(|&(_, magic)| magic == found.f_type as u32)
}

#[cfg(not(target_os = "linux"))]
fn is_local(_: &File) -> bool {
    false
}

fn sync_name(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), sync_folder)
}
