//! Adds up one table's gradients, row by row, in the order in which they are given.

use embank_rows::{MAX_PUSHED_GRADIENT, RowId, TableSpec, Uses, accumulate_within, mean_rate, mix};
use embank_wire::{PushedRows, Verdict};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

/// Buffers that one huge round has stretched beyond this are given back.
const KEPT_BYTES: usize = 4 << 20;

/// The sum of the gradients of each distinct row, in order of first mention.
pub(crate) struct Sums {
    /// It changes no result, and keeps anybody from choosing ids that collide.
    hash_seed: u64,
    places: HashTable<u32>,
    /// Each row's id, occurrences and uses, and the mean rate of the updates that named one, with their count.
    rows: Vec<(RowId, u32, Uses, (f32, u32))>,
    dim: usize,
    /// The rows' sums, and then room for more. It is never cleared, since a new row's first term overwrites its part.
    floats: Vec<f32>,
    updates: u64,
}

/// What a round brings one row.
#[derive(Clone, Copy)]
pub(crate) struct RowSum<'a> {
    pub id: RowId,
    pub occurrences: u32,
    pub uses: Uses,
    /// The mean of the rates that its gradients were made with, if the hosts said.
    pub rate: Option<f32>,
    pub gradient: &'a [f32],
}

impl Sums {
    pub fn new(hash_seed: u64) -> Self {
        Self { hash_seed, places: HashTable::new(), rows: Vec::new(), dim: 0, floats: Vec::new(), updates: 0 }
    }

    /// Adds the admitted rows of a `block` that has passed its check. All blocks until [`Self::clear`] must be of one table.
    pub fn add(&mut self, spec: &TableSpec, block: &PushedRows) {
        let Self { hash_seed, places, rows, floats, .. } = self;
        let (dim, hash) = (spec.dim, |id: RowId| mix(id.0 ^ *hash_seed));
        let most_floats = (rows.len() + block.ids().len()) * dim;
        floats.resize(most_floats.max(floats.len()), 0.0);
        places.reserve(block.ids().len(), |&place| hash(rows[place as usize].0));
        self.dim = dim;
        let mut reader = block.reader(dim);
        for ((pushed, at), verdict) in block.iter(spec).zip(block.verdicts()) {
            if let Verdict::Count(_) = verdict {
                continue;
            }
            self.updates += u64::from(pushed.updates);
            // It lands where a new row's sum belongs.
            let (sums, rest) = floats.split_at_mut(rows.len() * dim);
            let term = &mut rest[..dim];
            reader.decode_gradient(at, term);
            if let Verdict::Admit(kept) = verdict {
                kept.add_to(term);
            }
            let rate = (at.lr(), if block.has_own_rates() { pushed.updates } else { 0 });
            let id_at = |&place: &u32| rows[place as usize].0;
            match places.entry(hash(pushed.id), |place| id_at(place) == pushed.id, |place| hash(id_at(place)))
            {
                Entry::Vacant(entry) => {
                    entry.insert(rows.len() as u32);
                    rows.push((pushed.id, pushed.occurrences, at.uses(), rate));
                }
                Entry::Occupied(entry) => {
                    let place = *entry.get() as usize;
                    rows[place].1 = rows[place].1.saturating_add(pushed.occurrences);
                    rows[place].2 |= at.uses();
                    rows[place].3 = (mean_rate(rows[place].3, rate), rows[place].3.1.saturating_add(rate.1));
                    // The optimizers cannot overflow a row as long as no gradient is larger than one push may be.
                    accumulate_within(&mut sums[place * dim..][..dim], term, MAX_PUSHED_GRADIENT);
                }
            }
        }
    }

    pub fn clear(&mut self) {
        if size_of_val(&self.floats[..]) + size_of_val(&self.rows[..]) > KEPT_BYTES {
            *self = Self::new(self.hash_seed);
        }
        self.places.clear();
        self.rows.clear();
        self.updates = 0;
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// How many updates have been added.
    pub fn updates(&self) -> u64 {
        self.updates
    }

    pub fn ids(&self) -> impl Iterator<Item = RowId> {
        self.rows.iter().map(|&(id, ..)| id)
    }

    pub fn iter(&self) -> impl Iterator<Item = RowSum<'_>> {
        (0..self.rows.len()).map(|place| self.at(place))
    }

    /// A row's sum, and its place among all of them.
    #[inline]
    pub fn find(&self, id: RowId) -> Option<(usize, RowSum<'_>)> {
        let place =
            self.places.find(mix(id.0 ^ self.hash_seed), |&place| self.rows[place as usize].0 == id)?;
        Some((*place as usize, self.at(*place as usize)))
    }

    #[inline]
    fn at(&self, place: usize) -> RowSum<'_> {
        let (id, occurrences, uses, (rate, updates)) = self.rows[place];
        let rate = (updates > 0).then_some(rate);
        RowSum { id, occurrences, uses, rate, gradient: &self.floats[place * self.dim..][..self.dim] }
    }
}
