//! The ids of many tables of one width, and what follows from them alone. It needs neither Python nor a cluster, so any
//! thread can work it out, and whoever needs it first does.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use embank_client::{Error, Stamp};
use embank_rows::{Batch, RowId};

use crate::lookups::Lookup;

const NEVER: i64 = i64::MAX;
/// A sum of more gradients than this keeps only its oldest lookups open, which is enough to hold expiry back.
const MAX_LOOKUPS: usize = 1024;

pub(crate) struct Pack {
    /// One table's after another.
    pub ids: Vec<RowId>,
    /// Where each table's end.
    pub ends: Vec<usize>,
    /// An id that stands for no row.
    padding: Option<RowId>,
    distinct: OnceLock<Distinct>,
    /// See [`Self::looked_up`].
    looked_up: AtomicI64,
    /// The lookups that its rows are from.
    lookups: Mutex<Vec<Arc<Lookup>>>,
    /// The oldest news that the rows of its latest fetch were checked against.
    pub as_of: AtomicI64,
    /// The packs that it was [`Self::joined`] from. They have its ids and its date.
    joined: Vec<Arc<Pack>>,
}

pub(crate) struct Distinct {
    /// A batch for each table. A pack's rows are theirs, one batch's after another.
    pub batches: Vec<Arc<Batch>>,
    pub rows: usize,
    /// For each id its row, and for padding the number of rows.
    pub indices: Vec<u32>,
}

impl Pack {
    /// There must be at most [`Batch::MAX_IDS`], and `ends` must rise to their number.
    pub fn new(ids: Vec<RowId>, ends: Vec<usize>, padding: Option<RowId>) -> Self {
        Self {
            ids,
            ends,
            padding,
            distinct: OnceLock::new(),
            looked_up: NEVER.into(),
            lookups: Mutex::default(),
            as_of: 0.into(),
            joined: Vec::new(),
        }
    }

    /// One pack for the tables of all these `packs`, in their order. Nothing is copied or worked out yet.
    pub fn joined(packs: Vec<Arc<Self>>) -> Self {
        let ends = vec![0; packs.iter().map(|it| it.ends.len()).sum()];
        Self { joined: packs, ..Self::new(Vec::new(), ends, None) }
    }

    /// The packs that have its ids: those that it was joined from, or else itself.
    pub fn parts(&self) -> impl Iterator<Item = &Self> {
        self.joined.iter().map(Arc::as_ref).chain(self.joined.is_empty().then_some(self))
    }

    /// A pack that has these rows, and no ids to pool.
    pub fn of(batches: Vec<Arc<Batch>>) -> Self {
        let (rows, ends) = (batches.iter().map(|it| it.distinct().len()).sum(), vec![0; batches.len()]);
        Self {
            distinct: Distinct { batches, rows, indices: Vec::new() }.into(),
            ..Self::new(Vec::new(), ends, None)
        }
    }

    /// One with the rows of all these, and the places of each one's rows in it.
    pub fn merge(packs: &[&Self]) -> Result<(Self, Vec<Vec<u32>>), Error> {
        let tables = packs
            .first()
            .map(|it| it.ends.len())
            .filter(|&tables| packs.iter().all(|it| it.ends.len() == tables));
        let tables =
            tables.ok_or_else(|| Error::Invalid("only packs of the same tables can be merged".into()))?;
        let (mut merged, mut places, mut rows) = (Vec::new(), vec![Vec::new(); packs.len()], 0);
        for table in 0..tables {
            let batches = || packs.iter().map(|it| &*it.distinct().batches[table]);
            let joint = union(batches())?;
            let mut found = joint.inverse().iter().map(|row| rows + row);
            places
                .iter_mut()
                .zip(batches())
                .for_each(|(own, it)| own.extend(found.by_ref().take(it.distinct().len())));
            rows += joint.distinct().len() as u32;
            merged.push(joint);
        }
        let merged = Self::of(merged);
        merged.date_as(packs);
        Ok((merged, places))
    }

    /// When its rows were looked up, or the oldest of those that it was merged from. Every gradient names its rows by a
    /// pack, so whatever is computed from gradients has the oldest of their dates.
    pub fn looked_up(&self) -> Option<Stamp> {
        self.parts().map(|it| it.looked_up.load(Relaxed)).min().filter(|&it| it != NEVER).map(Stamp)
    }

    pub fn set_looked_up(&self, stamp: Option<Stamp>) {
        self.parts().for_each(|it| it.looked_up.store(stamp.map_or(NEVER, |it| it.0), Relaxed));
    }

    /// Has a new pack's gradients count as computed from the lookups of these `others`.
    pub fn date_as(&self, others: &[&Self]) {
        self.set_looked_up(others.iter().filter_map(|it| it.looked_up()).min());
        let mut lookups = Vec::new();
        for part in others.iter().flat_map(|it| it.parts()) {
            lookups.extend(part.lookups().iter().filter(|it| it.is_open()).cloned());
        }
        lookups.sort_by_key(|it| (it.date, Arc::as_ptr(it)));
        lookups.dedup_by(|a, b| Arc::ptr_eq(a, b));
        lookups.truncate(MAX_LOOKUPS);
        *self.lookups() = lookups;
    }

    /// Those of a pack that is not joined.
    pub fn lookups(&self) -> MutexGuard<'_, Vec<Arc<Lookup>>> {
        self.lookups.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn has_padding(&self) -> bool {
        self.padding.is_some()
    }

    pub fn is_deduplicated(&self) -> bool {
        self.distinct.get().is_some()
    }

    pub fn distinct(&self) -> &Distinct {
        self.distinct.get_or_init(|| {
            if !self.joined.is_empty() {
                let batches = Vec::from_iter(self.parts().flat_map(|it| &it.distinct().batches).cloned());
                let rows = self.parts().map(|it| it.distinct().rows).sum();
                return Distinct { batches, rows, indices: Vec::new() };
            }
            let (mut batches, mut indices) =
                (Vec::with_capacity(self.ends.len()), Vec::with_capacity(self.ids.len()));
            let (mut start, mut rows) = (0, 0);
            for &end in &self.ends {
                let ids = &self.ids[std::mem::replace(&mut start, end)..end];
                let batch = match self.padding {
                    None => Batch::new(ids),
                    Some(padding) => {
                        Batch::new(&Vec::from_iter(ids.iter().copied().filter(|&id| id != padding)))
                    }
                };
                let mut real = batch.inverse().iter().map(|row| rows + row);
                match self.padding {
                    None => indices.extend(real),
                    Some(padding) => indices.extend(ids.iter().map(|&id| match id == padding {
                        true => u32::MAX,
                        false => real.next().expect("the batch has each real id"),
                    })),
                }
                rows += batch.distinct().len() as u32;
                batches.push(Arc::new(batch));
            }
            if self.has_padding() {
                indices.iter_mut().for_each(|index| *index = rows.min(*index));
            }
            Distinct { batches, rows: rows as usize, indices }
        })
    }
}

/// The rows of all these batches. The counts are kept, because a row's lease depends on its samples.
pub(crate) fn union<'a>(batches: impl Iterator<Item = &'a Batch>) -> Result<Arc<Batch>, Error> {
    let (mut ids, mut counts) = (Vec::new(), Vec::new());
    for batch in batches {
        ids.extend_from_slice(batch.distinct());
        counts.extend_from_slice(batch.counts());
    }
    let too_many = || Error::Invalid(format!("one step takes at most {} ids of a table", Batch::MAX_IDS));
    Batch::counted(&ids, &counts).map(Arc::new).ok_or_else(too_many)
}
