//! The calendar: in which steps a row is due, and so for how long a host may keep it. `journal/design/leases.md` has the runs.
//!
//! Holding a row's gradients back is gradient accumulation, with a batch size for each row. After each of its steps:
//!
//! ```text
//! batch  = min(past, slack x sqrt(hosts x past) / max(peak rate x sqrt(dim), LEAST_STEP))
//! pace   = the occurrences just applied / the steps since it last moved
//! period = the largest power of two up to (batch - hosts) / max(pace, past / rounds), from 1 to twice the old period
//! ```
//!
//! `past` counts all of the row's occurrences, and `rounds` the steps that have trained the table, since any reset of its
//! optimizer's state. So a row that has fallen quiet
//! earns no longer a lease than it has had on average, because it may come back. No period is longer than
//! [`Staleness::longest_lease`]. The row is due when `(step + hash(id)) % period == 0`. All of this follows from the
//! log and the step's number: a read changes nothing, so a failover loses nothing.
//!
//! The default slack counts as 0 while the shard has [suspended](watch) it.
//!
//! With `adaptive=False` every row has the longest period, except that none is longer than the row's `past` if the
//! table was created with a `max_rows`, or has ever exceeded one.
//!
//! In a job that is in windows, a row has the same usage, but its period is rounded to whole windows, and the number of
//! the window takes the place of the step.

use embank_planted::planted;
use embank_rows::{KeptGradient, RowId, StepSketch, TableSpec};
use embank_store::RowHeader;
use embank_wire::transfer::RoundHistory;
use embank_wire::{LogIndex, RowLease, Staleness, Step, Stride};
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

use crate::apply::watch;
use crate::retention::ages::changed_at;
use crate::windows::rule;

/// A table whose first steps are shorter than this gets no longer leases for it. On data whose best rate is low,
/// they cost up to 0.7% of log loss.
const LEAST_STEP: f32 = 0.16;
/// A row is urgent if one step brings it this share of its batch, over the root of the hosts. More hosts make a batch
/// larger only because it saves more, and the harm of serving a row late stays the same.
const URGENT_SHARE: f32 = 0.7;
/// How much a step on held gradients is shortened. See [`Calendar::damped`].
const DAMPING: f32 = 4.25;
/// Makes a row's due steps independent of its shard.
const PHASE_SALT: u64 = 0x1ea5e;

/// The low bits of [`RowUsage::moved_at_and_period`] hold the period, the next the step, and the rest the sketch.
const PERIOD_BITS: u32 = 4;
const STEP_BITS: u32 = 20;
const SKETCH_SHIFT: u32 = PERIOD_BITS + STEP_BITS;

/// The part of a row's header that its calendar follows from. All zero is a row that has been in no round.
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct RowUsage {
    /// How often the row has ever occurred.
    past: f32,
    /// How often it occurs in a step, on all hosts together. 0 until its first round.
    pace: f32,
    /// From the top: any sketch of its last step, the low bits of the number of that step, and log2 of its period.
    moved_at_and_period: u32,
}

impl RowUsage {
    #[inline]
    pub fn of(header: &RowHeader) -> Self {
        transmute!(header.usage)
    }

    /// The same, given its table's [`crate::table::stats::PushStats::usage_reset_at`].
    #[inline]
    pub fn since(reset_at: LogIndex, header: &RowHeader) -> Self {
        if changed_at(header) < reset_at { Self::default() } else { Self::of(header) }
    }

    /// How often the row has ever occurred.
    #[inline]
    pub fn occurrences(self) -> f32 {
        self.past
    }

    /// How often it occurred in the window before the one that ends at `turn`, if the round of that one has moved it.
    #[inline(always)]
    pub fn in_window_before(self, turn: Step, stride: u32, layout: UsageLayout) -> f32 {
        if self.steps_since_move(turn, layout) == Some(stride) { self.pace * stride as f32 } else { 0.0 }
    }

