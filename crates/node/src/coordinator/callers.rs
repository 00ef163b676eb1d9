//! A worker's or an operator's connection to the coordinator.
//!
//! An answer comes from a map that was read after the call arrived, or says that it does not. A change is confirmed
//! only once the shards go by it.
//!
//! A caller asks each coordinator in turn, and repeats its call until one answers. Three rules make that safe.
//!
//! - A late attempt changes nothing. A call whose caller has hung up is dropped, and a change is refused if anything
//!   was amended since its connection was opened. The map keeps the answer to an accepted loss, for a repeat.
//! - A new retention, a drop and an accepted loss wait until the primaries report that they go by it. A primary that
//!   has heard of a new retention writes nothing until it has logged it, so one that is gone for certain need not be
//!   waited for. A pair that is only silent is, and the call is then unavailable with its change stored.
//! - The caller takes an answer from an old map only if no coordinator has a better one. A coordinator without its
//!   store gets newer maps from the servers. It never denies that a table exists, and confirms a table's settings only
//!   once all holders of some shard have vouched for its map.
//!
//! A loss is not accepted while a holder does not report, since a pair that is cut off from the coordinators serves on.
//! The operator has to name such a server with `--without`, or forget it, unless another has its place or it is seen to
//! have ended. The same goes for another shard whose primary is unheard and cannot be replaced, since its pair would go
//! on serving the old history. A map is rewritten only once every server that it counts as running has reported.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use embank_link::{Link, Receiver};
use embank_placement::{Change, ClusterMap};
use embank_rows::ShardId;
use embank_wire::control::{Answer, Call, Listing};
use embank_wire::frame::MAX_BODY_BYTES;
use embank_wire::timings::{COORDINATOR_TIMEOUT, ROUTES_HEARTBEAT};
use embank_wire::{Access, Cause, Error, Role, Routes, ServerId, Time};

use super::status::STORE_IS_SILENT;
use super::{Coordinator, neighbours, removal};
use crate::connection_slots::ConnectionSlot;
use crate::guard::Guard;
use crate::host;

/// The status is wanted most when the store is in trouble.
const STORE_TIMEOUT: Duration = Duration::from_secs(1);
const _: () = assert!(STORE_TIMEOUT.as_millis() < COORDINATOR_TIMEOUT.as_millis());
/// The largest that a worker has to send is a report with counts for 4,096 shards and 1,024 tables.
const MAX_WORKER_FRAME_BYTES: usize = 64 << 10;
/// A caller that does not take its answer in this time is disconnected, which frees the answer.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a call waits for news from the servers. Its caller then asks again, and knows what is missing.
const SERVERS_TIMEOUT: Duration = Duration::from_millis(1500);
const _: () = assert!(SERVERS_TIMEOUT.as_millis() < COORDINATOR_TIMEOUT.as_millis());
/// How long a new table waits to be written to the servers' links.
const LINKS_TIMEOUT: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A revoked token is remembered for this long after it has expired, since another node's clock may be behind.
const CLOCK_SLACK_S: u64 = 24 * 3600;

