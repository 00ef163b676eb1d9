//! Checks that a server can be reached at the address that it advertises.
//!
//! A server joins by dialling out. So a firewall, a wrong `--advertise` or a bad certificate would otherwise show only
//! when a shard needed it as a backup, and stalled.

use std::time::Duration;

use embank_link::{Error, Security};
use embank_wire::Role;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::messages::{Identity, PeerHello, Purpose};

const INTERVAL: Duration = Duration::from_secs(10);
/// Shorter, since a new server's name may take a moment to resolve.
const INTERVAL_AFTER_FAILURE: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);

/// Dials `server` now and then, and sends why each attempt failed, or `None`, for as long as anyone listens.
pub(super) async fn keep_dialling(
    server: Identity,
    address: String,
    security: Security,
    failures: mpsc::Sender<Option<String>>,
) {
    while !failures.is_closed() {
        let failure = match timeout(TIMEOUT, probe(server, &address, &security)).await {
            Ok(outcome) => outcome.err().map(|error| error.to_string()),
            Err(_) => Some(format!("no answer within {TIMEOUT:?}")),
        };
        let pause = if failure.is_some() { INTERVAL_AFTER_FAILURE } else { INTERVAL };
        let _ = failures.send(failure).await;
        sleep(pause).await;
    }
}

async fn probe(to: Identity, address: &str, security: &Security) -> Result<bool, Error> {
    let mut link = embank_link::connect(address, security, Role::Node).await?;
    link.sender.send(&PeerHello { to, purpose: Purpose::Probe }).await?;
    link.receiver.receive().await
}
