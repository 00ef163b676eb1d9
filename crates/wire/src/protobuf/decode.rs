//! Reads values. Fields must come in the order of their numbers, as every protobuf library writes them.
//!
//! It recurses only as deep as the Rust type is nested, and sets aside no room on the word of its input.

use serde::de::value::U32Deserializer;
use serde::de::{self, Deserialize, DeserializeSeed, Visitor};

use super::kind;
use crate::columns;
use crate::malformed::Malformed;

type Result<T = ()> = std::result::Result<T, Malformed>;

pub(super) const UNEXPECTED: Malformed = Malformed::Content("not the message that was expected");

/// What to do with a field that a newer release has added.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum UnknownFields {
    Skip,
    Refuse,
}

/// A body that is being read.
pub(crate) struct Reader<'de> {
    rest: &'de [u8],
    /// The tag that precedes `rest`, or 0 at the end of the body.
    tag: u64,
    unknown_fields: UnknownFields,
}

impl<'de> Reader<'de> {
    pub fn new(body: &'de [u8], unknown_fields: UnknownFields) -> Result<Self> {
        let mut reader = Self { rest: body, tag: 0, unknown_fields };
        reader.next_tag().map(|()| reader)
    }

    /// Reads the value that fills the body.
    pub fn read<T: Deserialize<'de>>(mut self) -> Result<T> {
        let value = T::deserialize(Field { reader: &mut self, number: 1, is_required: false })?;
        self.end_message(0, 1).map(|()| value)
    }

    /// Reads the next item of a body that holds a list.
    pub fn read_item<T: Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        match self.is_at(1) {
            true => T::deserialize(Field { reader: self, number: 1, is_required: true }).map(Some),
            false => self.end_message(0, 1).map(|()| None),
        }
    }

    #[inline]
    fn is_at(&self, number: u64) -> bool {
        self.tag >> 3 == number && self.kind() != kind::END
    }

    #[inline]
    fn kind(&self) -> u8 {
        self.tag as u8 & 7
    }

    #[inline]
    fn next_tag(&mut self) -> Result {
        self.tag = match self.rest {
            [] => 0,
            _ => columns::take(&mut self.rest).filter(|tag| tag >> 3 > 0).ok_or(UNEXPECTED)?,
        };
        Ok(())
    }

    #[inline]
    fn varint(&mut self) -> Result<u64> {
        columns::take(&mut self.rest).ok_or(UNEXPECTED)
    }

    #[inline]
    fn take(&mut self, bytes: u64) -> Result<&'de [u8]> {
        usize::try_from(bytes).ok().and_then(|bytes| self.rest.split_off(..bytes)).ok_or(UNEXPECTED)
    }

    /// Passes over the fields beyond the `known` ones, and then over `end_tag`.
    #[inline]
    fn end_message(&mut self, end_tag: u64, known: u64) -> Result {
        if self.tag != end_tag {
            self.skip_fields(end_tag, known)?;
        }
        self.next_tag()
    }

    #[cold]
    fn skip_fields(&mut self, end_tag: u64, known: u64) -> Result {
        while self.tag != end_tag {
            if self.tag >> 3 <= known {
                return Err(UNEXPECTED);
            }
            self.skip_field()?;
        }
        if self.unknown_fields == UnknownFields::Refuse { Err(Malformed::Newer) } else { Ok(()) }
    }

    /// Passes over one field, with all that is nested in it.
    fn skip_field(&mut self) -> Result {
        let mut depth = 0u64;
        loop {
            match self.kind() {
                _ if self.tag == 0 => return Err(UNEXPECTED),
                kind::VARINT => _ = self.varint()?,
                kind::FIXED_64 => _ = self.take(8)?,
                kind::FIXED_32 => _ = self.take(4)?,
                kind::BYTES => _ = self.varint().and_then(|bytes| self.take(bytes))?,
                kind::START => depth += 1,
                kind::END if depth > 0 => depth -= 1,
                _ => return Err(UNEXPECTED),
            }
            self.next_tag()?;
            if depth == 0 {
                return Ok(());
            }
        }
    }
}

