//! A trainer's end of one connection to its agent. It carries one call at a time.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::time::Duration;

use embank_wire::Cause;
use rustix::process::{PidfdFlags, getpid, pidfd_open};

use super::channel::Channel;
use super::loans::{Place, Transfer};
use super::offer::Offer;
use super::protocol::{BUILD, Hello, Reply, Request};
use super::wait::Wait;
use crate::error::{Error, Result};
use crate::options::INTERRUPT_CHECK_INTERVAL;
use crate::session::{Answer, Operation};

/// An `io::Error` from any of its methods means that the agent is lost.
pub(super) struct Connection {
    channel: Channel,
    offer: Offer,
    /// A request was given up, and its answer has yet to be received.
    is_overdue: bool,
}

impl Connection {
    /// Says hello, and returns the connection with the agent's process id and the file of their memory.
    pub fn open(
        channel: Channel,
        hello: &Hello,
        wait: &mut Wait<'_>,
    ) -> io::Result<Result<(Self, u32, OwnedFd)>> {
        channel.send(&BUILD, pidfd_open(getpid(), PidfdFlags::empty()).ok().as_ref())?;
        // The agent would take a cancellation for the hello.
        if !await_answer(&channel, wait, false)? {
            return Ok(Err(wait.error()));
        }
        let (build, _) = channel.receive::<String>()?;
        if build != BUILD {
            return Ok(Err(Error::Denied(format!(
                "this trainer is build {BUILD} of embank, but another on its host started the shared cache as build \
                 {build}: install the same package for all"
            ))));
        }
        let offer = match Offer::new() {
            Ok(offer) => offer,
            Err(why) => return Ok(Err(Cause::CannotShare(format!("cannot open a file: {why}")).into())),
        };
        channel.send(hello, Some(offer.file()))?;
        if !await_answer(&channel, wait, true)? {
            return Ok(Err(wait.error()));
        }
        let (joined, file) = channel.receive::<Result<u32>>()?;
        Ok(explain(joined, wait).and_then(|pid| {
            let file = file.ok_or_else(|| {
                Cause::CannotShare(format!("cannot map the agent's memory: {}", ErrorKind::NotFound))
            })?;
            Ok((Self { channel, offer, is_overdue: false }, pid, file))
        }))
    }

    /// Makes a call. One that ends before the agent hears of an interruption has its usual result, so that an
    /// update which returns an error was not accepted. One that is given up leaves the connection overdue.
    pub fn call(&mut self, request: &Request, wait: &mut Wait<'_>) -> io::Result<Reply> {
        let if_accepted = match request {
            // For all that this trainer knows then, every update is still pending.
            Request::Call { operation: Operation::Step(..) | Operation::Drain, .. } => {
                Some(Answer::Accepted { pending: u64::MAX })
            }
            Request::Call { operation: Operation::Prefetch { .. }, .. } => Some(Answer::Done),
            _ => None,
        };
        if if_accepted.is_some() {
            self.offer.make()?;
        }
        self.channel.send(request, None)?;
        if await_answer(&self.channel, wait, true)? {
            let reply = self.receive()?;
            return Ok(Reply { answer: explain(reply.answer, wait), ..reply });
        }
        self.is_overdue = true;
        let answer = if_accepted.filter(|_| !self.offer.take()).ok_or_else(|| wait.error());
        Ok(Reply {
            answer,
            rows: Vec::new(),
            versions: Place::default(),
            looked_up: None,
            as_of: Default::default(),
            hot_rows: Vec::new(),
            transfer: Transfer::default(),
        })
    }

    /// An agent that is lost is left for the next call to find.
    pub fn confirm(&self) {
        let _ = self.channel.send(&Request::Confirm, None);
    }

    /// Whether it can carry no call until its [late answer](Self::late_answer) has come.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// The answer to the call that was given up, if it has come now.
    pub fn late_answer(&mut self) -> io::Result<Option<Reply>> {
        if !self.is_overdue || !self.channel.is_ready(Some(Duration::ZERO)) {
            return Ok(None);
        }
        self.is_overdue = false;
        self.receive().map(Some)
    }

    fn receive(&mut self) -> io::Result<Reply> {
        Ok(self.channel.receive_any_size()?.0)
    }
}

/// Returns whether the answer has come, or else the call is given up.
fn await_answer(channel: &Channel, wait: &mut Wait<'_>, mut may_cancel: bool) -> io::Result<bool> {
    while !channel.is_ready(Some(INTERRUPT_CHECK_INTERVAL)) {
        let goes_on = wait.goes_on()?;
        if wait.is_cancelled() && std::mem::take(&mut may_cancel) {
            channel.send(&Request::Cancel, None)?;
        }
        if !goes_on {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The agent does not know why a call was cancelled.
fn explain<T>(answer: Result<T>, wait: &Wait<'_>) -> Result<T> {
    answer.map_err(|error| if matches!(error, Error::Interrupted) { wait.error() } else { error })
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    /// What a step returns whose agent is paused before it answers, and whether the agent has it in the end.
    fn step_without_an_answer(is_paused_after_accepting: bool) -> (Result<Answer>, bool) {
        let (own, theirs) = UnixStream::pair().unwrap();
        let (channel, agent) = (Channel::new(own).unwrap(), Channel::new(theirs).unwrap());
        let offer = Offer::new().unwrap();
        let offered = Offer::received(offer.file().try_clone().unwrap()).unwrap();
        let mut connection = Connection { channel, offer, is_overdue: false };
        let (parts, ids, transfer) = Default::default();
        let step = Request::Call {
            operation: Operation::Step(Default::default(), None, None, Default::default()),
            parts,
            ids,
            moves: Vec::new(),
            transfer,
            timeout: Duration::MAX,
        };
        let has_accepted = std::sync::OnceLock::new();
        // The trainer asks this while it waits, which is the agent's turn.
        let is_lost = || {
            has_accepted.get_or_init(|| {
                agent.receive::<Request>().is_ok() && is_paused_after_accepting && offered.take()
            });
            false
        };
        let answer = connection.call(&step, &mut Wait::new(Duration::MAX, || true, &is_lost)).unwrap().answer;
        assert!(connection.is_overdue());
        (answer, has_accepted.get() == Some(&true) || offered.take())
    }

    #[test]
    fn a_step_that_is_given_up_knows_whether_it_was_accepted() {
        assert!(matches!(step_without_an_answer(true), (Ok(Answer::Accepted { .. }), true)));
        assert!(matches!(step_without_an_answer(false), (Err(Error::Interrupted), false)));
    }
}
