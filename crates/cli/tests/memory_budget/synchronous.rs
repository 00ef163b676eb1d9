//! The requests of synchronous jobs, which take a way of their own through a server.

use embank_rows::{Format, RowId, mix};
use embank_wire::{
    Forecast, HostEnd, InForecast, JobId, Part, ReadKind, Reply, ReplyBody, Request, RequestBody, RoundTag,
    Step, WriterId,
};
use tokio::time::sleep;

use crate::cluster::{Cluster, Table, connect, flood, receive, send};
use crate::{A_WHILE, BUDGET_MIB, SGD, assert_unharmed, wide_table};

/// A host's first and last part, which have no rows. The last says that it will push a million.
fn parts(table: &Table, writer: WriterId, job: JobId, hosts: u32) -> [Request; 2] {
    let pushes = (0..1 << 20).map(|id| (table.info.id, RowId(mix(id)))).collect();
    let forecast = Forecast { pushes, ..Forecast::default() };
    [(1, Part::First, None), (2, Part::Last, Some(forecast))].map(|(sequence, part, forecast)| {
        let mut request = table.push(writer, sequence, Format::F32, 0..0);
        let RequestBody::Push(push, _) = &mut request.body else { unreachable!() };
        push.tag = Some(RoundTag { job, hosts, part, forecast, ..RoundTag::default() });
        request
    })
}

/// A read ahead of no rows.
fn tiny_read(table: &Table, forecast: Option<InForecast>) -> Request {
    let mut request = table.read(0, WriterId(0), 0);
    let RequestBody::Read(read) = &mut request.body else { unreachable!() };
    (read.writer, read.kind) = (None, ReadKind::Ahead { step: Step(2), forecast });
    request
}

#[tokio::test]
async fn frames_of_tiny_reads_ahead_are_taken_no_faster_than_their_refusals() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, _, writer) = wide_table(&cluster).await;
    let (tiny, mut links) = (tiny_read(&table, None), Vec::new());
    for _ in 0..2 {
        links.push(flood(table.primary(), &[(&tiny, 750_000)]).await);
    }
    sleep(A_WHILE).await;
    assert_unharmed(&cluster, &table, writer).await;
}

#[tokio::test]
async fn the_marks_that_a_tiny_read_gets_are_counted_in_its_reply() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, mut link, writer) = wide_table(&cluster).await;
    let parts = parts(&table, table.open_writer(&mut link).await, JobId(1), 1);
    send(&mut link, &parts[..]).await.unwrap();
    let is_acknowledged = |reply: &Reply| matches!(reply.body, ReplyBody::Acknowledged { .. });
    while !receive(&mut link).await.unwrap().iter().any(is_acknowledged) {}
    let tiny = tiny_read(&table, Some(InForecast { job: JobId(1), host: 0, place: 0 }));
    send(&mut link, &vec![tiny; 5000]).await.unwrap();
    sleep(A_WHILE).await;
    assert_unharmed(&cluster, &table, writer).await;
}

#[tokio::test]
async fn the_sums_of_all_rounds_that_are_peeked_at_share_one_bound() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (wide, _, writer) = wide_table(&cluster).await;
    let (table, mut links) = (cluster.table("compact", 1024, SGD).await, Vec::new());
    for job in (0..12).map(JobId) {
        let mut link = connect(table.primary()).await;
        let host = table.open_writer(&mut link).await;
        let [Request { body: RequestBody::Push(empty, _), .. }, _] = parts(&table, host, job, 1) else {
            unreachable!()
        };
        // Equal rows take a few bytes each in a part, and 4 KiB in its sums.
        let (mut part, mut peek) = (table.push(host, 1, Format::Compact, 0..10_000), table.read(1, host, 1));
        let (RequestBody::Push(push, _), RequestBody::Read(read)) = (&mut part.body, &mut peek.body) else {
            unreachable!()
        };
        (push.tag, read.kind) = (empty.tag, ReadKind::Peek { step: Step(1) });
        send(&mut link, &[part, peek][..]).await.unwrap();
        receive(&mut link).await.unwrap();
        links.push(link);
    }
    assert_unharmed(&cluster, &wide, writer).await;
}

#[tokio::test]
async fn forecasts_count_at_their_size_without_short_names() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, mut link, writer) = wide_table(&cluster).await;
    let (mut end, mut parts) = (HostEnd::new(1 << 10), parts(&table, WriterId(0), JobId(0), 2));
    let RequestBody::Push(last, _) = &mut parts[1].body else { unreachable!() };
    // A row that the connection knows takes two bits.
    let pushes = (0..1 << 20).map(|_| (table.info.id, RowId(0))).collect();
    last.tag.as_mut().unwrap().forecast = Some(Forecast { pushes, is_compact: true, ..Forecast::default() });
    for job in (0..40).map(JobId) {
        let writer = table.open_writer(&mut connect(table.primary()).await).await;
        for part in &mut parts {
            let RequestBody::Push(push, _) = &mut part.body else { unreachable!() };
            (push.writer, push.tag.as_mut().unwrap().job) = (writer, job);
        }
        end.write(&parts, link.sender.outgoing()).unwrap();
        assert!(job == JobId(0) || link.sender.queued_bytes() < 1 << 20);
        link.sender.flush().await.unwrap();
        if job == JobId(0) {
            end.read(&link.receiver.receive_body(usize::MAX).await.unwrap(), &mut Vec::new()).unwrap();
        }
    }
    sleep(A_WHILE).await;
    assert_unharmed(&cluster, &table, writer).await;
}
