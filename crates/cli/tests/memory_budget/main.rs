//! Callers with a worker's token try to take a server past its memory budget, as the kernel measures it.

mod cluster;
mod slow_callers;
mod synchronous;

use std::time::Duration;

use embank_link::Link;
use embank_rows::{Format, MAX_DIM, Optimizer};
use embank_wire::activity::{Activity, WorkerReport};
use embank_wire::control::Call;
use embank_wire::{Full, JobId, Part, Refusal, ReplyBody, RequestBody, RoundTag, WriterId};
use rustix::process::Signal;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, MIB, Table, connect, exchange, flood, hello_and, receive, send};

const BUDGET_MIB: u64 = 256;
const SGD: Optimizer = Optimizer::sgd(0.1);
/// The answer to a read of this many of the widest rows is as large as one may be.
const MOST_WIDE_ROWS: usize = 63;
/// How long the servers are given to do their worst.
const A_WHILE: Duration = Duration::from_secs(3);

/// A table of the widest rows, whose row 0 is written, and the writer that did it.
async fn wide_table(cluster: &Cluster) -> (Table, Link, WriterId) {
    let table = cluster.table("wide", MAX_DIM, SGD).await;
    let mut link = connect(table.primary()).await;
    let writer = table.open_writer(&mut link).await;
    exchange(&mut link, &[table.push(writer, 1, Format::F32, 0..1)]).await;
    (table, link, writer)
}

/// Checks that the servers stayed within their budget, and that the largest read is still answered.
async fn assert_unharmed(cluster: &Cluster, table: &Table, writer: WriterId) {
    let (mut link, read) = (connect(table.primary()).await, [table.read(MOST_WIDE_ROWS, writer, 0)]);
    let answered = async { while !matches!(exchange(&mut link, &read).await[0], ReplyBody::Rows(_)) {} };
    timeout(Duration::from_secs(120), answered).await.expect("another worker is served");
    let peak = cluster.peak_mib().1;
    println!("a server's peak: {peak} MiB");
    assert!(peak < BUDGET_MIB);
}

#[tokio::test]
async fn reads_that_one_push_releases_are_answered_no_faster_than_they_are_taken() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, mut link, writer) = wide_table(&cluster).await;
    let mut requests = vec![table.read(MOST_WIDE_ROWS, writer, 2); 60];
    requests.push(table.push(writer, 2, Format::F32, 0..1));
    send(&mut link, &requests).await.unwrap();
    sleep(A_WHILE).await;
    assert_unharmed(&cluster, &table, writer).await;

    let mut answered = 0;
    while answered < requests.len() {
        answered += receive(&mut link).await.unwrap().len();
    }
}

#[tokio::test]
async fn many_workers_that_never_take_their_replies_share_one_bound() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, _, writer) = wide_table(&cluster).await;
    let mut links = Vec::new();
    for _ in 0..40 {
        let mut link = connect(table.primary()).await;
        send(&mut link, &[table.read(MOST_WIDE_ROWS, writer, 0)]).await.unwrap();
        links.push(link);
    }
    assert_unharmed(&cluster, &table, writer).await;
}

#[tokio::test]
async fn many_large_frames_that_never_end_share_one_bound() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, mut link, writer) = wide_table(&cluster).await;
    let largest = [table.push(writer, 2, Format::F32, 0..MOST_WIDE_ROWS as u64)];
    let mut bytes = hello_and(&[(&largest[0], 1)]);
    bytes.pop();
    let (bytes, mut senders) = (bytes::Bytes::from(bytes), tokio::task::JoinSet::new());
    for _ in 0..24 {
        let (mut socket, bytes) =
            (tokio::net::TcpStream::connect(table.primary()).await.unwrap(), bytes.clone());
        senders.spawn(async move { (socket.write_all(&bytes).await, socket) });
    }
    // Whoever is in line when a stall begins is disconnected, so the sound caller must come after the last.
    let _stalled = timeout(Duration::from_secs(120), senders.join_all()).await.expect("the line moves");
    sleep(A_WHILE).await;
    let pushed = timeout(Duration::from_secs(120), exchange(&mut link, &largest)).await;
    assert!(matches!(pushed.expect("a large frame gets its turn")[0], ReplyBody::Acknowledged { .. }));
    assert_unharmed(&cluster, &table, writer).await;
}

