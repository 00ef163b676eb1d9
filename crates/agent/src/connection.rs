//! A trainer's end of one connection to its agent. It carries one call at a time.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use embank_client::INTERRUPT_CHECK_INTERVAL;
use embank_wire::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::channel::Channel;
use crate::memory::SharedMemory;
use crate::protocol::{Arrays, Hello, MAX_MEMORY_BYTES, Request, Response};

/// The agent keeps a call's timeout itself, and knows more about the cause. It gets this long to say so.
const SLACK: Duration = Duration::from_secs(1);
/// An agent that does not end a cancelled call within this time counts as lost.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);
/// Memory is given back when a call needs less than this share of it, unless it is small anyway.
const LEAST_USE: usize = 64;
const SMALL_BYTES: usize = 256 << 20;

/// An `io::Error` from any of its methods means that the agent is lost.
pub(crate) struct Connection {
    channel: Channel,
    memory: SharedMemory,
}

/// When to cancel a call.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    pub timeout: Duration,
    pub interrupted: fn() -> bool,
}

struct Answer<T> {
    message: T,
    file: Option<OwnedFd>,
    was_interrupted: bool,
}

impl Connection {
    /// Says hello, and returns the connection with the agent's process id.
    pub fn open(channel: Channel, hello: &Hello, patience: Patience) -> io::Result<Result<(Self, u32)>> {
        let mut connection = Self { channel, memory: SharedMemory::default() };
        let Answer::<Result<u32>> { message, was_interrupted, .. } = connection.exchange(hello, patience)?;
        let joined = if was_interrupted { Err(Error::Interrupted) } else { message };
        // Now, so that a host that cannot share memory is found out while the trainer can still do without.
        let Ok(pid) = joined else { return Ok(joined.map(|pid| (connection, pid))) };
        Ok(connection.reserve(1, patience)?.map(|()| (connection, pid)))
    }

    /// Makes sure that the shared memory has at least so many `bytes`.
    pub fn reserve(&mut self, bytes: usize, patience: Patience) -> io::Result<Result<()>> {
        let held = self.memory.bytes().len();
        if bytes == 0 || (bytes..=SMALL_BYTES.max(LEAST_USE * bytes)).contains(&held) {
            return Ok(Ok(()));
        }
        // Pages that are never touched cost nothing.
        let request = Request::Resize((2 * bytes).next_power_of_two().clamp(1 << 20, MAX_MEMORY_BYTES));
        let answer: Answer<Response> = self.exchange(&request, patience)?;
        if let Err(error) = answer.message.result {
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
    pub fn call(&mut self, request: &Request, patience: Patience) -> io::Result<Response> {
        let Answer::<Response> { message: mut response, was_interrupted, .. } =
            self.exchange(request, patience)?;
        if matches!(response.result, Err(Error::Interrupted)) && !was_interrupted {
            response.result = Err(Error::unavailable(format!("timed out after {:?}", patience.timeout)));
        }
        Ok(response)
    }

    /// Even a call that is given up waits for its answer, since only that says whether an update was accepted.
    fn exchange<T: DeserializeOwned>(
        &self,
        message: &impl Serialize,
        patience: Patience,
    ) -> io::Result<Answer<T>> {
        self.channel.send(message, None)?;
        let (began, mut cancelled, mut was_interrupted) = (Instant::now(), None::<Instant>, false);
        while !self.channel.is_ready(Some(INTERRUPT_CHECK_INTERVAL)) {
            if cancelled.is_some_and(|at| at.elapsed() > CANCEL_TIMEOUT) {
                return Err(ErrorKind::TimedOut.into());
            } else if cancelled.is_none() {
                was_interrupted = (patience.interrupted)();
                if was_interrupted || began.elapsed() > patience.timeout.saturating_add(SLACK) {
                    self.channel.send(&Request::Cancel, None)?;
                    cancelled = Some(Instant::now());
                }
            }
        }
        let (message, file) = self.channel.receive()?;
        Ok(Answer { message, file, was_interrupted })
    }
}
