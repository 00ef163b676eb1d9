//! Gathers a run's workers, starts them together, paces them if asked, and records what they report.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use embank_link::{Listener, Receiver, Sender};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::sync::mpsc;

use crate::cluster::Cluster;
use crate::job::{Job, WorkerFault};
use crate::protocol::{Examination, FromWorker, Progress, ToWorker};
use crate::record::{Record, Totals};

/// When this many messages wait, workers' sockets fill, and then workers block.
const MAX_QUEUED_MESSAGES: usize = 4096;

pub(crate) struct Collector<'a> {
    job: &'a Job,
    workers: Vec<Member>,
    messages: mpsc::Receiver<(usize, FromWorker)>,
}

struct Member {
    sender: Sender,
    fault: WorkerFault,
    steps: Option<u64>,
    share_done: f64,
    is_warm: bool,
    is_stepping: bool,
    is_done: bool,
    speaks_at_barrier: bool,
    /// The share of its part that the worker will have done once it is let through.
    waiting: Option<f64>,
}

impl<'a> Collector<'a> {
    /// Waits until all the job's workers have joined, and gives each its part. The workers of one host
    /// get consecutive parts, whatever the order in which they join.
    pub(crate) async fn gather(job: &'a Job, mut listener: Listener) -> Result<Self> {
        let bar = bar("workers joining", job.training.workers.into());
        let mut joined = Vec::new();
        for _ in 0..job.training.workers {
            let mut link = listener.accept().await;
            let FromWorker::Joined { host } = link.receiver.receive().await? else {
                bail!("a worker did not say where it runs")
            };
            joined.push((host, link));
            bar.inc(1);
        }
        joined.sort_by(|a, b| a.0.cmp(&b.0));
        for (index, pair) in (0..).zip(joined.windows(2)) {
            let (one, other) = (&pair[0].0, &pair[1].0);
            let is_one_host = job.host_of(index).is_some() && job.host_of(index) == job.host_of(index + 1);
            ensure!(
                !is_one_host || one == other,
                "--hosts would deal workers on {one} and on {other} to one host"
            );
        }

        let (forward, messages) = mpsc::channel(MAX_QUEUED_MESSAGES);
        let mut workers = Vec::new();
        for (index, (_, mut link)) in (0..).zip(joined) {
            link.sender.send(&ToWorker::Assign { job: Box::new(job.clone()), index }).await?;
            tokio::spawn(listen(index as usize, job.is_examiner(index), link.receiver, forward.clone()));
            let (sender, fault) = (link.sender, job.fault(index));
            workers.push(Member {
                sender,
                fault,
                steps: None,
                share_done: 0.0,
                is_warm: false,
                is_stepping: true,
                is_done: false,
                speaks_at_barrier: job.speaks_at_barrier(index),
                waiting: None,
            });
        }
        Ok(Self { job, workers, messages })
    }

    /// Waits until every worker has opened the table and filled its share of it.
    pub(crate) async fn prepare(&mut self) -> Result<()> {
        let filling = self.job.table.fill.then(|| self.job.workload.row_count()).transpose()?;
        let bar = filling.map_or_else(ProgressBar::hidden, |rows| bar("filling the table", rows));
        let (mut ready, mut addresses) = (0, BTreeMap::new());
        while ready < self.workers.len() {
            match self.next_message().await? {
                (index, FromWorker::Listening(address)) => {
                    addresses.insert(index, address);
                    if addresses.len() == self.workers.len() {
                        let peers = ToWorker::Peers(addresses.values().copied().collect());
                        for worker in &mut self.workers {
                            worker.sender.send(&peers).await?;
                        }
                    }
                }
                (_, FromWorker::Filled(rows)) => bar.inc(rows),
                (index, FromWorker::Ready { steps }) => {
                    (self.workers[index].steps, ready) = (steps, ready + 1)
                }
                (index, message) => bail!("worker {index} sent {message:?} before the run"),
            }
        }
        Ok(())
    }

