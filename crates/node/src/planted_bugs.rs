//! Code that only deliberate bugs run. See the `planted` crate.

use std::time::{Duration, Instant};

use embank_link::Receiver;
use tokio::sync::RwLock;
use tokio::time::timeout;

/// Waits for a frame to begin, and makes every worker wait for up to five seconds if this one falls silent.
pub(crate) async fn stall_all(receiver: &mut Receiver, last_push: Option<Instant>) {
    static TURN: RwLock<()> = RwLock::const_new(());
    let is_silent = timeout(Duration::from_millis(500), receiver.next_body_bytes(usize::MAX)).await.is_err();
    if is_silent && last_push.is_some() {
        let _everyone_waits = TURN.write().await;
        let _ = timeout(Duration::from_secs(5), receiver.next_body_bytes(usize::MAX)).await;
    }
    let _ = receiver.next_body_bytes(usize::MAX).await;
    drop(TURN.read().await);
}
