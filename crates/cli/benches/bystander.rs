//! How long one job waits while another ends: `cargo bench -p embank-cli --bench bystander [WORKERS TABLES GIB]`.
//!
//! Two servers hold one shard. A job of 4,000 workers and 100 tables opens all its writers and dies, and they expire
//! two minutes later. Then a table of 4 GiB is dropped. All along, a bystander pushes one row after another.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/memory_budget/cluster.rs"]
mod cluster;

use std::cell::Cell;
use std::time::{Duration, Instant};

use embank_rows::{Format, Optimizer, TableId};
use embank_wire::control::{Answer, Call};
use embank_wire::{ReplyBody, RequestBody, RequestId};
use tokio::time::sleep;

use crate::cluster::{Cluster, connect, exchange};

const SGD: Optimizer = Optimizer::sgd(0.1);
/// A silent writer lasts two minutes, and is looked for every 15 seconds.
const UNTIL_EXPIRED: Duration = Duration::from_secs(160);

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut numbers = std::env::args().filter_map(|arg| arg.parse().ok());
    let [workers, tables, gib] = [4000, 100, 4].map(|default: u64| numbers.next().unwrap_or(default));
    let cluster = Cluster::start([(2 * gib + 4) << 10; 2]);
    let longest = Cell::new(Duration::ZERO);
    let report = |when: &str| println!("{when}: the longest wait was {:.0?}", longest.take());
    let others = async {
        sleep(Duration::from_secs(2)).await;
        longest.take();
        sleep(Duration::from_secs(10)).await;
        report("alone");
        if workers > 0 {
            let (mut link, push) = start_job(&cluster, workers, tables).await;
            report("while the job starts");
            sleep(UNTIL_EXPIRED).await;
            report("after it dies");
            let replies = exchange(&mut link, &[push]).await;
            assert!(matches!(replies[0], ReplyBody::Closed { .. }), "the last writer expired: {replies:?}");
        }

        let table = fill(&cluster, gib).await;
        report("while the table is filled");
        sleep(Duration::from_secs(20)).await;
        longest.take();
        let mut link = connect(&cluster.address).await;
        link.sender.send(&Call::DropTable { table }).await.unwrap();
        link.receiver.receive::<Answer>().await.unwrap();
        sleep(Duration::from_secs(20)).await;
        report("after the drop");
    };
    tokio::select! {
        () = stand_by(&cluster, &longest) => {}
        () = others => {}
    }
}

async fn stand_by(cluster: &Cluster, longest: &Cell<Duration>) {
    let table = cluster.table("bystander", 2, SGD).await;
    let mut link = connect(table.primary()).await;
    let writer = table.open_writer(&mut link).await;
    for sequence in 1.. {
        let (push, began) = ([table.push(writer, sequence, Format::F32, 0..1)], Instant::now());
        while !matches!(exchange(&mut link, &push).await[0], ReplyBody::Acknowledged { .. }) {}
        longest.set(longest.get().max(began.elapsed()));
        sleep(Duration::from_millis(2)).await;
    }
}

/// Opens every writer and pushes with it once. Returns a further push of the last one.
async fn start_job(
    cluster: &Cluster,
    workers: u64,
    tables: u64,
) -> (embank_link::Link, embank_wire::Request) {
    let mut opened = Vec::new();
    for number in 0..tables {
        opened.push(cluster.table(&format!("table-{number}"), 2, SGD).await);
    }
    let last = opened.last().expect("there is a table");
    let mut link = connect(last.primary()).await;
    last.open_writer(&mut link).await;
    let opens: Vec<_> = opened.iter().map(|table| table.request(RequestBody::Open(RequestId(0)))).collect();
    for _ in 0..workers {
        let replies = exchange(&mut link, &opens).await;
        let pushes = opened.iter().zip(replies).map(|(table, reply)| match reply {
            ReplyBody::Opened { writer, .. } => table.push(writer, 1, Format::F32, 0..1),
            other => panic!("a writer was refused: {other:?}"),
        });
        let replies = exchange(&mut link, &Vec::from_iter(pushes)).await;
        assert!(replies.iter().all(|reply| matches!(reply, ReplyBody::Acknowledged { .. })));
    }
    let push = last.push(last.open_writer(&mut link).await, 1, Format::F32, 0..1);
    (link, push)
}

async fn fill(cluster: &Cluster, gib: u64) -> TableId {
    const ROWS: u64 = 1 << 15;
    let table = cluster.table("large", 64, SGD).await;
    let mut link = connect(table.primary()).await;
    let writer = table.open_writer(&mut link).await;
    for number in 0..(gib << 30) / (ROWS * 300) {
        let push = [table.push(writer, number + 1, Format::Int8, number * ROWS..(number + 1) * ROWS)];
        while !matches!(exchange(&mut link, &push).await[0], ReplyBody::Acknowledged { .. }) {}
    }
    table.info.id
}
