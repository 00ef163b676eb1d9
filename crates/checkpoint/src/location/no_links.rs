//! Uses an absolute path whose links have been resolved, and fails if it meets one all the same.
//!
//! Others write to a server's checkpoint folders too, so they can put in a link just after a path was checked.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::fchown;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, fchmod, fstat, mkdirat, openat, statat, unlinkat};
use rustix::io::Errno;

use crate::export::version::FILES;
use crate::manifest::ROWS;

const ALWAYS: OFlags = OFlags::NOFOLLOW.union(OFlags::CLOEXEC);
/// A folder on the way may be one that can be entered but not read.
#[cfg(target_os = "linux")]
const ENTER: OFlags = ALWAYS.union(OFlags::DIRECTORY).union(OFlags::PATH);
#[cfg(not(target_os = "linux"))]
const ENTER: OFlags = ALWAYS.union(OFlags::DIRECTORY);

pub(super) fn open(path: &Path) -> io::Result<File> {
    let (folder, name) = enter(path, false)?;
    // A pipe in the file's place must not make this wait.
    Ok(openat(folder, name, ALWAYS | OFlags::RDONLY | OFlags::NONBLOCK, Mode::empty())?.into())
}

/// Makes a new file, and the folders that it lacks.
pub(super) fn create(path: &Path) -> io::Result<File> {
    let (folder, name) = enter(path, true)?;
    if path.parent().is_some_and(|it| it.ends_with(ROWS) || it.ends_with(FILES)) {
        let _ = share_if_new(&folder);
    }
    let flags = ALWAYS | OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
    Ok(openat(folder, name, flags, Mode::from_raw_mode(0o666))?.into())
}

/// Gives an empty `folder` the rights of the one above, as far as this user may. The caller, who writes there, will prune it.
fn share_if_new(folder: &OwnedFd) -> io::Result<()> {
    let folder = openat(folder, ".", ALWAYS | OFlags::RDONLY, Mode::empty())?;
    // One with files may be another, which somebody has moved here.
    if Dir::read_from(&folder)?.all(|it| it.is_ok_and(|it| [c".", c".."].contains(&it.file_name()))) {
        let (own, above) = (fstat(&folder)?, statat(&folder, "..", AtFlags::empty())?);
        fchmod(&folder, Mode::from_raw_mode(own.st_mode | above.st_mode & !0o070))?;
        fchown(&folder, None, Some(above.st_gid))?;
        fchmod(&folder, Mode::from_raw_mode(own.st_mode & !0o070 | above.st_mode))?;
        fchown(&folder, Some(above.st_uid), None)?;
    }
    Ok(())
}

pub(super) fn remove(path: &Path) -> io::Result<()> {
    let (folder, name) = enter(path, false)?;
    Ok(unlinkat(folder, name, AtFlags::empty())?)
}

/// The folder of the file at `path`, and the file's name.
fn enter(path: &Path, makes_folders: bool) -> io::Result<(OwnedFd, &OsStr)> {
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    let mut folder = openat(CWD, "/", ENTER, Mode::empty())?;
    for part in parent.iter().skip(1) {
        folder = match openat(&folder, part, ENTER, Mode::empty()) {
            Err(Errno::NOENT) if makes_folders => match mkdirat(&folder, part, Mode::from_raw_mode(0o777)) {
                Ok(()) | Err(Errno::EXIST) => openat(&folder, part, ENTER, Mode::empty()),
                Err(error) => Err(error),
            },
            entered => entered,
        }?;
    }
    Ok((folder, name))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn no_link_is_followed() {
        let temporary = tempfile::tempdir().unwrap();
        let top = temporary.path().canonicalize().unwrap();
        create(&top.join("real/deep/file")).unwrap();
        symlink(top.join("real"), top.join("folder")).unwrap();
        symlink(top.join("real/deep/file"), top.join("file")).unwrap();

        assert!(open(&top.join("folder/deep/file")).is_err() && open(&top.join("file")).is_err());
        assert!(create(&top.join("folder/new/file")).is_err() && !top.join("real/new").exists());
        assert!(remove(&top.join("folder/deep/file")).is_err());
        open(&top.join("real/deep/file")).unwrap();
        remove(&top.join("real/deep/file")).unwrap();
    }
}
