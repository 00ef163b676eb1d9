//! How long a replica may go without a turn before its server counts as hung, and loses its shards.
//!
//! One turn of honest work can outlast any fixed limit, as a round of millions of rows does on a crowded machine. Its
//! hosts would then send it to one primary after another, for ever. So a server whose replica runs again after passing
//! the limit doubles it. It goes back to the usual limit once no turn has been that long for a while.

use std::time::Duration;

use embank_wire::Time;

/// The usual limit, in failure timeouts. A busy machine is seldom that late.
const HANG_TIMEOUTS: u32 = 4;
const SHORTEST_HANG: Duration = Duration::from_secs(4);
/// How long a raised limit lasts after the last turn that needed it.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(crate) struct HangLimit {
    doublings: u32,
    /// When a replica had last stood still for the usual limit.
    needed_at: Time,
    was_passed: bool,
}

impl HangLimit {
    /// Whether the server is hung `now`, when one of its replicas has stood still for a `stall`.
    pub fn is_passed_by(&mut self, stall: Duration, now: Time, failure_timeout: Duration) -> bool {
        let usual = (failure_timeout * HANG_TIMEOUTS).max(SHORTEST_HANG);
        if stall >= usual {
            self.needed_at = now;
        } else if now >= self.needed_at + MEMORY {
            self.doublings = 0;
        }
        let is_passed = stall >= usual.saturating_mul(2u32.saturating_pow(self.doublings));
        self.doublings += u32::from(std::mem::replace(&mut self.was_passed, is_passed) && !is_passed);
        is_passed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A replica takes turns of so many seconds. Returns after how many of each the server was hung, if it was.
    fn hung_after(turns: impl IntoIterator<Item = u32>) -> Vec<Option<u32>> {
        let (mut limit, mut now) = (HangLimit::default(), Time::default());
        let mut is_hung = |stall: &u32| {
            now = now + SECOND;
            limit.is_passed_by(SECOND * *stall, now, SECOND)
        };
        turns.into_iter().map(|seconds| (0..=seconds).filter(&mut is_hung).min()).collect()
    }

    #[test]
    fn work_that_is_repeated_soon_passes_however_long_it_takes() {
        assert_eq!(hung_after([20; 500]), [vec![Some(4), Some(8), Some(16)], vec![None; 497]].concat());
    }

    #[test]
    fn a_replica_that_never_runs_again_is_still_found() {
        assert_eq!(hung_after([1000, 1000]), [Some(4), Some(8)]);
    }

    #[test]
    fn the_usual_limit_returns_after_a_time_of_short_turns() {
        let turns = [vec![6], vec![1; 300], vec![6]].concat();
        assert_eq!(hung_after(turns).last(), Some(&Some(4)));
    }
}
