//! The segment: an immutable file of checksummed blocks that together hold a shard's state.
//!
//! It is written as a draft, gets its header last, and is then renamed, so it is whole or absent.
//! Each block's checksum covers the one before, so blocks cannot be lost, swapped or stale unnoticed.

use std::io::{self, IoSlice};

use bytes::Bytes;
use embank_wire::LogIndex;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::SegmentSpan;
use super::checked::{self, MAX_PAYLOAD_BYTES, WRAPPING_BYTES, checksum, damage};
use crate::Fs;

const SEGMENT: &str = "segment";
const DRAFT: &str = "segment.draft";
const HEADER_BYTES: usize = size_of::<Header>() + WRAPPING_BYTES;

/// The log waits behind a segment's syncs. So blocks start on their way at once, and a sync this often finds
/// little left to do, while it keeps a slow disk from falling far behind.
const SYNC_EVERY_BYTES: u64 = 32 << 20;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    position: U64,
    consistent_at: U64,
    file_bytes: U64,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct BlockHeader {
    length: U32,
    checksum: U32,
}

/// A place between two blocks.
struct BlockBoundary {
    offset: u64,
    chain: u32,
}

impl BlockBoundary {
    fn start(position: LogIndex) -> Self {
        Self { offset: HEADER_BYTES as u64, chain: checksum(&[&position.0.to_le_bytes()]) }
    }

    fn pass(&mut self, block: &[u8]) {
        self.offset += (size_of::<BlockHeader>() + block.len()) as u64;
        self.chain = checksum(&[&self.chain.to_le_bytes(), block]);
    }
}

pub(super) struct SegmentWriter {
    position: LogIndex,
    cursor: BlockBoundary,
    synced_bytes: u64,
}

impl SegmentWriter {
    pub fn begin(fs: &mut impl Fs, position: LogIndex) -> io::Result<Self> {
        fs.create(DRAFT)?;
        Ok(Self { position, cursor: BlockBoundary::start(position), synced_bytes: 0 })
    }

    pub fn position(&self) -> LogIndex {
        self.position
    }

    pub fn write(&mut self, fs: &mut impl Fs, block: &[u8]) -> io::Result<()> {
        assert!(block.len() <= MAX_PAYLOAD_BYTES);
        let offset = self.cursor.offset;
        self.cursor.pass(block);
        let header = BlockHeader { length: (block.len() as u32).into(), checksum: self.cursor.chain.into() };
        fs.write(DRAFT, offset, &mut [IoSlice::new(header.as_bytes()), IoSlice::new(block)])?;
        if self.cursor.offset - self.synced_bytes >= SYNC_EVERY_BYTES {
            fs.sync(DRAFT)?;
            self.synced_bytes = self.cursor.offset;
        }
        fs.write_behind(DRAFT)
    }

    pub fn finish(self, fs: &mut impl Fs, consistent_at: LogIndex) -> io::Result<()> {
        let (position, consistent_at) = (self.position.0.into(), consistent_at.0.into());
        let header = Header { position, consistent_at, file_bytes: self.cursor.offset.into() };
        fs.write(DRAFT, 0, &mut [IoSlice::new(&checked::wrap(header.as_bytes()))])?;
        fs.publish(DRAFT, SEGMENT)
    }

    pub fn abandon(self, fs: &mut impl Fs) -> io::Result<()> {
        fs.remove(DRAFT)
    }
}

pub(super) struct SegmentReader {
    header: Header,
    cursor: BlockBoundary,
}

impl SegmentReader {
    pub fn open(fs: &mut impl Fs) -> io::Result<Option<Self>> {
        let header = match fs.read(SEGMENT, 0, HEADER_BYTES) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let header = Header::read_from_bytes(checked::unwrap(SEGMENT, &header)?)
            .map_err(|_| damage("a header is cut short"))?;
        if fs.size(SEGMENT)? != header.file_bytes.get() {
            return Err(damage("the segment has the wrong length"));
        }
        Ok(Some(Self { cursor: BlockBoundary::start(LogIndex(header.position.get())), header }))
    }

    pub fn span(&self) -> SegmentSpan {
        SegmentSpan {
            position: LogIndex(self.header.position.get()),
            consistent_at: LogIndex(self.header.consistent_at.get()),
        }
    }

    pub fn next_block(&mut self, fs: &mut impl Fs) -> io::Result<Option<Bytes>> {
        let offset = self.cursor.offset;
        if offset == self.header.file_bytes.get() {
            return Ok(None);
        }
        let corrupt = || damage(format_args!("the segment is corrupt at byte {offset}"));
        let header = BlockHeader::read_from_bytes(&fs.read(SEGMENT, offset, size_of::<BlockHeader>())?).ok();
        let header =
            header.filter(|header| header.length.get() as usize <= MAX_PAYLOAD_BYTES).ok_or_else(corrupt)?;
        let length = header.length.get() as usize;
        let block = fs.read(SEGMENT, offset + size_of::<BlockHeader>() as u64, length)?;
        self.cursor.pass(&block);
        if block.len() != length || self.cursor.chain != header.checksum.get() {
            return Err(corrupt());
        }
        Ok(Some(block.into()))
    }
}

pub(super) fn remove(fs: &mut impl Fs) -> io::Result<()> {
    fs.remove(SEGMENT)?;
    fs.sync_names()
}
