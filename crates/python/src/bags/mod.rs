//! The two passes of embeddings and bags on the CPU, for all the tables of a width at once.
//!
//! Every sum is added up in the order of its ids, so its bits depend on neither the processor nor the threads.

mod kernels;

use std::ops::Range;
use std::sync::Arc;

use embank_client::Values;
use numpy::{PyArray1, PyArrayDyn};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use self::kernels::{Scatter, add_up, copy, copy_in_order};
use crate::arrays::{Array, show};
use crate::errors::detached;
use crate::pack::Pack;
use crate::packed::Packed;
use crate::spread;

/// A thread takes about so many floats of terms at a time.
const FLOATS_IN_A_PIECE: usize = 1 << 18;
/// An id's worth of work, as [`spread`] counts it.
const FLOATS_LIKE_AN_ID: usize = 128;

type Any<'py> = Bound<'py, PyAny>;
type Maybe<'py> = Option<Any<'py>>;
/// The lengths, weights, means and columns of [`Bags::new`].
type Layout<'py> = (Maybe<'py>, Maybe<'py>, Any<'py>, Maybe<'py>);
/// A pack, its rows, and a layout and an output for each of its parts.
type ToPool<'py> = (Py<Packed>, Any<'py>, Vec<Layout<'py>>, Vec<Any<'py>>);
/// A pack, and a layout and an output's gradient for each of its parts.
type ToSum<'py> = (Py<Packed>, Vec<Layout<'py>>, Vec<Any<'py>>);
/// Each pack's gradients, and the largest magnitude or NaN in each of their parts.
type Sums<'py> = (Vec<Bound<'py, PyArrayDyn<f32>>>, Bound<'py, PyArray1<f32>>);

/// How a pack's ids form bags, and where each bag's vector lies in a matrix.
struct Bags<'a> {
    pack: &'a Pack,
    dim: usize,
    /// Where each bag's ids start and where the last one's end, unless each has one.
    starts: Option<Vec<u32>>,
    weights: Option<Array<f32>>,
    /// What each bag's sum is divided by, unless none is a mean.
    divisors: Option<Vec<f32>>,
    matrix: Array<f32>,
    /// Where each feature begins there.
    columns: Vec<usize>,
}