#[tokio::test]
async fn a_frame_of_millions_of_tiny_requests_is_not_decoded_all_at_once() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, _, writer) = wide_table(&cluster).await;
    let mut tiny = table.request(RequestBody::Close(writer));
    // Zeroes take no room, which lets two million fit in a frame.
    (tiny.cluster.0, tiny.shard.0) = (0, 0);
    let mut links = Vec::new();
    for _ in 0..2 {
        links.push(flood(table.primary(), &[(&tiny, 2_000_000)]).await);
    }
    sleep(A_WHILE).await;
    assert_unharmed(&cluster, &table, writer).await;
}

#[tokio::test]
async fn a_waiting_push_does_not_keep_its_whole_frame_in_memory() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (wide, mut link, wide_writer) = wide_table(&cluster).await;
    let table = cluster.table("narrow", 2048, SGD).await;
    let writer = table.open_writer(&mut link).await;
    let mut padding = wide.push(wide_writer, 2, Format::F32, 0..60);
    padding.cluster.0 = 0;
    // Without its backup the shard commits nothing. Once it has logged all that it may, further pushes wait.
    cluster.signal_backup(&table, Signal::STOP);
    for sequence in 2..5 {
        send(&mut link, &[wide.push(wide_writer, sequence, Format::F32, 0..44)]).await.unwrap();
    }
    for sequence in 1..=30 {
        let frame = vec![table.push(writer, sequence, Format::F32, 0..1), padding.clone()];
        send(&mut link, &frame).await.unwrap();
    }
    sleep(A_WHILE).await;
    // The primary's lease has run out by now, so it rightly refuses reads. But it must still take them.
    let (mut other, read) = (connect(wide.primary()).await, [wide.read(MOST_WIDE_ROWS, wide_writer, 0)]);
    timeout(Duration::from_secs(120), exchange(&mut other, &read)).await.expect("another worker is heard");
    cluster.signal_backup(&table, Signal::CONT);
    assert_unharmed(&cluster, &wide, wide_writer).await;
}

#[tokio::test]
async fn rounds_that_never_close_share_one_bound_and_go_with_their_connection() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, _, writer) = wide_table(&cluster).await;
    let mut links = [connect(table.primary()).await, connect(table.primary()).await];
    let mut parts = Vec::new();
    for job in (0..80).map(JobId) {
        let mut request = table.push(table.open_writer(&mut links[0]).await, 1, Format::F32, 0..16);
        let RequestBody::Push(push, _) = &mut request.body else { unreachable!() };
        push.tag = Some(RoundTag { job, hosts: 2, part: Part::First, ..RoundTag::default() });
        parts.push([request]);
    }
    for part in &parts {
        send(&mut links[0], &part[..]).await.unwrap();
    }
    sleep(A_WHILE).await;
    assert_unharmed(&cluster, &table, writer).await;

    let [first, mut second] = links;
    // The first job's host comes again under a new writer, which its round refuses for as long as it has the old one.
    let RequestBody::Push(push, _) = &mut parts[0][0].body else { unreachable!() };
    push.writer = table.open_writer(&mut second).await;
    let mut is_kept = async || matches!(exchange(&mut second, &parts[0]).await[0], ReplyBody::Waiting { .. });
    assert!(!is_kept().await);
    drop(first);
    timeout(Duration::from_secs(120), async { while !is_kept().await {} })
        .await
        .expect("the rounds are gone");
}

