//! Where the cluster map is kept: one value that changes only by compare-and-swap.

use std::path::Path;

use anyhow::Result;

use crate::locked_dir::LockedDir;

/// Names one stored value. Only equality means anything, and zero means that nothing is stored.
pub(super) type Revision = u64;

/// What a read found.
pub(crate) enum Found {
    /// What the reader already has.
    Unchanged,
    /// No value at all.
    Nothing,
    /// Another value.
    Value(Revision, Vec<u8>),
}

/// A linearizable register. Calls block, and give up after a few seconds.
pub(crate) trait Register: Send {
    /// Reads the value, unless it is still at `known`.
    fn read(&mut self, known: Revision) -> Result<Found>;

    /// Stores `value` if the register is at `expected`, and returns the new revision if it was.
    /// After an error the swap may or may not have happened, or may yet.
    fn swap(&mut self, expected: Revision, value: &[u8]) -> Result<Option<Revision>>;

    /// Its place for a base, if it keeps old values and so is better given small ones.
    fn bases(&mut self) -> Option<&mut dyn Bases> {
        None
    }

    /// Holds room for values of so many `bytes`, if it shares its disk. Returns false if that is too full.
    fn hold_room(&mut self, _bytes: &dyn Fn() -> usize) -> bool {
        true
    }

    /// Whether it is known to refuse writes for lack of room, although it can be read.
    fn is_full(&mut self) -> bool {
        false
    }

    /// How many members vote on its value, if it has members and tells.
    fn count_voters(&mut self) -> Option<u32> {
        None
    }
}

/// A second value beside a register's own, which that may be a change to.
pub(crate) trait Bases {
    /// Reads the base, if there is one.
    fn read_base(&mut self) -> Result<Option<Vec<u8>>>;

    /// As [`Register::swap`], and replaces the base in the same step.
    fn swap_with_base(&mut self, expected: Revision, value: &[u8], base: &[u8]) -> Result<Option<Revision>>;
}

/// The register of a cluster with one coordinator: a file in a folder that it has locked.
pub(super) struct FileRegister {
    folder: LockedDir,
    revision: Revision,
}

const FILE: &str = "cluster-map";

impl FileRegister {
    pub(super) fn open(path: &Path) -> Result<FileRegister> {
        let folder = LockedDir::open(path, FILE)?.with_spare();
        let revision = folder.read(FILE)?.is_some().into();
        Ok(FileRegister { folder, revision })
    }
}

impl Register for FileRegister {
    fn read(&mut self, known: Revision) -> Result<Found> {
        if known == self.revision && known != 0 {
            return Ok(Found::Unchanged);
        }
        let Some(value) = self.folder.read_either(FILE)? else { return Ok(Found::Nothing) };
        // A swap that failed, or a process that died, may have left the file visible but not durable.
        match self.folder.replace_twice(FILE, &value) {
            // Writing it anew also mends a damaged half, and outdoes a sync that once failed. But it takes room.
            Err(error) if error.downcast_ref().is_some_and(embank_store::is_full) => {
                self.folder.sync(FILE)?
            }
            written => written?,
        }
        Ok(Found::Value(self.revision, value))
    }

    fn swap(&mut self, expected: Revision, value: &[u8]) -> Result<Option<Revision>> {
        if expected != self.revision {
            return Ok(None);
        }
        self.revision += 1;
        self.folder.replace_twice(FILE, value)?;
        Ok(Some(self.revision))
    }

    fn hold_room(&mut self, bytes: &dyn Fn() -> usize) -> bool {
        self.folder.hold_room_twice(FILE, bytes())
    }
}
