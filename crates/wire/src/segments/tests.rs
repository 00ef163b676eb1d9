use bytes::Bytes;
use embank_rows::{Basis, Format, RowId, ShardId, TableId, mix};
use proptest::prelude::*;

use super::*;
use crate::frame::{HEADER_BYTES, Header, Outgoing};
use crate::*;

const SHAPE: Shape = Shape { format: Format::Compact, dim: 8, state_floats: 0 };

struct Connection {
    host: HostEnd,
    server: ServerEnd,
}

impl Connection {
    /// One on which the host has been offered short names.
    fn new() -> Self {
        let mut connection = Self { host: HostEnd::new(1 << 12), server: ServerEnd::default() };
        connection.server.remember(RingSize::at_most(1 << 12));
        connection.reply(vec![acknowledgement(0, 0)]);
        connection
    }

    /// Returns the size of each frame.
    fn ask(&mut self, requests: &[Request]) -> Vec<usize> {
        let (mut out, mut received) = (Outgoing::default(), Vec::new());
        let count = self.host.write(requests, &mut out).unwrap();
        let bodies = bodies(&out);
        for body in &bodies {
            let mut frame = Requests::new(body).unwrap();
            received.extend(std::iter::from_fn(|| self.server.next(&mut frame).unwrap()));
        }
        assert!(bodies.len() == count && received == requests);
        bodies.iter().map(Bytes::len).collect()
    }

    fn reply(&mut self, replies: Vec<Reply>) {
        let (mut out, mut received) = (Outgoing::default(), Vec::new());
        self.server.write(replies.iter().cloned(), &mut out).unwrap();
        bodies(&out).iter().for_each(|body| self.host.read(body, &mut received).unwrap());
        assert_eq!(received, replies);
    }
}

/// Each must be small enough for a server.
fn bodies(out: &Outgoing) -> Vec<Bytes> {
    let mut bytes = Bytes::from(Vec::from_iter(out.parts()).concat());
    let body = || {
        let header = Header::parse(bytes.first_chunk()?, MAX_REQUEST_FRAME_BYTES).unwrap();
        Some(bytes.split_to(HEADER_BYTES + header.body_bytes).slice(HEADER_BYTES..))
    };
    std::iter::from_fn(body).collect()
}

fn ids(shard: u32, step: u64, count: u64) -> impl Iterator<Item = (TableId, RowId)> {
    (0..count).map(move |i| (TableId(i as u32), RowId(mix(step << 32 | u64::from(shard) << 16 | i))))
}

fn wanted(format: Format, rows: impl Iterator<Item = (TableId, RowId)>) -> WantedRows {
    let mut builder = WantedRowsBuilder::default();
    builder.begin_block(Shape { format, ..SHAPE });
    rows.for_each(|(table, id)| builder.add_id(table, id));
    builder.finish()
}

fn request(shard: u32, tables: &TableSet, body: RequestBody) -> Request {
    let seen =
        Landmark { position: LogIndex(shard.into()), mark: Mark(mix(shard.into())), ..Landmark::default() };
    let tables = OpenTables { ids: tables.clone(), revision: 9, fingerprint: Fingerprint(!0) };
    Request {
        seen,
        tables,
        heard: LogIndex(3),
        ..Request::new(ShardId(shard), ClusterId(!0), History(1), body)
    }
}

/// A host's last part of a `step` on one shard, with so many `rows` that it has read two steps before, and its next read.
fn last_part_and_read(shard: u32, step: u64, rows: u64, format: Format, tables: &TableSet) -> [Request; 2] {
    let (mut pushed, mut list) = (PushedRowsBuilder::default(), RowListBuilder::default());
    pushed.begin_block(Shape { format, ..SHAPE }, Contents::OwnRates, 1, &Basis::default());
    for (table, id) in ids(shard, step, rows) {
        pushed.begin_table(table, 0.1, 0);
        pushed.add(PushedRow { id, updates: 1, occurrences: 1 }, &[0.0; 8], 0);
    }
    let read = wanted(format, ids(shard, step + 2, rows));
    list.add_read(&read);
    let (pushes, is_compact) = (ids(shard, step + 1, rows / 8).collect(), format == Format::Compact);
    let tag = RoundTag {
        job: JobId(!0),
        step: Step(step),
        hosts: 250,
        part: Part::Last,
        rates: tables.iter().map(|(table, ())| (table, 0.1)).collect(),
        forecast: Some(Forecast { pushes, reads: list.finish(), is_compact }),
        ..RoundTag::default()
    };
    let (writer, sequence, author) = (WriterId(7), Sequence(2 * step), Author(!0));
    let progress = Progress {
        serial: step,
        trained: tables.clone(),
        watermark: LogIndex(2),
        calls: 1,
        ..Progress::default()
    };
    let push = Push {
        writer,
        sequence,
        tag: Some(tag),
        rows: pushed.finish(),
        author,
        is_solo: false,
        held: rows,
        ..Push::default()
    };
    let claims = PerTable::all(Claim::Settled(Generation(1)));
    let attempt = PushAttempt { claims, progress: progress.clone(), ..PushAttempt::default() };
    let forecast = Some(InForecast { job: JobId(!0), host: 0, place: 0 });
    let (id, kind) = (RequestId(step), ReadKind::Ahead { step: Step(step + 2), forecast });
    let read = Read {
        id,
        writer: Some(writer),
        after: sequence,
        kind,
        rows: read,
        author,
        progress,
        ..Read::default()
    };
    [RequestBody::Push(push, attempt), RequestBody::Read(read)].map(|body| request(shard, tables, body))
}

