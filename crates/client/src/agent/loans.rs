//! The buffers that a trainer and its agent lend each other, so that neither copies a row or a gradient.
//!
//! A message names the buffers that it lends, and the earlier loans that its sender has done with. Until then the lender
//! keeps a buffer out of its arena, even if the call was given up.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use embank_cache::{Arena, Buffer, Values};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// What one message does to the loans.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Transfer {
    /// Each new loan's number, and its floats in the sender's arena.
    pub lent: Vec<(u64, Range<usize>)>,
    /// The loans that are over.
    pub returned: Vec<u64>,
}

/// Where an array begins among the buffers of a [`Transfer`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// Which of them.
    pub buffer: u32,
    /// In floats.
    pub start: usize,
}

/// One side's account.
pub struct Loans {
    pub(super) own: Arc<Arena>,
    pub(super) theirs: Arc<Arena>,
    /// The last number that was used, and the loans that are not over.
    open: Mutex<(u64, BTreeMap<u64, Arc<Buffer>>)>,
}

/// The buffers that a message will lend.
#[derive(Default)]
pub(super) struct Offered(Vec<Arc<Buffer>>);

/// The buffers that a message has lent.
pub(super) struct Borrowed(pub Vec<Arc<Buffer>>);

impl Loans {
    /// Of the side that has the first arena as its `own`.
    pub fn new(own: Arc<Arena>, theirs: Arc<Arena>) -> Self {
        Self { own, theirs, open: Mutex::default() }
    }

    /// Adds `values` to what is `offered`, as a copy if they lie elsewhere. Returns `None` if the arena is full.
    pub(super) fn offer(&self, values: &Values, offered: &mut Offered) -> Option<Place> {
        let Values(buffer, range) = values;
        if range.is_empty() {
            return Some(Place::default());
        } else if !buffer.is_in(&self.own) {
            let mut copy = self.own.take_mapped(range.len())?;
            copy.copy_from_slice(values.get());
            return self.offer(&copy.into(), offered);
        } else if offered.0.last().is_none_or(|last| !Arc::ptr_eq(last, buffer)) {
            offered.0.push(buffer.clone());
        }
        Some(Place { buffer: offered.0.len() as u32 - 1, start: range.start })
    }

    /// What it returns must be sent.
    pub(super) fn lend(&self, offered: Offered) -> Transfer {
        let (last, open) = &mut *self.open.lock();
        let lent = offered.0.into_iter().map(|buffer| {
            let place = buffer.place().expect("it was offered from the arena");
            *last += 1;
            open.insert(*last, buffer);
            (*last, place)
        });
        Transfer { lent: lent.collect(), returned: self.theirs.take_returned() }
    }

    /// Returns `None` if the other side has lent what it does not have.
    pub(super) fn receive(&self, Transfer { lent, returned }: &Transfer) -> Option<Borrowed> {
        returned.iter().for_each(|loan| drop(self.open.lock().1.remove(loan)));
        let borrow =
            |(loan, place): &(u64, Range<usize>)| self.theirs.borrow(*loan, place.clone()).map(Arc::new);
        lent.iter().map(borrow).collect::<Option<_>>().map(Borrowed)
    }
}

impl Borrowed {
    /// So many `floats` at a place, if they are there.
    pub fn get(&self, Place { buffer, start }: Place, floats: usize) -> Option<Values> {
        if floats == 0 {
            return Some(Buffer::from(Vec::new()).into());
        }
        let buffer = self.0.get(buffer as usize)?;
        let end = start.checked_add(floats).filter(|&end| end <= buffer.len())?;
        Some(Values(buffer.clone(), start..end))
    }
}
