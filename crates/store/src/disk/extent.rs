//! One extent: a file of checksummed blocks that is written once, from start to end, and never changed.
//!
//! Each block's checksum covers the one before, and the manifest holds the last, so blocks cannot be lost,
//! swapped or stale unnoticed. A file that no manifest lists means nothing, so it needs no draft.

use std::io::{self, IoSlice};

use bytes::Bytes;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::checked::{self, MAX_PAYLOAD_BYTES, WRAPPING_BYTES, checksum, damage};
use crate::Fs;

const HEADER_BYTES: usize = size_of::<u64>() + WRAPPING_BYTES;

/// The most that a file takes for a block, besides the block itself.
pub(super) const BLOCK_OVERHEAD_BYTES: usize = HEADER_BYTES + size_of::<BlockHeader>();

/// The log waits behind an extent's syncs. So blocks start on their way at once, and a sync this often finds
/// little left to do, while it keeps a slow disk from falling far behind.
const SYNC_EVERY_BYTES: u64 = 32 << 20;
/// Small blocks gather until they make a write of this size.
const WRITE_BEHIND_BYTES: u64 = 1 << 20;

/// Names one of a replica's extents. An id is used again once its extent has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExtentId(u16);

impl ExtentId {
    const NUMBERS: std::ops::Range<u16> = 1..1 << 15;

    /// The id with this number, unless it is 0 or needs over 15 bits.
    pub fn new(number: u16) -> Option<Self> {
        Self::NUMBERS.contains(&number).then_some(Self(number))
    }

    /// All ids, lowest first.
    pub fn all() -> impl Iterator<Item = Self> {
        Self::NUMBERS.map(Self)
    }

    /// Its number.
    pub fn number(self) -> u16 {
        self.0
    }
}

/// An extent, and an offset in its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExtentPlace(u64);

impl ExtentPlace {
    const OFFSET_BITS: u32 = 48;

    /// Where the first block of an extent goes.
    pub fn first_block(extent: ExtentId) -> Self {
        Self::start(extent).plus(BLOCK_OVERHEAD_BYTES)
    }

    /// Where the block goes that follows one of so many `bytes` here.
    pub fn next_block(self, bytes: usize) -> Self {
        self.plus(bytes + size_of::<BlockHeader>())
    }

    /// So many `bytes` further on.
    pub fn plus(self, bytes: usize) -> Self {
        Self(self.0 + bytes as u64)
    }

    /// Its extent.
    #[inline(always)]
    pub fn extent(self) -> ExtentId {
        ExtentId((self.0 >> Self::OFFSET_BITS) as u16)
    }

    pub(crate) fn start(extent: ExtentId) -> Self {
        Self(u64::from(extent.0) << Self::OFFSET_BITS)
    }

    pub(crate) fn offset(self) -> u64 {
        self.0 % (1 << Self::OFFSET_BITS)
    }
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct BlockHeader {
    length: U32,
    checksum: U32,
}

/// An extent's file, up to the end of one of its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ExtentFile {
    pub serial: u64,
    pub bytes: u64,
    /// Of the serial number and all blocks.
    pub checksum: u32,
}

impl ExtentFile {
    pub fn name(&self) -> String {
        name_of(self.serial)
    }

    fn empty(serial: u64) -> Self {
        Self { serial, bytes: HEADER_BYTES as u64, checksum: checksum(&[&serial.to_le_bytes()]) }
    }

    fn extend(&mut self, block: &[u8]) {
        self.bytes += (size_of::<BlockHeader>() + block.len()) as u64;
        self.checksum = checksum(&[&self.checksum.to_le_bytes(), block]);
    }
}

pub(super) fn name_of(serial: u64) -> String {
    format!("extent-{serial:012}")
}

/// The serial numbers of all extents' files, whether a manifest lists them or not.
pub(super) fn serials(fs: &mut impl Fs) -> io::Result<Vec<u64>> {
    let serial_of = |name: &String| {
        let serial = name.strip_prefix("extent-")?.parse().ok()?;
        (serial < u64::MAX / 2 && *name == name_of(serial)).then_some(serial)
    };
    Ok(fs.list()?.iter().filter_map(serial_of).collect())
}

