//! The manifest: the one file that says which extents hold a replica's rows, and where replay starts.
//!
//! It is replaced whole, by a rename, so a crash leaves the old set of extents or the new one.

use std::io::{self, IoSlice};

use bytes::Bytes;
use embank_wire::LogIndex;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::checked::{self, MAX_PAYLOAD_BYTES, WRAPPING_BYTES, damage};
use super::extent::ExtentFile;
use crate::{ExtentId, Fs};

pub(super) const MANIFEST: &str = "manifest";
const DRAFT: &str = "manifest.draft";

/// What a replica's rows are made from. Loading the extents in order and replaying the log gives them back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    /// Replay starts after this position.
    pub position: LogIndex,
    /// No row in the extents is newer than this, so the state is exact once replay gets here. The log is
    /// committed this far.
    pub consistent_at: LogIndex,
    /// All state but the rows, as it was at `position`.
    pub header: Bytes,
    /// Oldest first.
    pub extents: Vec<ExtentId>,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Preamble {
    position: U64,
    consistent_at: U64,
    extents: U32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Listing {
    id: U16,
    serial: U64,
    bytes: U64,
    checksum: U32,
}

impl Manifest {
    pub(super) fn file_bytes(&self) -> usize {
        WRAPPING_BYTES + size_of::<Preamble>() + self.extents.len() * size_of::<Listing>() + self.header.len()
    }

    /// Replaces the manifest, durably. `files` has the file of each of its extents.
    pub(super) fn publish(&self, fs: &mut impl Fs, files: &[ExtentFile]) -> io::Result<()> {
        assert!(self.file_bytes() <= MAX_PAYLOAD_BYTES);
        let preamble = Preamble {
            position: self.position.0.into(),
            consistent_at: self.consistent_at.0.into(),
            extents: (files.len() as u32).into(),
        };
        let listings = self.extents.iter().zip(files).map(|(id, file)| Listing {
            id: id.number().into(),
            serial: file.serial.into(),
            bytes: file.bytes.into(),
            checksum: file.checksum.into(),
        });
        let body = [preamble.as_bytes(), Vec::from_iter(listings).as_bytes(), &self.header].concat();
        fs.create(DRAFT)?;
        fs.write(DRAFT, 0, &mut [IoSlice::new(&checked::wrap(&body))])?;
        fs.publish(DRAFT, MANIFEST)?;
        fs.write_behind(MANIFEST)
    }

    /// The manifest and the file of each of its extents, unless there is none.
    pub(super) fn read(fs: &mut impl Fs) -> io::Result<Option<(Self, Vec<ExtentFile>)>> {
        let bytes = match fs.read(MANIFEST, 0, MAX_PAYLOAD_BYTES) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        // Here and after publishing, so that a scrub reads the disk and not the kernel's copy.
        fs.write_behind(MANIFEST)?;
        let decoded = Self::decode(checked::unwrap(MANIFEST, &bytes)?);
        decoded.ok_or_else(|| damage("the manifest makes no sense")).map(Some)
    }

    pub(super) fn remove(fs: &mut impl Fs) -> io::Result<()> {
        fs.remove(MANIFEST)?;
        fs.sync_names()
    }

    fn decode(body: &[u8]) -> Option<(Self, Vec<ExtentFile>)> {
        let (preamble, rest) = Preamble::read_from_prefix(body).ok()?;
        let (listings, header) =
            <[Listing]>::ref_from_prefix_with_elems(rest, preamble.extents.get() as usize).ok()?;
        let manifest = Self {
            position: LogIndex(preamble.position.get()),
            consistent_at: LogIndex(preamble.consistent_at.get()),
            header: Bytes::copy_from_slice(header),
            extents: listings.iter().map(|it| ExtentId::new(it.id.get())).collect::<Option<_>>()?,
        };
        let files = listings.iter().map(|it| ExtentFile {
            serial: it.serial.get(),
            bytes: it.bytes.get(),
            checksum: it.checksum.get(),
        });
        Some((manifest, files.collect()))
    }
}