fn step_on(shards: u32, step: u64, rows: u64, tables: &TableSet) -> Vec<Request> {
    (0..shards).flat_map(|shard| last_part_and_read(shard, step, rows, Format::Compact, tables)).collect()
}

fn every_other_table(count: u32) -> TableSet {
    (0..count).map(|it| TableId(2 * it)).collect()
}

fn acknowledgement(shard: u32, applied: u64) -> Reply {
    Reply::new(ShardId(shard), ReplyBody::Acknowledged { writer: WriterId(7), applied: Sequence(applied) })
}

fn answer(shard: u32, step: u64) -> Reply {
    let rows = Rows { id: RequestId(step), applied: Sequence(2 * step), ..Rows::default() };
    Reply::new(ShardId(shard), ReplyBody::Rows(rows))
}

proptest! {
    #[test]
    fn requests_of_any_shards_in_any_order_arrive_as_they_were_sent(
        frames in prop::collection::vec(prop::collection::vec((0..3u32, 0..4u64, 0..40u64, 0..7u8), 1..8), 1..6),
    ) {
        let mut connection = Connection::new();
        for frame in frames {
            let requests = frame.into_iter().flat_map(|(shard, step, rows, kind)| {
                let (format, tables) = ([Format::Compact, Format::Int8][rows as usize % 2], every_other_table(kind.into()));
                let [push, read] = last_part_and_read(shard, step, rows, format, &tables);
                let plain = Read { rows: wanted(format, ids(shard, step, rows)), unheard: tables.clone(), ..Read::default() };
                match kind {
                    0 => vec![push],
                    1 => vec![read],
                    2 => vec![push, read.clone(), read],
                    3 => vec![request(shard, &tables, RequestBody::Open(RequestId(step)))],
                    4 => vec![request(shard, &tables, RequestBody::Close(WriterId(step)))],
                    5 => vec![request(shard, &tables, RequestBody::Read(plain))],
                    _ => vec![push, read],
                }
            });
            connection.ask(&Vec::from_iter(requests));
        }
    }

    #[test]
    fn replies_arrive_as_they_were_sent(replies in prop::collection::vec((0..2u32, 0..2u64), 1..9)) {
        let at = |position| Landmark { position: LogIndex(position), ..Landmark::default() };
        Connection::new().reply(replies.into_iter().map(|(shard, i)| Reply { at: at(i), ..answer(shard, i) }).collect());
    }
}

#[test]
fn a_further_shard_in_a_frame_costs_the_same_however_many_tables_there_are() {
    let further = |tables: &TableSet| {
        let bytes = |shards| Connection::new().ask(&step_on(shards, 5, 0, tables))[0];
        bytes(4) - bytes(3)
    };
    assert_eq!(further(&every_other_table(800)), further(&every_other_table(1)));
    assert!(further(&every_other_table(1)) < 90, "{} bytes", further(&every_other_table(1)));
}

#[test]
fn an_id_that_is_forecast_read_and_pushed_travels_in_full_once() {
    let (mut connection, tables) = (Connection::new(), every_other_table(1));
    let mut bytes = |step, rows| connection.ask(&step_on(4, step, rows, &tables))[0];
    let ([.., full], empty) = ([1, 2, 3].map(|step| bytes(step, 48)), bytes(9, 0));
    // Beside the id, a row of zeros has its table twice, a count, and a few bits.
    assert!((full - empty) / (4 * 48) < 8 + 6, "{full} bytes, and {empty} without rows");
}

#[test]
fn a_backlog_goes_in_frames_that_a_server_takes() {
    let (few, many) = (every_other_table(500), every_other_table(1000));
    let pair = [step_on(1, 1, 1000, &few), step_on(1, 2, 1000, &many)].concat();
    let backlog = Vec::from_iter(pair.iter().cycle().take(3000).cloned());
    assert!(Connection::new().ask(&backlog).len() > 1);
}

