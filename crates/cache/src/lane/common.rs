//! What all of a lane's shards work on.

use std::sync::Arc;

use embank_rows::ShardId;
use embank_wire::{
    Author, ClusterId, JobId, PushedRowsBuilder, Request, RowListBuilder, Time, WantedRowsBuilder,
};

use super::directory::{Directory, Share, Slot};
use super::joint::Sought;
use super::lookups::Early;
use super::reports::Reports;
use super::spare::SpareLists;
use super::tables::Tables;
use super::values::kernels::FoundRow;
use super::values::{Buffers, Held};
use crate::config::{HostConfig, JobSpec, Mode};
use crate::date::Holds;

/// A list that one huge batch has stretched beyond so many items is not kept.
const MOST_KEPT_ITEMS: usize = 1 << 15;

pub(crate) struct Common {
    pub config: Arc<HostConfig>,
    pub cluster: ClusterId,
    pub signature: Signature,
    pub now: Time,
    pub tables: Tables,
    pub directory: Directory,
    /// The rows' copies. Each one's note is the first float of its optimizer's state as it was read, or else NaN. Only a solo
    /// host has the state among the floats, since one more would make every row take another cache line.
    ///
    /// Other hosts never change a copy. So that of an unwritten row has no floats, and lookups compute them.
    pub copies: Buffers<f32>,
    /// The gradients that rows hold.
    pub held: Buffers<Held>,
    pub holds: Holds,
    pub reports: Reports,
    /// Each with whether it was sent before.
    pub requests: Vec<(Request, bool)>,
    /// How many shards have yet to finish the step under way.
    pub unfinished_shards: usize,
    /// Whether trainers are about to take the rows of their next step, and nothing else has been asked of the lane.
    pub are_trainers_waiting: bool,
    /// Whether a shard has been asked for the verdict on the step under way.
    pub awaits_verdict: bool,
    /// The buffers of lookups that have yet to be ordered.
    pub early: Vec<Early>,
    /// They keep their memory from one message to the next.
    pub pushed: PushedRowsBuilder,
    pub wanted: WantedRowsBuilder,
    pub listed: RowListBuilder,
    /// Likewise for the lists of one loop, which then stay in the processor's cache.
    pub sought: Vec<Sought>,
    /// The rows of a lookup whose copies have floats, and the others.
    pub found: [Vec<FoundRow>; 2],
    pub spare: SpareLists,
}

/// Who the host's requests say that they are from.
pub(crate) struct Signature {
    pub author: Author,
    pub is_solo: bool,
    pub name: Arc<str>,
    pub job: JobId,
}

impl Signature {
    pub fn of(config: &HostConfig) -> Self {
        Self {
            author: config.author(),
            is_solo: config.mode() == Mode::Solo,
            name: config.name().into(),
            job: config.job.as_ref().map(JobSpec::id).unwrap_or_default(),
        }
    }
}

impl Common {
    pub fn new(config: &HostConfig, cluster: ClusterId, shards: &[ShardId]) -> Self {
        let bytes = config.cache.row_budget() / u64::from(config.shards) * shards.len() as u64;
        Self {
            config: Arc::new(config.clone()),
            cluster,
            signature: Signature::of(config),
            now: Time::default(),
            tables: Tables::default(),
            directory: Directory::new(bytes, config.seed),
            copies: Buffers::new(bytes),
            held: Buffers::new(bytes),
            holds: Holds::default(),
            reports: Reports::new(shards.first().copied().unwrap_or_default()),
            requests: Vec::new(),
            unfinished_shards: 0,
            are_trainers_waiting: false,
            awaits_verdict: false,
            early: Vec::new(),
            pushed: PushedRowsBuilder::default(),
            wanted: WantedRowsBuilder::default(),
            listed: RowListBuilder::default(),
            sought: Vec::new(),
            found: Default::default(),
            spare: SpareLists::default(),
        }
    }

    pub fn job(&self) -> &JobSpec {
        self.config.job.as_ref().expect("only a job has rounds")
    }

    #[inline]
    pub fn unpin(&mut self, share: &mut Share, slot: Slot) {
        let copy = self.directory.unpin(share, slot);
        self.copies.give_back(copy);
    }

    /// Takes a pin off the entry of each of these `rows`.
    pub fn unpin_all<T>(&mut self, share: &mut Share, rows: &[T], slot_of: impl Fn(&T) -> Slot) {
        for (i, row) in rows.iter().enumerate() {
            self.directory.look_ahead(rows, i, &slot_of).for_each(|it| self.directory.prefetch_removal(it));
            self.unpin(share, slot_of(row));
        }
    }

    #[inline]
    pub fn drop_copy(&mut self, slot: Slot) {
        let entry = &mut self.directory[slot];
        self.copies.give_back(std::mem::take(&mut entry.copy));
        (entry.expires, entry.lease_beyond_copy) = (0, 0);
    }

    /// The step in which a job of several hosts pushes what a row holds, or the end of time if it holds nothing.
    #[inline]
    pub fn held_until(&self, slot: Slot) -> u64 {
        let held = self.directory[slot].held;
        if held.exists() { self.held.note(held).due } else { u64::MAX }
    }
}

/// Empties a `list` for its next use.
pub(crate) fn recycle<T>(list: &mut Vec<T>) {
    if list.capacity() > MOST_KEPT_ITEMS.max(4 * list.len()) {
        *list = Vec::new();
    }
    list.clear();
}
