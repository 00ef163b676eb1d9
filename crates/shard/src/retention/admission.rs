//! Admission: in a table with a `min_count`, an id gets a row only once it has occurred that often.
//!
//! Until then it is a *candidate*: a row with a count and no floats, in a [hidden table](TableId::candidates). That
//! table is saved, copied, checkpointed and swept like any other. A candidate also keeps the largest values of its
//! gradients, which join the update that admits it.
//!
//! The primary decides, and logs a [`Verdict`] with each pushed row. Replicas could not decide for themselves, because
//! a replay over a fuzzy scan may find a row missing that was there when the entry was first applied.

use std::collections::{BTreeMap, VecDeque};

use embank_rows::{Init, KeptGradient, Optimizer, RowId, TableId, TableSpec};
use embank_wire::{LogIndex, PushedRow, PushedRows, RemovalCause, RetentionCounts, TablePush, Verdict};

use crate::apply::entry::LogEntry;
use crate::apply::lease::RowUsage;
use crate::shard::Shard;
use crate::table::{ApplyContext, ShardTable};

/// The shape of every table of candidates.
pub(crate) const CANDIDATES: TableSpec =
    TableSpec { dim: 0, optimizer: Optimizer::sgd(0.0), init: Init::Zeros };

/// The count of an id that is admitted.
const ADMITTED: u32 = u32::MAX;

/// About what a candidate takes: its row, and its places in [`Admission`] and in the verdicts until it is applied.
pub(crate) const CANDIDATE_BYTES: usize = 192;

/// A primary's part in admission. It knows the counts in the entries that are logged and not yet applied.
#[derive(Default)]
pub struct Admission {
    /// Each id's state, and the last entry that changed it.
    pending: BTreeMap<(TableId, RowId), (Candidate, LogIndex)>,
    /// The keys of `pending`, in the order of their entries.
    changes: VecDeque<(LogIndex, (TableId, RowId))>,
    /// The latest entry that removes rows. Until it is applied, `pending` has rows that still seem to be stored.
    last_removal: LogIndex,
}

#[derive(Clone, Copy, Default)]
struct Candidate {
    count: u32,
    kept: KeptGradient,
}

/// One mention of an id that has no row.
struct Sighting {
    id: RowId,
    block: usize,
    place: usize,
    occurrences: u32,
    updates: u32,
    /// Where its gradient begins among the decoded ones, if it is one that can be kept or added to.
    gradient: Option<usize>,
}

impl Admission {
    /// Writes its verdicts into an `entry` that has passed its checks, and is about to be logged at `index`. It must
    /// see every push, round and removal.
    pub fn decide(&mut self, shard: &Shard, index: LogIndex, entry: &mut LogEntry) -> RetentionCounts {
        while let Some((changed_at, key)) = self.changes.pop_front_if(|(it, _)| *it <= shard.applied) {
            if self.pending.get(&key).is_some_and(|&(_, last)| last == changed_at) {
                self.pending.remove(&key);
            }
        }
        // It does no harm if a candidate that is being swept away counts once more, but a deleted one's gradients must go.
        for (table, ids, cause) in entry.removals() {
            if (!table.is_candidates() || cause == RemovalCause::Deleted)
                && shard.catalog.table(table.owner()).is_some_and(|it| it.retention.has_admission())
            {
                ids.iter().for_each(|&id| self.set((table.owner(), id), Candidate::default(), index));
                self.last_removal = index;
            }
        }
        let mut blocks = BTreeMap::<_, Vec<_>>::new();
        for TablePush { table, rows } in entry.pushes_mut().iter_mut().flat_map(|push| &mut push.tables) {
            if shard.tables.get(table).is_some_and(|it| it.retention.has_admission()) {
                blocks.entry(*table).or_default().push(rows);
            }
        }
        let counts = blocks.into_iter().map(|(id, blocks)| self.decide_table(shard, index, id, blocks));
        counts.fold(RetentionCounts::default(), RetentionCounts::plus)
    }

    /// The count that an id without a row has once the log is applied.
    pub(crate) fn count(&self, shard: &Shard, table: TableId, id: RowId) -> u32 {
        let applied = || {
            let (_, row) = shard.tables.get(&table.candidates())?.fetch_one(id)?;
            Some(RowUsage::of(row.header).occurrences() as u32)
        };
        self.pending.get(&(table, id)).map(|(it, _)| it.count).or_else(applied).unwrap_or(0)
    }

