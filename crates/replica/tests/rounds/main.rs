//! Rounds on a primary and its backup, with hosts that are played by hand.

mod absences;
mod authors;
mod faults;
mod free;
mod generations;
mod holders;
mod large;
mod objections;
mod retention;
mod sizes;
mod stalled;
mod synchronous;
mod turns;
mod watermarks;
mod windows;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embank_placement::{ClusterMap, ClusterSettings, Contact, Incarnation, Member, ServerEntry, ServerState};
use embank_replica::{ConnectionId, Output, PeerMessage, Replica, ReplicaConfig};
use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec};
use embank_shard::{Shard, ShardConfig};
use embank_store::{Command, Disk, DiskConfig, SimFs};
use embank_wire::{
    Catalog, ClusterId, Contents, Found, History, JobId, Landmark, LogIndex, News, OpenTables, Part, Push,
    PushAttempt, PushedRow, PushedRows, PushedRowsBuilder, Rates, Read, ReadKind, Refusal, ReplyBody,
    Request, RequestBody, RequestId, RoundTag, Sequence, ServerId, Shape, Staleness, Step, TableInfo, Time,
    WantedRowsBuilder, WriterId, frame,
};

const TABLE: TableId = TableId(1);
/// A gradient of 1 moves a row by -1.
const SPEC: TableSpec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
const EXPIRY: Duration = Duration::from_secs(8);

/// One shard on two servers.
struct Cluster {
    replicas: [(Replica, Disk<SimFs>); 2],
    map: ClusterMap,
    primary: usize,
    now: Time,
    /// That of the latest notice. It is taken out, so that notices can be compared.
    last_waited_ms: u32,
    /// How many requests have made the primary ask for a turn.
    turns: usize,
    replies: Vec<(ConnectionId, ReplyBody)>,
    /// That of each connection's latest reply.
    news: BTreeMap<ConnectionId, News>,
    /// What requests say that their host has seen.
    seen: Landmark,
    /// What operators have been told.
    submitted: Vec<Result<(), Refusal>>,
    /// Whether the two cannot reach each other.
    is_cut: bool,
    /// On a slow link, what the primary has sent and the test has yet to deliver.
    slow_link: Option<VecDeque<PeerMessage>>,
    /// A connection that has no room for the answers to reads.
    backed_up: Option<ConnectionId>,
    /// While the disks do nothing, what waits for each.
    stalled_disk: Option<Vec<(usize, Command)>>,
    /// A host that goes on training the table on other shards, and holds nothing for this one.
    trainer: Option<Host>,
}

fn member(server: usize) -> Member {
    Member { server: ServerId(server as u32), incarnation: Incarnation(1) }
}

fn table(id: TableId, spec: TableSpec, staleness: Staleness) -> TableInfo {
    TableInfo { staleness, ..TableInfo::new(id, format!("table-{id}"), spec) }
}

/// Takes rows of one table, at rate 1.
fn builder(table: TableId, shape: Shape, contents: Contents) -> PushedRowsBuilder {
    let mut rows = PushedRowsBuilder::default();
    rows.begin_block(shape, contents, 0, &Default::default());
    rows.begin_table(table, 1.0, 0);
    rows
}

fn gradients(spec: &TableSpec) -> PushedRowsBuilder {
    builder(TABLE, Shape::of(Format::F32, spec), Contents::Updates)
}

/// A `gradient` for row 7.
fn one_row(table: TableId, contents: Contents, gradient: f32) -> PushedRows {
    let mut rows = builder(table, Shape::of(Format::F32, &SPEC), contents);
    rows.add(PushedRow { id: RowId(7), updates: 1, occurrences: 1 }, &[gradient], 0);
    rows.finish()
}

fn rate(rate: f32) -> Rates {
    Rates::from_iter([(TABLE, rate)])
}

impl Cluster {
    fn new() -> Self {
        Self::with(SPEC, Staleness::default(), ReplicaConfig::default())
    }

