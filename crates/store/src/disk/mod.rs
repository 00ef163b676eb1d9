//! One replica's disk: the latest segment, and the log since.
//!
//! A replica has no I/O of its own. It emits [`Command`]s, which a [`Disk`] carries out strictly in order,
//! and hears [`Completion`]s. An error is final: after a failed sync nobody knows what the disk holds.

mod checked;
mod log;
mod log_file;
mod segment;

use std::io;

use bytes::Bytes;
use embank_wire::{Epoch, LogIndex};

pub use self::checked::MAX_PAYLOAD_BYTES;
use self::checked::is_damage;
use self::log::DiskLog;
use self::segment::{SegmentReader, SegmentWriter};
use crate::Fs;

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Record {
    /// The epoch of the primary that logged it.
    pub epoch: Epoch,
    /// Its position; the first record of a shard has index 1.
    pub index: LogIndex,
    /// The encoded entry.
    #[serde(with = "embank_wire::zero_copy")]
    pub payload: Bytes,
}

/// Something for the disk to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Adds records to the end of the log.
    Append {
        /// Consecutive, and following the log's last.
        records: Vec<Record>,
        /// How far the log is known to be committed, so that a restart can replay that far alone.
        committed: LogIndex,
    },
    /// Removes the end of the log, durably.
    Truncate {
        /// The last record to keep.
        after: LogIndex,
    },
    /// Makes all earlier commands durable, and completes with [`Completion::Synced`].
    Sync {
        /// Comes back in the completion.
        ticket: u64,
    },
    /// Reads part of the log, and completes with [`Completion::Records`].
    Read {
        /// The first record wanted.
        from: LogIndex,
        /// Exceeded only by a single record.
        max_bytes: usize,
    },
    /// Discards the segment and the log, durably.
    Reset {
        /// The record that the new, empty log follows.
        after: (Epoch, LogIndex),
    },
    /// Starts a new segment, giving up any unfinished one.
    BeginSegment {
        /// The log position at which its scan began.
        position: LogIndex,
    },
    /// Adds to the new segment. Completes with [`Completion::BlockWritten`] or [`Completion::SegmentAbandoned`].
    WriteBlock(Bytes),
    /// Puts the new segment in the old one's place, durably. Completes with [`Completion::SegmentFinished`]
    /// or [`Completion::SegmentAbandoned`].
    FinishSegment {
        /// The log position at which its scan ended. The log must reach it.
        consistent_at: LogIndex,
    },
    /// Gives up the new segment, if there is one.
    AbandonSegment,
    /// Lets the start of the log go. It goes a file at a time, so some may stay.
    Trim {
        /// The last record that is no longer needed; at most the segment's position.
        through: LogIndex,
    },
    /// Reads the segment's next block. Completes with [`Completion::Block`], or with
    /// [`Completion::SegmentEnd`] or [`Completion::SegmentDamaged`], after which it starts over.
    LoadSegment,
}

/// The answer to a [`Command`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Completion {
    /// Everything before that sync is durable.
    Synced {
        /// As in the command.
        ticket: u64,
    },
    /// Part of the log.
    Records {
        /// As in the command.
        from: LogIndex,
        /// Empty if `from` has been trimmed or lies past the end.
        records: Vec<Record>,
    },
    /// The new segment took a block.
    BlockWritten,
    /// The new segment is durable and has replaced the old.
    SegmentFinished,
    /// The disk is too full for the new segment, which is gone. The old one and the log are intact.
    SegmentAbandoned,
    /// A block of the segment.
    Block(Bytes),
    /// The segment has no more blocks.
    SegmentEnd,
    /// The segment is corrupt, so the rows must come from a peer. The log is intact.
    SegmentDamaged,
}

/// The stretch of log during which a segment's rows were scanned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentSpan {
    /// Replay starts after this position.
    pub position: LogIndex,
    /// Once replay reaches this position, the state is exact. The log is committed this far.
    pub consistent_at: LogIndex,
}

