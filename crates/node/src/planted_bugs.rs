//! Code that only deliberate bugs run. See the `planted` crate.

use std::collections::BTreeSet;
use std::time::Duration;

use embank_link::Receiver;
use embank_replica::ConnectionId;
use embank_wire::{Request, RequestBody};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::timeout;

static HAVE_PUSHED: Mutex<BTreeSet<ConnectionId>> = Mutex::new(BTreeSet::new());

pub(crate) fn note_request(connection: ConnectionId, request: &Request) {
    if let RequestBody::Push(..) = request.body {
        HAVE_PUSHED.lock().insert(connection);
    }
}

/// Waits for a frame to begin, and makes every worker wait for up to five seconds if this one falls silent.
pub(crate) async fn stall_all(receiver: &mut Receiver, connection: ConnectionId) {
    static TURN: RwLock<()> = RwLock::const_new(());
    let is_silent = timeout(Duration::from_millis(500), receiver.next_body_bytes(usize::MAX)).await.is_err();
    if is_silent && HAVE_PUSHED.lock().contains(&connection) {
        let _everyone_waits = TURN.write().await;
        let _ = timeout(Duration::from_secs(5), receiver.next_body_bytes(usize::MAX)).await;
    }
    let _ = receiver.next_body_bytes(usize::MAX).await;
    drop(TURN.read().await);
}
