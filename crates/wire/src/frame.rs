//! The frame: a version, a capped length and a checksum around one value.
//!
//! ```text
//! "eb" | protocol: u16 | length: u32 | CRC-32C of the body: u32 | body (protobuf)
//! ```

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use crc_fast::{CrcAlgorithm, Digest};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::malformed::{Malformed, PROTOCOL};
use crate::protobuf::{Reader, UnknownFields, Writer};
use crate::zero_copy::{self, MIN_SHARED_BYTES};

/// Bytes before the body.
pub const HEADER_BYTES: usize = 12;
/// The largest body allowed.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// See [`Outgoing::add_filler`].
pub const FILLER_BYTES: usize = 32 << 10;

const MAGIC: [u8; 2] = *b"eb";
/// A buffer that one huge frame has stretched beyond this is given back.
const KEPT_BYTES: usize = 64 << 10;

/// A header that has passed its checks.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    /// How many bytes follow.
    pub body_bytes: usize,
    checksum: u32,
}

impl Header {
    /// Checks a header before any room is set aside for its body, which may have `limit` bytes.
    pub fn parse(bytes: &[u8; HEADER_BYTES], limit: usize) -> Result<Self, Malformed> {
        let [m0, m1, p0, p1, l0, l1, l2, l3, checksum @ ..] = *bytes;
        let protocol = u16::from_le_bytes([p0, p1]);
        let body_bytes = u32::from_le_bytes([l0, l1, l2, l3]) as usize;
        if [m0, m1] != MAGIC {
            Err(Malformed::Foreign)
        } else if protocol != PROTOCOL {
            Err(Malformed::Protocol(protocol))
        } else if body_bytes > limit {
            Err(Malformed::Oversized { bytes: body_bytes, limit })
        } else {
            Ok(Self { body_bytes, checksum: u32::from_le_bytes(checksum) })
        }
    }

    /// Checks the body that followed this header, and reads its value.
    pub fn open<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T, Malformed> {
        self.check(body).and_then(|()| Reader::new(body, UnknownFields::Skip)?.read())
    }

    /// Checks the body that followed this header.
    pub fn check(&self, body: &[u8]) -> Result<(), Malformed> {
        if checksum(body) == self.checksum { Ok(()) } else { Err(Malformed::Checksum) }
    }
}

/// Frames that wait to be written. Their [shared](zero_copy) fields are not copied.
#[derive(Debug, Default)]
pub struct Outgoing {
    copied: Vec<u8>,
    /// Each belongs before this offset in `copied`.
    views: VecDeque<(usize, Bytes)>,
    /// How much of `copied` has been written.
    written: usize,
    bytes: usize,
}

impl Outgoing {
    /// Adds a frame that holds `value`, or nothing if that is too large.
    pub fn add<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Malformed> {
        self.add_with(|writer| writer.write(value))
    }

    /// The same for a list of these `items`.
    pub fn add_all<T: Serialize>(&mut self, items: impl Iterator<Item = T>) -> Result<(), Malformed> {
        self.add_with(|mut writer| items.for_each(|item| writer.write_item(&item)))
    }

    /// Adds a frame of [`FILLER_BYTES`] and a few more, which is read as an empty list.
    pub fn add_filler(&mut self) {
        self.add_with(|mut writer| writer.write_filler(FILLER_BYTES)).expect("filler is small");
    }

    fn add_with(&mut self, write: impl FnOnce(Writer<'_>)) -> Result<(), Malformed> {
        let (start, first_view) = (self.copied.len(), self.views.len());
        self.copied.extend_from_slice(&[0; HEADER_BYTES]);
        write(Writer { copied: &mut self.copied, views: Some(&mut self.views) });

        let (mut bytes, mut digest) = (0, Digest::new(CrcAlgorithm::Crc32Iscsi));
        for part in self.parts_from(start + HEADER_BYTES, first_view) {
            bytes += part.len();
            digest.update(part);
        }
        if bytes > MAX_BODY_BYTES {
            self.copied.truncate(start);
            self.views.truncate(first_view);
            return Err(Malformed::Oversized { bytes, limit: MAX_BODY_BYTES });
        }
        let header = &mut self.copied[start..][..HEADER_BYTES];
        header[..2].copy_from_slice(&MAGIC);
        header[2..4].copy_from_slice(&PROTOCOL.to_le_bytes());
        header[4..8].copy_from_slice(&(bytes as u32).to_le_bytes());
        header[8..].copy_from_slice(&(digest.finalize() as u32).to_le_bytes());
        self.bytes += HEADER_BYTES + bytes;
        Ok(())
    }

    /// How much is left to write.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What is left to write, in order.
    pub fn parts(&self) -> impl Iterator<Item = &[u8]> {
        self.parts_from(self.written, 0)
    }

    /// Notes that `bytes` more have been written.
    pub fn advance(&mut self, mut bytes: usize) {
        self.bytes -= bytes;
        while let Some((at, view)) = self.views.front_mut().filter(|(at, _)| bytes > *at - self.written) {
            bytes -= *at - std::mem::replace(&mut self.written, *at);
            let taken = bytes.min(view.len());
            view.advance(taken);
            bytes -= taken;
            self.views.pop_front_if(|(_, view)| view.is_empty());
        }
        self.written += bytes;
        if self.bytes == 0 {
            self.written = 0;
            self.copied.clear();
            self.copied.shrink_to(KEPT_BYTES);
        }
    }

    fn parts_from(&self, mut from: usize, first_view: usize) -> impl Iterator<Item = &[u8]> {
        let views = self.views.range(first_view..).map(|(at, view)| (*at, &view[..]));
        (views.chain([(self.copied.len(), &[][..])]))
            .flat_map(move |(at, view)| [&self.copied[std::mem::replace(&mut from, at)..at], view])
            .filter(|part| !part.is_empty())
    }
}

/// Appends a frame that holds `value` to `out`, or leaves `out` as it was if that is too large.
pub fn encode<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) -> Result<(), Malformed> {
    let mut frame = Outgoing::default();
    frame.add(value).map(|()| frame.parts().for_each(|part| out.extend_from_slice(part)))
}

