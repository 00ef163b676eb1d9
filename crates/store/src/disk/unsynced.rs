//! Which bytes of the log have been written since its last sync. Those may become unreadable without any loss.
//!
//! If a write fails and the kernel then forgets its pages, reading them gives an error, just as a bad sector does. A server
//! cuts them off, unless it is killed first. The log cannot tell the two apart, since its seal lies in the same pages.
//!
//! The note is never synced. A power cut may leave an old one, whose bytes were synced and acknowledged afterwards. So it
//! counts only until the disk is mounted again, by when a failed write can be read anyway.
//!
//! Nor does it count in a copy of the folder. Except on ext4 and XFS it needs Linux 6.8, and a container's restart
//! counts as a new mount.

use std::io;
use std::ops::Range;

use embank_wire::LogIndex;
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, IntoBytes};

use super::checked::{self, WRAPPING_BYTES, is_damage};
use super::log_file::{LogFile, Watermarks};
use crate::Fs;

const NOTE: &str = "unsynced";
pub(super) const PAGE_BYTES: u64 = 4096;

/// Writes the note, unless the disk has no room for it.
#[derive(Default)]
pub(super) struct UnsyncedNote {
    exists: bool,
    /// Where the newest file's last sync ended.
    synced_bytes: u64,
}

impl UnsyncedNote {
    /// Notes that all of `file` is synced. Call it before anyone is told so.
    pub fn note_sync(&mut self, fs: &mut impl Fs, file: &LogFile) -> io::Result<()> {
        self.synced_bytes = file.bytes();
        self.note_append(fs, file)
    }

    /// Notes that `file` is about to be written up to its seal.
    pub fn note_append(&mut self, fs: &mut impl Fs, file: &LogFile) -> io::Result<()> {
        if !self.exists && fs.free_bytes()? > 0 {
            self.exists = fs.create_if_room(NOTE).unwrap_or(false);
        }
        let of = file.serial ^ fs.boot_id().unwrap_or_default();
        let note = [of, self.synced_bytes, file.sealed_bytes()].map(U64::new);
        if !self.exists || !fs.write_if_room(NOTE, 0, &checked::wrap(note.as_bytes()))? {
            self.exists = false;
            fs.remove(NOTE)?;
        }
        Ok(())
    }
}

/// Cuts off the end of a log file, if it cannot be read and was never synced.
pub(super) fn cut_if_unreadable(fs: &mut impl Fs, serial: u64) -> io::Result<()> {
    let (name, Some(unsynced)) = (LogFile::name(serial), noted(fs, serial)) else { return Ok(()) };
    let end = fs.size(&name)?.min(unsynced.end.next_multiple_of(PAGE_BYTES));
    if end <= unsynced.start || fs.read(&name, unsynced.start, (end - unsynced.start) as usize).is_ok() {
        return Ok(());
    }
    let mut bytes = fs.read(&name, 0, unsynced.start as usize)?;
    while (bytes.len() as u64) < end {
        let start = bytes.len() as u64;
        let length = ((start + 1).next_multiple_of(PAGE_BYTES).min(end) - start) as usize;
        match fs.read(&name, start, length) {
            Ok(page) => bytes.extend(page),
            Err(error) if is_damage(&error) => {}
            Err(error) => return Err(error),
        }
        bytes.resize(start as usize + length, 0);
    }
    if fs.size(&name)? > end {
        bytes.extend(fs.read(&name, end, usize::MAX)?);
    }
    // This fails if whatever can be read says that the rest was synced after all.
    let file = LogFile::parse_all(serial, &bytes, &mut Watermarks::default())?;
    if file.bytes() >= unsynced.start { fs.truncate(&name, file.bytes()) } else { Ok(()) }
}

/// Whether the last sync that was noted ended at a record of `file`, no earlier than `synced`. This holds in a copy too.
pub(super) fn is_about(fs: &mut impl Fs, file: &LogFile, synced: LogIndex) -> bool {
    read(fs).and_then(|[_, start, _]| file.index_ending_at(start)).is_some_and(|index| index >= synced)
}

/// A note that is missing, damaged or of another boot says nothing.
fn noted(fs: &mut impl Fs, serial: u64) -> Option<Range<u64>> {
    let [of, start, end] = read(fs)?;
    (of == serial ^ fs.boot_id()? && end < u64::MAX / 2).then_some(start..end)
}

fn read(fs: &mut impl Fs) -> Option<[u64; 3]> {
    let bytes = fs.read(NOTE, 0, size_of::<[U64; 3]>() + WRAPPING_BYTES).ok()?;
    Some(<[U64; 3]>::read_from_bytes(checked::unwrap(NOTE, &bytes).ok()?).ok()?.map(U64::get))
}
