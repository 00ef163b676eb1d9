//! Several shards on one disk that fills, in an order that a seed decides: a removal must always lead back to writes.
//!
//! All sizes are those of a real server, divided by 512.

use std::collections::VecDeque;
use std::time::Duration;

use embank_placement::{ClusterMap, ClusterSettings, Contact, Incarnation, Member, ServerEntry, ServerState};
use embank_replica::{ConnectionId, DiskNeeds, Headroom, HeldRoom, Output, Replica, ReplicaConfig};
use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec};
use embank_shard::ShardConfig;
use embank_store::{Command, Disk, DiskConfig, SharedReserve, SimFs};
use embank_wire::{
    ClusterId, History, Push, PushedRow, PushedRowsBuilder, ReplyBody, Request, RequestBody, RequestId,
    Sequence, ServerId, Shape, TableInfo, Time, WriterId,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const BLOCK_BYTES: u64 = 2048;
const RESERVE_BYTES: u64 = 256 * BLOCK_BYTES;
const DIM: usize = 16;
const ROWS_A_PUSH: u64 = 20;
/// Below the size at which the log keeps spare files.
const LARGE_DISK_BYTES: u64 = 1 << 29;

/// One shard. One of its replicas is on the shared disk, and the other has all the room that it wants.
struct Shard {
    replicas: [(Replica, Disk<SimFs>); 2],
    ours: usize,
    waiting: VecDeque<Command>,
    /// How likely its disk's thread is to run in a step, and its primary to hear of a new map.
    speed: f64,
    revision: u64,
    removals: u64,
    answer: Option<ReplyBody>,
}

struct Server {
    shards: Vec<Shard>,
    map: ClusterMap,
    /// The catalog of the map that is on the disk. The shards get no newer one.
    saved: ClusterMap,
    room: HeldRoom,
    held_bytes: u64,
    has_room: bool,
    has_removal: bool,
    /// What another program has left of the disk.
    disk_bytes: u64,
    now: Time,
    rng: SmallRng,
}

/// From this seed on, logs are as long as by default. Below it, they are as short as on a disk with little room.
const LONG_LOG_SEEDS: u64 = 1_000_000;

fn member(server: u32) -> Member {
    Member { server: ServerId(server), incarnation: Incarnation(1) }
}

impl Shard {
    fn new(log_share: f64, reserve: &SharedReserve, rng: &mut SmallRng) -> Self {
        let config = ReplicaConfig {
            log_share,
            min_log_bytes: 128 * BLOCK_BYTES,
            batch_bytes: BLOCK_BYTES as usize,
            save_bytes_per_s: 16 * BLOCK_BYTES,
            ..ReplicaConfig::default()
        };
        let (ours, speed) = (rng.random_range(0..2), [1.0, 0.5, 0.1][rng.random_range(0..3)]);
        let replicas = [0, 1].map(|server| {
            let sizes = DiskConfig { log_file_bytes: 32 * BLOCK_BYTES, reserve_bytes: RESERVE_BYTES / 4 };
            let (disk, found) = Disk::open(SimFs::default(), sizes).unwrap();
            let disk = if server as usize == ours { disk.sharing(reserve) } else { disk };
            let settings = ShardConfig::new(ShardId(0), 1, rng.random());
            (Replica::new(settings, member(server), config.clone(), found, Time(0)), disk)
        });
        Self { replicas, ours, waiting: VecDeque::new(), speed, revision: 0, removals: 0, answer: None }
    }

    fn ours(&self) -> &Replica {
        &self.replicas[self.ours].0
    }

    fn used_bytes(&mut self) -> u64 {
        self.replicas[self.ours].1.fs_mut().used_bytes()
    }

    /// Runs both replicas until only the shared disk has work left.
    fn settle(&mut self, now: Time) {
        while self.turn(0, now) | self.turn(1, now) {}
    }

    fn turn(&mut self, at: usize, now: Time) -> bool {
        self.replicas[at].0.advance(now, &mut |_, _| true);
        let was_busy = self.replicas[at].0.has_output();
        while let Some(output) = self.replicas[at].0.poll_output() {
            match output {
                Output::Reply(_, reply) => self.answer = Some(reply.body),
                Output::Peer(_, it) => self.replicas[1 - at].0.handle_peer(now, ServerId(at as u32), it),
                Output::Disk(command) if at == self.ours => self.waiting.push_back(command),
                Output::Disk(command) => self.run_on_disk(at, command, now),
                other => panic!("{other:?}"),
            }
        }
        was_busy
    }

    /// Carries out the commands that wait, up to one that has to wait for room.
    fn use_disk(&mut self, free_bytes: u64, now: Time) {
        let capacity_bytes = self.used_bytes() + free_bytes;
        self.replicas[self.ours].1.fs_mut().set_capacity(Some(capacity_bytes));
        loop {
            let free_bytes = capacity_bytes.saturating_sub(self.used_bytes());
            let fits = |command: &mut Command| match command {
                Command::Append { records, .. } => {
                    records.iter().map(|it| it.payload.len() as u64 + 64).sum::<u64>() < free_bytes
                }
                Command::EndLogFile => free_bytes > 64,
                _ => true,
            };
            let Some(command) = self.waiting.pop_front_if(fits) else { return };
            self.run_on_disk(self.ours, command, now);
        }
    }

    fn run_on_disk(&mut self, at: usize, command: Command, now: Time) {
        let (replica, disk) = &mut self.replicas[at];
        disk.run(command).unwrap().into_iter().for_each(|done| replica.handle_disk(now, done));
    }
}

impl Server {
    fn new(seed: u64, shards: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut map = ClusterMap::new(ClusterId(1), ClusterSettings::new(1, 2));
        for Member { server, incarnation } in [0, 1].map(member) {
            let contact = Contact { machine: server.0.to_string(), ..Contact::default() };
            let (state, spare) = (ServerState::Up, Vec::new());
            let entry = ServerEntry { incarnation, contact, state, drained: false, forgotten: false, spare };
            map.servers.insert(server, entry);
        }
        map.shards[0].form(member(0), Some(member(1)));
        let reserve = SharedReserve::default();
        let mut server = Self {
            shards: (0..shards)
                .map(|_| Shard::new(if seed < LONG_LOG_SEEDS { 0.2 } else { 1.0 }, &reserve, &mut rng))
                .collect(),
            saved: map.clone(),
            map,
            room: HeldRoom::new(RESERVE_BYTES, BLOCK_BYTES as usize),
            held_bytes: 0,
            has_room: true,
            has_removal: false,
            disk_bytes: LARGE_DISK_BYTES,
            now: Time(0),
            rng,
        };
        server.change_map(|_| {});
        (0..200).for_each(|_| server.step());
        server.change_map(|map| map.shards[0].activate());
        server
    }

    fn free_bytes(&mut self) -> u64 {
        let used_bytes: u64 = self.shards.iter_mut().map(Shard::used_bytes).sum();
        self.disk_bytes.saturating_sub(used_bytes + self.held_bytes)
    }

    /// What the server's own writes may take.
    fn usable_bytes(&mut self) -> u64 {
        self.free_bytes() + if self.room.is_lent() { self.held_bytes } else { 0 }
    }

    /// Takes off the held room what the last writes have borrowed of it.
    fn count_borrowed(&mut self) {
        if self.room.is_lent() {
            let used_bytes: u64 = self.shards.iter_mut().map(Shard::used_bytes).sum();
            self.held_bytes = self.held_bytes.min(self.disk_bytes.saturating_sub(used_bytes));
        }
    }

    /// Lets 10 ms pass, in which some of the server's threads run.
    fn step(&mut self) {
        self.now = self.now + Duration::from_millis(10);
        if self.rng.random_bool(0.2) {
            self.look_at_disk();
        }
        if self.saved.catalog.revision < self.map.catalog.revision {
            self.has_removal |= self.map.catalog.may_remove_rows_of(&self.saved.catalog);
            if self.usable_bytes() > 0 {
                self.saved = self.map.clone();
            }
        }
        let mut free_bytes = 0;
        for at in 0..self.shards.len() {
            // Two threads may both see the room that one of them is about to take.
            if at % 2 == 0 || self.rng.random_bool(0.7) {
                free_bytes = self.usable_bytes();
            }
            let shard = &mut self.shards[at];
            if shard.revision < self.saved.catalog.revision && self.rng.random_bool(shard.speed / 2.0) {
                shard.revision = self.saved.catalog.revision;
                shard.replicas.iter_mut().for_each(|(replica, _)| replica.handle_map(self.now, &self.saved));
            }
            if self.rng.random_bool(shard.speed) {
                shard.use_disk(free_bytes, self.now);
            }
            shard.replicas[shard.ours].0.set_headroom(Headroom { memory: true, disk: self.has_room });
            shard.settle(self.now);
            let removals = shard.ours().stats().removals;
            self.has_removal |= std::mem::replace(&mut shard.removals, removals) < removals;
            self.count_borrowed();
        }
    }

    fn look_at_disk(&mut self) {
        let free_bytes = self.free_bytes() + self.held_bytes;
        let sum = |of: fn(&Replica) -> u64| self.shards.iter().map(|shard| of(shard.ours())).sum();
        let needs = DiskNeeds {
            free_bytes,
            rows_bytes: sum(Replica::memory_bytes),
            unsaved_bytes: sum(Replica::unsaved_bytes),
            compaction_bytes: sum(Replica::compaction_bytes),
            has_removal: std::mem::take(&mut self.has_removal),
            is_starting: false,
        };
        let (held_bytes, left_bytes) = self.room.adjust(self.held_bytes, needs);
        (self.held_bytes, self.has_room) = (held_bytes, left_bytes > RESERVE_BYTES);
    }

    #[track_caller]
    fn run_until(&mut self, what: &str, mut is_done: impl FnMut(&mut Self) -> bool) {
        for _ in 0..20_000 {
            if is_done(self) {
                return;
            }
            self.step();
        }
        let shards = self.shards.iter_mut().map(|it| (it.used_bytes(), it.ours().compaction_bytes()));
        let shards = Vec::from_iter(shards);
        panic!(
            "waited in vain until {what}: {} free, {} held, {shards:?}",
            self.free_bytes(),
            self.held_bytes
        );
    }

    fn change_map(&mut self, change: impl FnOnce(&mut ClusterMap)) {
        change(&mut self.map);
        self.map.catalog.revision += 1;
    }

    fn await_catalog(&mut self) {
        self.run_until("the tables have changed", |server| {
            let revision = |shard: &Shard| shard.replicas[0].0.shard().unwrap().catalog().revision;
            server.shards.iter().all(|shard| revision(shard) == server.map.catalog.revision)
        });
    }

    fn add_table(&mut self) -> TableId {
        let id = TableId(self.map.catalog.last_table.0 + 1);
        let optimizer = [Optimizer::sgd(1.0), Optimizer::adam(1.0)][self.rng.random_range(0..2)];
        let table = TableInfo::new(id, id.to_string(), TableSpec::new(DIM as _, optimizer, Init::Zeros));
        self.change_map(|map| {
            map.catalog.last_table = id;
            map.catalog.tables.push(table);
        });
        self.await_catalog();
        id
    }

    /// Sends each shard a request, and returns the answers.
    fn ask(&mut self, body: impl Fn(usize) -> RequestBody) -> Vec<ReplyBody> {
        for (at, shard) in self.shards.iter_mut().enumerate() {
            let (cluster, history) = (ClusterId(1), History(0));
            let request = Request {
                tables: Default::default(),
                heard: Default::default(),
                seen: Default::default(),
                shard: ShardId(0),
                cluster,
                history,
                body: body(at),
            };
            shard.replicas[0].0.handle_request(self.now, ConnectionId(0), request);
        }
        self.run_until("all have answered", |server| server.shards.iter().all(|it| it.answer.is_some()));
        self.shards.iter_mut().filter_map(|shard| shard.answer.take()).collect()
    }

    /// Pushes to the first so many rows of each table in turn, round and round, until a push is refused.
    fn train(&mut self, tables: &[(TableId, u64)], pushes: u64) {
        let opened = self.ask(|_| RequestBody::Open(RequestId(0))).into_iter();
        let writer = |it| if let ReplyBody::Opened { writer, .. } = it { Some(writer) } else { None };
        let Some(writers) = opened.map(writer).collect::<Option<Vec<WriterId>>>() else { return };
        for push in 0..pushes {
            let mut rows = PushedRowsBuilder::default();
            rows.begin_block(
                Shape { format: Format::F32, dim: DIM, state_floats: 0 },
                Default::default(),
                0,
                &Default::default(),
            );
            for &(table, count) in tables {
                rows.begin_table(table, 1.0, 0);
                for id in (push * ROWS_A_PUSH..(push + 1) * ROWS_A_PUSH).map(|it| RowId(it % count)) {
                    rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &[1.0; DIM], 0);
                }
            }
            let rows = rows.finish();
            let sequence = Sequence(push + 1);
            let push =
                |at: usize| Push { writer: writers[at], sequence, rows: rows.clone(), ..Push::default() };
            let answers = self.ask(|at| RequestBody::Push(push(at), Default::default()));
            if !answers.iter().all(|it| matches!(it, ReplyBody::Acknowledged { .. })) {
                return;
            }
        }
    }

    /// Has another program take all but so much, and whatever comes free in the next moments.
    fn fill(&mut self, left_bytes: u64) {
        for _ in 0..self.rng.random_range(1..50) {
            self.disk_bytes -= self.free_bytes().saturating_sub(left_bytes);
            self.step();
        }
    }

    /// Whether the disk would take writes, if each shard had only its rows, a little garbage and so much log.
    fn could_have_room(&self, log_bytes: u64) -> bool {
        let rows = self.shards.iter().map(|it| it.ours().shard().unwrap().rows_bytes());
        let least_bytes: u64 = rows.map(|bytes| bytes + bytes / 10 + 4 * BLOCK_BYTES + log_bytes).sum();
        self.disk_bytes > least_bytes + RESERVE_BYTES + RESERVE_BYTES / 4 + BLOCK_BYTES
    }

    fn is_idle(&self) -> bool {
        self.shards.iter().all(|it| {
            let has_applied = it.ours().shard().unwrap().catalog().revision == self.map.catalog.revision;
            has_applied && it.waiting.is_empty() && it.ours().compaction_bytes() == 0
        })
    }

    /// Drops one of the `tables` or evicts nearly all of it. Writes must resume, unless that cannot free enough.
    fn remove_one(&mut self, tables: [(TableId, u64); 2]) {
        let (removed, is_dropped) = (tables[self.rng.random_range(0..2)].0, self.rng.random_bool(0.7));
        self.look_at_disk();
        self.change_map(|map| {
            let at = map.catalog.tables.iter().position(|it| it.id == removed).unwrap();
            match is_dropped {
                true => drop(map.catalog.tables.remove(at)),
                false => map.catalog.tables[at].retention.max_rows = Some(10),
            }
        });
        self.await_catalog();
        self.run_until("writes are taken, or all has been done", |it| it.has_room || it.is_idle());
        self.look_at_disk();
        // An eviction leaves the newest file of the log, and what is too little for a flush.
        let log_bytes = if is_dropped { BLOCK_BYTES } else { 48 * BLOCK_BYTES };
        let is_needless = !self.has_room && self.is_idle() && self.could_have_room(log_bytes);
        assert!(!is_needless, "the disk is full of what could have gone");
    }
}