    fn with(spec: TableSpec, staleness: Staleness, config: ReplicaConfig) -> Self {
        let open = |server| {
            let disk_config = DiskConfig { log_file_bytes: 1 << 20, reserve_bytes: 0 };
            let (disk, found) = Disk::open(SimFs::default(), disk_config).unwrap();
            let (shard, config) = (ShardConfig::new(ShardId(0), 1, server as u64), config.clone());
            // Rows stay in memory, unless a test lets all of them go.
            let config =
                ReplicaConfig { writer_expiry: EXPIRY, min_in_memory: config.min_in_memory.ceil(), ..config };
            let shard = ShardConfig { is_inspected: config.min_in_memory == 0.0, ..shard };
            (Replica::new(shard, member(server), config, found, Time(0)), disk)
        };
        let mut map = ClusterMap::new(ClusterId(1), ClusterSettings::new(1, 2));
        for Member { server, incarnation } in [0, 1].map(member) {
            let contact = Contact { machine: server.to_string(), ..Contact::default() };
            let (state, drained, forgotten) = (ServerState::Up, false, false);
            map.servers.insert(
                server,
                ServerEntry { incarnation, contact, state, drained, forgotten, spare: Vec::new() },
            );
        }
        let (now, replies, submitted, is_cut, stalled_disk) = Default::default();
        let mut cluster = Self {
            replicas: [0, 1].map(open),
            map,
            primary: 1,
            now,
            last_waited_ms: 0,
            turns: 0,
            replies,
            news: BTreeMap::new(),
            seen: Landmark::default(),
            submitted,
            is_cut,
            slow_link: None,
            backed_up: None,
            trainer: None,
            stalled_disk,
        };
        cluster.fail_over();
        cluster.change_catalog(|catalog| catalog.tables.push(table(TABLE, spec, staleness)));
        cluster
    }

    /// The primary and the backup change places.
    fn fail_over(&mut self) {
        self.primary = 1 - self.primary;
        self.form_epoch();
        self.activate();
    }

    fn form_epoch(&mut self) {
        self.map.shards[0].form(member(self.primary), Some(member(1 - self.primary)));
        self.obey();
    }

    fn activate(&mut self) {
        self.wait(Duration::from_millis(100));
        self.map.shards[0].activate();
        self.obey();
    }

    fn change_catalog(&mut self, change: impl FnOnce(&mut Catalog)) {
        let catalog = &mut self.map.catalog;
        change(catalog);
        catalog.revision += 1;
        catalog.last_table = catalog.tables.iter().map(|it| it.id).fold(catalog.last_table, TableId::max);
        self.obey();
    }

    fn obey(&mut self) {
        self.replicas.iter_mut().for_each(|(replica, _)| replica.handle_map(self.now, &self.map));
        self.settle();
    }

    /// Runs until nothing more happens at this moment.
    fn settle(&mut self) {
        while self.turn(0) | self.turn(1) {}
    }

    fn turn(&mut self, at: usize) -> bool {
        self.replicas[at].0.advance(self.now, &mut |to, _| Some(to) != self.backed_up);
        let outputs: Vec<Output> = std::iter::from_fn(|| self.replicas[at].0.poll_output()).collect();
        let was_busy = !outputs.is_empty();
        if was_busy {
            self.replicas[at].0.check_invariants();
        }
        for output in outputs {
            match output {
                Output::Reply(to, _) if self.trainer.is_some_and(|it| it.connection == to) => {}
                Output::Reply(to, mut reply) => {
                    if let ReplyBody::Waiting { waited_ms, .. } = &mut reply.body {
                        self.last_waited_ms = std::mem::take(waited_ms);
                    }
                    self.replies.push((to, reply.body));
                    self.news.insert(to, reply.news);
                }
                Output::Submitted(_, outcome) => self.submitted.push(outcome),
                Output::Peer(..) if self.is_cut => {}
                Output::Peer(_, message) if at == self.primary && self.slow_link.is_some() => {
                    self.slow_link.get_or_insert_default().push_back(message)
                }
                Output::Peer(_, message) => {
                    frame::encode(&message, &mut Vec::new()).expect("it fits in a frame");
                    self.replicas[1 - at].0.handle_peer(self.now, member(at).server, message)
                }
                Output::Disk(command) => match &mut self.stalled_disk {
                    Some(waiting) => waiting.push((at, command)),
                    None => self.run_on_disk(at, command),
                },
                Output::Fetch(fetch) => {
                    let (disk, purpose) = (&mut self.replicas[at].1, fetch.purpose());
                    disk.directory().fetch(&[fetch], purpose, disk.fs_mut());
                }
                other => panic!("{other:?}"),
            }
        }
        was_busy
    }

