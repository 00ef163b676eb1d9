//! One replica's disk: the extents that hold its rows, and the log since.
//!
//! A replica has no I/O of its own. It emits [`Command`]s, which a [`Disk`] carries out strictly in order,
//! and hears [`Completion`]s. An error is final: after a failed sync nobody knows what the disk holds.
//!
//! - `log-N`, `extent-N` and `manifest` hold the data.
//! - `tip` says where the log ended at a clean stop.
//! - `unsynced` says which bytes of the log were written after its last sync. It may be lost without harm.
//! - `spare-N.draft` is a trimmed log file that waits to be written over.
//!
//! After a failed sync, Linux may go on showing bytes that never reached the disk. So a restart writes the newest log
//! file anew, unless all of it is known to have been synced.

mod checked;
mod extent;
mod extent_set;
mod log;
mod log_file;
mod log_reader;
mod log_remains;
mod manifest;
mod remains;
mod reserve;
mod scrub;
mod tip;
mod unsynced;

use std::io;

use bytes::Bytes;
use embank_wire::{Epoch, LogIndex};

pub use self::checked::MAX_PAYLOAD_BYTES;
use self::checked::is_damage;
pub use self::extent::{ExtentId, ExtentPlace};
use self::extent_set::ExtentSet;
use self::log::DiskLog;
use self::log_file::LogFile;
pub use self::log_remains::latest_sound_record;
pub use self::manifest::Manifest;
pub use self::remains::Remains;
pub use self::reserve::SharedReserve;
use self::reserve::Turn;
pub use self::scrub::Damaged;
use self::scrub::Scrub;
use crate::{ExtentDirectory, Fs};

/// One part in this many of the reserve is kept for the log even from rows that will make room.
const LOG_ONLY_PART: u64 = 8;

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
    /// As [`Self::Read`], for one who can do without the records. Damage then completes with
    /// [`Completion::LogDamaged`], and is no error.
    TryRead {
        /// The first record wanted.
        from: LogIndex,
        /// Exceeded only by a single record.
        max_bytes: usize,
    },
    /// Discards the extents and the log, durably.
    Reset {
        /// The record that the new, empty log follows.
        after: (Epoch, LogIndex),
    },
    /// Writes rows. Completes with [`Completion::Saved`] or [`Completion::NoRoom`].
    Save(Save),
    /// As [`Self::Save`], on the way to a manifest that gives room back. It may use most of the reserve, but only if
    /// all that has to be written until then fits, and no other replica is using it. See [`SharedReserve`].
    SaveToMakeRoom {
        /// What to write now.
        save: Save,
        /// About how much is still to come after it.
        more_bytes: u64,
    },
    /// Removes the extents that have been written since the manifest.
    AbandonExtents,
    /// Lets the start of the log go. It goes a file at a time, so some may stay.
    Trim {
        /// The last record that is no longer needed; at most the manifest's position.
        through: LogIndex,
    },
    /// Has the log go on in a new file, so that a trim can let go of all that it has now.
    EndLogFile,
    /// Reads on in the manifest's extents. Completes with [`Completion::Loaded`] or [`Completion::ExtentDamaged`].
    Load {
        /// It stops at the block that reaches this size.
        bytes: usize,
    },
    /// Checks the next part of the files, going round and round. Completes with [`Completion::Scrubbed`].
    Scrub,
    /// Goes back to the manifest as a restart would, so that its extents can be loaded. Completes with
    /// [`Completion::Rewound`].
    Rewind,
}

/// Blocks to write, and perhaps then a new manifest. The disk takes all of it or none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Save {
    /// Each goes at the end of its extent. An extent ends at a block of another, or at a manifest.
    pub blocks: Vec<(ExtentId, Bytes)>,
    /// Replaces the old one durably, after which the extents that it does not list are removed. The log must
    /// reach its `consistent_at`.
    pub manifest: Option<Manifest>,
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
    /// Some of those records are corrupt. The log has gone on to a new file, so that theirs can be trimmed.
    LogDamaged {
        /// As in the command.
        from: LogIndex,
        /// Which file, and how.
        damage: String,
    },
    /// The blocks are written, and the manifest, if there was one, is durable.
    Saved,
    /// The disk is too full, and nothing was written. The same command may be tried again.
    NoRoom,
    /// The next blocks of the extents, newest first, or none once all have been read.
    Loaded(Vec<(ExtentPlace, Bytes)>),
    /// An extent is corrupt, so the rows must come from a peer. The log is intact. It says which file, and how.
    ExtentDamaged(String),
    /// So many bytes were found sound, or a file was not.
    Scrubbed(Result<usize, Damaged>),
    /// The manifest, as in [`Recovered::manifest`], and the size of its extents.
    Rewound(Option<Manifest>, u64),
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
    /// The manifest, if it is sound and its extents are there. Without one, only a log that starts at index 1
    /// gives the rows.
    pub manifest: Option<Manifest>,
    /// There is a manifest, but it is damaged, or one of its extents is missing or has the wrong length.
    pub is_manifest_damaged: bool,
    /// Why the disk cannot be trusted. It then appears empty, but its files stay for an operator to look at
    /// until a command needs their place.
    pub damage: Option<String>,
    /// The epoch of the [latest sound record](latest_sound_record) in those files.
    pub damaged_epoch: Epoch,
}

