//! One shard's rows in a reader: those of a full export where they lie, and a copy of each that has changed since.
//!
//! A copy is overwritten by the next delta and reused once its row is removed. So memory follows the table's size,
//! and not the number of deltas.
//!
//! A change may instead keep the row that it replaces, in a [`Layer`]. The rows can then still be read as they were when
//! that layer began, and a reader of the present rows pays nothing for it.

use std::collections::VecDeque;

use embank_checkpoint::export::{Dtype, Part, StoredRow};
use embank_planted::planted;
use embank_rows::{Init, RowId, prefetch};
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;

use crate::copies::Copies;

/// This many rows are found before any is read or written, so that their cache misses overlap.
const BURST: usize = 32;
/// About what an entry of a hash table takes.
const INDEX_BYTES: usize = 28;

/// Numbers the stretches of time between a reader's versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Layer(pub u64);

impl Layer {
    /// No change is ever kept in it, so reading as of it gives the present rows.
    pub const PRESENT: Self = Self(u64::MAX);
}

/// What all rows of a table have in common.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Shape {
    pub dim: usize,
    pub init: Init,
    pub dtype: Dtype,
}

impl Shape {
    /// About the memory that a copy of a row takes.
    pub fn row_bytes(self) -> u64 {
        (self.copy_bytes() + INDEX_BYTES) as u64
    }

    fn copy_bytes(self) -> usize {
        4 + self.dim * self.dtype.bytes()
    }
}

pub(crate) struct Rows {
    shape: Shape,
    exported: Vec<Part>,
    /// Each is a row's scale and then its weights.
    copies: Copies,
    stripes: Vec<HashMap<RowId, Place>>,
    /// For each layer that has changes, oldest first, and for each stripe: what those changes replaced.
    replaced: VecDeque<(Layer, Vec<Replaced>)>,
}

type Replaced = HashMap<RowId, Option<Place>>;

/// A row of one of the export's parts, or one of the copies.
#[derive(Clone, Copy)]
struct Place {
    part: u32,
    number: u32,
}

impl Place {
    const COPIES: u32 = u32::MAX;
}

impl Rows {
    /// No rows yet, and room for so many. The number of `stripes` is a power of two.
    pub fn new(shape: Shape, stripes: usize, room: usize) -> Self {
        let stripe = |_| HashMap::with_capacity(room / stripes);
        Self {
            shape,
            exported: Vec::new(),
            copies: Copies::new(shape.copy_bytes()),
            stripes: (0..stripes).map(stripe).collect(),
            replaced: VecDeque::new(),
        }
    }

    /// Adds the `wanted` rows of a full export's part, which stay where they lie.
    pub fn add_exported(&mut self, rows: Part, wanted: impl Fn(RowId) -> bool) {
        let part = self.exported.len() as u32;
        for (id, number) in rows.ids().zip(0..).filter(|&(id, _)| wanted(id)) {
            let stripe = self.stripe_of(id);
            self.stripes[stripe].insert(id, Place { part, number });
        }
        self.exported.push(rows);
    }

    pub fn count(&self) -> u64 {
        self.stripes.iter().map(|stripe| stripe.len() as u64).sum()
    }

    /// How many rows its layers keep.
    pub fn count_replaced(&self) -> u64 {
        self.replaced.iter().flat_map(|(_, stripes)| stripes).map(|it| it.len() as u64).sum()
    }

    pub fn ids(&self) -> impl Iterator<Item = RowId> {
        self.stripes.iter().flat_map(|stripe| stripe.keys().copied())
    }

    pub fn stripes(&self) -> usize {
        self.stripes.len()
    }

    /// The ids that had a row in one `stripe` when layer `as_of` began.
    pub fn ids_in(&self, stripe: usize, as_of: Layer) -> Vec<RowId> {
        let since = self.replaced.iter().filter(|(layer, _)| *layer >= as_of);
        let mut changed = Replaced::new();
        // The oldest layer that has an id tells how that was.
        since.rev().filter_map(|(_, stripes)| stripes.get(stripe)).for_each(|it| changed.extend(it));
        let unchanged = self.stripes[stripe].keys().filter(|&id| !changed.contains_key(id));
        unchanged.chain(changed.iter().filter_map(|(id, place)| place.and(Some(id)))).copied().collect()
    }

