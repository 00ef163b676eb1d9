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
use embank_store::RowHeader;
use embank_wire::{Contents, LogIndex, Push, PushedRow, RemovalCause, RetentionCounts, TableSet, Verdict};

use crate::apply::entry::LogEntry;
use crate::retention::forgetting::{self, Recency};
use crate::shard::Shard;
use crate::table::{ApplyContext, RowBatch, fetch_headers};

/// The shape of every table of candidates.
pub(crate) const CANDIDATES: TableSpec = TableSpec::new(0, Optimizer::sgd(0.0), Init::Zeros);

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
    /// The tables whose stored candidates no longer count, each with its fence that is yet to be applied.
    fenced: BTreeMap<TableId, LogIndex>,
    /// The same for the tables of candidates that are about to forget their oldest.
    forgetting: BTreeMap<TableId, (Recency, LogIndex)>,
}

#[derive(Clone, Copy, Default)]
struct Candidate {
    count: u32,
    kept: KeptGradient,
}

/// One mention of an id that has no row.
struct Sighting {
    table: TableId,
    id: RowId,
    push: usize,
    place: usize,
    occurrences: u32,
    updates: u32,
    /// Where its gradient begins among the decoded ones, if it is one that can be kept or added to.
    gradient: Option<usize>,
}

impl Admission {
    /// Writes its verdicts into an `entry` that has passed its checks, and is about to be logged at `index`. It must
    /// see every entry.
    pub fn decide(&mut self, shard: &Shard, index: LogIndex, entry: &mut LogEntry) -> RetentionCounts {
        if self.changes.back().is_some_and(|(last, _)| *last <= shard.applied) {
            (self.pending, self.changes) = Default::default();
        }
        while let Some((changed_at, key)) = self.changes.pop_front_if(|(it, _)| *it <= shard.applied) {
            if self.pending.get(&key).is_some_and(|&(_, last)| last == changed_at) {
                self.pending.remove(&key);
            }
        }
        self.fenced.retain(|_, at| *at > shard.applied);
        self.forgetting.retain(|_, (_, at)| *at > shard.applied);
        if let LogEntry::ForgetCandidates { table, before } = *entry {
            self.forgetting.insert(table, (before, index));
        }
        if let LogEntry::Fence(fence) = entry {
            for &table in fence.tables.iter().filter(|&&table| shard.forgets_candidates(fence, table)) {
                let pending = self.pending.range_mut((table, RowId(0))..=(table, RowId(u64::MAX)));
                pending
                    .map(|(_, (it, _))| it)
                    .filter(|it| it.count != ADMITTED)
                    .for_each(|it| *it = Candidate::default());
                self.fenced.insert(table, index);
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
        if shard.admitting_tables().is_empty() {
            return RetentionCounts::default();
        }
        self.decide_pushes(shard, index, entry.pushes_mut())
    }

    /// The entries that have to be logged now, and before any further round, so that no table counts too many ids.
    pub fn entries_to_forget(&self, shard: &Shard) -> Vec<LogEntry> {
        let is_pending = |table: &TableId| self.forgetting.get(table).is_some_and(|it| it.1 > shard.applied);
        let tables = shard.swept_tables().filter(|table| table.is_candidates() && !is_pending(table));
        tables.filter_map(|table| shard.entry_to_forget(table)).collect()
    }

    /// Whether a stored candidate of `table` counts as never seen once the log is applied.
    fn is_forgotten(&self, shard: &Shard, table: TableId, header: &RowHeader) -> bool {
        let pending = self.forgetting.get(&table.candidates());
        shard.tables[&table.candidates()].has_forgotten(header)
            || pending.is_some_and(|&(line, _)| forgetting::is_before(header, line))
    }

    /// The count that an id without a row has once the log is applied.
    pub(crate) fn count(&self, shard: &Shard, table: TableId, id: RowId) -> u32 {
        let applied = || {
            let candidates = shard.tables.get(&table.candidates())?;
            let header = candidates.fetch_one(id)?.1.header;
            (!self.is_forgotten(shard, table, header)).then(|| candidates.usage(header).occurrences() as u32)
        };
        self.pending.get(&(table, id)).map(|(it, _)| it.count).or_else(applied).unwrap_or(0)
    }

    /// All of an entry's mentions of one id count together, and share their fate.
    fn decide_pushes(&mut self, shard: &Shard, index: LogIndex, pushes: &mut [Push]) -> RetentionCounts {
        let is_removed = |key| self.last_removal > shard.applied && self.pending.contains_key(&key);
        let (mut sightings, decoded) = find_unstored(shard, pushes, is_removed);
        sightings.sort_unstable_by_key(|it| (it.table, it.id, it.push, it.place));
        let by_id = || sightings.chunk_by(|a, b| (a.table, a.id) == (b.table, b.id));
        let stored = fetch_headers(by_id().map(|it| (&shard.tables[&it[0].table.candidates()], it[0].id)));
        let (mut verdicts, mut counts) = (vec![Vec::new(); pushes.len()], RetentionCounts::default());
        let (mut scratch, mut changed) = (Vec::new(), Vec::new());

        for (mentions, stored) in by_id().zip(stored) {
            let (first, key) = (&mentions[0], (mentions[0].table, mentions[0].id));
            let table = &shard.tables[&first.table];
            let stored = stored.filter(|it| {
                !self.fenced.contains_key(&first.table) && !self.is_forgotten(shard, first.table, it)
            });
            let usage = stored.map(|header| shard.tables[&first.table.candidates()].usage(header));
            let applied = usage.map(|it| Candidate { count: it.occurrences() as u32, kept: it.kept() });
            let before = self.pending.get(&key).map(|&(it, _)| it).or(applied).unwrap_or_default();
            let count = mentions.iter().map(|it| it.occurrences).fold(before.count, u32::saturating_add);
            if before.count == ADMITTED {
                continue;
            } else if Some(count) >= table.retention.min_count {
                let kept = first.gradient.map(|_| before.kept).unwrap_or_default();
                verdicts[first.push].push((first.place, Verdict::Admit(kept)));
                counts.rows_admitted += 1;
                changed.push((key, (Candidate { count: ADMITTED, kept }, index)));
            } else {
                let gradients =
                    mentions.iter().filter_map(|it| Some(&decoded[it.gradient?..][..table.spec.dim]));
                let kept = keep(before.kept, gradients, &mut scratch);
                mentions.iter().for_each(|it| verdicts[it.push].push((it.place, Verdict::Count(kept))));
                counts.updates_not_admitted += mentions.iter().map(|it| u64::from(it.updates)).sum::<u64>();
                changed.push((key, (Candidate { count, kept }, index)));
            }
        }
        self.changes.extend(changed.iter().map(|&(key, _)| (index, key)));
        // They are in order, so a map of them is made without a search for each.
        match self.pending.is_empty() {
            true => self.pending = BTreeMap::from_iter(changed),
            false => self.pending.extend(changed),
        }
        pushes.iter_mut().zip(verdicts).for_each(|(push, verdicts)| push.rows.set_verdicts(verdicts));
        counts
    }

    fn set(&mut self, key: (TableId, RowId), candidate: Candidate, index: LogIndex) {
        self.pending.insert(key, (candidate, index));
        self.changes.push_back((index, key));
    }
}

/// How many occurrences a `row` with these `contents` adds to a candidate's count. Whoever sets a row's values wants them kept.
pub(crate) fn counts_as(contents: Contents, row: PushedRow) -> u32 {
    if contents == Contents::Values { ADMITTED } else { row.occurrences.max(1) }
}

/// The memory that deciding takes for each mention of an id that has no row.
pub(crate) fn sighting_bytes(spec: &TableSpec) -> usize {
    size_of::<Sighting>() + if spec.optimizer.is_linear() { 0 } else { spec.dim * size_of::<f32>() }
}

/// What a candidate keeps once it has had these `gradients` too.
fn keep<'a>(
    mut kept: KeptGradient,
    gradients: impl Iterator<Item = &'a [f32]>,
    scratch: &mut Vec<f32>,
) -> KeptGradient {
    for gradient in gradients {
        gradient.clone_into(scratch);
        kept.add_to(scratch);
        kept = KeptGradient::take_from(scratch);
    }
    kept
}

/// In the tables that have a `min_count`. Also decodes their gradients, since a block can only be read in order.
fn find_unstored(
    shard: &Shard,
    pushes: &[Push],
    is_removed: impl Fn((TableId, RowId)) -> bool,
) -> (Vec<Sighting>, Vec<f32>) {
    let (mut sightings, mut decoded, mut rows) = (Vec::new(), Vec::new(), Vec::new());
    let admitting = |id| shard.tables.get(&id).filter(|table| table.retention.has_admission());
    let blocks =
        pushes.iter().enumerate().flat_map(|(push, it)| it.rows.blocks().map(move |block| (push, block)));
    for (push, block) in blocks {
        rows.clear();
        let all = block.iter().zip(block.place..);
        rows.extend(all.filter_map(|((row, at), place)| Some((admitting(at.table())?, row, at, place))));
        let batches = rows.chunks(RowBatch::BEST_IDS);
        let stored = batches.flat_map(|rows| fetch_headers(rows.iter().map(|it| (it.0, it.1.id))));
        let mut reader = block.reader();
        for (&(table, row, at, place), stored) in rows.iter().zip(stored) {
            if stored.is_some() && !is_removed((table.id, row.id)) {
                continue;
            }
            // Under SGD a rate that suits popular rows hardly moves a rare one, so rows stay exact sums of whole updates.
            let has_gradients = block.contents != Contents::Values && !table.spec.optimizer.is_linear();
            let gradient = (has_gradients && at.is_gradient()).then_some(decoded.len());
            if let Some(start) = gradient {
                decoded.resize(start + table.spec.dim, 0.0);
                reader.decode_gradient(at, &mut decoded[start..]);
            }
            let (occurrences, updates) = (counts_as(block.contents, row), row.updates);
            sightings.push(Sighting {
                table: table.id,
                id: row.id,
                push,
                place,
                occurrences,
                updates,
                gradient,
            });
        }
    }
    (sightings, decoded)
}

/// What the verdicts of an entry say about one table.
#[derive(Default)]
struct Decided {
    admitted: Vec<RowId>,
    counted: Vec<(RowId, u32, KeptGradient)>,
    /// Of the latter.
    updates: u64,
}

impl Shard {
    /// The tables that have a `min_count`.
    pub fn admitting_tables(&self) -> &TableSet {
        &self.overview.admitting
    }

