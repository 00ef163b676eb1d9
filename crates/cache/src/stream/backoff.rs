//! When to send again what a shard has refused or not answered.

use std::time::Duration;

use embank_wire::Time;

const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(64);
/// A large push that is refused again and again is repeated no faster than this, since its shard has to read each copy.
const REPEATED_BYTES_PER_MS: usize = 32 << 10;
/// A broken connection is reported, so this only covers a request that a live server dropped. It
/// doubles each time, or a slow link would be flooded with copies of what it is still carrying.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout is longer by the time that the unanswered bytes take at this speed, so repeating them can never
/// use more of a link than this. The speed is low because one link carries the streams of many workers and shards.
const SLOWEST_BYTES_PER_SECOND: u64 = 25_000;
const MAX_TIME_FOR_BYTES: Duration = Duration::from_secs(30);

/// The retry timers of one stream of requests.
#[derive(Default)]
pub(crate) struct Backoff {
    paused_until: Option<Time>,
    /// Since when answers have been awaited and none has come.
    silent_since: Option<Time>,
    /// The size of the requests that await answers, or of those answers.
    awaited_bytes: usize,
    pauses: u32,
    silences: u32,
}

impl Backoff {
    pub fn may_send(&mut self, now: Time) -> bool {
        self.paused_until.take_if(|until| *until <= now);
        self.paused_until.is_none()
    }

    pub fn sent(&mut self, now: Time, bytes: usize) {
        self.awaited_bytes += bytes;
        self.silent_since.get_or_insert(now);
    }

    /// A request succeeded. Others, of so many bytes, may still be `awaited`.
    pub fn answered(&mut self, now: Time, awaited: Option<usize>) {
        *self = Self {
            silent_since: awaited.map(|_| now),
            awaited_bytes: awaited.unwrap_or(0),
            ..Self::default()
        };
    }

    /// The silence so far does not count.
    pub fn renew(&mut self, now: Time) {
        self.silent_since = self.silent_since.map(|_| now);
    }

    /// A request was refused for the moment. The refusals of those sent with it share its pause.
    pub fn refused(&mut self, now: Time) {
        self.refused_with(now, 0);
    }

    /// The same, if so many `bytes` will be sent again after the pause.
    pub fn refused_with(&mut self, now: Time, bytes: usize) {
        if self.may_send(now) {
            let longest = LONGEST_PAUSE.max(Duration::from_millis((bytes / REPEATED_BYTES_PER_MS) as u64));
            self.paused_until = Some(now + longest.min(FIRST_PAUSE * (1 << self.pauses.min(16))));
            self.pauses = self.pauses.saturating_add(1);
        }
        (self.silent_since, self.awaited_bytes) = (Some(now), 0);
    }

    /// Whether to take all unanswered requests for lost.
    pub fn gives_up(&mut self, now: Time) -> bool {
        let overdue = self.overdue_at().is_some_and(|at| at <= now);
        if overdue {
            (self.silent_since, self.awaited_bytes) = (None, 0);
            self.silences += 1;
        }
        overdue
    }

    /// When one of the answers above next changes.
    pub fn deadline(&self) -> Option<Time> {
        self.paused_until.into_iter().chain(self.overdue_at()).min()
    }

    fn overdue_at(&self) -> Option<Time> {
        // It runs for every reply, so it counts in plain nanoseconds.
        let for_bytes = (self.awaited_bytes as u64).saturating_mul(1_000_000_000 / SLOWEST_BYTES_PER_SECOND);
        let first = FIRST_TIMEOUT.as_nanos() as u64;
        let timeout = (first << self.silences.min(8)) + for_bytes.min(MAX_TIME_FOR_BYTES.as_nanos() as u64);
        self.silent_since.map(|since| Time(since.0.saturating_add(timeout)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pause_after_many_refusals(bytes: usize) -> Duration {
        let (mut backoff, mut now, mut pause) = (Backoff::default(), Time(0), Duration::ZERO);
        for _ in 0..20 {
            now = now + pause;
            backoff.refused_with(now, bytes);
            pause = backoff.deadline().unwrap() - now;
        }
        pause
    }

    #[test]
    fn a_large_push_that_keeps_being_refused_is_repeated_more_rarely() {
        assert_eq!(pause_after_many_refusals(1 << 20), LONGEST_PAUSE);
        assert_eq!(pause_after_many_refusals(16 << 20), Duration::from_millis(512));
    }
}
