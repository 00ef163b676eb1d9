//! The low three bits of a field's tag, which say how to find its end.

pub const VARINT: u8 = 0;
pub const FIXED_64: u8 = 1;
pub const BYTES: u8 = 2;
pub const START: u8 = 3;
pub const END: u8 = 4;
pub const FIXED_32: u8 = 5;
