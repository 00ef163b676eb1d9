//! Protobuf's wire format for any type that derives serde's traits, so that a type can gain a field.
//!
//! | In Rust | On the wire |
//! |---|---|
//! | A struct or a tuple | A message whose fields are numbered from 1, in the order of their declaration |
//! | An enum | A variant without data is its index. Any other is a message of one field, numbered by its index + 1 |
//! | `Option`, `Vec`, a map | A field that is there at most once, once for each item, or once for each pair |
//! | A whole body | A message whose field 1 is the value |
//!
//! As in proto3, a field that is zero, empty or `None` is not written, and one that is missing is read as such.
//! Messages lie between a start and an end tag, which protobuf calls *delimited* encoding. They therefore need no
//! length, and are written in one pass.
//!
//! So add fields and variants **only at the end**, and let zero mean what the previous release did.
//! `docs/internals/formats.md` has the whole rule, and `journal/design/protobuf.md` says why this is not a library.
//!
//! `protoc --decode_raw` prints any frame's body. This is what an older process does with what it does not know:
//!
//! - It skips a field in a request, a reply, a report or a message between replicas.
//! - At a variant it closes the connection, and the sender's call ends at its timeout.
//! - It does the same at a field in a table's settings or in the catalog, so that it neither trains that table by other
//!   rules nor writes the catalog back without the field.
//! - It neither obeys nor rewrites a map with such a field. A coordinator reports the trouble, and a server is replaced
//!   as if it were cut off.
//! - It saves and relays a log entry with one byte for byte, but stops when it would have to apply it.
//!
//! Between releases, the last three happen only if a feature is used too early, or a node is downgraded afterwards.
//! Development builds of one version may share a protocol number and still refuse each other's maps.

mod decode;
mod encode;
mod kind;

use std::fmt::Display;

use serde::{Deserialize, Deserializer};

pub(crate) use self::decode::{Reader, UnknownFields};
pub(crate) use self::encode::Writer;
use crate::malformed::Malformed;

/// Reads a part of a message that its receiver obeys, stores or passes on, and so must understand completely.
///
/// Mark such a field with `#[serde(deserialize_with = "embank_wire::strict")]`. An unknown field anywhere inside
/// it is then [`Malformed::Newer`], where it would otherwise be skipped.
pub fn strict<'de, T: Deserialize<'de>, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    Strict::deserialize(deserializer).map(|Strict(value)| value)
}

/// The decoder knows it by its name.
#[derive(Deserialize)]
struct Strict<T>(T);

impl serde::de::Error for Malformed {
    fn custom<T: Display>(_: T) -> Self {
        decode::UNEXPECTED
    }
}

impl serde::ser::Error for Malformed {
    fn custom<T: Display>(_: T) -> Self {
        Self::Content("a value that cannot be encoded")
    }
}
