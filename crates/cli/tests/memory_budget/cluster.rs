//! Real processes with a small memory budget, and a caller that speaks the workers' protocol by hand.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use embank_link::{Link, Security};
use embank_rows::{Basis, Format, Init, Optimizer, RowId, ShardId, TableSpec};
use embank_wire::control::{Answer, Call};
use embank_wire::{
    Contents, Hello, HostEnd, OpenTables, Push, PushedRow, PushedRowsBuilder, Read, Refusal, Reply,
    ReplyBody, Request, RequestBody, RequestId, Role, Routes, Sequence, Shape, TableInfo, WantedRowsBuilder,
    WriterId, frame,
};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::sleep;

pub const MIB: u64 = 1 << 20;

/// A coordinator, and two servers that hold the only shard.
pub struct Cluster {
    pub address: String,
    /// The coordinator comes first.
    processes: Vec<Child>,
    server_addresses: Vec<String>,
    folder: TempDir,
}

impl Cluster {
    /// Each server's `--memory` is given in MiB.
    pub fn start(budgets: [u64; 2]) -> Self {
        Self::with_threads(budgets, 2)
    }

    pub fn with_threads(budgets: [u64; 2], threads: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut cluster =
            Self { address: String::new(), processes: Vec::new(), server_addresses: Vec::new(), folder };
        // A slow machine must not turn these tests into tests of failover.
        cluster.address = cluster.spawn("coordinator --servers 2 --shards 1 --failure-timeout 10");
        for budget in budgets {
            let args = format!(
                "server --coordinator {} --threads {threads} --memory {budget}MiB --min-in-memory 1",
                cluster.address
            );
            let address = cluster.spawn(&args);
            cluster.server_addresses.push(address);
        }
        let init =
            Command::new(env!("CARGO_BIN_EXE_embank")).args(["init", &cluster.address]).output().unwrap();
        assert!(init.status.success(), "{init:?}");
        cluster
    }

    /// The most memory that the coordinator has had, and the most that either server has.
    pub fn peak_mib(&self) -> (u64, u64) {
        let peak = |process: &Child| {
            let status = format!("/proc/{}/status", process.id());
            embank_node::host::kilobytes_in(&status, "VmHWM:").expect("the process is alive") / MIB
        };
        (peak(&self.processes[0]), peak(&self.processes[1]).max(peak(&self.processes[2])))
    }

    /// Opens a table, and waits until its shard has a primary that knows it.
    pub async fn table(&self, name: &str, dim: usize, optimizer: Optimizer) -> Table {
        let mut link = connect(&self.address).await;
        let spec = TableSpec::new(dim, optimizer, Init::Zeros);
        loop {
            let call = Call::OpenTable {
                name: name.into(),
                spec,
                staleness: None,
                retention: None,
                must_exist: false,
            };
            link.sender.send(&call).await.unwrap();
            match link.receiver.receive().await.unwrap() {
                Answer::Table(info, routes) if routes.address(ShardId(0)).is_some() => {
                    let table = Table { info: *info, routes };
                    table.wait_until_known().await;
                    return table;
                }
                _ => sleep(Duration::from_millis(20)).await,
            }
        }
    }

    pub fn signal_backup(&self, table: &Table, signal: Signal) {
        let backup = self.server_addresses.iter().position(|address| address != table.primary()).unwrap();
        kill_process(Pid::from_child(&self.processes[1 + backup]), signal).unwrap();
    }

    fn spawn(&mut self, args: &str) -> String {
        let mut command = Command::new(env!("CARGO_BIN_EXE_embank"));
        command.args(args.split(' ')).args(["--until-stdin-closes", "--data"]);
        command.arg(self.folder.path().join(self.processes.len().to_string()));
        // The nodes log to the test's own output, which is shown if it fails.
        self.processes.push(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let stdout = self.processes.last_mut().unwrap().stdout.take().unwrap();
        BufReader::new(stdout).lines().next().unwrap().unwrap().replace("ready ", "")
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = (process.kill(), process.wait());
        }
    }
}

pub async fn connect(address: &str) -> Link {
    embank_link::connect(address, &Security::default(), Role::Worker).await.unwrap()
}

/// Sends `requests`, in one frame if a host would. Their ids go in full.
pub async fn send(link: &mut Link, requests: &[Request]) -> Result<(), embank_link::Error> {
    HostEnd::new(0).write(requests, link.sender.outgoing())?;
    link.sender.flush().await
}

/// The replies in the next frame.
pub async fn receive(link: &mut Link) -> Result<Vec<Reply>, embank_link::Error> {
    let mut replies = Vec::new();
    HostEnd::new(0).read(&link.receiver.receive_body(frame::MAX_BODY_BYTES).await?, &mut replies)?;
    Ok(replies)
}

