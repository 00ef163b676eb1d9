//! A trainer's own copies of the hot rows, which it steps on the sum of all trainers' gradients.
//!
//! All trainers get the same lists of rows from the shards, so the buffer that they sum needs no ids: it has each shard's
//! hot rows in that shard's order, one shard after another.
//!
//! A copy is *anchored* at the start of each window, at the value that its shard has told plus its move in the window that
//! has just ended. The shard computes that very sum when it gets the move, so a copy cannot drift from its row.

use std::collections::BTreeMap;
use std::sync::Arc;

use embank_planted::planted;
use embank_rows::{
    Batch, RowId, ShardId, ShardSalt, Version, largest_magnitude, mix, prefetch, sum_scaled_gradients,
};
use embank_wire::{HotRow, HotRows, WindowAnswer};

use super::tables::JobTables;
use crate::ahead::ahead;
use crate::call::Gradients;

/// The copies of all shards' hot rows.
#[derive(Default)]
pub(super) struct HotCopies {
    shards: Vec<ShardCopies>,
    /// The memory of the copies that were replaced last.
    spare: ShardCopies,
    /// By table, the last batch that was looked up since any copies were replaced. Its gradients usually come next.
    looked_up: BTreeMap<usize, (Arc<Batch>, Vec<Found>)>,
}

/// One shard's rows that are hot in its present window, or were in the window before.
#[derive(Default)]
struct ShardCopies {
    rows: Vec<RowCopy>,
    /// A hash table of places in `rows`, with open addressing.
    index: Vec<u32>,
    /// A bit for each hash that some row has.
    filter: Vec<u64>,
    /// Each row's values and optimizer's state.
    floats: Vec<f32>,
    /// The same as they were before the window's first step, for the rows that have moved.
    anchors: Vec<f32>,
    hot_rows: usize,
    /// Where its part of the buffer begins, and how long that is.
    first_sum: usize,
    sums: usize,
    /// A checksum of the steps that the window's rows have taken.
    checksum: u64,
    /// Whether the window is still going on. If not, the next one's rows have yet to be fetched.
    is_current: bool,
}

struct RowCopy {
    id: RowId,
    version: Version,
    /// Its table's place in [`JobTables`].
    table: u32,
    /// Where it begins in [`ShardCopies::floats`].
    at: u32,
    /// Where it begins in its shard's part of the buffer, unless it has cooled.
    sum_at: Option<u32>,
    has_moved: bool,
}

const NO_ROW: u32 = u32::MAX;
/// How many rows ahead a loop prefetches them into the processor's cache.
const ROWS_AHEAD: usize = 8;

impl HotCopies {
    /// It has no rows yet, so every shard's are [due](Self::due).
    pub fn new(shards: u32) -> Self {
        Self { shards: (0..shards).map(|_| ShardCopies::default()).collect(), ..Self::default() }
    }

    /// The shards whose windows have ended, and whose next hot rows are needed.
    pub fn due(&self) -> impl Iterator<Item = ShardId> {
        (0..).map(ShardId).zip(&self.shards).filter(|it| !it.1.is_current).map(|it| it.0)
    }

    /// Whether there is no copy to serve.
    pub fn is_empty(&self) -> bool {
        self.shards.iter().all(|it| it.rows.is_empty())
    }

    pub fn hot_rows(&self) -> usize {
        self.shards.iter().map(|it| it.hot_rows).sum()
    }

    /// How many floats the hot rows take in the buffer.
    pub fn sums(&self) -> usize {
        self.shards.last().map_or(0, |it| it.first_sum + it.sums)
    }

    /// Begins the next window of each of these shards, with the rows that it has told.
    pub fn anchor<'a>(
        &mut self,
        told: impl Iterator<Item = (ShardId, &'a WindowAnswer)>,
        tables: &JobTables,
    ) {
        self.looked_up.clear();
        for (shard, answer) in told {
            let copies = &mut self.shards[shard.0 as usize];
            self.spare.fill(answer, copies, tables);
            std::mem::swap(copies, &mut self.spare);
        }
        let mut first_sum = 0;
        for copies in &mut self.shards {
            copies.first_sum = first_sum;
            first_sum += copies.sums;
        }
    }

    /// Writes the copies over the rows that the cache has given for a batch. Where the cache has a higher version, somebody
    /// has written to the row since its shard told it, so the cache's stays.
    ///
    /// Unless the latest step `is_accepted` by the host, it may yet be refused. The copies are then given as they were before
    /// their window's first step.
    pub fn patch(
        &mut self,
        tables: &JobTables,
        table: usize,
        batch: &Arc<Batch>,
        values: &mut [f32],
        versions: &mut [Version],
        is_accepted: bool,
    ) {
        let dim = tables[table].info.spec.dim;
        let found = self.find(tables, table, batch);
        let copy = |it: &Found| {
            let copies = &self.shards[it.shard as usize];
            let floats = if it.has_moved && !is_accepted { &copies.anchors } else { &copies.floats };
            &floats[it.at as usize..][..dim]
        };
        for (i, row) in found.iter().enumerate() {
            for later in ahead(&found, i, ROWS_AHEAD) {
                prefetch(&values[later.position as usize * dim..][..dim]);
                prefetch(copy(later));
            }
            let position = row.position as usize;
            planted!(Bug::CooledRowServedAsRead if row.sum_at.is_none(), continue);
            planted!(Bug::HotCopyHidesNewerRow, versions[position] = row.version);
            if versions[position] <= row.version {
                versions[position] = row.version;
                planted!(Bug::HotVersionCountsOwnSteps if self.shards[row.shard as usize].rows.iter().any(|it| it.at == row.at && it.has_moved), versions[position].0 += 1);
                values[position * dim..][..dim].copy_from_slice(copy(row));
            }
        }
        self.looked_up.insert(table, (batch.clone(), found));
    }