    fn run_on_disk(&mut self, at: usize, command: Command) {
        let (replica, disk) = &mut self.replicas[at];
        disk.run(command).unwrap().into_iter().for_each(|done| replica.handle_disk(self.now, done));
    }

    /// Lets time pass, and wakes the replicas only when they have asked for it.
    fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            let wake = self.replicas[0].0.next_wake().min(self.replicas[1].0.next_wake());
            self.now = wake.max(self.now + Duration::from_micros(100)).min(end);
            self.report_training();
            self.settle();
        }
    }

    /// The same cluster, whose table is trained from now on, so that its rows age.
    fn in_training(mut self) -> Self {
        self.trainer = Some(self.open(JobId(0), 0, 1));
        self.report_training();
        self
    }

    fn report_training(&mut self) {
        let Some(host) = self.trainer else { return };
        let (trained, watermark, calls) = ([TABLE].into_iter().collect(), LogIndex(u64::MAX), self.now.0);
        let progress =
            embank_wire::Progress { serial: calls, trained, watermark, calls, ..Default::default() };
        let read = Read { progress, ..host.read(ReadKind::Plain, 0, Format::F32, []) };
        self.deliver(host.connection, RequestBody::Read(read));
    }

    fn disconnect(&mut self, connection: ConnectionId) {
        self.replicas[self.primary].0.handle_disconnect(self.now, connection);
    }

    fn replica(&mut self) -> &mut Replica {
        &mut self.replicas[self.primary].0
    }

    fn shard(&self) -> &Shard {
        self.replicas[self.primary].0.shard().unwrap()
    }

    fn updates(&self) -> u64 {
        self.shard().table_stats(TABLE).unwrap().updates
    }

    fn deliver(&mut self, from: ConnectionId, body: RequestBody) {
        let request = Request {
            tables: OpenTables::of(&self.map.catalog.tables),
            heard: LogIndex(0),
            seen: self.seen,
            shard: ShardId(0),
            cluster: ClusterId(1),
            history: History(0),
            body,
        };
        self.replicas[self.primary].0.handle_request(self.now, from, request);
        // As a server does.
        if self.replica().has_output() || self.replica().next_wake() <= self.now {
            self.turns += 1;
            self.settle();
        }
    }

    /// Takes what a host has been told so far.
    fn told(&mut self, host: Host) -> Vec<ReplyBody> {
        self.replies.extract_if(.., |(to, _)| *to == host.connection).map(|(_, reply)| reply).collect()
    }

    /// Sends a push, and takes what its host has been told by then.
    fn push(&mut self, host: Host, push: Push) -> Vec<ReplyBody> {
        self.deliver(host.connection, RequestBody::Push(push, Default::default()));
        self.told(host)
    }

    /// The same for a read of row 7, which waits for the push `after`.
    fn read(&mut self, host: Host, kind: ReadKind, after: u64) -> Vec<ReplyBody> {
        let read = host.read_of(&self.map.catalog.tables[0].spec, kind, after, Format::F32, [7]);
        self.deliver(host.connection, RequestBody::Read(read));
        self.told(host)
    }

    /// The committed version and value of row 7.
    fn row(&mut self) -> (u64, f32) {
        let reader = self.open(JobId(0), 0, 1);
        row_in(&self.read(reader, ReadKind::Plain, 0))
    }

    fn open(&mut self, job: JobId, number: u32, hosts: u32) -> Host {
        let connection = ConnectionId(1000 * self.shard().applied().0);
        self.deliver(connection, RequestBody::Open(RequestId(0)));
        let Some((_, ReplyBody::Opened { writer, .. })) = self.replies.pop() else { panic!("not opened") };
        Host { connection, writer, job, number, hosts }
    }

    fn job<const HOSTS: usize>(&mut self, job: u64) -> [Host; HOSTS] {
        std::array::from_fn(|number| self.open(JobId(job), number as u32, HOSTS as u32))
    }
}

