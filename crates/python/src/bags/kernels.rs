//! The loops of both passes. A row is only a few vectors long, so each is compiled once more for each usual width.

use std::ops::Range;

use embank_rows::{largest_magnitude, prefetch_at};

/// How many terms or bags ahead memory is asked for one.
const TERMS_AHEAD: usize = 12;
/// So many floats of sums stay in the processor's caches.
const FLOATS_IN_CACHE: usize = 4 << 20;
/// Sums are zeroed so many floats at a time, just before they are needed.
const ZEROED_AT_ONCE: usize = 4096;

/// Runs `$usual` with the constant `$width` if `$dim` is a usual one, and otherwise `$other`.
macro_rules! by_width {
    ($dim:expr, |$width:ident| $usual:expr, $other:expr) => {
        by_width!($dim, |$width| $usual, $other, 1, 2, 4, 8, 16, 32, 64, 128)
    };
    ($dim:expr, |$width:ident| $usual:expr, $other:expr, $($each:literal),+) => {
        match $dim {
            $($each => {
                const $width: usize = $each;
                $usual
            })+
            _ => $other,
        }
    };
}

/// Gives each output one of the `rows`, or zeros if there is no such row.
pub(super) fn copy<'a>(rows: &[f32], dim: usize, outputs: impl Iterator<Item = (&'a mut [f32], u32)>) {
    #[inline(always)]
    fn all<'a>(rows: &[f32], dim: usize, outputs: impl Iterator<Item = (&'a mut [f32], u32)>) {
        for (out, row) in outputs {
            match rows.get(row as usize * dim..(row as usize + 1) * dim) {
                Some(row) => out[..dim].copy_from_slice(row),
                None => out.fill(0.0),
            }
        }
    }
    vectorised(
        #[inline(always)]
        move || by_width!(dim, |N| all(rows, N, outputs), all(rows, dim, outputs)),
    )
}

/// The same where the outputs follow each other.
pub(super) fn copy_in_order(rows: &[f32], dim: usize, indices: &[u32], outputs: &mut [f32]) {
    vectorised(
        #[inline(always)]
        move || {
            by_width!(
                dim,
                |N| for (out, &row) in outputs.as_chunks_mut::<N>().0.iter_mut().zip(indices) {
                    *out = rows.as_chunks().0.get(row as usize).copied().unwrap_or([0.0; N]);
                },
                copy(rows, dim, outputs.chunks_exact_mut(dim).zip(indices.iter().copied()))
            )
        },
    )
}

/// The backward pass. It reads the gradient in order, and the sums of one table mostly stay in the cache.
pub(super) struct Scatter<'a> {
    gradient: &'a [f32],
    stride: usize,
    dim: usize,
    rows: &'a [u32],
    sums: &'a mut [f32],
    /// Rows are numbered in order of first occurrence, so the floats beyond this have had no term yet.
    zeroed: usize,
}