/// Matches no field, so that all the fields of a message that was left out are missing too.
const ABSENT: u64 = u64::MAX;

/// The place of one value, which is zero if it is missing.
struct Field<'r, 'de> {
    reader: &'r mut Reader<'de>,
    number: u64,
    /// Whether the writer would have written even a zero, as in a list or in `Some`.
    is_required: bool,
}

impl<'de> Field<'_, 'de> {
    #[inline]
    fn scalar<T>(self, kind: u8, zero: T, read: impl FnOnce(&mut Reader<'de>) -> Result<T>) -> Result<T> {
        if !self.reader.is_at(self.number) {
            return Ok(zero);
        }
        let value = if self.reader.kind() == kind { read(self.reader)? } else { return Err(UNEXPECTED) };
        self.reader.next_tag().map(|()| value)
    }

    #[inline]
    fn varint(self) -> Result<u64> {
        self.scalar(kind::VARINT, 0, Reader::varint)
    }

    #[inline]
    fn fixed<const BYTES: usize>(self, kind: u8) -> Result<[u8; BYTES]> {
        self.scalar(kind, [0; BYTES], |reader| reader.take(BYTES as u64)?.try_into().or(Err(UNEXPECTED)))
    }

    #[inline]
    fn bytes(self) -> Result<&'de [u8]> {
        self.scalar(kind::BYTES, &[][..], |reader| reader.varint().and_then(|bytes| reader.take(bytes)))
    }

    /// Has `read` take the `known` fields of a message.
    #[inline]
    fn message<T>(self, known: usize, read: impl FnOnce(Fields<'_, 'de>) -> Result<T>) -> Result<T> {
        let Self { reader, number, .. } = self;
        let is_present = reader.is_at(number);
        if is_present {
            if reader.kind() == kind::START { reader.next_tag()? } else { return Err(UNEXPECTED) }
        }
        let value = read(Fields { reader, next: if is_present { 1 } else { ABSENT } })?;
        if is_present {
            reader.end_message(number << 3 | u64::from(kind::END), known as u64)?;
        }
        Ok(value)
    }

    /// Has `read` take the items of a list, which has a message around it if it must itself be present.
    #[inline]
    fn list<T>(self, read: impl FnOnce(Items<'_, 'de>) -> Result<T>) -> Result<T> {
        match self.is_required {
            true => self.message(1, |Fields { reader, next }| read(Items { reader, number: next })),
            false => read(Items { reader: self.reader, number: self.number }),
        }
    }
}