    /// Writes this trainer's gradients of one table's hot rows into a buffer of zeros.
    pub fn fill(&self, tables: &JobTables, table: usize, gradients: &Gradients, buffer: &mut [f32]) {
        let (dim, values, batch) = (tables[table].info.spec.dim, gradients.values.get(), &gradients.batch);
        let found = match self.looked_up.get(&table) {
            Some((known, found)) if Arc::ptr_eq(known, batch) || known.distinct() == batch.distinct() => {
                found
            }
            _ => &self.find(tables, table, batch),
        };
        let starts = |it: &Found| {
            Some((it.position as usize * dim, self.shards[it.shard as usize].first_sum + it.sum_at? as usize))
        };
        for (i, row) in found.iter().enumerate() {
            for (from, to) in ahead(found, i, ROWS_AHEAD).filter_map(starts) {
                prefetch(&values[from..][..dim]);
                prefetch(&buffer[to..][..dim]);
            }
            if let Some((from, to)) = starts(row) {
                let gradient = (&values[from..][..dim], gradients.scale);
                sum_scaled_gradients(&mut buffer[to..][..dim], None, std::iter::once(gradient));
            }
        }
    }

    /// Steps the hot rows on the summed `buffer`, and leaves zeros there. `rates` has each table's, if all trainers know it.
    ///
    /// Returns whether every row has taken its step. One cannot if its rate is unknown, or its sum is too large for a move.
    pub fn step(&mut self, tables: &JobTables, rates: &[Option<f32>], buffer: &mut [f32]) -> bool {
        let of_rates =
            rates.iter().fold(0, |all, it| mix(all ^ it.map_or(u64::MAX, |lr| lr.to_bits().into())));
        let mut is_complete = true;
        for copies in &mut self.shards {
            copies.checksum = mix(copies.checksum ^ of_rates);
            is_complete &= copies.step(tables, rates, &mut buffer[copies.first_sum..][..copies.sums]);
        }
        is_complete
    }

    /// Of the rows, sums and rates in a shard's present window, which are the same for all trainers unless their rates or
    /// their all-reduce's results differ. The rows' values are left out, since hosts may have read those on either side of
    /// somebody's write.
    pub fn checksum(&self, shard: ShardId) -> u64 {
        let copies = &self.shards[shard.0 as usize];
        if copies.is_current { copies.checksum } else { 0 }
    }

    /// How a shard's hot rows have changed in its present window.
    pub fn moves(&self, shard: ShardId, tables: &JobTables) -> HotRows {
        let (copies, mut moves, mut change) =
            (&self.shards[shard.0 as usize], HotRows::default(), Vec::new());
        for row in copies.rows.iter().filter(|it| copies.is_current && it.has_moved) {
            let info = &tables[row.table as usize].info;
            change.clear();
            change.extend(copies.move_of(row, info.spec.row_floats()));
            moves.push(HotRow { table: info.id, id: row.id, version: row.version, is_hot: true }, &change);
        }
        moves
    }

    /// Notes that a shard has had its turn. Its copies are still served until the next ones have come.
    pub fn end_window(&mut self, shard: ShardId) {
        self.shards[shard.0 as usize].is_current = false;
    }

    /// The rows of a batch that have copies.
    fn find(&self, tables: &JobTables, table: usize, batch: &Batch) -> Vec<Found> {
        let (salt, shards, ids) = (tables[table].salt, self.shards.len() as u32, batch.distinct());
        let copies_of = |id: RowId| &self.shards[id.shard(salt, shards).0 as usize];
        // Whether a row is hot cannot be predicted, so most that are not are sorted out without a branch.
        let (mut likely, mut count) = (vec![0u32; ids.len() + 1], 0);
        for (position, &id) in (0..).zip(ids) {
            likely[count] = position;
            count += usize::from(copies_of(id).may_have(hash(id, salt)));
        }
        let mut found = Vec::with_capacity(count);
        for &position in &likely[..count] {
            let id = ids[position as usize];
            if let Some(&RowCopy { version, at, sum_at, has_moved, .. }) =
                copies_of(id).find(table as u32, id, hash(id, salt))
            {
                found.push(Found {
                    position,
                    shard: id.shard(salt, shards).0,
                    at,
                    sum_at,
                    version,
                    has_moved,
                });
            }
        }
        found
    }
}

