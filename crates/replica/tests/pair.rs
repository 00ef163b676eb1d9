//! A primary and its backup, wired together by hand, for what the simulator cannot stage or see.

use std::collections::BTreeSet;
use std::time::Duration;

use embank_placement::{
    ClusterMap, ClusterSettings, Contact, FollowerStatus, Incarnation, Learner, Member, RowsHeld,
    ServerEntry, ServerState,
};
use embank_planted::Bug;
use embank_replica::{ConnectionId, Headroom, MemoryShare, Output, PeerMessage, Replica, ReplicaConfig};
use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec};
use embank_shard::{Loader, LogEntry};
use embank_store::{Command, Completion, Disk, DiskConfig, Fetch, Fs, SimFs};
use embank_wire::{
    ClusterId, Full, History, Landmark, Push, PushedRow, PushedRowsBuilder, Read, Refusal, RemovalCause,
    ReplyBody, Request, RequestBody, RequestId, Sequence, ServerId, Shape, TableInfo, Time, WriterId,
};

const TABLE: TableId = TableId(1);
const EXPIRY: Duration = Duration::from_secs(8);
/// How long each read of cold rows takes. Reading all of a large shard takes as long.
const FETCH_TIME: Duration = Duration::from_secs(10);

struct Pair {
    replicas: [(Replica, Disk<SimFs>); 2],
    now: Time,
    answers: Vec<ReplyBody>,
    /// That of the latest answer.
    news: embank_wire::News,
    is_cut: bool,
    /// What the primary has sent while it was cut off.
    unread: Vec<PeerMessage>,
    /// When the primary sent rows, or more of the log than a mark of the time, whether or not they arrived.
    sendings: Vec<Time>,
    backup_bug: Option<Bug>,
    /// The backup gets only the turns that the test gives it.
    is_backup_slow: bool,
    /// The replica whose disk takes the log but is slow to take or give rows, and the commands that wait.
    slow_to_save: Option<(usize, Vec<Command>)>,
    /// The reads of cold rows under way, each with its end and its replica.
    fetches: Vec<(Time, usize, Fetch)>,
    map: ClusterMap,
}

fn member(server: u32) -> Member {
    Member { server: ServerId(server), incarnation: Incarnation(1) }
}

fn shard_settings() -> embank_shard::ShardConfig {
    embank_shard::ShardConfig { tombstones: 1, ..embank_shard::ShardConfig::new(ShardId(0), 1, 0) }
}

impl Pair {
    fn new() -> Self {
        Self::on(["one", "other"])
    }

    fn on(machines: [&str; 2]) -> Self {
        Self::with(machines, 4096, 0)
    }

    /// Its logs are short, so that a few pushes bring several flushes.
    fn with(machines: [&str; 2], min_log_bytes: u64, reserve_bytes: u64) -> Self {
        Self::with_log_share(0.2, machines, min_log_bytes, reserve_bytes)
    }

    fn with_log_share(log_share: f64, machines: [&str; 2], min_log_bytes: u64, reserve_bytes: u64) -> Self {
        let config = ReplicaConfig {
            log_share,
            min_log_bytes,
            batch_bytes: 256,
            min_in_memory: 1.0,
            writer_expiry: EXPIRY,
            ..ReplicaConfig::default()
        };
        Self::with_config(config, machines, reserve_bytes)
    }

    fn with_config(config: ReplicaConfig, machines: [&str; 2], reserve_bytes: u64) -> Self {
        let settings =
            || embank_shard::ShardConfig { is_inspected: config.min_in_memory == 0.0, ..shard_settings() };
        let open = |server| {
            let (disk, found) =
                Disk::open(SimFs::default(), DiskConfig { log_file_bytes: 1024, reserve_bytes }).unwrap();
            (Replica::new(settings(), member(server), config.clone(), found, Time(0)), disk)
        };
        let mut pair = Self {
            replicas: [0, 1].map(open),
            now: Time(0),
            answers: Vec::new(),
            is_cut: false,
            unread: Vec::new(),
            sendings: Vec::new(),
            backup_bug: None,
            is_backup_slow: false,
            slow_to_save: None,
            fetches: Vec::new(),
            map: ClusterMap::new(ClusterId(1), ClusterSettings::new(1, 2)),
            news: Default::default(),
        };

        let mut map = pair.map.clone();
        let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
        let table = TableInfo::new(TABLE, "t".into(), spec);
        (map.catalog.revision, map.catalog.last_table, map.catalog.tables) = (1, TABLE, vec![table]);
        for Member { server, incarnation } in [0, 1].map(member) {
            let contact = Contact { machine: machines[server.0 as usize].into(), ..Contact::default() };
            map.servers.insert(
                server,
                ServerEntry {
                    incarnation,
                    contact,
                    state: ServerState::Up,
                    drained: false,
                    forgotten: false,
                    spare: Vec::new(),
                },
            );
        }
        map.shards[0].form(member(0), Some(member(1)));
        pair.obey(&map);
        assert_eq!(pair.replicas[0].0.report().backup, Some(FollowerStatus::CaughtUp));
        assert!(!pair.replicas[0].0.is_serving());
        map.shards[0].activate();
        pair.obey(&map);
        pair
    }

    fn obey(&mut self, map: &ClusterMap) {
        self.map = map.clone();
        self.replicas.iter_mut().for_each(|(replica, _)| replica.handle_map(self.now, map));
        self.settle();
    }

    /// Runs until nothing more happens at this moment.
    fn settle(&mut self) {
        while self.turn(0) | embank_planted::with(self.backup_bug, || !self.is_backup_slow && self.turn(1)) {}
    }

    fn turn(&mut self, at: usize) -> bool {
        self.replicas[at].0.advance(self.now, &mut |_, _| true);
        self.replicas[at].0.check_invariants();
        let outputs: Vec<Output> = std::iter::from_fn(|| self.replicas[at].0.poll_output()).collect();
        let was_busy = !outputs.is_empty();
        let tick_bytes =
            embank_shard::LogEntry::Tick { elapsed_ms: 1000, idle: embank_wire::TableSet::all(()) }
                .encode()
                .len();
        for output in outputs {
            if matches!(&output, Output::Peer(_, message) if message.bytes() > tick_bytes) {
                self.sendings.push(self.now);
            }
            match output {
                Output::Reply(_, reply) => {
                    self.answers.push(reply.body);
                    self.news = reply.news;
                }
                Output::Peer(_, message) if self.is_cut => self.unread.extend((at == 0).then_some(message)),
                Output::Peer(_, message) => {
                    self.replicas[1 - at].0.handle_peer(self.now, ServerId(at as u32), message)
                }
                Output::Disk(command) => match (&command, &mut self.slow_to_save) {
                    (Command::Save(_) | Command::Load { .. }, Some((slow, waiting))) if *slow == at => {
                        waiting.push(command)
                    }
                    _ => self.run_on_disk(at, command),
                },
                Output::Fetch(fetch) => self.fetches.push((self.now + FETCH_TIME, at, fetch)),
                Output::Submitted(_, Ok(())) | Output::Supersede(_) | Output::SupersedeRemains => {}
                other => panic!("{other:?}"),
            }
        }
        was_busy
    }

    fn run_on_disk(&mut self, at: usize, command: Command) {
        let (replica, disk) = &mut self.replicas[at];
        disk.run(command).unwrap().into_iter().for_each(|done| replica.handle_disk(self.now, done));
    }

    fn wait(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / 50 {
            self.now = self.now + Duration::from_millis(50);
            for (_, at, fetch) in self.fetches.extract_if(.., |it| it.0 <= self.now) {
                let (disk, purpose) = (&mut self.replicas[at].1, fetch.purpose());
                disk.directory().fetch(&[fetch], purpose, disk.fs_mut());
            }
            self.settle();
        }
    }

    fn ask(&mut self, ask: RequestBody) -> Option<ReplyBody> {
        self.ask_having_seen(Landmark::default(), ask)
    }

