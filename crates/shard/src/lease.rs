//! The calendar: in which steps a row is due, and so for how long a host may keep it. `journal/leases.md` has the runs.
//!
//! Holding a row's gradients back is gradient accumulation, with a batch size for each row. After each of its steps:
//!
//! ```text
//! batch  = min(past, slack x sqrt(hosts x past) / max(peak rate x sqrt(dim), LEAST_STEP))
//! pace   = the occurrences just applied / the steps since it last moved
//! period = the largest power of two up to (batch - hosts) / pace, from 1 to twice the old period
//! ```
//!
//! `past` counts all of the row's occurrences, and no period is longer than [`Staleness::longest_lease`]. The row is
//! due when `(step + hash(id)) % period == 0`. All of this follows from the log and the step's number: a read changes
//! nothing, so a failover loses nothing.

use embank_planted::planted;
use embank_rows::{RowId, TableSpec};
use embank_store::RowHeader;
use embank_wire::transfer::RoundHistory;
use embank_wire::{RowLease, Staleness, Step};
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

/// A table whose first steps are shorter than this gets no longer leases for it. On data whose best rate is low,
/// they cost up to 0.7% of log loss.
const LEAST_STEP: f32 = 0.16;
/// A row is urgent if one step brings it this share of its batch.
const URGENT_SHARE: f32 = 0.08;
/// Makes a row's due steps independent of its shard.
const PHASE_SALT: u64 = 0x1ea5e;

/// The low bits of [`RowUsage::moved_at_and_period`] hold the period.
const PERIOD_BITS: u32 = 4;

/// The part of a row's header that its calendar follows from. All zero is a row that has been in no round.
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct RowUsage {
    /// How often the row has ever occurred.
    past: f32,
    /// How often it occurs in a step, on all hosts together. 0 until its first round.
    pace: f32,
    /// The low bits of the step of its last round, and then log2 of its period.
    moved_at_and_period: u32,
}

impl RowUsage {
    #[inline]
    pub fn of(header: &RowHeader) -> Self {
        transmute!(header.usage)
    }

    /// Itself, unless it came from a damaged file.
    pub fn checked(self) -> Self {
        let is_sound = [self.past, self.pace].iter().all(|x| (0.0..f32::INFINITY).contains(x));
        if is_sound { self } else { Self::default() }
    }

    /// A plain push has no step, so it only makes the row older.
    #[inline]
    pub fn after_plain_push(self, occurrences: u32) -> Self {
        Self { past: self.past + occurrences as f32, ..self }
    }

    #[inline]
    fn period_log2(self) -> u32 {
        self.moved_at_and_period % (1 << PERIOD_BITS)
    }

    /// How long before `step` the row last moved, unless it never has, or did so in a job that had counted further.
    #[inline]
    fn steps_since_move(self, step: Step) -> Option<u32> {
        let moved_at = self.moved_at_and_period >> PERIOD_BITS;
        let steps = ((step.0 as u32).wrapping_sub(moved_at) << PERIOD_BITS) as i32 >> PERIOD_BITS;
        (self.pace > 0.0 && steps > 0).then_some(steps as u32)
    }
}

impl From<RowUsage> for [u8; 12] {
    #[inline]
    fn from(usage: RowUsage) -> Self {
        transmute!(usage)
    }
}

/// The rule for one table, as its rounds so far have set it.
#[derive(Clone, Copy)]
pub(crate) struct Calendar {
    /// 0 if training is exact.
    longest: u32,
    is_adaptive: bool,
    hosts: f32,
    /// A mature row's batch, over the root of its past.
    batch_scale: f32,
}

impl Calendar {
    pub fn new(spec: &TableSpec, staleness: &Staleness, history: &RoundHistory) -> Self {
        let hosts = history.hosts.max(1) as f32;
        let first_step = (history.peak_rate * (spec.dim as f32).sqrt()).max(LEAST_STEP);
        Self {
            longest: staleness.longest_lease(&spec.optimizer),
            is_adaptive: staleness.adaptive,
            hosts,
            batch_scale: staleness.slack_under(&spec.optimizer) * hosts.sqrt() / first_step,
        }
    }

    /// How many steps' gradients a row may be bringing to the round of `step`.
    #[inline]
    pub fn steps_held(&self, usage: RowUsage, step: Step) -> u32 {
        self.period(usage).min(usage.steps_since_move(step).unwrap_or(u32::MAX))
    }

    /// A row's usage once the round of `step` has brought it so many `occurrences`.
    #[inline]
    pub fn after_round(&self, usage: RowUsage, step: Step, occurrences: u32) -> RowUsage {
        let occurrences = occurrences.max(1) as f32;
        let steps = usage.steps_since_move(step).unwrap_or(self.period(usage));
        let (past, pace) = (usage.past + occurrences, occurrences / steps as f32);
        let earned = (((self.batch(past) - self.hosts) / pace) as u32).max(1).ilog2();
        let period_log2 = earned.min(usage.period_log2() + 1).min(self.longest.next_power_of_two().ilog2());
        RowUsage { past, pace, moved_at_and_period: (step.0 as u32) << PERIOD_BITS | period_log2 }
    }

    /// The lease of a copy that is for `step`, and lacks the rounds of so many `steps_lacked` before it.
    #[inline]
    pub fn lease(&self, id: RowId, usage: RowUsage, step: Step, steps_lacked: u32) -> RowLease {
        if self.longest == 0 {
            return RowLease::default();
        }
        let period = self.period(usage);
        let phase = id.salted(PHASE_SALT) >> 32;
        planted!(Bug::LeasesInPhase, let phase = 0);
        let since_due = (step.0.wrapping_add(phase) % u64::from(period)) as u32;
        let (due_in, since_earlier_due) =
            if since_due == 0 { (0, period) } else { (period - since_due, since_due) };
        let batch = if self.is_adaptive { self.batch(usage.past) } else { f32::INFINITY };
        RowLease {
            due_in: due_in as u16,
            is_lasting: since_earlier_due > steps_lacked,
            is_urgent: self.is_adaptive && (usage.pace == 0.0 || usage.pace >= URGENT_SHARE * batch),
            max_occurrences: if due_in == 0 { 0 } else { batch as u32 },
        }
    }

    /// How many samples one host can expect to serve from a copy with this `lease`.
    #[inline]
    pub fn samples_served(&self, usage: RowUsage, lease: RowLease) -> f32 {
        let steps = if lease.is_lasting { f32::from(lease.due_in) + 1.0 } else { 1.0 };
        usage.pace * steps / self.hosts
    }

    #[inline]
    fn period(&self, usage: RowUsage) -> u32 {
        let earned = if self.is_adaptive { 1 << usage.period_log2() } else { u32::MAX };
        earned.min(self.longest.max(1))
    }

    /// How many occurrences a row of this `past` can take in one step without harm.
    #[inline]
    fn batch(&self, past: f32) -> f32 {
        past.min(self.batch_scale * past.sqrt())
    }
}