    /// With the `sketch` of the step that it is about to take.
    #[inline]
    pub fn with_sketch(self, sketch: StepSketch) -> Self {
        let rest = self.moved_at_and_period % (1 << SKETCH_SHIFT);
        Self { moved_at_and_period: u32::from(sketch.0) << SKETCH_SHIFT | rest, ..self }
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

    /// A candidate has no calendar, and keeps some of its gradients in its place.
    pub fn keeping(self, kept: KeptGradient) -> Self {
        Self { pace: f32::from_bits((kept.0 >> 32) as u32), moved_at_and_period: kept.0 as u32, ..self }
    }

    /// See [`Self::keeping`].
    pub fn kept(self) -> KeptGradient {
        KeptGradient(u64::from(self.pace.to_bits()) << 32 | u64::from(self.moved_at_and_period))
    }

    #[inline]
    fn period_log2(self) -> u32 {
        self.moved_at_and_period % (1 << PERIOD_BITS)
    }

    /// How long before `step` the row last moved, unless it never has, or did so in a job that had counted further.
    #[inline(always)]
    fn steps_since_move(self, step: Step, layout: UsageLayout) -> Option<u32> {
        let steps = (step.0 as u32).wrapping_sub(self.moved_at_and_period >> PERIOD_BITS) & layout.step_mask;
        let most = step.0.clamp(layout.gap_always_believed.into(), layout.longest_gap.into()) as u32;
        (self.pace > 0.0 && steps > 0 && steps <= most).then_some(steps)
    }
}

/// What a round makes of the bits of [`RowUsage::moved_at_and_period`] above the period.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct UsageLayout {
    /// Of the low bits of a step's number.
    step_mask: u32,
    /// A row may have rested for up to the first of these steps, and for up to the second if the job has counted so far.
    gap_always_believed: u32,
    longest_gap: u32,
    /// The bits that stay as they are.
    kept_mask: u32,
}

impl UsageLayout {
    /// A row that rests for over half a million steps seems to have rested for less, which can only shorten its next lease.
    /// The other half of the numbers are of steps that lie ahead, since a restarted job may go back.
    pub const PLAIN: Self = Self {
        step_mask: (1 << STEP_BITS) - 1,
        gap_always_believed: 0,
        longest_gap: 1 << (STEP_BITS - 1),
        kept_mask: 0,
    };
    /// For a round that gives each row its [sketch](RowUsage::with_sketch).
    pub const SKETCHED: Self = Self { kept_mask: u32::MAX << SKETCH_SHIFT, ..Self::PLAIN };
    /// Up to format 10, all of them were the step's.
    pub const EARLIER: Self = Self {
        step_mask: u32::MAX >> PERIOD_BITS,
        gap_always_believed: u32::MAX >> (PERIOD_BITS + 1),
        longest_gap: u32::MAX >> (PERIOD_BITS + 1),
        kept_mask: 0,
    };
}

impl From<RowUsage> for [u8; 12] {
    #[inline]
    fn from(usage: RowUsage) -> Self {
        transmute!(usage)
    }
}

/// The rule for one table, as its rounds so far have set it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Calendar {
    /// 0 if training is exact.
    longest: u32,
    /// Rounded up.
    longest_log2: u32,
    /// The log2 of the steps that a window has, or 0 if every step has a round.
    stride_log2: u32,
    is_adaptive: bool,
    /// Whether rows are evicted, by a rule which relies on no host holding more steps than a row has had occurrences.
    is_limited: bool,
    hosts: f32,
    rounds: f32,
    urgent_share: f32,
    /// What [`Self::damped`] multiplies by, besides what depends on the row and the rate.
    damping: f32,
    root_of_dim: f32,
    /// A mature row's batch, over the root of its past.
    batch_scale: f32,
    layout: UsageLayout,
}