#[derive(Clone, Copy)]
struct Host {
    connection: ConnectionId,
    writer: WriterId,
    job: JobId,
    number: u32,
    hosts: u32,
}

impl Host {
    /// A part with a `gradient` for row 7, at rate 1.
    fn part(self, sequence: u64, step: u64, part: Part, gradient: f32) -> Push {
        let rows = one_row(TABLE, Contents::Updates, gradient);
        let Self { writer, job, number: host, hosts, .. } = self;
        let tag =
            RoundTag { job, step: Step(step), host, hosts, part, rates: rate(1.0), ..RoundTag::default() };
        Push { writer, sequence: Sequence(sequence), tag: Some(tag), rows, ..Push::default() }
    }

    fn read(self, kind: ReadKind, after: u64, format: Format, ids: impl IntoIterator<Item = u64>) -> Read {
        self.read_of(&SPEC, kind, after, format, ids)
    }

    fn read_of(
        self,
        spec: &TableSpec,
        kind: ReadKind,
        after: u64,
        format: Format,
        ids: impl IntoIterator<Item = u64>,
    ) -> Read {
        let mut rows = WantedRowsBuilder::default();
        rows.begin_block(Shape::of(format, spec));
        ids.into_iter().for_each(|id| rows.add_id(TABLE, RowId(id)));
        Read {
            id: RequestId(after),
            writer: Some(self.writer),
            after: Sequence(after),
            kind,
            rows: rows.finish(),
            ..Read::default()
        }
    }

    fn reconnected(self) -> Self {
        Self { connection: ConnectionId(self.connection.0 + 1), ..self }
    }

    fn acknowledged(self, applied: u64) -> ReplyBody {
        ReplyBody::Acknowledged { writer: self.writer, applied: Sequence(applied) }
    }

    fn waiting(self, staged: u64, hosts: &[u32]) -> ReplyBody {
        ReplyBody::Waiting {
            writer: self.writer,
            staged: Sequence(staged),
            hosts: hosts.into(),
            gone: Vec::new(),
            waited_ms: 0,
        }
    }
}

/// The version and value of the one row in the last of the `replies`.
#[track_caller]
fn row_in(replies: &[ReplyBody]) -> (u64, f32) {
    let [.., ReplyBody::Rows(rows)] = replies else { panic!("{replies:?}") };
    let mut wanted = WantedRowsBuilder::default();
    wanted.begin_block(Shape::of(Format::F32, &SPEC));
    wanted.add_id(TABLE, RowId(7));
    let wanted = wanted.finish();
    let ((_, block), mut value) = (rows.found.blocks(&wanted).next().unwrap(), [0.0]);
    let Found::Row { version, values, .. } = block.iter().next().unwrap() else { return (0, 0.0) };
    block.reader().decode(values, &SPEC.init, RowId(7), &mut value);
    (version.0, value[0])
}

/// The refusals among the `replies`.
fn refusals(replies: Vec<ReplyBody>) -> Vec<Refusal> {
    let refusal = |reply| if let ReplyBody::Refused { refusal, .. } = reply { Some(refusal) } else { None };
    replies.into_iter().filter_map(refusal).collect()
}
