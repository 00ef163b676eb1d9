//! How much of a copy may be on its way at once, so that it takes what training leaves of a link.
//!
//! Pushes and reads wait behind whatever of the copy is queued on the link. So, as in LEDBAT, the window grows only
//! while chunks are acknowledged nearly as fast as they ever were, and shrinks once they start to queue. The delay
//! also rises if the follower's processor or disk is the limit, so the copy gives way there too.

use std::time::Duration;

use crate::interface::ReplicaConfig;

fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

pub(crate) struct CopyWindow {
    bytes: f64,
    shortest_round_trip: Duration,
    target: Duration,
    min_bytes: usize,
    pub share: f64,
    rest: f64,
}

impl CopyWindow {
    pub fn new(config: &ReplicaConfig) -> Self {
        let min_bytes = (knob("K_MIN", 128.0) as usize * 1024).min(8 * config.batch_bytes);
        Self {
            bytes: min_bytes as f64,
            shortest_round_trip: Duration::MAX,
            target: Duration::from_secs_f64(knob("K_TARGET", 2.0) / 1e3),
            min_bytes,
            rest: knob("K_REST", 0.0),
            share: knob("K_SHARE", 0.5),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    /// Notes that a chunk of so many `bytes` was acknowledged after `round_trip`.
    pub fn handle_ack(&mut self, bytes: usize, round_trip: Duration, config: &ReplicaConfig) -> Duration {
        self.shortest_round_trip = self.shortest_round_trip.min(round_trip);
        let goal = self.shortest_round_trip + self.target;
        let growth = (goal.as_secs_f64() / round_trip.as_secs_f64().max(1e-6)).min(2.0) - 1.0;
        let max_bytes = config.window_bytes.max(self.min_bytes);
        self.bytes = (self.bytes + growth * bytes as f64).clamp(self.min_bytes as f64, max_bytes as f64);
        if self.bytes() > self.min_bytes {
            Duration::ZERO
        } else {
            round_trip.saturating_sub(goal).mul_f64(self.rest).min(Duration::from_millis(50))
        }
    }
}