    /// Carries out the verdicts in `pushes`, as far as they concern candidates and counts.
    pub(crate) fn apply_verdicts(&mut self, at: ApplyContext, pushes: &[&Push]) {
        let mut tables = BTreeMap::<TableId, Decided>::new();
        for rows in pushes.iter().map(|push| &push.rows).filter(|rows| rows.has_verdicts()) {
            for ((row, update), verdict) in rows.blocks().flat_map(|block| block.iter()).zip(rows.verdicts())
            {
                match verdict {
                    Verdict::Apply => {}
                    Verdict::Admit(_) => tables.entry(update.table()).or_default().admitted.push(row.id),
                    Verdict::Count(kept) => {
                        let decided = tables.entry(update.table()).or_default();
                        decided.counted.push((row.id, row.occurrences.max(1), kept));
                        decided.updates += u64::from(row.updates);
                    }
                }
            }
        }
        for (id, Decided { admitted, counted, updates }) in tables {
            let Some(place) = self.tables.place(id) else { continue };
            let (stats, rows_admitted) = (self.tables.stats_at(place), admitted.len() as u64);
            stats.updates = stats.updates.wrapping_add(updates);
            let counts =
                RetentionCounts { rows_admitted, updates_not_admitted: updates, ..Default::default() };
            stats.retention = stats.retention.plus(counts);

            let Some(candidates) = self.tables.get_mut(&id.candidates()) else { continue };
            self.snapshots.guard(|guard| {
                candidates.remove(at, &admitted, guard);
                candidates.count(at, &counted, guard);
            });
            self.tables.note_removal(id.candidates());
        }
    }
}