/// Appends `value` with no frame around it, for formats that have their own checks.
pub fn serialize<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    Writer { copied: out, views: None }.write(value);
}

/// Reads a stored value, such as a log entry or the map. A field that this release does not know is an error,
/// since whoever ignored it would compute other rows than its peers, or write the value back without it.
pub fn deserialize<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    Reader::new(bytes, UnknownFields::Refuse)?.read()
}

/// Like [`deserialize`], but the value's [shared](zero_copy) fields are views of `buffer`, however short.
pub fn deserialize_shared<T: DeserializeOwned>(buffer: &Bytes) -> Result<T, Malformed> {
    zero_copy::lending(buffer, 1, || deserialize(buffer))
}

/// Reads the message in a frame's `body`, of which its [shared](zero_copy) fields may be views. Fields that this
/// release does not know are skipped, except in the parts that are marked [`crate::strict`].
pub fn read_message<T: DeserializeOwned>(body: &Bytes) -> Result<T, Malformed> {
    zero_copy::lending(body, MIN_SHARED_BYTES, || Reader::new(body, UnknownFields::Skip)?.read())
}

/// Like [`read_message`] for a `Vec<T>`, but decodes each item only when it is asked for. Stop at the first error.
pub fn read_messages<T: DeserializeOwned>(
    body: &Bytes,
) -> Result<impl Iterator<Item = Result<T, Malformed>>, Malformed> {
    let mut messages = Messages::new(body)?;
    Ok(std::iter::from_fn(move || messages.read().transpose()))
}

/// The items of a frame's body that holds a list.
pub(crate) struct Messages<'a> {
    body: &'a Bytes,
    reader: Reader<'a>,
}

impl<'a> Messages<'a> {
    pub fn new(body: &'a Bytes) -> Result<Self, Malformed> {
        Ok(Self { body, reader: Reader::new(body, UnknownFields::Skip)? })
    }

    /// The next item, as [`read_message`] would read it.
    #[inline]
    pub fn read<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Malformed> {
        zero_copy::lending(self.body, MIN_SHARED_BYTES, || self.reader.read_item())
    }
}

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode(frame: &[u8], limit: usize) -> Result<Vec<String>, Malformed> {
        let (header, body) = frame.split_first_chunk().unwrap();
        let header = Header::parse(header, limit)?;
        header.open(body.get(..header.body_bytes).ok_or(Malformed::Content("cut short"))?)
    }

    #[test]
    fn filler_is_read_as_an_empty_list() {
        let mut out = Outgoing::default();
        out.add_filler();
        let frame = Bytes::from(Vec::from_iter(out.parts()).concat());
        assert!(frame.len() > FILLER_BYTES && decode(&frame, MAX_BODY_BYTES).unwrap().is_empty());
        assert_eq!(read_messages::<String>(&frame.slice(HEADER_BYTES..)).unwrap().count(), 0);
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        let mut frame = Vec::new();
        encode(&["a row", "another"][..], &mut frame).unwrap();
        assert_eq!(decode(&frame, 100).unwrap(), ["a row", "another"]);
        for bit in 0..frame.len() * 8 {
            let mut damaged = frame.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode(&damaged, 100).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn other_versions_and_oversized_frames_are_refused_from_the_header() {
        let mut frame = Vec::new();
        encode(&["a row"][..], &mut frame).unwrap();
        assert_eq!(decode(&frame, 3), Err(Malformed::Oversized { bytes: 7, limit: 3 }));
        frame[2] = 99;
        assert_eq!(decode(&frame, 100), Err(Malformed::Protocol(99)));
    }
}