#[tokio::test]
async fn pushes_whose_rows_would_not_fit_on_either_holder_are_refused_before_the_log() {
    for budgets in [[BUDGET_MIB, 4096], [4096, BUDGET_MIB]] {
        let cluster = Cluster::start(budgets);
        // A byte on the wire becomes twelve in a row.
        let table = cluster.table("adam", 4096, Optimizer::adam(0.1)).await;
        let mut link = connect(table.primary()).await;
        let mut pushes = Vec::new();
        for first in (0..8000).step_by(1000) {
            pushes.push(table.push(table.open_writer(&mut link).await, 1, Format::Int8, first..first + 1000));
        }
        for frame in pushes.chunks(4) {
            send(&mut link, frame).await.unwrap();
        }
        let (mut taken, mut refused) = (0, 0);
        let began = tokio::time::Instant::now();
        while taken + refused < pushes.len() as u64 {
            for reply in receive(&mut link).await.unwrap() {
                match reply.body {
                    ReplyBody::Acknowledged { .. } => taken += 1,
                    ReplyBody::Refused { refusal: Refusal::Full(Full::Memory(_)), .. } => refused += 1,
                    // On a busy machine a push may wait too long for its turn. A host then sends it again.
                    ReplyBody::Refused { refusal: Refusal::Busy, subject } => {
                        assert!(began.elapsed() < Duration::from_secs(120), "the server stays busy");
                        let push = pushes.iter().find(|it| it.body.subject() == subject).unwrap();
                        send(&mut link, std::slice::from_ref(push)).await.unwrap();
                    }
                    other => panic!("{other:?}"),
                }
            }
        }
        assert!((2..=BUDGET_MIB * MIB / (1000 * 4096 * 12)).contains(&taken), "{taken} pushes were taken");
    }
}

#[tokio::test]
async fn many_small_tables_are_counted_at_the_memory_that_they_take() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    for number in 0..100 {
        // A little over one chunk of 4 MiB, after which any chunks that are made ready must be counted too.
        let table = cluster.table(&format!("table-{number}"), MAX_DIM, SGD).await;
        let mut link = connect(table.primary()).await;
        let is_full = match table.try_open_writer(&mut link).await {
            Some(writer) => {
                let replies = exchange(&mut link, &[table.push(writer, 1, Format::Int8, 0..17)]).await;
                match &replies[0] {
                    ReplyBody::Acknowledged { .. } => false,
                    ReplyBody::Refused { refusal: Refusal::Full(Full::Memory(_)), .. } => true,
                    other => panic!("table {number}: {other:?}"),
                }
            }
            None => true,
        };
        if is_full {
            let peak = cluster.peak_mib().1;
            println!("a server's peak: {peak} MiB");
            return assert!(number > 40 && peak < BUDGET_MIB + 64);
        }
    }
    panic!("the budget was never reached");
}

#[tokio::test]
async fn connections_are_bounded_and_those_that_end_make_room() {
    embank_node::host::allow_many_connections();
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, _first, writer) = wide_table(&cluster).await;
    let mut links = Vec::new();
    loop {
        let mut link = connect(table.primary()).await;
        let _ = send(&mut link, &[table.read(0, writer, 0)]).await;
        if receive(&mut link).await.is_err() {
            break;
        }
        links.push(link);
        assert!(links.len() <= 16_384, "no connection is ever refused");
    }
    // Each thread of a thousand workers. The limit on open files may come before the bound.
    assert!(links.len() > 4000, "{} connections", links.len());
    links.truncate(1000);
    sleep(A_WHILE).await;
    assert_unharmed(&cluster, &table, writer).await;
}

#[tokio::test]
async fn a_workers_report_cannot_be_large_enough_to_harm_the_coordinator() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let mut link = connect(&cluster.address).await;
    link.sender.send(&Call::Watch).await.unwrap();
    let done = Activity { rows_moved: vec![1; 30 << 20], ..Activity::default() };
    let _ = link.sender.send(&WorkerReport { done, ..WorkerReport::default() }).await;
    sleep(A_WHILE).await;
    println!("the coordinator's peak: {} MiB", cluster.peak_mib().0);
    assert!(cluster.peak_mib().0 < 64);
}
