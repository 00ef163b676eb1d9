//! Tells the coordinators of servers that this host cannot reach, so that their backups lead instead.
//!
//! It goes on trying such a server, and telling of it, after its shards have left. Otherwise they would be handed back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embank_rows::ShardId;
use embank_wire::control::{Answer, Call};
use embank_wire::{Role, Routes};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use super::shared::Shared;

const TRY_TIMEOUT: Duration = Duration::from_secs(4);
const PAUSE: Duration = Duration::from_secs(1);
/// Longer than a failover takes, so that a server which is simply dead is not told of.
const PATIENCE: Duration = Duration::from_secs(8);

/// Runs for as long as the runtime lives.
pub(super) async fn watch_paths(
    shared: Arc<Shared>,
    coordinators: Vec<String>,
    routes: watch::Receiver<Arc<Routes>>,
) {
    let mut checks = BTreeMap::<String, JoinHandle<()>>::new();
    loop {
        sleep(PAUSE).await;
        checks.retain(|_, check| !check.is_finished());
        let troubled = Vec::from_iter(
            (0..).zip(&shared.state.lock().link_trouble).filter(|it| it.1.is_some()).map(|it| ShardId(it.0)),
        );
        if troubled.is_empty() {
            shared.link_failed.notified().await;
        }
        let routes = routes.borrow().clone();
        for address in troubled.into_iter().filter_map(|shard| routes.address(shard)) {
            checks.entry(address.to_owned()).or_insert_with_key(|address| {
                tokio::spawn(check(shared.clone(), coordinators.clone(), address.clone()))
            });
        }
    }
}

/// Returns once the server is reached, or no coordinator says that it runs.
async fn check(shared: Arc<Shared>, coordinators: Vec<String>, address: String) {
    let began = Instant::now();
    // The server's kernel accepts a connection however busy its process is.
    while !matches!(timeout(TRY_TIMEOUT, TcpStream::connect(&address)).await, Ok(Ok(_))) {
        if began.elapsed() >= PATIENCE {
            let calls = coordinators
                .iter()
                .map(|to| timeout(TRY_TIMEOUT, tell(shared.clone(), to.clone(), address.clone())));
            let answers = JoinSet::from_iter(calls).join_all().await;
            if !answers.iter().any(|answer| matches!(answer, Ok(Ok(Answer::Done)))) {
                return;
            }
        }
        sleep(PAUSE).await;
    }
    // A server hangs up on a host that has heard only from coordinators which it does not report to.
    let dial = embank_link::connect(&address, &shared.options.security, Role::Counter);
    if coordinators.len() > 1
        && matches!(timeout(TRY_TIMEOUT, dial).await, Ok(Err(embank_link::Error::Closed)))
    {
        let calls = coordinators.into_iter().map(|it| timeout(TRY_TIMEOUT, hear_from(shared.clone(), it)));
        JoinSet::from_iter(calls).join_all().await;
    }
}

async fn hear_from(shared: Arc<Shared>, coordinator: String) -> Result<(), embank_link::Error> {
    let mut link = embank_link::connect(&coordinator, &shared.options.security, Role::Worker).await?;
    link.sender.send(&Call::Watch).await?;
    if let Answer::Routes(routes) = link.receiver.receive().await?
        && routes.cluster == shared.cluster
    {
        shared.options.security.note_routes(&routes.coordinators);
    }
    Ok(())
}

async fn tell(
    shared: Arc<Shared>,
    coordinator: String,
    address: String,
) -> Result<Answer, embank_link::Error> {
    let mut link = embank_link::connect(&coordinator, &shared.options.security, Role::Worker).await?;
    link.sender.send(&Call::CannotReach { cluster: shared.cluster, address }).await?;
    link.receiver.receive().await
}
