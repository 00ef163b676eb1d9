//! Whether the server has the memory and the disk for more writes.
//!
//! Both are judged early and with a margin, because an entry that is in the log has to be applied.
//!
//! The memory budget is for the whole process. The rows are counted as they change. Everything else is the
//! *overhead*, which is not added up from its parts but read from the kernel, so that nothing can be left out.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use anyhow::Result;
use embank_placement::{RowsHeld, Space};
use embank_replica::{DiskNeeds, Headroom, HeldRoom};
use embank_wire::Time;
use embank_wire::status::Usage;
use parking_lot::Mutex;

use super::Server;
use crate::host;

/// The disk's reserve has to last this long at the rate of the logs.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// What a rebuild or a restore has freed goes back to the kernel within this time. Each time takes about a millisecond.
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);
/// A server is shown as full for so long after it has refused a write for lack of memory: long enough for a scrape.
const FULL_AFTER_REFUSAL: Duration = Duration::from_secs(30);

/// The overhead of any server may come to this. A small budget cannot spare that, so it is let off this much, less
/// one part in [`OVERHEAD_PART`] of itself. From 8 GiB on, nothing is let off.
const USUAL_OVERHEAD_BYTES: u64 = 1 << 30;
const OVERHEAD_PART: u64 = 8;

pub(super) struct Capacity {
    memory_budget_bytes: u64,
    disk_reserve_bytes: u64,
    replicas: AtomicUsize,
    rows_bytes: AtomicU64,
    /// The part of that which can be left on disk.
    spillable_bytes: AtomicU64,
    /// What the rows of replicas that are catching up have yet to take.
    owed_bytes: AtomicU64,
    /// When a write last found too little memory.
    refused_at: Mutex<Option<Time>>,
    /// The part of the overhead that is charged to the budget.
    overhead_bytes: AtomicU64,
    /// What the disk has yet to take of the rows. See [`embank_replica::Replica::unsaved_bytes`].
    unsaved_bytes: AtomicU64,
    /// See [`embank_replica::Replica::compaction_bytes`].
    compaction_bytes: AtomicU64,
    /// Besides the room that the [ballast](super::data_dir::ballast) holds, or should hold.
    disk_free_bytes: AtomicU64,
    /// Files that go once their room is needed, and another server has read its copy of them whole.
    reclaimable_bytes: AtomicU64,
    has_removal: AtomicBool,
    /// The replicas that the last run left are open, if not yet loaded.
    has_opened: AtomicBool,
}

impl Capacity {
    pub fn new(folder: &Path, memory_budget_bytes: u64, disk_reserve_bytes: u64) -> Result<Capacity> {
        let disk_free_bytes = host::free_disk_bytes(folder)?.into();
        Ok(Capacity {
            memory_budget_bytes,
            disk_reserve_bytes,
            replicas: 0.into(),
            rows_bytes: 0.into(),
            spillable_bytes: 0.into(),
            owed_bytes: 0.into(),
            refused_at: Mutex::new(None),
            overhead_bytes: 0.into(),
            unsaved_bytes: 0.into(),
            compaction_bytes: 0.into(),
            disk_free_bytes,
            reclaimable_bytes: 0.into(),
            has_removal: false.into(),
            has_opened: false.into(),
        })
    }

    pub fn headroom(&self) -> Headroom {
        Headroom {
            memory: self.obtainable_memory_bytes() > 0,
            disk: self.disk_free_bytes.load(Relaxed) > self.disk_reserve_bytes,
        }
    }

    pub fn usage(&self) -> Usage {
        Usage {
            memory_bytes: self.rows_bytes.load(Relaxed),
            memory_budget_bytes: self.rows_budget_bytes(),
            disk_free_bytes: self.disk_free_bytes.load(Relaxed),
            disk_reserve_bytes: self.disk_reserve_bytes,
            full: self.headroom() != Headroom::AMPLE
                || self.refused_at.lock().is_some_and(|then| host::now() < then + FULL_AFTER_REFUSAL),
            ..Usage::default()
        }
    }

    /// Notes that a write was refused because it could have passed the budget. For that reason the budget itself is
    /// seldom reached.
    pub fn note_refusal(&self) {
        *self.refused_at.lock() = Some(host::now());
    }