    pub fn contains(&self, id: RowId, as_of: Layer) -> bool {
        self.find(id, as_of).is_some()
    }

    /// For each of the `wanted` places in `ids`, writes the same row of `values`, as it was when layer `as_of` began.
    pub fn read(&self, ids: &[RowId], wanted: &[usize], values: &mut [f32], as_of: Layer) {
        let Shape { dim, init, dtype } = self.shape;
        for burst in wanted.chunks(BURST) {
            burst.iter().for_each(|&i| prefetch(&values[i * dim..][..dim]));
            for (&i, found) in burst.iter().zip(self.find_all(burst.iter().map(|&i| ids[i]), as_of)) {
                let values = &mut values[i * dim..][..dim];
                match found {
                    Some(row) => dtype.decode(row, values),
                    None => init.fill(ids[i], values),
                }
            }
        }
    }

    /// Leaves out the `changes` that would change nothing, as most in a file of all rows do. That also loads what the
    /// others will touch, at a time when no lookup has to wait.
    pub fn drop_needless(&self, changes: &mut Vec<(RowId, Option<StoredRow<'_>>)>) {
        let bursts = changes.chunks(BURST).map(|burst| burst.iter().map(|&(id, _)| id));
        let mut present =
            Vec::from_iter(bursts.flat_map(|ids| self.find_all(ids, Layer::PRESENT))).into_iter();
        let bits = |row: StoredRow<'_>| row.scale.to_bits();
        changes.retain(|&(_, new)| match (present.next().flatten(), new) {
            (Some(old), Some(new)) => bits(old) != bits(new) || old.weights != new.weights,
            (old, new) => old.is_some() || new.is_some(),
        });
    }

    /// Sets each id's row, or removes it. Returns how many rows that has added to the layer to `keep_in`.
    pub fn change(&mut self, changes: &[(RowId, Option<StoredRow<'_>>)], keep_in: Option<Layer>) -> u64 {
        if let Some(layer) = keep_in.filter(|&it| self.replaced.back().is_none_or(|&(last, _)| last < it)) {
            self.replaced.push_back((layer, vec![Replaced::new(); self.stripes.len()]));
        }
        changes.iter().map(|&(id, row)| u64::from(self.change_one(id, row, keep_in.is_some()))).sum()
    }

    /// Frees some of what the layers before the `oldest` keep. Returns whether there was any.
    pub fn forget_some_before(&mut self, oldest: Layer) -> bool {
        let Some((_, stripes)) = self.replaced.front_mut().filter(|(layer, _)| *layer < oldest) else {
            return false;
        };
        // Whoever still uses the layer finds stripes missing, and then that its version has been given up.
        match stripes.pop() {
            Some(replaced) => {
                let places = replaced.into_values().flatten();
                let copies = places.filter(|it| it.part == Place::COPIES).map(|it| it.number);
                self.copies.free(copies);
            }
            None => drop(self.replaced.pop_front()),
        }
        true
    }

    /// Returns whether the last layer has taken the row that was there.
    fn change_one(&mut self, id: RowId, row: Option<StoredRow<'_>>, must_keep: bool) -> bool {
        let stripe = self.stripe_of(id);
        let old = self.stripes[stripe].get(&id).copied();
        let layer = self.replaced.back_mut().filter(|_| must_keep).and_then(|(_, it)| it.get_mut(stripe));
        let is_kept = layer.is_some_and(|replaced| match replaced.entry(id) {
            Entry::Vacant(entry) => {
                entry.insert(old);
                true
            }
            Entry::Occupied(_) => false,
        });
        self.copies.free(old.filter(|it| it.part == Place::COPIES && !is_kept).map(|it| it.number));
        if let Some(row) = row {
            let (number, copy) = self.copies.take();
            copy[..4].copy_from_slice(&row.scale.to_le_bytes());
            copy[4..].copy_from_slice(row.weights);
            self.stripes[stripe].insert(id, Place { part: Place::COPIES, number });
        } else {
            self.stripes[stripe].remove(&id);
        }
        is_kept
    }

    #[inline(always)]
    fn find(&self, id: RowId, as_of: Layer) -> Option<Place> {
        planted!(Bug::ReaderMixesVersions, let as_of = Layer::PRESENT);
        let stripe = self.stripe_of(id);
        let mut since = self.replaced.iter().filter(|(layer, _)| *layer >= as_of);
        match since.find_map(|(_, stripes)| stripes.get(stripe)?.get(&id)) {
            Some(&replaced) => replaced,
            None => self.stripes[stripe].get(&id).copied(),
        }
    }

    /// Finds the rows of a burst of `ids`, and starts to load them.
    #[inline]
    fn find_all(&self, ids: impl Iterator<Item = RowId>, as_of: Layer) -> [Option<StoredRow<'_>>; BURST] {
        let mut places = [None; BURST];
        ids.zip(&mut places).for_each(|(id, place)| *place = self.find(id, as_of));
        for &Place { part, number } in places.iter().flatten() {
            match part {
                Place::COPIES => prefetch(self.copies.get(number)),
                _ => prefetch(self.exported[part as usize].row(number as usize).weights),
            }
        }
        places.map(|place| place.map(|place| self.row(place)))
    }

    #[inline]
    fn row(&self, Place { part, number }: Place) -> StoredRow<'_> {
        if part != Place::COPIES {
            return self.exported[part as usize].row(number as usize);
        }
        let (scale, weights) =
            self.copies.get(number).split_first_chunk().expect("a copy starts with its scale");
        StoredRow { weights, scale: f32::from_le_bytes(*scale) }
    }

    #[inline]
    fn stripe_of(&self, id: RowId) -> usize {
        id.salted(0) as usize & (self.stripes.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SHAPE: Shape = Shape { dim: 4, init: Init::Zeros, dtype: Dtype::Int8 };

    fn row(value: u64) -> StoredRow<'static> {
        StoredRow { weights: &[1; 4], scale: value as f32 }
    }

    fn copies(rows: &Rows) -> u64 {
        rows.copies.slots()
    }

    #[test]
    fn drifting_ids_reuse_the_copies_of_removed_rows() {
        let (mut rows, live) = (Rows::new(SHAPE, 1024, 0), 100 * 1024);
        for id in 0..10 * live {
            rows.change(&[id, id - id % 7].map(|changed| (RowId(changed), Some(row(changed)))), None);
            rows.change(id.checked_sub(live).map(|old| (RowId(old), None)).as_slice(), None);
        }
        assert!(
            rows.count() == live && copies(&rows) < live * 3 / 2,
            "{} copies of {live} rows",
            copies(&rows)
        );

        let ids: Vec<_> = (9 * live - 1..10 * live).map(RowId).collect();
        let mut values = vec![f32::NAN; 4 * ids.len()];
        rows.read(&ids, &Vec::from_iter(0..ids.len()), &mut values, Layer::PRESENT);
        assert_eq!(values[..4], [0.0; 4]);
        assert!(ids.iter().zip(values.chunks(4)).skip(1).all(|(id, row)| row == [id.0 as f32; 4]));
    }

    #[test]
    fn the_last_layers_stay_as_they_began_and_older_ones_give_their_memory_back() {
        const IDS: u64 = 50;
        let (mut rows, mut rng) = (Rows::new(SHAPE, 4, 0), SmallRng::seed_from_u64(0));
        let (mut present, mut past) = (BTreeMap::new(), Vec::new());
        for layer in 0..300u64 {
            past.push(present.clone());
            let oldest = layer.saturating_sub(2);
            while rows.forget_some_before(Layer(oldest)) {}
            for _ in 0..rng.random_range(0..40) {
                let (id, value) = (RowId(rng.random_range(..IDS)), rng.random_range(0..4u64).checked_sub(1));
                rows.change(&[(id, value.map(row))], Some(Layer(layer)));
                present.insert(id, value);
            }
            for (as_of, id) in (oldest..=layer).flat_map(|as_of| (0..IDS).map(move |id| (as_of, RowId(id)))) {
                let (mut values, expected) =
                    ([f32::NAN; 4], past[as_of as usize].get(&id).copied().flatten());
                rows.read(&[id], &[0], &mut values, Layer(as_of));
                assert_eq!(rows.contains(id, Layer(as_of)).then_some(values[0] as u64), expected);
                let listed = rows.ids_in(rows.stripe_of(id), Layer(as_of)).into_iter().filter(|&it| it == id);
                assert_eq!(listed.count(), expected.iter().count());
            }
        }
        assert!(copies(&rows) <= 4 * IDS);
    }
}
