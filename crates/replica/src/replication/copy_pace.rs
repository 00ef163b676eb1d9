//! How fast a copy goes: it takes what training leaves of a link, and at least a set share of it.
//!
//! Pushes and reads wait behind whatever of the copy is queued on the link. So, as in LEDBAT, a window bounds the
//! bytes on their way, and grows only while they are acknowledged nearly as fast as they ever were.
//! A busy processor or disk delays them too, with the same effect.
//!
//! By itself that rule would never end a copy on a link that is full, or merely jittery. So a copy stops giving way
//! whenever it is behind either of two least speeds. One is that of the shard's log, which on a full link is a share
//! of the link. The other is a share of the best speed that it has seen, which a long copy finds out by a sprint.
//!
//! While a shard has only one whole copy, the next loss would be for good. That copy may therefore keep a longer queue,
//! so that a busy processor or disk does not hold it back.

use std::time::Duration;

use embank_wire::Time;

use crate::interface::{ReplicaConfig, time_for};

/// The queue that a copy may cause while it gives way, and while it does not.
const GENTLE_DELAY: Duration = Duration::from_millis(1);
const URGENT_DELAY: Duration = Duration::from_millis(100);
/// The queue that a copy of a shard's last whole copy may cause while it gives way.
const LAST_COPY_DELAY: Duration = Duration::from_millis(10);
/// Half a millisecond of a link of 1 Gbit/s.
const MIN_WINDOW_BYTES: usize = 64 << 10;
/// The speed is measured over spans of this length.
const SPAN: Duration = Duration::from_millis(150);
/// After this long a copy sprints once, until a span is not this much faster than all before it.
const SPRINT_AFTER: Duration = Duration::from_secs(3);
const SPRINT_GROWTH: f64 = 1.25;
/// A shard counts as in use for this long after each request.
const IN_USE_FOR: Duration = Duration::from_secs(1);
/// A copy keeps one part in this many of its best speed.
const BEST_SPEED_PART: f64 = 5.0;
/// Timers are too coarse for the gaps between small blocks, so a start that is this late is made up for.
const TIMER_SLACK: Duration = Duration::from_millis(2);

pub(crate) struct CopyPace {
    /// Whether no other holder has the rows.
    pub is_last_copy: bool,
    window_bytes: usize,
    in_flight_bytes: usize,
    shortest_round_trip: Duration,
    /// The next block is due at this time, going by the highest pace that is allowed.
    due: Time,
    began: Time,
    delivered_bytes: u64,
    /// When the current span began, and `delivered_bytes` then.
    span: (Time, u64),
    best_bytes_per_s: f64,
    has_sprinted: bool,
    /// What the shard had logged when the copy began, and its latest counts.
    logged_before: u64,
    logged_bytes: u64,
    reads: u64,
    in_use_until: Time,
}

impl CopyPace {
    /// The shard has logged so many bytes and taken so many reads so far.
    pub fn new(now: Time, logged_bytes: u64, reads: u64, config: &ReplicaConfig) -> Self {
        Self {
            is_last_copy: false,
            window_bytes: min_window_bytes(config),
            in_flight_bytes: 0,
            shortest_round_trip: Duration::MAX,
            due: now,
            began: now,
            delivered_bytes: 0,
            span: (now, 0),
            best_bytes_per_s: 0.0,
            has_sprinted: false,
            logged_before: logged_bytes,
            logged_bytes,
            reads,
            in_use_until: now,
        }
    }

    /// The size of the next block.
    pub fn block_bytes(&self, config: &ReplicaConfig) -> usize {
        config.batch_bytes.min(self.window_bytes / 2)
    }

    /// When the next block may be sent, unless an acknowledgement has to come first.
    pub fn next_block_at(&self, config: &ReplicaConfig) -> Option<Time> {
        let has_room = self.in_flight_bytes + self.block_bytes(config) / 2 < self.window_bytes;
        has_room.then_some(self.due)
    }

    pub fn note_sent(&mut self, now: Time, bytes: usize, config: &ReplicaConfig) {
        self.in_flight_bytes += bytes;
        let earliest = Time(now.0.saturating_sub(TIMER_SLACK.as_nanos() as u64));
        self.due = self.due.max(earliest) + time_for(bytes, config.copy_bytes_per_s);
    }

    /// Takes the shard's latest counts. An idle shard has nothing to give way to.
    pub fn note_work(&mut self, now: Time, logged_bytes: u64, reads: u64) {
        if (logged_bytes, reads) != (self.logged_bytes, self.reads) {
            (self.logged_bytes, self.reads) = (logged_bytes, reads);
            self.in_use_until = now + IN_USE_FOR;
        }
    }