pub(super) struct ExtentWriter {
    file: ExtentFile,
    synced_bytes: u64,
}

impl ExtentWriter {
    pub fn create(fs: &mut impl Fs, serial: u64) -> io::Result<Self> {
        let file = ExtentFile::empty(serial);
        fs.create(&file.name())?;
        fs.write(&file.name(), 0, &mut [IoSlice::new(&checked::wrap(&serial.to_le_bytes()))])?;
        Ok(Self { file, synced_bytes: 0 })
    }

    /// Returns the file so far.
    pub fn write(&mut self, fs: &mut impl Fs, block: &[u8]) -> io::Result<ExtentFile> {
        assert!(block.len() <= MAX_PAYLOAD_BYTES);
        let (name, offset) = (self.file.name(), self.file.bytes);
        self.file.extend(block);
        let header = BlockHeader { length: (block.len() as u32).into(), checksum: self.file.checksum.into() };
        fs.write(&name, offset, &mut [IoSlice::new(header.as_bytes()), IoSlice::new(block)])?;
        if self.file.bytes - self.synced_bytes >= SYNC_EVERY_BYTES {
            fs.sync(&name)?;
            self.synced_bytes = self.file.bytes;
        }
        if offset / WRITE_BEHIND_BYTES < self.file.bytes / WRITE_BEHIND_BYTES {
            fs.write_behind(&name)?;
        }
        Ok(self.file)
    }

    /// Makes the contents durable, though not yet the name.
    pub fn finish(self, fs: &mut impl Fs) -> io::Result<ExtentFile> {
        fs.sync(&self.file.name())?;
        fs.write_behind(&self.file.name())?;
        Ok(self.file)
    }
}

/// Reads an extent from its last block to its first, so that the first copy of a row to be met is its latest.
pub(super) struct ExtentReader {
    /// The file before its first block, and as each unread block has left it, going by their headers.
    stages: Vec<ExtentFile>,
}

impl ExtentReader {
    pub fn open(fs: &mut impl Fs, whole: ExtentFile) -> io::Result<Self> {
        let name = whole.name();
        if fs.read(&name, 0, HEADER_BYTES)? != checked::wrap(&whole.serial.to_le_bytes()) {
            return Err(damage(format_args!("{name} does not have its header")));
        }
        let mut file = ExtentFile::empty(whole.serial);
        let mut stages = vec![file];
        while file != whole {
            let header =
                BlockHeader::read_from_bytes(&fs.read(&name, file.bytes, size_of::<BlockHeader>())?).ok();
            let header =
                header.filter(|it| it.length.get() as usize <= MAX_PAYLOAD_BYTES && file.bytes < whole.bytes);
            let BlockHeader { length, checksum } = header.ok_or_else(|| corrupt(file))?;
            file.bytes += size_of::<BlockHeader>() as u64 + u64::from(length.get());
            file.checksum = checksum.get();
            stages.push(file);
        }
        Ok(Self { stages })
    }

    /// The next block, and the file up to its end.
    pub fn next_block(&mut self, fs: &mut impl Fs) -> io::Result<Option<(ExtentFile, Bytes)>> {
        let [.., before, after] = self.stages[..] else {
            // The rows are in memory now, or are not wanted there, so the kernel need not keep them.
            return fs.write_behind(&self.stages[0].name()).map(|()| None);
        };
        let (start, mut extended) = (before.bytes + size_of::<BlockHeader>() as u64, before);
        let block = fs.read(&after.name(), start, (after.bytes - start) as usize)?;
        extended.extend(&block);
        if extended != after {
            return Err(corrupt(before));
        }
        self.stages.pop();
        Ok(Some((after, block.into())))
    }

    /// Passes over the next block, and returns whether there was one.
    pub fn skip_block(&mut self) -> bool {
        self.stages.len() > 1 && self.stages.pop().is_some()
    }
}

fn corrupt(sound: ExtentFile) -> io::Error {
    damage(format_args!("{} is corrupt at byte {}", sound.name(), sound.bytes))
}
