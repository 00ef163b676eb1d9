//! The lookups whose gradients are still to come, so that a step can have expiry go on waiting for them.
//!
//! Every gradient names its rows by a pack, and a pack owns the lookups that its rows are from. So a lookup is over when
//! a step has had its rows, or when its last pack is dropped. Nothing watches a tensor.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use embank_client::{Carried, Stamp};
use embank_rows::TableId;
use pyo3::Python;

/// It is locked only with the GIL held, so no fork finds it locked.
static OPEN: Mutex<Vec<Weak<Lookup>>> = Mutex::new(Vec::new());

pub(crate) struct Lookup {
    pub date: Stamp,
    /// Another cluster's table of the same id is taken for one of these, which can only keep its rows longer.
    tables: Vec<TableId>,
    is_stepped: AtomicBool,
}

impl Lookup {
    pub fn new(_: Python<'_>, date: Stamp, tables: Vec<TableId>) -> Arc<Self> {
        let lookup = Arc::new(Self { date, tables, is_stepped: false.into() });
        let mut open = OPEN.lock().unwrap_or_else(PoisonError::into_inner);
        if open.len() == open.capacity() {
            open.retain(|it| it.strong_count() > 0);
        }
        open.push(Arc::downgrade(&lookup));
        lookup
    }

    pub fn is_open(&self) -> bool {
        !self.is_stepped.load(Relaxed)
    }

    /// Its rows get an update, which keeps them for another `ttl`.
    pub fn note_step(&self) {
        self.is_stepped.store(true, Relaxed);
    }
}

/// The open lookups of each table that has any.
pub(crate) fn carried(_: Python<'_>) -> HashMap<TableId, Carried> {
    let mut carried = HashMap::<TableId, Carried>::new();
    OPEN.lock().unwrap_or_else(PoisonError::into_inner).retain(|lookup| {
        let Some(lookup) = lookup.upgrade().filter(|it| it.is_open()) else { return false };
        let own = Carried { first: lookup.date, latest: lookup.date };
        for &table in &lookup.tables {
            carried.entry(table).and_modify(|it| *it = it.and(own)).or_insert(own);
        }
        true
    });
    carried
}