    fn ask_having_seen(&mut self, seen: Landmark, ask: RequestBody) -> Option<ReplyBody> {
        let request = Request {
            tables: Default::default(),
            heard: Default::default(),
            seen,
            shard: ShardId(0),
            cluster: ClusterId(1),
            history: History(0),
            body: ask,
        };
        self.replicas[0].0.handle_request(self.now, ConnectionId(0), request);
        self.settle();
        self.answers.pop()
    }

    fn open(&mut self) -> WriterId {
        let Some(ReplyBody::Opened { writer, .. }) = self.ask(RequestBody::Open(RequestId(0))) else {
            panic!("not opened")
        };
        writer
    }

    fn push(&mut self, writer: WriterId, sequence: u64, gradient: f32) -> Option<ReplyBody> {
        let mut rows = builder(TABLE);
        for id in [0, 1 + sequence % 50] {
            rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 1 }, &[gradient], 0);
        }
        self.ask(RequestBody::Push(
            Push { writer, sequence: Sequence(sequence), rows: rows.finish(), ..Push::default() },
            Default::default(),
        ))
    }

    fn read(&mut self, confirm: bool) -> Option<ReplyBody> {
        self.ask(RequestBody::Read(Read { confirm, ..Read::default() }))
    }

    /// Pushes until the backup, whose arithmetic is wrong meanwhile, notices and throws its rows away.
    fn make_backup_drift(&mut self) {
        let (writer, mut sequences) = (self.open(), 1..1000);
        self.backup_bug = Some(Bug::HalfAppliedPush);
        while self.replicas[1].0.stats().digests_mismatched == 0 {
            self.push(writer, sequences.next().expect("it noticed"), 1.0);
        }
        self.backup_bug = None;
    }

    fn updates(&self) -> u64 {
        self.replicas[0].0.shard().unwrap().table_stats(TABLE).unwrap().updates
    }
}

fn refusal(answer: Option<ReplyBody>) -> Option<Refusal> {
    if let ReplyBody::Refused { refusal, .. } = answer? { Some(refusal) } else { None }
}

#[test]
fn a_retry_is_never_taken_for_new_however_late_it_comes() {
    let mut pair = Pair::new();
    let (writer, applied) = (pair.open(), Sequence(1));
    assert_eq!(pair.push(writer, 1, 1.0), Some(ReplyBody::Acknowledged { writer, applied }));
    assert_eq!(pair.push(writer, 1, 1.0), Some(ReplyBody::Acknowledged { writer, applied }));
    assert_eq!(refusal(pair.push(writer, 3, 1.0)), Some(Refusal::Gap));
    pair.wait(EXPIRY * 2);
    assert_eq!(pair.push(writer, 2, 1.0), Some(ReplyBody::Closed { writer, applied, oversized: None }));
    let other = pair.open();
    pair.ask(RequestBody::Close(other));
    assert_eq!(refusal(pair.push(writer, 1, 1.0)), Some(Refusal::UnknownWriter));
    assert_eq!(pair.updates(), 2);
}

#[test]
fn two_copies_on_one_machine_serve_nobody() {
    let mut pair = Pair::on(["one", "one"]);
    assert_eq!((pair.ask(RequestBody::Open(RequestId(0))), pair.read(false)), (None, None));
}

#[test]
fn a_gradient_that_is_not_finite_never_reaches_the_log() {
    let mut pair = Pair::new();
    let writer = pair.open();
    let tip = pair.replicas[0].0.report().tip;
    assert!(matches!(refusal(pair.push(writer, 1, f32::NAN)), Some(Refusal::Invalid(_))));
    assert_eq!(pair.replicas[0].0.report().tip, tip);
}

#[test]
fn without_its_backup_a_primary_commits_nothing_and_reads_only_on_its_lease() {
    let mut pair = Pair::new();
    let writer = pair.open();
    assert!(matches!(pair.read(true), Some(ReplyBody::Rows(_))));
    pair.wait(Duration::from_millis(100));
    pair.is_cut = true;
    assert_eq!((pair.push(writer, 1, 1.0), pair.read(true), pair.updates()), (None, None, 0));
    assert!(matches!(pair.read(false), Some(ReplyBody::Rows(_))));
    pair.wait(Duration::from_millis(750));
    assert_eq!(pair.read(false), None);

    pair.is_cut = false;
    pair.wait(Duration::from_millis(200));
    assert_eq!((pair.answers.len(), pair.updates()), (3, 2));
}

#[test]
fn a_backup_whose_arithmetic_drifts_notices_and_takes_a_new_copy() {
    let mut pair = Pair::new();
    pair.make_backup_drift();
    pair.wait(Duration::from_secs(3));
    assert_eq!(pair.replicas[1].0.report().rows, RowsHeld::Ready);
    // The time has just been logged, and the backup hears of that commit with the next heartbeat.
    pair.wait(Duration::from_millis(200));
    let [(primary, _), (backup, _)] = &pair.replicas;
    assert_eq!(backup.shard().unwrap().digest(), primary.shard().unwrap().digest());
}

/// A pair whose primary takes [`FETCH_TIME`] to proofread its saved rows.
fn with_saved_rows() -> Pair {
    let config = ReplicaConfig {
        min_log_bytes: 4096,
        batch_bytes: 256,
        window_bytes: 512,
        ..ReplicaConfig::default()
    };
    let mut pair = Pair::with_config(config, ["one", "other"], 0);
    let writer = pair.open();
    (1..200).for_each(|sequence| drop(pair.push(writer, sequence, 1.0)));
    pair.wait(Duration::from_secs(1));
    pair
}

#[test]
fn older_rows_give_way_at_once_if_the_need_was_foreseen_but_not_for_a_primary_that_has_gone_since() {
    let mut pair = with_saved_rows();
    pair.replicas[1].0.foresee_need_of_former_room();
    pair.wait(FETCH_TIME * 3 / 2);
    assert!(pair.fetches.is_empty(), "the primary reads its rows only once");
    assert!(!pair.replicas[1].0.ask_for_room_of_former(false));
    assert!(pair.replicas[1].0.ask_for_room_of_former(true));

    pair.is_cut = true;
    pair.wait(Duration::from_secs(5));
    assert!(!pair.replicas[1].0.ask_for_room_of_former(true));
}

#[test]
fn a_proofreading_for_the_room_of_older_rows_outlasts_a_need_that_comes_and_goes() {
    let mut pair = with_saved_rows();
    // Under load a full disk gives up its unfinished copy, has room for a while, and fills again.
    let may_go = [true, false].into_iter().cycle().take(8).any(|is_needed| {
        let may_go = pair.replicas[1].0.ask_for_room_of_former(is_needed);
        assert_eq!(pair.replicas[1].0.report().is_former_in_the_way, is_needed);
        pair.wait(FETCH_TIME / 3);
        may_go
    });
    assert!(may_go);

    // The answer does not count for the next older rows, and nobody asks while their room is not needed.
    pair.replicas[1].0.note_former(None);
    pair.wait(FETCH_TIME * 2);
    assert!(!pair.replicas[1].0.ask_for_room_of_former(false));
    assert!(!pair.replicas[1].0.ask_for_room_of_former(true));
}

#[test]
fn a_copy_that_needs_the_room_of_older_rows_waits_until_the_primary_has_read_its_own() {
    let mut pair = with_saved_rows();
    assert!(!pair.replicas[1].0.ask_for_room_of_former(true));
    pair.make_backup_drift();
    pair.wait(FETCH_TIME / 2);
    let backup = &mut pair.replicas[1].0;
    assert!(!backup.ask_for_room_of_former(true), "the primary's disk has not answered yet");
    assert_eq!((backup.report().rows, backup.report().is_former_in_the_way), (RowsHeld::Missing, true));

    pair.wait(FETCH_TIME);
    assert!(pair.replicas[1].0.ask_for_room_of_former(true));
    pair.replicas[1].0.note_former(None);
    pair.wait(Duration::from_secs(3));
    assert_eq!(pair.replicas[1].0.report().rows, RowsHeld::Ready);
}

