//! The threads over which one large call is spread.

use std::sync::OnceLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Below this many rows, waking other threads costs more than they save.
pub(crate) const ROWS_WORTH_A_THREAD: usize = 8192;
/// The same where trainers share the cache. They all wait for a joint step, so their cores are free for it.
const JOINT_ROWS_WORTH_A_THREAD: usize = 4096;

/// A pool of threads, which starts when a call is first large enough to need it.
pub struct Threads {
    count: usize,
    /// The fewest rows of a step for which a table gets another partition.
    pub rows_a_partition: usize,
    /// The fewest rows for which a call uses the pool.
    rows_for_the_pool: usize,
    pool: OnceLock<Option<ThreadPool>>,
}

/// Whether the work under way runs on the pool, and so may be spread over it.
#[derive(Clone, Copy)]
pub(crate) struct Spread(bool);

impl Threads {
    /// With a `count` of 1, all work is done on the calling thread.
    pub fn new(count: usize) -> Self {
        Self::with_rows(count, ROWS_WORTH_A_THREAD)
    }

    /// The threads of a cache that several trainers share, which spreads smaller calls too.
    pub fn for_joint_steps(count: usize) -> Self {
        Self::with_rows(count, JOINT_ROWS_WORTH_A_THREAD)
    }

    fn with_rows(count: usize, rows_a_partition: usize) -> Self {
        Self {
            count: count.max(1),
            rows_a_partition,
            rows_for_the_pool: 2 * rows_a_partition,
            pool: OnceLock::new(),
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.count
    }

    /// Does `work` on so many `rows`, and returns when all of it is done.
    pub(crate) fn run<R: Send>(&self, rows: usize, work: impl FnOnce(Spread) -> R + Send) -> R {
        let start = || {
            let builder = ThreadPoolBuilder::new().thread_name(|i| format!("embank-cache-{i}"));
            builder.num_threads(self.count).build().ok()
        };
        let is_worth_it = self.count > 1 && rows >= self.rows_for_the_pool;
        match is_worth_it.then(|| self.pool.get_or_init(start)) {
            Some(Some(pool)) => pool.install(|| work(Spread(true))),
            _ => work(Spread(false)),
        }
    }
}

impl Spread {
    /// Does `work` on each item, and returns the results in order.
    pub fn map<T: Send, R: Send>(
        self,
        items: impl IntoIterator<Item = T>,
        work: impl Fn(T) -> R + Sync + Send,
    ) -> Vec<R> {
        match self.0 {
            true => Vec::from_iter(items).into_par_iter().map(work).collect(),
            false => items.into_iter().map(work).collect(),
        }
    }
}
