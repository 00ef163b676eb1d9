//! Accepts connections, and keeps unauthenticated callers from costing much.
//!
//! At most [`MAX_HANDSHAKES`] handshakes run at once. At that bound the oldest is dropped, but not
//! before it has had [`GRACE`]: so a thousand idle connections are worked off in a second or two, and
//! a thousand honest workers that start together wait in the kernel's queue and evict nobody.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

use crate::security::Security;
use crate::{Error, Link, handshake};

const MAX_HANDSHAKES: usize = 256;
const GRACE: Duration = Duration::from_millis(250);
const BACKLOG: u32 = 4096;
/// An unauthenticated caller must not be able to fill the log either.
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// A listening socket that yields only connections whose handshake has succeeded.
pub struct Listener {
    address: SocketAddr,
    admitted: mpsc::Receiver<Link>,
    acceptor: AbortHandle,
}

impl Listener {
    /// Listens on `address`, a `host:port`, if `security` is enough for it.
    pub async fn bind(address: &str, security: &Security) -> Result<Self, Error> {
        let failed = |error| Error::Settings(format!("cannot listen on {address}: {error}"));
        let resolved = lookup_host(address).await.map_err(failed)?.next();
        let resolved = resolved.ok_or_else(|| failed(io::ErrorKind::AddrNotAvailable.into()))?;
        security.check_listening(resolved)?;
        let socket = listen(resolved).map_err(failed)?;
        let address = socket.local_addr()?;
        let (admit, admitted) = mpsc::channel(MAX_HANDSHAKES);
        let acceptor = tokio::spawn(accept_loop(socket, Arc::new(security.clone()), admit)).abort_handle();
        Ok(Self { address, admitted, acceptor })
    }

    /// The address that was bound, with its port filled in.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// The next caller that has proved its role. If it is cancelled, nothing is lost.
    pub async fn accept(&mut self) -> Link {
        match self.admitted.recv().await {
            Some(link) => link,
            // Only when the runtime is shutting down.
            None => std::future::pending().await,
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.acceptor.abort();
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn accept_loop(socket: TcpListener, security: Arc<Security>, admit: mpsc::Sender<Link>) {
    let mut handshakes = JoinSet::new();
    let mut pending = VecDeque::<(Instant, AbortHandle)>::new();
    let mut next_warning = Instant::now();
    loop {
        pending.retain(|(_, handshake)| !handshake.is_finished());
        let full_until = (pending.len() >= MAX_HANDSHAKES).then(|| pending[0].0 + GRACE);
        let accept = async {
            if let Some(then) = full_until {
                sleep_until(then).await;
            }
            socket.accept().await
        };
        tokio::select! {
            biased;
            Some(ended) = handshakes.join_next() => match ended {
                Ok((_, Ok(link))) => drop(admit.send(link).await),
                Ok((peer, Err(error @ (Error::Denied(_) | Error::Malformed(_))))) if Instant::now() >= next_warning => {
                    tracing::warn!(%peer, %error, "refused a connection");
                    next_warning = Instant::now() + WARNING_INTERVAL;
                }
                _ => {}
            },
            accepted = accept => {
                if let Some((_, oldest)) = pending.pop_front_if(|_| full_until.is_some()) {
                    oldest.abort();
                }
                let Ok((stream, peer)) = accepted else {
                    // Out of file descriptors, most likely: spinning would not bring them back.
                    sleep(GRACE).await;
                    continue;
                };
                let security = security.clone();
                let handshake = async move { (peer, handshake::accept(stream, peer, &security).await) };
                pending.push_back((Instant::now(), handshakes.spawn(handshake)));
            }
        }
    }
}