pub(super) async fn serve_connection(
    coordinator: &Coordinator,
    mut link: Link,
    slot: &ConnectionSlot,
) -> Result<()> {
    // The next call is sent after this, and nothing more is known of its age.
    let mut invited = link.opened;
    let (mut guard, access) = (Guard::new(link.permit.clone()), link.permit.access);
    loop {
        let limit = if link.role == Role::Worker { MAX_WORKER_FRAME_BYTES } else { MAX_BODY_BYTES };
        let mut call: Call = link.receiver.receive_at_most(limit).await?;
        let asked = Time(host::now().0.saturating_sub(invited.elapsed().as_nanos() as u64));
        guard.follow(|| Some(coordinator.map()));
        let verdict = admit(coordinator, &guard, &mut call).await;
        let mut answer = match call {
            _ if let Err(error) = verdict => error.into(),
            Call::ProveOperator => Answer::Done,
            Call::Grant => Answer::Grant(guard.permit.grant.as_deref().cloned()),
            Call::OpenTable { name, spec, staleness, retention, .. } if access == Access::Reader => {
                match find_table(coordinator, name).await.unwrap_or_else(Answer::from) {
                    Answer::Table(table, _) | Answer::OldTable(table, _)
                        if spec != table.spec
                            || staleness.is_some_and(|it| it != table.staleness)
                            || retention.is_some_and(|it| it != table.retention) =>
                    {
                        Answer::Denied(format!(
                            "this token may only read, and table {:?} has other settings than those given",
                            table.name
                        ))
                    }
                    Answer::Refused(Cause::TableNotFound { .. }) if guard.permit.grant.is_some() => {
                        Error::from(guard.permit.lacks(Access::Worker)).into()
                    }
                    found => found,
                }
            }
            Call::Watch if slot.make_lasting() => return stream_routes(coordinator, link, guard).await,
            Call::Watch => return send_routes_once(coordinator, link).await,
            Call::Status => {
                let is_read = refresh(coordinator).await;
                let mut status = coordinator.status();
                if !is_read {
                    status.trouble.get_or_insert_with(|| STORE_IS_SILENT.into());
                }
                Answer::Status(Box::new(status))
            }
            Call::FindTable { name } => find_table(coordinator, name).await.unwrap_or_else(Answer::from),
            Call::CannotReach { cluster, address } => {
                let is_ours = cluster == coordinator.routes.borrow().cluster;
                if is_ours && coordinator.placement.lock().handle_out_of_reach(&address) {
                    Answer::Done
                } else {
                    Error::unavailable("no server runs at that address").into()
                }
            }
            Call::ListTables => Answer::Listing(list_tables(coordinator, access).await),
            Call::AllTables => all_tables(coordinator).await.unwrap_or_else(Answer::from),
            Call::Workers => Answer::Workers(Box::new(coordinator.workers.sum(&coordinator.map()))),
            call => {
                if call.access() >= Access::Owner {
                    // A restore sends the whole catalog with each heartbeat.
                    let call = format!("{:.2000}", format!("{call:?}"));
                    let token = guard.permit.grant.as_ref().map(|it| it.id.to_string());
                    tracing::info!(peer = %link.peer, %call, token, "an operator asks");
                }
                if removal::tightened(&coordinator.map(), &call).is_some() {
                    tracing::info!(peer = %link.peer, ?call, "a caller asks that a table keep fewer rows");
                }
                tokio::select! {
                    biased;
                    gone = hung_up(&mut link.receiver) => return Err(gone.into()),
                    answer = change(coordinator, call, asked, access >= Access::Owner) => answer.unwrap_or_else(Answer::from),
                }
            }
        };
        guard.present_answer(&mut answer, &coordinator.map().catalog);
        if let Some(routes) = answer.routes_mut() {
            let watched = coordinator.routes.borrow();
            (routes.coordinators, routes.is_local) = (watched.coordinators.clone(), watched.is_local);
        }
        link.sender.queue(&answer)?;
        drop(answer);
        invited = Instant::now();
        tokio::time::timeout(SEND_TIMEOUT, link.sender.flush()).await??;
    }
}

/// Puts a `call` in the cluster's terms, unless it must not be carried out.
async fn admit(coordinator: &Coordinator, guard: &Guard, call: &mut Call) -> Result<(), Error> {
    guard.admit_call(call)?;
    if let Call::ReplaceCatalog(next) = call
        && !guard.permit.sees_all()
    {
        let now = &coordinator.jobs.read().await?.catalog;
        *next = guard.merge(std::mem::take(next), now)?.unwrap_or_else(|| now.clone());
    }
    Ok(())
}

/// Returns once the caller has gone, after which its call must not be carried out.
async fn hung_up(receiver: &mut Receiver) -> embank_link::Error {
    match receiver.next_body_bytes(MAX_BODY_BYTES).await {
        Ok(_next_call) => std::future::pending().await,
        Err(error) => error,
    }
}

/// Reads the map first, or a caller that asks two coordinators in turn could see time run backwards.
/// Returns whether that worked.
async fn refresh(coordinator: &Coordinator) -> bool {
    coordinator.is_current()
        && tokio::time::timeout(STORE_TIMEOUT, coordinator.jobs.read()).await.is_ok_and(|read| read.is_ok())
}

