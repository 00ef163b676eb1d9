//! Which changes of retention the workers' token may make.
//!
//! A shorter `ttl` or a lower `max_rows` removes rows, which is the operator's right. But a converted model's tables
//! get their retention only once they exist, and from whichever worker comes first. So workers may make such a change
//! to a table that trainers have made, until it has been trained. Only the shards know when that is.
//!
//! Where the operator has made a table or set its retention, workers lift no limit, and set none once it has rows.
//! The same goes for a table of release 0.3, whose owner is not known.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use embank_link::Security;
use embank_placement::ClusterMap;
use embank_rows::{ShardId, TableId};
use embank_wire::control::{Call, ServerAnswer, ServerCall};
use embank_wire::{Error, Role, TableInfo};
use tokio::task::JoinSet;

use super::Coordinator;

const SERVERS_AT_ONCE: usize = 8;

/// What the shards last said of each table, and when they were asked. It is locked while they are.
#[derive(Default)]
pub(super) struct Trained(tokio::sync::Mutex<BTreeMap<TableId, (Instant, bool)>>);

impl Trained {
    /// All workers of a job ask at once, and a question is a commit on every shard. So those who have waited share one.
    async fn ask(&self, coordinator: &Coordinator, table: TableId) -> Result<bool, Error> {
        let arrived = Instant::now();
        let mut answers = self.0.lock().await;
        if let Some(&(_, is_trained)) = answers.get(&table).filter(|(asked, _)| *asked > arrived) {
            return Ok(is_trained);
        }
        let (map, asked) = (coordinator.map(), Instant::now());
        let is_trained = is_trained(&coordinator.security, &map, table).await?;
        answers.retain(|&table, _| map.catalog.table(table).is_some());
        answers.insert(table, (asked, is_trained));
        Ok(is_trained)
    }
}

/// The table of `map` that `call` would have keep fewer rows.
pub(super) fn tightened<'a>(map: &'a ClusterMap, call: &Call) -> Option<&'a TableInfo> {
    let Call::OpenTable { name, spec, retention: Some(retention), .. } = call else { return None };
    map.catalog.named(name).filter(|table| {
        table.spec.fixed_part() == spec.fixed_part() && retention.removes_more_than(&table.retention)
    })
}

/// Denies a worker's `call` that would have a table keep more rows than the operator allows.
pub(super) fn check_not_lifted(map: &ClusterMap, call: &Call) -> Result<(), Error> {
    let Call::OpenTable { name, retention: Some(retention), .. } = call else { return Ok(()) };
    let table = map.catalog.named(name).filter(|it| !it.is_workers());
    if table.is_some_and(|it| it.retention.removes_more_than(retention)) {
        return Err(Error::Denied(format!(
            "the retention of the table {name:?} is the operator's, or dates from before embank 0.5: to raise or end \
             its ttl or max_rows needs the operator's token. Leave `retention` out, or name the limits that it has"
        )));
    }
    Ok(())
}

/// Makes a worker's `call` by `change`, which is told the one table that it may tighten, unless it must be denied.
pub(super) async fn if_allowed<T>(
    coordinator: &Coordinator,
    call: &Call,
    change: impl AsyncFnOnce(Option<TableId>) -> Result<T, Error>,
) -> Result<T, Error> {
    let map = coordinator.jobs.read().await?;
    let Some(table) = tightened(&map, call) else { return change(None).await };
    let why = match table.is_imported {
        true => "was imported or restored",
        false if coordinator.trained.ask(coordinator, table.id).await? => "has been trained or filled",
        false => return change(Some(table.id)).await,
    };
    // It may have been trained by a worker that has just made this very change.
    if tightened(&*coordinator.jobs.read().await?, call).is_none_or(|now| now.id != table.id) {
        return change(None).await;
    }
    Err(Error::Denied(format!(
        "the table {:?} {why}, and this retention would remove rows that it keeps now: a new or shorter ttl, or a new \
         or lower max_rows, needs the operator's token. Once that has set it, workers may name it too",
        table.name
    )))
}

/// In a table of the operator's, any row counts as trained.
async fn is_trained(security: &Security, map: &ClusterMap, table: TableId) -> Result<bool, Error> {
    let routes = map.routes();
    let mut shards_of = vec![Vec::new(); routes.addresses.len()];
    for (shard, primary) in (0..).map(ShardId).zip(&routes.primaries) {
        let place = primary.ok_or_else(|| Error::unavailable(format!("shard {shard} has no primary")))?;
        shards_of[place as usize].push(ServerCall::IsTrained { cluster: routes.cluster, shard, table });
        if map.catalog.table(table).is_some_and(|it| !it.is_workers()) {
            shards_of[place as usize].push(ServerCall::TableStats {
                cluster: routes.cluster,
                shard,
                tables: vec![table],
            });
        }
    }
    let mut servers = routes.addresses.into_iter().zip(shards_of).filter(|(_, calls)| !calls.is_empty());
    let mut asking = JoinSet::new();
    loop {
        for (address, calls) in servers.by_ref().take(SERVERS_AT_ONCE - asking.len()) {
            let security = security.clone();
            asking.spawn(async move {
                ask(&address, &security, calls).await.map_err(|why| {
                    Error::unavailable(format!(
                        "cannot ask {address} whether the table has been trained: {why}"
                    ))
                })
            });
        }
        let Some(answer) = asking.join_next().await else { return Ok(false) };
        if answer.map_err(|error| Error::unavailable(error.to_string()))?? {
            return Ok(true);
        }
    }
}

async fn ask(address: &str, security: &Security, calls: Vec<ServerCall>) -> anyhow::Result<bool> {
    /// Other workers' calls wait behind this one, and a silent primary is soon replaced.
    const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
    let link = tokio::time::timeout(ANSWER_TIMEOUT, embank_link::connect(address, security, Role::Operator));
    let mut link = link.await??;
    for call in calls {
        link.sender.send(&call).await?;
        match tokio::time::timeout(ANSWER_TIMEOUT, link.receiver.receive()).await?? {
            ServerAnswer::Trained(true) => return Ok(true),
            ServerAnswer::TableStats(stats) if stats.iter().any(|it| it.rows > 0) => return Ok(true),
            ServerAnswer::Trained(false) | ServerAnswer::TableStats(_) => {}
            other => anyhow::bail!("it answered {other:?}"),
        }
    }
    Ok(false)
}
