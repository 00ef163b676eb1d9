//! Writes values.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::ser::{self, Serialize};

use super::kind;
use crate::malformed::Malformed;
use crate::{columns, zero_copy};

type Result<T = ()> = std::result::Result<T, Malformed>;

/// Where the bytes go.
pub(crate) struct Writer<'a> {
    pub copied: &'a mut Vec<u8>,
    /// If given, large shared fields go here instead, each with its offset in `copied`.
    pub views: Option<&'a mut VecDeque<(usize, Bytes)>>,
}

impl Writer<'_> {
    /// Appends a body that holds `value`.
    pub fn write<T: Serialize + ?Sized>(mut self, value: &T) {
        let field = Field { writer: &mut self, number: 1, is_required: false };
        value.serialize(field).expect("messages are plain data");
    }

    /// Appends a field that no reader knows, so that the body holds nothing.
    pub fn write_filler(&mut self, bytes: usize) {
        self.tag(2, kind::BYTES);
        columns::put(self.copied, bytes as u64);
        self.copied.resize(self.copied.len() + bytes, 0);
    }

    /// Appends one item of a body that holds a list.
    pub fn write_item<T: Serialize>(&mut self, item: &T) {
        item.serialize(Field { writer: self, number: 1, is_required: true })
            .expect("messages are plain data");
    }

    #[inline]
    fn tag(&mut self, number: u32, kind: u8) {
        columns::put(self.copied, u64::from(number) << 3 | u64::from(kind));
    }
}

/// The place of one value.
struct Field<'w, 'a> {
    writer: &'w mut Writer<'a>,
    number: u32,
    /// Whether even a zero is written, as it must be in a list or in `Some`.
    is_required: bool,
}

impl<'w, 'a> Field<'w, 'a> {
    /// Writes the tag, unless the value can be left out.
    #[inline]
    fn begin(self, kind: u8, is_zero: bool, write_value: impl FnOnce(&mut Writer<'a>)) -> Result {
        if self.is_required || !is_zero {
            self.writer.tag(self.number, kind);
            write_value(self.writer);
        }
        Ok(())
    }

    #[inline]
    fn message(self) -> Message<'w, 'a> {
        let Self { writer, number, is_required } = self;
        let start = writer.copied.len();
        writer.tag(number, kind::START);
        let if_empty = (!is_required).then_some((start, writer.copied.len()));
        Message { writer, last: 0, ends: [number, 0], if_empty }
    }

    /// A message inside the one that says which variant it is.
    #[inline]
    fn variant(self, index: u32) -> Message<'w, 'a> {
        self.writer.tag(self.number, kind::START);
        self.writer.tag(index + 1, kind::START);
        Message { writer: self.writer, last: 0, ends: [index + 1, self.number], if_empty: None }
    }

    /// Items are fields with the same number. A list that must itself be present needs a message around them.
    #[inline]
    fn list(self) -> Message<'w, 'a> {
        if self.is_required {
            return Message { last: 1, ..self.message() };
        }
        Message { writer: self.writer, last: self.number, ends: [0, 0], if_empty: None }
    }
}

/// A message, or a list, that is being written.
struct Message<'w, 'a> {
    writer: &'w mut Writer<'a>,
    /// The number of the last field.
    last: u32,
    /// The numbers of the end tags that are owed, or 0.
    ends: [u32; 2],
    /// Where its start tag begins and ends, if that is to be taken back when no field follows.
    if_empty: Option<(usize, usize)>,
}

impl<'a> Message<'_, 'a> {
    #[inline]
    fn field<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.last += 1;
        value.serialize(Field { writer: self.writer, number: self.last, is_required: false })
    }

    #[inline]
    fn item(&mut self) -> Field<'_, 'a> {
        Field { writer: self.writer, number: self.last, is_required: true }
    }

    #[inline]
    fn finish(self) -> Result {
        match self.if_empty {
            Some((start, end)) if end == self.writer.copied.len() => self.writer.copied.truncate(start),
            _ => self.ends.into_iter().filter(|&end| end > 0).for_each(|end| self.writer.tag(end, kind::END)),
        }
        Ok(())
    }
}

macro_rules! widen {
    ($($narrow:ident($type:ty) => $wide:ident,)*) => {$(
        #[inline]
        fn $narrow(self, value: $type) -> Result {
            self.$wide(value.into())
        }
    )*};
}

impl<'w, 'a> ser::Serializer for Field<'w, 'a> {
    type Ok = ();
    type Error = Malformed;
    type SerializeSeq = Message<'w, 'a>;
    type SerializeTuple = Message<'w, 'a>;
    type SerializeTupleStruct = Message<'w, 'a>;
    type SerializeTupleVariant = Message<'w, 'a>;
    type SerializeMap = Message<'w, 'a>;
    type SerializeStruct = Message<'w, 'a>;
    type SerializeStructVariant = Message<'w, 'a>;

