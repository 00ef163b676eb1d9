//! An operator's connection to a server.

use std::sync::Arc;

use embank_link::{Error, Link};
use embank_rows::{ShardId, TableId};
use embank_shard::Entry;
use embank_wire::control::{Census, ServerAnswer, ServerCall};
use embank_wire::{ClusterId, Refusal};

use super::Server;
use super::hosted::Hosted;

pub(super) async fn attend(server: &Server, mut link: Link) -> Result<(), Error> {
    loop {
        let outcome = match link.receiver.receive().await? {
            ServerCall::Census { cluster, shard, table } => census(server, cluster, shard, table).await,
        };
        link.sender.send(&outcome.unwrap_or_else(refuse)).await?;
    }
}

async fn census(
    server: &Server,
    cluster: ClusterId,
    shard: ShardId,
    table: TableId,
) -> Result<ServerAnswer, Refusal> {
    let hosted = proven_primary(server, cluster, shard).await?;
    let counted = hosted.drive(|replica, _| {
        let shard = replica.shard().ok_or(Refusal::NotPrimary)?;
        shard.census(table).ok_or(if table > shard.catalog().last_table {
            Refusal::Busy
        } else {
            Refusal::Dropped
        })
    });
    let counted = counted.ok_or(Refusal::NotPrimary)??;
    Ok(ServerAnswer::Census(Census { rows: counted.rows, versions: counted.versions }))
}

/// The replica of `shard`, once a commit has shown that it holds all that was acknowledged before now.
async fn proven_primary(server: &Server, cluster: ClusterId, shard: ShardId) -> Result<Arc<Hosted>, Refusal> {
    let hosted =
        server.replica(shard).filter(|_| cluster == server.identity.cluster).ok_or(Refusal::NotPrimary)?;
    hosted.submit(Entry::Epoch).await?;
    Ok(hosted)
}

fn refuse(refusal: Refusal) -> ServerAnswer {
    match refusal {
        Refusal::NotPrimary | Refusal::Busy => ServerAnswer::Unavailable(refusal.to_string()),
        _ => ServerAnswer::Refused(refusal.to_string()),
    }
}