async fn find_table(coordinator: &Coordinator, name: String) -> Result<Answer, Error> {
    let find = |map: &ClusterMap| map.catalog.tables.iter().find(|table| table.name == name).cloned();
    if !refresh(coordinator).await {
        let map = coordinator.map();
        if let Some(table) = find(&map) {
            coordinator.placement.lock().check_not_behind()?;
            return Ok(Answer::OldTable(table.into(), map.routes()));
        }
        coordinator.jobs.read().await?;
    }
    let mut placement = coordinator.placement.lock();
    let map = placement.map().clone();
    map.catalog.check_not_reserved(&name)?;
    match find(&map) {
        Some(table) => Ok(Answer::Table(table.into(), map.routes())),
        // A map that no server has confirmed may be an old one, or blank because the store was lost.
        None => placement.check_confirmed().and(Err(Cause::TableNotFound { table: name }.into())),
    }
}

/// Any other copy of the map could lack a table.
async fn all_tables(coordinator: &Coordinator) -> Result<Answer, Error> {
    if !refresh(coordinator).await {
        coordinator.jobs.read().await?;
    }
    let mut placement = coordinator.placement.lock();
    placement.check_confirmed()?;
    placement.check_not_behind()?;
    let map = placement.map();
    Ok(Answer::Listing(Listing { tables: map.catalog.tables.clone(), routes: map.routes() }))
}

async fn list_tables(coordinator: &Coordinator, access: Access) -> Listing {
    let is_read = refresh(coordinator).await;
    let mut placement = coordinator.placement.lock();
    let (is_sure, map) =
        (is_read && placement.check_confirmed().is_ok() && !placement.is_behind(), placement.map().clone());
    drop(placement);
    let is_settled = is_sure && map.intents.is_empty() && !map.retention_change.is_pending;
    let mut tables =
        Vec::from_iter(map.catalog.tables.iter().filter(|it| is_settled && !it.loading).cloned());
    // For an operator to name such limits is a change.
    tables.retain(|it| access < Access::Owner || !it.has_workers_limits());
    tables.sort_by(|a, b| a.name.cmp(&b.name));
    Listing { tables, routes: map.routes() }
}

/// A worker for whose watch there is no room dials again and again, and so still hears of a failover.
async fn send_routes_once(coordinator: &Coordinator, mut link: Link) -> Result<()> {
    static REFUSED: AtomicU64 = AtomicU64::new(0);
    if REFUSED.fetch_add(1, Relaxed).wrapping_add(1).is_power_of_two() {
        tracing::warn!(
            "too many workers follow the routes, so some must poll: raise the hard limit on open files"
        );
    }
    link.sender.queue(&Answer::Routes(Routes::clone(&coordinator.routes.borrow())))?;
    tokio::time::timeout(SEND_TIMEOUT, link.sender.flush()).await??;
    // Closing with a report unread would reset the connection, and might take the routes with it.
    let _ = tokio::time::timeout(ROUTES_HEARTBEAT, link.receiver.receive_body(MAX_WORKER_FRAME_BYTES)).await;
    Ok(())
}

async fn stream_routes(coordinator: &Coordinator, mut link: Link, mut guard: Guard) -> Result<()> {
    let mut routes = coordinator.routes.subscribe();
    routes.mark_changed();
    let (mut reporting, mut told_revision) = (coordinator.workers.join(link.peer), 0);
    let mut told_departed = None;
    loop {
        let changed = tokio::select! {
            changed = tokio::time::timeout(ROUTES_HEARTBEAT, routes.changed()) => changed,
            report = link.receiver.receive_at_most(MAX_WORKER_FRAME_BYTES) => {
                let (mut report, map) = (report?, coordinator.map());
                guard.follow(|| Some(map.clone()));
                guard.admit_report(&mut report, &map.catalog);
                reporting.add(report, &map);
                continue;
            }
        };
        let answer = match changed {
            // Silence sends the worker on to a coordinator that may know better.
            Err(_) if !coordinator.is_current() => continue,
            Err(_) if routes.borrow().revision == told_revision => Answer::Alive,
            // Even if they seem the same: a server may have told it of a map in between, which we never saw.
            _ => {
                let routes = Routes::clone(&routes.borrow_and_update());
                told_revision = routes.revision;
                Answer::Routes(routes)
            }
        };
        // A host follows the routes on another connection than its seat's, so a heartbeat there would only wake it.
        if !(reporting.has_seat() && matches!(answer, Answer::Alive)) {
            link.sender.queue(&answer)?;
        }
        drop(answer);
        let departed = reporting.departed();
        if departed != told_departed {
            let withdrawn = told_departed.map(|(job, _)| (job, Vec::new()));
            if let Some((job, hosts)) = departed.clone().or(withdrawn) {
                let mut answer = Answer::Departed { job, hosts };
                guard.present_answer(&mut answer, &coordinator.map().catalog);
                link.sender.queue(&answer)?;
            }
            told_departed = departed;
        }
        tokio::time::timeout(SEND_TIMEOUT, link.sender.flush()).await??;
    }
}

