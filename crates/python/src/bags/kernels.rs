//! The loops of both passes. A row is only a few vectors long, so each is compiled once more for each usual width.

use std::ops::Range;

/// How many terms or bags ahead memory is asked for one.
const TERMS_AHEAD: usize = 12;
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

/// Sets `sums` to what the `bags` give their rows. A bag is where its vector starts in the `gradient`, which comes with
/// the stride of its rows, and its ids and its divisor. The `rows` of the ids are numbered in order of first occurrence.
pub(super) fn scatter(
    (gradient, stride): (&[f32], usize),
    dim: usize,
    bags: impl Iterator<Item = (usize, Range<usize>, f32)>,
    rows: &[u32],
    share: impl Fn(usize, f32) -> f32,
    sums: &mut [f32],
) {
    macro_rules! all {
        ($dim:expr, $copy:expr) => {{
            let mut zeroed = 0;
            for (at, ids, divisor) in bags {
                if stride > 16 {
                    embank_rows::prefetch_at(
                        gradient.as_ptr().wrapping_add(at + TERMS_AHEAD * stride).cast(),
                        $dim * size_of::<f32>(),
                    );
                }
                let term = $copy(&gradient[at..at + $dim]);
                for id in ids {
                    let (start, share) = (rows[id] as usize * $dim, share(id, divisor));
                    if start + $dim > zeroed {
                        // Padding lies beyond the sums.
                        if start >= sums.len() {
                            continue;
                        }
                        let end = sums.len().min(start + $dim + ZEROED_AT_ONCE);
                        sums[std::mem::replace(&mut zeroed, end)..end].fill(0.0);
                    }
                    let sum = &mut sums[start..start + $dim];
                    for i in 0..$dim {
                        sum[i] += share * term[i];
                    }
                }
            }
            sums[zeroed..].fill(0.0);
        }};
    }
    // A copy stays in registers, and cannot overlap the sums.
    vectorised(
        #[inline(always)]
        move || {
            by_width!(
                dim,
                |N| all!(N, |it: &[f32]| <[f32; N]>::try_from(it).expect("it is as wide")),
                all!(dim, std::convert::identity)
            )
        },
    )
}

/// Sets each of the `runs`' vectors to the sum of its terms, over its divisor. A term is `dim` floats of the `source` from
/// its `start` on, times its `weight`. If it `CHECKS`, it returns the bits of the largest magnitude, or of NaN.
pub(super) fn add_up<'a, const CHECKS: bool>(
    source: &[f32],
    dim: usize,
    runs: impl Iterator<Item = (&'a mut [f32], Range<usize>, Option<f32>)>,
    start: impl Fn(usize) -> usize,
    weight: impl Fn(usize) -> f32,
) -> u32 {
    vectorised(
        #[inline(always)]
        move || {
            let mut sum = Sum::<_, _, CHECKS> { source, start, weight, largest: [0; 16] };
            by_width!(
                dim,
                |N| for (out, terms, divisor) in runs {
                    sum.columns::<N>(out, 0, terms, divisor);
                },
                for (out, terms, divisor) in runs {
                    sum.any_width(out, terms, divisor);
                }
            );
            sum.largest.into_iter().max().unwrap_or(0)
        },
    )
}

/// Rust never fuses or reorders floating-point operations, so every width of vectors gives the same bits.
#[inline(always)]
fn vectorised<T>(body: impl FnOnce() -> T) -> T {
    pulp::Arch::new().dispatch(body)
}

struct Sum<'a, S, W, const CHECKS: bool> {
    source: &'a [f32],
    start: S,
    weight: W,
    /// Without their signs, floats sort as their bits do, with NaN above infinity.
    largest: [u32; 16],
}

impl<S: Fn(usize) -> usize, W: Fn(usize) -> f32, const CHECKS: bool> Sum<'_, S, W, CHECKS> {
    #[inline(always)]
    fn any_width(&mut self, out: &mut [f32], terms: Range<usize>, divisor: Option<f32>) {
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
        &mut self,
        out: &mut [f32],
        first: usize,
        terms: Range<usize>,
        divisor: Option<f32>,
    ) {
        let mut sum = [0.0; N];
        for term in terms {
            if N >= 8 {
                let later = self.source.as_ptr().wrapping_add((self.start)(term + TERMS_AHEAD) + first);
                embank_rows::prefetch_at(later.cast(), N * size_of::<f32>());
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
        if CHECKS {
            for i in 0..N {
                self.largest[i % 16] = self.largest[i % 16].max(sum[i].abs().to_bits());
            }
        }
        out[first..][..N].copy_from_slice(&sum);
    }
}
