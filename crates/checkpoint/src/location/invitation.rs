//! A server writes only the files that somebody with the right to write there has asked for.
//!
//! All row files of one checkpoint or version have a prefix `FOLDER/NUMBER-RANDOM-`. Its caller first makes the empty file
//! `PREFIXinvitation`, which goes with the other needless files of that prefix. So a token alone adds nothing under a root.
//!
//! On a file system the invitation lies beside FOLDER. That is the servers' to make, since they may run as another user.

use bytes::Bytes;
use embank_wire::{Cause, FileFault};

use super::{Location, Url};
use crate::export::version::FILES;
use crate::manifest::{ABANDONED_AFTER, ROWS};
use crate::{Error, Result};

/// How an invitation's name ends.
pub const INVITATION: &str = "-invitation";

/// Servers may write for at least as long as this lives.
#[must_use]
pub struct Invitation<'a> {
    location: &'a Location,
    name: String,
}

impl Drop for Invitation<'_> {
    fn drop(&mut self) {
        if !self.name.contains('/') {
            let _ = self.location.remove(&self.name);
        }
    }
}

impl Location {
    /// Lets the servers make files whose names begin with `prefix`.
    pub fn invite(&self, prefix: &str) -> Result<Invitation<'_>> {
        let name = self.invitation_of(prefix)?;
        if !name.contains('/') {
            // Killed callers have left these.
            for file in self.list("")?.iter().filter(|it| it.name.ends_with(INVITATION) && it.bytes == 0) {
                if file.modified.elapsed().is_ok_and(|age| age > ABANDONED_AFTER) {
                    let _ = self.remove(&file.name);
                }
            }
        }
        self.publish(&name, Bytes::new())?;
        Ok(Invitation { location: self, name })
    }

    pub(super) fn check_invited(&self, name: &str) -> Result<()> {
        let invitation = self.invitation_of(name)?;
        if self.exists(&invitation)? {
            return Ok(());
        }
        let path = self.path(&invitation);
        let detail = format!(
            "{path} is missing: do the servers and this machine share that location, and run the same release?"
        );
        Err(Cause::File { path, fault: FileFault::Missing, detail }.into())
    }

    fn invitation_of(&self, name: &str) -> Result<String> {
        let inside = match Vec::from_iter(name.splitn(3, '-'))[..] {
            [start, random, rest] if !rest.contains('/') => format!("{start}-{random}{INVITATION}"),
            _ => return Err(Error::Invalid(format!("{name:?} is not the name of a new row file"))),
        };
        Ok(match (&self.url, inside.rsplit_once('/')) {
            // The right to make a link is no right to write where it leads.
            (Url::Folder(top), Some((folder @ (ROWS | FILES), rest))) if !top.join(folder).is_symlink() => {
                format!("{folder}.{rest}")
            }
            _ => inside,
        })
    }
}
