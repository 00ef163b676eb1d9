//! Who gets the room for large replies when it is scarce.
//!
//! A slow reader shows itself only a second after it has got room, and comes back when it is disconnected. So readers
//! are ranked by what is known of them beforehand. While a better rank is about, each leaves it a quarter of the pool.
//!
//! Of a new reader nothing is known. If slow ones keep it from the room, it gets a [`Trial`], which takes none.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use embank_wire::Author;

/// For how long room is left to a rank after it has last asked for some.
const PRESENCE: Duration = Duration::from_secs(30);
/// For how long a job counts as slow. It may only have had a hitch, so the time starts short and grows with each relapse.
const FIRST_TERM: Duration = Duration::from_secs(10);
const TERM_GROWTH: u32 = 4;
const LONGEST_TERM: Duration = Duration::from_secs(160);
/// Any further jobs stay untried.
const MAX_SLOW_JOBS: usize = 4096;

/// What is expected of a reader, for one reply.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Rank {
    /// Its job has lately had a reader disconnected for being slow, and the reply is large.
    Slow,
    /// Only one of the two holds. So a small reply lets a slow job's sound host show that it is quick.
    Untried,
    /// Its connection has taken half as much in time, or neither holds.
    Quick,
}

/// A connection's chance to show that it is quick, by taking filler in place of the reply that it waits for.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Trial {
    #[default]
    NotNeeded,
    /// It has to take `goal_bytes` by the `deadline`.
    UnderWay { goal_bytes: usize, sent_bytes: usize, deadline: Instant },
    /// It gets no other, since filler takes from a link that is already full.
    Failed,
}

#[derive(Default)]
pub(super) struct Standings {
    /// For each rank: the room that it holds, and when it last asked for more.
    pub bytes: [usize; 3],
    asked_at: [Option<Instant>; 3],
    /// When each one's term began, and how long it is.
    slow_jobs: HashMap<Author, (Instant, Duration)>,
}

impl Standings {
    pub fn note_slow(&mut self, job: Author, now: Instant) {
        self.slow_jobs.retain(|_, (since, term)| now < *since + *term + LONGEST_TERM);
        let earlier = self.slow_jobs.get(&job);
        if !self.is_slow(job, now) && self.slow_jobs.len() < MAX_SLOW_JOBS {
            let term = earlier.map_or(FIRST_TERM, |(_, term)| LONGEST_TERM.min(*term * TERM_GROWTH));
            self.slow_jobs.insert(job, (now, term));
        }
    }

    pub fn is_slow(&self, job: Author, now: Instant) -> bool {
        self.slow_jobs.get(&job).is_some_and(|&(since, term)| now < since + term)
    }

    pub fn note_asking(&mut self, rank: Rank, now: Instant) {
        self.asked_at[rank as usize] = Some(now);
    }

    /// Whether a `rank` has to leave the rest of the pool to better ones. No reply is larger than a quarter of it.
    pub fn gives_way(&self, rank: Rank, pool_bytes: usize, now: Instant) -> bool {
        (rank as usize..Rank::Quick as usize).any(|rank| {
            self.bytes[..=rank].iter().sum::<usize>() >= pool_bytes / 4 * (2 + rank)
                && self.asked_at[rank + 1..].iter().flatten().any(|&at| now < at + PRESENCE)
        })
    }
}
