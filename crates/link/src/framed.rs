//! The two halves of a connection, which turn values into frames and back.
//!
//! Each half has one buffer that it reuses, and rows are not even copied to or from that.
//! Buffers start small and follow the traffic: a server has a thousand of them.

use std::io::{ErrorKind, IoSlice};

use bytes::{Buf, Bytes, BytesMut};
use embank_wire::frame::{HEADER_BYTES, Header, MAX_BODY_BYTES, Outgoing};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Error;

/// Room offered to a read beyond the frame in hand. A read that leaves room shows that the socket
/// is drained, which saves the system call that would otherwise find that out.
const SLACK_BYTES: usize = 4 << 10;
/// A buffer that one huge frame has stretched beyond this is given back.
const KEPT_BYTES: usize = 8 << 20;

/// Beyond this size, a second system call for a frame is nothing beside copying it.
const USUAL_BYTES_AT_MOST: usize = 64 << 10;
const PARTS_PER_WRITE: usize = 64;

/// Writes frames.
pub struct Sender {
    stream: Box<dyn AsyncWrite + Send + Sync + Unpin>,
    queued: Outgoing,
}

impl Sender {
    pub(crate) fn new(stream: impl AsyncWrite + Send + Sync + Unpin + 'static) -> Self {
        Self { stream: Box::new(stream), queued: Outgoing::default() }
    }

    /// Sends `value` as one frame, after any that were queued.
    pub async fn send<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.queue(value)?;
        self.flush().await
    }

    /// Adds a frame to those that the next [`Self::flush`] writes together.
    pub fn queue<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        Ok(self.queued.add(value)?)
    }

    /// The frames that the next [`Self::flush`] writes, for a caller that makes its own.
    pub fn outgoing(&mut self) -> &mut Outgoing {
        &mut self.queued
    }

    /// Bytes that are queued and not yet written. The caller bounds them, by flushing.
    pub fn queued_bytes(&self) -> usize {
        self.queued.bytes()
    }

    /// Writes all that is queued. If it is cancelled, the next call carries on where it stopped.
    pub async fn flush(&mut self) -> Result<(), Error> {
        while self.queued_bytes() > 0 {
            let mut parts = [IoSlice::new(&[]); PARTS_PER_WRITE];
            let count =
                parts.iter_mut().zip(self.queued.parts()).map(|(to, part)| *to = IoSlice::new(part)).count();
            match self.stream.write_vectored(&parts[..count]).await? {
                0 => return Err(Error::Closed),
                bytes => self.queued.advance(bytes),
            }
        }
        Ok(self.stream.flush().await?)
    }
}

/// Reads frames.
pub struct Receiver {
    stream: Box<dyn AsyncRead + Send + Sync + Unpin>,
    arrived: BytesMut,
    /// The size of the last frame, which the next is probably like.
    usual_bytes: usize,
    bytes_received: u64,
}

impl Receiver {
    pub(crate) fn new(stream: impl AsyncRead + Send + Sync + Unpin + 'static) -> Self {
        Self { stream: Box::new(stream), arrived: BytesMut::new(), usual_bytes: 0, bytes_received: 0 }
    }

    /// Has every read fail once the `lapse` of the caller's token has come.
    pub(crate) fn end_at(&mut self, lapse: impl Future<Output = Error> + Send + Sync + 'static) {
        let stream = std::mem::replace(&mut self.stream, Box::new(tokio::io::empty()));
        self.stream = Box::new(crate::lapsing::Lapsing::new(stream, lapse));
    }

    /// The value in the next frame. If it is cancelled, nothing is lost.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        self.receive_at_most(MAX_BODY_BYTES).await
    }

    /// Bytes read so far, including those of a frame that is still arriving.
    pub fn bytes_received(&self) -> u64 {
        self.bytes_received
    }

    /// Bytes that have been read, and are of frames that have not been taken yet.
    pub fn bytes_in_hand(&self) -> usize {
        self.arrived.len()
    }

    /// As [`Self::receive`], but a frame whose body has more than `limit` bytes is an error.
    pub async fn receive_at_most<T: DeserializeOwned>(&mut self, limit: usize) -> Result<T, Error> {
        Ok(embank_wire::frame::read_message(&self.receive_body(limit).await?)?)
    }

    /// The size of the next frame's body, before any room is set aside for it. It can be cancelled.
    pub async fn next_body_bytes(&mut self, limit: usize) -> Result<usize, Error> {
        Ok(self.next_header(limit).await?.body_bytes)
    }

    /// The next frame's body, checked but not decoded. If it is cancelled, nothing is lost.
    pub async fn receive_body(&mut self, limit: usize) -> Result<Bytes, Error> {
        let header = self.next_header(limit).await?;
        let frame_bytes = HEADER_BYTES + header.body_bytes;
        self.fill(frame_bytes).await?;
        self.arrived.advance(HEADER_BYTES);
        let body = self.arrived.split_to(header.body_bytes).freeze();
        header.check(&body)?;
        self.usual_bytes = frame_bytes.min(USUAL_BYTES_AT_MOST);
        if frame_bytes > KEPT_BYTES {
            self.release_buffer();
        }
        Ok(body)
    }

    /// Lets the buffer be freed along with the last frame's body, instead of keeping it for the next.
    pub fn release_buffer(&mut self) {
        self.arrived = BytesMut::from(&self.arrived[..]);
    }

    async fn next_header(&mut self, limit: usize) -> Result<Header, Error> {
        self.fill(HEADER_BYTES).await?;
        Ok(Header::parse(self.arrived.first_chunk().expect("just filled"), limit)?)
    }

    async fn fill(&mut self, bytes: usize) -> Result<(), Error> {
        while self.arrived.len() < bytes {
            if self.arrived.is_empty() {
                // Start again from the front, so that a whole frame fits in one read.
                let _ = self.arrived.try_reclaim(self.arrived.capacity() + 1);
            }
            self.arrived.reserve(bytes.max(self.usual_bytes) - self.arrived.len() + SLACK_BYTES);
            match self.stream.read_buf(&mut self.arrived).await {
                Ok(0) => return Err(Error::Closed),
                Ok(read) => self.bytes_received += read as u64,
                // TLS calls it this when a peer just closes. Frames have lengths, so it is harmless.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Err(Error::Closed),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}