#[test]
fn damaged_copies_mend_each_other_however_long_a_proofreading_takes() {
    let config = ReplicaConfig {
        min_log_bytes: 4096,
        batch_bytes: 256,
        min_in_memory: 0.0,
        ..ReplicaConfig::default()
    };
    let mut pair = Pair::with_config(config, ["one", "other"], 0);
    let (writer, mut sequences) = (pair.open(), (1..).map(Sequence));
    let value = |id: u64| id as f32 + 0.123;
    let mut push = |pair: &mut Pair, id: u64| {
        let mut rows = builder(TABLE);
        rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 1 }, &[-value(id)], 0);
        let push =
            Push { writer, sequence: sequences.next().unwrap(), rows: rows.finish(), ..Push::default() };
        pair.ask(RequestBody::Push(push, Default::default()))
    };
    (0..1000).for_each(|id| assert!(matches!(push(&mut pair, id), Some(ReplyBody::Acknowledged { .. }))));
    for (replica, _) in &mut pair.replicas {
        let report = replica.report();
        let rows_bytes = (report.memory_bytes + report.rows_bytes / 20) * 8 / 7 + replica.owed_bytes();
        replica.set_memory_share(MemoryShare { rows_bytes, queue_bytes: usize::MAX });
    }
    pair.wait(Duration::from_secs(5));
    assert!(pair.replicas.iter().all(|(replica, _)| replica.stats().cold_rows > 800));

    let mut damaged = Vec::new();
    for (at, id) in [(0, 100), (1, 600)] {
        let fs = pair.replicas[at].1.fs_mut();
        for name in fs.list().unwrap().into_iter().filter(|name| name.starts_with("extent")) {
            let size = fs.size(&name).unwrap() as usize;
            let bytes = fs.read(&name, 0, size).unwrap();
            if let Some(offset) = bytes.windows(4).position(|it| it == value(id).to_le_bytes()) {
                fs.flip_bit(&name, 8 * offset).unwrap();
                damaged.push((at, name));
            }
        }
    }
    // Nobody needs the backup's bad row. It meets that only in proofreading for the primary.
    push(&mut pair, 100);
    pair.wait(FETCH_TIME * 20 + Duration::from_millis(500));
    assert_eq!(refusal(pair.answers.pop()), Some(Refusal::Busy));
    for (replica, _) in &pair.replicas {
        assert!(replica.stats().unreadable_rows > 0 && !replica.report().has_unreadable_rows);
    }
    damaged.retain(|(at, name)| pair.replicas[*at].1.fs_mut().size(name).is_ok());
    assert_eq!((damaged, pair.updates()), (Vec::new(), 1000));
    let [(primary, _), (backup, _)] = &pair.replicas;
    assert_eq!(backup.shard().unwrap().digest(), primary.shard().unwrap().digest());
}

#[test]
fn a_copy_that_gets_nowhere_is_tried_less_and_less_often() {
    for is_cut in [true, false] {
        let mut pair = Pair::new();
        pair.make_backup_drift();
        // Either the new rows do not arrive, or the backup has no room for them.
        pair.is_cut = is_cut;
        pair.replicas[1].0.set_headroom(Headroom { memory: is_cut, disk: true });
        pair.sendings.clear();
        pair.wait(Duration::from_secs(7));
        let seconds: BTreeSet<u64> = pair.sendings.iter().map(|time| time.0 / 1_000_000_000).collect();
        assert!((2..=4).contains(&seconds.len()), "rows were sent in the seconds {seconds:?}");
    }
}

#[test]
fn the_disk_does_not_grow_with_the_length_of_training() {
    let mut pair = Pair::new();
    let writer = pair.open();
    let mut most = [0; 2];
    // No time passes, so only the growth of the log can drive the flushes.
    for sequence in 1..=106_000 {
        pair.push(writer, sequence, 1.0);
        let used = pair.replicas.iter_mut().map(|(_, disk)| disk.fs_mut().used_bytes()).max().unwrap();
        // The manifest grows until it has its 65,536 checksums.
        let half = &mut most[usize::from(sequence > 70_000)];
        *half = used.max(*half);
    }
    assert!(most[0] < 450_000 && most[1] <= most[0] + 8_000, "{most:?}");
}

/// As many blocks as in a real server, so that an extent has sixteen.
const USUAL_LOG_BYTES: u64 = 128 * 256;

/// Pushes to 8,000 rows in turn, with just one turn of each replica for each push, as on a very busy server.
/// Returns the most that the primary's disk held, over the size of its rows.
fn push_in_a_hurry(pair: &mut Pair, writer: WriterId, sequences: std::ops::Range<u64>) -> f64 {
    let mut most_bytes = 0;
    for sequence in sequences {
        let mut rows = builder(TABLE);
        for id in (sequence * 40..(sequence + 1) * 40).map(|number| RowId(number * 7919 % 8000)) {
            rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &[1.0], 0);
        }
        let push = Push { writer, sequence: Sequence(sequence), rows: rows.finish(), ..Push::default() };
        let request = Request {
            tables: Default::default(),
            heard: Default::default(),
            seen: Default::default(),
            shard: ShardId(0),
            cluster: ClusterId(1),
            history: History(0),
            body: RequestBody::Push(push, Default::default()),
        };
        pair.replicas[0].0.handle_request(pair.now, ConnectionId(0), request);
        let _ = (pair.turn(0), pair.turn(1));
        most_bytes = most_bytes.max(pair.replicas[0].1.fs_mut().used_bytes());
    }
    most_bytes as f64 / pair.replicas[0].0.shard().unwrap().rows_bytes() as f64
}

#[test]
fn a_busy_replica_keeps_its_disk_under_twice_its_rows_unless_it_has_room_to_write_less() {
    let [tight, roomy] = [(0, 2.0), (u64::MAX, 3.5)].map(|(spare_bytes, most)| {
        let mut pair =
            Pair::with_log_share(ReplicaConfig::default().log_share, ["one", "other"], USUAL_LOG_BYTES, 0);
        let writer = pair.open();
        pair.replicas[0].0.set_spare_disk(spare_bytes);
        let peak = push_in_a_hurry(&mut pair, writer, 1..2000);
        assert!(peak <= most && pair.updates() > 1990 * 40, "{peak}");
        pair.replicas[0].0.stats().bytes_saved
    });
    assert!(roomy < tight * 2 / 3, "{roomy} and {tight}");
}

#[test]
fn the_log_gives_its_room_to_a_restore_if_the_disk_is_short_of_it() {
    for spare_bytes in [0, u64::MAX] {
        let mut pair = Pair::with(["one", "other"], 1 << 30, 0);
        let writer = pair.open();
        pair.replicas[0].0.set_spare_disk(spare_bytes);
        push_in_a_hurry(&mut pair, writer, 1..300);
        pair.wait(Duration::from_secs(3));
        let (base, mut map) = (pair.replicas[0].0.report().base, pair.map.clone());
        let twin = TableInfo::new(TableId(2), "t (twin)".into(), map.catalog.tables[0].spec);
        map.catalog.tables.push(TableInfo { loading: true, heartbeats: 1, ..twin });
        (map.catalog.revision, map.catalog.last_table) = (2, TableId(2));
        pair.obey(&map);
        pair.wait(Duration::from_secs(60));
        assert_eq!(pair.replicas[0].0.report().base > base, spare_bytes == 0);
    }
}

