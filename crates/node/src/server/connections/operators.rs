//! An operator's connection to a server, and that of a worker who counts a table's rows, fences it or saves it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embank_checkpoint::PrimaryReplica;
use embank_link::{Error, Link};
use embank_rows::{ShardId, TableId};
use embank_shard::{Deletion, LogEntry, Shard};
use embank_wire::control::{CatalogOutline, DeletionId, ServerAnswer, ServerCall};
use embank_wire::frame::{MAX_BODY_BYTES, read_message};
use embank_wire::timings::SERVER_TIMEOUT;
use embank_wire::transfer::{JobId, TableStats, TransferReply, TransferRequest};
use embank_wire::{ClusterId, Fence, FenceStage, History, LogIndex, Namespace, Refusal, Role};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::buffers::Pace;
use crate::guard::Guard;
use crate::server::Server;
use crate::server::replica::HostedReplica;

/// Each call of a transfer takes one of Tokio's 512 blocking threads, and in an outage keeps it. The same threads look up
/// the names of other servers, without which the outage would never end.
static TRANSFER_THREADS: Semaphore = Semaphore::const_new(128);
/// A call that gets no thread for this long is refused as busy.
const THREAD_TIMEOUT: Duration = Duration::from_secs(2);
const _: () = assert!(THREAD_TIMEOUT.as_millis() < SERVER_TIMEOUT.as_millis());
/// Ample for a call that names all tables.
const MAX_COUNTER_FRAME_BYTES: usize = 64 << 10;

pub(super) async fn serve_connection(server: &Server, mut link: Link) -> Result<(), Error> {
    let limit = match link.role {
        Role::Operator => MAX_BODY_BYTES,
        Role::Saver => embank_wire::transfer::MAX_SAVER_FRAME_BYTES,
        _ => MAX_COUNTER_FRAME_BYTES,
    };
    let mut guard = Guard::new(link.permit.clone());
    loop {
        let frame = server.buffers.receive(&mut link.receiver, limit, &mut Pace::default(), || ()).await?;
        let mut call: ServerCall = read_message(&frame.body)?;
        // A load may wait for its shard for seconds, which must not keep workers' frames out of the pool.
        drop(frame);
        guard.follow(|| server.map());
        let verdict = guard.admit_server_call(&mut call);
        let outcome = match call {
            _ if let Err(denial) = verdict => Ok(embank_wire::Error::from(denial).into()),
            ServerCall::Footprints { cluster, shard, tables } => {
                footprints(server, cluster, shard, &tables).await
            }
            ServerCall::TableStats { cluster, shard, tables } => {
                table_stats(server, cluster, shard, &tables).await
            }
            ServerCall::Transfer { cluster, shard, transfer: call } => {
                transfer(server, cluster, shard, guard.permit.folders_for(&call), call).await
            }
            ServerCall::Delete { cluster, shard, table, ids, ticket, abandoned, fingerprint } => {
                let deletion = Deletion { table, ids, ticket, abandoned, ..Deletion::default() };
                match server.map().filter(|map| map.cluster == cluster) {
                    Some(map) if table > map.catalog.last_table => Err(Refusal::Busy),
                    Some(map)
                        if map.catalog.contradicts(&embank_wire::OpenTables::new([(
                            table,
                            0,
                            fingerprint,
                        )])) =>
                    {
                        Err(Refusal::HistoryChanged)
                    }
                    _ => delete(server, cluster, shard, deletion).await,
                }
            }
            ServerCall::Cut { cluster, history, cut: id, shards, tables } => {
                cut(server, cluster, history, id, &shards, &tables).await
            }
            ServerCall::KeepCut { cut, has_ended, .. } => {
                server.transfers.keep_cut(cut, has_ended);
                Ok(ServerAnswer::Transfer(TransferReply::Done))
            }
            ServerCall::BeginDelete { cluster, shard } => begin_delete(server, cluster, shard).await,
            ServerCall::IsHeld { cluster, shard, table, job } => {
                is_held(server, cluster, shard, table, job).await
            }
            ServerCall::Holders { cluster, shard, tables } => holders(server, cluster, shard, &tables).await,
            ServerCall::IsTrained { cluster, shard, table } => {
                is_trained(server, cluster, shard, table).await
            }
            ServerCall::Draw { cluster, history, tables } => draw(server, cluster, history, tables).await,
            ServerCall::Marks { cluster, shards } => Ok(marks(server, cluster, shards).await),
            ServerCall::Supersede { cluster, shard, tables, run, attempt, forgets } => {
                log(server, cluster, shard, LogEntry::Supersede { tables, run, attempt, forgets }).await
            }
            ServerCall::Run { cluster, shard, tables, run: id } => {
                run(server, cluster, shard, &tables, id).await
            }
            ServerCall::Fence { cluster, shard, fence } => {
                log(server, cluster, shard, LogEntry::Fence(fence)).await
            }
            ServerCall::Tables { cluster } => tables(server, cluster).await,
            ServerCall::AwaitCatalog { cluster, shard, revision } => {
                has_catalog(server, cluster, shard, revision).await
            }
        };
        let mut answer = outcome.unwrap_or_else(|refusal| refusal.into_error(None).into());
        guard.present_server_answer(&mut answer);
        link.sender.send(&answer).await?;
    }
}

