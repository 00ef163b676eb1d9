//! A synchronous host keeps a seat at every coordinator, so that any one that survives can bear witness to its end.

use std::sync::Arc;

use embank_link::Error;
use embank_wire::Role;
use embank_wire::activity::WorkerReport;
use embank_wire::control::{Answer, Call};
use embank_wire::timings::ROUTES_HEARTBEAT;
use tokio::time::sleep;

use super::shared::Shared;

/// Runs for as long as the runtime lives.
pub(super) async fn keep_seat(shared: Arc<Shared>, coordinator: usize, address: String) {
    while shared.seat.subscribe().wait_for(Option::is_some).await.is_ok() {
        // The watch of the routes tells of a coordinator's troubles.
        let _ = sit(&shared, coordinator, &address).await;
        shared.change(|state| state.group.forget_departed_hosts(coordinator));
        sleep(ROUTES_HEARTBEAT).await;
    }
}

/// It never hangs up on a coordinator that is only silent, since that would take it for dead.
async fn sit(shared: &Shared, coordinator: usize, address: &str) -> Result<(), Error> {
    let mut link = embank_link::connect(address, &shared.options.security, Role::Worker).await?;
    link.sender.send(&Call::Watch).await?;
    let mut seats = shared.seat.subscribe();
    seats.mark_changed();
    if !matches!(link.receiver.receive().await?, Answer::Routes(it) if it.cluster == shared.cluster) {
        return Ok(());
    }
    loop {
        tokio::select! {
            answer = link.receiver.receive() => match answer? {
                Answer::Routes(routes) if routes.cluster != shared.cluster => return Ok(()),
                Answer::Departed { job, hosts } => shared
                    .change(|state| state.group.handle_departed_hosts(shared.now(), coordinator, job, &hosts)),
                _ => {}
            },
            _ = seats.changed() => {
                let seat = *seats.borrow_and_update();
                link.sender.send(&WorkerReport { seat, ..WorkerReport::default() }).await?;
            }
        }
    }
}
