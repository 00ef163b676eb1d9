//! Reads a replica's files back while it runs, a block at a time, to find damage while it can still be repaired.
//!
//! Nothing else reads all of them before a restart, and by then the rows in memory are gone, and perhaps the other copy
//! too. A pass checks the manifest, the extents from the oldest on, and then the log. Any error in reading counts
//! as damage, since that is how a bad sector shows itself.

use embank_wire::LogIndex;

use super::extent::ExtentReader;
use super::extent_set::ExtentSet;
use super::log::DiskLog;
use crate::{ExtentId, Fs};

/// About how much of the log one step reads.
const LOG_STEP_BYTES: usize = 1 << 20;

/// A file that a restart could not use. Writing it anew repairs it, unless the damage has hit a cold row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damaged {
    /// The next manifest replaces it.
    Manifest,
    /// It goes once a manifest no longer lists it.
    Extent(ExtentId),
    /// The log has gone on to a new file. The damaged one goes once all that it holds can be trimmed.
    Log,
}

/// Where a pass has got to.
#[derive(Default)]
pub(super) enum Scrub {
    #[default]
    Manifest,
    /// Files from `end` on were written after the pass began, and are left to the next.
    Extents {
        serial: u64,
        end: u64,
        reader: Option<ExtentReader>,
    },
    Log {
        from: LogIndex,
        end: LogIndex,
    },
}

impl Scrub {
    /// Checks a little more. Returns how many bytes that was.
    pub fn step(&mut self, fs: &mut impl Fs, extents: &ExtentSet, log: &DiskLog) -> Result<usize, Damaged> {
        match self {
            Self::Manifest => {
                *self = Self::Extents { serial: 0, end: extents.next_serial(), reader: None };
                extents.check_manifest(fs).map_err(|_| Damaged::Manifest)
            }
            Self::Extents { serial, end, reader } => {
                let Some((id, file)) = extents.listed_from(*serial).filter(|(_, file)| file.serial < *end)
                else {
                    *self = Self::Log { from: LogIndex(0), end: log.last() };
                    return Ok(0);
                };
                // The extent that was being read may have been compacted since.
                let resumed = reader.take().filter(|_| file.serial == *serial);
                *serial = file.serial + 1;
                let read = resumed
                    .map_or_else(|| ExtentReader::open(fs, file), Ok)
                    .and_then(|mut open| Ok(open.next_block(fs)?.map(|(_, block)| (open, block.len()))));
                let Some((open, bytes)) = read.map_err(|_| Damaged::Extent(id))? else { return Ok(0) };
                (*serial, *reader) = (file.serial, Some(open));
                Ok(bytes)
            }
            &mut Self::Log { from, end } => {
                *self = Self::Manifest;
                let (bytes, last) = log.check(fs, from, LOG_STEP_BYTES).map_err(|_| Damaged::Log)?;
                if last < end.min(log.last()) {
                    *self = Self::Log { from: last.next(), end };
                }
                Ok(bytes)
            }
        }
    }
}