async fn change(
    coordinator: &Coordinator,
    call: Call,
    asked: Time,
    is_operator: bool,
) -> Result<Answer, Error> {
    match call {
        Call::OpenTable { ref name, staleness, retention, .. } => {
            let old = opened_as_it_stands(coordinator, &call, is_operator);
            let (is_old, map) = match old {
                Some(map) => (true, map),
                None => {
                    let changed = match retention.is_some() && !is_operator {
                        true => open_as_worker(coordinator, &call, asked).await?,
                        false => coordinator.jobs.change(asked, planner(call.clone(), is_operator)).await?,
                    };
                    let Some(map) = changed else { return Ok(Answer::AskAgain) };
                    (false, map)
                }
            };
            let Some(table) = map.catalog.named(name) else {
                coordinator.placement.lock().check_confirmed()?;
                return Err(Cause::TableNotFound { table: name.clone() }.into());
            };
            if staleness.is_some() || retention.is_some() {
                await_servers(coordinator, |placement| match is_old {
                    true if placement.map().catalog.revision == map.catalog.revision
                        && placement.is_vouched_for_since(asked) =>
                    {
                        Ok(())
                    }
                    true => {
                        Err(Error::unavailable("it cannot read the map, and no server vouches for its copy"))
                    }
                    false => placement.check_confirmed().and(placement.check_not_behind()),
                })
                .await?;
            }
            if retention.is_some() {
                let what = "the table's retention is stored";
                let tables = std::slice::from_ref(table);
                await_shards(coordinator, what, |placement| placement.shard_with_old_retention_of(tables))
                    .await?;
            }
            // The caller's table must work even if we die next. Only a link whose buffers are full takes any time.
            let _ =
                tokio::time::timeout(LINKS_TIMEOUT, coordinator.for_servers.written(table.revision)).await;
            let answer = if is_old { Answer::OldTable } else { Answer::Table };
            Ok(answer(table.clone().into(), map.routes()))
        }
        Call::Catalog => {
            coordinator.placement.lock().check_confirmed()?;
            Ok(Answer::Catalog(coordinator.jobs.read().await?.catalog.clone()))
        }
        Call::DropTable { .. } => {
            if coordinator.jobs.change(asked, planner(call, is_operator)).await?.is_none() {
                return Ok(Answer::AskAgain);
            }
            await_catalog(coordinator, "the table is dropped", &[]).await.map(|()| Answer::Done)
        }
        Call::Revocations => {
            let revoked = Vec::from_iter(coordinator.map().revoked.iter().copied());
            Ok(Answer::Revocations(coordinator.security.sign_revocations(revoked)))
        }
        Call::RevokeAgain(ref list) if !coordinator.security.has_signed(list) => Ok(Answer::Done),
        // A pair that hears no coordinator goes on serving, and would take the token for as long as that lasts.
        Call::Revoke { .. } | Call::RevokeAgain(_) => {
            let Some(map) = coordinator.jobs.change(asked, planner(call, is_operator)).await? else {
                return Ok(Answer::AskAgain);
            };
            let behind =
                |placement: &embank_placement::Coordinator| placement.shard_without_map(map.revision);
            await_shards(coordinator, "the token is revoked", behind).await.map(|()| Answer::Done)
        }
        Call::AcceptLoss { shard, token, without } => {
            coordinator.jobs.read().await?;
            check_stopped(coordinator, shard, token, &without).await?;
            let loss = coordinator.jobs.accept_loss(asked, shard, token).await?;
            await_catalog(coordinator, "the loss is accepted", &without)
                .await
                .map(|()| Answer::LossAccepted(loss))
        }
        // The store is not asked, since it cannot be used once a server has brought the map that it lost.
        Call::Init { cluster, .. }
            if coordinator.map().cluster != cluster && !coordinator.map().is_blank() =>
        {
            Err(Cause::Other(
                "the cluster exists already, so nothing was changed: see `embank status`".into(),
            )
            .into())
        }
        Call::RewriteMap { without, token } => {
            coordinator.jobs.rewrite(without, token).await.map(Answer::MapRewritten)
        }
        call => Ok(coordinator
            .jobs
            .change(asked, planner(call, is_operator))
            .await?
            .map_or(Answer::AskAgain, |_| Answer::Done)),
    }
}