/// Sends `requests`, and returns as many replies.
pub async fn exchange(link: &mut Link, requests: &[Request]) -> Vec<ReplyBody> {
    send(link, requests).await.unwrap();
    let mut replies = Vec::new();
    while replies.len() < requests.len() {
        replies.extend(receive(link).await.unwrap().into_iter().map(|it| it.body));
    }
    replies
}

/// A worker's first bytes: its greeting, and one frame with each of these requests so many times, however many those are.
pub fn hello_and(requests: &[(&Request, usize)]) -> Vec<u8> {
    let frame_of = |requests: &[Request]| {
        let mut out = frame::Outgoing::default();
        assert_eq!(HostEnd::new(0).write(requests, &mut out), Ok(1));
        Vec::from_iter(out.parts()).concat()
    };
    let (mut so_far, mut whole) = (Vec::new(), Vec::new());
    let mut length = 0;
    for &(request, times) in requests {
        // Every copy after the first is written alike.
        for times in [1, times - 1].into_iter().filter(|&times| times > 0) {
            so_far.push(request.clone());
            let longer = frame_of(&so_far);
            whole.extend(longer[std::mem::replace(&mut length, longer.len())..].repeat(times));
        }
    }
    let body = &whole[frame::HEADER_BYTES..];
    let sums = [body.len() as u32, frame::checksum(body)].map(u32::to_le_bytes);
    whole[4..frame::HEADER_BYTES].copy_from_slice(sums.as_flattened());
    let mut bytes = Vec::new();
    frame::encode(
        &Hello {
            role: Role::Worker,
            token: Default::default(),
            namespace: Default::default(),
            wants_echo: false,
            coordinators: None,
        },
        &mut bytes,
    )
    .unwrap();
    [bytes, whole].concat()
}

/// Connects, and sends what [`hello_and`] gives.
pub async fn flood(address: &str, requests: &[(&Request, usize)]) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(&hello_and(requests)).await.unwrap();
    socket
}

pub struct Table {
    pub info: TableInfo,
    routes: Routes,
}

impl Table {
    pub fn primary(&self) -> &str {
        self.routes.address(ShardId(0)).unwrap()
    }

    pub fn request(&self, body: RequestBody) -> Request {
        Request::new(ShardId(0), self.routes.cluster, self.routes.history, body)
    }

    /// A coordinator may describe a new table before the primary has logged it. Until then the shard is `Busy`.
    async fn wait_until_known(&self) {
        let (mut link, mut read) = (connect(self.primary()).await, [self.read(0, WriterId(0), 0)]);
        let RequestBody::Read(Read { writer, .. }) = &mut read[0].body else { unreachable!() };
        *writer = None;
        read[0].tables = OpenTables::of([&self.info]);
        while !matches!(exchange(&mut link, &read).await[0], ReplyBody::Rows(_)) {
            sleep(Duration::from_millis(20)).await;
        }
    }

    pub async fn open_writer(&self, link: &mut Link) -> WriterId {
        self.try_open_writer(link).await.expect("the server is not full")
    }

    /// `None` if the server is full.
    pub async fn try_open_writer(&self, link: &mut Link) -> Option<WriterId> {
        loop {
            match exchange(link, &[self.request(RequestBody::Open(RequestId(0)))]).await[0] {
                ReplyBody::Opened { writer, .. } => return Some(writer),
                ReplyBody::Refused { refusal: Refusal::Full(_), .. } => return None,
                _ => sleep(Duration::from_millis(20)).await,
            }
        }
    }

    pub fn push(
        &self,
        writer: WriterId,
        sequence: u64,
        format: Format,
        ids: std::ops::Range<u64>,
    ) -> Request {
        let (mut rows, gradient) = (PushedRowsBuilder::default(), vec![1.0; self.info.spec.dim]);
        rows.begin_block(Shape::of(format, &self.info.spec), Contents::Updates, 0, &Basis::default());
        rows.begin_table(self.info.id, 1.0, 0);
        for id in ids.map(RowId) {
            rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &gradient, 0);
        }
        let push = Push { writer, sequence: Sequence(sequence), rows: rows.finish(), ..Push::default() };
        self.request(RequestBody::Push(push, Default::default()))
    }

    /// A read of row 0, `times` over, that waits for a writer's push number `after`.
    pub fn read(&self, times: usize, writer: WriterId, after: u64) -> Request {
        let mut rows = WantedRowsBuilder::default();
        rows.begin_block(Shape::of(Format::F32, &self.info.spec));
        (0..times).for_each(|_| rows.add_id(self.info.id, RowId(0)));
        self.request(RequestBody::Read(Read {
            writer: Some(writer),
            after: Sequence(after),
            rows: rows.finish(),
            ..Read::default()
        }))
    }
}
