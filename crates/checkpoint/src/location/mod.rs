//! Where files are kept: a folder, or a prefix in an S3 bucket.

mod folder;
pub mod interrupt;
mod invitation;
mod no_links;
mod roots;
mod s3;
mod s3_answers;

use std::fmt;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::SystemTime;

use bytes::Bytes;
use embank_wire::{Cause, FileFault};

use self::interrupt::Interrupt;
pub use self::invitation::INVITATION;
pub use self::roots::CheckpointRoots;
use crate::{Error, Result};

/// The most that is published or read in one piece. A manifest of as many tables as a cluster can have, each with as many
/// learning rates as it can remember, takes about 300 MB.
const MAX_SMALL_BYTES: u64 = 1 << 30;

/// A folder or an S3 prefix. Every error from it names the file and the cause.
pub struct Location {
    url: Url,
    backend: Box<dyn Backend>,
    interrupt: Arc<Interrupt>,
    /// Whether a server has opened it for a caller.
    is_for_caller: bool,
    /// Whether this process has its write lock, whose files every true listing then has.
    pub(crate) is_locked: AtomicBool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Url {
    /// Absolute.
    Folder(PathBuf),
    /// The prefix is empty or a valid name.
    S3 { bucket: String, prefix: String },
}

/// One file that a location holds.
#[derive(Clone)]
pub struct FileInfo {
    /// From the top of the location.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// When it was last written.
    pub modified: SystemTime,
    /// Whether it was removed while the location was listed. It then passes for empty and new.
    pub has_gone: bool,
}

/// Names are relative, with `/` between their parts.
trait Backend: Send + Sync {
    fn create(&self, name: &str, most_bytes: u64) -> io::Result<Box<dyn FileWriter>>;
    /// Makes a small file appear whole and durable, or fails with `AlreadyExists`.
    fn publish(&self, name: &str, contents: Bytes) -> io::Result<()>;
    /// Fails if `publish` would replace a file.
    fn check_exclusive(&self) -> io::Result<()> {
        Ok(())
    }
    fn size(&self, name: &str) -> io::Result<u64>;
    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;
    /// A whole file, which is mapped if it can be.
    fn map(&self, name: &str) -> io::Result<Bytes> {
        self.read(name, 0..self.size(name)?)
    }
    /// The files directly in `folder`, which may be empty for the top, and need not exist.
    fn list(&self, folder: &str) -> io::Result<Vec<FileInfo>>;
    /// Only their names, which may be much quicker.
    fn names(&self, folder: &str) -> io::Result<Vec<String>> {
        Ok(self.list(folder)?.into_iter().map(|file| file.name).collect())
    }
    /// See [`Location::names_at_any_depth`].
    fn walk(&self) -> io::Result<Vec<String>>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// The least that is worth reading at a time.
    fn read_ahead_bytes(&self) -> u64;
}

/// A file being written. Dropping it unfinished discards it.
trait FileWriter: Send {
    fn write(&mut self, bytes: Bytes) -> io::Result<()>;
    /// Makes it durable.
    fn finish(&mut self) -> io::Result<()>;
}

impl Location {
    /// Opens a path, a `file://` URL or `s3://bucket/prefix`, without touching it.
    ///
    /// S3's endpoint, region and credentials come from the usual `AWS_` variables, never from the URL.
    pub fn open(url: &str) -> Result<Self> {
        Self::open_within(url, None)
    }

    /// What a location at `url` displays as. Unlike opening one on S3, this is quick.
    pub fn absolute_url(url: &str) -> Result<String> {
        Ok(Url::parse(url)?.to_string())
    }

    fn open_within(url: &str, roots: Option<CheckpointRoots>) -> Result<Self> {
        let (url, interrupt) = (Url::parse(url)?, Arc::<Interrupt>::default());
        let is_for_caller = roots.is_some();
        let backend: Box<dyn Backend> = match &url {
            Url::Folder(path) => Box::new(folder::Folder { path: path.clone(), roots }),
            Url::S3 { bucket, prefix } => Box::new(
                s3::S3::new(bucket, prefix, interrupt.clone())
                    .map_err(|cause| failed("open", &url, cause))?,
            ),
        };
        Ok(Self { url, backend, interrupt, is_for_caller, is_locked: false.into() })
    }

