//! Ends a connection whose token has expired, was revoked, or is good for less in the node's files.
//!
//! Its reads fail, so whoever serves it cleans up just as if the caller had hung up.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, ReadBuf};

use crate::Error;

pub(crate) struct Lapsing<S> {
    stream: S,
    /// Resolves when the token lapses. It is `None` afterwards.
    lapse: Option<Pin<Box<dyn Future<Output = Error> + Send + Sync>>>,
}

impl<S> Lapsing<S> {
    pub fn new(stream: S, lapse: impl Future<Output = Error> + Send + Sync + 'static) -> Self {
        Self { stream, lapse: Some(Box::pin(lapse)) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Lapsing<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(Poll::Ready(why)) = self.lapse.as_mut().map(|it| it.as_mut().poll(context)) {
            tracing::info!(%why, "ending a connection");
            self.lapse = None;
        }
        match self.lapse {
            Some(_) => Pin::new(&mut self.stream).poll_read(context, buffer),
            None => Poll::Ready(Err(ErrorKind::PermissionDenied.into())),
        }
    }
}