async fn table_stats(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    tables: &[TableId],
) -> Result<ServerAnswer, Refusal> {
    // Workers may call this, so it must put nothing in the log.
    let hosted = replica(server, cluster, shard)?;
    hosted.confirm().await?;
    let counted = hosted.drive(|replica, _| {
        let shard = replica.shard().ok_or(Refusal::NotPrimary)?;
        let missing =
            |table| if table > shard.catalog().last_table { Refusal::Busy } else { Refusal::Dropped(table) };
        tables.iter().map(|&table| shard.table_stats(table).ok_or(missing(table))).collect::<Result<_, _>>()
    });
    Ok(ServerAnswer::TableStats(counted.ok_or(Refusal::NotPrimary)??))
}

async fn run(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    tables: &[TableId],
    id: embank_wire::RunId,
) -> Result<ServerAnswer, Refusal> {
    let hosted = replica(server, cluster, shard)?;
    hosted.confirm().await?;
    let found = hosted.drive(|replica, _| replica.shard().ok_or(Refusal::NotPrimary)?.run(tables, id));
    let (run, may_be_forgotten) = found.ok_or(Refusal::NotPrimary)??;
    Ok(ServerAnswer::Run(run, may_be_forgotten))
}

async fn footprints(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    tables: &[TableId],
) -> Result<ServerAnswer, Refusal> {
    let hosted = replica(server, cluster, shard)?;
    hosted.confirm().await?;
    let of = |shard: &Shard| tables.iter().map(|&table| shard.footprint(table)).collect();
    let found = hosted.drive(|replica, _| replica.shard().map(of));
    found.flatten().map(ServerAnswer::Footprints).ok_or(Refusal::NotPrimary)
}

