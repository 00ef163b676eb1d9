//! How a row's version is written, in a question and in an answer.

use embank_rows::Version;

use crate::columns;

/// Among a row's flags. As one number, the version of a later era would take at least six bytes.
const HAS_ERA: u8 = 128;

#[inline]
pub(super) fn era_flag(version: Version) -> u8 {
    HAS_ERA * u8::from(version.era() > 0)
}

#[inline]
pub(super) fn put_version(counts: &mut Vec<u8>, version: Version) {
    columns::put(counts, version.age());
    if version.era() > 0 {
        columns::put(counts, version.era());
    }
}

#[inline]
pub(super) fn take_version(counts: &mut &[u8], flags: u8) -> Option<Version> {
    let age = columns::take(counts)?;
    Some(Version::new(if flags & HAS_ERA == 0 { 0 } else { columns::take(counts)? }, age))
}