#[test]
fn short_names_that_were_not_offered_end_the_connection() {
    let mut out = Outgoing::default();
    Connection::new().host.write(&step_on(1, 1, 5, &every_other_table(1)), &mut out).unwrap();
    assert!(ServerEnd::default().next(&mut Requests::new(&bodies(&out)[0]).unwrap()).is_err());
}

/// One that has seen a frame of step 5 for three shards.
fn gatherer() -> Gatherer {
    let mut gatherer = Gatherer::default();
    step_on(3, 5, 0, &every_other_table(1)).iter().for_each(|request| gatherer.expect(request));
    gatherer.end_frame();
    gatherer
}

/// Posts the `replies`, and returns how many go after each.
fn sent(gatherer: &mut Gatherer, replies: impl IntoIterator<Item = Reply>) -> Vec<usize> {
    let post = |reply| {
        gatherer.post(reply);
        due(gatherer)
    };
    replies.into_iter().map(post).collect()
}

fn due(gatherer: &mut Gatherer) -> usize {
    let mut frame = Vec::new();
    gatherer.take_frame(usize::MAX, &mut frame);
    frame.len()
}

#[test]
fn the_replies_to_one_frame_go_together_whether_or_not_acknowledgements_come_apart() {
    let (mut gatherer, [first, second]) = (gatherer(), [9, 10].map(|applied| acknowledgement(1, applied)));
    assert_eq!(
        sent(&mut gatherer, [answer(2, 5), first, second, answer(0, 5), answer(1, 5)]),
        [0, 0, 0, 0, 5]
    );
    assert!(!gatherer.needs_ticks());
}

#[test]
fn answers_that_come_while_their_frame_is_handled_go_at_its_end() {
    let mut gatherer = Gatherer::default();
    for (shard, requests) in (0..).zip(step_on(2, 5, 0, &every_other_table(1)).chunks(2)) {
        requests.iter().for_each(|request| gatherer.expect(request));
        assert_eq!(sent(&mut gatherer, [answer(shard, 5)]), [0]);
    }
    gatherer.end_frame();
    assert_eq!(due(&mut gatherer), 2);
}

#[test]
fn a_refusal_goes_at_once_and_its_shard_is_not_waited_for() {
    let subject = Subject::Read(RequestId(5));
    let refusal = Reply::new(ShardId(1), ReplyBody::Refused { subject, refusal: Refusal::Busy });
    assert_eq!(sent(&mut gatherer(), [answer(0, 5), refusal, answer(2, 5)]), [0, 2, 1]);
}

#[test]
fn an_answer_that_is_no_part_of_the_step_goes_at_once() {
    let plain = Reply::new(ShardId(0), ReplyBody::Rows(Rows { id: RequestId(77), ..Rows::default() }));
    assert_eq!(sent(&mut gatherer(), [plain]), [1]);
}

#[test]
fn a_shard_that_lags_holds_the_others_up_for_a_tick_and_is_given_up_in_the_end() {
    let mut gatherer = gatherer();
    assert_eq!(sent(&mut gatherer, [answer(0, 5), answer(1, 5)]), [0, 0]);
    gatherer.handle_tick();
    assert_eq!(due(&mut gatherer), 2);
    (0..100).for_each(|_| gatherer.handle_tick());
    assert!(!gatherer.needs_ticks());
    assert_eq!(sent(&mut gatherer, [answer(2, 5)]), [1]);
}

#[test]
fn a_large_answer_does_not_wait() {
    let found = FoundRows(vec![0; 20_000].into());
    let large = Reply::new(ShardId(0), ReplyBody::Rows(Rows { id: RequestId(5), found, ..Rows::default() }));
    assert_eq!(sent(&mut gatherer(), [large]), [1]);
}

#[test]
fn an_answer_that_a_trainer_needs_waits_for_none_that_is_less_urgent() {
    let (mut gatherer, tables, step) = (Gatherer::default(), every_other_table(1), Step(5));
    step_on(1, 5, 0, &tables).iter().for_each(|request| gatherer.expect(request));
    for (shard, kind) in
        (1..).zip([ReadKind::Peek { step }, ReadKind::Peek { step }, ReadKind::Current { step }])
    {
        let read = Read { id: RequestId(5), kind, ..Read::default() };
        gatherer.expect(&request(shard, &tables, RequestBody::Read(read)));
    }
    gatherer.end_frame();
    assert_eq!(sent(&mut gatherer, [1, 2, 3, 0].map(|shard| answer(shard, 5))), [0, 2, 1, 1]);
}