/// Opens a table for a caller who has no right to remove rows.
async fn open_as_worker(
    coordinator: &Coordinator,
    call: &Call,
    asked: Time,
) -> Result<Option<Arc<ClusterMap>>, Error> {
    let change = async |allowed| {
        let (own, plan) = (call.clone(), planner(call.clone(), false));
        let is_allowed = move |map: &ClusterMap| {
            removal::check_not_lifted(map, &own).is_ok()
                && removal::tightened(map, &own).is_none_or(|it| Some(it.id) == allowed)
        };
        coordinator.jobs.change(asked, move |map| plan(map).filter(|_| is_allowed(map))).await
    };
    let map = removal::if_allowed(coordinator, call, change).await?;
    map.iter().try_for_each(|map| removal::check_not_lifted(map, call))?;
    match map.as_ref().and_then(|map| removal::tightened(map, call)) {
        Some(_) => Err(Error::unavailable("the table has changed meanwhile")),
        None => Ok(map),
    }
}

/// Fails if a holder of `shard` may be running where the coordinators cannot hear it. It may have the only copy, or go on
/// acknowledging the updates of the workers on its side, all of which a new history throws away. Another shard's pair would go on
/// serving workers of the old history, too.
async fn check_stopped(
    coordinator: &Coordinator,
    shard: ShardId,
    token: u64,
    without: &[ServerId],
) -> Result<(), Error> {
    let (map, holders, others) = {
        let mut placement = coordinator.placement.lock();
        // Or the shard could become lost between this check and the change.
        if !placement.would_accept_loss(host::now(), shard, token)? {
            return Ok(());
        }
        (placement.map().clone(), placement.unheard_holders(shard), placement.unheard_pairs(without))
    };
    let mut doubtful = Vec::new();
    for server in holders.into_iter().filter(|server| !without.contains(server)) {
        let is_stopped = neighbours::is_stopped(map.servers[&server].contact.clone());
        if tokio::time::timeout(SERVERS_TIMEOUT / 3, is_stopped).await != Ok(true) {
            doubtful.push(server);
        }
    }
    if doubtful.is_empty() && others.is_empty() {
        return Ok(());
    }
    let list = |servers: &[ServerId]| Vec::from_iter(servers.iter().map(ServerId::to_string)).join(",");
    if doubtful.is_empty() {
        return Err(Cause::Other(format!(
            "server {} held other shards and does not report, but may only be paused or cut off, and still serving trainers \
             that the new history has to end: bring it back or, once you know that it is stopped or switched off, pass --without {}",
            list(&others),
            list(&[without, &others].concat())
        ))
        .into());
    }
    Err(Cause::Other(format!(
        "server {} held shard {shard} and does not report, but may only be paused or cut off, with all of its rows and still \
         serving trainers: bring it back or, once you know that it is stopped or switched off, pass --without {}",
        list(&doubtful),
        list(&[without, &doubtful].concat())
    ))
    .into())
}

/// Waits until the shards that may be serving go by the present catalog. The others get it before they serve again.
async fn await_catalog(coordinator: &Coordinator, what: &str, stopped: &[ServerId]) -> Result<(), Error> {
    let revision = coordinator.map().catalog.revision;
    await_shards(coordinator, what, |placement| placement.shard_without_catalog(revision, stopped)).await
}