#[test]
fn a_flush_that_finds_no_room_goes_on_when_there_is_some() {
    for (log_share, pushes) in [(0.2, 300), (1.0, 1500)] {
        let mut pair = Pair::with_log_share(log_share, ["one", "other"], USUAL_LOG_BYTES, 1 << 30);
        let writer = pair.open();
        push_in_a_hurry(&mut pair, writer, 1..pushes);
        pair.replicas[0].1.fs_mut().set_capacity(Some(1 << 30));
        push_in_a_hurry(&mut pair, writer, pushes..2 * pushes);
        let stuck_at = pair.replicas[0].0.report().base;
        pair.wait(Duration::from_secs(3));
        assert_eq!(pair.replicas[0].0.report().base, stuck_at);

        pair.replicas[0].1.fs_mut().set_capacity(None);
        pair.wait(Duration::from_secs(3));
        push_in_a_hurry(&mut pair, writer, 2 * pushes..3 * pushes);
        assert!(pair.replicas[0].0.report().base.index.0 > 2 * pushes);
    }
}

/// A pair whose table has these rows, each pushed once.
fn pair_with_rows(rows: u64, reserve_bytes: u64, before_the_last_fifth: impl FnOnce(&mut Pair)) -> Pair {
    fill(Pair::with(["one", "other"], USUAL_LOG_BYTES, reserve_bytes), rows, before_the_last_fifth)
}

fn fill(mut pair: Pair, rows: u64, before_the_last_fifth: impl FnOnce(&mut Pair)) -> Pair {
    let (writer, mut hook) = (pair.open(), Some(before_the_last_fifth));
    for first in (0..rows).step_by(100) {
        hook.take_if(|_| first >= rows / 5 * 4).into_iter().for_each(|hook| hook(&mut pair));
        let mut rows = builder(TABLE);
        (first..first + 100)
            .for_each(|id| rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 1 }, &[1.0], 0));
        let rows = rows.finish();
        let push = Push { writer, sequence: Sequence(first / 100 + 1), rows, ..Push::default() };
        assert!(matches!(
            pair.ask(RequestBody::Push(push, Default::default())),
            Some(ReplyBody::Acknowledged { .. })
        ));
    }
    pair
}

fn delete(pair: &mut Pair, ids: impl Iterator<Item = u64>) {
    let entry = LogEntry::Remove {
        table: TABLE,
        ids: ids.map(RowId).collect(),
        cause: RemovalCause::Deleted,
        cutoff: Default::default(),
    };
    pair.replicas[0].0.submit(pair.now, 0, entry);
    pair.settle();
}

#[test]
fn a_disk_that_a_flush_has_filled_gets_room_back_when_rows_go() {
    const RESERVE_BYTES: u64 = 64 << 10;
    let whole_extents: fn(&u64) -> bool = |id| *id < 6000;
    let some_of_each: fn(&u64) -> bool = |id| *id < 18_000 && id % 3 == 0;
    for goes in [whole_extents, some_of_each] {
        let mut pair = pair_with_rows(20_000, RESERVE_BYTES, |pair| {
            // A low disk has all rows flushed.
            pair.replicas[0].0.set_headroom(Headroom { memory: true, disk: false });
            pair.wait(EXPIRY / 2);
            pair.replicas[0].0.set_headroom(Headroom::AMPLE);
            // The log of the last 4,000 rows fits, but not the rows.
            let fs = pair.replicas[0].1.fs_mut();
            let spares = fs.list().unwrap().into_iter().filter(|name| name.starts_with("spare"));
            let spare_bytes: u64 = spares.map(|name| fs.size(&name).unwrap()).sum();
            fs.set_capacity(Some(fs.used_bytes() - spare_bytes + RESERVE_BYTES + 60_000));
        });
        pair.replicas[0].0.set_headroom(Headroom { memory: true, disk: false });
        pair.wait(Duration::from_secs(5));
        let free_bytes = |pair: &mut Pair| pair.replicas[0].1.fs_mut().free_bytes().unwrap();
        assert!(free_bytes(&mut pair) < RESERVE_BYTES + 1000, "the flush is stuck");

        delete(&mut pair, (0..20_000).filter(goes));
        pair.wait(Duration::from_secs(40));
        assert!(free_bytes(&mut pair) > RESERVE_BYTES + 20_000, "{}", free_bytes(&mut pair));

        let (primary, disk) = &mut pair.replicas[0];
        let mut fs = disk.fs_mut().clone();
        fs.crash(0);
        assert_eq!(digest_after_a_restart(fs), primary.shard().unwrap().digest());
    }
}

const DROPPED: TableId = TableId(2);

fn push_rows(pair: &mut Pair, table: TableId, ids: Vec<u64>) {
    let writer = pair.open();
    for (ids, sequence) in ids.chunks(100).zip(1..) {
        let mut rows = builder(table);
        ids.iter()
            .for_each(|&id| rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 1 }, &[1.0], 0));
        let rows = rows.finish();
        let push = Push { writer, sequence: Sequence(sequence), rows, ..Push::default() };
        assert!(matches!(
            pair.ask(RequestBody::Push(push, Default::default())),
            Some(ReplyBody::Acknowledged { .. })
        ));
    }
}

fn set_disk(pair: &mut Pair, disk: bool) {
    pair.replicas[0].0.set_headroom(Headroom { memory: true, disk });
}

fn change_catalog(pair: &mut Pair, change: fn(&mut Vec<TableInfo>)) {
    let mut catalog = pair.replicas[0].0.shard().unwrap().catalog().clone();
    (catalog.revision, catalog.last_table) = (catalog.revision + 1, DROPPED);
    change(&mut catalog.tables);
    pair.replicas[0].0.submit(pair.now, 0, LogEntry::Catalog(catalog));
    pair.settle();
}

/// Whether a full disk gets room back when a table that is only in the log is dropped, while a flush is stuck on
/// the `pushed` rows of another table, which had 10,000 before. If the server `holds_room`, the drop gets that of the
/// unsaved rows, and what is wanted for them afterwards does not count as free.
fn dropping_a_logged_table_makes_room(pushed: impl Iterator<Item = u64>, holds_room: bool) -> bool {
    const RESERVE_BYTES: u64 = 64 << 10;
    let mut pair = Pair::with(["one", "other"], 256 << 10, RESERVE_BYTES);
    push_rows(&mut pair, TABLE, (0..10_000).collect());
    // A low disk has all rows flushed.
    set_disk(&mut pair, false);
    pair.wait(EXPIRY / 2);
    set_disk(&mut pair, true);
    change_catalog(&mut pair, |it| it.push(TableInfo { id: DROPPED, name: "u".into(), ..it[0].clone() }));

    push_rows(&mut pair, TABLE, pushed.collect());
    push_rows(&mut pair, DROPPED, (0..10_000).collect());
    let fs = pair.replicas[0].1.fs_mut();
    let spares = fs.list().unwrap().into_iter().filter(|name| name.starts_with("spare"));
    let spare_bytes: u64 = spares.map(|name| fs.size(&name).unwrap()).sum();
    let capacity_bytes = fs.used_bytes() - spare_bytes + RESERVE_BYTES;
    fs.set_capacity(Some(capacity_bytes));
    let held_bytes = if holds_room { pair.replicas[0].0.unsaved_bytes() } else { 0 };
    set_disk(&mut pair, false);
    pair.wait(Duration::from_secs(5));
    let free_bytes = |pair: &mut Pair| pair.replicas[0].1.fs_mut().free_bytes().unwrap();
    assert!(free_bytes(&mut pair) < RESERVE_BYTES + 1000, "the flush is stuck");

    pair.replicas[0].1.fs_mut().set_capacity(Some(capacity_bytes + held_bytes));
    change_catalog(&mut pair, |it| it.truncate(1));
    pair.wait(Duration::from_secs(40));
    let (primary, disk) = &mut pair.replicas[0];
    let mut fs = disk.fs_mut().clone();
    fs.crash(0);
    assert_eq!(digest_after_a_restart(fs), primary.shard().unwrap().digest());
    let unsaved_bytes = if holds_room { primary.unsaved_bytes() } else { 0 };
    free_bytes(&mut pair) > RESERVE_BYTES + unsaved_bytes + 10_000
}

