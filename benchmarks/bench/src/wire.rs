//! The formats in which a run can send rows: embank's own, and `f16`, which only the peer has.

use std::fmt;
use std::str::FromStr;

use embank_rows::{Format, decode_int8, encode_int8};
use half::f16;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

/// The value of `--wire`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wire {
    /// The peer sends these with embank's own code, so that both pay the same for them.
    Embank(Format),
    /// Half precision, rounded to the nearest.
    F16,
}

impl Wire {
    /// Four bytes a float, exact.
    pub const F32: Self = Self::Embank(Format::F32);

    /// Bytes in a row of `dim` floats.
    pub fn row_bytes(self, dim: usize) -> usize {
        match self {
            Self::Embank(format) => format.row_bytes(dim),
            Self::F16 => 2 * dim,
        }
    }

    /// Appends a row to `out`, for the peer, which has no `compact`. `noise` decides any random rounding.
    pub fn encode(self, floats: &[f32], noise: u64, out: &mut Vec<u8>) {
        match self {
            Self::F32 => out.extend_from_slice(floats.as_bytes()),
            Self::Embank(_) => encode_int8(floats, noise, out),
            Self::F16 => out.extend(floats.iter().flat_map(|&float| f16::from_f32(float).to_le_bytes())),
        }
    }

    /// Reads one row of [`Self::row_bytes`] into `floats`.
    pub fn decode(self, row: &[u8], floats: &mut [f32]) {
        match self {
            Self::F32 => floats.as_mut_bytes().copy_from_slice(row),
            Self::Embank(_) => decode_int8(row, floats),
            Self::F16 => {
                for (float, &bytes) in floats.iter_mut().zip(row.as_chunks().0) {
                    *float = f16::from_le_bytes(bytes).to_f32();
                }
            }
        }
    }
}

impl FromStr for Wire {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        if name == "f16" {
            return Ok(Self::F16);
        }
        name.parse().map(Self::Embank).map_err(|error| format!("{error} (the peer also has \"f16\")"))
    }
}

impl fmt::Display for Wire {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Embank(format) => format.fmt(f),
            Self::F16 => f.pad("f16"),
        }
    }
}
