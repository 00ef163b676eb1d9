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