#[test]
fn a_dropped_tables_log_goes_from_a_full_disk_though_a_large_table_has_a_few_changes_in_it() {
    assert!(dropping_a_logged_table_makes_room((0..10_000).step_by(50), false));
}

#[test]
fn a_dropped_tables_log_goes_from_a_full_disk_though_another_has_many_new_rows_in_it() {
    assert!(dropping_a_logged_table_makes_room(10_000..13_000, true));
}

#[test]
fn a_dropped_tables_log_goes_ahead_of_a_compaction_that_does_not_fit() {
    const RESERVE_BYTES: u64 = 64 << 10;
    let mut pair = Pair::with(["one", "other"], 2 << 20, RESERVE_BYTES);
    change_catalog(&mut pair, |it| it.push(TableInfo { id: DROPPED, name: "u".into(), ..it[0].clone() }));
    // Both tables are saved in one extent, whose other rows take more than the reserve.
    push_rows(&mut pair, TABLE, (0..2500).collect());
    (0..8).for_each(|_| push_rows(&mut pair, DROPPED, (0..2500).collect()));
    set_disk(&mut pair, false);
    pair.wait(EXPIRY / 2);
    assert_eq!(pair.replicas[0].0.unsaved_bytes(), 0);
    set_disk(&mut pair, true);
    (0..5).for_each(|_| push_rows(&mut pair, DROPPED, (0..2500).collect()));
    set_disk(&mut pair, false);
    let fs = pair.replicas[0].1.fs_mut();
    let spares = fs.list().unwrap().into_iter().filter(|name| name.starts_with("spare"));
    let spare_bytes: u64 = spares.map(|name| fs.size(&name).unwrap()).sum();
    fs.set_capacity(Some(fs.used_bytes() - spare_bytes + RESERVE_BYTES));

    change_catalog(&mut pair, |it| it.truncate(1));
    pair.wait(Duration::from_secs(40));
    let (primary, disk) = &mut pair.replicas[0];
    assert!(
        disk.fs_mut().free_bytes().unwrap() > RESERVE_BYTES + 200_000,
        "the log and the garbage have gone"
    );
    let mut fs = disk.fs_mut().clone();
    fs.crash(0);
    assert_eq!(digest_after_a_restart(fs), primary.shard().unwrap().digest());
}

#[test]
fn a_dropped_tables_log_goes_from_a_low_disk_though_it_is_short_and_all_in_the_newest_file() {
    for is_still_low in [true, false] {
        let mut pair = Pair::with(["one", "other"], USUAL_LOG_BYTES, 0);
        let writer = pair.open();
        pair.push(writer, 1, 1.0);
        for disk in [false, !is_still_low] {
            pair.replicas[0].0.set_headroom(Headroom { memory: true, disk });
            pair.settle();
        }
        let mut catalog = pair.replicas[0].0.shard().unwrap().catalog().clone();
        (catalog.revision, catalog.tables) = (catalog.revision + 1, Vec::new());
        pair.replicas[0].0.submit(pair.now, 0, LogEntry::Catalog(catalog));
        pair.settle();
        let dropped_at = pair.replicas[0].0.shard().unwrap().applied();
        pair.wait(Duration::from_secs(1));

        let (primary, disk) = &mut pair.replicas[0];
        let (_, found) = Disk::open(disk.fs_mut().clone(), DiskConfig::default()).unwrap();
        assert_eq!(found.base.1, dropped_at);
        let mut fs = disk.fs_mut().clone();
        fs.crash(0);
        assert_eq!(digest_after_a_restart(fs), primary.shard().unwrap().digest());
    }
}

#[test]
fn a_replica_counts_on_a_compaction_until_a_drop_is_cleared_though_the_disk_had_room_for_a_moment() {
    let mut pair = pair_with_rows(2000, 64 << 10, |_| {});
    let set_disk = |pair: &mut Pair, disk| {
        pair.replicas[0].0.set_headroom(Headroom { memory: true, disk });
        pair.wait(Duration::from_secs(2));
        pair.replicas[0].0.compaction_bytes() > 0
    };
    let mut catalog = pair.replicas[0].0.shard().unwrap().catalog().clone();
    let fs = pair.replicas[0].1.fs_mut();
    let spares = fs.list().unwrap().into_iter().filter(|name| name.starts_with("spare"));
    let spare_bytes: u64 = spares.map(|name| fs.size(&name).unwrap()).sum();
    fs.set_capacity(Some(fs.used_bytes() - spare_bytes + 6000));
    let writer = pair.open();
    pair.push(writer, 1, 1.0);
    set_disk(&mut pair, false);
    assert_eq!(pair.replicas[0].0.stats().removals, 0, "another program would get the room");

    // A second table comes and goes.
    (catalog.revision, catalog.last_table) = (catalog.revision + 1, TableId(2));
    let mut second = catalog.tables[0].clone();
    (second.id, second.name) = (TableId(2), "second".into());
    catalog.tables.push(second);
    pair.replicas[0].0.submit(pair.now, 0, LogEntry::Catalog(catalog.clone()));
    catalog.tables.pop();
    catalog.revision += 1;
    pair.replicas[0].0.submit(pair.now, 0, LogEntry::Catalog(catalog));
    assert_eq!([false, true, false].map(|disk| set_disk(&mut pair, disk)), [true; 3]);
    assert_eq!(pair.replicas[0].0.stats().removals, 1, "the drop asks for the room, and only once");
    pair.replicas[0].1.fs_mut().set_capacity(None);
    assert!(!set_disk(&mut pair, false));
}

#[test]
fn a_replica_says_how_much_room_its_next_flush_will_keep() {
    const ROW_BYTES: u64 = 40;
    let mut pair = pair_with_rows(20_000, 0, |_| {});
    let unsaved_bytes = |pair: &Pair| pair.replicas[0].0.unsaved_bytes();
    let never_saved = 20_000 * ROW_BYTES - pair.replicas[0].0.stats().bytes_saved;
    assert!((never_saved..never_saved * 5 / 4).contains(&unsaved_bytes(&pair)), "blocks have headers too");
    pair.replicas[0].0.set_headroom(Headroom { memory: true, disk: false });
    pair.wait(EXPIRY / 2);
    assert_eq!(unsaved_bytes(&pair), 0);

    // The old copies of changed rows stay, until there is enough garbage for a compaction.
    pair.replicas[0].0.set_headroom(Headroom::AMPLE);
    let writer = pair.open();
    for sequence in 1..=20 {
        let mut rows = builder(TABLE);
        (sequence * 100..sequence * 100 + 100)
            .for_each(|id| rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 1 }, &[1.0], 0));
        let rows = rows.finish();
        pair.ask(RequestBody::Push(
            Push { writer, sequence: Sequence(sequence), rows, ..Push::default() },
            Default::default(),
        ));
        assert!(sequence > 1 || unsaved_bytes(&pair) == 100 * ROW_BYTES);
    }
    assert!((500 * ROW_BYTES..600 * ROW_BYTES).contains(&unsaved_bytes(&pair)), "{}", unsaved_bytes(&pair));
}

/// Of the rows that a disk gives back with all of its log.
fn digest_after_a_restart(fs: SimFs) -> u64 {
    let (mut disk, found) = Disk::open(fs, DiskConfig::default()).unwrap();
    let (manifest, settings) = (found.manifest.unwrap(), shard_settings());
    let mut loader = Loader::new(settings, Default::default(), manifest.header).unwrap();
    let Ok(Some(Completion::Loaded(blocks))) = disk.run(Command::Load { bytes: usize::MAX }) else {
        panic!()
    };
    blocks.iter().for_each(|(extent, block)| loader.add_saved(*extent, block).unwrap());
    let (mut shard, _) = loader.finish(manifest.consistent_at).unwrap();
    while shard.applied() < found.last.1 {
        let read = disk.run(Command::Read { from: shard.applied().next(), max_bytes: 1 });
        let Ok(Some(Completion::Records { records, .. })) = read else { panic!() };
        shard.apply(records[0].index, &LogEntry::decode(&records[0].payload).unwrap());
    }
    shard.digest()
}

