//! A buffer of floats that starts at a cache line.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, transmute_mut, transmute_ref};

use crate::simd::VECTOR;

/// Floats that only grow in number. No vector of a row straddles two cache lines here, if all rows are whole vectors.
#[derive(Debug, Default)]
pub struct AlignedFloats(Vec<Vector>);

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(64))]
struct Vector([f32; VECTOR]);

impl AlignedFloats {
    /// The first so many floats. Those that it did not have yet are 0.
    #[inline(always)]
    pub fn first(&mut self, floats: usize) -> &mut [f32] {
        let all: &mut [[f32; VECTOR]] = transmute_mut!(room(&mut self.0, floats.div_ceil(VECTOR)));
        &mut all.as_flattened_mut()[..floats]
    }

    /// All that it has.
    #[inline(always)]
    pub fn all(&self) -> &[f32] {
        let all: &[[f32; VECTOR]] = transmute_ref!(&self.0[..]);
        all.as_flattened()
    }

    /// Forgets the floats, and keeps their memory.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}

/// The first so many items of a buffer that only grows.
#[inline(always)]
pub fn room<T: Copy + Default>(buffer: &mut Vec<T>, len: usize) -> &mut [T] {
    #[cold]
    fn grow<T: Copy + Default>(buffer: &mut Vec<T>, len: usize) {
        buffer.resize(len, T::default());
    }
    if buffer.len() < len {
        grow(buffer, len);
    }
    &mut buffer[..len]
}
