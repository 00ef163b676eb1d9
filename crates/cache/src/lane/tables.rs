//! What a lane knows of its host's tables, once for all of its shards.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use embank_rows::{TableId, TypicalGradient};
use embank_wire::{Fingerprint, Generation, OpenTables, Shape, TableSet};

use crate::config::{Handle, Mode, Table};

#[derive(Default)]
pub(crate) struct Tables {
    /// The tables, by handle. A forgotten table stays, since packs and entries may still name it.
    all: Vec<Known>,
    /// All others.
    by_id: BTreeMap<TableId, Handle>,
    /// The shape of each [`Known::kind`], and whether its held steps travel as moves.
    kinds: Vec<(Shape, bool)>,
    /// These follow from the rest, and are worked out when they are next needed.
    summary: Option<Summary>,
    opened_since: Option<(u32, TableSet)>,
}

pub(crate) struct Known {
    pub table: Arc<Table>,
    /// What every row's loop needs of that.
    pub id: TableId,
    pub shape: Shape,
    pub read_bound: u64,
    pub is_exact: bool,
    /// Whether a job of several hosts reads its rows a step before they are used.
    pub is_read_ahead: bool,
    /// Tables of one kind can share a block. Kinds are numbered in the order in which they were opened.
    pub kind: u32,
    pub is_forgotten: bool,
    pub is_trained: bool,
    /// Whether a shard has said that it was dropped, and the latest revision of its bounds that any has named.
    pub is_dropped: bool,
    pub latest_revision: u64,
    /// The `ttl` that the group knows of. It can change while the table is open.
    pub ttl: Option<Duration>,
    /// The highest generation that the group has been told of.
    pub announced: Option<Generation>,
    /// The latest learning rate, and under the compact format what the gradients of its last step were like.
    pub lr: f32,
    pub typical: Arc<TypicalGradient>,
    /// Its place among the tables of the step under way, if it has gradients in that.
    pub place_in_step: Option<u32>,
    /// How many of a solo host's steps have had gradients for it. It wraps.
    pub steps: u32,
    fingerprint: Fingerprint,
}

/// What is true of the tables that are not forgotten.
#[derive(Default)]
pub(crate) struct Summary {
    pub open: OpenTables,
    pub trained: TableSet,
    pub has_compact: bool,
    pub has_exact: bool,
}

impl Known {
    /// Whether the shards' rows may be taken, which they may not under other bounds than the host's.
    #[inline]
    pub fn is_readable(&self) -> bool {
        !self.is_forgotten && !self.is_dropped && self.latest_revision <= self.table.info.revision
    }
}

impl Tables {
    /// How many handles there are.
    pub fn count(&self) -> u32 {
        self.all.len() as u32
    }

    pub fn kinds(&self) -> u32 {
        self.kinds.len() as u32
    }

    /// Takes a table with the next handle, or the new settings of an earlier one.
    pub fn open(&mut self, table: &Arc<Table>, mode: Mode) {
        let shape = Shape::of(table.format, table.spec());
        let kind = (shape, table.spec().optimizer.sends_moves(table.format));
        let number = self.kinds.iter().position(|&it| it == kind).unwrap_or(self.kinds.len());
        if number == self.kinds.len() {
            self.kinds.push(kind);
        }
        let earlier = self.all.get(table.handle.0 as usize);
        let known = Known {
            id: table.info.id,
            shape,
            read_bound: table.info.staleness.read_bound.into(),
            is_exact: table.longest_lease == 0,
            is_read_ahead: table.longest_lease > 0 || (mode == Mode::Synchronous && table.reads_ahead),
            kind: number as u32,
            is_forgotten: earlier.is_some_and(|it| it.is_forgotten),
            is_trained: earlier.is_some_and(|it| it.is_trained),
            is_dropped: earlier.is_some_and(|it| it.is_dropped),
            latest_revision: earlier.map_or(0, |it| it.latest_revision),
            ttl: earlier.map_or(table.info.retention.time_to_live(), |it| it.ttl),
            announced: earlier.and_then(|it| it.announced),
            lr: earlier.map_or(table.spec().optimizer.lr(), |it| it.lr),
            typical: earlier.map(|it| it.typical.clone()).unwrap_or_default(),
            place_in_step: None,
            steps: earlier.map_or(0, |it| it.steps),
            fingerprint: table.info.fingerprint(),
            table: table.clone(),
        };
        if !known.is_forgotten {
            self.by_id.insert(known.id, table.handle);
        }
        match self.all.get_mut(table.handle.0 as usize) {
            Some(earlier) => *earlier = known,
            None => self.all.push(known),
        }
        (self.summary, self.opened_since) = (None, None);
    }

    pub fn forget(&mut self, table: Handle) {
        if !std::mem::replace(&mut self[table].is_forgotten, true) {
            self[table].is_trained = false;
            self.by_id.remove(&self.all[table.0 as usize].id);
            (self.summary, self.opened_since) = (None, None);
        }
    }

    pub fn train(&mut self, table: Handle) {
        self[table].is_trained = !self[table].is_forgotten;
        self.summary = None;
    }

    pub fn find(&self, id: TableId) -> Option<Handle> {
        self.by_id.get(&id).copied()
    }

    pub fn find_all(&self, ids: RangeInclusive<TableId>) -> impl Iterator<Item = Handle> {
        self.by_id.range(ids).map(|(_, &table)| table)
    }

    /// The tables that are not forgotten, in order.
    pub fn handles(&self) -> impl Iterator<Item = Handle> {
        (0..self.count()).map(Handle).filter(|&table| !self[table].is_forgotten)
    }

    /// Those of the `tables` that are open and not forgotten, in order.
    pub fn sorted(&self, tables: &[Handle]) -> Vec<Handle> {
        let is_open = |table: &Handle| table.0 < self.count() && !self[*table].is_forgotten;
        let mut open = Vec::from_iter(tables.iter().copied().filter(is_open));
        open.sort_unstable();
        open.dedup();
        open
    }

    pub fn summary(&mut self) -> &Summary {
        let open = || self.all.iter().filter(|it| !it.is_forgotten);
        self.summary.get_or_insert_with(|| Summary {
            open: OpenTables::new(open().map(|it| (it.id, it.table.info.revision, it.fingerprint))),
            trained: open().filter(|it| it.is_trained).map(|it| it.id).collect(),
            has_compact: open().any(|it| it.shape.format == embank_rows::Format::Compact),
            has_exact: open().any(|it| it.is_exact),
        })
    }

    /// The tables with this handle or a later one.
    pub fn opened_since(&mut self, first: u32) -> TableSet {
        if first == self.count() {
            return TableSet::default();
        }
        self.opened_since.take_if(|(earlier, _)| *earlier != first);
        let ids =
            || self.all[first as usize..].iter().filter(|it| !it.is_forgotten).map(|it| it.id).collect();
        self.opened_since.get_or_insert_with(|| (first, ids())).1.clone()
    }
}

impl Index<Handle> for Tables {
    type Output = Known;

    #[inline]
    fn index(&self, table: Handle) -> &Known {
        &self.all[table.0 as usize]
    }
}

impl IndexMut<Handle> for Tables {
    #[inline]
    fn index_mut(&mut self, table: Handle) -> &mut Known {
        &mut self.all[table.0 as usize]
    }
}
