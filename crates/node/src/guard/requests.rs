//! What callers and servers say to each other.

use embank_wire::control::{ServerAnswer, ServerCall};
use embank_wire::{Denial, Message, ReadKind, Reply, ReplyBody, Request, RequestBody, Subject};

use super::Guard;

impl Guard {
    /// Puts a `request` in the cluster's terms, whether or not it may be carried out.
    #[inline]
    pub fn admit_request(&mut self, request: &mut Request) -> Result<(), Denial> {
        let verdict = self.check(Message::Request(request));
        let Some(aliases) = &mut self.aliases else { return verdict.and(self.check_needs_no_aliases()) };
        match &mut request.body {
            RequestBody::Open(_) => {}
            RequestBody::Close(writer) => aliases.take_writer(writer),
            RequestBody::Push(push, _) => {
                aliases.take_writer(&mut push.writer);
                aliases.take_job(&mut push.author.0);
                push.tag.iter_mut().for_each(|tag| aliases.take_job(&mut tag.job.0));
            }
            RequestBody::Read(read) => {
                read.writer.iter_mut().for_each(|writer| aliases.take_writer(writer));
                aliases.take_job(&mut read.author.0);
                let job = match &mut read.kind {
                    ReadKind::Ahead { step: _, forecast } => forecast.as_mut().map(|it| &mut it.job),
                    ReadKind::Window { hot_of, .. } => hot_of.as_mut(),
                    ReadKind::Plain
                    | ReadKind::Current { .. }
                    | ReadKind::Peek { .. }
                    | ReadKind::Free { .. }
                    | ReadKind::Ages => None,
                };
                job.into_iter().for_each(|job| aliases.take_job(&mut job.0));
            }
        }
        verdict
    }

    /// Puts `replies` in the caller's terms.
    #[inline]
    pub fn present_replies(&mut self, replies: &mut [Reply]) {
        let Some(aliases) = &mut self.aliases else { return };
        for reply in replies {
            match &mut reply.body {
                ReplyBody::Opened { writer, .. }
                | ReplyBody::Acknowledged { writer, .. }
                | ReplyBody::Closed { writer, .. }
                | ReplyBody::Waiting { writer, .. }
                | ReplyBody::Refused { subject: Subject::Push(writer, _) | Subject::Close(writer), .. } => {
                    aliases.give_writer(writer)
                }
                ReplyBody::Refused { .. } | ReplyBody::Rows(_) | ReplyBody::Routes(_) => {}
            }
        }
    }

    /// Puts a `call` in the cluster's terms, unless it must not be carried out.
    pub fn admit_server_call(&mut self, call: &mut ServerCall) -> Result<(), Denial> {
        self.check(Message::ServerCall(call))?;
        match (call, &mut self.aliases) {
            (ServerCall::IsHeld { job: Some(job), .. }, Some(aliases)) => aliases.take_job(&mut job.0),
            (ServerCall::IsHeld { .. } | ServerCall::Holders { .. }, None) => {
                self.check_needs_no_aliases()?
            }
            _ => {}
        }
        Ok(())
    }

    /// Puts an `answer` in the caller's terms, and leaves out what that may not see.
    pub fn present_server_answer(&mut self, answer: &mut ServerAnswer) {
        match (answer, &mut self.aliases) {
            (ServerAnswer::Tables(outline), _) => outline.tables.retain_mut(|(_, name)| self.rename(name)),
            (ServerAnswer::Holders(holders), Some(aliases)) => {
                let jobs =
                    holders.iter_mut().flat_map(|it| [it.job.as_mut(), it.seat.as_mut().map(|it| &mut it.0)]);
                jobs.flatten().for_each(|job| aliases.give_job(&mut job.0));
            }
            _ => {}
        }
    }

    /// The map gets its key with the first table of any namespace.
    #[inline]
    fn check_needs_no_aliases(&self) -> Result<(), Denial> {
        if self.permit.namespace.is_root() { Ok(()) } else { Err(Denial::TooEarly) }
    }
}
