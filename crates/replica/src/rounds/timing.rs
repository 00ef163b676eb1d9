//! Times the stages of synchronous rounds, so that an operator can see whom a job waits for.

use std::collections::VecDeque;

use embank_wire::{LogIndex, RoundTimes, Time};

use crate::Core;
use crate::replication::primary::Primary;

/// Times an open round.
#[derive(Clone, Copy)]
pub(crate) struct Stopwatch {
    counted_until: Time,
}

/// Times the rounds that are logged and not yet committed.
#[derive(Default)]
pub(crate) struct CommitTimer(VecDeque<Commit>);

struct Commit {
    index: LogIndex,
    logged_at: Time,
    /// Whether each holder has saved the entry, beginning with the primary.
    is_saved: [bool; 3],
}

impl Stopwatch {
    pub fn start(now: Time) -> Self {
        Self { counted_until: now }
    }

    /// Counts the time since the last count as a wait for a part of `host`.
    pub fn count_wait_for(&mut self, host: u32, is_first_part: bool, core: &mut Core) {
        let (waited_us, times) = (self.lap_us(core.now), round_times(core));
        *times.hosts_us.entry(host).or_default() += waited_us;
        *if is_first_part { &mut times.first_parts_us } else { &mut times.last_parts_us } += waited_us;
    }

    fn lap_us(&mut self, now: Time) -> u64 {
        (now - std::mem::replace(&mut self.counted_until, now)).as_micros() as u64
    }
}

impl CommitTimer {
    /// Takes over from the `stopwatch` of a round that is being logged at `index`.
    pub fn start(&mut self, index: LogIndex, mut stopwatch: Stopwatch, core: &mut Core) {
        round_times(core).held_us += stopwatch.lap_us(core.now);
        self.0.push_back(Commit { index, logged_at: core.now, is_saved: [false; 3] });
    }

    /// Counts the saves and the commits that have happened since the last call.
    pub fn advance(&mut self, primary: &Primary, core: &mut Core) {
        let (now, committed) = (core.now, core.log.committed);
        let own = (core.me.server, core.log.saved);
        let age_us = |commit: &Commit| (now - commit.logged_at).as_micros() as u64;
        for commit in &mut self.0 {
            for (which, (server, saved)) in [own].into_iter().chain(primary.saved_by_holders()).enumerate() {
                if saved >= commit.index && !std::mem::replace(&mut commit.is_saved[which], true) {
                    *round_times(core).saves.entry(server).or_default() += 1;
                    *round_times(core).saves_us.entry(server).or_default() += age_us(commit);
                }
            }
        }
        while let Some(commit) = self.0.pop_front_if(|commit| commit.index <= committed) {
            round_times(core).rounds += 1;
            round_times(core).commit_us += age_us(&commit);
        }
    }
}

fn round_times(core: &mut Core) -> &mut RoundTimes {
    core.round_times.get_or_insert_default()
}
