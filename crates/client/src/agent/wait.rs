//! How long one call of a trainer waits for its agent, in all of its exchanges together.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use crate::error::Error;
use crate::side_by_side::is_interrupted;

/// The agent keeps a call's timeout itself, and knows more about the cause. It gets this long to say so.
const SLACK: Duration = Duration::from_secs(1);
/// How long a cancelled call still waits for its answer, before it is given up.
const GRACE: Duration = Duration::from_millis(500);

pub(super) struct Wait<'a> {
    pub timeout: Duration,
    interrupted: fn() -> bool,
    /// Whether another thread has found the agent lost.
    is_lost: &'a dyn Fn() -> bool,
    began: Instant,
    cancelled: Option<Instant>,
    was_interrupted: bool,
}

impl<'a> Wait<'a> {
    pub fn new(timeout: Duration, interrupted: fn() -> bool, is_lost: &'a dyn Fn() -> bool) -> Self {
        Self { timeout, interrupted, is_lost, began: Instant::now(), cancelled: None, was_interrupted: false }
    }

    /// Whether to go on waiting, which the caller asks now and then. An error means that the agent is lost.
    pub fn goes_on(&mut self) -> io::Result<bool> {
        if (self.is_lost)() {
            return Err(ErrorKind::TimedOut.into());
        }
        let Some(waited) = self.cancelled.map(|at| at.elapsed()) else {
            self.was_interrupted = is_interrupted(self.interrupted);
            if self.was_interrupted || self.began.elapsed() > self.timeout.saturating_add(SLACK) {
                self.cancelled = Some(Instant::now());
            }
            return Ok(true);
        };
        Ok(waited <= GRACE)
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancelled.is_some()
    }

    /// What a cancelled call fails with. To the agent, running out of time is an interruption too.
    pub fn error(&self) -> Error {
        if self.was_interrupted {
            return Error::Interrupted;
        }
        let why = "the agent that holds this host's shared cache has not answered in time";
        Error::unavailable(format!("timed out after {:?}: {why}", self.timeout))
    }
}
