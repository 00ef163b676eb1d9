//! Noticing that a stale name has led a connection to another server than the routes mean.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use embank_link::Error;
use embank_wire::{Refusal, ReplyBody};
use tokio::net::lookup_host;
use tokio::sync::Notify;
use tokio::time::sleep;

/// A server that says for longer that it is not the primary may not be the one that the routes mean.
const DOUBTS_SERVER_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Doubt {
    /// Told whenever the server says that it is not some shard's primary.
    not_primary: Notify,
    /// Whether it has ever said anything else.
    has_served: AtomicBool,
}

impl Doubt {
    pub fn handle_reply(&self, reply: &ReplyBody) {
        match reply {
            ReplyBody::Refused { refusal: Refusal::NotPrimary, .. } => self.not_primary.notify_one(),
            ReplyBody::Routes(_) => {}
            _ => self.has_served.store(true, Relaxed),
        }
    }

    /// Fails once the connection to `peer` has to end. One that serves other shards is kept for as long as `address`
    /// leads to it, since their pushes would have to start again.
    pub async fn until_misled(&self, address: &str, peer: SocketAddr) -> Result<Infallible, Error> {
        loop {
            self.not_primary.notified().await;
            sleep(DOUBTS_SERVER_AFTER).await;
            self.not_primary.notified().await;
            let has_moved = async || lookup_host(address).await.is_ok_and(|mut all| all.all(|it| it != peer));
            if !self.has_served.load(Relaxed) || has_moved().await {
                return Err(Error::Io(std::io::Error::other(format!(
                    "the server at {peer} is not the primary"
                ))));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_connection_that_has_served_ends_only_if_its_name_leads_elsewhere() {
        let ends = async |has_served: bool, address: &str| {
            let doubt = Doubt { has_served: has_served.into(), ..Doubt::default() };
            let refusals = async {
                for _ in 0..30 {
                    doubt.not_primary.notify_one();
                    sleep(DOUBTS_SERVER_AFTER / 20).await;
                }
            };
            tokio::select! {
                biased;
                _ = doubt.until_misled(address, ([127, 0, 0, 1], 7000).into()) => true,
                () = refusals => false,
            }
        };
        let (same, other, unknown) = ("127.0.0.1:7000", "127.0.0.2:7000", "no address");
        let ended = tokio::join!(ends(false, same), ends(true, same), ends(true, other), ends(true, unknown));
        assert_eq!(ended, (true, false, true, false));
    }
}