    /// Has this thread ask `interrupted` while it waits for S3. After a yes, no thread waits long for this location again.
    pub fn interrupted_by(self, interrupted: fn() -> bool) -> Self {
        self.interrupt.ask_on_this_thread(interrupted);
        self
    }

    /// Fails if the caller has been interrupted, now or earlier.
    pub fn check_interrupt(&self) -> Result<()> {
        if self.interrupt.has_come() { Err(Error::Interrupted) } else { Ok(()) }
    }

    /// Keeps the cleanup after `error` short, if that is an interrupt which some other wait has met.
    pub fn note_interrupt(&self, error: &Error) {
        if *error == Error::Interrupted {
            self.interrupt.note();
        }
    }

    /// Starts writing a new file of at most 64 GiB.
    pub fn create(&self, name: &str) -> Result<Upload> {
        self.create_large(name, 0)
    }

    /// The same for a file that may come to about so many bytes.
    pub fn create_large(&self, name: &str, most_bytes: u64) -> Result<Upload> {
        if self.is_for_caller {
            self.check_invited(name)?;
        }
        let writer = self.attempt("create", name, |backend| backend.create(name, most_bytes))?;
        Ok(Upload { path: self.path(name), writer })
    }

    /// Makes a small file appear whole and durable. Returns false, changing nothing, if another file has the name.
    ///
    /// After an error the file may be there or not, and may still appear.
    pub fn publish(&self, name: &str, contents: Bytes) -> Result<bool> {
        let length = contents.len() as u64;
        if length > MAX_SMALL_BYTES {
            let why =
                format!("it would take {length} bytes, and no more than {MAX_SMALL_BYTES} are read back");
            return Err(failed("write", self.path(name), io::Error::other(why)));
        }
        // Holds are empty files, so what is in such a store can still be restored safely.
        if length > 0 {
            self.check_exclusive()?;
        }
        self.attempt("write", name, |backend| match backend.publish(name, contents.clone()) {
            // S3 and NFS repeat a request whose answer was lost, and the repeat then finds the first one's file.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                Ok(backend.size(name)? == length
                    && (length == 0 || backend.read(name, 0..length)? == contents))
            }
            result => result.map(|()| true),
        })
    }

    /// Refuses a store in which two writers could both publish under one name.
    pub(crate) fn check_exclusive(&self) -> Result<()> {
        self.backend.check_exclusive().map_err(|cause| failed("write", &self.url, cause))
    }

    /// The length of a file.
    pub fn size(&self, name: &str) -> Result<u64> {
        self.attempt("read", name, |backend| backend.size(name))
    }

    /// Whether there is such a file.
    pub fn exists(&self, name: &str) -> Result<bool> {
        self.attempt("read", name, |backend| match backend.size(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result.map(|_| true),
        })
    }

    /// Reads `range` of a file, all of which must exist.
    pub fn read(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let length = range.end - range.start;
        let bytes = self.attempt("read", name, |backend| backend.read(name, range))?;
        if bytes.len() as u64 == length { Ok(bytes) } else { Err(self.damaged(name, "it is truncated")) }
    }

    /// Maps a whole file, which nobody may write to from now on. From S3 or a network's folder it is read into memory.
    pub fn map(&self, name: &str) -> Result<Bytes> {
        self.attempt("read", name, |backend| backend.map(name))
    }

    /// Reads a whole file that should be small.
    pub fn read_small(&self, name: &str) -> Result<Bytes> {
        match self.size(name)? {
            size @ ..=MAX_SMALL_BYTES => self.read(name, 0..size),
            _ => Err(self.damaged(name, "it is far too large")),
        }
    }

    /// Starts reading `range` of a file from front to back.
    pub(crate) fn download<'a>(&'a self, name: &'a str, range: Range<u64>) -> Download<'a> {
        Download { location: self, name, unread: range, ahead: Bytes::new() }
    }

    /// The files directly in `folder`, by name.
    ///
    /// At the top of a location, a manifest, a pin or a lock is removed once its successor is there, and a listing may be too
    /// early for that. So one that [has gone](FileInfo::has_gone) stays in the listing, and whoever reads it finds out.
    pub fn list(&self, folder: &str) -> Result<Vec<FileInfo>> {
        let mut files = self.check_listing(folder, self.backend.list(folder))?;
        files.retain(|file| folder.is_empty() || !file.has_gone);
        files.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(files)
    }

    /// The names that [`Self::list`] gives at the top. In a folder this asks nothing about each file.
    pub fn names(&self) -> Result<Vec<String>> {
        let mut names = self.check_listing("", self.backend.names(""))?;
        names.sort();
        Ok(names)
    }

    fn check_listing<T>(&self, folder: &str, listed: io::Result<Vec<T>>) -> Result<Vec<T>> {
        let checked = listed.and_then(|listed| {
            match listed.is_empty() && folder.is_empty() && self.is_locked.load(SeqCst) {
                true => Err(io::Error::other("the listing lacks even this process's lock")),
                false => Ok(listed),
            }
        });
        checked.map_err(|cause| failed("list", self.path(folder), cause))
    }

    /// The names of all files and dangling links, in order. Hidden ones, as macOS and copies under way leave, are left out.
    pub fn names_at_any_depth(&self) -> Result<Vec<String>> {
        let mut names = self.backend.walk().map_err(|cause| failed("list", self.path(""), cause))?;
        names.sort();
        Ok(names)
    }

    /// Removes a file durably, if it exists.
    pub fn remove(&self, name: &str) -> Result<()> {
        self.attempt("remove", name, |backend| match backend.remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        })
    }

    /// The error for a file that does not hold what it should.
    pub fn damaged(&self, name: &str, why: impl fmt::Display) -> Error {
        let path = self.path(name);
        Cause::File { detail: format!("{path} is damaged: {why}"), fault: FileFault::Damaged, path }.into()
    }

    /// Whether it is `folder` or lies under it, wherever links lead.
    pub fn is_within(&self, folder: &Path) -> bool {
        folder.canonicalize().is_ok_and(|folder| roots::contains(&Url::Folder(folder), &self.url))
    }

    /// The absolute URL of a file.
    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.url.to_string().trim_end_matches('/'))
    }

    /// Names can come from a manifest or over the network, so each is checked before it is used.
    fn attempt<T>(
        &self,
        verb: &str,
        name: &str,
        act: impl FnOnce(&dyn Backend) -> io::Result<T>,
    ) -> Result<T> {
        check_name(name)?;
        act(&*self.backend).map_err(|cause| failed(verb, self.path(name), cause))
    }
}

