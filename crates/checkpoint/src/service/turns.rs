//! Lets only a few of a server's gentle jobs work at once while it is being trained.
//!
//! Each job rests by itself, but a hundred that each work a twelfth of the time would still take eight cores.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use embank_rows::ShardId;
use embank_wire::LogIndex;
use parking_lot::{Condvar, Mutex};

use super::job::{LONGEST_REST, REST_PER_WORK};
use super::{PrimaryReplica, visit};

const AT_ONCE: usize = 4;
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// The server counts as being trained for this long after one of its shards has been seen to be.
const TRAINED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Turns {
    state: Mutex<State>,
    freed: Condvar,
}

#[derive(Default)]
struct State {
    taken: usize,
    waiting: usize,
    /// Each shard's last push, and when that was looked at.
    seen: HashMap<ShardId, (LogIndex, Instant)>,
    trained_at: Option<Instant>,
}

pub(super) struct Turn<'a>(&'a Turns, Instant);

impl Turns {
    /// Looks whether a shard has been trained since a recent look.
    pub fn watch(&self, shard: ShardId, primary: &dyn PrimaryReplica) {
        let Ok(position) = visit(primary, |shard| Ok(shard.last_trained())) else { return };
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state
            .seen
            .insert(shard, (position, now))
            .is_some_and(|(before, at)| before != position && now - at < TRAINED_FOR)
        {
            state.trained_at = Some(now);
        }
    }

    /// Waits for a turn, but not once the job `is_urgent`.
    pub fn take(
        &self,
        shard: ShardId,
        primary: &dyn PrimaryReplica,
        is_urgent: impl Fn() -> bool,
    ) -> Turn<'_> {
        loop {
            self.watch(shard, primary);
            let (is_urgent, mut state) = (is_urgent(), self.state.lock());
            if is_urgent
                || state.taken < AT_ONCE
                || state.trained_at.is_none_or(|at| at.elapsed() > TRAINED_FOR)
            {
                state.taken += 1;
                return Turn(self, Instant::now());
            }
            state.waiting += 1;
            self.freed.wait_for(&mut state, LOOK_INTERVAL);
            state.waiting -= 1;
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        // A small shard is done before its first rest.
        if self.0.state.lock().waiting > 0 {
            std::thread::sleep((self.1.elapsed() * REST_PER_WORK).min(LONGEST_REST));
        }
        self.0.state.lock().taken -= 1;
        self.0.freed.notify_one();
    }
}
