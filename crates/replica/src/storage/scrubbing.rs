//! When a replica reads its files back, to find damage before a restart needs them.

use embank_wire::Time;

use crate::interface::ReplicaConfig;

/// A step counts as at least this part of a block, so that many small files are not read in a rush.
const SMALLEST_STEP_PART: usize = 4;

/// Spreads the steps of a scrub evenly, so that it reads as much as the rows take in each period.
pub(crate) enum ScrubTimer {
    /// The files have just been read or written.
    Unset,
    At(Time),
    AwaitingDisk,
}

impl ScrubTimer {
    /// Whether the disk should be asked for a step now. The replica runs often enough not to need waking for it.
    pub fn poll(&mut self, now: Time, rows_bytes: u64, config: &ReplicaConfig) -> bool {
        match *self {
            Self::Unset => self.rest(now, config.batch_bytes, rows_bytes, config),
            Self::At(time) if time <= now => {
                *self = Self::AwaitingDisk;
                return true;
            }
            Self::At(_) | Self::AwaitingDisk => {}
        }
        false
    }

    /// Notes that a step has read so many `bytes`.
    pub fn rest(&mut self, now: Time, bytes: usize, rows_bytes: u64, config: &ReplicaConfig) {
        let bytes = bytes.max(config.batch_bytes / SMALLEST_STEP_PART);
        let share = bytes as f64 / rows_bytes.max(config.min_log_bytes) as f64;
        *self = Self::At(now + config.scrub_period.mul_f64(share));
    }
}
