//! Callers that hold a worker's token, and say what no client library would.

use std::time::Duration;

use embank_link::{Link, Security, SecurityArgs};
use embank_node::coordinator::{CoordinatorConfig, MapLocation, NewClusterConfig};
use embank_node::server::ServerConfig;
use embank_node::{Addresses, RunState, coordinator, server};
use embank_rows::{ShardId, TableId};
use embank_wire::control::{Answer, Call, ServerAnswer, ServerCall};
use embank_wire::transfer::TransferRequest;
use embank_wire::{ClusterId, Role, ServerId};
use tempfile::TempDir;
use tokio::sync::{oneshot, watch};

fn security(folder: &TempDir) -> Security {
    let file = |token: &str| {
        std::fs::write(folder.path().join(token), token).unwrap();
        Some(folder.path().join(token))
    };
    let tokens = SecurityArgs {
        token_file: file("operator"),
        worker_token_file: file("worker"),
        ..Default::default()
    };
    tokens.load().unwrap()
}

async fn start_coordinator(folder: &TempDir) -> String {
    let settings = CoordinatorConfig {
        is_local: false,
        map_location: MapLocation::Folder(folder.path().join("map")),
        new_cluster: NewClusterConfig {
            servers: None,
            shards: None,
            durability: None,
            failure_timeout: None,
        },
        addresses: Addresses { listen: "127.0.0.1:0".into(), advertise: None, metrics_listen: None },
        security: security(folder),
    };
    let (tell, address) = oneshot::channel();
    tokio::spawn(async {
        let (_target, run_state) = watch::channel(RunState::Run);
        coordinator::run(settings, run_state, |address| tell.send(address.to_owned()).unwrap()).await
    });
    address.await.unwrap()
}

async fn start_server(folder: &TempDir, coordinator: String) -> String {
    let settings = ServerConfig {
        min_in_memory: 1.0,
        data: folder.path().join("data"),
        coordinators: vec![coordinator],
        machine: None,
        memory_budget_bytes: 1 << 30,
        disk_reserve_bytes: 0,
        checkpoint_roots: Default::default(),
        transfer_timeout: Duration::from_secs(60),
        copy_bytes_per_s: 1 << 30,
        log_share: 1.0,
        max_replay: Duration::from_secs(300),
        scrub_period: Duration::from_secs(3600),
        threads: 1,
        handover_timeout: Duration::from_secs(1),
        addresses: Addresses { listen: "127.0.0.1:0".into(), advertise: None, metrics_listen: None },
        security: security(folder),
    };
    let (tell, address) = oneshot::channel();
    tokio::spawn(async {
        let (_target, run_state) = watch::channel(RunState::Run);
        server::run(settings, run_state, |address| tell.send(address.to_owned()).unwrap()).await
    });
    address.await.unwrap()
}

async fn connect_as_worker(address: &str) -> Link {
    connect_with_workers_token(address, Role::Worker).await
}

async fn connect_with_workers_token(address: &str, role: Role) -> Link {
    embank_link::connect(address, &Security::default().with_token("worker").unwrap(), role).await.unwrap()
}

#[tokio::test]
async fn a_worker_that_makes_an_operators_call_is_denied() {
    let folder = tempfile::tempdir().unwrap();
    let mut link = connect_as_worker(&start_coordinator(&folder).await).await;
    for call in [
        Call::DropTable { table: TableId(1) },
        Call::Drain { server: ServerId(1), drained: true },
        Call::Init { cluster: ClusterId(1), third_holder: None, by_size: false },
        Call::SetThirdHolder { role: None },
        Call::Forget { server: ServerId(1) },
        Call::AcceptLoss { shard: ShardId(0), token: 1, without: Vec::new() },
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

#[tokio::test]
async fn a_counter_makes_no_operators_call() {
    // The server outlives the test, and would end the process if its folder went.
    let folder = Box::leak(Box::new(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()));
    let coordinator = start_coordinator(folder).await;
    let mut link = connect_with_workers_token(&coordinator, Role::Counter).await;
    let _ = link.sender.send(&Call::DropTable { table: TableId(1) }).await;
    assert!(link.receiver.receive::<Answer>().await.is_err());

    let mut link = connect_with_workers_token(&start_server(folder, coordinator).await, Role::Counter).await;
    let (cluster, shard, table) = (ClusterId(1), ShardId(0), TableId(1));
    let transfer = TransferRequest::Load { table, rows: Default::default() };
    let take = TransferRequest::Take { job: Default::default(), call: 0, position: Default::default() };
    for (call, is_denied) in [
        (ServerCall::Transfer { cluster, shard, transfer }, true),
        (ServerCall::Transfer { cluster, shard, transfer: take }, true),
        (ServerCall::BeginDelete { cluster, shard }, true),
        (ServerCall::AwaitCatalog { cluster, shard, revision: 0 }, true),
        (ServerCall::TableStats { cluster, shard, tables: vec![table] }, false),
    ] {
        link.sender.send(&call).await.unwrap();
        let answer = format!("{:?}", link.receiver.receive::<ServerAnswer>().await.unwrap());
        assert_eq!(answer.contains("needs the operator's token"), is_denied, "{call:?}: {answer}");
    }
}
