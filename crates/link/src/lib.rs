//! Connections between embank's processes: TCP, optionally TLS, a token, then frames.
//!
//! ```text
//! caller                          node
//!          <-  uses TLS or not        in the clear, and names the protocol version
//!          <-> TLS handshake          proves the node
//!          ->  Hello { role, token }  proves the caller
//!          <-  Welcome
//!          <-> a large frame          only if the caller doubts the path
//! ```
//!
//! The node speaks first so that a caller with the wrong version or without TLS learns why it is
//! refused, and learns it before it has sent its token.

mod entropy;
mod forks;
mod framed;
mod handshake;
mod http2;
mod lapsing;
mod listener;
#[cfg(target_os = "linux")]
mod local_user;
mod packet_size;
mod pending;
mod progress;
mod secrets;
mod security;
mod tls;
mod tokens;

use std::net::SocketAddr;
use std::time::Instant;

use embank_wire::{Malformed, Permit, Role};

pub use entropy::{random, random_range};
pub use framed::{Receiver, Sender};
pub use handshake::connect;
pub use http2::Stream;
pub use listener::{Listener, listen};
pub use packet_size::{carries_full_packets, connect_with_fitting_packets};
pub use progress::SendProgress;
pub use security::{Security, SecurityArgs};
pub use tls::{crypto_provider, is_key_of, read_pem};
pub use tokens::{claims_of, unix_seconds};

/// A connection whose handshake has succeeded. Its halves may go to different tasks.
pub struct Link {
    /// The half that writes.
    pub sender: Sender,
    /// The half that reads.
    pub receiver: Receiver,
    /// What the connecting side has proved that it may do.
    pub role: Role,
    /// What its token is good for. Only the node's end knows.
    pub permit: Permit,
    /// The other end.
    pub peer: SocketAddr,
    /// When the handshake was about to end. Whatever arrives was sent later, however long it has been on its way.
    pub opened: Instant,
    /// How what is sent gets on. Only a worker's end knows.
    pub progress: SendProgress,
    /// Whether it was dialled with small packets, because full ones did not get through.
    pub has_small_packets: bool,
}

/// Checks that `text` is one `host:port`, and returns it without the spaces around it.
pub fn parse_address(text: &str) -> Result<String, Error> {
    match text.trim().rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(text.trim().into())
        }
        _ => Err(Error::Settings(format!(
            "{text:?} is not an address: expected HOST:PORT, or several with commas"
        ))),
    }
}

/// Why a connection could not be made, or ended.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// This process's own settings cannot work.
    #[error("{0}")]
    Settings(String),
    /// The token, a certificate or the protocol version is wrong. Trying again is useless.
    #[error("{0}")]
    Denied(String),
    /// The peer closed the connection.
    #[error("the connection was closed")]
    Closed,
    /// The peer sent something other than the frame expected.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// The network failed, or the handshake took too long.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl Error {
    /// Whether the connection, or its handshake, stood still for too long.
    pub fn is_timeout(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == std::io::ErrorKind::TimedOut)
    }

    /// Whether the node passed this side's checks, and then refused its token.
    pub fn is_token_refused(&self) -> bool {
        matches!(self, Self::Denied(why) if security::TOKEN_REFUSALS.iter().any(|it| why.contains(it)))
    }
}