    /// Notes that a block of so many `bytes`, which was sent at `sent_at`, has been acknowledged.
    pub fn note_delivered(&mut self, now: Time, bytes: usize, sent_at: Time, config: &ReplicaConfig) {
        self.in_flight_bytes -= bytes;
        self.delivered_bytes += bytes as u64;
        if now >= self.span.0 + SPAN {
            let (since, before) = std::mem::replace(&mut self.span, (now, self.delivered_bytes));
            let speed = (self.delivered_bytes - before) as f64 / (now - since).as_secs_f64();
            self.has_sprinted |= self.is_sprinting(since) && speed < SPRINT_GROWTH * self.best_bytes_per_s;
            self.best_bytes_per_s = self.best_bytes_per_s.max(speed);
        }
        let round_trip = (now - sent_at).max(Duration::from_micros(1));
        self.shortest_round_trip = self.shortest_round_trip.min(round_trip);
        let gentle_delay = if self.is_last_copy { LAST_COPY_DELAY } else { GENTLE_DELAY };
        let goal = self.shortest_round_trip + if self.gives_way(now) { gentle_delay } else { URGENT_DELAY };
        // Over one round trip this scales the window to the goal, but no more than doubles it.
        let growth = goal.div_duration_f64(round_trip).min(2.0) - 1.0;
        let wanted = self.window_bytes as f64 + growth * bytes as f64;
        self.window_bytes = (wanted as usize).min(config.window_bytes).max(min_window_bytes(config));
    }

    fn is_sprinting(&self, at: Time) -> bool {
        !self.has_sprinted && at >= self.began + SPRINT_AFTER
    }

    fn gives_way(&self, now: Time) -> bool {
        let by_speed = self.best_bytes_per_s / BEST_SPEED_PART * (now - self.began).as_secs_f64();
        let by_log = self.logged_bytes - self.logged_before;
        now < self.in_use_until
            && !self.is_sprinting(now)
            && self.delivered_bytes >= by_log.max(by_speed as u64)
    }
}

fn min_window_bytes(config: &ReplicaConfig) -> usize {
    MIN_WINDOW_BYTES.min(8 * config.batch_bytes)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const LINK_BYTES_PER_S: u64 = 125_000_000;
    const TICK: Duration = Duration::from_micros(50);

    /// Copies for a minute over a link with one queue, whose acknowledgements are up to `jitter_us` late.
    /// Training sends `burst_bytes` 20 ms after its last burst has arrived. Returns the shares of the link that
    /// the copy and training got.
    fn share_link(burst_bytes: usize, jitter_us: u64) -> (f64, f64) {
        share_link_as(false, burst_bytes, jitter_us)
    }

    fn share_link_as(is_last_copy: bool, burst_bytes: usize, jitter_us: u64) -> (f64, f64) {
        let (config, mut now) = (ReplicaConfig::default(), Time(0));
        let (mut pace, mut acks) = (CopyPace::new(now, 0, 0, &config), VecDeque::new());
        pace.is_last_copy = is_last_copy;
        let (mut link_free_at, mut next_burst, mut trained_bytes) = (now, now, 0);
        while now < Time(0) + Duration::from_secs(60) {
            now = now + TICK;
            let mut send = |bytes| {
                link_free_at = link_free_at.max(now) + time_for(bytes, LINK_BYTES_PER_S);
                link_free_at + Duration::from_micros(200)
            };
            if now >= next_burst {
                next_burst = send(burst_bytes) + Duration::from_millis(20);
                trained_bytes += burst_bytes as u64;
            }
            // The link carries the logs of eight copies.
            pace.note_work(now, trained_bytes / 8, 0);
            while let Some((_, bytes, sent_at)) = acks.pop_front_if(|ack: &mut (Time, _, _)| ack.0 <= now) {
                pace.note_delivered(now, bytes, sent_at, &config);
            }
            while pace.next_block_at(&config).is_some_and(|at| at <= now) {
                let bytes = pace.block_bytes(&config);
                let jitter = Duration::from_micros(embank_rows::mix(now.0) % (jitter_us + 1));
                pace.note_sent(now, bytes, &config);
                acks.push_back((send(bytes) + jitter, bytes, now));
            }
        }
        let share = |bytes| bytes as f64 / (60 * LINK_BYTES_PER_S) as f64;
        (share(pace.delivered_bytes), share(trained_bytes))
    }

    #[test]
    fn a_copy_takes_all_of_an_idle_link_even_a_jittery_one() {
        assert!(share_link(0, 0).0 > 0.95 && share_link(0, 20_000).0 > 0.95);
    }

    #[test]
    fn training_that_needs_a_third_of_the_link_keeps_nine_tenths_of_its_speed() {
        let (copy, training) = share_link(1_250_000, 0);
        assert!(copy > 0.125 && training > 0.9 / 3.0, "{copy} {training}");
    }

    #[test]
    fn a_last_copy_takes_a_link_that_is_only_jittery_and_leaves_training_most_of_its_speed() {
        assert!(share_link(1000, 5000).0 < 0.5 && share_link_as(true, 1000, 5000).0 > 0.9);
        let (copy, training) = share_link_as(true, 1_250_000, 0);
        assert!(copy > 0.6 && training > 0.7 / 3.0, "{copy} {training}");
    }

    #[test]
    fn a_copy_keeps_a_sixteenth_of_a_link_that_is_full_or_jittery() {
        for (copy, _) in [share_link(12_000_000, 0), share_link(1000, 20_000)] {
            assert!((0.0625..0.3).contains(&copy), "{copy}");
        }
    }
}