    widen! {
        serialize_bool(bool) => serialize_u64,
        serialize_char(char) => serialize_u64,
        serialize_u8(u8) => serialize_u64,
        serialize_u16(u16) => serialize_u64,
        serialize_u32(u32) => serialize_u64,
        serialize_i8(i8) => serialize_i64,
        serialize_i16(i16) => serialize_i64,
        serialize_i32(i32) => serialize_i64,
    }

    #[inline]
    fn serialize_u64(self, value: u64) -> Result {
        self.begin(kind::VARINT, value == 0, |writer| columns::put(writer.copied, value))
    }

    fn serialize_i64(self, value: i64) -> Result {
        self.serialize_u64((value << 1 ^ value >> 63) as u64)
    }

    #[inline]
    fn serialize_f32(self, value: f32) -> Result {
        self.begin(kind::FIXED_32, value.to_bits() == 0, |writer| writer.copied.extend(value.to_le_bytes()))
    }

    fn serialize_f64(self, value: f64) -> Result {
        self.begin(kind::FIXED_64, value.to_bits() == 0, |writer| writer.copied.extend(value.to_le_bytes()))
    }

    fn serialize_str(self, value: &str) -> Result {
        self.serialize_bytes(value.as_bytes())
    }

    #[inline]
    fn serialize_bytes(self, value: &[u8]) -> Result {
        self.begin(kind::BYTES, value.is_empty(), |Writer { copied, views }| {
            columns::put(copied, value.len() as u64);
            match views.as_mut().and_then(|views| Some((views, zero_copy::view(value)?))) {
                Some((views, view)) => views.push_back((copied.len(), view)),
                None => copied.extend_from_slice(value),
            }
        })
    }

    #[inline]
    fn serialize_none(self) -> Result {
        self.list().finish()
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        let mut list = self.list();
        value.serialize(list.item())?;
        list.finish()
    }

    fn serialize_unit(self) -> Result {
        self.message().finish()
    }

    fn serialize_unit_struct(self, _: &str) -> Result {
        self.serialize_unit()
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result {
        value.serialize(self)
    }

    #[inline]
    fn serialize_unit_variant(self, _: &str, index: u32, _: &str) -> Result {
        self.serialize_u32(index)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        index: u32,
        _: &str,
        value: &T,
    ) -> Result {
        let mut message = Message { last: index + 1, ..self.message() };
        value.serialize(message.item())?;
        message.finish()
    }

    #[inline]
    fn serialize_tuple_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Message<'w, 'a>> {
        Ok(self.variant(index))
    }

    #[inline]
    fn serialize_struct_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Message<'w, 'a>> {
        Ok(self.variant(index))
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Message<'w, 'a>> {
        Ok(self.message())
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Message<'w, 'a>> {
        Ok(self.message())
    }

    #[inline]
    fn serialize_struct(self, _: &str, _: usize) -> Result<Message<'w, 'a>> {
        Ok(self.message())
    }

    #[inline]
    fn serialize_seq(self, _: Option<usize>) -> Result<Message<'w, 'a>> {
        Ok(self.list())
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Message<'w, 'a>> {
        Ok(self.list())
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! write_fields {
    ($($trait:ident::$method:ident($($name:ty)?),)*) => {$(
        impl ser::$trait for Message<'_, '_> {
            type Ok = ();
            type Error = Malformed;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Result {
                self.field(value)
            }

            #[inline]
            fn end(self) -> Result {
                self.finish()
            }
        }
    )*};
}

write_fields! {
    SerializeTuple::serialize_element(),
    SerializeTupleStruct::serialize_field(),
    SerializeTupleVariant::serialize_field(),
    SerializeStruct::serialize_field(&'static str),
    SerializeStructVariant::serialize_field(&'static str),
}

impl ser::SerializeSeq for Message<'_, '_> {
    type Ok = ();
    type Error = Malformed;

    #[inline]
    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        value.serialize(self.item())
    }

    #[inline]
    fn end(self) -> Result {
        self.finish()
    }
}

impl ser::SerializeMap for Message<'_, '_> {
    type Ok = ();
    type Error = Malformed;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result {
        self.writer.tag(self.last, kind::START);
        key.serialize(Field { writer: self.writer, number: 1, is_required: false })
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        value.serialize(Field { writer: self.writer, number: 2, is_required: false })?;
        self.writer.tag(self.last, kind::END);
        Ok(())
    }

    fn end(self) -> Result {
        self.finish()
    }
}
