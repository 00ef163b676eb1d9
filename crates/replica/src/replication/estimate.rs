//! How far a rebuild has come, and how long the rest will take at its pace so far.

use embank_wire::Time;
use embank_wire::status::{Rebuild, RebuildPhase};

#[derive(Default)]
pub(crate) struct Estimator {
    /// The phase, when it had the most work left, and how much that was.
    peak: Option<(RebuildPhase, Time, u64)>,
    pub latest: Option<Rebuild>,
}

impl Estimator {
    /// Notes the phase and the work that is left in it, in any unit; or that there is nothing to rebuild.
    pub fn update(&mut self, now: Time, work: Option<(RebuildPhase, u64)>) {
        let Some((phase, left)) = work else { return *self = Self::default() };
        let peak = self.peak.filter(|&(earlier, _, most)| earlier == phase && left <= most);
        let (_, since, most) = *self.peak.insert(peak.unwrap_or((phase, now, left)));
        let done = most - left;
        let seconds_left =
            (done > 0).then(|| ((now - since).as_secs_f64() * left as f64 / done as f64).ceil() as u32);
        self.latest = Some(Rebuild { phase, percent: (100 * done / most.max(1)) as u8, seconds_left });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_time_left_follows_the_pace_since_the_backlog_was_largest() {
        let mut estimator = Estimator::default();
        let mut at = |seconds, phase, left| {
            estimator.update(Time(0) + Duration::from_secs(seconds), Some((phase, left)));
            estimator.latest.map(|rebuild| (rebuild.percent, rebuild.seconds_left)).unwrap()
        };
        assert_eq!(at(0, RebuildPhase::Copying, 1000), (0, None));
        assert_eq!(at(10, RebuildPhase::Copying, 750), (25, Some(30)));
        assert_eq!(at(40, RebuildPhase::Replaying, 10), (0, None));
        assert_eq!(at(50, RebuildPhase::Replaying, 200), (0, None));
        assert_eq!(at(51, RebuildPhase::Replaying, 100), (50, Some(1)));
    }
}