impl<'a> Scatter<'a> {
    /// From a matrix with the stride of its rows, to the `sums` of the ids' `rows`. Padding lies beyond those.
    pub fn new(
        (gradient, stride): (&'a [f32], usize),
        dim: usize,
        rows: &'a [u32],
        sums: &'a mut [f32],
    ) -> Self {
        Self { gradient, stride, dim, rows, sums, zeroed: 0 }
    }

    /// Adds the gradients of the feature that begins in this `column`. Each sample has a bag: its ids, and a share. An id
    /// gets the bag's gradient times a `weight`, which follows from the id and that share.
    pub fn add(
        &mut self,
        column: usize,
        bags: impl Iterator<Item = (Range<usize>, f32)>,
        weight: impl Fn(usize, f32) -> f32,
    ) {
        let Self { gradient, stride, dim, rows, mut zeroed, .. } = *self;
        let sums = &mut *self.sums;
        macro_rules! all {
            ($dim:expr, $copy:expr) => {
                for (sample, (ids, share)) in bags.enumerate() {
                    let (at, bytes) = (column + sample * stride, $dim * size_of::<f32>());
                    if $dim >= 4 && stride > $dim {
                        prefetch_at(gradient.as_ptr().wrapping_add(at + TERMS_AHEAD * stride).cast(), bytes);
                        // The next feature's, whether it is in this pack or in the next.
                        prefetch_at(gradient.as_ptr().wrapping_add(at + $dim.max(16)).cast(), bytes);
                    }
                    let term = $copy(&gradient[at..at + $dim]);
                    for id in ids {
                        if let Some(&later) =
                            rows.get(id + TERMS_AHEAD).filter(|_| $dim >= 32 && sums.len() > FLOATS_IN_CACHE)
                        {
                            prefetch_at(sums.as_ptr().wrapping_add(later as usize * $dim).cast(), bytes);
                        }
                        let (start, weight) = (rows[id] as usize * $dim, weight(id, share));
                        if start + $dim > zeroed {
                            if start >= sums.len() {
                                continue;
                            }
                            zeroed = zero_more(sums, zeroed, start + $dim);
                        }
                        let sum = &mut sums[start..start + $dim];
                        for i in 0..$dim {
                            sum[i] += weight * term[i];
                        }
                    }
                }
            };
        }
        self.zeroed = vectorised(
            #[inline(always)]
            move || {
                // A copy stays in registers, and cannot overlap the sums.
                by_width!(
                    dim,
                    |N| all!(N, |it: &[f32]| <[f32; N]>::try_from(it).expect("it is as wide")),
                    all!(dim, std::convert::identity)
                );
                zeroed
            },
        );
    }

    /// Returns the largest magnitude among the sums, or NaN.
    pub fn finish(self) -> f32 {
        self.sums[self.zeroed..].fill(0.0);
        largest_magnitude(self.sums)
    }
}

/// Zeroes the `sums` from `start` to beyond `needed`, and returns how far.
#[cold]
fn zero_more(sums: &mut [f32], start: usize, needed: usize) -> usize {
    let end = sums.len().min(needed + ZEROED_AT_ONCE);
    sums[start..end].fill(0.0);
    end
}

/// Sets the vector of each of the `bags` to the sum of its terms, over its divisor. A term is `dim` floats of the `source`
/// from its `start` on, times its `weight`.
pub(super) fn add_up<'a>(
    source: &[f32],
    dim: usize,
    bags: Range<usize>,
    describe: impl Fn(usize) -> (&'a mut [f32], Range<usize>, Option<f32>),
    start: impl Fn(usize) -> usize,
    weight: impl Fn(usize) -> f32,
) {
    vectorised(
        #[inline(always)]
        move || {
            let sum = Sum { source, start, weight };
            by_width!(
                dim,
                |N| for bag in bags {
                    let (out, terms, divisor) = describe(bag);
                    sum.columns::<N>(out, 0, terms, divisor);
                },
                for bag in bags {
                    let (out, terms, divisor) = describe(bag);
                    sum.any_width(out, terms, divisor);
                }
            );
        },
    )
}

/// Rust never fuses or reorders floating-point operations, so every width of vectors gives the same bits.
#[inline(always)]
fn vectorised<T>(body: impl FnOnce() -> T) -> T {
    pulp::Arch::new().dispatch(body)
}

struct Sum<'a, S, W> {
    source: &'a [f32],
    start: S,
    weight: W,
}

impl<S: Fn(usize) -> usize, W: Fn(usize) -> f32> Sum<'_, S, W> {
    #[inline(always)]
    fn any_width(&self, out: &mut [f32], terms: Range<usize>, divisor: Option<f32>) {
        let mut column = 0;
        macro_rules! by_chunk {
            ($($chunk:literal),*) => {$(
                while out.len() - column >= $chunk {
                    self.columns::<$chunk>(out, column, terms.clone(), divisor);
                    column += $chunk;
                }
            )*};
        }
        by_chunk!(64, 16, 8, 4, 1);
    }

    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "these loops become single instructions")]
    fn columns<const N: usize>(
        &self,
        out: &mut [f32],
        first: usize,
        terms: Range<usize>,
        divisor: Option<f32>,
    ) {
        let mut sum = [0.0; N];
        for term in terms {
            if N >= 8 {
                let later = self.source.as_ptr().wrapping_add((self.start)(term + TERMS_AHEAD) + first);
                prefetch_at(later.cast(), N * size_of::<f32>());
            }
            let floats = self.source.get((self.start)(term) + first..).and_then(<[f32]>::first_chunk::<N>);
            if let Some(floats) = floats {
                let weight = (self.weight)(term);
                for i in 0..N {
                    sum[i] += weight * floats[i];
                }
            }
        }
        if let Some(divisor) = divisor {
            for i in 0..N {
                sum[i] /= divisor;
            }
        }
        out[first..][..N].copy_from_slice(&sum);
    }
}
