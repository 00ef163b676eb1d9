//! Callers that hold a worker's token, and say what no client library would.

use std::time::Duration;

use embank_link::{Link, Security, SecurityArgs};
use embank_node::coordinator::{CoordinatorConfig, MapLocation, NewClusterConfig};
use embank_node::{Addresses, RunState, coordinator};
use embank_rows::{ShardId, TableId};
use embank_wire::control::{Answer, Call};
use embank_wire::{Role, ServerId};
use tempfile::TempDir;
use tokio::sync::{oneshot, watch};

async fn start_coordinator(folder: &TempDir) -> String {
    let file = |token: &str| {
        std::fs::write(folder.path().join(token), token).unwrap();
        Some(folder.path().join(token))
    };
    let tokens = SecurityArgs {
        token_file: file("operator"),
        worker_token_file: file("worker"),
        ..Default::default()
    };
    let settings = CoordinatorConfig {
        map_location: MapLocation::Folder(folder.path().join("map")),
        new_cluster: NewClusterConfig { servers: 2, shards: None, durability: None, failure_timeout: None },
        addresses: Addresses { listen: "127.0.0.1:0".into(), advertise: None, metrics_listen: None },
        security: tokens.load().unwrap(),
    };
    let (tell, address) = oneshot::channel();
    tokio::spawn(async {
        let (_target, run_state) = watch::channel(RunState::Run);
        coordinator::run(settings, run_state, |address| tell.send(address.to_owned()).unwrap()).await
    });
    address.await.unwrap()
}

async fn connect_as_worker(address: &str) -> Link {
    embank_link::connect(address, &Security::default().with_token("worker").unwrap(), Role::Worker)
        .await
        .unwrap()
}

#[tokio::test]
async fn a_worker_that_makes_an_operators_call_is_denied() {
    let folder = tempfile::tempdir().unwrap();
    let mut link = connect_as_worker(&start_coordinator(&folder).await).await;
    for call in [
        Call::DropTable { table: TableId(1) },
        Call::Drain { server: ServerId(1), drained: true },
        Call::Forget { server: ServerId(1) },
        Call::AcceptLoss { shard: ShardId(0), token: 1 },
    ] {
        link.sender.send(&call).await.unwrap();
        assert!(matches!(link.receiver.receive().await, Ok(Answer::Denied(_))), "{call:?}");
    }
}

#[tokio::test]
async fn a_malformed_call_ends_its_own_connection_only() {
    let folder = tempfile::tempdir().unwrap();
    let address = start_coordinator(&folder).await;
    let (mut rude, mut polite) = (connect_as_worker(&address).await, connect_as_worker(&address).await);
    rude.sender.send(&[u64::MAX; 4]).await.unwrap();
    let answer = tokio::time::timeout(Duration::from_secs(60), rude.receiver.receive::<Answer>()).await;
    assert!(answer.unwrap().is_err());
    polite.sender.send(&Call::Status).await.unwrap();
    assert!(matches!(polite.receiver.receive().await, Ok(Answer::Status(_))));
}
