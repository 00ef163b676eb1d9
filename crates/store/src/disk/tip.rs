//! Where the log ended at a clean stop. Without that, a log that was cut short since would pass for a torn one.
//!
//! The file exists only between a clean stop and the next start, since the log may then be truncated.

use std::io;

use embank_wire::LogIndex;

use super::checked::{self, DRAFT_SUFFIX, WRAPPING_BYTES, damage, is_damage};
use crate::Fs;

const TIP: &str = "tip";

/// Notes the `last` record of a log that is synced, unless the disk is full.
pub(super) fn write(fs: &mut impl Fs, last: LogIndex) -> io::Result<()> {
    let draft = format!("{TIP}{DRAFT_SUFFIX}");
    if fs.free_bytes()? == 0 || !fs.create_if_room(&draft)? {
        return Ok(());
    }
    match fs.write_if_room(&draft, 0, &checked::wrap(&last.0.to_le_bytes()))? {
        true => fs.publish(&draft, TIP),
        false => fs.remove(&draft),
    }
}

/// Makes sure that a log which ends at `last` has lost nothing since a clean stop.
pub(super) fn check(fs: &mut impl Fs, last: LogIndex) -> io::Result<()> {
    match read(fs)? {
        Some(tip) if tip > last => Err(damage(format_args!(
            "the log ends at record {last}, but had {tip} when the server stopped: put it back from a copy, \
             or delete the file {TIP:?} to go on without the rest"
        ))),
        _ => Ok(()),
    }
}

/// The last record at a clean stop. A damaged note proves nothing.
pub(super) fn read(fs: &mut impl Fs) -> io::Result<Option<LogIndex>> {
    let read = fs.read(TIP, 0, size_of::<u64>() + WRAPPING_BYTES);
    match read.and_then(|bytes| Ok(checked::unwrap(TIP, &bytes)?.try_into().ok().map(u64::from_le_bytes))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => Ok(None),
        tip => Ok(tip?.map(LogIndex)),
    }
}

/// Removes the note, if there is one, durably.
pub(super) fn remove(fs: &mut impl Fs) -> io::Result<()> {
    if fs.list()?.iter().any(|name| name == TIP) {
        fs.remove(TIP)?;
        fs.sync_names()?;
    }
    Ok(())
}
