//! Whether a reader's rows are stale: it cannot take what is new, or its writer has fallen silent.
//!
//! A writer that has died leaves the same files as one that has finished, so readers only tell of it, and serve on.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use embank_checkpoint::{FileInfo, Location};

const REMEMBERED: usize = 10;
/// A writer is silent after this many times its longest recent interval, and the grace.
const INTERVALS: u32 = 3;
const GRACE: Duration = Duration::from_secs(5);
/// One version shows no pace, and few jobs publish less often than this.
const AFTER_A_FIRST_VERSION: Duration = Duration::from_secs(25 * 3600);

/// When the writer's last few manifests appeared.
#[derive(Default)]
pub(crate) struct Arrivals {
    times: BTreeSet<SystemTime>,
    has_warned: bool,
    /// How long a second may take. An export need not have any delta.
    after_first: Option<Duration>,
}

impl Arrivals {
    pub fn of_versions() -> Self {
        Self { after_first: Some(AFTER_A_FIRST_VERSION), ..Self::default() }
    }

    /// Whether it has seen any manifest.
    pub fn are_any(&self) -> bool {
        !self.times.is_empty()
    }

    /// Takes the `manifests` in a listing, and returns whether the writer has just fallen silent.
    pub fn note<'a>(&mut self, manifests: impl Iterator<Item = &'a FileInfo>) -> bool {
        self.times.extend(manifests.filter(|it| !it.has_gone).map(|it| it.modified));
        while self.times.len() > REMEMBERED {
            self.times.pop_first();
        }
        let is_overdue = self.is_overdue();
        !std::mem::replace(&mut self.has_warned, is_overdue) && is_overdue
    }

    pub fn is_overdue(&self) -> bool {
        let pairs = self.times.iter().zip(self.times.iter().skip(1));
        let longest = pairs.filter_map(|(&one, next)| next.duration_since(one).ok()).max();
        let silence = self.times.last().and_then(|it| it.elapsed().ok());
        let allowed = longest.map(|it| INTERVALS * it + GRACE).or(self.after_first);
        silence.zip(allowed).is_some_and(|(silence, allowed)| silence > allowed)
    }
}

pub(crate) fn warn_of_silence(location: &Location) {
    tracing::warn!(
        "nothing new has appeared in {location} for over {INTERVALS} of its usual intervals: its writer seems to have \
         stopped, and the rows are growing old"
    );
}