#[test]
fn a_replica_that_is_out_of_memory_gives_back_that_of_however_few_rows_go() {
    let config = ReplicaConfig { min_in_memory: 1.0, ..ReplicaConfig::default() };
    let usual = fill(Pair::with_config(config, ["one", "other"], 0), 20_000, |_| {});
    for (mut pair, has_tiny_blocks) in [(usual, false), (pair_with_rows(20_000, 0, |_| {}), true)] {
        pair.replicas.iter_mut().for_each(|it| it.0.set_headroom(Headroom { memory: false, disk: true }));
        if has_tiny_blocks {
            // A removal makes it save all rows, and each block's address takes some memory.
            delete(&mut pair, 1..2);
            pair.wait(Duration::from_secs(1));
        }
        let before = pair.replicas.each_ref().map(|it| it.0.memory_bytes());
        delete(&mut pair, (0..20_000).step_by(10));
        pair.wait(Duration::from_secs(1));
        for ((replica, _), before) in pair.replicas.iter().zip(before) {
            // A row takes 40 bytes, and its id is remembered in 8.
            assert!(replica.memory_bytes() < before - 2000 * 20, "{before} to {}", replica.memory_bytes());
        }
    }
}

#[test]
fn writes_wait_for_a_holder_whose_flush_falls_behind_so_that_its_log_stays_short() {
    for slow in 0..2 {
        let mut pair = Pair::new();
        let writer = pair.open();
        pair.slow_to_save = Some((slow, Vec::new()));
        let held = (1..1000).find(|&sequence| pair.push(writer, sequence, 1.0).is_none());
        let held = held.expect("a push has to wait");
        assert!(pair.replicas[slow].0.stats().bytes_logged < 3 * 4096);

        let (_, waiting) = pair.slow_to_save.take().unwrap();
        waiting.into_iter().for_each(|command| pair.run_on_disk(slow, command));
        pair.settle();
        assert_eq!(pair.answers, [ReplyBody::Acknowledged { writer, applied: Sequence(held) }]);
    }
}

#[test]
fn the_writers_of_a_dead_job_expire_a_few_at_a_time_and_a_live_one_is_spared() {
    const DEAD: usize = 3000;
    let mut pair = Pair::new();
    for id in (0..DEAD as u64).map(RequestId) {
        let request = Request {
            tables: Default::default(),
            heard: Default::default(),
            seen: Default::default(),
            shard: ShardId(0),
            cluster: ClusterId(1),
            history: History(0),
            body: RequestBody::Open(id),
        };
        pair.replicas[0].0.handle_request(pair.now, ConnectionId(0), request);
    }
    let live = pair.open();
    let mut open = DEAD + 1;
    for sequence in 1..=EXPIRY.as_millis() as u64 * 2 / 50 {
        pair.wait(Duration::from_millis(50));
        let acknowledged = ReplyBody::Acknowledged { writer: live, applied: Sequence(sequence) };
        assert_eq!(pair.push(live, sequence, 1.0), Some(acknowledged));
        let before = std::mem::replace(&mut open, pair.replicas[0].0.shard().unwrap().writers().count());
        assert!(before - open <= 1000, "{} writers were closed at once", before - open);
    }
    assert_eq!(open, 1);
}

#[test]
fn a_read_that_waits_for_a_push_is_answered_once_that_is_applied_and_delays_no_other() {
    let mut pair = Pair::new();
    let writer = pair.open();
    let (id, after) = (RequestId(7), Sequence(1));
    let read = Read { id, writer: Some(writer), after, confirm: true, ..Read::default() };
    assert_eq!(pair.ask(RequestBody::Read(read)), None);
    assert!([false, true].iter().all(|&confirm| matches!(pair.read(confirm), Some(ReplyBody::Rows(_)))));
    assert!(matches!(pair.push(writer, 1, 1.0), Some(ReplyBody::Rows(rows)) if rows.id == id));
}

/// Takes rows of one float, at rate 1.
fn builder(table: TableId) -> PushedRowsBuilder {
    let mut rows = PushedRowsBuilder::default();
    rows.begin_block(
        Shape { format: Format::F32, dim: 1, state_floats: 0 },
        Default::default(),
        0,
        &Default::default(),
    );
    rows.begin_table(table, 1.0, 0);
    rows
}

/// Pushes a hundred rows from `first` on, under a new writer.
fn push_hundred(pair: &mut Pair, first: u64) -> Option<ReplyBody> {
    let writer = match pair.ask(RequestBody::Open(RequestId(0)))? {
        ReplyBody::Opened { writer, .. } => writer,
        refused => return Some(refused),
    };
    let mut rows = builder(TABLE);
    (first..first + 100)
        .for_each(|id| rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 1 }, &[1.0], 0));
    let rows = rows.finish();
    pair.ask(RequestBody::Push(
        Push { writer, sequence: Sequence(1), rows, ..Push::default() },
        Default::default(),
    ))
}

#[test]
fn a_slow_flush_does_not_keep_a_full_replica_from_giving_memory_back_and_still_saves_every_row() {
    let mut pair = pair_with_rows(20_000, 0, |_| {});
    // Rows at the table's end change, and will move to its start, which the flush has passed.
    pair.replicas[0].0.set_headroom(Headroom { memory: true, disk: false });
    pair.wait(EXPIRY / 2);
    pair.replicas[0].0.set_headroom(Headroom::AMPLE);
    pair.slow_to_save = Some((0, Vec::new()));
    (10..13).chain(190..200).for_each(|hundred| _ = push_hundred(&mut pair, hundred * 100).unwrap());
    pair.replicas[0].0.set_headroom(Headroom { memory: false, disk: false });
    pair.wait(Duration::from_secs(1));
    pair.replicas[0].0.set_headroom(Headroom { memory: false, disk: true });
    assert!(!pair.slow_to_save.as_ref().unwrap().1.is_empty(), "a flush is under way");
    let before = pair.replicas[0].0.memory_bytes();
    delete(&mut pair, 0..1000);
    pair.wait(Duration::from_secs(1));
    let after = pair.replicas[0].0.memory_bytes();
    assert!(after < before + 1000 * 10, "{before} to {after}");

    // A restart finds every row, whenever it comes.
    while let Some(command) = pair.slow_to_save.as_mut().unwrap().1.pop() {
        let has_manifest = matches!(&command, Command::Save(save) if save.manifest.is_some());
        pair.run_on_disk(0, command);
        pair.settle();
        let (primary, disk) = &mut pair.replicas[0];
        if has_manifest {
            assert_eq!(digest_after_a_restart(disk.fs_mut().clone()), primary.shard().unwrap().digest());
        }
    }
}

#[test]
fn a_degraded_shards_primary_trims_its_log_when_its_disk_is_low_and_the_backup_keeps_it() {
    let mut pair = Pair::new();
    let mut map = pair.map.clone();
    map.shards[0].lacks_room = true;
    pair.obey(&map);
    pair.make_backup_drift();
    let began = pair.replicas[0].0.report().tip.index;
    (0..100).for_each(|_| _ = push_hundred(&mut pair, 0).unwrap());
    pair.wait(Duration::from_secs(1));
    let bases = |pair: &Pair| pair.replicas.each_ref().map(|it| it.0.report().base.index);
    assert!(bases(&pair).iter().all(|&base| base <= began), "both have the log, while there is room");

    pair.replicas[0].0.set_headroom(Headroom { memory: true, disk: false });
    pair.wait(Duration::from_secs(1));
    assert!(bases(&pair)[0].0 > began.0 + 150 && bases(&pair)[1] <= began, "{:?}", bases(&pair));

    pair.replicas[0].0.set_headroom(Headroom::AMPLE);
    map.shards[0].lacks_room = false;
    pair.obey(&map);
    pair.wait(Duration::from_secs(5));
    assert_eq!(pair.replicas[1].0.report().rows, RowsHeld::Ready);
}

