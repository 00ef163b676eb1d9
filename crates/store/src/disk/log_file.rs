//! The format of one log file, and how a torn write is told from corruption.
//!
//! A file is a header and then records. Each record's header holds the checksum of the one before and is
//! salted with the file's own, so stale bytes never pass. It also says how far the log had been *synced*
//! when it was written. Damage is a torn write only if no later header says that it had been synced. After
//! each sync a *seal*, a header with no record, is left at the end to cover the last records too; the
//! next record overwrites it.
//!
//! A header also says which epoch the record before it has. So a salvage can tell whether another copy's record is the
//! one that is damaged here, even at a failover.

use std::io::{self, IoSlice};

use bytes::Bytes;
use embank_wire::{Epoch, LogIndex};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::Record;
use super::checked::{self, DRAFT_SUFFIX, MAX_PAYLOAD_BYTES, WRAPPING_BYTES, checksum, damage};
use crate::Fs;

const FILE_HEADER_BYTES: usize = size_of::<FileHeader>() + WRAPPING_BYTES;
const RECORD_HEADER_BYTES: usize = size_of::<RecordHeader>();

/// The length that marks a seal.
const SEAL: u32 = u32::MAX;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct FileHeader {
    serial: U64,
    base_epoch: U64,
    base_index: U64,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct RecordHeader {
    /// The checksum of the file's salt and the rest of this header.
    checksum: U32,
    previous_checksum: U32,
    payload_checksum: U32,
    length: U32,
    epoch: U32,
    /// By how much that exceeds the epoch of the record before, if there is one. Folders before format 10 always have 0.
    epoch_rise: U32,
    index: U64,
    synced: U64,
    committed: U64,
}

impl RecordHeader {
    fn epoch(&self) -> Epoch {
        Epoch(self.epoch.get().into())
    }

    /// The place before this header, which lies at `offset`.
    ///
    /// In an older folder the record before is taken to be of the same epoch, which is safe. If another log has one like
    /// that, the same primary wrote both, so this is what follows it.
    fn start(&self, offset: u64) -> Boundary {
        let epoch = match self.index.get() {
            1 => 0,
            _ => self.epoch.get().saturating_sub(self.epoch_rise.get()),
        };
        Boundary { offset, chain: self.previous_checksum.get(), epoch: Epoch(epoch.into()) }
    }
}

/// How far the log had got when a header was written.
#[derive(Clone, Copy, Default)]
pub(super) struct Watermarks {
    pub synced: LogIndex,
    pub committed: LogIndex,
}

/// The place after a record, or after the file's header.
#[derive(Clone, Copy)]
struct Boundary {
    offset: u64,
    chain: u32,
    epoch: Epoch,
}

/// Where the records of one file lie.
pub(super) struct LogFile {
    pub serial: u64,
    pub name: String,
    /// The index of the record before this file's first.
    base: LogIndex,
    /// The checksum of the file's header.
    salt: u32,
    /// One more than there are records.
    boundaries: Vec<Boundary>,
}

impl LogFile {
    /// Makes a file with no records, durably, out of the file called `spare` if there is one.
    pub fn create(
        fs: &mut impl Fs,
        serial: u64,
        base: (Epoch, LogIndex),
        spare: Option<String>,
    ) -> io::Result<Self> {
        let header =
            FileHeader { serial: serial.into(), base_epoch: base.0.0.into(), base_index: base.1.0.into() };
        let file = Self::empty(&header);
        let draft = match spare {
            Some(spare) => spare,
            None => {
                let draft = format!("{}{DRAFT_SUFFIX}", file.name);
                fs.create(&draft)?;
                draft
            }
        };
        fs.write(&draft, 0, &mut [IoSlice::new(&checked::wrap(header.as_bytes()))])?;
        fs.publish(&draft, &file.name)?;
        Ok(file)
    }

    /// Reads a file up to the first record that fails its checks, which must not have been synced.
    /// Raises `marks` to the highest that the file mentions.
    fn open(fs: &mut impl Fs, serial: u64, marks: &mut Watermarks) -> io::Result<Self> {
        Self::parse_all(serial, &fs.read(&Self::name(serial), 0, usize::MAX)?, marks)
    }

    /// As [`Self::open`], of a file that has these `bytes`.
    pub fn parse_all(serial: u64, bytes: &[u8], marks: &mut Watermarks) -> io::Result<Self> {
        let file = Self::parse_start(serial, bytes, marks)?;
        file.check_end(bytes).map(|()| file)
    }

    /// The records in a file's `bytes`, up to the first that fails its checks.
    pub fn parse_start(serial: u64, bytes: &[u8], marks: &mut Watermarks) -> io::Result<Self> {
        let name = Self::name(serial);
        let header = checked::unwrap(&name, &bytes[..FILE_HEADER_BYTES.min(bytes.len())])?;
        let header = FileHeader::read_from_bytes(header).map_err(|_| damage("a header is cut short"))?;
        if header.serial.get() != serial || header.base_index.get() > u64::MAX / 2 {
            return Err(damage(format_args!("{name} has the header of another file")));
        }
        let mut file = Self::empty(&header);
        file.parse_on(bytes, marks);
        Ok(file)
    }

    /// As [`Self::parse_start`], if the file's header is damaged but its first record is sound. That one repeats the salt.
    pub fn after_damaged_header(serial: u64, bytes: &[u8]) -> Option<Self> {
        let (header, rest) = bytes.split_at_checked(FILE_HEADER_BYTES)?;
        let name = Self::name(serial);
        // A sound header that was refused is another file's, and so are the records.
        checked::unwrap(&name, header).err()?;
        let (first, _) = RecordHeader::read_from_prefix(rest).ok()?;
        let base = LogIndex(first.index.get().checked_sub(1).filter(|&base| base <= u64::MAX / 2)?);
        let start = first.start(FILE_HEADER_BYTES as u64);
        let mut file = Self { serial, name, base, salt: start.chain, boundaries: vec![start] };
        file.parse_on(bytes, &mut Watermarks::default());
        (file.boundaries.len() > 1).then_some(file)
    }

    /// The next sound records in the file's `bytes` after the damage at which these end, as if they were a file.
    pub fn after_damage(&self, bytes: &[u8]) -> Option<Self> {
        let (last, rest) = (self.last().1.0, &bytes[self.bytes() as usize..]);
        rest.windows(RECORD_HEADER_BYTES).zip(self.bytes()..).find_map(|(window, offset)| {
            let header = RecordHeader::read_from_bytes(window).ok()?;
            let base = header.index.get().checked_sub(1)?;
            if base <= last || base - last > rest.len() as u64 || !self.is_intact(&header) {
                return None;
            }
            let start = header.start(offset);
            let mut piece =
                Self { name: self.name.clone(), base: LogIndex(base), boundaries: vec![start], ..*self };
            piece.parse_on(bytes, &mut Watermarks::default());
            (piece.boundaries.len() > 1).then_some(piece)
        })
    }

    /// Makes sure that nothing after the last record in the file's `bytes` had been synced.
    pub fn check_end(&self, bytes: &[u8]) -> io::Result<()> {
        let (name, last) = (&self.name, self.last().1.0);
        let rest = &bytes[self.bytes() as usize..];
        let claims_later_sync = |header: RecordHeader| {
            let (synced, index) = (header.synced.get(), header.index.get());
            last < synced && synced < index && index - last <= rest.len() as u64 && self.is_intact(&header)
        };
        if rest.windows(RECORD_HEADER_BYTES).flat_map(RecordHeader::read_from_bytes).any(claims_later_sync) {
            return Err(damage(format_args!("record {} in {name} was synced but is corrupt", last + 1)));
        }
        Ok(())
    }

    /// Makes the records after `synced` durable, and returns the file as the disk then holds it.
    ///
    /// A sync would not do. If one has failed, they are in the page cache alone, and no later sync writes them. Nor may
    /// they be cut off, since they may have been synced and acknowledged, with only their seal lost.
    pub fn write_again(self, fs: &mut impl Fs, synced: LogIndex) -> io::Result<Self> {
        if synced >= self.last().1 || self.last() == self.base() {
            return Ok(self);
        }
        // Into new blocks if possible, since ext4 goes on counting those of a failed write as unwritten.
        let bytes = fs.read(&self.name, 0, self.bytes() as usize)?;
        let draft = format!("{}{DRAFT_SUFFIX}", self.name);
        if fs.free_bytes()? >= 2 * self.bytes() && fs.create_if_room(&draft)? {
            if fs.write_if_room(&draft, 0, &bytes)? {
                fs.publish(&draft, &self.name)?;
                return Self::open(fs, self.serial, &mut Watermarks::default());
            }
            fs.remove(&draft)?;
        }
        let offset = self.boundaries[synced.0.saturating_sub(self.base.0) as usize].offset;
        fs.write_if_room(&self.name, offset, bytes.get(offset as usize..).unwrap_or_default())?;
        fs.sync(&self.name)?;
        fs.write_behind(&self.name)?;
        Self::open(fs, self.serial, &mut Watermarks::default())
    }

    pub fn name(serial: u64) -> String {
        format!("log-{serial:012}")
    }

    pub fn serial_of(name: &str) -> Option<u64> {
        let serial = name.strip_prefix("log-")?.parse().ok()?;
        (serial < u64::MAX / 2 && name == Self::name(serial)).then_some(serial)
    }

    pub fn base(&self) -> (Epoch, LogIndex) {
        (self.boundaries[0].epoch, self.base)
    }

    pub fn last(&self) -> (Epoch, LogIndex) {
        (self.end().epoch, LogIndex(self.base.0 + self.boundaries.len() as u64 - 1))
    }

    /// The epoch of one of its records, or of its base.
    pub fn epoch_at(&self, index: LogIndex) -> Option<Epoch> {
        Some(self.boundaries.get(index.0.checked_sub(self.base.0)? as usize)?.epoch)
    }

    /// The file's length up to the end of its last record.
    pub fn bytes(&self) -> u64 {
        self.end().offset
    }

    /// The same, with a seal after that record.
    pub fn sealed_bytes(&self) -> u64 {
        self.bytes() + RECORD_HEADER_BYTES as u64
    }

    /// The index of the record that ends at `offset`, or the base's if the header does.
    pub fn index_ending_at(&self, offset: u64) -> Option<LogIndex> {
        let number = self.boundaries.binary_search_by_key(&offset, |end| end.offset).ok()?;
        Some(LogIndex(self.base.0 + number as u64))
    }

    /// The epoch and index of each record.
    pub fn records(&self) -> impl Iterator<Item = (Epoch, LogIndex)> {
        self.boundaries.iter().zip(self.base.0..).skip(1).map(|(end, index)| (end.epoch, LogIndex(index)))
    }

    /// Counts `record` as the file's next, and returns the header to write before it.
    pub fn add(&mut self, record: &Record, watermarks: Watermarks) -> RecordHeader {
        assert_eq!(record.index.0, self.last().1.0 + 1, "the log has no gaps");
        assert!(record.payload.len() <= MAX_PAYLOAD_BYTES);
        let header =
            self.header(record.epoch, record.payload.len() as u32, checksum(&[&record.payload]), watermarks);
        self.push(&header);
        header
    }

    /// The header to write after the last record once that is synced.
    pub fn seal(&self, watermarks: Watermarks) -> RecordHeader {
        self.header(self.end().epoch, SEAL, 0, watermarks)
    }

    /// Forgets the records after `last`.
    pub fn cut(&mut self, last: LogIndex) {
        self.boundaries.truncate((last.0 - self.base.0) as usize + 1);
    }

    /// Reads `from`, which the file must hold, and as many more as fit in `max_bytes`.
    pub fn read(&self, fs: &mut impl Fs, from: LogIndex, max_bytes: usize) -> io::Result<Vec<Record>> {
        let first = (from.0 - self.base.0) as usize - 1;
        let start = self.boundaries[first].offset;
        let ends = &self.boundaries[first + 1..];
        let count = ends.partition_point(|end| end.offset - start <= max_bytes as u64).max(1);
        let mut rest = Bytes::from(fs.read(&self.name, start, (ends[count - 1].offset - start) as usize)?);
        let mut records = Vec::with_capacity(count);
        for number in first..first + count {
            let header = self.parse(number, &rest).filter(|header| header.length.get() != SEAL);
            let header = header.ok_or_else(|| damage(format_args!("{} has become corrupt", self.name)))?;
            let payload = rest
                .split_to(RECORD_HEADER_BYTES + header.length.get() as usize)
                .slice(RECORD_HEADER_BYTES..);
            records.push(Record { epoch: header.epoch(), index: LogIndex(header.index.get()), payload });
        }
        Ok(records)
    }

    /// Reads the file's header back. The kernel is told to forget the file first, so the disk itself is read.
    pub fn check_header(&self, fs: &mut impl Fs) -> io::Result<()> {
        fs.write_behind(&self.name)?;
        checked::unwrap(&self.name, &fs.read(&self.name, 0, FILE_HEADER_BYTES)?).map(drop)
    }

    fn empty(header: &FileHeader) -> Self {
        let (serial, epoch) = (header.serial.get(), Epoch(header.base_epoch.get()));
        let start =
            Boundary { offset: FILE_HEADER_BYTES as u64, chain: checksum(&[header.as_bytes()]), epoch };
        Self {
            serial,
            name: Self::name(serial),
            base: LogIndex(header.base_index.get()),
            salt: start.chain,
            boundaries: vec![start],
        }
    }

    /// Takes in the records that follow its last in the file's `bytes`.
    fn parse_on(&mut self, bytes: &[u8], marks: &mut Watermarks) {
        while let Some(header) = self.parse(self.boundaries.len() - 1, &bytes[self.bytes() as usize..]) {
            marks.committed = LogIndex(header.committed.get()).max(marks.committed);
            marks.synced = LogIndex(header.synced.get()).max(marks.synced);
            if header.length.get() == SEAL {
                break;
            }
            self.push(&header);
        }
    }

    fn end(&self) -> Boundary {
        self.boundaries[self.boundaries.len() - 1]
    }

    fn push(&mut self, header: &RecordHeader) {
        let offset = self.bytes() + RECORD_HEADER_BYTES as u64 + u64::from(header.length.get());
        self.boundaries.push(Boundary { offset, chain: header.checksum.get(), epoch: header.epoch() });
    }

    fn header(
        &self,
        epoch: Epoch,
        length: u32,
        payload_checksum: u32,
        watermarks: Watermarks,
    ) -> RecordHeader {
        let narrow =
            |epoch: u64| U32::new(epoch.try_into().expect("epochs rise by one at each change of holders"));
        let is_first = self.last().1 == LogIndex(0);
        let mut header = RecordHeader {
            checksum: U32::ZERO,
            previous_checksum: self.end().chain.into(),
            payload_checksum: payload_checksum.into(),
            length: length.into(),
            epoch: narrow(epoch.0),
            epoch_rise: narrow(if is_first { 0 } else { epoch.0.saturating_sub(self.end().epoch.0) }),
            index: (self.last().1.0 + 1).into(),
            synced: watermarks.synced.0.into(),
            committed: watermarks.committed.0.into(),
        };
        header.checksum = self.checksum_of(&header).into();
        header
    }

    fn checksum_of(&self, header: &RecordHeader) -> u32 {
        checksum(&[&self.salt.to_le_bytes(), &header.as_bytes()[size_of::<U32>()..]])
    }

    fn is_intact(&self, header: &RecordHeader) -> bool {
        header.checksum.get() == self.checksum_of(header)
    }

    /// The header at the start of `bytes`, if it and its payload rightly follow `number` records of this file.
    fn parse(&self, number: usize, bytes: &[u8]) -> Option<RecordHeader> {
        let (header, rest) = RecordHeader::read_from_prefix(bytes).ok()?;
        let follows = header.previous_checksum.get() == self.boundaries[number].chain
            && header.index.get() == self.base.0 + number as u64 + 1;
        let is_whole = || {
            let payload = rest.get(..header.length.get() as usize);
            header.length.get() == SEAL
                || payload.is_some_and(|it| checksum(&[it]) == header.payload_checksum.get())
        };
        (follows && self.is_intact(&header) && is_whole()).then_some(header)
    }
}