impl Calendar {
    /// For a job that is in windows of this `stride`, if it has one.
    #[inline]
    pub fn new(
        spec: &TableSpec,
        staleness: &Staleness,
        history: &RoundHistory,
        stride: Option<Stride>,
    ) -> Self {
        let longest = match (staleness.longest_lease(&spec.optimizer), stride) {
            (1.., Some(stride)) => stride.longest_lease(staleness, &spec.optimizer) * u32::from(stride),
            (longest, _) => longest,
        };
        planted!(Bug::LeaseFillsWriteBound, let longest = stride.map_or(longest, |it| longest + u32::from(it)));
        let (hosts, root_of_dim) = (history.hosts.max(1) as f32, (spec.dim as f32).sqrt());
        let first_step = (history.peak_rate * root_of_dim).max(LEAST_STEP);
        // An exact table can be in the round of a window too, since a job leaves windows only after its first step on one.
        let is_damped = longest > 0 && staleness.adaptive && spec.optimizer.is_adagrad();
        let is_suspended = staleness.slack.is_none() && watch::is_suspended(history);
        let slack = if is_suspended { 0.0 } else { staleness.slack_under(&spec.optimizer) };
        Self {
            longest,
            longest_log2: longest.next_power_of_two().ilog2(),
            stride_log2: stride.map_or(0, |it| it.steps().ilog2()),
            root_of_dim,
            is_adaptive: staleness.adaptive,
            is_limited: history.has_short_leases,
            hosts,
            rounds: history.rounds.saturating_sub(history.rounds_before_reset).max(1) as f32,
            urgent_share: URGENT_SHARE / hosts.sqrt(),
            damping: if is_damped { DAMPING * root_of_dim / hosts.sqrt() } else { 0.0 },
            batch_scale: slack * hosts.sqrt() / first_step,
            layout: UsageLayout::PLAIN,
        }
    }

    /// The calendar of an earlier release, whose leases were short while a table `is_limited`.
    pub fn with_limit(self, is_limited: bool) -> Self {
        Self { is_limited, ..self }
    }

    pub fn with_layout(self, layout: UsageLayout) -> Self {
        Self { layout, ..self }
    }

    /// Whether it would have slack, but for a suspension.
    #[inline]
    pub fn is_suspended(&self) -> bool {
        self.is_adaptive && self.longest > 0 && self.batch_scale == 0.0
    }

    /// A row's sketched step, if the gradients that it brings to the round of `step` follow that directly and were made
    /// without all that they ask for: they were held, or the row was not peeked at. Otherwise 0.
    #[inline]
    pub fn unseen_step(&self, usage: RowUsage, step: Step) -> f32 {
        let period = self.period(usage);
        let follows = usage.steps_since_move(step, self.layout).is_some_and(|steps| steps <= period);
        let is_stale = period > 1 || !self.is_urgent(usage);
        let sketch = StepSketch((usage.moved_at_and_period >> SKETCH_SHIFT) as u8);
        if follows && is_stale { sketch.into() } else { 0.0 }
    }

    /// Whether no gradient is held back, and no row served late.
    #[inline]
    pub fn is_exact(&self) -> bool {
        self.longest == 0
    }

    /// How many steps' gradients a row may be bringing to the round of `step`.
    #[inline(always)]
    pub fn steps_held(&self, usage: RowUsage, step: Step) -> u32 {
        self.period(usage).min(usage.steps_since_move(step, self.layout).unwrap_or(u32::MAX))
    }

    /// The rate for a row's step in the round of `step`, on `occurrences` that hosts have held for so many `steps`.
    ///
    /// Had the row moved in each of those steps, its later gradients would have been smaller, since it would have been
    /// nearer to where they lead. Their plain sum overshoots, and the more so the further it moves the row. Under
    /// Adagrad one occurrence moves it by about `rate x sqrt(dim / past)`. A batch grows with the root of the hosts,
    /// and dividing by that keeps a large job's rows from learning more slowly than a small one's. Other
    /// optimizers are not damped, because counts do not tell how far their rows move. Windows have a
    /// [rule](rule::damped) of their own.
    #[inline(always)]
    pub fn damped(&self, rate: f32, usage: RowUsage, step: Step, steps: u32, occurrences: u32) -> f32 {
        if self.is_in_windows() && self.damping > 0.0 {
            let previous = usage.in_window_before(step, self.stride(), self.layout);
            return rule::damped(rate, self.root_of_dim, occurrences.max(1) as f32, previous, usage.past);
        } else if steps == 1 {
            return rate;
        }
        let occurrences = occurrences.max(1) as f32;
        let (late, past) = (occurrences - occurrences / steps as f32, usage.past + occurrences);
        rate / (1.0 + self.damping * late * rate / past.sqrt())
    }