impl<'a> Bags<'a> {
    /// Bags have these `lengths`, or else one id each. They are in order of feature and then of sample. A feature begins in
    /// one of the `columns`, or else there is one. `mean` is for all of them, or for each.
    fn new(
        (pack, dim): (&'a Pack, usize),
        (lengths, weights, mean, columns): &Layout<'_>,
        matrix: Array<f32>,
    ) -> PyResult<Self> {
        let misfit = || PyValueError::new_err("the bags do not fit their ids or their matrix");
        let integers = |given: &Maybe<'_>| given.as_ref().map(Array::<i64>::contiguous).transpose();
        let weights = weights.as_ref().map(Array::<f32>::contiguous).transpose()?;
        let starts = integers(lengths)?
            .map(|it| starts_of(it.get(), pack.ids.len()).ok_or_else(misfit))
            .transpose()?;
        let columns =
            integers(columns)?.map_or(vec![0], |it| it.get().iter().map(|&it| it as usize).collect());
        let means = match Array::<bool>::exactly(mean) {
            Some(means) => means.get().to_vec(),
            None => vec![mean.is_truthy()?; columns.len()],
        };
        let &[samples, width] = &matrix.shape[..] else { return Err(misfit()) };
        let count = starts.as_ref().map_or(pack.ids.len(), |it| it.len() - 1);
        let fits = count == samples * columns.len()
            && means.len() == columns.len()
            && columns.iter().all(|&column| column.saturating_add(dim) <= width)
            && weights.as_ref().is_none_or(|it| it.span() == pack.ids.len());
        if !fits {
            return Err(misfit());
        }
        let mut bags = Self { pack, dim, starts, weights, divisors: None, matrix, columns };
        if bags.starts.is_some() && means.contains(&true) {
            let divisor = |bag| if means[bag / samples] { bags.real_ids(bag).max(1) as f32 } else { 1.0 };
            bags.divisors = Some((0..count).map(divisor).collect());
        }
        Ok(bags)
    }

    #[inline(always)]
    fn ids_of(&self, bag: usize) -> Range<usize> {
        self.starts.as_ref().map_or(bag..bag + 1, |starts| starts[bag] as usize..starts[bag + 1] as usize)
    }

    fn count(&self) -> usize {
        self.matrix.shape[0] * self.columns.len()
    }

    /// These `bags`, each with where its vector starts in the matrix.
    #[inline(always)]
    fn placed(&self, bags: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
        let (samples, stride) = (self.matrix.shape[0], self.matrix.stride);
        let (mut feature, mut sample) = (bags.start / samples.max(1), bags.start % samples.max(1));
        bags.map(
            #[inline(always)]
            move |bag| {
                if sample == samples {
                    (feature, sample) = (feature + 1, 0);
                }
                sample += 1;
                (bag, (sample - 1) * stride + self.columns[feature])
            },
        )
    }

    fn real_ids(&self, bag: usize) -> usize {
        let distinct = self.pack.distinct();
        let rows = &distinct.indices[self.ids_of(bag)];
        if self.pack.has_padding() {
            rows.iter().filter(|&&it| it as usize != distinct.rows).count()
        } else {
            rows.len()
        }
    }

    /// Cuts so many outputs into the pieces that threads take.
    fn pieces(&self, outputs: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let size = outputs.div_ceil((self.floats() / FLOATS_IN_A_PIECE).max(1)).max(1);
        (0..outputs).step_by(size).map(move |start| start..outputs.min(start + size))
    }

    fn floats(&self) -> usize {
        self.pack.ids.len() * self.dim
    }

    /// Writes the vectors of these `bags`. Padding lies beyond the `rows`, and so adds nothing.
    #[allow(unsafe_code)]
    fn pool(&self, rows: &[f32], bags: Range<usize>) {
        let (indices, dim, span) = (&self.pack.distinct().indices[..], self.dim, self.matrix.span());
        // SAFETY: each bag has a place of its own, and is in one piece.
        let out = |at: usize| unsafe { self.matrix.part_mut(span, at, dim) };
        if self.starts.is_none() && self.weights.is_none() {
            if self.matrix.stride == dim && self.columns == [0] {
                // SAFETY: as above, and these places follow each other.
                let all = unsafe { self.matrix.part_mut(span, bags.start * dim, bags.len() * dim) };
                return copy_in_order(rows, dim, &indices[bags], all);
            }
            return copy(rows, dim, self.placed(bags).map(|(bag, at)| (out(at), indices[bag])));
        }
        let start = |id: usize| indices.get(id).map_or(0, |&row| row as usize * dim);
        let (samples, stride, divisors) =
            (self.matrix.shape[0], self.matrix.stride, self.divisors.as_deref());
        for feature in bags.start / samples..bags.end.div_ceil(samples) {
            let (first, column) = (feature * samples, self.columns[feature]);
            let own = bags.start.max(first)..bags.end.min(first + samples);
            let describe = |bag: usize| {
                (out(column + (bag - first) * stride), self.ids_of(bag), divisors.map(|it| it[bag]))
            };
            match self.weights.as_ref().map(Array::get) {
                Some(weights) => add_up(rows, dim, own, describe, start, |id| weights[id]),
                None => add_up(rows, dim, own, describe, start, |_| 1.0),
            }
        }
    }

    /// Sets the `sums` of all rows, by adding each bag's gradient to them in turn. Returns their largest magnitude, or NaN.
    fn scatter(&self, sums: &mut [f32]) -> f32 {
        let (rows, weights) = (&self.pack.distinct().indices[..], self.weights.as_ref().map(Array::get));
        let mut scatter = Scatter::new((self.matrix.get(), self.matrix.stride), self.dim, rows, sums);
        let (samples, divisors) = (self.matrix.shape[0], self.divisors.as_deref());
        for (feature, &column) in self.columns.iter().enumerate() {
            let bags = feature * samples..(feature + 1) * samples;
            let Some(starts) = &self.starts else {
                match weights {
                    Some(weights) => {
                        scatter.add(column, bags.map(|id| (id..id + 1, 1.0)), |id, _| weights[id])
                    }
                    None => scatter.add(column, bags.map(|id| (id..id + 1, 1.0)), |_, _| 1.0),
                }
                continue;
            };
            let bags = bags.map(|bag| {
                (starts[bag] as usize..starts[bag + 1] as usize, divisors.map_or(1.0, |it| 1.0 / it[bag]))
            });
            match weights {
                Some(weights) => scatter.add(column, bags, |id, share| weights[id] * share),
                None => scatter.add(column, bags, |_, share| share),
            }
        }
        scatter.finish()
    }
}

/// Each of a pack's parts, with its layout and its matrix.
fn parts<'a, 'py>(
    pack: &'a Pack,
    layouts: &'a [Layout<'py>],
    matrices: &'a [Any<'py>],
) -> PyResult<impl Iterator<Item = (&'a Pack, (&'a Layout<'py>, &'a Any<'py>))>> {
    match [layouts.len(), matrices.len()] == [pack.parts().count(); 2] {
        true => Ok(pack.parts().zip(layouts.iter().zip(matrices))),
        false => Err(PyValueError::new_err("each part of a pack needs a layout and a matrix")),
    }
}

