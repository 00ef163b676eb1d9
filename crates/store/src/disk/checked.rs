//! What all files share: a versioned, checksummed header, and one kind of error for bytes that are wrong.

use std::fmt::Display;
use std::io;

use crc_fast::{CrcAlgorithm, Digest};

/// A file has this suffix until it is whole. Recovery removes such files.
pub(super) const DRAFT_SUFFIX: &str = ".draft";

/// The most that one record or block may hold.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 28;

/// What [`wrap`] adds to a body.
pub(super) const WRAPPING_BYTES: usize = MAGIC.len() + FORMAT.len() + size_of::<u32>();

const MAGIC: &[u8; 6] = b"embank";
const FORMAT: [u8; 2] = 2u16.to_le_bytes();

/// The error for bytes that are unreadable or not what was written, as opposed to a disk that cannot be reached.
pub(super) fn damage(what: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.to_string())
}

pub(super) fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// CRC-32C of the parts joined.
pub(super) fn checksum(parts: &[&[u8]]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    for part in parts {
        digest.update(part);
    }
    digest.finalize() as u32
}

/// Makes `body` a file's header.
pub(super) fn wrap(body: &[u8]) -> Vec<u8> {
    [MAGIC, &FORMAT[..], body, &checksum(&[MAGIC, &FORMAT, body]).to_le_bytes()].concat()
}

/// The body of the header of the file `name`.
pub(super) fn unwrap<'a>(name: &str, header: &'a [u8]) -> io::Result<&'a [u8]> {
    let (format, body) = header
        .split_last_chunk()
        .filter(|(checked, sum)| checksum(&[checked]) == u32::from_le_bytes(**sum))
        .and_then(|(checked, _)| checked.strip_prefix(MAGIC)?.split_first_chunk())
        .ok_or_else(|| damage(format_args!("the header of {name} is corrupt")))?;
    if *format != FORMAT {
        // Not damage, which would get the file overwritten.
        let message =
            format!("{name} has format {}: run the embank that wrote it", u16::from_le_bytes(*format));
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    Ok(body)
}
