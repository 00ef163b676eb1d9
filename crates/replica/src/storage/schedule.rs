//! How long a replica's log may grow before a flush begins.
//!
//! A row that changes many times between two flushes is written once, so a longer log means fewer writes. It costs disk
//! space, and time in a restart. Each of those bounds it.

use std::time::Duration;

use embank_rows::mix;
use embank_shard::LogEntry;
use embank_wire::Time;

use crate::interface::ReplicaConfig;

/// A flush ends before the log has grown to so many intervals, or else writes wait for it.
const MOST_INTERVALS: f64 = 1.75;
/// On a disk that is short of room, a flush begins after this part of [`ReplicaConfig::min_log_bytes`].
const LOW_DISK_PART: u64 = 8;
/// An interval takes at most this part of the spare disk. The rest is for the log and the garbage that come during its flush.
const SPARE_DISK_PART: f64 = 3.0;
/// That shortens it to no less than this share of the rows' size. Below it, more writes buy hardly any room.
const TIGHT_DISK_SHARE: f64 = 0.2;
/// While a shard is idle, the log that it takes to begin a flush falls to [`ReplicaConfig::min_log_bytes`] in this time.
/// So a pause for an evaluation seldom adds a flush.
const IDLE_TIME: Duration = Duration::from_secs(300);
/// It is idle for as long as its log has grown by less than this part of the same.
const IDLE_PART: u64 = 128;

/// About what a replay takes on one core: for a push, for a row, and for each float of its values and state.
const PUSH_NS: usize = 2000;
const ROW_NS: usize = 200;
const FLOAT_NS: usize = 2;

pub(crate) struct FlushSchedule {
    /// Shortens the intervals, so that a server's shards, and a shard's two copies, do not all write at once.
    jitter: u64,
    /// See [`crate::Replica::set_spare_disk`].
    pub spare_disk_bytes: u64,
    /// The size of the entries that were applied since the latest flush began, and what replaying them would take.
    applied_bytes: u64,
    replay: Duration,
    /// When the shard was last seen at work, and how many bytes had been logged by then.
    busy_at: (Time, u64),
}

impl FlushSchedule {
    pub fn new(seed: u64) -> Self {
        let (applied_bytes, replay, busy_at) = Default::default();
        Self { jitter: mix(seed), spare_disk_bytes: u64::MAX, applied_bytes, replay, busy_at }
    }

    pub fn note_applied(&mut self, entry: &LogEntry, bytes: usize) {
        let blocks = entry.pushes().iter().flat_map(|push| push.rows.blocks());
        let rows_ns =
            blocks.map(|it| it.count() * (ROW_NS + FLOAT_NS * (it.shape.dim + it.shape.state_floats)));
        self.replay += Duration::from_nanos((PUSH_NS * entry.pushes().len() + rows_ns.sum::<usize>()) as u64);
        self.applied_bytes += bytes as u64;
    }

    pub fn note_flush(&mut self) {
        (self.applied_bytes, self.replay) = Default::default();
    }

    /// The bytes of log from one flush to the next, in a busy shard.
    pub fn interval(&self, rows_bytes: u64, is_disk_low: bool, config: &ReplicaConfig) -> u64 {
        let by_share = rows_bytes as f64 * config.log_share;
        let by_disk =
            (self.spare_disk_bytes as f64 / SPARE_DISK_PART).max(rows_bytes as f64 * TIGHT_DISK_SHARE);
        let mut interval = match is_disk_low {
            true => config.min_log_bytes / LOW_DISK_PART,
            false => config.min_log_bytes.max(by_share.min(by_disk) as u64),
        };
        if !self.replay.is_zero() {
            let times = config.max_replay.div_duration_f64(self.replay) / MOST_INTERVALS;
            interval = interval.min((self.applied_bytes as f64 * times) as u64);
        }
        (interval - (interval as f64 * (self.jitter % 32) as f64 / 256.0) as u64).max(1)
    }

    /// The bytes of log with which a flush begins `now`, when so many have been `logged` in all.
    pub fn shortened_if_idle(
        &mut self,
        interval: u64,
        now: Time,
        logged: u64,
        config: &ReplicaConfig,
    ) -> u64 {
        if logged > self.busy_at.1 + config.min_log_bytes / IDLE_PART {
            self.busy_at = (now, logged);
        }
        let share_left = IDLE_TIME.saturating_sub(now - self.busy_at.0).div_duration_f64(IDLE_TIME);
        interval.min(config.min_log_bytes.max((interval as f64 * share_left) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    fn schedule() -> FlushSchedule {
        FlushSchedule { jitter: 0, ..FlushSchedule::new(0) }
    }

    #[test]
    fn the_log_shortens_to_a_fifth_of_the_rows_as_the_disk_fills() {
        let interval = |spare_gib| {
            FlushSchedule { spare_disk_bytes: spare_gib * GIB, ..schedule() }.interval(
                10 * GIB,
                false,
                &ReplicaConfig::default(),
            )
        };
        assert_eq!([1000, 30, 15, 6, 0].map(interval), [10, 10, 5, 2, 2].map(|it| it * GIB));
    }

    #[test]
    fn entries_that_are_slow_to_replay_shorten_it_whatever_the_rows_take() {
        let config = ReplicaConfig { max_replay: Duration::from_secs(70), ..ReplicaConfig::default() };
        let mut slow = FlushSchedule { applied_bytes: GIB, replay: Duration::from_secs(20), ..schedule() };
        assert_eq!(slow.interval(100 * GIB, false, &config), 2 * GIB);
        slow.note_flush();
        assert_eq!(slow.interval(100 * GIB, false, &config), 100 * GIB);
    }

    #[test]
    fn a_trickle_of_entries_counts_as_idle_and_work_ends_that() {
        let (mut schedule, config) = (schedule(), ReplicaConfig::default());
        let looks = [(1000, GIB), (1150, GIB + 9000), (1400, GIB + 20_000), (1401, 2 * GIB)];
        let due = looks.map(|(seconds, logged)| {
            schedule.shortened_if_idle(8 * GIB, Time(0) + Duration::from_secs(seconds), logged, &config)
        });
        assert_eq!(due, [8 * GIB, 4 * GIB, config.min_log_bytes, 8 * GIB]);
    }
}
