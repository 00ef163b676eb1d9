//! One shard's rows in a reader: those of a full export where they lie, and a copy of each that has changed since.
//!
//! A copy is overwritten by the next delta and reused once its row is removed. So memory follows the table's size,
//! and not the number of deltas.

use embank_checkpoint::export::{Dtype, Part, StoredRow};
use embank_rows::{RowId, TableSpec, prefetch};
use hashbrown::HashMap;

/// Lookups wait while a hash table grows, so a table's shards have about this many small ones between them.
const STRIPES: usize = 1024;
/// This many rows are found before any is read or written, so that their cache misses overlap.
const BURST: usize = 32;

pub(crate) struct Rows {
    spec: TableSpec,
    dtype: Dtype,
    exported: Vec<Part>,
    stripes: Vec<Stripe>,
}

#[derive(Default)]
struct Stripe {
    places: HashMap<RowId, Place>,
    /// For each copy, its scale and then its weights.
    copies: Vec<u8>,
    free_copies: Vec<u32>,
}

/// A row of one of the export's parts, or one of its stripe's copies.
#[derive(Clone, Copy)]
struct Place {
    part: u32,
    number: u32,
}

impl Place {
    const COPIES: u32 = u32::MAX;
}

impl Rows {
    /// The `exported` rows of one of so many `shards`.
    pub fn new(spec: TableSpec, dtype: Dtype, shards: usize, exported: Vec<Part>) -> Self {
        let count = STRIPES.div_ceil(shards).next_power_of_two();
        let share = exported.iter().map(|part| part.ids().len()).sum::<usize>() / count;
        let stripe = |_| Stripe { places: HashMap::with_capacity(share), ..Stripe::default() };
        let mut stripes: Vec<_> = (0..count).map(stripe).collect();
        for (rows, part) in exported.iter().zip(0..) {
            for (id, number) in rows.ids().zip(0..) {
                stripes[stripe_of(id, count)].places.insert(id, Place { part, number });
            }
        }
        Self { spec, dtype, exported, stripes }
    }

    pub fn count(&self) -> u64 {
        self.stripes.iter().map(|stripe| stripe.places.len() as u64).sum()
    }

    pub fn ids(&self) -> impl Iterator<Item = RowId> {
        self.stripes.iter().flat_map(|stripe| stripe.places.keys().copied())
    }

    pub fn contains(&self, id: RowId) -> bool {
        self.stripe(id).places.contains_key(&id)
    }

    /// For each of the `wanted` places in `ids`, writes the same row of `values`.
    pub fn read(&self, ids: &[RowId], wanted: &[usize], values: &mut [f32]) {
        let dim = self.spec.dim;
        for burst in wanted.chunks(BURST) {
            burst.iter().for_each(|&i| prefetch(&values[i * dim..][..dim]));
            for (&i, found) in burst.iter().zip(self.find_all(burst.iter().map(|&i| ids[i]))) {
                let values = &mut values[i * dim..][..dim];
                match found {
                    Some(row) => self.dtype.decode(row, values),
                    None => self.spec.init.fill(ids[i], values),
                }
            }
        }
    }

    /// Sets the row of each of `ids` to the next of `rows`.
    pub fn set<'a>(&mut self, ids: &[RowId], mut rows: impl Iterator<Item = StoredRow<'a>>) {
        for burst in ids.chunks(BURST) {
            self.find_all(burst.iter().copied());
            burst.iter().zip(&mut rows).for_each(|(&id, row)| self.set_one(id, row));
        }
    }

    pub fn remove(&mut self, id: RowId) {
        let stripe = self.stripe_mut(id);
        if let Some(Place { part: Place::COPIES, number }) = stripe.places.remove(&id) {
            stripe.free_copies.push(number);
        }
    }

    fn set_one(&mut self, id: RowId, row: StoredRow<'_>) {
        let copy_bytes = self.copy_bytes();
        let Stripe { places, copies, free_copies } = self.stripe_mut(id);
        // A new row is treated like one of the export's: neither has a copy yet.
        let place = places.entry(id).or_insert(Place { part: 0, number: 0 });
        if place.part != Place::COPIES {
            let number = free_copies.pop().unwrap_or_else(|| {
                copies.resize(copies.len() + copy_bytes, 0);
                (copies.len() / copy_bytes - 1) as u32
            });
            *place = Place { part: Place::COPIES, number };
        }
        let (scale, weights) = copies[place.number as usize * copy_bytes..][..copy_bytes].split_at_mut(4);
        scale.copy_from_slice(&row.scale.to_le_bytes());
        weights.copy_from_slice(row.weights);
    }

    /// Finds the rows of a burst of `ids`, and starts to load them.
    #[inline]
    fn find_all(&self, ids: impl Iterator<Item = RowId>) -> [Option<StoredRow<'_>>; BURST] {
        let mut places = [None; BURST];
        for (id, place) in ids.zip(&mut places) {
            let stripe = self.stripe(id);
            *place = stripe.places.get(&id).map(|&place| (stripe, place));
        }
        places.map(|found| {
            found.map(|(stripe, place)| self.row(stripe, place)).inspect(|row| prefetch(row.weights))
        })
    }

    #[inline]
    fn row<'a>(&'a self, stripe: &'a Stripe, Place { part, number }: Place) -> StoredRow<'a> {
        if part != Place::COPIES {
            return self.exported[part as usize].row(number as usize);
        }
        let copy = &stripe.copies[number as usize * self.copy_bytes()..][..self.copy_bytes()];
        let (scale, weights) = copy.split_first_chunk().expect("a copy starts with its scale");
        StoredRow { weights, scale: f32::from_le_bytes(*scale) }
    }

    fn stripe(&self, id: RowId) -> &Stripe {
        &self.stripes[stripe_of(id, self.stripes.len())]
    }

    fn stripe_mut(&mut self, id: RowId) -> &mut Stripe {
        let count = self.stripes.len();
        &mut self.stripes[stripe_of(id, count)]
    }

    fn copy_bytes(&self) -> usize {
        4 + self.spec.dim * self.dtype.bytes()
    }
}

/// The `count` of stripes is a power of two.
fn stripe_of(id: RowId, count: usize) -> usize {
    id.salted(0) as usize & (count - 1)
}

#[cfg(test)]
mod tests {
    use embank_rows::{Init, Optimizer};

    use super::*;

    #[test]
    fn drifting_ids_reuse_the_copies_of_removed_rows() {
        let spec = TableSpec::new(4, Optimizer::sgd(1.0), Init::Zeros);
        let mut rows = Rows::new(spec, Dtype::Int8, 1, Vec::new());
        let live = 100 * STRIPES as u64;
        for id in 0..10 * live {
            for changed in [id, id - id % 7] {
                rows.set_one(RowId(changed), StoredRow { weights: &[1; 4], scale: changed as f32 });
            }
            id.checked_sub(live).into_iter().for_each(|old| rows.remove(RowId(old)));
        }
        let copies = rows.stripes.iter().map(|it| it.copies.len() / rows.copy_bytes()).sum::<usize>() as u64;
        assert!(rows.count() == live && copies < live * 3 / 2, "{copies} copies of {live} rows");

        let ids: Vec<_> = (9 * live - 1..10 * live).map(RowId).collect();
        let mut values = vec![f32::NAN; 4 * ids.len()];
        rows.read(&ids, &Vec::from_iter(0..ids.len()), &mut values);
        assert_eq!(values[..4], [0.0; 4]);
        assert!(ids.iter().zip(values.chunks(4)).skip(1).all(|(id, row)| row == [id.0 as f32; 4]));
    }
}
