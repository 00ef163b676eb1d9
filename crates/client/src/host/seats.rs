//! A synchronous host keeps a seat at every coordinator, so that any one that survives can bear witness to its end.

use std::sync::Arc;

use embank_cache::JobSpec;
use embank_link::Error;
use embank_wire::activity::WorkerReport;
use embank_wire::control::{Answer, Call};
use embank_wire::timings::ROUTES_HEARTBEAT;
use embank_wire::{JobId, Role};
use tokio::time::{sleep, timeout};

use super::shared::Shared;

/// Runs for as long as the runtime lives.
pub(super) async fn keep_seat(shared: Arc<Shared>, coordinator: usize, address: String) {
    loop {
        if seat(&shared).is_some() {
            // The watch of the routes tells of a coordinator's troubles.
            let _ = sit(&shared, coordinator, &address).await;
            shared.change(|state| state.group.forget_departed_hosts(coordinator));
        }
        sleep(ROUTES_HEARTBEAT).await;
    }
}

fn seat(shared: &Shared) -> Option<(JobId, u32)> {
    let is_awaited = |job: &&JobSpec| job.is_synchronous && job.hosts > 1;
    shared.state.lock().group.job().filter(is_awaited).map(|job| (job.id(), job.host))
}

/// It never hangs up on a coordinator that is only silent, since that would take it for dead.
async fn sit(shared: &Shared, coordinator: usize, address: &str) -> Result<(), Error> {
    let mut link = embank_link::connect(address, &shared.options.security, Role::Worker).await?;
    link.sender.send(&Call::Watch).await?;
    let mut told = None;
    loop {
        match timeout(ROUTES_HEARTBEAT, link.receiver.receive()).await.unwrap_or(Ok(Answer::Alive))? {
            Answer::Routes(routes) if routes.cluster != shared.cluster => return Ok(()),
            Answer::Departed { job, hosts } => shared
                .change(|state| state.group.handle_departed_hosts(shared.now(), coordinator, job, &hosts)),
            _ => {}
        }
        let seat = seat(shared);
        if std::mem::replace(&mut told, seat) != seat {
            link.sender.send(&WorkerReport { seat, ..WorkerReport::default() }).await?;
        }
    }
}