#[test]
fn a_degraded_shards_primary_keeps_its_log_on_a_low_disk_while_other_rows_may_need_it() {
    let mut pair = Pair::new();
    let mut map = pair.map.clone();
    (map.shards[0].lacks_room, map.shards[0].keeps_log) = (true, true);
    pair.obey(&map);
    pair.make_backup_drift();
    let began = pair.replicas[0].0.report().tip.index;
    (0..100).for_each(|_| _ = push_hundred(&mut pair, 0).unwrap());
    set_disk(&mut pair, false);
    pair.wait(Duration::from_secs(1));
    assert!(pair.replicas[0].0.report().base.index <= began);
}

#[test]
fn either_holder_of_a_degraded_shard_refuses_writes_and_keeps_its_log_until_no_other_rows_need_it() {
    for (full, is_written) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut pair = Pair::new();
        let mut map = pair.map.clone();
        (map.shards[0].lacks_room, map.shards[0].keeps_log) = (true, true);
        pair.obey(&map);
        pair.make_backup_drift();
        let began = pair.replicas[0].0.report().tip.index;
        (0..100).for_each(|_| _ = push_hundred(&mut pair, 0).unwrap());
        pair.replicas[full].0.set_headroom(Headroom { memory: true, disk: false });
        pair.wait(Duration::from_secs(1));
        if is_written {
            assert!(refusal(push_hundred(&mut pair, 0)).is_some());
        }
        pair.wait(Duration::from_secs(30));
        assert!(pair.replicas.iter().all(|it| it.0.report().base.index <= began), "{full}");

        map.shards[0].keeps_log = false;
        pair.obey(&map);
        pair.wait(Duration::from_secs(1));
        let bases = pair.replicas.each_ref().map(|it| it.0.report().base.index);
        assert!(bases[full].0 > began.0 + 150 && bases[1 - full] <= began, "{full}: {bases:?}");

        pair.replicas[full].0.set_headroom(Headroom::AMPLE);
        map.shards[0].lacks_room = false;
        pair.obey(&map);
        pair.wait(Duration::from_secs(5));
        // The backup hears of a commit with the next heartbeat.
        while pair.replicas[0].0.report().committed != pair.replicas[1].0.report().committed {
            pair.wait(Duration::from_millis(100));
        }
        let [primary, backup] = pair.replicas.each_ref().map(|it| it.0.shard().unwrap());
        assert_eq!((primary.applied(), primary.digest()), (backup.applied(), backup.digest()), "{full}");
    }
}

#[test]
fn a_backup_that_is_catching_up_is_sent_no_more_rows_than_will_fit() {
    let mut pair = pair_with_rows(5000, 0, |_| {});
    pair.wait(Duration::from_secs(1));
    let budget = pair.replicas[1].0.memory_bytes() + 400_000;
    let (disk, found) = Disk::open(pair.replicas[1].1.fs_mut().clone(), DiskConfig::default()).unwrap();
    let settings = embank_shard::ShardConfig::new(ShardId(0), 1, 0);
    let config = ReplicaConfig { min_in_memory: 1.0, ..ReplicaConfig::default() };
    pair.replicas[1] = (Replica::new(settings, member(1), config, found, pair.now), disk);
    pair.replicas[1].0.set_memory_share(MemoryShare { rows_bytes: budget, queue_bytes: usize::MAX });
    pair.slow_to_save = Some((1, Vec::new()));
    pair.obey(&pair.map.clone());
    pair.wait(Duration::from_secs(1));
    assert_eq!(pair.replicas[1].0.report().rows, RowsHeld::Loading);

    let refused = (50..200).find(|hundred| refusal(push_hundred(&mut pair, hundred * 100)).is_some());
    let (_, waiting) = pair.slow_to_save.take().unwrap();
    waiting.into_iter().for_each(|command| pair.run_on_disk(1, command));
    pair.wait(Duration::from_secs(1));
    let taken = pair.replicas[1].0.memory_bytes();
    assert_eq!(pair.replicas[1].0.report().rows, RowsHeld::Ready);
    assert!(refused > Some(100) && taken < budget + 50_000, "{refused:?}: {taken} of {budget}");
}

#[test]
fn a_backup_that_falls_behind_is_sent_no_more_rows_than_will_fit() {
    const BUDGET: u64 = 16 << 20;
    let config = ReplicaConfig { min_in_memory: 1.0, ..ReplicaConfig::default() };
    let mut pair = Pair::with_config(config.clone(), ["one", "other"], 0);
    let (disk, found) = Disk::open(pair.replicas[1].1.fs_mut().clone(), DiskConfig::default()).unwrap();
    let one_entry_a_turn = ReplicaConfig { uncommitted_bytes: 1, ..config };
    pair.replicas[1] = (Replica::new(shard_settings(), member(1), one_entry_a_turn, found, pair.now), disk);
    pair.replicas[1].0.set_memory_share(MemoryShare { rows_bytes: BUDGET, queue_bytes: usize::MAX });
    pair.obey(&pair.map.clone());
    pair.wait(Duration::from_secs(1));

    let writers = Vec::from_iter((0..60).map(|_| pair.open()));
    pair.is_backup_slow = true;
    for (writer, first) in writers.into_iter().zip((0..).step_by(10_000)) {
        let mut rows = builder(TABLE);
        (first..first + 10_000)
            .for_each(|id| rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 1 }, &[1.0], 0));
        let push = Push { writer, sequence: Sequence(1), rows: rows.finish(), ..Push::default() };
        assert_eq!(pair.ask(RequestBody::Push(push, Default::default())), None);
    }
    for _ in 0..100 {
        pair.wait(Duration::from_millis(50));
        pair.turn(1);
    }
    pair.is_backup_slow = false;
    pair.wait(Duration::from_secs(1));

    let taken = pair.replicas[1].0.memory_bytes();
    assert!((BUDGET * 3 / 4..BUDGET + (1 << 20)).contains(&taken), "{taken} of {BUDGET}");
    assert_eq!(pair.answers.len(), 60);
    assert_eq!(refusal(pair.answers.pop()), Some(Refusal::Full(Full::Memory(ServerId(1)))));
}

/// What a worker is told after its pair was resumed from a snapshot of both machines' memory, which was taken `age` ago
/// by their clocks, and others have since made so many `pushes`.
fn refusal_after_a_snapshot_is_resumed(age: Duration, pushes: u64) -> Option<Refusal> {
    let [(mut original, writer), (mut resumed, _)] = [(); 2].map(|()| {
        let mut pair = Pair::new();
        let writer = pair.open();
        (pair, writer)
    });
    (1..=10).for_each(|sequence| drop(original.push(writer, sequence, 1.0)));
    let seen = original.replicas[0].0.shard().unwrap().landmark();
    resumed.now = resumed.now + age;
    resumed.settle();
    let other = resumed.open();
    (1..=pushes).for_each(|sequence| drop(resumed.push(other, sequence, 2.0)));
    assert_eq!(resumed.replicas[0].0.shard().unwrap().applied() > seen.position, pushes > 0);
    refusal(resumed.ask_having_seen(seen, RequestBody::Open(RequestId(1))))
}

#[test]
fn a_pair_that_is_resumed_from_a_snapshot_of_its_memory_is_noticed() {
    for (age_s, pushes) in [(60, 0), (60, 20), (0, 0)] {
        let refusal = refusal_after_a_snapshot_is_resumed(Duration::from_secs(age_s), pushes);
        assert_eq!(refusal, Some(Refusal::GoneBack), "{age_s} s, {pushes} pushes");
    }
}