/// `SEEDS=0-5000` tries others.
fn for_seeds(usual: impl Iterator<Item = u64>, test: impl Fn(u64)) {
    let parse = |seeds: String| {
        let (first, end) = seeds.split_once('-').unwrap();
        Vec::from_iter(first.parse().unwrap()..end.parse().unwrap())
    };
    for seed in std::env::var("SEEDS")
        .map_or(usual.collect(), parse)
        .into_iter()
        .flat_map(|seed| [seed, LONG_LOG_SEEDS + seed])
    {
        println!("seed {seed}");
        test(seed);
    }
}

#[test]
fn a_removal_leads_back_to_writes_however_the_disk_filled_and_however_often() {
    // The last four leave the server a disk of under half its reserve.
    for_seeds((0..24).chain([361, 1896, 2056, 2296]), |seed| {
        let mut server = Server::new(seed, 1 + seed % 8);
        for _ in 0..3 {
            let tables = [(); 2].map(|()| (server.add_table(), ROWS_A_PUSH << server.rng.random_range(2..9)));
            // The disk fills by the server's own writes, or by another program's.
            if server.rng.random_bool(0.3) {
                let left_bytes = RESERVE_BYTES + server.rng.random_range(0..4 * RESERVE_BYTES);
                server.fill(left_bytes);
            }
            let pushes = 1 << server.rng.random_range(2..9);
            server.train(&tables, pushes);
            server.look_at_disk();
            if server.has_room {
                let left_bytes = server.rng.random_range(0..2 * RESERVE_BYTES).saturating_sub(RESERVE_BYTES);
                server.fill(left_bytes);
            }
            server.remove_one(tables);
            // The next turn begins at once, whatever is still under way.
            server.disk_bytes = LARGE_DISK_BYTES;
            server.run_until("there is room", |it| it.has_room);
        }
    });
}

