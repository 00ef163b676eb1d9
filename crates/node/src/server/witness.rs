//! A server that starts while no coordinator answers cannot serve, but it is still a witness for the others' shards.

use std::convert::Infallible;
use std::time::Duration;

use embank_link::Listener;
use embank_placement::Marks;
use embank_wire::Role;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::data_dir::DataDir;
use crate::messages::{Join, PeerHello};

/// An ordinary start is over by then, and its callers have waited to be served.
const GRACE: Duration = Duration::from_secs(2);
const HELLO_TIMEOUT: Duration = Duration::from_secs(1);

/// Saves the marks that are sent to the folder's owner, and adds them to what the server says while it is `starting`.
/// It hangs up on all other callers, who dial again.
pub(super) async fn take_marks(
    listener: &mut Listener,
    data_dir: &DataDir,
    starting: &watch::Sender<Join>,
) -> Infallible {
    let Some(identity) = data_dir.identity() else { return std::future::pending().await };
    sleep(GRACE).await;
    let mut known = Marks::default();
    known.add(&starting.borrow().marks);
    loop {
        let mut link = listener.accept().await;
        if link.role == Role::Node
            && let Ok(Ok(PeerHello { to, marks, .. })) = timeout(HELLO_TIMEOUT, link.receiver.receive()).await
            && to == identity
            && known.add(&marks)
        {
            starting.send_modify(|join| join.marks = known.beyond(None));
            if let Err(error) = data_dir.save_marks(identity, known.beyond(None)) {
                tracing::debug!("cannot save the marks of other servers' shards: {error:#}");
            }
        }
    }
}
