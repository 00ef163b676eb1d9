//! A server writes only the files that somebody with the right to write there has asked for.
//!
//! All row files of one checkpoint or version have a prefix `FOLDER/NUMBER-RANDOM-`. Its caller first makes the empty file
//! `PREFIXinvitation`, which goes with the other needless files of that prefix. So a token alone adds nothing under a root.

use bytes::Bytes;
use embank_wire::{Cause, FileFault};

use super::Location;
use crate::{Error, Result};

/// How an invitation's name ends.
pub const INVITATION: &str = "-invitation";

impl Location {
    /// Lets the servers make files whose names begin with `prefix`.
    pub fn invite(&self, prefix: &str) -> Result<()> {
        self.publish(&invitation_of(prefix)?, Bytes::new()).map(drop)
    }

    pub(super) fn check_invited(&self, name: &str) -> Result<()> {
        let invitation = invitation_of(name)?;
        if self.exists(&invitation)? {
            return Ok(());
        }
        let path = self.path(&invitation);
        let detail = format!(
            "{path} is missing: do the servers and this machine share that location, and run the same release?"
        );
        Err(Cause::File { path, fault: FileFault::Missing, detail }.into())
    }
}

fn invitation_of(name: &str) -> Result<String> {
    match Vec::from_iter(name.splitn(3, '-'))[..] {
        [start, random, rest] if !rest.contains('/') => Ok(format!("{start}-{random}{INVITATION}")),
        _ => Err(Error::Invalid(format!("{name:?} is not the name of a new row file"))),
    }
}
