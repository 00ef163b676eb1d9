//! Accepts connections, and keeps unauthenticated callers from costing much.
//!
//! So many handshakes run at once, and then one is dropped for each newcomer, but not before it has had some time: a
//! thousand honest workers that start together wait in the kernel's queue and evict nobody. That queue is served in
//! order, though, so it must not stay full of idle connections. Once more handshakes are dropped than succeed, more run
//! at once and each gets less time. [`Pending`] has the rule.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

use crate::pending::{MAX_PLACES, Pending};
use crate::security::Security;
use crate::{Error, Link, handshake};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(250);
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
    /// The most sockets that it holds for callers whom it has not yielded yet.
    pub const MAX_FILES: usize = MAX_PLACES / 4 * 5;

    /// Listens on `address`, a `host:port`, if `security` is enough for it.
    pub async fn bind(address: &str, security: &Security) -> Result<Self, Error> {
        Self::bind_within(address, security, Self::MAX_FILES).await
    }

    /// The same, for a process that can spare it only so many open `files`.
    pub async fn bind_within(address: &str, security: &Security, files: usize) -> Result<Self, Error> {
        let socket = listen(address, security).await?;
        let address = socket.local_addr()?;
        // A tenth each is for those who have been let in, and for those who have been dropped and are not yet closed.
        let tenth = (files.min(Self::MAX_FILES) / 10).max(1);
        let (admit, admitted) = mpsc::channel(tenth);
        let accepting = accept_loop(socket, Arc::new(security.clone()), admit, 8 * tenth, 9 * tenth);
        let acceptor = tokio::spawn(accepting).abort_handle();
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

/// A plain socket that listens on `address`, a `host:port`, if `security` is enough for it.
pub async fn listen(address: &str, security: &Security) -> Result<TcpListener, Error> {
    let failed = |error| Error::Settings(format!("cannot listen on {address}: {error}"));
    let resolved = lookup_host(address).await.map_err(failed)?.next();
    let resolved = resolved.ok_or_else(|| failed(io::ErrorKind::AddrNotAvailable.into()))?;
    security.check_listening(resolved)?;
    bind(resolved).map_err(failed)
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn accept_loop(
    socket: TcpListener,
    security: Arc<Security>,
    admit: mpsc::Sender<Link>,
    places: usize,
    max_open: usize,
) {
    let mut handshakes = JoinSet::new();
    let mut pending = Pending::<AbortHandle>::new(places);
    let mut next_warning = Instant::now();
    loop {
        let full_until = pending.full_until();
        let accept = async {
            if let Some(then) = full_until.filter(|then| *then > Instant::now()) {
                sleep_until(then).await;
            }
            socket.accept().await
        };
        tokio::select! {
            biased;
            Some(ended) = handshakes.join_next() => {
                let Ok((ticket, peer, outcome)) = ended else { continue };
                pending.end(ticket, Result::is_ok(&outcome));
                match outcome {
                    Ok(link) => drop(admit.send(link).await),
                    Err(error @ (Error::Denied(_) | Error::Malformed(_))) if Instant::now() >= next_warning => {
                        tracing::warn!(%peer, %error, "refused a connection");
                        next_warning = Instant::now() + WARNING_INTERVAL;
                    }
                    Err(_) => {}
                }
            }
            accepted = accept, if handshakes.len() < max_open => {
                if let Some(dropped) = full_until.and_then(|_| pending.drop_one()) {
                    dropped.abort();
                }
                match accepted {
                    Ok((stream, peer)) => pending.add(Instant::now(), peer.ip(), |ticket| {
                        let security = security.clone();
                        handshakes.spawn(async move { (ticket, peer, handshake::accept(stream, peer, &security).await) })
                    }),
                    // That caller has gone already, which must not hold up the next.
                    Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                    // Out of file descriptors, most likely: spinning would not bring them back.
                    Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
                }
            }
        }
    }
}
