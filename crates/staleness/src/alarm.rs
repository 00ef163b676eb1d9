//! Decides when a sign of harm has lasted long enough to warn the user.

use crate::tuning::Tuning;

/// Rises with each bad step and falls with each good one, so that neither a spike nor a lull decides.
#[derive(Clone, Copy, Debug, Default)]
pub struct Alarm {
    level: u32,
}

impl Alarm {
    /// Takes the verdict on one step, and says whether the alarm rings.
    pub fn observe(&mut self, tuning: &Tuning, is_bad: bool) -> bool {
        self.level =
            if is_bad { (self.level + 1).min(2 * tuning.alarm_steps) } else { self.level.saturating_sub(1) };
        self.level >= tuning.alarm_steps
    }
}