    /// Runs the job to its end. `cluster` is `None` if the servers are somebody else's.
    pub(crate) async fn train(&mut self, cluster: Option<&Cluster>) -> Result<Record> {
        let bar = bar("training", 1000);
        let hosts = (0..self.job.training.workers).map(|worker| self.job.host_of(worker).unwrap_or(worker));
        let mut record = Record::new(&Vec::from_iter(hosts), Totals::of(cluster)?);
        let mut has_warmup = !self.job.schedule(0, None).is_warm(0, 0.0);
        let mut must_kill_server = self.job.faults.kill_server;
        let mut shown = Instant::now();
        for index in 0..self.workers.len() {
            let steps = self.in_step_with(index).iter().filter_map(|worker| worker.steps).max();
            self.workers[index].sender.send(&ToWorker::Start { steps }).await?;
        }

        let mut running = self.workers.len();
        while running > 0 {
            let (index, message) = self.next_message().await?;
            let worker = &mut self.workers[index];
            let stops_stepping = matches!(message, FromWorker::Draining | FromWorker::Done(_))
                && std::mem::take(&mut worker.is_stepping);
            match message {
                FromWorker::Draining => {}
                FromWorker::Progress(Progress { steps, share_done, is_warm, cpu }) => {
                    (worker.share_done, worker.is_warm) = (share_done, is_warm);
                    record.add_steps(index, worker.fault == WorkerFault::Healthy, &steps, cpu);
                }
                FromWorker::Waiting(share) => worker.waiting = Some(share),
                FromWorker::Done(outcome) => {
                    (worker.is_done, running) = (true, running - 1);
                    record.add_outcome(&outcome);
                }
                message => bail!("worker {index} sent {message:?} in the middle of the run"),
            }

            if stops_stepping && !self.workers.iter().any(|worker| worker.is_stepping) {
                record.close_window(Totals::of(cluster)?);
            }
            self.release_waiting(index).await?;
            if has_warmup
                && 2 * self.workers.iter().filter(|worker| worker.is_warm).count() >= self.workers.len()
            {
                record.open_window(Totals::of(cluster)?);
                has_warmup = false;
            }
            if must_kill_server && self.share_done() >= self.job.faults.faults_at {
                cluster.context("only the bench's own servers can be killed")?.kill_one()?;
                record.mark_server_killed();
                must_kill_server = false;
            }
            if shown.elapsed() > Duration::from_millis(200) {
                bar.set_position((self.share_done() * 1000.0) as u64);
                bar.set_message(format!("{} samples/s", indicatif::HumanCount(record.latest_rate())));
                shown = Instant::now();
            }
        }
        record.end_drain(Totals::of(cluster)?);
        if let Some(cluster) = cluster {
            cluster.network.lift_caps()?;
        }
        if self.job.is_examiner(0) {
            record.examination = Some(self.examine(self.job.final_clock(record.samples)).await?);
        }
        Ok(record)
    }

    async fn examine(&mut self, clock: u64) -> Result<Examination> {
        self.workers[0].sender.send(&ToWorker::Examine { clock }).await?;
        match self.next_message().await? {
            (_, FromWorker::Examined(examination)) => Ok(examination),
            (index, message) => bail!("worker {index} sent {message:?} after the run"),
        }
    }

    async fn next_message(&mut self) -> Result<(usize, FromWorker)> {
        match self.messages.recv().await.context("every worker has gone")? {
            (index, FromWorker::Failed(why)) => bail!("worker {index}: {why}"),
            message => Ok(message),
        }
    }

    /// Lifts the barrier of the worker that has just spoken once all have come, or lets each slow worker go once the
    /// others have come as far.
    async fn release_waiting(&mut self, speaker: usize) -> Result<()> {
        if self.job.meets_others(speaker as u32) {
            let meeting = self.in_step_with(speaker);
            let mut speakers = meeting.iter().filter(|it| it.speaks_at_barrier);
            if speakers.all(|it| it.is_done || it.share_done >= 1.0 || it.waiting.is_some()) {
                let by_clock = meeting.iter().filter_map(|worker| worker.waiting).fold(0.0, f64::max);
                for worker in meeting {
                    if let Some(own) = worker.waiting.take() {
                        let share_done = if worker.steps.is_some() { own } else { by_clock };
                        worker.sender.send(&ToWorker::Go { share_done }).await?;
                    }
                }
            }
        } else if self.job.faults.slow_workers > 0.0 {
            let allowed = self.share_done();
            for worker in &mut self.workers {
                if let Some(share_done) = worker.waiting.take_if(|share| *share <= allowed) {
                    worker.sender.send(&ToWorker::Go { share_done }).await?;
                }
            }
        }
        Ok(())
    }

    fn in_step_with(&mut self, worker: usize) -> &mut [Member] {
        let workers = self.job.in_step_with(worker as u32);
        &mut self.workers[workers.start as usize..workers.end as usize]
    }

    /// How far the healthy workers have come, on average.
    fn share_done(&self) -> f64 {
        let healthy = self.workers.iter().filter(|worker| worker.fault == WorkerFault::Healthy);
        healthy.clone().map(|worker| worker.share_done).sum::<f64>() / healthy.count() as f64
    }
}

/// Passes on one worker's messages, up to its last.
async fn listen(
    index: usize,
    is_examiner: bool,
    mut receiver: Receiver,
    forward: mpsc::Sender<(usize, FromWorker)>,
) {
    loop {
        let message =
            receiver.receive().await.unwrap_or_else(|error| FromWorker::Failed(format!("it died ({error})")));
        let is_last = match message {
            FromWorker::Done(_) => !is_examiner,
            FromWorker::Examined(_) | FromWorker::Failed(_) => true,
            _ => false,
        };
        if forward.send((index, message)).await.is_err() || is_last {
            return;
        }
    }
}

/// A progress bar on a terminal's standard error, which vanishes when it is dropped.
pub(crate) fn bar(task: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {percent}%, {eta} left  {msg}");
    ProgressBar::new(length).with_style(style.expect("the template is fixed")).with_prefix(task)
}