async fn cut(
    server: &Server,
    cluster: ClusterId,
    history: History,
    id: Option<JobId>,
    shards: &[ShardId],
    tables: &[TableId],
) -> Result<ServerAnswer, Refusal> {
    // The job stands still meanwhile, and each shard may have to wait for its lock.
    let (mut cuts, shared_tables) = (JoinSet::new(), Arc::<[TableId]>::from(tables));
    for &shard in BTreeSet::from_iter(shards) {
        let Ok(hosted) = replica(server, cluster, shard) else { continue };
        let (transfers, tables) = (server.transfers.clone(), shared_tables.clone());
        cuts.spawn(async move {
            hosted.confirm().await.ok()?;
            Some((
                shard,
                transfers.cut(id, shard, &BlockingReplica(hosted, Handle::current()), history, &tables),
            ))
        });
    }
    let mut counted = BTreeMap::new();
    while let Some(joined) = cuts.join_next().await {
        match joined.ok().flatten() {
            Some((shard, Ok(stats))) => _ = counted.insert(shard, stats),
            None | Some((_, Err(embank_wire::Error::Unavailable(_)))) => {}
            Some((_, Err(error))) => return Ok(error.into()),
        }
    }
    let fingerprint =
        |(&shard, stats): (_, &Vec<_>)| (shard, TableStats::fingerprint(tables.iter().copied().zip(stats)));
    let sums = (0..tables.len()).map(|place| counted.values().map(|stats| &stats[place]).sum());
    Ok(ServerAnswer::Cut(counted.iter().map(fingerprint).collect(), sums.collect()))
}

async fn marks(
    server: &Server,
    cluster: ClusterId,
    shards: Vec<(ShardId, Option<LogIndex>)>,
) -> ServerAnswer {
    let mut found = JoinSet::new();
    for (shard, position) in BTreeMap::from_iter(shards) {
        let Ok(hosted) = replica(server, cluster, shard) else { continue };
        found.spawn(async move {
            hosted.confirm().await.ok()?;
            hosted.drive(|replica, _| {
                let state = replica.shard()?;
                let position = position.unwrap_or(state.applied());
                Some((shard, position, state.lineage().mark_at(position)))
            })?
        });
    }
    ServerAnswer::Marks(found.join_all().await.into_iter().flatten().collect())
}

async fn tables(server: &Server, cluster: ClusterId) -> Result<ServerAnswer, Refusal> {
    // A shard that is out of service must not hold the answer up.
    let mut confirmed = JoinSet::new();
    for hosted in server.all_replicas().into_iter().filter(|_| cluster == server.identity.cluster) {
        confirmed.spawn(async move { hosted.confirm().await.map(|()| hosted) });
    }
    while let Some(joined) = confirmed.join_next().await {
        let Ok(Ok(hosted)) = joined else { continue };
        let outline = hosted.drive(|replica, _| Some(CatalogOutline::of(replica.shard()?.catalog())));
        if let Some(outline) = outline.flatten() {
            return Ok(ServerAnswer::Tables(outline));
        }
    }
    Err(Refusal::NotPrimary)
}

async fn is_held(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    table: TableId,
    job: Option<embank_wire::JobId>,
) -> Result<ServerAnswer, Refusal> {
    // A primary that has been deposed would know of no writers.
    let hosted = replica(server, cluster, shard)?;
    hosted.confirm().await?;
    let is_held = hosted.drive(|replica, _| replica.holds_up_load(table, job)).flatten();
    is_held.map(ServerAnswer::Held).ok_or(Refusal::NotPrimary)
}

async fn holders(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    tables: &[TableId],
) -> Result<ServerAnswer, Refusal> {
    let hosted = replica(server, cluster, shard)?;
    hosted.confirm().await?;
    let holders = hosted.drive(|replica, _| replica.gradient_holders(tables)).flatten();
    holders.map(ServerAnswer::Holders).ok_or(Refusal::NotPrimary)
}

async fn is_trained(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    table: TableId,
) -> Result<ServerAnswer, Refusal> {
    let hosted = proven_primary(server, cluster, shard).await?;
    let found = hosted.drive(|replica, _| replica.shard()?.is_trained(table));
    found.flatten().map(ServerAnswer::Trained).ok_or(Refusal::Busy)
}

async fn log(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    entry: LogEntry,
) -> Result<ServerAnswer, Refusal> {
    replica(server, cluster, shard)?.submit(entry).await.map(|()| ServerAnswer::Fenced)
}

