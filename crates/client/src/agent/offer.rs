//! Who decides whether a step was accepted, when its trainer cannot wait for the agent's answer any longer.
//!
//! A trainer puts a token in a counter of the kernel's before it sends a step. The agent takes that at the moment at
//! which it accepts the step, and a trainer that gives up takes it back. Only one of them can get it, so the trainer
//! knows the outcome even while the agent is paused. An announcement goes the same way, since one that counted twice would
//! change which rows are hot.

use std::io;
use std::os::fd::OwnedFd;

use rustix::event::{EventfdFlags, eventfd};
use rustix::io::{ioctl_fionbio, read, write};

/// One connection's counter. Both ends have it.
pub(super) struct Offer(OwnedFd);

impl Offer {
    pub fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    /// The agent's end, from the `file` that a trainer has sent.
    pub fn received(file: OwnedFd) -> io::Result<Self> {
        ioctl_fionbio(&file, true)?;
        Ok(Self(file))
    }

    pub fn file(&self) -> &OwnedFd {
        &self.0
    }

    pub fn make(&self) -> io::Result<()> {
        Ok(write(&self.0, &1u64.to_ne_bytes()).map(drop)?)
    }

    /// Returns whether the token was still there. Any that earlier, refused steps have left go with it.
    pub fn take(&self) -> bool {
        read(&self.0, &mut [0; 8]).is_ok()
    }
}