/// A row's position in a batch, and what its [`RowCopy`] says.
struct Found {
    position: u32,
    shard: u32,
    at: u32,
    sum_at: Option<u32>,
    version: Version,
    has_moved: bool,
}

/// A row's shard follows from the upper half of the same hash.
#[inline]
fn hash(id: RowId, salt: ShardSalt) -> usize {
    mix(id.0 ^ salt.0) as u32 as usize
}

impl ShardCopies {
    /// Takes the rows of a shard's `answer`, and adds their moves in the `last` window. If a flush has overtaken the
    /// answer, they go without those moves, and lack the rest of that window as cold rows do.
    fn fill(&mut self, answer: &WindowAnswer, last: &Self, tables: &JobTables) {
        let told = &answer.hot;
        self.rows.clear();
        self.floats.clear();
        self.index.clear();
        self.index.resize((4 * told.count()).next_power_of_two(), NO_ROW);
        self.filter.clear();
        self.filter.resize(self.index.len().div_ceil(8), 0);
        (self.hot_rows, self.sums, self.checksum, self.is_current) = (0, 0, 0, true);
        for (HotRow { table, id, version, is_hot }, floats) in told.iter() {
            let fits =
                |&place: &usize| tables[place].info.spec.row_floats() == floats.len() || floats.is_empty();
            let Some(place) = tables.place_of_id(table).filter(fits) else { continue };
            let (table, at, hash) = (place as u32, self.floats.len() as u32, hash(id, tables[place].salt));
            match last.find(table, id, hash).filter(|it| it.has_moved && !answer.is_after_flush) {
                Some(row) => {
                    self.floats.extend(floats.iter().zip(last.move_of(row, floats.len())).map(|(a, b)| a + b))
                }
                None => self.floats.extend_from_slice(floats),
            }
            // A row whose table has been dropped comes without floats, and only keeps its place in the buffer.
            self.floats.resize(at as usize + tables[place].info.spec.row_floats(), 0.0);
            let (slot, word) = (self.slot_of(table, id, hash), (hash / 64) & (self.filter.len() - 1));
            self.filter[word] |= 1 << (hash % 64);
            self.index[slot] = self.rows.len() as u32;
            let sum_at = is_hot.then_some(self.sums as u32);
            self.rows.push(RowCopy { id, version, table, at, sum_at, has_moved: false });
            if is_hot {
                self.hot_rows += 1;
                self.sums += tables[place].info.spec.dim;
            }
        }
        self.anchors.resize(self.floats.len().max(self.anchors.len()), 0.0);
    }

    fn step(&mut self, tables: &JobTables, rates: &[Option<f32>], buffer: &mut [f32]) -> bool {
        let mut is_complete = true;
        for row in &mut self.rows {
            let Some(sum_at) = row.sum_at else { continue };
            let spec = &tables[row.table as usize].info.spec;
            let sum = &mut buffer[sum_at as usize..][..spec.dim];
            let largest = largest_magnitude(sum);
            match rates[row.table as usize] {
                // Under Adagrad a gradient of zero changes nothing, so the buffer need not say which rows were used.
                _ if largest == 0.0 => {}
                Some(lr) if largest <= HotRows::MAX_GRADIENT => {
                    let place = row.at as usize..row.at as usize + spec.row_floats();
                    if !std::mem::replace(&mut row.has_moved, true) {
                        self.anchors[place.clone()].copy_from_slice(&self.floats[place.clone()]);
                    }
                    spec.optimizer.step(&mut self.floats[place], sum, lr);
                    let bits = sum.iter().fold(0u32, |all, it| all.wrapping_add(it.to_bits()));
                    self.checksum = self.checksum.wrapping_add(mix(row.id.0 ^ u64::from(bits) << 32));
                }
                _ => is_complete = false,
            }
            sum.fill(0.0);
        }
        is_complete
    }

    fn move_of(&self, row: &RowCopy, floats: usize) -> impl Iterator<Item = f32> {
        let place = row.at as usize..row.at as usize + floats;
        self.floats[place.clone()].iter().zip(&self.anchors[place]).map(|(now, anchor)| now - anchor)
    }

    #[inline]
    fn may_have(&self, hash: usize) -> bool {
        let word = self.filter.get((hash / 64) & self.filter.len().wrapping_sub(1));
        word.is_some_and(|it| it >> (hash % 64) & 1 == 1)
    }

    #[inline]
    fn find(&self, table: u32, id: RowId, hash: usize) -> Option<&RowCopy> {
        if self.rows.is_empty() {
            return None;
        }
        self.rows.get(self.index[self.slot_of(table, id, hash)] as usize)
    }

    /// The slot of the index that has a row, or else the free one where it belongs.
    #[inline]
    fn slot_of(&self, table: u32, id: RowId, hash: usize) -> usize {
        let mask = self.index.len() - 1;
        let mut slot = hash & mask;
        while self.rows.get(self.index[slot] as usize).is_some_and(|it| (it.id, it.table) != (id, table)) {
            slot = (slot + 1) & mask;
        }
        slot
    }
}
