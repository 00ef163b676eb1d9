//! Keeping `flush_interval`.

use std::time::Duration;

use embank_planted::planted;
use embank_wire::Time;

/// A sweep that passes every slot within `flush_interval`, and sends what is buffered there.
///
/// It moves evenly from the start, so workers that begin together cause no wave when `flush_interval`
/// first runs out, and no row needs a timer of its own.
pub(crate) struct FlushTimer {
    tick_nanos: u64,
    /// The first tick that the sweep has not passed.
    next: u64,
}

impl FlushTimer {
    const TICKS_A_TURN: u64 = 2048;
    /// Updates move the sweep. A timer does so only when there has been none for this many ticks.
    const TICKS_IDLE: u64 = Self::TICKS_A_TURN / 32;
    const OVERDUE: Duration = Duration::from_secs(1);

    pub fn new(flush_interval: Duration) -> Self {
        // The rest of `flush_interval` is for the idle ticks, a late timer and the way to the socket.
        let turn = u64::try_from(flush_interval.as_nanos()).unwrap_or(u64::MAX) / 8 * 7;
        Self { tick_nanos: (turn / Self::TICKS_A_TURN).max(1), next: 0 }
    }

    /// Keeps this `flush_interval` instead, if it is shorter. The next move then passes every slot.
    pub fn shorten(&mut self, flush_interval: Duration) {
        let shorter = Self::new(flush_interval);
        if shorter.tick_nanos < self.tick_nanos {
            *self = shorter;
        }
    }

    pub fn deadline(&self) -> Time {
        Time((self.next + Self::TICKS_IDLE).saturating_mul(self.tick_nanos))
    }

    /// Whether it has stood still for a while, as it does in a pause of the process.
    pub fn is_overdue(&self, now: Time) -> bool {
        now - self.deadline() > Self::OVERDUE
    }

    /// Moves the sweep on while there is nothing for it to find.
    pub fn skip_to(&mut self, now: Time) {
        self.next = now.0 / self.tick_nanos + 1;
    }

    /// Moves the sweep, and returns those of so many `slots` that it passed.
    pub fn advance(&mut self, now: Time, slots: u32) -> impl Iterator<Item = u32> + use<> {
        let end = now.0 / self.tick_nanos + 1;
        planted!(Bug::FlushesInLockstep, let end = (end - 1) / Self::TICKS_A_TURN * Self::TICKS_A_TURN + 1);
        let start = std::mem::replace(&mut self.next, end).max(end.saturating_sub(Self::TICKS_A_TURN));
        (start..end).flat_map(move |tick| {
            // In this order a shard with fewer slots than a turn has ticks still spreads them over all of it.
            let first = (tick as u32).reverse_bits() >> (u32::BITS - Self::TICKS_A_TURN.ilog2());
            (first..slots).step_by(Self::TICKS_A_TURN as usize)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sweep_passes_the_slots_evenly() {
        let mut timer = FlushTimer::new(Duration::from_secs(30));
        let by_second = (1..=30).map(|second| timer.advance(Time(second * 1_000_000_000), 5000).count());
        assert!((167..250).contains(&by_second.max().unwrap()));
    }
}
