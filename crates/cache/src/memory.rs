//! Several caches under one limit on memory.
//!
//! Each cache gets what it can use, as long as that fits. When it does not, the limit is divided by how many
//! bytes of rows each has looked up lately. A cache that has to shrink evicts rows, and frees their memory once
//! their updates are acknowledged. Only then do the others get it.

use crate::cache::Cache;
use crate::config::{MAX_ROWS, bytes_per_row};
use crate::directory::Slot;
use crate::stats::PushCause;

/// Freeing memory takes time in proportion to the cache, so a cache may stay above its share by this factor.
const TOLERANCE: f64 = 1.125;

/// About what a table costs however few rows it has, in the cache and in its host; and what each shard adds.
const BYTES_PER_CACHE: usize = 32 << 10;
const BYTES_PER_SHARD: usize = 2 << 10;

/// Divides `total` bytes among `caches`, which are then no longer limited by their own [`crate::CacheConfig::bytes`].
/// What they need besides their rows counts against up to half of it.
///
/// Call it whenever one is opened or closed, and a few times a second while they are in use.
pub fn share_bytes(total: u64, caches: &mut [&mut Cache]) {
    let overhead: usize = caches.iter().map(|cache| cache.overhead_bytes()).sum();
    let total = total.saturating_sub(overhead as u64).max(total / 2);
    let is_active = caches.iter().any(|cache| cache.traffic.is_behind(cache.core.stats.distinct_rows));
    let claims: Vec<_> = caches.iter_mut().map(|cache| cache.claim(is_active)).collect();
    let shares = divide(total as f64, &claims);
    let mut free = total as f64;
    for (cache, &share) in caches.iter_mut().zip(&shares) {
        let used = cache.used_bytes().min(cache.allowed_bytes());
        cache.allow_bytes(if used > TOLERANCE * share { share } else { used });
        free -= cache.used_bytes();
    }
    for (cache, share) in caches.iter_mut().zip(shares) {
        let used = cache.used_bytes();
        let granted = (share - used).min(free).max(0.0);
        free -= granted;
        cache.allow_bytes(if granted > 0.0 { used + granted } else { cache.allowed_bytes() });
        cache.shrink();
    }
}

/// What one cache could use, and how much it deserves if not all can have that.
struct Claim {
    bytes: f64,
    weight: f64,
}

/// Weighted max-min fairness. What nobody claims is dealt out evenly, as room to grow into.
fn divide(mut left: f64, claims: &[Claim]) -> Vec<f64> {
    let mut order: Vec<_> = (0..claims.len()).collect();
    order.sort_by(|&a, &b| {
        (claims[a].bytes / claims[a].weight).total_cmp(&(claims[b].bytes / claims[b].weight))
    });
    let mut weight_left: f64 = claims.iter().map(|claim| claim.weight).sum();
    let mut shares = vec![0.0; claims.len()];
    for i in order {
        let Claim { bytes, weight } = claims[i];
        shares[i] = bytes.min(left * weight / weight_left.max(weight));
        (left, weight_left) = (left - shares[i], weight_left - weight);
    }
    shares.into_iter().map(|share| share + left / claims.len() as f64).collect()
}

impl Cache {
    fn claim(&mut self, is_any_active: bool) -> Claim {
        if is_any_active {
            self.traffic.catch_up(self.core.stats.distinct_rows);
        }
        let wanted_rows = 2 * (self.eviction.cached_rows() + self.steps.reserved_rows());
        Claim {
            bytes: wanted_rows as f64 * self.row_bytes(),
            weight: (self.traffic.recent_rows() + 1.0) * self.row_bytes(),
        }
    }

    fn overhead_bytes(&self) -> usize {
        let slack = self.core.directory.slack_bytes() + self.core.values.slack_bytes();
        BYTES_PER_CACHE + BYTES_PER_SHARD * self.core.shards as usize + slack
    }

    fn row_bytes(&self) -> f64 {
        bytes_per_row(&self.core.spec) as f64
    }

    fn allowed_bytes(&self) -> f64 {
        self.core.capacity as f64 * self.row_bytes()
    }

    /// The memory that it has taken, or the least capacity at which it would evict nothing if that is more.
    fn used_bytes(&self) -> f64 {
        let (cached, capacity) = (self.eviction.cached_rows(), self.core.capacity);
        let needed = (cached + self.steps.reserved_rows().min(cached)).min(capacity);
        self.core.directory.slots().max(needed) as f64 * self.row_bytes()
    }

    fn allow_bytes(&mut self, bytes: f64) {
        if self.core.is_caching() {
            self.core.capacity = ((bytes / self.row_bytes()) as usize).min(MAX_ROWS);
        }
    }

    /// Evicts down to the capacity, and frees the memory beyond it once no row needs that.
    fn shrink(&mut self) {
        self.eviction.fit_sightings(self.core.capacity);
        self.evict();
        let (limit, core) = (self.core.capacity, &mut self.core);
        if core.directory.slots() as f64 <= TOLERANCE * limit as f64 || core.directory.rows() > limit {
            return;
        }
        // A row's turn at the flush timer follows from its slot.
        for slot in core.directory.dirty_slots(limit, 1) {
            self.writes.make_due(core, slot, PushCause::Evicted);
        }
        let moved_to = core.directory.compact(limit, |from, to| core.values.move_row(from, to));
        core.values.truncate(limit);
        let slots = self.steps.slots_mut().chain(self.reads.slots_mut()).chain(self.writes.slots_mut());
        slots
            .filter(|slot| **slot >= limit as Slot)
            .for_each(|slot| *slot = moved_to[*slot as usize - limit]);
    }
}