#[test]
fn many_shards_that_all_have_to_compact_do_not_each_stop_halfway() {
    for_seeds(0..8, |seed| {
        let mut server = Server::new(seed, 20);
        let tables = [(); 2].map(|()| (server.add_table(), ROWS_A_PUSH * server.rng.random_range(10..60)));
        let pushes = server.rng.random_range(60..200);
        server.train(&tables, pushes);
        server.fill(0);
        server.remove_one(tables);
    });
}

#[test]
fn a_drop_makes_room_after_the_disk_filled_during_an_earlier_one() {
    let mut server = Server::new(0, 1);
    let tables = [1, 100, 400].map(|pushes| (server.add_table(), ROWS_A_PUSH * pushes));
    server.train(&tables, 400);
    let drop_table = |server: &mut Server, at| server.change_map(|map| drop(map.catalog.tables.remove(at)));
    // Writes are still taken, but a compaction might stop them.
    server.look_at_disk();
    server.disk_bytes -= server.free_bytes() - RESERVE_BYTES;
    server.look_at_disk();
    server.disk_bytes += BLOCK_BYTES;
    server.look_at_disk();
    assert!(server.has_room && server.held_bytes > 0);
    drop_table(&mut server, 0);
    server.await_catalog();
    for _ in 0..100 {
        server.fill(0);
    }

    drop_table(&mut server, 1);
    (0..2000).for_each(|_| server.step());
    assert!(server.free_bytes() > 0, "the second drop has made no room");
}

