//! The union of some trainers' packs on one shard. It follows from ids alone, so it is usually worked out two steps before
//! there are any gradients, in the one pass that searches the index. All later passes see each row once.

use std::collections::VecDeque;
use std::sync::Arc;

use embank_rows::{RowId, ShardId};

use super::blocks::sort_by_table;
use super::cohorts::{Cohort, CohortId};
use super::common::{Common, recycle};
use super::directory::{Share, Slot, Tag};
use crate::config::Handle;
use crate::stream::ReadNumber;

pub(crate) struct Joint {
    pub cohort: Arc<Cohort>,
    /// Each row once, in order of table, rank and batch. It pins them.
    pub rows: Vec<Row>,
    /// Where their gradients lie, one row's after another.
    pub sources: Vec<Source>,
    /// The entry of each row of each pack, one pack after another.
    pub slots: Vec<Slot>,
    /// Where each pack's begin, and where the last one's end.
    starts: Vec<u32>,
    /// The step that it was announced for, if it was.
    pub step: Option<u64>,
    /// The last read that was made for it.
    pub awaits: ReadNumber,
    /// Whether it has rows that could not be read so far ahead, or that must be read again.
    pub has_unread_rows: bool,
    /// Beyond this [pace](super::shard::News::pace), rows that were gathered from it may be past the read bound.
    pub outdated_at: u64,
}

/// A row, and this step's gradients for it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Row {
    pub slot: Slot,
    pub table: Handle,
    /// How many packs have it.
    pub updates: u32,
    pub occurrences: u32,
    /// Its first [`Source`] among a joint's. It has one for each of its `updates`, in order of rank.
    pub first: u32,
}

/// Where one trainer's gradient for a row lies.
#[derive(Clone, Copy, Default)]
pub(crate) struct Source {
    pub pack: u32,
    pub section: u32,
    pub position: u32,
}

/// A pack's row on its way through the index.
#[derive(Clone, Copy)]
pub(crate) struct Sought {
    id: RowId,
    table: Handle,
    tag: Tag,
    count: u32,
    /// Its place among the slots, and then that of its row.
    place: u32,
    source: Source,
}

/// One shard's joints, in order of cohort.
#[derive(Default)]
pub(crate) struct Joints {
    /// They lie apart, so that a search reads no joint.
    cohorts: VecDeque<CohortId>,
    joints: VecDeque<Joint>,
}

impl Row {
    /// A row that has only what it holds already.
    pub fn without_gradients(slot: Slot, table: Handle) -> Self {
        Self { slot, table, updates: 0, occurrences: 0, first: 0 }
    }
}

impl Joint {
    /// Finds or makes the entries of a cohort's rows on one `shard`.
    pub fn new(cohort: &Arc<Cohort>, shard: ShardId, lane: &mut Common, share: &mut Share) -> Self {
        // The first lane that needs a pack splits it, so they begin with different ones.
        let packs = cohort.packs.iter().cycle().skip(shard.0 as usize % cohort.packs.len().max(1));
        let packs = packs.take(cohort.packs.len()).inspect(|pack| pack.prefetch(shard));
        let count = packs.map(|pack| pack.rows_of(shard).len()).sum();
        let Common { directory, sought, spare, .. } = lane;
        let mut starts = spare.starts.take(cohort.packs.len() + 1);
        recycle(sought);
        for (number, pack) in (0..).zip(&cohort.packs) {
            let start = *starts.push_mut(sought.len() as u32);
            sought.extend(pack.rows_of(shard).iter().zip(start..).map(|(row, place)| {
                let source = Source { pack: number, section: row.section, position: row.position };
                let tag = directory.tag(row.table, row.id);
                Sought { id: row.id, table: row.table, tag, count: row.count, place, source }
            }));
        }
        starts.push(count as u32);
        sort_by_table(sought, |it| it.table);

        let (mut rows, mut slots) = (spare.joint_rows.take(count), spare.slots.take(count));
        slots.resize(count, 0);
        for i in 0..count {
            directory.prefetch_search(sought, i, |it| it.tag);
            let Sought { id, table, tag, count, ref mut place, .. } = sought[i];
            let slot = directory.find_or_add(share, tag, table, id);
            let entry = &mut directory[slot];
            if let Some(row) = rows.get_mut(entry.place as usize).filter(|row| row.slot == slot) {
                (row.updates, row.occurrences) = (row.updates + 1, row.occurrences.saturating_add(count));
            } else {
                (entry.place, entry.pins) = (rows.len() as u32, entry.pins + 1);
                rows.push(Row { slot, table, updates: 1, occurrences: count, first: 0 });
            }
            slots[std::mem::replace(place, entry.place) as usize] = slot;
        }

        // Each row's sources are filled in from its last, which leaves it pointing to its first.
        let (mut sources, mut end) = (spare.sources.take(count), 0);
        sources.resize(count, Source::default());
        for row in &mut rows {
            end += row.updates;
            row.first = end;
        }
        for &Sought { place, source, .. } in sought.iter().rev() {
            let first = &mut rows[place as usize].first;
            *first -= 1;
            sources[*first as usize] = source;
        }
        Self {
            cohort: cohort.clone(),
            rows,
            sources,
            slots,
            starts,
            step: None,
            awaits: ReadNumber::default(),
            has_unread_rows: false,
            outdated_at: u64::MAX,
        }
    }

    /// Unpins its rows.
    pub fn release(self, lane: &mut Common, share: &mut Share) {
        lane.unpin_all(share, &self.rows, |row| row.slot);
        lane.spare.joint_rows.keep(self.rows);
        lane.spare.sources.keep(self.sources);
        lane.spare.slots.keep(self.slots);
        lane.spare.starts.keep(self.starts);
    }

    /// The entries of the pack with this number, in the order of its rows.
    pub fn slots_of(&self, pack: usize) -> &[Slot] {
        &self.slots[self.starts[pack] as usize..self.starts[pack + 1] as usize]
    }
}

impl Joints {
    pub fn add(&mut self, joint: Joint) {
        let place = self.place_of(joint.cohort.id).expect_err("a cohort is joined once");
        self.cohorts.insert(place, joint.cohort.id);
        self.joints.insert(place, joint);
    }

    pub fn get(&self, cohort: CohortId) -> Option<&Joint> {
        self.place_of(cohort).ok().map(|place| &self.joints[place])
    }

    pub fn get_mut(&mut self, cohort: CohortId) -> Option<&mut Joint> {
        self.place_of(cohort).ok().map(|place| &mut self.joints[place])
    }

    pub fn take(&mut self, cohort: CohortId) -> Option<Joint> {
        let place = self.place_of(cohort).ok()?;
        self.cohorts.remove(place);
        self.joints.remove(place)
    }

    /// The joints that were announced for `step`.
    pub fn of_step(&self, step: u64) -> impl Iterator<Item = &Joint> + Clone {
        self.joints.iter().filter(move |it| it.step == Some(step))
    }

    /// Asks memory for the oldest.
    pub fn prefetch(&self) {
        crate::ahead::prefetch_first(self.cohorts.as_slices().0);
        crate::ahead::prefetch_first(self.joints.as_slices().0);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Joint> {
        self.joints.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Joint> {
        self.joints.iter_mut()
    }

    fn place_of(&self, cohort: CohortId) -> Result<usize, usize> {
        self.cohorts.binary_search(&cohort)
    }
}
