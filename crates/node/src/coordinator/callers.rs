//! A worker's or an operator's connection to the coordinator.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use embank_link::Link;
use embank_placement::{Change, ClusterMap};
use embank_wire::control::{Answer, Call};
use embank_wire::frame::MAX_BODY_BYTES;
use embank_wire::{Cause, Error, Role, Routes};

use super::Coordinator;
use crate::host;

/// The status is wanted most when the store is in trouble.
const STORE_TIMEOUT: Duration = Duration::from_secs(1);
/// The largest that a worker has to send is a report with a count for each of 4,096 shards.
const MAX_WORKER_FRAME_BYTES: usize = 64 << 10;
/// A caller that does not take its answer in this time is disconnected, which frees the answer.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn serve_connection(coordinator: &Coordinator, mut link: Link) -> Result<()> {
    loop {
        let limit = if link.role == Role::Worker { MAX_WORKER_FRAME_BYTES } else { MAX_BODY_BYTES };
        let call: Call = link.receiver.receive_at_most(limit).await?;
        let answer = match call {
            _ if link.role == Role::Worker && !call.is_open_to_workers() => {
                Answer::Denied("this call needs the operator's token".into())
            }
            Call::Watch => return stream_routes(coordinator, link).await,
            Call::Status => {
                refresh(coordinator).await;
                Answer::Status(Box::new(coordinator.status()))
            }
            Call::FindTable { name } => find_table(coordinator, name).await.unwrap_or_else(Answer::from),
            Call::Workers => Answer::Workers(Box::new(coordinator.workers.sum())),
            call => change(coordinator, call, &link).await.unwrap_or_else(Answer::from),
        };
        link.sender.queue(&answer)?;
        drop(answer);
        tokio::time::timeout(SEND_TIMEOUT, link.sender.flush()).await??;
    }
}

/// Reads the map first, or a caller that asks two coordinators in turn could see time run backwards.
async fn refresh(coordinator: &Coordinator) {
    if coordinator.is_current() {
        let _ = tokio::time::timeout(STORE_TIMEOUT, coordinator.jobs.change(|_| None)).await;
    }
}

/// A map that no server has confirmed may be an old one, or stand in for one that was lost.
async fn find_table(coordinator: &Coordinator, name: String) -> Result<Answer, Error> {
    refresh(coordinator).await;
    let mut placement = coordinator.placement.lock();
    let map = placement.map().clone();
    match map.catalog.tables.iter().find(|table| table.name == name) {
        Some(table) => Ok(Answer::Table(table.clone().into(), map.routes())),
        None => placement.check_confirmed().and(Err(Cause::TableNotFound { table: name }.into())),
    }
}

async fn stream_routes(coordinator: &Coordinator, mut link: Link) -> Result<()> {
    let mut routes = coordinator.routes.subscribe();
    routes.mark_changed();
    let reporting = coordinator.workers.join(link.peer);
    loop {
        let changed = tokio::select! {
            changed = tokio::time::timeout(KEEPALIVE_INTERVAL, routes.changed()) => changed,
            report = link.receiver.receive_at_most(MAX_WORKER_FRAME_BYTES) => {
                reporting.add(report?, coordinator.map().settings.shards);
                continue;
            }
        };
        let answer = match changed {
            Ok(_) => Answer::Routes(Routes::clone(&routes.borrow_and_update())),
            Err(_) if coordinator.is_current() => Answer::Alive,
            // Silence sends the worker on to a coordinator that may know better.
            Err(_) => continue,
        };
        link.sender.queue(&answer)?;
        drop(answer);
        tokio::time::timeout(SEND_TIMEOUT, link.sender.flush()).await??;
    }
}

async fn change(coordinator: &Coordinator, call: Call, link: &Link) -> Result<Answer, Error> {
    if let Call::OpenTable { name, .. } = &call {
        let map = match opened_as_it_stands(coordinator, &call) {
            Some(map) => map,
            None => coordinator.jobs.change(planner(call.clone())).await?,
        };
        let table = map.catalog.named(name).expect("the change has just made it");
        return Ok(Answer::Table(table.clone().into(), map.routes()));
    }
    if call == Call::Catalog {
        coordinator.placement.lock().check_confirmed()?;
        return coordinator.jobs.change(planner(call)).await.map(|map| Answer::Catalog(map.catalog.clone()));
    }
    tracing::info!(peer = %link.peer, ?call, "an operator asks");
    match call {
        Call::RewriteMap { without } => coordinator.jobs.rewrite(without).await.map(Answer::MapRewritten),
        Call::AcceptLoss { shard } => coordinator.jobs.accept_loss(shard).await.map(Answer::LossAccepted),
        call => coordinator.jobs.change(planner(call)).await.map(|_| Answer::Done),
    }
}

/// While etcd is out of reach, workers can still start on the tables that they left.
fn opened_as_it_stands(coordinator: &Coordinator, call: &Call) -> Option<Arc<ClusterMap>> {
    let has_trouble = coordinator.trouble.lock().is_some() || !coordinator.is_current();
    let mut placement = coordinator.placement.lock();
    let map = placement.map().clone();
    let change = planner(call.clone())(&map).filter(|_| has_trouble)?;
    matches!(placement.change(host::now(), &change), Ok(None)).then_some(map)
}

/// Finds the change that `call` amounts to on a given map.
fn planner(call: Call) -> impl Fn(&ClusterMap) -> Option<Change> {
    move |map| match call.clone() {
        Call::OpenTable { name, spec, staleness, retention } => {
            Some(Change::OpenTable { name, spec, staleness, retention })
        }
        Call::DropTable { table } => {
            let table = map.catalog.table(table)?;
            Some(Change::DropTable { name: table.name.clone() })
        }
        Call::Drain { server, drained } => Some(Change::Drain { server, drained }),
        Call::Forget { server } => Some(Change::Forget { server }),
        Call::ReplaceCatalog(next) => Some(Change::ReplaceCatalog(next)),
        Call::Catalog
        | Call::FindTable { .. }
        | Call::Watch
        | Call::Status
        | Call::Workers
        | Call::AcceptLoss { .. }
        | Call::RewriteMap { .. } => None,
    }
}