    pub fn free_space(&self, max_replicas: u32) -> Space {
        Space {
            memory_budget_bytes: self.memory_budget_bytes,
            memory_bytes: self.obtainable_memory_bytes(),
            disk_bytes: (self
                .disk_free_bytes
                .load(Relaxed)
                .saturating_add(self.reclaimable_bytes.load(Relaxed)))
            .saturating_sub(self.disk_reserve_bytes),
            max_replicas: Some(max_replicas),
        }
    }

    /// Whether the room of what can be reclaimed is needed: the disk is nearly full, and could not take as much again
    /// with so many `log_bytes`.
    pub fn needs_reclaimable_room(&self, log_bytes: u64) -> bool {
        let spare_bytes = self.disk_free_bytes.load(Relaxed).saturating_sub(self.disk_reserve_bytes);
        self.is_disk_nearly_full() && spare_bytes <= self.reclaimable_bytes.load(Relaxed) + log_bytes
    }

    /// Whether less than the reserve is free beyond the reserve.
    pub fn is_disk_nearly_full(&self) -> bool {
        self.disk_free_bytes.load(Relaxed) / 2 <= self.disk_reserve_bytes
    }

    /// Whether a restore or an import may go on. It stops before it could make the server refuse other writes.
    pub fn has_disk_for_loads(&self) -> bool {
        // The disk's figure allows for unsaved rows, but may be from before the latest of them.
        let recent_bytes = self.unsaved_bytes.load(Relaxed).min(self.disk_reserve_bytes);
        let free_bytes = self.disk_free_bytes.load(Relaxed).saturating_sub(recent_bytes);
        free_bytes > Usage::reserve_against_loads(self.disk_reserve_bytes)
    }

    /// Each replica's part of the disk that is free beyond the reserve.
    pub fn spare_disk_for_each(&self) -> u64 {
        self.disk_free_bytes.load(Relaxed).saturating_sub(self.disk_reserve_bytes)
            / self.replicas().max(1) as u64
    }

    /// Notes that more or less can be reclaimed.
    pub fn count_reclaimable(&self, before: u64, after: u64) {
        recount(&self.reclaimable_bytes, before, after);
    }

    pub fn free_memory_bytes(&self) -> u64 {
        self.rows_budget_bytes().saturating_sub(self.rows_bytes.load(Relaxed))
    }

    /// What the rows would take if as many as may were left on disk.
    pub fn least_memory_bytes(&self) -> u64 {
        self.rows_bytes.load(Relaxed).saturating_sub(self.spillable_bytes.load(Relaxed))
    }

    fn obtainable_memory_bytes(&self) -> u64 {
        self.rows_budget_bytes().saturating_sub(self.least_memory_bytes())
    }

    /// Notes that one replica can leave more or less on disk.
    pub fn count_spillable(&self, before: u64, after: u64) {
        recount(&self.spillable_bytes, before, after);
    }

    /// The part of the free memory that is for a replica which owes so much. What is owed comes first, and the rest is
    /// shared equally.
    pub fn free_memory_for(&self, owed_bytes: u64) -> u64 {
        let (free, all_owed) = (self.free_memory_bytes(), self.owed_bytes.load(Relaxed).max(owed_bytes));
        match free.checked_sub(all_owed) {
            Some(rest) => owed_bytes + rest / self.replicas().max(1) as u64,
            None => (u128::from(owed_bytes) * u128::from(free) / u128::from(all_owed)) as u64,
        }
    }

    /// Notes that one replica owes more or less.
    pub fn count_owed(&self, before: u64, after: u64) {
        recount(&self.owed_bytes, before, after);
    }

    /// Notes that one replica has more or less to save.
    pub fn count_unsaved(&self, before: u64, after: u64) {
        recount(&self.unsaved_bytes, before, after);
    }

    /// Notes that one replica's compactions may need more or less.
    pub fn count_compaction(&self, before: u64, after: u64) {
        recount(&self.compaction_bytes, before, after);
    }

    /// Has the [ballast](super::data_dir::ballast) lend its room if the disk is short of it, because rows are about to be removed.
    pub fn make_way_for_removal(&self) {
        self.has_removal.store(true, Release);
    }