/// A host's part at a `turn` of stride 2, with so many `rows` that it has nominated two windows before, and its read of
/// every `nth` nominee.
fn window_and_read(turn: u64, rows: u64, nth: usize, moves: HotRows) -> [Request; 2] {
    let mut requests = last_part_and_read(0, turn, rows, Format::Compact, &every_other_table(1));
    let [RequestBody::Push(push, _), RequestBody::Read(read)] = requests.each_mut().map(|it| &mut it.body)
    else {
        unreachable!()
    };
    let (stride, coming) = (Stride::ALL[0], || ids(0, turn + 4, rows));
    read.rows = wanted(Format::Compact, coming().step_by(nth));
    read.kind = ReadKind::Window { turn: Step(turn + 4), stride, is_ahead: true, hot_of: Some(JobId(!0)) };
    let nominees = Nominees::new(coming().collect(), coming().map(|_| 3), true);
    let window = WindowPart { trained_steps: 2, nominees, moves, has_all_sums: true, checksum: !0 };
    let tag = push.tag.as_mut().unwrap();
    (tag.part, tag.forecast, tag.window) = (Part::Window { stride }, None, Some(Box::new(window)));
    requests
}

fn hot_rows(count: u64) -> HotRows {
    let mut rows = HotRows::default();
    for (i, (table, id)) in (0..).zip(ids(0, 0, count)) {
        let row = HotRow { table, id, version: embank_rows::Version(mix(i) >> i), is_hot: i % 2 == 0 };
        rows.push(row, &vec![-0.5; i as usize % 5]);
    }
    rows
}

#[test]
fn in_windows_an_id_travels_in_full_only_as_a_nominee() {
    let bytes = |rows, nth| {
        let mut connection = Connection::new();
        let turns =
            (0..4).map(|it| connection.ask(&window_and_read(2 * it, rows, nth, HotRows::default()))[0]);
        turns.last().unwrap()
    };
    let RequestBody::Push(push, _) = &window_and_read(0, 500, 1, HotRows::default())[0].body else {
        unreachable!()
    };
    // Each row has a table of its own, which takes a byte in each list.
    for (nth, most_bytes) in [(1, 11.8), (2, 11.4)] {
        let lists = bytes(500, nth) - bytes(0, nth) - push.rows.blocks.len();
        assert!(lists as f64 / 500.0 < most_bytes, "{lists}");
    }
}

#[test]
fn moves_and_hot_rows_arrive_exactly_and_within_their_bounds() {
    let (mut connection, requests) = (Connection::new(), window_and_read(0, 0, 1, hot_rows(60)));
    assert!(connection.ask(&requests[..1])[0] <= requests[0].max_bytes());
    let mut shared = hot_rows(60);
    shared.share();
    let mut grown = shared.clone();
    grown.push(HotRow::default(), &[1.0]);
    for hot in [hot_rows(60), shared, grown] {
        let lag = crate::Lag { expected: 3, allowed: 5 };
        let window = Some(WindowAnswer { hot, is_too_large: true, lag, is_after_flush: true }.into());
        let ages = vec![(TableId(1), TableAge { steps: 2, rate_sum: 0.3 })];
        let rows = Rows { window, ages, ..Rows::default() };
        connection.reply(vec![Reply::new(ShardId(0), ReplyBody::Rows(rows))]);
    }
}

proptest! {
    #[test]
    fn hot_rows_that_decode_have_exactly_their_floats(at: prop::sample::Index, byte: u8) {
        let mut bytes = Vec::new();
        frame::serialize(&hot_rows(9), &mut bytes);
        *at.get_mut(&mut bytes) = byte;
        if let Ok(rows) = frame::deserialize::<HotRows>(&bytes) {
            let listed = rows.iter().map(|(_, floats)| HotRows::row_bytes(floats.len()));
            prop_assert_eq!((rows.iter().count(), listed.sum::<usize>()), (rows.count(), rows.bytes()));
        }
    }
}

#[test]
fn a_position_costs_a_few_bytes_a_step_and_a_retry_has_its_own() {
    let (mut with, mut without, tables) = (Connection::new(), Connection::new(), every_other_table(2));
    for (number, step) in [1_000_000, 1_000_001, 1_000_002, 1_000_001].into_iter().enumerate() {
        let mut requests = step_on(4, step, 10, &tables);
        let plain = without.ask(&requests)[0];
        let counts = [step, 500 * step, step, 0, 0, 0, 0];
        let position = crate::Position { run: crate::RunId(!0), attempt: crate::Attempt(9), slot: 0, counts };
        for request in &mut requests {
            if let RequestBody::Push(push, _) = &mut request.body {
                push.positions = [position].into();
            }
        }
        let more = with.ask(&requests)[0] - plain;
        assert!(more <= if number == 0 { crate::Position::MAX_BYTES } else { 8 }, "{more}");
    }
}
