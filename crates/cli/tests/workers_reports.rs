//! What a real host tells a coordinator. Servers that it cannot reach keep its rows on that word.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use embank_admin::Operator;
use embank_client::agent::AgentCommand;
use embank_client::{CacheConfig, Client, JobSpec, Options, Rank, Update};
use embank_rows::{Batch, Init, Optimizer, RowId, TableSpec};
use embank_wire::{JobId, Step};
use tempfile::TempDir;

struct Node {
    process: Child,
    address: String,
    _folder: TempDir,
}

impl Node {
    fn start(args: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_embank"));
        command.args(args.split(' ')).args(["--until-stdin-closes", "--data"]).arg(folder.path());
        let mut process =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let ready = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self { process, address: ready.replace("ready ", ""), _folder: folder }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = (self.process.kill(), self.process.wait());
    }
}

#[test]
fn a_host_names_its_job_to_a_coordinator_while_it_holds_updates() {
    let coordinator = Node::start("coordinator --servers 1 --shards 1 --failure-timeout 10");
    let address = &coordinator.address;
    let _server = Node::start(&format!("server --coordinator {address} --threads 1"));
    let operator = Operator::new(address, Options::default()).unwrap();
    operator.init().unwrap();
    let await_jobs = |jobs: &[JobId]| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while operator.workers().unwrap().jobs != jobs {
            assert!(Instant::now() < deadline, "the hosts did not name {jobs:?}");
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    let hosts = [0, 1].map(|host| {
        let client = Client::connect(address, Options::default(), CacheConfig::default()).unwrap();
        let spec = TableSpec { dim: 1, optimizer: Optimizer::sgd(1.0), init: Init::Zeros };
        let table = client.table("ads", spec, None).unwrap();
        let (name, first_step) = ("job".into(), Step(0));
        let spec = JobSpec { name, host, hosts: 2, trainers: 1, is_synchronous: true, first_step };
        let job = client.job(spec, Rank(0), &[&table], &AgentCommand::default()).unwrap();
        (job, table, client)
    });
    let batch = &Arc::new(Batch::new(&[RowId(7)]));
    let [(first, table, _), (second, ..)] = &hosts;

    // The round cannot end without the second host.
    first.step(&[Update { table, batch, gradients: &[1.0], lr: None }]).unwrap();
    await_jobs(&[JobSpec::id_of("job")]);

    second.step(&[]).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| first.drain().unwrap());
        second.drain().unwrap();
    });
    await_jobs(&[]);
}