/// The sizes that a disk works in.
#[derive(Clone, Copy, Debug)]
pub struct DiskConfig {
    /// The log starts a new file once one is this large.
    pub log_file_bytes: u64,
    /// Blocks are refused rather than leave less than this free, which the log needs more.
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
    /// `None` while the files are damaged, or until a disk that was full takes its first record.
    log: Option<DiskLog>,
    extents: ExtentSet,
    scrub: Scrub,
    reserve: SharedReserve,
    /// From the first save that may use the reserve, until a manifest is saved or two saves in a row are refused.
    turn: Option<Turn>,
    was_refused: bool,
}

impl<F: Fs> Disk<F> {
    /// Finds what the last process left, cutting off a torn write. The extents' blocks are checked as
    /// they are loaded.
    pub fn open(mut fs: F, config: DiskConfig) -> io::Result<(Self, Recovered)> {
        let is_new = fs.list()?.iter().all(|name| name.ends_with(checked::DRAFT_SUFFIX));
        if is_new && fs.free_bytes()? < config.log_file_bytes {
            // Making a log might wait for room, and a server reports nothing until all its replicas are open.
            return Ok((Self::new(fs, config, None, ExtentSet::default()), Recovered::default()));
        }
        let (log, extents, recovered) = match recover(&mut fs) {
            Ok((log, extents, recovered)) => (Some(log), extents, recovered),
            Err(error) if is_damage(&error) => {
                let (damaged_epoch, _) = latest_sound_record(&mut fs).unwrap_or_default();
                let damage = Some(error.to_string());
                (None, ExtentSet::default(), Recovered { damage, damaged_epoch, ..Recovered::default() })
            }
            Err(error) => return Err(error),
        };
        Ok((Self::new(fs, config, log, extents), recovered))
    }

    /// Has it take turns with the other replicas whose files are on the same disk.
    pub fn sharing(self, reserve: &SharedReserve) -> Self {
        Self { reserve: reserve.clone(), ..self }
    }

    /// Has it keep this `directory` up to date, in place of any disk that did so before. Call it before the first command.
    pub fn listing_in(mut self, directory: &ExtentDirectory) -> Self {
        directory.retain(|_| false);
        self.extents.directory = directory.clone();
        self
    }

    /// Reads cold rows from the blocks that it has loaded or written.
    pub fn directory(&self) -> ExtentDirectory {
        self.extents.directory.clone()
    }