/// Drops a table from a disk that is about full, has another program `interfere` soon after, and removes one more.
fn remove_twice(seed: u64, interfere: fn(&mut Server)) {
    let mut server = Server::new(seed, 1 + seed % 8);
    let tables = [(); 3].map(|()| (server.add_table(), ROWS_A_PUSH << server.rng.random_range(2..9)));
    let pushes = 1 << server.rng.random_range(4..9);
    server.train(&tables, pushes);
    server.look_at_disk();
    let left_bytes = server.rng.random_range(0..3 * RESERVE_BYTES).saturating_sub(RESERVE_BYTES);
    server.fill(left_bytes);
    server.change_map(|map| drop(map.catalog.tables.remove(0)));
    (0..server.rng.random_range(0..100)).for_each(|_| server.step());
    interfere(&mut server);
    server.remove_one([tables[1], tables[2]]);
}

#[test]
fn and_so_does_any_removal_whenever_that_happened() {
    let fill_once = |server: &mut Server| {
        server.disk_bytes -= server.free_bytes();
        (0..server.rng.random_range(0..100)).for_each(|_| server.step());
    };
    for_seeds(0..24, |seed| remove_twice(seed, fill_once));
}

#[test]
#[should_panic(
    expected = "known issue: A program that keeps writing while a removal is at work can wear the held room down"
)]
fn and_though_the_other_program_kept_writing_for_seconds() {
    let keep_filling = |server: &mut Server| (0..server.rng.random_range(1..10)).for_each(|_| server.fill(0));
    let recovers = |seed| std::panic::catch_unwind(|| remove_twice(seed, keep_filling)).is_ok();
    let title = "A program that keeps writing while a removal is at work can wear the held room down";
    assert!(recovers(1000), "known issue: {title}");
}
