//! What one frame of a synchronous step costs each end, without sockets or floats: `cargo bench -p embank-wire`.
//!
//! A frame has the last parts, forecasts and reads of four shards. A host has 120 connections, which share its caches.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a benchmark needs the clock")]

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use embank_rows::{Basis, Format, RowId, ShardId, TableId, mix};
use embank_wire::frame::{HEADER_BYTES, Outgoing};
use embank_wire::*;

const SHARDS: u32 = 4;
const CONNECTIONS: u64 = 120;
const STEPS: u64 = 200;
const RING_IDS: usize = 1 << 13;
const WIDTHS: [usize; 4] = [8, 16, 32, 64];
const STAGES: [&str; 4] = ["write requests", "read requests", "gather and write replies", "read replies"];

/// The rows of one width that a shard gets in a step, in order of table.
fn rows(seed: u64, width: usize, count: u64) -> impl Iterator<Item = (TableId, RowId)> {
    let each = count / WIDTHS.len() as u64;
    (0..each).map(move |i| {
        let id = mix(mix(seed) ^ (width as u64) << 32 ^ i);
        (TableId((i * 800 / each + id % 8) as u32), RowId(id % 100_000_000_000))
    })
}

fn requests(connection: u64, shard: u32, step: u64, count: u64) -> [Request; 2] {
    let seed = |step| connection << 40 | u64::from(shard) << 32 | step;
    let (mut pushed, mut wanted) = (PushedRowsBuilder::default(), WantedRowsBuilder::default());
    for dim in WIDTHS {
        let shape = Shape { format: Format::Compact, dim, state_floats: 1 };
        pushed.begin_block(shape, Contents::OwnRates, 1, &Basis::default());
        for (table, id) in rows(seed(step), dim, count) {
            pushed.begin_table(table, 0.1, 0);
            pushed.add(PushedRow { id, updates: 1, occurrences: 1 }, &[0.0; 64][..dim], 0);
        }
        wanted.begin_block(shape);
        rows(seed(step + 2), dim, count).for_each(|(table, id)| wanted.add_id(table, id));
    }
    let (rows, mut reads) = (wanted.finish(), RowListBuilder::default());
    reads.add_read(&rows);
    let (tables, job, author) = (TableSet::from_iter((0..808).map(TableId)), JobId(!0), Author(!0));
    let tag = RoundTag {
        job,
        step: Step(step),
        host: 100,
        hosts: 250,
        part: Part::Last,
        rates: tables.iter().map(|(table, ())| (table, 0.1)).collect(),
        steps_to_drain: 62,
        forecast: Some(Forecast { reads: reads.finish(), is_compact: true, ..Forecast::default() }),
        ..RoundTag::default()
    };
    let (writer, sequence, at) = (WriterId(500), Sequence(200_000 + 2 * step), landmark(shard, step));
    let (serial, calls) = (100_000 + step, 800_000 + 8 * step);
    let progress =
        Progress { serial, trained: tables.clone(), watermark: at.position, calls, ..Progress::default() };
    let push = Push {
        writer,
        sequence,
        tag: Some(tag),
        rows: pushed.finish(),
        author,
        is_solo: false,
        held: 900,
        ..Push::default()
    };
    let claims = PerTable::all(Claim::Settled(Generation(1)));
    let attempt = PushAttempt { claims, progress: progress.clone(), ..PushAttempt::default() };
    let kind =
        ReadKind::Ahead { step: Step(step + 2), forecast: Some(InForecast { job, host: 100, place: 0 }) };
    let (id, writer) = (RequestId(sequence.0), Some(writer));
    let read = Read { id, writer, after: sequence, kind, rows, author, progress, ..Read::default() };
    [RequestBody::Push(push, attempt), RequestBody::Read(read)].map(|body| Request {
        seen: at,
        heard: at.position,
        tables: OpenTables { ids: tables.clone(), revision: 808, fingerprint: Fingerprint(!0) },
        ..Request::new(ShardId(200 + shard), ClusterId(1 << 52), History(0), body)
    })
}

fn landmark(shard: u32, step: u64) -> Landmark {
    let (position, mark) = (LogIndex(100_000 + step), Mark(mix(shard.into())));
    Landmark { history: History(0), position, mark, checksums: mix(mark.0 ^ step) }
}

fn answer(request: Request, step: u64) -> Option<Reply> {
    let RequestBody::Read(read) = request.body else { return None };
    let at = landmark(request.shard.0 - 200, step + 1);
    let rows = Rows {
        id: read.id,
        position: at.position,
        applied: read.after,
        rounds: at.position.0,
        ..Rows::default()
    };
    Some(Reply { at, ..Reply::new(request.shard, ReplyBody::Rows(rows)) })
}

fn take_body(out: &mut Outgoing) -> Bytes {
    let frame = Bytes::from(Vec::from_iter(out.parts()).concat());
    out.advance(frame.len());
    frame.slice(HEADER_BYTES..)
}

fn measure(rows: u64) {
    let new = |_| (HostEnd::new(RING_IDS), ServerEnd::default(), Gatherer::default());
    let (mut ends, mut out) = (Vec::from_iter((0..CONNECTIONS).map(new)), Outgoing::default());
    let (mut least, mut bytes, mut replies) = ([f64::MAX; 4], [0; 2], Vec::new());
    for step in 0..STEPS {
        let mut seconds = [0.0; 4];
        for (connection, (host, server, gatherer)) in (0..).zip(&mut ends) {
            let mut timed = |stage: usize, work: &mut dyn FnMut()| {
                let began = Instant::now();
                work();
                seconds[stage] += began.elapsed().as_secs_f64();
            };
            let sent = Vec::from_iter((0..SHARDS).flat_map(|shard| requests(connection, shard, step, rows)));
            timed(0, &mut || _ = host.write(&sent, &mut out));
            let body = take_body(&mut out);
            server.remember(RingSize::at_most(RING_IDS));
            timed(1, &mut || {
                let mut frame = Requests::new(&body).unwrap();
                while let Some(request) = server.next(&mut frame).unwrap() {
                    gatherer.expect(&request);
                    replies.extend(answer(request, step));
                }
                gatherer.end_frame();
            });
            timed(2, &mut || {
                replies.drain(..).for_each(|reply| gatherer.post(reply));
                gatherer.take_frame(usize::MAX, &mut replies);
                server.write(replies.drain(..), &mut out).unwrap();
            });
            let reply = take_body(&mut out);
            timed(3, &mut || {
                host.read(&reply, &mut replies).unwrap();
                assert_eq!(black_box(replies.drain(..)).count(), SHARDS as usize);
            });
            bytes = [body.len(), reply.len()];
        }
        // The least of many short timings, so that a busy machine matters little.
        if step > 2 {
            least = std::array::from_fn(|stage| least[stage].min(seconds[stage] * 1e6 / CONNECTIONS as f64));
        }
    }
    println!("{rows} rows a shard: {} bytes up, {} down", bytes[0], bytes[1]);
    STAGES.iter().zip(least).for_each(|(stage, micros)| println!("{micros:8.2} µs to {stage}"));
}

fn main() {
    [0, 44, 1000].into_iter().for_each(measure);
}
