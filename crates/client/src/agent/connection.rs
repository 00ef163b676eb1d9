//! A trainer's end of one connection to its agent. It carries one call at a time.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use embank_wire::Cause;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::channel::Channel;
use super::memory::SharedMemory;
use super::protocol::{Arrays, BUILD, Hello, MAX_MEMORY_BYTES, Request};
use crate::error::{Error, Result};
use crate::options::INTERRUPT_CHECK_INTERVAL;
use crate::session::Answer;

/// The agent keeps a call's timeout itself, and knows more about the cause. It gets this long to say so.
const SLACK: Duration = Duration::from_secs(1);
/// An agent that does not end a cancelled call within this time counts as lost.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);
/// Memory is given back when a call needs less than this share of it, unless it is small anyway.
const LEAST_USE: usize = 64;
const SMALL_BYTES: usize = 256 << 20;

/// An `io::Error` from any of its methods means that the agent is lost.
pub(super) struct Connection {
    channel: Channel,
    memory: SharedMemory,
}

/// When to cancel a call.
#[derive(Clone, Copy)]
pub(super) struct Deadline {
    pub timeout: Duration,
    pub interrupted: fn() -> bool,
}

struct Received<T> {
    message: T,
    file: Option<OwnedFd>,
    was_interrupted: bool,
}

impl Connection {
    /// Says hello, and returns the connection with the agent's process id.
    pub fn open(channel: Channel, hello: &Hello, deadline: Deadline) -> io::Result<Result<(Self, u32)>> {
        let mut connection = Self { channel, memory: SharedMemory::default() };
        let Received::<String> { message: build, .. } = connection.exchange(&BUILD, deadline)?;
        if build != BUILD {
            return Ok(Err(Error::Denied(format!(
                "this trainer is build {BUILD} of embank, but another on its host started the shared cache as build \
                 {build}: install the same package for all"
            ))));
        }
        let Received::<Result<u32>> { message, was_interrupted, .. } =
            connection.exchange(hello, deadline)?;
        let joined = if was_interrupted { Err(Error::Interrupted) } else { message };
        // Now, so that a host that cannot share memory is found out while the trainer can still do without.
        let Ok(pid) = joined else { return Ok(joined.map(|pid| (connection, pid))) };
        Ok(match connection.reserve(1, deadline)? {
            Err(Error::Unavailable(why)) => Err(Cause::CannotShare(why.detail).into()),
            reserved => reserved.map(|()| (connection, pid)),
        })
    }

    /// Makes sure that the shared memory has at least so many `bytes`.
    pub fn reserve(&mut self, bytes: usize, deadline: Deadline) -> io::Result<Result<()>> {
        let held = self.memory.bytes().len();
        if bytes == 0 || (bytes..=SMALL_BYTES.max(LEAST_USE * bytes)).contains(&held) {
            return Ok(Ok(()));
        }
        // Pages that are never touched cost nothing.
        let request = Request::Resize((2 * bytes).next_power_of_two().clamp(1 << 20, MAX_MEMORY_BYTES));
        let answer: Received<Result<Answer>> = self.exchange(&request, deadline)?;
        if let Err(error) = answer.message {
            return Ok(Err(error));
        }
        self.memory = SharedMemory::default();
        match answer.file.ok_or_else(|| ErrorKind::NotFound.into()).and_then(|file| SharedMemory::map(&file))
        {
            Ok(memory) => self.memory = memory,
            Err(why) => return Ok(Err(Error::unavailable(format!("cannot map the agent's memory: {why}")))),
        }
        Ok(if answer.was_interrupted { Err(Error::Interrupted) } else { Ok(()) })
    }

    /// The arrays of batches that have so many rows, of so many floats. Their memory must have been reserved.
    pub fn arrays(&mut self, shapes: &[(usize, usize)]) -> impl Iterator<Item = Arrays<'_>> {
        let mut memory = self.memory.bytes();
        shapes.iter().map(move |&(rows, dim)| Arrays::take(&mut memory, rows, dim).expect("it was reserved"))
    }

    /// Makes a call. One that ends before the agent hears of an interruption has its usual result, so that an
    /// update which returns an error was not accepted.
    pub fn call(&mut self, request: &Request, deadline: Deadline) -> io::Result<Result<Answer>> {
        Ok(match self.exchange(request, deadline)? {
            Received { message: Err(Error::Interrupted), was_interrupted: false, .. } => {
                Err(Error::unavailable(format!("timed out after {:?}", deadline.timeout)))
            }
            received => received.message,
        })
    }

    /// Even a call that is given up waits for its answer, since only that says whether an update was accepted.
    fn exchange<T: DeserializeOwned>(
        &self,
        message: &impl Serialize,
        deadline: Deadline,
    ) -> io::Result<Received<T>> {
        self.channel.send(message, None)?;
        let (began, mut cancelled, mut was_interrupted) = (Instant::now(), None::<Instant>, false);
        while !self.channel.is_ready(Some(INTERRUPT_CHECK_INTERVAL)) {
            if cancelled.is_some_and(|at| at.elapsed() > CANCEL_TIMEOUT) {
                return Err(ErrorKind::TimedOut.into());
            } else if cancelled.is_none() {
                was_interrupted = (deadline.interrupted)();
                if was_interrupted || began.elapsed() > deadline.timeout.saturating_add(SLACK) {
                    self.channel.send(&Request::Cancel, None)?;
                    cancelled = Some(Instant::now());
                }
            }
        }
        let (message, file) = self.channel.receive()?;
        Ok(Received { message, file, was_interrupted })
    }
}