macro_rules! forward {
    ($($method:ident($($argument:ty),*) => $to:ident,)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $(_: $argument,)* visitor: V) -> Result<V::Value> {
            self.$to(visitor)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Field<'_, 'de> {
    type Error = Malformed;

    forward! {
        deserialize_u8() => deserialize_u64,
        deserialize_u16() => deserialize_u64,
        deserialize_u32() => deserialize_u64,
        deserialize_i8() => deserialize_i64,
        deserialize_i16() => deserialize_i64,
        deserialize_i32() => deserialize_i64,
        deserialize_str() => deserialize_bytes,
        deserialize_string() => deserialize_bytes,
        deserialize_byte_buf() => deserialize_bytes,
        deserialize_unit_struct(&str) => deserialize_unit,
        deserialize_identifier() => deserialize_any,
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Malformed::Content("protobuf does not say what type a field has"))
    }

    #[inline]
    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        while self.reader.is_at(self.number) {
            self.reader.skip_field()?;
        }
        visitor.visit_unit()
    }

    #[inline]
    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_bool(self.varint()? != 0)
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_char(self.varint()?.try_into().ok().and_then(char::from_u32).ok_or(UNEXPECTED)?)
    }

    #[inline]
    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_u64(self.varint()?)
    }

    fn deserialize_i64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let zigzag = self.varint()?;
        visitor.visit_i64((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    #[inline]
    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_f32(f32::from_le_bytes(self.fixed(kind::FIXED_32)?))
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_f64(f64::from_le_bytes(self.fixed(kind::FIXED_64)?))
    }

    #[inline]
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_bytes(self.bytes()?)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.message(0, |_| visitor.visit_unit())
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.list(|mut items| match items.next() {
            Some(item) => visitor.visit_some(item),
            None => visitor.visit_none(),
        })
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.list(|items| visitor.visit_seq(items))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.list(|items| visitor.visit_map(items))
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Result<V::Value> {
        if name != "Strict" {
            return visitor.visit_newtype_struct(self);
        }
        let outside = std::mem::replace(&mut self.reader.unknown_fields, UnknownFields::Refuse);
        let value = visitor.visit_newtype_struct(Field { reader: &mut *self.reader, ..self });
        self.reader.unknown_fields = outside;
        value
    }

    #[inline]
    fn deserialize_tuple<V: Visitor<'de>>(self, known: usize, visitor: V) -> Result<V::Value> {
        self.message(known, |fields| visitor.visit_seq(fields))
    }

    #[inline]
    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        known: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(known, visitor)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, variants: &[&str], visitor: V) -> Result<V::Value> {
        let known =
            |index: u64| if index < variants.len() as u64 { Ok(index as u32) } else { Err(Malformed::Newer) };
        if !self.reader.is_at(self.number) || self.reader.kind() == kind::VARINT {
            return visitor.visit_enum(U32Deserializer::new(known(self.varint()?)?));
        }
        self.message(variants.len(), |Fields { reader, .. }| {
            let number = Some(reader.tag >> 3).filter(|&number| number > 0 && reader.is_at(number));
            let number = u64::from(known(number.ok_or(UNEXPECTED)? - 1)?) + 1;
            visitor.visit_enum(Field { reader, number, is_required: true })
        })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The fields of a message. Its visitor asks for as many as it knows.
struct Fields<'r, 'de> {
    reader: &'r mut Reader<'de>,
    next: u64,
}

impl<'de> de::SeqAccess<'de> for Fields<'_, 'de> {
    type Error = Malformed;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let number = self.next;
        self.next = number.saturating_add(1);
        seed.deserialize(Field { reader: self.reader, number, is_required: false }).map(Some)
    }
}

/// The items of a list, or the pairs of a map: all the fields with one number.
struct Items<'r, 'de> {
    reader: &'r mut Reader<'de>,
    number: u64,
}

impl<'de> Items<'_, 'de> {
    #[inline]
    fn next(&mut self) -> Option<Field<'_, 'de>> {
        let Self { reader, number } = self;
        reader.is_at(*number).then_some(Field { reader, number: *number, is_required: true })
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Malformed;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.next().map(|item| seed.deserialize(item)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Malformed;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        let Some(Field { reader, .. }) = self.next() else { return Ok(None) };
        if reader.kind() == kind::START {
            reader.next_tag()?
        } else {
            return Err(UNEXPECTED);
        }
        seed.deserialize(Field { reader, number: 1, is_required: false }).map(Some)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        let value = seed.deserialize(Field { reader: self.reader, number: 2, is_required: false })?;
        self.reader.end_message(self.number << 3 | u64::from(kind::END), 2).map(|()| value)
    }
}

/// A variant with data is the field whose number is one more than its index.
impl<'de> de::EnumAccess<'de> for Field<'_, 'de> {
    type Error = Malformed;
    type Variant = Self;

    #[inline]
    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        Ok((seed.deserialize(U32Deserializer::<Malformed>::new(self.number as u32 - 1))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Field<'_, 'de> {
    type Error = Malformed;

    fn unit_variant(self) -> Result {
        Err(UNEXPECTED)
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(self, known: usize, visitor: V) -> Result<V::Value> {
        self.message(known, |fields| visitor.visit_seq(fields))
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.tuple_variant(fields.len(), visitor)
    }
}
