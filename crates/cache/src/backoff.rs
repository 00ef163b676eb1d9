//! When to send again what a shard has refused or not answered, and how much at once.

use std::time::Duration;

use embank_wire::Time;

const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(64);
/// A broken connection is reported, so this only covers a request that a live server dropped. It
/// doubles each time, or a slow link would be flooded with copies of what it is still carrying.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);

/// The retry timers of one stream of requests.
#[derive(Default)]
pub(crate) struct Backoff {
    paused_until: Option<Time>,
    /// Since when answers have been awaited and none has come.
    silent_since: Option<Time>,
    pauses: u32,
    silences: u32,
}

impl Backoff {
    pub fn may_send(&mut self, now: Time) -> bool {
        self.paused_until.take_if(|until| *until <= now);
        self.paused_until.is_none()
    }

    pub fn sent(&mut self, now: Time) {
        self.silent_since.get_or_insert(now);
    }

    /// A request succeeded. Others may still be `awaited`.
    pub fn answered(&mut self, now: Time, awaited: bool) {
        *self = Self { silent_since: awaited.then_some(now), ..Self::default() };
    }

    /// A request was refused for the moment. The refusals of those sent with it share its pause.
    pub fn refused(&mut self, now: Time) {
        if self.may_send(now) {
            self.paused_until = Some(now + LONGEST_PAUSE.min(FIRST_PAUSE * (1 << self.pauses.min(16))));
            self.pauses = self.pauses.saturating_add(1);
        }
        self.silent_since = Some(now);
    }

    /// Whether to take all unanswered requests for lost.
    pub fn gives_up(&mut self, now: Time) -> bool {
        let overdue = self.overdue_at().is_some_and(|at| at <= now);
        if overdue {
            self.silent_since = None;
            self.silences += 1;
        }
        overdue
    }

    /// When one of the answers above next changes.
    pub fn deadline(&self) -> Option<Time> {
        self.paused_until.into_iter().chain(self.overdue_at()).min()
    }

    fn overdue_at(&self) -> Option<Time> {
        self.silent_since.map(|since| since + FIRST_TIMEOUT * (1 << self.silences.min(8)))
    }
}

/// How many pushes may be on their way to a shard.
///
/// A refused push takes all those behind it along. If they were all sent again at once, an overloaded
/// shard would spend its time refusing them. So, as in TCP, the limit falls to one, doubles with each
/// round trip up to half of what was too much, and then creeps.
pub(crate) struct CongestionWindow {
    pushes: f32,
    creeps_from: f32,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self { pushes: f32::INFINITY, creeps_from: 0.0 }
    }
}

impl CongestionWindow {
    pub fn can_accept(&self, on_their_way: usize) -> bool {
        on_their_way as f32 + 1.0 <= self.pushes
    }

    pub fn acknowledged(&mut self, pushes: usize) {
        let growth = if self.pushes < self.creeps_from { 1.0 } else { 0.25 / self.pushes };
        self.pushes += growth * pushes as f32;
    }

    pub fn lost(&mut self, on_their_way: usize) {
        if on_their_way > 0 {
            *self = Self { pushes: 1.0, creeps_from: on_their_way as f32 / 2.0 };
        }
    }
}