    pub fn note_all_opened(&self) {
        self.has_opened.store(true, Release);
    }

    /// How many replicas share the memory.
    pub fn replicas(&self) -> usize {
        self.replicas.load(Relaxed)
    }

    pub fn add_replica(&self) {
        self.replicas.fetch_add(1, Relaxed);
    }

    pub fn remove_replica(&self) {
        self.replicas.fetch_sub(1, Relaxed);
    }

    /// Notes that one replica has grown or shrunk.
    pub fn count_memory(&self, before: u64, after: u64) {
        recount(&self.rows_bytes, before, after);
    }

    /// Extents may use part of the reserve, since saving rows lets a log be trimmed.
    pub fn extent_reserve_bytes(&self) -> u64 {
        self.disk_reserve_bytes / 4
    }

    /// Notes how much memory the process has, or has promised to its buffers.
    fn count_process(&self, bytes: u64) {
        let waived = USUAL_OVERHEAD_BYTES.saturating_sub(self.memory_budget_bytes / OVERHEAD_PART);
        self.overhead_bytes.store(bytes.saturating_sub(self.rows_bytes.load(Relaxed) + waived), Relaxed);
    }

    fn rows_budget_bytes(&self) -> u64 {
        self.memory_budget_bytes.saturating_sub(self.overhead_bytes.load(Relaxed))
    }
}

/// Replaces one replica's part of a `total`. All data threads share that, so it is written only if it changes.
fn recount(total: &AtomicU64, before: u64, after: u64) {
    if before != after {
        total.fetch_add(after.wrapping_sub(before), Relaxed);
    }
}

/// Keeps the figures fresh, on a thread of its own because a sick disk can block the question.
pub(super) fn watch(server: Arc<Server>) -> Result<()> {
    let watch = move || {
        let (capacity, mut had) = (&server.capacity, Headroom::AMPLE);
        let mut is_starting = true;
        let mut room = HeldRoom::new(capacity.disk_reserve_bytes, server.config.batch_bytes);
        let mut next_release = host::now() + RELEASE_INTERVAL;
        loop {
            if host::now() >= next_release {
                host::release_freed_buffers();
                next_release = host::now() + RELEASE_INTERVAL;
            }
            if let Some(resident_bytes) = host::resident_bytes() {
                capacity.count_process(resident_bytes + server.buffers.unused_bytes() as u64);
            }
            let needs = DiskNeeds {
                // First, so that the figures are at least as new as the removal.
                has_removal: capacity.has_removal.swap(false, Acquire),
                rows_bytes: capacity.rows_bytes.load(Relaxed),
                unsaved_bytes: capacity.unsaved_bytes.load(Relaxed),
                compaction_bytes: capacity.compaction_bytes.load(Relaxed),
                is_starting,
                free_bytes: 0,
            };
            // For the next look, by which time their figures have come in.
            is_starting = is_starting
                && (!capacity.has_opened.load(Acquire)
                    || server
                        .all_replicas()
                        .iter()
                        .map(|it| it.summary().report)
                        .any(|it| it.rows == RowsHeld::Loading && !it.is_archive));
            let mut left_bytes = 0;
            server.data_dir.ballast.adjust(|held_bytes, free_bytes| {
                let next_bytes;
                (next_bytes, left_bytes) = room.adjust(held_bytes, DiskNeeds { free_bytes, ..needs });
                (next_bytes, room.is_lent())
            });
            capacity.disk_free_bytes.store(left_bytes, Relaxed);
            let (headroom, Usage { memory_bytes, disk_free_bytes, .. }) =
                (capacity.headroom(), capacity.usage());
            match headroom {
                _ if headroom == had => {}
                Headroom::AMPLE => tracing::info!(memory_bytes, disk_free_bytes, "there is room again"),
                Headroom { disk: false, .. } => {
                    tracing::error!(disk_free_bytes, "the disk is full: refusing writes")
                }
                _ => tracing::error!(memory_bytes, "the memory budget is spent: refusing writes"),
            }
            had = headroom;
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    std::thread::Builder::new().name("capacity".into()).spawn(watch)?;
    Ok(())
}
