//! A trainer's end of one connection to its agent. It carries one call at a time.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use embank_wire::Cause;
use memmap2::MmapMut;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zerocopy::FromBytes;

use super::channel::Channel;
use super::memory;
use super::protocol::{Arrays, BUILD, Hello, MAX_MEMORY_BYTES, Part, Reply, Request};
use crate::error::{Error, Result};
use crate::options::INTERRUPT_CHECK_INTERVAL;
use crate::session::Answer;

/// The agent keeps a call's timeout itself, and knows more about the cause. It gets this long to say so.
const SLACK: Duration = Duration::from_secs(1);
/// An agent that does not end a cancelled call within this time counts as lost.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);
/// An area is given back when a call needs less than this share of it, unless it is small anyway.
const LEAST_USE: usize = 64;
const SMALL_BYTES: usize = 256 << 20;

/// An `io::Error` from any of its methods means that the agent is lost.
pub(super) struct Connection {
    channel: Channel,
    memory: MmapMut,
    /// As the latest [`Reply`] has given them.
    area: Range<usize>,
    rows: Vec<Range<usize>>,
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
        let Received::<String> { message: build, .. } = exchange(&channel, &BUILD, deadline)?;
        if build != BUILD {
            return Ok(Err(Error::Denied(format!(
                "this trainer is build {BUILD} of embank, but another on its host started the shared cache as build \
                 {build}: install the same package for all"
            ))));
        }
        let Received::<Result<u32>> { message, file, was_interrupted } = exchange(&channel, hello, deadline)?;
        let joined = if was_interrupted { Err(Error::Interrupted) } else { message };
        Ok(joined.and_then(|pid| {
            let memory = file.ok_or_else(|| ErrorKind::NotFound.into()).and_then(|file| memory::map(&file));
            let memory =
                memory.map_err(|why| Cause::CannotShare(format!("cannot map the agent's memory: {why}")))?;
            Ok((Self { channel, memory, area: 0..0, rows: Vec::new() }, pid))
        }))
    }

    /// Makes sure that the area for the next call has at least so many `bytes`.
    pub fn reserve(&mut self, bytes: usize, deadline: Deadline) -> io::Result<Result<()>> {
        let held = self.area.len() * size_of::<f32>();
        if bytes == 0 || (bytes..=SMALL_BYTES.max(LEAST_USE * bytes)).contains(&held) {
            return Ok(Ok(()));
        }
        // Pages that are never touched cost nothing.
        let request = Request::Resize((2 * bytes).next_power_of_two().clamp(1 << 20, MAX_MEMORY_BYTES));
        let (answer, was_interrupted) = self.request(&request, deadline)?;
        Ok(answer.and(if was_interrupted { Err(Error::Interrupted) } else { Ok(()) }))
    }

    /// The arrays of these parts, whose rows have so many floats. Their memory must have been reserved.
    pub fn arrays(&mut self, parts: &[Part], dims: &[usize]) -> impl Iterator<Item = Arrays<'_>> {
        let mut memory = &mut self.memory[in_bytes(&self.area)];
        parts.iter().zip(dims).map(move |(part, &dim)| part.take(dim, &mut memory).expect("it was reserved"))
    }

    /// The values of each batch of the latest call, if that was for rows.
    pub fn rows(&self) -> impl Iterator<Item = &[f32]> {
        self.rows.iter().map(|at| <[f32]>::ref_from_bytes(&self.memory[in_bytes(at)]).expect("it is aligned"))
    }

    /// Makes a call. One that ends before the agent hears of an interruption has its usual result, so that an
    /// update which returns an error was not accepted.
    pub fn call(&mut self, request: &Request, deadline: Deadline) -> io::Result<Result<Answer>> {
        Ok(match self.request(request, deadline)? {
            (Err(Error::Interrupted), false) => {
                Err(Error::unavailable(format!("timed out after {:?}", deadline.timeout)))
            }
            (answer, _) => answer,
        })
    }

    /// Also returns whether the wait was interrupted.
    fn request(&mut self, request: &Request, deadline: Deadline) -> io::Result<(Result<Answer>, bool)> {
        let Received { message: Reply { answer, rows, area }, was_interrupted, .. } =
            exchange(&self.channel, request, deadline)?;
        (self.rows, self.area) = (rows, area);
        Ok((answer, was_interrupted))
    }
}

fn in_bytes(floats: &Range<usize>) -> Range<usize> {
    floats.start * size_of::<f32>()..floats.end * size_of::<f32>()
}

/// Even a call that is given up waits for its answer, since only that says whether an update was accepted.
fn exchange<T: DeserializeOwned>(
    channel: &Channel,
    message: &impl Serialize,
    deadline: Deadline,
) -> io::Result<Received<T>> {
    channel.send(message, None)?;
    let (began, mut cancelled, mut was_interrupted) = (Instant::now(), None::<Instant>, false);
    while !channel.is_ready(Some(INTERRUPT_CHECK_INTERVAL)) {
        if cancelled.is_some_and(|at| at.elapsed() > CANCEL_TIMEOUT) {
            return Err(ErrorKind::TimedOut.into());
        } else if cancelled.is_none() {
            was_interrupted = (deadline.interrupted)();
            if was_interrupted || began.elapsed() > deadline.timeout.saturating_add(SLACK) {
                channel.send(&Request::Cancel, None)?;
                cancelled = Some(Instant::now());
            }
        }
    }
    let (message, file) = channel.receive()?;
    Ok(Received { message, file, was_interrupted })
}
