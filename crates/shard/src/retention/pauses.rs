//! A table's *training time*: its shard's time, less the pauses in which nobody trained the table. Rows age by it.
//!
//! The time stands still from the last tick at which the table was trained. Only when training goes on is it known what
//! that break was. A short one is part of training, and counts in full. A pause counts for so little that it costs no
//! row much of its life, but not for nothing, or a table that is trained in rare bursts would grow for ever.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A longer break is a pause. A shard that gets none of a table's rows hears of its training less often than that does.
const LONGEST_BREAK: Duration = Duration::from_secs(120);
/// So is one of over one part in this many of the table's `ttl`.
const BREAK_PART: u32 = 4;
/// A pause counts for one part in this many of the `ttl`, and at most as the longest break.
const PAUSE_PART: u32 = 16;
/// Beyond so many, some rows count as younger than they are.
const MAX_PAUSES: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pauses {
    /// Oldest first. Some may be forgotten, but never the latest.
    past: Vec<Pause>,
    /// The shard's time at which the present break began.
    idle_since_ms: Option<u64>,
}

/// A stretch of the shard's time, and the training time all through it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Pause {
    start_ms: u64,
    end_ms: u64,
    trained_ms: u64,
}

impl Pauses {
    pub const NONE: &Self = &Self { past: Vec::new(), idle_since_ms: None };

    /// The training time at this time of the shard's. It is too late if a pause around then has been forgotten.
    #[inline]
    pub fn time_ms(&self, shard_ms: u64) -> u64 {
        let (shard_ms, before, next) = self.around(shard_ms);
        let unbroken = before.trained_ms.saturating_add(shard_ms.saturating_sub(before.end_ms));
        next.map_or(unbroken, |next| unbroken.min(next.trained_ms))
    }

    /// The same, but never too late.
    pub fn least_time_ms(&self, shard_ms: u64) -> u64 {
        match self.around(shard_ms) {
            (shard_ms, before, Some(next)) => {
                next.trained_ms.saturating_sub(next.start_ms.saturating_sub(shard_ms)).max(before.trained_ms)
            }
            _ => self.time_ms(shard_ms),
        }
    }

    /// How long the present break has lasted.
    pub fn idle_ms(&self, now_ms: u64) -> u64 {
        self.idle_since_ms.map_or(0, |since_ms| now_ms.saturating_sub(since_ms))
    }

    /// Notes that nobody has trained the table after this time of the shard's.
    pub fn note_idle(&mut self, since_ms: u64) {
        self.idle_since_ms.get_or_insert(since_ms);
    }

    /// Ends the present break, if there is one.
    pub fn note_training(&mut self, now_ms: u64, ttl: Option<Duration>) {
        let Some(since_ms) = self.idle_since_ms.take() else { return };
        let part_ms =
            |part| ttl.map_or(LONGEST_BREAK, |ttl| LONGEST_BREAK.min(ttl / part)).as_millis() as u64;
        if now_ms.saturating_sub(since_ms) > part_ms(BREAK_PART) {
            self.add(since_ms + part_ms(PAUSE_PART), now_ms);
        }
    }

    fn add(&mut self, start_ms: u64, now_ms: u64) {
        self.past.push(Pause { start_ms, end_ms: now_ms, trained_ms: self.time_ms(start_ms) });
        if self.past.len() > MAX_PAUSES {
            let now_ms = self.time_ms(now_ms);
            let gap_for_its_age = |&i: &usize| {
                let (before, after) = (self.past[i - 1].trained_ms, self.past[i + 1].trained_ms);
                super::ages::gap_for_its_age(before, after, now_ms)
            };
            self.past.remove((1..MAX_PAUSES).min_by_key(gap_for_its_age).expect("there are many"));
        }
    }

    /// A time, held back to the start of the present break, with the last pause that had ended by then and the next.
    #[inline]
    fn around(&self, shard_ms: u64) -> (u64, Pause, Option<&Pause>) {
        let shard_ms = self.idle_since_ms.map_or(shard_ms, |since_ms| shard_ms.min(since_ms));
        let (before, after) = self.past.split_at(self.past.partition_point(|it| it.end_ms <= shard_ms));
        (shard_ms, before.last().copied().unwrap_or_default(), after.first())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_pauses_take_little_room_and_never_make_a_row_older_than_it_is() {
        const HOUR_MS: u64 = 3_600_000;
        let (mut pauses, days) = (Pauses::default(), 1000);
        for day in 0..days {
            pauses.note_idle((24 * day + 1) * HOUR_MS);
            pauses.note_training(24 * (day + 1) * HOUR_MS, None);
        }
        assert_eq!(pauses.past.len(), MAX_PAUSES);
        let day_ms = HOUR_MS + LONGEST_BREAK.as_millis() as u64;
        assert_eq!(pauses.time_ms(24 * days * HOUR_MS), days * day_ms);
        for day in 0..days {
            let (shard_ms, true_ms) = (24 * day * HOUR_MS + 1000, day * day_ms + 1000);
            let error_ms = (days * day_ms - true_ms) / 5;
            assert!((true_ms..=true_ms + error_ms).contains(&pauses.time_ms(shard_ms)), "day {day}");
            assert!(pauses.least_time_ms(shard_ms) <= true_ms, "day {day}");
        }
    }
}