    /// A row's usage once the round of `step` has brought it so many `occurrences`.
    #[inline(always)]
    pub fn after_round(&self, usage: RowUsage, step: Step, occurrences: u32) -> RowUsage {
        let occurrences = occurrences.max(1) as f32;
        let steps = usage.steps_since_move(step, self.layout).unwrap_or(self.period(usage));
        let (past, pace) = (usage.past + occurrences, occurrences / steps as f32);
        let expected_pace = pace.max(past / self.rounds);
        let earned = whole_log2((self.batch(past) - self.hosts) / expected_pace);
        let doubled = usage.period_log2().max(self.stride_log2) + 1;
        let period_log2 = earned.min(doubled).min(self.longest_log2);
        // The next window's damping needs these occurrences back, however long the row had been idle before them.
        let pace =
            if self.is_in_windows() { occurrences / self.steps_held(usage, step) as f32 } else { pace };
        let UsageLayout { step_mask, kept_mask, .. } = self.layout;
        let (kept, moved_at) = (usage.moved_at_and_period & kept_mask, step.0 as u32 & step_mask);
        RowUsage { past, pace, moved_at_and_period: kept | moved_at << PERIOD_BITS | period_log2 }
    }

    /// The lease of a copy that is for `step`, and lacks the rounds of so many `steps_lacked` before it. In windows
    /// that `step` is a turn, and both the rounds and the lease count windows.
    #[inline]
    pub fn lease(&self, id: RowId, usage: RowUsage, step: Step, steps_lacked: u32) -> RowLease {
        if self.longest == 0 {
            return RowLease::default();
        }
        let period = self.period(usage) >> self.stride_log2;
        let phase = id.salted(PHASE_SALT) >> 32;
        planted!(Bug::LeasesInPhase, let phase = 0);
        let turn = (step.0 >> self.stride_log2).wrapping_add(phase);
        // Most rows have a short period, and only the longest need not be a power of two.
        let since_due = if period.is_power_of_two() {
            turn as u32 & (period - 1)
        } else {
            (turn % u64::from(period)) as u32
        };
        let (due_in, since_earlier_due) =
            if since_due == 0 { (0, period) } else { (period - since_due, since_due) };
        let batch = if self.is_adaptive { self.batch(usage.past) } else { f32::INFINITY };
        RowLease {
            due_in: due_in as u16,
            is_lasting: since_earlier_due > steps_lacked,
            is_previewed: false,
            is_urgent: self.is_urgent(usage),
            max_occurrences: if due_in == 0 { 0 } else { batch as u32 },
        }
    }

    /// How many samples one host can expect to serve from a copy with this `lease`.
    #[inline]
    pub fn samples_served(&self, usage: RowUsage, lease: RowLease) -> f32 {
        let steps = if lease.is_lasting { f32::from(lease.due_in) + 1.0 } else { 1.0 };
        usage.pace * steps * self.stride() as f32 / self.hosts
    }

    #[inline]
    fn is_urgent(&self, usage: RowUsage) -> bool {
        self.is_adaptive
            && !self.is_in_windows()
            && (usage.pace == 0.0 || usage.pace >= self.urgent_share * self.batch(usage.past))
    }

    #[inline]
    fn is_in_windows(&self) -> bool {
        self.stride_log2 > 0
    }

    /// The steps from one round to the next.
    #[inline]
    fn stride(&self) -> u32 {
        1 << self.stride_log2
    }

    #[inline(always)]
    fn period(&self, usage: RowUsage) -> u32 {
        let earned = match (self.is_adaptive, self.is_limited) {
            (true, _) => 1 << usage.period_log2(),
            (false, true) => 1 << whole_log2(usage.past),
            (false, false) => u32::MAX,
        };
        earned.min(self.longest).max(self.stride())
    }

    /// How many occurrences a row of this `past` can take in one step without harm.
    #[inline(always)]
    fn batch(&self, past: f32) -> f32 {
        past.min(self.batch_scale * past.sqrt())
    }
}

/// `(x as u32).max(1).ilog2()`, in a form that the compiler vectorises.
#[inline(always)]
fn whole_log2(x: f32) -> u32 {
    ((if x > 1.0 { x } else { 1.0 }.to_bits() >> 23) - 127).min(31)
}
