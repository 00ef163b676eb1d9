//! Lets only a few of a server's gentle jobs work at once while it is being trained.
//!
//! Each job rests by itself, but a hundred that each work a twelfth of the time would still take eight cores.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use super::job::{LONGEST_REST, REST_PER_WORK};

const AT_ONCE: usize = 4;
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// The server counts as being trained for this long after one of its shards has been seen to be.
const TRAINED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Turns {
    state: Mutex<State>,
    freed: Condvar,
    /// Since the last [look](Self::look).
    was_trained: AtomicBool,
}

#[derive(Default)]
struct State {
    taken: usize,
    waiting: usize,
    trained_at: Option<Instant>,
}

pub(super) struct Turn<'a>(&'a Turns, Instant);

impl Turns {
    /// Cheap enough for every push.
    pub fn note_training(&self) {
        if !self.was_trained.load(Relaxed) {
            self.was_trained.store(true, Relaxed);
        }
    }

    /// A job has stopped to wait for its files. Any other shows itself by its next push.
    pub fn note_standstill(&self) {
        self.look();
        let mut state = self.state.lock();
        // Or a save of the dense state alone would let all shards of an upload loose.
        if state.taken == 0 {
            state.trained_at = None;
        }
    }

    /// Dates the training that has been noted. Call it a few times a second.
    pub fn look(&self) {
        let mut state = self.state.lock();
        if self.was_trained.swap(false, Relaxed) {
            state.trained_at = Some(Instant::now());
        }
    }

    /// Waits for a turn, but not once the job `is_urgent`.
    pub fn take(&self, is_urgent: impl Fn() -> bool) -> Turn<'_> {
        loop {
            self.look();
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_fifth_job_waits_from_the_first_sign_of_training_but_not_after_a_standstill() {
        let turns = Turns::default();
        let fifth_waits = |meanwhile: fn(&Turns)| {
            let (_first, looks) = ([(); AT_ONCE].map(|()| turns.take(|| false)), Cell::new(0));
            meanwhile(&turns);
            turns.take(|| looks.replace(looks.get() + 1) > 0);
            looks.get() > 1
        };
        assert!(!fifth_waits(|_| ()));
        assert!(fifth_waits(Turns::note_training));
        turns.note_training();
        assert!(fifth_waits(Turns::note_standstill));
        turns.note_standstill();
        assert!(!fifth_waits(|_| ()));
    }
}