/// The absolute URL, which means the same to a server as to the caller.
impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.url.fmt(f)
    }
}

/// A file being written. Dropping it unfinished discards it.
pub struct Upload {
    path: String,
    writer: Box<dyn FileWriter>,
}

impl Upload {
    /// Appends to the file.
    pub fn write(&mut self, bytes: impl Into<Bytes>) -> Result<()> {
        self.writer.write(bytes.into()).map_err(|cause| failed("write", &self.path, cause))
    }

    /// Makes it durable.
    pub fn finish(mut self) -> Result<()> {
        self.writer.finish().map_err(|cause| failed("write", &self.path, cause))
    }
}

/// Part of a file, being read from front to back.
pub(crate) struct Download<'a> {
    location: &'a Location,
    name: &'a str,
    unread: Range<u64>,
    ahead: Bytes,
}

impl Download<'_> {
    pub fn bytes_left(&self) -> u64 {
        self.unread.end - self.unread.start + self.ahead.len() as u64
    }

    /// The next `length` bytes.
    pub fn take(&mut self, length: usize) -> Result<Bytes> {
        if length as u64 > self.bytes_left() {
            return Err(self.location.damaged(self.name, "it ends too soon"));
        }
        if length <= self.ahead.len() {
            return Ok(self.ahead.split_to(length));
        }
        let missing = length - self.ahead.len();
        let end = self
            .unread
            .end
            .min(self.unread.start + self.location.backend.read_ahead_bytes().max(missing as u64));
        let more = self.location.read(self.name, self.unread.start..end)?;
        self.unread.start = end;
        let front = std::mem::replace(&mut self.ahead, more);
        let back = self.ahead.split_to(missing);
        Ok(if front.is_empty() { back } else { [front, back].concat().into() })
    }
}