/// What a disk was found to hold. All of it is durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// The record before the log's first.
    pub base: (Epoch, LogIndex),
    /// The log's last record, or `base` if it is empty.
    pub last: (Epoch, LogIndex),
    /// The first index of each run of one epoch in the log.
    pub epochs: Vec<(Epoch, LogIndex)>,
    /// The log is committed at least this far. Between `base` and `last`.
    pub committed: LogIndex,
    /// The size of the log.
    pub log_bytes: u64,
    /// The segment, if it has a sound header. Without one, only a log that starts at index 1 gives the rows.
    pub segment: Option<SegmentSpan>,
    /// Why the disk cannot be trusted. It then appears empty, but its files stay for an operator to look at
    /// until a command needs their place.
    pub damage: Option<String>,
}

/// The sizes that a disk works in.
#[derive(Clone, Copy, Debug)]
pub struct DiskConfig {
    /// The log starts a new file once one is this large.
    pub log_file_bytes: u64,
    /// A new segment is abandoned rather than leave less than this free, which the log needs more.
    pub reserve_bytes: u64,
}

impl Default for DiskConfig {
    fn default() -> Self {
        Self { log_file_bytes: 32 << 20, reserve_bytes: 64 << 20 }
    }
}

/// One replica's files.
pub struct Disk<F> {
    fs: F,
    config: DiskConfig,
    /// `None` while the files are damaged.
    log: Option<DiskLog>,
    writer: Option<SegmentWriter>,
    reader: Option<SegmentReader>,
}

impl<F: Fs> Disk<F> {
    /// Finds what the last process left, cutting off a torn write. The segment's blocks are checked as
    /// they are loaded.
    pub fn open(mut fs: F, config: DiskConfig) -> io::Result<(Self, Recovered)> {
        let (log, recovered) = match recover(&mut fs) {
            Ok((log, recovered)) => (Some(log), recovered),
            Err(error) if is_damage(&error) => {
                (None, Recovered { damage: Some(error.to_string()), ..Recovered::default() })
            }
            Err(error) => return Err(error),
        };
        Ok((Self { fs, config, log, writer: None, reader: None }, recovered))
    }

    /// Carries out one command.
    pub fn run(&mut self, command: Command) -> io::Result<Option<Completion>> {
        let config = self.config;
        match command {
            Command::Append { records, committed } => {
                let (log, fs) = self.usable_log()?;
                log.append(fs, &records, committed, config.log_file_bytes)?;
            }
            Command::Truncate { after } => {
                if let Some(log) = &mut self.log {
                    log.truncate(&mut self.fs, after)?;
                }
            }
            Command::Sync { ticket } => {
                if let Some(log) = &mut self.log {
                    log.sync(&mut self.fs)?;
                }
                return Ok(Some(Completion::Synced { ticket }));
            }
            Command::Read { from, max_bytes } => {
                let records =
                    self.log.as_ref().map(|log| log.read(&mut self.fs, from, max_bytes)).transpose()?;
                return Ok(Some(Completion::Records { from, records: records.unwrap_or_default() }));
            }
            Command::Reset { after } => self.reset(after)?,
            Command::BeginSegment { position } => {
                let (log, fs) = self.usable_log()?;
                log.free_spares_if_disk_is_low(fs)?;
                self.writer = Some(SegmentWriter::begin(&mut self.fs, position)?);
            }
            Command::WriteBlock(block) => return self.write_block(&block).map(Some),
            Command::FinishSegment { consistent_at } => return self.finish_segment(consistent_at).map(Some),
            Command::AbandonSegment => self.abandon_segment()?,
            Command::Trim { through } => {
                if let Some(log) = &mut self.log {
                    log.trim(&mut self.fs, through)?;
                }
            }
            Command::LoadSegment => return self.load_segment().map(Some),
        }
        Ok(None)
    }

    /// Carries out `commands` as a group commit: one write for neighbouring appends and one sync for all.
    ///
    /// Syncs complete in order, but after the other commands of the batch. A truncation or a reset ends a
    /// group, so no sync completes later than one of those that followed it.
    pub fn run_batch(&mut self, commands: impl IntoIterator<Item = Command>) -> io::Result<Vec<Completion>> {
        let mut completions = Vec::new();
        let mut append: Option<Command> = None;
        let mut syncs = Vec::new();
        for command in commands {
            match (command, &mut append) {
                (sync @ Command::Sync { .. }, _) => syncs.push(sync),
                (
                    Command::Append { records: more, committed: now },
                    Some(Command::Append { records, committed }),
                ) => {
                    records.extend(more);
                    *committed = now;
                }
                (first @ Command::Append { .. }, _) => append = Some(first),
                (other, _) => {
                    let ends_group = matches!(other, Command::Truncate { .. } | Command::Reset { .. });
                    let due = if ends_group { syncs.len() } else { 0 };
                    for command in append.take().into_iter().chain(syncs.drain(..due)).chain([other]) {
                        completions.extend(self.run(command)?);
                    }
                }
            }
        }
        for command in append.into_iter().chain(syncs) {
            completions.extend(self.run(command)?);
        }
        Ok(completions)
    }

