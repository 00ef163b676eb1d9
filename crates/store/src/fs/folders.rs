//! Makes a real folder durable. Its name is an entry of its parent, which a power cut may take like any other.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

/// Makes `folder` and its parents if need be, durably.
pub fn create_folder(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    sync_folder_and_parents(folder)
}

/// Takes all rights to `folder` from those who are neither its owner nor in its group. No token guards a file.
///
/// It does nothing to a folder of another user, or on a file system without modes.
pub fn close_to_others(folder: &Path) {
    if let Some(mode) = folder.metadata().ok().map(|it| it.mode()).filter(|mode| mode & 0o007 != 0) {
        let _ = fs::set_permissions(folder, fs::Permissions::from_mode(mode & 0o7770));
    }
}

/// Makes the names in `folder` durable.
///
/// Some network and shared file systems have no such operation, and answer EINVAL. Nothing more can be asked of those.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder)?.sync_all() {
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
        synced => synced,
    }
}

/// Makes the names in `folder` durable, and the whole path to it on its file system.
///
/// Nobody can tell which of those folders are new: the user may have just made them, or a process that was killed.
pub fn sync_folder_and_parents(folder: &Path) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    let device = folder.metadata()?.dev();
    sync_folder(&folder)?;
    let parents = folder.ancestors().skip(1);
    for parent in parents.take_while(|parent| parent.metadata().is_ok_and(|it| it.dev() == device)) {
        match sync_folder(parent) {
            // Such a folder is an administrator's, or lies outside a sandbox.
            Err(error)
                if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) => {}
            synced => synced?,
        }
    }
    Ok(())
}