    /// All of an entry's mentions of one id count together, and share their fate.
    fn decide_table(
        &mut self,
        shard: &Shard,
        index: LogIndex,
        id: TableId,
        blocks: Vec<&mut PushedRows>,
    ) -> RetentionCounts {
        let (table, candidates) = (&shard.tables[&id], &shard.tables[&id.candidates()]);
        let is_removed = |row| self.last_removal > shard.applied && self.pending.contains_key(&(id, row));
        let (mut sightings, decoded) = find_unstored(table, &blocks, is_removed);
        sightings.sort_unstable_by_key(|it| (it.id, it.block, it.place));
        let by_id = || sightings.chunk_by(|a, b| a.id == b.id);
        let stored = candidates.fetch_headers(by_id().map(|mentions| mentions[0].id));
        let (mut verdicts, mut counts) = (vec![Vec::new(); blocks.len()], RetentionCounts::default());
        let mut scratch = vec![0.0; table.spec.dim];

        for (mentions, stored) in by_id().zip(stored) {
            let (first, key) = (&mentions[0], (id, mentions[0].id));
            let usage = stored.map(RowUsage::of);
            let applied = usage.map(|it| Candidate { count: it.occurrences() as u32, kept: it.kept() });
            let before = self.pending.get(&key).map(|&(it, _)| it).or(applied).unwrap_or_default();
            let count = mentions.iter().map(|it| it.occurrences).fold(before.count, u32::saturating_add);
            if before.count == ADMITTED {
                continue;
            } else if Some(count) >= table.retention.min_count {
                let kept = first.gradient.map(|_| before.kept).unwrap_or_default();
                verdicts[first.block].push((first.place, Verdict::Admit(kept)));
                counts.rows_admitted += 1;
                self.set(key, Candidate { count: ADMITTED, kept }, index);
            } else {
                let gradients =
                    mentions.iter().filter_map(|it| Some(&decoded[it.gradient?..][..table.spec.dim]));
                let kept = keep(before.kept, gradients, &mut scratch);
                mentions.iter().for_each(|it| verdicts[it.block].push((it.place, Verdict::Count(kept))));
                counts.updates_not_admitted += mentions.iter().map(|it| u64::from(it.updates)).sum::<u64>();
                self.set(key, Candidate { count, kept }, index);
            }
        }
        blocks.into_iter().zip(verdicts).for_each(|(block, verdicts)| block.set_verdicts(verdicts));
        counts
    }

    fn set(&mut self, key: (TableId, RowId), candidate: Candidate, index: LogIndex) {
        self.pending.insert(key, (candidate, index));
        self.changes.push_back((index, key));
    }
}

/// How many occurrences one of these `rows` adds to a candidate's count. Whoever sets a row's values wants them kept.
pub(crate) fn counts_as(rows: &PushedRows, row: PushedRow) -> u32 {
    if rows.is_overwrite() { ADMITTED } else { row.occurrences.max(1) }
}

/// The memory that deciding takes for each mention of an id that has no row.
pub(crate) fn sighting_bytes(spec: &TableSpec) -> usize {
    size_of::<Sighting>() + if spec.optimizer.is_linear() { 0 } else { spec.dim * size_of::<f32>() }
}

/// What a candidate keeps once it has had these `gradients` too.
fn keep<'a>(
    mut kept: KeptGradient,
    gradients: impl Iterator<Item = &'a [f32]>,
    scratch: &mut [f32],
) -> KeptGradient {
    for gradient in gradients {
        scratch.copy_from_slice(gradient);
        kept.add_to(scratch);
        kept = KeptGradient::take_from(scratch);
    }
    kept
}

/// Also decodes their gradients, since a block can only be read in order.
fn find_unstored(
    table: &ShardTable,
    blocks: &[&mut PushedRows],
    is_removed: impl Fn(RowId) -> bool,
) -> (Vec<Sighting>, Vec<f32>) {
    let (mut sightings, mut decoded, dim) = (Vec::new(), Vec::new(), table.spec.dim);
    for (block, rows) in blocks.iter().enumerate() {
        let mut reader = rows.reader(dim);
        // Under SGD a rate that suits popular rows hardly moves a rare one, so rows stay exact sums of whole updates.
        let has_gradients = !rows.is_overwrite() && !table.spec.optimizer.is_linear();
        for (place, ((row, at), stored)) in rows.iter(&table.spec).zip(table.fetch(rows.ids())).enumerate() {
            if stored.is_none() || is_removed(row.id) {
                let occurrences = counts_as(rows, row);
                let gradient = (has_gradients && at.is_gradient()).then_some(decoded.len());
                if let Some(start) = gradient {
                    decoded.resize(start + dim, 0.0);
                    reader.decode_gradient(at, &mut decoded[start..]);
                }
                sightings.push(Sighting {
                    id: row.id,
                    block,
                    place,
                    occurrences,
                    updates: row.updates,
                    gradient,
                });
            }
        }
    }
    (sightings, decoded)
}

impl Shard {
    /// Carries out the verdicts in one table's `blocks`, as far as they concern candidates and counts.
    pub(crate) fn apply_verdicts(&mut self, at: ApplyContext, id: TableId, blocks: &[&PushedRows]) {
        let Some(table) = self.tables.get_mut(&id) else { return };
        let (mut counted, mut admitted, mut updates) = (Vec::new(), Vec::new(), 0);
        for block in blocks.iter().filter(|block| block.has_verdicts()) {
            for ((row, _), verdict) in block.iter(&table.spec).zip(block.verdicts()) {
                match verdict {
                    Verdict::Apply => {}
                    Verdict::Admit(_) => admitted.push(row.id),
                    Verdict::Count(kept) => {
                        counted.push((row.id, row.occurrences.max(1), kept));
                        updates += u64::from(row.updates);
                    }
                }
            }
        }
        if counted.is_empty() && admitted.is_empty() {
            return;
        }
        let (stats, rows_admitted) = (&mut table.push_stats, admitted.len() as u64);
        stats.updates = stats.updates.wrapping_add(updates);
        let counts = RetentionCounts { rows_admitted, updates_not_admitted: updates, ..Default::default() };
        stats.retention = stats.retention.plus(counts);

        let Some(candidates) = self.tables.get_mut(&id.candidates()) else { return };
        self.snapshots.guard(id.candidates(), |guard| {
            candidates.remove(at, &admitted, |slot, row| guard.before_change(slot, row));
            candidates.count(at, &counted, |slot, row| guard.before_change(slot, row));
        });
        self.tables.note_removal(id.candidates());
    }
}
