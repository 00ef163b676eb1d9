//! Whether the server has the memory and the disk for more writes.
//!
//! Both are judged early and with a margin, because an entry that is in the log has to be applied.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use anyhow::Result;
use embank_placement::Space;
use embank_replica::Headroom;
use embank_wire::status::Usage;

use super::Server;
use crate::host;

/// The disk's reserve has to last this long at the rate of the logs.
const DISK_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Capacity {
    memory_budget_bytes: u64,
    disk_reserve_bytes: u64,
    replicas: AtomicUsize,
    memory_bytes: AtomicU64,
    disk_free_bytes: AtomicU64,
}

impl Capacity {
    pub fn new(folder: &Path, memory_budget_bytes: u64, disk_reserve_bytes: u64) -> Result<Capacity> {
        let disk_free_bytes = host::free_disk_bytes(folder)?.into();
        Ok(Capacity {
            memory_budget_bytes,
            disk_reserve_bytes,
            replicas: 0.into(),
            memory_bytes: 0.into(),
            disk_free_bytes,
        })
    }

    pub fn headroom(&self) -> Headroom {
        Headroom {
            memory: self.memory_bytes.load(Relaxed) < self.memory_budget_bytes,
            disk: self.disk_free_bytes.load(Relaxed) > self.disk_reserve_bytes,
        }
    }

    pub fn usage(&self) -> Usage {
        Usage {
            memory_bytes: self.memory_bytes.load(Relaxed),
            memory_budget_bytes: self.memory_budget_bytes,
            disk_free_bytes: self.disk_free_bytes.load(Relaxed),
            full: self.headroom() != Headroom::AMPLE,
        }
    }

    pub fn free_space(&self) -> Space {
        Space {
            memory_budget_bytes: self.memory_budget_bytes,
            memory_bytes: self.free_memory_bytes(),
            disk_bytes: self.disk_free_bytes.load(Relaxed).saturating_sub(self.disk_reserve_bytes),
        }
    }

    pub fn free_memory_bytes(&self) -> u64 {
        self.memory_budget_bytes.saturating_sub(self.memory_bytes.load(Relaxed))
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
        if before != after {
            self.memory_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }

    /// Extents may use part of the reserve, since saving rows lets a log be trimmed.
    pub fn extent_reserve_bytes(&self) -> u64 {
        self.disk_reserve_bytes / 4
    }
}

/// Keeps the figure for the disk fresh, on a thread of its own because a sick disk can block the question.
pub(super) fn watch_disk(server: Arc<Server>) -> Result<()> {
    let watch = move || {
        let (capacity, mut had) = (&server.capacity, Headroom::AMPLE);
        loop {
            capacity
                .disk_free_bytes
                .store(host::free_disk_bytes(server.data_dir.path()).unwrap_or(0), Relaxed);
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
            std::thread::sleep(DISK_POLL_INTERVAL);
        }
    };
    std::thread::Builder::new().name("disk-space".into()).spawn(watch)?;
    Ok(())
}