/// Writes each bag's vector, from its pack's rows.
#[pyfunction]
pub(crate) fn pool(py: Python<'_>, given: Vec<ToPool<'_>>, threads: usize) -> PyResult<()> {
    let misfit = || PyValueError::new_err("the rows and the output must be matrices that fit their pack");
    let all_rows = given.iter().map(|it| Array::<f32>::contiguous(&it.1)).collect::<PyResult<Vec<_>>>()?;
    let mut work = Vec::new();
    for ((packed, _, layouts, outputs), rows) in given.iter().zip(&all_rows) {
        let pack = packed.get().deduplicated(py)?;
        let (dim, mut rest) = match rows.shape[..] {
            [count, dim] if count == pack.distinct().rows => (dim, rows.get()),
            _ => return Err(misfit()),
        };
        for (part, (layout, out)) in parts(pack, layouts, outputs)? {
            let out = Array::matrix(out).filter(|it| it.stride >= it.shape[1] || it.shape[0] <= 1);
            let bags = Bags::new((part, dim), layout, out.ok_or_else(misfit)?.check_writable(py)?)?;
            work.push((
                bags,
                rest.split_off(..part.distinct().rows * dim).expect("a pack has its parts' rows"),
            ));
        }
    }
    py.detach(|| {
        let mut pieces =
            Vec::from_iter(work.iter().flat_map(|it| it.0.pieces(it.0.count()).map(move |bags| (it, bags))));
        let ids = work.iter().map(|it| it.0.floats()).sum::<usize>() / FLOATS_LIKE_AN_ID;
        spread::for_each(&mut pieces, ids, threads, |((all, rows), bags)| all.pool(rows, bags.clone()));
    });
    Ok(())
}

/// Adds up each row's gradient from those of its bags, straight into a buffer that the cache can read.
#[pyfunction]
pub(crate) fn sum_rows<'py>(py: Python<'py>, given: Vec<ToSum<'py>>, threads: usize) -> PyResult<Sums<'py>> {
    let open = given.iter().map(|it| it.0.get().open_tables(py)).collect::<PyResult<Vec<_>>>()?;
    let (mut work, mut shapes) = (Vec::new(), Vec::new());
    for ((packed, layouts, gradients), open) in given.iter().zip(&open) {
        let (pack, dim) = (packed.get().deduplicated(py)?, open.get().dim);
        shapes.push([pack.distinct().rows, dim]);
        for (part, (layout, gradient)) in parts(pack, layouts, gradients)? {
            let gradient = Array::matrix(gradient).map_or_else(|| Array::contiguous(gradient), Ok)?;
            work.push(Bags::new((part, dim), layout, gradient)?);
        }
    }
    let table = open.first().map(|it| it.get().first()).transpose()?;
    let (buffer, largest) = detached(py, || {
        let floats = shapes.iter().map(|[rows, dim]| rows * dim).sum();
        let mut buffer = table.map_or(Ok(Vec::new().into()), |it| it.buffer(floats))?;
        let mut rest = &mut buffer[..];
        let mut sums_of = |it: &Bags<'_>| {
            rest.split_off_mut(..it.pack.distinct().rows * it.dim).expect("the buffer has all rows")
        };
        let mut packs = Vec::from_iter(work.iter().map(|bags| (bags, sums_of(bags), 0.0)));
        let ids = work.iter().map(Bags::floats).sum::<usize>() / FLOATS_LIKE_AN_ID;
        spread::for_each(&mut packs, ids, threads, |(bags, sums, largest)| *largest = bags.scatter(sums));
        let largest = Vec::from_iter(packs.iter().map(|it| it.2));
        Ok((Arc::new(buffer), largest))
    })?;
    let mut end = 0;
    let sums = shapes.iter().map(|shape @ [rows, dim]| {
        end += rows * dim;
        show(py, Values(buffer.clone(), end - rows * dim..end), shape)
    });
    Ok((sums.collect::<PyResult<_>>()?, PyArray1::from_vec(py, largest)))
}

/// Where each bag starts and where the last one ends, if their `lengths` add up to so many `ids`.
fn starts_of(lengths: &[i64], ids: usize) -> Option<Vec<u32>> {
    let (mut starts, mut end) = (Vec::with_capacity(lengths.len() + 1), 0usize);
    starts.push(0);
    starts.extend(lengths.iter().map(|&length| {
        end = end.saturating_add(length as usize);
        end as u32
    }));
    (end == ids).then_some(starts)
}