#[test]
fn a_pair_that_is_resumed_with_its_clocks_put_back_is_noticed() {
    assert!(
        refusal_after_a_snapshot_is_resumed(Duration::ZERO, 20).is_some(),
        "the worker was served from another log"
    );
}

/// What a worker saw in the `pushes` after a snapshot, and the pair that was resumed from it with its clocks put back.
fn fork(pushes: u64) -> (Landmark, Pair, WriterId) {
    let [(mut original, writer), (resumed, _)] = [(); 2].map(|()| {
        let mut pair = Pair::new();
        let writer = pair.open();
        pair.replicas[0].0.note_wall_clock(pair.now, Duration::from_secs(1000));
        (pair, writer)
    });
    (1..=pushes).for_each(|sequence| drop(original.push(writer, sequence, 1.0)));
    (original.replicas[0].0.shard().unwrap().landmark(), resumed, writer)
}

impl Pair {
    fn notices(&mut self, seen: Landmark) -> bool {
        assert!(self.replicas[0].0.shard().unwrap().applied() >= seen.position);
        refusal(self.ask_having_seen(seen, RequestBody::Open(RequestId(1)))) == Some(Refusal::GoneBack)
    }

    /// Both start again from their files, which no longer hold the beginning of the log.
    fn restart(&mut self) {
        for (server, (replica, disk)) in (0..).zip(&mut self.replicas) {
            let (reopened, found) = Disk::open(disk.fs_mut().clone(), DiskConfig::default()).unwrap();
            assert!(found.manifest.as_ref().is_some_and(|it| it.position.0 > 20));
            let config = ReplicaConfig::default();
            (*replica, *disk) =
                (Replica::new(shard_settings(), member(server), config, found, self.now), reopened);
        }
        let mut map = self.map.clone();
        map.shards[0].form(member(0), Some(member(1)));
        self.obey(&map);
        self.wait(Duration::from_secs(2));
        map.shards[0].activate();
        self.obey(&map);
    }
}

#[test]
fn a_resumed_pair_is_noticed_though_only_its_first_entry_differs_and_its_backup_would_notice_too() {
    let (seen, mut resumed, writer) = fork(10);
    (1..=20).for_each(|sequence| drop(resumed.push(writer, sequence, if sequence == 1 { 2.0 } else { 1.0 })));
    assert!(resumed.notices(seen));
    let (own, backup) =
        (resumed.replicas[0].0.shard().unwrap().landmark(), resumed.replicas[1].0.shard().unwrap());
    assert_eq!([seen, own].map(|it| backup.check_seen(it, false) == Err(Refusal::GoneBack)), [true, false]);
    assert!(!resumed.notices(own));
}

#[test]
fn a_resumed_pair_whose_wall_clock_catches_up_is_noticed_even_after_a_restart() {
    let (seen, mut resumed, writer) = fork(10);
    let before = resumed.replicas[0].0.shard().unwrap().landmark();
    resumed.replicas[0].0.note_wall_clock(resumed.now, Duration::from_secs(1060));
    (1..=500).for_each(|sequence| drop(resumed.push(writer, sequence, 2.0)));
    resumed.restart();
    assert_eq!([seen, before].map(|it| resumed.notices(it)), [true, false]);
}

#[test]
fn a_worker_that_has_passed_a_milestone_notices_a_resumed_pair_even_after_a_restart() {
    let (seen, mut resumed, writer) = fork(1100);
    (1..=1600).for_each(|sequence| drop(resumed.push(writer, sequence, 2.0)));
    let own = resumed.replicas[0].0.shard().unwrap().landmark();
    resumed.restart();
    assert_eq!([seen, own].map(|it| resumed.notices(it)), [true, false]);
}

#[test]
fn a_wall_clock_that_keeps_pace_or_is_set_back_takes_no_new_mark() {
    let (seen, mut pair, _) = fork(0);
    for wall_s in [1005, 1010, 500, 505] {
        pair.wait(Duration::from_secs(5));
        pair.replicas[0].0.note_wall_clock(pair.now, Duration::from_secs(wall_s));
    }
    pair.wait(Duration::from_secs(1));
    assert_eq!(pair.replicas[0].0.shard().unwrap().landmark().mark, seen.mark);
}

#[test]
fn a_worker_that_has_passed_no_milestone_notices_a_resumed_pair_even_after_a_restart() {
    let (seen, mut resumed, writer) = fork(10);
    (1..=500).for_each(|sequence| drop(resumed.push(writer, sequence, 2.0)));
    let own = resumed.replicas[0].0.shard().unwrap().landmark();
    resumed.restart();
    assert_eq!([seen, own].map(|it| resumed.notices(it)), [true, false]);
    assert_eq!(resumed.news.unvouched, None);
}

#[test]
fn a_pair_that_was_only_paused_serves_its_workers_on() {
    let mut pair = Pair::new();
    let writer = pair.open();
    for sequence in 1..4 {
        let seen = pair.replicas[0].0.shard().unwrap().landmark();
        pair.now = pair.now + Duration::from_secs(3);
        let answer = pair.ask_having_seen(seen, RequestBody::Open(RequestId(1)));
        assert!(matches!(answer, Some(ReplyBody::Opened { .. })));
        assert_eq!(refusal(pair.push(writer, sequence, 1.0)), None);
    }
    assert_eq!(pair.updates(), 6);
}

#[test]
fn entries_that_come_just_before_a_copy_is_replaced_go_to_its_old_files() {
    let mut pair = Pair::new();
    let writer = pair.open();
    let mut map = pair.map.clone();
    // The backup becomes a learner, whom nobody waits for, and stops reading its link.
    map.shards[0].form(member(0), None);
    map.shards[0].activate();
    map.shards[0].learner = Some(Learner::new(member(1), ServerId(0)));
    pair.obey(&map);
    pair.wait(Duration::from_secs(1));
    (pair.is_cut, pair.unread) = (true, Vec::new());
    pair.push(writer, 1, 1.0);
    let mut unread = std::mem::take(&mut pair.unread);
    pair.wait(Duration::from_secs(10));
    (0..100).for_each(|_| _ = push_hundred(&mut pair, 0).unwrap());
    pair.wait(Duration::from_secs(1));
    // A heartbeat overtakes that push and shows the gap, so the primary probes. Its log has been trimmed by now.
    pair.replicas[1].0.handle_peer(pair.now, ServerId(0), pair.unread.pop().unwrap());
    let Some(Output::Peer(_, lost)) = pair.replicas[1].0.poll_output() else { panic!() };
    pair.replicas[0].0.handle_peer(pair.now, ServerId(1), lost);
    pair.turn(0);
    unread.extend(pair.unread.pop());

    let (learner, _) = &mut pair.replicas[1];
    let tip = learner.report().tip;
    unread.into_iter().for_each(|message| learner.handle_peer(pair.now, ServerId(0), message));
    let mut outputs = std::iter::from_fn(|| learner.poll_output());
    assert!(outputs.any(|it| matches!(it, Output::Supersede(end) if end > tip)));
    let (mut new_disk, _) = Disk::open(SimFs::default(), DiskConfig::default()).unwrap();
    for output in outputs {
        if let Output::Disk(command) = output {
            new_disk.run(command).unwrap();
        }
    }
}

#[test]
fn a_stalled_shard_holds_no_more_pushes_than_its_share_of_the_memory() {
    let mut pair = Pair::new();
    let writer = pair.open();
    pair.replicas[0].0.set_memory_share(MemoryShare { rows_bytes: u64::MAX, queue_bytes: 40_000 });
    pair.is_cut = true;
    let refused = (1..2000).find_map(|sequence| refusal(pair.push(writer, sequence, 1.0)));
    assert!(refused == Some(Refusal::Busy) && pair.replicas[0].0.stats().held_bytes < 40_000);
    assert!((16..2000).all(|replicas| replicas * MemoryShare::least_queue_bytes(replicas) <= 512 << 20));
}