/// Waits until no shard is `behind` with a change, of which `what` tells.
async fn await_shards(
    coordinator: &Coordinator,
    what: &str,
    behind: impl Fn(&embank_placement::Coordinator) -> Option<ShardId>,
) -> Result<(), Error> {
    await_servers(coordinator, |placement| match behind(placement) {
        Some(shard) => {
            let map = placement.map();
            let primary = map.placement(shard).active.map(|pair| pair.primary);
            let advice = primary.filter(|&it| !map.is_running(it)).map_or(String::new(), |it| {
                format!(
                    ": server {} may only be cut off, so bring it back or, if it is gone for good, run `embank forget`",
                    it.server
                )
            });
            Err(Error::unavailable(format!("{what}, but shard {shard} is not known to go by that yet{advice}")))
        }
        None => Ok(()),
    })
    .await
}

/// Repeats a `check` of the servers' reports until it passes, or for too long.
async fn await_servers(
    coordinator: &Coordinator,
    check: impl Fn(&mut embank_placement::Coordinator) -> Result<(), Error>,
) -> Result<(), Error> {
    let (began, mut pause) = (Instant::now(), POLL_INTERVAL);
    loop {
        let outcome = check(&mut coordinator.placement.lock());
        if outcome.is_ok() || began.elapsed() + pause >= SERVERS_TIMEOUT {
            return outcome;
        }
        tokio::time::sleep(pause).await;
        // Hundreds of workers may wait at once, on the thread that hears the servers.
        pause = (pause * 2).min(SERVERS_TIMEOUT / 10);
    }
}

/// While etcd is out of reach, workers can still start on the tables that they left.
fn opened_as_it_stands(coordinator: &Coordinator, call: &Call, is_operator: bool) -> Option<Arc<ClusterMap>> {
    let has_trouble = coordinator.trouble.lock().is_some() || !coordinator.is_current();
    let mut placement = coordinator.placement.lock();
    let map = placement.map().clone();
    let change =
        planner(call.clone(), is_operator)(&map).filter(|_| has_trouble && !placement.is_behind())?;
    placement.confirm_unchanged(host::now(), &change).then_some(map)
}

/// Finds the change that `call` amounts to on a given map.
fn planner(call: Call, by_operator: bool) -> impl Fn(&ClusterMap) -> Option<Change> {
    let revoke = |tokens| Change::Revoke {
        tokens,
        forget_before: embank_link::unix_seconds().saturating_sub(CLOCK_SLACK_S),
    };
    move |map| match call.clone() {
        Call::OpenTable { name, must_exist: true, .. } if map.catalog.named(&name).is_none() => None,
        Call::OpenTable { name, spec, staleness, retention, must_exist } => {
            // Another worker may have changed it since this one looked.
            let stored = map.catalog.named(&name).map(|table| table.spec);
            let spec = stored.filter(|it| must_exist && it.fixed_part() == spec.fixed_part()).unwrap_or(spec);
            Some(Change::OpenTable { name, spec, staleness, retention, by_operator })
        }
        Call::DropTable { table } => {
            let table = map.catalog.table(table)?;
            Some(Change::DropTable { name: table.name.clone() })
        }
        Call::SetSpecialIds { tables } => Some(Change::SetSpecialIds(tables)),
        Call::SetSpec { name, spec } => Some(Change::SetSpec { name, spec }),
        Call::Init { cluster, third_holder, by_size } => Some(Change::Init {
            cluster,
            third_holder: if by_size { map.usual_third_holder() } else { third_holder },
        }),
        Call::SetThirdHolder { role } => Some(Change::SetThirdHolder(role)),
        Call::Drain { server, drained } => Some(Change::Drain { server, drained }),
        Call::Forget { server } => Some(Change::Forget { server }),
        Call::ReplaceCatalog(next) => Some(Change::ReplaceCatalog(next)),
        Call::Revoke { token } => Some(revoke(vec![token])),
        Call::RevokeAgain(list) => Some(revoke(list.revoked)),
        Call::LimitBytes { namespace, bytes } => Some(Change::LimitBytes { namespace, bytes }),
        Call::Catalog
        | Call::Grant
        | Call::Revocations
        | Call::FindTable { .. }
        | Call::ListTables
        | Call::AllTables
        | Call::CannotReach { .. }
        | Call::ProveOperator
        | Call::Watch
        | Call::Status
        | Call::Workers
        | Call::AcceptLoss { .. }
        | Call::RewriteMap { .. } => None,
    }
}
