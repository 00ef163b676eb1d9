//! The two ends of a connection between a host and a server, which turn segments into frames and back.

use bytes::Bytes;

use crate::frame::{self, Outgoing};
use crate::malformed::Malformed;
use crate::worker::{Reply, Request};

/// A host's end of one connection. A new connection needs a new one, and after an error the connection must end.
pub struct HostEnd {}

/// A server's end of one connection.
pub struct ServerEnd {}

impl HostEnd {
    /// For a connection on which the host may remember up to so many `ids`, in order to give them short names.
    pub fn new(_ids: usize) -> Self {
        Self {}
    }

    /// Adds these `requests` to what is to be written, in as few frames as a server takes. Returns how many those are.
    /// Give it all that is ready for the server at once, with each shard's in their order.
    pub fn write(&mut self, requests: &[Request], out: &mut Outgoing) -> Result<usize, Malformed> {
        out.add(requests).map(|()| 1)
    }

    /// Appends the replies in a frame's `body`. Their rows may be views of it.
    pub fn read(&mut self, body: &Bytes, replies: &mut Vec<Reply>) -> Result<(), Malformed> {
        frame::read_message::<Vec<Reply>>(body).map(|read| replies.extend(read))
    }
}
