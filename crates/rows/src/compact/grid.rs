//! The grid that floats are rounded on: the choice of its step, and the dither that makes rounding unbiased.

use super::group::Column;
use super::{MAX_DIRECTIONS, MAX_WIDTH};
use crate::ids::mix;
use crate::simd::{ROUNDER, unit, vector};

/// An error that is uniform over one step has a root mean square of the step over this.
const SQRT_12: f32 = 3.464_101_6;
/// No row gets a smaller error than this share of its root mean square. That takes about 8 bits a float.
const MIN_RELATIVE_ERROR: f32 = 0.006;

/// Steps stay within this range, which keeps all arithmetic clear of overflow.
const MIN_STEP: f32 = 1.0 / (1u64 << 60) as f32;
const MAX_STEP: f32 = (1u64 << 50) as f32;
/// The bits of an `f32` that a block's usual step leaves out, and those below one shift of a row's own step.
const CUT_BITS: u32 = 15;
const SHIFT_BITS: u32 = 22;
/// A dither's lower 31 bits are its offset in this share of a step.
pub(super) const OFFSET_UNIT: f32 = 1.0 / (1u64 << 32) as f32;

/// How large an error [`crate::Format::Compact`] may give each float of a row, as a root mean square. The row gets the
/// smaller of the two. The other formats have one precision.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Precision {
    /// In the floats' own units. A row that is far smaller than this may be decoded as zeros.
    pub absolute: f32,
    /// As a share of the row's own root mean square.
    pub relative: f32,
}

impl Precision {
    /// About as fine as `int8`.
    pub const FINEST: Self = Self::relative(0.0);

    /// An error of this `share` of the row's root mean square.
    pub const fn relative(share: f32) -> Self {
        Self { absolute: f32::INFINITY, relative: share }
    }

    /// The precision that gives any row the error that this one gives a row whose root mean square is `size`.
    #[must_use]
    #[inline]
    pub fn as_for(self, size: f32) -> Self {
        Self { absolute: self.error(size), relative: f32::INFINITY }
    }

    /// The step for a row whose root mean square is `size`.
    #[inline(always)]
    pub(super) fn step(self, size: f32) -> Step {
        Step((SQRT_12 * self.error(size)).clamp(MIN_STEP, MAX_STEP))
    }

    /// It is never NaN, since `min` and `max` pass over one.
    #[inline(always)]
    fn error(self, size: f32) -> f32 {
        self.absolute.min(self.relative * size).max(MIN_RELATIVE_ERROR * size)
    }
}

/// The distance between neighbouring points of a grid.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Step(pub f32);

impl Step {
    #[inline(always)]
    pub fn from_code(code: u16) -> Self {
        Self(f32::from_bits(u32::from(code) << CUT_BITS))
    }

    pub fn code(self) -> u16 {
        (self.0.to_bits() >> CUT_BITS) as u16
    }

    /// The shift that takes this step nearest to `wanted`. Two shifts double a step.
    #[inline(always)]
    pub fn shift_to(self, wanted: Self) -> i32 {
        (wanted.0.to_bits() as i32 - self.0.to_bits() as i32 + (1 << (SHIFT_BITS - 1))) >> SHIFT_BITS
    }

    /// A valid step, whatever this one and the `shift` are.
    #[inline(always)]
    pub fn shifted(self, shift: i32) -> Self {
        let bits = i64::from(self.0.to_bits()) + (i64::from(shift) << SHIFT_BITS);
        Self(f32::from_bits(bits.clamp(MIN_STEP.to_bits().into(), MAX_STEP.to_bits().into()) as u32))
    }
}

/// The random bits of one row, which its encoder and its decoders share.
#[derive(Clone, Copy, Default)]
pub(super) struct Noise(u64);

/// A product with any odd number is as uniform as the row's own bits, and each lane's differs from the others'.
static MULTIPLIERS: [u32; MAX_DIRECTIONS + MAX_WIDTH] = {
    let (mut multipliers, mut lane) = ([0; _], 0);
    while lane < multipliers.len() {
        multipliers[lane] = mix(lane as u64) as u32 | 1;
        lane += 1;
    }
    multipliers
};

impl Noise {
    /// For a group that starts with this row of the block with this `seed`.
    #[inline(always)]
    pub fn of_rows(seed: u32, first_row: usize) -> Column<Self> {
        vector(|i| Self(mix((u64::from(seed) << 32 | first_row as u64).wrapping_add(i as u64))))
    }

    /// Uniform from 0 to 1, and independent of the dithers.
    #[inline(always)]
    pub fn draw(self) -> f32 {
        unit((self.0 >> 32) as u32)
    }

    #[inline(always)]
    pub fn of_coefficient(self, direction: usize) -> Dither {
        Dither((self.0 as u32).wrapping_mul(MULTIPLIERS[MAX_WIDTH + direction]))
    }

    #[inline(always)]
    pub fn of_columns(self, dim: usize) -> impl Iterator<Item = Dither> {
        MULTIPLIERS[..dim].iter().map(move |&multiplier| Dither((self.0 as u32).wrapping_mul(multiplier)))
    }

    /// The row's bits and each column's multiplier, whose products are [`Self::of_columns`].
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub fn factors_of_columns(self) -> (u32, &'static [u32]) {
        (self.0 as u32, &MULTIPLIERS[..MAX_WIDTH])
    }
}

/// Moves a grid by up to half a step, one way or the other.
///
/// The points of that grid are numbered by their distance from zero. Those *ranks* are small for small floats, and
/// need no sign.
#[derive(Clone, Copy)]
pub(super) struct Dither(u32);

impl Dither {
    /// The rank of the point nearest to `x`, which is given in steps.
    #[inline(always)]
    pub fn rank(self, x: f32) -> u16 {
        let rounded = self.signed(x) + self.offset() + ROUNDER;
        zigzag((rounded.to_bits() as i32).wrapping_sub(ROUNDER.to_bits() as i32))
    }

    /// The point of this `rank`, in steps.
    #[inline(always)]
    pub fn point(self, rank: u16) -> f32 {
        self.signed(unzigzag(rank) as f32 - self.offset())
    }

    /// Uniform from 0 to 1/2.
    #[inline(always)]
    fn offset(self) -> f32 {
        (self.0 & !(1 << 31)) as i32 as f32 * OFFSET_UNIT
    }

    #[inline(always)]
    fn signed(self, x: f32) -> f32 {
        f32::from_bits(x.to_bits() ^ (self.0 & 1 << 31))
    }
}

/// Numbers 0, 1, -1, 2, -2 and so on from 0.
#[inline(always)]
pub(super) fn zigzag(number: i32) -> u16 {
    let negated = (number as i16).wrapping_neg();
    ((negated << 1) ^ (negated >> 15)) as u16
}

#[inline(always)]
pub(super) fn unzigzag(rank: u16) -> i32 {
    ((rank >> 1) as i16 ^ -((rank & 1) as i16)).wrapping_neg().into()
}