    /// The files underneath, for a simulator to meddle with.
    pub fn fs_mut(&mut self) -> &mut F {
        &mut self.fs
    }

    /// Ends the process's use of the disk, with nothing more written.
    pub fn into_fs(self) -> F {
        self.fs
    }

    fn usable_log(&mut self) -> io::Result<(&mut DiskLog, &mut F)> {
        if self.log.is_none() {
            self.reset(Default::default())?;
        }
        Ok((self.log.as_mut().expect("a reset makes a log"), &mut self.fs))
    }

    /// The segment goes first, since a log without a segment is a valid state and the reverse is not.
    fn reset(&mut self, after: (Epoch, LogIndex)) -> io::Result<()> {
        self.abandon_segment()?;
        self.reader = None;
        segment::remove(&mut self.fs)?;
        if let Some(log) = &mut self.log {
            log.remove_spares(&mut self.fs)?;
        }
        self.log = Some(DiskLog::start_anew(&mut self.fs, after)?);
        Ok(())
    }

    fn write_block(&mut self, block: &[u8]) -> io::Result<Completion> {
        let Some(writer) = &mut self.writer else { return Ok(Completion::SegmentAbandoned) };
        if let Some(log) = &mut self.log {
            log.free_spares_if_disk_is_low(&mut self.fs)?;
        }
        if self.fs.free_bytes()? >= self.config.reserve_bytes + block.len() as u64 {
            match writer.write(&mut self.fs, block) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
                result => return result.map(|()| Completion::BlockWritten),
            }
        }
        self.abandon_segment().map(|()| Completion::SegmentAbandoned)
    }

    fn finish_segment(&mut self, consistent_at: LogIndex) -> io::Result<Completion> {
        let Some(writer) = self.writer.take() else { return Ok(Completion::SegmentAbandoned) };
        self.reader = None;
        let (log, fs) = self.usable_log()?;
        let span = SegmentSpan { position: writer.position(), consistent_at };
        assert!(log.covers(span), "the log must cover the segment's {span:?}");
        log.sync(fs)?;
        writer.finish(fs, consistent_at).map(|()| Completion::SegmentFinished)
    }

    fn abandon_segment(&mut self) -> io::Result<()> {
        self.writer.take().map_or(Ok(()), |writer| writer.abandon(&mut self.fs))
    }

    fn load_segment(&mut self) -> io::Result<Completion> {
        match self.next_block() {
            Err(error) if is_damage(&error) => Ok(Completion::SegmentDamaged),
            result => Ok(result?.map_or(Completion::SegmentEnd, Completion::Block)),
        }
    }

    fn next_block(&mut self) -> io::Result<Option<Bytes>> {
        let mut reader = match self.reader.take() {
            Some(reader) => reader,
            None => {
                SegmentReader::open(&mut self.fs)?.ok_or_else(|| checked::damage("there is no segment"))?
            }
        };
        let block = reader.next_block(&mut self.fs)?;
        self.reader = block.is_some().then_some(reader);
        Ok(block)
    }
}

fn recover(fs: &mut impl Fs) -> io::Result<(DiskLog, Recovered)> {
    // A process that died may have left names that the disk does not hold yet.
    fs.sync_names()?;
    for name in fs.list()?.iter().filter(|name| name.ends_with(checked::DRAFT_SUFFIX)) {
        fs.remove(name)?;
    }
    let segment = match SegmentReader::open(fs) {
        Err(error) if is_damage(&error) => None,
        result => result?.map(|reader| reader.span()),
    };
    let (log, mut recovered) = DiskLog::open(fs)?;
    if let Some(span) = segment {
        if !log.covers(span) {
            return Err(checked::damage("the log does not cover the segment"));
        }
        recovered.committed = recovered.committed.max(span.consistent_at);
    }
    Ok((log, Recovered { segment, ..recovered }))
}
