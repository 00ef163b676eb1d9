//! Code that only deliberate bugs run. See the `planted` crate.

use std::time::{Duration, Instant};

use embank_link::{Error, Receiver};
use embank_wire::Request;
use tokio::sync::RwLock;
use tokio::time::timeout;

/// Receives a frame, but makes every worker wait for up to five seconds if this one falls silent.
pub(crate) async fn stall_all(
    receiver: &mut Receiver,
    last_push: Option<Instant>,
) -> Result<Vec<Request>, Error> {
    static TURN: RwLock<()> = RwLock::const_new(());
    let mut frame = timeout(Duration::from_millis(500), receiver.receive()).await;
    if frame.is_err() && last_push.is_some() {
        let _everyone_waits = TURN.write().await;
        frame = timeout(Duration::from_secs(5), receiver.receive()).await;
    }
    let frame = match frame {
        Ok(frame) => frame,
        Err(_) => receiver.receive().await,
    };
    drop(TURN.read().await);
    frame
}