impl Url {
    fn parse(url: &str) -> Result<Self> {
        let path = match url.split_once("://") {
            // Python's `Path("s3://bucket")` drops a slash, and would name a local folder called `s3:`.
            None if url.split_once(":/").is_some_and(|(before, _)| is_scheme(before)) => {
                return Err(Error::Invalid(
                    "this looks like a URL that has lost a slash, as in a pathlib.Path: give it as a string, such as \
                     s3://BUCKET/PREFIX. A folder whose name ends in a colon needs file:///PATH"
                        .into(),
                ));
            }
            None => url.into(),
            Some(("file", path)) if path.starts_with('/') => decode(path)?,
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
                if check_name(bucket).is_err() || !bucket.chars().all(is_plain) {
                    // Not repeated, since it may well hold a secret.
                    return Err(Error::Invalid(
                        "expected s3://BUCKET/PREFIX, with credentials in AWS_ variables".into(),
                    ));
                }
                let prefix = prefix.trim_end_matches('/');
                if !prefix.is_empty() {
                    check_name(prefix)?;
                }
                return Ok(Self::S3 { bucket: bucket.into(), prefix: prefix.into() });
            }
            Some((scheme, _)) => {
                return Err(Error::Invalid(format!(
                    "cannot use this {scheme}:// URL: give a folder, file:///PATH or s3://BUCKET/PREFIX"
                )));
            }
        };
        let path = std::path::absolute(path);
        path.map(Self::Folder)
            .map_err(|cause| Error::Invalid(format!("{url:?} is not a folder's path: {cause}")))
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

/// The folder that the `path` of a `file://` URL names. One with the escapes in its name may hold the saves that are meant.
fn decode(path: &str) -> Result<PathBuf> {
    let decoded = percent_encoding::percent_decode_str(path).decode_utf8();
    let decoded = decoded.map_err(|why| Error::Invalid(format!("cannot decode file://{path}: {why}")))?;
    if decoded != path && Path::new(path).exists() {
        return Err(Error::Invalid(format!(
            "file://{path} names {decoded:?}, but there is also {path:?}: give the one that you mean as a plain path"
        )));
    }
    Ok(decoded.into_owned().into())
}

/// Whether the last part of `path` could be a URL's scheme. The rest may be a working folder that was put before it.
fn is_scheme(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    name.len() > 1 && name.chars().all(|it| it.is_ascii_alphanumeric())
}

/// Refuses a name that could lead out of its location.
fn check_name(name: &str) -> Result<()> {
    let is_plain = |part: &str| {
        !matches!(part, "" | "." | "..") && !part.contains(|c: char| c == '\\' || c.is_control())
    };
    if name.split('/').all(is_plain) {
        return Ok(());
    }
    Err(Error::Invalid(format!("{name:?} is not a plain relative path")))
}

fn failed(verb: &str, what: impl fmt::Display, cause: io::Error) -> Error {
    if cause.get_ref().and_then(|it| it.downcast_ref()) == Some(&Error::Interrupted) {
        return Error::Interrupted;
    }
    let (fault, detail) = match cause.kind() {
        io::ErrorKind::NotFound if verb == "read" => (FileFault::Missing, format!("{what} is missing")),
        _ => (FileFault::Inaccessible, format!("cannot {verb} {what}: {cause}")),
    };
    Cause::File { path: what.to_string(), fault, detail }.into()
}