/// Of two loads that find the same generation free, one is refused as busy and asks again.
async fn draw(
    server: &Server,
    cluster: ClusterId,
    history: History,
    tables: Vec<TableId>,
) -> Result<ServerAnswer, Refusal> {
    let hosted = replica(server, cluster, ShardId(0))?;
    let highest =
        |shard: &Shard| tables.iter().map(|&table| shard.announced(table)).max().unwrap_or_default();
    let highest = hosted.drive(|replica, _| replica.shard().map(highest)).flatten();
    let generation = highest.ok_or(Refusal::NotPrimary)?.next();
    hosted
        .submit(LogEntry::Fence(Fence {
            history,
            tables,
            generation,
            stage: FenceStage::Draw,
            renews_usage: true,
        }))
        .await?;
    Ok(ServerAnswer::Drawn(generation))
}

async fn has_catalog(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    revision: u64,
) -> Result<ServerAnswer, Refusal> {
    let hosted = proven_primary(server, cluster, shard).await?;
    let own = hosted.drive(|replica, _| replica.shard().map(|shard| shard.catalog().revision));
    (own.flatten() >= Some(revision)).then_some(ServerAnswer::HasCatalog).ok_or(Refusal::Busy)
}

async fn begin_delete(server: &Server, cluster: ClusterId, shard: ShardId) -> Result<ServerAnswer, Refusal> {
    let (hosted, id) = (proven_primary(server, cluster, shard).await?, DeletionId(embank_link::random()));
    let ticket = hosted.drive(|replica, _| replica.shard().map(|shard| shard.deletion_ticket(id)));
    ticket.flatten().map(ServerAnswer::Ticket).ok_or(Refusal::NotPrimary)
}

async fn delete(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    deletion: Deletion,
) -> Result<ServerAnswer, Refusal> {
    replica(server, cluster, shard)?.submit(LogEntry::Delete(deletion)).await.map(|()| ServerAnswer::Deleted)
}

async fn transfer(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    folders: Option<Vec<Namespace>>,
    call: TransferRequest,
) -> Result<ServerAnswer, Refusal> {
    let (transfers, primary) = (
        server.transfers.clone(),
        Arc::new(BlockingReplica(replica(server, cluster, shard)?, Handle::current())),
    );
    let permit = tokio::time::timeout(THREAD_TIMEOUT, TRANSFER_THREADS.acquire()).await;
    let permit = permit.map_err(|_| Refusal::Busy)?;
    let answer = move || {
        let _permit = permit;
        transfers.answer_within(folders, shard, primary, call)
    };
    tokio::task::spawn_blocking(answer).await.map_err(|_| Refusal::Busy)
}

/// A replica for the threads of a transfer, which wait instead of awaiting.
struct BlockingReplica(Arc<HostedReplica>, Handle);

impl PrimaryReplica for BlockingReplica {
    fn visit(&self, visit: &mut dyn FnMut(&mut Shard)) {
        let _runtime = self.1.enter();
        self.0.drive(|replica, _| replica.shard_mut().filter(|shard| shard.is_consistent()).map(visit));
    }

    fn submit(&self, entry: LogEntry) -> Result<(), Refusal> {
        self.1.block_on(self.0.submit(entry))
    }

    fn undelivered_times(&self, tables: &[TableId]) -> Option<Vec<Duration>> {
        let _runtime = self.1.enter();
        self.0.drive(|replica, _| tables.iter().map(|&table| replica.undelivered_time(table)).collect())
    }
}

fn replica(server: &Server, cluster: ClusterId, shard: ShardId) -> Result<Arc<HostedReplica>, Refusal> {
    server.replica(shard).filter(|_| cluster == server.identity.cluster).ok_or(Refusal::NotPrimary)
}

/// The replica of `shard`, once a commit has shown that it holds all that was acknowledged before now.
async fn proven_primary(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
) -> Result<Arc<HostedReplica>, Refusal> {
    let hosted = replica(server, cluster, shard)?;
    hosted.submit(LogEntry::Epoch).await?;
    Ok(hosted)
}