    /// Whether [`Remains`] may find rows in files that a restart or a read has failed on: it has a manifest, or a damaged
    /// log. A copy that was never finished has neither.
    pub fn has_remains(&mut self) -> io::Result<bool> {
        let is_damaged_log = |name: &str| self.log.is_none() && LogFile::serial_of(name).is_some();
        Ok(self.fs.list()?.iter().any(|name| name == manifest::MANIFEST || is_damaged_log(name)))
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
            Command::TryRead { from, max_bytes } => return self.try_read(from, max_bytes),
            Command::Reset { after } => self.reset(after)?,
            Command::Save(save) => return self.save(&save, config.reserve_bytes).map(Some),
            Command::SaveToMakeRoom { save, more_bytes } => {
                // What the log takes of its part meanwhile must not stop work that has begun.
                let log_bytes = if self.turn.is_some() { 0 } else { config.reserve_bytes / LOG_ONLY_PART };
                self.turn = self.turn.take().or_else(|| self.reserve.take_turn());
                let left_bytes =
                    self.turn.as_ref().map_or(u64::MAX, |_| more_bytes.saturating_add(log_bytes));
                return self.save(&save, left_bytes.min(config.reserve_bytes)).map(Some);
            }
            Command::AbandonExtents => {
                self.turn = None;
                self.extents.abandon(&mut self.fs)?;
            }
            Command::Trim { through } => {
                if let Some(log) = &mut self.log {
                    log.trim(&mut self.fs, through, self.extents.listed_bytes())?;
                }
            }
            Command::EndLogFile => {
                if let Some(log) = &mut self.log {
                    log.end_file(&mut self.fs)?;
                }
            }
            Command::Load { bytes } => return self.load(bytes).map(Some),
            Command::Scrub => return self.scrub().map(Some),
            Command::Rewind => return self.rewind().map(Some),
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

    /// Syncs the log for the last time, and notes where it ends.
    pub fn close(mut self) -> io::Result<F> {
        if let Some(log) = &mut self.log {
            log.sync(&mut self.fs)?;
            tip::write(&mut self.fs, log.last())?;
        }
        Ok(self.fs)
    }

    /// The files underneath, for a simulator to meddle with.
    pub fn fs_mut(&mut self) -> &mut F {
        &mut self.fs
    }

    /// Ends the process's use of the disk, with nothing more written.
    pub fn into_fs(self) -> F {
        self.fs
    }

    fn new(fs: F, config: DiskConfig, log: Option<DiskLog>, extents: ExtentSet) -> Self {
        let (scrub, reserve) = Default::default();
        Self { fs, config, log, extents, scrub, reserve, turn: None, was_refused: false }
    }

    fn usable_log(&mut self) -> io::Result<(&mut DiskLog, &mut F)> {
        if self.log.is_none() {
            self.reset(Default::default())?;
        }
        Ok((self.log.as_mut().expect("a reset makes a log"), &mut self.fs))
    }

    /// The extents go first, since a log without them is a valid state and the reverse is not.
    fn reset(&mut self, after: (Epoch, LogIndex)) -> io::Result<()> {
        self.extents.clear(&mut self.fs)?;
        if let Some(log) = &mut self.log {
            log.remove_spares(&mut self.fs)?;
        }
        self.log = Some(DiskLog::start_anew(&mut self.fs, after)?);
        tip::remove(&mut self.fs)
    }

    fn save(&mut self, Save { blocks, manifest }: &Save, reserve_bytes: u64) -> io::Result<Completion> {
        let (log, fs) = self.usable_log()?;
        log.free_spares_if_disk_is_low(fs)?;
        let bytes = blocks.iter().map(|(_, block)| block.len() + extent::BLOCK_OVERHEAD_BYTES).sum::<usize>()
            + manifest.as_ref().map_or(0, Manifest::file_bytes);
        // A manifest by itself only makes room.
        let reserve_bytes = if blocks.is_empty() { 0 } else { reserve_bytes };
        let is_refused = self.fs.free_bytes()? < reserve_bytes + bytes as u64;
        // Each try of the reserve follows a plain one, so a single refusal says nothing.
        if std::mem::replace(&mut self.was_refused, is_refused) && is_refused {
            self.turn = None;
        }
        if is_refused {
            return Ok(Completion::NoRoom);
        }
        for (extent, block) in blocks {
            self.extents.write(&mut self.fs, *extent, block)?;
        }
        if let Some(manifest) = manifest {
            let (log, fs) = self.usable_log()?;
            assert!(log.covers(manifest), "the log must cover the manifest");
            log.sync(fs)?;
            self.extents.commit(&mut self.fs, manifest)?;
            self.turn = None;
        }
        Ok(Completion::Saved)
    }

    fn try_read(&mut self, from: LogIndex, max_bytes: usize) -> io::Result<Option<Completion>> {
        match (self.run(Command::Read { from, max_bytes }), &mut self.log) {
            (Err(error), Some(log)) if is_damage(&error) => {
                log.leave_damaged_file(&mut self.fs)?;
                Ok(Some(Completion::LogDamaged { from, damage: error.to_string() }))
            }
            (result, _) => result,
        }
    }

    fn scrub(&mut self) -> io::Result<Completion> {
        let Some(log) = &mut self.log else { return Ok(Completion::Scrubbed(Ok(0))) };
        let checked = self.scrub.step(&mut self.fs, &self.extents, log);
        if checked == Err(Damaged::Log) {
            log.leave_damaged_file(&mut self.fs)?;
        }
        Ok(Completion::Scrubbed(checked))
    }

    fn rewind(&mut self) -> io::Result<Completion> {
        // The files of a damaged disk must stay as they are.
        if self.log.is_none() {
            return Ok(Completion::Rewound(None, 0));
        }
        (self.turn, self.scrub) = Default::default();
        let manifest = self.extents.reopen(&mut self.fs)?;
        Ok(Completion::Rewound(manifest, self.extents.listed_bytes()))
    }

    fn load(&mut self, bytes: usize) -> io::Result<Completion> {
        match self.extents.next_blocks(&mut self.fs, bytes) {
            Err(error) if is_damage(&error) => Ok(Completion::ExtentDamaged(error.to_string())),
            result => result.map(Completion::Loaded),
        }
    }
}

fn recover(fs: &mut impl Fs) -> io::Result<(DiskLog, ExtentSet, Recovered)> {
    // A process that died may have left names that the disk does not hold yet.
    fs.sync_names()?;
    for name in fs.list()?.iter().filter(|name| name.ends_with(checked::DRAFT_SUFFIX)) {
        fs.remove(name)?;
    }
    let (log, mut recovered) = DiskLog::open(fs)?;
    let (extents, manifest) = ExtentSet::open(fs)?;
    if let Some(manifest) = &manifest {
        if !log.covers(manifest) {
            return Err(checked::damage("the log does not cover the manifest"));
        }
        recovered.committed = recovered.committed.max(manifest.consistent_at);
    }
    tip::remove(fs)?;
    let is_manifest_damaged = extents.was_found_damaged;
    Ok((log, extents, Recovered { manifest, is_manifest_damaged, ..recovered }))
}
